"""Which nodes each run may use. The leader asks this at every tick.

A run's bits depend on how its machines round, so each group of nodes with the same arithmetic is shared out
by itself, in three steps:

1. Each run gets a share of the threads (shares.py).
2. The shares become nodes. Runs keep the nodes that they have, as far as their shares go. Small runs share
   nodes, and large ones do not. A run in its last reading keeps those with sites, whatever its share.
   So does a run keep the members whose memory its gates need.
3. Changes to a running run's nodes are delayed, as they may not last (steadiness.py). Runs of one node are
   moved together only once a wider run has long been owed their nodes (packing.py).

A quarantined run is dealt nodes in the same way, but shares none (parties.py), and so the third step is left
out while there is one. A run that is set aside has no share, and gets the nodes that would else be idle.
"""

from collections import defaultdict
from collections.abc import Sequence

from bondchain.protocol.placement.packing import Packing
from bondchain.protocol.placement.parties import Parties
from bondchain.protocol.placement.shares import MOST_OF_A_NODE, Claim, ThreadShares
from bondchain.protocol.placement.speeds import Worker, total_threads
from bondchain.protocol.placement.steadiness import Steadiness

TURN_S = 300.0  # A run is not suspended sooner than this after it starts.
USAGE_HALF_LIFE_S = 3600.0

Grants = dict[str, list[Worker]]  # By run.


