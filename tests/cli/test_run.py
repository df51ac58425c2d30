"""`bondchain run`, on real processes, against `bondchain reference`."""

import json
import os
import pty
import random
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.command import BONDCHAIN, bondchain, result_of, workload

HEAD = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
OBSERVABLES = ["--observe", "X10 Y11", "--observe", "Z0", "--observe", "Z3 X50 Y99"]


def clifford(folder: Path, qubits: int, layers: int) -> Path:
    """Its Schmidt values are all equal, so the last bit decides which half of them is kept."""
    rng = random.Random(1)
    gates = [
        f"{rng.choice(['h', 's', 'sx'])} q[{i}]; {rng.choice(['h', 'sx'])} q[{i + 1}]; cz q[{i}],q[{i + 1}];"
        for layer in range(layers)
        for i in range(layer % 2, qubits - 1, 2)
    ]
    (folder / "clifford.qasm").write_text(f"{HEAD}qreg q[{qubits}];\n" + "\n".join(gates))
    return folder / "clifford.qasm"


@pytest.fixture(scope="module", params=["scrambling", "degenerate"])
def truncated(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    circuit = (
        workload("lab", folder, 100, 400) if request.param == "scrambling" else clifford(folder, 100, 400)
    )
    expected = result_of("reference", circuit, folder, "--max-bond", 6, *OBSERVABLES)
    assert expected["truncation_error"] > 100
    return circuit, expected


@pytest.mark.parametrize(("nodes", "threads"), [(1, 1), (1, 4), (2, 1), (7, 1), (7, 4), (96, 1)])
def test_any_number_of_nodes_and_threads_gives_the_same_bits(truncated, nodes, threads, tmp_path):
    circuit, expected = truncated
    cluster = "--nodes", nodes, "--threads", threads, "--no-balance"  # So that every node takes part.
    result = result_of("run", circuit, tmp_path, "--max-bond", 6, *OBSERVABLES, *cluster)
    for key in ("state_digest", "observables", "truncation_error", "bond_dimensions", "program_digest"):
        assert result[key] == expected[key]


def test_large_bonds_with_moving_cuts_and_checkpoints_give_the_same_bits(tmp_path):
    circuit = workload("lab", tmp_path, 20, 16)
    expected = result_of("reference", circuit, tmp_path, "--max-bond", 200)
    cluster = "--nodes", 3, "--threads", 2, "--machines", 2, "--checkpoint-every", 0.1
    result = result_of("run", circuit, tmp_path, "--max-bond", 200, *cluster)
    assert max(result["bond_dimensions"]) == 200
    assert (result["state_digest"], result["observables"]) == (
        expected["state_digest"],
        expected["observables"],
    )


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("qreg q[1]; x q[0];", {"Z0": -1}),
        ("qreg q[2];", {"Z0": 1, "Z1": 1}),
        ("qreg q[3]; x q[2]; cx q[2],q[0];", {"Z0": -1, "Z1": 1, "Z2": -1}),
    ],
)
def test_more_nodes_than_qubits(body, expected, tmp_path):
    (tmp_path / "tiny.qasm").write_text(HEAD + body)
    result = result_of("run", tmp_path / "tiny.qasm", tmp_path, "--max-bond", 10**6, "--nodes", 5)
    assert result["observables"] == pytest.approx(expected)


def test_the_same_folder_gives_the_same_run_and_refuses_another(tmp_path):
    circuit, where = workload("lab", tmp_path, 8, 8), ("--dir", tmp_path / "run", "--nodes", 2)
    first = result_of("run", circuit, tmp_path, "--max-bond", 4, *where)
    refused = bondchain("run", circuit, "--max-bond", 5, *where)
    assert refused.returncode == 2 and "other settings" in refused.stderr
    again = result_of("run", circuit, tmp_path, "--max-bond", 4, *where)
    assert again["timing"]["gates_s"] == first["timing"]["gates_s"], "it was not computed again"


