"""Environments: all of <psi|psi> on one side of a bond, as a matrix in blocks.

Truncation leaves the chain only roughly canonical, so nothing here assumes that an environment is diagonal.

    +--[ B ]-- ket        ket --[ B ]--+
    L    |                        |    R         L[bra, ket] and R[ket, bra] are Hermitian, with trace 1.
    +--[ B*]-- bra        bra --[ B*]--+

Each crosses a site in two products. What lies between the two, a *half*, has a site's shape, and the inner
product of a left half with a right half is <psi|psi>. So local observables need no further products.

Sites, halves and environments are all dictionaries of blocks, keyed by sectors (tensor.py). A block that is
absent is zero. With a symmetry an environment has blocks only on its diagonal, but nothing relies on that:
a Pauli X inside it moves them off the diagonal, and so does a gate that broke the symmetry.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from bondchain.mps.gate import matmul, single_threaded
from bondchain.mps.tensor import Array, BlockTensor, Place, sector_slices

Environment = dict[tuple[int, int], Array]  # By the sectors of its rows and its columns.
Half = dict[Place, Array]

# Environments have trace 1 and rounding errors near 1e-16. Dividing by less than this would magnify those.
LEAST_WEIGHT = 1e-12
SMALLEST_SECTORS = 8  # If a bond's sectors are smaller on average, Python's overhead outweighs their gain.


class SiteBlocks(NamedTuple):
    """A site's tensor, in the sectors that the readout uses."""

    left_sizes: tuple[int, ...]
    right_sizes: tuple[int, ...]
    blocks: Half

    @classmethod
    def of(cls, tensor: BlockTensor) -> "SiteBlocks":
        pattern = tensor.pattern
        left, right = sectors(pattern.left_sizes), sectors(pattern.right_sizes)
        if (whole := _as_one_block(tensor)) is not None:
            return cls(left, right, _by_qubit(whole))
        if (left, right) == pattern[:2]:
            return cls(left, right, {(a, s, b): matrix for a, s, b, matrix in tensor.blocks()})
        whole, rows, columns = tensor.dense(), sector_slices(left), sector_slices(right)
        places = np.ndindex(len(left), 2, len(right))
        blocks = {(a, s, b): whole[rows[a], s, columns[b]] for a, s, b in places}
        return cls(left, right, {place: block for place, block in blocks.items() if block.any()})


def sectors(sizes: tuple[int, ...]) -> tuple[int, ...]:
    """The sizes of the sectors in which a bond is read. Both sites on the bond come to the same."""
    return sizes if len(sizes) == 1 or sum(sizes) >= SMALLEST_SECTORS * len(sizes) else (sum(sizes),)


def diagonal(weights: Array, sizes: Sequence[int]) -> Environment:
    """The environment with this diagonal, rescaled to trace 1."""
    parts = enumerate(sector_slices(sizes))
    environment = {(sector, sector): np.diag(weights[part].astype(complex)) for sector, part in parts}
    rescale(environment)
    return environment


def cross_from_left(left: Environment, tensor: BlockTensor, threads: int) -> tuple[Half, Environment]:
    """The half, and the environment beyond the site. A site without sectors takes two products, not four."""
    if (whole := _as_one_block(tensor)) is None or not left:
        site = SiteBlocks.of(tensor).blocks
        half = left_half(left, site, threads)
        return half, close_left(half, site, threads)
    left_bond, _, right_bond = whole.shape
    both = matmul(left[0, 0], whole.reshape(left_bond, -1), threads).reshape(whole.shape)
    beyond = matmul(whole.reshape(-1, right_bond).conj().T, both.reshape(-1, right_bond), threads)
    return _by_qubit(both), {(0, 0): beyond}


