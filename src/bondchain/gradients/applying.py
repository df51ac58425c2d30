"""An observable times a state, as a state: (H − <H>)|ψ>. Without its mean, all its weight serves the slopes.

H is a chain of operators W[left, right, out, in]. On each bond, the index says how far a term has got: it has
not begun, it is done, or it is one of the fewest *open* ones that the terms across that bond need. The
product is cut site by site, by its exact density matrix (McCulloch 2007). A charge's zeros stay exact.
"""

from collections.abc import Sequence

import numpy as np
from scipy.linalg import qr, solve_triangular

from bondchain.gradients.adjoint import Chain
from bondchain.mps.gate import Truncation
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, Block, BlockTensor, sector_slices
from bondchain.readout.request import PauliString, PauliSum
from bondchain.system.replay import backwards, check_room

ROUNDING = 1e-14
WORKING_ENVIRONMENTS = 12  # Making one takes the room of so many, and so do the fewest that must be kept.
_UNBEGUN, _DONE, _OPEN = range(3)
# Each of I, Z, |0><1| and |1><0| changes a charge by a definite amount. The Pauli letters are sums of them.
_OPERATORS = np.array([np.eye(2), np.diag([1, -1]), [[0, 1], [0, 0]], [[0, 0], [1, 0]]])
_LETTERS = {"I": [1, 0, 0, 0], "Z": [0, 1, 0, 0], "X": [0, 0, 1, 1], "Y": [0, 0, -1j, 1j]}


def operator_chain(terms: PauliSum, order: Sequence[int]) -> list[Array]:
    """`order` has the qubit on each site."""
    site_of, beginning, chain = np.argsort(order).tolist(), [PauliSum() for _ in order], []
    for weight, factors in terms:
        string = tuple(sorted((site_of[qubit], letter) for qubit, letter in factors))
        beginning[string[0][0] if string else 0].append((weight, string))
    rests, size = dict[PauliString, Array](), _OPEN  # What is left of open terms, weighted by index.
    for site, own in enumerate(beginning):
        later = {PauliString(): np.zeros((size, 4), complex)}
        begun = [(string, weight * np.eye(1, size, _UNBEGUN)) for weight, string in own]
        for string, weights in [*begun, *rests.items()]:
            letter, rest = (string[0][1], string[1:]) if string and string[0][0] == site else ("I", string)
            later[rest] = later.get(rest, 0) + np.outer(weights, np.array(_LETTERS[letter]))
        ending = later.pop(())
        opening, kept = _independent_rows(np.reshape(list(later.values()), (-1, 4 * size)).T)
        block = np.hstack([np.zeros((4 * size, 1)), ending.reshape(-1, 1), opening]).reshape(size, 4, -1)
        block[_UNBEGUN, 0, _UNBEGUN] = block[_DONE, 0, _DONE] = 1
        chain.append(np.tensordot(block, _OPERATORS, (1, 0)))
        size = _OPEN + len(kept)
        rests = dict(zip(later, np.vstack([np.zeros((_OPEN, len(later))), kept]).T, strict=True))
    chain[0], chain[-1] = chain[0][:1], chain[-1][:, _DONE:_OPEN]
    return chain


def subtract(operators: list[Array], constant: float) -> None:
    operators[0][_UNBEGUN, _DONE] -= constant * np.eye(2)


def _independent_rows(matrix: Array) -> tuple[Array, Array]:
    """Two factors of it. The second is some of its own rows, so no two charges are mixed."""
    if not matrix.any():
        return matrix[:, :0], matrix[:0]
    triangle, order = qr(matrix.T, mode="r", pivoting=True, check_finite=False)
    rank = int(np.sum(abs(triangle.diagonal()) > ROUNDING * abs(triangle[0, 0])))
    sums = solve_triangular(triangle[:rank, :rank], triangle[:rank], check_finite=False)[
        :, np.argsort(order)
    ].T
    return np.where(abs(sums) > ROUNDING, sums, 0), matrix[order[:rank]]


def _carried(left: Array, operator: Array, site: Site) -> Array:
    """left[row, (index, bond)] times the operator times the site, as [(row, qubit), (index, bond)]."""
    tensor, (size, next_size, *_) = site.tensor.dense(), operator.shape
    half = (left.reshape(-1, len(tensor)) @ tensor.reshape(len(tensor), -1)).reshape(len(left), 2 * size, -1)
    turned = operator.transpose(2, 1, 0, 3).reshape(2 * next_size, 2 * size) @ half
    return np.asarray(turned.reshape(2 * len(left), -1))


