"""Who leads when the network or the load changes, and what a leader holds for runs that are not running."""

import pytest

from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.leader.handover import Reachability
from bondchain.protocol.leader.status import Hearsay, job_status
from bondchain.readout.request import Request
from bondchain.runtime.store.cache import CATCH_UP_EVERY_S
from tests.simulation.harm.kept_runs import fail_over_with_kept_runs
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork

GRACE_S = 10.0
LONG_RUN = {"depth": 3000, "checkpoint_every_s": 5.0}


def cut_off(cluster, name, ways=("deaf", "mute")):
    for way in ways:
        getattr(cluster.network, way)[name] += 1


def is_running(cluster):
    return (
        cluster.leader() and cluster.run and cluster.status().state == "running" and cluster.saved.manifests
    )


def short_run(cluster, owner="bo"):
    researcher = Researcher(cluster, Workload(4, brickwork(4, 6), Request()), owner)
    cluster.world.spawn(researcher.story())
    return researcher


@pytest.mark.parametrize("grace_s", [3.0, GRACE_S])
@pytest.mark.parametrize("ways", [("deaf", "mute"), ("deaf",), ("mute",)], ids=" and ".join)
def test_a_leader_that_is_cut_off_from_the_nodes_hands_over_with_no_rollback(ways, grace_s):
    with scene(coordinator_count=3, grace_s=grace_s) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        old, term = cluster.leader(), cluster.store.term
        cut_off(cluster, old.name, ways)
        cluster.world.run_for(grace_s + 5)
        assert cluster.leader() is not old and is_running(cluster)
        checkpoint_count = cluster.run.checkpoint_count
        cluster.world.run_for(30)
        assert cluster.run.checkpoint_count > checkpoint_count
        assert (cluster.run.attempt, cluster.store.term) == (1, term + 1)


def test_a_follower_that_hears_no_node_calls_no_running_run_paused():
    with scene(coordinator_count=3) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        follower = next(name for name in cluster.coordinator_names if name != cluster.leader().name)
        cut_off(cluster, follower, ["deaf"])
        cluster.world.run_for(5)
        roster, hearsay = cluster.processes[follower].core.roster, Hearsay("another leads", is_led=True)
        told = job_status(cluster.observer.ledger, "r1", roster, {}, hearsay)
        assert (cluster.status().state, told.state) == ("running", "running")


@pytest.mark.xfail(
    reason="it cannot tell that from the death of all others", strict=True, raises=AssertionError
)
def test_a_follower_that_hears_no_node_and_no_coordinator_calls_no_running_run_paused():
    with scene(coordinator_count=3) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        follower = next(name for name in cluster.coordinator_names if name != cluster.leader().name)
        cut_off(cluster, follower, ["deaf"])
        cluster.world.run_for(5)
        roster, hearsay = cluster.processes[follower].core.roster, Hearsay("no other coordinator answers")
        told = job_status(cluster.observer.ledger, "r1", roster, {}, hearsay)
        assert cluster.status().state == "running" and told.state != "paused"


@pytest.mark.parametrize("is_deaf", [False, True])
def test_a_follower_tells_in_time_of_a_node_that_is_really_silent(is_deaf):
    with scene(coordinator_count=3) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        follower = next(name for name in cluster.coordinator_names if name != cluster.leader().name)
        cut_off(cluster, follower, ["deaf"] if is_deaf else [])
        cut_off(cluster, node := next(iter(cluster.run.plan.participants)))
        cluster.world.run_for(3.5)
        roster, hearsay = cluster.processes[follower].core.roster, Hearsay("another leads", is_led=True)
        told = job_status(cluster.observer.ledger, "r1", roster, {}, hearsay)
        assert told.state == "paused" and node in told.reason


@pytest.mark.parametrize("grace_s", [3.0, GRACE_S])
def test_revoking_a_machine_unseats_no_leader(grace_s):
    with scene(machine_count=5, coordinator_count=3, grace_s=grace_s) as cluster:
        cluster.submit(qubit_count=15, **LONG_RUN)
        cluster.until(lambda: is_running(cluster) and "n4" in cluster.run.plan.participants)
        term = cluster.store.term
        cluster.world.spawn(insist(cluster, Declare("m4", "revoked")))
        cluster.world.run_for(CATCH_UP_EVERY_S)
        for name in cluster.coordinator_names:  # Only now do the followers read of it.
            cluster.processes[name].core.roster.declare({"m4": "revoked"})
        cluster.world.run_for(20)
        assert cluster.store.term == term and is_running(cluster)


