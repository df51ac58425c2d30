"""What is urgent to copy follows from how few sound copies stay, and never from the kind of a file.

These tests believe no listing and no ledger: they go by the bytes on the disks.
"""

from random import Random

import pytest

from bondchain.protocol.files import is_sound, size_of
from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.ledger import files_of
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.shards import content_of
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.files.test_notice import give_notice, leave_for_good, save_on
from tests.simulation.files.test_taking_back import have_given_up
from tests.simulation.harm.narrow_link import NarrowLink
from tests.simulation.harness.people import Researcher, prune
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.volume import CHANGES
from tests.simulation.harness.workloads import LadderWorkload, ListWorkload, Workload, brickwork
from tests.simulation.promises.wiping import confirmed_files
from tests.simulation.test_lists import SHORT_LIST
from tests.simulation.test_saving import switch_off, switch_on

GRACE_S = 40.0
TUNING = Tuning(checkpoint_every_s=0.5, balance=False, run_ahead_layers=8)


@pytest.fixture
def unnoticed_rot(monkeypatch):
    monkeypatch.setattr(FileKeeper, "_scrub", lambda _: None)


def sound_holders(cluster, file):
    """Of the machines that are on."""
    return [name for name, each in cluster.machines.items() if each.volume.holds(file) and not each.outages]


def have_two_copies(cluster, files):
    return all(len(sound_holders(cluster, file)) >= 2 for file in files)


def destroy(cluster, names):
    switch_off(cluster, names)
    for name in names:
        cluster.machines[name].volume.restore({})


def submit(cluster, workload, keep_state=False):
    """Returns the job's id once it is confirmed."""
    researcher = Researcher(cluster, workload, tuning=TUNING, keep_state=keep_state)
    cluster.world.spawn(researcher._submit())
    return cluster.until(lambda: researcher.run)


def finished_runs(cluster, count):
    """Each keeps its state."""
    ledger = cluster.observer.ledger
    jobs = [
        submit(cluster, Workload(8, brickwork(8, 2 + each % 7), Request()), True) for each in range(count)
    ]
    cluster.until(lambda: all(ledger.job(job).phase == "done" for job in jobs))
    return [file for job in jobs for file in ledger.saved[job].copies]


# A workload, and when its job is suspended, given what its runs have saved.
UNFINISHED = {
    "a run that has not begun": (lambda: Workload(8, brickwork(8, 90), Request()), lambda saved: True),
    "a series": (
        lambda: Workload(8, brickwork(8, 200), Request(every_layers=10)),
        lambda saved: saved[0].manifests and saved[0].points,
    ),
    "a list": (lambda: ListWorkload(SHORT_LIST * 30), lambda saved: saved[0].begun),
    "a climb beyond its first cap": (
        lambda: LadderWorkload(Ladder((16,), 1e-9), 8, brickwork(8, 100), Request()),
        lambda saved: any(each.manifests for each in saved[1:]),
    ),
}


def unfinished_job(cluster, kind):
    """Returns its files, but for the checkpoints that it has got beyond."""
    ledger, (workload, is_far_enough) = cluster.observer.ledger, UNFINISHED[kind]
    roster = cluster.leader().core.roster
    roster.closing = kind == "a run that has not begun"  # Then no node gets work.
    job = submit(cluster, workload())

    def saved():
        return [ledger.saved[run.id] for run in ledger.runs_in(job)]

    cluster.until(lambda: is_far_enough(saved()))
    command(cluster, Retune(job, held=True))
    roster.closing = False
    cluster.until(lambda: not any(run.plan for run in ledger.runs_in(job)))
    assert ledger.job(job).phase == "active" and is_far_enough(saved())
    return [file for each in saved() for file in each.copies if file not in files_of(each.manifests[1:])]


def files_of_another_store(cluster, holders, number=0):
    """A leftover checkpoint and reading of r1, and a stray. They are as large as one of r1's files."""
    files = []
    for file in filter(is_sound, cluster.saved.copies):
        digest_and_size = content_of(file).partition(".")[0]
        names = (
            f"r1/checkpoint-{900 + number}-bcdfgh-layer-9999/{digest_and_size}.npz",
            f"r1/points/{digest_and_size}.{900 + number}.bcdfgh.point",
            f"r{900 + number}-bcdfgh/checkpoint-1-bcdfgh-layer-8/{digest_and_size}.npz",
        )
        for name in names if "/input/" in file else ():
            files.append(name)
            for holder in holders:
                cluster.machines[holder].volume.copy_in(name, cluster.written[content_of(file)])
    return files


