"""How many gates go into one task.

Each task costs about 0.1 ms of Python, and each of its sites a little more, under the interpreter's lock.
So a task takes a *row* of neighbouring sites, and runs all the gates that it can within a time budget. A row
of w sites can run about w * w / 4 gates before its ends need their other neighbours.

Where gates are so small that threads would still queue for that lock, a node runs one long row at a time,
and its threads share that row inside the kernel, a *stretch* of sites each.
"""

from typing import NamedTuple

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.tensor import BlockTensor

SHORTEST_BATCH_S = 0.0006
LONGEST_BATCH_S = 0.01

SHARED_BELOW_S = 1e-5  # A gate's cost, divided by the node's threads.
PYTHON_S = 15e-6  # For each site of a row.
LONGEST_ROW_SITES = 2048  # The node answers nobody while it takes a row or puts it back.
STRETCH_S = 0.002  # The kernel ends a shared row once a stretch takes five times as long.


class Batch(NamedTuple):
    budget_s: float
    width: int  # The most sites in the row.
    depth: float = float("inf")  # Sites that are this many gates ahead would only be carried along.


ONE_GATE = Batch(0.0, 0)


def is_too_small_for_threads(left: BlockTensor, right: BlockTensor, threads: int) -> bool:
    bond = max(left.shape[0], left.shape[2], right.shape[2])
    return threads > 1 and gate_cost_s(bond, bond, left.fill) < threads * SHARED_BELOW_S


def own_batch(cost_s: float, sites_per_thread: int, is_alone: bool, is_at_cut: bool) -> Batch:
    """For one thread. A neighbour's site waits for a task that is under way, so that lasts about a layer."""
    layer_s = 0.0 if is_at_cut else cost_s * sites_per_thread / 2
    budget_s = LONGEST_BATCH_S if is_alone else min(max(layer_s, SHORTEST_BATCH_S), LONGEST_BATCH_S)
    return Batch(budget_s, min(int((4 * budget_s / cost_s) ** 0.5), sites_per_thread + 1))


def shared_batch(site_count: int, threads: int, is_alone: bool) -> Batch:
    """For all threads. It lasts several times as long as its sites take to pass through Python."""
    site_count = min(site_count, LONGEST_ROW_SITES)
    lasts_s = (24 if is_alone else 2) * PYTHON_S * max(site_count, 100)
    return Batch(threads * lasts_s, site_count, 64 if is_alone else 16)


def stretch_for(row_length: int, cost_s: float, threads: int) -> int:
    """Two stretches for each thread, if the row allows. 0 if it is too short to share."""
    longest = (4 * STRETCH_S / cost_s) ** 0.5
    return max(4, int(min(row_length / (2 * threads), longest))) if row_length >= 8 else 0
