"""A figure shows all that the result has, or says what it leaves out."""

import io
import re

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain.report.families import group_observables
from bondchain.report.figures import plates
from tests.circuits import brickwork


def plate_of(name, circuit, *given, **options):
    result = bondchain.run(circuit, 64, *given, progress=False, **options)
    return next(plate for plate in plates(result) if plate.name == name), result


def legend_of(plate):
    return [text.get_text() for axes in plate.figure.axes for text in axes.get_legend().texts]


@pytest.mark.parametrize("table", ["ZZ 2 : 0-5", "ZZ 0-5 : 2", "ZZ 1 : 2"])
def test_each_cell_of_a_single_row_or_column_has_an_area(table):
    plate, _ = plate_of("correlations", brickwork(6, 2), "Z0", correlations=table)
    corners = plate.figure.axes[0].collections[0].get_coordinates()
    assert np.all(corners[1:, 1:] - corners[:-1, :-1] == 1)


def test_every_observable_has_its_own_curve_and_label():
    ends = "Z0 Z1 + Z1 Z2 + Z2 Z3 + Z3 Z4 + Z4 Z5"
    sums = [f"{ends} + {weight} X0 + {ends}" for weight in range(2, 12)]
    plate, result = plate_of("series", brickwork(6, 4), [*sums, "_m = 2 Z0"], every_layers=2)
    drawn = [line.get_ydata() for axes in plate.figure.axes for line in axes.lines]
    assert np.array_equal(drawn, result.series.values.T)
    assert len(set(legend_of(plate))) == 11 and legend_of(plate)[-1].strip() == "_m"


@pytest.mark.parametrize(
    ("name", "options", "left_out"),
    [
        ("series", {"observables": {f"c{k}": "2 Z0" for k in range(34)}, "every_layers": 1}, "c32, c33"),
        ("correlations", {"correlations": [f"ZZ {k} 17" for k in range(17)]}, "ZZ 16 17"),
        ("spectra", {"spectra": range(14)}, "bond 8, bond 9, bond 10, bond 11 and 2 more"),
    ],
)
def test_what_is_left_out_is_named(name, options, left_out):
    plate, _ = plate_of(name, brickwork(18, 2), **options)
    assert f"Not drawn: {left_out}." in plate.caption and left_out in plate.figure.get_supxlabel()


def test_a_mean_of_shots_is_drawn_with_its_standard_error():
    circuit = QuantumCircuit(2, 1)
    for _ in range(3):
        circuit.h(0), circuit.measure(0, 0), circuit.cx(0, 1), circuit.barrier()
    plate, result = plate_of("series", circuit, "Z1", at_barriers=True, shots=20, seed=1)
    band = plate.figure.axes[0].collections[0].get_paths()[0].vertices[:, 1]
    assert band.min() == (result.series.values - result.series.errors).min() < result.series.values.min()
    assert "standard errors" in plate.caption


def test_products_that_the_run_kept_whole_are_not_written_out():
    products = [" ".join(f"n{first + at}" for at in range(16)) for first in range(4)]
    result = bondchain.run(brickwork(20, 1), 4, products, progress=False)
    (family,) = group_observables(result).families.values()
    assert list(family.values()) == products


@pytest.mark.filterwarnings("error")
def test_a_name_that_the_usual_font_lacks_is_left_to_the_viewer_or_to_another_font():
    """Matplotlib brings a font with the script letter. None can have the other, which is no character."""
    plate, _ = plate_of("series", brickwork(4, 2), {"左端": "Z0", "\U0001d49c\u0378": "Z1"}, every_layers=1)
    assert plate.save(picture := io.BytesIO(), "svg") == set()
    assert re.search("<text[^>]*>左端</text>", picture.getvalue().decode())
    assert plate.save(io.BytesIO(), "png") - set("左端") == {"\u0378"}
