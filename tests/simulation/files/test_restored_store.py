"""A store that is put back from a backup knows less than the disks do, and must delete nothing for that.

No store is told that it is a backup, and nothing in reach shows it but the files that it does not know.
"""

from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import pytest
from msgspec import json, msgpack

from bondchain.protocol import restoration
from bondchain.protocol.cluster.disks import why_foreign
from bondchain.protocol.effects import Elected
from bondchain.protocol.files import MARKS, CheckpointName, folder_of
from bondchain.protocol.leader import commit_count, tidying
from bondchain.protocol.leader.commands import Cancel, Declare, Delete, Put, Retune, Revoke
from bondchain.protocol.leader.upkeep import STAGING_LIMIT_S
from bondchain.protocol.ledger import Ledger, note_key
from bondchain.protocol.messages import Envelope
from bondchain.protocol.migration import upgraded
from bondchain.protocol.names import short_id
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.runtime.store.etcd.origin import _origin
from bondchain.schemas.refusals import Refused
from bondchain.schemas.status import Restoration
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.harness import processes
from tests.simulation.harness.people import Researcher, prune
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, Workload, brickwork, untimed
from tests.simulation.harness.world import Breach, require
from tests.simulation.test_saving import switch_off, switch_on

JOBS = {
    "a plain run": lambda: Workload(8, brickwork(8, 200), Request()),
    "a ladder": lambda: LadderWorkload(Ladder((2, 3)), 8, brickwork(8, 100), Request()),
}
MOMENTS = {
    "staging": lambda run, _: run.phase == "staging",
    "confirmed": lambda run, _: run.phase == "active",
    "a checkpoint is named": lambda run, _: run.plan and run.plan.pending_checkpoint,
    "a checkpoint is saved": lambda _, saved: saved.manifests,
}


def ledger_of(cluster):
    ledger = Ledger()
    ledger.apply(cluster.store.keys)
    return ledger


def until_done(cluster, job):
    cluster.until(lambda: cluster.world.run_for(1) or ledger_of(cluster).job(job).phase == "done", 600)


def folders(cluster, part):
    return {folder_of(name) for _, name in cluster.files(part)}


def submit_a_small_job(cluster, owner):
    cluster.world.spawn(Researcher(cluster, Workload(4, brickwork(4, 4), Request()), owner)._submit())
    cluster.world.run_for(30)


def put_in_place(cluster, keys):
    cluster.store.keys = dict(keys)
    for check in dir(cluster.observer):  # These stories do without it. It watches the seeds with backups.
        if check.startswith("see_"):
            setattr(cluster.observer, check, lambda *_: None)
    cluster.store._on_commit = lambda *_: None


def without_adoption():
    """As if the other store's work had another lineage."""
    return patch("bondchain.protocol.leader.adoption.lineage_of", lambda run: "that of no file")


class Story:
    """The store is backed up while a job that keeps its state is under way. Then the job is done."""

    def __init__(self, cluster, job, moment):
        self.cluster, ledger = cluster, cluster.observer.ledger
        tuning = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
        cluster.world.spawn(Researcher(cluster, JOBS[job](), tuning=tuning, keep_state=True)._submit())
        cluster.until(lambda: cluster.run and MOMENTS[moment](cluster.run, cluster.saved))
        self.backup = dict(cluster.store.keys)
        self.job = cluster.run.id
        cluster.until(lambda: ledger.job(self.job).phase == "done", within_s=600)
        self.newer = dict(cluster.store.keys)
        self.confirmed = [
            (machine, name)
            for saved in ledger.saved.values()
            for name, machines in saved.copies.items()
            for machine in machines
        ]
        assert any("checkpoint-" in name for _, name in self.confirmed)

    def restart_with(self, keys, away=()):
        cluster = self.cluster
        switch_off(cluster, [name for name, each in cluster.machines.items() if each not in cluster.crippled])
        put_in_place(cluster, keys)
        switch_on(cluster, [name for name in cluster.machines if name not in away])

    @without_adoption()
    def let_it_finish_again(self):
        """The backup's own checkpoints are long gone, and only the operator can give them up."""
        cluster = self.cluster
        cluster.world.run_for(30)
        if ledger_of(cluster).job(self.job).phase != "done":
            for name in cluster.machines:
                command(cluster, Declare(name, "gone"))
        until_done(cluster, self.job)
        cluster.world.run_for(10)

    def lost(self):
        return [
            (each, name)
            for each, name in self.confirmed
            if not self.cluster.machines[each].volume.holds(name)
        ]


