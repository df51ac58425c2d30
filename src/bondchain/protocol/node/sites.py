"""The sites of one attempt that are on one node: where each must stop, and where it goes afterwards.

One rule does all the work: *a site goes to the node that runs its next gate*. The layout says which node that
is (protocol/layout.py). At a cut that stands still, it is the one on the left:

         node A      cut      node B
    ... s14  s15      |      s16  s17 ...
              <───────┼───── s16       The next gate of s16 is with s15, so B hands it over.
           [s15 s16]  |                A runs the gate. Meanwhile both nodes run their other gates.
              s16 ────┼────>           The gate after that is with s17, so A sends s16 back.

A cut that swings, a migration and a node that leaves need nothing more. They only change the layout's answer.

Whenever a site is loaded, arrives or comes back from its gates, `_place` looks up its next gate. Any
checkpoint or reading that is due there keeps the site's present value. The site then goes to exactly one of
three places: a link to another node (link.py), the queue for gates here (gates.py), or the *parked* sites,
which wait for the leader to raise the horizon, or for a reading to be saved and so make room for the next.
A spread site may first have to wait for its entries (group.py). A site that is too large to be retained has
a nearer horizon than the others (retained.py).

While the node handles an event it answers nobody. So an event that concerns very many sites, such as a load
or a new plan, places the first few, and leaves the rest in a *backlog* that the following ticks work off.
So does one whose pages of the program take long to open, because they have much noise to draw.
"""

from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from copy import copy
from itertools import chain
from typing import Any

from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.protocol import tasks
from bondchain.protocol.layout import NEVER
from bondchain.protocol.messages import (
    Assignment,
    OldValues,
    Payload,
    PieceMessage,
    RunReport,
    SiteBatch,
    TrackedSite,
)
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.gates import DYNAMIC_SITES_AT_ONCE, OPENING_S, SITES_AT_ONCE, GateQueue
from bondchain.protocol.node.group import GroupWork
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.node.link import Links, in_batches
from bondchain.protocol.node.points import Points
from bondchain.protocol.node.readings import Readings
from bondchain.protocol.node.saving import Saver
from bondchain.readout.reading import Reader

# A larger message would cost little less for each byte, and its first site would wait for the others.
SITE_BATCH_BYTES = 2**18


