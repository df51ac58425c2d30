"""What the steps of a part (part.py) do, on a thread that computes. kernel/part.c has their arithmetic."""

import math
import struct
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from bondchain.mps.cost import TERMS_PER_S
from bondchain.mps.native import empty_in_pages, kernel, raise_if_refused
from bondchain.mps.spread.bundles import Operand, place
from bondchain.mps.spread.header import BundleName, Sheaf
from bondchain.mps.spread.orders import (
    Area,
    Audience,
    Exchange,
    PartAction,
    PartChoice,
    PartFailed,
    PartFree,
    PartOrder,
    PartTerms,
    PartTimes,
    PartWeighed,
    PartWritten,
    Report,
    RowRanges,
    SharedRows,
    SheafOrder,
)
from bondchain.mps.tensor import Array, sector_slices

NO_ROUTE_PASSED, OUT_OF_MEMORY = 3, 4  # Of kernel/kernel.h's Route.
IMAGE_DOUBLES = 4  # An ExactSum of kernel/kernel.h. Each old site has one for each state of the gate's bond.
_NOTHING = np.empty(0, np.uint8)


class Made(NamedTuple):
    """What a step gives. Any of it may be empty."""

    rows: list[SharedRows]  # Each goes to its node, which may be this one.
    bundles: dict[BundleName, Array]  # They are held here, from before the report is sent.
    report: Report | None  # For the owner. After `PartWritten` or `PartFailed`, the part is over.


class Chore(NamedTuple):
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


