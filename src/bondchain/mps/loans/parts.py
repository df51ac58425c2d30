"""The parts of a gate, and what each of their steps costs. Only tables are read here, and no entries."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import COST_TERMS_S, SINGLE_PRECISION_COST, TERMS_PER_S
from bondchain.mps.loans.steps import BY_GRAM, IMAGE_DOUBLES, LoanStage, Tally
from bondchain.mps.tensor import Array, Pattern, Place

# These four are the kernel's. The bits of a slice would not be the whole gate's with others.
MERGE_ROWS, STRIP_COLUMNS, DIRECT_UNTIL, WIDE_UNTIL = 256, 32, 256, 3 / 4
VECTOR_TERMS = 2.2  # To find one eigenvector, for each entry of its Gram matrix.
LEAST_SHARE = 1 / 24  # Of a gate's cost. Smaller components are bundled until they have that much.
HEADER_BYTES = 1024  # Of a request or an answer, beyond its arrays and lists.

Strip = tuple[int, int]  # A sector of an outer bond, and a value of the qubit beside it.


class GateTry(NamedTuple):
    """One try at a gate. The kernel chooses its precision and its route."""

    is_single: bool
    route: int
    compensates: bool
    max_bond: int
    patterns: tuple[Pattern, Pattern]
    sent_entry_bytes: tuple[int, int]

    @property
    def entry_type(self) -> np.dtype:
        return np.dtype(np.complex64 if self.is_single else complex)

    @property
    def image_bytes(self) -> int:
        return 8 * IMAGE_DOUBLES * self.patterns[1].shape[0]


class GateChoice(NamedTuple):
    """What the gate has decided from its components' weights."""

    kept: Sequence[int] = ()  # For each component.
    kept_weight: float = 0.0
    tally: Tally = Tally.NONE


UNDECIDED = GateChoice()


@dataclass(eq=False)
class PairComponent:
    """A component of the pair (kernel/blocks.c)."""

    number: int
    row_strips: dict[Strip, slice] = field(default_factory=dict)  # Where each lies in its matrix.
    column_strips: dict[Strip, slice] = field(default_factory=dict)
    rows: int = 0
    columns: int = 0
    places: tuple[set[Place], set[Place]] = field(default_factory=lambda: (set(), set()))  # That reach it.
    # The blocks of each old site that it probes (kernel/reweighting.c), by their strip of the outer bond.
    probed: tuple[dict[Strip, list[Place]], ...] = field(default_factory=lambda: ({}, {}))
    merge_terms: int = 0
    most_kept: int = 0
    likely_kept: float = 0.0

    @property
    def first_strip(self) -> int:
        sector, qubit = next(iter(self.row_strips))
        return 2 * sector + qubit

    @property
    def is_wide(self) -> bool:
        return self.rows <= WIDE_UNTIL * self.columns

    def can_be_sliced(self, route: int) -> bool:
        return route == BY_GRAM and self.columns > DIRECT_UNTIL and not self.is_wide

    def terms(self, stage: LoanStage, kept: float) -> float:
        """Complex multiplications. Those of the eigenproblem count more, as they are slower."""
        side, entries = self.rows if self.is_wide else self.columns, self.rows * self.columns
        beside_products = entries * COST_TERMS_S[1] * TERMS_PER_S / 8
        if stage == LoanStage.MERGING:
            return self.merge_terms
        if stage == LoanStage.SQUARING:
            return entries * side / 2
        if stage == LoanStage.WEIGHING:
            return 0.9 * side**3 + beside_products
        return kept * (VECTOR_TERMS * side**2 + (1 + self.is_wide) * entries) + beside_products * (kept > 0)

    @cached_property
    def all_terms(self) -> float:
        return sum(self.terms(stage, self.likely_kept) for stage in LoanStage)


