"""A harmful run fails alone, and a healthy run is never failed for what machines do."""

from functools import partial

import pytest

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.drafts import Draft
from bondchain.protocol.leader import runs, upkeep
from bondchain.protocol.leader.orders import Dispatcher
from bondchain.protocol.ledger import Run
from bondchain.protocol.run.chain import RunController
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.poison import DEATHS, HARMS, Poison, Poisoner
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.promises.ending import finish


def begin(cluster, researcher):
    cluster.world.spawn(researcher.story())
    cluster.until(lambda: researcher.run and record_of(cluster, researcher).plan)
    return researcher


def record_of(cluster, researcher):
    return cluster.observer.ledger.runs[researcher.run]


def verdict_of(run):
    return run.reason if run.phase == "failed" else run.failure_history.verdict


def has_lost(run, attempt_count):
    return run.attempt - bool(run.plan) >= attempt_count


def bystanders(cluster, count):
    workload = Workload(8, brickwork(8, 120), Request())
    tuning = Tuning(checkpoint_every_s=1.0, run_ahead_layers=8)
    return [begin(cluster, Researcher(cluster, workload, f"user{k}", tuning)) for k in range(count)]


def computing_nodes(cluster):
    return [node for node in cluster.living(NodeProcess) if node.tasks_under_way]


@pytest.mark.parametrize("harm", [*HARMS, "is killed"])
@pytest.mark.parametrize("clock", [8, None], ids=["in a gate", "in a reading"])
@pytest.mark.parametrize(("machine_count", "threads"), [(1, 1), (1, 4), (2, 1), (4, 1)])
def test_a_harmful_run_fails_alone(harm, clock, machine_count, threads):
    """That it keeps its checkpoints is among the promises that the observer checks."""
    with scene(machine_count=machine_count, threads=(threads,)) as cluster:
        others = bystanders(cluster, machine_count)
        poisoner = begin(cluster, Poisoner(cluster, Poison(harm, clock=clock)))
        finish(cluster, lambda: all(each.is_content for each in [poisoner, *others]))
        assert max(record_of(cluster, each).attempt for each in others) <= 3
        run = record_of(cluster, poisoner)
        has_proof = harm == "outgrows the memory" or (harm in ("crashes", "raises") and machine_count > 1)
        assert (run.phase == "failed") == has_proof
        assert harm == "is killed" or "To fix" in (run.reason if has_proof else run.failure_history.verdict)


