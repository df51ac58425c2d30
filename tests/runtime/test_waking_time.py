"""A coordinator's time counts unless its whole process stood still."""

from types import SimpleNamespace

import pytest

from bondchain.runtime import waking_time


@pytest.mark.parametrize(
    ("looks", "awake_s"),
    [
        ([(0.125, 0.0)] * 40, 5.0),  # The thread that ticks waits for a lock.
        ([(5.0, 5.0)], 5.0),  # Another thread holds the interpreter.
        ([(0.125, 0.0), (60.0, 0.0), (0.125, 0.125)], 0.5),  # A pause.
    ],
)
def test_only_a_pause_is_left_out(looks, awake_s, monkeypatch):
    """Each look comes after so much time, and so much CPU time."""
    clocks, left = [0.0, 0.0], iter(looks)

    def sleep(_):
        clocks[:] = map(sum, zip(clocks, next(left), strict=True))

    time = SimpleNamespace(sleep=sleep, monotonic=lambda: clocks[0], process_time=lambda: clocks[1])
    monkeypatch.setattr(waking_time, "time", time)
    waking = waking_time.WakingTime()
    with pytest.raises(StopIteration):
        waking.keep_looking()
    assert [waking.since_last_asked_s(), waking.since_last_asked_s()] == [awake_s, 0.0]
