"""The large gates of an owner that has members. It deals their parts to its group, and takes their reports.

    waiting ──> dealt ──> weighed, and chosen ──> written: two new headers, and the old bundles are released
     │   ^────────┴──────────┴── a check has failed, or a node must leave in a hurry: the try is dropped
     └──> whole, if spreading is not foreseen to gain

A weighed part holds its memory until all parts of its gate are weighed. If members admitted parts by
themselves, two gates could wait for each other for ever. So the owner keeps the books, and deals a gate only
when all its parts fit. If nothing could make room, it overdraws the books as little as it can, and a part
that then finds no memory fails the attempt, as a whole gate would.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from statistics import median_high

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.memory import LEAST_SITES_PER_GATE
from bondchain.mps.program import Program
from bondchain.mps.spread.header import SiteHeader, spread_out
from bondchain.mps.spread.orders import PartName, PartOrder, PartWeighed, PartWritten, Report
from bondchain.mps.spread.plan import Deal, Directions, Finished, Setback, SpreadGate, plan_gate
from bondchain.mps.spread.timing import Hand
from bondchain.protocol.groups import Compute, Drop, FindSheaves, Standing, TryName, WriteParts
from bondchain.protocol.messages import TrackedSite
from bondchain.protocol.node.bundles import Bundles
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.gates import GateQueue, Pair
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.node.pace import comparable_speed
from bondchain.schemas.long_task import LongTask

# Dealing and messages take some milliseconds, which a gate that is over sooner would feel. Once its sites
# are spread, it takes less to keep them so.
SHORTEST_SPREAD_S, SHORTEST_KEPT_SPREAD_S = 0.04, 0.015
LEAST_SPREAD_GAIN = 1.25  # Less may be an error of the estimate.
DEALS_AT_ONCE = (
    4  # Each keeps the node from answering for some milliseconds. The rest wait for the next news.
)
RETRY_AFTER_S = 0.5  # Or when a gate ends. Finding that one does not fit takes far longer than dealing it.
OVERDRAFTS = 0.0, 0.1, 0.25, 0.5, math.inf  # Of a node's memory, beyond its room. The first that will do.
# After a shortage these come first, since a node's allocator holds more than the books show.
MARGINS = -0.3, -0.24, -0.18, -0.12, -0.06
WAITING_SHARE = 0.25  # A gate may wait for so much of its time for members that have yet to be heard.


class _Dealt(Struct):
    order: PartOrder
    left_s: float  # The cost of what is left of it,
    done_s: float = 0.0  # and of what it has lately said is done.


class _GroupGate(Struct, eq=False):
    pair: Pair
    plan: SpreadGate
    headers: list[SiteHeader]
    since_s: float  # When it began to wait, or was dealt.
    epoch: int  # Of the layout by which it runs here.
    # The rest is of the present try.
    name: TryName | None = None
    nodes: list[str] = []
    parts: dict[PartName, _Dealt] = {}  # Those that are not written yet.
    lent_count: int = 0  # How many parts members have.
    done_share: float = 0.0

    @property
    def scale(self) -> float:
        return self.pair.cost_s / self.plan.cost_s

    def see_done(self, part: _Dealt, done_s: float, left_s: float) -> None:
        """The share rises with all work that is done, however wrong the estimates were."""
        part.left_s, all_left_s = (
            left_s,
            left_s + sum(each.left_s for each in self.parts.values() if each is not part),
        )
        if done_s > 0:
            self.done_share += (1 - self.done_share) * done_s / (done_s + all_left_s)
            part.done_s += done_s


class SpreadGates:
    def __init__(
        self, attempt: AttemptContext, program: Program, gates: GateQueue, links: GroupLinks, bundles: Bundles
    ) -> None:
        self._attempt, self._node, self._program = attempt, attempt.node, program
        self._gates, self._links, self._bundles = gates, links, bundles
        self.waiting: list[_GroupGate] = []
        self.dealt: dict[TryName, _GroupGate] = {}
        self._standings: dict[tuple[str, int], Standing] = {}  # By name, and the version at which it joined.
        self._last_gates: dict[int, tuple[int, float]] = {}  # By bond: the layer and the cost.
        self._has_news = False  # By which a waiting gate might now be dealt.
        self._retry_s = 0.0
        self.is_memory_short = False
        # The caller takes these two: sites to be placed again, and sites to be made whole first.
        self.done: list[TrackedSite] = []
        self.to_make_whole: list[TrackedSite] = []
        self.lent_count = 0  # The parts that members have computed, of the gates that are finished.
        self.got_on_s = -math.inf  # When any part was last seen to.

    # What it is told.

    def add(self, pair: Pair) -> None:
        left, right, cost_s = pair
        self._last_gates[left.bond] = left.layer, cost_s
        shortest_s = SHORTEST_KEPT_SPREAD_S if left.spread or right.spread else SHORTEST_SPREAD_S
        if cost_s < shortest_s * self._node.pace.speed or not self._attempt.members:
            self._run_whole(pair)
            return
        headers = [self._header_of(left), self._header_of(right)]
        if plan := plan_gate(self._program, headers[0], headers[1], self._attempt.inputs.truncation):
            self.waiting.append(
                _GroupGate(pair, plan, headers, self._node.clock.now_s, self._attempt.plan.epoch)
            )
            self._has_news = True
        else:
            self._run_whole(pair)

    def see_standing(self, name: str, standing: Standing) -> None:
        if (participant := self._attempt.plan.participants.get(name)) is None:
            return
        known = self._standings.get((name, participant.joined))
        if known is None or known.serial < standing.serial:
            self._standings[name, participant.joined], self._has_news = standing, True
        for part_name, done_s, left_s in standing.parts:
            gate = self.dealt.get(TryName.of(part_name))
            if gate and (part := gate.parts.get(part_name)) and done_s > part.done_s:
                gate.see_done(part, done_s - part.done_s, left_s)
                self.got_on_s = self._node.clock.now_s

    def take(self, report: Report) -> None:
        if (gate := self.dealt.get(TryName.of(report.name))) is None:
            return
        self.got_on_s = self._node.clock.now_s
        if isinstance(report, PartWritten):
            del gate.parts[report.name]
        elif isinstance(report, PartWeighed) and (part := gate.parts.get(report.name)):
            part.left_s = gate.scale * part.order.writing_s
        match gate.plan.take(report):
            case Directions(choices, allotments):
                for node in gate.nodes:
                    if own_choices := tuple(each for each in choices if each.node == node):
                        self._links.send(node, WriteParts(own_choices))
                    if own_allotments := tuple(each for each in allotments if each.node == node):
                        self._links.send(node, FindSheaves(own_allotments))
            case Finished() as new:
                self._finish(gate, new)
            case Setback.RUN_WHOLE:
                self._drop(gate)
                self._run_whole(gate.pair)
            case Setback.DEAL_AGAIN if gate.epoch == self._attempt.plan.epoch:
                self._drop(gate)
                self.waiting.append(gate)
            case Setback.DEAL_AGAIN:
                self._drop(gate)
                self._give_back(gate)

    def adopt_plan(self) -> None:
        """All sites that wait must be placed again."""
        waiting, self.waiting = self.waiting, []
        for gate in waiting:
            self._give_back(gate)

    def hurry(self, leavers: Collection[str], nearly_done_s: float) -> None:
        """Begin again without these nodes, unless a gate is young or will soon be over."""
        for gate in list(self.dealt.values()):
            holders = {holder for header in gate.headers for holder in header.spread.holders}
            elapsed_s, done = self._node.clock.now_s - gate.since_s, gate.done_share
            may_end = elapsed_s < nearly_done_s / 2 or (1 - done) * elapsed_s < nearly_done_s * done
            is_in_the_way = not {self._node.name, *gate.nodes, *holders}.isdisjoint(leavers)
            if is_in_the_way and not may_end:
                self._drop(gate)
                self._give_back(gate)

    def tick(self) -> None:
        self._has_news = True

    def long_tasks(self, after_s: float) -> Iterator[LongTask]:
        for gate in self.dealt.values():
            if (elapsed_s := self._node.clock.now_s - gate.since_s) >= after_s:
                yield LongTask(
                    "gate", gate.pair.left.bond, gate.pair.left.layer, elapsed_s, min(1.0, gate.done_share)
                )

    # Dealing.

    @property
    def may_deal(self) -> bool:
        return self._has_news and bool(self.waiting) and self._node.clock.now_s >= self._retry_s

    def deal(self) -> None:
        """The lowest layer goes first, and in it the costliest gate. None overtakes one that must wait."""
        self._has_news = False
        self.waiting.sort(key=lambda gate: (gate.pair.left.layer, -gate.pair.cost_s))
        for gate in self.waiting[:DEALS_AT_ONCE]:
            if not self._try_to_deal(gate):
                return
            self.waiting.remove(gate)

    def _try_to_deal(self, gate: _GroupGate) -> bool:
        (left, right, cost_s), node = gate.pair, self._node
        standings = self._standings_of_group()
        has_waited = node.clock.now_s - gate.since_s >= WAITING_SHARE * cost_s / node.pace.speed
        if len(standings) <= len(self._attempt.members) and not has_waited:
            return False
        hands, try_number, share = self._hands(standings, gate), left.try_count + 1, self._share_of(gate)
        for overdraft in MARGINS * self.is_memory_short + OVERDRAFTS:
            extra_bytes = overdraft * node.memory_bytes
            roomier = [replace(hand, room_bytes=hand.room_bytes + extra_bytes) for hand in hands]
            if deal := gate.plan.deal(roomier, try_number, share):
                break
            fits_whole = self._fits_whole(gate, roomier[0])  # A part needs a copy of its blocks.
            is_any_awaited = len(standings) <= len(self._attempt.members) and not fits_whole
            if self.dealt or is_any_awaited or any(each.is_emptying for each in standings.values()):
                self._retry_s = node.clock.now_s + RETRY_AFTER_S
                return False
            if fits_whole:
                self._run_whole(gate.pair)
                return True
        assert deal is not None
        whole_s = (hands[0].load_s + gate.plan.cost_s) / hands[0].speed
        is_of_little_use = LEAST_SPREAD_GAIN * deal.duration_s > whole_s
        if (
            is_of_little_use
            and not (left.spread or right.spread or gate.name)
            and self._fits_whole(gate, roomier[0])
        ):
            self._run_whole(gate.pair)
        else:
            left.try_count = try_number
            self._send(gate, deal)
        return True

    def _fits_whole(self, gate: _GroupGate, own: Hand) -> bool:
        """The kernel cannot plan a whole gate on headers, so the need of spread sites is estimated."""
        sites = gate.pair.left, gate.pair.right
        if gathered_bytes := sum(each.site.tensor.nbytes for each in sites if each.spread):
            largest_bytes = max(each.site.tensor.nbytes for each in sites)
            return gathered_bytes + LEAST_SITES_PER_GATE * largest_bytes <= own.room_bytes
        return self._gates.whole_bytes(gate.pair) <= own.room_bytes

    def _standings_of_group(self) -> dict[str, Standing]:
        """The owner's is first."""
        participants, names = self._attempt.plan.participants, (self._node.name, *self._attempt.members)
        found = ((name, self._standings.get((name, participants[name].joined))) for name in names)
        return {name: standing for name, standing in found if standing}

    def _hands(self, standings: dict[str, Standing], gate: _GroupGate) -> list[Hand]:
        """In the units of one gate's steps. A link's readings scatter widely, so all get the middle one."""
        bytes_per_s = median_high(each.link_bytes_per_s for each in standings.values())
        node, participants = self._node, self._attempt.plan.participants
        scale, own = gate.scale, (node.pace.speed, node.threads, gate.pair.cost_s / node.pace.speed)
        loads_s, booked_bytes = defaultdict[str, float](float), Counter[str]()
        for part in (part for other in self.dealt.values() for part in other.parts.values()):
            loads_s[part.order.node] += part.left_s
            booked_bytes[part.order.node] += part.order.memory_bytes
        loads_s[node.name] += self._gates.waiting_cost_s
        return [
            Hand(
                name,
                comparable_speed(each.speed, participants[name].threads, *own) / scale,
                participants[name].threads,
                (loads_s[name] + each.other_work_s) / scale,
                each.room_bytes - booked_bytes[name],
                bytes_per_s,
            )
            for name, each in standings.items()
        ]

    def _share_of(self, gate: _GroupGate) -> float:
        """Of the group's large gates in this layer. Those that have yet to come are like those two below."""
        layer, sites = gate.pair.left.layer, self._attempt.plan.layout.by_node.get(self._node.name, ())
        own = (last for bond, last in self._last_gates.items() if bond in sites)
        return gate.pair.cost_s / max(
            gate.pair.cost_s, sum(cost_s for last, cost_s in own if layer - last in (0, 2))
        )

    def _send(self, gate: _GroupGate, deal: Deal) -> None:
        (left, right, cost_s), orders = gate.pair, sorted(deal.orders, key=lambda order: -order.weighing_s)
        for tracked in (each for each in (left, right) if not each.spread):
            header, entries = spread_out(tracked.site, self._node.name)
            self._bundles.of_whole_sites[header.spread.bundles[0].name] = entries
        gate.name, gate.since_s = TryName.of(orders[0].name), self._node.clock.now_s
        gate.nodes = list(dict.fromkeys(order.node for order in orders))
        gate.parts = {
            order.name: _Dealt(order, gate.scale * (order.weighing_s + order.writing_s)) for order in orders
        }
        gate.done_share = 0.0
        gate.lent_count = sum(order.node != self._node.name for order in orders)
        self.dealt[gate.name] = gate
        for node in gate.nodes:
            own = tuple(order for order in orders if order.node == node)
            self._links.send(node, Compute(own, left.layer, cost_s, gate.scale))

    # Ending.

    def _finish(self, gate: _GroupGate, new: Finished) -> None:
        self._end_try(gate)
        self.lent_count += gate.lent_count
        for tracked, header in zip(self._gates.take_pair(gate.pair), new, strict=True):
            if tracked.spread:
                self._bundles.send_release(tracked.spread.bundles, tracked.gather_count)
            tracked.site, tracked.spread, tracked.gather_count = header.site, header.spread, 0
            self.done.append(tracked)

    def _drop(self, gate: _GroupGate) -> None:
        name = self._end_try(gate)
        for node in gate.nodes:
            self._links.send(node, Drop(name))

    def _end_try(self, gate: _GroupGate) -> TryName:
        assert gate.name is not None
        del self.dealt[gate.name]
        self._has_news, self._retry_s = True, 0.0
        for header in gate.headers:
            self._bundles.of_whole_sites.pop(header.spread.bundles[0].name, None)
        return gate.name

    def _give_back(self, gate: _GroupGate) -> None:
        self.done += self._gates.take_pair(gate.pair)

    def _run_whole(self, pair: Pair) -> None:
        if not (pair.left.spread or pair.right.spread):
            self._gates.run_whole(pair)
            return
        for tracked in self._gates.take_pair(pair):
            (self.to_make_whole if tracked.spread else self.done).append(tracked)

    def _header_of(self, tracked: TrackedSite) -> SiteHeader:
        if tracked.spread:
            return SiteHeader(tracked.site, tracked.spread)
        return spread_out(tracked.site, self._node.name)[0]
