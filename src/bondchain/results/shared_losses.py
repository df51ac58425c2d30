"""How far a Pauli string can be moved by losses that two caps share, and that their step therefore hides.

Cuts of shares ε move the state by at most their *amplitude*, Σ √ε, and a Pauli string by twice that. Most do
far less. But a cut may take a weak pair of qubits that both caps drop, and gates may bring many such pairs
onto one string, which is then off by the whole worst case. So each bond counts with a share of its amplitude,
and `LightCones.worst_of` says what the sum of those can do.

A loss counts in full if there is a sign that the step says nothing of it:

- a saved start state had it, or the cutoff took it;
- both caps have lost alike on its bond, or it was the bond's one lone cut;
- it lies below a cliff in the spectrum, so that the step is due to quite other states;
- a qubit of the string has not moved, although weight was lost;
- a swap, or nearly one, has crossed its bond since, and so can have carried a pair off.

A pair may also be dropped with no such sign. So the bond that has lost most always counts in full, and all
bonds together with a share. The result is the *guard*. Every bar has it, and every tolerance leaves room for
it, whatever is trusted. journal/readout/shared-losses.md says what each part catches and costs.
"""

import math

import numpy as np

from bondchain.mps.fidelity import magnification_of
from bondchain.mps.tensor import Array
from bondchain.readout.point import Probes, unpack
from bondchain.results.losses import Nearby, largest_between, site_total

LONE_CUTS = 1.1  # A bond that has lost its weight in fewer equal cuts than this had really only one.
ALIKE_EXPONENT = 8  # Both caps have lost *alike* on a bond by this power of the ratio of their weights.
CLIFF = 0.01  # Below this ratio, the step is due to quite other states than the larger cap has lost.
LEAST_SHARE = 0.2  # Of the worst that all losses can do together. No guard is smaller.
_NO_WEIGHT = 1e-60  # Keeps a bond that has lost nothing from dividing by zero.


class LightCones:
    """The losses of one cap that can have reached each string, up to one point in time."""

    def __init__(self, first: Array, last: Array, letter_counts: Array, probes: Probes) -> None:
        self.first, self.last, self.letter_counts, self.probes = first, last, letter_counts, probes
        self.weights, self.amplitudes = unpack(probes.discarded_weights), unpack(probes.discarded_amplitudes)
        self._starts = np.maximum(first - probes.travelled, 0)
        self._stops = np.minimum(last + probes.travelled, len(self.weights))
        # The largest amplitude along one chain of gates that ends in the string.
        within_reach = Nearby(self.amplitudes).within(probes.travelled, first, last)
        self.path: Array = np.minimum(self.on_string("path_amplitude"), within_reach)
        # Cuts that no chain joins are orthogonal, but gates or a long string can gather them into one.
        self._most = self.path * np.sqrt(letter_counts * (2 * probes.travelled + 1))

        # A saved state may be that of a trajectory, whose outcomes have magnified what it lost.
        factor = magnification_of(site_total(probes, "surprise").sum()) ** 0.5
        by_site = site_total(probes, "inherited_amplitude")
        self.inherited_path = factor * float(by_site.max())
        # Gates before the save may have gathered its losses from anywhere on the chain.
        inherited_sum = factor * np.minimum(by_site[1:], self.amplitudes).sum()
        self.inherited = math.sqrt(self.inherited_path * max(self.inherited_path, inherited_sum))

    def on_string(self, name: str) -> Array:
        """The largest of one of the sites' totals."""
        return largest_between(site_total(self.probes, name), self.first, self.last + 1)

    def largest(self, by_bond: Array) -> Array:
        return largest_between(by_bond, self._starts, self._stops)

    def of_one_bond(self, amplitudes: Array) -> Array:
        """The largest of these, as far as gates lead from it to the string."""
        return np.asarray(np.minimum(self.largest(amplitudes), self.path))

    def total(self, by_bond: Array) -> Array:
        running = np.append(0.0, np.cumsum(by_bond))
        return np.asarray(running[self._stops] - running[self._starts])

    def worst_of(self, total: Array) -> Array:
        """How far cuts whose amplitudes have this sum move the state, if each adds to all that led to it.

        Lay each cut along a line, from the path that led to it, to that plus its amplitude. The m cuts that
        cover one point are on no common chain, and so add up to √m. By Cauchy and Schwarz, the integral of √m
        is at most the root of the whole path times the sum of all amplitudes.
        """
        return np.asarray(np.minimum(np.sqrt(np.minimum(self.path, total) * total), self._most))

    def worst(self) -> Array:
        """The same of all losses, with those of a saved start state."""
        return np.asarray(np.maximum(self.worst_of(self.total(self.amplitudes)), self.path) + self.inherited)


