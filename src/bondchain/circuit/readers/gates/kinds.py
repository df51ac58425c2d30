"""Tell Qiskit's operations apart, and call Qiskit safely.

An operation is known by its type, its matrix or its definition. Its name is for messages only: a user may
call anything `h` or `barrier`, and give one name to many gates.
"""

import functools
import math
import os
import re
import threading
from collections.abc import Callable, Sequence
from typing import Any, ParamSpec, TypeVar

import numpy as np
import scipy.linalg  # noqa: F401  Qiskit would load it too late for its BLAS to be held to one thread.
from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit.library import (
    HamiltonianGate,
    QFTGate,
    RVGate,
    UnitaryGate,
    get_standard_gate_name_mapping,
)
from qiskit.quantum_info import Clifford

from bondchain.circuit import operations, refusals
from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.gates import algebra, matrices, synthesis
from bondchain.circuit.refusals import Refusal
from bondchain.mps.native import single_threaded
from bondchain.mps.tensor import Array

STANDARD_NAMES = {
    gate.base_class: name
    for name, gate in get_standard_gate_name_mapping().items()
    if isinstance(gate, qk.Gate)
}
LOCAL_BITS = "bondchain local bits"  # A register for those that the blocks of an OpenQASM 3 file declare.
# A key of a circuit's metadata. For each loop of its file that has been written out, and does not use its
# variable, it says how many instructions come before each pass, and before the loop's end.
WRITTEN_OUT_LOOPS = "bondchain: written out loops"
ROUNDED_DIGITS = 1e-6  # How far from unitary a wide matrix may be, as when it was printed with eight digits.
# Qiskit takes whatever has such a name for its own instruction. So a file's gate gets a space after it.
_TAKEN_BY_NAME = {"pauli_product_measurement", "pauli_product_rotation", "store"}
_POSITION = re.compile(r"^['\"]?(?:<input>:|L|line )?(\d+)[,:]C?\d+:? ")  # As each of the loaders writes it.
_BETTER_FIXES = {  # Of what is often sound in the tool that wrote it.
    "is not defined": "check its spelling, define it, or export the circuit in Qiskit's standard gates.",
    "after a float, but saw 'j'": "OpenQASM has no complex numbers. Save the circuit as QPY instead.",
}
_IDENTITIES = {size: np.eye(size) for size in (1, 2, 4)}
_locks = [threading.RLock()]  # A child of a fork gets a new one: the thread that held the old one is gone.
os.register_at_fork(after_in_child=lambda: _locks.append(threading.RLock()))

Arguments = ParamSpec("Arguments")
Returned = TypeVar("Returned")


class FileGate(qk.Gate):  # type: ignore[misc]
    """A call of a gate that an OpenQASM 3 file defines. Its body is read anew for each call's own angles."""

    def __init__(
        self, name: str, qubit_count: int, angles: Sequence[Any], read_body: Callable[..., QuantumCircuit]
    ) -> None:
        super().__init__(f"{name} " if name in _TAKEN_BY_NAME else name, qubit_count, list(angles))
        self.read_body = read_body

    @property
    def definition(self) -> QuantumCircuit:
        return self.read_body(*self.params)

    @definition.setter
    def definition(self, _: None) -> None:
        """Qiskit's constructor clears it."""


class SynthesisedGate(qk.Gate):  # type: ignore[misc]
    """A product of matrices on one and two qubits. They may be too many to make an object of each."""

    def __init__(self, qubit_count: int, factors: list[synthesis.Factor]) -> None:
        super().__init__("synthesised", qubit_count, [])
        self.factors = factors

    def _define(self) -> None:
        self.definition = circuit = QuantumCircuit(self.num_qubits)
        for matrix, qubits in self.factors:
            circuit.append(UnitaryGate(matrix, check_input=False), qubits[::-1], copy=False)


def one_thread_at_a_time(function: Callable[Arguments, Returned]) -> Callable[Arguments, Returned]:
    """Qiskit swaps the process's warning filters here and there. Two threads at once would leave them so.

    BLAS is held to one thread too, because the bits of a synthesis would change with their number.
    """

    @functools.wraps(function)
    def in_turn(*arguments: Arguments.args, **options: Arguments.kwargs) -> Returned:
        with _locks[-1], single_threaded():
            return function(*arguments, **options)

    return in_turn


@one_thread_at_a_time
def guarded(call: Callable[[], Any], fix: str) -> Any:
    """On bad input Qiskit raises anything at all, down to Rust panics, which are not even Exceptions.

    Its warnings are let through: Python can silence them only for all threads at once.
    """
    try:
        return call()
    except (KeyboardInterrupt, SystemExit, MemoryError, Refusal):
        raise
    except BaseException as error:
        message = str(getattr(error, "message", error))[:300].strip() or type(error).__name__
        position = _POSITION.match(message)
        problem = message[position.end() :] if position else f"Qiskit cannot read this: {message}"
        fix = next((better for words, better in _BETTER_FIXES.items() if re.search(words, problem)), fix)
        raise Refusal(problem.rstrip(".") + ".", fix, int(position[1]) if position else None) from None


