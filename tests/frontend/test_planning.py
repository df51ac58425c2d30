"""`bondchain.plan`. Here it may take as long as it likes, so that nothing depends on the clock."""

import warnings
from functools import partial

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate, real_amplitudes

import bondchain
from benchmarks import lattices
from bondchain.planning import lists, study
from tests.command import workload

pytestmark = pytest.mark.filterwarnings("ignore:Truncation")


@pytest.fixture(autouse=True)
def unhurried(monkeypatch):
    for name in "LEAST_S", "FIRST_GUESS_S", "USUAL_MOST_S", "MOST_S":
        monkeypatch.setattr(study, name, 1e4)
    monkeypatch.setattr(lists, "LEAST_SAMPLE_S", 1e4)


def quietly(function, *arguments, **options):
    with warnings.catch_warnings(action="ignore"):
        return function(*arguments, progress=False, **options)


def test_it_tells_from_which_layer_and_point_the_cap_binds(tmp_path):
    """Each layer doubles the bonds, so the seventh is the first that 64 cannot hold."""
    circuit = workload("lab", tmp_path, 16, 10)
    plan = bondchain.plan(circuit, 64, every_layers=2)
    assert (plan.cap_binds_at_layer, plan.cap_binds_at_point, plan.largest_bond) == (7, 4, 64)
    exact = bondchain.plan(circuit, 256)
    assert exact.cap_binds_at_layer is None and "will not bind" in str(exact)
    assert exact.state_bytes == 2 * sum(32 * 2**bits * 2 ** (bits + 1) for bits in range(8))


def test_it_has_the_route_and_the_symmetry_of_the_run():
    circuit = lattices.ising(lattices.grid(3, 4), 2)
    plan, result = bondchain.plan(circuit, 32), quietly(bondchain.run, circuit, 32)
    assert (plan.gate_count, plan.symmetry) == (result.gate_count, result.symmetry.describe())
    assert result.swap_count and f"{result.swap_count} swaps" in plan.route


@pytest.mark.parametrize("trust", ["bars", "estimate"])
def test_a_short_climb_is_known_exactly(trust, tmp_path):
    circuit, options = workload("ising", tmp_path, 14, 20), {"tolerance": 1e-3, "trust": trust}
    rungs = quietly(bondchain.run, circuit, **options).rungs
    assert bondchain.plan(circuit, **options).caps == tuple(rung.max_bond for rung in rungs) and rungs[1:]


def test_a_job_that_no_host_could_hold_is_planned_from_small_states(tmp_path, monkeypatch):
    monkeypatch.setattr(study, "room_bytes", lambda: 2**26)
    with pytest.warns(UserWarning, match="will not fit"):
        plan = bondchain.plan(workload("lab", tmp_path, 100, 40), 65536, precision="double")
    assert plan.state_bytes == pytest.approx(32 * 65536**2 * (68 + 4 / 3), rel=0.01)
    assert plan.cap_binds_at_layer == 17 and "in the memory" in plan.warnings[0]


def test_the_branches_of_a_large_density_matrix_count(tmp_path):
    circuit, options = workload("lab", tmp_path, 60, 12), {"threads": 2, "nodes": 1, "precision": "double"}
    plain = bondchain.plan(circuit, 64, **options)
    large = bondchain.plan(circuit, 64, density_matrices=["6 12 18 24 30 36 42 52"], **options)
    branches_bytes = 128 * 129 // 2 * 16 * 64**2  # Once seven qubits are open.
    assert large.peak_bytes > large.least_bytes > branches_bytes > plain.least_bytes


def test_a_start_state_and_a_bra_count(tmp_path):
    state = quietly(bondchain.run, workload("lab", tmp_path, 14, 8), 128, keep_state=True).state
    step = workload("ising", tmp_path, 14, 2)
    alone, started = bondchain.plan(step, 128), bondchain.plan(step, 128, start_state=state)
    assert (alone.largest_bond, started.largest_bond) == (2, 128)
    assert bondchain.plan(step, 128, start_state=state, bra=state).least_bytes > started.least_bytes
    assert bondchain.plan([step, step], 128, start_state=state).largest_bond == 128


