"""The steps of one part of a gate, at the node that it was dealt to. kernel/part.c has their arithmetic.

A part works through an *agenda* of actions, and of inputs that it must wait for:

    several components   blocks, [WEIGH_WAVE, blocks, ...]  WEIGH, choice, WRITE
    a large one          blocks, MERGE, ...  [rows,]  WEIGH, choice, WRITE
    a slice              blocks, [MERGE, ..., rows,]  [SQUARE, ..., rows,]  WEIGH, choice, FIND, WRITE,
                         [vectors, CHECK]

A step takes in whatever has come, and then takes at most one action.
"""

import struct
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from bondchain.mps.cost import TERMS_PER_S
from bondchain.mps.native import empty_in_pages, kernel, raise_if_refused
from bondchain.mps.spread.bundles import Operand, place
from bondchain.mps.spread.header import BundleName, count_in_slice
from bondchain.mps.spread.orders import (
    Audience,
    Exchange,
    PartAction,
    PartChoice,
    PartFailed,
    PartOrder,
    PartTerms,
    PartTimes,
    PartWeighed,
    PartWritten,
    Report,
    RowRanges,
    SharedRows,
    Tally,
)
from bondchain.mps.tensor import Array, sector_slices

NO_ROUTE_PASSED, OUT_OF_MEMORY = 3, 4  # Of kernel/kernel.h's Route.
IMAGE_DOUBLES = 4  # An ExactSum of kernel/kernel.h. Each old site has one for each state of the gate's bond.
COPYING_S_PER_BYTE = 2e-10
FINDING_SHARE = 0.7  # Of what a slice does after the choice.
_CHOICE, _BLOCKS = (
    -1,
    -2,
)  # Kinds of input. Blocks count down from batch to batch, and rows go by their action.
_NOTHING = np.empty(0, np.uint8)


class Made(NamedTuple):
    """What a step gives. Any of it may be empty."""

    rows: list[SharedRows]  # Each goes to its node, which may be this one.
    bundles: dict[BundleName, Array]  # They are held here, from before the report is sent.
    report: Report | None  # For the owner. After `PartWritten` or `PartFailed`, the part is over.


class PartStep(NamedTuple):
    cost_s: float  # As in mps/cost.py.
    memory_bytes: int  # About what it newly allocates. That is within the order's, and is not claimed.
    # With a count of threads, on a thread that computes. After a MemoryError, it may be tried again.
    run: Callable[[int], Made]


class _Due(NamedTuple):
    kind: int
    input_count: int


class _Chore(NamedTuple):
    cost_s: float
    do: Callable[[], Any]
    memory_bytes: int = 0
    is_wave: bool = False  # A later weighing would do this one's work too.


class _FailedCheck(Exception):
    pass


def row_flags(row_count: int, ranges: RowRanges) -> bytes:
    flags = np.zeros(row_count, bool)
    for top, bottom in ranges:
        flags[top:bottom] = True
    return flags.tobytes()


def plan_in_kernel(
    terms: PartTerms,
    matrix: bytes,
    old_sites: Sequence[tuple[Operand, Array, bytes]],
    threads: int,
) -> tuple[object, int, int]:
    """The kernel's handle of a part, the bytes that it will allocate, and those of them that are scratch."""
    lists = terms.first_strips, terms.probed
    numbers = *astuple(terms)[:8], threads, *map(len, lists), *lists[0], *lists[1]
    arguments = [
        each for own, data, schmidt in old_sites for each in ((own.table, data, own.is_single), schmidt)
    ]
    packed_terms = struct.pack(f"n2d{len(numbers) - 3}i", *numbers)
    handle, size_bytes, scratch_bytes = kernel.plan_part(*arguments, matrix, packed_terms)
    return (handle, packed_terms), size_bytes, scratch_bytes  # The kernel points into its terms.


