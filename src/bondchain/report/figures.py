"""The figures of a run. Each is drawn only if the run has something to show in it."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import IO, Any, NamedTuple

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection, PolyCollection
from matplotlib.colors import CenteredNorm, LinearSegmentedColormap, LogNorm
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, MaxNLocator
from numpy.typing import ArrayLike

from bondchain.mps.tensor import Array
from bondchain.readout.request import parse_operators
from bondchain.results.result import Frame, Result, Series
from bondchain.results.tables import first_layer_not_converged

INK, MUTED, RULE = "#1c2430", "#667085", "#d9dde4"
COLOURS = [f"C{number}" for number in range(8)]  # Those of the style sheet.
BOND_COLOURS = LinearSegmentedColormap.from_list("bonds", ["#14213d", "#2b4c8c", "#93386f", "#ec5f24"])
WIDTH = 9.0  # Inches.
FAMILY_SIZE = 4  # So many observables of one shape are drawn along the chain, rather than one by one.
MOST_PANELS = 4
MOST_NAMED = 4  # Of what a figure leaves out.
ROUNDING = 1e-10  # Values that differ by less are drawn as equal.
MAP_FROM_ROWS = 3  # With fewer points in time, a heat map says no more than a curve does.
MOST_MARKED_POINTS, MOST_MARKED_QUBITS = 40, 80  # A longer curve gets no dots.
BANDS_CAPTION = " Bands are the error bars. Crosses on a faint line have not converged, and so have none."
MEANS_CAPTION = " Bands are the standard errors of means over shots."
HATCH_CAPTION = " Hatched values have not converged."
STYLE = Path(__file__).with_suffix(".mplstyle")


@dataclass(frozen=True)
class Plate:
    """A figure with its words."""

    name: str  # Of its file.
    title: str
    caption: str
    figure: Figure

    def save(self, target: Path | IO[bytes], format: str) -> None:
        with matplotlib.rc_context(fname=STYLE):
            self.figure.savefig(target, format=format, dpi=160, metadata={"Date": None})


def plates(result: Result) -> list[Plate]:
    of_values = _in_time, _along_the_chain, _by_cap, _convergence, _correlations
    of_entanglement = _entropies, _spectra, _bonds, _truncation_error
    with matplotlib.rc_context(fname=STYLE):
        return [plate for draw in (*of_values, *of_entanglement) if (plate := draw(result))]


class Grouped(NamedTuple):
    """The names of a result's observables. Those of a *family* differ only by a shift along the chain."""

    families: dict[str, dict[int, str]]  # By their shape, such as "Z(i) Z(i+1)", and then by first qubit.
    others: list[str]


def group_observables(result: Result) -> Grouped:
    by_shape: dict[str, dict[int, str]] = defaultdict(dict)
    # All together, as the run did. One by one, long products would each be written out as Pauli strings.
    texts = result.settings.request.observables or tuple(result.observables)
    for name, ((weight, string), *other_terms) in parse_operators(texts, result.qubit_count).items():
        is_one_pauli_string = string and weight == 1 and not other_terms
        if is_one_pauli_string and name in result.observables:
            first = string[0][0]
            shape = [f"{letter}(i+{at - first})" if at > first else f"{letter}(i)" for at, letter in string]
            by_shape[" ".join(shape)][first] = name
    large = [shape for shape, family in by_shape.items() if len(family) >= FAMILY_SIZE]
    families = {shape: dict(sorted(by_shape[shape].items())) for shape in large[:MOST_PANELS]}
    in_a_family = {name for family in families.values() for name in family.values()}
    return Grouped(families, [name for name in result.observables if name not in in_a_family])


