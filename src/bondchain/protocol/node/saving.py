"""What a node writes to its disk for a run: the shards of a checkpoint. points.py has its points.

A checkpoint is the value of every site at one layer, which the plan names. Whichever node holds a site as it
gets there *gives* that value to its `Snapshot`, and marks the `TrackedSite` so that no other node does. Sites
are immutable, so the site goes on at once while its old value is written. A node that finds a site already
past the layer has *missed* the checkpoint, and says so. run/checkpoints.py has the leader's side, and says
why a checkpoint cannot be torn.

Two checkpoints may be pending. The one with the higher serial has the higher layer, so a site comes to them
in the order of their serials, and one mark is enough.

A spread site (group.py) is gathered by two nodes side by side, which hold much of it already. Each writes
the same file. The first answers for it as for any shard. The second only spares the leader a copy, so if it
fails or is late, the file is copied as any other is. journal/saving/two-writers.md has the measurements.
"""

from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from itertools import chain, combinations, groupby
from operator import itemgetter

from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.spread.header import Spread
from bondchain.protocol.groups import Gather
from bondchain.protocol.layout import NEVER
from bondchain.protocol.ledger import AttemptPlan, PendingCheckpoint
from bondchain.protocol.messages import CheckpointReport, OldValues, RunReport, TrackedSite
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.gates import OPENING_S, SITES_AT_ONCE, WIDEST_IN_TILES
from bondchain.protocol.node.link import Links
from bondchain.protocol.node.retained import RetainedSites
from bondchain.protocol.tasks import WriteShard
from bondchain.schemas.shards import Shard

SHARD_BYTES = 64 * 2**20  # Small enough to copy and repair in pieces, large enough for few fsyncs.
EARLY_COPY_BYTES = 2**24  # A larger shard is copied while it waits for its own disk.
GATHER_S = 2.0  # How long sites wait for slower ones, to share a shard with them.
# Of a node's memory. Once values that only wait for the disk take more, wide gates wait for it too.
UNWRITTEN_SHARE, LEAST_UNWRITTEN_BYTES = 1 / 16, 2**28
SECOND_COPIES_UP_TO_SHARE = 0.6  # Of a node's memory, for all that it holds.


