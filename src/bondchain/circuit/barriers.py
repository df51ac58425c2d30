"""Where a circuit may be read before its end.

The layers of a program are not states of the user's circuit: the compiler folds one-qubit gates into their
neighbours, swaps distant qubits together, and moves every gate as early as it can go. None of that crosses a
barrier. So a compiled program is read only at its barriers, and this module places them before anything is
fused, at points that the user can name: the circuit's own barriers, or the ends of its steps (steps.py).

Barriers also decide the order and the places of a dynamic circuit's draws, and so its outcomes. Such a
circuit keeps all its own and gets one after each step, read or not, so that reading leaves each shot as it
was. It can be read nowhere else.
"""

import math
from typing import NamedTuple

import numpy as np

from bondchain.circuit.dynamic.events import EventList
from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import Refusal
from bondchain.circuit.steps import Steps
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring
from bondchain.readout.request import FIDELITY_CHECK_LAYERS, FIDELITY_CHECKS, MAX_POINTS

_USE_BARRIERS = "put a barrier after each step, before any transpiling"


class Marked(NamedTuple):
    """A circuit with the barriers that its readings need."""

    operations: Operations
    is_read: Array  # For each barrier. Only a dynamic circuit has any that are not.
    # These two say what the barriers that are read stand for, as in the program's header.
    every_layers: int | None = None
    every_barriers: int = 1


def place_barriers(
    operations: Operations, events: EventList | None, wiring: Wiring, options: CompileOptions
) -> Marked:
    is_barrier = operations.rows[:, 0] == NONE
    own = np.flatnonzero(is_barrier) - np.arange(np.sum(is_barrier))  # How many gates come before each.
    if not options.counts_layers and not events and (options.keep_barriers or len(own) == 0):
        return Marked(operations, np.full(len(own), options.keep_barriers))

    gates = Operations(operations.rows[~is_barrier], operations.matrices)
    points, every_layers, every_barriers = own[:0], None, 1
    added = own[:0]
    if options.counts_layers or events:
        steps = Steps(gates, own, events, wiring.measured_qubits)
        if options.counts_layers:
            points, every_layers, every_barriers = _points(steps, own, options)
        added = np.setdiff1d(steps.all_ends() if events else points, own)
    places, is_read = points, np.ones(len(points), bool)
    if events or options.keep_barriers:
        places = np.sort(np.append(own, added))
        if not np.isin(points, places).all():
            raise Refusal(
                "reading between these layers would change the order of the circuit's draws, so a trajectory "
                "would not be that shot of a job that does not read there.",
                f"{_USE_BARRIERS}, and read at the barriers.",
            )
        is_read = np.isin(places, own) & options.keep_barriers
        # Of several barriers at one place, each point takes the next.
        repeats = np.arange(len(points)) - np.searchsorted(points, points)
        is_read[np.searchsorted(places, points) + repeats] = True
    rows = np.insert(gates.rows, places, (NONE, NONE, 0), axis=0)
    return Marked(Operations(rows, operations.matrices), is_read, every_layers, every_barriers)


def fill_idle_steps(
    operations: Operations, events: EventList | None, is_all_measured: bool
) -> tuple[Operations, EventList | None]:
    """Two barriers with no gate between them would be one point of a series. So an identity stands in.

    Not before the last barrier if every qubit has a final measurement, as `measure_all` adds that one.
    """
    is_barrier = operations.rows[:, 0] == NONE
    seconds = np.flatnonzero(is_barrier[:-1] & is_barrier[1:]) + 1
    if is_all_measured:
        seconds = seconds[seconds < len(is_barrier) - 1]
    if len(seconds) == 0:
        return operations, events
    if events:
        places = seconds - np.cumsum(is_barrier)[seconds - 1]
        shifts = np.searchsorted(places, [write.row for write in events.rewrites], "right").tolist()
        shifted = zip(events.rewrites, shifts, strict=True)
        events = events._replace(rewrites=[write._replace(row=write.row + by) for write, by in shifted])
    rows = np.insert(operations.rows, seconds, (0, NONE, len(operations.matrices)), axis=0)
    return Operations(rows, np.concatenate([operations.matrices, [np.diag([1, 1, 0, 0])]])), events


def _points(steps: Steps, barriers: Array, options: CompileOptions) -> tuple[Array, int | None, int]:
    """The places to read, with `every_layers` and `every_barriers`."""
    if (every_layers := options.every_layers) is not None:
        _check_spacing(every_layers, steps.layer_count)
        return steps.places(every_layers, f"{_USE_BARRIERS}, and read at the barriers."), every_layers, 1
    if len(steps.inner_barriers) > 1:  # A single barrier more likely ends the preparation than a step.
        stride = math.ceil(len(barriers) / FIDELITY_CHECKS)
        return barriers[stride - 1 :: stride], None, stride
    step = steps.longest_step()
    every_layers = step * math.ceil(max(FIDELITY_CHECK_LAYERS, steps.layer_count / FIDELITY_CHECKS) / step)
    fix = f"{_USE_BARRIERS}. The run can then stop at one of them."
    return steps.places(every_layers, fix), every_layers, 1


def _check_spacing(every_layers: int, layer_count: int) -> None:
    if not 0 < every_layers < 2**63:
        raise Refusal(f"cannot read every {every_layers} layers.", "choose a number of 1 or more.")
    if layer_count > every_layers * (MAX_POINTS - 1):
        raise Refusal(
            f"the circuit has {layer_count:,} layers, and a time series may have {MAX_POINTS:,} points.",
            f"read every {math.ceil(layer_count / (MAX_POINTS - 1)):,} layers or more. In a sweep along "
            "the chain each gate is a layer; there, put a barrier after each step, and read at those.",
        )
