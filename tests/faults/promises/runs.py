"""The promises about a run's answer, its history, its status and its place in the queue.

Each check yields its breaches.
"""

import math
import re
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise

from tests.faults.caller import NO_ANSWER, UNSETTLED
from tests.faults.jobs import reference
from tests.faults.promises.trial import ENDED, Trial
from tests.faults.record import (
    FLAPPING,
    KEEPS_CRASHING,
    LONG_CUT,
    REVOKED,
    SLOW_DISK,
    STARVED,
    WORKERS_CUT,
    Line,
)

NOT_OF_THE_ANSWER = ("settings", "timing", "counts")  # Every other field of a result must be the reference's.
KERNEL_COUNTS = ("block_gates", "single_precision_gates")  # And so must these counts.

# The ways of computing that only some circuits take, and how a result shows that it took them.
ROUTES: dict[str, Callable[[Line], bool]] = {
    "by blocks": lambda result: result["counts"]["block_gates"] > 0,
    "in turned bases": lambda result: result["counts"]["block_gates"] > 0 and bool(result["final_axes"]),
    "in single precision": lambda result: result["counts"]["single_precision_gates"] > 0,
    "read locally": lambda result: result["reading"] == "local",
    "traversed": lambda result: result["reading"] == "traversed",
    "up a ladder": lambda result: bool(result["rungs"]),
    "averaged over shots": lambda result: result["trajectory_count"] > 1,
}

# The kinds of fault after which a worker's node has started again, and those during which it may be silent.
CRASHING = {"kill a node", "kill a machine", "reboot a machine", "empty disk", "old disk", "corrupt disk"}
CRASHING |= {KEEPS_CRASHING, "kill a member", "a member's step: crash"}
SILENCING = CRASHING | {
    FLAPPING,
    "pause a node",
    "pause a machine",
    "cut off a machine",
    "one-way cut at a machine",
    "pause a member",
    "cut off a member",
    STARVED,
}
# If the reason for a pause has these words, it blames somebody. Only these kinds of fault justify that.
JUSTIFIED_BY = {
    "no answer from": SILENCING,
    "was restarted": CRASHING | {"a node short of memory"},
    "was revoked": {REVOKED},
    "is cut off from": SILENCING | {WORKERS_CUT},
    "has not arrived": SILENCING | {WORKERS_CUT},
    "the disk of": {SLOW_DISK, "full disk", STARVED},
    "no node has anything to do": set(),
}
TOLD_AFTER_S = 2.5  # A reason that shows sooner after a fault began belongs to the fault before.


def answers_are_the_references(trial: Trial) -> Iterator[str]:
    """They are compared to the bit, which is stricter than the promised 1e-8."""
    for run, job in trial.jobs.items():
        trial.counts["runs with a result"] += bool(trial.answers["result", run])
        for call in trial.answers["result", run]:
            if wrong := differences(call["body"], reference(job).result):
                yield f"{run}: the result differs from the reference in {', '.join(wrong)}"
        for result in (call["body"] for call in trial.answers["result", run][:1]):
            trial.counts["results over a sweep"] += bool(job.points)
            for route, was_taken in ROUTES.items():
                trial.counts[f"results {route}"] += was_taken(result)
                trial.counts[f"restarts of those {route}"] += was_taken(result) * result["counts"]["restarts"]


def differences(got: Line, right: Line) -> list[str]:
    """The fields in which two results differ. A ladder's result holds a whole result for each rung.

    That of a sweep is judged by its members, each of which names its point as its origin.
    """
    if points := right["members"]:
        members = [member | {"origin": points[0]["origin"]} for member in got["members"]]
        wrong = {name for pair in zip(members, points, strict=False) for name in differences(*pair)}
        return sorted(wrong) if len(members) == len(points) else ["members"]
    wrong = [
        name for name in right if name not in (*NOT_OF_THE_ANSWER, "ladder") and got[name] != right[name]
    ]
    wrong += [name for name in KERNEL_COUNTS if got["counts"][name] != right["counts"][name]]
    rungs, right_rungs = got["ladder"] or [], right["ladder"] or []
    if len(rungs) != len(right_rungs) or any(map(differences, rungs, right_rungs)):
        wrong.append("ladder")
    return wrong


