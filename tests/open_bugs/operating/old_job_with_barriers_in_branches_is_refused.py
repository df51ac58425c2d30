"""Promised: all that an earlier release has stored opens (P71), and every call may be repeated (P52).

The scene: commit 7a6028b3 has run a job that reads a series, with a barrier in each branch of an `if`. After
the upgrade, the same command is refused under its key. The control repeats a job with no series.

The cause: the old program also reads between the branches, at a state that no shot has. To take it for the
same job could give that state's values, and to replace it would drop what it has saved.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict
from tests.release.make_branching_run import PLAIN, SERIES

unpack("7a6028b3-branches", FOLDER)
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    again = cluster.call("submit", *(PLAIN if CONTROL else SERIES).split(), cwd=FOLDER)
verdict(again.returncode != 0, f"the same command gives: {again.stdout or said(again)}")
