"""A store that is full costs a pause, and no work."""

from bondchain.protocol.effects import Rejected, StoreRoom
from bondchain.protocol.leader.commands import Ask, Cancel, Delete, Retune
from tests.simulation.harness.processes import CoordinatorProcess
from tests.simulation.harness.scripted import scene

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
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        (leader := cluster.leader()).act(leader.feed, StoreRoom(FULL, stops_runs=True))
        for command in (Cancel("r1"), Delete("r1")):
            leader.act(leader.feed, Ask(command, answers.append))
            cluster.until(lambda: answers)
            assert answers.pop() == "r1"
        cluster.until(lambda: not cluster.files("r1/"))
