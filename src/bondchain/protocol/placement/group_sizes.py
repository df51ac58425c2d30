"""How many nodes each group should have, while the cuts stay where they are.

Nodes fail, slow down and come back. A member can follow that at the price of its blocks, whereas a cut that
moves takes whole sites along. Each function goes by `times_s`, the time of a layer by range and by the count
of its members, and gives each range's count of nodes.
"""

from collections.abc import Sequence

import numpy as np

from bondchain.mps.tensor import Array

NEARLY_SLOWEST, LEAST_FURTHER_GAIN = 0.8, 0.02  # Such a group gets a node that is left over, for such a gain.
# A group that has lost a node holds up all others. So one in so many is kept spare, if that costs no more.
NODES_PER_SPARE, SPARES_WORTH = 32, 0.04


def grown(times_s: Array, least_sizes: Sequence[int], node_count: int) -> list[int]:
    """Gates vary, so a group that is nearly the slowest often holds up the others too."""
    sizes = np.array(least_sizes)
    while sizes.sum() < node_count and sizes.max() > 1:
        now_s = _at(times_s, sizes)
        would_gain = _at(times_s, sizes + 1) < (1 - LEAST_FURTHER_GAIN) * now_s
        slowest_first = np.argsort(-now_s, kind="stable")
        takers = slowest_first[(would_gain & (now_s > NEARLY_SLOWEST * now_s.max()))[slowest_first]]
        if not len(takers):
            break
        sizes[takers[: node_count - sizes.sum()]] += 1
    return list(map(int, sizes))


def refilled(times_s: Array, sizes: Sequence[int], idle_count: int, spare_count: int) -> list[int]:
    """With idle nodes. The spares among them join only if some groups hold up all others."""

    def price_s(own: list[int]) -> float:
        takes_spares = sum(own) - sum(sizes) > max(0, idle_count - spare_count)
        return float(_at(times_s, np.array(own)).max() * (1 + SPARES_WORTH * takes_spares))

    counts = range(max(0, idle_count - spare_count), idle_count + 1)
    return min((grown(times_s, sizes, sum(sizes) + count) for count in counts), key=price_s)


def shrunk(times_s: Array, most_sizes: Sequence[int], node_count: int) -> list[int]:
    """The groups that would then be quickest give up a node. There must be one for each range."""
    sizes = np.array(most_sizes)
    while sizes.sum() > node_count:
        sizes[_at(times_s, sizes - 1).argmin()] -= 1
    return list(map(int, sizes))


def evened(times_s: Array, first_sizes: Sequence[int]) -> list[int]:
    """The slowest group gets a node of another, for as long as that shortens the layer."""
    sizes = np.array(first_sizes)
    best, best_s = sizes, _at(times_s, sizes).max()
    for _ in range(len(sizes)):
        slowest_s = (now_s := _at(times_s, sizes)).max()
        more = sizes + (np.arange(len(sizes)) == now_s.argmax())
        tried = np.array(shrunk(times_s, more.tolist(), sum(first_sizes)))
        changed_s = _at(times_s, tried)[tried != sizes]
        if not len(changed_s) or changed_s.max() >= (1 - LEAST_FURTHER_GAIN) * slowest_s:
            break
        sizes = tried
        if (layer_s := _at(times_s, sizes).max()) < (1 - LEAST_FURTHER_GAIN) * best_s:
            best, best_s = sizes, layer_s
    return list(map(int, best))


def _at(times_s: Array, sizes: Array) -> Array:
    """By range. It is infinite for a size that no group may have."""
    padded_s = np.pad(times_s, ((0, 0), (1, 1)), constant_values=np.inf)
    return np.asarray(padded_s[np.arange(len(sizes)), sizes.clip(0, times_s.shape[1] + 1)])
