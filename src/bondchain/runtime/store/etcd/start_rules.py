"""When may an etcd member start? The rules only: member.py carries them out.

Raft trusts every voter to remember what it confirmed. A member on an old or empty disk does not, and with a
member that lags it can elect a leader that lacks confirmed writes. Nothing on a disk shows that it is old,
so every member that starts is a suspect. (Its *seat* is its place in etcd's list of members.)

1. While the others have a quorum, it gives up its seat and its disk, joins as a learner, and gets a vote
   once it has caught up. The quorum that removes its seat thereby holds everything that it ever confirmed.
2. Without a quorum, it waits until every voter has reported how far its log goes. Then they start one by one,
   longest log first, and stop at a bare quorum. No leader can be elected without the longest log's vote, so
   a write survives if one of its copies did. The rest then join by rule 1.
3. A new store is founded only when every member reports that it has never seen an election.
4. If the operator has given up so many voters that the rest can form no quorum, the longest log founds the
   store anew, as its only voter. The rest join by rule 1. So too, at the operator's word, if a database is
   ahead of the longest log (database.py).
5. Disks of different stores are never started together, and none is given up by rule 1 for a store that lacks
   what it has (origin.py). Only the operator can tell which store is the right one.
6. Rule 1 leaves a member without a vote for a while. If one other fails just then, the rest go on without it,
   provided that each knows its *bound*: a place in the log beyond which it has confirmed nothing. No disk can
   tell that. Either it has run ever since it served, or a quorum has taken a write from its guard since it
   stopped. A confirmed write is on two disks, so a log that reaches all their bounds lacks none. They stop
   and *back* the member that has this log, and no other, and that one founds the store anew.
   That write names the member, so the one that failed will wait for it by rule 2, though it had no vote.
"""

from collections.abc import Collection, Iterable
from enum import Enum
from itertools import combinations
from typing import NamedTuple

from msgspec import Struct

from bondchain.runtime.store.etcd.log import LogPosition, LogState
from bondchain.runtime.store.etcd.origin import StoreOrigin

_OVERRIDE_HINT = "an operator can accept the loss"
_MIXED_HINT = "Stop one, and mount its disk or put back its folder, or finish a `store restore` on its host"


class EtcdPhase(Enum):
    STOPPED = "stopped"
    LEARNING = "learning"  # From asking for a seat until it is a voter.
    RESUMING = "resuming"  # Runs by rule 2 or 3, and its values have not been checked yet.
    LEADERLESS = "leaderless"
    SERVING = "serving"


class EtcdReport(Struct, frozen=True):
    """What a member tells the others."""

    name: str
    phase: EtcdPhase
    disk: LogState | None = None  # Left out while serving.
    damaged: bool = False  # The disk cannot be read, or etcd cannot run on it.
    seats: dict[str, int] = {}  # The member id of each name, as far as its running etcd knows.
    origin: StoreOrigin | None = None  # As noted on its disk. Left out while serving.
    is_full: bool = False  # It counts as damaged, but etcd may only have lacked room.
    bound: LogPosition | None = None  # Rule 6. That of a leaderless member is the end of its log.
    backs: str = ""  # Rule 6: the member that may found the store anew.


class StartStep(Enum):
    WAIT = "wait"
    JOIN = "join"  # Rule 1.
    RESUME = "resume"  # Rule 2, on its own disk.
    FILL_SEAT = "fill seat"  # Rule 2, on a blank disk in a seat whose disk was lost.
    FOUND = "found"  # Rule 3.
    FOUND_ANEW = "found anew"  # Rules 4 and 6.
    BACK = "back"  # Rule 6.
    STOP = "stop"


class StartDecision(NamedTuple):
    step: StartStep
    reason: str


