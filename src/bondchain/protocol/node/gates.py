"""The sites that wait for a gate on one node, and the tasks that run those gates.

Most gates run in the native loop (mps/tiles.py). Each site goes in with its *stops*, the layers at which it
must come out again: the next checkpoint or horizon, the next reading unless a view will do for that, and the
layers at which its bonds pass to another node. A task is then one thread's stay in the loop, and gives the
sites that have come out meanwhile.

Three kinds of gate get a *task of their own*. A gate on wide bonds must first be granted its memory. A gate
in the *suspect layers*, where the run has just failed, runs alone so that another failure names it. A recipe
that looks at its sites, such as a measurement, needs Python (mps/dynamic/recipes.py). The first site of such
a pair still waits in the loop, which runs no gate on it and gives both back once they have met.

The header of a spread site waits there too, with a tensor that stands in for its own. If it has met its
partner, or if the node has members, the pair goes to the node's group (group.py), which may give it back.

Python knows a site in the loop only as it was when it went in. So that reports stay fresh, each tick calls
some of the sites back, and they go in again.
"""

import heapq
from bisect import bisect_left
from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from bondchain.mps.cost import pair_cost_s
from bondchain.mps.memory import WIDEST_UNPLANNED, any_gate_bytes, gate_need
from bondchain.mps.program import Program
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tiles import LAST_RANK, TileLoop, TilePace
from bondchain.mps.views import Found
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.layout import NEVER, Cut
from bondchain.protocol.messages import TrackedSite
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.tasks import Advanced, RunGate, RunTiles
from bondchain.readout.reading import Reader

# In one event. Each may need a page of the program, which takes up to 0.1 ms. It must be at least two, since
# a gate gets a task of its own only when both of its sites come out of the loop together.
SITES_AT_ONCE = 1024
# A page with recipes may take far longer. Between two ticks, a run may open pages that are worth this much.
OPENING_S = 0.04
DYNAMIC_SITES_AT_ONCE = 4  # So many are placed before that is looked at again.
WIDEST_IN_TILES = WIDEST_UNPLANNED  # A gate on wider bonds lasts many milliseconds even by blocks.
STAY_S = 0.02  # A thread stays in the loop this long, which is far longer than the Python between two stays.
THREADS_PER_STAY, MOST_STAYS = 8, 4  # With more threads it stays longer, since they share one interpreter.
SHORTEST_TILE_S = 100e-6  # A tile should last much longer than it takes to claim its sites.
LONGEST_TILE_S = 0.005  # The sites of such a tile stay in one core's cache for several layers.
# A site that comes out may wait this long, divided by the node's threads, for others to share its message.
# A message takes the time of one thread, and a wait at a cut can cost that of all.
LONGEST_GATHER_S = 0.003
THREADS_PER_GATE = 4  # For each gate that is ready or under way, as one gate soon makes others ready.
TICKS_PER_ROUND, MOST_CALLED_BACK = 3, 256  # How soon all sites are called back, and how many in one tick.

_STAND_IN = zero_site(0)


class Pair(NamedTuple):
    """Two sites whose next gate is the same."""

    left: TrackedSite
    right: TrackedSite
    cost_s: float


