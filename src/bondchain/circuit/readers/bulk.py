"""Read plain OpenQASM 2 and 3 in bulk: registers, definitions, calls, barriers and final measurements.

A long circuit has millions of statements but few *shapes*, a shape being a statement with its numbers taken
out: `rz(#) q[#];`. Each shape is parsed once and then applied to its columns of numbers. This reader does not
explain errors. At anything wrong or unusual it stops, and qasm.py asks Qiskit.
"""

import functools
import re
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.circuit import library, loops, operations, refusals
from bondchain.circuit.operations import BARRIER, BATCH, NONE, Gate, Operations, Parsed, PlacedCalls, Repeat
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.expressions import INTEGER, REAL, Angles, Unusual, parse_angles
from bondchain.circuit.weak_turns import turns_by_octave
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring

_NAME = r"[^\W\d]\w*"
_SIZE = rf" ?\[ ?{INTEGER} ?\] ?"
_HEADER = re.compile(rf'OPENQASM [{INTEGER}{REAL}] ?;|include ?"(?:qelib1|stdgates)\.inc" ?;')
_OLD_REGISTER = re.compile(rf"(qreg|creg) ({_NAME})({_SIZE});")
_NEW_REGISTER = re.compile(rf"(qubit|bit)(?:({_SIZE})| )({_NAME}) ?;")
_DEFINITION = re.compile(rf"gate ({_NAME}) ?(?:\(([\w, ]*)\)| )([\w, ]+)\{{(.*)\}}")
_OPAQUE = re.compile(rf"opaque ({_NAME})\b[\w (),]*;")
_DELAY = re.compile(  # In OpenQASM 2, Qiskit gives each length of delay a name of its own.
    rf"(delay|delay_\d+|u0) ?(?:\([{INTEGER}{REAL}]\)|\[[{INTEGER}{REAL}](?:dt|[mnuµ]?s)\])([^()]+);"
)
_CALL = re.compile(rf"({_NAME})\b ?(?:\((.*)\))?([^();]*);")
_OPERAND = re.compile(rf" ?(?:({_NAME})({_SIZE})?|\${INTEGER}) ?")
_OLD_MEASURE = re.compile(r"measure ([^-]+)->([^;]+);")
_NEW_MEASURE = re.compile(r"([^=]+)= ?measure ([^;]+);")
_KEYWORDS = {"barrier", "measure", "reset", "if", "while", "gphase", "gate", "qubit", "bit", "pi"}
_MEASURED = -2  # A measurement into classical bit b has _MEASURED - b in place of a second qubit.
_MEASURE = Gate(0, 1, lambda _: Operations(np.array([[[0, NONE, 0]]], np.int32), operations.BLANK))


class NotPlain(Exception):
    """The reader stopped at a statement. `excerpt` has only that and the declarations before it."""

    def __init__(self, excerpt: bytes, line: int) -> None:
        self.excerpt, self.line = excerpt, line


class _DeclaredRegister(NamedTuple):
    is_quantum: bool
    first: int
    size: int


class _AlikeSteps(NamedTuple):
    """The calls in the body of a definition that differ only in their numbers and qubits."""

    gate: Gate
    angles: Angles
    steps: Array  # Their places in the body.
    first_numbers: Array  # Where each one's numbers begin, among those of the definition.
    qubits: Array


def read_plain(text: bytes, version: int, options: CompileOptions, repeats: Sequence[Repeat] = ()) -> Parsed:
    """`repeats` are loops that have been written out, with their places in the text."""
    reader, joiner, row_count = _BulkReader(text, version, options), operations.Joiner(), 0
    repeats = repeats if options.keeps_steps else ()  # Fusing would move their rows.
    loop_bytes = np.array([(each.start, each.stop) for each in repeats], int).reshape(-1, 2)
    loop_rows = np.zeros_like(loop_bytes)
    turns: Array | float = 0.0
    for shapes, statements, numbers in loops.scan(text, BATCH):
        batch, ends = reader.read(shapes, statements, numbers)
        turns += turns_by_octave(batch, options)
        if repeats:
            loop_rows += np.append(0, ends)[np.searchsorted(statements[:, 3], loop_bytes, "right")]
        joiner.add(operations.shrink(batch, reader.qubit_count, options.keeps_steps))
        row_count += len(batch.rows)
        refusals.check_gate_count(row_count)
    in_rows = map(Repeat, *loop_rows.T.tolist(), (each.pass_count for each in repeats))
    facts = reader.qubit_count, [joiner.finish(reader.qubit_count)], reader.wiring(), reader.standard_names
    return Parsed(*facts, is_portable=True, repeats=tuple(in_rows), is_joined=True, turns=turns)


