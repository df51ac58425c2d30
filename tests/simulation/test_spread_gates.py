"""What the nodes of a group do. harness/groups.py makes tiny gates seem worth spreading."""

import gc
import math
import weakref
from collections import Counter
from contextlib import contextmanager
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.site import Site
from bondchain.mps.spread.plan import SpreadGate
from bondchain.protocol.leader.commands import Cancel, Declare, Retune
from bondchain.protocol.node.spread_gates import SpreadGates
from bondchain.protocol.tasks import RunStep
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.mps.symmetries import KINDS
from tests.simulation.harness.groups import small_groups
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.random_groups import random_groups
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork, draw_shots_workload
from tests.simulation.harness.world import World
from tests.simulation.test_members import member_at

GATE_S = 60.0
OWNERS = "m0", "m1"


@contextmanager
def scene_with_groups(seed, gate_s, steady_s=1e6, owners=None, tiny_share=0.0, **shape):
    world = World(seed)

    @contextmanager
    def substitutes():
        with random_groups(world, steady_s, owners), small_groups(world, gate_s, tiny_share):
            yield

    with scene(beside=substitutes(), grace_s=10.0, **shape) as cluster:
        cluster.observer.allows_rollback = False
        cluster.world.run_for(3)
        yield cluster
    cluster.world.tally.update(world.tally)


