"""Bring the qubits of distant gates together with swaps. No matrix is looked at.

One qubit of a distant gate travels to the other. *Tethered*, it goes on from there to its next partner, but
returns as soon as it is in another gate's way; so the chain keeps its order, which was chosen for its small
bonds. *Untethered*, qubits stay where they arrive. That can save most swaps, or scramble the order and
cost much accuracy.

A round of commuting gates (commuting.py) on most pairs goes through a *swap network*: layers of swaps on the
even and the odd bonds in turn. Any two qubits meet once, and their gate is fused into that swap.

Qubit i starts on site i, its *home*, and is there again at each barrier.
"""

from array import array
from collections import Counter, defaultdict
from itertools import cycle

import numpy as np

from bondchain.circuit import library, refusals
from bondchain.circuit.operations import NONE, Operations
from bondchain.mps.tensor import Array

# An untethered qubit looks at so many of its next partners, in so many gates.
PARTNERS_AHEAD, GATES_AHEAD = 5, 24
LEAST_NETWORK_GATES = 6


def route(operations: Operations, qubit_count: int) -> tuple[Operations, int]:
    """The same rows in the same order, with swaps, and the number of those. All qubits end at home.

    They are untethered only if that halves the swaps.
    """
    rows = operations.rows
    if not is_distant(rows).any():
        return operations, 0
    best = Router(qubit_count).run(rows, ends_at_home=True)
    untethered = UntetheredRouter(qubit_count, max_swaps=best.swap_count // 2)
    if untethered.run(rows, ends_at_home=True).is_within_limit:
        best = untethered
    return best.operations(operations.matrices), best.swap_count


def with_swaps(routed: Operations) -> Operations:
    """The rows that have NONE for the number of their matrix get the swap, which becomes the last matrix."""
    rows = routed.rows
    refusals.check_gate_count(len(rows))
    rows[rows[:, 2] == NONE, 2] = len(routed.matrices)
    return Operations(rows, np.concatenate([routed.matrices, [library.SWAP]]))


def is_distant(rows: Array) -> Array:
    return np.asarray((abs(rows[:, 1] - rows[:, 0]) > 1) & (rows[:, 1] != NONE))


def dense_rounds(rows: Array, rounds: Array) -> list[slice]:
    """The rounds of a sorted circuit that a swap network does with fewer swaps than tethered trips would."""
    found = []
    _, starts, lengths = np.unique(rounds, return_index=True, return_counts=True)
    is_large = (lengths >= LEAST_NETWORK_GATES) & (rows[starts, 1] != NONE)
    for start, stop in zip(starts[is_large].tolist(), (starts + lengths)[is_large].tolist(), strict=True):
        lefts, rights = np.sort(rows[start:stop, :2], axis=1).T
        is_farthest = np.append(lefts[1:] != lefts[:-1], True)  # Each qubit makes one trip, to its farthest.
        width = int(rights.max() - lefts.min()) + 1
        if 2 * np.sum((rights - lefts - 1)[is_farthest]) > width * (width - 1) // 2:
            found.append(slice(start, stop))
    return found


class Router:
    """Routes with a tether, and knows which qubit is on which site. It gives up after `max_swaps`."""

    def __init__(self, qubit_count: int, max_swaps: float = refusals.MAX_GATES) -> None:
        self.swap_count, self.qubit_at = 0, list(range(qubit_count))
        self._site_of = [*range(qubit_count), NONE]  # So that NONE stays NONE.
        self._max_swaps = max_swaps
        self._away, self._tether = NONE, 0  # The one tethered qubit that is on a trip, and where that began.
        self._partner = NONE  # In its last gate.
        self._rows = array("i")
        self._swap_rows = np.array([(bond, bond + 1, NONE) for bond in range(qubit_count - 1)], np.int32)

    @property
    def is_within_limit(self) -> bool:
        return self.swap_count <= self._max_swaps

    @property
    def rows(self) -> Array:
        """A swap has NONE for the number of its matrix."""
        return np.frombuffer(self._rows, np.int32).reshape(-1, 3)

    def operations(self, matrices: Array) -> Operations:
        """The routed circuit, from the matrices that the rows referred to."""
        refusals.check_gate_count(self.swap_count)
        return with_swaps(Operations(self.rows, matrices))

    def run(self, rows: Array, ends_at_home: bool, networks: list[slice] | None = None) -> "Router":
        """`networks` says which parts of the rows go through a swap network."""
        done = 0
        for network in networks or ():
            self._travel(rows[done : network.start])
            self._swap_network(rows[network])
            done = network.stop
        self._travel(rows[done:])
        if ends_at_home:
            self._all_home()
        return self

    def _travel(self, rows: Array) -> None:
        site_of = self._site_of
        for first, second, number, mover in zip(*(c.data for c in (*rows.T, _movers(rows))), strict=True):
            if first == NONE:  # A barrier.
                self._all_home()
            elif second != NONE:
                if self._away in (first, second):
                    mover = self._away
                elif self._away != NONE and self._is_in_the_way(site_of[first], site_of[second]):
                    self._end_trip()
                start, goal = site_of[mover], site_of[first + second - mover]
                if abs(goal - start) > 1:
                    if self._away == NONE:
                        mover = self._away = self._traveller(mover, first + second - mover)
                        start, goal = site_of[mover], site_of[first + second - mover]
                        self._tether = start
                    self._move(mover, goal - 1 if start < goal else goal + 1)
                    if self.swap_count > self._max_swaps:
                        return
                self._partner = first + second - mover
            self._rows.extend((site_of[first], site_of[second], number))

    def _traveller(self, suggested: int, other: int) -> int:
        """Which of a gate's two qubits sets out on a trip."""
        return suggested

    def _is_in_the_way(self, site: int, other_site: int) -> bool:
        """Does a gate on these sites need a trip of its own, or touch the span of the present one?"""
        low, high = sorted((self._tether, self._site_of[self._away]))
        return abs(site - other_site) > 1 or low <= site <= high or low <= other_site <= high

    def _end_trip(self) -> None:
        if self._away != NONE:
            self._move(self._away, self._tether)
            self._away = NONE

    def _swap_network(self, rows: Array) -> None:
        self._end_trip()
        waiting: dict[frozenset[int], list[list[int]]] = defaultdict(list)
        for row in rows.tolist():
            waiting[frozenset(row[:2])].append(row)
        partners_left = Counter(qubit for pair in waiting for qubit in pair)
        sites = [self._site_of[qubit] for qubit in partners_left]
        for first_bond in cycle((min(sites), min(sites) + 1)):
            if not (waiting and self.is_within_limit):
                return
            for bond in range(first_bond, max(sites), 2):
                left, right = pair = self.qubit_at[bond : bond + 2]
                if gates := waiting.pop(frozenset(pair), None):
                    partners_left.subtract(pair)
                    for first, second, number in gates:
                        self._rows.extend((self._site_of[first], self._site_of[second], number))
                if partners_left[left] or partners_left[right]:  # Two that are done need not pass each other.
                    self._move(left, bond + 1)

    def _move(self, qubit: int, goal: int) -> None:
        start = self._site_of[qubit]
        low, high = min(start, goal), max(start, goal)
        passed = self.qubit_at[low : high + 1]
        passed.insert(goal - low, passed.pop(start - low))
        self.qubit_at[low : high + 1] = passed
        for site, moved in enumerate(passed, low):
            self._site_of[moved] = site
        swaps = self._swap_rows[low:high]
        self._rows.frombytes((swaps if start < goal else swaps[::-1]).tobytes())
        self.swap_count += high - low

    def _all_home(self) -> None:
        """An insertion sort, which undoes each inversion with one swap."""
        self._away = NONE
        for qubit in range(len(self.qubit_at)):
            if self._site_of[qubit] != qubit and self.is_within_limit:
                self._move(qubit, qubit)


class UntetheredRouter(Router):
    """Two qubits meet at the site of one or the other: whichever is nearer to the next partners of both."""

    def _travel(self, rows: Array) -> None:
        site_of = self._site_of
        partners: list[list[int]] = [[] for _ in self.qubit_at]  # Of each qubit, with the next one last.
        for first, second in rows[rows[:, 1] != NONE, :2][::-1].tolist():
            partners[first].append(second)
            partners[second].append(first)

        def next_sites(qubit: int, other: int) -> list[int]:
            ahead = list(dict.fromkeys(partners[qubit][:-GATES_AHEAD:-1]))[:PARTNERS_AHEAD]
            return [site_of[partner] for partner in ahead if partner != other]

        for first, second, number in zip(*(column.data for column in rows.T), strict=True):
            if first == NONE:  # A barrier.
                self._all_home()
            elif second != NONE:
                del partners[first][-1], partners[second][-1]
                start, goal = site_of[first], site_of[second]
                if abs(goal - start) > 1:
                    sites = next_sites(first, second) + next_sites(second, first)
                    if sum(abs(site - goal) - abs(site - start) for site in sites) > 0:
                        start, goal = goal, start
                    self._move(self.qubit_at[start], goal - 1 if start < goal else goal + 1)
                    if self.swap_count > self._max_swaps:
                        return
            self._rows.extend((site_of[first], site_of[second], number))


def _movers(rows: Array) -> Array:
    """The qubit that travels: a gate's first, unless its second is in the next distant gate (a fan-out)."""
    distant = is_distant(rows)
    pairs, movers = rows[distant, :2], rows[:, 0].copy()
    second_goes_on = (pairs[:, 1:] == np.roll(pairs, -1, axis=0)).any(axis=1)
    movers[distant] = np.where(second_goes_on, pairs[:, 1], pairs[:, 0])
    return movers
