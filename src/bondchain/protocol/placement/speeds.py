"""What gates really cost, and how fast each node is at present. Both come from the nodes' own timings.

A node may take longer than mps/cost.py says because it is slow, or because the model flatters the gates that
it happens to hold. To tell these apart, timings are kept by size class (protocol/timings.py). What all nodes
together take for a class corrects the model. A node's speed is how it compares with that on its own gates.

Machines that look alike differ, and change as their other tenants come and go. So timings fade quickly, and a
node that has run only a few gates lately is taken for nearly typical. What it did before the run does not
count: that was other work, and a first layout cut by it was no better than an even one.
"""

import math
from collections.abc import Iterable, Sequence
from statistics import median

import numpy as np
from msgspec import Struct

from bondchain.mps.tensor import Array
from bondchain.protocol.timings import CLASS_COSTS_S, CPU, MODELLED, NO_TIMINGS, WALL, Timings
from bondchain.schemas.link_speed import LinkSpeed

STATE_SHARE = 0.4  # Sites may take this share of the memory, since a checkpoint may hold a copy of each.
# Timings fade over this much work on each of a node's cores, or over so many of the costliest gates on the
# whole node if that is longer.
MEMORY_S, MEMORY_GATES = 1.0, 30
# Those of an idle node fade too, so many times more slowly. So a node that was dropped gets another try.
IDLE_FADING = 30
# Every node is credited with this much work at the typical speed, so that a few timings prove little.
PRIOR_S, PRIOR_GATES = 0.03, 2
WARM_UP_S = 0.6  # First gates are erratic, so the credit is larger until each core has been timed this long.
CLOCKED_MEMORY_S, CLOCKED_NOISE = 30.0, 1.1  # Of speeds by the clock. Equal nodes differ by this factor.
CLOCKED_IDLE_MEMORY_S = 240.0  # Hosts rob a machine for some minutes at a time.


class Worker(Struct, frozen=True):
    """A node, as the planners see it."""

    name: str
    machine: str
    threads: int
    memory_bytes: int  # The node's share of its machine.
    timings: Timings = NO_TIMINGS
    link: LinkSpeed | None = None  # As it has measured it.
    arithmetic: str = ""  # Its fingerprint.
    is_guest: bool = False
    speed: float | None = None  # At long gates, by the clock: see node/pace.py.
    is_aside: bool = False  # It fails often, and is used only for its memory.

    def place_in_line(self) -> tuple[int, str, int, str]:
        """To sort by: the nodes of one machine side by side, and n9 before n10."""
        return len(self.machine), self.machine, len(self.name), self.name


def total_threads(workers: Sequence[Worker]) -> int:
    return sum(worker.threads for worker in workers)


def room_for_state_bytes(workers: Iterable[Worker]) -> float:
    return STATE_SHARE * sum(worker.memory_bytes for worker in workers)


class Speeds:
    def __init__(self) -> None:
        self._totals: dict[str, Array] = {}  # By node: its timings, when it was last seen.
        self._recent: dict[str, Array] = {}  # By node: what has been added to them, fading.
        self._corrections = np.ones(len(CLASS_COSTS_S))  # By size class: real seconds for a modelled one.

    def real_s(self, modelled_s: Array) -> Array:
        """What gates of these modelled costs take on a typical core."""
        corrections = np.interp(np.log(modelled_s), np.log(CLASS_COSTS_S), self._corrections)
        return np.asarray(modelled_s * corrections)

    def update(self, workers: Sequence[Worker], elapsed_s: float, gate_s: float) -> Array:
        """Each worker's speed, where 1 is typical. `gate_s` is the time of the chain's costliest gate."""
        threads = np.array([worker.threads for worker in workers])
        recent = self._add_and_fade(workers, threads, elapsed_s, gate_s)
        modelled_s, core_s = recent[..., MODELLED], _core_s(recent)  # By worker and size class.

        is_measured = core_s.sum(axis=0) > PRIOR_S  # By size class.
        if is_measured.any():  # The other classes are taken to be like the nearest that are.
            ratios = core_s.sum(axis=0)[is_measured] / modelled_s.sum(axis=0)[is_measured]
            self._corrections = np.interp(range(len(is_measured)), np.flatnonzero(is_measured), ratios)

        expected_s, took_s = modelled_s @ self._corrections, core_s.sum(axis=1)  # By worker.
        prior_s = PRIOR_S + PRIOR_GATES * gate_s + 2 * np.maximum(WARM_UP_S * threads - took_s, 0)
        return np.asarray((expected_s + prior_s) / (took_s + prior_s))

    def _add_and_fade(
        self, workers: Sequence[Worker], threads: Array, elapsed_s: float, gate_s: float
    ) -> Array:
        """The recent timings: by worker, size class and kind of time."""
        names, totals = [each.name for each in workers], np.array([each.timings for each in workers])
        added = totals - [self._totals.get(name, total) for name, total in zip(names, totals, strict=True)]
        added[(added < 0).any(axis=(1, 2))] = 0  # The node has restarted.

        ageing_s = _core_s(added).sum(axis=1) + threads * elapsed_s / IDLE_FADING
        keep = np.exp(-ageing_s / np.maximum(MEMORY_S * threads, MEMORY_GATES * gate_s))
        nothing = np.zeros_like(totals[0])
        recent: Array = added + keep[:, None, None] * [self._recent.get(name, nothing) for name in names]
        self._totals = dict(zip(names, totals, strict=True))
        self._recent = dict(zip(names, recent, strict=True))
        return recent


class ClockedSpeeds:
    """How fast nodes get through long gates. Unlike CPU time, that shows what a machine's host withholds.

    A node that has been given no more work cannot show that it is well again, so its past fades.
    """

    def __init__(self) -> None:
        self._logs: dict[str, float] = {}  # By node, beside the median one, for each thread.

    def update(self, workers: Sequence[Worker], elapsed_s: float) -> dict[str, float]:
        """For those that have been measured. 1 is typical."""
        logs = {
            each.name: math.log(each.speed / each.threads)
            for each in workers
            if each.speed and each.speed > 0
        }
        typical, weight = median(logs.values() or [0.0]), 1 - math.exp(-elapsed_s / CLOCKED_MEMORY_S)
        for name in self._logs.keys() - logs.keys():
            self._logs[name] *= math.exp(-elapsed_s / CLOCKED_IDLE_MEMORY_S)
        for name, log in logs.items():
            self._logs[name] = weight * (log - typical) + (1 - weight) * self._logs.get(name, 0.0)
        noise = math.log(CLOCKED_NOISE)
        return {name: math.exp(log) if abs(log) > noise else 1.0 for name, log in self._logs.items()}


def _core_s(timings: Array) -> Array:
    """The core time that gates took, by worker and size class.

    Wall time leaves out the cores that came to help, and CPU time the moments when the machine ran something
    else. Whichever is larger for the node as a whole is nearer the truth.
    """
    wall_s, cpu_s = timings[..., WALL], timings[..., CPU]
    return np.where(wall_s.sum(axis=1, keepdims=True) > cpu_s.sum(axis=1, keepdims=True), wall_s, cpu_s)
