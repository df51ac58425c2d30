"""P27: a program means what its circuit means to Qiskit, or is refused.

Once something has asked for the definition of one of these gates, `reverse_ops` reverses it, and Qiskit's
state vector follows that. We run the gate's numbers forwards. In the control nothing has asked.

Found by a model, in a reading of journal/compiler/statements-as-written.md.
"""

from qiskit import QuantumCircuit
from qiskit.circuit.library import Isometry, StatePreparation, UCGate
from qiskit.quantum_info import random_statevector, random_unitary

from bondchain import BadInput
from tests.open_bugs.circuit_files import exact_z
from tests.open_bugs.scenes import CONTROL, conclude, differs, refused, run_small

# The outcome is deterministic, so the expected failure is strict.


def problem_with(gate):
    assert CONTROL or gate.definition
    circuit = QuantumCircuit(3)
    circuit.append(gate, range(3))
    circuit = circuit.reverse_ops()
    try:
        return differs(gate.name, list(run_small(circuit).observables.values()), exact_z(circuit))
    except BadInput as error:
        return refused(error)[0]


gates = (
    StatePreparation(random_statevector(8, seed=1)),
    Isometry(random_unitary(8, seed=1).data[:, :2], 0, 0),
    UCGate([random_unitary(2, seed=seed).data for seed in range(4)]),
)
conclude(map(problem_with, gates), "each has the values of Qiskit's state vector")
