"""Stalls end, and status gives their true reason."""

from itertools import pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from bondchain.protocol.effects import Tick
from bondchain.protocol.files import FetchError
from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.messages import Envelope
from bondchain.protocol.node.link import Link
from bondchain.protocol.node.share import RunShare
from bondchain.readout.request import Request
from bondchain.runtime.disk import Disk
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess, Process
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork

GRACE_S = 10.0


def cut_the_workers_apart(cluster):
    """Each still reaches the coordinator's machine, which does not compute."""
    workers = set(cluster.machines) - {"m0"}
    cuts = [({name}, workers - {name}) for name in sorted(workers)]
    for cut in cuts:
        cluster.network.cut(*cut)
    cluster.until(
        lambda: (
            cluster.leader() and len(cluster.leader().core.roster.machines.storage_machines()) > len(workers)
        )
    )
    cluster.only_keep_files("n0")
    cluster.world.run_for(1)
    return cuts


def seconds_for_small_runs(cluster, owners, depth):
    """One for each owner, all at once. A single gate wide, each stays on one node."""
    workload, began_s = Workload(2, brickwork(2, depth), Request()), cluster.world.now_s
    crowd = [Researcher(cluster, workload, owner) for owner in owners]
    for each in crowd:
        cluster.world.spawn(each.story())
    cluster.until(lambda: all(each.is_content for each in crowd))
    return cluster.world.now_s - began_s


def has_loaded(node):
    return any(share.sites for share in node.core.run_shares.values())


def test_a_finished_reading_is_copied_to_a_machine_that_can_reach_it():
    with scene(machine_count=10, grace_s=GRACE_S) as cluster:
        cut_the_workers_apart(cluster)
        assert max(seconds_for_small_runs(cluster, ["bo"], depth=6) for _ in range(8)) < 5
        assert not cluster.world.tally["history: restart"]


@pytest.mark.parametrize("machine_count", [4, 10])
def test_a_run_whose_machines_cannot_reach_each_other_goes_on_with_one(machine_count):
    with scene(moves_per_s=0.001, machine_count=machine_count, grace_s=GRACE_S) as cluster:
        cut_the_workers_apart(cluster)
        cluster.submit(qubit_count=20, depth=20)
        cluster.until(lambda: cluster.run and "is cut off from" in cluster.status().reason)
        cluster.until(lambda: cluster.run.phase == "done", within_s=45)
        assert cluster.run.restart_count <= 2


@pytest.mark.parametrize("run_count", [1, 3])
def test_runs_go_on_from_their_checkpoints_while_the_workers_are_apart_and_then_spread_again(run_count):
    with scene(moves_per_s=0.3, machine_count=11, grace_s=GRACE_S) as cluster:
        cluster.until(cluster.leader)
        cluster.only_keep_files("n0")
        workload, ledger = Workload(20, brickwork(20, 2500), Request()), cluster.observer.ledger
        for k in range(run_count):
            researcher = Researcher(cluster, workload, f"user{k}", Tuning(checkpoint_every_s=2.0))
            cluster.world.spawn(researcher.story())
        cluster.world.run_for(10)
        cuts = cut_the_workers_apart(cluster)
        cluster.world.run_for(GRACE_S)
        counts = {name: run.checkpoint_count for name, run in ledger.runs.items()}
        cluster.until(lambda: all(ledger.runs[name].checkpoint_count > counts[name] for name in counts), 12)
        for machine in cluster.machines.values():
            machine.slowness = 20  # So that the runs outlast the cut.
        cluster.world.run_for(10 * GRACE_S)
        assert max(run.restart_count for run in ledger.runs.values()) == 1
        assert "cannot reach each other" in cluster.status().warnings[0]
        for cut in cuts:
            cluster.network.mend(*cut)
        cluster.until(lambda: len(cluster.run.plan.layout.ranges) > 1, within_s=5 * GRACE_S)


def test_sites_so_large_that_their_silence_is_excused_also_show_that_the_workers_are_apart(monkeypatch):
    monkeypatch.setattr(Link, "unanswered_s", lambda *_: 0.0)
    with scene(machine_count=5, grace_s=GRACE_S) as cluster:
        cut_the_workers_apart(cluster)
        cluster.submit(qubit_count=20, depth=20)
        cluster.until(lambda: cluster.run and "has not arrived" in cluster.status().reason)
        cluster.until(lambda: cluster.run.phase == "done", within_s=6 * GRACE_S)
        assert cluster.run.restart_count == 1


