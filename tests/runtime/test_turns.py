"""Owners take turns at a coordinator's children, and their work ends with its job."""

import threading
import time
from unittest.mock import Mock

import pytest

from bondchain.runtime.turns import CalledOff, OwnersTurns, Sponsor
from bondchain.runtime.workshop import in_child


def of(owner: str) -> Sponsor:
    return Sponsor(owner, lambda: True)


def test_an_owner_with_a_long_queue_keeps_another_waiting_for_one_turn_only():
    turns, order, has_begun, may_end = OwnersTurns(1, 1), [], threading.Event(), threading.Event()
    turns.submit(of("ada"), lambda: (has_begun.set(), may_end.wait()))
    has_begun.wait()
    owners = ["ada", "ada", "ada", "bob", "bob", "cy"]
    outcomes = [turns.submit(of(owner), lambda owner=owner: order.append(owner)) for owner in owners]
    may_end.set()
    assert [each.result(60) for each in outcomes] == [None] * 6
    assert order == ["bob", "cy", "ada", "bob", "ada", "ada"]


def test_work_that_never_ends_takes_no_place_from_another_owner():
    turns, may_end = OwnersTurns(2, 3), threading.Event()
    endless = [turns.submit(of("ada"), may_end.wait) for _ in range(8)]
    try:
        assert turns.submit(of("bob"), lambda: "done").result(60) == "done"
        assert sum(each.running() for each in endless) <= 2
    finally:
        may_end.set()


def test_work_that_finds_no_thread_fails_alone_and_may_be_tried_again(monkeypatch):
    """The leader submits it in a tick, where an error would end the process."""
    turns, done = OwnersTurns(1, 1), []
    with monkeypatch.context() as shortage:
        shortage.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't start new thread")))
        refused = turns.submit(of("ada"), lambda: done.append("refused"))
    assert isinstance(refused.exception(0), OSError) and not turns.has_waiting
    turns.submit(of("ada"), lambda: done.append("again")).result(60)
    assert done == ["again"]


def test_work_that_is_no_longer_wanted_is_stopped_or_never_begun():
    turns, has_begun, has_ended = OwnersTurns(1, 1), threading.Event(), threading.Event()
    sponsor = Sponsor("ada", lambda: not has_ended.is_set())
    begun = turns.submit(sponsor, lambda: (has_begun.set(), in_child(time.sleep, 3600)))
    waiting = turns.submit(sponsor, pytest.fail)
    has_begun.wait()
    has_ended.set()
    turns.stop_unwanted()
    assert [type(each.exception(60)) for each in (begun, waiting)] == [CalledOff, CalledOff]
    assert turns.submit(of("ada"), lambda: "done").result(60) == "done"
