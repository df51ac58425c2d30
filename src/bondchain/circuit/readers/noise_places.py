"""Decide by which name a noise model knows an operation, and whether its parts get noise instead.

As in Aer, a gate goes by its label if it has one, and otherwise by its name. A file's gate goes by the name
that the file wrote, or else by Qiskit's for the same gate. Only a block of the user's that the model does not
name is opened, and what Aer rewrites first: a gate with open controls, and `initialize` by a label or an
integer. The parts that we or Qiskit make of any other gate were never written, and get no noise.
"""

import re
from collections.abc import Hashable, Mapping, Set
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit.library import (
    DiagonalGate,
    GlobalPhaseGate,
    Initialize,
    PauliGate,
    PhaseGate,
    UCGate,
    UnitaryGate,
    get_standard_gate_name_mapping,
)

from bondchain.circuit.readers.calls import GateConverter
from bondchain.circuit.readers.dialects.definitions import WrittenGate
from bondchain.circuit.readers.gates import algebra, inverses, kinds, modifiers
from bondchain.circuit.readers.gates.binding import with_values
from bondchain.circuit.readers.gates.definitions import as_annotated, definition_of, has_vector, matrix_of
from bondchain.circuit.readers.gates.exported import gate_called, qiskits_name
from bondchain.circuit.refusals import Refusal

# Qiskit gives these gates a label of its own, for drawing.
_SELF_LABELLED = {
    "xx_plus_yy",
    "xx_minus_yy",
    "PauliEvolution",
    "pauli_product_rotation",
    "state_preparation",
}
_FREE_ON_A_DEVICE = {"id", "rz", "p", "u1", "z", "s", "sdg", "t", "tdg"}
_KNOWN_BY_NAME = qk.Measure, qk.Reset, qk.Delay, DiagonalGate, Initialize, UCGate  # Aer ignores their labels.
# Aer runs these gates with open controls as x on each such control, the closed gate, and x again.
_OPENED_BY_AER = re.compile(r"(?:c(?:[xyzpu]|c[xz]|r[xyz]|u[13]|sx|swap)|mc(?:x|x_gray|phase|u1))_o[0-9]+")
_FIXED_GATES = [
    gate for gate in get_standard_gate_name_mapping().values() if kinds.is_standard(gate) and not gate.params
]
_WRITTEN_GATES = "bondchain: written gates"  # A key of a circuit's metadata, which its copies keep.


class Place(NamedTuple):
    """Where an operation's noise goes. With the defaults, it has none."""

    name: str | None = None  # The model has errors for it by this name.
    parts: QuantumCircuit | None = None  # These run in its stead, each with its own noise.
    is_block: bool = False  # It is read as ever, and what it holds gets noise.


def with_written_gates(circuit: QuantumCircuit, written: Mapping[str, WrittenGate]) -> QuantumCircuit:
    """Marks a circuit as loaded from OpenQASM. That has no labels, so there a label is a written name."""
    circuit.metadata = circuit.metadata | {_WRITTEN_GATES: written}
    return circuit


