"""Real runs whose sites are wide, but in blocks, on nodes with little memory."""

import json
import resource
import subprocess
import time
from contextlib import suppress
from functools import partial

import psutil
import pytest

from benchmarks.free_fermions import exact_z
from benchmarks.workloads import write
from tests.command import BONDCHAIN, bondchain, workload

QUBITS, STEPS, CAP = 24, 4, 3000  # Were it dense, one gate would take 1.6 GiB at the very least.
READINGS = "--error-bars", "--at-barriers", "--entropies", "--shots", 64, "--seed", 1


@pytest.fixture(scope="module")
def circuit(tmp_path_factory):
    return write(
        tmp_path_factory.mktemp("wide") / "quench.qasm", "two_charges", QUBITS, STEPS, barrier_every=1
    )


def check_answer(path):
    result = json.loads(path.read_text())
    assert max(result["bond_dimensions"]) > 2500
    found = [result["observables"][f"Z{qubit}"] for qubit in range(QUBITS)]
    assert found == pytest.approx(exact_z("two_charges", QUBITS, STEPS, 0), abs=1e-6)


@pytest.mark.parametrize(
    "command", [("reference",), ("run", "--nodes", 1, "--threads", 2)], ids=lambda c: c[0]
)
def test_a_run_by_blocks_is_not_refused_for_what_dense_gates_would_need(circuit, tmp_path, command):
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (3 * 2**30,) * 2)
    out = tmp_path / "result.json"
    done = bondchain(*command, circuit, "--max-bond", CAP, *READINGS, "--out", out, preexec_fn=limit)
    assert done.returncode == 0, done.stderr
    check_answer(out)


def test_nodes_keep_within_the_hosts_limit(circuit, tmp_path):
    out, folder, peaks = tmp_path / "result.json", tmp_path / "run", {}
    options = (
        "--max-bond",
        CAP,
        "--nodes",
        2,
        "--threads",
        2,
        "--memory",
        "1600M",
        "--dir",
        folder,
        "--out",
        out,
    )
    with subprocess.Popen([BONDCHAIN, *map(str, ("run", circuit, *options, *READINGS))]) as run:
        while run.poll() is None:
            for path in folder.glob("processes/n[01]*"):
                with suppress(OSError, ValueError, psutil.Error):
                    pid = json.loads(path.read_text())["pid"]
                    peaks[pid] = max(peaks.get(pid, 0), psutil.Process(pid).memory_info().rss)
            time.sleep(0.02)
    assert run.returncode == 0
    check_answer(out)
    assert len(peaks) == 2 and max(peaks.values()) <= 800 * 2**20


def test_a_run_that_outgrows_the_limit_says_so(tmp_path):
    circuit = workload("lab", tmp_path, 26, 14)
    done = bondchain("run", circuit, "--max-bond", 4096, "--threads", 2, "--nodes", 1, "--memory", "400M")
    assert done.returncode and "outgrown the memory" in done.stderr and "Traceback" not in done.stderr


@pytest.mark.parametrize(("size", "message"), [("32", "not an amount of memory"), ("1G", "256 MiB")])
def test_a_limit_that_cannot_serve_is_refused(circuit, size, message):
    done = bondchain("run", circuit, "--max-bond", 4, "--nodes", 4, "--memory", size)
    assert done.returncode and message in done.stderr and "Traceback" not in done.stderr
