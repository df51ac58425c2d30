"""Every point of a time series is a state that the circuit passes through, as it was written."""

import re

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from qiskit import ClassicalRegister, QuantumCircuit, qasm2, qasm3, transpile
from qiskit.quantum_info import Pauli, Statevector

import bondchain
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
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


IDLE_STEPS = {
    "nothing": lambda circuit: None,
    "delays": lambda circuit: circuit.delay(100, circuit.qubits),
    "an empty loop": lambda circuit: circuit.for_loop(range(0), None, step("k"), circuit.qubits, []),
}


@pytest.mark.filterwarnings("ignore:The circuit measures")
@pytest.mark.parametrize("idle", IDLE_STEPS)
@pytest.mark.parametrize("drive", ["11000111", "00101100", "000"])
@pytest.mark.parametrize("kind", ["plain", "light cone", "dynamic", "measure_all", "measure one"])
def test_a_step_without_gates_has_its_point(idle, drive, kind):
    circuit, exact = QuantumCircuit(6), []
    for is_driven in map(int, drive):
        circuit.compose(step("keo"), inplace=True) if is_driven else IDLE_STEPS[idle](circuit)
        driven_count = drive[: len(exact) + 1].count("1")
        exact.append(Statevector(flat(step("keo"), driven_count)).expectation_value(Pauli("Z"), [2]).real)
        circuit.barrier()
    if kind == "measure_all":
        circuit.measure_all()
    if kind == "measure one":
        circuit.add_register(ClassicalRegister(1))
        circuit.measure(0, 0)
    if kind == "dynamic":
        body, circuit = circuit, QuantumCircuit(7)
        circuit.h(6)
        circuit.reset(6)
        circuit.compose(body, range(6), inplace=True)
    options = {"at_barriers": True, "light_cone": kind == "light cone", "progress": False}
    assert bondchain.run(circuit, 8, ["Z2"], **options).series.values[:, 0] == pytest.approx(exact, abs=1e-9)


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
    try:
        program = compiled(circuit, every_layers=every_layers)
    except BadInput as error:
        assert "put a barrier" in str(error)
        return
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


def kicked(parts, angles, opening="", closing=""):
    """A circuit whose kicks have these angles, and its state after each step but the last."""
    circuit, states = QuantumCircuit(6), []
    circuit.h(list(map(int, opening))) if opening else None
    for angle in angles:
        for part in parts:
            circuit.rx(angle, range(6)) if part == "k" else circuit.compose(step(part), inplace=True)
        states.append(Statevector(circuit).reverse_qargs().data)
    circuit.h(list(map(int, closing))) if closing else None
    return circuit, states[:-1]


RAMP, PERIODIC = np.linspace(0.6, 0.9, STEPS), [0.6] * STEPS


@pytest.mark.parametrize("angles", [RAMP, PERIODIC])
@pytest.mark.parametrize("parts", ["keo", "eok", "keok", "ekok", "kx", "xk", "eok|", "k|eo"])
@pytest.mark.parametrize("opening", ["", "135", "012345"])
@pytest.mark.parametrize("closing", ["", "0", "012345"])
def test_a_point_is_at_the_end_of_a_step_or_else_the_series_is_refused(parts, angles, opening, closing):
    circuit, states = kicked(parts, angles, opening, closing)
    if parts == "k|eo":  # The user's own mark wins.
        states = [
            Statevector(state).evolve(_kick(angle)).data
            for state, angle in zip(states, angles[1:], strict=True)
        ]
    try:
        program = compiled(circuit, every_layers=2)
    except BadInput as error:
        is_plain = not (opening or closing) and parts in ("keo", "eok", "keok")
        is_periodic = angles is PERIODIC and not (parts == "xk" and closing)
        assert "put a barrier" in str(error) and not (is_plain or is_periodic or "|" in parts)
        return
    for layer, state in zip(program.header.barrier_layers, states, strict=True):
        np.testing.assert_allclose(state_of(program, layer), state, atol=1e-11)


