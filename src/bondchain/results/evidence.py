"""What two bond caps show of each value: the measurements behind its estimate and its bar.

A *value* is an observable, or one entry of a correlation table. All of them stand in one row: first the
observables, and then each table, row by row. A value is a weighted sum of Pauli strings, its *terms*. What is
known along the chain, such as the discarded weight, is looked up for each term, and averaged over a value's
terms by the size of their coefficients. Losses that act in one place each add in squares instead.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, replace
from functools import cache, partial

import numpy as np

from bondchain.mps.program import Header
from bondchain.mps.tensor import Array
from bondchain.readout.numbering import quantities_on_sites
from bondchain.readout.point import PAIR_LETTERS, PROBE_REACH, Probes, probed_bonds, unpack
from bondchain.readout.request import Quantities, Request, Table, parse_observables, parse_table
from bondchain.results.fields import ResultFields
from bondchain.results.light_cones import LightCones, WidestCones
from bondchain.results.losses import (
    Carried,
    Losses,
    Nearby,
    largest_between,
    losses_over_time,
    site_total,
    spread,
    unexplained,
)
from bondchain.results.shared_losses import SharedLosses
from bondchain.results.units import unit_of

# A term is *lost* once more weight than this has been discarded near it. Cutting one Bell pair discards 0.5,
# and can turn a 1 into a 0 at both caps alike.
LOST_WEIGHT = 0.33
FAR_ENOUGH = 0.75  # A cap that is more than this share of the larger one says little about its error.
# A qubit is *unmoved* if its step is below these shares of the weight lost around it, or of its probes' step.
UNMOVED_PER_WEIGHT, UNMOVED_PER_PROBE = 1e-3, 0.03
ROUNDING = 1e-12  # No bar is smaller, for each unit of an observable's coefficients.
VALUES_AT_ONCE = 2**19  # The rule takes some 50 numbers for each, so more values are taken a part at a time.


@dataclass(frozen=True)
class Evidence:
    """About one point in time. Each array has one entry for each value."""

    step: Array  # How far the value moved between the caps.
    probe: Array  # How far the two-qubit Paulis around it moved.
    has_threshold: Array  # Whether the rungs differ in a threshold, and not only in their caps.
    size: Array  # A bound on the value's distance from 0 at either cap, leaving out a constant term.
    locality: Array  # 1 over the number of qubits that it spans.
    ratio: Array  # The weight that the larger cap discarded nearby, over the smaller cap's. At most 1.
    carried_weight: Array  # The larger cap's, with losses that have travelled here: see losses.py.
    carried_amplitude: Array  # The largest Σ √ε of any bond whose errors can have travelled here.
    carried_ratio: Array  # As `ratio`, of the carried weights.
    reweighting: Array  # The weight that truncations far away may have moved here: see point.py.
    cutoff_amplitude: Array  # How far the cutoff has probably moved the state here.
    inherited_amplitude: Array  # How far the losses of a saved start state have probably moved it.
    direct_amplitude: Array  # Of the losses that both caps share, and that probably move the value in full.
    full_bond_amplitude: Array  # The most that the cap has taken from one bond in its light cone.
    undone: Array  # What the cuts took back of the weak gates inside it.
    inside_amplitude: Array  # The root of the largest weight lost inside a string that no probe spans.
    guard: Array  # The most that the larger cap's losses can have moved the value.
    floor: Array  # What the value may be off by apart from truncation: see `floor_of`.
    scale: Array  # The sum of the sizes of its coefficients, which is 1 for a Pauli string.
    lost: Array  # The part of that sum which is on terms that are lost.
    furthest: Array  # No state gives a value that is further from this one.


@dataclass(frozen=True)
class _RunAtPoint:
    probes: Probes
    values: Array
    number: int  # Its place among the run's probes.
    all_losses: Callable[[], list[Losses]]  # They take long, and a climb's estimates need none.

    @property
    def losses(self) -> Losses:
        return self.all_losses()[self.number]


def _points_with_values(result: ResultFields) -> list[_RunAtPoint]:
    """Those of the result's series. With no series, there is only the last."""
    by_gate_index = {probes.gate_index: at for at, probes in enumerate(result.probes) if probes.has_values}
    if not by_gate_index:
        return []
    if series := result.plain_series:
        gate_indices = series.gate_indices
        parts: list[object] = [*series.plain_observables.values(), *series.plain_correlations.values()]
    else:
        gate_indices = [result.gate_index]
        parts = [list(result.observables.values())]
        parts += [table.values for table in result.plain_correlations.values()]
    rows = np.hstack([np.array(part).reshape(len(gate_indices), -1) for part in parts])
    history, losses = result.probes, cache(partial(losses_over_time, result.probes))
    numbers = [by_gate_index[index] for index in gate_indices]
    return [_RunAtPoint(history[at], row, at, losses) for at, row in zip(numbers, rows, strict=True)]


