"""Which operations get a model's noise. Each error flips for sure, so it shows in the one state."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, InverseModifier, Parameter, PowerModifier
from qiskit.circuit import library as gates
from qiskit_aer import noise as aer

import bondchain
from bondchain.circuit.dynamic.noise import as_json
from tests.circuit.dynamic.test_lowering import as_qpy
from tests.circuit.programs import QASM2, QASM3, compiled, state_of

PYTKET, BRAKET = QASM2.replace("qelib1", "hqslib1"), "OPENQASM 3.0; qubit[4] q;"
WITH_CLASSICAL = PYTKET + "if(c[0]==0) "
ON_ONE, ON_TWO = (
    ["x", "h", "s", "t", "p", "u", "rx", "ry", "rz", "unitary"],
    ["cx", "cz", "cp", "rxx", "swap"],
)


def flips(on_one=(), on_two=()):
    model = aer.NoiseModel()
    for letters, names in ("X", on_one), ("XX", on_two):
        model.add_all_qubit_quantum_error(aer.pauli_error([(letters, 1)]), list(names))
    return model


def state(source, model=None):
    return state_of(compiled(source, noise=as_json(model) if model else ""))


@pytest.mark.parametrize(
    ("start", "call", "names"),
    [
        (PYTKET, "RZZ(0.3) q[0],q[1];", "RZZ rzz"),
        (PYTKET, "ZZ q[0],q[1];", "ZZ"),
        (PYTKET, "U1q(0.3,0.1) q[0];", "U1q r"),
        (WITH_CLASSICAL, "Rz(0.3) q[0];", "Rz rz"),
        (PYTKET + "gate ZZ a,b { h a; }", "ZZ q[0],q[1];", "ZZ"),
        (PYTKET + "gate input a { h a; } if(c[0]==0) ", "input q[0];", "input"),
        (BRAKET, "cnot q[0],q[1];", "cnot cx"),
        (BRAKET, "inv @ zz(0.3) q[0],q[1];", "zz rzz"),
        (BRAKET + "gate own a { si a; }", "own q[0];", "si sdg"),
        (BRAKET, "prx(0.3,0.1) q[0];", "prx r"),
        (QASM2, "CX q[0],q[1];", "CX cx"),
        (QASM2, "U(1,2,3) q[0];", "U u"),
        (QASM3, "cphase(1) q[0],q[1];", "cphase cp"),
    ],
    ids=range(13),
)
def test_a_gate_goes_by_its_written_name_or_else_by_qiskits(start, call, names):
    is_pair = "q[1]" in call
    wanted = state(start + call + "x q[0];" + "x q[1];" * is_pair)
    for named in names.split(), *zip(names.split()):
        found = state(start + call, flips(on_two=named) if is_pair else flips(named))
        np.testing.assert_allclose(found, wanted, atol=1e-12)


def assert_is_ideal(source):
    for model in *(flips([name]) for name in ON_ONE), *(flips(on_two=[name]) for name in ON_TWO):
        np.testing.assert_allclose(state(source, model), state(source), atol=1e-12)


@pytest.mark.parametrize(
    "text",
    [
        PYTKET + "U1q(0.2,0.7) q[0];",
        WITH_CLASSICAL + "Rxxyyzz(0.1,0.2,0.3) q[0],q[1];",
        BRAKET + "ms(0.7,0.1,0.2) q[0],q[1]; pswap(1) q[0],q[1];",
        BRAKET + "inv @ prx(0.2,0.7) q[0];",
    ],
    ids=range(4),
)
def test_the_parts_of_a_native_gate_get_no_noise(text):
    assert_is_ideal(text)


@pytest.mark.parametrize("call", ["prx(t, 0.7) q;", "if (t > 0) prx(t, 0.7) q;"])
def test_nor_do_they_in_a_sweep(tmp_path, call):
    (path := tmp_path / "circuit.qasm").write_text("OPENQASM 3.0; input float t; qubit q;" + call)
    result = bondchain.run(path, 2, parameters=[[0.2], [0.5]], noise_model=flips(["rx"]), progress=False)
    np.testing.assert_allclose(result.values.ravel(), np.cos([0.2, 0.5]))


def after_sx(gate):
    circuit = QuantumCircuit(4)
    circuit.sx(range(4))
    circuit.append(gate, range(gate.num_qubits))
    return circuit


def block(angle=1.0):
    body = QuantumCircuit(1)
    body.ry(angle, 0)
    body.z(0)
    return body.to_gate()


@pytest.mark.parametrize(
    "source",
    [
        after_sx(gates.RYGate(1).control(2, annotated=False)),
        as_qpy(after_sx(gates.RYGate(1).control(2, ctrl_state=1, annotated=False))),
        after_sx(AnnotatedOperation(gates.RZZGate(1), ControlModifier(1))),
        after_sx(block().control(2, annotated=False)),
        after_sx(AnnotatedOperation(block(), PowerModifier(0.5))),
        after_sx(AnnotatedOperation(gates.XGate(label="quiet"), InverseModifier())),
        QASM3 + "sx q; ctrl @ t q[0],q[1]; ctrl(2) @ swap q[0],q[1],q[2],q[3];",
        QASM3 + "sx q; gate own a,b { rzz(1) a,b; } ctrl @ own q[0],q[1],q[2];",
    ],
    ids=range(8),
)
def test_the_synthesis_of_a_modified_gate_gets_no_noise(source):
    assert_is_ideal(source)


@pytest.mark.parametrize("is_bound_later", [False, True])
@pytest.mark.parametrize("annotated", [False, True])
def test_a_controlled_block_has_the_noise_of_its_controlled_parts(annotated, is_bound_later):
    circuit = after_sx(block(Parameter("a") if is_bound_later else 1).control(1, annotated=annotated))
    found = state(circuit.assign_parameters([1] * is_bound_later), flips(on_two=["cry", "cx"]))
    wanted = state(QASM3 + "sx q; cry(1) q[0],q[1]; x q[0:1]; cz q[0],q[1];")
    np.testing.assert_allclose(found, wanted, atol=1e-12)


def test_a_high_power_of_a_block_is_written_out_only_if_its_parts_have_noise():
    start = QASM3 + "gate own a { ry(0.3) a; }"
    found = state(start + "pow(7) @ own q[0];", flips(["ry"]))
    np.testing.assert_allclose(found, state(start + "own q[0]; x q[0];" * 7), atol=1e-12)
    text = start + "pow(1000000000) @ own q[0];"
    np.testing.assert_allclose(state(text, flips(["unitary"])), state(text), atol=1e-12)
