"""The readings of one attempt on one node: their steps as tasks, and their pieces as parcels.

A piece goes to the owner of its site. mps/board.py decides all the rest, as it does for the reference.
"""

from collections.abc import Callable

from bondchain.mps.board import Board
from bondchain.mps.readout import Done, Reader
from bondchain.mps.site import Site
from bondchain.mps.steps import Piece, Purpose
from bondchain.protocol.effects import Task
from bondchain.protocol.failures import Spot
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import Plan
from bondchain.protocol.messages import Carried, Parcel
from bondchain.protocol.snapshots import Points


class Readings:
    def __init__(
        self,
        run: str,
        name: str,
        reader: Reader,
        plan: Plan,
        points: Points,
        send: Callable[[str, Parcel], None],
        fail: Callable[[Exception], None],
        end_task: Callable[[], None],
    ) -> None:
        self._run, self._name, self._reader, self._points = run, name, reader, points
        self._send, self._fail, self._end_task = send, fail, end_task
        self._suspect_layers = range(*plan.suspect_layers)
        self._layout, self._board = plan.layout, Board(reader, range(0))
        self.done_share = 0.0  # Of the last reading.

    @property
    def is_empty(self) -> bool:
        return self._board.is_empty

    @property
    def ready_count(self) -> int:
        return self._board.ready_count

    def held_bytes(self) -> int:
        return self._board.held_bytes()

    def adopt(self, layout: Layout) -> None:
        self._layout = layout
        self._board.adopt(layout.by_node.get(self._name, range(0)))
        self._send_off()

    def begin(self, layer: int, site: Site) -> None:
        """Take a site that has had exactly its gates below `layer`, whichever node owns it."""
        self._board.add(self._reader.begin(layer, site))
        self._send_off()

    def receive(self, piece: Piece) -> None:
        self._board.add([piece])
        self._send_off()

    def next_task(self, threads: int) -> Task | None:
        if not self._board.ready_count:
            return None
        reader, layer = self._reader, self._board.next_layer
        step = self._board.take(one_site_only=layer in self._suspect_layers)  # So that a failure names it.
        self._send_off()
        reading, first_site = reader.readings[step.piece.purpose], step.piece.site
        ends = sorted([first_site, step.sites[-1].site.index if step.sites else first_site])

        def finish(done: Done) -> None:
            self._end_task()
            self._board.finish(step, done)
            self._send_off()
            if reading.purpose == Purpose.FINAL:
                self.done_share += reading.progress(step, done.outcome)
            if done.point:
                self._points.add(done.point)

        return Task(
            "reading",
            lambda _: reader.run(step, threads),
            finish,
            self._fail,
            reading.cost_s(step),
            memory_bytes=reading.workspace_bytes(step),
            spot=Spot(self._run, "reading", ends[0], ends[1], layer, layer),
        )

    def _send_off(self) -> None:
        if leaving := self._board.leaving:
            self._board.leaving = []
            for piece in leaving:
                self._send(self._layout.owner(piece.site), Carried(piece))
