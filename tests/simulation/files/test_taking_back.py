"""A wrong verdict of loss costs only time: what was given up stays on the disks, and is taken back."""

from collections import Counter

import msgspec
import pytest

from bondchain.launch.verify import check_history
from bondchain.protocol.cluster.giving_up import CIRCUIT_IS_LOST
from bondchain.protocol.leader.commands import Cancel, Declare, Retune, Submit
from bondchain.protocol.ledger import GivenUp
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import WRONG_VERDICTS_FROM, simulate
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import LadderWorkload, ListWorkload, Workload, brickwork
from tests.simulation.promises.ending import finish
from tests.simulation.test_lists import SHORT_LIST

TUNING = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
SERIES = Request(every_layers=20)
WORKLOADS = {
    "a series": lambda: Workload(8, brickwork(8, 60), SERIES),
    "several caps": lambda: LadderWorkload(Ladder((2, 3)), 8, brickwork(8, 20), Request()),
    "a tolerance": lambda: LadderWorkload(Ladder((16,), 1e-9), 8, brickwork(8, 20), Request()),
    "a list": lambda: ListWorkload(SHORT_LIST * 3),
}


def submit(cluster, workload, tuning=TUNING):
    """Nobody submits it again if it fails."""
    cluster.world.spawn(Researcher(cluster, workload, tuning=tuning, keep_state=True)._submit())
    cluster.until(lambda: cluster.run and cluster.run.phase == "active")


def job(cluster):
    return cluster.observer.ledger.job("r1")


def all_saved(cluster):
    """Without the holders, which may change."""
    saved = cluster.observer.ledger.saved.items()
    return {name: (own.manifests, own.points, own.batches, own.begun, set(own.copies)) for name, own in saved}


def suspend(cluster):
    command(cluster, Retune("r1", held=True))
    cluster.until(lambda: not cluster.run.plan)
    cluster.world.run_for(3)


def history(cluster):
    keys = sorted(key for key in cluster.store.keys if key.startswith("history/r1/"))
    return [msgspec.json.decode(cluster.store.keys[key]) for key in keys]


def have_given_up(cluster, part, verdict="said gone"):
    """Have the files with this in their names judged lost. Returns a function that brings them back."""
    saved = cluster.observer.ledger.saved
    names = {name for own in saved.values() for name in own.copies if part in name}
    contents = {name.rpartition("/")[2] for name in names}
    files = [(each.volume, name) for each, name in cluster.files("r1") if name.rpartition("/")[2] in contents]
    assert names
    if verdict == "misread":
        mends = [volume.misread(name) for volume, name in files]
    else:
        away = [(volume, name, volume.take_away(name)) for volume, name in files]
        mends = [lambda own=own: own[0].copy_in(*own[1:]) for own in away]
    if verdict == "broken off":
        for volume, name, data in away:
            volume.copy_in(name, data[: len(data) // 2], is_whole=False)
    elif verdict == "said gone":
        cluster.world.run_for(3)
        for machine in cluster.machines:
            command(cluster, Declare(machine, "gone"))
    cluster.until(lambda: not any(names & own.copies.keys() for own in saved.values()))
    return lambda: [mend() for mend in mends]


@pytest.mark.parametrize("first_seed", range(WRONG_VERDICTS_FROM, WRONG_VERDICTS_FROM + 75, 25))
def test_wrong_verdicts_change_only_the_speed(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 25)), Counter())
    assert tally["history: taken_back"]


@pytest.mark.parametrize("verdict", ["said gone", "misread", "broken off"])
@pytest.mark.parametrize("part", ["r1", "/input/", "/points/"])
@pytest.mark.parametrize("kind", WORKLOADS)
def test_a_finished_job_is_as_it_was_though_no_node_could_compute_it_again(kind, part, verdict):
    """So it is for every finished job after an upgrade that has changed the arithmetic."""
    with scene(machine_count=3) as cluster:
        submit(cluster, WORKLOADS[kind]())
        cluster.until(lambda: job(cluster).phase == "done", within_s=600)
        cluster.world.run_for(5)
        finished, saved = job(cluster), all_saved(cluster)
        for machine in cluster.machines.values():
            machine.arithmetic = "newer"
        for process in cluster.living():
            cluster.crash(process, 0.5)
        cluster.world.run_for(10)

        bring_back = have_given_up(cluster, part, verdict)
        cluster.world.run_for(40)  # Whatever is no longer needed is erased well within this.
        assert job(cluster).phase == ("active" if part == "/points/" else "failed")
        bring_back()
        cluster.until(lambda: job(cluster).phase == "done")
        finish(cluster, lambda: True)
        assert all_saved(cluster) == saved and job(cluster).reason == ""
        assert all(own.given_up == GivenUp() for own in cluster.observer.ledger.saved.values())
        assert job(cluster).ended_at == finished.ended_at or kind in ("several caps", "a tolerance")


