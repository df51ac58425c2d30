"""Whichever copy of the store serves, a run gets back the furthest work that lies on the disks."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from bondchain.protocol.cluster.leftovers import lineage_of
from bondchain.protocol.files import CheckpointName, folder_of, is_sound
from bondchain.protocol.leader import tidying
from bondchain.protocol.leader.commands import Cancel, Delete, Retune
from bondchain.protocol.ledger import files_of
from bondchain.protocol.names import job_of
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.shards import content_of
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_new_arithmetic import upgrade
from tests.simulation.files.test_restored_store import folders, move_aside, saved_copies, without_adoption
from tests.simulation.files.test_taking_back import SERIES
from tests.simulation.harness.people import Researcher, prune
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import LadderWorkload, ListWorkload, Workload, brickwork
from tests.simulation.promises.other_stores import OtherStores, work_of
from tests.simulation.test_saving import switch_off, switch_on

DAY_S = 20.0
JOBS = {
    "a plain run": lambda: Workload(8, brickwork(8, 300), Request()),
    "a series": lambda: Workload(8, brickwork(8, 300), SERIES),
    "a long series": lambda: Workload(8, brickwork(8, 1500), Request(every_layers=50)),
    "a ladder": lambda: LadderWorkload(Ladder((2, 3)), 8, brickwork(8, 300), Request()),
    "a tolerance": lambda: LadderWorkload(Ladder((16,), 1e-9), 8, brickwork(8, 300), Request()),
    "a list": lambda: ListWorkload([Workload(6, brickwork(6, 400), Request(), seed=n) for n in range(6)]),
}


@pytest.fixture(autouse=True)
def short_days_and_turns(monkeypatch):
    monkeypatch.setattr(tidying, "LEFTOVERS_STAY_S", DAY_S)
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [0.3])


class Swaps:
    """The observer goes on checking the bytes of all that is saved, whichever store serves."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.observer.other_stores = self._stores = OtherStores(cluster, DAY_S)

    @property
    def ledger(self):
        return self.cluster.observer.ledger

    @property
    def id(self):
        return job_of(min(self.ledger.runs))

    def submit(self, job, keep_state=False):
        tuning = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
        self.owner = Researcher(self.cluster, JOBS[job](), tuning=tuning, keep_state=keep_state)
        self.cluster.world.spawn(self.owner._submit())
        self.cluster.until(lambda: any(run.phase == "active" for run in self.ledger.runs.values()))

    def save_more(self, count):
        def saved_count():
            return sum(run.checkpoint_count for run in self.ledger.runs.values())

        goal = saved_count() + count
        command(self.cluster, Retune(self.id, held=False))
        self.cluster.until(lambda: saved_count() >= goal)

    def suspend(self):
        command(self.cluster, Retune(self.id, held=True))
        self.cluster.until(lambda: not any(run.plan for run in self.ledger.runs.values()))
        self.settle()

    def finish(self):
        command(self.cluster, Retune(self.id, held=False))
        self.cluster.until(lambda: self.ledger.job(self.id).phase == "done", 600)
        self.settle()

    def settle(self):
        """So that no power cut brings back what has been erased."""
        self.cluster.world.run_for(5)
        for machine in self.cluster.machines.values():
            machine.volume.restore(machine.volume.image())

    def back_up(self):
        self._stores.back_up()
        return self._stores.shelf[-1]

    def put_back(self, store, is_restored=True, away=()):
        """Returns the store that served."""
        cluster = self.cluster
        switch_off(cluster, [name for name, each in cluster.machines.items() if each not in cluster.crippled])
        cluster.store.term += 1
        cluster.observer.see_another_store(self._stores.swap(store, is_restored))
        switch_on(cluster, [name for name in cluster.machines if name not in away])
        return self._stores.shelf[-1]

    def delete(self):
        job = self.id
        if self.ledger.job(job).phase != "done":
            command(self.cluster, Cancel(job))
        self._stores.see_delete(job)
        assert command(self.cluster, Delete(job)) == job

    def assert_is_whole_again(self, store):
        """Once it is put back, each copy that it names returns to its disk, and it computes nothing."""
        self.put_back(store)
        copies, attempts = list(saved_copies(self.ledger)), self.attempts()
        self.cluster.world.run_for(20)
        assert copies and all(self.cluster.machines[each].volume.holds(name) for each, name in copies)
        assert self.attempts() == attempts and not self.missing()

    def fill_disks_for(self, lasts_s):
        for is_full in True, False:
            for machine in self.cluster.machines.values():
                machine.volume.nearly_full = is_full
                self._stores.see_short_of_room(machine)
            self.cluster.world.run_for(lasts_s * is_full)
        self.settle()

    def has(self, work):
        return all(work_of(self.ledger).get(what, -1) >= amount for what, amount in work.items())

    def missing(self):
        machines = self.cluster.machines
        return [name for each, name in saved_copies(self.ledger) if not machines[each].volume.holds(name)]

    def attempts(self):
        return sum(run.attempt for run in self.ledger.runs.values())


