"""Promised: each barrier has its own point, but for the one that `measure_all` adds right after another.

Three steps each end with a barrier, and `measure_all` follows. The model has a readout error. So the series
has three points, and at most one more for the end, after the measurements. In the control the error is on a
gate that is not there.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector
from qiskit_aer.noise import NoiseModel, ReadoutError, pauli_error

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def flips(chance, *names, letters="X"):
    """A noise model in which these Paulis follow each of the named gates by chance."""
    model = NoiseModel()
    model.add_all_qubit_quantum_error(
        pauli_error([(letters, chance), ("I" * len(letters), 1 - chance)]), list(names)
    )
    return model


def scene():
    circuit, wanted = QuantumCircuit(2), []
    for _ in range(3):
        circuit.ry(0.4, 0)
        circuit.cz(0, 1)
        circuit.barrier()
        wanted.append(Statevector(circuit).expectation_value(Pauli("X"), [0]).real)
    circuit.measure_all()
    model = flips(0.1, "sx")
    if not CONTROL:
        model.add_all_qubit_readout_error(ReadoutError([[0.9, 0.1], [0.1, 0.9]]))
    curve = run_small(circuit, "X0", noise_model=model, at_barriers=True, shots=50, seed=1).series.values[
        :, 0
    ]
    after_measuring = [0] * (len(curve) > 3)
    return differs("X0 at the points of three steps", curve, wanted + after_measuring)


judge(scene, "the barrier of measure_all has no point")
