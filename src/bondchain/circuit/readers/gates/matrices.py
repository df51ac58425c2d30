"""The matrices that Qiskit would compute with the C library or with SciPy, with the same bits everywhere.

As in Qiskit, the first qubit is least significant.
"""

import math
from collections.abc import Sequence

import numpy as np

from bondchain.circuit import library
from bondchain.circuit.library import turn
from bondchain.circuit.readers.gates import algebra
from bondchain.mps.tensor import Array

_TURNED_STATES = {"r": [0, 1], "xx_plus_yy": [1, 2], "xx_minus_yy": [0, 3]}  # Each is `r` on these two.
_TAYLOR_TERMS = 15  # At a norm of 1/2, the rest is below 1e-18.
_LARGEST_NORM = 2.0**52  # Beyond it, the phases of an evolution have no digit left.


def of_standard_gate(name: str, angles: Sequence[float], has_open_control: bool) -> Array | None:
    """None if it is not known here."""
    if name == "global_phase":
        return turn(np.array([angles]))
    if turned := _TURNED_STATES.get(name):
        matrix = np.eye(2 if name == "r" else 4, dtype=complex)
        matrix[np.ix_(turned, turned)] = library.in_a_plane(*angles)
        return matrix
    if (gate := library.GATES.get(name)) is None:
        return None
    order = [0, 1] if gate.qubit_count == 1 else [2, 0, 3, 1] if has_open_control else [0, 2, 1, 3]
    return np.asarray(gate.unfold(np.array([angles])).matrices[0][np.ix_(order, order)])


def of_rotation_vector(x: float, y: float, z: float) -> Array:
    angle = math.sqrt(x * x + y * y + z * z)
    (half,) = turn(np.array([angle / 2]))
    generator = np.array([[complex(0, -z), complex(-y, -x)], [complex(y, -x), complex(0, z)]])
    return np.asarray(half.real * np.eye(2) + (half.imag / angle if angle else 0) * generator)


def of_fourier_transform(qubit_count: int) -> Array:
    places = np.arange(size := 2**qubit_count)
    return np.asarray(turn(np.outer(places, places) % size * (math.tau / size)) * (1 / math.sqrt(size)))


def of_evolution(hamiltonian: Array, time: float) -> Array:
    """exp(-iHt), by a series for a short step and then by squaring. What a symmetry forbids stays 0."""
    generator = -1j * (time * hamiltonian)
    norm = np.sqrt(algebra.squares(generator)).sum(axis=1).max()
    if not norm < _LARGEST_NORM:
        return np.full(hamiltonian.shape, math.nan, complex)
    squarings = max(0, math.frexp(norm)[1] + 1)
    step, identity = generator * math.ldexp(1, -squarings), np.eye(len(generator))
    change = step * (1 / _TAYLOR_TERMS)  # The result less the identity, which would round its digits away.
    for term in reversed(range(1, _TAYLOR_TERMS)):
        change = algebra.product(step * (1 / term), identity + change)
    for _ in range(squarings):
        change = 2 * change + algebra.product(change, change)
    return np.asarray(identity + change)
