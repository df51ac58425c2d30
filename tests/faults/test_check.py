"""The checker can fail: a true record passes, and each lie that is written into it is caught."""

import copy
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from bondchain.frontend import examples
from tests.faults import losses, record
from tests.faults.check import audit_the_oracle, breaches
from tests.faults.cluster import wait_for
from tests.faults.jobs import Job, reference
from tests.faults.promises import runs, saving, status, strain
from tests.faults.promises.trial import Trial
from tests.faults.record import Line
from tests.faults.scene import JOB, scene


class Forgery:
    """A copy of a record, with its parts at hand."""

    def __init__(self, lines: list[Line]) -> None:
        self.lines = copy.deepcopy(lines)
        self.history = [event for call in self.calls("history") for event in call["body"]["new"]]
        self.saved = self.events("checkpoint", layer=40)[0]
        self.shard = self.saved["shards"][0]
        self.sightings = [
            line for line in self.lines if line["kind"] == "shard" and line["file"] == self.shard["file"]
        ]
        self.result = self.calls("result")[-1]["body"]
        self.end = self.lines[-1]["time"]

    def calls(self, op: str) -> list[Line]:
        return [line for line in self.lines if line.get("op") == op and line["code"] == 200]

    def events(self, kind: str, **fields: object) -> list[Line]:
        return [event for event in self.history if event["event"] == kind and fields.items() <= event.items()]

    def later(self, op: str, **fields: object) -> Line:
        """Add a call like the last of its kind, after all others."""
        self.end += 1
        line = copy.deepcopy(self.calls(op)[-1]) | {"began": self.end - 0.1, "time": self.end} | fields
        self.lines.append(line)
        return line

    def drop(self, unwanted: Callable[[Line], bool]) -> None:
        self.lines = [line for line in self.lines if not unwanted(line)]


def hide_a_copy(f: Forgery) -> None:
    f.saved["time"] -= 100  # So that it was the newest for long, and the witness was not blind.
    f.drop(lambda line: line["kind"] == "blind" and line["began"] > 0)
    for line in f.lines:
        line["time"] -= 200 * (line["kind"] in ("blind", "shard"))
    assert not list(saving.saved_files_exist(Trial(f.lines)))
    f.drop(lambda line: line in f.sightings)


def delete_a_copy_early(f: Forgery) -> None:
    f.lines.insert(0, f.sightings[0] | {"kind": "shard gone", "time": f.saved["time"]})


def retire_without_cause(f: Forgery) -> None:
    retirement = {"event": "retired", "time": f.end, "gate_index": 0, "reason": "every copy is gone"}
    f.later("history", body={"same": len(f.history), "new": [retirement]})


def thin_out_the_newest(f: Forgery) -> None:
    thinning = {"event": "thinned", "time": f.end, "gate_index": f.events("checkpoint")[-1]["gate_index"]}
    f.later("history", body={"same": len(f.history), "new": [thinning]})


def retire_out_of_reach(f: Forgery, damages: list[str]) -> None:
    """After a long fault, which may even have damaged two disks."""
    retirement = {
        "event": "retired",
        "time": f.end,
        "gate_index": f.saved["gate_index"],
        "out_of_reach_s": 11,
    }
    f.lines.append({"kind": "fault", "began": f.end - 20, "time": f.end, "damages": damages})
    f.later("history", body={"same": len(f.history), "new": [retirement]})


def roll_back_in_a_long_cut(f: Forgery) -> None:
    f.events("restart")[0]["reason"] = "no answer from m1-0"
    f.lines.append({"kind": "fault", "fault": record.LONG_CUT, "began": 0, "time": f.end, "damages": []})


def give_a_reason(f: Forgery, reason: str) -> None:
    """While the disk of m1 is slow."""
    fault = {"kind": "fault", "fault": record.SLOW_DISK, "victims": ["m1"], "damages": []}
    f.lines.append(fault | {"began": f.end - 5, "time": f.end + 5})
    f.later("status")["body"].update(state="paused", reason=reason, stale=False)


def name_racks(f: Forgery, holders: list[str]) -> None:
    """These machines share a rack, and each other has its own."""
    others = {line["machine"] for line in f.lines if line["kind"] == "inventory"} - set(holders)
    f.lines.append({"kind": "racks", "racks": {"shared": holders} | {name: [name] for name in others}})


