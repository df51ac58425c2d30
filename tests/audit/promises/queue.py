"""Submissions, cancellations, deletions, refusals and tokens."""

import math
from collections import defaultdict
from itertools import pairwise

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import ENDED, Trial

UNSETTLED = 0, 429, 503, 507
HEARD_WITHIN_S = 5.0  # A follower may need so long to hear of a revocation, or to know that it cannot.
FAIR_REFUSALS = ("peek", 401), ("declare", 409), ("look", 404), ("look", 409), ("inspect", 404)


@promise
def a_key_is_one_run(trial: Trial) -> Breaches:
    """Each submission has a name of its own. A key is used again only after its run has been deleted."""
    runs_of, names_of = defaultdict(set), defaultdict(set)
    for call in trial.answers("submit"):
        trial.counts["submissions sent again"] += call["intent"] == "same"
        runs_of[call["name"]].add(call["body"]["run"])
        names_of[call["body"]["run"]].add(call["name"])
    for each in (each for call in trial.answers("runs") for each in call["body"]):
        runs_of[each["name"]].add(each["run"])
    yield from (
        f"the submission {name} made the runs {sorted(runs)}"
        for name, runs in runs_of.items()
        if len(runs) > 1
    )
    yield from (
        f"{run} was given to the submissions {sorted(names)}"
        for run, names in names_of.items()
        if len(names) > 1
    )


@promise
def confirmed_runs_end_as_asked(trial: Trial) -> Breaches:
    """They are never failed or set aside, cancelled only on request, and stay as they were said to end."""
    listed = {each["run"] for line in trial.lines["inventory"] for each in line["runs"]}
    for run, history in trial.histories.items():
        trial.counts["confirmed runs"] += 1
        name, calls = trial.title(run), trial.statuses(run)
        last = calls[-1]["body"] if calls else {"state": "never seen", "reason": ""}
        if last["state"] not in ("done", "cancelled"):
            yield f"{name} is {last['state']}: {last['reason']}"
        for event in (event for event in history if event["event"] == "failed"):
            if trial.was_written_off(run, event["time"]) and "submit it again" in event["reason"]:
                trial.counts["runs submitted again after both copies of their circuit were destroyed"] += 1
            else:
                yield f"{name} failed {trial.when(event['time'])}: {event['reason']}"
        verdicts = [event["reason"] for event in history if event["event"] == "set_aside"]
        if verdicts := verdicts or [why for call in calls if (why := call["body"].get("set_aside"))]:
            yield f"{name} was set aside: {verdicts[0]}"
        if last["state"] == "cancelled" and not trial.own_calls("cancel", run):
            yield f"{name} was cancelled, and nobody had asked for that"
        if trial.lines["inventory"] and run not in listed and not trial.own_calls("delete", run):
            yield f"{name} has vanished"
        told = [(call["time"], "cancelled") for call in trial.answers("cancel", run)]
        trial.counts["confirmed cancellations"] += bool(told)
        if not any(event["event"] in ("lost", "retired", "extended") for event in history):
            told += [(call["time"], "done") for call in calls if call["body"]["state"] == "done"]
        for since, end in sorted(told)[:1]:
            if later := [call for call in calls if call["began"] > since and call["body"]["state"] != end]:
                yield f"{name} was {end}, and no longer {trial.when(later[0]['time'])}"


@promise
def a_deletion_holds(trial: Trial) -> Breaches:
    for call in trial.answers("delete"):
        trial.counts["confirmed deletions"] += 1
        lists = (each for each in trial.answers("runs") if each["began"] > call["time"])
        is_listed = any(summary["run"] == call["run"] for each in lists for summary in each["body"])
        if is_listed or any(each["began"] > call["time"] for each in trial.statuses(call["run"])):
            yield f"{trial.title(call['run'])} was deleted, and came back"


@promise
def a_suspension_holds(trial: Trial) -> Breaches:
    """Once a suspended run has left its nodes, it gets none until it is resumed."""
    for call in trial.answers("suspend"):
        trial.counts["confirmed suspensions"] += 1
        run = call["run"]
        until = min(
            (each["began"] for each in trial.calls("resume", run) if each["began"] > call["time"]),
            default=math.inf,
        )
        statuses = [
            each["body"]
            for each in trial.statuses(run)
            if call["time"] < each["began"] and each["time"] < until
        ]
        if any(not was["nodes"] and now["nodes"] for was, now in pairwise(statuses)):
            yield f"{trial.title(run)} got nodes while it was suspended, {trial.when(call['time'])}"


def _has_lost_its_source(trial: Trial, submit: Line) -> bool:
    """Whether a fault has taken every copy of a file of the first run, since its state was last fetched."""
    source = submit["kept_by"]
    fetches = (call for call in trial.answers("save state", source) if call["time"] < submit["time"])
    faults = trial.faults_between(max((call["began"] for call in fetches), default=0), submit["time"])
    return any(source in (*fault.get("runs", ()), *fault.get("hidden", ())) for fault in faults)


def _is_a_plain_run_under_way(trial: Trial, extension: Line) -> bool:
    run = next(run for run, first in trial.submissions.items() if first["name"] == extension["name"])
    earlier = (call["body"] for call in trial.statuses(run) if call["time"] < extension["began"])
    return "member" not in trial.histories[run][0] and all(each["state"] != "done" for each in earlier)


