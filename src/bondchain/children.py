"""Starting another Python process for one of our modules, if possible before it is needed.

Importing takes each process a few tenths of a second, which is most of a short job. So a command that will
probably need a child starts it first of all, and the two import side by side. That is why this module may
import only the standard library.
"""

import atexit
import os
import socket
import subprocess
import sys
from typing import NamedTuple

SUPERVISOR, COMPILER = "bondchain.cli.host", "bondchain.circuit.worker"
_ONE_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "RAYON_NUM_THREADS"], "1")


class Child(NamedTuple):
    process: subprocess.Popen[bytes]
    control: socket.socket  # The child's standard input. It does nothing until it is told to here.

    def kill(self) -> None:
        self.control.close()
        self.process.kill()
        self.process.wait()


_started_ahead: dict[str, Child] = {}


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def start_ahead(module: str) -> None:
    _started_ahead[module] = start(module)


def start(module: str) -> Child:
    if module in _started_ahead:
        return _started_ahead.pop(module)
    ours, theirs = socket.socketpair()
    with theirs:
        process = subprocess.Popen(
            # With -P, a module in the working folder cannot stand in for one of ours.
            [sys.executable, "-P", "-m", module],
            stdin=theirs.fileno(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL if module == COMPILER else None,  # Qiskit's Rust prints its panics.
            env=os.environ | _ONE_THREAD,
            start_new_session=True,  # Ctrl-C is for the caller to handle.
        )
    return Child(process, ours)


@atexit.register
def _kill_unused() -> None:
    while _started_ahead:
        _started_ahead.popitem()[1].kill()
