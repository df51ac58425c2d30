"""Where the cuts should be. Its choices change the speed, never the bits.

The forecast says how much work each bond should get next, and the partitioner cuts that for the nodes'
measured speeds. The cuts move once staying has cost more than moving would (Nicol and Saltz 1988).
"""

import math
import statistics
from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from msgspec import Struct

from bondchain.mps.cost import workspace_bytes
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Array
from bondchain.protocol.forecast import Chain, Forecaster, transfer_cpu_s
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.partition import Partitioner

__all__ = ["STATE_SHARE", "Balancer", "Chain", "Move", "Worker"]

BUSY_ENOUGH = 0.75  # When the critical path sets the pace, a node that is no busier does not hold it up.
SPARSEST = 0.3  # Nodes are left out rather than be less busy than this.
NOISE = 0.03  # A predicted gain below this is no reason to move.
CALM_PAUSES = 4  # While little changes, it thinks this many times less often.
COMMIT_S = 0.01  # What any move costs, however few sites travel.
ANNOUNCE_S = 1e-6  # Times the square of the nodes: each is sent the whole layout.
STATE_SHARE = 0.4  # Of a node's memory. A checkpoint may hold an older copy of each site.
SPEED_MEMORY_S = 1.0  # Of busy time,
SPEED_MEMORY_GATES = 30  # or this many of the costliest gates, if that is longer.
FORGIVE_AFTER = 30  # Such memories. An unused node is slowly taken for typical again, and gets another try.
LEAST_WORK_S = 0.25  # A core that would get less than this is not worth starting.
NOTICEABLE = 0.1  # The last reading counts once it is this share of the work that is left.


class Worker(Struct, frozen=True):
    """A node that the run may use."""

    name: str
    machine: str
    threads: int
    memory_bytes: int  # The node's share of its machine.
    modelled_s: float = 0.0  # Sum of gate_cost_s over all its finished tasks, since it started.
    busy_s: float = 0.0  # The wall time that those took, summed over threads.


class Move(Struct, frozen=True):
    layout: Layout
    reason: str


class Speeds:
    """Each node's recent modelled seconds for one real second, on one thread."""

    def __init__(self) -> None:
        self._seen: dict[str, Worker] = {}
        self._recent: dict[str, tuple[float, float]] = {}  # Modelled and busy seconds, fading.

    def update(self, workers: Sequence[Worker], elapsed_s: float, gate_s: float) -> Array:
        recent, memory_s = {}, max(SPEED_MEMORY_S, SPEED_MEMORY_GATES * gate_s)
        for worker in workers:
            before = self._seen.get(worker.name, worker)
            modelled_s, busy_s = worker.modelled_s - before.modelled_s, worker.busy_s - before.busy_s
            if modelled_s < 0 or busy_s < 0:  # It has restarted.
                modelled_s = busy_s = 0.0
            keep = math.exp(-(busy_s / worker.threads + elapsed_s / FORGIVE_AFTER) / memory_s)
            old_modelled_s, old_busy_s = self._recent.get(worker.name, (0.0, 0.0))
            recent[worker.name] = keep * old_modelled_s + modelled_s, keep * old_busy_s + busy_s
        self._seen, self._recent = {worker.name: worker for worker in workers}, recent

        measured = [modelled_s / busy_s for modelled_s, busy_s in recent.values() if modelled_s and busy_s]
        typical = statistics.median(measured) if measured else 1.0
        modelled, busy = np.array(list(recent.values())).T
        doubt_s = 0.03 * SPEED_MEMORY_S + 2 * gate_s  # Until it is watched for longer, a node is typical.
        return np.asarray((modelled + typical * doubt_s) / (busy + doubt_s))


