"""Give a dynamic circuit's cells (classical.py) their values, by events: measurements, copies and formulas.

A final measurement is only sampled, so no event may depend on it. To copy its outcome, the qubit is sampled
into the other cell as well. If a cell holds a sample only under some condition, that condition is kept in a
*flag*. For one of the circuit's bits, the flag and the sample are its two *extra bits* (mps/wiring.py).

Which measurements are final is known only at the end. So a circuit that needs any of this is read twice.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from itertools import count
from typing import NamedTuple

from bondchain.circuit.dynamic.events import bits_in
from bondchain.circuit.dynamic.noise import Readout
from bondchain.circuit.operations import NONE
from bondchain.circuit.readers.classical import Cell, Memory, both, digit, either, formula, negated
from bondchain.circuit.readers.final_measurements import FinalitySearch, Measurement
from bondchain.mps.dynamic.expressions import Expression, Register
from bondchain.mps.dynamic.recipes import Action

_SURELY_ZERO, _SURELY_ONE = (1.0, 0.0), (0.0, 1.0)  # The chances of a bit that is cleared, or set.


class _Content(NamedTuple):
    """What a cell is given."""

    value: Expression = 0  # Unless it is a sample.
    samples: Mapping[int, Expression] = {}  # By qubit: the condition on which it is that qubit's sample.
    outcomes: Set[Measurement] = frozenset()  # For the search.


class CellWriter:
    def __init__(
        self,
        append: Callable[[Action, list[int]], int],
        measuring: tuple[int, ...],
        bit_count: int,
        finals: Set[Measurement],
    ) -> None:
        """`append` adds an event, and gives its number. `measuring` numbers a measurement's matrices."""
        self._append, self._measuring, self._finals = append, measuring, finals
        self.memory, self.search = Memory(), FinalitySearch()
        self.bit_count = bit_count  # The circuit's bits, and the extra ones so far.
        self.overwritten_bits: list[int] = []  # As in Wiring.
        self.qubit_near: dict[int, int] = {}  # For each of the program's bits, where it is written.
        self.writes: list[tuple[int, int]] = []  # Each event that gives one of the circuit's bits a value.
        self.last_measurements: dict[int, list[int]] = defaultdict(list)  # Of each qubit, by event.
        self.outcome_bits: dict[Measurement, int] = {}  # Of those that are not known to be final.
        self._flags_on: dict[Cell, list[tuple[Cell, int]]] = defaultdict(list)  # Each with its qubit.
        self._new_bits, self._last_event = count(), NONE

    @property
    def guard(self) -> Expression:
        return self.memory.guard

    @contextmanager
    def branch(self, condition: Expression) -> Iterator[None]:
        with self._under(both(self.guard, condition)), self.search.branch(is_sure=condition == 1):
            yield

    def read(self, value: Expression) -> None:
        """The circuit itself needs this value, which has just been translated."""
        self.search.read(self.memory.cells_in(value))

    def touch(self, qubit: int) -> None:
        self.last_measurements.pop(qubit, None)
        self.search.touch(qubit)

    def store(self, cells: Sequence[Cell], value: Expression, sources: Mapping[int, Cell] | None) -> None:
        """If the value is a plain copy, `sources` has the cell of each digit."""
        if sources is None:
            self.read(value)
        contents = [_Content(digit(value, place)) for place in range(len(cells))]
        for place, source in (sources or {}).items():
            outcomes = self.search.held_by(source)
            contents[place] = _Content(contents[place].value, self._samples_in(source, outcomes), outcomes)
        for cell, content in zip(cells, contents, strict=True):
            self._assign(cell, content)

    def measure(self, qubit: int, cell: Cell, readout: Readout | None) -> None:
        if (measurement := self.search.measure(qubit)) in self._finals:
            self._assign(cell, _Content(0, {qubit: 1}, {measurement}))
            return
        self.search.hold(cell, {measurement})
        self._lower_flags(cell)
        self.outcome_bits[measurement] = outcome = self._new_outcome(qubit)
        if readout:
            self._misread(cell, Register((outcome,)), readout)
        elif self.guard == 1:
            self._hold(cell, outcome)
        else:
            self._write(cell, Register((outcome,)))

    def add_readout_error(self, cell: Cell, readout: Readout) -> None:
        self._lower_flags(cell)
        self._misread(cell, self.memory.register_of([cell]), readout)

    @contextmanager
    def _under(self, guard: Expression) -> Iterator[None]:
        outer, self.memory.guard = self.guard, guard
        yield
        self.memory.guard = outer

    def _assign(self, cell: Cell, content: _Content) -> None:
        self.search.hold(cell, content.outcomes)
        sure_qubit = next((qubit for qubit, condition in content.samples.items() if condition == 1), None)
        if sure_qubit is not None and self.guard == 1:
            self._lower_flags(cell)
            self._sample(sure_qubit, cell)
            return
        if sure_qubit is None:
            self._lower_flags(cell)
            self._write(cell, both(self.guard, content.value))
        for qubit, condition in content.samples.items():
            self._add_flag(cell, qubit, both(self.guard, condition))

    # Samples

    def _sample(self, qubit: int, cell: Cell) -> None:
        self._hold(cell, outcome := self._new_outcome(qubit))
        self.memory.sampled_qubits[outcome] = qubit

    def _samples_in(self, cell: Cell, outcomes: Set[Measurement] | None = None) -> dict[int, Expression]:
        """As in `_Content`. A later flag overrides an earlier one, but these conditions exclude each other.

        If it can hold only certain `outcomes` in this branch, all other qubits are left out.
        """
        qubit = self.memory.sampled_qubit(cell)
        layers = [] if qubit is None else [(None, qubit)]
        qubits = None if outcomes is None else {each.qubit for each in outcomes}
        found: dict[int, Expression] = {}
        for flag, qubit in (*layers, *self._flags_on.get(cell, ())):
            if qubits is None or qubit in qubits:
                counts = 1 if flag is None else self.memory.value_of([flag])
                found = {other: both(condition, negated(counts)) for other, condition in found.items()}
                found[qubit] = either(found.get(qubit, 0), counts)
        return {qubit: condition for qubit, condition in found.items() if condition != 0}

    def _add_flag(self, cell: Cell, qubit: int, condition: Expression) -> None:
        flag = self.bit_count if isinstance(cell, int) else object()
        self._flags_on[cell].append((flag, qubit))
        with self._under(1):
            self._write(flag, condition)
            if isinstance(cell, int):
                self._sample(qubit, self.bit_count + 1)
                self.overwritten_bits.append(cell)
                self.bit_count += 2

    def _lower_flags(self, cell: Cell) -> None:
        """The cell is about to be written, so its samples no longer count if the guard is true."""
        if self.guard != 1 and (qubit := self.memory.sampled_qubit(cell)) is not None:
            self._add_flag(cell, qubit, self._samples_in(cell).get(qubit, 0))
            with self._under(1):
                self._write(cell, 0)
        for flag, _ in self._flags_on.get(cell, ()):
            self._write(flag, 0)
        if self.guard == 1:
            self._flags_on.pop(cell, None)
        self.memory.note_write(cell)

    # Events

    def _new_outcome(self, qubit: int) -> int:
        outcome = next(self._new_bits)
        self._add(Action(self._measuring, bits=(outcome,), condition=self.guard), qubit)
        if self.guard == 1:
            self.last_measurements[qubit].append(self._last_event)
        return outcome

    def _misread(self, cell: Cell, value: Expression, readout: Readout) -> None:
        """Record a bit with this value."""
        self.search.read([cell])
        cases = zip(readout, (negated(value), value), strict=True)
        tosses = [self._toss(chances, both(self.guard, case), value) for chances, case in cases]
        self._write(cell, formula("|", *tosses))

    def _write(self, cell: Cell, value: Expression) -> None:
        """If the guard is false, the cell keeps what it holds, and the value must then be 0."""
        if (kept := both(negated(self.guard), self.memory.register_of([cell]))) != 0:
            value = formula("|", value, kept)
        earlier_bit = self.memory.bits.pop(cell, None)
        if value == 0 and earlier_bit is not None and isinstance(cell, int):
            copy = self._toss(_SURELY_ZERO, 1, Register((earlier_bit,)))  # So that it has its place.
        else:
            copy = self._toss(_SURELY_ONE, value, value)
        if isinstance(copy, Register):
            self._hold(cell, copy.bits[0])
            if isinstance(value, int):
                self.memory.constants[copy.bits[0]] = value

    def _hold(self, cell: Cell, bit: int) -> None:
        """The last event has written the bit, which is now the cell's value."""
        self.memory.hold(cell, bit)
        if isinstance(cell, int):
            self.writes.append((self._last_event, cell))

    def _toss(self, chances: tuple[float, ...], condition: Expression, near: Expression) -> Expression:
        """A new bit, which is drawn if the condition holds. That is done beside the newest bit of `near`."""
        if condition == 0:
            return 0
        bit, qubit = next(self._new_bits), self.qubit_near.get(max(bits_in(near), default=NONE), 0)
        self._add(Action((), chances, (bit,), condition), qubit)
        return Register((bit,))

    def _add(self, action: Action, qubit: int) -> None:
        self.qubit_near[action.bits[0]] = qubit
        self._last_event = self._append(action, [qubit])
