"""Give values to a circuit's parameters, and leave the circuit itself as it was.

Qiskit's copies, even its deep ones, share the blocks of control flow and any definition that has only a
phase. Binding a copy then binds those in the original too, for good. So all that has a parameter is copied
here, at any depth, before Qiskit binds it.
"""

import copy
from typing import Any

from qiskit import QuantumCircuit
from qiskit import circuit as qk


def with_values(circuit: QuantumCircuit, values: Any) -> QuantumCircuit:
    """As `assign_parameters`, with a mapping or with a value for each parameter."""
    by_parameter = values if isinstance(values, dict) else dict(zip(circuit.parameters, values, strict=True))
    bases = list[QuantumCircuit]()
    own = _own_circuit(circuit, bases)
    for each in (own, *bases):
        each.assign_parameters(by_parameter, inplace=True, strict=False, flat_input=True)
    return own


def _own_circuit(circuit: QuantumCircuit, bases: list[QuantumCircuit]) -> QuantumCircuit:
    """`bases` gathers the definitions of the base gates of controlled gates, which Qiskit would not bind."""
    own = circuit.copy_empty_like()
    for item in circuit.copy().data:
        is_plain = item.is_standard_gate()
        own._append(item if is_plain else item.replace(operation=_own_operation(item.operation, bases)))
    return own


def _own_operation(operation: Any, bases: list[QuantumCircuit]) -> Any:
    if isinstance(operation, qk.ControlFlowOp):
        return operation.replace_blocks([_own_circuit(block, bases) for block in operation.blocks])
    if isinstance(operation, qk.AnnotatedOperation):
        base, modifiers = _own_operation(operation.base_op, bases), list(operation.modifiers)
        if isinstance(base, qk.AnnotatedOperation):  # Qiskit looks only one base deep.
            base, modifiers = base.base_op, base.modifiers + modifiers
        return qk.AnnotatedOperation(base, modifiers)
    if not any(getattr(each, "parameters", None) for each in getattr(operation, "params", ())):
        return operation
    own = copy.copy(operation)
    own._params = list(operation._params)
    if operation._definition is not None:
        own._definition = _own_circuit(operation._definition, bases)
    if getattr(operation, "base_gate", None) is not None:
        own.base_gate = _own_operation(operation.base_gate, bases)
        if own.base_gate is not operation.base_gate and own.base_gate._definition is not None:
            bases.append(own.base_gate._definition)
    return own
