"""Files on machines that leave, and files that are given up and turn up."""

import re
from itertools import takewhile

from tests.audit.promises import Breaches, promise
from tests.audit.trial import Trial
from tests.audit.witness import holders, job_of

SAVING_EVENTS = "checkpoint", "batch", "batch_begun"


def _copies_in(event: dict) -> list[set[str]]:
    """For each file that the event calls saved, its machines."""
    return [{copy["machine"] for copy in each.get("copies", ())} for each in event.get("shards", [event])]


@promise
def leaving_takes_no_file_along(trial: Trial) -> Breaches:
    """After notice each file is on another machine, and once a disk says DRAINED, on two.

    A disk cannot tell which of its files are dead, so this goes by those that are there in the end, and
    by the strays that the audit had put there. A checkpoint that is taken along makes its run give it up.
    """
    lasting = {file for line in trial.lines["inventory"] for file in holders(line["disks"])}
    strays = {run for fault in trial.faults for run in fault.get("strays", ())}
    for line in trial.lines["left"]:
        for file, machines in line["elsewhere"].items():
            if file in lasting or job_of(file) in strays:
                trial.counts["files of machines that left, sought on the others"] += 1
                if len(machines) < line["least"]:
                    where = f"{line['machines']} left, {trial.when(line['time'])}"
                    yield f"{file[:40]}...{file[-18:]} was only on {machines} when {where}"


@promise
def only_the_disk_says_drained(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["out of sight"] if line["is_called_drained"]):
        yield f"{line['machine']} was off, and was called drained {trial.when(line['time'])}"
    for line in trial.lines["said drained"]:
        if not line["still_says_so"]:
            yield f"DRAINED left {line['machine']} without `machine serve`, {trial.when(line['time'])}"
        for run, event in trial.events(*SAVING_EVENTS):
            if line["began"] < event["time"] < line["time"]:
                trial.counts["saves while a disk said DRAINED"] += 1
                if any(line["machine"] in own and len(own) < 3 for own in _copies_in(event)):
                    yield f"{trial.title(run)} counted a copy on a drained disk, {trial.when(event['time'])}"


@promise
def two_names_of_one_host_count_once(trial: Trial) -> Breaches:
    for line in trial.lines["one host"]:
        for run, event in trial.events(*SAVING_EVENTS):
            for machines in _copies_in(event):
                trial.counts["copies on a host's second name"] += line["names"][1] in machines
                if machines == set(line["names"]):
                    yield f"{trial.title(run)} was saved on one host, {trial.when(event['time'])}"


@promise
def what_turns_up_is_taken_back(trial: Trial) -> Breaches:
    """And nothing else is, or `taken_back` could excuse any rollback."""
    for run, event in trial.events("taken_back"):
        earlier = takewhile(lambda each: each is not event, trial.histories[run])  # noqa: B023
        if not any(each["event"] in ("lost", "retired", "failed") for each in earlier):
            yield f"{trial.title(run)} took back what it had never given up, {trial.when(event['time'])}"
    for line in trial.lines["turned up"]:
        trial.counts["runs whose files were written off, and turned up"] += 1
        if line["now"] != line["was"] or not line["is_told"]:
            told = "with" if line["is_told"] else "without"
            yield f"{trial.title(line['run'])} had {line['was']}, and has {line['now']}, {told} `taken_back`"


@promise
def verify_names_what_cannot_be_fetched(trial: Trial) -> Breaches:
    """It also reads the disks, which all lie on this host. That must not be how it knows."""
    for line in trial.lines["verify of a loss"]:
        short_id = line["run"].partition("-")[0]
        is_named = any(re.search(rf"\b{short_id}\b.*cannot be fetched", text) for text in line["said"])
        if line["code"] != 1 or not is_named:
            yield f"every copy of a file of {line['run']} was away, and `verify` said {line['said'][-3:]}"
