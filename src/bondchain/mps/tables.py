"""A result as plain text."""

from collections import Counter
from collections.abc import Sequence
from textwrap import shorten

from bondchain.mps.fidelity import format_fidelity
from bondchain.mps.ladder import Climb, describe_outlook
from bondchain.mps.result import Bar, Result, Rung, Series

NAME_WIDTH = 24
SERIES_COLUMNS = 5
SERIES_COLUMNS_WITH_BARS = 3


def describe(result: Result, most_rows: int | None = None) -> str:
    """With `most_rows`, each long table is cut short."""
    sections = [series_table(result.series)] if result.series else []
    if result.ladder:
        head, rows, foot = _ladder(result)
    else:
        head, foot = [], _totals(result)
        rows = [
            f"{name:<{NAME_WIDTH}} {value: z.12f}  {bar_text(result, name)}".rstrip()
            for name, value in result.observables.items()
        ]
    foot += [f"Not converged: {each}." for each in not_converged(result)]
    if result.tolerance is not None:
        verdict, cap = tolerance_verdict(result), result.settings.max_bond
        foot.append(f"The tolerance of {result.tolerance:g} is {verdict}, at cap {cap}.")
    sections += _extras(result)
    blocks = [_cut(lines, most_rows) for lines in sections] + [head + _cut(rows, most_rows) + foot]
    return "\n\n".join("\n".join(lines) for lines in blocks)


def tolerance_verdict(result: Result) -> str:
    return {True: "met", False: "not met", None: "not met yet"}[result.tolerance_met]


def first_layer_not_converged(result: Result) -> int | None:
    """The layer that the result's warning names. None if every observable ends with a bar."""
    return min(result.not_converged_from.values(), default=None)


def not_converged(result: Result) -> list[str]:
    """What ends without a bar, in a few words each. A table that is cut short may show none of them."""
    found = []
    if (layer := first_layer_not_converged(result)) is not None:
        count, total = len(result.not_converged_from), len(result.observables)
        found.append(f"{count:,} of {total:,} observables, the first from layer {layer:,}")
    for key, bars in result.plain_correlation_error_bars.items():
        if count := sum(row.count(None) for row in bars):
            found.append(f"{count:,} of {len(bars) ** 2:,} entries of the table {key}")
    return found


def describe_climb(climb: Climb) -> list[str]:
    """A line for each rung that has ended, and one for what is to come."""
    lines = list(map(_describe_rung, climb.rungs))
    if climb.next_cap:
        lines.append(f"trying cap {climb.next_cap}. {describe_outlook(climb)}".rstrip(". "))
    return lines


def _describe_rung(rung: Rung) -> str:
    if rung.given_up:
        return f"cap {rung.max_bond}: given up at layer {rung.layer:,}"
    if rung.worst is None:
        return f"cap {rung.max_bond}: done"
    name, value, bar = rung.worst
    least_sure = f"{name} = {value:.8g}" + ("" if bar is None else f" ± {bar:.1e}")
    largest = "not converged" if rung.largest_bar is None else f"largest bar {rung.largest_bar:.1e}"
    return f"cap {rung.max_bond}: {largest}; {least_sure}"


def bar_text(result: Result, name: str) -> str:
    """What to put after an observable's value. Nothing, if the result has no error bars."""
    if name not in result.error_bars:
        return ""
    if (bar := result.error_bars[name]) is None:
        return f"not converged from layer {result.not_converged_from[name]:,}"
    return f"± {bar:.1e}"


def series_table(series: Series) -> list[str]:
    """A heading, then a line for each point. Only the first few observables fit."""
    shown = list(series.plain_observables)[
        : SERIES_COLUMNS_WITH_BARS if series.plain_error_bars else SERIES_COLUMNS
    ]
    bar_heading = f" {'error bar':>13}" * bool(series.plain_error_bars)
    names = "".join(f" {shorten(name, 15, placeholder='…'):>15}{bar_heading}" for name in shown)

    def cell(name: str, at: int) -> str:
        bar = f" {_short_bar(series.plain_error_bars[name][at]):>13}" if series.plain_error_bars else ""
        return f" {series.plain_observables[name][at]:>15.10f}{bar}"

    return [f"{'layer':>7}{names} {'largest bond':>13} {'truncation':>11}"] + [
        f"{layer:>7}"
        + "".join(cell(name, at) for name in shown)
        + f" {max(series.plain_bond_dimensions[at], default=1):>13} {series.truncation_error[at]:>11.2e}"
        for at, layer in enumerate(series.plain_layers)
    ]


def _short_bar(bar: Bar) -> str:
    return "not converged" if bar is None else f"{bar:.1e}"


