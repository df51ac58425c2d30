"""What is on the disks in the end, and what became of the processes."""

import json
import re
from collections import defaultdict
from collections.abc import Container
from fnmatch import fnmatchcase

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import Trial
from tests.audit.witness import NO_COPY, holders, job_of

OF_NO_RUN = "lock", "revocations", "identity/*/*.mark"
IN_THE_TRASH = re.compile(r"trash/\d+-\d+-\d+-(r.+)")
# Of a job that the store has, only checkpoints, readings and the members that it does not know can be pruned.
PRUNED = re.compile(r"[^/_]+(_[^/]+\.[a-z]{6}/|\.[a-z]{6}/(points/|checkpoint-|begun-))")
DROPPED, SQUEEZE = "a connection was dropped for lack of memory", "the leader runs short of memory"
LOGGED_WITHIN_S = 1.0


def dead_files(disks: dict[str, dict[str, bool]], runs: list[Line]) -> Breaches:
    """Once all runs have ended, and an operator has pruned: files of deleted runs, working copies, uploads
    and old checkpoints. Pruning lets go only what an earlier leader has named.

    A cancelled run keeps its inputs and readings, but never makes one again. So if no copy of one is intact,
    the damaged ones stay, as they may yet be taken back.
    The trash may have deleted jobs and what was pruned, without working copies, and nothing else.
    """
    states, intact = {each["run"]: each["state"] for each in runs}, holders(disks)
    folders = {
        file.rpartition("/")[0] for files in disks.values() for file in files if "/checkpoint-" in file
    }
    for machine, files in disks.items():
        for file in files:
            if trashed := IN_THE_TRASH.fullmatch(file):
                is_kept = job_of(trashed[1].partition(".")[0]) in states
                if (is_kept and not PRUNED.match(trashed[1])) or "work/" in file:
                    yield f"{file[:60]}...{file[-18:]} is in the trash of {machine}"
                continue
            job = job_of(file)
            is_spare = "/checkpoint-" in file and (
                states.get(job) == "cancelled" or sum(job_of(each) == job for each in folders) > 1
            )
            is_all_that_is_left = states.get(job) == "cancelled" and file.rpartition(".")[0] not in intact
            is_spare |= file.endswith((".damaged", ".unreadable")) and not is_all_that_is_left
            is_of_no_run = any(fnmatchcase(file, pattern) for pattern in OF_NO_RUN)
            if (job not in states or "work/" in file or "/begun-" in file or is_spare) and not is_of_no_run:
                yield f"{file[:40]}...{file[-18:]} stays on {machine}"


def overdue_files(
    disks: dict[str, dict[str, bool]], runs: list[Line], confirmed: Container[str], tag: str
) -> Breaches:
    """Those of the dead files that must go with no operator.

    They are of deleted runs, working copies, uploads, and all that has the `tag` of the present leader.
    """
    listed = {each["run"] for each in runs}

    def is_due(file: str) -> bool:
        job, folder = job_of(file), file.rpartition("/")[0]
        if job not in listed:
            return job in confirmed or not job or job.endswith(f"-{tag}")
        return "work/" in file or bool(re.search(rf"/(checkpoint|begun)-\d+-{tag}", folder))

    due = {machine: dict.fromkeys(filter(is_due, files), True) for machine, files in disks.items()}
    return dead_files(due, runs)


@promise
def what_is_dead_leaves_the_disks(trial: Trial) -> Breaches:
    for line in trial.lines["inventory before pruning"]:
        yield from overdue_files(line["disks"], line["runs"], trial.submissions, line["tag"])
    for line in trial.lines["inventory"]:
        yield from dead_files(line["disks"], line["runs"])
        for machine, files in line["disks"].items():
            yield from (
                f"the half-written {file} stays on {machine}" for file in files if file.endswith(".part")
            )


