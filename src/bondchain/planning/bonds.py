"""From trials at small caps to the bonds that a run will have at any cap.

Where a trial's cap does not bind, it shows the bond itself. Where it binds, each gate discards some weight.
That weight falls about as exp(-a cap^p), and the true bond is the cap at which it would equal the cutoff:

    log(-log weight) ^            . cutoff         The logarithm on the left is called a *depth* here.
                     |        .   :                Two caps give the slope p, which is pooled over the
                     |    o       :                whole chain and all the layers so far. Each gate
                     | o          :                has its own depth, so hot spots and fronts show.
                     +------------+---> log cap

A threshold ends a bond sooner: where the weight that it would discard is that of a like share of its states,
all as light as the threshold allows.

Beyond the last layer that any trial has reached, bonds go on growing as they did before it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import SINGLE_PRECISION_COST, T
from bondchain.mps.expected_bonds import saturated_bond
from bondchain.mps.gate import MOST_DRIFT, Truncation
from bondchain.mps.precision import HIDDEN_SINGLE_FROM, HIDING_WEIGHT, LATER_BLUR, SINGLE_BLUR
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array
from bondchain.planning.trials import CapTrial
from bondchain.planning.undoing import StandingGates, dimensions_by_standing, standing_gates
from bondchain.protocol.placement.outlook import (
    MOST_BITS_PER_GATE,
    Growth,
    Outlook,
    grown_fills,
    within_neighbours,
)

# A trial takes about 25 microseconds to note a site, so long chains get fewer bands.
SITE_COUNTS, BAND_COUNTS = (60, 150, 600, 2000, 10_000), (200, 80, 24, 20, 6)
USUAL_SLOPE, LEAST_SLOPE = 0.4, 0.15  # The first serves until two caps can be compared.
# A bond that has lost most of its state discards the same at each gate, though the true one goes on growing.
# So its slope is lowered, by this much for all the weight that it has lost.
FLATTENING = 2
LEAST_WEIGHT, MOST_WEIGHT = 1e-30, 0.5  # Less is rounding, and more says nothing of the tail.
# The kernel goes in single precision from this discarded weight and this size of sector on (precision.py).
SINGLE_FROM_WEIGHT, SINGLE_FROM_SECTOR = 4e-6, 32
TAIL_SHARE = 0.2  # A threshold discards as much as this share of a bond's states would weigh at its level.


class Bands(NamedTuple):
    """The program's layers in groups. Early ones are narrow, because that is where bonds change fastest."""

    layers: Array  # Their edges, from 0 to the depth.
    gates: Array  # By band and bond.
    standing: StandingGates | None

    @classmethod
    def of(cls, program: Program, cutoff: float = 0.0) -> "Bands":
        layers, counts = program.census()
        wanted = np.interp(program.site_count, SITE_COUNTS, BAND_COUNTS)
        edges = np.unique(np.ceil(layers[-1] * np.linspace(0, 1, int(wanted) + 1) ** 2).astype(int))
        if layers[-1] <= wanted:
            edges = np.arange(layers[-1] + 1)
        edges = np.union1d(edges, np.minimum([2, 4, 6, 8, 11, 16, 24], layers[-1]))
        return cls(
            edges,
            np.diff([np.interp(edges, layers, own) for own in counts]).T,
            standing_gates(program, edges, cutoff),
        )


