"""The checker. Each function yields the breaches of one promise, from the record alone."""

import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from fnmatch import fnmatchcase
from itertools import pairwise

from tests.audit.record import Line
from tests.audit.trial import ENDED, Trial
from tests.audit.witness import state_digest

Breaches = Iterator[str]
CHECKS: list[Callable[[Trial], Breaches]] = []

UNSETTLED = 0, 429, 503, 507
# From docs/guarantees.md, for a grace period of 3 s.
RESUMES_WITHIN_S, IDLE_RUNNING_S, MISSED_WITHIN_S, DEFAULT_UNSAVED_S = 30, 15, 3.5, 300
SEEN_WITHIN_S = 1.0  # The witness sees a file that is there for so long.
HEARD_WITHIN_S = 5.0  # A follower may need so long to hear of a revocation, or to know that it cannot.
FAIR_REFUSALS = ("peek", 401), ("declare", 409), ("look", 404), ("look", 409), ("inspect", 404)
NOT_OF_THE_ANSWER = "timing", "origin", "timeline", "checkpoints", "restarts", "layout_epochs"
CURVES = (
    "layers",
    "gate_indices",
    "truncation_error",
    "observables",
    "correlations",
    "entropies",
    "amplitudes",
)


def promise(function: Callable[[Trial], Breaches]) -> Callable[[Trial], Breaches]:
    CHECKS.append(function)
    return function


def check(lines: list[Line], checks: list[Callable] = CHECKS) -> tuple[dict[str, list[str]], dict[str, int]]:
    trial = Trial(lines)
    found = {each.__name__: list(dict.fromkeys(each(trial))) for each in checks}
    trial.counts.update(f"fault: {each['fault']}" for each in trial.faults if not each.get("missed"))
    return {name: breaches for name, breaches in found.items() if breaches}, dict(
        sorted(trial.counts.items())
    )


def report(breaches: dict[str, list[str]], counts: dict[str, int]) -> None:
    for name, count in counts.items():
        print(f"{count:8,}  {name}")
    for name, own in breaches.items():
        print(f"BREACH {name}: {len(own)}")
        print("".join(f"    {text[:400]}\n" for text in own[:6]), end="")


# Checkpoints.


@promise
def manifests_are_whole(trial: Trial) -> Breaches:
    for run, event in trial.events("checkpoint"):
        trial.counts["checkpoints"] += 1
        name, shards = f"{trial.title(run)} at gate {event['gate_index']}", event["shards"]
        layouts = [each for each in trial.histories[run] if each["event"] == "layout"]
        site_count = next(each for each in layouts if each.get("member") == event.get("member"))["ranges"][
            -1
        ]["stop"]
        if sorted(site for shard in shards for site in shard["sites"]) != list(range(site_count)):
            yield f"{name}: a site is missing or named twice"
        if any(shard["gate_index"] != event["gate_index"] for shard in shards):
            yield f"{name}: gate indices are mixed"
        if any(len({copy["machine"] for copy in shard["copies"]}) < 2 for shard in shards):
            yield f"{name}: a shard is not on two machines"


@promise
def checkpoints_are_on_two_disks(trial: Trial) -> Breaches:
    """Both copies are whole before the manifest is committed, and stay for as long as it is the newest."""
    since, gone = defaultdict(lambda: math.inf), defaultdict(lambda: math.inf)
    for line in (line for line in trial.lines["copy"] if line["intact"]):
        place = line["machine"], line["file"]
        since[place] = min(since[place], line["since"])
    for line in reversed(trial.lines["copy gone"]):
        gone[line["machine"], line["file"]] = line["time"]
    for run, history in trial.histories_of_members():
        turns = ("checkpoint", "retired", "repaired", *ENDED, "member_done", "member_cancelled")
        for event, successor in pairwise(each for each in history if each["event"] in turns):
            saved_at, until = event["time"], successor["time"]
            harmed = {
                name
                for f in trial.faults_between(saved_at - 2, until)
                if "disk" in f["traits"]
                for name in f["victims"]
            }
            was_blind = any(
                line["began"] < saved_at + SEEN_WITHIN_S and saved_at < line["time"]
                for line in trial.lines["blind"]
            )
            for shard in () if trial.had_both_copies_destroyed(run) else event.get("shards", ()):
                for machine in {copy["machine"] for copy in shard["copies"]} - harmed:
                    place, name = (machine, shard["file"]), f"{shard['file'][:32]} on {machine}"
                    if since[place] < math.inf or (until - saved_at > SEEN_WITHIN_S and not was_blind):
                        trial.counts["copies of shards found on their disks"] += 1
                        if since[place] > saved_at + 0.02:
                            yield f"{name} was called saved, but was not there, {trial.when(saved_at)}"
                    if gone[place] < until:
                        yield f"{name} was removed while it was needed, {trial.when(gone[place])}"


