"""When a saved file counts as lost.

A file that no machine lists is only *missing*: its machines may be off, revoked, or running on a disk that is
not mounted yet or gives read errors. Nothing is given up for that, however long it lasts, and the file serves
again as soon as any machine lists it. It is *lost* only if each of its holders has read wrong bytes from its
copy, or has been written off by the operator with `machine gone`.

That verdict may be wrong, and nothing here tries to make sure of it: giving_up.py can undo what follows.
"""

from collections.abc import Collection, Iterable

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import DAMAGED, UNREADABLE, input_name, is_input, run_of
from bondchain.protocol.ledger import UNFINISHED, Copies, Job, Ledger, Saved
from bondchain.protocol.names import job_of
from bondchain.protocol.restoration import is_from_a_backup, last_restoration
from bondchain.schemas.shards import content_of

SEARCHED_RUNS_PER_S = 5000
_OR_GIVE_UP = (
    "or, if it is lost for good, say so with `bondchain machine gone NAME` for each of these machines"
)
ARE_MISSING = f"and are missing there. Mount the disk, or put the folder back; {_OR_GIVE_UP}"
CANNOT_BE_READ = f"and cannot be read there. Each file is taken back once its disk gives it; {_OR_GIVE_UP}"


def is_believed_to_have(roster: Roster, machine: str, name: str) -> bool:
    """Of a holder that the ledger names. One that is silent is believed for the grace period."""
    has = roster.machines.has(machine, name)
    if has is None:  # A file keeper that has just started may need minutes to go through its disk.
        return roster.machines.is_listing(machine) or roster.machines.unlisted_s(machine) < roster.grace_s
    return has


def is_lost(roster: Roster, name: str, holders: Collection[str]) -> bool:
    """Ask only about a file that is in no place."""

    def is_damaged(machine: str) -> bool:
        """A damaged copy may have been made again since, and that one may yet be read."""
        has = roster.machines.has
        return bool(has(machine, name + DAMAGED)) and not has(machine, name + UNREADABLE)

    return all(is_damaged(each) or roster.machines.is_written_off(each) for each in holders)


def missing_inputs(roster: Roster, ledger: Ledger, job: str) -> list[str]:
    """Those that a repeated submission can replace.

    Holders that are all off are taken on trust, unless other disks show that the job was deleted.
    """
    machines, copies, entry = roster.machines, ledger.saved[job].copies, ledger.job(job)
    not_at_hand = {
        content
        for content, source in entry.spec.kept_contents().items()
        if all(machines.is_guest(copy.machine) for copy in machines.places(input_name(source, content)))
    }

    def is_off(machine: str) -> bool:
        return not (roster.is_term_young or machines.is_listed(machine) or machines.is_listing(machine))

    at_hand = (name for name in entry.input_names if name in copies and content_of(name) not in not_at_hand)
    missing = [name for name in at_hand if not machines.places(name)]
    if missing and is_deleted_since_backup(roster, ledger, job):
        return missing
    return [name for name in missing if not all(map(is_off, copies[name]))]


def missing_readings_of_backup(roster: Roster, ledger: Ledger, job: str) -> Copies:
    """Empty unless a backup has the job as done, and none of its readings is in any place.

    It may have been extended since, so the rungs that have ended after the restore do not count.
    """
    entry, restored = ledger.job(job), last_restoration(ledger)
    is_being_extended = isinstance(entry, Job) and entry.phase == "active" and entry.is_being_extended
    if not (restored and is_from_a_backup(restored, job) and (entry.phase == "done" or is_being_extended)):
        return {}
    runs = ledger.runs_in(job)
    older = [run for run in runs if run.ended_at is not None and run.ended_at < restored.restored_at]
    saved = [ledger.saved[run.id] for run in older or runs]
    readings = {name: each.copies[name] for each in saved for name in each.point_files}
    return {} if any(map(roster.machines.places, readings)) else readings


def may_still_have(roster: Roster, missing: Copies) -> set[str]:
    """The holders of these files that have neither answered without their copy, nor been written off."""
    machines = roster.machines
    return {
        each
        for name, holders in missing.items()
        for each in holders
        if not (machines.has(each, name) is False or machines.is_written_off(each))
    }


def is_deleted_since_backup(roster: Roster, ledger: Ledger, job: str) -> bool:
    """So it seems, if a backup has the job as done, and its holders answer and have none of its readings."""
    readings = missing_readings_of_backup(roster, ledger, job)
    return bool(readings) and not may_still_have(roster, readings)


