"""Lenders that come to harm in the middle of a loan. The campaign's profile "lending" also cuts them off."""

import os
import signal
from pathlib import Path

import pytest

from tests.faults.harm.lenders import OWNERS, arm_lender
from tests.faults.scene import JOB, scene


@pytest.mark.parametrize(
    ("action", "phase"),
    [
        ("kill", "between two steps"),
        ("stop", "before a first answer"),
        ("hang", "before a last answer"),
        ("garble", "before a last answer"),
    ],
)
def test_a_lender_costs_only_its_part(tmp_path: Path, action: str, phase: str) -> None:
    with scene(tmp_path, job=JOB._replace(workload="fsim", max_bond=48, layers=60)) as s:
        s.traps.put("loans", owners=OWNERS)
        s.wait_for_status(
            "two nodes that only lend",
            lambda status: len(status["nodes"]) == len(OWNERS) and {"m2-0", "m3-0"} <= set(status["lenders"]),
        )
        s.save_at(20)
        arm_lender(s.traps, phase, action)
        s.save_at(40)
        pid = s.traps.wait("loan")["pid"]
        if action == "stop":
            os.kill(pid, signal.SIGCONT)  # Its answer now comes twenty layers late.
        counts = s.finish()["counts"]
        assert counts["lent_tasks"] > 0 and counts["restarts"] == 0
