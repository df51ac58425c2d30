"""A run that has run out of memory is cut by the true sizes of its sites, once those are known."""

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.layout import Layout
from bondchain.protocol.messages import RunReport
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.options import lay_out
from bondchain.protocol.run.progress import Progress
from bondchain.schemas.shards import Shard
from tests.protocol.placement.test_balancer import brickwork, crew
from tests.protocol.placement.test_groups import peak

SITES, HOT_SITES, BOND = 48, 24, 8
DEPTH, SMALL_NODES, LARGE_BLOCKS = 30, crew(5, memory_bytes=480 * 2**20), peak(26, 2600, 4, 0.2)


def loading() -> Progress:
    """From one file, whose size does not say where the large sites are."""
    shard = Shard(f"r1/0-{32 * BOND**2 * HOT_SITES}.shard", tuple(range(SITES)))
    return Progress(SITES, 10, [shard], 0.0)


def loaded() -> Progress:
    progress, rows = loading(), np.full((SITES, 5), 10)
    rows[:, 0], rows[:, 4] = range(SITES), 1
    rows[1:HOT_SITES, 4] = BOND
    progress.absorb({"n0": RunReport("r1", 1, 1, rows, np.tile([0.0, 0, 1, 1], (SITES, 1)), loaded=True)})
    return progress


def test_sizes_that_were_guessed_at_one_shortage_give_way_to_those_measured_at_the_next() -> None:
    balancer, workers = Balancer(brickwork(SITES, 20), Truncation(BOND), True), crew(4)
    for progress in loading(), loaded():
        balancer.see_shortage(progress.chain(), workers[:1], lay_out(["n0"], [0, SITES]), "n0", False)
    balancer.is_spread = True
    move = balancer.propose(0.0, loading().chain(), workers, None)
    assert move and all(each.start < HOT_SITES for each in move.layout.ranges)


def test_a_shortage_on_one_node_is_no_proof_if_the_run_was_moved_there() -> None:
    """The move takes memory too."""
    balancer, workers, chain = (
        Balancer(brickwork(SITES, 20), Truncation(BOND), True),
        crew(2),
        loaded().chain(),
    )
    balancer.is_spread, one, layout = True, workers[:1], lay_out([workers[0].name], [0, SITES])
    first = balancer.propose(0.0, chain, workers, None)
    assert first and balancer.propose(1.0, chain, one, first.layout)
    assert not balancer.see_shortage(chain, one, layout, one[0].name, False)
    assert balancer.propose(2.0, chain, one, None)
    assert balancer.see_shortage(chain, one, layout, one[0].name, False)


def new_spread_balancer() -> Balancer:
    balancer = Balancer(brickwork(len(LARGE_BLOCKS.layers), DEPTH), Truncation(2600), True)
    balancer.is_spread = balancer.may_spread = True
    return balancer


def grouped_after_a_shortage() -> tuple[Balancer, Layout]:
    balancer, alone = new_spread_balancer(), lay_out(["n0"], [0, len(LARGE_BLOCKS.layers)])
    balancer.see_shortage(LARGE_BLOCKS, SMALL_NODES, alone, "n0", False, is_in_gate=True)
    move = balancer.propose(0.0, LARGE_BLOCKS, SMALL_NODES, None)
    assert move and move.layout.members
    return balancer, move.layout


@pytest.mark.parametrize("chain", [LARGE_BLOCKS, peak(26, 64, 4, 0.2)], ids=["grown", "growing again"])
def test_a_new_leader_leaves_a_run_the_members_that_it_got_for_their_memory(chain: ChainState) -> None:
    _, layout = grouped_after_a_shortage()
    assert new_spread_balancer().propose(0.0, chain, SMALL_NODES, layout) is None


def test_under_a_new_leader_a_run_that_loses_one_member_keeps_the_others() -> None:
    _, layout = grouped_after_a_shortage()
    move = new_spread_balancer().propose(0.0, LARGE_BLOCKS, SMALL_NODES[:-1], layout)
    assert move and move.layout.members


def test_members_that_a_run_got_for_their_memory_become_owners_for_its_traversal() -> None:
    balancer, layout = grouped_after_a_shortage()
    at_the_end = replace(LARGE_BLOCKS, layers=np.full_like(LARGE_BLOCKS.layers, DEPTH))
    move = balancer.propose(1.0, at_the_end, SMALL_NODES, layout)
    assert move and not move.layout.members
    sizes = at_the_end.sizes_bytes
    assert max(sizes[own].sum() for own in move.layout.by_node.values()) < sizes.sum() / 3
    assert balancer.propose(2.0, at_the_end, SMALL_NODES, move.layout) is None