def test_a_start_state_that_is_too_large_is_known_only_by_its_survey(tmp_path, monkeypatch):
    quietly(bondchain.run, workload("fsim", tmp_path, 30, 6), 64, save_state=tmp_path / "state")
    hops = QuantumCircuit(30)
    for left in [*range(0, 29, 2), *range(1, 29, 2)] * 2:
        hops.append(XXPlusYYGate(1.0), [left, left + 1])
    planned = partial(bondchain.plan, hops, 64, start_state=tmp_path / "state")
    tried = planned()
    monkeypatch.setattr("bondchain.frontend.planning.room_bytes", int)
    monkeypatch.delattr("bondchain.reference.state.load_state")
    with pytest.warns(UserWarning, match="too large to be tried"):
        assert planned(bra=tmp_path / "state").state_bytes == pytest.approx(tried.state_bytes, rel=0.2)


def test_of_a_long_sweep_only_some_points_are_compiled():
    ansatz = real_amplitudes(6)
    points = np.random.default_rng(0).random((400, ansatz.num_parameters))
    short, long = (bondchain.plan(ansatz, 8, parameters=each) for each in (points[:40], points))
    assert long.gate_count == 10 * short.gate_count and "12.50%" in long.basis


def test_lists_sweeps_and_shots_count_all_their_members():
    ansatz, measured = real_amplitudes(6), QuantumCircuit(3, 1)
    measured.h(0), measured.cx(0, 1), measured.measure(1, 0), measured.cx(1, 2), measured.h(1)
    points = np.random.default_rng(0).random((20, ansatz.num_parameters))
    listed = [ansatz.assign_parameters(point) for point in points[:3]]
    for circuit, options in (ansatz, {"parameters": points}), (listed, {}), (measured, {"shots": 50}):
        plan = bondchain.plan(circuit, 8, **options)
        assert plan.gate_count == quietly(bondchain.run, circuit, 8, **options).gate_count * options.get(
            "shots", 1
        )
        assert "100" in plan.basis


@pytest.mark.parametrize("qubit_count", [1, 3])
def test_a_circuit_without_gates_has_a_plan(qubit_count):
    assert bondchain.plan(QuantumCircuit(qubit_count), 64).largest_bond == 1


@pytest.mark.parametrize("options", [{"cores": 0}, {"cores": 2.5}, {"cores": 8, "server": "unused"}])
def test_bad_cores_are_refused(options):
    with pytest.raises(bondchain.BadInput, match="cores"):
        bondchain.plan(QuantumCircuit(2), 8, **options)


def test_it_sees_a_cut_that_is_over_within_a_few_layers():
    circuit, pairs = QuantumCircuit(12), QuantumCircuit(12)
    for first in (0, 1) * 1000:
        circuit.cx(range(first, 11, 2), range(first + 1, 12, 2))
    for pair in range(6):  # Nested, they need a bond of 64.
        pairs.ry(1, 5), pairs.cx(5, 6)
        for qubit in range(5, pair, -1):
            pairs.swap([qubit, 11 - qubit], [qubit - 1, 12 - qubit])
    circuit.compose(pairs, inplace=True)
    circuit.rz(0.3, range(12)), circuit.cz([4, 6], [5, 7]), circuit.cz([4, 6], [5, 7])
    circuit.compose(pairs.inverse(), inplace=True)
    for cap in 16, 32, 64, 128:
        is_cut = quietly(bondchain.run, circuit, cap, "Z0").truncation_error > 1e-6
        assert (bondchain.plan(circuit, cap, "Z0").cap_binds_at_layer is not None) == is_cut == (cap < 64)


def test_shots_with_entropies_of_reordered_qubits_have_a_plan():
    circuit = QuantumCircuit(9, 1)
    circuit.h(8), circuit.measure(8, 0), circuit.h([0, 1, 2, 3, 8]), circuit.cx(range(4), range(4, 8))
    assert bondchain.plan(circuit, 16, "Z0", shots=4, seed=1, entropies=True).largest_bond >= 2
