"""The pieces of readings that are on one node: which step can run next, and what must go to other nodes.

A site rests here once, with its two halves, however many moving pieces are to read it. So when a cut moves,
the site moves once. A moving piece waits at its site until that is ready for it, and then takes all the ready
sites that follow, within limits. Large sites therefore go one to a step, and small ones by the dozen.

The board does no arithmetic, and one thread at a time may use it. Steps may run on any threads meanwhile.
"""

import heapq
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count

from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader, Reading, StepDone
from bondchain.readout.steps import (
    LocalReading,
    PartialResults,
    Piece,
    PieceBody,
    Purpose,
    ReadingChoice,
    Resting,
    Step,
    SweepPass,
    WalkState,
)

# The sum of the squares of a step's bonds: 64 sites at bond 64, and one from 512 on. Steps then take a
# millisecond or more, which hides their overhead, and hold little memory.
MOST_BOND_SQUARES = 2**18


@dataclass(slots=True)
class _Shelf:
    """What is here of one reading."""

    layer: int
    reading: Reading
    resting: dict[int, Resting] = field(default_factory=dict)
    waiting: dict[int, list[Piece]] = field(default_factory=dict)  # Moving pieces, by site.
    partial_results: PartialResults = field(default_factory=lambda: PartialResults([]))
    item_count: int = 0  # In those partial results.
    step_count: int = 0  # Ready or under way.

    def take_partial_results(self) -> Piece:
        partial_results, self.partial_results, self.item_count = self.partial_results, PartialResults([]), 0
        return Piece(self.layer, self.reading.purpose, 0, partial_results)


