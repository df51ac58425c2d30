"""A run's id only says where to look. A job starts from the state that was meant, or is refused."""

from functools import partial

import numpy as np
import pytest
from qiskit.circuit import Parameter

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend import execution, remote
from bondchain.results.result import Origin
from tests.service.clusters import one_host, submission
from tests.service.researcher import Researcher
from tests.stages import exact_series, kicks, measured_first, run

pytestmark = pytest.mark.filterwarnings("ignore")
NOT_ITS_STATE = "extended meanwhile"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def ada(cluster, tmp_path):
    return Researcher(cluster, tmp_path)


def test_a_partial_result_has_no_state(ada, monkeypatch):
    monkeypatch.setattr(
        execution, "CLUSTER_START_S", 60.0
    )  # So that the callback sees the first point alone.
    name = ada.client.submit(ada.file("first.qasm", kicks(2)), submission(keep_state=True))
    ada.client.wait(name)
    so_far = run(kicks(2), 8, at_barriers=True, on_series=lambda series: True)
    assert len(so_far.series) == 1
    so_far = so_far.with_origin(Origin(final_state=f"run:{name}"))
    for given in {"after": so_far}, {"start_state": so_far}, {"after": so_far, "start_state": f"run:{name}"}:
        with pytest.raises(BadInput, match="partial"):
            ada.submit("more", **given)


def test_no_kind_of_job_gets_the_state_of_an_extension(ada):
    first = ada.ladder(2, 3)
    state, swept = ada.state(first), kicks(1)
    swept.rz(Parameter("a"), 0)
    jobs = [
        partial(ada.run, [kicks(1)] * 2, 16, start_state=state),
        partial(ada.run, swept, 16, parameters=[[0.1], [0.2]], start_state=state),
        partial(ada.run, [kicks(1)] * 2, 16, bra=state),
        partial(ada.run, kicks(1), 16, after=first.ladder[-1]),
    ]
    for job in jobs:
        job()
    ada.ladder(2, 3, 16)
    for job in *jobs, partial(ada.submit, "more", start_state=first):
        with pytest.raises(BadInput, match=NOT_ITS_STATE):
            job()


def test_an_extension_after_the_clients_last_look_is_noticed(ada, monkeypatch):
    first, send = ada.ladder(2, 3), Client.submit

    def extend_and_send(*arguments, **options):
        monkeypatch.undo()
        ada.ladder(2, 3, 16)
        return send(*arguments, **options)

    monkeypatch.setattr(Client, "submit", extend_and_send)
    with pytest.raises(BadInput, match=NOT_ITS_STATE):
        ada.submit("more", after=first)


def test_a_smaller_cap_does_not_start_from_the_largest_caps_state(ada):
    first = ada.ladder(2, 16)
    with pytest.raises(BadInput, match="holds no state"):
        ada.run(kicks(1), 16, start_state=first.ladder[0])
    as_once_saved = first.ladder[0].with_origin(first.origin)
    for job in partial(ada.run, kicks(1), 16), partial(ada.submit, "more"):
        with pytest.raises(BadInput, match="smaller cap"):
            job(start_state=as_once_saved)


def test_a_result_does_not_take_the_state_of_another_run_with_its_name(ada):
    own, other = ada.ladder(2, 16), ada.ladder(2, 16, key="other", angle=0.2)
    short_name = other.origin.final_state.partition("-")[0]
    with pytest.raises(BadInput, match="another cluster's run"):
        ada.submit("more", after=own.ladder[-1].with_origin(Origin(final_state=short_name)))


def test_a_named_state_stays_the_same_whether_it_was_used_or_not(ada):
    name = ada.ladder(2, 3).origin.final_state
    used, unused = ada.state(name), ada.state(name)
    ada.run(kicks(1), 16, start_state=used)
    ada.ladder(2, 3, 16)
    for state in used, unused:
        assert max(state.bond_dimensions) == 3
        with pytest.raises(BadInput, match=NOT_ITS_STATE):
            state.to_arrays()


def test_a_key_finds_its_job_after_an_extension_but_not_for_the_new_state(ada):
    before = ada.ladder(2, 3)
    job = ada.submit("more", start_state=before)
    after = ada.ladder(2, 3, 16)
    assert (
        ada.submit("more", start_state=before)
        == ada.submit("more", start_state=after.origin.final_state)
        == job
    )
    with pytest.raises(BadInput, match="same key"):
        ada.submit("more", start_state=after)


def test_a_key_finds_the_job_of_a_large_file_after_the_first_run_is_deleted(ada, monkeypatch):
    monkeypatch.setattr(remote, "COMPILED_HERE_FROM_BYTES", 0)
    name = ada.ladder(2, 3).origin.final_state
    job = ada.submit("more", start_state=name)
    ada.client.delete(name.removeprefix("run:"))
    assert ada.submit("more", start_state=name) == job


def test_a_command_that_follows_a_run_is_repeated_whatever_becomes_of_that(ada):
    name = ada.ladder(2, 3).origin.final_state
    ada.file("more.qasm", kicks(1))
    job = ada.say(line := f"submit more.qasm --after {name} --key more")
    ada.ladder(2, 3, 16)
    assert job.startswith("r") and ada.say(line) == job
    ada.client.delete(name.removeprefix("run:"))
    assert ada.say(line) == job and "no run" in ada.say(f"{line} --max-bond 5")
    ada.file("more.qasm", kicks(2))
    assert "no run" in ada.say(line)


def test_submit_follows_a_run_with_many_trajectories(ada):
    name = ada.ladder(2, 16).origin.final_state
    ada.file("more.qasm", measured_first(kicks(1)))
    ada.ladder(2, 16).ladder[-1].save(ada.folder / "first.json")
    job = ada.say(f"submit more.qasm --after first.json --start-state {name} --shots 20")
    ada.say(f"result {job} --wait --out both.json")
    both = bondchain.load(ada.folder / "both.json")
    assert both.trajectory_count == 20
    np.testing.assert_allclose(both.series.values[:-1], exact_series(kicks(6)), atol=1e-5)
