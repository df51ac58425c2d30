"""Promised: Aer's `save_` and `set_` instructions are refused with the name of the matching option.

The scene: circuits begin with `set_density_matrix` or `set_stabilizer`, each for a pure state.
The control begins with `set_statevector`.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import DensityMatrix, StabilizerState
from qiskit_aer.library import SetDensityMatrix, SetStabilizer, SetStatevector

import bondchain
from bondchain.primitives import Backend
from tests.open_bugs.scenes import CONTROL, main, short


def scene():
    others = (
        SetDensityMatrix(DensityMatrix.from_label("0")),
        SetStabilizer(StabilizerState(QuantumCircuit(1))),
    )
    unhelpful = []
    for instruction in [SetStatevector([1, 0])] if CONTROL else others:
        circuit = QuantumCircuit(1, name="start")
        circuit.append(instruction, [0])
        circuit.measure_all()
        try:
            assert set(Backend(4).run(circuit).result().get_counts()) == {"0"}
        except bondchain.BadInput as error:
            unhelpful += [short(error)] * ("start_state" not in str(error))
    return unhelpful, " ".join(unhelpful) or "each refusal names `start_state`"


main(scene)
