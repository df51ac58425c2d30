"""Local readings of spread sites, whose terms are read by the nodes that hold them (readout/by_blocks.py).

    dealer ── ReadTerms ──> holder     It fetches what it lacks of its terms.
           <─ TermRows ────            With all of these, the dealer has the site's rows or the pair's.

A site is dealt by the node that has its header, and a pair by the node on which its two headers meet, as
views do. Each such use of a header counts as a gather, so its bundles are kept until the dealer has the rows.
Their holders cannot leave before that, and no other node is dealt anything.

A site is gathered instead for a walk, for a guest, or if its partner is whole; and for the last digest.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import count

from msgspec import Struct

from bondchain.mps.site import Site
from bondchain.mps.spread.header import SiteHeader, Spread
from bondchain.mps.tensor import Array
from bondchain.mps.views import ENTRIES, INDEX, Found
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.groups import Gather, ReadTerms, TermRows
from bondchain.protocol.messages import TrackedSite
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.fetching import BlockFetcher
from bondchain.protocol.node.gathering import Gathers
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.node.readings import Readings
from bondchain.protocol.tasks import ReadBlocks
from bondchain.readout.by_blocks import Term, TermReader, deal_terms, joined, terms_of
from bondchain.readout.local import LocalReader, results_of
from bondchain.readout.steps import PartialResult, PartialResults, Piece, Purpose, Views

FEW_BLOCKS = (
    4  # With no more, as under Z2, slices hold a part of each, and one gather moves the fewest bytes.
)


class _DealtReading(Struct):
    layer: int
    purpose: Purpose
    headers: tuple[SiteHeader, ...]
    terms: list[Term]
    lacking_count: int  # Of nodes that have yet to answer.
    rows: bytes = b""
    cpu_s: float = 0.0
    found: list[PartialResult] = []


class _TermsHere(Struct, eq=False):
    dealer: str
    order: ReadTerms
    reader: TermReader
    has_task: bool = False
    cpu_s: float = 0.0


class SpreadReadings:
    def __init__(
        self,
        attempt: AttemptContext,
        links: GroupLinks,
        fetching: BlockFetcher,
        gathers: Gathers,
        readings: Readings,
    ) -> None:
        self._attempt, self._node, self._links = attempt, attempt.node, links
        self._fetching, self._gathers, self._readings = fetching, gathers, readings
        self._reader, self._tokens = readings.reader, count()
        self._dealt: dict[int, _DealtReading] = {}  # By token.
        self._here: list[_TermsHere] = []
        self._ready: deque[ReadBlocks] = deque()
        self._endings: dict[ReadBlocks, Callable[[float], None]] = {}  # Each takes its task's CPU time.

    # At the dealer.

    def begin(self, tracked: TrackedSite, layer: int) -> bool:
        """Returns whether the reading needs the site whole too. That is for `take_whole`."""
        assert tracked.spread is not None
        header, index = SiteHeader(tracked.site, tracked.spread), tracked.site.index
        if not self._goes_by_blocks(header.site, layer):
            return True
        purpose, view = self._reader.purpose_at(layer), self._reader.view_of(header.site)
        pairs = self._short(purpose, layer).pairs
        views = Views([], [], [view] * (index in pairs), [view] * (index - 1 in pairs), {index: header})
        tracked.gather_count += len(views.lefts + views.rights)
        self._readings.add([Piece(layer, purpose, index, views)])
        if purpose != Purpose.FINAL:
            tracked.gather_count += 1
            self._deal(layer, purpose, (header,))
        return purpose == Purpose.FINAL

    def take_whole(self, layer: int, site: Site) -> None:
        if self._goes_by_blocks(site, layer):
            alone = Views(alone=[self._reader.view_of(site)])
            self._readings.add([Piece(layer, Purpose.FINAL, site.index, alone)])
        else:
            self._readings.begin(layer, site)

    def _goes_by_blocks(self, site: Site, layer: int) -> bool:
        reading = self._reader.reading(self._reader.purpose_at(layer), layer)
        if not reading.plan.is_local or site.index in reading.resting_sites:
            return False
        return len(site.tensor.pattern.places) > FEW_BLOCKS or not reading.plan.short.qubits

    def _short(self, purpose: Purpose, layer: int) -> LocalReader:
        short = self._reader.reading(purpose, layer).plan.short
        assert isinstance(short, LocalReader)
        return short

    def take_piece(self, piece: Piece) -> None:
        """A pair that has met, or one view on its way to a guest."""
        views = piece.body
        assert isinstance(views, Views)
        blank = [view[INDEX] for view in views.lefts + views.rights if not view[ENTRIES].size]
        headers = tuple(views.headers[index] for index in blank)
        if len(headers) == 2:
            self._deal(piece.layer, piece.purpose, headers)
        else:
            self._gathers.gather(Gather(*headers[0], (), ()), partial(self._fill_in, piece, views))

    def _fill_in(self, piece: Piece, views: Views, site: Site) -> None:
        whole = self._reader.view_of(site)
        lefts, rights = (
            [view if view[ENTRIES].size else whole for view in own] for own in (views.lefts, views.rights)
        )
        self._readings.add([Piece(piece.layer, piece.purpose, piece.site, Views([], [], lefts, rights))])

    def _deal(self, layer: int, purpose: Purpose, headers: tuple[SiteHeader, ...]) -> None:
        short, token, node = self._short(purpose, layer), next(self._tokens), self._node
        terms = terms_of(headers, short.flips_pairs) if short.qubits else []
        holders = {name for header in headers for name in header.spread.holders}
        staying = sorted(holders & self._attempt.plan.layout.range_of.keys()) or [node.name]
        dealt = deal_terms(headers, terms, staying, node.pace.speed, self._fetching.link_bytes_per_s)
        self._dealt[token] = _DealtReading(layer, purpose, headers, terms, len(dealt))
        for name, own in dealt.items():
            self._links.send(name, ReadTerms(token, layer, headers, own))
        self._join_if_complete(token)

    def take_rows(self, answer: TermRows) -> None:
        dealt = self._dealt[answer.token]
        dealt.rows, dealt.cpu_s = dealt.rows + answer.rows, dealt.cpu_s + answer.cpu_s
        dealt.lacking_count -= 1
        self._join_if_complete(answer.token)

    def _join_if_complete(self, token: int) -> None:
        dealt = self._dealt[token]
        if dealt.lacking_count:
            return
        for _, spread in dealt.headers:
            self._let_go(spread)
        short, view = self._short(dealt.purpose, dealt.layer), self._reader.view_of(dealt.headers[0].site)

        def join(_: int) -> None:
            rows = joined(dealt.headers, dealt.terms, dealt.rows)
            is_pair = len(dealt.headers) == 2
            dealt.found = results_of(Found(b"", b"", rows)) if is_pair else short.of_header(view, rows)

        self._add_task(join, dealt.layer, dealt.headers, partial(self._hand_in, token))

    def _let_go(self, spread: Spread) -> None:
        self._fetching.fetch((), 0.0, lambda *_: None, spread.bundles)

    def _hand_in(self, token: int, cpu_s: float) -> None:
        dealt = self._dealt.pop(token)
        self._readings.add_read(dealt.layer, dealt.purpose, PartialResults(dealt.found, dealt.cpu_s + cpu_s))

    # At a holder.

    def take_terms(self, dealer: str, order: ReadTerms) -> None:
        """Their blocks go after those of the sites' next gates."""
        reader = TermReader(order.headers, order.terms, self._node.name)
        self._here.append(here := _TermsHere(dealer, order, reader))
        self._fetching.fetch(reader.excerpts, -order.layer, partial(self._take_blocks, here))

    def _take_blocks(self, here: _TermsHere, number: int, blocks: list[Array]) -> None:
        here.reader.take_blocks(number, blocks)
        self._go_on(here)

    def _go_on(self, here: _TermsHere) -> None:
        reader, order = here.reader, here.order
        if here.has_task:
            return
        if not reader.waves:
            self._here.remove(here)
            self._links.send(here.dealer, TermRows(order.token, reader.rows, here.cpu_s))
        elif reader.is_ready:
            task = self._add_task(reader.read_wave, order.layer, order.headers, partial(self._end_wave, here))
            task.cost_s, task.memory_bytes = reader.waves[0].cost_s, 3 * reader.waves[0].size_bytes
            here.has_task = True

    def _end_wave(self, here: _TermsHere, cpu_s: float) -> None:
        here.has_task, here.cpu_s = False, here.cpu_s + cpu_s
        self._go_on(here)

    # The tasks of both.

    def _add_task(
        self,
        work: Callable[[int], None],
        layer: int,
        headers: tuple[SiteHeader, ...],
        ending: Callable[[float], None],
    ) -> ReadBlocks:
        run, first, last = self._attempt.run, headers[0].site.index, headers[-1].site.index
        task = ReadBlocks(work, self._node.threads, run=run)
        task.place = ProgramPlace(run, "reading", first, last, layer, layer)
        self._endings[task] = ending
        self._ready.append(task)
        return task

    @property
    def ready_count(self) -> int:
        return len(self._ready)

    def next_task(self) -> ReadBlocks:
        return self._ready.popleft()

    def finish(self, task: ReadBlocks, cpu_s: float) -> None:
        self._endings.pop(task)(cpu_s)

    def call_off_all(self) -> None:
        self._here.clear()
        self._ready.clear()
        self._endings.clear()

    @property
    def is_empty(self) -> bool:
        return not (self._dealt or self._here)

    def held_bytes(self) -> int:
        return sum(each.reader.held_bytes(self._node.name) for each in self._here)
