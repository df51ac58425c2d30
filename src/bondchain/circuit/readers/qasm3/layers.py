"""Loops that only call gates, as one layer of a circuit does.

    for int s in [1:100] { for int i in [0:2:998] { rzz(0.01 * s) q[i], q[i + 1]; } }

The angle is worked out once for the whole inner loop, since it does not use `i`. The qubits are worked out
for the first `s` only, since they do not use `s`.
"""

from collections import ChainMap
from collections.abc import Callable, Container, Hashable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np
from openqasm3 import ast

from bondchain.circuit.readers.qasm3 import syntax
from bondchain.circuit.readers.qasm3.expressions import Evaluator, Symbol
from bondchain.circuit.readers.qasm3.values import WHOLE, Sort, Typed, cast

MOST_KEPT_VALUES = 2**18
_OPERATORS = {"+": np.add, "-": np.subtract, "*": np.multiply, "/": np.divide}

Value = TypeVar("Value")


class _NeedsEachPass(Exception):
    """The angle must be worked out pass by pass."""


class LoopIndex(NamedTuple):
    name: str
    sort: Sort
    width: int | None
    steps: range = range(0)

    def at(self, member: Typed) -> Symbol:
        return Symbol(cast(member, self.sort, self.width), is_variable=True, is_loop_index=True)


class GateLoops:
    """The values that a part of a statement, such as its qubits, has in each pass of a loop."""

    def __init__(self, symbols: ChainMap[str, Symbol], subroutines: Container[str]) -> None:
        self._symbols, self._subroutines = symbols, subroutines
        self._names: dict[int, set[str]] = {}  # Those that each part uses, by its id in the file's tree.
        self._kept: dict[Hashable, tuple[list[Any], object]] = {}
        self._kept_count = 0

    def is_layer(self, loop: ast.ForInLoop) -> bool:
        """If so, no pass changes what a name stands for, and a statement's modifiers are always the same."""
        return all(
            isinstance(node, ast.QuantumGate) and not self._names_in(node.modifiers) for node in loop.block
        ) and not any(name in self._subroutines for name in self._names_in(loop.block))

    def uses(self, part: Any, index: LoopIndex) -> bool:
        return index.name in self._names_in(part)

    def in_each_pass(self, part: Any, index: LoopIndex, work_out: Callable[[], Value]) -> list[Value]:
        """`work_out` reads only that part of the tree. The innermost scope is the loop's own."""
        if not self.uses(part, index):
            return [work_out()] * len(index.steps)
        names = self._names_in(part) - {index.name}
        others = [symbol for name in names if (symbol := self._symbols.get(name))]
        if (key := (id(part), index, *map(_key_of, others))) not in self._kept:
            if self._kept_count > MOST_KEPT_VALUES:
                self._kept, self._kept_count = {}, 0
            values = []
            for step in index.steps:
                self._symbols[index.name] = index.at(Typed(Sort.INT, step))
                values.append(work_out())
            self._kept[key] = values, [symbol.value for symbol in others]  # So their ids are kept too.
            self._kept_count += len(values)
        return self._kept[key][0]

    def angles(self, node: Any, index: LoopIndex, read: Evaluator) -> list[Any]:
        """An angle in each pass. A plain formula of the index is worked out for all passes at once."""
        if self.uses(node, index) and index.sort in (Sort.INT, Sort.UINT):
            with np.errstate(all="ignore"), suppress(_NeedsEachPass):
                return list(self._column(node, index, replace(read, is_in_angle=True)).tolist())
        return self.in_each_pass(node, index, partial(read.angle, node))

    def _column(self, node: Any, index: LoopIndex, read: Evaluator) -> Any:
        """In an angle the index is a real number, and so is whatever is joined to it."""
        match node:
            case _ if not self.uses(node, index):
                value = read.value(node)
                if not isinstance(value.data, int | float) or value.sort not in (*WHOLE, Sort.FLOAT):
                    raise _NeedsEachPass
                return float(value.data)
            case ast.Identifier():
                return np.array(self.in_each_pass(node, index, partial(read.angle, node)))
            case ast.UnaryExpression(op, operand) if op.name == "-":
                return -self._column(operand, index, read)
            case ast.BinaryExpression(op, left, right) if op.name in _OPERATORS:
                found = _OPERATORS[op.name](*(self._column(each, index, read) for each in (left, right)))
                if np.isfinite(found).all():
                    return found
        raise _NeedsEachPass

    def _names_in(self, part: Any) -> set[str]:
        if id(part) not in self._names:
            nodes = syntax.nodes_in(part)
            self._names[id(part)] = {node.name for node in nodes if isinstance(node, ast.Identifier)}
        return self._names[id(part)]


def _key_of(symbol: Symbol) -> Hashable:
    sort, data, *rest = symbol.value
    return sort, data if isinstance(data, int) else (id(data),), *rest, symbol.is_unknown
