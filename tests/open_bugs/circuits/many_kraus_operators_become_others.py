"""dynamic-circuits.md: a trajectory draws one of the Kraus operators that were given.

Half of a Bell pair is measured along one of 129 axes, by a channel of 258 projectors. No trajectory is then
entangled. But over 256 operators are replaced by others, with no warning. The control has 128 axes.

Found by a model, in a reading of `_fewest` in circuit/dynamic/noise.py.
"""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import RYGate
from qiskit.quantum_info import Kraus
from qiskit_aer.noise import QuantumError

from bondchain import BadInput
from tests.open_bugs.scenes import CONTROL, main, refused, run

# The outcome is deterministic, so the expected failure is strict.


def scene():
    axis_count = 128 if CONTROL else 129
    bases = [RYGate(angle).to_matrix() for angle in np.linspace(0.1, 3, axis_count)]
    terms = [(Kraus([np.outer(ket, ket) for ket in basis]), 1 / axis_count) for basis in bases]
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.cx(0, 1)
    circuit.append(QuantumError(terms), [1])
    try:
        result = run(circuit, 4, shots=20, seed=1, entropies=True)
    except BadInput as error:
        return refused(error)
    (entropy,) = result.entropies
    return entropy > 1e-6, f"the mean entropy is {entropy:g}, for 0, with the warnings {result.warnings}"


main(scene)
