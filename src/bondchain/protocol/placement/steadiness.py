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
from typing import TYPE_CHECKING

from bondchain.protocol.placement.speeds import Worker

if TYPE_CHECKING:
    from bondchain.protocol.placement.scheduler import Claim

SHARE_FOR_S = 3.0  # And for as long as each node would take to send its sites at this rate:
MOVED_BYTES_PER_S = 5e7
KEPT_FOR_SMALL_RUNS_S = 15.0


class Steadiness:
    def __init__(self) -> None:
        self._last_s = math.inf
        # By run: the time in which others have wanted its nodes, less the time in which they have not.
        self._pressure_s: dict[str, float] = {}
        self._kept_until_s: dict[str, float] = {}  # By node.

    def steadied(
        self,
        now_s: float,
        claims: Collection["Claim"],
        grants: dict[str, list[Worker]],
        workers: list[Worker],
    ) -> dict[str, list[Worker]]:
        """`grants` would be best if moving were free. There is one for each claim."""
        elapsed_s, self._last_s = max(0.0, now_s - self._last_s), now_s
        self._kept_until_s = {name: at_s for name, at_s in self._kept_until_s.items() if at_s > now_s}
        by_name = {worker.name: worker for worker in workers}
        shareable = set(by_name)
        for claim in claims:
            if (
                not claim.is_small
                and claim.work_left_s / sum(w.threads for w in grants[claim.run]) > SHARE_FOR_S
            ):
                shareable -= {worker.name for worker in grants[claim.run]}

        steadied, earlier_pressure_s, self._pressure_s = {}, self._pressure_s, {}
        for claim in claims:
            granted = [worker.name for worker in grants[claim.run]]
            if claim.nodes:
                wanted_by_others = shareable.intersection(claim.nodes) - claim.unused - set(granted)
                pressure_s = earlier_pressure_s.get(claim.run, 0.0) + (
                    elapsed_s if wanted_by_others else -elapsed_s
                )
                stays = pressure_s < SHARE_FOR_S + claim.state_bytes / len(claim.nodes) / MOVED_BYTES_PER_S
                self._pressure_s[claim.run] = max(0.0, pressure_s) if stays else 0.0
                barred = set() if claim.is_small else self._kept_until_s.keys() - claim.nodes
                allowed = [name for name in granted if name not in barred]
                granted = allowed + (sorted(wanted_by_others) if stays else []) or granted
            elif claim.is_small:
                needed = granted[: math.ceil(claim.useful_threads / by_name[granted[0]].threads)]
                self._kept_until_s |= dict.fromkeys(needed, now_s + KEPT_FOR_SMALL_RUNS_S)
            steadied[claim.run] = [by_name[name] for name in granted]
        return steadied
