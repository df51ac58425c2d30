"""After the upgrade, the very command that submitted a list of grids to release 0.2 is refused under its key.

Promised: all that an earlier release has stored opens (P71), and every call may be repeated (api.md, P52).

Release 0.2 runs a list of two circuits on a 6 x 6 grid. The cluster is upgraded, and the command is repeated.
In the control it submits one of the circuits alone.

Found in the project's own records.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict

unpack("open-bugs", FOLDER)
with OneHost(FOLDER / "lists", "--machines", 2, "--nodes", 2) as cluster:
    paths, job = (["grid0.qasm"], "r3") if CONTROL else (["grid0.qasm", "grid1.qasm"], "r4")
    again = cluster.call(
        "submit", *paths, "--max-bond", 16, "--key", f"grids-{len(paths)}", cwd=cluster.folder
    )
verdict(again.stdout.strip() != job, f"the command that made {job} gives: {again.stdout or said(again)}")
