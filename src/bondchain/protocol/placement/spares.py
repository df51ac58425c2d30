"""The layout for a restart after a loss: the cuts stay, and a spare stands in for each node that was lost.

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
from bondchain.protocol.placement.group_options import fit_for_groups
from bondchain.protocol.placement.memory import rooms_bytes
from bondchain.protocol.placement.options import OVERFULL
from bondchain.protocol.placement.speeds import Worker

LEAST_THREADS_SHARE = 0.5  # Of a typical owner's. A smaller spare would hold up the whole chain.


class Whereabouts(NamedTuple):
    """Of the checkpoint from which a run is to go on."""

    layout: Layout  # Under which it was written. A new leader knows only the last layout.
    saved_bytes: Callable[[range], Mapping[str, int]]  # By machine: how much of these sites its disk has.


def with_spares(
    checkpoint: Whereabouts, workers: Sequence[Worker], chain: ChainState, may_have_members: bool = False
) -> Layout | None:
    """None if the workers that are left cannot take all the ranges. A group may have to be smaller."""
    old, saved_bytes = checkpoint
    sizes, link = chain.sizes_bytes, typical_link(worker.link for worker in workers)
    fit = {worker.name: worker for worker in fit_for_groups(workers, link)}
    if not (may_have_members and old.members and fit):
        old, fit = old.without_members(), {worker.name: worker for worker in workers}
    rooms = OVERFULL * rooms_bytes(workers, sizes, chain.footprint)
    room_of = {worker.name: room for worker, room in zip(workers, rooms, strict=True)}
    owners = [worker for worker in workers if worker.name in old.by_node]
    least_threads = LEAST_THREADS_SHARE * median(worker.threads for worker in owners or workers)
    spares = [
        worker
        for worker in fit.values()
        if worker.name not in old.range_of and worker.threads >= least_threads
        if not is_far_worse(worker.link or link, link)
    ]
    groups = []
    for own in old.ranges:
        group, size_bytes = [name for name in own.group if name in fit], sizes[own.start : own.stop].sum()
        if own.node not in fit:  # A member has some of the range's shards.
            at_hand = saved_bytes(range(own.start, own.stop))
            able = (
                each for each in [*map(fit.__getitem__, group), *spares] if room_of[each.name] >= size_bytes
            )
            best = max(able, key=lambda each: (each.threads, at_hand.get(each.machine, 0)), default=None)
            if best is None:
                return None
            spares = [each for each in spares if each is not best]
            group = list(dict.fromkeys([best.name, *group]))
        elif room_of[own.node] < size_bytes:
            return None
        groups.append(group)
    for own, group in zip(old.ranges, groups, strict=True):
        for at in range(1, len(own.group)):  # A node's place in its group says which sites it has saved.
            if spares and len(group) < len(own.group) and own.group[at] not in group[1:]:
                group.insert(at, spares.pop(0).name)
    ranges = (
        Range(node, own.start, own.stop, tuple(members), _inner_cuts(own, members))
        for own, (node, *members) in zip(old.ranges, groups, strict=True)
    )
    return Layout(tuple(ranges), old.swings)


def _inner_cuts(old: Range, members: list[str]) -> tuple[int, ...]:
    """In a group that has shrunk, those that are left keep their shares, and take over the rest."""
    if len(members) == len(old.members) or not old.inner_cuts:
        return old.inner_cuts
    kept = [cut for name, cut in zip(old.members, old.inner_cuts, strict=True) if name in members]
    return tuple(kept if len(kept) == len(members) else old.inner_cuts[: len(members)])
