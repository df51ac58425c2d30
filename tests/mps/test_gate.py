from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.stats import unitary_group
from threadpoolctl import threadpool_info, threadpool_limits

from bondchain.mps.gate import Truncation, advance, apply_gate
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.mps.tiles import TilePace, run_to_end
from tests.mps.oracles import brickwork, dense, program_of
from tests.mps.pairs import bits, count_fallbacks, matmul, noise, random_gate, sites_of, with_spectrum

SPECTRA = {
    "flat": lambda x: np.ones_like(x),
    "steps": lambda x: 2.0 ** -np.floor(5 * x),
    "nearly flat": lambda x: 1 - 1e-13 * x,
    "pairs": lambda x: np.repeat(np.exp(-8 * x), 2)[: len(x)],
    "slow": lambda x: np.exp(-2 * x),
    "quick": lambda x: np.exp(-40 * x),
    "to nothing": lambda x: np.exp(-740 * x),
    "low rank": lambda x: 1.0 * (x < 0.3),
    "a floor": lambda x: np.where(x < 0.1, 1, 1e-7),
}


def assert_truncated_as_by_svd(left, right, matrix, truncation, threads=1):
    truncation = replace(truncation, precision="double")
    new_left, new_right = apply_gate(left, right, matrix, 0, truncation, threads)
    a, b, kept = len(left.schmidt), right.tensor.shape[2], len(new_right.schmidt)
    pair = matrix @ np.tensordot(left.tensor, right.tensor, 1).reshape(a, 4, b) * left.schmidt[:, None, None]
    pair = pair.reshape(2 * a, 2 * b) / np.linalg.norm(pair)
    weights = np.linalg.svd(pair, compute_uv=False) ** 2
    tails = np.append(np.cumsum(weights[::-1])[::-1], 0)
    cap, cutoff = min(truncation.max_bond, len(weights)), truncation.cutoff
    blur = 1e-15 if cutoff >= 1e-14 else 1e-27

    assert kept <= cap and (kept == cap or tails[kept] <= cutoff + blur)
    assert tails[kept - 1] >= cutoff - blur
    # A heavy tail is the whole less each kept weight in turn, and equal weights can all round the same way.
    rounding = max(3e-15, kept * 2.0**-54 * (tails[kept] > 1e-3))
    assert new_right.discarded == pytest.approx(tails[kept], abs=rounding, rel=1e-13)
    assert new_right.log_fidelity == pytest.approx(np.log1p(-new_right.discarded), rel=1e-14, abs=0)
    assert np.allclose(new_right.schmidt**2, weights[:kept] / weights[:kept].sum(), rtol=0, atol=1e-14)
    rows = new_right.tensor.dense().reshape(kept, 2 * b)
    assert np.allclose(rows @ rows.conj().T, np.eye(kept), rtol=0, atol=1e-12)
    state = (new_left.tensor.dense() * left.schmidt[:, None, None]).reshape(2 * a, kept) @ rows
    assert np.linalg.norm(state) == pytest.approx(1, abs=1e-13)
    lost = np.linalg.norm(pair - state * np.vdot(state, pair)) ** 2
    assert lost <= tails[kept] * (1 + 1e-12) + (1e-15 if tails[kept] > 1e-15 or blur == 1e-15 else 1e-23)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(
    a=st.integers(1, 40),
    b=st.integers(1, 40),
    spectrum=st.sampled_from(list(SPECTRA)),
    cap=st.integers(1, 90),
    cutoff=st.sampled_from([0, 1e-24, 1e-14, 1e-10, 1e-3, 0.7]),
    is_diagonal=st.booleans(),
)
def test_a_gate_truncates_as_a_true_svd_would(a, b, spectrum, cap, cutoff, is_diagonal):
    pair = with_spectrum(a, b, SPECTRA[spectrum], is_diagonal)
    assert_truncated_as_by_svd(*sites_of(pair), np.eye(4), Truncation(cap, cutoff))


