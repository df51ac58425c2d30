"""A node's measure of the CPU time that it gets."""

import pytest

from bondchain.protocol.cluster.slowness import STARVED_BELOW, is_starved
from bondchain.protocol.timings import WINDOW_S, CoreShare

TICK_S = 0.05


def share_after(healthy_ticks: int, later_share: float) -> float | None:
    """One window later."""
    meter = CoreShare()
    shares = [1.0] * healthy_ticks + [later_share] * (round(WINDOW_S / TICK_S) + 1)
    for tick, share in enumerate(shares):
        meter.add(tick * TICK_S, TICK_S, share * TICK_S)
    return meter.recent(len(shares) * TICK_S)


@pytest.mark.parametrize("healthy_ticks", range(0, 60, 5))
def test_starvation_shows_within_one_window_whatever_came_before(healthy_ticks: int) -> None:
    share = share_after(healthy_ticks, 0.03)
    assert share is not None and share < STARVED_BELOW


@pytest.mark.parametrize("healthy_ticks", range(0, 60, 5))
def test_a_task_that_hangs_is_not_taken_for_starvation(healthy_ticks: int) -> None:
    assert share_after(healthy_ticks, 0.0) is None


@pytest.mark.parametrize("pause_s", [2.0, 4.0, 60.0])
def test_one_pause_is_not_taken_for_starvation(pause_s):
    meter, now_s = CoreShare(), 0.0
    for wanted_s in [0.1] * 20 + [pause_s] + [0.1] * 20:
        meter.add(now_s := now_s + wanted_s, wanted_s, 0.1)
        assert not is_starved(meter.recent(now_s) or 1.0, [1.0])


def test_tiny_tasks_do_not_renew_the_verdict_on_a_node_that_was_starved_long_ago():
    meter = CoreShare()
    for second in range(4):
        meter.add(second, 1.0, 0.02)
    assert is_starved(meter.recent(3), [1.0])
    for second in range(4, 40):
        meter.add(second, 0.001, 0.001)
    assert meter.recent(39) is None
