"""The promises about what is saved. Each check yields its breaches.

Only a fault that the record owns up to excuses a missing or damaged file.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from tests.faults.jobs import Job, reference
from tests.faults.promises.runs import differences
from tests.faults.promises.trial import ENDED, MEMBER_ENDED, NOTICED_WITHIN_S, Trial
from tests.faults.record import Line
from tests.faults.witness import by_rack, job_of_file

SEEN_WITHIN_S = 1.0  # A witness that is not blind sees a file that is there for this long.
LARGE_FROM_BYTES = 200e6
UNSAVED_SLACK_S = 3.0  # A client cannot see a short pause, in which no work adds up.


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
    for run, history in trial.histories_of_members():
        turns = [
            event for event in history if event["event"] in ("checkpoint", "retired", *ENDED, *MEMBER_ENDED)
        ]
        for checkpoint, successor in pairwise(turns):
            due = checkpoint["time"] + SEEN_WITHIN_S + trial.skew_s
            needed_until = successor["time"] - trial.skew_s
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
    """Every gate is applied exactly once and in order. Any other history would give other tensors."""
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
        if sum(map(_size_bytes, event["shards"])) > LARGE_FROM_BYTES:
            trial.counts["large checkpoints loaded whole"] += len(loaded) == len(right)


def _size_bytes(shard: Line) -> int:
    """A file's name ends in its size."""
    return int(Path(shard["file"]).stem.rpartition("-")[2])


def restarts_use_the_newest_manifest(trial: Trial) -> Iterator[str]:
    for run, history in trial.histories_of_members():
        if trial.jobs[run].is_in_batches and not any(event["event"] == "checkpoint" for event in history):
            continue  # It has batches in place of manifests: see `restarts_keep_the_saved_batches`.
        saved: list[Line] = []
        for event in history:
            newest = saved[-1]["gate_index"] if saved else 0
            if event["event"] == "checkpoint":
                if saved and event["gate_index"] <= newest:
                    yield f"{run}: the checkpoint at gate {event['gate_index']} follows one at {newest}"
                saved = [*saved[-1:], event]
            elif event["event"] == "thinned":
                trial.counts["checkpoints thinned"] += 1
                if event["gate_index"] >= newest:
                    yield f"{run}: gate {event['gate_index']} was thinned, with no newer checkpoint"
                saved = saved[-1:]
            elif event["event"] == "retired":
                saved = [each for each in saved if each["gate_index"] != event["gate_index"]]
            elif event["event"] in ("member_done", "member_cancelled"):
                saved = []  # It runs again only if its readings are lost.
            elif event["event"] == "restart":
                trial.counts["restarts"] += 1
                if event["gate_index"] != newest:
                    yield f"{run}: restarted from gate {event['gate_index']}, with {newest} saved"
    for run, history in trial.histories.items():
        named = {None} | {event["gate_index"] for event in history if event["event"] == "checkpoint"}
        for index in {call["body"]["saved_gate_index"] for call in trial.answers["status", run]} - named:
            yield f"{run}: status called gate {index} saved, and no manifest names it"


def restarts_keep_the_saved_batches(trial: Trial) -> Iterator[str]:
    """It goes on from all that is saved, and no more. The members of one such job have equally many gates."""
    for run in (run for run, job in trial.jobs.items() if job.is_in_batches and trial.statuses(run)):
        status, saved_count = trial.statuses(run)[-1]["body"], 0
        if not status["member_count"]:
            yield f"{run}: its status counts no members"
            continue
        for event in trial.histories[run]:
            count = event.get("stop", 0) - event.get("first", 0)
            saved_count += {"batch": count, "lost": -count}.get(event["event"], 0)
            if event["event"] == "restart":
                trial.counts["restarts of jobs in batches"] += 1
                saved_gates = saved_count * status["gate_count"] // status["member_count"]
                if event["gate_index"] != saved_gates:
                    yield f"{run}: restarted from gate {event['gate_index']}, with {saved_gates} saved"


