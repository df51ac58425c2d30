"""Blocks are cut out of bundles by their holders, and put together by whoever reads them.

Cutting gives views. Putting together is the one copy that an entry needs on its way (kernel/placing.c).
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, groupby
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.lib.stride_tricks import as_strided

from bondchain.mps.native import empty_in_pages, kernel, raise_if_refused
from bondchain.mps.site import Site
from bondchain.mps.spread.header import Bundle, BundleKind, BundleName, SiteHeader
from bondchain.mps.tensor import Array, Pattern, Place, read_pattern

MOST_EXCERPT_BYTES = 32 * 2**20  # One is put in its place while the next is on its way.


class Span(Struct, frozen=True, array_like=True):
    """Some rows of a block. All its numbers count entries or states."""

    start: int  # In the bundle, where `down` leads from one row to the next.
    down: int
    rows: int
    columns: int
    first_row: int  # Among those of the block that the bundle has.
    block_start: int  # Where its columns begin in the tensor that is put together, less a sheaf's index.
    block_down: int
    first_state: int  # Of the row that lies there.


class Excerpt(Struct, frozen=True, array_like=True):
    """What one reader wants of one bundle, in one message. Its holder needs no header to serve it."""

    number: int  # Among the excerpts of that reader.
    bundle: BundleName
    holder: str
    size_bytes: int
    spans: tuple[Span, ...]
    slices: tuple[tuple[int, int], tuple[int, int]]  # The bundle's index and count, for rows and for columns.


class Operand(Struct, frozen=True, array_like=True):
    """A tensor that is to be put together. It may have only some of its site's blocks."""

    table: bytes
    is_single: bool
    row_factors: bytes

    @property
    def size_bytes(self) -> int:
        return read_pattern(self.table).entry_count * (8 if self.is_single else 16)

    def allocate(self, has_entries: bool = True) -> Array:
        """The pages of rows that are never placed are never touched."""
        entry_count = read_pattern(self.table).entry_count if has_entries else 0
        return empty_in_pages(entry_count, np.complex64 if self.is_single else complex)


class Located(NamedTuple):
    """Where a block lies in some entries, or what a sheaf has of it."""

    start: int
    down: int
    rows: int
    columns: int


def blocks_in_tensor(pattern: Pattern) -> dict[Place, Located]:
    found, start = {}, 0
    for left, group in groupby(pattern.places, lambda place: place[0]):
        places, rows = list(group), pattern.left_sizes[left]
        down = sum(pattern.right_sizes[right] for _, _, right in places)
        for place in places:
            found[place] = Located(start, down, rows, pattern.right_sizes[place[2]])
            start += pattern.right_sizes[place[2]]
        start += (rows - 1) * down
    return found


def blocks_in_bundle(pattern: Pattern, bundle: Bundle) -> dict[Place, Located]:
    if bundle.kind == BundleKind.WHOLE:
        return blocks_in_tensor(pattern)
    found, start, sectors, is_left = {}, 0, set(bundle.sectors), bundle.kind == BundleKind.LEFT
    for place in pattern.places:
        if place[2 * is_left] in sectors:
            sides = [pattern.left_sizes[place[0]], pattern.right_sizes[place[2]]]
            sides[is_left] = bundle.sheaf.width if bundle.sheaf else sides[is_left]
            found[place] = Located(start, sides[1], *sides)
            start += sides[0] * sides[1]
    return found


class Catalogue:
    """Where each block of a spread site is held."""

    def __init__(self, header: SiteHeader) -> None:
        self.pattern, self.entry_bytes = header.site.tensor.pattern, header.site.tensor.data.itemsize
        self._first_states = list(accumulate(self.pattern.left_sizes, initial=0))
        self._blocks = [(own, blocks_in_bundle(self.pattern, own)) for own in header.spread.bundles]
        heights, widths, places = self.pattern
        self._block_bytes = {own: heights[own[0]] * widths[own[2]] * self.entry_bytes for own in places}
        self._lacking: dict[str, dict[Place, int]] = {}  # By each node that holds any.
        for bundle, blocks in self._blocks:
            lacking = self._lacking.setdefault(bundle.holder, dict(self._block_bytes))
            for place, block in blocks.items():
                lacking[place] -= block.rows * block.columns * self.entry_bytes

    def bytes_lacking_at(self, node: str) -> Mapping[Place, int]:
        return self._lacking.get(node, self._block_bytes)

    def excerpts(
        self,
        wanted: Mapping[Place, range],
        targets: Mapping[Place, Located],
        first_number: int = 0,
        columns: Mapping[Place, range] | None = None,
    ) -> list[Excerpt]:
        """For these rows of these blocks, and all or these `columns`. `targets` says where the blocks go.

        Columns begin at a whole run of a sheaf.
        """
        found = list[Excerpt]()
        for bundle, blocks in self._blocks:
            if not (places := sorted(wanted.keys() & blocks.keys())):
                continue
            sheaf, whole = bundle.sheaf, (0, 1)
            own = (sheaf.index, sheaf.count) if sheaf else whole
            slices, spans = (whole, own) if bundle.kind == BundleKind.LEFT else (own, whole), []
            for place in places:
                (start, down, *_), rows = blocks[place], wanted[place]
                across = columns[place] if columns else range(self.pattern.right_sizes[place[2]])
                top, bottom, left, right = rows.start, rows.stop, across.start, across.stop
                (block_start, block_down, *_), state = targets[place], self._first_states[place[0]]
                if sheaf and bundle.kind == BundleKind.LEFT:
                    left, right = sheaf.count_below(left), sheaf.count_below(right)
                    block_start += sheaf.start + left * (sheaf.count - 1)
                elif sheaf:
                    top, bottom = sheaf.count_below(top), sheaf.count_below(bottom)
                    block_start, state = block_start + sheaf.start * block_down, state + sheaf.start
                if top < bottom and left < right:
                    target = block_start + left, block_down, state
                    spans.append(
                        Span(start + top * down + left, down, bottom - top, right - left, top, *target)
                    )
            for some in _portions(
                _joined(spans) if bundle.kind == BundleKind.WHOLE else spans,
                MOST_EXCERPT_BYTES // self.entry_bytes,
            ):
                number, size = first_number + len(found), sum(span.rows * span.columns for span in some)
                found.append(
                    Excerpt(number, bundle.name, bundle.holder, size * self.entry_bytes, tuple(some), slices)
                )
        return found


