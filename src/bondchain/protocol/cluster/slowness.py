"""Telling a starved machine, or a slow disk, from the others.

How long gates take says little, since that depends on the gates. So a node measures the two things directly:
the share of a core that its tasks get while it has any, and how long its disk takes to sync. The leader
calls a machine slow if it is bad in itself and also far worse than most others. When all are equally slow,
there is nowhere better to go.
"""

from collections.abc import Iterable
from statistics import median

STARVED_BELOW = 1 / 4  # Of one core.
SLOW_SYNC_S = 0.2  # Saving a file takes about five syncs. A spinning disk needs 0.01 to 0.05 s for one.
HUNG_WRITE_S = 12.0  # Far longer than a busy disk's hiccups, and yet work can resume elsewhere within 30 s.
WAITING_WRITE_S = 2.0  # From then on files are saved on other disks, which costs little if it was a hiccup.
HUNG_READ_S, WAITING_READ_S = HUNG_WRITE_S, WAITING_WRITE_S  # From the second on, other copies are read.
WORSE_BY = 4.0  # Than the median of the other machines' nodes.
COMPARED_NODES = 32  # That median is taken for each report, so in a larger cluster it is of a sample.
AVOID_SLOW_S = 30.0  # After the last sign of it. A machine that is avoided gives few signs.


def is_starved(core_share: float, others: Iterable[float]) -> bool:
    return core_share < STARVED_BELOW and core_share * WORSE_BY < median([*others] or [0.0])


def is_slow_disk(sync_s: float, others: Iterable[float]) -> bool:
    return sync_s >= SLOW_SYNC_S and sync_s > WORSE_BY * median([*others] or [0.0])
