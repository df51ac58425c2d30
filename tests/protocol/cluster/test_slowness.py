"""A node's measure of the CPU time that it gets."""

import pytest

from bondchain.protocol.cluster.slowness import STARVED_BELOW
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