class _BulkReader:
    def __init__(self, text: bytes, version: int, options: CompileOptions) -> None:
        self.qubit_count = 0
        self.standard_names: set[str] = set()
        self._text, self._version, self._options = text, version, options
        self._gates: dict[str, Gate] = {}  # Those defined, and the standard ones that were used.
        self._bodies: dict[tuple[str, str, str], list[_AlikeSteps]] = {}  # By the shapes of definitions.
        self._delays: set[str] = set()  # The names that have been taken for delays.
        self._registers: dict[str, _DeclaredRegister] = {}
        self._bit_count = 0
        self._bit_register_sizes: list[int] = []
        self._qubit_of_bit: dict[int, int] = {}
        self._has_include = False
        self._opens_with_barrier: bool | None = None  # None until there is a statement that is no phase.
        self._is_physical = False  # Are qubits written $0, $1, ...?
        self._declarations: list[tuple[int, int]] = []  # Where they are in the text.
        self._measured = np.zeros(refusals.MAX_QUBITS + 1, bool)  # The last entry stands for NONE.

    def wiring(self) -> Wiring:
        wiring = Wiring.of(self._qubit_of_bit, self._bit_count, self._bit_register_sizes)
        return self._options.with_opening_noted(wiring, bool(self._opens_with_barrier))

    def read(self, shapes: list[bytes], statements: Array, numbers: Array) -> tuple[Operations, Array]:
        """Read one batch, and say where the rows of each statement end.

        `statements` is the table of loops.scan: shape, first number, start and stop.
        """
        batch, ends = operations.weave(self._place_shapes(shapes, statements, numbers), len(statements))

        def statement_of(row: int) -> Array:
            return np.asarray(statements[np.searchsorted(ends, row, "right")])

        is_finite = np.isfinite(batch.matrices).all(axis=(1, 2))
        if not is_finite.all():
            raise self._stop_at(statement_of(int(is_finite[batch.rows[:, 2]].argmin())))

        # Measurements are rows until here, so that their order among the gates can be checked.
        is_measurement = batch.rows[:, 1] <= _MEASURED
        if not (is_measurement.any() or self._measured.any()):
            return batch, ends
        qubits, coded_bits = batch.rows[is_measurement, :2].T
        self._qubit_of_bit.update(zip((_MEASURED - coded_bits).tolist(), qubits.tolist(), strict=True))
        batch.rows[is_measurement, 1] = NONE
        if (late := self._first_after_measurement(batch.rows, is_measurement)) is not None:
            raise self._stop_at(statement_of(late))
        measured_counts = np.searchsorted(np.flatnonzero(is_measurement), ends)
        return Operations(batch.rows[~is_measurement], batch.matrices), ends - measured_counts

    def _place_shapes(self, shapes: list[bytes], statements: Array, numbers: Array) -> list[PlacedCalls]:
        """Shapes come in order of first appearance, so declarations precede their uses."""
        order = np.argsort(statements[:, 0].astype(np.min_scalar_type(len(shapes))), kind="stable")
        edges = np.cumsum([0, *np.bincount(statements[:, 0])])
        groups, row_count = [], 0
        for shape, start, stop in zip(shapes, edges, edges[1:], strict=False):
            positions, text = order[start:stop], shape.decode(errors="replace")
            columns = numbers[statements[positions, 1, None] + np.arange(_number_count(text))]
            try:
                if self._declare(text, columns):
                    self._declarations.append(tuple(statements[positions[0], 2:].tolist()))
                    if len(positions) > 1:  # The same name is declared twice.
                        raise Unusual(1)
                elif text != ";" and (group := self._apply(text, columns)):
                    groups.append((positions, group))
                    refusals.check_gate_count(row_count := row_count + group.rows.size // 3)
            except Unusual as unusual:
                raise self._stop_at(statements[positions[unusual.call]]) from None
        return groups

    def _first_after_measurement(self, rows: Array, is_measurement: Array) -> int | None:
        """The row of the first gate on a qubit that was measured."""
        when = np.where(self._measured, -1, len(rows))
        np.minimum.at(when, rows[is_measurement, 0], np.flatnonzero(is_measurement))
        self._measured = when < len(rows)
        is_late = (when[rows[:, :2]] < np.arange(len(rows))[:, None]) & ~is_measurement[:, None]
        return next(iter(np.flatnonzero(is_late.any(axis=1)).tolist()), None)

    def _stop_at(self, statement: Array) -> NotPlain:
        """The excerpt keeps the line ends of all that it leaves out, so that line numbers stay true."""
        start, stop = statement[2:].tolist()
        parts, end = [], 0
        for first, last in [*(span for span in self._declarations if span[0] < start), (start, stop)]:
            parts += [b"\n" * self._text.count(b"\n", end, first), self._text[first:last]]
            end = last
        return NotPlain(b"".join(parts), refusals.line_at(self._text, start))

    def _declare(self, shape: str, numbers: Array) -> bool:
        """Take in a header, a register or a definition. Returns False if the shape is none of those."""
        if _HEADER.fullmatch(shape):
            if ((numbers < self._version) | (numbers > self._version + 0.5)).any():
                raise Unusual
            self._has_include |= shape.startswith("include")
            return True
        if match := _DEFINITION.fullmatch(shape):
            self._claim(match[1])
            self._gates[match[1]] = self._define(match[2] or "", match[3], match[4], numbers)
        elif self._version == 2 and (match := _OPAQUE.fullmatch(shape)):
            if match[1] in library.GATES:
                raise Unusual
        elif match := _OLD_REGISTER.fullmatch(shape):
            self._add_register(match[2], match[1] == "qreg", numbers[0, 0])
        elif self._version == 3 and (match := _NEW_REGISTER.fullmatch(shape)):
            self._add_register(match[3], match[1] == "qubit", numbers[0, 0] if match[2] else None)
        else:
            return False
        return True

    def _claim(self, name: str) -> None:
        if any(name in taken for taken in (self._gates, self._delays, self._registers, _KEYWORDS)):
            raise Unusual

    def _add_register(self, name: str, is_quantum: bool, size: float | None) -> None:
        """With no size, it is a lone qubit or bit."""
        self._claim(name)
        is_lone, size = size is None, 1 if size is None else size
        first = self.qubit_count if is_quantum else self._bit_count
        if first + size > refusals.MAX_QUBITS or (is_quantum and self._is_physical):
            raise Unusual
        self._registers[name] = _DeclaredRegister(is_quantum, first, int(size))
        if is_quantum:
            self.qubit_count += int(size)
        else:
            self._bit_count += int(size)
            self._bit_register_sizes += [] if is_lone else [int(size)]

    def _define(self, parameters: str, wires: str, body: str, numbers: Array) -> Gate:
        """Qiskit exports each step of a ramp as a definition of its own, which differs only in numbers."""
        if (shape := (parameters, wires, body)) not in self._bodies:
            self._bodies[shape] = self._parse_body(_names(parameters), _names(wires), body)
        groups, names = self._bodies[shape], _names(parameters)
        size = sum(each.gate.size * len(each.steps) for each in groups) or 1
        if size > refusals.MAX_GROWTH + len(self._text):
            raise Unusual
        unfold, keeps_steps = functools.partial(_unfold, names, groups, numbers[0]), self._options.keeps_steps
        gate = operations.composite_gate(len(names), wires.count(",") + 1, unfold, size, keeps_steps)
        openings = (each.gate.opens_with_barrier for each in groups if each.gate is not library.GLOBAL_PHASE)
        return replace(gate, opens_with_barrier=next(openings, False))

    def _parse_body(self, parameters: list[str], wires: list[str], body: str) -> list[_AlikeSteps]:
        """In the order of their first steps."""
        *calls, rest = body.split(";")
        if rest.strip() or not wires or len({*parameters, *wires}) < len(parameters) + len(wires):
            raise Unusual
        wire_numbers, step_count, number_count = {wire: number for number, wire in enumerate(wires)}, 0, 0
        alike = defaultdict[tuple[Gate, Angles], list[list[int]]](list)
        for call in calls:
            gate, angles, operands = self._parse_call(call.lstrip() + ";")
            qubits = [
                wire_numbers.get(name.strip(), NONE) for name in operands.split(",") if operands.strip()
            ]
            if NONE in qubits or not angles.names.issubset(parameters):
                raise Unusual
            if gate is library.GLOBAL_PHASE and not qubits:
                qubits = [0]
            if gate is BARRIER:
                qubits = []  # It spans the whole chain, whichever qubits it names.
            if not len(qubits) == len(set(qubits)) == gate.qubit_count:
                raise Unusual
            if gate is not BARRIER or self._options.reads_barriers:
                alike[gate, angles].append([step_count, number_count, *qubits])
                step_count += 1
            number_count += angles.number_count
        tables = {key: np.array(rows) for key, rows in alike.items()}
        return [_AlikeSteps(*key, table[:, 0], table[:, 1], table[:, 2:]) for key, table in tables.items()]

    def _parse_call(self, shape: str) -> tuple[Gate, Angles, str]:
        if not (match := _CALL.fullmatch(shape)):
            raise Unusual
        name, angles = match[1], parse_angles(match[2] or "", self._version)
        if name not in self._gates:
            self._gates[name] = self._standard_gate(name)
        if len(angles) != self._gates[name].angle_count:
            raise Unusual
        return self._gates[name], angles, match[3]

    def _standard_gate(self, name: str) -> Gate:
        if name == "barrier":
            return BARRIER
        self.standard_names.add(name)
        if name == "gphase":  # PennyLane writes it in OpenQASM 2 as well.
            return library.GLOBAL_PHASE
        if self._version == 3 and not self._has_include and name not in self._registers:
            name = library.BRAKET_NAMES.get(name, name)
        if name in library.WIDE_GATES:
            from bondchain.circuit.readers.calls import legacy_gate

            return legacy_gate(name, self._options)
        if name not in library.GATES or name in self._registers:
            raise Unusual
        return library.GATES[name]

    def _apply(self, shape: str, numbers: Array) -> Operations | None:
        """The rows[statement, :, 3] of all statements of one shape."""
        if is_first := self._opens_with_barrier is None:
            self._opens_with_barrier = False
        if match := _OLD_MEASURE.fullmatch(shape):
            return self._measure(self._operands([match[1], match[2]], [True, False], numbers))
        if self._version == 3 and (match := _NEW_MEASURE.fullmatch(shape)):
            return self._measure(self._operands([match[1], match[2]], [False, True], numbers)[::-1])
        if (match := _DELAY.fullmatch(shape)) and match[1] not in self._gates:
            self._operands([match[2]], [True], numbers[:, 1:])
            self._delays.add(match[1])
            return None
        gate, angles, rest = self._parse_call(shape)
        if is_first:
            self._opens_with_barrier = None if gate is library.GLOBAL_PHASE else gate.opens_with_barrier
        texts = rest.split(",") if rest.strip() else []
        operands = self._operands(texts, [True] * len(texts), numbers[:, angles.number_count :])
        values = angles.evaluate(numbers, {}, len(numbers))
        if gate is BARRIER:
            no_qubits = np.empty((len(numbers), 0))
            return operations.place(gate, values, no_qubits) if self._options.reads_barriers else None
        if gate is library.GLOBAL_PHASE and not operands and self.qubit_count:
            operands = [np.zeros((len(numbers), 1), np.int32)]
        if len(operands) != gate.qubit_count:
            raise Unusual
        return _broadcast(gate, values, operands)

    def _measure(self, operands: list[Array]) -> Operations:
        qubits, bits = operands
        if qubits.shape != bits.shape:
            raise Unusual
        group = _broadcast(_MEASURE, np.empty((len(qubits), 0)), [qubits])
        group.rows[:, :, 1] = _MEASURED - bits
        return group

    def _operands(self, texts: list[str], are_quantum: list[bool], numbers: Array) -> list[Array]:
        """For each operand, indices[statement, :]: one of them, or a whole register."""
        operands, columns = [], iter(numbers.T)
        for text, is_quantum in zip(texts, are_quantum, strict=True):
            if not (match := _OPERAND.fullmatch(text)):
                raise Unusual
            name, has_index = match.groups()  # A physical qubit, such as $3, has no name.
            register = self._registers.get(name) if name else self._physical_qubits()
            if register is None or register.is_quantum != is_quantum or register.size == 0:
                raise Unusual
            if name and not has_index:
                whole = np.arange(register.first, register.first + register.size)
                operands.append(np.broadcast_to(whole, (len(numbers), register.size)))
                continue
            indices = next(columns)
            if (largest := indices.max()) >= register.size:
                raise Unusual(int((indices >= register.size).argmax()))
            if not name:
                self.qubit_count = max(self.qubit_count, int(largest) + 1)
            operands.append(indices.astype(np.int32)[:, None] + register.first)
        return operands

    def _physical_qubits(self) -> _DeclaredRegister | None:
        self._is_physical |= self._version == 3 and self.qubit_count == 0
        return _DeclaredRegister(True, 0, refusals.MAX_QUBITS) if self._is_physical else None


def _broadcast(gate: Gate, angles: Array, operands: list[Array]) -> Operations:
    """Place a gate once for each qubit of the whole registers among its operands."""
    count, width = len(angles), max(operand.shape[1] for operand in operands)
    if any(operand.shape[1] not in (1, width) for operand in operands):
        raise Unusual
    refusals.check_gate_count(count * width)
    qubits = np.empty((count, width, len(operands)), np.int32)
    for column, operand in enumerate(operands):
        qubits[:, :, column] = operand
    ordered = np.sort(qubits) if len(operands) > 2 else qubits
    if (is_doubled := ordered[:, :, 1:] == ordered[:, :, :-1]).any():
        raise Unusual(int(is_doubled.any(axis=(1, 2)).argmax()))
    placed = operations.place(gate, np.repeat(angles, width, axis=0), qubits.reshape(-1, len(operands)))
    return Operations(placed.rows.reshape(count, width * placed.rows.shape[1], 3), placed.matrices)


def _unfold(parameters: list[str], body: list[_AlikeSteps], numbers: Array, angles: Array) -> Operations:
    """Steps that are alike are placed at once, for all calls."""
    count, step_count = len(angles), sum(len(each.steps) for each in body)
    groups, row_counts = [], np.zeros(step_count, int)
    for gate, formulas, steps, first_numbers, qubits in body:
        written = numbers[first_numbers.repeat(count)[:, None] + np.arange(formulas.number_count)]
        values = dict(zip(parameters, np.tile(angles.T, len(steps)), strict=True))
        try:
            found = formulas.evaluate(written, values, len(written))
        except Unusual:
            raise Unusual from None  # Every call has that step, so the first is at fault.
        by_step = found.reshape(len(steps), count, gate.angle_count)
        for some in _placed_together(gate, by_step):
            own_qubits = qubits[some].repeat(count, axis=0)
            placed = operations.place(gate, by_step[some].reshape(len(own_qubits), -1), own_qubits)
            groups.append((np.add.outer(steps[some], np.arange(count) * step_count).ravel(), placed))
            row_counts[steps[some]] = placed.rows.shape[1]
    woven, _ = operations.weave(groups, count * step_count)
    rows = woven.rows.reshape(count, row_counts.sum(), 3)
    # A program's digest goes by the order of the matrices: each step has its own, after those of the last.
    matrix_count = max(1, len(woven.matrices))
    keys = np.arange(step_count).repeat(row_counts) * matrix_count + rows[:, :, 2]
    used, places = np.unique(keys, return_inverse=True)
    rows[:, :, 2] = places.reshape(keys.shape)
    return Operations(rows, woven.matrices[used % matrix_count])


def _placed_together(gate: Gate, angles: Array) -> list[Array]:
    """Sets of steps, from angles[step, call, :]. Other angles might reorder the matrices of a wide gate."""
    firsts = operations.first_equal(angles) if angles.size else np.zeros(len(angles), int)
    if not firsts.any() or gate.unfold(angles[0, :1]).rows.shape[1] == 1:
        return [np.arange(len(angles))]
    order = np.argsort(firsts, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(firsts[order])) + 1)


def _names(text: str) -> list[str]:
    names = [name.strip() for name in text.split(",")] if text.strip() else []
    if not all(name.isidentifier() for name in names):
        raise Unusual
    return names


def _number_count(shape: str) -> int:
    return shape.count(INTEGER) + shape.count(REAL)
