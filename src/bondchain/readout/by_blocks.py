"""A local reading of spread sites (mps/spread/), done where their blocks are.

A density matrix is a sum over the sectors of its two outer bonds. The blocks that lie between one left and
one right sector make a *term*, which the kernel reads as if it were a whole site, or a whole pair:

    a --[ B ]-- b          a --[ B ]-- m --[ B ]-- b      Each term is read by a node that holds much of it.

The kernel adds up a whole site in the same order as `joined` does, so no bit depends on the dealing.
See journal/readout/spread-sites.md.
"""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import TERMS_PER_S
from bondchain.mps.spread.bundles import Catalogue, Excerpt, Located, place
from bondchain.mps.spread.header import SiteHeader
from bondchain.mps.tensor import Array, Pattern, Place
from bondchain.mps.views import SiteView, Wanted, view_of
from bondchain.readout.local import BLOCK_ROW, PAIR_ROW, rows_of

PASS_S_PER_BYTE = 5e-10  # To copy a block, and to weigh it.
FETCHING_WEIGHT = 3  # Gates need the same links, so a second of fetching counts for so many of computing.
WAVE_COUNT, LEAST_WAVE_BYTES = 8, 2**22  # A node reads one *wave* of its terms while the next is fetched.

Term = tuple[tuple[Place, ...], ...]  # Its blocks, in each of its sites.
_Blocks = dict[tuple[int, Place], Array]  # By the position of their site in the term, and their place.


def terms_of(headers: Sequence[SiteHeader], flips: bool) -> list[Term]:
    """Of one site or of a pair, in the kernel's order. Without `flips`, each value of a pair is a term."""
    first, *second = (header.site.tensor.pattern.places for header in headers)
    paths: list[tuple[Place, ...]] = [(each,) for each in first]
    if second:
        by_sector = {sector: list(own) for sector, own in groupby(second[0], lambda each: each[0])}
        paths = [(left, right) for left in first for right in by_sector.get(left[2], ())]
    found = defaultdict(list)
    for path in paths:
        qubits = (path[0][1], path[1][1]) if second and not flips else ()
        found[path[0][0], path[-1][2], qubits].append(path)
    return [tuple(tuple(sorted(set(own))) for own in zip(*found[key], strict=True)) for key in sorted(found)]


def deal_terms(
    headers: Sequence[SiteHeader], terms: list[Term], nodes: Sequence[str], speed: float, bytes_per_s: float
) -> dict[str, dict[int, Term]]:
    """The costliest first, each to the node that would end it soonest. Gives them by their numbers."""
    catalogues, costs_s = list(map(Catalogue, headers)), [_cost_s(headers, term) for term in terms]
    lacking = {node: [dict(each.bytes_lacking_at(node)) for each in catalogues] for node in nodes}
    loads_s, dealt = dict.fromkeys(nodes, 0.0), defaultdict[str, dict[int, Term]](dict)
    for number in sorted(range(len(terms)), key=lambda number: -costs_s[number]):
        blocks = _blocks_of(terms[number])
        fetching_s = {node: sum(lacking[node][at][own] for at, own in blocks) / bytes_per_s for node in nodes}
        node = min(nodes, key=lambda node: loads_s[node] + FETCHING_WEIGHT * fetching_s[node])
        loads_s[node] += costs_s[number] / speed + fetching_s[node]
        dealt[node][number] = terms[number]
        for at, own in blocks:
            lacking[node][at][own] = 0
    return dealt


def joined(headers: Sequence[SiteHeader], terms: list[Term], rows: bytes) -> bytes:
    """The rows of the whole site or pair, from those of all its terms in any order."""
    index = headers[0].site.index
    if len(headers) == 2:
        of_terms, whole = np.frombuffer(rows, PAIR_ROW), np.zeros(1, PAIR_ROW)
        in_order = np.concatenate([whole, of_terms[of_terms["index"].argsort()]])
        whole["index"], whole["density"] = index, np.add.accumulate(in_order["density"])[-1]
        return whole.tobytes()
    blocks = np.frombuffer(rows, BLOCK_ROW).copy()
    sectors = np.array([own[0] for (own,) in terms], int).reshape(-1, 3)[blocks["index"]]
    blocks["index"], blocks["left"], blocks["right"] = index, sectors[:, 0], sectors[:, 2]
    return blocks[np.lexsort((blocks["right"], blocks["qubit"], blocks["left"]))].tobytes()


class TermWave(NamedTuple):
    terms: dict[int, Term]
    targets: list[dict[Place, Located]]  # For each site: the blocks that no earlier wave has needed.
    excerpts: list[Excerpt]
    cost_s: float
    size_bytes: int  # Of all its terms.


