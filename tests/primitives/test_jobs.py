"""A primitive's job runs in the background, says truly how it has ended, and can be pickled."""

import pickle
import threading

import pytest
from qiskit.providers import JobStatus

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.primitives import Backend, Estimator, Sampler
from tests.circuits import ghz
from tests.command import shared_cluster


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


def fail_calls(monkeypatch, *names):
    """Returns an event that is set once one of them has failed."""
    has_failed = threading.Event()

    def fail(*_, **__):
        has_failed.set()
        raise Unreachable("it is down.")

    for name in names:
        monkeypatch.setattr(Client, name, fail)
    return has_failed


def test_a_job_is_not_cancelled_unless_its_cluster_has_heard_of_that(server, monkeypatch):
    is_down = fail_calls(monkeypatch, "status", "cancel", "delete")
    job = Estimator(4, **server).run([(ghz(2), "ZZ")])
    is_down.wait()
    job.cancel()
    with pytest.raises(Unreachable, match=r"bondchain cancel r\d"):
        job.result()
    assert job.status() is JobStatus.ERROR


def test_a_run_that_cannot_be_deleted_still_gives_its_result(server, monkeypatch):
    fail_calls(monkeypatch, "cancel", "delete")
    with pytest.warns(UserWarning, match="could not be deleted"):
        assert Estimator(4, **server).run([(ghz(2), "ZZ")]).result()[0].data.evs == pytest.approx(1)


def pickled(thing):
    return pickle.loads(pickle.dumps(thing))


@pytest.mark.parametrize("is_remote", [False, True])
def test_primitives_and_their_jobs_can_be_pickled(is_remote, server):
    where, measured = server if is_remote else {}, ghz(2).measure_all(inplace=False)
    job = pickled(pickled(Estimator(4, **where)).run([(ghz(2), "ZZ")]))
    assert job.done() and job.result()[0].data.evs == pytest.approx(1)
    job = pickled(pickled(Sampler(4, seed=1, **where)).run([measured]))
    assert job.result()[0].data.meas.get_counts().keys() == {"00", "11"}
    job = pickled(pickled(Backend(4, seed_simulator=1, **where)).run(measured))
    assert job.result().get_counts().keys() == {"00", "11"}


def test_a_pickled_job_keeps_its_error():
    job = pickled(Estimator(4, start_bits="101").run([(ghz(2), "ZZ")]))
    assert job.status() is JobStatus.ERROR
    with pytest.raises(BadInput):
        job.result()


def test_a_pickled_result_keeps_its_state():
    result = pickled(bondchain.run(ghz(2), 4, keep_state=True))
    assert result.state.read("X0 X1").values == pytest.approx([1])


def test_a_pickle_has_no_token_of_the_environment_and_a_results_has_none(server, monkeypatch):
    result = bondchain.run(ghz(2), 4, keep_state=True, **server)
    assert len(pickled(result.state).sites) == 2
    passed_on = pickled(pickled(result))  # That needs no token.
    assert server["token"].encode() not in pickle.dumps(result)
    monkeypatch.setenv("BONDCHAIN_SERVER", server["server"])
    monkeypatch.setenv("BONDCHAIN_TOKEN", server["token"])
    estimator = Estimator(4, start_state=passed_on.state)
    for each in estimator, pickled(estimator):
        assert each.run([(ghz(2).inverse(), "IZ")]).result()[0].data.evs == pytest.approx(1)
        assert server["token"].encode() not in pickle.dumps([each, passed_on.state])
