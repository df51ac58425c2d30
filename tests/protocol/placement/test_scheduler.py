from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.protocol.placement.scheduler import TURN_S, Scheduler
from bondchain.protocol.placement.shares import Claim, Quarantine
from bondchain.protocol.placement.speeds import Worker

GIB = 2**30


class Lab:
    """Calls a scheduler as a coordinator does."""

    def __init__(self, node_count: int, threads: int = 1) -> None:
        self.workers = [
            Worker(f"n{k}", f"m{k}", threads, 10 * GIB, arithmetic="a") for k in range(node_count)
        ]
        self.scheduler, self.now_s = Scheduler(), 0.0
        self.claims: dict[str, Claim] = {}

    def submit(self, run: str, owner: str, useful: int = 1, **changes: object) -> None:
        self.now_s += 1e-3
        self.claims[run] = replace(Claim(run, owner, 0, self.now_s, None, useful, 0, 0, ()), **changes)

    def tick(self, after_s: float = 0.1) -> dict[str, set[str]]:
        self.now_s += after_s
        grants = self.scheduler.grant(self.now_s, list(self.claims.values()), self.workers)
        names = {run: tuple(worker.name for worker in workers) for run, workers in grants.items()}
        assert all(nodes and len(set(nodes)) == len(nodes) for nodes in names.values())
        self.claims = {run: replace(claim, nodes=names.get(run, ())) for run, claim in self.claims.items()}
        return {run: set(nodes) for run, nodes in names.items()}

    def settle(self, seconds: int = 30) -> dict[str, set[str]]:
        """The grants once running runs have had time to give up nodes, or to take them back."""
        return [self.tick(1.0) for _ in range(seconds)][-1]


def test_a_lone_run_gets_every_node() -> None:
    lab = Lab(7)
    assert lab.tick() == {}
    lab.submit("r", "ann")
    assert len(lab.tick()["r"]) == 7
    lab.workers = []
    assert lab.tick() == {}


@pytest.mark.parametrize("owner", ["ann", "bob"])
def test_a_small_run_starts_at_once_beside_a_large_one(owner: str) -> None:
    lab = Lab(16)
    lab.submit("large", "ann", 500)
    lab.tick()
    lab.submit("small", owner)
    grants = lab.tick()
    assert len(grants["small"]) == 1 and len(grants["large"]) == 16, "it may be over in a moment"
    grants = lab.settle(5)
    assert len(grants["large"]) == 15 and not grants["small"] & grants["large"]
    del lab.claims["small"]
    assert len(lab.tick()["large"]) == 15, "another may come in a moment"
    assert len(lab.settle()["large"]) == 16


def test_an_owner_who_came_first_with_many_small_runs_keeps_only_an_equal_share() -> None:
    lab = Lab(6)
    for k in range(6):
        lab.submit(f"small {k}", "ann")
    lab.settle()
    lab.submit("large", "bob", 500)
    grants = lab.settle(int(TURN_S) + 60)
    large = grants.pop("large")
    assert len(large.difference(*grants.values())) == 3


@pytest.mark.parametrize(("node_count", "threads"), [(6, 1), (96, 1), (12, 8)])
def test_runs_of_one_node_are_packed_once_and_not_for_a_wide_run_that_is_soon_over(
    node_count, threads
) -> None:
    lab = Lab(node_count, threads)
    for k in range(node_count):
        lab.submit(f"small {k}", "ann", threads)
    before = lab.settle()
    lab.submit("large", "bob", 500)
    history = [lab.tick(1.0) for _ in range(200)]
    assert before.items() <= history[20].items()
    for run in before:
        assert sum(earlier[run] != later[run] for earlier, later in pairwise(history)) <= 1
    assert len(history[-1].pop("large").difference(*history[-1].values())) == node_count // 2


def test_a_run_in_its_last_reading_is_not_moved_for_packing() -> None:
    lab = Lab(6)
    for k in range(6):
        lab.submit(f"small {k}", "ann", would_lose_reading=True)
    before = lab.settle()
    lab.submit("large", "bob", 500)
    assert before.items() <= lab.settle(200).items()


