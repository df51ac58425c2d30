"""Machines that fail together: a whole rack, or both holders of a checkpoint."""

from pathlib import Path

from tests.faults.scene import IMPATIENT_S, scene
from tests.faults.test_disks import holders, on_workers_only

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


def test_both_copies_stay_unreachable_and_the_run_goes_on_without_them(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        saved = s.save_at(40)
        lost = holders(on_workers_only(saved))
        with s.without(*lost):
            retired = s.wait_for_event("retired", lambda event: event["gate_index"] == saved["gate_index"])
            assert set(retired["machines"]) == set(lost)
            s.finish()
