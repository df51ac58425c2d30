"""`bondchain report`: the page, the figures, and the command that the page gives."""

import html
import json
import re
import shlex
import subprocess

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm3, qpy
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparsePauliOp

import bondchain as package
from bondchain.frontend.run import as_ladder
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.request import Request
from bondchain.report.figures import plates
from bondchain.report.page import page
from bondchain.report.repeating import command
from bondchain.results.assembly import assemble
from bondchain.results.result import Frame, Origin
from tests.circuits import brickwork
from tests.command import BONDCHAIN, bondchain, result_of, workload
from tests.etcd_cluster import eventually
from tests.faults.jobs import HARMFUL_JOB
from tests.faults.scene import Traps
from tests.report.test_figures_against_results import check_figures

FIGURES = {"series", "observables", "caps", "convergence", "correlations"}
FIGURES |= {"entropies", "spectra", "bonds", "error"}


def test_the_page_stands_alone_and_its_command_repeats_the_run(tmp_path):
    circuit = workload("lab", tmp_path, 30, 12)
    (tmp_path / "wanted").write_text("\n".join(["m = 0.5 Z0 - X1", *(f"Z{i} Z{i + 1}" for i in range(29))]))
    options = [
        *("--max-bond", "4,8", "--cutoff", 1e-3, "--observables", tmp_path / "wanted", "--every-layers", 3),
        *("--entropies", "--spectrum", 3, "--correlations", "XY 0-4", "--amplitude", "1" * 30),
        *("--shots", 5, "--seed", 2, "--start-bits", "10" * 15, "--stop-below-fidelity", 1e-30),
    ]
    first = result_of("run", circuit, tmp_path, *options, "--nodes", 2, "--dir", tmp_path / "run")
    bondchain("report", "--dir", "run", "--figures", "figures", "--format", "svg", cwd=tmp_path, check=True)
    assert {path.name for path in (tmp_path / "figures").iterdir()} == {f"{name}.svg" for name in FIGURES}

    text = (tmp_path / "report.html").read_text()
    assert re.findall(r'(?:src|href)="(.{5})', text) == ["data:"] * len(FIGURES) and "<script" not in text
    assert first["state_digest"] in text and "cap 8</th>" in text
    shown, observables = map(html.unescape, re.findall("<pre>(.*?)</pre>", text, re.DOTALL))
    (tmp_path / "observables.txt").write_text(observables)
    bondchain(*shlex.split(shown.replace("\\\n", ""))[1:], "--out", "again.json", cwd=tmp_path, check=True)
    again = json.loads((tmp_path / "again.json").read_text())
    assert all(again[key] == first[key] for key in ("settings", "state_digest", "series", "samples"))


def test_the_command_takes_a_name_that_looks_like_an_observable_and_a_comma(tmp_path):
    first = package.run(workload("ising", tmp_path, 4, 2), 4, {"Z0, turned": "X0"})
    bondchain(*command(first)[1:], "--out", "again.json", cwd=tmp_path, check=True)
    assert package.load(tmp_path / "again.json").observables == {"Z0 turned": first.values[0]}
    assert "lost a comma" in page(first, [])


BONDS = [f"-1.0 Z{i % 5} Z{i % 5 + 1}" for i in range(40)]


@pytest.mark.parametrize(
    "observables",
    [
        {"energy": "\n".join(BONDS)},
        {"energy": " ".join(BONDS), "# of ones": "n0 + n1"},
        ["energy = " + " ".join(BONDS), "- Z0", " X1 +\n X2"],
    ],
)
def test_the_command_repeats_observables_that_a_file_would_read_otherwise(tmp_path, observables):
    first = package.run(workload("ising", tmp_path, 6, 4), 8, observables)
    shown, *listed = map(html.unescape, re.findall("<pre>(.*?)</pre>", page(first, []), re.DOTALL))
    (tmp_path / "observables.txt").write_text("".join(listed))
    bondchain(*shlex.split(shown.replace("\\\n", ""))[1:], "--out", "again.json", cwd=tmp_path, check=True)
    assert package.load(tmp_path / "again.json").observables == first.observables


