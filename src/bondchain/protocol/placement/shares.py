"""How many threads each run gets. scheduler.py then turns these shares into nodes.

Threads are shared among owners, so nobody gains by submitting more runs, or by raising their priority.

1. Minimum shares. Running runs keep theirs, and each owner who is not over an equal share can start one more
   run at once. A minimum share is half a thread, or the threads that come with the memory that the state
   needs. If threads or memory run out, the heaviest users' runs get nothing, and are suspended. But each run
   first has its *turn* of five minutes, unless its own owner puts another ahead of it.
2. Room is kept for *short* runs, beyond what the others may book. Each owner can start one there at once,
   even while all other minimum shares are held by runs in their turn.
3. The threads that are left go, a little at a time, to whichever owner has least, counting past use.
   Members come last, so a run has them only while no other run can use those threads for its ranges.
"""

import heapq
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator

from msgspec import Struct

from bondchain.protocol.placement.speeds import Worker, room_for_state_bytes, total_threads

# A small run spends much of its life starting and saving, so two keep one thread busy.
MINIMUM_SHARE_THREADS = 0.5
OVERBOOKING = 2.0  # Minimum shares may add up to so many times the threads before a run is suspended.
GROWTH_SHARE = 1 / 4  # Of the memory: the most that is kept free for one new run to grow into.
SMALL_THREADS = 8  # An owner's runs that can use no more than this go before their large ones.
SHORT_S = 30.0  # Of work on one core. An estimate assumes bonds at the cap, and so is seldom too low.
KEPT_SHARE, LEAST_KEPT_THREADS = 0.5, 2.0  # The room for short runs, as a share of the threads, and at least.
MOST_OF_A_NODE = 0.75  # A run gets a further node if it is still owed more than this share of its threads.
RUNS_ABREAST = 3  # An owner's share is split among this many of their runs that could use more.
OTHER_RUNS = ""  # The party of all runs that need not be kept apart: see parties.py.


class Quarantine(Struct, frozen=True):
    """What a run needs that must share no node with another (run/quarantine.py)."""

    avoided: frozenset[str] = frozenset()  # Nodes that it gets only if there are no others.
    least_threads: int = 0  # It needs the memory that comes with so many, even if that leaves others none.
    occupied: frozenset[str] = frozenset()  # Nodes that other runs have yet to leave.
    is_set_aside: bool = False  # It has no share, and gets only the nodes that no other run has a use for.
    most_threads: int = 0  # Unless this is 0, its state could not be shared among more than so many.

    @property
    def wanted_threads(self) -> int:
        return min(self.least_threads, self.most_threads or self.least_threads)


class Claim(Struct, frozen=True):
    """What a confirmed, unfinished run asks of the cluster."""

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
    unused: frozenset[str] = frozenset()  # Those of its nodes that its layout does not name.
    work_left_s: float = math.inf  # On one core, as far as can be told.
    # A reading cannot be saved in parts, and its next turn would begin with it.
    would_lose_reading: bool = False
    harmful_job: str = ""  # Its job, if another run of that has done harm. This one may do the same.
    member_threads: int = 0  # So many more would help its large gates: see groups.py.
    members: frozenset[str] = frozenset()  # Those of its nodes that it gives up next after the unused ones.
    needed: frozenset[str] = frozenset()  # Those that it keeps, as its gates fit only in parts.
    is_paused: bool = False  # Its attempt waits for a silent node, and could not use another meanwhile.

    @property
    def party(self) -> str:
        """It shares nodes only with runs of the same party."""
        if self.quarantine:
            return self.run
        return f"the rest of {self.harmful_job}" if self.harmful_job else OTHER_RUNS

    @property
    def is_set_aside(self) -> bool:
        return self.quarantine is not None and self.quarantine.is_set_aside

    @property
    def is_small(self) -> bool:
        return self.useful_threads <= SMALL_THREADS

    @property
    def is_short(self) -> bool:
        return self.work_left_s <= SHORT_S and not self.quarantine

    @property
    def takes_whole_turns(self) -> bool:
        """It has run out of memory, and waits rather than use as few nodes again (parties.py)."""
        return self.quarantine is not None and self.quarantine.least_threads > 0

    @property
    def counts_as_running(self) -> bool:
        """Also between its whole turns, or it would hold up its owner's queue."""
        return bool(self.nodes) or self.takes_whole_turns


Wanted = Callable[[Claim], float]  # Threads for a run.


