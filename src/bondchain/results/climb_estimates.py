"""The error estimates of a climb in the threshold, from three of its rungs.

The error goes about as the root of the threshold, so a value's change from a rung with at least 16 times the
threshold says what is left. That alone can miss a thousandfold, as all rungs may drop the same states. So an
estimate has four parts. A cut's *amplitude* is the root of the share of the weight that it took.

    rest      2.5 · change / (ratio^q − 1)   the change is the value's own, or that of any Pauli around it;
                                             q is fitted to the three rungs, and is at most 1/2. A value that
                                             has moved nearly as far as the cuts allow gets their worst
    stalled   twice the largest sum, along one chain of gates, of the cuts that did not shrink with the
              threshold, each held against the same gate's (mps/cuts.py)
    weak      the angles of the gates that the largest cut can hide (circuit/weak_turns.py), up to twice it;
              or all those that one qubit gets, if that is more: a slow resonance adds them up
    heaviest  the amplitude of the heaviest state that was dropped, and up to eight times that for a distant
              string, by how small the steps and the bonds are

The last three count within the value's light cone. The estimate is the larger of the last and the sum of the
others, and then gets what no rung can lower: the floor, and the worst that a saved start state's losses can
do. It is no bound. journal/readout/climb.md says how many false claims each part prevents, and what still
fools them all.

Two rungs give estimates by the same rule, but only their worst case can meet a tolerance.
A point of a series is judged as if the circuit ended there. So a limit that binds late spoils no earlier one.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from itertools import compress, pairwise
from typing import NamedTuple

import numpy as np

from bondchain.mps.cuts import PERIOD, unpack_cuts
from bondchain.mps.gate import THRESHOLD_BOND
from bondchain.mps.tensor import Array
from bondchain.readout.point import PROBE_REACH, Probes
from bondchain.results.evidence import FAR_ENOUGH, Comparison, floor_at_any_cap, floor_of
from bondchain.results.losses import site_total, spread
from bondchain.results.result import Result

LEAST_RATIO, MOST_RATIO = 16, 1024  # Of the thresholds of two rungs whose change tells the error.
SAFETY = 2.5
EXPONENTS = np.linspace(0.1, 0.5, 41)  # Those that q may take.
USUAL_EXPONENT = 0.45
# The error of a string whose ends are further apart falls more slowly than the probes', in small steps.
SEEN_SPAN, FAR_EXPONENT = 2, 0.3
FAR_EXCESS = 2.6  # That power makes an estimate so many times the usual one, after a last leap of 8 steps.
# All rungs lose the same faint part of such a string again and again, for about so long a turn of the gates.
REPEATING_ANGLE, MOST_REPEATS = 1.5, 8
SPARSE_BOND = 64  # That needs a gap in the spectrum, so a wider bond counts so much less often.
STALLED_EXPONENT = 0.15  # A cut has stalled unless it has shrunk as this power of the threshold.
LEAST_POWER, MOST_POWER = 0.25, 0.5  # The cuts along a chain of gates go as such a power of the threshold.
HIDDEN_PER_CUT = 6  # A cut can hide a gate whose angle is below so many times its amplitude.
COHERENT_SHARE = 0.25  # Of the most that the cuts in which two rungs differ can move a value.
# Of the most that single precision can do on one bond. A cat state adds up 0.006 for each of its sites.
LEAST_DRIFT, DRIFT_PER_SITE = 0.25, 0.01
BINDING_SHARE = 0.05  # Of all amplitudes. A cap that cuts more has a say in a rung's errors.


class Cutting(NamedTuple):
    """What one rung shows by itself. Those of release 0.3 noted no cuts, and are taken to be at their cap."""

    threshold: float
    cap: int
    widest: int
    share_of_cap: float  # In the sum of all amplitudes.
    largest: float  # Of any cut's amplitude.
    path: float  # The largest sum of amplitudes along a chain of gates, since the start of the run.
    work_s: float

    @classmethod
    def of(cls, result: Result, check: Probes | None = None) -> "Cutting":
        """Up to this check, or else to the end."""
        last, threshold = check or result.probes[-1], result.settings.threshold or 0.0
        path = _path_up_to(last)
        if not threshold:
            return cls(0.0, result.max_bond, result.max_bond, 1.0, result.truncation_error**0.5, path, 0.0)
        cuts = unpack_cuts(last.cuts)
        # A bond of a start state that gets no gate is the same in every rung, and says nothing of any.
        has_had_gate = unpack_cuts(result.probes[-1].cuts)["widest"] > 0
        at_the_end = max(compress(result.plain_bond_dimensions, has_had_gate), default=1)
        widest = int(cuts["widest"].max(initial=at_the_end))
        at_cap, of_all, work_s = (math.fsum(cuts[name].flat) for name in ("at_cap", "by_layer", "work_s"))
        largest = float(cuts["largest"].max(initial=0))
        return cls(threshold, result.max_bond, widest, at_cap / (of_all or 1), largest, path, work_s)

    @classmethod
    def by_layer(cls, result: Result) -> dict[int, "Cutting"]:
        """Up to each reading. All but its `path` is as of the next check."""
        found, cutting = {}, cls.of(result)
        for probes in reversed(result.probes):
            cutting = cls.of(result, probes) if probes.cuts else cutting
            found[probes.layer] = cutting._replace(path=_path_up_to(probes))
        return found

    @property
    def is_at_cap(self) -> bool:
        return self.share_of_cap > BINDING_SHARE

    def is_far_below(self, finer: "Cutting", by_cuts: bool = False) -> bool:
        """Does it differ enough from a later rung, in all that truncates that one?

        If no cap binds it, that may go `by_cuts`, and not by its bonds.
        """
        differs = self.widest <= FAR_ENOUGH * finer.cap or not finer.is_at_cap
        differs |= by_cuts and not self.is_at_cap and self.path >= LEAST_RATIO**LEAST_POWER * finer.path
        return self.threshold >= LEAST_RATIO * finer.threshold and differs

    def ratio_to(self, finer: "Cutting", power: float = MOST_POWER) -> float:
        """That of their thresholds. Where a cap cuts too, the losses say what that amounts to.

        They go as this power of a threshold.
        """
        given = self.threshold / finer.threshold
        if not ((self.is_at_cap or finer.is_at_cap) and finer.path):
            return given
        seen = max((self.path / finer.path) ** (1 / power), 1.01)
        return min(given, seen) if finer.is_at_cap else seen

    def power_to(self, finer: "Cutting") -> float:
        """It is below a half, as a lower threshold leaves more states, and so drops more at each gate."""
        if self.is_at_cap or finer.is_at_cap or not (self.path and finer.path):
            return MOST_POWER
        power = math.log(self.path / finer.path, self.threshold / finer.threshold)
        return min(max(power, LEAST_POWER), MOST_POWER)


def _path_up_to(probes: Probes) -> float:
    inherited = site_total(probes, "inherited_amplitude").max()
    return max(0.0, float(site_total(probes, "path_amplitude").max() - inherited))


def partners_of(rungs: Sequence[Cutting], by_cuts: bool = False) -> list[int]:
    """The places of the rung that the last is compared with, and of that one's partner, as far as any are."""
    places = [len(rungs) - 1]
    for at in reversed(range(places[0])):
        if len(places) < 3 and rungs[at].is_far_below(rungs[places[-1]], by_cuts):
            places.append(at)
    return places[1:]


