"""Where the steps of a circuit end, as it was written.

A *layer* is a run of two-qubit gates, in written order, on pairs that do not overlap. Further gates on one of
those pairs belong to it too. A *gap* is the one-qubit gates between two layers. The *shape* of some gates is
the qubits that they act on, whatever their angles. A *place* is a number of gates that come before it.

Layers alone do not show the steps: the last layer of a step would take in gates of the next, if they are on
its pairs or on qubits that it leaves free. So the steps are found first, and no layer crosses the end of one.
A point lies only where one of these shows a step to end. Anything else is refused.

    a barrier       The user has marked the place.
    a pattern       The circuit is one shape, repeated a whole number of times. Each is a step.
    plain layers    Each layer is a step. Layers alternate between two shapes, or no pair is in two of them,
                    or they are passes over the even and the odd bonds in turn, which may leave some out.

See journal/compiler/where-to-read.md.
"""

import math
from collections.abc import Hashable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property

import numpy as np

from bondchain.circuit.dynamic.events import MEASURE, RESET, EventList, is_event, mirrored, on_left
from bondchain.circuit.half_steps import PairGates, are_joined_halves
from bondchain.circuit.operations import NONE, Operations, first_equal
from bondchain.circuit.refusals import Refusal
from bondchain.mps.tensor import Array

_FIRST_LOOK_ROWS = 2**12  # A wrong period nearly always shows within so many.
_MOST_TRIED_PERIODS = 16  # Of a circuit's exact gates. Each try goes through all layers.
_MOST_TRIED_PAIRS = 8  # For joined half steps. Each try goes through all gates.
_ZERO = 1e-12  # In a matrix, but for rounding.
_EVENT, _DRAWS_FROM_STATE = 1, 2  # In the last column of a shape. A gate has 0 there.


