"""States and isometries on qubits that are known to be in |0>.

What such a gate does to other inputs is Qiskit's choice, and that depends on the processor. Where no other
input can occur, our own synthesis has the same meaning, and the same bits everywhere.
"""

from collections.abc import Sequence
from typing import Any

from qiskit import QuantumCircuit
from qiskit import circuit as qk

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.gates import definitions, kinds
from bondchain.circuit.readers.gates.kinds import SynthesisedGate, circuit_of, guarded


def definition_on_zeros(operation: Any, is_zero: Sequence[bool]) -> QuantumCircuit | None:
    """One that is right if the qubits so marked are in |0>. None if knowing that is of no use.

    A block that holds such a gate gives its ordinary definition, whose parts are then asked in turn.
    """
    if _is_block(operation):
        if not _holds_one(operation, {}):
            return None
        kinds.check_bound(operation.name, operation.params)
        return definitions.definition_of(operation)
    base, controls = _without_controls(operation)
    if (outputs := definitions.qubits_taken_for_zero(base)) is None:
        return None
    if not all(is_zero[len(is_zero) - base.num_qubits + qubit] for qubit in outputs):
        return None
    factors = guarded(lambda: definitions.own_isometry(base), f"check the parameters of `{base.name}`.")
    gate = SynthesisedGate(base.num_qubits, factors)
    return circuit_of(qk.AnnotatedOperation(gate, controls) if controls else gate)


def _without_controls(operation: Any) -> tuple[Any, list[qk.ControlModifier]]:
    """The controls come before the qubits of the base."""
    is_annotated = isinstance(operation, qk.AnnotatedOperation)
    if is_annotated and all(isinstance(each, qk.ControlModifier) for each in operation.modifiers):
        return operation.base_op, list(operation.modifiers)
    is_as_built = type(operation) is qk.ControlledGate and not definitions.is_reversed(operation)
    base = operation.base_gate if is_as_built else None
    if base is not None and operation.num_ctrl_qubits + base.num_qubits == operation.num_qubits:
        return base, [qk.ControlModifier(operation.num_ctrl_qubits, operation.ctrl_state)]
    return operation, []


def _is_block(operation: Any) -> bool:
    """As `to_gate` and `to_instruction` make it."""
    return type(operation) in (qk.Gate, qk.Instruction) and private.kept_definition(operation) is not None


def _holds_one(operation: Any, seen: dict[int, object]) -> bool:
    """`seen` keeps each block, so that its id is kept too."""
    if not _is_block(operation):
        return definitions.qubits_taken_for_zero(_without_controls(operation)[0]) is not None
    if id(operation) in seen:
        return False
    seen[id(operation)] = operation
    items = private.kept_definition(operation).data
    parts = (item.operation for item in items if not item.is_standard_gate())
    return any(_holds_one(part, seen) for part in parts)
