"""Search for the swaps that bring all the pairs of a pass (passes.py) together, many at a time.

A *tour* takes the chain from one order, a *home*, through a few others to the next home. Those orders are its
*stops*. From each stop to the next, layers of swaps on the even and the odd bonds sort the qubits. Each gate
has a *time*: at a stop where its qubits are neighbours, or on a way on which they cross. Then it is fused
into their swap, and costs nothing. On a grid with the rows a, b and c, this is a tour:

    a1 b1 a2 b2 a3 b3 c1 c2 c3    ->    a1 a2 a3 b1 b2 b3 c1 c2 c3    ->    a1 a2 a3 b1 c1 b2 c2 b3 c3

A *timetable* has the stops and times of all the tours of a circuit. It is annealed (_annealing.c) to lower

    the swaps + the gates that are not fused + a price for the loads (ordering.py) at all stops
              + a price for each site of a *gap*, which is what lies between a gate's qubits at its time
              + a price for the square of each gap and of each *stride*, which is how far a qubit goes from
                one stop to the next. One long trip takes more layers than many short ones side by side.

Gaps are cheap at first, so that only swaps which serve several gates at once pay. In the end they cost what
it takes to close them: a trip there and back. So any timetable gives a right route, if not a short one.
"""

from collections.abc import Sequence
from ctypes import Structure, byref, c_int64, c_void_p
from typing import NamedTuple

import numpy as np

from bondchain.circuit.chain.annealing import lists, native
from bondchain.circuit.chain.ordering import Graph
from bondchain.circuit.operations import NONE
from bondchain.mps.tensor import Array

SPARE_STOPS = 3  # A tour has so many more stops than its pass has levels,
MOST_STOPS = 48  # up to this many.
LOAD_PRICE = 0.35  # Raising the cost of all orders by 1% is as bad as so many percent more gates.
# The share of the search that is done; and then, in swaps, the heat, the price of a gap and that of a stride.
SCHEDULE = (
    (0.0, 1.4, 1.0, 0.06),
    (0.3, 0.8, 0.8, 0.03),
    (0.75, 0.24, 3.0, 0.03),
    (0.97, 0.07, 2.0, 0.03),
    (1.0, 0.0, 2.0, 0.03),
)


class Tour(NamedTuple):
    pattern: Array
    levels: Array
    homes: tuple[int, int]  # The numbers of those at which it begins and ends.
    uses: int  # How many passes take it, forwards or backwards.

    @property
    def stop_count(self) -> int:
        is_round_trip = self.homes[0] == self.homes[1]
        return min(int(self.levels.max()) + 1 + SPARE_STOPS + is_round_trip, MOST_STOPS)


class Timetable(NamedTuple):
    homes: Array  # [home, site]: a qubit.
    routes: list[Array]  # For each tour, rows of two sites and a gate of its pattern, or NONE for a swap.


class _Arrays(Structure):
    _fields_ = ("counts", c_int64 * 4), ("arrays", c_void_p * 13)


