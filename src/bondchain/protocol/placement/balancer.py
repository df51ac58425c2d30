"""How many nodes a run uses, where its cuts are, and how far they swing. None of that changes the bits.

The nodes' timings say what gates cost and how fast each node is (speeds.py), and their links say what a cut
costs (crossing.py). The forecast says how much work each bond should get next (forecast.py). From these come
a few layouts, some faster and some cheaper to reach (options.py). The cuts move once staying has cost more
than moving would (Nicol and Saltz 1988). That rule may move just before the run ends, and the price is then
lost. So a run that is too short to bear such a loss keeps its first layout.
"""

import math
from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec import Struct

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Array
from bondchain.protocol.layout import Layout
from bondchain.protocol.placement.crossing import BUSY_ENOUGH, UNMEASURED_LINK, is_far_worse, typical_link
from bondchain.protocol.placement.forecast import ChainState, Forecast, Forecaster, Fronts
from bondchain.protocol.placement.options import (
    LEAST_WORK_S,
    NOISE,
    STATE_SHARE,
    LayoutOption,
    LayoutOptions,
    lay_out,
)
from bondchain.protocol.placement.speeds import Speeds, Worker
from bondchain.schemas.link_speed import LinkSpeed

HOT_SPOT_LAYERS = 4  # A great imbalance is expected to last so many layers, even if it has only just begun.
CALM_PAUSES = 4  # While little changes, it thinks this many times less often.
# What any move costs, however few sites travel: every node calls its sites back, and the swings fall out of
# step. Between machines that takes several times as long as on one host, so it grows with the links' delay.
COMMIT_S, COMMIT_DELAYS, LONGEST_COMMIT_S = 0.02, 300, 0.2
BEARABLE_LOSS = 0.1  # As a share of the whole run, for a move that turns out to be in vain.
OLDEST_REPORT_S = 0.25  # What is known of the slowest site may be so old.
MOVE_DELAY_S = 0.15  # From the reports that call for a move to its effect.
ANNOUNCE_S = 1e-6  # Times the square of the nodes: each is sent the whole layout.
STOPGAP_S = 1.0  # A layout that is forced on the run is chosen as if it would last this long.
SLOW = 0.6  # Of the typical speed. The history then blames the node, and not its work.
SLOW_LINK_PATIENCE = 1.1  # A node with a slow link is not moved off to gain less than this factor.
NOTICEABLE = 0.1  # The last reading counts once it is this share of the work that is left.


class Move(Struct, frozen=True):
    layout: Layout
    reason: str


