"""A deleted job waits in the trash of each disk, and is whole again under any store that has it."""

import pytest

from bondchain.protocol.files import DRAINED
from bondchain.protocol.leader.commands import Cancel, Declare, Delete
from bondchain.protocol.leader.orders import Dispatcher
from bondchain.protocol.ledger import files_of
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import JOBS, short_days_and_turns, swaps  # noqa: F401
from tests.simulation.harness.people import prune
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.volume import Inode
from tests.simulation.harness.world import Breach
from tests.simulation.promises.other_stores import work_of
from tests.simulation.test_saving import switch_on


def delete(told):
    cluster, job = told.cluster, told.id
    told.delete()
    told.settle()
    assert not cluster.files(job)


def in_the_trash(cluster):
    return {name for machine in cluster.machines.values() for entry in machine.volume.trash for name in entry}


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("backup_is", ["from before its end", "from after its end"])
def test_a_backup_from_before_a_deletion_has_the_whole_result_and_computes_nothing(job, backup_is):
    with swaps(job, keep_state=job != "a list") as told:
        if backup_is == "from before its end":
            told.save_more(1)
            backup = told.back_up()
        told.finish()
        if backup_is == "from after its end":
            backup = told.back_up()
        results = {run: saved.point_files for run, saved in told.ledger.saved.items()}
        state = files_of(told.ledger.saved[told.ledger.main_run(told.id).id].manifests)
        delete(told)
        told.put_back(backup)
        told.cluster.until(lambda: told.ledger.job(told.id).phase == "done")
        told.cluster.world.run_for(10)
        assert {run: saved.point_files for run, saved in told.ledger.saved.items()} == results
        assert files_of(told.ledger.saved[told.ledger.main_run(told.id).id].manifests) == state
        assert not told.missing() and not in_the_trash(told.cluster)


def test_a_job_can_be_deleted_and_brought_back_again_and_again():
    with swaps("a series") as told:
        told.finish()
        has_it, work = told.back_up(), work_of(told.ledger)
        saved = set(told.cluster.saved.copies)
        delete(told)
        for _ in range(2):
            lacks_it = told.put_back(has_it, is_restored=False)
            told.cluster.world.run_for(10)
            assert told.has(work) and not told.missing() and not in_the_trash(told.cluster)
            has_it = told.put_back(lacks_it, is_restored=False)
            told.cluster.world.run_for(10)
            assert not told.cluster.files("r1") and in_the_trash(told.cluster) == saved


def test_a_cancelled_run_goes_on_from_its_checkpoint_under_the_store_that_has_not_deleted_it():
    with swaps() as told:
        told.save_more(3)
        told.suspend()
        backup, work = told.back_up(), work_of(told.ledger)
        assert not in_the_trash(told.cluster), "dead checkpoints are erased"
        newest = set(files_of(told.cluster.saved.manifests))
        command(told.cluster, Cancel(told.id))
        command(told.cluster, Delete(told.id))
        told.cluster.observer.other_stores.see_delete("r1")
        told.settle()
        assert not any("/work/" in name for name in in_the_trash(told.cluster))
        assert {name for name in in_the_trash(told.cluster) if "/checkpoint-" in name} <= newest
        told.put_back(backup)
        told.cluster.world.run_for(10)
        assert told.has(work)


def test_a_machine_that_returns_late_takes_back_its_own_files():
    with swaps() as told:
        told.finish()
        backup, cluster = told.back_up(), told.cluster
        delete(told)
        told.put_back(backup, away=["m2"])
        cluster.world.run_for(20)
        assert cluster.machines["m2"].volume.trash and not cluster.machines["m1"].volume.trash
        switch_on(cluster, ["m2"])
        cluster.world.run_for(10)
        assert not in_the_trash(cluster) and not told.missing()


def test_pruning_leaves_the_trash_alone():
    with swaps() as told:
        told.finish()
        delete(told)
        before = in_the_trash(told.cluster)
        prune(told.cluster, strays=True)
        told.settle()
        assert before and in_the_trash(told.cluster) == before


def test_a_drain_first_takes_back_and_copies_what_the_ledger_names():
    with swaps() as told:
        told.finish()
        cluster, disk = told.cluster, told.cluster.machines["m2"].volume
        backup, saved = told.back_up(), set(cluster.saved.copies)
        delete(told)
        for name in "m0", "m1":
            cluster.machines[name].volume.trash = []
        told.put_back(backup, away=["m2"])
        command(cluster, Declare("m2", "draining"))
        switch_on(cluster, ["m2"])
        cluster.until(lambda: disk.holds(DRAINED))
        assert all(cluster.machines[name].volume.holds(file) for name in ("m0", "m1") for file in saved)


