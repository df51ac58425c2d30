"""Backups, and what an older store does while it serves."""

from collections import Counter

from tests.audit.promises import Breaches, promise
from tests.audit.promises.answers import differences
from tests.audit.trial import Trial
from tests.audit.witness import job_of


def _was_deleted(trial: Trial, run: str, until: float) -> bool:
    return run in trial.submissions and any(call["began"] < until for call in trial.own_calls("delete", run))


@promise
def a_backup_has_every_confirmed_run(trial: Trial) -> Breaches:
    for line in trial.lines["backup"]:
        trial.counts["backups read"] += 1
        if not line["is_whole"]:
            yield f"a backup failed, or is not whole, {trial.when(line['time'])}: {line['said']}"
        for run, call in trial.submissions.items():
            is_due = call["time"] < line["began"] and not _was_deleted(trial, run, line["time"])
            if is_due and line["is_whole"] and run not in line["runs"]:
                yield f"{trial.title(run)} is not in the backup that was made {trial.when(line['began'])}"


@promise
def an_older_store_erases_nothing(trial: Trial) -> Breaches:
    """Of what the disks held before it. It serves for far less than a day, and no disk is short of room."""
    for line in trial.lines["older store"]:
        for file, (before, after) in line["copy_counts"].items():
            trial.counts["files that an older store had to leave alone"] += 1
            if after < min(before, 2) and not _was_deleted(trial, job_of(file), line["time"]):
                yield f"{file[:50]} had {before} copies, and then {after}, {trial.when(line['time'])}"


@promise
def a_deletion_can_be_undone(trial: Trial) -> Breaches:
    """The result comes back from the trash, and is not computed again."""
    for line in trial.lines["undone deletion"]:
        trial.counts["deletions undone"] += 1
        if differences(line["after"], line["before"]):
            yield f"{line['run']}: a store from before its deletion did not serve the same result"
        if {"lost", "retired", "restart", "layout"} & set(line["later_events"]):
            yield f"{line['run']}: a store from before its deletion went on with {line['later_events']}"


@promise
def no_full_id_is_given_twice(trial: Trial) -> Breaches:
    """By any store. `a_key_is_one_run` does the same for the one that the researchers use."""
    given = Counter(
        [*trial.submissions, *(run for line in trial.lines["older store"] for run in line["ids"])]
    )
    yield from (f"{run} was given {count} times" for run, count in given.items() if count > 1)


@promise
def an_id_never_means_another_job(trial: Trial) -> Breaches:
    """A full id that the store lacks is not found, and a short one that is also a stray's is ambiguous."""
    for line in trial.lines["older store"]:
        if line["later_code"] != 404:
            yield f"an older store answered {line['later_code']} for the later run {line['later_run']}"
    for line in trial.lines["short id"]:
        trial.counts["short ids that were also a stray's"] += bool(line["namesakes"])
        if (line["code"], line["meant"]) != ((409, None) if line["namesakes"] else (200, line["run"])):
            yield f"the short id of {line['run']} got {line['code']}, with {line['namesakes']} on the disks"


@promise
def a_revoked_machine_stays_out(trial: Trial) -> Breaches:
    """It keeps running, and keeps its key. `a_revocation_holds` does the same for tokens."""
    for line in trial.lines["older store"]:
        machine = line["revoked_machine"]
        if machine["state"] != "revoked" or any(node["responsive"] for node in machine["nodes"]):
            yield f"an older store let {machine['name']} in again, {trial.when(line['time'])}"
