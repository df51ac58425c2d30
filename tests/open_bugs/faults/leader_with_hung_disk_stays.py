"""P37, P46: a leader whose disk fails or is slow lets another lead, and a submission is confirmed within 30
s.

Three coordinators and two workers. The leader's disk hangs: whatever would change it blocks, and reading goes
on. All other disks are sound. A researcher then submits a Bell pair, and repeats that if it fails. We wait
for 40 s. In the control no disk hangs.

Found by a model, in an independent test of long runs under faults.
"""

import subprocess
import time
from contextlib import suppress

from tests.open_bugs.circuit_files import head
from tests.open_bugs.private_hosts import play, sh
from tests.open_bugs.scenes import FOLDER

WAIT_S = 40
HANGING_DISK = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(const char *path) {
    while ((*path != '/' || strstr(path, "/disks/")) && !access(getenv("HANGS_IF"), F_OK)) usleep(100000);
}
int fsync(int file) { hang(""); return syscall(SYS_fsync, file); }
int mkdir(const char *path, mode_t mode) { hang(path); return syscall(SYS_mkdirat, AT_FDCWD, path, mode); }
int unlinkat(int at, const char *path, int how) { hang(path); return syscall(SYS_unlinkat, at, path, how); }
int open64(const char *path, int flags, mode_t mode) {
    if (flags & O_CREAT) hang(path);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def scene(cluster, is_control):
    sh(f"cc -shared -fPIC -x c - -o {FOLDER}/hang.so", text=HANGING_DISK)
    for name in cluster.coordinators:
        cluster.start(name, LD_PRELOAD=f"{FOLDER}/hang.so", HANGS_IF=f"{FOLDER}/{name}.hangs")
    cluster.up()
    (file := cluster.folder / "bell.qasm").write_text(head(2) + "h q[0];\ncx q[0],q[1];\n")
    cluster.cli("result", "--wait", cluster.submit(file, "--max-bond=2"))
    time.sleep(5)
    leader = cluster.leader()
    if not is_control:
        (FOLDER / f"{leader}.hangs").touch()
    began = time.monotonic()
    while (left_s := began + WAIT_S - time.monotonic()) > 0:
        with suppress(subprocess.TimeoutExpired):
            done = cluster.cli("submit", file, "--max-bond=2", "--key=second", timeout=left_s)
            if done.returncode == 0:
                took_s = time.monotonic() - began
                return f"{'ok' if took_s < 35 else 'BUG'}: the submission was confirmed after {took_s:.0f} s"
    return (
        f"BUG: nothing was confirmed in {WAIT_S} s. The disk of {leader} hangs, and {cluster.leader()} leads"
    )


play(scene, workers={"m0": (1, 1), "m1": (1, 1)})