@contextmanager
def swaps(job="a plain run", keep_state=False, **options):
    with scene(machine_count=3, **options, **({"gate_s": 0.1} if job == "a list" else {})) as cluster:
        (told := Swaps(cluster)).submit(job, keep_state)
        yield told


@pytest.mark.parametrize("job", ["a plain run", "a series", "a ladder", "a list"])
def test_a_restore_and_its_undoing_cost_no_work_though_full_disks_have_lost_what_was_overtaken(job):
    with swaps(job) as told:
        told.save_more(2)
        told.suspend()
        other = told.back_up()
        for _ in range(2):
            told.save_more(4)
            told.suspend()
            told.fill_disks_for(10)
            work, other = work_of(told.ledger), told.put_back(other)
            attempts = told.attempts()
            assert told.missing() or job == "a list"
            told.cluster.world.run_for(20)
            assert told.has(work) and told.attempts() == attempts and not told.missing()
        told.finish()


@pytest.mark.parametrize("is_restored", [True, False])
def test_what_stands_in_for_an_overtaken_checkpoint_outlasts_a_cancellation(is_restored):
    with swaps() as told:
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.save_more(2)
        told.suspend()
        work, newer = work_of(told.ledger), told.put_back(backup, is_restored)
        told.cluster.world.run_for(10)
        told.save_more(3)
        told.suspend()
        told.fill_disks_for(10)
        command(told.cluster, Cancel(told.id))
        told.fill_disks_for(10)
        told.put_back(newer)
        assert told.missing()
        told.cluster.world.run_for(20)
        assert told.has(work) and not told.missing()


@pytest.mark.parametrize("job", ["a series", "a ladder", "a list"])
@pytest.mark.parametrize("checkpoint_count", [0, 2])
@pytest.mark.parametrize("is_restored", [True, False])
def test_a_copy_from_the_middle_of_a_term_takes_up_the_newer_stores_work(job, checkpoint_count, is_restored):
    with swaps(job) as told:
        if checkpoint_count:
            told.save_more(checkpoint_count)
        backup = told.back_up()
        told.save_more(8)
        told.suspend()
        newest = [files_of(saved.manifests[:1]) for saved in told.ledger.saved.values()]
        newest += [[each.file for each in told.cluster.saved.begun]]
        told.put_back(backup, is_restored)
        for names in newest:
            told.cluster.until(
                lambda names=names: {name for _, name in saved_copies(told.ledger)} >= {*names}
            )
        told.finish()


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("keep_state", [False, True])
def test_a_job_that_has_finished_since_is_finished_in_either_store_however_many_days_pass(job, keep_state):
    with swaps(job, keep_state) as told:
        told.save_more(1)
        other = told.back_up()
        told.finish()
        for _ in range(2):
            other = told.put_back(other)
            told.finish()
            told.cluster.world.run_for(2 * DAY_S)
            assert not told.missing()


@pytest.mark.parametrize("job", ["a series", "a list"])
def test_a_result_and_its_state_stay_though_a_backup_has_computed_them_again(job):
    with swaps(job, keep_state=True) as told:
        backup = told.back_up()
        told.finish()
        newer = told.put_back(backup, away=told.cluster.machines)
        put_back = [move_aside(told.cluster, f"r1/{kind}") for kind in ("points", "checkpoint-")]
        switch_on(told.cluster, list(told.cluster.machines))
        told.finish()
        for each in put_back:
            each()
        told.fill_disks_for(2 * DAY_S)
        told.put_back(newer)
        assert not told.missing()


def test_a_backup_that_has_overtaken_a_run_and_then_cancelled_it_erases_nothing():
    with swaps() as told:
        backup = told.back_up()
        told.save_more(2)
        told.suspend()
        newer = told.put_back(backup)
        told.save_more(5)
        command(told.cluster, Cancel("r1"))
        told.fill_disks_for(2 * DAY_S)
        told.put_back(newer)
        assert not told.missing()