def is_standard(operation: Any) -> bool:
    """Is it exactly one of Qiskit's standard gates, under whatever name? A subclass could be anything."""
    return getattr(operation, "base_class", None) in STANDARD_NAMES


def is_from_file(operation: Any) -> bool:
    return isinstance(operation, private.DefinedGate | FileGate)


def has_users_matrix(operation: Any) -> bool:
    """Does a class that is not Qiskit's give it a matrix, in either of the two ways?"""
    methods = (getattr(type(operation), name, None) for name in ("__array__", "to_matrix"))
    return any(method and method.__module__.partition(".")[0] != "qiskit" for method in methods)


def small_matrix(operation: Any) -> Array | None:
    """The operation's own matrix, if it has one and acts on at most two qubits."""
    # A gate that a file defines also has a matrix, but Qiskit unfolds it anew for each call inside it.
    if operation.num_qubits > 2 or not hasattr(operation, "__array__") or is_from_file(operation):
        return None
    if isinstance(operation, Clifford):  # Qiskit would multiply its gates, and round by the processor.
        return None
    matrix = own_matrix(operation)
    if (
        not abs(matrix.dot(matrix.conj().T) - _IDENTITIES[len(matrix)]).max() <= operations.ROUNDING
    ):  # Or NaN.
        raise _not_unitary(operation.name, matrix)
    return matrix


def own_matrix(operation: Any) -> Array:
    """As Qiskit writes it, with the first qubit least significant."""
    check_bound(name := operation.name, operation.params)
    if (matrix := _computed_here(operation)) is None:
        matrix = np.asarray(guarded(operation.to_matrix, f"check the parameters of `{name}`."), complex)
    if matrix.shape != (2**operation.num_qubits,) * 2:
        raise Refusal(f"the matrix of `{name}` is not unitary.", "give it the size of its qubits.")
    return matrix


def _computed_here(operation: Any) -> Array | None:
    """The matrix of one of Qiskit's gates, if Qiskit's own would round by the processor."""
    kind, name, given = type(operation), operation.name, operation.params
    if is_standard(operation) and given:
        is_open = getattr(operation, "ctrl_state", None) == 0
        return matrices.of_standard_gate(STANDARD_NAMES[operation.base_class], angles(name, given), is_open)
    if kind is UnitaryGate and isinstance(given[0], np.ndarray):  # It has one, and needs no guard.
        return np.asarray(given[0], complex)
    if kind is HamiltonianGate:
        return matrices.of_evolution(np.asarray(given[0], complex), *angles(name, given[1:]))
    if kind is RVGate:
        return matrices.of_rotation_vector(*angles(name, given))
    return matrices.of_fourier_transform(operation.num_qubits) if kind is QFTGate else None


def orthonormal(columns: Array, name: str) -> Array:
    """The same columns, less the rounding of their digits."""
    overlaps = algebra.product(operations.adjoint(columns), columns)
    error = np.sqrt(algebra.squares(overlaps - np.eye(len(overlaps))).max())
    if not error <= ROUNDED_DIGITS:  # Written so that NaN fails too.
        raise _not_unitary(name, columns)
    return columns if error < 1e-14 else synthesis.nearest_isometry(columns)


def circuit_of(operation: Any) -> QuantumCircuit:
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits, copy=False)
    return circuit


def angles(name: str, parameters: Sequence[Any]) -> list[float]:
    try:
        numbers = [float(parameter) for parameter in parameters]
        if math.isfinite(sum(numbers)):
            return numbers
    except (TypeError, OverflowError):
        check_bound(name, parameters)
    raise Refusal(f"`{name}` has an angle that is not a finite real number.", "correct the angle.")


def check_bound(name: str, parameters: Sequence[Any]) -> None:
    unbound = sorted({str(symbol) for value in parameters for symbol in getattr(value, "parameters", ())})
    if unbound:
        raise refusals.unbound(name, unbound)


def _not_unitary(name: str, columns: Array) -> Refusal:
    overlaps = algebra.product(operations.adjoint(columns), columns)
    may_be_rounded = abs(overlaps - np.eye(len(overlaps))).max() < 0.02  # As with two digits.
    fix = (
        "correct it. A gate cannot project or damp: use a measurement, a reset or a `Kraus` channel for that."
    )
    return Refusal(
        f"the matrix of `{name}` is not unitary.",
        "correct it, or give it more digits." if may_be_rounded else fix,
    )
