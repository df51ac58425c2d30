"""Qiskit's loaders, and the code that turns a QuantumCircuit into operations.

An operation is known by its type, its matrix or its definition. Its name is for messages only: a user may
call anything `h` or `barrier`, and give one name to many gates.
"""

import dataclasses
import io
import math
import re
import warnings
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2, qpy
from qiskit import circuit as qk
from qiskit.circuit.library import (
    MCPhaseGate,
    MCXGate,
    PermutationGate,
    UnitaryGate,
    get_standard_gate_name_mapping,
)
from qiskit.qasm2.parse import _DefinedGate, _U0Gate
from qiskit.transpiler.passes import HighLevelSynthesis

from bondchain.circuit import library, operations, refusals
from bondchain.circuit.operations import BARRIER, BATCH, Gate, Operations, Parsed
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import NotUnitary, Refusal
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring

MOST_COMPARED_CALLS = 256
_STANDARD_NAMES = {
    gate.base_class: name
    for name, gate in get_standard_gate_name_mapping().items()
    if isinstance(gate, qk.Gate)
}
_POSITION = re.compile(r"^['\"]?(?:<input>:|L|line )?(\d+)[,:]C?\d+:? ")  # As each of the loaders writes it.
AS_DEFINED = " (as defined)"  # Follows the name of each gate that an OpenQASM 3 file defines.
_QELIB1 = re.compile(r'\binclude\s*"qelib1\.inc"\s*;')
_BETTER_FIXES = {  # Of what is often sound in the tool that wrote it.
    "is not defined": "check its spelling, define it, or export the circuit in Qiskit's standard gates.",
    "is not supported|index must be int": (
        "only part of OpenQASM 3 is read. Do without subroutines and arrays, and use measured bits only in "
        "conditions. See docs/formats.md."
    ),
    "after a float, but saw 'j'": "OpenQASM has no complex numbers. Save the circuit as QPY instead.",
}


def load_qasm(text: str, version: int, defined: set[str]) -> QuantumCircuit:
    """A file's own definition of a name such as `rzz` wins over Qiskit's."""
    fix = "correct the statement; if the file ends here, check that it was written completely."
    if version == 3:
        from bondchain.circuit.readers.qasm3 import load_qasm3  # Its parser is slow to import.

        return _guarded(lambda: load_qasm3(text), fix)
    legacy = [gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in defined]
    if not defined.isdisjoint(library.GATES.keys() | {"ccx"}) and _QELIB1.search(text):
        # Qiskit lets no file define a gate of qelib1.inc anew, so the others are built in, not included.
        text = _QELIB1.sub(lambda include: "\n" * include[0].count("\n"), text)
        legacy = [dataclasses.replace(gate, builtin=gate.name != "delay") for gate in legacy]
    classical = qasm2.LEGACY_CUSTOM_CLASSICAL
    return _guarded(
        lambda: qasm2.loads(text, include_path=(), custom_instructions=legacy, custom_classical=classical),
        fix,
    )


def load_qpy(data: bytes) -> QuantumCircuit:
    circuits = _guarded(lambda: qpy.load(io.BytesIO(data)), "write the file again with qiskit.qpy.dump.")
    if len(circuits) != 1:
        raise Refusal(f"the file holds {len(circuits)} circuits.", "save each circuit to a file of its own.")
    return circuits[0]


def _guarded(call: Callable[[], Any], fix: str) -> Any:
    """On bad input Qiskit raises anything at all, down to Rust panics, which are not even Exceptions."""
    try:
        with warnings.catch_warnings(action="ignore"):
            return call()
    except (KeyboardInterrupt, SystemExit, MemoryError, Refusal):
        raise
    except BaseException as error:
        message = str(getattr(error, "message", error))[:300].strip() or type(error).__name__
        position = _POSITION.match(message)
        problem = message[position.end() :] if position else f"Qiskit cannot read this: {message}"
        fix = next((better for words, better in _BETTER_FIXES.items() if re.search(words, problem)), fix)
        raise Refusal(problem.rstrip(".") + ".", fix, int(position[1]) if position else None) from None


