"""Work on saved files whose size a user decides, such as putting a result together.

In a coordinator's own process, decoding a large file would hold the interpreter for longer than the lease
lasts, and running out of memory would end the term. So only work on little data is done there. The rest is
done in a child, which reads the files from this machine's disk, and is the first to die if memory runs out.
A child that stands still is killed, and so is one whose job has gone.

Large results are put together one at a time, so that a coordinator needs memory for one only. Smaller ones
have a queue of their own. A child takes half a second to import, so one may be started before it is needed.
"""

import gc
import pickle
import resource
import select
import socket
import subprocess
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import psutil

from bondchain.mps.watch import Stopped
from bondchain.protocol.files import run_of, size_of
from bondchain.protocol.names import job_of
from bondchain.runtime.disk_room import NO_ROOM
from bondchain.runtime.turns import OwnersTurns, Sponsor, current_watch
from bondchain.schemas.refusals import NotFound, Refused
from bondchain.system import children
from bondchain.system.memory import total_bytes

IN_PROCESS_BYTES = 2**21  # Of files. They are decoded within a few hundredths of a second.
MEDIUM_BYTES = 2**24
PATIENCE_S = 1800.0  # The largest result takes a minute or two.
LOOK_EVERY_S = 0.25
STOPPED_S = 2.0  # A child is killed once a signal or a debugger has stopped it for so long,
MOTIONLESS_S = 10.0  # or once it has neither run nor waited for a core, as when a read hangs.
LENGTH_BYTES = 8  # Of the number before a child's answer.

T = TypeVar("T")
Queue = Callable[[Callable[[], Any]], Future[Any]]
_spares: list["WorkshopChild"] = []  # At most one.


class Workshop:
    def __init__(self, sponsor_of: Callable[[str], Sponsor]) -> None:
        """`sponsor_of` is given a job's id."""
        self._sponsor_of, self._medium, self._large = sponsor_of, OwnersTurns(1, 4), OwnersTurns(1, 1)
        self._starter = ThreadPoolExecutor(1, "workshop")
        self._preparation: Future[None] | None = None

    def prepare(self, function: Callable[..., object]) -> None:
        """See that a child waits which has imported this function. It does not block."""
        if not _spares and (self._preparation is None or self._preparation.done()):
            self._preparation = self._starter.submit(lambda: _spares.append(WorkshopChild(function)))

    def queue_for(self, files: Sequence[str], is_laborious: bool = False) -> Queue | None:
        """Where work on these files of one job waits for its turn, to call `in_child`.

        None if it needs no child. The work raises NotFound if the job is deleted meanwhile.
        """
        size_bytes = sum(map(size_of, files))
        if size_bytes <= IN_PROCESS_BYTES and not is_laborious:
            return None
        turns, job = self._medium if size_bytes <= MEDIUM_BYTES else self._large, job_of(run_of(files[0]))
        return partial(turns.submit, self._sponsor_of(job), if_stopped=NotFound(f"there is no run {job}"))

    def stop_unwanted(self) -> None:
        self._medium.stop_unwanted()
        self._large.stop_unwanted()


def in_child(function: Callable[..., T], *arguments: object) -> T:
    """As `WorkshopChild.call`, in a process that does nothing else."""
    try:
        worker = _spares.pop()
    except IndexError:
        worker = WorkshopChild(function)
    outcome = worker.call(function, *arguments)
    worker.end()
    return outcome


