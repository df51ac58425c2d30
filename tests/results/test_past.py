"""What one stage leaves to the next, apart from its series."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

from bondchain.errors import BadInput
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
