"""The figures of a sweep or a list: each member's final values against its parameter, or else its number."""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from matplotlib.axes import Axes

from bondchain.mps.tensor import Array
from bondchain.report import drawing
from bondchain.report.drawing import COLOURS, Plate, labels
from bondchain.report.families import choose_curves
from bondchain.report.value_figures import caption_of_bands, final_errors
from bondchain.results.result import Result
from bondchain.results.tables import swept_columns


class Abscissa(NamedTuple):
    """The horizontal axis of a list's figures."""

    title: str
    places: Array  # In ascending order, and with a NaN between points that no line may join.
    numbers: list[int | None]  # Of the member at each of those places.
    is_parameter: bool

    @classmethod
    def of(cls, members: Sequence[Result]) -> "Abscissa":
        """Only the points of one circuit, at different values of one parameter, lie on a curve."""
        columns = {name: own for name, own in swept_columns(members).items() if len(set(own)) > 1}
        is_parameter = len(columns) == 1 and None not in next(iter(columns.values()))
        title, places = next(iter(columns.items())) if is_parameter else ("member", range(len(members)))
        by_number = np.array(places, float)
        numbers: list[int | None] = np.argsort(by_number, kind="stable").tolist()
        is_one_circuit = len({member.origin.circuit for member in members}) == 1
        is_curve = is_parameter and is_one_circuit and all(a < b for a, b in pairwise(sorted(by_number)))
        if not is_curve:
            numbers = [each for number in numbers for each in (number, None)]
        return cls(labels([title])[0], _in_order(numbers, by_number), numbers, is_parameter)

    def draw(
        self, axes: Axes, values: Sequence[float], errors: Sequence[float], colour: str, label: str
    ) -> None:
        """`values` and `errors` are by member."""
        ordered_values, ordered_errors = (
            _in_order(self.numbers, np.array(each)) for each in (values, errors)
        )
        drawing.curve(axes, self.places, ordered_values, ordered_errors, colour, label=label)

    def label(self, axes: Axes, up: str) -> None:
        if self.is_parameter:
            axes.set(xlabel=self.title, ylabel=up)
        else:
            drawing.label_axes(axes, self.title, up)


def _in_order(numbers: Sequence[int | None], by_number: Array) -> Array:
    return np.array([np.nan if number is None else by_number[number] for number in numbers])


def values(result: Result) -> Plate | None:
    members, across = result.members, Abscissa.of(result.members)
    names, rest = choose_curves(*members)
    if not names:
        return None
    figure = drawing.new_figure(3.4 * (panel_count := math.ceil(len(names) / len(COLOURS))))
    panels, all_errors = figure.subplots(panel_count, squeeze=False).ravel(), []
    for at, (name, label) in enumerate(zip(names, labels(names), strict=True)):
        own = [member.observables.get(name, math.nan) for member in members]
        errors = [final_errors(each, [name])[0] if name in each.observables else 0 for each in members]
        across.draw(panels[at // len(COLOURS)], own, errors, COLOURS[at % len(COLOURS)], label)
        all_errors += errors
    for axes in panels:
        across.label(axes, "expectation value")
        drawing.hide_rounding(axes)
        drawing.legend_above(axes)
    has_means = any(member.standard_errors for member in members)
    has_bars = any(member.error_bars and not member.standard_errors for member in members)
    bands = caption_of_bands(has_means, has_bars, np.array(all_errors), members[0].trust)
    caption = f"Each member's last values.{bands}"
    if stopped_count := sum(member.gate_index < member.gate_count for member in members):
        caption += f" {stopped_count:,} of the members stopped before the end of their circuits."
    title = f"Values against {across.title}" if across.is_parameter else "Values by member"
    return Plate("members", title, caption + drawing.left_out(figure, rest), figure)


def truncation_error(result: Result) -> Plate | None:
    weights, across = [member.truncation_error for member in result.members], Abscissa.of(result.members)
    if not any(weights):
        return None
    axes = (figure := drawing.new_figure(2.6)).add_subplot()
    across.draw(axes, weights, [0] * len(weights), COLOURS[0], "")
    across.label(axes, "truncation error")
    caption = "Each member's discarded weight. It is not a bound on the error of any observable."
    return Plate("error", "Truncation error", caption, figure)