def annealed(
    tours: Sequence[Tour], graph: Graph, start: Array, is_fixed: bool, sweep_count: int, seed: int
) -> Timetable:
    """All stops begin in the order `start`. If `is_fixed`, home 0 stays so."""
    size, home_count = len(start), 1 + max(max(tour.homes) for tour in tours)
    counts, uses = np.array([(tour.stop_count, tour.uses) for tour in tours]).T
    lasts = np.cumsum(counts) - 1
    firsts, tour_at = lasts - counts + 1, np.repeat(np.arange(len(tours)), counts)
    order_at = home_count + np.arange(len(tour_at)) - 2 * tour_at - 1
    order_at[firsts], order_at[lasts] = np.array([tour.homes for tour in tours]).T
    order_count = int(order_at.max()) + 1
    orders, sites, loads = (
        np.tile(each, (order_count, 1)) for each in (start, np.argsort(start), graph.loads(start))
    )
    gates = np.vstack([_first_times(tour, number, firsts[number]) for number, tour in enumerate(tours)])

    # Woven, a gate takes about half as many swaps as its qubits are apart.
    expected = np.bincount(gates[:, 4], 1 + abs(sites[0, gates[:, 0]] - sites[0, gates[:, 1]])) / 2
    price = LOAD_PRICE / graph.cost(np.arange(size))  # The qubits are numbered in their cheapest order.
    load_prices = np.bincount(order_at, (price * expected * uses / counts)[tour_at])
    wires = (gates[:, 4:5] * size + gates[:, :2]).ravel()
    arrays = (
        *(np.stack([firsts, lasts, uses], axis=1), order_at, gates, orders, sites, loads, load_prices),
        *graph.partner_lists,
        *lists(order_at, order_count, np.arange(len(order_at)), tour_at),
        *lists(wires, len(tours) * size, np.arange(len(wires)) // 2, gates[:, 2:4].ravel()),
    )
    assert all(each.flags.c_contiguous and each.itemsize == 8 for each in arrays)
    table = _Arrays((size, len(tours), len(gates), is_fixed), tuple(each.ctypes.data for each in arrays))
    schedule = _schedule(sweep_count)
    native.anneal(byref(table), seed, len(schedule), schedule)

    times = np.split(gates[:, 5] - 2 * firsts[gates[:, 4]], np.flatnonzero(np.diff(gates[:, 4])) + 1)
    stops = np.split(orders[order_at], firsts[1:])
    return Timetable(orders[:home_count], list(map(_route, tours, stops, times)))


def _first_times(tour: Tour, number: int, first_stop: int) -> Array:
    """The gates as _annealing.c takes them, with their levels spread evenly over the stops."""
    stops = first_stop + (2 * tour.levels + 1) * tour.stop_count // (2 * tour.levels.max() + 2)
    return np.ascontiguousarray(np.column_stack([tour.pattern, np.full(len(stops), number), 2 * stops]))


def _schedule(sweep_count: int) -> Array:
    """Straight lines between the points of SCHEDULE. NumPy's own interpolation may round as it likes."""
    points, done = np.array(SCHEDULE), np.arange(1, sweep_count + 1) / sweep_count
    later = np.searchsorted(points[:, 0], done)
    early, rise = points[later - 1], points[later] - points[later - 1]
    return np.ascontiguousarray(early[:, 1:] + rise[:, 1:] * ((done - early[:, 0]) / rise[:, 0])[:, None])


def _route(tour: Tour, stops: Array, times: Array) -> Array:
    sites = np.argsort(stops, axis=1)
    firsts, seconds = tour.pattern[:, :2].T
    early, late = (sites[at, firsts] - sites[at, seconds] for at in (times // 2, (times + 1) // 2))
    # A gate whose qubits do not cross goes to the stop at which they are nearer.
    times = np.where(early * late < 0, times, (times + (abs(late) < abs(early))) // 2 * 2)
    lefts = np.minimum(sites[times // 2, firsts], sites[times // 2, seconds])
    due: list[dict[tuple[int, int], int]] = [{} for _ in range(2 * len(stops))]
    for gate in np.lexsort((lefts % 2, tour.levels)).tolist():
        due[times[gate]][int(firsts[gate]), int(seconds[gate])] = gate

    rows: list[tuple[int, int, int]] = []
    for stop, (order, site_of) in enumerate(zip(stops.tolist(), sites.tolist(), strict=True)):
        for (first, second), gate in due[2 * stop].items():
            rows += _there_and_back(site_of[first], site_of[second], gate)
        if stop + 1 < len(stops):
            rows += _sorting(order, sites[stop + 1].tolist(), due[2 * stop + 1])
    return np.array(rows, np.int32)


def _there_and_back(first: int, second: int, gate: int) -> list[tuple[int, int, int]]:
    """A gate on these sites, whose qubits meet half-way."""
    left, right = sorted((first, second))
    middle = (left + right) // 2
    swaps = [(bond, bond + 1, NONE) for bond in (*range(left, middle), *range(right - 1, middle, -1))]
    return [*swaps, (middle + (first > second), middle + (first < second), gate), *swaps[::-1]]


def _sorting(
    order: list[int], goals: list[int], gates: dict[tuple[int, int], int]
) -> list[tuple[int, int, int]]:
    """Layers of swaps that take each qubit to its goal, with these gates where their qubits cross."""
    rows, bonds = [], list(range(len(order) - 1))
    while bonds:
        beside: set[int] = set()
        for bond in sorted(bonds, key=lambda bond: (bond % 2, bond)):
            left, right = order[bond], order[bond + 1]
            if goals[left] > goals[right]:
                if (left, right) in gates:
                    rows.append((bond, bond + 1, gates[left, right]))
                elif (right, left) in gates:
                    rows.append((bond + 1, bond, gates[right, left]))
                rows.append((bond, bond + 1, NONE))
                order[bond], order[bond + 1] = right, left
                beside.update((bond - 1, bond + 1))
        bonds = list(beside - {-1, len(order) - 1})
    return rows
