"""Under every fault, each member of a list is saved once, with the bits that it would have alone."""

from collections import Counter
from dataclasses import dataclass
from itertools import groupby

import pytest

from bondchain.protocol.drafts import Draft
from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.ledger import SavedBatch
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess, Process
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import LISTS_FROM, SHOTS_FROM, simulate
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import ListWorkload, Workload, brickwork

SHORT_LIST = [Workload(3, brickwork(3, 4), Request(), seed=seed) for seed in range(8)]


@pytest.mark.parametrize("first_seed", range(LISTS_FROM, LISTS_FROM + 60, 20))
def test_faults_change_only_the_speed_of_a_list(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 20)), Counter())
    assert tally["history: batch"] > 100 and tally["history: member_started"] and tally["history: restart"]


@pytest.mark.parametrize("first_seed", range(SHOTS_FROM, SHOTS_FROM + 40, 20))
def test_no_shot_is_lost_or_counted_twice(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 20)), Counter())
    assert tally["history: batch"] > 40 and tally["history: member_started"] and tally["history: restart"]


@pytest.fixture
def cluster():
    """It is in the middle of a list that has one member in each batch."""
    with scene(machine_count=3, coordinator_count=3) as cluster, constants_set_to({"LONGEST_BATCH_S": 1e-9}):
        cluster.submit_workload(ListWorkload(SHORT_LIST * 30), Tuning())
        cluster.until(lambda: cluster.saved and len(cluster.saved.batches) >= 30)
        yield cluster


def test_a_new_leader_adopts_the_batches_under_way(cluster):
    assert len(cluster.run.plan.participants) == 3
    cluster.crash(cluster.leader())
    cluster.finish()
    assert cluster.run.attempt == 1


def test_a_finished_list_runs_again_only_the_batch_that_is_lost(cluster):
    cluster.finish()
    before = set(cluster.saved.batches)
    lost = cluster.saved.batches[0]
    for machine, name in cluster.files(lost.file):
        machine.volume.rot(name)
    cluster.until(lambda: cluster.run.plan, within_s=600)
    assert [each.batches for each in cluster.run.plan.participants.values()] == [(lost.batch,)]
    cluster.finish()
    again = SavedBatch(lost.batch, lost.file.replace(".1.", ".2."))  # The same bytes, by attempt 2.
    assert set(cluster.saved.batches) == before - {lost} | {again}


def test_a_suspended_list_gives_up_its_nodes_and_goes_on_where_it_was(cluster):
    cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
    cluster.until(lambda: not cluster.run.plan)
    status = cluster.status()
    assert status.state == "paused" and 30 <= status.members_done < status.member_count == 240
    cluster.world.spawn(insist(cluster, Retune("r1", held=False)))
    cluster.finish()


def test_a_second_owner_gets_a_share_of_the_nodes(cluster):
    other = Researcher(cluster, ListWorkload(SHORT_LIST * 3), "bo")
    cluster.world.spawn(other.story())
    cluster.until(lambda: other.is_content)
    assert cluster.run.phase == "active"
    cluster.finish()


@dataclass
class HarmfulMember:
    harm: str
    reason: str

    def is_met_by(self, task, result):
        return task.place.work == "member" and task.number == 100


@pytest.mark.parametrize(
    "poison", [HarmfulMember("crashes", "it kills its nodes"), HarmfulMember("raises", "it fails")]
)
def test_a_harmful_member_quarantines_its_list_and_then_fails_it_by_name(cluster, poison):
    cluster.observer.poisons[cluster.run.spec.key] = poison
    cluster.until(lambda: cluster.run.failure_history.is_quarantined)
    cluster.until(lambda: cluster.run.phase == "failed", within_s=600)
    assert cluster.run.reason.startswith(poison.reason) and "member 100 of the list" in cluster.run.reason
    del cluster.observer.poisons[cluster.run.spec.key]
    cluster.finish()  # The researcher submits it again, and it keeps what was saved.


@pytest.fixture
def long_members(monkeypatch):
    """It is in the middle of three members, each of which takes hundreds of turns."""
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [1.0])
    members = [Workload(6, brickwork(6, 400), Request(), seed=seed) for seed in range(3)]
    with scene(machine_count=4, coordinator_count=1, gate_s=0.1) as cluster:
        cluster.submit_workload(ListWorkload(members), Tuning(max_unsaved_s=8))
        cluster.until(lambda: cluster.saved and cluster.saved.begun)
        yield cluster


def saved_gates(cluster):
    return sum(each.gates_done for each in cluster.saved.begun)


