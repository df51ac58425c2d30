"""A node in a *group*: the owner of a range and its *members*, which compute its large gates together.

Such a gate leaves its two sites *spread* (mps/spread/). Their entries stay in bundles, on the nodes that
wrote them. Their headers are owned, placed and sent as whole sites are (sites.py), so each site still has one
owner. The parts of the next gate fetch their blocks straight from the holders, in this group or in another.

Any node can deal parts, compute them, hold bundles and gather, since layouts change while gates are under
way. It speaks to itself as it does to others. All of this ends with the attempt, so nothing here knows of a
dead node. journal/network/groups.md has the reasons and the measurements.
"""

import math
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.spread.header import spread_out
from bondchain.protocol import groups
from bondchain.protocol.groups import Gather, GroupPayload, Standing
from bondchain.protocol.messages import Assignment, TrackedSite
from bondchain.protocol.node.bundles import Bundles
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.fetching import BlockFetcher
from bondchain.protocol.node.gates import GateQueue
from bondchain.protocol.node.gathering import Gathers
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.node.member import Parts
from bondchain.protocol.node.readings import Readings
from bondchain.protocol.node.saving import Saver, writers_of
from bondchain.protocol.node.spread_gates import SpreadGates
from bondchain.protocol.node.spread_readings import SpreadReadings
from bondchain.protocol.tasks import NEARLY_DONE_S, PlaceBlocks, ReadBlocks, RunStep
from bondchain.system.memory import RESERVE_BYTES

TELL_EVERY_S, TELL_IDLE_EVERY_S = 0.1, 2.0  # A member's standing: while it has work, and otherwise.
# Parts are dealt only while they leave a node's memory no fuller than this.
PARTS_UP_TO_SHARE = 0.8
BESIDE_RESERVE_SHARE = 0.9  # Of what its budget would grant. On a small node that is less.
LEAST_KEPT_BYTES = 2**22  # The gates of a smaller site are likely to run whole.


