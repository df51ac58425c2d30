"""The matrices that are computed here are Qiskit's."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Gate
from qiskit.circuit import library as gates
from qiskit.quantum_info import random_hermitian

from bondchain.circuit.readers.gates.kinds import own_matrix
from tests.circuit.programs import assert_same_state, compiled, refusal
from tests.circuit.readers.gates.test_definitions import after_generic_start, heisenberg

ANGLES = 0.7, -1.9, 2.3, 4.1
STANDARD = [each for each in gates.get_standard_gate_name_mapping().values() if isinstance(each, Gate)]
WITH_ANGLES = [each.base_class(*ANGLES[: len(each.params)]) for each in STANDARD if each.params]
WITH_ANGLES += [type(each)(*each.params, ctrl_state=0) for each in WITH_ANGLES if hasattr(each, "ctrl_state")]
OTHERS = [gates.RVGate(*ANGLES[:3]), gates.RVGate(0, 0, 0), gates.QFTGate(1), gates.QFTGate(2)]
OTHERS += [gates.HamiltonianGate(random_hermitian(8, seed=1), time) for time in (0, 1e-9, -0.3, 40)]


@pytest.mark.parametrize("gate", WITH_ANGLES + OTHERS, ids=lambda gate: gate.name)
def test_a_matrix_is_qiskits(gate):
    tolerance = 2e-13 if isinstance(gate, gates.HamiltonianGate) else 1e-15  # Its error grows with the time.
    assert np.allclose(own_matrix(gate), gate.to_matrix(), rtol=0, atol=tolerance)


@pytest.mark.parametrize("gate", [*OTHERS, gates.DiagonalGate(np.exp(1j * np.arange(8) ** 2).tolist())])
def test_the_gate_that_is_run_is_qiskits(gate):
    circuit, _ = after_generic_start(gate)
    assert_same_state(compiled(circuit), circuit)


def test_an_evolution_keeps_the_zeros_of_a_symmetry():
    ones = np.bitwise_count(np.arange(16))
    assert not own_matrix(gates.HamiltonianGate(heisenberg(4), 3.0))[ones[:, None] != ones].any()


@pytest.mark.parametrize("time", [np.nan, np.inf, 1e300, 1e14])
def test_an_evolution_that_has_no_digits_left_is_refused(time):
    circuit = QuantumCircuit(2)
    circuit.append(gates.HamiltonianGate(heisenberg(2), 1.0), [0, 1])
    circuit.data[0].operation.params[1] = time
    assert "hamiltonian" in refusal(circuit)
