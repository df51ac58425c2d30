"""The owner's check of what has come back. No bit depends on this file.

A gate probes its vectors with one fixed mixture of them (`passes_probe` in kernel/split.c). The owner of a
lent gate applies the same probe. It has no merged matrix, so it takes the mixture through the old sites'
blocks and the gate. That checks the lender's merge as well, and on the way it gives what the new left blocks
must make of the same mixture. It takes a few passes over the blocks, where the part took a thousand.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from bondchain.mps.loans.assembly import WrittenStates
from bondchain.mps.loans.parts import GateTry, PairComponent, Strip
from bondchain.mps.native import count_terms
from bondchain.mps.tensor import Array, Block

PROBE_TOLERANCES = 1e-11, 1e-5  # In double and in single precision, as in kernel/split.c.
# These three are multiples of the probe's tolerance. The owner does not round as the gate does.
# Only the owner can probe all slices, and below this the whole gate's probe passes too. A dense gate of bond
# 4,096 in single precision has 0.40 here and 0.45 there, and both grow with the root of the bond.
SURE_TO_PASS = 0.75
MAY_HAVE_PASSED = 2  # With less, a lender is believed that its own probe has passed.
PLAINLY_WRONG = 100
IMAGE_TOLERANCE = 1e-6  # The probe's phases are made by multiplying, so those of a large bond drift this far.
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


def _times(matrix: Array, vectors: Sequence[Array]) -> Array:
    """The matrix times each vector, in one pass along the way that it lies in memory."""
    images = np.zeros((len(vectors), len(matrix)), vectors[0].dtype)
    is_by_rows = matrix.strides[0] >= matrix.strides[1]
    count, length = matrix.shape if is_by_rows else matrix.T.shape
    for start in range(0, count, step := max(1, CHUNK_ENTRIES // length)):
        part = slice(start, start + step)
        count_terms(min(step, count) * length)
        for image, vector in zip(images, vectors, strict=True):
            if is_by_rows:
                image[part] = matrix[part] @ vector
            else:
                image += matrix[:, part] @ vector[part]
    return images


class Probed(NamedTuple):
    """What the probe has made of some of a component's kept vectors. The slices' shares of it add up."""

    mixture: Array  # V times the probe.
    residual: Array  # What the Gram matrix makes of that, less what it would make of true eigenvectors.

    def error(self, rows: Array, entries: Array, weight: float) -> float:
        """`rows` are those of V†, and `entries` are the probe's."""
        overlaps = _times(rows, [self.mixture])[0]
        return (_norm(self.residual) / max(weight, 1e-300) + _norm(overlaps - entries)) / _norm(entries)


def probe(pair: OldPair, written: WrittenStates, weights: Array, kept_weight: float) -> tuple[Probed, float]:
    """This also gives the error of these states in both sites. `weights` are all that the component keeps."""
    own, runs, left, right = written
    states = np.concatenate([np.arange(run.start, run.stop) for run in runs])
    entries = _probe_entries(states).astype(right.dtype)
    weighted = (weights[states] * entries).astype(right.dtype)
    mixture, expected = _times(right.T, [entries.conj(), weighted.conj()]).conj()
    image = pair.times(own, mixture)
    back = pair.times(own, (pair.row_weights(own) * image.conj()).astype(right.dtype), is_transposed=True)
    of_left = np.concatenate([_times(block, [entries])[0] for block in left]) * kept_weight**0.5
    left_error = _norm(of_left - image) / max(_norm(image), _norm(entries))
    # A light component may be what is left where heavy terms cancel, and the owner rounds those anew.
    scale = (abs(float(weights.sum())) * max(1.0, kept_weight)) ** 0.5
    found = Probed(mixture, back.conj() - expected)
    return found, found.error(right, entries, scale) + left_error


def are_images_sound(images: Array) -> bool:
    """Each term of an image is a Hermitian matrix times the probe (kernel/reweighting.c).

    So the overlap of the probe with any sum of them is real.
    """
    of_sites = images.view(complex).reshape(2, -1, 2).sum(axis=2)
    turns = np.cumprod(np.append(0.6 + 0.8j, np.full(of_sites.shape[1] - 1, 0.28 + 0.96j)))
    phases = np.cumprod(np.append(1, turns[:-1]))
    if not np.isfinite(of_sites).all():
        return False
    return bool(
        np.all(abs((of_sites @ phases.conj()).imag) <= IMAGE_TOLERANCE * (1 + abs(of_sites).sum(axis=1)))
    )


def kept_tallies_error(written: WrittenStates, tallies: Array, kept_weight: float) -> float:
    """How far the weights that a part says its rows keep are from those of its new left blocks."""
    found = np.concatenate([np.vecdot(block, block).real for block in written.left])
    return float(np.max(abs(tallies / kept_weight - found)) / max(1.0, found.max()))


def lost_tallies_error(row_weights: Array, tallies: Array, weighing: Weighing, kept: int) -> float:
    """How much more a part's rows are said to lose than their component's weights allow, as a share."""
    if not tallies.min() >= 0:
        return np.inf
    return float(row_weights @ tallies - weighing.weights[kept:].sum() - weighing.rest) / weighing.weight


def do_slices_pass(attempt: GateTry, shares: Sequence[Probed], rows: Array, weighing: Weighing) -> bool:
    """Would the whole gate's probe surely pass these vectors? `rows` are all that their component keeps."""
    whole = Probed(*(np.sum(vectors, axis=0) for vectors in zip(*shares, strict=True)))
    weight = float(weighing.weights[: len(rows)].sum())
    error = whole.error(rows, _probe_entries(np.arange(len(rows))), weight) + weighing.imbalance
    return error < SURE_TO_PASS * PROBE_TOLERANCES[attempt.is_single]


def _probe_entries(states: Array) -> Array:
    return np.asarray((states**2 % 7 - 2.5) / 4 + 1j * (states**2 % 11 - 4.5) / 4)


def _norm(vector: Array) -> float:
    return float(np.linalg.norm(vector.astype(complex)))
