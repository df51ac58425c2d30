"""Compile in a child process under limits of time and memory, so that a hostile file harms nobody.

The children are forked from one helper process (worker.py), which is started on first use and ends with us.
Each request has a socket of its own, and a *lifeline*: its child dies when we close that, or die ourselves.
The lifeline carries nothing, as the kernel's notice of a request can come after the child has read it.
A child that is killed or stopped says nothing about the file, so its task is tried again.
This module imports no Qiskit, and may be called from several threads at once.
"""

import atexit
import os
import pickle
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import msgspec
import psutil
from msgspec import Struct

from bondchain.circuit.options import CompileLimits, CompileOptions, Written, partial_path
from bondchain.errors import BadInput, CompilerGaveOut, CompilerLost
from bondchain.mps.gate import Truncation
from bondchain.mps.program import MAGIC, Header, is_program
from bondchain.readout.request import Request
from bondchain.reference.state import StateSurvey
from bondchain.results.following import End
from bondchain.results.members import ListOutline
from bondchain.results.past import Past
from bondchain.system import children

START_S = 120.0  # Importing Qiskit from a cold network disk can take a while.
# What a child is wanted for. The helper imports Qiskit when the second circuit comes.
CIRCUIT, NO_QISKIT = b"c", b"n"
PID = struct.Struct("<q")  # A child's first message.
MOST_TRIES = 3
LONGEST_REPLY_BYTES = 2**25  # The largest header has half as many. A longer reply counts as a crash.
WATCH_EVERY_S, LOOKS_UNTIL_LOST = 0.5, 4  # At a process that has been stopped.

# A thread calls this at each such look. If it raises, the child is killed.
while_waiting: ContextVar[Callable[[], None]] = ContextVar("while_waiting", default=lambda: None)


class Reply(Struct):
    """One of these is set. None of them: the child crashed, or ran out of memory."""

    answer: Any = None
    refusal: str = ""
    os_error: tuple[int | None, str | None] | None = None
    traceback: str = ""
    unconfined: str = ""


def compile_file(
    path: Path,
    out: Path,
    options: CompileOptions,
    limits: CompileLimits | None = None,
    readout: Request | None = None,
    values: Any = None,
) -> Written:
    """As compiler.write_compiled. A crash of the compiler, or a limit that is reached, is a BadInput too.

    So is a `readout` that does not suit the circuit: finding that out can take seconds.
    `values` are those of the circuit's parameters, if it has any.
    """
    name, limits = options.name or str(path), limits or CompileLimits()
    arguments = path.absolute(), out.absolute(), msgspec.structs.replace(options, name=name), readout, values
    fix = "check its loops and definitions. Plain calls of gates, one after another, compile fastest."
    try:
        with _in_time(f"{name}: compiling", limits, fix):
            reply = _ask("compile", arguments, limits, _kind_of(path), path.is_file)  # Not from a pipe.
    finally:
        partial_path(out).unlink(missing_ok=True)
    return msgspec.convert(_answer(reply, name, out, limits), Written)


def write_transfers(
    path: Path, out: Path, options: CompileOptions, request: Request, values: Any, limits: CompileLimits
) -> None:
    """As dynamic/transfers.py, but in a child. `out` gets the MessagePack of what that gives."""
    _names_from("transfers", path, limits, out.absolute(), options, request, values)


def compile_list(
    sources: Path,
    members: Path,
    out: Path,
    truncation: Truncation,
    identity: str,
    noise: str,
    limits: CompileLimits,
    names_a_shot: bool = False,
    start: StateSurvey | None = None,
    bra: StateSurvey | None = None,
) -> ListOutline:
    """Compile all circuits of an uploaded list in one child, so the limits are on their sum.

    Their programs go to `out`, and `members` is written afresh to describe those. Seeds that are
    missing follow from the job's `identity`.
    """
    paths = sources.absolute(), members.absolute(), out.absolute()
    arguments = *paths, truncation, identity, noise, names_a_shot, start, bra
    given = members.read_bytes()
    with _in_time("compiling the list", limits, "split it."):
        reply = _ask("compile_list", arguments, limits, CIRCUIT, lambda: members.write_bytes(given) > 0)
    return msgspec.convert(_answer(reply, "the list", out, limits), ListOutline, str_keys=True)


