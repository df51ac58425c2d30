"""What a node writes to its disk for a run: the shards of a checkpoint. points.py has its points.

A checkpoint is the value of every site at one layer, which the plan names. Whichever node holds a site as it
gets there *gives* that value to its `Snapshot`, and marks the `TrackedSite` so that no other node does. Sites
are immutable, so the site goes on at once while its old value is written. A node that finds a site already
past the layer has *missed* the checkpoint, and says so. run/checkpoints.py has the leader's side, and says
why a checkpoint cannot be torn.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from itertools import groupby

from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.protocol.layout import NEVER
from bondchain.protocol.ledger import PendingCheckpoint
from bondchain.protocol.messages import OldValues, RunReport, TrackedSite
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.gates import OPENING_S, SITES_AT_ONCE
from bondchain.protocol.node.link import Links
from bondchain.protocol.node.retained import RetainedSites
from bondchain.protocol.tasks import WriteShard
from bondchain.schemas.shards import Shard

SHARD_BYTES = 64 * 2**20  # Small enough to copy and repair in pieces, large enough for few fsyncs.
GATHER_S = 2.0  # How long sites wait for slower ones, to share a shard with them.
# Of a node's memory. Once values that only wait for the disk take more, wide gates wait for it too.
UNWRITTEN_SHARE, LEAST_UNWRITTEN_BYTES = 1 / 16, 2**28


class Saver:
    """Keeps the values of sites that the pending checkpoint needs, or that a later one may need."""

    def __init__(self, attempt: AttemptContext, links: Links, program: Program) -> None:
        self._attempt, self._node, self._links, self._program = attempt, attempt.node, links, program
        self.snapshot: Snapshot | None = None  # For the pending checkpoint.
        self.retained = RetainedSites()
        self.backlog: deque[OldValues] = deque()  # What was too much for one event.
        self._left_over: set[WriteShard] = set()  # Those of dropped checkpoints that are still under way.
        self._failed_write = 0, ""  # The last that failed: the serial of its checkpoint, and the error.

    @property
    def is_empty(self) -> bool:
        """The pending checkpoint has no value from this node. Retained values do not count."""
        return not (self.snapshot and self.snapshot.given_count)

    def is_disk_behind(self, sites_here: Iterable[TrackedSite]) -> bool:
        """A value takes memory of its own once a gate has replaced it. A slow disk must not pile those up."""
        most_bytes = max(LEAST_UNWRITTEN_BYTES, UNWRITTEN_SHARE * self._node.memory_bytes)
        held = [write for write in self._node.held_shards if write.run == self._attempt.run]
        if not (self._left_over or held) and not (self.snapshot and self.snapshot.writing_bytes > most_bytes):
            return False
        writes = [*self._left_over, *held, *(self.snapshot.writes if self.snapshot else ())]
        present = {id(tracked.site) for tracked in sites_here}
        replaced = (site for write in writes for site in write.sites if id(site) not in present)
        return sum(site.tensor.nbytes for site in replaced) > most_bytes

    def add_to(self, report: RunReport, parked: Iterable[TrackedSite], horizon: int) -> None:
        report.retained = self.retained.counts_with(parked, horizon)
        report.failed_write = self._failed_write
        if snapshot := self.snapshot:
            report.checkpoint_serial, report.missed = snapshot.checkpoint.serial, snapshot.missed
            report.given_count, report.shards = snapshot.given_count, tuple(snapshot.shards)
            report.write_s = snapshot.write_s

    def next_stop(self, layer: int) -> int:
        """The next layer above this one at which values are kept."""
        checkpoint = self._attempt.plan.pending_checkpoint
        checkpoint_stop = checkpoint.layer if checkpoint and checkpoint.layer > layer else NEVER
        return min(checkpoint_stop, self.retained.next_layer(layer))

    def adopt_plan(self) -> None:
        checkpoint = self._attempt.plan.pending_checkpoint
        if self.snapshot and self.snapshot.checkpoint != checkpoint:
            self._left_over.update(self.snapshot.writes)
            self.snapshot = None
        if checkpoint and not self.snapshot:
            header = self._program.header
            is_raw = any((header.start_order, header.qubit_order, header.other_order, header.final_axes))
            self.snapshot = Snapshot(self._attempt, checkpoint, is_raw)
            if checkpoint.from_retained:
                self.retain(checkpoint.layer, self.retained.take(checkpoint.layer))

    def hand_on_if_leaving(self) -> None:
        if not self._attempt.owned_sites:
            for layer in sorted(self.retained.counts()):
                self.retain(layer, self.retained.take(layer))

    def offer(self, tracked: TrackedSite, horizon: int) -> None:
        """Keep the site's present value, if it stands at the checkpoint's layer or at a retained one."""
        site, snapshot = tracked.site, self.snapshot
        if snapshot and snapshot.awaits(tracked) and tracked.layer >= snapshot.checkpoint.layer:
            checkpoint = snapshot.checkpoint
            tracked.checkpoint_serial = checkpoint.serial
            if checkpoint.from_retained and tracked.retained_through >= checkpoint.layer:
                pass  # Some node has retained the value that is needed, and will give it.
            elif site.layer > checkpoint.layer:
                snapshot.miss()
            else:
                self._give(snapshot, site)
                if checkpoint.from_retained and self.retained.is_too_large(site):
                    # A node with another rule must not retain this value, and give it once more.
                    tracked.retained_through = checkpoint.layer
        if self.retained.is_too_large(site):
            return
        for layer in self.retained.newly_reached(tracked, horizon):
            was_just_given = snapshot and snapshot.takes_retained(layer)
            if not was_just_given:
                self.retain(layer, [site])

    def retain(self, layer: int, sites: Sequence[Site]) -> None:
        """Old values go to the checkpoint that needs them, or else stay on a node that will not leave."""
        if len(sites) > SITES_AT_ONCE:
            self.backlog.append(OldValues(layer, tuple(sites[SITES_AT_ONCE:])))
            sites = sites[:SITES_AT_ONCE]
        if self.snapshot and self.snapshot.takes_retained(layer):
            until_s = self._program.opening_s + OPENING_S  # Checking an old value opens its old page.
            for given_count, site in enumerate(sites):
                if self._program.opening_s > until_s:
                    self.backlog.append(OldValues(layer, tuple(sites[given_count:])))
                    break
                self._give(self.snapshot, site)
        elif self._attempt.owned_sites:
            for site in sites:
                self.retained.add(layer, site)
        else:
            layout, in_order = self._attempt.plan.layout, sorted(sites, key=lambda site: site.index)
            for owner, own in groupby(in_order, lambda site: layout.owner(site.index)):
                self._links.send(owner, OldValues(layer, tuple(own)))

    def tick(self, sites_here: Iterable[TrackedSite]) -> None:
        if self.backlog:
            old = self.backlog.popleft()
            self.retain(old.layer, old.sites)
        if self.snapshot:
            self.snapshot.tick(sites_here)

    def finish(self, write: WriteShard, result: str | Exception) -> None:
        """An error is reported even if its checkpoint has been dropped meanwhile."""
        self._left_over.discard(write)
        if not isinstance(result, Exception):
            self._node.has_news = True
        elif self._node.note_disk_error(result) and write.serial >= self._failed_write[0]:
            self._failed_write = write.serial, str(result)
        if self.snapshot:
            self.snapshot.finish(write, result)

    def _give(self, snapshot: "Snapshot", site: Site) -> None:
        layer = snapshot.checkpoint.layer
        assert self._program.is_at(site, layer), f"site {site.index} is not at layer {layer}"
        snapshot.add(site)


class Snapshot:
    """The values that this node has for one checkpoint. It gathers them into shards, and writes those."""

    def __init__(self, attempt: AttemptContext, checkpoint: PendingCheckpoint, is_raw: bool) -> None:
        self._node, self._run, self.checkpoint, self._is_raw = attempt.node, attempt.run, checkpoint, is_raw
        self._lineage = attempt.plan.lineage
        self.shards: list[Shard] = []  # Those that have been written.
        self.missed = False  # The checkpoint cannot be completed.
        self.given_count, self.write_s = 0, 0.0  # The sites so far, and the longest that a write took.
        self._gathered: list[Site] = []  # For the next shard.
        self._gathered_bytes, self._gathering_since_s = 0, 0.0
        self._writing_since_s: dict[WriteShard, float] = {}
        self.writing_bytes = 0

    @property
    def writes(self) -> Iterable[WriteShard]:
        """Those under way."""
        return self._writing_since_s.keys()

    def awaits(self, tracked: TrackedSite) -> bool:
        return tracked.checkpoint_serial < self.checkpoint.serial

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

    def tick(self, sites_here: Iterable[TrackedSite]) -> None:
        """Write what has been gathered, unless more is coming soon."""
        has_waited_enough = self._node.clock.now_s - self._gathering_since_s > GATHER_S
        if self._gathered and (has_waited_enough or not any(map(self.awaits, sites_here))):
            self._write()

    def finish(self, write: WriteShard, result: str | Exception) -> None:
        if write not in self._writing_since_s:
            return  # It was for an earlier checkpoint.
        took_s = self._node.clock.now_s - self._writing_since_s.pop(write)
        self.writing_bytes -= sum(site.tensor.nbytes for site in write.sites)
        if isinstance(result, Exception):
            self.miss()
            return
        self.shards.append(Shard(result, tuple(site.index for site in write.sites)))
        self.write_s = max(self.write_s, took_s)

    def _write(self) -> None:
        sites = sorted(self._gathered, key=lambda site: site.index)
        self.writing_bytes += self._gathered_bytes
        self._gathered, self._gathered_bytes = [], 0
        named = self.checkpoint
        write = WriteShard(
            named.serial, sites, self._is_raw, named.tag, named.layer, run=self._run, lineage=self._lineage
        )
        self._writing_since_s[write] = self._node.clock.now_s
        self._node.effects.append(write)
