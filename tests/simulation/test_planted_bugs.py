"""Proof that the simulator can fail: each bug is planted in one function's source, and must be caught."""

import inspect
import sys
import textwrap

import pytest

from bondchain.mps.site import write_sites
from bondchain.protocol.cluster import giving_up, losses
from bondchain.protocol.cluster.machines import Machines
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.review import Review
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.leader import jobs, status
from bondchain.protocol.leader.handover import Handover
from bondchain.protocol.node import gates
from bondchain.protocol.node.batches import BatchShare
from bondchain.protocol.node.bundles import Bundles
from bondchain.protocol.node.gates import GateQueue
from bondchain.protocol.node.group import GroupWork
from bondchain.protocol.node.link import Link, Links
from bondchain.protocol.node.member import Parts
from bondchain.protocol.node.node import Node
from bondchain.protocol.node.retained import RetainedSites
from bondchain.protocol.node.saving import Saver
from bondchain.protocol.node.sites import NodeSites
from bondchain.protocol.node.spread_gates import SpreadGates
from bondchain.protocol.run.batches import BatchController
from bondchain.protocol.run.chain import RunController
from bondchain.protocol.run.escalation import _judge_bug
from bondchain.reference.members import _Trajectories
from bondchain.results.policies import CircuitList, Shots
from bondchain.runtime import tasks
from bondchain.runtime.disk import Disk
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import (
    DYNAMIC_FROM,
    LADDERS_FROM,
    LISTS_FROM,
    MEMBERS_FROM,
    SHOTS_FROM,
    WRONG_VERDICTS_FROM,
    node_count_of,
    simulate,
)
from tests.simulation.harness.store import Store
from tests.simulation.harness.world import Breach
from tests.simulation.test_saving import holders_without_the_leader, switch_off

MOST_SEEDS = 400

