"""Under every fault, a ladder chooses the reference's caps, and each rung has the bits of a run by itself."""

from collections import Counter

import pytest

from tests.simulation.harness.simulation import LADDERS_FROM, simulate


@pytest.mark.parametrize("first_seed", range(LADDERS_FROM, LADDERS_FROM + 45, 15))
def test_faults_change_only_the_speed_of_a_ladder(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 15)), Counter())
    assert tally["rungs begun from a shared checkpoint"] and tally["other rungs"]
