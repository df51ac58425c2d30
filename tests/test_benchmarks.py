"""The benchmark driver, and the docs that are made from its figures."""

import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks import figures, large_bonds, spread_layers
from benchmarks.cases import CASES, Case
from benchmarks.quenches import KINDS
from benchmarks.timing import Checkout, Place, Round

TOP = Path(__file__).parents[1]


def test_every_benchmark_still_imports():
    paths = (path.relative_to(TOP) for path in (TOP / "benchmarks").rglob("*.py"))
    modules = ", ".join(".".join(path.with_suffix("").parts) for path in paths)
    subprocess.run([sys.executable, "-c", f"import {modules}"], cwd=TOP, check=True)


def test_the_docs_show_the_published_figures():
    text = figures.DOCUMENT.read_text()
    assert text == figures.with_tables(text), "run `python -m benchmarks.figures`"
    shown_groups = {match[2] for match in figures.TABLE.finditer(text)}
    for series in figures.read():
        assert series.case in CASES and series.case.partition("/")[0] in shown_groups


def test_a_case_is_timed_in_turn_with_another_checkout(tmp_path):
    options = "--qubits=8", "--layers=6", "--rounds=1", "--reference", f"--out={tmp_path / 'out'}"
    command = [sys.executable, "-m", "benchmarks", "steps/64", "--against", f"env {sys.executable}", *options]
    subprocess.run([*command, "--", "--nodes", "1", "--cutoff", "1e-13"], cwd=TOP, check=True)
    found = figures.read(tmp_path / "out")
    assert [series.is_older for series in found] == [False, True, False, True]
    assert all(series.measures["z_error"][0] < 1e-5 and series.measures["wall_s"] for series in found)


@pytest.mark.parametrize("tolerance", [None, 1e-4])
def test_a_wrong_answer_stops_the_benchmark(tolerance, tmp_path):
    case = Case("hopping", 8, 8, 16, variants=("--max-bond 2",), tolerance=tolerance)
    with pytest.raises(SystemExit, match="WRONG ANSWER"):
        list(Round(case, 0, Place.of(None, None, False), tmp_path).run([Checkout.of([sys.executable])]))


@pytest.mark.parametrize("kind", KINDS)
def test_each_quench_fills_its_bond_and_agrees_with_its_exact_answer(kind):
    assert large_bonds.main([kind, "--size", "tiny", "--", "--threads", "1"])


def test_a_threshold_is_timed_against_a_cap_with_the_same_error():
    command = [
        sys.executable,
        "-m",
        "benchmarks.threshold",
        "--quick",
        "--seeds=1",
        "--only",
        "hubbard",
        "ising",
    ]
    assert "| ising |" in subprocess.check_output(command, cwd=TOP, text=True)


def test_the_cases_of_lending_fill_their_bonds_and_agree_with_their_exact_answers():
    command = [sys.executable, "-m", "benchmarks.lending", "short_chain", "hot_region", "--size", "tiny"]
    subprocess.run(command, cwd=TOP, check=True)


def test_replayed_layers_take_longer_than_their_computing_and_longer_on_slower_links(monkeypatch, capsys):
    monkeypatch.setattr(
        sys,
        "argv",
        ["spread_layers", "u1", "--gbit", "1", "10", "--bond", "8192", "--groups", "2", "--layers", "2"],
    )
    spread_layers.main()
    slow, fast = (
        [float(cell) for cell in row.split("|")[3:5]] for row in capsys.readouterr().out.splitlines()[2:]
    )
    assert slow[0] > 1.5 * fast[0] and fast[0] > fast[1] > 0
