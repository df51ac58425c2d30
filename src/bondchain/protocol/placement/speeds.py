"""What gates really cost, and how fast each node is at present. Both come from the nodes' own timings.

A node may take longer than mps/cost.py says because it is slow, or because the model flatters the gates that
it happens to hold. To tell these apart, timings are kept by *size class*. What all nodes together take for a
class corrects the model, and a node's speed is how it compares with that on its own mix of classes.

Machines that look alike differ, and change as their other tenants come and go. So timings fade quickly, and a
node that has run only a few gates lately is taken for nearly typical. What it did before the run does not
count: that was other work, and a first layout cut by it was no better than an even one.
"""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from bondchain.mps.site import Array
from bondchain.protocol.timings import CLASS_COSTS_S, NO_TIMINGS, Timings
from bondchain.schemas.link_speed import LinkSpeed

MEMORY_S = 1.0  # Timings fade over this much work on each of a node's cores,
MEMORY_GATES = 30  # or over this many of the costliest gates on the whole node, if that is longer.
FORGET_AFTER = 30  # Such memories. An unused node is slowly taken for typical again, and gets another try.
DOUBT_S, DOUBT_GATES = 0.03, 2  # Every node is credited with this much work at the typical speed.
WARM_UP_S = 0.6  # And with more until each core has been watched this long: first gates are erratic.


class Worker(Struct, frozen=True):
    """A node that the run may use."""

    name: str
    machine: str
    threads: int
    memory_bytes: int  # The node's share of its machine.
    timings: Timings = NO_TIMINGS
    link: LinkSpeed | None = None  # As it has measured it.


class Speeds:
    def __init__(self) -> None:
        self._totals: dict[str, Array] = {}  # Each worker's timings, when it was last seen.
        self._recent: dict[str, Array] = {}  # What has been added to them, fading.
        self._corrections = np.ones(len(CLASS_COSTS_S))  # Real seconds for a modelled one, by size class.

    def real_s(self, modelled_s: Array) -> Array:
        """What gates of these modelled costs take on a typical core."""
        return np.asarray(
            modelled_s * np.interp(np.log(modelled_s), np.log(CLASS_COSTS_S), self._corrections)
        )

    def update(self, workers: Sequence[Worker], elapsed_s: float, gate_s: float) -> Array:
        """Each worker's speed, where 1 is typical. `gate_s` is the time of the chain's costliest gate."""
        recent = self._fade(workers, elapsed_s, gate_s)
        modelled_s, core_s = recent[..., 0], _core_s(recent)
        is_measured = core_s.sum(axis=0) > DOUBT_S
        if is_measured.any():  # The other classes are taken to be like the nearest that are.
            ratios = core_s.sum(axis=0)[is_measured] / modelled_s.sum(axis=0)[is_measured]
            self._corrections = np.interp(range(len(is_measured)), np.flatnonzero(is_measured), ratios)
        unwatched_s = WARM_UP_S * np.array([each.threads for each in workers]) - core_s.sum(axis=1)
        doubt_s = DOUBT_S + DOUBT_GATES * gate_s + 2 * np.maximum(unwatched_s, 0)
        return np.asarray((modelled_s @ self._corrections + doubt_s) / (core_s.sum(axis=1) + doubt_s))

    def _fade(self, workers: Sequence[Worker], elapsed_s: float, gate_s: float) -> Array:
        """The recent timings: by worker, size class and kind of time."""
        names, threads = [each.name for each in workers], np.array([each.threads for each in workers])
        totals = np.array([each.timings for each in workers])
        added = totals - [self._totals.get(name, total) for name, total in zip(names, totals, strict=True)]
        added[(added < 0).any(axis=(1, 2))] = 0  # The node has restarted.

        memory_s = np.maximum(MEMORY_S * threads, MEMORY_GATES * gate_s)
        keep = np.exp(-(_core_s(added).sum(axis=1) + threads * elapsed_s / FORGET_AFTER) / memory_s)
        recent = added + keep[:, None, None] * list(map(self._recent.get, names, np.zeros_like(totals)))
        self._totals = dict(zip(names, totals, strict=True))
        self._recent = dict(zip(names, recent, strict=True))
        return np.asarray(recent)


def _core_s(timings: Array) -> Array:
    """The core time that each worker's gates took, by size class.

    Wall time leaves out the cores that came to help, and CPU time the moments when the machine ran something
    else. Whichever is larger for the node as a whole is nearer the truth.
    """
    wall_s, cpu_s = timings[..., 1], timings[..., 2]
    return np.where(wall_s.sum(axis=1, keepdims=True) > cpu_s.sum(axis=1, keepdims=True), wall_s, cpu_s)