@pytest.mark.parametrize("owner", ["newcomer", "owner 0", "owner 47"])
@pytest.mark.parametrize(("owner_count", "after_s"), [(400, 1.0), (48, TURN_S + 1)])
def test_a_short_run_starts_at_once_on_a_full_cluster_and_suspends_nobody(
    owner, owner_count, after_s
) -> None:
    lab = Lab(12)
    for k in range(owner_count):
        lab.submit(f"long {k}", f"owner {k}", 100)
    before = [lab.tick(), lab.tick(after_s)][-1]
    lab.submit("short", owner, work_left_s=1.0)
    assert len(before) == 48 and lab.tick().keys() == lab.tick().keys() == {*before, "short"}


@pytest.mark.parametrize("is_short", [False, True])
def test_short_runs_that_wait_for_a_silent_node_do_not_hold_up_their_owners_next(is_short: bool) -> None:
    lab = Lab(6)
    for owner in "ann", "bob", "cy":
        lab.submit(owner, owner, 500)
    for k in range(12):
        lab.submit(f"job {k}", "dee", work_left_s=1.0 if is_short else 100.0)
    before = lab.settle()
    for run in before.keys() - {"ann", "bob", "cy"}:
        lab.claims[run] = replace(lab.claims[run], is_paused=True)
    after = lab.settle(5)
    assert before.keys() <= after.keys() and len(after) - len(before) == (3 if is_short else 0)


def test_the_room_for_short_runs_is_bounded_and_no_owner_takes_it_all() -> None:
    lab = Lab(12)
    for k in range(48):
        lab.submit(f"long {k}", f"owner {k}", 100)
    before = lab.tick()
    for k in range(100):
        lab.submit(f"short {k}", "greedy" if k < 50 else f"other {k}", work_left_s=1.0)
    owners = [lab.claims[run].owner for run in lab.settle().keys() - before]
    assert len(set(owners)) == len(owners) == 12


@pytest.mark.parametrize("threads", [1, 8])
@pytest.mark.parametrize("mean_gap_s", [0.3, 1.5, 10.0])
def test_a_stream_of_small_runs_seldom_moves_a_large_one(threads: int, mean_gap_s: float) -> None:
    lab, rng, history = Lab(10, threads), np.random.default_rng(0), []
    lab.submit("large", "ann", 500)
    for tick in range(3000):
        if rng.random() < 0.1 / mean_gap_s:
            lab.submit(f"small {tick}", f"owner {tick % 5}", int(rng.choice([1, 1, 2, 4])))
        lab.claims.pop(f"small {tick - 12}", None)
        grants = lab.tick()
        assert grants.keys() == lab.claims.keys() or mean_gap_s < 1
        history.append(grants["large"])
    assert sum(before != after for before, after in pairwise(history)) <= 15


@pytest.mark.parametrize(("work_left_s", "large_keeps"), [(20.0, 10), (2000.0, 5)])
def test_a_large_run_makes_way_at_once_only_for_a_run_that_will_last(work_left_s, large_keeps) -> None:
    lab = Lab(10, threads=8)
    lab.submit("large", "ann", 500)
    lab.tick()
    lab.submit("wide", "bob", 80, work_left_s=work_left_s)
    assert {run: len(nodes) for run, nodes in lab.tick().items()} == {"large": large_keeps, "wide": 5}


def test_small_runs_go_to_the_nodes_that_a_large_one_does_not_use() -> None:
    lab, used = Lab(8, threads=8), ("n1", "n4", "n5", "n6", "n7")
    lab.submit("large", "ann", 40)
    lab.tick()
    lab.claims["large"] = replace(lab.claims["large"], unused=frozenset({"n0", "n2", "n3"}))
    for k in range(3):
        lab.submit(f"r{k}", "bob", 8)
    for grants in lab.tick(), lab.settle():
        assert grants.pop("large") == set(used) and set().union(*grants.values()) == {"n0", "n2", "n3"}


def test_shares_go_by_owner_and_not_by_run() -> None:
    lab = Lab(24)
    lab.submit("large", "ann", 500)
    for k in range(100):
        lab.submit(f"r{k}", "bob")
    for _ in range(30):
        grants = lab.tick()
    assert len(grants["large"]) == 12
    assert set(grants) == {"large", *(f"r{k}" for k in range(24))}  # Two to a node, the oldest first.


def test_past_use_counts_and_fades() -> None:
    lab = Lab(30)
    lab.submit("old", "ann", 500)
    lab.tick()
    lab.tick(36_000)
    lab.submit("new", "bob", 500)
    assert len(lab.tick()["new"]) == pytest.approx(20, abs=1)
    for _ in range(100):
        grants = lab.tick(600)
    assert len(grants["new"]) == 15


