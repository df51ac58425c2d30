"""Nodes that spread even tiny gates over their groups. The arithmetic and their decisions are the real ones.

Only the costs are pretended, so that spreading seems to pay. A few gates seem tiny, and have their sites
gathered. In half of the seeds the parts are dealt at random. random_groups.py has the leader's side.
"""

from contextlib import ExitStack, contextmanager
from functools import partial
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from bondchain.mps.spread.plan import Finished
from bondchain.mps.watch import Stopped
from bondchain.protocol.node import spread_gates
from bondchain.protocol.tasks import PlaceBlocks, ReadBlocks, RunGate, RunStep, StepTaken, TaskDone
from bondchain.schemas.link_speed import LinkSpeed
from tests.mps.spread.dealt import deal_at_random, small_steps
from tests.simulation.harness import cluster as clusters
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.world import require

COUNT_EVERY_S = 0.4  # A step counts its work at least so often.
SLIGHT_TASK_S = 0.003  # The least that a step or a placing typically takes.


@contextmanager
def small_groups(world, gate_s=None, tiny_share=0.05):
    """Enter it last, just before the cluster is made. With no `gate_s`, gates keep their cost."""
    random, real_plan = world.separate_stream("groups"), spread_gates.plan_gate

    def plan_gate(*arguments):
        return (plan := real_plan(*arguments)) and _Watched(plan, world)

    def pair_cost_s(left, right):
        return 1e-9 if tiny_share and random.random() < tiny_share else gate_s

    changes = {
        "bondchain.protocol.node.spread_gates.plan_gate": plan_gate,
        "tests.simulation.harness.cluster.NodeProcess": type("Node", (GroupNode, clusters.NodeProcess), {}),
    }
    constants = {"SHORTEST_SPREAD_S": 1e-6, "SHORTEST_KEPT_SPREAD_S": 1e-6, "LEAST_SPREAD_GAIN": 0.0}
    constants["CARGO_BYTES"] = random.choice([1, 100, 2**24])
    constants["LEAST_KEPT_BYTES"] = world.separate_stream("kept").choice([0, 0, 200])
    constants["WINDOW_BYTES"] = world.separate_stream("window").choice([1, 2**26])
    if gate_s:
        changes["bondchain.protocol.node.gates.pair_cost_s"] = pair_cost_s
        constants["WIDEST_IN_TILES"] = random.choice([1, 1, 2])
    if world.seed % 2:
        dealer = partial(deal_at_random, np.random.default_rng(random.getrandbits(62)))
        changes["bondchain.mps.spread.plan.deal_parts"] = dealer
    if random.random() < 0.3:
        changes["bondchain.protocol.node.fetching.UNASKED_PAYLOAD_BYTES"] = 0
    with ExitStack() as stack, constants_set_to(constants), small_steps(early_share=1.2):
        for name, value in changes.items():
            stack.enter_context(patch(name, value))
        yield


class _Watched:
    """A spread gate that is counted. Real CPU times would differ from one replay to the next."""

    def __init__(self, plan, world):
        self._plan, self._tally = plan, world.tally

    def __getattr__(self, name):
        return getattr(self._plan, name)

    def take(self, report):
        if not isinstance(outcome := self._plan.take(report), Finished):
            return outcome
        self._tally["groups: spread gates"] += 1
        return Finished(*(each._replace(site=replace(each.site, cpu_s=0.0, path_s=0.0)) for each in outcome))


class GroupNode(NodeProcess):
    """Gates and steps take the time of their cost, count their work, and can be stopped."""

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        random = Random(self.core.identity.incarnation)
        self._link = LinkSpeed(self.cluster.network.latency_s, 10 ** random.uniform(6, 10))

    def _carry_out(self, effect):
        if not isinstance(effect, RunStep | PlaceBlocks | ReadBlocks | RunGate):
            return super()._carry_out(effect)
        trouble, self.next_task = self.next_task, None
        if isinstance(effect, RunStep):
            self.world.tally["groups: steps of members" if effect.is_lent else "groups: steps of owners"] += 1
            require(not self.machine.guest, "no guest is in a group", f"{self.name} computes a part")
        self.world.tally["groups: excerpts that were gathered"] += isinstance(effect, PlaceBlocks)
        self.world.tally["groups: readings of blocks"] += isinstance(effect, ReadBlocks)
        self._computing += trouble != "hangs"
        self.tasks_under_way[effect] = None
        if trouble not in ("hangs", "spins"):
            took_s = max(effect.cost_s, SLIGHT_TASK_S) * self.world.between(0.5, 1.5)
            effect.watch._terms_before_try = effect.watch.term_count
            effect.watch._terms_of_try = count = int(took_s / COUNT_EVERY_S) + 2
            self._count_work(effect, took_s / count, trouble)
        return None

    def _count_work(self, task, step_s, trouble):
        watch, count = task.watch, task.watch.term_count - task.watch._terms_before_try
        if watch.is_stopped and count and not isinstance(task, PlaceBlocks | ReadBlocks):
            self.world.tally[f"groups: {type(task).__name__} was stopped"] += 1
            self._computing -= 1
            del self.tasks_under_way[task]
            self.feed(TaskDone(task, Stopped()))
        elif count == watch._terms_of_try:
            self._finish_task(task, count * step_s, trouble)
        else:
            watch.term_count += 1
            slowed_s = step_s * self.machine.slowness * self.machine.starvation
            self.after(slowed_s, self._count_work, task, step_s, trouble)

    def _perform(self, task):
        try:
            result = super()._perform(task)
        except Stopped as error:
            return error
        if isinstance(task, ReadBlocks):
            return task.cost_s
        return result._replace(cpu_s=task.cost_s) if isinstance(result, StepTaken) else result
