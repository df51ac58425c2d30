"""Moving runs of one node together, when a wide run has long been owed nodes.

A run on one node stays there however small its share becomes, and a wide run takes only empty nodes. So an
owner who came first with a small run on each node would keep them all. Packing small runs at every tick
would keep them moving, and most are over within seconds. So it is done only after a wait, and only as far as
it empties whole nodes for a run that is owed them.
"""

import math
from collections import defaultdict
from collections.abc import Mapping

from bondchain.protocol.placement.shares import MOST_OF_A_NODE, Claim
from bondchain.protocol.placement.speeds import Worker, room_for_state_bytes, total_threads

PACK_AFTER_S = 30.0


class Packing:
    def __init__(self) -> None:
        self._owed_since_s = math.inf

    def moves(
        self, now_s: float, shares: Mapping[Claim, float], grants: Mapping[str, list[Worker]]
    ) -> dict[str, list[Worker]]:
        """New grants for the runs that move now. The next tick deals out the nodes that they leave."""
        lacking = ((share - total_threads(grants[c.run]), grants[c.run][0]) for c, share in shares.items())
        owed_threads = sum(threads for threads, node in lacking if threads > MOST_OF_A_NODE * node.threads)
        self._owed_since_s = min(self._owed_since_s, now_s) if owed_threads else math.inf
        if now_s - self._owed_since_s < PACK_AFTER_S:
            return {}
        self._owed_since_s = now_s

        tenants, moves = _SmallRunsNodes(shares, grants), dict[str, list[Worker]]()
        for node in tenants.emptiest_first():
            if owed_threads > MOST_OF_A_NODE * node.threads and (moved := tenants.empty(node)):
                moves |= moved
                owed_threads -= node.threads
        return moves


class _SmallRunsNodes:
    """The nodes on which every run has no other node, and has a share that fits on one."""

    def __init__(self, shares: Mapping[Claim, float], grants: Mapping[str, list[Worker]]) -> None:
        by_node = defaultdict[Worker, list[Claim]](list)
        for claim in shares:
            for node in grants[claim.run]:
                by_node[node].append(claim)
        self._shares = shares
        self._claims = {
            node: claims
            for node, claims in by_node.items()
            if all(len(grants[claim.run]) == 1 and shares[claim] <= node.threads for claim in claims)
        }

    def emptiest_first(self) -> list[Worker]:
        return sorted(self._claims, key=lambda node: self._threads_of(self._claims[node]) / node.threads)

    def empty(self, source: Worker) -> dict[str, list[Worker]]:
        """Move all of this node's runs to the others, the fullest first, or else none."""
        targets = [node for node in reversed(self.emptiest_first()) if node != source]
        claims, moves = {node: self._claims[node] for node in targets}, {}
        for claim in sorted(self._claims[source], key=self._shares.__getitem__, reverse=True):
            target = next((node for node in targets if self._fit([*claims[node], claim], node)), None)
            if target is None or claim.would_lose_reading:
                return {}
            claims[target], moves[claim.run] = [*claims[target], claim], [target]
        self._claims = claims
        return moves

    def _fit(self, claims: list[Claim], node: Worker) -> bool:
        has_memory = sum(claim.state_bytes for claim in claims) <= room_for_state_bytes([node])
        return has_memory and self._threads_of(claims) <= node.threads

    def _threads_of(self, claims: list[Claim]) -> float:
        return sum(self._shares[claim] for claim in claims)
