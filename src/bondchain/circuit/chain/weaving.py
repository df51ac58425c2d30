"""Route whole passes (passes.py) at once, each along a tour of a timetable (timetable.py).

There are at most two homes. A pass goes from one to the other, and the next pass comes back. If that has the
same gates in the opposite order, as it has when they all commute, it takes the same tour backwards. So a
circuit of any length needs only a few tours, and has one of two orders at each barrier.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from bondchain.circuit.chain.ordering import Graph
from bondchain.circuit.chain.passes import GatePass, backwards, in_passes, levels
from bondchain.circuit.chain.strain import burden
from bondchain.circuit.chain.timetable import Timetable, Tour, annealed
from bondchain.circuit.chain.turns import Turns
from bondchain.circuit.operations import NONE, Operations
from bondchain.mps.tensor import Array

# A search may try so many moves, each of which takes about 0.1 µs. A better route saves that time even at a
# bond of 16. The first sites and gates get more, so that a short circuit with large bonds is routed well.
MOVES_PER_GATE, MOST_MOVES = 50, 3 * 10**7
FIRST_SITES, MOVES_PER_FIRST_SITE = 128, 8_000
FIRST_GATES, MOVES_PER_FIRST_GATE = 8_000, 250
FULL_EFFORT_SITES = 56  # A shorter chain has an easier search, and gets less in proportion.
TRIES = 6  # They are shared among so many anneals. The first two show whether the others are worth making.
GATES_PER_TRY = 70  # A small circuit gets one of those others for each so many gates.
MOST_RETRIED_SITES = 256  # On a longer chain luck evens out, so there are no others.
LEAST_SWEEPS, MOST_SWEEPS = 30, 4_000  # An anneal finds nothing with fewer, and little more with more.
CORES = 16  # Timetables are compared by the time that so many would take, times their strain for each gate.


class Pins(NamedTuple):
    """What a route may not choose."""

    start: bool  # Qubit i starts on site i.
    readings: bool  # At each barrier and at the end, the qubits are where they started.


class _Trip(NamedTuple):
    """How one pass is routed."""

    tour: int
    is_backwards: bool
    end: int  # A home.


@dataclass(frozen=True)
class _WeavingProblem:
    """All that a search depends on. The points of a sweep have the same, and so share one search."""

    site_count: int
    is_start_fixed: bool
    outline: object  # The tours, in a form that can be hashed.
    tours: list[Tour] = field(compare=False)


class _Anneal(NamedTuple):
    cost: float
    timetable: Timetable
    start: Array


class Weaver:
    """The circuit must be fused, and have a gate on two qubits.

    `bias_of` says by what factor counts of gates understate the loads of an order, beside the given one's.
    """

    def __init__(
        self, operations: Operations, site_count: int, pins: Pins, bias_of: Callable[[Array], float]
    ) -> None:
        rows, self._matrices = operations.rows, operations.matrices
        is_pair, is_barrier = rows[:, 1] != NONE, rows[:, 0] == NONE
        barriers = np.cumsum(is_barrier)
        self._turns = Turns(rows[is_pair], operations.matrices, barriers[is_pair])
        pairs = rows[is_pair, :2].astype(np.int64)
        self._passes = in_passes(pairs, self._turns.numbers, barriers[is_pair])
        # For each stretch between barriers: the gates of qubits that have no partner there, and its barrier.
        self._others = np.split(rows[~is_pair], np.flatnonzero(is_barrier[~is_pair]) + 1)
        itineraries = (_itinerary(self._passes, pins, home_count) for home_count in (2, 1))
        tours, self._trips = min(itineraries, key=lambda each: len(each[0]))
        outline = tuple((tour.pattern.tobytes(), tour.homes, tour.uses) for tour in tours)
        self._problem = _WeavingProblem(site_count, pins.start, outline, tours)
        # It is rounded, so that the points of a sweep still share a few searches.
        self._folded_bias = 1.0 if pins.start else max(1.0, round(bias_of(_folded(self._problem)), 1))

    def timetable(self, gate_count: int, is_first_look: bool) -> Timetable | None:
        """The best that is found with the effort that so many gates are worth. None if that is too little."""
        problem = self._problem
        moves = MOVES_PER_GATE * gate_count + MOVES_PER_FIRST_GATE * min(gate_count, FIRST_GATES)
        moves += MOVES_PER_FIRST_SITE * min(problem.site_count, FIRST_SITES)
        moves = min(moves, moves * problem.site_count // FULL_EFFORT_SITES, MOST_MOVES)
        sweep_count = moves // (TRIES * problem.site_count * sum(tour.stop_count for tour in problem.tours))
        if sweep_count < LEAST_SWEEPS:
            return None
        further = min(sum(len(each.gates) for each in self._passes) // GATES_PER_TRY, TRIES - 2)
        if is_first_look or problem.site_count > MOST_RETRIED_SITES:
            further = 0
        return _best(problem, min(sweep_count, MOST_SWEEPS), further, self._folded_bias).timetable

    def operations(self, rows: Array) -> Operations:
        """Give the gates among these rows their matrices. A swap still has NONE for its number."""
        is_gate = (rows[:, 1] != NONE) & (rows[:, 2] != NONE)
        numbers, matrices = self._turns.reordered(rows[is_gate, 2])
        rows[is_gate, 2] = len(self._matrices) + numbers
        return Operations(rows, np.concatenate([self._matrices, matrices]))

    def rows(self, timetable: Timetable, gate_count: float = math.inf) -> tuple[Array, list[int]]:
        """The route, which starts in home 0; and the home at each barrier and at the end.

        In place of the number of a matrix, a gate on two qubits has its place among those in the circuit.
        The route stops at the end of a pass once it has so many gates.
        """
        parts, homes_read, home, done = [], [], 0, 0
        sites = [np.append(np.argsort(order), NONE) for order in timetable.homes]  # NONE stays NONE.
        for barriers, others in enumerate(self._others):
            while done < len(self._passes) and self._passes[done].barriers == barriers:
                tour, is_backwards, home = self._trips[done]
                route = timetable.routes[tour][:: -1 if is_backwards else 1].copy()
                route[:, 2] = np.append(self._passes[done].gates, NONE)[route[:, 2]]
                parts.append(route)
                gate_count -= len(self._passes[done].gates)
                done = done + 1 if gate_count > 0 else len(self._passes)
            parts.append(np.column_stack([sites[home][others[:, 0]], others[:, 1:]]).astype(np.int32))
            homes_read.append(home)
        return np.concatenate(parts), homes_read


@lru_cache(maxsize=16)
def _graph(problem: _WeavingProblem) -> Graph:
    tours, size = problem.tours, problem.site_count
    pairs = np.vstack([tour.pattern[:, :2] for tour in tours])
    keys, which = np.unique(pairs[:, 0] * size + pairs[:, 1], return_inverse=True)
    uses = np.concatenate([np.full(len(tour.pattern), tour.uses) for tour in tours])
    return Graph(keys, np.bincount(which, uses).astype(np.int64), size)


@lru_cache(maxsize=16)
def _folded(problem: _WeavingProblem) -> Array:
    """An anneal cannot fold a ring or a torus, but an order that was grown breadth first is folded."""
    return _graph(problem).breadth_first()


@lru_cache(maxsize=16)
def _best(problem: _WeavingProblem, sweep_count: int, further_tries: int, folded_bias: float) -> _Anneal:
    tours, size, graph = problem.tours, problem.site_count, _graph(problem)

    def tried(start: Array, seed: int) -> _Anneal:
        timetable = annealed(tours, graph, start, problem.is_start_fixed, sweep_count, seed)
        gate_count = depth = strain = 0.0
        for tour, route in zip(tours, timetable.routes, strict=True):
            found = burden(np.concatenate([route, route[::-1]]), size)  # On the way back, all edges count.
            gate_count += tour.uses * found.gate_count
            depth += tour.uses * found.depth
            strain += tour.uses * found.strain
        return _Anneal(strain / gate_count * (gate_count + CORES * depth), timetable, start)

    if not further_tries:
        given = tried(np.arange(size), 0)
        if problem.is_start_fixed:
            return given
        folded = tried(_folded(problem), 0)
        strain_factor = folded_bias * folded_bias * folded_bias  # Strain adds up the cubes of loads.
        return folded if strain_factor * folded.cost < given.cost else given
    first = _best(problem, sweep_count, 0, folded_bias)
    tries = [first, *(tried(first.start, seed) for seed in range(1, further_tries + 1))]
    return min(tries, key=lambda each: each.cost)


def _itinerary(passes: list[GatePass], pins: Pins, home_count: int) -> tuple[list[Tour], list[_Trip]]:
    known: dict[tuple[bytes, int, int], _Trip] = {}
    tours: list[Tour] = []
    trips, start = [], 0
    for each, following in zip(passes, [*passes[1:], None], strict=True):
        is_read = following is None or following.barriers > each.barriers
        end = 0 if is_read and pins.readings else (start + 1) % home_count
        if (key := (each.pattern.tobytes(), start, end)) not in known:
            known[backwards(each.pattern).tobytes(), end, start] = _Trip(len(tours), True, start)
            known[key] = _Trip(len(tours), False, end)
            tours.append(Tour(each.pattern, levels(each), (start, end), 0))
        trips.append(known[key])
        start = end
    uses = Counter(trip.tour for trip in trips)
    return [tour._replace(uses=uses[number]) for number, tour in enumerate(tours)], trips
