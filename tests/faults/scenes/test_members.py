"""Members that come to harm in the middle of a gate. The campaign's profile "groups" also cuts them off."""

import os
import signal
import time
from pathlib import Path

import pytest

from tests.faults.harm.members import OWNERS, arm_member
from tests.faults.scene import JOB, scene


@pytest.mark.parametrize(
    ("action", "phase", "restart_count"),
    [
        ("kill", "as it is told to write", 1),
        ("kill", "as it is told to gather", 1),
        ("kill", "as it writes a first copy", 1),
        ("kill", "before it reports a second copy", 1),
        ("stop", "as it writes a second copy", 0),
        ("stop", "before it reports its weights", 0),
        ("raise", "before it reports its bundles", 1),
    ],
)
def test_a_lost_member_costs_one_restart_and_a_late_one_none(
    tmp_path: Path, action: str, phase: str, restart_count: int
) -> None:
    with scene(tmp_path, job=JOB._replace(workload="fsim", max_bond=48, layers=60)) as s:
        s.traps.put("groups", owners=OWNERS)
        s.wait_for_status(
            "two members",
            lambda status: len(status["nodes"]) == len(OWNERS) and {"m2-0", "m3-0"} <= set(status["lenders"]),
        )
        s.save_at(20)
        arm_member(s.traps, phase, action)
        s.allow(40)
        pid = s.traps.wait("group")["pid"]
        if action == "stop":
            time.sleep(1)
            os.kill(pid, signal.SIGCONT)
        counts = s.finish()["counts"]
        assert counts["lent_tasks"] > 0 and counts["restarts"] == restart_count
