"""`resume --recompute`: the way on for a run whose checkpoint is missing, and that finds nothing to adopt."""

import pytest

from bondchain.protocol.cluster.reach import work_out_of_reach
from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from bondchain.service.kept_states import kept_shards
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_finished_results import TWO_CAPS, finish, from_a_state, given_caps
from tests.simulation.files.test_restored_store import JOBS, ledger_of, story, until_done, without_adoption
from tests.simulation.files.test_taking_back import SERIES, all_saved, submit, suspend
from tests.simulation.harness.owner import owner_of
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import LadderWorkload, ListWorkload, Workload, brickwork


def recompute(cluster, job="r1"):
    core = cluster.leader().core
    command(cluster, Retune(job, without=work_out_of_reach(core.roster, core.term.ledger, job)))


def take_away(cluster, part):
    """Returns a function that brings the files back."""
    away = [(each.volume, name, each.volume.take_away(name)) for each, name in cluster.files(part)]
    assert away
    cluster.observer._written_off.update(cluster.machines)  # It knows no other word for giving files up.
    return lambda: [volume.copy_in(name, data) for volume, name, data in away]


def saved_of(cluster):
    return ledger_of(cluster).saved["r1"]


@pytest.mark.parametrize("job", ["a plain run", "a long ladder"])
def test_under_a_backup_one_command_lets_the_job_go_on_and_the_newer_store_loses_nothing(job, monkeypatch):
    ladder = LadderWorkload(Ladder((2, 3)), 8, brickwork(8, 400), Request())
    monkeypatch.setitem(JOBS, "a long ladder", lambda: ladder)
    with story(job, machine_count=4) as told, without_adoption():
        cluster = told.cluster
        told.restart_with(told.backup)
        for machine, name in cluster.files("/checkpoint-1-"):  # A power cut may bring erased files back.
            machine.volume.take_away(name)
        cluster.world.run_for(60)
        core = cluster.leader().core
        status = job_status(core.term.ledger, told.job, core.roster, core.term.controllers)
        assert f"`bondchain resume {told.job} --recompute`" in status.reason
        recompute(cluster, told.job)
        until_done(cluster, told.job)
        assert not told.lost()
        assert not ledger_of(cluster).cluster.written_off


def test_it_gives_up_nothing_that_can_be_fetched():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 200), SERIES))
        cluster.until(lambda: cluster.saved.newest_layer > 80)
        suspend(cluster)
        before = all_saved(cluster)
        recompute(cluster)
        assert all_saved(cluster) == before


def test_recomputing_does_not_give_up_the_circuit_and_what_it_has_given_up_is_taken_back():
    with scene(machine_count=3) as cluster:
        submit(cluster, Workload(8, brickwork(8, 200), SERIES))
        cluster.until(lambda: cluster.saved.newest_layer > 80)
        suspend(cluster)
        before = cluster.saved
        bring_back = take_away(cluster, "r1")
        cluster.world.run_for(90)
        assert saved_of(cluster).copies.keys() == before.copies.keys()  # Nothing is given up unasked.
        recompute(cluster)
        assert set(saved_of(cluster).copies) == set(cluster.run.input_names)
        bring_back()
        cluster.world.run_for(90)
        assert (saved_of(cluster).manifests[0], saved_of(cluster).points) == (
            before.manifests[0],
            before.points,
        )


def test_a_list_goes_on_without_the_checkpoints_of_its_batches(monkeypatch):
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [0.3])
    members = [Workload(6, brickwork(6, 400), Request(), seed=seed) for seed in range(3)]
    with scene(machine_count=3, gate_s=0.1) as cluster:
        submit(cluster, ListWorkload(members), Tuning(max_unsaved_s=8))
        cluster.until(lambda: cluster.saved.begun)
        suspend(cluster)
        take_away(cluster, ".begun")
        command(cluster, Retune("r1", held=False))
        cluster.world.run_for(90)
        assert "`bondchain resume r1 --recompute`" in ledger_of(cluster).runs["r1"].reason
        recompute(cluster)
        until_done(cluster, "r1")


@pytest.mark.parametrize("part", ["/checkpoint-", "/points/"])
@pytest.mark.parametrize(("workload", "ladder"), [(from_a_state, None), (given_caps, TWO_CAPS)])
def test_a_finished_job_computes_its_missing_files_again(workload, ladder, part):
    with owner_of(workload()) as owner:
        finish(owner, ladder)
        cluster, result = owner.cluster, owner.result()
        cluster.world.run_for(10)
        owner._watcher.harmed.update(owner.ledger.runs)
        take_away(cluster, part)
        cluster.world.run_for(10)
        recompute(cluster)
        assert owner.job.phase == "active"
        owner.wait_until("done")
        assert all(cluster.files(name) for saved in owner.ledger.saved.values() for name in saved.copies)
        assert kept_shards(owner.ledger, "r1") and owner.result().state_digest == result.state_digest


@pytest.mark.parametrize("phase", ["active", "done"])
def test_a_repeated_submission_replaces_a_missing_circuit(phase):
    with owner_of(Workload(8, brickwork(8, 200), Request())) as owner:
        cluster = owner.cluster
        owner.submit()
        owner.wait_until(phase)
        take_away(cluster, "/input/")
        cluster.world.run_for(60)
        owner.submit(kept_for_s=5)
        assert len(cluster.files("/input/")) >= 2 * len(owner.job.input_names)
        owner.wait_until("done")