def test_long_members_keep_to_the_bound_on_unsaved_work(long_members):
    statuses = []
    for _ in range(60):
        long_members.world.run_for(0.2)
        statuses.append(long_members.status())
    assert 1 < max(each.unsaved_s for each in statuses) < 8 and not any(each.warnings for each in statuses)
    assert statuses[-1].gates_done > statuses[0].gates_done > 0 == statuses[-1].members_done
    assert len(long_members.files(".begun")) < 15  # Older ones are deleted.
    long_members.finish()


def test_short_members_that_share_a_thread_with_long_turns_keep_to_the_bound(monkeypatch):
    """Each member of r1 takes a fortieth of a turn of r2, and the two take turns on the only thread."""
    after = NodeProcess.after

    def slowly_for_r2(process, took_s, then, *arguments):
        is_long = then == process._finish_task and arguments[0].run == "r2"
        return after(process, took_s * 40 if is_long else took_s, then, *arguments)

    monkeypatch.setattr(NodeProcess, "after", slowly_for_r2)
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [0.0])
    members = [Workload(3, brickwork(3, 4), Request(), seed=seed) for seed in range(8)]
    large_batches = {"SHORTEST_BATCH_S": 1e9, "LONGEST_BATCH_S": 1e9}
    with scene(machine_count=1, gate_s=0.02) as cluster, constants_set_to(large_batches):
        cluster.submit_workload(ListWorkload(members * 100), Tuning(max_unsaved_s=8))
        cluster.until(lambda: cluster.run)
        cluster.world.spawn(Researcher(cluster, ListWorkload(members * 100), "bo").story())
        cluster.until(lambda: (other := cluster.observer.ledger.runs.get("r2")) and other.plan)
        statuses = []
        for _ in range(60):
            cluster.world.run_for(1)
            statuses.append(cluster.status())
        assert all(each.state == "running" and not each.warnings for each in statuses)
        between_saves = groupby(statuses, key=lambda each: (each.checkpoint_count, each.members_done))
        assert max(len(list(seconds)) for _, seconds in between_saves) <= 8


def test_a_restart_goes_on_in_the_middle_of_a_member(long_members):
    cluster = long_members
    cluster.world.run_for(10)
    before = saved_gates(cluster)
    cluster.crash(cluster.network.listeners[cluster.run.plan.participants[cluster.status().nodes[0]].address])
    cluster.until(lambda: cluster.run.attempt == 2)
    count = cluster.run.checkpoint_count
    cluster.until(lambda: cluster.run.checkpoint_count >= count + 3)
    assert saved_gates(cluster) > before > 50
    cluster.finish()


def test_long_members_are_suspended_at_once_and_lose_nothing(long_members):
    cluster = long_members
    cluster.world.run_for(1)
    before = cluster.status().gates_done
    cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
    cluster.until(lambda: not cluster.run.plan, within_s=5)
    assert saved_gates(cluster) >= before and not cluster.saved.batches
    cluster.world.spawn(insist(cluster, Retune("r1", held=False)))
    cluster.finish()


def test_a_list_that_waited_for_a_copy_is_not_called_idle_as_it_moves(monkeypatch):
    def fetch_no_checkpoint(process, address, name, permit):
        if "/begun-" in name and not any(reasons):
            raise ConnectionRefusedError
        yield from fetch(process, address, name, permit)

    fetch, tell, reasons = Process._fetch, Draft.tell_of_pause, set()
    monkeypatch.setattr(Process, "_fetch", fetch_no_checkpoint)
    monkeypatch.setattr(Draft, "tell_of_pause", lambda draft, why: (reasons.add(why), tell(draft, why)))
    monkeypatch.setattr(SeededRunner, "CHANCES_OF_PAUSE", [1.0])
    with scene(machine_count=4, grace_s=10.0, gate_s=0.05) as cluster:
        cluster.submit_workload(ListWorkload([Workload(3, brickwork(3, 400), Request())]), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.status().gates_done)
        [name] = cluster.run.plan.participants
        machine = cluster.machine_of[name].name
        cluster.world.spawn(insist(cluster, Declare(machine, "draining")))
        cluster.until(lambda: cluster.run.phase == "done")
        assert reasons == {"", f"a reading on {machine} waits for another machine to fetch a copy"}
        assert cluster.run.restart_count == 0


def test_a_batch_whose_checkpoint_is_lost_begins_again(long_members):
    cluster = long_members
    cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
    cluster.until(lambda: not cluster.run.plan)
    for machine, name in cluster.files(cluster.saved.begun[0].file):
        machine.volume.rot(name)
    cluster.world.spawn(insist(cluster, Retune("r1", held=False)))
    cluster.finish()


def test_status_warns_while_batches_cannot_be_saved(long_members):
    cluster = long_members
    for machine in cluster.machines.values():
        machine.volume.lasting = "hung"
    cluster.until(lambda: any("8 s of work is not saved" in each for each in cluster.status().warnings))
