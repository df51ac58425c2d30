"""The figures of a run. Each is drawn only if the run has something to show in it."""

import matplotlib

from bondchain.report import member_figures, state_figures, value_figures
from bondchain.report.drawing import STYLE, Plate
from bondchain.results.result import Result

FIGURES = (
    value_figures.in_time,
    value_figures.along_the_chain,
    value_figures.by_cap,
    value_figures.convergence,
    value_figures.correlations,
    state_figures.entropies,
    state_figures.spectra,
    state_figures.bonds,
    state_figures.truncation_error,
)
FIGURES_OF_A_LIST = member_figures.values, member_figures.truncation_error


def plates(result: Result) -> list[Plate]:
    with matplotlib.rc_context(fname=STYLE):
        return [
            plate for draw in (FIGURES_OF_A_LIST if result.members else FIGURES) if (plate := draw(result))
        ]
