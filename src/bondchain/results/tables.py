"""A result as tables and sentences, for a terminal, a notebook and the report."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from html import escape
from itertools import islice, starmap
from typing import Self

import msgspec

from bondchain.mps.fidelity import format_fidelity
from bondchain.mps.tensor import MOST_BOND
from bondchain.readout.point import Amplitude
from bondchain.readout.request import CONTROL_CHARACTER, cut_name
from bondchain.results.fields import MOST_SWEPT, Bar, ResultFields, Rung, Series, Trust
from bondchain.results.ladder import (
    Climb,
    describe_estimate_met,
    describe_limits,
    describe_outlook,
    describe_rung,
)
from bondchain.results.moments import moment_at

WIDEST_PADDING = 40  # A longer cell, such as a whole Hamiltonian, does not widen its column.
DECIMALS = 12
DECIMALS_NOT_CONVERGED = 3
WITHHELD = {"bars": "not converged", "estimate": "no bar"}  # In place of a bar, by what a result trusts.
DECIMALS_IN_A_MATRIX = 6
FINEST = 10.0**-DECIMALS  # Also the least bar of a value whose weight is 1.
SMALL = 1e-8  # A smaller value gets an exponent, unless its bar is too wide for that to say anything.
SERIES_COLUMNS = 5
SERIES_COLUMNS_WITH_BARS = 3
ESTIMATE = "error estimate"  # The heading of such a column.
DENSITY_NOTE = (
    "An error estimate is meant to hold the exact mean 95 times in 100, on ordinary circuits. The density "
    "method has no guarded bars, and its values depend on the machine's BLAS, by about their error."
)
WORTH_COMPENSATING = 1e-3  # With a smaller truncation error, a hint would mostly be noise.


@dataclass(frozen=True)
class TextTable:
    rows: Sequence[Sequence[str]]
    heading: Sequence[str] = ()
    title: str = ""
    left_out: int = 0  # How many more rows there are.

    def cut(self, most_rows: int | None) -> Self:
        shown = self.rows[:most_rows]
        return replace(self, rows=shown, left_out=self.left_out + len(self.rows) - len(shown))

    def __str__(self) -> str:
        """Plain columns that are never wrapped, so that they can be piped."""
        rows = [row for row in (self.heading, *self.rows) if row]
        widths = [min(WIDEST_PADDING, max(map(len, column))) for column in zip(*rows, strict=True)]
        lines = ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
        return "\n".join(filter(None, [self.title, *lines, self._footer]))

    def html(self) -> str:
        def line(tag: str, cells: Sequence[str]) -> str:
            return "<tr>" + "".join(f"<{tag}>{escape(cell.strip())}</{tag}>" for cell in cells) + "</tr>"

        caption = f"<caption>{escape(self.title)}</caption>" if self.title else ""
        heading = line("th", self.heading) if self.heading else ""
        body = "".join(line("td", row) for row in self.rows)
        return f"<table>{caption}{heading}{body}</table>{self._footer}"

    @property
    def _footer(self) -> str:
        return f"... and {self.left_out:,} more" if self.left_out else ""


def describe(result: ResultFields, most_rows: int | None = None) -> str:
    """With `most_rows`, each long table is cut short."""
    text = "\n\n".join([*map(str, _tables(result, most_rows)), "\n".join(notes(result))])
    return _harmless(text.rstrip())


def _harmless(text: str) -> str:
    """A result from an earlier release, or from somebody's file, may have any names."""
    return CONTROL_CHARACTER.sub("?", text)


def describe_in_html(result: ResultFields, most_rows: int) -> str:
    paragraphs = [f"<p>{escape(note)}</p>" for note in notes(result)]
    return "\n".join([table.html() for table in _tables(result, most_rows)] + paragraphs)


def _tables(result: ResultFields, most_rows: int | None) -> list[TextTable]:
    """The observables and the totals come last, since a terminal shows the end of what it is given."""
    if result.members:
        return [_member_table(result.members, most_rows)]
    entropies = [[str(bond), f"{bits:.10f}"] for bond, bits in enumerate(result.entropies)]
    for row, error in zip(entropies, result.plain_entropy_standard_errors, strict=False):
        row[1] = _with_bar(result.entropies[int(row[0])], error).strip()
    spectra = [
        [str(bond), " ".join(f"{value:.6e}" for value in values)] for bond, values in result.spectra.items()
    ]
    tables = [series_table(result.series, result.trust)] if result.plain_series and result.series else []
    tables += [table for key in result.correlations for table in _correlation_tables(result, key, most_rows)]
    tables += [
        TextTable(entropies, ["bond", "entropy in bits"]),
        TextTable(spectra, ["bond", "Schmidt values"]),
        amplitude_table(result),
        *distribution_tables(result),
        element_table(result),
        *sample_tables(result),
        *_tables_of_other_times(result),
        value_table(result, result.observables),
    ]
    return [table.cut(most_rows) for table in tables if table.rows] + _totals(result)


