"""A drain does not move the store, so the disk without which that would be lost never says DRAINED."""

import pytest

from bondchain.schemas.status import HOLDS_THE_STORE
from tests.simulation.files.test_absent_disks import save
from tests.simulation.files.test_draining import drain, files_of_runs, holders_of
from tests.simulation.files.test_renamed_machines import declare, listed, says_drained
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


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


@pytest.mark.parametrize("members", [["m1"], ["m0", "m1", "m3"]])
def test_another_name_for_the_stores_host_is_not_drained(members):
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, *members)
        machines = cluster.leader().core.roster.machines
        share_a_disk = machines.share_a_disk
        machines.share_a_disk = lambda *names: set(names) == {"m1", "m2"} or share_a_disk(*names)
        assert drain(cluster, "m2").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m2")


def test_no_name_is_drained_while_the_file_keeper_of_the_stores_machine_has_never_been_heard():
    with scene(machine_count=4) as cluster:
        for name, machine in cluster.machines.items():
            machine.host = f"host of {name}"
        save(cluster, "done")
        put_the_store_on(cluster, "head")
        cluster.leader().core.roster.store_hosts = {"head": "host of m1"}
        assert drain(cluster, "m1").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m1")
        assert drain(cluster, "m2").drained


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


def saying_drained(cluster):
    return {name for name in cluster.machines if says_drained(cluster, name)}


def assert_it_stays_so(cluster):
    before, until_s = saying_drained(cluster), cluster.world.now_s + 30
    cluster.until(lambda: cluster.world.now_s > until_s or saying_drained(cluster) != before)
    assert saying_drained(cluster) == before


def test_most_of_the_disks_of_etcd_never_say_drained_at_once():
    with scene(machine_count=5) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        assert drain(cluster, "m2").drained
        row = drain(cluster, "m1")
        assert (row.drained, row.copy_count, row.why_not_drained) == (False, 0, HOLDS_THE_STORE)
        assert drain(cluster, "m3").drained
        assert saying_drained(cluster) == {"m2", "m3"}
        assert_it_stays_so(cluster)
        declare(cluster, "serving", "m2")
        cluster.until(lambda: says_drained(cluster, "m1"))
        assert not says_drained(cluster, "m2")


@pytest.mark.parametrize("member_count", [3, 5])
def test_of_members_that_are_drained_together_just_under_half_say_so(member_count):
    with scene(machine_count=member_count + 3) as cluster:
        save(cluster, "done")
        members = [f"m{number}" for number in range(1, member_count + 1)]
        put_the_store_on(cluster, *members)
        declare(cluster, "draining", *members)
        cluster.world.run_for(30)
        assert len(saying_drained(cluster)) == member_count // 2
        for name in {*members} - saying_drained(cluster):
            assert listed(cluster, name).why_not_drained == HOLDS_THE_STORE
        assert_it_stays_so(cluster)


def test_a_new_leader_counts_a_drained_member_that_it_has_never_heard():
    with scene(machine_count=5) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        assert drain(cluster, "m2").drained
        switch_off(cluster, ["m2", "m0"])
        switch_on(cluster, ["m0"])
        cluster.until(cluster.leader)
        put_the_store_on(cluster, "m0", "m1", "m2")
        assert "m2" not in cluster.leader().core.roster.machines
        assert drain(cluster, "m1").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m1")


def test_disks_that_say_drained_before_they_get_most_members_lose_the_file_for_good():
    with scene(machine_count=5) as cluster:
        save(cluster, "done")
        assert drain(cluster, "m1").drained and drain(cluster, "m2").drained
        put_the_store_on(cluster, "m0", "m1", "m2")
        cluster.until(lambda: not saying_drained(cluster))
        assert_it_stays_so(cluster)
        declare(cluster, "serving", "m1")
        cluster.until(lambda: listed(cluster, "m2").drained)