def mean_of(operators: Sequence[Array], ket: Chain) -> float:
    """Times the ket's squared norm."""
    left = np.ones((1, 1))
    for operator, site in zip(operators, ket, strict=True):
        left = site.tensor.dense().reshape(2 * len(left), -1).conj().T @ _carried(left, operator, site)
    return float(left.item().real)


def applied(
    operators: Sequence[Array], ket: Chain, truncation: Truncation, room_bytes: int
) -> tuple[Chain, float]:
    """The product with the norm 1, and its true norm. Its first site has all that was discarded."""

    def step(left: Array, at: int) -> Array:
        """The product's environment with itself. It is Hermitian, so both of its sides are carried alike."""
        check_room(WORKING_ENVIRONMENTS * left.nbytes, 3 * room_bytes)
        tensor, operator = ket[at].tensor.dense(), operators[at]
        half = _carried(left, operator, ket[at]).reshape(len(operator), len(tensor), 2, -1)
        turned = np.tensordot(operator.conj(), half, ((0, 2), (0, 2))).transpose(0, 2, 1, 3)
        made = tensor.reshape(-1, tensor.shape[2]).conj().T @ turned.reshape(len(turned), 2 * len(tensor), -1)
        return np.asarray(made.reshape(-1, made.shape[2]))

    lefts = backwards(np.ones((1, 1)), step, len(ket) - 1, lambda left: left.nbytes, room_bytes)
    right, right_sizes, sites, discarded = np.ones((1, 1)), [1], list[Site](), 0.0
    for at, left in zip(reversed(range(len(ket))), lefts, strict=True):
        tensor, operator = ket[at].tensor.dense(), operators[at]
        half = tensor.reshape(-1, tensor.shape[2]) @ right.reshape(operator.shape[1], tensor.shape[2], -1)
        half = np.tensordot(operator, half.reshape(len(half), len(tensor), 2, -1), ((1, 3), (0, 2)))
        rows = half.transpose(0, 2, 1, 3).reshape(len(left), -1)  # [(index, bond), (qubit, new bond)]
        density = rows.conj().T @ (left @ rows)
        if not (total := density.trace().real) > 0:
            return ket, 0.0
        weights, vectors, sizes = (
            _leading(density, truncation) if at else ([total], rows.conj().T / total**0.5, [1])
        )
        right, discarded = rows @ vectors, discarded + max(0.0, 1 - np.sum(weights) / total)
        made = _in_blocks(vectors.conj().T.reshape(len(weights), 2, -1), sizes, right_sizes)
        schmidt, right_sizes = np.sqrt(weights / np.sum(weights)), sizes
        sites.append(Site(at, made, schmidt, discarded=0.0 if at else discarded))
    return sites[::-1], float(total**0.5)


def _leading(density: Array, truncation: Truncation) -> tuple[Array, Array, list[int]]:
    """The eigenvalues and vectors that are kept, by sectors; and the sectors' sizes."""
    used = np.flatnonzero(density.diagonal())
    is_joined, labels, before = (density != 0)[np.ix_(used, used)], used, used[:0]
    while not np.array_equal(labels, before):  # Each state takes the least label of those joined to it.
        labels, before = np.where(is_joined | is_joined.T, labels, len(density)).min(axis=1), labels
    sectors = [used[labels == label] for label in np.unique(labels)]
    solved = [np.linalg.eigh(density[np.ix_(own, own)]) for own in sectors]
    all_weights = np.concatenate([weights[::-1] for weights, _ in solved])
    order = np.argsort(-all_weights, kind="stable")[: truncation.max_bond]
    kept = np.sort(order[all_weights[order] > max(truncation.cutoff, ROUNDING) * all_weights.max()])
    vectors, parts = np.zeros((len(density), len(used)), complex), sector_slices(list(map(len, sectors)))
    for own, part, (_, columns) in zip(sectors, parts, solved, strict=True):
        vectors[own, part] = columns[:, ::-1]
    return (
        all_weights[kept],
        vectors[:, kept],
        np.unique(np.sort(labels)[kept], return_counts=True)[1].tolist(),
    )


def _in_blocks(tensor: Array, left_sizes: list[int], right_sizes: list[int]) -> BlockTensor:
    blocks = [
        Block(left, qubit, right, tensor[rows, qubit, columns])
        for left, rows in enumerate(sector_slices(left_sizes))
        for qubit in (0, 1)
        for right, columns in enumerate(sector_slices(right_sizes))
    ]
    return BlockTensor.from_blocks(left_sizes, right_sizes, [each for each in blocks if each.matrix.any()])