def legacy_gate(name: str, options: CompileOptions) -> Gate:
    """One of the gates of qelib1.inc on three or more qubits."""
    (operation,) = (gate.constructor() for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name == name)
    return GateConverter(options).of(operation)


def read_circuit(circuit: QuantumCircuit, options: CompileOptions, is_one_file: bool = False) -> Parsed:
    """`is_one_file`: the circuit comes straight from load_qasm."""
    refusals.check_qubit_count(max(circuit.num_qubits, circuit.num_clbits))
    converter = GateConverter(options, is_one_file)
    if not options.noise:
        with suppress(NotUnitary):
            calls = CallCollector(converter, circuit.num_qubits, options.starts_from_zero)
            calls.add(circuit, range(circuit.num_qubits), range(circuit.num_clbits))
            wiring = wiring_of(circuit, calls, options)
            return Parsed(circuit.num_qubits, calls.flush(), wiring, converter.standard_names)
    from bondchain.circuit.readers.dynamic import read_dynamic  # It builds on this module.

    # Its draws must not depend on what is read, so it is always taken in the same way.
    return read_dynamic(circuit, GateConverter(replace(options, as_written=True), is_one_file))


def wiring_of(circuit: QuantumCircuit, calls: "CallCollector", options: CompileOptions) -> Wiring:
    in_order = [bit for register in circuit.cregs for bit in register] == list(circuit.clbits)
    register_sizes = [register.size for register in circuit.cregs] if in_order else []
    # The OpenQASM 3 loader gives a layout to a circuit on qubits $0, $1, ..., but not what it started from.
    was_transpiled = getattr(circuit.layout, "_input_qubit_count", None) is not None
    layout = []
    if was_transpiled and options.keep_layout:
        layout = _guarded(circuit.layout.final_index_layout, "transpile the circuit again.")
    wiring = Wiring.of(calls.qubit_of_bit, circuit.num_clbits, register_sizes, layout)
    return replace(wiring, needs_zero_start=calls.has_skipped_reset)


