"""Branching from a state and going on from a result: here, on a cluster of our own and on a shared one."""

import os
from functools import partial
from random import Random

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import Parameter, ParameterVector

import bondchain
from bondchain import State
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend import execution
from tests import command, stages
from tests.fuzz.states import prepared, steps

run = partial(bondchain.run, progress=False)
pytestmark = pytest.mark.filterwarnings("ignore")
READ = {"observables": {"z": "Z1", "pair": "X3 X4"}, "entropies": True, "correlations": "ZZ 0-2"}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with command.shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


@pytest.fixture(params=["here", "own cluster", "shared cluster"])
def where(request):
    return (
        request.getfixturevalue("server")
        if "shared" in request.param
        else {"nodes": 2}
        if "own" in request.param
        else {}
    )


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    """So that where a run takes place, and when it tells of points, does not depend on this host's speed."""
    monkeypatch.setattr(execution, "CLUSTER_START_S", 60.0)
    monkeypatch.setattr(execution, "POINTS_FREE_S", 60.0)


def kicks(count, kind="turned", qubits=8):
    circuit = QuantumCircuit(qubits)
    for _ in range(count):
        circuit.compose(steps(Random(0), kind, qubits, 1), inplace=True)
    return circuit


def test_a_series_goes_on_as_one(where):
    whole = run(kicks(6), 16, at_barriers=True, **READ)
    result = run(kicks(3), 16, at_barriers=True, keep_state=True, **READ, **where)
    for count in 2, 1:
        result = run(kicks(count), after=result, **where)
    assert result.max_bond == 16 and list(result.series.layers) == list(whole.series.layers)
    assert result.series.gate_indices == whole.series.gate_indices
    np.testing.assert_allclose(result.series.values, whole.series.values, atol=1e-6)
    np.testing.assert_allclose(result.series.entropies, whole.series.entropies, atol=1e-6)
    assert result.series.correlations["ZZ 0-2"].shape == (6, 3, 3)
    assert result.state.read(READ["observables"]).values == pytest.approx(result.values, abs=1e-10)


def test_the_point_at_which_two_runs_meet_is_there_once():
    first = run(kicks(2), 16, "Z1", every_layers=2, keep_state=True)
    whole, joined = run(kicks(4), 16, "Z1", every_layers=2), run(kicks(2), after=first)
    np.testing.assert_allclose(joined.series.values, whole.series.values, atol=1e-6)
    assert len(run(QuantumCircuit(8), after=joined).series) == len(whole.series) == 5


def test_bars_and_standard_errors_may_begin_or_end_in_mid_series():
    first = run(kicks(2), 16, "Z1", at_barriers=True, keep_state=True, entropies=True)
    second = run(kicks(1), 32, after=first, error_bars=True)
    third = run(kicks(1), after=second)
    assert [len(rung.series) for rung in third.ladder] == [1, 4] and third.max_bond == 32
    fourth = run(kicks(1), after=third, error_bars=False)
    assert list(np.isnan(fourth.series.errors[:, 0])) == [True, True, False, False, True]
    coin = QuantumCircuit(8, 1)
    coin.measure(1, 0)
    mean = run(coin.compose(kicks(1)), after=first, shots=20, seed=1, keep_state=False)
    assert list(mean.series.errors[:, 0] > 0) == [False, False, True]
    assert mean.series.entropy_standard_errors.shape == (3, 7)


