"""Plans that promise too little, or that are for another place than the run.

A plan's trials end by the clock, so a test that rests on how far they get is not strict.
"""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import bondchain
from tests.command import shared_cluster
from tests.open_bugs.marks import given, open_bug

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def kicked(count, step_count, coupling, kick):
    circuit = QuantumCircuit(count)
    for _ in range(step_count):
        circuit.rx(kick, range(count))
        for first in 0, 1:
            circuit.rzz(coupling, range(first, count - 1, 2), range(first + 1, count, 2))
        circuit.barrier()
    return circuit


@open_bug("the model of echoes ignores what the trials saw of a bond", strict=False)
def test_the_plan_of_a_diluted_circuit_says_that_the_cap_binds():
    random, circuit = np.random.default_rng(2), QuantumCircuit(24)
    circuit.x(range(0, 24, 2))
    for _ in range(36):
        for at in [*range(0, 23, 2), *range(1, 23, 2)]:
            angle = random.choice([0.9, -0.9, 0, 0])
            circuit.rxx(angle, at, at + 1), circuit.ryy(angle, at, at + 1), circuit.rzz(angle / 2, at, at + 1)
        circuit.barrier()
    result = bondchain.run(circuit, 256, at_barriers=True, threads=1, progress=False)
    given(result.truncation_error > 1e-3, "the cap cuts")
    plan = bondchain.plan(circuit, 256, at_barriers=True, cores=1)
    assert plan.cap_binds_at_layer is not None or plan.warnings


@open_bug("only members from the middle of the sweep are studied", strict=False)
def test_the_plan_of_a_sweep_has_the_bond_of_its_last_point():
    circuit, points = kicked(16, 6, Parameter("coupling"), 1.4), [[0.002 * k] for k in range(1, 9)] + [[1.4]]
    widest = max(bondchain.run(circuit, 64, parameters=points, progress=False)[-1].bond_dimensions)
    plan = bondchain.plan(circuit, 64, parameters=points, cores=1)
    assert plan.largest_bond >= widest / 2


@open_bug("no memory is counted for the result of one circuit")
def test_the_plan_of_a_series_has_room_for_its_result():
    circuit, options = kicked(12, 120, 0.3, 0.4), {"density_matrices": "0-7", "cores": 1}
    last, series = (bondchain.plan(circuit, 4, at_barriers=each, **options) for each in (False, True))
    matrices_bytes = 119 * 4**8 * 16
    assert series.peak_bytes - last.peak_bytes >= matrices_bytes / 2


@open_bug("every bond is cut to the cap before the first gate")
def test_the_plan_has_room_for_a_start_state_that_is_wider_than_the_cap():
    random, bonds = np.random.default_rng(0), [min(2**at, 2 ** (40 - at), 64) for at in range(41)]
    tensors = [random.normal(size=(bonds[at], 2, bonds[at + 1])) for at in range(40)]
    (circuit := QuantumCircuit(40)).rzz(0.3, 0, 1)
    plan = bondchain.plan(circuit, 4, start_state=bondchain.State.from_arrays(tensors), cores=1)
    assert plan.state_bytes >= sum(each.nbytes for each in tensors)


@open_bug("only `run` follows a kept state to its cluster")
def test_the_plan_of_a_stage_is_for_the_cluster_that_keeps_its_start(tmp_path, monkeypatch):
    monkeypatch.delenv("BONDCHAIN_SERVER", raising=False)
    step = kicked(8, 2, 0.8, 0.9)
    with shared_cluster(tmp_path / "cluster", nodes=1) as where:
        first = bondchain.run(step, 16, keep_state=True, progress=False, **where)
        second = bondchain.run(step, after=first, progress=False)
        given(second.state.name.startswith("run:"), "the stage runs on the cluster")
        assert "cluster" in bondchain.plan(step, after=first).where
