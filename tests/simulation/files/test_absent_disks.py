"""Absence, silence and revocation prove nothing: files that come back are taken back."""

import pytest

from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.ledger import run_key, saved_key
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.schemas.refusals import Refused
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import ABSENCES_FROM, simulate
from tests.simulation.test_saving import switch_off, switch_on


def command(cluster, what):
    answers = []

    def story():
        answers.append((yield from insist(cluster, what)))

    cluster.world.spawn(story())
    return cluster.until(lambda: answers)[0]


def save(cluster, until):
    """Bring the run to rest, either done or suspended at a checkpoint."""
    cluster.submit(depth=200)
    if until == "done":
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")
    else:
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        command(cluster, Retune("r1", held=True))
        cluster.until(lambda: not cluster.run.plan)
    cluster.world.run_for(3)


def swap_disks(cluster, images):
    """Give each machine these files, under its running processes. Returns those that it had."""
    before = {name: machine.volume.image() for name, machine in cluster.machines.items()}
    for name, machine in cluster.machines.items():
        machine.volume.restore(images.get(name, {}))
    return before


@pytest.mark.parametrize("until", ["done", "suspended"])
@pytest.mark.parametrize("away", ["the whole disk", "the run's folder", "all but the inputs"])
def test_files_that_are_away_for_a_while_are_taken_back(until, away):
    stays = {"the whole disk": "nothing", "the run's folder": "identity/"}.get(away, "/input/")
    with scene(machine_count=2) as cluster:
        save(cluster, until)
        saved = cluster.saved
        images = swap_disks(cluster, {})
        left = {
            name: {file: each for file, each in own.items() if stays in file} for name, own in images.items()
        }
        swap_disks(cluster, left)
        command(cluster, Retune("r1", held=False))
        cluster.world.run_for(100)
        assert cluster.saved == saved
        assert any("m0, m1" in each and "machine gone" in each for each in cluster.status().warnings)
        swap_disks(cluster, images)
        if until == "suspended":
            assert cluster.until(lambda: cluster.run.plan).start_layer == saved.newest_layer
        cluster.finish()
        assert not cluster.world.tally["history: retired"] + cluster.world.tally["history: lost"]


@pytest.mark.parametrize("machine_count", [1, 2])
def test_nothing_is_confirmed_on_the_mount_points_of_disks_that_are_late(machine_count):
    with scene(machine_count=machine_count) as cluster:
        save(cluster, "done")
        images = swap_disks(cluster, {})
        cluster.crash(cluster.leader())
        cluster.submit()
        cluster.world.run_for(100)
        assert cluster.world.tally["submissions refused while the disks were away"]
        assert all(run.phase == "staging" for run in cluster.observer.ledger.runs.values() if run.id != "r1")
        swap_disks(cluster, images)
        cluster.finish()


def test_the_operator_can_give_up_the_lost_disks_of_machines_that_answer():
    with scene(machine_count=2) as cluster:
        save(cluster, "suspended")
        assert isinstance(command(cluster, Declare("m0", "gone")), Refused)
        images = swap_disks(cluster, {})
        inputs = {
            name: {file: each for file, each in own.items() if "/input/" in file}
            for name, own in images.items()
        }
        swap_disks(cluster, inputs)
        command(cluster, Retune("r1", held=False))
        cluster.until(lambda: "are missing there" in cluster.status().reason)
        command(cluster, Declare("m0", "gone"))
        cluster.world.run_for(30)
        assert cluster.saved.manifests
        command(cluster, Declare("m1", "gone"))
        assert cluster.until(lambda: cluster.run.plan, within_s=10).start_layer == 0
        cluster.until(
            lambda: not cluster.observer.ledger.cluster.written_off, within_s=10
        )  # Its word is spent.
        cluster.finish()


def lose_a_reading_and_give_up_one_holder(cluster):
    save(cluster, "done")
    [point] = cluster.saved.point_files
    for machine in cluster.machines.values():
        machine.volume.restore({name: each for name, each in machine.volume.image().items() if name != point})
    cluster.world.run_for(10)
    command(cluster, Declare("m0", "gone"))
    cluster.world.run_for(30)
    cluster.crash(cluster.leader())
    cluster.world.run_for(30)


def test_the_operators_word_does_not_cover_files_that_the_machine_still_had():
    with scene(machine_count=2) as cluster:
        lose_a_reading_and_give_up_one_holder(cluster)
        before = cluster.saved.copies
        images = {name: machine.volume.image() for name, machine in cluster.machines.items()}
        swap_disks(cluster, {})
        cluster.world.run_for(10)
        command(cluster, Declare("m1", "gone"))
        cluster.world.run_for(30)
        assert {name for name in before if "/input/" in name} <= cluster.saved.copies.keys()
        swap_disks(cluster, images)
        cluster.finish()


