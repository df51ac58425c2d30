"""A shot that outgrows its node becomes a run of its own, and the job's result has the reference's bits."""

import io
from collections import Counter

import pytest
from msgspec.structs import replace

from bondchain.errors import OutOfMemory
from bondchain.protocol.cluster.known_node import KnownNode
from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.leader.status import job_status
from bondchain.protocol.node.batches import BatchShare
from bondchain.protocol.tasks import Overran, ReadBegunBatch, RunMember
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.results.members import Member, Paused
from bondchain.results.mixture import average
from bondchain.results.result import Counts, Origin, Timing
from bondchain.schemas.submission import Tuning
from bondchain.service.assembling import Assembly
from tests.frontend.test_lists import bits
from tests.mps.dynamic.chains import random_chain
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import (
    LadderWorkload,
    ListWorkload,
    ShotsWorkload,
    Workload,
    brickwork,
)
from tests.simulation.harness.world import Breach
from tests.simulation.test_blame import begin, record_of

HEAVY_SHOTS, GROUP_SIZE = {0, 5, 6, 21, 39}, 16


def new_workload():
    return ShotsWorkload(
        [random_chain(1, 5, 6)], Request(("Z1",), shots=40, seed=3), GROUP_SIZE, is_large=False
    )


@pytest.fixture(scope="module")
def workload():
    return new_workload()


def heavy_shots_in(task):
    if not isinstance(task, RunMember):
        return set()
    return {shot for shot in HEAVY_SHOTS if shot // GROUP_SIZE == task.number}.difference(task.shots_apart)


def let_heavy_shots_overrun(monkeypatch, cluster):
    perform, size_bytes = NodeProcess._perform, cluster.shape.memory_bytes

    def overrunning(node, task):
        return Overran(min(heavy)) if (heavy := heavy_shots_in(task)) else perform(node, task)

    monkeypatch.setattr(NodeProcess, "_perform", overrunning)
    cluster.observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))


@pytest.fixture
def cluster(monkeypatch, workload):
    """Its first shot has just been set apart."""
    with scene(machine_count=3, coordinator_count=3) as cluster:
        let_heavy_shots_overrun(monkeypatch, cluster)
        cluster.submit_workload(workload, Tuning())
        cluster.until(lambda: "r1" in cluster.observer.ledger.jobs)
        yield cluster


def assembled(cluster):
    def open_file(name):
        machine, _ = next(each for each in cluster.files(name) if each[0].volume.holds(name))
        process = next(each for each in cluster.living(NodeProcess) if each.machine is machine)
        with process.disk.open(name) as file:
            return io.BytesIO(file.read())

    return Assembly(cluster.observer.ledger, "r1").result(open_file)


def assert_is_the_reference(cluster, workload):
    result, expected = assembled(cluster), workload.whole[0]
    assert bits(replace(result, arithmetic=expected.arithmetic)) == bits(expected)  # Ours is made up.


@pytest.mark.parametrize("fault", [None, "leaders crash", "nodes crash"])
def test_heavy_shots_become_runs_and_change_no_bit(cluster, workload, fault):
    ledger = cluster.observer.ledger
    for count in range(1, len(HEAVY_SHOTS) + 1):
        cluster.until(lambda count=count: len(cluster.run.spec.outline.shots_apart) >= count)
        leader = cluster.until(cluster.leader)
        status = job_status(ledger, "r1", leader.core.roster, leader.core.term.controllers)
        assert status.gates_done < status.gate_count and status.members_done < status.member_count
        if fault:
            cluster.crash(
                leader if fault == "leaders crash" else cluster.world.pick(*cluster.living(NodeProcess))
            )
    cluster.finish()
    assert {each.shot for each in ledger.jobs["r1"].spec.outline.shots_apart} == HEAVY_SHOTS
    assert_is_the_reference(cluster, workload)


def test_accepting_keeps_the_groups_whose_heavy_shots_have_ended(cluster, workload):
    ledger = cluster.observer.ledger
    cluster.until(lambda: cluster.saved.batches and cluster.saved.batches[0].batch.first == 0)
    cluster.until(lambda: {0, 5, 6} <= {run.spec.inputs.shot for run in ledger.runs_in("r1") if run.ended_at})
    cluster.world.spawn(insist(cluster, Retune("r1", accept_estimate=True)))
    cluster.until(lambda: ledger.job("r1").phase == "done")
    found = assembled(cluster)
    expected = average(shot.result for shot in workload.members[: found.trajectory_count])
    assert ledger.job("r1").spec.outline.wanted and found.trajectory_count in (16, 32, 40)
    assert (found.observables, found.state_digest) == (expected.observables, expected.state_digest)


def test_a_shot_whose_result_is_lost_is_run_again(cluster, workload):
    cluster.finish()
    run = cluster.observer.ledger.runs_in("r1")[1].id
    for machine, name in cluster.files(f"{run}/points/"):
        machine.volume.rot(name)
    cluster.until(lambda: cluster.observer.ledger.jobs["r1"].phase == "active", within_s=600)
    cluster.until(lambda: cluster.observer.ledger.jobs["r1"].phase == "done")
    assert_is_the_reference(cluster, workload)


