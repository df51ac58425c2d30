"""Keeping the next checkpoint within reach of the slowest site, however far the others have run ahead.

A checkpoint is whole only when the slowest site gets to its layer. Usually that layer is just ahead of the
fastest site. If the slowest would need too long to get there, the leader takes a nearer layer at which the
nodes have retained the values of the sites that are past it (retained.py). Where the state is too large for
that, sites may run ahead only by as many layers as the slowest can make up in time.
"""

from collections import Counter
from collections.abc import Iterable

import numpy as np

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.site import Array
from bondchain.protocol.ledger import Spec
from bondchain.protocol.messages import Identity, Retention, RunReport

CATCH_UP_SHARE = 1 / 4  # Of the bound on unsaved work: the time that the slowest site may need to catch up.
RETAINED_MEMORY_SHARE = 0.05  # Of a node's memory.
MOST_RETAINED_PER_S = 16  # Layers. Batches of small gates stop at each, and each costs a round of orders.
LEAST_LEAD_LAYERS = 8  # With fewer, any slow gate would hold up the whole chain.


class RunAhead:
    def __init__(self, spec: Spec) -> None:
        self._site_count = spec.site_count
        self._catch_up_s = spec.tuning.max_unsaved_s * CATCH_UP_SHARE
        cap = min(spec.inputs.truncation.max_bond, 2 ** min(spec.site_count, 30))
        self._dearest_gate_s = float(gate_cost_s(float(cap), float(cap)))
        self.retention: Retention | None = None
        self.reach_layers = 1  # How many layers the slowest site can make up in time, at its present pace.
        self.most_lead_layers = LEAST_LEAD_LAYERS

    def revise(
        self, nodes: list[Identity], layers_per_s: float, state_bytes: int, needed_from: int, saved_layer: int
    ) -> None:
        """Layers below `needed_from`, or up to `saved_layer`, can no longer be those of a checkpoint."""
        if not nodes:
            return
        self.reach_layers = max(1, int(layers_per_s * self._catch_up_s))
        # Values must be retained before a hot spot shows, so plan for every bond to jump to the cap.
        threads = sum(node.threads for node in nodes)
        slowest_layer_s = self._dearest_gate_s * max(1.0, self._site_count / 2 / threads)
        safe_layers = min(self._catch_up_s / slowest_layer_s, self.reach_layers)
        every = _power_of_two_below(max(safe_layers, 2 * layers_per_s / MOST_RETAINED_PER_S, 1))

        room_bytes = int(RETAINED_MEMORY_SHARE * min(node.memory_bytes for node in nodes))
        from_layer = (needed_from - 1) // every * every + 1  # In steps, as each change is sent to every node.
        # A step can be thousands of layers, and would spare values that were retained at a narrower spacing.
        from_layer = max(from_layer, saved_layer + 1)
        self.retention = Retention(every, from_layer, room_bytes)
        affordable_layers = every * (room_bytes * len(nodes) // state_bytes)
        self.most_lead_layers = max(LEAST_LEAD_LAYERS, self.reach_layers, affordable_layers)

    def nearer_layer(
        self, layer: int, next_layers: Array, reports: Iterable[RunReport], saved_layer: int
    ) -> int | None:
        """If the slowest site would take too long to get to `layer`: a retained one to use instead.

        `next_layers` has the layer of each site's next gate. To a new leader, a site that is in no report
        seems to be where the attempt began, but none can be behind the newest checkpoint, at `saved_layer`.
        """
        slowest = max(int(next_layers.min()), saved_layer)
        if layer - slowest <= self.reach_layers:
            return None
        counts = sum((Counter(report.retained) for report in reports), Counter[int]())
        complete = (
            each
            for each in sorted(counts)
            if slowest < each < layer and counts[each] >= np.count_nonzero(next_layers >= each)
        )
        return next(complete, None)


def _power_of_two_below(number: float) -> int:
    """So that when the spacing changes, the layers of the wider one are also layers of the narrower."""
    return 1 << int(number).bit_length() - 1
