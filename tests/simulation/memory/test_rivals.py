"""Runs that each need most of the nodes' memory all get their answers."""

from itertools import combinations

import pytest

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
