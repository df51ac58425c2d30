"""Calls from Python that end otherwise than they should."""

import subprocess
import sys
import warnings

import numpy as np
import pytest

import bondchain
from benchmarks import noisy_circuits
from bondchain import BadInput
from bondchain.frontend import density
from bondchain.primitives import Sampler
from tests.hamiltonians.exact import text
from tests.hamiltonians.test_ground import heisenberg
from tests.open_bugs.marks import given, open_bug
from tests.open_bugs.test_plans import kicked

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

READING_THAT_DOES_NOT_FIT = """
import resource, psutil, bondchain
from qiskit import QuantumCircuit

circuit = QuantumCircuit(20)
bondchain.run(circuit, 4, progress=False)
circuit.h(range(10)), circuit.cx(range(10), range(10, 20))
resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + 200 * 2**20,) * 2)
try:
    bondchain.run(circuit, 1024, "Z3", keep_order=True, charge_distributions="Z 0-9", threads=1)
except (bondchain.BadInput, bondchain.RunFailed):
    pass
"""


# A run that is slow enough leaves for a cluster, which has the guard.
@open_bug("the threads of a short run get no grant of memory", strict=False)
def test_a_short_run_whose_reading_does_not_fit_ends_with_advice():
    done = subprocess.run([sys.executable, "-c", READING_THAT_DOES_NOT_FIT], capture_output=True, text=True)
    given(done.returncode == 0 or "MemoryError" in done.stderr, f"only the memory is short: {done.stderr}")
    assert done.returncode == 0


@open_bug("the run counts as stopped before its end")
def test_a_callback_that_stops_at_the_last_point_leaves_the_state(tmp_path):
    options = {"at_barriers": True, "save_state": tmp_path / "state", "progress": False}
    result = bondchain.run(kicked(10, 5, 0.7, 0.9), 32, "Z5", on_series=lambda own: len(own) == 5, **options)
    given(result.gate_index == result.gate_count, "all gates have run")
    assert (tmp_path / "state").exists()


@open_bug("the sampler's observable passes for a mean")
def test_a_sampler_is_not_pointed_to_the_density_method(monkeypatch):
    monkeypatch.setattr(density, "LEAST_HINTED_S", 0)
    monkeypatch.setattr(density, "LEAST_HINTED_GAIN", 1e-6)
    with warnings.catch_warnings(record=True, action="always") as caught:
        Sampler(4).run([noisy_circuits.xxz(4, 2).measure_all(inplace=False)], shots=20).result()
    assert not [each for each in caught if "density" in str(each.message)]


@open_bug("the tolerance changes the step, and so the program", raises=BadInput)
def test_an_evolution_can_be_given_a_tighter_tolerance_in_its_folder(tmp_path):
    options = {"max_bond": 8, "times": [1], "start_bits": "0101", "nodes": 1, "threads": 1, "progress": False}
    for tolerance in 1e-2, 1e-6:
        assert bondchain.evolve(
            text(heisenberg(4)), tolerance=tolerance, dir=tmp_path, **options
        ).tolerance_met


@open_bug("each time forces a tiny step, whose signal the first rungs cut")
def test_an_evolution_with_many_times_meets_its_tolerance_in_three_rungs():
    terms = [f"-Z{at} Z{at + 1}" for at in range(5)] + [f"X{at}" for at in range(6)]
    options = {"tolerance": 1e-4, "trust": "estimate", "progress": False}
    result = bondchain.evolve(terms, np.linspace(0, 2, 101), 64, ["Z2", "Y0", "X2 X3"], **options)
    assert result.tolerance_met and len(result.rungs) <= 3
