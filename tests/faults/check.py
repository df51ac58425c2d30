"""Holds a record against the promises of docs/guarantees.md. It imports nothing of the cluster's code.

    python -m tests.faults.check RECORD_FOLDER [--skew SECONDS]

Each check yields its breaches. Only a fault that the record owns up to excuses a missing or damaged file.
"""

import argparse
import math
import random
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from pathlib import Path

from tests.faults import record
from tests.faults.caller import NO_ANSWER, UNSETTLED
from tests.faults.jobs import Job, digest_until, reference, state_digest
from tests.faults.record import Line
from tests.faults.witness import by_rack, short_of_copies

SEEN_WITHIN_S = 1.0  # A witness that is not blind sees a file that is there for this long.
NOTICED_WITHIN_S = 60.0  # Damage may go unnoticed until the next scrub.
BACK_WITHIN_S = 30.0  # After a fault has ended, a machine may take this long to start and list its files.
LONG_CUT, REVOKED = "long cut between the leader and the nodes", "revoke a machine"  # Kinds of fault.
STARVED, SLOW_DISK, WORKERS_CUT = "a starved machine", "a slow disk", "workers cut off from each other"
WARNINGS = {STARVED: "{} is starved of CPU time", SLOW_DISK: "the disk of {} is slow"}  # Of the victim.
# Words of the reasons that blame somebody, and the faults aimed at a worker that each may follow from.
SILENCING = {"kill a node", "kill a machine", "pause a node", "pause a machine", "reboot a machine", STARVED}
SILENCING |= {"cut off a machine", "one-way cut at a machine", "empty disk", "old disk", "corrupt disk"}
CRASHING = {"kill a node", "kill a machine", "reboot a machine", "empty disk", "old disk", "corrupt disk"}
BLAMES = {
    "no answer from": SILENCING,
    "was restarted": CRASHING | {"a node short of memory"},
    "was revoked": {REVOKED},
    "is cut off from": SILENCING | {WORKERS_CUT},
    "has not arrived": SILENCING | {WORKERS_CUT},
    "the disk of": {SLOW_DISK, "full disk", STARVED},
    "no node has anything to do": set(),
}
TOLD_AFTER_S = 2.5  # A reason that shows sooner after a fault began belongs to the fault before.
ENDED = ("done", "cancelled", "failed")
LISTED_WITHIN_S = 3.0  # Once every machine answers again, the leader soon knows their files.
UNSAVED_SLACK_S = 3.0  # A client cannot see a short pause, in which no work adds up.
FIRST_CAP = 16  # Of a run with a tolerance.
NOT_OF_THE_ANSWER = ("settings", "timing", "counts")  # Every other field of a result must be the reference's.
KERNEL_COUNTS = ("block_gates", "single_precision_gates", "warm_gates")  # And so must these counts.

# The ways of computing that only some circuits take, and how a result shows that it took them.
ROUTES: dict[str, Callable[[Line], bool]] = {
    "by blocks": lambda result: result["counts"]["block_gates"] > 0,
    "in turned frames": lambda result: result["counts"]["block_gates"] > 0 and bool(result["final_axes"]),
    "in single precision": lambda result: result["counts"]["single_precision_gates"] > 0,
    "read in stretches": lambda result: result["readout_mismatch"] > 0,
    "up a ladder": lambda result: bool(result["rungs"]),
}


