"""A deleted job's files go to the trash unasked, unless it is plain that a newer store has got further."""

from contextlib import contextmanager, nullcontext

import pytest

from bondchain.protocol.leader.commands import Cancel, Declare, Delete
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import JOBS, Swaps, swaps
from tests.simulation.files.test_notice import leave_for_good
from tests.simulation.files.test_restored_store import ledger_of, put_in_place, without_adoption
from tests.simulation.harness.people import Researcher, prune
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


def test_an_unsaved_result_that_had_reached_two_machines_goes_with_its_job():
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


@pytest.mark.parametrize("job", ["a plain run", "a series", "a list"])
def test_a_result_that_a_newer_store_has_saved_comes_back_however_often_the_leader_changes(job):
    with without_checkpoints(job) as (told, cluster):
        backup = told.back_up()
        told.finish()
        with without_adoption():
            newer = told.put_back(backup, is_restored=False, away=cluster.machines)
            switch_on(cluster, list(cluster.machines))
            told.delete()
        for _ in range(2):
            cluster.world.run_for(20)
            cluster.crash(cluster.leader(), 1.0)
        cluster.world.run_for(20)
        told.assert_is_whole_again(newer)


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


def test_a_deletion_frees_the_one_disk_that_is_in_reach():
    with swaps("a ladder") as told:
        cluster = told.cluster
        told.finish()
        switch_off(cluster, list(cluster.machines))
        switch_on(cluster, ["m0"])
        delete(cluster)
        cluster.world.run_for(10)
        assert "m0" not in holders(cluster)


@pytest.mark.parametrize("word", [None, "serving", "draining", "gone"])
@pytest.mark.parametrize("fault", ["off", "not mounted"])
def test_the_circuit_that_a_copy_has_deleted_comes_back_whatever_was_said_of_absent_disks(word, fault):
    with swaps("a series") as told:
        cluster, absent = told.cluster, ["m1", "m2"]
        told.save_more(1)
        told.suspend()
        backup, old_disk = told.back_up(), cluster.machines["m0"].volume.image()
        told.finish()
        newer = told.put_back(backup, is_restored=False, away=cluster.machines)
        disks = {name: cluster.machines[name].volume.image() for name in absent}
        for name, each in cluster.machines.items():
            each.volume.restore({} if name in absent else old_disk)
        circuit = [name for each, name in cluster.files("r1/input")]
        switch_on(cluster, ["m0"])
        told.delete()
        for name in absent if word else ():
            assert command(cluster, Declare(name, word)) == ""
        switch_on(cluster, absent * (fault != "off"))
        cluster.world.run_for(60)
        switch_off(cluster, absent * (fault != "off"))
        for name, disk in disks.items():
            cluster.machines[name].volume.restore(disk)
        told.put_back(newer, away=absent)
        cluster.world.run_for(20)
        assert circuit and all(map(cluster.machines["m0"].volume.holds, circuit))


@pytest.mark.parametrize("state", ["gone", "draining"])
def test_machines_that_have_left_without_a_mark_hold_up_no_deletion(state):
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


@pytest.mark.parametrize("job", ["a plain run", "a series", "a ladder", "a list"])
@pytest.mark.parametrize("has_adopted", [False, True])
def test_a_newer_stores_result_that_is_in_sight_does_not_depend_on_the_trash(job, has_adopted):
    with swaps(job) as told:
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.finish()
        with nullcontext() if has_adopted else without_adoption():
            newer = told.put_back(backup, is_restored=False)
            told.cluster.world.run_for(20)
            delete(told.cluster)
        told.cluster.world.run_for(20)
        assert not any(machine.volume.trash for machine in told.cluster.machines.values())
        told.put_back(newer)
        assert not told.missing()


@pytest.mark.parametrize("job", ["a plain run", "a series", "a ladder", "a list"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_newer_stores_result_that_turns_up_later_does_not_depend_on_the_trash(job, is_restored):
    with swaps(job, keep_state=job != "a list") as told:
        cluster = told.cluster
        told.save_more(1)
        told.suspend()
        backup, old_disk = told.back_up(), cluster.machines["m0"].volume.image()
        told.finish()
        files = {name for saved in told.ledger.saved.values() for name in saved.copies}
        circuit = [name for name in old_disk if "/input/" in name]
        told.put_back(backup, is_restored, away=cluster.machines)
        cluster.machines["m0"].volume.restore(old_disk)
        switch_on(cluster, ["m0"])
        told.delete()
        cluster.world.run_for(10)
        if is_restored:
            cluster.crash(cluster.leader(), 1.0)
        switch_on(cluster, ["m1", "m2"])
        cluster.world.run_for(30)
        assert all(map(cluster.files, files))
        assert circuit and all(map(cluster.machines["m0"].volume.holds, circuit))
        assert not any(machine.volume.trash for machine in cluster.machines.values())
        prune(cluster, strays=True)
        cluster.world.run_for(30)
        assert not holders(cluster, "r1")