@promise
def checkpoints_are_not_torn(trial: Trial) -> Breaches:
    """Each gate raises two clocks, so sites below one layer whose clocks add up have had all its gates."""
    for run, _, event, sites, _ in (each for each in trial.checkpoints if each.sites):
        trial.counts["checkpoints loaded whole"] += 1
        name, (indices, _, clocks, layers, lefts, rights) = (
            f"{trial.title(run)} at gate {event['gate_index']}",
            zip(*sites, strict=True),
        )
        if list(indices) != list(range(len(sites))):
            yield f"{name}: its shards lack a site or double one"
        if sum(clocks) != 2 * event["gate_index"] or max(layers) > event["layer"]:
            yield f"{name}: its sites are not all at that gate"
        if lefts[1:] != rights[:-1]:
            yield f"{name}: neighbours disagree on a bond"


@promise
def checkpoints_are_the_references(trial: Trial) -> Breaches:
    """A gate that was lost, doubled or out of order would give other bits."""
    right = {
        (line["job"], line["member"], line["gate_index"]): line["digest"]
        for line in trial.lines["reference checkpoint"]
    }
    seen: dict[tuple, str] = {}
    for run, job, event, sites, was_used in (each for each in trial.checkpoints if each.sites):
        state, digest = (
            (job, event.get("member"), event["gate_index"]),
            state_digest([site[1] for site in sites]),
        )
        trial.counts["checkpoints compared with `reference --until`"] += state in right
        trial.counts["checkpoints compared, from which a restart went on"] += state in right and was_used
        if digest != right.get(state, seen.setdefault(state, digest)):
            yield f"{trial.title(run)}: other bits at member and gate {state[1:]}"


@promise
def restarts_use_the_newest_checkpoint(trial: Trial) -> Breaches:
    for run, history in trial.histories_of_members():
        saved: list[int] = []
        for event in history if any(each["event"] == "layout" for each in history) else ():
            kind, index, newest = event["event"], event.get("gate_index"), saved[-1] if saved else 0
            if kind == "checkpoint":
                if saved and index <= newest:
                    yield f"{trial.title(run)}: a checkpoint at gate {index} follows one at {newest}"
                saved = [*saved[-1:], index]
            elif kind == "retired":
                saved = [each for each in saved if each != index]
            elif kind == "restart":
                trial.counts["restarts"] += 1
                if index != newest:
                    yield f"{trial.title(run)}: restarted from gate {index}, with {newest} saved"
            elif kind in ("member_done", "member_cancelled", "done"):
                saved = []


@promise
def no_restart_falls_back(trial: Trial) -> Breaches:
    """A run waits for files that are out of reach or missing, until the operator says that they are gone."""
    for run, event in trial.events("retired", "lost"):
        harms = [each for each in trial.faults if run in each.get("runs", ()) and each["began"] < event["time"]]
        was_only_missing = harms and all(each["how"] == "removed" for each in harms)
        was_written_off = any(
            call["state"] == "gone" and each["began"] < call["began"] < event["time"]
            for call in trial.calls("declare")
            for each in harms
        )
        if "out_of_reach_s" in event or (was_only_missing and not was_written_off):
            yield f"{trial.title(run)}: given up unasked {trial.when(event['time'])}: {event['reason']}"


