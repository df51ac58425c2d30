"""Keeping running runs on their nodes while others come and go.

The scheduler shares out the nodes afresh at every tick. But most runs are over within seconds, and a large
run that made way for each would spend its time moving its state. So changes to its nodes are delayed:

- It shares its nodes with runs that are small or brief, and leaves only once they have wanted some for most
  of a while. For any other run it makes way at once.
- It does not take up a node on which a small run has lately started, since the next is likely to follow.

A lone small run then moves nothing, and a stream of them soon has nodes of its own.
"""

import math
from collections.abc import Collection

from bondchain.protocol.placement.shares import Claim
from bondchain.protocol.placement.speeds import Worker, total_threads

# A run shares its nodes for so long, and for as long as each would take to send its sites at this rate.
SHARE_FOR_S, MOVED_BYTES_PER_S = 3.0, 5e7
KEPT_FOR_SMALL_RUNS_S = 15.0


class Steadiness:
    def __init__(self) -> None:
        self._last_s = math.inf
        # By run: the time in which others have wanted its nodes, less the time in which they have not.
        self._pressure_s: dict[str, float] = {}
        self._kept_until_s: dict[str, float] = {}  # By node: it is kept for small runs.

    def steadied(
        self, now_s: float, claims: Collection[Claim], ideal: dict[str, list[Worker]], workers: list[Worker]
    ) -> dict[str, list[Worker]]:
        """The nodes of each run. `ideal` has those that would be best if moving were free."""
        elapsed_s, self._last_s = max(0.0, now_s - self._last_s), now_s
        self._kept_until_s = {name: at_s for name, at_s in self._kept_until_s.items() if at_s > now_s}
        by_name = {worker.name: worker for worker in workers}
        shareable = set(by_name)
        for claim in claims:
            is_brief = claim.is_small or claim.work_left_s / total_threads(ideal[claim.run]) <= SHARE_FOR_S
            if not is_brief:
                shareable -= {worker.name for worker in ideal[claim.run]}

        self._pressure_s = {each.run: self._pressure_s.get(each.run, 0.0) for each in claims if each.nodes}
        steadied = {}
        for claim in claims:
            names = [worker.name for worker in ideal[claim.run]]
            if claim.nodes:
                wanted_by_others = shareable.intersection(claim.nodes) - claim.unused - set(names)
                shared = self._still_shared(claim, wanted_by_others, elapsed_s)
                barred = set() if claim.is_small else self._kept_until_s.keys() - claim.nodes
                names = ([name for name in names if name not in barred] + shared) or names
            elif claim.is_small:
                needed_count = math.ceil(claim.useful_threads / by_name[names[0]].threads)
                self._kept_until_s |= dict.fromkeys(names[:needed_count], now_s + KEPT_FOR_SMALL_RUNS_S)
            steadied[claim.run] = [by_name[name] for name in names]
        return steadied

    def _still_shared(self, claim: Claim, wanted_by_others: set[str], elapsed_s: float) -> list[str]:
        """Of the nodes that others want, those that the run stays on: all, until the pressure is too high."""
        pressure_s = self._pressure_s[claim.run] + (elapsed_s if wanted_by_others else -elapsed_s)
        stays = pressure_s < SHARE_FOR_S + claim.state_bytes / len(claim.nodes) / MOVED_BYTES_PER_S
        self._pressure_s[claim.run] = max(0.0, pressure_s) if stays else 0.0
        return sorted(wanted_by_others) if stays else []