class Trial:
    """A record, sorted by run. `skew_s` bounds how far the clocks of its writers and the cluster differ."""

    def __init__(self, lines: list[Line], skew_s: float = 0.0) -> None:
        self.skew_s = skew_s
        self.lines: defaultdict[str, list[Line]] = defaultdict(list)
        self.answers: defaultdict[tuple[str, str], list[Line]] = defaultdict(list)  # By operation and run.
        self.counts: Counter[str] = Counter()
        read_before: dict[tuple[str, str], list[Line]] = {}
        for line in lines:
            self.lines[line["kind"]].append(line)
            if line["kind"] == "call" and 200 <= line["code"] < 300:
                body = line["body"]
                if line["op"] == "history":
                    reader = line["who"], line["run"]
                    body = read_before[reader] = read_before.get(reader, [])[: body["same"]] + body["new"]
                self.answers[line["op"], line.get("run", "")].append(line | {"body": body})
        self.submissions = {call["body"]["run"]: call for call in reversed(self.answers["submit", ""])}
        self.jobs = {run: Job(*call["job"]) for run, call in self.submissions.items()}
        self.histories = {
            run: max((call["body"] for call in self.answers["history", run]), key=len, default=[])
            for run in self.jobs
        }
        self.saved_files = self.lines["saved"][-1]["files"] if self.lines["saved"] else {}
        self.deleted = {c["run"]: c["began"] for c in reversed(self.lines["call"]) if c["op"] == "delete"}

    def events(self, *kinds: str) -> Iterator[tuple[str, Line]]:
        for run, history in self.histories.items():
            yield from ((run, event) for event in history if event["event"] in kinds)

    def job_at(self, run: str, event: Line) -> Job:
        """The run with one cap whose states this run must have had at that event."""
        job, history = self.jobs[run], self.histories[run]
        if not job.tolerance:
            return job
        caps = [each["max_bond"] for each in history[: history.index(event)] if each["event"] == "rung"]
        return job._replace(max_bond=caps[-1] if caps else FIRST_CAP, tolerance=None)

    def checkpoint_of(self, run: str, event: Line) -> Line:
        """For a rung, the checkpoint that it took over, if any. Otherwise the event itself."""
        if event["event"] != "rung":
            return event
        earlier = reversed(self.histories[run][: self.histories[run].index(event)])
        checkpoints = (each for each in earlier if each["event"] == "checkpoint")
        return next((each for each in checkpoints if each["gate_index"] == event["gate_index"]), event)

    def short_of_two_copies(self, disks: Iterable[list[str]]) -> list[str]:
        """Among the runs that have a result, and are kept to the end."""
        point_counts = {
            run: len((call["body"]["series"] or {"layers": [0]})["layers"])
            for run in self.jobs.keys() - self.deleted.keys()
            for call in self.answers["result", run]
        }
        return short_of_copies(point_counts, self.saved_files, disks, 2)

    def statuses(self, run: str) -> list[Line]:
        return [call for call in self.answers["status", run] if not call["body"]["stale"]]

    def damaged(self, since: float, until: float) -> set[str]:
        """The machines whose disks a fault may have robbed in this time."""
        return {
            machine
            for fault in self.lines["fault"]
            if fault["began"] - self.skew_s <= until and since <= fault["time"] + NOTICED_WITHIN_S
            for machine in fault["damages"]
        }

    def blind(self, machine: str, since: float, until: float) -> bool:
        spells = [line for line in self.lines["blind"] if line["machine"] == machine]
        return not spells or any(line["began"] <= until and since <= line["time"] for line in spells)


def manifests_are_whole(trial: Trial) -> Iterator[str]:
    for run, event in trial.events("checkpoint"):
        name, shards = f"{run} at gate {event['gate_index']}", event["shards"]
        trial.counts["checkpoints"] += 1
        if sorted(site for shard in shards for site in shard["sites"]) != list(range(trial.jobs[run].qubits)):
            yield f"{name}: a site is missing or appears twice"
        if any(shard["gate_index"] != event["gate_index"] for shard in shards):
            yield f"{name}: gate indices are mixed"
        if any(len({copy["machine"] for copy in shard["copies"]}) < 2 for shard in shards):
            yield f"{name}: a shard is not on two machines"


