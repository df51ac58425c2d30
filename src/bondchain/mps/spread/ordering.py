"""The order for one part of a gate: what it is to fetch and to compute, and how much memory that takes."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from bondchain.mps.gate import Truncation
from bondchain.mps.native import for_kernel
from bondchain.mps.spread.bundles import Catalogue, Excerpt, Operand, blocks_in_tensor
from bondchain.mps.spread.components import GatePart, PairComponent, Piece, States
from bondchain.mps.spread.header import BundleName, SiteHeader
from bondchain.mps.spread.orders import (
    Area,
    Audience,
    Exchange,
    PartAction,
    PartName,
    PartOrder,
    PartTerms,
    Wave,
)
from bondchain.mps.spread.steps import IMAGE_DOUBLES, plan_in_kernel, row_flags
from bondchain.mps.spread.timing import Hand
from bondchain.mps.tensor import Array, Place

_Wanted = tuple[dict[Place, range], ...]  # For each old site, some rows of some blocks.


class OrderWriter:
    """What the orders of all of a gate's tries have in common."""

    def __init__(self, headers: tuple[SiteHeader, SiteHeader], matrix: Array, truncation: Truncation) -> None:
        self._headers, self._matrix, self._truncation = headers, matrix.tobytes(), truncation
        left, right = (for_kernel(header.site.schmidt, float).tobytes() for header in headers)
        self._schmidts, self.catalogues = (left, right), [Catalogue(header) for header in headers]

    def new_bundles(self, name: PartName) -> tuple[BundleName, BundleName]:
        left, right = (BundleName(s.index, s.clock + 1, name.try_number, name.part) for s, _ in self._headers)
        return left, right

    def fits(self, parts: Sequence[GatePart], hand: Hand) -> bool:
        orders = (self.order(PartName(0, 0, 0, 0), part, (), hand) for part in parts)
        return sum(order.memory_bytes for order in orders) <= hand.room_bytes

    def order(self, name: PartName, part: GatePart, parts: Sequence[GatePart], hand: Hand) -> PartOrder:
        """`parts` are all of the deal."""
        attempt, truncation = part.attempt, self._truncation
        terms = PartTerms(
            attempt.max_bond, float(truncation.cutoff), truncation.threshold or 0.0, attempt.is_single,
            attempt.route, attempt.compensates, part.slice_index, part.slice_count,
            tuple(own.first_strip for own in part.components), tuple(part.probed),
        )  # fmt: skip
        operands, excerpts, batch_sizes = self._inputs(part)
        old_sites = [(own, own.allocate(False), s) for own, s in zip(operands, self._schmidts, strict=True)]
        _, kernel_bytes, scratch_bytes = plan_in_kernel(terms, self._matrix, old_sites, hand.threads)
        fetched_bytes = sum(own.size_bytes for own in excerpts if own.holder != hand.node)
        merging_bytes = (
            scratch_bytes + fetched_bytes if batch_sizes[1:] else max(scratch_bytes, fetched_bytes)
        )
        merging_bytes += sum(own.size_bytes for own in operands)
        memory_bytes = self._most_bytes(part, merging_bytes, scratch_bytes, kernel_bytes)
        return PartOrder(
            name=name,
            node=hand.node,
            excerpts=tuple(excerpts),
            weighing_s=part.weighing_s,
            writing_s=part.writing_s,
            memory_bytes=memory_bytes,
            written_bytes=part.written_bytes,
            spare_bytes=memory_bytes - kernel_bytes - self._report_bytes(part),
            scratch_bytes=scratch_bytes,
            terms=terms,
            matrix=self._matrix,
            operands=(operands[0], operands[1]),
            schmidts=self._schmidts,
            new_bundles=self.new_bundles(name),
            weighing_length=sum(part.weighing_lengths),
            shape=(sum(own.rows for own in part.components), sum(own.columns for own in part.components)),
            widths=tuple(own.columns for own in part.components),
            slices=_audience(part.components[0], parts),
            exchanges=tuple(_exchanges(part, parts)),
            waves=tuple(_waves(part)),
            batch_sizes=tuple(batch_sizes),
        )

    def _inputs(self, part: GatePart) -> tuple[list[Operand], list[Excerpt], list[int]]:
        """Gives also the size of each batch of excerpts."""
        wanted, excerpts, batch_sizes = (part.wanted(0), part.wanted(1)), list[Excerpt](), list[int]()
        patterns = [
            own._replace(places=tuple(sorted(wanted[side]))) for side, own in enumerate(part.attempt.patterns)
        ]
        targets = list(map(blocks_in_tensor, patterns))
        for left, right, columns in _batches(part, wanted):
            excerpts += self.catalogues[1].excerpts(right, targets[1], len(excerpts), columns)
            excerpts += self.catalogues[0].excerpts(left, targets[0], len(excerpts))
            batch_sizes.append(len(excerpts) - sum(batch_sizes))
        operands = [
            Operand(pattern.table(), part.attempt.is_single, header.spread.row_factors)
            for pattern, header in zip(patterns, self._headers, strict=True)
        ]
        return operands, excerpts, batch_sizes

    def _most_bytes(self, part: GatePart, merging_bytes: int, scratch_bytes: int, kernel_bytes: int) -> int:
        """With the rows that it sends and is sent. Other slices may be an action ahead."""
        merged, squared, vectors = map(
            part.shared_bytes, (PartAction.MERGE, PartAction.SQUARE, PartAction.FIND)
        )
        merged += len(part.merging.components[1:]) * merged // part.merging.part_count
        peaks = merging_bytes + (merged or squared), scratch_bytes + merged + squared, kernel_bytes + vectors
        return max(peaks) + self._report_bytes(part)

    def _report_bytes(self, part: GatePart) -> int:
        return 16 * (sum(part.weighing_lengths) + 2 * IMAGE_DOUBLES * len(self._headers[1].site.schmidt))


