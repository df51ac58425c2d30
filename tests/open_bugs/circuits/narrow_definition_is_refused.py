"""Promised: a circuit means what it means to Qiskit, or is refused with a message that says how to mend it.

The scene: a gate on three qubits has a definition on two, as Qiskit's `MCXVChain(3, dirty_ancillas=True)` has
one on four of its five. It runs by itself. Under a noise model it ends in a bare ValueError, and its
annotated inverse is refused with "zip() argument 2 is longer than argument 1". The control has a definition
on all three qubits.

The cause: `definition_of` lets a narrower definition through, but `parts_of` in
circuit/readers/gates/definitions.py, and the reading of a block's parts, need a wire for each qubit.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.circuit import Gate
from qiskit_aer.noise import NoiseModel, pauli_error

from tests.open_bugs.scenes import CONTROL, conclude, differs, run_small, short


def problem(what, is_inverted, wanted, **options):
    gate, circuit = Gate("flip", 3, []), QuantumCircuit(3)
    gate.definition = QuantumCircuit(3 if CONTROL else 2)
    gate.definition.x(0)
    gate.definition.cx(0, 1)
    circuit.append(gate.inverse(annotated=True) if is_inverted else gate, range(3))
    try:
        return differs(what, run_small(circuit, **options).values, wanted)
    except ValueError as error:
        return f"{what}: {short(error)}"


model = NoiseModel()
model.add_all_qubit_quantum_error(pauli_error([("X", 1)]), "x")
conclude(
    [
        problem("by itself", False, [-1, -1, 1]),
        problem("under noise", False, [1, 1, 1], noise_model=model),
        problem("inverted", True, [-1, 1, 1]),
    ],
    "the gate runs by itself, under noise and inverted",
)
