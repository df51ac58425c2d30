"""Turn the instructions of a QuantumCircuit into calls of gates, and those into operations."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2
from qiskit import circuit as qk
from qiskit.circuit.classical import expr
from qiskit.circuit.library import MCPhaseGate, MCXGate, UnitaryGate

from bondchain.circuit import library, operations, refusals
from bondchain.circuit import qiskit_private as private
from bondchain.circuit.operations import BARRIER, BATCH, Gate, Operations, Repeat
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.gates import deviations, kinds
from bondchain.circuit.readers.gates.binding import with_values
from bondchain.circuit.readers.gates.definitions import definition_of
from bondchain.circuit.readers.gates.kinds import guarded, is_standard, small_matrix
from bondchain.circuit.readers.gates.preparations import definition_on_zeros
from bondchain.circuit.readers.gates.shared import blocks_of
from bondchain.circuit.readers.gates.synthesis import Factor
from bondchain.circuit.refusals import NotUnitary, Refusal
from bondchain.circuit.weak_turns import turns_by_octave
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring, has_moved

MOST_COMPARED_CALLS = 256
_EXCHANGED = np.arange(16).reshape(2, 2, 2, 2).transpose(1, 0, 3, 2).reshape(4, 4)  # Entries of a matrix.


class CallCollector:
    """Gathers the calls of each gate, a batch at a time. It raises NotUnitary at anything dynamic."""

    def __init__(self, converter: "GateConverter", qubit_count: int, starts_from_zero: bool = False) -> None:
        self.size = 0  # In standard gates.
        self.needs_zero_start = False
        self.opens_with_barrier: bool | None = None  # None until there is an instruction that is no phase.
        self._fresh = set(range(qubit_count) if starts_from_zero else ())  # The qubits that are still in |0>.
        self._just_reset: set[int] = set()  # Those that are there again. Only a dynamic circuit has any.
        self.qubit_of_bit: dict[int, int] = {}  # The last qubit that was measured into each classical bit.
        self._converter, self._qubit_count = converter, qubit_count
        # For each gate: the positions of its calls in the batch, all their angles, and all their qubits.
        self._calls: dict[Gate, tuple[list[int], list[float], list[int]]] = defaultdict(lambda: ([], [], []))
        self._call_count = self._row_count = 0
        self._measured: set[int] = set()
        self._batches = [operations.NOTHING]
        self._keeps_steps, self._options = converter.options.keeps_steps, converter.options
        self.turns: Array | float = 0.0  # As in `Parsed`.
        self.loops: list[Repeat] = []  # In calls.
        self._calls_so_far = 0  # In all batches.
        self._row_ends = [np.zeros(1, np.int64)]  # After this 0, for each batch: where each call's rows end.

    def add(
        self, circuit: QuantumCircuit, wires: Sequence[int], bits: Sequence[int] = (), repeats: int = 1
    ) -> None:
        """`wires` and `bits` number its qubits and bits. `repeats` is how often the loops around it run."""
        refusals.check_gate_count(repeats * max(1, len(circuit.data)))
        if circuit.global_phase and self._qubit_count:
            self._call(library.GLOBAL_PHASE, self.angles_of("global phase", [circuit.global_phase]), [0])
        wire_of = dict(zip(circuit.qubits, wires, strict=True))
        bit_of = dict(zip(circuit.clbits, bits, strict=False))
        written_out, places = circuit.metadata.get(kinds.WRITTEN_OUT_LOOPS, ()), [self._calls_so_far]
        for item in circuit.data:
            self._add_item(item, [wire_of[qubit] for qubit in item.qubits], bit_of, repeats)
            if written_out:
                places.append(self._calls_so_far)
        for bounds in written_out:
            self._note_loop([places[at] for at in bounds])

    def _add_item(
        self, item: qk.CircuitInstruction, qubits: list[int], bit_of: Mapping[qk.Clbit, int], repeats: int
    ) -> None:
        if gate := self._converter.from_library(item):
            self._converter.standard_names.add(name := item.name)
            self._call(gate, self.angles_of(name, item.params), qubits)
        elif self._add_structure(item, qubits, [bit_of[bit] for bit in item.clbits], repeats):
            return
        elif (definition := self._definition_on_zeros(item.operation, qubits)) is not None:
            self.add(definition, qubits, [], repeats)
            return
        elif gate := self._as_gate(self._converter.of, item.operation):
            self._call(gate, [], qubits)
        else:
            self.add(definition_of(item.operation), qubits, [], repeats)
            return
        self._touch(qubits)

    def angles_of(self, name: str, parameters: Sequence[Any]) -> list[float]:
        """A sweep keeps its expressions here: see sweep.py."""
        return kinds.angles(name, parameters)

    def outline(self) -> Hashable | None:
        """Equal only for the same calls in the same order. None if there are too many to compare."""
        if len(self._batches) > 1 or self._call_count > MOST_COMPARED_CALLS:
            return None
        return self._qubit_count, *(
            (gate.unfold, tuple(positions), tuple(angles), tuple(qubits))
            for gate, (positions, angles, qubits) in self._calls.items()
        )

    def flush(self) -> list[Operations]:
        """End the present batch. Returns all batches so far."""
        groups, first_row = [], self._row_count
        for positions, placed in self._placed():
            groups.append((np.array(positions), placed))
            self._row_count += placed.rows.size // 3
            refusals.check_gate_count(self._row_count)
        batch, ends = operations.weave(groups, self._call_count)
        if self._keeps_steps:
            self._row_ends.append(first_row + ends)
        self.turns += turns_by_octave(batch, self._options)
        self._batches.append(operations.shrink(batch, self._qubit_count, self._keeps_steps))
        self._calls.clear()
        self._call_count = 0
        return self._batches

    def _placed(self) -> Iterator[tuple[list[int], Operations]]:
        """The gates stay in the order of their first calls, which is that of their matrices in a program."""
        for width, run in groupby(self._calls, lambda gate: gate.matrix is not None and gate.qubit_count):
            if width:
                gates = list(run)
                calls = [self._calls[gate] for gate in gates]
                qubits = np.reshape([qubit for _, _, own in calls for qubit in own], (-1, width))
                placed = operations.place_given(gates, [len(own) for own, _, _ in calls], qubits)
                yield [position for own, _, _ in calls for position in own], placed
                continue
            for gate in run:
                positions, angles, wires = self._calls[gate]
                shape = len(positions), -1
                yield positions, operations.place(gate, np.reshape(angles, shape), np.reshape(wires, shape))

    def repeats(self) -> tuple[Repeat, ...]:
        """The loops in rows, once all has been flushed. Fusing would have moved their rows."""
        row_ends = np.concatenate(self._row_ends)
        return tuple(loop.moved(row_ends) for loop in self.loops) if self._keeps_steps else ()

    def _note_loop(self, bounds: list[int]) -> None:
        """So many calls come before each pass, and before the end."""
        if len(bounds) > 2 and self._converter.options.counts_layers:
            self.loops.append(Repeat(bounds[0], bounds[-1], len(bounds) - 1, tuple(bounds[1:-1])))

    def _add_structure(
        self, item: qk.CircuitInstruction, qubits: list[int], bits: list[int], repeats: int
    ) -> bool:
        """Handle the instruction, unless it is a gate. Returns whether it was handled."""
        match operation := item.operation:
            case _ if qubits and type(operation) in (kinds.FileGate, UnitaryGate):
                return False  # These come in millions, and each of the cases below takes a microsecond.
            case qk.Barrier():
                if self._converter.options.reads_barriers:
                    self._call(BARRIER, [], [])
            case qk.Measure():
                self._measure(qubits, bits)
            case qk.Instruction(name="measure") if bits and operation.definition is None:
                self._measure(qubits, bits)  # Aer's way to measure many qubits. The name is all that it has.
            case qk.Delay() | private.U0Gate():
                self._note_opening(False)
            case qk.BoxOp():
                self.add(blocks_of(operation)[0], qubits, bits, repeats)
            case qk.ForLoopOp():
                self._add_loop(operation, qubits, bits, repeats)
            case qk.Reset():
                self._reset(qubits[0])
            case qk.WhileLoopOp() | qk.BreakLoopOp() | qk.ContinueLoopOp():
                raise refusals.unknown_length(operation.name.removesuffix("_loop"))
            case qk.ControlFlowOp() | qk.Store():
                raise NotUnitary(operation.name)
            case _ if is_channel(operation):
                raise NotUnitary(operation.name)
            case _ if item.clbits or not qubits:
                self.add(definition_of(operation), qubits, bits, repeats)
            case _:
                return False
        return True

    def _add_loop(self, loop: qk.ForLoopOp, qubits: list[int], bits: list[int], repeats: int) -> None:
        (values, variable, _), (body,) = loop.params, blocks_of(loop)
        count = guarded(lambda: len(values), "loop over a fixed range.")
        uses_variable, bounds = variable in body.parameters, [self._calls_so_far]
        is_unchanging = bool(qubits) and not bits and not uses_variable
        if count > 1 and is_unchanging and (gate := self._as_gate(self._converter.of_body, body, "for")):
            refusals.check_gate_count(repeats * count * len(qubits))
            self._touch(list(_acted_on(body, qubits)))
            for _ in range(count):
                self._call(gate, [], qubits)
            self.loops.append(Repeat(bounds[0], self._calls_so_far, count))
            return
        for value in values:
            if isinstance(variable, expr.Var):
                self._set_variable(variable, value)
            bound = with_values(body, {variable: value}) if isinstance(variable, qk.Parameter) else body
            self.add(bound, qubits, bits, repeats * count)
            bounds.append(self._calls_so_far)
        if not (uses_variable or isinstance(variable, expr.Var)):
            self._note_loop(bounds)

    def _set_variable(self, variable: expr.Var, value: int) -> None:
        """Only a dynamic circuit can read it."""

    def _definition_on_zeros(self, operation: Any, qubits: list[int]) -> QuantumCircuit | None:
        if self._fresh.isdisjoint(qubits) and self._just_reset.isdisjoint(qubits):
            return None
        is_zero = [qubit in self._fresh or qubit in self._just_reset for qubit in qubits]
        definition = definition_on_zeros(operation, is_zero)
        self.needs_zero_start |= definition is not None
        return definition

    def _as_gate(self, convert: Callable[..., Gate], *arguments: Any) -> Gate | None:
        """A block is unfolded only once, unless it holds something that is no gate, as `initialize` does."""
        try:
            return convert(*arguments)
        except NotUnitary:
            return None

    def _touch(self, qubits: list[int]) -> None:
        if self._measured and not self._measured.isdisjoint(qubits):
            raise NotUnitary("measure")
        if self._fresh:
            self._fresh.difference_update(qubits)

    def _reset(self, qubit: int) -> None:
        if qubit not in self._fresh:
            raise NotUnitary("reset")
        self.needs_zero_start = True

    def _measure(self, qubits: list[int], bits: list[int]) -> None:
        if len(qubits) != len(bits):
            raise Refusal(
                f"a measurement has {len(qubits)} qubits but {len(bits)} classical bits.",
                "give it one bit for each qubit.",
            )
        for qubit, bit in zip(qubits, bits, strict=True):
            self._measure_one(qubit, bit)

    def _measure_one(self, qubit: int, bit: int) -> None:
        self._note_opening(False)
        self._measured.add(qubit)
        self.qubit_of_bit[bit] = qubit

    def _note_opening(self, is_barrier: bool) -> None:
        if self.opens_with_barrier is None:
            self.opens_with_barrier = is_barrier

    def _call(self, gate: Gate, angles: list[float], qubits: list[int]) -> None:
        if self.opens_with_barrier is None and gate is not library.GLOBAL_PHASE:
            self.opens_with_barrier = gate.opens_with_barrier
        positions, all_angles, all_qubits = self._calls[gate]
        positions.append(self._call_count)
        all_angles += angles
        all_qubits += qubits
        self.size += gate.size
        if gate.deviation:
            deviations.note(gate.deviation)
        self._call_count += 1
        self._calls_so_far += 1
        if self._call_count == BATCH:
            self.flush()


class GateConverter:
    """Turns Qiskit's operations into gates, each once."""

    def __init__(self, options: CompileOptions, is_one_file: bool = False) -> None:
        self.options, self._is_one_file = options, is_one_file
        self.standard_names: set[str] = set()  # Of the gates that had a matrix of their own.
        # Qiskit calls a user's subclass of a standard gate standard too, though it may have another matrix.
        self._subclassed = {
            name for kind, name in kinds.STANDARD_NAMES.items() if _has_foreign_subclass(kind)
        }
        self._known: dict[Hashable, tuple[Gate, object]] = {}  # The operation is kept so that its id is too.
        self._last: tuple[Gate, object] = BARRIER, None

    def from_library(self, item: qk.CircuitInstruction) -> Gate | None:
        """The name of a standard item comes from its type, and costs far less than its operation."""
        if item.is_standard_gate() and (item.name not in self._subclassed or is_standard(item.operation)):
            return library.GATES.get(item.name)
        return None

    def of(self, operation: Any) -> Gate:
        if operation is not self._last[1]:  # A layer often calls one object all along the chain.
            if (key := self.identity(operation)) not in self._known:
                if len(self._known) >= BATCH:
                    self._known.clear()
                self._known[key] = self._of_unitary(operation) or self._convert(operation), operation
            self._last = self._known[key][0], operation
        return self._last[0]

    def identity(self, operation: Any) -> Hashable:
        """Equal only for operations that are surely the same gate."""
        if type(operation) is UnitaryGate:
            return id(operation)
        if isinstance(operation, qk.AnnotatedOperation):
            return self.identity(operation.base_op), repr(operation.modifiers)
        if is_standard(operation) or (type(operation) in (MCPhaseGate, MCXGate) and operation.num_qubits > 2):
            kind = operation.base_class, getattr(operation, "ctrl_state", None)
        elif isinstance(operation, kinds.FileGate):
            kind = kinds.FileGate, operation.read_body
        elif self._is_one_file and isinstance(operation, private.DefinedGate):
            kind = private.DefinedGate, operation.name  # A file has one definition of each name.
        else:
            return id(operation)
        return (*kind, operation.num_qubits, *kinds.angles(operation.name, operation.params))

    def _of_unitary(self, operation: Any) -> Gate | None:
        """QPY gives each call of a matrix an object of its own. Copies of one are checked only once."""
        if type(operation) is not UnitaryGate or operation.num_qubits > 2:
            return None
        key = operation.name, operation.num_qubits, np.asarray(operation.params[0], complex).tobytes()
        if key not in self._known:
            self._known[key] = self._convert(operation), None
        return replace(self._known[key][0])  # A copy, so that its calls are grouped as they would be.

    def _convert(self, operation: Any) -> Gate:
        if (matrix := small_matrix(operation)) is not None:
            self.standard_names.add(operation.name)
            # Qiskit's first qubit is least significant.
            return operations.given_gate(matrix.take(_EXCHANGED) if len(matrix) == 4 else matrix)
        kinds.check_bound(operation.name, getattr(operation, "params", []))
        with deviations.collected() as own:
            if isinstance(operation, kinds.SynthesisedGate):
                gate = self._of_factors(operation.factors, operation.num_qubits)
            else:
                gate = self.of_body(definition_of(operation), operation.name)
        return replace(gate, deviation=gate.deviation + own.total)

    def _of_factors(self, factors: Sequence[Factor], qubit_count: int) -> Gate:
        self.standard_names.add("unitary")
        rows = np.full((len(factors), 3), operations.NONE, np.int32)
        matrices = np.zeros((len(factors), 4, 4), complex)
        for number, (matrix, qubits) in enumerate(factors):
            if not qubits:  # A phase goes on any qubit.
                matrix, qubits = matrix * np.eye(2), (0,)
            rows[number, : len(qubits)], rows[number, 2] = qubits, number
            matrices[number, : len(matrix), : len(matrix)] = matrix
        return self._composite(Operations(rows, matrices), qubit_count, len(factors))

    def _composite(self, body: Operations, qubit_count: int, size: int) -> Gate:
        one_call, keeps_steps = Operations(body.rows[None], body.matrices), self.options.keeps_steps
        return operations.composite_gate(0, qubit_count, lambda _: one_call, size or 1, keeps_steps)

    def of_body(self, circuit: QuantumCircuit, name: str) -> Gate:
        qubit_count = circuit.num_qubits
        calls = CallCollector(self, qubit_count)
        with deviations.collected() as of_calls:
            calls.add(circuit, range(qubit_count))
        if calls.size > refusals.MAX_GATES:
            raise refusals.oversized_definition(name)
        # A circuit from a file may have thousands of copies of one definition, each a separate object.
        if (outline := calls.outline()) in self._known:
            gate = self._known[outline][0]
        else:
            gate = self._composite(operations.join(calls.flush()), qubit_count, calls.size)
            if outline is not None:
                self._known[outline] = gate, None
        # Always a copy, so that its calls are grouped as they would be.
        return replace(gate, opens_with_barrier=bool(calls.opens_with_barrier), deviation=of_calls.total)