@promise
def nothing_saved_is_lost(trial: Trial) -> Breaches:
    """The audit loses one disk at a time, and waits for the repair."""
    for run, event in trial.events("retired", "lost"):
        if trial.had_both_copies_destroyed(run):
            trial.counts["files computed again after both copies were destroyed"] += 1
        else:
            yield f"{trial.title(run)}: {event['reason']}, {trial.when(event['time'])}"


@promise
def status_calls_saved_only_what_is(trial: Trial) -> Breaches:
    for run, history in trial.histories.items():
        named = {None} | {event["gate_index"] for event in history if event["event"] == "checkpoint"}
        may_go_back = any(event["event"] in ("retired", "lost", "extended") for event in history)
        calls = trial.statuses(run)
        for call in calls:
            if call["body"]["saved_gate_index"] not in named:
                yield f"{trial.title(run)}: no manifest names gate {call['body']['saved_gate_index']}"
        for was, now in pairwise(call["body"] for call in calls if call["body"]["state"] not in ENDED):
            is_same_member = was["max_bond"] == now["max_bond"] and not now["ladder"]
            for name in ("saved_gate_index", "point_count") * is_same_member + ("members_done",):
                if (now[name] or 0) < (was[name] or 0) and not may_go_back:
                    yield f"{trial.title(run)}: {name} went back from {was[name]} to {now[name]}"


@promise
def unsaved_work_is_bounded(trial: Trial) -> Breaches:
    """By the leader's count, and by the time for which its owner saw gates go by with no checkpoint."""
    for run, submission in trial.submissions.items():
        bound_s, seen_s = submission["tuning"].get("max_unsaved_s", DEFAULT_UNSAVED_S), 0.0
        for before, call in pairwise(trial.statuses(run)):
            was, now = before["body"], call["body"]
            if any(
                was[name] != now[name]
                for name in ("checkpoint_count", "members_done", "restart_count", "max_bond")
            ):
                seen_s = 0.0
            elif was["gates_done"] < now["gates_done"] and was["state"] == now["state"] == "running":
                seen_s += min(call["began"] - before["time"], 1.0)
            if bound_s == DEFAULT_UNSAVED_S:
                name = "seconds at most of unsaved work, with the default bound"
                trial.counts[name] = max(trial.counts[name], math.ceil(max(seen_s, now["unsaved_s"])))
            is_beyond = now["unsaved_s"] > bound_s or seen_s > bound_s + 3
            if (
                is_beyond
                and now["state"] == "running"
                and not any("is not saved" in each for each in now["warnings"])
            ):
                yield f"{trial.title(run)}: over {bound_s} s of work was not saved, and status did not warn"


# Layouts, batches and histories.


@promise
def each_site_has_one_owner(trial: Trial) -> Breaches:
    for run, history in trial.histories_of_members():
        layouts = [event for event in history if event["event"] == "layout"]
        for event in layouts:
            trial.counts["layouts"] += 1
            owned = [site for each in event["ranges"] for site in range(each["start"], each["stop"])]
            if owned != list(range(layouts[0]["ranges"][-1]["stop"])):
                yield f"{trial.title(run)}: a site has no owner, or two, in epoch {event['epoch']}"
        trial.counts["layouts that moved cuts within an attempt"] += sum(
            a["attempt"] == b["attempt"] for a, b in pairwise(layouts)
        )
        if any(a["epoch"] >= b["epoch"] for a, b in pairwise(layouts)):
            yield f"{trial.title(run)}: an epoch was used twice"


@promise
def each_batch_is_saved_once(trial: Trial) -> Breaches:
    for run, history in trial.histories.items():
        saved = set[int]()
        for event in history:
            members = set(range(event.get("first", 0), event.get("stop", 0)))
            if event["event"] == "batch":
                trial.counts["batches"] += 1
                if members & saved or len({copy["machine"] for copy in event["copies"]}) < 2:
                    yield f"{trial.title(run)}: batch {event['first']} was saved twice, or on one machine"
                saved |= members
            elif event["event"] == "lost":
                saved -= members


