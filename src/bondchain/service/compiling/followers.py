"""Compiling on a coordinator that does not lead.

A follower has little to do, is trusted as the leader is, and has the memory that compiling may take, since it
may lead at any moment. No node is asked, and so no guest. The follower uses the same confined child under the
leader's limits, and declines unless its compiler would give the same bytes (`compiler_identity`).

    leader     a `CompileOrder`, then the files that the task reads
    follower   an empty frame twice a second while it works, an `Outcome`, then the files that were written

Nothing depends on a follower. If it declines, fails, falls silent or is slow, the leader does the task
itself, and leaves that follower alone for a while. A follower whose leader hangs up kills its child.
"""

import logging
import secrets
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from importlib import metadata
from pathlib import Path
from typing import TypeVar, cast

import msgspec
from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from bondchain.circuit.options import CompileLimits
from bondchain.circuit.sandbox.parent import while_waiting
from bondchain.config.cluster import CoordinatorConfig, host_port
from bondchain.errors import BadInput, CompilerGaveOut
from bondchain.protocol.cluster.roster import SILENT_AFTER_S
from bondchain.reference.fingerprint import PACKAGE, own_arithmetic
from bondchain.results.arithmetic import Scope
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.net.stream import Stream
from bondchain.service.compiling.tasks import CompileTask
from bondchain.system.memory import total_bytes
from bondchain.system.shortage import packed

SERVICE = b"compile"
PATIENCE_S = SILENT_AFTER_S
AVOID_FOR_S = 30.0
CHUNK_BYTES = 2**18
SLOWEST_BYTES_PER_S = 1e7  # Over a slower link, sending a circuit would take longer than compiling it.
LARGEST_FRAME_BYTES = 2**28  # Far more than a submission's settings, or a program's header, may have.
LEAST_MEMORY_SHARE = 0.9  # Of what the leader's child could have. Hosts of one kind differ by a little.
LIBRARIES = "qiskit", "openqasm3", "scipy"  # Those that read circuits. The fingerprint covers NumPy.

Answer = TypeVar("Answer")

log = logging.getLogger(__name__)


class CompileOrder(Struct, frozen=True):
    compiler: str  # The leader's `compiler_identity`,
    memory_bytes: int  # and what its own child could have. A smaller host must not refuse what would fit.
    task: CompileTask
    limits: CompileLimits
    sizes_bytes: tuple[int, ...]  # Of the files that follow.


class Outcome(Struct, frozen=True):
    answer: bytes = b""  # As msgpack.
    refusal: str = ""  # What is wrong with the upload, in place of an answer.
    sizes_bytes: tuple[int, ...] = ()


class _Abandoned(Exception):
    """The follower cannot say that it still works. The sandbox would take an OSError for its child's."""


@cache
def compiler_identity() -> str:
    """Equal where an upload compiles to equal bytes: our code, the libraries, and how the host rounds."""
    digest = blake3(own_arithmetic(Scope.COMPILER).encode())
    for path in sorted(path for pattern in ("*.py", "*.c") for path in PACKAGE.rglob(pattern)):
        digest.update(path.read_bytes())
    for name in LIBRARIES:
        with suppress(metadata.PackageNotFoundError):
            digest.update(f"{name} {metadata.version(name)}".encode())
    return digest.hexdigest(16)


class Compilers:
    """The leader's side. Any number of threads may use it."""

    def __init__(self, process: CoordinatorProcess) -> None:
        self._process, self._lock = process, threading.Lock()
        self._task_counts: Counter[str] = Counter()  # By follower: those under way.
        self._avoided_until_s: dict[str, float] = {}

    def do(
        self, task: CompileTask, paths: Sequence[Path], limits: CompileLimits, kind: type[Answer]
    ) -> Answer:
        """As `task.run`, whose answer is of this kind."""
        if follower := self._take_follower():
            try:
                return msgspec.msgpack.decode(self._ask(follower, task, paths, limits), type=kind)
            except (OSError, msgspec.DecodeError) as error:
                log.warning("compiling here, as %s does not: %s", follower.name, error)
                self._avoided_until_s[follower.name] = time.monotonic() + AVOID_FOR_S
            finally:
                with self._lock:
                    self._task_counts[follower.name] -= 1
        return cast(Answer, task.run(paths, limits))

    def _take_follower(self) -> CoordinatorConfig | None:
        """The sound one that has least to do for us."""
        with self._lock:
            sound = filter(self._is_sound, self._process.config.coordinators)
            if follower := min(sound, key=lambda each: self._task_counts[each.name], default=None):
                self._task_counts[follower.name] += 1
            return follower

    def _is_sound(self, other: CoordinatorConfig) -> bool:
        """It looks up only single values of the roster, and so needs no lock."""
        roster = self._process.roster
        return (
            other.machine != self._process.settings.machine
            and time.monotonic() >= self._avoided_until_s.get(other.name, 0.0)
            and roster.machines.is_listed(other.machine)
            and roster.machines.counts(other.machine)
            and not roster.is_backed_off(other.machine)
        )

    def _ask(
        self, follower: CoordinatorConfig, task: CompileTask, paths: Sequence[Path], limits: CompileLimits
    ) -> bytes:
        """If it raises, the files are as they were."""
        read, written = [paths[at] for at in task.READS], [paths[at] for at in task.WRITES]
        arriving = [path.with_name(f"{path.name}.arriving") for path in written]
        stream = self._process.call(host_port(follower.host, follower.port), SERVICE, PATIENCE_S)
        try:
            if (stream.peer.role, stream.peer.machine) != ("coordinator", follower.machine):
                raise ConnectionError(f"{stream.peer.machine} has taken its address")
            stream.send(
                packed(CompileOrder(compiler_identity(), _memory_bytes(limits), task, limits, _sizes(read)))
            )
            _send_files(stream, read)
            while not (frame := stream.receive(LARGEST_FRAME_BYTES)):
                pass
            outcome = msgspec.msgpack.decode(frame, type=Outcome)
            if outcome.refusal:
                raise BadInput(outcome.refusal)
            _receive_files(stream, arriving, outcome.sizes_bytes)
            for source, path in zip(arriving, written, strict=True):
                source.replace(path)
            return outcome.answer
        finally:
            stream.socket.close()
            for path in arriving:
                path.unlink(missing_ok=True)


