"""Open bugs of the cluster that a scene of the simulator shows."""

from functools import partial

from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.leader.status import job_status
from bondchain.protocol.run.chain import RunController
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.open_bugs.marks import StillThere, demand, given, open_bug
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import short_days_and_turns, swaps  # noqa: F401
from tests.simulation.files.test_taking_back import history
from tests.simulation.harm.poison import Poison, Poisoner
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import ListWorkload, Workload, brickwork
from tests.simulation.test_blame import begin
from tests.simulation.test_stalls import cut_the_workers_apart

open_bug = partial(open_bug, raises=StillThere)


def comes_true(cluster, condition, within_s):
    deadline_s = cluster.world.now_s + within_s
    while not condition() and cluster.world.now_s < deadline_s:
        cluster.world.run_for(0.1)
    return condition()


@open_bug("lists have no clock for standstills")
def test_a_list_whose_only_disk_for_batches_hangs_is_not_called_running():
    with scene(machine_count=2, grace_s=10.0, gate_s=0.1) as cluster:
        cluster.until(lambda: cluster.leader() and len(cluster.leader().core.roster.nodes) == 2)
        cluster.only_keep_files("n0")
        cluster.world.run_for(2)
        members = [Workload(3, brickwork(3, 20), Request(), seed=seed) for seed in range(60)]
        cluster.submit_workload(ListWorkload(members), Tuning())

        def status():
            core = cluster.leader().core
            return job_status(core.term.ledger, "r1", core.roster, core.term.controllers)

        cluster.until(lambda: cluster.run and cluster.run.plan)
        cluster.until(lambda: status().gates_done)
        cluster.machines["m1"].volume.hanging_calls = ("sync", "sync_folder")
        done_count, since_s = None, 0.0
        for _ in range(240):
            cluster.world.run_for(0.5)
            if (now := status()).state != "running" or now.reason or now.gates_done != done_count:
                done_count, since_s = now.gates_done, cluster.world.now_s
            demand(cluster.world.now_s - since_s <= 18, now)


@open_bug("no machine relays sites")
def test_the_first_move_across_a_broken_link_costs_no_rollback():
    with scene(moves_per_s=0.3, machine_count=3, grace_s=10.0) as cluster:
        cut_the_workers_apart(cluster)
        cluster.submit_workload(Workload(20, brickwork(20, 100), Request()), Tuning(checkpoint_every_s=2.0))
        cluster.until(lambda: cluster.run and cluster.run.phase == "done", within_s=600)
        demand(not cluster.run.restart_count, cluster.run.restart_count)


@open_bug("the leader does not run the failing code again to ask")
def test_a_run_that_fails_in_the_leaders_code_shows_how_far_it_got(monkeypatch):
    error = IndexError("inflicted")

    def fail(*_):
        raise error

    monkeypatch.setattr("bondchain.protocol.run.checkpoints.Checkpoints._is_due", lambda *_: False)
    with scene(machine_count=2) as cluster:
        cluster.observer.see_inflicted(error)
        begin(cluster, Poisoner(cluster, Poison("makes the leader raise", site=-1)))
        cluster.until(lambda: cluster.status().gates_done > 20)
        monkeypatch.setattr(RunController, "decide", fail)
        cluster.until(lambda: cluster.run.phase == "failed")
        cluster.world.run_for(5)
        demand(cluster.status().gates_done > 20, cluster.status().gates_done)


@open_bug("a history has a limit")
def test_a_long_history_keeps_all_its_events():
    with constants_set_to({"HISTORY_LENGTH": 5}), scene() as cluster:
        cluster.submit(depth=300)
        cluster.until(lambda: cluster.run and cluster.run.checkpoint_count == 8)
        events = [each["event"] for each in history(cluster)]
    demand(events.count("checkpoint") == 8, events)


@open_bug("`serve` takes back a word that was about the old disk")
def test_a_kept_state_is_computed_again_if_its_replaced_disks_are_declared_gone_and_then_serve():
    with scene(machine_count=3) as cluster:
        cluster.until(cluster.leader)
        command(cluster, Declare("m0", "draining"))
        cluster.submit(keep_state=True)
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")
        command(cluster, Declare("m0", "serving"))
        cluster.world.run_for(60)
        shards = [shard.file for shard in cluster.saved.manifests[0].shards]
        given(not any(map(cluster.machines["m0"].volume.holds, shards)), "only the workers have the state")
        cluster.observer._written_off.update(workers := ["m1", "m2"])
        for machine, name in cluster.files("r1/"):
            if machine.name in workers:
                machine.volume.take_away(name)
        cluster.world.run_for(20)
        for name in workers:
            command(cluster, Declare(name, "gone"))
            cluster.world.run_for(4)
            command(cluster, Declare(name, "serving"))
        demand(comes_true(cluster, lambda: cluster.run.attempt > 1, 120), cluster.status().warnings)