def _joined(spans: Iterable[Span]) -> list[Span]:
    """Blocks that lie side by side in a whole site, and will again, go as one."""
    joined: list[Span] = []
    for span in spans:
        if joined and (last := joined[-1]).columns < last.down:
            starts = {"start": last.start + last.columns, "block_start": last.block_start + last.columns}
            if span == replace(last, columns=span.columns, **starts):
                joined[-1] = replace(last, columns=last.columns + span.columns)
                continue
        joined.append(span)
    return joined


def _portions(spans: Iterable[Span], most_entries: int) -> Iterator[list[Span]]:
    portion: list[Span] = []
    room = most_entries
    for span in spans:
        if 0 < span.rows * span.columns <= room:
            portion.append(span)
            room -= span.rows * span.columns
            continue
        top = 0
        while top < span.rows:
            if portion and room < span.columns:
                yield portion
                portion, room = [], most_entries
            rows = min(span.rows - top, max(1, room // span.columns))
            start, first_row = span.start + top * span.down, span.first_row + top
            portion.append(replace(span, start=start, rows=rows, first_row=first_row))
            top, room = top + rows, room - rows * span.columns
    if portion:
        yield portion


def excerpt_of_all(bundle: Bundle) -> Excerpt:
    """To move a bundle: `cut` gives its one array."""
    return Excerpt(0, bundle.name, bundle.holder, bundle.size_bytes, (), ((0, 1), (0, 1)))


def cut(entries: Array, excerpt: Excerpt) -> list[Array]:
    """A view of a bundle's entries for each span. It is flat, unless it has only some of their columns."""
    views = []
    for span in excerpt.spans:
        length = (span.rows - 1) * span.down + span.columns
        run = entries[span.start : span.start + length]
        if min(span.start, span.down) < 0 or len(run) != length:
            raise ValueError(f"an excerpt lies outside of {excerpt.bundle}")
        shape, strides = (span.rows, span.columns), (span.down * run.itemsize, run.itemsize)
        views.append(run if span.down == span.columns else as_strided(run, shape, strides))
    return views or [entries]


def place(
    target: Array, row_factors: bytes, given: Iterable[tuple[Excerpt, Sequence[Array]]], threads: int = 1
) -> None:
    """With each excerpt comes what `cut` has made of it."""
    spans = []
    for excerpt, blocks in given:
        for span, block in zip(excerpt.spans, blocks, strict=True):
            where = span.block_start, span.block_down, span.first_row, span.first_state
            aligned = block if block.flags.aligned else block.copy()
            spans.append((aligned.reshape(span.rows, span.columns), *where, *excerpt.slices))
    if kernel.on_a_core(threads, kernel.place_blocks, target, spans, row_factors, threads):
        raise_if_refused()
        raise MemoryError("no room to put the blocks of a site together")


class Gathering:
    """A spread site, as it is made whole."""

    def __init__(self, header: SiteHeader) -> None:
        tensor, self._header = header.site.tensor, header
        left_sizes, _, places = tensor.pattern
        wanted = {own: range(left_sizes[own[0]]) for own in places}
        self.excerpts = tuple(Catalogue(header).excerpts(wanted, blocks_in_tensor(tensor.pattern)))
        self.size_bytes = tensor.nbytes
        self._entries = empty_in_pages(tensor.entry_count, tensor.data.dtype)
        self._missing = set(range(len(self.excerpts)))

    def place(self, number: int, blocks: Sequence[Array]) -> None:
        """Copy one excerpt into its place, with the GIL released. Several threads may do so at once."""
        place(self._entries, self._header.spread.row_factors, [(self.excerpts[number], blocks)])
        self._missing.discard(number)

    def site(self) -> Site:
        assert not self._missing, "a site is not whole before each of its excerpts has been placed"
        site = self._header.site
        return replace(site, tensor=replace(site.tensor, data=self._entries))
