"""A loop that does not use its variable marks the ends of its steps, in every reader."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter

import bondchain
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import bulk, calls, text_loops
from bondchain.circuit.readers.expressions import Unusual
from bondchain.circuit.readers.qasm import read_qasm
from bondchain.circuit.readers.qiskit import read_circuit
from tests.circuit.programs import QASM3, assert_same_state, compiled, compiled_bytes, refusal
from tests.versions.marks import needs_new_qiskit, with_new_qiskit


def kick(angle=0.4):
    circuit = QuantumCircuit(6)
    circuit.rx(angle, range(6))
    return circuit


def bonds(*firsts):
    circuit = QuantumCircuit(6)
    for left in (left for first in firsts for left in range(first, 5, 2)):
        circuit.cp(0.9, left, left + 1)
    return circuit


def looped(opening, step, count, closing=None):
    circuit = opening.copy()
    circuit.for_loop(range(count), None, step, range(6), [])
    return circuit if closing is None else circuit.compose(closing)


def flat(opening, step, count, closing=None):
    circuit = opening.copy()
    for part in [step] * count + ([] if closing is None else [closing]):
        circuit.compose(part, inplace=True)
    return circuit


def as_plain_text(circuit):
    return qasm3.dumps(circuit)


def for_the_full_parser(circuit):
    return qasm3.dumps(circuit) + "const int unused = 1;"


EXPORTS = [
    with_new_qiskit(form, reason="exports a loop's variable without declaring its type")
    for form in (as_plain_text, for_the_full_parser)
]
FORMS = pytest.mark.parametrize("form", [lambda circuit: circuit, *EXPORTS])


@FORMS
@pytest.mark.parametrize("batch", [2**18, 5])
@pytest.mark.parametrize("opens_with_the_kick", [False, True])
def test_a_loop_says_to_which_step_a_kick_belongs(form, batch, opens_with_the_kick, monkeypatch):
    """Written out, these two circuits are the same gates."""
    for reader in bulk, calls:
        monkeypatch.setattr(reader, "BATCH", batch)
    opening, step, closing = kick(), bonds(0, 1).compose(kick()), None
    if opens_with_the_kick:
        opening, step, closing = QuantumCircuit(6), kick().compose(bonds(0, 1)), kick()
    assert "could end one step or begin" in refusal(form(flat(opening, step, 7, closing)), every_layers=4)

    program = compiled(form(looped(opening, step, 7, closing)), every_layers=4)
    for count, layer in zip((2, 4, 6), program.header.barrier_layers, strict=True):
        assert_same_state(program, flat(opening, step, count), layer)


def test_a_run_may_stop_at_the_end_of_a_pass():
    step = bonds(0, 1).compose(kick())
    program = compiled(looped(kick(), step, 9), may_stop=True)
    for count, layer in zip((4, 8), program.header.barrier_layers, strict=True):
        assert_same_state(program, flat(kick(), step, count), layer)


@FORMS
def test_a_loop_between_joined_half_steps_marks_nothing(form):
    half = QuantumCircuit(6)
    half.cp(0.45, [0, 2, 4], [1, 3, 5])
    circuit = looped(kick().compose(half).compose(bonds(1)), bonds(0, 1), 4, half)
    assert "half a step" in refusal(form(circuit), every_layers=2)


def test_a_point_inside_a_pass_is_still_refused():
    assert "3 layers" in refusal(looped(kick(), bonds(0, 1, 0).compose(kick()), 4), every_layers=2)


@needs_new_qiskit("exports a loop's variable without declaring its type")
def test_a_loop_that_the_guess_agrees_with_changes_no_byte():
    parts = kick(0.7), bonds(0, 1).compose(kick()), 5
    written = (compiled_bytes(as_plain_text(make(*parts)), every_layers=2) for make in (looped, flat))
    assert len(set(written)) == 1


def test_the_points_of_a_sweep_are_read_as_they_would_be_alone():
    step, angles = kick().compose(bonds(0, 1)), np.array([[0.4], [0.6]])
    circuit = looped(QuantumCircuit(6), step, 3, kick(Parameter("last")))
    swept = bondchain.run(circuit, 8, parameters=angles, every_layers=2, progress=False)
    for member, row in zip(swept.members, angles, strict=True):
        alone = bondchain.run(circuit.assign_parameters(row), 8, every_layers=2, progress=False)
        assert member.state_digest == alone.state_digest and len(member.series.layers) == 4


@pytest.mark.parametrize("rest", ["", "const int unused = 1;"])
def test_a_reader_gives_the_rows_of_the_outermost_loops(rest):
    text = """h q[0]; c[3] = measure q[3]; // Only a gate or a barrier has a row.
        for int i in [1:3] { x q[0]; barrier q; for int j in [0:1] { cx q[0], q[1]; } }
        h q[1]; for int i in [0:1] { cx q[1], q[2]; }"""
    parsed = read_qasm((QASM3 + text + rest).encode(), None, CompileOptions(every_layers=1))
    rows = np.concatenate([batch.rows[:, :2] for batch in parsed.batches]).tolist()
    assert [each.pass_count for each in parsed.repeats] == [3, 2]
    first, second = parsed.repeats
    assert (first.start, second.start, second.stop) == (1, first.stop + 1, len(rows))
    assert rows[first.start : first.stop] == rows[1 : 1 + (first.stop - 1) // 3] * 3


def test_a_fused_circuit_has_no_rows_to_give():
    assert read_circuit(looped(kick(), bonds(0, 1), 3), CompileOptions()).repeats == ()


def test_nested_loops_share_the_room_for_writing_out():
    text = b"for int i in [1:10] { for int j in [1:10] {x q;} }"
    assert text_loops.written_out(text, 500)[0].count(b";") == 100
    with pytest.raises(Unusual):
        text_loops.written_out(text * 2, 500)


@pytest.mark.parametrize("angles", [[0.7, 0.4], [0.4, 0.7], [0.7, 0, 0.4]])
def test_every_point_of_a_sweep_has_the_loop(angles):
    """At 0.4 the opening is the same as a kick, and at 0 the phase has no row."""
    circuit = looped(kick(start := Parameter("start")), bonds(0, 1).compose(kick()), 4)
    circuit.global_phase = start
    swept = bondchain.run(circuit, 8, parameters=angles, every_layers=2, progress=False)
    for member, angle in zip(swept.members, angles, strict=True):
        alone = bondchain.run(circuit.assign_parameters([angle]), 8, every_layers=2, progress=False)
        assert len(alone.series.layers) == 5 and np.array_equal(member.series.values, alone.series.values)


@pytest.mark.parametrize("batch", [2**18, 5])
@pytest.mark.parametrize("around", ["LOOP", "c[0] = 1; LOOP c = measure q;", "box { LOOP }"])
def test_a_loop_with_a_ramp_marks_its_passes_though_they_differ(around, batch, monkeypatch):
    monkeypatch.setattr(calls, "BATCH", batch)
    loop = """for int i in [1:4] {
        rx(kick) q; cz q[0], q[1]; cz q[2], q[3]; cz q[1], q[2]; ry(kick) q;
        kick += 0.25; if (kick == 0.75) t q[1];
    }"""
    program = compiled(
        QASM3 + "float kick = 0.25; h q;" + around.replace("LOOP", loop + "s q;"), every_layers=2
    )
    circuit = QuantumCircuit(4)
    circuit.h(range(4))
    for angle, layer in zip((0.25, 0.5, 0.75), program.header.barrier_layers, strict=True):
        circuit.rx(angle, range(4)), circuit.cz([0, 2, 1], [1, 3, 2]), circuit.ry(angle, range(4))
        if angle == 0.5:
            circuit.t(1)
        assert_same_state(program, circuit, layer)
