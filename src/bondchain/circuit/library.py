"""The standard gates on one and two qubits, for many angles at once, with Qiskit's names and phases.

The bytes are the same on any CPU: real products and sums are exact to the standard, whereas the C library's
sine and NumPy's complex product change with FMA.
"""

import math
from collections.abc import Callable
from fractions import Fraction
from functools import cache

import numpy as np

from bondchain.circuit.operations import Gate, matrix_gate
from bondchain.mps.tensor import Array

Build = Callable[..., Array]

_QUARTER_TURN = (1.5707963267341256, 6.077100506303966e-11, 2.0222662487959506e-21)  # π/2, 33 bits at a time.
_SINE = [(-1) ** k / math.factorial(2 * k + 1) for k in range(8, 0, -1)]
_COSINE = [(-1) ** k / math.factorial(2 * k) for k in range(8, 0, -1)]
_ONE = 1 << 1152  # For numbers with enough digits to take whole turns from the largest float.
_QUARTERS = np.array([1, 1j, -1, -1j])


def turn(angles: Array) -> Array:
    """exp(i·angle), by Taylor series around the nearest quarter turn."""
    in_reach = np.abs(angles) < 1e6  # Beyond, the products below stop being exact.
    rest, is_finite = np.where(in_reach, angles, 0), np.isfinite(angles)
    quarters = np.rint(rest * (2 / math.pi))
    for part in _QUARTER_TURN:
        rest -= quarters * part
    if (is_huge := is_finite & ~in_reach).any():
        exact = list(map(quarters_and_rest, angles[is_huge].tolist()))
        quarters[is_huge], rest[is_huge] = np.array(exact, float).T
    square, sine, cosine = rest * rest, np.zeros_like(rest), np.zeros_like(rest)
    for sine_term, cosine_term in zip(_SINE, _COSINE, strict=True):
        sine, cosine = (sine + sine_term) * square, (cosine + cosine_term) * square
    result = np.asarray((1 + cosine + 1j * (rest + rest * sine)) * _QUARTERS[quarters.astype(int) & 3])
    result[~is_finite] = complex(math.nan, math.nan)
    return result


def quarters_and_rest(angle: float) -> tuple[int, Fraction]:
    """The nearest number of quarter turns, less whole turns, and the angle that is left."""
    (numerator, denominator), quarter = angle.as_integer_ratio(), _exact_quarter_turn()
    count, rest = divmod(numerator * _ONE // denominator + quarter // 2, quarter)
    return count % 4, Fraction(rest - quarter // 2, _ONE)


@cache
def _exact_quarter_turn() -> int:
    """In units of 1 / _ONE. It is the sum of 1, 1/3, 1/3 · 2/5, 1/3 · 2/5 · 3/7 and so on."""
    total, term, count = 0, _ONE, 0
    while term:
        count += 1
        total, term = total + term, term * count // (2 * count + 1)
    return total


def times(a: Array, b: Array) -> Array:
    """A complex product from real ones."""
    return np.asarray(a.real * b + 1j * (a.imag * b))


def _u(theta: Array, phi: Array, lam: Array) -> Array:
    half, row, column = turn(np.stack([theta / 2, phi, lam]))
    both = times(row, column)  # With turn(phi + lam), huge angles would give a matrix that is not unitary.
    return np.stack([half.real, -half.imag * column, half.imag * row, half.real * both], 1).reshape(-1, 2, 2)


def _phase(angle: Array) -> Array:
    return np.asarray(np.diag([1, 0]) + np.diag([0, 1]) * turn(angle)[:, None, None])


def _rotation(pauli: Array) -> Build:
    def build(angle: Array) -> Array:
        half = turn(angle / 2)[:, None, None]
        return np.asarray(half.real * np.eye(len(pauli)) + half.imag * (-1j * pauli))

    return build


def _controlled(target: Build) -> Build:
    def build(*angles: Array) -> Array:
        corner = target(*angles)
        matrices = np.zeros((*corner.shape[:-2], 4, 4), complex)
        matrices[..., :2, :2], matrices[..., 2:, 2:] = np.eye(2), corner
        return matrices

    return build


def in_a_plane(theta: float, phi: float) -> Array:
    """Qiskit's `r`: a rotation about an axis between X and Y."""
    half, axis = turn(np.array([theta / 2, phi]))
    across = -1j * (half.imag * axis)
    return np.array([[half.real, -across.conjugate()], [across, half.real]])


def _fixed(matrix: Array) -> Build:
    return lambda: matrix


_X, _Y, _Z = np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])
_HALF = math.sqrt(0.5)
_SX = np.array([[1 + 1j, 1 - 1j], [1 - 1j, 1 + 1j]]) / 2
SWAP = np.eye(4, dtype=complex)[[0, 2, 1, 3]]

