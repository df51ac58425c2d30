"""The promises that only an old cluster or a hostile user tests. Each check yields its breaches."""

from collections.abc import Iterator

from tests.faults.caller import UNSETTLED
from tests.faults.jobs import reference
from tests.faults.promises.runs import differences
from tests.faults.promises.trial import Trial
from tests.faults.witness import short_of_copies


def attacks_are_refused(trial: Trial) -> Iterator[str]:
    for line in trial.lines["attack"]:
        if line["code"] in line["right_codes"]:
            trial.counts["attacks answered rightly"] += 1
        elif line["code"] not in UNSETTLED:
            yield f"{line['trick']} got {line['code']}"


def old_runs_are_kept(trial: Trial) -> Iterator[str]:
    """They are all copies of one run, so they have its result."""
    for kept in trial.lines["kept"]:
        right = reference(trial.jobs[kept["original"]]).result
        for run in kept["runs"]:
            for call in trial.answers["result", run]:
                trial.counts["results of old runs"] += 1
                if wrong := differences(call["body"], right):
                    yield f"{run}: the old result has changed in {', '.join(wrong)}"
        for run, length in kept["history_lengths"].items():
            if any(len(call["body"]) < length for call in trial.answers["history", run]):
                yield f"{run}: its long history has lost events"
        disks = (line["files"] for line in trial.lines["inventory"])
        if short := short_of_copies(dict.fromkeys(kept["runs"], 1), trial.saved_files, disks, 2):
            yield f"in the end, {len(short)} old runs are not on two machines, such as {short[0]}"


def a_calm_cluster_keeps_its_leader(trial: Trial) -> Iterator[str]:
    """However old it is, and whatever its users do."""
    for calm in trial.lines["calm"]:
        calls = (call for run in trial.jobs for call in trial.statuses(run))
        leaders = {call["server"] for call in calls if calm["began"] < call["began"] < calm["time"]}
        if len(leaders) != 1 or calm["new_terms"]:
            yield f"with no fault, {len(leaders)} coordinators led, in {calm['new_terms']} new terms"