def test_priority_orders_only_the_owners_own_runs() -> None:
    lab = Lab(20)
    lab.submit("low", "ann", 500)
    lab.submit("other", "bob", 500)
    lab.tick()
    lab.submit("high", "ann", 500, priority=9)
    sizes = {run: len(nodes) for run, nodes in lab.tick().items()}
    assert sizes == pytest.approx({"high": 9, "low": 1, "other": 10}, abs=1)


def test_small_runs_fill_the_threads_of_one_node() -> None:
    lab = Lab(4, threads=8)
    lab.submit("large", "ann", 500)
    for k in range(6):
        lab.submit(f"r{k}", "bob")
    grants = lab.tick()
    assert len(grants) == 7 and len(grants["large"]) == 3


def test_a_run_stays_within_one_arithmetic() -> None:
    lab = Lab(5)
    lab.workers[:2] = [replace(worker, arithmetic="b") for worker in lab.workers[:2]]
    lab.submit("free", "ann", 9)
    lab.submit("bound", "ann", 9, arithmetic="b")
    lab.submit("orphan", "ann", 9, arithmetic="c")
    assert lab.tick() == {"free": {"n2", "n3", "n4"}, "bound": {"n0", "n1"}}


def test_a_vast_bound_is_no_reason_to_wait() -> None:
    lab = Lab(4)
    lab.submit("first", "ann", 9)
    lab.submit("vast", "bob", 9, state_bytes_bound=10**6 * GIB)
    assert set(lab.tick()) == {"first", "vast"}


@pytest.mark.parametrize("owner_count", [1, 4])
def test_room_to_grow_never_displaces_a_state_that_exists(owner_count: int) -> None:
    lab = Lab(4)
    lab.submit("large", "ann", 9, state_bytes=4 * GIB, state_bytes_bound=4 * GIB)
    lab.tick()
    lab.tick(TURN_S)
    for k in range(40):
        lab.submit(f"tiny {k}", f"owner {k % owner_count}", state_bytes_bound=10**6 * GIB)
        lab.claims.pop(f"tiny {k - 4}", None)
        assert "large" in lab.tick(TURN_S / 5)


@pytest.mark.parametrize(("owner_count", "bound_bytes"), [(1, 10**6 * GIB), (4, 2**20)])
def test_vast_bounds_keep_no_other_owner_waiting(owner_count: int, bound_bytes: int) -> None:
    lab = Lab(16)
    for k in range(8):
        lab.submit(f"tiny {k}", f"owner {k % owner_count}", state_bytes_bound=10**6 * GIB)
        lab.tick()
    lab.submit("newcomer", "ann", state_bytes_bound=bound_bytes)
    assert "newcomer" in lab.tick()


def test_ever_higher_priorities_take_nothing_from_another_owner() -> None:
    lab = Lab(24)
    lab.submit("large", "ann", 500)
    for k in range(100):
        lab.submit(f"r{k}", "bob", priority=k)
        grants = lab.tick()
        assert f"r{k}" in grants and len(grants["large"]) >= 12


def test_small_runs_that_came_first_give_way_once_they_have_had_their_turn() -> None:
    lab = Lab(24)
    for k in range(100):
        lab.submit(f"r{k}", "bob")
    for _ in range(30):
        lab.tick()
    lab.submit("large", "ann", 500)
    lab.tick()
    assert len(lab.tick(TURN_S)["large"]) >= 11


def test_runs_that_do_not_fit_together_take_long_turns() -> None:
    lab = Lab(4)
    for owner in ("ann", "bob"):
        lab.submit(owner, owner, 9, state_bytes=12 * GIB, state_bytes_bound=12 * GIB)
    history = [lab.tick(TURN_S / 10) for _ in range(200)]
    assert all(len(grants) == 1 for grants in history)
    assert Counter(next(iter(grants)) for grants in history)["ann"] == pytest.approx(100, abs=15)
    assert sum(a.keys() != b.keys() for a, b in pairwise(history)) <= 20


def test_a_run_keeps_the_nodes_that_its_state_needs() -> None:
    lab = Lab(10)
    lab.submit("big", "ann", 500, state_bytes=27 * GIB)
    lab.tick()
    for k in range(30):
        lab.submit(f"r{k}", f"owner{k}")
    assert len(lab.tick()["big"]) >= 7


