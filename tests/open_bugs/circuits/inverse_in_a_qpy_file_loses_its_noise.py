"""Promised: a block of your own gets the noise of its parts, also under an inverse (dynamic-circuits.md).

The scene: a textbook Fourier transform is built by hand, named `qft`, and inverted. The model has an error
on `h`. From a QPY file it runs with no noise. So does any inverted block with a name such as `Multiplier`.
The control gives the circuit itself. Commit 7a6028b3 ran both rightly.

The cause: readers/gates/inverses.py knows the user's block by the name of its definition, and QPY calls
every definition `unnamed`.

Found by a model, in an independent test of the fixes to circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import RYGate
from qiskit_aer.noise import NoiseModel, coherent_unitary_error

from tests.open_bugs.scenes import CONTROL, FOLDER, differs, judge, run_small


def values(name):
    block = QuantumCircuit(2, name=name)
    block.h(1)
    block.cp(np.pi / 2, 1, 0)
    block.h(0)
    block.swap(0, 1)
    circuit = QuantumCircuit(2)
    circuit.append(block.inverse().to_gate(), [0, 1])
    with (path := FOLDER / f"{name}.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    model = NoiseModel()
    model.add_all_qubit_quantum_error(coherent_unitary_error(RYGate(0.5).to_matrix()), "h")
    return run_small(circuit if CONTROL else path, noise_model=model).values


def scene():
    problems = (differs(f"<Z> after {name}", values(name), values("mine")) for name in ("qft", "Multiplier"))
    return "; ".join(filter(None, problems))


judge(scene, "the block has its parts' noise under each name", may_refuse=True)
