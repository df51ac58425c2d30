"""Reads a figure as a person does: by its legends, its ticks and what is painted between them."""

import numpy as np
from matplotlib.collections import LineCollection, QuadMesh
from numpy.testing import assert_allclose, assert_array_equal


def panels_of(plate):
    return [axes for axes in plate.figure.axes if axes.get_label() != "<colorbar>"]


def legend_of(axes):
    return [text.get_text().strip() for text in axes.get_legend().texts]


def stands_for(label, name):
    """A long name may have lost its middle."""
    first, mark, last = label.strip().partition("…")
    return name.startswith(first) and name.endswith(last) if mark else first == name


def points_of(across, values):
    return {(float(x), float(y)) for x, y in zip(across, values, strict=True) if not np.isnan(y)}


def check_line(line, across, values):
    assert_array_equal(line.get_xdata(), across)
    assert_array_equal(line.get_ydata(), values)


def check_curve(lines, collections, across, values, errors):
    """These artists show just these values. An error of NaN means not converged, and one of 0 means none."""
    across, values, errors = (np.array(each, float) for each in (across, values, errors))
    is_withheld = np.isnan(errors)
    main, *marks = lines
    assert points_of(*main.get_data()) == points_of(across[~is_withheld], values[~is_withheld])
    crosses = [points_of(*line.get_data()) for line in marks if line.get_marker() == "x"]
    assert crosses == [points_of(across[is_withheld], values[is_withheld])] * int(is_withheld.any())
    assert all(points_of(*line.get_data()) <= points_of(across, values) for line in marks)

    ends = points_of(across, values - errors) | points_of(across, values + errors)
    paths = [path for each in collections for path in each.get_paths()]
    assert {tuple(corner) for path in paths for corner in path.vertices} == (
        ends if any(errors > 0) else set()
    )
    # A band of one point has no width, so such a point needs a whisker.
    seen = [path for each in collections if isinstance(each, LineCollection) for path in each.get_paths()]
    seen += [path for path in paths if np.ptp(path.vertices[:, 0])]
    wide = set(across[errors > 0])
    assert wide <= {x for path in seen for x in path.vertices[:, 0]}


def check_joins_only_neighbours(axes):
    for line in axes.lines:
        if line.get_linestyle() != "None":
            is_joined = ~np.isnan(np.diff(line.get_ydata()))
            assert set(np.diff(line.get_xdata())[is_joined]) <= {1}
    for path in (path for each in axes.collections for path in each.get_paths()):
        assert np.ptp(path.vertices[:, 0]) == len(set(path.vertices[:, 0])) - 1


def check_map(axes, qubits, rows, values, is_withheld=None, rows_are_qubits=False):
    """The panel has one painted cell for each of `values`, as [row, qubit], and paints nothing else."""
    mesh, *veils = axes.collections
    assert isinstance(mesh, QuadMesh) and not axes.lines
    painted, corners = np.ma.masked_invalid(mesh.get_array()), mesh.get_coordinates()
    has_row, has_column = (~np.ma.getmaskarray(painted).all(axis=axis) for axis in (1, 0))
    assert_array_equal(painted[np.ix_(has_row, has_column)].filled(np.nan), values)
    x = check_cells(axes.xaxis, corners[0, :, 0], has_column, qubits, are_qubits=True)
    y = check_cells(axes.yaxis, corners[:, 0, 1], has_row, rows, rows_are_qubits)
    assert mesh.norm.vmin <= np.min(values) + 1e-12 and np.max(values) <= mesh.norm.vmax
    if is_withheld is not None:
        (veil,) = veils
        assert mesh.norm(0) == 0.5
        assert veil.get_transform() == axes.transData
        is_veiled = [[any(path.contains_point((i, j)) for path in veil.get_paths()) for i in x] for j in y]
        assert_array_equal(is_veiled, is_withheld)


def check_cells(axis, edges, is_painted, numbers, are_qubits):
    """Each tick names its cell, and only neighbouring qubits touch. Returns the centres of the cells."""
    begins, ends = edges[:-1][is_painted], edges[1:][is_painted]
    assert_allclose(ends - begins, 1)
    assert_allclose(axis.get_view_interval(), [begins[0], ends[-1]])
    if are_qubits:
        assert_array_equal(np.isclose(ends[:-1], begins[1:]), np.diff(numbers) == 1)
    centres, places = (begins + ends) / 2, axis.get_ticklocs()
    named = [numbers[np.flatnonzero(np.isclose(centres, place)).item()] for place in places]
    assert [label.get_text() for label in axis.get_ticklabels()] == list(map(str, named))
    assert (named[0], named[-1]) == (numbers[0], numbers[-1])
    return centres
