"""P10, P38: a failing disk is reported, and a pause blames no other kind of fault.

A preloaded library lets one machine's reads of a run's program hang. Its node falls silent, and nothing says
that its disk is the cause. The control has no hang.

Found in the project's own records. The cause: mps/program.py reads pages on the main thread, with no timer.
"""

# The bug needs a race to be won, so the expected failure is not strict.

import os
import random

from tests.open_bugs.circuit_files import qasm
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, must, verdict, wait_for, within

LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void stall(int file) {
    char link[40], path[4096] = "";
    if (access(SWITCH, F_OK)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, DISK, strlen(DISK))) return;
    if (strstr(path + strlen(DISK), "program")) while (!access(SWITCH, F_OK)) usleep(100000);
}
ssize_t read(int file, void *data, size_t size) {
    stall(file);
    return ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(file, data, size);
}
ssize_t pread64(int file, void *data, size_t size, off_t at) {
    stall(file);
    return ((ssize_t (*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread64"))(file, data, size, at);
}
"""
SWITCH, draw = FOLDER / "hangs", random.Random(1)
lines = [
    f"rx({draw.random():.6f}) q[{q}]; cz q[{q}],q[{q + 1}]; ry({draw.random():.6f}) q[{q + 1}];"
    for layer in range(3000)
    for q in range(layer % 2, 39, 2)
]

with Fixed(FOLDER, ["a", "b"]) as cluster:
    names = f'-DSWITCH="{SWITCH}"', f'-DDISK="{cluster.disk("a")}"'
    must(
        "-shared", "-fPIC", *names, file_of(LIBRARY, "hang.c"), "-o", FOLDER / "hang.so", "-ldl", program="cc"
    )
    cluster.up("head1", "b")
    os.environ["LD_PRELOAD"] = str(FOLDER / "hang.so")
    cluster.start("a")
    del os.environ["LD_PRELOAD"]
    cluster.wait_until_heard("a")
    run = cluster.must("submit", qasm(FOLDER / "a.qasm", 40, lines), "--max-bond", 24)
    wait_for("gates on a", lambda: (now := cluster.status(run)).get("gates_done") and "a-0" in now["nodes"])
    if not CONTROL:
        SWITCH.touch()
    told = set()

    def has_restarted():
        now = cluster.status(run)
        told.update([now.get("reason", ""), *now.get("warnings", ())])
        return now.get("restart_count")

    restart_count = within(25, has_restarted, every=0.5)
    told.update(each.get("reason", "") for each in cluster.history(run))
    SWITCH.unlink(missing_ok=True)
is_named = any("disk" in each for each in told)
verdict(restart_count and not is_named, f"the run had {restart_count or 0} restarts, and told {sorted(told)}")
