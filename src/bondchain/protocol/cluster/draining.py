"""Whether a data folder may be wiped once the ledger counts on no copy there.

That a store counts on nothing proves little if it is a backup, or blank. The folder may then hold the only
copies of what another store has confirmed. Draining cannot move those, so it must tell of them.
A backup need not know that it is one. So a disk that is out of sight needs the others to vouch for the store.
They cannot speak for machines that joined after a backup. So if the coordinator's note does not vouch for it
either, the leader must see the machine's own disk, or the operator must say that the disk is new.
"""

from collections.abc import Iterator

from bondchain.protocol.cluster.lineage import LineageWatch, last_marked_job
from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import is_input, is_sound, job_number, job_of
from bondchain.protocol.ledger import Ledger

MOST_NAMED_JOBS = 5


def why_not_wipe(name: str, roster: Roster, ledger: Ledger, lineage: LineageWatch) -> str | None:
    """Empty if nothing speaks against it. None if that will soon be known."""
    machine = roster.machines.get(name)
    if machine and machine.guest:
        return ""
    if machine and machine.is_foreign:
        return "its data folder belongs to another store"
    if roster.machines.is_listing(name):
        return None
    if machine is None or not machine.is_listed:
        if roster.is_term_young:
            return None
        is_doubtful = lineage.may_be_a_backup and not _has_shown_its_disk(name, roster, ledger)
        if is_doubtful or _may_lack_runs(roster, ledger) or _could_hide_a_run(name, roster, ledger):
            return "its data folder is out of reach, and may hold runs that this store does not know"
        return ""
    if not lineage.may_tidy(name, machine):
        return None
    jobs = sorted(set(_jobs_with_unknown_files(machine, roster, ledger)), key=job_number)
    named = ", ".join(jobs[:MOST_NAMED_JOBS]) + " and others" * (len(jobs) > MOST_NAMED_JOBS)
    if jobs:
        return f"it holds files of {named} that this store does not know"
    why = _why_not_its_own(name, roster, ledger)
    if not why and lineage.may_be_a_backup and not _has_shown_its_disk(name, roster, ledger):
        return (
            "its data folder is blank or new, and this store may be a backup. "
            f"If no disk is missing there, say `machine serve {name}` and drain it again"
        )
    return why


def _has_shown_its_disk(name: str, roster: Roster, ledger: Ledger) -> bool:
    """To this leader. A blank folder counts only if the operator has said that the machine is to serve."""
    machine = roster.machines.get(name)
    if machine is None or not machine.was_seen or _is_unexpected(name, machine, ledger):
        return False
    return bool(machine.stores) or name in ledger.cluster.taken_back


def _why_not_its_own(name: str, roster: Roster, ledger: Ledger) -> str:
    """A mount point says nothing of its disk. A backup may be too old to expect any mark of the machine."""
    machine = roster.machines[name]
    is_doubtful = _is_unexpected(name, machine, ledger) or not machine.stores
    if (is_doubtful and _may_lack_runs(roster, ledger)) or _could_hide_a_run(name, roster, ledger):
        return (
            "its data folder is blank or new, and a disk that is not mounted "
            "may hold runs that this store does not know"
        )
    return ""


def _is_unexpected(name: str, machine: KnownMachine, ledger: Ledger) -> bool:
    return name in ledger.cluster.marks and ledger.cluster.marks[name] not in machine.marks


def _could_hide_a_run(name: str, roster: Roster, ledger: Ledger) -> bool:
    """This leader has not seen the machine's disk, nor enough of the others to have met a second copy.

    If the store has never known the machine, it need not know the holder of that copy either.
    """

    def is_unseen(each: str) -> bool:
        if (machine := roster.machines.get(each)) is None:
            return True
        is_bare = _is_unexpected(each, machine, ledger) and not machine.stores
        return not machine.guest and (is_bare or not machine.was_seen)

    cluster = ledger.cluster
    names = {name, *roster.machines, *cluster.workers, *cluster.marks, *cluster.written_off}
    is_unknown = name not in cluster.workers and name not in cluster.marks
    return is_unseen(name) and (is_unknown or sum(map(is_unseen, names)) >= roster.machines.copy_count)


def _may_lack_runs(roster: Roster, ledger: Ledger) -> bool:
    """The store has once been found behind, or a folder shows that there is another."""
    folders = (each for each in roster.machines.values() if not each.guest)
    is_outdone = any(
        each.is_foreign or max(each.highest_job, last_marked_job(each)) > ledger.cluster.last_run
        for each in folders
    )
    lineage = ledger.lineage
    was_behind = lineage.behind_count or lineage.met_terms or lineage.spared or lineage.last_shared_job
    return bool(is_outdone or was_behind)


def _jobs_with_unknown_files(machine: KnownMachine, roster: Roster, ledger: Ledger) -> Iterator[str]:
    lineage = ledger.lineage
    for run in filter(job_number, machine.files.runs()):
        job = job_of(run)
        if job not in ledger.runs:
            if lineage.spares(run) or not ledger.was_deleted(job_number(run)):
                yield job
        elif job in roster.spared_jobs or lineage.shares(job):
            known = ledger.saved[run].copies if run in ledger.saved else {}
            unknown = (name for name in machine.files.of_run(run) if is_sound(name) and name not in known)
            if any(lineage.spares_file(name) or is_input(name) for name in unknown):
                yield job
