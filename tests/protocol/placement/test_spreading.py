"""A run that has run out of memory is cut by the true sizes of its sites, once those are known."""

import numpy as np

from bondchain.mps.gate import Truncation
from bondchain.protocol.messages import RunReport
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.options import lay_out
from bondchain.protocol.run.progress import Progress
from bondchain.schemas.shards import Shard
from tests.protocol.placement.test_balancer import brickwork, crew

SITES, HOT_SITES, BOND = 48, 24, 8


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
