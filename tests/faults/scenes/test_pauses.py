"""Nodes and leaders that stop, hang or merely take long."""

import os
import signal
from pathlib import Path

from tests.faults.caller import Caller
from tests.faults.cluster import wait_for
from tests.faults.scene import IMPATIENT_S, scene


def test_a_pause_within_the_grace_period_is_reported_and_loses_nothing(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        saved = s.save_at(40)
        s.traps.arm("gate", "stop", where="^m1-0 .*site=12,")
        s.allow(80)
        pid = s.traps.wait("gate")["pid"]
        status = s.wait_for_status("a pause", lambda status: "m1-0" in status["unreachable"])
        assert status["state"] == "paused"
        assert (
            saved["gate_index"] <= status["saved_gate_index"] <= status["gates_done"] < status["gate_count"]
        )
        s.wait_for_event("paused", lambda event: "m1-0" in event["reason"])
        os.kill(pid, signal.SIGCONT)
        assert s.finish()["counts"]["restarts"] == 0
        assert s.events("resumed")


def test_a_node_that_wakes_after_the_grace_period_changes_nothing(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        s.save_at(40)
        s.traps.arm(
            "gate", "stop", where="^m1-0 .*site=12,"
        )  # It holds a neighbour's site, ready to hand back.
        s.allow(60)
        pid = s.traps.wait("gate")["pid"]
        attempt = s.wait_for_event("restart")["attempt"]
        s.save_at(60)
        os.kill(pid, signal.SIGCONT)
        s.wait_for_status(
            "it to rejoin", lambda status: "m1-0" in status["nodes"] and status["attempt"] >= attempt
        )


def test_a_node_that_answers_but_makes_no_progress_is_replaced(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        s.save_at(40)
        s.traps.arm("gate", "hang", where="^m2-0 ")
        s.finish()
        assert any("m2-0 answers, but makes no progress" in event["reason"] for event in s.events("restart"))


def test_a_gate_that_takes_a_minute_is_no_failure(tmp_path: Path) -> None:
    with scene(tmp_path, grace_s=10.0) as s:  # The default.
        s.save_at(40)
        s.traps.arm("gate", ["work", 60], where="^m1-0 .*site=12,")
        result = s.finish()
        assert s.traps.sprung("gate")
        assert result["counts"]["restarts"] == 0


def test_a_leader_that_wakes_with_a_manifest_in_hand_changes_nothing(tmp_path: Path) -> None:
    with scene(tmp_path, coordinators=3) as s:
        s.save_at(40)
        s.traps.arm("before commit", "stop", where='"event":"checkpoint"')
        s.allow(60)
        sleeper = s.traps.wait("before commit")
        s.save_at(80)
        before = s.settled(lambda: s.operator.history(s.run))
        log = tmp_path / f"{sleeper['where'].split()[0]}.log"
        said = log.stat().st_size
        os.kill(sleeper["pid"], signal.SIGCONT)
        wait_for("its commit to be refused", lambda: b"resigning" in log.read_bytes()[said:])
        assert s.status()["saved_gate_index"] == s.events("checkpoint")[-1]["gate_index"]
        assert s.events("checkpoint") == [event for event in before if event["event"] == "checkpoint"]
        assert s.finish()["counts"]["restarts"] == 0


def test_status_answers_without_a_quorum_and_nothing_is_committed(tmp_path: Path) -> None:
    with scene(tmp_path, coordinators=3) as s:
        saved = s.save_at(40)
        s.cluster.signal(signal.SIGSTOP, "c0", "c1")
        s.allow(80)

        def names_them() -> bool:
            call = s.operator.status(s.run, stale=True)
            if call["code"] != 200 or not (status := call["body"])["stale"]:
                return False
            assert (status["state"], status["saved_gate_index"]) == ("paused", saved["gate_index"])
            return all(f"{name} does not answer" in status["reason"] for name in ("c0", "c1"))

        wait_for("a stale status that names the silent coordinators", names_them)
        s.cluster.signal(signal.SIGCONT, "c0", "c1")
        assert s.finish()["counts"]["restarts"] == 0


def test_a_former_leader_learns_that_a_machine_which_it_revoked_serves_again(tmp_path: Path) -> None:
    with scene(tmp_path, coordinators=3) as s:
        cluster = s.cluster
        s.save_at(40)
        call = wait_for(
            "a leader", lambda: (line := s.operator.declare("m3", "revoked"))["body"] is None and line
        )
        former = cluster.coordinators[cluster.servers.index(call["server"])]
        cluster.signal(signal.SIGSTOP, former)
        s.settled(lambda: s.operator.declare("m3", "serving"))
        cluster.signal(signal.SIGCONT, former)
        visitor = Caller("operator", [call["server"]], cluster.token, cluster.ca, cluster.record)

        def hears_it() -> bool:
            line = visitor.machines(stale=True)
            return line["code"] == 200 and any(m["name"] == "m3" and m["reachable"] for m in line["body"])

        wait_for("the former leader to hear m3", hears_it)
