"""The leader's work grows no faster than the cluster. Work is counted in lines of Python, and not in time."""

import sys
from collections import Counter
from unittest.mock import patch

from bondchain.protocol.effects import Tick
from bondchain.protocol.leader.coordinator import Coordinator
from tests.simulation.harness.scripted import scene

FEW, MANY = 100, 1000


class LineCounter:
    def __init__(self):
        self.total, self.by_function = 0, Counter()

    def call(self, function, *arguments):
        """Returns the function's value, and how many lines it took."""
        before, tracer = self.total, sys.gettrace()
        sys.settrace(self._count)
        try:
            value = function(*arguments)
        finally:
            sys.settrace(tracer)
        return value, self.total - before

    def _count(self, frame, *_):
        self.by_function[frame.f_code.co_qualname] += 1
        self.total += 1
        return self._count


def lines_for_each_machine(machine_count):
    """A run starts on all machines, saves a checkpoint, loses a machine, and loads the checkpoint again."""
    counter, tick_lines = LineCounter(), []

    def handle(core, event, handle=Coordinator.handle):
        effects, line_count = counter.call(handle, core, event)
        if isinstance(event, Tick):
            tick_lines.append(line_count)
        return effects

    with (
        patch.object(Coordinator, "handle", handle),
        scene(machine_count=machine_count, tick_s=0.3, gate_s=0.3) as cluster,
    ):
        cluster.world.trace = None
        cluster.world.run_for(1.5)
        cluster.submit(qubit_count=2 * machine_count, depth=12)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        assert len(cluster.run.plan.participants) == machine_count
        cluster.power_off(cluster.machines["m7"])
        cluster.until(lambda: cluster.run.attempt > 1)
        while (status := counter.call(cluster.status))[0].phase != "gates":
            assert status[0].ended_at is None
            cluster.world.run_for(0.5)
        lines = {
            "a second": counter.total / cluster.world.now_s,
            "the longest tick": max(tick_lines),
            "a status": status[1],
        }
        by_function = {name: count / cluster.world.now_s for name, count in counter.by_function.items()}
    return [{name: count / machine_count for name, count in each.items()} for each in (lines, by_function)]


def test_each_of_a_thousand_machines_costs_the_leader_no_more_than_each_of_a_hundred():
    (few, few_by_function), (many, many_by_function) = map(lines_for_each_machine, (FEW, MANY))
    print(few, many, sep="\n")
    # A function whose work is quadratic has ten times as much for each machine, however small it is so far.
    grown = {
        name: (few_by_function.get(name, 0), count)
        for name, count in many_by_function.items()
        if count > 3 * few_by_function.get(name, 0) + few["a second"] / 100
    }
    assert not grown
    for what, count in many.items():
        assert count <= 1.3 * few[what], what