@pytest.mark.parametrize("spectrum", SPECTRA)
@pytest.mark.parametrize(("a", "b"), [(3, 3), (64, 64), (131, 117), (70, 150)])
def test_no_spectrum_needs_the_fallback_at_the_default_cutoff(a, b, spectrum):
    fallbacks = count_fallbacks()
    for cap in (a, 2 * a):
        sites = sites_of(with_spectrum(a, b, SPECTRA[spectrum]))
        assert_truncated_as_by_svd(*sites, np.eye(4), Truncation(cap))
    assert count_fallbacks() == fallbacks


@pytest.mark.parametrize("cutoff", [1e-14, 1e-10, 1e-6])
@pytest.mark.parametrize("angle", [0, 1e-8, 1e-7, 1e-6, 1e-5, 1e-3, 1])
@pytest.mark.parametrize(("bonds", "decay"), [((16, 1, 16), 0), ((64, 31, 60), 2), ((90, 40, 70), 20)])
def test_a_weak_gate_on_a_thin_bond(bonds, decay, angle, cutoff):
    left, right, _ = random_gate(*bonds, decay)
    matrix = np.kron(*unitary_group.rvs(2, 2, 0)) * np.exp(1j * angle * np.array([1, -1, -1, 1]))
    for cap in (20, 200):
        assert_truncated_as_by_svd(left, right, matrix, Truncation(cap, cutoff))


@pytest.mark.parametrize("bonds", [(1, 1, 1), (2, 1, 4), (8, 4, 2), (17, 20, 23), (560, 300, 571)])
def test_the_matrix_acts_on_the_right_legs(bonds):
    fallbacks = count_fallbacks()
    assert_truncated_as_by_svd(*random_gate(*bonds), Truncation(400), threads=2)
    assert count_fallbacks() == fallbacks


@pytest.mark.parametrize("cutoff", [1e-14, 0])
def test_the_matrix_that_gesdd_gets_wrong(cutoff):
    pair = np.load(Path(__file__).parent / "data/gesdd_returns_wrong_factors.npy")
    for matrix in (pair, pair.T):
        assert_truncated_as_by_svd(*sites_of(matrix), np.eye(4), Truncation(1024, cutoff))


def run_plainly(gates, qubit_count, truncation):
    sites = list(map(zero_site, range(qubit_count)))
    for layer, bond, matrix in gates:
        sites[bond : bond + 2] = apply_gate(*sites[bond : bond + 2], matrix, layer, truncation)
    return sites


def test_rounding_does_not_inflate_the_bonds_of_a_clifford_state():
    rng, hadamard = np.random.default_rng(0), np.array([[1, 1], [1, -1]]) / 2**0.5
    turns = [hadamard, np.diag([1, 1j]) @ hadamard, np.eye(2)]
    gates = [
        (layer, bond, np.diag([1, 1, 1, -1]) @ np.kron(turns[rng.integers(3)], turns[rng.integers(3)]))
        for layer, bond, _ in brickwork(14, 150)
    ]
    undone = [(300 - layer, bond, matrix.conj().T) for layer, bond, matrix in reversed(gates)]
    for site in run_plainly(gates, 14, Truncation(1024)):
        assert np.allclose(site.schmidt, len(site.schmidt) ** -0.5)
    assert {len(site.schmidt) for site in run_plainly(gates + undone, 14, Truncation(1024))} == {1}


def test_with_no_cutoff_the_state_is_exact():
    gates, state = brickwork(12, 20), np.eye(1, 2**12, dtype=complex)
    for _, bond, matrix in gates:
        state = matrix @ state.reshape(2**bond, 4, -1)
    assert np.linalg.norm(dense(run_plainly(gates, 12, Truncation(64, 0))).ravel() - state.ravel()) < 1e-11


@pytest.mark.parametrize("tile_s", [0, 1e-4, 1e9])
def test_tiles_give_the_bits_of_a_plain_loop(tile_s):
    gates, truncation = brickwork(9, 300), Truncation(6)
    program, start = program_of(9, gates), list(map(zero_site, range(9)))
    sites = run_to_end(program, start, truncation, TilePace(1e-3, tile_s, tile_s, 0, 0))
    assert all(program.is_at(site, 300) for site in sites)
    assert bits(sites) == bits(run_plainly(gates, 9, truncation))
    assert 0 < max(site.path_s for site in sites) < sum(site.cpu_s for site in sites)


