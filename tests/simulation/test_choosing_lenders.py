"""The leader's side of lending. The real balancer chooses, for tiny gates that it takes for large ones."""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import pytest
from tests.simulation.harness.loans import loans_kept_by, small_loans

from bondchain.protocol.placement.balancer import Balancer
from bondchain.readout.request import Request
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_notice import give_notice
from tests.simulation.files.test_renamed_machines import declare
from tests.simulation.harm.poison import Poison
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import World
from tests.simulation.promises.ending import finish

GATE_S = 2.0


@contextmanager
def real_choices():
    changes = {
        "bondchain.protocol.placement.balancer.Balancer.lenders": Balancer.lenders,
        "bondchain.protocol.placement.balancer.Balancer.lender_threads": Balancer.lender_threads,
        "bondchain.protocol.placement.forecast.gate_cost_s": lambda left, *_: GATE_S + 0.0 * left,
        "tests.simulation.harness.loans.LinkSpeed": lambda *_: LinkSpeed(1e-3, 1e9),
    }
    with small_loans(World(0, print), GATE_S), ExitStack() as stack:
        for name, value in changes.items():
            stack.enter_context(patch(name, value))
        yield


@contextmanager
def narrow_run(lend=True, depth=60, **shape):
    """Six machines, and a chain that has at most two gates at a time."""
    with scene(beside=real_choices(), machine_count=6, tick_s=0.2, gate_s=GATE_S / 2, **shape) as cluster:
        cluster.world.run_for(3)
        workload = Workload(4, brickwork(4, depth), Request(start_bits="0101"), 4, symmetry="U(1)")
        cluster.submit_workload(workload, Tuning(lend=lend))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def lender_at_work(cluster):
    """One that has no range, at a moment when it holds a loan."""

    def names():
        nodes, participants = cluster.living(NodeProcess), cluster.run.plan.participants
        return [node.name for node in nodes if loans_kept_by(node) and node.name not in participants]

    return cluster.until(names)[0]


def finish_undisturbed(cluster):
    while cluster.run.phase == "active":
        assert cluster.status().state == "running" and cluster.world.now_s < 1000
        cluster.world.run_for(0.1)
    assert cluster.run.attempt == 1 and not cluster.run.failure_history.failures
    cluster.finish()


@pytest.mark.parametrize("lend", [True, False])
def test_idle_nodes_lend_and_are_counted_unless_the_run_forbids_it(lend):
    with narrow_run(lend) as cluster:
        cluster.world.run_for(10)
        status = cluster.status()
        assert bool(set(status.lenders) - set(status.nodes)) == bool(status.lenders) == lend
        finish_undisturbed(cluster)
        used_count = cluster.world.tally["loans: answers that were used"]
        assert cluster.run.lent_tasks == used_count and bool(used_count) == lend


@pytest.mark.parametrize("fault", ["kill", "power_off"])
def test_the_loss_of_lenders_neither_pauses_a_run_nor_is_held_against_it(fault):
    with narrow_run() as cluster:
        for _ in range(2):
            name = lender_at_work(cluster)
            getattr(cluster, fault)(cluster.machine_of[name])
            cluster.crippled.add(cluster.machine_of[name])
            for _ in range(40):
                assert cluster.status().state == "running"
                cluster.world.run_for(0.1)
            assert name not in cluster.status().lenders
        finish_undisturbed(cluster)


@pytest.mark.parametrize("how", ["drained", "given notice"])
def test_a_lender_whose_machine_is_to_go_is_free_within_seconds(how):
    with narrow_run() as cluster:
        name = lender_at_work(cluster)
        node, machine = cluster.processes[name], cluster.machine_of[name].name
        if how == "drained":
            declare(cluster, "draining", machine)
            cluster.until(lambda: not (node.core.orders.lendings or loans_kept_by(node)), within_s=2)
            cluster.until(lambda: cluster.files("DRAINED"))
        else:
            were_let_go = give_notice(cluster, [machine])
            cluster.until(lambda: name not in cluster.status().lenders, within_s=2)
            assert cluster.until(lambda: were_let_go) == {machine: True}
        finish_undisturbed(cluster)


def test_a_new_leader_names_lenders_again_and_counts_no_loan_twice():
    with narrow_run(coordinator_count=3) as cluster:
        cluster.until(lambda: cluster.world.tally["loans: answers that were used"] > 4)
        cluster.crash(cluster.leader())
        cluster.until(lambda: cluster.leader() and cluster.status().lenders, within_s=10)
        finish_undisturbed(cluster)
        assert cluster.run.lent_tasks == cluster.world.tally["loans: answers that were used"]


def test_a_job_that_comes_gets_the_lenders_within_seconds():
    with narrow_run() as cluster:
        lender_at_work(cluster)
        lenders = set(cluster.status().lenders) - cluster.run.plan.participants.keys()
        bob = Researcher(cluster, Workload(24, brickwork(24, 8), Request()), "bob")
        cluster.world.spawn(bob.story())
        runs = cluster.observer.ledger.runs
        taken = (
            cluster.until(lambda: "r2" in runs and runs["r2"].plan, within_s=3).participants.keys() & lenders
        )
        cluster.world.run_for(1)
        assert len(taken) >= 3 and not any(loans_kept_by(cluster.processes[name]) for name in taken)
        cluster.until(lambda: runs["r2"].phase == "done")
        cluster.until(lambda: taken <= set(cluster.status().lenders), within_s=20)
        finish_undisturbed(cluster)


def test_guests_and_machines_that_round_otherwise_do_not_lend():
    with narrow_run() as cluster:
        cluster.add_machine(guest=True), cluster.add_machine("other"), cluster.add_machine()
        named = set()
        cluster.until(lambda: named.update(cluster.status().lenders) or cluster.world.now_s > 30)
        assert named & {"n6", "n7", "n8"} == {"n8"}


@pytest.mark.parametrize("poisoned", ["r1", "r2"])
def test_a_quarantined_run_borrows_nothing_and_its_nodes_lend_nothing(poisoned):
    with narrow_run(depth=150) as cluster:
        lender_at_work(cluster)
        bob = Researcher(cluster, Workload(4, brickwork(4, 40), Request()), "bob")
        cluster.world.spawn(bob.story())
        runs = cluster.observer.ledger.runs
        key = cluster.until(lambda: runs.get(poisoned)).spec.key
        cluster.observer.poisons[key] = poison = Poison("raises", clock=30)
        cluster.world.poisoned_sites.append(poison.site)
        cluster.until(lambda: runs[poisoned].failure_history.is_quarantined and runs[poisoned].plan, 300)
        del cluster.observer.poisons[key]
        cluster.world.run_for(1)
        while runs[poisoned].failure_history.is_quarantined and runs[poisoned].plan:
            for node in cluster.living(NodeProcess):
                borrowing = {each.run for each in node.core.orders.lendings}
                assert poisoned not in borrowing and not (borrowing and poisoned in node.core.run_shares)
            cluster.world.run_for(0.1)
        cluster.until(lambda: all(run.phase == "done" for run in runs.values()), within_s=600)
        finish(cluster, lambda: bob.is_content)
