"""A store that is full costs a pause, and no work."""

import msgspec
import pytest

from bondchain.protocol.effects import Rejected, StoreRoom
from bondchain.protocol.leader import store_quota
from bondchain.protocol.leader.commands import Ask, Cancel, Delete, Put, Retune
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.answers import Token
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.processes import CoordinatorProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, ListWorkload, Workload, brickwork
from tests.simulation.test_blame import begin, record_of

FULL = "the store is full"


def test_a_run_pauses_while_the_store_is_full_and_then_goes_on(monkeypatch):
    commits, answers = [], []

    def refusing(process, effect):
        commits.append(effect)
        yield 0.01
        process.feed(Rejected(effect.term, FULL))

    with scene() as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        term = (leader := cluster.leader()).core.term
        leader.act(leader.feed, StoreRoom(FULL, stops_runs=True))
        cluster.until(lambda: term.committing is None)
        with monkeypatch.context() as patch:
            patch.setattr(CoordinatorProcess, "_commit", refusing)
            for _ in range(5):  # More often than a run may be blamed.
                leader.act(leader.feed, Ask(Retune("r1", priority=1), answers.append))
                cluster.world.run_for(2.0)
        assert len(commits) == 5 and [FULL in str(each) for each in answers] == [True] * 5
        assert (cluster.status().state, cluster.status().reason) == ("paused", FULL)
        leader.act(leader.feed, StoreRoom())
        cluster.until(lambda: cluster.run.phase == "done")
        assert leader.core.term is term and cluster.run.attempt == 1
        cluster.finish()


def test_deleting_frees_the_disks_while_the_store_is_full():
    answers = []
    with scene() as cluster:
        tuning = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
        owner = Researcher(cluster, Workload(8, brickwork(8, 200), Request()), tuning=tuning)
        cluster.world.spawn(owner._submit())  # One who awaited the result would call its deletion a loss.
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        (leader := cluster.leader()).act(leader.feed, StoreRoom(FULL, stops_runs=True))
        for command in (Cancel("r1"), Delete("r1")):
            leader.act(leader.feed, Ask(command, answers.append))
            cluster.until(lambda: answers)
            assert answers.pop() == "r1"
        cluster.until(lambda: not cluster.files("r1/"))


LONG_JOBS = {
    "run": lambda: Workload(8, brickwork(8, 600), Request()),
    "ladder": lambda: LadderWorkload(Ladder((2, 3)), 8, brickwork(8, 300), Request()),
    "list": lambda: ListWorkload([Workload(4, brickwork(4, 2), Request())] * 600),
}


def added_sizes(monkeypatch):
    """Each job that is put in it takes so many bytes more of the store."""
    sizes, count = {}, store_quota.stored_bytes

    def count_more(ledger, owner):
        return count(ledger, owner) + sum(sizes.get(job, 0) for job in ledger.jobs_of(owner))

    monkeypatch.setattr(store_quota, "stored_bytes", count_more)
    return sizes


@pytest.mark.parametrize("kind", LONG_JOBS)
def test_the_runs_of_one_who_fills_the_store_pause_until_they_delete_some(monkeypatch, kind):
    """Ada's first job stands for all that she keeps."""
    sizes, answers = added_sizes(monkeypatch), []
    monkeypatch.setattr(store_quota, "COUNT_EVERY_S", 0.1)
    short = Workload(4, brickwork(4, 4), Request())

    def status():
        core = cluster.until(cluster.leader).core
        return job_status(core.term.ledger, ada.run, core.roster, core.term.controllers)

    with scene(coordinator_count=3) as cluster:
        first = begin(cluster, Researcher(cluster, short, "ada"))
        cluster.until(lambda: first.is_content)
        ada = begin(cluster, Researcher(cluster, LONG_JOBS[kind](), "ada", Tuning(run_ahead_layers=8)))
        cluster.until(lambda: status().gates_done)
        sizes[first.run] = store_quota.PAUSE_FROM_BYTES
        cluster.until(lambda: status().state == "paused" and not status().nodes)
        cluster.world.run_for(1.0)
        event_count = cluster.observer.ledger.job(ada.run).event

        bo = begin(cluster, Researcher(cluster, short, "bo"))
        cluster.until(lambda: bo.is_content)
        assert record_of(cluster, bo).phase == "done"
        for _ in range(2):
            cluster.world.run_for(15.0)
            assert status().state == "paused" and "`bondchain delete`" in status().reason
            assert cluster.observer.ledger.job(ada.run).event == event_count
            cluster.crash(cluster.leader())

        cluster.world.run_for(10.0)
        (leader := cluster.until(cluster.leader)).act(leader.feed, Ask(Delete(first.run), answers.append))
        cluster.until(lambda: ada.is_content)


def test_a_crowded_store_pauses_those_who_hold_much_of_it_and_keeps_the_rest_for_the_others(monkeypatch):
    """Each of the first jobs is within its owner's quota. Olga's token is an operator's."""
    sizes = added_sizes(monkeypatch)
    short = Workload(4, brickwork(4, 4), Request())
    with scene() as cluster:
        for user, size_bytes in {"ada": 2**30, "bo": 2**20, "olga": store_quota.PAUSE_FROM_BYTES}.items():
            first = begin(cluster, Researcher(cluster, short, user))
            cluster.until(lambda first=first: first.is_content)
            sizes[first.run] = size_bytes
        leader, token = cluster.leader(), msgspec.json.encode(Token("0", "olga", True, 0.0))
        leader.act(leader.feed, Ask(Put("token/0", token), print))
        leader.act(leader.feed, StoreRoom(is_crowded=True))
        cluster.world.run_for(store_quota.COUNT_EVERY_S)

        longer = Workload(4, brickwork(4, 8), Request())
        cluster.world.spawn((ada := Researcher(cluster, longer, "ada")).story())
        cluster.until(lambda: ada.run)
        bo, olga = (begin(cluster, Researcher(cluster, longer, user)) for user in ("bo", "olga"))
        cluster.until(lambda: bo.is_content and olga.is_content)
        status = job_status(leader.core.term.ledger, ada.run, leader.core.roster, {})
        assert not status.gates_done and "It is nearly full" in status.reason
        leader.act(leader.feed, StoreRoom())
        cluster.until(lambda: ada.is_content)
