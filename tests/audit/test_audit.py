"""The audit stands apart, matches its list of promises, and catches forged records. No cluster is started."""

import math
import re
from pathlib import Path
from random import Random

import pytest

from tests.audit import check, doctor, jobs

AUDIT = Path(__file__).parent
PAGE = (AUDIT.parent / "promises.md").read_text()


def test_it_imports_nothing_that_it_judges():
    forbidden = re.compile(r"^\s*(from|import) (bondchain|tests\.(?!audit))", re.MULTILINE)
    assert [path.name for path in AUDIT.rglob("*.py") if forbidden.search(path.read_text())] == []


def test_no_promise_has_left_the_list():
    numbers = [int(each) for each in re.findall(r"^\| P(\d+) ", PAGE, re.MULTILINE)]
    assert numbers == list(range(1, max(72, len(numbers)) + 1))


def test_each_check_has_a_promise_and_a_lie():
    assert set(re.findall(r"`([a-z]+(?:_[a-z]+)+)`", PAGE)) == set(check.CHECKS)
    assert {name for name, _ in doctor.LIES} == set(check.CHECKS)


def test_the_tests_that_the_list_names_exist():
    assert [
        name for name in re.findall(r"`(tests/\S+)`", PAGE) if not (AUDIT.parents[1] / name).exists()
    ] == []


def test_a_checkpoint_beyond_an_early_stop_is_held_against_its_own_gate(tmp_path):
    (circuit := tmp_path / "circuit.qasm").write_text("\n".join(jobs.kicked(Random(1), 8, 30)))
    job = jobs.Job("stops early", (circuit,), (2,), {"stop_below_fidelity": 0.5})
    stopped = jobs.reference(job)
    assert jobs.digest_at(job, None, stopped["gate_index"]) == stopped["state_digest"]
    assert jobs.digest_at(job, None, stopped["gate_index"] + 1) != stopped["state_digest"]


def call(time, op, body, **about):
    return {"kind": "call", "time": time, "began": time, "op": op, "code": 200, "body": body, **about}


def layout(time, *nodes, attempt=1):
    return {"event": "layout", "time": time, "attempt": attempt, "ranges": [{"node": each} for each in nodes]}


def record(events=(), value=0.25, more=(), lent_tasks=0):
    """Of one run, whose reference has the value 0.25."""

    def result(value, lent_tasks=0):
        counts = {"restarts": 0, "lent_tasks": lent_tasks}
        return {"arithmetic": "a", "counts": counts, "observables": {"Z0": value}}

    history = [layout(0), {"event": "checkpoint", "gate_index": 10}, *events]
    bodies = {"result": result(value, lent_tasks)}
    bodies |= {str(at): {"time": 5} | event for at, event in enumerate(history)}
    return [
        {"kind": "cluster", "time": 0},
        *({"kind": "body", "digest": digest, "value": body} for digest, body in bodies.items()),
        call(1, "submit", {"run": "r1"}, job="plain"),
        call(8, "history", list(bodies)[1:], run="r1"),
        call(9, "result", "result", run="r1", job="plain"),
        {"kind": "reference", "job": "plain", "result": result(0.25)},
        *more,
    ]


GARBLED_LOG = {"kind": "log", "machine": "c0", "lines": ['MemoryError: {"message": "Traceback"}']}
DROPPED_LOG = GARBLED_LOG | {
    "lines": ['{"time": 3, "message": "a connection was dropped for lack of memory"}']
}
SQUEEZE = {
    "kind": "fault",
    "fault": "the leader runs short of memory",
    "began": 2,
    "time": 6,
    "victims": ["c0"],
}
RETIRED = {"event": "retired", "gate_index": 10, "reason": "every copy of sites 0-3 is gone"}
NEWER, THINNED = {"event": "checkpoint", "gate_index": 20}, {"event": "thinned", "gate_index": 10}
REMOVAL = {
    "kind": "fault",
    "fault": "forged",
    "began": 2,
    "time": 6,
    "victims": [],
    "runs": ["r1"],
    "how": "removed",
}


