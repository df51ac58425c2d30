"""Pauses, what status says, and how soon work resumes."""

import math
import re
from collections import Counter
from itertools import pairwise

from tests.audit.cluster import COORDINATORS
from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import ENDED, Trial

# From tests/promises.md, for a grace period of 3 s.
RESUMES_WITHIN_S, IDLE_RUNNING_S, MISSED_WITHIN_S = 30, 15, 3.5
TAKE_THE_QUORUM = "kill two coordinators", "kill everything"


def _progress(status: Line) -> tuple:
    names = "gates_done", "phase", "phase_done", "members_done", "max_bond", "attempt"
    shares = [task["done"] for task in status["long_tasks"] if task["done"]]
    return *(status[name] for name in names), shares, _progress_of_smaller_caps(status)


def _progress_of_smaller_caps(status: Line) -> tuple:
    """A ladder's gates are those of its largest cap, which may be waiting for a node while others compute."""
    is_waiting = status["ladder"] and status["phase"] is None
    return (
        (status["checkpoint_count"], status["climb"], status["unsaved_s"] if is_waiting else 0)
        if status["ladder"]
        else ()
    )


@promise
def pauses_give_a_reason(trial: Trial) -> Breaches:
    for call in trial.answers("status"):
        status = call["body"]
        trial.counts["statuses of paused runs"] += status["state"] == "paused"
        if status["state"] == "paused" and not status["reason"]:
            yield f"{trial.title(call['run'])} is paused for no reason"
        if not (status["saved_gate_index"] or 0) <= status["gates_done"] <= status["gate_count"]:
            yield f"{trial.title(call['run'])}: its count of gates cannot be, {trial.when(call['time'])}"


def _follows_harm_to_two_coordinators(trial: Trial, outage: Line) -> bool:
    """Since the cluster was last whole. One that is back has no vote until it has caught up."""
    whole_at = max(
        (each["time"] for each in trial.lines["whole"] if each["time"] < outage["time"]), default=0
    )
    victims = {name for fault in trial.faults_between(whole_at, outage["time"]) for name in fault["victims"]}
    return len(victims & set(COORDINATORS)) > 1


def _times_without_a_quorum(trial: Trial) -> list[tuple[float, float]]:
    """Each lasts until a leader next answers. Either one fault has switched most coordinators off, or two of
    them were harmed and etcd was seen to answer no read."""
    led = [call["began"] for call in trial.answers("status") if not call["body"]["stale"]]
    seen = [each for each in trial.lines["no quorum"] if _follows_harm_to_two_coordinators(trial, each)]
    trial.counts["losses of the quorum that were seen at etcd"] += len(seen)
    return [
        (each["began"], min((began for began in led if began > each["time"]), default=math.inf))
        for each in seen + [fault for fault in trial.faults if fault["fault"] in TAKE_THE_QUORUM]
    ]


@promise
def followers_do_not_invent_pauses(trial: Trial) -> Breaches:
    """A stale status may be out of date. It may not tell of a pause that the run's history never had.

    But with no quorum every run does pause, and no history can record that. The status must then say so.
    """
    outages = _times_without_a_quorum(trial)
    for run, history in trial.histories.items():
        for before, call, after in zip(*(trial.answers("status", run)[k:] for k in range(3)), strict=False):
            was, told, now = (each["body"] for each in (before, call, after))
            trial.counts["stale statuses"] += told["stale"]
            is_running = was["state"] == now["state"] == "running" and was["gates_done"] < now["gates_done"]
            never_paused = all(event["event"] != "paused" for event in history)
            had_no_quorum = any(since < call["time"] and call["began"] < until for since, until in outages)
            if (
                told["stale"]
                and told["state"] == "paused"
                and is_running
                and never_paused
                and not (was["stale"] or now["stale"])
                and not (had_no_quorum and told["reason"].startswith("no coordinator leads"))
            ):
                yield f"{trial.title(run)} was running, and {call['server']} called it paused"


@promise
def running_means_progress(trial: Trial) -> Breaches:
    for run in trial.submissions:
        idle_s = 0.0
        for before, call in pairwise(trial.statuses(run)):
            was, now = before["body"], call["body"]
            is_idle = was["state"] == now["state"] == "running" and _progress(was) == _progress(now)
            idle_s = idle_s + min(call["time"] - before["time"], 1.0) if is_idle else 0.0
            if idle_s > IDLE_RUNNING_S:
                yield f"{trial.title(run)} was idle and running for {idle_s:.0f} s {trial.when(call['time'])}"
                break