@promise
def history_only_grows(trial: Trial) -> Breaches:
    for run in trial.histories:
        reads, history = trial.answers("history", run), trial.longest_history(run)
        if any(call["body"] != history[: len(call["body"])] for call in reads):
            yield f"{trial.title(run)}: two readers saw different histories"
        if any(a["time"] < b["began"] and len(b["body"]) < len(a["body"]) for a, b in pairwise(reads)):
            yield f"{trial.title(run)}: its history shrank"
    for run, history in trial.histories_of_members():
        if (attempts := [event["attempt"] for event in history if "attempt" in event]) != sorted(attempts):
            yield f"{trial.title(run)}: an old attempt changed something after a newer one began"


# Answers.


def differences(got: object, right: object, path: str = "") -> list[str]:
    """Floats are compared by their shortest text, which is to the bit."""
    if (
        isinstance(got, dict)
        and isinstance(right, dict)
        and got.keys() | {"timing"} == right.keys() | {"timing"}
    ):
        return [
            each
            for name in got
            if name not in NOT_OF_THE_ANSWER
            for each in differences(got[name], right[name], f"{path}.{name}")
        ]
    if (
        isinstance(got, list)
        and isinstance(right, list)
        and len(got) == len(right)
        and got
        and isinstance(got[0], dict)
    ):
        return [
            each
            for at, pair in enumerate(zip(got, right, strict=True))
            for each in differences(*pair, f"{path}[{at}]")
        ]
    return [] if json.dumps(got) == json.dumps(right) else [path]


def _distinct_answers(trial: Trial, op: str) -> Iterator[tuple[Line, Line]]:
    """With the reference's result. Those of another arithmetic are left to the check for that."""
    for call in {(call["run"], id(call["body"])): call for call in trial.answers(op)}.values():
        if call.get("job") in trial.references:
            right = trial.references[call["job"]]["result"]
            if call["body"]["arithmetic"] in (right["arithmetic"], ""):
                yield call, right


@promise
def results_are_the_references(trial: Trial) -> Breaches:
    compared = set()
    for call, right in _distinct_answers(trial, "result"):
        if (call["run"], call["job"]) not in compared:
            compared.add((call["run"], call["job"]))
            trial.counts.update(["results compared", f"results compared: {call['job']}"])
            trial.counts["results compared, of jobs that had restarted"] += (
                call["body"]["counts"]["restarts"] > 0
            )
        if wrong := differences(call["body"], right):
            yield f"{call['run']} ({call['job']}): differs from the reference in {', '.join(wrong[:8])}"
    for line in trial.lines["state"]:
        trial.counts["saved states compared"] += 1
        if line["digest"] != trial.references.get(line["job"], {}).get("state", line["digest"]):
            yield f"{line['run']} ({line['job']}): its saved state is not the reference's"


@promise
def runs_use_the_clusters_arithmetic(trial: Trial) -> Breaches:
    """Only then can a result equal the reference, and outlive the machine on which it began."""
    usual = {None, *(line["result"]["arithmetic"] for line in trial.references.values())}
    for call in trial.answers("status"):
        if call["body"]["arithmetic"] not in usual:
            yield f"{trial.title(call['run'])} was bound to the arithmetic of a lone, unlike machine"


def _is_beginning(got: object, whole: object) -> bool:
    if isinstance(got, dict):
        return all(_is_beginning(each, whole[name]) for name, each in got.items())
    return json.dumps(got) == json.dumps(whole[: len(got)])


