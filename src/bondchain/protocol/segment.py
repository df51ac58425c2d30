"""The sites of one attempt that are on one node: where each must stop, and where it goes afterwards.

One rule does all the work: *a site goes to the node that runs its next gate*. It is the boundary exchange,
and when the layout has changed, it is the migration. A site is at all times in one place: waiting for a gate
(gates.py), parked at the horizon, or in a link. Pieces of a reading go to the owner of their site.

While the node handles an event it answers nobody. So an event that concerns very many sites, such as a load
or a new plan, deals with the first few, and leaves the rest in a *backlog* that the following ticks work off.
"""

import math
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from itertools import groupby

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.readout import Reader
from bondchain.mps.site import Site
from bondchain.mps.tiles import Spent
from bondchain.protocol.effects import Host, Task
from bondchain.protocol.gates import SITES_AT_ONCE, Gates
from bondchain.protocol.ledger import Plan
from bondchain.protocol.messages import Carried, Convoy, OldValues, Parcel, Traveller, travellers_in
from bondchain.protocol.readings import Readings
from bondchain.protocol.retained import RetainedSites
from bondchain.protocol.snapshots import Points, Snapshot

READINGS_SHARE = 0.25  # Of the threads. More would mostly queue for the interpreter.
CONVOY_BYTES = 2**18  # Beyond, a message costs little beside its bytes, and its first site would only wait.