@contextmanager
def story(job="a plain run", moment="a checkpoint is saved", **shape):
    with scene(**{"machine_count": 2} | shape) as cluster:
        yield Story(cluster, job, moment)


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("moment", MOMENTS)
def test_an_old_backup_of_the_store_deletes_nothing_that_was_confirmed_after_it(job, moment):
    with story(job, moment) as told:
        told.restart_with(told.backup)
        told.let_it_finish_again()
        assert not told.lost()


def test_an_old_backup_deletes_nothing_when_it_is_put_back_a_second_time():
    with story() as told:
        for _ in range(2):
            told.restart_with(told.backup)
            told.cluster.world.run_for(30)
        told.let_it_finish_again()
        assert not told.lost()


def test_an_old_backup_deletes_nothing_on_a_machine_that_returns_when_it_has_finished_the_run_again():
    with story(moment="confirmed", machine_count=4) as told:
        away = {machine for machine, name in told.confirmed if "checkpoint-" in name} - {"m0"}
        told.restart_with(told.backup, away=[late := min(away)])
        told.let_it_finish_again()
        switch_on(told.cluster, [late])
        told.cluster.world.run_for(30)
        assert not told.lost()


def test_deleting_the_run_removes_what_only_the_newer_store_knew():
    with story() as told:
        told.restart_with(told.backup)
        told.let_it_finish_again()
        command(told.cluster, Delete("r1"))
        told.cluster.world.run_for(10)
        assert not told.cluster.files("r1/")


def test_a_full_disk_that_is_ahead_can_still_be_freed():
    with story() as told:
        cluster = told.cluster
        for machine in cluster.machines.values():
            machine.volume.full = True
        told.restart_with(told.backup)
        cluster.world.run_for(10)
        command(cluster, Cancel("r1"))
        command(cluster, Delete("r1"))
        cluster.world.run_for(30)
        assert not told.lost()
        prune(cluster, strays=True)
        cluster.until(lambda: not cluster.files("r1/"))


def test_a_store_that_is_not_behind_keeps_nothing_more_however_often_it_restarts():
    with story() as told:
        told.cluster.world.run_for(10)
        for machine in told.cluster.machines.values():  # Or a power cut would bring back what was erased.
            machine.volume.restore(machine.volume.image())
        for _ in range(3):
            told.restart_with(told.cluster.store.keys)
            told.cluster.world.run_for(10)
        assert folders(told.cluster, "r1/") == {folder_of(name) for _, name in told.confirmed}
        assert not told.cluster.status().stray_count


def test_a_job_that_the_backup_has_not_confirmed_keeps_its_files_though_it_is_erased_while_they_are_away():
    with story(moment="staging") as told:
        cluster = told.cluster
        images = {name: machine.volume.image() for name, machine in cluster.machines.items()}
        for machine in cluster.machines.values():
            machine.volume.restore({})
        told.restart_with(told.backup)
        cluster.world.run_for(STAGING_LIMIT_S + 10)
        assert not ledger_of(cluster).runs
        for name, machine in cluster.machines.items():
            machine.volume.restore(images[name])
        cluster.world.run_for(30)
        assert not told.lost()


@pytest.mark.parametrize("are_marked", [True, False])
def test_a_blank_store_beside_full_disks_deletes_nothing_and_gives_out_no_id_again(monkeypatch, are_marked):
    with story() as told:
        cluster = told.cluster
        cluster.world.run_for(5)
        for machine in () if are_marked else cluster.machines.values():
            files = machine.volume.image()
            machine.volume.restore({name: files[name] for name in files if not name.startswith(MARKS)})
        monkeypatch.setattr(processes, "Elected", partial(Elected, fresh_id="blank"))
        told.restart_with({})
        if not are_marked:
            cluster.world.spawn(Researcher(cluster, Workload(4, brickwork(4, 4), Request()), "bo")._submit())
        cluster.world.run_for(60)
        assert list(ledger_of(cluster).runs) == ([] if are_marked else ["r2"]) and not told.lost()
        assert bool(why_foreign(cluster.leader().core.roster)) == are_marked


