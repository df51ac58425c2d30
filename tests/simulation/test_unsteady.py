"""A machine that keeps costing time is put aside, named, and tried again later."""

import pytest

from bondchain.protocol.messages import Envelope
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork

GRACE_S = 10.0
VICTIM, ITS_NODE = "m2", "n2"


def begin(cluster):
    """The run is on all four machines, and has a checkpoint."""
    cluster.submit_workload(Workload(16, brickwork(16, 2500), Request()), Tuning(balance=False))
    cluster.until(lambda: cluster.saved and cluster.saved.manifests)
    assert len(cluster.run.plan.participants) == 4


def cut_for(cluster, seconds, others=None):
    others = others or set(cluster.machines) - {VICTIM}
    cuts = ({VICTIM}, others), (others, {VICTIM})
    for cut in cuts:
        cluster.network.cut(*cut)
    cluster.world.run_for(seconds)
    for cut in cuts:
        cluster.network.mend(*cut)


def warnings_of_the_victim(cluster):
    return [each for each in cluster.status().warnings if each.startswith(f"{VICTIM} is put aside")]


@pytest.mark.parametrize(("down_s", "up_s"), [(8, 1), (6, 2)])
def test_a_machine_whose_link_flaps_hands_on_its_sites_with_no_rollback_and_returns_once_it_is_steady(
    down_s, up_s
):
    with scene(machine_count=4, grace_s=GRACE_S, gate_s=0.2) as cluster:
        begin(cluster)
        for count in range(12):
            cut_for(cluster, down_s)
            cluster.world.run_for(up_s)
            assert bool(warnings_of_the_victim(cluster)) == (count > 0)
            assert count < 4 or ITS_NODE not in cluster.run.plan.participants
        cluster.until(lambda: ITS_NODE in cluster.run.plan.participants, within_s=150)
        assert not warnings_of_the_victim(cluster)
        assert cluster.run.restart_count == 0


def test_a_link_that_flaps_between_two_workers_is_left_too():
    with scene(machine_count=4, grace_s=GRACE_S, gate_s=0.2) as cluster:
        begin(cluster)
        for _ in range(6):
            cut_for(cluster, 7, {"m1"})
            cluster.world.run_for(2)
        assert not {"n1", ITS_NODE} <= cluster.run.plan.participants.keys()
        assert cluster.run.restart_count == 0


@pytest.mark.parametrize(("up_s", "most_restarts"), [(8, 1), (40, 2)])
def test_a_machine_that_keeps_crashing_soon_costs_no_more_restarts(up_s, most_restarts):
    with scene(machine_count=4, grace_s=GRACE_S, gate_s=0.4) as cluster:
        begin(cluster)
        for _ in range(6):
            cluster.power_off(cluster.machines[VICTIM])
            cluster.world.run_for(15)
            cluster.power_on(cluster.machines[VICTIM])
            cluster.world.run_for(up_s)
        assert warnings_of_the_victim(cluster)
        assert cluster.run.restart_count <= most_restarts


def test_a_node_that_dies_once_and_is_back_at_once_is_not_put_aside():
    with scene(machine_count=4, grace_s=GRACE_S, gate_s=0.2) as cluster:
        begin(cluster)
        cluster.world.run_for(9)  # Nearly a grace period of work is not saved.
        cluster.crash(cluster.processes[ITS_NODE])
        cluster.until(lambda: cluster.run.restart_count and ITS_NODE in cluster.run.plan.participants, 5)
        assert not warnings_of_the_victim(cluster)


def test_machines_that_are_silent_together_share_the_blame():
    with scene(machine_count=4, grace_s=GRACE_S, gate_s=0.2) as cluster:
        begin(cluster)
        others = {"m1", "m2", "m3"}
        for _ in range(2):
            cluster.network.cut(others, {"m0"})
            cluster.world.run_for(7)
            cluster.network.mend(others, {"m0"})
            cluster.world.run_for(2)
        assert not cluster.leader().core.roster.outages.aside()


def test_sites_that_never_get_off_a_flapping_machine_are_loaded_elsewhere_in_the_end():
    """Its link is never up for long enough to carry one."""

    def send_no_sites(source, address, message):
        if not (isinstance(message, Envelope) and source == VICTIM):
            send(source, address, message)

    with scene(machine_count=4, grace_s=GRACE_S, gate_s=0.2) as cluster:
        begin(cluster)
        send, cluster.network.send = cluster.network.send, send_no_sites
        for _ in range(14):
            cut_for(cluster, 8)
            cluster.world.run_for(1)
        assert cluster.run.restart_count == 1
        assert ITS_NODE not in cluster.run.plan.participants
