"""A run's own past tells how its bonds will grow, and whether it will fit."""

import numpy as np
import pytest

from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.memory import Footprint, why_too_large, widest_bonds
from bondchain.protocol.placement.outlook import Growth

SITE_COUNT, GIB = 56, 2**30


def outlook_after(gate_count, bond_after, cap, all_gates=1000):
    growth = Growth()
    for count in range(gate_count + 1):
        bonds = widest_bonds(SITE_COUNT, bond_after(count))
        growth.see(np.full(SITE_COUNT - 1, count), bonds)
    return growth.outlook(ChainState(np.zeros(SITE_COUNT), bonds, 0), np.full(SITE_COUNT - 1, all_gates), cap)


@pytest.mark.parametrize(
    ("cap", "memories_bytes", "words"),
    [(1024, [32 * GIB], ""), (8192, [32 * GIB], "in the memory."), (16384, [32 * GIB] * 96, "any one node")],
)
def test_scrambling_is_seen_at_bond_64_to_outgrow_the_memory(cap, memories_bytes, words):
    outlook = outlook_after(6, lambda count: 2**count, cap)
    assert outlook.dimensions[-1].tolist() == widest_bonds(SITE_COUNT, cap).tolist()
    why = why_too_large(outlook, Footprint(), memories_bytes)
    assert words in why and bool(why) == bool(words)


def test_bonds_that_have_stopped_growing_stay_far_below_a_huge_cap():
    outlook = outlook_after(20, lambda count: min(2**count, 64), 65536)
    assert outlook.dimensions.max() == 64
    assert not why_too_large(outlook, Footprint(), [GIB])


def test_slow_growth_is_not_taken_for_exponential():
    outlook = outlook_after(400, lambda count: 4 * (count + 1) ** 0.5, 65536)
    assert outlook.dimensions.max() == pytest.approx(4 * 1000**0.5, rel=0.15)


def test_a_burst_after_a_long_calm_is_not_expected_to_repeat():
    outlook = outlook_after(44, lambda count: min(2**count, 64) if count < 40 else 256, 65536)
    assert outlook.dimensions.max() == 256
