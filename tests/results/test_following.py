"""A job that cannot follow an earlier run is refused before it runs, here and over HTTP."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2

from bondchain import State
from bondchain.errors import BadInput
from bondchain.readout.request import Request
from tests.service.clusters import one_host, submission
from tests.stages import all_spins_along, each_column, exact_series, exchange, kicks, measured_first, run

pytestmark = pytest.mark.filterwarnings("ignore")
KEPT = {"at_barriers": True, "keep_state": True}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.user().client


@pytest.mark.parametrize("kind", ["plain", "under a condition", "into a bit that is written again"])
def test_a_measurement_at_the_end_of_a_stage_is_not_dropped(kind):
    stage, last = QuantumCircuit(2, 2), QuantumCircuit(2)
    stage.h([0, 1]), last.h(0)
    if kind == "under a condition":
        stage.measure(1, 1)
        with stage.if_test((1, 1)):
            stage.measure(0, 0)
    else:
        stage.measure(0, 0)
    if kind == "into a bit that is written again":
        stage.measure(1, 0), stage.x(1)
    first = run(stage, 4, "Z0", keep_state=True, seed=1)
    with pytest.raises(BadInput, match="ends in measurements"):
        run(last, after=first)
    assert run(last, 4, "Z0", start_state=first).values == pytest.approx([1])


def test_a_measurement_at_the_start_of_the_next_stage_is_carried_out():
    (turn := QuantumCircuit(2)).h(0)
    result = run(turn, 4, "Z0", keep_state=True)
    for seed in range(2):
        result = run(measured_first(turn), after=result, seed=seed)
        assert result.values == pytest.approx([0])


def test_a_series_of_samples_keeps_its_number_of_shots():
    first = run(kicks(2), 16, shots=10, sample_series=True, **KEPT)
    assert run(kicks(2), after=first).series.samples.shape == (4, 10, 8)
    with pytest.raises(BadInput, match="other shots"):
        run(kicks(2), after=first, shots=20)


def test_a_series_goes_on_only_from_the_state_that_it_ended_in(tmp_path):
    first = run(kicks(2), 16, **KEPT)
    first.save(stored := tmp_path / "first.json")
    other = run(kicks(2, angle=0.5), 16, **KEPT).state
    for after in first, stored:
        for state in first.state.add_qubits(2), State(other.sites), all_spins_along([1, 0], 8):
            with pytest.raises(BadInput, match="not the one that the earlier run ended in"):
                run(kicks(1, state.qubit_count), after=after, start_state=state)
    # Release 0.2 saved states that do not name their run.
    for after, state in (first, first.state.in_order(range(7, -1, -1))), (stored, State(first.state.sites)):
        found = run(kicks(1), after=after, start_state=state).series.values
        np.testing.assert_allclose(found, exact_series(kicks(3)), atol=1e-6)


def test_final_states_that_differ_only_in_their_bases_are_told_apart():
    along_x, along_y = (run(exchange(), 4, start_state=all_spins_along([1, y]), **KEPT) for y in (1, 1j))
    assert along_x.state_digest == along_y.state_digest
    with pytest.raises(BadInput, match="not the one that the earlier run ended in"):
        run(exchange(), after=along_x, start_state=along_y.state)


def test_the_joined_series_has_the_limits_of_any_other():
    first = run(kicks(1), 4, "Z0", **KEPT)
    long = replace(first, plain_series=each_column(first.plain_series, lambda own: own * 4095))
    assert len(run(kicks(1), after=long.with_state(first.state)).series) == 4096
    with pytest.raises(BadInput, match="4,097 points"):
        run(kicks(2), after=long.with_state(first.state))


@pytest.mark.parametrize("qubit_count", [1, 5])
def test_every_kind_of_reading_goes_on(qubit_count):
    bra, step = all_spins_along([1, 1], qubit_count), kicks(1, qubit_count)
    asked = {"correlations": ["XY", "ZZ 0 :"], "entropies": True, "amplitudes": "0" * qubit_count}
    asked |= {"density_matrices": "0", "charge_distributions": "0-0", "spectra": range(qubit_count - 1)}
    asked |= {"observables": ["S+0", "z = Z0"], "shots": 3, "sample_series": True, "bra": bra}
    whole = run(step.compose(step), [4, 8], at_barriers=True, **asked).series
    joined = run(step, after=run(step, [4, 8], **asked, **KEPT), bra=bra).series
    assert replace(each_column(joined, len), request=whole.request) == each_column(whole, len)
    np.testing.assert_allclose(joined.matrix_elements, whole.matrix_elements, atol=1e-7)


@pytest.mark.parametrize("is_uploaded", [False, True])
def test_the_server_refuses_a_series_that_the_job_cannot_follow(client, is_uploaded, tmp_path):
    qasm2.dump(kicks(3), path := tmp_path / "steps.qasm")
    asked = Request(("z = Z0",), correlations=("ZZ",), at_barriers=True)
    first = client.submit(path, submission(16, request=asked, keep_state=True))
    series = client.wait(first).plain_series
    client.save_state(first, tmp_path / "state")

    def follow(series, **changes):
        start = {} if is_uploaded else {"start_from": first}
        settings = submission(16, request=replace(asked, **changes), **start)
        return client.submit(path, settings, tmp_path / "state" if is_uploaded else None, series=series)

    for mistake, words in [
        (partial(follow, series, observables=("Z1",)), "other observables"),
        (partial(follow, series, observables=("z = Z1",)), "other observables"),
        (partial(follow, each_column(series, lambda own: own[:2])), "does not end in the start state"),
        (partial(follow, each_column(series, lambda own: own * 2000)), "6,003 points"),
        (partial(follow, replace(series, plain_correlations={})), "other correlations"),
        (partial(follow, replace(series, plain_correlations={"ZZ": [[]] * 3})), "other correlations"),
        (partial(follow, replace(series, plain_error_bars={"other": [0.1] * 3})), "other error_bars"),
    ]:
        with pytest.raises(BadInput, match=words):
            mistake()
    found = client.wait(follow(series)).series.values[:, 0]
    np.testing.assert_allclose(found, exact_series(kicks(6))[:, 0], atol=1e-6)


def test_the_server_knows_of_the_measurements_that_end_a_stage(client, tmp_path):
    qasm2.dump(kicks(1).measure_all(inplace=False), path := tmp_path / "measured.qasm")
    asked = Request(at_barriers=True)
    first = client.submit(path, submission(request=asked, keep_state=True))
    series = client.wait(first).plain_series
    with pytest.raises(BadInput, match="ends in measurements"):
        client.submit(path, submission(request=asked, start_from=first), series=series)
