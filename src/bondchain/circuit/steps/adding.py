"""The pass that adds marks: the points at which to read, and the ends of a dynamic circuit's steps."""

import math

import numpy as np

from bondchain.circuit.dynamic.events import EventList
from bondchain.circuit.operations import Operations
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import Refusal
from bondchain.circuit.steps.guessing import GuessedSteps
from bondchain.circuit.steps.marks import Marks
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring
from bondchain.readout.request import FIDELITY_CHECK_LAYERS, FIDELITY_CHECKS, MAX_POINTS

USE_BARRIERS = "put a barrier after each step, before any transpiling"


def add_steps(
    gates: Operations, marks: Marks, events: EventList | None, wiring: Wiring, options: CompileOptions
) -> Marks:
    """A dynamic circuit gets the same ends of steps whatever is read, so that reading changes no shot."""
    if not (options.counts_layers or events):
        return marks
    steps = GuessedSteps(gates, marks, events, wiring.measured_qubits)
    step_ends = steps.all_ends() if events else None
    if options.every_layers and options.every_layers > 0:  # Any other is refused with the request.
        steps.follow_marks(options.every_layers)
    if options.counts_layers:
        readable = np.delete(marks.barriers, events.hidden_barriers if events else ())
        points, every_layers, every_barriers = _points(steps, readable, options)
        marks = marks._replace(points=points, every_layers=every_layers, every_barriers=every_barriers)
        if options.every_layers and len(gates.rows):
            marks = marks._replace(ends_between_points=bool(steps.layer_count % options.every_layers))
            marks = marks._replace(is_only_a_kick=not steps.layer_count)
    return marks._replace(step_ends=marks.points if step_ends is None else step_ends)


def _points(steps: GuessedSteps, barriers: Array, options: CompileOptions) -> tuple[Array, int | None, int]:
    """The places to read, with `every_layers` and `every_barriers`."""
    if (every_layers := options.every_layers) is not None:
        _check_spacing(every_layers, steps.layer_count)
        return steps.places(every_layers, f"{USE_BARRIERS}, and read at the barriers."), every_layers, 1
    if len(steps.inner_barriers) > 1:  # A single barrier more likely ends the preparation than a step.
        stride = math.ceil(len(barriers) / FIDELITY_CHECKS) or 1
        return barriers[stride - 1 :: stride], None, stride
    step = steps.longest_step()
    every_layers = step * math.ceil(max(FIDELITY_CHECK_LAYERS, steps.layer_count / FIDELITY_CHECKS) / step)
    fix = f"{USE_BARRIERS}. The run can then stop at one of them."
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