def test_a_member_that_failed_to_write_the_file_holds_up_no_other_once_it_is_replaced():
    with scene(machine_count=5) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        volume = cluster.machines["m1"].volume
        volume.full = True
        assert "fails to write DRAINED" in drain(cluster, "m1").why_not_drained
        switch_off(cluster, ["m1"])
        volume.full = False
        volume.restore({})
        switch_on(cluster, ["m1"])
        cluster.world.run_for(5)
        declare(cluster, "serving", "m1")
        cluster.world.run_for(5)
        assert drain(cluster, "m2").drained and saying_drained(cluster) == {"m2"}


@pytest.mark.parametrize("ending", ["restart", "death"])
def test_a_member_that_failed_to_write_the_file_holds_up_no_other_if_another_process_keeps_its_files(ending):
    with scene(machine_count=5, coordinator_count=1) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        machine, roster = cluster.machines["m1"], cluster.leader().core.roster
        cluster.add_node(machine)
        machine.volume.full = True
        assert "fails to write DRAINED" in drain(cluster, "m1").why_not_drained
        told = cluster.processes[roster.machines["m1"].keeper.name]
        if ending == "death":
            cluster.network.closed_ports.add(told.core.identity.address)
            cluster.hang_up(told)
        cluster.crash(told, down_s=10 if ending == "restart" else 1000)
        cluster.world.run_for(0.1)
        declare(cluster, "serving", "m1")
        cluster.world.run_for(15)
        machine.volume.full = False
        assert roster.machines["m1"].keeper.name != told.name
        assert drain(cluster, "m2").drained and saying_drained(cluster) == {"m2"}


@pytest.mark.parametrize("word", [None, "gone", "revoked"])
def test_a_member_is_not_drained_while_the_store_lacks_another(word):
    with scene(machine_count=5) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        switch_off(cluster, ["m2"])
        if word:
            cluster.world.run_for(5)
            declare(cluster, word, "m2")
        assert drain(cluster, "m1").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m1")
        switch_on(cluster, ["m2"])
        if word == "revoked":
            declare(cluster, "serving", "m2")
        cluster.until(lambda: listed(cluster, "m1").drained)


def test_a_drained_member_loses_the_file_once_another_is_gone_but_not_while_that_is_only_off():
    with scene(machine_count=5) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        assert drain(cluster, "m1").drained
        switch_off(cluster, ["m2"])
        assert_it_stays_so(cluster)
        declare(cluster, "gone", "m2")
        cluster.until(lambda: not says_drained(cluster, "m1"))
        assert_it_stays_so(cluster)


def test_of_five_members_one_is_drained_while_another_is_gone():
    with scene(machine_count=7) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2", "m3", "m4")
        switch_off(cluster, ["m4"])
        cluster.world.run_for(5)
        declare(cluster, "gone", "m4")
        assert drain(cluster, "m1").drained
        assert drain(cluster, "m2").why_not_drained == HOLDS_THE_STORE


def test_a_member_that_is_down_counts_although_a_node_of_its_machine_answers():
    with scene(machine_count=5, coordinator_count=1) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2")
        roster = cluster.leader().core.roster
        roster.see_members_down(["m2"])
        cluster.world.run_for(15)
        assert roster.machines.is_listed("m2")
        assert drain(cluster, "m1").why_not_drained == HOLDS_THE_STORE and not says_drained(cluster, "m1")
        roster.see_members_down([])
        cluster.world.run_for(300)
        assert listed(cluster, "m1").drained


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each counts the other as wiped")
def test_of_two_drained_members_of_five_one_keeps_the_file_when_a_third_is_gone():
    with scene(machine_count=8) as cluster:
        save(cluster, "done")
        put_the_store_on(cluster, "m0", "m1", "m2", "m3", "m4")
        declare(cluster, "draining", "m1", "m2")
        cluster.until(lambda: saying_drained(cluster) == {"m1", "m2"})
        switch_off(cluster, ["m4"])
        cluster.world.run_for(5)
        declare(cluster, "gone", "m4")
        cluster.world.run_for(60)
        assert len(saying_drained(cluster)) == 1