def each_batch_is_saved_once(trial: Trial) -> Iterator[str]:
    """A member is saved again only after it was lost, and a job is done only with all of them."""
    for run, history in trial.histories.items():
        member_count = max((call["body"]["member_count"] for call in trial.statuses(run)), default=0)
        saved = set[int]()
        for event in history if member_count else ():
            members = set(range(event.get("first", 0), event.get("stop", 0)))
            if event["event"] == "batch":
                trial.counts["batches"] += 1
                if members & saved:
                    yield f"{run}: member {min(members & saved)} was saved twice"
                if len({copy["machine"] for copy in event["copies"]}) < 2:
                    yield f"{run}: the batch from member {event['first']} on is not on two machines"
                saved |= members
            elif event["event"] == "lost":
                saved -= members
            elif event["event"] == "done" and saved != set(range(member_count)):
                yield f"{run}: is done with {len(saved)} of its {member_count} members"


def saved_batches_exist(trial: Trial) -> Iterator[str]:
    """Both copies of a batch, or of its checkpoint, are there and intact when it is called saved."""
    intact = [line for line in trial.lines["batch file"] if line["is_intact"]]
    first_seen = {(line["machine"], line["file"]): line["time"] for line in reversed(intact)}
    for run, history in trial.histories.items():
        needed_until, replaced_at = -math.inf, dict[int, float]()
        for event in reversed(history):
            if event["event"] in ENDED:
                needed_until = event["time"]
            if event["event"] not in ("batch", "batch_begun"):
                continue
            began, due = event["time"] - trial.skew_s, event["time"] + SEEN_WITHIN_S + trial.skew_s
            is_needed = due < min(needed_until, replaced_at.get(event["first"], math.inf)) - trial.skew_s
            replaced_at[event["first"]] = event["time"]
            for machine in {copy["machine"] for copy in event["copies"]} - trial.damaged(began, due):
                if is_needed and not trial.blind(machine, began, due):
                    trial.counts["copies of batches found in time"] += 1
                    if first_seen.get((machine, event["file"]), math.inf) > due:
                        yield f"{run}: {event['file']} was called saved, but was not on {machine}"


def nothing_saved_is_lost(trial: Trial) -> Iterator[str]:
    for run, event in trial.events("retired", "lost"):
        if event["event"] == "retired" and "out_of_reach_s" in event:
            yield f"{run}: gate {event['gate_index']} was retired for being out of reach"
            continue
        trial.counts["losses of both copies"] += 1
        if len(trial.damaged(trial.submissions[run]["began"], event["time"])) < 2:
            yield f"{run}: {event['reason']}, though fewer than two disks were damaged"
    for run in trial.short_of_two_copies(line["files"] for line in trial.lines["inventory"]):
        yield f"{run}: in the end, its circuit or its result is not on two machines"


def no_intact_file_is_deleted_unasked(trial: Trial) -> Iterator[str]:
    """A false loss excuses nothing. A copy may go only with its job, or if two others are left."""
    for line in trial.lines["holdings"]:
        for file, count in line["before"].items():
            if trial.deleted.get(job_of_file(file), math.inf) > line["time"]:
                trial.counts["files held through a false loss"] += 1
                if line["after"][file] < min(count, 2):
                    yield f"{file} had {count} intact copies, and then {line['after'][file]}"
        for run, event in trial.events("retired", "lost"):
            if line["began"] < event["time"] < line["time"] + NOTICED_WITHIN_S:
                yield f"{run}: {event['reason']}, though no fault took its last copy"


def a_failed_extension_takes_nothing(trial: Trial) -> Iterator[str]:
    """Nor does one that is cancelled."""
    for line in trial.lines["extension"]:
        trial.counts["extensions that came to nothing"] += 1
        if line["state"] != "done":
            yield f"{line['run']}: is {line['state']} after its extension"
            continue
        right = reference(Job(*line["job"])).result
        if wrong := differences(line["before"], right) + differences(line["after"], right):
            yield f"{line['run']}: around its extension, the result was wrong in {', '.join(wrong)}"