@promise
def partial_results_are_beginnings(trial: Trial) -> Breaches:
    """Of the reference's series, members or shots. A mean of the first shots is that of a smaller job."""

    def wrong_in(got: Line, right: Line, job: str) -> list[str]:
        if right["members"]:
            whole = [
                (a, b)
                for a, b in zip(got["members"], right["members"], strict=False)
                if a["trajectory_count"] == b["trajectory_count"]
            ]
            wrong = [name for pair in whole for name in differences(*pair)]
            last = len(got["members"]) - 1
            return wrong + (
                wrong_in(got["members"][last], right["members"][last], "") if len(whole) <= last else []
            )
        if right["trajectory_count"] > 1:
            if smaller := trial.references.get(f"{job} {got['trajectory_count']}"):
                trial.counts["partial means compared with a smaller job"] += 1
                return differences(got | {"settings": 0}, smaller["result"] | {"settings": 0})
            return [
                name for name in ("samples", "classical_bits") if not _is_beginning(got[name], right[name])
            ]
        wrong, rungs = [], {each["settings"]["max_bond"]: each for each in [right, *right["ladder"]]}
        for each in [got, *got["ladder"]]:
            if each["series"] and (whole := rungs.get(each["settings"]["max_bond"])):
                wrong += [
                    name for name in CURVES if not _is_beginning(each["series"][name], whole["series"][name])
                ]
        return wrong

    for call, right in _distinct_answers(trial, "partial"):
        trial.counts["partial results compared"] += 1
        if wrong := wrong_in(call["body"], right, call["job"]):
            yield f"{call['run']} ({call['job']}): a partial result is wrong in {', '.join(wrong[:8])}"


# The queue.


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
    """They are never failed, cancelled only on request, and stay as they were said to have ended."""
    listed = {each["run"] for line in trial.lines["inventory"] for each in line["runs"]}
    for run, history in trial.histories.items():
        trial.counts["confirmed runs"] += 1
        name, calls = trial.title(run), trial.statuses(run)
        last = calls[-1]["body"] if calls else {"state": "never seen", "reason": ""}
        if last["state"] not in ("done", "cancelled"):
            yield f"{name} is {last['state']}: {last['reason']}"
        for event in (event for event in history if event["event"] == "failed"):
            if trial.had_both_copies_destroyed(run) and "submit it again" in event["reason"]:
                trial.counts["runs submitted again after both copies of their circuit were destroyed"] += 1
            else:
                yield f"{name} failed {trial.when(event['time'])}: {event['reason']}"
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


def _is_fair_answer(trial: Trial, call: Line) -> bool:
    op, run, code = call["op"], call.get("run"), call["code"]
    if run in trial.submissions and call["who"] not in (trial.submissions[run]["who"], "operator"):
        return code == 403 or (
            code == 404 and any(each["began"] < call["time"] for each in trial.own_calls("delete", run))
        )
    if op == "submit" and code in (409, 422) and call["job"] == "one cap, then three":
        return "error bars" in str(call["body"])  # A plain run lacks the readings for them.
    if op == "submit":
        return (
            code in (409, 422) and "same key" in str(call["body"])
            if call["intent"] == "other"
            else code == 200
        )
    if code == 404 and op == "revoke":
        return any(
            each["user"] == call["user"] and each["time"] < call["time"] for each in trial.calls("revoke")
        )
    if code == 404 and run:
        return any(
            each["began"] < call["time"] and each is not call for each in trial.own_calls("delete", run)
        )
    if code == 409 and op in ("cancel", "suspend", "resume", "prioritise"):
        return any(
            event["event"] in ENDED and event["time"] <= call["time"] for event in trial.histories[run]
        )
    if code == 409 and op in ("result", "delete", "partial") and trial.had_both_copies_destroyed(run):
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
        call["user"]: call["time"] for call in reversed(trial.calls("revoke")) if call["code"] in (200, 404)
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
def a_repeat_is_not_compiled_again(trial: Trial) -> Breaches:
    for line in (line for line in trial.lines["submitted again"] if line["was_compiled"]):
        yield f"{trial.title(line['run'])}: a new leader needed its compiler to confirm it again"


# Pauses, and what status says.


def _progress(status: Line) -> tuple:
    names = "gates_done", "phase", "phase_done", "members_done", "max_bond", "attempt"
    return *(status[name] for name in names), _progress_of_smaller_caps(status)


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


