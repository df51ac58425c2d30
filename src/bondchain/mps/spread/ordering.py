"""The order for one part of a gate: what it is to fetch and to compute, and how much memory that takes."""

from collections.abc import Sequence
from dataclasses import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.native import for_kernel
from bondchain.mps.spread.bundles import Catalogue, Excerpt, Operand, blocks_in_tensor
from bondchain.mps.spread.components import GatePart, PairComponent
from bondchain.mps.spread.dealing import Hand
from bondchain.mps.spread.header import BundleName, SiteHeader
from bondchain.mps.spread.orders import Exchange, PartAction, PartName, PartOrder, PartTerms, Wave
from bondchain.mps.spread.part import IMAGE_DOUBLES, plan_in_kernel
from bondchain.mps.tensor import Array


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

    def order(self, name: PartName, part: GatePart, slices: Sequence[GatePart], hand: Hand) -> PartOrder:
        attempt, truncation = part.attempt, self._truncation
        terms = PartTerms(
            attempt.max_bond, float(truncation.cutoff), truncation.threshold or 0.0, attempt.is_single,
            attempt.route, attempt.compensates, part.slice_index, part.slice_count,
            tuple(own.first_strip for own in part.components), tuple(part.probed),
        )  # fmt: skip
        operands, excerpts, waves = self._inputs(part)
        old_sites = [(own, own.allocate(False), s) for own, s in zip(operands, self._schmidts, strict=True)]
        _, kernel_bytes, scratch_bytes = plan_in_kernel(terms, self._matrix, old_sites, hand.threads)
        fetched_bytes = sum(own.size_bytes for own in excerpts if own.holder != hand.node)
        merging_bytes = scratch_bytes + fetched_bytes if waves else max(scratch_bytes, fetched_bytes)
        merging_bytes += sum(own.size_bytes for own in operands)
        return PartOrder(
            name=name,
            node=hand.node,
            excerpts=tuple(excerpts),
            weighing_s=part.weighing_s,
            writing_s=part.writing_s,
            memory_bytes=self._most_bytes(part, merging_bytes, scratch_bytes, kernel_bytes),
            written_bytes=part.written_bytes,
            scratch_bytes=scratch_bytes,
            terms=terms,
            matrix=self._matrix,
            operands=(operands[0], operands[1]),
            schmidts=self._schmidts,
            new_bundles=self.new_bundles(name),
            weighing_length=sum(part.weighing_lengths),
            shape=(sum(own.rows for own in part.components), sum(own.columns for own in part.components)),
            slice_nodes=tuple(own.node for own in slices),
            exchanges=tuple(_exchanges(part, slices)),
            waves=tuple(waves),
        )

    def _inputs(self, part: GatePart) -> tuple[list[Operand], list[Excerpt], list[Wave]]:
        missing = part.wanted(0), part.wanted(1)
        patterns = [
            part.attempt.patterns[side]._replace(places=tuple(sorted(missing[side]))) for side in (0, 1)
        ]
        targets, excerpts, waves = list(map(blocks_in_tensor, patterns)), list[Excerpt](), []
        weighed: set[PairComponent] = set()
        for wave in *part.waves, None:
            earlier_count = len(excerpts)
            for side, catalogue in enumerate(self.catalogues):
                places = set().union(*(own.places[side] for own in wave)) if wave else set(missing[side])
                wanted = {place: missing[side].pop(place) for place in places & missing[side].keys()}
                excerpts += catalogue.excerpts(wanted, targets[side], len(excerpts))
            if wave:
                weighed.update(wave)
                flags = bytes(own in weighed for own in part.components)
                waves.append(
                    Wave(flags, len(excerpts) - earlier_count, replace(part, components=wave).weighing_s)
                )
        operands = [
            Operand(pattern.table(), part.attempt.is_single, header.spread.row_factors)
            for pattern, header in zip(patterns, self._headers, strict=True)
        ]
        return operands, excerpts, waves

    def _most_bytes(self, part: GatePart, merging_bytes: int, scratch_bytes: int, kernel_bytes: int) -> int:
        """With the rows that it sends and is sent. Other slices may be an action ahead."""
        merged, squared, vectors = map(
            part.shared_bytes, (PartAction.MERGE, PartAction.SQUARE, PartAction.FIND)
        )
        report_doubles = sum(part.weighing_lengths) + 2 * IMAGE_DOUBLES * len(self._headers[1].site.schmidt)
        peaks = merging_bytes + (merged or squared), scratch_bytes + merged + squared, kernel_bytes + vectors
        return max(peaks) + 16 * report_doubles


def _exchanges(part: GatePart, slices: Sequence[GatePart]) -> list[Exchange]:
    found = []
    for action in filter(part.shared_bytes, (PartAction.MERGE, PartAction.SQUARE)):
        pieces = tuple(part.pieces(action))
        taken_count = sum(len(other.pieces(action)) for other in slices if other is not part)
        found.append(Exchange(action, pieces, part.cost_s(action) / max(1, len(pieces)), taken_count))
    return found
