"""The figures of expectation values. They show only values that were read, each under its own name."""

import math
from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure

from bondchain.mps.tensor import Array
from bondchain.report import drawing
from bondchain.report.drawing import COLOURS, INK, MOST_PANELS, Cells, Plate, labels, left_out, rows_of
from bondchain.report.families import choose_curves, group_observables
from bondchain.results.fields import Trust
from bondchain.results.moments import axis_of, moment_at, place_of
from bondchain.results.result import Result, Series
from bondchain.results.tables import first_layer_not_converged, rung_label

BANDS_CAPTIONS = {"bars": " Bands are the error bars.", "estimate": " Bands are the error estimates."}
MEANS_CAPTION = " Bands are the standard errors of means over shots."
MIXED_CAPTION = " Bands are the standard errors where values are means over shots, and else the error bars."
CROSSES_CAPTION = " Crosses on a faint line have not converged, and so have none."
HATCH_CAPTION = " Hatched values have not converged."
GAPS_CAPTION = " A grey strip stands for qubits that were not read, however many."


def series_by_cap(result: Result) -> dict[str, Series]:
    return {rung_label(rung): rung.series for rung in result.ladder or [result] if rung.series}


def series_for_a_map(result: Result) -> Series | None:
    return result.series if len(result.series or ()) >= drawing.MAP_FROM_ROWS else None


def when_read(result: Result) -> str:
    """When the result's last values were read, as the beginning of a sentence."""
    if result.state_digest and result.gate_index == result.gate_count:
        return "At the end"
    return f"After {result.gate_index:,} of {result.gate_count:,} gates"


