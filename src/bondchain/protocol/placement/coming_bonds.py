"""Laying a run out for bonds that it has yet to reach, while its sites are still cheap to move.

Small gates do best on few nodes, and large ones on many. A run that followed its bonds would spread out
just when each site needs many seconds to cross a link. So if the bonds' growth shows that such sites are
near, the balancer plans as if they had come. That goes by the growth alone: the cap may never be reached.

Groups are sized bond by bond. But while bonds grow fast, a layer's lag halves a gate's cost, so that their
differences mean nothing. `Levelling` then takes all that grow for alike.
"""

import math

import numpy as np

from bondchain.mps.cost import site_bytes, speedup
from bondchain.mps.tensor import Array
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.outlook import Growth, within_neighbours
from bondchain.schemas.link_speed import LinkSpeed

DEAR_CROSSING_S = 1.0  # Of one site. Smaller sites are moved when they need to be.
CROSSINGS_AHEAD = 10  # Bonds are near if the gates until then take no longer than so many crossings would.
MOST_GATES_AHEAD = 32  # On each bond.
FAST_GROWTH, FAST_LAYERS = 1.5, 4  # The largest bond grows fast if it does so much within so many layers.
SETTLING_LAYERS = 6  # So long after that, the others are taken to have caught up.
GROWING_BITS_SHARE = 0.6  # A bond keeps up with the largest if it has this share of its logarithm.
CAP_IN_REACH, GROWTH_AHEAD = 64, 4  # They head for a cap that is within the first factor, or else the second.


class Levelling:
    def __init__(self, max_bond: int) -> None:
        self._max_bond = max_bond
        self._bond, self._layer = 0, 0  # The largest bond when it last had grown, and its layer.
        self._until_layer = -1

    def dimensions(self, chain: ChainState) -> Array:
        """Those to size groups for."""
        bonds, widest = chain.bonds, int(chain.bonds.max())
        if widest >= FAST_GROWTH * self._bond:
            layer = int(chain.bond_layers[bonds[1:-1].argmax()])
            # The leader may have missed several such steps.
            if self._bond and layer - self._layer <= FAST_LAYERS * math.log(widest / self._bond, FAST_GROWTH):
                self._until_layer = layer + SETTLING_LAYERS
            self._bond, self._layer = widest, layer
        bits, is_open = np.log2(bonds), np.pad(chain.bond_layers <= self._until_layer, 1)
        is_growing = bits >= GROWING_BITS_SHARE * bits.max()
        if not (is_growing & is_open).any():
            return bonds
        level = self._max_bond if CAP_IN_REACH * widest >= self._max_bond else GROWTH_AHEAD * widest
        levelled = np.exp2(within_neighbours(np.where(is_growing, math.log2(level), bits)))
        return np.asarray(np.maximum(bonds, levelled))


class ComingBonds:
    def __init__(self, gate_counts: Array, max_bond: int) -> None:
        """`gate_counts` says how many gates each bond has in the whole program."""
        self._gate_counts, self._max_bond = gate_counts, max_bond
        self._growth, self._done_count = Growth(), 0.0

    def dimensions(self, chain: ChainState, done: Array, threads: float, link: LinkSpeed) -> Array:
        """Those to plan for, on nodes with so many threads. `done` counts each bond's gates so far."""
        dear_bytes, cap = DEAR_CROSSING_S * link.bytes_per_s, float(self._max_bond)
        if not chain.is_measured or site_bytes(cap, cap) < dear_bytes:
            return chain.bonds
        if done.sum() < self._done_count:  # The run has gone back to a checkpoint.
            self._growth = Growth()
        self._done_count = float(done.sum())
        self._growth.see(done, chain.bonds)
        outlook = self._growth.outlook(chain, np.minimum(self._gate_counts, done + MOST_GATES_AHEAD), cap)

        # These go by band. A bond's gates alternate with its neighbours'.
        gates_s = outlook.gates * outlook.gate_costs_s / speedup(outlook.gate_costs_s, threads)
        until_s, largest_bytes = 2 * gates_s.max(axis=1).cumsum(), outlook.sizes_bytes[1:].max(axis=1)
        is_near = until_s <= CROSSINGS_AHEAD * largest_bytes / link.bytes_per_s
        bands = np.flatnonzero(is_near & (largest_bytes >= dear_bytes))
        return outlook.dimensions[1 + bands[-1]] if len(bands) else chain.bonds
