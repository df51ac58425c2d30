r"""The result of many shots of a dynamic circuit. Each shot is one trajectory, and values are their means.

Rounding makes a sum depend on the order of its terms. So shots are always joined in the same binary tree:

    shots   0   1   2   3   4   5   6        Whoever runs 2, 4, 8, ... shots, from a multiple of that number
             \ /     \ /     \ /    |        on, makes one branch of it. The branch is saved as a result of
              o       o       o     |        its own, and `average` takes such results as it takes single
               \_____/         \___/         shots. So no bit depends on how the shots were divided up.
                   \____________/

Shots that all agree do not show an error of 0: an outcome with a chance of 1 in N is often missing from N
shots. So the squared deviations of each value have an *unseen* part, as if one more shot had flipped its
terms (flips.py). A Pauli string's standard error is then at least 2 / N.
"""

from array import array
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import reduce
from itertools import chain, groupby, islice
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from bondchain.mps.fidelity import cut_means_warning, is_truncation_warning
from bondchain.readout.point import Correlations
from bondchain.results.arithmetic import joined
from bondchain.results.assembly import GATE_COUNTS, totals_of, truncation_warning
from bondchain.results.fields import errors_of_means
from bondchain.results.flips import squared_jumps
from bondchain.results.result import Floats, Result, Series
from bondchain.results.units import unit_of

Part = TypeVar("Part", Result, Series)
_SQUARE_UNDERFLOWS_BELOW = 1e-150  # Release 0.2 squared errors as they were, and so lost the smaller ones.
MOST_SILENT_EXCESS = 3  # A warning tells if the cuts can have moved a mean by more standard errors than this.

# Each field that is averaged and has a standard error, with the field that holds the error.
_ERROR_FIELDS: dict[object, dict[str, str]] = {
    Result: {
        "observables": "standard_errors",
        "plain_correlations": "plain_correlation_standard_errors",
        "plain_entropies": "plain_entropy_standard_errors",
    },
    Series: {
        "plain_observables": "plain_standard_errors",
        "plain_correlations": "plain_correlation_standard_errors",
        "plain_entropies": "plain_entropy_standard_errors",
    },
}
_FIDELITIES = "log_fidelity_estimate", "log_fidelity_pessimistic"
_DISTRIBUTIONS = "plain_density_matrices", "plain_charge_distributions"
_TRUNCATION_FIELDS: dict[object, tuple[str, ...]] = {  # These are averaged too, and have none.
    Result: ("truncation_error", *_FIDELITIES, "discarded_weights", "discarded_amplitudes", *_DISTRIBUTIONS),
    Series: ("plain_truncation_error", *_FIDELITIES, *_DISTRIBUTIONS),
}


class _Unseen(NamedTuple):
    """In the order of `_Branch.means`."""

    squares: Floats  # They are 0 for what no draw can change.
    units: Floats  # Each deviation is divided by its unit before it is squared: see units.py.

    def beside(self, deviations: Floats) -> "_Unseen":
        """In units that suit these too. The rounding of a constant term can far exceed a tiny weight."""
        units = unit_of(np.maximum(self.units, deviations))
        return _Unseen(self.squares * (self.units / units) ** 2, units)