def read_parameter_names(path: Path, limits: CompileLimits) -> list[str]:
    """As sweep.parameter_names, but in a child."""
    return _names_from("parameter_names", path, limits)


def split_qpy_file(path: Path, folder: Path, limits: CompileLimits) -> list[Path]:
    """As qpy_lists.split_qpy, but in a child."""
    return [folder / name for name in _names_from("split_qpy", path, limits, folder)]


def _names_from(task: str, path: Path, limits: CompileLimits, *more: object) -> list[str]:
    with _in_time(f"{path}: reading it", limits):
        reply = _ask(task, (path.absolute(), str(path), *more), limits, CIRCUIT)
    return msgspec.convert(_answer(reply, str(path), path, limits), list[str])


def write_shots(
    program: Path, out: Path, request: Request, truncation: Truncation, has_start: bool, limits: CompileLimits
) -> ListOutline:
    """Write what `members.list_shots` gives. That may run a shot, to see how large its bonds get."""
    with _in_time("trying the first shot", limits):
        reply = _ask(
            "list_shots", (program.absolute(), out.absolute(), request, truncation, has_start), limits
        )
    return msgspec.convert(_answer(reply, "the circuit", out, limits), ListOutline, str_keys=True)


def check_state(paths: list[Path], header: Header | None, limits: CompileLimits) -> list[tuple[int, ...]]:
    """As state.rewrite_shards, but in a child: a hostile archive can take many times its size in memory."""
    arguments = [path.absolute() for path in paths], header
    with _in_time("checking the saved state", limits):
        reply = _ask("rewrite_shards", arguments, limits, can_begin_again=lambda: False)  # It works in place.
    return msgspec.convert(_answer(reply, "the saved state", paths[0].parent, limits), list[tuple[int, ...]])


def survey_state(paths: list[Path], limits: CompileLimits) -> StateSurvey:
    """As state.survey_of, but in a child."""
    with _in_time("checking the saved state", limits):
        reply = _ask("survey_of", ([path.absolute() for path in paths],), limits)
    return msgspec.convert(_answer(reply, "the saved state", paths[0].parent, limits), StateSurvey)


def rewrite_series(
    path: Path, end: End | Path | None, request: Request, header: Header, limits: CompileLimits
) -> Past | None:
    """Check in a child that a job may follow this series, and replace its JSON by our own MessagePack.

    In place of the earlier run's `end`, it takes a shard of that run's state, and returns any past in that.
    """
    arguments = path.absolute(), end, request, header
    with _in_time("checking the earlier series", limits):
        reply = _ask("rewrite_series", arguments, limits, can_begin_again=lambda: False)
    return next(iter(msgspec.convert(_answer(reply, "the earlier series", path, limits), list[Past])), None)


@contextmanager
def _in_time(work: str, limits: CompileLimits, fix: str = "") -> Iterator[None]:
    try:
        yield
    except TimeoutError:
        raise CompilerGaveOut(f"{work} took more than {limits.time_s:g} s.", fix) from None


def _answer(reply: Reply, name: str, out: Path, limits: CompileLimits) -> Any:
    if reply.answer is not None:
        return reply.answer
    if reply.refusal:
        raise BadInput(reply.refusal)
    if reply.unconfined:
        fix = "ask the operator to mend that. Until then only the operator's key can submit here."
        raise CompilerGaveOut(f"{name} was not read: {reply.unconfined}.", fix)
    if reply.os_error:
        raise OSError(*reply.os_error, str(out))
    if reply.traceback:
        raise RuntimeError(f"the compiler failed on {name}:\n{reply.traceback}")
    raise CompilerGaveOut(
        f"{name}: reading it crashed, was killed, "
        f"or needed more than {limits.memory_bytes / 2**30:.3g} GiB of memory.",
        "try again. If it recurs, look for a damaged file, or huge registers, definitions or expressions.",
    )


def warm_up(with_qiskit: bool) -> None:
    """Start the helper now, so that the first file does not wait for its imports."""
    for kind in [CIRCUIT, CIRCUIT] if with_qiskit else [NO_QISKIT]:  # The second circuit brings Qiskit in.
        child, lifeline, _ = _helper.fork(kind)
        child.close()
        lifeline.close()