class CompileService:
    """The follower's side."""

    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        # As many as a leader's slots. A deposed leader and its successor may both send tasks.
        self._places = threading.Semaphore(2 * process.config.limits.compile_count)

    def serve(self, stream: Stream) -> None:
        if stream.peer.role != "coordinator" or not self._places.acquire(timeout=PATIENCE_S / 2):
            return
        folder = f"{self._process.scratch_folder}/{secrets.token_hex(8)}"
        try:
            self._serve(stream, folder)
        except Exception as error:  # If the upload has caused it, the leader meets it too, and tells of it.
            log.warning("not compiling for %s: %.300r", stream.peer.machine, error)
        finally:
            self._places.release()
            self._process.disk.delete(folder)

    def _serve(self, stream: Stream, folder_name: str) -> None:
        stream.set_patience(PATIENCE_S)
        order = msgspec.msgpack.decode(stream.receive(LARGEST_FRAME_BYTES), type=CompileOrder)
        if order.compiler != compiler_identity():
            raise ValueError("it has another release, other libraries or other arithmetic")
        if _memory_bytes(order.limits) < LEAST_MEMORY_SHARE * order.memory_bytes:
            raise ValueError("it has more memory")
        self._process.file_system.make_folder(folder_name)
        task, folder = order.task, (self._process.disk_root / folder_name).absolute()
        paths = [folder / f"file{at}" for at in sorted({*task.READS, *task.WRITES})]
        _receive_files(stream, [paths[at] for at in task.READS], order.sizes_bytes)
        room_bytes = self._process.disk.free_bytes() // 2
        file_bytes = min(room_bytes, order.limits.file_bytes or room_bytes)

        def say_still_working() -> None:
            """A disk that hangs the child hangs this too, and the leader then gives up on us."""
            try:
                folder.touch()
                stream.send(b"")
            except OSError as error:
                raise _Abandoned(str(error)) from None

        while_waiting.set(say_still_working)
        keys_dir = bytes(self._process.config.keys_dir.absolute())
        limits = replace(order.limits, file_bytes=file_bytes, folder=bytes(folder), keys_dir=keys_dir)
        try:
            answer = task.run(paths, limits)
        except CompilerGaveOut:  # This host may be the cause, so the leader must see for itself.
            raise
        except BadInput as refusal:
            stream.send(packed(Outcome(refusal=str(refusal))))
            return
        written = [paths[at] for at in task.WRITES]
        stream.send(packed(Outcome(bytes(packed(answer)), sizes_bytes=_sizes(written))))
        _send_files(stream, written)


def _memory_bytes(limits: CompileLimits) -> int:
    return limits.memory_bytes_on(total_bytes())


def _sizes(paths: Sequence[Path]) -> tuple[int, ...]:
    return tuple(path.stat().st_size for path in paths)


def _send_files(stream: Stream, paths: Sequence[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            while chunk := file.read(CHUNK_BYTES):
                stream.send(chunk)


def _receive_files(stream: Stream, paths: Sequence[Path], sizes_bytes: Sequence[int]) -> None:
    for path, size_bytes in zip(paths, sizes_bytes, strict=True):
        began_s = time.monotonic()
        with path.open("wb") as file:
            while file.tell() < size_bytes:
                file.write(stream.receive(CHUNK_BYTES))
                if time.monotonic() - began_s > PATIENCE_S + file.tell() / SLOWEST_BYTES_PER_S:
                    raise TimeoutError("the link or the disk is too slow")
