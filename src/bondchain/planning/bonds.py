"""From trials at small caps to the bonds that a run will have at any cap.

Where a trial's cap does not bind, it shows the bond itself. Where it binds, each gate discards some weight.
That weight falls about as exp(-a cap^p), and the true bond is the cap at which it would equal the cutoff:

    log(-log weight) ^            . cutoff         The logarithm on the left is called a *depth* here.
                     |        .   :                Two caps give the slope p, which is pooled over the
                     |    o       :                whole chain and all the layers so far. Each gate
                     | o          :                has its own depth, so hot spots and fronts show.
                     +------------+---> log cap

A run with a threshold has other trials: see thresholds.py.

Beyond the last layer that any trial has reached, bonds go on growing as they did before it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import SINGLE_PRECISION_COST
from bondchain.mps.expected_bonds import saturated_bond
from bondchain.mps.gate import Truncation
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
        self._note_sources(bands, trials, start, truncation)
        self._cutoff, sources = max(truncation.cutoff, LEAST_WEIGHT), [start] * len(self._sources)
        # By band and bond: a trial's depth, and all that it had discarded.
        self._depths, lost = np.zeros((2, *self._seen_bits.shape))
        slopes, weights = np.full(len(sources), USUAL_SLOPE), np.full(len(sources), 1e-9)
        for trial in trials:
            depths = self._depth(trial.per_gate(trial.discarded, bands.gates))
            # The gates that are furthest from an uncapped one depend most on the slope, and so count most.
            gaps = np.maximum(self._depth(0.0) - depths, 0) ** 2
            for band, below in enumerate(sources[: trial.band_count]):
                if below is not start and (weight := gaps[band].sum()) > 0:
                    rise = gaps[band] @ (depths[band] - self._depths[band]) / weight
                    slopes[band], weights[band] = rise / np.log2(trial.cap / below.cap), weight
            sources[: trial.band_count] = [trial] * trial.band_count
            self._depths[: trial.band_count] = depths
            lost[: trial.band_count] = (trial.discarded - trial.discarded[0])[1:, 1:]
        pooled = np.maximum((slopes * weights).cumsum() / weights.cumsum(), LEAST_SLOPE)
        self._slopes = pooled[:, None] / (1 + FLATTENING * lost)

    def _note_sources(
        self, bands: Bands, trials: Sequence[CapTrial], start: CapTrial, truncation: Truncation
    ) -> None:
        self._gates, self._standing, self._start = bands.gates, bands.standing, start
        self._sources = [start] * max((trial.band_count for trial in trials), default=0)
        self._seen_bits = np.zeros((len(self._sources), bands.gates.shape[1]))  # By band and bond.
        self._truncation = truncation
        self._bits_per_gate, self._has_peaked = 1, np.zeros(self._seen_bits.shape, bool)
        for trial in trials:
            self._sources[: trial.band_count] = [trial] * trial.band_count
            self._has_peaked[: trial.band_count] = has_peaked = trial.cut_in_passing(truncation.cutoff)
            widest = np.where(has_peaked, trial.cap, trial.dimensions[1:, 1:-1])
            self._seen_bits[: trial.band_count] = np.log2(widest)

            # Gates such as CZ and RZZ can only double a bond.
            rises = np.diff(np.log2(trial.dimensions[:, 1:-1]), axis=0)
            if (rises > np.ceil(bands.gates[: trial.band_count]) + 1e-6).any() or start.dimensions.max() > 2:
                self._bits_per_gate = MOST_BITS_PER_GATE

    def outlook(self, truncation: Truncation) -> Outlook:
        cap, start = truncation.max_bond, self._start
        wanted_bits = np.pad(self._uncapped_bits(truncation), ((0, 0), (1, 1)))
        most_rises = np.pad(self._bits_per_gate * np.ceil(self._gates), ((0, 0), (1, 1)))
        rows, fills = [np.minimum(start.dimensions[0], cap)], [start.fills[0]]
        for band, source in enumerate(self._sources):
            seen = source.dimensions[band + 1]
            bits = self._bits_after(source, band, np.log2(rows[-1]), wanted_bits[band], most_rises[band])
            bits = within_neighbours(np.minimum(bits, 32))
            rows.append(np.minimum(np.exp2(bits).round(), cap))
            fills.append(grown_fills(source.fills[band + 1], seen, rows[-1]))

        later = self._beyond(rows, saturated_bond(truncation))
        all_fills = np.vstack([*fills, grown_fills(fills[-1], rows[-1], later)])
        dimensions = np.vstack([*rows, later])
        if self._standing:
            dimensions = dimensions_by_standing(self._standing, np.array(rows), cap)
        is_single = np.zeros(all_fills.shape, bool)
        if truncation.precision != "double" and self._sources:
            is_single[1:, 1:] = self._are_single(truncation, dimensions[1:, 1:-1], all_fills[1:, 1:])
        return Outlook(self._gates, dimensions, all_fills, np.where(is_single, SINGLE_PRECISION_COST, 1.0))

    def _bits_after(self, source: CapTrial, band: int, before: Array, wanted: Array, rise: Array) -> Array:
        """The logarithms of the dimensions, which the band's gates can raise by at most `rise`."""
        seen = source.dimensions[band + 1]
        grown = np.maximum(np.clip(wanted, before, before + rise), np.log2(seen))
        return np.asarray(np.where(seen >= source.cap, grown, np.log2(seen)))

    def _are_single(self, truncation: Truncation, bonds: Array, fills: Array) -> Array:
        """By band and bond: whether most of its gates go in single precision."""
        cap = truncation.max_bond
        is_cut_hard = self._bits_that_discard(SINGLE_FROM_WEIGHT) >= np.log2(cap)
        is_cut_hard = np.pad(is_cut_hard, ((0, len(bonds) - len(is_cut_hard)), (0, 0)), "edge") & (
            bonds >= cap
        )
        has_shown_it = (is_cut_hard * self._gates).cumsum(axis=0) > 1  # The first gate only finds that out.
        return np.asarray(has_shown_it & (bonds >= cap) & (fills * cap >= SINGLE_FROM_SECTOR))

    def cuts_in_passing(self, cap: int) -> Array:
        """By band: whether this cap cuts a bond that grows and shrinks within it, which no outlook shows."""
        bonds = np.arange(1, self._gates.shape[1] + 1)
        bits = np.minimum(self._uncapped_bits(self._truncation), np.minimum(bonds, bonds[::-1]))
        is_cut = self._has_peaked & ((bits > np.log2(cap)) | (self._seen_bits >= np.log2(cap)))
        return np.pad(is_cut.any(axis=1), (0, len(self._gates) - len(is_cut)))

    def discarded(self, bonds: Array, truncation: Truncation) -> Array:
        """By band, as far as the trials have got: the weight that will be discarded. `bonds` are by band."""
        depths = self._depths + self._slopes * (np.log2(truncation.max_bond) - self._seen_bits)
        weights = np.exp(-np.exp2(np.minimum(depths, self._depth(0.0))))
        capped_gates = self._gates * (bonds >= truncation.max_bond)
        return np.asarray((weights * capped_gates[: len(self._sources)]).sum(axis=1))

    def _depth(self, weights: Array | float) -> Array:
        return np.asarray(np.log2(-np.log(np.clip(weights, self._cutoff, MOST_WEIGHT))))

    def _uncapped_bits(self, truncation: Truncation) -> Array:
        """By band and bond: the logarithm of the dimension that it would have without a cap."""
        return self._bits_that_discard(0.0)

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


def on_top_of(outlook: Outlook, dimensions: Array, fill: float, cap: int) -> Outlook:
    """For a start state of which only these are known. Its bonds grow as many times as a product state's."""
    bits = within_neighbours(np.log2(outlook.dimensions * dimensions))
    grown = np.minimum(np.exp2(bits).round(), cap)
    fills = np.full(len(dimensions) - 1, fill)
    return Outlook(outlook.gates, grown, grown_fills(fills, dimensions, grown), outlook.precision_costs)