STILL_OPEN = pytest.mark.xfail(reason="it is not set apart, and its job fails", strict=True, raises=Breach)


@pytest.mark.parametrize(
    "why",
    [pytest.param("too many", marks=STILL_OPEN), pytest.param("a sorted copy", marks=STILL_OPEN), "killed"],
)
def test_every_heavy_shot_that_the_cluster_could_hold_is_run(monkeypatch, why):
    def kill_if_heavy(node, task, result):
        return "is killed for its memory" if heavy_shots_in(task) else None

    if why == "too many":
        monkeypatch.setattr("bondchain.results.members.MOST_LARGE_MEMBERS", len(HEAVY_SHOTS) - 1)
    if why == "a sorted copy":
        monkeypatch.setattr("bondchain.results.members.needs_sorted_copy", lambda *_: True)
    with scene(machine_count=3) as cluster:
        if why == "killed":
            monkeypatch.setattr(NodeProcess, "_harm_from", kill_if_heavy)
        else:
            let_heavy_shots_overrun(monkeypatch, cluster)
        cluster.submit_workload(workload := new_workload(), Tuning())
        cluster.finish()
        assert_is_the_reference(cluster, workload)


@pytest.mark.parametrize("harm", ["overruns", "is killed for its memory"])
def test_a_heavy_circuit_of_a_list_becomes_a_run_too(monkeypatch, harm):
    perform, members = NodeProcess._perform, [Workload(6, brickwork(6, 8 + at), Request()) for at in range(5)]

    def is_heavy(task):
        return isinstance(task, RunMember) and task.number == 2 and not task.shots_apart

    with scene(machine_count=3, threads=(2,)) as cluster:
        if harm == "overruns":
            size_bytes = cluster.shape.memory_bytes
            cluster.observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))
            monkeypatch.setattr(
                NodeProcess,
                "_perform",
                lambda node, task: Overran(0) if is_heavy(task) else perform(node, task),
            )
        else:
            monkeypatch.setattr(
                NodeProcess, "_harm_from", lambda _, task, __: harm if is_heavy(task) else None
            )
        cluster.submit_workload(ListWorkload(members), Tuning())
        cluster.finish()
        assert 2 in [run.spec.inputs.member for run in cluster.observer.ledger.runs_in("r1")]
        digests = [each.state_digest for each in assembled(cluster)]
        assert digests == [each.result.state_digest for each in members]


def test_circuits_that_are_all_too_heavy_for_one_small_node_move_to_the_others(monkeypatch):
    def on_a_small_node(node, task):
        is_heavy = isinstance(task, RunMember) and node.machine.name == "m0"
        return Overran(0) if is_heavy else perform(node, task)

    perform = NodeProcess._perform
    with scene(machine_count=3) as cluster:
        size_bytes = cluster.shape.memory_bytes
        told_bytes = property(lambda node: size_bytes * (1 if node.identity.machine == "m0" else 2))
        monkeypatch.setattr(KnownNode, "memory_bytes", told_bytes)
        monkeypatch.setattr(NodeProcess, "_perform", on_a_small_node)
        cluster.observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))
        cluster.submit_workload(ListWorkload([Workload(4, brickwork(4, 4), Request())] * 200), Tuning())
        cluster.finish()
        assert cluster.run.attempt > 1 and not cluster.run.spec.outline.shots_apart


@pytest.mark.parametrize("fault", [None, "leaders crash", "a rung is lost"])
@pytest.mark.parametrize(
    "ladder", [Ladder((2, 3, 4)), Ladder((4,), 1e-9), Ladder((64,), 1e-3)], ids=["caps", "missed", "met"]
)
def test_each_rung_of_a_heavy_circuit_of_a_list_becomes_a_run(monkeypatch, ladder, fault):
    perform, request = NodeProcess._perform, Request(("Z2",), every_layers=5)
    members = [LadderWorkload(ladder, 10, brickwork(10, 12), request, seed) for seed in range(4)]

    def overrunning(node, task):
        is_heavy = isinstance(task, RunMember) and task.number in (1, 3) and not task.shots_apart
        return Overran(0) if is_heavy else perform(node, task)

    def without_names(result):  # Our arithmetic is made up.
        rungs = tuple(map(without_names, result.ladder))
        return replace(result, arithmetic="", timing=Timing(), counts=Counts(), ladder=rungs)

    monkeypatch.setattr(NodeProcess, "_perform", overrunning)
    with scene(machine_count=3, coordinator_count=3) as cluster:
        size_bytes, ledger = cluster.shape.memory_bytes, cluster.observer.ledger
        cluster.observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))
        cluster.submit_workload(ListWorkload(members), Tuning())
        for count in range(2, 5) if fault == "leaders crash" else ():
            cluster.until(lambda count=count: len(ledger.runs) >= count)
            cluster.crash(cluster.until(cluster.leader))
        cluster.finish()
        if fault == "a rung is lost":
            for machine, name in cluster.files(f"r1_{ledger.jobs['r1'].decision.members[-1]}/points/"):
                machine.volume.rot(name)
            cluster.until(lambda: ledger.jobs["r1"].phase == "active", within_s=600)
            cluster.until(lambda: ledger.jobs["r1"].phase == "done")
        assert {run.spec.inputs.member for run in ledger.runs_in("r1")[1:]} == {1, 3}
        for found, member in zip(assembled(cluster), members, strict=True):
            assert bits(without_names(found)) == bits(without_names(member.result.with_origin(Origin(""))))