def in_time(result: Result) -> Plate | None:
    if not (series := result.series):
        return None
    names, rest = choose_curves(result)
    figure = drawing.new_figure(3.4 * (panel_count := math.ceil(len(names) / len(COLOURS))))
    panels = figure.subplots(panel_count, squeeze=False).ravel()
    smaller_caps, errors = list(series_by_cap(result).values())[:-1], _errors_in_time(result, series, names)
    title, places = axis_of(series)
    for at, (name, label) in enumerate(zip(names, labels(names), strict=True)):
        axes, colour = panels[at // len(COLOURS)], COLOURS[at % len(COLOURS)]
        for smaller in smaller_caps:
            axes.plot(
                axis_of(smaller)[1], smaller.observables[name], "--", color=colour, alpha=0.45, linewidth=1
            )
        drawing.curve(axes, places, series.observables[name], errors[at], colour, label=label)
    for axes in panels:
        _shade_not_converged(drawing.label_axes(axes, title, "expectation value"), result, series)
        drawing.hide_rounding(axes)
        drawing.legend_above(axes)
    caption = "Read from snapshots while the run went on."
    caption += " Dashed lines are the smaller bond caps." if smaller_caps else ""
    has_bars = series.is_compared & np.isnan(_standard_errors_in_time(series, names))
    caption += caption_of_bands(bool(series.standard_errors), bool(has_bars.any()), errors, result.trust)
    if has_bars.any() and not all(series.is_compared):
        caption += " Stages with only one cap have no error bars."
    return Plate("series", "Observables in time", caption + left_out(figure, rest), figure)


def caption_of_bands(has_means: bool, has_bars: bool, errors: Array, trust: Trust = "bars") -> str:
    if not has_bars:
        return MEANS_CAPTION if has_means else ""
    crosses = CROSSES_CAPTION if np.isnan(errors).any() else ""
    return (MIXED_CAPTION if has_means else BANDS_CAPTIONS[trust]) + crosses


def _standard_errors_in_time(series: Series, names: Sequence[str]) -> Array:
    """[observable, point]. NaN where a value is no mean over shots."""
    missing = np.full((len(names), len(series)), np.nan)
    return rows_of(series.standard_errors, names) if series.standard_errors else missing


def _bars_in_time(result: Result, series: Series, names: Sequence[str]) -> Array:
    """[observable, point]. NaN where a value has not converged, and 0 where only one cap has read it."""
    if not series.error_bars:
        return np.zeros((len(names), len(series)))
    return np.where(series.is_compared, _trusted_errors(result, series, names), 0)


def _trusted_errors(result: Result, read: Result | Series, names: Sequence[str]) -> Array:
    """Where the estimates are trusted, a value has converged if its own is below the tolerance."""
    if result.trust == "bars":
        return rows_of(read.error_bars, names)
    estimates = rows_of(read.error_estimates, names)
    return np.where(estimates < (result.tolerance or np.inf), estimates, np.nan)


def _errors_in_time(result: Result, series: Series, names: Sequence[str]) -> Array:
    """As in `Series.errors`, a mean over shots has its standard error, and any other value its error bar."""
    of_means = _standard_errors_in_time(series, names)
    return np.where(np.isnan(of_means), _bars_in_time(result, series, names), of_means)


def final_errors(result: Result, names: Sequence[str]) -> Array:
    """The same for the last values."""
    if result.standard_errors:
        return rows_of(result.standard_errors, names)
    return _trusted_errors(result, result, names) if result.error_bars else np.zeros(len(names))


def _shade_not_converged(axes: Axes, result: Result, series: Series) -> None:
    """On a plot of the series, shade all from the layer that the result's warning names."""
    layer, until = first_layer_not_converged(result), result.tolerance_met_until
    if result.trust == "estimate":
        layer = next((each for each in series.plain_layers if until is None or each > until), None)
    if layer is not None:
        label = f"not converged from {moment_at(result, layer)}"
        span = place_of(series, layer), axis_of(series)[1][-1]
        axes.axvspan(*span, color=drawing.RULE, alpha=0.5, zorder=0, label=label)


def along_the_chain(result: Result) -> Plate | None:
    """A panel for each family: a map over the series, or else a curve of the last values."""
    if not (families := group_observables(result).families):
        return None
    series = series_for_a_map(result)
    figure = drawing.new_figure(len(families) * (2.8 if series else 2.3))
    panels = figure.subplots(len(families), squeeze=False).ravel()
    for axes, shape, family in zip(panels, labels(families), families.values(), strict=True):
        axes.set_title(f"⟨{shape}⟩")
        qubits, names = Cells.of_qubits("qubit i", list(family)), list(family.values())
        if series:
            values, bars = rows_of(series.observables, names).T, _bars_in_time(result, series, names).T
            drawing.value_map(axes, qubits, Cells.of_points(*axis_of(series)), values, np.isnan(bars))
        else:
            points = [list(family), rows_of(result.observables, names), final_errors(result, names)]
            across, values, errors = np.insert(np.array(points), qubits.gaps, np.nan, axis=1)
            drawing.curve(axes, across, values, errors, COLOURS[0], linewidth=1)
            drawing.hide_rounding(drawing.label_axes(axes, "qubit i", "expectation value"))
    names = [name for family in families.values() for name in family.values()]
    if series:
        caption = "Each row is one reading." + _caption_of_gaps(map(list, families.values()))
        caption += HATCH_CAPTION if np.isnan(_bars_in_time(result, series, names)).any() else ""
        caption += drawing.noise_of_means(_standard_errors_in_time(series, names))
    else:
        has_means = bool(result.standard_errors)
        has_bars = bool(result.error_bars) and not has_means
        bands = caption_of_bands(has_means, has_bars, final_errors(result, names), result.trust)
        caption = f"{when_read(result)}.{bands}"
    return Plate("observables", "Observables along the chain", caption, figure)


def _caption_of_gaps(sets_of_qubits: Iterable[Sequence[int]]) -> str:
    return GAPS_CAPTION if any(max(each) - min(each) >= len(each) for each in sets_of_qubits) else ""


def by_cap(result: Result) -> Plate | None:
    """Each final value against the cap, and against the discarded weight. A family shares a row of panels."""
    rungs = [rung for rung in result.ladder if rung.gate_index == result.gate_index and rung.observables]
    if len(rungs) < 2:
        return None
    families, others = group_observables(result)
    others, rest = others[: drawing.MOST_CURVES], others[drawing.MOST_CURVES :]
    per_row = 1 if len(others) <= MOST_PANELS else len(COLOURS)
    groups = [list(family.values()) for family in families.values()]
    groups += [others[first : first + per_row] for first in range(0, len(others), per_row)]
    label_of = dict(zip(result.observables, labels(result.observables), strict=True))
    shapes = labels(families)
    figure = drawing.new_figure(2.4 * len(groups))
    grid = figure.subplots(len(groups), 2, sharey="row", squeeze=False)
    caps, weights = [rung.max_bond for rung in rungs], [rung.truncation_error for rung in rungs]
    if not (are_caps := rung_label(result).startswith("cap")):
        caps = [int(max(rung.bond_dimensions, default=1)) for rung in rungs]
    for at, ((left, right), names) in enumerate(zip(grid, groups, strict=True)):
        for axes, across in (left, caps), (right, weights):
            _draw_rungs(axes, across, rungs, {name: label_of[name] for name in names})
        left.set_xscale("log", base=2)
        left.set_xticks(caps, map(str, caps))
        left.minorticks_off()
        left.set(
            xlabel="bond cap" if are_caps else "largest bond",
            ylabel="value" if len(names) == 1 else "less the last value",
        )
        left.set_title(f"⟨{shapes[at]}⟩" if at < len(shapes) else label_of[names[0]] * (len(names) == 1))
        right.set(xlabel="discarded weight")
        left.autoscale()
        right.autoscale()
        right.set_xlim(left=0)
        drawing.hide_rounding(left)
        if 1 < len(names) <= len(COLOURS):
            right.legend(loc="upper left", bbox_to_anchor=(1, 1))
    caption = "The exact values lie at a discarded weight of 0, but extending the lines often misleads."
    if result.error_estimates and any(len(names) == 1 for names in groups):
        caption += " Whiskers are the error estimates."
    caption += drawing.noise_of_means(list(rung.standard_errors.values()) for rung in rungs)
    rest = [rung_label(rung) for rung in result.ladder if not any(rung is each for each in rungs)] + rest
    title = "Final values by bond cap" if result.state_digest else "Last values by bond cap"
    return Plate("caps", title, caption + left_out(figure, rest), figure)


def _draw_rungs(axes: Axes, across: Sequence[float], rungs: list[Result], label_of: dict[str, str]) -> None:
    """One observable is drawn as it is. Several are each drawn less their value at the largest cap."""
    values = np.array([rows_of(rung.observables, label_of) for rung in rungs]).T
    changes = values - values[:, -1:]
    if len(label_of) == 1:
        estimates = [rung.error_estimates.get(name, np.nan) for rung in rungs for name in label_of]
        axes.errorbar(across, values[0], estimates, marker="o", linewidth=1, capsize=3)
    elif len(label_of) <= len(COLOURS):
        for change, label in zip(changes, label_of.values(), strict=True):
            axes.plot(across, change, marker="o", linewidth=1, label=label)
    else:
        curves = [np.column_stack([across, change]) for change in changes]
        axes.add_collection(LineCollection(curves, linewidths=0.7, alpha=0.5, rasterized=True))


def convergence(result: Result) -> Plate | None:
    if not (result.ladder and (series := result.series)):
        return None
    title, places = axis_of(series)
    figure, axes = drawing.one_panel(2.8, title, "largest change")
    for (low_cap, low), (high_cap, high) in pairwise(series_by_cap(result).items()):
        at_low, at_high = (dict(zip(each.plain_layers, each.values, strict=True)) for each in (low, high))
        layers = [layer for layer in at_low if layer in at_high]
        moved = [abs(at_low[layer] - at_high[layer]).max() for layer in layers]
        axes.plot(
            [place_of(high, layer) for layer in layers],
            moved,
            label=f"{low_cap} → {high_cap.partition(' ')[2]}",
        )
    caption = "The most that any observable moves when the bond cap is raised."
    if series.error_bars:
        widest = np.max(list(series.error_bars.values()), axis=0)
        axes.plot(places, widest, color=INK, linestyle=":", label="widest error bar")
        caption += " Trust the curves above while the dotted line stays below the accuracy that you need."
    if series.error_estimates:
        largest = np.max(list(series.error_estimates.values()), axis=0)
        axes.plot(places, largest, color=INK, linestyle="--", label="largest error estimate")
        caption += " The dashed line says how far off they probably are."
    if result.tolerance is not None:
        axes.axhline(result.tolerance, color=INK, linewidth=0.8, label=f"tolerance of {result.tolerance:g}")
    caption += drawing.noise_of_means(series.standard_errors.values())
    _shade_not_converged(axes, result, series)
    drawing.make_logarithmic(axes)
    axes.legend()
    return Plate("convergence", "Convergence", caption, figure)


def correlations(result: Result) -> Plate | None:
    if not (keys := list(result.correlations)[: MOST_PANELS**2]):
        return None
    rows, columns = math.ceil(len(keys) / MOST_PANELS), min(len(keys), MOST_PANELS)
    height = rows * min(4.2, drawing.WIDTH / columns - 0.2)
    figure, has_withheld = Figure(figsize=(drawing.WIDTH, height), layout="compressed"), False
    tables = [result.plain_correlations[key] for key in keys]
    for at, (key, title, table) in enumerate(zip(keys, labels(keys), tables, strict=True)):
        axes = figure.add_subplot(rows, columns, at + 1, title=title, box_aspect=1)
        ascending = np.ix_(np.argsort(table.qubits), np.argsort(table.column_qubits))
        values = result.correlations[key]
        is_withheld = np.isnan(result.correlation_error_bars.get(key, np.zeros_like(values)))
        across = Cells.of_qubits("qubit j", sorted(table.column_qubits))
        up = Cells.of_qubits("qubit i", sorted(table.qubits))
        drawing.value_map(axes, across, up, values[ascending], is_withheld[ascending])
        has_withheld |= bool(is_withheld.any())
    caption = f"{when_read(result)}, with no means taken away." + (HATCH_CAPTION if has_withheld else "")
    caption += _caption_of_gaps(qubits for table in tables for qubits in (table.qubits, table.column_qubits))
    caption += drawing.noise_of_means(result.correlation_standard_errors.values())
    caption += left_out(figure, list(result.correlations)[len(keys) :])
    return Plate("correlations", "Correlations", caption, figure)
