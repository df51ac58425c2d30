import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp
from qiskit.synthesis import QDrift

from tests.circuit.programs import compiled


@pytest.mark.xfail(reason="Each compilation draws from the caller's own generator.", strict=True)
def test_a_seeded_qdrift_gives_the_same_program_each_time():
    hamiltonian = SparsePauliOp(["XXI", "IZZ", "YIY", "IIX"], [0.3, 0.5, 0.7, 0.2])
    circuit = QuantumCircuit(3)
    circuit.append(PauliEvolutionGate(hamiltonian, 0.4, synthesis=QDrift(reps=2, seed=3)), range(3))
    assert len({compiled(circuit).header.digest for _ in range(5)}) == 1