class GateQueue:
    def __init__(
        self, attempt: AttemptContext, program: Program, reader: Reader, reading_layers: list[int]
    ) -> None:
        self._reading_layers = reading_layers
        self._resting_sites = reader.resting_sites  # These must come out for each reading.
        self._attempt, self._name, self._threads = attempt, attempt.node.name, attempt.node.threads
        self._program, self._truncation = program, attempt.inputs.truncation
        self._suspect_layers = range(*attempt.plan.suspect_layers)
        readings = [(layer, reader.wanted_at(layer)) for layer in reading_layers if layer < program.depth]
        self._loop = TileLoop(program, self._truncation, self._threads, readings)
        self._has_ticked = False  # Since the loop last gave what it has found.
        # Each site is in one of these three, under its index.
        self._in_loop: dict[int, TrackedSite] = {}
        self._in_pairs: dict[int, TrackedSite] = {}  # Its gate waits for a task of its own.
        self._in_tasks: dict[int, TrackedSite] = {}  # That task is under way, or the group has the gate.
        self.for_group: list[Pair] = []  # The group takes these.
        self._pairs: list[tuple[int, int, int]] = []  # A heap of the waiting gates: clock, rank and bond.
        self.waits_for_disk = False  # Meanwhile none of those starts.
        self._threads_in_loop = 0
        self._stay_s = STAY_S * min(max(1, self._threads / THREADS_PER_STAY), MOST_STAYS)
        self._is_loop_moving = False  # The last thread that came out of it had run a gate.
        self._widest = 0  # The loop's tasks ask for the memory of a gate on bonds of this size.
        self._lowest_layer, self._highest_stop = NEVER, 0  # All gates in the loop lie between these.
        self._gate_s = 0.0  # A moving mean of what a gate in the loop takes.
        self._next_called_back = 0
        self._find_cuts()

    def __iter__(self) -> Iterator[TrackedSite]:
        return chain(self._in_loop.values(), self._in_pairs.values(), self._in_tasks.values())

    def __len__(self) -> int:
        return len(self._in_loop) + len(self._in_pairs) + len(self._in_tasks)

    def __contains__(self, index: int) -> bool:
        return index in self._in_loop or index in self._in_pairs or index in self._in_tasks

    # Sites come in.

    def add(self, tracked_sites: list[TrackedSite], stops: dict[int, int]) -> None:
        """Take sites whose next gates run here. `stops` maps the layer of each to its next stop."""
        entering = {tracked.site.index: tracked for tracked in tracked_sites}
        alone = {index for index, tracked in entering.items() if self._needs_own_task(tracked)}
        for bond in sorted({entering[index].bond for index in alone}):
            left, right = entering.get(bond), entering.get(bond + 1)
            if left and right and (left.layer, left.bond) == (right.layer, right.bond):
                self._add_pair(entering.pop(bond), entering.pop(bond + 1))
        if not entering:
            return
        if not self._in_loop:
            self._lowest_layer, self._highest_stop = NEVER, 0
        self._in_loop |= entering
        bonds = [max(each.site.tensor.shape) for index, each in entering.items() if index not in alone]
        # Leave room for the bonds to double before their sites have to come out.
        self._widest = max(self._widest, min(2 * max([16, *bonds]), WIDEST_IN_TILES))
        self._lowest_layer = min(self._lowest_layer, *(tracked.layer for tracked in entering.values()))
        for index, tracked in entering.items():
            self._put(tracked, stops[tracked.layer], widest=0 if index in alone else self._widest)

    def _add_pair(self, left: TrackedSite, right: TrackedSite) -> None:
        if left.spread or right.spread or (self._attempt.members and not self.must_run_whole(left)):
            self._in_tasks |= {left.bond: left, left.bond + 1: right}
            self.for_group.append(Pair(left, right, pair_cost_s(left.site.tensor, right.site.tensor)))
        else:
            self._queue(left, right)

    def _queue(self, left: TrackedSite, right: TrackedSite) -> None:
        self._in_pairs |= {left.bond: left, left.bond + 1: right}
        clock = max(left.site.clock, right.site.clock)
        heapq.heappush(self._pairs, (clock, self._ranks.get(left.bond, LAST_RANK), left.bond))

    def _needs_own_task(self, tracked: TrackedSite) -> bool:
        is_wide = max(tracked.site.tensor.shape) > WIDEST_IN_TILES
        return is_wide or tracked.spread is not None or self.must_run_whole(tracked)

    def must_run_whole(self, tracked: TrackedSite) -> bool:
        """A gate in the suspect layers stays on this node, so that it can harm no further ones."""
        return tracked.layer in self._suspect_layers or self._program.is_at_recipe(tracked.site)

    def _put(self, tracked: TrackedSite, stop: int, widest: int) -> None:
        """Put a site into the loop. Near a cut, it also stops where either bond passes to another node."""
        index, layout = tracked.site.index, self._attempt.plan.layout
        next_reading: int | None = tracked.read_count
        if index in self._resting_sites and tracked.read_count < len(self._reading_layers):
            stop, next_reading = min(stop, self._reading_layers[tracked.read_count]), None
        left_stop = right_stop = stop
        self._highest_stop = max(self._highest_stop, stop)
        if index not in self._inner_sites:
            # A site has one gate in a layer, so its other bond matters only from the next layer on.
            left_from = tracked.layer if tracked.bond == index - 1 else tracked.layer + 1
            right_from = tracked.layer if tracked.bond == index else tracked.layer + 1
            left_stop = min(stop, layout.runs_until(self._name, index - 1, left_from))
            right_stop = min(stop, layout.runs_until(self._name, index, right_from))
        site = tracked.site
        if tracked.spread:
            site = replace(site, tensor=_STAND_IN.tensor, schmidt=_STAND_IN.schmidt)
        self._loop.put(site, left_stop, right_stop, widest, self._ranks.get(index, LAST_RANK), next_reading)

    def _find_cuts(self) -> None:
        site_count = self._program.site_count
        left, right = self._attempt.plan.layout.cuts_around.get(self._name, (Cut(0, 0), Cut(0, 0)))
        self._cuts = [cut for cut in (left, right) if 0 < cut.home < site_count]  # Not the chain's ends.
        self._sites = range(left.lowest, min(right.highest + 1, site_count))  # All that can ever be here.
        self._inner_sites = range(left.highest + 1, right.lowest)  # Both of their bonds are always ours.
        # A site's rank is its distance to the nearer cut. Among gates with equal clocks the lowest rank goes
        # first, because a neighbour may be waiting for it.
        self._ranks: dict[int, int] = {}
        for distance in reversed(range(min(LAST_RANK, len(self._sites)))):
            for cut in self._cuts:
                self._ranks[cut.home - 1 - distance] = self._ranks[cut.home + distance] = distance

    # Threads run their gates.

    @property
    def ready_count(self) -> int:
        """How many more tasks could start now."""
        counts = self._loop.counts
        gate_count = counts.ready + (counts.tiles if self._is_loop_moving else 0)
        # With no gate to run, one thread is still wanted to take out the sites that are waiting to leave.
        wanted_in_loop = THREADS_PER_GATE * gate_count if gate_count else min(1, counts.leaving)
        return self._ready_pair_count + max(0, int(wanted_in_loop) - self._threads_in_loop)

    @property
    def _ready_pair_count(self) -> int:
        return 0 if self.waits_for_disk else len(self._pairs)

    def next_task(self, may_wait: bool) -> RunTiles | RunGate | None:
        """With `may_wait`, a thread that finds no gate ready stays for those that others will make ready."""
        if self._ready_pair_count:
            return self._pair_task(heapq.heappop(self._pairs)[-1])
        return self._loop_task(may_wait) if self.ready_count else None

    def free_threads(self, for_others: int) -> None:
        """Call threads out of the loop for other tasks, and one for each gate that waits for its own task."""
        if count := min(for_others + self._ready_pair_count, self._threads_in_loop):
            self._loop.call_back(thread_count=count)

    def _pair_task(self, bond: int) -> RunGate:
        left = self._in_tasks[bond] = self._in_pairs.pop(bond)
        right = self._in_tasks[bond + 1] = self._in_pairs.pop(bond + 1)
        run, gate = self._attempt.run, (self._program, left.site, right.site, self._truncation, self._threads)
        task = RunGate(*gate, run=run)
        task.place = ProgramPlace(run, "gates", bond, bond + 1, left.layer, left.layer)
        task.least_memory_bytes, task.memory_bytes = gate_need(*gate)
        task.cost_s = pair_cost_s(left.site.tensor, right.site.tensor)
        return task

    def _loop_task(self, may_wait: bool) -> RunTiles:
        self._threads_in_loop += 1
        run, widest = self._attempt.run, min(self._widest, self._truncation.max_bond)
        last_layer = max(0, self._highest_stop - 1)
        first_layer = min(self._lowest_layer, last_layer)
        task = RunTiles(self._loop, self._pace(may_wait), SITES_AT_ONCE, run=run, cost_s=self._stay_s)
        task.place = ProgramPlace(
            run, "gates", self._sites.start, self._sites.stop - 1, first_layer, last_layer
        )
        task.memory_bytes = any_gate_bytes(widest, widest)
        return task

    def _pace(self, may_wait: bool) -> TilePace:
        """How long a tile may last, and how long a site that has come out may wait to share a message.

        Both delay a site on its way to a neighbour. So on a node with a cut, both are a small part of the
        time that the node takes for the layers of one swing.
        """
        longest_tile_s, gather_s = LONGEST_TILE_S, LONGEST_GATHER_S
        if self._cuts:
            layer_s = self._gate_s * len(self._sites) / 2 / self._threads
            swing_s = layer_s * min(cut.swing for cut in self._cuts)
            gather_s = min(swing_s / 4, LONGEST_GATHER_S / self._threads)
            longest_tile_s = gather_s / 2
        return TilePace(self._stay_s, SHORTEST_TILE_S, longest_tile_s, gather_s, self._stay_s * may_wait)

    # The group's gates.

    def run_whole(self, pair: Pair) -> None:
        self._queue(*self.take_pair(pair))

    def take_pair(self, pair: Pair) -> tuple[TrackedSite, TrackedSite]:
        return self._in_tasks.pop(pair.left.site.index), self._in_tasks.pop(pair.right.site.index)

    def whole_bytes(self, pair: Pair) -> int:
        return gate_need(self._program, pair.left.site, pair.right.site, self._truncation, self._threads)[0]

    @property
    def waiting_cost_s(self) -> float:
        """Of the gates that wait for tasks of their own."""
        tensors = ([self._in_pairs[bond + at].site.tensor for at in (0, 1)] for *_, bond in self._pairs)
        return sum(pair_cost_s(*each) for each in tensors)

    # Sites go out.

    def finish(self, task: RunTiles | RunGate, advanced: Advanced) -> list[TrackedSite]:
        """Give up the sites that a task has brought back."""
        sites, spent = advanced
        if isinstance(task, RunGate):
            return _take_from(self._in_tasks, sites)
        self._threads_in_loop -= 1
        self._is_loop_moving = spent.gate_count > 0
        if spent.gate_count:
            self._gate_s += (spent.cpu_s / spent.gate_count - self._gate_s) / 8
        return self._take_from_loop(sites)

    def _take_from_loop(self, sites: list[Site]) -> list[TrackedSite]:
        """The loop has read the values for all readings that lie before a site's last gate."""
        tracked_sites = _take_from(self._in_loop, sites)
        for tracked in tracked_sites:
            tracked.read_count = max(
                tracked.read_count, bisect_left(self._reading_layers, tracked.site.layer)
            )
        return tracked_sites

    def take_found(self) -> dict[int, Found]:
        """Give up what it has read. While threads come and go, that waits for a tick, to be one batch."""
        is_due, self._has_ticked = self._has_ticked or not self._threads_in_loop, False
        return self._loop.take_found() if is_due else {}

    def take_back(self, task: RunGate) -> list[TrackedSite]:
        """Give up the sites of a gate that was stopped."""
        return _take_from(self._in_tasks, [task.left, task.right])

    def take(self) -> list[TrackedSite]:
        """Give up the sites that have come out of the loop, and that no task has taken."""
        return self._take_from_loop(self._loop.take(SITES_AT_ONCE)) if self._loop.counts.leaving else []

    def adopt_plan(self) -> list[TrackedSite]:
        """Give up all sites, as their stops may be wrong now. Any that cannot come at once follow later."""
        self._loop.call_back(self._sites)
        self._find_cuts()
        waiting, self._in_pairs, self._pairs = self._in_pairs, {}, []
        return [*waiting.values(), *self.take()]

    def drop_all(self) -> None:
        """Free every site, whoever may still refer to this queue or its loop. No task may be under way."""
        self._loop.call_back(self._sites)
        self._loop.take(self._program.site_count)
        self._loop.take_found()
        self._in_loop, self._in_pairs, self._in_tasks, self._pairs = {}, {}, {}, []

    def tick(self) -> None:
        """Call back the next few sites, going round them all."""
        self._has_ticked = True
        if not (self._in_loop or self._threads_in_loop):
            return
        if self._next_called_back not in self._sites:
            self._next_called_back = self._sites.start
            self._lowest_layer = min((tracked.layer for tracked in self._in_loop.values()), default=NEVER)
        start = self._next_called_back
        self._next_called_back += min(len(self._sites) // TICKS_PER_ROUND + 1, MOST_CALLED_BACK)
        self._loop.call_back(range(start, self._next_called_back))


def _take_from(held: dict[int, TrackedSite], sites: list[Site]) -> list[TrackedSite]:
    """Remove these sites from where they were held, and give them their new values."""
    tracked_sites = [held.pop(site.index) for site in sites]
    for tracked, site in zip(tracked_sites, sites, strict=True):
        if not tracked.spread:  # The loop has only had its stand-in.
            tracked.site = site
    return tracked_sites
