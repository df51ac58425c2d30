"""What a report leaves out, or says wrongly."""

import re
from itertools import pairwise

import pytest
from matplotlib.text import Text
from qiskit.circuit import Parameter

import bondchain
from benchmarks import noisy_circuits
from bondchain.report.figures import plates
from bondchain.report.page import page
from tests.hamiltonians.exact import text
from tests.hamiltonians.test_ground import heisenberg
from tests.open_bugs.marks import given, open_bug
from tests.open_bugs.test_plans import kicked

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def run(*arguments, **options):
    return bondchain.run(*arguments, progress=False, **options)


def headline_of(result):
    return re.search('<dl class="headline">.*?</dl>', page(result, []))[0]


@open_bug("a result does not hold its Hamiltonian")
def test_the_report_of_an_evolution_has_a_command():
    result = bondchain.evolve(text(heisenberg(4)), max_bond=4, times=[0.5], start_bits="0101", progress=False)
    assert "bondchain evolve" in page(result, [])


@open_bug("the headline is that of a circuit")
def test_the_headline_of_a_ground_state_has_its_energy():
    assert "energy" in headline_of(bondchain.ground_state(text(heisenberg(4)), 4, "0101", progress=False))


@open_bug("the density method has no fidelity")
def test_the_headline_of_a_list_by_the_density_method_has_no_nan():
    result = run([noisy_circuits.xxz(4, 2), noisy_circuits.xxz(4, 3)], 2, "Z1", method="density")
    assert "nan" not in headline_of(result)


@open_bug("only a member's page has a command")
def test_the_report_of_a_sweep_has_a_command():
    result = run(kicked(4, 2, Parameter("coupling"), 0.9), 4, parameters=[[0.1], [0.2]])
    assert "bondchain run" in page(result, [])


@open_bug("the limit that stands for no cap is shown as a cap")
def test_the_report_of_a_threshold_names_no_cap_that_nobody_gave():
    result = run(kicked(8, 6, 0.7, 0.9), threshold=1e-6, error_bars=True, at_barriers=True)
    assert not re.findall("524,288|1,048,576", page(result, plates(result)) + str(result))


@open_bug("the figures have a wording of their own")
def test_a_report_has_one_wording_for_a_bar_that_is_withheld():
    result = run(kicked(14, 12, 0.7, 0.9), 12, "Z7", tolerance=1e-7, trust="estimate", at_barriers=True)
    drawn = plates(result)
    given("no bar from" in page(result, drawn), "a bar is withheld")
    texts = [each.get_text() for plate in drawn for each in plate.figure.findobj(Text)]
    assert not [each for each in texts if "not converged" in each]


@open_bug("the axis has as many labels as Matplotlib chooses", strict=False)  # Fonts differ.
def test_the_labels_of_the_discarded_weight_do_not_run_together():
    result = run(kicked(14, 12, 0.7, 0.9), 128, "Z7", tolerance=1e-3, at_barriers=True)
    (figure,) = (plate.figure for plate in plates(result) if plate.name == "caps")
    figure.draw_without_rendering()
    (axes,) = (each for each in figure.axes if "discarded weight" in each.get_xlabel())
    least, most = sorted(axes.get_xlim())
    shown = [each for each in axes.get_xticklabels() if least <= each.get_position()[0] <= most]
    boxes = [each.get_window_extent() for each in shown]
    assert not any(left.overlaps(right) for left, right in pairwise(boxes))


@open_bug("the legend is put inside the axes", strict=False)
def test_the_legend_of_the_convergence_lies_on_no_curve():
    result = run(kicked(40, 20, 0.7, 0.9), 128, "Z20", tolerance=1e-3, at_barriers=True)
    (figure,) = (plate.figure for plate in plates(result) if plate.name == "convergence")
    figure.draw_without_rendering()
    box = figure.axes[0].get_legend().get_window_extent()
    paths = [line.get_transform().transform_path(line.get_path()) for line in figure.axes[0].lines]
    assert not any(path.intersects_bbox(box, filled=False) for path in paths)