def test_marks_do_not_pile_up_while_no_leader_hears_of_them():
    with scene(machine_count=3) as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        keeper = cluster.processes["n2"].core._keeper
        cluster.machines["m2"].volume.restore({})
        cluster.until(lambda: keeper._orders.marks)
        cluster.crash(cluster.leader(), 1000.0)
        cluster.world.run_for(100)
        marks = [(machine.name, folder_of(name)) for machine, name in cluster.files(f"{MARKS}/")]
        assert len(marks) == len(set(marks))


def test_a_backup_deletes_nothing_beside_the_runs_of_a_store_that_was_lost(monkeypatch):
    """Such folders never get the new store's mark."""
    with scene(machine_count=2) as cluster:
        monkeypatch.setattr("bondchain.protocol.cluster.disks._holds_only_ours", lambda *_: False)
        told = Story(cluster, "a plain run", "a checkpoint is saved")
        told.restart_with(told.backup)
        told.let_it_finish_again()
        assert not told.lost()


def test_a_job_that_the_backup_has_not_confirmed_is_kept_while_the_holders_of_its_circuit_are_away():
    with story(moment="staging", machine_count=4) as told:
        cluster = told.cluster
        for volume in (machine.volume for machine in cluster.machines.values()):
            files = volume.image()
            volume.restore({name: files[name] for name in files if not name.endswith(".program")})
        told.confirmed = [(machine, name) for machine, name in told.confirmed if "/input/" not in name]
        told.restart_with(told.backup)
        cluster.world.run_for(STAGING_LIMIT_S + 10)
        assert not told.lost()


def test_a_leftover_outlasts_read_errors():
    with story() as told:
        told.restart_with(told.backup)
        told.let_it_finish_again()
        machines, known = told.cluster.machines, ledger_of(told.cluster).saved["r1"].copies
        inodes = [machines[each].volume.entries[name] for each, name in told.confirmed if name not in known]
        for is_unreadable in True, False:
            for inode in inodes:
                inode.unreadable = is_unreadable
            told.cluster.world.run_for(60)
        assert inodes and not told.lost()


@pytest.mark.parametrize("remembered_terms", [8, 2, 1])
def test_a_machine_that_was_off_for_many_terms_loses_the_files_of_a_deleted_job(
    monkeypatch, remembered_terms
):
    monkeypatch.setattr(commit_count, "REMEMBERED_TERMS", remembered_terms)
    with story(machine_count=4) as told:
        cluster, late = told.cluster, min({machine for machine, _ in told.confirmed} - {"m0"})
        cluster.world.run_for(10)
        for _ in range(3):
            told.restart_with(cluster.store.keys, away=[late])
            cluster.world.spawn(Researcher(cluster, Workload(4, brickwork(4, 2), Request()))._submit())
            cluster.world.run_for(30)
        command(cluster, Delete("r1"))
        switch_on(cluster, [late])
        cluster.world.run_for(60)
        assert told.lost() == told.confirmed


def cut_the_power_at_the_last_commit(told):
    """A second job is done, with its state kept. The backup is from before that, and time stops at once."""
    cluster, ledger = told.cluster, told.cluster.observer.ledger
    workload = Workload(4, brickwork(4, 40), Request())
    cluster.world.spawn(Researcher(cluster, workload, "bo", keep_state=True)._submit())
    cluster.until(lambda: "r2" in ledger.runs and ledger.runs["r2"].plan)
    told.backup, posts = dict(cluster.store.keys), dict(cluster.store._notes)
    cluster.until(lambda: ledger.runs["r2"].phase == "done")
    cluster.store._notes = posts  # They are in the backup too.
    copies = ledger.saved["r2"].copies
    told.confirmed = [(machine, name) for name, machines in copies.items() for machine in machines]
    assert any("checkpoint-" in name for name in copies)