def keep_quiet_about_one_rack(f: Forgery) -> None:
    name_racks(f, holders := [copy["machine"] for copy in f.shard["copies"]])
    f.drop(lambda line: line in f.sightings and line["machine"] not in holders)
    f.drop(lambda line: line.get("op") == "result")  # So that only the checkpoint can be the breach.
    f.later("status")["body"].update(state="running", saved_gate_index=f.saved["gate_index"])


def end_in_one_rack(f: Forgery) -> None:
    name_racks(f, [line["machine"] for line in f.lines if line["kind"] == "inventory"])
    f.drop(lambda line: line.get("op") == "status")


def let_a_stray_point_stand_in(f: Forgery) -> None:
    for files in (line["files"] for line in f.lines if line["kind"] == "inventory"):
        files[:] = [name.replace("/points/", "/points/stray") for name in files]


def compute_on_unsaved(f: Forgery) -> None:
    for gates_done in range(400):
        f.later("status")["body"].update(state="running", gates_done=gates_done, unsaved_s=0.0)


def compute_on_unsaved_under_many_leaders(f: Forgery) -> None:
    for gates_done in range(400):
        call = f.later("status", server=f"leader{gates_done // 25}")
        call["body"].update(state="running", gates_done=gates_done, unsaved_s=gates_done % 25)


def stand_still(f: Forgery, for_s: int, state: str, fault: str = "kill a node", fault_s: float = 0.0) -> None:
    """A second run has one gate done, and gets no further for so long. A fault begins at the same time."""
    f.later("submit", key="second", body={"run": "r2"})
    f.lines.append({"kind": "limits", "resume_within_s": 30.0, "running_idle_s": 15.0})
    harm = {"fault": fault, "victims": ["m1"], "damages": [], "began": f.end + 1, "time": f.end + 1 + fault_s}
    f.lines.append({"kind": "fault", **harm})
    for gates_done in [1] * for_s + [2]:
        f.later("status", run="r2")["body"].update(state=state, gates_done=gates_done, nodes=["m1-0"])


def keep_an_old_run(f: Forgery, has_files: bool = True, history_length: int = 0) -> Line:
    """It is a copy of the true run. Returns its result."""
    run = f.calls("submit")[0]["body"]["run"]
    f.lines.append(
        {"kind": "kept", "original": run, "runs": ["r9"], "history_lengths": {"r9": history_length}}
    )
    for files in (line["files"] for line in f.lines if line["kind"] == "inventory" and has_files):
        files += [name.replace(f"{run}/", "r9/") for name in files]
    f.later("history", run="r9", body={"same": 0, "new": f.history})
    return f.later("result", run="r9")["body"]


def be_calm(f: Forgery, servers: list[str], new_terms: int = 0) -> None:
    began = f.end
    for server in servers:
        f.later("status", server=server)
    f.lines.append({"kind": "calm", "began": began, "time": f.end, "new_terms": new_terms})


def attack(f: Forgery, code: int) -> None:
    f.lines.append({"kind": "attack", "trick": "meddling", "code": code, "right_codes": [403]})


def lose_a_run_to_the_attacker(f: Forgery, run: str) -> None:
    f.lines.append({"kind": "attacker deletes", "run": run, "time": f.end})
    f.later("status", run=run, code=404)


def hold_files(f: Forgery, before: int, after: int) -> None:
    counts = {"before": {"r1_8/points/a": before}, "after": {"r1_8/points/a": after}}
    f.lines.append({"kind": "holdings", "began": f.end - 5, "time": f.end + 5} | counts)


def extend(f: Forgery, state: str = "done", **changes: object) -> None:
    results = {"before": f.result, "after": f.result | changes}
    f.lines.append({"kind": "extension", "run": "r1", "job": JOB, "state": state} | results)


def miscount(name: str) -> tuple[Callable, Callable[[Forgery], object]]:
    check = status.the_last_status_fits_the_history_and_the_result
    return check, lambda f: f.later("status")["body"].update({name: 99_999})