@pytest.mark.parametrize("shots", [0, 4])
@pytest.mark.filterwarnings("ignore::UserWarning")
def test_runs_of_a_dynamic_circuit_at_two_caps_each_have_their_command(shots, tmp_path):
    (circuit := tmp_path / "drawn.qasm").write_text(
        'OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; creg c[1];'
        "ry(1.2) q[1]; cx q[1], q[2]; h q[0]; measure q[0] -> c[0]; h q[0];"
    )
    rungs = [package.run(circuit, cap, "Z1", shots=shots, seed=1) for cap in (1, 4)]
    commands = re.findall("<pre>(.*?)</pre>", page(as_ladder(rungs), []), re.DOTALL)
    for shown, rung in zip(commands, rungs, strict=True):
        words = shlex.split(html.unescape(shown).replace("\\\n", ""))[1:]
        bondchain(*words, "--out", "again.json", cwd=tmp_path, check=True)
        assert json.loads((tmp_path / "again.json").read_text())["state_digest"] == rung.state_digest


def test_a_conserved_quantity_is_a_flat_line():
    circuit = QuantumCircuit(6)
    for left in [0, 2, 4, 1, 3] * 4:
        circuit.rxx(0.7, left, left + 1)
        circuit.ryy(0.7, left, left + 1)
    total = " + ".join(f"Z{qubit}" for qubit in range(6))
    first_plate = plates(package.run(circuit, 8, total, start_bits="010101", every_layers=4))[0]
    assert np.ptp(first_plate.figure.axes[0].get_ylim()) >= 0.1


@pytest.fixture(scope="module")
def not_converged():
    """A cap that is far too small in the middle of the chain, and a tolerance that it cannot meet."""
    circuit = QuantumCircuit(48).compose(brickwork(12, 14), range(30, 42))
    with pytest.warns(UserWarning):
        return package.run(circuit, 4, tolerance=0.01, every_layers=1, correlations="ZZ 0 1 34 35")


def test_page_and_table_agree_with_the_warning_and_name_the_tolerance(not_converged):
    result = not_converged
    (layer,) = re.findall(r"from about layer (\d+)", " ".join(result.warnings))
    headline = re.search('<dl class="headline">.*?</dl>', page(result, []))[0]
    assert f"not converged from layer {layer}<" in headline
    assert "tolerance of 0.01</dt><dd>not met" in headline
    table = repr(not_converged)  # Its rows end before the first qubit that has not converged.
    assert f"the first from layer {layer}." in table and "is not met" in table and re.search(r"\d\?", table)


def test_the_figures_mark_exactly_what_has_not_converged(not_converged):
    drawn = check_figures(not_converged)
    assert "Hatched" in drawn["observables"].caption and "Hatched" in drawn["correlations"].caption


def test_no_name_is_obeyed_by_a_shell_or_a_terminal(tmp_path):
    (circuit := tmp_path / "--help ; touch x ;.qasm").write_text(qasm3.dumps(QuantumCircuit(2)))
    result = package.run(circuit, max_bond=2, observables={"--a;b": "Z0"})
    words = shlex.split(html.unescape(re.findall("<pre>(.*?)</pre>", page(result, []), re.DOTALL)[0]))
    assert str(circuit) in words and "touch" not in words
    assert "\x1b" not in repr(replace(result, observables={"\x1b[2J": 1.0}))


@pytest.mark.parametrize("qubits", [1, 2, 5])
@pytest.mark.parametrize("settings", [{}, {"max_bond": [1, 2], "every_layers": 1, "entropies": True}])
def test_an_empty_circuit_with_a_hostile_name(qubits, settings):
    name = "<script>$\\oops{$"
    wanted = {name: "Z0"} if settings else None
    result = package.run(QuantumCircuit(qubits, name=name), **{"max_bond": 2, **settings}, observables=wanted)
    assert "<script>" not in page(result, plates(result))