class _Branch(NamedTuple):
    """All the numbers of some shots' results, in flat arrays."""

    shot_count: int
    means: Floats
    errors: Floats
    truncation: Floats
    bonds: Floats  # The largest that each has been.
    has_unseen_part: bool  # In its errors. That takes knowing from which layer on its shots draw.

    @classmethod
    def of(cls, result: Result) -> "_Branch":
        parts: list[Any] = [result, *filter(None, [result.plain_series])]
        means = _flat([getattr(part, name) for part in parts for name in _ERROR_FIELDS[type(part)]])
        errors = _flat([getattr(part, name) for part in parts for name in _ERROR_FIELDS[type(part)].values()])
        count = result.trajectory_count
        if count > 1 and result.dynamic_from is not None and not result.counts_whole_jump:
            # Earlier releases had a smaller unseen part. Taking off today's would take the shots' scatter.
            squares, units = _unseen_part(result).beside(errors)
            lacking = squares - _unseen_part(result, is_whole=False).beside(errors).squares
            raised = np.sqrt((errors / units) ** 2 + lacking / (count * (count - 1))) * units
            errors = np.where(lacking, raised, errors)
            if not result.counts_joint_flips:  # If squares underflowed, take the widest scatter.
                widest = np.sqrt(squares * (count / 4 + 1) / (count * (count - 1))) * units
                errors = np.where(errors < _SQUARE_UNDERFLOWS_BELOW, widest, errors)
        return cls(
            count,
            means,
            errors if count > 1 else np.zeros(len(means)),
            _flat([getattr(part, name) for part in parts for name in _TRUNCATION_FIELDS[type(part)]]),
            _flat([part.plain_bond_dimensions for part in parts]),
            result.dynamic_from is not None,
        )

    def joined(self, later: "_Branch", unseen: _Unseen) -> "_Branch":
        """By Chan's formula, which does not take a small variance as the difference of two large sums."""
        count, gap = self.shot_count + later.shot_count, later.means - self.means
        share = later.shot_count / count
        unseen = unseen.beside(abs(gap) + self.errors + later.errors)
        between = (gap / unseen.units) ** 2 * (self.shot_count * share)
        squares = self._seen(unseen) + later._seen(unseen) + between
        has_unseen_part = self.has_unseen_part or later.has_unseen_part
        return _Branch(
            count,
            self.means + gap * share,
            np.sqrt((squares + unseen.squares * has_unseen_part) / (count * (count - 1))) * unseen.units,
            self.truncation + (later.truncation - self.truncation) * share,
            np.maximum(self.bonds, later.bonds),
            has_unseen_part,
        )

    def taken(self, rows: Any) -> "_Branch":
        count, means, errors, truncation, bonds, has_unseen_part = self
        return _Branch(count, means[rows], errors[rows], truncation[rows], bonds[rows], has_unseen_part)

    def _seen(self, unseen: _Unseen) -> Floats:
        """The squared deviations of the shots themselves."""
        squares = (self.errors / unseen.units) ** 2 * (self.shot_count * (self.shot_count - 1))
        return np.maximum(squares - unseen.squares * self.has_unseen_part, 0)


def _unseen_part(result: Result, is_whole: bool = True) -> _Unseen:
    jumps = squared_jumps(result.settings.request.observables, result.qubit_count, is_whole)
    of_observables, own_units = np.reshape([jumps[name] for name in result.observables], (-1, 2)).T
    of_tables = [
        4.0 * np.not_equal.outer(table.qubits, table.column_qubits).ravel()
        for table in result.plain_correlations.values()
    ]
    of_entropies = np.ones(len(result.plain_entropies))
    parts = [of_observables, *of_tables, of_entropies]
    units = [own_units, np.ones(sum(map(len, parts[1:])))]
    if series := result.plain_series:
        has_drawn = np.array(series.plain_layers) > (result.dynamic_from or 0)
        parts += [np.outer(has_drawn, each).ravel() for each in (*parts[0], *parts[1:])]
        units += [np.repeat(each, len(has_drawn)) for each in units]
    return _Unseen(np.concatenate(parts), np.concatenate(units))


def average(results: Iterable[Result]) -> Result:
    """Of consecutive shots. Each result is of one shot, or of a branch. Only a few are in memory at once."""
    remaining = iter(results)
    first = next(remaining)
    whole = _unmagnified(first)
    branches, outcomes, unseen = [_Branch.of(whole)], Counter(first.outcomes), _unseen_part(first)
    samples, classical_bits = list(first.plain_samples), list(first.plain_classical_bits)
    along_the_way = [list(each) for each in first.plain_series.plain_samples] if first.plain_series else []
    for result in remaining:
        branches.append(_Branch.of(_unmagnified(result)))
        while len(branches) > 1 and branches[-2].shot_count == branches[-1].shot_count:
            branches[-2:] = [branches[-2].joined(branches[-1], unseen)]
        outcomes.update(result.outcomes)
        samples += result.plain_samples
        for at, more in enumerate(result.plain_series.plain_samples if result.plain_series else ()):
            along_the_way[at] += more
        classical_bits += result.plain_classical_bits
        whole = _with_totals(whole, result)
    if branches[0].shot_count == first.trajectory_count and len(branches) == 1:
        return first

    whole = replace(whole, plain_samples=samples, plain_classical_bits=classical_bits)
    if whole.plain_series:
        whole = replace(whole, plain_series=replace(whole.plain_series, plain_samples=along_the_way))
    return _with_means(whole, first, branches, unseen, outcomes)