class NodeSites:
    def __init__(
        self, attempt: AttemptContext, links: Links, group_links: GroupLinks, program: Program, reader: Reader
    ) -> None:
        self._attempt, self._node, self._links, self.program = attempt, attempt.node, links, program
        self.horizon = attempt.plan.start_layer
        self._large_horizon = NEVER  # Unlike the horizon, it may also fall.
        self.finished_tasks = self._running_tasks = 0
        self._parked: dict[int, TrackedSite] = {}  # By index.
        self._backlog: deque[TrackedSite] = deque()
        self._opening_s_at_tick = program.opening_s
        self.readings = Readings(attempt, links, program, reader)
        self.gates = GateQueue(attempt, program, reader, self.readings.layers)
        self.saver = Saver(attempt, links, program)
        self.group = GroupWork(attempt, group_links, program, self.gates, self.saver, self.readings)
        self.points = Points(attempt, self.readings.layers)
        # All through the attempt, sites stop at both ends of the suspect layers (gates.py).
        self._fixed_stops = sorted([*attempt.plan.suspect_layers, NEVER])
        self.adopt_plan()

    # Where sites go.

    def _place_all(self, tracked_sites: list[TrackedSite]) -> None:
        """Keep each site here or send it on. If there are very many, the rest join the backlog."""
        self._backlog += tracked_sites[SITES_AT_ONCE:]
        leaving: dict[str, list[TrackedSite]] = defaultdict(list)
        self._place_in_time(tracked_sites[:SITES_AT_ONCE], leaving)
        # Placing these may release others at once, as when a wide site meets the partner that it waited for.
        self._place_in_time(self.gates.take(), leaving)
        for node, group in leaving.items():
            group.sort(key=lambda tracked: tracked.layer)  # The order in which they are needed.
            for batch in in_batches(group, lambda tracked: tracked.site.tensor.nbytes, SITE_BATCH_BYTES):
                self._links.send(node, SiteBatch(batch))
        self.readings.add_found(self.gates.take_found())  # Only now, as a neighbour waits for the sites.

    def _place_in_time(self, tracked_sites: list[TrackedSite], leaving: dict[str, list[TrackedSite]]) -> None:
        """Once this tick's time for opening pages is spent, the rest join the backlog."""
        count, start = DYNAMIC_SITES_AT_ONCE if self.program.is_dynamic else SITES_AT_ONCE, 0
        while start < len(tracked_sites) and self.program.opening_s <= self._opening_s_at_tick + OPENING_S:
            stop = start + count
            # A gate gets a task of its own only if its two sites are placed together.
            if stop < len(tracked_sites) and tracked_sites[stop].bond == tracked_sites[stop - 1].bond:
                stop += 1
            self._place(tracked_sites[start:stop], leaving)
            start = stop
        self._backlog += tracked_sites[start:]

    def _place(self, tracked_sites: list[TrackedSite], leaving: dict[str, list[TrackedSite]]) -> None:
        """Queue or park one site, or add it to `leaving` under the node to which it must be sent."""
        going_on, parked_before = [], len(self._parked)
        for tracked in tracked_sites:
            index = tracked.site.index
            assert index not in self._parked and index not in self.gates, f"site {index} is here twice"
            tracked.layer, tracked.bond = self.program.next_step(tracked.site)
            self.saver.offer(tracked, self.horizon)
            horizon = self.readings.offer(tracked, self.horizon)
            if tracked.layer >= self._large_horizon and self.saver.retained.is_too_large(tracked.site):
                horizon = self._large_horizon
            node = self._destination(tracked)
            if tracked.spread:
                self.group.send_to_be_gathered(tracked)
                if self.group.holds_back(tracked, node):
                    continue
            elif node != self._node.name:
                self.group.keep_entries(tracked, node)
            if node != self._node.name:
                leaving[node].append(tracked)
            elif tracked.layer >= horizon:
                self._parked[index] = tracked
            else:
                going_on.append(tracked)
        self.readings.end_offers()
        if going_on:
            layers = {tracked.layer for tracked in going_on}
            self.gates.add(going_on, {layer: self._next_stop(layer) for layer in layers})
        elif len(self._parked) > parked_before and not self.gates:
            self._node.has_news = True  # All have reached the horizon, and only the leader can raise it.

    def _destination(self, tracked: TrackedSite) -> str:
        """The node that runs the site's next gate. After its last gate it goes to its owner."""
        layout = self._attempt.plan.layout
        if tracked.layer == self.program.depth:
            return layout.owner(tracked.site.index)
        return layout.runner(tracked.bond, tracked.layer)

    def _next_stop(self, layer: int) -> int:
        """The next layer above this one at which all sites must be placed again, not only those at a cut."""
        fixed_stop = self._fixed_stops[bisect_right(self._fixed_stops, layer)]
        return min(self.horizon, fixed_stop, self.saver.next_stop(layer))

    # What makes them move.

    def take_loaded(self, sites: Sequence[Site]) -> None:
        self._place_all([TrackedSite(site, layer=self._attempt.plan.start_layer) for site in sites])

    def receive(self, payload: Payload) -> None:
        match payload:
            case SiteBatch(tracked_sites):
                # The sender's link may still hold the originals, if the two nodes share a process.
                self._place_all([copy(tracked) for tracked in tracked_sites])
            case PieceMessage():
                self.readings.add(payload.pieces)
            case OldValues(layer, sites):
                self.saver.retain(layer, sites)

    def work(self) -> None:
        """Call it after each event."""
        while tracked_sites := self.group.work():
            self._place_all(tracked_sites)

    def finish(self, task: tasks.Task, result: Any) -> None:
        """Only a write's result can be an exception here. Any other failure has ended the attempt."""
        self._running_tasks -= isinstance(task, tasks.ComputeTask)
        match task:
            case tasks.RunTiles() | tasks.RunGate():
                if result.spent.gate_count:  # A task that found nothing to do must not pass for progress.
                    self.finished_tasks += 1
                self._place_all(self.gates.finish(task, result))
            case tasks.RunStep():
                self.finished_tasks += 1
                self.group.member.finish(task, result.made)
            case tasks.PlaceBlocks():
                self.finished_tasks += 1
                self.group.gathers.finish(task)
            case tasks.ReadBlocks():
                self.finished_tasks += 1
                self.group.readings.finish(task, result)
            case tasks.RunReadingSteps(steps=steps):
                self.finished_tasks += 1
                for point in self.readings.finish(steps, result):
                    self.points.add(point)
            case tasks.WriteShard():
                self.saver.finish(task, result)
            case tasks.WritePoints():
                self.points.finish(task, result)

    def take_back(self, task: tasks.ComputeTask) -> None:
        """Take back what a task was working on, when it is stopped because this node leaves.

        That goes to the new owner as it was before the task. The step of a dropped part leaves nothing.
        """
        self._running_tasks -= 1
        match task:
            case tasks.RunGate():
                self._place_all(self.gates.take_back(task))
            case tasks.RunReadingSteps(steps=steps):
                self.readings.take_back(steps)

    def adopt_plan(self) -> None:
        """Place all sites again. One whose gate is under way is placed when that is done."""
        self.saver.adopt_plan()
        resting, self._parked = [*self._parked.values(), *self.gates.adopt_plan()], {}
        self.readings.adopt_plan()
        self.group.spread_gates.adopt_plan()
        self._place_all(sorted(resting, key=lambda tracked: tracked.layer))
        self.saver.hand_on_if_leaving()

    def follow(self, assignment: Assignment) -> None:
        if assignment.retention:  # It must be known before sites may run further ahead.
            self.saver.retained.follow(assignment.retention)
        self.group.follow(assignment)
        has_more_room = self.readings.see_saved(assignment.read_through)
        has_large_horizon_risen = assignment.large_horizon > self._large_horizon
        self._large_horizon = assignment.large_horizon
        if assignment.horizon > self.horizon or has_more_room:
            self.horizon, parked, self._parked = max(self.horizon, assignment.horizon), self._parked, {}
            self._place_all([parked[index] for index in sorted(parked)])
        elif has_large_horizon_risen:
            due = sorted(index for index, each in self._parked.items() if each.layer < self.horizon)
            self._place_all([self._parked.pop(index) for index in due])
        self.points.forget_through(assignment.read_through)

    def add_to(self, report: RunReport) -> None:
        self.saver.add_to(report, self._parked.values(), self.horizon)

    def tick(self) -> None:
        self._opening_s_at_tick = self.program.opening_s
        self.points.tick()
        self.group.tick()
        # Sites that are called back may have to wait for their pages. Two partners could then take turns in
        # the backlog for ever, so that is worked off first.
        if not (self._backlog and self.program.is_dynamic):
            self.gates.tick()
        self._place_all([self._backlog.popleft() for _ in range(min(len(self._backlog), SITES_AT_ONCE))])
        self.saver.tick(self.tracked_sites)
        self.gates.waits_for_disk = self.saver.is_disk_behind(self.tracked_sites())

    def let_go(self, failed_task_count: int) -> None:
        """Free the memory of a failed attempt, so that references to it cannot keep the next from fitting."""
        if self._running_tasks == failed_task_count:
            self.gates.drop_all()

    # Sharing the node's threads between gates and readings.

    @property
    def ready_count(self) -> int:
        """How many more tasks could start now."""
        return self.gates.ready_count + self.readings.queue.ready_count + self.group.ready_count

    def next_task(self, may_wait: bool) -> tasks.ComputeTask | None:
        """Readings go first while they have less than their share of the threads, or no gate is ready.

        Other nodes wait for the group's tasks, so those go before the gates that this node runs alone.
        """
        has_gates = self.gates.ready_count or self.group.ready_count
        task: tasks.ComputeTask | None
        if self.readings.threads_owed or (self.readings.queue.ready_count and not has_gates):
            task = self.readings.next_task()
        elif self.group.ready_count:
            task = self.group.next_task()
        else:
            task = self.gates.next_task(may_wait)
        self._running_tasks += task is not None
        return task

    def call_back_threads(self) -> None:
        """All threads are taken. Small gates can use any number at any time, so they give way to the rest."""
        self.gates.free_threads(self.readings.threads_to_call_back + self.group.ready_count)

    # What is here.

    def tracked_sites(self) -> Iterator[TrackedSite]:
        return chain(self._parked.values(), self.gates, self._backlog, self.group.tracked_sites())

    @property
    def count(self) -> int:
        return len(self._parked) + len(self.gates) + len(self._backlog) + len(self.group.gathers.waiting)

    @property
    def is_busy(self) -> bool:
        return bool(self._running_tasks or self.ready_count or self._backlog or self.saver.backlog)

    @property
    def is_empty(self) -> bool:
        holds_no_values = self.readings.queue.is_empty and self.points.is_empty and self.saver.is_empty
        return holds_no_values and self.group.is_empty and not self.count and not self.is_busy

    @property
    def waiting_for(self) -> str:
        """Why no task is ready, when none is under way."""
        if reason := self.group.waiting_for:
            return reason
        if self._parked and self.horizon < self.program.depth:
            return "horizon"
        return "neighbour" if self.gates or not self.readings.queue.is_empty else "no work"

    def held_bytes(self) -> int:
        """The sites and bundles, their old values, the pieces of readings and the decoded recipes."""
        site_bytes = sum(tracked.site.tensor.data.nbytes for tracked in self.tracked_sites())
        beside_bytes = (
            self.saver.retained.size_bytes + self.saver.pinned_bytes + self.readings.queue.held_bytes()
        )
        return site_bytes + beside_bytes + self.group.held_bytes() + self.program.cached_bytes