def test_a_backup_that_lacks_only_the_commits_before_a_power_cut_deletes_nothing_of_them():
    with story() as told:
        cut_the_power_at_the_last_commit(told)
        for _ in range(2):
            told.restart_with(told.backup)
            told.cluster.world.run_for(60)
            assert not told.lost() and ledger_of(told.cluster).job("r2").phase == "done"


@pytest.mark.parametrize("choose", [min, max])
def test_a_recent_backup_deletes_nothing_on_a_machine_that_returns_some_terms_later(choose):
    with story(machine_count=4) as told:
        cut_the_power_at_the_last_commit(told)
        holders = {each for each, name in told.confirmed if "point" in name}
        cluster, late = told.cluster, choose(holders - {"m0"})
        for keys in (lambda: told.backup), (lambda: cluster.store.keys):
            told.restart_with(keys(), away=[late])
            cluster.world.run_for(60)
        assert ledger_of(cluster).job("r2").phase == "done"
        switch_on(cluster, [late])
        cluster.world.run_for(60)
        assert not told.lost()


@pytest.mark.parametrize("late_s", [20, 120])
def test_a_recent_backup_deletes_nothing_if_another_leads_and_the_last_leader_starts_later(late_s):
    with story(machine_count=3, coordinator_count=3) as told:
        cut_the_power_at_the_last_commit(told)
        cluster, last = told.cluster, told.cluster.leader().machine.name
        told.restart_with(told.backup, away=[last])
        cluster.world.run_for(late_s)
        switch_on(cluster, [last])
        cluster.world.run_for(60)
        assert not told.lost()


def test_a_recent_backup_deletes_nothing_if_a_new_term_begins_before_the_last_leader_is_heard():
    with story(machine_count=4, coordinator_count=3) as told:
        cut_the_power_at_the_last_commit(told)
        cluster, last = told.cluster, told.cluster.leader().machine.name
        told.restart_with(told.backup, away=[last])
        cluster.world.run_for(18)
        cluster.leader()._resign()
        cluster.world.run_for(3)
        switch_on(cluster, [last])
        cluster.world.run_for(60)
        assert not told.lost()


def test_a_recent_backup_deletes_nothing_if_the_store_waits_long_for_the_last_leader_as_etcd_does(
    monkeypatch,
):
    with story(machine_count=3, coordinator_count=3) as told:
        cut_the_power_at_the_last_commit(told)
        cluster, last = told.cluster, told.cluster.leader().machine.name
        told.restart_with(told.backup, away=[last])
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "has_quorum", lambda _: False)
            cluster.world.run_for(120)
        cluster.world.run_for(20)
        switch_on(cluster, [last])
        cluster.world.run_for(60)
        assert not told.lost()


def test_a_recent_backup_deletes_nothing_if_the_new_leader_is_slow_to_read_any_post(monkeypatch):
    with story(machine_count=3, coordinator_count=3) as told:
        cut_the_power_at_the_last_commit(told)
        cluster, last = told.cluster, told.cluster.leader().machine.name
        with monkeypatch.context() as patch:
            patch.setattr(processes.CoordinatorProcess, "_compare_reachability", lambda _: None)
            told.restart_with(told.backup, away=[last])
            cluster.world.run_for(20)
        switch_on(cluster, [last])
        cluster.world.run_for(60)
        assert not told.lost()


def test_a_torn_checkpoint_looks_the_same_and_so_goes_only_a_day_after_its_job(monkeypatch):
    monkeypatch.setattr(tidying, "LEFTOVERS_STAY_S", 200.0)
    with story() as told:
        cluster = told.cluster
        tuning = Tuning(checkpoint_every_s=1.0)
        cluster.world.spawn(Researcher(cluster, JOBS["a plain run"](), "bo", tuning)._submit())
        cluster.until(lambda: cluster.files("r2/checkpoint-"))
        cluster.crash(cluster.leader(), 1000.0)
        cluster.world.run_for(1)  # What is written is durable by now.
        torn = folders(cluster, "r2/checkpoint-")
        assert not ledger_of(cluster).saved["r2"].manifests
        told.restart_with(cluster.store.keys)
        until_done(cluster, "r2")
        cluster.world.run_for(190)
        assert torn <= folders(cluster, "r2/") and not cluster.status().warnings
        cluster.world.run_for(30)
        assert folders(cluster, "r2/") == set(map(folder_of, ledger_of(cluster).saved["r2"].copies))