def wiring_of(circuit: QuantumCircuit, calls: CallCollector, options: CompileOptions) -> Wiring:
    in_order = [bit for register in circuit.cregs for bit in register] == list(circuit.clbits)
    register_sizes = [register.size for register in circuit.cregs] if in_order else []
    layout = []
    if private.was_transpiled(circuit) and options.keep_layout:
        layout = guarded(circuit.layout.final_index_layout, "transpile the circuit again.")
    places = initial_layout(circuit) if options.keep_layout else ()  # A program may get its start later.
    if layout == list(range(circuit.num_qubits)) and not has_moved(places):
        layout = []  # It is as good as not transpiled.
    wiring = Wiring.of(calls.qubit_of_bit, circuit.num_clbits, register_sizes, layout)
    wiring = options.with_opening_noted(wiring, bool(calls.opens_with_barrier))
    if places and (layout or options.start):
        wiring = replace(wiring, initial_layout=places, moved_spares=_moved_spares(circuit, places) or UNSET)
    if circuit.cregs and (local := circuit.cregs[-1]).name == kinds.LOCAL_BITS:
        shown = Wiring.of({}, circuit.num_clbits - local.size, register_sizes[:-1])
        wiring = replace(wiring, register_sizes=shown.register_sizes)
    return with_phase_noted(replace(wiring, needs_zero_start=calls.needs_zero_start), circuit, options)


