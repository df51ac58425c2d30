"""A pause or a restart names its true cause, and nothing else is blamed for it."""

import pytest

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.files import FetchError
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.messages import Fetching
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.run.health import HealthCheck
from bondchain.runtime.disk import Disk
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene

REPORTED_WITHIN_S = 0.6  # For a node's next report, and then the leader's next tick.


@pytest.fixture
def reasons(monkeypatch):
    """All that the leader finds wrong with an attempt, however briefly."""
    found, check = set(), HealthCheck.check

    def check_and_note(*args, **kwargs):
        if stall := check(*args, **kwargs):
            found.add(stall.reason)
        return stall

    monkeypatch.setattr(HealthCheck, "check", check_and_note)
    return found


def delay_a_load(cluster, monkeypatch, seconds):
    """One participant takes this long over its files, while its neighbours send it sites. Return its name."""
    cluster.until(cluster.leader)
    cluster.only_keep_files("n0")  # The coordinator's machine does not compute.
    cluster.world.run_for(1)
    cluster.submit(qubit_count=20, depth=200)
    name = cluster.until(lambda: cluster.run and cluster.run.plan).layout.ranges[0].node
    ready_s, load = cluster.world.now_s + seconds, RunShare._try_to_load

    def load_late(share):
        if share._node.name != name or cluster.world.now_s >= ready_s:
            load(share)

    monkeypatch.setattr(RunShare, "_try_to_load", load_late)
    return name


def idle_time_after(cluster, seconds):
    """Let so much time pass, and say for how long no node has then had a task."""
    end_s, busy_s = cluster.world.now_s + seconds, cluster.world.now_s
    while cluster.world.now_s < end_s:
        cluster.world.run_for(0.002)
        if any(node.tasks_under_way for node in cluster.living(NodeProcess)):
            busy_s = cluster.world.now_s
    return end_s - busy_s


@pytest.mark.parametrize("seconds", [6.1, 7.3, 12.0])
def test_a_node_that_was_slow_to_load_is_not_called_cut_off(seconds, reasons, monkeypatch):
    with scene(moves_per_s=0.001, machine_count=4, grace_s=10.0) as cluster:
        name = delay_a_load(cluster, monkeypatch, seconds)
        idle_s = idle_time_after(cluster, seconds)
        cluster.until(lambda: cluster.run.phase == "done")
        is_due = idle_s > cluster.shape.grace_s / 2 + 0.2  # The rest is for the last report to arrive.
        assert is_due or seconds < 7
        assert reasons == {f"{name} cannot load the run's files"} or not (reasons or is_due)
        assert not cluster.leader().core.roster.backoff.details(Why.LINK_BROKEN)
        assert cluster.run.restart_count == 0
        cluster.finish()


def test_a_slow_load_is_named_once_all_have_been_idle_for_half_the_grace_period(reasons, monkeypatch):
    with scene(moves_per_s=0.001, machine_count=4, grace_s=10.0) as cluster:
        name = delay_a_load(cluster, monkeypatch, 12.0)
        idle_s = idle_time_after(cluster, 4.0)
        cluster.world.run_for(cluster.shape.grace_s / 2 + REPORTED_WITHIN_S - idle_s)
        assert reasons == {f"{name} cannot load the run's files"}


def test_a_node_that_was_slow_to_load_and_is_cut_off_too_is_found_out(monkeypatch):
    with scene(moves_per_s=0.001, machine_count=4, grace_s=10.0) as cluster:
        name = delay_a_load(cluster, monkeypatch, 7.0)
        cluster.world.run_for(6)
        machine = cluster.machine_of[name].name
        cluster.network.cut({machine}, set(cluster.machines) - {"m0", machine})
        cluster.until(lambda: "is cut off from" in cluster.status().reason, within_s=5)
        cluster.until(lambda: cluster.run.restart_count, within_s=10)


def test_revoked_machines_are_named_and_not_held_against_the_run(reasons):
    with scene(moves_per_s=0.001, machine_count=5, grace_s=10.0) as cluster:
        cluster.submit(qubit_count=20, depth=600)
        revoked = set()
        for _ in range(2):
            cluster.until(lambda: cluster.run and cluster.run.plan and cluster.run.started_at)
            machine = min({cluster.machine_of[name].name for name in cluster.run.plan.participants} - {"m0"})
            revoked.add(machine)
            attempt = cluster.run.attempt
            cluster.world.spawn(insist(cluster, Declare(machine, "revoked")))
            cluster.until(lambda attempt=attempt: cluster.run.attempt > attempt, within_s=3)
            assert not cluster.run.failure_history.level
        assert len(revoked) == 2 and reasons == {f"{machine} was revoked" for machine in revoked}
        cluster.until(lambda: cluster.run.phase == "done")


def test_nobody_is_told_to_start_a_revoked_machine():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        cluster.submit(depth=3000)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        for machine, state in ("m0", "draining"), ("m1", "draining"), ("m2", "revoked"):
            cluster.world.spawn(insist(cluster, Declare(machine, state)))
        cluster.until(lambda: "no node is available" in cluster.status().reason)
        assert cluster.status().reason == "no node is available. Start one, or end a drain"


def test_a_loader_that_waits_for_a_frozen_holder_is_not_blamed(monkeypatch):
    with scene(moves_per_s=0.001, machine_count=5, grace_s=10.0) as cluster:
        cluster.world.run_for(3)
        cluster.only_keep_files("n4")
        cluster.world.run_for(2)
        fetch = Fetching("r1/file", cluster.processes["n4"].core.identity.files_address, 1.0, 0, 1, 0.0)
        delay_a_load(cluster, monkeypatch, 12.0)
        monkeypatch.setattr(FileKeeper, "fetches", lambda _: (fetch,))
        cluster.power_off(cluster.machines["m4"])
        status = cluster.until(lambda: "files" in (status := cluster.status()).reason and status, 12)
        assert list(status.unreachable) == ["n4"] and "from n4, which does not answer" in status.reason
        monkeypatch.setattr(FileKeeper, "fetches", lambda _: ())  # It has timed out.
        cluster.world.run_for(1)
        assert list(cluster.status().unreachable) == ["n4"]


@pytest.mark.parametrize("slow_count", [1, 2])
def test_a_fetch_that_trickles_is_called_off_only_if_a_better_holder_is_left(monkeypatch, slow_count):
    def fetches(keeper):
        """Each trickles on from its first source, until it is called off."""
        for each in keeper._orders.transfers:
            if each.address and (each.address in slow or len(slow) < slow_count):
                slow.add(stuck.setdefault((keeper, each.name), each.address))
        called_off.update(keeper._orders.called_off)
        for name in keeper._orders.called_off:
            stuck.pop((keeper, name), None)
        own = ((name, address) for (whose, name), address in stuck.items() if whose is keeper)
        return tuple(Fetching(name, address, 3.0, 1, 10**7, 1e4) for name, address in own)

    def fail(*_):
        raise FetchError("timed out")

    slow, stuck, called_off = set(), {}, set()
    with scene(machine_count=3, grace_s=10.0) as cluster:
        cluster.world.run_for(3)
        cluster.submit(qubit_count=20, depth=200)
        cluster.until(lambda: cluster.run and cluster.run.phase == "active")
        monkeypatch.setattr(Disk, "obtain", fail)
        monkeypatch.setattr(FileKeeper, "fetches", fetches)
        cluster.world.run_for(8)
        assert called_off and len(cluster.leader().core.roster.backoff.details(Why.TRICKLES)) == 1
        called_off.clear()
        cluster.world.run_for(3)
        assert not called_off