def each_site_has_one_owner(trial: Trial) -> Iterator[str]:
    last_epoch: dict[tuple[str, int | None], int] = {}
    for run, event in trial.events("layout"):
        trial.counts["layouts"] += 1
        owned = [site for part in event["ranges"] for site in range(part["start"], part["stop"])]
        if owned != list(range(trial.jobs[run].qubits)):
            yield f"{run}: in epoch {event['epoch']}, a site has no owner or two"
        member = run, event.get("member")
        if event["epoch"] <= last_epoch.get(member, 0):
            yield f"{run}: epoch {event['epoch']} follows epoch {last_epoch[member]}"
        last_epoch[member] = event["epoch"]


def history_only_grows(trial: Trial) -> Iterator[str]:
    for run, history in trial.histories.items():
        reads = trial.answers["history", run]
        if any(call["body"] != history[: len(call["body"])] for call in reads):
            yield f"{run}: two readers saw different histories"
        if any(a["time"] < b["began"] and len(b["body"]) < len(a["body"]) for a, b in pairwise(reads)):
            yield f"{run}: its history shrank"
    for run, history in trial.histories_of_members():
        attempts = [event["attempt"] for event in history if "attempt" in event]
        if attempts != sorted(attempts):
            yield f"{run}: an old attempt changed something after a newer one began"


def pauses_are_reported(trial: Trial) -> Iterator[str]:
    for run in trial.jobs:
        for status in (call["body"] for call in trial.answers["status", run]):
            trial.counts["statuses while paused"] += status["state"] == "paused"
            trial.counts["statuses with a swinging cut"] += any(status.get("swings", ()))
            trial.counts["statuses that wait for saved files"] += "machine gone" in status["reason"]
            if status["state"] == "paused" and not status["reason"]:
                yield f"{run}: paused with no reason"
            if not (status["saved_gate_index"] or 0) <= status["gates_done"] <= status["gate_count"]:
                yield f"{run}: {status['gates_done']} gates done cannot be"
            if status["state"] == "failed":
                yield f"{run}: failed: {status['reason']}"
            if status.get("set_aside"):
                yield f"{run}: {status['set_aside']}"


def reasons_fit_the_faults(trial: Trial) -> Iterator[str]:
    """While one fault strikes a worker, status blames nobody else, and nothing that the fault cannot do."""
    for fault in (each for each in trial.lines["fault"] if each.get("victims")):
        kind = re.sub(r"(?<= a member) .*", "", fault["fault"])  # In whichever phase.
        victims = set(fault["victims"])
        if kind == "several at once":
            continue
        since, until = fault["began"] + TOLD_AFTER_S + trial.skew_s, fault["time"] - trial.skew_s
        for run in trial.jobs:
            for reason in _new_reasons_for_pauses(trial.statuses(run), since, until):
                trial.counts["reasons held against a fault"] += 1
                names_victim = not victims.isdisjoint(re.findall(r"\w+", reason))
                blames = [kinds for words, kinds in JUSTIFIED_BY.items() if words in reason]
                if not all(names_victim and kind in kinds for kinds in blames):
                    yield f"{run}: paused for {reason!r}, but the fault was {kind} at {sorted(victims)}"


def _new_reasons_for_pauses(calls: list[Line], since: float, until: float) -> set[str]:
    """Those that status gave in this time, and never before."""
    earlier = {call["body"]["reason"] for call in calls if call["began"] < since}
    statuses = [call["body"] for call in calls if since <= call["began"] < call["time"] < until]
    return {status["reason"] for status in statuses if status["state"] == "paused"} - earlier


