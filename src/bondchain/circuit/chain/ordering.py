"""Choose an order of the qubits: a list of the qubit on each site.

The *load* of a bond is the number of gates that have a qubit on either side of it. Entanglement grows with
the load, and the worst bonds decide the error. So the *cost* of an order is the sum of the fourth powers of
its loads.

We take the cheapest of the given order and a few greedy ones, and anneal it. The number of steps is fixed,
and numbers are only multiplied and added, in turn, so a circuit gets the same order on every machine.
"""

import heapq
import random
from collections.abc import Callable, Iterator
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from bondchain.circuit.chain.annealing import lists, native
from bondchain.circuit.operations import NONE
from bondchain.mps.tensor import Array

WORTH_MOVING = 0.9  # The given order stays unless another costs less than this share of it.
STEPS_PER_QUBIT = 40
MOST_STEPS = 5_000
MOST_SITE_STEPS = 10**7  # Each step takes time in proportion to the length of the chain.
STEPS_AT_ONCE = 256  # The noise of more would only take memory.
MOST_GREEDY_PAIRS = 50_000  # With more, the greedy orders take long, and the circuit is too dense to gain.
FIRST_HEAT = 30.0  # The noise of the first step, as a share of the mean cost of a bond.


# A rule ranks a qubit by when it was found as a partner, and by the load that placing it next would add.
_Rule = Callable[[int, int], tuple[int, int]]
_GREEDY_RULES: list[_Rule] = [
    lambda found, load: (found, load),  # Breadth first, as in Cuthill and McKee's order.
    lambda found, load: (load, found),
    lambda found, load: (load, -found),  # This one goes through a grid row by row.
]


class Ordering(NamedTuple):
    order: tuple[int, ...]
    cost: float


def choose_order(rows: Array, qubit_count: int) -> Ordering:
    """The order depends only on how many gates each pair of qubits has, so a sweep anneals once."""
    pairs = np.sort(rows[rows[:, 1] != NONE, :2], axis=1).astype(np.int64)
    keys, counts = np.unique(pairs[:, 0] * qubit_count + pairs[:, 1], return_counts=True)
    return _choose(keys.tobytes(), counts.astype(np.int64).tobytes(), qubit_count)


@lru_cache(maxsize=16)
def _choose(keys: bytes, counts: bytes, qubit_count: int) -> Ordering:
    graph = Graph(np.frombuffer(keys, np.int64), np.frombuffer(counts, np.int64), qubit_count)
    best = given = np.arange(qubit_count)
    if graph.distant_pairs(given) and not graph.is_uniform():
        # A ring costs the same folded as laid out straight. But straight, a cap loses its one long gate's
        # entanglement once, and folded it loses some at every bond.
        orders = [given, *graph.greedy_orders()]
        best = min(orders, key=lambda order: (graph.cost(order), graph.distant_pairs(order)))
        if graph.distant_pairs(best):
            best = min(best, graph.annealed(best), key=graph.cost)
    if graph.cost(best) >= WORTH_MOVING * graph.cost(given):
        best = given
    return Ordering(tuple(best.tolist()), graph.cost(best))


def _running_costs(loads: Array) -> Array:
    return np.asarray(np.square(np.square(loads, dtype=float)).cumsum())


class Graph:
    """The qubits, with an edge for each pair that shares gates."""

    def __init__(self, keys: Array, counts: Array, qubit_count: int) -> None:
        self._size, (self._firsts, self._seconds) = qubit_count, np.divmod(keys, qubit_count)
        self._weights = counts
        ends, others = np.append(self._firsts, self._seconds), np.append(self._seconds, self._firsts)
        self.partner_lists = lists(ends, qubit_count, others, np.tile(self._weights, 2))

    @cached_property
    def _partners(self) -> list[list[list[int]]]:
        """For each qubit, each of its partners with the weight of their edge."""
        starts, items = (each.tolist() for each in self.partner_lists)
        return [items[start:stop] for start, stop in pairwise(starts)]

    def distant_pairs(self, order: Array) -> int:
        sites = np.argsort(order)
        return int(np.sum(abs(sites[self._firsts] - sites[self._seconds]) > 1))

    def is_uniform(self) -> bool:
        """If all pairs have about equally many gates, all orders cost about the same."""
        return bool(len(self._weights) == self._size * (self._size - 1) // 2 and np.ptp(self._weights) <= 1)

    def loads(self, order: Array) -> Array:
        """Of the bond on the left of each site, and of the one beyond the last. The outer two are 0."""
        sites, changes = np.argsort(order), np.zeros(self._size + 1, np.int64)
        lefts, rights = np.sort([sites[self._firsts], sites[self._seconds]], axis=0)
        np.add.at(changes, lefts + 1, self._weights)
        np.add.at(changes, rights + 1, -self._weights)
        return np.cumsum(changes)

    def cost(self, order: Array) -> float:
        return float(_running_costs(self.loads(order))[-1])

    def greedy_orders(self) -> Iterator[Array]:
        """Each order grows from where the one before it ended, which is at the rim of the graph."""
        if len(self._weights) > MOST_GREEDY_PAIRS:
            return
        order = np.arange(self._size)
        for rule in _GREEDY_RULES * 2:
            order = self._grown(order[::-1].tolist(), rule)
            yield order

    def breadth_first(self) -> Array:
        """An order in which no edge is long. It grows from the qubit that a first such order ends with."""
        first = self._grown(list(range(self._size)), _GREEDY_RULES[0])
        return self._grown(first[::-1].tolist(), _GREEDY_RULES[0])

    def _grown(self, seeds: list[int], rule: _Rule) -> Array:
        """Keep adding a partner of the qubits so far: the one that the rule ranks first.

        Where there is none, go on from the first seed that is left.
        """
        added_loads = [sum(weight for _, weight in partners) for partners in self._partners]
        placed: dict[int, None] = {}
        for seed in seeds:
            waiting = [(0, 0, seed)]
            while waiting:
                *_, qubit = heapq.heappop(waiting)
                if qubit in placed:
                    continue
                placed[qubit] = None
                for partner, weight in self._partners[qubit]:
                    if partner not in placed:
                        added_loads[partner] -= 2 * weight
                        heapq.heappush(waiting, (*rule(len(placed), added_loads[partner]), partner))
        return np.array(list(placed))

    def annealed(self, order: Array) -> Array:
        """Each step takes one qubit out, and puts it back where the cost, plus a waning noise, is least."""
        size, draws, noise = self._size, random.Random(0), np.random.Generator(np.random.PCG64(0))
        step_count = min(STEPS_PER_QUBIT * size, MOST_STEPS, MOST_SITE_STEPS // size)
        qubits = np.array([int(draws.random() * size) for _ in range(step_count)])
        shares_left = 1 - np.arange(step_count) / step_count
        heats = FIRST_HEAT * self.cost(order) / size * shares_left * shares_left * shares_left
        chain = order.copy(), np.argsort(order), self.loads(order)
        room = np.empty(2 * size, np.int64), np.empty(size)
        for first in range(0, step_count, STEPS_AT_ONCE):
            some = slice(first, first + STEPS_AT_ONCE)
            noises = heats[some, None] * noise.random((len(heats[some]), size))
            native.reinsert(size, *self.partner_lists, *chain, len(noises), qubits[some], noises, *room)
        return chain[0]