@pytest.mark.parametrize("split_s", [1.8, 2.0, 2.2, 2.4, 2.6])
@pytest.mark.parametrize("far_side", [{"m4"}, {"m2", "m3", "m4"}], ids=["one machine", "most machines"])
def test_a_hand_over_costs_no_rollback_just_after_a_short_split(far_side, split_s):
    """To the leader the two faults are one silence, and the grace period ends before it can know better."""
    with scene(machine_count=5, coordinator_count=3, grace_s=3.0) as cluster:
        cluster.submit(qubit_count=15, **LONG_RUN)
        cluster.until(lambda: is_running(cluster) and "n4" in cluster.run.plan.participants)
        old = cluster.leader()
        far_side = {"m0" if name == old.machine.name else name for name in far_side}
        near_side = cluster.machines.keys() - far_side
        ways = (near_side, far_side), (far_side, near_side)
        for way in ways:
            cluster.network.cut(*way)
        cluster.world.run_for(split_s)
        for way in ways:
            cluster.network.mend(*way)
        cut_off(cluster, old.name)
        cluster.world.run_for(15)
        assert cluster.leader() is not old and is_running(cluster)
        assert cluster.run.attempt == 1


def test_the_lease_goes_straight_to_the_only_one_of_five_that_reaches_the_nodes():
    with scene(machine_count=5, coordinator_count=5, grace_s=GRACE_S) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        term, heir = cluster.store.term, max(set(cluster.coordinator_names) - {cluster.leader().name})
        for name in cluster.coordinator_names:
            if name != heir:
                cut_off(cluster, name)
        cluster.world.run_for(30)
        assert (cluster.leader().name, cluster.store.term, cluster.run.attempt) == (heir, term + 1, 1)


@pytest.mark.parametrize("fault", ["all coordinators are cut off", "the nodes are down"])
def test_a_leader_stays_when_no_other_would_do_better(fault):
    with scene(coordinator_count=3, grace_s=GRACE_S) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        term = cluster.store.term
        for number in range(3):
            if fault == "the nodes are down":
                cluster.crash(cluster.processes[f"n{number}"], down_s=1000)
            else:
                cut_off(cluster, f"c{number}")
        cluster.world.run_for(100)
        status = cluster.status()
        assert cluster.store.term == term
        assert status.state == "paused" and set(status.unreachable) == {"n0", "n1", "n2"}
        assert "the network cuts them off" in status.reason


def test_a_claim_that_is_not_renewed_deposes_nobody():
    with scene(coordinator_count=3, grace_s=3.0) as cluster:
        cluster.world.run_for(5)
        term = cluster.store.term
        for serial in (1, 2):
            cluster.store.exchange("a coordinator that then died", Reachability(serial, node_count=99))
            cluster.world.run_for(1)
        cluster.world.run_for(10)
        assert cluster.store.term == term


def test_the_files_of_a_machine_that_is_slow_to_list_them_are_not_copied_elsewhere():
    with scene(machine_count=4) as cluster:
        cluster.submit(depth=10)
        cluster.finish()
        number = max(name for pair in cluster.saved.copies.values() for name in pair)[1:]
        cluster.machines[f"m{number}"].volume.lasting = "hung"
        cluster.crash(cluster.processes[f"n{number}"])
        cluster.world.run_for(12)
        cluster.machines[f"m{number}"].volume.lasting = None
        cluster.finish()
        assert not cluster.world.tally["history: repaired"]


def test_a_failover_with_thousands_of_kept_files_copies_none_and_brings_no_resignation():
    with scene(machine_count=5, coordinator_count=3, grace_s=3.0, disk_s=0.05) as cluster:
        cluster.submit(depth=10)
        cluster.finish()
        holders = cluster.saved.copies[cluster.saved.points[0].file]
        for name in cluster.coordinator_names:
            if cluster.machine_of[name].name in holders:  # So that the next leader has none of the results.
                cluster.crash(cluster.processes[name], down_s=5)
        fail_over_with_kept_runs(cluster, "r1")
        term, file_count = cluster.store.term, len(cluster.files("/points/"))
        for _ in range(4):
            researcher = short_run(cluster)
            cluster.until(lambda researcher=researcher: researcher.run, within_s=10)
            cluster.world.run_for(5)
        assert cluster.store.term == term + 1
        assert len(cluster.files("/points/")) == file_count + 4 * 3


