"""Turn a dynamic or noisy QuantumCircuit into operations and events (dynamic/events.py).

Blocks under `if` and `switch` are flattened: each operation in them gets the conditions of all blocks around
it. A measurement stays a sample of the final state if nothing later acts on its qubit or reads its outcome.
A circuit is dynamic only if something is left to draw.

As in Aer, noise comes after each operation that the model names (noise_places.py), and before a measurement.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence, Set
from itertools import compress
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit.classical import expr

from bondchain.circuit import library, operations, refusals
from bondchain.circuit import qiskit_private as private
from bondchain.circuit.dynamic import noise
from bondchain.circuit.dynamic.events import (
    MEASURE,
    RESET,
    EventList,
    Matrices,
    SkippedReset,
    Write,
    is_event,
    on_left,
    renamed,
)
from bondchain.circuit.operations import BARRIER, NONE, Gate, Operations, Parsed, Repeat
from bondchain.circuit.readers import classical
from bondchain.circuit.readers.branch_barriers import sort_out_barriers
from bondchain.circuit.readers.calls import CallCollector, GateConverter, is_channel, wiring_of
from bondchain.circuit.readers.classical import formula, negated
from bondchain.circuit.readers.final_measurements import Measurement
from bondchain.circuit.readers.gates import deviations
from bondchain.circuit.readers.gates.definitions import definition_of
from bondchain.circuit.readers.gates.exported import is_too_wide_to_tell
from bondchain.circuit.readers.gates.shared import blocks_of
from bondchain.circuit.readers.noise_places import NoisePlaces
from bondchain.circuit.readers.writes import CellWriter
from bondchain.circuit.refusals import Refusal
from bondchain.mps.dynamic.expressions import Expression
from bondchain.mps.dynamic.recipes import Action
from bondchain.mps.program import UnusedNoise
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import LONGEST_NAME, NO_BIT, UNMEASURED, Register

_BLANK_GATES = {size: operations.matrix_gate(0, size, lambda: np.zeros(())) for size in (1, 2)}


def read_dynamic(circuit: QuantumCircuit, converter: GateConverter) -> Parsed:
    if inputs := [variable.name for variable in circuit.iter_input_vars()]:
        raise refusals.unbound("input", inputs)
    collector = _EventCollector(circuit, converter, set())
    if finals := collector.finals_for_a_second_reading():
        collector = _EventCollector(circuit, converter, finals)
    joined, events, repeats = collector.finish()
    wiring = wiring_of(circuit, collector, converter.options)
    wiring = wiring.with_extra_bits(collector.cells.overwritten_bits, collector.qubit_of_bit)
    wiring = collector.cells.with_readout_errors(wiring)
    wiring = replace(wiring, named_registers=_named_registers(circuit) or UNSET)
    if not converter.options.starts_from_zero:
        read_first = sorted(cell for cell in collector.cells.memory.read_first if isinstance(cell, int))
        wiring = replace(wiring, bits_read_first=tuple(read_first) or UNSET)
    parsed = Parsed(
        circuit.num_qubits, [joined], wiring, converter.standard_names, unused_noise=collector.unused_noise()
    )
    if not events.actions:
        set_bits = tuple(bit for bit in range(sum(wiring.register_sizes)) if collector.is_set(bit))
        return parsed._replace(wiring=replace(wiring, set_bits=set_bits or UNSET), repeats=repeats)
    # Staircases stop at the bonds that are closed from the start.
    wiring = replace(wiring, needs_zero_start=converter.options.starts_from_zero)
    return parsed._replace(wiring=wiring, events=events)


def _named_registers(circuit: QuantumCircuit) -> tuple[Register, ...]:
    """Those whose bits follow one another, and are in no earlier one."""
    found, end = list[Register](), 0
    for register in filter(len, circuit.cregs):
        first = circuit.find_bit(register[0]).index
        if first >= end and circuit.clbits[first : first + register.size] == list(register):
            found.append((ascii(register.name)[1:-1][:LONGEST_NAME], first, end := first + register.size))
    return tuple(found)


def _kraus_of_saved_error(operation: Any) -> Any:
    """QPY keeps one of Aer's errors only as a block with one `kraus`. None for any other operation."""
    if type(operation) is not qk.Instruction or operation.name != "quantum_channel":
        return None
    block = definition_of(operation)
    if [(item.name, list(item.qubits)) for item in block.data] != [("kraus", block.qubits)]:
        return None
    return block.data[0].operation if is_channel(block.data[0].operation) else None