class Part:
    """Its methods are quick. It takes its inputs in any order, and also while a step runs."""

    def __init__(self, order: PartOrder) -> None:
        self.order, self._state = order, _Computation(order)
        self._inputs: dict[int, list[Any]] = defaultdict(list)
        self._batches = [number for number, size in enumerate(order.batch_sizes) for _ in range(size)]
        weigh_wave = self._state.weigh_wave
        agenda: list[_Due | _Chore] = [
            _Chore(wave.cost_s, partial(weigh_wave, wave.flags), is_wave=True) for wave in order.waves
        ]
        for exchange in order.exchanges:
            making = partial(self._state.make_rows, exchange)
            agenda += [_Chore(exchange.piece_s, partial(making, *piece)) for piece in exchange.pieces]
            agenda.append(_Due(exchange.action, exchange.taken_count))
        weighing_s = order.weighing_s - sum(each.cost_s for each in agenda if isinstance(each, _Chore))
        agenda += [_Chore(weighing_s, self._state.weigh), _Due(_CHOICE, 1)]
        for number, size in enumerate(order.batch_sizes):
            agenda.insert(2 * number, _Due(_BLOCKS - number, size))
        self._agenda = deque(agenda)
        self._unallocated_bytes = order.scratch_bytes

    def take_blocks(self, number: int, blocks: Sequence[Array]) -> None:
        self._inputs[_BLOCKS - self._batches[number]].append((self.order.excerpts[number], blocks))

    def take_rows(self, rows: SharedRows) -> None:
        self._inputs[rows.action].append(rows)

    def take_choice(self, choice: PartChoice) -> None:
        self._inputs[_CHOICE].append(choice)

    def next_step(self) -> PartStep | None:
        """None if it must wait for an input, or is over. Do not ask while the last step still runs."""
        works: deque[_Chore] = deque()
        while self._agenda and not self._state.is_over:
            next_up = self._agenda.popleft()
            if isinstance(next_up, _Chore) and next_up.is_wave and self._has_come(self._agenda[0]):
                works.append(_Chore(next_up.cost_s, list))  # Threads share more components better.
                continue
            if isinstance(next_up, _Chore):
                works.append(next_up._replace(memory_bytes=next_up.memory_bytes + self._unallocated_bytes))
                self._unallocated_bytes = 0
                break
            inputs = self._inputs.pop(next_up.kind, [])
            if inputs and next_up.kind == _CHOICE:
                self._agenda += self._after(*inputs)
            elif inputs:
                works.append(self._taking(next_up.kind, inputs))
            if len(inputs) < next_up.input_count:
                self._agenda.appendleft(_Due(next_up.kind, next_up.input_count - len(inputs)))
                break
        if not works:
            return None
        cost_s, memory_bytes = sum(work.cost_s for work in works), sum(work.memory_bytes for work in works)
        return PartStep(cost_s, memory_bytes, partial(self._state.run, works))

    def _has_come(self, awaited: _Due | _Chore) -> bool:
        return isinstance(awaited, _Due) and len(self._inputs[awaited.kind]) == awaited.input_count

    def _taking(self, kind: int, inputs: list[Any]) -> _Chore:
        if kind <= _BLOCKS:
            size_bytes = sum(excerpt.size_bytes for excerpt, _ in inputs)
            return _Chore(
                COPYING_S_PER_BYTE * size_bytes, partial(self._state.take_blocks, inputs), size_bytes
            )
        size_bytes = sum(rows.numbers.nbytes for rows in inputs)
        return _Chore(COPYING_S_PER_BYTE * size_bytes, partial(self._state.take_rows, inputs))

    def _after(self, choice: PartChoice) -> list[_Due | _Chore]:
        """The first slice checks all vectors. For a residual, each slice that has any needs them all."""
        state, terms = self._state, self.order.terms
        cost_s, size_bytes = choice.writing_s, self.order.written_bytes
        writers = [
            i for i in range(terms.slice_count) if count_in_slice(max(choice.kept), i, terms.slice_count)
        ]
        if terms.slice_index not in writers:
            return [_Chore(0.0, state.end)]
        if terms.slice_count == 1:
            return [_Chore(cost_s, partial(state.write, choice, is_last=True), size_bytes)]
        checkers = writers if choice.tally == Tally.LOST_WEIGHTS else writers[:1]
        checks = terms.slice_index in checkers
        agenda: list[_Due | _Chore] = [
            _Chore(FINDING_SHARE * cost_s, partial(state.find, choice, checkers), size_bytes // 2),
            _Chore(
                (1 - FINDING_SHARE) * cost_s, partial(state.write, choice, is_last=not checks), size_bytes
            ),
        ]
        checking_s = cost_s * (2 * (1 - FINDING_SHARE) if choice.tally == Tally.LOST_WEIGHTS else 0.01)
        return agenda + [_Due(PartAction.FIND, len(writers) - 1), _Chore(checking_s, state.check)] * checks


class _Computation:
    """The half of a part that its steps work on, on whichever thread."""

    def __init__(self, order: PartOrder) -> None:
        self.is_over = False
        self._order, self._threads = order, 0
        self._entry_bytes = 8 if order.terms.is_single else 16
        self._old_entries: list[Array] = []
        self._in_kernel: Any = None
        self._own_vectors: list[SharedRows] = []
        self._bundles: dict[BundleName, Array] = {}
        self._tallies: Array = _NOTHING
        self._times = PartTimes()

    def run(self, works: deque[_Chore], threads: int) -> Made:
        self._threads = self._threads or threads  # Its memory is planned for those of its first step.
        kernel.expect_terms(int(TERMS_PER_S * sum(work.cost_s for work in works)))
        began = kernel.times_s()
        try:
            while works:  # What one has taken in is freed before the next begins.
                found = works[0].do()
                works.popleft()
        except _FailedCheck:
            found, self._bundles = PartFailed(self._order.name, PartTimes()), {}
        if isinstance(found, PartWritten | PartFailed):
            self.is_over, self._in_kernel, self._old_entries, self._own_vectors = True, None, [], []
        ends = zip(astuple(self._times), kernel.times_s(), began, strict=True)
        self._times = PartTimes(*(earlier + max(0.0, now - before) for earlier, now, before in ends))
        if not isinstance(found, Report):
            return Made(found or [], {}, None)
        made = Made([], self._bundles, replace(found, times=self._times))
        self._bundles, self._times = {}, PartTimes()
        return made

    def take_blocks(self, given: list[Any]) -> None:
        order = self._order
        for site, (operand, entries) in enumerate(self._operands(), order.name.bond):
            own = [(excerpt, blocks) for excerpt, blocks in given if excerpt.bundle.site == site]
            place(entries, operand.row_factors, own, self._threads)

    def _operands(self) -> list[tuple[Operand, Array]]:
        self._old_entries = self._old_entries or [operand.allocate() for operand in self._order.operands]
        return list(zip(self._order.operands, self._old_entries, strict=True))

    def make_rows(
        self, exchange: Exchange, given: bytes, all_ranges: Sequence[RowRanges]
    ) -> list[SharedRows]:
        action, made = exchange.action, []
        is_upper, shares = action == PartAction.SQUARE, list(zip(exchange.audiences, all_ranges, strict=True))
        sizes = [
            self._entry_bytes
            * sum(audience.columns - is_upper * row for own in ranges for row in range(*own))
            for audience, ranges in shares
        ]
        numbers = empty_in_pages(sum(sizes))
        self._act(action, given, numbers)
        for (audience, ranges), where in zip(shares, sector_slices(sizes), strict=True):
            made += self._rows_for(audience, numbers[where], action, ranges) if ranges else []
        if action == PartAction.MERGE:
            self.take_rows([rows for rows in made if rows.to == self._order.name])
        return [rows for rows in made if rows.to != self._order.name]

    def take_rows(self, given: list[SharedRows]) -> None:
        for rows in given:
            which = row_flags(self._order.shape[rows.action == PartAction.SQUARE], rows.ranges)
            if rows.action == PartAction.FIND:
                which = struct.pack("n", rows.slice_index)
            self._act(rows.action.taking, which, rows.numbers)

    def weigh_wave(self, flags: bytes) -> None:
        self._act(PartAction.WEIGH_WAVE, flags, _NOTHING)

    def weigh(self) -> PartWeighed:
        order = self._order
        numbers = np.empty(order.weighing_length + 2 * IMAGE_DOUBLES * (len(order.schmidts[1]) // 8))
        self._act(PartAction.WEIGH, b"", numbers)
        weighings = numbers[: order.weighing_length].tobytes() * (order.terms.slice_index == 0)
        images = numbers[order.weighing_length :].reshape(-1, IMAGE_DOUBLES)
        flags = images.any(axis=1)
        return PartWeighed(
            order.name, PartTimes(), weighings, np.packbits(flags).tobytes(), images[flags].tobytes()
        )

    def find(self, choice: PartChoice, checkers: list[int]) -> list[SharedRows]:
        terms = self._order.terms
        count = count_in_slice(choice.kept[0], terms.slice_index, terms.slice_count)
        numbers = empty_in_pages(count * self._order.shape[1] * self._entry_bytes)
        self._act(PartAction.FIND, _packed(choice), numbers)
        rows = self._rows_for(self._order.slices, numbers, PartAction.FIND, ())
        self._own_vectors = [rows[index] for index in checkers if index == terms.slice_index]
        return [rows[index] for index in checkers if index != terms.slice_index]

    def write(self, choice: PartChoice, is_last: bool) -> PartWritten | None:
        self._tallies = np.empty(self._order.shape[0] if choice.tally else 0)
        entries = self._act(PartAction.WRITE, _packed(choice), self._tallies)
        self._bundles = dict(zip(self._order.new_bundles, entries, strict=True))
        return self.end() if is_last else None

    def check(self) -> PartWritten:
        self.take_rows(self._own_vectors)
        self._act(PartAction.CHECK, b"", self._tallies)
        return self.end()

    def end(self) -> PartWritten:
        return PartWritten(self._order.name, PartTimes(), self._tallies.tobytes())

    def _rows_for(
        self, to: Audience, numbers: Array, action: PartAction, ranges: RowRanges
    ) -> list[SharedRows]:
        name, index = self._order.name, self._order.terms.slice_index
        parts = enumerate(to.nodes, to.first_part)
        return [
            SharedRows(replace(name, part=part), node, numbers, action, ranges, index) for part, node in parts
        ]

    def _act(self, action: PartAction, given: bytes, numbers: Array) -> list[Array]:
        order, threads = self._order, self._threads
        if not self._in_kernel:
            old_sites = [
                (*own, schmidt) for own, schmidt in zip(self._operands(), order.schmidts, strict=True)
            ]
            self._in_kernel, *_ = plan_in_kernel(order.terms, order.matrix, old_sites, threads)
        route, *tensors = kernel.on_a_core(
            threads, kernel.run_part, self._in_kernel[0], action, given, numbers
        )
        if route == NO_ROUTE_PASSED:
            raise _FailedCheck
        if route == OUT_OF_MEMORY:
            raise_if_refused()
            raise MemoryError("no room for a part of a gate")
        if route > OUT_OF_MEMORY:
            raise ValueError(f"{action.name} does not fit {order.name}")
        if action in (PartAction.SQUARE, PartAction.WEIGH):
            self._old_entries = []
        return [tensor[2] for tensor in tensors if tensor]


def _packed(choice: PartChoice) -> bytes:
    """As kernel/part.c's Choice."""
    return struct.pack(f"d{1 + len(choice.kept)}n", choice.kept_weight, choice.tally, *choice.kept)