def a_hand_over_costs_no_rollback(trial: Trial) -> Iterator[str]:
    for fault in (line for line in trial.lines["fault"] if line.get("fault") == LONG_CUT):
        trial.counts["hand-overs"] += 1
        for run, event in trial.events("restart"):
            if fault["began"] < event["time"] < fault["time"] and event["reason"].startswith("no answer"):
                yield f"{run}: restarted for {event['reason']}, though only the leader was cut off"


def members_are_counted(trial: Trial) -> Iterator[str]:
    for run in trial.jobs:
        for call in trial.answers["result", run][:1]:
            trial.counts["lent tasks"] += (count := call["body"]["counts"]["lent_tasks"])
            layouts = (event for its_run, event in trial.events("layout") if its_run == run)
            if count and not any(each.get("members") for event in layouts for each in event["ranges"]):
                yield f"{run}: it counts parts that members computed, but no layout had one"


def a_submission_is_one_run(trial: Trial) -> Iterator[str]:
    pairs = {((call["who"], call["key"]), call["body"]["run"]) for call in trial.answers["submit", ""]}
    keys, runs = {key for key, _ in pairs}, {run for _, run in pairs}
    if not len(pairs) == len(keys) == len(runs):
        yield "a key was given two runs, or a run two keys"
    for call in trial.answers["runs", ""]:
        for name, count in Counter(run["name"] for run in call["body"]).items():
            if count > 1:
                yield f"{name} was submitted with one key, and is listed {count} times"


def confirmed_runs_end_once(trial: Trial) -> Iterator[str]:
    cancels = {call["run"] for call in trial.lines["call"] if call["op"] == "cancel"}
    for run, history in trial.histories.items():
        trial.counts["confirmed runs"] += 1
        statuses = trial.statuses(run)
        state = statuses[-1]["body"]["state"] if statuses else "never seen"
        if state not in ("done", "cancelled") or (state == "done" and not trial.answers["result", run]):
            yield f"{run}: was confirmed, and gave no result; it is {state}"
        if state == "cancelled" and run not in cancels:
            yield f"{run}: was cancelled, and nobody asked for that"
        if any(event["event"] == "lost" for event in history):
            continue  # Its result was made again.
        if sum(event["event"] in ENDED for event in history) != 1:
            yield f"{run}: its history does not end exactly once"
        # Once a client has been told of an end, every later status must agree.
        told = [(call["time"], "cancelled") for call in trial.answers["cancel", run]]
        told += [(call["time"], call["body"]["state"]) for call in statuses if call["body"]["state"] in ENDED]
        for since, end in sorted(told)[:1] + sorted(told)[-1:]:
            if any(call["began"] > since and call["body"]["state"] != end for call in statuses):
                yield f"{run}: was {end}, and later was not"


def no_wrong_refusal(trial: Trial) -> Iterator[str]:
    """A confirmed run is never unknown, nothing crashes a handler, and other users are told nothing."""
    for call in trial.lines["call"]:
        run, code = call.get("run"), call["code"]
        trial.counts["calls"] += 1
        if call["op"] in ("submit", "cancel"):
            trial.counts[f"{call['op']} calls with no answer"] += code == NO_ANSWER
        owner = trial.submissions[run]["who"] if run in trial.submissions else call["who"]
        if call["who"] not in (owner, "operator"):
            fine = code in (403, 404, *UNSETTLED)
        elif code == 404:
            fine = trial.deleted.get(run, math.inf) < call["time"]
        elif code == 409 and call["op"] == "cancel":
            fine = any(status["body"]["state"] == "done" for status in trial.statuses(run))
        else:
            fine = code in UNSETTLED or 200 <= code < 300 or (code, call["op"]) == (409, "declare")
        if not fine:
            yield f"{call['op']} {run or ''} by {call['who']} got {code}: {str(call['body'])[:200]}"


def nothing_else_went_wrong(trial: Trial) -> Iterator[str]:
    """What the driver saw for itself: a cluster that did not recover, or a process that crashed."""
    yield from (line["what"] for line in trial.lines["trouble"])
