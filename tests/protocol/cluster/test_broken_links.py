"""Only a copy that crosses a link now shows that the workers are no longer apart."""

from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import FileCopy
from tests.simulation.harness.scripted import scene


def test_a_copy_that_was_made_before_the_links_broke_does_not_pass_for_their_mending():
    with scene(machine_count=4) as cluster:
        cluster.submit(depth=10)
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")
        roster, [point] = cluster.leader().core.roster, cluster.saved.points
        holders = cluster.saved.copies[point.file]
        assert len(roster.places(point.file)) == 2
        for link in holders, cluster.machines.keys() - holders:
            roster.links.see_broken(*link, cluster.machines)
        assert roster.links.are_workers_apart
        assert Replicator(roster).secure(point.file, 0, FileCopy(holders[0], point.file))
        assert roster.links.are_workers_apart
