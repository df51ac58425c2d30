"""Recognise the inverses of Qiskit's gates.

If an inverse has no class of its own, Qiskit makes a plain `Gate` of it, like a block of the user's. Such a
gate counts as the library's if it has both the name and the definition that Qiskit would give it. If it has
lost the arguments that its definition depends on, it must have the name, and no sign of `to_gate()`.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

from qiskit import circuit as qk
from qiskit.circuit import library as gates

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.gates import kinds
from bondchain.circuit.readers.gates.definitions import parts_of
from bondchain.circuit.readers.gates.formulas import QISKIT_VERSION
from bondchain.circuit.refusals import Refusal

_STANDARD = {name: kind for kind, name in kinds.STANDARD_NAMES.items()}
# By a gate's name: how to make it from its number of qubits and its parameters.
_MAKERS: dict[str, Callable[[int, list[Any]], Any]] = {
    "qft": lambda count, _: gates.QFTGate(count),
    "ucrx": lambda _, angles: gates.UCRXGate(angles),
    "ucry": lambda _, angles: gates.UCRYGate(angles),
    "ucrz": lambda _, angles: gates.UCRZGate(angles),
    "ms": lambda count, angles: gates.MSGate(count, *angles),
    "and": lambda count, _: gates.AndGate(count - 1),
    "or": lambda count, _: gates.OrGate(count - 1),
    "inner_product": lambda count, _: gates.InnerProductGate(count // 2),
    "ModularAdder": lambda count, _: gates.ModularAdderGate(count // 2),
    "HalfAdder": lambda count, _: gates.HalfAdderGate(count // 2),
    "FullAdder": lambda count, _: gates.FullAdderGate(count // 2 - 1),
}
_NOT_WRITTEN_BY_HAND = {"ucrx", "ucry", "ucrz", "ModularAdder", "HalfAdder", "FullAdder"}
_WITH_LOST_ARGUMENTS = {
    *("Bit-flip Oracle", "Phase Oracle", "ExactReciprocal", "IntComp", "Multiplier", "QuadraticForm", "USup"),
    *("LinFunction", "LinPauliRot", "PiecewiseChebyshev", "PiecewisePolyPauli", "PolyPauli", "PwLinPauliRot"),
}


def is_from_library(operation: Any) -> bool | None:
    """Has `inverse()` made it of a gate of the library? None if nothing can tell.

    A second call leaves no sign. So a plain name may be either, unless `to_gate()` has made the gate, or
    users do not write it so.
    """
    if type(operation) is not qk.Gate or (body := operation.definition) is None:
        return False
    name = operation.name.removesuffix("_dg")
    if name == operation.name:
        is_unlike_a_block = bool(operation.params) or len(body.qregs) > 1  # `to_gate()` gives one register.
        if name in _NOT_WRITTEN_BY_HAND:
            return is_unlike_a_block and _has_librarys_definition(operation, name)
        may_be = name in _WITH_LOST_ARGUMENTS or (
            name in _MAKERS and _has_librarys_definition(operation, name)
        )
        return None if may_be and body.name != name else False  # `to_gate()` gives the definition that name.
    if name in _MAKERS or name in _STANDARD:
        if not _has_librarys_definition(operation, name):
            return False
        if name != "qft":  # Only that inverse do users write just as Qiskit does.
            return True
    elif name not in _WITH_LOST_ARGUMENTS:
        return False
    # `to_gate()` gives a definition the gate's name, and one register. QPY forgets the name.
    if body.name == "unnamed" and [register.name for register in body.qregs] == ["q"]:
        return None
    if body.name in (name, f"{name}_dg"):
        return False
    # Qiskit's synthesis of `qft` is given no name, which tells it from a renamed gate too.
    if name != "qft" or body.name != private.base_name(body):
        return True
    # The loader of Qiskit 2.3 gives it one. It also sets this attribute, which `inverse()` does not.
    return None if QISKIT_VERSION < (2, 4) and "condition" in vars(operation) else False


def _has_librarys_definition(operation: Any, name: str) -> bool:
    def has_same_definition() -> bool:
        count, given = operation.num_qubits, list(operation.params)
        own = (_STANDARD[name](*given) if name in _STANDARD else _MAKERS[name](count, given)).inverse()
        own = own.inverse() if name == operation.name else own
        return list(_unfolded(own, range(own.num_qubits))) == list(_unfolded(operation, range(count)))

    try:
        return bool(kinds.guarded(has_same_definition, ""))
    except Refusal:  # The library has no gate of this size, or with such parameters.
        return False


def _unfolded(operation: Any, wires: Sequence[int]) -> Iterator[tuple[Any, list[int]]]:
    """Without inner blocks, as Qiskit numbers those anew each time."""
    for part, qubits in parts_of(operation.definition, wires):
        yield from _unfolded(part, qubits) if type(part) in (qk.Gate, qk.Instruction) else [(part, qubits)]