def test_a_kept_state_is_taken_back_while_it_is_being_computed_again():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 400), Request()))
        cluster.until(lambda: cluster.run.phase == "done")
        cluster.world.run_for(3)
        state = cluster.saved.manifests
        bring_back = have_given_up(cluster, "/checkpoint-")
        cluster.until(lambda: cluster.saved.manifests)
        bring_back()
        cluster.until(lambda: cluster.run.phase == "done")
        assert cluster.saved.manifests == state
        assert not list(check_history(history(cluster), 8, keep_state=True))
        finish(cluster, lambda: True)


@pytest.mark.parametrize("part", ["r1", "/input/", "/points/", "/checkpoint-"])
def test_a_suspended_run_stays_so_and_then_goes_on_from_the_checkpoint_that_came_back(part):
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 200), SERIES))
        cluster.until(lambda: cluster.saved.newest_layer > 80)
        suspend(cluster)
        newest, points = cluster.saved.manifests[0], cluster.saved.points
        bring_back = have_given_up(cluster, part)
        assert (cluster.run.reason == CIRCUIT_IS_LOST) == (part in ("r1", "/input/"))
        cluster.world.run_for(40)
        bring_back()
        cluster.world.run_for(10)
        assert (cluster.run.phase, cluster.run.held) == ("active", True)
        assert (cluster.saved.manifests[0], cluster.saved.points) == (newest, points)
        command(cluster, Retune("r1", held=False))
        assert cluster.until(lambda: cluster.run.plan).start == newest.serial
        finish(cluster, lambda: True)
        events = history(cluster)
        assert "taken_back" in (each["event"] for each in events)
        assert not list(check_history(events, 8, keep_state=True))


def test_a_reading_that_is_really_lost_costs_only_the_way_to_it():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 400), SERIES))
        cluster.until(lambda: cluster.saved.newest_layer > 300)
        suspend(cluster)
        newest = cluster.saved.manifests[0]
        have_given_up(cluster, cluster.saved.points[1].file)
        assert not cluster.saved.manifests
        command(cluster, Retune("r1", held=False))
        cluster.until(lambda: cluster.run.plan and cluster.run.plan.start == newest.serial)
        finish(cluster, lambda: True)


def test_what_the_run_has_got_beyond_is_not_taken_back_and_leaves_the_record():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 400), Request()))
        cluster.until(lambda: cluster.saved.newest_layer > 50)
        suspend(cluster)
        layer = cluster.saved.newest_layer
        bring_back = have_given_up(cluster, "/checkpoint-")
        command(cluster, Retune("r1", held=False))
        cluster.until(lambda: cluster.saved.newest_layer >= layer)
        assert cluster.saved.given_up == GivenUp()
        bring_back()
        finish(cluster, lambda: True)
        assert not cluster.world.tally["history: taken_back"]


def test_a_file_that_is_only_listed_is_not_taken_back(monkeypatch):
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 20), Request()))
        cluster.until(lambda: cluster.run.phase == "done")
        cluster.world.run_for(3)
        [program] = (name for name in cluster.saved.copies if name.endswith(".program"))
        size_bytes = len(cluster.written[program.rpartition("/")[2]])
        have_given_up(cluster, program)
        monkeypatch.setattr(FileKeeper, "_scrub", lambda _: None)  # As behind large files.
        for machine in cluster.machines.values():
            machine.volume.copy_in(program, bytes(size_bytes), is_whole=False)
        cluster.world.run_for(30)
        assert cluster.run.phase == "failed" and not cluster.world.tally["history: taken_back"]