def can_estimate(rungs: Sequence[Cutting], by_cuts: bool = False) -> bool:
    """Of the last rung. If not, only the worst case can meet a tolerance."""
    partners = partners_of(rungs, by_cuts)
    return (
        len(partners) == 2
        and bool(rungs[-1].threshold)
        and rungs[partners[0]].ratio_to(rungs[-1]) <= MOST_RATIO
    )


class EstimateParts(NamedTuple):
    """Of the estimates. Each is [point, value]."""

    own: Array  # What a lower threshold or a larger cap makes smaller.
    cautious: Array  # The same, with the worst case of any chain of gates for what the rungs share.
    likely: Array  # The same at the usual q, with nothing shared. That says better how far there is to go.
    floor: Array  # All the rest,
    likely_floor: Array  # and the same with only the probable effect of a start state's losses.
    lasting: Array  # The part of the floor which no rung can lower.
    worst: Array  # The most that the value can be off, whatever the other rungs say.


class _Shared(NamedTuple):
    """Amplitudes by bond, up to one point."""

    stalled: Array  # Along any chain of gates that ends there.
    largest: Array
    heaviest: Array
    repeats: Array  # How often a distant string may have lost that state.
    turns: Sequence[float] | None  # None if any weak pair may be there.
    repeated_turns: Sequence[float] | None  # None if any weak gate may repeat beneath the cuts of others.