def average_companies(companies: Iterable[tuple[list[int], Result]]) -> Result:
    """The same from *companies* of shots that have one trajectory, in order of their first shots.

    Each has the numbers of its shots, and the result of one but with the samples of all. Together the shots
    are a branch of the tree, or its last few.
    """
    remaining = iter(companies)
    first_shots, first = next(remaining)
    whole, leaves, outcomes = _for_shots(first, len(first_shots)), list[_Branch](), Counter[str]()
    numbers, leaf_numbers, samples, classical_bits = list[int](), list[int](), list[str](), list[str]()
    for shots, result in chain([(first_shots, first)], remaining):
        counted = _for_shots(result, len(shots))
        whole = _with_totals(whole, counted) if leaves else whole
        numbers += shots
        leaf_numbers += [len(leaves)] * len(shots)
        samples += result.plain_samples
        classical_bits += result.plain_classical_bits
        outcomes.update(result.outcomes)
        leaves.append(_Branch.of(counted))
    if len(numbers) == 1:
        return first

    order, unseen = np.argsort(numbers).tolist(), _unseen_part(first)
    samples, classical_bits = (
        [each[at] for at in order] if each else [] for each in (samples, classical_bits)
    )
    whole = replace(whole, plain_samples=samples, plain_classical_bits=classical_bits)
    return _with_means(
        whole, first, _joined_by_levels(leaves, np.array(leaf_numbers)[order], unseen), unseen, outcomes
    )


def _for_shots(result: Result, count: int) -> Result:
    """A trajectory as it counts in the totals, if so many shots have it. Its time was spent only once."""
    counts = replace(result.counts, **{name: count * getattr(result.counts, name) for name in GATE_COUNTS})
    digest = count * int(result.state_digest, 16) % 2**128
    return replace(_unmagnified(result), state_digest=f"{digest:032x}", counts=counts)


