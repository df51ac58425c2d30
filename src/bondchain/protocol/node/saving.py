"""What a node writes to its disk for a run: the shards of a checkpoint, and points."""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import groupby

from bondchain.mps.program import Program
from bondchain.mps.site import Site, same_from_cap
from bondchain.protocol.effects import NodeContext
from bondchain.protocol.files import size_of
from bondchain.protocol.layout import NEVER
from bondchain.protocol.ledger import AttemptPlan, PendingCheckpoint, SavedPoint
from bondchain.protocol.messages import OldValues, TrackedSite
from bondchain.protocol.node.gates import SITES_AT_ONCE
from bondchain.protocol.node.link import Links
from bondchain.protocol.node.retained import RetainedSites
from bondchain.protocol.tasks import WritePoint, WriteShard
from bondchain.readout.point import Point
from bondchain.schemas.shards import Shard

SHARD_BYTES = 64 * 2**20  # Small enough to copy and repair in pieces, large enough for few fsyncs.
GATHER_S = 2.0  # How long sites wait for slower ones, to share a shard with them.
RETRY_WRITE_S = 1.0
REWRITE_S = 5.0  # With the rate below, far longer than it takes to copy and commit a point.
REWRITE_BYTES_PER_S = 1e6


class Snapshot:
    """The sites that reached one checkpoint's layer on this node. Sites are immutable, so nothing waits."""

    def __init__(self, node: NodeContext, run: str, checkpoint: PendingCheckpoint) -> None:
        self._node, self._run, self.checkpoint = node, run, checkpoint
        self.shards: list[Shard] = []
        self.missed = False  # The checkpoint cannot be completed.
        self.write_s = 0.0
        self.given_count = 0
        self._gathered: list[Site] = []  # For the next shard.
        self._gathered_bytes, self._gathering_since_s = 0, 0.0
        self._writing_since_s: dict[WriteShard, float] = {}

    def takes_retained(self, layer: int) -> bool:
        return self.checkpoint.from_retained and self.checkpoint.layer == layer

    def add(self, site: Site) -> None:
        if self.missed:
            return
        if not self._gathered:
            self._gathering_since_s = self._node.clock.now_s
        self.given_count += 1
        self._gathered.append(site)
        self._gathered_bytes += site.tensor.nbytes
        if self._gathered_bytes >= SHARD_BYTES:
            self._write()

    def miss(self) -> None:
        if not self.missed:
            self.missed, self._gathered = True, []
            self._node.has_news = True

    def tick(self, tracked_sites: Iterable[TrackedSite]) -> None:
        if self._gathered:
            more_are_coming = any(
                tracked.checkpoint_serial < self.checkpoint.serial for tracked in tracked_sites
            )
            if not more_are_coming or self._node.clock.now_s - self._gathering_since_s > GATHER_S:
                self._write()

    def finish(self, write: WriteShard, result: str | Exception) -> None:
        if write not in self._writing_since_s:
            return  # It was for an earlier checkpoint.
        took_s = self._node.clock.now_s - self._writing_since_s.pop(write)
        if isinstance(result, Exception):
            self.miss()
            return
        from_cap = same_from_cap(site.same_from_cap for site in write.sites)
        self.shards.append(Shard(result, tuple(site.index for site in write.sites), from_cap))
        self.write_s = max(self.write_s, took_s)

    def _write(self) -> None:
        write = WriteShard(
            self.checkpoint.serial, sorted(self._gathered, key=lambda site: site.index), run=self._run
        )
        self._gathered, self._gathered_bytes = [], 0
        self._writing_since_s[write] = self._node.clock.now_s
        self._node.emit(write)


