"""Which phase a run is in, how far that phase has got, and how long the run may still take.

Counting gates would mislead: the first layers of a circuit are nearly free, and a gate at a hot spot costs
thousands of others. So the time left comes from *work*, each gate weighed by what the cost model says of its
bonds as they are now. The work that is left, with the last reading, is divided by the work lately done in a
second. Nobody knows how far bonds will yet grow, so while they are growing the figure is only a lower limit.
"""

from collections import deque
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from bondchain.mps.site import Array
from bondchain.protocol.progress import Progress

Phase = Literal["compiling", "loading", "gates", "reading", "saving"]

SAMPLE_EVERY_S = 0.5
WINDOW_S = 30.0  # Ten layers or more, at the largest bonds.
GROWTH = 1.1  # Bonds count as growing if a layer costs this much more than half a window ago.


class Stage(Struct, frozen=True):
    phase: Phase | None = None  # None while the run waits, and after its end.
    done: float = 0.0  # The share of the phase that is behind it.
    left_s: float | None = None  # Until the answer. None if it is too early to say.
    is_slowing: bool = False  # Bonds are growing, so it will probably take longer.


class _Sample(NamedTuple):
    at_s: float  # On the run's work clock, which stands still in a pause.
    work_done_s: float
    layer_cost_s: float


class Pace:
    """One for each attempt."""

    def __init__(self, step_counts: Array, progress: Progress) -> None:
        self._step_counts, self._progress = step_counts, progress
        self._samples: deque[_Sample] = deque()
        self._clocks = progress.clocks.copy()
        self._work_left_s = 0.0
        self._reading_began_s: float | None = None

    def observe(self) -> None:
        """Call it only once every site has been reported, or loading would pass for work."""
        progress, samples, now_s = self._progress, self._samples, self._progress.work.computed_s
        if self._reading_began_s is None and np.array_equal(progress.clocks, self._step_counts):
            self._reading_began_s = now_s
        if samples and now_s - samples[-1].at_s < SAMPLE_EVERY_S:
            return
        chain = progress.chain()
        gate_costs_s = np.pad(chain.gate_costs_s(chain.bonds), 1)
        step_costs_s = (gate_costs_s[:-1] + gate_costs_s[1:]) / 4  # A gate is a step of two sites.
        new_work_s = float((progress.clocks - self._clocks) @ step_costs_s)
        work_done_s = samples[-1].work_done_s + new_work_s if samples else 0.0
        samples.append(_Sample(now_s, work_done_s, float(step_costs_s.sum())))
        while len(samples) > 2 and now_s - samples[0].at_s > WINDOW_S:
            samples.popleft()
        self._clocks = progress.clocks.copy()
        gates_left_s = (self._step_counts - progress.clocks) @ step_costs_s
        self._work_left_s = float(gates_left_s + chain.reading_costs_s.sum())

    def stage(self) -> Stage:
        """Of a run that has loaded its sites, and has yet to finish its last reading."""
        progress, samples = self._progress, self._samples
        if self._reading_began_s is not None:
            done, spent_s = progress.reading_done, progress.work.computed_s - self._reading_began_s
            return Stage("reading", done, spent_s * (1 - done) / done if done > 0.05 else None)
        done = float(progress.clocks.sum() / max(1, self._step_counts.sum()))
        if not samples or samples[-1].work_done_s == samples[0].work_done_s:
            return Stage("gates", done)
        first, middle, last = samples[0], samples[(len(samples) - 1) // 2], samples[-1]
        work_per_s = (last.work_done_s - first.work_done_s) / (last.at_s - first.at_s)
        is_slowing = last.layer_cost_s > GROWTH * middle.layer_cost_s
        return Stage("gates", done, self._work_left_s / work_per_s, is_slowing)