@pytest.mark.xfail(reason="it may be another store's result", raises=Breach, strict=True)
def test_a_reading_that_was_never_saved_goes_only_a_day_after_its_job(monkeypatch):
    monkeypatch.setattr(tidying, "LEFTOVERS_STAY_S", 200.0)
    with story() as told, without_adoption():
        cluster = told.cluster
        cluster.world.spawn(Researcher(cluster, JOBS["a plain run"](), "bo")._submit())
        cluster.until(lambda: cluster.files("r2/points/"))
        cluster.crash(cluster.leader(), 1000.0)
        cluster.world.run_for(1)
        unsaved = {name for _, name in cluster.files("r2/points/")}
        assert not ledger_of(cluster).saved["r2"].point_files
        told.restart_with(cluster.store.keys)
        until_done(cluster, "r2")
        unsaved -= set(ledger_of(cluster).saved["r2"].copies)
        assert unsaved
        cluster.world.run_for(300)
        left = unsaved & {name for _, name in cluster.files("r2/points/")}
        require(not left, "what is dead leaves the disks", str(left))


@pytest.mark.parametrize("has_committed_since", [False, True])
def test_a_backup_gives_out_no_id_again_while_that_jobs_files_are_out_of_reach(has_committed_since):
    with story(has_full_ids=True) as told:
        cluster = told.cluster
        submit_a_small_job(cluster, "bo")
        _, forgotten = ledger_of(cluster).runs
        move_aside(cluster, forgotten)
        told.restart_with(told.newer)
        if has_committed_since:
            command(cluster, Put("token/a", b"ada"))
        submit_a_small_job(cluster, "cy")
        _, new = ledger_of(cluster).runs
        assert new != forgotten


def test_a_backup_from_before_the_upgrade_is_the_same_store(monkeypatch):
    def as_of_an_earlier_release(keys):
        new = Ledger.STORE_KEY, Ledger.PROGRESS_KEY, Ledger.RECENT_TERMS_KEY
        return upgraded({key: value for key, value in keys.items() if key not in new}, lambda prefix: {})

    with story() as told:
        cluster = told.cluster
        for machine in cluster.machines.values():
            files = machine.volume.image()
            machine.volume.restore({name: files[name] for name in files if not name.startswith(MARKS)})
        for fresh_id, keys in ("upgraded", told.newer), ("restored", told.backup):
            monkeypatch.setattr(processes, "Elected", partial(Elected, fresh_id=fresh_id))
            told.restart_with(as_of_an_earlier_release(keys))
            cluster.world.run_for(5)
            submit_a_small_job(cluster, fresh_id)
        assert not why_foreign(cluster.leader().core.roster) and not told.lost()
        assert list(ledger_of(cluster).runs) == ["r1", "r3"]


@pytest.mark.parametrize("order", [Put("token/a", b"ada"), Revoke(("token/b",)), Declare("m1", "revoked")])
def test_a_backup_that_lacks_only_a_token_or_a_revocation_does_not_pass_for_the_newer_store(order):
    with story(machine_count=3) as told:
        told.cluster.world.run_for(10)
        backup = _origin("one founding", told.cluster.store.keys)
        command(told.cluster, order)
        newer = _origin("one founding", told.cluster.store.keys)
        assert newer.descends_from(backup) and not backup.descends_from(newer)


def saved_copies(ledger):
    copies = (each for saved in ledger.saved.values() for each in saved.copies.items())
    return [(machine, name) for name, machines in copies for machine in machines]


def move_aside(cluster, prefix):
    """Returns what puts those files back."""
    aside = {}
    for machine in cluster.machines.values():
        files = machine.volume.image()
        aside[machine] = {name: files.pop(name) for name in list(files) if name.startswith(prefix)}
        machine.volume.restore(files)

    def put_back():
        for machine, files in aside.items():
            machine.volume.restore(machine.volume.image() | files)

    return put_back


