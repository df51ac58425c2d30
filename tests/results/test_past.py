"""What one stage leaves to the next, apart from its series."""

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

from bondchain.errors import BadInput
from bondchain.results.result import Origin
from tests.stages import all_spins_along, exact_series, kicks, measured_first, run

pytestmark = pytest.mark.filterwarnings("ignore")
KEPT = {"at_barriers": True, "keep_state": True}


@pytest.fixture(params=["here", "in a folder"])
def where(request, tmp_path):
    return {} if request.param == "here" else {"nodes": 1, "dir": tmp_path / "run"}


def test_a_series_keeps_its_spacing():
    first = run(kicks(2), 16, "Z2", every_layers=4, keep_state=True)
    second = run(kicks(3), after=first)
    np.testing.assert_allclose(second.series.values[1:, 0], exact_series(kicks(5))[[1, 3, 4], 2], atol=1e-6)
    with pytest.raises(BadInput, match="between two such points"):
        run(kicks(3), after=second)
    assert len(run(kicks(1), after=second, every_layers=2).series) == 5


@pytest.mark.xfail(strict=True, reason="Earlier releases did not note whether a circuit ends between points.")
def test_the_series_of_an_earlier_release_keeps_its_spacing():
    old = replace(first := run(kicks(3), 16, every_layers=4, keep_state=True), ends_between_points=False)
    with pytest.raises(BadInput, match="between two such points"):
        run(kicks(3), after=old, start_state=first.state)


def test_no_seed_samples_a_series_twice(where):
    first = run(kicks(1), 16, shots=20, seed=1, sample_series=True, **KEPT)
    with pytest.raises(BadInput, match="seed 1"):
        run(kicks(1), after=first, seed=1, **where)
    second = run(kicks(1), after=first, seed=2, **where)
    assert second.plain_samples == run(kicks(2), 16, shots=20, seed=2).plain_samples
    with pytest.raises(BadInput, match="seed 1"):
        run(kicks(1), after=second, seed=1)


def test_no_stage_reads_an_earlier_one_as_zero():
    first, idle, correct = (QuantumCircuit(2, 1) for _ in range(3))
    first.x(0), first.cx(0, 1), first.measure(1, 0), first.reset(1), idle.cz(0, 1)
    with correct.if_test((0, 1)):
        correct.x(0)
    measured = run(first, 4, "Z0", keep_state=True)
    for earlier in measured, run(idle, after=measured):
        with pytest.raises(BadInput, match="classical bit 0"):
            run(correct, after=earlier)
        assert run(measured_first(correct), after=earlier).values == pytest.approx([1])


HEAD = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; bit[2] c;'
LOW, HIGH, FLIP = "c[0] = measure q[0];", "c[1] = measure q[0];", "if (c[1]) x q[1];"
WIDE = "bit[8] w;" + "".join(f"w[{bit}] = measure q[0];" for bit in range(8))


@pytest.fixture
def run_text(tmp_path):
    def run_text(text, *given, **options):
        (path := tmp_path / "stage.qasm").write_text(HEAD + text)
        return run(path, *given, **options)

    return run_text


def after_writing(run_text, writing, more):
    first = run_text(f"x q[0]; {writing} cz q[0], q[1];", 4, "Z1", keep_state=True)
    return run_text(LOW + more, after=first)


@pytest.mark.parametrize(
    ("writing", "more"),
    [
        (HIGH, f"if (c[0]) {{ {HIGH} }} else {{ {HIGH} }} {FLIP}"),
        (HIGH, f"if (c[0]) {{ {HIGH} {FLIP} }}"),
        (LOW, "if (c == 1) x q[1];"),
        (HIGH, f"if (c[0]) {{ {HIGH} }} z q[0]; if (c[0]) {{ {FLIP} }}"),
        (HIGH, f"if (c[0]) {{ {HIGH} }} if (!c[0]) {{ {HIGH} }} {FLIP}"),
        (HIGH, f"if (!c[0]) {{ z q[0]; }} else {{ {HIGH} }} if (c[0]) {{ {FLIP} }}"),
        (HIGH, f"{WIDE} if (w == 255) {{ {HIGH} }} if (c[0]) {{ if (w == 255) {{ {FLIP} }} }}"),
    ],
)
def test_a_stage_that_can_read_no_earlier_one_goes_on(run_text, writing, more):
    assert after_writing(run_text, writing, more).values == pytest.approx([-1])


@pytest.mark.parametrize(
    ("writing", "more"),
    [
        (HIGH, f"if (c[0]) {{ {HIGH} }} {FLIP}"),
        (HIGH, f"if (c[0]) {{ {HIGH} }} else {{ {FLIP} }}"),
        (HIGH, f"if (c[0]) {{ z q[0]; }} else {{ {HIGH} }} {FLIP}"),
        ('c = "11";', FLIP),
        (HIGH, f"if (c[0]) {{ {HIGH} }} if (!c[0]) {{ {FLIP} }}"),
        (HIGH, f"if (c[0]) {{ {HIGH} }} h q[0]; {LOW} if (c[0]) {{ {FLIP} }}"),
        (HIGH, f"{WIDE} if (w == 255) {{ if (c[0]) {{ {HIGH} }} }} if (w == 255) {{ {FLIP} }}"),
    ],
)
def test_a_stage_that_may_read_an_earlier_one_is_refused(run_text, writing, more):
    with pytest.raises(BadInput, match="classical bit 1"):
        after_writing(run_text, writing, more)