@pytest.mark.parametrize(
    ("name", "true", "forged"),
    [
        ("results_are_the_references", record(), record(value=math.nextafter(0.25, 1))),
        (
            "restarts_use_the_newest_checkpoint",
            record([{"event": "restart", "gate_index": 10}]),
            record([{"event": "restart", "gate_index": 0}]),
        ),
        (
            "restarts_use_the_newest_checkpoint",
            record([NEWER, THINNED, RETIRED | {"gate_index": 20}, {"event": "restart", "gate_index": 0}]),
            record([NEWER, THINNED, RETIRED | {"gate_index": 20}, {"event": "restart", "gate_index": 10}]),
        ),
        ("restarts_use_the_newest_checkpoint", record([NEWER, THINNED]), record([THINNED])),
        ("no_process_crashes", record(), record(more=[GARBLED_LOG])),
        *(
            ("no_process_crashes", record(more=[SQUEEZE, DROPPED_LOG]), record(more=[other, DROPPED_LOG]))
            for other in (SQUEEZE | {"victims": ["c1"]}, SQUEEZE | {"began": 4}, SQUEEZE | {"fault": "other"})
        ),
        ("nothing_saved_is_lost", record([RETIRED], more=[REMOVAL]), record([RETIRED])),
        (
            "no_restart_falls_back",
            record([RETIRED], more=[REMOVAL, call(3, "declare", None, state="gone")]),
            record([RETIRED], more=[REMOVAL]),
        ),
    ],
)
def test_a_forged_record_is_caught(name, true, forged):
    assert not check.check(true, [name])[0]
    assert check.check(forged, [name])[0]


def status(time, state="running", nodes=("m0-0",), reason="", stale=False, attempt=1):
    body = {"state": state, "nodes": nodes, "reason": reason, "stale": stale, "gates_done": time}
    return call(time, "status", body | {"attempt": attempt}, run="r1", server="c0")


def fault(name, began, until, *traits):
    about = {"traits": traits, "victims": [], "is_alone": True}
    return {"kind": "fault", "fault": name, "began": began, "time": until, **about}


def restarted_at(time, *more):
    """The first attempt begins at 1 s, and a gentle fault lasts from 10 s to 20 s."""
    events = [
        {"event": "layout", "attempt": 1, "time": 1},
        {"event": "layout", "attempt": 2, "time": time},
        {"event": "restart", "attempt": 2, "time": time, "gate_index": 10, "reason": "m0-0 was restarted"},
    ]
    return record(events, more=[fault("kill the leader", 10, 20, "gentle"), *more])


@pytest.mark.parametrize(
    ("lines", "is_breach"),
    [
        pytest.param(restarted_at(11, status(9, "paused", ())), False, id="suspended before"),
        pytest.param(restarted_at(30, status(23, "paused", ())), False, id="suspended after"),
        pytest.param(restarted_at(11), True, id="nobody looked"),
        pytest.param(restarted_at(11, status(9)), True, id="running before"),
        pytest.param(restarted_at(11, status(9, "paused")), True, id="paused with its nodes"),
        pytest.param(restarted_at(11, status(0.5, "queued", ())), True, id="no nodes before it began"),
        pytest.param(restarted_at(11, status(9, "paused", (), stale=True)), True, id="only by hearsay"),
        pytest.param(restarted_at(30, status(9), status(12, "paused", ())), True, id="resumed long after"),
        pytest.param(restarted_at(30, status(12, "queued", (), attempt=0)), False, id="not yet committed"),
        pytest.param(restarted_at(11, status(2, "queued", (), attempt=0)), True, id="nor is that an excuse"),
    ],
)
def test_a_rollback_counts_against_the_fault_in_which_its_attempt_ended(lines, is_breach):
    assert bool(check.check(lines, ["gentle_faults_cost_no_rollback"])[0]) == is_breach


@pytest.mark.parametrize(
    ("statuses", "is_breach"),
    [
        pytest.param([status(2), status(9, "paused", ())], False, id="suspended before"),
        pytest.param([status(2), status(9)], True, id="running before"),
        pytest.param([status(0.5, "queued", ()), status(9)], True, id="no nodes before it began"),
        pytest.param([status(9, "paused", ())], True, id="never seen with nodes"),
    ],
)
def test_the_attempt_of_a_run_in_batches_is_dated_by_its_statuses(statuses, is_breach):
    lines = restarted_at(11, *statuses)
    for line in lines:
        if line["kind"] == "body" and line["value"].get("event") == "layout":
            line["value"]["event"] = "batch"
    assert bool(check.check(lines, ["gentle_faults_cost_no_rollback"])[0]) == is_breach


