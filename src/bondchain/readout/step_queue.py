"""The pieces of readings that are on one node: which step can run next, and what must go to other nodes.

A site rests here once, with its two halves, however many moving pieces are to read it. So when a cut moves,
the site moves once. A moving piece waits at its site until that is ready for it, and then takes all the ready
sites that follow, within limits. Large sites therefore go one to a step, and small ones by the dozen.

The queue does no arithmetic, and one thread at a time may use it. Steps may run on any threads meanwhile.
"""

import heapq
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import count

from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.views import INDEX
from bondchain.readout import memory, steps
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader, Reading
from bondchain.readout.steps import (
    BraSite,
    PartialResults,
    Pass,
    Piece,
    Purpose,
    Resting,
    Sectors,
    Step,
    StepDone,
    Views,
)
from bondchain.readout.view_pool import ViewPool

# The sum of the squares of a step's bonds: 64 sites at bond 64, and one from 512 on. Steps then take a
# millisecond or more, which hides their overhead, and hold little memory.
MOST_BOND_SQUARES = 2**18


@dataclass(slots=True)
class _HeldReading:
    """What this node holds of one reading."""

    layer: int
    reading: Reading
    views: ViewPool
    has_view_step: bool = False  # One is ready. It gets its views only when it is taken.
    resting: dict[int, Resting] = field(default_factory=dict)
    waiting: dict[int, list[Piece]] = field(default_factory=dict)  # Moving pieces, by their site.
    results: PartialResults = field(default_factory=lambda: PartialResults([]))
    item_count: int = 0  # In those partial results.
    step_count: int = 0  # Ready or under way.

    def take_results(self) -> Piece:
        results, self.results, self.item_count = self.results, PartialResults([]), 0
        return Piece(self.layer, self.reading.purpose, 0, results)


