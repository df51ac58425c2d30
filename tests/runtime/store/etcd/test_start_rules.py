"""The guard's rules, searched over every small case. Real etcd is in test_member.py."""

from collections.abc import Iterator
from itertools import combinations, product

import pytest
from msgspec.structs import replace

from bondchain.runtime.store.etcd.log import LogState
from bondchain.runtime.store.etcd.start_rules import EtcdPhase, EtcdReport, StartStep, decide

CONFIRMED_INDEX = 30
NAMES = ["c0", "c1", "c2"]


def disk(member_id: int, last_index: int, voters: set[int], latest: set[int] | None = None) -> LogState:
    """Nobody has heard that the last entries were confirmed, so that only the length of the log can tell."""
    return LogState(member_id, 2, 2, last_index, 5, frozenset(voters), frozenset(latest or voters))


def outages(count: int) -> Iterator[list[EtcdReport]]:
    """A quorum confirmed a write, at least one copy is left, and fewer than a quorum still run."""
    voters, quorum = set(range(count)), count // 2 + 1
    last_index = {"has it": CONFIRMED_INDEX, "lags": 10, "old": 20}
    fates = [*product(["has it", "lags"], [EtcdPhase.STOPPED, EtcdPhase.LEADERLESS])]
    fates += [("old", EtcdPhase.STOPPED), ("empty", EtcdPhase.STOPPED)]
    for case in product(fates, repeat=count):
        kinds = [kind for kind, _ in case]
        running_count = sum(phase is EtcdPhase.LEADERLESS for _, phase in case)
        if "has it" in kinds and count - kinds.count("lags") >= quorum > running_count:
            yield [
                EtcdReport(f"c{i}", phase, None if kind == "empty" else disk(i, last_index[kind], voters))
                for i, (kind, phase) in enumerate(case)
            ]


def settle(names: list[str], reports: list[EtcdReport]) -> list[EtcdReport]:
    """Let all act at once on what they see, until none does. Returns those that run."""
    while True:
        steps = [decide(report.name, names, reports).step for report in reports]
        assert set(steps) <= {StartStep.WAIT, StartStep.RESUME}
        if StartStep.RESUME not in steps:
            return [report for report in reports if report.phase is not EtcdPhase.STOPPED]
        reports = [
            replace(report, phase=EtcdPhase.RESUMING) if step is StartStep.RESUME else report
            for report, step in zip(reports, steps, strict=True)
        ]


@pytest.mark.parametrize("count", [3, 5])
def test_every_quorum_that_can_form_holds_the_confirmed_write(count: int) -> None:
    names, quorum = [f"c{i}" for i in range(count)], count // 2 + 1
    for reports in outages(count):
        running = settle(names, reports)
        assert len(running) == quorum or sum(report.disk is None for report in reports) >= quorum
        for electors in combinations(running, quorum):
            assert any(each.disk.last_index == CONFIRMED_INDEX for each in electors), reports
        for present in combinations(reports, count - 1):
            assert len(settle(names, list(present))) < quorum


def steps(*reports: EtcdReport, given_up: list[str] | None = None) -> list[str]:
    return [decide(report.name, NAMES, reports, given_up).step.value for report in reports]


def stopped(i: int, on: LogState | None = None, damaged: bool = False) -> EtcdReport:
    return EtcdReport(f"c{i}", EtcdPhase.STOPPED, on, damaged)


def test_nobody_is_told_to_accept_the_loss_of_disks_that_are_only_full() -> None:
    full = [replace(stopped(i, disk(i, 30, {0, 1, 2}), damaged=True), is_full=True) for i in (0, 2)]
    for name in NAMES:
        step, reason = decide(name, NAMES, [*full, stopped(1, disk(1, 10, {0, 1, 2}))])
        assert step is StartStep.WAIT and "c0, c2, where the disk is full" in reason and "loss" not in reason


def test_a_store_is_founded_only_when_all_are_known_to_be_new() -> None:
    founder = EtcdReport(
        "c0", EtcdPhase.RESUMING, LogState(0, 1, 1, 3, 3, frozenset({0, 1, 2}), frozenset({0, 1, 2}))
    )
    assert steps(stopped(0), stopped(1), stopped(2)) == ["found"] * 3
    assert steps(founder, stopped(1), stopped(2)) == ["wait", "found", "found"]
    assert steps(stopped(0), stopped(1)) == ["wait"] * 2
    assert steps(stopped(0), stopped(1), given_up=["c2"]) == ["found"] * 2
    assert steps(stopped(0), stopped(1), stopped(2, damaged=True)) == ["wait"] * 3
    assert steps(stopped(0), stopped(1), stopped(2, disk(2, 9, {0, 1, 2}))) == ["wait"] * 3


