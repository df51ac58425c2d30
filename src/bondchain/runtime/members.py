"""Worker processes for small members, which are mostly Python, so that threads would only take turns.

Unlike a thread, a process can also be held to a limit on its memory, and be stopped at any moment.

A process has one pool. A worker (circuit/sandbox/member_worker.py) is started when it is first needed. It
ends when it has long been idle, and dies with us. See journal/sharing/sweeps.md.
"""

import atexit
import copyreg
import ctypes
import os
import pickle
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from pkgutil import resolve_name
from typing import IO

import psutil
from msgspec import UnsetType, msgpack

from bondchain.errors import BadInput, RunFailed
from bondchain.mps.gate import Truncation
from bondchain.mps.watch import Stopped, Watch
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.members import NO_MEMORY_EXIT_CODE, NO_MORE_SHARDS, TurnOrder, WorkerReply
from bondchain.results.arithmetic import Scope
from bondchain.results.members import ListedCircuit, MemberList, Paused
from bondchain.system import children
from bondchain.system.memory import room_bytes

WORKER_START_S, WORKER_BYTES = 0.4, 2**26
CHUNK_S = 0.03  # So much work is sent at once, by the clock, which makes the wait between two negligible.
MOST_TRIES = 3  # Of members whose worker dies.
POLL_S = 0.2
LOOK_EVERY_S, LOOKS_UNTIL_HUNG = 1.0, 5  # At a worker that has members, and uses no CPU time at all.

# UNSET names no module, so pickle would search all modules for it, a millisecond for each message.
copyreg.pickle(UnsetType, lambda _: (resolve_name, ("msgspec:UNSET",)))


class TurnOverran(MemoryError):
    """A worker needed more memory than it was allowed."""

    shot = 0  # The one that was under way, if that is known.


_FAILURES = {"refusal": BadInput, "memory": TurnOverran, "bug": RuntimeError}


class WorkerDied(Exception):
    def __init__(self, exit_code: int) -> None:
        """As `Popen.returncode`. It is 0 if the worker had only been idle for too long, or hung."""
        super().__init__(f"signal {-exit_code}" if exit_code < 0 else f"exit code {exit_code}")
        self.exit_code = exit_code


class _WorkerProcess:
    def __init__(self, is_trusted: bool, keys_dir: bytes) -> None:
        self.child = children.start(children.MEMBER_WORKER)
        ours, theirs = children.socket_pair()
        with theirs, suppress(ConnectionError):  # Its death will show when its reply is read.
            socket.send_fds(self.child.control, [bytes([is_trusted]) + keys_dir], [theirs.fileno()])
        self.connection = Connection(ours.detach())
        self._cpu_clock, self._cpu_s = ctypes.c_int(), 0.0
        ctypes.CDLL(None).clock_getcpuclockid(self.child.process.pid, ctypes.byref(self._cpu_clock))
        self._has_work = self._has_hung = False
        self._start_shards: Iterable[bytes] = ()
        threading.Thread(target=self._end_if_hung, name="worker's watchdog", daemon=True).start()

    def send(self, circuits: list[ListedCircuit], truncation: Truncation, order: TurnOrder) -> None:
        is_new_start, self._start_shards = order.start_shards != self._start_shards, order.start_shards
        self._tell(pickle.dumps((circuits, truncation, order._replace(start_shards=()), is_new_start)))
        if is_new_start:
            for shard in order.start_shards:
                self._tell(shard)
            self._tell(NO_MORE_SHARDS)
        self._has_work = True

    def _tell(self, message: bytes) -> None:
        """Between two messages the worker waits for our disk, and must not pass for hung."""
        self._has_work = True
        with suppress(ConnectionError):
            self.connection.send_bytes(message)
        self._has_work = False

    def receive(self, watch: Watch) -> list[bytes | Paused]:
        try:
            reply = msgpack.decode(self._await_reply(watch), type=WorkerReply)
        except (EOFError, OSError):
            exit_code = self.child.process.wait()
            if exit_code == NO_MEMORY_EXIT_CODE:
                raise TurnOverran from None
            raise WorkerDied(0 if self._has_hung else exit_code) from None
        self._has_work = False
        if reply.arithmetic != own_arithmetic(Scope.COMPILER):
            raise RunFailed("bondchain's code has changed since this process started. Start it again.")
        if reply.failure:
            error = _FAILURES[reply.failure[0]](reply.failure[1])
            if isinstance(error, TurnOverran):
                error.shot = reply.shot
            raise error
        return reply.results

    def _await_reply(self, watch: Watch) -> bytes:
        """Until it replies, a worker sends an empty message now and then, if it has got on."""
        while not watch.is_stopped:
            if self.connection.poll(POLL_S):
                if message := self.connection.recv_bytes():
                    return message
                watch.term_count += 1
        raise Stopped

    def _end_if_hung(self) -> None:
        """The node cannot tell that one worker stands still, for as long as its other tasks compute.

        This counts looks and not seconds, so that a pause of the whole machine is not held against a worker.
        """
        still_count, before_s = 0, self.cpu_s()
        with suppress(OSError):  # The connection has been closed.
            while still_count < LOOKS_UNTIL_HUNG:
                time.sleep(LOOK_EVERY_S)
                is_awaited, used_s = not self.connection.poll() and self._has_work, self.cpu_s()
                still_count, before_s = still_count + 1 if is_awaited and used_s == before_s else 0, used_s
            self._has_hung = True
            self.child.process.kill()

    def cpu_s(self) -> float:
        with suppress(OSError):  # It has ended.
            self._cpu_s = time.clock_gettime(self._cpu_clock.value)
        return self._cpu_s

    def resident_bytes(self) -> int:
        with suppress(psutil.Error):
            return int(psutil.Process(self.child.process.pid).memory_info().rss)
        return 0


