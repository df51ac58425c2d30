"""A cluster on which tiny gates are lent. The arithmetic and the nodes' decisions are the real ones.

Only the costs are pretended, so that lending seems to pay. The leader names lenders at random, and in half
of the seeds the parts are dealt at random too, so that even a dense gate's one part is lent.
"""

from contextlib import ExitStack, contextmanager
from itertools import islice
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from bondchain.mps.loans import BadParcel, Round, parcels
from bondchain.mps.loans.steps import StepReport
from bondchain.mps.watch import Stopped
from bondchain.protocol.node import borrower, gates
from bondchain.protocol.node.dealing import Deal
from bondchain.protocol.tasks import (
    AcceptAnswer,
    Advanced,
    LentStepDone,
    PartTask,
    Proceed,
    RunGate,
    RunLentStep,
    RunOwnStep,
    TaskDone,
)
from bondchain.schemas.link_speed import LinkSpeed
from tests.simulation.harness import cluster as clusters
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.world import require

COUNT_EVERY_S = 0.4  # A step counts its work at least so often.
SLIGHT_TASK_S = 0.003  # What it typically takes to pack a request, to accept an answer, or to proceed.
# A lender may keep a loan for so long after its borrower has given it up. Stale lists may straggle in for
# 12 s and more, and each renews its patience.
FREED_WITHIN_S = 45.0


@contextmanager
def small_loans(world, gate_s=None):
    """Enter it last, just before the cluster is made. With no `gate_s`, gates keep their cost."""
    random, real_plan = world.separate_stream("loans"), borrower.plan_gate
    steady_s = random.choice([1.0, 5.0, 1e6] if gate_s else [60.0, 1e6])

    def plan_gate(program, left, right, *rest):
        if first := real_plan(program, left, right, *rest):
            true_s = sum(step.cost_s + step.later_cost_s for step in first.steps)
            _magnify(first, gates.pair_cost_s(left.tensor, right.tensor) / true_s)
        return first

    def deal_at_random(steps, hands, sent_s=0.0):
        places = [place for place, hand in enumerate(hands) if place == 0 or hand.room_bytes > 0]
        return Deal([random.choice(places) for _ in steps], 0.0, fits=True)

    def draw_lenders(_, workers, layout):
        able = [worker.name for worker in workers if worker.link and not worker.is_guest]
        spell = world.now_s // steady_s

        def lenders_of(owner):
            for name in able:
                if name != owner and (not spell or Random(f"{owner} {name} {spell}").random() < 0.7):
                    yield name

        return {owner: list(islice(lenders_of(owner), 8)) for owner in able if owner in layout.by_node}

    changes = {
        "bondchain.protocol.node.borrower.plan_gate": plan_gate,
        "bondchain.protocol.placement.balancer.Balancer.lenders": draw_lenders,
        "bondchain.protocol.placement.balancer.Balancer.lender_threads": 32,
        "tests.simulation.harness.cluster.NodeProcess": type("Node", (LendingNode, clusters.NodeProcess), {}),
    }
    if gate_s:
        changes["bondchain.protocol.node.gates.pair_cost_s"] = lambda *_: gate_s
    if world.seed % 2:
        changes["bondchain.protocol.node.borrower.deal"] = deal_at_random
    constants = {"SHORTEST_LENT_S": 1e-3} | ({"WIDEST_IN_TILES": random.choice([1, 1, 2])} if gate_s else {})
    with ExitStack() as stack, constants_set_to(constants):
        for name, value in changes.items():
            stack.enter_context(patch(name, value))
        yield


def _magnify(gate_round, factor):
    gate_round.factor = factor
    costs = "cost_s", "fresh_cost_s", "later_cost_s"
    gate_round.steps = tuple(
        replace(step, **{name: factor * getattr(step, name) for name in costs}) for step in gate_round.steps
    )


def loans_kept_by(node):
    """For each: its borrower's name and incarnation, and its number."""
    return [
        (*key, number)
        for key, customer in node.core._lender._customers.items()
        for number in customer.entries
    ]


def loans_made_by(node):
    who, accounts = node.core.identity, node.core._borrower._accounts.values()
    return [(who.name, who.incarnation, number) for account in accounts for number in account.loans]


