"""Work that a job may adopt outlasts pruning and shots that are set apart. A store's own is no such work."""

import pytest

from bondchain.protocol.cluster.leftovers import lineage_of
from bondchain.protocol.leader.commands import Cancel, Delete, Retune
from bondchain.protocol.ledger import files_of
from bondchain.readout.request import Request
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import JOBS, swaps
from tests.simulation.files.test_new_arithmetic import upgrade
from tests.simulation.files.test_restored_store import move_aside, without_adoption
from tests.simulation.harness.people import prune
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import ListWorkload, Workload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.memory import test_heavy_shots as heavy
from tests.simulation.promises.other_stores import ADOPTION, work_of
from tests.simulation.test_saving import switch_on


@pytest.fixture(autouse=True)
def short_turns(monkeypatch):
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [0.3])


def prune_at_once(cluster):
    cluster.until(lambda: cluster.leader() and cluster.leader().core.term.tidier.has_seen_all)
    prune(cluster, strays=True, spares_work=True)
    cluster.world.run_for(20)


def go_on_and_restore(told, checkpoint_count=8):
    """Returns the newer store's work, and the files of its newest checkpoint."""
    told.save_more(1)
    told.suspend()
    backup = told.back_up()
    if checkpoint_count:
        told.save_more(checkpoint_count)
        told.suspend()
    else:
        told.finish()
    newer = work_of(told.ledger), files_of(told.cluster.saved.manifests[:1])
    told.put_back(backup)
    return newer


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("checkpoint_count", [4, None])
def test_pruning_after_a_restore_costs_no_work(job, checkpoint_count):
    with swaps(job, keep_state=job != "a list") as told:
        work, _ = go_on_and_restore(told, checkpoint_count)
        prune_at_once(told.cluster)
        assert told.has(work)
        told.finish()
        assert not told.missing()


def test_pruning_costs_no_work_while_a_part_of_the_checkpoint_is_out_of_sight():
    with swaps("a series") as told:
        cluster, (work, shards) = told.cluster, go_on_and_restore(told)
        bring_back = move_aside(cluster, shards[0])
        prune_at_once(cluster)
        bring_back()
        cluster.until(lambda: told.has(work))
        told.finish()
        prune_at_once(cluster)
        assert not cluster.files("checkpoint-")


def test_pruning_leaves_work_without_a_lineage_on_the_disks_for_the_newer_store(monkeypatch):
    monkeypatch.setattr(
        "bondchain.protocol.run.chain.lineage_of", lambda run: lineage_of(run) * bool(run.earlier)
    )
    with swaps("a series", has_full_ids=True) as told:
        _, shards = go_on_and_restore(told)
        upgrade(told.cluster, "new")
        before = [told.cluster.files(name) for name in shards]
        prune_at_once(told.cluster)
        assert all(before) and [told.cluster.files(name) for name in shards] == before


@pytest.mark.parametrize("has_finished", [True, False])
def test_a_list_adopts_its_work_though_shots_were_set_apart_after_the_backup(has_finished, monkeypatch):
    workload = heavy.new_workload()
    monkeypatch.setitem(JOBS, "shots", lambda: workload)
    with swaps("shots") as told:
        cluster = told.cluster
        heavy.let_heavy_shots_overrun(monkeypatch, cluster)
        cluster.until(lambda: cluster.run.plan)
        told.suspend()
        backup, apart_count = told.back_up(), len(cluster.run.spec.outline.shots_apart)
        command(cluster, Retune("r1", held=False))
        cluster.until(
            lambda: len(cluster.run.spec.outline.shots_apart) > apart_count and cluster.saved.batches
        )
        told.finish() if has_finished else told.suspend()
        saved, results = cluster.saved, {run: each.points for run, each in told.ledger.saved.items()}
        told.put_back(backup)
        cluster.world.run_for(30)
        assert (cluster.saved.batches, cluster.saved.begun) == (saved.batches, saved.begun)
        told.finish()
        if has_finished:
            assert {run: each.points for run, each in told.ledger.saved.items()} == results
        heavy.assert_is_the_reference(cluster, workload)


