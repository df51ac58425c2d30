"""Runs a command, and all that it starts, as on a kernel that has no Landlock."""

import ctypes
import os
import struct
import sys

WITHOUT_LANDLOCK = [sys.executable, "-IS", __file__]
WITHOUT_EITHER = [*WITHOUT_LANDLOCK, "--nor-seccomp"]

if __name__ == "__main__":
    # A filter for seccomp: load the call's number, answer ENOSYS to landlock_create_ruleset, allow the rest.
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 444), (0x06, 0, 0, 0x50000 | 38), (0x06, 0, 0, 0x7FFF0000)]
    if sys.argv[1] == "--nor-seccomp":  # Also answer EINVAL to prctl(PR_SET_SECCOMP).
        del sys.argv[1]
        prctl = {"x86_64": 157, "aarch64": 167}[os.uname().machine]
        steps[3:3] = [(0x15, 0, 3, prctl), (0x20, 0, 0, 16), (0x15, 0, 1, 22), (0x06, 0, 0, 0x50000 | 22)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    libc = ctypes.CDLL(None)
    assert libc.prctl(38, 1, 0, 0, 0) == 0  # No new privileges.
    assert libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
    os.execv(sys.argv[1], sys.argv[1:])
