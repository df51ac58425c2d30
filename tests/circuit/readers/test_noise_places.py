"""Which operations get a model's noise. Each error flips for sure, so it shows in the one state."""

import io

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import AnnotatedOperation, ControlModifier, InverseModifier, Parameter, PowerModifier
from qiskit.circuit import library as gates
from qiskit_aer import noise as aer

import bondchain
from bondchain.circuit.dynamic.noise import as_json
from bondchain.circuit.readers.gates.formulas import QISKIT_VERSION
from tests.circuit.dynamic.test_lowering import as_qpy
from tests.circuit.programs import QASM2, QASM3, compiled, state_of
from tests.versions.marks import with_new_qiskit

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
def test_the_parts_of_a_native_gate_get_no_noise_in_a_sweep(tmp_path, call):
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


@pytest.mark.parametrize(("width", "is_reversed"), [(12, False), (2, True)])
def test_a_controlled_block_keeps_its_noise_when_it_is_bound_or_reversed(width, is_reversed):
    body = QuantumCircuit(width, global_phase=-(angle := Parameter("a")))
    body.x(0)
    body.ry(angle, 0)
    gate = body.to_gate().control(1, annotated=False)
    annotated = (body.reverse_ops() if is_reversed else body).assign_parameters([0.7]).to_gate()
    states = []
    for each in gate.reverse_ops() if is_reversed else gate, annotated.control(1, annotated=True):
        circuit = QuantumCircuit(width + 1)
        circuit.ry(1, 0)
        circuit.append(each, circuit.qubits)
        states.append(state(circuit.assign_parameters([0.7] * circuit.num_parameters), flips(on_two=["cx"])))
    np.testing.assert_allclose(*map(abs, states), atol=1e-12)


def test_a_controlled_block_that_is_no_longer_its_parts_is_refused_if_those_have_noise():
    gate = block().control(1, annotated=False)
    gate.definition.h(0)
    with pytest.raises(bondchain.BadInput, match="annotated=True"):
        state(after_sx(gate), flips(on_two=["cry"]))
    np.testing.assert_allclose(state(after_sx(gate), flips(["t"])), state(after_sx(gate)), atol=1e-12)


@pytest.mark.parametrize(
    "gate",
    [
        gates.QFTGate(3),
        gates.iSwapGate(),
        gates.DCXGate(),
        gates.RC3XGate(),
        gates.UCRYGate([0.1, 0.2]),
        gates.MSGate(3, 0.4),
        gates.InnerProductGate(2),
        gates.AndGate(1),
        gates.OrGate(2),
        gates.ModularAdderGate(2),
        gates.HalfAdderGate(1),
        gates.FullAdderGate(1),
        gates.MultiplierGate(1),
    ],
    ids=lambda gate: gate.name,
)
def test_the_inverse_of_a_library_gate_is_one_gate(gate):
    assert_is_ideal(after_sx(gate.inverse()))


ADDERS = [gates.ModularAdderGate(2), gates.HalfAdderGate(1), gates.FullAdderGate(1)]
ROTATIONS = [kind([0.1, 0.2]) for kind in (gates.UCRXGate, gates.UCRYGate, gates.UCRZGate)]


@pytest.mark.parametrize("gate", ADDERS + ROTATIONS, ids=lambda gate: gate.name)
def test_an_adder_or_a_multiplexed_rotation_that_is_inverted_twice_is_one_gate(gate):
    assert_is_ideal(after_sx(gate.inverse().inverse()))


@pytest.mark.parametrize("gate", ADDERS + ROTATIONS, ids=lambda gate: gate.name)
def test_a_block_that_has_the_name_and_the_parts_of_one_keeps_their_noise(gate):
    def noisy(name):
        body = gate.definition.decompose() if gate.params else gate.definition
        (own := body.to_gate()).name = name
        return state(after_sx(own), flips(ON_ONE, ON_TWO))

    np.testing.assert_allclose(noisy(gate.name), noisy("mine"), atol=1e-12)


