"""A node's share of the small members of a list. The plan names its batches; see run/batches.py.

A task is one *turn* of one member (reference/members.py), with a limit on its time and on its memory. Most
members end in their first. One that runs out of time is paused, so that its thread is free for other runs.
One that runs out of memory has its turn again, with more. So nothing rests on what a member was expected to
cost. Threads take members in order, and go on to the next batch without waiting for the last of this one.

A batch's results are written as one file, and kept until the plan no longer names the batch. When the plan
names a checkpoint, each batch that is only partly done is written as it stands, with its paused members.
"""

import math
from collections import deque

from msgspec import Struct, msgpack

from bondchain.errors import OutOfMemory
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Batch, BegunBatch, Participant, SavedBatch
from bondchain.protocol.messages import Assignment, RunReport
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.points import RETRY_WRITE_S, REWRITE_BYTES_PER_S, REWRITE_S
from bondchain.protocol.node.share import RETRY_LOAD_S, RunShare
from bondchain.protocol.tasks import (
    LoadSites,
    OpenList,
    Overran,
    ReadBegunBatch,
    RunMember,
    Task,
    WriteBatch,
    WriteBegunBatch,
)
from bondchain.results.members import Paused

MEMBER_TURN_S = 1.0
PAUSING_BYTES_PER_S = 25e6  # A large state gets longer turns, so that pausing takes a small part of the time.
FIRST_TURN_BYTES = 48 * 2**20
LONGEST_EXPECTED_S = 300.0  # The model's time has no meaning if the cap is never reached.
WORTH_A_TRY = 1.05  # With less memory than this times what did not suffice, a turn is not taken again.


class _HeldBatch(Struct, eq=False):
    waiting: deque[int]  # The members that need a turn, and have none just now.
    # Of every member, in order: its result, or how far it has got. None before the end of its first turn.
    results: dict[int, bytes | Paused | None]
    unfinished_count: int
    gates_done: int = 0
    gates_left_out: int = 0  # Those of `gates_done` that members skipped by stopping early.
    awaited_file: str = ""  # It goes on from this checkpoint, which has yet to be read.
    earlier_arithmetic: str = ""  # If one has written that file.
    read_at_s: float = 0.0
    waits_for_room: bool = False  # It is read again once no other member is in memory.
    write_at_s: float = math.inf  # Like a point, it is written again now and then until it is saved.
    file: str = ""
    # By the work clock, when the oldest turn began that is in no checkpoint yet, or only in an unsaved one.
    unwritten_since_s: float = math.inf
    unconfirmed_since_s: float = math.inf
    written: BegunBatch | None = None  # For the newest checkpoint.

    @property
    def unsaved_since_s(self) -> float:
        return min(self.unwritten_since_s, self.unconfirmed_since_s)


class _GateCounts(Struct):
    """Two fields of a `Result`."""

    gate_count: int
    gate_index: int


_decode_gate_counts = msgpack.Decoder(_GateCounts | list[_GateCounts | int]).decode


class _Running(Struct):
    held: _HeldBatch
    since_s: float  # By the work clock.
    step_count: int = 0  # As last seen.


