"""A lender can do no harm. See harness/loans.py, and harm/lenders.py for the faults of the seeds."""

from collections import Counter
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from tests.simulation.harness.loans import loans_kept_by, small_loans

from bondchain.protocol.leader.commands import Cancel, Declare, Retune
from bondchain.protocol.tasks import RunGate, RunLentStep, RunOwnStep
from bondchain.readout.request import Request
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.lenders import OWNERS, FewOwners
from tests.simulation.harness import simulation
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import LENDERS_FROM, WITH_LOANS, simulate
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import World

GATE_S = 60.0
LENDERS = "n2", "n3", "n4"


def test_no_fault_of_a_lender_ends_an_attempt():
    tally = sum(map(simulate, range(LENDERS_FROM, LENDERS_FROM + 30)), Counter())
    assert tally["loans: answers that were used"] > 1000
    assert tally["loans: parts that were recalled after their first step"]
    assert tally["loans: answers that failed their check"] and tally["loans: RunLentStep was stopped"]


@pytest.mark.parametrize("family", ["SYMMETRIC", "SINGLE_PRECISION", "DEATHS", "LEAVERS", "BACKUPS"])
def test_all_other_faults_change_only_the_speed_of_lent_gates(family):
    first = WITH_LOANS + getattr(simulation, f"{family}_FROM")
    assert sum(simulate(seed)["loans: gates in parts"] for seed in range(first, first + 8))