def every_kind_of_file(cluster, random):
    """Returns those of unfinished jobs, and the others."""
    cluster.world.run_for(5)
    others = finished_runs(cluster, random.randint(1, 4))
    urgent = [file for kind in random.sample(sorted(UNFINISHED), 2) for file in unfinished_job(cluster, kind)]
    for number in range(3):
        others += files_of_another_store(cluster, random.sample(sorted(cluster.machines), 2), number)
    cluster.world.run_for(random.choice([3, 15]))  # After ten seconds, a suspended run has no controller.
    return urgent, others


@pytest.mark.parametrize("seed", range(24))
def test_no_last_sound_copy_leaves_with_machines_under_notice(seed, unnoticed_rot, monkeypatch):
    random = Random(seed)
    with scene(machine_count=random.randint(3, 7), grace_s=random.choice([3.0, GRACE_S])) as cluster:
        files = [file for own in every_kind_of_file(cluster, random) for file in own]
        spare = sorted(cluster.machines)[1:]
        leavers = random.sample(spare, random.randint(2, len(spare)))
        for name in cluster.machines.keys() - leavers if random.random() < 0.5 else ():
            cluster.only_keep_files(name.replace("m", "n"))
        for file in random.sample(files, len(files) // 3):
            holders = sound_holders(cluster, file)
            for name in random.sample(holders, len(holders) - 1):
                cluster.machines[name].volume.rot(file)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, files)) / random.choice([0.1, 20, 60]))
        leave_for_good(cluster, leavers)
        assert [file for file in files if not sound_holders(cluster, file)] == []


@pytest.mark.parametrize("seed", range(12))
def test_every_file_outlives_one_disk_after_another_and_unfinished_jobs_do_not_wait(seed):
    random = Random(seed)
    with scene(machine_count=random.randint(5, 6), grace_s=20.0) as cluster:
        urgent, others = every_kind_of_file(cluster, random)
        for name in random.sample(sorted(cluster.machines)[1:], 3):
            destroy(cluster, [name])
            cluster.world.run_for(10)
            assert have_two_copies(cluster, urgent)
            cluster.world.run_for(20)
            assert have_two_copies(cluster, others)


def test_a_copy_that_has_rotted_on_the_machine_that_stays_is_made_again_before_the_others_go(unnoticed_rot):
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        for file in cluster.saved.copies:
            cluster.machines["m0"].volume.rot(file)
        leave_for_good(cluster, ["m1", "m2"])
        assert all(sound_holders(cluster, file) == ["m0"] for file in cluster.saved.copies)


def last_copies_on_m1_and_m2(cluster):
    save_on(cluster, ["m1", "m2"], result_count=0)
    cluster.world.run_for(3)
    return [file for file in confirmed_files(cluster) if set(sound_holders(cluster, file)) == {"m1", "m2"}]


def test_checkpoints_are_waited_for_although_no_machine_that_computes_stays(monkeypatch):
    with scene(machine_count=3) as cluster:
        files = last_copies_on_m1_and_m2(cluster)
        cluster.only_keep_files("n0")
        NarrowLink(cluster, monkeypatch, sum(map(size_of, files)) / 20)
        leave_for_good(cluster, ["m1", "m2"])
        assert all(sound_holders(cluster, file) for file in files)


def test_checkpoints_do_not_fill_the_coordinators_disk_and_their_machines_are_not_let_go():
    with scene(machine_count=3) as cluster:
        files, volume = last_copies_on_m1_and_m2(cluster), cluster.machines["m0"].volume
        cluster.only_keep_files("n0")
        volume.free_bytes = sum(map(size_of, files))
        cluster.world.run_for(3)
        were_let_go = give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(60)
        assert 0 < sum(map(size_of, filter(volume.holds, files))) <= 0.75 * volume.free_bytes
        assert not were_let_go
        volume.free_bytes *= 10
        cluster.until(lambda: len(were_let_go) == 2)
        assert all(map(volume.holds, files))


@pytest.mark.parametrize("lacking_bytes", [0, 1])
def test_the_newest_checkpoint_may_take_all_the_coordinators_room(lacking_bytes):
    with scene(machine_count=3) as cluster:
        files, volume = last_copies_on_m1_and_m2(cluster), cluster.machines["m0"].volume
        newest = [file for file in files if file in files_of(cluster.saved.manifests[:1])]
        cluster.only_keep_files("n0")
        volume.free_bytes = sum(map(size_of, newest)) - lacking_bytes
        cluster.world.run_for(3)
        give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(60)
        assert sum(map(volume.holds, newest)) == len(newest) - lacking_bytes > 0