@pytest.mark.parametrize("is_taken_back", [False, True])
def test_the_operators_word_stands_for_the_files_that_were_missing_until_it_is_taken_back(is_taken_back):
    with scene(machine_count=2) as cluster:
        lose_a_reading_and_give_up_one_holder(cluster)
        if is_taken_back:
            command(cluster, Declare("m0", "serving"))
        command(cluster, Declare("m1", "gone"))
        cluster.world.run_for(30)
        assert bool(cluster.world.tally["history: lost"]) != is_taken_back


def revoke_both_holders(cluster):
    command(cluster, Declare("m0", "draining"))
    save(cluster, "done")
    for _, name in cluster.files("r1/"):
        cluster.machines["m0"].volume.entries.pop(name, None)
    saved = cluster.saved
    for name in "m1", "m2":
        command(cluster, Declare(name, "revoked"))
    cluster.world.run_for(100)
    assert cluster.saved == saved and cluster.run.phase == "done"


def test_a_revocation_that_is_undone_costs_nothing():
    with scene(machine_count=3) as cluster:
        revoke_both_holders(cluster)
        for name in cluster.machines:
            command(cluster, Declare(name, "serving"))
        cluster.finish()
        assert not cluster.world.tally["history: lost"]


def test_a_revoked_machine_can_be_given_up_and_stays_revoked():
    with scene(machine_count=3) as cluster:
        revoke_both_holders(cluster)
        for name in "m1", "m2":
            command(cluster, Declare(name, "gone"))
        cluster.until(lambda: cluster.run.phase == "failed", within_s=10)
        assert cluster.observer.ledger.cluster.revoked == ("m1", "m2")


def test_the_files_of_a_run_that_the_store_has_merely_lost_are_left_alone():
    with scene(machine_count=2) as cluster:
        save(cluster, "done")
        before, keys = cluster.files("r1/"), cluster.store.keys
        cluster.store.keys = {
            key: value for key, value in keys.items() if key not in (run_key("r1"), saved_key("r1"))
        }
        cluster.crash(cluster.leader())
        cluster.world.run_for(30)
        assert cluster.leader() and cluster.files("r1/") == before


def test_nothing_is_saved_on_a_drained_machine_even_if_no_other_answers():
    with scene(machine_count=4) as cluster:
        for name in "m0", "m1":
            command(cluster, Declare(name, "draining"))
        switch_off(cluster, ["m2", "m3"])
        cluster.world.run_for(5)
        cluster.submit()
        cluster.world.run_for(20)
        assert cluster.run.phase == "staging"
        switch_on(cluster, ["m2", "m3"])
        cluster.finish()
        assert {name for pair in cluster.saved.copies.values() for name in pair} == {"m2", "m3"}


def test_a_finished_result_in_one_rack_has_a_warning():
    with scene(machine_count=4, rack_count=2) as cluster:
        switch_off(cluster, ["m1", "m3"])
        save(cluster, "done")
        assert "rack rack0" in cluster.status().warnings[0]
        switch_on(cluster, ["m1", "m3"])
        cluster.until(lambda: not cluster.status().warnings)


@pytest.mark.parametrize("shared", ["volume", "host"])
def test_two_names_for_one_host_or_folder_hold_only_one_copy(shared):
    with scene(machine_count=3) as cluster:
        m0, m1, m2 = cluster.machines.values()
        m0.host, m1.host, m2.host = "a", "b", "c"
        setattr(m1, shared, getattr(m0, shared))
        cluster.world.run_for(2)
        cluster.submit(depth=200)
        for count in range(1, 5):
            cluster.until(lambda count=count: cluster.run and cluster.run.checkpoint_count >= count)
            assert all("m2" in pair for pair in cluster.saved.copies.values())
        assert "m0 and m1 share a host or a data folder" in cluster.status().warnings[0]


def test_status_tells_of_two_machines_that_have_come_to_share_a_folder():
    with scene(machine_count=2) as cluster:
        cluster.submit(depth=2000)
        cluster.until(lambda: cluster.run and cluster.run.checkpoint_count >= 2)
        cluster.power_off(m1 := cluster.machines["m1"])
        m1.volume = cluster.machines["m0"].volume
        cluster.power_on(m1)
        cluster.world.run_for(15)
        status = cluster.status()
        assert status.saved_on_machines == 1
        assert any("m0 and m1 share a host or a data folder" in each for each in status.warnings)


