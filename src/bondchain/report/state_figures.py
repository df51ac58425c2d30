"""The figures of the state itself: its entanglement, its bonds, and what truncation has discarded."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.colors import LinearSegmentedColormap, LogNorm
from matplotlib.ticker import LogLocator

from bondchain.mps.tensor import Array
from bondchain.report import drawing
from bondchain.report.drawing import COLOURS, MAP_FROM_ROWS, Cells, Plate, one_panel
from bondchain.report.value_figures import series_by_cap, series_for_a_map, when_read
from bondchain.results.moments import axis_of
from bondchain.results.result import Frame, Result

BOND_COLOURS = LinearSegmentedColormap.from_list("bonds", ["#14213d", "#2b4c8c", "#93386f", "#ec5f24"])


def entropies(result: Result) -> Plate | None:
    if not (bonds := range(len(result.entropies))):
        return None
    figure, axes = one_panel(2.8, "bond", "bits")
    if series := series_for_a_map(result):
        across, up = Cells.of_qubits("bond", bonds), Cells.of_points(*axis_of(series))
        most_bits = float(series.entropies.max())
        most_bits = most_bits if most_bits > drawing.ROUNDING else 1
        drawing.heat_map(axes, across, up, series.entropies, cmap="PuBu", vmin=0, vmax=most_bits)
    else:
        drawing.curve(axes, bonds, result.entropies, np.zeros(len(bonds)), COLOURS[0])
        drawing.hide_rounding(axes)
    caption = "Each row is one reading" if series else when_read(result)
    caption += f", in bits. The bond cap allows {np.log2(result.max_bond):.3g} at most;"
    caption += " an entropy near that has been cut off."
    caption += drawing.noise_of_means([(series or result).entropy_standard_errors])
    return Plate("entropies", "Entanglement entropy", caption, figure)


def spectra(result: Result) -> Plate | None:
    if not result.spectra:
        return None
    figure, axes = one_panel(2.8, "rank", "Schmidt value")
    for bond, values in list(result.spectra.items())[: len(COLOURS)]:
        axes.plot(range(1, len(values) + 1), values, marker="o", linewidth=0.8, label=f"bond {bond}")
    drawing.make_logarithmic(axes)
    axes.legend()
    rest = drawing.left_out(figure, [f"bond {bond}" for bond in result.spectra][len(COLOURS) :])
    return Plate("spectra", "Schmidt spectra", f"{when_read(result)}.{rest}", figure)


def bonds(result: Result) -> Plate | None:
    """Over wall time if a cluster has kept a timeline, or else over the series, or else at the end."""
    frames, series = result.timeline, result.series
    has_timeline = len(frames) >= MAP_FROM_ROWS
    if not (result.plain_bond_dimensions or has_timeline) or result.held_count < 2:
        return None
    if has_timeline:
        figure, axes = one_panel(4.0, "site", "seconds")
        times = _running_times(frames)
        edges = np.concatenate([[0], (times[1:] + times[:-1]) / 2, times[-1:]])
        dimensions = np.array([frame.bonds for frame in frames])
        _paint_bonds(axes, result.held_count, edges, dimensions)
        _draw_cuts(axes, frames, edges)
        caption = (
            "Colour is the bond dimension. White lines are the cuts between nodes, which crowd around "
            "wherever gates cost most. Long breaks in the run are shortened."
        )
        if dimensions.shape[1] < result.held_count - 1:
            caption += " Each column shows the largest of a few bonds."
    elif series:
        rows = Cells.of_points(*axis_of(series))
        figure, axes = one_panel(4.0, "site", rows.title)
        _paint_bonds(axes, result.held_count, rows.edges, series.bond_dimensions)
        rows.mark(axes.yaxis, 12)
        caption = "The bond dimension. Each row is one reading."
    else:
        figure, axes = one_panel(2.3, "site", "bond dimension")
        axes.stairs(result.bond_dimensions, fill=True)
        caption = f"{when_read(result)}."
    if result.qubit_order:
        caption += (
            " Sites are places on the chain, and `qubit_order` in the result says which qubit each has."
        )
    return Plate("bonds", "Bonds and cuts" if has_timeline else "Bonds", caption, figure)


def _paint_bonds(axes: Axes, site_count: int, edges: Array, bonds: Array) -> None:
    """`bonds` has a row for each time, which is drawn between two of the `edges`."""
    high = max(2, int(bonds.max()))
    low = max(1, min(high // 4, int(np.percentile(bonds, 10))))  # The chain's ends would waste colours.
    sites = np.linspace(0, site_count - 1, bonds.shape[1] + 1)
    mesh = axes.pcolormesh(sites, edges, bonds, cmap=BOND_COLOURS, norm=LogNorm(low, high), rasterized=True)
    style = {"ticks": LogLocator(base=2), "format": "%d", "extend": "min" if bonds.min() < low else "neither"}
    drawing.colour_bar(axes, mesh, label="bond dimension", **style).minorticks_off()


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


def truncation_error(result: Result) -> Plate | None:
    moments: list[Result | Frame] = [result, *result.ladder, *result.timeline]
    has_truncated = any(each.truncation_error for each in moments)
    if not (has_truncated and (result.series or len(result.timeline) >= MAP_FROM_ROWS)):
        return None
    title = axis_of(result.series)[0] if result.series else "gates applied"
    figure, axes = one_panel(2.6, title, "truncation error")
    if result.series:
        for cap, series in series_by_cap(result).items():
            axes.plot(axis_of(series)[1], series.truncation_error, label=cap)
        axes.legend()
    else:
        axes.plot(*np.array([(frame.gates_done, frame.truncation_error) for frame in result.timeline]).T)
    drawing.make_logarithmic(axes)
    caption = (
        "The discarded weight, summed over all gates so far. It says when truncation set in. It is not a "
        "bound on the error of any observable."
    )
    return Plate("error", "Truncation error", caption, figure)
