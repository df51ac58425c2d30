"""Losses that two caps seem to share, and that their step therefore hides from an error estimate.

A bar counts every loss with its worst (light_cones.py). An estimate does so only where there is a sign that
the loss is shared, and that it acts on the string.
"""

import math

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.readout.point import Probes, unpack
from bondchain.results.light_cones import LightCones
from bondchain.results.losses import Nearby, largest_between, site_total

ALIKE_EXPONENT = 8  # Both caps have lost *alike* on a bond by this power of the ratio of their weights.
CLIFF = 0.01  # Below this ratio, the step is due to quite other states than the larger cap has lost.
FEW_CUTS = 3  # So many cuts of a bond may all be of one pair.
_NO_WEIGHT = 1e-60  # Keeps a bond that has lost nothing from dividing by zero.


class SharedLosses:
    """Each method gives an amplitude for each string. `cones` are the larger cap's."""

    def __init__(self, cones: LightCones, smaller: Probes, cutoff: float, is_unmoved: Array) -> None:
        self._cones, self._is_unmoved = cones, is_unmoved
        probes, weights = cones.probes, cones.weights
        self._by_cutoff = np.minimum(cones.path, probes.layer * math.sqrt(cutoff))
        self._weights_by_cutoff = np.minimum(weights, probes.layer * cutoff)  # At most.
        self._is_below_cap = weights <= probes.layer * cutoff
        self._ratios = weights / np.maximum(unpack(smaller.discarded_weights), weights + _NO_WEIGHT)
        # A swap, or nearly one, that crosses a bond can carry off a pair that was dropped there.
        crossed = cones.on_string("crossed_weight")
        self._crossed_share = np.sqrt(crossed / np.maximum(cones.largest(weights), crossed + _NO_WEIGHT))

    def likely_by_cutoff(self) -> Array:
        """Cuts add up as amplitudes only while the state stays much the same.

        That is about as long as an error takes to travel one site. Those stretches of time add in squares.

        Where no gate leads from a cut to the string, the two may still be correlated, as in a cat state. The
        cut then moves it by up to twice its weight. A lost branch (losses.py) counts only cuts far away.
        """
        cones = self._cones
        through_gates = self._by_cutoff / math.sqrt(max(1, cones.probes.travelled))
        nearby_weight = Nearby(self._weights_by_cutoff).of(cones.first, cones.last)
        return np.asarray(np.maximum(through_gates, 2 * nearby_weight))

    def likely_inherited(self) -> Array:
        """Half the worst along one chain of gates, or all that swaps can have gathered."""
        cones = self._cones
        return np.asarray(np.maximum(cones.inherited_path / 2, self._crossed_share * cones.inherited))

    def direct(self) -> Array:
        """The losses that often do their worst.

        Those are what both caps cut alike on a bond; and a pair, if a qubit of the string is unmoved.
        """
        cones = self._cones
        cut_alike = cones.of_one_bond(cones.amplitudes * self._ratios**ALIKE_EXPONENT * ~self._is_below_cap)
        one_pair = cones.of_one_bond(np.sqrt(cones.weights) * ~self._is_below_cap)
        return np.asarray(np.maximum(cut_alike, self._is_unmoved * one_pair))

    def gathered(self) -> Array:
        """What swaps can have brought together of lone cuts. They cannot bring it to all terms of a sum."""
        return np.asarray(self._crossed_share * self._cones.worst_of(self._cones.total(self._of_lone_cuts())))

    def _of_lone_cuts(self) -> Array:
        """By bond: the part of its amplitude that may be a dropped pair.

        A pair is dropped in a few cuts, whereas ordinary truncation takes a little at every gate. Of the
        cutoff's cuts, one counts. The cap's count if they are few, and the less the better the step shows
        them: see journal/bugs/error-bars/larger-caps-widened-a-routed-estimate.md.
        """
        amplitudes = self._cones.amplitudes
        cut_count = np.maximum(amplitudes**2 / (self._cones.weights + _NO_WEIGHT), 1)  # If they were equal.
        of_cap = np.minimum(FEW_CUTS / cut_count, 1) ** 3 * CLIFF / np.maximum(self._ratios, CLIFF)
        return np.asarray(amplitudes * np.where(self._is_below_cap, 1 / cut_count, of_cap))

    def of_one_full_bond(self) -> Array:
        return self._cones.of_one_bond(self._cones.amplitudes * ~self._is_below_cap)

    def undone(self) -> Array:
        """A gate of angle θ inside the string adds a weight θ² to the state.

        A cut of ε takes back the share ε/θ² of that, and so ε/θ of the correlation: much, at a weak link.
        """
        cones = self._cones
        return largest_between(site_total(cones.probes, "undone")[1:], cones.first, cones.last)

    def inside_long_strings(self) -> Array:
        """A loss inside a string that is longer than the probes may have been its own correlation."""
        first, last = self._cones.first, self._cones.last
        return np.asarray((last - first > 1) * np.sqrt(largest_between(self._cones.weights, first, last)))
