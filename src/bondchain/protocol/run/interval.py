"""How often a run is saved, unless its owner has said.

Each checkpoint takes some time from the gates, and each loss of an attempt costs half an interval on average.
The sum of both is least at an interval of

    sqrt(2 x the cost of a checkpoint x the time between losses)            (Young 1974)

The cost follows from a core's bytes and a node's sites. A gate's work grows faster than its sites do, so
this saves a narrow chain with large bonds every layer or two, and a long one every ten or more. Until losses
are seen to come more often, one is expected each hour, or from each machine twice a day if that is more. The
store keeps their times for the next leader.
"""

import math
from collections import deque
from collections.abc import Sequence
from statistics import median

from bondchain.protocol.effects import Clock

CPU_S_PER_SAVED_BYTE = 3e-9  # To write a shard, send it, and write its copy. Measured, with TLS and hashes.
PYTHON_S_PER_SAVED_SITE = 4e-4  # Each stops and is written under its node's one interpreter, and gates wait.
LEAST_COST_S = 0.03  # Of the commits and orders, however small the state. It counts only under losses.
CALM_S, MACHINES_CALM_S = 3600.0, 12 * 3600.0  # Between two losses, at most: of a run, and of one machine.
WRITES_PER_INTERVAL = 2  # At least. A disk takes its own shards and another's copies, and must keep up.
SHORTEST_INTERVAL_S = 10.0  # While nothing fails.
SHORTEST_UNDER_LOSSES_S = 1.0  # Each checkpoint also costs two commits, and some orders for every node.
# Checkpoints are at most this share of `max_unsaved_s` apart. The rest of that time is for the slowest site
# to reach the layer, and for saving it.
LONGEST_INTERVAL_SHARE = 1 / 3
WRITE_SAMPLES = 3  # Writes go by the median of so many, so that one slow fsync changes nothing.
LOSSES_KEPT = 4


class Interval:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._writes_s = deque([0.0] * WRITE_SAMPLES, WRITE_SAMPLES)
        self._cost_s, self._calm_s = 0.0, CALM_S
        self._losses_s = deque([clock.now_s], LOSSES_KEPT + 1)  # The first only says since when they count.

    def see_sizes(self, bytes_per_thread: float, machine_count: int = 1, site_count: int = 0) -> None:
        """Of the groups that have most bytes and sites, and the machines whose loss would end the attempt."""
        self._calm_s = min(CALM_S, MACHINES_CALM_S / max(1, machine_count))
        self._cost_s = CPU_S_PER_SAVED_BYTE * bytes_per_thread + PYTHON_S_PER_SAVED_SITE * site_count

    def see_checkpoint(self, write_s: float) -> None:
        """`write_s` is the longest that one of its shards took to write."""
        self._writes_s.append(write_s)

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
        calm_s = max(SHORTEST_INTERVAL_S, self._best_s(self._cost_s, self._calm_s))
        return min(calm_s, self.under_losses_s, max_unsaved_s * LONGEST_INTERVAL_SHARE)

    @property
    def under_losses_s(self) -> float:
        """The interval that loses least time. It is infinite if no attempt has been lost."""
        if len(self._losses_s) == 1:
            return math.inf
        best_s = self._best_s(max(self._cost_s, LEAST_COST_S), self._between_losses_s)
        return max(SHORTEST_UNDER_LOSSES_S, best_s)

    def _best_s(self, cost_s: float, between_losses_s: float) -> float:
        disks_need_s = WRITES_PER_INTERVAL * median(self._writes_s)
        return min(max(math.sqrt(2 * cost_s * between_losses_s), disks_need_s), between_losses_s / 2)

    @property
    def _between_losses_s(self) -> float:
        """By the last loss, or the last few if they say less. So it falls at once, and grows with a calm."""
        since_s = reversed(list(self._losses_s)[:-1])
        return min((self._clock.now_s - at_s) / count for count, at_s in enumerate(since_s, start=1))
