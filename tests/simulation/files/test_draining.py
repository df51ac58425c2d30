"""A machine's disk may be wiped only if no store, this one or a newer, can need what is on it."""

from types import SimpleNamespace

import pytest

from bondchain.protocol.cluster.draining import why_not_wipe
from bondchain.protocol.leader.commands import Declare, Put
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.files.test_restored_store import Story, story
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


def why_not(cluster, machine):
    core = cluster.leader().core
    return why_not_wipe(machine, core.roster, core.term.ledger)


@pytest.mark.parametrize("moment", ["confirmed", "a checkpoint is saved"])
def test_what_a_run_has_saved_since_the_backup_keeps_its_machine_from_being_wiped(moment):
    with story(moment=moment) as told:
        told.restart_with(told.backup)
        told.cluster.until(lambda: told.cluster.leader() and why_not(told.cluster, "m1") is not None)
        assert "files of r1 that" in why_not(told.cluster, "m1")


@pytest.mark.parametrize("is_behind", [True, False])
def test_a_machine_that_is_off_may_be_wiped_unless_the_store_is_behind(is_behind):
    with story(machine_count=3) as told:
        told.restart_with(told.backup if is_behind else told.cluster.store.keys, away=["m2"])
        told.cluster.world.run_for(20)
        assert bool(why_not(told.cluster, "m2")) == is_behind
        assert is_behind or why_not(told.cluster, "m2") == why_not(told.cluster, "m1") == ""


def drain(cluster, machine):
    cluster.world.run_for(20)
    command(cluster, Declare(machine, "draining"))
    cluster.world.run_for(20)
    return why_not(cluster, machine)


@pytest.mark.parametrize("is_behind", [True, False])
def test_so_may_one_whose_disk_is_new_or_not_mounted(is_behind):
    with story(machine_count=3) as told:
        switch_off(told.cluster, ["m2"])
        told.cluster.machines["m2"].volume.restore({})
        told.restart_with(told.backup if is_behind else told.cluster.store.keys)
        assert bool(drain(told.cluster, "m2")) == is_behind


def test_a_machine_that_has_never_had_a_file_may_be_wiped():
    with scene(machine_count=3) as cluster:
        assert drain(cluster, "m2") == ""


def test_so_may_machines_that_the_leader_has_seen_before_they_were_switched_off():
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        switch_off(cluster, ["m2", "m3"])
        assert drain(cluster, "m2") == drain(cluster, "m3") == ""


@pytest.mark.xfail(reason="a new leader cannot tell this store from a backup", strict=True)
@pytest.mark.parametrize("is_said_gone", [True, False])
def test_a_machine_stays_drained_under_a_new_leader_though_another_has_left(is_said_gone):
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        switch_off(cluster, ["m2", "m3"])
        assert drain(cluster, "m2") == drain(cluster, "m3") == ""
        if is_said_gone:
            command(cluster, Declare("m3", "gone"))
        cluster.crash(cluster.leader(), 1.0)
        cluster.world.run_for(30)
        assert why_not(cluster, "m2") == ""


def put_back_what_lacks_a_run(cluster, fault, knows_holders):
    """The run is on m1 and m2 alone."""
    holders, m0 = ["m1", "m2"], cluster.machines["m0"]
    switch_off(cluster, [] if knows_holders else holders)
    cluster.world.run_for(10)
    command(cluster, Declare("m0", "draining"))
    command(cluster, Put("note", b"1"))  # The ledger learns of machines along with other changes.
    backup, image = dict(cluster.store.keys), m0.volume.image()
    switch_on(cluster, [] if knows_holders else holders)
    save(cluster, "done")
    assert {each for own in cluster.saved.copies.values() for each in own} == set(holders)
    switch_off(cluster, list(cluster.machines))
    m0.volume.restore(image)
    for name in holders if fault == "not mounted" else []:
        cluster.machines[name].volume.restore({})
    Story.restart_with(SimpleNamespace(cluster=cluster), backup, away=holders if fault == "off" else [])


UNKNOWN_HOLDERS = pytest.mark.xfail(reason="a backup cannot miss machines that it never knew", strict=True)


@pytest.mark.parametrize(
    ("knows_holders", "fault"),
    [
        (True, "off"),
        (True, "not mounted"),
        (False, "off"),
        pytest.param(False, "not mounted", marks=UNKNOWN_HOLDERS),
    ],
)
def test_the_holders_of_a_newer_run_stay_though_nothing_in_reach_shows_it(fault, knows_holders):
    with scene(machine_count=3) as cluster:
        put_back_what_lacks_a_run(cluster, fault, knows_holders)
        assert drain(cluster, "m1")


def test_the_last_holder_of_a_newer_run_stays_though_the_other_is_gone():
    with scene(machine_count=3) as cluster:
        put_back_what_lacks_a_run(cluster, "off", knows_holders=True)
        cluster.world.run_for(20)
        command(cluster, Declare("m2", "gone"))
        assert drain(cluster, "m1")