def test_what_cannot_go_on_as_one_is_refused(tmp_path):
    first = run(kicks(1), 16, "Z1", at_barriers=True, save_state=tmp_path / "state")
    other = run(kicks(2), 16, keep_state=True)
    first.save(stored := tmp_path / "first.json")
    assert len(run(kicks(1), after=stored).series) == 2
    (tmp_path / "state").rename(tmp_path / "moved")
    other.state.save(tmp_path / "state")
    go_on = partial(run, after=stored, start_state=tmp_path / "moved")
    assert len(go_on(kicks(1)).series) == 2
    for mistake, words in [
        (lambda: run(kicks(1), after=stored), "no longer holds the state"),
        (lambda: run(kicks(1), after=first), "no longer holds the state"),
        (lambda: go_on(kicks(1), start_state=other), "not the one that the earlier run ended in"),
        (lambda: go_on(kicks(1), observables="Z2"), "other observables"),
        (lambda: go_on(kicks(1), at_barriers=False), "times of reading"),
        (lambda: go_on([kicks(1)] * 2), "branch with start_state"),
        (lambda: run(kicks(1), after=other.state), "only the result of one circuit"),
        (lambda: run(kicks(1), after=run(kicks(1), 4)), "keep_state=True"),
    ]:
        with pytest.raises(BadInput, match=words):
            mistake()


def test_members_from_one_state_have_the_bits_that_they_would_have_alone(where, monkeypatch):
    monkeypatch.setattr(execution, "WORKER_START_S", 0.0)
    first = run(
        prepared("turned", steps(Random(0), "turned", 8, 3, is_routed=True)), 8, keep_state=True, **where
    )
    assert first.state.survey.outline.axes and first.qubit_order
    here, coin = State(first.state.sites, first.state.label), QuantumCircuit(8, 1)
    coin.reset(2)  # It would be dropped if the circuit were taken to start from zeros.
    circuits = [kicks(2), kicks(2, "dense"), coin.compose(kicks(1))]
    asked = {"at_barriers": True, "shots": 6, "seed": 1}
    listed = run(circuits, 8, start_state=first.state, **asked, **where)
    for member, circuit in zip(listed, circuits, strict=True):
        alone = run(circuit, 8, start_state=here, **asked)
        assert (member.state_digest, member.observables) == (alone.state_digest, alone.observables)
    swept = kicks(1)
    swept.rx(Parameter("angle"), range(8))
    sweep = run(swept, 8, start_state=first.state, parameters=[[0.1], [0.2]], error_bars=True, **where)
    alone = run(swept.assign_parameters([0.2]), 8, start_state=here, error_bars=True)
    assert (sweep[1].state_digest, sweep[1].error_bars) == (alone.state_digest, alone.error_bars)
    with pytest.raises(BadInput, match="a sweep has no one state"):
        run(swept, 8, parameters=[[0.1], [0.2]], keep_state=True)


def test_worker_processes_start_from_the_state(monkeypatch):
    monkeypatch.setattr(execution.pool, "has_idle_workers", lambda: True)
    monkeypatch.delattr(execution.Execution, "_run_members")
    state, circuits = run(kicks(2), 8, keep_state=True).state, [kicks(1), kicks(1, "dense")]
    found = [member.state_digest for member in run(circuits, 8, start_state=state)]
    assert found == [run(circuit, 8, start_state=state).state_digest for circuit in circuits]


def test_the_commands_give_a_run_more_steps(server, tmp_path):
    qasm2.dump(kicks(2), tmp_path / "two.qasm")
    environment = os.environ | {"BONDCHAIN_SERVER": server["server"], "BONDCHAIN_TOKEN": server["token"]}

    def say(line):
        done = command.bondchain(*line.split(), cwd=tmp_path, env=environment)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    settings = "two.qasm --max-bond 4 --cutoff 1e-9 --observe Z1 --at-barriers"
    say(f"run {settings} --save-state state --out first.json")
    say("run two.qasm --after first.json --out here.json")
    first = say(f"submit {settings} --keep-state")
    second = say(again := f"submit two.qasm --after run:{first} --key more")
    say(f"reference two.qasm --after run:{first} --out fetched.json")
    assert say(again) == second
    say(f"delete {first}")
    say(f"result {second} --wait --out there.json")
    here, fetched, there = (
        bondchain.load(tmp_path / f"{name}.json") for name in ("here", "fetched", "there")
    )
    assert here.plain_series == fetched.plain_series == there.plain_series and len(here.series) == 4
    assert here.state_digest == fetched.state_digest == there.state_digest and there.settings.cutoff == 1e-9
    assert len(run(kicks(1), after=tmp_path / "there.json", **server).series) == 5


