"""A store that is full costs a pause, and neither a run nor the term."""

from bondchain.protocol.effects import Rejected, StoreRoom
from tests.simulation.harness.processes import CoordinatorProcess
from tests.simulation.harness.scripted import scene


def test_a_run_pauses_while_the_store_is_full_and_then_goes_on(monkeypatch):
    def refusing(process, effect):
        yield 0.01
        process.feed(StoreRoom("the store is full", stops_runs=True))
        process.feed(Rejected(effect.term, "the store is full"))

    with scene() as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        term = (leader := cluster.leader()).core.term
        with monkeypatch.context() as patch:
            patch.setattr(CoordinatorProcess, "_commit", refusing)
            for _ in range(5):  # More often than a run may be blamed.
                leader.act(leader.feed, StoreRoom())
                cluster.until(lambda: leader.core.roster.store_room.stops_runs)
                cluster.world.run_for(1.0)
            assert (cluster.status().state, cluster.status().reason) == ("paused", "the store is full")
        leader.act(leader.feed, StoreRoom())
        assert leader.core.term is term
        cluster.finish()
