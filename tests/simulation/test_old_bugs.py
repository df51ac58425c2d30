"""One scripted test for each bug that a seed found. journal/testing/bugs-found.md tells of them."""

import pytest

from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.tasks import ConsultPolicy, OpenProgram
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import Fuse
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork


def test_a_point_that_rots_before_it_is_copied_is_written_again():
    with scene() as cluster:
        cluster.submit(depth=10)
        [(machine, name)] = cluster.until(lambda: cluster.files(".point"))
        machine.volume.rot(name)
        cluster.finish()


def test_a_leader_that_gets_its_own_term_back_is_obeyed():
    with scene() as cluster:
        cluster.world.run_for(100)
        cluster.store.outages += 1
        cluster.until(lambda: not cluster.leader())
        cluster.store.outages -= 1
        cluster.submit(depth=10)
        cluster.until(lambda: cluster.run and cluster.run.phase == "done", within_s=20)
        assert cluster.store.term == 1


def test_a_node_that_only_lacked_the_plan_is_not_blamed_by_the_next_leader():
    with scene() as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        leader, version = cluster.leader(), cluster.run.version
        cluster.until(lambda: cluster.run.version > version)
        leader.fuse = Fuse("Orders", 2, lambda: cluster.crash(leader, down_s=30))
        cluster.finish()
        assert not leader.alive and cluster.run.attempt == 1


def test_a_result_whose_circuit_is_lost_comes_back_when_it_is_submitted_again():
    with scene() as cluster:
        cluster.submit(depth=10)
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")
        for machine, name in cluster.files(".program"):
            machine.volume.rot(name)
        cluster.finish()
        assert cluster.world.tally["history: failed"] == 1


def test_a_leader_on_a_machine_that_was_declared_gone_takes_a_submission():
    with scene() as cluster:
        cluster.world.run_for(1)
        cluster.crash(cluster.processes["n0"], down_s=20)
        cluster.crash(cluster.processes["c0"])
        cluster.world.spawn(insist(cluster, Declare("m0", "gone")))
        cluster.world.run_for(5)
        cluster.submit(depth=10)
        cluster.finish()


def test_a_run_whose_circuit_the_leader_cannot_reach_is_not_called_running():
    with scene() as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.plan)
        for process in cluster.living():
            cluster.crash(process, down_s=1 if process.name == "c0" else 20)
        cluster.world.run_for(10)
        assert cluster.status().state == "paused"
        cluster.finish()


@pytest.mark.parametrize("ailment", ["broken", "hung"])
def test_the_files_on_a_dead_disk_are_copied_again(ailment):
    with scene() as cluster:
        cluster.submit(depth=10)
        cluster.finish()
        name = max(name for pair in cluster.saved.copies.values() for name in pair)
        cluster.machines[name].volume.lasting = ailment
        cluster.until(lambda: not any(name in pair for pair in cluster.saved.copies.values()))


def test_a_node_that_cannot_load_does_not_hold_up_the_last_checkpoint():
    """It is in the way only if it joins before that checkpoint is named, which depends on the depth."""
    in_the_way_count = 0
    for depth in range(10, 20):
        with scene(disk_s=0.3) as cluster:
            cluster.submit(depth=depth, keep_state=True)
            cluster.until(lambda: cluster.files(".point"))
            pending = cluster.run.plan.pending_checkpoint
            is_in_the_way = pending is not None and pending.layer < depth
            machine = cluster.add_machine()
            machine.volume.lasting = "full"
            cluster.crippled.add(machine)
            cluster.finish()
            assert cluster.run.attempt == 2 or not is_in_the_way
            in_the_way_count += is_in_the_way
    assert in_the_way_count


def test_a_stall_is_noticed_while_nodes_come_and_go():
    with scene(moves_per_s=10, machine_count=16) as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.plan)
        cluster.add_machine().volume.lasting = "hung"
        cluster.until(lambda: "n16" in cluster.run.plan.layout.by_node)
        cluster.until(lambda: cluster.run.attempt == 2, within_s=30)


def test_a_run_that_finishes_while_it_is_being_suspended_can_be_revived():
    with scene() as cluster:
        cluster.submit(depth=10, checkpoint_every_s=None)
        cluster.until(lambda: cluster.files(".point"))
        cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
        cluster.until(lambda: cluster.run.held)
        cluster.until(lambda: cluster.run.phase == "done")
        for machine, name in cluster.files(".point"):
            machine.volume.rot(name)
        cluster.finish()


def test_a_cut_between_two_machines_costs_one_restart_and_not_one_for_each_node():
    with scene(nodes_per_machine=3) as cluster:
        cluster.network.cut({"m1"}, {"m2"})
        cluster.submit(qubit_count=18)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        assert cluster.run.attempt == 2


@pytest.mark.parametrize(("shape", "depth"), [({}, 2000), ({"gate_s": 0.4}, 4000)])
def test_disks_that_are_all_very_slow_still_get_a_checkpoint(shape, depth):
    with scene(**shape) as cluster:
        cluster.submit(depth=depth)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.shape.disk_s = 2.5
        cluster.world.run_for(20)
        count = cluster.run.checkpoint_count
        cluster.until(lambda: cluster.run.checkpoint_count > count + 1, within_s=200)


def test_a_leader_with_a_dead_disk_lets_another_lead():
    with scene(coordinator_count=3) as cluster:
        machine = cluster.until(cluster.leader).machine
        machine.volume.lasting = "broken"
        cluster.crippled.add(machine)
        cluster.submit(depth=10)
        cluster.finish()


@pytest.mark.parametrize("kind", [OpenProgram, ConsultPolicy])
def test_a_file_whose_first_read_never_returns_is_read_again(kind):
    with scene() as cluster:
        leader, lost = cluster.until(cluster.leader), []
        do_task = leader._do_task

        def lose_the_first(task):
            if isinstance(task, kind) and not lost:
                lost.append(leader.machine.tasks.pop(task))
            else:
                do_task(task)

        leader._do_task = lose_the_first
        workload = LadderWorkload(Ladder((4,), 0.3), 6, brickwork(6, 10), Request(), 0)
        cluster.submit_workload(workload, Tuning())
        cluster.finish()
        assert lost


def test_a_drain_does_not_wait_for_an_earlier_move_to_settle(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.node.link.Link.has_delivered", lambda *_: False)
    with scene(machine_count=4) as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        for machine in ("m2", "m3"):
            epoch = cluster.run.epoch
            cluster.world.spawn(insist(cluster, Declare(machine, "draining")))
            cluster.until(lambda epoch=epoch: cluster.run.epoch > epoch, within_s=5)
        assert cluster.run.attempt == 1 and len(cluster.run.plan.layout.ranges) == 2
