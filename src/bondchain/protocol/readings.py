"""The readings of one attempt on one node: which step runs next, and where its results go."""

from collections.abc import Callable, Iterable, Sequence

from bondchain.mps.readout import Piece, Point, Reader
from bondchain.mps.site import Site
from bondchain.protocol.effects import Task
from bondchain.protocol.failures import Spot
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import Plan
from bondchain.protocol.messages import Carried, Parcel
from bondchain.protocol.pieces import (
    BATCH_BYTES,
    WINDOW_SITES,
    Outcome,
    WaitingPieces,
    Window,
    pieces_in,
    run_small_steps,
    window_of,
)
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
        self._layout, self._owned = plan.layout, range(0)
        self._pieces = WaitingPieces(reader)
        self.done_share = 0.0  # Of the last reading.

    @property
    def is_empty(self) -> bool:
        return not self._pieces

    @property
    def ready_count(self) -> int:
        return len(self._pieces.ready)

    def held_bytes(self) -> int:
        return sum(piece.nbytes for piece in self._pieces)

    def adopt(self, layout: Layout) -> None:
        self._layout, self._owned = layout, layout.by_node.get(self._name, range(0))
        pieces, self._pieces = self._pieces, WaitingPieces(self._reader)
        self._place_pieces(pieces)

    def begin(self, layer: int, site: Site) -> None:
        """Take a site that has had exactly its gates below `layer`, whichever node owns it."""
        self._place_pieces(self._reader.begin(layer, site))

    def receive(self, piece: Piece) -> None:
        self._place_pieces([piece])

    def next_task(self, threads: int) -> Task | None:
        if steps := self._pieces.ready:
            if self._reader.is_small(steps[0]) and steps[0][0].layer not in self._suspect_layers:
                return self._small_steps_task(window_of(steps[0][0]))
            return self._reading_task(steps.popleft(), threads)
        return None

    def _place_pieces(self, pieces: Iterable[Piece]) -> None:
        for piece in pieces:
            if piece.site in self._owned:
                self._pieces.add(piece)
            else:
                self._send(self._layout.owner(piece.site), Carried(piece))

    def _small_steps_task(self, window: Window) -> Task:
        (layer, start), reader, owned = window, self._reader, self._owned
        sites = range(max(start, owned.start), min(start + WINDOW_SITES, owned.stop))
        ready, waiting = self._pieces.take_window(window)

        def done(outcome: Outcome) -> None:
            self._end_task()
            self.done_share += outcome.progress
            if self._owned == owned:
                self._pieces.put_back(window, outcome.waiting)
            else:
                self._place_pieces(pieces_in(outcome.waiting))
            self._place_pieces(outcome.left_over)

        return Task(
            "reading",
            lambda _: run_small_steps(reader, sites, ready, waiting),
            done,
            self._fail,
            len(sites) * reader.cost_s(ready[0]),
            memory_bytes=BATCH_BYTES,
            spot=Spot(self._run, "reading", sites[0], sites[-1], layer, layer),
        )

    def _reading_task(self, pieces: Sequence[Piece], threads: int) -> Task:
        reader = self._reader

        def done(outcome: list[Piece] | Point) -> None:
            self._end_task()
            self.done_share += reader.progress(pieces)
            if isinstance(outcome, Point):
                self._points.add(outcome)
            else:
                self._place_pieces(outcome)

        site, layer = pieces[0].site, pieces[0].layer
        return Task(
            "reading",
            lambda _: reader.run(pieces, threads),
            done,
            self._fail,
            reader.cost_s(pieces),
            memory_bytes=reader.workspace_bytes(pieces),
            spot=Spot(self._run, "reading", site, site, layer, layer),
        )
