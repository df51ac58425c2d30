"""Only a disk itself says that it may be wiped, and only once no store, this one or a newer, can need it."""

import io
from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest

from bondchain.protocol import restoration
from bondchain.protocol.cluster.evacuation import Evacuation
from bondchain.protocol.files import DAMAGED, DRAINED, is_sound
from bondchain.protocol.leader.commands import Cancel, Declare, Delete, Put
from bondchain.protocol.leader.safekeeping import Safekeeping
from bondchain.protocol.ledger import Saved, note_key
from bondchain.protocol.tasks import RecordDrain
from bondchain.runtime.disk import Disk
from bondchain.schemas.shards import content_of
from bondchain.schemas.status import Restoration
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.files.test_recomputing import recompute
from tests.simulation.files.test_renamed_machines import declare, listed, says_drained
from tests.simulation.files.test_restored_store import (
    Story,
    ledger_of,
    put_in_place,
    story,
    submit_a_small_job,
    without_adoption,
)
from tests.simulation.files.test_taking_back import SERIES, submit
from tests.simulation.harm.leavers import WipingOperator
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import WIPED_BACKUPS_FROM, simulate
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.test_planted_bugs import plant
from tests.simulation.test_saving import switch_off, switch_on


def drain(cluster, machine):
    """Returns its row in `machine list` once there has been ample time."""
    cluster.world.run_for(20)
    command(cluster, Declare(machine, "draining"))
    cluster.world.run_for(20)
    row = listed(cluster, machine)
    assert says_drained(cluster, machine) or not row.drained
    return row


def wipe(cluster, machine):
    assert says_drained(cluster, machine)
    switch_off(cluster, [machine])
    cluster.machines[machine].volume.restore({})


def files_of_runs(cluster, machine):
    image = cluster.machines[machine].volume.image()
    return {name for name in image if name.startswith("r1") and is_sound(name) and "/work/" not in name}


def holders_of(cluster, file):
    return {name for name, each in cluster.machines.items() if each.volume.holds(file)}


def shards_of_the_backup(cluster):
    """The run has deleted them since, but a power cut may bring any of them back."""
    copies = ledger_of(cluster).saved.get("r1", Saved()).copies
    shards = [file for file in copies if "checkpoint-" in file]
    return [(cluster.machines[name].volume, file) for file in shards for name in copies[file]]


def drain_and_wipe_two(told):
    for machine in "m1", "m2":
        assert drain(told.cluster, machine).drained
        wipe(told.cluster, machine)
    assert all(len(holders_of(told.cluster, file)) >= 2 for _, file in told.confirmed)


@pytest.mark.parametrize("moment", ["staging", "confirmed", "a checkpoint is saved"])
def test_what_a_run_has_saved_since_the_backup_is_moved_too(moment):
    with story(moment=moment, machine_count=3) as told:
        cluster = told.cluster
        cluster.add_machine(), cluster.add_machine()
        told.restart_with(told.backup)
        for volume, file in shards_of_the_backup(cluster):
            volume.copy_in(file, volume.written[content_of(file)])
        drain_and_wipe_two(told)


@without_adoption()
def test_a_holder_of_the_backups_missing_checkpoint_says_so_and_is_drained_once_that_is_given_up():
    with story(machine_count=3) as told:
        cluster = told.cluster
        cluster.add_machine(), cluster.add_machine()
        told.restart_with(told.backup)
        for volume, file in shards_of_the_backup(cluster):
            if file in volume.entries:
                volume.take_away(file)
        assert "is missing" in drain(cluster, "m1").why_not_drained and not says_drained(cluster, "m1")
        recompute(cluster)
        drain_and_wipe_two(told)