class CallCollector:
    """Gathers the calls of each gate, a batch at a time. It raises NotUnitary at anything dynamic."""

    def __init__(self, converter: "GateConverter", qubit_count: int, starts_from_zero: bool = False) -> None:
        self.size = 0  # In standard gates.
        self.has_skipped_reset = False
        self._fresh = set(range(qubit_count) if starts_from_zero else ())  # The qubits that are still in |0>.
        self.qubit_of_bit: dict[int, int] = {}  # The last qubit that was measured into each classical bit.
        self._converter, self._qubit_count = converter, qubit_count
        # For each gate: the positions of its calls in the batch, all their angles, and all their qubits.
        self._calls: dict[Gate, tuple[list[int], list[float], list[int]]] = defaultdict(lambda: ([], [], []))
        self._call_count = self._row_count = 0
        self._measured: set[int] = set()
        self._batches = [operations.NOTHING]
        self._keeps_steps = converter.options.keeps_steps

    def add(
        self, circuit: QuantumCircuit, wires: Sequence[int], bits: Sequence[int] = (), repeats: int = 1
    ) -> None:
        """`wires` and `bits` number its qubits and bits. `repeats` is how often the loops around it run."""
        refusals.check_gate_count(repeats * max(1, len(circuit.data)))
        if circuit.global_phase and self._qubit_count:
            self._call(library.GLOBAL_PHASE, self.angles_of("global phase", [circuit.global_phase]), [0])
        wire_of = dict(zip(circuit.qubits, wires, strict=True))
        bit_of = dict(zip(circuit.clbits, bits, strict=False))
        for item in circuit.data:
            self._add_item(item, [wire_of[qubit] for qubit in item.qubits], bit_of, repeats)

    def _add_item(
        self, item: qk.CircuitInstruction, qubits: list[int], bit_of: Mapping[qk.Clbit, int], repeats: int
    ) -> None:
        if gate := self._converter.from_library(item):
            self._converter.standard_names.add(name := item.name)
            self._call(gate, self.angles_of(name, item.params), qubits)
        elif self._add_structure(item, qubits, [bit_of[bit] for bit in item.clbits], repeats):
            return
        elif gate := self._as_gate(self._converter.of, item.operation):
            self._call(gate, [], qubits)
        else:
            self.add(_definition(item.operation), qubits, [], repeats)
            return
        self._touch(qubits)

    def angles_of(self, name: str, parameters: Sequence[Any]) -> list[float]:
        """A sweep keeps its expressions here: see sweep.py."""
        return _angles(name, parameters)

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
        groups = []
        for gate, (positions, angles, qubits) in self._calls.items():
            columns = np.reshape(angles, (len(positions), -1)), np.reshape(qubits, (len(positions), -1))
            placed = operations.place(gate, *columns)
            groups.append((np.array(positions), placed))
            self._row_count += placed.rows.size // 3
            refusals.check_gate_count(self._row_count)
        batch, _ = operations.weave(groups, self._call_count)
        self._batches.append(operations.shrink(batch, self._qubit_count, self._keeps_steps))
        self._calls.clear()
        self._call_count = 0
        return self._batches

    def _add_structure(
        self, item: qk.CircuitInstruction, qubits: list[int], bits: list[int], repeats: int
    ) -> bool:
        """Handle the instruction, unless it is a gate. Returns whether it was handled."""
        match operation := item.operation:
            case qk.Barrier():
                if self._converter.options.reads_barriers:
                    self._call(BARRIER, [], [])
            case qk.Measure():
                self._measure(qubits, bits)
            case qk.Instruction(name="measure") if bits and operation.definition is None:
                self._measure(qubits, bits)  # Aer's way to measure many qubits. The name is all that it has.
            case qk.Delay() | _U0Gate():
                pass
            case qk.BoxOp():
                self.add(operation.blocks[0], qubits, bits, repeats)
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
                self.add(_definition(operation), qubits, bits, repeats)
            case _:
                return False
        return True

    def _add_loop(self, loop: qk.ForLoopOp, qubits: list[int], bits: list[int], repeats: int) -> None:
        values, variable, body = loop.params
        count = _guarded(lambda: len(values), "loop over a fixed range.")
        is_unchanging = bool(qubits) and not bits and variable not in body.parameters
        if count > 1 and is_unchanging and (gate := self._as_gate(self._converter.of_body, body, "for")):
            refusals.check_gate_count(repeats * count * len(qubits))
            self._touch(qubits)
            for _ in range(count):
                self._call(gate, [], qubits)
            return
        for value in values:
            bound = body if variable is None else with_values(body, {variable: value})
            self.add(bound, qubits, bits, repeats * count)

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
        self.has_skipped_reset = True

    def _measure(self, qubits: list[int], bits: list[int]) -> None:
        if len(qubits) != len(bits):
            raise Refusal(
                f"a measurement has {len(qubits)} qubits but {len(bits)} classical bits.",
                "give it one bit for each qubit.",
            )
        for qubit, bit in zip(qubits, bits, strict=True):
            self._measure_one(qubit, bit)

    def _measure_one(self, qubit: int, bit: int) -> None:
        self._measured.add(qubit)
        self.qubit_of_bit[bit] = qubit

    def _call(self, gate: Gate, angles: list[float], qubits: list[int]) -> None:
        positions, all_angles, all_qubits = self._calls[gate]
        positions.append(self._call_count)
        all_angles += angles
        all_qubits += qubits
        self.size += gate.size
        self._call_count += 1
        if self._call_count == BATCH:
            self.flush()