@contextmanager
def lending_run():
    """Two nodes own the sites, and three lend. Every gate takes a minute on one node."""

    @contextmanager
    def substitutes():
        with patch("bondchain.protocol.run.chain.Balancer", FewOwners), small_loans(World(0), GATE_S):
            yield

    with scene(beside=substitutes(), machine_count=5, grace_s=10.0, tick_s=0.2) as cluster:
        cluster.observer.allows_rollback = False
        cluster.world.run_for(3)
        workload = Workload(4, brickwork(4, 5), Request(start_bits="0101"), 4, seed=1, symmetry="U(1)")
        cluster.submit_workload(workload, Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def tasks_of(cluster, kind):
    nodes = cluster.living(NodeProcess)
    return [(node, task) for node in nodes for task in node.tasks_under_way if isinstance(task, kind)]


def catch_a_lender(cluster, is_held=False):
    """One that owns no sites, and has just begun a first step or a later one. Returns its borrower too."""

    def look():
        for node, task in tasks_of(cluster, RunLentStep):
            is_new = task.cost_s > 4 and task.watch.term_count == 1
            if node.name in LENDERS and is_new and (task.held is not None) == is_held:
                return node, cluster.processes[node.core._lender.running[task].borrower.name]
        return None

    return cluster.until(look, within_s=10 * GATE_S)


def has_lent_to(borrower, lender):
    account = borrower.core._borrower._accounts.get(lender.name)
    return bool(account and account.loans)


def finish(cluster):
    """Returns how long the run has taken."""
    while cluster.run.phase != "done" and cluster.world.now_s < 30 * GATE_S:
        cluster.world.run_for(1.0)
    took_s = cluster.world.now_s
    cluster.finish()
    return took_s


def test_gates_are_lent_only_over_links_on_which_that_pays():
    took_s, counts = [], []
    for bytes_per_s in 1e9, 30.0:
        with lending_run() as cluster:
            for node in cluster.living(NodeProcess):
                node._link = LinkSpeed(1e-3, bytes_per_s)
            took_s.append(finish(cluster))
            counts.append(cluster.run.lent_tasks)
            assert cluster.run.lent_tasks == cluster.world.tally["loans: answers that were used"]
    assert counts[0] > 0 == counts[1] and took_s[0] < 0.8 * took_s[1]


HARMS = {
    "dies": lambda cluster, lender: cluster.crash(lender, 30.0),
    "is started again at once": lambda cluster, lender: cluster.crash(lender, 0.05),
    "hears no owner": lambda cluster, lender: cluster.network.cut(OWNERS, [lender.machine.name]),
    "is heard by no owner": lambda cluster, lender: cluster.network.cut([lender.machine.name], OWNERS),
    "is starved": lambda _, lender: setattr(lender.machine, "starvation", 50.0),
    "is drained": lambda cluster, lender: cluster.world.spawn(
        insist(cluster, Declare(lender.machine.name, "draining"))
    ),
}


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("harm", HARMS)
def test_a_lost_lender_costs_seconds_and_its_own_parts(harm, is_held):
    with lending_run() as cluster:
        lender, borrower = catch_a_lender(cluster, is_held)
        (gate,) = borrower.core._borrower.gates
        HARMS[harm](cluster, lender)
        cluster.until(lambda: not has_lent_to(borrower, lender), within_s=4)
        cluster.until(lambda: gate not in borrower.core._borrower.gates, within_s=2 * GATE_S)
        assert gate not in borrower.tasks_under_way, "the whole gate was begun again"
        cluster.network._cuts.clear()
        lender.machine.starvation = 1.0
        finish(cluster)


def test_a_lender_that_gets_on_too_slowly_is_not_waited_for():
    with lending_run() as cluster:
        lender, borrower = catch_a_lender(cluster)
        (step,) = lender.tasks_under_way
        step.watch._terms_of_try *= 30
        cluster.until(lambda: not has_lent_to(borrower, lender), within_s=4 * step.cost_s)
        cluster.until(lambda: step not in lender.tasks_under_way, within_s=2)
        finish(cluster)


def test_a_step_that_hangs_is_recalled_and_its_lender_starts_afresh():
    with lending_run() as cluster:
        lenders = [cluster.processes[name] for name in LENDERS]
        for lender in lenders:
            lender.next_lent_step = "hangs"
        finish(cluster)
        assert cluster.world.tally["nodes that quit over a hung task"] and cluster.run.attempt == 1


@pytest.mark.parametrize("forgery", ["lies", "garbles"])
def test_after_a_wrong_answer_the_gate_runs_whole_and_the_lender_gets_no_more(forgery):
    with lending_run() as cluster:
        lender, borrower = catch_a_lender(cluster)
        (gate,) = borrower.core._borrower.gates
        lender.next_lent_step = forgery
        cluster.until(lambda: gate in borrower.tasks_under_way, within_s=2 * GATE_S)
        assert cluster.world.tally["loans: answers that failed their check"] == 1
        finish(cluster)
        assert borrower.core._borrower.shunned == (lender.name,)


def test_a_late_tick_does_not_make_a_gate_give_up_on_the_offers():
    with lending_run() as cluster:
        _, borrower = catch_a_lender(cluster)
        gates = borrower.core._borrower.gates
        cluster.network.latency_s = 0.02
        (taken,) = cluster.until(lambda: [each for each in gates.values() if not each.lent], 10 * GATE_S)
        borrower.clock_offset_s += 0.4
        borrower._tick()
        cluster.world.run_for(0.2)
        assert taken.lent


def test_doubled_requests_and_answers_count_once():
    with lending_run() as cluster:
        cluster.network.doubling = 1.0
        finish(cluster)
        tally = cluster.world.tally
        assert 0 < cluster.run.lent_tasks == tally["loans: answers that were used"] == tally["loans: steps"]


def test_a_lender_frees_all_of_a_borrower_that_has_vanished():
    """No word of the leader's is needed for that."""
    with lending_run() as cluster:
        lender, _ = catch_a_lender(cluster, is_held=True)
        cluster.network.cut(OWNERS, [lender.machine.name])
        cluster.until(lambda: not loans_kept_by(lender) and not lender.tasks_under_way, within_s=6)
        assert lender.core.orders.lendings


def test_an_owner_whose_step_finds_no_memory_runs_the_gate_whole():
    with lending_run() as cluster:
        _, borrower = catch_a_lender(cluster)
        (gate,) = borrower.core._borrower.gates
        borrower.next_task = "misses its memory"
        cluster.until(lambda: gate in borrower.tasks_under_way, within_s=2 * GATE_S)
        finish(cluster)


@pytest.mark.parametrize("command", [Cancel("r1"), Retune("r1", held=True)])
def test_cancelling_or_suspending_stops_the_steps_everywhere(command):
    with lending_run() as cluster:
        catch_a_lender(cluster)
        cluster.world.run_for(3.5)  # A suspension waits for a gate that has only just begun.
        cluster.world.spawn(insist(cluster, command))
        cluster.until(lambda: not tasks_of(cluster, RunGate | RunOwnStep | RunLentStep), within_s=5)
        assert cluster.world.tally["loans: RunLentStep was stopped"]
        cluster.until(lambda: not any(map(loans_kept_by, cluster.living(NodeProcess))), within_s=1)


def test_a_borrower_that_is_drained_gives_up_its_gate_with_no_rollback():
    with lending_run() as cluster:
        _, borrower = catch_a_lender(cluster)
        cluster.world.spawn(insist(cluster, Declare(borrower.machine.name, "draining")))
        cluster.until(lambda: not (borrower.core.run_shares or borrower.tasks_under_way), within_s=8)
        finish(cluster)


def test_status_shows_a_lent_gate_as_one_task_that_gets_on():
    with lending_run() as cluster:
        _, borrower = catch_a_lender(cluster)
        (gate,), shown = borrower.core._borrower.gates, []
        place = gate.place.first_site, gate.place.first_layer
        while gate in borrower.core._borrower.gates:
            shown += [task.done for task in cluster.status().long_tasks if (task.site, task.layer) == place]
            cluster.world.run_for(2.0)
        assert len(shown) > 5 and shown == sorted(set(shown)) and shown[0] < 0.3 and shown[-1] > 0.8