class Saver:
    """Keeps the values of sites that the pending checkpoints need, or that a later one may need."""

    def __init__(self, attempt: AttemptContext, links: Links, program: Program) -> None:
        self._attempt, self._node, self._links, self._program = attempt, attempt.node, links, program
        self.snapshots: list[Snapshot] = []  # One for each pending checkpoint, in the plan's order.
        self.retained = RetainedSites()
        self.backlog: deque[OldValues] = deque()  # What was too much for one event.
        self.pinned_bytes = 0  # What only writes keep in memory, as `is_disk_behind` last found.
        self._left_over: set[WriteShard] = set()  # Those of dropped checkpoints that are still under way.
        self._failed_write = 0, ""  # The last that failed: the serial of its checkpoint, and the error.
        self._wishes: list[int] = []

    @property
    def snapshot(self) -> "Snapshot | None":
        """That of the checkpoint which should be saved next."""
        return self.snapshots[0] if self.snapshots else None

    @property
    def is_empty(self) -> bool:
        """No pending checkpoint has a value from this node. Retained values do not count."""
        return not any(each.given_count for each in self.snapshots)

    def is_disk_behind(self, sites_here: Iterable[TrackedSite]) -> bool:
        """A value takes memory of its own once a gate has replaced it. A slow disk must not pile those up.

        Values that the page cache has already are let go instead. If that disk then hangs, their shard cannot
        be saved elsewhere, so this is done only when gates would have to wait.
        """
        held = (write for write in self._node.held_shards if write.run == self._attempt.run)
        own = [*self._left_over, *(write for each in self.snapshots for write in each.writes)]
        writes = [*own, *held]
        self.pinned_bytes = sum(write.size_bytes for write in writes)
        if sum(len(write.sites) for write in writes) > SITES_AT_ONCE and not self._are_too_many_pinned:
            return False  # So many small sites are all replaced at once, and looking at each would take long.
        present = {id(tracked.site) for tracked in sites_here} if writes else set()
        self.pinned_bytes = _replaced_bytes(writes, present)
        if self._are_too_many_pinned:
            for write in (each for each in own if each.early_names and _replaced_bytes([each], present)):
                write.sites, write.size_bytes = [], 0
            self.pinned_bytes = _replaced_bytes(writes, present)
        return self._are_too_many_pinned

    @property
    def _are_too_many_pinned(self) -> bool:
        return self.pinned_bytes > max(LEAST_UNWRITTEN_BYTES, UNWRITTEN_SHARE * self._node.memory_bytes)

    def add_to(self, report: RunReport, parked: Iterable[TrackedSite], horizon: int) -> None:
        report.retained = self.retained.counts_with(parked, horizon)
        report.failed_write = self._failed_write
        report.checkpoints = tuple(each.report() for each in self.snapshots)

    def next_stop(self, layer: int) -> int:
        """The next layer above this one at which values are kept."""
        stops = (each.layer for each in self._attempt.plan.pending_checkpoints if each.layer > layer)
        return min(next(stops, NEVER), self.retained.next_layer(layer))

    def adopt_plan(self) -> None:
        known, header = {each.checkpoint: each for each in self.snapshots}, self._program.header
        is_raw = any((header.start_order, header.qubit_order, header.other_order, header.final_axes))
        pending = self._attempt.plan.pending_checkpoints
        self.snapshots = [known.get(each) or Snapshot(self._attempt, each, is_raw) for each in pending]
        self._left_over.update(write for each in known if each not in pending for write in known[each].writes)
        for checkpoint in pending:
            if checkpoint.from_retained and checkpoint not in known:
                self.retain(checkpoint.layer, self.retained.take(checkpoint.layer))

    def hand_on_if_leaving(self) -> None:
        if not self._attempt.owned_sites:
            for layer in sorted(self.retained.counts()):
                self.retain(layer, self.retained.take(layer))

    def offer(self, tracked: TrackedSite, horizon: int) -> None:
        """Keep the site's present value, if it stands at a checkpoint's layer or at a retained one."""
        site = tracked.site
        for snapshot in self.snapshots:
            checkpoint = snapshot.checkpoint
            if not snapshot.awaits(tracked) or tracked.layer < checkpoint.layer:
                continue
            tracked.checkpoint_serial = checkpoint.serial
            if checkpoint.from_retained and tracked.retained_through >= checkpoint.layer:
                pass  # Some node has retained the value that is needed, and will give it.
            elif site.layer > checkpoint.layer or self._has_no_room_for(snapshot, site):
                snapshot.miss()
            else:
                if tracked.spread:
                    self._wishes.append(checkpoint.serial)
                else:
                    self._give(snapshot, site)
                if checkpoint.from_retained and self.retained.is_too_large(site):
                    # A node with another rule must not retain this value, and give it once more.
                    tracked.retained_through = checkpoint.layer
        if self.retained.is_too_large(site):
            return
        for layer in self.retained.newly_reached(tracked, horizon):
            was_just_given = self._taker_of(layer) is not None
            if not was_just_given:
                self.retain(layer, [site])

    def take_wishes(self) -> tuple[int, ...]:
        """The serials of the checkpoints that want the spread site which was just offered: see group.py."""
        wishes, self._wishes = self._wishes, []
        return tuple(wishes)

    def expect(self, order: Gather) -> Callable[[Site], None] | None:
        """What takes the site once it is whole. None if no pending checkpoint wants it.

        A first copy counts as given from now on. A second is left out if memory is short.
        """
        index, node, is_second = order.site.index, self._node, order.is_second_copy
        if (
            is_second
            and node.used_bytes() + order.site.tensor.nbytes > SECOND_COPIES_UP_TO_SHARE * node.memory_bytes
        ):
            return None
        wanted = (each for each in self.snapshots if each.checkpoint.serial in order.checkpoint_serials)
        snapshots = [each for each in wanted if not each.missed]
        for snapshot in snapshots:
            snapshot.expect(index, is_second)
        return partial(self._give_gathered, snapshots, is_second) if snapshots else None

    def _give_gathered(self, snapshots: list["Snapshot"], is_second: bool, site: Site) -> None:
        for snapshot in (each for each in snapshots if each in self.snapshots):
            self._assert_at_layer(snapshot, site)
            snapshot.add_gathered(site, is_second)

    def retain(self, layer: int, sites: Sequence[Site]) -> None:
        """Old values go to the checkpoint that needs them, or else stay on a node that will not leave."""
        if len(sites) > SITES_AT_ONCE:
            self.backlog.append(OldValues(layer, tuple(sites[SITES_AT_ONCE:])))
            sites = sites[:SITES_AT_ONCE]
        if snapshot := self._taker_of(layer):
            until_s = self._program.opening_s + OPENING_S  # Checking an old value opens its old page.
            for given_count, site in enumerate(sites):
                if self._program.opening_s > until_s:
                    self.backlog.append(OldValues(layer, tuple(sites[given_count:])))
                    break
                self._give(snapshot, site)
        elif self._attempt.owned_sites:
            for site in sites:
                self.retained.add(layer, site)
        else:
            layout, in_order = self._attempt.plan.layout, sorted(sites, key=lambda site: site.index)
            for owner, own in groupby(in_order, lambda site: layout.owner(site.index)):
                self._links.send(owner, OldValues(layer, tuple(own)))

    def tick(self, sites_here: Callable[[], Iterable[TrackedSite]]) -> None:
        if self.backlog:
            old = self.backlog.popleft()
            self.retain(old.layer, old.sites)
        for snapshot in self.snapshots:
            snapshot.tick(sites_here())

    def finish(self, write: WriteShard, result: str | Exception) -> None:
        """An error is reported even if its checkpoint has been dropped meanwhile."""
        self._left_over.discard(write)
        if not isinstance(result, Exception):
            self._node.has_news = True
        elif self._node.note_disk_error(result) and not write.is_second_copy:
            self._failed_write = max((write.serial, str(result)), self._failed_write, key=itemgetter(0))
        for snapshot in self.snapshots:
            snapshot.finish(write, result)
        self.pinned_bytes = max(0, self.pinned_bytes - write.size_bytes)  # The next tick counts afresh.

    def _taker_of(self, layer: int) -> "Snapshot | None":
        """The checkpoint that takes the values which were retained at this layer."""
        return next((each for each in self.snapshots if each.takes_retained(layer)), None)

    def _has_no_room_for(self, snapshot: "Snapshot", site: Site) -> bool:
        """Narrow gates do not wait for the disk, and memory is planned for only one copy of their sites."""
        is_second = snapshot is not self.snapshot
        return is_second and self._are_too_many_pinned and max(site.tensor.shape) <= WIDEST_IN_TILES

    def _give(self, snapshot: "Snapshot", site: Site) -> None:
        self._assert_at_layer(snapshot, site)
        snapshot.add(site)

    def _assert_at_layer(self, snapshot: "Snapshot", site: Site) -> None:
        layer = snapshot.checkpoint.layer
        assert self._program.is_at(site, layer), f"site {site.index} is not at layer {layer}"


