"""The layout for a restart after a loss: the cuts stay, and a spare node takes each range that was lost.

They are the cuts under which the checkpoint was written, so all other nodes find their sites on their own
disks. Any other layout would have them fetch sites first, and would be planned from little more than the
sizes of files. The balancer may move the cuts later.
"""

from collections.abc import Callable, Mapping, Sequence
from statistics import median
from typing import NamedTuple

from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.crossing import is_far_worse, typical_link
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.memory import rooms_bytes
from bondchain.protocol.placement.options import OVERFULL
from bondchain.protocol.placement.speeds import Worker

LEAST_THREADS_SHARE = 0.5  # Of a typical owner's. A smaller spare would hold up the whole chain.


class Whereabouts(NamedTuple):
    """Of the checkpoint from which a run is to go on."""

    layout: Layout  # Under which it was written. A new leader knows only the last layout.
    saved_bytes: Callable[[range], Mapping[str, int]]  # By machine: how much of these sites its disk has.


def with_spares(checkpoint: Whereabouts, workers: Sequence[Worker], chain: ChainState) -> Layout | None:
    """None if the workers that are left, and those that had no range, cannot take all the ranges."""
    old, saved_bytes = checkpoint
    sizes, link = chain.sizes_bytes, typical_link(worker.link for worker in workers)
    rooms = OVERFULL * rooms_bytes(workers, sizes, chain.footprint)
    room_of = {worker.name: room for worker, room in zip(workers, rooms, strict=True)}
    owners = [worker for worker in workers if worker.name in old.by_node]
    least_threads = LEAST_THREADS_SHARE * median(worker.threads for worker in owners or workers)
    spares = [
        worker
        for worker in workers
        if worker.name not in old.by_node and worker.threads >= least_threads
        if not is_far_worse(worker.link or link, link)
    ]
    ranges = []
    for own in old.ranges:
        name, size_bytes = own.node, sizes[own.start : own.stop].sum()
        if name not in room_of:
            at_hand = saved_bytes(range(own.start, own.stop))
            able = (spare for spare in spares if room_of[spare.name] >= size_bytes)
            best = max(able, key=lambda spare: (spare.threads, at_hand.get(spare.machine, 0)), default=None)
            if best is None:
                return None
            spares.remove(best)
            name = best.name
        elif room_of[name] < size_bytes:
            return None
        ranges.append(Range(name, own.start, own.stop))
    return Layout(tuple(ranges), old.swings)
