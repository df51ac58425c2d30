"""What happens to a member changes only the speed. See harm/members.py, and harness/groups.py."""

from collections import Counter
from contextlib import contextmanager
from functools import cache

import pytest

from bondchain.protocol.leader.commands import Declare
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_notice import give_notice
from tests.simulation.harm.members import ALL_STAGES, OWNERS, STAGES, members_at
from tests.simulation.harness import simulation
from tests.simulation.harness.groups import small_groups
from tests.simulation.harness.people import insist
from tests.simulation.harness.random_groups import random_groups
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import MEMBERS_FROM, WITH_GROUPS, simulate
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import World

GATE_S = 0.5
SLICING, LEAVING = (
    ("waiting for other slices", "pausing a gather for rows", "between its sheaves"),
    "being emptied",
)
EARLY = "finding before the choice"


def test_members_are_harmed_at_every_stage_and_all_answers_are_right():
    tally = sum(map(simulate, range(MEMBERS_FROM, MEMBERS_FROM + 32)), Counter())
    assert tally["groups: spread gates"] > 500 and tally["groups: counts of bundles at rest"] > 100
    assert sum(tally[f"members that were harmed while {stage}"] > 0 for stage in STAGES) >= 6


@pytest.mark.parametrize(
    "family", ["SYMMETRIC", "DYNAMIC", "SINGLE_PRECISION", "DEATHS", "LEAVERS", "BACKUPS"]
)
def test_all_other_faults_change_only_the_speed_of_spread_gates(family):
    first = WITH_GROUPS + getattr(simulation, f"{family}_FROM")
    assert sum(simulate(seed)["groups: spread gates"] for seed in range(first, first + 8))


@cache
def workload_for(is_sliced, is_early=False):
    """Only a component of more than 256 columns has slices or sheaves. It takes two for one to be early."""
    if is_early:  # A seed that 3 divides would break the symmetry, and leave one component.
        return Workload(20, brickwork(20, 19), Request(start_bits="01" * 10), 300, seed=1, symmetry="Z2")
    if is_sliced:
        return Workload(18, brickwork(18, 14), Request(), 136)
    return Workload(6, brickwork(6, 16), Request(start_bits="010101"), 8, seed=1, symmetry="U(1)")


@contextmanager
def member_at(stage):
    """Two nodes own the sites, and three are members. Gives the cluster, and a member at that stage."""

    @contextmanager
    def substitutes():
        world = World(1)  # An odd seed deals at random.
        with random_groups(world, owners=OWNERS), small_groups(world, GATE_S, tiny_share=0):
            yield

    with scene(beside=substitutes(), machine_count=5, grace_s=10.0, tick_s=0.1) as cluster:
        cluster.world.run_for(3)
        tuning = Tuning(balance=False, checkpoint_every_s=1.0, run_ahead_layers=2)
        cluster.submit_workload(workload_for(stage in SLICING, stage == EARLY), tuning)
        if stage == LEAVING:
            drain(cluster, cluster.until(lambda: members_at(cluster, "weighed"))[0])
        yield cluster, cluster.until(lambda: members_at(cluster, stage))[0]


def drain(cluster, node):
    cluster.world.spawn(insist(cluster, Declare(node.machine.name, "draining")))


def pause(cluster, node, for_s):
    node.pauses += 1
    cluster.world.after(for_s, node.resume)


def cut_off(cluster, node, for_s):
    own, rest = {node.machine.name}, set(cluster.machines) - {node.machine.name}
    for cut in (own, rest), (rest, own):
        cluster.network.cut(*cut)
        cluster.world.after(for_s, cluster.network.mend, *cut)


HARMS = {
    "killed": lambda cluster, node: cluster.crash(node, 1.0),
    "paused for long": lambda cluster, node: pause(cluster, node, 20.0),
    "cut off for long": lambda cluster, node: cut_off(cluster, node, 20.0),
    "paused": lambda cluster, node: pause(cluster, node, 5.0),
    "cut off": lambda cluster, node: cut_off(cluster, node, 5.0),
}
CASES = [(stage, harm) for stage in ALL_STAGES for harm in HARMS]


@pytest.mark.parametrize(("stage", "harm"), CASES)
def test_a_lost_member_costs_one_restart_and_one_that_returns_in_time_costs_none(stage, harm):
    with member_at(stage) as (cluster, member):
        HARMS[harm](cluster, member)
        cluster.finish()
        assert cluster.run.attempt == (1 if harm in ("paused", "cut off") else 2)
        assert harm == "killed" or not cluster.run.failure_history.failures


@pytest.mark.parametrize("how", ["drained", "given notice"])
@pytest.mark.parametrize("stage", [stage for stage in ALL_STAGES if stage != LEAVING])
def test_a_member_whose_machine_is_to_go_is_free_within_seconds_with_no_restart(stage, how):
    with member_at(stage) as (cluster, member):
        cluster.observer.allows_rollback = False
        if how == "drained":
            drain(cluster, member)
        else:
            were_let_go = give_notice(cluster, [member.machine.name])
        cluster.until(lambda: not (cluster.run.plan and member.name in cluster.run.plan.participants), 8)
        if how == "given notice":
            assert cluster.until(lambda: were_let_go) == {member.machine.name: True}
        cluster.finish()
