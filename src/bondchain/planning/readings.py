"""What a reading takes. It is really made, on the states of some trials, and its time is scaled from those.

The smallest state shows the overhead. On the largest, the kernel counts the multiplications, which unlike times
scale exactly: as a site's entries for the vectors of samples and amplitudes, and as a gate's for all else.
"""

import time
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.cost import COST_TERMS_S, TERMS_PER_S, gate_cost_s, site_bytes
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array
from bondchain.mps.watch import Watch
from bondchain.planning.trials import TimedCores, Trial
from bondchain.protocol.placement.forecast import READING_GATES
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.readout.steps import Step, StepDone, WalkState
from bondchain.readout.walks import VectorWalk

MOST_TIMED_SHOTS = 512
LEAST_TERMS = 2**24  # The kernel tells of its multiplications four million at a time, so fewer are no count.
WIDE_ENOUGH = 256  # A reading of wider bonds goes no other way.
VECTOR_S_PER_BYTE = 1e-11  # Of one sample. It serves, as READING_GATES does, until a wide state is timed.


class ReadingCost(NamedTuple):
    """Each array has two entries: for all but the vectors, and for the vectors."""

    fixed_s: Array  # This is mostly Python's, so threads do not shorten it.
    slopes: Array  # Modelled seconds, by the `sizes_to_read`.


def sizes_to_read(dimensions: Array, fills: Array) -> Array:
    """Of a state, or of one in each row: the modelled cost of a gate on each site, and its bytes."""
    left, right = dimensions[..., :-1], dimensions[..., 1:]
    return np.stack([gate_cost_s(left, right, fills), site_bytes(left, right, fills)], axis=-1).sum(axis=-2)


class _TimedReader(Reader):
    def start_timing(self, watch: Watch) -> None:
        self._watch, self.spent_s, self.term_counts, self.share_done = watch, np.zeros(2), np.zeros(2), 0.0

    def run(self, step: Step, threads: int = 1) -> StepDone:
        count_before, piece = self._watch.term_count, step.piece
        done = super().run(step, threads)
        reading, body = self.reading(piece.purpose, piece.layer), piece.body
        kind = int(isinstance(body, WalkState) and isinstance(reading.plan.walks[body.walk], VectorWalk))
        self.spent_s[kind] += done.cpu_s
        self.term_counts[kind] += self._watch.term_count - count_before
        self.share_done += reading.progress(step, done)
        return done


def time_reading(
    program: Program, request: Request, layer: int, trials: Sequence[Trial], limit_s: float
) -> ReadingCost:
    """The one that is made at this layer, on ever larger states for as long as there is time."""
    deadline_s, shots = time.monotonic() + limit_s, min(request.shots, MOST_TIMED_SHOTS)
    reader = _TimedReader(program, replace(request, shots=shots, stop_below_fidelity=None))
    scale = np.array([1, request.shots / shots if shots else 1])
    slopes = np.array([READING_GATES, VECTOR_S_PER_BYTE * (request.shots + len(request.amplitudes))])
    fixed_s = None
    states = [(sizes_to_read(each.dimensions[-1], each.fills[-1]), each) for each in trials]
    for sizes, trial in sorted(states, key=lambda state: state[0].item(0)):
        with TimedCores(1, limit_s if fixed_s is None else deadline_s - time.monotonic()) as core:
            reader.start_timing(core.watch)
            read(reader, layer, trial.sites, on_step=core.check_time)
        is_whole = reader.share_done > 0.99
        if is_whole or (fixed_s is None and reader.share_done):
            left, right = trial.dimensions[-1, :-1], trial.dimensions[-1, 1:]
            cubic_s = COST_TERMS_S[2] * (left * right * (left + right) / 2) @ trial.fills[-1] ** 2
            counted = scale / reader.share_done * reader.term_counts / TERMS_PER_S / [cubic_s, sizes[1]]
            slopes = np.where(reader.term_counts >= LEAST_TERMS, counted, slopes)
            if fixed_s is None:
                fixed_s = np.maximum(scale / reader.share_done * reader.spent_s - slopes * sizes, 0)
        if not is_whole or trial.dimensions[-1].max() >= WIDE_ENOUGH:
            break
    return ReadingCost(np.zeros(2) if fixed_s is None else fixed_s, slopes)