class Comparison:
    """Two runs side by side. Points are numbered as in `readings`, which are the larger cap's."""

    def __init__(self, smaller: ResultFields, larger: ResultFields) -> None:
        self.terms = Terms(larger.settings.request, larger)
        self.readings = _points_with_values(larger)
        self._smaller = {each.probes.gate_index: each for each in _points_with_values(smaller)}
        self._cutoff, self._has_threshold = larger.settings.cutoff, bool(larger.settings.threshold)
        self._history = larger.probes
        self._has_start_state = bool(larger.settings.request.start_digest)

    def parts(self) -> Iterator["Comparison"]:
        """One for each part of the terms."""
        for terms in self.terms.parts():
            part, own = copy(self), slice(terms.values.start, terms.values.stop)
            part.terms = terms
            part.readings = [replace(each, values=each.values[own]) for each in self.readings]
            part._smaller = {at: replace(each, values=each.values[own]) for at, each in self._smaller.items()}
            yield part

    def evidence(self, at: int) -> Evidence | None:
        """None if only the larger cap has this point."""
        there = copy(self)
        there.terms = self.terms.at(self.readings[at].probes)
        return there._evidence(at)

    def worst_errors(self, at: int) -> Array:
        """What the larger cap tells by itself: the most that each value can be off at this point."""
        larger = self.readings[at]
        terms = self.terms.at(larger.probes)
        cones = self.widest_cones(terms, larger)
        guard = np.inf if larger.probes.wiped_out else self._guard(terms, cones)
        return np.asarray(np.minimum(guard + floor_of(terms, cones), terms.furthest_from(larger.values)))

    def steps(self, at: int) -> tuple[Array, Array]:
        """How far each value moved, and each of [left qubit of a pair, Pauli]. Both runs have the point."""
        larger, there = self.readings[at], copy(self)
        smaller, there.terms = self._smaller[larger.probes.gate_index], self.terms.at(larger.probes)
        (paulis, _), (smaller_paulis, _) = map(there._read_probes, (larger.probes, smaller.probes))
        return np.abs(larger.values - smaller.values), paulis - smaller_paulis

    def widest_cones(self, terms: "Terms", run: _RunAtPoint) -> WidestCones:
        return WidestCones(terms.first, terms.last, terms.letter_counts, self._history[: run.number + 1])

    def _guard(self, terms: "Terms", cones: WidestCones) -> Array:
        worst = (
            cones.worst() + cones.correlated_weight(self._has_start_state) + self._shifts(terms, cones.probes)
        )
        return np.asarray(2 * terms.scale * terms.mean(worst))

    def _evidence(self, at: int) -> Evidence | None:
        larger, terms = self.readings[at], self.terms
        if (smaller := self._smaller.get(larger.probes.gate_index)) is None:
            return None

        def ratio(loss: Nearby | Carried, smaller_loss: Nearby | Carried) -> Array:
            above, below = terms.mean_near(loss), terms.mean_near(smaller_loss)
            return np.asarray((above + ROUNDING**2) / (below + ROUNDING**2)).clip(max=1)

        paulis, reweightings = self._read_probes(larger.probes)
        smaller_paulis, _ = self._read_probes(smaller.probes)
        losses, smaller_losses = larger.losses, smaller.losses
        step, ends = np.abs(larger.values - smaller.values), (terms.first, terms.last)

        is_unmoved = _are_unmoved(paulis, smaller_paulis, smaller_losses.weight, losses.reweighted)
        is_unmoved = is_unmoved[terms.first] | is_unmoved[terms.last]
        cones = self.widest_cones(terms, larger)
        likely_cones = LightCones(*ends, terms.letter_counts, larger.probes, larger.probes.travelled)
        shared = SharedLosses(likely_cones, smaller.probes, self._cutoff, is_unmoved)
        return Evidence(
            step=step,
            probe=terms.probe_step(paulis - smaller_paulis),
            has_threshold=np.full(len(step), self._has_threshold),
            size=np.abs(larger.values - terms.constants) + step,
            locality=terms.mean(1 / (terms.last - terms.first + 1)),
            ratio=ratio(losses.weight.nearby, smaller_losses.weight.nearby),
            carried_weight=terms.mean_near(losses.weight),
            carried_amplitude=terms.mean(losses.amplitude(*ends)),
            carried_ratio=ratio(losses.weight, smaller_losses.weight),
            reweighting=terms.mean(self._lost_branch(larger, reweightings)),
            cutoff_amplitude=terms.mean(shared.likely_by_cutoff()),
            inherited_amplitude=terms.mean(shared.likely_inherited()),
            direct_amplitude=np.maximum(
                terms.mean_in_squares(shared.direct()), terms.in_one_place(shared.gathered())
            ),
            full_bond_amplitude=terms.mean(shared.of_one_full_bond()),
            undone=terms.mean_in_squares(shared.undone()),
            inside_amplitude=terms.mean_in_squares(shared.inside_long_strings()),
            guard=self._guard(terms, cones),
            floor=floor_of(terms, cones),
            scale=terms.scale,
            lost=terms.lost(losses.weight),
            furthest=terms.furthest_from(larger.values),
        )

    def _lost_branch(self, run: _RunAtPoint, reweightings: Array) -> Array:
        """By term: what gates and the reading have seen move, and all that a saved start had lost."""
        probes = run.probes
        seen = unexplained(site_total(probes, "reweighted") + reweightings, probes)
        seen = np.maximum(seen, run.losses.reweighted)
        inherited = site_total(probes, "inherited_amplitude")[1:] ** 2
        inherited_weight = np.minimum(inherited, unpack(probes.discarded_weights)).sum()
        by_term = largest_between(seen, self.terms.first, self.terms.last + 1)
        return np.asarray(np.maximum(by_term, self._shifts(self.terms, probes)) + inherited_weight)

    @staticmethod
    def _shifts(terms: "Terms", probes: Probes) -> Array | float:
        """By term: half of how far a local reading has moved a single qubit, so that charges add up."""
        if probes.reading != "local":
            return 0.0
        by_bond = np.zeros(len(unpack(probes.discarded_weights)) + 1)
        by_bond[terms.probed_bonds] = unpack(probes.probed)[len(PAIR_LETTERS) :: len(PAIR_LETTERS) + 1]
        by_bond[-1] = by_bond[len(by_bond) - 2]  # The last qubit has only a bond on its left.
        return np.asarray(by_bond[terms.first] * (terms.letter_counts == 1))

    def _read_probes(self, probes: Probes) -> tuple[Array, Array]:
        """By qubit: the 15 Paulis on it and its right neighbour, and the largest reweighting around it."""
        by_qubit = np.zeros((len(unpack(probes.discarded_weights)) + 1, len(PAIR_LETTERS) + 1))
        by_qubit[self.terms.probed_bonds] = unpack(probes.probed).reshape(-1, by_qubit.shape[1])
        return by_qubit[:, :-1], spread(by_qubit[:, -1], PROBE_REACH)


