"""Give a dynamic circuit's cells (classical.py) their values, by events: measurements, copies and formulas.

A final measurement is only sampled, so no event may depend on it. To copy its outcome, the qubit is sampled
into the other cell as well. If a cell holds a sample only under some condition, that condition is kept in a
*flag*. For one of the circuit's bits, the flag and the sample are its two *extra bits* (mps/wiring.py).
A readout error leaves a measurement final: the sample is misread after it has been drawn.

Which measurements are final is known only at the end. So a circuit that needs any of this is read twice.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from itertools import count
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from bondchain.circuit.dynamic.events import NEVER_WRITTEN, bits_in
from bondchain.circuit.dynamic.noise import Readout
from bondchain.circuit.operations import NONE
from bondchain.circuit.readers.classical import Cell, Memory, both, digit, either, formula, negated
from bondchain.circuit.readers.final_measurements import FinalitySearch, Measurement
from bondchain.mps.dynamic.expressions import Expression, Register
from bondchain.mps.dynamic.recipes import Action
from bondchain.mps.wiring import Wiring

_SURELY_ZERO, _SURELY_ONE = (1.0, 0.0), (0.0, 1.0)  # The chances of a bit that is cleared, or set.


class _Recorded(NamedTuple):
    """What a final measurement has left in a cell."""

    qubit: int
    errors: tuple[int, ...] = ()  # The numbers of the readout errors that it has met. Copies share those.


class _Content(NamedTuple):
    """What a cell is given."""

    value: Expression = 0  # Unless it is a sample.
    samples: Mapping[_Recorded, Expression] = {}  # For each, the condition on which it is that sample.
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
        self._flags_on: dict[Cell, list[tuple[Cell, _Recorded]]] = defaultdict(list)
        self._samples: dict[int, _Recorded] = {}  # By the program's bit that stands for it.
        self._readouts: list[Readout] = []  # The errors of samples.
        self._errors_of: dict[tuple[int, int], tuple[int, ...]] = {}  # By a bit, and the qubit that it holds.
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

    def measure(self, qubit: int, cell: Cell, readout: Readout | None, is_final: bool) -> None:
        """`is_final` may say so before any search has."""
        if (measurement := self.search.measure(qubit)) in self._finals or is_final:
            sample = self._misread_sample(_Recorded(qubit), readout) if readout else _Recorded(qubit)
            self._assign(cell, _Content(0, {sample: 1}, {measurement}))
            return
        self.search.hold(cell, {measurement})
        self._lower_flags(cell)
        self.outcome_bits[measurement] = outcome = self._new_outcome(qubit)
        if readout:
            self._write(cell, self._misread(Register((outcome,)), readout))
        elif self.guard == 1:
            self._hold(cell, outcome)
        else:
            self._write(cell, Register((outcome,)))

    def add_readout_error(self, cell: Cell, readout: Readout) -> None:
        outcomes = self.search.held_by(cell)
        held = self._samples_in(cell, outcomes)
        samples = {self._misread_sample(sample, readout): condition for sample, condition in held.items()}
        value = 0 if 1 in held.values() else self._misread(self.memory.register_of([cell]), readout)
        self._assign(cell, _Content(value, samples, outcomes))

    def with_readout_errors(self, wiring: Wiring) -> Wiring:
        """Those of the samples that reach one of the circuit's bits."""
        struck: dict[int, list[tuple[int, int]]] = defaultdict(list)
        for bit_and_qubit, errors in self._errors_of.items():
            for number in errors:
                struck[number].append(bit_and_qubit)
        numbers = sorted(struck)
        chances = tuple((self._readouts[each][0][1], self._readouts[each][1][0]) for each in numbers)
        bits = tuple(tuple(struck[each]) for each in numbers)
        return replace(wiring, readout_errors=chances or UNSET, misread_bits=bits or UNSET)

    @contextmanager
    def _under(self, guard: Expression) -> Iterator[None]:
        outer, self.memory.guard = self.guard, guard
        yield
        self.memory.guard = outer

    def _assign(self, cell: Cell, content: _Content) -> None:
        self.search.hold(cell, content.outcomes)
        sure = next((sample for sample, condition in content.samples.items() if condition == 1), None)
        if sure is not None and self.guard == 1:
            self._lower_flags(cell)
            self._sample(sure, cell)
            return
        if sure is None:
            self._lower_flags(cell)
            self._write(cell, both(self.guard, content.value))
        for sample, condition in content.samples.items():
            self._add_flag(cell, sample, both(self.guard, condition))

    # Samples

    def _sample(self, sample: _Recorded, cell: Cell) -> None:
        self._hold(cell, outcome := self._new_outcome(sample.qubit))
        self._samples[outcome] = sample
        self.memory.sampled_bits.add(outcome)
        if isinstance(cell, int):
            self._errors_of[cell, sample.qubit] = sample.errors

    def _misread_sample(self, sample: _Recorded, readout: Readout) -> _Recorded:
        self._readouts.append(readout)
        return _Recorded(sample.qubit, (*sample.errors, len(self._readouts) - 1))

    def _own_sample(self, cell: Cell) -> _Recorded | None:
        """The one that the cell holds under no flag."""
        return self._samples.get(self.memory.bits.get(cell, NEVER_WRITTEN))

    def _samples_in(
        self, cell: Cell, outcomes: Set[Measurement] | None = None
    ) -> dict[_Recorded, Expression]:
        """As in `_Content`. A later flag overrides an earlier one, but these conditions exclude each other.

        If it can hold only certain `outcomes` in this branch, all other qubits are left out.
        """
        layers = [] if (own := self._own_sample(cell)) is None else [(None, own)]
        qubits = None if outcomes is None else {each.qubit for each in outcomes}
        found: dict[_Recorded, Expression] = {}
        for flag, sample in (*layers, *self._flags_on.get(cell, ())):
            if qubits is None or sample.qubit in qubits:
                counts = 1 if flag is None else self.memory.value_of([flag])
                found = {other: both(condition, negated(counts)) for other, condition in found.items()}
                found[sample] = either(found.get(sample, 0), counts)
        return {sample: condition for sample, condition in found.items() if condition != 0}

    def _add_flag(self, cell: Cell, sample: _Recorded, condition: Expression) -> None:
        flag = self.bit_count if isinstance(cell, int) else object()
        self._flags_on[cell].append((flag, sample))
        with self._under(1):
            self._write(flag, condition)
            if isinstance(cell, int):
                self._sample(sample, self.bit_count + 1)
                self.overwritten_bits.append(cell)
                self.bit_count += 2

    def _lower_flags(self, cell: Cell) -> None:
        """The cell is about to be written, so its samples no longer count if the guard is true."""
        if self.guard != 1 and (sample := self._own_sample(cell)) is not None:
            self._add_flag(cell, sample, self._samples_in(cell).get(sample, 0))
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

    def _misread(self, value: Expression, readout: Readout) -> Expression:
        """What is recorded of a bit with this value. Like a copy, that only hands an outcome on."""
        cases = zip(readout, (negated(value), value), strict=True)
        tosses = [self._toss(chances, both(self.guard, case), value) for chances, case in cases]
        return formula("|", *tosses)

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
