"""Runs that each need most of the nodes' memory all get their answers."""

from itertools import combinations

import pytest

from bondchain.protocol.run import controller
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher
from tests.simulation.memory.test_full_nodes import small_nodes, workload
from tests.simulation.promises.ending import finish
from tests.simulation.test_blame import begin, record_of


@pytest.mark.parametrize("turn_s", [0.3, 2.0])
def test_runs_that_take_turns_with_all_nodes_never_share_one_and_both_finish(turn_s):
    with small_nodes(2.2, machine_count=3, gate_s=0.2) as cluster, constants_set_to({"TURN_S": turn_s}):
        rivals = [
            begin(cluster, Researcher(cluster, workload(depth, entropies=True), owner, Tuning()))
            for depth, owner in [(14, "ann"), (16, "bo")]
        ]

        def are_content():
            runs = [record_of(cluster, each) for each in rivals]
            plans = [run.plan for run in runs if run.plan and run.failure_history.least_threads]
            for one, other in combinations(plans, 2):
                assert not one.participants.keys() & other.participants.keys()
            return all(each.is_content for each in rivals)

        cluster.until(are_content, within_s=200)
        finish(cluster, are_content)


@pytest.mark.parametrize(("node_count", "last_attempt"), [(1, 3), (2, 6)])
def test_a_run_that_was_moved_off_nodes_has_not_had_them_though_they_are_granted_again(
    monkeypatch, node_count, last_attempt
):
    def those_that_a_rival_has_left(run, granted, state_bytes, roster):
        return granted[:node_count] if run.plan and run.attempt <= last_attempt else granted

    monkeypatch.setattr(controller, "usable_workers", those_that_a_rival_has_left)
    with (
        small_nodes(1.5, machine_count=4, gate_s=0.2) as cluster,
        constants_set_to({"PATIENCE": 4}),
    ):
        cluster.submit_workload(workload(entropies=True), Tuning(run_ahead_layers=2))
        cluster.until(lambda: cluster.run and cluster.run.attempt > last_attempt, within_s=1000)
        cluster.finish()