def _totals(result: Result) -> list[str]:
    totals = {
        "truncation error": f"{result.truncation_error: .3e}",
        "fidelity estimate": f"{result.fidelity_estimate: .6g}",
        "pessimistic fidelity": f" {format_fidelity(result.log_fidelity_pessimistic)}",
        **({"readout mismatch": f"{result.readout_mismatch: .1e}"} if result.readout_mismatch else {}),
        "largest bond": f" {max(result.plain_bond_dimensions, default=1)}",
        "gates": f" {result.gate_count:,}, with {result.swap_count:,} swaps for routing",
        "symmetry": f" {result.symmetry.describe()}",
        "gates by blocks": f" {result.counts.block_gates:,}",
        "in single precision": f" {result.counts.single_precision_gates:,}",
        "warm gates": f" {result.counts.warm_gates:,}",
        "state digest": f" {result.state_digest}",
    }
    return [f"{name:<{NAME_WIDTH}} {text}" for name, text in totals.items()]


def _ladder(result: Result) -> tuple[list[str], list[str], list[str]]:
    rungs = result.ladder

    def row(name: str, cells: Sequence[object], style: str, last: str = "") -> str:
        return (f"{name:<{NAME_WIDTH}}" + "".join(f" {cell:>15{style}}" for cell in cells) + last).rstrip()

    head = row(
        "bond cap", [rung.settings.max_bond for rung in rungs], "", "  error bar" * bool(result.error_bars)
    )
    rows = [
        row(key, [rung.observables[key] for rung in rungs], ".10f", f"  {bar_text(result, key)}")
        for key in result.observables
    ]
    foot = [
        row("truncation error", [rung.truncation_error for rung in rungs], ".3e"),
        row("fidelity estimate", [rung.fidelity_estimate for rung in rungs], ".6g"),
        row("pessimistic fidelity", [format_fidelity(rung.log_fidelity_pessimistic) for rung in rungs], ""),
        row("largest bond", [max(rung.plain_bond_dimensions, default=1) for rung in rungs], ""),
        row("gates applied", [rung.gate_index for rung in rungs], ","),
    ]
    return [head], rows, [*foot, ladder_note(result)]


def ladder_note(result: Result) -> str:
    """What a ladder's error bars mean, or why it has none."""
    if result.ladder[-2].gate_index != result.gate_index:
        return "The two largest caps stopped at different gates, so their last values do not compare."
    if not result.error_bars:
        return "There are no error bars: they need two caps that were both started as rungs of a ladder."
    note = (
        "The bars are the largest cap's. Each is an estimate, meant to hold the exact value 95 times in 100."
    )
    return note + " They leave out the error that the start state had." * bool(result.origin.start_state)


def _extras(result: Result) -> list[list[str]]:
    def numbers(values: Sequence[float], style: str) -> str:
        return " ".join(format(value, style) for value in values)

    sections = [_correlations(result, key) for key in result.plain_correlations]
    sections += [
        [f"error bars of {key}", *(" ".join(f"{_short_bar(bar):>13}" for bar in row) for row in bars)]
        for key, bars in result.plain_correlation_error_bars.items()
    ]
    listed = {
        "entropy of each bond, in bits": [
            f"{at} {bits:.10f}" for at, bits in enumerate(result.plain_entropies)
        ],
        "Schmidt values": [
            f"{bond} {numbers(values, '.6e')}" for bond, values in result.plain_spectra.items()
        ],
        "amplitudes, qubit 0 first": [
            f"{bits} {complex(value):.10e}  log|a| = {value.log_magnitude}"
            for bits, value in result.plain_amplitudes.items()
        ],
        f"samples with seed {result.settings.request.seed}, qubit 0 first": _counts(
            Counter(result.plain_samples)
        ),
        "outcomes in the classical bits, bit 0 last as in Qiskit": _counts(Counter(result.outcomes)),
    }
    return sections + [[title, *lines] for title, lines in listed.items() if lines]


def _correlations(result: Result, key: str) -> list[str]:
    values, bars = result.plain_correlations[key].values, result.plain_correlation_error_bars.get(key, [])
    unsure = {(i, j) for i, row in enumerate(bars) for j, bar in enumerate(row) if bar is None}
    title = f"correlations {key}" + ", with ? after each value that has not converged" * bool(unsure)
    return [title] + [
        "".join(f"{value: .6f}{'?' if (i, j) in unsure else ' '}" for j, value in enumerate(row)).rstrip()
        for i, row in enumerate(values)
    ]


def _counts(counts: Counter[str]) -> list[str]:
    return [f"{bits}  {count:,}" for bits, count in counts.most_common()]


def _cut(lines: list[str], most: int | None) -> list[str]:
    if most is None or len(lines) <= most:
        return lines
    return [*lines[:most], f"... and {len(lines) - most:,} more"]
