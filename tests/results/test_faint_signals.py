"""Everyday circuits whose faint signals have fooled an estimate. No bar is fooled with it."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain
from benchmarks.calibration.climbs import climb
from benchmarks.calibration.exact import add_gates, by_free_fermions, by_state_vector
from benchmarks.calibration.families import bricks, hop, on_each, turn
from benchmarks.calibration.hard_families import filled
from benchmarks.calibration.traps import HADAMARD
from bondchain.mps.gate import Truncation

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def built(n, gates):
    add_gates(circuit := QuantumCircuit(n), gates)
    return circuit


def localised_ring():
    """An XXZ chain in random fields. Two probes feel its ends, and one weak bond joins them."""
    weak, count, dt = 4.6e-5, 67, 0.0916
    fields = [2.5, 1.8, -0.5, -1.9, -2.2, 0.2, -0.6, -2.5, 2.4, -2.1, 2.3, -2.3, 2.4]
    step = [(edge, turn(ZZ=dt / 5) if {0, 12} & {*edge} else hop(dt, ZZ=dt)) for edge in bricks(13)]
    step += [((qubit,), turn(Z=field * dt)) for qubit, field in enumerate(fields)]
    start = filled([3, 4, 5, 6]) + on_each([0, 12], HADAMARD)
    return start + [*step, ((0, 12), turn(ZZ=weak))] * count


def test_a_weak_bond_that_the_first_three_rungs_lose_makes_no_false_claim(monkeypatch):
    monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    gates, tolerance = localised_ring(), 2.8e-3
    (oracle,) = by_state_vector(13, [gates])
    options = {"tolerance": tolerance, "trust": "estimate", "keep_order": True}
    result = climb(built(13, gates), 1024, ["Z0 Y12"], np.inf, **options)
    errors = [abs(rung.values[0] - oracle(((0, "Z"), (12, "Y")))) for rung in result.ladder]
    assert min(errors[:3]) > tolerance > errors[-1] and result.tolerance_met
    assert all(error < rung.errors[0] for error, rung in zip(errors[2:], result.ladder[2:], strict=True))


@pytest.mark.parametrize("n", [200, 1000])
def test_a_long_chain_may_drift_no_more_in_all_than_a_short_one(n, monkeypatch):
    """A cat state, which takes minutes, has been off by 0.045 of the limits summed over its bonds."""
    monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    gates, tolerance = [(edge, turn(XX=0.02, ZI=0.3)) for edge in bricks(n)] * 3, 4.5e-4
    result = climb(built(n, gates), 64, ["Z9"], np.inf, tolerance=tolerance, trust="estimate")
    of_gates = Truncation(64, threshold=result.settings.threshold, drift=result.settings.drift).on_chain(n)
    assert 0 < 0.045 * n * of_gates.most_drift < tolerance / 10


def difference_and_its_error():
    """An ancilla reads a two-time correlation of an XXZ chain, with and without a small turn at the start."""
    step = [((left + 1, right + 1), hop(0.253, ZZ=0.1265)) for left, right in bricks(11)]
    first_kick = np.diag([1, 1, -1j, 1j])
    plain = on_each([0], HADAMARD) + filled(range(1, 12, 2)) + step * 5 + [((0, 6), first_kick)]
    plain += step * 10 + [((0, 7), np.diag([1, 1, 1, -1]))]
    both = [plain, [((6,), turn(Y=0.053)), *plain]]
    exact = [sum(o(((q, "Z"),)) for q in range(6)) for gates in both for o in by_state_vector(12, [gates])]
    half = " + ".join(f"Z{qubit}" for qubit in range(6))
    members = bondchain.run([built(12, gates) for gates in both], 34, half, error_bars=True, progress=False)
    difference = bondchain.weighted_sum(members, [1, -1])
    return difference, abs(difference.values[0] - (exact[0] - exact[1]))


def test_no_bar_vouches_for_a_difference_whose_steps_cancel_better_than_its_errors():
    difference, _ = difference_and_its_error()
    assert np.isnan(difference.errors[0])


@pytest.mark.parametrize("tolerance", [6e-6, 9e-6, 1.2e-5])
def test_a_distant_pair_that_has_only_begun_to_grow_meets_its_tolerance(tolerance, monkeypatch):
    """In ten small steps of an XXZ quench, three rungs get it equally wrong."""
    monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    gates = filled([2, 3, 6, 7, 10, 11]) + [(edge, hop(1 / 60, ZZ=0.0114)) for edge in bricks(13)] * 10
    (oracle,) = by_state_vector(13, [gates])
    options = {"tolerance": tolerance, "trust": "estimate", "cutoff": 1e-20}
    result = climb(built(13, gates), 64, ["X3 Y8"], np.inf, **options)
    assert result.tolerance_met
    assert abs(result.values[0] - oracle(((3, "X"), (8, "Y")))) < result.estimated_errors[0] < tolerance


@pytest.mark.parametrize("seed", [15, 19, 28, 47])
def test_distant_pairs_under_middling_steps_are_within_their_estimates(seed, monkeypatch):
    """One of them stands still between two rungs, at over twice the heaviest state that was dropped."""
    monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    rng, n = np.random.default_rng(seed), 22
    step = [((qubit,), turn(Z=rng.uniform(0.5, 1.2))) for qubit in range(n)]
    gates = filled(range(1, n, 2)) + (step + [(edge, hop(0.095)) for edge in bricks(n)]) * 21
    (oracle,) = by_free_fermions(n, [gates])
    pairs = [((a, "X"), (b, other)) for a in range(n) for b in range(a + 6, n) for other in "XY"]
    names = [" ".join(f"{letter}{qubit}" for qubit, letter in pair) for pair in pairs]
    result = climb(built(n, gates), 1024, names, np.inf, tolerance=1e-4, trust="estimate", keep_order=True)
    assert result.tolerance_met
    assert np.all(abs(result.values - list(map(oracle, pairs))) < result.estimated_errors)