class GateConverter:
    """Turns Qiskit's operations into gates, each once."""

    def __init__(self, options: CompileOptions, is_one_file: bool = False) -> None:
        self.options, self._is_one_file = options, is_one_file
        self.standard_names: set[str] = set()  # Of the gates that had a matrix of their own.
        # Qiskit calls a user's subclass of a standard gate standard too, though it may have another matrix.
        self._subclassed = {name for kind, name in _STANDARD_NAMES.items() if _has_foreign_subclass(kind)}
        self._known: dict[Hashable, tuple[Gate, object]] = {}  # The operation is kept so that its id is too.

    def from_library(self, item: qk.CircuitInstruction) -> Gate | None:
        """The name of a standard item comes from its type, and costs far less than its operation."""
        if item.is_standard_gate() and (item.name not in self._subclassed or _is_standard(item.operation)):
            return library.GATES.get(item.name)
        return None

    def of(self, operation: Any) -> Gate:
        key = self._identity(operation)
        if key not in self._known:
            if len(self._known) >= BATCH:
                self._known.clear()
            self._known[key] = self._convert(operation), operation
        return self._known[key][0]

    def _identity(self, operation: Any) -> Hashable:
        """Equal only for operations that are surely the same gate."""
        if _is_standard(operation) or (
            type(operation) in (MCPhaseGate, MCXGate) and operation.num_qubits > 2
        ):
            kind = operation.base_class, getattr(operation, "ctrl_state", None)
        elif self._is_one_file and isinstance(operation, _DefinedGate):
            kind = _DefinedGate, operation.name  # It stands for the definition: a file has one of each name.
        else:
            return id(operation)
        return (*kind, operation.num_qubits, *_angles(operation.name, operation.params))

    def _convert(self, operation: Any) -> Gate:
        qubit_count = operation.num_qubits
        _check_bound(operation.name, getattr(operation, "params", []))
        if (matrix := _small_matrix(operation)) is not None:
            self.standard_names.add(operation.name)
            order = [0, 2, 1, 3] if qubit_count == 2 else [0, 1]  # Qiskit's first qubit is least significant.
            return operations.matrix_gate(0, qubit_count, lambda: matrix[order][:, order])
        return self.of_body(_definition(operation), operation.name)

    def of_body(self, circuit: QuantumCircuit, name: str) -> Gate:
        qubit_count = circuit.num_qubits
        calls = CallCollector(self, qubit_count)
        calls.add(circuit, range(qubit_count))
        if calls.size > refusals.MAX_GATES:
            raise refusals.oversized_definition(name)
        # A circuit from a file may have thousands of copies of one definition, each a separate object.
        if (outline := calls.outline()) in self._known:
            return replace(self._known[outline][0])  # A copy, so that its calls are grouped as they would be.
        body, keeps_steps = operations.join(calls.flush()), self.options.keeps_steps
        one_call = Operations(body.rows[None], body.matrices)
        gate = operations.composite_gate(0, qubit_count, lambda _: one_call, calls.size or 1, keeps_steps)
        if outline is not None:
            self._known[outline] = gate, None
        return gate


def with_values(circuit: QuantumCircuit, values: Any) -> QuantumCircuit:
    """As `assign_parameters`. That would bind the gates inside control flow in the original too, for good."""
    copy = _with_own_blocks(circuit)
    copy.assign_parameters(values, inplace=True, strict=False)
    return copy


def _with_own_blocks(circuit: QuantumCircuit) -> QuantumCircuit:
    """Qiskit's copy of a circuit, even a deep one, shares the blocks of its control flow."""
    copy = circuit.copy_empty_like()
    for item in circuit.copy().data:
        operation: Any = None if item.is_standard_gate() else item.operation
        if isinstance(operation, qk.ControlFlowOp):
            blocks = list(map(_with_own_blocks, operation.blocks))
            copy._append(item.replace(operation=operation.replace_blocks(blocks)))
            continue
        if type(operation) is qk.Instruction and operation.is_parameterized() and operation.definition:
            operation.definition = _with_own_blocks(operation.definition)
        copy._append(item)
    return copy


def is_channel(operation: Any) -> bool:
    """One of Aer's errors, or an instruction of Qiskit's or Aer's that has only its name and its numbers."""
    is_bare = type(operation) is qk.Instruction and operation.params and operation.definition is None
    return hasattr(operation, "_quantum_error") or bool(is_bare and operation.name in ("kraus", "roerror"))