def _ends_with_measure_all(circuit: QuantumCircuit) -> bool:
    """Is its last barrier followed by measurements of all qubits, and by nothing else?"""
    measured = set[qk.Qubit]()
    for item in reversed(circuit.data):
        if not isinstance(item.operation, qk.Measure):
            return isinstance(item.operation, qk.Barrier) and len(measured) == circuit.num_qubits
        measured.update(item.qubits)
    return False


def _closing_count(circuit: QuantumCircuit) -> int:
    """How many of its last instructions are barriers, or measurements of different qubits."""
    measured = set[qk.Qubit]()
    for count, item in enumerate(reversed(circuit.data)):
        if isinstance(item.operation, qk.Measure) and measured.isdisjoint(item.qubits):
            measured.update(item.qubits)
        elif not isinstance(item.operation, qk.Barrier):
            return count
    return len(circuit.data)


def _has_branch_for_the_rest(operation: Any) -> bool:
    if isinstance(operation, qk.IfElseOp):
        return len(operation.blocks) == 2
    return any(value is qk.CASE_DEFAULT for values, _ in operation.cases_specifier() for value in values)


class _EventCollector(CallCollector):
    def __init__(
        self,
        circuit: QuantumCircuit,
        converter: GateConverter,
        finals: Set[Measurement],
    ) -> None:
        """Reads the circuit. `finals` are the measurements that are known to be final."""
        super().__init__(converter, circuit.num_qubits, converter.options.starts_from_zero)
        self._keeps_steps = True
        self._actions: list[Action] = []
        self._matrices = Matrices()
        measuring = self._matrices.numbers(on_left(MEASURE))
        self._resetting = self._matrices.numbers(on_left(RESET))
        self.cells = CellWriter(self._append, measuring, circuit.num_clbits, finals)
        self._memory = self.cells.memory
        self._reads_entanglement = bool(converter.options.reads_entanglement)
        self._noise = noise.model_of(converter.options)
        self._noise_places = NoisePlaces(circuit, self._noise.names, converter)
        self._adds_noise = bool(self._noise.names or self._noise.has_noise_passes)
        self._noise_count = 0  # How many of the model's channels have been placed.
        self._has_readout_error = False
        # Whether gates are on several qubits: those with an error, and those that the model does not know.
        self._noisy_widths, self._unknown_widths = set[bool](), set[bool]()
        self._widest_gate = 0  # Of those that the model could have named.
        self._read_bits: set[int] = set()
        self._choices: list[list[int]] = []  # As in branch_barriers.py, but in calls.
        self._skipped_resets: list[tuple[int, int]] = []  # The qubit of each, and the calls before it.
        self._ends_with_measure_all = _ends_with_measure_all(circuit)
        self._known_channels: dict[Hashable, tuple[list[noise.Channel], object]] = {}  # In the circuit.
        self._channel_numbers: dict[int, tuple[int, ...]] = {}  # Of their matrices, by the id of any channel.
        # The measurements that close a circuit are final. Knowing that spares most a second reading.
        self._depth, self._items_before_closing = 0, len(circuit.data) - _closing_count(circuit)
        self.add(circuit, range(circuit.num_qubits), range(circuit.num_clbits))

    def add(
        self, circuit: QuantumCircuit, wires: Sequence[int], bits: Sequence[int] = (), repeats: int = 1
    ) -> None:
        self._depth += 1
        super().add(circuit, wires, bits, repeats)
        self._depth -= 1

    @property
    def _guard(self) -> Expression:
        return self.cells.guard

    def finals_for_a_second_reading(self) -> set[Measurement]:
        """None is needed if no event depends on a final measurement, as a copy of its outcome would."""
        finals = self.cells.search.finals()
        return (
            finals if any(self.cells.outcome_bits.get(each) in self._read_bits for each in finals) else set()
        )

    def unused_noise(self) -> UnusedNoise | None:
        model = self._noise
        if self._noisy_widths or model.is_empty:
            return UnusedNoise.PARTLY if self._noisy_widths & self._unknown_widths else None
        if self._widest_gate and model.has_gate_errors:
            return UnusedNoise.MISTAKEN if self._widest_gate > 1 else UnusedNoise.DOUBTFUL
        return None if self._noise_count or self._has_readout_error else UnusedNoise.DOUBTFUL

    def is_set(self, bit: int) -> bool:
        return self._memory.value_of([bit]) == 1

    def finish(self) -> tuple[Operations, EventList, tuple[Repeat, ...]]:
        """Leave out the final measurements, and give the last values of the circuit's bits their numbers."""
        bit_count, held = self.cells.bit_count, self._memory.bits
        last_values = {held[bit]: bit for bit in range(bit_count) if bit in held}
        names = {bit: bit_count + bit for bit in self.cells.qubit_near} | last_values
        is_kept = np.ones(len(self._actions), bool)
        for qubit, numbers in self.cells.last_measurements.items():
            for number in numbers:
                (bit,) = self._actions[number].bits
                is_kept[number] = bit in self._read_bits
                if bit in last_values and not is_kept[number]:
                    self.qubit_of_bit[names[bit]] = qubit
                elif not is_kept[number]:
                    self.qubit_of_bit[NO_BIT] = qubit
        joined = operations.join(self.flush())
        event_rows = np.flatnonzero(is_event(joined.rows, joined.matrices))
        if self._needs_no_events(is_kept, event_rows):
            is_kept[:] = False
        is_left = joined.rows[:, 0] != NONE  # The gates and events that stay.
        is_left[event_rows[~is_kept]] = False
        # A measurement that is left out counts with the last row before it, unless a barrier lies between.
        is_barrier = joined.rows[:, 0] == NONE
        last_rows = np.maximum.accumulate(np.where(is_left | is_barrier, np.arange(len(is_left)), 0))
        rewrites = self._rewrites(
            (np.cumsum(is_left) - 1 + is_barrier[last_rows])[event_rows], is_kept, names
        )

        wanted = {names[bit] for bit in (*self._read_bits, *last_values)}
        wanted |= {write.held_by for write in rewrites}
        actions = []
        for number in np.flatnonzero(is_kept).tolist():
            action = self._actions[number]
            bits = tuple(names[bit] for bit in action.bits if names[bit] in wanted)
            actions.append(replace(action, bits=bits, condition=renamed(action.condition, names)))
        rows = self._without(joined.rows, event_rows[~is_kept])
        has_noisy_end = self._ends_with_measure_all and bool(rows[-1, 0] != NONE)
        row_ends, skipped = np.concatenate(self._row_ends), self._placed_resets(rows)
        hidden, unclear = sort_out_barriers(rows[:, 0] == NONE, (row_ends[each] for each in self._choices))
        events = EventList(actions, self._matrices, rewrites, skipped, has_noisy_end, hidden, unclear)
        if not actions:  # The branches have nothing but barriers, and no draw needs them.
            rows = self._without(rows, np.flatnonzero(rows[:, 0] == NONE)[list(hidden)])
        loops = self.repeats() if self._converter.options.counts_layers else ()
        return Operations(rows, joined.matrices), events, loops

    def _without(self, rows: Array, dropped: Array) -> Array:
        self._row_ends = [ends - np.searchsorted(dropped, ends) for ends in self._row_ends]
        return np.delete(rows, dropped, axis=0)

    def _placed_resets(self, rows: Array) -> list[SkippedReset]:
        qubits, calls = np.array(self._skipped_resets, int).reshape(-1, 2).T
        row_counts = np.concatenate(self._row_ends)[calls]
        barrier_counts = np.searchsorted(np.flatnonzero(rows[:, 0] == NONE), row_counts)
        places = row_counts - barrier_counts
        return list(map(SkippedReset, qubits.tolist(), places.tolist(), barrier_counts.tolist()))

    def _needs_no_events(self, is_kept: Array, event_rows: Array) -> bool:
        """Do those that are kept only set bits to known values? The wiring then says how the bits end.

        That will not do for a run that may stop early, if a bit that is ever 1 is written after a gate.
        """
        constants, kept = self._memory.constants, compress(self._actions, is_kept)
        if not all(action.bits and action.bits[0] in constants for action in kept):
            return False
        ever_set = {bit for event, bit in self.cells.writes if constants.get(self._actions[event].bits[0])}
        late = {bit for event, bit in self.cells.writes if event_rows[event] > event}
        return not (self._converter.options.may_stop and ever_set & late)

    def _rewrites(self, rows: Array, is_kept: Array, names: dict[int, int]) -> list[Write]:
        """`rows` and `is_kept` are by event. `names` has the new numbers of the bits' last values."""
        counts, rewrites = Counter(bit for _, bit in self.cells.writes), []
        for event, bit in self.cells.writes:
            (own,) = self._actions[event].bits
            source = (names[own], UNMEASURED) if is_kept[event] else (UNMEASURED, self.cells.qubit_near[own])
            if counts[bit] > 1:
                rewrites.append(Write(rows.item(event), bit, *source))
        return rewrites

    def _add_item(
        self, item: qk.CircuitInstruction, qubits: list[int], bit_of: Mapping[qk.Clbit, int], repeats: int
    ) -> None:
        self._items_before_closing -= self._depth == 1
        operation = None if item.is_standard_gate() else item.operation
        bits = [bit_of[bit] for bit in item.clbits]
        if isinstance(operation, qk.IfElseOp | qk.SwitchCaseOp):
            self._add_branches(operation, qubits, bits, bit_of, repeats)
        elif isinstance(operation, qk.Store):
            value = self._memory.translate(operation.rvalue, bit_of)
            sources = self._memory.copied_cells(operation.rvalue, bit_of)
            self.cells.store(self._memory.cells(operation.lvalue, bit_of), value, sources)
        elif is_channel(operation):
            self._add_channel(operation, qubits, bits)
        elif kraus := _kraus_of_saved_error(operation):
            self._add_channel(kraus, qubits, bits, are_arbitrary=True)
        elif self._adds_noise:
            self._add_with_noise(item, operation, qubits, bit_of, repeats)
        else:
            super()._add_item(item, qubits, bit_of, repeats)

    def _set_variable(self, variable: expr.Var, value: int) -> None:
        cells = self._memory.cells(variable, {})
        if not 0 <= value < 2 ** len(cells):
            problem = f"the loop's variable `{variable.name}` cannot hold {value}."
            raise Refusal(problem, "loop over values that fit its type.")
        self.cells.store(cells, int(value), None)

    def _add_branches(
        self, operation: Any, qubits: list[int], bits: list[int], bit_of: Mapping[qk.Clbit, int], repeats: int
    ) -> None:
        branches = list(self._branches(operation, bit_of))
        for condition, _ in branches:
            self.cells.read(condition)
        before, written = self._memory.surely_written, []
        edges = [self._calls_so_far]
        for condition, block in branches:
            with self.cells.branch(condition):
                if self._guard != 0:
                    self._memory.surely_written = [*before, set()]
                    self.add(block, qubits, bits, repeats)
                    written.append(self._memory.surely_written[-1])
                    edges.append(self._calls_so_far)
        if len(edges) > 2:
            self._choices.append(edges)
        self._memory.surely_written = before
        if written and (_has_branch_for_the_rest(operation) or any(each == 1 for each, _ in branches)):
            before[-1] |= set.intersection(*written)

    def _branches(self, operation: Any, bit_of: Mapping[qk.Clbit, int]) -> Iterator[tuple[Expression, Any]]:
        if isinstance(operation, qk.IfElseOp):
            condition = self._memory.condition(operation.condition, bit_of)
            yield from zip((condition, negated(condition)), blocks_of(operation), strict=False)
            return
        target, taken = self._memory.translate(expr.lift(operation.target), bit_of), list[Expression]([0])
        for (values, _), block in zip(operation.cases_specifier(), blocks_of(operation), strict=True):
            if any(value is qk.CASE_DEFAULT for value in values):  # Qiskit lets no case follow it.
                yield negated(formula("|", *taken)), block
            else:
                taken.append(formula("|", 0, *(formula("==", target, int(value)) for value in values)))
                yield taken[-1], block

    def _add_with_noise(
        self,
        item: qk.CircuitInstruction,
        operation: Any,
        qubits: list[int],
        bit_of: Mapping[qk.Clbit, int],
        repeats: int,
    ) -> None:
        name, parts, is_block = self._noise_places.of(item)
        if parts is not None:
            self.add(parts, qubits, [], repeats)
            return
        if isinstance(operation, qk.Delay) and self._noise.has_noise_passes:
            raise Refusal(
                "a noise model from a backend relaxes qubits in a `delay`, by a pass that only Aer can run.",
                "run qiskit_aer.noise.RelaxationNoisePass on the circuit, and remove the delays. If the "
                'model is your own and has no such pass, add "has_noise_passes": false to its JSON.',
            )
        is_measurement = isinstance(operation, qk.Measure)
        if name and is_measurement:
            self._add_noise(name, qubits)
        self._adds_noise, earlier_noise_count = is_block, self._noise_count
        super()._add_item(item, qubits, bit_of, repeats)
        self._adds_noise = True
        if self._noise_count > earlier_noise_count and is_too_wide_to_tell(operation):
            raise Refusal(
                f"`{operation.name}` has too many qubits to tell whether it is Qiskit's gate, whose parts "
                "get no noise, or a block of your own, whose parts do.",
                "transpile to the model's basis, or save the circuit as QPY. If it is your own, rename it.",
            )
        if name and not is_measurement:
            self._add_noise(name, qubits)
        if not (is_block or item.name in noise.NOT_GATES):
            self._widest_gate = max(self._widest_gate, len(qubits))
            if self._noise_count > earlier_noise_count:
                self._noisy_widths.add(len(qubits) > 1)
            elif qubits and not (name or self._noise_places.is_meant_to_be_ideal(item)):
                self._unknown_widths.add(len(qubits) > 1)

    def _as_gate(self, convert: Callable[..., Gate], *arguments: Any) -> Gate | None:
        return None if self._adds_noise else super()._as_gate(convert, *arguments)

    def _add_noise(self, name: str, qubits: list[int]) -> None:
        channels = self._noise.channels(name, tuple(qubits))
        self._noise_count += len(channels)
        self._add_channels(channels, qubits)

    def _add_channel(
        self, operation: Any, qubits: list[int], bits: list[int], are_arbitrary: bool = False
    ) -> None:
        if operation.name == "roerror":
            readout = noise.readout_of([np.asarray(row, float).tolist() for row in operation.params])
            self.cells.add_readout_error(bits[0], readout)
            return
        if are_arbitrary and self._reads_entanglement and len(operation.params) > 1:
            raise Refusal(
                "QPY keeps only the mixed state that one of Aer's errors makes. Entropies and spectra "
                "also depend on the error's own operators, which are not in the file.",
                "pass the QuantumCircuit itself, append a `Kraus` in its place, or give a noise model.",
            )
        error = private.aer_error(operation)
        numbers = (np.asarray(each).tobytes() for each in operation.params)
        key = id(error) if error is not None else (are_arbitrary, *numbers)
        if key not in self._known_channels:
            channels = (
                noise.channels_of_kraus(operation.params, len(qubits), are_arbitrary)
                if error is None
                else noise.channels_of_error(error, len(qubits), self._reads_entanglement)
            )
            self._known_channels[key] = channels, error  # The error is kept so that its id is too.
        self._add_channels(self._known_channels[key][0], qubits)

    def _add_channels(self, channels: list[noise.Channel], qubits: list[int]) -> None:
        for channel in channels:
            if (key := id(channel)) not in self._channel_numbers:
                self._channel_numbers[key] = self._matrices.numbers(channel.matrices)
            own = [qubits[seat] for seat in channel.seats] or qubits
            self._add_event(Action(self._channel_numbers[key], channel.chances, (), self._guard), own)

    def _call(self, gate: Gate, angles: list[float], qubits: list[int]) -> None:
        if self._guard == 1 or gate is BARRIER:
            super()._call(gate, angles, qubits)
        elif gate is not library.GLOBAL_PHASE:  # The phase of one trajectory means nothing.
            deviations.note(gate.deviation)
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
            self.cells.touch(qubit)

    def _reset(self, qubit: int) -> None:
        if qubit in self._fresh:
            self._skipped_resets.append((qubit, self._calls_so_far))
            self.needs_zero_start = True
        else:
            self._add_event(Action(self._resetting, condition=self._guard), [qubit])
            if self._guard == 1:
                self._just_reset.add(qubit)

    def _measure_one(self, qubit: int, bit: int) -> None:
        readout = self._noise.readout(qubit)
        self.cells.measure(qubit, bit, readout, is_final=self._items_before_closing < 0)
        self._has_readout_error |= readout is not None

    def _add_event(self, action: Action, qubits: list[int]) -> None:
        self._touch(qubits)
        self._append(action, qubits)

    def _append(self, action: Action, qubits: list[int]) -> int:
        """Returns the event's number."""
        self._read_bits |= classical.checked_bits(action.condition)
        self._actions.append(action)
        super()._call(_BLANK_GATES[len(qubits)], [], qubits)
        return len(self._actions) - 1