class BatchShare(RunShare):
    def __init__(self, node: NodeContext, assignment: Assignment) -> None:
        super().__init__(node, assignment)
        self._list: OpenList | None = None
        self._held: dict[Batch, _HeldBatch] = {}
        self._running: dict[RunMember, _Running] = {}
        self._finished_count = 0
        # As a chain's, the work clock also goes on while other runs have the threads.
        self._computed_s, self._ticked_s = 0.0, node.clock.now_s

        self._too_few_bytes: dict[int, int] = {}  # By member: the most that a turn of it has overrun,
        self._granted_bytes: dict[int, int] = {}  # and what its next one gets.
        self._overrun_shots: dict[int, int] = {}  # The shot that was under way when it last overran.
        self._usual_bytes = FIRST_TURN_BYTES  # The last that a turn was given on a second try.
        self._is_cramped = False  # The memory does not hold several members at once.

        self._checkpoint_serial = 0  # The last that was named to us.
        self._writes: dict[Task, _HeldBatch] = {}  # Those for it that are under way.
        self._has_write_failed = False

    def follow(self, assignment: Assignment) -> None:
        super().follow(assignment)
        self._adopt_plan()

    def tick(self) -> None:
        super().tick()
        now_s = self._node.clock.now_s
        self._computed_s += now_s - self._ticked_s if self._running or self.ready_count else 0.0
        self._ticked_s = now_s
        for task, running in self._running.items():
            if task.watch.term_count != running.step_count:
                running.step_count, self.stepped_s = task.watch.term_count, now_s
        self._read_what_is_due()
        self._write_what_is_due()

    @property
    def ready_count(self) -> int:
        if self.failure or self._participant.left is not None or (self._is_cramped and self._running):
            return 0
        return sum(len(held.waiting) for held in self._held.values())

    def next_task(self, may_wait: bool) -> RunMember:
        assert self._list is not None
        held, run = next(held for held in self._held.values() if held.waiting), self.attempt.run
        number = held.waiting[0]
        if self._is_cramped and (furthest := self._furthest_paused()):  # It must end before another begins.
            held, number = furthest
        held.waiting.remove(number)
        member, before = self._list.listed.members[number], held.results[number]
        paused = before if isinstance(before, Paused) else Paused(b"", 0, 0.0)
        time_s = max(MEMBER_TURN_S, len(paused.data) / PAUSING_BYTES_PER_S)
        task = RunMember(self._list, number, paused.data, time_s, run=run)
        task.shots_apart = tuple(each.shot for each in self.attempt.plan.shots_apart if each.member == number)
        task.cost_s = max(min(member.cost_s, LONGEST_EXPECTED_S), paused.gate_s)
        task.place = ProgramPlace(run, "member", 0, 0, number, number)
        task.memory_bytes = self._granted_bytes.get(number) or self._first_grant_bytes()
        self._running[task] = _Running(held, self._computed_s)
        return task

    def finish(self, task: Task, result: object) -> None:
        match task, result:
            case LoadSites(), OpenList() as opened:
                self._list, self._node.has_news = opened, True
                self._adopt_plan()
            case RunMember() as task, bytes() | Paused() as outcome:
                self._end_turn(task, outcome)
            case RunMember() as task, Overran(shot):
                self._overrun_shots[task.number] = max(shot, self._overrun_shots.get(task.number, 0))
                self._too_few_bytes[task.number] = task.memory_bytes
                limit_bytes = self._node.memory_bytes
                if not self._try_again(task, min(2 * task.memory_bytes, limit_bytes)):
                    self._fail_at_shot(
                        task, OutOfMemory(2 * task.memory_bytes, limit_bytes, limit_bytes, False)
                    )
            case RunMember() as task, OutOfMemory() as refusal:
                if not (self._try_again(task, _fewer_bytes(task, refusal)) or self._try_alone(task)):
                    self._fail_at_shot(task, refusal)
            case ReadBegunBatch() as task, list() | OSError():
                self._see_read(task, result)
            case ReadBegunBatch() as task, OutOfMemory() if self._has_members_in_memory():
                self._see_read(task, result)
            case WriteBatch(batch), _:
                self._see_written(self._held.get(batch), result)
            case WriteBegunBatch() as task, _:
                self._see_checkpoint_written(task, result)
            case _:
                super().finish(task, result)

    def may_do_with_less(self, task: Task, refusal: OutOfMemory) -> bool:
        return isinstance(task, RunMember) and self._may_suffice(task, _fewer_bytes(task, refusal))

    def held_bytes(self) -> int:
        return sum(len(paused.data) for _, _, paused in self._paused())

    def fail(self, error: Exception, place: ProgramPlace | None = None) -> None:
        super().fail(error, place)
        self.close()

    def close(self) -> None:
        """The turns under way are stopped, which takes a moment that must not pass for a hang."""
        super().close()
        self._list, self._held, self.stepped_s = None, {}, self._node.clock.now_s

    def report(self) -> RunReport:
        report = super().report()
        if not self._list:
            report.empty = True
            return report
        all_held = self._held.values()
        report.finished_tasks, report.busy = self._finished_count, bool(self._running or self.ready_count)
        report.awaited_files = tuple(held.awaited_file for held in all_held if held.awaited_file)
        report.loaded = report.busy or not report.awaited_files
        finished = {batch: held for batch, held in self._held.items() if not held.unfinished_count}
        report.batches = tuple(
            SavedBatch(batch, held.file, held.gates_left_out) for batch, held in finished.items() if held.file
        )
        report.is_writing_point = bool(self._writes) or not all(held.file for held in finished.values())
        report.gates_done = {batch.first: held.gates_done for batch, held in self._held.items()}

        begins_s = [held.unsaved_since_s for held in all_held]
        oldest_s = min(begins_s + [each.since_s for each in self._running.values()], default=math.inf)
        report.empty, report.unsaved_s = oldest_s == math.inf, max(0.0, self._computed_s - oldest_s)
        report.has_news_to_save = any(
            held.unfinished_count and held.unwritten_since_s < math.inf for held in all_held
        )
        if not self._writes and self._checkpoint_serial == self._participant.checkpoint_serial:
            report.checkpoint_serial, report.missed = self._checkpoint_serial, self._has_write_failed
            report.begun = tuple(held.written for held in all_held if held.written)
        return report

    @property
    def _participant(self) -> Participant:
        return self.attempt.plan.participants[self._node.name]

    def _adopt_plan(self) -> None:
        if self._list is None:
            return
        before, own = self._held, self._participant
        self._held, saved_files = {}, {each.batch: each.file for each in own.begun}
        writers = {each.batch: each.earlier_arithmetic for each in own.begun}
        for batch in own.batches:
            held, saved_file = before.get(batch), saved_files.get(batch, "")
            if held is None or held.awaited_file not in ("", saved_file):  # It is new, or its file is lost.
                held = _HeldBatch(deque(), dict.fromkeys(range(*batch)), 1, awaited_file=saved_file)
                held.earlier_arithmetic = writers.get(batch, "")
                if not saved_file:
                    self._take_up(held)
            elif held.written and held.written.file == saved_file:
                held.unconfirmed_since_s, held.written, self._node.has_news = math.inf, None, True
            self._held[batch] = held
        self._read_what_is_due()
        if own.checkpoint_serial > self._checkpoint_serial:
            self._write_checkpoint(own.checkpoint_serial, own.checkpoint_tag)

    def _take_up(self, held: _HeldBatch) -> None:
        """Work out from its `results` what is left to do."""
        assert self._list is not None
        small = [number for number in held.results if not self._list.listed.members[number].is_large]
        held.waiting = deque(number for number in small if not isinstance(held.results[number], bytes))
        held.unfinished_count = len(held.waiting)
        held.gates_done = sum(self._gates_in(number, held.results[number]) for number in small)
        held.gates_left_out = sum(map(_gates_left_out, held.results.values()))

    def _gates_in(self, number: int, outcome: bytes | Paused | None) -> int:
        assert self._list is not None
        gate_count = self._list.listed.members[number].gate_count
        if isinstance(outcome, Paused):
            return min(outcome.gates_done, gate_count)
        return gate_count if outcome else 0

    def _end_turn(self, task: RunMember, outcome: bytes | Paused) -> None:
        running, number = self._running.pop(task), task.number
        held = running.held
        self._note_outcome(held, number, outcome)
        held.unwritten_since_s = min(held.unwritten_since_s, running.since_s)
        self._finished_count += 1
        self._node.has_news |= self._participant.left is not None
        if isinstance(outcome, Paused):
            held.waiting.appendleft(number)
            return
        self._granted_bytes.pop(number, None)
        self._too_few_bytes.pop(number, None)
        self._overrun_shots.pop(number, None)
        held.unfinished_count -= 1
        if not held.unfinished_count:
            held.write_at_s = 0.0
            self._write_what_is_due()

    def _note_outcome(self, held: _HeldBatch, number: int, outcome: bytes | Paused | None) -> None:
        held.gates_done += self._gates_in(number, outcome) - self._gates_in(number, held.results[number])
        held.gates_left_out += _gates_left_out(outcome)
        held.results[number] = outcome

    # Memory.

    def _first_grant_bytes(self) -> int:
        """What other members have needed, as far as that leaves room for the other threads."""
        fair_bytes = self._node.memory_bytes // (4 * self._node.threads)
        return min(self._usual_bytes, max(FIRST_TURN_BYTES, fair_bytes))

    def _may_suffice(self, task: RunMember, size_bytes: int) -> bool:
        return size_bytes >= WORTH_A_TRY * self._too_few_bytes.get(task.number, FIRST_TURN_BYTES // 8)

    def _try_again(self, task: RunMember, size_bytes: int) -> bool:
        """Give the member its turn again with so much memory, unless that cannot suffice."""
        if not self._may_suffice(task, size_bytes):
            return False
        self._granted_bytes[task.number] = self._usual_bytes = size_bytes
        self._running.pop(task).held.waiting.appendleft(task.number)
        return True

    def _try_alone(self, task: RunMember) -> bool:
        """If members are in each other's way, all but the furthest must begin again later, one at a time."""
        paused, furthest = [(held, number) for held, number, _ in self._paused()], self._furthest_paused()
        if len(self._running) == 1 and all(number == task.number for _, number in paused):
            return False
        for held, number in paused:
            if (held, number) != furthest:
                self._note_outcome(held, number, None)
        self._is_cramped = True
        self._running.pop(task).held.waiting.appendleft(task.number)
        return True

    def _fail_at_shot(self, task: RunMember, refusal: OutOfMemory) -> None:
        """Name the shot that needs the memory, so that the leader can set it apart."""
        number, before = task.number, self._running[task].held.results[task.number]
        shot = max(self._overrun_shots.get(number, 0), before.shot if isinstance(before, Paused) else 0)
        self.fail(refusal, ProgramPlace(self.attempt.run, "member", shot, shot, number, number))

    def _has_members_in_memory(self) -> bool:
        return bool(self._running or self._paused())

    def _furthest_paused(self) -> tuple[_HeldBatch, int] | None:
        """The one whose work would take longest to do again."""
        found = max(self._paused(), key=lambda each: each[2].gates_done * each[2].gate_s, default=None)
        return found[:2] if found else None

    def _paused(self) -> list[tuple[_HeldBatch, int, Paused]]:
        every = ((held, *item) for held in self._held.values() for item in held.results.items())
        return [(held, number, each) for held, number, each in every if isinstance(each, Paused)]

    # Files.

    def _read_what_is_due(self) -> None:
        for batch, held in self._held.items():
            is_due = held.awaited_file and held.read_at_s <= self._node.clock.now_s
            if is_due and not (held.waits_for_room and self._has_members_in_memory()):
                held.read_at_s, run = math.inf, self.attempt.run
                place = ProgramPlace(run, "load", 0, 0, batch.first, batch.stop - 1)
                task = ReadBegunBatch(batch, held.awaited_file, run=run, place=place)
                task.memory_bytes = 2 * size_of(held.awaited_file)
                if self._list and held.earlier_arithmetic:
                    task.earlier_arithmetic = held.earlier_arithmetic
                    task.members = self._list.listed.members[batch.first : batch.stop]
                self._node.effects.append(task)

    def _see_read(self, task: ReadBegunBatch, result: object) -> None:
        held = self._held.get(task.batch)
        if held is None or held.awaited_file != task.file:
            return
        if isinstance(result, list):
            held.results, held.awaited_file = dict(zip(held.results, result, strict=True)), ""
            self._take_up(held)
            self._node.has_news = True
        else:  # There is no room. Or the file is missing or damaged, and the file keeper will bring it.
            held.read_at_s = self._node.clock.now_s + RETRY_LOAD_S
            held.waits_for_room = isinstance(result, OutOfMemory)

    def _write_what_is_due(self) -> None:
        for batch, held in self._held.items():
            if held.write_at_s <= self._node.clock.now_s:
                held.write_at_s = math.inf
                results, run, plan = list(held.results.values()), self.attempt.run, self.attempt.plan
                task = WriteBatch(
                    batch, results, plan.attempt, plan.tag, held.gates_left_out, run=run, lineage=plan.lineage
                )
                self._node.effects.append(task)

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

    def _write_checkpoint(self, serial: int, tag: str) -> None:
        self._checkpoint_serial, self._writes, self._has_write_failed = serial, {}, False
        for batch, held in self._held.items():
            held.written = None
            if held.unfinished_count and held.unsaved_since_s < math.inf:
                held.unconfirmed_since_s, held.unwritten_since_s = held.unsaved_since_s, math.inf
                results, run, lineage = (
                    list(held.results.values()),
                    self.attempt.run,
                    self.attempt.plan.lineage,
                )
                task = WriteBegunBatch(batch, results, held.gates_done, serial, tag, run=run, lineage=lineage)
                self._writes[task] = held
                self._node.effects.append(task)

    def _see_checkpoint_written(self, task: WriteBegunBatch, result: object) -> None:
        if isinstance(result, Exception) and not isinstance(result, MemoryError):
            self._node.note_disk_error(result)
        if (held := self._writes.pop(task, None)) is None:
            return  # A newer checkpoint has been named since.
        self._node.has_news = True
        if isinstance(result, str):
            held.written = BegunBatch(task.batch, result, task.member_count, task.gates_done)
        else:
            self._has_write_failed = True


def _gates_left_out(outcome: bytes | Paused | None) -> int:
    if not isinstance(outcome, bytes):
        return 0
    decoded = _decode_gate_counts(outcome)
    branches = decoded if isinstance(decoded, list) else [decoded]
    return sum(max(0, each.gate_count - each.gate_index) for each in branches if not isinstance(each, int))


def _fewer_bytes(task: Task, refusal: OutOfMemory) -> int:
    """What to ask for after a refusal. It is clearly less each time, so that the tries come to an end."""
    return int(min(refusal.room_bytes, task.memory_bytes) / WORTH_A_TRY)