def test_a_deletion_under_a_store_that_is_older_than_two_machines_loses_no_part_of_their_result():
    with swaps("a series") as told:
        cluster = told.cluster
        told.save_more(2)
        told.suspend()
        backup, old_disks = (
            told.back_up(),
            {name: each.volume.image() for name, each in cluster.machines.items()},
        )
        first_readings = cluster.saved.point_files
        cluster.add_machine(), cluster.add_machine()
        told.finish()
        result, attempts = cluster.saved.points, told.attempts()
        newer = told.put_back(backup, is_restored=False, away=cluster.machines)
        for name, disk in old_disks.items():  # As if all later files had gone to the two new machines.
            cluster.machines[name].volume.restore(disk)
        switch_on(cluster, list(old_disks))
        command(cluster, Cancel("r1"))
        saved_before = cluster.files("/points/") + cluster.files("/input/")
        told.delete()
        cluster.world.run_for(20)
        assert not any(map(cluster.files, first_readings))
        told.put_back(newer, is_restored=False)
        cluster.world.run_for(20)
        assert all(machine.volume.holds(name) for machine, name in saved_before)
        assert (cluster.saved.points, told.attempts()) == (result, attempts)


@pytest.mark.parametrize("deleter", ["the same leader", "the next leader"])
def test_a_deleted_list_goes_with_the_unsaved_batch_that_a_second_leader_dealt(deleter, monkeypatch):
    circuits = [Workload(4, brickwork(4, 40), Request(), seed=n) for n in range(40)]
    monkeypatch.setitem(JOBS, "a list", lambda: ListWorkload(circuits))
    monkeypatch.setattr("bondchain.protocol.run.batches.LONGEST_BATCH_S", 1e-9)
    with swaps("a list") as told:
        cluster = told.cluster

        def unsaved():
            written = {name for _, name in cluster.files("r1/points/") if name.endswith(".batch")}
            return written.difference(cluster.saved.point_files)

        cluster.until(lambda: cluster.saved.batches)
        first = {batch for each in cluster.run.plan.participants.values() for batch in each.batches}
        cluster.crash(cluster.leader(), 1.0)
        cluster.until(lambda: first < {each.batch for each in cluster.saved.batches} and not unsaved())
        cluster.until(unsaved)
        command(cluster, Cancel("r1"))
        if deleter == "the next leader":
            cluster.crash(cluster.leader(), 1.0)
        cluster.world.run_for(10)
        assert unsaved() and cluster.run.attempt == 1
        command(cluster, Delete("r1"))
        cluster.until(lambda: not cluster.files("r1/"))


def test_pruned_work_that_a_late_disk_still_has_is_adopted_only_by_the_next_leader():
    with swaps() as told:
        cluster, stores = told.cluster, told.cluster.observer.other_stores
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.save_more(3)
        told.suspend()
        work, late = work_of(told.ledger), cluster.machines["m2"]
        newest = {name: each.volume.image()[name] for each, name in cluster.files("/checkpoint-")}
        with without_adoption():
            told.put_back(backup, away=[late.name])
            cluster.until(lambda: cluster.leader() and cluster.leader().core.term.tidier.has_seen_all)
            prune(cluster)
            cluster.world.run_for(10)
        late.volume.restore(late.volume.image() | newest)
        switch_on(cluster, [late.name])
        cluster.world.run_for(20)
        assert all(map(late.volume.holds, newest)) and not told.has(work)
        stores.check_adoptions()

        with without_adoption():
            cluster.crash(cluster.leader(), 1.0)
            cluster.world.run_for(20)
            with pytest.raises(Breach, match=ADOPTION):
                stores.check_adoptions()
        cluster.world.run_for(20)
        assert told.has(work)
