"""The leader's side of groups. The real balancer chooses, for tiny gates that it takes for large ones."""

from contextlib import ExitStack, contextmanager
from itertools import permutations
from unittest.mock import patch

import pytest

from bondchain.protocol.groups import CARGO_LANES, Carrier
from bondchain.protocol.messages import Envelope
from bondchain.readout.request import Request
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.members import members_at, shares_in
from tests.simulation.harm.poison import Poison
from tests.simulation.harness.groups import small_groups
from tests.simulation.harness.network import Network
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import World
from tests.simulation.promises.ending import finish

GATE_S = 2.0


@contextmanager
def real_choices():
    changes = {
        "bondchain.protocol.placement.forecast.gate_cost_s": lambda left, *_: GATE_S + 0.0 * left,
        "tests.simulation.harness.groups.LinkSpeed": lambda *_: LinkSpeed(1e-3, 1e9),
    }
    with small_groups(World(0, print), GATE_S, tiny_share=0), ExitStack() as stack:
        for name, value in changes.items():
            stack.enter_context(patch(name, value))
        yield


@contextmanager
def narrow_run(lend=True, depth=60, machine_count=6, **shape):
    """A chain that has at most two gates at a time."""
    shape |= {"machine_count": machine_count, "tick_s": 0.2, "gate_s": GATE_S / 2}
    with scene(beside=real_choices(), **shape) as cluster:
        cluster.world.run_for(3)
        workload = Workload(4, brickwork(4, depth), Request(start_bits="0101"), 4, symmetry="U(1)")
        cluster.submit_workload(workload, Tuning(lend=lend))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def member_at_work(cluster):
    """One on another machine than the coordinator's."""
    return cluster.until(lambda: [each for each in members_at(cluster, "weighing") if each.name != "n0"])[0]


def gates_under_way(cluster):
    shares = (share for _, share in shares_in(cluster) if share.attempt.run == cluster.run.id)
    return {name for share in shares for name in share.sites.group.spread_gates.dealt}


def finish_undisturbed(cluster):
    while cluster.run.phase == "active":
        assert cluster.status().state == "running" and cluster.world.now_s < 1000
        cluster.world.run_for(0.1)
    assert cluster.run.attempt == 1 and not cluster.run.failure_history.failures
    cluster.finish()


@pytest.mark.parametrize("lend", [True, False])
def test_idle_nodes_become_members_and_are_counted_unless_the_run_forbids_it(lend):
    with narrow_run(lend) as cluster:
        cluster.world.run_for(10)
        status = cluster.status()
        assert bool(status.lenders) == lend and set(status.lenders).isdisjoint(status.nodes)
        finish_undisturbed(cluster)
        assert bool(cluster.run.lent_tasks) == bool(cluster.world.tally["groups: steps of members"]) == lend


def test_a_spare_takes_the_place_of_a_member_that_is_lost_and_no_cut_moves():
    with narrow_run(grace_s=3.0) as cluster:
        member = member_at_work(cluster)
        cluster.world.run_for(10)
        old = cluster.run.plan.layout
        cluster.power_off(member.machine)
        cluster.crippled.add(member.machine)
        cluster.add_machine()
        new = cluster.until(lambda: cluster.run.attempt == 2 and cluster.run.plan).layout
        assert new.by_node == old.by_node and len(new.members) == len(old.members)
        assert member.name in old.members and member.name not in new.members
        cluster.finish()


def test_machines_that_vanish_one_after_another_never_cost_a_run_its_groups():
    """The second loss counts as a repeat. In a narrow chain any does, whose small ends run far ahead."""
    with narrow_run(machine_count=8, grace_s=3.0) as cluster:
        cluster.until(lambda: cluster.saved.manifests)  # Or a restart would be laid out from nothing.
        member = member_at_work(cluster)
        for attempt in 2, 3:
            cluster.power_off(member.machine)
            cluster.crippled.add(member.machine)
            plan = cluster.until(lambda attempt=attempt: cluster.run.attempt == attempt and cluster.run.plan)
            member = cluster.processes[next(name for name in plan.layout.members if name != "n0")]
        assert cluster.run.failure_history.is_quarantined
        step_count = cluster.world.tally["groups: steps of members"]
        while cluster.run.failure_history.is_quarantined and cluster.status().phase in ("loading", "gates"):
            cluster.world.run_for(0.1)
            assert cluster.run.plan.layout.members
        assert cluster.world.tally["groups: steps of members"] > step_count
        assert not cluster.run.failure_history.is_quarantined
        for _ in range(20):
            cluster.world.run_for(0.1)
            assert cluster.run.plan.layout.members
        cluster.finish()