@pytest.mark.parametrize("name", ["qft", "Multiplier"])
def test_a_file_that_cannot_tell_a_block_from_such_an_inverse_is_refused_if_it_matters(name, tmp_path):
    body = QuantumCircuit(2, name=name)
    body.h(1), body.cp(np.pi / 2, 1, 0), body.h(0), body.swap(0, 1)
    with (path := tmp_path / "block.qpy").open("wb") as file:
        qpy.dump(after_sx(body.inverse().to_gate()), file)
    with pytest.raises(bondchain.BadInput, match="does not say whether"):
        bondchain.run(path, 4, noise_model=flips(["h"]))
    assert bondchain.run(path, 4, noise_model=flips(["sx"])).state_digest


@pytest.mark.parametrize("is_loaded_by_the_user", [False, True])
def test_a_file_with_the_librarys_inverse_is_refused_if_its_parts_have_noise(is_loaded_by_the_user):
    saved = as_qpy(after_sx(gates.QFTGate(3).inverse()))
    source = qpy.load(io.BytesIO(saved))[0] if is_loaded_by_the_user else saved
    with pytest.raises(bondchain.BadInput, match="does not say whether"):
        state(source, flips(["h"]))


@pytest.mark.parametrize(
    "made",
    [QuantumCircuit.to_gate, lambda body: body.to_gate().inverse(), lambda body: body.inverse().to_gate()],
)
def test_a_fourier_transform_by_hand_has_the_noise_of_its_parts(made):
    def noisy(name):
        body = QuantumCircuit(2, name=name)
        body.h(1), body.cp(np.pi / 2, 1, 0), body.h(0), body.swap(0, 1)
        return state(after_sx(made(body)), flips(["h"]))

    np.testing.assert_allclose(noisy("qft"), noisy("fourier"), atol=1e-12)


@pytest.mark.parametrize("form", ["renamed", "renamed and inverted", "given a definition"])
def test_a_fourier_transform_that_is_named_afterwards_has_the_noise_of_its_parts(form):
    def noisy(name):
        body = QuantumCircuit(2)
        body.h(1), body.cp(np.pi / 2, 1, 0), body.h(0), body.swap(0, 1)
        (gate := body.to_gate()).name = name
        if form == "given a definition":
            gate.definition = body
        return state(after_sx(gate.inverse() if "inverted" in form else gate), flips(["h"]))

    if "inverted" in form:
        np.testing.assert_allclose(noisy("qft"), noisy("fourier"), atol=1e-12)
    else:  # It is just like a QFTGate that was inverted twice.
        with pytest.raises(bondchain.BadInput, match="does not say whether"):
            noisy("qft")


def test_a_library_gate_that_is_inverted_twice_is_refused_only_if_its_parts_have_noise():
    circuit = after_sx(gates.QFTGate(2).inverse().inverse())
    with pytest.raises(bondchain.BadInput, match="does not say whether"):
        state(circuit, flips(["h"]))
    expected = state(after_sx(gates.QFTGate(2)), flips(["sx"]))
    np.testing.assert_allclose(state(circuit, flips(["sx"])), expected, atol=1e-12)


@pytest.mark.xfail(
    (2, 4) <= QISKIT_VERSION < (2, 6),
    reason="these loaders make it equal to Qiskit's own inverse",
    raises=AssertionError,
)
def test_a_renamed_and_inverted_block_that_the_user_loads_has_its_parts_noise_or_is_refused():
    def noisy(name):
        body = QuantumCircuit(2)
        body.h(1), body.cp(np.pi / 2, 1, 0), body.h(0), body.swap(0, 1)
        (gate := body.to_gate()).name = name
        return state(qpy.load(io.BytesIO(as_qpy(after_sx(gate.inverse()))))[0], flips(["h"]))

    expected = noisy("fourier")
    try:
        found = noisy("qft")
    except bondchain.BadInput as refusal:
        assert "does not say whether" in str(refusal)
    else:
        np.testing.assert_allclose(found, expected, atol=1e-12)


