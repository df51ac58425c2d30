"""A drain does not move the store, so the disk without which that would be lost never says DRAINED."""

import pytest

from bondchain.schemas.status import HOLDS_THE_STORE
from tests.simulation.files.test_absent_disks import save
from tests.simulation.files.test_draining import drain, files_of_runs, holders_of
from tests.simulation.files.test_renamed_machines import declare, listed, says_drained
from tests.simulation.harness.scripted import scene


def put_the_store_on(cluster, *machines):
    cluster.leader().core.roster.store_machines = machines


@pytest.mark.parametrize("members", [["m1"], ["m1", "m1", "m2"]])
def test_its_files_are_moved_and_it_says_why_it_is_not_drained(members):
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, *members)
        files = files_of_runs(cluster, "m1")
        row = drain(cluster, "m1")
        assert (row.drained, row.copy_count, row.why_not_drained) == (False, 0, HOLDS_THE_STORE)
        assert not says_drained(cluster, "m1")
        assert files and all(len(holders_of(cluster, file) - {"m1"}) >= 2 for file in files)
        assert drain(cluster, "m2").drained


def test_nor_is_another_name_for_its_host_drained():
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m1")
        machines = cluster.leader().core.roster.machines
        share_a_disk = machines.share_a_disk
        machines.share_a_disk = lambda *names: set(names) == {"m1", "m2"} or share_a_disk(*names)
        assert drain(cluster, "m2").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m2")


def test_the_file_goes_when_the_store_comes_and_is_back_once_that_has_moved():
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        assert drain(cluster, "m1").drained
        put_the_store_on(cluster, "m1")
        assert not listed(cluster, "m1").drained
        cluster.until(lambda: not says_drained(cluster, "m1"))
        cluster.world.run_for(20)
        assert listed(cluster, "m1").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m1")
        put_the_store_on(cluster, "m0")
        cluster.until(lambda: listed(cluster, "m1").drained)
        declare(cluster, "serving", "m1")
        assert not says_drained(cluster, "m1")


@pytest.mark.xfail(reason="each of etcd's disks is judged by itself", raises=AssertionError, strict=True)
def test_nor_do_most_of_the_disks_of_etcd_say_drained_at_once():
    with scene(machine_count=4) as cluster:
        cluster.until(cluster.leader)
        put_the_store_on(cluster, "m0", "m1", "m2")
        assert not all([drain(cluster, "m1").drained, drain(cluster, "m2").drained])
