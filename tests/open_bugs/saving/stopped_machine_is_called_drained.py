"""P87: a disk that is out of sight is never called drained.

A drained machine is killed, and `drain --wait` is given again at once. The control first waits out the grace
period.

Found in the project's own records.
"""

import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

with Fixed(FOLDER, "ab") as cluster:
    cluster.up()
    cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
    cluster.must("machine", "drain", "a", "--wait")
    cluster.kill("a")
    time.sleep(15 * CONTROL)
    done = cluster.call("machine", "drain", "a", "--wait", timeout=10)
verdict(done.returncode == 0, f"for the dead machine, `drain --wait` says: {done.stdout or said(done)}")
