"""A node's share of one attempt at one run. It loads the node's sites, follows the plan, and reports.

loading ──> computing ──> closed, when the orders no longer name this attempt
   └────────────┴──> failed: the sites are let go, and reports say why until the leader ends the attempt

If the plan asks for a control (control.py), that comes before the load.
"""

import math
from collections.abc import Iterable

import numpy as np

from bondchain.errors import OutOfMemory
from bondchain.mps.cost import precision_cost
from bondchain.mps.fidelity import MOST_SURPRISE, pessimistic_log_of
from bondchain.mps.tensor import Array
from bondchain.mps.watch import Stopped
from bondchain.protocol.failures import Failure, ProgramPlace, classify
from bondchain.protocol.files import size_of
from bondchain.protocol.messages import Assignment, Envelope, RunReport, TrackedSite
from bondchain.protocol.node.context import AttemptContext, NodeContext
from bondchain.protocol.node.control import Control
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.node.intake import Intake
from bondchain.protocol.node.link import Links
from bondchain.protocol.node.packets import check_payload
from bondchain.protocol.node.sites import NodeSites
from bondchain.protocol.node.work_clock import WorkClock
from bondchain.protocol.tasks import (
    ComputeTask,
    FindRoom,
    FindRoomForBlocks,
    FindRoomForPeer,
    Loaded,
    LoadSites,
    RunControl,
    Task,
)

RETRY_LOAD_S = 0.04  # A file that is missing is usually on its way.
RECIPES_MEMORY_SHARE = 1 / 8  # Of the node's memory, for a run's decoded recipes.
MEMBERS_HEARD_WITHIN_S = 0.5
NARROW_SITES = 256  # Up to so many sites are described afresh in every report.
PAGE_SITES, PAGE_EVERY_S = 2048, 0.25  # For more. Describing them then takes a few percent of a core.


