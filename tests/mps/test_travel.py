"""The bound on how far gates carry an error."""

from itertools import product

import numpy as np
from qiskit.quantum_info import Pauli
from scipy.linalg import expm

from bondchain.mps.travel import band_speeds, reach


def test_no_gate_hands_on_more_than_twice_its_speed():
    """Any gate is one of these between one-qubit gates. It moves an operator by its phases' spread."""
    pairs, first = np.array([Pauli(2 * letter).to_matrix() for letter in "XYZ"]), np.zeros(1, int)
    for size, y, z in product(np.geomspace(1e-4, np.pi / 4, 60), [0, 0.5, 1], [-1, -0.3, 0, 0.3, 1]):
        generator = size * np.tensordot([1, y, y * z], pairs, 1)
        (speed,) = band_speeds(first, first, expm(1j * generator)[None], 1)
        assert min(1, np.ptp(np.linalg.eigvalsh(generator))) <= 2 * speed


def test_strong_and_unknown_gates_reach_one_site_in_each_layer():
    assert reach([0.4, 0.81, 1], 90, 90) == reach([], 90, 90) == 90
    assert 30 < reach([0, 1, 0.01], 90, 90) < 31
