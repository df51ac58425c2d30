"""A unitary or a state as gates on one and two qubits. In every matrix the first qubit is most significant.

Whatever shapes a gate comes from algebra.py, or is exact, so that every processor makes the same gates.
Only the SVD, QR, Schur and cosine-sine decompositions are used. Their factors are unitary to rounding
however tiny the entries and however close the eigenvalues.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from bondchain.circuit.library import turn
from bondchain.circuit.operations import adjoint
from bondchain.circuit.readers.gates import algebra
from bondchain.circuit.refusals import Refusal, check_gate_count
from bondchain.mps.tensor import Array

TOLERANCE = 1e-10  # How far a synthesis may leave a state from where it should be.
NEGLIGIBLE = 1e-13  # A Schmidt value below this is the rounding of an SVD.
MOST_SITE_QUBITS = 9  # A wider gate takes minutes. A state that needs one may be better taken as dense.

_CX_ROWS = [0, 1, 3, 2]  # A CX puts the rows of a matrix in this order.
_PAULIS = {"Y": np.array([[0, -1j], [1j, 0]]), "Z": np.diag([1, -1])}


class Factor(NamedTuple):
    """One gate of a synthesis."""

    matrix: Array
    qubits: tuple[int, ...]


def of_unitary(matrix: Array, qubits: Sequence[int]) -> list[Factor]:
    """The quantum Shannon decomposition (Shende, Bullock and Markov, 2006), held against the matrix."""
    check_gate_count(matrix.size)
    count, probe = len(qubits), generic_state(len(matrix))
    factors = list(_shannon(matrix, tuple(range(count))))
    if not is_close(applied(factors, probe), matrix @ probe):
        problem = f"a gate on {count} qubits cannot be decomposed accurately."
        raise Refusal(problem, "write it as a product of gates on fewer qubits.")
    return [Factor(each, tuple(qubits[at] for at in places)) for each, places in factors]


def of_isometry(columns: Array, inputs: Array, qubits: Sequence[int]) -> list[Factor]:
    """A gate that takes the basis state inputs[k] to columns[:, k]."""
    matrix = np.empty((len(columns),) * 2, complex)
    matrix[:, inputs] = columns
    matrix[:, np.setdiff1d(range(len(columns)), inputs)] = algebra.completed(columns)[:, len(inputs) :]
    return of_unitary(matrix, qubits)


def of_states(vectors: Array, qubits: Sequence[int]) -> list[Factor]:
    """Prepare the orthonormal vectors[k] where the first qubits spell k and the others are in |0>.

    That is done site by site of their matrix product, so that little entanglement costs little.
    The bond to the left of a site is kept in the qubits that begin at that site. The site's gate turns them
    into its own qubit, followed by the bond to its right.
    """
    gates, rest = [], vectors.reshape(-1, 1)  # rest[k and the qubits so far, right bond]
    for site in reversed(range(len(qubits))):
        right = rest.shape[1]
        rest, values, rows = algebra.orthogonal_columns(rest.reshape(-1, 2 * right))
        left = int(np.sum(values > NEGLIGIBLE))
        rest = rest[:, :left]
        if site == 0:
            rows = algebra.product(nearest_isometry(rest), rows[:left])  # Its left bond is k itself.
        left_width, width = (left - 1).bit_length(), (right - 1).bit_length() + 1
        columns = np.zeros((2, 2 ** (width - 1), left), complex)
        columns[:, :right] = rows[:left].T.reshape(2, right, left)
        inputs = np.arange(left) << (width - left_width)
        if len(vectors) == 1 and width > MOST_SITE_QUBITS and 2 * width >= len(qubits):
            return _of_dense_state(vectors[0], qubits)
        gates.append((columns.reshape(-1, left), inputs, qubits[site : site + width]))
    return [factor for gate in reversed(gates) for factor in of_isometry(*gate)]


def _of_dense_state(vector: Array, qubits: Sequence[int]) -> list[Factor]:
    """Each qubit is turned as the later ones say (Möttönen and others, 2005). That needs no decomposition."""
    factors, weights, phases = list[Factor](), algebra.squares(vector), algebra.angles(vector)
    for place, target in enumerate(qubits):
        (low, high), (low_phases, high_phases) = weights.reshape(2, -1), phases.reshape(2, -1)
        tilts, controls = 2 * algebra.angles(np.sqrt(low) + 1j * np.sqrt(high)), qubits[place + 1 :]
        factors[:0] = [
            *_rotations("Y", tilts, controls, target),
            *_rotations("Z", high_phases - low_phases, controls, target),
        ]
        weights, phases = low + high, (low_phases + high_phases) / 2
    return [*factors, Factor(turn(phases) * np.eye(2), (qubits[0],))]


def of_multiplexer(blocks: Array, controls: Sequence[int], target: int) -> list[Factor]:
    """The 2x2 matrix blocks[k] acts on the target where the controls spell k."""
    top = blocks[:, 0]
    determinants = algebra.scaled(top[:, 0], blocks[:, 1, 1:]) - algebra.scaled(top[:, 1], blocks[:, 1, :1])
    phases = algebra.angles(determinants[:, 0]) / 2
    columns = algebra.scaled(turn(-phases), blocks[:, :, 0]).T
    (upper, lower), (cosines, sines) = algebra.angles(columns), np.sqrt(algebra.squares(columns))
    factors = [
        *_rotations("Z", -upper - lower, controls, target),
        *_rotations("Y", 2 * algebra.angles(cosines + 1j * sines), controls, target),
        *_rotations("Z", lower - upper, controls, target),
    ]
    for count in reversed(range(len(controls))):
        even, odd = phases.reshape(-1, 2).T
        factors += _rotations("Z", odd - even, controls[:count], controls[count])
        phases = (even + odd) / 2
    return [*factors, Factor(turn(phases) * np.eye(2), (target,))]


def inverted(factors: Sequence[Factor]) -> list[Factor]:
    return [Factor(adjoint(matrix), qubits) for matrix, qubits in reversed(factors)]


def applied(factors: Iterable[Factor], states: Array) -> Array:
    """The gates applied to one state, or to each column of a matrix. Qubit 0 is most significant."""
    count = len(states).bit_length() - 1
    tensor = states.reshape(*[2] * count, -1)
    for matrix, qubits in factors:
        order = [*qubits, *(axis for axis in range(count + 1) if axis not in qubits)]
        moved = tensor.transpose(order)
        acted = algebra.product(matrix, moved.reshape(len(matrix), -1))
        tensor = acted.reshape(moved.shape).transpose(np.argsort(order))
    return np.asarray(tensor.reshape(states.shape))


def eigenphases(matrix: Array) -> tuple[Array, Array]:
    """Of a unitary: its phases in (-π, π], and its eigenvectors, which are orthonormal."""
    values, vectors = algebra.eigenvectors(matrix)
    phases = algebra.angles(values)
    return np.where(phases < TOLERANCE - np.pi, phases + 2 * np.pi, phases), vectors


def nearest_isometry(matrix: Array) -> Array:
    """Of a matrix that is nearly one. It may be a state of millions of amplitudes."""
    columns, lengths, rows = algebra.orthogonal_columns(matrix)
    return algebra.product(columns * (1 / lengths), rows)


def generic_state(size: int) -> Array:
    """A fixed state with no structure, which shows an error in any column of a gate."""
    state = np.random.default_rng(0).normal(size=2 * size).view(complex)
    return np.asarray(state / np.linalg.norm(state))


def is_close(found: Array, wanted: Array) -> bool:
    return bool(np.linalg.norm(found - wanted) <= TOLERANCE)


def _shannon(matrix: Array, qubits: tuple[int, ...]) -> Iterator[Factor]:
    half = len(matrix) // 2
    if len(qubits) <= 2:
        yield Factor(matrix, qubits)
    elif not (matrix[:half, half:].any() or matrix[half:, :half].any()):
        yield from _either(matrix[:half, :half], matrix[half:, half:], qubits)
    else:
        after, angles, before = algebra.cosine_sine(matrix)
        yield from _either(before[0], before[1], qubits)
        yield from _rotations("Y", 2 * angles, qubits[1:], qubits[0])
        yield from _either(after[0], after[1], qubits)


def _either(if_zero: Array, if_one: Array, qubits: tuple[int, ...]) -> Iterator[Factor]:
    """The first qubit chooses which of two gates acts on the others: V D W or V D† W, with D diagonal."""
    if np.array_equal(if_zero, if_one):
        yield from _shannon(if_zero, qubits[1:])
        return
    phases, vectors = eigenphases(algebra.product(if_zero, adjoint(if_one)))
    first = algebra.scaled(turn(phases / 2), algebra.product(adjoint(vectors), if_one))
    # Rounding would lengthen each part a little, twice as much at each level, and the parts add up.
    yield from _shannon(algebra.polished(first), qubits[1:])
    yield from _rotations("Z", -phases, qubits[1:], qubits[0])
    yield from _shannon(algebra.polished(vectors), qubits[1:])


def _rotations(axis: str, angles: Array, controls: Sequence[int], target: int) -> Iterator[Factor]:
    """Turn the target by angles[k] where the controls spell k.

    CX gates walk through the parities of the controls in Gray code, and each parity turns by its term in the
    Walsh transform of the angles. The first control is used most often, so it should be the nearest.
    """
    terms, used = angles.reshape([2] * len(controls)), list[int]()
    for control in controls:
        low, high = np.moveaxis(terms, len(used), 0)
        if np.array_equal(low, high):
            terms = low
        else:
            terms = np.stack([low + high, low - high], len(used)) / 2
            used.append(control)
    halves = np.asarray(terms).T.reshape(-1, 1, 1) / 2  # Bit j of the index is for used[j].
    turns = (turned := turn(halves)).real * np.eye(2) - 1j * turned.imag * _PAULIS[axis]
    if not used:
        yield Factor(turns[0], (target,))
        return
    for step, matrix in enumerate(np.kron(np.eye(2), turns)[_gray_code(len(turns))][:, _CX_ROWS], 1):
        changing = min((step & -step).bit_length(), len(used)) - 1
        yield Factor(matrix, (used[changing], target))


def _gray_code(count: int) -> Array:
    return np.arange(count) ^ np.arange(count) >> 1
