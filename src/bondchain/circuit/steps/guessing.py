"""Where the steps of a circuit end, if the user has not marked that. See layers.py for the words.

A step is taken to end only where one of these shows it. Anything else is refused.

    a pattern       The circuit is one shape, repeated a whole number of times. Each is a step.
    plain layers    Each layer is a step. Layers alternate between two shapes, or no pair is in two of them,
                    or they are passes over the even and the odd bonds in turn, which may leave some out.

These rules are closed. They decide the order of a dynamic circuit's draws, so a change to them changes seeded
shots. A circuit that they refuse needs a barrier or a loop. See journal/compiler/where-to-read.md.
"""

import math
from collections.abc import Hashable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property

import numpy as np

from bondchain.circuit.dynamic.events import mirrored, on_left
from bondchain.circuit.operations import NONE, first_equal
from bondchain.circuit.refusals import Refusal
from bondchain.circuit.steps.half_steps import PairGates, are_joined_halves
from bondchain.circuit.steps.layers import (
    DRAWS_FROM_STATE,
    Layers,
    has_one_division,
    has_period,
    marks_within,
)
from bondchain.mps.tensor import Array

_MOST_TRIED_PERIODS = 16  # Of a circuit's exact gates. Each try goes through all layers.
_MOST_TRIED_PAIRS = 8  # For joined half steps. Each try goes through all gates.
_ZERO = 1e-12  # In a matrix, but for rounding.


