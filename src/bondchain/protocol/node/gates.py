"""The sites that wait for a gate on one node, and the tasks that run those gates.

Most gates run in the native loop (mps/tiles.py). Each site goes in with the layers at which it must be seen
again: the next checkpoint, reading or horizon, and the layers at which its bonds pass to another node. A task
is then one thread's stay in the loop, and its result is the sites that have come out meanwhile.

Two kinds of gate get a *task of their own*. A gate on wide bonds must first be granted its memory.
A gate in the layers where the run has just failed runs alone, so that another failure names it.

Python knows a site in the loop only as it was when it went in. So that reports stay fresh, each tick calls
some of the sites back, and they go in again.
"""

import heapq
from collections.abc import Iterator

from bondchain.mps.cost import pair_cost_s, workspace_bytes
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tiles import LAST_RANK, TileLoop, TilePace
from bondchain.protocol.effects import NodeContext
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.layout import NEVER, Cut, Layout
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.messages import TrackedSite
from bondchain.protocol.tasks import Advanced, RunGate, RunTiles

SITES_AT_ONCE = 1024  # In one event. Each may need a page of the program, which takes up to 0.1 ms.
WIDEST_IN_TILES = 384  # A gate on wider bonds lasts many milliseconds even by blocks, and takes over 70 MB.
STAY_S = 0.02  # Of a thread in the loop: far longer than the Python between two stays.
SHORTEST_TILE_S = 100e-6  # Long beside claiming its sites.
LONGEST_TILE_S = 0.005  # Its sites stay in one core's cache for several layers.
# A site that comes out may wait this long, divided by the node's threads, for others to share its message.
# A message takes the time of one thread, and a wait at a cut can cost that of all.
LONGEST_GATHER_S = 0.003
THREADS_PER_GATE = 4  # For each gate that is ready or under way, as one gate soon makes others ready.
TICKS_PER_ROUND, MOST_CALLED_BACK = 3, 256  # How soon all sites are called back, and how many in one tick.