@promise
def nothing_runs_on_an_absent_machine(trial: Trial) -> Breaches:
    for fault in (
        each for each in trial.faults if "absent" in each["traits"] and not trial.has_stalled_in(each)
    ):
        for call in trial.answers("status"):
            if fault["began"] + MISSED_WITHIN_S < call["began"] and call["time"] < fault["time"] - 0.5:
                trial.counts["statuses while a machine was absent"] += 1
                machines = {node.rpartition("-")[0] for node in call["body"]["nodes"]}
                if call["body"]["state"] == "running" and machines & set(fault["victims"]):
                    yield f"{trial.title(call['run'])} was running on the victim {trial.when(fault['began'])}"


def _unexcused_s(trial: Trial, since: float, until: float) -> float:
    """The longest part of a wait in which no fault began, and none but a lone single fault lasted."""
    longest_s = 0.0
    for fault in (each for each in trial.faults if each["began"] < until):
        longest_s = max(longest_s, fault["began"] - since)
        since = max(
            since, fault["began"] if "single" in fault["traits"] and fault["is_alone"] else fault["time"]
        )
    return max(longest_s, until - since)


@promise
def work_resumes_in_time(trial: Trial) -> Breaches:
    """From the first try to submit it on, a run shows signs of life, or waits its turn, or is suspended."""
    first_try = {call["name"]: call["began"] for call in reversed(trial.calls("submit"))}
    for run, submission in trial.submissions.items():
        compiles_quickly = submission["job"] != "marathon"
        signs = [first_try[submission["name"]]] * compiles_quickly + [submission["time"]]
        for before, call in pairwise(trial.statuses(run)):
            was, now = before["body"], call["body"]
            has_got_on = now["gates_done"] > was["gates_done"] or now["members_done"] > was["members_done"]
            has_got_on |= _progress_of_smaller_caps(was) != _progress_of_smaller_caps(now)
            has_read_on = was["phase"] == now["phase"] == "reading" and now["phase_done"] > was["phase_done"]
            if was["state"] in ENDED:
                break
            if (
                has_got_on
                or has_read_on
                or now["state"] in ("queued", *ENDED)
                or "on request" in now["reason"]
            ):
                signs.append(call["time"])
        if (calls := trial.statuses(run)) and calls[-1]["body"]["state"] not in ENDED:
            signs.append(calls[-1]["time"])  # It was still waiting.
        asked = [call["time"] for call in trial.calls("status", run)]
        for since, sign in pairwise(signs):
            until = sign  # An owner who is busy with another call does not look, and so sees no standstill.
            if sign != submission["time"]:
                until = max((time for time in asked if since < time < sign), default=since)
            if (
                until - since > RESUMES_WITHIN_S
                and (waited_s := _unexcused_s(trial, since, until)) > RESUMES_WITHIN_S
            ):
                what = "to be confirmed" if until == submission["time"] else "for a sign of life"
                yield f"{trial.title(run)} waited {waited_s:.0f} s {what}, from {trial.when(since)}"


def _seen_with_nodes(trial: Trial, run: str, attempt: int) -> float:
    """When the leader first said that this attempt has nodes. A run in batches has no layout event."""
    calls = (call for call in trial.statuses(run) if call["body"]["attempt"] == attempt)
    return min((call["time"] for call in calls if call["body"]["nodes"]), default=math.inf)


def _seen_without_nodes(trial: Trial, run: str, attempt: int, since: float) -> float:
    """When the leader first said, to a call that began after `since`, that the run has no nodes.

    An event is dated before its commit, so a later status may still be from before that attempt began.
    """
    calls = (call for call in trial.statuses(run) if call["began"] > since and not call["body"]["nodes"])
    return min((call["time"] for call in calls if call["body"]["attempt"] >= attempt), default=math.inf)


