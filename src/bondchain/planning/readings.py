"""What a reading takes. It is really made, on the states of some trials, and its time is scaled from those.

Samples and amplitudes carry vectors, so their time grows as a site's entries do. All else grows as a gate's.
"""

import time
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.cost import gate_cost_s, site_bytes
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array
from bondchain.planning.trials import CapTrial, TimedCores, narrowed
from bondchain.protocol.placement.forecast import reading_gates
from bondchain.readout.bra import as_bra
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.readout.steps import Step, StepDone, WalkState
from bondchain.readout.walks import VectorWalk

MOST_TIMED_SHOTS = 512
LEAST_SPREAD = 3  # Two states must differ so many times in size, or their times would differ by noise.
LEAST_TELLING_S = 0.01  # A layer of gates that costs less leaves a reading little but its overhead.
WIDE_ENOUGH = 256  # A reading of wider bonds goes no other way.
VECTOR_S_PER_BYTE = 1e-11  # Of one sample. It serves, as `reading_gates` does, until a wide state is timed.


class ReadingCost(NamedTuple):
    """In CPU time. Each array has two entries: for all but the vectors, and for the vectors."""

    fixed_s: Array  # This is mostly Python's, so threads do not shorten it.
    slopes: Array  # By the `sizes_to_read`.


def sizes_to_read(dimensions: Array, fills: Array) -> Array:
    """Of a state, or of one in each row: the modelled cost of a gate on each site, and its bytes."""
    left, right = dimensions[..., :-1], dimensions[..., 1:]
    return np.stack([size(left, right, fills).sum(axis=-1) for size in (gate_cost_s, site_bytes)], axis=-1)


class _TimedReader(Reader):
    def start_timing(self) -> None:
        self.spent_s, self.share_done = np.zeros(2), 0.0

    def run(self, step: Step, threads: int = 1) -> StepDone:
        done, piece = super().run(step, threads), step.piece
        reading, body = self.reading(piece.purpose, piece.layer), piece.body
        kind = int(isinstance(body, WalkState) and isinstance(reading.plan.walks[body.walk], VectorWalk))
        self.spent_s[kind] += done.cpu_s
        self.share_done += reading.progress(step, done)
        return done


def time_reading(
    program: Program,
    request: Request,
    layer: int,
    trials: Sequence[CapTrial],
    bra: Sequence[Site],
    limit_s: float,
) -> ReadingCost:
    """The one that is made at this layer, on ever larger states for as long as there is time."""
    deadline_s, shots = time.monotonic() + limit_s, min(request.shots, MOST_TIMED_SHOTS)
    reader = _TimedReader(program, replace(request, shots=shots, stop_below_fidelity=None))
    scale = np.array([1, request.shots / shots if shots else 1])
    per_gate = reading_gates(reader.is_local)
    slopes = np.array([per_gate, VECTOR_S_PER_BYTE * (request.shots + len(request.amplitudes))])
    timed: list[tuple[Array, Array]] = []  # Sizes and times.
    states = [(sizes_to_read(each.dimensions[-1], each.fills[-1]), each) for each in trials]
    for sizes, trial in sorted(states, key=lambda state: state[0].item(0)):
        if timed and (sizes < LEAST_SPREAD * timed[-1][0]).all():
            continue
        if request.bra_digest:  # If its sites are out of reach, the state stands in for it.
            reader.bra = list(map(as_bra, narrowed(bra or trial.sites, int(trial.dimensions[-1].max()))))
        reader.start_timing()
        with TimedCores(1, deadline_s - time.monotonic() if timed else limit_s) as core:
            read(reader, layer, trial.sites, on_step=core.check_time)
        is_whole = reader.share_done > 0.99
        if is_whole or (reader.share_done and not timed):
            timed.append((sizes, scale * reader.spent_s / reader.share_done))
        if not is_whole or trial.dimensions[-1].max() >= WIDE_ENOUGH:
            break
    if not timed:
        return ReadingCost(np.zeros(2), slopes)

    sizes, spent_s = timed[-1]
    if len(timed) > 1:
        smaller_sizes, smaller_s = timed[-2]
        measured = (spent_s - smaller_s) / np.maximum(sizes - smaller_sizes, sizes / 2)
        slopes = np.maximum(measured, slopes / 4 if sizes[0] >= LEAST_TELLING_S else slopes)
    elif not is_whole:  # So dear a reading is not all overhead.
        slopes = np.maximum(slopes, spent_s / sizes / 4)
    return ReadingCost(np.clip(spent_s - slopes * sizes, 0, timed[0][1]), slopes)
