"""The means of Pauli strings at one bond cap: the density matrix ρ goes forwards, and each string backwards.

Uncut, their overlap would be the mean at every time t. CutPair, neither can be trusted alone. Forwards, the
coherence of a cat state is lost unnoticed, and backwards, a condition on many qubits is. So both go all the
way, and the effect of each cut of the string is measured against ρ and taken off again:

    mean = <O(0)|ρ(0)> + Σ <uncut O(t) − O(t) | ρ(t)>

The error that is left is a sum of products: what ρ has lost at one time, times what the string loses at a
later one. So early times count on ρ and late ones on the string, and no meeting point has to be chosen.

A string of k letters in ρ is stored times WEIGHT^k. That changes only what a cut prefers: short strings,
which noise spares and which local observables read. See journal/readout/density-method.md.
"""

import math
from collections.abc import Callable, Sequence
from functools import cache
from itertools import pairwise, starmap
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from bondchain.circuit.dynamic.transfers import Layer
from bondchain.density.chain import LEAST_CUTOFF, Mapper, OperatorChain, across, shares_by_length
from bondchain.mps.tensor import Array
from bondchain.system.replay import ENOUGH_BYTES, backwards, check_room

WEIGHT = 0.6
LOOK_EVERY = 4  # Layers. Measuring how long the strings are takes a third of the time of one.
WORKING_CHAINS = 12  # A layer's uncut pairs, and a few copies of ρ and of a string, take the room of so many.
TRACE_ROUNDING = 1e-6
ROUNDING = 1e-13  # A site whose letters are smaller than this is the identity.
DEEP_CUT, EXPOSURE_POWER = 0.01, 1.5  # Once the cap has taken a state with this share of ρ, any loss counts.
OUTSIZED = 10  # A cut that moves the mean by so many times the norm of its loss has taken a condition.

SiteLetters = dict[int, int]  # A Pauli string: on some sites, 1, 2 or 3 for X, Y or Z.


class DensitySettings(NamedTuple):
    cap: int
    cutoff: float
    mapper: Mapper
    most_bytes: int
    on_layer: Callable[[float], None]  # It gets the share of the work that is done, and may raise.


class Mean(NamedTuple):
    value: float
    spared: tuple[float, ...]  # What ρ and the string give by themselves, of those that the cap has not cut.
    is_cut: bool  # The cap has cut the string.
    lost: float  # Of the string's squared norm, which was 1 at first,
    doubt: float  # and the part of that which ρ may be blind to.
    exposed: float  # The part that it lost after the cap had cut deep into ρ, whatever its strings' lengths.
    drift: float  # The most that the value would change if the two met at some time, and went no further.
    reach: range  # The sites that the string has spanned.
    outsized: float  # What such cuts have moved the mean by. Only ρ vouches for that.


class Means(NamedTuple):
    of_strings: list[Mean]
    last_density: OperatorChain
    widths: Array  # The largest dimension that ρ has had on the left of each site.
    lost_trace: float  # By which the logarithm of its trace has changed.


class _Traced:
    """ρ with the trace 1 and no weights, and its trace over either side of each bond."""

    def __init__(self, density: OperatorChain, weights: Sequence[float]) -> None:
        self.tensors, self.lefts, self.rights = list[Array](), [np.ones(1)], [np.ones(1)]
        self.beyond_cap, self.log_trace = density.beyond_cap, np.log(density.norm)
        for tensor, weight in zip(density.tensors, weights, strict=True):
            left = self.lefts[-1] @ tensor[:, 0]
            size = left[abs(left).argmax()]
            self.tensors.append(tensor / (size * _of_site(weight)[:, None]))
            self.lefts.append(left / size)
            self.log_trace += np.log(abs(size))
        for tensor in reversed(self.tensors):
            self.rights.append(tensor[:, 0] @ self.rights[-1])
        self.rights.reverse()

    def mean_of(self, blocks: Sequence[Array], sites: range) -> float:
        """Of an operator that is these blocks on these sites, and the identity elsewhere."""
        carried = across(self.lefts[sites.start][None], blocks, self.tensors[sites.start : sites.stop])
        return float(carried[0] @ self.rights[sites.stop])


