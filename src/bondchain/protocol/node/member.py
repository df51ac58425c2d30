"""The parts of gates that a node computes, as a member or for itself. mps/spread/part.py has their steps.

    Compute ──> fetching ──> steps ──> Weighed ... WriteParts ──> steps ──> Written: its bundles stay here
                   └───────────┴─────────┴─────────────┴────────────┴──> Drop: it goes, with all that it wrote

Once it is weighed, `FindSheaves` says which vectors it is to find, before the choice or after it.
Each step is a task that names its run and its gate, so a failure is blamed as that of a whole gate would be.
"""

import heapq
import math
from collections import defaultdict
from functools import partial
from itertools import count

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.spread.orders import PartFailed, PartName, PartOrder, PartWritten, SharedRows
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.steps import Made
from bondchain.mps.tensor import Array
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.groups import (
    Cargo,
    Compute,
    FindSheaves,
    PartProgress,
    PartReport,
    SliceRows,
    TryName,
    WriteParts,
)
from bondchain.protocol.node.bundles import Bundles
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.fetching import BlockFetcher
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.tasks import RunStep

ROWS_DUE_WITHIN = 1.5  # Times a slice's weighing. Nothing gives way to rows that are later.
_NO_NUMBERS = np.empty(0, np.uint8)


class _Begun(Struct, eq=False):
    part: Part
    order: PartOrder
    owner: str
    compute: Compute  # Without its orders.
    token: int = 0  # Of its fetch,
    lacking_count: int = 0  # and the excerpts that have yet to come.
    lacking_rows_count: int = 0  # The pieces that other slices have yet to send it,
    rows_due_s: float = 0.0  # and by when they should have.
    task: RunStep | None = None  # It waits for a thread, or is under way.
    done_s: float = 0.0  # The cost of the steps before that.
    is_weighed: bool = False
    is_chosen: bool = False
    total_s: float = 0.0  # An estimate of the cost of all its steps.

    def take_rows(self, rows: SharedRows) -> None:
        self.lacking_rows_count -= 1
        self.part.take_rows(rows)

    @property
    def urgency(self) -> float:
        """Of its cargoes. Those of `Gather`s lie between two layers."""
        return 0.5 - self.compute.layer

    @property
    def progress(self) -> PartProgress:
        task_s, left_s = (self.task.cost_s, self.task.left_s) if self.task else (0.0, 0.0)
        later_s = 0.0 if self.is_chosen else self.compute.scale * self.order.writing_s
        done_s = self.done_s + task_s - left_s
        return PartProgress(self.order.name, done_s, max(self.total_s - done_s, left_s + later_s))