class LendingNode(NodeProcess):
    """Gates and steps take the time of their cost, count their work, and can be stopped."""

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        random = Random(self.core.identity.incarnation)
        self._link = LinkSpeed(self.cluster.network.latency_s, 10 ** random.uniform(6, 10))
        # As `next_task`, for its next step as a lender. One that "lies" gives wrong numbers with a right
        # checksum, and one that "garbles" has a bit flipped afterwards.
        self.next_lent_step = None
        self._unwanted_s = {}  # For how long it has kept each loan that its borrower has given up.

    def _tick(self):
        super()._tick()
        if kept := loans_kept_by(self):
            nodes = [*self.cluster.living(NodeProcess), *(each for each in self.cluster.twins if each.alive)]
            kept = set(kept).difference(*map(loans_made_by, nodes))
        self._unwanted_s = {loan: self._unwanted_s.get(loan, 0.0) + self._tick_s() for loan in kept}
        longest_s = max(self._unwanted_s.values(), default=0.0)
        require(longest_s < FREED_WITHIN_S, "loans end", f"{self.name} keeps one that nobody wants")

    def _carry_out(self, effect):
        if not isinstance(effect, PartTask | RunLentStep | RunGate):
            return super()._carry_out(effect)
        trouble, self.next_task = self.next_task, None
        if isinstance(effect, RunLentStep):
            trouble, self.next_lent_step = self.next_lent_step or trouble, None
            self.world.tally["loans: steps"] += 1
            self._check_is_allowed(self.core._lender.running[effect].borrower)
        self._computing += trouble != "hangs"
        self.tasks_under_way[effect] = None
        if trouble not in ("hangs", "spins"):
            took_s = (effect.cost_s or SLIGHT_TASK_S) * self.world.between(0.5, 1.5)
            effect.watch._terms_before_try = effect.watch.term_count
            effect.watch._terms_of_try = count = int(took_s / COUNT_EVERY_S) + 2
            self._count_work(effect, took_s / count, trouble)
        return None

    def _check_is_allowed(self, partner):
        other = self.cluster.machines[partner.machine]
        require(not (self.machine.guest or other.guest), "no guest lends", f"{self.name} to {partner.name}")
        require(self.machine.arithmetic == other.arithmetic, "one arithmetic", f"{self.name} lends")

    def _count_work(self, task, step_s, trouble):
        watch, count = task.watch, task.watch.term_count - task.watch._terms_before_try
        if watch.is_stopped and count:
            self.world.tally[f"loans: {type(task).__name__} was stopped"] += 1
            self._computing -= 1
            del self.tasks_under_way[task]
            self.feed(TaskDone(task, Stopped()))
        elif count == watch._terms_of_try:
            self._finish_task(task, count * step_s, trouble)
        else:
            watch.term_count += 1
            slowed_s = step_s * self.machine.slowness * self.machine.starvation
            self.after(slowed_s, self._count_work, task, step_s, trouble)

    def _finish_task(self, task, took_s, trouble):
        self._forgery = trouble if trouble in ("lies", "garbles") else None
        super()._finish_task(task, took_s, None if self._forgery else trouble)

    def _perform(self, task):
        tally = self.world.tally
        try:
            result = super()._perform(task)
        except Stopped as error:
            return error
        except BadParcel as error:
            if isinstance(task, AcceptAnswer):
                tally["loans: answers that failed their check"] += 1
                require(tally["loans: wrong answers"], "right answers pass", error)
            return error
        if isinstance(result, LentStepDone) and self._forgery:
            tally["loans: wrong answers"] += 1
            return result._replace(answer=_forged(result.answer, self._forgery))
        if isinstance(task, AcceptAnswer):
            tally["loans: answers that were used"] += 1
        elif isinstance(task, RunOwnStep) and task.round.steps[0].continues and task.held is None:
            tally["loans: parts that were recalled after their first step"] += 1
        elif isinstance(result, Round):
            _magnify(result, task.round.factor)
        elif isinstance(task, Proceed) and result:
            tally["loans: gates in parts"] += 1
            # Real CPU times would differ from one replay to the next.
            return Advanced([replace(site, cpu_s=0.0, path_s=0.0) for site in result.sites], result.spent)
        return result


def _forged(answer, forgery):
    if forgery == "garbles":
        whole = np.concatenate(answer)
        whole[len(whole) // 2] ^= 1
        return (whole,)
    report, arrays = parcels.unpack(answer, StepReport)
    return parcels.pack(report, [[np.roll(array, 8)] for array in arrays])
