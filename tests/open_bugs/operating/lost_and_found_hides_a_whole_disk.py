"""P32, P37: a sound data folder keeps files, also if it is the top of a disk of its own.

The guide has data folders be mount points. On ext4, such a folder has root's `lost+found`, which the
cluster's own login cannot read. The scan goes into every folder, fails there, and so lists no file of that
disk. Nothing can then be saved. Here `lost+found` has the mode 000, and root runs without its right to read
everything. The control makes no such folder.

Found by a model, in an independent test of the operator's tools. The cause: `FileSystem.walk` in
runtime/disk.py descends into folders that cannot be ours.
"""

import os
import sys

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, scratch, verdict

if os.geteuid() == 0 and "--unprivileged" not in sys.argv:
    rights = "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"
    FOLDER.rmdir()
    os.execvp("setpriv", ["setpriv", *rights, sys.executable, *sys.argv, "--unprivileged"])

with scratch() as folder, OneHost(folder, "--machines", 2, "--nodes", 2) as cluster:
    run, before = cluster.finish(brick_file(folder / "first.qasm"), "--max-bond", 8)
    cluster.down()
    for disk in () if CONTROL else cluster.dir.glob("machines/*"):
        (disk / "lost+found").mkdir(0)
    cluster.up()
    old = cluster.result(run, timeout=10)
    new = cluster.call("submit", brick_file(folder / "second.qasm", angle=0.9), "--max-bond", 8, timeout=30)
    errors = sorted(
        {each["disk_error"] for each in cluster.json("machine", "list") if each.get("disk_error")}
    )
    verdict(
        isinstance(old, str) or new.returncode != 0,
        f"the finished result is {'not ' * isinstance(old, str)}served, and a submission is "
        f"{'not ' * (new.returncode != 0)}confirmed. {' '.join(errors[:1])}",
    )
