"""Calls that Qiskit's export has given other arguments than their definitions expect.

Qiskit defines a block in terms of the circuit's own parameters, sorted by name, with their formulas in the
body. But it calls the block with the block's angles. Unless those are just these parameters in this order,
the file is another circuit than was exported. A file by hand could mean what it says, so we refuse the call.
"""

import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from openqasm3 import ast

from bondchain.circuit.readers.gates.exported import has_standard_name
from bondchain.circuit.readers.qasm3 import syntax
from bondchain.circuit.refusals import Refusal

_FIRST_WIRE = "_gate_q_0"  # Of each definition that Qiskit writes.
_NUMBERS = re.compile(r"(?:_[0-9]+)+$")  # Qiskit adds one to a name that is taken, and another in each scope.


def circuits_parameters(node: ast.QuantumGateDefinition, used: set[str]) -> dict[int, str]:
    """By their places, the arguments that are an exported circuit's own parameters. The body has `used`."""
    names = [each.name for each in node.arguments]
    is_general = names == [f"p{at}" for at in range(len(names))] and has_standard_name(node.name.name)
    if is_general or not any(wire.name == _FIRST_WIRE for wire in node.qubits):
        return {}
    return {at: name for at, name in enumerate(names) if name in used and _stem(name) != "_gate_p"}


def check_call(node: ast.QuantumGate, expected: Mapping[int, str], declared: Iterable[str]) -> None:
    """A call that has none of those parameters in it is not Qiskit's, but was added by hand.

    `declared` has the names of the file's inputs, or of the calling gate's arguments, in their order.
    """
    inside = {
        _stem(each.name) for each in syntax.nodes_in(node.arguments) if isinstance(each, ast.Identifier)
    }
    if inside.isdisjoint(map(_stem, expected.values())):
        return
    given = [node.arguments[at] for at in expected]
    names = [each.name for each in given if isinstance(each, ast.Identifier)]
    if not _are_the_same(names, list(expected.values()), declared):
        raise Refusal(
            f"Qiskit has exported `{node.name.name}` in terms of {', '.join(expected.values())[:200]}, but "
            "calls it with a formula or in another order. So this file is not the circuit that was exported.",
            "save the circuit as QPY, or call decompose() on it until this gate is gone. If the call is your "
            "own, give the definition's arguments other names.",
        )


def _stem(name: str) -> str:
    return _NUMBERS.sub("", name)


def _are_the_same(names: Sequence[str], expected: Sequence[str], declared: Iterable[str]) -> bool:
    """Renamed ones with one stem are told apart by their order: Qiskit declares them sorted in each scope."""
    if names == expected:
        return True
    if (stems := list(map(_stem, names))) != list(map(_stem, expected)):
        return False
    counts = Counter(stems)
    alike = [name for name in names if counts[_stem(name)] > 1]
    return alike == [name for name in declared if name in alike]
