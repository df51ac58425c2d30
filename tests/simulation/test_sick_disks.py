"""A sick disk may delay saving. But it is named, and never sends sites to nodes that cannot hold them."""

from collections import Counter
from contextlib import contextmanager

import pytest

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.leader.handover import SubmissionUnwritten
from bondchain.protocol.leader.jobs import NO_ROOM
from bondchain.protocol.run.run_ahead import LEAST_LEAD_LAYERS
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.harm.leavers import let_leave
from tests.simulation.harm.sick_disks import SICK_DISKS
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import NodeProcess, Process
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import simulate
from tests.simulation.harness.volume import CHANGES
from tests.simulation.harness.workloads import LadderWorkload, brickwork
from tests.simulation.memory.test_full_nodes import STATE_BYTES, small_nodes, workload

FULL_NODES = "tasks that found their node full"


@pytest.mark.parametrize("calls", [CHANGES, ("create",), ("sync",), ("rename",), ("sync_folder",)], ids=str)
def test_a_run_saves_elsewhere_if_a_disk_hangs_for_writes(calls):
    with scene(machine_count=3, grace_s=10.0) as cluster:
        cluster.submit(depth=600, keep_state=True)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.machines["m1"].volume.hanging_calls = calls
        cluster.until(lambda: "the disk of m1" in " ".join(cluster.status().warnings), within_s=16)
        count = cluster.run.checkpoint_count
        cluster.until(lambda: cluster.run.checkpoint_count > count, within_s=20)
        cluster.until(lambda: cluster.run.phase == "done", within_s=300)
        assert cluster.run.attempt == 1


def test_a_waiting_run_names_the_disk_on_which_the_only_coordinator_cannot_open_its_circuit():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        save(cluster, "suspended")
        (volume := cluster.machines["m0"].volume).hanging_calls = CHANGES
        for name in [name for name in volume.entries if name.endswith(".program")]:
            volume.take_away(name)
        cluster.crash(cluster.processes["c0"])
        cluster.world.run_for(30)
        assert cluster.status().reason.startswith("suspended on request")
        command(cluster, Retune("r1", held=False))
        cluster.world.run_for(30)
        assert cluster.status().reason.startswith("the leader needs the run's circuit on m0")
        volume.hanging_calls = ()
        cluster.finish()


def test_a_disk_that_answers_at_last_has_not_failed_and_serves_again():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        cluster.submit(depth=600)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        roster, volume = cluster.leader().core.roster, cluster.machines["m1"].volume
        volume.hanging_calls = ("create",)
        cluster.until(lambda: "n1" not in cluster.run.plan.participants)
        volume.hanging_calls = ()
        cluster.until(lambda: "n1" in cluster.run.plan.layout.by_node, within_s=15)
        assert not roster.backoff.holds("m1", Why.DISK_FAILED)


def test_a_machine_whose_shard_is_overdue_is_named_and_left_even_if_no_call_seems_to_hang(monkeypatch):
    monkeypatch.setattr(Process, "_hung_write_s", lambda _: 0.0)
    with scene(machine_count=3, grace_s=10.0) as cluster:
        cluster.submit(checkpoint_every_s=1000, keep_state=True)
        cluster.until(lambda: cluster.run and cluster.status().gates_done > 50)
        cluster.machines["m1"].volume.hanging_calls = ("create",)
        cluster.until(lambda: cluster.saved.is_read)
        cluster.until(lambda: "the disk of m1" in cluster.status().reason, within_s=15)
        cluster.until(lambda: cluster.run.phase == "done", within_s=40)


def test_values_of_a_dropped_checkpoint_still_count_as_waiting_for_the_disk():
    limits = {"LEAST_UNWRITTEN_BYTES": 0, "UNWRITTEN_SHARE": 0}
    with scene(machine_count=1) as cluster, constants_set_to(limits):
        cluster.submit(depth=600)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.machines["m0"].volume.hanging_calls = ("create",)
        saver = cluster.processes["n0"].core.run_shares["r1"].sites.saver
        cluster.until(lambda: cluster.world.tally["history: checkpoint_failed"] and not saver.snapshot)
        assert saver.is_disk_behind([])
        cluster.machines["m0"].volume.hanging_calls = ()
        cluster.until(lambda: not saver.is_disk_behind([]))