def _batches(part: GatePart, wanted: _Wanted) -> Iterator[_Wanted]:
    """What each wave needs, or each piece of the merge. The last gets all that is left.

    After the rows of the left and the right blocks come the columns of the right ones.
    """
    left, right = ({place: rows for place, rows in own.items() if rows} for own in wanted)
    columns = {place: range(part.attempt.patterns[1].right_sizes[place[2]]) for place in right}
    for wave in part.waves:
        places = [set().union(*(own.places[side] for own in wave)) for side in (0, 1)]
        first, second = (
            {own: rest.pop(own) for own in places[side] & rest.keys()}
            for side, rest in enumerate([left, right])
        )
        yield first, second, columns
    for piece in part.merged_pieces[:-1] if part.first_shared == PartAction.MERGE else ():
        rows, across = _cut_off(left, piece[0], 0), _cut_off(columns, piece[1], 2)
        yield rows, {place: right[place] for place in across}, across
    yield left, right, columns


def _cut_off(rest: dict[Place, range], states: States, axis: int) -> dict[Place, range]:
    """Take from the rest of each block what lies below the end of these states of its sector."""
    cut = {}
    for place, own in rest.items():
        if (sector := place[axis]) in states and own.start < (stop := states[sector].stop):
            cut[place], rest[place] = range(own.start, stop), range(stop, own.stop)
    return cut


def _waves(part: GatePart) -> Iterator[Wave]:
    weighed: set[PairComponent] = set()
    for wave in part.waves:
        weighed.update(wave)
        yield Wave(
            bytes(own in weighed for own in part.components), replace(part, components=wave).weighing_s
        )


def _audience(component: PairComponent, parts: Sequence[GatePart]) -> Audience:
    numbers = [number for number, part in enumerate(parts) if part.components[0] is component]
    return Audience(min(numbers, default=0), tuple(parts[n].node for n in numbers), component.columns)


def _exchanges(part: GatePart, parts: Sequence[GatePart]) -> Iterator[Exchange]:
    """One that has no rows to make has an empty piece, to begin the matrix that it takes the others' into."""
    own, merged = part.components[0], part.merging.components
    if part.first_shared == PartAction.MERGE:
        others = [other for other in parts if other.components[0] in merged and other is not part]
        shared, pieces = merged if part.merging.part_count > 1 else (), part.merged_pieces or [({}, {})]
        made = tuple(
            (_packed(part, piece, shared), tuple(c.area_of(piece) for c in shared)) for piece in pieces
        )
        count = sum(all(own.area_of(piece)) for other in others for piece in other.merged_pieces)
        sizes = [math.prod(sum(map(len, states.values())) for states in piece) for piece in pieces]
        s_per_entry = part.cost_s(PartAction.MERGE) / max(1, sum(sizes))
        audiences, costs_s = tuple(_audience(c, parts) for c in shared), tuple(s_per_entry * n for n in sizes)
        yield Exchange(PartAction.MERGE, audiences, made, costs_s, count)
    if part.shared_bytes(PartAction.SQUARE):
        count = sum(
            len(other.squared_pieces()) for other in parts if other.components[0] is own and other is not part
        )
        areas: list[Area] = [(((rows.start, rows.stop),), ()) for rows in part.squared_pieces()] or [((), ())]
        made = tuple((row_flags(own.columns, area[0]), (area,)) for area in areas)
        costs_s = (part.cost_s(PartAction.SQUARE) / len(made),) * len(made)
        yield Exchange(PartAction.SQUARE, (_audience(own, parts),), made, costs_s, count)


def _packed(part: GatePart, piece: Piece, shared: Sequence[PairComponent]) -> bytes:
    """As `merge_piece` in kernel/part.c takes it."""
    left, right = part.attempt.patterns
    sides = zip(piece, (left.left_sizes, right.right_sizes), strict=True)
    ranges = (states.get(sector, range(0)) for states, sizes in sides for sector in range(len(sizes)))
    edges = (edge for own in ranges for edge in (own.start, own.stop))
    return np.array([*edges, *(own.first_strip for own in shared)], np.int32).tobytes()
