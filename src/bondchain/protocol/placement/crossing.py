"""What a cut costs: the model from which the balancer chooses the swings and the number of nodes.

A node does a layer in the time of its gates, divided by its cores. That falls with every node that is added.
But one site crosses each cut in every layer, and two things about this do not get faster:

    the link must carry the site                     a layer takes at least   site
    a chain of gates waits for the link, once in     a layer takes at least   gate + (delay + message) / k
    the k layers of a swing (layout.py)

A swing of k needs ranges of nearly 2k sites. So narrow ranges wait longer, and beyond some number of nodes a
run gets slower. Here a cut is named by the bond that it lies on.
"""

from collections.abc import Iterable

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.schemas.link_speed import LinkSpeed

SWINGS = np.array([1, 2, 4, 8, 16, 32, 64])  # A cut with a swing of 1 stands still.
WIDEST_SWING = 0.6  # As a share of the narrower range. Beyond, a chain of gates meets the next cut instead.
USUAL_SWING = 16  # Of those that will do, a cut gets the nearest to this, so that most cuts move in step.
# A swing moves the gates of the bonds that it crosses. Those that cost so much are a good part of a node's
# work, and it would stand idle while they are away. So there a cut gets the narrowest swing that keeps pace.
LARGE_GATE_S = 0.05
NO_HINDRANCE = 0.3  # Of a layer's time. A cut that is so quick need not be any quicker.
MESSAGES_PER_SWING = 4
# The time from a gate to the link, and from the link to the next gate: the rest of a tile, and the waits for
# a busy core and for the interpreter. It grows with a node's threads, up to a limit.
HANDLING_S_PER_THREAD, HANDLING_S = 5e-4, 3e-3
SITE_CPU_S, CPU_S_PER_BYTE = 1e-4, 5e-10  # What sending a site costs the sender, and again the receiver.
FAR_WORSE = 4  # Measurements of equal links differ by less than this factor.
BUSY_ENOUGH = 0.7  # When waiting sets the pace, a node that is no busier than this does not hold it up.
# A cluster that has only just started is most likely on one host. If not, sites are still small and cheap to
# gather when the truth is known.
UNMEASURED_LINK = LinkSpeed(3e-5, 1e9)


def typical_link(links: Iterable[LinkSpeed | None]) -> LinkSpeed:
    """The median of those that have been measured."""
    measured = [(link.delay_s, link.bytes_per_s) for link in links if link]
    return LinkSpeed(*np.median(measured, axis=0).tolist()) if measured else UNMEASURED_LINK


def is_far_worse(link: LinkSpeed, typical: LinkSpeed) -> bool:
    is_far_later = link.delay_s + HANDLING_S > FAR_WORSE * (typical.delay_s + HANDLING_S)
    return is_far_later or FAR_WORSE * link.bytes_per_s < typical.bytes_per_s


class Crossings:
    """How a cut on each bond would limit the time of a layer."""

    def __init__(
        self, cost_s: Array, gate_s: Array, size_bytes: Array, link: LinkSpeed, threads: float
    ) -> None:
        """By bond: a gate's core time, its time with other cores' help, and the site that would cross."""
        self._cost_s, self._threads = cost_s, threads
        # These are by swing and bond.
        swings = SWINGS[:, None]
        site_s = _means_over_swings(size_bytes) / link.bytes_per_s
        handling_s = min(HANDLING_S, HANDLING_S_PER_THREAD * threads)
        wait_s = link.delay_s + handling_s + np.maximum(1, swings / MESSAGES_PER_SWING) * site_s
        self._layer_s = np.maximum(_means_over_swings(gate_s) + wait_s / swings, site_s + SITE_CPU_S)
        mean_cost_s = _means_over_swings(cost_s)
        # A layer of the narrowest range that allows the swing. Half its bonds have a gate in that layer.
        narrowest_range_s = swings / WIDEST_SWING / 2 * mean_cost_s / threads

        self.is_near_large_gates = mean_cost_s[np.searchsorted(SWINGS, USUAL_SWING)] > LARGE_GATE_S
        self.single_wait_s: Array = wait_s[0]  # By bond: for one site to cross a cut that stands still.
        # By bond: the least time of a layer, if the ranges beside the cut are as wide as suits it best.
        self.best_layer_s: Array = np.maximum(self._layer_s, narrowest_range_s / BUSY_ENOUGH).min(axis=0)

    def layer_s(self, cuts: Array, swings: Array) -> Array:
        """For each of these cuts, the least time of a layer with its swing."""
        return np.asarray(self._layer_s[np.searchsorted(SWINGS, swings).clip(max=len(SWINGS) - 1), cuts])

    def best_swings(self, cuts: Array, widths: Array, wanted_layer_s: Array) -> Array:
        """For each of these cuts. `widths` are those of the ranges, so there is one more of them."""
        widest = np.maximum(1, WIDEST_SWING * np.minimum(widths[:-1], widths[1:]))
        layer_s = np.where(SWINGS[:, None] <= widest, self._layer_s[:, cuts], np.inf)  # By swing and cut.
        is_large = self.is_near_large_gates[cuts]
        quick_enough_s = np.where(is_large, BUSY_ENOUGH, NO_HINDRANCE) * wanted_layer_s
        will_do = layer_s <= np.maximum(1.05 * layer_s.min(axis=0), quick_enough_s)
        preference = 1 / (1 + abs(np.log2(SWINGS[:, None] / np.where(is_large, 1, USUAL_SWING))))
        return np.asarray(SWINGS[(will_do * preference).argmax(axis=0)])

    def fastest_layer_s(self) -> Array:
        """By bond: the least time of a layer there, with any number of nodes.

        A bond that would make a slow cut need not be one. A node can hold a range around it, which goes at
        the pace of its work or of the cuts at its ends. We try ranges of doubling width.
        """
        bond_count, fastest_s = len(self._cost_s), self.best_layer_s
        bonds, cut_s = np.arange(bond_count), np.pad(self.best_layer_s, 1)  # The chain's ends are free.
        before_s = np.append(0, self._cost_s.cumsum()) / 2 / self._threads  # A node's time up to each bond.
        for radius in 2 ** np.arange(bond_count.bit_length() + 1):
            left, right = np.maximum(bonds - radius, -1), np.minimum(bonds + radius, bond_count)
            ends_s = np.maximum(cut_s[left + 1], cut_s[right + 1])
            fastest_s = np.minimum(fastest_s, np.maximum(ends_s, before_s[right] - before_s[left + 1]))
        return fastest_s


def _means_over_swings(values: Array) -> Array:
    """By swing and bond: the mean of the values on the bonds that a cut there would swing across."""
    sums, bonds = np.append(0, values.cumsum()), np.arange(len(values))
    starts = np.maximum(bonds - SWINGS[:, None] // 2, 0)
    stops = np.minimum(bonds + SWINGS[:, None] // 2 + 1, len(values))
    return np.asarray((sums[stops] - sums[starts]) / (stops - starts))