class Parts:
    def __init__(
        self, attempt: AttemptContext, links: GroupLinks, bundles: Bundles, fetching: BlockFetcher
    ) -> None:
        self._node, self._run = attempt.node, attempt.run
        self._links, self._bundles, self._fetching = links, bundles, fetching
        self.parts: dict[PartName, _Begun] = {}
        self._ready: list[tuple[int, int, float, int, RunStep]] = []  # A heap.
        self._serials = count()
        self._dropped: dict[int, TryName] = {}  # By bond: the last. Its `Compute` may still be on its way.
        self._early_rows: dict[PartName, list[SharedRows]] = defaultdict(list)  # Likewise.

    # What it is told.

    def begin(self, owner: str, compute: Compute) -> None:
        if self._is_dropped(name := TryName.of(compute.orders[0].name)):
            return
        for order in compute.orders:
            begun = self.parts[order.name] = _Begun(Part(order), order, owner, replace(compute, orders=()))
            begun.lacking_rows_count = sum(each.taken_count for each in order.exchanges)
            weighing_s = compute.scale * order.weighing_s / self._node.pace.speed
            begun.rows_due_s = self._node.clock.now_s + ROWS_DUE_WITHIN * weighing_s
            for rows in self._early_rows.pop(order.name, ()):
                begun.take_rows(rows)
            begun.total_s = compute.scale * (order.weighing_s + order.writing_s)
            begun.lacking_count = len(order.excerpts)
            begun.token = self._fetching.fetch(
                order.excerpts, begun.urgency, partial(self._take_blocks, begun)
            )
            self._go_on(begun)
        self._forget_rows_up_to(name)

    def take_rows(self, message: SliceRows) -> None:
        rows = replace(message.rows, numbers=message.cargo.pieces[0])
        if begun := self.parts.get(rows.to):
            begun.take_rows(rows)
            self._go_on(begun)
        elif not self._is_dropped(TryName.of(rows.to)):
            self._early_rows[rows.to].append(rows)

    def write(self, write: WriteParts) -> None:
        for choice in write.choices:
            if begun := self.parts.get(choice.name):
                begun.part.take_choice(choice)
                begun.is_chosen, begun.total_s = True, begun.done_s + begun.compute.scale * choice.writing_s
                self._go_on(begun)

    def find(self, find: FindSheaves) -> None:
        for allotment in find.allotments:
            if begun := self.parts.get(allotment.name):
                begun.part.take_allotment(allotment)
                self._go_on(begun)

    def drop(self, dropped: TryName) -> None:
        self._dropped[dropped.bond] = max(dropped, self._dropped.get(dropped.bond, dropped))
        for name in [name for name in self.parts if TryName.of(name) == dropped]:
            begun = self.parts.pop(name)
            self._fetching.call_off(begun.token)
            if begun.task:
                begun.task.watch.stop()
        self._ready = sorted(entry for entry in self._ready if entry[-1].name in self.parts)
        self._forget_rows_up_to(dropped)
        self._bundles.drop(dropped)

    # Its tasks.

    @property
    def ready_count(self) -> int:
        return len(self._ready)

    def next_task(self) -> RunStep:
        return heapq.heappop(self._ready)[-1]

    def finish(self, task: RunStep, made: Made) -> None:
        if (begun := self.parts.get(task.name)) is None:
            return
        begun.task, begun.done_s = None, begun.done_s + task.cost_s
        for name, entries in made.bundles.items():
            self._bundles.hold(name, entries, TryName.of(task.name))
        for rows in made.rows:
            cargo = Cargo([rows.numbers], begun.urgency)
            self._links.send(rows.node, SliceRows(replace(rows, numbers=_NO_NUMBERS), cargo), "blocks")
        if made.report:
            self._links.send(begun.owner, PartReport(made.report))
            begun.is_weighed = True
        if isinstance(made.report, PartWritten | PartFailed):
            del self.parts[task.name]
        else:
            self._go_on(begun)

    # What is here.

    def progress_for(self, owner: str) -> tuple[PartProgress, ...]:
        return tuple(each.progress for each in self.parts.values() if each.owner == owner)

    def held_bytes(self, owner: str | None = None) -> int:
        """The most that its parts will take, or those of this owner."""
        return sum(each.order.memory_bytes for each in self.parts.values() if owner in (None, each.owner))

    @property
    def rows_urgency(self) -> float:
        """Of the rows that are soon to come."""
        waiting = (each for each in self.parts.values() if each.lacking_rows_count > 0)
        now_s = self._node.clock.now_s
        return max((each.urgency for each in waiting if now_s < each.rows_due_s), default=-math.inf)

    @property
    def waiting_for(self) -> str:
        """Why no step is ready, if it has parts."""
        if any(each.lacking_count for each in self.parts.values()):
            return "blocks"
        awaits_choice = all(each.is_weighed and not each.is_chosen for each in self.parts.values())
        return "other parts" if awaits_choice else "other slices"

    def _take_blocks(self, begun: _Begun, number: int, blocks: list[Array]) -> None:
        begun.lacking_count -= 1
        begun.part.take_blocks(number, blocks)
        self._go_on(begun)

    def _go_on(self, begun: _Begun) -> None:
        """The lowest layer goes first. In it, what ends a gate does, then the costliest weighing, and last
        the early sheaves.
        """
        if begun.task or (step := begun.part.next_step()) is None:
            return
        name, compute, run = begun.order.name, begun.compute, self._run
        task = begun.task = RunStep(
            name, step, self._node.threads, run=run, cost_s=compute.scale * step.cost_s
        )
        task.place = ProgramPlace(run, "gates", name.bond, name.bond + 1, compute.layer, compute.layer)
        task.memory_bytes, task.is_lent = step.memory_bytes, begun.owner != self._node.name
        task.gate_cost_s = compute.gate_cost_s
        rank = compute.layer, (not begun.is_chosen) * (1 + begun.is_weighed), -begun.order.weighing_s
        heapq.heappush(self._ready, (*rank, next(self._serials), task))

    def _is_dropped(self, name: TryName) -> bool:
        return name.bond in self._dropped and name <= self._dropped[name.bond]

    def _forget_rows_up_to(self, last: TryName) -> None:
        for name in [
            name for name in self._early_rows if name.bond == last.bond and TryName.of(name) <= last
        ]:
            del self._early_rows[name]