class _Backward:
    """One string on its way back. It is the identity outside `sites`."""

    def __init__(self, letters: SiteLetters, last: _Traced) -> None:
        self.chain = OperatorChain.product(
            np.eye(4)[[letters.get(site, 0) for site in range(len(last.tensors))]]
        )
        self.sites = range(min(letters), max(letters) + 1)
        self.reach = self.sites
        self.forwards = self.backwards = self._mean_in(last)
        self.correction = self.lost = self.doubt = self.exposed = self.outsized = 0.0
        self._losses = list[tuple[float, float]]()  # Each with the largest share that ρ had dropped by then.
        self._met = [self.forwards]  # The mean, if the string had gone back only so far.
        self._shares = np.append(np.zeros(len(letters)), 1)

    def undo(self, layer: Layer, before: _Traced, settings: DensitySettings) -> None:
        """`before` is ρ before the layer."""
        old, start, stop = self.chain, self.sites.start, self.sites.stop
        if not old.norm:
            return
        pairs = {bond: old.pair(bond, matrix.T) for bond, matrix in layer if start - 1 <= bond < stop}
        self.sites = sites = range(min([start, *pairs]), max([stop, *(bond + 2 for bond in pairs)]))
        self.reach = range(min(self.reach.start, sites.start), max(self.reach.stop, sites.stop))
        blocks = [pairs.get(site, old.tensors[site]) for site in sites if site - 1 not in pairs]
        self.chain = old.with_pairs(pairs, settings.cap, settings.cutoff, settings.mapper)
        self.backwards = self._mean_in(before)
        self.correction += (effect := old.norm * before.mean_of(blocks, sites) - self.backwards)
        self.lost += (loss := -(old.norm**2) * math.expm1(old.discarded - self.chain.discarded))
        self.exposed += loss * min(1, before.beyond_cap / DEEP_CUT) ** EXPOSURE_POWER
        if effect**2 > OUTSIZED**2 * max(loss, LEAST_CUTOFF):
            self.outsized += abs(effect)
        self._met.append(self.backwards + self.correction)
        self._losses.append((loss, max(before.beyond_cap, settings.cutoff, LEAST_CUTOFF)))
        self._narrow()

    def look_at_lengths(self) -> None:
        """Add the losses since the last look to the doubt, as far as ρ may have lost their counterparts.

        A string of k letters has at most the share WEIGHT^2k of ρ. It counts in full if ρ drops as much.
        """
        if not self._losses:
            return
        losses, dropped = np.transpose(self._losses)
        longest = math.ceil(math.log(min(dropped.min(), 0.5), WEIGHT**2))
        shares = shares_by_length(self._tensors, longest) if self.chain.norm else np.zeros(1)
        blind = [
            np.minimum(1, np.outer(dropped, (WEIGHT**-2) ** np.arange(len(each)))) @ each
            for each in (shares, self._shares)
        ]
        self.doubt += float(losses @ np.maximum(*blind))
        self._shares, self._losses = shares, []

    def mean(self, density: OperatorChain) -> Mean:
        spared = [self.forwards] * (not density.beyond_cap) + [self.backwards] * (not self.chain.beyond_cap)
        value = self.backwards + self.correction
        drift = float(np.fmin(np.max(abs(np.subtract(self._met, value))), 1))
        losses = self.lost, self.doubt, self.exposed, drift
        return Mean(value, tuple(spared), bool(self.chain.beyond_cap), *losses, self.reach, self.outsized)

    @property
    def _tensors(self) -> Sequence[Array]:
        return self.chain.tensors[self.sites.start : self.sites.stop]

    def _mean_in(self, density: _Traced) -> float:
        return self.chain.norm * density.mean_of(self._tensors, self.sites)

    def _narrow(self) -> None:
        """Leave out the sites at either end that are the identity again."""
        tensors, norm = list(self.chain.tensors), self.chain.norm
        for end, rest in (0, slice(1, None)), (-1, slice(-1)):
            while len(self.sites) > 1 and (tensor := tensors[self.sites[end]]).size == 4:
                if abs(tensor[0, 1:]).max() > ROUNDING * abs(tensor[0, 0, 0]):
                    break
                norm, tensors[self.sites[end]] = norm * tensor.item(0), np.eye(4)[0].reshape(1, 4, 1)
                self.sites = self.sites[rest]
        self.chain = self.chain._replace(tensors=tuple(tensors), norm=norm)


