"""A machine that rounds differently from the rest strands no job, and no job mixes the two."""

import pytest

from bondchain.protocol.leader.commands import Declare
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.poison import Poison, Poisoner
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.test_blame import begin, verdict_of
from tests.simulation.test_planted_bugs import BUGS, plant

USUAL_NODES = "n1", "n2", "n3", "n4"


def leave_only_the_odd_one(cluster, down_s):
    """The coordinator's machine only keeps files."""
    cluster.add_machine("odd")
    cluster.world.run_for(5)
    cluster.processes["n0"].core.leave()
    for name in USUAL_NODES:
        cluster.crash(cluster.processes[name], down_s=down_s)
    cluster.world.run_for(5)


def test_a_new_run_waits_for_the_usual_machines_and_says_so():
    with scene(machine_count=5, threads=(2,)) as cluster:
        leave_only_the_odd_one(cluster, down_s=40)
        cluster.submit(depth=20)
        cluster.world.run_for(20)
        status = cluster.status()
        assert status.state == "paused" and "waiting for m0, m1, m2, m3, m4" in status.reason
        cluster.until(lambda: cluster.run.phase == "done")
        assert cluster.run.arithmetic == "usual"


def test_it_begins_on_the_others_once_the_operator_has_given_those_up():
    with scene(machine_count=5, threads=(2,)) as cluster:
        leave_only_the_odd_one(cluster, down_s=1000)
        cluster.submit(depth=20)
        cluster.world.run_for(10)
        for name in USUAL_NODES:
            cluster.world.spawn(insist(cluster, Declare(cluster.machine_of[name].name, "gone")))
        cluster.until(lambda: cluster.run.phase == "done")
        assert cluster.run.arithmetic == "odd"


def begin_on_a_machine_that_then_goes(cluster, submit, is_far_enough):
    """It begins there because the odd machine has most threads at the time."""
    odd = cluster.add_machine("odd")
    for _ in range(3):
        cluster.add_node(odd)
    cluster.world.run_for(5)
    submit()
    cluster.until(lambda: cluster.run and cluster.run.plan and is_far_enough())
    assert cluster.run.arithmetic == "odd"
    cluster.power_off(odd)
    cluster.world.run_for(10)
    cluster.world.spawn(insist(cluster, Declare(odd.name, "gone")))


@pytest.mark.parametrize("is_ladder", [False, True])
def test_a_job_that_has_saved_nothing_begins_again_on_other_machines(is_ladder):
    def submit():
        if is_ladder:
            workload = LadderWorkload(Ladder((2, 4)), 6, brickwork(6, 200), Request(), 0)
            cluster.submit_workload(workload, Tuning())
        else:
            cluster.submit(depth=200, checkpoint_every_s=1000)

    with scene(machine_count=3, threads=(2,)) as cluster:
        begin_on_a_machine_that_then_goes(cluster, submit, lambda: True)
        ledger = cluster.observer.ledger
        cluster.until(lambda: ledger.job("r1").phase == "done")
        assert {run.arithmetic for run in ledger.runs_in("r1")} == {"usual"}


def test_a_run_with_a_checkpoint_keeps_it_and_its_arithmetic():
    with scene(machine_count=3, threads=(2,)) as cluster:
        begin_on_a_machine_that_then_goes(
            cluster, lambda: cluster.submit(depth=3000), lambda: cluster.saved.manifests
        )
        cluster.world.run_for(60)
        assert cluster.saved.manifests and "bound to arithmetic odd" in cluster.status().reason


def crashing_run_at_its_verdict(odd_count):
    """It is bound to the odd machines, which have most threads. Two usual ones stand idle beside them."""
    with scene(machine_count=2) as cluster:
        for _ in range(odd_count):
            odd = cluster.add_machine("odd")
            cluster.add_node(odd)
            cluster.add_node(odd)
        cluster.world.run_for(5)
        begin(cluster, Poisoner(cluster, Poison("crashes", site=4, clock=None)))
        cluster.until(lambda: verdict_of(cluster.run))
        assert cluster.run.arithmetic == "odd"
        return cluster.run


def test_a_run_that_crashes_the_only_machine_of_its_arithmetic_is_set_aside():
    run = crashing_run_at_its_verdict(odd_count=1)
    assert run.failure_history.is_set_aside and "on m2. " in run.failure_history.verdict


def test_a_second_machine_of_its_arithmetic_gives_the_proof_that_fails_it():
    run = crashing_run_at_its_verdict(odd_count=2)
    assert run.phase == "failed" and "on m2, m3. " in run.reason


def test_the_observer_objects_if_it_is_set_aside_in_spite_of_that_machine(monkeypatch):
    plant(monkeypatch, *BUGS["a run set aside for its first failure"][1:])
    with pytest.raises(Breach, match="was set aside"):
        crashing_run_at_its_verdict(odd_count=2)