def test_work_of_another_arithmetic_is_neither_adopted_nor_a_reason_to_erase():
    with swaps() as told:
        told.save_more(2)
        told.suspend()
        backup, before = told.back_up(), told.cluster.saved.manifests
        upgrade(told.cluster, "new")
        command(told.cluster, Retune("r1", new_arithmetic=True))
        told.save_more(3)
        told.suspend()
        told.fill_disks_for(10)
        work = work_of(told.ledger)
        told.put_back(backup)
        told.cluster.world.run_for(20)
        assert told.cluster.saved.manifests == before and not told.missing()
        command(told.cluster, Retune("r1", new_arithmetic=True))
        told.cluster.until(lambda: told.has(work))
        assert [each.gate_index for each in told.cluster.run.earlier] == [before[0].gate_index]


@pytest.mark.parametrize("job", ["a plain run", "a series"])
@pytest.mark.parametrize("has_finished", [False, True])
@pytest.mark.parametrize("has_full_ids", [False, True])
def test_work_whose_names_have_no_lineage_is_never_adopted(job, has_finished, has_full_ids):
    """Nothing says which arithmetic computed it, and under an id without a tag not even for which job."""
    with (
        patch("bondchain.protocol.run.chain.lineage_of", lambda run: lineage_of(run) * bool(run.earlier)),
        swaps(job, keep_state=True, has_full_ids=has_full_ids) as told,
    ):
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        if job == "a series":  # The backup's checkpoint then stays, so the run could go on from that.
            told.cluster.crash(told.cluster.leader(), 1.0)
        told.save_more(4)
        told.finish() if has_finished else told.suspend()
        work = work_of(told.ledger)
        told.put_back(backup)
        upgrade(told.cluster, "new")
        command(told.cluster, Retune(told.id, new_arithmetic=True))
        told.cluster.world.run_for(20)
        assert not told.has(work)


@pytest.mark.parametrize("lacking", ["a shard", "a reading"])
def test_a_checkpoint_is_passed_over_until_it_is_whole_and_no_reading_before_it_is_missing(lacking):
    with swaps("a series") as told:
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.save_more(6)
        told.suspend()
        saved = told.cluster.saved
        earlier_points = [each.file for each in saved.points if each.layer < saved.newest_layer]
        name = files_of(saved.manifests)[0] if lacking == "a shard" else earlier_points[-1]
        told.put_back(backup)
        bring_back = move_aside(told.cluster, name)
        told.cluster.world.run_for(20)
        assert told.cluster.saved.newest_layer < saved.newest_layer
        bring_back()
        told.cluster.until(lambda: told.cluster.saved.newest_layer == saved.newest_layer)
        told.finish()


@pytest.mark.parametrize("job", ["a plain run", "a ladder", "a list"])
@pytest.mark.parametrize("when", ["at once", "after adopting", "while its machines are off"])
def test_deleting_a_job_under_a_backup_loses_nothing_of_the_newer_stores_result(job, when):
    with swaps(job, keep_state=True) as told:
        cluster, away = told.cluster, ["m1", "m2"] if "off" in when else []
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.finish()
        newer = told.put_back(backup, is_restored=bool(away), away=away)
        volume = cluster.machines["m0"].volume
        hidden = {name: volume.take_away(name) for name in list(volume.entries) if away and "r1" in name}
        cluster.world.run_for(0 if when == "at once" else 30)
        told.delete()
        for name, data in hidden.items():
            volume.copy_in(name, data)
        switch_on(cluster, away)
        cluster.world.run_for(30)
        told.assert_is_whole_again(newer)


@pytest.mark.parametrize("job", ["a series", "a ladder", "a list"])
@pytest.mark.parametrize("fault", ["off", "not mounted"])
def test_deleting_under_a_plain_copy_that_sees_only_the_circuit_loses_no_newer_result(job, fault):
    with swaps(job, keep_state=True) as told:
        cluster, holders = told.cluster, ["m1", "m2"]
        told.save_more(1)
        told.suspend()
        backup, old_disk = told.back_up(), cluster.machines["m0"].volume.image()
        told.finish()
        newer = told.put_back(backup, is_restored=False, away=cluster.machines)
        disks = {name: each.volume.image() for name, each in cluster.machines.items()}
        for name, each in cluster.machines.items():
            each.volume.restore({} if name in holders else old_disk)
        switch_on(cluster, ["m0", *holders * (fault != "off")])
        told.delete()
        cluster.world.run_for(20)
        switch_off(cluster, ["m0", *holders * (fault != "off")])
        for name, disk in disks.items():
            cluster.machines[name].volume.restore(disk)
        switch_on(cluster, list(disks))
        cluster.world.run_for(20)
        told.assert_is_whole_again(newer)