def test_a_backup_that_goes_on_with_a_run_keeps_the_checkpoints_that_the_newer_store_has_too():
    with story() as told:
        cluster, ledger = told.cluster, told.cluster.observer.ledger
        tuning = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
        cluster.world.spawn(Researcher(cluster, JOBS["a plain run"](), "bo", tuning=tuning)._submit())
        cluster.until(lambda: "r2" in ledger.saved and ledger.saved["r2"].manifests)
        command(cluster, Put("token/a", b"ada"))
        cluster.until(lambda: not ledger.runs["r2"].plan.pending_checkpoint)
        backup = dict(cluster.store.keys)
        command(cluster, Retune("r2", held=True))
        cluster.world.run_for(10)
        told.confirmed = saved_copies(ledger)
        command(cluster, Put("token/b", b"bo"))
        cluster.world.run_for(5)
        told.restart_with(backup)
        until_done(cluster, "r2")
        cluster.world.run_for(10)
        assert not told.lost()
        command(cluster, Delete("r2"))
        cluster.until(lambda: not cluster.files("r2/"))


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("restore_count", [1, 2])
def test_what_was_moved_aside_while_a_backup_was_put_back_is_kept_on_its_return(job, restore_count):
    with story(job, "confirmed") as told:
        cluster = told.cluster
        for _ in range(restore_count):  # The second time, the newer store is one that was behind itself.
            cluster.world.run_for(10)
            told.confirmed = saved_copies(ledger_of(cluster))
            put_back = [
                move_aside(cluster, f"{run}/{kind}")
                for run in ledger_of(cluster).runs
                for kind in ("checkpoint-", "points")
            ]
            told.restart_with(told.backup)
            told.let_it_finish_again()
            for each in put_back:
                each()
            cluster.world.run_for(60)
            assert not told.lost()


def test_the_files_of_a_job_that_a_backup_has_taken_for_an_abandoned_upload_are_kept():
    with story("a ladder", "staging") as told:
        cluster = told.cluster
        put_back = move_aside(cluster, "r1")
        told.restart_with(told.backup)
        cluster.world.run_for(STAGING_LIMIT_S + 10)
        assert not ledger_of(cluster).runs
        put_back()
        cluster.world.run_for(60)
        assert not told.lost()


def test_the_files_of_a_job_that_its_owner_deleted_go_though_a_backup_has_run_since():
    with story() as told:
        cluster = told.cluster
        put_back = move_aside(cluster, "r1")
        told.restart_with(told.newer)
        cluster.world.run_for(10)
        command(cluster, Delete("r1"))
        cluster.world.run_for(10)
        without_the_job = dict(cluster.store.keys)
        told.restart_with(told.backup)
        put_back()
        cluster.world.run_for(30)
        told.restart_with(without_the_job)
        cluster.world.run_for(120)
        assert not cluster.files("r1/")


def test_the_checkpoints_that_a_backup_makes_itself_do_not_pile_up():
    with story(moment="confirmed") as told:
        cluster = told.cluster
        told.restart_with(told.backup)
        told.let_it_finish_again()
        ledger = ledger_of(cluster)
        needed = {folder_of(name) for _, name in saved_copies(ledger)}
        assert ledger.runs["r1"].checkpoint_count > 3
        tag = cluster.leader().core.roster.tag
        own = {each for each in folders(cluster, "r1/checkpoint-") if CheckpointName.parse(each).tag == tag}
        assert own and own <= needed


