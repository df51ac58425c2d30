"""The promises that status tells the truth, and that work resumes in time. Each check yields its breaches.

A *sign of life* is a status that shows more gates or more of a reading than the one before, or the run's end.
A *wait* is the time between two of them, as the run's owner saw it. The time limits come from the record's
`limits` line. A scene has none, since it holds its run still on purpose.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import pairwise

from tests.faults.promises.trial import ENDED, Trial
from tests.faults.record import CONTROL, Line

Span = tuple[float, float]

# During these kinds of fault, the leader can hear no node of the victim.
MACHINE_IS_AWAY = {
    *("kill a machine", "pause a machine", "cut off a machine"),
    *("empty disk", "old disk", "corrupt disk"),
}
# These take one process or one machine, so work must resume while they last. Any other kind may first end.
SINGLE_FAULTS = MACHINE_IS_AWAY | {
    *("kill a node", "pause a node", "drain a machine", "reboot a machine"),
    *("kill the leader", "kill the leader's machine", "pause the leader", "pause the leader's machine"),
    *("cut off the leader", "cut the leader from the nodes", "kill a store member", "pause a store member"),
    *("coordinator's empty disk", "coordinator's old disk", "coordinator's corrupt disk"),
    CONTROL,
}
MISSED_WITHIN_S = 3.5  # The leader calls a node silent after 2.5 s, and the harm takes a moment to do.
UNDONE_WITHIN_S = 0.5  # A fault's end is recorded after it has been undone.


def work_resumes_in_time(trial: Trial) -> Iterator[str]:
    """A run may wait its turn for nodes, but only while other runs get on."""
    for limit_s in (line["resume_within_s"] for line in trial.lines["limits"]):
        for who, (since, until) in waits(trial):
            trial.counts["waits held against the limit"] += 1
            if until - since > limit_s and (waited_s := unexcused_s(trial, (since, until))) > limit_s:
                yield f"{who}: stood still for {waited_s:.0f} s {_after_which_fault(trial, until)}"


def waits(trial: Trial) -> Iterator[tuple[str, Span]]:
    """Those of each run, from the first try to submit it on, and those of the cluster as a whole."""
    tries = (call for call in reversed(trial.lines["call"]) if call["op"] == "submit")
    first_tried = {(call["who"], call["key"]): call["began"] for call in tries}
    all_signs = []
    for run, submission in trial.submissions.items():
        calls = trial.statuses(run)
        signs = list(_signs_of_life(calls))
        in_queue = [call["time"] for call in calls if call["body"]["state"] == "queued"]
        submitting = [first_tried[submission["who"], submission["key"]], submission["time"]]
        yield from ((run, span) for span in pairwise(sorted(submitting + signs + in_queue)))
        all_signs += signs
    faults = trial.lines["fault"]  # Before the first and after the last, there may be nothing to do.
    for since, until in pairwise(sorted(all_signs)) if faults else ():
        if faults[0]["began"] < until and since <= faults[-1]["time"]:
            yield "the cluster", (since, until)


def unexcused_s(trial: Trial, span: Span) -> float:
    """The longest part of a wait in which no fault began, and none but a single fault lasted."""
    since, until = span
    longest_s = 0.0
    for fault in (each for each in trial.lines["fault"] if each["began"] < until):
        longest_s = max(longest_s, fault["began"] - since)
        since = max(since, fault["began"] if fault["fault"] in SINGLE_FAULTS else fault["time"])
    return max(longest_s, until - since)


def running_means_progress(trial: Trial) -> Iterator[str]:
    """Whatever faults there are, a run that shows no sign of life is not called running for long."""
    for limit_s in (line["running_idle_s"] for line in trial.lines["limits"]):
        for run in trial.jobs:
            if (idle_s := longest_idle_running_s(trial.statuses(run))) > limit_s:
                yield f"{run}: was called running for {idle_s:.0f} s, and did nothing"


def longest_idle_running_s(calls: list[Line]) -> float:
    """Time in which no leader answered does not count."""
    longest_s = idle_s = 0.0
    for before, call in pairwise(calls):
        was, status = before["body"], call["body"]
        if was["state"] == status["state"] == "running" and _progress(was) == _progress(status):
            idle_s += min(call["time"] - before["time"], 1.0)
        else:
            idle_s = 0.0
        longest_s = max(longest_s, idle_s)
    return longest_s


def nothing_runs_on_an_absent_machine(trial: Trial) -> Iterator[str]:
    for fault in (each for each in trial.lines["fault"] if each.get("fault") in MACHINE_IS_AWAY):
        since = fault["began"] + MISSED_WITHIN_S + trial.skew_s
        until = fault["time"] - UNDONE_WITHIN_S - trial.skew_s
        for run in trial.jobs:
            for call in (
                call for call in trial.statuses(run) if since < call["began"] < call["time"] < until
            ):
                trial.counts["statuses while a machine was away"] += 1
                machines = {node.rpartition("-")[0] for node in call["body"]["nodes"]}
                if call["body"]["state"] == "running" and (away := machines & set(fault["victims"])):
                    yield f"{run}: was called running on {min(away)}, during {fault['fault']}"


def the_last_status_fits_the_history_and_the_result(trial: Trial) -> Iterator[str]:
    for run, history in trial.histories.items():
        statuses, results = trial.statuses(run), trial.answers["result", run]
        if not (statuses and results and history and statuses[-1]["body"]["state"] == "done"):
            continue
        trial.counts["last statuses held against the result"] += 1
        status, result = statuses[-1]["body"], results[-1]["body"]
        events = Counter(event["event"] for event in history)
        # A node saves all the batches that it has begun at once, with an event for each.
        of_batches = {(each["time"], each["node"]) for each in history if each["event"] == "batch_begun"}
        checkpoint_count = events["checkpoint"] + len(of_batches)
        truth = {"gates_done": status["gate_count"], "checkpoint_count": checkpoint_count}
        if not (trial.jobs[run].tolerance or status["member_count"]):
            truth |= {"gate_count": result["gate_count"], "restart_count": events["restart"]}
        for name in (name for name in truth if status[name] != truth[name]):
            yield f"{run}: its last status has {name} = {status[name]}, and the truth is {truth[name]}"


def _progress(status: Line) -> tuple[int, str, float]:
    return status["gates_done"], status["phase"], status["phase_done"]


def _signs_of_life(calls: Iterable[Line]) -> Iterator[float]:
    was = {"gates_done": 0, "phase": None}
    for call in calls:
        status = call["body"]
        is_reading = was["phase"] == status["phase"] == "reading"
        has_read_on = is_reading and status["phase_done"] > was["phase_done"]
        if status["gates_done"] > was["gates_done"] or has_read_on or status["state"] in ENDED:
            yield call["time"]
        if status["state"] in ENDED:
            return
        was = status


def _after_which_fault(trial: Trial, time: float) -> str:
    earlier = [fault["fault"] for fault in trial.lines["fault"] if fault["began"] < time]
    return f"after {earlier[-1]}" if earlier else "before any fault"
