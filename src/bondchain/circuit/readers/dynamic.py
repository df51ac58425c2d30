"""Turn a dynamic or noisy QuantumCircuit into operations and events (dynamic/events.py).

Blocks under `if` and `switch` are flattened: each operation in them gets the conditions of all blocks around
it. A measurement stays a sample of the final state if nothing later acts on its qubit or reads its bit.

Noise is placed as Aer places it: after each operation that the model names, a labelled gate by its label, and
before a measurement. A block of the user's that the model does not name is opened, and its parts get noise.
So is what Aer rewrites first: a gate with open controls, and `initialize` by a label or an integer.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import count
from typing import Any

import numpy as np
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit.classical import expr
from qiskit.circuit.library import DiagonalGate, Initialize, PauliGate, UCGate

from bondchain.circuit import library, operations, refusals
from bondchain.circuit.dynamic import noise
from bondchain.circuit.dynamic.events import (
    MEASURE,
    RESET,
    EventList,
    Matrices,
    Write,
    bits_in,
    is_event,
    on_left,
    renamed,
)
from bondchain.circuit.operations import BARRIER, NONE, Gate, Operations, Parsed
from bondchain.circuit.readers import classical
from bondchain.circuit.readers.calls import CallCollector, GateConverter, is_channel, is_one_gate, wiring_of
from bondchain.circuit.readers.classical import both, formula, negated
from bondchain.circuit.readers.final_measurements import FinalitySearch
from bondchain.circuit.readers.gates.definitions import definition_of, has_vector
from bondchain.circuit.readers.gates.exported import is_too_wide_to_tell, qiskits_name
from bondchain.circuit.readers.gates.kinds import is_from_file
from bondchain.circuit.refusals import Refusal
from bondchain.mps.dynamic.expressions import Expression, Register
from bondchain.mps.dynamic.recipes import Action
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import NO_BIT, UNMEASURED

_BLANK_GATES = {size: operations.matrix_gate(0, size, lambda: np.zeros(())) for size in (1, 2)}
_SURELY_ZERO, _SURELY_ONE = (1.0, 0.0), (0.0, 1.0)  # The chances of a bit that is cleared, or set.
# Qiskit gives these gates a label of its own, for drawing.
_SELF_LABELLED = {
    "xx_plus_yy",
    "xx_minus_yy",
    "PauliEvolution",
    "pauli_product_rotation",
    "state_preparation",
}
_KNOWN_BY_NAME = qk.Measure, qk.Reset, qk.Delay, DiagonalGate, Initialize, UCGate  # Aer ignores their labels.
# Aer runs these gates with open controls as x on each such control, the closed gate, and x again.
_OPENED_BY_AER = re.compile(r"(?:c(?:[xyzpu]|c[xz]|r[xyz]|u[13]|sx|swap)|mc(?:x|x_gray|phase|u1))_o[0-9]+")


def read_dynamic(circuit: QuantumCircuit, converter: GateConverter) -> Parsed:
    if inputs := [variable.name for variable in circuit.iter_input_vars()]:
        raise refusals.unbound("input", inputs)
    collector = _EventCollector(converter, circuit.num_qubits, circuit.num_clbits)
    collector.add(circuit, range(circuit.num_qubits), range(circuit.num_clbits))
    if finals := collector.search.finals():
        collector = _EventCollector(converter, circuit.num_qubits, circuit.num_clbits, finals)
        collector.add(circuit, range(circuit.num_qubits), range(circuit.num_clbits))
    joined, events = collector.finish()
    wiring = wiring_of(circuit, collector, converter.options)
    wiring = wiring.with_extra_bits(collector.overwritten_bits, collector.qubit_of_bit)
    if not events.actions:
        return Parsed(circuit.num_qubits, [joined], wiring, converter.standard_names)
    # Staircases stop at the bonds that are closed from the start.
    wiring = replace(wiring, needs_zero_start=converter.options.starts_from_zero)
    return Parsed(circuit.num_qubits, [joined], wiring, converter.standard_names, events)


def _as_aer_rewrites(operation: Any, exported_name: str | None) -> QuantumCircuit | None:
    """The parts that get noise in place of this operation. None if Aer takes it as it is."""
    is_bare_control = isinstance(operation, qk.ControlledGate) and not operation.label
    if _OPENED_BY_AER.fullmatch(operation.name if is_bare_control else exported_name or ""):
        return definition_of(operation)
    if type(operation) is not Initialize or has_vector(operation):
        return None
    parts = QuantumCircuit(operation.num_qubits)
    parts.reset(parts.qubits)
    return parts.compose(definition_of(definition_of(operation).data[-1].operation))  # Its StatePreparation.


class _EventCollector(CallCollector):
    def __init__(
        self, converter: GateConverter, qubit_count: int, bit_count: int, finals: Sequence[int] = ()
    ) -> None:
        """`finals` numbers the measurements under conditions that are known to be final."""
        super().__init__(converter, qubit_count, converter.options.starts_from_zero)
        self.search, self._conditional_numbers = FinalitySearch(), count()
        self.overwritten_bits: list[int] = []  # By each of those.
        self._flag_of = {
            number: bit_count + 2 * at for at, number in enumerate(finals)
        }  # Its first extra bit.
        self._flags_on: dict[classical.Cell, list[int]] = defaultdict(list)
        bit_count += 2 * len(finals)
        self._keeps_steps = True
        self._actions: list[Action] = []
        self._matrices = Matrices()
        self._measuring = self._matrices.numbers(on_left(MEASURE))
        self._resetting = self._matrices.numbers(on_left(RESET))
        self._noise = noise.read_model(converter.options.noise)
        self._adds_noise = bool(self._noise.names or self._noise.has_noise_passes)
        self._noise_count = 0  # How many of the model's channels have been placed.
        self._guard: Expression = 1  # The condition on all that is added now.
        self._memory, self._bit_count, self._new_bits = classical.Memory(), bit_count, count(bit_count)
        self._read_bits: set[int] = set()
        self._skipped_resets: list[int] = []
        self._qubit_near: dict[int, int] = {}  # For each bit, where it is written.
        self._last_measurements: dict[int, list[int]] = defaultdict(list)  # Of each qubit, by event.
        self._writes: list[tuple[int, int]] = []  # Each event that gives one of the circuit's bits a value.
        self._known_channels: dict[Hashable, tuple[list[noise.Channel], object]] = {}  # In the circuit.
        self._exported_names: dict[Hashable, tuple[str | None, object]] = {}
        self._channel_numbers: dict[int, tuple[int, ...]] = {}  # Of their matrices, by the id of any channel.

    def finish(self) -> tuple[Operations, EventList]:
        """Leave out the final measurements, and give the last values of the circuit's bits their numbers."""
        names = {self._memory.bits[bit]: bit for bit in range(self._bit_count) if bit in self._memory.bits}
        is_kept = np.ones(len(self._actions), bool)
        for qubit, numbers in self._last_measurements.items():
            for number in numbers:
                (bit,) = self._actions[number].bits
                is_kept[number] = bit in self._read_bits
                if bit in names and not is_kept[number]:
                    self.qubit_of_bit[names[bit]] = qubit
                elif not is_kept[number]:
                    self.qubit_of_bit[NO_BIT] = qubit
        joined = operations.join(self.flush())
        event_rows = np.flatnonzero(is_event(joined.rows, joined.matrices))
        is_left = joined.rows[:, 0] != NONE  # The gates and events that stay.
        is_left[event_rows[~is_kept]] = False
        # A measurement that is left out counts with the last row before it, unless a barrier lies between.
        is_barrier = joined.rows[:, 0] == NONE
        last_rows = np.maximum.accumulate(np.where(is_left | is_barrier, np.arange(len(is_left)), 0))
        rewrites = self._rewrites(
            (np.cumsum(is_left) - 1 + is_barrier[last_rows])[event_rows], is_kept, names
        )

        actions, wanted = [], self._read_bits | names.keys() | {write.held_by for write in rewrites}
        for number in np.flatnonzero(is_kept).tolist():
            action = self._actions[number]
            bits = tuple(names.get(bit, bit) for bit in action.bits if bit in wanted)
            actions.append(replace(action, bits=bits, condition=renamed(action.condition, names)))
        rows = np.delete(joined.rows, event_rows[~is_kept], axis=0)
        events = EventList(actions, self._matrices, rewrites, self._skipped_resets)
        return Operations(rows, joined.matrices), events

    def _rewrites(self, rows: Array, is_kept: Array, names: dict[int, int]) -> list[Write]:
        """`rows` and `is_kept` are by event. `names` has the new numbers of the bits' last values."""
        counts, rewrites = Counter(bit for _, bit in self._writes), []
        for event, bit in self._writes:
            (own,) = self._actions[event].bits
            source = (
                (names.get(own, own), UNMEASURED) if is_kept[event] else (UNMEASURED, self._qubit_near[own])
            )
            if counts[bit] > 1:
                rewrites.append(Write(rows.item(event), bit, *source))
        return rewrites

    def _add_item(
        self, item: qk.CircuitInstruction, qubits: list[int], bit_of: Mapping[qk.Clbit, int], repeats: int
    ) -> None:
        operation = None if item.is_standard_gate() else item.operation
        bits = [bit_of[bit] for bit in item.clbits]
        if isinstance(operation, qk.IfElseOp | qk.SwitchCaseOp):
            for condition, block in list(self._branches(operation, bit_of)):
                with self._under(condition):
                    if self._guard != 0:
                        self.add(block, qubits, bits, repeats)
        elif isinstance(operation, qk.Store):
            value = self._memory.translate(operation.rvalue, bit_of)
            self._store(self._memory.cells(operation.lvalue, bit_of), value)
        elif is_channel(operation):
            self._add_channel(operation, qubits, bits)
        elif self._adds_noise:
            self._add_with_noise(item, operation, qubits, bit_of, repeats)
        else:
            super()._add_item(item, qubits, bit_of, repeats)

    def _store(self, cells: list[classical.Cell], value: Expression) -> None:
        self.search.test(bits_in(value))
        for place, cell in enumerate(cells):
            self._lower_flags(cell)
            self._write(cell, both(self._guard, classical.digit(value, place)))

    def _set_variable(self, variable: expr.Var, value: int) -> None:
        cells = self._memory.cells(variable, {})
        if not 0 <= value < 2 ** len(cells):
            problem = f"the loop's variable `{variable.name}` cannot hold {value}."
            raise Refusal(problem, "loop over values that fit its type.")
        self._store(cells, int(value))

    def _branches(self, operation: Any, bit_of: Mapping[qk.Clbit, int]) -> Iterator[tuple[Expression, Any]]:
        if isinstance(operation, qk.IfElseOp):
            condition = self._memory.condition(operation.condition, bit_of)
            yield from zip((condition, negated(condition)), operation.blocks, strict=False)
            return
        target, taken = self._memory.translate(expr.lift(operation.target), bit_of), list[Expression]([0])
        for values, block in operation.cases_specifier():
            if any(value is qk.CASE_DEFAULT for value in values):  # Qiskit lets no case follow it.
                yield negated(formula("|", *taken)), block
            else:
                taken.append(formula("|", 0, *(formula("==", target, int(value)) for value in values)))
                yield taken[-1], block

    @contextmanager
    def _under(self, condition: Expression) -> Iterator[None]:
        self.search.test(bits_in(condition))
        outer, self._guard = self._guard, both(self._guard, condition)
        yield
        self._guard = outer

    def _add_with_noise(
        self,
        item: qk.CircuitInstruction,
        operation: Any,
        qubits: list[int],
        bit_of: Mapping[qk.Clbit, int],
        repeats: int,
    ) -> None:
        exported_name = self._exported_name(operation)
        if (parts := _as_aer_rewrites(operation, exported_name)) is not None:
            self.add(parts, qubits, [], repeats)
            return
        name = self._name_in_model(item, operation)
        if name not in self._noise.names:
            name = exported_name or name
        if isinstance(operation, qk.Delay) and self._noise.has_noise_passes:
            raise Refusal(
                "a noise model from a backend relaxes qubits in a `delay`, by a pass that only Aer can run.",
                "run qiskit_aer.noise.RelaxationNoisePass on the circuit, and remove the delays. If the "
                'model is your own and has no such pass, add "has_noise_passes": false to its JSON.',
            )
        is_named = name in self._noise.names and not isinstance(operation, qk.Barrier | qk.ControlFlowOp)
        is_whole = operation is None or is_one_gate(operation) or exported_name is not None
        is_measurement = isinstance(operation, qk.Measure)
        if is_named and is_measurement:
            self._add_noise(name, qubits)
        self._adds_noise, earlier_noise_count = not (is_named or is_whole), self._noise_count
        super()._add_item(item, qubits, bit_of, repeats)
        self._adds_noise = True
        if self._noise_count > earlier_noise_count and is_too_wide_to_tell(operation):
            raise Refusal(
                f"`{operation.name}` has too many qubits to tell whether it is Qiskit's gate, whose parts "
                "get no noise, or a block of your own, whose parts do.",
                "transpile to the model's basis, or save the circuit as QPY. If it is your own, rename it.",
            )
        if is_named and not is_measurement:
            self._add_noise(name, qubits)

    def _exported_name(self, operation: Any) -> str | None:
        if not is_from_file(operation):
            return None
        if (key := self._converter.identity(operation)) not in self._exported_names:
            self._exported_names[key] = qiskits_name(operation), operation
        return self._exported_names[key][0]

    def _name_in_model(self, item: qk.CircuitInstruction, operation: Any) -> str:
        """A label hides a gate's name from the model, which is how Aer's users keep one gate ideal."""
        name: str = item.name.rstrip() if is_from_file(operation) else item.name  # See FileGate.
        if isinstance(operation, PauliGate):  # Aer knows it by its letters, whatever its label.
            return str(operation.params[0])
        if not item.label or isinstance(operation, _KNOWN_BY_NAME):
            return name
        return name if name in _SELF_LABELLED and item.label not in self._noise.names else str(item.label)

    def _as_gate(self, convert: Callable[..., Gate], *arguments: Any) -> Gate | None:
        return None if self._adds_noise else super()._as_gate(convert, *arguments)

    def _add_noise(self, name: str, qubits: list[int]) -> None:
        channels = self._noise.channels(name, tuple(qubits))
        self._noise_count += len(channels)
        self._add_channels(channels, qubits)

    def _add_channel(self, operation: Any, qubits: list[int], bits: list[int]) -> None:
        if operation.name == "roerror":
            readout = noise.readout_of([np.asarray(row, float).tolist() for row in operation.params])
            self.search.test(bits_in(self._memory.value_of([bits[0]])))
            self._write(bits[0], self._misread(self._memory.value_of([bits[0]]), readout))
            return
        error = getattr(operation, "_quantum_error", None)
        key = (
            id(error) if error is not None else tuple(np.asarray(each).tobytes() for each in operation.params)
        )
        if key not in self._known_channels:
            channels = (
                noise.channels_of_kraus(operation.params, len(qubits))
                if error is None
                else noise.channels_of_error(error, len(qubits))
            )
            self._known_channels[key] = channels, error  # The error is kept so that its id is too.
        self._add_channels(self._known_channels[key][0], qubits)

    def _add_channels(self, channels: list[noise.Channel], qubits: list[int]) -> None:
        for channel in channels:
            if (key := id(channel)) not in self._channel_numbers:
                self._channel_numbers[key] = self._matrices.numbers(channel.matrices)
            self._add_event(Action(self._channel_numbers[key], channel.chances, (), self._guard), qubits)

    def _call(self, gate: Gate, angles: list[float], qubits: list[int]) -> None:
        if self._guard == 1 or gate is BARRIER:
            super()._call(gate, angles, qubits)
        elif gate is not library.GLOBAL_PHASE:  # The phase of one trajectory means nothing.
            placed = operations.place(gate, np.array([angles], float), np.array([qubits]))
            for first, second, number in placed.rows[0].tolist():
                if wires := [qubit for qubit in (first, second) if qubit != NONE]:
                    matrix = placed.matrices[number, : 2 ** len(wires), : 2 ** len(wires)]
                    numbers = self._matrices.numbers([on_left(matrix)])
                    self._add_event(Action(numbers, condition=self._guard), wires)
                else:
                    super()._call(BARRIER, [], [])

    def _touch(self, qubits: list[int]) -> None:
        self._fresh.difference_update(qubits)
        self._just_reset.difference_update(qubits)
        for qubit in qubits:
            self._last_measurements.pop(qubit, None)
            self.search.touch(qubit)

    def _reset(self, qubit: int) -> None:
        if qubit in self._fresh:
            self._skipped_resets.append(qubit)
            self.needs_zero_start = True
        else:
            self._add_event(Action(self._resetting, condition=self._guard), [qubit])
            if self._guard == 1:
                self._just_reset.add(qubit)

    def _measure_one(self, qubit: int, bit: int) -> None:
        is_conditional = self._guard != 1 and not self._noise.readout(qubit)
        number = next(self._conditional_numbers) if is_conditional else NONE
        if (flag := self._flag_of.get(number)) is None:
            self._lower_flags(bit)
            self._add_measurement(qubit, bit)
            if is_conditional:
                self.search.measure(number, qubit, self._memory.bits[bit])
            return
        self._write(flag, self._guard)
        self._flags_on[bit].append(flag)
        self.overwritten_bits.append(bit)
        outer, self._guard = self._guard, 1
        self._add_measurement(qubit, flag + 1)
        self._guard = outer

    def _lower_flags(self, cell: classical.Cell) -> None:
        """The cell is about to be written, so the final measurements into it no longer count."""
        for flag in self._flags_on.get(cell, ()):
            self._write(flag, 0)
        if self._guard == 1:
            self._flags_on.pop(cell, None)

    def _add_measurement(self, qubit: int, bit: int) -> None:
        outcome = next(self._new_bits)
        self._qubit_near[outcome] = qubit
        if self._guard == 1:
            self._last_measurements[qubit].append(len(self._actions))
        self._append(Action(self._measuring, bits=(outcome,), condition=self._guard), [qubit])
        value: Expression = Register((outcome,))
        if readout := self._noise.readout(qubit):
            value = self._misread(value, readout)
        if self._guard == 1 and not readout:
            self._hold(bit, outcome)
        else:
            self._write(bit, value)

    def _misread(self, value: Expression, readout: noise.Readout) -> Expression:
        """What is recorded for a bit with this value. It is 0 if the guard is false."""
        cases = zip(readout, (negated(value), value), strict=True)
        return formula("|", *(self._toss(chances, both(self._guard, case), value) for chances, case in cases))

    def _write(self, cell: classical.Cell, value: Expression) -> None:
        """If the guard is false, the cell keeps what it holds, and the value must then be 0."""
        if (kept := both(negated(self._guard), self._memory.value_of([cell]))) != 0:
            value = formula("|", value, kept)
        earlier_bit = self._memory.bits.get(cell) if kept != 0 else None
        if value == 0 and cell in self._memory.bits and isinstance(cell, int):
            copy = self._toss(_SURELY_ZERO, 1, self._memory.value_of([cell]))  # So that it has its place.
        else:
            copy = self._toss(_SURELY_ONE, value, value)
        self._memory.bits.pop(cell, None)
        if isinstance(copy, Register):
            self._hold(cell, copy.bits[0])
            if earlier_bit is not None:
                self.search.fall_back(copy.bits[0], earlier_bit)

    def _hold(self, cell: classical.Cell, bit: int) -> None:
        """The last event has written the bit, which is now the cell's value."""
        self._memory.bits[cell] = bit
        if isinstance(cell, int):
            self._writes.append((len(self._actions) - 1, cell))

    def _toss(self, chances: tuple[float, ...], condition: Expression, near: Expression) -> Expression:
        """A new bit, which is drawn if the condition holds. That is done beside the newest bit of `near`."""
        if condition == 0:
            return 0
        bit = next(self._new_bits)
        self._qubit_near[bit] = self._qubit_near.get(max(bits_in(near), default=NONE), 0)
        self._append(Action((), chances, (bit,), condition), [self._qubit_near[bit]])
        return Register((bit,))

    def _add_event(self, action: Action, qubits: list[int]) -> None:
        self._touch(qubits)
        self._append(action, qubits)

    def _append(self, action: Action, qubits: list[int]) -> None:
        self._read_bits |= classical.checked_bits(action.condition)
        self._actions.append(action)
        super()._call(_BLANK_GATES[len(qubits)], [], qubits)