def _in_time(result: Result) -> Plate | None:
    """A family is drawn as its mean."""
    if not (series := result.series):
        return None
    families, others = group_observables(result)
    curves = [(f"mean of {shape}", list(family.values())) for shape, family in families.items()]
    titles, groups = zip(*curves, *((name, [name]) for name in others), strict=True)
    drawn = list(zip(_labels(titles), groups, strict=True))[: MOST_PANELS * len(COLOURS)]
    marker, firsts = "o" if len(series) <= MOST_MARKED_POINTS else "", range(0, len(drawn), len(COLOURS))
    figure = Figure(figsize=(WIDTH, 3.4 * len(firsts)), layout="constrained")
    for at, first in enumerate(firsts):
        axes = _label(figure.add_subplot(len(firsts), 1, at + 1), "layer", "expectation value")
        for (label, names), colour in zip(drawn[first:], COLOURS, strict=False):
            for smaller in list(_series_by_cap(result).values())[:-1]:
                values = _rows(smaller.observables, names).mean(axis=0)
                axes.plot(smaller.layers, values, color=colour, alpha=0.45, linewidth=1, linestyle="--")
            values, errors = _rows(series.observables, names).mean(axis=0), _errors_in_time(series, names)
            _curve(axes, series.layers, values, errors, colour, label=label, marker=marker)
        _shade_not_converged(axes, result, series)
        _hide_rounding(axes)
        axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=3)
    caption = "Read from snapshots while the run went on."
    if result.ladder:
        caption += " Dashed lines are the smaller bond caps."
    if series.standard_errors:
        caption += MEANS_CAPTION
    elif series.error_bars:
        caption += BANDS_CAPTION + ("" if all(series.is_compared) else " Nor have stages with only one cap.")
    return Plate("series", "Observables in time", caption + _left_out(figure, titles[len(drawn) :]), figure)


def _errors_in_time(series: Series, names: Sequence[str]) -> Array | None:
    """The mean of their `Series.errors`. It is NaN only where some value has not converged."""
    if not (series.error_bars or series.standard_errors):
        return None
    bars = np.where(series.is_compared, _rows(series.error_bars, names), 0) if series.error_bars else 0
    of_means = _rows(series.standard_errors, names) if series.standard_errors else np.nan
    return np.asarray(np.where(np.isnan(of_means), bars, of_means).mean(axis=0))


def _along_the_chain(result: Result) -> Plate | None:
    """A panel for each family."""
    if not (families := group_observables(result).families):
        return None
    series, has_bars = _series_for_a_map(result), bool(result.error_bars)
    figure = Figure(figsize=(WIDTH, len(families) * (2.8 if result.series else 2.3)), layout="constrained")
    for at, (shape, family) in enumerate(zip(_labels(families), families.values(), strict=True)):
        qubits, names = list(family), list(family.values())
        axes = figure.add_subplot(len(families), 1, at + 1, title=f"⟨{shape}⟩")
        if series:
            bars = np.where(series.is_compared, _rows(series.error_bars, names), 0).T if has_bars else None
            _value_map(axes, qubits, series.layers, _rows(series.observables, names).T, bars)
        else:
            errors = result.standard_errors or result.error_bars
            bars = _rows(errors, names) if errors else None
            style = {"marker": "o" if len(qubits) <= MOST_MARKED_QUBITS else "", "linewidth": 1}
            _curve(axes, qubits, _rows(result.observables, names), bars, COLOURS[0], **style)
            _hide_rounding(axes)
        _label(axes, "qubit i", "layer" if series else "")
    caption = (HATCH_CAPTION if series else BANDS_CAPTION) if has_bars else ""
    if series:
        caption += _noise_of_means(series.standard_errors.values())
    elif result.standard_errors:
        caption = MEANS_CAPTION
    return Plate("observables", "Observables along the chain", caption.strip(), figure)


def _rows(by_name: Mapping[str, object], names: Iterable[str]) -> Array:
    """None becomes NaN."""
    return np.array([by_name[name] for name in names], float)


def _series_by_cap(result: Result) -> dict[int, Series]:
    return {rung.max_bond: rung.series for rung in result.ladder or [result] if rung.series}


def _series_for_a_map(result: Result) -> Series | None:
    return result.series if len(result.series or ()) >= MAP_FROM_ROWS else None


