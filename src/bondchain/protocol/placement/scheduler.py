"""Which nodes each run may use. The leader asks this at every tick.

A run's bits depend on how its machines round, so each group of nodes with the same arithmetic is shared out
by itself, in three steps:

1. Each run gets a share of the threads (shares.py).
2. The shares become nodes. Runs keep the nodes that they have, as far as their shares go. Small runs share
   nodes, and large ones do not. A run in its last reading keeps all its nodes, whatever its share.
3. Changes to a running run's nodes are delayed, as they may not last (steadiness.py).

A quarantined run instead gets whole nodes, and all other runs share the rest. If there are too few nodes for
that, they take turns. No turn ends in a reading with which the next would have to begin again. When all nodes
but one drop out, the other runs have the first turn, since a node that is silent or slow is often soon back.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from bondchain.protocol.placement.shares import Claim, ThreadShares
from bondchain.protocol.placement.speeds import Worker, total_threads
from bondchain.protocol.placement.steadiness import Steadiness

TURN_S = 300.0  # A run is not suspended sooner than this after it starts.
USAGE_HALF_LIFE_S = 3600.0
MOST_OF_A_NODE = 0.75  # A run gets a further node if it is still owed more than this share of its threads.
OTHER_RUNS = ""  # In the order of picking nodes, this stands for all runs that are not quarantined.

Grants = dict[str, list[Worker]]  # By run.


class Scheduler:
    """One for each leader. A new leader forgets past use, and gives every running run a new turn."""

    def __init__(self) -> None:
        self._last_s = 0.0
        self._held: dict[str, float] = {}  # Threads, by owner, since the last call.
        self._past_use: dict[str, float] = {}  # The same, averaged over the recent past.
        self._started_s: dict[str, float] = {}  # By run.
        # By arithmetic. A group has the first while one of its runs is quarantined, and else the second.
        self._picking_orders: dict[str, PickingOrder] = defaultdict(PickingOrder)
        self._steadiness: dict[str, Steadiness] = defaultdict(Steadiness)
        self._first_turn_s: dict[str, float] = {}  # By arithmetic too: what is left of the other runs'.

    def grant(self, now_s: float, claims: Sequence[Claim], workers: Sequence[Worker]) -> Grants:
        """The nodes for each run, all of one fingerprint.

        A run that is left out waits; if it was running, it is suspended to a checkpoint.
        """
        step_s = now_s - self._last_s
        self._update_past_use(now_s)
        groups: dict[str, list[Worker]] = defaultdict(list)
        for worker in workers:
            groups[worker.arithmetic].append(worker)
        # A run that is not yet bound to an arithmetic stays with its nodes, or goes to the largest group.
        largest = max(sorted(groups), key=lambda group: total_threads(groups[group]), default="")
        queues: dict[str, list[Claim]] = defaultdict(list)
        arithmetic = {worker.name: worker.arithmetic for worker in workers}
        for claim in claims:
            of_its_nodes = (arithmetic[name] for name in claim.nodes if name in arithmetic)
            queues[claim.arithmetic or next(of_its_nodes, largest)].append(claim)

        grants: Grants = {}
        had_turn = {run for run, started_s in self._started_s.items() if now_s - started_s >= TURN_S}
        had_turn -= {claim.run for claim in claims if claim.would_lose_reading}
        for group, nodes in groups.items():
            shares = ThreadShares(queues[group], nodes, self._past_use, had_turn).divide()
            are_others_first = self._are_others_first(group, queues[group], len(nodes), step_s)
            if any(claim.quarantine for claim in shares):
                self._steadiness.pop(group, None)
                grants |= _assign_apart(shares, nodes, self._picking_orders[group], now_s, are_others_first)
            else:
                self._picking_orders.pop(group, None)
                ideal = _NodeAllotment(shares, nodes).assign()
                grants |= self._steadiness[group].steadied(now_s, shares, ideal, nodes)
            for claim, share in shares.items():
                if claim.run in grants:
                    self._held[claim.owner] = self._held.get(claim.owner, 0.0) + share
        self._started_s = {run: self._started_s.get(run, now_s) for run in grants}
        return grants

    def _are_others_first(self, group: str, claims: list[Claim], node_count: int, step_s: float) -> bool:
        """Their first turn is used up bit by bit, or a node that comes and goes could renew it for ever."""
        if not any(claim.quarantine for claim in claims):
            self._first_turn_s.pop(group, None)
        elif node_count > 1:
            self._first_turn_s.setdefault(group, TURN_S)
        elif group in self._first_turn_s:
            self._first_turn_s[group] -= step_s
        return node_count > 1 or self._first_turn_s.get(group, 0.0) > 0

    def _update_past_use(self, now_s: float) -> None:
        keep = 0.5 ** (max(0.0, now_s - self._last_s) / USAGE_HALF_LIFE_S)
        past_use = {
            owner: keep * self._past_use.get(owner, 0.0) + (1 - keep) * self._held.get(owner, 0.0)
            for owner in self._past_use.keys() | self._held.keys()
        }
        self._past_use = {owner: threads for owner, threads in past_use.items() if threads > 1e-9}
        self._last_s, self._held = now_s, {}


class _NodeAllotment:
    """Turns shares of threads into nodes. Every run gets at least one, and every node goes to some run."""

    def __init__(self, shares: dict[Claim, float], workers: list[Worker]) -> None:
        self._shares, self._workers = shares, {worker.name: worker for worker in workers}
        self._free = {worker.name: float(worker.threads) for worker in workers}  # Threads, by node.
        self._owed = {claim.run: share for claim, share in shares.items()}  # Threads, by run.
        self._grants: Grants = {claim.run: [] for claim in shares}

    def assign(self) -> Grants:
        smallest_first = sorted(self._shares, key=lambda claim: (self._shares[claim], claim.submitted_s))
        for claim in smallest_first:
            self._keep_own_nodes(claim)
        in_use = {name for claim in self._shares for name in claim.nodes if name not in claim.unused}
        for claim in smallest_first:
            if not self._grants[claim.run]:
                self._give(claim, self._first_node_for(claim, in_use))
        if self._shares:
            self._give_out_empty_nodes()
        return self._grants

    def _keep_own_nodes(self, claim: Claim) -> None:
        must_stay = claim.is_reading or len(claim.nodes) == 1
        for name in sorted(claim.nodes, key=lambda name: name in claim.unused):
            if name in self._workers and (must_stay or self._is_due(claim, name)):
                self._give(claim, name)

    def _first_node_for(self, claim: Claim, in_use: set[str]) -> str:
        """The tightest fit, or else the least overfilled. Among equals, one that holds nobody's sites."""
        share = self._shares[claim]
        spare = {name: free - min(share, self._workers[name].threads) for name, free in self._free.items()}
        return min(spare, key=lambda name: (spare[name] < 0, abs(spare[name]), name in in_use))

    def _give_out_empty_nodes(self) -> None:
        """They go to runs that are owed them, then back where they were, then to whoever can use most."""
        holders = {name: claim for claim in self._shares for name in claim.nodes}
        # By run: how many more threads it could use.
        lacks = {c.run: c.useful_threads - total_threads(self._grants[c.run]) for c in self._shares}
        for name in filter(self._is_empty, self._workers):
            claim = max(self._shares, key=lambda claim: self._owed[claim.run])
            if not self._is_due(claim, name):
                claim = max(self._shares, key=lambda claim: lacks[claim.run])
                holder = holders.get(name, claim)
                if lacks[holder.run] > 0 or lacks[claim.run] <= 0:
                    claim = holder
            self._give(claim, name)
            lacks[claim.run] -= self._workers[name].threads

    def _is_due(self, claim: Claim, name: str) -> bool:
        """Past its first node, a run takes only empty ones, since it goes at the pace of its slowest."""
        return self._is_empty(name) and self._owed[claim.run] > self._workers[name].threads * MOST_OF_A_NODE

    def _is_empty(self, name: str) -> bool:
        return self._free[name] == self._workers[name].threads

    def _give(self, claim: Claim, name: str) -> None:
        worker = self._workers[name]
        self._free[name] -= min(self._shares[claim], worker.threads)
        self._owed[claim.run] -= worker.threads
        self._grants[claim.run].append(worker)


