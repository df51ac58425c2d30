"""Laying a run out for bonds that it has yet to reach, while its sites are still cheap to move.

Small gates do best on few nodes, and large ones on many. A run that followed its bonds would spread out
just when each site needs many seconds to cross a link. So if the bonds' growth shows that such sites are
near, the balancer plans as if they had come. That goes by the growth alone: the cap may never be reached.

Groups are sized bond by bond. But a gate's cost is the cube of its bonds, which jitter from layer to layer,
and lag by a layer or two while they grow. A group that is sized too small holds up the whole chain, and one
too large gains little. So `Levelling` takes bonds for alike unless they clearly differ.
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
SLOW_GROWTH, SLOW_LAYERS = 1.2, 12  # Likewise. Then each bond is taken to be the next factor larger.
SLOW_GROWTH_AHEAD = 2
# A bond with this share of the largest is taken for as large, and smaller ones in proportion.
ALIKE_SHARE, GROWING_ALIKE_SHARE = 0.7, 0.55


class _Spurt:
    """Whether the largest bond has lately grown by a factor within so many layers."""

    def __init__(self, factor: float, within_layers: int, lasts_layers: int) -> None:
        self._factor, self._within_layers, self._lasts_layers = factor, within_layers, lasts_layers
        self._bond, self._layer = 0, 0  # The largest bond when it last had grown, and its layer.
        self.until_layer = -1

    def see(self, widest: int, layer: int) -> None:
        if widest >= self._factor * self._bond:
            step_count = math.log(widest / self._bond, self._factor) if self._bond else -math.inf
            if layer - self._layer <= self._within_layers * step_count:  # The leader may have missed some.
                self.until_layer = layer + self._lasts_layers
            self._bond, self._layer = widest, layer


class Levelling:
    def __init__(self, max_bond: int) -> None:
        self._max_bond = max_bond
        self._fast = _Spurt(FAST_GROWTH, FAST_LAYERS, SETTLING_LAYERS)
        self._slow = _Spurt(SLOW_GROWTH, SLOW_LAYERS, SLOW_LAYERS)

    def dimensions(self, chain: ChainState) -> Array:
        """Those to size groups for."""
        bonds, widest, layers = chain.bonds, int(chain.bonds.max()), np.pad(chain.bond_layers, 1, "edge")
        for spurt in self._fast, self._slow:
            spurt.see(widest, int(layers[bonds.argmax()]))
        bits = np.log2(bonds)
        is_growing = bits >= GROWING_BITS_SHARE * bits.max()
        lowest_layer, level, alike_share = layers[is_growing].min(), widest, ALIKE_SHARE
        if lowest_layer <= self._fast.until_layer:
            level = self._max_bond if CAP_IN_REACH * widest >= self._max_bond else GROWTH_AHEAD * widest
            alike_share = 1 / widest
        elif lowest_layer <= self._slow.until_layer:
            level, alike_share = min(self._max_bond, SLOW_GROWTH_AHEAD * widest), GROWING_ALIKE_SHARE
        raised = level * np.minimum(1, bonds / (alike_share * widest))
        levelled = np.exp2(within_neighbours(np.where(is_growing, np.log2(raised), bits)))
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
