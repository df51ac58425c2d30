"""Promised: data frames and dictionaries go by name.

The scene: the points of a sweep are named tuples with the fields b and a, which is what
`itertuples(index=False)` makes of a data frame with those columns. The circuit's parameters are a and b. A
refusal is sound too. The control has the fields in the order a, b.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

from collections import namedtuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import bondchain
from tests.open_bugs.scenes import CONTROL, gap, main, refused, run


def scene():
    circuit = QuantumCircuit(2)
    circuit.ry(Parameter("a"), 0)
    circuit.ry(Parameter("b"), 1)
    row = namedtuple("Row", "a b" if CONTROL else "b a")
    rows = [row(a=1.0, b=0.0), row(a=2.0, b=0.5)]
    try:
        found = run(circuit, 4, parameters=rows).values
    except bondchain.BadInput as error:
        return refused(error)
    wanted = np.cos([[each.a, each.b] for each in rows])
    return gap(
        found, wanted
    ) > 1e-9, f"<Z> is {found.round(3).tolist()}, and by the names {wanted.round(3).tolist()}"


main(scene)