@promise
def followers_do_not_invent_pauses(trial: Trial) -> Breaches:
    """A stale status may be out of date. It may not tell of a pause that the run's history never had."""
    for run, history in trial.histories.items():
        for before, call, after in zip(*(trial.answers("status", run)[k:] for k in range(3)), strict=False):
            was, told, now = (each["body"] for each in (before, call, after))
            trial.counts["stale statuses"] += told["stale"]
            is_running = was["state"] == now["state"] == "running" and was["gates_done"] < now["gates_done"]
            never_paused = all(event["event"] != "paused" for event in history)
            if (
                told["stale"]
                and told["state"] == "paused"
                and is_running
                and never_paused
                and not (was["stale"] or now["stale"])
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


@promise
def gentle_faults_cost_no_rollback(trial: Trial) -> Breaches:
    """A short pause of a node, a reboot, a drain, or any trouble of one coordinator."""
    rollbacks, orderly_ends = [], ("suspended", "member_started", "lost", "retired")
    for run, history in trial.histories_of_members():
        ended_attempt, attempt, isolated_at = 0, 0, math.inf
        for event in history:
            isolated_at = {"isolated": event["time"], "released": math.inf}.get(event["event"], isolated_at)
            attempt = max(event.get("attempt", 1), attempt) if event["event"] != "member_started" else attempt
            ended_attempt = attempt if event["event"] in orderly_ends else ended_attempt
            if event["event"] == "restart" and ended_attempt != attempt - 1:
                rollbacks.append((run, event, isolated_at))
    for fault, following in pairwise([*trial.faults, {"began": math.inf}]):
        until = min(fault["time"] + 2, following["began"])
        if "gentle" in fault["traits"] and fault["is_alone"] and not trial.has_stalled_in(fault):
            trial.counts["faults that must cost no rollback"] += 1
            for run, event, isolated_at in rollbacks:
                # A run that an earlier fault has quarantined may only now get a node for its restart.
                if fault["began"] < min(event["time"], isolated_at) and event["time"] < until:
                    yield f"{trial.title(run)} restarted for {event['reason']!r} {trial.when(event['time'])}"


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


@promise
def the_last_status_fits_the_history(trial: Trial) -> Breaches:
    for run, history in trial.histories.items():
        if (calls := trial.statuses(run)) and (status := calls[-1]["body"])["state"] == "done":
            events = Counter(event["event"] for event in history if event["time"] <= calls[-1]["time"])
            results = trial.answers("result", run)
            truth = {"checkpoint_count": events["checkpoint"], "restart_count": events["restart"]}
            truth["members_done"] = status["member_count"]
            if results and not status["member_count"]:
                truth["gates_done"] = results[-1]["body"]["gate_index"]
            for name in (name for name in truth if status[name] != truth[name]):
                yield f"{trial.title(run)}: its last status has {name} = {status[name]}, not {truth[name]}"


# The disks in the end, and the processes.


def _job_of(file: str) -> str:
    return file.split("/")[0].split("_")[0]


def dead_files(disks: dict[str, dict[str, bool]], runs: list[Line]) -> Breaches:
    """Once all runs have ended: files of deleted runs, working copies, uploads and old checkpoints."""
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
            is_of_no_run = file == "lock" or fnmatchcase(file, "identity/*/*.mark")
            if (job not in states or "work/" in file or "/begun-" in file or is_spare) and not is_of_no_run:
                yield f"{file[:40]} stays on {machine}"


@promise
def what_is_dead_leaves_the_disks(trial: Trial) -> Breaches:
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
            for file in (file for file in files if _job_of(file) in done and not file.endswith(".part")):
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


def is_alarming(text: str) -> bool:
    """Of a line in a log."""
    return '"level": "info"' not in text


@promise
def no_process_crashes(trial: Trial) -> Breaches:
    """The audit kills with SIGKILL alone."""
    for line in trial.lines["log"]:
        for text in line["lines"]:
            if "Traceback" in text or re.search(r"ended with code (?!-9)", text):
                entry = json.loads(text) if text.endswith("}") else {"message": text, "time": 0}
                yield f"{line['machine']} {trial.when(entry['time'])}: {entry['message'][-250:]!r}"


@promise
def the_cluster_recovers_by_itself(trial: Trial) -> Breaches:
    yield from (f"{line['what']} ({trial.when(line['time'])})" for line in trial.lines["trouble"])
