"""P27a: OpenQASM 3 is as specified. docs/formats.md lists `box`, variables and assignments.

A Qiskit circuit stores a measured bit in a variable, inside a box, and tests the variable after the box.
Its export as OpenQASM 3 is run. The control run has no box.

Found by a model, in an independent test of inputs and dependencies.
"""

# The outcome is deterministic, so the expected failure is strict.

from contextlib import nullcontext

from qiskit import QuantumCircuit, qasm3

from tests.open_bugs.scenes import CONTROL, compare, conclude, file_of, run_small

circuit = QuantumCircuit(2, 2)
seen = circuit.add_var("seen", False)
with nullcontext() if CONTROL else circuit.box():
    circuit.x(0)
    circuit.measure(0, 0)
    circuit.store(seen, circuit.clbits[0])
with circuit.if_test(seen):
    circuit.x(1)
circuit.measure(1, 1)
path = file_of(qasm3.dumps(circuit))
conclude(
    [compare("the bits", lambda: run_small(path, shots=16).classical_bits.mean(axis=0), [1, 1])],
    "the variable keeps its value",
)
