"""Undo what `assign_parameters` on one circuit has done to the gates of another.

Inside control flow, Qiskit shares each gate that is not standard among a circuit, its copies and the circuit
that was given as the body. It binds that one object in place. Only the instruction around the gate keeps its
own parameters. A gate that follows from its parameters is made again from those. A block's definition has
lost its expressions for good, so it is refused.
"""

import copy
from collections.abc import Sequence
from numbers import Real
from typing import Any

from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit.library import CUGate, DiagonalGate, StatePreparation, UGate
from qiskit.synthesis import QDrift

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.refusals import Refusal

_NEVER_BOUND = DiagonalGate, StatePreparation  # They take only numbers, and are slow to define.


def blocks_of(operation: qk.ControlFlowOp) -> list[QuantumCircuit]:
    return [with_own_parameters(block, is_in_control_flow=True) for block in operation.blocks]


def with_own_parameters(circuit: QuantumCircuit, is_in_control_flow: bool = False) -> QuantumCircuit:
    """The circuit itself if all is well. Its blocks and definitions are not looked into.

    Outside control flow, a gate's own numbers count unless they hide a parameter: its user may have set them.
    """
    if not (is_in_control_flow or circuit.num_parameters):
        return circuit
    remade = {}
    for at, item in enumerate(circuit.data):
        if item.is_standard_gate() or item.is_control_flow():
            continue
        operation, is_free = item.operation, item.is_parameterized()
        if (is_in_control_flow or is_free) and _differ(item.params, getattr(operation, "params", ())):
            remade[at] = qk.CircuitInstruction(_remade(operation, item.params), item.qubits, item.clbits)
        elif is_free and _has_bound_definition(operation, is_in_control_flow):
            raise _overwritten(operation)
        elif is_in_control_flow and not is_free and (fresh := _with_fresh_definition(operation)):
            remade[at] = item.replace(operation=fresh)
    if not remade:
        return circuit
    own = circuit.copy_empty_like()
    for at, item in enumerate(circuit.data):
        private.append(own, remade.get(at, item))
    return own


def _differ(own: Sequence[Any], shared: Sequence[Any]) -> bool:
    return len(own) == len(shared) and any(
        all(isinstance(each, Real | qk.ParameterExpression) for each in pair) and pair[0] != pair[1]
        for pair in zip(own, shared, strict=True)
    )


def _remade(operation: Any, parameters: Sequence[Any]) -> Any:
    if isinstance(operation, qk.AnnotatedOperation):
        return qk.AnnotatedOperation(_remade(operation.base_op, parameters), operation.modifiers)
    if private.kept_name(operation).endswith("_reverse"):  # Only its definition says what was reversed.
        raise _overwritten(operation)
    if type(operation) is qk.ControlledGate:
        count, state = operation.num_ctrl_qubits, operation.ctrl_state
        if isinstance(operation.base_gate, UGate) and len(parameters) == 4:  # The last control is a CUGate's.
            count -= 1
            own_state, state = divmod(state, 2**count)
            base = CUGate(*parameters, ctrl_state=own_state)
        else:
            base = _remade(operation.base_gate, parameters)
        return base.control(count, operation.label, state, annotated=False)
    if private.kept_definition(operation) is not None and not private.can_define_itself(operation):
        raise _overwritten(operation)
    own = copy.copy(operation)
    private.keep_parameters(own, list(parameters))
    private.keep_definition(own, None)
    if getattr(operation, "base_gate", None) is not None:
        own.base_gate = _remade(operation.base_gate, parameters)
    return own


def _with_fresh_definition(operation: Any) -> Any:
    """One of Qiskit's gates anew, if it remembers a definition with the angles of an earlier binding."""
    inner = operation.base_gate if type(operation) is qk.ControlledGate else operation
    is_qiskits = isinstance(inner, qk.Gate) and inner.base_class.__module__.startswith(
        "qiskit.circuit.library"
    )
    if (
        not is_qiskits
        or private.kept_definition(operation) is None
        or isinstance(getattr(inner, "synthesis", None), QDrift)
    ):
        return None
    if not (inner.params and all(isinstance(each, Real) for each in inner.params)):
        return None
    if isinstance(inner, _NEVER_BOUND):
        return None
    try:
        fresh = _remade(operation, inner.params)
    except Refusal:
        return None
    if fresh.definition is None:
        return None
    now, before = private.kept_definition(fresh), private.kept_definition(operation)
    return fresh if now != before and _outline(now) == _outline(before) else None


def _outline(circuit: QuantumCircuit) -> list[tuple[str, list[int]]]:
    return [(item.name, [circuit.find_bit(each).index for each in item.qubits]) for item in circuit.data]


def _has_bound_definition(operation: Any, is_in_control_flow: bool) -> bool:
    """Has this block, which has parameters, only numbers in its definition?

    QPY, which forgets a definition's name, gives a shared block its parameters back. A definition that is
    only a phase is shared everywhere. Any other such block merely makes no use of its parameters.
    """
    if type(operation) not in (qk.Gate, qk.Instruction, qk.ControlledGate):
        return False
    if (body := private.kept_definition(operation)) is None or body.num_parameters:
        return False
    has_numbers = body.global_phase != 0 or any(item.params for item in body.data)
    return has_numbers and ((is_in_control_flow and body.name == "unnamed") or not body.data)


def _overwritten(operation: Any) -> Refusal:
    return Refusal(
        f"the definition of `{operation.name}` does not follow its parameters. Qiskit overwrites it when "
        "assign_parameters is called on any copy of the circuit.",
        "build the circuit and that gate anew, and give the values as `parameters` or in a pub. Give it only "
        "parameters that it uses.",
    )
