"""A disk that takes writes, but gives no older file, is named and left, and its files are copied again."""

import pytest

from bondchain.protocol.files import MARKS
from bondchain.protocol.leader.commands import Retune
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.harness.scripted import scene


def let_reads_hang(machine, part=""):
    """Returns a function that lets those reads return, even of files that have been erased meanwhile."""
    inodes = [inode for name, inode in machine.volume.entries.items() if part in name]
    for inode in inodes:
        inode.hangs = True

    def let_reads_return():
        for inode in inodes:
            inode.hangs = False

    return let_reads_return


def is_named(cluster, machine):
    return any(f"the disk of {machine} " in each and "a read" in each for each in cluster.status().warnings)


def test_a_worker_is_named_and_gets_no_sites_until_its_reads_return():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        cluster.submit(depth=2500)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        let_reads_return = let_reads_hang(cluster.machines["m1"])
        cluster.crash(cluster.processes["n1"])
        cluster.until(lambda: is_named(cluster, "m1"), within_s=30)
        cluster.until(lambda: cluster.run.plan and "n1" not in cluster.run.plan.participants, within_s=30)
        attempt, count = cluster.run.attempt, cluster.run.checkpoint_count
        for _ in range(75):  # Longer than a node is avoided after a time-out.
            cluster.world.run_for(1)
            assert cluster.run.attempt == attempt and "n1" not in cluster.run.plan.participants
        assert cluster.run.checkpoint_count > count
        let_reads_return()
        cluster.until(lambda: "n1" in cluster.run.plan.layout.by_node, within_s=15)


def test_a_worker_stays_named_while_a_read_of_an_erased_file_hangs():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        save(cluster, "suspended")
        volume, node = cluster.machines["m1"].volume, cluster.processes["n1"]
        let_reads_return = let_reads_hang(cluster.machines["m1"], part="/checkpoint-")
        command(cluster, Retune("r1", held=False))
        cluster.until(lambda: is_named(cluster, "m1"), within_s=30)
        cluster.until(lambda: node._hung_reads.keys().isdisjoint(volume.entries.values()))
        cluster.world.run_for(10)
        assert is_named(cluster, "m1")
        let_reads_return()
        cluster.until(lambda: not is_named(cluster, "m1"), within_s=5)


def test_a_leader_lets_another_lead():
    with scene(coordinator_count=3, grace_s=10.0) as cluster:
        save(cluster, "done")
        let_reads_hang((old := cluster.leader()).machine)
        cluster.until(lambda: cluster.leader() not in (None, old), within_s=60)


def test_a_leader_stays_if_the_reads_of_all_coordinators_hang():
    with scene(machine_count=4, coordinator_count=3, grace_s=10.0) as cluster:
        save(cluster, "done")
        for name in "c0", "c1", "c2":
            let_reads_hang(cluster.processes[name].machine)
        cluster.world.run_for(120)  # Each may have to lead before it reads anything.
        leader, term = cluster.leader(), cluster.leader().core.roster.term
        cluster.world.run_for(120)
        assert leader.core.roster.do_reads_hang(leader.machine.name) and leader.core.roster.term == term


def test_its_copies_are_made_again_and_are_read_last():
    with scene(machine_count=3, coordinator_count=1, grace_s=10.0) as cluster:
        save(cluster, "suspended")
        own, roster = cluster.leader().machine, cluster.leader().core.roster
        name = next(name for name, holders in cluster.saved.copies.items() if own.name in holders)
        let_reads_hang(own)
        cluster.until(lambda: all(len(set(each) - {own.name}) == 2 for each in cluster.saved.copies.values()))
        addresses = [each.address for each in roster.sources(name, cluster.saved.copies[name])]
        assert addresses[2:] == [None, roster.machines[own.name].keeper.files_address]


def test_a_read_that_is_only_late_is_held_against_nobody():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        save(cluster, "suspended")
        roster, copies = cluster.leader().core.roster, cluster.saved.copies
        let_reads_return = let_reads_hang(cluster.machines["m1"])
        cluster.until(lambda: roster.nodes["n1"].report.hung_read_s > 10)
        let_reads_return()
        assert not (roster.is_backed_off("m1") or cluster.status().warnings)
        assert cluster.saved.copies == copies


@pytest.mark.parametrize("machine_count", [1, 2])
def test_a_cluster_that_needs_the_disk_goes_on_beside_a_file_that_hangs(machine_count):
    with scene(machine_count=machine_count, coordinator_count=1, grace_s=10.0) as cluster:
        save(cluster, "suspended")
        let_reads_hang(cluster.machines["m0"], part=MARKS)
        cluster.until(lambda: is_named(cluster, "m0"))
        count = cluster.run.checkpoint_count
        command(cluster, Retune("r1", held=False))
        cluster.until(lambda: cluster.run.checkpoint_count > count)
        assert cluster.status().state == "running"
        cluster.until(lambda: cluster.run.phase == "done")
