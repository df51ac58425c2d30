import json

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import library as gates
from qiskit.quantum_info import random_unitary
from qiskit_aer import noise as aer

from tests.circuit.dynamic.mixtures import of_program
from tests.circuit.programs import QASM2, compiled

FLIP = aer.pauli_error([("X", 0.2), ("I", 0.8)])
STANDARD = [
    model.base_class(*[0.9, 0.4, -1.1, 0.7][: len(model.params)])
    for model in gates.get_standard_gate_name_mapping().values()
    if hasattr(model, "control") and model.num_qubits > 1
]
OTHERS = gates.CXGate(ctrl_state=0), gates.MCXGate(3), gates.MCPhaseGate(0.3, 2)


def mixture(source, gate_name):
    model = aer.NoiseModel()
    model.add_all_qubit_quantum_error(FLIP, ["x", "sx", "rz", "h", "s", "u", "u2", "p", "rx", "t"])
    model.add_all_qubit_quantum_error(FLIP.tensor(aer.pauli_error([("I", 1)])), list({"cx", gate_name}))
    return sum(of_program(compiled(source, noise=json.dumps(model.to_dict(serializable=True)))).values())


@pytest.mark.parametrize("exporter", [qasm2, qasm3], ids=["2", "3"])
@pytest.mark.parametrize("gate", [*STANDARD, *OTHERS], ids=lambda gate: gate.name)
def test_an_exported_gate_has_the_noise_that_it_had(gate, exporter):
    circuit = QuantumCircuit(4)
    circuit.ry(0.7, range(4))
    circuit.append(gate, range(gate.num_qubits))
    if gate.params:  # A second angle makes an exporter write a second definition.
        circuit.append(
            type(gate)(*gate.params, 2) if gate.name == "mcphase" else gate.inverse(), circuit[-1].qubits
        )
    for name in {"cx", gate.name if gate.num_qubits == 2 else "cx"}:
        np.testing.assert_allclose(mixture(exporter.dumps(circuit), name), mixture(circuit, name), atol=1e-9)


def test_a_users_gate_with_a_standard_name_is_opened():
    found = mixture(QASM2 + "gate ecr a, b { x a; } ecr q[0], q[1];", "cx")
    assert found[0, 0] == pytest.approx(0.2)


@pytest.mark.parametrize("exporter", [qasm2, qasm3], ids=["2", "3"])
@pytest.mark.parametrize("name", ["cx", "unitary"])
def test_each_exported_unitary_has_the_noise_that_it_had(name, exporter):
    circuit = QuantumCircuit(4)
    for seed in range(2):  # The second gets another name.
        circuit.unitary(random_unitary(4, seed), [seed, seed + 1])
    np.testing.assert_allclose(mixture(exporter.dumps(circuit), name), mixture(circuit, name), atol=1e-7)
