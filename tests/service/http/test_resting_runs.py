"""The status of a run that has left its nodes has the numbers of that run's own last frame, or is refused."""

import asyncio
from unittest.mock import MagicMock

import httpx
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.protocol.files import FetchError
from bondchain.protocol.ledger import timeline_key
from bondchain.protocol.run.timeline import decode_frames
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.answers import Caller
from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.submission import Tuning
from bondchain.service.assembling import Results
from bondchain.service.endpoints import make_app
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork


class Desk:
    """The API, in front of a simulated leader that has finished a ladder."""

    def __init__(self, cluster) -> None:
        cluster.submit_workload(LadderWorkload(Ladder((8,), 1e-9), 8, brickwork(8, 60), Request()), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.plan)
        self.first_plan = cluster.run.plan
        cluster.until(lambda: (main := cluster.observer.ledger.main_run("r1")).plan and main.id != "r1")
        self.keys_while_it_ran = dict(cluster.store.keys)
        cluster.until(lambda: cluster.observer.ledger.job("r1").phase == "done", within_s=600)
        cluster.world.run_for(1)
        core, keys = cluster.leader().core, cluster.store.keys
        self.ledger, self.process = core.term.ledger, MagicMock(roster=core.roster)
        self.process.term.return_value = core.term
        self.process.config.one_file_system, self.process.known_ledger = False, self.ledger
        self.process.leading().__enter__.return_value = core.term
        self.process.leading().__exit__.return_value = False
        self.process.store.read = lambda key, **_: {key: keys[key]} if key in keys else {}
        self.process.store.read_keys = lambda wanted: {key: keys[key] for key in wanted if key in keys}
        self.keys = keys
        self.frames = {run: decode_frames(keys[timeline_key(run)])[-1] for run in self.ledger.runs}

    def ask(self, **query) -> httpx.Response:
        app = make_app(self.process)

        async def connected(scope, receive, send):
            await app(scope | {"state": {"connection": MagicMock()}}, receive, send)

        client = httpx.AsyncClient(transport=httpx.ASGITransport(connected))
        return asyncio.run(client.get("http://leader/runs/r1", params=query))

    def assert_tells_of_the_largest_cap(self, **query) -> None:
        status, right = self.ask(**query).json(), self.frames[self.ledger.main_run("r1").id]
        assert right.truncation_error != self.frames["r1"].truncation_error
        assert (status["max_bond"], status["truncation_error"]) == (8, right.truncation_error)


@pytest.fixture
def desk(monkeypatch):
    tokens = MagicMock(identify=lambda *_: Caller("operator", operator=True))
    monkeypatch.setattr("bondchain.service.endpoints.Tokens", lambda _: tokens)
    with scene() as cluster:
        yield Desk(cluster)


def test_a_follower_tells_of_a_ladders_largest_cap(desk):
    desk.process.leading.side_effect = NotLeader("another leads")
    desk.assert_tells_of_the_largest_cap(stale=True)


def test_a_leader_that_is_deposed_during_the_call_tells_of_a_ladders_largest_cap(desk):
    desk.process.leading.side_effect = [desk.process.leading(), NotLeader("another leads")]
    desk.assert_tells_of_the_largest_cap()


def test_the_largest_cap_keeps_its_numbers_while_only_a_smaller_one_has_nodes(desk):
    desk.ledger.runs["r1"] = replace(
        desk.ledger.runs["r1"], phase="active", plan=desk.first_plan, ended_at=None
    )
    desk.assert_tells_of_the_largest_cap()


def test_a_store_that_does_not_answer_is_not_taken_for_a_run_without_error(desk):
    desk.process.store.read_keys = MagicMock(side_effect=StoreError("no answer"))
    assert desk.ask().status_code == 503


@pytest.mark.parametrize("stale", [False, True])
@pytest.mark.parametrize("moment", ["before the job", "while it ran"])
def test_a_member_of_the_store_that_lags_is_not_taken_for_a_run_without_error(desk, moment, stale):
    old = desk.keys_while_it_ran if moment == "while it ran" else {}
    desk.process.store.read_keys = lambda wanted: {key: old[key] for key in wanted if key in old}
    desk.assert_tells_of_the_largest_cap(stale=stale)
    desk.process.store.read = MagicMock(side_effect=StoreError("no quorum"))
    assert desk.ask(stale=stale).status_code == 503


def test_a_run_that_is_deleted_during_the_call_is_not_taken_for_one_without_error(desk):
    desk.process.store.read_keys = desk.process.store.read = lambda *_, **__: {}
    assert desk.ask().status_code == 404


@pytest.mark.parametrize("does_lead", [True, False])
def test_a_member_that_has_caught_up_needs_no_quorum(desk, does_lead):
    read = desk.process.store.read
    desk.process.store.read = lambda key, stale=False, **_: read(key) if stale else pytest.fail("a quorum")
    if not does_lead:
        desk.process.leading.side_effect = NotLeader("another leads")
    desk.assert_tells_of_the_largest_cap(stale=not does_lead)


@pytest.mark.parametrize("frame_count", [0, 1])
def test_an_earlier_frame_does_not_pass_for_the_end_of_a_run(desk, monkeypatch, frame_count):
    key = timeline_key(desk.ledger.main_run("r1").id)
    desk.keys[key] = msgpack.encode(decode_frames(desk.keys[key])[:frame_count])
    monkeypatch.setattr(Results, "work_on", MagicMock(side_effect=FetchError("no machine can be reached")))
    status = desk.ask().json()
    assert (status["state"], status["largest_bond"], status["log_fidelity_pessimistic"]) == ("done", 0, None)
    assert "truncation error are unknown" in status["warnings"][-1]