def test_two_sites_have_their_next_gate_and_no_more():
    program = program_of(8, brickwork(8, 9))
    assert [site.clock for site in advance(program, zero_site(0), zero_site(1), Truncation(4))] == [1, 1]
    with pytest.raises(ValueError, match="no gate in common"):
        advance(program, zero_site(1), zero_site(2), Truncation(4))


@pytest.mark.parametrize(("bond", "cutoff"), [(1, 0), (3, 0), (16, 1e-14), (130, 1e-14), (130, 0)])
def test_bits_depend_neither_on_alignment_nor_on_the_callers_blas_threads(bond, cutoff):
    def shifted(array, offset):
        raw = bytes(offset) + array.tobytes()
        return np.frombuffer(raw, array.dtype, offset=offset).reshape(array.shape)

    *sites, matrix = random_gate(bond, bond, bond, decay=40)
    expected = bits(apply_gate(*sites, matrix, 0, Truncation(bond, cutoff)))
    for by in (1, 8, 16, 24):
        moved = [
            replace(
                s, tensor=replace(s.tensor, data=shifted(s.tensor.data, by)), schmidt=shifted(s.schmidt, by)
            )
            for s in sites
        ]
        with threadpool_limits(2, "blas"):
            pools = threadpool_info()
            assert (
                bits(apply_gate(*moved, np.asfortranarray(matrix), 0, Truncation(bond, cutoff))) == expected
            )
            assert threadpool_info() == pools


@pytest.mark.parametrize(
    "bonds", [(5, 7, 9), (230, 150, 200), (195, 200, 270), (553, 200, 553), (553, 400, 553)]
)
def test_bits_depend_neither_on_threads_nor_on_what_the_scratch_memory_held(bonds):
    gate, poison = random_gate(*bonds), np.full((700, 700), complex(np.nan, np.inf))

    def apply(threads):
        if threads > 1:
            matmul(poison[:, :1], poison[:1])
        return bits(apply_gate(*gate, 0, Truncation(300), threads))

    with ThreadPoolExecutor(3) as pool:
        first, *others = pool.map(apply, (1, 3, 8))
    assert others == [first, first]


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e200])
def test_a_state_that_is_not_finite_is_an_error(value):
    left, right, _ = random_gate(4, 4, 4)
    with pytest.raises(ArithmeticError, match="bond 0"):
        apply_gate(left, right, np.full((4, 4), value, complex), 0, Truncation(4))


def test_a_state_that_truncation_has_wiped_out_counts_as_all_discarded():
    left, right, matrix = random_gate(3, 2, 3)
    left = replace(left, tensor=BlockTensor.from_dense(left.tensor.dense() * [1, 0]))
    right = replace(right, tensor=BlockTensor.from_dense(right.tensor.dense() * [[[0]], [[1]]]))
    left, right = apply_gate(left, right, matrix, 0, Truncation(4))
    assert right.discarded == 1 and -1000 < right.log_fidelity < -100
    assert np.isfinite(left.tensor).all() and right.schmidt.tolist() == [1]


def test_sites_that_do_not_fit_together_are_refused():
    left, right, matrix = random_gate(2, 3, 4)
    for pair in ((left, zero_site(1)), (Site(0, left.tensor, np.ones(1)), right)):
        with pytest.raises(ValueError):
            apply_gate(*pair, matrix, 0, Truncation(4))
    with pytest.raises(ValueError):
        apply_gate(left, right, unitary_group.rvs(3), 0, Truncation(4))


@pytest.mark.parametrize("shape", [(1, 1, 1), (1, 9, 1), (7, 300, 19), (500, 129, 270)])
def test_products(shape):
    rng, (rows, depth, columns) = np.random.default_rng(0), shape
    a, b = noise(rng, rows, depth), noise(rng, depth, columns)
    product = matmul(a, b)
    assert np.allclose(product, a @ b, rtol=0, atol=1e-11)
    assert matmul(a, b, threads=3).tobytes() == product.tobytes()
