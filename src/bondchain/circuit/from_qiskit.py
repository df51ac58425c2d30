"""Qiskit's loaders, and the walk that turns any unitary QuantumCircuit into operations."""

import functools
import io
import math
import re
import warnings
from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from contextlib import redirect_stderr
from typing import Any

import numpy as np
from qiskit import QuantumCircuit, qasm2, qpy
from qiskit.circuit import CircuitInstruction
from qiskit.transpiler.passes import HighLevelSynthesis

from bondchain.circuit import library, refusals
from bondchain.circuit.operations import (
    BARRIER,
    BATCH,
    NOTHING,
    Gate,
    Operations,
    Parsed,
    are_unitary,
    composite_gate,
    fuse,
    join,
    matrix_gate,
    place,
    tidy,
    weave,
)
from bondchain.circuit.refusals import Refusal
from bondchain.mps.wiring import Wiring

_POSITION = re.compile(r"^['\"]?(?:<input>:|L|line )?(\d+)[,:]C?\d+:? ")  # As each of the loaders writes it.
_BETTER_FIXES = {  # Of what is often sound in the tool that wrote it.
    "is not defined": "check its spelling, define it, or export the circuit in Qiskit's standard gates.",
    "is not supported|index must be int": (
        "Qiskit reads only part of OpenQASM 3. Write sizes and qubit indices as plain numbers, "
        "with no constants, subroutines or loop variables."
    ),
    "after a float, but saw 'j'": "OpenQASM has no complex numbers. Save the circuit as QPY instead.",
}


def load_qasm(text: str, version: int, defined: set[str]) -> QuantumCircuit:
    """A file's own definition of a name such as `rzz` wins over Qiskit's."""
    fix = "correct the statement; if the file ends here, check that it was written completely."
    if version == 3:
        return _guarded(lambda: _load_qasm3(text), fix)
    legacy = [gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in defined]
    classical = qasm2.LEGACY_CUSTOM_CLASSICAL
    return _guarded(
        lambda: qasm2.loads(text, include_path=(), custom_instructions=legacy, custom_classical=classical),
        fix,
    )


def _load_qasm3(text: str) -> QuantumCircuit:
    import openqasm3.visitor
    import qiskit_qasm3_import

    with redirect_stderr(io.StringIO()):  # The parser prints what it also raises.
        try:
            tree = openqasm3.parse(text)
        except openqasm3.parser.QASM3ParsingError as error:
            if str(error):
                raise
            token = error.__cause__.args[0].offendingToken  # type: ignore[union-attr]
            raise ValueError(f"{token.line},0: unexpected `{token.text}`") from error

    class Rename(openqasm3.visitor.QASMVisitor[dict[str, str]]):
        def visit_Identifier(self, node: openqasm3.ast.Identifier, context: dict[str, str]) -> None:
            node.name = context.get(node.name, node.name)

    # The importer binds a gate's parameters in alphabetical order, so `gate g(z, a)` would get them swapped.
    for node in tree.statements:
        if isinstance(node, openqasm3.ast.QuantumGateDefinition) and len(node.arguments) > 1:
            names = {argument.name: f"_{at:06}_{argument.name}" for at, argument in enumerate(node.arguments)}
            Rename().visit(node, names)
    return qiskit_qasm3_import.convert(tree)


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


@functools.cache
def legacy_gate(name: str) -> Gate:
    """One of the gates of qelib1.inc on three or more qubits."""
    (operation,) = (gate.constructor() for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name == name)
    return _Gates(names_are_unique=False).of(operation)


def read_circuit(circuit: QuantumCircuit, keep_barriers: bool, names_are_unique: bool = False) -> Parsed:
    refusals.check_qubit_count(max(circuit.num_qubits, circuit.num_clbits))
    walk = _Walk(_Gates(names_are_unique), circuit.num_qubits, keep_barriers)
    walk.add(circuit, range(circuit.num_qubits), range(circuit.num_clbits))
    return circuit.num_qubits, walk.finish(), _wiring(circuit, walk.qubit_of_bit)