def saved_files_exist(trial: Trial) -> Iterator[str]:
    """Both copies are there when the manifest is committed, and stay until a newer one is."""
    first_seen = {(line["machine"], line["file"]): line["time"] for line in reversed(trial.lines["shard"])}
    gone = {(line["machine"], line["file"]): line["time"] for line in reversed(trial.lines["shard gone"])}
    for run, history in trial.histories.items():
        turns = [event for event in history if event["event"] in ("checkpoint", "retired", "rung", *ENDED)]
        for event, successor in pairwise(turns):
            due, needed_until = event["time"] + SEEN_WITHIN_S + trial.skew_s, successor["time"] - trial.skew_s
            checkpoint = trial.checkpoint_of(run, event)
            excused = trial.damaged(checkpoint["time"], successor["time"])
            for shard in checkpoint.get("shards", ()):
                for machine in {copy["machine"] for copy in shard["copies"]} - excused:
                    place = machine, shard["file"]
                    if gone.get(place, math.inf) < needed_until:
                        yield f"{run}: {shard['file']} left {machine} while its checkpoint was the newest"
                    was_watched = not trial.blind(machine, checkpoint["time"] - trial.skew_s, due)
                    if due < needed_until and was_watched:
                        trial.counts["copies found in time"] += 1
                        if first_seen.get(place, math.inf) > due:
                            yield f"{run}: {shard['file']} was called saved, but was not on {machine}"


def saved_tensors_are_the_references(trial: Trial) -> Iterator[str]:
    """Exactly once and in order, judged by the tensors."""
    sightings = defaultdict(list)
    for line in trial.lines["shard"]:
        sightings[line["file"]].append(line)
        if line["sites"] is None and line["machine"] not in trial.damaged(line["time"], line["time"]):
            yield f"{line['file']} appeared damaged on {line['machine']}"
    for run, event in trial.events("checkpoint"):
        right, loaded = reference(trial.job_at(run, event)).sites.get(event["gate_index"]), set()
        if right is None:
            yield f"{run}: no layer begins at gate {event['gate_index']}"
            continue
        for shard in event["shards"]:
            for line in (line for line in sightings[shard["file"]] if line["sites"] is not None):
                loaded.update(shard["sites"])
                if line["sites"] != {str(site): right[site] for site in shard["sites"]}:
                    yield f"{run}: {line['file']} is not the reference's state at gate {event['gate_index']}"
        trial.counts["checkpoints loaded whole"] += len(loaded) == len(right)


def restarts_use_the_newest_manifest(trial: Trial) -> Iterator[str]:
    for run, history in trial.histories.items():
        saved: list[Line] = []
        shared: list[Line] = []  # A ladder keeps the newest that no cap has touched, however old.
        for event in history:
            fallback = saved or shared
            newest = fallback[-1]["gate_index"] if fallback else 0
            if event["event"] == "checkpoint":
                if saved and event["gate_index"] <= newest:
                    yield f"{run}: the checkpoint at gate {event['gate_index']} follows one at {newest}"
                saved, shared = [*saved[-1:], event], [event] if event.get("shared") else shared
            elif event["event"] == "retired":
                saved = [each for each in saved if each["gate_index"] != event["gate_index"]]
                shared = [each for each in shared if each["gate_index"] != event["gate_index"]]
            elif event["event"] == "rung":
                kept = [each for each in (*saved, *shared) if each["gate_index"] == event["gate_index"]]
                saved = shared = kept[:1]
                if event["gate_index"] and not saved:
                    yield f"{run}: a rung began at gate {event['gate_index']}, which was not saved"
            elif event["event"] == "restart":
                trial.counts["restarts"] += 1
                if event["gate_index"] != newest:
                    yield f"{run}: restarted from gate {event['gate_index']}, with {newest} saved"
        named = {None} | {event["gate_index"] for event in history if event["event"] == "checkpoint"}
        for index in {call["body"]["saved_gate_index"] for call in trial.answers["status", run]} - named:
            yield f"{run}: status called gate {index} saved, and no manifest names it"


def nothing_saved_is_lost(trial: Trial) -> Iterator[str]:
    for run, event in trial.events("retired", "lost"):
        if event["event"] == "retired" and "out_of_reach_s" in event:
            yield from _retired_for_being_out_of_reach(trial, run, event)
            continue
        trial.counts["losses of both copies"] += 1
        if len(trial.damaged(trial.submissions[run]["began"], event["time"])) < 2:
            yield f"{run}: {event['reason']}, though fewer than two disks were damaged"
    for run in trial.short_of_two_copies(line["files"] for line in trial.lines["inventory"]):
        yield f"{run}: in the end, its circuit or its result is not on two machines"


