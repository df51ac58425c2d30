"""The sites of one attempt that are on one node: which gate runs next, and where each site goes afterwards.

One rule does all the work: *a site goes to the node that runs its next gate*. It is the boundary exchange,
and when the layout has changed, it is the migration. A site is at all times in one place: resting here,
inside a task, or in a link. A site that stands at the layer of a reading is also given to readings.py.

While the node handles an event it answers nobody. So an event that concerns very many sites, such as a load
or a new plan, deals with the first few, and leaves the rest in a *backlog* that the following ticks work off.
"""

import heapq
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from itertools import groupby

from bondchain.mps.cost import pair_cost_s, workspace_bytes
from bondchain.mps.gate import Truncation, advance
from bondchain.mps.program import Program
from bondchain.mps.readout import Reader
from bondchain.mps.site import Site
from bondchain.protocol import batches
from bondchain.protocol.effects import Host, Task
from bondchain.protocol.failures import Spot
from bondchain.protocol.ledger import Plan
from bondchain.protocol.messages import Carried, Convoy, OldValues, Parcel, Traveller, travellers_in
from bondchain.protocol.readings import Readings
from bondchain.protocol.retained import RetainedSites
from bondchain.protocol.snapshots import Points, Snapshot

# A gate that is this many steps behind the node's foremost holds up the run.
CRITICAL_LAG = 16
LEAST_SLACK_S = 0.05
CONVOY_BYTES = 2**18  # Beyond, a message costs little beside its bytes, and its first site would only wait.
SITES_AT_ONCE = 1024  # Each may need a page of the program, which takes up to 0.1 ms.