class Saver:
    """Keeps the values of sites that the pending checkpoint needs, or that a later one may need."""

    def __init__(
        self, node: NodeContext, links: Links, run: str, plan: AttemptPlan, program: Program
    ) -> None:
        self._node, self._links, self._run, self._program = node, links, run, program
        self._layout = plan.layout
        self.snapshot: Snapshot | None = None
        self.retained = RetainedSites()
        self.backlog: deque[OldValues] = deque()  # More than one event may deal with.
        self.failed_write = 0, ""  # As in a report.

    @property
    def is_empty(self) -> bool:
        return not (self.snapshot and self.snapshot.given_count)

    def next_stop(self, layer: int) -> int:
        """The next layer above this one at which values are kept."""
        stop = self.retained.next_layer(layer) or NEVER
        if self.snapshot and self.snapshot.checkpoint.layer > layer:
            return min(stop, self.snapshot.checkpoint.layer)
        return stop

    def adopt(self, plan: AttemptPlan) -> None:
        self._layout = plan.layout
        if plan.pending_checkpoint is None:
            self.snapshot = None
        elif self.snapshot is None or self.snapshot.checkpoint != plan.pending_checkpoint:
            self.snapshot = Snapshot(self._node, self._run, plan.pending_checkpoint)
            if plan.pending_checkpoint.from_retained:
                self.retain(plan.pending_checkpoint.layer, self.retained.take(plan.pending_checkpoint.layer))

    def hand_on_if_leaving(self) -> None:
        if self._node.name not in self._layout.by_node:
            for layer, sites in self.retained.take_all():
                self.retain(layer, sites)

    def offer(self, tracked: TrackedSite, horizon: int) -> None:
        """Keep the site's present value, if it stands at the checkpoint's layer or at a retained one."""
        site, snapshot = tracked.site, self.snapshot
        if (
            snapshot
            and tracked.checkpoint_serial < snapshot.checkpoint.serial
            and tracked.layer >= snapshot.checkpoint.layer
        ):
            tracked.checkpoint_serial = snapshot.checkpoint.serial
            if snapshot.checkpoint.from_retained and tracked.retained_through >= snapshot.checkpoint.layer:
                pass  # The node that retains its value gives that.
            elif site.layer > snapshot.checkpoint.layer:
                snapshot.miss()
            else:
                self._add_to(snapshot, site)
        for layer in self.retained.newly_reached(tracked, horizon):
            if not (snapshot and snapshot.takes_retained(layer)):  # Or it has just been given.
                self.retain(layer, [site])

    def retain(self, layer: int, sites: Sequence[Site]) -> None:
        """Old values go to the checkpoint that needs them, or else stay on a node that will not leave."""
        if len(sites) > SITES_AT_ONCE:
            self.backlog.append(OldValues(layer, tuple(sites[SITES_AT_ONCE:])))
            sites = sites[:SITES_AT_ONCE]
        if self.snapshot and self.snapshot.takes_retained(layer):
            for site in sites:
                self._add_to(self.snapshot, site)
        elif self._node.name in self._layout.by_node:
            for site in sites:
                self.retained.add(layer, site)
        else:
            in_order = sorted(sites, key=lambda site: site.index)
            for owner, own in groupby(in_order, lambda site: self._layout.owner(site.index)):
                self._links.send(owner, OldValues(layer, tuple(own)))

    def tick(self, tracked_sites: Iterable[TrackedSite]) -> None:
        if self.backlog:
            old = self.backlog.popleft()
            self.retain(old.layer, old.sites)
        if self.snapshot:
            self.snapshot.tick(tracked_sites)

    def finish(self, write: WriteShard, result: str | Exception) -> None:
        """An error is reported even if its checkpoint has been dropped meanwhile."""
        if not isinstance(result, Exception):
            self._node.has_news = True
        elif self._node.note_disk_error(result) and write.serial >= self.failed_write[0]:
            self.failed_write = write.serial, str(result)
        if self.snapshot:
            self.snapshot.finish(write, result)

    def _add_to(self, snapshot: Snapshot, site: Site) -> None:
        layer = snapshot.checkpoint.layer
        assert self._program.is_at(site, layer), f"site {site.index} is not at layer {layer}"
        snapshot.add(site)


class Points:
    """The points that were completed on this node, until the store has them.

    They stay in memory, and are written again now and then: until it is copied, a file may rot unseen.
    """

    def __init__(self, node: NodeContext, run: str) -> None:
        self._node, self._run = node, run
        self._points: dict[int, Point] = {}  # All three are by layer.
        self._written: dict[int, SavedPoint] = {}
        self._write_at_s: dict[int, float] = {}

    @property
    def written(self) -> tuple[SavedPoint, ...]:
        return tuple(self._written.values())

    @property
    def is_empty(self) -> bool:
        return not self._points

    @property
    def is_writing(self) -> bool:
        return len(self._written) < len(self._points)

    def add(self, point: Point) -> None:
        self._points[point.layer] = point
        self._write(point)

    def forget_through(self, saved_layer: int) -> None:
        for layer in [layer for layer in self._written if layer <= saved_layer]:
            del self._points[layer], self._written[layer], self._write_at_s[layer]

    def tick(self) -> None:
        for layer, at_s in self._write_at_s.items():
            if at_s <= self._node.clock.now_s:
                self._write(self._points[layer])

    def finish(self, point: Point, result: str | Exception) -> None:
        layer, now_s = point.layer, self._node.clock.now_s
        if isinstance(result, Exception):
            self._node.note_disk_error(result)
            if layer in self._points:
                self._write_at_s[layer] = now_s + RETRY_WRITE_S
        elif layer in self._points:
            self._written[layer] = SavedPoint(layer, result, point.final, point.same_from_cap)
            self._write_at_s[layer] = now_s + REWRITE_S + size_of(result) / REWRITE_BYTES_PER_S
            self._node.has_news = True

    def _write(self, point: Point) -> None:
        self._write_at_s[point.layer] = math.inf
        self._node.emit(WritePoint(point, run=self._run))
