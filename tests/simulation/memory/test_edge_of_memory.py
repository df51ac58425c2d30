"""A verdict on memory is about the best layout that the cluster could give, and holds up nobody else."""

import math
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from bondchain.errors import OutOfMemory
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.node.spread_gates import SpreadGates
from bondchain.protocol.run.chain import RunController
from bondchain.protocol.run.quarantine import FailureTracker
from bondchain.protocol.tasks import RunGate, RunStep
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.poison import Poison
from tests.simulation.harness import processes
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.memory.test_full_nodes import small_nodes, workload
from tests.simulation.test_blame import begin, record_of
from tests.simulation.test_choosing_members import GATE_S, real_choices

TOO_LARGE = Poison("outgrows the memory", site=-1, clock=0)


def narrow_workload():
    """Its two middle sites are so large that four nodes share the state as well as any number."""
    return Workload(8, brickwork(8, 24), Request(entropies=True, exact_readout=True), 16)


def has_failed(cluster):
    return cluster.run and cluster.run.phase == "failed"


def take_away(cluster, machine, absence):
    cluster.world.run_for(3)
    if absence == "off":
        cluster.power_off(cluster.machines[machine])
    else:
        cluster.world.spawn(insist(cluster, Declare(machine, "draining")))
    cluster.world.run_for(20)


@pytest.mark.parametrize("absence", ["off", "drained"])
def test_a_run_does_not_wait_for_a_machine_that_its_layout_could_not_use(absence):
    with small_nodes(0.2, machine_count=7) as cluster:
        take_away(cluster, "m6", absence)
        cluster.observer.poisons["key0"] = TOO_LARGE
        cluster.submit_workload(narrow_workload(), Tuning())
        cluster.until(lambda: has_failed(cluster))


def test_a_run_waits_for_a_larger_machine_though_it_has_no_use_for_more():
    with small_nodes(0.2, machine_count=7) as cluster:
        cluster.machines["m6"].memory_bytes = 2**30
        take_away(cluster, "m6", "off")
        cluster.submit_workload(narrow_workload(), Tuning())
        cluster.until(lambda: cluster.run and "It may need the memory of m6" in cluster.status().reason)
        cluster.power_on(cluster.machines["m6"])
        cluster.finish()


def test_a_run_that_is_short_of_memory_leaves_others_the_nodes_that_it_cannot_use():
    with small_nodes(0.2, machine_count=7) as cluster:
        cluster.world.run_for(3)
        cluster.observer.poisons["key0"] = TOO_LARGE
        cluster.submit_workload(narrow_workload(), Tuning())
        long_run = Workload(4, brickwork(4, 20_000), Request(), 2)
        other = begin(cluster, Researcher(cluster, long_run, "bo", Tuning(run_ahead_layers=8)))
        cluster.until(lambda: has_failed(cluster))
        assert (record_of(cluster, other).phase, record_of(cluster, other).attempt) == ("active", 1)
        assert record_of(cluster, other).plan


def test_a_run_gets_a_machine_that_is_put_aside_once_it_has_run_out_on_the_others(monkeypatch):
    """By the leader's model, the others would do."""
    monkeypatch.setattr(RunController, "_needed_bytes", lambda *_: 0.0)
    with small_nodes(1.5, machine_count=4) as cluster:
        cluster.world.run_for(3)
        for name in "n2", "n3":
            cluster.leader().core.roster.outages.put_aside(name, 1e6)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase == "done")


def test_a_run_leaves_its_nodes_to_others_during_a_long_pause(monkeypatch):
    """Each of its attempts seems to have lacked m1."""

    def prospects(*arguments):
        return replace(real_prospects(*arguments), untried={"m1"})

    real_prospects = FailureTracker._prospects
    monkeypatch.setattr(FailureTracker, "_prospects", prospects)
    with small_nodes(0.3, machine_count=2) as cluster:
        cluster.observer.poisons["key0"] = TOO_LARGE
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and "It may need the memory of m1" in cluster.status().reason, 30)
        attempt = cluster.run.attempt
        other = begin(cluster, Researcher(cluster, Workload(4, brickwork(4, 2), Request(), 2), "bo"))
        cluster.until(lambda: other.is_content)
        assert cluster.run.attempt == attempt