@pytest.mark.xfail(
    strict=True, raises=BadInput, reason="Conditions on over six bits are compared as written."
)
def test_a_stage_goes_on_if_a_wide_condition_implies_another(run_text):
    more = f"{WIDE} if (w != 0) {{ {HIGH} }} if (w == 255) {{ {FLIP} }}"
    assert after_writing(run_text, HIGH, more).values == pytest.approx([-1])


@pytest.mark.parametrize("earlier", ["bit[1] c;", "bit[1] c; bit[1] d;", "bit[1] c; bit lone;"])
@pytest.mark.parametrize("writing", ["c[0] = measure q[0];", "c[0] = 1;"])
@pytest.mark.parametrize("later", ["bit[1] d; bit[1] c;", "bit[1] d; bit[1] c; bit lone;"])
def test_a_bit_is_known_by_its_name_wherever_its_register_is(earlier, writing, later, tmp_path):
    head, path = HEAD.removesuffix("bit[2] c;"), tmp_path / "stage.qasm"
    path.write_text(f"{head} {earlier} x q[0]; {writing} x q[0];")
    first = run(path, 4, "Z1", keep_state=True)
    path.write_text(f"{head} {later} if (c[0]) x q[1];")
    with pytest.raises(BadInput, match="classical bit 1"):
        run(path, after=first)


def test_a_lone_bit_is_known_by_its_name(tmp_path):
    head, path = HEAD.removesuffix("bit[2] c;"), tmp_path / "stage.qasm"
    path.write_text(f"{head} bit c; bit d; x q[0]; c = measure q[0]; x q[0];")
    first = run(path, 4, "Z1", keep_state=True)
    path.write_text(f"{head} bit d; bit c; if (c) x q[1];")
    with pytest.raises(BadInput, match="classical bit 1"):
        run(path, after=first)


def test_an_old_result_that_does_not_tell_its_bits_may_have_set_any(run_text):
    first = run_text(f"x q[0]; {HIGH} x q[0];", 4, "Z1", keep_state=True)
    old = replace(first, set_bits=(), registers=(), origin=Origin(versions={"bondchain": "0.2.0"}))
    with pytest.raises(BadInput, match="classical bit 1"):
        run_text(FLIP, after=old, start_state=first.state)


def test_the_stages_before_an_old_result_may_have_set_any_bit(run_text):
    first = run_text(f"x q[0]; {HIGH} x q[0];", 4, "Z1", keep_state=True)
    middle = run_text("cz q[0], q[1];", after=first)
    old = replace(middle, earlier_set_bits=(), origin=Origin(versions={"bondchain": "0.2.0"}))
    old = old.with_state(middle.state)
    for earlier in old, run_text("cz q[0], q[1];", after=old):
        with pytest.raises(BadInput, match="classical bit 1"):
            run_text(FLIP, after=earlier)
        assert run_text(HIGH + FLIP, after=earlier).values == pytest.approx([1])


def test_a_series_goes_on_after_a_stage_without_layers(run_text):
    first = run_text("x q[0];", 4, "Z1", every_layers=1, keep_state=True)
    assert run_text("cx q[0], q[1];", after=first).series.values[:, 0] == pytest.approx([1, -1])


@pytest.mark.parametrize("stages", ["sks", "kss", "skks", "skes", "sksks"])
def test_a_kick_between_stages_adds_no_point(stages, where):
    circuits = {name: QuantumCircuit(3) for name in "ske"}  # Steps, a kick, and an empty one.
    circuits["k"].rx(1.0, 0)
    for _ in range(2):
        circuits["s"].ry(0.4, range(3)), circuits["s"].cx([0, 1], [1, 2]), circuits["s"].barrier()
    whole = circuits[stages[0]]
    result = run(whole, 4, "Z0", every_layers=2, keep_state=True)
    for number, name in enumerate(stages[1:], 2):
        whole = whole.compose(circuits[name])
        result = run(circuits[name], after=result, **where if number == len(stages) else {})
    assert result.series.values == pytest.approx(run(whole, 4, "Z0", every_layers=2).series.values, abs=1e-6)


def test_a_warning_reaches_every_later_stage_once(where):
    first = run(measured_first(kicks(1)).compose(kicks(1), front=True), 16, **KEPT)
    second = run(kicks(1), after=first, **where)
    for result in first, second, run(kicks(1), after=second), run(measured_first(kicks(1)), after=second):
        assert sum("one trajectory" in each for each in result.warnings) == 1


def test_an_exported_state_continues_its_series():
    first = run(kicks(2), 16, **KEPT)
    both = run(kicks(1), after=first, start_state=first.state.to_arrays())
    np.testing.assert_allclose(both.series.values, exact_series(kicks(3)), atol=1e-6)
    assert not both.warnings
    cut = run(kicks(4), 2, **KEPT)
    assert "leave those losses out" in str(
        run(kicks(1), after=cut, start_state=cut.state.to_arrays()).warnings
    )


@pytest.mark.parametrize("keep_state", [False, True])
def test_an_orthogonal_state_with_equal_readings_is_refused(keep_state):
    (turn := QuantumCircuit(4)).h(range(4))
    first = run(turn, 4, at_barriers=True, keep_state=keep_state)
    with pytest.raises(BadInput, match="the one that the earlier run ended in"):
        run(turn, after=first, start_state=all_spins_along([1, -1]))
