"""The worst that one cap's losses can do to a Pauli string. This is the *guard* of its error bar.

Cuts of shares ε move the state by at most their *amplitude*, Σ √ε, and a Pauli string by twice that. Most do
far less. But a cut may take a weak pair of qubits that every cap of a ladder drops, and gates may bring many
such pairs onto one string, which is then off by the whole worst case. Nothing that a run measures tells those
from harmless cuts (journal/readout/shared-losses.md). So each loss counts in full, if it can get there:

    layer      x x x x x x x x x        x  cuts that count
      |        . . x x x x x . .        .  cuts that came too late to travel so far
      v        . . . . * . . . .        *  the string

The guard's cone is one that no gates can outrun. An estimate takes a narrower one: see mps/travel.py.
"""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from bondchain.mps.fidelity import magnification_of
from bondchain.mps.site import UNTRACED
from bondchain.mps.tensor import Array
from bondchain.readout.point import Probes, unpack
from bondchain.results.losses import Nearby, largest_between, site_total

EDGE_REACH = 1.0  # A light cone has no sharp edge. A loss so many bonds outside it counts e times less.
CORRELATED_PER_TRAVELLED = 2.5  # Two cascades that part, each at up to 1.23 times its gates' speed.


class LightCones:
    """The losses of one cap that can have reached each string, if an error travels so many sites."""

    def __init__(self, first: Array, last: Array, letter_counts: Array, probes: Probes, reach: int) -> None:
        self.first, self.last, self.probes, self._reach = first, last, probes, reach
        self.weights, self.amplitudes = unpack(probes.discarded_weights), unpack(probes.discarded_amplitudes)
        # The largest amplitude along one chain of gates that ends in the string.
        within_reach = Nearby(self.amplitudes).within(reach, first, last)
        is_traced = self.on_string("crossed_weight") < UNTRACED["crossed_weight"]
        self.path: Array = np.where(is_traced, self.on_string("path_amplitude"), np.inf).clip(0, within_reach)
        # Cuts that no chain joins are orthogonal, but gates or a long string can gather them into one.
        self._most = self.path * np.sqrt(letter_counts * (2 * reach + 1))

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

    def _bonds_within(self, distance: int) -> tuple[Array, Array]:
        return np.maximum(self.first - distance, 0), np.minimum(self.last + distance, len(self.weights))

    def largest(self, by_bond: Array) -> Array:
        return largest_between(by_bond, *self._bonds_within(self._reach))

    def of_one_bond(self, amplitudes: Array) -> Array:
        """The largest of these, as far as gates lead from it to the string."""
        return np.asarray(np.minimum(self.largest(amplitudes), self.path))

    def total(self, by_bond: Array) -> Array:
        return self._total_within(self._reach, by_bond)

    def _total_within(self, distance: int, by_bond: Array) -> Array:
        starts, stops = self._bonds_within(distance)
        running = np.append(0.0, np.cumsum(by_bond))
        return np.asarray(running[stops] - running[starts])

    def worst_of(self, total: Array) -> Array:
        """How far cuts whose amplitudes have this sum move the state, if each adds to all that led to it.

        Lay each cut along a line, from the path that led to it, to that plus its amplitude. The m cuts that
        cover one point are on no common chain, and so add up to √m. By Cauchy and Schwarz, the integral of √m
        is at most the root of the whole path times the sum of all amplitudes.
        """
        return np.asarray(np.minimum(np.sqrt(np.minimum(self.path, total) * total), self._most))


class WidestCones(LightCones):
    """The cones that hold whatever the gates are, at the last point of a history."""

    def __init__(self, first: Array, last: Array, letter_counts: Array, history: Sequence[Probes]) -> None:
        super().__init__(first, last, letter_counts, history[-1], math.ceil(_reach_of(history[-1])))
        self._history = history

    def worst(self) -> Array:
        """How far all losses in the cone move the state, with those of a saved start state."""
        return np.asarray(self.worst_of(self._total_in_time()) + self.inherited)

    def correlated_weight(self, has_start_state: bool) -> Array:
        """A cut is a projection, so it can move a string by twice its weight even if no gate leads there.

        The two need only be correlated: by a start state, which may span the chain, or by something that has
        travelled to both from half way between them. A local reading learns of a cut only through gates,
        however weak, and so from no more sites away than there have been layers.
        """
        by_gates = min(2 * self._reach, math.ceil(CORRELATED_PER_TRAVELLED * self.probes.travelled))
        distance = len(self.weights) if has_start_state else max(self._reach, by_gates)
        weight = Nearby(self.weights, EDGE_REACH).within(distance, self.first, self.last)
        if self.probes.reading == "local":
            weight = np.minimum(weight, self._total_within(self.probes.layer, self.weights))
        return weight

    def _total_in_time(self) -> Array:
        """The sum of the amplitudes that were lost early enough to arrive.

        Going back, each span of time has twice as many points. Its losses count as gone at its start.
        None arrives from more sites away than there have been layers since.
        """
        count, total = len(self._history), np.zeros(len(self.first))
        ends = [self._history[-(2**power)] for power in range(count.bit_length())]
        marks = [(each.layer, _reach_of(each), unpack(each.discarded_amplitudes)) for each in ends]
        for (*_, after), (layer, reach, before) in pairwise([*marks, (0, 0.0, np.zeros(1))]):
            lost, distance = np.maximum(after - before, 0), math.ceil(_reach_of(self.probes) - reach)
            within_reach = Nearby(lost, EDGE_REACH).within(distance, self.first, self.last)
            total += np.minimum(within_reach, self._total_within(self.probes.layer - layer, lost))
        return total


def _reach_of(probes: Probes) -> float:
    return probes.layer if probes.reach is None else probes.reach
