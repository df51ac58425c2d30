"""Error bars for observables, from the results of one circuit at two bond caps. A pure function.

The idea. The *step* of an observable, from the smaller cap to the larger, is nearly the smaller cap's whole
error. The larger cap's error is a fraction of that, which follows from how much less weight it discarded
nearby. One step can be small by accident, so the steps of all two-qubit Paulis around it (probes.py) back it
up. But no step shows an error that both caps share. So each way in which they can share one has a term that
needs no step, and where too much was discarded no bar is given at all.

A bar is an estimate and not a bound. Its constants were fitted to circuits with exact answers, and then
scored on others (docs/accuracy.md). Whoever changes one must do that again, with benchmarks/calibration.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import takewhile

import numpy as np
from msgspec.structs import replace

from bondchain.mps.losses import Carried, Losses, Nearby, losses_over_time, spread
from bondchain.mps.probes import PAIR_LETTERS, PROBE_REACH, Probes, probed_bonds, unpack
from bondchain.mps.request import PauliSum, Quantities, Request, parse_observables, parse_table
from bondchain.mps.result import Bar, Result
from bondchain.mps.site import Array

LOST_WEIGHT = 0.33  # Cutting one Bell pair discards 0.5, and can turn a 1 into a 0 at both caps alike.
LOST_SHARE = 0.1  # Of a sum's coefficients. If more are on terms near such a loss, the sum gets no bar.
WIDEST_BAR = 0.5  # For a Pauli string, which lies between -1 and 1 anyway. A wider one is withheld.
MOST_FRACTION = 0.9  # Of the smaller cap's error that the larger is taken to have. It keeps bars finite.
REPEATED_CUTS_EXPONENT = 0.2  # It would be 0 if all cuts were unrelated, and 0.5 if their amplitudes added.
VANISHING = 0.007  # A Pauli string that is far smaller at both caps is probably held at 0 by a symmetry.
CONTRAST_MARGIN = 1.5  # A state has more to it than two branches.
WARM_REWEIGHTING = 0.015  # Warm gates leave a bond's Schmidt values about so far from its true weights.
ROUNDING = 1e-12  # No bar is smaller, for each unit of an observable's coefficients.
FAR_ENOUGH = 0.75  # A cap that is closer to the larger one than this share of it says little about its error.


@dataclass(frozen=True)
class Constants:
    """Fitted as by `benchmarks.calibration fit`, whose optimum is flat. The last five were set by hand."""

    step: float = 0.52
    probe: float = 0.32
    probe_limit: float = 28.0
    exponent: float = 0.38
    local_exponent: float = 0.31
    saturation: float = 2.3
    saturated_from: float = 0.005
    fading: float = 2.5
    missed: float = 0.0021
    missed_exponent: float = 0.7
    most_added: float = 0.15
    blocked: float = 0.7
    edge: float = 1.9
    cutoff: float = 0.1
    cutoff_exponent: float = 0.43


@dataclass(frozen=True)
class Evidence:
    """What two caps show of some observables at one point in time. Each array has one entry for each."""

    step: Array  # How far the value moved between the caps.
    probe: Array  # How far the Paulis around it moved.
    size: Array  # The value's distance from 0, at whichever cap it is larger.
    locality: Array  # 1 over the number of qubits that it spans.
    weight: Array  # What the larger cap discarded nearby,
    ratio: Array  # as a share of what the smaller did.
    carried_weight: Array  # This and the next two include losses that have travelled here: see losses.py.
    carried_amplitude: Array
    carried_ratio: Array
    cutoff_weight: Array  # How much of `weight` may be due to the cutoff.
    cut_count: Array  # In about how many equal cuts a bond nearby lost its weight.
    least_weight: Array  # The smallest weight that the cap has kept on a bond nearby.
    reweighting: Array  # At the larger cap,
    smaller_reweighting: Array  # and at the smaller: see probes.py.
    scale: Array  # The sum of its coefficients' sizes: 1 for a Pauli string.
    lost: Array  # The part of that sum which is on terms that more than LOST_WEIGHT has reached.


def widths(seen: Evidence, constants: Constants) -> Array:
    """The rule: what the step shows and what it cannot show, added in squares."""
    parts = [_steps_to_come(seen, constants), _lost_branch(seen), *_errors_without_a_step(seen, constants)]
    return np.asarray(np.linalg.norm(parts, axis=0) + seen.lost + ROUNDING * seen.scale)


def _steps_to_come(seen: Evidence, constants: Constants) -> Array:
    # A value that is close to 0 at both caps is held there by a symmetry, or by a light cone.
    probe = np.minimum(seen.probe, constants.probe_limit * seen.size)
    step = np.hypot(constants.step * seen.step, constants.probe * probe)
    # Truncation spoils long strings first: their error goes as the root of the discarded weight, or more
    # slowly still. One qubit feels it only later, and more nearly as the weight itself.
    exponent = constants.exponent + constants.local_exponent * seen.locality
    fraction = np.minimum(seen.ratio**exponent, MOST_FRACTION)
    # If each further step is that fraction of the last, what is left is a geometric series.
    rest = step * fraction / (1 - fraction)
    # Values are bounded, so steps level off once errors are large, and then understate what is left.
    is_large = rest / (rest + constants.saturated_from * seen.scale + ROUNDING**2)  # From 0 to 1.
    return np.asarray(
        rest + np.minimum(constants.saturation * is_large * rest, constants.most_added * seen.scale)
    )


def _errors_without_a_step(seen: Evidence, constants: Constants) -> list[Array]:
    # Both caps lose a share of the value itself.
    fading = constants.fading * seen.carried_weight * seen.size
    # Both may have missed a small correlation altogether, and the longer the string, the more likely.
    missed = constants.missed * seen.weight ** (0.25 + constants.missed_exponent * seen.locality)
    # A full bond blocks whatever would cross it. The sign of that is a larger cap that discards nearly as
    # much as the smaller. The same part is then cut off again and again, so amplitudes add, and not weights.
    blocked = constants.blocked * (seen.carried_amplitude * seen.carried_ratio) ** 2
    # What was discarded interferes with the weakest states that were kept. At the first cuts, those can be
    # far heavier than it, and this error is then far larger than the discarded weight.
    edge = constants.edge * np.sqrt(seen.weight * seen.least_weight)
    edge *= np.minimum(seen.scale, seen.size / VANISHING)
    # No cap changes what the cutoff takes. One qubit feels half as much of it.
    cutoff = constants.cutoff * seen.cutoff_weight**constants.cutoff_exponent
    cutoff *= np.maximum(seen.cut_count, 1) ** REPEATED_CUTS_EXPONENT / (1 + seen.locality)
    return [fading, edge, *(seen.scale * each for each in (missed, blocked, cutoff))]


def _lost_branch(seen: Evidence) -> Array:
    """Weight that has moved without being discarded nearby has gone from one branch of the state to another.

    The error is that weight times the value's *contrast*, its difference between the branches.
    """
    moved = np.maximum(seen.reweighting - seen.weight, 0)
    # The step shows the contrast as far as the smaller cap has moved more. Else it may be anything up to 2.
    moved_more = np.maximum(seen.smaller_reweighting - seen.reweighting, ROUNDING)
    unknown = (seen.reweighting / (seen.reweighting + moved_more)) ** 2
    contrast = CONTRAST_MARGIN * seen.step / moved_more + 2 * unknown * seen.scale
    return np.asarray(moved * np.minimum(contrast, 2 * seen.scale))


def smaller_cap(caps: Iterable[int], cap: int) -> int | None:
    """Which rung of a ladder says most about the error at `cap`: the nearest one that is not too near."""
    below = [each for each in caps if each < cap]
    return max((each for each in below if each <= FAR_ENOUGH * cap), default=min(below, default=None))


def ladder_with_error_bars(rungs: Sequence[Result]) -> list[Result]:
    """The results of one circuit at several caps, smallest first, with bars in place of their probes."""
    probed = {rung.settings.max_bond: rung for rung in rungs if rung.probes}
    ladder = []
    for rung in sorted(rungs, key=lambda rung: rung.settings.max_bond):
        cap = smaller_cap(probed, rung.settings.max_bond) if rung.probes else None
        ladder.append(replace(with_error_bars(probed[cap], rung) if cap else rung, probes=[]))
    return ladder


def with_error_bars(smaller: Result, larger: Result) -> Result:
    """The larger cap's result, with a bar for each of its values. Both runs must have read probes.

    Either may be unfinished, or have stopped early. A point that the smaller has not reached gets no bars.
    """
    comparison = Comparison(smaller, larger)
    points = list(comparison.bars())
    observables = {key: [point[0][key] for point in points] for key in larger.observables}
    tables = {key: [point[1][key] for point in points] for key in larger.plain_correlations}
    final = {key: bars[-1] for key, bars in observables.items()}
    withheld_from = comparison.withheld_from(observables)
    return replace(
        larger,
        error_bars=final,
        plain_correlation_error_bars={key: bars[-1] for key, bars in tables.items()},
        not_converged_from=withheld_from,
        plain_series=larger.plain_series
        and replace(larger.plain_series, plain_error_bars=observables, plain_correlation_error_bars=tables),
        warnings=larger.warnings + _warnings(withheld_from, len(final)),
    )


def _warnings(withheld_from: dict[str, int], count: int) -> list[str]:
    if not withheld_from:
        return []
    return [
        f"Not converged: {len(withheld_from):,} of {count:,} observables have no error bar, the first "
        f"of them from about layer {min(withheld_from.values()):,} on. Raise the bond cap, or read earlier."
    ]


@dataclass(frozen=True)
class _Reading:
    """One point in time of one run."""

    probes: Probes
    losses: Losses
    values: Array
    tables: dict[str, list[list[float]]]


def _readings(result: Result) -> list[_Reading]:
    history = zip(result.probes, losses_over_time(result.probes), strict=True)
    probes = {each.gate_index: (each, losses) for each, losses in history if each.has_values}
    if series := result.plain_series:
        values = np.array(list(series.plain_observables.values())).T
        tables = series.plain_correlations.items()
        return [
            _Reading(*probes[gate_index], values[at], {key: each[at] for key, each in tables})
            for at, gate_index in enumerate(series.gate_indices)
        ]
    last_tables = {key: table.values for key, table in result.plain_correlations.items()}
    last_values = np.array(list(result.observables.values()))
    return [_Reading(*each, last_values, last_tables) for each in probes.values()]


class Comparison:
    """Two runs side by side. Points are numbered as in the larger cap's series. With none there is one."""

    def __init__(self, smaller: Result, larger: Result) -> None:
        request, qubit_count = larger.settings.request, larger.qubit_count
        observables = parse_observables(request.observables, qubit_count)
        tables = {text: parse_table(text, qubit_count) for text in request.correlations}
        self._result, self._names = larger, list(observables)
        self._bonds = probed_bonds(Quantities(observables, tables), qubit_count)
        self._sums = _Terms.of_sums(list(observables.values()))
        self._tables = {key: _Terms.of_table(table.qubits) for key, table in tables.items()}
        self._larger = _readings(larger)
        self._smaller = {each.probes.gate_index: each for each in _readings(smaller)}

    def evidence(self, at: int) -> tuple[Evidence, dict[str, Evidence]] | None:
        """About the observables, and about each table row by row. None if only one cap has this point."""
        larger = self._larger[at]
        if (smaller := self._smaller.get(larger.probes.gate_index)) is None:
            return None
        chain = _Chain(smaller, larger, self._bonds, self._result.settings.cutoff)
        return self._sums.evidence(chain, smaller.values, larger.values), {
            key: terms.evidence(chain, np.ravel(smaller.tables[key]), np.ravel(larger.tables[key]))
            for key, terms in self._tables.items()
        }

    def bars(self) -> Iterator[tuple[dict[str, Bar], dict[str, list[list[Bar]]]]]:
        """Of each point in turn. A value that has once lost its bar stays without: two caps that are both far
        off may well agree again later."""
        withheld = [np.zeros(len(terms.scale), bool) for terms in (self._sums, *self._tables.values())]
        for at, reading in enumerate(self._larger):
            if (found := self.evidence(at)) is None or reading.probes.wiped_out:
                bars = [np.full(len(each), np.nan) for each in withheld]
            else:
                bars = [_bars(seen) for seen in (found[0], *found[1].values())]
                for own, is_withheld in zip(bars, withheld, strict=True):
                    is_withheld |= np.isnan(own)
                    own[is_withheld] = np.nan
            tables = zip(reading.tables.items(), bars[1:], strict=True)
            yield (
                dict(zip(self._names, _listed(bars[0]), strict=True)),
                {key: list(map(_listed, own.reshape(len(table), -1))) for (key, table), own in tables},
            )

    def withheld_from(self, bars: dict[str, list[Bar]]) -> dict[str, int]:
        """For each observable that ends with no bar, the first layer from which on it was seen to have none.

        Between two points with values, the discarded weight alone may show that a bar is out of reach.
        """
        layers = np.full(len(self._names), self._result.probes[-1].layer)
        for probes, losses in zip(self._result.probes, losses_over_time(self._result.probes), strict=True):
            is_lost = (self._sums.lost(losses.weight) > LOST_SHARE * self._sums.scale) | probes.wiped_out
            layers[is_lost] = np.minimum(layers[is_lost], probes.layer)
        withheld = {}
        for name, layer in zip(self._names, layers.tolist(), strict=True):
            if without_bars := len(list(takewhile(lambda bar: bar is None, reversed(bars[name])))):
                withheld[name] = min(layer, self._larger[-without_bars].probes.layer)
        return withheld