@pytest.mark.parametrize("remedy", ["remove the file", "delete the job"])
def test_a_damaged_last_copy_of_a_cancelled_job_holds_up_a_drain_until_it_is_given_up(remedy):
    with scene(machine_count=4) as cluster:
        submit(cluster, Workload(8, brickwork(8, 200), SERIES))
        cluster.until(lambda: len(cluster.saved.points) > 1)
        command(cluster, Cancel("r1"))
        cluster.world.run_for(5)
        holders = cluster.saved.copies[file := cluster.saved.points[-1].file]
        for each in holders:
            cluster.machines[each].volume.rot(file)
        cluster.until(lambda: file in cluster.saved.given_up.files)
        machine = max(holders)
        assert f"it cannot read {file}" in drain(cluster, machine).why_not_drained
        assert not says_drained(cluster, machine)
        if remedy == "remove the file":
            cluster.machines[machine].volume.take_away(file + DAMAGED)
        else:
            command(cluster, Delete("r1"))
        cluster.until(lambda: says_drained(cluster, machine))


def test_a_drain_that_leaves_too_few_machines_says_so_until_one_is_added():
    with scene(machine_count=2) as cluster:
        save(cluster, "done")
        drain(cluster, "m1")
        cluster.world.run_for(20)
        assert "too few other machines" in listed(cluster, "m1").why_not_drained
        cluster.add_machine()
        cluster.world.run_for(30)
        assert listed(cluster, "m1").drained


def put_back_what_lacks_a_run(cluster, fault, knows_holders, is_restored=False):
    """The run is on m1 and m2 alone, and nothing else shows it. Returns what their disks hold."""
    holders, m0 = ["m1", "m2"], cluster.machines["m0"]
    switch_off(cluster, [] if knows_holders else holders)
    cluster.world.run_for(10)
    command(cluster, Put("note", b"1"))  # The ledger learns of machines along with other changes.
    backup, image = dict(cluster.store.keys), m0.volume.image()
    if is_restored:
        backup[note_key(restoration.NOTE)] = msgspec.json.encode(Restoration(0.0, 0.0, first_job=1))
    switch_on(cluster, [] if knows_holders else holders)
    command(cluster, Declare("m0", "draining"))
    save(cluster, "done")
    assert {each for own in cluster.saved.copies.values() for each in own} == set(holders)
    switch_off(cluster, list(cluster.machines))
    m0.volume.restore(image)
    disks = {name: cluster.machines[name].volume.image() for name in holders}
    for name in holders if fault == "not mounted" else []:
        cluster.machines[name].volume.restore({})
    Story.restart_with(SimpleNamespace(cluster=cluster), backup, away=holders if fault == "off" else [])
    return disks


@pytest.mark.parametrize("knows_holders", [True, False])
@pytest.mark.parametrize("fault", ["off", "not mounted"])
def test_the_disks_of_a_newer_run_do_not_say_drained_until_that_run_is_elsewhere(fault, knows_holders):
    """The mount point of an unknown machine may say so, but that is hidden once its disk is mounted."""
    with scene(machine_count=3) as cluster:
        disks = put_back_what_lacks_a_run(cluster, fault, knows_holders)
        row = drain(cluster, "m1")
        assert fault == "not mounted" or ("out of sight" in row.why_not_drained and not row.drained)
        switch_off(cluster, ["m1"] if fault == "not mounted" else [])
        cluster.machines["m1"].volume.restore(disks["m1"])
        switch_on(cluster, ["m1"])
        cluster.add_machine()
        cluster.until(lambda: says_drained(cluster, "m1"))
        files = files_of_runs(cluster, "m1")
        assert any("/points/" in each for each in files)
        assert all(len(holders_of(cluster, each) - {"m1"}) >= 2 for each in files)