def test_a_final_state_for_which_no_disk_has_room_is_a_pause():
    with scene(machine_count=3) as cluster:
        cluster.submit(checkpoint_every_s=1000, keep_state=True)
        cluster.until(lambda: cluster.saved and cluster.saved.is_read)
        for machine in cluster.machines.values():
            machine.volume.full = True
        cluster.until(lambda: "the disk of m0, m1, m2" in cluster.status().reason, within_s=15)
        for machine in cluster.machines.values():
            machine.volume.full = False
        cluster.finish()
        assert cluster.run.attempt == 1


def test_a_leader_whose_disk_hangs_for_writes_lets_another_lead():
    with scene(coordinator_count=3, grace_s=10.0) as cluster:
        old = cluster.until(cluster.leader)
        cluster.world.run_for(5)
        old.machine.volume.hanging_calls = CHANGES
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.phase == "active", within_s=30)
        assert cluster.leader() is not old


@pytest.mark.parametrize("calls", [CHANGES, ("sync",)], ids=str)
def test_an_idle_leader_whose_disk_refuses_submissions_lets_another_lead(calls):
    with scene(coordinator_count=3, grace_s=10.0) as cluster:
        old = cluster.until(cluster.leader)
        cluster.world.run_for(15)
        old.machine.volume.refused_calls = calls
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.phase == "active", within_s=30)
        assert cluster.leader() is not old


def test_submissions_that_a_sound_disk_cannot_hold_are_not_held_against_it():
    with scene(coordinator_count=3, grace_s=10.0) as cluster:
        leader = cluster.until(cluster.leader)
        for _ in range(200):
            leader.feed(SubmissionUnwritten())
            cluster.world.run_for(0.25)
            assert cluster.leader() is leader and not leader.core.roster.excluded_machines()


@pytest.mark.parametrize("ailment", ["hanging_calls", "refused_calls"])
def test_a_climb_is_paused_while_its_only_leaders_disk_takes_no_readings(ailment):
    with scene(machine_count=3, coordinator_count=1, grace_s=10.0) as cluster:
        cluster.submit_workload(
            LadderWorkload(Ladder((16,), 1e-9), 8, brickwork(8, 300), Request()), Tuning()
        )
        cluster.until(lambda: any(run.plan for run in cluster.observer.ledger.runs.values()))
        volume = cluster.leader().machine.volume
        setattr(volume, ailment, CHANGES)
        cluster.until(lambda: cluster.observer.ledger.job("r1").reason == NO_ROOM, within_s=200)
        setattr(volume, ailment, ())
        cluster.until(lambda: cluster.observer.ledger.job("r1").phase == "done", within_s=600)


def test_an_idle_run_is_paused_while_a_commit_does_not_return(monkeypatch):
    with scene(machine_count=3, coordinator_count=1) as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.status().gates_done)
        commit, is_hung = cluster.leader()._commit, True

        def hung_commit(effect):
            while is_hung:
                yield 0.5
            yield from commit(effect)

        monkeypatch.setattr(cluster.leader(), "_commit", hung_commit)
        cluster.until(lambda: cluster.status().state == "paused", within_s=60)
        assert "waits for the store" in cluster.status().reason
        is_hung = False
        cluster.finish()
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("has_healed", [True, False])
def test_after_one_error_a_probe_decides_whether_the_leader_stays(has_healed):
    with scene(coordinator_count=3, grace_s=10.0) as cluster:
        old = cluster.until(cluster.leader)
        cluster.world.run_for(5)
        term, old.machine.volume.full = cluster.store.term, not has_healed
        [node] = (each for each in cluster.living(NodeProcess) if each.machine is old.machine)
        node.core._context.note_disk_error(OSError("no space left"))
        cluster.world.run_for(40)
        assert (cluster.store.term == term) == has_healed