@pytest.mark.parametrize(
    ("share_at", "is_breach"),
    [
        pytest.param(lambda time: time // 10 / 4, False, id="it grows every 10 s"),
        pytest.param(lambda time: time // 20 / 4, True, id="it grows every 20 s"),
        pytest.param(lambda time: 0.5, True, id="only its age grows"),
    ],
)
def test_a_long_task_counts_as_progress_only_when_its_share_grows(share_at, is_breach):
    still = {
        "gates_done": 1,
        "phase": "gates",
        "phase_done": 0,
        "members_done": 0,
        "max_bond": 2,
        "ladder": None,
    }
    statuses = [status(time) for time in range(30)]
    for each in statuses:
        each["body"] |= still | {"long_tasks": [{"elapsed_s": each["time"], "done": share_at(each["time"])}]}
    assert bool(check.check(record(more=statuses), ["running_means_progress"])[0]) == is_breach


NO_LEADER = "no coordinator leads: one is being chosen"


@pytest.mark.parametrize(
    ("harm", "reason", "is_breach"),
    [
        (fault("kill two coordinators", 10, 20), NO_LEADER, False),
        (fault("kill two coordinators", 10, 11), NO_LEADER, False),  # They have yet to choose a leader.
        (fault("kill two coordinators", 10, 20), "no answer from m0-0", True),
        (fault("kill two coordinators", 2, 8), NO_LEADER, True),
        (fault("kill two coordinators", 13, 20), NO_LEADER, True),
        (fault("kill the leader", 10, 20), NO_LEADER, True),
        (fault("keep killing coordinators", 10, 20), NO_LEADER, True),
    ],
)
def test_only_the_loss_of_the_quorum_excuses_a_pause_that_no_history_has(harm, reason, is_breach):
    lines = record(more=[harm, status(9), status(12, "paused", reason=reason, stale=True), status(25)])
    assert bool(check.check(lines, ["followers_do_not_invent_pauses"])[0]) == is_breach


def death(victim, began):
    return fault("kill the leader", began, began + 1) | {"victims": [victim]}


def no_quorum(began, until):
    return {"kind": "no quorum", "began": began, "time": until}


TWO_DEATHS, OUTAGE = [death("c0", 6), death("c1", 10)], no_quorum(10, 20)


@pytest.mark.parametrize(
    ("more", "reason", "is_breach"),
    [
        pytest.param([*TWO_DEATHS, OUTAGE], NO_LEADER, False, id="the first was still catching up"),
        pytest.param([*TWO_DEATHS, OUTAGE], "no answer from m0-0", True, id="another reason"),
        pytest.param(TWO_DEATHS, NO_LEADER, True, id="etcd went on"),
        pytest.param([death("c1", 10), OUTAGE], NO_LEADER, True, id="one death"),
        pytest.param([death("c1", 6), death("c1", 10), OUTAGE], NO_LEADER, True, id="one died twice"),
        pytest.param([death("m0", 6), death("c1", 10), OUTAGE], NO_LEADER, True, id="one was a worker"),
        pytest.param([*TWO_DEATHS, {"kind": "whole", "time": 9}, OUTAGE], NO_LEADER, True, id="it was back"),
        pytest.param([*TWO_DEATHS, no_quorum(13, 20)], NO_LEADER, True, id="before the outage"),
        pytest.param([death("c0", 2), death("c1", 4), no_quorum(4, 8)], NO_LEADER, True, id="after it"),
    ],
)
def test_two_faults_excuse_such_a_pause_only_if_etcd_was_seen_to_stop(more, reason, is_breach):
    lines = record(more=[*more, status(9), status(12, "paused", reason=reason, stale=True), status(25)])
    assert bool(check.check(lines, ["followers_do_not_invent_pauses"])[0]) == is_breach


def pause(time, reason):
    return {"event": "paused", "time": time, "reason": reason}


def restart(time):
    return layout(time, "m0-0", attempt=2), {"event": "restart", "time": time, "attempt": 2, "reason": ""}


@pytest.mark.parametrize(
    ("how", "events", "lent_tasks", "is_breach"),
    [
        pytest.param("drain", [], 7, False, id="no restart"),
        pytest.param("drain", [], 0, True, id="nothing was spread"),
        pytest.param("drain", restart(4), 7, True, id="a restart for a drain"),
        pytest.param("kill", restart(4), 7, False, id="a restart for a kill"),
        pytest.param("kill", restart(40), 7, True, id="long after the kill"),
        pytest.param("kill", restart(2), 7, True, id="before the kill"),
        pytest.param("drain", [{"event": "suspended"}, *restart(6)], 7, False, id="the run had given way"),
        pytest.param("drain", [{"event": "done"}, *restart(60)], 7, False, id="a lost reading is made again"),
        pytest.param("drain", [*restart(4), {"event": "done"}], 7, True, id="a restart before the end"),
        pytest.param("drain", [pause(4, "no answer from m1-0")], 7, True, id="a pause for a drain"),
        pytest.param("pause", [pause(4, "no answer from m1-0")], 7, False, id="a pause for a silence"),
    ],
)
def test_only_a_member_that_is_lost_may_cost_a_restart(how, events, lent_tasks, is_breach):
    harm = {"kind": "member harmed", "run": "r1", "how": how, "phase": "in a step", "began": 3, "time": 5}
    lines = record([layout(1, "m0-0"), *events], more=[harm], lent_tasks=lent_tasks)
    assert bool(check.check(lines, ["only_a_lost_member_costs_a_restart"])[0]) == is_breach
    assert not check.check(lines, ["results_are_the_references"])[0]


@pytest.mark.parametrize(
    ("state", "folder", "has_intact_copy", "is_breach"),
    [
        ("cancelled", "points", False, False),
        ("cancelled", "input", False, False),
        ("cancelled", "points", True, True),
        ("cancelled", "checkpoint-1", False, True),
        ("cancelled", "work", False, True),
        ("done", "points", False, True),
        (None, "points", False, True),
    ],
)
def test_a_damaged_file_stays_only_as_the_last_of_a_cancelled_run(state, folder, has_intact_copy, is_breach):
    disks = {
        "m0": {f"r1/{folder}/a.b.damaged": False},
        "m1": {f"r1/{folder}/a.b": True} if has_intact_copy else {},
    }
    runs = [{"run": "r1", "state": state}] if state else []
    lines = record(more=[{"kind": "inventory", "disks": disks, "runs": runs}])
    assert bool(check.check(lines, ["what_is_dead_leaves_the_disks"])[0]) == is_breach


def heir(time, code, began=None):
    about = {"who": "ada", "name": "heir", "job": "heir", "kept_by": "r1", "intent": "new"}
    return call(time, "submit", {"run": "r2"}, **about) | {"code": code, "began": began or time}


FETCHED = call(10, "save state", "", run="r1", who="ada")
NOT_DELETED = call(12, "delete", "its state is being copied", run="r1", who="ada") | {"code": 409}


@pytest.mark.parametrize(
    ("more", "is_breach"),
    [
        pytest.param([heir(12, 409)], True, id="refused for no reason"),
        pytest.param([REMOVAL | {"time": 11}, heir(12, 409)], False, id="refused as the state is lost"),
        pytest.param([REMOVAL, heir(12, 409)], True, id="refused though it was computed again"),
        pytest.param([NOT_DELETED, heir(13, 200, began=11)], False, id="kept for an heir"),
        pytest.param([heir(11, 200), NOT_DELETED], True, id="kept for one that is confirmed"),
    ],
)
def test_a_kept_state_excuses_a_refusal_only_while_it_is_lost_or_being_copied(more, is_breach):
    first = call(1, "submit", {"run": "r1"}, who="ada", name="first", job="plain", intent="new")
    lines = [{"kind": "cluster", "time": 0}, first, FETCHED, *more]
    assert bool(check.check(lines, ["no_wrong_refusal"])[0]) == is_breach