class GateQueue:
    def __init__(
        self, node: NodeContext, run: str, plan: AttemptPlan, program: Program, truncation: Truncation
    ) -> None:
        self._name, self._threads = node.name, node.threads
        self._run, self._program, self._truncation = run, program, truncation
        self._suspect_layers = range(*plan.suspect_layers)
        self._loop = TileLoop(program, truncation, node.threads)
        # By index, and each site in one of the three.
        self._in_loop: dict[int, TrackedSite] = {}
        self._in_pairs: dict[int, TrackedSite] = {}  # Both sites of a gate that waits for a task of its own.
        self._in_tasks: dict[int, TrackedSite] = {}
        self._pairs: list[tuple[int, int, int]] = []  # A heap of clocks, ranks and bonds.
        self._threads_in_loop = 0
        self._is_loop_moving = False  # The last thread that came out of it had run a gate.
        self._widest = 0  # The loop's tasks ask for the memory of a gate on bonds of this size.
        self._lowest_layer, self._highest_stop = NEVER, 0  # All gates in the loop lie between these.
        self._gate_s = 0.0  # What a gate in the loop has lately taken.
        self._next_called_back = 0
        self._follow(plan.layout)

    def __iter__(self) -> Iterator[TrackedSite]:
        for tracked_sites in self._in_loop, self._in_pairs, self._in_tasks:
            yield from tracked_sites.values()

    def __len__(self) -> int:
        return len(self._in_loop) + len(self._in_pairs) + len(self._in_tasks)

    def __contains__(self, index: int) -> bool:
        return index in self._in_loop or index in self._in_pairs or index in self._in_tasks

    @property
    def pair_count(self) -> int:
        """How many gates wait for a task of their own."""
        return len(self._pairs)

    @property
    def ready_count(self) -> int:
        """How many more tasks could start now."""
        counts = self._loop.counts
        gate_count = counts.ready + counts.tiles * self._is_loop_moving
        wanted = THREADS_PER_GATE * gate_count or min(1, counts.leaving)
        return len(self._pairs) + max(0, int(wanted) - self._threads_in_loop)

    def next_stop(self, layer: int) -> int:
        """The next layer above this one at which the suspect layers begin or end."""
        suspect = self._suspect_layers
        if not suspect or layer >= suspect.stop:
            return NEVER
        return suspect.start if layer < suspect.start else suspect.stop

    def add(self, tracked_sites: list[TrackedSite], next_stops: dict[int, int]) -> None:
        """Take sites whose next gates run here. For the layer of each, `next_stops` has that of its stop."""
        others = {tracked.site.index: tracked for tracked in tracked_sites}
        alone = {index for index, tracked in others.items() if self._needs_own_task(tracked)}
        for bond in sorted({others[index].bond for index in alone}):
            left, right = others.get(bond), others.get(bond + 1)
            if left and right and (left.layer, left.bond) == (right.layer, right.bond):
                self._in_pairs |= {bond: others.pop(bond), bond + 1: others.pop(bond + 1)}
                heapq.heappush(self._pairs, (max(left.site.clock, right.site.clock), self._rank(bond), bond))
        if not others:
            return
        if not self._in_loop:
            self._lowest_layer, self._highest_stop = NEVER, 0
        stops = {tracked.layer: next_stops[tracked.layer] for tracked in others.values()}
        self._lowest_layer = min(self._lowest_layer, *stops)
        self._highest_stop = max(self._highest_stop, *stops.values())
        bonds = [max(each.site.tensor.shape) for index, each in others.items() if index not in alone]
        # Leave room for the bonds to double before their sites have to come out.
        self._widest = max(self._widest, min(2 * max([16, *bonds]), WIDEST_IN_TILES))
        self._in_loop |= others
        for index, tracked in others.items():
            self._put(tracked, stops[tracked.layer], 0 if index in alone else self._widest)

    def take(self) -> list[TrackedSite]:
        """The sites that have come out of the loop, and that no task has taken."""
        return _take_from(self._in_loop, self._loop.take(SITES_AT_ONCE)) if self._loop.counts.leaving else []

    def adopt(self, layout: Layout) -> list[TrackedSite]:
        """Give up all sites, since their stops may be wrong now. Those that are not returned come later."""
        self._loop.call_back(self._sites)
        self._follow(layout)
        waiting, self._in_pairs, self._pairs = self._in_pairs, {}, []
        return [*waiting.values(), *self.take()]

    def tick(self) -> None:
        if not (self._in_loop or self._threads_in_loop):
            return
        sites = self._sites
        if self._next_called_back not in sites:
            self._next_called_back = sites.start
            self._lowest_layer = min((tracked.layer for tracked in self._in_loop.values()), default=NEVER)
        start = self._next_called_back
        self._next_called_back += min(len(sites) // TICKS_PER_ROUND + 1, MOST_CALLED_BACK)
        self._loop.call_back(range(start, self._next_called_back))

    def free_threads(self, count: int) -> None:
        """Other tasks are waiting, so up to so many threads should end their stay in the loop."""
        if self._threads_in_loop:
            self._loop.call_back(thread_count=min(count, self._threads_in_loop))

    def next_task(self, may_wait: bool) -> RunTiles | RunGate | None:
        """With `may_wait`, a thread that finds no gate ready stays for those that others will make ready."""
        if self._pairs:
            return self._pair_task(heapq.heappop(self._pairs)[-1])
        return self._loop_task(may_wait) if self.ready_count else None

    def finish(self, task: RunTiles | RunGate, advanced: Advanced) -> list[TrackedSite]:
        """Give up the sites that a task has brought back."""
        sites, spent = advanced
        if isinstance(task, RunGate):
            return _take_from(self._in_tasks, sites)
        self._threads_in_loop -= 1
        self._is_loop_moving = spent.gate_count > 0
        if spent.gate_count:
            self._gate_s += (spent.cpu_s / spent.gate_count - self._gate_s) / 8
        return _take_from(self._in_loop, sites)

    def _follow(self, layout: Layout) -> None:
        self._layout = layout
        left, right = layout.cuts_around.get(self._name, (Cut(0, 0), Cut(0, 0)))
        self._sites = range(
            left.lowest, min(right.highest + 1, self._program.site_count)
        )  # That can be here.
        self._inner_sites = range(left.highest + 1, right.lowest)  # Both of their bonds are always ours.
        self._cuts = [cut for cut in (left, right) if 0 < cut.home < self._program.site_count]
        distances = reversed(range(min(LAST_RANK, len(self._sites))))
        self._ranks = {
            at: d for d in distances for cut in self._cuts for at in (cut.home - 1 - d, cut.home + d)
        }

    def _needs_own_task(self, tracked: TrackedSite) -> bool:
        return max(tracked.site.tensor.shape) > WIDEST_IN_TILES or tracked.layer in self._suspect_layers

    def _rank(self, index: int) -> int:
        """The distance to a cut. A neighbour may be waiting for the gates that are near one."""
        return self._ranks.get(index, LAST_RANK)

    def _put(self, tracked: TrackedSite, stop: int, widest: int) -> None:
        site, layer = tracked.site, tracked.layer
        index = site.index
        left_stop = right_stop = stop
        if index not in self._inner_sites:
            # A site has one gate in a layer, so its other bond matters only from the next layer on.
            left_stop, right_stop = (
                min(stop, self._layout.runs_until(self._name, bond, layer + (bond != tracked.bond)))
                for bond in (index - 1, index)
            )
        self._loop.put(site, left_stop, right_stop, widest, self._rank(index))

    def _pace(self, may_wait: bool) -> TilePace:
        """A neighbour gets a site only after its tile and the gathering, so both are short at a cut."""
        if not self._cuts:
            return TilePace(STAY_S, SHORTEST_TILE_S, LONGEST_TILE_S, LONGEST_GATHER_S, STAY_S * may_wait)
        layer_s = self._gate_s * len(self._sites) / 2 / self._threads
        swing_s = layer_s * min(cut.swing for cut in self._cuts)
        gather_s = min(swing_s / 4, LONGEST_GATHER_S / self._threads)
        return TilePace(STAY_S, SHORTEST_TILE_S, gather_s / 2, gather_s, STAY_S * may_wait)

    def _loop_task(self, may_wait: bool) -> RunTiles:
        self._threads_in_loop += 1
        widest, last_layer = min(self._widest, self._truncation.max_bond), max(0, self._highest_stop - 1)
        layers = min(self._lowest_layer, last_layer), last_layer
        return RunTiles(
            self._loop,
            self._pace(may_wait),
            SITES_AT_ONCE,
            run=self._run,
            place=ProgramPlace(self._run, "gates", self._sites.start, self._sites.stop - 1, *layers),
            memory_bytes=workspace_bytes(widest, widest, self._truncation.cutoff),
            cost_s=STAY_S,
        )

    def _pair_task(self, bond: int) -> RunGate:
        for index in bond, bond + 1:
            self._in_tasks[index] = self._in_pairs.pop(index)
        left, right, layer = (
            self._in_tasks[bond].site,
            self._in_tasks[bond + 1].site,
            self._in_tasks[bond].layer,
        )
        return RunGate(
            self._program,
            left,
            right,
            self._truncation,
            self._threads,
            run=self._run,
            place=ProgramPlace(self._run, "gates", bond, bond + 1, layer, layer),
            memory_bytes=workspace_bytes(
                left.tensor.shape[0], right.tensor.shape[2], self._truncation.cutoff
            ),
            cost_s=pair_cost_s(left.tensor, right.tensor),
        )


def _take_from(held: dict[int, TrackedSite], sites: list[Site]) -> list[TrackedSite]:
    """Remove these sites from where they were held, and give them their new values."""
    tracked_sites = [held.pop(site.index) for site in sites]
    for tracked, site in zip(tracked_sites, sites, strict=True):
        tracked.site = site
    return tracked_sites