def final_values(result: ResultFields, most_rows: int) -> tuple[TextTable, list[str]]:
    """The values of the largest cap or of a list's members, and notes that also say what is left out."""
    found = notes(result)
    if members := result.members[:most_rows]:
        names = set(_names_in_member_table(result.members))
        if any(member.standard_errors for member in members):
            found.append("Means over trajectories have ± one standard error, which leaves out truncation.")
        if any(member.error_bars for member in members):
            found.append("A member with several caps has ± its error bar.")
        if not all(names.issuperset(member.observables) for member in members):
            found.append(f"Only the first {len(names)} observables of member 0 have a column.")
    if result.members:
        table = _member_table(result.members, most_rows)
    else:
        table = value_table(msgspec.structs.replace(result, ladder=()), islice(result.observables, most_rows))
        table = replace(table, left_out=len(result.observables) - len(table.rows))
    if table.left_out:
        found.append(f"The table ends after {len(table.rows):,} rows.")
    return table, [*found, "`bondchain result --out` gives all that was read."]


def _names_in_member_table(members: Sequence[ResultFields]) -> list[str]:
    has_bars = any(member.standard_errors or member.error_bars for member in members)
    return list(members[0].observables)[: SERIES_COLUMNS_WITH_BARS if has_bars else SERIES_COLUMNS]


def swept_columns(members: Sequence[ResultFields]) -> dict[str, list[float | None]]:
    """The parameters of a sweep, if they are few. Each has its value in each member, or None."""
    origins = [member.origin for member in members]
    # Without their names, as in a result of release 0.3, parameters go by their places.
    has_names = any(origin.swept for origin in origins)
    by_member = [origin.swept if has_names else _by_place(origin.parameters) for origin in origins]
    names = {name: None for own in by_member for name in own}
    return {name: [own.get(name) for own in by_member] for name in names} if len(names) <= MOST_SWEPT else {}


def _by_place(values: Sequence[float]) -> dict[str, float]:
    return {f"parameter {at}": value for at, value in enumerate(values)} if len(values) <= MOST_SWEPT else {}


def _member_table(members: Sequence[ResultFields], most_rows: int | None) -> TextTable:
    """A row for each member of a list, with the first few observables of the first member."""
    names, swept = _names_in_member_table(members), swept_columns(members)
    has_estimates = any(member.error_estimates for member in members)

    def cells(member: ResultFields, name: str) -> list[str]:
        value, bars = member.observables.get(name), member.standard_errors or member.error_bars
        text, estimate = "", member.error_estimates.get(name)
        if value is not None:
            text = _with_bar(value, bars[name], estimate) if name in bars else _number(value, 10)
        return [text, _estimate_text(estimate)] if has_estimates else [text]

    def row(number: int, member: ResultFields) -> list[str]:
        values = [cell for name in names for cell in cells(member, name)]
        bond = max(member.plain_bond_dimensions, default=1)
        values += [_overlap_text(member.plain_overlap)] if member.plain_overlap else []
        parameters = ["" if own[number] is None else f"{own[number]: .10g}" for own in swept.values()]
        return [
            str(number),
            member.origin.circuit,
            *parameters,
            *values,
            str(bond),
            f"{member.truncation_error:.2e}",
        ]

    rows = [row(number, member) for number, member in enumerate(members[:most_rows])]
    columns = [*_column_names(swept, has_estimates=False, has_overlap=False)]
    columns += _column_names(names, has_estimates, has_overlap=members[0].plain_overlap is not None)
    heading = ["member", "circuit", *columns, "largest bond", "truncation"]
    return TextTable(rows, heading, left_out=len(members) - len(rows))


def _column_names(names: Iterable[str], has_estimates: bool, has_overlap: bool) -> Iterator[str]:
    for name in names:
        yield " " + cut_name(name, WIDEST_PADDING - 1)
        if has_estimates:
            yield ESTIMATE
    if has_overlap:
        yield " overlap with the bra"