def cross_from_right(right: Environment, tensor: BlockTensor, threads: int) -> tuple[Half, Environment]:
    if (whole := _as_one_block(tensor)) is None or not right:
        site = SiteBlocks.of(tensor).blocks
        half = right_half(site, right, threads)
        return half, close_right(half, site, threads)
    left_bond, _, right_bond = whole.shape
    both = matmul(whole.reshape(-1, right_bond), right[0, 0], threads).reshape(whole.shape)
    beyond = matmul(both.reshape(left_bond, -1), whole.reshape(left_bond, -1).conj().T, threads)
    return _by_qubit(both), {(0, 0): beyond}


def _as_one_block(tensor: BlockTensor) -> Array | None:
    """The dense tensor, if both of its bonds are read as one sector."""
    left_sizes, right_sizes, _ = tensor.pattern
    if len(sectors(left_sizes)) > 1 or len(sectors(right_sizes)) > 1:
        return None
    return tensor.data.reshape(tensor.shape) if tensor.fill == 1 else tensor.dense()


def _by_qubit(whole: Array) -> Half:
    return {(0, 0, 0): whole[:, 0], (0, 1, 0): whole[:, 1]}


def left_half(left: Environment, site: Half, threads: int) -> Half:
    """Its blocks are keyed (bra, qubit, ket)."""
    by_ket = defaultdict(list)
    for (bra, ket), block in left.items():
        by_ket[ket].append((bra, block))
    half: Half = {}
    for (a, s, b), matrix in site.items():
        for bra, block in by_ket[a]:
            _add(half, (bra, s, b), matmul(block, matrix, threads))
    return half


def right_half(site: Half, right: Environment, threads: int) -> Half:
    """Its blocks are keyed (ket, qubit, bra)."""
    by_ket = defaultdict(list)
    for (ket, bra), block in right.items():
        by_ket[ket].append((bra, block))
    half: Half = {}
    for (a, s, b), matrix in site.items():
        for bra, block in by_ket[b]:
            _add(half, (a, s, bra), matmul(matrix, block, threads))
    return half


def close_left(half: Half, site: Half, threads: int) -> Environment:
    """The environment on the site's right bond, not yet rescaled."""
    by_row = defaultdict(list)
    for (bra, s, ket), block in half.items():
        by_row[bra, s].append((ket, block))
    left: Environment = {}
    for (a, s, b), matrix in site.items():
        adjoint = matrix.conj().T
        for ket, block in by_row[a, s]:
            _add(left, (b, ket), matmul(adjoint, block, threads))
    return _without_zeros(left)


def close_right(half: Half, site: Half, threads: int) -> Environment:
    """The environment on the site's left bond, not yet rescaled."""
    by_column = defaultdict(list)
    for (ket, s, bra), block in half.items():
        by_column[s, bra].append((ket, block))
    right: Environment = {}
    for (a, s, b), matrix in site.items():
        adjoint = matrix.conj().T
        for ket, block in by_column[s, b]:
            _add(right, (ket, a), matmul(block, adjoint, threads))
    return _without_zeros(right)


def _add(blocks: Half | Environment, key: tuple[int, ...], fresh: Array) -> None:
    """`fresh` must be the caller's own: it may be written to later."""
    total = blocks.setdefault(key, fresh)  # type: ignore[arg-type]
    if total is not fresh:
        total += fresh


def _without_zeros(environment: Environment) -> Environment:
    """A bond that is read as one sector hands on blocks of zeros, which would spread along the chain."""
    if len(environment) == 1:
        return environment
    return {key: block for key, block in environment.items() if key[0] == key[1] or block.any()}


def on_qubit(operator: Array, half: Half) -> Half:
    """A 2x2 matrix on the physical leg of a half.

    Each factor is real or imaginary, because NumPy rounds a full complex product differently on some CPUs.
    """
    result: Half = {}
    columns = operator.T.tolist()
    for (a, s, b), block in half.items():
        for qubit, entry in enumerate(columns[s]):
            for factor in filter(None, (entry.real, entry.imag * 1j)):
                _add(result, (a, qubit, b), block * factor)
    return result