def test_a_block_with_the_name_of_such_an_inverse_is_opened():
    body = QuantumCircuit(2, name="qft")
    body.h(0)
    found = state(after_sx(body.to_gate().inverse()), flips(["h"]))
    np.testing.assert_allclose(found, state(QASM3 + "sx q; h q[0]; x q[0];"), atol=1e-12)


@pytest.mark.parametrize(
    ("call", "name"),
    [
        ("inv @ ecr q[0],q[1];", "ecr"),
        ("inv @ prx(1,2) q[0];", "r"),
        ("inv @ prx(1,2) q[0];", "prx"),
        ("pow(-1) @ s q[0];", "sdg"),
        ("pow(3) @ x q[0];", "x"),
        ("pow(2) @ t q[0];", "s"),
        ("pow(0.5) @ x q[0];", "sx"),
        ("ctrl @ pow(1) @ x q[0],q[1];", "cx"),
    ],
)
def test_a_modified_gate_has_the_noise_of_the_standard_gate_that_it_is(call, name):
    start, is_pair = BRAKET + "ry(1) q;" + call, "q[1]" in call
    found = state(start, flips(on_two=[name]) if is_pair else flips([name]))
    np.testing.assert_allclose(found, state(start + "x q[0];" + "x q[1];" * is_pair), atol=1e-12)


@pytest.mark.parametrize(
    ("call", "same"),
    [
        ("ctrl @ gphase(0.3) q[0];", "p(0.3) q[0];"),
        ("ctrl(2) @ inv @ gphase(0.3) q[0], q[1];", "cp(-0.3) q[0], q[1];"),
    ],
)
def test_a_controlled_phase_gets_the_noise_of_the_gate_that_it_is(call, same):
    found, wanted = (state(f"{QASM3} ry(1) q; {each}", flips(["p"], ["cp"])) for each in (call, same))
    np.testing.assert_allclose(found, wanted, atol=1e-12)


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::PendingDeprecationWarning")
@pytest.mark.parametrize(
    "make",
    [
        lambda: gates.ExactReciprocalGate(2, 0.5),
        lambda: gates.IntegerComparatorGate(2, 1),
        lambda: gates.LinearAmplitudeFunctionGate(2, 1, 0, (0, 1), (0, 1)),
        lambda: gates.LinearPauliRotationsGate(2),
        lambda: gates.PiecewiseChebyshevGate(0.3, 2, 1, [0, 4]),
        lambda: gates.PiecewiseLinearPauliRotationsGate(2, [0, 2], [1, 2], [0, 1]),
        lambda: gates.PiecewisePolynomialPauliRotationsGate(2, [0, 2], [[1], [2]]),
        lambda: gates.PolynomialPauliRotationsGate(2, [1, 2]),
        lambda: gates.QuadraticFormGate(2, [[1]], [1]),
        with_new_qiskit(lambda: gates.UniformSuperpositionGate(3), reason="does not export it"),
        lambda: gates.PhaseOracleGate("a & b"),
        lambda: gates.BitFlipOracleGate("a ^ b"),
        with_new_qiskit(lambda: gates.MultiplierGate(2, 3), reason="defines it on a qubit too many"),
    ],
)
def test_an_inverse_that_has_lost_its_arguments_is_one_gate_but_a_block_by_its_name_is_not(make):
    gate, model = make(), flips(ON_ONE, [*ON_TWO, "cry"])
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.sx(circuit.qubits), circuit.tdg(circuit.qubits), circuit.append(gate.inverse(), circuit.qubits)
    np.testing.assert_allclose(state(circuit, model), state(circuit), atol=1e-10)

    block, own = QuantumCircuit(1, name=gate.name), QuantumCircuit(1)
    block.x(0), own.append(block.to_gate().inverse(), [0])
    np.testing.assert_allclose(state(own, model), [1, 0], atol=1e-12)