def test_a_cancelled_job_stays_cancelled():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 200), SERIES))
        cluster.until(lambda: cluster.saved.newest_layer > 50)
        suspend(cluster)
        points = cluster.saved.points
        bring_back = have_given_up(cluster, "r1")
        command(cluster, Cancel("r1"))
        bring_back()
        cluster.world.run_for(10)
        assert (cluster.run.phase, cluster.saved.points, cluster.saved.manifests) == ("cancelled", points, ())
        assert cluster.saved.given_up.files == set()


def test_batches_are_taken_back_while_others_run_again_and_none_counts_twice():
    with scene(machine_count=3) as cluster, constants_set_to({"LONGEST_BATCH_S": 1e-9}):
        submit(cluster, ListWorkload(SHORT_LIST * 30), Tuning())
        cluster.until(lambda: cluster.run.phase == "done")
        cluster.world.run_for(3)
        before = set(cluster.saved.batches)
        bring_back = have_given_up(cluster, "/points/")
        cluster.until(lambda: cluster.saved.batches)
        bring_back()
        finish(cluster, lambda: True)
        now = set(cluster.saved.batches)
        assert now & before and now - before and len(now) == len(before)


def test_the_checkpoints_of_batches_are_taken_back(monkeypatch):
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [0.3])
    members = [Workload(6, brickwork(6, 400), Request(), seed=seed) for seed in range(3)]
    with scene(machine_count=3, gate_s=0.1) as cluster:
        submit(cluster, ListWorkload(members), Tuning(max_unsaved_s=8))
        cluster.until(lambda: cluster.saved.begun)
        suspend(cluster)
        begun = cluster.saved.begun
        bring_back = have_given_up(cluster, ".begun")
        cluster.world.run_for(40)
        bring_back()
        cluster.until(lambda: cluster.saved.begun == begun)
        command(cluster, Retune("r1", held=False))
        finish(cluster, lambda: True)


def test_a_run_that_loses_one_checkpoint_after_another_keeps_only_the_furthest():
    with scene(machine_count=2) as cluster:
        submit(cluster, Workload(8, brickwork(8, 600), Request()))
        lost_layers = []
        for layer in 400, 250, 100:
            cluster.until(lambda layer=layer: cluster.saved.newest_layer > layer)
            suspend(cluster)
            lost_layers += [each.layer for each in cluster.saved.manifests]
            have_given_up(cluster, "/checkpoint-", "misread")
            command(cluster, Retune("r1", held=False))
        assert [each.layer for each in cluster.saved.given_up.manifests] == lost_layers[:4]
        assert len(lost_layers) == 6


def test_a_job_that_is_submitted_again_still_gives_up_what_its_only_disk_has_lost():
    """The blank disk takes no file before that, so the job would never be confirmed."""
    with scene(machine_count=1) as cluster:
        researcher = Researcher(cluster, Workload(8, brickwork(8, 20), Request()))
        cluster.world.spawn(researcher._submit())
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")
        cluster.world.run_for(3)
        have_given_up(cluster, "/input/", "misread")
        cluster.world.spawn(insist(cluster, Submit(cluster.run.spec, "")))
        cluster.until(lambda: cluster.run.phase == "staging")
        cluster.machines["m0"].volume.restore({})
        cluster.world.run_for(5)
        command(cluster, Declare("m0", "gone"))
        cluster.until(lambda: cluster.saved.given_up.points)
        cluster.world.spawn(researcher.story())
        finish(cluster, lambda: researcher.is_content)


def test_a_damaged_copy_of_a_reading_that_a_cancelled_run_has_given_up_is_replaced():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 300), SERIES))
        cluster.until(lambda: len(cluster.saved.point_files) >= 3)
        command(cluster, Cancel("r1"))
        cluster.world.run_for(5)
        first, *_, last = cluster.saved.point_files
        have_given_up(cluster, first, "misread")
        (machine, _), *others = cluster.files(last)
        assert last in cluster.saved.given_up.files and len(others) == 2
        machine.volume.rot(last)
        cluster.until(lambda: cluster.files(f"{last}.damaged"))
        cluster.until(lambda: not cluster.files(f"{last}.damaged"), within_s=30)
        assert machine.volume.holds(last)
