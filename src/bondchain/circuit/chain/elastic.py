"""A router that watches the loads of the bonds (ordering.py).

Going back after a trip costs as many swaps as the trip, and each of them truncates. Often it gains nothing:
a ring whose first qubit has gone to the far end is still a ring in its best order. So a qubit on an *elastic*
tether goes back only as far as the cheaper order is worth the swaps.
"""

import numpy as np

from bondchain.circuit.chain.routing import Router
from bondchain.circuit.operations import NONE
from bondchain.mps.tensor import Array

TRIP_WEIGHT = 0.2  # In the choice of who travels: what a swap costs, as a share of its bond's squared load.


class _Loads:
    """The loads of the bonds, kept up to date as gates are added and qubits are swapped."""

    def __init__(self, qubit_count: int) -> None:
        self.left_of = [0] * (qubit_count + 1)  # Of the bond on the left of each site, and beyond the last.
        self.gates_between: list[dict[int, int]] = [{} for _ in range(qubit_count)]

    def add_gate(self, first: int, second: int) -> None:
        count = self.gates_between[first].get(second, 0) + 1
        self.gates_between[first][second] = self.gates_between[second][first] = count

    def swap(self, bond: int, left: int, right: int) -> None:
        """The loads before and after a swap add up to the two beside them, and twice the pair's own gates."""
        loads = self.left_of
        loads[bond + 1] = loads[bond] + loads[bond + 2] - loads[bond + 1]
        loads[bond + 1] += 2 * self.gates_between[left].get(right, 0)


class ElasticRouter(Router):
    """`swap_price` is what a swap on the way back costs, as a share of its bond's squared load."""

    def __init__(self, rows: Array, qubit_count: int, swap_price: float, max_swaps: float) -> None:
        """The loads are those of all these rows, past and future."""
        super().__init__(qubit_count, max_swaps)
        self._swap_price, self._loads = swap_price, _Loads(qubit_count)
        pairs = np.sort(rows[rows[:, 1] != NONE, :2], axis=1)
        for first, second in pairs.tolist():
            self._loads.add_gate(first, second)
        starts, stops = (np.bincount(ends + 1, minlength=qubit_count + 1) for ends in pairs.T)
        self._loads.left_of = np.cumsum(starts - stops).tolist()

    def _traveller(self, suggested: int, other: int) -> int:
        left, right = sorted((self._site_of[suggested], self._site_of[other]))
        rightwards = self._costs(left, right - 1, TRIP_WEIGHT)[-1]
        leftwards = self._costs(right, left + 1, TRIP_WEIGHT)[-1]
        return self.qubit_at[left if rightwards <= leftwards else right]

    def _is_in_the_way(self, site: int, other_site: int) -> bool:
        return True

    def _end_trip(self) -> None:
        if self._away == NONE:
            return
        site, partner_site = self._site_of[self._away], self._site_of[self._partner]
        costs = self._costs(site, self._tether, self._swap_price)
        least = min(costs)
        goal = site + costs.index(least) * (1 if self._tether > site else -1)
        if self._costs(site, partner_site, 0)[-1] <= least:  # That swap is free: it is fused into the gate.
            goal = partner_site
        self._move(self._away, goal)
        self._away = NONE

    def _costs(self, start: int, goal: int, swap_price: float) -> list[float]:
        """For each site on the way: what taking a qubit there adds to the order's cost, with its swaps."""
        loads, own = self._loads.left_of, self._loads.gates_between[self.qubit_at[start]]
        step, ahead = (1, 1) if goal > start else (-1, 0)
        new, costs = loads[start + 1 - ahead], [0.0]
        for site in range(start + step, goal + step, step):
            old = loads[site + 1 - ahead]
            new += loads[site + ahead] - old + 2 * own.get(self.qubit_at[site], 0)  # As in _Loads.swap.
            costs.append(costs[-1] + (1 + swap_price) * new * new - old * old)
        return costs

    def _move(self, qubit: int, goal: int) -> None:
        start = self._site_of[qubit]
        for bond in range(start, goal) if start < goal else reversed(range(goal, start)):
            self._loads.swap(bond, qubit, self.qubit_at[bond + (start < goal)])
        super()._move(qubit, goal)
