"""Give values to a circuit's parameters, and leave the circuit itself as it was.

Qiskit's copies, even its deep ones, share the blocks of control flow and any definition that has only a
phase. Binding a copy then binds those in the original too, for good. So all that has a parameter is copied
here, at any depth, before Qiskit binds it. Some angles get their values in the copying: see formulas.py.
"""

import copy
import operator
from typing import Any

from qiskit import QuantumCircuit
from qiskit import circuit as qk

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.gates.draws import share_draws
from bondchain.circuit.readers.gates.formulas import worked_out
from bondchain.circuit.readers.gates.shared import blocks_of, with_own_parameters
from bondchain.circuit.refusals import Refusal


def with_values(circuit: QuantumCircuit, values: Any) -> QuantumCircuit:
    """As `assign_parameters`, with a mapping or with a value for each parameter."""
    by_parameter = values if isinstance(values, dict) else dict(zip(circuit.parameters, values, strict=True))
    bases = list[QuantumCircuit]()
    try:
        own = _own_circuit(circuit, by_parameter, bases)
        for each in (own, *bases):
            each.assign_parameters(by_parameter, inplace=True, strict=False, flat_input=True)
    except (Refusal, MemoryError, RecursionError):
        raise
    except Exception as error:  # Each gate may raise what it likes.
        raise Refusal(f"Qiskit cannot bind these values: {error}.", "correct them.") from None
    return share_draws(own, circuit)


def _own_circuit(
    circuit: QuantumCircuit, values: dict[qk.Parameter, Any], bases: list[QuantumCircuit]
) -> QuantumCircuit:
    """`bases` gathers the definitions that Qiskit would not bind, such as that of a controlled base."""
    own = circuit.copy_empty_like()
    own.global_phase = worked_out(circuit.global_phase, values)
    for item in with_own_parameters(circuit).copy().data:
        if not item.is_standard_gate():
            private.append(own, item.replace(operation=_own_operation(item.operation, values, bases)))
        elif item.is_parameterized() and _changes(given := item.params, angles := _angles(given, values)):
            operation = _own_operation(item.operation, values, bases)
            private.append(own, item.replace(operation=operation, params=angles))
        else:
            private.append(own, item)
    return own


def _own_operation(operation: Any, values: dict[qk.Parameter, Any], bases: list[QuantumCircuit]) -> Any:
    if isinstance(operation, qk.ControlFlowOp):
        return operation.replace_blocks(
            [_own_circuit(block, values, bases) for block in blocks_of(operation)]
        )
    if isinstance(operation, qk.AnnotatedOperation):
        base, modifiers = _own_operation(operation.base_op, values, bases), list(operation.modifiers)
        if isinstance(base, qk.AnnotatedOperation):  # Qiskit looks only one base deep.
            base, modifiers = base.base_op, base.modifiers + modifiers
        return qk.AnnotatedOperation(base, modifiers)
    if not any(getattr(each, "parameters", None) for each in getattr(operation, "params", ())):
        return operation
    own = copy.copy(operation)
    private.keep_parameters(own, _angles(private.kept_parameters(operation), values))
    if private.kept_definition(operation) is not None:
        private.keep_definition(own, _own_circuit(private.kept_definition(operation), values, bases))
        if _changes(given := list(operation.params), _angles(given, values)):
            bases.append(private.kept_definition(own))
    if getattr(operation, "base_gate", None) is not None:
        own.base_gate = _own_operation(operation.base_gate, values, bases)
        if own.base_gate is not operation.base_gate and private.kept_definition(own.base_gate) is not None:
            bases.append(private.kept_definition(own.base_gate))
    return own


def _angles(given: list[Any], values: dict[qk.Parameter, Any]) -> list[Any]:
    return [worked_out(each, values) for each in given]


def _changes(given: list[Any], found: list[Any]) -> bool:
    return any(map(operator.is_not, given, found))
