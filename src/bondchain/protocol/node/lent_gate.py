"""One gate that its owner has cut into parts, from its first round to its new sites.

mps/loans/ makes a gate a sequence of *rounds*, with one *step* for each part. A step goes one of two ways:

    PackRequest ──> with its lender ──> AcceptAnswer ──> done
         └───────────────┴── recalled ──> RunOwnStep ──> done

When all are done, `Proceed` gives the next round or the sites. A step can be done anywhere in any round, as
a machine that holds nothing of the part repeats its earlier steps. So a recall needs nothing from the lender.
"""

from collections import deque

from msgspec import Struct

from bondchain.mps.loans import Held, LoanStep, Round
from bondchain.protocol.loans import Cargo, Loan
from bondchain.protocol.node.dealing import ACCEPTING_S_PER_BYTE
from bondchain.protocol.tasks import (
    AcceptAnswer,
    OwnStepDone,
    PackRequest,
    PartTask,
    Proceed,
    RunGate,
    RunOwnStep,
)


class Part(Struct, eq=False):
    step: LoanStep
    loan: Loan | None = None  # While a lender has the part.
    held: Held | None = None  # What the owner keeps between two steps, if it has the part itself.
    task: PartTask | None = None  # It waits for a thread, or is under way.
    is_done: bool = False  # In this round.
    lenders_left_s: float | None = None  # What its lender last said is left of the step, once it has that.

    @property
    def is_awaited(self) -> bool:
        """Is it the lender's turn?"""
        return self.loan is not None and self.task is None and not self.is_done

    @property
    def left_s(self) -> float:
        """The cost of what is left of its step."""
        if isinstance(self.task, RunOwnStep):
            return self.task.left_s
        if self.is_done or isinstance(self.task, AcceptAnswer):
            return 0.0
        return self.step.cost_s if self.lenders_left_s is None else self.lenders_left_s

    @property
    def is_placed(self) -> bool:
        return self.loan is not None or self.task is not None or self.is_done

    @property
    def is_on_its_way(self) -> bool:
        return isinstance(self.task, PackRequest) or (self.is_awaited and self.lenders_left_s is None)


class LentGate:
    def __init__(self, whole: RunGate, first_round: Round) -> None:
        self.whole, self.round = whole, first_round
        self.parts: dict[int, Part] = {step.part: Part(step) for step in first_round.steps}
        # Tasks that wait for a thread. Those that a lender or the next round waits for go first.
        self._urgent: deque[PartTask] = deque()
        self._own_steps: deque[PartTask] = deque()
        self._running: set[PartTask] = set()
        self._earlier_cost_s = 0.0  # Of the rounds that are over.
        # What has gone into the gate so far.
        self.lent_count = 0
        self._lent_cost_s = self._own_cost_s = self.own_wall_s = self.own_cpu_s = 0.0

    @property
    def fraction(self) -> float:
        """About how much of the gate is done."""
        present_s = sum(step.cost_s + step.later_cost_s for step in self.round.steps)
        left_s = sum(part.left_s + part.step.later_cost_s for part in self.parts.values())
        return 1 - left_s / (self._earlier_cost_s + present_s)

    @property
    def own_share(self) -> float:
        """Of the cost of the steps that are done."""
        return self._own_cost_s / (self._own_cost_s + self._lent_cost_s)

    @property
    def own_left_s(self) -> float:
        return sum(part.left_s for part in self._kept())

    @property
    def own_later_s(self) -> float:
        lent_bytes = sum(part.step.later_bytes for part in self.parts.values() if part.loan)
        return sum(part.step.later_cost_s for part in self._kept()) + ACCEPTING_S_PER_BYTE * lent_bytes

    @property
    def has_own_step(self) -> bool:
        return any(isinstance(part.task, RunOwnStep) for part in self.parts.values())

    def unplaced(self) -> list[Part]:
        """Costliest first."""
        return [part for part in self.parts.values() if not part.is_placed]

    @property
    def own_bytes(self) -> int:
        return self.round.memory_bytes + sum(part.step.memory_bytes for part in self._kept())

    def begin_round(self, following: Round) -> list[Part]:
        """Returns the parts that are over. The caller must then `lend` or `keep` each of the present ones."""
        self._earlier_cost_s += sum(step.cost_s for step in self.round.steps)
        self.round, earlier = following, self.parts
        self.parts = {step.part: earlier.pop(step.part, Part(step)) for step in following.steps}
        for step in following.steps:
            self.parts[step.part].step, self.parts[step.part].is_done = step, False
        return list(earlier.values())

    def lend(self, part: Part, number: int) -> None:
        step = part.step
        sizes = (part.loan.memory_bytes, part.loan.request_bytes) if part.loan else None
        costs = step.cost_s, step.later_cost_s, *(sizes or (step.memory_bytes, step.sent_bytes))
        part.loan, part.lenders_left_s = Loan(number, self.whole.run, self.round.number, *costs), None
        part.task = self._queue(PackRequest(self.round, step.part, step.continues), self._urgent)

    def keep(self, part: Part) -> None:
        """The owner does this part from now on. An answer that has already come is still used."""
        part.loan, step = None, part.step
        if part.is_done or isinstance(part.task, AcceptAnswer):
            return
        task = RunOwnStep(self.round, step.part, part.held, self.whole.threads, cost_s=step.cost_s)
        if part.held is None:
            task.cost_s, task.memory_bytes = step.fresh_cost_s, step.memory_bytes
        part.task, part.held = self._queue(task, self._own_steps), None

    def take_answer(self, part: Part, cargo: Cargo, lender: str) -> None:
        part.task = self._queue(AcceptAnswer(self.round, part.step.part, cargo.pieces, lender), self._urgent)

    def next_task(self, is_urgent: bool) -> PartTask | None:
        if not (queue := self._urgent if is_urgent else self._own_steps):
            return None
        self._running.add(task := queue.popleft())
        return task

    def has_started(self, task: PartTask) -> bool:
        return task in self._running

    def finish(self, task: PartTask, result: object, took_s: float) -> Part | None:
        """For a task that has succeeded. Returns its part, unless that was recalled meanwhile."""
        self._running.remove(task)
        part = next((part for part in self.parts.values() if part.task is task), None)
        if part is None:
            return None
        part.task, part.is_done = None, not isinstance(task, PackRequest)
        if isinstance(result, OwnStepDone):
            part.held = result.held
            self._own_cost_s += task.cost_s
            self.own_wall_s += took_s
            self.own_cpu_s += result.cpu_s
        elif part.is_done:
            self._lent_cost_s += part.step.cost_s
            self.lent_count += 1
        if all(each.is_done for each in self.parts.values()):
            proceed = Proceed(self.round, self.whole.threads, memory_bytes=self.round.memory_bytes)
            self._queue(proceed, self._urgent)
        return part

    def stop(self) -> None:
        for task in self._running:
            task.watch.stop()

    def _kept(self) -> list[Part]:
        return [part for part in self.parts.values() if part.loan is None and part.is_placed]

    def _queue(self, task: PartTask, queue: deque[PartTask]) -> PartTask:
        task.run, task.place = self.whole.run, self.whole.place
        queue.append(task)
        return task