def close_with_each_pauli(
    close: Callable[[Half, Half, int], Environment], half: Half, site: Half, threads: int
) -> dict[str, Environment]:
    """What `close` gives with X, Y or Z on the half's qubit, for the price of one and a half of them.

    Each is a sum of the four *parts* in which the bra's qubit and the ket's have fixed values. The half must
    come from a Hermitian environment: then part (1, 0) is the adjoint of part (0, 1).
    """

    def part(bra: int, ket: int) -> Environment:
        moved = {(a, bra, b): block for (a, s, b), block in half.items() if s == ket}
        return close(moved, {place: block for place, block in site.items() if place[1] == bra}, threads)

    up, down, raised = part(0, 0), part(1, 1), part(0, 1)
    lowered = {(column, row): np.conjugate(block.T, order="C") for (row, column), block in raised.items()}
    return {
        "X": combined((1, raised), (1, lowered)),
        "Y": combined((-1j, raised), (1j, lowered)),
        "Z": combined((1, up), (-1, down)),
    }


def combined(*terms: tuple[complex, Environment]) -> Environment:
    """A sum of environments, each with a real or an imaginary factor."""
    total: Environment = {}
    for factor, environment in terms:
        for key, block in environment.items():
            _add(total, key, block * factor)
    return total


def join(left: Environment, right: Environment) -> float:
    """The trace of the product of two Hermitian environments of one bond."""
    return math.fsum(overlap(block, right[key]) for key, block in left.items() if key in right)


def pauli_traces(left: Half, right: Half, letters: str) -> dict[str, float]:
    """Join two halves with a Pauli matrix between them: for I and Z, and for X and Y if they are named."""
    flips = "X" in letters or "Y" in letters
    weights, traces = [0.0, 0.0], {"X": 0.0, "Y": 0.0}
    for (a, s, b), block in left.items():
        if (a, s, b) in right:
            weights[s] += overlap(block, right[a, s, b])
        if flips and (flipped := right.get((a, 1 - s, b))) is not None:
            if "X" in letters:
                traces["X"] += overlap(block, flipped)
            if "Y" in letters:
                traces["Y"] += overlap(block * (-1j if s else 1j), flipped)
    return traces | {"I": weights[0] + weights[1], "Z": weights[0] - weights[1]}


def reweighting(left: Half, right: Half, schmidt: Array, sizes: Sequence[int]) -> float:
    """The share of the weight that truncations elsewhere have moved among the states of a site's left bond.

    The Schmidt values give the states' weights as of the bond's last gate, and the halves their true weights.
    """
    weights, parts = np.zeros(len(schmidt)), sector_slices(sizes)
    for place, block in left.items():
        if place in right:
            weights[parts[place[0]]] += np.einsum(
                "ak,ak->a", tidy(block).view(float), tidy(right[place]).view(float)
            )
    weights *= inverse(math.fsum(weights.tolist()))
    return math.fsum(np.abs(weights - schmidt**2).tolist()) / 2


def overlap(left: Array, right: Array) -> float:
    """The real part of the inner product of two blocks, summed in double precision."""
    return float(np.einsum("k,k->", tidy(left).ravel().view(float), tidy(right).ravel().view(float)))


def tidy(array: Array) -> Array:
    """In complex128. NumPy takes other paths, with other rounding, through strided or unaligned arrays."""
    array = np.ascontiguousarray(array, complex)
    return array if array.flags.aligned else array.copy()


def rescale(environment: Environment) -> float:
    """Give the environment trace 1, in place. Returns the factor that did it."""
    factor = inverse(_trace(environment))
    for block in environment.values():
        block *= factor
    return factor


def _trace(environment: Environment) -> float:
    diagonals: list[float] = []
    for (row, column), block in environment.items():
        diagonals += block.diagonal().real.tolist() if row == column else ()
    return math.fsum(diagonals)