class GroupWork:
    def __init__(
        self,
        attempt: AttemptContext,
        links: GroupLinks,
        program: Program,
        gates: GateQueue,
        saver: Saver,
        readings: Readings,
    ) -> None:
        self._attempt, self._node, self._links, self._program = attempt, attempt.node, links, program
        self._gates, self._saver, self._readings = gates, saver, readings
        self.bundles, self.fetching = Bundles(links), BlockFetcher(attempt.node, attempt.run, links)
        self.member = Parts(attempt, links, self.bundles, self.fetching)
        self.gathers = Gathers(attempt, self.bundles, self.fetching)
        self.readings = SpreadReadings(attempt, links, self.fetching, self.gathers, readings)
        self.spread_gates = SpreadGates(attempt, program, gates, links, self.bundles)
        self._hurried: tuple[str, ...] = ()
        self._must_rest = False
        # Of its last standing.
        self._serial, self._told_s, self._was_idle = 0, -math.inf, False
        self._told: tuple[str, int] | None = None

    # Spread sites, as they are placed.

    def send_to_be_gathered(self, tracked: TrackedSite) -> None:
        """For the checkpoints and the readings that have just been offered this site, and want it."""
        serials, layers = self._saver.take_wishes(), self._readings.take_wishes()
        layers = tuple(layer for layer in layers if self.readings.begin(tracked, layer))
        if not (tracked.spread and (serials or layers)):
            return
        plan, index = self._attempt.plan, tracked.site.index
        first, *seconds = writers_of(index, tracked.spread, plan) or [plan.layout.shared_out.owner(index)]
        orders = [(first, Gather(tracked.site, tracked.spread, serials, ()))] if serials else []
        orders += [(name, replace(orders[0][1], is_second_copy=True)) for name in seconds if serials]
        if layers:
            orders.append(
                (self._readings.layout.owner(index), Gather(tracked.site, tracked.spread, (), layers))
            )
        for name, order in orders:
            tracked.gather_count += 1
            self._links.send(self._node.name if plan.participants[name].guest else name, order)

    def keep_entries(self, tracked: TrackedSite, destination: str) -> None:
        """A group's node that has a large site whole, as after a load, sends a group only the header."""
        layout, is_large = self._attempt.plan.layout, tracked.site.tensor.nbytes >= LEAST_KEPT_BYTES
        own = layout.range_of.get(self._node.name)
        if is_large and own and own.members and layout.members_of(destination):
            (tracked.site, tracked.spread), entries = spread_out(tracked.site, self._node.name)
            self.bundles.hold(tracked.spread.bundles[0].name, entries, None)

    def holds_back(self, tracked: TrackedSite, destination: str) -> bool:
        """Whether a spread site must first be made whole, or have bundles moved. If so, that begins."""
        assert tracked.spread is not None
        plan, is_ours = self._attempt.plan, destination == self._node.name
        is_final = tracked.layer == self._program.depth
        is_needed_whole = not self._readings.are_local if is_final else self._gates.must_run_whole(tracked)
        is_needed_whole |= not self._attempt.members
        if plan.participants[destination].guest or (is_ours and is_needed_whole):
            self.gathers.make_whole(tracked, is_urgent=not is_final)
            return True
        leaving = [each for each in tracked.spread.bundles if each.holder not in plan.layout.range_of]
        if is_ours and leaving:
            self.gathers.move_here(tracked, leaving)
            return True
        return False

    # What makes it work.

    def work(self) -> list[TrackedSite]:
        """Do all that can be done now. Returns the sites that have to be placed again."""
        spread_gates, inbox = self.spread_gates, self._links.inbox
        while True:
            while self._gates.for_group:
                spread_gates.add(self._gates.for_group.pop(0))
            while spread_gates.to_make_whole:
                self.gathers.make_whole(spread_gates.to_make_whole.pop(), is_urgent=True)
            while self._readings.queue.with_headers:
                self.readings.take_piece(self._readings.queue.with_headers.pop())
            if not inbox:
                self.gathers.ask_for_more(self.member.rows_urgency)
            if inbox:
                self._hear(*inbox.popleft())
            elif spread_gates.done or self.gathers.done:
                done, spread_gates.done, self.gathers.done = spread_gates.done + self.gathers.done, [], []
                return done
            elif spread_gates.may_deal and not self._must_rest:
                spread_gates.see_standing(self._node.name, self._standing_for(self._node.name))
                spread_gates.deal()
            else:
                return []

    def _hear(self, sender: str, payload: GroupPayload) -> None:
        match payload:
            case groups.FetchBlocks():
                self.bundles.serve(sender, payload)
            case groups.Blocks():
                self.fetching.take(sender, payload)
            case groups.Release():
                self.bundles.release(payload)
            case groups.Standing():
                self.spread_gates.see_standing(sender, payload)
            case groups.PartReport(report):
                self.spread_gates.take(report)
            case groups.Compute():
                self.member.begin(sender, payload)
            case groups.SliceRows():
                self.member.take_rows(payload)
            case groups.WriteParts():
                self.member.write(payload)
            case groups.FindSheaves():
                self.member.find(payload)
            case groups.Drop(name):
                self.member.drop(name)
            case groups.ReadTerms():
                self.readings.take_terms(sender, payload)
            case groups.TermRows():
                self.readings.take_rows(payload)
            case groups.Gather(reading_layers=layers):
                self.gathers.gather(
                    payload, partial(self._read, layers) if layers else self._saver.expect(payload)
                )

    def _read(self, layers: tuple[int, ...], site: Site) -> None:
        for layer in layers:
            self.readings.take_whole(layer, site)

    def follow(self, assignment: Assignment) -> None:
        self._hurried, self._must_rest = assignment.hurried, assignment.must_rest
        self.spread_gates.is_memory_short = assignment.is_memory_short

    def tick(self) -> None:
        self.fetching.tick()
        self.spread_gates.tick()
        if self._hurried:
            self.spread_gates.hurry(self._hurried, NEARLY_DONE_S)
        own = self._attempt.plan.layout.range_of.get(self._node.name)
        if own and own.members:
            self._tell_standing(own.node)

    def _tell_standing(self, owner: str) -> None:
        now_s, told = self._node.clock.now_s, (owner, self._attempt.plan.participants[owner].joined)
        is_idle = not (self.member.parts or self._node.running or self._is_emptying)
        every_s = TELL_IDLE_EVERY_S if is_idle and self._was_idle else TELL_EVERY_S
        if told != self._told or (now_s - self._told_s >= every_s and self._links.is_answering(owner)):
            self._told, self._told_s, self._was_idle = told, now_s, is_idle
            self._links.send(owner, self._standing_for(owner))

    def _standing_for(self, owner: str) -> Standing:
        node = self._node
        self._serial += 1
        beside_reserve_bytes = BESIDE_RESERVE_SHARE * (node.memory_bytes - RESERVE_BYTES)
        free_bytes = int(min(PARTS_UP_TO_SHARE * node.memory_bytes, beside_reserve_bytes)) - node.used_bytes()
        return Standing(
            self._serial,
            node.pace.speed,
            self.fetching.link_bytes_per_s,
            node.other_work_s,
            free_bytes + self.member.held_bytes(owner),
            self._is_emptying or self.member.held_bytes() > self.member.held_bytes(owner),
            self.member.progress_for(owner),
        )

    @property
    def _is_emptying(self) -> bool:
        has_task = any(task.run == self._attempt.run for task in self._node.running)
        return bool(
            has_task or self._saver.pinned_bytes or self.gathers.under_way or not self.readings.is_empty
        )

    def close(self) -> None:
        """Fetches and gathers refer back to it, so its entries would wait for the garbage collector."""
        self.fetching.call_off_all()
        self.gathers.call_off_all()
        self.readings.call_off_all()

    # Its tasks.

    @property
    def ready_count(self) -> int:
        return self.gathers.ready_count + self.readings.ready_count + self.member.ready_count

    def next_task(self) -> PlaceBlocks | ReadBlocks | RunStep:
        """Placing and reading are brief, and free memory."""
        if self.readings.ready_count:
            return self.readings.next_task()
        return self.gathers.next_task() if self.gathers.ready_count else self.member.next_task()

    # What is here.

    def tracked_sites(self) -> Iterator[TrackedSite]:
        """Beside those of its gates, which the `GateQueue` lists."""
        spread_gates = self.spread_gates
        yield from (*self.gathers.waiting.values(), *self.gathers.done)
        yield from (*spread_gates.done, *spread_gates.to_make_whole)

    @property
    def is_empty(self) -> bool:
        is_gathering = self.gathers.under_way or self.gathers.waiting
        return self.readings.is_empty and not (self.bundles.held or self.member.parts or is_gathering)

    def held_bytes(self) -> int:
        at_work = self.member, self.gathers, self.readings
        return self.bundles.size_bytes + sum(each.held_bytes() for each in at_work)

    @property
    def waiting_for(self) -> str:
        """Why it has no task ready. Empty if it waits for nothing."""
        if self.member.parts:
            return self.member.waiting_for
        if self.gathers.waiting or self.gathers.under_way or not self.readings.is_empty:
            return "gathers"
        if self.spread_gates.waiting or self.spread_gates.dealt:
            return "members"
        return "owner" if self._node.name in self._attempt.plan.layout.members else ""