@pytest.mark.parametrize("sign", ["the backup expects another folder", "another disk has strays"])
def test_a_bare_mount_point_is_not_drained_however_long_it_waits(sign):
    with scene(machine_count=3) as cluster:
        disks = put_back_what_lacks_a_run(cluster, "not mounted", knows_holders="expects" in sign)
        if "strays" in sign:
            cluster.machines["m2"].volume.restore(disks["m2"])
        drain(cluster, "m1")
        command(cluster, Put("note", b"2"))  # The ledger learns of folders along with other changes.
        assert "not mounted" in drain(cluster, "m1").why_not_drained and not says_drained(cluster, "m1")


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_mount_point_is_not_drained_under_an_older_store_though_files_are_saved_there(is_restored):
    with scene(machine_count=2) as cluster:
        save(cluster, "done")
        backup = dict(cluster.store.keys)
        if is_restored:
            backup[note_key(restoration.NOTE)] = msgspec.json.encode(Restoration(0.0, 0.0, first_job=2))
        cluster.add_machine(), cluster.add_machine()
        cluster.world.run_for(10)
        switch_off(cluster, ["m2"])
        cluster.machines["m2"].volume.restore({})
        Story.restart_with(SimpleNamespace(cluster=cluster), backup, away=["m1", "m3"])
        cluster.until(lambda: files_of_runs(cluster, "m2"))
        switch_on(cluster, ["m1", "m3"])
        assert "not mounted" in drain(cluster, "m2").why_not_drained and not says_drained(cluster, "m2")
        cluster.machines["m2"].volume.format()
        assert drain(cluster, "m2").drained


def test_a_mount_point_is_not_drained_by_an_old_store_after_a_change_of_leader():
    with scene(machine_count=2) as cluster:
        save(cluster, "done")
        backup = dict(cluster.store.keys)
        cluster.add_machine(), cluster.add_machine()
        cluster.world.run_for(10)
        command(cluster, Put("note", b"2"))
        cluster.world.run_for(2)
        switch_off(cluster, list(cluster.machines))
        cluster.machines["m2"].volume.restore({})
        put_in_place(cluster, backup)
        switch_on(cluster, ["m0", "m2"])
        cluster.until(lambda: files_of_runs(cluster, "m2"))
        switch_on(cluster, ["m1", "m3"])
        cluster.crash(cluster.leader(), 1.0)
        assert "not mounted" in drain(cluster, "m2").why_not_drained and not says_drained(cluster, "m2")
        cluster.machines["m2"].volume.format()
        assert drain(cluster, "m2").drained


@pytest.mark.parametrize("sign", ["comes after another job", "none"])
def test_a_mount_point_is_not_drained_though_nothing_shows_that_the_store_is_old(sign):
    with scene(machine_count=2) as cluster:
        save(cluster, "done")
        backup = dict(cluster.store.keys)
        cluster.add_machine(), cluster.add_machine()
        cluster.world.run_for(10)
        command(cluster, Put("note", b"2"))
        cluster.world.run_for(2)
        switch_off(cluster, list(cluster.machines))
        cluster.machines["m2"].volume.restore({})
        put_in_place(cluster, backup)
        switch_on(cluster, ["m0", "m2"])
        cluster.until(lambda: files_of_runs(cluster, "m2"))
        switch_on(cluster, ["m1"])
        cluster.world.run_for(10)
        command(cluster, Put("note", b"3"))
        submit_a_small_job(cluster, "bob")
        cluster.until(lambda: ledger_of(cluster).cluster.last_run > 1)
        if sign != "none":
            switch_on(cluster, ["m3"])
        assert not drain(cluster, "m2").drained
        assert "not mounted" in listed(cluster, "m2").why_not_drained
        cluster.machines["m2"].volume.format()
        assert drain(cluster, "m2").drained


@pytest.mark.parametrize("remedy", ["formatting", "mounting the disk"])
def test_neither_time_nor_machine_serve_makes_a_mount_point_a_disk(remedy):
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        switch_off(cluster, ["m2"])
        volume, mark = cluster.machines["m2"].volume, ledger_of(cluster).cluster.marks["m2"]
        disk = volume.image()
        volume.restore({})
        switch_on(cluster, ["m2"])
        cluster.world.run_for(30)
        command(cluster, Put("note", b"2"))
        assert ledger_of(cluster).cluster.marks["m2"] == mark
        declare(cluster, "serving", "m2")
        assert "not mounted" in drain(cluster, "m2").why_not_drained and not says_drained(cluster, "m2")
        if remedy == "mounting the disk":
            switch_off(cluster, ["m2"])
            volume.restore(disk)
            switch_on(cluster, ["m2"])
        else:
            volume.format()
        assert drain(cluster, "m2").drained


