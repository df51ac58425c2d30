"""How far an attempt has got, how far it may go, and how long it will still take.

`Progress` pieces the state of every site together from the nodes' reports, and moves the horizon. It also
keeps the run's *work clock*: how long the run has computed, along the history that survives. That clock
stands still while the run is paused or waits for nodes, and a restart sets it back to its reading in the
checkpoint. So the difference between two readings is the time that it would take to do that work again.
It goes by the leader's time, and is put forward if the node with the slowest site has computed for longer
since the newest checkpoint. That happens when the leader was paused or starved, or when nobody led.

`TimeLeft` weighs each gate by what the cost model says of the bonds that it will meet (placement/outlook.py),
and divides the work that is left by the work lately done in a second. Counting gates would mislead: the first
layers of a circuit are nearly free, and a gate at a hot spot costs thousands of others.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.cost import site_bytes
from bondchain.mps.fidelity import magnification_of
from bondchain.mps.program import gates_by_bond
from bondchain.mps.tensor import Array
from bondchain.protocol.bounds import MOST_LAYERS
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Manifest
from bondchain.protocol.messages import RunReport
from bondchain.protocol.placement.forecast import ChainState, reading_gates
from bondchain.protocol.placement.memory import Footprint
from bondchain.protocol.placement.outlook import Growth, Outlook
from bondchain.schemas.long_task import LongTask
from bondchain.schemas.shards import Shard
from bondchain.schemas.status import WorkPhase
from bondchain.system.rate import MovingRate

LAYER_RATE_WINDOW_S = 5.0
REPORT_AGE_S = 0.1  # Reports may be this old, so a rate is not taken over any shorter time.
UNHINDERED_SPEEDUP = 3  # A guess at how much faster sites could go, if they all wait for the horizon.
RUN_AHEAD_S = 40.0  # So far, if old values can be retained for checkpoints meanwhile (run_ahead.py).
RUN_AHEAD_LAYERS = 128, 512  # Fewer let a hot spot stall the chain, and more gain nothing.
LEAST_RUN_AHEAD_S = 1.0  # Whatever was asked: layers of small gates pass faster than orders come.
READING_BYTES_PER_CORE = 24 * 2**20  # For readings under way, beyond the first two.
LOCAL_READING_BYTES_PER_SITE = 2**10  # A local one holds only what it has found.

# The pace is taken over this time, or over so many layers if that is longer: they work and wait in turns.
WORK_RATE_WINDOW_S, WORK_RATE_LAYERS = 30.0, 4
LAYERS_TO_SHOW_PACE = 2  # Until then, an attempt is expected to go as the one before did.
WEIGH_EVERY_S = 0.5  # Or more often at the start, when bonds change fastest.
# In these first seconds, only so much growth is believed.
FIRST_GROWTH_S, FIRST_GROWTH = (2.0, 2)
STILL_GATES_S = 2.0  # Gates that stand for so long while a reading is under way are taken to wait for it.
LEAST_STEP_SHARE = 0.1  # A step of the last reading is at least about this share of its site's part in it.


class Progress:
    def __init__(
        self,
        site_count: int,
        start_layer: int,
        shards: Iterable[Shard],
        now_s: float,
        computed_s: float = 0.0,
        bra_bytes: int = 0,
    ) -> None:
        self._bra_bytes = bra_bytes
        self.computed_s, self._now_s = computed_s, now_s  # The work clock, and when it was last advanced.
        # The arrays have an entry for each site. Most are columns of the reports: see `RunReport`.
        self.clocks = np.zeros(site_count, np.int64)
        self.reached = np.full(site_count, start_layer)  # The layer after each site's last gate.
        self.layers = np.full(site_count, start_layer)  # Of each site's next gate.
        self.is_reported = np.full(site_count, True)  # In the newest report of some node.
        self.was_reported = np.full(site_count, False)  # In any report.
        self._holders = np.full(site_count, "", object)  # The node that last reported each.
        self.bonds = np.ones(site_count + 1, np.int64)
        self._measures = np.repeat([[0.0], [0.0], [1.0], [1.0]], site_count, axis=1)
        self.discarded, self._pessimistic_logs, self.fills, self.precision_costs = self._measures  # Views.
        for shard in shards:  # A guess from the sizes of the files, until the nodes report.
            bond_squared = size_of(shard.file) / max(1, len(shard.sites)) / 32  # Two complex matrices.
            self.bonds[list(shard.sites)] = max(1, int(bond_squared**0.5))
        self._surprise = 0.0
        self.horizon = start_layer
        self.reads_locally = False
        self.footprint = Footprint()
        self._layer_rate = MovingRate(LAYER_RATE_WINDOW_S)
        self._absorbed: dict[str, RunReport] = {}
        self._reading_done: dict[str, float] = {}  # By node, including those that have left.

    @property
    def is_measured(self) -> bool:
        """Every site has been reported. Until then, bonds are guesses, and the sums lack some sites."""
        return bool(self.was_reported.all())

    @property
    def slowest(self) -> int:
        """The lowest layer that still has a gate to apply."""
        return int(self.layers.min())

    @property
    def front(self) -> int:
        """The layer that the fastest site has reached."""
        return int(self.reached.max())

    @property
    def gates_done(self) -> int:
        return int(self.clocks.sum()) // 2

    @property
    def long_tasks(self) -> list[LongTask]:
        """Those that the nodes have under way, oldest first."""
        tasks = (task for report in self._absorbed.values() for task in report.long_tasks)
        return sorted(tasks, key=lambda task: -task.elapsed_s)

    def shares_of_next_gates(self) -> Array:
        """By site: how much is done of its next gate, if that is a long one."""
        shares = np.zeros(len(self.clocks))
        for task in self.long_tasks:
            pair = slice(task.site, task.site + 2)
            if task.work == "gate" and (self.layers[pair] == task.layer).all():
                shares[pair] = task.done
        return shares

    @property
    def log_fidelity_pessimistic(self) -> float:
        return float(self._pessimistic_logs.sum()) * magnification_of(self._surprise)

    @property
    def reading_done(self) -> float:
        """How many of the attempt's readings are done, with parts of them. Of local ones, only the last."""
        return min(max(0.0, sum(self._reading_done.values())), MOST_LAYERS)

    @property
    def sizes_bytes(self) -> Array:
        return site_bytes(self.bonds[:-1], self.bonds[1:], self.fills, self.precision_costs)

    @property
    def held_bytes(self) -> int:
        """What the nodes load and hold between them: the state, and any bra."""
        return self.state_bytes + self._bra_bytes

    @property
    def state_bytes(self) -> int:
        return int(self.sizes_bytes.sum())

    @property
    def layers_per_s(self) -> float:
        """The slowest site's pace."""
        return self._layer_rate.growth / max(self._layer_rate.span_s, REPORT_AGE_S)

    @property
    def possible_layers_per_s(self) -> float:
        """The same, if the slowest site is about to finish its first layer. So it is never 0."""
        return max(1, self._layer_rate.growth) / max(self._layer_rate.span_s, REPORT_AGE_S)

    def advance_clock(self, now_s: float, is_computing: bool, newest: Manifest) -> float:
        """Call it after `absorb`. Returns how much it has added for time that the leader had missed."""
        if is_computing:
            self.computed_s += now_s - self._now_s
        self._now_s = now_s
        missed_s = max(0.0, newest.computed_s + self.computed_since_s(newest.layer) - self.computed_s)
        self.computed_s += missed_s
        return missed_s

    def computed_since_s(self, layer: int) -> float:
        """Since the slowest site got to a checkpoint's layer, as its node says. 0 if that has not said."""
        report = self._absorbed.get(self._holders[int(self.layers.argmin())])
        return report.computed_since_s.get(layer, 0.0) if report else 0.0

    def measure_pace(self) -> None:
        """Call it only once every site has been reported, or learning where they are would pass for speed."""
        self._layer_rate.add(self.computed_s, self.slowest)

    def chain(self) -> ChainState:
        chain = ChainState(
            self._likely_layers(),
            self.bonds,
            self.horizon,
            self.fills,
            self.precision_costs,
            is_measured=self.is_measured,
            reads_locally=self.reads_locally,
        )
        return replace(chain, footprint=self.footprint.mean(chain))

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

    def absorb(self, reports: dict[str, RunReport]) -> None:
        """Take in each node's newest report."""
        fresh = []
        for name, report in reports.items():
            if self._absorbed.get(name) is not report:
                fresh.append(report)
                self._holders[report.sites[:, 0]] = name
        self._absorbed = reports
        if not fresh:
            return
        if any(report.reads_locally for report in fresh):
            self.reads_locally, self.footprint = True, self.footprint.if_read_locally()
        self._reading_done |= {name: report.reading_done for name, report in reports.items()}
        self.horizon = max(self.horizon, *(report.horizon for report in fresh))  # A new leader learns it so.
        self._surprise = max(self._surprise, sum(report.surprise for report in reports.values()))
        self.is_reported[:] = False
        self.is_reported[np.concatenate([report.sites[:, 0] for report in reports.values()])] = True
        self.was_reported |= self.is_reported

        # A site is in two reports if it moved between them. The row with the higher clock is the later one,
        # so rows are written in the order of their clocks, and those older than what we know are left out.
        sites, clocks, reached, layers, bonds = np.concatenate([report.sites for report in fresh]).T
        rows = np.argsort(clocks, kind="stable")
        rows = rows[clocks[rows] >= self.clocks[sites[rows]]]
        at = sites[rows]
        self.clocks[at], self.reached[at] = clocks[rows], reached[rows]
        self.layers[at], self.bonds[at] = layers[rows], bonds[rows]
        self._measures[:, at] = np.concatenate([report.measures for report in fresh])[rows].T

    def advance_horizon(
        self, run_ahead_layers: int | None, unsaved_readings: Sequence[int], core_count: int, most_layers: int
    ) -> None:
        """Keep the horizon some way ahead of the slowest site. `run_ahead_layers` is the user's wish, if any.

        Running ahead hides hot spots, but delays checkpoints, and each reading under way holds memory. The
        state may grow meanwhile, so each node also bounds its own readings (node/readings.py).
        """
        layers_per_s = self.layers_per_s * (UNHINDERED_SPEEDUP if self.slowest >= self.horizon else 1)
        useful_lead = int(np.clip(layers_per_s * RUN_AHEAD_S, *RUN_AHEAD_LAYERS))
        lead = run_ahead_layers or min(useful_lead, most_layers)
        lead = max(lead, int(layers_per_s * LEAST_RUN_AHEAD_S))

        is_local = self.reads_locally
        each_bytes = LOCAL_READING_BYTES_PER_SITE * len(self.clocks) if is_local else self.state_bytes
        further_readings = min(
            1024 if is_local else 64, 1 + READING_BYTES_PER_CORE * core_count // each_bytes
        )
        last_reading_allowed = unsaved_readings[min(further_readings, len(unsaved_readings) - 1)]
        wanted = min(self.slowest + lead, last_reading_allowed)
        # Each step costs a message to every node, and Python's time for each site that has waited.
        is_half_used = self.horizon <= unsaved_readings[min(further_readings // 2, len(unsaved_readings) - 1)]
        is_due = wanted == unsaved_readings[-1] or (wanted == last_reading_allowed and is_half_used)
        if is_due or wanted - self.horizon >= lead // 8:
            self.horizon = max(self.horizon, wanted)


class Stage(Struct, frozen=True):
    """What status says of a run's phase and of its time left."""

    phase: WorkPhase | None = None  # None while the run waits, and after its end.
    done: float = 0.0  # The share of the phase that is behind it.
    left_s: float | None = None  # Until the answer. None if it is too early to say.


class TimeLeft:
    """Of one attempt. Work is in the cost model's seconds, whose scale cancels out."""

    def __init__(
        self, step_counts: Array, progress: Progress, max_bond: int, earlier_pace: float = 0.0
    ) -> None:
        """`step_counts` says how many gates each site has in the whole program."""
        self._earlier_pace = earlier_pace
        self._layer_times_s = deque[tuple[int, float]](maxlen=WORK_RATE_LAYERS + 1)  # Of the slowest site.
        self._step_counts, self._progress = step_counts, progress
        self._work_rate, self._reading_rate = MovingRate(WORK_RATE_WINDOW_S), MovingRate(WORK_RATE_WINDOW_S)
        self._work_done_s = 0.0
        self._weighed_clocks, self._weighed_s = progress.clocks.astype(float), -np.inf
        self._step_costs_s = np.zeros(len(step_counts))  # By site, as last weighed.
        # In readings: those that are done, and those between which the present wait for them has to get.
        self._reading_done, self._awaited_readings = 0.0, range(0)
        self._gates_done_count, self._gate_done_s = -1, 0.0  # And when that count last changed.
        self._gate_counts, self._max_bond = gates_by_bond(step_counts), max_bond
        self._growth = Growth()
        self._outlook: Outlook | None = None  # It is made only if somebody asks, and once for each weighing.

    def observe(self, due_count: int = 0) -> None:
        """Call it only once the sites are loaded. They have all come to `due_count` readings."""
        progress, are_gates_done = self._progress, self._are_gates_done
        has_long_gate = any(task.work == "gate" for task in progress.long_tasks)
        if (gates_done := progress.gates_done) != self._gates_done_count or has_long_gate:
            self._gates_done_count, self._gate_done_s = gates_done, progress.computed_s
        due_count = max(0 if progress.reads_locally else due_count, int(are_gates_done))
        is_behind = progress.reading_done < due_count - 1e-6  # The shares of steps are rounded.
        is_waiting = are_gates_done or (is_behind and progress.computed_s > self._gate_done_s + STILL_GATES_S)
        if not is_waiting:
            self._awaited_readings = range(0)
        elif due_count != self._awaited_readings.stop:
            self._awaited_readings = range(min(int(progress.reading_done), due_count - 1), due_count)
        if is_waiting:
            begun = sum(task.done for task in progress.long_tasks if task.work == "reading")
            done = progress.reading_done + begun * LEAST_STEP_SHARE / len(progress.clocks)
            self._reading_done = max(self._reading_done, done)
            self._reading_rate.add(progress.computed_s, self._reading_done)
        is_weighing_due = progress.computed_s - self._weighed_s >= min(
            WEIGH_EVERY_S, self._work_rate.span_s / 8
        )
        if is_weighing_due and not are_gates_done:
            self._weigh_work()

    @property
    def pace(self) -> float:
        """The work done in a second. 0 if it is too early to say."""
        is_early = len(self._layer_times_s) <= LAYERS_TO_SHOW_PACE
        return (is_early and self._earlier_pace) or self._work_rate.per_s

    @property
    def has_seen_growth(self) -> bool:
        """The first layers of nearly any circuit look as if its bonds would grow for ever."""
        return self._work_rate.span_s >= FIRST_GROWTH_S

    @property
    def outlook(self) -> Outlook:
        """Of the rest of the run. Ask only once some work has been weighed."""
        if self._outlook is None:
            chain, cap = self._progress.chain(), self._max_bond
            cap = cap if self.has_seen_growth else min(cap, FIRST_GROWTH * int(chain.bonds.max()))
            self._outlook = self._growth.outlook(chain, self._gate_counts, cap)
        return self._outlook

    def stage(self) -> Stage:
        """Of a run that has loaded its sites, and has yet to finish its last reading."""
        progress = self._progress
        if not (self._awaited_readings or self._are_gates_done):
            return self._stage_of_gates()
        awaited = self._awaited_readings or range(1)
        done = min(1.0, (max(self._reading_done, progress.reading_done) - awaited.start) / len(awaited))
        if not self._are_gates_done:
            return Stage("reading", done, self._stage_of_gates().left_s)
        left_s = self._reading_rate.time_for_s((1 - done) * len(awaited))
        return Stage("reading", done, left_s if done * len(awaited) > 0.05 else None)

    def _stage_of_gates(self) -> Stage:
        progress = self._progress
        done = float(np.maximum(progress.clocks, self._weighed_clocks).sum() / self._step_counts.sum())
        if not self._work_rate.span_s:
            return Stage("gates", done)
        reading_s = reading_gates(progress.reads_locally) * float(self.outlook.double_costs_s[-1].sum())
        return Stage("gates", done, (self.outlook.work_s + reading_s) / self.pace if self.pace else None)

    def time_to_reach_s(self, layer: int) -> float:
        """About how long all sites need to get there, if each has a gate in every layer."""
        progress = self._progress
        step_counts = np.maximum(layer - progress.layers - progress.shares_of_next_gates(), 0)
        work_s = float(step_counts @ self._step_costs_s)
        return (self._work_rate.time_for_s(work_s) or math.inf) if work_s else 0.0

    @property
    def _are_gates_done(self) -> bool:
        return np.array_equal(self._progress.clocks, self._step_counts)

    def _weigh_work(self) -> None:
        progress, chain, now_s = self._progress, self._progress.chain(), self._progress.computed_s
        gate_costs_s = np.pad(chain.gate_costs_s(chain.bonds), 1)
        # A site's step is half of a gate, which is on the bond to its left as often as on that to its right.
        step_costs_s = (gate_costs_s[:-1] + gate_costs_s[1:]) / 4
        # Long gates count as far as they have got. One that begins again takes nothing back.
        clocks = np.maximum(self._weighed_clocks, progress.clocks + progress.shares_of_next_gates())
        if not chain.is_measured:  # A site that is guessed to be dense makes its neighbours' gates seem dear.
            self._weighed_clocks = clocks
            return
        if self._layer_times_s:  # The first clocks count the gates from before this attempt or this leader.
            self._work_done_s += (
                float((clocks - self._weighed_clocks) @ (step_costs_s + self._step_costs_s)) / 2
            )
        if not self._layer_times_s or progress.slowest > self._layer_times_s[-1][0]:
            self._layer_times_s.append((progress.slowest, now_s))
        self._work_rate.window_s = max(WORK_RATE_WINDOW_S, now_s - self._layer_times_s[0][1])
        self._work_rate.add(now_s, self._work_done_s)
        self._weighed_clocks, self._weighed_s, self._step_costs_s = clocks, now_s, step_costs_s
        self._growth.see(self._gates_done(clocks), chain.bonds)
        self._outlook = None

    def _gates_done(self, clocks: Array) -> Array:
        """By bond. Its two sites may have been reported at different times, so this goes by their shares."""
        steps = self._step_counts[:-1] + self._step_counts[1:]
        return np.asarray(
            self._gate_counts * np.minimum((clocks[:-1] + clocks[1:]) / np.maximum(steps, 1), 1)
        )
