"""Subroutines, which are carried out anew at each call, and the bits that they and other blocks declare."""

from collections.abc import Mapping
from typing import NamedTuple

from openqasm3 import ast
from qiskit import QuantumCircuit
from qiskit import circuit as qk

from bondchain.circuit import qiskit_private as private
from bondchain.circuit import refusals
from bondchain.circuit.readers.gates.kinds import LOCAL_BITS
from bondchain.circuit.readers.qasm3 import syntax
from bondchain.circuit.readers.qasm3.expressions import Symbol
from bondchain.circuit.readers.qasm3.values import Typed


class Subroutine(NamedTuple):
    node: ast.SubroutineDefinition
    constants: dict[str, Symbol]  # These and its arguments are all that it sees.
    size: int  # The parts of its body, and of all that this calls.


class ReturnFromCall(Exception):
    def __init__(self, value: Typed | None) -> None:
        self.value = value


def subroutine_of(
    node: ast.SubroutineDefinition, symbols: Mapping[str, Symbol], earlier: Mapping[str, Subroutine]
) -> Subroutine:
    parts = list(syntax.nodes_in([node.arguments, node.return_type, node.body]))
    names = [each.name for each in parts if isinstance(each, ast.Identifier)]
    size = len(node.body) + sum(earlier[name].size for name in names if name in earlier)
    if size > refusals.MAX_GROWTH:
        raise refusals.oversized_definition(node.name.name)
    seen = {name: symbols[name] for name in names if name in symbols}
    return Subroutine(node, {name: symbol for name, symbol in seen.items() if symbol.is_constant}, size)


class LocalBits:
    """A stack: the bits of a block that has ended are used again."""

    def __init__(self, circuit: QuantumCircuit) -> None:
        self._circuit, self._bits = circuit, list[qk.Clbit]()
        self.used_count = 0

    def take(self, count: int) -> list[qk.Clbit]:
        """They may still hold what an earlier block has left in them."""
        self.used_count += count
        self._circuit.add_bits(new := [qk.Clbit() for _ in range(len(self._bits), self.used_count)])
        self._bits += new
        return self._bits[self.used_count - count : self.used_count]

    def moved_to_the_end(self) -> QuantumCircuit:
        """The circuit with these as its last register, which no result shows."""
        old, local = self._circuit, set(self._bits)
        if not local:
            return old
        own_bits = [bit for bit in old.clbits if bit not in local]
        register = qk.ClassicalRegister(name=LOCAL_BITS, bits=self._bits)
        new = QuantumCircuit(old.qubits, own_bits, *old.cregs, register, global_phase=old.global_phase)
        for variable in old.iter_declared_vars():
            new.add_uninitialized_var(variable)
        for item in old.data:
            private.append(new, item)
        return new