@contextmanager
def run_that_needs_m1(small_states=1.0, share_done=0.2, keep_state=False):
    """It is under way, and has saved nothing. The only other worker holds so many copies of its state."""
    with small_nodes(small_states, machine_count=3, grace_s=10.0, gate_s=0.25) as cluster:
        cluster.machines["m1"].memory_bytes = 40 * STATE_BYTES
        cluster.world.run_for(2)
        cluster.only_keep_files("n2")
        cluster.world.run_for(3)
        work = workload(depth=60)
        cluster.submit_workload(work, Tuning(checkpoint_every_s=25, run_ahead_layers=4), keep_state)
        cluster.until(lambda: cluster.run and cluster.status().gates_done > share_done * work.gate_count)
        assert not (cluster.saved.manifests or cluster.world.tally[FULL_NODES])
        yield cluster


@pytest.mark.parametrize("ailment", ["hanging_calls", "refused_calls"])
@pytest.mark.parametrize("keep_state", [False, True])
def test_a_run_keeps_a_machine_with_a_sick_disk_whose_memory_it_needs(ailment, keep_state):
    with run_that_needs_m1(keep_state=keep_state) as cluster:
        setattr(cluster.machines["m1"].volume, ailment, ("create",))
        cluster.until(lambda: cluster.saved.manifests, within_s=40)
        assert not cluster.run.gates_done_at
        cluster.until(lambda: "the disk of m1" in " ".join(cluster.status().warnings), within_s=40)
        cluster.until(lambda: cluster.run.phase == "done", within_s=400)
        setattr(cluster.machines["m1"].volume, ailment, ())
        cluster.finish()
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("ailment", ["hanging_calls", "refused_calls"])
def test_a_suspension_saves_the_sites_of_a_needed_machine_whose_disk_is_sick(ailment, monkeypatch):
    monkeypatch.setattr(Process, "_hung_write_s", lambda _: 0.0)  # A large write is allowed minutes.
    with run_that_needs_m1() as cluster:
        setattr(cluster.machines["m1"].volume, ailment, ("sync",))
        gates_done = cluster.status().gates_done
        cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
        cluster.until(lambda: not cluster.run.plan, within_s=30)
        assert [each.gate_index >= gates_done for each in cluster.saved.manifests] == [True]
        cluster.until(lambda: not cluster.processes["n1"].core.held_files.names, within_s=15)
        setattr(cluster.machines["m1"].volume, ailment, ())
        cluster.world.spawn(insist(cluster, Retune("r1", held=False)))
        cluster.finish()


def test_a_needed_machine_that_is_stopped_just_after_its_disk_began_to_hang_costs_no_work():
    with run_that_needs_m1() as cluster:
        machine, gates_done = cluster.machines["m1"], cluster.status().gates_done
        machine.volume.hanging_calls = CHANGES
        cluster.world.spawn(let_leave(cluster, machine, 60))
        cluster.until(lambda: machine.outages)
        assert [each.gate_index >= gates_done for each in cluster.saved.manifests] == [True]


@pytest.mark.parametrize("stopped", ["m0", "m1"])
@pytest.mark.parametrize("after_s", [0, 5, 10])
def test_a_reading_on_a_disk_that_hangs_does_not_roll_the_run_back(after_s, stopped):
    with run_that_seems_to_need_both(
        workload(depth=60, every_layers=2), Tuning(checkpoint_every_s=1000)
    ) as cluster:
        volume, gates_done = (
            cluster.machine_of[cluster.run.plan.layout.owner(0)].volume,
            cluster.status().gates_done,
        )
        volume.hanging_calls = CHANGES
        cluster.world.run_for(after_s)
        cluster.world.spawn(let_leave(cluster, cluster.machines[stopped], 60))
        cluster.until(lambda: cluster.machines[stopped].outages)
        cluster.world.run_for(30)
        assert cluster.run.attempt == 1 or cluster.status().saved_gate_index >= gates_done


@pytest.mark.xfail(reason="an open bug: shards are loaded through the node's own disk", raises=AssertionError)
def test_a_needed_machine_with_a_sick_disk_loads_a_checkpoint():
    with run_that_needs_m1() as cluster:
        cluster.machines["m1"].volume.refused_calls = ("create",)
        cluster.until(lambda: cluster.saved.manifests)
        cluster.crash(cluster.processes["n0"])
        cluster.until(lambda: cluster.run.phase == "done")


