"""Making spread sites whole, and taking their bundles off nodes that leave.

Shards, readings, guests and whole gates know only whole sites. There are three ways to bring entries here:

    for a `Gather`   A checkpoint or a reading wants a value. The header goes on meanwhile, with its gates.
    in place         The site waits here until it is whole, and its bundles are released.
    a move           The site waits here until this node holds the bundles that leaving nodes had.

No gate waits for a `Gather`. So it asks for a few excerpts at a time, and for none while the blocks of the
site's next gate are coming in. TCP would give it half of the link, which cost a calm run 6% at 2 Gbit/s.
"""

import math
from collections import Counter, deque
from collections.abc import Callable
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.spread.bundles import Excerpt, Gathering, excerpt_of_all
from bondchain.mps.spread.header import Bundle, SiteHeader
from bondchain.mps.tensor import Array
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.groups import Gather
from bondchain.protocol.messages import TrackedSite
from bondchain.protocol.node.bundles import Bundles
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.fetching import BlockFetcher
from bondchain.protocol.tasks import PlaceBlocks

PLACING_S_PER_BYTE = 0.5e-9
WINDOW_BYTES = 2**26  # `Gather`s ask a holder for more while less than this is on its way.

TakeSite = Callable[[Site], None]


class _Underway(Struct, eq=False):
    gathering: Gathering
    place: ProgramPlace
    unplaced_count: int
    takers: list[TakeSite]
    kept: tuple[Bundle, ...]  # Those that their holders keep for it.


class Gathers:
    def __init__(self, attempt: AttemptContext, bundles: Bundles, fetching: BlockFetcher) -> None:
        self._attempt, self._bundles, self._fetching = attempt, bundles, fetching
        self.under_way: dict[_Underway, Site] = {}  # With its header.
        self._tasks: dict[PlaceBlocks, _Underway] = {}
        self._unasked: dict[str, deque[tuple[_Underway, Excerpt]]] = {}  # By holder.
        self._asked_bytes = Counter[str]()
        self._ready: deque[PlaceBlocks] = deque()
        self.waiting: dict[int, TrackedSite] = {}  # The sites that are made whole in place, or moved.
        self.done: list[TrackedSite] = []  # Those that wait no more. The caller takes them.

    def gather(self, order: Gather, take: TakeSite | None) -> None:
        """Its blocks go after those of the site's next gate, and before those of any later one.

        With no `take`, the value is no longer wanted, and its holders are only told so.
        """
        same = self._under_way_for(order.site)
        if take and not same:
            gather = self._begin(SiteHeader(order.site, order.spread), take, order.spread.bundles)
            for excerpt in gather.gathering.excerpts:
                self._unasked.setdefault(excerpt.holder, deque()).append((gather, excerpt))
            return
        if take and same:
            same.takers.append(take)
        self._tell_holders(order.spread.bundles)

    def ask_for_more(self, rows_urgency: float) -> None:
        """Call it after each event, with the urgency of any rows that slices here are waiting for."""
        for holder, unasked in list(self._unasked.items()):
            gather, excerpts = unasked[0][0], []
            urgency = -self.under_way[gather].layer
            if max(rows_urgency, self._fetching.most_urgency) >= urgency:
                continue
            while unasked and unasked[0][0] is gather and self._asked_bytes[holder] < WINDOW_BYTES:
                excerpts.append(unasked.popleft()[1])
                self._asked_bytes[holder] += excerpts[-1].size_bytes
            if not unasked:
                del self._unasked[holder]
            if excerpts:
                self._fetching.fetch(excerpts, urgency, partial(self._take_asked, gather), lane="gathers")

    def make_whole(self, tracked: TrackedSite, is_urgent: bool) -> None:
        """If a gate waits for it, it does not join a `Gather`, which gives way to other cargoes."""
        assert tracked.spread is not None
        self.waiting[tracked.site.index] = tracked
        if not is_urgent and (same := self._under_way_for(tracked.site)):
            same.takers.append(partial(self._see_whole, tracked))
            return
        gather = self._begin(SiteHeader(tracked.site, tracked.spread), partial(self._see_whole, tracked))
        excerpts = gather.gathering.excerpts
        self._fetching.fetch(excerpts, 1 - tracked.layer, partial(self._take_blocks, gather))

    def move_here(self, tracked: TrackedSite, bundles: list[Bundle]) -> None:
        self.waiting[tracked.site.index], lacking = tracked, dict(enumerate(bundles))
        excerpts = [replace(excerpt_of_all(bundle), number=number) for number, bundle in lacking.items()]
        self._fetching.fetch(excerpts, math.inf, partial(self._see_moved, tracked, lacking))

    @property
    def ready_count(self) -> int:
        return len(self._ready)

    def next_task(self) -> PlaceBlocks:
        return self._ready.popleft()

    def finish(self, task: PlaceBlocks) -> None:
        gather = self._tasks.pop(task)
        gather.unplaced_count -= 1
        if not gather.unplaced_count:
            del self.under_way[gather]
            self._tell_holders(gather.kept)
            site = gather.gathering.site()
            for take in gather.takers:
                take(site)

    def call_off_all(self) -> None:
        for gather in self.under_way:
            gather.takers.clear()

    def held_bytes(self) -> int:
        return sum(each.gathering.size_bytes for each in self.under_way)

    def _under_way_for(self, site: Site) -> _Underway | None:
        same = (
            each for each, own in self.under_way.items() if (own.index, own.clock) == (site.index, site.clock)
        )
        return next(same, None)

    def _begin(self, header: SiteHeader, take: TakeSite, kept: tuple[Bundle, ...] = ()) -> _Underway:
        site, gathering = header.site, Gathering(header)
        place = ProgramPlace(
            self._attempt.run, "gates", site.index, site.index, site.layer - 1, site.layer - 1
        )
        gather = _Underway(gathering, place, len(gathering.excerpts), [take], kept)
        self.under_way[gather] = site
        return gather

    def _tell_holders(self, kept: tuple[Bundle, ...]) -> None:
        self._fetching.fetch((), 0.0, lambda *_: None, kept)

    def _take_asked(self, gather: _Underway, number: int, blocks: list[Array]) -> None:
        excerpt = gather.gathering.excerpts[number]
        self._asked_bytes[excerpt.holder] -= excerpt.size_bytes
        self._take_blocks(gather, number, blocks)

    def _take_blocks(self, gather: _Underway, number: int, blocks: list[Array]) -> None:
        task = PlaceBlocks(gather.gathering, number, blocks, run=self._attempt.run, place=gather.place)
        task.memory_bytes = sum(each.nbytes for each in blocks)
        task.cost_s = PLACING_S_PER_BYTE * task.memory_bytes
        self._tasks[task] = gather
        self._ready.append(task)

    def _see_whole(self, tracked: TrackedSite, site: Site) -> None:
        assert tracked.spread is not None
        self._bundles.send_release(tracked.spread.bundles, tracked.gather_count)
        tracked.site, tracked.spread, tracked.gather_count = site, None, 0
        self.done.append(self.waiting.pop(site.index))

    def _see_moved(
        self, tracked: TrackedSite, lacking: dict[int, Bundle], number: int, blocks: list[Array]
    ) -> None:
        assert tracked.spread is not None
        bundle, (entries,) = lacking.pop(number), blocks
        self._bundles.hold(bundle.name, entries.reshape(-1), None, tracked.gather_count)
        self._bundles.send_release((bundle,), tracked.gather_count)
        tracked.spread = tracked.spread.moved(bundle.name, self._attempt.node.name)
        if not lacking:
            self.done.append(self.waiting.pop(tracked.site.index))