LIES: dict[str, tuple[Callable, Callable[[Forgery], object]]] = {
    "one copy": (saving.manifests_are_whole, lambda f: f.shard["copies"].pop()),
    "two copies on one machine": (
        saving.manifests_are_whole,
        lambda f: f.shard["copies"][0].update(f.shard["copies"][1]),
    ),
    "mixed gate indices": (saving.manifests_are_whole, lambda f: f.shard.update(gate_index=483)),
    "a site missing": (saving.manifests_are_whole, lambda f: f.shard["sites"].pop()),
    "a copy never written": (saving.saved_files_exist, hide_a_copy),
    "a copy deleted early": (saving.saved_files_exist, delete_a_copy_early),
    "a wrong tensor": (
        saving.saved_tensors_are_the_references,
        lambda f: f.sightings[0]["sites"].update({str(f.shard["sites"][0]): "0" * 32}),
    ),
    "tensors of another gate index": (
        saving.saved_tensors_are_the_references,
        lambda f: f.saved.update(gate_index=483),
    ),
    "a torn file": (saving.saved_tensors_are_the_references, lambda f: f.sightings[0].update(sites=None)),
    "a restart from an older manifest": (
        saving.restarts_use_the_newest_manifest,
        lambda f: f.events("restart")[0].update(gate_index=0),
    ),
    "the newest checkpoint thinned": (saving.restarts_use_the_newest_manifest, thin_out_the_newest),
    "saved, with no manifest": (
        saving.restarts_use_the_newest_manifest,
        lambda f: f.later("status")["body"].update(saved_gate_index=7),
    ),
    "a retirement without cause": (saving.nothing_saved_is_lost, retire_without_cause),
    "an empty reason": (
        runs.reasons_fit_the_faults,
        lambda f: give_a_reason(f, "no node has anything to do"),
    ),
    "the wrong disk": (runs.reasons_fit_the_faults, lambda f: give_a_reason(f, "the disk of m2 is slow")),
    "the wrong cause": (runs.reasons_fit_the_faults, lambda f: give_a_reason(f, "m1-7 was restarted")),
    "retired while out of reach": (saving.nothing_saved_is_lost, lambda f: retire_out_of_reach(f, [])),
    "retired while out of reach, after damage": (
        saving.nothing_saved_is_lost,
        lambda f: retire_out_of_reach(f, ["m0", "m1"]),
    ),
    "another way of reading": (
        runs.answers_are_the_references,
        lambda f: f.result.update(reading="another"),
    ),
    "a gate in another precision": (
        runs.answers_are_the_references,
        lambda f: f.result["counts"].update(single_precision_gates=-1),
    ),
    "no warning of one rack": (saving.copies_are_in_two_racks, keep_quiet_about_one_rack),
    "a result in one rack": (saving.copies_are_in_two_racks, end_in_one_rack),
    "no warning of unsaved work": (
        saving.unsaved_work_is_bounded,
        lambda f: f.later("status")["body"].update(state="running", unsaved_s=301.0),
    ),
    "unsaved work that is not counted": (saving.unsaved_work_is_bounded, compute_on_unsaved),
    "unsaved work that each leader counts afresh": (
        saving.unsaved_work_is_bounded,
        compute_on_unsaved_under_many_leaders,
    ),
    "a rung too many": (runs.answers_are_the_references, lambda f: f.result.update(ladder=[{**f.result}])),
    "a rollback for a hand-over": (runs.a_hand_over_costs_no_rollback, roll_back_in_a_long_cut),
    "a result with no copies": (
        saving.nothing_saved_is_lost,
        lambda f: [line["files"].clear() for line in f.lines if line["kind"] == "inventory"],
    ),
    "another point in place of a saved one": (saving.nothing_saved_is_lost, let_a_stray_point_stand_in),
    "a wrong digest": (runs.answers_are_the_references, lambda f: f.result.update(state_digest="0" * 32)),
    "an observable off by 1e-12": (
        runs.answers_are_the_references,
        lambda f: f.result["observables"].update(Z3=f.result["observables"]["Z3"] + 1e-12),
    ),
    "two owners": (
        runs.each_site_has_one_owner,
        lambda f: f.events("layout")[0]["ranges"][1].update(start=0),
    ),
    "no owner": (runs.each_site_has_one_owner, lambda f: f.events("layout")[0]["ranges"].pop()),
    "an epoch used twice": (runs.each_site_has_one_owner, lambda f: f.events("layout")[1].update(epoch=1)),
    "a forked history": (
        runs.history_only_grows,
        lambda f: f.later("history", body={"same": 1, "new": [{"event": "resumed", "time": 0}]}),
    ),
    "a lost write": (runs.history_only_grows, lambda f: f.later("history", body={"same": 2, "new": []})),
    "a write of an old attempt": (
        runs.history_only_grows,
        lambda f: f.events("checkpoint", layer=80)[0].update(attempt=1),
    ),
    "a silent pause": (runs.pauses_are_reported, lambda f: f.later("status")["body"].update(state="paused")),
    "a second run": (runs.a_submission_is_one_run, lambda f: f.later("submit", body={"run": "r2"})),
    "a run that comes undone": (
        runs.confirmed_runs_end_once,
        lambda f: [f.later("status")["body"].update(state=state) for state in ("running", "done")],
    ),
    "a cancellation ignored": (
        runs.confirmed_runs_end_once,
        lambda f: f.lines.insert(0, f.calls("status")[0] | {"op": "cancel", "body": None}),
    ),
    "no result": (runs.confirmed_runs_end_once, lambda f: f.drop(lambda line: line.get("op") == "result")),
    "a forgotten run": (runs.no_wrong_refusal, lambda f: f.later("status", code=404)),
    "a server error": (runs.no_wrong_refusal, lambda f: f.later("result", code=500)),
    "a stranger is answered": (runs.no_wrong_refusal, lambda f: f.later("result", who="eve")),
    "late after a fault": (
        status.work_resumes_in_time,
        lambda f: stand_still(f, 45, "paused", "kill everything", 10),
    ),
    "waiting for a dead machine": (
        status.work_resumes_in_time,
        lambda f: stand_still(f, 45, "paused", "kill a machine", 40),
    ),
    "queued in an idle cluster": (status.work_resumes_in_time, lambda f: stand_still(f, 45, "queued")),
    "running, and idle": (status.running_means_progress, lambda f: stand_still(f, 20, "running")),
    "running on a dead machine": (
        status.nothing_runs_on_an_absent_machine,
        lambda f: stand_still(f, 9, "running", "kill a machine", 8),
    ),
    **{name: miscount(name) for name in ("gates_done", "gate_count", "checkpoint_count", "restart_count")},
    "a copy goes unasked": (saving.no_intact_file_is_deleted_unasked, lambda f: hold_files(f, 2, 1)),
    "a false loss is believed": (
        saving.no_intact_file_is_deleted_unasked,
        lambda f: [hold_files(f, 2, 2), retire_without_cause(f)],
    ),
    "an extension takes the result": (saving.a_failed_extension_takes_nothing, lambda f: extend(f, "failed")),
    "an extension changes it": (
        saving.a_failed_extension_takes_nothing,
        lambda f: extend(f, state_digest=""),
    ),
    "the attacker deletes a victim's run": (
        runs.no_wrong_refusal,
        lambda f: lose_a_run_to_the_attacker(f, f.calls("submit")[0]["body"]["run"]),
    ),
    "an attack that works": (strain.attacks_are_refused, lambda f: attack(f, 204)),
    "an attack that crashes a handler": (strain.attacks_are_refused, lambda f: attack(f, 500)),
    "an old result changes": (strain.old_runs_are_kept, lambda f: keep_an_old_run(f).update(state_digest="")),
    "an old run has no files": (strain.old_runs_are_kept, lambda f: keep_an_old_run(f, has_files=False)),
    "an old history is cut": (strain.old_runs_are_kept, lambda f: keep_an_old_run(f, history_length=10_000)),
    "another leader": (strain.a_calm_cluster_keeps_its_leader, lambda f: be_calm(f, ["c0", "c1"])),
    "a leader resigns": (strain.a_calm_cluster_keeps_its_leader, lambda f: be_calm(f, ["c0"], new_terms=1)),
    "no leader": (strain.a_calm_cluster_keeps_its_leader, lambda f: be_calm(f, [])),
}

