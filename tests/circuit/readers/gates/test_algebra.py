"""Our own decompositions hold on the matrices that are hard for them. NumPy is the oracle."""

import subprocess
import sys

import numpy as np
import pytest
import scipy.linalg
from scipy.stats import unitary_group

from bondchain.circuit.readers.gates import algebra, kinds, synthesis

SCALES = [0, 1e-200, 1e-31, 1e-20, 1e-16, 1e-12, 1e-8, 1e-4, 1]


def hard_unitaries(size, seed):
    """Sparse ones, and ones whose eigenvalues or singular values are equal, each also nudged."""
    rng = np.random.default_rng(seed)
    basis, half = unitary_group.rvs(size, random_state=rng), unitary_group.rvs(size // 2, random_state=rng)
    phases, identity = rng.choice([1, -1, 1j], size), np.eye(size)
    plain = [identity, np.roll(identity, 1, 0), identity[rng.permutation(size)] * phases]
    plain += [scipy.linalg.dft(size, "sqrtn"), basis * phases @ basis.conj().T]
    plain += [np.kron(half, [[0, 1], [1, 0]]), np.kron([[0.6, 0.8], [-0.8, 0.6]], half)]
    for scale in SCALES:
        nudge = scipy.linalg.expm(1j * scale * (basis + basis.conj().T))
        yield from (each @ nudge for each in plain)


def assert_close(found, wanted):
    assert np.abs(found - wanted).max() < 1e-12


@pytest.mark.parametrize("size", [4, 8, 32])
def test_eigenvectors_and_the_cosine_sine_decomposition(size, seed=0):
    for matrix in hard_unitaries(size, seed):
        values, vectors = algebra.eigenvectors(matrix)
        assert_close(vectors * values @ vectors.conj().T, matrix)
        after, angles, before = algebra.cosine_sine(matrix)
        cosines, sines = np.diag(np.cos(angles)), np.diag(np.sin(angles))
        middle = np.block([[cosines, -sines], [sines, cosines]])
        assert_close(scipy.linalg.block_diag(*after) @ middle @ scipy.linalg.block_diag(*before), matrix)
        for factor in vectors, *after, *before:
            assert_close(factor @ factor.conj().T, np.eye(len(factor)))


def test_a_column_of_each_is_prepared_as_a_state(seed=0):
    for matrix in hard_unitaries(32, seed):
        factors = synthesis.of_states(matrix[None, :, 3], range(5))
        assert_close(synthesis.applied(factors, np.eye(32)[0]), matrix[:, 3])


@pytest.mark.parametrize("shape", [(1, 2), (2, 8), (8, 8), (2**16, 2)])
def test_the_lengths_of_orthogonal_columns_are_the_singular_values(shape):
    for matrix in np.ones(shape), np.random.default_rng(0).normal(size=shape) * np.exp(0.3j):
        matrix /= np.linalg.norm(matrix)
        columns, lengths, rows = algebra.orthogonal_columns(matrix)
        assert_close(columns @ rows, matrix)
        assert_close(rows @ rows.conj().T, np.eye(min(shape)))
        assert_close(lengths, scipy.linalg.svdvals(matrix))


def test_a_long_state_with_rounded_digits_is_mended_in_little_memory():
    state = np.full((2**20, 1), 2**-10 * np.exp(0.3j))
    assert_close(kinds.orthonormal(state * (1 + 1e-8), "initialize"), state)


def test_scipys_blas_is_loaded_before_qiskit_can_use_it():
    script = "import sys, bondchain.circuit.readers.gates.kinds; assert 'scipy.linalg' in sys.modules"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_angles_and_powers():
    numbers = np.array([0, 1, -1, 1j, -1j, 1e-20j, *(2 * np.exp(1j * np.linspace(-3.14, 3.14, 999)))])
    assert np.abs(algebra.angles(numbers) - np.angle(numbers)).max() < 2e-15
    matrix = unitary_group.rvs(4, random_state=0)
    for exponent in 0, 1, 6, 77:
        assert_close(algebra.power(matrix, exponent), np.linalg.matrix_power(matrix, exponent))


@pytest.mark.parametrize("seed", range(4))
def test_a_long_state_whose_amplitudes_repeat_is_prepared(seed):
    """The roundings in a long sum of equal terms do not cancel. Only the outer qubits are entangled."""
    ends = np.random.default_rng(seed).normal(size=(4, 1, 8)).view(complex)
    state = np.tile(ends / np.linalg.norm(ends) / 2**7, (1, 2**14, 1))
    columns, _, rows = algebra.orthogonal_columns(state.reshape(-1, 4))
    assert_close(columns @ rows, state.reshape(-1, 4))
    assert synthesis.of_states(state.reshape(1, -1), range(18))


def test_a_long_state_whose_amplitudes_repeat_keeps_its_norm():
    """Qiskit's StatePreparation refuses one that is off by 1e-10."""
    state = np.full((900_001, 1), 900_001**-0.5 * (1 + 1e-8), complex)
    assert abs(np.sum(abs(kinds.orthonormal(state, "initialize")) ** 2) - 1) < 1e-14


@pytest.mark.parametrize("noise", [1e-16, 1e-15, 2e-15, 4e-15, 1e-14])
def test_a_block_that_is_zero_but_for_rounding_is_decomposed(noise):
    block = np.random.default_rng(0).normal(size=(64, 128)).view(complex) * noise / 16
    columns, lengths, rows = algebra.orthogonal_columns(block)
    assert_close(columns @ rows / noise, block / noise)
    assert_close(lengths / noise, scipy.linalg.svdvals(block / noise))


def test_the_roundings_of_a_wide_unitary_do_not_add_up():
    """They once grew five times with each qubit, from 1e-12 on these 7, so that 10 were refused."""
    matrix, probe = unitary_group.rvs(2**7, random_state=0), synthesis.generic_state(2**7)
    found = synthesis.applied(synthesis.of_unitary(matrix, range(7)), probe)
    assert np.linalg.norm(found - matrix @ probe) < 1e-13


def test_a_state_that_would_need_too_wide_a_gate_is_prepared_without_one(monkeypatch):
    monkeypatch.setattr(synthesis, "MOST_SITE_QUBITS", 2)
    monkeypatch.setattr(synthesis, "of_isometry", None)
    rng, zero = np.random.default_rng(0), np.eye(64)[0]
    dense = rng.normal(size=128).view(complex)
    graded, sparse = (
        dense * 10 ** rng.uniform(-40, 0, 64) ** rng.integers(2, size=64),
        dense * (dense.real > 0),
    )
    for vector in dense, dense.real, abs(dense), graded, sparse:
        state = vector / np.linalg.norm(vector)
        assert_close(synthesis.applied(synthesis.of_states(state.reshape(1, -1), range(6)), zero), state)
