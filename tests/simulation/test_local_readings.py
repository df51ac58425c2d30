"""Readings of many stretches, with passes that are run again, keep the reference's bits under every fault."""

from collections import Counter

import pytest
from bondchain.readout.stretches import Traversal

from tests.simulation.harness.simulation import STRETCHES_FROM, simulate


@pytest.mark.parametrize("first_seed", range(STRETCHES_FROM, STRETCHES_FROM + 60, 15))
def test_faults_change_only_the_speed_of_a_reading_in_stretches(monkeypatch, first_seed):
    cross, crossings = Traversal.cross, Counter()

    def counted(traversal, moving, sites, threads):
        crossings[moving.number > 0, moving.is_settled, moving.environment is not None] += 1
        return cross(traversal, moving, sites, threads)

    monkeypatch.setattr(Traversal, "cross", counted)
    for seed in range(first_seed, first_seed + 15):
        simulate(seed)
    assert crossings[True, False, True], "no stretch had a second pass"
    assert crossings[True, True, True], "no settled pass had to cross a stretch again"
    assert crossings[True, True, False], "no pass ever stood"