class PickingOrder:
    """Who picks nodes first, among the quarantined runs and OTHER_RUNS. After a turn, the first goes last."""

    def __init__(self) -> None:
        self._line: list[str] = []
        self._head_since_s = 0.0
        self._awaited: set[str] | None = None  # The runs that have been reading since the turn was over.

    def order(self, parties: list[str], reading: set[str], now_s: float) -> list[str]:
        """The runs that are `reading` when a turn is over may finish that first."""
        line = [party for party in self._line if party in parties]
        line += [party for party in parties if party not in line]
        if line[:1] != self._line[:1] or len(line) == 1:
            self._head_since_s, self._awaited = now_s, None
        elif now_s - self._head_since_s >= TURN_S:
            self._awaited = reading if self._awaited is None else self._awaited & reading
            if not self._awaited:
                line, self._head_since_s, self._awaited = [*line[1:], line[0]], now_s, None
        self._line = line
        return line


def _assign_apart(
    shares: dict[Claim, float],
    workers: list[Worker],
    picking: PickingOrder,
    now_s: float,
    are_others_first: bool,
) -> Grants:
    """Give each quarantined run nodes of its own, and the other runs those that are left."""
    quarantined = {claim.run: claim for claim in shares if claim.quarantine}
    other_runs = {claim: share for claim, share in shares.items() if not claim.quarantine}
    reading = {claim.run for claim in shares if claim.nodes and claim.would_lose_reading}
    line = picking.order([*quarantined, OTHER_RUNS] if other_runs else [*quarantined], reading, now_s)
    may_need_every_node = any(claim.quarantine and claim.quarantine.least_threads for claim in shares)
    are_all_paused = all(claim.quarantine and claim.quarantine.is_paused for claim in quarantined.values())
    if (are_others_first or are_all_paused) and not may_need_every_node:
        if len(line) <= len(workers):
            line = sorted(line)  # All can be served, so nobody needs to move when the turn changes.
        line = sorted(line, key=lambda party: party != OTHER_RUNS)  # Suspects do not shut newcomers out.

    run_counts = Counter(name for claim in shares for name in claim.nodes)  # By node.
    free, grants = list(workers), {}
    for place, party in enumerate(line):
        # OTHER_RUNS only reserves one node at its place in the line. In the end it gets all that are left.
        available = len(free) - (OTHER_RUNS in line[:place])
        if party != OTHER_RUNS and available > 0:
            claim, parties_after = quarantined[party], len(line) - place - 1
            wants_all = claim.quarantine and claim.quarantine.wants_all
            share = shares[claim] if (other_runs or parties_after) and not wants_all else math.inf
            fair_count = max(1, available - parties_after)
            picked = _pick_nodes(claim, share, free, run_counts, fair_count)[:available]
            if place == 0 or not _has_run_out_on_as_many(claim, picked):
                grants[party] = picked
                free = [worker for worker in free if worker not in picked]
    return grants | (_NodeAllotment(other_runs, free).assign() if free else {})