def rung_label(result: ResultFields) -> str:
    """The threshold of a climb's rung, or of a run with no cap. Otherwise the cap."""
    goes_by_threshold = result.settings.drift is not None or result.max_bond >= MOST_BOND
    return describe_limits(result.max_bond, result.settings.threshold if goes_by_threshold else None)


def value_table(result: ResultFields, names: Iterable[str]) -> TextTable:
    """A row for each of these observables, and a column for each bond cap that was read at the same time."""
    rungs = [rung for rung in result.ladder if rung.gate_index == result.gate_index] or [result]

    def cell(rung: ResultFields, name: str) -> str:
        value, errors = rung.observables[name], rung.standard_errors
        return _with_bar(value, errors[name]) if name in errors else _number(value)

    def row(name: str) -> list[str]:
        if name not in result.error_bars:
            of_density = [_estimate_text(result.error_estimates[name])] if result.settings.method else []
            return [name, *(cell(rung, name) for rung in rungs), *of_density]
        bar, estimate = result.error_bars[name], result.error_estimates.get(name)
        values = [_down_to_error(rung.observables[name], bar, estimate) for rung in rungs]
        values += [_estimate_text(estimate)] if result.error_estimates else []
        if bar is None:
            lost = f"{WITHHELD[result.trust]} from {moment_at(result, result.not_converged_from[name])}"
            return [name, *values, lost]
        return [name, *values, _bar_text(bar)]

    heading = ["observable", *(f" {rung_label(rung)}" for rung in rungs)]
    heading += [ESTIMATE] if result.error_estimates else []
    heading += ["error bar"] if result.error_bars else []
    return TextTable(list(map(row, names)), heading, _time_of(result) if _other_times(result) else "")


def _other_times(result: ResultFields) -> list[ResultFields]:
    """The caps that have got further than the result, or have stopped elsewhere."""
    return [rung for rung in (*result.ladder, *result.ahead) if rung.gate_index != result.gate_index]


def _time_of(result: ResultFields) -> str:
    return f"values after {result.gate_index:,} of {result.gate_count:,} gates"


def _tables_of_other_times(result: ResultFields) -> Iterator[TextTable]:
    others = _other_times(result)
    for gate_index in sorted({rung.gate_index for rung in others}):
        alike = tuple(rung for rung in others if rung.gate_index == gate_index)
        table = value_table(msgspec.structs.replace(alike[-1], ladder=alike), alike[-1].observables)
        yield replace(table, title=_time_of(alike[-1]))


def series_table(series: Series, trust: Trust = "bars") -> TextTable:
    """A row for each point. Columns have fixed widths, so that rows can be printed as they arrive."""
    of_means, bars = series.plain_standard_errors, series.plain_error_bars
    estimates, has_errors = series.plain_error_estimates, bool(of_means or bars)
    names = list(series.plain_observables)[: SERIES_COLUMNS_WITH_BARS if has_errors else SERIES_COLUMNS]

    def cells(name: str, at: int) -> list[str]:
        """The parts of a series that was continued may each have errors of another kind, or none."""
        value, estimate = series.plain_observables[name][at], estimates[name][at] if estimates else None
        if of_means and of_means[name][at] is not None:
            text = _with_bar(value, of_means[name][at])
        elif series.is_compared[at]:
            text = _with_bar(value, bars[name][at], estimate, trust)
        else:
            text = _number(value, 10)
        return [text.ljust(26 if has_errors else 15), *([_estimate_text(estimate)] if estimates else [])]

    def row(at: int) -> list[str]:
        layer, largest_bond = series.plain_layers[at], max(series.plain_bond_dimensions[at], default=1)
        values = [cell for name in names for cell in cells(name, at)]
        values += [_overlap_text(series.plain_overlap[at])] if series.plain_overlap else []
        values += [_number(series.plain_energy[at], 10)] if series.plain_energy else []
        moment = f"{series.plain_times[at]:>7.6g}" if series.plain_times else f"{layer:>7}"
        return [moment, *values, str(largest_bond), f"{series.truncation_error[at]:.2e}"]

    columns = _column_names(names, bool(estimates), has_overlap=bool(series.plain_overlap))
    first, energy = "   time" if series.plain_times else "  layer", [" energy"] * bool(series.plain_energy)
    heading = [first, *columns, *energy, "largest bond", "truncation"]
    return TextTable(list(map(row, range(len(series)))), heading)


