"""A node's share of the small members of a list. The plan names its batches; see run/batches.py.

Each member is one task. Threads take them in order, and go on to the next batch without waiting for the last
of this one. A batch's results are written as one file, and kept until the plan no longer names the batch.
"""

import math
from collections import deque

from msgspec import Struct

from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Batch, SavedBatch
from bondchain.protocol.messages import Assignment, RunReport
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.saving import RETRY_WRITE_S, REWRITE_BYTES_PER_S, REWRITE_S
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.tasks import LoadSites, OpenList, RunMember, Task, WriteBatch


class _HeldBatch(Struct):
    waiting: deque[int]  # The members that have not begun.
    results: dict[int, bytes | None]  # Of every member, in order. None until it has ended.
    unfinished_count: int
    write_at_s: float = math.inf  # Like a point, it is written again now and then until it is saved.
    file: str = ""


class BatchShare(RunShare):
    def __init__(self, node: NodeContext, assignment: Assignment) -> None:
        super().__init__(node, assignment)
        self._list: OpenList | None = None
        self._held: dict[Batch, _HeldBatch] = {}
        self._running: dict[RunMember, _HeldBatch] = {}
        self._finished_count = 0

    def follow(self, assignment: Assignment) -> None:
        super().follow(assignment)
        self._adopt_plan()

    def tick(self) -> None:
        super().tick()
        self._write_what_is_due()

    @property
    def ready_count(self) -> int:
        return 0 if self.failure else sum(len(held.waiting) for held in self._held.values())

    def next_task(self, may_wait: bool) -> RunMember:
        assert self._list is not None
        held, run = next(held for held in self._held.values() if held.waiting), self.attempt.run
        number = held.waiting.popleft()
        member = self._list.listed.members[number]
        task = RunMember(self._list, number, run=run, cost_s=member.cost_s)
        task.place, task.memory_bytes = ProgramPlace(run, "member", 0, 0, number, number), member.memory_bytes
        self._running[task] = held
        return task

    def finish(self, task: Task, result: object) -> None:
        match task, result:
            case LoadSites(), OpenList() as opened:
                self._list, self._node.has_news = opened, True
                self._adopt_plan()
            case RunMember(number=number) as task, bytes(encoded):
                held = self._running.pop(task)
                held.results[number] = encoded
                held.unfinished_count -= 1
                self._finished_count += 1
                if not held.unfinished_count:
                    held.write_at_s = 0.0
                    self._write_what_is_due()
            case WriteBatch(batch), _:
                self._see_written(self._held.get(batch), result)
            case _:
                super().finish(task, result)

    def report(self) -> RunReport:
        report = super().report()
        if self._list and not self.failure:
            report.loaded, report.finished_tasks = True, self._finished_count
            report.busy = bool(self._running or self.ready_count)
            finished = {batch: held.file for batch, held in self._held.items() if not held.unfinished_count}
            report.batches = tuple(SavedBatch(batch, file) for batch, file in finished.items() if file)
            report.is_writing_point = not all(finished.values())
        return report

    def _adopt_plan(self) -> None:
        if self._list is None:
            return
        members, before = self._list.listed.members, self._held
        self._held = {}
        for batch in self.attempt.plan.participants[self._node.name].batches:
            if batch in before:
                self._held[batch] = before[batch]
            else:
                small = [number for number in range(*batch) if not members[number].is_large]
                self._held[batch] = _HeldBatch(deque(small), dict.fromkeys(range(*batch)), len(small))

    def _write_what_is_due(self) -> None:
        for batch, held in self._held.items():
            if held.write_at_s <= self._node.clock.now_s:
                held.write_at_s = math.inf
                results, attempt = list(held.results.values()), self.attempt
                self._node.effects.append(WriteBatch(batch, results, attempt.plan.attempt, run=attempt.run))

    def _see_written(self, held: _HeldBatch | None, result: object) -> None:
        if isinstance(result, Exception):
            self._node.note_disk_error(result)
        if held is None or held.unfinished_count:
            return  # The batch has been taken away since, and perhaps been dealt to this node afresh.
        wait_s = RETRY_WRITE_S
        if isinstance(result, str):
            held.file, self._node.has_news = result, True
            wait_s = REWRITE_S + size_of(result) / REWRITE_BYTES_PER_S
        held.write_at_s = self._node.clock.now_s + wait_s