class Terms:
    """The Pauli strings of all values, in arrays. Of a string, the rule needs only its ends and its length.

    Of more than VALUES_AT_ONCE, the arrays are empty, and only its `parts` have any.
    """

    def __init__(self, request: Request, chain: ResultFields | Header) -> None:
        qubit_count, order = chain.qubit_count, chain.qubit_order
        observables = parse_observables(request.observables, qubit_count)
        tables = {text: parse_table(text, qubit_count) for text in request.correlations}
        self._on_qubits, self._site_count = Quantities(observables, tables), len(order) or qubit_count
        self._cones, self._qubit_count = chain.cones, qubit_count
        self._place(order)
        self.value_count = len(observables) + sum(table.entry_count for table in tables.values())
        self._fill_arrays(range(self.value_count if self.value_count <= VALUES_AT_ONCE else 0))

    def at(self, probes: Probes) -> "Terms":
        """The same terms, on the sites that their qubits have at this point."""
        if (order := probes.other_order) is None:
            return self
        if order not in self._in_other_orders:
            self._in_other_orders[order] = other = copy(self)
            other._place(order)
            other._fill_arrays(self.values)
        return self._in_other_orders[order]

    def _place(self, order: Sequence[int]) -> None:
        self.quantities = quantities_on_sites(self._on_qubits, order, self._cones, self._qubit_count)
        self.probed_bonds = probed_bonds(self.quantities, self._site_count)

    def parts(self) -> Iterator["Terms"]:
        if len(self.values) == self.value_count:
            yield self
            return
        for first in range(0, self.value_count, VALUES_AT_ONCE):
            part = copy(self)
            part._fill_arrays(range(first, min(first + VALUES_AT_ONCE, self.value_count)))
            yield part

    def _fill_arrays(self, values: range) -> None:
        """For these values, which are then numbered from 0."""
        self.values = values
        self._in_other_orders: dict[tuple[int, ...], Terms] = {}
        sums = list(self.quantities.observables.values())[values.start : values.stop]
        terms = [(owner, *term) for owner, own in enumerate(sums) for term in own if term[1]]
        places = [np.array([(owner, string[0][0], string[-1][0]) for owner, _, string in terms], np.int64)]
        first_owner = len(self.quantities.observables) - values.start
        for table in self.quantities.correlations.values():
            places.append(_table_places(table, first_owner, len(values)))
            first_owner += table.entry_count
        # For each term: the value that it belongs to, and its first and last site.
        self._owners, self.first, self.last = np.vstack([each.reshape(-1, 3) for each in places]).T.copy()
        self._coefficients = np.ones(len(self._owners))
        self._coefficients[: len(terms)] = [coefficient for _, coefficient, _ in terms]
        self.letter_counts = np.full(len(self._owners), 2)
        self.letter_counts[: len(terms)] = [len(string) for *_, string in terms]
        # The terms of a value that begin on one site are a *group*, and the same cuts move them all.
        groups, self._groups = np.unique(self._owners * self._site_count + self.first, return_inverse=True)
        self._group_owners = groups // self._site_count

        self.constants = np.zeros(len(values))  # Each value's multiple of the identity, which has no error.
        self.constants[: len(sums)] = [math.fsum(c for c, string in own if not string) for own in sums]
        self.scale = self._total(np.abs(self._coefficients))
        self._units = unit_of(self.scale)
        self._coefficients /= self._units[self._owners]  # From here on they are in their value's unit.

    def furthest_from(self, values: Array) -> Array:
        """No state gives values that are further from these, as a Pauli string lies between -1 and 1."""
        return np.asarray(self.scale + np.abs(values - self.constants).clip(max=self.scale))

    def weight(self, nearby: Nearby) -> Array:
        return self._weighted(nearby.of(self.first, self.last))

    def lost(self, weight: Nearby | Carried) -> Array:
        return self._weighted(weight.of(self.first, self.last) > LOST_WEIGHT)

    def mean(self, by_term: Array) -> Array:
        return self._per_scale(self._total(np.abs(self._coefficients) * by_term))

    def mean_in_squares(self, by_term: Array) -> Array:
        """As `mean`, of errors whose signs in different places are unrelated."""
        squares = np.bincount(self._group_owners, self._by_group(by_term) ** 2, len(self.constants))
        return self._per_scale(np.sqrt(squares))

    def in_one_place(self, by_term: Array) -> Array:
        """As `mean`, of an error that reaches only the group where it does most."""
        np.maximum.at(largest := np.zeros(len(self.constants)), self._group_owners, self._by_group(by_term))
        return self._per_scale(largest)

    def _by_group(self, by_term: Array) -> Array:
        return np.bincount(self._groups, np.abs(self._coefficients) * by_term)

    def _per_scale(self, total: Array) -> Array:
        return np.asarray(total / np.where(self.scale > 0, self.scale / self._units, 1))

    def largest(self, by_term: Array) -> Array:
        """Of each value's terms, times the size of its coefficient."""
        found = np.zeros(len(self.constants))
        np.maximum.at(found, self._owners, np.abs(self._coefficients) * by_term)
        return np.asarray(found * self._units)

    @property
    def is_sum(self) -> Array:
        return np.bincount(self._owners, minlength=len(self.constants)) > 1

    def mean_near(self, loss: Nearby | Carried) -> Array:
        return self.mean(loss.of(self.first, self.last))

    def probe_step(self, pauli_steps: Array) -> Array:
        """How far the probes around each value moved, from the steps of [left qubit of a pair, Pauli].

        The steps around a sum's terms add in squares if their errors are unrelated. In a uniform chain they
        are not. So we also put each of the 15 Paulis in the terms' places, and see how far that sum moved.
        """
        by_qubit = _largest_mean_step(pauli_steps)
        at_ends = (by_qubit[self.first] ** 2 + by_qubit[self.last] ** 2) / 2
        step = np.sqrt(self._total(self._coefficients**2 * at_ends))
        in_a_sum = np.flatnonzero(np.bincount(self._owners)[self._owners] > 1)
        for steps in pauli_steps.T if len(in_a_sum) else ():
            moved = self._coefficients[in_a_sum] * steps[self.first[in_a_sum]]
            step = np.maximum(step, np.abs(np.bincount(self._owners[in_a_sum], moved, len(step))))
        return np.asarray(step * self._units)

    def _weighted(self, by_term: Array) -> Array:
        return np.asarray(self._total(np.abs(self._coefficients) * by_term) * self._units)

    def _total(self, by_term: Array) -> Array:
        return np.bincount(self._owners, by_term, len(self.constants)).astype(float)