def decide(
    me: str, names: Collection[str], reports: Collection[EtcdReport], given_up: Collection[str] | None = None
) -> StartDecision:
    """The next step of a member that is stopped or has no leader, given the reports that came, with its own.

    `given_up` is the operator's override: go on without these members, even if confirmed writes are lost.
    """
    mine = next(report for report in reports if report.name == me)
    has_quorum = any(report.phase is EtcdPhase.SERVING for report in reports)
    if has_quorum:
        if mine.phase is not EtcdPhase.STOPPED:
            return _wait("catching up with the others")
        if unchecked := [report.name for report in reports if report.phase is EtcdPhase.RESUMING]:
            return _wait(f"keeping its disk until that of {_list(unchecked)} is checked")
        return StartDecision(StartStep.JOIN, "joining as a learner")

    disks = [report.disk for report in reports if report.disk]
    absent = set(names) - {report.name for report in reports} - set(given_up or ())
    is_new_store = not any(disk.has_history for disk in disks) and not any(each.damaged for each in reports)
    if is_new_store and absent:
        return _wait(f"has no data, and waits to hear whether {_list(absent)} has any")
    if is_new_store:
        step = StartStep.FOUND if mine.phase is EtcdPhase.STOPPED else StartStep.WAIT
        return StartDecision(step, "founding a new store")

    # A member that had lost its vote holds no write that the voters lack, so nobody waits for it.
    voters_ever = {voter for disk in disks for voter in disk.committed_voters | disk.latest_voters}
    all_voters_reported = len(voters_ever) > 1 and voters_ever <= {disk.member_id for disk in disks}
    may_have_got_a_vote = any(absent & disk.returned for disk in disks)
    if absent and (may_have_got_a_vote or not all_voters_reported):
        is_one_missing = len(reports) == len(names) - 1 > 1
        if is_one_missing and (decision := _go_on_without_one(mine, reports)):
            return decision
        voter_count = len(max(disks, key=lambda disk: disk.progress).latest_voters) if disks else 0
        if voter_count > len(names):
            reason = (
                f"no quorum: the store has {voter_count} voters, and the cluster's file only {len(names)}"
            )
            return _wait(f"{reason}. Start {_list(absent)}, or all the coordinators with their earlier file")
        reason = f"no quorum: waiting for {_list(absent)}, which may hold writes that the others lack"
        return _wait(f"{reason}. If gone for good, start it empty, or {_OVERRIDE_HINT}")
    decision = _restart(mine, reports, may_lose=given_up is not None)
    full = [report.name for report in reports if report.is_full]
    if full and decision.reason.endswith(_OVERRIDE_HINT):  # That would give up writes which are not lost.
        return _wait(f"no quorum: etcd cannot run on {_list(full)}, where the disk is full. Make room there")
    return decision


def choose_founder(reports: Iterable[EtcdReport]) -> EtcdReport | None:
    """Rule 6: the longest log among the members that have run ever since they served."""
    logs = [
        (each.disk.end, each.name, each)
        for each in reports
        if each.disk and each.phase is EtcdPhase.LEADERLESS
    ]
    return max(logs)[-1] if logs else None


def _go_on_without_one(mine: EtcdReport, reports: Collection[EtcdReport]) -> StartDecision | None:
    """Rule 6. None if it does not apply."""
    if not (founder := choose_founder(reports)) or not (log := founder.disk):
        return None
    voters, quorum = _voters_and_quorum(log)
    running = [each for each in reports if each.phase is not EtcdPhase.STOPPED]
    electors = [each.name for each in running if each.disk and each.disk.member_id in voters]
    if founder.name not in electors or len(electors) >= quorum:
        return None
    served = [each.name for each in reports if each.phase is EtcdPhase.LEADERLESS]
    if _why_not_one_store((each for each in reports if each.origin and each.origin.last_job), served):
        return None
    others = [each for each in reports if each is not founder]
    if not all(each.backs in ("", founder.name) and _has_all_confirmed_by(each, log) for each in others):
        return None
    if not all(_is_awaited(each, log) for each in others):
        return None
    if mine is founder:
        step = StartStep.FOUND_ANEW if all(each.backs for each in others) else StartStep.WAIT
    else:
        step = StartStep.WAIT if mine.backs else StartStep.BACK
    return StartDecision(step, f"no quorum yet: {founder.name} founds the store anew from its log")


def _has_all_confirmed_by(member: EtcdReport, log: LogState) -> bool:
    disk = member.disk
    if member.phase is EtcdPhase.LEADERLESS:
        return disk is not None and disk.end <= log.end and not disk.contradicts(log)
    if disk and disk.member_id in log.committed_voters | log.latest_voters and disk.end > log.end:
        return False  # It may have got its vote since it learnt its bound.
    return member.bound is not None and member.bound <= log.end


def _is_awaited(member: EtcdReport, log: LogState) -> bool:
    """By the one that is left out. Or that one could later restart with an old disk of the founder's."""
    if member.disk and member.disk.member_id in _voters_and_quorum(log)[0]:
        return True
    return member.name in log.returned and member.bound is not None and log.is_recent(member.bound)


def _voters_and_quorum(log: LogState) -> tuple[frozenset[int], int]:
    """A change of membership at the end of the log may or may not be in force, so this satisfies both."""
    return log.committed_voters & log.latest_voters, len(log.committed_voters | log.latest_voters) // 2 + 1


