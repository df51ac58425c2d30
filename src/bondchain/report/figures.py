"""The figures of a run. Each is drawn only if the run has something to show in it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from textwrap import shorten
from typing import IO, Any

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection, PolyCollection
from matplotlib.colors import CenteredNorm, LinearSegmentedColormap, LogNorm
from matplotlib.figure import Figure
from matplotlib.rcsetup import cycler
from matplotlib.ticker import MaxNLocator, NullLocator

from bondchain.mps.request import observable_name, parse_observable
from bondchain.mps.result import Frame, Result
from bondchain.mps.site import Array
from bondchain.mps.tables import first_layer_not_converged

INK, MUTED, RULE = "#1c2430", "#667085", "#d9dde4"
COLOURS = ["#2456a6", "#d9622b", "#1f8a70", "#9b3d8f", "#b8920f", "#3aa0c9", "#c23b4e", "#667085"]
BOND_COLOURS = LinearSegmentedColormap.from_list("bonds", ["#14213d", "#2b4c8c", "#93386f", "#ec5f24"])
WIDTH = 9.0  # Inches.
FAMILY_SIZE = 4  # So many observables of one shape are drawn along the chain, rather than one by one.
MOST_PANELS = 4
BANDS_CAPTION = " Bands are the error bars. Crosses on a faint line have not converged, and so have none."
HATCH_CAPTION = " Hatched values have not converged."
STYLE: Any = {
    "font.size": 9.5,
    "text.color": INK,
    "text.parse_math": False,  # Names are the user's.
    "axes.edgecolor": RULE,
    "axes.labelcolor": MUTED,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.titlelocation": "left",
    "axes.titlesize": 10.5,
    "axes.prop_cycle": cycler(color=COLOURS),
    "xtick.color": MUTED,
    "ytick.color": MUTED,
    "legend.frameon": False,
    "lines.linewidth": 1.6,
    "lines.markersize": 3.5,
    "hatch.linewidth": 0.5,
    "svg.hashsalt": "bondchain",
}


@dataclass(frozen=True)
class Plate:
    name: str  # Of its file.
    title: str
    caption: str
    figure: Figure

    def save(self, target: Path | IO[bytes], format: str) -> None:
        with matplotlib.rc_context(STYLE):
            self.figure.savefig(target, format=format, dpi=160, metadata={"Date": None})


def plates(result: Result) -> list[Plate]:
    drawers = _observables, _convergence, _correlations, _entanglement, _bond_map, _error
    with matplotlib.rc_context(STYLE):
        return [plate for draw in drawers for plate in draw(result)]


def families(result: Result) -> tuple[dict[str, dict[int, str]], list[str]]:
    """Observables that differ only by a shift along the chain, by shape and first qubit; and the others."""
    shapes: dict[str, dict[int, str]] = defaultdict(dict)
    for text in result.settings.request.observables or result.observables:
        (weight, string), *more = parse_observable(text.rpartition("=")[2], result.qubit_count)
        if string and weight == 1 and not more and observable_name(text) in result.observables:
            first = string[0][0]
            shape = " ".join(f"{letter}(i{f'+{at - first}' * (at > first)})" for at, letter in string)
            shapes[shape][first] = observable_name(text)
    large = [(shape, members) for shape, members in shapes.items() if len(members) >= FAMILY_SIZE]
    kept = {shape: dict(sorted(members.items())) for shape, members in large[:MOST_PANELS]}
    taken = {key for members in kept.values() for key in members.values()}
    return kept, [key for key in result.observables if key not in taken]


def _observables(result: Result) -> Iterator[Plate]:
    shapes, others = families(result)
    if result.series:
        figure, (axes,) = _panels(1)
        for (name, keys), colour in zip(_curves(shapes, others).items(), COLOURS, strict=False):
            for rung in result.ladder[:-1]:
                axes.plot(*_mean_curve(rung, keys), color=colour, alpha=0.45, linewidth=1, linestyle="--")
            layers, values = _mean_curve(result, keys)
            bars = _bars_of(result.series.error_bars, keys)
            widths = None if bars is None else bars.mean(axis=0)
            _curve(axes, layers, values, widths, colour, label=name, marker="o" if len(layers) <= 40 else "")
        _shade_not_converged(axes, result)
        _label(axes, "layer", "expectation value")
        figure.legend(loc="outside upper left", ncols=4)
        caption = "Read from snapshots while the run went on."
        caption += " Dashed lines are the smaller bond caps." * bool(result.ladder)
        caption += BANDS_CAPTION * bool(result.series.error_bars)
        yield Plate("series", "Observables in time", caption, figure)

    if shapes:
        caption = ""
        figure, panels = _panels(len(shapes), 2.8 if result.series else 2.3)
        for axes, (shape, members) in zip(panels, shapes.items(), strict=True):
            axes.set_title(f"⟨{_short(shape)}⟩")
            if result.series and len(result.series.plain_layers) > 2:
                rows = np.array([result.series.observables[key] for key in members.values()]).T
                _heat(
                    axes, list(members), result.series.plain_layers, rows, cmap="RdBu_r", norm=CenteredNorm()
                )
                if (bars := _bars_of(result.series.error_bars, members.values())) is not None:
                    _hatch_not_converged(axes, list(members), result.series.plain_layers, bars.T)
                    caption = HATCH_CAPTION
                _label(axes, "qubit i", "layer")
            else:
                values = np.array([result.observables[key] for key in members.values()])
                bars, marker = _bars_of(result.error_bars, members.values()), "o" * (len(values) <= 80)
                _curve(axes, list(members), values, bars, COLOURS[0], marker=marker, linewidth=1)
                caption = BANDS_CAPTION * bool(result.error_bars)
                _label(axes, "qubit i", "")
        yield Plate("observables", "Observables along the chain", caption.strip(), figure)


def _bars_of(bars: Mapping[str, object], keys: Iterable[str]) -> Array | None:
    """NaN where a value has not converged. None if the run has no error bars."""
    return np.array([bars[key] for key in keys], float) if bars else None


def _curve(
    axes: Axes, across: Sequence[int], values: Array, bars: Array | None, colour: str, **style: Any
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


def _shade_not_converged(axes: Axes, result: Result) -> None:
    """On a plot against layers, shade all from the layer that the result's warning names."""
    assert result.series
    if (layer := first_layer_not_converged(result)) is not None:
        label = f"not converged from layer {layer:,}"
        axes.axvspan(layer, result.series.plain_layers[-1], color=RULE, alpha=0.5, zorder=0, label=label)


