"""A node's share of one attempt of one run: it loads the node's sites, follows the plan, and reports."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import precision_cost
from bondchain.mps.fidelity import pessimistic_log_of
from bondchain.mps.site import Array
from bondchain.protocol.effects import NodeContext
from bondchain.protocol.failures import Failure, ProgramPlace, classify
from bondchain.protocol.files import size_of
from bondchain.protocol.messages import Assignment, Envelope, RunReport, TrackedSite
from bondchain.protocol.node.link import Links
from bondchain.protocol.node.sites import NodeSites
from bondchain.protocol.tasks import Loaded, LoadSites, Task

RETRY_LOAD_S = 0.04  # The files are on their way.
NARROW_SITES = 256
PAGE_SITES = 2048
PAGE_EVERY_S = 0.25  # So a wide run takes a few percent of a core.


class RunShare:
    def __init__(self, node: NodeContext, assignment: Assignment) -> None:
        assert assignment.plan is not None and assignment.inputs is not None
        self._node, self.assignment = node, assignment
        self.run, self.plan = assignment.run, assignment.plan
        self._inputs, self._shards = assignment.inputs, assignment.shards
        self.joined = self.plan.participants[node.name].joined
        self.links = Links(node, self.run, self.plan)
        self.node_sites: NodeSites | None = None  # Until the sites are loaded, and again after a failure.
        self._site_table = SiteTable()
        self.failure: Failure | None = None
        self._load_at_s: float | None = 0.0  # None while the sites are being loaded, and ever after.

    def follow(self, assignment: Assignment) -> None:
        self.assignment, plan = assignment, assignment.plan
        if plan is not None and plan.version > self.plan.version:
            is_move = plan.epoch > self.plan.epoch
            self.plan = plan
            self.links.adopt(plan)
            if self.node_sites:
                self.node_sites.adopt(plan)
            if is_move:
                self.links.note_move()
        if self.node_sites:
            self.node_sites.follow(assignment)
        self._try_to_load()

    def can_open(self, envelope: Envelope) -> bool:
        """False if the sender knows more than we do, or our sites are not loaded yet."""
        return self.node_sites is not None and envelope.version <= self.plan.version

    def open(self, envelope: Envelope) -> None:
        assert self.node_sites is not None
        if payload := self.links.open(envelope):
            self.node_sites.receive(payload)

    def tick(self) -> None:
        self._try_to_load()
        if self.node_sites:
            self.node_sites.tick()
            self.links.tick()

    def finish(self, task: Task, result: object) -> None:
        match task, result:
            case LoadSites(), OSError():  # A file is missing or damaged, and the file keeper will bring it.
                self._load_at_s = self._node.clock.now_s + RETRY_LOAD_S
            case _, Exception() as error if task.place:
                self.fail(error, task.place)
            case LoadSites(), Loaded() as loaded:
                self._begin(loaded)
            case _ if self.node_sites:
                self.node_sites.finish(task, result)

    def held_bytes(self) -> int:
        return self.node_sites.held_bytes() if self.node_sites else 0

    def fail(self, error: Exception, place: ProgramPlace | None = None) -> None:
        """Give up the attempt, and let go of its sites. The leader will start another, or end the run."""
        self.failure = self.failure or classify(error, place, self.held_bytes())
        self._load_at_s, self.node_sites, self._site_table = None, None, SiteTable()
        self._node.has_news = True

    def close(self) -> None:
        """Let go of the sites now. A task that is still under way could keep them beyond the next load."""
        self.node_sites, self._site_table = None, SiteTable()
        self.links.by_peer.clear()

    def report(self) -> RunReport:
        node_sites = self.node_sites
        columns = self._site_table.columns(node_sites, self._node.clock.now_s) if node_sites else NO_SITES
        report = RunReport(
            self.run,
            self.plan.attempt,
            self.plan.version,
            *columns,
            traffic=self.links.traffic(),
            unanswered_s=self.links.unanswered_s(),
            settled_epoch=self.plan.epoch if self.links.has_move_arrived else 0,
            failure=self.failure,
        )
        if node_sites is None:
            return report
        report.loaded, report.horizon = True, node_sites.horizon
        report.finished_tasks, report.busy = node_sites.finished_tasks, node_sites.is_busy
        report.empty = node_sites.is_empty and self.links.are_settled
        report.reading_done = node_sites.readings.done_share
        report.points, report.is_writing_point = node_sites.points.written, node_sites.points.is_writing
        report.retained, report.failed_write = (
            node_sites.saver.retained.counts(),
            node_sites.saver.failed_write,
        )
        if snapshot := node_sites.saver.snapshot:
            report.checkpoint_serial, report.shards = snapshot.checkpoint.serial, tuple(snapshot.shards)
            report.given_count, report.missed = snapshot.given_count, snapshot.missed
            report.write_s = snapshot.write_s
        return report

    def _try_to_load(self) -> None:
        if self._load_at_s is None or self._node.clock.now_s < self._load_at_s:
            return
        self._load_at_s = None
        wanted, layer = range(*self.plan.participants[self._node.name].loads), self.plan.start_layer
        size_bytes = 0
        for shard in self._shards:
            size_bytes += (
                size_of(shard.file) * sum(site in wanted for site in shard.sites) // len(shard.sites)
            )
        place = ProgramPlace(self.run, "load", 0, self.plan.layout.ranges[-1].stop - 1, layer, layer)
        self._node.emit(
            LoadSites(
                self._inputs, self._shards, wanted, layer, run=self.run, place=place, memory_bytes=size_bytes
            )
        )

    def _begin(self, loaded: Loaded) -> None:
        self.node_sites = NodeSites(
            self._node, self.links, self.run, self.plan, self._inputs.truncation, loaded
        )
        self.node_sites.follow(self.assignment)
        self.node_sites.take_loaded(loaded.sites, self.plan.start_layer)
        self._node.has_news = True


class Columns(NamedTuple):
    """The fields of a RunReport that have an entry for each site."""

    sites: Array
    discarded: Array
    pessimistic_logs: Array
    fills: Array
    precision_costs: Array


def describe(tracked_sites: Sequence[TrackedSite]) -> Columns:
    sites = [tracked.site for tracked in tracked_sites]
    rows = [
        (site.index, site.clock, site.layer, tracked.layer, site.tensor.shape[0])
        for site, tracked in zip(sites, tracked_sites, strict=True)
    ]
    return Columns(
        np.array(rows, np.int64).reshape(-1, 5),
        np.array([site.discarded for site in sites]),
        np.array([pessimistic_log_of(site) for site in sites]),
        np.array([site.tensor.fill for site in sites]),
        np.array([precision_cost(site.tensor) for site in sites]),
    )


NO_SITES = describe([])


class SiteTable:
    """What reports say about each of a node's sites, at a cost that does not grow with the run's width.

    A row takes a few microseconds under the node's lock, and any piece of news makes a report. So only a
    narrow range is described afresh every time. A wide one is described a page at a time, and reports repeat
    a page until the next is due. The leader keeps the newest row that it has had of each site.
    """

    def __init__(self) -> None:
        self._page = NO_SITES
        self._undescribed: list[TrackedSite] = []  # The rest of this round of pages.
        self._due_s, self._finished_tasks = -math.inf, 0

    def columns(self, node_sites: NodeSites, now_s: float) -> Columns:
        if node_sites.site_count <= NARROW_SITES:
            self._undescribed = []
            return describe(list(node_sites.tracked_sites()))
        # It may have run into the horizon, which the leader will not raise before it knows.
        has_just_stopped = not node_sites.gates and node_sites.finished_tasks != self._finished_tasks
        if now_s >= self._due_s or has_just_stopped:
            waiting = self._undescribed or list(node_sites.tracked_sites())
            self._page, self._undescribed = describe(waiting[:PAGE_SITES]), waiting[PAGE_SITES:]
            self._due_s, self._finished_tasks = now_s + PAGE_EVERY_S, node_sites.finished_tasks
        return self._page
