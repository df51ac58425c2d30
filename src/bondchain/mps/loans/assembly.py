"""The new sites of a lent gate, as they are filled in with what each part has written."""

from collections.abc import Sequence
from typing import NamedTuple

from bondchain.mps.loans.parts import GatePart, GateTry, PairComponent
from bondchain.mps.native import count_terms
from bondchain.mps.tensor import Array, BlockTensor, sector_slices

COPIED_ROWS = 64  # Of a left block, at a time. A slice's columns are scattered, and these stay in the cache.


class WrittenStates(NamedTuple):
    """Some or all of the states that a component keeps."""

    component: PairComponent
    runs: list[range]  # Which of them.
    left: list[Array]  # For each of the component's strips of rows, with a column for each state.
    right: Array  # A row for each state. These are the rows of V†.


class NewSites:
    def __init__(
        self,
        tensors: tuple[BlockTensor, BlockTensor],
        components: Sequence[PairComponent],
        kept: Sequence[int],
    ) -> None:
        """The tensors are blank. Each component that keeps a state is a sector of the bond between them."""
        self.tensors, self._kept, self._type = tensors, kept, tensors[0].data.dtype
        self._left = {(block.left, block.qubit): block.matrix for block in tensors[0].blocks()}
        places = sector_slices([kept[own.number] * own.columns for own in components])
        self._right = [tensors[1].data[where] for where in places]

    def vectors_of(self, own: PairComponent) -> Array:
        return self._right[own.number].reshape(-1, own.columns)

    def bytes_of(self, part: GatePart) -> tuple[int, int]:
        """What the part writes of each site."""
        sizes = [(own, count * self._type.itemsize) for own, count in self._counts(part).items()]
        return sum(own.rows * size for own, size in sizes), sum(own.columns * size for own, size in sizes)

    def read(self, part: GatePart, left: Array, right: Array) -> list[WrittenStates]:
        """From the entries of the part's own new sites, which have only its states (tensor.py)."""
        counts, left, right = self._counts(part), left.view(self._type), right.view(self._type)
        widths, blocks = {strip: count for own, count in counts.items() for strip in own.row_strips}, {}
        for sector, height in enumerate(self.tensors[0].pattern.left_sizes):
            first, second = (widths.get((sector, qubit), 0) for qubit in (0, 1))
            size = height * (first + second)
            both, left = left[:size].reshape(height, first + second), left[size:]
            blocks[sector, 0], blocks[sector, 1] = both[:, :first], both[:, first:]
        found = []
        for own, count in counts.items():
            rows, right = right[: count * own.columns].reshape(count, -1), right[count * own.columns :]
            runs = part.own_columns(self._kept[own.number])
            found.append(WrittenStates(own, runs, [blocks[strip] for strip in own.row_strips], rows))
        return found

    def place(self, written: WrittenStates) -> None:
        places = [slice(run.start, run.stop) for run in written.runs]
        moves = list(zip(places, sector_slices(list(map(len, written.runs))), strict=True))
        for strip, block in zip(written.component.row_strips, written.left, strict=True):
            for top in range(0, len(block), COPIED_ROWS):
                source, target = (each[top : top + COPIED_ROWS] for each in (block, self._left[strip]))
                count_terms(source.size)
                for to, own in moves:
                    target[:, to] = source[:, own]
        for to, own in moves:
            count_terms(written.right[own].size)
            self.vectors_of(written.component)[to] = written.right[own]

    def _counts(self, part: GatePart) -> dict[PairComponent, int]:
        counts = {own: sum(map(len, part.own_columns(self._kept[own.number]))) for own in part.components}
        return {own: count for own, count in counts.items() if count}


def most_site_bytes(attempt: GateTry, components: Sequence[PairComponent]) -> int:
    """The new sites are largest if the largest components keep all that they can."""
    room, entry_count = attempt.max_bond, 0
    for own in sorted(components, key=lambda own: -own.rows - own.columns):
        kept = min(room, own.most_kept)
        room, entry_count = room - kept, entry_count + kept * (own.rows + own.columns + 1)
    return (entry_count + attempt.patterns[0].shape[0]) * attempt.entry_type.itemsize
