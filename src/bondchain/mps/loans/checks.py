"""The owner's check of what has come back. No bit depends on this file.

A gate probes its vectors with one fixed mixture of them (`passes_probe` in kernel/split.c). The owner of a
lent gate applies the same probe. It has no merged matrix, so it takes the mixture through the old sites'
blocks and the gate. That checks the lender's merge as well, and on the way it gives what the new left blocks
must make of the same mixture. It takes a few passes over the blocks, where the part took a thousand.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from bondchain.mps.loans.parts import PairComponent, Strip
from bondchain.mps.native import count_terms
from bondchain.mps.tensor import Array, Block

PROBE_TOLERANCES = 1e-11, 1e-5  # In double and in single precision, as in kernel/split.c.
LEAST_LIGHT_WEIGHT = 1e-13  # So is this.
LIGHTEST_WEIGHED = 1e-15  # The kernel may find no states in a lighter component.
CHUNK_ENTRIES = 2**18  # They stay in the cache, and are little to copy into another precision.


class Weighing(NamedTuple):
    """As in kernel/loan.c."""

    weight: float  # Of the component's matrix.
    rest: float
    weights: Array  # Of its leading states.

    @classmethod
    def of(cls, numbers: Array, own: PairComponent, row_weights: Array) -> "Weighing | None":
        """None if the kernel cannot have made these numbers."""
        count, is_by_gram, weight, rest = numbers[:4].tolist()
        if not np.isfinite(numbers).all() or count % 1 or not 0 <= count <= own.most_kept:
            return None
        row_norms = numbers[4 + own.most_kept :]
        if row_norms.size and (row_norms.min() < 0 or not np.isclose(row_norms @ row_weights, weight, 1e-9)):
            return None
        is_sound = is_by_gram in (0, 1) and (
            weight > 0 if count else 0 <= weight < LIGHTEST_WEIGHED and not rest
        )
        return cls(weight, rest, numbers[4 : 4 + int(count)]) if is_sound else None

    @property
    def imbalance(self) -> float:
        return float(abs((self.weights.sum() + self.rest) / self.weight - 1)) if self.weights.size else 0.0


class OldPair(NamedTuple):
    blocks: tuple[list[Block], list[Block]]
    matrix: Array
    weights_by_sector: list[Array]  # The squared Schmidt values of the left bond.

    def row_weights(self, own: PairComponent) -> Array:
        return np.concatenate([self.weights_by_sector[sector] for sector, _ in own.row_strips])

    def times(self, own: PairComponent, vector: Array, is_transposed: bool = False) -> Array:
        """The component's matrix, or its transpose, times a vector."""
        left, right = ([b for b in self.blocks[side] if b[:3] in own.places[side]] for side in (0, 1))
        rows, columns = own.row_strips, own.column_strips
        gate = self.matrix.astype(vector.dtype).reshape(2, 2, 2, 2)  # p q s t
        if is_transposed:
            left, right = ([Block(b, s, a, m.T) for a, s, b, m in blocks] for blocks in (right, left))
            rows, columns, gate = columns, rows, gate.transpose(1, 0, 3, 2)
        middles: dict[int, Any] = defaultdict(int)  # For each sector of the middle bond: m q t.
        for m, t, b, block in right:
            qubits = _qubits(columns, b)
            middle = np.zeros((len(block), 2, 2), vector.dtype)
            middle[:, qubits, t] = _times(block, [vector[columns[b, q]] for q in qubits]).T
            middles[m] += middle
        image = np.zeros(own.columns if is_transposed else own.rows, vector.dtype)
        for a, s, m, block in left:
            qubits = _qubits(rows, a)
            mixed = [middles[m].reshape(-1, 4) @ gate[p, :, s].ravel() for p in qubits]
            for p, share in zip(qubits, _times(block, mixed), strict=True):
                image[rows[a, p]] += share
        return image


def _qubits(strips: dict[Strip, slice], sector: int) -> list[int]:
    return [qubit for qubit in (0, 1) if (sector, qubit) in strips]


def chunks(matrix: Array) -> Iterator[slice]:
    """Its rows, some at a time. The thread's watch sees the progress, and can stop it."""
    height = max(1, CHUNK_ENTRIES // matrix.shape[1])
    for top in range(0, len(matrix), height):
        count_terms(matrix[top : top + height].size)
        yield slice(top, top + height)


def _times(matrix: Array, vectors: Sequence[Array]) -> Array:
    """The matrix times each vector, in one pass along the way that it lies in memory."""
    images = np.zeros((len(vectors), len(matrix)), vectors[0].dtype)
    is_by_rows = matrix.strides[0] >= matrix.strides[1]
    for part in chunks(matrix if is_by_rows else matrix.T):
        for image, vector in zip(images, vectors, strict=True):
            if is_by_rows:
                image[part] = matrix[part] @ vector
            else:
                image += matrix[:, part] @ vector[part]
    return images


class Probed(NamedTuple):
    """What the probe has made of some of a component's kept vectors. The slices' shares of it add up."""

    rows: Array  # Those of V†.
    probe: Array
    mixture: Array  # V times the probe.
    residual: Array  # What the Gram matrix makes of that, less what it would of true eigenvectors.
    left_error: float  # How far the new left blocks are from the pair times V.


def probed(
    pair: OldPair, own: PairComponent, weights: Array, states: Array, left: Sequence[Array], right: Array,
    kept_weight: float,
) -> Probed:  # fmt: skip
    """`left` has a block for each strip of rows. It and `right` hold these of the component's states."""
    probe = ((states**2 % 7 - 2.5) / 4 + 1j * (states**2 % 11 - 4.5) / 4).astype(right.dtype)
    weighted = (weights[states] * probe).astype(right.dtype)
    mixture, expected = _times(right.T, [probe.conj(), weighted.conj()]).conj()
    image = pair.times(own, mixture)
    back = pair.times(own, (pair.row_weights(own) * image.conj()).astype(right.dtype), is_transposed=True)
    found = np.concatenate([_times(block, [probe])[0] for block in left]) * kept_weight**0.5
    left_error = _norm(found - image) / max(_norm(image), _norm(probe))
    return Probed(right, probe, mixture, back.conj() - expected, left_error)


def probe_error(shares: Sequence[Probed], scale: float) -> float:
    """As the gate measures it, if `scale` is the component's kept weight and these are all of its vectors."""
    mixture = np.sum([share.mixture for share in shares], axis=0)
    residual = np.sum([share.residual for share in shares], axis=0)
    probe = np.concatenate([share.probe for share in shares])
    overlaps = np.concatenate([_times(share.rows, [mixture])[0] for share in shares])
    return (_norm(residual) / scale + _norm(overlaps - probe)) / _norm(probe)


def strictness(row_weights: Array, light: float, weight: float) -> float | None:
    """By how much the probe magnifies all but the overlaps. None but in mixed precision."""
    light_weight = float(row_weights[row_weights < light].sum()) / 2
    if min(light_weight, weight) <= LEAST_LIGHT_WEIGHT * (1 + 1e-9):  # In doubt, this is the stricter probe.
        return None
    return float(np.clip((weight / light_weight) ** 0.5, 1, 1e6))


def _norm(vector: Array) -> float:
    return float(np.linalg.norm(vector.astype(complex)))
