"""A run that is set aside costs others nothing and can still finish. No machine's death sets one aside."""

from itertools import pairwise

import pytest

from bondchain.protocol.leader.commands import Retune
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.poison import Poison
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.test_blame import begin, computing_nodes, record_of


@pytest.fixture
def cluster():
    """Its run crashes the only machine's node, and has just been set aside."""
    with scene(machine_count=1) as cluster:
        cluster.observer.poisons["key0"] = poison = Poison("crashes")
        cluster.world.poisoned_sites.append(poison.site)
        cluster.submit(checkpoint_every_s=0.1)
        cluster.until(lambda: cluster.run and cluster.run.failure_history.is_set_aside)
        yield cluster


def next_try_s(cluster):
    attempt = cluster.run.attempt
    cluster.until(lambda: cluster.run.attempt > attempt)
    return cluster.world.now_s


def test_it_is_tried_at_doubling_intervals_and_finishes_once_its_trouble_has_passed(cluster):
    starts_s = [cluster.world.now_s, *(next_try_s(cluster) for _ in range(3))]
    for (before_s, after_s), rest_s in zip(pairwise(starts_s), [10, 20, 40], strict=True):
        assert rest_s - 1 < after_s - before_s < rest_s + 5
    cluster.world.run_for(30)
    status = cluster.status()
    assert (status.state, status.reason) == ("paused", status.set_aside)
    assert status.reason.startswith("set aside") and "SIGSEGV" in status.reason
    assert not cluster.leader().core.term.controllers

    del cluster.observer.poisons["key0"]
    cluster.until(lambda: not cluster.status().set_aside)
    assert cluster.run.phase == "active"
    cluster.finish()


@pytest.mark.parametrize("moment", ["while it rests", "during a try", "under a new leader"])
def test_it_gets_no_node_that_another_run_can_use(cluster, moment):
    if moment == "during a try":
        next_try_s(cluster)
    workload = Workload(4, brickwork(4, 4000), Request())
    other = begin(cluster, Researcher(cluster, workload, "bo", Tuning(run_ahead_layers=2)))
    attempt, began_s = cluster.run.attempt, cluster.world.now_s
    if moment == "under a new leader":
        cluster.crash(cluster.leader())
    cluster.until(lambda: record_of(cluster, other).phase == "done" or cluster.world.now_s > began_s + 40)
    assert cluster.world.now_s > began_s + 40
    assert (cluster.run.attempt, record_of(cluster, other).attempt) == (attempt, 1)
    assert cluster.status().state == "paused" and cluster.status().set_aside


@pytest.mark.parametrize("word", ["submit", "resume"])
def test_its_owner_can_take_it_up_again_at_once(cluster, word):
    del cluster.observer.poisons["key0"]
    resume = insist(cluster, Retune("r1", held=False))
    cluster.world.spawn(resume if word == "resume" else cluster._researcher._submit())
    cluster.until(lambda: cluster.run.plan and not cluster.status().set_aside, within_s=3)
    cluster.finish()


@pytest.mark.parametrize("gate_s", [0.05, 90.0], ids=["short layers", "layers of minutes"])
@pytest.mark.parametrize("death", ["of a machine", "of a node"])
def test_a_death_every_ten_seconds_is_never_held_against_a_run(death, gate_s):
    """The observer lets no healthy run be set aside. Nor may it be counted against, or made to pause."""
    with scene(machine_count=4, gate_s=gate_s, grace_s=60.0) as cluster:
        cluster.world.run_for(3)
        cluster.submit(qubit_count=12, depth=12_000 if gate_s < 1 else 4)
        for number in range(20):
            cluster.world.run_for(10)
            node = cluster.processes[f"n{1 + number % 3}"]
            node = node if gate_s > 1 else cluster.until(lambda: computing_nodes(cluster)[1:])[-1]
            attempt = cluster.run.attempt
            if death == "of a node":
                cluster.crash(node, cause="SIGKILL")
            else:
                cluster.power_off(node.machine)
                cluster.power_on(node.machine)
            cluster.until(lambda attempt=attempt: cluster.run.attempt > attempt or gate_s > 1, within_s=4)
            assert cluster.run.failure_history.count == 0 and "try again" not in cluster.status().reason
            if gate_s < 1:
                cluster.until(lambda: cluster.run.plan and len(cluster.run.plan.layout.ranges) == 4, 5)