class RunShare:
    def __init__(self, node: NodeContext, assignment: Assignment) -> None:
        assert assignment.plan is not None and assignment.inputs is not None
        self._node, self.assignment, self._shards = node, assignment, assignment.shards
        self._bra_shards = assignment.bra
        self.attempt = AttemptContext(node, assignment.run, assignment.inputs, assignment.plan)
        self.joined = assignment.plan.participants[node.name].joined
        self.control, self.links = Control(self.attempt), Links(self.attempt)
        self.intake, self.group_links = Intake(self.attempt, self.links), GroupLinks(self.attempt)
        self.sites: NodeSites | None = None  # Only while it is computing.
        self.failure: Failure | None = None
        self.stepped_s = -math.inf  # When a task that is under way was last seen to get on.
        self._site_table = SiteTable()
        self._load_at_s = 0.0  # Infinite while a load is under way, and when none is needed any more.
        self._work_clock = WorkClock(node.clock.now_s)

    def follow(self, assignment: Assignment) -> None:
        self.assignment, plan = assignment, assignment.plan
        self.links.hold(self._node.name in assignment.held_senders)
        self.group_links.hold(self._node.name in assignment.held_senders)
        if plan is not None and plan.version > self.attempt.plan.version:
            has_new_layout = plan.epoch > self.attempt.plan.epoch
            self.attempt.plan = plan
            self.links.forget_leavers()
            self.group_links.forget_leavers()
            if self.sites:
                self.sites.adopt_plan()
            if has_new_layout:
                self.links.note_move()
        if self.sites:
            self.sites.follow(assignment)
        self._try_to_load()

    def can_open(self, envelope: Envelope) -> bool:
        """False if the sender has a newer plan than we have, or our sites are not loaded yet."""
        return self.sites is not None and envelope.version <= self.attempt.plan.version

    def open(self, envelope: Envelope) -> None:
        if envelope.lane != "sites":  # No guest can send one: see runtime/net/peers.py.
            self.group_links.open(envelope)
            return
        if self.sites and (payload := self.links.open(envelope)):
            if self.attempt.plan.participants[envelope.sender].guest:
                check_payload(payload, self.sites.program)
            self.sites.receive(payload)
        self.intake.see_wish((envelope.sender, envelope.sender_joined))

    def tick(self) -> None:
        is_busy, has_gates = (self.sites.is_busy, bool(self.sites.gates)) if self.sites else (False, False)
        is_busy |= self._are_members_getting_on
        self._work_clock.tick(self._node.clock.now_s, is_busy, has_gates)
        self._try_to_load()
        if self.sites:
            self.sites.tick()
            self.links.tick()
            self.group_links.tick()

    @property
    def _are_members_getting_on(self) -> bool:
        got_on_s = self.sites.group.spread_gates.got_on_s if self.sites else -math.inf
        return self._node.clock.now_s - got_on_s < MEMBERS_HEARD_WITHIN_S

    @property
    def promised_bytes(self) -> int:
        return self.intake.promised_bytes + self.sites.group.fetching.promised_bytes if self.sites else 0

    @property
    def ready_count(self) -> int:
        """How many more compute tasks could start now."""
        return self.sites.ready_count if self.sites and not self.assignment.must_rest else 0

    def next_task(self, may_wait: bool) -> ComputeTask | None:
        return self.sites.next_task(may_wait) if self.sites else None

    def finish(self, task: Task, result: object) -> None:
        match task, result:
            case LoadSites(), Loaded(program, reader, sites, bra):
                self.sites = NodeSites(self.attempt, self.links, self.group_links, program, reader)
                self.sites.follow(self.assignment)
                self.sites.readings.add_bra(zip((site.index for site in sites), bra, strict=False))
                self.sites.take_loaded(sites)
                self._node.has_news = True
            case LoadSites(), OSError():  # A file is missing or damaged, and the file keeper will bring it.
                self._load_at_s = self._node.clock.now_s + RETRY_LOAD_S
            case FindRoom(), Exception() as error if not self._can_bear_refusal(task):
                self.fail(error)
            case FindRoomForPeer(), _:
                self.intake.finish(task, is_found=result is None)
            case FindRoomForBlocks(), _ if self.sites:
                self.sites.group.fetching.finish(task, is_found=result is None)
            case ComputeTask(), Stopped() if self.sites:
                self.sites.take_back(task)
            case _, Exception() as error if task.place:  # A write has no place, and may fail without harm.
                self.fail(error, task.place)
            case RunControl(), _:
                self.control.see_round_passed()
                self._try_to_load()
            case _ if self.sites:
                self.sites.finish(task, result)

    def may_do_with_less(self, task: Task, refusal: OutOfMemory) -> bool:
        """Was the task's memory only a guess, or can it wait? Then no other run should give way for it."""
        return self._can_bear_refusal(task)

    def _can_bear_refusal(self, task: Task) -> bool:
        if isinstance(task, FindRoomForBlocks) and self.sites:
            return self.sites.group.fetching.can_bear_refusal(task)
        return isinstance(task, FindRoomForPeer) and self.intake.can_bear_refusal(task)

    @property
    def has_guests(self) -> bool:
        """Beside this node, which may be one itself."""
        participants = self.attempt.plan.participants.items()
        return any(each.guest for name, each in participants if name != self._node.name)

    def held_bytes(self) -> int:
        return self.sites.held_bytes() if self.sites else 0

    def fail(self, error: Exception, place: ProgramPlace | None = None) -> None:
        """Give up the attempt, and let go of its sites. The leader will start another, or end the run."""
        self.failure = self.failure or classify(error, place, self.held_bytes())
        if self.sites and isinstance(error, MemoryError):
            self.sites.let_go(failed_task_count=int(place is not None))
        self._let_go()
        self._node.has_news = True

    def close(self) -> None:
        """Let go of the sites now. A task that is still under way could keep them beyond the next load."""
        self._let_go()
        self.links.by_peer.clear()

    def _let_go(self) -> None:
        if self.sites:
            self.sites.group.close()
        self.group_links.close()
        self._load_at_s, self.sites, self._site_table = math.inf, None, SiteTable()

    def report(self) -> RunReport:
        sites, plan = self.sites, self.attempt.plan
        tables = self._site_table.page(sites, self._node.clock.now_s) if sites else describe([])
        report = RunReport(self.attempt.run, plan.attempt, plan.version, *tables, failure=self.failure)
        report.traffic, report.unanswered_s = self.links.traffic(), self.links.unanswered_s()
        self.group_links.add_to(report.traffic, report.unanswered_s)
        report.undelivered_bytes = self.links.undelivered_bytes
        report.settled_epoch = plan.epoch if self.links.has_move_arrived else 0
        if sites is None:
            report.busy = not (self.control.has_passed or self.failure)
            report.empty = not (plan.participants[self._node.name].brings_sites or self.failure)
            return report
        report.loaded, report.horizon, report.surprise = True, sites.horizon, self._site_table.surprise
        report.finished_tasks, report.busy = sites.finished_tasks, sites.is_busy or self.links.are_carrying
        report.busy |= self.intake.is_waiting  # Perhaps for another run's long gate, as a task might.
        report.busy |= self.group_links.are_carrying or sites.group.fetching.is_waiting_for_room
        report.empty = sites.is_empty and self.links.are_settled and self.group_links.are_settled
        report.lent_tasks = sites.group.spread_gates.lent_count
        report.reading_done, report.reads_locally = sites.readings.done_share, sites.readings.are_local
        if len(report.sites):
            self._work_clock.see_slowest(report.slowest_layer)
            layers = [self.assignment.saved_layer, *(each.layer for each in plan.pending_checkpoints)]
            report.computed_since_s = {layer: self._work_clock.since_s(layer) for layer in layers}
        sites.points.add_to(report)
        sites.add_to(report)
        return report

    def _try_to_load(self) -> None:
        if self._node.clock.now_s < self._load_at_s or not self.control.has_passed:
            return
        self._load_at_s = math.inf
        run, plan, layer = self.attempt.run, self.attempt.plan, self.attempt.plan.start_layer
        wanted = plan.participants[self._node.name].sites_to_load
        load = LoadSites(self.attempt.inputs, self._shards, wanted, layer, plan.walks_bytes, run=run)
        load.place = ProgramPlace(run, "load", 0, plan.layout.ranges[-1].stop - 1, layer, layer)
        load.recipes_bytes = int(RECIPES_MEMORY_SHARE * self._node.memory_bytes)
        load.bra = self._bra_shards
        for shard in self._shards + self._bra_shards:
            wanted_count = sum(site in wanted for site in shard.sites)
            load.memory_bytes += size_of(shard.file) * wanted_count // max(1, len(shard.sites))
        self._node.effects.append(load)