def amplitude_table(result: ResultFields) -> TextTable:
    rows = list(starmap(_complex_row, result.plain_amplitudes.items()))
    return TextTable(rows, ["bit string, qubit 0 first", "amplitude", "ln |amplitude|"])


def element_table(result: ResultFields) -> TextTable:
    overlap = [("(the overlap)", result.plain_overlap)] if result.plain_overlap else []
    rows = list(starmap(_complex_row, [*overlap, *result.plain_matrix_elements.items()]))
    return TextTable(rows, ["observable", "matrix element with the bra", "ln |element|"])


def _complex_row(name: str, value: Amplitude) -> list[str]:
    return [
        name,
        f"{complex(value):.10e}",
        "−∞" if value.log_magnitude is None else f"{value.log_magnitude:.10g}",
    ]


def distribution_tables(result: ResultFields) -> list[TextTable]:
    """The density matrices, and the counts that each charge may have."""
    tables = []
    for qubits, matrix in result.density_matrices.items():
        states = [f"{state:0{len(qubits)}b}" for state in range(len(matrix))]
        rows = [
            [state, *map("{: z.6f}".format, row)] for state, row in zip(states, matrix.tolist(), strict=True)
        ]
        title = f"density matrix of qubits {' '.join(map(str, qubits))}, the first of them last as in Qiskit"
        tables.append(TextTable(rows, ["", *(f" {state}" for state in states)], title))
    for name, chances in result.plain_charge_distributions.items():
        rows = [[str(count), f"{chance:.10e}"] for count, chance in enumerate(chances) if chance]
        tables.append(TextTable(rows, ["count", "probability"], f"distribution of the charge {name}"))
    return tables


def sample_tables(result: ResultFields) -> list[TextTable]:
    """The samples of all qubits, and the outcomes in the classical bits. The commonest come first."""
    counters = {
        f"samples with seed {result.seed}, qubit 0 first": Counter(result.plain_samples),
        "outcomes in the classical bits, bit 0 last as in Qiskit": Counter(result.outcomes),
    }
    return [
        TextTable([[bits, f"{count:,}"] for bits, count in counter.most_common()], title=title)
        for title, counter in counters.items()
    ]


def _correlation_tables(result: ResultFields, key: str, most_rows: int | None) -> list[TextTable]:
    """The values, and then any error estimates and bars. They can be huge, so they are cut first."""
    values = result.plain_correlations[key].values
    bars = result.plain_correlation_error_bars.get(key, [])[:most_rows]
    errors = result.plain_correlation_standard_errors.get(key)
    kind, shown = ("standard errors", errors.values[:most_rows]) if errors else ("error bars", bars)
    estimates = result.plain_correlation_error_estimates.get(key, [])[:most_rows]
    least = min(filter(None, (each for row in (*shown, *estimates) for each in row)), default=1.0)
    decimals = max(DECIMALS_IN_A_MATRIX, _decimals(least, None))
    cells = [[_correlation_text(each, decimals) for each in row] for row in values[:most_rows]]
    not_converged = [(i, j) for i, row in enumerate(bars) for j, bar in enumerate(row) if bar is None]
    for i, j in not_converged:
        cells[i][j] += "?"
    remark = ", with ? after each value that has not converged" if not_converged else ""
    qubits, columns = (
        list(map(str, result.plain_correlations[key].qubits)),
        result.plain_correlations[key].column_qubits,
    )

    def labelled(rows: list[list[str]], title: str) -> TextTable:
        rows = [[qubit, *row] for qubit, row in zip(qubits, rows, strict=False)]
        return TextTable(
            rows, ["qubit", *(f" {qubit}" for qubit in columns)], title, len(values) - len(cells)
        )

    bar_cells = [list(map(_bar_text, row)) for row in shown]
    return [
        labelled(cells, f"correlations {key}{remark}"),
        labelled([list(map(_estimate_text, row)) for row in estimates], f"error estimates of {key}"),
        labelled(bar_cells, f"{kind} of {key}"),
    ]


def _totals(result: ResultFields) -> list[TextTable]:
    by_cap = [
        truncation_facts(rung) | {"gates applied": f"{rung.gate_index:,}"}
        for rung in result.ladder or [result]
    ]
    of_the_run = gate_facts(result) | {"state digest": result.state_digest}
    return [
        TextTable([[name, *(facts[name] for facts in by_cap)] for name in by_cap[0]]),
        TextTable(list(of_the_run.items())),
    ]