def find_components(attempt: GateTry, matrix: Array, labels: Sequence[int]) -> list[PairComponent]:
    """From the kernel's plan: the component of each strip of rows, and then of columns, or -1."""
    left, right = attempt.patterns
    found = [PairComponent(number) for number in range(max(labels) + 1)]
    for (sector, qubit), label in zip(product(range(len(left.left_sizes)), (0, 1)), labels, strict=False):
        if label >= 0:
            own, size = found[label], left.left_sizes[sector]
            own.row_strips[sector, qubit] = slice(own.rows, own.rows + size)
            own.rows += size
    of_columns = labels[2 * len(left.left_sizes) :]
    for (qubit, sector), label in zip(
        product((0, 1), range(len(right.right_sizes))), of_columns, strict=True
    ):
        if label >= 0:
            own, size = found[label], right.right_sizes[sector]
            own.column_strips[sector, qubit] = slice(own.columns, own.columns + size)
            own.columns += size

    right_places = defaultdict(list)
    for place in right.places:
        right_places[place[0]].append(place)
    left_qubits = [{row // 2 for row in np.flatnonzero(column).tolist()} for column in matrix.T]
    for a, s, m in left.places:
        for _, t, b in right_places[m]:
            for label in {labels[2 * a + p] for p in left_qubits[2 * s + t]}:
                own = found[label]
                own.places[0].add((a, s, m))
                own.places[1].add((m, t, b))
                own.merge_terms += left.left_sizes[a] * right.left_sizes[m] * right.right_sizes[b]

    _share_out_probes(found, attempt.patterns)
    state_count = sum(min(own.rows, own.columns) for own in found)
    for own in found:
        own.most_kept = min(own.rows, own.columns, attempt.max_bond)
        own.likely_kept = min(own.rows, own.columns) * min(1, attempt.max_bond / state_count)
    return found


def _share_out_probes(components: Sequence[PairComponent], patterns: tuple[Pattern, Pattern]) -> None:
    """The blocks of a strip are probed together, if possible by a component that needs one of them anyway."""
    for side, pattern in enumerate(patterns):
        needed_by = {place: own for own in components for place in own.places[side]}
        strips = defaultdict(list)
        for place in pattern.places:
            strips[place[2 * side], place[1]].append(place)
        for strip, places in strips.items():
            own = next((needed_by[place] for place in places if place in needed_by), components[0])
            own.probed[side][strip] = places


def bundled(components: Iterable[PairComponent]) -> list[list[PairComponent]]:
    """The costliest first. Within a bundle, the components are in the kernel's order."""
    ordered = sorted(components, key=lambda own: -own.all_terms)
    least_terms = LEAST_SHARE * sum(own.all_terms for own in ordered)
    bundles: list[list[PairComponent]] = []
    terms = least_terms
    for own in ordered:
        if terms >= least_terms:
            bundles.append([])
            terms = 0
        bundles[-1].append(own)
        terms += own.all_terms
    return [sorted(bundle, key=lambda own: own.number) for bundle in bundles]


class StepCost(NamedTuple):
    cost_s: float
    sent_bytes: int
    answer_bytes: int


@dataclass(eq=False)
class GatePart:
    """Some components, or one of `slice_count` slices of one."""

    attempt: GateTry
    components: list[PairComponent]
    slice_index: int = 0
    slice_count: int = 1
    first_stage: LoanStage = LoanStage.WEIGHING

    @property
    def stages(self) -> list[LoanStage]:
        return [stage for stage in LoanStage if stage >= self.first_stage]

    def places(self, side: int) -> set[Place]:
        """Of the blocks that it needs of the left or the right old site."""
        groups = (some for own in self.components for some in (own.places[side], *own.probed[side].values()))
        return set().union(*groups)

    @cached_property
    def probed(self) -> tuple[int, ...]:
        """As `wanted` in kernel/reweighting.c. A slice probes the rows that it would merge."""
        left, right = self.attempt.patterns
        ranges = np.zeros((len(left.left_sizes), 2, 2), int)
        flags = np.zeros((2, len(right.right_sizes)), int)
        for own in self.components:
            for sector, qubit in own.probed[0]:
                states = self.merged_states(sector)
                ranges[sector, qubit] = states.start, states.stop
            for sector, qubit in list(own.probed[1])[self.slice_index :: self.slice_count]:
                flags[qubit, sector] = 1
        return *ranges.ravel().tolist(), *flags.ravel().tolist()

    @property
    def tally_bytes(self) -> int:
        return 8 * sum(own.rows for own in self.components)

    @cached_property
    def site_bytes(self) -> list[int]:
        """What those blocks take as they are sent."""
        return [
            self.attempt.sent_entry_bytes[side] * sum(heights[a] * widths[b] for a, _, b in self.places(side))
            for side, (heights, widths, _) in enumerate(self.attempt.patterns)
        ]

    @property
    def weighing_lengths(self) -> list[int]:
        """The doubles of each component's Weighing in kernel/loan.c."""
        return [4 + own.most_kept + self.attempt.compensates * own.rows for own in self.components]

    def merged_states(self, sector: int) -> slice:
        """The states of a left sector whose rows this slice merges. They are whole tiles of the merge."""
        sizes, sectors = self.attempt.patterns[0].left_sizes, {a for a, _ in self.components[0].row_strips}
        earlier, total = sum(sizes[a] for a in sectors if a < sector), sum(sizes[a] for a in sectors)

        def edge(index: int) -> int:
            if index in (0, self.slice_count):
                return sizes[sector] if index else 0
            even = index * total / self.slice_count - earlier
            return min([*range(0, sizes[sector], MERGE_ROWS), sizes[sector]], key=lambda top: abs(top - even))

        return slice(edge(self.slice_index), edge(self.slice_index + 1))

    def own_rows(self, stage: LoanStage) -> Array:
        """A flag for each row of the matrix, or of the Gram matrix, that this slice makes."""
        (own,) = self.components
        if stage == LoanStage.SQUARING:
            share_above = 1 - (1 - np.arange(own.columns) / own.columns) ** 2
            return np.asarray((share_above * self.slice_count).astype(int) == self.slice_index)
        flags = np.zeros(own.rows, bool)
        for (sector, _), rows in own.row_strips.items():
            flags[rows][self.merged_states(sector)] = True
        return flags

    def rows_bytes(self, stage: LoanStage, flags: Array) -> int:
        lengths = self.components[0].columns - (stage == LoanStage.SQUARING) * np.flatnonzero(flags)
        return int(lengths.sum()) * self.attempt.entry_type.itemsize

    def own_columns(self, kept: int) -> list[range]:
        """Which of a component's kept vectors it finds."""
        width = STRIP_COLUMNS if self.slice_count > 1 else max(1, kept)
        starts = range(self.slice_index * width, kept, self.slice_count * width)
        return [range(start, min(start + width, kept)) for start in starts]

    def step_cost(self, stage: LoanStage, is_held: bool, choice: GateChoice) -> StepCost:
        """The bytes are upper bounds."""
        cost_s, sent_bytes, answer_bytes = self.rough_cost(stage, is_held, choice)
        if is_held and stage <= LoanStage.WEIGHING:
            last = LoanStage(stage - 2)
            sent_bytes = self.rows_bytes(last, ~self.own_rows(last))
        if stage == LoanStage.MERGING:
            widths, states = self.attempt.patterns[0].right_sizes, self.merged_states
            count = sum((states(a).stop - states(a).start) * widths[b] for a, _, b in self.places(0))
            sent_bytes = count * self.attempt.sent_entry_bytes[0] + self.site_bytes[1]
        for pattern in () if is_held else self.attempt.patterns:  # Its table and its Schmidt values.
            sent_bytes += 12 * sum(map(len, pattern)) + 8 * sum(pattern.left_sizes)
        if stage < LoanStage.WEIGHING:
            answer_bytes = self.rows_bytes(stage, self.own_rows(stage))
        first = self.components[0]
        flag_bytes = (self.slice_count > 1) * self.slice_count * (max(first.rows, first.columns) + 32)
        list_bytes = 10 * len(self.components) + 5 * len(self.probed) + flag_bytes
        return StepCost(cost_s, sent_bytes + list_bytes + HEADER_BYTES, answer_bytes + HEADER_BYTES)

    def rough_cost(self, stage: LoanStage, is_held: bool, choice: GateChoice = UNDECIDED) -> StepCost:
        """As if all slices had equal shares of the rows, and with no headers."""
        terms, written, entry_bytes = 0.0, 0.0, 8 if self.attempt.is_single else 16
        for own in self.components:
            count = own.likely_kept / self.slice_count
            if choice.kept:
                count = sum(map(len, self.own_columns(choice.kept[own.number])))
            if choice.tally == Tally.LOST_WEIGHTS:
                terms += self._residual_terms(own, choice.kept[own.number], count)
            terms += own.terms(stage, count) / (self.slice_count if stage < LoanStage.WEIGHING else 1)
            if not is_held:
                terms += sum(own.terms(earlier, count) for earlier in LoanStage if earlier < stage)
            written += count * (own.rows + own.columns)
        cost_s = COST_TERMS_S[0] + terms / TERMS_PER_S * (
            SINGLE_PRECISION_COST if self.attempt.is_single else 1
        )

        first = self.components[0]
        share_bytes = first.columns * entry_bytes // self.slice_count
        answer_bytes: dict[int, int] = {
            LoanStage.MERGING: first.rows * share_bytes,
            LoanStage.SQUARING: first.columns * share_bytes // 2,
            LoanStage.WEIGHING: 8 * sum(self.weighing_lengths) + self.attempt.image_bytes,
            LoanStage.WRITING: int(written * entry_bytes) + bool(choice.tally) * self.tally_bytes,
        }
        taken_bytes = (self.slice_count - 1) * answer_bytes.get(stage - 2, 0)
        left_bytes = self.site_bytes[0] // (self.slice_count if stage == LoanStage.MERGING else 1)
        return StepCost(
            cost_s, taken_bytes if is_held else left_bytes + self.site_bytes[1], answer_bytes[stage]
        )

    def _residual_terms(self, own: PairComponent, kept: int, own_count: float) -> float:
        """A slice finds the other slices' vectors too, and its rows of the whole left block."""
        if kept == min(own.rows, own.columns):
            return 0.0
        product_terms = own_count * own.rows * own.columns
        return product_terms * min(2, self.slice_count) + (kept - own_count) * VECTOR_TERMS * own.columns**2
