"""Bring the qubits of distant gates together with swaps. Every qubit is home at each barrier and at the end.

One qubit of a distant gate travels to the other. *Tethered*, it goes on from there to its next partner, but
returns home as soon as it is in another gate's way; so the chain keeps the order that its author chose, which
is usually the one with the smallest bonds. *Untethered*, qubits stay where they arrive. That can scramble the
order and cost much accuracy, so it is used only where it halves the swaps. See journal/compiler/routing.md.
"""

from array import array

import numpy as np

from bondchain.circuit import library, refusals
from bondchain.circuit.operations import NONE, Operations
from bondchain.mps.tensor import Array


def route(operations: Operations, qubit_count: int) -> tuple[Operations, int]:
    """The same fused circuit with gates on neighbours only, and the number of swaps that were added."""
    rows = operations.rows
    is_distant = rows[:, 1] - rows[:, 0] > 1
    if not is_distant.any():
        return operations, 0
    movers, swap = _choose_movers(rows, is_distant), len(operations.matrices)
    best = _QubitOrder(qubit_count, swap).run(rows, movers, tethered=True, max_swaps=refusals.MAX_GATES)
    half = best.swap_count // 2
    untethered = _QubitOrder(qubit_count, swap).run(rows, movers, tethered=False, max_swaps=half)
    if untethered.swap_count <= half:
        best = untethered
    refusals.check_gate_count(best.swap_count + len(rows))
    routed = np.frombuffer(best.rows, np.int32).reshape(-1, 3)
    return Operations(routed, np.concatenate([operations.matrices, [library.SWAP]])), best.swap_count


def _choose_movers(rows: Array, is_distant: Array) -> Array:
    """The qubit that travels: a gate's first, unless its second is in the next distant gate (a fan-out)."""
    pairs, movers = rows[is_distant, :2], rows[:, 0].copy()
    second_goes_on = (pairs[:, 1:] == np.roll(pairs, -1, axis=0)).any(axis=1)
    movers[is_distant] = np.where(second_goes_on, pairs[:, 1], pairs[:, 0])
    return movers


class _QubitOrder:
    """Which qubit is on which site, as the circuit goes on. It writes the routed rows to `rows`."""

    def __init__(self, qubit_count: int, swap: int) -> None:
        """`swap` is the number of that gate's matrix."""
        self.rows, self.swap_count = array("i"), 0
        self._qubit_at = list(range(qubit_count))
        self._site_of = [*range(qubit_count), NONE]  # So that NONE stays NONE.
        self._swap_rows = np.array([(bond, bond + 1, swap) for bond in range(qubit_count - 1)], np.int32)

    def run(self, rows: Array, movers: Array, tethered: bool, max_swaps: int) -> "_QubitOrder":
        """Gives up once it has used more than `max_swaps`."""
        site_of, away = self._site_of, NONE  # `away` is the one tethered qubit that may not be at home.
        for first, second, number, mover in zip(*(c.data for c in (*rows.T, movers)), strict=True):
            if first == NONE:  # A barrier.
                self._all_home()
            elif second != NONE:
                if away in (first, second):
                    mover = away
                elif away != NONE and (second - first > 1 or self._displaces(away, first, second)):
                    self._move(away, away)
                    away = NONE
                start, goal = site_of[mover], site_of[first + second - mover]
                if abs(goal - start) > 1:
                    self._move(mover, goal - 1 if start < goal else goal + 1)
                    away = mover if tethered else NONE
                    if self.swap_count > max_swaps:
                        return self
            self.rows.extend((site_of[first], site_of[second], number))
        self._all_home()
        return self

    def _displaces(self, qubit: int, first: int, second: int) -> bool:
        """Does a gate on these neighbours touch the sites between the qubit and its home?"""
        site = self._site_of[qubit]
        return min(qubit, site) <= second and first <= max(qubit, site)

    def _move(self, qubit: int, goal: int) -> None:
        start = self._site_of[qubit]
        low, high = min(start, goal), max(start, goal)
        passed = self._qubit_at[low : high + 1]
        passed.insert(goal - low, passed.pop(start - low))
        self._qubit_at[low : high + 1] = passed
        for site, moved in enumerate(passed, low):
            self._site_of[moved] = site
        swaps = self._swap_rows[low:high]
        self.rows.frombytes((swaps if start < goal else swaps[::-1]).tobytes())
        self.swap_count += high - low

    def _all_home(self) -> None:
        """An insertion sort, which undoes each inversion with one swap."""
        for qubit in range(len(self._qubit_at)):
            if self._site_of[qubit] != qubit:
                self._move(qubit, qubit)