class WorkshopChild:
    """A child that calls functions for us, one at a time."""

    def __init__(self, function: Callable[..., object]) -> None:
        """It begins by importing this function."""
        self._child = children.start(children.WORKSHOP)
        self._look_count = self._still_count = 0
        self._signs: object = None
        with suppress(ConnectionError):  # Whoever gives it work finds that out.
            self._child.control.sendall(pickle.dumps(function))
        self._child.control.setblocking(False)

    def call(self, function: Callable[..., T], *arguments: object) -> T:
        """Return or raise what it does. After any error the child is gone.

        One that dies or stands still is an OSError. It raises Stopped if its turn is called off (turns.py).
        """
        self._look_count = self._still_count = 0
        try:
            self._send(memoryview(pickle.dumps((function, arguments))))
            outcome: T | Exception = pickle.loads(self._receive(int.from_bytes(self._receive(LENGTH_BYTES))))
            if isinstance(outcome, Exception):
                raise outcome
        except BaseException:
            self.end()
            raise
        return outcome

    def end(self) -> None:
        """It does not wait long, as a child in a read that hangs may not even die."""
        self._child.control.close()
        self._child.lifeline.close()
        self._child.process.kill()
        with suppress(subprocess.TimeoutExpired):
            self._child.process.wait(STOPPED_S)

    def _send(self, unsent: memoryview) -> None:
        with suppress(ConnectionError):  # Its death shows when its answer is read.
            while unsent:
                self._wait_for(select.POLLOUT)
                unsent = unsent[self._child.control.send(unsent) :]

    def _receive(self, size_bytes: int) -> bytearray:
        received = bytearray()
        while len(received) < size_bytes:
            self._wait_for(select.POLLIN)
            piece = b""
            with suppress(ConnectionError):
                piece = self._child.control.recv(min(size_bytes - len(received), 2**20))
            if not piece:
                raise OSError("the process that worked on the run's files was killed, or lacked memory")
            received += piece
        return received

    def _wait_for(self, event: int) -> None:
        (poller := select.poll()).register(self._child.control, event)
        while not poller.poll(1000 * LOOK_EVERY_S):
            self._look()

    def _look(self) -> None:
        """It counts looks and not seconds, so that a pause of ours is not held against the child."""
        if (watch := current_watch.get()) and watch.is_stopped:
            raise Stopped
        self._look_count += 1
        if self._look_count * LOOK_EVERY_S > PATIENCE_S:
            raise TimeoutError(f"the work on the run's files took more than {PATIENCE_S:g} s")
        with suppress(psutil.Error):  # It has ended, which shows by itself.
            process = psutil.Process(self._child.process.pid)
            status, signs = process.status(), (process.cpu_times(), process.num_ctx_switches())
            has_moved = status == psutil.STATUS_RUNNING or signs != self._signs
            self._signs, self._still_count = signs, 0 if has_moved else self._still_count + 1
            is_stopped = status in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
            if self._still_count * LOOK_EVERY_S >= (STOPPED_S if is_stopped else MOTIONLESS_S):
                raise TimeoutError("the process that worked on the run's files stood still, and was killed")


def _serve(caller: socket.socket) -> None:
    stream = caller.makefile("rb")
    pickle.load(stream)  # It imports what will probably be called.
    gc.freeze()  # Or each full collection would go through all that.
    while stream.peek(1):
        function, arguments = pickle.load(stream)
        _limit_memory()
        answer = pickle.dumps(_outcome_of(function, arguments))
        caller.sendall(len(answer).to_bytes(LENGTH_BYTES) + answer)


def _outcome_of(function: Callable[..., object], arguments: Sequence[object]) -> object:
    try:
        return function(*arguments)
    except MemoryError:
        return OSError("this coordinator lacks the memory to work on the run's files")
    except OSError as error:
        return OSError(error.errno, error.strerror) if error.errno in NO_ROOM else OSError(str(error))
    except Refused as refusal:
        return refusal
    except Exception as error:
        bug = RuntimeError(repr(error))
        bug.add_note(traceback.format_exc())
        return bug


def _limit_memory() -> None:
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    wanted = psutil.Process().memory_info().vms + total_bytes() * 7 // 8
    soft, hard = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (wanted if soft < 0 else min(wanted, soft), hard))


if __name__ == "__main__":
    _serve(socket.socket(fileno=0))