class MemberPool:
    """Threads may share it. Results are encoded, as they are in a batch's file."""

    def __init__(self) -> None:
        self.is_wanted = False  # A node also wants it for members that need no compiling.
        self.is_trusted = True  # Its members may run even if this host cannot confine them.
        self.keys_dir = b""  # They count as unconfined if they can read a key in there.
        self.disown()

    def disown(self) -> None:
        """In a fork of this process, the workers are somebody else's."""
        self._lock, self._all, self._idle = threading.Lock(), set[_WorkerProcess](), list[_WorkerProcess]()
        self._turn, self._ended_cpu_s = threading.Lock(), 0.0

    def run(
        self,
        circuit: ListedCircuit,
        truncation: Truncation,
        order: TurnOrder | None = None,
        watch: Watch | None = None,
    ) -> bytes | Paused:
        """A turn of one member, while this thread waits. Raises WorkerDied, TurnOverran or Stopped."""
        while True:
            worker = self._take()
            try:
                worker.send([circuit], truncation, order or TurnOrder())
                (result,) = worker.receive(watch or Watch())
            except BaseException as error:
                self._end(worker)
                if isinstance(error, WorkerDied) and error.exit_code == 0:
                    continue
                raise
            self._put_back(worker)
            return result

    def compile(self, point: ListedCircuit, watch: Watch | None = None) -> bytes:
        """The program of a sweep's point. A worker that dies is an OSError."""
        try:
            program = self.run(point, Truncation(1), TurnOrder(only_compiles=True), watch)
        except (WorkerDied, RunFailed) as error:
            raise OSError(f"the process that compiled {point.name} has failed: {error}") from None
        assert isinstance(program, bytes)
        return program

    def run_all(
        self,
        listed: MemberList,
        file: IO[bytes],
        numbers: Iterable[int],
        truncation: Truncation,
        start_shards: tuple[bytes, ...] = (),
    ) -> Generator[dict[int, bytes], None, None]:
        """Run these members, in this order. It yields those that have ended, if any, several times a second.

        A list has all cores, or as many as there is memory for. So the lists of several threads take turns.
        Raises TurnOverran if a member needs more than its worker's share of the memory.
        """
        while not self._turn.acquire(timeout=POLL_S):
            yield {}
        try:
            waiting = deque(numbers)
            count = min(len(waiting), _most_workers(max(member.memory_bytes for member in listed.members)))
            yield from self._run_on(
                count, waiting, partial(listed.circuit, file=file), truncation, start_shards
            )
        finally:
            self._turn.release()

    def _run_on(
        self,
        worker_count: int,
        waiting: deque[int],
        circuit_of: Callable[[int], ListedCircuit],
        truncation: Truncation,
        start_shards: tuple[bytes, ...],
    ) -> Generator[dict[int, bytes], None, None]:
        # Sending waits for a worker that is still starting, so all are started first.
        free = [self._take() for _ in range(worker_count)]
        busy, tries, chunk_size = dict[object, tuple[_WorkerProcess, list[int], float]](), dict[int, int](), 1
        ended: dict[int, bytes] = {}
        order = TurnOrder(
            memory_bytes=max(WORKER_BYTES, room_bytes() // worker_count), start_shards=start_shards
        )
        try:
            while waiting or busy:
                while waiting and free:
                    count = max(1, min(chunk_size, len(waiting) // (2 * worker_count)))
                    worker, chunk = free.pop(), [waiting.popleft() for _ in range(count)]
                    busy[worker.connection] = worker, chunk, time.monotonic()
                    worker.send(list(map(circuit_of, chunk)), truncation, order)
                yield ended  # Only now, so that no worker waits for the caller.
                ended = {}
                for connection in wait([worker.connection for worker, _, _ in busy.values()], POLL_S):
                    worker, chunk, sent_s = busy[connection]
                    try:
                        results = [each for each in worker.receive(Watch()) if isinstance(each, bytes)]
                        ended.update(zip(chunk, results, strict=True))
                        was_quick = time.monotonic() - sent_s < CHUNK_S
                        chunk_size = 2 * len(chunk) if was_quick else len(chunk) // 2
                    except WorkerDied as death:
                        tries[chunk[0]] = tries.get(chunk[0], 0) + 1
                        if tries[chunk[0]] == MOST_TRIES:
                            raise RunFailed(f"workers keep dying ({death}) at member {chunk[0]}") from None
                        self._end(worker)
                        worker = self._take()
                        waiting.extendleft(reversed(chunk))
                    del busy[connection]
                    free.append(worker)
            yield ended
        finally:
            for worker in free:
                self._put_back(worker)
            for worker, _, _ in busy.values():
                self._end(worker)

    def start_ahead(self) -> None:
        """Start a worker for each core, unless there is one."""
        if self._turn.acquire(blocking=False):
            try:
                for worker in [self._take() for _ in range(_most_workers(0))]:
                    self._put_back(worker)
            finally:
                self._turn.release()

    def has_idle_workers(self) -> bool:
        """Workers that have ended meanwhile are cleared away first."""
        with self._lock:
            dead = [worker for worker in self._idle if worker.child.process.poll() is not None]
            self._idle = [worker for worker in self._idle if worker not in dead]
        for worker in dead:
            self._end(worker)
        return bool(self._idle)

    def cpu_s(self) -> float:
        """Of all workers that there have been."""
        with self._lock:
            return self._ended_cpu_s + sum(worker.cpu_s() for worker in self._all)

    def resident_bytes(self) -> int:
        self.has_idle_workers()
        with self._lock:
            workers = list(self._all)
        return sum(worker.resident_bytes() for worker in workers)

    def stop(self) -> None:
        with self._lock:
            idle, self._idle = self._idle, []
        for worker in idle:
            self._end(worker)

    def _take(self) -> _WorkerProcess:
        while True:
            with self._lock:
                if not self._idle:
                    break
                worker = self._idle.pop()
            if worker.child.process.poll() is None:
                return worker
            self._end(worker)
        worker = _WorkerProcess(self.is_trusted, self.keys_dir)
        with self._lock:
            self._all.add(worker)
        return worker

    def _put_back(self, worker: _WorkerProcess) -> None:
        with self._lock:
            self._idle.append(worker)

    def _end(self, worker: _WorkerProcess) -> None:
        with self._lock:
            if worker in self._all:
                self._ended_cpu_s += worker.cpu_s()
                self._all.remove(worker)
        worker.child.kill()
        worker.connection.close()


def _most_workers(member_bytes: int) -> int:
    return max(1, min(children.usable_cores(), room_bytes() // (WORKER_BYTES + member_bytes)))


pool = MemberPool()
atexit.register(pool.stop)
os.register_at_fork(after_in_child=pool.disown)
