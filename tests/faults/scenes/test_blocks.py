"""Sites in blocks cross cuts, are saved and are loaded again, on real processes that die."""

from pathlib import Path

import pytest

from tests.faults.cluster import wait_for
from tests.faults.scene import JOB, scene


@pytest.mark.parametrize("workload", ["fsim", "parity"])
def test_a_symmetric_run_is_moved_and_killed(tmp_path: Path, workload: str) -> None:
    with scene(tmp_path, job=JOB._replace(workload=workload, max_bond=48)) as s:
        saved = s.save_at(40)
        s.traps.put("shuffle")
        s.allow(80)
        wait_for("a few moves", lambda: len(s.events("layout")) >= 4)
        s.traps.arm("migration", "kill")
        s.traps.wait("migration")
        assert s.wait_for_event("restart")["gate_index"] >= saved["gate_index"]
        result = s.finish()
        assert result["counts"]["block_gates"] == result["gate_count"]