def _has_run_out_on_as_many(claim: Claim, workers: list[Worker]) -> bool:
    """Such a run waits for its turn. Suspending it saves its work, which moving onto these would lose.

    It asks for twice the threads on which it ran out of memory.
    """
    return claim.quarantine is not None and 2 * total_threads(workers) <= claim.quarantine.least_threads


def _pick_nodes(
    claim: Claim, share: float, free: list[Worker], run_counts: Counter[str], fair_count: int
) -> list[Worker]:
    """Nodes for a quarantined run: first its own, then the emptiest. Past `fair_count` only for memory.

    Occupied nodes come last even if they are its own, since the run that is there may be unable to move.
    """
    quarantine = claim.quarantine
    assert quarantine is not None

    def preference(worker: Worker) -> tuple[bool, bool, int]:
        return worker.name in quarantine.occupied, worker.name not in claim.nodes, run_counts[worker.name]

    allowed = [worker for worker in free if worker.name not in quarantine.avoided] or free
    first, *others = sorted(allowed, key=preference)
    picked, threads = [first], first.threads
    for worker in others:
        is_owed = len(picked) < fair_count and share - threads > worker.threads * MOST_OF_A_NODE
        if not is_owed and threads >= quarantine.least_threads:
            break
        picked.append(worker)
        threads += worker.threads
    return picked