def _hatch_not_converged(axes: Axes, across: Sequence[int], up: Sequence[int], bars: Array) -> None:
    """Veil the cells of a heat map whose bars are NaN. Neighbours in a row are veiled as one rectangle."""
    x, y = _cell_edges(across), _cell_edges(up)
    rectangles = []
    for row, withheld in enumerate(np.isnan(bars)):
        ends = np.flatnonzero(np.diff(withheld, prepend=False, append=False))
        for left, right in x[ends].reshape(-1, 2):
            rectangles.append([(left, y[row]), (right, y[row]), (right, y[row + 1]), (left, y[row + 1])])
    veil = PolyCollection(rectangles, facecolor=(1, 1, 1, 0.55), edgecolor=MUTED, linewidth=0, hatch="////")
    axes.add_collection(veil, autolim=False)


def _cell_edges(centres: Sequence[int]) -> Array:
    """Halfway between neighbours, as a heat map draws them."""
    padded = np.pad(np.array(centres, float), 1, "reflect", reflect_type="odd")
    return np.asarray((padded[1:] + padded[:-1]) / 2)


def _curves(shapes: dict[str, dict[int, str]], others: list[str]) -> dict[str, list[str]]:
    means = {f"mean of {_short(shape)}": list(members.values()) for shape, members in shapes.items()}
    return means | {_short(key): [key] for key in others}


def _mean_curve(result: Result, keys: list[str]) -> tuple[list[int], Array]:
    assert result.series
    return result.series.plain_layers, np.mean([result.series.observables[key] for key in keys], axis=0)


