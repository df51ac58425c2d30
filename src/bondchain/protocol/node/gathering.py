"""Making spread sites whole, and taking their bundles off nodes that leave.

Shards, readings, guests and whole gates know only whole sites. There are three ways to bring entries here:

    for a `Gather`   A checkpoint or a reading wants a value. The header goes on meanwhile, with its gates.
    in place         The site waits here until it is whole, and its bundles are released.
    a move           The site waits here until this node holds the bundles that leaving nodes had.
"""

import math
from collections import deque
from collections.abc import Callable
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.spread.bundles import Gathering, excerpt_of_all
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

TakeSite = Callable[[Site], None]


class _Underway(Struct, eq=False):
    gathering: Gathering
    place: ProgramPlace
    unplaced_count: int
    takers: list[TakeSite]


class Gathers:
    def __init__(self, attempt: AttemptContext, bundles: Bundles, fetching: BlockFetcher) -> None:
        self._attempt, self._bundles, self._fetching = attempt, bundles, fetching
        self.under_way: dict[_Underway, tuple[int, int]] = {}  # With the index and the clock of its site.
        self._tasks: dict[PlaceBlocks, _Underway] = {}
        self._ready: deque[PlaceBlocks] = deque()
        self.waiting: dict[int, TrackedSite] = {}  # The sites that are made whole in place, or moved.
        self.done: list[TrackedSite] = []  # Those that wait no more. The caller takes them.

    def gather(self, order: Gather, take: TakeSite | None) -> None:
        """Its blocks go after those of the site's next gate, and before those of any later one.

        With no `take`, the value is no longer wanted, and its holders are only told so.
        """
        same = self._under_way_for(order.site)
        if take and not same:
            self._begin(
                SiteHeader(order.site, order.spread),
                take,
                -order.site.layer,
                order.spread.bundles,
            )
            return
        if take and same:
            same.takers.append(take)
        self._fetching.fetch((), 0.0, lambda *_: None, order.spread.bundles)

    def make_whole(self, tracked: TrackedSite, is_urgent: bool) -> None:
        """If a gate waits for it, it does not join a `Gather`, which gives way to other cargoes."""
        assert tracked.spread is not None
        self.waiting[tracked.site.index] = tracked
        if not is_urgent and (same := self._under_way_for(tracked.site)):
            same.takers.append(partial(self._see_whole, tracked))
            return
        self._begin(
            SiteHeader(tracked.site, tracked.spread), partial(self._see_whole, tracked), 1 - tracked.layer
        )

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
            site = gather.gathering.site()
            for take in gather.takers:
                take(site)

    def call_off_all(self) -> None:
        for gather in self.under_way:
            gather.takers.clear()

    def held_bytes(self) -> int:
        return sum(each.gathering.size_bytes for each in self.under_way)

    def _under_way_for(self, site: Site) -> _Underway | None:
        return next(
            (each for each, value in self.under_way.items() if value == (site.index, site.clock)), None
        )

    def _begin(
        self, header: SiteHeader, take: TakeSite, urgency: float, gathered: tuple[Bundle, ...] = ()
    ) -> None:
        site, gathering = header.site, Gathering(header)
        place = ProgramPlace(
            self._attempt.run, "gates", site.index, site.index, site.layer - 1, site.layer - 1
        )
        gather = _Underway(gathering, place, len(gathering.excerpts), [take])
        self.under_way[gather] = site.index, site.clock
        self._fetching.fetch(
            gathering.excerpts,
            urgency,
            partial(self._take_blocks, gather),
            gathered,
        )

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