def test_a_callback_stops_a_run_and_its_result_stays():
    whole = run(kicks(9), 16, "Z1", at_barriers=True, on_series=lambda series: [len(series)])
    result = run(
        kicks(9), 16, "Z1", at_barriers=True, keep_state=True, on_series=lambda s: s.layers.size >= 3
    )
    assert len(whole.series) == 9 and np.array_equal(result.series.values, whole.series.values[:3])
    assert result.values == whole.series.values[2] and result.gate_index < result.gate_count
    assert not result.has_state and "stopped before its end" in result.warnings[-1]


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_callback_stops_a_run_on_a_cluster(server, is_shared):
    seen, endless = [], QuantumCircuit(16)
    with endless.for_loop(range(4000)):
        endless.compose(kicks(1, "dense", 16), inplace=True)
    where = server if is_shared else {"nodes": 1}
    result = run(endless, 128, "Z1", at_barriers=True, on_series=lambda s: not seen.append(s.values), **where)
    assert len(seen) == 1 and np.array_equal(result.series.values, seen[0]) and len(result.series) < 4000
    if is_shared:
        assert "cancelled" in [each.state for each in Client([server["server"]], server["token"]).runs()]


def test_the_series_of_a_list_are_stacked():
    result = run([kicks(3), kicks(2), kicks(3, "dense")], 16, at_barriers=True, **READ)
    series = result.series
    assert series.values.shape == series.errors.shape == (3, 3, 2) and len(series) == 3
    assert np.array_equal(series.values[2], result[2].series.values) and np.isnan(series.values[1, 2]).all()
    assert np.array_equal(series.observables["z"][1, :2], result[1].series.observables["z"])
    assert series.entropies.shape == (3, 3, 7) and series.correlations["ZZ 0-2"].shape == (3, 3, 3, 3)
    assert "member" in repr(result).lower() and run([kicks(1)] * 2, 4).series is None


def test_a_list_of_bit_strings_is_a_list_of_runs():
    for bits in ["0000", "0101"], np.array([[0, 0, 0, 0], [0, 1, 0, 1]]):
        assert run(QuantumCircuit(4), 2, start_bits=bits).values.tolist() == [[1, 1, 1, 1], [1, -1, 1, -1]]
    assert run(QuantumCircuit(2), 2, start_bits=[0, 1]).values.tolist() == [1, -1]


@pytest.mark.parametrize("is_a_file", [False, True])
def test_parameters_may_be_named_or_a_single_point(is_a_file, tmp_path):
    circuit, (b, a) = QuantumCircuit(2), map(Parameter, "ba")
    circuit.rx(b, 0), circuit.rx(a, 1)
    if is_a_file:
        (path := tmp_path / "circuit.qasm").write_text(qasm3.dumps(circuit))

    def angles(parameters):
        return (
            np.arccos(run(path if is_a_file else circuit, 2, parameters=parameters).values).round(6).tolist()
        )

    assert angles({b: [0.1, 0.2], "a": 0.5}) == [[0.1, 0.5], [0.2, 0.5]]
    assert angles({b: 0.1, a: 0.5}) == angles([0.5, 0.1]) == [0.1, 0.5]
    for wrong, words in (
        ({b: 1}, "'a' lacks"),
        ({a: 1, b: 1, "c": 1}, "no parameter 'c'"),
        ({a: [1, 2], b: [1, 2, 3]}, "different"),
    ):
        with pytest.raises(BadInput, match=words):
            angles(wrong)


def test_a_vector_of_parameters_and_a_flat_sweep_of_one():
    circuit, vector = QuantumCircuit(2), ParameterVector("v", 2)
    circuit.rx(vector[0], 0)
    assert run(circuit, 2, "Z0", parameters=[0.1, 0.2]).values[:, 0] == pytest.approx(np.cos([0.1, 0.2]))
    circuit.rx(vector[1], 1)
    rows = np.array([[0.1, 0.2], [0.3, 0.4], [0.5, 0.6]])
    assert run(circuit, 2, parameters={vector: rows}).values == pytest.approx(np.cos(rows))


