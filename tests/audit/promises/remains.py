"""What is on the disks in the end, and what became of the processes."""

import json
import re
from collections import defaultdict
from collections.abc import Container
from fnmatch import fnmatchcase

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import Trial
from tests.audit.witness import NO_COPY


def _job_of(file: str) -> str:
    return file.split("/")[0].split("_")[0]


def dead_files(disks: dict[str, dict[str, bool]], runs: list[Line]) -> Breaches:
    """Once all runs have ended, and an operator has pruned: files of deleted runs, working copies, uploads
    and old checkpoints. Pruning lets go only what an earlier leader has named.
    """
    states = {each["run"]: each["state"] for each in runs}
    folders = {
        file.rpartition("/")[0] for files in disks.values() for file in files if "/checkpoint-" in file
    }
    for machine, files in disks.items():
        for file in files:
            job = _job_of(file)
            is_spare = "/checkpoint-" in file and (
                states.get(job) == "cancelled" or sum(_job_of(each) == job for each in folders) > 1
            )
            is_spare |= file.endswith((".damaged", ".unreadable"))
            is_of_no_run = file in ("lock", "revocations") or fnmatchcase(file, "identity/*/*.mark")
            if (job not in states or "work/" in file or "/begun-" in file or is_spare) and not is_of_no_run:
                yield f"{file[:40]}...{file[-18:]} stays on {machine}"


def overdue_files(disks: dict[str, dict[str, bool]], runs: list[Line], confirmed: Container[str]) -> Breaches:
    """Those of the dead files that must go with no operator: of deleted runs, working copies and uploads."""
    listed = {each["run"] for each in runs}

    def is_due(file: str) -> bool:
        job = _job_of(file)
        return "work/" in file if job in listed else job in confirmed or not re.match(r"r\d", job)

    due = {machine: dict.fromkeys(filter(is_due, files), True) for machine, files in disks.items()}
    return dead_files(due, runs)


@promise
def what_is_dead_leaves_the_disks(trial: Trial) -> Breaches:
    for line in trial.lines["inventory before pruning"]:
        yield from overdue_files(line["disks"], line["runs"], trial.submissions)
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
            for file in (file for file in files if _job_of(file) in done and not file.endswith(NO_COPY)):
                places[file] |= {rack} if files[file] else set()
        trial.counts["files of finished runs found twice"] += sum(len(own) > 1 for own in places.values())
        yield from (
            f"{file[:40]} is intact only in {sorted(own)}"
            for file, own in places.items()
            if len(own) < 2 and "work/" not in file
        )
        yield from (f"{run} has no files" for run in done - set(map(_job_of, places)))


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
    """The audit kills with SIGKILL alone."""
    for line in trial.lines["log"]:
        for text in line["lines"]:
            if "Traceback" in text or re.search(r"ended with code (?!-9)", text):
                entry = _entry_of(text)
                yield f"{line['machine']} {trial.when(entry['time'])}: {entry['message'][-250:]!r}"


@promise
def the_cluster_recovers_by_itself(trial: Trial) -> Breaches:
    yield from (f"{line['what']} ({trial.when(line['time'])})" for line in trial.lines["trouble"])
