"""How many gates go into one task.

Each task costs about 0.1 ms of Python, and each of its sites a little more, under the interpreter's lock.
So a task takes a *tile*: some neighbouring sites, and all the gates that they can have before the two at the
ends need their other neighbours. In brickwork that is a diamond, of about w * w / 4 gates on w sites.
"""

import os
from typing import NamedTuple

SHORTEST_BATCH_S = 0.0006
LONGEST_BATCH_S = float(os.environ.get("BONDCHAIN_TILE_S", "0.01"))
SHARES_PER_TILE = float(os.environ.get("BONDCHAIN_TILE_SHARES", "1"))  # Of a node's sites for each thread.


class Batch(NamedTuple):
    budget_s: float
    width: int  # The most sites in the tile.


ONE_GATE = Batch(0.0, 0)


def tile_for(cost_s: float, sites_per_thread: int, is_alone: bool, swing: int) -> Batch:
    """A neighbour may wait for a tile that is under way, so that lasts no longer than part of a swing."""
    layer_s = cost_s * sites_per_thread / 2
    budget_s = min(max(layer_s * swing / 2, SHORTEST_BATCH_S), LONGEST_BATCH_S)
    budget_s = LONGEST_BATCH_S if is_alone else budget_s
    widest = int(SHARES_PER_TILE * sites_per_thread) + 1
    return Batch(budget_s, min(int((4 * budget_s / cost_s) ** 0.5), widest))
