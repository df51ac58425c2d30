"""A point of a sweep that outgrows its node is compiled once, and becomes an ordinary run."""

from unittest.mock import patch

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.errors import OutOfMemory
from bondchain.protocol.run.batches import BatchController
from bondchain.protocol.tasks import Overran, RunMember
from bondchain.readout.request import Request
from bondchain.reference.members import MemberRunner
from bondchain.results.ladder import Ladder
from bondchain.results.members import ListOutline, ShotApart, decode_list
from bondchain.runtime.members import pool
from bondchain.schemas.shards import content_of
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_adoption import JOBS, Swaps
from tests.simulation.files.test_deleted_since_backup import repeat, restore
from tests.simulation.files.test_recomputing import recompute, take_away
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import (
    LadderWorkload,
    ListWorkload,
    Workload,
    brickwork,
    untimed_result,
)
from tests.simulation.harness.world import Breach
from tests.simulation.memory.test_heavy_shots import assembled

HEAVY_POINTS = 1, 3


def sweep_of(members):
    """Its made-up angles are the bytes of each program, backwards."""
    workload = ListWorkload(members)
    listed = decode_list(workload.request_bytes)
    points = tuple(replace(each, shape=0) for each in listed.members)
    listed = replace(listed, members=points, shapes=(b"shape",))
    workload.request_bytes, workload.outline = msgpack.encode(listed), ListOutline.of(listed)
    workload.program_bytes = b"".join(each.program_bytes[::-1] for each in members)
    return workload


def members_with(ladder):
    places, request = brickwork(8, 10), Request(("Z2",))
    if ladder:
        return [LadderWorkload(ladder, 8, places, request, seed) for seed in range(4)]
    return [Workload(8, places, request, seed=seed) for seed in range(4)]


@pytest.fixture
def cluster(monkeypatch):
    perform = NodeProcess._perform

    def overrunning(node, task):
        is_heavy = isinstance(task, RunMember) and task.number in HEAVY_POINTS and not task.shots_apart
        return Overran(0) if is_heavy else perform(node, task)

    def run(point, truncation, *_):
        circuit = point._replace(data=point.data[::-1], shape=b"")
        outcome = MemberRunner(truncation).take_turn(circuit, b"", lambda: False)
        return msgpack.encode(outcome if point.shots_apart else untimed_result(outcome))

    monkeypatch.setattr(NodeProcess, "_perform", overrunning)
    monkeypatch.setattr(pool, "run", run)
    monkeypatch.setattr(pool, "compile", lambda point, _: point.data[::-1], raising=False)
    with scene(machine_count=3, coordinator_count=3) as cluster:
        size_bytes = cluster.shape.memory_bytes
        cluster.observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))
        yield cluster


def lose_a_program(cluster):
    name = cluster.until(lambda: cluster.run.point_programs.get(HEAVY_POINTS[0]))
    for machine, each in cluster.files("r1/"):
        if each.endswith(name.rpartition("/")[2]):
            machine.volume.rot(each)
    cluster.until(lambda: name not in cluster.saved.copies, within_s=900)


@pytest.mark.parametrize("fault", [None, "leaders crash", "lost at once", "lost in the end"])
@pytest.mark.parametrize("ladder", [None, Ladder((4,), 1e-9)], ids=["plain", "tolerance"])
def test_heavy_points_become_runs_and_change_no_bit(cluster, ladder, fault):
    members, ledger = members_with(ladder), cluster.observer.ledger
    cluster.submit_workload(sweep_of(members), Tuning())
    cluster.until(lambda: "r1" in ledger.jobs)
    for count in range(len(HEAVY_POINTS) + 1) if fault == "leaders crash" else ():
        cluster.until(lambda count=count: len(cluster.run.point_programs) >= count)
        cluster.crash(cluster.until(cluster.leader))
    if fault == "lost at once":
        lose_a_program(cluster)
    cluster.finish()
    if fault == "lost in the end":
        lose_a_program(cluster)
        cluster.until(lambda: ledger.jobs["r1"].phase == "done")
    assert sorted(cluster.run.point_programs) == list(HEAVY_POINTS)
    assert all(len(cluster.saved.copies[name]) >= 2 for name in cluster.run.point_programs.values())
    for found, member in zip(assembled(cluster), members, strict=True):
        assert (found.state_digest, found.observables) == (
            member.result.state_digest,
            member.result.observables,
        )


def test_a_restored_sweep_adopts_points_that_had_become_runs_in_another_order(cluster, monkeypatch):
    def last_first(controller, draft, loss):
        """As if the later point had been the first to outgrow its node."""
        spec, listed = draft.run.spec, decode_list(workload.request_bytes)
        apart = tuple(ShotApart.of(at, listed.members[at], 0) for at in reversed(HEAVY_POINTS))
        draft.update(spec=replace(spec, outline=replace(spec.outline, shots_apart=apart)))
        return True

    def results():
        return {run.spec.inputs.member: told.ledger.saved[run.id].points for run in told.ledger.runs.values()}

    workload, told = sweep_of(members_with(None)), Swaps(cluster)
    monkeypatch.setitem(JOBS, "a sweep", lambda: workload)
    told.submit("a sweep")
    backup = told.back_up()
    assert not cluster.run.spec.outline.shots_apart
    with patch.object(BatchController, "_set_apart", last_first):
        told.finish()
    assert [each.member for each in cluster.run.spec.outline.shots_apart] == [*reversed(HEAVY_POINTS)]
    before = results()
    told.put_back(backup)
    told.finish()
    assert results() == before and all(map(before.get, HEAVY_POINTS))


@pytest.mark.parametrize("mend", [repeat, recompute])
@pytest.mark.parametrize("phase", ["active", "done"])
def test_a_sweep_that_was_deleted_since_the_backup_gets_its_programs_back(cluster, monkeypatch, phase, mend):
    members, told = members_with(None), Swaps(cluster)
    monkeypatch.setitem(JOBS, "a sweep", lambda: sweep_of(members))
    told.submit("a sweep")
    cluster.until(lambda: len(cluster.run.point_programs) == len(HEAVY_POINTS))
    told.finish() if phase == "done" else told.suspend()
    restore(told)
    assert told.ledger.job(told.id).phase == phase
    programs = told.ledger.job(told.id).point_programs.values()
    for part in [*map(content_of, programs), *["/points/"] * (phase == "done")]:
        take_away(cluster, part)
    cluster.world.run_for(20)
    mend(cluster, told.id)
    told.finish()
    assert all(len(cluster.files(name)) >= 2 for name in programs)
    assert [each.state_digest for each in assembled(cluster)] == [
        each.result.state_digest for each in members
    ]


def test_a_lost_program_is_not_replaced_by_another(cluster, monkeypatch):
    members = members_with(None)
    cluster.submit_workload(sweep_of(members), Tuning())
    cluster.until(
        lambda: "r1" in cluster.observer.ledger.jobs and HEAVY_POINTS[0] in cluster.run.point_programs
    )
    monkeypatch.setattr(
        pool,
        "compile",
        lambda point, _: (
            members[0].program_bytes if point.data[::-1] == members[1].program_bytes else point.data[::-1]
        ),
    )
    with pytest.raises(Breach, match="compiles it differently"):  # The observer is the first to report it.
        lose_a_program(cluster)
        cluster.finish()