@pytest.mark.parametrize("machine_count", [2, 3])
def test_an_id_that_only_an_absent_machine_knows_is_not_given_again_and_its_short_form_is_refused(
    machine_count,
):
    with story(machine_count=machine_count, has_full_ids=True) as told:
        cluster = told.cluster
        cluster.world.run_for(10)
        images = {name: each.volume.image() for name, each in cluster.machines.items()}
        submit_a_small_job(cluster, "bo")
        _, forgotten = ledger_of(cluster).runs
        late = max(machine.name for machine, _ in cluster.files(f"{forgotten}/input/"))
        told.confirmed = [(late, name) for each, name in cluster.files(f"{forgotten}/") if each.name == late]
        told.restart_with(told.newer, away=list(cluster.machines))
        for name in images.keys() - {late}:
            cluster.machines[name].volume.restore(images[name])
        switch_on(cluster, sorted(images.keys() - {late}))
        submit_a_small_job(cluster, "cy")
        switch_on(cluster, [late])
        cluster.world.run_for(90)
        ledger, strays = ledger_of(cluster), cluster.leader().core.roster.strays
        _, new = ledger.runs
        assert new != forgotten and short_id(new) == short_id(forgotten) == "r2"
        assert ledger.runs[new].phase == "done" and cluster.status().stray_count == 1
        with pytest.raises(Refused, match=f"r2 is ambiguous.*{new}.*{forgotten}"):
            ledger.full_id("r2", strays.jobs_called("r2"))

        command(cluster, Delete(new))
        prune(cluster)
        cluster.world.run_for(10)
        assert told.confirmed and not told.lost()
        prune(cluster, strays=True)
        cluster.world.run_for(10)
        assert not cluster.files("r2-") and not cluster.status().stray_count


def test_a_backup_skips_the_numbers_that_the_disks_in_reach_have():
    with story(has_full_ids=True) as told:
        submit_a_small_job(told.cluster, "bo")
        told.restart_with(told.newer)
        told.cluster.world.run_for(5)
        submit_a_small_job(told.cluster, "cy")
        assert list(map(short_id, ledger_of(told.cluster).runs)) == ["r1", "r3"]


@pytest.mark.parametrize("order", [Retune("r2", held=True), Retune("r2", priority=1), Cancel("r2")])
def test_a_backup_that_lacks_only_a_command_about_a_waiting_run_does_not_pass_for_the_newer_store(order):
    with story() as told:
        cluster = told.cluster
        cluster.leader().core.roster.closing = True  # So that the run gets no nodes.
        cluster.world.spawn(Researcher(cluster, JOBS["a plain run"](), "bo")._submit())
        cluster.world.run_for(10)
        backup = _origin("one founding", cluster.store.keys)
        command(cluster, order)
        newer = _origin("one founding", cluster.store.keys)
        assert newer.descends_from(backup) and not backup.descends_from(newer)


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("lacks", ["a checkpoint", "some checkpoints", "an attempt"])
def test_a_backup_that_is_put_back_under_running_nodes_gets_the_right_answer(job, lacks):
    """The operator has forgotten to stop them, so they follow plans that this store has never made."""
    with scene(machine_count=2) as cluster:
        workload, ledger = JOBS[job](), cluster.observer.ledger
        tuning = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
        cluster.world.spawn(Researcher(cluster, workload, tuning=tuning)._submit())
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.run.plan.pending_checkpoint)
        backup = dict(cluster.store.keys)
        if lacks == "an attempt":
            cluster.crash(cluster.processes["n1"])
            cluster.until(lambda: cluster.run.attempt == 2)
        cluster.until(lambda: cluster.run.checkpoint_count >= (3 if lacks == "some checkpoints" else 1))
        cluster.until(lambda: cluster.run.plan.pending_checkpoint)
        cluster.world.run_for(0.05)
        cluster.crash(cluster.leader(), 0.5)
        confirmed = saved_copies(ledger)
        put_in_place(cluster, backup)

        def check_commit(*_):
            restored = ledger_of(cluster)
            for name, saved in restored.saved.items():
                for manifest in saved.manifests:
                    own = workload.at(restored.runs[name].spec.inputs.truncation)
                    cluster.observer._check_manifest(manifest, saved, own)

        cluster.store._on_commit = check_commit
        until_done(cluster, "r1")
        restored = ledger_of(cluster)
        files = restored.saved[restored.main_run("r1").id].point_files
        points = [untimed(msgpack.decode(cluster.observer._read(file), type=Point)) for file in files]
        assert points == workload.points
        assert all(cluster.machines[machine].volume.holds(name) for machine, name in confirmed)


