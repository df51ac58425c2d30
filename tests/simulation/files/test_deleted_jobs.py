"""A deleted job's files go unasked, unless the machines' notes show that the store has been put back."""

from contextlib import contextmanager
from copy import deepcopy
from functools import partial

import pytest

from bondchain.protocol.effects import Elected
from bondchain.protocol.leader import tidying
from bondchain.protocol.leader.commands import Cancel, Declare, Delete
from bondchain.runtime.folder_note import FolderNote
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import JOBS, Swaps, swaps
from tests.simulation.files.test_notice import leave_for_good
from tests.simulation.files.test_restored_store import ledger_of, put_in_place, without_adoption
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


def delete(cluster):
    command(cluster, Cancel("r1"))
    assert command(cluster, Delete("r1")) == "r1"


def holders(cluster, part="r1/"):
    return {machine.name for machine, _ in cluster.files(part)}


@contextmanager
def without_checkpoints(job):
    with scene(machine_count=3) as cluster:
        told = Swaps(cluster)
        cluster.world.spawn(Researcher(cluster, JOBS[job](), tuning=Tuning(checkpoint_every_s=1e9))._submit())
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield told, cluster


@pytest.mark.parametrize("job", ["a plain run", "a list"])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_result_that_a_power_cut_has_left_unsaved_goes_with_its_job(job, is_late):
    with without_checkpoints(job) as (_, cluster):
        cluster.until(lambda: holders(cluster, "r1/points/"))
        hidden = [(each, name, each.volume.take_away(name)) for each, name in cluster.files("r1/points/")]
        switch_off(cluster, list(cluster.machines))

        def bring_back():
            for _, name, data in hidden:
                cluster.machines["m2"].volume.copy_in(name, data)
            switch_on(cluster, ["m2"])

        switch_on(cluster, ["m0"])
        command(cluster, Cancel("r1"))
        assert not cluster.saved.point_files
        switch_on(cluster, ["m1"])
        for step in [lambda: delete(cluster), bring_back][:: 1 if is_late else -1]:
            step()
            cluster.world.run_for(10)
        assert not holders(cluster)


@pytest.mark.xfail(reason="on two disks, it may be another store's", raises=AssertionError, strict=True)
def test_so_does_one_that_had_reached_two_machines():
    with without_checkpoints("a plain run") as (_, cluster):
        cluster.until(lambda: holders(cluster, "r1/points/"))
        hidden = [(name, each.volume.take_away(name)) for each, name in cluster.files("r1/points/")]
        switch_off(cluster, list(cluster.machines))
        switch_on(cluster, ["m0"])
        command(cluster, Cancel("r1"))
        for machine in "m1", "m2":
            for name, data in hidden:
                cluster.machines[machine].volume.copy_in(name, data)
        switch_on(cluster, ["m1", "m2"])
        delete(cluster)
        cluster.world.run_for(60)
        assert not holders(cluster)


@pytest.mark.parametrize("job", ["a plain run", "a list"])
@pytest.mark.parametrize("are_notes_lost", [False, True])
def test_but_not_one_that_a_newer_store_has_saved_however_often_the_leader_changes(job, are_notes_lost):
    with without_checkpoints(job) as (told, cluster):
        backup = told.back_up()
        told.finish()
        with without_adoption():
            newer = told.put_back(backup, is_restored=False, away=cluster.machines)
            for machine in cluster.machines.values() if are_notes_lost else ():
                machine.note = FolderNote(machine.name)
            switch_on(cluster, list(cluster.machines))
            delete(cluster)
        for _ in range(2):
            cluster.world.run_for(20)
            cluster.crash(cluster.leader(), 1.0)
        cluster.world.run_for(20)
        told.put_back(newer)
        assert not told.missing()


