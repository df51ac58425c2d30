"""The copies that a folder has are neither wiped nor given up, whomever the ledger names as their holders."""

import pytest

from bondchain.protocol.files import DRAINED, UNREADABLE
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.leader.status import machine_statuses, with_duties
from bondchain.schemas.refusals import Refused
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


def listed(cluster, name):
    """Its row in `machine list`."""
    core = cluster.leader().core
    copies = +core.term.ledger.copy_counts
    rows = with_duties(machine_statuses(core.roster), [], copies, [name], core.term.drains)
    return next(each for each in rows if each.name == name)


def says_drained(cluster, name):
    return DRAINED in cluster.machines[name].volume.entries


def assert_two_serving_disks_have_each_file(cluster):
    declared = cluster.observer.ledger.cluster.machines
    serving = [each for name, each in cluster.machines.items() if name not in declared and not each.outages]
    for name in cluster.saved.copies:
        assert sum(each.volume.holds(name) for each in serving) >= 2


def declare(cluster, state, *names):
    for name in names:
        command(cluster, Declare(name, state))
    running = [name for name in names if state == "serving" and not cluster.machines[name].outages]
    cluster.until(lambda: all(map(cluster.leader().core.roster.machines.counts, running)))


def say_that_the_disk_is_new(cluster, name):
    cluster.world.run_for(20)
    assert not listed(cluster, name).drained and not says_drained(cluster, name)
    cluster.machines[name].volume.format()


def save_on_m1_and_m2(cluster):
    """Of five machines. The others are left draining."""
    cluster.world.run_for(5)
    declare(cluster, "draining", "m0", "m3", "m4")
    save(cluster, "done")
    assert {frozenset(each) for each in cluster.saved.copies.values()} == {frozenset({"m1", "m2"})}


def rename(cluster, old, new):
    switch_off(cluster, [old, new])
    cluster.machines[new].volume.restore(cluster.machines[old].volume.image())
    switch_on(cluster, [new])


@pytest.mark.parametrize("other_holder", ["is off", "is renamed too", "is back with a new disk"])
def test_a_renamed_machine_is_drained_only_once_its_files_are_on_two_others(other_holder):
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        rename(cluster, "m1", "m3")
        if other_holder == "is renamed too":
            rename(cluster, "m2", "m4")
        else:
            switch_off(cluster, ["m2"])
        if other_holder == "is back with a new disk":
            cluster.machines["m2"].volume.restore({})
            switch_on(cluster, ["m2"])
        cluster.until(lambda: cluster.leader().core.roster.machines.has("m3", cluster.saved.point_files[0]))
        for _ in range(300):  # There is nowhere to put two copies.
            assert not listed(cluster, "m3").drained
            cluster.world.run_for(0.1)
        assert listed(cluster, "m3").copy_count == len(cluster.saved.copies)

        cluster.machines["m1"].volume.restore({})
        switch_on(cluster, ["m1"])
        declare(cluster, "serving", "m0")
        cluster.until(lambda: listed(cluster, "m3").drained)
        assert_two_serving_disks_have_each_file(cluster)


def test_a_drained_machine_is_needed_again_while_its_old_copies_are_the_only_ones():
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        declare(cluster, "serving", "m3")
        declare(cluster, "draining", "m1")
        cluster.until(lambda: listed(cluster, "m1").drained)
        switch_off(cluster, ["m2", "m3"])
        cluster.world.run_for(20)
        assert not listed(cluster, "m1").drained
        switch_on(cluster, ["m2", "m3"])
        cluster.until(lambda: listed(cluster, "m1").drained)


@pytest.mark.parametrize("fault", ["off", "not mounted", "unreadable"])
def test_a_disk_that_may_hide_missing_files_stays_until_their_holders_are_back(fault):
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        rename(cluster, "m1", "m3")
        switch_off(cluster, ["m2"])
        cluster.world.run_for(20)
        volume = cluster.machines["m3"].volume
        if fault == "unreadable":
            volume.entries[cluster.saved.point_files[0]].unreadable = True
            cluster.until(lambda: cluster.files(UNREADABLE))
            declare(cluster, "serving", "m0", "m4")  # They take the other files.
        else:
            switch_off(cluster, ["m3"])
        if fault == "not mounted":
            volume.restore({})
            switch_on(cluster, ["m3"])
        cluster.world.run_for(20)
        why = {"off": "out of sight", "not mounted": "not mounted", "unreadable": "cannot read r1/points/"}
        assert why[fault] in listed(cluster, "m3").why_not_drained and not says_drained(cluster, "m3")
        switch_on(cluster, ["m1", "m2", "m3"] if fault == "off" else ["m1", "m2"])
        if fault == "not mounted":
            say_that_the_disk_is_new(cluster, "m3")
        cluster.until(lambda: listed(cluster, "m3").drained)


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("other_holder", ["serves", "is renamed too"])
def test_the_silence_of_a_renamed_machine_does_not_end_its_drain(other_holder, has_new_leader):
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        rename(cluster, "m1", "m3")
        if other_holder == "is renamed too":
            rename(cluster, "m2", "m4")
        cluster.world.run_for(20)
        switch_off(cluster, ["m3"])
        if has_new_leader:
            cluster.crash(cluster.leader(), 1.0)
        for _ in range(300):
            cluster.world.run_for(0.1)
            assert not (cluster.leader() and listed(cluster, "m3").drained)
        assert "out of sight" in listed(cluster, "m3").why_not_drained

        cluster.machines["m1"].volume.restore({})
        switch_on(cluster, ["m1", "m3"])
        declare(cluster, "serving", "m0")
        cluster.until(lambda: listed(cluster, "m3").drained)
        assert_two_serving_disks_have_each_file(cluster)