class Balancer:
    """One for each run. A new leader makes a new one, so what it has learnt may be forgotten."""

    def __init__(self, program: Program, truncation: Truncation, balance: bool) -> None:
        """With `balance` off, the cuts are even, and move only when the workers change."""
        self._site_count, self._depth, self._balance = program.site_count, program.depth, balance
        # That of the attempt before. A new one begins near it, so that machines load their own files.
        self.previous_layout: Layout | None = None
        self.nodes_reason = "" if balance else "balancing is off, so it uses all the nodes that it is given"
        self._speeds, self._fronts = Speeds(), Fronts()
        self._forecaster = Forecaster(program, truncation.max_bond, self._speeds.real_s)
        self._began_s, self._thought_s = math.inf, -math.inf  # When it first thought, and last.
        self._thought_size = 0.0  # The state's size times the number of workers, when it last thought.
        self.work_left_s = math.inf  # On one core, as `useful_threads` last found.
        self._useful = -1, 1  # The sum of the layers, and the useful threads then.
        self._threads, self._link = 1.0, UNMEASURED_LINK  # Of a typical node.
        self._regret_s = 0.0  # The time lost by staying with the current layout.

    def is_reading(self, chain: ChainState) -> bool:
        """Is nothing left but the last reading? Its state then stays where it is, unless a node goes."""
        return bool(chain.layers.min() >= self._depth)

    def useful_threads(self, chain: ChainState) -> int:
        """How many cores would help the run now."""
        progress = int(chain.layers.sum())
        if progress != self._useful[0]:  # It is asked of every queued run, at every tick.
            unlimited = self._forecaster.forecast(chain, chain.bonds, 1e9, self._threads, self._link)
            busy_cores, work_s = (
                unlimited.work_s.sum() / unlimited.span_s,
                self._forecaster.work_left_s(chain),
            )
            reading_s = chain.reading_costs_s
            if reading_s.sum() > NOTICEABLE * work_s:  # Or the run would shrink to one node just before it.
                busy_cores = max(busy_cores, reading_s.sum() / reading_s.max() / 2)
                work_s += reading_s.sum()
            self.work_left_s = work_s
            self._useful = progress, max(1, math.ceil(min(busy_cores / BUSY_ENOUGH, work_s / LEAST_WORK_S)))
        return self._useful[1]

    def propose(
        self, now_s: float, chain: ChainState, workers: Sequence[Worker], current: Layout | None
    ) -> Move | None:
        """A better layout over some or all of the workers, or None to stay. Called many times a second.

        Never None if there is no current layout, or if it uses a node that is not among the workers.
        """
        if current is None:
            return self._think(now_s, chain, workers, self.previous_layout, "first layout")
        if gone := sorted(current.by_node.keys() - {worker.name for worker in workers}):
            return self._think(now_s, chain, workers, current, f"moving off {', '.join(gone)}")
        is_calm = not self._regret_s and math.isclose(_size(chain, workers), self._thought_size, rel_tol=0.01)
        is_due = now_s - self._thought_s >= _pause_s(workers) * (CALM_PAUSES if is_calm else 1)
        is_fixed = len(workers) == 1 or (self._balance and self.is_reading(chain))
        return self._think(now_s, chain, workers, current, "") if is_due and not is_fixed else None

    def _think(
        self,
        now_s: float,
        chain: ChainState,
        workers: Sequence[Worker],
        current: Layout | None,
        forced_by: str,
    ) -> Move | None:
        elapsed_s = min(now_s - self._thought_s, CALM_PAUSES * _pause_s(workers))
        self._thought_s, self._thought_size = now_s, _size(chain, workers)
        self._began_s = min(self._began_s, now_s)
        # In this order at first, so that neighbours share machines.
        workers = sorted(workers, key=lambda worker: (_natural(worker.machine), _natural(worker.name)))
        if not self._balance:
            return self._even_cuts(workers, current, forced_by)

        gate_s = float(self._speeds.real_s(chain.gate_costs_s(chain.bonds)).max())
        speeds = self._speeds.update(workers, elapsed_s, gate_s)
        threads = np.array([worker.threads for worker in workers])
        self._threads = float(threads @ threads / threads.sum())
        self._link = typical_link(each.link for each in workers)
        is_chosen, forecast = self._choose_workers(now_s, chain, workers, speeds * threads, current)
        left_out = [each.name for each in compress(workers, ~is_chosen)]
        is_short = self._is_too_short_for_moves(now_s, chain)
        if current and not forced_by and (holders := sorted(current.by_node.keys() & left_out)):
            if is_short:
                return None
            forced_by = f"moving off {', '.join(holders)}, for a slow link"
        workers, speeds = list(compress(workers, is_chosen)), speeds[is_chosen]
        options = LayoutOptions(chain, forecast, workers, speeds * threads[is_chosen], current)
        self.nodes_reason = _why_so_many(options.best, forecast, workers)
        self.nodes_reason += f"; left out for a slow link: {', '.join(left_out)}" * bool(left_out)

        if options.would_hold_up_reading:
            return Move(options.for_reading().layout, forced_by) if forced_by else None
        if current is None:
            return Move(options.best.layout, forced_by)
        if forced_by or options.present.is_short_of_memory:
            self._regret_s, lasts_s = 0.0, min(STOPGAP_S, forecast.left_s)
            per_pace = lasts_s / options.best.pace_s
            choice = min(options.all(), key=lambda option: per_pace * option.pace_s + option.travel_s)
            return Move(choice.layout, forced_by or "a node is short of memory")
        better = self._worth_moving_to(options, forecast, elapsed_s, len(current.ranges))
        if better and not is_short:
            self._regret_s, slowest = 0.0, options.present.slowest
            fault = f"{workers[slowest].name} {'is slow' if speeds[slowest] < SLOW else 'has too much work'}"
            fault = "gates wait for the links" if options.present.waits_for_links else fault
            gain = 1 - better.pace_s / options.present.pace_s
            return Move(better.layout, f"{fault}: expecting to save {gain:.0%}")
        return None

    @property
    def _commit_s(self) -> float:
        return min(COMMIT_S + COMMIT_DELAYS * self._link.delay_s, LONGEST_COMMIT_S)

    def _is_too_short_for_moves(self, now_s: float, chain: ChainState) -> bool:
        """This goes by the slowest site's pace so far, since the forecast expects every hot spot to last."""
        seen_s = now_s - self._began_s - OLDEST_REPORT_S
        whole_run_s = seen_s * self._depth / max(1, int(chain.layers.min()))
        return self._commit_s > BEARABLE_LOSS * whole_run_s

    def _choose_workers(
        self, now_s: float, chain: ChainState, workers: list[Worker], cores: Array, current: Layout | None
    ) -> tuple[Array, Forecast]:
        """Which workers to plan for: all, or only those whose links are not far worse than the others'.

        One slow link sets the pace of the whole chain, so its node is worth having only for large gates.
        """
        bonds, links = (
            self._fronts.expected_bonds(now_s, chain),
            [each.link or self._link for each in workers],
        )
        is_well_linked = np.array([not is_far_worse(link, self._link) for link in links])
        if is_well_linked.all() or not is_well_linked.any():
            return np.full(len(workers), True), self._forecaster.forecast(
                chain, bonds, cores.sum(), self._threads, self._link
            )
        worst = LinkSpeed(max(link.delay_s for link in links), min(link.bytes_per_s for link in links))
        with_all = self._forecaster.forecast(chain, bonds, cores.sum(), self._threads, worst)
        without = self._forecaster.forecast(chain, bonds, cores @ is_well_linked, self._threads, self._link)
        room_bytes = STATE_SHARE * sum(each.memory_bytes for each in compress(workers, is_well_linked))
        are_in_use = current and any(
            each.name in current.by_node for each in compress(workers, ~is_well_linked)
        )
        allowance = SLOW_LINK_PATIENCE if are_in_use else 1.0
        if chain.sizes_bytes.sum() > room_bytes / allowance or with_all.span_s < allowance * without.span_s:
            return np.full(len(workers), True), with_all
        return is_well_linked, without

    def _worth_moving_to(
        self, options: LayoutOptions, forecast: Forecast, elapsed_s: float, node_count: int
    ) -> LayoutOption | None:
        """The option that would save most, if any would save more than its move costs."""
        slowdown = options.present.pace_s / options.best.pace_s
        gain = 1 - 1 / slowdown - NOISE
        self._regret_s = max(0.0, self._regret_s + gain * elapsed_s)
        commit_s = self._commit_s + ANNOUNCE_S * node_count**2
        if gain <= 0 or self._regret_s < commit_s:
            return None
        # The imbalance will probably last as long again as it has, unless the run ends first.
        at_least_s = gain * HOT_SPOT_LAYERS * options.present.pace_s / forecast.layers
        lasts_s = min(self._regret_s / gain + at_least_s, forecast.left_s * slowdown - MOVE_DELAY_S)

        def saving_s(option: LayoutOption) -> float:
            return lasts_s * (1 - option.pace_s / options.present.pace_s - NOISE) - commit_s - option.travel_s

        choice = max(options.all(), key=saving_s)
        return choice if saving_s(choice) > 0 else None

    def _even_cuts(self, workers: list[Worker], current: Layout | None, forced_by: str) -> Move | None:
        count = min(len(workers), self._site_count - 1)  # The last site runs no gates.
        cuts = [self._site_count * part // count for part in range(count + 1)]
        layout = lay_out([worker.name for worker in workers], cuts)
        if current and not forced_by and current.by_node.keys() == layout.by_node.keys():
            return None
        return Move(layout, forced_by or "the nodes changed")


def _why_so_many(best: LayoutOption, forecast: Forecast, workers: Sequence[Worker]) -> str:
    """For status."""
    useful_count, links = len(best.swings) + 1, [each.link for each in workers if each.link]
    known = f"links of {typical_link(links)}" if links else "its links are not measured yet"
    if useful_count == len(workers):
        return f"it can use all the nodes that it is given ({known})"
    why = "more would wait for the links"
    if forecast.path_s > BUSY_ENOUGH * best.pace_s:
        why = "too few of its gates can run at once"
    if forecast.left_s < LEAST_WORK_S:
        why = "too little work is left"
    return f"only {useful_count} of the {len(workers)} nodes that it is given make it faster: {why} ({known})"


def _pause_s(workers: Sequence[Worker]) -> float:
    """Between two thoughts. One takes about a fortieth of this."""
    return 0.04 + 5e-4 * len(workers)


def _size(chain: ChainState, workers: Sequence[Worker]) -> float:
    """A number that changes when the bonds or the workers do."""
    return float(chain.bonds @ chain.bonds) * len(workers)


def _natural(name: str) -> tuple[int, str]:
    return len(name), name  # n9 before n10.
