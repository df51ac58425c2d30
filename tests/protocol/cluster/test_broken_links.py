"""What shows that the workers are apart, and that they no longer are."""

import pytest

from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.replication import Replicator
from tests.simulation.harness.scripted import scene


def test_a_copy_that_was_made_before_the_links_broke_does_not_pass_for_their_mending():
    with scene(machine_count=4) as cluster:
        cluster.submit(depth=10)
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")
        roster, [point] = cluster.leader().core.roster, cluster.saved.points
        holders = cluster.saved.copies[point.file]
        assert len(roster.machines.places(point.file)) == 2
        for link in holders, cluster.machines.keys() - holders:
            roster.links.see_broken(*link, cluster.machines)
        assert roster.links.are_workers_apart
        assert Replicator(roster).secure(point.file, 0, FileCopy(holders[0], point.file))
        assert roster.links.are_workers_apart


@pytest.mark.parametrize(("grace_periods", "is_remembered"), [(8, True), (13, False)])
def test_a_broken_link_is_remembered_for_longer_than_a_machine_is_avoided(grace_periods, is_remembered):
    """No run tries that machine's other links meanwhile."""
    with scene(machine_count=4) as cluster:
        roster = cluster.until(cluster.leader).core.roster
        roster.links.see_broken("m0", "m1", cluster.machines)
        cluster.world.run_for(grace_periods * roster.grace_s)
        roster.links.see_broken("m2", "m3", cluster.machines)
        assert roster.links.are_workers_apart == is_remembered


def test_a_link_that_took_long_to_find_broken_is_remembered_until_the_next_can_be_found():
    with scene(machine_count=4) as cluster:
        roster = cluster.until(cluster.leader).core.roster
        wait_s = 15 * roster.grace_s
        roster.links.see_broken("m0", "m1", cluster.machines, found_after_s=wait_s)
        cluster.world.run_for(2 * wait_s)  # The next attempt is twice as patient.
        roster.links.see_broken("m2", "m3", cluster.machines)
        assert roster.links.are_workers_apart