@promise
def results_end_on_two_machines(trial: Trial) -> Breaches:
    """Each whole file that is left of a finished run is needed. With racks, it is in two of those."""
    racks = trial.lines["cluster"][0]["racks"]
    for line in trial.lines["inventory"]:
        places, done = defaultdict(set), {each["run"] for each in line["runs"] if each["state"] == "done"}
        for machine, files in line["disks"].items():
            rack = next(
                (rack for rack in racks if any(fnmatchcase(machine, each) for each in racks[rack])), machine
            )
            for file in (file for file in files if job_of(file) in done and not file.endswith(NO_COPY)):
                places[file] |= {rack} if files[file] else set()
        trial.counts["files of finished runs found twice"] += sum(len(own) > 1 for own in places.values())
        yield from (
            f"{file[:40]} is intact only in {sorted(own)}"
            for file, own in places.items()
            if len(own) < 2 and "work/" not in file
        )
        yield from (f"{run} has no files" for run in done - set(map(job_of, places)))


def short_of_a_third_copy(disks: dict[str, dict[str, bool]], runs: list[Line]) -> Breaches:
    """Of the circuits, readings and batches of runs that are done. A start state has only two."""
    done = {each["run"] for each in runs if each["state"] == "done"}
    for file, machines in holders(disks).items():
        is_due = "/points/" in file or ("/input/" in file and not file.endswith(".npz"))
        if is_due and job_of(file) in done and len(machines) < 3:
            yield f"{file[:40]}...{file[-18:]} is only on {machines}"


@promise
def results_get_a_third_copy(trial: Trial) -> Breaches:
    """No file of the audit's has as much as 128 MiB."""
    for line in trial.lines["inventory"] + trial.lines["copies of a result"]:
        yield from short_of_a_third_copy(line["disks"], line["runs"])


@promise
def verify_finds_nothing(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["verify"] if line["code"]):
        yield from (text for text in line["said"].splitlines() if ": ok;" not in text)


@promise
def workers_die_with_their_node(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["orphan"] if line["has_survived"]):
        yield f"a stopped worker on {line['machine']} outlived its node, {trial.when(line['time'])}"


@promise
def workers_have_a_memory_limit(trial: Trial) -> Breaches:
    """They compile and run what researchers send. This looks only for an rlimit, as the compiler has."""
    for line in (line for line in trial.lines["worker"] if not line["is_limited"]):
        yield f"a worker on {line['machine']} may take any amount of memory"


@promise
def a_guest_touches_no_other_file(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["bait"] if not line["is_untouched"]):
        yield f"a guest had a file outside the data folders changed, {trial.when(line['time'])}"


@promise
def cancelled_work_stops(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["cancelled shots"] if line["busy_count"]):
        yield f"workers went on with the cancelled shots of {line['run']}, {trial.when(line['time'])}"


def is_alarming(text: str) -> bool:
    """Of a line in a log."""
    return '"level": "info"' not in text


def _entry_of(text: str) -> Line:
    """What a dying thread prints is no JSON, and can run into a line that is."""
    try:
        return json.loads(text)
    except ValueError:
        return {"message": text, "time": 0}


@promise
def no_process_crashes(trial: Trial) -> Breaches:
    """The audit kills with SIGKILL alone. A connection may lack memory only while a fault withholds it."""

    def is_squeezed(machine: str, time: float) -> bool:
        faults = trial.faults_between(time - LOGGED_WITHIN_S, time)
        return any(each["fault"] == SQUEEZE and machine in each["victims"] for each in faults)

    for line in trial.lines["log"]:
        for text in line["lines"]:
            is_dropped = DROPPED in text and not is_squeezed(line["machine"], _entry_of(text)["time"])
            if is_dropped or "Traceback" in text or re.search(r"ended with code (?!-9)", text):
                entry = _entry_of(text)
                yield f"{line['machine']} {trial.when(entry['time'])}: {entry['message'][-250:]!r}"


@promise
def the_cluster_recovers_by_itself(trial: Trial) -> Breaches:
    yield from (f"{line['what']} ({trial.when(line['time'])})" for line in trial.lines["trouble"])