class Extrapolation:
    """What the trials of one program say. Each band goes by the largest cap that has got through it."""

    def __init__(
        self, bands: Bands, trials: Sequence[CapTrial], start: CapTrial, truncation: Truncation
    ) -> None:
        """The trials ascend by cap. `start` has only the start state, as wide as it is."""
        self._gates, self._start, self._cutoff = bands.gates, start, max(truncation.cutoff, LEAST_WEIGHT)
        known_count = max((trial.band_count for trial in trials), default=0)
        self._sources, self._standing = [start] * known_count, bands.standing
        # By band and bond: the logarithm of a trial's dimension, its depth, and all that it had discarded.
        self._seen_bits, self._depths, lost = np.zeros((3, known_count, bands.gates.shape[1]))
        slopes, weights = np.full(known_count, USUAL_SLOPE), np.full(known_count, 1e-9)
        self._truncation = truncation
        self._bits_per_gate, self._has_peaked = 1, np.zeros(lost.shape, bool)
        for trial in trials:
            depths = self._depth(trial.per_gate(trial.discarded, bands.gates))
            # The gates that are furthest from an uncapped one depend most on the slope, and so count most.
            gaps = np.maximum(self._depth(_cut_by_threshold(truncation, trial.cap)) - depths, 0) ** 2
            for band, below in enumerate(self._sources[: trial.band_count]):
                if below is not start and (weight := gaps[band].sum()) > 0:
                    rise = gaps[band] @ (depths[band] - self._depths[band]) / weight
                    slopes[band], weights[band] = rise / np.log2(trial.cap / below.cap), weight
            self._sources[: trial.band_count] = [trial] * trial.band_count
            self._depths[: trial.band_count] = depths
            lost[: trial.band_count] = (trial.discarded - trial.discarded[0])[1:, 1:]
            self._has_peaked[: trial.band_count] = has_peaked = trial.cut_in_passing(truncation)
            widest = np.where(has_peaked, trial.cap, trial.dimensions[1:, 1:-1])
            self._seen_bits[: trial.band_count] = np.log2(widest)

            # Gates such as CZ and RZZ can only double a bond.
            rises = np.diff(np.log2(trial.dimensions[:, 1:-1]), axis=0)
            if (rises > np.ceil(bands.gates[: trial.band_count]) + 1e-6).any() or start.dimensions.max() > 2:
                self._bits_per_gate = MOST_BITS_PER_GATE
        pooled = np.maximum((slopes * weights).cumsum() / weights.cumsum(), LEAST_SLOPE)
        self._slopes = pooled[:, None] / (1 + FLATTENING * lost)

    def outlook(self, truncation: Truncation) -> Outlook:
        cap, start = truncation.max_bond, self._start
        wanted_bits = np.pad(self._uncapped_bits(truncation), ((0, 0), (1, 1)))
        most_rises = np.pad(self._bits_per_gate * np.ceil(self._gates), ((0, 0), (1, 1)))
        rows, fills = [np.minimum(start.dimensions[0], cap)], [start.fills[0]]
        for band, source in enumerate(self._sources):
            seen, bits = source.dimensions[band + 1], np.log2(rows[-1])
            grown = np.maximum(np.clip(wanted_bits[band], bits, bits + most_rises[band]), np.log2(seen))
            bits = within_neighbours(np.where(seen >= source.cap, np.minimum(grown, 32), np.log2(seen)))
            rows.append(np.minimum(np.exp2(bits).round(), cap))
            fills.append(grown_fills(source.fills[band + 1], seen, rows[-1]))

        later = self._beyond(rows, saturated_bond(truncation))
        all_fills = np.vstack([*fills, grown_fills(fills[-1], rows[-1], later)])
        dimensions = np.vstack([*rows, later])
        if self._standing:
            dimensions = dimensions_by_standing(self._standing, np.array(rows), cap)
        is_single = np.zeros(all_fills.shape, bool)
        if truncation.precision != "double" and self._sources:
            is_cut_hard = self._bits_that_discard(SINGLE_FROM_WEIGHT) >= np.log2(cap)
            is_cut_hard = np.pad(is_cut_hard, ((0, len(later)), (0, 0)), "edge") & (
                dimensions[1:, 1:-1] >= cap
            )
            is_single[1:, 1:] = (is_cut_hard * self._gates).cumsum(
                axis=0
            ) > 1  # The first only finds that out.
            is_single &= dimensions[:, :-1] >= cap
            is_single &= all_fills * cap >= SINGLE_FROM_SECTOR
            is_single[1:, 1:] |= self._may_drift(truncation, dimensions[1:, 1:-1], all_fills[1:, 1:])
        return Outlook(self._gates, dimensions, all_fills, np.where(is_single, SINGLE_PRECISION_COST, 1.0))

    def _may_drift(self, truncation: Truncation, bonds: Array, fills: Array) -> Array:
        """By band and bond: whether most of its gates go in single precision for the threshold."""
        later_gates = self._gates[::-1].cumsum(axis=0)[::-1] - self._gates / 2
        is_affordable = SINGLE_BLUR * bonds**0.25 * LATER_BLUR * later_gates <= MOST_DRIFT
        is_hidden = truncation.least_weight(bonds) >= HIDING_WEIGHT
        return np.asarray(is_hidden & is_affordable & (fills * bonds >= HIDDEN_SINGLE_FROM))

    def cuts_in_passing(self, cap: int) -> Array:
        """By band: whether this cap cuts a bond that grows and shrinks within it, which no outlook shows."""
        bonds = np.arange(1, self._gates.shape[1] + 1)
        bits = np.minimum(self._uncapped_bits(self._truncation), np.minimum(bonds, bonds[::-1]))
        is_cut = self._has_peaked & ((bits > np.log2(cap)) | (self._seen_bits >= np.log2(cap)))
        return np.pad(is_cut.any(axis=1), (0, len(self._gates) - len(is_cut)))

    def cap_that_discards(self, weight: float) -> float:
        """The least at which no gate discards more, as far as the trials have got."""
        return float(np.exp2(min(self._bits_that_discard(weight).max(initial=0), 31)))

    def most_discarded(self, cap: float) -> float:
        """By one gate. This is the inverse of `cap_that_discards`."""
        return float(self._weights_discarded(cap).max(initial=self._cutoff))

    def discarded(self, outlook: Outlook, cap: int) -> Array:
        """By band, as far as the trials have got: the weight that this cap will discard."""
        capped_gates = self._gates * (outlook.dimensions[1:, 1:-1] >= cap)
        return np.asarray((self._weights_discarded(cap) * capped_gates[: len(self._sources)]).sum(axis=1))

    def _weights_discarded(self, cap: float) -> Array:
        depths = self._depths + self._slopes * (np.log2(cap) - self._seen_bits)
        return np.asarray(np.exp(-np.exp2(np.minimum(depths, self._depth(0.0)))))

    def _depth(self, weights: Array | float) -> Array:
        return np.asarray(np.log2(-np.log(np.clip(weights, self._cutoff, MOST_WEIGHT))))

    def _uncapped_bits(self, truncation: Truncation) -> Array:
        """By band and bond: the logarithm of the dimension that the cutoff and the threshold leave."""
        if not truncation.threshold:
            return self._bits_that_discard(0.0)
        bits = np.zeros_like(self._depths)
        for step in 2.0 ** np.arange(
            4, -7, -1
        ):  # A bisection: a wider bond discards less, and may discard more.
            wanted = self._bits_that_discard(_cut_by_threshold(truncation, np.exp2(bits + step)))
            bits += step * (wanted >= bits + step)
        return bits

    def _bits_that_discard(self, weight: Array | float) -> Array:
        """By band and bond: the logarithm of the cap at which a gate would discard this, or the cutoff."""
        return np.asarray(self._seen_bits + (self._depth(weight) - self._depths) / self._slopes)

    def _beyond(self, rows: list[Array], cap: int) -> Array:
        """The dimensions after each band that no trial has got through."""
        counts, growth = np.pad(self._gates, ((1, 0), (0, 0))).cumsum(axis=0), Growth()
        later = counts[len(rows) :]
        if not (self._sources and len(later)):  # With nothing to go by, bonds grow as fast as they can.
            bits = np.log2(rows[0]) + np.pad(MOST_BITS_PER_GATE * later, ((0, 0), (1, 1)))
            return np.asarray(np.minimum(np.exp2(within_neighbours(np.minimum(bits, 32))), cap))
        for gates, dimensions in zip(counts, rows, strict=False):
            growth.see(gates, dimensions)
        return growth.dimensions_after(later, cap).round()


def _cut_by_threshold(truncation: Truncation, bond: T) -> T:
    """About the weight that a gate discards if the threshold ends its bond there."""
    weight: T = TAIL_SHARE * bond * truncation.least_weight(bond)
    return weight


def on_top_of(outlook: Outlook, dimensions: Array, fill: float, cap: int) -> Outlook:
    """For a start state of which only these are known. Its bonds grow as many times as a product state's."""
    bits = within_neighbours(np.log2(outlook.dimensions * dimensions))
    grown = np.minimum(np.exp2(bits).round(), cap)
    fills = np.full(len(dimensions) - 1, fill)
    return Outlook(outlook.gates, grown, grown_fills(fills, dimensions, grown), outlook.precision_costs)
