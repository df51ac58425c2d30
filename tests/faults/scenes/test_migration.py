"""Random layouts five times a second, with checkpoints on, and deaths in mid-migration."""

from pathlib import Path

import pytest

from tests.faults.cluster import wait_for
from tests.faults.scene import JOB, scene

VICTIMS = [
    ("migration", ""),  # A node, with sites on their way out.
    ("after commit", '"event":"layout"'),  # The leader, before any node has heard of the layout.
    ("migration", ""),
    ("before commit", '"event":"layout"'),
]


@pytest.mark.parametrize("coordinators", [1, 3])
def test_cuts_jump_while_nodes_and_leaders_die(tmp_path: Path, coordinators: int) -> None:
    job = JOB._replace(layers=2000, max_bond=12, every_layers=150)
    with scene(tmp_path, coordinators=coordinators, job=job) as s:
        s.traps.put("shuffle")
        for turn, (point, where) in enumerate(VICTIMS * 2):
            layouts = len(s.events("layout"))
            s.allow(200 * turn + 200)
            wait_for("a few moves", lambda layouts=layouts: len(s.events("layout")) >= layouts + 3)
            s.traps.arm(point, "kill", where)
            s.traps.wait(point)
        counts = s.finish()["counts"]
        assert counts["layout_epochs"] > 24
        assert counts["restarts"] >= 1
        assert counts["checkpoints"] >= 1
