"""A gate's components and parts, and what they cost. Only tables are read here, and no entries."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate, pairwise, product
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import COST_TERMS_S, SINGLE_PRECISION_COST, TERMS_PER_S
from bondchain.mps.spread.orders import Area, PartAction
from bondchain.mps.tensor import Array, Pattern, Place

# These five are the kernel's. The bits of a slice would not be the whole gate's with others.
BY_GRAM, MERGE_ROWS, MERGE_COLUMN_BYTES, DIRECT_UNTIL, WIDE_UNTIL = 0, 256, 2048, 256, 3 / 4
VECTOR_TERMS = 2.2  # To find one eigenvector, for each entry of its Gram matrix.
PIECE_COUNT = 4  # A slice squares its rows in so many pieces, and sends each while it makes the next.
# A merge in pieces grows a corner of the matrix, once for each so many columns, and by less and less.
COLUMNS_PER_GROWTH, LEAST_GROWTHS, MOST_GROWTHS, GROWTH_POWER = 384, 2, 6, 0.8
UNEVEN_SHARE = 0.3  # A slice may merge so much more or less than its share, to keep within a sector.
# With each of these, slices share that action and all later ones. Each repeats the earlier ones by itself.
FIRST_SHARED = PartAction.FIND, PartAction.SQUARE, PartAction.MERGE

Strip = tuple[int, int]  # A sector of an outer bond, and a value of the qubit beside it.
States = dict[int, range]  # Some of each of some sectors of an outer bond.
Piece = tuple[States, States]  # Of the left bond and of the right one.


class GateTry(NamedTuple):
    """One try at a gate. The kernel chooses its precision and its route."""

    is_single: bool
    route: int
    compensates: bool
    max_bond: int
    patterns: tuple[Pattern, Pattern]

    @property
    def entry_bytes(self) -> int:
        return 8 if self.is_single else 16

    @property
    def s_per_term(self) -> float:
        return (SINGLE_PRECISION_COST if self.is_single else 1) / TERMS_PER_S


@dataclass(eq=False)
class PairComponent:
    """A component of the pair (kernel/blocks.c)."""

    number: int
    row_strips: dict[Strip, slice] = field(default_factory=dict)  # Where each lies in its matrix.
    column_strips: dict[Strip, slice] = field(default_factory=dict)
    rows: int = 0
    columns: int = 0
    places: tuple[set[Place], set[Place]] = field(default_factory=lambda: (set(), set()))  # That reach it.
    # The right site's blocks that reach the rows of each left sector.
    right_places: dict[int, set[Place]] = field(default_factory=lambda: defaultdict(set))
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

    @cached_property
    def terms(self) -> dict[PartAction, float]:
        """Complex multiplications. Those of the eigenproblem count more, as they are slower."""
        side, entries = self.rows if self.is_wide else self.columns, self.rows * self.columns
        beside_products = entries * COST_TERMS_S[1] * TERMS_PER_S / 8
        return {
            PartAction.MERGE: self.merge_terms,
            PartAction.SQUARE: entries * side / 2,
            PartAction.WEIGH: 0.9 * side**3 + beside_products,
            PartAction.FIND: self.likely_kept * (VECTOR_TERMS * side**2 + self.is_wide * entries),
            PartAction.WRITE: self.likely_kept * entries + beside_products,
        }

    @cached_property
    def all_terms(self) -> float:
        return sum(self.terms.values())

    def area_of(self, piece: Piece) -> Area:
        """Where this piece lies in its matrix."""
        rows, columns = (
            tuple(
                (at.start + own.start, at.start + own.stop)
                for (a, _), at in strips.items()
                if (own := states.get(a))
            )
            for strips, states in zip((self.row_strips, self.column_strips), piece, strict=True)
        )
        return rows, columns

    @cached_property
    def read_places(self) -> list[set[Place]]:
        return [self.places[side].union(*self.probed[side].values()) for side in (0, 1)]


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
                own.right_places[a].add((m, t, b))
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


class Merging(NamedTuple):
    """Some parts that share out the rows of these components, and one's place among them."""

    components: Sequence[PairComponent]
    place: int
    part_count: int


