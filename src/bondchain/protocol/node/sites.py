"""The sites of one attempt that are on one node: where each must stop, and where it goes afterwards.

One rule does all the work: *a site goes to the node that runs its next gate*. It is the exchange at a cut,
and when the layout has changed, it is the migration. A site is at all times in one place: waiting for a gate
(gates.py), parked at the horizon, or in a link. Pieces of a reading go to the owner of their site.

While the node handles an event it answers nobody. So an event that concerns very many sites, such as a load
or a new plan, deals with the first few, and leaves the rest in a *backlog* that the following ticks work off.
"""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from copy import copy
from typing import Any

from bondchain.mps.gate import Truncation
from bondchain.mps.site import Site
from bondchain.protocol.effects import NodeContext
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.messages import Assignment, OldValues, Payload, PieceMessage, SiteBatch, TrackedSite
from bondchain.protocol.node.gates import SITES_AT_ONCE, GateQueue
from bondchain.protocol.node.link import Links
from bondchain.protocol.node.readings import Readings
from bondchain.protocol.node.saving import Points, Saver
from bondchain.protocol.tasks import (
    ComputeTask,
    Loaded,
    RunGate,
    RunReadingStep,
    RunTiles,
    Task,
    WritePoint,
    WriteShard,
)

# Beyond, a message costs little beside its bytes, and its first site would only wait.
SITE_BATCH_BYTES = 2**18

Leaving = dict[str, list[TrackedSite]]  # By the node that they go to.


