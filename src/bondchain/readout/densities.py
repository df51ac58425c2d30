"""The density matrix of a few qubits, and the distribution of a charge. Both are walks with branches.

For a density matrix, a branch's label is the ket's and the bra's bits on the qubits so far. Each qubit makes
four branches of one, but those that are adjoints of others are left out. To keep them few, the last qubits
are opened from the right if they lie close together. The walk takes their sites along, as its *tail*:

    +--[ ]--[ ]--[ ]--[ ]--   --[ ]--[ ]--+
    L   :    :    |    |         :    :   R       10 branches meet 10 others, where 136 would be needed.
    +--[ ]--[ ]--[ ]--[ ]--   --[ ]--[ ]--+

For a charge, the label is the count so far.
"""

import math
from abc import abstractmethod
from collections.abc import Sequence
from functools import lru_cache
from itertools import product

import numpy as np
from msgspec.structs import replace

from bondchain.mps.basis import Axis, basis_matrices
from bondchain.mps.contraction import IDENTITY, Contractions, weights_of
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout.branches import Branches, BranchMove, Crossing, cross_site, labelled, labels_of
from bondchain.readout.environment import Environment, inverse, product_cost_s
from bondchain.readout.pauli_strings import ROUNDING, stored_pauli
from bondchain.readout.point import Point
from bondchain.readout.request import Counted
from bondchain.readout.steps import LEFT, RIGHT, Extent, Resting, Step, WalkState
from bondchain.readout.walks import RecordingWalk

LONGEST_TAIL = 8  # In sites.
LEAST_CHANCE = 1e-30  # A count with less is dropped. It is about the square of an amplitude's rounding.


class BranchWalk(RecordingWalk):
    """It starts from the left half of its first site, and ends at the right half of its last."""

    reads_halves = True

    def __init__(self, name: str, qubits: Sequence[int]) -> None:
        self.sites, self._name, self._qubits = range(min(qubits), max(qubits) + 1), name, set(qubits)

    @abstractmethod
    def _entries(self, widest: Extent) -> int:
        """The most that it carries over such sites."""

    def needs_halves(self, index: int) -> bool:
        return index in (self.sites[0], self.sites[-1])

    def cost_s(self, tensor: BlockTensor) -> float:
        as_sites = self._entries(Extent.of(tensor)) / tensor.data.size
        return 5e-5 + 4 * as_sites * product_cost_s(tensor.shape[0], tensor)

    def state_bytes(self, widest: Extent) -> int:
        return 16 * self._entries(widest)

    def workspace_bytes(self, step: Step) -> int:
        """The branches on two bonds, those of one call with their halves, and the kernel's scratch."""
        return 6 * self.state_bytes(Extent.of_dense(step.widest_bond)) + 96 * step.widest_bond**2

    def _over(
        self,
        resting: Resting,
        branches: Branches,
        moves: dict[int, list[BranchMove]],
        threads: int,
        far_half: BlockTensor | None = None,
    ) -> tuple[Branches, dict[int, Array]]:
        """The branches are rescaled as the traversal was, so that their weights add up to about 1."""
        tensor = resting.site.tensor
        crossing = Crossing(LEFT, tensor, tensor, resting.crossed[LEFT].factor, far_half)
        return cross_site(crossing, branches, moves, threads, are_halves=resting.site.index == self.sites[0])

    def _arriving(self, step: Step, state: WalkState) -> Branches:
        return (
            labelled(state.arrays[0], state.environments) if state.arrays else {0: step.sites[0].halves[LEFT]}
        )

    def finish(self, state: WalkState) -> bytes:
        return np.ascontiguousarray(state.arrays[0]).tobytes()


