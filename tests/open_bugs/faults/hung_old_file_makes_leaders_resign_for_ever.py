"""P46, P7a: a leader whose disk fails lets a better one lead, and a copy that cannot be read costs little.

The reads of one finished job's circuit hang on all three coordinators, as they might on a shared file server.
All other reads and all writes succeed. Each leader then resigns after twice the grace period, for as long as
that lasts, though no other is better off. In the control they hang on one coordinator.

Found by a model, in an independent test of a fix. The cause: `has_working_disk` is false for one hung read,
and `Handover.tick` asks whether any machine's disk works, not whether a candidate's does.
"""

import os
import subprocess
import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for, within

CODE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int file, void *to, size_t size) {
    char link[32], path[512] = {0}, *sign = getenv("READS_HANG");
    if (sign && !access(sign, F_OK)) {
        sprintf(link, "/proc/self/fd/%d", file);
        if (readlink(link, path, 511) > 0 && strstr(path, "/r1-") && strstr(path, ".program"))
            while (!access(sign, F_OK)) usleep(100000);
    }
    return syscall(SYS_read, file, to, size);
}
"""

library = str(FOLDER / "stalled.so")
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=CODE.encode(), check=True)
with Fixed(FOLDER, "a", coordinators=3) as cluster:

    def count_resignations():
        return sum(cluster.log(head).count("resigning: the disk") for head in cluster.heads)

    for head in cluster.heads:
        os.environ.update(LD_PRELOAD=library, READS_HANG=str(FOLDER / f"{head}.hangs"))
        cluster.start(head)
    del os.environ["LD_PRELOAD"]
    cluster.wait_until_heard(*cluster.heads)
    run = cluster.must("submit", brick_file(FOLDER / "circuit.qasm"), "--max-bond", 4)
    wait_for("three copies", lambda: len(list(cluster.disks.glob(f"head*/{run}/input/*.program"))) == 3)
    cluster.start("a")
    wait_for("the result", lambda: cluster.status(run).get("state") == "done")
    for head in cluster.heads[: 1 if CONTROL else 3]:
        (FOLDER / f"{head}.hangs").touch()
    began_s = time.monotonic()
    within(75, lambda: count_resignations() >= 3, every=0.5)
    count = count_resignations()
verdict(count >= 3, f"{count} leaders have resigned in {time.monotonic() - began_s:.0f} s")