class Segment:
    def __init__(
        self,
        run: str,
        name: str,
        program: Program,
        reader: Reader,
        truncation: Truncation,
        plan: Plan,
        host: Host,
        send: Callable[[str, Parcel], None],
        fail: Callable[[Exception], None],
    ) -> None:
        self._name, self._program, self._truncation = name, program, truncation
        self._run, self._host, self._send, self._fail = run, host, send, fail
        self._reading_layers = [layer for layer in reader.layers if layer > plan.read_after]
        self._suspect_layers = range(*plan.suspect_layers)
        self.horizon = plan.start_layer
        self.snapshot: Snapshot | None = None
        self.retained = RetainedSites()
        self.points = Points(run, host)
        self.finished_tasks = self.running_tasks = 0
        self.modelled_s = 0.0  # What the finished gates should have cost.
        self.cpu_s = 0.0  # What they did cost, on all the cores that helped.
        self._resting: dict[int, Traveller] = {}
        self._in_tasks: dict[int, Traveller] = {}
        self._backlog: deque[Traveller] = deque()
        self._old_values_backlog: deque[OldValues] = deque()
        self._parked: set[int] = set()  # Resting sites whose next gate is beyond the horizon.
        self._ready: list[tuple[int, int, int, int]] = []  # Heap: (clock, distance to a cut, layer, bond).
        self._deferred: list[tuple[int, int, int, int]] = []  # Those whose tiles would be slivers just now.
        self._front_clock = 0  # The highest clock at which a gate has begun here.
        self.readings = Readings(run, name, reader, plan, self.points, send, fail, self._end_task)
        self._layout, self._owned = plan.layout, range(0)
        self.adopt(plan)

    def travellers(self) -> Iterator[Traveller]:
        yield from self._resting.values()
        yield from self._in_tasks.values()
        yield from self._backlog

    @property
    def site_count(self) -> int:
        return len(self._resting) + len(self._in_tasks) + len(self._backlog)

    @property
    def is_busy(self) -> bool:
        return bool(self.running_tasks or self.ready_count or self._backlog or self._old_values_backlog)

    @property
    def empty(self) -> bool:
        holds = self._resting or not self.readings.is_empty or self.is_busy
        return not holds and self.points.empty and not (self.snapshot and self.snapshot.used)

    @property
    def ready_count(self) -> int:
        return len(self._ready) + self.readings.ready_count

    @property
    def waiting_for(self) -> str:
        """Why no task is ready, when none is under way."""
        if self._parked and self.horizon < self._program.depth:
            return "horizon"
        is_waiting = len(self._parked) < len(self._resting) or not self.readings.is_empty
        return "neighbour" if is_waiting else "no work"

    def held_bytes(self) -> int:
        """The sites, their retained values and the pieces of readings that are here."""
        site_bytes = sum(traveller.site.tensor.nbytes for traveller in self.travellers())
        return site_bytes + self.retained.size_bytes + self.readings.held_bytes()

    def adopt(self, plan: Plan) -> None:
        """Look again at all that rests here. A site that is inside a task moves when the task ends."""
        self._layout, self._owned = plan.layout, plan.layout.by_node.get(self._name, range(0))
        if plan.mark != (self.snapshot and self.snapshot.mark):
            self.snapshot = Snapshot(self._run, plan.mark, self._host) if plan.mark else None
            if plan.mark and plan.mark.from_retained:
                self._retain(plan.mark.layer, self.retained.take(plan.mark.layer))
        resting = self._resting
        self._resting, self._parked, self._ready = {}, set(), []
        self.readings.adopt(plan.layout)
        self._place_all(sorted(resting.values(), key=lambda traveller: traveller.layer))
        for layer, sites in self.retained.take_all() if not self._owned else ():
            self._retain(layer, sites)

    def raise_horizon(self, horizon: int) -> None:
        if horizon > self.horizon:
            self.horizon, parked, self._parked = horizon, self._parked, set()
            self._place_all([self._resting.pop(index) for index in sorted(parked)])

    def take_loaded(self, sites: Sequence[Site], layer: int) -> None:
        self._place_all([Traveller(site, layer=layer) for site in sites])

    def receive(self, parcel: Parcel) -> None:
        if isinstance(parcel, Carried):
            self.readings.receive(parcel.piece)
        elif isinstance(parcel, OldValues):
            self._retain(parcel.layer, parcel.sites)
        else:
            # The sender's link may still hold the originals, if the two nodes share a process.
            self._place_all([copy(traveller) for traveller in travellers_in(parcel)])

    def tick(self) -> None:
        self.points.tick()
        self._place_all([self._backlog.popleft() for _ in range(min(len(self._backlog), SITES_AT_ONCE))])
        if self._old_values_backlog:
            self.receive(self._old_values_backlog.popleft())
        if (snapshot := self.snapshot) and snapshot.is_gathering:
            snapshot.tick(any(traveller.mark < snapshot.mark.serial for traveller in self.travellers()))

    def next_task(self, threads: int) -> Task | None:
        """Take the most urgent work that is ready. Any of the node's `threads` may come to help with it."""
        if task := self.readings.next_task(threads):
            self.running_tasks += 1
            return task
        while self._ready:
            entry = clock, _, layer, bond = heapq.heappop(self._ready)
            if self._waits_for(bond, layer, bond) and self._waits_for(bond + 1, layer, bond):
                if task := self._gate_task(layer, bond, threads, self._is_urgent(clock, bond, layer)):
                    return task
                self._deferred.append(entry)
        return None

    def _place_all(self, travellers: list[Traveller]) -> None:
        """Keep each site here or send it on. If there are very many, the rest join the backlog."""
        self._backlog += travellers[SITES_AT_ONCE:]
        leaving: dict[str, list[Traveller]] = defaultdict(list)
        for traveller in travellers[:SITES_AT_ONCE]:
            index = traveller.site.index
            assert index not in self._resting and index not in self._in_tasks, f"site {index} is here twice"
            traveller.layer, traveller.bond = self._program.next_step(traveller.site)
            self._give_to_snapshots(traveller)
            if (node := self._destination(traveller)) == self._name:
                self._rest(traveller)
            else:
                leaving[node].append(traveller)
        for node, group in leaving.items():
            for parcel in _in_convoys(group):
                self._send(node, parcel)

    def _destination(self, traveller: Traveller) -> str:
        """The node that runs the site's next gate. After its last gate it goes to its owner."""
        if traveller.layer == self._program.depth:
            return self._layout.owner(traveller.site.index)
        return self._layout.runner(traveller.bond, traveller.layer)

    def _rest(self, traveller: Traveller) -> None:
        index, layer, bond = traveller.site.index, traveller.layer, traveller.bond
        self._resting[index] = traveller
        if layer >= self.horizon:
            self._parked.add(index)
            if len(self._parked) == len(self._resting) and not self._in_tasks:
                self._host.on_news()
        elif self._waits_for(2 * bond + 1 - index, layer, bond):
            distance = self._distance_to_cut(bond, layer)
            # In brickwork the lowest clock is the lowest layer; in a staircase it is the earliest sweep.
            clock = max(self._resting[bond].site.clock, self._resting[bond + 1].site.clock)
            heapq.heappush(self._ready, (clock, distance, layer, bond))

    def _distance_to_cut(self, bond: int, layer: int) -> int:
        """0 if a neighbour waits for one of the gate's sites. The ends of the chain are no cuts."""
        following, site_count = self._layout.bonds(self._name, layer + 1), self._program.site_count
        to_left = bond - following.start if following.start else site_count
        to_right = following.stop - 1 - bond if following.stop < site_count else site_count
        return max(0, min(to_left, to_right))

    def _is_urgent(self, clock: int, bond: int, layer: int) -> bool:
        """Whether other tasks should lend it their cores: it is at a cut, or on the critical path."""
        self._front_clock = max(self._front_clock, clock)
        return self._distance_to_cut(bond, layer) == 0 or self._front_clock - clock >= CRITICAL_LAG

    def _waits_for(self, index: int, layer: int, bond: int) -> bool:
        traveller = self._resting.get(index)
        return traveller is not None and traveller.layer == layer and traveller.bond == bond

    def _give_to_snapshots(self, traveller: Traveller) -> None:
        """If the site stands at the layer of a checkpoint or a reading, give it its present value."""
        site, snapshot = traveller.site, self.snapshot
        if snapshot and traveller.mark < snapshot.mark.serial and traveller.layer >= snapshot.mark.layer:
            traveller.mark = snapshot.mark.serial
            if snapshot.mark.from_retained and traveller.retained_through >= snapshot.mark.layer:
                pass  # The node that retains its value gives that.
            elif site.layer > snapshot.mark.layer:
                snapshot.miss()
            else:
                self._assert_at(site, snapshot.mark.layer)
                snapshot.add(site)
        for layer in self.retained.newly_reached(traveller, self.horizon):
            if not (snapshot and snapshot.takes_retained(layer)):  # Or it has just been given.
                self._retain(layer, [site])
        while traveller.read_count < len(self._reading_layers):
            layer = self._reading_layers[traveller.read_count]
            if layer > traveller.layer or layer > self.horizon:
                break
            traveller.read_count += 1
            self._assert_at(site, layer)
            self.readings.begin(layer, site)

    def _retain(self, layer: int, sites: Sequence[Site]) -> None:
        """Old values go to the checkpoint that needs them, or else stay on a node that will not leave."""
        if len(sites) > SITES_AT_ONCE:
            self._old_values_backlog.append(OldValues(layer, tuple(sites[SITES_AT_ONCE:])))
            sites = sites[:SITES_AT_ONCE]
        if self.snapshot and self.snapshot.takes_retained(layer):
            for site in sites:
                self._assert_at(site, layer)
                self.snapshot.add(site)
        elif self._owned:
            for site in sites:
                self.retained.add(layer, site)
        else:
            in_order = sorted(sites, key=lambda site: site.index)
            for owner, own in groupby(in_order, lambda site: self._layout.owner(site.index)):
                self._send(owner, OldValues(layer, tuple(own)))

    def _assert_at(self, site: Site, layer: int) -> None:
        assert self._program.is_at(site, layer), f"site {site.index} has the wrong history for layer {layer}"

    def _next_stop(self, layer: int) -> int:
        """The next layer above this one at which sites must be looked at."""
        at = bisect_right(self._reading_layers, layer)
        stops = [self.horizon, *self._reading_layers[at : at + 1]]
        if self.snapshot and self.snapshot.mark.layer > layer:
            stops.append(self.snapshot.mark.layer)
        if retained_layer := self.retained.next_layer(layer):
            stops.append(retained_layer)
        if suspect := self._suspect_layers:
            stops += [end for end in (suspect.start, suspect.stop) if end > layer]
        return min(stops)

    def _gate_task(self, layer: int, bond: int, threads: int, is_urgent: bool) -> Task | None:
        resting, until_layer = self._resting, self._next_stop(layer)
        left, right = resting[bond].site.tensor.shape[0], resting[bond + 1].site.tensor.shape[2]
        cost_s = pair_cost_s(resting[bond].site.tensor, resting[bond + 1].site.tensor)
        batch = self._batch(layer, bond, cost_s, threads)
        largest = max(int(8 * left * right * resting[bond].site.tensor.fill), 512)
        first, last = self._row_around(layer, bond, batch, largest)
        is_hemmed_in = first - 1 in self._in_tasks or last + 1 in self._in_tasks
        if is_hemmed_in and last - first + 1 < batch.width // 2:
            return None
        budget_s = batch.budget_s
        block = [resting.pop(index) for index in range(first, last + 1)]
        self._in_tasks.update(zip(range(first, last + 1), block, strict=True))
        sites = [traveller.site for traveller in block]
        program, truncation = self._program, self._truncation

        def done(advanced: list[Site]) -> None:
            self._end_task()
            self._end_deferral()
            self.modelled_s += _cost_of_advance_s(sites, advanced)
            for traveller, site in zip(block, advanced, strict=True):
                del self._in_tasks[site.index]
                self.cpu_s += max(0.0, site.cpu_s - traveller.site.cpu_s)
                traveller.site = site
            self._place_all(block)

        # The batch ends when its time is up. Allow for a core that is several times as fast as the model.
        layer_count = int(8 * budget_s / cost_s / len(block))
        self.running_tasks += 1
        return Task(
            "gates",
            lambda _: advance(program, sites, until_layer, truncation, budget_s, threads, 0),
            done,
            self._fail,
            cost_s,
            0.0 if is_urgent else max(cost_s, LEAST_SLACK_S),
            memory_bytes=workspace_bytes(left, right, truncation.cutoff),
            spot=Spot(self._run, "gates", first, last, layer, min(layer + layer_count, until_layer - 1)),
        )

    def _batch(self, layer: int, bond: int, cost_s: float, threads: int) -> batches.Batch:
        is_alone, site_count = len(self._layout.ranges) == 1, len(self._owned)
        if layer in self._suspect_layers:
            return batches.ONE_GATE  # So that a failure here names it.
        swing = min(cut.swing for cut in self._layout.cuts) if not is_alone else 0
        return batches.tile_for(cost_s, site_count // threads, is_alone, swing)

    def _end_deferral(self) -> None:
        while self._deferred:
            heapq.heappush(self._ready, self._deferred.pop())

    def _row_around(self, layer: int, bond: int, batch: batches.Batch, largest: int) -> tuple[int, int]:
        """The ends of a row of resting sites that are about as cheap as this gate, and bound for its stop."""
        until_layer = self._next_stop(layer)
        width = batch.width

        def may_join(index: int) -> bool:
            other = self._resting.get(index)
            if other is None or other.layer >= until_layer or other.site.tensor.data.size > largest:
                return False
            return other.layer >= layer or self._next_stop(other.layer) == until_layer

        first, last = bond, bond + 1
        while last - first < width // 2 and may_join(first - 1):
            first -= 1
        while last - first < width - 1 and may_join(last + 1):
            last += 1
        while last - first < width - 1 and may_join(first - 1):
            first -= 1
        return first, last

    def _end_task(self) -> None:
        self.running_tasks -= 1
        self.finished_tasks += 1


def _in_convoys(travellers: list[Traveller]) -> Iterator[Parcel]:
    """Sites in order of need, with small ones put together."""
    group: list[Traveller] = []
    size_bytes = 0
    for count, traveller in enumerate(sorted(travellers, key=lambda traveller: traveller.layer), 1):
        group.append(traveller)
        size_bytes += traveller.site.tensor.nbytes
        if size_bytes >= CONVOY_BYTES or count == len(travellers):
            yield Convoy(group) if len(group) > 1 else traveller
            group, size_bytes = [], 0


def _cost_of_advance_s(before: list[Site], after: list[Site]) -> float:
    """By the model. Each site's new steps are the gates on its left bond and those on its right."""
    cost_s, gates = 0.0, 0
    for old, new, following in zip(before, after, after[1:], strict=False):
        gates = new.clock - old.clock - gates
        cost_s += gates * pair_cost_s(new.tensor, following.tensor)
    return cost_s
