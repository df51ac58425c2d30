"""The points that a node has made for a run, on their way to its disk and to the store.

Each file costs a write, a second copy and a commit, which take far longer than a small point does. So
consecutive points of a long series share a file if they come close together. The ledger still lists each
point, with the name of its file. A final point always has a file of its own.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import groupby

from msgspec import Struct

from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import SavedPoint
from bondchain.protocol.messages import Ending, RunReport
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.tasks import WritePoints
from bondchain.readout.point import Point

LONG_SERIES_POINTS = 32  # With no more readings to make, each point is written as soon as it is made.
BETWEEN_WRITES_S = 0.15  # Otherwise a point may wait until so long after the last write began.
RETRY_WRITE_S = 1.0
REWRITE_S, REWRITE_BYTES_PER_S = 5.0, 1e6  # Together, far longer than it takes to copy and commit a point.


class _WaitingPoints(Struct):
    points: tuple[Point, ...]
    write_at_s: float = math.inf  # Infinite while a write is under way.
    saved_as: tuple[SavedPoint, ...] = ()  # Empty until it is on the disk.


class Points:
    """The points that were completed on this node, until the store has them.

    They stay in memory, and are written again now and then: until it is copied, a file may rot unseen.
    """

    def __init__(self, attempt: AttemptContext, reading_layers: Sequence[int]) -> None:
        self._node, self._run, self._attempt_number = attempt.node, attempt.run, attempt.plan.attempt
        self._tag, self._lineage, self._layers = attempt.plan.tag, attempt.plan.lineage, reading_layers
        # Only a name with a lineage can say how many points its file has.
        self._may_share_files = len(reading_layers) > LONG_SERIES_POINTS and bool(self._lineage)
        self._gathered: list[Point] = []
        self._next_write_s = -math.inf
        self._held: dict[int, _WaitingPoints] = {}  # By the layer of its last point.

    @property
    def is_empty(self) -> bool:
        return not (self._held or self._gathered)

    def add_to(self, report: RunReport) -> None:
        written = [held for held in self._held.values() if held.saved_as]
        report.points = tuple(point for held in written for point in held.saved_as)
        if finals := [held.points[-1] for held in written if held.points[-1].final]:
            report.ending = Ending.of(min(finals, key=lambda point: point.layer))
        report.is_writing_point = bool(self._gathered) or len(written) < len(self._held)

    def add(self, point: Point) -> None:
        self._gathered.append(point)
        if point.final or not self._may_share_files or self._next_write_s <= self._node.clock.now_s:
            self._write_gathered()

    def forget_through(self, saved_layer: int) -> None:
        self._held = {
            layer: held for layer, held in self._held.items() if layer > saved_layer or not held.saved_as
        }

    def tick(self) -> None:
        now_s = self._node.clock.now_s
        if self._gathered and self._next_write_s <= now_s:
            self._write_gathered()
        for held in self._held.values():
            if held.write_at_s <= now_s:
                self._write(held)

    def finish(self, write: WritePoints, result: str | Exception) -> None:
        held, now_s = self._held.get(write.points[-1].layer), self._node.clock.now_s
        if isinstance(result, Exception):
            self._node.note_disk_error(result)
            if held:
                held.write_at_s = now_s + RETRY_WRITE_S
        elif held:
            held.saved_as = tuple(SavedPoint(point.layer, result, point.final) for point in held.points)
            held.write_at_s = now_s + REWRITE_S + size_of(result) / REWRITE_BYTES_PER_S
            self._node.has_news = True

    def _write_gathered(self) -> None:
        for points in self._in_files(sorted(self._gathered, key=lambda point: point.layer)):
            self._held[points[-1].layer] = held = _WaitingPoints(points)
            self._write(held)
        self._gathered, self._next_write_s = [], self._node.clock.now_s + BETWEEN_WRITES_S

    def _in_files(self, points: list[Point]) -> Iterator[tuple[Point, ...]]:
        """Points are made in any order, so there may be gaps between those at hand."""
        yield from ((point,) for point in points if point.final)
        others = enumerate(point for point in points if not point.final)
        for _, run in groupby(others, lambda each: bisect_left(self._layers, each[1].layer) - each[0]):
            yield tuple(point for _, point in run)

    def _write(self, held: _WaitingPoints) -> None:
        held.write_at_s = math.inf
        write = WritePoints(
            held.points, self._attempt_number, self._tag, run=self._run, lineage=self._lineage
        )
        self._node.effects.append(write)