class StepQueue:
    def __init__(self, reader: Reader, owned: range) -> None:
        self._reader, self._owned = reader, owned
        self._shelves: dict[tuple[int, Purpose], _Shelf] = {}
        self._ready: list[tuple[int, int, int, Piece]] = []  # A heap, by layer, rank and age.
        self._serials = count()
        self.leaving: list[Piece] = []  # The caller takes these, and sends each to the owner of its site.

    @property
    def is_empty(self) -> bool:
        return not self._shelves

    @property
    def ready_count(self) -> int:
        return len(self._ready)

    def held_bytes(self) -> int:
        size_bytes = sum(piece.nbytes for *_, piece in self._ready)
        for shelf in self._shelves.values():
            size_bytes += (
                sum(resting.nbytes for resting in shelf.resting.values()) + shelf.partial_results.nbytes
            )
            size_bytes += sum(piece.nbytes for pieces in shelf.waiting.values() for piece in pieces)
        return size_bytes

    def add(self, pieces: Iterable[Piece]) -> None:
        for piece in pieces:
            if piece.site not in self._owned:
                self.leaving.append(piece)
                continue
            shelf, body = self._shelf_of(piece), piece.body
            if isinstance(body, Resting):
                assert piece.site not in shelf.resting, f"site {piece.site} is here twice in one reading"
                shelf.resting[piece.site] = body
                self._look_again(shelf, piece.site)
            elif isinstance(body, PartialResults):
                self._collect(shelf, body)
            else:
                self._file(shelf, piece)

    def adopt(self, owned: range) -> None:
        """Hand on what is no longer ours. A site that a step is reading moves when the step ends."""
        if owned == self._owned:
            return
        self._owned, moving_pieces, self._ready = owned, [piece for *_, piece in sorted(self._ready)], []
        for piece in moving_pieces:
            self._shelf_of(piece).step_count -= 1
        for shelf in self._shelves.values():
            for index in list(shelf.resting):
                self._let_go(shelf, index)
            for index in [index for index in shelf.waiting if index not in owned]:
                moving_pieces += shelf.waiting.pop(index)
        self.add(moving_pieces)
        for shelf in list(self._shelves.values()):
            self._tidy(shelf)

    @property
    def next_layer(self) -> int:
        return self._ready[0][0]

    def take(self, one_site_only: bool = False) -> Step:
        """The most urgent of the steps that are ready. Report its end with `finish`."""
        piece = heapq.heappop(self._ready)[-1]
        if isinstance(piece.body, PartialResults):
            return Step(piece, ())
        shelf = self._shelf_of(piece)
        reach = shelf.reading.reach(piece, shelf.resting[piece.site])
        sites, widest_bond, bond_squares = list[Resting](), 0, 0
        for resting in self._sites_at_hand(shelf, piece, reach[:1] if one_site_only else reach):
            bond = max(resting.site.tensor.shape)
            if sites and bond_squares + bond**2 > MOST_BOND_SQUARES:
                break
            sites.append(resting)
            resting.steps_under_way += 1
            widest_bond, bond_squares = max(widest_bond, bond), bond_squares + bond**2
        carries_nothing = isinstance(piece.body, LocalReading | ReadingChoice)
        if carries_nothing and len(sites) < len(reach):  # Then the rest of its window need not wait for it.
            self.add([replace(piece, site=reach[len(sites)], cpu_s=0.0)])
        return Step(piece, sites, widest_bond, bond_squares)

    def finish(self, step: Step, done: StepDone) -> None:
        piece, outcome = step.piece, done.outcome
        shelf = self._shelf_of(piece)
        if isinstance(sweep_pass := piece.body, SweepPass):
            if outcome.boundary:
                step.sites[0].boundaries[sweep_pass.side] = outcome.boundary
            for resting, crossed in zip(step.sites, outcome.crossed, strict=False):
                resting.crossed[sweep_pass.side] = crossed
        for resting, visits in zip(step.sites, outcome.visits, strict=False):
            resting.visits -= visits
        for resting in step.sites:
            resting.steps_under_way -= 1
            self._let_go(shelf, resting.site.index)
            self._look_again(shelf, resting.site.index)
        pieces, cpu_s = done.pieces, piece.cpu_s + done.cpu_s
        # This node may have nothing more to report.
        if outcome.moving_pieces and not outcome.partial_results:
            pieces, cpu_s = [replace(pieces[0], cpu_s=cpu_s), *pieces[1:]], 0.0
        self.add(pieces)
        self._collect(shelf, PartialResults(outcome.partial_results, cpu_s))
        shelf.step_count -= 1
        self._tidy(shelf)

    def _shelf_of(self, piece: Piece) -> _Shelf:
        key = piece.layer, piece.purpose
        if key not in self._shelves:
            self._shelves[key] = _Shelf(piece.layer, self._reader.readings[piece.purpose])
        return self._shelves[key]

    def _sites_at_hand(self, shelf: _Shelf, piece: Piece, reach: range) -> Iterator[Resting]:
        yield shelf.resting[piece.site]
        for index in reach[1:]:
            resting = shelf.resting.get(index)
            if resting is None or index not in self._owned or not shelf.reading.may_go_on(piece, resting):
                return
            yield resting

    def _file(self, shelf: _Shelf, piece: Piece) -> None:
        resting = shelf.resting.get(piece.site)
        if resting is not None and shelf.reading.may_begin(piece, resting):
            self._make_ready(shelf, piece)
        else:
            shelf.waiting.setdefault(piece.site, []).append(piece)

    def _look_again(self, shelf: _Shelf, index: int) -> None:
        for piece in shelf.waiting.pop(index, ()):
            self._file(shelf, piece)

    def _make_ready(self, shelf: _Shelf, piece: Piece) -> None:
        shelf.step_count += 1
        heapq.heappush(self._ready, (piece.layer, _rank(piece.body), next(self._serials), piece))

    def _let_go(self, shelf: _Shelf, index: int) -> None:
        """Drop the site if it has had all its visits, or else send it off if it is no longer ours."""
        resting = shelf.resting[index]
        if not resting.steps_under_way and (not resting.visits or index not in self._owned):
            del shelf.resting[index]
            if resting.visits:
                self.leaving.append(Piece(shelf.layer, shelf.reading.purpose, index, resting))

    def _collect(self, shelf: _Shelf, partial_results: PartialResults) -> None:
        shelf.partial_results.found += partial_results.found
        shelf.partial_results.cpu_s += partial_results.cpu_s
        shelf.item_count += sum(partial_result.count for partial_result in partial_results.found)
        if 0 in self._owned and shelf.item_count == shelf.reading.item_count:
            self._make_ready(shelf, shelf.take_partial_results())

    def _tidy(self, shelf: _Shelf) -> None:
        """Partial results leave when the node has no more to do for now, so that few messages carry them."""
        if shelf.step_count:
            return
        if shelf.item_count and 0 not in self._owned:
            self.leaving.append(shelf.take_partial_results())
        if not (shelf.resting or shelf.waiting or shelf.item_count):
            del self._shelves[shelf.layer, shelf.reading.purpose]


def _rank(moving_piece: PieceBody) -> int:
    """All else waits for passes. Walks go in order, so that the first soon reach the next node."""
    if isinstance(moving_piece, WalkState):
        return 2 + moving_piece.walk
    return 0 if isinstance(moving_piece, SweepPass) else 1


def read(
    reader: Reader,
    layer: int,
    sites: Iterable[Site],
    threads: int = 1,
    on_step: Callable[[float], None] | None = None,
) -> Point:
    """Run a whole reading in this thread. `on_step` gets each step's share of it."""
    step_queue = StepQueue(reader, range(reader.site_count))
    step_queue.add(piece for site in sites for piece in reader.begin(layer, site))
    while True:
        step = step_queue.take()
        done = reader.run(step, threads)
        step_queue.finish(step, done)
        if on_step:
            on_step(reader.readings[step.piece.purpose].progress(step, done.outcome))
        if done.point:
            assert step_queue.is_empty, "a step was left out of the point"
            return done.point
