"""All that we use of Qiskit's and Aer's private names. No other file may name one.

They can change in any release, so pyproject.toml bounds Qiskit's version from above. Before raising that
bound, run tests/circuit/test_qiskit_private.py, which holds each name to the meaning that we rely on.
"""

from collections.abc import Callable, Sequence
from typing import Any

from qiskit.circuit import CircuitInstruction, Instruction, ParameterExpression, QuantumCircuit
from qiskit.qasm2.parse import _DefinedGate, _U0Gate

DefinedGate = _DefinedGate  # What the loader of OpenQASM 2 makes of a gate that the file defines,
U0Gate = _U0Gate  # and of `u0`, which only waits.


def append(circuit: QuantumCircuit, item: CircuitInstruction) -> None:
    """With no check, and no copy of the gate."""
    circuit._append(item)


def appender_in_scope(circuit: QuantumCircuit) -> Callable[[CircuitInstruction], object]:
    """As `append`, but into the innermost `with` block of control flow that is open."""
    unchecked: Callable[[CircuitInstruction], object] = circuit._current_scope().append
    return unchecked


def base_name(circuit: QuantumCircuit) -> str:
    """The name that it was made with, which a later renaming leaves."""
    return str(circuit._base_name)


def was_transpiled(circuit: QuantumCircuit) -> bool:
    """The OpenQASM 3 loader gives a layout to a circuit on qubits $0, $1, ..., but not what it came from."""
    return getattr(circuit.layout, "_input_qubit_count", None) is not None


def kept_definition(operation: Any) -> Any:
    """The circuit that it holds, or None. `definition` would make one, and add flips for open controls."""
    return getattr(operation, "_definition", None)


def keep_definition(operation: Instruction, definition: QuantumCircuit | None) -> None:
    operation._definition = definition


def define(operation: Instruction) -> None:
    """Have it keep the definition that its class gives it."""
    operation._define()


def can_define_itself(operation: Instruction) -> bool:
    return type(operation)._define is not Instruction._define


def kept_parameters(operation: Instruction) -> list[Any]:
    """The `params` of a controlled gate are those of its base, and not these."""
    parameters: list[Any] = operation._params
    return parameters


def keep_parameters(operation: Instruction, parameters: list[Any]) -> None:
    operation._params = parameters


def kept_name(operation: Instruction) -> str:
    """Unlike `name`, it lacks the state of open controls."""
    return str(operation._name)


def has_open_controls(gate: Instruction) -> bool:
    return bool(getattr(gate, "_open_ctrl", False))


def is_inverted(preparation: Instruction) -> bool:
    """Of a `StatePreparation`."""
    return bool(preparation._inverse)


def given_state(preparation: Instruction) -> Any:
    """What a `StatePreparation` was made from. Its `params` have an integer only as a complex number."""
    return preparation._params_arg


def steps_of(expression: ParameterExpression) -> Sequence[Any]:
    """The operations that make it, in order, each with its `op`, `lhs` and `rhs`."""
    steps: Sequence[Any] = expression._qpy_replay
    return steps


def aer_error(operation: Any) -> Any:
    """The `QuantumError` that was appended as this instruction, or None."""
    return getattr(operation, "_quantum_error", None)
