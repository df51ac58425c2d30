import ctypes
import multiprocessing
import platform
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import pytest
from threadpoolctl import threadpool_info

from bondchain.mps import gate
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import Kernel, kernel, single_threaded
from bondchain.reference.fingerprint import fingerprint
from tests.mps.pairs import bits, count_fallbacks, random_gate, sites_of, with_spectrum
from tests.mps.symmetries import charged_gate
from tests.mps.test_gate import SPECTRA, assert_truncated_as_by_svd

CASES = [
    (1, 1, 1),
    (3, 5, 4),
    (9, 9, 21),
    (50, 70, 45),
    (110, 90, 103),
    (90, 20, 80),
    (180, 90, 183),
    (555, 100, 555),
]


def outcomes(build, monkeypatch):
    monkeypatch.setattr(gate, "kernel", Kernel(build))
    gates = [random_gate(*bonds, decay) for bonds in CASES for decay in (0, 30)]
    return [apply_gate(*each, 0, Truncation(100, precision="double")) for each in gates], fingerprint()


@pytest.mark.skipif("avx512" not in kernel.builds(), reason="this processor cannot run both builds")
def test_register_width_changes_no_bit(monkeypatch):
    (wide, wide_print), (narrow, narrow_print) = (
        outcomes(build, monkeypatch) for build in ("avx512", "avx2")
    )
    assert list(map(bits, wide)) == list(map(bits, narrow))
    assert wide_print == narrow_print
    assert Kernel("avx512").source_digest() == Kernel("avx2").source_digest()


@pytest.mark.skipif(platform.machine() != "x86_64" or len(kernel.builds()) < 2, reason="there is one build")
def test_the_portable_build_agrees_closely_and_has_its_own_fingerprint(monkeypatch):
    (fast, fast_print), (slow, slow_print) = (outcomes(build, monkeypatch) for build in ("avx2", "portable"))
    for (_, ours), (_, theirs) in zip(fast, slow, strict=True):
        assert ours.discarded == pytest.approx(theirs.discarded, abs=1e-14)
    assert fast_print != slow_print


@pytest.fixture
def spoil_routes():
    """Lets so many of a gate's first routes give wrong vectors, which its check must catch."""
    spoiled = ctypes.c_int.in_dll(kernel.library, "spoiled_routes")
    yield lambda count: setattr(spoiled, "value", count)
    spoiled.value = 0


@pytest.mark.parametrize("spectrum", SPECTRA)
@pytest.mark.parametrize(("a", "b"), [(10, 10), (31, 60), (70, 25)])
@pytest.mark.parametrize(("spoiled", "fallbacks"), [(1, [1, 0]), (2, [0, 1])])
def test_wrong_factors_are_caught_and_the_next_route_takes_over(
    spoil_routes, spoiled, fallbacks, a, b, spectrum
):
    sites, before = sites_of(with_spectrum(a, b, SPECTRA[spectrum])), count_fallbacks()
    spoil_routes(spoiled)
    assert_truncated_as_by_svd(*sites, np.eye(4), Truncation(50))
    assert np.subtract(count_fallbacks(), before).tolist() == fallbacks


@pytest.mark.parametrize("spoiled", [0, 1, 2])
@pytest.mark.parametrize(("a", "b"), [(33, 61), (70, 25), (71, 60), (72, 26), (90, 40)])
def test_every_route_finds_the_weights_to_a_few_roundings(spoil_routes, spoiled, a, b):
    spoil_routes(spoiled)
    for spectrum in SPECTRA.values():
        pair = with_spectrum(a, b, spectrum)
        _, right = apply_gate(*sites_of(pair), np.eye(4), 0, Truncation(50, 1e-14, "double", "full"))
        weights = np.linalg.svdvals(pair)[: len(right.schmidt)] ** 2
        assert right.schmidt**2 == pytest.approx(weights / weights.sum(), abs=4e-15, rel=0)


@pytest.mark.parametrize("spoiled", [1, 2])
@pytest.mark.parametrize("decay", [1, 0.3, 0.02])
def test_the_later_routes_split_tall_blocks_whose_weights_span_many_orders(spoil_routes, spoiled, decay):
    for sizes in [(1, 6, 15, 20, 15, 6, 1), (7, 1, 21, 5, 35), (40, 1, 2, 30)]:
        gate = charged_gate(sizes, decay=decay)
        spoil_routes(0)
        _, expected = apply_gate(*gate, 0, Truncation(64, 0, "double"))
        spoil_routes(spoiled)
        _, found = apply_gate(*gate, 0, Truncation(64, 0, "double"))
        assert np.sum(found.schmidt) == pytest.approx(np.sum(expected.schmidt), abs=1e-7)


def test_a_gate_fails_if_no_route_passes_its_check(spoil_routes):
    spoil_routes(3)
    with pytest.raises(ArithmeticError, match="passed its check"):
        apply_gate(*random_gate(10, 20, 10), 0, Truncation(20))


def blas_threads_inside_and_after():
    def counts():
        return {library["num_threads"] for library in threadpool_info() if library["user_api"] == "blas"}

    def inside():
        with single_threaded():
            return counts()

    before, first = counts(), inside()
    with ThreadPoolExecutor(1) as other:
        return first, other.submit(inside).result(), counts() == before


def test_any_thread_can_hold_blas_to_one_thread_after_another_has(monkeypatch):
    """threadpoolctl 3.8 ignores all threads but the first that has set a limit."""
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "2")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
        assert fresh.submit(blas_threads_inside_and_after).result() == ({1}, {1}, True)
