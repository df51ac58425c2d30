"""How large the bonds will be for the rest of a run, and what follows from that.

A plan (planning/) and a run that is under way (run/progress.py) share this. A plan sees most of the way from
runs at small caps. A run has only its own past, and so has a plan beyond the reach of those runs: `Growth`.

The words *by bond*, *by site* and *dimensions* are used as in forecast.py, which looks only a moment ahead.
"""

from bisect import bisect_right
from functools import cached_property

import numpy as np
from msgspec import Struct

from bondchain.mps.cost import fill_when_grown, gate_cost_s, site_bytes
from bondchain.mps.tensor import Array
from bondchain.protocol.placement.forecast import ChainState

RECENT_SHARE = 0.3  # Of the gates so far. The pace of growth is taken over these last ones.
STEADY_SHARE = 0.5  # Of their growth, the same bonds must have had before. Otherwise it is only a burst.
NOTE_EVERY = 1.08  # The bonds are noted whenever the count of gates has grown by this factor.
LEADING_BITS = 1.5  # The bonds within so many doublings of the largest show how growth bends.
BANDS_AHEAD, MOST_CELLS_AHEAD = 16, 2**14  # A leader looks ahead so finely, in about a millisecond.
MOST_BITS_PER_GATE = 2  # A gate can at most quadruple its bond.


class Outlook(Struct, frozen=True, dict=True):
    """The state at some moments of a run, one to a row. What lies between two moments is a *band*."""

    gates: Array  # By band and bond.
    dimensions: Array
    fills: Array  # By site: see mps/cost.py for these two.
    precision_costs: Array

    @cached_property
    def double_costs_s(self) -> Array:
        """By moment and bond: the modelled cost of one gate in double precision."""
        fills = (self.fills[:, :-1] + self.fills[:, 1:]) / 2
        return gate_cost_s(self.dimensions[:, :-2], self.dimensions[:, 2:], fills)

    @cached_property
    def gate_costs_s(self) -> Array:
        """By band and bond: the modelled cost of one gate."""
        return np.asarray(
            (self.double_costs_s[:-1] + self.double_costs_s[1:]) / 2 * self.precision_costs[1:, 1:]
        )

    @cached_property
    def sizes_bytes(self) -> Array:
        """By moment and site."""
        return site_bytes(self.dimensions[:, :-1], self.dimensions[:, 1:], self.fills, self.precision_costs)

    @property
    def work_s(self) -> float:
        """The modelled cost of all gates."""
        return float((self.gates * self.gate_costs_s).sum())

    @property
    def state_bytes(self) -> float:
        """At its largest."""
        return float(self.sizes_bytes.sum(axis=1).max())


def grown_fills(fills: Array, dimensions: Array, grown: Array) -> Array:
    """By site: its fill once the `dimensions` have become those of `grown`, which may have several rows.

    The fill of a small site says little, so one that grows gets that of the large ones.
    """
    areas, grown_areas = (each[..., :-1] * each[..., 1:] for each in (dimensions.astype(float), grown))
    weights = areas**2 / (areas**2).sum()
    usual = fill_when_grown(float(fills @ weights), float(areas @ weights) ** 0.5, grown_areas**0.5)
    return np.where(grown_areas > 1.01 * areas, usual, fills)


def within_neighbours(bits: Array) -> Array:
    """A bond is at most twice as large as the next. `bits` are the dimensions' logarithms, in rows or not."""
    places = np.arange(bits.shape[-1])
    bits = np.minimum.accumulate(bits - places, axis=-1) + places
    return np.asarray(np.minimum.accumulate((bits + places)[..., ::-1], axis=-1)[..., ::-1] - places)


class Growth:
    """Expects each bond to go on growing as it lately has.

    The logarithm of a large bond rises about as a power of the count of its gates. That power is 1 under
    scrambling gates, about 0.6 in a quench, and near 0 in a localised chain.
    """

    def __init__(self) -> None:
        self._past: list[tuple[Array, Array]] = []  # By bond: its gates so far, and the most bits it has had.

    def see(self, gates: Array, dimensions: Array) -> None:
        """`gates` counts those that each bond has had."""
        self._bits = bits = np.log2(dimensions[1:-1])
        past = self._past
        most_bits = np.maximum(bits, past[-1][1]) if past else bits
        if len(past) > 1 and past[-1][0].sum() <= NOTE_EVERY * past[-2][0].sum():
            past.pop()
        past.append((gates, most_bits))
        while len(past) > 2 and past[1][0].sum() <= (1 - RECENT_SHARE) ** 3 * gates.sum():
            del past[0]

    def outlook(self, chain: ChainState, all_gates: Array, cap: float) -> Outlook:
        """From the chain that it has last seen, until each bond has had `all_gates`."""
        gates, band_count = self._past[-1][0], np.clip(MOST_CELLS_AHEAD // len(all_gates), 2, BANDS_AHEAD)
        counts = gates + np.linspace(0, 1, band_count + 1)[:, None] ** 2 * (all_gates - gates)
        dimensions = np.vstack([chain.bonds, self.dimensions_after(counts[1:], cap)])
        fills = grown_fills(np.broadcast_to(chain.fills, len(chain.layers)), chain.bonds, dimensions)
        return Outlook(
            np.diff(counts, axis=0), dimensions, fills, np.broadcast_to(chain.precision_costs, fills.shape)
        )

    def dimensions_after(self, later: Array, cap: float) -> Array:
        """Each row of `later` has a count of gates for each bond, and gets a row of dimensions."""
        sums = [gates.sum() for gates, _ in self._past]
        # If its past is short, as after a restart, the later half of that counts as recent.
        recent = max((1 - RECENT_SHARE) * sums[-1], (sums[0] + sums[-1]) / 2)
        first_recent = max(0, bisect_right(sums, recent) - 1)
        (old_gates, old_bits), (gates, bits) = self._past[first_recent], self._past[-1]
        is_leading = bits >= bits.max() - LEADING_BITS
        old_count, old_height, count, height = (
            max(float(each[is_leading].mean()), 1e-3) for each in (old_gates, old_bits, gates, bits)
        )
        grown = np.broadcast_to(self._bits, later.shape)
        lately, before = (bits - old_bits)[is_leading], (old_bits - self._past[0][1])[is_leading]
        is_steady = not first_recent or np.minimum(lately, before).sum() >= STEADY_SHARE * lately.sum()
        if is_steady and count > old_count and height > old_height:
            power = min(1.0, np.log(height / old_height) / np.log(count / old_count))
            more_gates = np.maximum(later - gates, 0)
            # How many times as much as lately the leading bonds will yet grow.
            repeats = ((1 + more_gates / count) ** power - 1) / (1 - (old_count / count) ** power)
            grown = self._bits + repeats * np.minimum(bits - old_bits, height - old_height)
            # A bond whose turn has hardly come will go the way of the others.
            grown = np.where(gates < old_count, np.maximum(grown, height * (later / count) ** power), grown)
            grown = np.minimum(grown, self._bits + MOST_BITS_PER_GATE * more_gates)
        grown = within_neighbours(np.pad(np.minimum(grown, 32), ((0, 0), (1, 1))))
        return np.asarray(np.minimum(np.exp2(np.maximum(grown, np.pad(self._bits, 1))), cap))