def copies_are_in_two_racks(trial: Trial) -> Iterator[str]:
    """While a run computes, status may warn that they are not. When the trial ends, they must be."""
    for racks in (line["racks"] for line in trial.lines["racks"]):
        rack_of = {machine: rack for rack, machines in racks.items() for machine in machines}
        spread_at = _first_in_two_racks(trial, rack_of)
        for run, event in trial.events("checkpoint"):
            trial.counts["checkpoints among racks"] += 1
            safe_at = max(spread_at[shard["file"]] for shard in event["shards"])
            for call in _statuses_while_newest(trial, run, event):
                if call["time"] < safe_at and call["body"]["state"] == "running":
                    trial.counts["statuses with both copies in one rack"] += 1
                    if not any("rack" in warning for warning in call["body"]["warnings"]):
                        yield f"{run}: gate {event['gate_index']} was in one rack, and status did not warn"
        disks = {line["machine"]: line["files"] for line in trial.lines["inventory"]}
        for run in trial.short_of_two_copies(by_rack(disks, racks)):
            yield f"{run}: in the end, its circuit or its result is not in two racks"


def _first_in_two_racks(trial: Trial, rack_of: dict[str, str]) -> dict[str, float]:
    """By file. A third copy has no event, so it counts from when a witness saw it in another rack."""
    times, first_rack = defaultdict[str, float](lambda: math.inf), {}
    for _, event in trial.events("checkpoint", "repaired"):
        for each in event.get("shards") or event["files"]:
            file, racks = each["file"], {rack_of[copy["machine"]] for copy in each["copies"]}
            if len(racks) > 1:
                times[file] = min(times[file], event["time"] - trial.skew_s)
            elif racks:
                first_rack.setdefault(file, racks.pop())
    for line in trial.lines["shard"]:
        if (file := line["file"]) in first_rack and rack_of[line["machine"]] != first_rack[file]:
            times[file] = min(times[file], line["time"] - SEEN_WITHIN_S - trial.skew_s)
    return times


def _statuses_while_newest(trial: Trial, run: str, checkpoint: Line) -> Iterator[Line]:
    """Another member, or a run that went back, may save the same gate again in other files."""
    index, since = checkpoint["gate_index"], checkpoint["time"]
    alike = (e for e in trial.histories[run] if e["event"] == "checkpoint" and e["gate_index"] == index)
    until = min((event["time"] for event in alike if event["time"] > since), default=math.inf)
    for call in trial.statuses(run):
        climb = call["body"].get("climb") or {}
        shown = climb.get("next_number") or (climb.get("rungs") or [{}])[-1].get("number")
        is_of_member = checkpoint.get("member") in (None, shown or call["body"].get("max_bond"))
        if (
            is_of_member
            and call["body"]["saved_gate_index"] == index
            and since < call["began"]
            and call["time"] < until
        ):
            yield call


def unsaved_work_is_bounded(trial: Trial) -> Iterator[str]:
    """Status must warn once a run has more unsaved work than it asked for.

    The work is measured twice: by the leader's own count, and by the time for which a client saw gates go by
    with no new checkpoint.
    """
    for run, submission in trial.submissions.items():
        bound_s, seen_s = submission["tuning"].get("max_unsaved_s", 300.0), 0.0
        for before, call in pairwise(trial.statuses(run)):
            was, status = before["body"], call["body"]
            is_same_work = all(
                was[name] == status[name] for name in ("saved_gate_index", "restart_count", "max_bond")
            )
            # Among several members, one that is not shown may have been saved.
            was_other_saved = before["server"] == call["server"] and status["unsaved_s"] < was["unsaved_s"]
            if not is_same_work or was_other_saved:
                seen_s = 0.0
            elif was["state"] == status["state"] == "running" and was["gates_done"] < status["gates_done"]:
                seen_s += min(call["began"] - before["time"], 1.0)
            warns = any("of work is not saved: " in warning for warning in status["warnings"])
            trial.counts["warnings of unsaved work"] += warns
            is_beyond = status["unsaved_s"] > bound_s or seen_s > bound_s + UNSAVED_SLACK_S
            if is_beyond and status["state"] == "running" and not warns:
                yield f"{run}: more than {bound_s:g} s of work was not saved, and status did not warn"
