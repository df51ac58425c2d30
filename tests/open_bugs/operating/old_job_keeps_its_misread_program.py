"""P27: a program means what its circuit means, or is refused.

Release 0.2 compiled a reversed controlled block forwards. Such a job had not begun at the upgrade, and is
resumed. Today's release runs the old program. The control submits the file again, under the job's key.

Found by a model, in a reading of journal/compiler/editions.md.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict

unpack("open-bugs-unfinished", FOLDER)
with OneHost(FOLDER / "misread", "--machines", 2, "--nodes", 2) as cluster:
    job = cluster.folder / "misread.qpy", "--max-bond", 4, "--key", "misread"
    if CONTROL and (again := cluster.call("submit", *job)).returncode:
        verdict(False, said(again))
    cluster.call("resume", "r5")
    if isinstance(result := cluster.result("r5", "--wait", timeout=30), str):
        verdict(False, f"there is no result: {result}")
z, warnings = result["observables"]["Z1"], result["warnings"]
verdict(abs(z - 0.9653) > 1e-4, f"Z1 is {z:g}, for 0.9653, with the warnings {warnings}")
