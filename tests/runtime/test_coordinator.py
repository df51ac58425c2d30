"""How a coordinator divides its time between deciding and listening, and what it says between two leaders."""

import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from bondchain.protocol.effects import Tick
from bondchain.runtime.coordinator import CoordinatorProcess, tick_period_s


@pytest.mark.parametrize("cost_s", [0.001, 0.04, 0.5])
def test_it_listens_for_at_least_half_of_the_time(cost_s: float) -> None:
    assert tick_period_s(cost_s) >= 2 * cost_s


def test_one_that_was_frozen_in_a_tick_does_not_then_rest_for_as_long() -> None:
    assert tick_period_s(600.0) <= 601.0


@pytest.mark.parametrize(
    ("no_orders_s", "has_quorum", "goes_on"), [(1.0, True, True), (1.0, False, False), (10.0, True, False)]
)
def test_between_two_leaders_runs_go_on_if_the_store_still_takes_posts(
    monkeypatch, no_orders_s, has_quorum, goes_on
):
    roster = SimpleNamespace(clock=SimpleNamespace(now_s=no_orders_s), last_orders_s=0.0, has_candidates=True)
    process = SimpleNamespace(roster=roster, config=SimpleNamespace(lease_s=2.0), _had_quorum_s=99.9)
    time = SimpleNamespace(now_s=100.0, monotonic=lambda: time.now_s)

    def sleep(seconds):
        time.now_s += seconds
        if has_quorum:
            process._had_quorum_s = time.now_s

    time.sleep = sleep
    monkeypatch.setattr("bondchain.runtime.coordinator.time", time)
    assert CoordinatorProcess.is_changing_leader(process) == goes_on


@pytest.mark.xfail(reason="its state may be half changed, so it ends", strict=True, raises=MemoryError)
def test_a_coordinator_outlives_a_refusal_of_memory_in_the_middle_of_a_decision():
    """Whatever `_feed` raises ends the process, on any thread."""
    process = Mock(lock=threading.Lock(), _has_news=False)
    process._core.handle.side_effect = [MemoryError(), [], []]
    CoordinatorProcess._feed(process, Tick(0.0, 0.0))