def test_a_run_that_only_seems_to_need_a_machine_that_cannot_load_goes_on_without_it():
    with run_that_needs_m1(small_states=2.5) as cluster:
        cluster.machines["m1"].volume.refused_calls = ("create",)
        cluster.until(lambda: cluster.saved.manifests)
        assert "n1" in cluster.run.plan.participants
        cluster.crash(cluster.processes["n0"])
        cluster.until(lambda: cluster.run.phase == "done", within_s=400)


def test_a_machine_whose_full_disk_only_keeps_the_program_is_given_no_sites():
    with small_nodes(2.5, machine_count=3, grace_s=10.0, gate_s=0.25) as cluster:
        cluster.machines["m1"].memory_bytes = 40 * STATE_BYTES
        cluster.world.run_for(2)
        cluster.only_keep_files("n2")
        cluster.only_keep_files("n1")
        cluster.world.run_for(3)
        cluster.submit_workload(workload(depth=60), Tuning(checkpoint_every_s=25, run_ahead_layers=4))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        cluster.machines["m1"].volume.refused_calls = ("create",)
        cluster.crash(cluster.processes["n1"])
        cluster.until(lambda: cluster.run.phase == "done", within_s=400)


def test_a_run_takes_back_a_machine_with_a_sick_disk_once_it_has_grown():
    with run_that_needs_m1(small_states=1.5, share_done=0.0) as cluster:
        node = cluster.processes["n1"].core

        def has_ended():
            node._context.note_disk_error(OSError("no space left"))
            cluster.world.run_for(0.2)
            return cluster.run.phase == "done"

        cluster.until(has_ended)
        assert not cluster.world.tally[FULL_NODES]


def test_a_run_that_needs_a_sick_machine_only_for_its_reading_saves_without_it_until_then():
    with run_that_needs_m1(small_states=3.5) as cluster:
        cluster.machines["m1"].volume.hanging_calls = CHANGES
        cluster.until(lambda: cluster.saved.manifests)
        cluster.until(lambda: "n1" in cluster.run.plan.layout.by_node, within_s=400)
        cluster.machines["m1"].volume.hanging_calls = ()
        cluster.finish()
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("how", ["notice", "drain"])
def test_a_run_is_saved_before_a_machine_leaves_whose_memory_it_needs(how):
    with run_that_needs_m1() as cluster:
        machine, gates_done = cluster.machines["m1"], cluster.status().gates_done
        is_drained = how == "drain"
        leaving = (
            insist(cluster, Declare("m1", "draining")) if is_drained else let_leave(cluster, machine, 60)
        )
        cluster.world.spawn(leaving)
        cluster.until(lambda: cluster.saved.manifests or cluster.world.tally[FULL_NODES])
        assert [each.gate_index >= gates_done for each in cluster.saved.manifests] == [True]
        if is_drained:
            cluster.world.spawn(insist(cluster, Declare("m1", "serving")))
        else:
            cluster.until(lambda: machine.outages)
            cluster.world.run_for(30)
            assert "needs the memory of m1" in cluster.status().reason
            assert not cluster.world.tally[FULL_NODES]
            cluster.power_on(machine)
        cluster.finish()


@contextmanager
def run_that_seems_to_need_both(work, tuning):
    """By the estimate, its readings need the memory of both workers. In truth either has enough."""
    with (
        small_nodes(10, machine_count=3, grace_s=10.0, gate_s=0.25) as cluster,
        constants_set_to({"MOST_MEMORY_FACTOR": 15, "LOCAL_MEMORY_FACTOR": 15}),
    ):
        cluster.world.run_for(2)
        cluster.only_keep_files("n2")
        cluster.world.run_for(3)
        cluster.submit_workload(work, tuning)
        cluster.until(lambda: cluster.run and cluster.status().gates_done > 150)
        assert cluster.run.plan.layout.by_node.keys() == {"n0", "n1"}
        yield cluster