def truncation_facts(result: ResultFields) -> dict[str, str]:
    facts = {
        "largest bond": f"{max(result.bond_dimensions, default=1):,}"
        + (f" of {result.max_bond:,}" if result.max_bond < MOST_BOND else ""),
        "truncation error": f"{result.truncation_error:.3e}",
    }
    return (
        facts
        if result.settings.method
        else facts
        | {
            "fidelity estimate": f"{result.fidelity_estimate:.6g}",
            "pessimistic fidelity": format_fidelity(result.log_fidelity_pessimistic),
        }
    )


def gate_facts(result: ResultFields) -> dict[str, str]:
    """What the compiler found, and which shortcuts were taken."""
    if result.settings.method:
        return {"swaps for routing": f"{result.swap_count:,}", "method": result.settings.method}
    of_hamiltonian = {"time step": result.step, "its largest error estimate": result.step_error}
    return {
        **({} if result.energy is None else {"energy": f"{result.energy:.12g}"}),
        **({} if result.variance is None else {"its variance": f"{result.variance:.2e}"}),
        **{name: f"{each:.3g}" for name, each in of_hamiltonian.items() if each is not None},
        "order of qubits": "chosen by the compiler" if result.qubit_order else "as given",
        "swaps for routing": f"{result.swap_count:,}",
        "symmetry": result.symmetry.describe(),
        "gates by blocks": f"{result.counts.block_gates:,}",
        "in single precision": f"{result.counts.single_precision_gates:,}",
        **({"warm gates": f"{result.counts.warm_gates:,}"} if result.counts.warm_gates else {}),
        "truncation": result.settings.truncation,
        **({"threshold": _thresholds(result)} if result.settings.threshold else {}),
        "reading": result.reading,
    }


def _thresholds(result: ResultFields) -> str:
    """The caps of a ladder have different ones, and those may be all that tells its columns apart."""
    return ", ".join(f"{rung.settings.threshold or 0:.3g}" for rung in result.ladder or [result])


def notes(result: ResultFields) -> list[str]:
    """What the error bars mean, and what has none. A table that is cut short may not show that."""
    found = [DENSITY_NOTE] if result.settings.method else [_ladder_note(result)] if result.ladder else []
    if result.ahead:
        caps = ", ".join(str(rung.max_bond) for rung in result.ahead)
        found.append(f"The caps are compared after {result.gate_index:,} gates. Further on are: {caps}.")
    if result.trajectory_count > 1:
        found.append(
            f"Values are means over {result.trajectory_count:,} trajectories, ± one standard error. That "
            "leaves out the error of truncation."
        )
    withheld = WITHHELD[result.trust].capitalize()
    if (layer := first_layer_not_converged(result)) is not None:
        count, total = len(result.not_converged_from), len(result.observables)
        moment = moment_at(result, layer)
        found.append(f"{withheld}: {count:,} of {total:,} observables, the first from {moment}.")
    for key, bars in result.plain_correlation_error_bars.items():
        if count := sum(row.count(None) for row in bars):
            found.append(f"{withheld}: {count:,} of {sum(map(len, bars)):,} entries of the table {key}.")
    if result.tolerance is not None:
        outcome = tolerance_outcome(result)
        found.append(f"The tolerance of {result.tolerance:g} is {outcome}, at {rung_label(result)}.")
    if _may_gain_by_compensation(result):
        found.append(
            "The cap has cut this state. With strong, interacting gates, --truncation compensated often "
            "gives local values with less error. It is worse for currents through weak links."
        )
    return found


def _may_gain_by_compensation(result: ResultFields) -> bool:
    is_at_cap = max(result.bond_dimensions, default=1) >= result.max_bond
    has_lost_much = result.truncation_error > WORTH_COMPENSATING and not result.wiped_out
    may_compensate = result.energy is None and not result.settings.method
    return result.settings.truncation == "plain" and may_compensate and is_at_cap and has_lost_much


def _ladder_note(result: ResultFields) -> str:
    if result.ladder[-2].gate_index != result.gate_index:
        return "The two largest caps stopped at different gates, so their last values do not compare."
    if not result.error_bars:
        return "There are no error bars: they need two caps that were both started as rungs of a ladder."
    note = "The bars are the largest cap's. Each is meant to hold the exact value 95 times in 100"
    if not result.error_estimates:
        return f"{note}."
    return f"{note} on any circuit. An error estimate is tighter, and does so only on ordinary ones."