def test_a_tolerance_is_taken_over_with_what_it_trusts():
    first = run(kicks(1), tolerance=1e-3, trust="estimate", keep_state=True)
    assert run(kicks(1), after=first).trust == "estimate"
    assert run(kicks(1), after=first, trust="bars").trust == "bars"
    assert run(kicks(1), after=first, error_bars=True).tolerance is None


@pytest.mark.parametrize("has_bars", [(True, False), (False, True)])
def test_each_part_of_a_series_keeps_the_estimates_that_it_has(has_bars, tmp_path):
    first = run(kicks(1), 4, at_barriers=True, keep_state=True, error_bars=has_bars[0], **READ)
    run(kicks(1), after=first, error_bars=has_bars[1]).save(tmp_path / "both.json")
    both = bondchain.load(tmp_path / "both.json")
    assert tuple(np.isfinite(both.series.estimated_errors[:, 0])) == has_bars
    assert tuple(np.isfinite(both.series.correlation_error_estimates["ZZ 0-2"][:, 0, 1])) == has_bars
    assert "estimate" in repr(both)


def test_the_limit_of_a_tolerance_is_taken_over():
    first = run(stages.kicks(1, 12), 8, tolerance=1e-4, keep_state=True)
    assert run(stages.kicks(10, 12), after=first).max_bond == 8
    assert run(stages.kicks(10, 12), after=first, tolerance=1e-5).max_bond == 8


def test_the_state_is_kept_by_default_only_if_there_is_one(where):
    first = run(kicks(1), 16, at_barriers=True, keep_state=True, **where)
    assert run(kicks(1), after=first, shots=5, **where).has_state
    assert not run(stages.measured_first(kicks(1)), after=first, shots=5, **where).has_state


@pytest.mark.parametrize("is_a_file", [False, True])
def test_a_single_point_is_an_ordinary_run(is_a_file, tmp_path):
    (step := QuantumCircuit(2)).rx(Parameter("turn"), 0)
    step.cz(0, 1), step.barrier()
    (path := tmp_path / "step.qasm").write_text(qasm3.dumps(step))
    turn, told = partial(run, path if is_a_file else step, parameters={"turn": 0.4}), []
    first = turn(4, "Z0", at_barriers=True, save_state=tmp_path / "state", on_series=told.append)
    assert len(told) == 1
    assert turn(after=first).series.values[:, 0] == pytest.approx(np.cos([0.4, 0.8]))


def test_a_folder_that_holds_a_single_point_as_a_sweep_is_found_as_a_sweep(tmp_path):
    (step := QuantumCircuit(2)).rx(Parameter("turn"), 0)
    (path := tmp_path / "step.qasm").write_text(qasm3.dumps(step))
    in_folder = partial(run, path, 4, dir=tmp_path / "run", nodes=1, shots=50)
    as_sweep = in_folder(parameters=[[1.5]])
    assert in_folder(parameters=[[1.5]])[0].plain_samples == as_sweep[0].plain_samples
    with pytest.raises(BadInput, match="`bondchain result r1"):
        in_folder(parameters={"turn": 1.5})


def test_a_repeated_command_finds_the_state_that_it_saved_and_no_other(tmp_path):
    def command_with(steps, folder):
        qasm2.dump(kicks(steps), tmp_path / "c.qasm")
        options = "--max-bond", 8, "--dir", folder, "--save-state", "state", "--out", "out.json"
        return command.bondchain("run", "c.qasm", *options, cwd=tmp_path)

    assert [command_with(1, "run").returncode for _ in range(2)] == [0, 0]
    first = bondchain.load(tmp_path / "out.json")
    refused = command_with(2, "other")
    assert refused.returncode == 2 and "already exists" in refused.stderr
    assert bondchain.load(tmp_path / "out.json").state_digest == first.state_digest
    assert State.load(tmp_path / "state").label.is_of(first)