def parts_of_estimates(rungs: Sequence[Result]) -> EstimateParts:
    """For the last of three rungs that `can_estimate`, or of two or one. One has only its worst case."""
    late = Comparison(rungs[-2:][0], rungs[-1])
    parts = EstimateParts(*np.zeros((7, len(late.readings), late.terms.value_count)))
    drift_share = min(max(LEAST_DRIFT, DRIFT_PER_SITE * rungs[-1].held_count), 1)
    for part in late.parts():
        own = slice(part.terms.values.start, part.terms.values.stop)
        for at, reading in enumerate(part.readings):
            terms = part.terms.at(reading.probes)
            cones = part.widest_cones(terms, reading)
            of_start, at_worst = terms.scale * cones.inherited_path, 2 * terms.scale * cones.inherited
            least = floor_at_any_cap(terms, reading.probes)
            floor = least + drift_share * (floor_of(terms, cones) - least)
            parts.floor[at, own], parts.likely_floor[at, own] = floor + at_worst, floor + of_start
            parts.lasting[at, own] = least + at_worst
            parts.worst[at, own] = part.worst_errors(at)
    parts.own[:] = parts.cautious[:] = parts.likely[:] = np.maximum(parts.worst - parts.floor, 0)
    if len(rungs) > 1 and rungs[-1].probes[-1].cuts and not any(each.wiped_out for each in rungs):
        _lower_by_rule(parts, late, Comparison(*rungs[:2]) if len(rungs) == 3 else late, rungs)
    return parts


def _lower_by_rule(
    parts: EstimateParts, late: Comparison, early: Comparison, rungs: Sequence[Result]
) -> None:
    """Two rungs have only one change, which is both the `early` and the `late` one, and fits no exponent."""
    layers, cuttings = [reading.probes.layer for reading in late.readings], list(map(Cutting.by_layer, rungs))
    middle, fine = cuttings[-2:]
    ratios = [_ratios([own[each] for own in cuttings]) for each in layers]
    exponents = [FAR_EXPONENT] * len(layers)
    if len(rungs) == 3:
        exponents = list(map(_exponent, _probe_changes(early), _probe_changes(late), ratios))
    # What a cap cuts can be seen to shrink only from a rung with smaller bonds.
    is_far_below = [Cutting.of(each).is_far_below(Cutting.of(rungs[-1])) for each in rungs[:-1]]
    of_points = list(_shared_losses(rungs[0 if is_far_below == [True, False] else -2], rungs[-1], layers))
    for part, earlier in zip(late.parts(), early.parts(), strict=True):
        own = slice(part.terms.values.start, part.terms.values.stop)
        for at, reading in enumerate(part.readings):
            seen, path, middle_path = of_points[at], fine[layers[at]].path, middle[layers[at]].path
            early_ratio, ratio = ratios[at][0], min(ratios[at][1], MOST_RATIO)
            # What an earlier change becomes in the later one, if errors go as the root of the threshold.
            carried = (1 - ratio**-0.5) / (early_ratio**0.5 - 1)
            terms, (step, pauli_steps) = part.terms.at(reading.probes), part.steps(at)
            around = spread(abs(pauli_steps).max(axis=1), PROBE_REACH + 1)
            change = np.maximum(step, terms.largest(np.maximum(around[terms.first], around[terms.last])))
            # A sum's own change is often small by accident, while the errors of its terms all add up.
            of_sums = np.maximum(carried * earlier.steps(at)[0], terms.probe_step(pauli_steps))
            change = np.maximum(change, of_sums * terms.is_sum)

            cones, lengths = (
                part.widest_cones(terms, reading),
                np.sqrt(np.maximum(terms.letter_counts / 2, 1)),
            )
            stalled = np.minimum(cones.largest(seen.stalled), path)
            # A cut from which no gate leads here still takes its weight from all that it is correlated with.
            far_weight = max(seen.stalled.max(), seen.heaviest.max()) ** 2
            largest = cones.largest(seen.largest)
            repeated = np.minimum(_repeated_turns(seen.repeated_turns, largest), 2 * cones.path)
            by_term = 2 * (stalled + far_weight) + np.maximum(_weak_turns(seen.turns, largest), repeated)
            shared, worst = (terms.scale * terms.mean(lengths * each) for each in (by_term, 2 * cones.path))
            is_far = terms.largest(terms.last - terms.first > SEEN_SPAN) > 0
            of_near, of_far = (
                terms.largest(cones.largest(seen.heaviest * each)) for each in (1, seen.repeats)
            )
            heaviest = np.where(is_far, of_far, of_near)

            factor = SAFETY / (ratio ** np.where(is_far, min(exponents[at], FAR_EXPONENT), exponents[at]) - 1)
            usual_factor = SAFETY * np.where(is_far, FAR_EXCESS, 1) / (ratio**USUAL_EXPONENT - 1)
            room = COHERENT_SHARE * worst * max(middle_path / (path or 1) - 1, 1)
            rest = np.maximum(factor * change, worst * (step / np.maximum(room, step + 1e-300)) ** 3)
            parts.likely[at, own] = np.maximum(usual_factor * change, heaviest)
            for found, added in (parts.own, shared), (parts.cautious, np.maximum(shared, worst)):
                found[at, own] = np.minimum(found[at, own], np.maximum(rest + added, heaviest))


def _ratios(rungs: Sequence[Cutting]) -> tuple[float, float]:
    """Of the first two, and of the last two."""
    return rungs[0].ratio_to(rungs[1]), rungs[-2].ratio_to(rungs[-1], rungs[0].power_to(rungs[1]))