def test_a_shot_that_must_stay_in_one_process_fails_its_job_with_the_way_out(monkeypatch, workload):
    perform = NodeProcess._perform
    monkeypatch.setattr(
        NodeProcess,
        "_perform",
        lambda node, task: Overran(0) if isinstance(task, RunMember) else perform(node, task),
    )
    monkeypatch.setattr(Member, "needs_one_process", property(lambda member: True))
    with scene(machine_count=3, coordinator_count=3) as cluster:
        size_bytes = cluster.shape.memory_bytes
        cluster.observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))
        cluster.submit_workload(workload, Tuning())
        # The observer does not know that the shot is too large, so it is the first to report the failure.
        with pytest.raises(Breach, match=r"(?s)r1 failed: the bonds have outgrown.*--keep-order"):
            cluster.finish()


def test_of_members_that_are_in_each_others_way_the_furthest_keeps_its_work(monkeypatch):
    """A member that has hardly begun is refused its memory for as long as another is paused."""
    perform, begun = NodeProcess._perform, Counter()

    def refusing(node, task):
        if not isinstance(task, RunMember):
            return perform(node, task)
        paused = {number: each for _, number, each in node.core.run_shares["r1"]._paused()}
        has_ended = begun[2] and 2 not in paused and begun["refusals"]
        if task.number == 0 and not has_ended:
            if 2 not in paused or paused[2].gates_done < 100:
                return Paused(perform(node, replace(task, bookmark=b"")).data, 0, 0.0)
            begun["refusals"] += 1
            return OutOfMemory(task.memory_bytes, 0, node.cluster.shape.memory_bytes, False)
        begun[task.number] += not task.bookmark
        return perform(node, task)

    monkeypatch.setattr(NodeProcess, "_perform", refusing)
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [1.0])
    members = [Workload(6, brickwork(6, depth), Request()) for depth in (4, 2, 100, 2)]
    with scene(machine_count=1, threads=(2,)) as cluster, constants_set_to({"LONGEST_BATCH_S": 1e-9}):
        cluster.submit_workload(ListWorkload(members), Tuning())
        cluster.finish()
        assert (begun[2], cluster.run.attempt) == (1, 1)


def test_a_node_takes_up_the_checkpoint_of_another_once_it_has_room(monkeypatch):
    """A machine is drained. The others can read a checkpoint only while they have no member in memory."""
    finish, refusals = BatchShare.finish, []

    def refusing(share, task, result):
        if isinstance(task, ReadBegunBatch) and isinstance(result, list) and share.held_bytes():
            size_bytes = cluster.shape.memory_bytes
            refusals.append(result := OutOfMemory(size_bytes // 2, size_bytes // 4, size_bytes, False))
            cluster.observer.see_inflicted(result)
        finish(share, task, result)

    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [1.0])
    monkeypatch.setattr(BatchShare, "finish", refusing)
    members = [Workload(6, brickwork(6, 200), Request(), seed=seed) for seed in range(3)]
    with scene(machine_count=3, gate_s=0.1) as cluster, constants_set_to({"LONGEST_BATCH_S": 1e-9}):
        cluster.submit_workload(ListWorkload(members), Tuning(max_unsaved_s=4))
        cluster.until(lambda: cluster.saved and len(cluster.saved.begun) == 3)
        cluster.world.spawn(insist(cluster, Declare("m2", "draining")))
        cluster.finish()
        assert (len(refusals), cluster.run.attempt) == (1, 1)


def test_shots_that_are_set_apart_cost_other_runs_at_most_two_restarts_between_them(monkeypatch):
    def kill_unless_spread(node, task, result):
        share = node.core.run_shares.get(task.place.run)
        is_a_shot = task.place.run.startswith("r2_") and task.place.work == "gates"
        is_crammed = is_a_shot and share and share.attempt.plan.attempt == 1  # It has yet to be spread.
        return "is killed for its memory" if is_crammed or heavy_shots_in(task) else None

    monkeypatch.setattr(NodeProcess, "_harm_from", kill_unless_spread)
    with scene(machine_count=2, gate_s=0.2) as cluster:
        long_run, tuning = Workload(4, brickwork(4, 1000), Request()), Tuning(run_ahead_layers=2)
        other = begin(cluster, Researcher(cluster, long_run, "bo", tuning))
        job = begin(cluster, Researcher(cluster, new_workload(), "ada"))
        cluster.until(lambda: job.is_content or record_of(cluster, other).attempt > 3, within_s=600)
        assert record_of(cluster, other).attempt <= 3