def _joined_by_levels(leaves: list[_Branch], rows: Any, unseen: _Unseen) -> list[_Branch]:
    """The largest branches that consecutive shots make, if shot i is leaves[rows[i]].

    Here a `_Branch` stands for a whole level of the tree, with a row for each distinct branch in it.
    """
    means, errors, truncation, bonds = map(np.array, list(zip(*leaves, strict=True))[1:-1])
    level, branches = _Branch(1, means, errors, truncation, bonds, leaves[0].has_unseen_part), list[_Branch]()
    while len(rows):
        if len(rows) % 2:
            branches.insert(0, level.taken(rows[-1]))
        row_count = len(level.means)
        pairs, rows = np.unique(rows[:-1:2] * row_count + rows[1::2], return_inverse=True)
        level = level.taken(pairs // row_count).joined(level.taken(pairs % row_count), unseen)
    return branches


def _with_means(
    whole: Result, first: Result, branches: list[_Branch], unseen: _Unseen, outcomes: Counter[str]
) -> Result:
    """`whole` has the totals and the samples of all shots."""
    root = reduce(lambda later, earlier: earlier.joined(later, unseen), reversed(branches))
    numbers = [iter(each.data) for each in (root.means, root.errors, root.truncation, root.bonds.astype(int))]
    whole = _filled(whole, *numbers)
    warning = truncation_warning(whole, is_dynamic=True) or _warning_of_cut_means(whole)
    other_warnings = [warning for warning in first.warnings if not is_truncation_warning(warning)]
    return replace(
        whole,
        trajectory_count=root.shot_count,
        counts_joint_flips=root.has_unseen_part,
        counts_whole_jump=root.has_unseen_part,
        plain_series=_filled(whole.plain_series, *numbers) if whole.plain_series else None,
        outcomes=dict(sorted(outcomes.items())),
        warnings=[*filter(None, [warning]), *other_warnings],
        block_gates=[],
        last_block_layers=[],
        settings=replace(first.settings, request=replace(first.settings.request, shots=root.shot_count)),
    )


def _warning_of_cut_means(means: Result) -> str | None:
    errors = errors_of_means(means, means.settings.request, means.qubit_count)
    excess = max((errors[name] / own for name, own in means.standard_errors.items() if own), default=0.0)
    return cut_means_warning(excess) if excess > MOST_SILENT_EXCESS else None


def by_circuit(results: Iterable[Result]) -> Iterator[Result]:
    """From those of a list's members. The shots of one circuit are consecutive members, from shot 0 on."""
    circuit_count = 0

    def circuit_of(result: Result) -> int:
        nonlocal circuit_count
        circuit_count += result.settings.request.trajectory == 0
        return circuit_count

    for _, members in groupby(results, circuit_of):
        remaining = iter(members)
        first_two = list(islice(remaining, 2))
        yield average(chain(first_two, remaining)) if len(first_two) > 1 else first_two[0]


def _unmagnified(result: Result) -> Result:
    """A shot as it counts in a mean. An outcome that magnifies a loss is drawn that much more seldom."""

    def plain(pessimistic: float | None, factor: float, estimate: float) -> float | None:
        return pessimistic and min(pessimistic / factor, estimate)

    if (series := result.plain_series) and series.magnification:
        logs = map(plain, series.log_fidelity_pessimistic, series.magnification, series.log_fidelity_estimate)
        series = replace(series, log_fidelity_pessimistic=list(logs), magnification=[1.0] * len(series))
    log = plain(result.log_fidelity_pessimistic, result.magnification, result.log_fidelity_estimate)
    return replace(result, log_fidelity_pessimistic=log, magnification=1.0, plain_series=series)


def _with_totals(whole: Result, result: Result) -> Result:
    """What needs no fixed order. The digests are added as integers, so that every shot leaves its mark."""
    digest = (int(whole.state_digest, 16) + int(result.state_digest, 16)) % 2**128
    timing, counts = totals_of([whole, result])
    return replace(
        whole,
        arithmetic=joined([whole.arithmetic, result.arithmetic]),
        dynamic_from=result.dynamic_from if whole.dynamic_from is None else whole.dynamic_from,
        wiped_out=whole.wiped_out or result.wiped_out,
        readout_mismatch=max(whole.readout_mismatch, result.readout_mismatch),
        state_digest=f"{digest:032x}",
        timing=timing,
        counts=counts,
    )


def _filled(
    part: Part, means: Iterator[float], errors: Iterator[float], truncation: Iterator[float], bonds: Any
) -> Part:
    """The inverse of `_Branch.of`."""
    fields = {"plain_bond_dimensions": _shaped_like(part.plain_bond_dimensions, bonds)}
    for name in _TRUNCATION_FIELDS[type(part)]:
        fields[name] = _shaped_like(getattr(part, name), truncation)
    for name, error_name in _ERROR_FIELDS[type(part)].items():
        fields[name] = _shaped_like(getattr(part, name), means)
        fields[error_name] = _shaped_like(getattr(part, name), errors)
    return replace(part, **fields)


def _flat(nested: list[Any]) -> Floats:
    numbers = array("d")

    def add(item: Any) -> None:
        if isinstance(item, dict):
            add(list(item.values()))
        elif isinstance(item, Correlations):
            add(item.values)
        elif _is_row(item):
            numbers.extend(item)
        elif isinstance(item, list):
            for each in item:
                add(each)
        else:
            numbers.append(item)

    for item in nested:
        add(item)
    return np.array(numbers, float)


def _shaped_like(item: Any, numbers: Iterator[float]) -> Any:
    if isinstance(item, dict):
        return {key: _shaped_like(each, numbers) for key, each in item.items()}
    if isinstance(item, Correlations):
        return replace(item, values=_shaped_like(item.values, numbers))
    if isinstance(item, array):  # See compact.py.
        return array("d", islice(numbers, len(item)))
    if _is_row(item):
        return list(islice(numbers, len(item)))
    return [_shaped_like(each, numbers) for each in item] if isinstance(item, list) else next(numbers)


def _is_row(item: Any) -> bool:
    return isinstance(item, list | array) and (not item or isinstance(item[0], float | int))