# The promise that must be found broken, the function, and the text in it that is replaced.
BUGS = {
    "a trajectory's classical bits are left out of its checkpoints": (
        "whole checkpoint",
        write_sites,
        "for site in sites if site.bits}",
        "for site in ()}",
    ),
    "a trajectory draws other random numbers after a restart": (
        "exactly once",
        tasks._load_sites,
        "for_trajectory(request.seed,",
        "for_trajectory((request.seed or 0) + task.layer,",
    ),
    "shots that share their first draw": (
        "right answer",
        _Trajectories._run_shared_part,
        "truncation, first_draw)",
        "truncation, first_draw + 1)",
    ),
    "shots whose last group is left out of the means": (
        "each shot once",
        Shots.combine,
        "self._finished(results)",
        "self._finished(results)[:-1] or [results[0]]",
    ),
    "a list's batch is lost: the gap that it leaves is overlooked": (
        "no member is lost",
        BatchController._gaps,
        "for each in parts if",
        "for each in parts if first == self._member_count and",
    ),
    "a list's batch stays in the plan once it is saved, to be counted twice": (
        "each member once",
        BatchController._manage_attempt,
        "if participants != plan.participants:",
        "if list(participants) != list(plan.participants):",
    ),
    "a list's results are filed in the wrong order": (
        "right answer",
        BatchShare._write_what_is_due,
        "list(held.results.values())",
        "list(held.results.values())[::-1]",
    ),
    "a list's circuit is left out of its batch, though it has no run of its own": (
        "no member is lost",
        BatchShare.next_task,
        "task.shots_apart = tuple(",
        "task.shots_apart = (0,) * (number == 1) + tuple(",
    ),
    "shots of which one is left out of its group, though it has no run of its own": (
        "no member is lost",
        BatchShare.next_task,
        "task.shots_apart = tuple(",
        "task.shots_apart = (1,) + tuple(",
    ),
    "a list ends before its last large member has begun": (
        "no member is lost",
        CircuitList.next,
        "others[:LARGE_MEMBERS_AT_ONCE]",
        "others[: others == parts]; others = []",
    ),
    "a gate applied twice, with clocks and histories that count it once": (
        "exactly once",
        gates._take_from,
        "tracked.site = site",
        "tracked.site = site if site.clock != 5 else "
        "__import__('msgspec').structs.replace(tracked.site, tensor=site.tensor, schmidt=site.schmidt)",
    ),
    "a packet that arrives twice is delivered twice": (
        "one place",
        Link.receive,
        "packet.payload if is_new else None",
        "packet.payload",
    ),
    "a site dropped in a migration": (
        "one place",
        NodeSites.adopt_plan,
        "sorted(resting,",
        "sorted((each for each in resting if each.bond != self._attempt.owned_sites.stop),",
    ),
    "a site doubled in a migration": (
        "one place",
        NodeSites.adopt_plan,
        "self.saver.hand_on_if_leaving()",
        "self._parked |= {each.site.index: each for each in resting}\n    self.saver.hand_on_if_leaving()",
    ),
    "the sites of a site batch are lost, but for the first": (
        "one place",
        NodeSites.receive,
        "in tracked_sites]",
        "in tracked_sites[:1]]",
    ),
    "a site that a swinging cut lends out also stays where it was": (
        "one place",
        NodeSites._place,
        "leaving[node].append(tracked)",
        "leaving[node].append(tracked); "
        "node == self._attempt.plan.layout.owner(tracked.bond) or going_on.append(tracked)",
    ),
    "a tile runs past the horizon and the layers that are to be read": (
        "never stuck",
        GateQueue._put,
        "left_stop = right_stop = stop",
        "left_stop = right_stop = stop = stop + 2",
    ),
    "a site that comes out of a tile keeps the value that it went in with": (
        "never stuck",
        gates._take_from,
        "tracked.site = site",
        "tracked.site = site if site.index != 1 else tracked.site",
    ),
    "a node leaves before it has handed on its sites": (
        "one place",
        RunController._steer,
        "not may_go(name, plan, reports)",
        "each.left is None or len(reports) < len(plan.participants)",
    ),
    "a manifest committed with one copy": (
        "two copies",
        Replicator.secure,
        "all(arrived)",
        "(any if 'checkpoint' in name else all)(arrived)",
    ),
    "a manifest with mixed gate indices": (
        "whole checkpoint",
        Saver.offer,
        "snapshot.miss()",
        "snapshot.add(site)",
    ),
    "no fsync of a file": ("two copies", Disk._write, "self._system.sync(file)", "pass"),
    "no fsync of a folder": ("two copies", Disk._write, "self._system.sync_folder(folder)", "pass"),
    "a message from an old attempt accepted": (
        "one place",
        Links.open,
        "return None  # From before a restart",
        "return envelope.packet.payload  #",
    ),
    "a deposed leader's write accepted": ("deposed leader", Store.accepts, "term == self.term and ", ""),
    "a deposed leader's orders obeyed": (
        "deposed leader",
        Node._follow,
        "orders.sequence_number <= self.orders.sequence_number",
        "orders.sequence_number[0] == self.orders.sequence_number[0] and orders.sequence_number <= "
        "self.orders.sequence_number",
    ),
    "a restart from an older manifest": (
        "newest manifest",
        RunController._begin_attempt,
        "restart_point(draft.saved)",
        "draft.saved.manifests[-1] if draft.saved.manifests else restart_point(draft.saved)",
    ),
    "a silent machine taken for an empty one": (
        "nothing saved is lost",
        Machines.is_written_off,
        'return state == "gone" or',
        "return True or",
    ),
    "a checkpoint retired as soon as it is out of reach": (
        "nothing saved is lost",
        losses.is_lost,
        "or roster.machines.is_written_off(each)",
        "or roster.machines.is_written_off(each) or 'checkpoint' in name",
    ),
    "a file given up for being absent from its disks": (
        "nothing saved is lost",
        losses.is_lost,
        "is_damaged(each) or",
        "roster.machines.has(each, name) is False or",
    ),
    "a wrong verdict makes a run forget its checkpoint": (
        "giving up forgets nothing",
        giving_up.give_up,
        "retired.manifests + before.manifests",
        "before.manifests",
    ),
    "a wrong verdict is never undone": (
        "giving up forgets nothing",
        Review._take_back,
        "len(copies) == len(names)",
        "False",
    ),
    "a pause that is not reported": (
        "pauses are reported",
        status._state,
        "if stall or run.reason:",
        "if False:",
    ),
    "a value retained for a layer that its site had already passed": (
        "assertion",
        RetainedSites.newly_reached,
        "tracked.site.layer, ",
        "",
    ),
    "a run blamed for its first failure": (
        "only speed may degrade",
        _judge_bug,
        "witness_count >= needed_count and len(repeats) >= rule.repeats",
        "repeats",
    ),
    "a run set aside for its first failure": (
        "only speed may degrade",
        _judge_bug,
        "(has_no_other or cannot_move) and len(repeats) > FAILURES_KEPT / 2",
        "repeats",
    ),
    "a leader hands over to a coordinator that is no better": (
        "never stuck",
        Handover._is_better,
        "candidate.node_count > own_count",
        "candidate.node_count >= own_count",
    ),
    "a ladder ends before it has a verdict": (
        "right answer",
        JobDraft.are_done,
        "decision.is_final and ",
        "",
    ),
    "a ladder drops the points of a rung that it gives up": (
        "nothing saved is lost",
        jobs._carry_out,
        "each.park()",
        "each.park(); each.save(points=())",
    ),
    "a group's release ignores the gathers that are under way": (
        "blocks are held",
        Bundles.release,
        "release.gather_count)",
        "-self.held[name].awaited_gathers)",
    ),
    "a group's member leaves with the bundle of an idle site": (
        "blocks are held",
        GroupWork.is_empty.fget,
        "self.bundles.held or ",
        "",
    ),
    "a group's old bundles are never released": (
        "blocks are freed",
        SpreadGates._finish,
        "if tracked.spread:",
        "if False:",
    ),
    "a group's old bundles are released as soon as their gate is dealt": (
        "blocks are held",
        SpreadGates._send,
        "self.dealt[gate.name] = gate",
        "self.dealt[gate.name] = gate; left.spread and self._bundles.send_release(left.spread.bundles, 0)",
    ),
    "a group's bundle is held with other entries than its part wrote": (
        "exactly once",
        Parts.finish,
        "self._bundles.hold(name, entries,",
        "self._bundles.hold(name, entries[::-1].copy(),",
    ),
    "the rungs of a ladder go on after it was cancelled": (
        "cancelled for good",
        JobDraft.end_runs,
        "draft.end(phase, reason)",
        "pass",
    ),
}