@pytest.mark.parametrize("every_layers", [None, 2])
def test_a_run_that_has_read_nothing_yet_still_has_its_bond_map(every_layers):
    header, frames = (
        Header(4, 4, 9, 6, 0, (), ""),
        [Frame(at, at, at / 9, (2, 4, 2), (2,)) for at in range(4)],
    )
    so_far = assemble(header, Truncation(4), Request(every_layers=every_layers), [], "")
    drawn = plates(result := so_far.with_origin(Origin("early.qasm"), frames))
    assert [plate.name for plate in drawn] == ["bonds", "error"] and "not finished" in page(result, drawn)


def test_a_run_can_be_reported_while_it_goes_on(tmp_path):
    circuit, folder = workload("lab", tmp_path, 40, 20_000), tmp_path / "run"
    options = ["--max-bond", "64", "--every-layers", "10", "--nodes", "2", "--dir", folder]
    with subprocess.Popen([BONDCHAIN, "run", circuit, *options], stderr=subprocess.PIPE, text=True) as run:
        try:
            assert any(line.split()[0] == "20" for line in run.stderr), "points are printed as they arrive"
            bondchain("report", "--dir", folder, cwd=tmp_path, check=True)
        finally:
            run.terminate()
    text = (tmp_path / "report.html").read_text()
    assert "not finished" in text and "Observables in time" in text


def test_the_report_of_a_failed_run_says_why_and_calls_no_value_final(tmp_path):
    traps, circuit = Traps(tmp_path / "traps"), workload("lab", tmp_path, HARMFUL_JOB.qubits, 50)

    def say(*words):
        return bondchain(*words, "--dir", "run", cwd=tmp_path, check=True).stdout

    def status():
        return json.loads(say("status", "--json"))

    def report(*words):
        bondchain("report", *words, cwd=tmp_path, check=True)
        return (tmp_path / "report.html").read_text()

    traps.put("hold", layer=20)
    traps.arm("harmful gate", "raise", once=False)
    subprocess.run(
        [
            *traps.launcher,
            BONDCHAIN,
            "cluster",
            "up",
            "--nodes",
            "2",
            "--machines",
            "2",
            "--dir",
            tmp_path / "run",
        ],
        check=True,
    )
    try:
        say("submit", circuit, "--max-bond", 8, "--every-layers", 4)
        eventually(lambda: status()["point_count"] > 1)
        traps.remove("hold")
        eventually(lambda: status()["state"] == "failed")
        say("result", "r1", "--partial", "--out", "so-far.json")
        pages = [report("--dir", "run"), report("so-far.json")]
    finally:
        say("cluster", "down")
    for text in *pages, report("--dir", "run"):
        assert re.search(r"The run has failed: [^<]*ArithmeticError", text) and "not finished" not in text
        assert "Final values" not in text and re.search(r"<h2>Values after \d+ of \d+ gates", text)


def test_a_list_that_lacks_members_is_not_taken_for_finished():
    result = package.run([brickwork(3, 2)] * 2, 4).with_origin(Origin(unfinished="The run was cancelled."))
    assert "The run was cancelled. These are its first 2 members." in page(result, [])


@pytest.mark.parametrize("arguments", [[], ["missing.json"], ["junk.json"], ["--dir", "."]])
def test_bad_input_gets_one_message(arguments, tmp_path):
    (tmp_path / "junk.json").write_text("{}")
    done = bondchain("report", *arguments, cwd=tmp_path)
    assert done.returncode == 2 and "To fix" in done.stderr and not (tmp_path / "report.html").exists()


def test_a_folder_that_is_used_again_is_not_reported_with_an_earlier_runs_result(tmp_path):
    def say(*words, check=True):
        return bondchain(*words, "--dir", "run", cwd=tmp_path, check=check)

    for name, gate in ("first", "h"), ("second", "x"):
        source = f'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; {gate} q[0]; cx q[0], q[1];'
        (tmp_path / f"{name}.qasm").write_text(source)
    say("run", "first.qasm", "--max-bond", 2)
    say("cluster", "up", "--nodes", 1)
    try:
        say("delete", "r1")
        say("submit", "second.qasm", "--max-bond", 2)
    finally:
        say("cluster", "down")
    for _ in "as it is", "as an earlier version left it":
        refused = say("report", check=False)
        assert refused.returncode and "r2" in refused.stderr and not (tmp_path / "report.html").exists()
        note = tmp_path / "run" / "coordinator" / "result-of"
        if note.exists():
            note.rename(tmp_path / "note")

    (tmp_path / "note").rename(note)
    say("run", "second.qasm", "--max-bond", 2)
    say("report")
    assert "second.qasm" in (tmp_path / "report.html").read_text()


