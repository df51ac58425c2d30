"""Jobs that run in the caller's process give their results whatever state that process is in."""

import subprocess
import sys
import threading

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.noise import NoiseModel, depolarizing_error

import bondchain
from bondchain.frontend import execution, own_threads
from bondchain.mps.tiles import TilePace
from bondchain.primitives import Estimator

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
QUIET = {"progress": False}


def kicked(count=20, angle=0.4, steps=5):
    circuit = QuantumCircuit(count)
    for _ in range(steps):
        circuit.rx(angle, range(count))
        circuit.rz(0.3, range(count))
        for at in [*range(0, count - 1, 2), *range(1, count - 1, 2)]:
            circuit.rzz(0.5, at, at + 1)
        circuit.barrier()
    return circuit


def noisy_mean():
    (noise := NoiseModel()).add_all_qubit_quantum_error(depolarizing_error(0.01, 2), ["rzz"])
    return bondchain.run(kicked(6), 16, "Z3", noise_model=noise, method="density", threads=3, **QUIET).values


JOBS = {
    "bars": lambda: bondchain.run(kicked(), 32, "Z3", error_bars=True, threads=3, **QUIET).errors,
    "climb": lambda: bondchain.run(kicked(), 32, "Z3", tolerance=1e-4, threads=3, **QUIET).values,
    "series": lambda: bondchain.run(kicked(), 16, "Z3", at_barriers=True, threads=3, **QUIET).series.values,
    "traversal": lambda: bondchain.run(kicked(), 16, "Z3 X17", exact_readout=True, threads=3, **QUIET).values,
    "density": noisy_mean,
    "estimator": lambda: Estimator(16).run([(kicked(), SparsePauliOp("Z" * 20))]).result()[0].data.evs,
    "gradient": lambda: bondchain.gradient(kicked(8, Parameter("a")), 8, "Z3", parameters=[0.1], **QUIET)[1],
}


@pytest.fixture(autouse=True)
def no_cluster(monkeypatch):
    monkeypatch.setattr(execution, "CLUSTER_START_S", 600.0)


@pytest.fixture
def eager_threads(monkeypatch):
    monkeypatch.setattr(own_threads, "PACE", TilePace(1e-4, 1e-5, 1e-5, 1.0, 0))
    monkeypatch.setattr(own_threads, "SHARED_STEP_S", 0)


@pytest.mark.parametrize("allowed_count", [0, 1])
@pytest.mark.parametrize("job", JOBS)
def test_a_thread_that_cannot_be_started_costs_only_time(job, allowed_count, eager_threads, monkeypatch):
    expected, start, allowed = JOBS[job](), threading.Thread.start, iter(range(allowed_count))

    def start_if_allowed(thread):
        if next(allowed, None) is None:
            raise RuntimeError("can't start new thread")
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", start_if_allowed)
    assert np.array_equal(JOBS[job](), expected)


@pytest.mark.parametrize("job", JOBS)
def test_a_caller_may_trap_every_floating_point_error(job):
    expected = JOBS[job]()
    with np.errstate(all="raise"):
        assert np.array_equal(JOBS[job](), expected) and np.geterr()["under"] == "raise"


def test_jobs_go_on_in_a_thread_once_the_main_thread_has_ended():
    script = """
import threading
from tests.frontend.test_callers_process import JOBS, execution, own_threads

execution.CLUSTER_START_S, own_threads.SHARED_STEP_S = 600.0, 0

def work():
    threading.main_thread().join()
    print(len([job() for job in JOBS.values()]))

threading.Thread(target=work).start()
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True)
    assert done.stdout.split() == [str(len(JOBS))], done.stderr
