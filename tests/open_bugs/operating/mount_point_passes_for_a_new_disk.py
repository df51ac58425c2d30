"""P87, P73a: a disk that is out of sight is never called drained.

Head1's disk is copied before a joins, and a job then saves its result on a. The copy is put back, and a comes
up with a bare mount point. No note can be written in the folder `BONDCHAIN_NOTES`. In the control one can.

Found by a model, in a reading of runtime/folder_note.py: without that note, nothing tells the mount point
from a new machine's disk. It also passes once it has served for a day: see protocol/leader/disk_watch.py.
"""

import os

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, no_scene, verdict

with Fixed(FOLDER, "ab") as cluster:
    cluster.up("head1", "b")
    cluster.finish(circuit := brick_file(FOLDER / "circuit.qasm"), "--max-bond", 4)
    if not CONTROL:
        os.environ["BONDCHAIN_NOTES"] = str(FOLDER / "absent")
    cluster.kill(*cluster.groups)
    cluster.copy_head("older")
    cluster.up("head1", "a")
    run, _ = cluster.finish(circuit, "--max-bond", 8)
    cluster.kill(*cluster.groups)

    cluster.put_head_back("older")
    cluster.disk("a").rename(FOLDER / "disk")
    cluster.disk("a").mkdir(mode=0o700)
    if list(cluster.disks.glob(f"*/{run}/points/*")):
        no_scene("another disk has the result")
    cluster.up()
    is_drained = cluster.call("machine", "drain", "a", "--wait", timeout=20).returncode == 0
verdict(
    is_drained, f"a is {'' if is_drained else 'not '}called drained, and its disk has a result's last copy"
)
