"""What all figures are made of: panels, curves, heat maps and labels. Nothing here knows of a result."""

import warnings
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, NamedTuple

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.axis import Axis
from matplotlib.collections import PathCollection
from matplotlib.colors import CenteredNorm
from matplotlib.figure import Figure
from matplotlib.path import Path as Outline
from matplotlib.ticker import LogFormatter, MaxNLocator
from numpy.typing import ArrayLike

from bondchain.mps.tensor import Array
from bondchain.readout.request import CONTROL_CHARACTER
from bondchain.report.fonts import add_fallback_fonts, unusual_characters

INK, MUTED, RULE = "#1c2430", "#667085", "#d9dde4"
NOT_READ = "#aab1bd"  # No colour map here has this grey.
STYLE = Path(__file__).with_name("figures.mplstyle")
COLOURS = matplotlib.rc_params_from_file(STYLE)["axes.prop_cycle"].by_key()["color"]
WIDTH = 9.0  # Inches.
MOST_PANELS = 4
MOST_CURVES = MOST_PANELS * len(COLOURS)
MOST_NAMED = 4  # Of what a figure leaves out.
MOST_MARKED_POINTS = 80  # A longer curve gets no dots.
MOST_VECTOR_POINTS = 5000  # A panel with a longer one is drawn in pixels, which keeps its file small.
MAP_FROM_ROWS = 3  # With fewer points in time, a heat map says no more than a curve does.
ROUNDING = 1e-10  # Values that differ by less are drawn as equal.
GAP_WIDTH = 0.3  # In cells of a heat map.


@dataclass(frozen=True)
class Plate:
    """A figure with its words."""

    name: str  # Of its file.
    title: str
    caption: str
    figure: Figure

    def save(self, target: Path | IO[bytes], format: str) -> set[str]:
        """Returns the characters that it had to draw as boxes, since no installed font has them."""
        boxes, style = set[str](), dict[Any, str]()
        if format != "svg":
            boxes = add_fallback_fonts(self.figure)
        elif unusual_characters(self.figure):
            style["svg.fonttype"] = "none"  # Its texts stay texts, and the viewer finds fonts for them.
        with matplotlib.rc_context(style, fname=STYLE), warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Glyph .* missing from|Matplotlib currently does not support")
            self.figure.savefig(target, format=format, dpi=160, metadata={"Date": None})
        return boxes


def new_figure(height: float) -> Figure:
    return Figure(figsize=(WIDTH, height), layout="constrained")


def one_panel(height: float, across: str, up: str) -> tuple[Figure, Axes]:
    """A figure of one panel, with its axes labelled."""
    figure = new_figure(height)
    return figure, label_axes(figure.add_subplot(), across, up)


def label_axes(axes: Axes, across: str, up: str) -> Axes:
    """For a panel whose horizontal axis counts something, such as layers or qubits."""
    axes.set(xlabel=across, ylabel=up)
    axes.xaxis.set_major_locator(MaxNLocator("auto", integer=True, steps=[1, 2, 5, 10], min_n_ticks=1))
    return axes


def rows_of(by_name: Mapping[str, object], names: Iterable[str]) -> Array:
    """None becomes NaN."""
    return np.array([by_name[name] for name in names], float)


def curve(axes: Axes, across: ArrayLike, values: Array, errors: Array, colour: str, **style: Any) -> None:
    """Draw values with a band of their errors. The curve is broken wherever a value is NaN.

    An error of 0 draws no band. An error of NaN says that the value has not converged, and such a value gets
    a cross on a faint line. A value with no neighbour gets a dot and a whisker, or it would not be seen.
    """
    across, is_withheld = np.asarray(across), np.isnan(errors) & ~np.isnan(values)
    converged = np.where(is_withheld, np.nan, values)
    is_drawn = np.pad(~np.isnan(converged), 1)
    is_alone = is_drawn[1:-1] & ~is_drawn[:-2] & ~is_drawn[2:]
    is_marked = is_alone | (is_drawn.sum() <= MOST_MARKED_POINTS)
    axes.plot(across, converged, color=colour, **{"marker": "o", "markevery": list(is_marked), **style})
    if len(across) > MOST_VECTOR_POINTS:
        axes.set_rasterization_zorder(2.1)  # Lines and bands lie below that, and the frame above.
    if np.any(errors > 0):
        low, high = values - errors, values + errors
        axes.fill_between(across, low, high, color=colour, alpha=0.2, linewidth=0)
        axes.vlines(across[is_alone], low[is_alone], high[is_alone], color=colour, alpha=0.4, linewidth=3)
    if is_withheld.any():
        axes.plot(across, values, color=colour, alpha=0.3, linewidth=0.8)
        axes.plot(across[is_withheld], values[is_withheld], "x", color=colour, alpha=0.7, markersize=5)


