"""Only a formatted folder passes for a disk, and an upgrade formats only folders with the cluster's data."""

import random

import pytest

from bondchain.protocol.files import FORMATTED, MARKS, folder_of, is_formatted
from bondchain.protocol.leader.commands import Declare, Put
from bondchain.protocol.tasks import RecordDrain, WriteMark
from bondchain.schemas.shards import name_of_chunks
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.files.test_draining import drain, files_of_runs
from tests.simulation.files.test_renamed_machines import listed, says_drained
from tests.simulation.files.test_restored_store import ledger_of, put_in_place, submit_a_small_job
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


def has_format_mark(cluster, name):
    return any(each.startswith(FORMATTED) for each in cluster.machines[name].volume.entries)


def without(volume, prefix):
    volume.restore({name: inode for name, inode in volume.image().items() if not name.startswith(prefix)})


@pytest.mark.parametrize("release", ["0.3", "0.1"])
def test_an_upgrade_formats_the_folders_with_data_and_no_blank_one_whatever_it_is_given_later(release):
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        cluster.world.run_for(20)
        switch_off(cluster, everybody := list(cluster.machines))
        for machine in cluster.machines.values():
            without(machine.volume, FORMATTED if release == "0.3" else MARKS)
        cluster.machines["m2"].volume.restore({})
        no_marks = ledger_of(cluster).cluster_with(marks={}, last_unmarked_job=1) if release == "0.1" else {}
        put_in_place(cluster, cluster.store.keys | no_marks)
        switch_on(cluster, everybody)
        cluster.until(lambda: files_of_runs(cluster, "m2"))
        cluster.crash(cluster.leader(), 1.0)
        cluster.world.run_for(30)
        assert [has_format_mark(cluster, name) for name in everybody] == [True, True, False]
        assert ["bondchain format" in listed(cluster, name).disk_error for name in everybody] == [0, 0, 1]


def test_an_unformatted_folder_holds_up_no_job_and_status_names_the_command():
    with scene(machine_count=2) as cluster:
        cluster.machines["m1"].volume.restore({})
        save(cluster, "done")
        assert any("m1: " in each and "bondchain format" in each for each in cluster.status().warnings)
        assert ledger_of(cluster).cluster.marks.keys() == {"m0"}
        cluster.machines["m1"].volume.format()
        cluster.until(lambda: not cluster.status().warnings)


def test_a_mark_that_was_meant_for_a_disk_is_not_written_once_that_is_unmounted():
    with scene(machine_count=2) as cluster:
        m1 = cluster.machines["m1"]
        m1.volume.slowness = 50
        cluster.submit()
        cluster.until(
            lambda: any(isinstance(each, WriteMark) and "store-" in each.folder for each in m1.tasks)
        )
        m1.volume.restore({})
        cluster.world.run_for(40)
        assert not is_formatted(m1.volume.entries)


def test_a_new_disk_takes_the_old_ones_place_in_the_ledger_but_not_while_tokens_wait():
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        old, volume = ledger_of(cluster).cluster.marks["m2"], cluster.machines["m2"].volume
        cluster.leader().core.roster.do_tokens_wait = True
        volume.restore({}), volume.format()
        cluster.world.run_for(20)
        command(cluster, Put("note", b"1"))
        assert ledger_of(cluster).cluster.marks["m2"] == old
        cluster.leader().core.roster.do_tokens_wait = False
        cluster.until(lambda: ledger_of(cluster).cluster.marks["m2"] in volume.entries)


@pytest.mark.parametrize("seed", range(12))
def test_no_sequence_of_stores_words_jobs_and_leaders_makes_a_mount_point_a_disk(seed):
    draw = random.Random(seed)
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        stores = [dict(cluster.store.keys)]
        machine = cluster.machines[name := cluster.add_machine().name if seed % 2 else "m2"]
        cluster.world.run_for(10)
        machine.volume.restore({})

        def put_back_a_store():
            stores.append(dict(cluster.store.keys))
            switch_off(cluster, everybody := list(cluster.machines))
            put_in_place(cluster, draw.choice(stores))
            switch_on(cluster, everybody)

        steps = [
            put_back_a_store,
            lambda: cluster.crash(cluster.leader(), 1.0),
            lambda: submit_a_small_job(cluster, f"user{draw.random()}"),
            lambda: command(cluster, Declare(name, "serving")),
            lambda: command(cluster, Declare(name, "draining")),
            lambda: machine.volume.restore({}),
        ]
        for step in draw.choices(steps, k=8):
            step()
            cluster.world.run_for(draw.uniform(5, 15))
            cluster.until(cluster.leader)
            assert not (says_drained(cluster, name) or is_formatted(machine.volume.entries))
            assert ledger_of(cluster).cluster.marks.get(name) not in machine.volume.entries
        assert not drain(cluster, name).drained
        machine.volume.format()
        cluster.until(lambda: listed(cluster, name).drained)


def test_a_disk_that_is_unmounted_just_before_its_drain_ends_leaves_no_word_on_the_mount_point():
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        m2 = cluster.machines["m2"]
        m2.volume.slowness = 50
        command(cluster, Declare("m2", "draining"))
        cluster.until(lambda: any(isinstance(each, RecordDrain) for each in m2.tasks))
        m2.volume.restore({})
        cluster.world.run_for(20)
        assert not says_drained(cluster, "m2")


@pytest.mark.parametrize("folders_are", ["blank", "marked by an earlier release"])
def test_no_disk_is_drained_onto_folders_that_may_all_be_mount_points(folders_are):
    with scene(machine_count=4) as cluster:
        for name in (new := ["m2", "m3"]):
            command(cluster, Declare(name, "draining"))
        save(cluster, "done")
        switch_off(cluster, new)
        marks = {
            name: each for name, each in cluster.machines["m0"].volume.image().items() if "/store-" in name
        }
        for number, name in enumerate(new):
            cluster.machines[name].volume.restore({})
            for mark in marks if folders_are != "blank" else ():
                own = f"{folder_of(mark)}/{name_of_chunks([bytes([number])], '.mark')}"
                cluster.machines[name].volume.copy_in(own, bytes([number]))
            command(cluster, Declare(name, "serving"))
        switch_on(cluster, new)
        command(cluster, Declare("m0", "draining"))
        assert marks and "bondchain format" in drain(cluster, "m1").why_not_drained
        assert not says_drained(cluster, "m1")
        cluster.machines["m3"].volume.format()
        cluster.until(lambda: says_drained(cluster, "m1"))
        assert files_of_runs(cluster, "m1") <= files_of_runs(cluster, "m3")
