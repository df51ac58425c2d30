"""Starting another Python process for one of our modules, if possible before it is needed.

Importing takes each process a few tenths of a second, which is most of a short job. So a command that will
probably need a child starts it first of all, and the two import side by side. That is why this module may
import only a little of the standard library, and why supervisor.py is not a part of it.

No child may outlive whoever needs it. The two ways to make sure of that are here too. One is a *lifeline*: a
socket whose closing makes the kernel kill the child. A fork of this process must not keep any of them open.
"""

import atexit
import fcntl
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import weakref
from contextlib import suppress
from typing import NamedTuple

SUPERVISOR, COMPILER = "bondchain.launch.processes", "bondchain.circuit.sandbox.worker"
MEMBER_WORKER = "bondchain.circuit.sandbox.member_worker"
WORKSHOP = "bondchain.runtime.workshop"
_ONE_THREAD = dict.fromkeys(["OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "RAYON_NUM_THREADS"], "1")
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


class Child(NamedTuple):
    process: subprocess.Popen[bytes]
    control: socket.socket  # The child's standard input. It does nothing until it is told to here.
    lifeline: socket.socket

    def hang_up(self) -> None:
        """Let a supervisor end in its own way, and wait for that."""
        with suppress(OSError):
            self.control.shutdown(socket.SHUT_RDWR)  # It sees this even if a fork has a copy of our end.
            self.process.send_signal(signal.SIGCONT)
        self.control.close()
        self.process.wait()
        self.lifeline.close()

    def kill(self) -> None:
        self.control.close()
        self.lifeline.close()
        self.process.kill()
        self.process.wait()


_started_ahead: dict[str, Child] = {}
_private_sockets, _making_sockets = weakref.WeakSet[socket.socket](), threading.RLock()


def socket_pair() -> tuple[socket.socket, socket.socket]:
    """Two ends that no fork of this process inherits, so that each sees when the other is closed."""
    with _making_sockets:
        _private_sockets.update(pair := socket.socketpair())
    return pair


def _disown_children() -> None:
    global _making_sockets
    _making_sockets = threading.RLock()
    _started_ahead.clear()
    for end in list(_private_sockets):
        with suppress(OSError):
            os.close(end.detach())  # `close` would wait for the files that other threads have made of it.


os.register_at_fork(
    before=lambda: _making_sockets.acquire(),
    after_in_parent=lambda: _making_sockets.release(),
    after_in_child=_disown_children,
)


def usable_cores() -> int:
    return len(os.sched_getaffinity(0))


def start_ahead(module: str) -> None:
    _started_ahead[module] = start(module)


def start(module: str) -> Child:
    if module in _started_ahead:
        return _started_ahead.pop(module)
    (ours, theirs), (lifeline, its_end) = socket_pair(), socket_pair()
    # A parser that was taken over would find a token there. No child needs one.
    environment = {name: value for name, value in os.environ.items() if name != "BONDCHAIN_TOKEN"}
    with theirs, its_end:
        process = subprocess.Popen(
            # With -P, a module in the working folder cannot stand in for one of ours.
            [sys.executable, "-P", "-m", module],
            stdin=theirs.fileno(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL if module == COMPILER else None,  # Qiskit's Rust prints its panics.
            pass_fds=[its_end.fileno()],
            env=environment | _ONE_THREAD,
            start_new_session=True,  # Ctrl-C is for the caller to handle.
        )
        if module != SUPERVISOR:  # That one may be meant to stay, and otherwise watches its standard input.
            with suppress(ProcessLookupError):
                _kill_when_closed(its_end, process.pid)
    return Child(process, ours, lifeline)


@atexit.register
def _kill_unused() -> None:
    while _started_ahead:
        _started_ahead.popitem()[1].kill()


def die_with_parent(parent_pid: int) -> None:
    """Call it in the child. The child is then killed when the thread that started it ends."""
    import ctypes  # Here, because it would delay the start of every child.

    # This also ends a child that is stopped, or has become another program.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:  # It died before we asked.
        os._exit(1)


def adopt_orphans() -> None:
    """From now on, the children of our children become ours when their parents end."""
    import ctypes  # Likewise.

    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)


def dying_with_us(program: str) -> list[str]:
    """A command that calls `die_with_parent`, and then becomes the program. (`preexec_fn` can deadlock.)"""
    return [sys.executable, "-IS", __file__, str(os.getpid()), program]


def die_when_closed(caller: socket.socket) -> None:
    """For a process that serves a caller who is not its parent: end when the caller hangs up."""
    _kill_when_closed(caller, os.getpid())
    if select.select([caller], [], [], 0)[0]:  # It hung up before we asked.
        os._exit(0)


def _kill_when_closed(end: socket.socket, pid: int) -> None:
    """Or when anything arrives. The kernel does it, so it also works on a process that is stopped."""
    fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(end, fcntl.F_SETOWN, pid)
    fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)


if __name__ == "__main__":  # See `dying_with_us`.
    die_with_parent(int(sys.argv[1]))
    os.execv(sys.argv[2], sys.argv[2:])
