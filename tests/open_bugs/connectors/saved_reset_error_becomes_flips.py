"""dynamic-circuits.md: a trajectory draws one of the Kraus operators that were given.

The scene: Aer's `reset_error` is appended to half of a Bell pair, which is saved as QPY. The mean entropy is
then 1, not 0, with no warning. coming-from-aer-or-quimb.md admits that it may differ. But the reader knows
such an error (`_kraus_of_saved_error`), so it could refuse the entropies. The control passes the circuit.

Found by a model, in an independent test of the readers.
"""

from pathlib import Path

from qiskit import QuantumCircuit, qpy
from qiskit_aer.noise import reset_error

from bondchain import BadInput
from tests.open_bugs.scenes import CONTROL, main, refused, run


def scene():
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.cx(0, 1)
    circuit.append(reset_error(0.5, 0.5), [1])
    with Path("circuit.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    try:
        (entropy,) = run(circuit if CONTROL else "circuit.qpy", 4, shots=20, entropies=True).entropies
    except BadInput as error:
        return refused(error)
    return entropy > 1e-9, f"the mean entropy is {entropy:g}, for 0"


main(scene)
