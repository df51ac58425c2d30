"""The *sector* of a start: the bit strings to which the Hamiltonian's flips lead from it.

Cooling magnifies whatever rounding and truncation put into a lower sector. Parities and the counts of plain
hops are safe, as they show in each gate, whose blocks then keep them exactly. Any other constraint is
*fragile*. Its local part is kept by gates that take out the forbidden patterns, and the rest is checked: bit
strings are drawn from the cooled state, and a way from the start is sought for each.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import combinations, islice
from typing import NamedTuple

import numpy as np

from bondchain.circuit.models.flips import Linking, by_flips, flipped_by
from bondchain.circuit.models.model import BitPattern
from bondchain.errors import BadInput
from bondchain.frontend.state import State
from bondchain.readout.request import PauliString, PauliSum
from bondchain.reference.export import as_arrays

MOST_TRIED = 2_000_000  # Flips, in one search. That takes half a second.
WINDOW = 8  # So many neighbouring flips are tried in all their combinations.
MOST_TRIPLES_PER_QUBIT = 50
START_DRAWS, DRAWN_BITS = 32, 512  # Strings from a start state, and bits from a cooled one.


class _Flip(NamedTuple):
    """A bit string is a number, with qubit 0 as its lowest bit."""

    flipped: int
    seen: int  # The qubits on which it depends,
    linked: frozenset[int]  # and their values at which it takes place.

    @classmethod
    def of(cls, qubits: Iterable[int], links: Linking) -> "_Flip":
        values = np.flatnonzero(links.table).tolist()
        spread = (
            _mask(qubit for at, qubit in enumerate(links.qubits) if value >> at & 1) for value in values
        )
        return cls(_mask(qubits), _mask(links.qubits), frozenset(spread))

    def within(self, window: int) -> "_Flip":
        """It takes place wherever it might."""
        return _Flip(
            self.flipped & window, self.seen & window, frozenset(each & window for each in self.linked)
        )


class Sector:
    def __init__(self, terms: PauliSum, start: str | State) -> None:
        self._start, sums, anywhere = start, by_flips(terms), Linking((), np.ones(1, bool))
        self._links = {flipped: Linking.of(own) or anywhere for flipped, own in sorted(sums.items())}
        self._tied = {flipped: links for flipped, links in self._links.items() if not links.table.all()}
        hops = {flipped for flipped, links in self._tied.items() if _is_plain_hop(flipped, links)}
        wide = (string for _, string in terms if len(string) > 2 and flipped_by(string) not in hops)
        constrained = (
            max(sums[each], key=lambda term: len(term[1]))[1] for each in self._tied if each not in hops
        )
        # The term that makes it fragile, if any does.
        self.obstacle: PauliString = next(constrained, ()) or (next(wide, ()) if hops else ())

    @property
    def is_constrained(self) -> bool:
        """Not every flip can take place everywhere. So something may have to travel along the chain."""
        return bool(self._tied)

    @property
    def is_one_string(self) -> bool:
        if not isinstance(bits := self._start, str):
            return False
        ones = {qubit for qubit, bit in enumerate(bits) if bit == "1"}
        values = ((own, [qubit in ones for qubit in own.qubits]) for own in self._links.values())
        return not any(own.table[_mask(at for at, bit in enumerate(bits) if bit)] for own, bits in values)

    @cached_property
    def forbidden(self) -> tuple[BitPattern, ...]:
        """Patterns on qubits of the tied flips that no string of the sector has."""
        if not self.obstacle:
            return ()
        near, flips_of = defaultdict[int, set[int]](set), defaultdict[int, list[_Flip]](list)
        for (flipped, links), flip in zip(self._links.items(), self._flips, strict=True):
            for qubit in flipped:
                flips_of[qubit].append(flip)
            for qubit in (own := {*flipped, *links.qubits} if flipped in self._tied else set()):
                near[qubit] |= own - {qubit}
        windows: list[tuple[int, ...]] = sorted((a, b) for a in near for b in near[a] if a < b)
        if any(
            len(flipped) != 2 for flipped in self._tied
        ):  # The gates of a triple would spoil a count's blocks.
            around = ((a, islice(combinations(sorted(near[a]), 2), MOST_TRIPLES_PER_QUBIT)) for a in near)
            windows += sorted({tuple(sorted((a, *pair))) for a, pairs in around for pair in pairs})
        found = dict[BitPattern, None]()
        for window in windows:
            flips = [flip.within(_mask(window)) for qubit in window for flip in flips_of[qubit]]
            reached, _ = _reached({start & _mask(window) for start in self._starts}, flips)
            removed = set[int]()
            for pattern, strings in _patterns_in(window):
                if strings.isdisjoint(reached) and not strings <= removed:
                    found[pattern], removed = None, removed | strings
        return tuple(found)

    def holds(self, state: State) -> bool | None:
        """None if the search for a way has given up."""
        try:
            if not (self.obstacle or self._has_hidden_sector):
                return True
            drawn = _drawn(state, 2 + DRAWN_BITS // state.qubit_count)
        except (BadInput, MemoryError):  # The state does not fit on this host.
            return None
        for end in set(map(self._lowest_near, drawn)):
            if end not in self._lowest_starts:
                (of_starts, is_all), (of_end, is_whole) = self._around_starts, _reached({end}, self._flips)
                if of_starts.isdisjoint(of_end):
                    return False if is_all or is_whole else None
        return True

    @cached_property
    def _has_hidden_sector(self) -> bool:
        """A start state may lie in one sector, and yet have no blocks that would keep it there."""
        if isinstance(self._start, str) or self._start.survey.outline.has_counts:
            return False
        all_flip_alone = all((qubit,) in self._links for flipped in self._links for qubit in flipped)
        return not all_flip_alone and len(self._lowest_starts) == 1

    @cached_property
    def _flips(self) -> list[_Flip]:
        return [_Flip.of(*each) for each in self._links.items()]

    @cached_property
    def _starts(self) -> set[int]:
        start = self._start
        return {int(start[::-1] or "0", 2)} if isinstance(start, str) else _drawn(start, START_DRAWS)

    @cached_property
    def _lowest_starts(self) -> set[int]:
        return set(map(self._lowest_near, self._starts))

    @cached_property
    def _around_starts(self) -> tuple[set[int], bool]:
        return _reached(self._lowest_starts, self._flips)

    def _lowest_near(self, string: int) -> int:
        """Flips lower its number for as long as they can. Most strings of one sector end at the same."""
        firsts, before = range(0, len(self._flips), WINDOW // 2), None
        while string != before:
            before = string
            for first in reversed(firsts):
                string = min(_reached({string}, self._flips[first : first + WINDOW])[0])
        return string


def _patterns_in(window: tuple[int, ...]) -> Iterator[tuple[BitPattern, set[int]]]:
    """Each with the strings that have it. Those that need fewer gates come first."""
    strings = [_mask(ones) for count in range(len(window) + 1) for ones in combinations(window, count)]
    for adds in [(False, False), (True, False), (False, True), (True, True)][: 1 if len(window) == 2 else 4]:
        for a, b in combinations(window, 2):
            third = next((qubit for qubit in window if qubit not in (a, b)), None)
            added = third if adds[0] else None, third if adds[1] else None
            by_bits = defaultdict[tuple[bool, bool], set[int]](set)
            for string in strings:
                of_third = third is not None and bool(string >> third & 1)
                of_a, of_b = (
                    bool(string >> at & 1) ^ (of_third and own) for at, own in zip((a, b), adds, strict=True)
                )
                by_bits[of_a, of_b].add(string)
            yield from ((BitPattern((a, b), bits, added), own) for bits, own in by_bits.items())


def _is_plain_hop(flipped: tuple[int, ...], links: Linking) -> bool:
    """Or the making of a pair, times any one string."""
    return len(links.qubits) == 2 and set(links.qubits) <= set(flipped)


def _mask(qubits: Iterable[int]) -> int:
    return sum(1 << qubit for qubit in qubits)


def _reached(starts: set[int], flips: Sequence[_Flip]) -> tuple[set[int], bool]:
    """The nearest strings, and whether they are all."""
    found, pending = set(starts), sorted(starts)
    for string in islice(pending, MOST_TRIED // max(1, len(flips))):
        for flipped, seen, linked in flips:
            if string & seen in linked and (other := string ^ flipped) not in found:
                found.add(other)
                pending.append(other)
    return found, len(pending) * len(flips) <= MOST_TRIED


def _drawn(state: State, count: int) -> set[int]:
    """Shots, the same at every call."""
    strings, left, rng = [0] * count, np.ones((count, 1)), np.random.default_rng(0)
    for qubit, tensor in zip(state.order or range(state.qubit_count), as_arrays(state.sites), strict=False):
        both = np.tensordot(left, tensor, 1)
        weights = (abs(both) ** 2).sum(axis=2)
        bits = (rng.random(count) * weights.sum(axis=1) < weights[:, 1]).astype(int)
        left = both[range(count), bits] / np.sqrt(weights[range(count), bits])[:, None]
        strings = [string | bit << qubit for string, bit in zip(strings, bits.tolist(), strict=True)]
    return set(strings)