class GuessedSteps(Layers):
    def longest_step(self) -> int:
        """In layers. Parts of a step may have one shape, so the period of the gates themselves goes first."""
        count = self.period(self.gates)
        if not count and self.step_layers:
            count = max(map(self.period, self._under_a_ramp()))
        if layer_count := int(np.searchsorted(self.firsts, count)) or self.step_layers:
            return layer_count
        steps = (math.lcm(2, period) for _, period in self._rough_layers)
        return max((step for step in steps if self.layer_count % step == 0), default=2)

    def _under_a_ramp(self) -> Iterator[Array]:
        """The shapes, with what stays the same from step to step while the angles of two-qubit gates change.

        That is where their matrices have zeros, and how far back the same gate last stood, as in the two
        halves of a step of second order.
        """
        gates = self.gates[self.pairs]
        order = np.argsort(firsts := first_equal(gates), kind="stable")
        distances = np.zeros(len(gates), int)
        distances[order[1:]] = np.diff(order) * (np.diff(firsts[order]) == 0)
        for kinds in first_equal(abs(self.matrices) > _ZERO)[self.numbers[self.pairs]], distances:
            rows = self.shapes.copy()
            rows[self.pairs, 2] = kinds
            yield rows

    def all_ends(self) -> Array:
        """The places after the shortest steps that can be shown, and after the longest.

        One pass along the chain has none if it has distant gates, or draws from the state. A barrier after
        each gate would then square its cost, in swaps or in staircases.
        """
        found, qubits = [self.barriers[:0]], self.shapes[self.pairs, :2]
        is_distant = np.any(abs(qubits[:, 0] - qubits[:, 1]) > 1)
        is_costly = is_distant or np.any(self.shapes[self.body, 2] == DRAWS_FROM_STATE)
        if self.step_layers or self.is_brickwork() or not is_costly:
            for every_layers in {1, 2, self.step_layers or 1, self.longest_step()}:
                with suppress(Refusal):
                    found.append(self.places(every_layers, "", is_read=False))
        return np.unique(np.concatenate(found))

    def places(self, every_layers: int, fix: str, is_read: bool = True) -> Array:
        """The place after every so many layers, but none after the last layer.

        Unless the state `is_read` there, a reset that could be in either step is taken to end the first.
        """
        if (marked := self.marked_places(every_layers)) is not None:
            return marked
        self._check_steps_end(every_layers, fix)
        ends, starts = self.gaps(every_layers)
        has_gap = ends < starts
        # A pass moves one-qubit gates from step to step. Those of the last step then trail the circuit.
        if (has_gap.any() or self.body.stop < len(self.shapes)) and self.may_be_reordered():
            raise Refusal(
                "the circuit cannot be read between its layers: its gates are in the order that a transpiler "
                "gives them, so the one-qubit gates of two steps may be mixed.",
                fix,
            )
        if every_layers % 2 == 0 and self._has_kicks_out_of_step():
            raise Refusal(
                "the circuit's one-qubit gates come only after odd numbers of layers. Its first step may "
                "lack a layer, so it is unclear where a step ends.",
                fix,
            )
        closing_count = self._closing_count(ends[has_gap], starts[has_gap], is_read) if has_gap.any() else 0
        places = ends + (closing_count or 0) * has_gap
        _, barrier_counts = marks_within(self.barriers, ends, starts)
        if closing_count is None or not np.isin(places[barrier_counts > 0], self.barriers).all():
            raise Refusal(
                "the circuit cannot be read between its layers: the one-qubit gates there could end one step "
                "or begin the next.",
                fix,
            )
        return np.asarray(places)

    def _check_steps_end(self, every_layers: int, fix: str) -> None:
        step = self.step_layers
        if self.is_brickwork():
            if self._has_only_whole_kicks():
                step = math.gcd(2, every_layers)
            elif not step and has_period(self.shapes[self.body], self.starts[2] - self.starts[0]):
                step = 2
        elif self.has_passes and self._has_only_whole_kicks():
            step = math.gcd(2, every_layers)
        elif not step and self._has_only_whole_kicks() and self._is_one_pass():
            step = 1
        if not step:
            raise Refusal(
                "the circuit cannot be read between its layers: it does not repeat one pattern of gates, "
                "so it is unclear where a step ends. A transpiler leaves a circuit so.",
                fix,
            )
        if every_layers % step:
            raise Refusal(
                f"a step of this circuit has {step:,} layers, so a point every {every_layers:,} would "
                "fall inside a step.",
                f"read every {step * math.ceil(every_layers / step):,} layers, or {fix}",
            )
        _, counts = marks_within(
            self.inner_barriers, self.ends[step - 1 : -1 : step], self.starts[step::step]
        )
        if len(self.inner_barriers) and not counts.any():
            raise Refusal(
                f"a point every {every_layers:,} layers would fall between the circuit's barriers, and those "
                "are not where its pattern of gates ends.",
                fix,
            )
        if every_layers > 1 and self._begins_out_of_step():
            raise Refusal(
                "the circuit's first layer is unlike those that it repeats. It may prepare a state or be "
                "half a step, so it is unclear where a step ends.",
                fix,
            )

    def _is_one_pass(self) -> bool:
        """Is no pair in two layers, as in a chain of gates that makes a GHZ state?"""
        qubits = self.shapes[self.pairs, :2]
        layers = np.searchsorted(self.firsts, np.arange(len(qubits)), "right")
        is_once = np.array_equal(layers, layers[first_equal(np.sort(qubits))])
        return is_once and has_one_division(qubits, self.firsts)

    def _has_only_whole_kicks(self) -> bool:
        """Do all one-qubit gates lie in gaps, and have all gaps that are not empty the same shape?"""
        if np.sum(self.ends - self.starts) > len(self.pairs):
            return False
        lengths = self.starts[1:] - self.ends[:-1]
        lengths = lengths[lengths > 0]
        between = self.shapes[self.body]
        kicks = between[between[:, 1] == NONE]
        return len(lengths) == 0 or (has_period(lengths, 1) and has_period(kicks, lengths[0]))

    def _begins_out_of_step(self) -> bool:
        """Do the inner layers repeat, but not from the first layer on?

        So it is after a layer that makes singlets, and where the half steps of second order are joined.
        """
        kinds = self._layer_kinds
        if (period := _inner_period(kinds)) and kinds[0] != kinds[period]:
            return True
        if self.layer_count % 2 == 0:
            return False
        is_unlike = any(sets[0].isdisjoint(sets[at]) for sets, at in self._rough_layers)
        return is_unlike or self._has_joined_half_steps()

    def _has_joined_half_steps(self) -> bool:
        """Is it brickwork that has them on the pairs of its first layer?"""
        if self.layer_count < 5 or self.step_layers or not (self.has_passes or self.is_brickwork()):
            return False
        pairs = np.unique(np.sort(self.shapes[self.pairs[: self.firsts[1]], :2]), axis=0)
        return are_joined_halves(
            [*map(self._every_second_layer, pairs[:_MOST_TRIED_PAIRS])], self.layer_count // 2 + 1
        )

    def _every_second_layer(self, pair: Array) -> PairGates:
        """What the first, the third, ... layer does to these two qubits."""
        first, second, kind = self.shapes.T
        is_on_pair = np.isin(first, pair) & np.isin(second, [*pair, NONE]) & (kind == 0)
        places = np.flatnonzero(is_on_pair)
        layers = np.searchsorted(self.starts, places, "right") - 1
        is_inside = (layers % 2 == 0) & (places < self.ends[layers])
        matrices = []
        for place in places[is_inside].tolist():
            matrix = self.matrices[self.numbers[place]]
            if second[place] == NONE:
                matrix = on_left(matrix[:2, :2])
            matrices.append(matrix if first[place] == pair[0] else mirrored(matrix))
        return PairGates(np.reshape(matrices, (-1, 4, 4)), layers[is_inside] // 2)

    def _has_kicks_out_of_step(self) -> bool:
        """Might steps of brickwork end at its kicks, though all of those follow an odd number of layers?

        Else each kick is in the middle of a step. Then the layers make whole steps, and the ends of the
        circuit hold no further kick. If there is no pattern, any gates of a kick's shape may be one.
        """
        layers = np.flatnonzero(self.ends[:-1] < self.starts[1:])  # Those that a kick follows, from 0.
        if len(layers) == 0 or np.any(layers % 2) or not (self.has_passes or self.is_brickwork()):
            return False
        rows = self.gates if self.step_layers else self.shapes
        least, most = self._closing_bounds(
            rows, rows[None, self.ends[layers[0]] : self.starts[layers[0] + 1]]
        )
        return self.layer_count % 2 == 1 or least <= most

    @cached_property
    def _rough_layers(self) -> list[tuple[list[frozenset[int]], int]]:
        """What may still repeat in brickwork that leaves out gates or changes them, each with its period.

        That is the set of each layer's matrices, or that of their patterns of zeros, or neither. With each
        goes whether a kick follows the layer.
        """
        if self.step_layers or not (self.has_passes or self.is_brickwork()):
            return []
        has_kick = np.append(self.ends[:-1] < self.starts[1:], False)
        kicks = np.repeat(has_kick, np.diff(self.firsts, append=len(self.pairs)))
        zeros = first_equal(abs(self.matrices) > _ZERO)[self.numbers[self.pairs]]
        found = []
        for kinds in self.gates[self.pairs, 2], zeros, 0:
            sets = [frozenset(each.tolist()) for each in np.split(2 * kinds + kicks, self.firsts[1:])]
            if period := _inner_period(_numbered(sets)):
                found.append((sets, period))
        return found

    @cached_property
    def _layer_kinds(self) -> Array:
        """Equal numbers for layers that have exactly the same gates."""
        bounds = zip(self.starts, self.ends, strict=True)
        return _numbered(self.gates[start:end].tobytes() for start, end in bounds)

    def _closing_count(self, gap_starts: Array, gap_ends: Array, is_read: bool) -> int | None:
        """How many gates of these gaps, which all have one shape, end a step. The rest begin the next.

        The ends of the circuit tell. What ends a step also follows the last layer, and what begins one also
        comes before the first. Gates are compared exactly and, if that fails under a ramp, by their shape.
        """
        length = int(gap_ends[0] - gap_starts[0])
        places = gap_starts[:, None] + np.arange(length)
        for rows in self.gates, *([] if self._has_constant_kick(length) else [self._shapes_and_kinds()]):
            least, most = self._closing_bounds(rows, rows[places])
            if least > most:
                most = self._most_with_final_measurements(rows, places)
            if least > most:
                least = self._least_with_skipped_resets(rows, places, least)
            if least <= most:  # The count is known if its bounds meet.
                is_known = least == most and not (is_read and self._least_as_written(rows, places) < most)
                return most if is_known else None
        return None

    def _least_as_written(self, rows: Array, places: Array) -> int:
        """The fewest gates of each gap that can end a step, with the skipped resets back in their places."""
        resets, length = places[0, self.is_like_skipped[places[0]]], int(places.shape[1])
        if len(resets) == 0:
            return length
        # If the steps have no barriers, what comes before one prepares the state.
        barrier_count = 0 if len(self.inner_barriers) else np.sum(self.barriers <= self.body.start)
        early = (each for each in self.skipped_resets if each.place <= self.body.start)
        skipped = [each for each in early if each.barrier_count >= barrier_count]
        put_back = np.tile(rows[resets[-1]], (len(skipped), 1))
        put_back[:, 0] = [each.qubit for each in skipped]
        opening = np.insert(rows[: self.body.start], [each.place for each in skipped], put_back, axis=0)
        return length - _shared_length(rows[places[:, ::-1]], opening[::-1])

    def _closing_bounds(self, rows: Array, gaps: Array) -> tuple[int, int]:
        """The fewest and the most gates of each gap that the two ends of the circuit allow to end a step."""
        opening_count = _shared_length(gaps[:, ::-1], rows[: self.body.start][::-1])
        return gaps.shape[1] - opening_count, _shared_length(gaps, rows[self.body.stop :])

    def _most_with_final_measurements(self, rows: Array, places: Array) -> int:
        """The upper of those bounds again. If the last step's measurements are final, they have no rows."""
        others = np.flatnonzero(~self.is_like_final[places].all(axis=0))
        closing = rows[self.body.stop :][~self.is_like_final[self.body.stop :]]
        return int(np.append(others, places.shape[1])[_shared_length(rows[places[:, others]], closing)])

    def _least_with_skipped_resets(self, rows: Array, places: Array, least: int) -> int:
        """The lower again. The first step's resets have no rows, if no gate on their qubits precedes them."""
        is_skipped = self.is_like_skipped[places].all(axis=0)
        others, opening = np.flatnonzero(~is_skipped)[::-1], rows[: self.body.start][::-1]
        shared = _shared_length(rows[places[:, others]], opening)
        first = int(np.append(others, -1)[shared]) + 1
        reset_qubits = rows[places[0, first:][is_skipped[first:]], 0]
        return least if np.isin(reset_qubits, opening[shared:, 0]).any() else first

    def _shapes_and_kinds(self) -> Array:
        """Here a measurement, a reset and a channel do not pass for each other."""
        return np.column_stack([self.shapes, self.is_measurement, self.is_reset])

    def _has_constant_kick(self, length: int) -> bool:
        """Are there several gaps of this length, all with exactly the same gates?"""
        starts = self.ends[:-1][self.starts[1:] - self.ends[:-1] == length]
        return len(starts) > 1 and has_period(self.gates[starts[:, None] + np.arange(length)], 1)


def _numbered(items: Iterable[Hashable]) -> Array:
    """Equal numbers for equal items."""
    known: dict[Hashable, int] = {}
    return np.array([known.setdefault(item, len(known)) for item in items])


def _inner_period(kinds: Array) -> int:
    """That of all layers but the first and the last, or 0 if none is found."""
    inner = kinds[1:-1]
    periods = np.flatnonzero(inner[: 2 * len(inner) // 3 + 1] == inner[:1])[1:]
    return next((int(each) for each in periods[:_MOST_TRIED_PERIODS] if has_period(inner, each)), 0)


def _shared_length(gaps: Array, wanted: Array) -> int:
    """How many of the first gates of every gap are the first gates of `wanted`."""
    count = min(gaps.shape[1], len(wanted))
    return int(np.sum(np.cumprod(np.all(gaps[:, :count] == wanted[:count], axis=(0, 2)))))