class Exposure:
    """What one cap shows by itself: how much weight it has discarded near the values that are asked for."""

    def __init__(self, request: Request, qubit_count: int) -> None:
        self._terms = [_Terms.of_sums(list(parse_observables(request.observables, qubit_count).values()))]
        self._terms += [
            _Terms.of_table(parse_table(text, qubit_count).qubits) for text in request.correlations
        ]

    def of(self, discarded_weights: Sequence[float]) -> tuple[float, bool]:
        """The most near any value, times its coefficients; and whether some value can no longer get a bar."""
        nearby = Nearby(np.array(discarded_weights, float))
        weight = max(float(terms.weight(nearby).max()) for terms in self._terms)
        return weight, any((terms.lost(nearby) > LOST_SHARE * terms.scale).any() for terms in self._terms)


def _bars(seen: Evidence) -> Array:
    """NaN where there is none. They are rounded up to two digits, which is all that they are good for."""
    bars = widths(seen, Constants())
    power = 10.0 ** (1 - np.floor(np.log10(np.maximum(bars, 1e-300))))
    is_withheld = (seen.lost > LOST_SHARE * seen.scale) | (bars > WIDEST_BAR * seen.scale)
    return np.where(is_withheld, np.nan, np.ceil(bars * power) / power)


def _listed(bars: Array) -> list[Bar]:
    return [None if math.isnan(bar) else bar for bar in bars.tolist()]