class Balancer:
    """One for each run. A new leader makes a new one, so what it has learnt may be forgotten."""

    def __init__(self, program: Program, truncation: Truncation, balance: bool) -> None:
        """With `balance` off, the cuts are even, and move only when the workers change."""
        self._site_count, self._depth, self._balance = program.site_count, program.depth, balance
        self._forecaster = Forecaster(program, truncation.max_bond)
        self._speeds = Speeds()
        self._thought_s = -math.inf
        self._thought_size = 0.0  # The state's size times the number of workers, when it last thought.
        self._useful = -1, 1  # The sum of the layers, and the useful threads then.
        self._regret_s = 0.0  # The time lost by staying with the current layout.

    def is_reading(self, chain: Chain) -> bool:
        """Is nothing left but the last reading? Its state then stays where it is, unless a node goes."""
        return bool(chain.layers.min() >= self._depth)

    def useful_threads(self, chain: Chain) -> int:
        """How many cores would help the run now."""
        progress = int(chain.layers.sum())
        if progress != self._useful[0]:  # It is asked of every queued run, at every tick.
            busy_cores, work_s = self._forecaster.parallelism(chain)
            reading_s = chain.reading_costs_s
            if reading_s.sum() > NOTICEABLE * work_s:  # Or the run would shrink to one node just before it.
                busy_cores = max(busy_cores, reading_s.sum() / reading_s.max() / 2)
                work_s += reading_s.sum()
            self._useful = progress, max(1, math.ceil(min(busy_cores / BUSY_ENOUGH, work_s / LEAST_WORK_S)))
        return self._useful[1]

    def propose(
        self, now_s: float, chain: Chain, workers: Sequence[Worker], current: Layout | None
    ) -> Move | None:
        """A better layout over some or all of the workers, or None to stay. Called many times a second.

        Never None if there is no current layout, or if it uses a node that is not among the workers.
        """
        gone = sorted(current.by_node.keys() - {worker.name for worker in workers}) if current else []
        forced = f"moving off {', '.join(gone)}" if gone else "" if current else "first layout"
        pause_s = 0.04 + 5e-4 * len(workers)  # Thinking takes about a fortieth of this.
        size = float(chain.bonds @ chain.bonds) * len(workers)
        if not self._regret_s and math.isclose(size, self._thought_size, rel_tol=0.01):
            pause_s *= CALM_PAUSES
        is_fixed = len(workers) == 1 or (self._balance and self.is_reading(chain))
        if not forced and (is_fixed or now_s - self._thought_s < pause_s):
            return None
        self._thought_size = size
        elapsed_s, self._thought_s = min(now_s - self._thought_s, 3 * pause_s), now_s

        # A fixed order: one who joins or leaves shifts the others a little, and neighbours share machines.
        workers = sorted(workers, key=lambda worker: (_natural(worker.machine), _natural(worker.name)))
        if self._balance:
            return self._rebalance(chain, workers, None if forced else current, elapsed_s, forced)
        count = min(len(workers), self._site_count - 1)  # The last site runs no gates.
        layout = _layout(workers, [self._site_count * part // count for part in range(count + 1)])
        if current and not forced and current.by_node.keys() == layout.by_node.keys():
            return None
        return Move(layout, forced or "the nodes changed")

    def _rebalance(
        self, chain: Chain, workers: list[Worker], current: Layout | None, elapsed_s: float, forced: str
    ) -> Move | None:
        gate_s = float(chain.gate_costs_s(chain.bonds).max())
        speeds = self._speeds.update(workers, elapsed_s, gate_s)
        typical = float(np.median(speeds))
        cores = speeds / typical * [worker.threads for worker in workers]
        forecast = self._forecaster.forecast(chain, float(cores.sum()))
        sizes = chain.sizes_bytes
        cut_costs_s = 2 * forecast.gates * transfer_cpu_s(sizes[1:])
        enough_s = SPARSEST * forecast.span_s
        work_s = np.append(forecast.work_s, 0)
        work_s += _upkeep_s(sizes, spare_s=enough_s * cores.sum() - work_s.sum())
        rooms = _rooms(workers, chain, sizes)
        partitioner = Partitioner(work_s, cut_costs_s, sizes, cores, rooms)
        cuts = partitioner.best(enough_s)
        if forecast.work_s.sum() < forecast.span_s * cores[0]:  # One node is as fast as the round trips.
            alone = [0] + [self._site_count] * len(workers)
            cuts = alone if partitioner.fullness(alone) <= 1 else cuts
        assert cuts, "the rooms are stretched to fit"
        reading_s = chain.reading_costs_s
        reading_waits_s = np.diff(np.append(0, reading_s.cumsum())[cuts]) / cores
        if reading_waits_s.max() > max(LEAST_WORK_S, forecast.left_s):
            # These cuts suit the last few gates, but would make the reading take longer than they do.
            if current:
                return None
            cuts = Partitioner(reading_s, 0 * cut_costs_s, sizes, cores, rooms).best(LEAST_WORK_S)
            assert cuts
        if current is None:
            self._regret_s = 0.0
            return Move(_layout(workers, cuts), forced)

        def pace_s(cuts: list[int]) -> float:
            """Any cut at all holds the run to the pace of the round trips."""
            if len(set(cuts)) == 2:
                return float(forecast.work_s.sum() / cores[np.diff(cuts).argmax()]) + 1e-12
            return max(float(partitioner.times(cuts).max()), BUSY_ENOUGH * forecast.span_s)

        old_cuts = _cuts(workers, current)
        if old_cuts is None:
            return Move(_layout(workers, cuts), "putting the nodes in order")
        if partitioner.fullness(old_cuts) > 1.25:
            return Move(_layout(workers, cuts), "a node is short of memory")
        gain = 1 - pace_s(cuts) / pace_s(old_cuts)
        self._regret_s = max(0.0, self._regret_s + (gain - NOISE) * elapsed_s)
        travel_s = _migration_s(old_cuts, cuts, sizes) + gate_s / 2  # A site may wait for its gate to end.
        cost_s = COMMIT_S + ANNOUNCE_S * len(current.ranges) ** 2 + travel_s / typical
        still_to_lose_s = gain / (1 - gain) * forecast.left_s / typical if gain < 1 else math.inf
        if gain <= NOISE or min(self._regret_s, still_to_lose_s) < cost_s:
            return None
        self._regret_s = 0.0
        slowest = int(partitioner.times(old_cuts).argmax())
        fault = "is slow" if speeds[slowest] < 0.6 * typical else "has too much work"
        return Move(_layout(workers, cuts), f"{workers[slowest].name} {fault}: expecting to save {gain:.0%}")


def _natural(name: str) -> tuple[int, str]:
    return len(name), name  # n9 before n10.


def _layout(workers: Sequence[Worker], cuts: Sequence[int]) -> Layout:
    ranges = map(Range, (worker.name for worker in workers), cuts, cuts[1:])
    return Layout(tuple(part for part in ranges if part.start < part.stop))


def _cuts(workers: Sequence[Worker], layout: Layout) -> list[int] | None:
    """The layout as cuts between these workers, unless it has them in another order."""
    if [worker.name for worker in workers if worker.name in layout.by_node] != list(layout.by_node):
        return None
    return [0, *accumulate(len(layout.by_node.get(worker.name, ())) for worker in workers)]


def _rooms(workers: Sequence[Worker], chain: Chain, sizes: Array) -> Array:
    """The bytes of sites that each node may hold. If the state does not fit, all are overfilled alike."""
    memory, threads = np.array([(worker.memory_bytes, worker.threads) for worker in workers], float).T
    largest = int(chain.bonds.max())
    rooms = STATE_SHARE * np.maximum(memory - threads * workspace_bytes(largest, largest), memory / 4) + 1
    return np.asarray(rooms * max(1.0, 1.1 * sizes.sum() / rooms.sum()) + sizes.max())


def _upkeep_s(sizes: Array, spare_s: float) -> Array:
    """A site with no gates must still be received, saved and read. Spare nodes may as well share that."""
    upkeep_s = transfer_cpu_s(sizes)
    return np.asarray(upkeep_s * np.clip(spare_s / upkeep_s.sum(), 1e-3, 1))


def _migration_s(old_cuts: list[int], new_cuts: list[int], sizes: Array) -> float:
    """The time that the busiest node spends sending and receiving sites."""
    nodes = np.arange(len(old_cuts) - 1)
    old, new = np.repeat(nodes, np.diff(old_cuts)), np.repeat(nodes, np.diff(new_cuts))
    costs_s = transfer_cpu_s(sizes) * (old != new)
    return float((np.bincount(old, costs_s, len(nodes)) + np.bincount(new, costs_s, len(nodes))).max())