# For the gates on one qubit, and then on two: how many angles each takes, and what makes its matrices.
_SINGLES: dict[str, tuple[int, Build]] = {
    "id": (0, _fixed(np.eye(2))),
    "x": (0, _fixed(_X)),
    "y": (0, _fixed(_Y)),
    "z": (0, _fixed(_Z)),
    "h": (0, _fixed((_X + _Z) * _HALF)),
    "s": (0, _fixed(np.diag([1, 1j]))),
    "sdg": (0, _fixed(np.diag([1, -1j]))),
    "t": (0, _fixed(np.diag([1, complex(_HALF, _HALF)]))),
    "tdg": (0, _fixed(np.diag([1, complex(_HALF, -_HALF)]))),
    "sx": (0, _fixed(_SX)),
    "sxdg": (0, _fixed(_SX.conj())),
    "p": (1, _phase),
    "rx": (1, _rotation(_X)),
    "ry": (1, _rotation(_Y)),
    "rz": (1, _rotation(_Z)),
    "u2": (2, lambda phi, lam: _u(np.full_like(phi, math.pi / 2), phi, lam)),
    "u3": (3, _u),
}
_DOUBLES: dict[str, tuple[int, Build]] = {
    **{
        f"c{name}": (_SINGLES[name][0], _controlled(_SINGLES[name][1]))
        for name in ("x", "y", "z", "h", "sx", "p", "rx", "ry", "rz", "u3")
    },
    "cu": (4, _controlled(lambda *angles: times(turn(angles[3])[:, None, None], _u(*angles[:3])))),
    "swap": (0, _fixed(SWAP)),
    "rxx": (1, _rotation(np.kron(_X, _X))),
    "ryy": (1, _rotation(np.kron(_Y, _Y))),
    "rzz": (1, _rotation(np.kron(_Z, _Z))),
    "rzx": (1, _rotation(np.kron(_Z, _X))),
}
_ALIASES = {"U": "u3", "u": "u3", "u1": "p", "phase": "p", "CX": "cx", "cu1": "cp", "cphase": "cp"}
BRAKET_NAMES = {  # Amazon Braket writes OpenQASM 3 with no include, and has its own names for these.
    **{"i": "id", "si": "sdg", "ti": "tdg", "v": "sx", "vi": "sxdg", "phaseshift": "p", "cnot": "cx"},
    **{"cv": "csx", "cphaseshift": "cp", "xx": "rxx", "yy": "ryy", "zz": "rzz", "ccnot": "ccx"},
}

GATES: dict[str, Gate] = {
    name: matrix_gate(angle_count, qubit_count, build)
    for qubit_count, table in enumerate([_SINGLES, _DOUBLES], 1)
    for name, (angle_count, build) in table.items()
}
GATES |= {alias: GATES[name] for alias, name in _ALIASES.items()}
WIDE_GATES = {"ccx", "cswap", "rccx", "rc3x", "c3x", "c3sqrtx", "c4x"}  # Qiskit knows their definitions.
GLOBAL_PHASE = matrix_gate(1, 1, lambda angle: np.eye(2) * turn(angle)[:, None, None])  # On any qubit.

# A circuit that uses no other standard gates is taken to come from a transpiler.
HARDWARE_GATES = {"rz", "sx", "x", "s", "id", "u", "U", "u1", "u2", "u3", "p", "r"}
HARDWARE_GATES |= {"cx", "cz", "ecr", "gphase"}