def means(
    layers: Sequence[Layer],
    ones: Sequence[bool],
    strings: Sequence[SiteLetters],
    settings: DensitySettings,
    weights: Sequence[float] = (),
) -> Means:
    """`ones` says which sites start in |1>. As many strings go back together as there is room for.

    `weights` has that of a letter on each site. By default all are WEIGHT.
    """
    weights = weights or [WEIGHT] * len(ones)
    first, widths = _start(ones, weights), np.ones(len(ones), int)
    of_gates = list(starmap(_of_gate, pairwise(weights)))
    third = settings.most_bytes // 3
    bonds = [min(settings.cap, 4 ** min(bond, len(ones) - bond, 16)) for bond in range(len(ones) + 1)]
    together = max(1, min(third, ENOUGH_BYTES) // sum(32 * left * right for left, right in pairwise(bonds)))
    found, last, done, total = list[Mean](), first, 0, max(1, len(layers) * len(strings))

    def check(newest: OperatorChain) -> None:
        check_room(WORKING_CHAINS * newest.size_bytes, settings.most_bytes)
        settings.on_layer(done / total)

    def step(old: OperatorChain, time: int) -> OperatorChain:
        check(old)
        pairs = {bond: old.pair(bond, of_gates[bond] * matrix) for bond, matrix in layers[time]}
        return old.with_pairs(pairs, settings.cap, settings.cutoff, settings.mapper)

    for start in range(0, len(strings), together):
        densities = backwards(first, step, len(layers), attrgetter("size_bytes"), min(third, ENOUGH_BYTES))
        traced = _Traced(last := next(densities), weights)
        ways = [_Backward(letters, traced) for letters in strings[start : start + together]]
        for time, density in zip(reversed(range(len(layers))), densities, strict=True):
            traced = _Traced(density, weights)
            widths = np.maximum(widths, list(map(len, density.schmidts)))
            for way in ways:
                way.undo(layers[time], traced, settings)
                if time % LOOK_EVERY == 0:
                    way.look_at_lengths()
                done += 1
                check(way.chain)
        found += [way.mean(last) for way in ways]
    return Means(
        found, last, widths, abs(_Traced(last, weights).log_trace - _Traced(first, weights).log_trace)
    )


def unweighted_means(
    layers: Sequence[Layer], ones: Sequence[bool], strings: Sequence[SiteLetters], settings: DensitySettings
) -> list[float] | None:
    """From ρ alone, with all strings weighing alike. None if the cap cuts that, or if it loses any trace.

    With weights, the coherence of 52 qubits is below the cutoff, and so is a condition on as many. Both
    directions then lose it, and neither can tell. Without weights, a cat's coherence is half of ρ.
    """
    plain = [1.0] * len(ones)
    first = density = _start(ones, plain)
    for layer in layers:
        check_room(WORKING_CHAINS * density.size_bytes, settings.most_bytes)
        settings.on_layer(1.0)
        pairs = {bond: density.pair(bond, matrix) for bond, matrix in layer}
        density = density.with_pairs(pairs, settings.cap, settings.cutoff, settings.mapper)
        if density.beyond_cap:
            return None
    last = _Traced(density, plain)
    if not abs(last.log_trace - _Traced(first, plain).log_trace) < TRACE_ROUNDING:
        return None
    return [_Backward(letters, last).forwards for letters in strings]


def cone_of(layers: Sequence[Layer], letters: SiteLetters) -> list[Layer]:
    """Those of the gates that can affect this one string."""
    reached, found = set(letters), list[Layer]()
    for layer in reversed(layers):
        found.append([gate for gate in layer if not reached.isdisjoint((gate[0], gate[0] + 1))])
        reached.update(bond + side for bond, _ in found[-1] for side in (0, 1))
    return found[::-1]


def _start(ones: Sequence[bool], weights: Sequence[float]) -> OperatorChain:
    vectors = np.array([[1, 0, 0, -1 if is_one else 1] for is_one in ones])
    return OperatorChain.product(vectors * list(map(_of_site, weights)))


@cache
def _of_site(weight: float) -> Array:
    return np.array([1, weight, weight, weight])


@cache
def _of_gate(left_weight: float, right_weight: float) -> Array:
    of_pair = np.kron(_of_site(left_weight), _of_site(right_weight))
    return np.outer(of_pair, 1 / of_pair)