class Segment:
    def __init__(
        self,
        run: str,
        name: str,
        program: Program,
        reader: Reader,
        truncation: Truncation,
        plan: Plan,
        threads: int,
        host: Host,
        send: Callable[[str, Parcel], None],
        fail: Callable[[Exception], None],
    ) -> None:
        self._name, self._program = name, program
        self._run, self._host, self._send = run, host, send
        self._reading_layers = [layer for layer in reader.layers if layer > plan.read_after]
        self._suspect_layers = range(*plan.suspect_layers)
        self.horizon = plan.start_layer
        self.snapshot: Snapshot | None = None
        self.write_errors: dict[int, str] = {}  # Of shards, by the serial of their checkpoint.
        self.retained = RetainedSites()
        self.points = Points(run, host)
        self.finished_tasks = self.running_tasks = self._reading_tasks = 0
        self.spent: Spent | None = None  # By the task that has just ended, if it ran gates.
        self._parked: dict[int, Traveller] = {}  # By index: sites whose next gate is beyond the horizon.
        self._backlog: deque[Traveller] = deque()
        self._old_values_backlog: deque[OldValues] = deque()
        self.gates = Gates(run, name, program, truncation, plan, threads, self._end_gates, fail)
        self.readings = Readings(run, name, reader, plan, self.points, send, fail, self._end_reading)
        self._layout, self._owned = plan.layout, range(0)
        self.adopt(plan)

    def close(self) -> None:
        """These two refer back to the segment, which would keep all its sites in memory."""
        del self.gates, self.readings

    def travellers(self) -> Iterator[Traveller]:
        yield from self._parked.values()
        yield from self.gates
        yield from self._backlog

    @property
    def site_count(self) -> int:
        return len(self._parked) + len(self.gates) + len(self._backlog)

    @property
    def is_busy(self) -> bool:
        return bool(self.running_tasks or self.ready_count or self._backlog or self._old_values_backlog)

    @property
    def empty(self) -> bool:
        holds = self.site_count or not self.readings.is_empty or self.is_busy
        return not holds and self.points.empty and not (self.snapshot and self.snapshot.used)

    @property
    def ready_count(self) -> int:
        return self.gates.ready_count + self.readings.ready_count

    @property
    def waiting_for(self) -> str:
        """Why no task is ready, when none is under way."""
        if self._parked and self.horizon < self._program.depth:
            return "horizon"
        is_waiting = len(self.gates) or not self.readings.is_empty
        return "neighbour" if is_waiting else "no work"

    def held_bytes(self) -> int:
        """The sites, their retained values and the pieces of readings that are here."""
        site_bytes = sum(traveller.site.tensor.nbytes for traveller in self.travellers())
        return site_bytes + self.retained.size_bytes + self.readings.held_bytes()

    def adopt(self, plan: Plan) -> None:
        """Look again at all sites. One whose gate is under way moves when that is done."""
        self._layout, self._owned = plan.layout, plan.layout.by_node.get(self._name, range(0))
        if (mark := plan.mark) != (self.snapshot and self.snapshot.mark):
            self.snapshot = Snapshot(self._run, mark, self._host, self.write_errors) if mark else None
            if mark and mark.from_retained:
                self._retain(mark.layer, self.retained.take(mark.layer))
        resting, self._parked = [*self._parked.values(), *self.gates.adopt(plan.layout)], {}
        self.readings.adopt(plan.layout)
        self._place_all(sorted(resting, key=lambda traveller: traveller.layer))
        for layer, sites in self.retained.take_all() if not self._owned else ():
            self._retain(layer, sites)

    def raise_horizon(self, horizon: int) -> None:
        if horizon > self.horizon:
            self.horizon, parked, self._parked = horizon, self._parked, {}
            self._place_all([parked[index] for index in sorted(parked)])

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
        self.gates.tick()
        self._place_all([self._backlog.popleft() for _ in range(min(len(self._backlog), SITES_AT_ONCE))])
        if self._old_values_backlog:
            self.receive(self._old_values_backlog.popleft())
        if (snapshot := self.snapshot) and snapshot.is_gathering:
            snapshot.tick(any(traveller.mark < snapshot.mark.serial for traveller in self.travellers()))

    def next_task(self, threads: int, may_wait: bool) -> Task | None:
        """Take the most urgent work that is ready. Any of the node's `threads` may come to help with it."""
        readings_first = self._free_threads_for_readings(threads) or not self.gates.ready_count
        if readings_first and (task := self.readings.next_task(threads)):
            self._reading_tasks += 1
        else:
            task = self.gates.next_task(may_wait)
        self.running_tasks += task is not None
        return task

    def call_back_threads(self, threads: int) -> None:
        """All threads are taken. Small gates can use any number at any time, so they give way to the rest."""
        reading_count = min(self.readings.ready_count, self._free_threads_for_readings(threads))
        if waiting_count := reading_count + self.gates.pair_count:
            self.gates.free_threads(waiting_count)

    def _free_threads_for_readings(self, threads: int) -> int:
        """While gates are ready. If readings fall behind, the horizon stops the gates, and they get all."""
        return max(0, math.ceil(READINGS_SHARE * threads) - self._reading_tasks)

    def _place_all(self, travellers: list[Traveller]) -> None:
        """Keep each site here or send it on. If there are very many, the rest join the backlog."""
        self._backlog += travellers[SITES_AT_ONCE:]
        leaving: dict[str, list[Traveller]] = defaultdict(list)
        self._sort_out(travellers[:SITES_AT_ONCE], leaving)
        self._sort_out(self.gates.take(), leaving)  # Such as a pair that the newcomers have completed.
        for node, group in leaving.items():
            for parcel in _in_convoys(group):
                self._send(node, parcel)

    def _sort_out(self, travellers: list[Traveller], leaving: dict[str, list[Traveller]]) -> None:
        going_on, parked_count = [], len(self._parked)
        for traveller in travellers:
            index = traveller.site.index
            assert index not in self._parked and index not in self.gates, f"site {index} is here twice"
            traveller.layer, traveller.bond = self._program.next_step(traveller.site)
            self._give_to_snapshots(traveller)
            if (node := self._destination(traveller)) != self._name:
                leaving[node].append(traveller)
            elif traveller.layer >= self.horizon:
                self._parked[index] = traveller
            else:
                going_on.append(traveller)
        if going_on:
            self.gates.add(going_on, self._next_stop)
        elif len(self._parked) > parked_count and not self.gates:
            self._host.on_news()  # All have reached the horizon.

    def _destination(self, traveller: Traveller) -> str:
        """The node that runs the site's next gate. After its last gate it goes to its owner."""
        if traveller.layer == self._program.depth:
            return self._layout.owner(traveller.site.index)
        return self._layout.runner(traveller.bond, traveller.layer)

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

    def _end_gates(self, travellers: list[Traveller], spent: Spent) -> None:
        """A task that found nothing to do must not pass for progress."""
        self.running_tasks -= 1
        if spent.gate_count:
            self.finished_tasks += 1
            self.spent = spent
        self._place_all(travellers)

    def _end_reading(self) -> None:
        self._reading_tasks -= 1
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
