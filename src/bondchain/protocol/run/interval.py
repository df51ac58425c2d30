"""How often a run is saved, unless its owner has said.

While nothing fails, checkpoints may take a small share of the time. Once attempts are being lost, each loss
costs half an interval on average. The sum of both costs is least at an interval of

    sqrt(2 x the cost of a checkpoint x the time between losses)            (Young 1974)

which is used if it is the shorter. The store keeps the times of the losses for the next leader, which
measures the cost afresh.
"""

import math
from collections import deque
from collections.abc import Sequence
from statistics import median

from bondchain.protocol.effects import Clock

# Writing, reading back and copying take about three times the writing alone.
COST_PER_WRITE = 3
LEAST_COST_S = 0.03  # However small the state, and before any checkpoint has been timed.
CALM_COST_SHARE = 0.03  # Of the run's time, even if none of that cost were hidden behind the gates.
SHORTEST_INTERVAL_S = 10.0  # While nothing fails.
SHORTEST_UNDER_LOSSES_S = 1.0  # Each checkpoint also costs two commits, and some orders for every node.
# Checkpoints are at most this share of `max_unsaved_s` apart. The rest of that time is for the slowest site
# to reach the layer, and for saving it.
LONGEST_INTERVAL_SHARE = 1 / 3
WRITE_SAMPLES = 3  # The cost follows the median of so many, so that one slow fsync changes nothing.
LOSSES_KEPT = 4


class Interval:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._writes_s = deque([0.0] * WRITE_SAMPLES, WRITE_SAMPLES)
        self._threads_per_node = 1.0
        self._losses_s = deque([clock.now_s], LOSSES_KEPT + 1)  # The first only says since when they count.

    def see_checkpoint(self, write_s: float, threads_per_node: float) -> None:
        """`write_s` is the longest that one of its shards took to write."""
        self._writes_s.append(write_s)
        self._threads_per_node = max(1.0, threads_per_node)

    def see_lost_attempt(self) -> tuple[float, ...]:
        """Returns what `recall` needs."""
        clock = self._clock
        self._losses_s.append(clock.now_s)
        return tuple(clock.wall_s - (clock.now_s - at_s) for at_s in self._losses_s)

    def recall(self, loss_times: Sequence[float]) -> None:
        """They are by the wall clock of an earlier leader, which may have been ahead of ours."""
        if ages_s := [max(0.0, self._clock.wall_s - at) for at in loss_times]:
            self._losses_s.clear()
            self._losses_s.extend(self._clock.now_s - age_s for age_s in ages_s)

    def seconds(self, max_unsaved_s: float) -> float:
        calm_s = max(SHORTEST_INTERVAL_S, COST_PER_WRITE * median(self._writes_s) / CALM_COST_SHARE)
        return min(calm_s, self.under_losses_s, max_unsaved_s * LONGEST_INTERVAL_SHARE)

    @property
    def under_losses_s(self) -> float:
        """The interval that loses least time. It is infinite if no attempt has been lost."""
        if len(self._losses_s) == 1:
            return math.inf
        # Most of the time of saving is waiting for disks and links. It keeps one of a node's cores from the
        # gates for about as long as the write alone takes.
        cost_s, between_s = median(self._writes_s) / self._threads_per_node, self._between_losses_s
        best_s = min(math.sqrt(2 * max(cost_s, LEAST_COST_S) * between_s), between_s / 2)
        return max(SHORTEST_UNDER_LOSSES_S, best_s)

    @property
    def _between_losses_s(self) -> float:
        """By the last loss, or the last few if they say less. So it falls at once, and grows with a calm."""
        since_s = reversed(list(self._losses_s)[:-1])
        return min((self._clock.now_s - at_s) / count for count, at_s in enumerate(since_s, start=1))