def share_a_folder(cluster):
    """Returns the disk that m1 had."""
    cluster.submit(depth=2000)
    cluster.until(lambda: cluster.run and cluster.run.checkpoint_count >= 2)
    cluster.power_off(m1 := cluster.machines["m1"])
    own, m1.volume = m1.volume, cluster.machines["m0"].volume
    cluster.power_on(m1)
    cluster.world.run_for(15)
    return own


def test_machines_that_no_longer_share_a_folder_are_two_again():
    with scene(machine_count=2) as cluster:
        own = share_a_folder(cluster)
        cluster.power_off(m1 := cluster.machines["m1"])
        own.restore(m1.volume.image())
        m1.volume = own
        assert cluster.status().saved_on_machines == 1
        cluster.power_on(m1)
        cluster.world.run_for(15)
        assert cluster.status().saved_on_machines == 2


@pytest.mark.parametrize("trouble", ["a slow disk", "restarts", "new leaders"])
def test_a_shared_folder_never_passes_for_two_while_its_marks_are_renewed(trouble):
    with scene(machine_count=2, nodes_per_machine=2) as cluster:
        share_a_folder(cluster)
        world, marks = cluster.world, set()
        cluster.machines["m0"].volume.slowness = 200 if trouble == "a slow disk" else 1
        for step in range(6000):
            world.run_for(0.02)
            if step % 200 == 0 and trouble != "a slow disk":
                victim = world.pick("n0", "n1", "n2", "n3") if trouble == "restarts" else "c0"
                cluster.crash(cluster.processes[victim], 0.1)
            machines = cluster.processes["c0"].core.roster.machines
            if all(machines.is_listed(name) for name in ("m0", "m1")):
                assert machines.are_one("m0", "m1")
                marks |= machines["m0"].fresh_marks
        assert len(marks) > 10 > len(cluster.files("identity/fresh-")) // 2


def test_a_folder_that_began_as_a_copy_of_another_is_a_disk_of_its_own():
    with scene(machine_count=2) as cluster:
        cluster.world.run_for(3)
        cluster.power_off(m1 := cluster.machines["m1"])
        m1.volume.restore(cluster.machines["m0"].volume.image())
        cluster.power_on(m1)
        cluster.submit()
        cluster.finish()


@pytest.mark.parametrize("seed", range(ABSENCES_FROM, ABSENCES_FROM + 60))
def test_absent_disks_and_undone_revocations_change_only_the_speed(seed):
    simulate(seed)


def test_two_late_disks_get_no_file_between_them_even_if_none_is_missing():
    with scene(machine_count=3) as cluster:
        save(cluster, "suspended")
        late = [each for each in cluster.machines.values() if each.name != "m0"]
        images = {each.name: each.volume.image() for each in late}
        for name in cluster.saved.copies:  # So that none is missing.
            holder = next(each for each in cluster.machines.values() if each.volume.holds(name))
            cluster.machines["m0"].volume.restore(
                cluster.machines["m0"].volume.image() | {name: holder.volume.image()[name]}
            )
        cluster.world.run_for(3)
        for machine in late:
            machine.volume.restore({})
        cluster.world.run_for(10)
        cluster.crash(cluster.leader())
        command(cluster, Retune("r1", held=False))
        pairs = set()
        cluster.until(lambda: pairs.update(cluster.saved.copies.values()) or cluster.run.phase == "done")
        assert all("m0" in pair for pair in pairs)
        for machine in late:
            machine.volume.restore(images[machine.name])
        cluster.finish()
        assert not cluster.world.tally["history: retired"] + cluster.world.tally["history: lost"]


def test_two_new_disks_are_enough_once_no_other_machine_answers():
    with scene(machine_count=3) as cluster:
        save(cluster, "suspended")
        for name in "m0", "m1":
            cluster.machines[name].volume.restore({})
            cluster.world.run_for(20)
        switch_off(cluster, ["m2"])
        command(cluster, Retune("r1", held=False))
        cluster.until(lambda: cluster.run.phase == "done")


def test_a_blank_store_waits_for_a_folder_that_is_slow_to_list(monkeypatch):
    honest_inventory = FileKeeper.inventory

    def inventory(keeper):
        is_slow = keeper._node.name == "n2" and keeper._clock.now_s < 30
        return None if is_slow else honest_inventory(keeper)

    monkeypatch.setattr(FileKeeper, "inventory", inventory)
    with scene(machine_count=3) as cluster:
        cluster.submit()
        cluster.world.run_for(20)
        assert not cluster.run
        cluster.finish()