def _curve(
    axes: Axes, across: ArrayLike, values: Array, bars: Array | None, colour: str, **style: Any
) -> None:
    """Only values that have converged get the full line."""
    if bars is None:
        axes.plot(across, values, color=colour, **style)
        return
    withheld = np.isnan(bars)
    axes.plot(across, np.where(withheld, np.nan, values), color=colour, **style)
    axes.fill_between(across, values - bars, values + bars, color=colour, alpha=0.2, linewidth=0)
    if withheld.any():
        axes.plot(across, values, color=colour, alpha=0.3, linewidth=0.8)
        axes.plot(np.array(across)[withheld], values[withheld], "x", color=colour, alpha=0.7, markersize=5)


def _shade_not_converged(axes: Axes, result: Result, series: Series) -> None:
    """On a plot against layers, shade all from the layer that the result's warning names."""
    if (layer := first_layer_not_converged(result)) is not None:
        label = f"not converged from layer {layer:,}"
        axes.axvspan(layer, series.layers[-1], color=RULE, alpha=0.5, zorder=0, label=label)


def _value_map(axes: Axes, across: ArrayLike, up: ArrayLike, values: Array, bars: Array | None) -> None:
    """A heat map of expectation values. Cells whose bars are NaN are veiled, a run of them at a time."""
    _heat(axes, across, up, values, cmap="RdBu_r", norm=CenteredNorm())
    if bars is None:
        return
    x, y = _cell_edges(across), _cell_edges(up)
    rectangles = []
    for row, withheld in enumerate(np.isnan(bars)):
        # The columns at which a run of withheld cells begins or ends.
        ends = np.flatnonzero(np.diff(withheld, prepend=False, append=False))
        for left, right in x[ends].reshape(-1, 2):
            rectangles.append([(left, y[row]), (right, y[row]), (right, y[row + 1]), (left, y[row + 1])])
    veil = PolyCollection(rectangles, facecolor=(1, 1, 1, 0.55), edgecolor=MUTED, linewidth=0, hatch="////")
    axes.add_collection(veil, autolim=False)


def _cell_edges(centres: ArrayLike) -> Array:
    """Halfway between neighbours, as a heat map draws them."""
    if np.size(centres) == 1:
        return np.add(centres, [-0.5, 0.5])
    padded = np.pad(np.array(centres, float), 1, "reflect", reflect_type="odd")
    return np.asarray((padded[1:] + padded[:-1]) / 2)


def _by_cap(result: Result) -> Plate | None:
    """Each final value against the cap, and against the discarded weight. A family shares a row of panels."""
    rungs = [rung for rung in result.ladder if rung.gate_index == result.gate_index and rung.observables]
    if len(rungs) < 2:
        return None
    families, others = group_observables(result)
    rows = [(f"⟨{shape}⟩", list(family.values())) for shape, family in families.items()]
    rows += (
        [(name, [name]) for name in others] if len(others) <= MOST_PANELS else [("other observables", others)]
    )
    titles, groups = zip(*rows, strict=True)
    caps, weights = [rung.max_bond for rung in rungs], [rung.truncation_error for rung in rungs]
    figure = Figure(figsize=(WIDTH, 2.4 * len(rows)), layout="constrained")
    grid = figure.subplots(len(rows), 2, sharey="row", squeeze=False)
    for (by_cap, by_weight), title, names in zip(grid, _labels(titles), groups, strict=True):
        values = np.array([_rows(rung.observables, names) for rung in rungs])
        for axes, across in (by_cap, caps), (by_weight, weights):
            if len(names) == 1:
                estimates = [rung.error_estimates.get(names[0], np.nan) for rung in rungs]
                axes.errorbar(across, values[:, 0], estimates, marker="o", linewidth=1, capsize=3)
            else:
                curves = [np.column_stack([across, own - own[-1]]) for own in values.T]
                axes.add_collection(LineCollection(curves, linewidths=0.7, alpha=0.5, rasterized=True))
        by_cap.set_xscale("log", base=2)
        by_cap.xaxis.set_major_formatter("{x:g}")
        by_cap.set(
            xlabel="bond cap", title=title, ylabel="value" if len(names) == 1 else "less the last value"
        )
        by_weight.set(xlabel="discarded weight")
        by_cap.autoscale()
        by_weight.autoscale()
        by_weight.set_xlim(left=0)
        _hide_rounding(by_cap)
    caption = "The exact values lie at a discarded weight of 0, but extending the lines often misleads."
    if result.error_estimates and any(len(names) == 1 for names in groups):
        caption += " Whiskers are the error estimates."
    return Plate("caps", "Final values by bond cap", caption, figure)