def test_kept_results_are_all_repaired_while_submissions_go_on():
    with scene(machine_count=5, coordinator_count=3) as cluster:
        cluster.submit(depth=10)
        cluster.finish()
        fail_over_with_kept_runs(cluster, "r1")
        cluster.world.run_for(5)
        term, holders = cluster.store.term, cluster.saved.copies[cluster.saved.points[0].file]
        victim = cluster.machines[next(name for name in holders if name != cluster.leader().machine.name)]
        cluster.power_off(victim)
        victim.volume.restore({})
        cluster.power_on(victim)
        cluster.world.run_for(3)
        researcher = short_run(cluster)
        cluster.until(lambda: researcher.run, within_s=5)
        cluster.finish()
        assert cluster.store.term == term


def test_only_runs_that_have_nodes_are_kept_open():
    with scene() as cluster:
        cluster.submit(**LONG_RUN)
        workload = Workload(8, brickwork(8, 400), Request())
        queue = [Researcher(cluster, workload, "bo") for _ in range(100)]
        for number, researcher in enumerate(queue):
            cluster.world.spawn(researcher.story(begin_s=1 + number / 20))
        cluster.until(lambda: all(researcher.run for researcher in queue))
        cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
        cluster.world.run_for(30)
        controllers = cluster.leader().core.term.controllers
        assert len(controllers) <= 12 and "r1" not in controllers
        assert cluster.status().gates_done and cluster.status().state == "paused"
        cluster.world.spawn(insist(cluster, Retune("r1", held=False)))
        cluster.until(lambda: cluster.run.plan)


@pytest.mark.parametrize("term_s", [3, 25])
def test_checkpoints_keep_coming_although_no_leader_lasts_for_their_interval(term_s):
    with scene(coordinator_count=3, machine_count=3, grace_s=GRACE_S) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=40)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        began_s, led_s = cluster.world.now_s, 0.0
        while not cluster.run.checkpoint_count:
            assert cluster.world.now_s - began_s < 70
            assert cluster.status().unsaved_s >= led_s - 1
            cluster.world.run_for(term_s)
            led_s += term_s
            cluster.crash(cluster.leader())
            cluster.until(cluster.leader)
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("ailment", ["hung", "broken"])
@pytest.mark.parametrize("fault", ["cut off", "nearly full"])
def test_coordinators_whose_disks_are_well_again_can_take_over(ailment, fault):
    with scene(machine_count=6, coordinator_count=3, grace_s=3.0) as cluster:
        cluster.submit(**LONG_RUN)
        cluster.until(lambda: is_running(cluster))
        ailing = []
        for _ in range(2):  # Each in turn leads, and steps aside for its disk.
            ailing.append(old := cluster.leader())
            old.machine.volume.lasting = ailment
            cluster.crash(cluster.processes[f"n{old.name[1:]}"])  # Its next life must list the files.
            cluster.until(lambda: cluster.leader() not in (None, *ailing))
        for each in ailing:
            each.machine.volume.lasting = None
        last = cluster.leader()
        if fault == "cut off":
            cut_off(cluster, last.name)
        else:
            last.machine.free_bytes = 2**20
        cluster.until(lambda: cluster.leader() is not last and is_running(cluster), within_s=30)


def test_a_leader_stays_once_all_disks_have_healed_although_its_own_was_the_last_to_fail():
    def fail_a_write(machines):
        for node in cluster.living(NodeProcess):
            if node.machine.name in machines:
                node.core._context.note_disk_error(OSError("no space left"))

    with scene(coordinator_count=3, grace_s=3.0) as cluster:
        leader = cluster.until(cluster.leader)
        cluster.world.run_for(5)
        fail_a_write(cluster.machines)
        cluster.world.run_for(10)
        fail_a_write([leader.machine.name])
        cluster.world.run_for(10)
        assert cluster.leader() is leader
        term = cluster.store.term
        cluster.world.run_for(30)
        assert cluster.store.term == term
