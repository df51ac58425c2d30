"""Promised: `transpile(circuit, backend)` lowers to the noise model's basis, and a backend takes a start.

The scene: a backend starts from 111011, and its circuit is transpiled for it, as the documents ask under a
noise model. Qiskit takes the two idle qubits for ancillas in |0>, so the `mcx` gate no longer flips its
target. Nothing warns, and no document names `qubits_initially_zero=False`, which the control gives.
A warning is a sound answer too.

Found by a model, in an independent test of the clients and connectors. The cause: Qiskit's default is
`qubits_initially_zero=True`, and `Backend.target` does not warn of it.
"""

import warnings

from qiskit import QuantumCircuit, transpile
from qiskit_aer.noise import NoiseModel, depolarizing_error

from bondchain import BadInput
from bondchain.primitives import Backend
from tests.open_bugs.scenes import CONTROL, main, refused


def scene():
    circuit, model = QuantumCircuit(6, 1), NoiseModel()
    circuit.mcx([0, 1, 2], 3)
    circuit.measure(3, 0)
    model.add_all_qubit_quantum_error(depolarizing_error(1e-6, 2), "cx")
    backend = Backend(8, start_bits="111011", noise_model=model, shots=100, seed_simulator=1)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always", UserWarning)
        try:
            lowered = transpile(circuit, backend, **({"qubits_initially_zero": False} if CONTROL else {}))
            counts = backend.run(lowered).result().get_counts()
        except BadInput as error:
            return refused(error)
    return counts.get("1", 0) < 90 and not caught, f"the target of three controls at 1 counts {counts}"


main(scene)