@pytest.mark.parametrize(("node_count", "threads"), [(1, 1), (16, 1), (96, 1), (12, 8)])
def test_a_busy_queue_drains_with_no_idle_node_suspension_or_churn(node_count: int, threads: int) -> None:
    rng, lab = np.random.default_rng(node_count), Lab(node_count, threads)
    lab.submit("large", "owner0", 500)
    for k in range(200):
        lab.submit(f"r{k}", f"owner{min(int(rng.pareto(0.7)), 39)}", 1 + int(rng.pareto(1.5)))
    grants = lab.tick()
    while len(lab.claims) > 1:
        small = sorted(grants.keys() - {"large"})
        del lab.claims[rng.choice(small)]
        before, grants = grants, lab.tick()
        assert before.keys() & lab.claims.keys() <= grants.keys()
        if len(lab.claims) % 20 == 0:
            settled = [lab.tick(0.5) for _ in range(40)]
            grants = settled[-1]
            assert settled[-2] == grants and len(set().union(*grants.values())) == node_count


@pytest.mark.parametrize("threads", [1, 4])
def test_a_quarantined_run_shares_no_node(threads: int) -> None:
    lab = Lab(3, threads)
    for owner in "ann", "bob", "cy", "dee":
        lab.submit(owner, owner)
    lab.submit("suspect", "mal", quarantine=Quarantine(avoided=frozenset({"n0"})))
    grants = lab.tick()
    own = grants.pop("suspect")
    assert len(grants) == 4 and "n0" not in own and not any(own & nodes for nodes in grants.values())
    assert lab.tick(2 * TURN_S) == grants | {"suspect": own}


def test_on_one_node_quarantined_runs_and_the_others_take_turns() -> None:
    lab = Lab(1)
    lab.submit("usual", "ann")
    for run in "first", "second":
        lab.submit(run, run, quarantine=Quarantine())
    turns = [list(lab.tick(TURN_S + 1)) for _ in range(3)]
    assert sorted(turns) == [["first"], ["second"], ["usual"]]


def test_the_others_have_the_first_turn_on_a_last_node_but_one_that_comes_and_goes_starves_nobody() -> None:
    lab, turns = Lab(2), []
    lab.submit("usual", "ann")
    lab.submit("suspect", "mal", quarantine=Quarantine())
    both = lab.workers
    for _ in range(30):
        lab.workers = both
        assert len(lab.tick()) == 2
        lab.workers = both[:1]
        turns += lab.tick(TURN_S / 10)
    assert turns[:9] == 9 * ["usual"] and "suspect" in turns


def test_suspects_leave_a_node_for_a_newcomer() -> None:
    lab = Lab(2)
    for run in "first", "second":
        lab.submit(run, run, quarantine=Quarantine())
    assert len(lab.tick()) == 2
    lab.submit("newcomer", "ann")
    assert "newcomer" in lab.tick()


def test_a_run_that_needs_the_memory_of_every_node_gets_a_turn_with_all() -> None:
    lab = Lab(4)
    lab.submit("usual", "ann", 100)
    lab.submit("large", "bob", quarantine=Quarantine(least_threads=4))
    assert lab.tick() == {"large": {"n0", "n1", "n2", "n3"}}
    assert "usual" in lab.tick(TURN_S + 1)


@pytest.mark.parametrize(("least_threads", "counts"), [(4, [4, 0, 4]), (3, [4, 2, 4])])
def test_a_run_whose_turn_is_over_gets_no_nodes_that_it_has_found_too_few(
    least_threads: int, counts: list[int]
) -> None:
    lab = Lab(4)
    lab.submit("large", "ann", quarantine=Quarantine(least_threads=least_threads))
    lab.submit("rival", "bob", quarantine=Quarantine(least_threads=2))
    assert [len(lab.tick(TURN_S + 1).get("large", ())) for _ in counts] == counts


def test_a_run_that_waits_for_more_nodes_lets_its_owners_next_run_have_a_turn() -> None:
    lab, short = Lab(2), Quarantine(least_threads=2)
    lab.submit("large", "ann", 4, state_bytes=2 * GIB, quarantine=short)
    lab.submit("rival", "cy", 4, state_bytes=2 * GIB, quarantine=short)
    lab.submit("usual", "bob", 64)
    for after_s in 0.1, TURN_S + 1, 0.1:
        lab.tick(after_s)
    lab.submit("small", "ann")
    served = Counter(run for _ in range(100) for run in lab.tick(TURN_S / 10))
    assert min(served[run] for run in lab.claims) >= 20


