"""A local series in one process, read by the native loop as its gates pass the readings' layers.

A node does the same among its other work: see protocol/node/readings.py.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tiles import TileLoop
from bondchain.mps.views import SiteView
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.step_queue import StepQueue


class PassingSeries:
    """The readings from one layer on, but for the last. The reader must have no `resting_sites`."""

    def __init__(self, reader: Reader, program: Program, truncation: Truncation, first_layer: int) -> None:
        self._reader, self._queue = reader, StepQueue(reader, range(program.site_count))
        self._layers = [layer for layer in reader.layers if first_layer <= layer < program.depth]
        self.loop = TileLoop(
            program, truncation, 1, [(each, reader.wanted_at(each)) for each in self._layers]
        )
        self._points: dict[int, Point] = {}  # By layer.
        self._read_counts = [0] * program.site_count
        self._views: dict[int, list[SiteView]] = defaultdict(list)  # By layer.

    def offer(self, site: Site, next_layer: int) -> int:
        """For a site outside the loop, whose next gate is in that layer. Gives its next reading's number."""
        first = max(self._read_counts[site.index], bisect_left(self._layers, site.layer))
        stop = self._read_counts[site.index] = bisect_right(self._layers, next_layer)
        if first < stop:
            view = self._reader.view_of(site)
            for layer in self._layers[first:stop]:
                self._views[layer].append(view)
        return stop

    def make_points(self) -> None:
        reader, queue, views, self._views = self._reader, self._queue, self._views, defaultdict(list)
        queue.add(reader.begin_with_views(*each) for each in views.items())
        queue.add(piece for each in self.loop.take_found().items() for piece in reader.pieces_of(*each))
        while queue.ready_count:
            queue.finish(step := queue.take(), done := reader.run(step))
            if done.point:
                self._points[step.piece.layer] = done.point

    def all_points(self) -> dict[int, Point]:
        """After the last gate."""
        self.make_points()
        assert len(self._points) == len(self._layers), "a reading was left out"
        return self._points
