"""A guest can send a node bytes that no run counts."""

from copy import copy

from bondchain.errors import OutOfMemory
from bondchain.protocol.node.share import RunShare
from tests.simulation.harness.scripted import scene
from tests.simulation.test_blame import bystanders


def test_a_run_with_guests_gives_way_if_the_runs_on_a_node_do_not_explain_its_shortage(monkeypatch):
    with scene(machine_count=1) as cluster:
        bystanders(cluster, 1)
        node = cluster.processes["n0"].core
        (own,) = cluster.until(lambda: [each for each in node.run_shares.values() if each.sites])
        other = node.run_shares["r2"] = copy(own)
        monkeypatch.setattr(RunShare, "has_guests", property(lambda share: share is other))
        assert not node._make_room(own, OutOfMemory(2**29, 0, 2**30, False)) and not other.failure
        assert node._make_room(own, OutOfMemory(2**20, 0, 2**30, False))
        assert other.failure and not own.failure