def _kick(angle):
    circuit = QuantumCircuit(6)
    circuit.rx(angle, range(6))
    return circuit


@pytest.mark.parametrize("level", range(4))
@pytest.mark.parametrize("when", [{"every_layers": 2}, {"every_layers": 11}, {"may_stop": True}])
def test_a_transpiled_circuit_without_barriers_is_not_read_before_its_end(level, when):
    circuit = transpile(flat(step("keo"), 12), basis_gates=["cz", "rz", "sx", "x"], optimization_level=level)
    assert "put a barrier after each step" in refusal(circuit, **when)


def test_no_point_falls_inside_a_gate_on_three_qubits():
    text = "qreg q[3]; h q;" + "ccx q[0],q[1],q[2]; rx(0.3) q;" * 4
    assert "read every 5 layers" in refusal(text, every_layers=2)


def quench(step_count, style, reach=1):
    """XXZ from a domain wall. With a `reach` of 2, each step also has a gate between distant qubits."""
    circuit = QuantumCircuit(8)
    circuit.x(range(4))
    for _ in range(step_count):
        for left in (0, 2, 4, 6, 1, 3, 5):
            if style == "by hand":
                circuit.h([left, left + 1])
                circuit.rzz(0.2, left, left + 1)
                circuit.h([left, left + 1])
            else:
                circuit.rxx(0.2, left, left + 1)
            circuit.ryy(0.2, left, left + 1)
        if reach > 1:
            circuit.cp(0.5, 1, 1 + reach)
        if style in ("barriers", "transpiled"):
            circuit.barrier()
    return circuit


@settings(deadline=None, max_examples=12)
@given(
    st.sampled_from(["plain", "by hand", "barriers", "transpiled"]),
    st.sampled_from([1, 3]),
    st.integers(3, 7),
)
@example("by hand", 1, 6)
@example("transpiled", 3, 6)
@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_run_that_stops_early_names_a_state_of_the_circuit_and_reads_that(style, reach, digits):
    circuit = quench(150, style, reach)
    if style == "transpiled":
        circuit = transpile(circuit, basis_gates=["cz", "rz", "sx", "x"], optimization_level=1)
    result = bondchain.run(circuit, 6, stop_below_fidelity=1 - 10.0**-digits, progress=False)
    unit, number = re.search(r"stopped \w+ (layer|barrier) (\d+)", result.warnings[-1]).groups()
    step_count = int(number) // (1 if unit == "barrier" else 2 + (reach > 1))
    state = Statevector(quench(step_count, "plain", reach))
    exact = [state.expectation_value(Pauli("Z"), [qubit]).real for qubit in range(8)]
    assert result.values == pytest.approx(exact, abs=2 * np.sqrt(1 - result.fidelity_pessimistic))


def test_a_series_by_layers_finds_routed_qubits_at_home():
    program = compiled(quench(4, "plain", reach=3), every_layers=3)
    for count, layer in enumerate(program.header.barrier_layers, 1):
        assert_same_state(program, quench(count, "plain", reach=3), layer)


def test_a_program_stops_early_only_at_barriers_that_it_has():
    assert "no barrier" in refusal(compiled_bytes(quench(9, "plain")), may_stop=True)
    program = compiled_bytes(quench(9, "plain"), may_stop=True)
    assert compiled_bytes(program, may_stop=True) == program


def test_between_barriers_the_reference_gives_a_digest_and_no_values():
    program = compiled(quench(3, "barriers"), keep_barriers=True)
    request = Request(at_barriers=True, entropies=True, shots=2)
    for until in range(program.header.gate_count + 1):
        result, _ = run_reference(program, Truncation(16), request, until=until)
        assert result.state_digest and all(index % 7 == 0 for index in result.series.gate_indices)
        assert (
            bool(result.observables)
            == bool(result.plain_samples)
            == (until % 7 == 0)
            != bool(result.warnings)
        )
