"""Random faults while runs really fill the nodes. Every run that fits gets its answer."""

from collections import Counter

import pytest

from tests.simulation.harness.simulation import FULL_NODES_FROM, WITH_GROUPS, simulate

ONCE_FAILED = [24, 95, 100, 122, 161, 162, 640165, 640173, 660255, WITH_GROUPS + 17]


@pytest.mark.parametrize("number", ONCE_FAILED)
def test_the_seeds_with_full_nodes_that_once_failed_pass(number):
    simulate(FULL_NODES_FROM + number)


@pytest.mark.parametrize("first_seed", [FULL_NODES_FROM, FULL_NODES_FROM + 10])
def test_a_run_that_fits_is_never_failed(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 10)), Counter())
    assert tally["tasks that found their node full"] and tally["history: done"]