class Steps:
    """A circuit without its barriers, the places of those, and the qubits of its final measurements."""

    def __init__(
        self, operations: Operations, barriers: Array, events: EventList | None, sampled: Sequence[int]
    ) -> None:
        self._shapes, self._gates = _described(operations, events)
        self._is_measurement, self._is_reset = (_has(each, operations, events) for each in (MEASURE, RESET))
        # The reader has left out final measurements and needless resets. These rows are their like.
        self._is_like_final = self._is_measurement & np.isin(operations.rows[:, 0], sampled)
        skipped = events.skipped_resets if events else []
        self._is_like_skipped = self._is_reset & np.isin(operations.rows[:, 0], skipped)
        self._barriers, self._matrices, self._numbers = barriers, operations.matrices, operations.rows[:, 2]
        self._pairs = pairs = np.flatnonzero(operations.rows[:, 1] != NONE)  # The two-qubit gates.
        self._body = slice(pairs[0], pairs[-1] + 1) if len(pairs) else slice(0, 0)
        self.inner_barriers = barriers[(self._body.start < barriers) & (barriers < self._body.stop)]

        qubits, self._step_layers = operations.rows[pairs, :2], 0  # That is 0 if there is no pattern.
        self._has_passes = False
        if pattern := self._pattern():
            own_firsts = _first_gates(qubits[:pattern])
            self._step_layers = len(own_firsts)
            self._set_layers((np.arange(0, len(pairs), pattern)[:, None] + own_firsts).ravel())
        else:
            self._set_layers(_first_gates(qubits))
            if len(self.inner_barriers) and not self._is_brickwork():
                self._set_layers(_first_gates(qubits, np.searchsorted(pairs, self.inner_barriers)))
            elif not self._is_brickwork() and len(passes := _passes(qubits)) and not self._may_be_reordered():
                self._has_passes = True
                self._set_layers(passes)

    def _set_layers(self, firsts: Array) -> None:
        """`firsts` numbers, among the two-qubit gates, the first of each layer."""
        self._firsts, self.layer_count = firsts, len(firsts)
        self._starts = self._pairs[firsts]
        self._ends = np.append(self._pairs[firsts[1:] - 1], self._pairs[-1:]) + 1

    def longest_step(self) -> int:
        """In layers. Parts of a step may have one shape, so the period of the gates themselves goes first."""
        count = self._period(self._gates)
        if not count and self._step_layers:
            count = max(map(self._period, self._under_a_ramp()))
        if layer_count := int(np.searchsorted(self._firsts, count)) or self._step_layers:
            return layer_count
        steps = (math.lcm(2, period) for _, period in self._rough_layers)
        return max((step for step in steps if self.layer_count % step == 0), default=2)

    def _under_a_ramp(self) -> Iterator[Array]:
        """The shapes, with what stays the same from step to step while the angles of two-qubit gates change.

        That is where their matrices have zeros, and how far back the same gate last stood, as in the two
        halves of a step of second order.
        """
        gates = self._gates[self._pairs]
        order = np.argsort(firsts := first_equal(gates), kind="stable")
        distances = np.zeros(len(gates), int)
        distances[order[1:]] = np.diff(order) * (np.diff(firsts[order]) == 0)
        for kinds in first_equal(abs(self._matrices) > _ZERO)[self._numbers[self._pairs]], distances:
            rows = self._shapes.copy()
            rows[self._pairs, 2] = kinds
            yield rows

    def all_ends(self) -> Array:
        """The places after the shortest steps that can be shown, and after the longest.

        One pass along the chain has none if it has distant gates, or draws from the state. A barrier after
        each gate would then square its cost, in swaps or in staircases.
        """
        found, qubits = [self._barriers[:0]], self._shapes[self._pairs, :2]
        is_distant = np.any(abs(qubits[:, 0] - qubits[:, 1]) > 1)
        is_costly = is_distant or np.any(self._shapes[self._body, 2] == _DRAWS_FROM_STATE)
        if self._step_layers or self._is_brickwork() or not is_costly:
            for every_layers in {1, 2, self._step_layers or 1, self.longest_step()}:
                with suppress(Refusal):
                    found.append(self.places(every_layers, ""))
        return np.unique(np.concatenate(found))

    def places(self, every_layers: int, fix: str) -> Array:
        """The place after every so many layers, but none after the last layer."""
        ends = self._ends[every_layers - 1 : -1 : every_layers]
        starts = self._starts[every_layers::every_layers]
        marks = np.unique(self._barriers)
        first_marks, mark_counts = _within(marks, ends, starts)
        if np.all(mark_counts == 1):  # The user has marked each place, or there is none.
            return np.asarray(marks[first_marks])

        self._check_steps_end(every_layers, fix)
        has_gap = ends < starts
        # A pass moves one-qubit gates from step to step. Those of the last step then trail the circuit.
        if (has_gap.any() or self._body.stop < len(self._shapes)) and self._may_be_reordered():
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
        closing_count = self._closing_count(ends[has_gap], starts[has_gap]) if has_gap.any() else 0
        places = ends + (closing_count or 0) * has_gap
        if closing_count is None or not np.isin(places[mark_counts > 0], marks).all():
            raise Refusal(
                "the circuit cannot be read between its layers: the one-qubit gates there could end one step "
                "or begin the next.",
                fix,
            )
        return np.asarray(places)

    def _check_steps_end(self, every_layers: int, fix: str) -> None:
        step = self._step_layers
        if self._is_brickwork():
            if self._has_only_whole_kicks():
                step = math.gcd(2, every_layers)
            elif not step and _repeats(self._shapes[self._body], self._starts[2] - self._starts[0]):
                step = 2
        elif self._has_passes and self._has_only_whole_kicks():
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
        _, counts = _within(self.inner_barriers, self._ends[step - 1 : -1 : step], self._starts[step::step])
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

    def _pattern(self) -> int:
        """How many two-qubit gates a step has, or 0 if the circuit is not one shape repeated."""
        count = self._period(self._shapes)
        if count and len(_first_gates(self._shapes[self._pairs[:count], :2])) == 1:
            # The pairs never change, so the shape cannot tell a step from one of several gates on them.
            return self._period(self._gates)
        return count

    def _period(self, rows: Array) -> int:
        """The fewest two-qubit gates after which the rows repeat, a whole number of times. Else 0."""
        counts = np.arange(1, len(self._pairs) // 2 + 1)
        for count in counts[len(self._pairs) % counts == 0].tolist():
            period = self._pairs[count] - self._pairs[0]
            if _repeats(rows[self._body], period) or self._lacks_only_final_measurements(rows, count):
                return int(count)
        return 0

    def _lacks_only_final_measurements(self, rows: Array, count: int) -> bool:
        """Do steps of so many two-qubit gates repeat, but for those inside the last?"""
        start, last_start = self._pairs[0], self._pairs[-count]
        first, last = slice(start, self._pairs[count - 1] + 1), slice(last_start, self._body.stop)
        return (
            np.sum(self._is_like_final[last]) < np.sum(self._is_like_final[first])
            and _repeats(rows[start : last_start + 1], self._pairs[count] - start)
            and np.array_equal(*(rows[step][~self._is_like_final[step]] for step in (first, last)))
        )

    def _is_brickwork(self) -> bool:
        """Has each layer the two-qubit gates of the last but one, and does each end by itself?"""
        if self.layer_count < 3 or not _repeats(np.diff(self._firsts, append=len(self._pairs)), 2):
            return False
        qubits, second, third = self._shapes[self._pairs, :2], *self._firsts[1:3]
        both_ways = np.concatenate([qubits[:third], qubits[:second]])
        return _repeats(qubits, third) and _has_one_division(both_ways, np.array([0, second, third]))

    def _is_one_pass(self) -> bool:
        """Is no pair in two layers, as in a chain of gates that makes a GHZ state?"""
        qubits = self._shapes[self._pairs, :2]
        layers = np.searchsorted(self._firsts, np.arange(len(qubits)), "right")
        is_once = np.array_equal(layers, layers[first_equal(np.sort(qubits))])
        return is_once and _has_one_division(qubits, self._firsts)

    def _has_only_whole_kicks(self) -> bool:
        """Do all one-qubit gates lie in gaps, and have all gaps that are not empty the same shape?"""
        if np.sum(self._ends - self._starts) > len(self._pairs):
            return False
        lengths = self._starts[1:] - self._ends[:-1]
        lengths = lengths[lengths > 0]
        between = self._shapes[self._body]
        kicks = between[between[:, 1] == NONE]
        return len(lengths) == 0 or (_repeats(lengths, 1) and _repeats(kicks, lengths[0]))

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
        if self.layer_count < 5 or self._step_layers or not (self._has_passes or self._is_brickwork()):
            return False
        pairs = np.unique(np.sort(self._shapes[self._pairs[: self._firsts[1]], :2]), axis=0)
        return are_joined_halves(
            [*map(self._every_second_layer, pairs[:_MOST_TRIED_PAIRS])], self.layer_count // 2 + 1
        )

    def _every_second_layer(self, pair: Array) -> PairGates:
        """What the first, the third, ... layer does to these two qubits."""
        first, second, kind = self._shapes.T
        is_on_pair = np.isin(first, pair) & np.isin(second, [*pair, NONE]) & (kind == 0)
        places = np.flatnonzero(is_on_pair)
        layers = np.searchsorted(self._starts, places, "right") - 1
        is_inside = (layers % 2 == 0) & (places < self._ends[layers])
        matrices = []
        for place in places[is_inside].tolist():
            matrix = self._matrices[self._numbers[place]]
            if second[place] == NONE:
                matrix = on_left(matrix[:2, :2])
            matrices.append(matrix if first[place] == pair[0] else mirrored(matrix))
        return PairGates(np.reshape(matrices, (-1, 4, 4)), layers[is_inside] // 2)

    def _has_kicks_out_of_step(self) -> bool:
        """Might steps of brickwork end at its kicks, though all of those follow an odd number of layers?

        Else each kick is in the middle of a step. Then the layers make whole steps, and the ends of the
        circuit hold no further kick. If there is no pattern, any gates of a kick's shape may be one.
        """
        layers = np.flatnonzero(self._ends[:-1] < self._starts[1:])  # Those that a kick follows, from 0.
        if len(layers) == 0 or np.any(layers % 2) or not (self._has_passes or self._is_brickwork()):
            return False
        rows = self._gates if self._step_layers else self._shapes
        least, most = self._closing_bounds(
            rows, rows[None, self._ends[layers[0]] : self._starts[layers[0] + 1]]
        )
        return self.layer_count % 2 == 1 or least <= most

    @cached_property
    def _rough_layers(self) -> list[tuple[list[frozenset[int]], int]]:
        """What may still repeat in brickwork that leaves out gates or changes them, each with its period.

        That is the set of each layer's matrices, or that of their patterns of zeros, or neither. With each
        goes whether a kick follows the layer.
        """
        if self._step_layers or not (self._has_passes or self._is_brickwork()):
            return []
        has_kick = np.append(self._ends[:-1] < self._starts[1:], False)
        kicks = np.repeat(has_kick, np.diff(self._firsts, append=len(self._pairs)))
        zeros = first_equal(abs(self._matrices) > _ZERO)[self._numbers[self._pairs]]
        found = []
        for kinds in self._gates[self._pairs, 2], zeros, 0:
            sets = [frozenset(each.tolist()) for each in np.split(2 * kinds + kicks, self._firsts[1:])]
            if period := _inner_period(_numbered(sets)):
                found.append((sets, period))
        return found

    @cached_property
    def _layer_kinds(self) -> Array:
        """Equal numbers for layers that have exactly the same gates."""
        bounds = zip(self._starts, self._ends, strict=True)
        return _numbered(self._gates[start:end].tobytes() for start, end in bounds)

    def _may_be_reordered(self) -> bool:
        """Are the gates in the order in which Qiskit's passes leave them? That says nothing about steps.

        Of the gates that could come next, a pass always writes the one on the lowest qubits. So a gate just
        before one on other and lower qubits shows that the order is the user's.
        """
        places = np.arange(self._body.start, self._body.stop)
        # A model's noise is put in after the passes, so each row is compared with the last true gate.
        last_gates = np.maximum.accumulate(np.where(self._shapes[places, 2] == 0, places, places[0]))[:-1]
        earlier, later = self._shapes[last_gates, :2], self._shapes[places[1:], :2]
        is_shared = (earlier[:, :, None] == later[:, None, :]) & (later[:, None, :] != NONE)
        is_barred = _within(self._barriers, last_gates + 1, places[1:])[1] > 0
        return not np.any((later[:, 0] < earlier[:, 0]) & ~is_shared.any(axis=(1, 2)) & ~is_barred)

    def _closing_count(self, gap_starts: Array, gap_ends: Array) -> int | None:
        """How many gates of these gaps, which all have one shape, end a step. The rest begin the next.

        The ends of the circuit tell. What ends a step also follows the last layer, and what begins one also
        comes before the first. Gates are compared exactly and, if that fails under a ramp, by their shape.
        """
        length = int(gap_ends[0] - gap_starts[0])
        places = gap_starts[:, None] + np.arange(length)
        for rows in self._gates, *([] if self._has_constant_kick(length) else [self._shapes_and_kinds()]):
            least, most = self._closing_bounds(rows, rows[places])
            if least > most:
                most = self._most_with_final_measurements(rows, places)
            if least > most:
                least = self._least_with_skipped_resets(rows, places, least)
            if least <= most:  # The count is known if its bounds meet.
                return most if least == most else None
        return None

    def _closing_bounds(self, rows: Array, gaps: Array) -> tuple[int, int]:
        """The fewest and the most gates of each gap that the two ends of the circuit allow to end a step."""
        opening_count = _shared_length(gaps[:, ::-1], rows[: self._body.start][::-1])
        return gaps.shape[1] - opening_count, _shared_length(gaps, rows[self._body.stop :])

    def _most_with_final_measurements(self, rows: Array, places: Array) -> int:
        """The upper of those bounds again. If the last step's measurements are final, they have no rows."""
        others = np.flatnonzero(~self._is_like_final[places].all(axis=0))
        closing = rows[self._body.stop :][~self._is_like_final[self._body.stop :]]
        return int(np.append(others, places.shape[1])[_shared_length(rows[places[:, others]], closing)])

    def _least_with_skipped_resets(self, rows: Array, places: Array, least: int) -> int:
        """The lower again. The first step's resets have no rows, if no gate on their qubits precedes them."""
        is_skipped = self._is_like_skipped[places].all(axis=0)
        others, opening = np.flatnonzero(~is_skipped)[::-1], rows[: self._body.start][::-1]
        shared = _shared_length(rows[places[:, others]], opening)
        first = int(np.append(others, -1)[shared]) + 1
        reset_qubits = rows[places[0, first:][is_skipped[first:]], 0]
        return least if np.isin(reset_qubits, opening[shared:, 0]).any() else first

    def _shapes_and_kinds(self) -> Array:
        """Here a measurement, a reset and a channel do not pass for each other."""
        return np.column_stack([self._shapes, self._is_measurement, self._is_reset])

    def _has_constant_kick(self, length: int) -> bool:
        """Are there several gaps of this length, all with exactly the same gates?"""
        starts = self._ends[:-1][self._starts[1:] - self._ends[:-1] == length]
        return len(starts) > 1 and _repeats(self._gates[starts[:, None] + np.arange(length)], 1)


def _described(operations: Operations, events: EventList | None) -> tuple[Array, Array]:
    """The rows twice: with the last column equal for equal shapes, and with it equal for equal gates."""
    shapes, gates = operations.rows.copy(), operations.rows.copy()
    shapes[:, 2], gates[:, 2] = 0, first_equal(operations.matrices)[gates[:, 2]]
    if events:  # All of them have the same blank matrix.
        at, known = is_event(operations.rows, operations.matrices), dict[object, int]()
        kinds = ((each.matrices, each.chances, each.condition == 1) for each in events.actions)
        gates[at, 2] = [-1 - known.setdefault(kind, len(known)) for kind in kinds]
        shapes[at, 2] = [_DRAWS_FROM_STATE if each.draws_from_state else _EVENT for each in events.actions]
    return shapes, gates


def _has(matrices: Array, operations: Operations, events: EventList | None) -> Array:
    """For each row, whether it is an event with these matrices on one qubit."""
    found = np.zeros(len(operations.rows), bool)
    if events:
        at = is_event(operations.rows, operations.matrices)
        numbers = events.matrices.numbers(on_left(matrices))
        found[at] = [each.matrices == numbers for each in events.actions]
    return found


def _repeats(items: Array, period: int) -> bool:
    early = items[: period + _FIRST_LOOK_ROWS]
    return all(np.array_equal(some[period:], some[:-period]) for some in (early, items))


def _numbered(items: Iterable[Hashable]) -> Array:
    """Equal numbers for equal items."""
    known: dict[Hashable, int] = {}
    return np.array([known.setdefault(item, len(known)) for item in items])


def _inner_period(kinds: Array) -> int:
    """That of all layers but the first and the last, or 0 if none is found."""
    inner = kinds[1:-1]
    periods = np.flatnonzero(inner[: 2 * len(inner) // 3 + 1] == inner[:1])[1:]
    return next((int(each) for each in periods[:_MOST_TRIED_PERIODS] if _repeats(inner, each)), 0)


def _within(marks: Array, lows: Array, highs: Array) -> tuple[Array, Array]:
    """For each range of places, with both its ends: the number of its first mark, and how many it has."""
    firsts = np.searchsorted(marks, lows)
    return firsts, np.searchsorted(marks, highs, "right") - firsts


def _shared_length(gaps: Array, wanted: Array) -> int:
    """How many of the first gates of every gap are the first gates of `wanted`."""
    count = min(gaps.shape[1], len(wanted))
    return int(np.sum(np.cumprod(np.all(gaps[:, :count] == wanted[:count], axis=(0, 2)))))


def _first_gates(qubits: Array, cuts: Array | None = None) -> Array:
    """Which of these two-qubit gates begin a layer. Those in `cuts` must."""
    firsts, forced = list[int](), {0, *(() if cuts is None else cuts.tolist())}
    partners: dict[int, int] = {}  # The pairs of the present layer.
    for number, (first, second) in enumerate(zip(qubits[:, 0].data, qubits[:, 1].data, strict=True)):
        overlaps = (first in partners or second in partners) and partners.get(first) != second
        if overlaps or number in forced:
            firsts.append(number)
            partners.clear()
        partners[first], partners[second] = second, first
    return np.array(firsts, int)


def _passes(qubits: Array) -> Array:
    """Which gates begin a layer, if each goes once along the chain, on even bonds or on odd. Else none.

    Each must reach in between the gates of the next, or they might be parts of a single sweep.
    """
    bonds = qubits.min(axis=1)
    firsts = np.flatnonzero(np.diff(bonds % 2, prepend=-1))
    if len(firsts) < 3 or np.any(qubits.max(axis=1) != bonds + 1):
        return firsts[:0]
    lowest, highest = bonds[firsts], bonds[np.append(firsts[1:], len(bonds)) - 1]
    are_ascending = np.all(np.delete(np.diff(bonds), firsts[1:] - 1) >= 0)
    are_interleaved = np.all((lowest[1:] < highest[:-1]) & (lowest[:-1] < highest[1:]))
    return firsts if are_ascending and are_interleaved else firsts[:0]


def _has_one_division(qubits: Array, firsts: Array) -> bool:
    """Are these also the layers that are found from the end? If not, some gate could be in either of two."""
    from_the_end = len(qubits) - _first_gates(qubits[::-1])[:0:-1]
    return np.array_equal(firsts[1:], from_the_end)