class NoisePlaces:
    def __init__(self, circuit: QuantumCircuit, names: Set[str], converter: GateConverter) -> None:
        """`names` are those for which the model has errors."""
        self._names, self._converter = names, converter
        self._is_openqasm = _WRITTEN_GATES in circuit.metadata
        self._written: Mapping[str, WrittenGate] = circuit.metadata.get(_WRITTEN_GATES, {})
        self._known: dict[Hashable, tuple[WrittenGate, object]] = {}  # With the operation, to keep its id.

    def of(self, item: qk.CircuitInstruction) -> Place:
        operation = None if item.is_standard_gate() else item.operation
        names = self._names_of(item, operation)
        if (parts := _as_aer_rewrites(operation, names[-1])) is not None:
            return Place(parts=parts)
        if isinstance(operation, qk.Barrier | qk.ControlFlowOp):
            return Place(is_block=True)
        if name := next((name for name in names if name in self._names), None):
            return Place(name)
        if _base_of(operation) is not None:
            return Place(parts=self._without_modifiers(operation))
        return Place(is_block=operation is not None and self._is_users_block(operation))

    def is_meant_to_be_ideal(self, item: qk.CircuitInstruction) -> bool:
        """So is a gate whose label hides its name, a turn about Z, and whatever is no gate."""
        operation = None if item.is_standard_gate() else item.operation
        if operation is not None and not isinstance(operation, qk.Gate | qk.AnnotatedOperation):
            return True
        names = self._names_of(item, operation)
        return names == (item.label,) or not _FREE_ON_A_DEVICE.isdisjoint(names)

    def _names_of(self, item: qk.CircuitInstruction, operation: Any) -> tuple[str | None, ...]:
        """The first that the model has counts. A label hides a name: so Aer's users keep a gate ideal."""
        if kinds.is_from_file(operation):
            written = self._as_written(operation)
            return written.name, written.qiskits_name
        if isinstance(operation, PauliGate):  # Aer knows it by its letters, whatever its label.
            return (str(operation.params[0]),)
        if not item.label or isinstance(operation, _KNOWN_BY_NAME):
            return (item.name,)
        return (item.label, item.name) if self._is_openqasm or item.name in _SELF_LABELLED else (item.label,)

    def _as_written(self, operation: Any) -> WrittenGate:
        """Of a gate that the text defines."""
        name = operation.name.rstrip()  # See FileGate.
        if not (written := self._written.get(name, WrittenGate(name))).is_block:
            return written
        if (key := self._converter.identity(operation)) not in self._known:
            exported = qiskits_name(operation, written.name)
            self._known[key] = WrittenGate(written.name, exported, is_block=not exported), operation
        return self._known[key][0]

    def _is_users_block(self, operation: Any) -> bool:
        """Otherwise it is one gate: it is from a library, or has a matrix of its own, as a root has."""
        if kinds.is_from_file(operation):
            return self._as_written(operation).is_block
        if (base := _base_of(operation)) is not None:
            is_root = any(map(modifiers.is_root, getattr(operation, "modifiers", ())))
            return not is_root and self._is_users_block(base)
        kind = getattr(operation, "base_class", type(operation))
        has_matrix = hasattr(operation, "__array__") or kinds.has_users_matrix(operation)
        has_library_class = kind.__module__.startswith("qiskit.circuit.library")
        if has_matrix or has_library_class:
            return False
        if (is_librarys := inverses.is_from_library(operation)) is None and self._has_noise(
            operation.definition
        ):
            raise Refusal(
                f"the circuit does not say whether `{operation.name}` is your block, whose parts get noise, "
                "or an inverse of Qiskit's gate, whose parts get none.",
                "decompose or transpile it. In place of a QPY file, the QuantumCircuit itself may do.",
            )
        return not is_librarys

    def _without_modifiers(self, operation: Any) -> QuantumCircuit | None:
        """The standard gate that a modified one is, or a block's modified parts if any of them has noise."""
        is_annotated = isinstance(operation, qk.AnnotatedOperation)
        if not self._is_users_block(operation):
            return self._as_one_gate(operation) if is_annotated else None
        parts = (
            definition_of(modifiers.without_repeats(operation)) if is_annotated else as_annotated(operation)
        )
        if parts is None and self._has_noise(_parts_at_any_angles(operation)):
            raise Refusal(
                f"the parts of `{operation.name}` get noise, but its definition is not that of those parts.",
                "make it with control(annotated=True), or bind its parameters and make any other change "
                "before adding the control.",
            )
        if parts is None or not self._has_noise(parts):
            return None
        return definition_of(operation, keeps_parts=True) if is_annotated else parts

    def _as_one_gate(self, operation: qk.AnnotatedOperation) -> QuantumCircuit | None:
        """`ctrl @ x` is `cx`, and the inverse of a `unitary` is another. None if it needs no such name."""
        base, given = modifiers.flattened(operation)
        if isinstance(base, UnitaryGate) and not any(isinstance(each, qk.ControlModifier) for each in given):
            return definition_of(operation)
        if (gate := reduce(modifiers.as_standard, given, base)) is not None:
            return kinds.circuit_of(gate)
        is_defined = kinds.is_from_file(base)
        gate = reduce(_standard_after, given, self._as_qiskits(base) if is_defined else base)
        if gate is None or not self._has_noise(circuit := kinds.circuit_of(gate)):
            return None
        return _with_phase_of(operation, circuit) if is_defined else circuit

    def _as_qiskits(self, operation: Any) -> Any:
        """Qiskit's gate for one that the text defines, with the written name as its label. Or else None."""
        written = self._as_written(operation)
        name = written.qiskits_name or written.name
        gate = None if written.is_block else gate_called(name, None, operation.params, operation.num_qubits)
        if gate is not None:
            (gate := gate.to_mutable()).label = written.name
        return gate

    def _has_noise(self, circuit: QuantumCircuit) -> bool:
        for item in circuit.data:
            place = self.of(item)
            inner = [] if place.parts is None else [place.parts]
            if place.is_block and not isinstance(operation := item.operation, qk.Barrier | qk.Delay):
                inner = operation.blocks if item.is_control_flow() else [definition_of(operation)]
            if place.name or any(map(self._has_noise, inner)):
                return True
        return False


