"""Tasks that claim their memory piece by piece, on an imagined machine."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from threading import Barrier

import pytest

from bondchain.errors import BadInput, OutOfMemory
from bondchain.protocol.failures import classify
from bondchain.system import memory
from bondchain.system.claims import claim, granting, spend
from bondchain.system.memory import Budget, ensure_room
from bondchain.system.reservation import Reservation

MIB, GIB = 2**20, 2**30


@pytest.fixture
def held(monkeypatch):
    """The bytes that each task holds, on a machine that has room for 10 GiB."""
    held = {}
    monkeypatch.setattr(memory, "room_bytes", lambda **_: 10 * GIB - sum(list(held.values())))
    monkeypatch.setattr(memory, "WAIT_FOR_ROOM_S", 0.0)
    return held


def take_pieces(held, name, count, after_first=lambda: None):
    try:
        for piece in range(count):
            assert claim(GIB) >= GIB
            held[name] = held.get(name, 0) + GIB
            spend(GIB)
            assert sum(list(held.values())) <= 10 * GIB
            if piece == 0:
                after_first()
        return name
    finally:
        held.pop(name, None)


def test_tasks_that_each_fit_alone_all_end_though_each_has_begun(held):
    budget, all_have_begun, tries = Budget(10 * GIB), Barrier(4, timeout=60), []

    def task(name):
        tries.append(name)
        return take_pieces(held, name, 9, all_have_begun.wait if tries.count(name) == 1 else lambda: None)

    with ThreadPoolExecutor(4) as threads:
        ended = threads.map(lambda name: Reservation(budget, GIB).run(lambda: task(name)), "abcd")
        assert "".join(ended) == "abcd"
    assert len(tries) > 4
    assert budget.reserve(10 * GIB) == 10 * GIB  # Nothing is left reserved.


def test_a_task_that_does_not_fit_alone_is_refused(held):
    budget = Budget(10 * GIB)
    with pytest.raises(OutOfMemory):
        Reservation(budget, GIB).run(lambda: take_pieces(held, "a", 11))
    assert budget.reserve(10 * GIB) == 10 * GIB


def test_a_task_that_can_do_with_less_goes_on_with_what_there_is(held):
    budget = Budget(10 * GIB)
    assert Reservation(budget, 12 * GIB, 8 * GIB).run(lambda: claim(8 * GIB, 12 * GIB)) == 10 * GIB
    budget.reserve(5 * GIB)  # For another task, which it does not wait for.
    assert Reservation(budget, 4 * GIB).run(lambda: claim(3 * GIB, 6 * GIB)) == 4 * GIB


def test_a_slight_task_waits_for_nobody_unless_it_claims_more(held):
    budget = Budget(10 * GIB)
    reserved_bytes = budget.reserve(10 * GIB)
    assert Reservation(budget, 2**24).run(lambda: claim(2**23), is_slight=True) == 2**24

    def waiting():
        budget.release(reserved_bytes)
        return nullcontext()

    assert Reservation(budget, 2**24).run(lambda: claim(GIB), waiting, is_slight=True) == GIB


@pytest.mark.parametrize("where", ["on a node", "in the reference"])
@pytest.mark.parametrize("size_mib", [255, 1000])
def test_small_pieces_may_fill_the_reserve_but_not_pass_the_limit(monkeypatch, where, size_mib):
    """Of 384 MiB, the process itself has 110."""
    held_bytes = [110 * MIB]
    monkeypatch.setattr(memory, "_resident_bytes", lambda: held_bytes[0])
    monkeypatch.setattr(memory._own_limit, "size_bytes", 384 * MIB)
    monkeypatch.setattr(memory, "WAIT_FOR_ROOM_S", 0.0)

    def task():
        for _ in range(size_mib):
            held_bytes[0] += MIB
            spend(MIB)

    with nullcontext() if size_mib == 255 else pytest.raises((OutOfMemory, BadInput)):
        if where == "on a node":
            Reservation(Budget(384 * MIB), 32 * MIB).run(task)
        else:
            with granting(0, lambda least_bytes, most_bytes: min(most_bytes, ensure_room(least_bytes))):
                task()
    assert held_bytes[0] <= 384 * MIB


def test_a_task_whose_allocation_fails_once_begins_again_with_all_the_room(held):
    budget, grants = Budget(10 * GIB), []

    def task():
        grants.append(claim(GIB))
        if len(grants) == 1:
            raise MemoryError
        return "done"

    assert Reservation(budget, GIB).run(task) == "done"
    assert grants == [GIB, 10 * GIB] and budget.reserve_at_once(10 * GIB)


def test_a_task_whose_allocation_fails_twice_has_had_no_brief_shortage(held, monkeypatch):
    def task():
        raise MemoryError

    monkeypatch.setattr(memory, "total_bytes", lambda: 10 * GIB)
    with pytest.raises(OutOfMemory) as refusal:
        Reservation(Budget(10 * GIB), 2 * GIB).run(task)
    assert classify(refusal.value).kind == "unclaimed"


@pytest.mark.xfail(reason="its whole reservation counts too", strict=True, raises=AssertionError)
def test_what_a_running_task_has_touched_counts_once(held):
    budget = Budget(10 * GIB)

    def task():
        held["a"] = claim(4 * GIB)
        return budget.reserve_at_once(5 * GIB)

    assert Reservation(budget, 4 * GIB).run(task)