def _kind_of(path: Path) -> bytes:
    """Only a hint: the child reads the file itself, and says what is wrong with it."""
    with suppress(OSError):
        if path.is_file():  # A pipe can be read only once.
            with path.open("rb") as file:
                return NO_QISKIT if is_program(file.read(len(MAGIC))) else CIRCUIT
    return CIRCUIT


def _ask(
    task: str,
    arguments: tuple[object, ...],
    limits: CompileLimits,
    kind: bytes = NO_QISKIT,
    can_begin_again: Callable[[], bool] = lambda: True,
) -> Reply:
    """Have a child do one of worker.TASKS. It trusts us, and gets a pickle. We take only JSON from it."""
    for _ in range(MOST_TRIES):
        child, lifeline, pid = _helper.fork(kind)
        with child, lifeline, suppress(ConnectionError):
            if line := _exchange(child, pid, pickle.dumps((task, arguments, limits)), limits.time_s):
                try:
                    return msgspec.json.decode(line, type=Reply)
                except msgspec.DecodeError:  # The last words of a crash.
                    return Reply()
        if not can_begin_again():
            break
    raise CompilerLost("the process that read the circuit was killed, perhaps for lack of memory. Try again.")


def _exchange(child: socket.socket, pid: int, request: bytes, time_s: float) -> bytes:
    """Send the request, and return the line that comes back. It is empty if the child ends before it has."""
    deadline_s, unsent, line = time.monotonic() + time_s, memoryview(request), bytearray()
    child.setblocking(False)
    while unsent:
        _wait_until_ready(child, select.POLLOUT, pid, deadline_s)
        unsent = unsent[child.send(unsent) :]
    while True:
        _wait_until_ready(child, select.POLLIN, pid, deadline_s)
        line += (piece := child.recv(2**16))
        if not piece or b"\n" in piece or len(line) > LONGEST_REPLY_BYTES:
            return bytes(line) if piece else b""


def _wait_until_ready(end: socket.socket, event: int, pid: int, deadline_s: float) -> None:
    """Raises TimeoutError. If the process at the other end stays stopped, it is killed, as if by accident."""
    (poller := select.poll()).register(end, event)
    stopped_count = 0
    while (left_s := deadline_s - time.monotonic()) > 0:
        if poller.poll(1000 * min(WATCH_EVERY_S, left_s)):
            return
        while_waiting.get()()
        with suppress(psutil.Error):
            process = psutil.Process(pid)
            is_stopped = process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
            if (stopped_count := stopped_count + 1 if is_stopped else 0) >= LOOKS_UNTIL_LOST:
                process.kill()
    raise TimeoutError


class _Helper:
    """The process that runs worker.py."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: children.Child | None = None

    def fork(self, kind: bytes) -> tuple[socket.socket, socket.socket, int]:
        """A socket to a fresh child, its lifeline and its pid. A dead or stopped helper is replaced."""
        for _ in range(3):
            ours, theirs = children.socket_pair()
            lifeline, their_lifeline = children.socket_pair()
            with self._lock, theirs, their_lifeline:
                self._running = self._running or children.start(children.COMPILER)
                try:
                    socket.send_fds(self._running.control, [kind], [theirs.fileno(), their_lifeline.fileno()])
                    theirs.close()
                    deadline_s = time.monotonic() + START_S
                    _wait_until_ready(ours, select.POLLIN, self._running.process.pid, deadline_s)
                    if hello := ours.recv(PID.size):
                        return ours, lifeline, PID.unpack(hello)[0]
                except (ConnectionError, TimeoutError):
                    pass
                ours.close()
                lifeline.close()
                self.stop()
        raise RuntimeError(f"the compiler does not start; see why with `python -m {children.COMPILER}`")

    def stop(self) -> None:
        if self._running:
            child, self._running = self._running, None
            child.kill()

    def disown(self) -> None:
        """In a fork of this process, the helper is somebody else's."""
        self._lock, self._running = threading.Lock(), None


_helper = _Helper()
atexit.register(_helper.stop)
os.register_at_fork(after_in_child=_helper.disown)