@pytest.mark.parametrize("cause", ["SIGKILL", "SIGSEGV"])
def test_processes_that_die_at_unrelated_gates_never_cost_a_run_its_groups(cause):
    with narrow_run(machine_count=9) as cluster:

        def is_saved_beyond_the_loss():
            assert not cluster.run.plan or cluster.run.plan.layout.members
            return cluster.saved.newest_layer > cluster.run.failure_history.failed_layer

        cluster.until(lambda: cluster.saved.manifests)
        for attempt in 2, 3, 4:
            cluster.crash(member_at_work(cluster), 1.0, cause)
            cluster.until(lambda attempt=attempt: cluster.run.attempt == attempt)
            assert cluster.run.failure_history.is_quarantined
            assert cluster.until(lambda: cluster.run.plan).suspect_layers == (0, 0)  # Those run whole.
            cluster.until(is_saved_beyond_the_loss)
        cluster.finish()


def test_a_new_leader_keeps_the_members_and_counts_no_part_twice():
    with narrow_run(coordinator_count=3) as cluster:
        cluster.until(lambda: cluster.world.tally["groups: steps of members"] > 30)
        members = cluster.run.plan.layout.members
        cluster.crash(cluster.leader())
        cluster.world.run_for(8)
        assert members and set(cluster.status().lenders) == set(members)
        finish_undisturbed(cluster)
        assert 0 < 2 * cluster.run.lent_tasks <= cluster.world.tally["groups: steps of members"]


def test_a_job_that_comes_gets_members_within_seconds():
    with narrow_run(depth=120) as cluster:
        member_at_work(cluster)
        members = set(cluster.status().lenders)
        bob = Researcher(cluster, Workload(24, brickwork(24, 8), Request()), "bob")
        cluster.world.spawn(bob.story())
        runs = cluster.observer.ledger.runs
        taken = cluster.until(lambda: "r2" in runs and runs["r2"].plan, 3).participants.keys() & members
        assert len(taken) >= 3
        cluster.world.run_for(0.5)
        assert taken.isdisjoint(cluster.run.plan.layout.range_of)
        under_way = gates_under_way(cluster)
        cluster.until(lambda: under_way.isdisjoint(gates_under_way(cluster)))
        cluster.until(lambda: taken.isdisjoint(cluster.run.plan.participants), within_s=2)
        cluster.until(lambda: runs["r2"].phase == "done")
        cluster.until(lambda: len(cluster.status().lenders) >= len(members), within_s=20)
        finish_undisturbed(cluster)


def test_guests_and_machines_that_round_otherwise_are_never_members():
    with narrow_run(machine_count=3) as cluster:
        cluster.add_machine(guest=True), cluster.add_machine("other"), cluster.add_machine()
        named = set()
        cluster.until(lambda: named.update(cluster.status().lenders) or cluster.world.now_s > 30)
        assert named and named.isdisjoint({"n3", "n4"}) and "n5" in cluster.run.plan.participants


@pytest.mark.parametrize("poisoned", ["r1", "r2"])
def test_a_run_that_fails_twice_at_a_gate_has_no_members_and_its_nodes_are_members_of_no_other(poisoned):
    with narrow_run(depth=150) as cluster:
        member_at_work(cluster)
        bob = Researcher(cluster, Workload(4, brickwork(4, 40), Request()), "bob")
        cluster.world.spawn(bob.story())
        runs = cluster.observer.ledger.runs
        key = cluster.until(lambda: runs.get(poisoned)).spec.key
        cluster.observer.poisons[key] = poison = Poison("raises", clock=30)
        cluster.world.poisoned_sites.append(poison.site)
        cluster.until(lambda: runs[poisoned].failure_history.is_quarantined and runs[poisoned].plan, 300)
        while len(runs[poisoned].failure_history.failures) < 2 or not runs[poisoned].plan:
            own, other = (runs[name].plan for name in sorted(runs, key=lambda name: name != poisoned))
            assert not (own and other) or own.participants.keys().isdisjoint(other.participants)
            cluster.world.run_for(0.1)
        del cluster.observer.poisons[key]
        while runs[poisoned].failure_history.is_quarantined and (plan := runs[poisoned].plan):
            others = {name for run in runs.values() if run.plan for name in run.plan.layout.members}
            assert not plan.layout.members and others.isdisjoint(plan.participants)
            cluster.world.run_for(0.1)
        cluster.until(lambda: runs["r1"].plan and runs["r1"].plan.layout.members)
        cluster.until(lambda: all(run.phase == "done" for run in runs.values()), within_s=600)
        finish(cluster, lambda: bob.is_content)