class _Chain:
    """What two caps show along the chain at one point in time, whatever the observables."""

    def __init__(self, smaller: _Reading, larger: _Reading, bonds: Sequence[int], cutoff: float) -> None:
        self.losses, self.smaller_losses = larger.losses, smaller.losses
        self.most_by_cutoff = larger.probes.layer * cutoff  # If it took all that it may, once in every layer.

        least_weights = np.append(unpack(larger.probes.least_weights), 0)
        probed = np.zeros(
            (2, len(larger.losses.weight.by_qubit), len(PAIR_LETTERS) + 1)
        )  # By the pair's left qubit.
        for side, reading in enumerate((smaller, larger)):
            probed[side, bonds] = unpack(reading.probes.probed).reshape(len(bonds), len(PAIR_LETTERS) + 1)
        self.pair_steps = (probed[1] - probed[0])[:, :-1]
        self.smaller_reweightings = self._by_truncation(probed[0, :, -1], smaller.probes)
        self.reweightings = self._by_truncation(probed[1, :, -1], larger.probes)
        self.least_weights = spread(least_weights, 2 * PROBE_REACH)
        self.qubit_steps = self._largest_mean_step(self.pair_steps)

    @staticmethod
    def _by_truncation(reweightings: Array, probes: Probes) -> Array:
        """For each qubit: the largest reweighting around it, as far as truncation can have caused that."""
        beyond_noise = spread(reweightings, PROBE_REACH) - WARM_REWEIGHTING * probes.has_warm_gates
        return np.asarray(np.clip(beyond_noise, 0, unpack(probes.discarded_weights).sum()))

    @staticmethod
    def _largest_mean_step(pair_steps: Array) -> Array:
        """For each qubit: of the 15 Paulis, the largest root mean square step on the bonds around it."""

        def around(by_bond: Array) -> Array:
            padded = np.pad(by_bond, ((PROBE_REACH + 1, PROBE_REACH), (0, 0)))
            return np.asarray(
                np.sum([padded[at : at + len(by_bond)] for at in range(2 * PROBE_REACH + 2)], axis=0)
            )

        is_bond = np.arange(len(pair_steps))[:, None] < len(pair_steps) - 1
        return np.asarray(np.sqrt(around(pair_steps**2) / np.maximum(around(is_bond), 1)).max(axis=1))


