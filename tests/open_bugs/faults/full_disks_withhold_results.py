"""If another program fills the coordinators' disks, no result can be fetched and nothing deleted.

Promised: a store that is full says so, and still serves results and deletes (P73b).

Three coordinators keep their stores on a small disk. A run finishes, and its files lie on other disks.
Another program keeps the small one full, while a run with a series goes on. The control fills nothing.

Found in the project's own records.
"""

import subprocess
import threading
import time
from contextlib import suppress

from tests.open_bugs.circuit_files import brick_file, long_circuit
from tests.open_bugs.clusters import Fixed, in_own_namespace, small_disk
from tests.open_bugs.scenes import CONTROL, scratch, verdict, within


def keep_full(path):
    while True:
        with suppress(OSError), path.open("ab", buffering=0) as file:
            while True:
                file.write(bytes(2**16))
        time.sleep(0.1)


def members():
    return [each["store"] for each in cluster.json("store", "status", timeout=20) or ()]


in_own_namespace()
with (
    scratch() as folder,
    small_disk(folder / "small", "900m") as disk,
    Fixed(folder, "ab", coordinators=3) as cluster,
):
    for head in cluster.heads:
        (disk / head).mkdir(mode=0o700)
        cluster.disk(f"coordinator-{head}").mkdir(mode=0o700, parents=True)
        subprocess.run(["mount", "--bind", disk / head, cluster.disk(f"coordinator-{head}")], check=True)
    try:
        cluster.up()
        run, result = cluster.finish(brick_file(folder / "a.qasm"), "--max-bond", 8)
        cluster.must("submit", long_circuit(folder / "long.qasm"), "--max-bond", 32, "--every-layers", 10)
        if not CONTROL:
            threading.Thread(target=keep_full, args=(disk / "other-data",), daemon=True).start()
        began = time.monotonic()
        within(30, lambda: sum(each != "serving" for each in members()) > 1, every=2)
        lasted = time.monotonic() - began
        is_served = within(20, lambda: cluster.result(run, timeout=20) == result)
        is_deleted = cluster.call("delete", run, timeout=10).returncode == 0
        verdict(
            not (is_served and is_deleted),
            f"after {lasted:.0f} s, the result is {'not ' * (not is_served)}served, and the run is "
            f"{'not ' * (not is_deleted)}deleted; "
            f"the members say: {min(members(), default='nothing')[:110]}",
        )
    finally:
        for head in cluster.heads:
            subprocess.run(["umount", "-l", cluster.disk(f"coordinator-{head}")])