class Computation:
    """The half of a part that its steps work on, on whichever thread."""

    def __init__(self, order: PartOrder) -> None:
        self.is_over = False
        self._order, self._threads = order, 0
        self._entry_bytes = 8 if order.terms.is_single else 16
        self._old_entries: list[Array] = []
        self._in_kernel: Any = None
        self._unwritten: dict[SheafOrder, Array | None] = {}  # The vectors of each, unless that failed.
        self._own_vectors: list[SharedRows] = []  # For its check.
        self._bundles: dict[BundleName, Array] = {}
        self._times = PartTimes()

    def run(self, works: deque[Chore], threads: int) -> Made:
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
            self.is_over, self._in_kernel, self._old_entries = True, None, []
            self._unwritten, self._own_vectors = {}, []
        ends = zip(astuple(self._times), kernel.times_s(), began, strict=True)
        self._times = PartTimes(*(earlier + max(0.0, now - before) for earlier, now, before in ends))
        bundles, self._bundles = self._bundles, {}
        if not isinstance(found, Report):
            return Made(found or [], bundles, None)
        times, self._times = self._times, PartTimes()
        return Made([], bundles, replace(found, times=times))

    def take_blocks(self, given: list[Any]) -> None:
        order = self._order
        for site, (operand, entries) in enumerate(self._operands(), order.name.bond):
            own = [(excerpt, blocks) for excerpt, blocks in given if excerpt.bundle.site == site]
            place(entries, operand.row_factors, own, self._threads)

    def _operands(self) -> list[tuple[Operand, Array]]:
        self._old_entries = self._old_entries or [operand.allocate() for operand in self._order.operands]
        return list(zip(self._order.operands, self._old_entries, strict=True))

    def make_rows(self, exchange: Exchange, given: bytes, areas: Sequence[Area]) -> list[SharedRows]:
        action, made, shares = exchange.action, [], list(zip(exchange.audiences, areas, strict=True))
        sizes = [self._entry_bytes * _entry_count(audience, action, area) for audience, area in shares]
        numbers = empty_in_pages(sum(sizes))
        self._act(action, given, numbers)
        for (audience, area), where in zip(shares, sector_slices(sizes), strict=True):
            made += self._rows_for(audience, numbers[where], action, area) if where.start < where.stop else []
        if action == PartAction.MERGE:
            self.take_rows([rows for rows in made if rows.to == self._order.name])
        return [rows for rows in made if rows.to != self._order.name]

    def take_rows(self, given: list[SharedRows]) -> None:
        for rows in given:
            if rows.sheaf:
                which = _packed_sheaf(0, rows.sheaf)
            elif rows.action == PartAction.SQUARE:
                which = row_flags(self._order.shape[1], rows.area[0])
            else:
                which = b"".join(map(row_flags, self._order.shape, rows.area))
            self._act(rows.action.taking, which, rows.numbers)

    def weigh_wave(self, flags: bytes) -> None:
        self._act(PartAction.WEIGH_WAVE, flags, _NOTHING)

    def weigh(self) -> PartWeighed:
        order = self._order
        numbers = np.empty(order.weighing_length + 2 * IMAGE_DOUBLES * (len(order.schmidts[1]) // 8))
        self._act(PartAction.WEIGH, b"", numbers)
        weighings = numbers[: order.weighing_length].tobytes()
        images = numbers[order.weighing_length :].reshape(-1, IMAGE_DOUBLES)
        flags = images.any(axis=1)
        return PartWeighed(
            order.name, PartTimes(), weighings, np.packbits(flags).tobytes(), images[flags].tobytes()
        )

    def find(self, own: SheafOrder, choice: PartChoice | None) -> list[SharedRows]:
        """Before the choice, a failure proves nothing. The sheaf may not be kept."""
        size_bytes = own.sheaf.width * self._order.widths[own.component] * self._entry_bytes
        numbers, self._unwritten[own] = empty_in_pages(size_bytes), None
        with suppress(_FailedCheck):
            self._act(PartAction.FIND, _packed_sheaf(own.component, own.sheaf), numbers)
            self._unwritten[own] = numbers
        return self._for_checkers([own], choice) if choice else []

    def write(self, choice: PartChoice) -> PartWritten:
        if not any(choice.kept):
            return PartWritten(self._order.name, PartTimes(), b"")
        for own, numbers in self._unwritten.items():
            if numbers is not None and (count := min(own.sheaf.stop, choice.settled[own.component])):
                self._act(PartAction.TAKE_VECTORS, _packed_sheaf(own.component, Sheaf(0, count)), numbers)
        tallies = np.empty(self._order.shape[0] if choice.tally else 0)
        entries = self._act(PartAction.WRITE, _packed(choice), tallies)
        self._bundles = dict(zip(self._order.new_bundles, entries, strict=True))
        return PartWritten(self._order.name, PartTimes(), tallies.tobytes())

    def choose(self, choice: PartChoice, kept: list[SheafOrder]) -> list[SharedRows]:
        """Only for a slice, as are the next three. `kept` are its early sheaves that are not void."""
        self._act(PartAction.CHOOSE, _packed(choice), _NOTHING)
        self._unwritten = {own: self._unwritten[own] for own in kept}
        return self._for_checkers(kept, choice)

    def write_sheaf(self, own: SheafOrder) -> None:
        numbers, names = self._unwritten[own], self._order.new_bundles
        assert numbers is not None
        entries = self._act(PartAction.WRITE_SHEAF, _packed_sheaf(0, own.sheaf), numbers)
        self._bundles = {replace(name, sheaf=own.number): it for name, it in zip(names, entries, strict=True)}
        del self._unwritten[own]

    def ask(self) -> PartFree:
        return PartFree(self._order.name, PartTimes())

    def check(self, choice: PartChoice) -> PartWritten:
        index, checkers = self._order.terms.slice_index, choice.checkers
        self.take_rows(self._own_vectors)
        given = struct.pack("2n", *((checkers.index(index), len(checkers)) if index in checkers else (0, 0)))
        tallies = np.empty(self._order.shape[0] if choice.tally else 0)
        self._act(PartAction.CHECK, given, tallies)
        return PartWritten(self._order.name, PartTimes(), tallies.tobytes())

    def _for_checkers(self, sheaves: list[SheafOrder], choice: PartChoice) -> list[SharedRows]:
        made = []
        for own in sheaves:
            if (numbers := self._unwritten[own]) is None:
                raise _FailedCheck
            rows = self._rows_for(self._order.slices, numbers, PartAction.FIND, ((), ()))
            made += [replace(rows[index], sheaf=own.sheaf) for index in choice.checkers]
        self._own_vectors += [rows for rows in made if rows.to == self._order.name]
        return [rows for rows in made if rows.to != self._order.name]

    def _rows_for(self, to: Audience, numbers: Array, action: PartAction, area: Area) -> list[SharedRows]:
        name, parts = self._order.name, enumerate(to.nodes, to.first_part)
        return [SharedRows(replace(name, part=part), node, numbers, action, area) for part, node in parts]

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


def _entry_count(audience: Audience, action: PartAction, area: Area) -> int:
    if action == PartAction.SQUARE:
        return sum(audience.columns - row for own in area[0] for row in range(*own))
    return math.prod(sum(stop - start for start, stop in ranges) for ranges in area)


def _packed_sheaf(component: int, sheaf: Sheaf) -> bytes:
    """As kernel/sheaves.c's Sheaf."""
    return struct.pack("5n", component, *astuple(sheaf))


def _packed(choice: PartChoice) -> bytes:
    """As kernel/part.c's Choice."""
    return struct.pack(f"d{1 + len(choice.kept)}n", choice.kept_weight, choice.tally, *choice.kept)