@promise
def gentle_faults_cost_no_rollback(trial: Trial) -> Breaches:
    """A short pause of a node, a reboot, a drain, or any trouble of one coordinator."""
    rollbacks, orderly_ends = [], ("suspended", "member_started", "lost", "retired", "taken_back")
    for run, history in trial.histories_of_members():
        ended_attempt, attempt, isolated_at, laid_out_at = 0, 0, math.inf, {}
        for event in history:
            isolated_at = {"isolated": event["time"], "released": math.inf}.get(event["event"], isolated_at)
            attempt = max(event.get("attempt", 1), attempt) if event["event"] != "member_started" else attempt
            ended_attempt = attempt if event["event"] in orderly_ends else ended_attempt
            if event["event"] == "layout":
                laid_out_at[attempt] = event["time"]
            if event["event"] == "restart" and ended_attempt != attempt - 1:
                began = laid_out_at.get(attempt - 1, _seen_with_nodes(trial, run, attempt - 1))
                given_up_by = _seen_without_nodes(trial, run, attempt - 1, began)
                rollbacks.append((run, event, min(event["time"], isolated_at, given_up_by), given_up_by))
    for fault, following in pairwise([*trial.faults, {"began": math.inf}]):
        until = min(fault["time"] + 2, following["began"])
        if "gentle" in fault["traits"] and fault["is_alone"] and not trial.has_stalled_in(fault):
            trial.counts["faults that must cost no rollback"] += 1
            for run, event, lost_by, given_up_by in rollbacks:
                # A history has a restart only when the run goes on, which for one that is quarantined or
                # suspended may be during a later fault than the one that ended its attempt.
                if fault["began"] < lost_by and min(event["time"], given_up_by) < until:
                    yield f"{trial.title(run)} restarted for {event['reason']!r} {trial.when(event['time'])}"


@promise
def the_leader_stays_without_a_fault(trial: Trial) -> Breaches:
    """A gentle fault with no victim is only something that users or operators ask for."""
    led = [call for call in trial.answers("status") if not call["body"]["stale"]]
    for fault in trial.faults:
        is_calm = "gentle" in fault["traits"] and not fault["victims"] and fault["is_alone"]
        if is_calm and not trial.has_stalled_in(fault):
            trial.counts["spells with no fault"] += 1
            during = [call for call in led if fault["began"] < call["began"] and call["time"] < fault["time"]]
            if len(leaders := {call["server"] for call in during}) > 1:
                yield f"{sorted(leaders)} have led, with no fault, {trial.when(fault['time'])}"


@promise
def reasons_fit_the_faults(trial: Trial) -> Breaches:
    """While one fault strikes one worker, a pause blames no other machine, and no other kind of fault."""
    # For some words in a reason, a pattern for the names of the faults that justify them.
    silencing = "^(?!(slow|hung|full|failing) disk|.*rot|(kill|freeze) a worker$)"
    kinds = {"no answer from": silencing, "cut off from": silencing, "has not arrived": silencing}
    kinds |= {"the disk of": "disk|rot", "no node has anything to do": "$^"}
    for fault in (
        each
        for each in trial.faults
        if each["is_alone"] and len(each["victims"]) == 1 and not trial.has_stalled_in(each)
    ):
        for run, event in trial.events("paused") if fault["victims"][0][0] != "c" else ():
            if fault["began"] < event["time"] < fault["time"]:
                trial.counts["pauses held against their fault"] += 1
                for words in (words for words in kinds if words in event["reason"]):
                    if fault["victims"][0] not in event["reason"] or not re.search(
                        kinds[words], fault["fault"]
                    ):
                        yield f"{trial.title(run)} paused for {event['reason']!r} {trial.when(event['time'])}"


def _checkpoints_of_batches(history: list[Line], until: float) -> int:
    """A node saves all its batches at once, with an event for each."""
    begun = (event for event in history if event["event"] == "batch_begun" and event["time"] <= until)
    return len({(event["time"], event["node"]) for event in begun})


@promise
def the_last_status_fits_the_history(trial: Trial) -> Breaches:
    for run, history in trial.histories.items():
        if (calls := trial.statuses(run)) and (status := calls[-1]["body"])["state"] == "done":
            events = Counter(event["event"] for event in history if event["time"] <= calls[-1]["time"])
            results = trial.answers("result", run)
            truth = {"checkpoint_count": events["checkpoint"], "restart_count": events["restart"]}
            truth["checkpoint_count"] += _checkpoints_of_batches(history, until=calls[-1]["time"])
            truth["members_done"] = status["member_count"]
            if results and not status["member_count"]:
                truth["gates_done"] = results[-1]["body"]["gate_index"]
            for name in (name for name in truth if status[name] != truth[name]):
                yield f"{trial.title(run)}: its last status has {name} = {status[name]}, not {truth[name]}"
