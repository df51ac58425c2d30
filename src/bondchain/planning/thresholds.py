"""From trials at higher thresholds to the bonds that a run will have at any threshold.

Each bond, after each band of layers, goes by its own last two trials. A sixteenth of the threshold adds some
bits to it, and each further sixteenth adds a fixed share of what the one before did. So a bond that is exact
stays as it is, and one that is cut hard grows most. journal/balancing/planning.md has the measurements.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from bondchain.mps.expected_bonds import saturated_bond
from bondchain.mps.gate import Truncation
from bondchain.mps.precision import HIDDEN_SINGLE_FROM, HIDING_WEIGHT, LATER_BLUR, SINGLE_BLUR
from bondchain.mps.tensor import Array
from bondchain.planning.bonds import Bands, Extrapolation
from bondchain.planning.trials import CapTrial

STRIDE, HIGHEST_TRIAL = 16, 3e-2  # Of the trials' thresholds.
RISE_SHARE = 0.82
USUAL_RISE = 0.2  # Of a bond's bits, while only one trial has got there.
WEIGHT_EXPONENT = 0.8  # The discarded weight goes as this power of the threshold.


def trial_thresholds(own: float) -> Iterator[float]:
    """From the highest down to 16 times the run's own."""
    count = int(np.log(HIGHEST_TRIAL / own) / np.log(STRIDE))
    return (own * float(STRIDE) ** power for power in range(count, 0, -1))


class ByThresholds(Extrapolation):
    """The trials descend by threshold, and all have the run's own cap."""

    def __init__(
        self, bands: Bands, trials: Sequence[CapTrial], start: CapTrial, truncation: Truncation
    ) -> None:
        self._note_sources(bands, trials, start, truncation)
        self._rises, self._lost = np.zeros((2, *self._seen_bits.shape))  # Each is by band and bond.
        for before, trial in zip([None, *trials], trials, strict=False):
            bits = np.log2(trial.dimensions[1:, 1:-1])
            rises = USUAL_RISE * bits
            if before and (count := min(before.band_count, trial.band_count)):
                stride_count = np.log(before.threshold / trial.threshold) / np.log(STRIDE)
                seen = bits[:count] - np.log2(before.dimensions[1 : count + 1, 1:-1])
                rises[:count] = np.maximum(seen, 0) / -_in_rises(-stride_count)
            self._rises[: trial.band_count] = rises
            self._lost[: trial.band_count] = np.diff(trial.discarded[:, 1:], axis=0)

    def _stride_counts(self, truncation: Truncation) -> Array:
        """By band: how far it is from its trial to this threshold."""
        thresholds = np.array([source.threshold for source in self._sources])
        return np.asarray(np.log(thresholds / (truncation.threshold or 0.0))[:, None] / np.log(STRIDE))

    def _uncapped_bits(self, truncation: Truncation) -> Array:
        bits = self._seen_bits + self._rises * _in_rises(self._stride_counts(truncation))
        is_at_cap = self._seen_bits >= np.log2(self._truncation.max_bond)
        most = np.log2(saturated_bond(Truncation(2**31, threshold=truncation.threshold)))
        return np.asarray(np.where(is_at_cap, np.maximum(bits, most), np.maximum(bits, 0)))

    def _bits_after(self, source: CapTrial, band: int, before: Array, wanted: Array, rise: Array) -> Array:
        return np.asarray(np.minimum(wanted, np.maximum(before + rise, np.log2(source.dimensions[band + 1]))))

    def _are_single(self, truncation: Truncation, bonds: Array, fills: Array) -> Array:
        later_gates = self._gates[::-1].cumsum(axis=0)[::-1] - self._gates / 2
        most_drift = truncation.on_chain(self._gates.shape[1] + 1).most_drift
        is_affordable = SINGLE_BLUR * bonds**0.25 * LATER_BLUR * later_gates <= most_drift
        is_hidden = truncation.least_weight(bonds) >= HIDING_WEIGHT
        return np.asarray(is_hidden & is_affordable & (fills * bonds >= HIDDEN_SINGLE_FROM))

    def cuts_in_passing(self, cap: int) -> Array:
        return np.zeros(len(self._gates), bool)

    def discarded(self, bonds: Array, truncation: Truncation) -> Array:
        by_threshold = float(STRIDE) ** (-WEIGHT_EXPONENT * self._stride_counts(truncation))
        is_at_cap = self._seen_bits >= np.log2(truncation.max_bond)
        return np.asarray((self._lost * np.where(is_at_cap, 1, by_threshold)).sum(axis=1))


def _in_rises(stride_counts: Array | float) -> Array:
    """What so many further strides add to a bond, as a multiple of what the last one did."""
    return np.asarray(RISE_SHARE * (1 - RISE_SHARE**stride_counts) / (1 - RISE_SHARE))