def _convergence(result: Result) -> Plate | None:
    if not (result.ladder and result.series):
        return None
    figure, axes = _panel(2.8, "layer", "largest change")
    for (low_cap, low), (high_cap, high) in pairwise(_series_by_cap(result).items()):
        layers, in_low, in_high = np.intersect1d(low.layers, high.layers, return_indices=True)
        moved = abs(low.values[in_low] - high.values[in_high]).max(axis=1)
        axes.plot(layers, moved, label=f"{low_cap} → {high_cap}")
    caption = "The most that any observable moves when the bond cap is raised."
    if result.series.error_bars:
        widest = result.series.errors.max(axis=1)
        axes.plot(result.series.layers, widest, color=INK, linestyle=":", label="widest error bar")
        caption += " Trust the curves above while the dotted line stays below the accuracy that you need."
    if result.series.error_estimates:
        largest = result.series.estimated_errors.max(axis=1)
        axes.plot(result.series.layers, largest, color=INK, linestyle="--", label="largest error estimate")
        caption += " The dashed line says how far off they probably are."
    if result.tolerance is not None:
        axes.axhline(result.tolerance, color=INK, linewidth=0.8, label=f"tolerance of {result.tolerance:g}")
    _shade_not_converged(axes, result, result.series)
    _logarithmic(axes)
    axes.legend(title="bond cap")
    return Plate("convergence", "Convergence", caption, figure)


def _correlations(result: Result) -> Plate | None:
    if not (keys := list(result.correlations)[: MOST_PANELS**2]):
        return None
    rows, columns = math.ceil(len(keys) / MOST_PANELS), min(len(keys), MOST_PANELS)
    figure = Figure(figsize=(WIDTH, rows * min(4.2, WIDTH / columns - 0.2)), layout="compressed")
    for at, (key, title) in enumerate(zip(keys, _labels(keys), strict=True)):
        axes = figure.add_subplot(rows, columns, at + 1, title=title, box_aspect=1)
        table, bars = result.plain_correlations[key], result.correlation_error_bars.get(key)
        ascending = np.ix_(np.argsort(table.qubits), np.argsort(table.column_qubits))
        values, bars = result.correlations[key][ascending], None if bars is None else bars[ascending]
        _value_map(axes, sorted(table.column_qubits), sorted(table.qubits), values, bars)
        _label(axes, "qubit j", "qubit i")
    caption = "At the end, with no means taken away." + (HATCH_CAPTION if result.error_bars else "")
    caption += _noise_of_means(result.correlation_standard_errors.values())
    caption += _left_out(figure, list(result.correlations)[len(keys) :])
    return Plate("correlations", "Correlations", caption, figure)


def _entropies(result: Result) -> Plate | None:
    if not (bonds := range(len(result.entropies))):
        return None
    series = _series_for_a_map(result)
    figure, axes = _panel(2.8, "bond", "layer" if series else "bits")
    if series:
        _heat(axes, bonds, series.layers, series.entropies, cmap="PuBu", vmin=0)
    else:
        axes.plot(bonds, result.entropies)
    most = np.log2(result.max_bond)
    caption = f"In bits. The bond cap allows {most:.3g} at most; an entropy near that has been cut off."
    caption += _noise_of_means([(series or result).entropy_standard_errors])
    return Plate("entropies", "Entanglement entropy", caption, figure)