def _wiring(circuit: QuantumCircuit, qubit_of_bit: dict[int, int]) -> Wiring:
    is_tiled = [bit for register in circuit.cregs for bit in register] == list(circuit.clbits)
    register_sizes = [register.size for register in circuit.cregs] if is_tiled else []
    layout = circuit.layout and _guarded(circuit.layout.final_index_layout, "transpile the circuit again.")
    return Wiring.of(qubit_of_bit, circuit.num_clbits, register_sizes, layout or ())


class _Walk:
    """Gathers the calls of each gate, a batch at a time."""

    def __init__(self, gates: "_Gates", qubit_count: int, keep_barriers: bool) -> None:
        self.size = 0  # In standard gates.
        self.qubit_of_bit: dict[int, int] = {}  # The last qubit that was measured into each classical bit.
        self._gates, self._qubit_count, self._keep_barriers = gates, qubit_count, keep_barriers
        self._calls: dict[Gate, tuple[list[int], list[float], list[int]]] = defaultdict(lambda: ([], [], []))
        self._call_count = self._row_count = 0
        self._measured: set[int] = set()
        self._pieces = [NOTHING]

    def add(
        self, circuit: QuantumCircuit, wires: Sequence[int], bits: Sequence[int] = (), repeats: int = 1
    ) -> None:
        """`wires` and `bits` number its qubits and bits. `repeats` is how often the loops around it run."""
        refusals.check_gate_count(repeats * max(1, len(circuit.data)))
        if circuit.global_phase and self._qubit_count:
            self._call(library.GLOBAL_PHASE, _angles("global phase", [circuit.global_phase]), [0])
        wire_of = dict(zip(circuit.qubits, wires, strict=True))
        bit_of = dict(zip(circuit.clbits, bits, strict=False))
        for item in circuit.data:
            name, qubits = item.name, [wire_of[qubit] for qubit in item.qubits]
            gate = library.GATES.get(name) if item.is_standard_gate() else None
            if gate is None and self._add_structure(
                item, qubits, [bit_of[bit] for bit in item.clbits], repeats
            ):
                continue
            if self._measured and not self._measured.isdisjoint(qubits):
                raise refusals.measured_early(name, min(self._measured.intersection(qubits)))
            if gate is not None:
                self._call(gate, _angles(name, item.params), qubits)
            else:
                self._call(self._gates.of(item.operation), [], qubits)

    def finish(self) -> list[Operations]:
        groups = []
        for gate, (positions, angles, qubits) in self._calls.items():
            columns = np.reshape(angles, (len(positions), -1)), np.reshape(qubits, (len(positions), -1))
            groups.append((np.array(positions), place(gate, *columns)))
            self._row_count += groups[-1][1].rows.size // 3
            refusals.check_gate_count(self._row_count)
        self._pieces.append(tidy(fuse(weave(groups, self._call_count)[0], self._qubit_count)))
        self._calls.clear()
        self._call_count = 0
        return self._pieces

    def _add_structure(
        self, item: CircuitInstruction, qubits: list[int], bits: list[int], repeats: int
    ) -> bool:
        """Handle the instruction, unless it is a gate."""
        name, operation = item.name, item.operation
        if name == "barrier":
            if self._keep_barriers:
                self._call(BARRIER, [], [])
        elif name == "measure":
            self._measure(qubits, bits)
        elif name == "box":
            self.add(operation.blocks[0], qubits, bits, repeats)
        elif name == "for_loop":
            values, variable, body = operation.params
            count = _guarded(lambda: len(values), "loop over a fixed range.")
            for value in values:
                bound = body if variable is None else body.assign_parameters({variable: value}, strict=False)
                self.add(bound, qubits, bits, repeats * count)
        elif name in ("reset", "store", "break_loop", "continue_loop") or item.is_control_flow():
            raise refusals.not_unitary(name)
        elif item.clbits or not qubits:
            self.add(_definition(operation), qubits, bits, repeats)
        else:
            return type(operation).__name__ in ("Delay", "_U0Gate")
        return True

    def _measure(self, qubits: list[int], bits: list[int]) -> None:
        if len(qubits) != len(bits):
            raise Refusal(
                f"a measurement has {len(qubits)} qubits but {len(bits)} classical bits.",
                "give it one bit for each qubit.",
            )
        self._measured.update(qubits)
        self.qubit_of_bit.update(zip(bits, qubits, strict=True))

    def _call(self, gate: Gate, angles: list[float], qubits: list[int]) -> None:
        positions, all_angles, all_qubits = self._calls[gate]
        positions.append(self._call_count)
        all_angles += angles
        all_qubits += qubits
        self.size += gate.size
        self._call_count += 1
        if self._call_count == BATCH:
            self.finish()


