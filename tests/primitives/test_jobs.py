"""A primitive's job runs in the background, and says truly how it has ended."""

import threading

import pytest
from qiskit.providers import JobStatus

from bondchain.client import Client
from bondchain.errors import Unreachable
from bondchain.primitives import Estimator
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
