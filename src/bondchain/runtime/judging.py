"""Asking jobs' policies what to run next, as after each rung of a climb.

How long that takes depends on the job, and is not told by the size of its files. So it is always done in a
child, in the owner's turn. A child is kept for the next job, and remembers the points of the last few.
"""

import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from bondchain.protocol.files import size_of
from bondchain.protocol.tasks import Consultation, ConsultPolicy
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results.arithmetic import Scope
from bondchain.results.compact import compacted
from bondchain.results.policies import Decision
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.tasks import consult_policy
from bondchain.runtime.turns import OwnersTurns, Sponsor
from bondchain.runtime.workshop import IN_PROCESS_BYTES, MEDIUM_BYTES, WorkshopChild

IDLE_WORKERS = 2  # Each holds 60 MB, and spares a job half a second of imports.
REMEMBERED_JOBS = 16  # By a child. Their files have IN_PROCESS_BYTES at most.
LONG_S = 20.0  # A judging that has lasted longer may have to give way, and begin again.

Tell = Callable[[ConsultPolicy, Consultation | Exception], None]


@dataclass
class _Case:
    task: ConsultPolicy  # The newest, which gets the answer.
    turns: OwnersTurns
    began_s: float | None = None

    @property
    def is_in_the_way(self) -> bool:
        is_long = self.began_s is not None and time.monotonic() - self.began_s > LONG_S
        return is_long and self.turns.has_waiting


class Judges:
    def __init__(self, disk_root: Path, tell: Tell) -> None:
        """`tell` may be called on any thread. It is not called for a task that a newer one has replaced."""
        self._disk_root, self._tell = disk_root, tell
        self._usual, self._large = OwnersTurns(2, 8), OwnersTurns(1, 2)
        self._lock, self._cases = threading.Lock(), dict[str, _Case]()  # By job.
        self._idle: list[WorkshopChild] = []
        self._serials = itertools.count(1)

    def prepare(self) -> None:
        """See that a child waits, or is busy."""
        if not (self._idle or self._cases):
            with suppress(OSError, MemoryError):  # Whoever needs one meets that again.
                self._put_back(WorkshopChild(_decide))

    def consult(self, task: ConsultPolicy, sponsor: Sponsor) -> None:
        """It does not block. A job has one judging at a time.

        The leader asks again if the answer takes long, at ever longer intervals (protocol/leader/reads.py).
        What is under way then answers the new task, unless it keeps others waiting. So any judging ends.
        """
        turns = self._usual if _size_bytes(task) <= MEDIUM_BYTES else self._large
        with self._lock:
            earlier = self._cases.get(task.run)
            if earlier and earlier.task.job == task.job and not earlier.is_in_the_way:
                earlier.task = task
                return
            case = self._cases[task.run] = _Case(task, turns)

        def is_wanted() -> bool:
            return self._cases.get(task.run) is case and sponsor.is_wanted()

        outcome = turns.submit(Sponsor(sponsor.owner, is_wanted), partial(self._judge, case))
        outcome.add_done_callback(partial(self._close, case))

    def stop_unwanted(self) -> None:
        self._usual.stop_unwanted()
        self._large.stop_unwanted()

    def _judge(self, case: _Case) -> Consultation:
        task, case.began_s, serial = case.task, time.monotonic(), next(self._serials)
        serials = task.earlier.serial if task.earlier else 0, serial
        worker, arithmetic = self._take(), own_arithmetic(Scope.RESULTS)
        decision = worker.call(_decide, replace(task, earlier=None), self._disk_root, arithmetic, *serials)
        if case.turns is self._large:
            worker.end()  # So that its memory is free again.
        else:
            self._put_back(worker)
        return Consultation(decision, task.saved, task.job.policy, {}, serial)

    def _close(self, case: _Case, outcome: Future[Consultation]) -> None:
        with self._lock:
            if self._cases.get(case.task.run) is not case:
                return
            del self._cases[case.task.run]
        error = outcome.exception()
        self._tell(case.task, error if isinstance(error, Exception) else outcome.result())

    def _take(self) -> WorkshopChild:
        with suppress(IndexError):
            return self._idle.pop()
        return WorkshopChild(_decide)

    def _put_back(self, worker: WorkshopChild) -> None:
        with self._lock:
            if len(self._idle) < IDLE_WORKERS:
                self._idle.append(worker)
                return
        worker.end()


def _size_bytes(task: ConsultPolicy) -> int:
    return sum(map(size_of, task.files))


_remembered: dict[int, Consultation] = {}  # In a child, by serial. The oldest comes first.


def _decide(task: ConsultPolicy, disk_root: Path, arithmetic: str, earlier: int, serial: int) -> Decision:
    """What the child does. Another release, installed meanwhile, might choose other caps."""
    if own_arithmetic(Scope.RESULTS) != arithmetic:
        raise OSError("bondchain's code has changed since this coordinator started. Start it again")
    disk, known = Disk(FileSystem(disk_root)), _remembered.pop(earlier, None)
    if _size_bytes(task) > IN_PROCESS_BYTES:
        return consult_policy(task, disk, compacted).decision
    _remembered[serial] = consult_policy(replace(task, earlier=known), disk)
    if len(_remembered) > REMEMBERED_JOBS:
        del _remembered[next(iter(_remembered))]
    return _remembered[serial].decision