@pytest.mark.parametrize("command", ["run", "reference"])
@pytest.mark.parametrize(
    ("body", "arguments", "message"),
    [
        ("qreg q[2];\nflop q[0];", ["--max-bond", 4], "bad.qasm:4"),
        ("qreg q[2];", ["--max-bond", 4, "--observe", "Z2"], "qubit 2"),
        ("qreg q[2];", ["--max-bond", 0], "bond cap"),
        ("qreg q[2];", ["--max-bond", 4, "--cutoff", "nan"], "cutoff"),
        ("qreg q[2];", ["--max-bond", 4, "--out", "/nowhere/out.json"], "/nowhere"),
    ],
)
def test_bad_input_gets_one_message(command, body, arguments, message, tmp_path):
    (tmp_path / "bad.qasm").write_text(HEAD + body)
    done = bondchain(command, tmp_path / "bad.qasm", *arguments)
    assert (done.returncode, done.stdout) == (2, "")
    assert message in done.stderr and "To fix" in done.stderr and "Traceback" not in done.stderr


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_run_leaves_no_process_behind(how, tmp_path):
    circuit = workload("lab", tmp_path, 60, 3000)
    command = [BONDCHAIN, "run", circuit, "--max-bond", "128", "--nodes", "2", "--dir", tmp_path / "run"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
        assert any("gates" in line for line in run.stderr)
        family = psutil.Process(run.pid).children(recursive=True)
        assert len(family) >= 4
        run.send_signal(how)
        assert "Traceback" not in run.stderr.read()
    while any(map(is_alive, family)):
        time.sleep(0.05)


def test_an_interrupt_takes_a_checkpoint(tmp_path):
    circuit, folder = workload("lab", tmp_path, 60, 3000), tmp_path / "run"
    settings = ["--max-bond", "128", "--nodes", "2", "--checkpoint-every", "1e6", "--dir", folder]

    def status() -> dict:
        return json.loads(bondchain("status", "--dir", folder, "--json").stdout or "{}")

    with subprocess.Popen([BONDCHAIN, "run", circuit, *settings], stderr=subprocess.DEVNULL) as run:
        while not (gates_done := status().get("gates_done")):
            assert run.poll() is None
        run.send_signal(signal.SIGINT)
    assert (status()["saved_gate_index"] or 0) >= gates_done


def test_an_interrupt_says_how_long_it_waits_and_a_second_one_does_not_wait(tmp_path):
    circuit, folder = workload("lab", tmp_path, 60, 3000), tmp_path / "run"
    settings = "--max-bond", "128", "--nodes", "2", "--checkpoint-every", "1e6", "--grace", "1000"
    command = [BONDCHAIN, "run", circuit, *settings, "--dir", folder]

    def status() -> dict:
        return json.loads(bondchain("status", "--dir", folder, "--json").stdout or "{}")

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
        while not (seen := status()).get("gates_done"):
            assert run.poll() is None
        family = psutil.Process(run.pid).children(recursive=True)
        for node in (each for each in seen["processes"] if each["role"] == "node"):
            os.kill(node["pid"], signal.SIGSTOP)  # So the checkpoint cannot come.
        run.send_signal(signal.SIGINT)
        assert any("Taking a checkpoint, for at most 120 s" in line for line in run.stderr)
        run.send_signal(signal.SIGINT)
        assert "Traceback" not in run.communicate(timeout=100)[1]
    while any(map(is_alive, family)):
        time.sleep(0.05)
    assert not status()["saved_gate_index"]


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("settings", [[], ["--error-bars"]])
def test_a_terminal_shows_a_series_once(settings, tmp_path):
    circuit, screen = workload("ising", tmp_path, 6, 4), bytearray()
    reader, terminal = pty.openpty()
    command = [BONDCHAIN, "reference", circuit, "--max-bond", "4", "--every-layers", "2", *settings]
    with subprocess.Popen(command, stdout=terminal, stderr=terminal), suppress(OSError):
        os.close(terminal)
        while chunk := os.read(reader, 4096):
            screen += chunk
    os.close(reader)
    assert screen.count(b"  layer  ") == 1 and b"state digest" in screen


@pytest.mark.parametrize("observable", ["\u03c3 = Z0", " + ".join(["0.125 Z0 Z1"] * 20)])
def test_a_name_that_stdout_cannot_encode_costs_no_result(observable, tmp_path):
    """A series has a long name cut, with an ellipsis."""
    options = "--max-bond", 4, "--every-layers", 2, "--observe", observable
    latin = {"env": os.environ | {"PYTHONIOENCODING": "latin-1"}, "encoding": "latin-1"}
    done = bondchain("run", workload("ising", tmp_path, 4, 4), *options, **latin)
    assert done.returncode == 0 and "\\u" in done.stdout and "state digest" in done.stdout


@pytest.mark.parametrize("name", ["\u00e9", "\U0001d70e"])
def test_json_stays_json_if_stdout_cannot_encode_a_name(name, tmp_path):
    options = "--max-bond", 4, "--observe", f"{name} = Z0", "--out", "/dev/full"
    plain = os.environ | {"PYTHONIOENCODING": "ascii"}
    printed = bondchain("run", workload("ising", tmp_path, 4, 4), *options, env=plain).stdout
    assert list(json.loads(printed[printed.index("{") :])["observables"]) == [name]


def test_in_the_c_locale_a_name_costs_no_result_and_a_path_keeps_its_bytes(tmp_path):
    options = "--max-bond", 4, "--every-layers", 2, "--observe", " + ".join(["0.125 Z0 Z1"] * 20)
    plain = {"env": os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0"}, "cwd": tmp_path}
    done = bondchain("run", workload("ising", tmp_path, 4, 4), *options, "--out", "a.json", **plain)
    assert done.returncode == 0 and "\\u2026" in done.stdout
    assert bondchain("report", "a.json", "--out", "\u00e9.html", **plain).stdout == "\u00e9.html\n"
