"""Every point of a time series is a state that the circuit passes through, as it was written."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.quantum_info import Pauli, Statevector

import bondchain
from tests.circuit.programs import assert_same_state, compiled, compiled_bytes, refusal, state_of

STEPS = 5


def step(parts, qubit_count=6):
    """k: a kick; e, o: the even and odd bonds; x: both, in another basis; |: a barrier."""
    circuit = QuantumCircuit(qubit_count)
    even, odd = range(0, qubit_count - 1, 2), range(1, qubit_count - 1, 2)
    for part in parts:
        if part == "k":
            circuit.rx(0.6, range(qubit_count))
        elif part == "|":
            circuit.barrier()
        for left in {"e": even, "o": odd}.get(part, ()):
            circuit.cp(0.8, left, left + 1)
        for left in [*even, *odd] if part == "x" else ():
            circuit.h([left, left + 1])
            circuit.cp(0.7, left, left + 1)
            circuit.h([left, left + 1])
    return circuit


def flat(block, count=STEPS):
    circuit = block.copy_empty_like()
    for _ in range(count):
        circuit.compose(block, inplace=True)
    return circuit


def appended(block, count=STEPS):
    circuit = block.copy_empty_like()
    for _ in range(count):
        circuit.append(block, circuit.qubits)
    return circuit


def looped(block):
    circuit = block.copy_empty_like()
    with circuit.for_loop(range(STEPS)):
        circuit.append(block, circuit.qubits)
    return circuit


def boxed(block):
    circuit = block.copy_empty_like()
    with circuit.box():
        circuit.compose(appended(block), inplace=True)
    return circuit


FORMS = {
    "flat": flat,
    "appended": appended,
    "repeated": lambda block: block.repeat(STEPS),
    "one block": lambda block: appended(flat(block), 1),
    "block in a block": lambda block: appended(appended(block, 1), STEPS),
    "looped": looped,
    "boxed": boxed,
    "OpenQASM 2": lambda block: qasm2.dumps(flat(block)),
    "OpenQASM 2, defined": lambda block: qasm2.dumps(appended(block)),
    "OpenQASM 2, by Qiskit": lambda block: qasm2.dumps(appended(block)).replace("0.6", "0.6+asin(0)"),
    "OpenQASM 3": lambda block: qasm3.dumps(flat(block)),
}


def curve(source, tmp_path, **when):
    if isinstance(source, str):
        (tmp_path / "circuit.qasm").write_text(source)
        source = tmp_path / "circuit.qasm"
    return bondchain.run(source, 16, progress=False, **when).series.values


def exact_curve(block):
    states = [Statevector(flat(block, count)) for count in range(STEPS + 1)]
    return np.array(
        [[s.expectation_value(Pauli("Z"), [q]).real for q in range(s.num_qubits)] for s in states]
    )


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("parts", ["keo", "eok", "keok", "ekok", "kx"])
def test_a_point_every_two_layers_is_a_point_after_every_step(parts, form, tmp_path):
    block = step(parts)
    assert curve(FORMS[form](block), tmp_path, every_layers=2) == pytest.approx(exact_curve(block), abs=1e-9)


def test_a_qubit_that_has_only_one_qubit_gates_keeps_time_with_the_others(tmp_path):
    block = QuantumCircuit(5)
    block.rx(0.3, 4)
    block.compose(step("keo", 4), range(4), inplace=True)
    assert curve(flat(block), tmp_path, every_layers=2) == pytest.approx(exact_curve(block), abs=1e-9)


@pytest.mark.parametrize("form", FORMS)
def test_a_barrier_counts_however_deeply_it_is_nested(form):
    block = step("keo|")
    program = compiled(FORMS[form](block), keep_barriers=True)
    assert len(program.header.barrier_layers) == STEPS
    for count, layer in enumerate(program.header.barrier_layers, 1):
        assert_same_state(program, flat(block, count), layer)


def test_a_barrier_counts_inside_a_block_on_two_qubits_that_is_used_with_many_angles():
    text = "qreg q[3]; gate g(t) a,b { rx(t) a; barrier a; cx a,b; } g(1) q[0],q[1]; g(2) q[2],q[1];"
    written_out = "qreg q[3]; rx(1) q[0]; barrier q; cx q[0],q[1]; rx(2) q[2]; barrier q; cx q[2],q[1];"
    assert compiled_bytes(text, keep_barriers=True) == compiled_bytes(written_out, keep_barriers=True)


@settings(deadline=None, max_examples=40)
@given(st.lists(st.tuples(st.integers(0, 4), st.booleans()), max_size=40), st.integers(1, 4))
def test_each_cut_is_a_beginning_of_the_circuit_in_whatever_order_it_was_written(gates, every_layers):
    circuit, beginnings = QuantumCircuit(6), []
    for at, (qubit, is_pair) in enumerate(gates):
        circuit.rxx(1 + at, qubit, qubit + 1) if is_pair else circuit.ry(1 + at, qubit)
        beginnings.append(Statevector(circuit).reverse_qargs().data)
    program = compiled(circuit, every_layers=every_layers)
    assert_same_state(program, circuit)
    for layer in program.header.barrier_layers:
        assert any(np.allclose(state_of(program, layer), state) for state in beginnings)


def test_a_program_is_read_only_as_often_as_it_was_cut():
    program = compiled_bytes(flat(step("keo")), every_layers=2)
    assert compiled_bytes(program, every_layers=2) == compiled_bytes(program) == program
    assert "every 4 layers" in refusal(program, every_layers=4)
    assert "every 2 layers" in refusal(compiled_bytes(flat(step("keo"))), every_layers=2)


def test_too_many_points_are_refused_with_a_spacing_that_works():
    text = "qreg q[3];" + "cx q[0],q[1]; cx q[1],q[2];" * 5000
    assert "read every 3 layers or more" in refusal(text, every_layers=2)
    assert len(compiled(text, every_layers=3).header.barrier_layers) == 3333


@pytest.mark.parametrize("every_layers", [-1, 0, 2**64])
def test_a_spacing_that_makes_no_sense_is_refused(every_layers):
    assert "cannot read every" in refusal(step("keo"), every_layers=every_layers)