def is_one_gate(operation: Any) -> bool:
    """Is it from Qiskit's library, or does it have a matrix of its own? Otherwise it is a user's block."""
    kind = getattr(operation, "base_class", type(operation))
    has_matrix = hasattr(operation, "__array__") and not isinstance(operation, _DefinedGate)
    return has_matrix or kind.__module__.startswith("qiskit.circuit.library")


def _is_standard(operation: Any) -> bool:
    """Is it exactly one of Qiskit's standard gates, under whatever name? A subclass could be anything."""
    return getattr(operation, "base_class", None) in _STANDARD_NAMES


def _has_foreign_subclass(kind: type) -> bool:
    """The subclasses that Qiskit makes for its singletons belong to no module."""
    children: list[type] = kind.__subclasses__()
    packages = {child.__module__.partition(".")[0] for child in children if child.__module__}
    return bool(packages - {"qiskit"}) or any(map(_has_foreign_subclass, children))


def _small_matrix(operation: Any) -> Array | None:
    """The operation's own matrix, if it has one and acts on one or two qubits."""
    # A gate that a file defines also has a matrix, but Qiskit unfolds it anew for each call inside it.
    if operation.num_qubits > 2 or not hasattr(operation, "__array__") or isinstance(operation, _DefinedGate):
        return None
    name = operation.name
    matrix = np.asarray(_guarded(operation.to_matrix, f"check the parameters of `{name}`."), complex)
    if matrix.shape != (2**operation.num_qubits,) * 2 or not operations.are_unitary(matrix[None]):
        raise Refusal(f"the matrix of `{name}` is not unitary.", "correct it, or give it more digits.")
    return matrix


def _definition(operation: Any) -> QuantumCircuit:
    def build() -> QuantumCircuit | None:
        instruction = operation.to_instruction() if hasattr(operation, "to_instruction") else operation
        if (definition := getattr(instruction, "definition", None)) is not None:
            return definition
        if isinstance(operation, PermutationGate):
            return _synthesise(PermutationGate(operation.pattern))
        if isinstance(operation, qk.AnnotatedOperation):
            return _synthesise(_nameless(operation))
        return None

    definition = _guarded(build, f"check the parameters of `{operation.name}`.")
    if definition is None:
        raise Refusal(f"`{operation.name}` has no definition.", "define it in terms of other gates.")
    return definition


def _synthesise(operation: Any) -> QuantumCircuit:
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    return HighLevelSynthesis(qubits_initially_zero=False)(circuit)


def _nameless(operation: Any) -> Any:
    """The same operation with none of the user's names in it, for Qiskit's synthesis, which goes by names."""
    if isinstance(operation, qk.AnnotatedOperation):
        return qk.AnnotatedOperation(_nameless(operation.base_op), operation.modifiers)
    if _is_standard(operation) and operation.name == _STANDARD_NAMES[operation.base_class]:
        return operation
    if isinstance(operation, qk.Reset):
        raise NotUnitary("reset")
    if operation.num_qubits and (matrix := _small_matrix(operation)) is not None:
        return UnitaryGate(matrix, check_input=False)
    definition = _definition(operation)
    body = QuantumCircuit(definition.qubits, global_phase=definition.global_phase)
    for item in definition.data:  # A modifier makes one gate of the whole block, so barriers go.
        if not isinstance(item.operation, qk.Barrier | qk.Delay):
            body.append(_nameless(item.operation), item.qubits, copy=False)
    block = qk.Gate("block", operation.num_qubits, [])
    block.definition = body
    return block


def _angles(name: str, parameters: Sequence[Any]) -> list[float]:
    try:
        angles = [float(parameter) for parameter in parameters]
        if math.isfinite(sum(angles)):
            return angles
    except (TypeError, OverflowError):
        _check_bound(name, parameters)
    raise Refusal(f"`{name}` has an angle that is not a finite real number.", "correct the angle.")


def _check_bound(name: str, parameters: Sequence[Any]) -> None:
    unbound = sorted({str(symbol) for value in parameters for symbol in getattr(value, "parameters", ())})
    if unbound:
        raise refusals.unbound(name, ", ".join(unbound[:5]))