def floor_of(terms: Terms, cones: LightCones) -> Array:
    """By value: what every approximation other than truncation may have done to it.

    Bars, estimates and tolerances all add this, so a new approximation need only be counted here.
    """
    probes = cones.probes
    blurred = cones.largest(site_total(probes, "blurred")[1:])
    of_shortcuts = terms.scale * (2 * terms.mean(blurred) + probes.readout_mismatch)
    return np.asarray(floor_at_any_cap(terms, probes) + of_shortcuts)


def floor_at_any_cap(terms: Terms, probes: Probes) -> Array:
    """The part of that which no setting lowers: rounding, and what the compiler took for rounding."""
    return np.asarray(terms.scale * (ROUNDING + 2 * probes.compiler_error))


def _table_places(table: Table, first_owner: int, owner_count: int) -> Array:
    """The owner, first qubit and last qubit of a table's terms. The diagonal is exact, and so has none.

    Only the owners from 0 up to `owner_count` are wanted.
    """
    owners = np.arange(max(0, first_owner), min(first_owner + table.entry_count, owner_count))
    at_rows, at_columns = np.divmod(owners - first_owner, len(table.columns))
    rows, columns = np.array(table.qubits, np.int64)[at_rows], np.array(table.columns, np.int64)[at_columns]
    places = [owners, np.minimum(rows, columns), np.maximum(rows, columns)]
    return np.asarray(np.stack(places, axis=1)[rows != columns])


