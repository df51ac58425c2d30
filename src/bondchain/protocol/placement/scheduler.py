"""Which nodes each run may use.

Three steps, for each group of nodes with the same arithmetic:

1. Seats. Running runs keep theirs, and each owner who deserves it gets one more, at once. A seat is half a
   thread, or the nodes that the state needs. If seats or memory run out, the heaviest users' runs are
   suspended, but none before it has had its turn, unless its own owner puts another ahead of it.
2. Shares. The threads that are left go bit by bit to whichever owner has least, counting past use.
3. Nodes. Runs keep the nodes they have, as far as their shares go. Small runs share nodes; large ones do not.
   Changes to a running run's nodes are delayed, as they may not last (steadiness.py).
   A run in its last reading keeps all its nodes, whatever its share, and small runs may join it there.

A run that is quarantined (quarantine.py) gets whole nodes. All other runs share the rest.
If there are too few nodes for that, the quarantined runs and the other runs take turns.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from msgspec import Struct

from bondchain.protocol.placement.options import STATE_SHARE
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.placement.steadiness import Steadiness

# A small run spends much of its life starting and saving, so two keep one thread busy.
MINIMUM_SHARE_THREADS = 0.5
OVERBOOKING = 2.0  # How far seats may exceed the threads before a run is suspended.
TURN_S = 300.0  # A run is not suspended sooner than this after it starts.
GROWTH_SHARE = 1 / 4  # Of the memory: the most that is kept free for one new run to grow into.
USAGE_HALF_LIFE_S = 3600.0
SMALL_THREADS = 8  # An owner's runs that can use no more than this go before their large ones.
RUNS_ABREAST = 3  # An owner's share is split among this many of their runs that could use more.


class Quarantine(Struct, frozen=True):
    avoided: frozenset[str] = frozenset()  # Nodes that it gets only if there are no others.
    least_threads: int = 0  # It needs the memory that comes with so many, even if that leaves others none.
    occupied: frozenset[str] = frozenset()  # Nodes that other runs have yet to leave.


class Claim(Struct, frozen=True):
    """A confirmed, unfinished run."""

    run: str
    owner: str
    priority: int  # Among the owner's own runs; higher goes first.
    submitted_s: float
    arithmetic: str | None  # The fingerprint that it is bound to; None until it first starts.
    useful_threads: int
    state_bytes: int  # The size of its state now.
    state_bytes_bound: int  # The most that its state could ever take. It may never get there.
    nodes: tuple[str, ...]  # What it was granted last; empty if it is not running.
    quarantine: Quarantine | None = None
    is_reading: bool = False  # Only its last reading is left, which ends sooner than its state could move.
    unused: frozenset[str] = frozenset()  # Those of its nodes that hold none of its sites.
    work_left_s: float = math.inf  # On one core, as far as can be told.

    @property
    def is_small(self) -> bool:
        return self.useful_threads <= SMALL_THREADS


class Scheduler:
    """One for each leader. A new leader forgets past use, and gives every running run a new turn."""

    def __init__(self) -> None:
        self._last_s = 0.0
        self._held: dict[str, float] = {}  # Threads, by owner.
        self._usage: dict[str, float] = {}  # The same, averaged over the recent past.
        self._started_s: dict[str, float] = {}  # By run.
        self._turns: dict[str, PickingOrder] = {}  # By arithmetic, while a run is quarantined.
        self._steadiness: dict[str, Steadiness] = defaultdict(Steadiness)  # By arithmetic, while none is.

    def grant(
        self, now_s: float, claims: Sequence[Claim], workers: Sequence[Worker], arithmetic: dict[str, str]
    ) -> dict[str, list[Worker]]:
        """The nodes for each run, all of one fingerprint (`arithmetic` maps node names to theirs).

        A run that is left out waits; if it was running, it is suspended to a checkpoint.
        """
        self._account(now_s)
        groups: dict[str, list[Worker]] = defaultdict(list)
        for worker in workers:
            groups[arithmetic[worker.name]].append(worker)
        largest = max(sorted(groups), key=lambda group: _threads(groups[group]), default="")
        queues: dict[str, list[Claim]] = defaultdict(list)
        for claim in claims:
            on_nodes = (arithmetic[name] for name in claim.nodes if name in arithmetic)
            queues[claim.arithmetic or next(on_nodes, largest)].append(claim)

        grants: dict[str, list[Worker]] = {}
        had_turn = {run for run, started_s in self._started_s.items() if now_s - started_s >= TURN_S}
        for group, group_workers in groups.items():
            shares = _Shares(queues[group], group_workers, self._usage, had_turn).divide()
            if any(claim.quarantine for claim in shares):
                self._steadiness.pop(group, None)
                turns = self._turns.setdefault(group, PickingOrder())
                grants |= _place_apart(shares, group_workers, turns, now_s)
            else:
                self._turns.pop(group, None)
                grants |= self._steadiness[group].steadied(
                    now_s, shares, _place(shares, group_workers), group_workers
                )
            for claim, share in shares.items():
                if claim.run in grants:
                    self._held[claim.owner] = self._held.get(claim.owner, 0.0) + share
        self._started_s = {run: self._started_s.get(run, now_s) for run in grants}
        return grants

    def _account(self, now_s: float) -> None:
        keep = 0.5 ** (max(0.0, now_s - self._last_s) / USAGE_HALF_LIFE_S)
        usage = {
            owner: keep * self._usage.get(owner, 0.0) + (1 - keep) * self._held.get(owner, 0.0)
            for owner in self._usage.keys() | self._held.keys()
        }
        self._usage = {owner: threads for owner, threads in usage.items() if threads > 1e-9}
        self._last_s, self._held = now_s, {}


class _Shares:
    """One division of a group's threads among its runs."""

    def __init__(
        self, claims: list[Claim], workers: list[Worker], usage: dict[str, float], had_turn: set[str]
    ) -> None:
        self._usage, self._had_turn = defaultdict(float, usage), had_turn
        self._threads = _threads(workers)
        self._memory = self._free_memory = STATE_SHARE * sum(worker.memory_bytes for worker in workers)
        self._free_threads = float(self._threads)
        self._shares: dict[str, float] = {}
        self._held: dict[str, float] = defaultdict(float)  # Threads, by owner.
        self._room: dict[str, float] = defaultdict(float)  # The bytes kept for their runs to grow.
        self._queues: dict[str, list[Claim]] = defaultdict(list)
        for claim in sorted(claims, key=queue_order):
            self._queues[claim.owner].append(claim)

    def divide(self) -> dict[Claim, float]:
        self._give_minimum_shares()
        self._fill(0.5)  # Runs use the first half of their useful threads far better than the second.
        self._fill(1.0)
        claims = (claim for queue in self._queues.values() for claim in queue)
        return {claim: self._shares[claim.run] for claim in claims if claim.run in self._shares}

    def _give_minimum_shares(self) -> None:
        """Seat the runs that are in their first turn, and then the contenders while there is room."""
        in_turn, contenders = [], []
        for queue in self._queues.values():
            seated = self._deserving(queue)
            in_turn += [claim for claim in seated if claim.nodes and claim.run not in self._had_turn]
            contenders += [claim for claim in seated if not claim.nodes or claim.run in self._had_turn]
        for claim in in_turn:
            self._give(claim, self._least_threads(claim))
        contenders.sort(key=lambda claim: (self._usage[claim.owner], -claim.priority, bool(claim.nodes)))
        for claim in contenders:
            minimum_shares_left = self._free_threads + (OVERBOOKING - 1) * self._threads
            if self._fits(claim) and self._least_threads(claim) <= minimum_shares_left:
                self._give(claim, self._least_threads(claim))

    def _deserving(self, queue: list[Claim]) -> list[Claim]:
        """Those of one owner's runs that may have a seat even if others want the threads.

        An owner who has used up their equal share gets no more by any priority: an urgent run then takes the
        seat of one of their own. Their other runs may still get what is left over, in `_fill`.
        """
        equal_share, taken = self._threads / len(self._queues), 0.0
        seated = []
        for claim in queue:
            if claim.nodes and (taken < equal_share or claim.run not in self._had_turn):
                seated.append(claim)
                taken += self._least_threads(claim)
        newcomer = next((claim for claim in queue if not claim.nodes), None)
        if newcomer is None:
            return seated
        # A large state is not suspended for a small one, which gets one seat beyond the share.
        no_larger = [each for each in seated if self._least_threads(each) <= self._least_threads(newcomer)]
        if taken < equal_share or not no_larger:
            return [*seated, newcomer]
        if no_larger[-1].priority < newcomer.priority:
            return [*(claim for claim in seated if claim is not no_larger[-1]), newcomer]
        return seated

    def _fill(self, fraction: float) -> None:
        """Share out the free threads until each run has this fraction of what it can use."""
        steps = {owner: self._steps(queue, fraction) for owner, queue in self._queues.items()}
        turns = sorted((self._standing(owner), owner) for owner in steps)
        while turns and self._free_threads > 0:
            owner = heapq.heappop(turns)[1]
            if step := next(steps[owner], None):
                self._give(*step)
                heapq.heappush(turns, (self._standing(owner), owner))

    def _steps(self, queue: list[Claim], fraction: float) -> Iterator[tuple[Claim, float]]:
        """How one owner spends their share: on the highest priority first, a few runs abreast."""
        abreast: list[Claim] = []
        for following in [*queue, None]:
            while abreast and (
                not following or len(abreast) == RUNS_ABREAST or following.priority < abreast[0].priority
            ):
                claim = min(abreast, key=lambda claim: self._shares.get(claim.run, 0.0))
                share = self._shares.get(claim.run, 0.0)
                wanted = fraction * claim.useful_threads - share
                if not share and self._fits(claim) and self._least_threads(claim) <= self._free_threads:
                    yield claim, self._least_threads(claim)
                elif share and wanted > 0:
                    # Longer steps, or large clusters take long.
                    step = MINIMUM_SHARE_THREADS * max(1, share // 16)
                    yield claim, min(step, wanted, self._free_threads)
                else:
                    abreast.remove(claim)
            if following:
                abreast.append(following)

    def _standing(self, owner: str) -> float:
        """Lower goes first. One who has long had the whole cluster gets half a newcomer's share."""
        return (self._held[owner] + MINIMUM_SHARE_THREADS) * (1 + self._usage[owner] / self._threads)

    def _give(self, claim: Claim, threads: float) -> None:
        if claim.run not in self._shares:
            self._free_memory -= self._state_bytes(claim)
            self._room[claim.owner] += self._room_to_grow(claim)
        self._shares[claim.run] = self._shares.get(claim.run, 0.0) + threads
        self._held[claim.owner] += threads
        self._free_threads -= threads

    def _fits(self, claim: Claim) -> bool:
        """State that exists competes only with other such state. Room to grow only delays runs that wait.

        An owner whose runs want no more room than an equal share of the free memory never waits for it.
        Beyond that, each other owner's room counts too, up to what a single run may have.
        """
        free_bytes = self._free_memory - self._state_bytes(claim)
        if claim.nodes or free_bytes < 0:
            return free_bytes >= 0
        own_bytes = self._room[claim.owner] + self._room_to_grow(claim)
        others = (room for owner, room in self._room.items() if owner != claim.owner)
        others_bytes = sum(min(room, GROWTH_SHARE * self._memory) for room in others)
        return own_bytes <= max(free_bytes / len(self._queues), free_bytes - others_bytes)

    def _state_bytes(self, claim: Claim) -> float:
        """Never so much that the run could not start."""
        return min(claim.state_bytes, 0.9 * self._memory)

    def _room_to_grow(self, claim: Claim) -> float:
        """It is kept only during the run's first turn, since the bound on its state may never be reached."""
        likely_bytes = min(claim.state_bytes_bound, GROWTH_SHARE * self._memory)
        return 0.0 if claim.run in self._had_turn else max(0.0, likely_bytes - claim.state_bytes)

    def _least_threads(self, claim: Claim) -> float:
        threads = self._threads * min(1.0, claim.state_bytes / max(self._memory, 1))
        return MINIMUM_SHARE_THREADS if threads <= MINIMUM_SHARE_THREADS else math.ceil(threads)


def _threads(workers: Sequence[Worker]) -> int:
    return sum(worker.threads for worker in workers)


def queue_order(claim: Claim) -> tuple[int, bool, bool, float]:
    return -claim.priority, not claim.nodes, not claim.is_small, claim.submitted_s


class PickingOrder:
    """The order in which quarantined runs and the other runs may pick nodes.

    Its head goes last after each turn.
    """

    OTHER_RUNS = ""

    def __init__(self) -> None:
        self._line: list[str] = []
        self._head_since_s = 0.0

    def order(self, parties: list[str], now_s: float) -> list[str]:
        line = [party for party in self._line if party in parties]
        line += [party for party in parties if party not in line]
        if line[:1] != self._line[:1] or len(line) == 1:
            self._head_since_s = now_s
        elif now_s - self._head_since_s >= TURN_S:
            line, self._head_since_s = [*line[1:], line[0]], now_s
        self._line = line
        return line


def _place_apart(
    shares: dict[Claim, float], workers: list[Worker], turns: PickingOrder, now_s: float
) -> dict[str, list[Worker]]:
    """Give each quarantined run nodes of its own, and the other runs those that are left."""
    quarantined = {claim.run: claim for claim in shares if claim.quarantine}
    other_runs = {claim: share for claim, share in shares.items() if not claim.quarantine}
    line = turns.order([*quarantined, *([PickingOrder.OTHER_RUNS] if other_runs else [])], now_s)
    if len(workers) > 1 and not any(map(_least_threads_alone, quarantined.values())):
        if len(line) <= len(workers):
            line = sorted(line)  # All can be served, so nobody needs to move when the turn changes.
        # Suspects do not shut newcomers out.
        line = sorted(line, key=lambda party: party != PickingOrder.OTHER_RUNS)
    in_use = Counter(name for claim in shares for name in claim.nodes)
    free, grants = list(workers), {}
    kept_for_others = 0
    for place, party in enumerate(line):
        available = len(free) - kept_for_others
        if party == PickingOrder.OTHER_RUNS:
            kept_for_others = 1
        elif available > 0:
            claim, parties_after = quarantined[party], len(line) - place - 1
            is_last = not other_runs and not parties_after
            share = math.inf if is_last else shares[claim]
            usual = max(1, available - parties_after)
            grants[party] = _pick_nodes(claim, share, free, in_use, usual)[:available]
            free = [worker for worker in free if worker not in grants[party]]
    return grants | (_place(other_runs, free) if free else {})


def _least_threads_alone(claim: Claim) -> int:
    return claim.quarantine.least_threads if claim.quarantine else 0


def _pick_nodes(
    claim: Claim, share: float, free: list[Worker], in_use: Counter[str], usual_count: int
) -> list[Worker]:
    """Nodes for a quarantined run: first its own, then empty ones. Past `usual_count` only for their memory.

    Occupied nodes come last even if they are its own, since the run that is there may be unable to move.
    """
    assert claim.quarantine is not None
    occupied = claim.quarantine.occupied
    allowed = [worker for worker in free if worker.name not in claim.quarantine.avoided] or free
    picked: list[Worker] = []
    threads = 0
    allowed = sorted(allowed, key=lambda w: (w.name in occupied, w.name not in claim.nodes, in_use[w.name]))
    for worker in allowed:
        is_owed = len(picked) < usual_count and share - threads > worker.threads * 0.75
        if picked and not is_owed and threads >= claim.quarantine.least_threads:
            break
        picked.append(worker)
        threads += worker.threads
    return picked


def _place(shares: dict[Claim, float], workers: list[Worker]) -> dict[str, list[Worker]]:
    """Turn shares of threads into nodes."""
    by_name = {worker.name: worker for worker in workers}
    free = {worker.name: float(worker.threads) for worker in workers}
    grants: dict[str, list[Worker]] = {claim.run: [] for claim in shares}
    owed = {claim.run: share for claim, share in shares.items()}

    def give(claim: Claim, name: str) -> None:
        worker = by_name[name]
        free[name] -= min(shares[claim], worker.threads)
        owed[claim.run] -= worker.threads
        grants[claim.run].append(worker)

    def needs(claim: Claim, name: str) -> bool:
        """Past its first node, a run takes only empty ones: it goes at the pace of its slowest."""
        threads = by_name[name].threads
        return free[name] == threads and owed[claim.run] > threads * 0.75

    smallest_first = sorted(shares, key=lambda claim: (shares[claim], claim.submitted_s))
    for claim in smallest_first:
        for name in sorted(claim.nodes, key=claim.unused.__contains__):
            stays = claim.is_reading or (not grants[claim.run] and len(claim.nodes) == 1)
            if name in free and (stays or needs(claim, name)):
                give(claim, name)

    holders = {name: claim for claim in shares for name in claim.nodes}
    in_use = {name for claim in shares for name in claim.nodes if name not in claim.unused}
    for claim in smallest_first:
        if not grants[claim.run]:  # The tightest fit, or else the least crowded node.
            spare = {name: free[name] - min(shares[claim], by_name[name].threads) for name in free}
            give(claim, min(free, key=lambda name: (spare[name] < 0, abs(spare[name]), name in in_use)))

    # Empty nodes go to runs that are owed them, then back where they were, then to whoever can use most.
    granted = Counter({run: _threads(nodes) for run, nodes in grants.items()})
    for name in [name for name in free if free[name] == by_name[name].threads] if shares else ():
        claim = max(shares, key=lambda claim: owed[claim.run])
        if not needs(claim, name):
            claim = max(shares, key=lambda claim: claim.useful_threads - granted[claim.run])
            holder = holders.get(name, claim)
            if granted[holder.run] < holder.useful_threads or granted[claim.run] >= claim.useful_threads:
                claim = holder
        give(claim, name)
        granted[claim.run] += by_name[name].threads
    return grants
