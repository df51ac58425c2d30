"""Whose a data folder is, and which machines are really one.

A folder says so itself, by its *marks*: small files of random bytes, which its file keeper writes and lists.

    identity/store-<id>/...       the store whose runs these are
    identity/machine-<hash>/...   a machine that has used the folder
    identity/fresh-<hash>/...     likewise, but it is written only at need, and is replaced by the next

Two machines that list the same mark share a folder, or one's folder began as a copy of the other's. They
count as one, and each is asked to write a *fresh* mark and then to scan. In a shared folder the later of the
two scans finds the other's mark, however slow either is. So they are two as soon as neither lists the other's
fresh mark. A copy may have been made with those in it, so both are asked again while they count as one.

A folder with the mark of another store is *foreign*, and is left alone. One with no store's mark is new, or
from an earlier release. It is used, and is marked once it holds runs and the store knows them all.
"""

from collections.abc import Sequence
from functools import lru_cache
from zlib import crc32

from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import FRESH, MARKS, folder_of, is_sound, store_mark_folder
from bondchain.protocol.ledger import Cluster, Ledger
from bondchain.protocol.names import job_number, job_of


def machine_mark_folder(name: str) -> str:
    return f"{MARKS}/machine-{crc32(name.encode()):08x}"


def expected_mark(name: str, roster: Roster, cluster: Cluster) -> str:
    """Of the folder that the machine should have. Empty if any will do.

    A store that has never seen the machine may be an old copy, so it goes by the machine's own note. So does
    one that has the operator's word from an earlier term, as the machine may have had its new disk since.
    """
    noted = "" if has_new_word(name, roster, cluster) else roster.machines[name].noted_mark
    return accepted_mark(name, cluster) or noted


def accepted_mark(name: str, cluster: Cluster) -> str:
    """Time alone does not make a folder the machine's disk."""
    return cluster.displaced_marks.get(name) or cluster.marks.get(name, "")


def has_new_word(name: str, roster: Roster, cluster: Cluster) -> bool:
    """Has the operator told this term that the machine's disk may be new?"""
    word = cluster.new_disk_words.get(name)
    return bool(word and word.startswith(roster.tag))


def note_id(name: str, ledger: Ledger) -> str:
    """Which of its notes the machine is to keep. Each word gets its own, and so admits only one folder."""
    cluster = ledger.cluster
    return ledger.store_id + ("" if name in cluster.marks else cluster.new_disk_words.get(name, ""))


def fresh_mark_to_write(name: str, roster: Roster) -> str:
    """The folder in which the machine should write a fresh mark. Empty if it need not."""
    is_due = roster.machines.is_listed(name) and roster.machines.needs_fresh_mark(name)
    return f"{FRESH}{crc32(name.encode()):08x}" if is_due else ""


def marks_to_write(name: str, machine: KnownMachine, ledger: Ledger) -> tuple[str, ...]:
    """The folders in which the machine should write a mark."""
    if machine.guest or not machine.is_listed:
        return ()
    is_unclaimed = machine.is_complete and machine.highest_job and not machine.is_stand_in
    is_ours = ledger.store_id and (machine.stores or (is_unclaimed and _holds_only_ours(machine, ledger)))
    return _unmarked_folders(name, ledger.store_id if is_ours else "", machine.marks)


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
        f"If that store is lost for good, remove `{MARKS}` from each data folder"
    )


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
