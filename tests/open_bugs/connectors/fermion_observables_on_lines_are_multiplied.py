"""D181, P99: several observables on the lines of one string are refused, and none is dropped in silence.

The scene: the text of a file with `n0`, `n1` and `n2` is given as one string, as by `--observe "$(cat FILE)"`
or `Path.read_text`. The same lines with `Z` are refused. The control gives a list of the lines.
"""

import numpy as np
from common import CONTROL, main, refused, run
from qiskit import QuantumCircuit

from bondchain import BadInput


def scene():
    circuit, text = QuantumCircuit(3), "n0\nn1\nn2"
    circuit.x([0, 1])
    try:
        values = run(circuit, 4, text.splitlines() if CONTROL else text).values
    except BadInput as error:
        return refused(error)
    return values.shape != (3,) or not np.allclose(
        values, [1, 1, 0]
    ), f"the occupations 1, 1, 0 read {values}"


main(scene)
