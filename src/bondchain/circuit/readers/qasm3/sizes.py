"""How many gates a block is sure to have. So a loop that is far too long is refused before its first pass."""

from collections import ChainMap
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NoReturn

from openqasm3 import ast
from qiskit import QiskitError

from bondchain.circuit.readers.qasm3 import syntax
from bondchain.circuit.readers.qasm3.expressions import Evaluator, Symbol
from bondchain.circuit.readers.qasm3.values import NeedsInputs, Sort, Typed
from bondchain.circuit.refusals import MAX_QUBITS, Refusal


class GateCounter:
    """It is told of the file's definitions. What it cannot know counts for as little as it could."""

    def __init__(self, is_exported: Callable[[], bool]) -> None:
        self._is_exported = is_exported
        self._gate_sizes: dict[str, int] = {}
        self._subroutine_sizes: dict[str, int] = {}

    def note_gate(self, node: ast.QuantumGateDefinition, constants: Mapping[str, Symbol]) -> None:
        self._gate_sizes[node.name.name] = self._count(node.body, _unchanged_by(node, constants))

    def note_subroutine(self, node: ast.SubroutineDefinition, constants: Mapping[str, Symbol]) -> None:
        known = _unchanged_by(node, constants)
        for argument in node.arguments:
            if isinstance(argument, ast.QuantumArgument):
                size = min(_or_else(1, self._reader(known).size, argument.size) or 1, MAX_QUBITS)
                known[argument.name.name] = Symbol(Typed(Sort.QUBIT, list(range(size)), size))
        self._subroutine_sizes[node.name.name] = self._count(node.body, _unchanged_by(node.body, known))

    def in_each_pass(self, loop: ast.ForInLoop, symbols: Mapping[str, Symbol]) -> int:
        if any(isinstance(each, ast.ReturnStatement) for each in syntax.nodes_in(loop.block)):
            return 0  # Later passes may never come.
        return self._count(loop.block, _unchanged_by(loop, symbols))

    def _reader(self, known: dict[str, Symbol]) -> Evaluator:
        return Evaluator(ChainMap(known), _unknown, self._is_exported, {})

    def _count(self, block: Sequence[Any], known: dict[str, Symbol]) -> int:
        total = 0
        for node in block:
            if any(isinstance(each, ast.ReturnStatement) for each in syntax.nodes_in([node])):
                break
            total += self._count_one(node, known)
        return total

    def _count_one(self, node: Any, known: dict[str, Symbol]) -> int:
        read = self._reader(known)

        def width(operand: Any) -> int:
            return _or_else(1, lambda each: read.stored(each, Sort.QUBIT).width, operand)

        match node:
            case ast.QuantumGate():
                # A definition is read only once, and is fused, if its angles never change.
                names = (each for each in syntax.nodes_in(node.arguments) if isinstance(each, ast.Identifier))
                is_read_anew = not node.modifiers and any(each.name not in known for each in names)
                size = self._gate_sizes.get(node.name.name, 1) if is_read_anew else 1
                return size * max(map(width, node.qubits), default=0)
            case ast.QuantumReset(operand) | ast.QuantumMeasurementStatement(ast.QuantumMeasurement(operand)):
                return width(operand)
            case (
                ast.ExpressionStatement(ast.FunctionCall(name))
                | ast.ClassicalAssignment(rvalue=ast.FunctionCall(name))
                | ast.ClassicalDeclaration(init_expression=ast.FunctionCall(name))
            ):
                return self._subroutine_sizes.get(name.name, 0)
            case ast.ForInLoop(set_declaration=ast.DiscreteSet(members)):
                return len(members) * self._count(node.block, known)
            case ast.ForInLoop(set_declaration=ast.RangeDefinition() as steps):
                return _or_else(0, lambda each: len(read.steps(each)), steps) * self._count(node.block, known)
            case ast.BranchingStatement():
                return min(self._count(node.if_block, known), self._count(node.else_block, known))
            case ast.Box(body=block) | ast.CompoundStatement(block):
                return self._count(block, known)
        return 0


def _unchanged_by(tree: Any, symbols: Mapping[str, Symbol]) -> dict[str, Symbol]:
    """Those that it uses, and neither declares anew nor assigns to."""
    used, changed = set[str](), list[Any]()
    for node in syntax.nodes_in([tree]):
        match node:
            case ast.Identifier(name):
                used.add(name)
            case ast.ClassicalAssignment(lvalue=target) | ast.AliasStatement(target=target):
                changed.append(getattr(target, "name", None) if hasattr(target, "indices") else target)
            case ast.ForInLoop() | ast.ClassicalDeclaration() | ast.ConstantDeclaration():
                changed.append(node.identifier)
            case ast.ClassicalArgument() | ast.QuantumArgument():
                changed.append(node.name)
            case ast.QuantumGateDefinition():
                changed += [*node.arguments, *node.qubits]
    return {name: symbols[name] for name in used - {each.name for each in changed} if name in symbols}


def _or_else(least: int, work_out: Callable[[Any], int | None], node: Any) -> int:
    """If the file is at fault, carrying out the statement will say so."""
    try:
        found = work_out(node)
    except (Refusal, NeedsInputs, ArithmeticError, TypeError, ValueError, QiskitError):
        return least
    return least if found is None else found


def _unknown(name: str) -> NoReturn:
    raise Refusal(f"'{name}' is not known before the block runs.", "")