@pytest.mark.parametrize("word", ["serving", "gone"])
def test_a_mount_point_is_not_drained_under_a_copy_that_has_the_word_that_the_disk_may_be_new(word):
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        switch_off(cluster, ["m2"])
        cluster.world.run_for(20)
        declare(cluster, word, "m2")
        backup = dict(cluster.store.keys)
        switch_on(cluster, ["m2"])
        cluster.world.run_for(10)
        switch_off(cluster, ["m2"])
        cluster.machines["m2"].volume.restore({})
        Story.restart_with(SimpleNamespace(cluster=cluster), backup)
        cluster.world.run_for(10)
        assert "not mounted" in drain(cluster, "m2").why_not_drained and not says_drained(cluster, "m2")
        cluster.machines["m2"].volume.format()
        assert drain(cluster, "m2").drained


def test_a_restored_store_drains_a_blank_folder_only_at_the_operators_word():
    with scene(machine_count=3) as cluster:
        put_back_what_lacks_a_run(cluster, "not mounted", knows_holders=False, is_restored=True)
        assert "bondchain format" in drain(cluster, "m1").why_not_drained and not says_drained(cluster, "m1")
        cluster.machines["m1"].volume.format()
        assert drain(cluster, "m1").drained


def test_the_last_holder_of_a_newer_run_stays_though_the_other_is_gone():
    with scene(machine_count=3) as cluster:
        put_back_what_lacks_a_run(cluster, "off", knows_holders=True)
        cluster.world.run_for(20)
        command(cluster, Declare("m2", "gone"))
        assert not drain(cluster, "m1").drained
        switch_on(cluster, ["m1"])
        row = drain(cluster, "m1")  # Only one other machine is left.
        assert row.copy_count == len(files_of_runs(cluster, "m1")) and not says_drained(cluster, "m1")


def test_a_disk_that_is_mounted_in_the_last_moment_is_not_taken_for_its_mount_point():
    with scene(machine_count=3) as cluster:
        disks = put_back_what_lacks_a_run(cluster, "not mounted", knows_holders=True)
        cluster.world.run_for(20)
        m1 = cluster.machines["m1"]
        m1.volume.format()  # The operator takes the mount point for a new disk.
        m1.volume.slowness = 50
        command(cluster, Declare("m1", "draining"))
        cluster.until(lambda: any(isinstance(task, RecordDrain) for task in m1.tasks))
        m1.volume.restore(disks["m1"])
        cluster.until(lambda: says_drained(cluster, "m1"))
        assert all(holders_of(cluster, each) == {"m0", "m1", "m2"} for each in files_of_runs(cluster, "m1"))