class TermReader:
    """Reads the terms that one node was dealt. Only `read_wave` takes long, and one thread may call it."""

    def __init__(self, headers: Sequence[SiteHeader], terms: Mapping[int, Term], node: str) -> None:
        self._headers, self._catalogues = headers, list(map(Catalogue, headers))
        self._views = [view_of(header.site, (0.0, 0.0, 1.0)) for header in headers]
        self.waves, self.excerpts = deque[TermWave](), list[Excerpt]()
        self.rows = b""
        self._come: dict[int, Sequence[Array]] = {}  # By the number of the excerpt.
        self._blocks: _Blocks = {}
        self._last_waves: dict[tuple[int, Place], TermWave] = {}  # That needs each block.
        lacking = [each.bytes_lacking_at(node) for each in self._catalogues]
        sizes = {number: _size_bytes(headers, term) for number, term in terms.items()}
        least_bytes = max(LEAST_WAVE_BYTES, sum(sizes.values()) // WAVE_COUNT)
        some, size_bytes = dict[int, Term](), 0
        for number in sorted(terms, key=lambda n: (any(lacking[i][b] for i, b in _blocks_of(terms[n])), n)):
            some[number], size_bytes = terms[number], size_bytes + sizes[number]
            if size_bytes >= least_bytes:
                self._add_wave(some, size_bytes)
                some, size_bytes = {}, 0
        if some:
            self._add_wave(some, size_bytes)

    def _add_wave(self, terms: dict[int, Term], size_bytes: int) -> None:
        needed = {block for term in terms.values() for block in _blocks_of(term)}
        wave = TermWave(
            terms, [], [], sum(_cost_s(self._headers, term) for term in terms.values()), size_bytes
        )
        for position, catalogue in enumerate(self._catalogues):
            targets, start = {}, 0
            for own in sorted(own for at, own in needed - self._last_waves.keys() if at == position):
                rows, columns = _shape(catalogue.pattern, own)
                targets[own], start = Located(start, columns, rows, columns), start + rows * columns
            wanted = {own: range(target.rows) for own, target in targets.items()}
            wave.targets.append(targets)
            wave.excerpts.extend(catalogue.excerpts(wanted, targets, len(self.excerpts) + len(wave.excerpts)))
        self._last_waves |= dict.fromkeys(needed, wave)
        self.excerpts += wave.excerpts
        self.waves.append(wave)

    def take_blocks(self, number: int, blocks: Sequence[Array]) -> None:
        self._come[number] = blocks

    @property
    def is_ready(self) -> bool:
        return all(excerpt.number in self._come for excerpt in self.waves[0].excerpts)

    def held_bytes(self, node: str) -> int:
        come = (each for each in self.excerpts if each.number in self._come and each.holder != node)
        return sum(each.size_bytes for each in come) + sum(each.nbytes for each in self._blocks.values())

    def read_wave(self, threads: int) -> None:
        """After a MemoryError, it may be tried again."""
        wave, blocks = self.waves[0], dict(self._blocks)
        for position, ((site, spread), targets) in enumerate(zip(self._headers, wave.targets, strict=True)):
            entries = np.empty(
                sum(own.rows * own.columns for own in targets.values()), site.tensor.data.dtype
            )
            given = [(own, self._come[own.number]) for own in wave.excerpts if own.bundle.site == site.index]
            place(entries, spread.row_factors, given, threads)
            for own, (start, _, rows, columns) in targets.items():
                blocks[position, own] = entries[start : start + rows * columns].reshape(rows, columns)
        views = [view for each in wave.terms.items() for view in self._views_of(*each, blocks)]
        found = rows_of(views, len(views) * (len(self._headers) == 1), Wanted.BLOCK_WEIGHTS, threads)
        self.rows += found.of_blocks + found.of_pairs
        self._blocks = {key: block for key, block in blocks.items() if self._last_waves[key] is not wave}
        for excerpt in self.waves.popleft().excerpts:
            del self._come[excerpt.number]

    def _views_of(self, number: int, term: Term, blocks: _Blocks) -> list[SiteView]:
        """They have no sectors but the term's, and its number for an index."""
        views = []
        for position, places in enumerate(term):
            whole, (_, _, _, schmidt, record, axis) = (
                self._catalogues[position].pattern,
                self._views[position],
            )
            lefts, rights = (sorted({own[side] for own in places}) for side in (0, 2))
            pattern = Pattern(
                tuple(whole.left_sizes[sector] for sector in lefts),
                tuple(whole.right_sizes[sector] for sector in rights),
                tuple((lefts.index(left), qubit, rights.index(right)) for left, qubit, right in places),
            )
            rows = [[blocks[position, own] for own in row] for _, row in groupby(places, lambda own: own[0])]
            matrices = [np.concatenate(row, axis=1) if row[1:] else row[0] for row in rows]
            entries = np.concatenate(matrices, axis=None) if matrices[1:] else matrices[0].ravel()
            first = sum(whole.left_sizes[: lefts[0]])  # Only the first site's Schmidt values are read.
            own_schmidt = schmidt[8 * first : 8 * (first + sum(pattern.left_sizes))]
            views.append((number, pattern.table(), entries, own_schmidt, record, axis))
        return views


def _blocks_of(term: Term) -> list[tuple[int, Place]]:
    return [(position, own) for position, places in enumerate(term) for own in places]


def _shape(pattern: Pattern, block: Place) -> tuple[int, int]:
    return pattern.left_sizes[block[0]], pattern.right_sizes[block[2]]


def _size_bytes(headers: Sequence[SiteHeader], term: Term) -> int:
    size_bytes = 0
    for header, places in zip(headers, term, strict=True):
        shapes = (_shape(header.site.tensor.pattern, own) for own in places)
        size_bytes += header.site.tensor.data.itemsize * sum(rows * columns for rows, columns in shapes)
    return size_bytes


def _cost_s(headers: Sequence[SiteHeader], term: Term) -> float:
    height = headers[0].site.tensor.pattern.left_sizes[term[0][0][0]]
    shapes = (_shape(headers[1].site.tensor.pattern, own) for places in term[1:] for own in places)
    product_s = height * sum(rows * columns for rows, columns in shapes) / TERMS_PER_S
    return product_s + PASS_S_PER_BYTE * _size_bytes(headers, term)