def test_a_member_without_a_seat_is_waited_for_unless_every_log_knows() -> None:
    current = stopped(1, disk(1, 30, {1, 2}))
    assert steps(current, stopped(2, disk(2, 29, {1, 2}))) == ["resume", "wait"]
    assert steps(current, stopped(2, disk(2, 10, {0, 1, 2}))) == ["wait", "wait"]
    assert steps(current, stopped(2, disk(2, 31, {1, 2}, latest={1, 2, 7}))) == ["wait", "wait"]


def test_one_that_runs_in_a_removed_seat_stops_before_an_old_disk_can_join_it() -> None:
    stray = EtcdReport("c0", EtcdPhase.LEADERLESS, disk(0, 10, {0, 1, 2}))
    old, current = (
        stopped(1, disk(1, 10, {0, 1, 2})),
        EtcdReport("c2", EtcdPhase.LEADERLESS, disk(2, 30, {1, 2})),
    )
    assert steps(stray, old, current) == ["stop", "wait", "wait"]
    assert steps(replace(stray, phase=EtcdPhase.STOPPED), old, current) == ["wait", "resume", "wait"]


def test_a_damaged_disk_is_passed_over_only_if_nothing_known_to_be_confirmed_is_lost() -> None:
    voters = {0, 1, 2}
    damaged = stopped(0, replace(disk(0, 31, voters), commit_index=30), damaged=True)
    laggard = stopped(2, disk(2, 10, voters))
    assert steps(damaged, stopped(1, disk(1, 30, voters)), laggard) == ["wait", "resume", "wait"]
    assert steps(damaged, stopped(1, disk(1, 29, voters)), laggard) == ["wait"] * 3


@pytest.mark.parametrize("given_up", [None, []])
def test_copies_of_one_members_disk_are_not_started_as_several_members(given_up: list[str] | None) -> None:
    reports = [EtcdReport(name, EtcdPhase.STOPPED, disk(1, 20, {0, 1, 2})) for name in NAMES]
    for name in NAMES:
        decision = decide(name, NAMES, reports, given_up)
        assert decision.step is StartStep.WAIT and "copies of one member's" in decision.reason


def leaderless(i: int, last_index: int, voters: set[int]) -> EtcdReport:
    log = replace(disk(i, last_index, voters), returned=frozenset({"c1"}))
    return EtcdReport(f"c{i}", EtcdPhase.LEADERLESS, log)


RETURNING = replace(stopped(1), bound=(2, 30))


def test_two_go_on_without_the_third_only_with_a_log_that_reaches_a_recent_bound() -> None:
    assert steps(leaderless(0, 30, {0, 2}), RETURNING) == ["wait", "back"]
    assert steps(leaderless(0, 29, {0, 2}), RETURNING) == ["wait", "wait"]
    assert steps(leaderless(0, 3000, {0, 2}), RETURNING) == ["wait", "wait"]
    assert steps(leaderless(0, 30, {0, 2}), stopped(1)) == ["wait", "wait"]
    assert steps(stopped(0, leaderless(0, 30, {0, 2}).disk), RETURNING) == ["wait", "wait"]


def test_of_two_that_are_cut_off_from_each_other_only_one_founds_the_store_anew() -> None:
    backer = replace(RETURNING, backs="c0")
    assert steps(leaderless(0, 30, {0, 2}), backer) == ["found anew", "wait"]
    assert steps(leaderless(2, 31, {0, 2}), backer) == ["wait", "wait"]


def test_of_five_all_four_must_back_the_longest_log() -> None:
    names, voters = [f"c{i}" for i in range(5)], {0, 2, 3, 4}
    founder = leaderless(0, 31, voters)
    others = [RETURNING, leaderless(2, 30, voters), replace(stopped(3, disk(3, 9, voters)), bound=(2, 20))]
    assert {decide(each.name, names, [founder, *others]).step for each in others} == {StartStep.BACK}
    backers = [replace(each, backs="c0") for each in others]
    assert decide("c0", names, [founder, *backers]).step is StartStep.FOUND_ANEW
    assert decide("c0", names, [founder, *backers[:2], others[2]]).step is StartStep.WAIT
    assert decide("c0", names, [founder, *backers[:2]]).step is StartStep.WAIT


@pytest.mark.xfail(reason="the learner may have confirmed writes", raises=AssertionError, strict=True)
def test_two_go_on_if_the_third_dies_while_it_promotes_the_one_with_the_longer_log() -> None:
    founder = EtcdReport("c0", EtcdPhase.LEADERLESS, disk(0, 31, {0, 2}, {0, 1, 2}))
    founder = replace(founder, disk=replace(founder.disk, returned=frozenset({"c1"})))
    learner = replace(RETURNING, disk=disk(1, 32, {0, 2}, {0, 1, 2}))
    assert steps(founder, learner) != ["wait", "wait"]