class NodeSites:
    def __init__(
        self,
        node: NodeContext,
        links: Links,
        run: str,
        plan: AttemptPlan,
        truncation: Truncation,
        loaded: Loaded,
    ) -> None:
        self._node, self._links, self._program = node, links, loaded.program
        self._layout, self.horizon = plan.layout, plan.start_layer
        self.finished_tasks = self._running_tasks = 0
        self._parked: dict[int, TrackedSite] = {}  # By index: sites whose next gate is beyond the horizon.
        self._backlog: deque[TrackedSite] = deque()
        self.gates = GateQueue(node, run, plan, self._program, truncation)
        self.readings = Readings(node, links, run, plan, self._program, loaded.reader)
        self.saver = Saver(node, links, run, plan, self._program)
        self.points = Points(node, run)
        self.adopt(plan)

    def tracked_sites(self) -> Iterator[TrackedSite]:
        yield from self._parked.values()
        yield from self.gates
        yield from self._backlog

    @property
    def site_count(self) -> int:
        return len(self._parked) + len(self.gates) + len(self._backlog)

    @property
    def ready_count(self) -> int:
        """How many more tasks could start now."""
        return self.gates.ready_count + self.readings.step_queue.ready_count

    @property
    def is_busy(self) -> bool:
        return bool(self._running_tasks or self.ready_count or self._backlog or self.saver.backlog)

    @property
    def is_empty(self) -> bool:
        holds_results = not (
            self.readings.step_queue.is_empty and self.points.is_empty and self.saver.is_empty
        )
        return not (self.site_count or self.is_busy or holds_results)

    @property
    def waiting_for(self) -> str:
        """Why no task is ready, when none is under way."""
        if self._parked and self.horizon < self._program.depth:
            return "horizon"
        is_waiting = len(self.gates) or not self.readings.step_queue.is_empty
        return "neighbour" if is_waiting else "no work"

    def held_bytes(self) -> int:
        """The sites, their retained values and the pieces of readings that are here."""
        site_bytes = sum(tracked.site.tensor.nbytes for tracked in self.tracked_sites())
        return site_bytes + self.saver.retained.size_bytes + self.readings.step_queue.held_bytes()

    def adopt(self, plan: AttemptPlan) -> None:
        """Look again at all sites. One whose gate is under way moves when that is done."""
        self._layout = plan.layout
        self.saver.adopt(plan)
        resting, self._parked = [*self._parked.values(), *self.gates.adopt(plan.layout)], {}
        self.readings.adopt(plan.layout)
        self._place_all(sorted(resting, key=lambda tracked: tracked.layer))
        self.saver.hand_on_if_leaving()

    def follow(self, assignment: Assignment) -> None:
        if assignment.retention:  # It must be known before sites may run further ahead.
            self.saver.retained.follow(assignment.retention)
        if assignment.horizon > self.horizon:
            self.horizon, parked, self._parked = assignment.horizon, self._parked, {}
            self._place_all([parked[index] for index in sorted(parked)])
        self.points.forget_through(assignment.read_through)

    def take_loaded(self, sites: Sequence[Site], layer: int) -> None:
        self._place_all([TrackedSite(site, layer=layer) for site in sites])

    def receive(self, payload: Payload) -> None:
        match payload:
            case SiteBatch(tracked_sites):
                # The sender's link may still hold the originals, if the two nodes share a process.
                self._place_all([copy(tracked) for tracked in tracked_sites])
            case PieceMessage(piece):
                self.readings.receive(piece)
            case OldValues(layer, sites):
                self.saver.retain(layer, sites)

    def tick(self) -> None:
        self.points.tick()
        self.gates.tick()
        self._place_all([self._backlog.popleft() for _ in range(min(len(self._backlog), SITES_AT_ONCE))])
        self.saver.tick(self.tracked_sites())

    def next_task(self, may_wait: bool) -> ComputeTask | None:
        """Take the most urgent work that is ready."""
        task: ComputeTask | None
        if self.readings.step_queue.ready_count and (
            self.readings.free_threads or not self.gates.ready_count
        ):
            task = self.readings.next_task()
        else:
            task = self.gates.next_task(may_wait)
        self._running_tasks += task is not None
        return task

    def call_back_threads(self) -> None:
        """All threads are taken. Small gates can use any number at any time, so they give way to the rest."""
        reading_count = min(self.readings.step_queue.ready_count, self.readings.free_threads)
        if waiting_count := reading_count + self.gates.pair_count:
            self.gates.free_threads(waiting_count)

    def finish(self, task: Task, result: Any) -> None:
        """Only a write's result can be an exception here. Any other failure has ended the attempt."""
        match task:
            case RunTiles() | RunGate():
                self._running_tasks -= 1
                if result.spent.gate_count:  # A task that found nothing to do must not pass for progress.
                    self.finished_tasks += 1
                self._place_all(self.gates.finish(task, result))
            case RunReadingStep(step=step):
                self._running_tasks -= 1
                self.finished_tasks += 1
                self.readings.finish(step, result)
                if result.point:
                    self.points.add(result.point)
            case WriteShard():
                self.saver.finish(task, result)
            case WritePoint(point):
                self.points.finish(point, result)

    def _place_all(self, tracked_sites: list[TrackedSite]) -> None:
        """Keep each site here or send it on. If there are very many, the rest join the backlog."""
        self._backlog += tracked_sites[SITES_AT_ONCE:]
        leaving: Leaving = defaultdict(list)
        self._sort_out(tracked_sites[:SITES_AT_ONCE], leaving)
        self._sort_out(self.gates.take(), leaving)  # Such as a pair that the newcomers have completed.
        for node, group in leaving.items():
            for site_batch in _in_site_batches(group):
                self._links.send(node, site_batch)

    def _sort_out(self, tracked_sites: list[TrackedSite], leaving: Leaving) -> None:
        going_on, parked_count = [], len(self._parked)
        for tracked in tracked_sites:
            index = tracked.site.index
            assert index not in self._parked and index not in self.gates, f"site {index} is here twice"
            tracked.layer, tracked.bond = self._program.next_step(tracked.site)
            self.saver.offer(tracked, self.horizon)
            self.readings.offer(tracked, self.horizon)
            if (node := self._destination(tracked)) != self._node.name:
                leaving[node].append(tracked)
            elif tracked.layer >= self.horizon:
                self._parked[index] = tracked
            else:
                going_on.append(tracked)
        if going_on:
            layers = {tracked.layer for tracked in going_on}
            self.gates.add(going_on, {layer: self._next_stop(layer) for layer in layers})
        elif len(self._parked) > parked_count and not self.gates:
            self._node.has_news = True  # All have reached the horizon.

    def _destination(self, tracked: TrackedSite) -> str:
        """The node that runs the site's next gate. After its last gate it goes to its owner."""
        if tracked.layer == self._program.depth:
            return self._layout.owner(tracked.site.index)
        return self._layout.runner(tracked.bond, tracked.layer)

    def _next_stop(self, layer: int) -> int:
        """The next layer above this one at which sites must be looked at."""
        stops = self.readings.next_stop(layer), self.saver.next_stop(layer), self.gates.next_stop(layer)
        return min(self.horizon, *stops)


def _in_site_batches(tracked_sites: list[TrackedSite]) -> Iterator[SiteBatch]:
    """Sites in order of need, with small ones put together."""
    group: list[TrackedSite] = []
    size_bytes = 0
    for tracked in sorted(tracked_sites, key=lambda tracked: tracked.layer):
        group.append(tracked)
        size_bytes += tracked.site.tensor.nbytes
        if size_bytes >= SITE_BATCH_BYTES:
            yield SiteBatch(group)
            group, size_bytes = [], 0
    if group:
        yield SiteBatch(group)