def _probe_changes(comparison: Comparison) -> Array:
    """How far all probes together have moved, up to each point."""
    part = next(comparison.parts())
    squares = [math.fsum(part.steps(at)[1].ravel() ** 2) for at in range(len(part.readings))]
    return np.asarray(np.sqrt(np.cumsum(squares)))


def _exponent(early_change: float, late_change: float, ratios: Sequence[float]) -> float:
    """The largest with which the probes' later change would be no smaller than it is, given the earlier."""
    expected = (ratios[0] ** EXPONENTS - 1) / (1 - ratios[1] ** -EXPONENTS)
    return float(EXPONENTS[expected * late_change <= early_change + 1e-12].max(initial=EXPONENTS[0]))


def _shared_losses(middle: Result, fine: Result, points: Sequence[int]) -> Iterator[_Shared]:
    """At each of these layers. Nothing says where gates cut nothing, so a chain may go on anywhere."""
    checks = [pair for pair in zip(fine.probes, middle.probes, strict=True) if pair[0].cuts and pair[1].cuts]
    sums = [np.array([unpack_cuts(each.cuts)["by_layer"] for each in pair], float) for pair in checks]
    layers, (paths, so_far) = [0, *(own.layer for own, _ in checks)], np.zeros((2, len(sums[0][0])))
    waiting = deque(points)
    for (probes, coarser), (first, stop), (before, now) in zip(
        checks, pairwise(layers), pairwise([0 * sums[0], *sums]), strict=True
    ):
        (own, other), cuts, cutting = now - before, unpack_cuts(probes.cuts), Cutting.of(fine, probes)
        ratio = max(Cutting.of(middle, coarser).ratio_to(cutting), LEAST_RATIO)
        stalled = own * (own > ratio**-STALLED_EXPONENT * other)
        by_threshold = math.sqrt(cutting.threshold) * (float(cuts["widest"].max()) + 1) / THRESHOLD_BOND
        heaviest = np.maximum(cuts["heaviest_at_cap"], by_threshold)
        turns = None if site_total(probes, "inherited_amplitude").any() else probes.turns
        repeats = _repeats(turns, cuts["widest"])
        # Without the gates' angles, only cuts that have their sums to themselves show all that has stalled.
        repeated = probes.repeated_turns or probes.turns or (() if stop - first <= PERIOD else None)
        for layer in range(first, min(stop, first + PERIOD)):
            while waiting and waiting[0] == layer and stop - first <= PERIOD:  # Or layers share their sums.
                waiting.popleft()
                yield _Shared(paths, so_far, np.minimum(so_far, heaviest), repeats, turns, repeated)
            paths = spread(paths, 1) + stalled[:, layer % PERIOD]
            so_far = np.maximum(so_far, own[:, layer % PERIOD])
        so_far = cuts["largest"].astype(float)
        while waiting and waiting[0] <= stop:
            waiting.popleft()
            yield _Shared(paths, so_far, np.minimum(so_far, heaviest), repeats, turns, repeated)


def _repeats(by_octave: Sequence[float] | None, widest: Array) -> Array:
    """How many of the weakest gates make that turn."""
    weakest = math.inf if by_octave is None else int(np.flatnonzero(by_octave).max(initial=0))
    most = min(REPEATING_ANGLE * 2.0**weakest, MOST_REPEATS)
    return np.asarray(np.maximum(most * SPARSE_BOND / np.maximum(widest, SPARSE_BOND), 1))


def _weak_turns(by_octave: Sequence[float] | None, largest_cuts: Array) -> Array:
    """A start state may hold any weak pair, and so may a program that was not compiled for a tolerance."""
    if by_octave is None:
        return np.asarray(2 * largest_cuts)
    least_angles, sums = np.exp2(np.arange(1.0 - len(by_octave), 1)), np.cumsum([0, *by_octave[::-1]])
    hidden = sums[np.searchsorted(least_angles, HIDDEN_PER_CUT * largest_cuts)]
    return np.asarray(np.minimum(hidden, 2 * largest_cuts))


def _repeated_turns(by_octave: Sequence[float] | None, largest_cuts: Array) -> Array:
    """What one qubit can have lost of its weak gates. A cut of weight ε takes about 2ε/θ² of an angle θ."""
    if by_octave is None:
        return np.full(largest_cuts.shape, np.inf)
    lost = np.zeros(largest_cuts.shape)
    for octave in np.flatnonzero(by_octave).tolist():
        cuts_per_angle = largest_cuts * 2.0**octave
        can_hide = HIDDEN_PER_CUT * cuts_per_angle > 1
        lost += by_octave[octave] * np.minimum(2 * cuts_per_angle**2, 1) * can_hide
    return lost
