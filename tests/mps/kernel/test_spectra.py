"""The eigensolver skips the rows that a vector does not reach. No spectrum may make it skip too many."""

import pytest

from tests.mps.kernel.spectra import LARGE_FROM, try_seed


@pytest.mark.parametrize("first", range(0, 1000, 250))
def test_awkward_spectra_are_split_as_an_svd_would(first):
    trials = [try_seed(seed) for seed in range(first, first + 250)]
    assert [trial for trial in trials if trial.faults] == []
    assert {trial.route for trial in trials} == {"double", "single"}


@pytest.mark.parametrize("seed", range(LARGE_FROM, LARGE_FROM + 4))
def test_awkward_spectra_are_split_as_an_svd_would_where_threads_share_the_eigenproblem(seed):
    trial = try_seed(seed, threads=3)
    assert not trial.faults
    assert trial.route != "fallback"


@pytest.mark.parametrize("seed", [LARGE_FROM + 138, LARGE_FROM + 107])
def test_a_large_degenerate_level_needs_no_slower_route(seed):
    """Its vectors come out mixed, so each reaches as far as any of them."""
    assert try_seed(seed, threads=2) == (seed, "double", [])
