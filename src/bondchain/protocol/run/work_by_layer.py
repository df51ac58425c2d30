"""How long an attempt has spent on the layers beyond a checkpoint.

The work clock (progress.py) says how long ago the slowest site passed a checkpoint's layer. But other sites
may by then have done much beyond it, as when a hot spot moves along the chain, and a restart loses that too.
So each gate's cost is noted under its layer. The attempt's own time for all of them gives the scale.
"""

from collections import defaultdict

import numpy as np

from bondchain.protocol.run.progress import Progress

WEIGH_EVERY_S = 0.5


class WorkByLayer:
    """Of one attempt, as far as this leader has seen it. Work is in the cost model's seconds."""

    def __init__(self, progress: Progress) -> None:
        self._progress = progress
        self._clocks: np.ndarray | None = None  # When the work was last weighed.
        self._work_s = defaultdict[int, float](float)  # By the layer that the sites had reached by then.
        self._all_work_s = self._began_s = self._weighed_s = 0.0

    def observe(self, saved_layer: int) -> None:
        progress = self._progress
        if not progress.is_measured:
            return
        if self._clocks is None:
            self._clocks, self._began_s = progress.clocks.copy(), progress.computed_s
        if (
            progress.computed_s - self._weighed_s < WEIGH_EVERY_S
            or not (progress.clocks > self._clocks).any()
        ):
            return
        chain = progress.chain()
        gate_costs_s = np.pad(chain.gate_costs_s(chain.bonds), 1)
        work_s = (progress.clocks - self._clocks) * (gate_costs_s[:-1] + gate_costs_s[1:]) / 4
        layers, places = np.unique(progress.reached, return_inverse=True)
        for layer, own_s in zip(layers.tolist(), np.bincount(places, work_s).tolist(), strict=True):
            self._work_s[layer] += own_s
        for layer in [layer for layer in self._work_s if layer <= saved_layer]:
            del self._work_s[layer]
        self._all_work_s += float(work_s.sum())
        self._clocks, self._weighed_s = progress.clocks.copy(), progress.computed_s

    def time_beyond_s(self, layer: int) -> float:
        work_s = sum(own_s for reached, own_s in self._work_s.items() if reached > layer)
        return (self._weighed_s - self._began_s) * work_s / self._all_work_s if work_s else 0.0
