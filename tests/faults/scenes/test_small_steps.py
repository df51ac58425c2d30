"""A run of small Trotter steps keeps its bits on real processes that move its sites and die."""

from pathlib import Path

from tests.faults.cluster import wait_for
from tests.faults.jobs import reference
from tests.faults.scene import JOB, scene


def test_a_run_of_small_steps_is_moved_and_killed(tmp_path: Path) -> None:
    job = JOB._replace(workload="steps_u1", max_bond=16)
    with scene(tmp_path, job=job) as s:
        saved = s.save_at(40)
        s.traps.put("shuffle")
        s.allow(80)
        wait_for("a few moves", lambda: len(s.events("layout")) >= 4)
        s.traps.arm("migration", "kill")
        s.traps.wait("migration")
        assert s.wait_for_event("restart")["gate_index"] >= saved["gate_index"]
        assert s.finish()["counts"]["block_gates"] == reference(job).result["counts"]["block_gates"] > 0