def _retired_for_being_out_of_reach(trial: Trial, run: str, event: Line) -> Iterator[str]:
    """Only after a fault that lasted for longer than it would take to compute the checkpoint again."""
    trial.counts["checkpoints retired for being out of reach"] += 1
    name, history = f"{run}: gate {event['gate_index']} was retired", trial.histories[run]
    earlier, later = history[: history.index(event)], history[history.index(event) :]
    computed_s = {0: 0.0} | {e["gate_index"]: e["computed_s"] for e in earlier if e["event"] == "checkpoint"}
    if not computed_s.keys() >= {event["gate_index"], event["fallback_gate_index"]}:
        yield f"{name}, and it or what was to replace it was never saved"
    elif (
        event["out_of_reach_s"] <= computed_s[event["gate_index"]] - computed_s[event["fallback_gate_index"]]
    ):
        yield f"{name} sooner than it can be computed again"
    since = event["time"] - event["out_of_reach_s"]
    follows_a_fault = any(
        fault["began"] - trial.skew_s <= since and event["time"] <= fault["time"] + BACK_WITHIN_S
        for fault in trial.lines["fault"]
    )
    slack_s = LISTED_WITHIN_S + trial.skew_s
    all_were_back = any(
        since + slack_s < line["time"] < event["time"] - slack_s for line in trial.lines["back"]
    )
    if all_were_back or not follows_a_fault:
        yield f"{name}, though no fault kept it out of reach for {event['out_of_reach_s']:.0f} s"
    restart = next((each for each in later if each["event"] == "restart"), None)
    if restart and restart["gate_index"] > event["fallback_gate_index"]:
        yield f"{name}, and the run did not go on from gate {event['fallback_gate_index']}"


def copies_are_in_two_racks(trial: Trial) -> Iterator[str]:
    """While a run computes, status may warn instead. In the end there is no excuse."""
    for racks in (line["racks"] for line in trial.lines["racks"]):
        rack_of = {machine: rack for rack, machines in racks.items() for machine in machines}
        spread_at: dict[str, float] = {}  # When each file was first said to be in two racks.
        for _, event in trial.events("checkpoint", "repaired"):
            for each in event.get("shards") or event["files"]:
                if len({rack_of[copy["machine"]] for copy in each["copies"]}) > 1:
                    spread_at.setdefault(each["file"], event["time"] - trial.skew_s)
        for run, event in trial.events("checkpoint"):
            trial.counts["checkpoints among racks"] += 1
            safe_at = max(spread_at.get(shard["file"], math.inf) for shard in event["shards"])
            for call in _statuses_while_newest(trial, run, event):
                if call["time"] < safe_at and call["body"]["state"] == "running":
                    trial.counts["statuses with both copies in one rack"] += 1
                    if not any("rack" in warning for warning in call["body"]["warnings"]):
                        yield f"{run}: gate {event['gate_index']} was in one rack, and status did not warn"
        disks = {line["machine"]: line["files"] for line in trial.lines["inventory"]}
        for run in trial.short_of_two_copies(by_rack(disks, racks)):
            yield f"{run}: in the end, its circuit or its result is not in two racks"


def _statuses_while_newest(trial: Trial, run: str, checkpoint: Line) -> Iterator[Line]:
    """A later rung, or a run that went back, may save the same gate again in other files."""
    index, since = checkpoint["gate_index"], checkpoint["time"]
    alike = (e for e in trial.histories[run] if e["event"] == "checkpoint" and e["gate_index"] == index)
    until = min((event["time"] for event in alike if event["time"] > since), default=math.inf)
    for call in trial.statuses(run):
        if call["body"]["saved_gate_index"] == index and since < call["began"] and call["time"] < until:
            yield call