@pytest.mark.parametrize("backup_knows_the_drain", [False, True])
def test_a_drained_disk_stops_saying_so_before_it_takes_back_and_is_drained_anew(backup_knows_the_drain):
    with swaps() as told:
        told.finish()
        cluster, disk = told.cluster, told.cluster.machines["m2"].volume
        saved = set(cluster.saved.copies)
        for name in saved - disk.entries.keys():
            holder = cluster.machines[cluster.saved.copies[name][0]].volume
            disk.restore(disk.image() | {name: holder.image()[name]})
        if backup_knows_the_drain:
            command(cluster, Declare("m2", "draining"))
        backup = told.back_up()
        delete(told)
        command(cluster, Declare("m2", "draining"))
        cluster.until(lambda: disk.holds(DRAINED))
        told.put_back(backup, away=["m1"])
        cluster.until(lambda: any(map(disk.holds, saved)))
        assert not disk.holds(DRAINED)
        cluster.world.run_for(20)
        assert not disk.holds(DRAINED) and told.ledger.cluster.machines["m2"] == "draining"
        switch_on(cluster, ["m1"])
        cluster.until(lambda: disk.holds(DRAINED))
        assert all(cluster.machines[name].volume.holds(file) for name in ("m0", "m1") for file in saved)


def test_a_cancelled_job_that_has_left_the_trash_since_the_backup_holds_up_no_drain():
    with swaps() as told:
        cluster = told.cluster
        command(cluster, Cancel(told.id))
        told.settle()
        backup, holder = told.back_up(), min(next(iter(cluster.saved.copies.values())))
        delete(told)
        for volume in (each.volume for each in cluster.machines.values()):
            volume.excuse([name for entry in volume.trash for name in entry])
            volume.trash = []
        told.put_back(backup)
        command(cluster, Declare(holder, "draining"))
        cluster.until(lambda: cluster.machines[holder].volume.holds(DRAINED))


def test_the_number_of_a_job_that_is_only_in_a_trash_is_not_given_again():
    with scene(machine_count=3) as cluster:
        cluster.machines["m2"].volume.trash = [{"r7-bcdfgh/input/a-1.program": Inode()}]
        cluster.world.run_for(10)
        cluster.submit()
        cluster.until(lambda: cluster.observer.ledger.runs)
        assert cluster.observer.ledger.cluster.last_run == 8


def test_a_disk_that_cannot_take_back_holds_nothing_up_and_tries_again():
    with swaps() as told:
        told.finish()
        backup, cluster = told.back_up(), told.cluster
        delete(told)
        cluster.machines["m2"].volume.refused_calls = ("rename",)
        told.put_back(backup)
        cluster.world.run_for(15)
        assert cluster.leader().core.roster.machines["m2"].is_complete and in_the_trash(cluster)
        cluster.machines["m2"].volume.refused_calls = ()
        cluster.world.run_for(60)
        assert not in_the_trash(cluster) and not told.missing()


def test_all_are_told_to_spare_what_one_disk_cannot_take_back(monkeypatch):
    """Machines that share their room erase from each other's trash."""
    free_to_erase, give_orders = [], Dispatcher.orders

    def orders(*given):
        sends = give_orders(*given)
        free_to_erase.extend(each.message.spared_in_trash for each in sends if each.message.may_erase_trash)
        return sends

    with swaps() as told:
        told.finish()
        backup, cluster = told.back_up(), told.cluster
        delete(told)
        cluster.machines["m2"].volume.refused_calls = ("rename",)
        told.put_back(backup)
        monkeypatch.setattr(Dispatcher, "orders", orders)
        cluster.world.run_for(15)
        cluster.crash(cluster.leader(), 1.0)  # Another leader comes while that trash is hidden.
        cluster.world.run_for(50)
        assert set(free_to_erase) == {tuple(cluster.leader().core.term.ledger.runs)} != {()}
        cluster.machines["m2"].volume.refused_calls = ()
        cluster.world.run_for(60)
        assert not in_the_trash(cluster) and free_to_erase[-1] == ()


def test_a_trash_of_many_pages_gives_back_the_one_job_that_the_ledger_has(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.node.file_keeper.PAGE_FILES", 5)
    with swaps() as told:
        told.finish()
        backup, cluster = told.back_up(), told.cluster
        delete(told)
        for volume in (each.volume for each in cluster.machines.values()):
            inode = next(iter(volume.trash[0].values()))
            volume.trash += [{f"r{number}-bcdfgh/input/a-1.program": inode} for number in range(2, 40)]
        told.put_back(backup)
        cluster.world.run_for(15)
        assert not told.missing() and len(in_the_trash(cluster)) == 38


@pytest.mark.parametrize("spare_bytes", [0, 2**30])
def test_a_run_gives_up_its_older_checkpoint_only_where_the_trash_would_have_to_give_way(spare_bytes):
    with scene(machine_count=3) as cluster:
        cluster.submit(depth=600, checkpoint_every_s=4.0)
        for volume in (each.volume for each in cluster.machines.values()):
            volume.trash, volume.spare_bytes = [{"r0-bcdfgh/input/a-1.program": Inode()}], spare_bytes
        cluster.until(lambda: cluster.run and cluster.run.checkpoint_count == 3)
        cluster.world.run_for(3)
        folders = {name.split("/")[1] for _, name in cluster.files("/checkpoint-")}
        assert len(cluster.saved.manifests) == len(folders) == (2 if spare_bytes else 1)
        assert in_the_trash(cluster)


def test_the_observer_notices_a_deletion_that_erases(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.leader.orders.Dispatcher._is_deleted_run", lambda *_: False)
    with pytest.raises(Breach, match="a deletion can be undone"), swaps() as told:
        told.finish()
        delete(told)
