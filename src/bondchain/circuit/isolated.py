"""Compile in a child process under limits of time and memory, so that a hostile file harms nobody.

The children are forked from one helper process (worker.py), which is started on first use and ends with us.
Each request has a socket of its own, and its child dies when we close that socket, or die ourselves.
This module imports no Qiskit, and may be called from several threads at once.
"""

import atexit
import os
import socket
import threading
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from bondchain import children
from bondchain.circuit.options import Limits, Options, partial_path
from bondchain.errors import BadInput
from bondchain.mps.frames import Axis
from bondchain.mps.program import MAGIC, Header, is_program
from bondchain.mps.request import Request as Readout

START_S = 120.0  # Importing Qiskit from a cold network disk can take a while.
# What a child is wanted for. The helper imports Qiskit when the second circuit comes.
CIRCUIT, NO_QISKIT = b"c", b"n"


class Compile(Struct, tag=True):
    path: bytes
    out: bytes
    options: Options
    limits: Limits
    readout: Readout | None


class CheckState(Struct, tag=True):
    paths: list[bytes]
    header: Header | None  # None asks only for the state's axes.
    limits: Limits


Request = Compile | CheckState


class Reply(Struct):
    """One of these is set. None of them: the child ran out of memory."""

    header: Header | None = None
    shard_sites: list[tuple[int, ...]] = []
    start_axes: tuple[Axis, ...] = ()
    refusal: str = ""
    os_error: tuple[int | None, str | None] | None = None
    traceback: str = ""


def compile_file(
    path: Path, out: Path, options: Options, limits: Limits | None = None, readout: Readout | None = None
) -> Header:
    """As compiler.compile_circuit. A crash of the compiler, or a limit that is reached, is a BadInput too.

    So is a `readout` that does not suit the circuit: finding that out can take seconds.
    """
    limits, name = limits or Limits(), options.name or str(path)
    request = Compile(
        bytes(path.absolute()),
        bytes(out.absolute()),
        msgspec.structs.replace(options, name=name),
        limits,
        readout,
    )
    try:
        reply = _ask(request, _kind_of(path))
    except TimeoutError:
        fix = "check its loops and definitions. Plain calls of gates, one after another, compile fastest."
        raise BadInput(f"{name}: compiling took more than {limits.time_s:g} s.", fix) from None
    finally:
        partial_path(out).unlink(missing_ok=True)
    if reply.header:
        return reply.header
    raise _failure(reply, name, out, limits)


def check_state(paths: list[Path], header: Header, limits: Limits) -> list[tuple[int, ...]]:
    """As state.rewrite_shards, but in a child: a hostile archive can take many times its size in memory."""
    try:
        reply = _ask(CheckState([bytes(path.absolute()) for path in paths], header, limits), NO_QISKIT)
    except TimeoutError:
        raise BadInput(f"checking the saved state took more than {limits.time_s:g} s.") from None
    if reply.shard_sites:
        return reply.shard_sites
    raise _failure(reply, "the saved state", paths[0].parent, limits)


def find_start_axes(circuit: Path, paths: list[Path], limits: Limits) -> tuple[Axis, ...]:
    """As state.start_axes, but in a child. A circuit that is a program already has no use for them."""
    with suppress(TimeoutError):
        if paths and _kind_of(circuit) == CIRCUIT:
            return _ask(
                CheckState([bytes(path.absolute()) for path in paths], None, limits), NO_QISKIT
            ).start_axes
    return ()


def _failure(reply: Reply, name: str, out: Path, limits: Limits) -> Exception:
    if reply.refusal:
        return BadInput(reply.refusal)
    if reply.os_error:
        return OSError(*reply.os_error, str(out))
    if reply.traceback:
        return RuntimeError(f"the compiler failed on {name}:\n{reply.traceback}")
    return BadInput(
        f"{name}: reading it crashed, or needed more than {limits.memory_bytes / 2**30:.3g} GiB of memory.",
        "check that the file is whole, and look for huge registers, definitions or expressions.",
    )


def warm_up(with_qiskit: bool) -> None:
    """Start the helper now, so that the first file does not wait for its imports."""
    for kind in [CIRCUIT, CIRCUIT] if with_qiskit else [NO_QISKIT]:
        _helper.fork(kind).close()


def _kind_of(path: Path) -> bytes:
    """Only a hint: the child reads the file itself, and says what is wrong with it."""
    with suppress(OSError):
        if path.is_file():  # A pipe can be read only once.
            with path.open("rb") as file:
                return NO_QISKIT if is_program(file.read(len(MAGIC))) else CIRCUIT
    return CIRCUIT


def _ask(request: Request, kind: bytes) -> Reply:
    with _helper.fork(kind) as child:
        child.settimeout(request.limits.time_s)
        try:
            child.sendall(msgspec.json.encode(request) + b"\n")
            with child.makefile("rb") as stream:
                return msgspec.json.decode(stream.readline(), type=Reply)
        except (ConnectionError, msgspec.DecodeError):
            return Reply()


class _Helper:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: children.Child | None = None

    def fork(self, kind: bytes) -> socket.socket:
        """A socket to a fresh child. A helper that has died is replaced: that is not the file's fault."""
        for _ in range(3):
            ours, theirs = socket.socketpair()
            with self._lock, theirs:
                self._running = self._running or children.start(children.COMPILER)
                try:
                    socket.send_fds(self._running.control, [kind], [theirs.fileno()])
                    theirs.close()
                    ours.settimeout(START_S)
                    if ours.recv(1):
                        return ours
                except (ConnectionError, TimeoutError):
                    pass
                ours.close()
                self.stop()
        raise RuntimeError("the compiler does not start; see why with `python -m bondchain.circuit.worker`")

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