def _base_of(operation: Any) -> Any:
    """None unless it is a modified gate with no class of its own."""
    if isinstance(operation, qk.AnnotatedOperation):
        return operation.base_op
    return operation.base_gate if type(operation) is qk.ControlledGate else None


def _parts_at_any_angles(gate: qk.ControlledGate) -> QuantumCircuit:
    """Those of its base, under its controls. Their names do not depend on the values of parameters."""
    body = definition_of(gate.base_gate)
    base = qk.Gate(gate.base_gate.name, body.num_qubits, [])
    base.definition = with_values(body, [1.0] * body.num_parameters) if body.num_parameters else body
    return definition_of(
        qk.AnnotatedOperation(base, qk.ControlModifier(gate.num_ctrl_qubits, gate.ctrl_state))
    )


def _standard_after(gate: Any, modifier: Any) -> Any:
    """As `modifiers.as_standard`, but also for powers that are no rotations: `pow(2) @ t` is `s`.

    And a controlled phase is `p` on the last of its controls, if that is closed.
    """
    if isinstance(gate, GlobalPhaseGate) and isinstance(modifier, qk.ControlModifier):
        if (others := modifier.num_ctrl_qubits - 1) < 0 or not modifier.ctrl_state >> others:
            return None
        gate, state = PhaseGate(*gate.params), modifier.ctrl_state - (1 << others)
        return modifiers.as_standard(gate, qk.ControlModifier(others, state)) if others else gate
    found = modifiers.as_standard(gate, modifier)
    if found is not None or not (kinds.is_standard(gate) and isinstance(modifier, qk.PowerModifier)):
        return found
    if modifier.power in (1, -1):
        return gate if modifier.power == 1 else modifiers.as_standard(gate, qk.InverseModifier())
    if gate.params or not isinstance(modifier.power, int | float):
        return None
    matrix = matrix_of(qk.AnnotatedOperation(gate, modifier))
    as_wide = (each for each in (gate, *_FIXED_GATES) if each.num_qubits == gate.num_qubits)
    return next((each for each in as_wide if abs(matrix_of(each) - matrix).max() < 1e-12), None)


def _with_phase_of(operation: Any, circuit: QuantumCircuit) -> QuantumCircuit | None:
    """An export drops a gate's phase. None if a control or a root has made more of that than a phase."""
    if operation.num_qubits > modifiers.MOST_DENSE_QUBITS:
        return None
    wanted, found = matrix_of(operation), matrix_of(circuit.data[0].operation)
    factor = np.round(np.sum(found.conj() * wanted, keepdims=True) / len(found), 14) + 0
    circuit.global_phase = algebra.angles(factor).item()
    return circuit if abs(wanted - factor * found).max() < kinds.ROUNDED_DIGITS else None


def _as_aer_rewrites(operation: Any, name: str | None) -> QuantumCircuit | None:
    """None if Aer takes it as it is. `name` is Qiskit's for it, or its label."""
    is_bare_control = isinstance(operation, qk.ControlledGate) and not operation.label
    if (is_bare_control or kinds.is_from_file(operation)) and _OPENED_BY_AER.fullmatch(name or ""):
        return definition_of(operation)
    if type(operation) is not Initialize or has_vector(operation):
        return None
    parts = QuantumCircuit(operation.num_qubits)
    parts.reset(parts.qubits)
    return parts.compose(definition_of(definition_of(operation).data[-1].operation))  # Its StatePreparation.