def _convergence(result: Result) -> Iterator[Plate]:
    if not (result.ladder and result.series):
        return
    figure, (axes,) = _panels(1, 2.8)
    for below, above in pairwise(result.ladder):
        assert below.series and above.series
        layers, *columns = np.intersect1d(
            below.series.plain_layers, above.series.plain_layers, return_indices=True
        )
        lower, upper = (np.array(list(each.observables.values())) for each in (below.series, above.series))
        moved = abs(lower[:, columns[0]] - upper[:, columns[1]]).max(axis=0)
        axes.plot(layers, moved, label=f"{below.settings.max_bond} → {above.settings.max_bond}")
    caption = "The most that any observable moves when the bond cap is raised."
    if bars := result.series.error_bars:
        widest = np.array(list(bars.values()), float).max(axis=0)
        axes.plot(result.series.plain_layers, widest, color=INK, linestyle=":", label="widest error bar")
        caption += (
            " Trust the curves above for as long as the dotted line stays below the accuracy that you need."
        )
    if result.tolerance is not None:
        axes.axhline(result.tolerance, color=INK, linewidth=0.8, label=f"tolerance of {result.tolerance:g}")
    _shade_not_converged(axes, result)
    _label(axes, "layer", "largest change")
    _logarithmic(axes)
    axes.legend(title="bond cap")
    yield Plate("convergence", "Convergence", caption, figure)


def _correlations(result: Result) -> Iterator[Plate]:
    if tables := list(result.plain_correlations.items())[:MOST_PANELS]:
        figure = Figure(figsize=(WIDTH, min(4.2, WIDTH / len(tables) - 0.6)), layout="compressed")
        for at, (key, table) in enumerate(tables):
            axes = figure.add_subplot(1, len(tables), at + 1, title=_short(key), box_aspect=1)
            _heat(axes, table.qubits, table.qubits, table.values, cmap="RdBu_r", norm=CenteredNorm())
            if bars := result.plain_correlation_error_bars.get(key):
                _hatch_not_converged(axes, table.qubits, table.qubits, np.array(bars, float))
            _label(axes, "qubit j", "qubit i")
        caption = "At the end, with no means taken away."
        caption += HATCH_CAPTION * bool(result.plain_correlation_error_bars)
        yield Plate("correlations", "Correlations", caption, figure)


def _entanglement(result: Result) -> Iterator[Plate]:
    if result.plain_entropies:
        figure, (axes,) = _panels(1, 2.8)
        bonds = range(len(result.plain_entropies))
        if result.series and len(result.series.plain_layers) > 2:
            _heat(axes, bonds, result.series.plain_layers, result.series.entropies, cmap="PuBu", vmin=0)
            _label(axes, "bond", "layer")
        else:
            axes.plot(bonds, result.plain_entropies)
            _label(axes, "bond", "bits")
        most = np.log2(result.settings.max_bond)
        caption = f"In bits. The bond cap allows {most:.3g} at most; an entropy near that has been cut off."
        yield Plate("entropies", "Entanglement entropy", caption, figure)
    if result.spectra:
        figure, (axes,) = _panels(1, 2.8)
        for bond, values in list(result.spectra.items())[: len(COLOURS)]:
            axes.plot(range(1, len(values) + 1), values, marker="o", linewidth=0.8, label=f"bond {bond}")
        _label(axes, "rank", "Schmidt value")
        _logarithmic(axes)
        axes.legend()
        yield Plate("spectra", "Schmidt spectra", "Of the final state.", figure)


