"""A run under a threshold keeps its bits and its choices of precision while sites move and nodes die."""

from pathlib import Path

from tests.faults.cluster import wait_for
from tests.faults.jobs import reference
from tests.faults.scene import JOB, scene


def test_a_run_under_a_threshold_is_moved_and_killed_before_and_among_its_gates_in_single_precision(
    tmp_path: Path,
) -> None:
    job = JOB._replace(layers=160, max_bond=2**20, threshold=0.1)
    with scene(tmp_path, job=job) as s:
        for layer in 20, 100:
            saved, restart_count = s.save_at(layer), len(s.events("restart"))
            s.traps.put("shuffle")
            s.allow(layer + 30)
            s.traps.arm("migration", "kill")
            s.traps.wait("migration")
            wait_for("a restart", lambda count=restart_count: len(s.events("restart")) > count)
            assert s.events("restart")[-1]["gate_index"] >= saved["gate_index"]
        counts, expected = s.finish()["counts"], reference(job).result
        assert counts["single_precision_gates"] == expected["counts"]["single_precision_gates"] > 0
