"""Whether a data folder may be wiped once the ledger counts on no copy there.

That a store counts on nothing proves little if it is a backup, or blank. The folder may then hold the only
copies of what another store has confirmed. Draining cannot move those, so it must tell of them.
A backup need not know that it is one. So a disk that is out of sight needs the others to vouch for the store.
"""

from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import job_of
from bondchain.protocol.ledger import Ledger

MOST_NAMED_JOBS = 5


def why_not_wipe(name: str, roster: Roster, ledger: Ledger) -> str | None:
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
        if _may_lack_runs(roster, ledger) or _could_hide_a_run(name, roster, ledger):
            return "its data folder is out of reach, and may hold runs that this store does not know"
        return ""
    jobs = sorted({job_of(run) for run, holders in roster.strays.holders.items() if name in holders})
    named = ", ".join(jobs[:MOST_NAMED_JOBS]) + " and others" * (len(jobs) > MOST_NAMED_JOBS)
    if jobs:
        return f"it holds files of {named} that this store does not know"
    return _why_not_its_own(name, roster, ledger)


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
    """A folder shows that there is another store, or a newer one."""
    return bool(roster.strays.holders) or any(each.is_foreign for each in roster.machines.values())
