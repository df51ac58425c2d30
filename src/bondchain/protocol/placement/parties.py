"""Keeping quarantined runs apart from the others.

A node serves one *party*. Each quarantined run is a party, the rest of a job that has done harm is another,
and all other runs together are one more. Before the scheduler deals out the nodes, each party reserves the
least that it needs: one node, or those whose memory it has asked for.

If there are too few nodes for that, the parties take turns. No turn ends in a reading with which the next
would have to begin again. When all nodes but one drop out, the other runs have the first turn, since a node
that is silent or slow is often soon back.
"""

from collections import Counter
from collections.abc import Collection, Sequence

from bondchain.protocol.placement.shares import OTHER_RUNS, Claim, Quarantine
from bondchain.protocol.placement.speeds import Worker, total_threads


class Parties:
    """One for each group of nodes with the same arithmetic, while any of its runs is kept apart."""

    def __init__(self, turn_s: float) -> None:
        self._turn_s = turn_s
        self._line: list[str] = []  # After its turn, the first goes last.
        self._head_since_s = 0.0
        self._awaited: set[str] | None = None  # The runs that have been reading since the turn was over.
        # What is left of the other runs' first turn. It is used up bit by bit, or a node that comes and goes
        # could renew it for ever.
        self._first_turn_s: float | None = None

    def reserve(
        self,
        claims: Collection[Claim],
        nodes: list[Worker],
        slow: Sequence[Worker],
        now_s: float,
        step_s: float,
    ) -> dict[str, list[Worker]]:
        """By party, for those that are served now. The `slow` nodes are only for runs short of memory."""
        needs = {claim.party: claim.quarantine or Quarantine() for claim in claims}
        self._rotate(claims, now_s)
        if len(nodes) > 1 and self._first_turn_s is None:
            self._first_turn_s = self._turn_s
        elif len(nodes) == 1 and self._first_turn_s is not None:
            self._first_turn_s -= step_s

        line = self._line
        are_others_first = len(nodes) > 1 or (self._first_turn_s or 0.0) > 0
        are_all_paused = all(claim.is_paused for claim in claims if claim.quarantine)
        are_all_paused &= any(claim.quarantine for claim in claims)
        if (are_others_first or are_all_paused) and not any(each.least_threads for each in needs.values()):
            if len(line) <= len(nodes):  # All can be served, if those with the least choice pick first.
                line = sorted(line, key=lambda party: len(_allowed(needs[party], nodes)))
            line = sorted(line, key=lambda party: party != OTHER_RUNS)  # Suspects do not shut newcomers out.

        free, reserved = {node.name for node in (*nodes, *slow)}, {}
        # At their place in the line the other runs only keep a node back. Any will do, so they pick last.
        for place, party in sorted(enumerate(line), key=lambda item: item[1] == OTHER_RUNS):
            need = needs[party]
            allowed = _allowed(need, [*nodes, *slow] if need.least_threads else nodes)
            picked = _pick(party, need, [node for node in allowed if node.name in free], claims, slow)
            if OTHER_RUNS in line[:place] and all(node in picked for node in nodes if node.name in free):
                picked = [node for node in picked if node not in slow][:-1]
            # It asks for twice the threads on which it ran out of memory. Rather than move onto as few again
            # and lose its work, it waits for its turn.
            threads = total_threads(picked)
            if picked and (place == 0 or 2 * threads > need.least_threads or threads >= need.wanted_threads):
                reserved[party] = picked
                free -= {node.name for node in picked}
        return reserved

    def _rotate(self, claims: Collection[Claim], now_s: float) -> None:
        """Bring the line up to date. The runs that are reading when a turn is over may finish that first."""
        parties = dict.fromkeys(claim.party for claim in sorted(claims, key=lambda each: not each.quarantine))
        line = [party for party in dict.fromkeys([*self._line, *parties]) if party in parties]
        if line[:1] != self._line[:1] or len(line) == 1:
            self._head_since_s, self._awaited = now_s, None
        elif now_s - self._head_since_s >= self._turn_s:
            reading = {claim.run for claim in claims if claim.nodes and claim.would_lose_reading}
            self._awaited = reading if self._awaited is None else self._awaited & reading
            if not self._awaited:
                line, self._head_since_s, self._awaited = [*line[1:], line[0]], now_s, None
        self._line = line


def _allowed(need: Quarantine, nodes: list[Worker]) -> list[Worker]:
    return [node for node in nodes if node.name not in need.avoided] or nodes


def _pick(
    party: str, need: Quarantine, nodes: list[Worker], claims: Collection[Claim], slow: Sequence[Worker]
) -> list[Worker]:
    """First its own nodes, then the emptiest.

    Occupied nodes come late even if they are its own, since the run that is there may be unable to move.
    """
    run_counts = Counter(name for claim in claims for name in claim.nodes)
    own = {name for claim in claims if claim.party == party for name in claim.nodes}
    unused = {name for claim in claims if claim.party == party for name in claim.unused}

    def preference(node: Worker) -> tuple[bool, bool, bool, bool, int]:
        name = node.name
        return node in slow, name in need.occupied, name not in own, name in unused, run_counts[name]

    picked, threads = [], 0
    for node in sorted(nodes, key=preference):
        if threads < max(1, need.wanted_threads):
            picked.append(node)
            threads += node.threads
    return picked
