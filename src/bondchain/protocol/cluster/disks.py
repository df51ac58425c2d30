"""Whether a data folder is a disk, whose it is, and which machines are really one.

A folder says so itself, by its *marks*: small files of random bytes, which its file keeper writes and lists.

    identity/formatted/...        the operator has said, with `bondchain format`, that this is a real disk
    identity/store-<id>/...       the store whose runs these are
    identity/machine-<hash>/...   a machine that has used the folder
    identity/fresh-<hash>/...     likewise, but it is written only at need, and is replaced by the next

Nothing in a blank folder tells a new disk from the mount point of a disk that is late. So only a *formatted*
folder is ever drained, noted in the ledger, or given the store's mark. Any other may still take copies, so
that an empty disk holds up no run: see leader/disk_watch.py. Earlier releases had no such command. Their
folders count as formatted if they have the store's mark, and get the other mark from the first new leader.
But they may be mount points, so a drain needs a copy on a folder that the operator has formatted.

Two machines that list the same mark share a folder, or one's folder began as a copy of the other's. They
count as one, and each is asked to write a *fresh* mark and then to scan. In a shared folder the later of the
two scans finds the other's mark, however slow either is. So they are two as soon as neither lists the other's
fresh mark. A copy may have been made with those in it, so both are asked again while they count as one.

A folder with the mark of another store is *foreign*, and is left alone. A formatted one gets the store's
mark once it holds runs and the store knows them all.
"""

import shlex
from collections.abc import Sequence
from functools import lru_cache
from zlib import crc32

from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import FORMATTED, FRESH, MARKS, folder_of, is_sound, store_mark_folder
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.names import job_number, job_of


def machine_mark_folder(name: str) -> str:
    return f"{MARKS}/machine-{crc32(name.encode()):08x}"


def fresh_mark_to_write(name: str, roster: Roster) -> str:
    """The folder in which the machine should write a fresh mark. Empty if it need not."""
    is_due = roster.machines.is_listed(name) and roster.machines.needs_fresh_mark(name)
    return f"{FRESH}{crc32(name.encode()):08x}" if is_due else ""


def marks_to_write(name: str, machine: KnownMachine, ledger: Ledger) -> tuple[str, ...]:
    """The folders in which the machine should write a mark."""
    if machine.guest or not machine.is_listed:
        return ()
    if not machine.is_formatted and ledger.cluster.last_unmarked_job:
        if not machine.is_complete:
            return ()
        machine.has_been_blank = machine.has_been_blank or not _is_from_before_marks(machine, ledger)
        if not machine.has_been_blank:
            return (FORMATTED,)
    is_unclaimed = machine.is_complete and machine.highest_job and not machine.is_stand_in
    is_ours = machine.stores or (machine.is_formatted and is_unclaimed and _holds_only_ours(machine, ledger))
    lacking = (FORMATTED,) if machine.is_formatted and not machine.has_format_mark else ()
    return lacking + _unmarked_folders(name, ledger.store_id if is_ours else "", machine.marks)


def proof_of_folder(machine: KnownMachine) -> str:
    """A file of the folder that was listed, as the disk may be unmounted before it obeys. Empty if none."""
    marks = (name for name in machine.files.of_run(MARKS) if not name.startswith(FRESH))
    oldest_run = min(filter(job_number, machine.files.runs()), key=job_number, default="")
    return min(filter(is_sound, marks), default="") or min(
        filter(is_sound, machine.files.of_run(oldest_run)), default=""
    )


def _is_from_before_marks(machine: KnownMachine, ledger: Ledger) -> bool:
    """A blank folder gets the machine's mark, and only later copies of such old jobs."""
    has_old_job = any(0 < job_number(run) <= ledger.cluster.last_unmarked_job for run in machine.files.runs())
    return not machine.marks and has_old_job and _holds_only_ours(machine, ledger)


@lru_cache(4096)  # It is asked for each machine at each tick.
def _unmarked_folders(name: str, store_id: str, marks: frozenset[str]) -> tuple[str, ...]:
    wanted = [machine_mark_folder(name), *([store_mark_folder(store_id)] if store_id else [])]
    marked = {folder_of(mark) for mark in marks if is_sound(mark)}
    return tuple(each for each in wanted if each not in marked)


def _holds_only_ours(machine: KnownMachine, ledger: Ledger) -> bool:
    """A blank store must not claim a folder, or the real store would be locked out of it on its return."""

    def is_stranger(run: str) -> bool:
        return job_number(run) > 0 and job_of(run) not in ledger.runs and job_of(run) not in ledger.gone

    if not (machine.files.of_run(machine.stranger) and is_stranger(machine.stranger)):
        machine.stranger = next(filter(is_stranger, machine.files.runs()), "")
    return not machine.stranger


def why_foreign(roster: Roster) -> str:
    """Empty if no machine has a foreign folder."""
    names = sorted(name for name, machine in roster.machines.items() if machine.is_foreign)
    if not names:
        return ""
    return (
        f"the runs in the data folder of {', '.join(names)} belong to another store, so it is not used. "
        "Stop the cluster, and put back the coordinator's own folder, or give this cluster another data_dir. "
        f"If that store is lost for good, remove `{MARKS}/store-*` from each data folder"
    )


def unformatted_machines(roster: Roster) -> list[str]:
    """No copy counts on a guest, so its folder needs no mark."""
    listed = ((name, each) for name, each in roster.machines.items() if each.is_listed and each.is_complete)
    return sorted(name for name, each in listed if not (each.is_formatted or each.guest))


def why_unformatted(machine: KnownMachine) -> str:
    return (
        "its data folder is not formatted, as if its disk were not mounted. If the disk is new, run "
        f"`bondchain format {shlex.quote(machine.data_dir)}` there"
    )


def warning_of_unformatted(roster: Roster) -> str:
    """Empty if every machine in reach has a formatted folder."""
    if not (names := unformatted_machines(roster)):
        return ""
    others = f". The same goes for {len(names) - 1} more in `bondchain machine list`" if names[1:] else ""
    return f"{names[0]}: {why_unformatted(roster.machines[names[0]])}{others}"


def why_standing_in(roster: Roster) -> str:
    """Empty if no machine is a stand-in: see leader/disk_watch.py."""
    names = sorted(name for name, machine in roster.machines.items() if machine.is_stand_in)
    if not names:
        return ""
    return (
        f"saved files are missing from the blank data folder of {', '.join(names)}, so nothing is saved "
        "only there. Mount the disk, or put the folder back; or, if it is lost for good, say so with "
        "`bondchain machine gone NAME` while the cluster is up"
    )


def why_counted_as_one(roster: Roster) -> str:
    """Empty if every machine is one of its own."""
    if not (pairs := list(roster.machines.sharing_a_disk(roster.machines.storage_machines()))):
        return ""
    one, other = min(pairs)
    return f"{one} and {other} share a host or a data folder, so they count as one machine"


def count_apart(roster: Roster, holders: Sequence[str]) -> int:
    """How many machines these really are."""
    return sum(
        not any(roster.machines.share_a_disk(name, earlier) for earlier in holders[:index])
        for index, name in enumerate(holders)
    )
