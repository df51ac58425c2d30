"""Each way to end a climb where its estimates met the tolerance gives the result of `--trust estimate`."""

import json
import signal
import subprocess

import pytest
from qiskit import QuantumCircuit, qasm2

import bondchain as package
from bondchain.frontend.display import Display
from bondchain.reference.state import load_state
from tests.command import BONDCHAIN, bondchain, result_of, shared_cluster
from tests.results.test_error_bars import quench

# The estimates meet this at once. The whole climb would take many minutes, so no stop comes too late.
CAP, TOLERANCE = 2048, 0.02
SETTINGS = "--max-bond", str(CAP), "--tolerance", str(TOLERANCE), "--observe", "Z0", "--cutoff", "1e-6"
COMPARED = "observables", "error_estimates", "error_bars", "rungs", "state_digest", "trust", "tolerance_met"


@pytest.fixture(scope="module")
def circuit(tmp_path_factory):
    """What the cutoff takes near qubit 0 is too much for the bars. A scrambler far away fills every cap."""
    built, path = quench(0, 104), tmp_path_factory.mktemp("circuit") / "circuit.qasm"
    built.compose(quench(20, 8), inplace=True)
    for _ in range(20):
        built.rx(1.4, range(80, 104))
        built.rz(0.7, range(80, 104))
        for first in 80, 81:
            built.rzz(1.3, range(first, 103, 2), range(first + 1, 104, 2))
    qasm2.dump(built, path)
    return path


@pytest.fixture(scope="module")
def expected(circuit):
    found = result_of("reference", circuit, circuit.parent, *SETTINGS, "--trust", "estimate")
    assert found["tolerance_met"]
    return compared(found)


def compared(result: dict) -> dict:
    return {key: result[key] for key in COMPARED}


def interrupt_when_told(words: str, *arguments: object) -> tuple[int, str]:
    command = [BONDCHAIN, "run", *map(str, arguments), *SETTINGS, "--nodes", "1"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        assert any(words in line for line in run.stderr)
        run.send_signal(signal.SIGINT)
        said = run.stderr.read()
    return run.returncode, said


def test_an_interrupt_keeps_the_result_and_the_state_of_a_run_that_would_be_lost(circuit, expected, tmp_path):
    out, state = tmp_path / "out", tmp_path / "state"
    code, said = interrupt_when_told("(Ctrl-C)", circuit, "--out", out, "--save-state", state)
    assert code == 0 and "The climb was interrupted" in said
    assert compared(result := json.loads(out.read_text())) == expected
    assert [len(site.schmidt) for site in load_state(state)[1:]] == result["bond_dimensions"]


@pytest.mark.filterwarnings("ignore:.*(pessimistic fidelity|Not converged)")
def test_an_interrupt_in_python_keeps_the_result_and_the_state(circuit, expected, monkeypatch):
    def say(_: Display, line: str, style: str = "") -> None:
        if "(Ctrl-C)" in line:
            raise KeyboardInterrupt

    monkeypatch.setattr(Display, "say", say)
    with pytest.warns(UserWarning, match="The climb was interrupted"):
        result = package.run(circuit, CAP, "Z0", tolerance=TOLERANCE, cutoff=1e-6, nodes=1)
    assert compared(json.loads(result.to_json())) == expected


def test_a_run_in_a_folder_is_repeated_with_the_option(circuit, expected, tmp_path):
    folder = tmp_path / "run"
    code, _ = interrupt_when_told("repeat it with --trust estimate", circuit, "--dir", folder)
    result = result_of("run", circuit, tmp_path, *SETTINGS, "--dir", folder, "--trust", "estimate")
    assert code != 0 and compared(result) == expected
    history = map(json.loads, bondchain("history", "--dir", folder).stdout.splitlines())
    finished = [event["member"] for event in history if event["event"] == "member_done"]
    assert len(finished) == len(set(finished)) >= 2
    bondchain("verify", "--dir", folder, check=True)


def test_on_a_cluster_it_is_accepted_while_somebody_waits(circuit, expected, tmp_path, monkeypatch):
    with shared_cluster(tmp_path / "cluster", nodes=1) as access:
        for name, value in access.items():
            monkeypatch.setenv(f"BONDCHAIN_{name.upper()}", value)
        run = bondchain("submit", circuit, *SETTINGS, check=True).stdout.strip()
        command = [BONDCHAIN, "result", run, "--wait", "--out", tmp_path / "out"]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as waiter:
            assert any(f"bondchain accept {run}" in line for line in waiter.stderr)
            assert "the error estimates meet the tolerance at threshold" in bondchain("status", run).stdout
            bondchain("suspend", run, check=True)
            said = bondchain("accept", run, check=True).stderr
            waiter.stderr.read()
        assert compared(json.loads((tmp_path / "out").read_text())) == expected
        assert f"ends at threshold {expected['rungs'][-1]['threshold']:.2g} " in said
        assert bondchain("accept", run, check=True).stderr == said  # A repeat does no harm.

        too_fine = *SETTINGS[:2], "--tolerance", 1e-11, *SETTINGS[4:]
        unmet = bondchain("submit", circuit, *too_fine, check=True).stdout.strip()
        said = bondchain("accept", unmet, check=True).stderr
        assert f"run {unmet} goes on" in said and "--partial" in said
        bondchain("cancel", unmet, check=True)

        plain = bondchain("submit", circuit, "--max-bond", 2, check=True).stdout.strip()
        assert "cannot end early" in bondchain("accept", plain).stderr


def test_a_tolerance_that_is_met_says_which_readings_it_does_not_cover():
    circuit = QuantumCircuit(3)
    circuit.h(0), circuit.cx([0, 1], [1, 2])
    with pytest.warns(UserWarning, match="covers only observables"):
        assert package.run(circuit, 8, "Z0", tolerance=1e-3, density_matrices=[(0, 2)]).tolerance_met