# Each is close to one of the lies, and must pass.
TRUTHS: list[tuple[Callable, Callable[[Forgery], object]]] = [
    (runs.reasons_fit_the_faults, lambda f: give_a_reason(f, "a reading waits for the disk of m1")),
    (status.work_resumes_in_time, lambda f: stand_still(f, 45, "paused", "kill everything", 40)),
    (status.running_means_progress, lambda f: stand_still(f, 20, "paused")),
    (status.nothing_runs_on_an_absent_machine, lambda f: stand_still(f, 9, "paused", "kill a machine", 8)),
    (saving.no_intact_file_is_deleted_unasked, lambda f: hold_files(f, 3, 2)),
    (saving.a_failed_extension_takes_nothing, extend),
    (runs.no_wrong_refusal, lambda f: lose_a_run_to_the_attacker(f, "r2")),
    (strain.attacks_are_refused, lambda f: attack(f, 403)),
    (strain.old_runs_are_kept, keep_an_old_run),
    (strain.a_calm_cluster_keeps_its_leader, lambda f: be_calm(f, ["c0", "c0"])),
]


def test_a_true_record_passes_and_every_lie_is_caught(tmp_path: Path) -> None:
    folder = tmp_path / "record"
    with scene(tmp_path) as s:
        files = [shard["file"] for shard in s.save_at(40)["shards"]]
        wait_for(
            "the witness",
            lambda: sum(line.get("file") in files for line in record.read(folder)) >= 2 * len(files),
        )
        s.cluster.processes("m1")[0].kill()
        s.wait_for_event("restart")
        s.save_at(80)
    lines = record.read(folder)
    assert breaches(Trial(lines)) + audit_the_oracle(Trial(lines), 2) == []

    missed = []
    for name, (catcher, lie) in LIES.items():
        lie(forgery := Forgery(lines))
        missed += [name] * (not list(catcher(Trial(forgery.lines))))
    assert missed == []
    for check, truth in TRUTHS:
        truth(honest := Forgery(lines))
        assert not list(check(Trial(honest.lines)))