@pytest.mark.parametrize("useful", [4, 40])
@pytest.mark.parametrize("later_bytes", [0, 4 * GIB])
@pytest.mark.parametrize("life_ticks", [1, 3, 15])
def test_a_run_that_waits_for_more_nodes_and_its_owners_later_runs_all_get_turns(
    useful: int, later_bytes: int, life_ticks: int
) -> None:
    lab, short = Lab(2), Quarantine(least_threads=2)
    lab.submit("rival", "cy", useful, state_bytes=3 * GIB, quarantine=short)
    for owner in "bob", "di":
        lab.submit(owner, owner, 4)
    lab.tick()
    lab.submit("large", "ann", useful, state_bytes=3 * GIB, quarantine=short)
    lab.tick()
    served, later = Counter[str](), set[str]()
    for tick in range(300):
        if len(later & lab.claims.keys()) < 2:
            later.add(run := f"later {tick}")
            lab.submit(run, "ann", 4, state_bytes=later_bytes)
        served.update(lab.tick(TURN_S / 10).keys())
        for run in later:
            if served[run] == life_ticks:
                lab.claims.pop(run, None)
    assert min(served["large"], served["rival"], served["bob"]) >= 50
    assert sum(served[run] for run in later) >= 15, "they have to share the turn of all other runs"


def test_a_busy_queue_leaves_a_reading_on_its_nodes() -> None:
    lab, rng = Lab(8, threads=2), np.random.default_rng(1)
    lab.submit("large", "bob", 16)
    nodes = lab.tick()["large"]
    lab.claims["large"] = replace(lab.claims["large"], useful_threads=1, is_reading=True)
    for tick in range(100):
        lab.submit(f"small {tick}", f"owner {tick % 5}", int(rng.choice([1, 2, 4, 6])))
        lab.claims.pop(f"small {tick - 3}", None)
        grants = lab.tick()
        assert grants["large"] == nodes and grants[f"small {tick}"]


def narrow_run(lab: Lab, **changes: object) -> set[str]:
    """It has sites on two nodes, which are returned, and would like six members."""
    lab.submit("narrow", "ann", 8, member_threads=24)
    first, second, *others = sorted(lab.tick()["narrow"])
    lab.claims["narrow"] = replace(lab.claims["narrow"], unused=frozenset(others), **changes)
    return {first, second}


@pytest.mark.parametrize("is_reading", [False, True])
@pytest.mark.parametrize("owner", ["ann", "bob"])
def test_a_run_that_waits_gets_the_members_at_once(owner: str, is_reading: bool) -> None:
    lab = Lab(8, threads=4)
    with_sites = narrow_run(lab, is_reading=is_reading)
    lab.submit("wide", owner, 24)
    grants = lab.tick()
    assert grants["narrow"] == with_sites and len(grants["wide"] - with_sites) == 6


def test_a_run_gives_up_its_members_before_its_owners() -> None:
    lab = Lab(8, threads=4)
    lab.submit("narrow", "ann", 8, member_threads=24)
    *members, first, second = sorted(lab.tick()["narrow"])
    lab.claims["narrow"] = replace(lab.claims["narrow"], members=frozenset(members))
    lab.submit("wide", "bob", 24)
    assert lab.tick()["narrow"] == {first, second}


def test_two_narrow_runs_share_the_members() -> None:
    lab = Lab(12, threads=4)
    narrow_run(lab)
    lab.submit("other", "bob", 8, member_threads=24)
    assert [len(nodes) for nodes in lab.settle().values()] == [6, 6]


def test_members_count_towards_the_share_of_their_runs_owner() -> None:
    def nodes_afterwards(member_threads: int) -> int:
        lab = Lab(32)
        lab.submit("earlier", "ann", 2, member_threads=member_threads)
        lab.tick(), lab.tick(7200)
        lab.claims.clear()
        lab.submit("hers", "ann", 100)
        lab.submit("his", "bob", 100)
        return len(lab.tick()["hers"])

    assert nodes_afterwards(30) <= nodes_afterwards(0) - 3
