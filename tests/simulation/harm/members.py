"""Faults that strike a member of a group in the middle of one stage of its work."""

from functools import partial

from bondchain.protocol.groups import TryName
from bondchain.protocol.leader.commands import Declare
from bondchain.readout.request import Request
from tests.simulation.harm.faults import Faults
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.workloads import Workload, brickwork

OWNERS = "m0", "m1"  # The machines that own all sites. The first is the coordinator's.
TROUBLES = "hangs", "spins", "raises", "fails", "misses its memory"
LOOK_EVERY_S, LOOK_FOR_S = 0.002, 3.0
BRIEF_S = 1.5  # No run is rolled back for a silence of this length.


def _any_part(is_so):
    return lambda _, share: any(map(is_so, share.sites.group.member.parts.values()))


def _awaits_rows(part):
    return len(part.order.slices.nodes) > 1 and not (part.task or part.lacking_count or part.is_weighed)


def _pauses_a_gather(_, share):
    """For no other reason than that a slice here waits for rows."""
    group = share.sites.group
    urgencies = (-group.gathers.under_way[own[0][0]].layer for own in group.gathers._unasked.values())
    return any(group.fetching.most_urgency < each <= group.member.rows_urgency for each in urgencies)


def _has_written(cluster, share):
    """Its part is over, but its owner has yet to hear from all."""
    group, groups = share.sites.group, (each.sites.group for _, each in shares_in(cluster))
    dealt = {name for each in groups for name in each.spread_gates.dealt}
    return not group.member.parts and any(each.written_in in dealt for each in group.bundles.held.values())


def _has_some_sheaves(_, share):
    """A slice has written a sheaf, and goes on."""
    group = share.sites.group
    written = {(held.written_in, name.part) for name, held in group.bundles.held.items()}
    return any((TryName.of(name), name.part) in written for name in group.member.parts)


def _is_being_emptied(_, share):
    attempt = share.attempt
    return share.sites.group.bundles.held and attempt.node.name not in attempt.plan.layout.range_of


STAGES = {
    "fetching": _any_part(lambda part: part.lacking_count),
    "weighing": _any_part(lambda part: part.task and not part.is_weighed),
    "waiting for other slices": _any_part(_awaits_rows),
    "weighed": _any_part(lambda part: part.is_weighed and not part.is_chosen),
    "writing": _any_part(lambda part: part.is_chosen),
    "written": _has_written,
    "only holding": lambda _, share: share.sites.group.bundles.held and not share.sites.group.member.parts,
    "gathering": lambda _, share: share.sites.group.gathers.under_way,
    "being emptied": _is_being_emptied,
}
# Scripted scenes wait for this one too. Seeds draw only from the others.
ALL_STAGES = STAGES | {
    "pausing a gather for rows": _pauses_a_gather,
    "finding before the choice": _any_part(lambda part: part.task and part.is_weighed and not part.is_chosen),
    "between its sheaves": _has_some_sheaves,
}


def shares_in(cluster):
    nodes = cluster.living(NodeProcess)
    return [(node, share) for node in nodes for share in node.core.run_shares.values() if _has_group(share)]


def _has_group(share):
    return hasattr(getattr(share, "sites", None), "group")


def members_at(cluster, stage):
    """The nodes that own no sites, and are at this stage just now."""
    return [
        node
        for node, share in shares_in(cluster)
        if node.name not in share.attempt.plan.layout.by_node and ALL_STAGES[stage](cluster, share)
    ]


class MemberFaults(Faults):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.visitors = []  # Those who have brought further jobs.
        self._is_silencing = False

    def kill_a_member(self):
        for node in (yield from self._caught("killed")):
            self._cluster.crash(node, self._world.between(0.05, 4))

    def switch_off_a_member(self):
        for node in (yield from self._caught("switched off")):
            yield from self._outage(node.machine)

    def pause_a_member(self):
        for node in (yield from self._caught("paused")):
            yield from self._pause(node, self._a_while())

    def cut_off_a_member(self):
        for node in (yield from self._caught("cut off")):
            yield from self._cut_off(node.machine.name, self._a_while())

    def trouble_a_member(self):
        for node in (yield from self._caught("troubled")):
            node.next_task = self._world.pick(*TROUBLES)

    def silence_a_member_briefly(self):
        """One at a time, or two silences could add up."""
        if not self._is_silencing:
            self._is_silencing = True
            for node in (yield from self._caught("briefly silent")):
                harm = self._world.pick(partial(self._pause, node), partial(self._cut_off, node.machine.name))
                yield from harm(iter([self._world.between(0.1, BRIEF_S)]))
                yield 2 * BRIEF_S
            self._is_silencing = False

    def drain_a_member(self):
        for node in (yield from self._caught("drained")):
            self._draining.append(node.machine)
            yield from insist(self._cluster, Declare(node.machine.name, "draining"))
            yield from self._a_while()
            yield from insist(self._cluster, Declare(node.machine.name, "serving"))
            self._draining.remove(node.machine)

    def let_a_member_leave(self):
        """It has all the notice that it needs."""
        for node in (yield from self._caught("given notice")):
            while node.alive and (node.pauses or not node.core.leave()):
                yield 0.1
            self._cluster.crash(node, self._world.between(0.05, 4))

    def bring_another_job(self):
        for _ in (yield from self._caught("wanted by another job")) if len(self.visitors) < 2 else ():
            self.visitors.append(Researcher(self._cluster, Workload(8, brickwork(8, 6), Request()), "bo"))
            self._world.spawn(self.visitors[-1].story())

    def _caught(self, harm):
        """Waits a little for a member to get to some stage. Gives a list of that member, or an empty one."""
        world, stage = self._world, self._world.pick(*STAGES)
        until_s = world.now_s + LOOK_FOR_S
        while world.now_s < until_s and not self._healing:
            if found := [
                each for each in members_at(self._cluster, stage) if each.machine.name not in OWNERS
            ]:
                world.tally[f"members that were {harm}"] += 1
                world.tally[f"members that were harmed while {stage}"] += 1
                return [world.pick(*found)]
            yield LOOK_EVERY_S
        return []

    def _cut_off(self, name, waits_s):
        """Both ways or one way, from everybody or from one other machine."""
        world, side = self._world, {name}
        others = sorted(set(self._cluster.machines) - side)
        rest = world.pick(set(others), {world.pick(*others)})
        cuts = world.pick([(side, rest), (rest, side)], [(side, rest)], [(rest, side)])
        for senders, receivers in cuts:
            world.say("network", f"carries nothing from {sorted(senders)} to {sorted(receivers)}")
            self._network.cut(senders, receivers)
        yield from waits_s
        for cut in cuts:
            self._network.mend(*cut)


# None of these is a reason to roll a run back.
GENTLE_TO_MEMBERS = [
    *(MemberFaults.drain_a_member, MemberFaults.let_a_member_leave, MemberFaults.silence_a_member_briefly),
    *(MemberFaults.bring_another_job, Faults.join, Faults.lose_leader, Faults.clock_jump),
]
HARSH_TO_MEMBERS = [
    *(MemberFaults.kill_a_member, MemberFaults.switch_off_a_member, MemberFaults.pause_a_member),
    *(MemberFaults.cut_off_a_member, MemberFaults.trouble_a_member, Faults.slow_machine, Faults.twin),
]
