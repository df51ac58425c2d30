"""Data folders in which a read neither ends nor fails. What is written meanwhile is read from the cache."""

import subprocess

from tests.open_bugs.scenes import FOLDER

CODE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(int file, const char *sign) {
    char link[32], path[512] = {0};
    if (!sign || access(sign, F_OK)) return;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 511) > 0 && strstr(path, "/disks/") && strstr(path, "/files/"))
        while (!access(sign, F_OK)) usleep(100000);
}
ssize_t read(int file, void *to, size_t size) {
    struct stat began, own;
    char *sign = getenv("READS_HANG");
    if (sign && !stat(sign, &began) && !fstat(file, &own) && own.st_mtime < began.st_mtime) stall(file, sign);
    return syscall(SYS_read, file, to, size);
}
int fsync(int file) { return stall(file, getenv("SYNCS_HANG")), syscall(SYS_fsync, file); }
"""


def start(cluster):
    library = str(FOLDER / "stalled.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=CODE.encode(), check=True)
    for name in cluster.hosts:
        signs = {f"{what.upper()}_HANG": str(sign(name, what)) for what in ("reads", "syncs")}
        cluster.start(name, LD_PRELOAD=library, **signs)
    cluster.up()


def sign(machine, what="reads"):
    """Its reads, or its syncs, hang while this file exists."""
    return FOLDER / f"{machine}.{what}"