def test_a_sweep_is_held_against_each_of_its_points() -> None:
    right = reference(Job("sweep", 4, 3, 4, points=3)).result
    first, second, third = right["members"]
    assert not runs.differences(right, right)
    assert "state_digest" in runs.differences({"members": [first, third, second]}, right)
    assert runs.differences({"members": [first, second]}, right)


def test_time_lost_takes_in_the_work_that_is_done_again() -> None:
    def look(time: float, gates_done: int) -> Line:
        body = {"state": "running", "gates_done": gates_done, "phase": "gates", "stale": False}
        return {"kind": "call", "op": "status", "run": "r1", "time": time, "code": 200, "body": body}

    submission = {"job": ["lab", 4, 4, 4], "who": "ada", "key": "first", "began": 0}
    lines = [
        {"kind": "call", "op": "submit", "time": 0, "code": 200, **submission, "body": {"run": "r1"}},
        {"kind": "fault", "fault": "kill", "began": 2.5, "time": 3.0},
        *map(look, [1, 2, 3, 4, 5, 6, 7], [10, 20, 20, 5, 15, 25, 35]),
    ]
    assert list(losses.time_lost(Trial(lines))) == [("kill", 0.5, pytest.approx(3.5), pytest.approx(2.0))]


@pytest.mark.parametrize(("gone_at", "breach_count"), [(5, 1), (7, 0)])
def test_a_checkpoint_must_stay_until_its_own_member_has_a_newer(gone_at: float, breach_count: int) -> None:
    shard = {"file": "half", "copies": [{"machine": "m1"}]}
    history = [
        {"event": "checkpoint", "member": 2, "time": 2, "gate_index": 10, "shards": [shard]},
        {"event": "checkpoint", "member": 4, "time": 3, "gate_index": 20, "shards": []},
        {"event": "member_done", "member": 4, "time": 4},
        {"event": "member_done", "member": 2, "time": 6},
        {"event": "done", "time": 6},
    ]
    call = {"kind": "call", "who": "fay", "code": 200}
    lines = [
        call | {"op": "submit", "job": ["lab", 4, 4, 4], "body": {"run": "r1"}},
        call | {"op": "history", "run": "r1", "body": {"same": 0, "new": history}},
        {"kind": "shard gone", "machine": "m1", "file": "half", "time": gone_at},
    ]
    assert len(list(saving.saved_files_exist(Trial(lines)))) == breach_count