def _spectra(result: Result) -> Plate | None:
    if not result.spectra:
        return None
    figure, axes = _panel(2.8, "rank", "Schmidt value")
    for bond, values in list(result.spectra.items())[: len(COLOURS)]:
        axes.plot(range(1, len(values) + 1), values, marker="o", linewidth=0.8, label=f"bond {bond}")
    _logarithmic(axes)
    axes.legend()
    others = [f"bond {bond}" for bond in result.spectra][len(COLOURS) :]
    return Plate("spectra", "Schmidt spectra", "Of the final state." + _left_out(figure, others), figure)


def _bonds(result: Result) -> Plate | None:
    """Over wall time if a cluster has kept a timeline, or else over the series, or else at the end."""
    frames, series = result.timeline, result.series
    has_timeline = len(frames) >= MAP_FROM_ROWS
    if not (result.plain_bond_dimensions or has_timeline) or result.held_count < 2:
        return None
    if has_timeline:
        figure, axes = _panel(4.0, "site", "seconds")
        times = _running_times(frames)
        edges = np.concatenate([[0], (times[1:] + times[:-1]) / 2, times[-1:]])
        _paint_bonds(axes, result.held_count, edges, np.array([frame.bonds for frame in frames]))
        _draw_cuts(axes, frames, edges)
        caption = (
            "Colour is the bond dimension. White lines are the cuts between nodes, which crowd around "
            "wherever gates cost most. Long breaks in the run are shortened."
        )
    elif series:
        figure, axes = _panel(4.0, "site", "layer")
        edges = np.append(series.layers[0] - 0.5, series.layers + 0.5)
        _paint_bonds(axes, result.held_count, edges, series.bond_dimensions)
        caption = "The bond dimension at each point of the series."
    else:
        figure, axes = _panel(2.3, "site", "bond dimension")
        axes.stairs(result.bond_dimensions, fill=True)
        caption = "The bond dimension at the end."
    return Plate("bonds", "Bonds and cuts" if has_timeline else "Bonds", caption, figure)


