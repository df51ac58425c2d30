"""What a node writes to its disk for a run: the shards of a checkpoint, and points."""

import math
from functools import partial

import msgspec

from bondchain.mps.readout import Point
from bondchain.mps.site import Site, same_from_cap, write_sites
from bondchain.protocol.effects import Host, Job
from bondchain.protocol.files import Files, checkpoint_folder, size_of
from bondchain.protocol.ledger import Mark, SavedPoint, Shard

SHARD_BYTES = 64 * 2**20  # Small enough to copy and repair in pieces, large enough for few fsyncs.
GATHER_S = 2.0  # How long sites wait for slower ones, to share a shard with them.
RETRY_WRITE_S = 1.0
REWRITE_S = 5.0  # With the rate below, far longer than it takes to copy and commit a point.
REWRITE_BYTES_PER_S = 1e6


class Snapshot:
    """The sites that reached one checkpoint's layer on this node. Sites are immutable, so nothing waits."""

    def __init__(self, run: str, mark: Mark, host: Host, write_errors: dict[int, str]) -> None:
        """An error is put in `write_errors`, by the serial, as it may come after the snapshot is dropped."""
        self._run, self.mark, self._host, self._write_errors = run, mark, host, write_errors
        self.shards: list[Shard] = []
        self.missed = False  # The checkpoint cannot be completed.
        self.write_s = 0.0
        self.given_count = 0
        self._gathered: list[Site] = []
        self._gathered_bytes = 0
        self._first_s = 0.0

    @property
    def used(self) -> bool:
        return self.given_count > 0

    @property
    def is_gathering(self) -> bool:
        return bool(self._gathered)

    def takes_retained(self, layer: int) -> bool:
        return self.mark.from_retained and self.mark.layer == layer

    def add(self, site: Site) -> None:
        if self.missed:
            return
        if not self._gathered:
            self._first_s = self._host.clock.now_s
        self.given_count += 1
        self._gathered.append(site)
        self._gathered_bytes += site.tensor.nbytes
        if self._gathered_bytes >= SHARD_BYTES:
            self._write()

    def miss(self) -> None:
        if not self.missed:
            self.missed, self._gathered = True, []
            self._host.on_news()

    def tick(self, more_are_coming: bool) -> None:
        if self._gathered and (not more_are_coming or self._host.clock.now_s - self._first_s > GATHER_S):
            self._write()

    def _write(self) -> None:
        sites = sorted(self._gathered, key=lambda site: site.index)
        self._gathered, self._gathered_bytes = [], 0
        host, folder = self._host, checkpoint_folder(self._run, self.mark.serial)
        indices, began_s = tuple(site.index for site in sites), host.clock.now_s
        from_cap = same_from_cap(site.same_from_cap for site in sites)

        def done(name: str) -> None:
            self.shards.append(Shard(name, indices, from_cap))
            self.write_s = max(self.write_s, host.clock.now_s - began_s)
            host.on_news()

        def failed(error: Exception) -> None:
            host.on_disk_error(error)
            if not isinstance(error, FileNotFoundError):  # Then the checkpoint's folder had been deleted.
                self._write_errors[self.mark.serial] = str(error)
            self.miss()

        fill = partial(write_sites, sites=sites)
        host.emit(Job("write shard", lambda files: files.write(folder, ".npz", fill), done, failed))


class Points:
    """The points that were completed on this node, until the store has them.

    They stay in memory, and are written again now and then: until it is copied, a file may rot unseen.
    """

    def __init__(self, run: str, host: Host) -> None:
        self._run, self._host = run, host
        self._points: dict[int, Point] = {}  # All three are by layer.
        self._written: dict[int, SavedPoint] = {}
        self._write_at_s: dict[int, float] = {}

    @property
    def written(self) -> tuple[SavedPoint, ...]:
        return tuple(self._written.values())

    @property
    def empty(self) -> bool:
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
            if at_s <= self._host.clock.now_s:
                self._write(self._points[layer])

    def _write(self, point: Point) -> None:
        host, layer = self._host, point.layer

        def write(files: Files) -> str:
            data = msgspec.msgpack.encode(point)
            return files.write(f"{self._run}/points", ".point", lambda file: file.write(data))

        def done(name: str) -> None:
            if layer in self._points:
                self._written[layer] = SavedPoint(layer, name, point.final, point.same_from_cap)
                self._write_at_s[layer] = host.clock.now_s + REWRITE_S + size_of(name) / REWRITE_BYTES_PER_S
                host.on_news()

        def failed(error: Exception) -> None:
            if layer in self._points:
                self._write_at_s[layer] = host.clock.now_s + RETRY_WRITE_S
            host.on_disk_error(error)

        self._write_at_s[layer] = math.inf
        host.emit(Job("write point", write, done, failed))
