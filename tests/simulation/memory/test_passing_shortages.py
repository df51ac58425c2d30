"""Shortages of memory that are not the run's doing leave nothing behind that could fail it later."""

import pytest

from bondchain.errors import OutOfMemory
from bondchain.protocol.cluster.known_node import KnownNode
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness import processes
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.memory.test_full_nodes import small_nodes, workload


def miss_memory(monkeypatch, is_due):
    """`is_due` is given the node, the attempt and the place of a task of gates."""

    def harm_from(node, task, result):
        share = node.core.run_shares.get(task.place.run)
        if not share or task.place.work != "gates" or task.place.is_control:
            return None
        return "misses its memory" if is_due(node, share.attempt.plan.attempt, task.place) else None

    monkeypatch.setattr(processes.NodeProcess, "_harm_from", harm_from)


@pytest.mark.parametrize("count", [2, 4])
@pytest.mark.parametrize("machine_count", [1, 2])
def test_a_few_brief_shortages_in_one_batch_of_gates_cost_only_time(monkeypatch, machine_count, count):
    miss_memory(monkeypatch, lambda node, attempt, place: attempt <= count)
    with scene(machine_count=machine_count) as cluster:
        cluster.submit()
        cluster.finish()
        assert cluster.run.attempt == count + 1


@pytest.mark.parametrize("machine_count", [1, 2])
def test_any_number_of_brief_shortages_cost_only_time_while_the_run_gets_on(monkeypatch, machine_count):
    miss_memory(monkeypatch, lambda node, attempt, place: place.first_layer >= 20 * (1 + (attempt - 1) // 2))
    with scene(machine_count=machine_count) as cluster:
        cluster.submit_workload(Workload(6, brickwork(6, 200), Request()), Tuning(run_ahead_layers=8))
        cluster.finish()
        assert cluster.run.attempt > 12


@pytest.mark.parametrize("count", range(2, 7))
def test_brief_shortages_on_one_node_do_not_make_the_run_overfill_the_others(monkeypatch, count):
    def is_due(node, attempt, place):
        return node.name == "n1" and attempt <= count and place.first_layer >= 6 * attempt

    miss_memory(monkeypatch, is_due)
    with small_nodes(2.9, machine_count=2) as cluster:
        tuning = Tuning(balance=False, run_ahead_layers=2)
        cluster.submit_workload(workload(depth=6 * count + 6, entropies=True), tuning)
        cluster.finish()


@pytest.mark.parametrize("n1_share", [1.0, 0.85])
def test_shortages_that_a_run_gets_past_do_not_confine_it_to_the_larger_node(monkeypatch, n1_share):
    """The nodes measure these shortages. On one node alone the run gets nowhere."""

    def is_due(node, attempt, place):
        is_alone = len(node.core.run_shares["r1"].attempt.plan.participants) == 1
        return is_alone or (node.name == "n1" and attempt <= 6 and place.first_layer >= 20 * attempt)

    def memory_bytes(node):
        return int(node.identity.memory_bytes * (n1_share if node.identity.name == "n1" else 1))

    miss_memory(monkeypatch, is_due)
    monkeypatch.setattr(processes, "error_of", lambda _, size: OutOfMemory(size // 4, 0, size, False))
    monkeypatch.setattr(KnownNode, "memory_bytes", property(memory_bytes))
    with small_nodes(4, machine_count=2) as cluster:
        cluster.world.run_for(3)
        tuning = Tuning(balance=False, run_ahead_layers=2, checkpoint_every_s=0.1)
        cluster.submit_workload(workload(depth=140), tuning)
        cluster.finish()
        assert cluster.run.attempt > 6


@pytest.mark.parametrize("machine_count", [2, 3])
def test_other_programs_on_one_machine_do_not_make_the_run_overfill_the_others(machine_count):
    with small_nodes(6.5 / machine_count, machine_count=machine_count) as cluster:
        cluster.machines["m1"].others_bytes = int(0.8 * cluster.shape.memory_bytes)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.world.run_for(400)
        cluster.machines["m1"].others_bytes = 0
        cluster.finish()


def test_a_run_goes_on_without_the_memory_that_other_programs_hold_if_the_rest_is_enough():
    with small_nodes(4, machine_count=2) as cluster:
        cluster.machines["m1"].others_bytes = int(0.55 * cluster.shape.memory_bytes)
        cluster.submit_workload(workload(entropies=True), Tuning(balance=False))
        cluster.finish()
        assert cluster.run.attempt > 2


@pytest.mark.parametrize("sickness", ["raises", "crashes"])
def test_a_run_that_needs_the_memory_of_a_sick_machine_gets_it_once_that_is_well(sickness):
    with small_nodes(2.2, machine_count=3) as cluster:
        cluster.machines["m1"].sickness = sickness
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.world.run_for(60)
        cluster.until(lambda: "It may need the memory of m1" in cluster.status().reason)
        cluster.machines["m1"].sickness = None
        cluster.finish()


@pytest.mark.parametrize(("count", "machine_count"), [(8, 1), (16, 1), (40, 1), (40, 3)])
def test_many_brief_shortages_in_one_batch_of_gates_cost_only_time(monkeypatch, count, machine_count):
    miss_memory(monkeypatch, lambda node, attempt, place: attempt <= count)
    with scene(machine_count=machine_count) as cluster:
        cluster.submit()
        cluster.finish()


def test_a_run_whose_task_always_fails_twice_is_set_aside_and_not_failed(monkeypatch):
    def error_of(_, size_bytes):
        refusal = OutOfMemory(size_bytes // 8, size_bytes, size_bytes, False)
        refusal.has_failed_twice = True
        return refusal

    miss_memory(monkeypatch, lambda *_: True)
    monkeypatch.setattr(processes, "error_of", error_of)
    with scene(machine_count=1) as cluster:
        cluster.submit()
        with pytest.raises(Breach, match="was set aside: the bonds seem"):  # The observer reports it first.
            cluster.finish()
