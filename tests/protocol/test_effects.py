"""What a process may conclude from its own clock."""

import pytest

from bondchain.protocol.effects import Clock, Tick


def lived(steps_s):
    clock, monotonic_s = Clock(), 0.0
    for step_s in (0.0, *steps_s):
        monotonic_s += step_s
        clock.advance(Tick(monotonic_s))
    return clock


def test_a_wait_leaves_out_the_leaps_that_fell_within_it():
    clock = lived([0.25, 500.0, 0.25, 0.75, 0.25])
    assert clock.now_s == 2.5
    assert [clock.waited_s(since_s) for since_s in (0.0, 1.25, 2.25)] == [0.75, 0.5, 0.25]


def test_the_waits_of_a_starved_process_end_too():
    assert lived([2.0] * 100).waited_s(0.0) == pytest.approx(100 - Clock.LEAPS_DOUBTED)


def test_slow_ticks_count_as_time_and_a_pause_among_them_does_not() -> None:
    clock = Clock()
    for step in range(21):
        clock.advance(Tick(0.75 * step, awake_s=0.625))
    assert clock.waited_s(0.0) == 15.0
    clock.advance(Tick(75.0, awake_s=0.625))
    assert clock.waited_s(0.0) == 15.625


def test_a_tick_of_many_seconds_counts_in_full_if_the_process_was_awake() -> None:
    clock = Clock()
    for step in range(6):
        clock.advance(Tick(4.0 * step, awake_s=3.875))
    assert clock.waited_s(0.0) == 20.0
