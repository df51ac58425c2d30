"""Checkpoints, restarts, layouts, batches and histories."""

import math
from collections import defaultdict
from itertools import pairwise

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import ENDED, Trial
from tests.audit.witness import state_digest

DEFAULT_UNSAVED_S = 300
SEEN_WITHIN_S = 1.0  # The witness sees a file that is there for so long.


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
    since, arrivals, departures = defaultdict(lambda: math.inf), defaultdict(list), defaultdict(list)
    for line in (line for line in trial.lines["copy"] if line["intact"]):
        place = line["machine"], line["file"]
        since[place] = min(since[place], line["since"])
        arrivals[place].append(line["time"])
    for line in trial.lines["copy gone"]:
        departures[line["machine"], line["file"]].append(line["time"])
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
                    back_at = max((time for time in arrivals[place] if time < saved_at), default=0)
                    for time in (time for time in departures[place] if back_at < time < until):
                        if not any(run in each.get("moved", ()) for each in trial.faults_between(time, time)):
                            yield f"{name} was removed while it was needed, {trial.when(time)}"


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


def _is_kept_state(trial: Trial, run: str, history: list[Line], gate_index: int, time: float) -> bool:
    """Of a checkpoint in a member's history. A finished run that loses a reading goes on from it."""
    cap = max(event.get("member", 0) for event in history)
    is_top_rung = all(
        event.get("member", 0) <= cap for event in trial.histories[run] if event["time"] <= time
    )
    is_last = any(call["body"]["gate_count"] == gate_index for call in trial.statuses(run))
    return trial.submissions[run].get("keeps_state", False) and is_top_rung and is_last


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
            elif kind == "thinned":
                trial.counts["checkpoints thinned"] += 1
                if index >= newest:
                    yield f"{trial.title(run)}: gate {index} was thinned, with no newer checkpoint"
                saved = saved[-1:]
            elif kind == "retired":
                saved = [each for each in saved if each != index]
            elif kind == "restart":
                trial.counts["restarts"] += 1
                if index != newest:
                    yield f"{trial.title(run)}: restarted from gate {index}, with {newest} saved"
            elif kind in ("member_done", "member_cancelled", "done"):
                saved = [each for each in saved if _is_kept_state(trial, run, history, each, event["time"])]


@promise
def no_restart_falls_back(trial: Trial) -> Breaches:
    """A run waits for files that are out of reach or missing, until the operator says that they are gone."""
    for run, event in trial.events("retired", "lost"):
        harms = [each for each in trial.faults_between(0, event["time"]) if run in each.get("runs", ())]
        harms += [
            each | {"how": "removed"}
            for each in trial.faults_between(event["time"], event["time"])
            if run in each.get("hidden", ())
        ]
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
        if trial.was_written_off(run, event["time"]):
            trial.counts["files given up after every copy was destroyed or hidden"] += 1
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
