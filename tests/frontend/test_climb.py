"""A tolerance crossed with the other features, against a state vector and the reference's bits.

Set BONDCHAIN_DRAWN_CIRCUITS for more than the quick share.
"""

import json
import os

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2

import bondchain
from benchmarks.cluster import hubbard
from bondchain.primitives import Estimator
from bondchain.report.page import command
from tests.command import bondchain as say
from tests.command import result_of
from tests.frontend.test_threshold import FAR_STRING, OPERATORS, SYMMETRIES, exact_series, joined, steps

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

SEEDS = range(int(os.environ.get("BONDCHAIN_DRAWN_CIRCUITS", "24")))


def drawn_job(seed):
    """Its steps, its observables and its options."""
    rng = np.random.default_rng([seed, 1])
    options = {
        "tolerance": 10 ** rng.uniform(-3.5, -1),
        "trust": rng.choice(["estimate", "estimate", "bars"]).item(),
        "max_bond": [None, None, 10**9, 48][rng.integers(4)],
        "exact_readout": bool(rng.random() < 0.5),
        "at_barriers": bool(rng.random() < 0.5),
        "truncation": rng.choice(["plain", "plain", "compensated"]).item(),
        "precision": rng.choice(["auto", "auto", "auto", "double"]).item(),
        "progress": False,
    }
    options |= {"shots": 64, "seed": seed} if rng.random() < 0.3 else {}
    operators = OPERATORS[: -1 if rng.random() < 0.7 else None] + [FAR_STRING] * (rng.random() < 0.3)
    return steps(SYMMETRIES[seed % 3], 7, rng), operators, options


def assert_keeps_its_word(result, exact):
    read = result.series or result
    errors = abs(read.values - exact[-len(read.values) :] if result.series else read.values - exact[-1])
    assert not np.any(errors > read.errors)
    if result.tolerance_met:
        assert max(errors.max(), read.estimated_errors.max()) <= result.tolerance
        assert result.trust == "estimate" or read.errors.max() < result.tolerance / 2
    else:
        assert "was not met" in result.warnings[-1]
    if result.series and result.tolerance_met:
        assert result.tolerance_met_until == read.layers[-1]
    if (until := result.tolerance_met_until) is not None:
        assert errors[read.layers <= until].max() <= result.tolerance


@pytest.mark.parametrize("seed", SEEDS)
def test_a_climb_keeps_its_word_whole_in_stages_and_in_a_list(seed, monkeypatch):
    if seed % 4 < 2:  # So it goes by the rule of large circuits.
        monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    monkeypatch.setattr(
        "bondchain.frontend.execution.CLUSTER_RUN_S", 1e9
    )  # That is set only in this process.
    circuits, operators, options = drawn_job(seed)
    exact, whole = exact_series(circuits, operators), joined(circuits)
    result = bondchain.run(whole, observables=operators, **options)
    assert_keeps_its_word(result, exact)
    assert result.tolerance_met or result.rungs[-1].widest == options["max_bond"]
    assert len(result.samples) == options.get("shots", 0)
    thresholds = [rung.settings.threshold for rung in result.ladder or [result]]
    assert thresholds == [rung.threshold for rung in result.rungs] == sorted(set(thresholds), reverse=True)

    if seed % 2:
        first = bondchain.run(joined(circuits[:2]), observables=operators, keep_state=True, **options)
        later = bondchain.run(joined(circuits[2:]), after=first, progress=False)
        assert (later.tolerance, later.trust) == (options["tolerance"], options["trust"])
        assert_keeps_its_word(later, exact)
    else:
        listed = bondchain.run([joined(circuits[:2]), whole], observables=operators, **options)
        assert (listed[1].state_digest, listed[1].rungs) == (result.state_digest, result.rungs)


@pytest.mark.parametrize(("seed", "nodes", "threads"), [(0, 3, 1), (4, 2, 2)])
def test_any_layout_chooses_the_rungs_of_one_process(seed, nodes, threads):
    circuits, operators, options = drawn_job(seed)
    options |= {"tolerance": 0.03, "precision": "auto", "max_bond": None, "trust": "estimate"}
    here, there = (
        bondchain.run(joined(circuits), observables=operators[:14], **options, **where)
        for where in ({}, {"nodes": nodes, "threads": threads})
    )
    assert (here.rungs, here.state_digest) == (there.rungs, there.state_digest)
    assert (here.error_estimates, here.error_bars) == (there.error_estimates, there.error_bars)


def test_the_drift_is_limited_by_the_tolerance_and_the_coefficients_and_the_bars_have_none():
    circuit, options = joined(steps("none", 8, np.random.default_rng(3))), {"progress": False}
    for observable, tolerance, most in ("Z6", 1e-2, 1e-4), ("Z6", 1e-4, 1e-5), ("100 Z6", 1e-2, 1e-5):
        result = bondchain.run(circuit, None, observable, tolerance=tolerance, trust="estimate", **options)
        assert most / 2 < result.settings.drift <= most
    assert "--threshold" not in command(result)
    circuits = steps("U(1)", 5, np.random.default_rng(0))
    by_bars = bondchain.run(joined(circuits), None, "Z6", tolerance=1e-2, **options)
    assert by_bars.rungs[-2].largest_estimate < 1e-2 and by_bars.settings.drift == 0