def test_late_packets_of_an_attempt_that_the_backup_begins_again_are_ignored(monkeypatch):
    """Both stores begin an attempt 1 of the same run, with plans of the same version."""
    with scene(machine_count=2) as cluster:
        send, sent = cluster.network.send, []

        def recording(source, address, message):
            if isinstance(message, Envelope) and message.packet.payload:
                sent.append((source, address, message))
            send(source, address, message)

        with monkeypatch.context() as patched:
            patched.setattr(cluster.network, "send", recording)
            told = Story(cluster, "a plain run", "confirmed")
        told.restart_with(told.backup)
        cluster.until(lambda: ledger_of(cluster).runs[told.job].plan)
        assert sent
        for each in sent:
            send(*each)
        until_done(cluster, told.job)
        assert ledger_of(cluster).runs[told.job].attempt == 1


@pytest.mark.parametrize("restore_count", [1, 2])
def test_a_node_that_has_slept_through_a_restore_obeys_the_new_leader(restore_count):
    with scene(machine_count=3) as cluster:
        own = cluster.until(cluster.leader).machine
        sleeper = next(each for each in cluster.living(processes.NodeProcess) if each.machine is not own)
        others = [name for name in cluster.machines if name != sleeper.machine.name]

        def restart(term, restored_at=None):
            sleeper.pauses += 1
            switch_off(cluster, others)
            put_in_place(cluster, cluster.store.keys)
            if restored_at:
                record = Restoration(restored_at, 0.0, first_job=1)
                cluster.store.keys[note_key(restoration.NOTE)] = json.encode(record)
            cluster.store.term = term
            switch_on(cluster, others)
            assert term < cluster.until(cluster.leader).core.term.number < term + 50
            sleeper.resume()
            cluster.world.run_for(20)
            assert cluster.leader() and cluster.leader().core.roster.responsive(sleeper.name)

        restart(term=500)
        for count in range(restore_count):
            restart(term=100 - 100 * count, restored_at=1.8e9 + count)


@pytest.mark.parametrize("node", ["stopped", "left running"])
def test_somebody_leads_once_a_restore_is_undone_by_swapping_the_files_back(node):
    with scene(machine_count=3) as cluster:
        undo_a_restore(cluster, left_running=["m2"] * (node == "left running"))
        if not cluster.leader():
            raise Breach("somebody leads", node)


def test_coordinators_do_not_pass_the_lead_around_for_a_node_that_has_obeyed_an_undone_restore():
    with scene(machine_count=4, coordinator_count=3) as cluster:
        undo_a_restore(cluster, left_running=["m3"])
        term = cluster.store.term
        cluster.world.run_for(60)
        assert cluster.leader() and cluster.store.term == term


def test_a_store_stands_back_while_most_machines_have_obeyed_one_that_was_restored_later():
    with scene(machine_count=3) as cluster:
        undo_a_restore(cluster, left_running=["m1", "m2"])
        assert not cluster.leader()
        switch_off(cluster, ["m1"])
        switch_on(cluster, ["m1"])
        cluster.until(cluster.leader)


@pytest.mark.xfail(reason="it obeys no lower term until it is restarted", raises=Breach, strict=True)
def test_a_node_that_was_left_running_serves_again_once_a_restore_is_undone():
    with scene(machine_count=3) as cluster:
        undo_a_restore(cluster, left_running=["m2"])
        if not cluster.leader().core.roster.responsive("n2"):
            raise Breach("the cluster recovers by itself", "n2")


def undo_a_restore(cluster, left_running):
    def restart(machines, keys, term):
        switch_off(cluster, machines)
        put_in_place(cluster, keys)
        cluster.store.term = term
        switch_on(cluster, machines)
        cluster.world.run_for(60)

    cluster.until(cluster.leader)
    cluster.world.run_for(10)
    keys, term, machines = dict(cluster.store.keys), cluster.store.term, list(cluster.machines)
    record = json.encode(Restoration(1.8e9, 0.0, first_job=1))
    restart(machines, keys | {note_key(restoration.NOTE): record}, term=0)
    assert cluster.leader()
    restart([each for each in machines if each not in left_running], keys, term)