def inverse(weight: float) -> float:
    """1 / weight. Hard truncation on two bonds at once can leave no state at all; then everything reads 0."""
    return 1 / float(weight) if weight > LEAST_WEIGHT else 0.0


def weighted(environment: Environment, schmidt: Array, sizes: Sequence[int]) -> Environment:
    """A right environment with each of the bond's states weighted by its Schmidt value. It has trace 1."""
    values = [schmidt[part] for part in sector_slices(sizes)]
    result = {(a, b): block * np.outer(values[a], values[b]) for (a, b), block in environment.items()}
    trace = _trace(result)
    return {key: block * (1 / trace) for key, block in result.items()} if trace > 0 else result


def distance(first: Environment, second: Environment) -> float:
    """The Frobenius norm of their difference, over that of the larger of them."""
    keys = sorted(first.keys() | second.keys())
    difference = _squared_norm(first.get(key, 0) - second.get(key, 0) for key in keys)  # type: ignore[misc]
    size = max(_squared_norm(first.values()), _squared_norm(second.values()))
    return math.sqrt(difference / size) if size else 0.0


def _squared_norm(blocks: Iterable[Array]) -> float:
    return math.fsum(overlap(block, block) for block in map(tidy, blocks))


def schmidt_values(left: Environment, right: Environment, sizes: Sequence[int]) -> Array:
    """The true Schmidt values of a bond, descending and normalised, from its two environments.

    Their squares are the eigenvalues of left @ right, but going through the factors keeps the small ones.
    """
    if all(row == column for row, column in (*left, *right)):
        problems = [(tidy(left[key]), tidy(right[key])) for key in left if key in right]
    else:
        problems = [(_dense(left, sizes), _dense(right, sizes))]
    with single_threaded():
        found = [np.linalg.svd(_factor(a).conj().T @ _factor(b), compute_uv=False) for a, b in problems]
    values = -np.sort(-np.concatenate([*found, np.zeros(sum(sizes) - sum(map(len, found)))]))
    return np.asarray(values * np.sqrt(inverse(np.sum(values**2))))


def _dense(environment: Environment, sizes: Sequence[int]) -> Array:
    matrix, parts = np.zeros((sum(sizes), sum(sizes)), complex), sector_slices(sizes)
    for (row, column), block in environment.items():
        matrix[parts[row], parts[column]] = block
    return matrix


def entropy_bits(schmidt: Array) -> float:
    weights = schmidt[schmidt > 1e-150] ** 2
    # NumPy's logarithms round differently with AVX-512 than without.
    return max(0.0, -math.fsum(weight * math.log2(weight) for weight in weights.tolist()))


def _factor(environment: Array) -> Array:
    """F, where F @ F† is the environment."""
    try:
        return np.linalg.cholesky(environment)
    except np.linalg.LinAlgError:  # Singular: a truncation elsewhere has emptied some of this bond's states.
        weights, vectors = np.linalg.eigh(environment)
        return np.asarray(vectors * np.sqrt(np.where(weights > 1e-15 * weights[-1], weights, 0)))


def size_bytes(blocks: Half | Environment | None) -> int:
    return sum([block.nbytes for block in blocks.values()]) if blocks else 0


def dense_bytes(tensor: BlockTensor) -> int:
    """The size of a half that has all its blocks. A Pauli X, or a broken symmetry elsewhere, can fill one."""
    return 32 * tensor.shape[0] * tensor.shape[2]


def crossing_bytes(tensor: BlockTensor) -> int:
    """The most memory to carry an environment over a site: the half, copies of blocks, environments."""
    return 3 * dense_bytes(tensor) + 32 * (tensor.shape[0] ** 2 + tensor.shape[2] ** 2)


def product_cost_s(rows: int, tensor: BlockTensor) -> float:
    """A model of the time that a typical core takes to multiply this many rows by a site."""
    return 1e-5 + 2e-10 * rows * tensor.fill * tensor.data.size