def describe(tracked_sites: Iterable[TrackedSite]) -> tuple[Array, Array]:
    """The `sites` and the `measures` of a RunReport."""
    rows, measures = [], []
    for tracked in tracked_sites:
        site, tensor = tracked.site, tracked.site.tensor
        rows.append((site.index, site.clock, site.layer, tracked.layer, tensor.shape[0]))
        measures.append((site.discarded, pessimistic_log_of(site), tensor.fill, precision_cost(tensor)))
    return np.array(rows, np.int64).reshape(-1, 5), np.array(measures, float).reshape(-1, 4)


class SiteTable:
    """What reports say about each of a node's sites, at a cost that does not grow with the run's width.

    A row takes a few microseconds under the node's lock, and any piece of news makes a report. So only a
    narrow range is described afresh every time. A wide one is described a page at a time, and reports repeat
    a page until the next is due. The leader keeps the newest row that it has had of each site.
    """

    def __init__(self) -> None:
        self._page = describe([])
        self._undescribed: list[TrackedSite] = []  # The rest of this round of pages.
        self._due_s, self._finished_tasks = -math.inf, 0
        self._surprises: dict[int, float] = {}  # Of the sites here that have drawn outcomes.
        self.surprise = 0.0

    def page(self, sites: NodeSites, now_s: float) -> tuple[Array, Array]:
        if sites.count <= NARROW_SITES:
            self._undescribed, self._surprises = [], {}
            return self._describe(list(sites.tracked_sites()))
        # The node may have run into the horizon, which the leader will not raise before it knows.
        has_just_stopped = not sites.gates and sites.finished_tasks != self._finished_tasks
        if now_s >= self._due_s or has_just_stopped:
            waiting = self._undescribed or list(sites.tracked_sites())
            self._page, self._undescribed = self._describe(waiting[:PAGE_SITES]), waiting[PAGE_SITES:]
            self._due_s, self._finished_tasks = now_s + PAGE_EVERY_S, sites.finished_tasks
        return self._page

    def _describe(self, page: list[TrackedSite]) -> tuple[Array, Array]:
        self._surprises |= {each.site.index: each.site.surprise for each in page if each.site.surprise}
        self.surprise = min(math.fsum(self._surprises.values()), MOST_SURPRISE)
        return describe(page)
