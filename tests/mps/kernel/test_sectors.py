"""A few of the gates by blocks that sectors.py holds against known singular values."""

from tests.mps.kernel.sectors import try_seed


def test_blocks_are_split_as_an_svd_would_and_compensated_by_the_rule():
    trials = [try_seed(seed) for seed in range(120)]
    assert [trial for trial in trials if trial.faults] == []
    assert {trial.route for trial in trials} >= {"double, spread", "single, spread"}
