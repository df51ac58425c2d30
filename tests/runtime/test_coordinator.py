"""How a coordinator divides its time between deciding and listening, and whether it takes runs to go on."""

import math
import threading
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec import json

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock, Tick
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.restoration import NOTE, terms_before_restore
from bondchain.runtime.coordinator import CoordinatorProcess, tick_period_s
from bondchain.schemas.status import CoordinatorStatus, Restoration
from tests.etcd_cluster import etcd_config


@pytest.mark.parametrize("cost_s", [0.001, 0.04, 0.5])
def test_it_listens_for_at_least_half_of_the_time(cost_s: float) -> None:
    assert tick_period_s([0.0, cost_s]) >= 2 * cost_s


def test_one_that_was_frozen_in_a_tick_does_not_then_rest_for_as_long() -> None:
    assert tick_period_s([600.0]) <= 601.0


def test_one_costly_tick_delays_no_orders_but_many_are_rested_for() -> None:
    assert tick_period_s([0.002] * 7 + [0.03]) == 2 * 0.03
    assert tick_period_s([0.03] * 8) == pytest.approx(8 * 0.03)


def test_time_that_was_saved_is_spent_only_while_people_wait() -> None:
    assert tick_period_s([0.003] * 8, saved_s=0.01) == 2 * 0.003
    assert tick_period_s([0.003] * 8, saved_s=-0.01) == pytest.approx(12 * 0.003)
    assert tick_period_s([0.003] * 8, is_awaited=False, saved_s=0.01) == pytest.approx(20 * 0.003)


STEADY = [0.5 * count for count in range(1, 9)]


@pytest.fixture
def ask(monkeypatch):
    """Ask at time 0. Returns the answer and its time. `orders_s` are when a node tells of new orders."""

    def ask(
        orders_s=(),
        quorum_s=math.inf,
        last_orders_s=-1.0,
        own_term=0,
        guest=False,
        coordinator_count=3,
        sees_a_leader=False,
    ):
        time = SimpleNamespace(now_s=0.0, monotonic=lambda: time.now_s)
        roster, report = Roster(time, 10.0, 2), SimpleNamespace(echo=(7, 0))
        roster.term, roster.last_orders_s = own_term, last_orders_s
        roster.nodes["m0-0"] = SimpleNamespace(report=report, identity=SimpleNamespace(guest=guest))
        config = SimpleNamespace(lease_s=2.0, coordinators=range(coordinator_count))
        process = SimpleNamespace(roster=roster, config=config, lock=threading.Lock(), _had_quorum_s=-0.1)
        process._surveyed = {"c1": None, "c2": SimpleNamespace(leading=sees_a_leader)}

        def sleep(seconds):
            time.now_s += seconds
            heard = [each for each in orders_s if each <= time.now_s]
            report.echo, roster.last_orders_s = (7, len(heard)), max([last_orders_s, *heard])
            if time.now_s >= quorum_s:
                process._had_quorum_s = time.now_s

        time.sleep = sleep
        monkeypatch.setattr("bondchain.runtime.coordinator.time", time)
        return CoordinatorProcess.do_runs_go_on(process), time.now_s

    return ask


@pytest.mark.parametrize("quorum_s", [0.1, 1.9])
def test_between_two_leaders_runs_go_on_once_the_store_takes_a_post(ask, quorum_s):
    assert ask(quorum_s=quorum_s) == (True, pytest.approx(quorum_s, abs=0.1))


@pytest.mark.parametrize("quorum_s", [0.1, math.inf])
def test_one_that_hears_no_node_goes_by_a_leader_that_it_sees_if_there_is_still_a_quorum(ask, quorum_s):
    assert ask(quorum_s=quorum_s, last_orders_s=-10.0, sees_a_leader=True)[0] == (quorum_s < math.inf)


def test_runs_go_on_while_nodes_get_orders_though_the_store_is_out_of_reach(ask):
    assert ask(STEADY) == (True, pytest.approx(1.5, abs=0.1))


@pytest.mark.parametrize("orders_s", [[], [0.1, 0.6], [0.3] * 5])
def test_what_was_on_its_way_as_the_quorum_was_lost_proves_nothing(ask, orders_s):
    assert ask(orders_s) == (False, pytest.approx(2.5, abs=0.1))


@pytest.mark.parametrize("whose", [{"own_term": 7}, {"guest": True}])
def test_the_orders_of_a_leader_that_doubts_itself_and_the_word_of_a_guest_prove_nothing(ask, whose):
    assert not ask(STEADY, **whose)[0]


@pytest.mark.parametrize("case", [{"last_orders_s": -10.0}, {"coordinator_count": 1}])
def test_it_waits_for_nothing_long_after_the_last_orders_or_with_no_other_coordinator(ask, case):
    assert ask(quorum_s=0.1, **case) == (False, 0.0)


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_follower_counts_the_terms_of_its_own_restored_store_however_few_have_obeyed_them(is_undone):
    """Or it would not count the nodes that the leader reaches, and so might not seem to reach more."""
    restored, roster = Ledger(), Roster(Clock(), 10.0, 2)
    restored.notes[NOTE] = json.encode(Restoration(1.8e9, 0.0, first_job=1))
    term = terms_before_restore(restored) + 5
    for at, obeyed in enumerate([term, 0, 0]):
        roster._obeyed_terms.hear(SimpleNamespace(name=f"n{at}", machine=f"m{at}", guest=False), obeyed)
    process = MagicMock(roster=roster)
    process._core.term, process._cache.ledger = None, Ledger() if is_undone else restored
    CoordinatorProcess._tick(process, 0.0, None)
    assert roster.highest_term == (0 if is_undone else term)


@pytest.mark.xfail(reason="its state may be half changed, so it ends", strict=True, raises=MemoryError)
def test_a_coordinator_outlives_a_refusal_of_memory_in_the_middle_of_a_decision():
    """Whatever `_feed` raises ends the process, on any thread."""
    process = Mock(lock=threading.Lock(), _has_news=False, around_tick=nullcontext)
    process._core.handle.side_effect = [MemoryError(), [], []]
    CoordinatorProcess._feed(process, Tick(0.0, 0.0))


@pytest.mark.parametrize("state", [None, "catching up with the others", "serving"])
def test_a_member_is_down_for_drains_unless_its_coordinator_says_that_it_serves(tmp_path, state):
    config = etcd_config(tmp_path)
    own, sound, other = config.coordinators
    said = {sound.name: "serving", other.name: state}
    process = SimpleNamespace(
        config=config,
        settings=own,
        member=SimpleNamespace(state="serving"),
        roster=SimpleNamespace(store_machines=[each.machine for each in config.coordinators]),
        _surveyed={
            name: store and CoordinatorStatus(name, "", False, (), store) for name, store in said.items()
        },
    )
    assert CoordinatorProcess._machines_of_members_down(process) == [other.machine] * (state != "serving")


def test_each_tick_tells_the_roster_which_members_are_down_and_their_time_runs_on():
    process = MagicMock(roster=Roster(clock := Clock(), 10.0, 2))
    for now_s, down, absent in (1, ["m1"], {"m1": 0}), (5, ["m1", "m2"], {"m1": 4, "m2": 0}), (6, [], {}):
        clock.now_s, process._machines_of_members_down.return_value = now_s, down
        CoordinatorProcess._tick(process, now_s, None)
        assert process.roster.absent_members() == absent
