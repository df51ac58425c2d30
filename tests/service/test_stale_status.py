"""What a coordinator that does not lead says of a run that is at work."""

import threading
from unittest.mock import Mock

import pytest

from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.status import CoordinatorStatus
from bondchain.service.queries import Queries
from bondchain.service.tokens import OPERATOR
from tests.simulation.harness.scripted import scene


@pytest.mark.xfail(reason="it does not look whether the nodes get on", strict=True, raises=AssertionError)
def test_a_follower_that_briefly_reaches_neither_leader_nor_store_calls_no_running_run_paused(monkeypatch):
    with scene() as cluster:
        cluster.submit(depth=400)
        cluster.until(lambda: cluster.run and cluster.status().state == "running")
        follower = Mock(roster=cluster.leader().core.roster, lock=threading.Lock())
        follower.config.one_file_system, follower.leading.side_effect = False, NotLeader
        follower.is_led_by_another.return_value = follower.is_changing_leader.return_value = False
        follower.coordinators.return_value = [CoordinatorStatus("c2", "", True, (), "")]
        monkeypatch.setattr("bondchain.service.queries.Results", Mock())
        monkeypatch.setattr(Queries, "_ledger_of", lambda *_: cluster.observer.ledger)
        assert Queries(follower).status(OPERATOR, "r1", stale=True).state == "running"