def writers_of(index: int, spread: Spread, plan: AttemptPlan) -> tuple[str, ...]:
    """The nodes that should save this spread site: the first, and any second. None, if all holders leave."""
    held_bytes, named = Counter[str](), plan.layout.range_of
    for bundle in (each for each in spread.bundles if each.holder in named):
        held_bytes[bundle.holder] += bundle.size_bytes
    if not held_bytes:
        return ()
    group = named[max(sorted(held_bytes), key=held_bytes.__getitem__)].group
    if len(group) >= 4:  # A gate's two sites are gathered at once, so each has half of the group's links.
        holders = sorted(group[index % 2 :: 2], key=lambda name: -held_bytes[name])
    else:
        holders = sorted(name for name, own in held_bytes.items() if 2 * own >= max(held_bytes.values()))
        turn = index * (len(holders) // 2) % len(holders)  # They go to different holders, at least.
        holders = holders[turn:] + holders[:turn]
    partners = {name: plan.participants[name].partners for name in holders}
    within = (pair for pair in combinations(holders, 2) if pair[1] in partners[pair[0]])
    without = ((name, *partners[name][-1:]) for name in holders)
    return next(chain(within, without))


def _replaced_bytes(writes: Iterable[WriteShard], present: Collection[int]) -> int:
    """`present` has the ids of the node's sites as they are now. Two checkpoints may share a value."""
    values = {id(site): site for write in writes for site in write.sites if id(site) not in present}
    return sum(site.tensor.nbytes for site in values.values())


class Snapshot:
    """The values that this node has for one checkpoint. It collects them into shards, and writes those."""

    def __init__(self, attempt: AttemptContext, checkpoint: PendingCheckpoint, is_raw: bool) -> None:
        self._node, self._run, self.checkpoint, self._is_raw = attempt.node, attempt.run, checkpoint, is_raw
        self._lineage = attempt.plan.lineage
        self.shards: list[Shard] = []  # Those that have been written.
        self.missed = False  # The checkpoint cannot be completed.
        self.given_count, self.write_s = 0, 0.0  # The sites so far, and the longest that a write took.
        self._collected: list[Site] = []  # For the next shard.
        self._collected_bytes, self._collecting_since_s = 0, 0.0
        self._writing: dict[WriteShard, tuple[float, tuple[int, ...]]] = {}  # Since when, and which sites.
        self._spread: set[int] = set()  # The sites that it gathers, whose second copies others write.
        self._seconds_due: set[int] = set()  # Those of which it writes the second copy itself.
        self._second_copies: list[str] = []

    @property
    def writes(self) -> Iterable[WriteShard]:
        """Those under way."""
        return self._writing.keys()

    def report(self) -> CheckpointReport:
        to_copy = (write for write, (_, indices) in self._writing.items() if indices[0] not in self._spread)
        return CheckpointReport(
            self.checkpoint.serial,
            tuple(self.shards),
            self.given_count,
            self.missed,
            self.write_s,
            unsynced=tuple(name for write in to_copy for name in (write.early_names or ())[:1]),
            seconds_due=tuple(sorted(self._seconds_due)),
            second_copies=tuple(self._second_copies),
        )

    def awaits(self, tracked: TrackedSite) -> bool:
        return tracked.checkpoint_serial < self.checkpoint.serial

    def takes_retained(self, layer: int) -> bool:
        return self.checkpoint.from_retained and self.checkpoint.layer == layer

    def add(self, site: Site) -> None:
        if self.missed:
            return
        if not self._collected:
            self._collecting_since_s = self._node.clock.now_s
        self.given_count += 1
        self._collected.append(site)
        self._collected_bytes += site.tensor.nbytes
        if self._collected_bytes >= SHARD_BYTES:
            self._write_collected()

    def expect(self, index: int, is_second: bool) -> None:
        self._spread.add(index)
        if is_second:
            self._seconds_due.add(index)
        else:
            self.given_count += 1

    def add_gathered(self, site: Site, is_second: bool) -> None:
        """It is a shard by itself, so that both of its writers make the same file."""
        if not self.missed:
            self._write([site], is_second)

    def miss(self) -> None:
        if not self.missed:
            self.missed, self._collected = True, []
            self._node.has_news = True

    def tick(self, sites_here: Iterable[TrackedSite]) -> None:
        """Write what has been collected, unless more is coming soon."""
        has_waited_enough = self._node.clock.now_s - self._collecting_since_s > GATHER_S
        if self._collected and (has_waited_enough or not any(map(self.awaits, sites_here))):
            self._write_collected()

    def finish(self, write: WriteShard, result: str | Exception) -> None:
        if write not in self._writing:
            return  # It was for another checkpoint.
        since_s, indices = self._writing.pop(write)
        if write.is_second_copy:
            self._seconds_due.difference_update(indices)
            self._second_copies += [result] if isinstance(result, str) else []
        elif isinstance(result, Exception):
            self.miss()
        else:
            self.shards.append(Shard(result, indices))
            self.write_s = max(self.write_s, self._node.clock.now_s - since_s)

    def _write_collected(self) -> None:
        self._write(sorted(self._collected, key=lambda site: site.index))
        self._collected, self._collected_bytes = [], 0

    def _write(self, sites: list[Site], is_second: bool = False) -> None:
        named = self.checkpoint
        write = WriteShard(
            named.serial, sites, self._is_raw, named.tag, named.layer, run=self._run, lineage=self._lineage
        )
        write.size_bytes, write.is_second_copy = sum(site.tensor.nbytes for site in sites), is_second
        write.early_names = [] if write.size_bytes >= EARLY_COPY_BYTES else None
        self._writing[write] = self._node.clock.now_s, tuple(site.index for site in sites)
        self._node.effects.append(write)