@pytest.mark.parametrize("staying_count", [2, 8])
def test_last_copies_have_a_slow_link_to_themselves(staying_count, monkeypatch):
    """Neither second copies nor further tries at the same file take much of it."""
    with scene(machine_count=2 + staying_count) as cluster:
        files = last_copies_on_m1_and_m2(cluster)
        for file in files[::2]:
            cluster.machines["m0"].volume.copy_in(file, cluster.written[content_of(file)])
        cluster.world.run_for(3)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, files[1::2])) / 40)
        give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(60)
        assert all(set(sound_holders(cluster, file)) - {"m1", "m2"} for file in files)


@pytest.mark.parametrize("trouble", ["a slow link", "a full disk", "a disk that hangs"])
def test_one_receiver_in_trouble_does_not_use_up_the_notice(trouble, monkeypatch):
    with scene(machine_count=4) as cluster:
        files, volume = last_copies_on_m1_and_m2(cluster), cluster.machines["m3"].volume
        if trouble == "a slow link":
            NarrowLink(cluster, monkeypatch, bytes_per_s=1, only_to="m3")
        volume.lasting = {"a full disk": "full", "a disk that hangs": "hung"}.get(trouble)
        were_let_go = give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(30)
        assert len(were_let_go) == 2 and all("m0" in sound_holders(cluster, file) for file in files)


def test_a_file_that_is_late_on_a_slow_link_goes_next_to_a_receiver_that_has_been_prompt(monkeypatch):
    with scene(machine_count=3) as cluster:
        cluster.world.run_for(5)
        files, volume = finished_runs(cluster, 12), cluster.machines["m0"].volume
        for _ in range(4):
            NarrowLink(cluster, monkeypatch, bytes_per_s=1, only_to=cluster.add_machine().name)
        cluster.world.run_for(5)
        for file in filter(volume.holds, files):
            volume.take_away(file)
        give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(25)
        assert all(map(volume.holds, files))


@pytest.mark.parametrize("hanging", ["all calls", "changes"])
def test_receivers_whose_disks_stall_are_passed_over_within_a_short_notice(hanging):
    with scene(machine_count=6) as cluster:
        files = last_copies_on_m1_and_m2(cluster)
        for name in sorted(cluster.machines)[3:]:
            if hanging == "changes":
                cluster.machines[name].volume.hanging_calls = CHANGES
            else:
                cluster.machines[name].volume.lasting = "hung"
        give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(11)
        assert files and all("m0" in sound_holders(cluster, file) for file in files)


@pytest.mark.parametrize("kind", UNFINISHED)
def test_the_files_of_an_unfinished_job_do_not_wait_for_the_grace_period(kind):
    with scene(machine_count=6, grace_s=GRACE_S) as cluster:
        cluster.world.run_for(5)
        files = unfinished_job(cluster, kind)
        cluster.world.run_for(15)
        file = next((each for each in files if "/begun-" in each), files[0])
        destroy(cluster, sound_holders(cluster, file)[1:])
        cluster.world.run_for(GRACE_S / 4)
        assert have_two_copies(cluster, [file])


def test_an_unfinished_run_is_repaired_before_a_backlog_of_finished_ones(monkeypatch):
    with scene(machine_count=2) as cluster:
        cluster.world.run_for(5)
        backlog, urgent = finished_runs(cluster, 80), unfinished_job(cluster, "a series")
        cluster.world.run_for(15)
        destroy(cluster, ["m1"])
        cluster.world.run_for(10)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, backlog)) / 20)
        volume = cluster.add_machine().volume
        cluster.until(lambda: have_two_copies(cluster, urgent))
        assert sum(map(volume.holds, backlog)) < len(backlog) / 4


@pytest.mark.parametrize("kind", ["leftovers and strays", "a checkpoint that was given up"])
def test_files_whose_holders_the_ledger_does_not_name_are_repaired_too(kind):
    with scene(machine_count=5) as cluster:
        shards = last_copies_on_m1_and_m2(cluster)
        if kind == "leftovers and strays":
            files = files_of_another_store(cluster, ["m1", "m2"])
        else:
            have_given_up(cluster, content_of(shards[0]))
            files = cluster.saved.given_up.files - {shards[0]}
        for name in "m1", "m2":
            destroy(cluster, [name])
            cluster.world.run_for(15)
        assert files and have_two_copies(cluster, files)