@contextmanager
def gates_that_fit_only_in_parts(monkeypatch, least_group, lost_count=0):
    """The middle gate of r1 is refused its memory in so many attempts, and unless so many nodes share it."""

    def harm_from(node, task, result):
        share, place = node.core.run_shares.get(task.place.run), task.place
        is_large = place.run == "r1" and place.first_site == 2 and place.first_layer >= 6
        if not (share and is_large and isinstance(task, RunGate | RunStep)):
            return None
        own = share.attempt.plan.layout.range_of.get(node.name)
        is_shared = isinstance(task, RunStep) and own and len(own.group) >= least_group
        return None if is_shared and share.attempt.plan.attempt > lost_count else "outgrows the memory"

    monkeypatch.setattr(processes.NodeProcess, "_harm_from", harm_from)
    monkeypatch.setattr(processes, "error_of", lambda _, size: OutOfMemory(size, size // 2, size, False))
    # To the leader, the tiny sites are then large ones with blocks.
    sizes = {"WIDEST_UNPLANNED": 1, "SITES_PER_GATE": 2**30, "least_part_share": lambda _: 0.4}
    for name, value in sizes.items():
        monkeypatch.setattr(f"bondchain.protocol.placement.memory_groups.{name}", value)
    with scene(beside=real_choices(), machine_count=5, tick_s=0.2, gate_s=GATE_S / 2) as cluster:
        cluster.world.run_for(3)
        yield cluster


def conserving_workload(depth=10):
    return Workload(6, brickwork(6, depth), Request(start_bits="010101"), 8, symmetry="U(1)")


def test_a_run_whose_gates_fit_only_in_parts_gets_a_group_that_is_wide_enough(monkeypatch):
    with gates_that_fit_only_in_parts(monkeypatch, least_group=5, lost_count=1) as cluster:
        cluster.submit_workload(conserving_workload(), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase in ("done", "failed"), within_s=600)
        assert cluster.run.phase == "done" and cluster.run.attempt > 1
        cluster.finish()


def test_a_run_saves_its_last_state_as_it_gives_up_the_members_that_its_gates_needed(monkeypatch):
    def is_last_state_named():
        pending = cluster.run.plan.pending_checkpoints if cluster.run and cluster.run.plan else ()
        return any(each.layer == 10 for each in pending)

    traversed = Request(start_bits="010101", exact_readout=True)
    with gates_that_fit_only_in_parts(monkeypatch, least_group=2, lost_count=1) as cluster:
        workload = Workload(6, brickwork(6, 10), traversed, 8, symmetry="U(1)")
        cluster.submit_workload(workload, Tuning(checkpoint_every_s=1e6))
        cluster.until(lambda: is_last_state_named() or (cluster.run and cluster.run.phase == "done"), 600)
        assert is_last_state_named()
        cluster.finish()


@pytest.mark.parametrize("lend", [True, False])
def test_a_run_whose_gates_fit_no_group_that_it_may_have_is_failed(monkeypatch, lend):
    with gates_that_fit_only_in_parts(monkeypatch, least_group=6 if lend else 2) as cluster:
        cluster.observer.poisons["key0"] = TOO_LARGE
        cluster.submit_workload(conserving_workload(), Tuning(lend=lend))
        cluster.until(lambda: has_failed(cluster), within_s=600)


def test_a_run_keeps_the_members_that_its_gates_need_when_another_job_comes(monkeypatch):
    with gates_that_fit_only_in_parts(monkeypatch, least_group=2) as cluster:
        cluster.submit_workload(conserving_workload(depth=24), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.run.plan.layout.members)
        wide = Workload(40, brickwork(40, 40), Request(), 2)
        other = begin(cluster, Researcher(cluster, wide, "bo"))
        cluster.until(lambda: cluster.run.phase in ("done", "failed"), within_s=900)
        assert (cluster.run.phase, cluster.run.attempt) == ("done", 1)
        assert record_of(cluster, other).attempt == 1


def test_gates_of_spread_sites_go_on_though_the_books_show_no_room(monkeypatch):
    """The kernel plans a whole gate only on wide bonds, and cannot do so on headers."""

    def hands(*arguments):
        return [replace(hand, room_bytes=0) for hand in real_hands(*arguments)]

    real_hands = SpreadGates._hands
    monkeypatch.setattr(SpreadGates, "_hands", hands)
    monkeypatch.setattr("bondchain.mps.memory.WIDEST_UNPLANNED", 0)
    with (
        scene(beside=real_choices(), machine_count=5, tick_s=0.2, gate_s=GATE_S / 2) as cluster,
        constants_set_to({"OVERDRAFTS": (0.0, math.inf)}),
    ):
        cluster.world.run_for(3)
        cluster.submit_workload(conserving_workload(), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase in ("done", "failed"), within_s=600)
        assert (cluster.run.phase, cluster.run.attempt) == ("done", 1) and cluster.run.lent_tasks