class _Terms:
    """The Pauli strings of some observables, in arrays. Of a string, the rule needs only its two ends."""

    def __init__(
        self, constants: Array, owners: Array, coefficients: Array, first: Array, last: Array
    ) -> None:
        self._constants = constants  # Each observable's multiple of the identity, which has no error.
        self._owners, self._coefficients, self._first, self._last = owners, coefficients, first, last
        self._in_a_sum = np.bincount(owners, minlength=len(constants))[owners] > 1
        self.scale = self._total(np.abs(coefficients))

    @classmethod
    def of_sums(cls, sums: Sequence[PauliSum]) -> "_Terms":
        constants = np.array([math.fsum(weight for weight, string in terms if not string) for terms in sums])
        terms = [(owner, *term) for owner, terms in enumerate(sums) for term in terms if term[1]]
        places = [(owner, string[0][0], string[-1][0]) for owner, _, string in terms]
        owners, first, last = np.array(places, np.int64).reshape(-1, 3).T
        return cls(constants, owners, np.array([weight for _, weight, _ in terms]), first, last)

    @classmethod
    def of_table(cls, qubits: Sequence[int]) -> "_Terms":
        """Row by row. The diagonal is known exactly, and so has no terms."""
        rows, columns = (each.ravel() for each in np.meshgrid(qubits, qubits, indexing="ij"))
        owners = np.flatnonzero(rows != columns)
        first, last = np.minimum(rows, columns)[owners], np.maximum(rows, columns)[owners]
        return cls(np.zeros(len(rows)), owners, np.ones(len(owners)), first, last)

    def evidence(self, chain: _Chain, smaller: Array, larger: Array) -> Evidence:
        first, last, step = self._first, self._last, np.abs(larger - smaller)
        losses, smaller_losses = chain.losses, chain.smaller_losses

        def mean(loss: Nearby | Carried) -> Array:
            return self._mean(loss.of(first, last))

        def ratio(loss: Nearby | Carried, smaller_loss: Nearby | Carried) -> Array:
            return np.asarray((mean(loss) + ROUNDING**2) / (mean(smaller_loss) + ROUNDING**2)).clip(max=1)

        weight = mean(losses.weight.nearby)
        return Evidence(
            step=step,
            probe=self._probe(chain),
            size=np.abs(larger - self._constants) + step,
            locality=self._mean(1 / (last - first + 1)),
            weight=weight,
            ratio=ratio(losses.weight.nearby, smaller_losses.weight.nearby),
            carried_weight=mean(losses.weight),
            carried_amplitude=self._mean(losses.amplitude(first, last)),
            carried_ratio=ratio(losses.weight, smaller_losses.weight),
            cutoff_weight=np.minimum(weight, chain.most_by_cutoff),
            cut_count=mean(losses.squared_amplitude) / (weight + ROUNDING**2),  # n cuts of ε: n²ε over nε.
            least_weight=self._at_ends(chain.least_weights),
            reweighting=self._at_ends(chain.reweightings),
            smaller_reweighting=self._at_ends(chain.smaller_reweightings),
            scale=self.scale,
            lost=self.lost(losses.weight),
        )

    def weight(self, nearby: Nearby) -> Array:
        return self._total(np.abs(self._coefficients) * nearby.of(self._first, self._last))

    def lost(self, weight: Nearby | Carried) -> Array:
        return self._total(np.abs(self._coefficients) * (weight.of(self._first, self._last) > LOST_WEIGHT))

    def _probe(self, chain: _Chain) -> Array:
        """The terms' probes add in squares if their errors are unrelated. In a uniform chain they are not, so
        we also put each of the 15 Paulis in the place of a sum's terms, and see how far that sum moved."""
        at_ends = (chain.qubit_steps[self._first] ** 2 + chain.qubit_steps[self._last] ** 2) / 2
        probe = np.sqrt(self._total(self._coefficients**2 * at_ends))
        if self._in_a_sum.any():
            for steps in chain.pair_steps.T:
                probe = np.maximum(
                    probe, np.abs(self._total(self._in_a_sum * self._coefficients * steps[self._first]))
                )
        return np.asarray(probe)

    def _at_ends(self, by_qubit: Array) -> Array:
        return self._mean(np.maximum(by_qubit[self._first], by_qubit[self._last]))

    def _total(self, by_term: Array) -> Array:
        return np.bincount(self._owners, by_term, len(self._constants)).astype(float)

    def _mean(self, by_term: Array) -> Array:
        """Terms count by the size of their coefficients."""
        total = self._total(np.abs(self._coefficients) * by_term)
        return np.asarray(total / np.where(self.scale > 0, self.scale, 1))