class DensityWalk(BranchWalk):
    """Carries its branches, the axes of its qubits so far, and the tensors of its tail."""

    def __init__(self, name: str, qubits: Sequence[int]) -> None:
        super().__init__(name, qubits)
        self._as_named, ascending = list(qubits), sorted(qubits)
        later_half = ascending[(len(qubits) + 1) // 2 :]
        in_tail = [qubit for qubit in later_half if ascending[-1] - qubit < LONGEST_TAIL]
        self._tail = range(min(in_tail, default=self.sites.stop), self.sites.stop)
        self._head_states, self._tail_states = 1 << len(qubits) - len(in_tail), 1 << len(in_tail)
        # A label gains each new qubit as its lowest bit, and the tail is crossed from the right.
        self._highest_first = ascending[: len(qubits) - len(in_tail)] + in_tail[::-1]

    def _entries(self, widest: Extent) -> int:
        branch_count = self._head_states * (self._head_states + 1) // 2
        return branch_count * min(widest.bond**2, widest.entries) + len(self._tail) * widest.entries

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        branches, last = self._arriving(step, state), step.sites[-1]
        axes = state.arrays[1].tolist() if state.arrays else []
        tail = [each for each in state.environments[len(branches) :] if each]
        for resting in step.sites:
            index = resting.site.index
            axes += [resting.axis] * (index in self._qubits)
            if index in self._tail:
                tail.append(resting.site.tensor)
            elif self._tail:
                branches, _ = self._over(resting, branches, self._moves(index, branches, LEFT), threads)
        if last.site.index < self.sites[-1]:
            arrays = labels_of(branches), np.array(axes)
            return replace(state, arrays=arrays, environments=(*branches.values(), *tail))
        if self._tail:
            stored = self._met(branches, self._from_the_right(tail, last.halves[RIGHT], threads), threads)
        else:  # It has only one qubit.
            stored = self._over(last, branches, {}, threads, last.halves[RIGHT])[1][0]
        return replace(state, arrays=(self._as_asked(stored, np.array(axes)),), environments=())

    def _moves(self, index: int, branches: Branches, side: int) -> dict[int, list[BranchMove]]:
        """A label is ket * states + bra. Of two adjoint branches, that with the smaller ket is kept."""
        moves, states = {}, self._head_states
        for label in branches:
            ket, bra = divmod(label, states)
            moves[label] = [BranchMove(label, IDENTITY, ket == bra)]
            if index in self._qubits:
                pairs = product((2 * ket, 2 * ket + 1), (2 * bra, 2 * bra + 1))
                moves[label] = [
                    BranchMove(k * states + b, _open_legs(k % 2, b % 2, side), k == b)
                    for k, b in pairs
                    if k <= b
                ]
        return moves

    def _from_the_right(self, tail: list[BlockTensor], half: BlockTensor, threads: int) -> Branches:
        branches = {0: half}
        for index, tensor in reversed(list(zip(self._tail, tail, strict=True))):
            crossing, moves = Crossing(RIGHT, tensor, tensor), self._moves(index, branches, RIGHT)
            branches, _ = cross_site(crossing, branches, moves, threads, are_halves=index == self._tail[-1])
        return branches

    def _met(self, lefts: Branches, rights: Branches, threads: int) -> Array:
        """The matrix [ket, bra] in the stored bases, with the qubits as in `_highest_first`."""
        states = self._head_states
        matrix = np.zeros((states, self._tail_states) * 2, complex)
        kets, bras = np.divmod(labels_of(rights), states)
        for label, left in lefts.items():
            work, (ket, bra) = Contractions(), divmod(label, states)
            for right, is_adjoint in product(rights.values(), (False, True)):
                work.join(left, right, is_adjoint)
            plain, adjoint = work.run(threads).numbers[:, 0, 0].reshape(-1, 2).T
            matrix[bra, bras, ket, kets], matrix[bra, kets, ket, bras] = plain.conj(), adjoint.conj()
            matrix[ket, kets, bra, bras], matrix[ket, bras, bra, kets] = plain, adjoint
        return matrix

    def _as_asked(self, stored: Array, axes: Array) -> Array:
        """[ket, bra, real or imaginary], in the user's basis and order, with trace 1."""
        count = len(self._as_named)
        legs = [self._highest_first.index(qubit) for qubit in reversed(self._as_named)]
        tensor = stored.reshape([2] * 2 * count).transpose(*legs, *(count + leg for leg in legs))
        bases = dict(zip(sorted(self._qubits), basis_matrices(axes), strict=True))
        for leg, qubit in enumerate(reversed(self._as_named)):
            if bases[qubit][0, 1]:
                tensor = _turned(_turned(tensor, leg, bases[qubit]), count + leg, bases[qubit].conj())
        matrix = tensor.reshape(2**count, -1)
        matrix = matrix + matrix.conj().T
        factor = inverse(math.fsum(matrix.diagonal().real.tolist()))
        return np.asarray(np.stack([matrix.real, matrix.imag], axis=2) * factor + 0.0)

    def record(self, found: bytes, point: Point) -> None:
        side = 2 ** len(self._as_named)
        real, imaginary = np.moveaxis(np.frombuffer(found).reshape(side, side, 2), 2, 0)
        point.density_matrices[self._name] = [real.tolist(), imaginary.tolist()]


class ChargeWalk(BranchWalk):
    """Carries a branch for each count that the qubits so far may have."""

    def __init__(self, name: str, counted: Counted) -> None:
        super().__init__(name, counted.qubits)
        self._letter = counted.letter

    def _entries(self, widest: Extent) -> int:
        """Far fewer if the charge is conserved, but sectors do not tell which charge they have."""
        return (len(self._qubits) + 1) * min(widest.bond**2, widest.entries)

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        branches = self._arriving(step, state)
        for resting in step.sites:
            if resting.site.index == self.sites[-1]:
                return replace(state, arrays=(self._chances(resting, branches, threads),), environments=())
            is_counted = resting.site.index in self._qubits
            operators = _projector_weights(self._letter, resting.axis) if is_counted else [IDENTITY]
            moves = {
                count: [
                    BranchMove(count + more, each, is_hermitian=True) for more, each in enumerate(operators)
                ]
                for count in branches
            }
            branches, _ = self._over(resting, branches, moves, threads)
            branches = {count: each for count, each in branches.items() if _trace(each) > LEAST_CHANCE}
        return replace(state, arrays=(labels_of(branches),), environments=tuple(branches.values()))

    def _chances(self, last: Resting, branches: Branches, threads: int) -> Array:
        chances = np.zeros(len(self._qubits) + 1)
        for count, density in self._over(last, branches, {}, threads, last.halves[RIGHT])[1].items():
            for more, projector in enumerate(_projectors(self._letter, last.axis)):
                terms = projector.real * density.real + projector.imag * density.imag
                chances[count + more] += max(0.0, math.fsum(terms.ravel().tolist()))
        return chances * inverse(math.fsum(chances.tolist()))

    def record(self, found: bytes, point: Point) -> None:
        point.charge_distributions[self._name] = np.frombuffer(found).tolist()


@lru_cache
def _open_legs(ket: int, bra: int, side: int) -> bytes:
    matrix = np.zeros((2, 2))
    matrix[bra, ket] = 1
    return weights_of(matrix if side == LEFT else matrix.T)


def _turned(tensor: Array, leg: int, matrix: Array) -> Array:
    """By parts, because NumPy rounds a complex product differently on different processors."""
    zero, one = np.moveaxis(tensor, leg, 0)
    rows = [zero * a.real + one * b.real + (zero * a.imag + one * b.imag) * 1j for a, b in matrix.tolist()]
    return np.stack(rows, axis=leg)


def _projectors(letter: str, axis: Axis) -> list[Array]:
    """On the values +1 and -1 of the user's Pauli matrix, in the stored basis."""
    both = [(np.eye(2) + sign * stored_pauli(letter, axis)) * 0.5 for sign in (1, -1)]
    return [np.where(abs(each.real) + abs(each.imag) > ROUNDING, each, 0) for each in both]


@lru_cache(maxsize=1024)
def _projector_weights(letter: str, axis: Axis) -> list[bytes]:
    return list(map(weights_of, _projectors(letter, axis)))


def _trace(environment: Environment) -> float:
    on_diagonal = (block.matrix for block in environment.blocks() if block.left == block.right)
    return math.fsum(entry for matrix in on_diagonal for entry in matrix.diagonal().real.tolist())