def test_a_failed_run_shows_how_far_it_got_and_claims_no_checkpoint_that_it_lacks(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.run.checkpoints.Checkpoints._is_due", lambda *_: False)
    with scene(machine_count=2) as cluster:
        begin(cluster, Poisoner(cluster, Poison("raises", clock=None)))
        cluster.until(lambda: cluster.run.phase == "failed")
        cluster.world.run_for(5)
        status = cluster.status()
        assert status.saved_gate_index is None and status.gates_done > status.gate_count / 2
        assert "checkpoints" not in status.reason


@pytest.mark.parametrize("stuck", range(3))
def test_a_quarantined_run_does_not_wait_for_a_node_that_another_run_cannot_leave(stuck):
    with scene(moves_per_s=0.001, machine_count=6, grace_s=10.0) as cluster:
        tuning = Tuning(balance=False, run_ahead_layers=8)
        workload = Workload(20, brickwork(20, 200), Request())
        suspect, other = (begin(cluster, Researcher(cluster, workload, who, tuning)) for who in ("ada", "bo"))
        cluster.world.run_for(2)
        nodes = [node for node in cluster.living(NodeProcess) if other.run in node.core.run_shares]
        nodes[stuck % len(nodes)].next_task = "spins"
        cluster.world.run_for(1)
        alone, *_ = cluster.until(  # A node that owns only the last site would never get a task.
            lambda: [
                node for node in computing_nodes(cluster) if node.core.run_shares.keys() == {suspect.run}
            ],
            within_s=0,  # Given time, the other node would no longer be stuck.
        )
        alone.next_task = "raises"
        cluster.until(lambda: record_of(cluster, suspect).failure_history.is_quarantined, within_s=5)
        cluster.until(lambda: record_of(cluster, suspect).plan, within_s=5)


@pytest.mark.parametrize("harm", ["is killed for its memory", "is killed"])
def test_two_harmful_runs_do_not_excuse_each_other(harm):
    with scene(machine_count=2) as cluster:
        others = bystanders(cluster, 2)
        poisoners = [begin(cluster, Poisoner(cluster, Poison(harm))) for _ in range(2)]
        finish(cluster, lambda: all(each.is_content for each in [*poisoners, *others]))
        assert max(record_of(cluster, each).attempt for each in others) <= 3


def test_a_new_leader_knows_which_run_is_suspected():
    with scene(coordinator_count=3) as cluster:
        others = bystanders(cluster, 3)
        poisoner = begin(cluster, Poisoner(cluster, Poison("crashes")))
        for count in 1, 2:
            cluster.until(
                lambda count=count: len(record_of(cluster, poisoner).failure_history.failures) == count
            )
            cluster.crash(cluster.until(cluster.leader))
        finish(cluster, lambda: all(each.is_content for each in [poisoner, *others]))
        assert record_of(cluster, poisoner).attempt == 3


@pytest.mark.parametrize("cause", ["SIGKILL", "the OOM killer", "SIGSEGV"])
@pytest.mark.parametrize("machine_count", [1, 3])
def test_a_run_whose_nodes_are_killed_at_random_finishes(machine_count, cause):
    with scene(machine_count=machine_count) as cluster:
        cluster.submit(depth=400)
        cluster.until(lambda: cluster.run)
        for _ in range(30):
            cluster.world.run_for(cluster.world.between(0.2, 3))
            cluster.until(lambda: computing_nodes(cluster) or cluster.run.phase == "done")
            if busy := computing_nodes(cluster):
                cluster.crash(cluster.world.pick(*busy), cause=cause)
        cluster.finish()


@pytest.mark.parametrize("cause", ["SIGKILL", "the OOM killer", "SIGSEGV"])
def test_kills_that_come_faster_than_one_gate_are_not_blamed_on_that_gate(cause):
    with scene(machine_count=1, gate_s=30.0, grace_s=60.0) as cluster:
        cluster.submit(qubit_count=2, depth=2)
        for _ in range(20):
            cluster.world.run_for(8)
            cluster.crash(cluster.processes["n0"], cause=cause)
        assert cluster.run.attempt > 10
        cluster.finish()


@pytest.mark.parametrize("cause", ["the run", "its machines"])
@pytest.mark.parametrize("machine_count", [1, 2])
def test_hangs_fail_a_run_only_if_they_are_its_own(monkeypatch, machine_count, cause):
    carry_out, sick = NodeProcess._carry_out, [True]

    def hanging(node, effect):
        place = getattr(effect, "place", None)
        is_met = place and (cause == "its machines" or (place.work == "reading" and place.first_site == 0))
        node.next_task = "hangs" if is_met and sick else None
        carry_out(node, effect)

    monkeypatch.setattr(NodeProcess, "_carry_out", hanging)
    with constants_set_to({"MOST_DOUBLINGS": 2}), scene(machine_count=machine_count) as cluster:
        cluster.observer.poisons["key0"] = Poison("hangs", site=-1) if cause == "the run" else None
        cluster.submit(qubit_count=4, depth=4)
        cluster.until(lambda: cluster.run and (verdict_of(cluster.run) or cluster.run.attempt > 15), 900)
        if cause == "the run":
            assert verdict_of(cluster.run).startswith("it hangs")
            assert (cluster.run.phase == "failed") == (machine_count > 1)
        else:
            sick.clear()
            cluster.finish()


def test_a_run_that_takes_whole_machines_down_is_quarantined_but_not_failed():
    with scene(machine_count=3) as cluster:
        cluster.submit(depth=400)
        for _ in range(12):
            node = cluster.until(lambda: computing_nodes(cluster))[-1]
            cluster.power_off(node.machine)
            cluster.power_on(node.machine)
        assert cluster.run.failure_history.is_quarantined
        cluster.finish()


@pytest.mark.parametrize("sickness", ["raises", *DEATHS, "finds no memory"])
@pytest.mark.parametrize(("machine_count", "sick_count"), [(2, 1), (3, 2), (12, 11)])
def test_machines_that_stay_sick_cost_only_time(sickness, machine_count, sick_count):
    with scene(machine_count=machine_count) as cluster:
        for number in range(sick_count):
            cluster.machines[f"m{number}"].sickness = sickness
        cluster.submit()
        cluster.finish()


@pytest.mark.parametrize("count", [4, 5, 12])
def test_exceptions_at_one_place_that_then_stop_cost_only_time(count):
    with scene(machine_count=2) as cluster:
        for machine in cluster.machines.values():
            machine.sickness = "raises"
        cluster.submit(qubit_count=2, depth=1)
        cluster.until(lambda: cluster.run and has_lost(cluster.run, count))
        for machine in cluster.machines.values():
            machine.sickness = None
        cluster.finish()


@pytest.mark.parametrize("sickness", ["raises", *DEATHS])
@pytest.mark.parametrize("machine_count", [1, 2, 3])
def test_a_run_waits_while_all_machines_are_sick_and_goes_on_once_any_is_well(sickness, machine_count):
    with scene(machine_count=machine_count) as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        for machine in cluster.machines.values():
            machine.sickness = sickness
        cluster.world.run_for(120)
        if sickness != "is killed":
            cluster.until(
                lambda: cluster.status().state == "paused" and "at fault" in cluster.status().reason
            )
        cluster.machines["m0"].sickness = None
        cluster.finish()


@pytest.mark.parametrize("harm", ["crashes", "raises"])
def test_a_sick_machine_does_not_shield_a_harmful_run(harm):
    with scene(machine_count=3) as cluster:
        cluster.machines["m1"].sickness = "raises"
        poisoner = begin(cluster, Poisoner(cluster, Poison(harm)))
        cluster.until(lambda: poisoner.is_content)


def test_a_run_waits_while_other_programs_have_the_memory_of_its_only_node():
    with scene(machine_count=1) as cluster:
        cluster.machines["m0"].sickness = "finds no memory"
        cluster.submit()
        cluster.world.run_for(300)
        cluster.until(lambda: cluster.status().state == "paused")
        assert "out of memory" in cluster.status().reason
        assert any("other programs" in warning for warning in cluster.status().warnings)
        cluster.machines["m0"].sickness = None
        cluster.finish()


def test_a_run_is_released_once_it_has_got_past_its_trouble():
    with scene(machine_count=2) as cluster:
        cluster.submit(depth=600)
        cluster.crash(cluster.until(lambda: computing_nodes(cluster))[0])
        cluster.until(lambda: cluster.run.failure_history.is_quarantined)
        cluster.until(lambda: not cluster.run.failure_history.is_quarantined)
        assert cluster.run.phase == "active"
        cluster.finish()


LEADERS_STEPS = [
    *((RunController, name) for name in ("__init__", "claim", "observe", "decide")),
    (Dispatcher, "_assign"),
    (runs, "estimate_claim"),
    (upkeep, "Review"),
]


def plant_exception(monkeypatch, cluster, owner, name, count):
    """The function raises when it is called about r2, so many times."""
    original, error, left = getattr(owner, name), IndexError("inflicted"), [count]
    cluster.observer.see_inflicted(error)

    def faulty(*arguments):
        runs = [each.run if isinstance(each, Draft) else each for each in arguments]
        if left[0] and any(isinstance(run, Run) and run.id == "r2" for run in runs):
            left[0] -= 1
            raise error
        return original(*arguments)

    monkeypatch.setattr(owner, name, faulty)
    return left


@pytest.mark.parametrize("step", LEADERS_STEPS, ids=lambda step: step[1])
def test_a_run_that_makes_the_leader_raise_fails_alone(monkeypatch, step):
    with scene() as cluster:
        [bystander] = bystanders(cluster, 1)
        plant_exception(monkeypatch, cluster, *step, count=10**9)
        poisoner = Poisoner(cluster, Poison("makes the leader raise", site=-1))
        cluster.world.spawn(poisoner.story())
        cluster.until(lambda: poisoner.is_content and bystander.is_content)
        assert "IndexError: inflicted" in record_of(cluster, poisoner).reason
        assert record_of(cluster, bystander).attempt == 1


@pytest.mark.parametrize("step", LEADERS_STEPS, ids=lambda step: step[1])
def test_one_exception_in_the_leader_costs_only_time(monkeypatch, step):
    with scene() as cluster:
        left = plant_exception(monkeypatch, cluster, *step, count=1)
        researchers = bystanders(cluster, 2)
        finish(cluster, lambda: all(each.is_content for each in researchers))
        assert left == [0]


@pytest.mark.parametrize("series", [None, 8], ids=["the last reading", "a series"])
def test_two_runs_that_take_turns_end_though_a_reading_outlasts_a_turn(monkeypatch, series):
    monkeypatch.setattr("tests.simulation.harness.processes.READING_S", 1.0)
    with scene(machine_count=1) as cluster, constants_set_to({"TURN_S": 2.0}):
        workload = Workload(8, brickwork(8, 16), Request(shots=2000, seed=1, every_layers=series))
        both = [begin(cluster, Researcher(cluster, workload, who, Tuning())) for who in ("ada", "bo")]
        cluster.crash(cluster.until(lambda: computing_nodes(cluster))[0])
        cluster.until(lambda: any(record_of(cluster, each).failure_history.is_quarantined for each in both))
        cluster.until(lambda: all(each.is_content for each in both), within_s=600)


@pytest.mark.parametrize("harm", ["crashes", "is killed for its memory"])
def test_other_runs_are_not_suspended_for_a_run_that_waits_for_the_node_that_it_has_killed(monkeypatch, harm):
    with scene(machine_count=1, nodes_per_machine=2, grace_s=10.0) as cluster:
        monkeypatch.setattr(cluster, "crash", partial(cluster.crash, down_s=6.0))
        workload = Workload(4, brickwork(4, 6000), Request())
        other = begin(cluster, Researcher(cluster, workload, "bo", Tuning(run_ahead_layers=8)))
        poisoner = begin(cluster, Poisoner(cluster, Poison(harm)))
        cluster.until(lambda: poisoner.is_content)
        cluster.until(lambda: record_of(cluster, other).plan)
        assert record_of(cluster, other).attempt <= (2 if harm == "crashes" else 3)


@pytest.mark.parametrize("moment", ["early on", "once it has asked for the last node"])
@pytest.mark.parametrize("slow", ["the harmful run's", "the other's"])
def test_a_slow_machine_does_not_make_a_harmful_run_cost_a_further_restart(slow, moment):
    with scene(machine_count=2, grace_s=10.0, gate_s=0.3) as cluster:
        workload, tuning = Workload(4, brickwork(4, 1500), Request()), Tuning(run_ahead_layers=2)
        other = begin(cluster, Researcher(cluster, workload, "bo", tuning))
        poisoner = begin(cluster, Poisoner(cluster, Poison("is killed for its memory")))

        def history():
            return record_of(cluster, poisoner).failure_history

        cluster.until(lambda: has_lost(record_of(cluster, poisoner), 3))
        cluster.until(lambda: moment == "early on" or history().least_threads)
        own = history().failures[-1].machine
        [machine] = {own} if slow == "the harmful run's" else cluster.machines.keys() - {own}
        cluster.leader().core.roster.backoff.add(machine, Why.STARVED, 45.0)
        cluster.until(lambda: poisoner.is_content, within_s=200)
        cluster.until(lambda: record_of(cluster, other).plan)
        assert record_of(cluster, other).attempt == 2  # Suspended once, and never killed.


@pytest.mark.parametrize("sick_s", [10, 20])
def test_two_crashing_runs_are_failed_though_all_machines_were_once_sick_and_one_gets_no_work(sick_s):
    """Each run's second witness can only be a machine that it has seen fail a control."""
    with scene(machine_count=3) as cluster:
        cluster.until(cluster.leader).core.roster.outages.put_aside("n0", 1e6)
        for machine in cluster.machines.values():
            machine.sickness = "raises"
        poisoners = [begin(cluster, Poisoner(cluster, Poison("crashes"))) for _ in range(2)]
        cluster.world.run_for(sick_s)
        for machine in cluster.machines.values():
            machine.sickness = None
        cluster.until(lambda: all(record_of(cluster, each).phase == "failed" for each in poisoners), 600)