class Scheduler:
    """One for each leader. A new leader forgets past use, and gives every running run a new turn."""

    def __init__(self) -> None:
        self._last_s = 0.0
        self._held: dict[str, float] = {}  # Threads, by owner, since the last call.
        self._past_use: dict[str, float] = {}  # The same, averaged over the recent past.
        self._started_s: dict[str, float] = {}  # By run.
        # By arithmetic. A group has the first while one of its runs is quarantined, and else the second.
        self._parties: dict[str, Parties] = defaultdict(lambda: Parties(TURN_S))
        self._steadiness: dict[str, Steadiness] = defaultdict(Steadiness)
        self._packing: dict[str, Packing] = defaultdict(Packing)  # By arithmetic too.

    def grant(
        self, now_s: float, claims: Sequence[Claim], workers: Sequence[Worker], slow: Sequence[Worker] = ()
    ) -> Grants:
        """The nodes for each run, all of one fingerprint. The `slow` ones go only to runs that lack memory.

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
            entitled = [claim for claim in queues[group] if not claim.is_set_aside]
            shares = ThreadShares(entitled, nodes, self._past_use, had_turn).divide()
            # Runs that are set aside are tried one at a time, since each may need all the memory.
            set_aside = (claim for claim in queues[group] if claim.is_set_aside)
            on_trial = min(set_aside, key=lambda claim: not claim.nodes, default=None)
            if any(claim.party for claim in shares):
                self._steadiness.pop(group, None)
                own_slow = [worker for worker in slow if worker.arithmetic == group]
                reserved = self._parties[group].reserve(shares, nodes, own_slow, now_s, step_s)
                served = {claim: share for claim, share in shares.items() if claim.party in reserved}
                grants |= _NodeAllotment(served, nodes, reserved).assign(on_trial)
            else:
                self._parties.pop(group, None)
                ideal = _NodeAllotment(shares, nodes, {}).assign(on_trial)
                grants |= ideal | self._steadiness[group].steadied(now_s, shares, ideal, nodes)
                grants |= self._packing[group].moves(now_s, shares, grants)
            for claim, share in shares.items():
                if claim.run in grants:
                    self._held[claim.owner] = self._held.get(claim.owner, 0.0) + share
        self._started_s = {run: self._started_s.get(run, now_s) for run in grants}
        return grants

    def _update_past_use(self, now_s: float) -> None:
        keep = 0.5 ** (max(0.0, now_s - self._last_s) / USAGE_HALF_LIFE_S)
        past_use = {
            owner: keep * self._past_use.get(owner, 0.0) + (1 - keep) * self._held.get(owner, 0.0)
            for owner in self._past_use.keys() | self._held.keys()
        }
        self._past_use = {owner: threads for owner, threads in past_use.items() if threads > 1e-9}
        self._last_s, self._held = now_s, {}


class _NodeAllotment:
    """Turns shares of threads into nodes. Every run gets at least one, and a node serves only one party."""

    def __init__(
        self, shares: dict[Claim, float], workers: list[Worker], reserved: dict[str, list[Worker]]
    ) -> None:
        """`reserved` has some nodes for each party, unless no run is kept apart."""
        self._shares, self._reserved = shares, reserved
        self._workers = {worker.name: worker for own in (workers, *reserved.values()) for worker in own}
        self._parties = {worker.name: party for party, own in reserved.items() for worker in own}  # By node.
        self._free = {name: float(each.threads) for name, each in self._workers.items()}  # Threads, by node.
        self._owed = {claim.run: share for claim, share in shares.items()}  # Threads, by run.
        self._grants: Grants = {claim.run: [] for claim in shares}

    def assign(self, on_trial: Claim | None) -> Grants:
        """The run `on_trial` is set aside, and gets whatever is idle."""
        smallest_first = sorted(self._shares, key=lambda claim: (self._shares[claim], claim.submitted_s))
        for claim in smallest_first:
            for worker in self._reserved.get(claim.run, ()):
                self._give(claim, worker.name)
            self._keep_own_nodes(claim)
        in_use = {name for claim in self._shares for name in claim.nodes if name not in claim.unused}
        with_sites = in_use.union(on_trial.nodes if on_trial else ())
        for claim in smallest_first:
            if not self._grants[claim.run]:
                self._give(claim, self._first_node_for(claim, with_sites))
        self._give_out_empty_nodes(on_trial, in_use)
        return self._grants

    def _keep_own_nodes(self, claim: Claim) -> None:
        had = {worker.name for worker in self._grants[claim.run]}
        has_only_one = len(claim.nodes) == 1 and not had
        for name in sorted(claim.nodes, key=lambda name: (name in claim.unused, name in claim.members)):
            is_at_hand = name in self._workers and name not in had and self._may_use(claim, name)
            must_stay = (
                has_only_one or name in claim.needed or (claim.is_reading and name not in claim.unused)
            )
            if is_at_hand and (must_stay or self._is_due(claim, name)):
                self._give(claim, name)

    def _first_node_for(self, claim: Claim, with_sites: set[str]) -> str:
        """The tightest fit, or else the least overfilled. Among equals, one that holds nobody's sites."""
        share, names = self._shares[claim], [name for name in self._free if self._may_use(claim, name)]
        spare = {name: self._free[name] - min(share, self._workers[name].threads) for name in names}
        return min(spare, key=lambda name: (spare[name] < 0, abs(spare[name]), name in with_sites))

    def _give_out_empty_nodes(self, on_trial: Claim | None, in_use: set[str]) -> None:
        """They go to runs that are owed them, then back where they were, then to whoever can use most."""
        holders = {name: claim for claim in self._shares for name in claim.nodes}
        # By run: how many more threads it could use.
        lacks = {
            c.run: c.useful_threads + c.member_threads - total_threads(self._grants[c.run])
            for c in self._shares
        }
        for name in filter(self._is_empty, self._workers):
            takers = [claim for claim in self._shares if self._may_use(claim, name)]
            if on_trial and name not in in_use and all(lacks[claim.run] <= 0 for claim in takers):
                if not self._is_avoided(on_trial, name):
                    self._grants.setdefault(on_trial.run, []).append(self._workers[name])
            elif takers:
                claim = max(takers, key=lambda claim: self._owed[claim.run])
                if not self._is_due(claim, name):
                    claim = max(takers, key=lambda claim: lacks[claim.run])
                    holder = holders.get(name, claim)
                    if (lacks[holder.run] > 0 or lacks[claim.run] <= 0) and self._may_use(holder, name):
                        claim = holder
                self._give(claim, name)
                lacks[claim.run] -= self._workers[name].threads

    def _may_use(self, claim: Claim, name: str) -> bool:
        if not self._reserved:
            return True
        return self._parties.get(name, claim.party) == claim.party and not self._is_avoided(claim, name)

    def _is_avoided(self, claim: Claim, name: str) -> bool:
        avoided = claim.quarantine.avoided if claim.quarantine else frozenset()
        return name in avoided and not avoided.issuperset(self._workers)

    def _is_due(self, claim: Claim, name: str) -> bool:
        """Past its first node, a run takes only empty ones, since it goes at the pace of its slowest."""
        return self._is_empty(name) and self._owed[claim.run] > self._workers[name].threads * MOST_OF_A_NODE

    def _is_empty(self, name: str) -> bool:
        return self._free[name] == self._workers[name].threads

    def _give(self, claim: Claim, name: str) -> None:
        worker = self._workers[name]
        self._free[name] -= min(self._shares[claim], worker.threads)
        self._owed[claim.run] -= worker.threads
        self._parties[name] = claim.party
        self._grants[claim.run].append(worker)