def unsaved_work_is_bounded(trial: Trial) -> Iterator[str]:
    """By the leader's own count, and by the time for which a client saw gates go by with no checkpoint."""
    for run, submission in trial.submissions.items():
        bound_s, seen_s = submission["tuning"].get("max_unsaved_s", 300.0), 0.0
        for before, call in pairwise(trial.statuses(run)):
            was, status = before["body"], call["body"]
            # A new leader counts on from what the old one last wrote down, which may be less.
            is_same_count = before["server"] == call["server"] and was["unsaved_s"] <= status["unsaved_s"]
            if was["saved_gate_index"] != status["saved_gate_index"] or not is_same_count:
                seen_s = 0.0
            elif was["state"] == status["state"] == "running" and was["gates_done"] < status["gates_done"]:
                seen_s += min(call["began"] - before["time"], 1.0)
            warns = any("of work is not saved: " in warning for warning in status["warnings"])
            trial.counts["warnings of unsaved work"] += warns
            is_beyond = status["unsaved_s"] > bound_s or seen_s > bound_s + UNSAVED_SLACK_S
            if is_beyond and status["state"] == "running" and not warns:
                yield f"{run}: more than {bound_s:g} s of work was not saved, and status did not warn"


def answers_are_the_references(trial: Trial) -> Iterator[str]:
    """To the bit, which is stricter than the promised 1e-8."""
    for run, job in trial.jobs.items():
        trial.counts["runs with a result"] += bool(trial.answers["result", run])
        for call in trial.answers["result", run]:
            if wrong := differences(call["body"], reference(job).result):
                yield f"{run}: the result differs from the reference in {', '.join(wrong)}"
        for result in (call["body"] for call in trial.answers["result", run][:1]):
            for route, was_taken in ROUTES.items():
                trial.counts[f"results {route}"] += was_taken(result)
                trial.counts[f"restarts of those {route}"] += was_taken(result) * result["counts"]["restarts"]


def differences(got: Line, right: Line) -> list[str]:
    """A ladder's result holds a whole result for each rung."""
    wrong = [
        name for name in right if name not in (*NOT_OF_THE_ANSWER, "ladder") and got[name] != right[name]
    ]
    wrong += [name for name in KERNEL_COUNTS if got["counts"][name] != right["counts"][name]]
    rungs, right_rungs = got["ladder"] or [], right["ladder"] or []
    if len(rungs) != len(right_rungs) or any(map(differences, rungs, right_rungs)):
        wrong.append("ladder")
    return wrong


def each_site_has_one_owner(trial: Trial) -> Iterator[str]:
    last_epoch: dict[str, int] = {}
    for run, event in trial.events("layout"):
        trial.counts["layouts"] += 1
        owned = [site for part in event["ranges"] for site in range(part["start"], part["stop"])]
        if owned != list(range(trial.jobs[run].qubits)):
            yield f"{run}: in epoch {event['epoch']}, a site has no owner or two"
        if event["epoch"] <= last_epoch.get(run, 0):
            yield f"{run}: epoch {event['epoch']} follows epoch {last_epoch[run]}"
        last_epoch[run] = event["epoch"]


def history_only_grows(trial: Trial) -> Iterator[str]:
    for run, history in trial.histories.items():
        reads = trial.answers["history", run]
        if any(call["body"] != history[: len(call["body"])] for call in reads):
            yield f"{run}: two readers saw different histories"
        if any(a["time"] < b["began"] and len(b["body"]) < len(a["body"]) for a, b in pairwise(reads)):
            yield f"{run}: its history shrank"
        attempts = [event["attempt"] for event in history if "attempt" in event]
        if attempts != sorted(attempts):
            yield f"{run}: an old attempt changed something after a newer one began"


def pauses_are_reported(trial: Trial) -> Iterator[str]:
    for run in trial.jobs:
        for status in (call["body"] for call in trial.answers["status", run]):
            trial.counts["statuses while paused"] += status["state"] == "paused"
            if status["state"] == "paused" and not status["reason"]:
                yield f"{run}: paused with no reason"
            if not (status["saved_gate_index"] or 0) <= status["gates_done"] <= status["gate_count"]:
                yield f"{run}: {status['gates_done']} gates done cannot be"
            if status["state"] == "failed":
                yield f"{run}: failed: {status['reason']}"


