"""A measure by which to compare routes: how many gates they have, in how many layers, and at which loads."""

from typing import NamedTuple

import numpy as np

from bondchain.circuit.chain.annealing import native
from bondchain.circuit.operations import NONE
from bondchain.mps.tensor import Array


class Burden(NamedTuple):
    """Of a route, once its swaps are fused with the gates beside them."""

    gate_count: int
    depth: int  # Without barriers, which no node waits at.
    strain: (
        float  # The sum, over all gates, of the cube of the load (ordering.py) that their bond has by then.
    )

    @property
    def width(self) -> float:
        """How many gates can run at once, on average."""
        return self.gate_count / self.depth


def burden(routed: Array, site_count: int) -> Burden:
    """In these rows, a swap has NONE for the number of its matrix."""
    pairs = routed[routed[:, 1] != NONE]
    gates = np.stack([np.minimum(pairs[:, 0], pairs[:, 1]), pairs[:, 2] == NONE], axis=1, dtype=np.int64)
    assert np.all((gates[:, 0] >= 0) & (gates[:, 0] < site_count - 1))
    sites, bits = (
        np.zeros((site_count + 1, 3), np.int64),
        int(len(gates) - gates[:, 1].sum()).bit_length() + 1,
    )
    sites[:, 0], sites[:, 1] = np.arange(site_count + 1), NONE
    fused = np.empty((len(gates), 2), np.int64)
    count = native.follow_loads(gates, len(gates), sites, np.zeros((2**bits, 2), np.int64), bits, fused)
    loads, layers = fused[:count].T
    running = (np.square(loads, dtype=float) * loads).cumsum()  # Unlike `sum`, it adds in a fixed order.
    return Burden(count, int(layers.max(initial=0)) + 1, float(running.max(initial=0)))
