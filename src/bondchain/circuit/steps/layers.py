"""The layers of a circuit as it was written, and which of their ends the user has marked.

A *layer* is a run of two-qubit gates, in written order, on pairs that do not overlap. Further gates on one of
those pairs belong to it too. A *gap* is the one-qubit gates between two layers. The *shape* of some gates is
the qubits that they act on, whatever their angles.

The last layer of a step would take in gates of the next, if they are on its pairs or on qubits that it leaves
free. So if the circuit is one shape that is repeated, a *pattern*, no layer crosses the end of that.
"""

from collections.abc import Sequence

import numpy as np

from bondchain.circuit.dynamic.events import MEASURE, RESET, EventList, is_event, on_left
from bondchain.circuit.operations import NONE, Operations, first_equal
from bondchain.circuit.steps.marks import Marks
from bondchain.mps.tensor import Array

_FIRST_LOOK_ROWS = 2**12  # A wrong period nearly always shows within so many.
_EVENT, DRAWS_FROM_STATE = 1, 2  # In the last column of a shape. A gate has 0 there.


class Layers:
    """Of a circuit without its barriers. `sampled` has the qubits of its final measurements."""

    def __init__(
        self, operations: Operations, marks: Marks, events: EventList | None, sampled: Sequence[int]
    ) -> None:
        self.shapes, self.gates = _described(operations, events)
        self.is_measurement, self.is_reset = (_has(each, operations, events) for each in (MEASURE, RESET))
        # The reader has left out final measurements and needless resets. These rows are their like.
        self.is_like_final = self.is_measurement & np.isin(operations.rows[:, 0], sampled)
        self.skipped_resets = events.skipped_resets if events else []
        skipped = [each.qubit for each in self.skipped_resets]
        self.is_like_skipped = self.is_reset & np.isin(operations.rows[:, 0], skipped)
        self.barriers = barriers = marks.barriers
        self._loop_ends, self.matrices, self.numbers = (
            marks.loop_ends,
            operations.matrices,
            operations.rows[:, 2],
        )
        self.pairs = pairs = np.flatnonzero(operations.rows[:, 1] != NONE)  # The two-qubit gates.
        self.body = slice(pairs[0], pairs[-1] + 1) if len(pairs) else slice(0, 0)
        self.inner_barriers = barriers[(self.body.start < barriers) & (barriers < self.body.stop)]

        qubits, self.step_layers = operations.rows[pairs, :2], 0  # That is 0 if there is no pattern.
        self.has_passes = False
        if pattern := self._pattern():
            own_firsts = _first_gates(qubits[:pattern])
            self.step_layers = len(own_firsts)
            self._set_layers((np.arange(0, len(pairs), pattern)[:, None] + own_firsts).ravel())
        else:
            self._set_layers(_first_gates(qubits))
            if len(self.inner_barriers) and not self.is_brickwork():
                self._set_layers(_first_gates(qubits, np.searchsorted(pairs, self.inner_barriers)))
            elif not self.is_brickwork() and len(passes := _passes(qubits)) and not self.may_be_reordered():
                self.has_passes = True
                self._set_layers(passes)

    def follow_marks(self, every_layers: int) -> None:
        """Count the layers anew, as the user's marks go before any pattern.

        If the pairs never change, only marks end a layer. Otherwise a barrier inside a layer may only part
        two kinds of gate. So it ends the layer only if some point lacks a mark, and each then has one.
        """
        marks = self.inner_barriers if len(self.inner_barriers) else self._loop_ends
        if len(marks) == 0:
            return
        qubits, cuts, guessed = self.shapes[self.pairs, :2], np.searchsorted(self.pairs, marks), self.firsts
        has_fixed_pairs = self.step_layers < 2 and len(_first_gates(qubits)) == 1
        are_marked = marks_within(marks, *self.gaps(every_layers))[1].all()
        if not has_fixed_pairs and (are_marked or np.isin(cuts, guessed).all()):
            return
        self._set_layers(_first_gates(qubits, cuts))
        if not has_fixed_pairs and self.marked_places(every_layers) is None:
            self._set_layers(guessed)
        elif not np.array_equal(self.firsts, guessed):
            self.step_layers = 0

    def _set_layers(self, firsts: Array) -> None:
        """`firsts` numbers, among the two-qubit gates, the first of each layer."""
        self.firsts, self.layer_count = firsts, len(firsts)
        self.starts = self.pairs[firsts]
        self.ends = np.append(self.pairs[firsts[1:] - 1], self.pairs[-1:]) + 1

    def gaps(self, every_layers: int) -> tuple[Array, Array]:
        """Where the gap after every so many layers starts and stops. There is none after the last layer."""
        return self.ends[every_layers - 1 : -1 : every_layers], self.starts[every_layers::every_layers]

    def marked_places(self, every_layers: int) -> Array | None:
        """The place in each of those gaps, if each has just one barrier, or else the end of a loop's pass."""
        for marks in np.unique(self.barriers), self._loop_ends:
            first_marks, mark_counts = marks_within(marks, *self.gaps(every_layers))
            if np.all(mark_counts == 1):
                return np.asarray(marks[first_marks])
        return None

    def _pattern(self) -> int:
        """How many two-qubit gates a step has, or 0 if the circuit is not one shape repeated."""
        count = self.period(self.shapes)
        if count and len(_first_gates(self.shapes[self.pairs[:count], :2])) == 1:
            # The pairs never change, so the shape cannot tell a step from one of several gates on them.
            return self.period(self.gates)
        return count

    def period(self, rows: Array) -> int:
        """The fewest two-qubit gates after which the rows repeat, a whole number of times. Else 0."""
        counts = np.arange(1, len(self.pairs) // 2 + 1)
        for count in counts[len(self.pairs) % counts == 0].tolist():
            period = self.pairs[count] - self.pairs[0]
            if has_period(rows[self.body], period) or self._lacks_only_final_measurements(rows, count):
                return int(count)
        return 0

    def _lacks_only_final_measurements(self, rows: Array, count: int) -> bool:
        """Do steps of so many two-qubit gates repeat, but for those inside the last?"""
        start, last_start = self.pairs[0], self.pairs[-count]
        first, last = slice(start, self.pairs[count - 1] + 1), slice(last_start, self.body.stop)
        return (
            np.sum(self.is_like_final[last]) < np.sum(self.is_like_final[first])
            and has_period(rows[start : last_start + 1], self.pairs[count] - start)
            and np.array_equal(*(rows[step][~self.is_like_final[step]] for step in (first, last)))
        )

    def is_brickwork(self) -> bool:
        """Has each layer the two-qubit gates of the last but one, and does each end by itself?"""
        if self.layer_count < 3 or not has_period(np.diff(self.firsts, append=len(self.pairs)), 2):
            return False
        qubits, second, third = self.shapes[self.pairs, :2], *self.firsts[1:3]
        both_ways = np.concatenate([qubits[:third], qubits[:second]])
        return has_period(qubits, third) and has_one_division(both_ways, np.array([0, second, third]))

    def may_be_reordered(self) -> bool:
        """Are the gates in the order in which Qiskit's passes leave them? That says nothing about steps.

        Of the gates that could come next, a pass always writes the one on the lowest qubits. So a gate just
        before one on other and lower qubits shows that the order is the user's.
        """
        places = np.arange(self.body.start, self.body.stop)
        # A model's noise is put in after the passes, so each row is compared with the last true gate.
        last_gates = np.maximum.accumulate(np.where(self.shapes[places, 2] == 0, places, places[0]))[:-1]
        earlier, later = self.shapes[last_gates, :2], self.shapes[places[1:], :2]
        is_shared = (earlier[:, :, None] == later[:, None, :]) & (later[:, None, :] != NONE)
        is_barred = marks_within(self.barriers, last_gates + 1, places[1:])[1] > 0
        return not np.any((later[:, 0] < earlier[:, 0]) & ~is_shared.any(axis=(1, 2)) & ~is_barred)


def _described(operations: Operations, events: EventList | None) -> tuple[Array, Array]:
    """The rows twice: with the last column equal for equal shapes, and with it equal for equal gates."""
    shapes, gates = operations.rows.copy(), operations.rows.copy()
    shapes[:, 2], gates[:, 2] = 0, first_equal(operations.matrices)[gates[:, 2]]
    if events:  # All of them have the same blank matrix.
        at, known = is_event(operations.rows, operations.matrices), dict[object, int]()
        kinds = ((each.matrices, each.chances, each.condition == 1) for each in events.actions)
        gates[at, 2] = [-1 - known.setdefault(kind, len(known)) for kind in kinds]
        shapes[at, 2] = [DRAWS_FROM_STATE if each.draws_from_state else _EVENT for each in events.actions]
    return shapes, gates


def _has(matrices: Array, operations: Operations, events: EventList | None) -> Array:
    """For each row, whether it is an event with these matrices on one qubit."""
    found = np.zeros(len(operations.rows), bool)
    if events:
        at = is_event(operations.rows, operations.matrices)
        numbers = events.matrices.numbers(on_left(matrices))
        found[at] = [each.matrices == numbers for each in events.actions]
    return found


def has_period(items: Array, period: int) -> bool:
    early = items[: period + _FIRST_LOOK_ROWS]
    return all(np.array_equal(some[period:], some[:-period]) for some in (early, items))


def marks_within(marks: Array, lows: Array, highs: Array) -> tuple[Array, Array]:
    """For each range of places, with both its ends: the number of its first mark, and how many it has."""
    firsts = np.searchsorted(marks, lows)
    return firsts, np.searchsorted(marks, highs, "right") - firsts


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


def has_one_division(qubits: Array, firsts: Array) -> bool:
    """Are these also the layers that are found from the end? If not, some gate could be in either of two."""
    from_the_end = len(qubits) - _first_gates(qubits[::-1])[:0:-1]
    return np.array_equal(firsts[1:], from_the_end)
