"""Gates take minutes and sites weigh gigabytes, and the promises still hold. See harness/large_bonds.py."""

from collections import Counter
from contextlib import contextmanager
from itertools import pairwise

import pytest

from bondchain.protocol.leader.commands import Cancel, Declare, Retune
from bondchain.protocol.messages import Envelope, sites_in
from bondchain.protocol.node.retained import RetainedSites
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.large_bonds import large_bonds, weight_bytes
from tests.simulation.harness.large_sites import WIDE_SITES_ARE_NOT_RETAINED
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import LONG_GATES_FROM, simulate
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.large_losses import large_job

GATE_S = 120.0
AGES_S = 20_000.0


@contextmanager
def long_run(gate_s=GATE_S, depth=5, tuning=None, machine_count=3, every_layers=None):
    shape = {"machine_count": machine_count, "memory_bytes": 2**37, "grace_s": 10.0, "tick_s": 0.3}
    with scene(beside=large_bonds(gate_s), **shape) as cluster:
        cluster.world.run_for(3)
        request = Request(exact_readout=True, every_layers=every_layers)  # A local reading has no long steps.
        workload = Workload(8, brickwork(8, depth), request, 4)
        cluster.submit_workload(workload, tuning or Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def order(cluster, command):
    cluster.world.spawn(insist(cluster, command))


def long_tasks(cluster, *names):
    nodes = [cluster.processes[name] for name in names] or cluster.living(NodeProcess)
    return [task for node in nodes for task in node.tasks_under_way if task.is_watched]


def wait_for(cluster, condition):
    for _ in range(int(AGES_S)):
        if condition():
            return
        cluster.world.run_for(1.0)
    pytest.fail("the awaited moment never came")


def wait_until_inside(cluster, name, work="gates", layer=3):
    """Until the node has just begun such a task."""

    def is_it(task):
        return (
            task.place.work == work and task.place.first_layer >= layer and 0.02 < task.watch.fraction < 0.2
        )

    wait_for(cluster, lambda: any(map(is_it, long_tasks(cluster, name))))


def finish(cluster):
    wait_for(cluster, lambda: cluster.run.phase == "done")
    cluster.finish()


def test_status_shows_progress_inside_long_work_and_calls_none_of_it_a_stall():
    with long_run() as cluster:
        seen = []
        wait_for(cluster, lambda: seen.append(cluster.status()) or cluster.run.phase == "done")
        assert {(each.state, each.attempt) for each in seen[:-1]} == {("running", 1)}
        assert {task.work for each in seen for task in each.long_tasks} == {"gate", "reading", "write"}
        assert seen[-1].checkpoint_count > 0 and not cluster.world.tally["history: checkpoint_failed"]
        for before, after in zip(seen, seen[4:], strict=False):
            if any(task.work == "gate" and task.elapsed_s > 6 for task in after.long_tasks):
                assert after.phase_done > before.phase_done
        cluster.finish()


def test_status_shows_the_progress_of_a_series_whose_readings_hold_up_its_gates():
    with long_run(40.0, 3, every_layers=1) as cluster:
        seen, controller = [], cluster.leader().core.term.controllers[cluster.run.id]
        wait_for(cluster, lambda: seen.append(cluster.status()) or cluster.run.phase == "done")
        assert any(each.phase == "reading" and each.gates_done < each.gate_count for each in seen)
        assert controller.progress.reading_done == pytest.approx(4, abs=0.2)
        for before, after in pairwise(seen):
            if before.phase == after.phase == "reading" and before.gates_done == after.gates_done:
                assert 0 <= before.phase_done <= after.phase_done <= 1
        cluster.finish()


@pytest.mark.parametrize(("trouble", "within_s"), [("hangs", 25), ("spins", 210)])
def test_a_hang_inside_a_long_gate_is_found_in_a_time_that_does_not_grow_with_the_gate(trouble, within_s):
    with long_run() as cluster:
        wait_until_inside(cluster, "n1")
        cluster.processes["n1"].next_task = trouble
        cluster.until(lambda: cluster.run.attempt == 2, within_s)
        finish(cluster)


IN_LAPACK = pytest.mark.xfail(reason="LAPACK counts no work", raises=AssertionError, strict=True)


@pytest.mark.parametrize("uncounted_s", [0.0, pytest.param(GATE_S / 4, marks=IN_LAPACK)])
def test_a_step_of_a_reading_that_spins_is_found_as_soon_as_a_gate_would_be(uncounted_s, monkeypatch):
    monkeypatch.setattr("bondchain.readout.reading.Reading.uncounted_s", lambda *_: uncounted_s)
    with long_run(depth=4) as cluster:
        wait_until_inside(cluster, "n1", "reading", layer=2)
        cluster.processes["n1"].next_task = "spins"
        cluster.until(lambda: cluster.run.attempt == 2, 210)
        finish(cluster)


def test_a_cancellation_stops_the_gates_under_way():
    with long_run() as cluster:
        wait_until_inside(cluster, "n1")
        order(cluster, Cancel("r1"))
        cluster.until(lambda: not long_tasks(cluster), 3)


def test_a_suspension_stops_the_gates_under_way_and_the_run_goes_on_to_the_same_bits():
    with long_run() as cluster:
        wait_until_inside(cluster, "n1", layer=2)  # The next checkpoint needs this gate.
        order(cluster, Retune("r1", held=True))
        cluster.until(lambda: not long_tasks(cluster) and cluster.status().state == "paused", 5)
        order(cluster, Retune("r1", held=False))
        finish(cluster)


def test_a_suspension_saves_first_if_it_would_lose_many_layers():
    with long_run(40.0, depth=12, tuning=Tuning(balance=False, checkpoint_every_s=1e6)) as cluster:
        wait_until_inside(cluster, "n1", layer=8)
        order(cluster, Retune("r1", held=True))
        wait_for(cluster, lambda: not cluster.run.plan)
        assert cluster.saved.newest_layer >= 8


@pytest.mark.parametrize("work", ["gates", "reading"])
@pytest.mark.parametrize("cause", ["drain", "notice"])
def test_a_node_that_must_leave_hands_on_its_sites_at_once_with_no_rollback(cause, work):
    with long_run(200.0 if work == "gates" else GATE_S, depth=4) as cluster:
        wait_until_inside(cluster, "n1", work, layer=2)
        node = cluster.processes["n1"].core
        order(cluster, Declare("m1", "draining")) if cause == "drain" else node.leave()
        cluster.until(lambda: not long_tasks(cluster, "n1"), 4)
        cluster.until(lambda: not node.run_shares, 80)  # Its four sites need 70 s on the link.
        order(cluster, Declare("m1", "serving")) if cause == "drain" else cluster.crash(
            cluster.processes["n1"]
        )
        finish(cluster)
        assert cluster.run.attempt == 1


def test_a_small_job_is_done_within_seconds_although_long_gates_have_all_threads():
    with long_run(machine_count=1) as cluster:
        wait_until_inside(cluster, "n0")
        under_way = long_tasks(cluster)
        small = Researcher(cluster, Workload(4, brickwork(4, 4), Request(), 2), owner="bo")
        cluster.world.spawn(small.story())
        cluster.until(lambda: small.is_content, 10)
        assert long_tasks(cluster) == under_way


@pytest.mark.parametrize(
    ("free_gib", "fits"), [((30, 30, 30), True), ((9, 9, 9), False), ((900, 4, 4), False)]
)
def test_a_run_says_that_its_checkpoints_will_not_fit_before_its_first_long_gate(free_gib, fits):
    with long_run() as cluster:  # Its six wide sites will take 12 GiB.
        cluster.shape.gate_s = 2.0
        for machine, size_gib in zip(cluster.machines.values(), free_gib, strict=True):
            machine.volume.free_bytes = size_gib * 2**30
        warnings = set()
        cluster.until(lambda: warnings.update(cluster.status().warnings) or cluster.status().long_tasks)
        assert any("will not fit on the disks" in each for each in warnings) != fits


@pytest.mark.parametrize("least_bytes", [0, 2**28])
def test_wide_gates_wait_for_a_disk_that_falls_behind_only_if_its_values_take_much_memory(least_bytes):
    limits = {"LEAST_UNWRITTEN_BYTES": least_bytes, "UNWRITTEN_SHARE": 0}
    tuning = Tuning(checkpoint_every_s=8.0)
    with constants_set_to(limits), long_run(0.5, depth=60, tuning=tuning, machine_count=1) as cluster:
        wait_for(cluster, lambda: any(task.elapsed_s > 6 for task in cluster.status().long_tasks))
        before = cluster.status()
        cluster.world.run_for(10)
        after = cluster.status()
        assert after.state == "running" and after.long_tasks[0].work == "write"
        assert (after.gates_done == before.gates_done) == (least_bytes == 0)
        wait_for(cluster, lambda: cluster.status().gates_done > after.gates_done)
        assert cluster.run.attempt == 1


def test_a_site_that_would_take_much_of_the_room_for_old_values_is_not_retained(monkeypatch):
    sizes, add = set(), RetainedSites.add
    monkeypatch.setattr(RetainedSites, "add", lambda *call: sizes.add(call[-1].tensor.nbytes) or add(*call))
    with (
        constants_set_to({"ALWAYS_RETAINED_BYTES": 128, "LARGEST_RETAINED_SHARE": 0}),
        long_run(100.0) as cluster,
    ):
        wait_until_inside(cluster, "n1", layer=4)
    assert sizes and max(sizes) <= 128


@pytest.mark.parametrize("first", range(LONG_GATES_FROM, LONG_GATES_FROM + 24, 3))
def test_faults_change_only_the_speed(first):
    tally = sum(map(simulate, range(first, first + 3)), Counter())
    assert tally["long tasks"]


@pytest.mark.parametrize("run_ahead_layers", [None, 128])
def test_a_state_that_is_too_large_to_retain_is_saved_every_few_layers(run_ahead_layers):
    """On real processes the first layers are so quick that the horizon gets 128 ahead."""
    tuning, layers = Tuning(balance=False, checkpoint_every_s=1.0, run_ahead_layers=run_ahead_layers), {0, 14}
    with large_job(9, 14, tuning) as cluster:
        wait_for(cluster, lambda: layers.add(cluster.saved.newest_layer) or cluster.run.gates_done_at)
        assert max(after - before for before, after in pairwise(sorted(layers))) <= 4
        assert cluster.run.attempt == 1 and not cluster.world.tally["history: checkpoint_failed"]


@pytest.mark.parametrize("first", range(0, 24, 8))
def test_faults_change_only_the_speed_where_some_sites_are_too_large_to_retain(first):
    with constants_set_to(WIDE_SITES_ARE_NOT_RETAINED):
        tally = sum(map(simulate, range(first, first + 8)), Counter())
    assert tally["history: checkpoint"]


@pytest.mark.parametrize("has_heard_of_growth", [True, False])
def test_drains_in_turn_cost_no_rollback(has_heard_of_growth, monkeypatch):
    """Sites that have just grown are sent off and called back. Their grant then waits behind a duplicate."""

    def is_wide_on_n1():
        share = cluster.processes["n1"].core.run_shares.get("r1")
        return share and share.sites and weight_bytes(each.site for each in share.sites.tracked_sites())

    def send_badly(source, address, message):
        if source == "m1" and isinstance(message, Envelope):
            is_wide = weight_bytes(each.site for each in sites_in(message.packet.payload))
            for _ in range(2 if is_wide else 1):
                send(source, address, message)
        elif has_heard_of_growth or have_left or source != "m1" or not is_wide_on_n1():
            send(source, address, message)

    def drain(machine, other):
        order(cluster, Declare(machine, "draining"))
        order(cluster, Declare(other, "serving"))

    have_left = False  # Once the sites are back, a node that still lost its reports would be silent for good.
    shape = {"machine_count": 3, "memory_bytes": 2**37, "grace_s": 10.0, "tick_s": 0.3}
    with scene(beside=large_bonds(5.0), **shape) as cluster:
        cluster.world.run_for(3)
        cluster.observer.allows_rollback, send = False, cluster.network.send
        cluster.only_keep_files("n0")
        drain("m2", "m1")
        cluster.world.run_for(2)
        monkeypatch.setattr(cluster.network, "send", send_badly)
        tuning = Tuning(balance=False, checkpoint_every_s=1e6)
        places = [*brickwork(4, 2), (2, 1)]  # The last gate has both wide sites, so they leave in one packet.
        cluster.submit_workload(Workload(4, places, Request(), 4), tuning)
        cluster.until(is_wide_on_n1)
        cluster.world.run_for(1.0 if has_heard_of_growth else 0.0)
        drain("m1", "m2")
        have_left = cluster.until(lambda: not is_wide_on_n1())
        cluster.world.run_for(3)
        drain("m2", "m1")
        finish(cluster)