def test_a_list_is_not_refused_for_a_limit_that_its_climbs_never_reach():
    circuit = QuantumCircuit(40)
    for layer in range(30):
        circuit.rx(0.05, range(40))
        circuit.rzz(0.05, range(layer % 2, 39, 2), range(layer % 2 + 1, 40, 2))
    result = bondchain.run([circuit] * 2, None, "Z20", tolerance=1e-3, progress=False)
    assert result[1].tolerance_met and result[1].rungs[-1].widest < 32


def test_the_estimator_climbs_too():
    circuits = steps("U(1)", 6, np.random.default_rng(0))
    (pub,) = (
        Estimator(max_bond=128, trust="estimate")
        .run([(joined(circuits), OPERATORS)], precision=0.01)
        .result()
    )
    errors = abs(pub.data.evs - exact_series(circuits, OPERATORS)[-1])
    assert np.all(pub.metadata["tolerance_met"]) and errors.max() < pub.data.stds.max() < 0.01


def test_a_folder_that_is_asked_for_less_runs_no_further_rung(tmp_path):
    qasm2.dump(joined(steps("U(1)", 6, np.random.default_rng(0))), path := tmp_path / "quench.qasm")

    def run(*options):
        return result_of("run", path, tmp_path, f"--dir={tmp_path / 'run'}", "--nodes=1", *options)

    def begun_count():
        history = map(json.loads, say("history", f"--dir={tmp_path / 'run'}").stdout.splitlines())
        return sum(event["event"] == "member_started" for event in history)

    missed, count = run("--tolerance=1e-6", "--max-bond=32"), begun_count()
    looser = run("--tolerance=2", "--max-bond=32", "--trust=estimate")
    lower = run("--tolerance=1e-6", "--max-bond=16")
    assert [each["tolerance_met"] for each in (missed, looser, lower)] == [False, True, False]
    assert (
        missed["state_digest"] == looser["state_digest"] == lower["state_digest"] and begun_count() == count
    )
    assert run("--tolerance=1e-4", "--max-bond=128", "--trust=estimate")["tolerance_met"]


def test_a_plan_foresees_the_rungs():
    circuit, options = (
        joined(steps("Z2", 8, np.random.default_rng(3))),
        {"tolerance": 1e-3, "trust": "estimate"},
    )
    plan, result = bondchain.plan(circuit, **options), bondchain.run(circuit, progress=False, **options)
    assert len(plan.caps) == len(plan.thresholds) and "thresholds" in repr(plan)
    assert 1 / 1.5 < plan.largest_bond / result.rungs[-1].widest < 1.5


def test_a_plan_says_that_a_limit_is_too_low():
    circuit = joined(steps(SYMMETRIES[0], 7, np.random.default_rng(0)))
    for limit in 8, 1024:
        plan = bondchain.plan(circuit, limit, OPERATORS, tolerance=1e-3)
        assert ("may miss its tolerance" in str(plan.warnings)) == (limit == 8)


def test_an_estimator_needs_no_cap_beside_a_precision():
    circuits = steps(SYMMETRIES[0], 3, np.random.default_rng(0))
    pubs = [(joined(circuits), OPERATORS)]
    (pub,) = Estimator().run(pubs, precision=1e-3).result()
    assert pub.data.evs == pytest.approx(exact_series(circuits, OPERATORS)[-1], abs=1e-3)
    with pytest.raises(bondchain.BadInput, match="needs a bond cap"):
        Estimator().run(pubs)
    (dynamic := QuantumCircuit(2)).h(0)
    dynamic.cx(0, 1)
    dynamic.reset(0)
    dynamic.cx(0, 1)
    with pytest.raises(bondchain.BadInput, match="needs a bond cap"):
        Estimator().run([(dynamic, "ZZ")], precision=0.1).result()


@pytest.mark.parametrize(("sites", "repulsion", "limit"), [(10, -2, 512), (12, 0, 700)])
def test_a_series_that_outgrows_its_limit_says_how_far_it_holds(
    sites, repulsion, limit, tmp_path, monkeypatch
):
    monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    monkeypatch.setattr("bondchain.frontend.execution.CLUSTER_RUN_S", 1e9)
    (path := tmp_path / "hubbard.qasm").write_text(hubbard.qasm(sites, 20, repulsion))
    options = {"tolerance": 0.01, "trust": "estimate", "at_barriers": True, "progress": False}
    result = bondchain.run(path, limit, hubbard.observables(sites), **options)
    series, until = result.series, result.tolerance_met_until
    errors = abs(series.values - hubbard.known_values(sites, 20, repulsion).reshape(len(series), -1))
    assert result.tolerance_met is False
    assert series.layers[3] <= until < series.layers[-1]
    assert np.all(errors <= series.estimated_errors)
    assert series.estimated_errors[series.layers <= until].max() < 0.01
    assert series.estimated_errors[series.layers > until][0].max() >= 0.01
    assert f"It holds for the first {until // 5} of this run's 10 points" in result.warnings[-1]
    assert f"not met after layer {until}" in repr(result)
    assert "not converged" not in f"{result!r} {result.warnings}".lower()
    assert [rung.max_bond for rung in result.rungs].count(limit) == 1