def test_a_copy_that_has_rotted_unnoticed_does_not_pass_for_one(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.node.file_keeper.FileKeeper._scrub", lambda _: None)
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        [point] = cluster.saved.point_files
        drained, other = cluster.saved.copies[point][:2]
        cluster.machines[other].volume.rot(point)
        assert drain(cluster, drained).drained
        assert len(holders_of(cluster, point) - {drained}) == 2


def test_a_machine_that_has_never_had_a_file_may_be_wiped():
    with scene(machine_count=3) as cluster:
        assert drain(cluster, "m2").drained


def test_a_new_disk_may_be_wiped_once_the_operator_has_said_that_it_is_new():
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        cluster.machines["m2"].volume.restore({})
        assert "bondchain format" in drain(cluster, "m2").why_not_drained and not says_drained(cluster, "m2")
        cluster.machines["m2"].volume.format()
        assert drain(cluster, "m2").drained


@pytest.mark.parametrize("is_said_gone", [True, False])
def test_a_machine_stays_drained_under_a_new_leader_though_another_has_left(is_said_gone):
    with scene(machine_count=4) as cluster:
        save(cluster, "done")
        assert drain(cluster, "m2").drained and drain(cluster, "m3").drained
        switch_off(cluster, ["m3"])
        if is_said_gone:
            cluster.world.run_for(5)
            command(cluster, Declare("m3", "gone"))
        cluster.crash(cluster.leader(), 1.0)
        cluster.world.run_for(30)
        assert listed(cluster, "m2").drained
        assert says_drained(cluster, "m3") and not listed(cluster, "m3").drained
        switch_on(cluster, ["m3"])
        cluster.world.run_for(20)
        assert says_drained(cluster, "m3") and listed(cluster, "m3").drained


@pytest.mark.parametrize("backup_is_from", ["before any drain", "after an earlier drain was ended"])
def test_a_drained_disk_takes_no_copy_under_a_store_that_lets_it_serve(backup_is_from):
    with scene(machine_count=3) as cluster:
        cluster.world.run_for(5)
        if backup_is_from == "after an earlier drain was ended":
            assert drain(cluster, "m2").drained
        declare(cluster, "serving", "m2")
        cluster.until(lambda: not says_drained(cluster, "m2"))
        backup = dict(cluster.store.keys)
        assert drain(cluster, "m2").drained
        Story.restart_with(SimpleNamespace(cluster=cluster), backup, away=["m1"])
        cluster.submit()
        cluster.world.run_for(30)
        assert listed(cluster, "m2").drained and not files_of_runs(cluster, "m2")
        assert {run.phase for run in ledger_of(cluster).runs.values()} <= {"staging"}
        declare(cluster, "serving", "m2")
        cluster.until(lambda: files_of_runs(cluster, "m2"))
        assert not says_drained(cluster, "m2")


def test_a_drained_disk_stays_drained_under_another_name():
    with scene(machine_count=4) as cluster:
        assert drain(cluster, "m2").drained
        switch_off(cluster, ["m2"])
        cluster.machines["m3"].volume.restore(cluster.machines["m2"].volume.image())
        cluster.until(lambda: listed(cluster, "m3").drained)


@pytest.mark.parametrize("moment", ["while it is off", "while it writes the file"])
def test_a_machine_can_be_told_to_serve_at_any_moment(moment):
    with scene(machine_count=3) as cluster:
        m2 = cluster.machines["m2"]
        if moment == "while it is off":
            assert drain(cluster, "m2").drained
            switch_off(cluster, ["m2"])
            declare(cluster, "serving", "m2")
            cluster.crash(cluster.leader())
            switch_on(cluster, ["m2"])
        else:
            cluster.world.run_for(5)
            m2.volume.slowness = 1000
            declare(cluster, "draining", "m2")
            cluster.until(lambda: any(isinstance(task, RecordDrain) for task in m2.tasks))
            declare(cluster, "serving", "m2")
            cluster.until(lambda: says_drained(cluster, "m2"))
            m2.volume.slowness = 1
        cluster.world.run_for(60)
        assert listed(cluster, "m2").state == "serving" and DRAINED not in m2.volume.entries


@pytest.mark.parametrize("seconds_before_serve", [0.5, 30])
def test_a_drained_disk_that_is_put_back_after_another_has_served_is_still_drained(seconds_before_serve):
    """In 30 seconds the leader has seen the new disk, while its machine is still draining."""
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        assert drain(cluster, "m2").drained
        m2 = cluster.machines["m2"]
        old_disk = m2.volume.image()
        wipe(cluster, "m2")
        switch_on(cluster, ["m2"])
        cluster.world.run_for(seconds_before_serve)
        declare(cluster, "serving", "m2")
        cluster.world.run_for(30)
        assert listed(cluster, "m2").state == "serving" and not says_drained(cluster, "m2")
        switch_off(cluster, ["m2"])
        m2.volume.restore(old_disk)
        switch_on(cluster, ["m2"])
        cluster.world.run_for(60)
        assert says_drained(cluster, "m2") and listed(cluster, "m2").drained


def test_a_disk_that_is_too_full_for_the_file_is_not_called_drained_and_says_why():
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        cluster.machines["m1"].volume.full = True
        assert "fails to write DRAINED" in drain(cluster, "m1").why_not_drained
        cluster.machines["m1"].volume.full = False
        cluster.until(lambda: listed(cluster, "m1").drained)


def test_a_holder_whose_disk_is_not_mounted_says_why_it_is_not_drained():
    with scene(machine_count=2) as cluster:
        save(cluster, "done")
        cluster.machines["m1"].volume.restore({})
        command(cluster, Declare("m1", "draining"))
        assert "not mounted" in drain(cluster, "m1").why_not_drained


def test_a_dead_machine_can_be_replaced_under_its_name():
    with story(machine_count=3) as told:
        cluster = told.cluster
        told.restart_with(cluster.store.keys, away=["m1"])
        cluster.world.run_for(20)
        command(cluster, Declare("m1", "gone"))
        cluster.machines["m1"].volume.restore({})
        switch_on(cluster, ["m1"])
        assert drain(cluster, "m2").drained
        holders = [set(own) for saved in ledger_of(cluster).saved.values() for own in saved.copies.values()]
        assert holders and all(each == {"m0", "m1"} for each in holders)


@pytest.mark.parametrize("seed", range(WIPED_BACKUPS_FROM, WIPED_BACKUPS_FROM + 30))
def test_no_store_loses_a_file_to_the_wiping_of_drained_disks(seed):
    simulate(seed)


@pytest.mark.parametrize("has_the_bug", [False, True])
def test_a_drain_that_moves_only_what_the_store_knows_is_caught(has_the_bug, monkeypatch):
    """Every holder of a newer run must be wiped for that, which chance alone seldom brings about."""
    monkeypatch.setattr(Safekeeping, "tick", lambda _: None)  # Its repairs would make up for the bug.
    if has_the_bug:
        plant(monkeypatch, Evacuation._files_to_move, "if job_number(run)", "if run in self._ledger.runs")
    with scene(machine_count=3) as cluster:
        disks = put_back_what_lacks_a_run(cluster, "nothing", knows_holders=True)
        owed = [name for name in disks["m1"] if "/points/" in name]
        cluster.observer.other_stores = SimpleNamespace(
            shelf=[SimpleNamespace(owed=owed)], is_deleted=lambda _: False
        )
        cluster.add_machine()
        assert drain(cluster, "m1").drained and drain(cluster, "m2").drained
        operator = WipingOperator(cluster)
        operator.wipe(cluster.machines["m1"])
        with pytest.raises(Breach, match="wiping loses nothing") if has_the_bug else nullcontext():
            operator.wipe(cluster.machines["m2"])


@pytest.mark.parametrize("words", [["serving"], ["serving", "draining"]], ids=" then ".join)
def test_a_machine_that_was_called_gone_comes_back_as_it_was_last_told_to_be(words):
    with scene(machine_count=3) as cluster:
        assert drain(cluster, "m2").drained
        switch_off(cluster, ["m2"])
        cluster.world.run_for(5)
        for word in [*words, "gone"]:
            command(cluster, Declare("m2", word))
        switch_on(cluster, ["m2"])
        cluster.world.run_for(60)
        assert listed(cluster, "m2").state == words[-1]
        assert bool(says_drained(cluster, "m2")) == (words[-1] == "draining")


def test_serve_ends_the_drain_of_a_machine_that_was_said_to_be_gone_since():
    with scene(machine_count=3) as cluster:
        assert drain(cluster, "m2").drained
        switch_off(cluster, ["m2"])
        cluster.world.run_for(5)
        command(cluster, Declare("m2", "gone"))
        command(cluster, Declare("m2", "serving"))
        switch_on(cluster, ["m2"])
        cluster.world.run_for(60)
        assert listed(cluster, "m2").state == "serving" and not says_drained(cluster, "m2")


def test_no_power_cut_brings_erased_files_back_to_a_disk_that_says_drained(monkeypatch):
    """They were not moved, and a backup may list them. A file keeper may die before it syncs an erasure."""
    monkeypatch.setattr("tests.simulation.harness.volume.Mount.sync_removal", lambda *_: None)
    with scene(machine_count=3) as cluster:
        cluster.submit(depth=200, checkpoint_every_s=0.1)
        cluster.finish()
        volume = cluster.machines["m2"].volume
        assert any("checkpoint-" in name for name in volume.synced_entries.keys() - volume.entries.keys())
        assert drain(cluster, "m2").drained
        moved = files_of_runs(cluster, "m2")
        switch_off(cluster, ["m2"])
        assert files_of_runs(cluster, "m2") == moved


def test_a_drained_machine_that_was_called_gone_does_not_serve_for_a_moment_when_it_returns():
    """A `machine serve` in that moment would find no drain to end, and the next commit would undo it."""
    with scene(machine_count=3) as cluster:
        assert drain(cluster, "m2").drained
        switch_off(cluster, ["m2"])
        cluster.world.run_for(5)
        command(cluster, Declare("m2", "gone"))
        see_commit, states = cluster.store._on_commit, []

        def recording(*commit):
            see_commit(*commit)
            states.append(cluster.observer.ledger.cluster.machines.get("m2", "serving"))

        cluster.store._on_commit = recording
        switch_on(cluster, ["m2"])
        cluster.world.run_for(10)
        assert set(states) - {"gone"} == {"draining"}
        command(cluster, Declare("m2", "serving"))
        cluster.world.run_for(20)
        assert listed(cluster, "m2").state == "serving" and not says_drained(cluster, "m2")


@pytest.mark.parametrize(("is_in_the_trash", "is_synced"), [(True, False), (False, False), (False, True)])
def test_a_job_that_was_deleted_since_the_backup_holds_up_no_drain(is_in_the_trash, is_synced):
    """Unless its erasure `is_synced`, the power cut brings back some of its files."""
    with story(machine_count=3) as told:
        cluster, holder = told.cluster, told.confirmed[0][0]
        assert command(cluster, Delete("r1")) == "r1"
        cluster.until(lambda: not any(holders_of(cluster, file) for _, file in told.confirmed))
        for machine in () if is_in_the_trash else cluster.machines.values():
            machine.volume.trash = []
            if is_synced:
                machine.volume.synced_entries = dict(machine.volume.entries)
        record = msgspec.json.encode(Restoration(1.8e9, 0.0, first_job=2))
        told.restart_with(told.newer | {note_key(restoration.NOTE): record})
        if not (row := drain(cluster, holder)).drained:
            raise Breach("a drain waits only for files that exist", row.why_not_drained)


LIES = pytest.param(True, marks=pytest.mark.xfail(reason="its list is believed", raises=Breach, strict=True))


@pytest.mark.parametrize("lies", [False, LIES])
def test_a_lost_copy_is_replaced_whatever_its_machine_lists(lies, monkeypatch):
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        machine, file = cluster.files("/input/")[0]
        scan, open_file = Disk.scan, Disk.open

        def claims(disk):
            return {file} if lies and disk._system._volume is machine.volume else set()

        def unchecked(disk, name, watch=None):
            return io.BytesIO() if name in claims(disk) else open_file(disk, name, watch)

        monkeypatch.setattr(Disk, "scan", lambda disk, known: scan(disk, known) | claims(disk))
        monkeypatch.setattr(Disk, "open", unchecked)
        count = len(holders_of(cluster, file))
        machine.volume.take_away(file)
        cluster.world.run_for(300)
        if len(holders := holders_of(cluster, file)) < count:
            raise Breach("a lost copy is replaced", f"{len(holders)} of {count} copies")