@dataclass(eq=False)
class GatePart:
    """Some components, in the kernel's order, or one of `slice_count` slices of one."""

    attempt: GateTry
    components: list[PairComponent]
    node: str = ""
    slice_index: int = 0
    slice_count: int = 1
    first_shared: PartAction = PartAction.FIND  # With MERGE, any part merges as its blocks come.
    # A *wave* is some components that are weighed as soon as their blocks have come. The last is not listed.
    waves: Sequence[list[PairComponent]] = ()
    # Its component and its *kin*, which are made of the same products, if their parts all merge together.
    kin: Merging | None = None

    @cached_property
    def all_terms(self) -> float:
        return sum(own.all_terms for own in self.components)

    @property
    def merging(self) -> "Merging":
        return self.kin or Merging(self.components, self.slice_index, self.slice_count)

    def cost_s(self, action: PartAction) -> float:
        terms = sum(own.terms[action] for own in self.components)
        if action >= self.first_shared and action != PartAction.WEIGH:
            terms /= self.merging.part_count if action == PartAction.MERGE else self.slice_count
        return self.attempt.s_per_term * terms

    @property
    def weighing_s(self) -> float:
        return sum(map(self.cost_s, (PartAction.MERGE, PartAction.SQUARE, PartAction.WEIGH)))

    @property
    def writing_s(self) -> float:
        return sum(map(self.cost_s, (PartAction.FIND, PartAction.WRITE)))

    def shared_bytes(self, action: PartAction) -> int:
        """Of all its component's rows that are made in this action, if parts exchange them."""
        if action < self.first_shared or (
            self.slice_count == 1 and not (self.kin and action == PartAction.MERGE)
        ):
            return 0
        (own,) = self.components
        entry_counts = {
            PartAction.MERGE: own.rows,
            PartAction.SQUARE: own.columns // 2 + 1,
            PartAction.FIND: own.most_kept,
        }
        return entry_counts[action] * own.columns * self.attempt.entry_bytes

    def taken_bytes(self, action: PartAction) -> float:
        """Those of them that it is sent. Only the first slice takes the vectors."""
        maker_count = self.merging.part_count if action == PartAction.MERGE else self.slice_count
        size_bytes = self.shared_bytes(action) * (1 - 1 / maker_count)
        if size_bytes and action == PartAction.FIND:
            return size_bytes * self.components[0].likely_kept / self.components[0].most_kept
        return size_bytes

    @property
    def written_bytes(self) -> int:
        entry_count = sum(own.likely_kept * (own.rows + own.columns) for own in self.components)
        return int(entry_count * self.attempt.entry_bytes / self.slice_count)

    def wanted(self, side: int) -> dict[Place, range]:
        """The rows that it reads of each block that it needs of the left or the right old site."""
        places = (place for own in self.merging.components for place in own.read_places[side])
        sizes = self.attempt.patterns[side].left_sizes
        if self.first_shared != PartAction.MERGE:
            return {place: range(sizes[place[0]]) for place in places}
        if side == 0:
            return {place: self._own_states(place[0]) for place in places}
        read = self._right_places_by_part[self.merging.place].union(*self._probed_right_strips.values())
        return {place: range(sizes[place[0]] * (place in read)) for place in places}

    def right_places_for(self, sectors: Iterable[int]) -> set[Place]:
        """The right site's blocks that it needs to merge rows of these left sectors."""
        return set().union(*(own.right_places[a] for a in sectors for own in self.merging.components))

    @property
    def probed(self) -> list[int]:
        """As `wanted` in kernel/reweighting.c. A slice probes the rows that it would merge."""
        left, right = self.attempt.patterns
        ranges = np.zeros((len(left.left_sizes), 2, 2), int)
        flags = np.zeros((2, len(right.right_sizes)), int)
        for sector, qubit in (strip for own in self.merging.components for strip in own.probed[0]):
            states = self._own_states(sector)
            ranges[sector, qubit] = states.start, states.stop
        for sector, qubit in self._probed_right_strips:
            flags[qubit, sector] = 1
        return [*ranges.ravel().tolist(), *flags.ravel().tolist()]

    @property
    def weighing_lengths(self) -> list[int]:
        """The doubles of each component's Weighing in kernel/part.c."""
        return [4 + own.most_kept + self.attempt.compensates * own.rows for own in self.components]

    def squared_pieces(self) -> list[range]:
        """The rows of the Gram matrix that it makes. Each piece has an equal share of the upper triangle."""
        shares = (self.slice_index + np.arange(PIECE_COUNT + 1) / PIECE_COUNT) / self.slice_count
        edges = np.rint(self.components[0].columns * (1 - np.sqrt(1 - shares))).astype(int).tolist()
        return [range(top, bottom) for top, bottom in pairwise(edges) if top < bottom]

    @cached_property
    def merged_pieces(self) -> list[Piece]:
        """All its blocks come side by side, the left ones by rows and the right ones by columns.

        So a corner of each product grows, by some rows and then by some columns. A piece with whole rows
        would have to wait for all of the right blocks.
        """
        components, sizes = self.merging.components, self.attempt.patterns[1].right_sizes
        rows = {sector: own for sector in self._left_sectors if (own := self._own_states(sector))}
        columns = {b: range(sizes[b]) for own in components for b, _ in own.column_strips}
        count = max(own.columns for own in components) // COLUMNS_PER_GROWTH
        count, width = (
            min(MOST_GROWTHS, max(LEAST_GROWTHS, count)),
            MERGE_COLUMN_BYTES // self.attempt.entry_bytes,
        )
        shares = [(step / count) ** GROWTH_POWER for step in range(count + 1)]
        pieces = []
        for done, share in pairwise(shares):
            pieces.append((_between(rows, MERGE_ROWS, done, share), _between(columns, width, 0, done)))
            pieces.append((_between(rows, MERGE_ROWS, 0, share), _between(columns, width, done, share)))
        return [piece for piece in pieces if all(piece)]

    @cached_property
    def _right_places_by_part(self) -> list[set[Place]]:
        return [self.right_places_for(states) for states in self._states_by_part]

    @cached_property
    def _probed_right_strips(self) -> dict[Strip, list[Place]]:
        """A strip goes to a part that reads it anyway. Several take turns."""
        components, place, part_count = self.merging
        strips = {strip: places for own in components for strip, places in own.probed[1].items()}
        if part_count == 1:
            return strips

        def prober(turn: int, places: list[Place]) -> int:
            in_turn = ((turn + each) % part_count for each in range(part_count))
            return max(in_turn, key=lambda each: len(self._right_places_by_part[each].intersection(places)))

        return {strip: own for turn, (strip, own) in enumerate(strips.items()) if prober(turn, own) == place}

    @cached_property
    def _left_sectors(self) -> list[int]:
        return sorted({sector for own in self.merging.components for sector, _ in own.row_strips})

    @cached_property
    def _states_by_part(self) -> list[States]:
        """The states whose rows each part of the merge makes, by their left sector. They are whole tiles.

        Each sector needs other blocks of the right site, so parts meet between two sectors if that is near.
        """
        sizes, part_count = self.attempt.patterns[0].left_sizes, self.merging.part_count
        *starts, total = accumulate((sizes[own] for own in self._left_sectors), initial=0)
        sectors = list(zip(self._left_sectors, starts, strict=True))
        tops = [start + top for own, start in sectors for top in range(0, sizes[own], MERGE_ROWS)]

        def edge(even: float) -> int:
            between, within = (min(some, key=lambda top: abs(top - even)) for some in (starts, tops))
            return between if abs(between - even) <= UNEVEN_SHARE * total / part_count else within

        edges = [0, *(edge(index * total / part_count) for index in range(1, part_count)), total]
        return [
            {a: own for a, at in sectors if (own := range(max(0, top - at), min(sizes[a], stop - at)))}
            for top, stop in pairwise(edges)
        ]

    def _own_states(self, sector: int) -> range:
        """The first part also has those of any sector that is only probed."""
        _, place, part_count = self.merging
        if part_count == 1 or sector not in self._left_sectors:
            return range(self.attempt.patterns[0].left_sizes[sector] * (place == 0))
        return self._states_by_part[place].get(sector, range(0))


def _between(states: States, tile: int, first_share: float, last_share: float) -> States:
    """The whole tiles between these two shares of each sector's states."""

    def edge(own: range, share: float) -> int:
        return tile * round(share * -(-len(own) // tile))

    return {
        a: some for a, own in states.items() if (some := own[edge(own, first_share) : edge(own, last_share)])
    }