def plant(monkeypatch, function, old, new):
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(old) == 1, f"{function.__qualname__} has changed: plant this bug anew"
    made = {}
    exec(source.replace(old, new), vars(sys.modules[function.__module__]), made)
    planted = made[function.__name__]
    monkeypatch.setattr(function, "__code__", getattr(planted, "fget", planted).__code__)


def lose_both_copies_for_a_while():
    """Only about one seed in some hundreds puts a checkpoint out of reach while the rest can go on."""
    with scene(machine_count=4) as cluster:
        cluster.submit()
        switch_off(cluster, cluster.until(lambda: holders_without_the_leader(cluster)))
        cluster.world.run_for(8)


def test_a_retirement_that_comes_too_soon_is_caught_in_a_scripted_story(monkeypatch):
    lose_both_copies_for_a_while()
    promise, *change = BUGS["a checkpoint retired as soon as it is out of reach"]
    plant(monkeypatch, *change)
    with pytest.raises(Breach, match=promise):
        lose_both_copies_for_a_while()


HASTY_BLAME = "a run blamed for its first failure"


def crash_once_in_a_lone_gate():
    """Only about one seed in some hundreds has a crash by chance whose place is one gate, and not a batch."""
    with scene(machine_count=1, gate_s=30.0, grace_s=60.0) as cluster:
        cluster.submit(qubit_count=2, depth=2)
        cluster.world.run_for(8)
        cluster.crash(cluster.processes["n0"], cause="SIGSEGV")
        cluster.finish()


def test_a_blame_that_comes_too_soon_is_caught_in_a_scripted_story(monkeypatch):
    crash_once_in_a_lone_gate()
    promise, *change = BUGS[HASTY_BLAME]
    plant(monkeypatch, *change)
    with pytest.raises(Breach, match=promise):
        crash_once_in_a_lone_gate()


@pytest.mark.parametrize("bug", [bug for bug in BUGS if bug != HASTY_BLAME])
def test_a_planted_bug_is_caught(bug, monkeypatch):
    promise, *change = BUGS[bug]
    plant(monkeypatch, *change)
    if bug.startswith("a list's batch is lost"):  # This guard would stop it before the observer saw any loss.
        plant(monkeypatch, Draft.has_all_readings.fget, ".issuperset(outline.wanted_members)", " or True")
    first = LADDERS_FROM if "ladder" in bug else LISTS_FROM if bug.startswith("a list") else 0
    first = DYNAMIC_FROM if bug.startswith("a trajectory") else first
    first = SHOTS_FROM if bug.startswith("shots") else first
    first = WRONG_VERDICTS_FROM if bug.startswith("a wrong verdict") else first
    first = MEMBERS_FROM if bug.startswith("a group") else first
    for seed in (seed for seed in range(first, first + MOST_SEEDS) if not node_count_of(seed)):
        try:
            simulate(seed)
        except Breach as breach:
            print(f"seed {seed}: {breach}")
            if breach.promise == promise:
                return
        except AssertionError:
            pass  # The code's own assertions noticed it first, but it is the observer that is on trial.
    pytest.fail(f"no seed found {promise!r} broken")
