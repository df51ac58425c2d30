"""Promised: a primitive's start is that of the user's own qubits, and follows a circuit's initial layout.

The scene: a laid-out circuit is transpiled again, and the `Sampler` puts its start on other qubits. The
control transpiles once.

The cause: Qiskit replaces the first layout with the second, or with none, and keeps no trace of it.

Suspected by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit, transpile

from bondchain.primitives import Sampler
from tests.open_bugs.scenes import CONTROL, judge


def scene():
    circuit = QuantumCircuit(3)
    circuit.measure_all()
    circuit = transpile(circuit, initial_layout=[2, 1, 0])
    circuit = circuit if CONTROL else transpile(circuit)
    counts = Sampler(4, start_bits="100").run([circuit], shots=5).result()[0].data.meas.get_counts()
    return "" if counts == {"001": 5} else f"the counts are {counts}, and not all of 001"


judge(scene, "the start is on the user's qubits", may_refuse=True)
