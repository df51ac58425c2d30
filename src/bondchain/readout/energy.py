"""The energy of a cooling run, and its variance, in one walk with branches.

The Hamiltonian is a matrix product operator (term_states.py). A branch has two of its states, one for each
factor of H². So the walk ends with <1>, <H> and <H²>.
"""

from collections.abc import Sequence
from functools import cache, lru_cache, partial
from itertools import product

import numpy as np
from msgspec.structs import force_setattr, replace

from bondchain.mps.contraction import weights_of
from bondchain.mps.program import Header
from bondchain.mps.tensor import BlockTensor
from bondchain.readout.branches import BRANCH_BYTES, BRANCH_S, BranchMove, labels_of
from bondchain.readout.densities import BranchWalk
from bondchain.readout.environment import inverse
from bondchain.readout.ladders import MATRICES
from bondchain.readout.point import Point
from bondchain.readout.steps import Extent, Step, WalkState
from bondchain.readout.term_states import DONE, UNBEGUN, TermMove, TermStates

_STATE_LIMIT = 2**31
_ONE = [TermMove(UNBEGUN, "I")]


class EnergyWalk(BranchWalk):
    def __init__(self, header: Header, order: Sequence[int], has_variance: bool) -> None:
        super().__init__("energy", range(header.site_count))
        site_of, self._has_variance = {qubit: site for site, qubit in enumerate(order)}, has_variance
        self._constant = sum(weight for weight, string in header.cooled or () if not string)
        terms = [
            (weight, tuple(sorted((site_of.get(qubit, qubit), letter) for qubit, letter in string)))
            for weight, string in header.cooled or ()
            if string
        ]
        self._states = TermStates(terms, header.site_count)
        self._branch_count = self._states.most_count ** (2 if has_variance else 1)

    def _entries(self, widest: Extent) -> int:
        return int(self._branch_count * widest.bond**2)

    def cost_s(self, tensor: BlockTensor) -> float:
        return super().cost_s(tensor) + float(self._branch_count * BRANCH_S)

    def state_bytes(self, widest: Extent) -> int:
        return super().state_bytes(widest) + int(self._branch_count * BRANCH_BYTES)

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        branches = self._arriving(step, state)
        for resting in step.sites:
            moves_of, moves = cache(partial(self._states.moves, resting.site.index)), {}
            for label in branches:
                second, first = divmod(label, _STATE_LIMIT)
                moves[label] = [
                    BranchMove(
                        b.state * _STATE_LIMIT + a.state, _product(a.letter, b.letter, a.weight * b.weight)
                    )
                    for a, b in product(moves_of(first), moves_of(second) if self._has_variance else _ONE)
                ]
            branches, _ = self._over(resting, branches, moves, threads)
        if step.sites[-1].site.index < self.sites[-1]:
            return replace(state, arrays=(labels_of(branches),), environments=tuple(branches.values()))
        ends = (branches.get(label) for label in (UNBEGUN, DONE, DONE * _STATE_LIMIT + DONE))
        moments = np.array([float(each.dense().sum().real) if each else 0.0 for each in ends])
        return replace(state, arrays=(moments[1:] * inverse(moments[0]),), environments=())

    def record(self, found: bytes, point: Point) -> None:
        mean, square = np.frombuffer(found).tolist()
        force_setattr(point, "energy", mean + self._constant)
        force_setattr(point, "variance", max(0.0, square - mean * mean) if self._has_variance else None)


@lru_cache(maxsize=1024)
def _product(first: str, second: str, weight: float) -> bytes:
    """The letters' product is exact, so every processor rounds it alike."""
    return weights_of(np.array(MATRICES[first], complex) @ MATRICES[second] * weight)