def _has_an_unconfirmed_heir(trial: Trial, call: Line) -> bool:
    """Whether a job had been sent, and not yet confirmed, that takes the state of this call's run."""
    first_of = {first["name"]: first for first in trial.submissions.values()}
    run = call.get("run") or first_of[call["name"]]["body"]["run"]
    tries = (each for each in trial.calls("submit") if each.get("kept_by") == run)
    return any(
        each["began"] < call["time"] and call["began"] < first_of.get(each["name"], each)["time"]
        for each in tries
    )


def _is_fair_answer(trial: Trial, call: Line) -> bool:
    op, run, code = call["op"], call.get("run"), call["code"]
    if run in trial.submissions and call["who"] not in (trial.submissions[run]["who"], "operator"):
        return code == 403 or (
            code == 404 and any(each["began"] < call["time"] for each in trial.own_calls("delete", run))
        )
    if op in ("aside", "late try"):  # The checks of stores and of late tries judge these.
        return code != 500
    if op == "submit nonsense":
        return code == 422
    if op == "submit" and code in (404, 409, 422) and call.get("kept_by"):
        own = (name for name, first in trial.submissions.items() if first["name"] == call["name"])
        if _has_lost_its_source(trial, call) or any(
            trial.was_ever_written_off(each, call["time"]) for each in own
        ):
            return True  # Faults have taken every copy, and a kept state cannot be sent again.
    if code == 409 and op in ("delete", "submit") and "is being copied" in str(call["body"]):
        return _has_an_unconfirmed_heir(trial, call)
    if op == "submit" and call["intent"] == "extend" and "only once it is done" in str(call["body"]):
        return code in (409, 422) and _is_a_plain_run_under_way(trial, call)
    if op == "submit":
        return (
            code in (409, 422) and "same key" in str(call["body"])
            if call["intent"] == "other"
            else code == 200
        )
    if code == 409 and op == "revoke":  # It is done, but the leader misses a coordinator, and says so.
        faults = trial.faults_between(call["began"] - HEARD_WITHIN_S, call["time"])
        return "has revoked it" in str(call["body"]) and bool(faults)
    if code == 404 and op == "revoke":
        return any(
            each["user"] == call["user"] and each["time"] < call["time"] for each in trial.calls("revoke")
        )
    if code == 404 and run:
        return any(
            each["began"] < call["time"] and each is not call for each in trial.own_calls("delete", run)
        )
    if code == 409 and op in ("cancel", "cancel extension", "suspend", "resume", "prioritise", "accept"):
        return any(
            event["event"] in ENDED and event["time"] <= call["time"] for event in trial.histories[run]
        )
    if (
        code == 409
        and op in ("result", "delete", "partial")
        and trial.was_ever_written_off(run, call["time"])
    ):
        return True
    if code == 409 and op == "partial":
        return "no result yet" in str(call["body"])
    return code < 300 or (op, code) in FAIR_REFUSALS


@promise
def no_wrong_refusal(trial: Trial) -> Breaches:
    """A sound call is carried out, or can be repeated. Strangers and misused keys are refused."""
    for call in trial.lines["call"]:
        trial.counts["calls"] += 1
        if call["op"] in ("submit", "cancel", "delete", "revoke") and call["code"] == 0:
            trial.counts[f"calls to {call['op']} that got no answer"] += 1
        if call["code"] not in UNSETTLED and not _is_fair_answer(trial, call):
            about = (
                f"{call['op']} {call.get('run') or call.get('job') or call.get('url', '')} by {call['who']}"
            )
            yield f"{about} got {call['code']} {trial.when(call['time'])}: {str(call['body'])[:200]}"


@promise
def a_revocation_holds(trial: Trial) -> Breaches:
    revoked = {
        call["user"]: call["time"]
        for call in reversed(trial.calls("revoke"))
        if call["code"] in (200, 404, 409)
    }
    trial.counts["revocations"] += len(revoked)
    for call in (call for call in trial.answers("peek") if call["who"] in revoked):
        is_from_leader = any(machine["copy_count"] is not None for machine in call["body"])
        if call["began"] > revoked[call["who"]] + HEARD_WITHIN_S * (not is_from_leader):
            yield f"{call['server']} honoured the revoked token of {call['who']} {trial.when(call['time'])}"
    for call in trial.answers("tokens"):
        yield from (
            f"the token of {each['user']} came back"
            for each in call["body"]
            if revoked.get(each["user"], math.inf) < call["began"]
        )


@promise
def a_late_try_undoes_nothing(trial: Trial) -> Breaches:
    """Each was sent with an earlier ticket than a call about the same thing that had been confirmed."""
    for call in trial.calls("late try"):
        trial.counts["late tries"] += 1
        if 200 <= call["code"] < 300:
            yield f"a late try to {call['deed']} was carried out {trial.when(call['time'])}"
    for line in (line for line in trial.lines["after late tries"] if line["undone"]):
        yield f"late tries undid {line['undone']} {trial.when(line['time'])}"


@promise
def each_run_draws_its_own_seed(trial: Trial) -> Breaches:
    """Of runs that were submitted with none."""
    seeds_of, runs_of = defaultdict(set), defaultdict(set)
    for line in trial.lines["drawn seed"]:
        seeds_of[line["run"]].add(line["seed"])
        runs_of[line["seed"]].add(line["run"])
    trial.counts["runs that drew a seed"] += len(seeds_of)
    yield from (f"{run} has had the seeds {sorted(own)}" for run, own in seeds_of.items() if len(own) > 1)
    yield from (f"{sorted(runs)} drew the same seed" for runs in runs_of.values() if len(runs) > 1)


@promise
def a_repeat_is_not_compiled_again(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["submitted again"] if line["was_compiled"]):
        yield f"{trial.title(line['run'])}: a new leader needed its compiler to confirm it again"