class _Gates:
    """Turns Qiskit's operations into gates, each once."""

    def __init__(self, names_are_unique: bool) -> None:
        self._names_are_unique = names_are_unique  # In a file they are; in Python, anything may be "layer".
        self._known: dict[Hashable, tuple[Gate, object]] = {}  # The operation is kept so that its id is too.

    def of(self, operation: Any) -> Gate:
        key: Hashable = id(operation)
        if self._names_are_unique or getattr(operation, "_standard_gate", None) is not None:
            key = (operation.name, operation.num_qubits, *_angles(operation.name, operation.params))
        if key not in self._known:
            if len(self._known) == BATCH:
                self._known.clear()
            self._known[key] = self._convert(operation), operation
        return self._known[key][0]

    def _convert(self, operation: Any) -> Gate:
        name, qubit_count = operation.name, operation.num_qubits
        _check_bound(name, getattr(operation, "params", []))
        # A gate that a file defines also has a matrix, but Qiskit unfolds it anew for each call inside it.
        if (
            qubit_count <= 2
            and hasattr(operation, "__array__")
            and type(operation).__name__ != "_DefinedGate"
        ):
            matrix = np.asarray(_guarded(operation.to_matrix, f"check the parameters of `{name}`."), complex)
            if matrix.shape != (2**qubit_count,) * 2 or not are_unitary(matrix[None]):
                raise Refusal(
                    f"the matrix of `{name}` is not unitary.", "correct it, or give it more digits."
                )
            order = [0, 2, 1, 3] if qubit_count == 2 else [0, 1]  # Qiskit's first qubit is least significant.
            return matrix_gate(0, qubit_count, lambda: matrix[order][:, order])
        walk = _Walk(self, qubit_count, keep_barriers=False)
        walk.add(_definition(operation), range(qubit_count))
        if walk.size > refusals.MAX_GATES:
            raise refusals.oversized_definition(name)
        body = join(walk.finish())
        return composite_gate(
            0, qubit_count, lambda _: Operations(body.rows[None], body.matrices), walk.size or 1
        )


def _definition(operation: Any) -> QuantumCircuit:
    def build() -> QuantumCircuit | None:
        instruction = operation.to_instruction() if hasattr(operation, "to_instruction") else operation
        if (definition := getattr(instruction, "definition", None)) is not None:
            return definition
        circuit = QuantumCircuit(operation.num_qubits, operation.num_clbits)
        circuit.append(operation, circuit.qubits, circuit.clbits)
        circuit = HighLevelSynthesis(qubits_initially_zero=False)(circuit)  # Permutations, modifiers, ...
        return None if operation.name in circuit.count_ops() else circuit

    definition = _guarded(build, f"check the parameters of `{operation.name}`.")
    if definition is None:
        raise Refusal(f"`{operation.name}` has no definition.", "define it in terms of other gates.")
    return definition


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
