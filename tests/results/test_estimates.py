"""Error estimates and `--trust`, against state vectors. benchmarks/calibration measures them at length."""

import json

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector

import bondchain
from benchmarks.calibration.search import try_trap
from bondchain.errors import BadInput
from bondchain.primitives import Estimator
from tests.results.test_error_bars import LOCAL, STRINGS, SUMS, exact, operator, quench, run, weak_link

pytestmark = pytest.mark.filterwarnings("ignore:.*(pessimistic fidelity|Not converged|The run stopped)")


def assert_tight(values: np.ndarray, estimates: np.ndarray, truth: np.ndarray, widest: float = 15) -> None:
    errors = np.abs(values - truth)
    assert errors.max() > 1e-5, "nothing was truncated, so this shows nothing"
    assert np.mean(errors <= estimates) >= 0.95
    assert np.median(estimates) < widest * errors.max()


@pytest.mark.parametrize("truncation", ["plain", "compensated"])
@pytest.mark.parametrize("caps", [[8, 16], [12, 16], [4, 16]], ids=str)
@pytest.mark.parametrize("operators", [LOCAL, STRINGS, SUMS], ids=["local", "strings", "sums"])
def test_estimates_hold_the_exact_values_and_are_tighter_than_the_bars(operators, caps, truncation):
    result = run(quench(14), caps, operators, truncation=truncation, error_bars=False)
    assert_tight(result.values, result.estimated_errors, exact(quench(14), operators), 30)
    assert not np.any(result.estimated_errors > result.errors / 2)


def test_each_point_of_a_series_and_each_entry_of_a_table_has_one_also_in_a_file(tmp_path):
    qubits, circuit = [0, 3, 4, 9, 13], quench(15, barrier_every=3)
    run(circuit, 16, LOCAL, correlations="ZZ 0 3 4 9 13", at_barriers=True).save(path := tmp_path / "out")
    result, written = bondchain.load(path), json.loads(path.read_text())
    series = result.series
    for at in 3, 4:
        assert_tight(series.values[at], series.estimated_errors[at], exact(quench(3 * at + 3), LOCAL))
    assert series.estimated_errors[0].max() < 1e-5
    assert written["error_estimates"] == {k: v[-1] for k, v in written["series"]["error_estimates"].items()}

    (table,), (estimates,) = result.correlations.values(), result.correlation_error_estimates.values()
    pairs = [operator(("Z", [a], 1)) @ operator(("Z", [b], 1)) for a in qubits for b in qubits]
    apart = ~np.eye(5, dtype=bool)
    assert_tight(table[apart], estimates[apart], exact(quench(15), pairs).reshape(5, 5)[apart])
    assert np.array_equal(next(iter(series.correlation_error_estimates.values()))[-1], estimates)
    assert "error estimates of ZZ" in repr(result) and f" {result.estimated_errors[0]:.1e} " in repr(result)


def test_a_result_that_was_saved_without_estimates_still_opens_and_prints(tmp_path):
    written = json.loads(run(quench(9), 16, "Z6", correlations="ZZ 3 4", every_layers=6).to_json())
    for part in written, written["series"], *written["ladder"]:
        del part["error_estimates"], part["correlation_error_estimates"]
    del written["trust"]
    (tmp_path / "old").write_text(json.dumps(written))
    result = bondchain.load(tmp_path / "old")
    assert np.isnan(result.estimated_errors).all() and result.trust == "bars"
    assert "error bar" in repr(result) and "error estimate" not in repr(result)


def test_one_observable_gets_the_estimate_that_it_has_among_many():
    assert run(quench(14), 16, "Z6").error_estimates["Z6"] == run(quench(14), 16).error_estimates["Z6"]


def test_a_value_that_gets_no_bar_still_gets_an_estimate_that_holds_it():
    circuit, truth = weak_link(100, 32, 0.9)
    result = run(circuit, 8)
    assert np.isnan(result.errors).mean() > 0.5
    assert_tight(result.values, result.estimated_errors, truth)
    assert result.estimated_errors.max() <= 2


def test_a_point_that_the_smaller_cap_did_not_reach_gets_an_estimate_that_holds_it():
    result = run(quench(30, barrier_every=1), 16, LOCAL, at_barriers=True, stop_below_fidelity=0.9)
    assert len(result.ladder[0].series) < len(result.series) < 30
    errors = np.abs(result.values - exact(quench(len(result.series)), LOCAL))
    assert np.all(errors < result.estimated_errors) and result.estimated_errors.max() <= 2


def test_what_the_cutoff_takes_counts_though_both_caps_agree():
    result = run(quench(10), 128, LOCAL, cutoff=1e-5)
    assert not result.drift.any()
    assert_tight(result.values, result.estimated_errors, exact(quench(10), LOCAL))


def test_small_steps_that_the_cutoff_undoes_one_by_one_count():
    circuit, names = QuantumCircuit(14), [operator(("XY", [0, 1], 1))]
    for _ in range(100):
        circuit.rxx(1e-3, [0, 1], [1, 2])
        circuit.rz(1e-3, range(3))
    result = run(circuit, 16, names, cutoff=1e-6)
    assert not result.drift.any()
    assert 0.04 < abs(result.values - exact(circuit, names)) / 2.1 < result.estimated_errors