def queue_order(claim: Claim) -> tuple[float, bool, bool, bool, float]:
    """Of one owner's runs: by priority, then running ones first, then small ones, then the oldest.

    One that takes whole turns leads its priority: if it lost its share, it would lose its place in line too.
    """
    is_waiting = not claim.nodes
    rank = math.inf if claim.is_set_aside else -claim.priority
    return rank, not claim.takes_whole_turns, is_waiting, not claim.is_small, claim.submitted_s


class ThreadShares:
    """One division of these workers' threads among these runs."""

    def __init__(
        self, claims: list[Claim], workers: list[Worker], past_use: dict[str, float], had_turn: set[str]
    ) -> None:
        """`past_use` has each owner's recent mean of threads. `had_turn` names runs."""
        self._past_use, self._had_turn = defaultdict(float, past_use), had_turn
        self._threads = total_threads(workers)
        self._free_threads = float(self._threads)
        self._kept_threads = max(KEPT_SHARE * self._threads, LEAST_KEPT_THREADS)
        self._short_threads = 0.0  # The minimum shares of short runs.
        self._memory = self._free_memory = room_for_state_bytes(workers)
        self._shares: dict[str, float] = {}  # Threads, by run.
        self._held: dict[str, float] = defaultdict(float)  # Threads, by owner.
        self._growth_bytes: dict[str, float] = defaultdict(float)  # By owner: kept free for their runs.
        self._queues: dict[str, list[Claim]] = defaultdict(list)  # By owner.
        for claim in sorted(claims, key=queue_order):
            self._queues[claim.owner].append(claim)

    def divide(self) -> dict[Claim, float]:
        """The threads of each run that gets any."""
        self._give_minimum_shares()
        self._start_short_runs()
        # Runs use the first half of their useful threads far better than the second.
        self._fill(lambda claim: claim.useful_threads / 2)
        self._fill(lambda claim: claim.useful_threads)
        if any(claim.member_threads for queue in self._queues.values() for claim in queue):
            self._fill(lambda claim: claim.useful_threads + claim.member_threads)
        claims = (claim for queue in self._queues.values() for claim in queue)
        return {claim: self._shares[claim.run] for claim in claims if claim.run in self._shares}

    def _give_minimum_shares(self) -> None:
        """Runs that are in their turn always get one. The others do while there is room."""
        contenders = []
        for claim in (each for queue in self._queues.values() for each in self._deserving(queue)):
            if claim.nodes and claim.run not in self._had_turn:
                self._give(claim, self._minimum_share(claim))
            else:
                contenders.append(claim)
        # Light users go first, and a run that waits goes before one that has had its turn.
        contenders.sort(key=lambda claim: (self._past_use[claim.owner], -claim.priority, bool(claim.nodes)))
        for claim in contenders:
            bookable_threads = self._free_threads + (OVERBOOKING - 1) * self._threads
            bookable_threads += min(self._short_threads, self._kept_threads)  # Those displace no other run.
            if self._minimum_share(claim) <= bookable_threads and self._fits_in_memory(claim):
                self._give(claim, self._minimum_share(claim))

    def _start_short_runs(self) -> None:
        """One for each owner who has none yet, light users first. It passes no run of higher priority."""
        for owner in sorted(self._queues, key=self._past_use.__getitem__):
            queue = self._queues[owner]
            if any(claim.is_short and claim.run in self._shares for claim in queue):
                continue
            waiting = [claim for claim in queue if claim.run not in self._shares]
            claim = next(
                (each for each in waiting if each.is_short and each.priority == waiting[0].priority), None
            )
            has_room = claim and self._short_threads + self._minimum_share(claim) <= self._kept_threads
            if claim and has_room and self._fits_in_memory(claim):
                self._give(claim, self._minimum_share(claim))

    def _deserving(self, queue: list[Claim]) -> list[Claim]:
        """Those of one owner's runs that may have a minimum share even if others want the threads.

        An owner who has used up an equal share gets no more by any priority: an urgent run then replaces one
        of their own. Their other runs may still get what is left over, in `_fill`.
        """
        equal_share, taken, running = self._threads / len(self._queues), 0.0, []
        taken_briefly = 0.0  # By short runs, for which no run is suspended.
        for claim in queue:
            is_in_its_turn = claim.nodes and claim.run not in self._had_turn
            if is_in_its_turn and claim.is_short and claim.is_paused:
                running.append(claim)  # It uses no thread, so its owner's next run need not wait with it.
            elif is_in_its_turn or (claim.counts_as_running and taken - taken_briefly < equal_share):
                running.append(claim)
                taken += self._minimum_share(claim)
                taken_briefly += self._minimum_share(claim) if claim.is_short and is_in_its_turn else 0.0
        newcomer = next((claim for claim in queue if not claim.counts_as_running), None)
        if newcomer is None:
            return running
        # A large state is not suspended for a small one, which may then start beyond the equal share.
        # Nor is a run that takes whole turns, which leaves the nodes to others in between.
        usual = (each for each in running if not each.takes_whole_turns)
        replaceable = [each for each in usual if self._minimum_share(each) <= self._minimum_share(newcomer)]
        if taken >= equal_share and replaceable:
            if replaceable[-1].priority >= newcomer.priority:
                return running
            running.remove(replaceable[-1])
        return [*running, newcomer]

    def _fill(self, wanted: Wanted) -> None:
        """Share out the free threads until each run has as many as are wanted for it."""
        steps = {owner: self._steps(queue, wanted) for owner, queue in self._queues.items()}
        owners = sorted((self._weighted_threads(owner), owner) for owner in steps)  # A heap.
        while owners and self._free_threads > 0:
            _, owner = heapq.heappop(owners)
            if step := next(steps[owner], None):
                self._give(*step)
                heapq.heappush(owners, (self._weighted_threads(owner), owner))

    def _weighted_threads(self, owner: str) -> float:
        """`_fill` evens these out. One who has long had the whole cluster gets half a newcomer's share."""
        return (self._held[owner] + MINIMUM_SHARE_THREADS) * (1 + self._past_use[owner] / self._threads)

    def _steps(self, queue: list[Claim], wanted: Wanted) -> Iterator[tuple[Claim, float]]:
        """How one owner spends their share: on the highest priority first, a few runs abreast."""
        waiting = deque(queue)
        abreast: list[Claim] = []
        while waiting or abreast:
            has_place = len(abreast) < RUNS_ABREAST
            if not abreast or (waiting and has_place and waiting[0].priority == abreast[0].priority):
                abreast.append(waiting.popleft())
                continue
            claim = min(abreast, key=lambda claim: self._shares.get(claim.run, 0.0))
            if (threads := self._next_step(claim, wanted)) > 0:
                yield claim, threads
            else:
                abreast.remove(claim)

    def _next_step(self, claim: Claim, wanted: Wanted) -> float:
        """The threads to give this run next. Not above 0 if it has enough, or cannot start."""
        if share := self._shares.get(claim.run):
            step = MINIMUM_SHARE_THREADS * max(1, share // 16)  # Steps grow, or large clusters take long.
            return min(step, wanted(claim) - share, self._free_threads)
        can_start = self._minimum_share(claim) <= self._free_threads and self._fits_in_memory(claim)
        return self._minimum_share(claim) if can_start else 0

    def _give(self, claim: Claim, threads: float) -> None:
        if claim.run not in self._shares:
            self._free_memory -= self._state_bytes(claim)
            self._growth_bytes[claim.owner] += self._room_to_grow(claim)
            self._short_threads += threads * claim.is_short
        self._shares[claim.run] = self._shares.get(claim.run, 0.0) + threads
        self._held[claim.owner] += threads
        self._free_threads -= threads

    def _fits_in_memory(self, claim: Claim) -> bool:
        """State that exists competes only with other such state. Room to grow only delays runs that wait.

        An owner whose runs want no more room than an equal share of the free memory never waits for it.
        Beyond that, each other owner's room counts too, up to what a single run may have.
        """
        free_bytes = self._free_memory - self._state_bytes(claim)
        if claim.nodes or free_bytes < 0:
            return free_bytes >= 0
        own_bytes = self._growth_bytes[claim.owner] + self._room_to_grow(claim)
        others = (size for owner, size in self._growth_bytes.items() if owner != claim.owner)
        others_bytes = sum(min(size, GROWTH_SHARE * self._memory) for size in others)
        return own_bytes <= max(free_bytes / len(self._queues), free_bytes - others_bytes)

    def _state_bytes(self, claim: Claim) -> float:
        """What its state is counted as, which is never so much that the run could not start."""
        return min(claim.state_bytes, 0.9 * self._memory)

    def _room_to_grow(self, claim: Claim) -> float:
        """It is kept only during the run's turn, since the bound on its state may never be reached."""
        likely_bytes = min(claim.state_bytes_bound, GROWTH_SHARE * self._memory)
        return 0.0 if claim.run in self._had_turn else max(0.0, likely_bytes - claim.state_bytes)

    def _minimum_share(self, claim: Claim) -> float:
        """The same share of the threads as its state has of the memory, in whole threads, or half of one."""
        threads = self._threads * min(1.0, claim.state_bytes / max(self._memory, 1))
        return MINIMUM_SHARE_THREADS if threads <= MINIMUM_SHARE_THREADS else math.ceil(threads)
