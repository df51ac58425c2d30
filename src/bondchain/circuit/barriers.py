"""Where a circuit may be read before its end.

The layers of a program are not states of the user's circuit: the compiler folds one-qubit gates into their
neighbours, swaps distant qubits together, and moves every gate as early as it can go. None of that crosses a
barrier. So a compiled program is read only at its barriers, and this module places them before anything is
fused, at points that the user can name. Where that would take a guess, it refuses.

A *layer* of a circuit is a run of two-qubit gates, in written order, on pairs that do not overlap. Further
gates on one of those pairs belong to it too. A *gap* is the one-qubit gates between two layers. The *shape*
of some gates is the qubits that they act on, whatever their angles. See journal/compiler/where-to-read.md.
"""

import math

import numpy as np

from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import Refusal
from bondchain.mps.tensor import Array
from bondchain.readout.request import FIDELITY_CHECK_LAYERS, FIDELITY_CHECKS, MAX_POINTS

_USE_BARRIERS = "put a barrier after each step, before any transpiling"


def place_barriers(operations: Operations, options: CompileOptions) -> tuple[Operations, int | None, int]:
    """The circuit with the barriers that its readings need, and `every_layers` and `every_barriers`.

    Those two say what the barriers stand for, as in the program's header.
    """
    if not options.counts_layers:
        return operations, None, 1
    is_barrier = operations.rows[:, 0] == NONE
    barriers = np.flatnonzero(is_barrier) - np.arange(np.sum(is_barrier))  # How many gates come before each.
    circuit = _Layers(Operations(operations.rows[~is_barrier], operations.matrices), barriers)

    every_layers, every_barriers = options.every_layers, 1
    if every_layers is not None:
        places = circuit.series_places(every_layers)
        if options.keep_barriers:
            places = np.append(barriers, np.setdiff1d(places, barriers))
    elif circuit.is_divided_by_barriers():
        every_barriers = math.ceil(len(barriers) / FIDELITY_CHECKS)
        places = barriers[every_barriers - 1 :: every_barriers]
    else:
        every_layers = circuit.layers_between_checks()
        places = circuit.places(every_layers, fix=f"{_USE_BARRIERS}. The run can then stop at one of them.")
    rows = np.insert(circuit.rows, places, (NONE, NONE, 0), axis=0)
    return Operations(rows, operations.matrices), every_layers, every_barriers