def test_a_member_that_never_loads_is_let_go_once_the_layout_drops_it():
    with narrow_run() as cluster:
        name = min(cluster.processes.keys() & {"n3", "n4", "n5"} - cluster.run.plan.participants.keys())
        cluster.machine_of[name].volume.full = True
        cluster.until(lambda: name in cluster.run.plan.participants)
        cluster.until(lambda: name not in cluster.run.plan.layout.range_of)
        cluster.until(lambda: name not in cluster.run.plan.participants, within_s=10)
        assert cluster.run.attempt == 1


def test_a_link_between_members_that_carries_no_cargo_is_named_and_left(monkeypatch):
    def send(network, source, address, message):
        is_cargo = isinstance(message, Envelope) and isinstance(message.packet.payload, Carrier)
        if not (is_cargo and {message.sender, message.receiver} == pair):
            real_send(network, source, address, message)

    real_send, pair, reasons = Network.send, set(), set()
    monkeypatch.setattr(Network, "send", send)
    with narrow_run(depth=12, grace_s=10.0) as cluster:
        member = member_at_work(cluster)
        pair |= {member.name, cluster.run.plan.layout.range_of[member.name].node}
        cluster.until(lambda: reasons.add(cluster.status().reason) or cluster.run.attempt > 1, within_s=40)
        assert {f"{one} is cut off from {other}" for one, other in permutations(pair)} & reasons
        cluster.until(lambda: cluster.run.phase == "done", within_s=600)


def test_a_member_whose_cargoes_crawl_is_named_or_left(monkeypatch):
    def send(network, source, address, message):
        is_slow = isinstance(message, Envelope) and message.lane in CARGO_LANES and message.sender in slow
        cluster.world.after(GATE_S * is_slow, real_send, network, source, address, message)

    real_send, slow = Network.send, set()
    with narrow_run(grace_s=10.0) as cluster:
        slow.add(member_at_work(cluster).name)
        monkeypatch.setattr(Network, "send", send)
        cluster.world.run_for(40)
        assert cluster.status().warnings or slow.isdisjoint(cluster.run.plan.layout.range_of)


@pytest.mark.parametrize("is_owner", [False, True])
def test_a_node_of_a_group_whose_link_is_found_slow_is_named_left_and_later_taken_back(is_owner):
    with narrow_run(depth=150) as cluster:
        member = member_at_work(cluster)
        slow = cluster.processes[cluster.run.plan.layout.range_of[member.name].node] if is_owner else member
        sound, slow._link = slow._link, LinkSpeed(1e-3, 1.25e6)
        cluster.until(lambda: slow.name not in cluster.run.plan.layout.range_of, within_s=10)
        assert f"left out for a slow link: {slow.name}" in cluster.status().nodes_reason
        cluster.until(lambda: slow.name not in cluster.run.plan.participants, within_s=20)
        slow._link = sound
        cluster.until(lambda: slow.name in cluster.run.plan.layout.range_of, within_s=60)
        finish_undisturbed(cluster)


def test_a_run_restarts_without_a_member_whose_blocks_would_take_too_long_to_leave(monkeypatch):
    def send(network, source, address, message):
        is_slow = isinstance(message, Envelope) and message.lane in CARGO_LANES and message.sender in slow
        cluster.world.after(30.0 * is_slow, real_send, network, source, address, message)

    real_send, slow, warnings = Network.send, set(), set()
    with narrow_run(grace_s=3.0) as cluster:
        cluster.until(lambda: cluster.saved.manifests)
        slow.add((member := member_at_work(cluster)).name)
        member._link = LinkSpeed(1e-3, 1.0)
        monkeypatch.setattr(Network, "send", send)
        cluster.until(
            lambda: warnings.update(cluster.status().warnings) or cluster.run.attempt > 1, within_s=8
        )
        assert any(f"the link of {member.name}, which is slow" in each for each in warnings)
        assert member.name not in cluster.until(lambda: cluster.run.plan).participants
        cluster.finish()