class Cells(NamedTuple):
    """One axis of a heat map. Each qubit or layer that was read has a cell, and no other has any.

    All cells are equally wide, so that four qubits far apart are as easy to see as four neighbours.
    """

    title: str
    numbers: Sequence[float]  # Of the qubits, layers or times, which the ticks show.
    follows_gap: Array  # For each cell, whether a strip before it stands for qubits that were not read.

    @classmethod
    def of_qubits(cls, title: str, ascending: Sequence[int]) -> "Cells":
        return cls(title, ascending, np.diff(ascending, prepend=ascending[0]) > 1)

    @classmethod
    def of_points(cls, title: str, places: Sequence[float]) -> "Cells":
        return cls(title, places, np.zeros(len(places), bool))

    @property
    def centres(self) -> Array:
        return np.asarray(np.arange(len(self.numbers)) + GAP_WIDTH * np.cumsum(self.follows_gap))

    @property
    def gaps(self) -> Array:
        """The indices of the cells that follow a gap."""
        return np.flatnonzero(self.follows_gap)

    @property
    def edges(self) -> Array:
        """Of the cells and the gaps together."""
        centres = self.centres
        return np.sort([centres[0] - 0.5, *(centres + 0.5), *(centres[self.gaps] - 0.5)])

    def mark(self, axis: Axis, most_ticks: int) -> None:
        """Put ticks at both ends, beside the gaps and at round steps, as far as there is room."""
        centres, last = self.centres, len(self.numbers) - 1
        least_distance = (centres[-1] + 1) / most_ticks
        beside_gaps = [at for gap in self.gaps for at in (gap - 1, gap)]
        steps = MaxNLocator(most_ticks, integer=True, steps=[1, 2, 5, 10]).tick_values(0, max(1, last))
        ticks: list[int] = []
        for at in [0, last, *beside_gaps, *(int(step) for step in steps if 0 < step < last)]:
            if all(abs(centres[at] - centres[other]) >= least_distance for other in ticks):
                ticks.append(at)
        ticks.sort()
        axis.set_ticks(centres[ticks], [f"{self.numbers[at]:.10g}" for at in ticks])
        axis.set_label_text(self.title)


def heat_map(axes: Axes, across: Cells, up: Cells, values: Array, **colours: Any) -> None:
    with_gaps = np.insert(np.insert(values, up.gaps, np.nan, axis=0), across.gaps, np.nan, axis=1)
    colour_bar(axes, axes.pcolormesh(across.edges, up.edges, with_gaps, rasterized=True, **colours))
    axes.set_facecolor(NOT_READ)
    width, height = np.divide(axes.bbox.size, axes.figure.dpi)  # In inches.
    across.mark(axes.xaxis, max(3, int(2.5 * width)))
    up.mark(axes.yaxis, max(3, int(4 * height)))


def value_map(axes: Axes, across: Cells, up: Cells, values: Array, is_withheld: Array) -> None:
    """A heat map of expectation values. Those that have not converged are hatched."""
    largest = float(abs(values).max())
    norm = CenteredNorm(halfrange=largest if largest > ROUNDING else 1)
    heat_map(axes, across, up, values, cmap="RdBu_r", norm=norm)
    x, rectangles = across.centres, []
    for y, row in zip(up.centres, is_withheld, strict=True):
        # One rectangle covers a run of such cells, which keeps the file of a large map small.
        joins_previous = row & np.append(False, row[:-1]) & ~across.follows_gap
        joins_next = np.append(joins_previous[1:], False)
        for left, right in zip(x[row & ~joins_previous] - 0.5, x[row & ~joins_next] + 0.5, strict=True):
            rectangles.append([(left, y - 0.5), (right, y - 0.5), (right, y + 0.5), (left, y + 0.5)])
    outline = Outline.make_compound_path_from_polys(np.reshape(rectangles, (-1, 4, 2)))
    veil = PathCollection([outline], facecolor=(1, 1, 1, 0.55), edgecolor=MUTED, linewidth=0, hatch="////")
    axes.add_collection(veil, autolim=False)


def colour_bar(axes: Axes, mesh: Any, **style: Any) -> Any:
    bar = axes.figure.colorbar(mesh, ax=axes, pad=0.015, **style)
    bar.outline.set_visible(False)
    return bar


def legend_above(axes: Axes) -> None:
    axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=3)


def hide_rounding(axes: Axes) -> None:
    """A conserved quantity should be a flat line, and not its rounding noise at full scale."""
    low, high = axes.get_ylim()
    if high - low < ROUNDING:
        axes.set_ylim(low - 0.05, high + 0.05)


def make_logarithmic(axes: Axes) -> None:
    """Unless there is nothing above 0 to show."""
    if any(np.any(np.greater(line.get_ydata(), 0)) for line in axes.lines):
        axes.set_yscale("log", nonpositive="mask")
        axes.yaxis.set_major_formatter("{x:.0e}")
        axes.yaxis.set_minor_formatter(LogFormatter())  # It labels only an axis of about a decade or less.
    axes.grid(axis="y", color=RULE, linewidth=0.5)


def labels(names: Iterable[str]) -> list[str]:
    """Short, but no two alike. Matplotlib leaves one that begins with `_` out of a legend."""
    one_line = (CONTROL_CHARACTER.sub("?", " ".join(name.split())) for name in names)
    short = [name if len(name) <= 32 else f"{name[:18]}…{name[-13:]}" for name in one_line]
    counts = Counter(short)
    distinct = (each if counts[each] == 1 else f"{each} ({at})" for at, each in enumerate(short, 1))
    return [f" {each}" if each.startswith("_") else each for each in distinct]


def left_out(figure: Figure, names: Sequence[str]) -> str:
    """A sentence for the caption. It is written under the figure too, as that may be used alone."""
    if not names:
        return ""
    more = f" and {len(names) - MOST_NAMED:,} more" if len(names) > MOST_NAMED else ""
    text = f" Not drawn: {', '.join(labels(names[:MOST_NAMED]))}{more}."
    figure.supxlabel(text, fontsize="small", color=MUTED, wrap=True)
    return text


def noise_of_means(standard_errors: Iterable[ArrayLike]) -> str:
    """For the caption of a figure that has no room for bands."""
    largest = max((np.nan_to_num(np.asarray(each)).max(initial=0) for each in standard_errors), default=0)
    return f" These are means over shots, with standard errors of up to {largest:.2g}." if largest else ""