def initial_layout(circuit: QuantumCircuit) -> tuple[int, ...]:
    """Where a transpiler has put each original qubit at the start. Empty if the circuit has no layout."""
    if not private.was_transpiled(circuit):
        return ()
    fix = "transpile the circuit again."
    return tuple(guarded(lambda: circuit.layout.initial_index_layout(filter_ancillas=True), fix))


def _moved_spares(circuit: QuantumCircuit, places: Sequence[int]) -> tuple[tuple[int, int], ...]:
    ends, used = guarded(circuit.layout.routing_permutation, "transpile the circuit again."), set(places)
    return tuple((place, end) for place, end in enumerate(ends) if place != end and place not in used)


def with_phase_noted(wiring: Wiring, circuit: QuantumCircuit, options: CompileOptions) -> Wiring:
    is_noted = options.may_show_early_phases and circuit.global_phase != 0
    return replace(wiring, has_global_phase=True) if is_noted else wiring


def legacy_gate(name: str, options: CompileOptions) -> Gate:
    """One of the gates of qelib1.inc on three or more qubits."""
    (operation,) = (gate.constructor() for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name == name)
    return GateConverter(options).of(operation)


def _acted_on(body: QuantumCircuit, wires: Sequence[int]) -> Iterator[int]:
    """The wires that have a gate in it. A loop also names those that have only barriers and delays."""
    wire_of = dict(zip(body.qubits, wires, strict=True))
    for item in body.data:
        qubits = [wire_of[qubit] for qubit in item.qubits]
        operation = None if item.is_standard_gate() else item.operation
        if isinstance(operation, qk.ControlFlowOp):
            for block in operation.blocks:
                yield from _acted_on(block, qubits)
        elif not isinstance(operation, qk.Barrier | qk.Delay):
            yield from qubits


def is_channel(operation: Any) -> bool:
    """One of Aer's errors, or an instruction of Qiskit's or Aer's that has only its name and its numbers."""
    is_bare = type(operation) is qk.Instruction and operation.params and operation.definition is None
    is_aers = private.aer_error(operation) is not None
    return is_aers or bool(is_bare and operation.name in ("kraus", "roerror"))


def _has_foreign_subclass(kind: type) -> bool:
    """The subclasses that Qiskit makes for its singletons belong to no module."""
    children: list[type] = kind.__subclasses__()
    packages = {child.__module__.partition(".")[0] for child in children if child.__module__}
    return bool(packages - {"qiskit"}) or any(map(_has_foreign_subclass, children))
