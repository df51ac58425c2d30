"""Work on saved files whose size a user decides: putting a result together, or asking a job's policy.

In a coordinator's own process, decoding a large file would hold the interpreter for longer than the lease
lasts, and running out of memory would end the term. So only work on little data is done there. The rest is
done in a child, which reads the files from this machine's disk, and is the first to die if memory runs out.

Children take turns, so that a coordinator needs memory for one of the largest only. Those with less to do
have a queue of their own. A child takes half a second to import, so one may be started before it is needed.
"""

import gc
import pickle
import resource
import socket
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import psutil

from bondchain.protocol.files import size_of
from bondchain.runtime.disk_room import NO_ROOM
from bondchain.schemas.refusals import Refused
from bondchain.system import children
from bondchain.system.memory import total_bytes

IN_PROCESS_BYTES = 2**21  # Of files. They are decoded within a few hundredths of a second.
MEDIUM_BYTES = 2**24
PATIENCE_S = 1800.0  # The largest result takes a minute or two.

T = TypeVar("T")
_spares: list[children.Child] = []  # At most one.


class Workshop:
    def __init__(self) -> None:
        self._medium, self._large = ThreadPoolExecutor(1, "workshop"), ThreadPoolExecutor(1, "workshop")
        self._preparation: Future[None] | None = None

    def prepare(self, function: Callable[..., object]) -> None:
        """See that a child waits which has imported this function. It does not block."""
        if not _spares and (self._preparation is None or self._preparation.done()):
            self._preparation = self._medium.submit(lambda: _spares.append(_started(function)))

    def queue_for(self, files: Iterable[str], is_laborious: bool = False) -> ThreadPoolExecutor | None:
        """Where work on these files waits for its turn, to call `in_child`. None if it needs no child."""
        size_bytes = sum(map(size_of, files))
        if size_bytes <= IN_PROCESS_BYTES and not is_laborious:
            return None
        return self._medium if size_bytes <= MEDIUM_BYTES else self._large


def _started(function: Callable[..., object]) -> children.Child:
    child = children.start(children.WORKSHOP)
    with suppress(ConnectionError):  # Whoever gives it work finds that out.
        child.control.sendall(pickle.dumps(function))
    return child


def in_child(function: Callable[..., T], *arguments: object) -> T:
    """Call it in a new process, and return or raise what it does. A child that dies is an OSError."""
    try:
        child = _spares.pop()
    except IndexError:
        child = _started(function)
    try:
        child.control.settimeout(PATIENCE_S)
        child.control.sendall(pickle.dumps((function, arguments)))
        with child.control.makefile("rb") as stream:
            outcome: T | Exception = pickle.load(stream)
    except (EOFError, pickle.UnpicklingError, ConnectionError):
        raise OSError("the process that worked on the run's files was killed, or lacked memory") from None
    finally:
        child.kill()
    if isinstance(outcome, Exception):
        raise outcome
    return outcome


def _serve(caller: socket.socket) -> None:
    stream = caller.makefile("rb")
    pickle.load(stream)  # It imports what will probably be called.
    gc.freeze()  # Or each full collection would go through all that.
    function, arguments = pickle.load(stream)
    _limit_memory()
    outcome: Any
    try:
        outcome = function(*arguments)
    except MemoryError:
        outcome = OSError("this coordinator lacks the memory to work on the run's files")
    except OSError as error:
        outcome = OSError(error.errno, error.strerror) if error.errno in NO_ROOM else OSError(str(error))
    except Refused as refusal:
        outcome = refusal
    except Exception as error:
        outcome = RuntimeError(f"{error!r}\n{traceback.format_exc()}")
    caller.sendall(pickle.dumps(outcome))


def _limit_memory() -> None:
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    wanted = psutil.Process().memory_info().vms + total_bytes() * 7 // 8
    soft, hard = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (wanted if soft < 0 else min(wanted, soft), hard))


if __name__ == "__main__":
    _serve(socket.socket(fileno=0))