def test_deleting_under_a_copy_from_the_attempt_that_read_the_result_loses_nothing():
    with scene(machine_count=3) as cluster:
        told = Swaps(cluster)
        cluster.world.spawn(
            Researcher(cluster, JOBS["a plain run"](), tuning=Tuning(checkpoint_every_s=1e9))._submit()
        )
        cluster.until(lambda: cluster.run and cluster.run.plan)
        backup = told.back_up()
        told.finish()
        with without_adoption():
            newer = told.put_back(backup, is_restored=False)
            told.delete()
        cluster.world.run_for(20)
        told.assert_is_whole_again(newer)


def test_a_job_that_is_deleted_while_two_machines_are_off_goes_once_one_is_back():
    with swaps() as told:
        cluster = told.cluster
        told.save_more(2)
        told.suspend()
        switch_off(cluster, list(cluster.machines))
        switch_on(cluster, ["m0"])
        command(cluster, Cancel("r1"))
        command(cluster, Delete("r1"))
        switch_on(cluster, ["m1"])
        cluster.until(lambda: {machine.name for machine, _ in cluster.files("r1/")} <= {"m2"})
        assert not cluster.leader().core.roster.strays.holders


def test_deleting_a_job_under_a_backup_loses_nothing_of_the_result_of_its_extension(monkeypatch):
    ladders = Ladder((2, 3)), Ladder((2, 3, 4))
    workload = LadderWorkload(ladders[1], 8, brickwork(8, 20), Request(), first_ladder=ladders[0])
    monkeypatch.setitem(JOBS, "an extension", lambda: workload)
    with swaps("an extension") as told:
        told.finish()
        backup, told.owner._ladder = told.back_up(), ladders[1]
        told.cluster.world.spawn(told.owner._submit())
        told.cluster.until(lambda: "r1_4" in told.ledger.runs)
        told.finish()
        newer = told.put_back(backup, is_restored=False)
        told.delete()
        told.cluster.world.run_for(30)
        told.assert_is_whole_again(newer)


def test_a_store_that_was_never_put_back_erases_a_deleted_job_whatever_a_crash_has_left():
    with swaps() as told:
        cluster = told.cluster
        cluster.until(lambda: cluster.files("checkpoint-"))
        cluster.crash(cluster.leader(), 2.0)
        command(cluster, Cancel("r1"))
        assert cluster.saved.furthest_layer < 0 and cluster.files("checkpoint-")
        command(cluster, Delete("r1"))
        cluster.until(lambda: not cluster.files("r1/"))


def test_what_an_operator_has_pruned_is_not_adopted_while_it_is_being_erased():
    with swaps() as told:
        cluster = told.cluster
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.save_more(3)
        told.suspend()
        told.put_back(backup)
        own = cluster.saved.manifests
        cluster.until(lambda: cluster.leader() and cluster.leader().core.term.tidier.has_seen_all)
        prune(cluster)
        cluster.world.run_for(20)
        assert cluster.world.tally["prunes"] and cluster.saved.manifests == own


def change_leaders(told, count):
    """Each saves a few checkpoints. Returns the most that were ever left over."""
    cluster, most = told.cluster, 0
    for _ in range(count):
        for _ in range(4):
            told.save_more(1)
            own_tag = cluster.leader().core.roster.tag
            needed = {folder for each in told.ledger.saved[told.id].manifests for folder in each.folders}
            most = max(most, sum(own_tag not in each for each in folders(cluster, "/checkpoint-") - needed))
        cluster.crash(cluster.leader())
    return most


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_a_run_has_at_most_six_checkpoints_left_over_however_often_leaders_change(coordinator_count):
    with swaps("a long series", coordinator_count=coordinator_count, grace_s=10.0) as told:
        assert 3 <= change_leaders(told, 8) <= 6


def test_a_power_cut_brings_back_no_checkpoint_that_was_erased():
    with swaps("a long series", grace_s=10.0) as told:
        cluster = told.cluster
        told.save_more(12)
        command(cluster, Retune(told.id, held=True))
        cluster.world.run_for(10)
        before = folders(cluster, "/checkpoint-")
        for machine in cluster.machines.values():
            cluster.power_off(machine)
        assert folders(cluster, "/checkpoint-") == before


def tear_checkpoints(cluster, count):
    """Each of so many leaders ends together with the attempt, as soon as it has a shard on a disk."""
    torn = set()
    for _ in range(count):
        known = folders(cluster, "/checkpoint-")
        torn |= cluster.until(lambda known=known: folders(cluster, "/checkpoint-") - known)
        cluster.crash(cluster.leader(), 1.0)
        for name in cluster.run.plan.participants:
            cluster.crash(cluster.processes[name], 1.0)
    return torn