@pytest.mark.parametrize("worker_count", [2, 4])
def test_large_sites_are_not_moved_across_links_that_are_known_to_be_broken(monkeypatch, worker_count):
    monkeypatch.setattr(Link, "unanswered_s", lambda *_: 0.0)
    with scene(moves_per_s=0.3, machine_count=1 + worker_count, grace_s=GRACE_S) as cluster:
        cut_the_workers_apart(cluster)
        cluster.submit_workload(Workload(20, brickwork(20, 400), Request()), Tuning(checkpoint_every_s=2.0))
        cluster.until(lambda: cluster.run and cluster.run.restart_count)
        cluster.until(lambda: cluster.run.restart_count > 1 or cluster.run.phase == "done")
        assert cluster.run.restart_count == 1


@pytest.mark.parametrize("is_mended", [True, False])
def test_two_workers_are_apart_only_until_their_link_works_or_a_third_joins(is_mended):
    with scene(machine_count=3, grace_s=GRACE_S) as cluster:
        cuts = cut_the_workers_apart(cluster)
        cluster.submit(qubit_count=20, depth=1000, checkpoint_every_s=1000)
        links = cluster.leader().core.roster.links
        cluster.until(lambda: links.are_workers_apart)
        for cut in cuts if is_mended else ():
            cluster.network.mend(*cut)
        if not is_mended:
            cluster.add_machine()
        cluster.until(lambda: not links.are_workers_apart, within_s=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no machine relays sites")
def test_a_state_that_fits_no_one_machine_goes_on_while_the_workers_are_apart(monkeypatch):
    def all_workers(*arguments):
        return arguments[-1].as_workers(["n1", "n2"])

    monkeypatch.setattr("bondchain.protocol.run.chain.with_enough_memory", all_workers)
    with scene(machine_count=3, grace_s=GRACE_S) as cluster:
        cut_the_workers_apart(cluster)
        cluster.submit(qubit_count=20, depth=20)
        cluster.until(lambda: cluster.run and cluster.run.phase == "done", within_s=6 * GRACE_S)


def test_a_reading_that_nobody_can_fetch_is_named_and_in_the_end_made_elsewhere():
    with scene(machine_count=4) as cluster:
        cluster.submit(qubit_count=2, depth=100, checkpoint_every_s=1000)
        [name] = cluster.until(lambda: cluster.run and cluster.run.plan).participants
        cluster.until(lambda: has_loaded(cluster.processes[name]))
        del cluster.network.listeners[cluster.processes[name].core.identity.files_address]
        cluster.until(lambda: cluster.status().state == "paused")
        machine = cluster.machine_of[name].name
        assert cluster.status().reason == f"a reading on {machine} waits for another machine to fetch a copy"
        cluster.until(lambda: cluster.run.phase == "done", within_s=30)
        assert cluster.run.restart_count == 1


def test_a_node_that_joins_is_not_charged_with_the_wait_for_a_copy():
    def fetch_no_points(process, address, name, permit):
        if "/points/" in name and is_blocked:
            raise ConnectionRefusedError
        yield from fetch(process, address, name, permit)

    fetch, is_blocked = Process._fetch, True
    with patch.object(Process, "_fetch", fetch_no_points), scene(machine_count=4, grace_s=GRACE_S) as cluster:
        cluster.submit(qubit_count=2, depth=4, checkpoint_every_s=1000)
        [name] = cluster.until(lambda: cluster.run and cluster.run.plan).participants
        cluster.world.run_for(3 * GRACE_S)  # Longer than a load is waited for, and shorter than a copy.
        cluster.world.spawn(insist(cluster, Declare(cluster.machine_of[name].name, "draining")))
        cluster.until(lambda: cluster.run.epoch > 1)
        cluster.world.run_for(2)
        is_blocked = False
        cluster.until(lambda: cluster.run.phase == "done")
        assert cluster.run.restart_count == 0


def test_a_reading_that_waits_for_a_disk_says_so():
    with scene(grace_s=GRACE_S) as cluster:
        cluster.submit(qubit_count=2, depth=100, checkpoint_every_s=1000)
        [name] = cluster.until(lambda: cluster.run and cluster.run.plan).participants
        cluster.until(lambda: has_loaded(cluster.processes[name]))
        cluster.machine_of[name].volume.lasting = "hung"
        cluster.until(lambda: cluster.status().state == "paused")
        assert cluster.status().reason == f"a reading waits for the disk of {cluster.machine_of[name].name}"


def test_moving_sites_does_not_hide_a_reading_that_waits_for_a_hung_disk():
    def hang_the_disk_under_a_point(disk, folder, *arguments):
        if folder == "r1/points" and not cluster.crippled:
            [machine] = {process.machine for process in cluster.living() if process.disk is disk}
            machine.volume.lasting, cluster.crippled = "hung", {machine}
            raise OSError("it hangs from now on")
        return write(disk, folder, *arguments)

    write = Disk.write
    with (
        scene(machine_count=4, moves_per_s=3) as cluster,
        constants_set_to({"SITES_AT_ONCE": 2}),  # So a node that sends many sites reports that it is busy.
        patch.object(Disk, "write", hang_the_disk_under_a_point),
    ):
        cluster.submit(qubit_count=24, depth=4, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.crippled)
        cluster.finish()


def test_nodes_that_never_stop_moving_sites_do_not_hide_a_reading_on_a_broken_disk():
    def break_the_disk_under_a_point(disk, folder, *arguments):
        if folder == "r1/points" and not cluster.crippled:
            [machine] = {process.machine for process in cluster.living() if process.disk is disk}
            machine.volume.lasting, cluster.crippled = "broken", {machine}
        return write(disk, folder, *arguments)

    def always_busy(share):
        own = report(share)
        own.busy = True
        return own

    write, report = Disk.write, RunShare.report
    with (
        scene(machine_count=4, coordinator_count=3) as cluster,
        patch.object(Disk, "write", break_the_disk_under_a_point),
        patch.object(RunShare, "report", always_busy),
    ):
        cluster.submit(depth=4, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.crippled)
        cluster.until(lambda: cluster.run.phase == "done", within_s=60)


def test_a_wait_for_sites_is_told_at_once_however_patient_the_leader_has_become():
    with scene(grace_s=GRACE_S) as cluster:
        cluster.submit(depth=1000)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.leader().core.term.controllers["r1"].health._timeout_count = 3
        receiver = cluster.processes[cluster.run.plan.layout.ranges[0].node]
        for node in cluster.living(NodeProcess):  # As with large sites, whose silence is long excused.
            for link in node.core.run_shares["r1"].links.by_peer.values() if node.core.run_shares else ():
                link.unanswered_s = lambda _: 0.0
        del cluster.network.listeners[receiver.core.identity.files_address]
        cluster.until(lambda: cluster.status().state == "paused", within_s=GRACE_S)
        assert f"has sent to {receiver.name} has not arrived" in cluster.status().reason


def test_a_checkpoint_whose_retained_values_are_gone_is_given_up_at_once():
    """No gate joins sites 0-3 to the rest, and they fall far behind.

    Values go just as the pending checkpoint comes.
    """
    places = [(layer, bond) for layer, bond in brickwork(12, 400) if bond != 3]
    with scene(gate_s=0.002, grace_s=GRACE_S) as cluster:
        cluster.submit_workload(Workload(12, places, Request(), max_bond=1024), Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        cluster.machines["m0"].slowness = 2500
        pending = cluster.until(
            lambda: (pending := cluster.run.plan.pending_checkpoint) and pending.from_retained and pending
        )
        retained = cluster.processes["n2"].core.run_shares["r1"].sites.saver.retained
        assert retained.take(pending.layer)
        cluster.until(lambda: cluster.run.plan.pending_checkpoint != pending, within_s=4)
        controller = cluster.leader().core.term.controllers["r1"]
        assert "had not been retained" in controller.why_unsaved(cluster.run, cluster.saved)
        assert cluster.until(lambda: cluster.run.plan.pending_checkpoint).from_retained
        cluster.until(lambda: cluster.saved.manifests, within_s=200)


@pytest.mark.parametrize("ailment", ["starved of CPU time", "is slow"])
@pytest.mark.parametrize("victim", ["m1", "m3"])
def test_a_slow_machine_is_named_and_gets_no_more_small_runs(ailment, victim):
    with scene(machine_count=4, grace_s=GRACE_S) as cluster:
        cluster.submit(depth=1000)  # It is only there to be asked for its status.
        cluster.world.run_for(5)
        cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
        cluster.until(lambda: not cluster.run.plan)
        owners = [f"user{k}" for k in range(8)]  # Enough to fill every node.
        seconds_for_small_runs(cluster, owners, depth=200)
        if ailment == "is slow":
            cluster.machines[victim].volume.slowness = 1000
        else:
            cluster.machines[victim].starvation = 30
        assert seconds_for_small_runs(cluster, owners, depth=24) < GRACE_S
        [warning] = cluster.status().warnings
        assert victim in warning and ailment in warning
        assert max(seconds_for_small_runs(cluster, owners, depth=24) for _ in range(3)) < 3


def test_a_run_that_cannot_load_through_a_full_disk_starts_elsewhere_at_once():
    with scene(machine_count=4, grace_s=GRACE_S) as cluster:
        cluster.submit(qubit_count=2, depth=100)
        [name] = cluster.until(lambda: cluster.run and cluster.run.plan).participants
        cluster.machine_of[name].volume.full = True
        cluster.until(lambda: cluster.run.phase == "done", within_s=5)
        assert cluster.run.restart_count == 1


@pytest.mark.parametrize("slowest_bytes_per_s", [5e6, 1.0])
def test_a_run_whose_files_cannot_be_fetched_is_soon_called_paused(monkeypatch, slowest_bytes_per_s):
    """With 1 byte a second, this small state is allowed as long as a large one."""

    def fail(*_):
        raise FetchError("timed out")

    with (
        constants_set_to({"SLOWEST_LOAD_BYTES_PER_S": slowest_bytes_per_s}),
        scene(grace_s=GRACE_S) as cluster,
    ):
        cluster.submit(depth=100)
        cluster.until(lambda: cluster.run and cluster.run.phase == "active")
        monkeypatch.setattr(Disk, "obtain", fail)
        cluster.until(lambda: cluster.status().state == "paused", within_s=15)


def test_a_run_is_paused_while_a_new_leader_has_no_room_for_its_circuit():
    """The circuit is too large for a third copy, so that some coordinator is sure to lack it."""
    with scene(machine_count=5, coordinator_count=3) as cluster, constants_set_to({"THIRD_COPY_BYTES": 0}):
        cluster.submit(depth=300)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        holders = {machine for machine, _ in cluster.files("r1/input/")}
        for machine in cluster.machines.values():
            machine.volume.full = True
        for name in cluster.coordinator_names:
            if cluster.machine_of[name] in holders:  # Or the lead would be handed to it.
                cluster.crash(cluster.processes[name], down_s=100)
        cluster.world.run_for(5)
        statuses = []
        for _ in range(40):
            cluster.world.run_for(1)
            cluster.until(cluster.leader)  # It hands over now and then, in the hope of a better disk.
            statuses.append(cluster.status())
        assert len({each.gates_done for each in statuses}) == 1
        # In the first second of a term, it has yet to find out that its disk is full.
        is_told = [each.state == "paused" and "disk" in each.reason for each in statuses]
        assert all(one or following for one, following in pairwise(is_told))
        for machine in cluster.machines.values():
            machine.volume.full = False
        cluster.finish()


def test_a_leader_whose_disk_is_nearly_full_lets_one_with_room_lead():
    with scene(coordinator_count=3, grace_s=GRACE_S) as cluster:
        cluster.submit(depth=3000)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        term, heir = cluster.store.term, max(set(cluster.coordinator_names) - {cluster.leader().name})
        [other] = set(cluster.coordinator_names) - {cluster.leader().name, heir}
        for name in other, cluster.leader().name:
            cluster.machine_of[name].free_bytes = 2**20
            cluster.world.run_for(6)
        assert (cluster.leader().name, cluster.store.term) == (heir, term + 1)
        cluster.machine_of[heir].free_bytes = 2**20
        cluster.world.run_for(30)  # Now nobody would do better.
        assert (cluster.leader().name, cluster.store.term, cluster.run.attempt) == (heir, term + 1, 1)


def test_a_leader_whose_disk_is_slow_lets_another_take_the_submissions():
    with scene(machine_count=4, coordinator_count=3, grace_s=GRACE_S) as cluster:
        old = cluster.until(cluster.leader)
        cluster.world.run_for(5)
        old.machine.volume.slowness = 1000
        assert seconds_for_small_runs(cluster, ["bo"], depth=6) < GRACE_S + 10
        assert cluster.leader() is not old
        assert max(seconds_for_small_runs(cluster, ["bo"], depth=6) for _ in range(3)) < 3


def test_a_run_that_crawls_over_slow_links_says_so():
    with scene(grace_s=GRACE_S) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        for node in cluster.living(NodeProcess):
            node._link = LinkSpeed(1e-4, 1e9)  # As measured before the links became slow.
        cluster.world.run_for(15)
        assert not cluster.status().warnings
        cluster.network.latency_s = 0.4
        cluster.until(lambda: any("waits for the links" in each for each in cluster.status().warnings), 40)
        cluster.network.latency_s = 1e-3
        cluster.until(lambda: not cluster.status().warnings, 40)


def slow_down_packets(cluster, delay_s, machines=None):
    """Those from these machines, or from all. Returns the reasons that status gives, as they come."""
    send, reasons = cluster.network.send, set()

    def send_slowly(source, address, message):
        is_slowed = isinstance(message, Envelope) and source in (machines or [source])
        cluster.world.after(delay_s if is_slowed else 0.0, send, source, address, message)

    def watch():
        reasons.add(cluster.status().reason)
        cluster.world.after(0.1, watch)

    cluster.network.send = send_slowly
    watch()
    return reasons


def show_backlogs(cluster, name, is_moving=lambda: True):
    """As if this node's sockets held large sites, whose bytes cross little by little."""
    node, peers = cluster.processes[name], tuple(cluster.run.plan.participants)
    feed = node.feed

    def feed_with_backlogs(event):
        feed(replace(event, moving_backlogs=peers) if isinstance(event, Tick) and is_moving() else event)

    node.feed = feed_with_backlogs


def test_a_link_that_has_healed_does_not_make_the_next_broken_one_part_the_workers():
    with scene(machine_count=4, grace_s=GRACE_S) as cluster:
        cluster.submit(qubit_count=20, depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        links = cluster.leader().core.roster.links
        links.see_broken("m0", "m1", cluster.machines)  # It works again at once.
        cluster.world.run_for(6 * GRACE_S)
        links.see_broken("m2", "m3", cluster.machines)
        assert not links.are_workers_apart


def test_a_run_that_needs_several_machines_leaves_one_that_is_cut_off_while_all_pass_for_apart(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.run.eligibility._of_one_machine", lambda workers, _: workers)
    with scene(machine_count=5, grace_s=GRACE_S) as cluster:
        cluster.submit(qubit_count=20, depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        links = cluster.leader().core.roster.links
        links.see_broken("m0", "m2", cluster.machines)  # It has healed, but nothing crosses it to show that.
        cluster.network.cut({"m4"}, {"m1", "m2", "m3"})
        cluster.until(lambda: links.are_workers_apart)
        cluster.until(lambda: cluster.run.plan and "n4" not in cluster.run.plan.participants, 3 * GRACE_S)


def test_a_link_that_becomes_very_slow_is_not_called_cut_off():
    with scene(grace_s=GRACE_S) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        reasons = slow_down_packets(cluster, 2.0)
        cluster.world.run_for(20)
        assert not [reason for reason in reasons if "is cut off" in reason]


def test_two_workers_are_not_apart_while_large_sites_crawl_between_them(monkeypatch):
    monkeypatch.setattr(Link, "unanswered_s", lambda *_: 0.0)
    with scene(machine_count=3, grace_s=GRACE_S) as cluster:
        cluster.until(cluster.leader)
        cluster.only_keep_files("n0")
        cluster.world.run_for(1)
        cluster.submit(qubit_count=20, depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        show_backlogs(cluster, "n1")
        reasons = slow_down_packets(cluster, 5 * GRACE_S)
        cluster.until(lambda: cluster.run.restart_count and cluster.run.plan)
        assert not cluster.leader().core.roster.links.are_workers_apart
        assert any("is very slow" in reason for reason in reasons)
        assert len(cluster.run.plan.participants) == 1


def test_a_site_that_takes_longer_to_cross_than_the_grace_period_costs_no_rollback():
    with scene(grace_s=GRACE_S) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        show_backlogs(cluster, "n1")
        reasons = slow_down_packets(cluster, 1.5 * GRACE_S, ["m1"])
        cluster.world.run_for(5 * GRACE_S)
        assert any("is very slow" in reason for reason in reasons)
        assert not any("is cut off" in reason for reason in reasons) and not cluster.run.restart_count


@pytest.mark.parametrize("moves_for_s", [8, 4])
def test_a_run_leaves_a_link_on_which_bytes_cross_but_no_site_ever_does(moves_for_s):
    """They cross for so many of every 8 seconds."""
    with scene(grace_s=GRACE_S) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        show_backlogs(cluster, "n1", lambda: cluster.world.now_s % 8 < moves_for_s)
        slow_down_packets(cluster, 1e6, ["m1"])
        cluster.until(lambda: cluster.run.attempt > 1, within_s=2.5 * GRACE_S)
        assert "n1" not in cluster.run.plan.participants


@pytest.mark.parametrize(("starvation", "least_s", "most_s"), [(1, 15, 30), (3, 50, 75)])
def test_a_gate_that_spins_is_found_by_the_cpu_time_that_it_uses(starvation, least_s, most_s):
    with scene(machine_count=1, grace_s=GRACE_S) as cluster:
        cluster.submit(depth=300)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.machines["m0"].starvation, cluster.processes["n0"].next_task = starvation, "spins"
        cluster.world.run_for(least_s)
        assert cluster.run.attempt == 1
        cluster.until(lambda: cluster.run.attempt == 2, within_s=most_s - least_s)