def count_erased_since_backup(roster: Roster, ledger: Ledger, machine: str) -> int:
    """The machine's copies of files that a backup's ended jobs name, and that every holder lacks."""
    restored = last_restoration(ledger)
    return sum(
        machine in holders and not (roster.machines.places(name) or may_still_have(roster, {name: holders}))
        for run, saved in (ledger.saved.items() if restored else ())
        if is_from_a_backup(restored, run) and ledger.job(job_of(run)).phase not in UNFINISHED
        for name, holders in saved.copies.items()
    )


def erased_point_programs(roster: Roster, ledger: Ledger, job: str) -> Copies:
    """Unlike other inputs, the leader can compile these again: see leader/point_programs.py.

    It is not worth that while all holders are merely off, since a new release may compile them differently.
    """
    copies, names = ledger.saved[job].copies, ledger.job(job).point_programs.values()
    missing = {name: copies[name] for name in names if name in copies and not roster.machines.places(name)}
    return {name: own for name, own in missing.items() if set(own) - may_still_have(roster, {name: own})}


def why_lacking(roster: Roster, names: Iterable[str], holders: Collection[str]) -> str:
    """How a message about these files goes on, after it has named holders that answer."""
    is_unreadable = any(
        roster.machines.has(machine, name + UNREADABLE) for name in names for machine in holders
    )
    return CANNOT_BE_READ if is_unreadable else ARE_MISSING


def if_replaced(roster: Roster, names: Iterable[str], holders: Collection[str]) -> str:
    """A last sentence about a run that waits for these files. Empty unless a backup could explain the wait.

    Under a backup, sound disks lack the checkpoints of nearly every run that was then under way.
    """
    checkpoints = [name for name in names if not is_input(name)]
    is_any_listed = any(map(roster.machines.is_listed, holders))
    if not (checkpoints and is_any_listed) or why_lacking(roster, checkpoints, holders) != ARE_MISSING:
        return ""
    job = job_of(run_of(checkpoints[0]))
    return (
        ". If the store is a backup, the run has replaced that checkpoint since, and goes on once it finds "
        "its later work on the disks. If it does not, put the newer store back, or compute that work again "
        f"with `bondchain resume {job} --recompute`"
    )


def search_rest_s(ledger: Ledger) -> float:
    """Between two searches through all saved files, so that they take about a tenth of the leader's time."""
    return max(1.0, len(ledger.saved) / SEARCHED_RUNS_PER_S)


def lacks_more_than_was_erased(roster: Roster, ledger: Ledger, machine: str) -> bool:
    """As `lacks_a_missing_file`, but for the files in `count_erased_since_backup`."""
    machines = roster.machines
    missing_count = sum(
        machine in holders and not machines.places(name)
        for saved in ledger.saved.values()
        for name, holders in saved.copies.items()
    )
    return missing_count > count_erased_since_backup(roster, ledger, machine)


def lacks_a_missing_file(roster: Roster, ledger: Ledger, machine: str, but_for_noted: bool = False) -> bool:
    """Is there a file that the machine should have, and that can be had nowhere?

    `but_for_noted` leaves out those of which the ledger says that it has been written off.
    """
    return any(
        machine in holders and not roster.machines.has(machine, name) and not roster.machines.places(name)
        for saved in ledger.saved.values()
        for name, holders in saved.copies.items()
        if not (but_for_noted and machine in saved.written_off.get(name, ()))
    )


def written_off_holders(roster: Roster, saved: Saved, name: str) -> tuple[str, ...]:
    """Of a missing file. A machine that answers goes on saving, so the word for it is noted file by file."""
    noted = set(saved.written_off.get(name, ())).difference(roster.declared.taken_back)
    holders = saved.copies[name]
    return tuple(
        each
        for each in holders
        if each in noted or (roster.machines.is_listed(each) and roster.machines.is_written_off(each))
    )


def missing_warnings(saved: Saved, roster: Roster) -> list[str]:
    """Of the files that a holder lacks although it answers. Waiting alone will not bring those back."""
    missing = {
        name: machines
        for name, machines in saved.copies.items()
        if not any(roster.machines.has(each, name) for each in machines)
        and any(
            roster.machines.is_listed(each) and roster.machines.has(each, name) is False for each in machines
        )
        and not roster.machines.places(name)
    }
    if not (holders := sorted({machine for machines in missing.values() for machine in machines})):
        return []
    why = why_lacking(roster, missing, holders)
    return [f"some of the run's files were saved only on {', '.join(holders)}, {why}"]


def name_sites(sites: Iterable[int]) -> str:
    """[0, 1, 2, 7] as "0-2, 7"."""
    spans: list[list[int]] = []
    for site in sorted(sites):
        if spans and spans[-1][1] == site - 1:
            spans[-1][1] = site
        else:
            spans.append([site, site])
    return ", ".join(f"{first}-{last}" if last > first else str(first) for first, last in spans)
