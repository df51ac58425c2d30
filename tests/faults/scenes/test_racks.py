"""Machines that fail together: a whole rack, or both holders of a checkpoint."""

import shutil
import time
from pathlib import Path

from tests.faults.harm.outages import expect_service_without
from tests.faults.scene import IMPATIENT_S, scene
from tests.faults.scenes.test_disks import holders, on_workers_only

RACKS = {"near": ["c0", "m0", "m1"], "far": ["m2", "m3"]}


def test_a_lost_rack_costs_no_checkpoint(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S, racks=RACKS) as s:
        saved = s.save_at(40)
        for shard in saved["shards"]:
            assert len(set(holders(shard)) & set(RACKS["far"])) == 1
        s.cluster.kill(*RACKS["far"])
        assert s.wait_for_event("restart")["gate_index"] == saved["gate_index"]
        s.save_at(60)
        assert any("no machine of another rack" in warning for warning in s.status()["warnings"])
        s.cluster.start(*RACKS["far"])
        s.wait_for_status("copies in both racks again", lambda status: not status["warnings"])
        s.finish()
        assert not s.events("retired")


def test_both_copies_stay_unreachable_and_the_run_waits_for_them(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        saved = s.save_at(40)
        lost = holders(on_workers_only(saved))
        with s.without(*lost):
            s.wait_for_status("a pause", lambda status: "saved only on" in status["reason"])
            time.sleep(4 * IMPATIENT_S)  # An earlier release gave up after three grace periods.
            status = s.status()
            assert (status["state"], status["saved_gate_index"]) == ("paused", saved["gate_index"])
            assert all(word in status["reason"] for word in (*lost, "machine gone"))
        assert s.wait_for_event("restart")["gate_index"] == saved["gate_index"]
        s.finish()
        assert not s.events("retired")


def test_a_rack_is_lost_before_an_empty_disk_is_repaired(tmp_path: Path) -> None:
    """As in the campaign's seed 72001. A result waits for the rack, and nothing else does."""
    with scene(tmp_path, IMPATIENT_S, racks=RACKS) as s:
        cluster, result = s.cluster, s.finish()
        cluster.wait_for_copies(2, in_racks=True)
        [point] = (name for name in cluster.saved_files()[s.run] if "/points/" in name)
        emptied = [name for name in RACKS["near"] if (cluster.files(name) / point).exists()]
        cluster.kill(*emptied, *RACKS["far"])
        with s.without(*RACKS["far"]):
            with s.damaging(*emptied):
                for name in emptied:
                    shutil.rmtree(cluster.files(name))
            cluster.start(*emptied)
            expect_service_without(cluster, RACKS["far"], within_s=240)
            refusal = s.operator.result(s.run)
            assert refusal["code"] == 503 and point in refusal["body"]
        assert s.settled(lambda: s.operator.result(s.run)) == result
        cluster.wait_for_copies(2, in_racks=True)
        assert not s.events("lost")