def test_unnamed_files_are_not_repaired_for_a_short_silence_or_onto_a_full_disk_or_once_pruned():
    with scene(machine_count=3, grace_s=GRACE_S) as cluster:
        save(cluster, "done")
        files, volume = files_of_another_store(cluster, ["m1", "m2"]), cluster.machines["m0"].volume
        switch_off(cluster, ["m1"])
        cluster.world.run_for(GRACE_S / 2)
        volume.nearly_full = True
        cluster.world.run_for(2 * GRACE_S)
        assert not any(map(volume.holds, files))
        volume.nearly_full = False
        cluster.until(lambda: all(map(volume.holds, files)))
        cluster.world.run_for(1)
        prune(cluster, strays=True)
        cluster.world.run_for(2 * GRACE_S)
        assert not any(sound_holders(cluster, file) for file in files)


def test_status_counts_only_the_copies_of_a_checkpoint_that_can_be_believed():
    with scene(machine_count=2, grace_s=GRACE_S) as cluster:
        save(cluster, "suspended")
        switch_off(cluster, ["m1"])
        cluster.world.run_for(GRACE_S / 2)
        assert cluster.status().saved_on_machines == 2
        cluster.world.run_for(GRACE_S)
        assert cluster.status().saved_on_machines == 1
        cluster.machines["m0"].volume.take_away(files_of(cluster.saved.manifests)[0])
        cluster.world.run_for(5)
        assert cluster.status().saved_on_machines == 0


def stop_all_workers(cluster):
    """Returns the shards that then fill the coordinator's disk."""
    files, volume = last_copies_on_m1_and_m2(cluster), cluster.machines["m0"].volume
    newest = [file for file in files if file in files_of(cluster.saved.manifests[:1])]
    cluster.only_keep_files("n0")
    volume.free_bytes = sum(map(size_of, newest))
    cluster.world.run_for(3)
    were_let_go = give_notice(cluster, ["m1", "m2"], notice_s=30)
    cluster.until(lambda: len(were_let_go) == 2)
    assert newest and all(map(volume.holds, newest))
    return newest


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_the_coordinator_gets_its_reserve_back_once_the_machines_have_returned(has_new_leader):
    with scene(machine_count=3) as cluster:
        shards = stop_all_workers(cluster)
        cluster.machines["m1"].volume.free_bytes = 2**30  # Its disk is searched too.
        if has_new_leader:
            cluster.crash(cluster.leader(), 1.0)
        switch_on(cluster, ["m1", "m2"])
        cluster.world.run_for(60)
        assert all(sound_holders(cluster, file) == ["m1", "m2"] for file in shards)
        assert all(set(cluster.saved.copies[file]) == {"m1", "m2"} for file in shards)


def test_of_several_small_disks_the_fullest_loses_its_copy():
    with scene(machine_count=3) as cluster:
        shards = stop_all_workers(cluster)
        cluster.machines["m2"].volume.free_bytes = 1
        switch_on(cluster, ["m1", "m2"])
        cluster.world.run_for(60)
        assert all(sound_holders(cluster, file) == ["m0", "m1"] for file in shards)


@pytest.mark.parametrize("reason", ["one machine is back", "a copy has rotted", "there is room"])
def test_a_rescued_copy_stays_while_it_is_needed_or_does_no_harm(reason, unnoticed_rot):
    with scene(machine_count=3) as cluster:
        shard = stop_all_workers(cluster)[0]
        if reason == "a copy has rotted":
            for name in "m1", "m2":
                cluster.machines[name].volume.rot(shard)
        if reason == "there is room":
            cluster.machines["m0"].volume.free_bytes = 2**40
            cluster.world.run_for(3)
        switch_on(cluster, ["m1"] if reason == "one machine is back" else ["m1", "m2"])
        cluster.world.run_for(60)
        assert "m0" in sound_holders(cluster, shard)


def test_a_copy_that_is_about_to_be_erased_lets_no_machine_go():
    with scene(machine_count=3) as cluster:
        shards, volume = stop_all_workers(cluster), cluster.machines["m0"].volume
        volume.hanging_calls = ("remove",)
        switch_on(cluster, ["m1", "m2"])
        cluster.until(lambda: all(len(cluster.saved.copies[file]) == 2 for file in shards))
        volume.free_bytes = 2**40
        were_let_go = give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(15)
        assert not were_let_go
        volume.hanging_calls = ()
        cluster.until(lambda: len(were_let_go) == 2)
        cluster.world.run_for(15)
        assert all(map(volume.holds, shards))