def _restart(mine: EtcdReport, reports: Collection[EtcdReport], may_lose: bool) -> StartDecision:
    """Rule 2, once all have reported. A member is *fit* if it has a vote and a disk that etcd can run on."""
    disks = {report.name: report.disk for report in reports if report.disk}
    if not disks:
        return _wait("no member's disk can be read")
    longest = max(disks.values(), key=lambda disk: disk.progress)
    voters, quorum = _voters_and_quorum(longest)
    damaged = {report.name for report in reports if report.damaged}
    running = {report.name for report in reports if report.phase is not EtcdPhase.STOPPED}
    fit = [name for name, disk in disks.items() if disk.member_id in voters and name not in damaged]
    fit.sort(key=lambda name: (disks[name].progress, name), reverse=True)
    unfit = {report.name for report in reports} - set(fit)

    if strays := running & unfit:  # They may believe in an earlier membership, with other quorums.
        step = StartStep.STOP if mine.name in strays else StartStep.WAIT
        return StartDecision(step, f"no quorum: waiting for {_list(strays)}, without a vote, to stop")
    with_jobs = {each.name for each in reports if each.origin and each.origin.last_job and not may_lose}
    if why := _why_not_one_store((each for each in reports if each.name in {*fit, *with_jobs}), fit):
        return _wait(f"no quorum: {why}. {_MIXED_HINT}")
    for name, other in combinations(sorted(fit), 2):
        if disks[name].member_id == disks[other].member_id:
            reason = f"no quorum: the disks of {name} and {other} are copies of one member's"
            return _wait(f"{reason}. Leave it to that member, and start the others empty")
        if disks[name].contradicts(disks[other]):  # Their notes may lag too much to show it.
            reason = f"no quorum: the disks of {name} and {other} hold different stores, as their logs show"
            return _wait(f"{reason}. {_MIXED_HINT}")
    if len(running) >= quorum:
        return _wait(f"no quorum yet: waiting for {_list(running)} to elect a leader")

    lost_seats = voters - {disks[name].member_id for name in fit}
    known_commit = max(disk.commit_index for disk in disks.values())
    if not fit:
        return _wait("no quorum: no voter has a disk that etcd can run on")
    if ahead := [name for name in fit if disks[name].applied_index > disks[fit[0]].last_index]:
        if not may_lose:
            reason = f"no quorum: the database of {_list(ahead)} is ahead of every log, as in a copy that was"
            return _wait(f"{reason} made while it ran. Put back a sound one, or {_OVERRIDE_HINT}")
        step = StartStep.FOUND_ANEW if mine.name == fit[0] else StartStep.WAIT
        return StartDecision(step, f"no quorum yet: {fit[0]} founds the store anew from its log")
    # A confirmed write is on a quorum of disks. It is surely kept unless that many were lost.
    may_have_lost_writes = len(lost_seats) >= quorum or disks[fit[0]].last_index < known_commit
    if may_have_lost_writes and not may_lose:
        reason = f"no quorum: confirmed writes may have been lost with the disks of {_list(unfit)}"
        return _wait(f"{reason}. Put one back, or {_OVERRIDE_HINT}")

    if waiting := [name for name in fit if name not in running]:
        step = StartStep.RESUME if mine.name == waiting[0] else StartStep.WAIT
        reason = f"no quorum yet: {waiting[0]} has the longest log of those stopped, and starts"
        return StartDecision(step, reason)
    # All fit members run, and they are too few. So others fill the seats that they had, with blank disks.
    seats = next(report.seats for report in reports if report.name == fit[0])
    if heirs := sorted(name for name in unfit if seats.get(name) in lost_seats):
        step = StartStep.FILL_SEAT if mine.name == heirs[0] else StartStep.WAIT
        reason = f"no quorum yet: {heirs[0]} takes its old seat to copy the log of {fit[0]}"
        return StartDecision(step, reason)
    if may_lose and seats:  # Until its etcd has told the seats, there may yet be an heir.
        step = StartStep.FOUND_ANEW if mine.name == fit[0] else StartStep.WAIT
        return StartDecision(step, f"no quorum yet: {fit[0]} founds the store anew from its log")
    return _wait(f"no quorum: too few voters are left. Start a lost member empty, or {_OVERRIDE_HINT}")


def _why_not_one_store(reports: Iterable[EtcdReport], fit: Collection[str]) -> str:
    """Rule 5. Empty if these disks differ only in their age.

    A backup that has run for long may have saved nothing, and yet have the longer log. That would overwrite
    the newer store's. So of two that may start together, the one at the later revision must lack nothing.
    Nor must the one that is further in the log.
    """
    origins = {report.name: report.origin for report in reports if report.origin}
    for (name, one), (other_name, other) in combinations(sorted(origins.items()), 2):
        earlier, later = sorted([one, other], key=lambda origin: origin.revision)
        are_fit = name in fit and other_name in fit
        may_be_either = earlier.revision == later.revision or not are_fit
        are_kin = later.descends_from(earlier) or (may_be_either and earlier.descends_from(later))
        would_overwrite = are_fit and any(
            first.is_further_than(second) and not first.descends_from(second)
            for first, second in ((one, other), (other, one))
        )
        if would_overwrite or not are_kin:
            return (
                f"the disks of {name} and {other_name} hold different stores, "
                f"which have had {one.last_job} and {other.last_job} runs"
            )
    return ""


def _wait(reason: str) -> StartDecision:
    return StartDecision(StartStep.WAIT, reason)


def _list(names: Iterable[str]) -> str:
    return ", ".join(sorted(names))