@pytest.mark.parametrize(
    ("events", "breach_count"),
    [
        ([("batch", 0, 2), ("lost", 0, 2), ("batch", 0, 3)], 0),
        ([("batch", 0, 2), ("batch", 1, 3)], 1),
        ([("batch", 0, 2)], 1),
    ],
)
def test_a_member_is_saved_exactly_once(events: list[tuple[str, int, int]], breach_count: int) -> None:
    copies = [{"machine": "m1"}, {"machine": "m2"}]
    history = [
        {"event": kind, "first": first, "stop": stop, "copies": copies} for kind, first, stop in events
    ]
    call = {"kind": "call", "who": "hal", "code": 200}
    lines = [
        call | {"op": "submit", "job": ["trajectory", 4, 4, 4], "body": {"run": "r1"}},
        call | {"op": "status", "run": "r1", "body": {"stale": "", "member_count": 3}},
        call | {"op": "history", "run": "r1", "body": {"same": 0, "new": [*history, {"event": "done"}]}},
    ]
    assert len(list(saving.each_batch_is_saved_once(Trial(lines)))) == breach_count


@pytest.mark.parametrize(("gate_index", "breach_count"), [(20, 0), (0, 1), (30, 1)])
def test_shots_go_on_from_their_saved_batches(gate_index: int, breach_count: int) -> None:
    history = [{"event": "batch", "first": 1, "stop": 3}, {"event": "restart", "gate_index": gate_index}]
    call = {"kind": "call", "who": "hal", "code": 200, "run": "r1"}
    lines = [
        call | {"op": "submit", "run": "", "job": Job("trajectory", 4, 4, 4, shots=3), "body": {"run": "r1"}},
        call | {"op": "status", "body": {"stale": "", "member_count": 3, "gate_count": 30}},
        call | {"op": "history", "body": {"same": 0, "new": history}},
    ]
    assert len(list(saving.restarts_keep_the_saved_batches(Trial(lines)))) == breach_count


@pytest.mark.parametrize("kind", ["batch", "batch_begun"])
@pytest.mark.parametrize(
    ("seen_at", "is_intact", "breach_count"), [(9, True, 0), (9, False, 1), (15, True, 1)]
)
def test_a_saved_batch_is_on_its_disks(kind: str, seen_at: int, is_intact: bool, breach_count: int) -> None:
    saved = {"event": kind, "time": 10, "first": 0, "file": "f", "copies": [{"machine": "m1"}]}
    call = {"kind": "call", "who": "hal", "code": 200, "run": "r1"}
    lines = [
        call | {"op": "submit", "run": "", "job": Job("trajectory", 4, 4, 4, shots=3), "body": {"run": "r1"}},
        call | {"op": "history", "body": {"same": 0, "new": [saved, {"event": "done", "time": 20}]}},
        {"kind": "blind", "machine": "m1", "began": 0, "time": 1},
        {"kind": "batch file", "machine": "m1", "file": "f", "time": seen_at, "is_intact": is_intact},
    ]
    assert len(list(saving.saved_batches_exist(Trial(lines)))) == breach_count


def test_the_checker_and_the_load_import_nothing_of_the_cluster() -> None:
    program = "import sys, tests.faults.check, tests.faults.load; print(*sys.modules)"
    top = Path(__file__).parents[2]
    loaded = subprocess.run(
        [sys.executable, "-c", program], cwd=top, capture_output=True, text=True, check=True
    )
    modules = set(loaded.stdout.split()) - {examples.__name__, examples.__package__}  # The load's circuits.
    rooms = {name.split(".")[1] for name in modules if name.startswith("bondchain.")}
    assert {"mps"} <= rooms <= {"mps", "readout", "results", "reference", "circuit", "errors", "system"}
    of_system = {name for name in loaded.stdout.split() if name.startswith("bondchain.system.")}
    assert of_system <= {
        "bondchain.system.children",
        "bondchain.system.claims",
        "bondchain.system.memory",
        "bondchain.system.parser_race",
        "bondchain.system.strict_json",  # The compiler reads noise models with it.
        "bondchain.system.threads",  # It scans a file on one of these.
    }