def _bond_map(result: Result) -> Iterator[Plate]:
    frames, series = result.timeline, result.series
    if not (result.plain_bond_dimensions or len(frames) > 2) or result.qubit_count < 2:
        return
    figure, (axes,) = _panels(1, 4.0 if len(frames) > 2 or series else 2.3)
    if len(frames) > 2:
        times = _running_times(frames)
        edges = np.concatenate([[0], (times[1:] + times[:-1]) / 2, times[-1:]])
        _paint_bonds(axes, result.qubit_count, edges, [frame.bonds for frame in frames])
        _draw_cuts(axes, frames, edges)
        _label(axes, "qubit", "seconds")
        caption = (
            "Colour is the bond dimension. White lines are the cuts between nodes, which crowd around "
            "wherever gates cost most. Long breaks in the run are shortened."
        )
    elif series:
        edges = np.array([series.plain_layers[0] - 0.5, *np.add(series.plain_layers, 0.5)])
        _paint_bonds(axes, result.qubit_count, edges, series.plain_bond_dimensions)
        _label(axes, "qubit", "layer")
        caption = "The bond dimension at each point of the series."
    else:
        axes.stairs(result.plain_bond_dimensions, fill=True)
        _label(axes, "qubit", "bond dimension")
        caption = "The bond dimension at the end."
    yield Plate("bonds", "Bonds and cuts" if len(frames) > 2 else "Bonds", caption, figure)


def _paint_bonds(axes: Axes, qubit_count: int, edges: Array, rows: Sequence[Sequence[int]]) -> None:
    bonds = np.array(rows)
    high = max(2, int(bonds.max()))
    low = max(1, min(high // 4, int(np.percentile(bonds, 10))))  # The chain's ends would waste colours.
    qubits = np.linspace(0, qubit_count - 1, bonds.shape[1] + 1)
    mesh = axes.pcolormesh(qubits, edges, bonds, cmap=BOND_COLOURS, norm=LogNorm(low, high), rasterized=True)
    bar = _colour_bar(axes, mesh)
    ticks = sorted({high, *(2**k for k in range(high.bit_length()) if low <= 2**k <= high * 0.8)})
    bar.set_ticks(ticks, labels=list(map(str, ticks)))
    bar.ax.yaxis.set_minor_locator(NullLocator())
    bar.set_label("bond dimension")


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


def _error(result: Result) -> Iterator[Plate]:
    errors = [rung.truncation_error for rung in result.ladder or [result]]
    errors += [frame.truncation_error for frame in result.timeline]
    if not any(errors) or not (result.series or len(result.timeline) > 2):
        return
    figure, (axes,) = _panels(1, 2.6)
    if result.series:
        for rung in result.ladder or [result]:
            assert rung.series
            axes.plot(
                rung.series.plain_layers, rung.series.truncation_error, label=str(rung.settings.max_bond)
            )
        axes.legend(title="bond cap")
    else:
        axes.plot(*np.array([(frame.gates_done, frame.truncation_error) for frame in result.timeline]).T)
    _label(axes, "layer" if result.series else "gates applied", "truncation error")
    _logarithmic(axes)
    caption = (
        "The discarded weight, summed over all gates so far. It says when truncation set in. It is not a "
        "bound on the error of any observable."
    )
    yield Plate("error", "Truncation error", caption, figure)


def _panels(count: int, height: float = 3.4) -> tuple[Figure, list[Axes]]:
    figure = Figure(figsize=(WIDTH, height * count), layout="constrained")
    return figure, [figure.add_subplot(count, 1, at + 1) for at in range(count)]


def _heat(axes: Axes, across: Sequence[int], up: Sequence[int], values: Any, **colours: Any) -> None:
    _colour_bar(axes, axes.pcolormesh(across, up, values, shading="nearest", rasterized=True, **colours))
    axes.yaxis.set_major_locator(MaxNLocator("auto", integer=True))


def _colour_bar(axes: Axes, mesh: Any) -> Any:
    bar = axes.figure.colorbar(mesh, ax=axes, pad=0.015)
    bar.outline.set_visible(False)
    return bar


def _label(axes: Axes, across: str, up: str) -> None:
    axes.set(xlabel=across, ylabel=up)
    axes.xaxis.set_major_locator(MaxNLocator("auto", integer=True, steps=[1, 2, 5, 10]))


def _logarithmic(axes: Axes) -> None:
    if any(np.any(np.greater(line.get_ydata(), 0)) for line in axes.lines):
        axes.set_yscale("log", nonpositive="mask")
        axes.yaxis.set_major_formatter("{x:.0e}")
        axes.yaxis.set_minor_formatter("")
    axes.grid(axis="y", color=RULE, linewidth=0.5)


def _short(name: str) -> str:
    return shorten(name, 32, placeholder="…")