def _paint_bonds(axes: Axes, qubit_count: int, edges: Array, bonds: Array) -> None:
    """`bonds` has a row for each time, which is drawn between two of the `edges`."""
    high = max(2, int(bonds.max()))
    low = max(1, min(high // 4, int(np.percentile(bonds, 10))))  # The chain's ends would waste colours.
    qubits = np.linspace(0, qubit_count - 1, bonds.shape[1] + 1)
    mesh = axes.pcolormesh(qubits, edges, bonds, cmap=BOND_COLOURS, norm=LogNorm(low, high), rasterized=True)
    _colour_bar(axes, mesh, label="bond dimension", ticks=LogLocator(base=2), format="%d").minorticks_off()


def _running_times(frames: Sequence[Frame]) -> Array:
    """A run that was resumed a day later should not be a picture of that day."""
    gaps = np.diff([frame.time for frame in frames])
    return np.concatenate([[0], np.cumsum(gaps.clip(0, max(2.0, 10 * float(np.median(gaps)))))])


def _draw_cuts(axes: Axes, frames: Sequence[Frame], edges: Array) -> None:
    """Upright while a cut stays, and faint along its way to the next place."""
    stays, moves = [], []
    for frame, after, (begin, end) in zip(frames, [*frames[1:], frames[-1]], pairwise(edges), strict=True):
        stays += [[(cut - 0.5, begin), (cut - 0.5, end)] for cut in frame.cuts]
        if len(after.cuts) == len(frame.cuts):
            moves += [[(a - 0.5, end), (b - 0.5, end)] for a, b in zip(frame.cuts, after.cuts, strict=True)]
    axes.add_collection(LineCollection(moves, colors="#8fa3c7", linewidths=0.4, alpha=0.45))
    axes.add_collection(LineCollection(stays, colors="white", linewidths=0.9))


def _truncation_error(result: Result) -> Plate | None:
    moments: list[Result | Frame] = [result, *result.ladder, *result.timeline]
    has_truncated = any(each.truncation_error for each in moments)
    if not (has_truncated and (result.series or len(result.timeline) >= MAP_FROM_ROWS)):
        return None
    figure, axes = _panel(2.6, "layer" if result.series else "gates applied", "truncation error")
    if result.series:
        for cap, series in _series_by_cap(result).items():
            axes.plot(series.layers, series.truncation_error, label=str(cap))
        axes.legend(title="bond cap")
    else:
        axes.plot(*np.array([(frame.gates_done, frame.truncation_error) for frame in result.timeline]).T)
    _logarithmic(axes)
    caption = (
        "The discarded weight, summed over all gates so far. It says when truncation set in. It is not a "
        "bound on the error of any observable."
    )
    return Plate("error", "Truncation error", caption, figure)


def _panel(height: float, across: str, up: str) -> tuple[Figure, Axes]:
    """A figure of one panel, with its axes labelled."""
    figure = Figure(figsize=(WIDTH, height), layout="constrained")
    return figure, _label(figure.add_subplot(), across, up)


def _heat(axes: Axes, across: ArrayLike, up: ArrayLike, values: Any, **colours: Any) -> None:
    mesh = axes.pcolormesh(_cell_edges(across), _cell_edges(up), values, rasterized=True, **colours)
    _colour_bar(axes, mesh)
    axes.yaxis.set_major_locator(MaxNLocator("auto", integer=True, min_n_ticks=1))


def _colour_bar(axes: Axes, mesh: Any, **style: Any) -> Any:
    bar = axes.figure.colorbar(mesh, ax=axes, pad=0.015, **style)
    bar.outline.set_visible(False)
    return bar


def _label(axes: Axes, across: str, up: str) -> Axes:
    axes.set(xlabel=across, ylabel=up)
    axes.xaxis.set_major_locator(MaxNLocator("auto", integer=True, steps=[1, 2, 5, 10]))
    return axes


def _hide_rounding(axes: Axes) -> None:
    """A conserved quantity should be a flat line, and not its rounding noise at full scale."""
    low, high = axes.get_ylim()
    if high - low < ROUNDING:
        axes.set_ylim(low - 0.05, high + 0.05)


def _logarithmic(axes: Axes) -> None:
    """Unless there is nothing above 0 to show."""
    if any(np.any(np.greater(line.get_ydata(), 0)) for line in axes.lines):
        axes.set_yscale("log", nonpositive="mask")
        axes.yaxis.set_major_formatter("{x:.0e}")
        axes.yaxis.set_minor_formatter("")
    axes.grid(axis="y", color=RULE, linewidth=0.5)


def _labels(names: Iterable[str]) -> list[str]:
    """Short, but no two alike. Matplotlib leaves one that begins with `_` out of a legend."""
    short = [name if len(name) <= 32 else f"{name[:18]}…{name[-13:]}" for name in names]
    counts = Counter(short)
    distinct = (each if counts[each] == 1 else f"{each} ({at})" for at, each in enumerate(short, 1))
    return [f" {each}" if each.startswith("_") else each for each in distinct]


def _left_out(figure: Figure, names: Sequence[str]) -> str:
    """A sentence for the caption. It is written under the figure too, as that may be used alone."""
    if not names:
        return ""
    more = f" and {len(names) - MOST_NAMED:,} more" if len(names) > MOST_NAMED else ""
    text = f" Not drawn: {', '.join(_labels(names[:MOST_NAMED]))}{more}."
    figure.supxlabel(text, fontsize="small", color=MUTED, wrap=True)
    return text


def _noise_of_means(standard_errors: Iterable[Array]) -> str:
    """For the caption of a figure that has no room for bands."""
    largest = max((np.nanmax(each, initial=0) for each in standard_errors), default=0)
    return f" These are means over shots, with standard errors of up to {largest:.2g}." if largest else ""