def reasons_fit_the_faults(trial: Trial) -> Iterator[str]:
    """While one fault strikes a worker, status blames nobody else, and nothing that the fault cannot do."""
    for fault in (each for each in trial.lines["fault"] if each.get("victims")):
        kind, victims = fault["fault"], set(fault["victims"])
        if kind == "several at once":
            continue
        since, until = fault["began"] + TOLD_AFTER_S + trial.skew_s, fault["time"] - trial.skew_s
        for run in trial.jobs:
            earlier = {call["body"]["reason"] for call in trial.statuses(run) if call["began"] < since}
            during = (
                call["body"] for call in trial.statuses(run) if since <= call["began"] < call["time"] < until
            )
            for reason in {status["reason"] for status in during if status["state"] == "paused"} - earlier:
                trial.counts["reasons held against a fault"] += 1
                names_victim = not victims.isdisjoint(re.findall(r"\w+", reason))
                if any(
                    words in reason and not (kind in kinds and names_victim)
                    for words, kinds in BLAMES.items()
                ):
                    yield f"{run}: paused for {reason!r}, but the fault was {kind} at {sorted(victims)}"


def a_hand_over_costs_no_rollback(trial: Trial) -> Iterator[str]:
    for fault in (line for line in trial.lines["fault"] if line.get("fault") == LONG_CUT):
        trial.counts["hand-overs"] += 1
        for run, event in trial.events("restart"):
            if fault["began"] < event["time"] < fault["time"] and event["reason"].startswith("no answer"):
                yield f"{run}: restarted for {event['reason']}, though only the leader was cut off"


def a_submission_is_one_run(trial: Trial) -> Iterator[str]:
    pairs = {(call["who"], call["key"], call["body"]["run"]) for call in trial.answers["submit", ""]}
    if not len(pairs) == len({pair[:2] for pair in pairs}) == len({pair[2] for pair in pairs}):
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
        told = [(call["time"], "cancelled") for call in trial.answers["cancel", run]]
        told += [(call["time"], call["body"]["state"]) for call in statuses if call["body"]["state"] in ENDED]
        for since, end in sorted(told)[:1] + sorted(told)[-1:]:
            if any(call["began"] > since and call["body"]["state"] != end for call in statuses):
                yield f"{run}: was {end}, and later was not"


def no_wrong_refusal(trial: Trial) -> Iterator[str]:
    """A confirmed run is never unknown, nothing crashes a handler, and a stranger is told nothing."""
    for call in trial.lines["call"]:
        run, code, trial.counts["calls"] = call.get("run"), call["code"], trial.counts["calls"] + 1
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


CHECKS = (
    manifests_are_whole,
    saved_files_exist,
    saved_tensors_are_the_references,
    restarts_use_the_newest_manifest,
    nothing_saved_is_lost,
    copies_are_in_two_racks,
    unsaved_work_is_bounded,
    answers_are_the_references,
    each_site_has_one_owner,
    history_only_grows,
    pauses_are_reported,
    reasons_fit_the_faults,
    a_hand_over_costs_no_rollback,
    a_submission_is_one_run,
    confirmed_runs_end_once,
    no_wrong_refusal,
    nothing_else_went_wrong,
)


def breaches(trial: Trial) -> list[str]:
    return list(dict.fromkeys(f"{check.__name__}: {breach}" for check in CHECKS for breach in check(trial)))


def audit_the_oracle(trial: Trial, count: int) -> list[str]:
    """Hold the digests that checkpoints were compared with against the command `reference --until`."""
    jobs = {(run, event["gate_index"]): trial.job_at(run, event) for run, event in trial.events("checkpoint")}
    return [
        f"`reference --until {gate_index}` disagrees with the checker about {run}"
        for run, gate_index in random.Random(0).sample(sorted(jobs), min(count, len(jobs)))
        if digest_until(jobs[run, gate_index], gate_index)
        != state_digest(reference(jobs[run, gate_index]).sites[gate_index])
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skew", type=float, default=0.0, help="how far the machines' clocks may differ")
    arguments = parser.parse_args()
    trial = Trial(record.read(arguments.folder), arguments.skew)
    found = breaches(trial) + audit_the_oracle(trial, 3)
    print(*found, ", ".join(f"{count:,} {name}" for name, count in trial.counts.items()), sep="\n")
    sys.exit(f"{len(found)} breaches" if found else 0 if trial.jobs else "the record holds no run")


if __name__ == "__main__":
    main()
