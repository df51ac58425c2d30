"""The calibration plot of docs/accuracy.md."""

from pathlib import Path

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.colors import LogNorm
from matplotlib.figure import Figure

from benchmarks.calibration.scoring import Cases
from bondchain.report.drawing import COLOURS, INK, MUTED, STYLE

LIMITS = 1e-7, 1.0


def plot(families: dict[str, Cases], path: Path) -> None:
    given = {name: cases.where(~np.isnan(cases.bar)) for name, cases in families.items()}
    given = {name: cases for name, cases in given.items() if len(cases.bar)}
    with rc_context(fname=STYLE):
        figure = Figure(figsize=(11, 4.4), layout="constrained")
        left, right = figure.subplots(1, 2, width_ratios=[1, 1.15])
        _errors_against_bars(left, list(given.values()))
        _spread_by_family(right, given)
        figure.savefig(path, dpi=110)


def _errors_against_bars(axes: Axes, families: list[Cases]) -> None:
    cases, edges = Cases.join(families), np.geomspace(*LIMITS, 70)
    weights = np.concatenate([np.full(len(each.bar), 1 / max(1000, len(each.bar))) for each in families])
    density = np.histogram2d(cases.error, cases.bar, [edges, edges], weights=weights)[0]
    axes.pcolormesh(edges, edges, density, norm=LogNorm(), cmap="Blues", rasterized=True)
    axes.plot(LIMITS, LIMITS, color=COLOURS[1], linewidth=1)
    axes.text(2e-7, 0.3, "missed: the error\nis larger than the bar", color=COLOURS[1], va="top")
    axes.set(xscale="log", yscale="log", xlabel="error bar", ylabel="true error", title="Every value")
    _plain_ticks(axes, "{x:.0e}", "xy")


def _spread_by_family(axes: Axes, families: dict[str, Cases]) -> None:
    for row, cases in enumerate(families.values()):
        low, lower, median, upper = np.quantile(cases.error / cases.bar, [0.05, 0.25, 0.5, 0.75])
        axes.plot(
            [low, np.quantile(cases.error / cases.bar, 0.95)], [row, row], color=COLOURS[0], linewidth=1
        )
        axes.plot([lower, upper], [row, row], color=COLOURS[0], linewidth=6, solid_capstyle="butt")
        axes.plot(median, row, "|", color="white", markersize=6)
        axes.text(1.4, row, f"{np.mean(cases.error <= cases.bar):.1%}", color=INK, va="center")
    axes.axvline(1, color=COLOURS[1], linewidth=1)
    axes.axvline(0.1, color=MUTED, linewidth=0.6, linestyle=":")
    axes.set_yticks(range(len(families)), [name.replace("_", " ") for name in families])
    axes.set(xscale="log", xlim=(1e-5, 4), xlabel="true error / error bar")
    axes.set_title("5%, 25%, 50%, 75%, 95%; and the share covered")
    axes.invert_yaxis()
    _plain_ticks(axes, "{x:g}", "x")


def _plain_ticks(axes: Axes, style: str, letters: str) -> None:
    for side in (getattr(axes, f"{letter}axis") for letter in letters):
        side.set_major_formatter(style)
        side.set_minor_formatter("")
