"""Which saved files cannot be fetched just now. Only the leader knows: their disks may be sound, but off."""

from bondchain.protocol.cluster.losses import (
    erased_point_programs,
    may_still_have,
    missing_readings_of_backup,
)
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import is_input
from bondchain.protocol.ledger import Copies, Ledger, files_of
from bondchain.protocol.names import short_id
from bondchain.protocol.restoration import is_from_a_backup, last_restoration
from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.status import OutOfReach, SavedPart


def out_of_reach(roster: Roster, ledger: Ledger, name: str) -> list[OutOfReach]:
    """Of one job. Raises NotLeader while a holder that has only just fallen silent may yet answer."""
    found = []
    for part, copies in _parts(ledger, name).items():
        if missing := _missing(roster, copies):
            holders = sorted({machine for own in missing.values() for machine in own})
            found.append(OutOfReach(short_id(name), name, part, len(missing), tuple(holders)))
    return found


def work_out_of_reach(roster: Roster, ledger: Ledger, name: str) -> frozenset[str]:
    """Those files of a job that it could compute again. Raises NotLeader as `out_of_reach` does."""
    runs = (ledger.saved[run.id] for run in ledger.runs_in(name))
    work = {file: holders for saved in runs for file, holders in saved.copies.items() if not is_input(file)}
    return frozenset(_missing(roster, work | erased_point_programs(roster, ledger, name)))


def erased_since_backup(roster: Roster, ledger: Ledger, name: str) -> frozenset[str]:
    """What a repeated submission has computed again. Raises NotLeader while there is no telling.

    One holder that lacks its copy proves nothing: a lost disk is the usual reason for a restore.
    """
    readings = missing_readings_of_backup(roster, ledger, name)
    programs = programs_to_compile_again(roster, ledger, name)
    if holders := ", ".join(sorted(may_still_have(roster, readings or programs))):
        raise NotLeader(
            f"run {name} may have been deleted since the backup, and only {holders} can tell. Bring them "
            "back or, if one is lost for good, say so with `bondchain machine gone NAME`. The job then gives "
            "up all its work that is out of reach, and computes that again"
        )
    return work_out_of_reach(roster, ledger, name) if readings else frozenset(_missing(roster, programs))


def programs_to_compile_again(roster: Roster, ledger: Ledger, name: str) -> Copies:
    """Of a sweep from a backup that is under way, and may have been deleted since."""
    is_under_way = ledger.job(name).phase == "active" and is_from_a_backup(last_restoration(ledger), name)
    return erased_point_programs(roster, ledger, name) if is_under_way else {}


def _missing(roster: Roster, copies: Copies) -> Copies:
    machines = roster.machines
    missing = {
        file: holders
        for file, holders in copies.items()
        if not any(machines.has(each, file) for each in holders)
        and all(machines.is_guest(copy.machine) for copy in machines.places(file))
    }
    for machine in sorted({machine for own in missing.values() for machine in own}):
        has_just_gone = not machines.is_listed(machine) and machines.unlisted_s(machine) < roster.grace_s
        if has_just_gone or machines.is_listing(machine):
            raise NotLeader(f"{machine} has yet to say which files it has")
    return missing


def _parts(ledger: Ledger, name: str) -> dict[SavedPart, dict[str, tuple[str, ...]]]:
    """All that the job's owner could ask for, or that the job needs in order to go on, with its holders."""
    job, runs = ledger.job(name), [ledger.saved[run.id] for run in ledger.runs_in(name)]
    copies = {file: holders for saved in runs for file, holders in saved.copies.items()}
    points = [file for saved in runs for file in saved.point_files]
    files: dict[SavedPart, list[str]] = {}
    if job.phase == "done":
        state = ledger.saved[ledger.main_run(name).id].manifests
        files = {"result": job.inputs_of_result + points, "kept state": files_of(state)}
    elif job.phase == "active":
        newest = [file for saved in runs for file in files_of(saved.manifests[:1])]
        newest += [each.file for saved in runs for each in saved.begun]
        files = {"circuit": job.kept_inputs, "readings": points, "checkpoint": newest}
    return {part: {file: copies[file] for file in own if file in copies} for part, own in files.items()}