def draw_features(random):
    """A workload, and the names of what it crosses."""
    is_wide = random.random() < 0.4  # Only then do gates go over to single precision.
    qubit_count, max_bond = (13, 32) if is_wide else (random.randint(6, 10), random.choice([3, 6, 8]))
    truncation = Truncation(
        max_bond,
        threshold=random.choice([None, 1e-4 if is_wide else 1.0]),
        rule=random.choice(["plain", "compensated"]),
    )
    symmetry = None if is_wide else random.choice([None, *KINDS])
    request = Request(shots=random.choice([0, 3]), every_layers=random.choice([None, 1, 4]))
    start = None
    if random.random() < 0.4:
        before = Workload(qubit_count, brickwork(qubit_count, 3), Request(), max_bond, 1, symmetry=symmetry)
        start = [Site(site.index, site.tensor, site.schmidt) for site in before.final_sites]
    elif symmetry:
        request = replace(request, start_bits="".join(random.choices("01", k=qubit_count)))
    places, cuts = brickwork(qubit_count, 14), [qubit_count // 2]
    workload = Workload(qubit_count, places, request, truncation, random.randrange(99), start, cuts, symmetry)
    features = {
        "threshold": truncation.threshold,
        "compensation": truncation.rule == "compensated",
        "single precision": workload.points[-1].single_precision_gates,
        "samples": request.shots,
        "series": request.every_layers,
        "start state": start,
    }
    return workload, [name for name, is_there in features.items() if is_there]


def test_any_group_and_any_dealing_give_the_bits_of_one_process_with_any_two_features():
    """The observer compares each site, each point and the kept state with the reference's."""
    crossed = Counter()
    for seed in range(24):
        random = Random(seed)
        workload, features = draw_features(random)
        steady_s, machine_count = random.choice([0.5, 1e6]), random.randint(3, 7)
        with scene_with_groups(seed, 0.05, steady_s, OWNERS, 0.05, machine_count=machine_count) as cluster:
            cluster.submit_workload(workload, Tuning(checkpoint_every_s=0.3), keep_state=True)
            cluster.finish()
        if cluster.run.lent_tasks:
            crossed.update((one, other) for one in features for other in features)
    assert len(crossed) == 6**2


@pytest.mark.parametrize("number", [4, 8])
def test_shots_with_measurements_and_feed_forward_have_their_bits_on_groups(number):
    with scene_with_groups(number // 4, 0.05, owners=OWNERS[:1], machine_count=8) as cluster:
        cluster.submit_workload(draw_shots_workload(number), Tuning())
        cluster.finish()
    assert cluster.world.tally["groups: steps of members"]


@contextmanager
def run_with_long_gates(**shape):
    """Two nodes own the sites, and three are members. Every gate takes a minute on one node."""
    with scene_with_groups(1, GATE_S, owners=OWNERS, machine_count=5, tick_s=0.2, **shape) as cluster:
        workload = Workload(6, brickwork(6, 6), Request(start_bits="010101"), 4, seed=1, symmetry="U(1)")
        cluster.submit_workload(workload, Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def steps_of(cluster):
    nodes = cluster.living(NodeProcess)
    return [(node, task) for node in nodes for task in node.tasks_under_way if isinstance(task, RunStep)]


def group_of(node):
    return node.core.run_shares["r1"].sites.group


def catch_a_member(cluster):
    """One that holds bundles, and has just begun a long step. Returns that step's owner too."""

    def look():
        for node, task in steps_of(cluster):
            if (
                task.is_lent
                and task.cost_s > 10
                and task.watch.term_count == 1
                and group_of(node).bundles.held
            ):
                return node, cluster.processes[group_of(node).member.parts[task.name].owner]
        return None

    return cluster.until(look, within_s=10 * GATE_S)


def finish(cluster):
    for machine in cluster.machines.values():
        machine.slowness = 0.03
    while cluster.run.phase != "done" and cluster.world.now_s < 30 * GATE_S:
        cluster.world.run_for(1.0)
    cluster.finish()


@pytest.mark.parametrize("is_owner", [False, True])
def test_a_node_that_is_drained_hands_on_its_bundles_and_goes_within_seconds_with_no_restart(is_owner):
    with run_with_long_gates() as cluster:
        node = catch_a_member(cluster)[is_owner]
        cluster.world.spawn(insist(cluster, Declare(node.machine.name, "draining")))
        cluster.until(lambda: not (node.core.run_shares or node.tasks_under_way), within_s=8)
        finish(cluster)
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("command", [Cancel("r1"), Retune("r1", held=True)])
def test_cancelling_or_suspending_stops_the_steps_everywhere(command):
    with run_with_long_gates() as cluster:
        catch_a_member(cluster)
        cluster.world.run_for(3.5)  # A suspension waits for a gate that has only just begun.
        cluster.world.spawn(insist(cluster, command))
        cluster.until(lambda: not steps_of(cluster), within_s=5)
        assert cluster.world.tally["groups: RunStep was stopped"]


@pytest.mark.parametrize("stage", ["fetching", "weighing", "gathering"])
def test_bundles_go_with_their_attempt_and_wait_for_no_collector(stage):
    with member_at(stage) as (_, member):
        bundles = weakref.ref(group_of(member).bundles)
        gc.disable()
        try:
            member.core.run_shares["r1"].close()
            assert bundles() is None
        finally:
            gc.enable()


def test_status_shows_a_spread_gate_as_one_task_that_gets_on():
    with run_with_long_gates() as cluster:
        _, owner = catch_a_member(cluster)
        dealt, shown = group_of(owner).spread_gates.dealt, []
        name, gate = cluster.until(lambda: [each for each in dealt.items() if not each[1].done_share], 600)[0]
        place = gate.pair.left.bond, gate.pair.left.layer
        while name in dealt:
            shown += [task.done for task in cluster.status().long_tasks if (task.site, task.layer) == place]
            assert cluster.status().state == "running"
            cluster.world.run_for(2.0)
        assert len(shown) > 5 and shown == sorted(set(shown)) and shown[0] < 0.5 and shown[-1] > 0.8


def test_doubled_packets_count_once():
    with run_with_long_gates() as cluster:
        cluster.network.doubling = 1.0
        finish(cluster)
    assert cluster.world.tally["groups: steps of members"] >= 2 * cluster.run.lent_tasks > 0


def test_an_owner_deals_nothing_to_a_member_that_has_no_room():
    with scene_with_groups(0, 1.0, owners=OWNERS[:1], machine_count=3) as cluster:
        full, free = cluster.processes["n1"], cluster.processes["n2"]
        full.core._context.used_bytes = lambda: full.core._context.memory_bytes
        workload = Workload(10, brickwork(10, 12), Request(start_bits="01" * 5), 8, seed=1, symmetry="U(1)")
        cluster.submit_workload(workload, Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.plan and len(cluster.run.plan.layout.members) == 2)
        cluster.finish()
        assert free.core._lent_s > 0 == full.core._lent_s


def test_gates_that_do_not_fit_together_take_turns():
    counts, try_to_deal = [], SpreadGates._try_to_deal

    def counting(self, gate):
        is_done = try_to_deal(self, gate)
        counts.append(len(self.dealt))
        return is_done

    with scene_with_groups(0, 1.0, owners=OWNERS[:1], machine_count=3) as cluster:
        for node in cluster.living(NodeProcess):
            node.core._context.used_bytes = lambda node=node: node.core._context.memory_bytes
        workload = Workload(10, brickwork(10, 6), Request(start_bits="01" * 5), 8, seed=1, symmetry="U(1)")
        with patch.object(SpreadGates, "_try_to_deal", counting):
            cluster.submit_workload(workload, Tuning(balance=False))
            cluster.finish()
    assert max(counts) == 1 and cluster.run.attempt == 1


def test_a_gate_whose_parts_fit_nowhere_runs_whole_if_its_owner_has_room_for_that():
    deal = SpreadGate.deal

    def without_room(self, hands, *rest):
        return None if all(hand.room_bytes < math.inf for hand in hands) else deal(self, hands, *rest)

    with scene_with_groups(0, 1.0, owners=OWNERS[:1], machine_count=3) as cluster:
        workload = Workload(6, brickwork(6, 6), Request(start_bits="01" * 3), 8, seed=1, symmetry="U(1)")
        with patch.object(SpreadGate, "deal", without_room):
            cluster.submit_workload(workload, Tuning(balance=False))
            cluster.until(lambda: cluster.run and cluster.run.plan and cluster.run.plan.layout.members)
            cluster.finish()
    assert cluster.run.attempt == 1 and not cluster.world.tally["groups: spread gates"]
