"""The energy of a cooling run, and its variance, in one walk with branches.

The Hamiltonian is a matrix product operator. Its *state* on a bond is what a term has spelled: nothing,
the first letters of some string, or all. A branch has two such states, one for each factor of H². So the
walk ends with <1>, <H> and <H²>.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property
from itertools import product

import numpy as np
from msgspec.structs import force_setattr, replace

from bondchain.mps.contraction import weights_of
from bondchain.mps.program import Header
from bondchain.mps.tensor import Array
from bondchain.readout.branches import BranchMove, labels_of
from bondchain.readout.densities import BranchWalk
from bondchain.readout.environment import inverse
from bondchain.readout.ladders import MATRICES
from bondchain.readout.point import Point
from bondchain.readout.request import PauliString
from bondchain.readout.steps import Extent, Step, WalkState

_NOTHING, _ALL, _STATE_LIMIT = 0, 1, 2**31
_Moves = dict[int, dict[int, Array]]  # Over one site: from each state, to each, with this operator.
_ONE: _Moves = {_NOTHING: {_NOTHING: np.eye(2)}}


class EnergyWalk(BranchWalk):
    def __init__(self, header: Header, order: Sequence[int], has_variance: bool) -> None:
        super().__init__("energy", range(header.site_count))
        site_of, self._has_variance = {qubit: site for site, qubit in enumerate(order)}, has_variance
        self._constant = sum(weight for weight, string in header.cooled or () if not string)
        self._terms = [
            (weight, tuple(sorted((site_of.get(qubit, qubit), letter) for qubit, letter in string)))
            for weight, string in header.cooled or ()
            if string
        ]

    @cached_property
    def _moves(self) -> list[_Moves]:
        one = np.eye(2)
        moves: list[_Moves] = [
            defaultdict(dict, {_NOTHING: {_NOTHING: one}, _ALL: {_ALL: one}}) for _ in self.sites
        ]
        states: dict[PauliString, int] = {(): _NOTHING}
        for weight, string in self._terms:
            letters, state = dict(string), _NOTHING
            for site in range(string[0][0], string[-1][0]):
                spelled = tuple(factor for factor in string if factor[0] <= site)
                state, before = states.setdefault(spelled, len(states) + 1), state
                moves[site][before][state] = np.array(MATRICES[letters.get(site, "I")])
            last = moves[string[-1][0]][state]
            last[_ALL] = last.get(_ALL, 0) + weight * np.array(MATRICES[string[-1][1]])
        return moves

    def _entries(self, widest: Extent) -> int:
        return max(map(len, self._moves)) ** (2 if self._has_variance else 1) * widest.bond**2

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        branches = self._arriving(step, state)
        for resting in step.sites:
            firsts = self._moves[resting.site.index]
            seconds = firsts if self._has_variance else _ONE
            moves = {}
            for label in branches:
                second, first = divmod(label, _STATE_LIMIT)
                moves[label] = [
                    BranchMove(b * _STATE_LIMIT + a, weights_of(_product(of_a, of_b)))
                    for (a, of_a), (b, of_b) in product(firsts[first].items(), seconds[second].items())
                ]
            branches, _ = self._over(resting, branches, moves, threads)
        if step.sites[-1].site.index < self.sites[-1]:
            return replace(state, arrays=(labels_of(branches),), environments=tuple(branches.values()))
        ends = (branches.get(label) for label in (_NOTHING, _ALL, _ALL * _STATE_LIMIT + _ALL))
        moments = np.array([float(each.dense().sum().real) if each else 0.0 for each in ends])
        return replace(state, arrays=(moments[1:] * inverse(moments[0]),), environments=())

    def record(self, found: bytes, point: Point) -> None:
        mean, square = np.frombuffer(found).tolist()
        force_setattr(point, "energy", mean + self._constant)
        force_setattr(point, "variance", max(0.0, square - mean * mean) if self._has_variance else None)


def _product(first: Array, second: Array) -> Array:
    """By parts, because NumPy rounds a complex product differently on different processors."""
    terms = first[:, :, None] * second.real + first[:, :, None] * second.imag * 1j
    return np.asarray(terms[:, 0] + terms[:, 1])
