"""A snapshot serves during one tick, and never outside it."""

import threading
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from bondchain.service.snapshots import WATCHED_FOR_S, Snapshots


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("bondchain.service.snapshots.time", clock)
    return clock


def ask_during_tick(snapshots, clock, jobs, tick_s=0.1):
    with snapshots.around_tick():
        clock.now_s += tick_s
        return list(map(snapshots.get, jobs))


def test_a_snapshot_has_what_was_true_just_before_the_tick_and_ends_with_it(clock):
    states = {"r1": "running"}
    snapshots = Snapshots(states.__getitem__)
    assert ask_during_tick(snapshots, clock, ["deleted", "r1"]) == [None, None]
    assert ask_during_tick(snapshots, clock, ["deleted", "r1"]) == [None, "running"]
    states["r1"] = "cancelled"
    assert snapshots.get("r1") is None
    assert ask_during_tick(snapshots, clock, ["r1"]) == ["cancelled"]


def test_none_is_made_for_short_ticks_or_for_a_job_that_nobody_watches(clock):
    snapshots = Snapshots(str.upper)
    for _ in range(3):
        assert ask_during_tick(snapshots, clock, ["r1"], tick_s=0.001) == [None]
    ask_during_tick(snapshots, clock, [], tick_s=2 * WATCHED_FOR_S)
    assert ask_during_tick(snapshots, clock, ["r1"]) == [None]


def test_many_watchers_lengthen_a_tick_only_by_a_part_of_it(clock):
    def describe(job):
        clock.now_s += 0.01
        return job

    snapshots, jobs = Snapshots(describe), [f"r{number}" for number in range(100)]
    ask_during_tick(snapshots, clock, jobs)
    assert list(filter(None, ask_during_tick(snapshots, clock, jobs))) == jobs[:3]


def test_a_call_that_comes_while_snapshots_are_made_does_not_wait_for_the_tick(clock):
    snapshots = Snapshots(str.upper)
    ask_during_tick(snapshots, clock, ["r1"])
    with ExitStack() as tick:

        def acquire(timeout):
            tick.enter_context(snapshots.around_tick())
            return False

        assert snapshots.get_or_make("r1", SimpleNamespace(acquire=acquire), lambda: "afresh") == "R1"
    lock = threading.Lock()
    assert snapshots.get_or_make("r1", lock, lock.locked) is True
    with pytest.raises(KeyError):
        snapshots.get_or_make("r1", lock, {}.popitem)
    assert not lock.locked()