@pytest.mark.parametrize("ailment", ["hanging_calls", "refused_calls"])
@pytest.mark.parametrize("every_layers", [None, 8])
def test_a_reading_does_not_wait_for_ever_for_a_disk_that_the_run_can_do_without(every_layers, ailment):
    work = workload(depth=100 if every_layers else 24, every_layers=every_layers)
    with run_that_seems_to_need_both(work, Tuning(checkpoint_every_s=5)) as cluster:
        setattr(cluster.machine_of[cluster.run.plan.layout.owner(0)].volume, ailment, ("create",))
        cluster.until(lambda: cluster.run.phase == "done", within_s=600)
        assert cluster.run.attempt <= 2 and not cluster.world.tally[FULL_NODES]


def test_a_run_is_not_failed_if_the_sound_machines_prove_too_small():
    with small_nodes(3, machine_count=3, grace_s=10.0, gate_s=0.25) as cluster:
        cluster.machines["m1"].memory_bytes = 40 * STATE_BYTES
        cluster.world.run_for(2)
        cluster.only_keep_files("n2")
        cluster.world.run_for(3)
        work = workload(depth=30, every_layers=8, entropies=True)
        cluster.submit_workload(work, Tuning(checkpoint_every_s=5))
        cluster.until(lambda: cluster.run and cluster.status().gates_done > 150)
        assert not cluster.world.tally[FULL_NODES]
        cluster.machines["m1"].volume.full = True
        cluster.until(lambda: cluster.run.phase == "done", within_s=600)
        assert cluster.run.attempt == 1 and not cluster.world.tally[FULL_NODES]


@pytest.mark.parametrize("how", ["notice", "drain"])
@pytest.mark.parametrize("ailment", ["hanging_calls", "refused_calls"])
@pytest.mark.parametrize("sick", ["m0", "m1"])
def test_a_leaver_hands_its_sites_over_if_a_sick_disk_rules_out_a_checkpoint(sick, ailment, how):
    work = workload(depth=100, every_layers=90)
    with run_that_seems_to_need_both(work, Tuning(checkpoint_every_s=1000)) as cluster:
        setattr(cluster.machines[sick].volume, ailment, ("create",))
        if how == "drain":
            cluster.world.spawn(insist(cluster, Declare("m1", "draining")))
        else:
            cluster.world.spawn(let_leave(cluster, cluster.machines["m1"], 60))
        cluster.until(lambda: not cluster.run.plan or "n1" not in cluster.run.plan.participants)
        assert cluster.run.plan and cluster.run.attempt == 1
        setattr(cluster.machines[sick].volume, ailment, ())
        cluster.until(lambda: cluster.saved.manifests, within_s=100)
        assert cluster.run.attempt == 1


def test_a_run_that_may_outgrow_the_machines_that_stay_is_saved_at_once():
    with small_nodes(1, machine_count=3, gate_s=0.3) as cluster:
        cluster.machines["m1"].memory_bytes = 40 * STATE_BYTES
        cluster.world.run_for(3)
        cluster.submit_workload(workload(depth=60), Tuning(checkpoint_every_s=1000, run_ahead_layers=1))
        cluster.until(lambda: cluster.run and cluster.status().gates_done)
        cluster.world.spawn(let_leave(cluster, cluster.machines["m1"], 60))
        cluster.until(lambda: cluster.saved.manifests, within_s=30)
        assert cluster.run.attempt == 1 and not cluster.world.tally["history: suspended"]


@pytest.mark.parametrize(("small_states", "is_held_close"), [(2, True), (40, False)])
def test_sites_stay_within_reach_of_a_notice_if_no_machine_can_be_spared(small_states, is_held_close):
    limits = {"NOTICE_CATCH_UP_S": 1e-9}  # The simulator's gates are far slower than their model.
    with small_nodes(small_states, machine_count=2) as cluster, constants_set_to(limits):
        cluster.machines["m1"].memory_bytes = 40 * STATE_BYTES
        cluster.world.run_for(3)
        cluster.submit_workload(workload(depth=60), Tuning())
        cluster.until(lambda: cluster.run and cluster.status().gates_done > 100)
        progress = cluster.leader().core.term.controllers["r1"].progress
        assert (progress.horizon - progress.slowest <= LEAST_LEAD_LAYERS) == is_held_close


def test_with_any_sick_disk_a_run_ends_or_names_it():
    tally = sum(map(simulate, SICK_DISKS[20:30]), Counter())
    assert tally["hanging calls"] and tally["refused calls"]