def tolerance_outcome(result: ResultFields) -> str:
    outcome = {True: "met", False: "not met", None: "not met yet"}[result.tolerance_met]
    until = None if result.tolerance_met else result.tolerance_met_until
    if until is not None and result.plain_series and until < result.plain_series.plain_layers[-1]:
        outcome += f" after {moment_at(result, until)}"
    return f"{outcome} by the error estimates" if result.trust == "estimate" else outcome


def first_layer_not_converged(result: ResultFields) -> int | None:
    """The layer that the result's warning names. None if every observable ends with a bar."""
    return min(result.not_converged_from.values(), default=None)


def describe_climb(climb: Climb) -> list[str]:
    """A line for each rung that has ended, and one for what is to come."""
    lines = list(map(_describe_rung, climb.rungs))
    if climb.is_past_estimate:
        lines.append(
            f"the error estimates meet the tolerance at {describe_estimate_met(climb)}; the bars need more"
        )
    if climb.next_cap:
        limits = describe_limits(climb.next_cap, climb.next_threshold)
        lines.append(f"trying {limits}. {describe_outlook(climb)}".rstrip(". "))
    return lines


def _describe_rung(rung: Rung) -> str:
    if rung.given_up:
        return f"{describe_rung(rung)}: given up at layer {rung.layer:,}"
    if rung.worst is None:
        return f"{describe_rung(rung)}: done"
    name, value, bar = rung.worst
    least_sure = f"{name} = {_down_to_error(value, bar, rung.largest_estimate).lstrip()}" + (
        "" if bar is None else f" {_bar_text(bar)}"
    )
    largest = "bars withheld" if rung.largest_bar is None else f"largest bar {rung.largest_bar:.1e}"
    if rung.largest_estimate is not None:
        largest += f", largest error estimate {rung.largest_estimate:.1e}"
    return f"{describe_rung(rung)}: {largest}; {_harmless(least_sure)}"


def _number(value: float, decimals: int = DECIMALS) -> str:
    """With a space in place of a plus sign, so that columns line up."""
    return f"{value: .{max(2, decimals - 4)}e}" if 0 < abs(value) < SMALL else f"{value: z.{decimals}f}"


def _correlation_text(value: float, decimals: int) -> str:
    is_hidden = abs(value) > FINEST and not round(value, decimals)
    return f"{value: .2e}" if is_hidden else f"{value: z.{decimals}f}"


def _down_to_error(value: float, bar: Bar, estimate: float | None) -> str:
    """The usual decimals, unless the value is small or they would miss it by more than its error."""
    decimals = _decimals(bar, estimate)
    # A standard error of equal shots is only rounding, and says nothing of the value's digits.
    errors = [error for error in (bar, estimate) if error and error > 0.1 * FINEST * abs(value)]
    if not errors:
        return _number(value, decimals)
    if (error := min(errors)) < FINEST and value:
        last_place = math.floor(math.log10(error)) - 1
        if abs(value) < SMALL:
            return f"{value: .{max(1, math.floor(math.log10(abs(value))) - last_place)}e}"
        if abs(round(value, decimals) - value) > error:
            decimals = -last_place
    return f"{value: z.{decimals}f}"


def _decimals(bar: Bar, estimate: float | None) -> int:
    """A value is shown down to the second digit of its error estimate, or else of its bar."""
    wanted = [DECIMALS_NOT_CONVERGED if bar is None else 0]
    for error in bar, estimate:
        if error is not None:
            wanted.append(1 - math.floor(math.log10(max(error, 10.0 ** (1 - DECIMALS)))))
    return max(wanted)


def _with_bar(value: float, bar: Bar, estimate: float | None = None, trust: Trust = "bars") -> str:
    return f"{_down_to_error(value, bar, estimate)} {_bar_text(bar, trust)}"


def _overlap_text(overlap: Amplitude) -> str:
    return f"{complex(overlap): .6e}"


def _estimate_text(estimate: float | None) -> str:
    return "" if estimate is None else f" {estimate:.1e}"


def _bar_text(bar: Bar, trust: Trust = "bars") -> str:
    return WITHHELD[trust] if bar is None else f"± {bar:.1e}"