def test_what_a_saved_start_state_had_lost_counts_too(tmp_path):
    run(quench(10), 8, "Z0", save_state=tmp_path / "state", error_bars=False)
    with pytest.warns(UserWarning, match="an error estimate is .* What the saved state had lost"):
        result = run(quench(1), 128, LOCAL, start_state=tmp_path / "state", tolerance=1e-4, trust="estimate")
    assert result.tolerance_met is False and result.drift.max() < 1e-4
    assert_tight(result.values, result.estimated_errors, exact(quench(11), LOCAL), 100)


@pytest.mark.parametrize("family", ["carried_pairs", "repeated_turns", "masked_turns"])
def test_small_losses_that_add_up_as_amplitudes_count_so(family):
    findings = [try_trap(family, seed) for seed in range(5)]
    assert np.concatenate([each.errors <= each.estimates for each in findings]).mean() >= 0.95


@pytest.mark.parametrize(
    ("family", "seed"),
    [("weak_links", 15), ("weak_links", 7), ("quenches", 78), ("nested_pairs", 89), ("drifting_pairs", 108)],
)
def test_no_value_is_far_outside_its_estimate_where_the_caps_tell_little(family, seed):
    assert try_trap(family, seed).error_in_estimates < 5


@pytest.mark.parametrize("count", [12, 14])
def test_larger_caps_narrow_the_estimate_of_an_anneal_on_a_ring(count):
    circuit = QuantumCircuit(count)
    circuit.h(range(count))
    for share in (np.arange(100) + 0.5) / 100:
        circuit.rx(-0.4 * (1 - share), range(count))
        circuit.rzz(0.4 * share, range(count), [*range(1, count), 0])
    right = Statevector(circuit).expectation_value(Pauli("ZZ"), [3, 4]).real
    results = [run(circuit, [cap, 2 * cap], "Z3 Z4") for cap in (12, 16, 24)]
    estimates = [result.estimated_errors[0] for result in results]
    assert estimates == sorted(estimates, reverse=True)
    for result, estimate in zip(results, estimates, strict=True):
        assert abs(result.values[0] - right) < estimate < 50 * result.drift[0]


def test_a_pair_that_the_first_rung_drops_meets_no_tolerance_by_the_estimates():
    """Five Bell pairs fill a bond of 32, and a weak pair lies around them."""
    circuit = QuantumCircuit(12)
    circuit.h(range(1, 6))
    circuit.cx(range(5, 0, -1), range(6, 11))
    circuit.rxx(0.02, 0, 11)
    result = run(circuit, 128, "X0 Y11", tolerance=1e-3, trust="estimate", keep_order=True)
    assert abs(result.ladder[0].values[0]) < 1e-3
    assert result.tolerance_met and result.values[0] == pytest.approx(-np.sin(0.02), abs=1e-3)


def test_the_warning_says_why_small_estimates_were_not_enough():
    with pytest.warns(UserWarning, match="the error estimates are small enough, but at worst"):
        assert run(quench(14), 32, "Z6", tolerance=0.01, trust="estimate").tolerance_met is False


def test_trusting_the_estimate_gives_the_first_rungs_of_the_default_climb():
    guarded, quick = (run(quench(14), 128, LOCAL, tolerance=3e-2, trust=each) for each in (None, "estimate"))
    assert (guarded.trust, quick.trust) == ("bars", "estimate")
    assert guarded.tolerance_met and quick.tolerance_met and "met by the error estimates" in repr(quick)
    assert len(quick.rungs) < len(guarded.rungs) and quick.rungs == guarded.rungs[: len(quick.rungs)]
    assert np.abs(quick.values - exact(quench(14), LOCAL)).max() < quick.estimated_errors.max() < 3e-2
    assert quick.errors.max() > 3e-2 / 2


def test_a_tolerance_that_only_the_bars_miss_says_so():
    with pytest.warns(UserWarning, match='estimates were below it at threshold .*, where `trust="estimate"`'):
        assert run(quench(14), 32, "Z6", tolerance=0.12).tolerance_met is False


def test_the_estimator_gives_them_and_can_trust_them():
    pub, its_defaults = (quench(14), LOCAL), {"cutoff": 1e-24, "precision": "double", "exact_readout": True}
    expected = run(quench(14), 128, LOCAL, tolerance=1e-3, trust="estimate", **its_defaults)
    (trusting,) = Estimator(128, trust="estimate").run([pub], precision=1e-3).result()
    assert np.array_equal(trusting.data.stds, expected.estimated_errors)
    assert trusting.metadata["max_bond"] == expected.rungs[-1].widest
    (guarded,) = Estimator(16, error_bars=True).run([pub]).result()
    assert np.array_equal(
        guarded.data.error_estimates, run(quench(14), 16, LOCAL, exact_readout=True).estimated_errors
    )
    assert list(Estimator(16).run([pub]).result()[0].data) == ["evs", "stds"]


def test_each_member_of_a_list_has_its_own():
    circuits, settings = [quench(12), quench(14)], {"tolerance": 1e-3, "trust": "estimate"}
    result = run(circuits, 128, "Z6", **settings)
    alone = [run(circuit, 128, "Z6", **settings).estimated_errors for circuit in circuits]
    assert np.array_equal(result.estimated_errors, alone) and "error estimate" in repr(result)


@pytest.mark.parametrize(
    ("settings", "message"),
    [({"trust": "me", "tolerance": 0.1}, "bars or estimate"), ({"trust": "estimate"}, "give a tolerance")],
)
def test_a_senseless_trust_is_refused(settings, message):
    with pytest.raises(BadInput, match=message):
        run(quench(1), 16, **settings)
