"""The report of a sweep or a list shows each member's values at its parameter, or else at its number."""

import html
import os
import random
import re

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter

import bondchain as package
from bondchain.errors import BadInput
from bondchain.report.figures import plates
from bondchain.report.page import page
from bondchain.results.members import decode_list
from tests.circuits import brickwork
from tests.command import bondchain
from tests.report.reading import check_curve, legend_of, panels_of, stands_for
from tests.report.test_figures_against_results import (
    check_band_words,
    count_left_out,
    has_colour,
    some_observables,
)
from tests.service.clusters import one_host

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # Small caps do not converge.


def parametrised(names, qubit_count=7, measures=False):
    """Its angles are not its parameters' values."""
    circuit = QuantumCircuit(qubit_count, int(measures), name="scan")
    for qubit, name in enumerate(names):
        circuit.ry(2 * Parameter(name) + 1, qubit)
    if measures:
        circuit.measure(0, 0)
    return circuit.compose(brickwork(qubit_count, 5))


def check_members(result, title, places):
    """Returns the figure of the values."""
    members, (of_values, *of_error) = result.members, plates(result)
    names, drawn = list({name: None for member in members for name in member.observables}), []
    for axes in panels_of(of_values):
        assert axes.get_xlabel() == title
        for label, handle in zip(legend_of(axes), axes.get_legend().legend_handles, strict=True):
            (name,) = (name for name in names if stands_for(label, name))
            drawn.append(name)
            own = [at for at, member in enumerate(members) if name in member.observables]
            values = [members[at].observables[name] for at in own]
            errors = [(members[at].standard_errors or members[at].error_bars).get(name, 0) for at in own]
            lines = [line for line in axes.lines if line.get_color() == handle.get_color()]
            bands = [each for each in axes.collections if has_colour(each, handle.get_color())]
            check_curve(lines, bands, [places[at] for at in own], values, errors)
            is_joined = ~np.isnan(np.diff(lines[0].get_ydata()))
            assert np.all(np.diff(lines[0].get_xdata())[is_joined] > 0)
            assert title != "member" or not is_joined.any()
    assert len(set(drawn)) == len(drawn) == len(names) - count_left_out(of_values)
    has_means, has_bars = (
        any(getattr(each, kind) for each in members) for kind in ("standard_errors", "error_bars")
    )
    check_band_words(of_values, has_means, has_bars)
    weights = [member.truncation_error for member in members]
    assert len(of_error) == any(weights)
    for (axes,) in map(panels_of, of_error):
        assert axes.get_xlabel() == title
        check_curve(axes.lines, axes.collections, places, weights, [0] * len(members))
    return of_values


def rows_of(text):
    rows = re.findall("<tr>(.*?)</tr>", text)
    return [list(map(html.unescape, re.findall("<t[hd]>(.*?)</t[hd]>", row))) for row in rows]


@pytest.mark.parametrize("seed", range(18))
def test_a_sweep_is_drawn_against_the_one_parameter_that_varies(seed):
    rng, kind = random.Random(seed), ("plain", "bars", "shots")[seed % 3]
    names = list("abcdeθ")[-rng.choice([1, 2, 6]) :]
    varying = sorted(rng.sample(names, min(len(names), rng.choice([1, 1, 2, 5]))))
    steps = [rng.uniform(-1, 1) for _ in range(rng.randint(2, 6))]
    steps += steps[: rng.choice([0, 0, 1])]
    table = [[step + at if name in varying else 0.5 for at, name in enumerate(names)] for step in steps]
    options = {"plain": {}, "bars": {"error_bars": True}, "shots": {"shots": 6, "seed": seed}}[kind]
    circuit, observables = parametrised(names, measures=kind == "shots"), some_observables(rng, 7)
    result = package.run(circuit, 4, observables, parameters=table, progress=False, **options)

    columns = dict(zip(names, np.transpose(table), strict=True))
    if len(varying) == 1:
        check_members(result, varying[0], columns[varying[0]])
    else:
        check_members(result, "member", range(len(steps)))
    heading, *rows = rows_of(page(result, []))
    shown = names if len(names) <= 4 else varying if len(varying) <= 4 else []
    assert [name for name in heading if name in names] == shown
    for name in shown:
        assert [float(row[heading.index(name)]) for row in rows] == pytest.approx(columns[name])


def test_a_list_of_unlike_circuits_is_drawn_by_member():
    result = package.run([brickwork(count, 4, count) for count in (3, 7, 5)], 2, progress=False)
    assert len(legend_of(panels_of(check_members(result, "member", range(3)))[0])) == 7


def test_a_sweep_that_release_0_3_saved_has_its_parameter_by_place():
    result = package.run(parametrised("a"), 4, "Z0", parameters=[0.3, 0.1, 0.2], progress=False)
    members = tuple(each.with_origin(replace(each.origin, swept={})) for each in result)
    check_members(replace(result, members=members), "parameter 0", [0.3, 0.1, 0.2])


@pytest.mark.parametrize(
    "swept", [{"a": np.nan}, {"a": np.inf}, {"a" * 256: 1.0}, dict.fromkeys("abcde", 1.0)]
)
def test_a_list_whose_parameters_no_result_could_hold_is_refused(swept):
    def packed(swept):
        member = {"name": "", "size_bytes": 0, "request": 0, "swept": swept}
        return msgpack.encode({"members": [member], "requests": [{}]})

    assert decode_list(packed({"a": -1e308})).members[0].swept == {"a": -1e308}
    with pytest.raises(BadInput, match="malformed"):
        decode_list(packed(swept))


def test_a_sweep_is_reported_from_its_file_and_from_a_cluster_and_so_is_one_point(tmp_path):
    with (tmp_path / "scan.qpy").open("wb") as file:
        qpy.dump(parametrised("θ"), file)
    (tmp_path / "angles.csv").write_text("0.25\n0.75\n0.5\n")
    with one_host(tmp_path) as cluster:
        user = cluster.user()
        login = {"BONDCHAIN_SERVER": cluster.urls[0], "BONDCHAIN_TOKEN": user.token}

        def say(*words, check=True):
            return bondchain(*words, cwd=tmp_path, check=check, env=os.environ | login)

        def report(*words):
            say("report", *words)
            return (tmp_path / "report.html").read_text()

        run = say("submit", "scan.qpy", "--max-bond", 4, "--parameters", "angles.csv").stdout.strip()
        say("result", run, "--wait", "--out", "scan.json")
        check_members(package.load(tmp_path / "scan.json"), "θ", [0.25, 0.75, 0.5])
        for text in report(run), report("scan.json"):
            assert "Values against θ" in text and "not finished" not in text and "`" not in text
            assert [row[2] for row in rows_of(text)] == ["θ", "0.25", "0.75", "0.5"]
        assert "θ = 0.75 ·" in report("scan.json", "--member", 1)
        refused = say("report", "scan.json", "--member", 3, check=False)
        assert refused.returncode == 2 and "give 0 to 2" in refused.stderr