@pytest.mark.parametrize("has_saved", [False, True])
def test_torn_checkpoints_of_leaders_that_saved_none_go_for_one_of_the_next_leaders_own(has_saved):
    with swaps("a long series", grace_s=10.0) as told:
        cluster = told.cluster
        told.save_more(int(has_saved))
        torn = tear_checkpoints(cluster, 8)
        told.save_more(10)
        cluster.world.run_for(5)
        assert len(torn & folders(cluster, "/checkpoint-")) <= 3
        command(cluster, Cancel(told.id))
        cluster.world.run_for(DAY_S / 2)
        [stand_in] = folders(cluster, "/checkpoint-") - torn
        assert CheckpointName.parse(stand_in).layer > max(CheckpointName.parse(each).layer for each in torn)
        prune(cluster)
        cluster.until(lambda: not cluster.files("/checkpoint-"))


def test_a_shelved_store_goes_on_from_such_a_checkpoint_though_the_serving_one_has_cancelled_the_run():
    def name_the_stand_in(tidier, run, layers):
        before = tidier._stand_ins.get(run)
        renew(tidier, run, layers)
        if tidier._stand_ins.get(run) != before:
            stand_ins[run] = tidier._ledger.runs[run], tidier._ledger.saved[run]

    renew = tidying.Tidier._renew_stand_in
    with (
        patch.object(tidying.Tidier, "_renew_stand_in", name_the_stand_in),
        swaps("a long series", grace_s=10.0) as told,
    ):
        cluster, stand_ins = told.cluster, told.cluster.observer.other_stores.stand_ins
        told.save_more(2)
        told.suspend()
        shelved = told.put_back(told.back_up(), is_restored=False)
        command(cluster, Retune(told.id, held=False))
        tear_checkpoints(cluster, 8)
        told.save_more(10)
        command(cluster, Cancel(told.id))
        told.settle()
        layer = stand_ins[told.id][1].newest_layer
        told.put_back(shelved, is_restored=False)
        assert told.missing()
        cluster.until(lambda: told.ledger.saved[told.id].newest_layer == layer and not told.missing())


def test_old_leftovers_that_turn_up_go_though_the_inherited_checkpoint_has_since_lost_a_shard():
    with swaps("a long series", grace_s=10.0) as told:
        cluster, old = told.cluster, {}
        for _ in range(8):
            told.save_more(1)
            old |= {
                name: cluster.written[content_of(name)]
                for _, name in cluster.files("/checkpoint-")
                if is_sound(name)
            }
        cluster.crash(cluster.leader())
        inherited = cluster.until(cluster.leader).core.term.ledger.saved[told.id].manifests[0]
        told.save_more(4)
        for machine, name in cluster.files(inherited.shards[0].file):
            machine.volume.take_away(name)
        cluster.world.run_for(5)
        for name in old.keys() - files_of([inherited]):
            cluster.machines["m1"].volume.copy_in(name, old[name])
        assert len(folders(cluster, "/checkpoint-")) > 8
        cluster.world.run_for(10)
        assert len(folders(cluster, "/checkpoint-") & set(map(folder_of, old))) <= 3


def test_a_shelved_store_goes_on_from_a_later_leftover_though_the_serving_one_has_cancelled_the_run():
    with swaps("a long series", grace_s=10.0) as told:
        told.save_more(2)
        told.suspend()
        work, shelved = work_of(told.ledger), told.put_back(told.back_up(), is_restored=False)
        change_leaders(told, 5)
        command(told.cluster, Cancel(told.id))
        told.settle()
        assert any("a later checkpoint stays" in each for each in +told.cluster.world.tally)
        told.put_back(shelved, is_restored=False)
        told.cluster.until(lambda: told.has(work) and not told.missing())
        assert told.ledger.saved[told.id].newest_layer > work[told.id, "checkpoint"]


def test_cancelling_under_a_plain_copy_on_full_disks_leaves_the_newer_stores_work():
    with swaps() as told:
        cluster = told.cluster
        told.save_more(1)
        told.suspend()
        backup = told.back_up()
        told.save_more(2)
        told.suspend()
        work, newer = work_of(told.ledger), told.put_back(backup, is_restored=False)
        cluster.world.run_for(10)
        told.save_more(6)
        told.suspend()
        cluster.crash(cluster.leader())
        cluster.world.run_for(10)
        told.save_more(3)
        told.suspend()
        told.fill_disks_for(10)
        command(cluster, Cancel(told.id))
        told.fill_disks_for(10)
        told.put_back(newer)
        cluster.world.run_for(20)
        assert told.has(work) and not told.missing()
