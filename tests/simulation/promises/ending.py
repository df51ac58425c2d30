"""What must come true some time after the faults are healed.

Every researcher has an answer, every saved file has its copies again, and all that is dead has left the disks
and the store. What the present term has named must go by itself. Once all else is in order an operator
prunes, and then the leftovers and strays of earlier terms must go too.
Each check here yields (promise, detail) for whatever is not so yet.
"""

from itertools import chain

from bondchain.protocol.cluster import review
from bondchain.protocol.files import DRAINED, MARKS, folder_of, run_of, size_of
from bondchain.protocol.ledger import files_of
from bondchain.protocol.names import job_of
from tests.simulation.harm.kept_runs import is_kept_run
from tests.simulation.harness.people import prune, write_off_lost_disks
from tests.simulation.harness.world import Breach
from tests.simulation.promises.given_up import is_spare, left_lying
from tests.simulation.promises.trash import left_in_the_trash

FINISH_WITHIN_S = 600.0  # A task that spins is given ten times the patience, which may double.


def finish(cluster, all_are_content, work_s=0.0):
    """Let time pass until all is in order. Raises Breach if that takes too long, beyond `work_s`."""
    world = cluster.world
    deadline_s = world.now_s + FINISH_WITHIN_S + work_s
    world.spawn(write_off_lost_disks(cluster))
    while flaw := _first_flaw(cluster, all_are_content):
        if world.now_s > deadline_s:
            raise Breach(*flaw)
        world.run_for(0.5)


def _first_flaw(cluster, all_are_content):
    if not all_are_content():
        return "never stuck", _states(cluster)
    due_folders = _dead_folders(cluster, _needs_no_word)
    flaws = (
        _flaws_of_runs(cluster),
        _untaken_chances(cluster),
        left_in_the_trash(cluster),
        due_folders,
        _dead_keys(cluster),
    )
    flaw = next(chain(*flaws), None)
    if not flaw and (flaw := next(_dead_folders(cluster, lambda *_: True), None)):
        prune(cluster, strays=True)
    return flaw


def _needs_no_word(cluster, folder):
    """Is it a working copy of a known job, of a deleted job, or named by the leader itself?"""
    ledger, leader, job = cluster.observer.ledger, cluster.leader(), job_of(run_of(folder))
    if job not in ledger.runs:
        if (others := cluster.observer.other_stores) and others.has_got_further_elsewhere(job):
            return False  # Those files must stay, as strays.
        return job in cluster.observer.deleted_by_owners or (leader and job.endswith(leader.core.roster.tag))
    return folder.endswith("/work") or (leader and f"-{leader.core.roster.tag}" in folder.partition("/")[2])


def _flaws_of_runs(cluster):
    ledger = cluster.observer.ledger
    for name, saved in ledger.saved.items():
        if {ledger.runs[name].phase, ledger.job(job_of(name)).phase} & {"staging", "active"}:
            yield "never stuck", _states(cluster)
        if saved.given_up.has_work and is_spare(ledger.job(job_of(name)), name):
            yield "disks do not fill up", f"{name} keeps lost files that nothing will replace"
        for file, machines in saved.copies.items():
            if not all(_serves(cluster.machines[machine], file) for machine in machines):
                yield "copies are made again", f"{file} on {machines}"
            if _could_be_farther_apart(cluster, machines):
                yield "two racks", f"{file} on {machines}"


def _untaken_chances(cluster):
    """Files that could be taken back, and circuits and results that could have a third copy."""
    ledger = cluster.observer.ledger
    # With small limits, the leader needs longer than we wait to come round to hundreds of kept runs.
    if cluster.crippled or any(map(is_kept_run, ledger.runs.values())):
        return
    well = [each for each in cluster.machines.values() if not (each.guest or each.outages)]
    well = [each for each in well if each.name not in ledger.cluster.machines]
    if len(well) < cluster.shape.copy_count:
        return
    # Until they are formatted, folders that may be mere mount points count as one machine.
    unmarked_count = sum(each.volume.may_lack_marks for each in well)
    due_count = min(3, len(well) - max(0, unmarked_count - 1))
    for name, saved in ledger.saved.items():
        for file in left_lying(saved, lambda file: any(_serves(machine, file) for machine in well)):
            yield "giving up forgets nothing", f"{file} is back, and was not taken back"
        for file in saved.copies.keys() & {*ledger.runs[name].program_and_request, *saved.point_files}:
            if len(saved.copies[file]) < due_count and size_of(file) <= review.THIRD_COPY_BYTES:
                yield "a third copy", f"{file} on {saved.copies[file]}"


def _dead_folders(cluster, is_due):
    for machine in (each for each in cluster.machines.values() if each not in cluster.crippled):
        is_draining = cluster.observer.ledger.cluster.machines.get(machine.name) == "draining"
        files = (file for file in machine.volume.entries if not (is_draining and file == DRAINED))
        for folder in sorted(set(map(folder_of, files))):
            if not _may_stay(cluster.observer.ledger, folder) and is_due(cluster, folder):
                yield "disks do not fill up", f"{machine.name} still has {folder}"


def _may_stay(ledger, folder):
    name, _, kind = folder.partition("/")
    if name.startswith("incoming") or name == MARKS:  # Uploads are the service's to delete.
        return True
    if name not in ledger.runs:
        return False
    if kind.partition("-")[0] in ("input", "points") or ledger.runs[name].phase == "failed":
        return True
    if kind == "work" and ledger.job(name).phase == "failed":  # All of a job's runs share it.
        return True
    run, saved = ledger.runs[name], ledger.saved[name]
    if run.phase == "done" and run.spec.keep_state and not saved.manifests:  # Its state may yet turn up.
        return folder in map(folder_of, saved.given_up.files)
    return folder in map(folder_of, files_of(saved.manifests))


def _dead_keys(cluster):
    owners = {key.split("/")[1] for key in cluster.store.keys if not key.startswith("ledger/")}
    if not owners <= cluster.observer.ledger.runs.keys():
        yield "the store does not fill up", owners


def _could_be_farther_apart(cluster, holders):
    """The copies share a rack, although every machine is well and another rack has one that is no guest."""
    racks = {each.rack for each in cluster.machines.values() if not (each.guest or each.outages)}
    used = {cluster.machines[name].rack for name in holders}
    return len(used) < min(2, len(holders), len(racks)) and not cluster.crippled


def _serves(machine, file):
    return machine.volume.holds(file) and not machine.outages and machine.volume.lasting in (None, "full")


def _states(cluster):
    return "; ".join(f"{run.id} is {run.phase} {run.reason}" for run in cluster.observer.ledger.runs.values())
