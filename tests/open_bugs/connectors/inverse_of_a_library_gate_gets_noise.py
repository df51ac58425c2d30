"""dynamic-circuits.md: a library gate under an inverse gets noise only by a name of its own.

The scene: `QFTGate` and then its `inverse()`, under a model that names only `h`. The first is ideal, and the
second gets the noise of Qiskit's synthesis. So do the inverses of `iswap`, `dcx` and `rc3x`.
The cause: Qiskit gives a plain `Gate` called `qft_dg`, which `NoisePlaces._is_users_block` takes for the
user's. The control writes `inverse(annotated=True)`.

Found by a model, in an independent test of the readers.
"""

from qiskit import QuantumCircuit
from qiskit.circuit.library import QFTGate
from qiskit_aer.noise import NoiseModel, depolarizing_error

from tests.open_bugs.scenes import CONTROL, main, run


def scene():
    circuit = QuantumCircuit(3)
    circuit.append(QFTGate(3), circuit.qubits)
    circuit.append(QFTGate(3).inverse(annotated=CONTROL), circuit.qubits)
    model = NoiseModel()
    model.add_all_qubit_quantum_error(depolarizing_error(0.5, 1), "h")
    (value,) = run(circuit, 4, "Z0", noise_model=model, shots=200, seed=1).values
    return value < 0.999, f"the echo has Z = {value:.3g}, for 1"


main(scene)
