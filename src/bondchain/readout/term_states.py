"""A sum of Pauli strings as a matrix product operator, which takes no more room than the strings do.

Its *state* on a bond says how far a term has got: it has not begun, it is done, or it is open. An open term
is known by the letters that it has had, or by those that it still lacks, whichever more terms have in common.
So one spin that is coupled to all others needs one open state on either side.

A state that no letter meets on a site is carried over it. That is not written down, but only where it ends.
"""

from collections import Counter, defaultdict
from itertools import accumulate
from typing import NamedTuple

from bondchain.readout.request import PauliString, PauliSum

UNBEGUN, DONE = 0, 1
SHARING_FACTOR = 4  # An ending must be so much commoner than a beginning, or a bond would get states of both.


class TermMove(NamedTuple):
    state: int  # Beyond the site.
    letter: str
    weight: float = 1.0


class TermStates:
    def __init__(self, terms: PauliSum, site_count: int) -> None:
        """Each term has at least one letter, and its sites ascend."""
        self._moves = defaultdict[tuple[int, int], dict[tuple[int, str], float]](dict)  # By site and state.
        self._spans = [
            [-1, site_count],
            [-1, site_count],
        ]  # By state: the first site it leaves, the last it meets.
        self._numbers = dict[tuple[bool, PauliString], int]()
        firsts, lasts = (Counter(string[end] for _, string in terms) for end in (0, -1))
        for weight, string in terms:
            self._add(weight, string, lasts[string[-1]] > SHARING_FACTOR * firsts[string[0]])
        self._numbers.clear()
        changes = [0] * site_count
        for first, last in self._spans[2:]:
            changes[first] += 1
            changes[last] -= 1
        self.most_count = 2 + max(accumulate(changes))  # On any bond.

    def moves(self, site: int, state: int) -> list[TermMove]:
        own = self._moves.get((site, state), {})
        carried = [TermMove(state, "I")] * (site < self._spans[state][1])
        return carried + [TermMove(*where, weight) for where, weight in own.items()]

    def _add(self, weight: float, string: PauliString, goes_by_ending: bool) -> None:
        """The weight goes on the one move that the term shares with no other: its first, or its last."""
        state, own_place = UNBEGUN, 0 if goes_by_ending else len(string) - 1
        for place, (site, letter) in enumerate(string):
            before, state = state, DONE
            if place + 1 < len(string):
                known_by = string[place + 1 :] if goes_by_ending else string[: place + 1]
                state = self._open((goes_by_ending, known_by), site, string[place + 1][0])
            moves = self._moves[site, before]
            moves[state, letter] = moves.get((state, letter), 0.0) + weight if place == own_place else 1.0

    def _open(self, key: tuple[bool, PauliString], first: int, last: int) -> int:
        if (state := self._numbers.setdefault(key, len(self._spans))) == len(self._spans):
            self._spans.append([first, last])
        span = self._spans[state]
        span[:] = min(span[0], first), max(span[1], last)
        return state