@pytest.mark.parametrize("job", ["a plain run", "a series", "a list"])
def test_nor_if_all_notes_are_put_back_with_the_store(job):
    with without_checkpoints(job) as (told, cluster):
        cluster.world.run_for(0.5)
        notes, backup = {name: deepcopy(each.note) for name, each in cluster.machines.items()}, told.back_up()
        told.finish()
        with without_adoption():
            newer = told.put_back(backup, is_restored=False, away=cluster.machines)
            for name, machine in cluster.machines.items():
                machine.note = notes[name]
            switch_on(cluster, list(cluster.machines))
            delete(cluster)
        cluster.world.run_for(20)
        told.put_back(newer)
        assert not told.missing()


@pytest.mark.parametrize("change", ["have left", "have new disks"])
def test_a_deletion_does_not_wait_for_machines_that(change):
    with scene(machine_count=4) as cluster:
        (told := Swaps(cluster)).submit("a ladder")
        told.finish()
        if change == "have left":
            leave_for_good(cluster, ["m2", "m3"])
        for name in ["m2", "m3"] * (change != "have left"):
            switch_off(cluster, [name])
            cluster.machines[name].volume.excuse(list(cluster.machines[name].volume.entries))
            cluster.machines[name].volume.restore({})
            switch_on(cluster, [name])
            cluster.world.run_for(30)
        cluster.crash(cluster.leader(), 1.0)
        delete(cluster)
        cluster.until(lambda: not holders(cluster) & {"m0", "m1"})


def test_with_only_one_witness_it_waits_for_a_day(monkeypatch):
    monkeypatch.setattr(tidying, "LEFTOVERS_STAY_S", 60.0)
    with swaps("a ladder") as told:
        cluster = told.cluster
        told.finish()
        switch_off(cluster, list(cluster.machines))
        switch_on(cluster, ["m0"])
        delete(cluster)
        cluster.world.run_for(40)
        assert "m0" in holders(cluster)
        cluster.world.run_for(40)
        assert "m0" not in holders(cluster)


@pytest.mark.parametrize("word", [None, "serving", "draining", "gone"])
@pytest.mark.parametrize("fault", ["off", "not mounted"])
def test_under_a_copy_neither_a_day_nor_a_word_about_absent_disks_ends_the_wait(word, fault, monkeypatch):
    monkeypatch.setattr(tidying, "LEFTOVERS_STAY_S", 20.0)
    with swaps("a series") as told:
        cluster, absent = told.cluster, ["m1", "m2"]
        told.save_more(1)
        told.suspend()
        backup, old_disk = told.back_up(), cluster.machines["m0"].volume.image()
        told.finish()
        told.put_back(backup, is_restored=False, away=cluster.machines)
        for name, each in cluster.machines.items():
            each.volume.restore({} if name in absent else old_disk)
        switch_on(cluster, ["m0"])
        delete(cluster)
        for name in absent if word else ():
            assert command(cluster, Declare(name, word)) == ""
        switch_on(cluster, absent * (fault != "off"))
        cluster.world.run_for(60)
        assert "m0" in holders(cluster, "r1/input")


@pytest.mark.parametrize("state", ["gone", "draining"])
def test_machines_that_have_left_without_a_mark_hold_up_no_deletion(state, monkeypatch):
    elected = partial(Elected, machines_in_file=("m0", "m1", "m2", "old1", "old2"))
    monkeypatch.setattr("tests.simulation.harness.processes.Elected", elected)
    with without_checkpoints("a plain run") as (_, cluster):
        command(cluster, Cancel("r1"))
        cluster.world.run_for(10)
        ids = {"old1": "1_a_1", "old2": "1_a_2"} if state == "draining" else {}
        declared = ledger_of(cluster).cluster_with(machines={"old1": state, "old2": state}, drain_ids=ids)
        switch_off(cluster, list(cluster.machines))
        put_in_place(cluster, cluster.store.keys | declared)
        switch_on(cluster, list(cluster.machines))
        assert holders(cluster) and command(cluster, Delete("r1")) == "r1"
        cluster.world.run_for(20)
        assert not holders(cluster)
