"""A run whose sites are about to become dear to move is laid out for that while they are small."""

import numpy as np
import pytest

from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.link_speed import LinkSpeed
from tests.protocol.placement.test_balancer import Driver, brickwork

SITES, DEPTH, CAP = 120, 60, 32_000


def layouts_of_a_quench(largest_bond, cap=CAP, gbit_per_s=0.8):
    """By layer, while all bonds grow by a half in each, until they are at `largest_bond`."""
    link = LinkSpeed(4e-4, gbit_per_s * 1.25e8)
    workers = [Worker(f"n{k}", f"m{k}", 8, 2**35, link=link) for k in range(47)]
    driver, layouts = Driver(brickwork(SITES, DEPTH), workers, cap=cap), []
    limits = 2.0 ** np.minimum(np.arange(SITES + 1), np.arange(SITES + 1)[::-1])
    for layer in range(36):
        bonds = np.minimum(min(2 ** (1 + 0.45 * layer), largest_bond), limits).astype(int)
        driver.run(ChainState(np.full(SITES, layer), bonds, DEPTH, fills=0.04), for_s=0.5)
        layouts.append(driver.layout)
    return layouts


def test_the_nodes_that_the_largest_bonds_need_are_taken_before_the_sites_are_large(monkeypatch):
    def late_moves():
        layouts = layouts_of_a_quench(CAP)
        when_small, when_large = layouts[24], layouts[-1]  # A site has 16 MB, and then 1.3 GB.
        return sum(when_small.owner(site) != when_large.owner(site) for site in range(SITES))

    assert late_moves() < SITES // 10
    monkeypatch.setattr("bondchain.protocol.placement.coming_bonds.DEAR_CROSSING_S", np.inf)
    assert late_moves() > SITES // 3


@pytest.mark.parametrize("largest_bond", [64, 512])
def test_a_cap_that_the_bonds_never_near_is_not_planned_for(largest_bond, monkeypatch):
    with_outlook = layouts_of_a_quench(largest_bond)[-1]
    monkeypatch.setattr("bondchain.protocol.placement.coming_bonds.DEAR_CROSSING_S", np.inf)
    assert len(with_outlook.ranges) <= len(layouts_of_a_quench(largest_bond)[-1].ranges) + 2