@pytest.mark.parametrize(("fault", "back_after_s"), [("off", None), ("not mounted", 0), ("not mounted", 5)])
def test_a_copy_on_another_drained_machine_does_not_vouch_for_a_disk_that_is_out_of_sight(
    fault, back_after_s
):
    """For a moment the leader takes the holders to be there, which must not help a quick mount point."""
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        declare(cluster, "serving", "m3", "m4")
        declare(cluster, "draining", "m1", "m2")
        cluster.until(lambda: listed(cluster, "m1").drained and listed(cluster, "m2").drained)
        switch_off(cluster, ["m1", "m3", "m4"])
        if fault == "not mounted":
            cluster.world.run_for(back_after_s)
            cluster.machines["m1"].volume.restore({})
            switch_on(cluster, ["m1"])
        cluster.world.run_for(20)
        assert listed(cluster, "m2").copy_count == len(cluster.saved.copies)
        why = {"off": "out of sight", "not mounted": "not mounted"}[fault]
        assert why in listed(cluster, "m1").why_not_drained and not listed(cluster, "m1").drained
        switch_on(cluster, ["m1", "m3", "m4"] if fault == "off" else ["m3", "m4"])
        if fault == "not mounted":
            say_that_the_disk_is_new(cluster, "m1")
        cluster.until(lambda: listed(cluster, "m1").drained)


def test_a_machine_stays_drained_while_the_files_of_others_lack_a_copy():
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        switch_off(cluster, ["m2"])
        cluster.world.run_for(20)
        assert listed(cluster, "m3").drained and says_drained(cluster, "m3")


def say_gone(cluster, *names):
    for name in names:
        assert not isinstance(command(cluster, Declare(name, "gone")), Refused)


def assert_is_as_it_was(cluster, run, saved):
    """The very files that it had are served again."""
    cluster.until(lambda: cluster.run.phase == "done" and cluster.saved.copies.keys() == saved.copies.keys())
    cluster.world.run_for(10)
    assert cluster.run.ended_at == run.ended_at
    for name in saved.copies:
        holders = [cluster.machines[each] for each in cluster.saved.copies[name]]
        assert sum(each.volume.holds(name) and not each.outages for each in holders) >= 2


@pytest.mark.parametrize("said", ["before it is back", "while it serves", "during its reboot"])
def test_a_reboot_of_a_renamed_machine_loses_nothing_though_the_old_names_are_said_gone(said):
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        before = cluster.run, cluster.saved
        switch_off(cluster, ["m1", "m2"])
        cluster.world.run_for(10)
        if said == "before it is back":
            say_gone(cluster, "m1")
        cluster.machines["m3"].volume.restore(cluster.machines["m1"].volume.image())
        declare(cluster, "serving", "m3")
        cluster.world.run_for(20)
        if said == "during its reboot":
            switch_off(cluster, ["m3"])
            cluster.world.run_for(10)
        say_gone(cluster, "m1", "m2")
        if said != "during its reboot":
            switch_off(cluster, ["m3"])
        cluster.world.run_for(20)
        assert cluster.saved.given_up.points
        declare(cluster, "serving", "m4")
        switch_on(cluster, ["m3"])
        assert_is_as_it_was(cluster, *before)


def drain_m1_and_lose_the_leaders_copies(cluster):
    """The ledger then names m2 and m3, and m1 has old copies."""
    save_on_m1_and_m2(cluster)
    declare(cluster, "serving", "m3")
    declare(cluster, "draining", "m1")
    cluster.until(lambda: listed(cluster, "m1").drained)
    leaders = cluster.machines["m0"].volume
    leaders.restore({name: each for name, each in leaders.image().items() if not name.startswith("r1")})


@pytest.mark.parametrize("is_off", ["when they are said gone", "afterwards"])
def test_the_old_copies_of_a_drained_machine_are_taken_back_though_the_holders_were_said_gone(is_off):
    with scene(machine_count=5) as cluster:
        drain_m1_and_lose_the_leaders_copies(cluster)
        before = cluster.run, cluster.saved
        switch_off(cluster, ["m2", "m3"] if is_off == "afterwards" else ["m1", "m2", "m3"])
        cluster.world.run_for(20)
        say_gone(cluster, "m2", "m3")
        if is_off == "afterwards":
            switch_off(cluster, ["m1"])
        cluster.world.run_for(20)
        assert cluster.run.phase == "failed"
        switch_on(cluster, ["m1"])
        cluster.world.run_for(40)  # There is nowhere to put two copies, and the only one must stay.
        declare(cluster, "serving", "m0", "m4")
        assert_is_as_it_was(cluster, *before)


def test_a_renamed_machine_whose_disk_is_not_mounted_is_not_drained_while_its_files_lack_a_copy():
    with scene(machine_count=5) as cluster:
        save_on_m1_and_m2(cluster)
        rename(cluster, "m1", "m3")
        cluster.world.run_for(20)
        switch_off(cluster, ["m3"])
        cluster.machines["m3"].volume.restore({})
        switch_on(cluster, ["m3"])
        cluster.world.run_for(20)
        assert not listed(cluster, "m3").drained
