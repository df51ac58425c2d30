"""kill -9 at the worst moments. Each scene ends with the reference's bits, or fails."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from tests.faults.cluster import wait_for
from tests.faults.jobs import BONDCHAIN, reference
from tests.faults.scene import JOB, Traps, scene

MANIFEST = '"event":"checkpoint"'


def test_a_node_dies_in_a_gate_across_a_cut(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        saved = s.save_at(40)
        s.traps.arm("gate", "kill", where="^m1-0 .*site=12,")  # Site 12 belongs to m2.
        s.allow(80)
        s.traps.wait("gate")
        assert s.wait_for_event("restart")["gate_index"] >= saved["gate_index"]


def test_a_node_dies_with_half_a_shard_written(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        saved = s.save_at(40)
        s.traps.arm("fsync", "kill", where=r"^m2-0 .*/checkpoint-.*\.part")
        s.allow(80)
        half_written = Path(s.traps.wait("fsync")["where"].split()[1])
        assert s.wait_for_event("restart")["gate_index"] == saved["gate_index"]
        s.save_at(80)
        wait_for("the half-written file to be removed", lambda: not half_written.exists())


def test_a_node_dies_during_a_restart(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        saved = s.save_at(40)
        s.traps.arm("load", "kill", where="^m3-0 ")
        s.cluster.processes("m0")[0].kill()
        s.traps.wait("load")
        assert (
            s.wait_for_event("restart", lambda event: event["attempt"] == 3)["gate_index"]
            == saved["gate_index"]
        )


def test_a_second_death_is_not_blamed_on_the_checkpoint_that_the_attempt_began_from(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        s.save_at(20)
        s.cluster.processes("m0")[0].kill()
        s.wait_for_event("restart")
        s.save_at(40)
        s.save_at(60)  # The checkpoint at layer 20 is no more.
        s.cluster.processes("m1")[0].kill()
        second = s.wait_for_event("restart", lambda event: event["attempt"] == 3)
        assert second["reason"] == "m1-0 was restarted"


def test_a_node_dies_during_the_readout(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        s.save_at(100)
        s.traps.arm("readout", "kill", where="^m1-0 ")
        assert s.finish()["counts"]["restarts"] >= 1
        assert s.traps.sprung("readout")


def test_nodes_die_in_the_middle_of_a_time_series(tmp_path: Path) -> None:
    with scene(tmp_path, job=JOB._replace(every_layers=7)) as s:
        for layer, node in (30, "m0-0"), (60, "m2-0"), (90, "m3-0"):
            s.traps.arm("readout", "kill", where=f"^{node} ")
            s.save_at(layer)
            assert s.traps.sprung("readout")
            s.wait_for_status("the node to return", lambda status: len(status["nodes"]) == 4)


@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("moment", ["before commit", "after commit"])
def test_the_leader_dies_at_a_manifest_and_no_work_is_lost(
    tmp_path: Path, moment: str, coordinators: int
) -> None:
    with scene(tmp_path, coordinators=coordinators) as s:
        s.save_at(40)
        s.traps.arm(moment, "kill", where=MANIFEST)
        s.save_at(80)
        s.traps.wait(moment)  # The history shows a commit a moment before the leader learns of it.
        assert s.finish()["counts"]["restarts"] == 0


@pytest.mark.parametrize("moment", ["before commit", "after commit"])
def test_everything_dies_at_a_manifest_and_only_a_committed_one_counts(tmp_path: Path, moment: str) -> None:
    with scene(tmp_path) as s:
        older = s.save_at(40)
        s.traps.arm(moment, "stop", where=MANIFEST)
        s.allow(41)
        s.traps.wait(moment)
        s.cluster.kill(*s.cluster.hosts)
        s.cluster.start(*s.cluster.hosts)
        resumed_at = s.wait_for_event("restart")["gate_index"]
        assert (resumed_at > older["gate_index"]) == (moment == "after commit")


def test_all_three_coordinators_and_every_node_die_at_once(tmp_path: Path) -> None:
    with scene(tmp_path, coordinators=3) as s:
        saved = s.save_at(40)
        s.cluster.kill(*s.cluster.hosts)
        s.cluster.start(*s.cluster.hosts)
        assert s.wait_for_event("restart")["gate_index"] == saved["gate_index"]


@pytest.mark.parametrize(("nodes", "machines"), [(4, 2), (3, 3), (1, 1)])
def test_everything_dies_and_the_same_command_resumes(tmp_path: Path, nodes: int, machines: int) -> None:
    traps, circuit, out = Traps(tmp_path / "traps"), tmp_path / "circuit.qasm", tmp_path / "result.json"
    circuit.write_text(JOB.qasm())
    options = [
        f"--max-bond={JOB.max_bond}",
        f"--dir={tmp_path / 'run'}",
        f"--out={out}",
        "--checkpoint-every=0",
    ]
    command = [*traps.launcher, *BONDCHAIN, "run", circuit, *options, "--no-balance"]

    traps.put("hold", layer=40)
    traps.arm("after commit", "note", where='"layer":40,')
    with subprocess.Popen([*command, "--nodes=4", "--machines=2"], stdout=subprocess.DEVNULL) as first:
        try:
            traps.wait("after commit")
            traps.arm("gate", "stop")
            traps.remove("hold")
            traps.wait("gate")
        finally:
            for process in [first, *psutil.Process(first.pid).children(recursive=True)]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)

    subprocess.run([*command, f"--nodes={nodes}", f"--machines={machines}"], check=True, capture_output=True)
    assert json.loads(out.read_text())["state_digest"] == reference(JOB).result["state_digest"]
    history = subprocess.check_output([*BONDCHAIN, "history", f"--dir={tmp_path / 'run'}"]).splitlines()
    restart = next(event for event in map(json.loads, history) if event["event"] == "restart")
    assert restart["gate_index"] == 460  # Where layer 40 begins.
    subprocess.run([*BONDCHAIN, "verify", f"--dir={tmp_path / 'run'}"], check=True)


def test_a_node_dies_with_sites_in_single_precision(tmp_path: Path) -> None:
    job = JOB._replace(max_bond=32)
    assert reference(job).result["counts"]["single_precision_gates"] > 0
    with scene(tmp_path, job=job) as s:
        saved = s.save_at(40)
        s.traps.arm("gate", "kill", where="^m1-0 .*site=12,")
        s.allow(80)
        s.traps.wait("gate")
        assert s.wait_for_event("restart")["gate_index"] >= saved["gate_index"]
