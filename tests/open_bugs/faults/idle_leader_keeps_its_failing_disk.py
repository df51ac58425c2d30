"""P46, P37: a leader whose disk fails lets another lead, and a submission is confirmed within 30 s.

Every sync of bondchain's on the leader's disk fails, in a cluster that is idle. Both other coordinators are
sound. In the control it is a follower's disk that fails.

Found by a model that tested the core.
"""

import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.private_hosts import play, sh
from tests.open_bugs.scenes import said, wait_for

FAILING_SYNC = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { return access(getenv("FAILING"), F_OK) ? syscall(SYS_fsync, file) : (errno = EIO, -1); }
"""


def scene(cluster, is_control):
    library, path = cluster.folder / "failing.so", brick_file(cluster.folder / "a.qasm")
    sh(f"cc -shared -fPIC -x c - -o {library}", text=FAILING_SYNC)
    for name in cluster.hosts:
        cluster.start(name, LD_PRELOAD=str(library), FAILING=str(cluster.folder / f"{name}.failing"))
    run = cluster.up().submit(path, "--max-bond=8")
    wait_for("a result", lambda: cluster.status(run).get("state") == "done")
    wait_for("three voters", lambda: {each["store"] for each in cluster.get("/coordinators")} == {"serving"})
    time.sleep(3)  # For the third copies.
    victim = next(each["name"] for each in cluster.get("/coordinators") if each["leading"] != is_control)
    (cluster.folder / f"{victim}.failing").touch()
    began_s = time.monotonic()
    done = cluster.cli("submit", path, "--max-bond=4")
    took_s = time.monotonic() - began_s
    if done.returncode:
        return f"BUG: after {took_s:.0f} s, {said(done)}"
    return f"ok: the submission is confirmed after {took_s:.0f} s"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)})