class _Layers:
    """A circuit as it was written. A *place* in it is the number of gates that come before."""

    def __init__(self, operations: Operations, barriers: Array) -> None:
        self.rows, self._matrices, self._barriers = operations.rows, operations.matrices, barriers
        self._starts, self._ends = _layer_bounds(self.rows)
        self._count = len(self._starts)

    def is_divided_by_barriers(self) -> bool:
        """A single barrier more likely ends the preparation than a step."""
        if self._count == 0:
            return False
        return bool(np.sum((self._starts[0] < self._barriers) & (self._barriers < self._ends[-1])) > 1)

    def layers_between_checks(self) -> int:
        """For a run that may stop early: whole steps, if the circuit has steps."""
        step = self._step_layers() or 1
        return step * math.ceil(max(FIDELITY_CHECK_LAYERS, self._count / FIDELITY_CHECKS) / step)

    def series_places(self, every_layers: int) -> Array:
        if not 0 < every_layers < 2**63:
            raise Refusal(f"cannot read every {every_layers} layers.", "choose a number of 1 or more.")
        if self._count > every_layers * (MAX_POINTS - 1):
            raise Refusal(
                f"the circuit has {self._count:,} layers, and a time series may have {MAX_POINTS:,} points.",
                f"read every {math.ceil(self._count / (MAX_POINTS - 1)):,} layers or more. In a sweep along "
                "the chain each gate is a layer; there, put a barrier after each step, and read at those.",
            )
        return self.places(every_layers, fix=f"{_USE_BARRIERS}, and read at the barriers.")

    def places(self, every_layers: int, fix: str) -> Array:
        """The place after every so many layers, but none after the last layer."""
        ends = self._ends[every_layers - 1 : -1 : every_layers]
        starts = self._starts[every_layers::every_layers]
        next_barriers = np.append(self._barriers, len(self.rows) + 1)[np.searchsorted(self._barriers, ends)]
        if np.all(next_barriers <= starts):  # The user has marked each place, or there is none.
            return np.asarray(next_barriers)

        if not self._has_only_whole_kicks():
            step = self._step_layers()
            if step is None:
                raise Refusal(
                    "the circuit cannot be read between its layers: it does not repeat one pattern of gates, "
                    "so it is unclear where a step ends. A transpiler leaves a circuit so.",
                    fix,
                )
            if every_layers % step:
                raise Refusal(
                    f"a step of this circuit has {step:,} layers, so a point every {every_layers:,} would "
                    "fall inside a step, where qubits may be turned into another basis.",
                    f"read every {step * math.ceil(every_layers / step):,} layers, or {fix}",
                )
        has_gap = ends < starts
        if not has_gap.any():
            return ends
        closing_count = self._closing_count(ends[has_gap], int(np.max(starts - ends)))
        if closing_count is None:
            raise Refusal(
                "the circuit cannot be read between its layers: the one-qubit gates there could end one step "
                "or begin the next.",
                fix,
            )
        return np.asarray(ends + closing_count * has_gap)

    def _has_only_whole_kicks(self) -> bool:
        """Do all one-qubit gates lie in gaps, and have all gaps that are not empty the same shape?"""
        if np.sum(self._ends - self._starts) > np.sum(self.rows[:, 1] != NONE):
            return False
        lengths = self._starts[1:] - self._ends[:-1]
        lengths = lengths[lengths > 0]
        if len(lengths) == 0:
            return True
        between = self.rows[self._starts[0] : self._ends[-1]]
        kicked = between[between[:, 1] == NONE, 0]
        return bool(np.all(lengths == lengths[0]) and np.all(kicked[lengths[0] :] == kicked[: -lengths[0]]))

    def _step_layers(self) -> int | None:
        """The number of layers after which the circuit's shape repeats, if it does."""
        if self._count < 2:
            return None
        shape = self.rows[self._starts[0] : self._ends[-1], :2]
        text, row_bytes = shape.tobytes(), shape[0].nbytes
        # With two steps or more, the first third of the shape comes again one step later.
        step_bytes = text.find(text[: max(1, len(shape) // 3) * row_bytes], row_bytes)
        (layers,) = np.nonzero((self._starts - self._starts[0]) * row_bytes == step_bytes)
        return int(layers[0]) if len(layers) and text.startswith(text[step_bytes:]) else None

    def _closing_count(self, gap_starts: Array, length: int) -> int | None:
        """How many gates of these gaps, which all have one shape, end a step. The rest begin the next.

        The ends of the circuit tell. What ends a step also follows the last layer, and what begins one also
        comes before the first. Gates are compared exactly and, if that fails, as in a ramp, by their shape.
        """
        gaps = self.rows[gap_starts[:, None] + np.arange(length)]
        opening, closing = self.rows[: self._starts[0]], self.rows[self._ends[-1] :]
        for is_exact in True, False:  # The count is known if its upper and lower bounds meet.
            most = self._shared_length(gaps, closing, is_exact)
            least = length - self._shared_length(gaps[:, ::-1], opening[::-1], is_exact)
            is_like_the_end = is_exact and most == len(closing) == length
            if least == most or is_like_the_end:
                return most
            if least < most:
                break
        return None

    def _shared_length(self, gaps: Array, wanted: Array, is_exact: bool) -> int:
        """How many of the first gates of every gap are the first gates of `wanted`."""
        count = min(gaps.shape[1], len(wanted))
        agrees = gaps[0, :count, 0] == wanted[:count, 0]
        wanted_matrices = self._matrices[wanted[:count, 2]]
        for gap in gaps if is_exact else ():
            agrees &= np.all(self._matrices[gap[:count, 2]] == wanted_matrices, axis=(1, 2))
        return int(np.sum(np.cumprod(agrees)))


def _layer_bounds(rows: Array) -> tuple[Array, Array]:
    """For each layer, the place before its first two-qubit gate, and the place after its last."""
    places = np.flatnonzero(rows[:, 1] != NONE)
    starts: list[int] = []  # Which of those gates begin a new layer.
    partners: dict[int, int] = {}  # The pairs of the present one.
    for number, (first, second) in enumerate(zip(rows[places, 0].data, rows[places, 1].data, strict=True)):
        if first in partners or second in partners:
            if partners.get(first) == second:
                continue
            starts.append(number)
            partners.clear()
        partners[first], partners[second] = second, first
    later = np.array(starts, int)
    return np.append(places[:1], places[later]), np.append(places[later - 1], places[-1:]) + 1