def _are_unmoved(paulis: Array, smaller_paulis: Array, smaller_weight: Carried, reweighted: Array) -> Array:
    """For each qubit: is it nearly the same at both caps, although they have lost weight around it?"""
    qubits = np.arange(len(paulis))
    by_weight = UNMOVED_PER_WEIGHT * np.maximum(smaller_weight.of(qubits, qubits), reweighted)
    by_probes = UNMOVED_PER_PROBE * _largest_mean_step(paulis - smaller_paulis)
    return np.asarray(_qubit_steps(paulis, smaller_paulis) < np.maximum(by_weight, by_probes) + ROUNDING)


def _qubit_steps(paulis: Array, smaller_paulis: Array) -> Array:
    """For each qubit, the largest step of its own Paulis and of its connected correlations with a neighbour.

    One value may stay where it is by accident, or by a symmetry. All of these do so only if the losses in
    which the caps differ have nothing to do with the qubit.
    """

    def connected(rows: Array) -> Array:
        table = np.pad(rows, ((0, 0), (1, 0))).reshape(-1, 4, 4)  # [pair, left letter, right letter]
        table[:, 1:, 1:] -= table[:, 1:, :1] * table[:, :1, 1:]
        return table

    steps = np.abs(connected(paulis) - connected(smaller_paulis))
    as_left, as_right = steps[:, 1:, :].max(axis=(1, 2)), steps[:, :, 1:].max(axis=(1, 2))
    return np.asarray(np.maximum(as_left, np.roll(as_right, 1)))


def _largest_mean_step(pauli_steps: Array) -> Array:
    """For each qubit: of the 15 Paulis, the largest root mean square step on the bonds around it."""

    def sum_around(by_bond: Array) -> Array:
        padded = np.zeros((len(by_bond) + 2 * PROBE_REACH + 1, by_bond.shape[1]))  # `pad` is far slower.
        padded[PROBE_REACH + 1 :][: len(by_bond)] = by_bond
        shifted = [padded[at : at + len(by_bond)] for at in range(2 * PROBE_REACH + 2)]
        return np.asarray(np.sum(shifted, axis=0))

    is_bond = np.arange(len(pauli_steps))[:, None] < len(pauli_steps) - 1
    return np.asarray(np.sqrt(sum_around(pauli_steps**2) / np.maximum(sum_around(is_bond), 1)).max(axis=1))
