"""Every figure of a report shows what its result holds, and nothing else, for results of many kinds."""

import random
import re
from itertools import pairwise

import numpy as np
import pytest
from matplotlib.colors import same_color
from msgspec.structs import replace
from numpy.testing import assert_allclose, assert_array_equal
from qiskit import QuantumCircuit

import bondchain
from bondchain.frontend.run import as_ladder
from bondchain.report.figures import plates
from bondchain.results.result import Frame
from bondchain.results.tables import rung_label
from tests.circuits import brickwork
from tests.report.reading import (
    check_cells,
    check_curve,
    check_joins_only_neighbours,
    check_line,
    check_map,
    legend_of,
    panels_of,
    stands_for,
)

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # Small caps do not converge.
KINDS = "plain", "ladder", "tolerance", "shots", "caps of shots", "stages", "shots after bars", "stopped"
SHAPES = "Z{0}", "X{0} Y{1}", "n{0}", "S+{0} S-{1}", "0.5 X{0} X{1} - Z{1}"


def some_qubits(rng, count):
    """All, a stretch, every second or third, or a few anywhere and in any order."""
    first = rng.randrange(count // 2)
    scattered = rng.sample(range(count), rng.randint(1, count - 2))
    return list(
        rng.choice([range(count), range(first, count), range(0, count, rng.randint(2, 3)), scattered])
    )


def some_observables(rng, count):
    observables = []
    for shape in rng.sample(SHAPES, rng.randint(0, 3)):
        prefixes = rng.choice([[""], [""], ["{name} = "], ["", "", "{name} = "]])
        for qubit in some_qubits(rng, count - 1):
            name = rng.choice(["site {}", "_{}", "Y{}", "a name that is too long for any legend, number {}"])
            name = name.format(len(observables))
            observables.append((rng.choice(prefixes) + shape).format(qubit, qubit + 1, name=name))
    rng.shuffle(observables)
    return observables or None


def some_readings(rng, count, times):
    def listed():
        return " ".join(map(str, some_qubits(rng, count)))

    tables = [rng.choice([f"ZZ {listed()}", f"XY {listed()} : {listed()}"]) for _ in range(rng.randint(0, 2))]
    observables = some_observables(rng, count)
    return {"observables": observables, "correlations": tables, "entropies": rng.random() < 0.5, **times}


def some_circuit(rng, count, measures=False, is_regular=False):
    """It entangles only part of the chain. Unless it is regular, its barriers come at uneven times."""
    circuit, width = QuantumCircuit(count, int(measures)), rng.randint(4, count)
    for qubit in range(count):
        circuit.ry(rng.uniform(0, 3), qubit)
    for _ in range(rng.randint(2, 4)):
        if measures:
            circuit.measure(rng.randrange(count), 0)
        layers = brickwork(width, 2 if is_regular else rng.randint(1, 3), rng.randrange(99))
        circuit.compose(layers, range(width), inplace=True)
        if not is_regular:
            circuit.barrier()
    return circuit


def some_result(seed):
    rng, kind = random.Random(seed), KINDS[seed % len(KINDS)]
    count, times = rng.randint(7, 13), [{"at_barriers": True}] * 2
    times += [] if kind in ("stages", "shots after bars") else [{}]
    times += (
        []
        if "shots" in kind
        else [{"every_layers": rng.choice([1, 2] if kind == "stages" else [1, 3, 50])}] * 2
    )
    asked = some_readings(rng, count, rng.choice(times))
    is_regular = "every_layers" in asked
    circuit = some_circuit(rng, count, kind.endswith("shots"), is_regular)
    spectra, shots = rng.sample(range(count - 1), rng.randint(0, 3)), {"shots": 12, "seed": seed}

    def run(circuit, caps, **more):
        return bondchain.run(circuit, caps, progress=False, **asked | more)

    match kind:
        case "plain":
            result = run(circuit, rng.choice([2, 64]), spectra=spectra)
        case "ladder":
            result = run(circuit, rng.choice([[2, 4], [3, 6, 8], [32, 64]]), spectra=spectra)
        case "tolerance":
            result = run(circuit, 8, tolerance=0.01)
        case "shots":
            result = run(circuit, 8, **shots)
        case "caps of shots":
            result = as_ladder([run(circuit, cap, **shots) for cap in (2, 8)])
        case "stopped":
            result = run(circuit, [2, 3, 64], stop_below_fidelity=0.9)
        case _:
            has_shots = kind == "shots after bars"
            first_caps, caps = ([4, 8], 8) if has_shots else rng.sample([8, [4, 8]], 2)
            first = run(circuit, first_caps, keep_state=True)
            more = shots | {"keep_state": False} if has_shots else {}
            more |= {"error_bars": False} if caps == 8 else {}
            result = run(some_circuit(rng, count, has_shots, is_regular), caps, after=first, **more)
    if rng.random() < 0.3:
        bonds = [tuple(rng.randint(1, 8) for _ in range(count - 1)) for _ in range(5)]
        frames = [
            Frame(9 + at, at, at / 99, each, (rng.randrange(1, count),)) for at, each in enumerate(bonds)
        ]
        result = replace(result, timeline=tuple(frames))
    return result


def rungs_of(result):
    return result.ladder or [result]


def series_errors(series, name):
    """What `Series.errors` promises, with 0 for a point that has no error of either kind."""
    nothing = [None] * len(series)
    columns = series.plain_standard_errors.get(name, nothing), series.plain_error_bars.get(name, nothing)
    return [
        of_mean if of_mean is not None else 0 if not is_compared else np.nan if bar is None else bar
        for of_mean, bar, is_compared in zip(*columns, series.is_compared, strict=True)
    ]


def name_of(label, result):
    (name,) = (name for name in result.observables if stands_for(label, name))
    return name


def family_of(title, result):
    """By qubit, the observables that were written as the title has them, and have no name of their own."""
    written = result.settings.request.observables or result.observables
    unnamed = {f"{part}{text}" for text in written for part in ("", "Re ", "Im ")} & set(result.observables)
    shifted = {
        qubit: re.sub(r"\(i(\+\d+)?\)", lambda found, i=qubit: str(i + int(found[1] or 0)), title.strip("⟨⟩"))
        for qubit in range(result.qubit_count)
    }
    return {qubit: name for qubit, name in shifted.items() if name in unnamed}


def count_left_out(plate):
    found = re.fullmatch(r" Not drawn: (.*?)(?: and (\d+) more)?\.|", plate.figure.get_supxlabel())
    assert found[0] in plate.caption
    return 4 + int(found[2]) if found[2] else len(re.split(", (?!number)", found[1])) if found[1] else 0


def check_band_words(plate, has_standard_errors, has_bars):
    sentence = "".join(re.findall(r"Bands are[^.]*", plate.caption))
    assert ("standard errors" in sentence, "error bars" in sentence) == (has_standard_errors, has_bars)


def check_shading(axes, result):
    shaded = [(patch.get_x(), patch.get_x() + patch.get_width(), patch.get_label()) for patch in axes.patches]
    first = min(result.not_converged_from.values(), default=None)
    wanted = (first, result.series.layers[-1], f"not converged from layer {first}")
    assert shaded == ([] if first is None else [wanted])


def check_series(plate, result):
    series, drawn = result.series, []
    for axes in panels_of(plate):
        assert (axes.get_xlabel(), axes.get_ylabel()) == ("layer", "expectation value")
        check_shading(axes, result)
        legend = axes.get_legend()
        keys = list(zip(legend_of(axes), legend.legend_handles, strict=True))
        keys = keys[: len(keys) - len(axes.patches)]
        artist_count = 0
        for label, handle in keys:
            drawn.append(name := name_of(label, result))
            lines = [line for line in axes.lines if line.get_color() == handle.get_color()]
            own = [line for line in lines if line.get_linestyle() != "--"]
            bands = [each for each in axes.collections if has_colour(each, handle.get_color())]
            check_curve(own, bands, series.layers, series.observables[name], series_errors(series, name))
            dashed = [line for line in lines if line not in own]
            for line, rung in zip(dashed, rungs_of(result)[:-1], strict=True):
                check_line(line, rung.series.layers, rung.series.observables[name])
            artist_count += len(lines) + len(bands)
        assert artist_count == len(axes.lines) + len(axes.collections)
    assert len(set(drawn)) == len(drawn) == len(result.observables) - count_left_out(plate)
    named = [text.rpartition(" = ")[0] for text in result.settings.request.observables]
    assert len(drawn) == 32 or set(named) & set(result.observables) <= set(drawn)
    of_means = series.plain_standard_errors.get(drawn[0], [None] * len(series))
    has_bars = any(each is None and is_so for each, is_so in zip(of_means, series.is_compared, strict=True))
    check_band_words(plate, bool(series.standard_errors), has_bars)


def has_colour(collection, colour):
    return same_color(collection.get_edgecolor()[0, :3], colour)


def check_observables(plate, result):
    series = result.series
    for axes in panels_of(plate):
        family = family_of(axes.get_title("left"), result)
        qubits, names = list(family), family.values()
        assert axes.get_xlabel() == "qubit i"
        if axes.get_ylabel() == "layer":
            bars = [series.plain_error_bars.get(name, [0] * len(series)) for name in names]
            is_withheld = (np.isnan(np.array(bars, float)) & series.is_compared).T
            values = np.transpose([series.observables[name] for name in names])
            check_map(axes, qubits, series.plain_layers, values, is_withheld)
            assert "Hatched" in plate.caption or not is_withheld.any()
        else:
            errors = [(result.standard_errors or result.error_bars).get(name, 0) for name in names]
            check_curve(axes.lines, axes.collections, qubits, [result.observables[n] for n in names], errors)
            check_joins_only_neighbours(axes)
            has_means = bool(result.standard_errors)
            check_band_words(plate, has_means, bool(result.error_bars) and not has_means)
            check_time_words(plate, result)


def check_time_words(plate, result):
    has_ended = result.gate_index == result.gate_count
    assert plate.caption.startswith("At the end" if has_ended else f"After {result.gate_index} of")


def check_caps(plate, result):
    rungs = [rung for rung in result.ladder if rung.gate_index == result.gate_index]
    panels, drawn = panels_of(plate), []
    for left, right in zip(panels[::2], panels[1::2], strict=True):
        title = left.get_title("left")
        if title.startswith("⟨"):
            names = list(family_of(title, result).values())
        else:
            names = [name_of(label, result) for label in ([title] if title else legend_of(right))]
        drawn += names
        values = np.array([[rung.observables[name] for rung in rungs] for name in names])
        wanted = values - {"value": 0, "less the last value": values[:, -1:]}[left.get_ylabel()]
        for axes in left, right:
            across = {
                "bond cap": [rung.max_bond for rung in rungs],
                "largest bond": [max(rung.bond_dimensions) for rung in rungs],
                "discarded weight": [rung.truncation_error for rung in rungs],
            }[axes.get_xlabel()]
            if axes.containers:
                ((line, _, (whiskers,)),) = axes.containers
                curves = [line.get_xydata()]
                estimates = [rung.error_estimates.get(names[0]) for rung in rungs]
                lengths = [np.ptp(each[:, 1]) / 2 for each in whiskers.get_segments() if len(each)]
                assert_allclose(lengths, [each for each in estimates if each is not None], atol=1e-15)
            else:
                curves = [line.get_xydata() for line in axes.lines] or axes.collections[0].get_segments()
                assert len({line.get_color() for line in axes.lines}) == len(axes.lines)
            assert_array_equal(curves, [np.column_stack([across, each]) for each in wanted])
        assert [float(label.get_text()) for label in left.get_xticklabels()] == list(left.get_xticks())
    unseen_count = len(result.observables) - len(set(drawn)) + len(result.ladder) - len(rungs)
    assert unseen_count == count_left_out(plate)


def check_convergence(plate, result):
    (axes,), series = panels_of(plate), result.series
    lines = {line.get_label(): line for line in axes.lines}
    for low, high in pairwise(result.ladder):
        layers = sorted(set(low.series.layers) & set(high.series.layers))
        at_low, at_high = (np.searchsorted(each.series.layers, layers, "right") - 1 for each in (low, high))
        moved = abs(low.series.values[at_low] - high.series.values[at_high]).max(axis=1)
        by_threshold = f"threshold {low.settings.threshold or 0:.2g} → {high.settings.threshold or 0:.2g}"
        label = by_threshold if result.tolerance else f"cap {low.max_bond} → {high.max_bond}"
        check_line(lines.pop(label), layers, moved)
    kinds = {"widest error bar": series.error_bars, "largest error estimate": series.error_estimates}
    for label, errors in kinds.items():
        if errors:
            check_line(lines.pop(label), series.layers, np.max(list(errors.values()), axis=0))
    if result.tolerance:
        assert set(lines.pop(f"tolerance of {result.tolerance}").get_ydata()) == {result.tolerance}
    assert not lines
    check_shading(axes, result)


def check_correlations(plate, result):
    for axes, (key, table) in zip(panels_of(plate), result.plain_correlations.items(), strict=True):
        assert stands_for(axes.get_title("left"), key)
        assert (axes.get_xlabel(), axes.get_ylabel()) == ("qubit j", "qubit i")
        rows, columns = sorted(table.qubits), sorted(table.column_qubits)
        places = np.ix_(list(map(table.qubits.index, rows)), list(map(table.column_qubits.index, columns)))
        values = result.correlations[key][places]
        bars = result.correlation_error_bars[key][places] if result.correlation_error_bars else values
        check_map(axes, columns, rows, values, np.isnan(bars), rows_are_qubits=True)
    check_time_words(plate, result)
    check_noise_words(plate, result.correlation_standard_errors.values())


def check_noise_words(plate, standard_errors):
    largest = max((np.nanmax(each, initial=0) for each in standard_errors), default=0)
    stated = re.search(r"standard errors of up to (\S+)\.", plate.caption)
    assert (float(stated[1]) if stated else 0) == pytest.approx(largest, rel=0.05)


def check_entropies(plate, result):
    (axes,), bonds = panels_of(plate), range(result.qubit_count - 1)
    assert axes.get_xlabel() == "bond"
    if axes.get_ylabel() == "layer":
        check_map(axes, bonds, result.series.plain_layers, result.series.entropies)
        check_noise_words(plate, [result.series.entropy_standard_errors])
    else:
        check_curve(axes.lines, axes.collections, bonds, result.entropies, [0] * len(bonds))
        check_noise_words(plate, [result.entropy_standard_errors])
        check_time_words(plate, result)


def check_spectra(plate, result):
    (axes,) = panels_of(plate)
    assert legend_of(axes) == [f"bond {bond}" for bond in result.spectra]
    for line, values in zip(axes.lines, result.spectra.values(), strict=True):
        check_line(line, np.arange(len(values)) + 1, values)
    check_time_words(plate, result)


def check_bonds(plate, result):
    (axes,), sites = panels_of(plate), range(result.held_count)
    assert axes.get_xlabel() == "site"
    if axes.get_ylabel() == "bond dimension":
        values, edges, _ = axes.patches[0].get_data()
        assert_array_equal(values, result.bond_dimensions)
        assert_array_equal(edges, sites)
        return
    mesh, frames = axes.collections[0], result.timeline
    assert_allclose(mesh.get_coordinates()[0, :, 0], sites)
    edges, bonds = mesh.get_coordinates()[:, 0, 1], mesh.get_array()
    assert bonds.max() <= mesh.norm.vmax and (bonds.min() < mesh.norm.vmin) == (mesh.colorbar.extend == "min")
    if axes.get_ylabel() == "layer":
        assert_array_equal(bonds, result.series.bond_dimensions)
        check_cells(axes.yaxis, edges, np.ones(len(bonds), bool), result.series.plain_layers, False)
        return
    assert_array_equal(bonds, [frame.bonds for frame in frames])
    for frame, (begin, end), cut in zip(
        frames, pairwise(edges), axes.collections[-1].get_segments(), strict=True
    ):
        assert begin <= frame.time - frames[0].time <= end
        assert_array_equal(cut, [(frame.cuts[0] - 0.5, begin), (frame.cuts[0] - 0.5, end)])


def check_error(plate, result):
    (axes,) = panels_of(plate)
    if axes.get_xlabel() == "gates applied":
        (line,), frames = axes.lines, result.timeline
        check_line(line, [each.gates_done for each in frames], [each.truncation_error for each in frames])
        return
    assert legend_of(axes) == list(map(rung_label, rungs_of(result)))
    for line, rung in zip(axes.lines, rungs_of(result), strict=True):
        check_line(line, rung.series.layers, rung.series.truncation_error)


CHECKS = {
    "series": check_series,
    "observables": check_observables,
    "caps": check_caps,
    "convergence": check_convergence,
    "correlations": check_correlations,
    "entropies": check_entropies,
    "spectra": check_spectra,
    "bonds": check_bonds,
    "error": check_error,
}


def check_figures(result):
    drawn = {plate.name: plate for plate in plates(result)}
    for name, plate in drawn.items():
        CHECKS[name](plate, result)
    has = {
        "series": result.series,
        "convergence": result.series and result.ladder,
        "correlations": result.correlations,
        "entropies": result.plain_entropies,
        "spectra": result.spectra,
        "bonds": True,
    }
    assert {name for name, is_so in has.items() if is_so} <= set(drawn)
    return drawn


@pytest.mark.parametrize("seed", range(48))
def test_every_figure_shows_what_its_result_holds_and_nothing_else(seed):
    check_figures(some_result(seed))


def test_a_map_paints_no_qubit_that_was_not_read():
    circuit, observables = brickwork(40, 3, barrier_every=1), ["Z0", "Z2", "Z4", "Z39"]
    result = bondchain.run(circuit, 8, observables, at_barriers=True, correlations="XY 0 1 2 20")
    drawn = {plate.name: plate for plate in plates(result)}
    for name, qubits in ("observables", "0 2 4 39"), ("correlations", "0 1 2 20"):
        assert [label.get_text() for label in panels_of(drawn[name])[0].get_xticklabels()] == qubits.split()
        assert "not read" in drawn[name].caption
        CHECKS[name](drawn[name], result)


def test_named_observables_of_one_shape_each_keep_their_curve():
    named = {"left": "Z0", "next": "Z1", "middle": "Z12", "right": "Z23"}
    drawn = check_figures(bondchain.run(brickwork(24, 3), 8, named, every_layers=1))
    assert legend_of(panels_of(drawn["series"])[0]) == list(named) and "observables" not in drawn


def test_each_band_of_a_series_of_shots_is_the_standard_error_of_its_own_curve():
    circuit = some_circuit(random.Random(0), 12, measures=True)
    drawn = check_figures(bondchain.run(circuit, 8, at_barriers=True, shots=100, seed=1))
    assert legend_of(panels_of(drawn["series"])[0]) == ["Z0", "Z3", "Z6", "Z8", "Z11"]


def test_unlike_observables_are_told_apart_in_the_figure_by_cap():
    observables = ["Z0", "X1", "Y2", "Z0 Z3", "X1 X2", "Z4 + Z5"]
    drawn = check_figures(bondchain.run(brickwork(8, 6), [2, 4], observables))
    assert legend_of(panels_of(drawn["caps"])[1]) == observables