def test_the_command_repeats_one_point_of_a_sweep(tmp_path):
    circuit = QuantumCircuit(2)
    circuit.ry(Parameter("b"), 0), circuit.rx(Parameter("a"), 1), circuit.cx(0, 1)
    (tmp_path / "sweep.qasm").write_text(qasm3.dumps(circuit))
    point = package.run(tmp_path / "sweep.qasm", 4, parameters=[[0.2, 0.1], [0.7, 1 / 3]])[1]
    ((name, text),) = re.findall("<summary>(.*?)</summary><pre>(.*?)</pre>", page(point, []))
    (tmp_path / name).write_text(text)
    bondchain(*command(point)[1:], "--out", "again.json", cwd=tmp_path, check=True)
    assert package.load(tmp_path / "again.json").values.ravel() == pytest.approx(point.values)


@pytest.mark.parametrize("name", ["caps", "h=0.5", "a.qasm"])
def test_a_runs_name_is_not_taken_for_its_file(name):
    result = package.run(QuantumCircuit(2), 2).with_origin(Origin(name))
    assert command(result)[2] == "CIRCUIT" and "CIRCUIT is its file" in page(result, [])


def test_the_command_runs_its_own_circuit_beside_another_of_that_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "sub").mkdir()
    for folder, layers in ("sub", 3), (".", 2):
        (tmp_path / folder / "kicked.qasm").write_text(qasm3.dumps(brickwork(4, layers)))
    with (tmp_path / "sub" / "both.qpy").open("wb") as file:
        qpy.dump([brickwork(4, 3), brickwork(4, 2)], file)
    alone, listed = package.run("sub/kicked.qasm", 4), package.run(["kicked.qasm", "sub/kicked.qasm"], 4)
    for result in alone, listed[1]:
        bondchain(*command(result)[1:], "--out", "again.json", cwd=tmp_path, check=True)
        assert package.load("again.json").state_digest == result.state_digest
    assert command(package.run("sub/both.qpy", 4)[0])[2] == "CIRCUIT"


def test_a_climb_that_has_not_ended_has_no_command_of_another_job():
    ended = package.run(brickwork(12, 10), 64, "Z5", tolerance=1e-5)
    assert "--tolerance" in page(ended, []) and len(ended.ladder) > 1
    text = page(replace(ended, tolerance_met=None), [])
    assert "bondchain run" not in text and "No command gives these numbers" in text


@pytest.mark.parametrize(("options", "count"), [({"error_bars": True}, 1), ({}, 2)])
@pytest.mark.filterwarnings("ignore::UserWarning")
def test_runs_that_one_job_would_not_make_each_have_their_command(options, count):
    runs = [package.run(brickwork(8, 8), cap, "Z3", threshold=1e-6, **options) for cap in (4, 8)]
    assert page(runs[1] if options else as_ladder(runs), []).count("bondchain run") == count


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_an_evolution_is_drawn_and_judged_by_its_times():
    terms = [("ZZ", [at, at + 1], 1) for at in range(11)] + [("X", [at], 1) for at in range(12)]
    times, observables = [0, 0.1, 0.2, 0.5, 1, 3], [f"Z{at}" for at in range(12)]
    energy = SparsePauliOp.from_sparse_list(terms, 12)
    result = package.evolve(energy, max_bond=4, times=times, observables=observables, error_bars=True)
    drawn = plates(result)
    curves = next(plate for plate in drawn if plate.name == "series").figure.axes[0]
    assert curves.get_xlabel() == "time" and list(curves.lines[0].get_xdata()) == times
    titles = {
        title
        for plate in drawn
        for axes in plate.figure.axes
        for title in (axes.get_xlabel(), axes.get_ylabel())
    }
    text = page(result, []) + str(result)
    assert "layer" not in titles and "from t = " in text and not re.search("(from|about) layer", text)