class SharedLosses:
    """Each method gives an amplitude for each string. `cones` are the larger cap's."""

    def __init__(self, cones: LightCones, smaller: Probes, cutoff: float, is_unmoved: Array) -> None:
        self._cones, self._is_unmoved = cones, is_unmoved
        probes, weights, amplitudes = cones.probes, cones.weights, cones.amplitudes
        self._by_cutoff = np.minimum(cones.path, probes.layer * math.sqrt(cutoff))

        ratios = weights / np.maximum(unpack(smaller.discarded_weights), weights + _NO_WEIGHT)
        # After n cuts of ε, the amplitude is n√ε and the weight is nε.
        cut_counts = amplitudes**2 / np.where(weights > 0, weights, np.inf)
        self._is_below_cap = weights <= probes.layer * cutoff
        self._is_apart = self._is_below_cap | (ratios < CLIFF)  # From the states that made the step.
        self._alike = ratios**ALIKE_EXPONENT * ~self._is_below_cap
        self._suspected_shares = np.maximum(self._alike, (cut_counts < LONE_CUTS) | self._is_apart)
        # No bond had lost more than this weight when a swap crossed it on the way to the string.
        crossed = cones.on_string("crossed_weight")
        self._crossed_share = np.sqrt(crossed / np.maximum(cones.largest(weights), crossed + _NO_WEIGHT))
        self._crossed_total = np.sqrt(crossed) * cones.total(np.sqrt(cut_counts))

    def guard(self, are_caps_close: bool) -> Array:
        """The step between close caps says nothing of any loss, so a whole chain of gates counts in full."""
        cones = self._cones
        total = cones.total(cones.amplitudes)
        suspected = cones.total(self._suspected_shares * cones.amplitudes) + self._crossed_total
        gathered = cones.worst_of(np.minimum(suspected, total))
        # With no gate at all, a string of k letters can gather the pairs of k bonds, as much as √(k/2) of one.
        one_bond = cones.of_one_bond(cones.amplitudes) * np.sqrt(np.maximum(1, cones.letter_counts / 2))
        one_bond = np.minimum(one_bond, cones.worst_of(total))
        one_chain = np.maximum(one_bond, cones.path if are_caps_close else self._by_cutoff)
        of_all = np.where(self._is_unmoved, 1, LEAST_SHARE) * cones.worst()
        return np.asarray(np.maximum(np.maximum(gathered, one_chain) + cones.inherited, of_all))

    def likely_by_cutoff(self) -> Array:
        """Cuts add up as amplitudes only while the state stays much the same.

        That is about as long as an error takes to travel one site. Those stretches of time add in squares.
        """
        return np.asarray(self._by_cutoff / math.sqrt(max(1, self._cones.probes.travelled)))

    def likely_inherited(self) -> Array:
        """Half the worst along one chain of gates, or all that swaps can have gathered."""
        cones = self._cones
        return np.asarray(np.maximum(cones.inherited_path / 2, self._crossed_share * cones.inherited))

    def direct(self) -> Array:
        """Of the losses that count in full, those that often do their worst."""
        cones = self._cones
        cut_alike = cones.of_one_bond(self._alike * cones.amplitudes)
        carried = self._crossed_share * cones.worst_of(cones.total(self._is_apart * cones.amplitudes))
        one_pair = cones.of_one_bond(np.sqrt(cones.weights) * ~self._is_below_cap)
        return np.asarray(np.max([cut_alike, carried, self._is_unmoved * one_pair], axis=0))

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
