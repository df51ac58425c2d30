"""How far an attempt has got, pieced together from reports; and how far it may go."""

from collections.abc import Iterable, Sequence

import numpy as np

from bondchain.mps.cost import site_bytes
from bondchain.mps.site import Array
from bondchain.protocol.balancer import Chain
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Shard
from bondchain.protocol.messages import RunReport
from bondchain.protocol.work_clock import WorkClock

RATE_WINDOW_S = 0.25
RUN_AHEAD_S = 10.0  # A crash may lose this much more, as a checkpoint is named ahead of the fastest site.
RUN_AHEAD_LAYERS = 128, 512  # Fewer let a hot spot stall the chain, and more gain nothing.
LEAST_RUN_AHEAD_S = 1.0  # Whatever was asked: layers of small gates pass faster than orders come.
READING_BYTES_PER_CORE = 24 * 2**20  # For readings under way, beyond the first two.


class Progress:
    def __init__(
        self,
        site_count: int,
        start_layer: int,
        shards: Iterable[Shard],
        now_s: float,
        computed_s: float = 0.0,
    ) -> None:
        self.work = WorkClock(computed_s, now_s)
        self.clocks = np.zeros(site_count, np.int64)
        self.reached = np.full(site_count, start_layer)
        self.layers = np.full(site_count, start_layer)  # Of each site's next gate.
        self.is_reported = np.full(site_count, True)  # In the newest report of some node.
        self.bonds = np.ones(site_count + 1, np.int64)
        self.fills = np.ones(site_count)
        self.precision_costs = np.ones(site_count)
        self.discarded = np.zeros(site_count)
        self._pessimistic_logs = np.zeros(site_count)
        for shard in shards:  # A guess from the sizes of the files, until the nodes report.
            self.bonds[list(shard.sites)] = max(1, int((size_of(shard.file) / len(shard.sites) / 32) ** 0.5))
        self.horizon = start_layer
        self.layers_per_s = 0.0  # As measured.
        self._hoped_layers_per_s = 0.0  # If the horizon were no obstacle.
        self._absorbed: dict[str, RunReport] = {}
        self._reading_done: dict[str, float] = {}  # By node, including those that have left.
        self._sample = now_s, start_layer

    @property
    def slowest(self) -> int:
        return int(self.layers.min())

    @property
    def front(self) -> int:
        return int(self.reached.max())

    @property
    def gates_done(self) -> int:
        return int(self.clocks.sum()) // 2

    @property
    def log_fidelity_pessimistic(self) -> float:
        return float(self._pessimistic_logs.sum())

    @property
    def reading_done(self) -> float:
        """How far the last reading has got, from 0 to 1."""
        return min(1.0, sum(self._reading_done.values()))

    @property
    def state_bytes(self) -> int:
        return int(site_bytes(self.bonds[:-1], self.bonds[1:], self.fills).sum())

    def chain(self) -> Chain:
        return Chain(self._likely_layers(), self.bonds, self.horizon, self.fills, self.precision_costs)

    def _likely_layers(self) -> Array:
        """A site that crosses a cut to and fro is often in no report, and would seem to lag.

        It has probably kept up with the nearest sites that are in one.
        """
        reported, missing = np.flatnonzero(self.is_reported), np.flatnonzero(~self.is_reported)
        if not 0 < len(missing) < len(reported):
            return self.layers
        guesses = np.interp(missing, reported, self.layers[reported]).astype(np.int64)
        layers = self.layers.copy()
        layers[missing] = np.maximum(layers[missing], np.minimum(guesses, self.horizon - 1))
        return layers

    def absorb(self, reports: dict[str, RunReport], now_s: float) -> None:
        """A site is in two reports if it moved between them; the higher clock is the later one."""
        fresh = [report for name, report in reports.items() if self._absorbed.get(name) is not report]
        self._absorbed = reports
        if fresh:
            self._reading_done |= {name: report.reading_done for name, report in reports.items()}
            self.is_reported[:] = False
            self.is_reported[np.concatenate([report.sites[:, 0] for report in reports.values()])] = True
            rows = np.concatenate([report.sites for report in fresh])
            order = np.argsort(rows[:, 1], kind="stable")
            order = order[rows[order, 1] >= self.clocks[rows[order, 0]]]
            sites, *columns = rows[order].T
            self.clocks[sites], self.reached[sites], self.layers[sites], self.bonds[sites] = columns
            self.fills[sites] = np.concatenate([report.fills for report in fresh])[order]
            self.precision_costs[sites] = np.concatenate([each.precision_costs for each in fresh])[order]
            self.discarded[sites] = np.concatenate([report.discarded for report in fresh])[order]
            self._pessimistic_logs[sites] = np.concatenate([each.pessimistic_logs for each in fresh])[order]
            self.horizon = max(self.horizon, *(report.horizon for report in fresh))
        then_s, then_layer = self._sample
        if self.slowest >= self.horizon:
            # All sites wait for the horizon, and most of the time went on that. They could go much faster.
            lately = (self.slowest - then_layer) / max(now_s - then_s, RATE_WINDOW_S / 4)
            self._hoped_layers_per_s = max(self._hoped_layers_per_s, 3 * lately)
        if now_s - then_s >= RATE_WINDOW_S:
            self._sample = now_s, self.slowest
            latest = (self.slowest - then_layer) / (now_s - then_s)
            self.layers_per_s = (self.layers_per_s + latest) / 2
            self._hoped_layers_per_s = (self._hoped_layers_per_s + latest) / 2

    def advance_horizon(
        self, run_ahead_layers: int | None, unsaved_readings: Sequence[int], core_count: int, most_layers: int
    ) -> None:
        """Running ahead hides hot spots, but delays checkpoints, and each reading under way holds memory."""
        useful = int(np.clip(self._hoped_layers_per_s * RUN_AHEAD_S, *RUN_AHEAD_LAYERS))
        ahead = run_ahead_layers or min(useful, most_layers)
        ahead = max(ahead, int(self._hoped_layers_per_s * LEAST_RUN_AHEAD_S))
        spare = min(64, 1 + READING_BYTES_PER_CORE * core_count // self.state_bytes)
        limit = unsaved_readings[min(spare, len(unsaved_readings) - 1)]
        wanted = min(self.slowest + ahead, limit)
        if wanted == limit or wanted - self.horizon >= ahead // 8:  # Each step costs a message to every node.
            self.horizon = max(self.horizon, wanted)