class StepQueue:
    def __init__(self, reader: Reader, owned: range) -> None:
        self._reader, self._owned = reader, owned
        self._held: dict[tuple[int, Purpose], _HeldReading] = {}  # By the reading's layer and purpose.
        self._ready: list[tuple[int, int, int, Piece]] = []  # A heap, by layer, rank and age.
        self._serials = count()
        self.bra: dict[int, BraSite] = {}  # Those of the bra's sites that are here.
        self.leaving: list[Piece] = []  # The caller takes these, and sends each to the owner of its site.
        self.with_headers: list[Piece] = []  # It also takes these views, which lack their entries.

    @property
    def is_empty(self) -> bool:
        return not (self._held or self.with_headers)

    @property
    def ready_count(self) -> int:
        return len(self._ready)

    @property
    def next_layer(self) -> int:
        """That of the step which `take` would give."""
        return self._ready[0][0]

    def held_bytes(self) -> int:
        size_bytes = sum(piece.nbytes for *_, piece in self._ready)
        size_bytes += sum(each.nbytes for each in self.bra.values())
        for held in self._held.values():
            size_bytes += sum(resting.nbytes for resting in held.resting.values()) + held.results.nbytes
            size_bytes += held.views.nbytes
            size_bytes += sum(piece.nbytes for pieces in held.waiting.values() for piece in pieces)
        return size_bytes

    def add_bra(self, sites: Iterable[tuple[int, BraSite]]) -> None:
        self.add(Piece(0, Purpose.FINAL, index, each) for index, each in sites)

    def add(self, pieces: Iterable[Piece]) -> None:
        for piece in pieces:
            if isinstance(piece.body, Views):
                self._add_views(self._held_for(piece), piece.body)
                continue
            if piece.site not in self._owned:
                self.leaving.append(piece)
                continue
            if isinstance(piece.body, BraSite):
                self.bra[piece.site] = piece.body
                for held in self._held.values():
                    self._wake_waiting(held, piece.site)
                continue
            held, body = self._held_for(piece), piece.body
            if isinstance(body, Resting):
                assert piece.site not in held.resting, f"site {piece.site} is here twice in one reading"
                held.resting[piece.site] = body
                self._wake_waiting(held, piece.site)
            elif isinstance(body, PartialResults):
                self._collect(held, body)
            else:
                self._run_or_wait(held, piece)

    def _add_views(self, held: _HeldReading, views: Views) -> None:
        for site, leaving in held.views.add(views, self._owned):
            self.leaving.append(Piece(held.layer, held.reading.purpose, site, leaving))
        while held.views.spread_pairs:
            self.with_headers.append(
                Piece(held.layer, held.reading.purpose, 0, held.views.spread_pairs.pop())
            )
        self._offer_views(held)
        if not held.step_count and not held.item_count:
            self._tidy(held)

    def _offer_views(self, held: _HeldReading) -> None:
        if held.views.has_work and not held.has_view_step:
            held.has_view_step = True
            self._make_ready(held, Piece(held.layer, held.reading.purpose, 0, Views()))

    def adopt(self, owned: range) -> None:
        """Hand on what is no longer ours. A site that a step is reading moves when the step ends."""
        if owned == self._owned:
            return
        moving = [piece for *_, piece in sorted(self._ready)]
        self._owned, self._ready = owned, []
        for piece in moving:
            self._held_for(piece).step_count -= 1
        for held in self._held.values():
            held.has_view_step = False
            if not held.views.is_empty:
                moving.append(Piece(held.layer, held.reading.purpose, 0, held.views.take_all()))
            for index in list(held.resting):
                self._release(held, index)
            for index in [index for index in held.waiting if index not in owned]:
                moving += held.waiting.pop(index)
        self.add_bra((index, self.bra.pop(index)) for index in list(self.bra) if index not in owned)
        self.add(moving)
        for held in list(self._held.values()):
            self._tidy(held)

    def take(self, one_site_only: bool = False, is_memory_short: bool = False) -> Step:
        """The most urgent of the steps that are ready. Report its end with `finish`."""
        piece = heapq.heappop(self._ready)[-1]
        if isinstance(piece.body, PartialResults):
            return Step(piece, ())
        held = self._held_for(piece)
        if isinstance(piece.body, Views):
            views, held.has_view_step = held.views.take(one_site_only), False
            self._offer_views(held)
            return Step(replace(piece, site=(views.lefts or views.alone)[0][INDEX], body=views), ())
        reach = held.reading.reach(piece)
        reach = reach[:1] if piece.has_one_site else reach
        sites, widest_bond, bond_squares = list[Resting](), 0, 0
        needs_bra, bra = held.reading.needs_bra(piece), list[BraSite]()
        most_squares = min(MOST_BOND_SQUARES, memory.LARGE_SITE_ENTRIES // 2)  # A large site must go alone.
        for index in reach[:1] if one_site_only else reach:
            if sites and not self._is_ready(held, piece, index):
                break
            resting = held.resting[index]
            beside = [self.bra[index]] if needs_bra else []
            bond = max(resting.site.tensor.shape + (beside[0].tensor.shape if beside else ()))
            if sites and bond_squares + bond**2 > most_squares:
                break
            sites.append(resting)
            bra += beside
            resting.steps_under_way += 1
            widest_bond, bond_squares = max(widest_bond, bond), bond_squares + bond**2
        if _carries_nothing(piece) and len(sites) < len(reach):  # The rest of its window need not wait.
            self.add([replace(piece, site=reach[len(sites)], cpu_s=0.0)])
        return Step(piece, sites, widest_bond, bond_squares, is_memory_short, bra)

    def put_back(self, step: Step) -> None:
        """In place of `finish`, for a step that was stopped. Whoever owns its sites will take it again."""
        piece, held = step.piece, self._held_for(step.piece)
        pieces = [piece]
        if _carries_nothing(piece):  # `take` has already sent a piece on to the rest of its window.
            pieces = [
                replace(piece, site=each.site.index, cpu_s=0.0, has_one_site=True) for each in step.sites
            ]
        for resting in step.sites:
            resting.steps_under_way -= 1
            self._release(held, resting.site.index)
        self.add(pieces)
        held.step_count -= 1
        self._tidy(held)

    def finish(self, step: Step, done: StepDone) -> None:
        piece, held = step.piece, self._held_for(step.piece)
        if isinstance(piece.body, Pass | Sectors):
            for resting, crossed in zip(step.sites, done.crossed, strict=False):
                resting.crossed[piece.body.side] = crossed
        for resting, visits in zip(step.sites, done.visits, strict=False):
            resting.visits -= visits
        for resting, halves in zip(step.sites, done.bra_halves, strict=False):
            resting.bra_halves = halves
        if done.opened:
            step.sites[0].crossed, step.sites[0].is_open = done.opened, True
        for resting in step.sites:
            if resting.early_readers and held.reading.is_early_reader(piece.body, resting):
                resting.early_readers -= 1
                if not resting.early_readers:
                    resting.crossed = held.reading.keeping.after_early_readers(resting)
            resting.steps_under_way -= 1
            self._release(held, resting.site.index)
            self._wake_waiting(held, resting.site.index)
        onward = [Piece(piece.layer, piece.purpose, site, body) for site, body in done.onward]
        cpu_s = piece.cpu_s + done.cpu_s
        if onward and not done.found:  # This node may have nothing more to report, so the time travels on.
            onward[0], cpu_s = replace(onward[0], cpu_s=cpu_s), 0.0
        self.add(done.begun + onward)
        self._collect(held, PartialResults(done.found, cpu_s))
        held.step_count -= 1
        self._tidy(held)

    def _held_for(self, piece: Piece) -> _HeldReading:
        key = piece.layer, piece.purpose
        if key not in self._held:
            reading = self._reader.reading(piece.purpose, piece.layer)
            self._held[key] = _HeldReading(piece.layer, reading, ViewPool(reading.plan.short.pairs))
        return self._held[key]

    def _is_ready(self, held: _HeldReading, piece: Piece, index: int) -> bool:
        """Is this site here, still ours, and ready for the moving piece?"""
        resting = held.resting.get(index)
        if resting is None or index not in self._owned:
            return False
        return held.reading.is_ready(piece, resting, has_bra=index in self.bra)

    def _run_or_wait(self, held: _HeldReading, piece: Piece) -> None:
        if not self._is_ready(held, piece, piece.site):
            held.waiting.setdefault(piece.site, []).append(piece)
            return
        body, resting, traversals = piece.body, held.resting[piece.site], held.reading.traversals
        if isinstance(body, Pass) and len(self._owned) < self._reader.site_count:  # Other nodes wait for it.
            body = traversals[body.side].in_sectors(body, resting.site) or body
        if isinstance(body, Sectors) and not body.is_step:
            if not (step := traversals[body.side].take_sectors(body, resting)):
                held.results.cpu_s += piece.cpu_s
                return
            piece = replace(piece, body=step)
        self._make_ready(held, piece)

    def _wake_waiting(self, held: _HeldReading, index: int) -> None:
        for piece in held.waiting.pop(index, ()):
            self._run_or_wait(held, piece)

    def _make_ready(self, held: _HeldReading, piece: Piece) -> None:
        held.step_count += 1
        heapq.heappush(self._ready, (piece.layer, _rank(held, piece), next(self._serials), piece))

    def _release(self, held: _HeldReading, index: int) -> None:
        """Drop the site if it has had all its visits, or else send it off if it is no longer ours."""
        resting = held.resting[index]
        if not resting.steps_under_way and (not resting.visits or index not in self._owned):
            del held.resting[index]
            if resting.visits:
                self.leaving.append(Piece(held.layer, held.reading.purpose, index, resting))

    def _collect(self, held: _HeldReading, results: PartialResults) -> None:
        """The owner of site 0 makes the point once it has every item."""
        held.results.found += results.found
        held.results.cpu_s += results.cpu_s
        held.item_count += sum(each.count for each in results.found)
        if 0 in self._owned and held.item_count == held.reading.item_count:
            places = {(each.topic, each.first) for each in held.results.found}
            assert len(places) == len(held.results.found), "a partial result is here twice"
            self._make_ready(held, held.take_results())

    def _tidy(self, held: _HeldReading) -> None:
        """Partial results leave when the node has no more to do for now, so that few messages carry them."""
        if held.step_count:
            return
        if held.item_count and 0 not in self._owned:
            self.leaving.append(held.take_results())
        if held.views.is_empty and not (held.resting or held.waiting or held.item_count):
            del self._held[held.layer, held.reading.purpose]


def _carries_nothing(piece: Piece) -> bool:
    return isinstance(piece.body, steps.WindowReading | steps.ReadingChoice)


def _rank(held: _HeldReading, piece: Piece) -> int:
    """Whatever lets a large site drop its halves goes first. Passes are next, as all else waits for them.

    Walks go in order, so that some soon move on.
    """
    body, resting = piece.body, held.resting.get(piece.site)
    if resting and resting.early_readers and held.reading.is_early_reader(body, resting):
        return -1
    if isinstance(body, steps.WalkState):
        return 2 + body.walk
    is_awaited = isinstance(body, Sectors) and (body.unclosed or not body.is_by_sectors)
    return 0 if is_awaited or isinstance(body, Pass) else 1


def read(
    reader: Reader,
    layer: int,
    sites: Iterable[Site],
    threads: int = 1,
    on_step: Callable[[float], None] | None = None,
) -> Point:
    """Run a whole reading in this thread. `on_step` gets each step's share of it."""
    queue = StepQueue(reader, range(reader.site_count))
    queue.add_bra(enumerate(reader.bra))
    queue.add(reader.begin_all(layer, sites))
    while True:
        step = queue.take()
        done = reader.run(step, threads)
        queue.finish(step, done)
        if on_step:
            on_step(reader.reading(step.piece.purpose, layer).progress(step, done))
        if done.point:
            assert queue.is_empty, "a step was left out of the point"
            return done.point
