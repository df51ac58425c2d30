"""The names that are in scope, slices, and the values of expressions."""

import math
from collections import ChainMap
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from openqasm3 import ast
from qiskit.circuit.classical import expr

from bondchain.circuit import refusals
from bondchain.circuit.readers.qasm3 import arithmetic, literals, syntax
from bondchain.circuit.readers.qasm3.values import (
    WHOLE,
    Sort,
    Typed,
    cast,
    condition_of,
    digits_of,
    floating,
    integer,
    joined,
    measured,
    real,
    truth,
    unsupported,
)
from bondchain.circuit.refusals import Refusal

_CONSTANTS = {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau, "euler": math.e, "ℇ": math.e}
_SORTS = {
    ast.BoolType: Sort.BOOL,
    ast.BitType: Sort.BIT,
    ast.IntType: Sort.INT,
    ast.UintType: Sort.UINT,
    ast.FloatType: Sort.FLOAT,
    ast.AngleType: Sort.ANGLE,
}
ONLY_PART_IS_READ = (
    "only part of OpenQASM 3 is read: do without arrays, `extern` and calibrations. See docs/inputs.md."
)


@dataclass(eq=False)
class Symbol:
    """What a name stands for."""

    value: Typed
    is_constant: bool = False
    is_variable: bool = False  # Other than the circuit's bits.
    is_loop_index: bool = False
    is_unknown: bool = False  # It was set under a measured condition.


def built_in_symbols() -> dict[str, Symbol]:
    return {name: Symbol(floating(number), is_constant=True) for name, number in _CONSTANTS.items()}


def unknown_construct(node: ast.QASMNode) -> Refusal:
    return unsupported(f"this {type(node).__name__}", ONLY_PART_IS_READ)


@dataclass(frozen=True)
class Evaluator:
    symbols: ChainMap[str, Symbol]
    find_other: Callable[[str], Typed]  # For a name that is no symbol.
    is_exported: Callable[[], bool]  # By Qiskit, whose literals have no type of their own.
    subroutines: Mapping[str, Callable[[Sequence[Any]], Typed | None]]  # Each takes its call's arguments.
    is_in_angle: bool = False
    is_in_power: bool = False
    is_in_expression: bool = False  # In a place where Qiskit writes its classical expressions.

    def value(self, node: Any) -> Typed:
        match node:
            case ast.IntegerLiteral():
                return Typed(Sort.INT, node.value, is_literal=True)
            case ast.FloatLiteral():
                return floating(node.value)
            case ast.BooleanLiteral():
                return truth(node.value)
            case ast.BitstringLiteral():
                return Typed(Sort.BIT, node.value, node.width)
            case ast.DurationLiteral():
                return Typed(Sort.DURATION, (node.value, node.unit.name))
            case ast.Identifier():
                return self._named(node.name)
            case ast.UnaryExpression():
                operand = (self if node.op.name == "-" else self._plain).value(node.expression)
                if node.op.name == "~" and literals.has_no_width(operand) and self.is_exported():
                    raise unsupported(
                        "`~` on a literal, whose width Qiskit leaves out,", "cast it, as to uint[8]."
                    )
                return arithmetic.unary(node.op.name, operand)
            case ast.BinaryExpression():
                literals.check_fits(value := self._operand(node))
                return value
            case ast.FunctionCall() if node.name.name in self.subroutines:
                if (returned := self.subroutines[node.name.name](node.arguments)) is None:
                    raise Refusal(f"`{node.name.name}` returns no value.", "give it a type, and a `return`.")
                return returned
            case ast.FunctionCall():
                evaluator = self._plain if node.name.name == "popcount" else self
                return arithmetic.function(node.name.name, list(map(evaluator.value, node.arguments)))
            case ast.Cast():
                return cast(self.value(node.argument), *self.type_of(node.type))
            case ast.IndexExpression():
                return self._plain._indexed(self._plain.value(node.collection), node.index)
            case ast.IndexedIdentifier():
                value = self._named(node.name.name)
                for index in node.indices:
                    value = self._indexed(value, index)
                return value
            case ast.Concatenation():
                return _concatenated(self.value(node.lhs), self.value(node.rhs))
        raise unknown_construct(node)

    def expression(self, node: Any, target: Typed | None = None) -> Typed:
        """A condition, the subject of a switch, or what is assigned to `target`."""
        literals.check_fits(value := replace(self, is_in_expression=True)._operand(node), beside=target)
        return value

    def angle(self, node: Any) -> Any:
        return real(replace(self, is_in_angle=True).value(node))

    def integer(self, node: Any) -> int:
        return integer(self._plain.value(node))

    def size(self, node: Any) -> int | None:
        if node is None:
            return None
        refusals.check_qubit_count(size := self.integer(node))
        if size < 0:
            raise Refusal(f"a size of {size} is negative.", "correct it.")
        return size

    def type_of(self, node: ast.ClassicalType) -> tuple[Sort, int | None]:
        if type(node) not in _SORTS:
            raise unknown_construct(node)
        sort, width = _SORTS[type(node)], self.size(getattr(node, "size", None))
        if width == 0 and sort is not Sort.BIT:  # Qiskit writes its empty registers so.
            raise Refusal("a type has no bits.", "give it a width of 1 or more.")
        return sort, width

    def stored(self, node: Any, sort: Sort) -> Typed:
        """Some of the circuit's own qubits or bits."""
        value = self.value(node)
        if value.sort is not sort or not value.is_stored:
            raise Refusal(
                f"this is not one of the circuit's {sort.value}s.", f"name a {sort.value} or a register."
            )
        return value

    def steps(self, node: ast.RangeDefinition, size: int | None = None) -> range:
        """A range includes both its ends. In a register of this size, a negative one counts from the end."""
        step = 1 if node.step is None else self.integer(node.step)
        if step == 0:
            raise Refusal("a range has a step of zero.", "write it as first:step:last.")
        if size is None and None in (node.start, node.end):
            raise Refusal("a loop's range lacks an end.", "give both its ends.")
        ends = [0, -1] if step > 0 else [-1, 0]
        for side, given in enumerate([node.start, node.end]):
            ends[side] = ends[side] if given is None else self.integer(given)
            if size is not None and ends[side] < 0:
                ends[side] = _place(ends[side], size)
        return range(ends[0], ends[1] + (1 if step > 0 else -1), step)

    @property
    def _plain(self) -> "Evaluator":
        return (
            replace(self, is_in_angle=False, is_in_power=False)
            if self.is_in_angle or self.is_in_power
            else self
        )

    def _named(self, name: str) -> Typed:
        if (symbol := self.symbols.get(name)) is None:
            return self.find_other(name)
        if symbol.is_unknown:
            what = f"reading `{name}` after it was set under a measured condition"
            raise unsupported(what, "use a bit register in its place.")
        if symbol.is_loop_index and self.is_in_angle and symbol.value.sort in (Sort.INT, Sort.UINT):
            return floating(real(symbol.value))  # Qiskit writes `rx(i/2)`, and does not mean it to round.
        return symbol.value

    def _operand(self, node: Any) -> Typed:
        """Whether a formula of literals fits its width is for the caller to check."""
        is_binary = isinstance(node, ast.BinaryExpression)
        return self._binary(node.op.name, node.lhs, node.rhs) if is_binary else self.value(node)

    def _binary(self, name: str, first: Any, second: Any) -> Typed:
        evaluator = self._plain if name in arithmetic.BITWISE + arithmetic.SHIFTS else self
        left = evaluator._operand(first)
        if name in ("&&", "||"):
            literals.check_fits(left)
            if not left.is_measured and condition_of(left) == (name == "||"):
                return truth(name == "||")
            calls = (each for each in syntax.nodes_in(second) if isinstance(each, ast.FunctionCall))
            if left.is_measured and any(each.name.name in self.subroutines for each in calls):
                raise unsupported(
                    f"calling a subroutine after a measured value and `{name}`", "use two `if`s."
                )
        right = evaluator._operand(second)
        if name == "<<" and left.is_literal and right.is_measured and self.is_exported():
            what = "shifting a literal, whose width Qiskit leaves out, by measured bits"
            raise unsupported(what, "cast it, as to uint[8].")
        if name in ("+", "-", "*") or (name == "/" and self.is_in_expression):
            result = arithmetic.binary(name, self._beside(left, right), self._beside(right, left))
        else:
            result = arithmetic.binary(name, left, right)
        if self.is_in_expression and any(map(literals.has_no_width, (left, right))) and self.is_exported():
            result = literals.with_widths(name, left, right, result)
        is_rounded = name == "/" and left.sort in WHOLE and right.sort in WHOLE and left.data % right.data
        if is_rounded and self.is_in_power:  # Some versions of the specification write a root as pow(1/2).
            problem = f"{left.data}/{right.data} is rounded down to {result.data} in this power."
            raise Refusal(problem, f"for a root, write {left.data}.0/{right.data}.")
        return result

    def _beside(self, value: Typed, other: Typed) -> Typed:
        """Qiskit gives a literal the type of the other operand, so that `v + 1` wraps around as v does."""
        fits = value.is_literal and other.sort is Sort.UINT and value.data.bit_length() <= (other.width or -1)
        is_typed = fits and not self.is_in_angle and self.is_exported()
        return Typed(Sort.UINT, value.data, other.width) if is_typed else value

    def _indexed(self, value: Typed, index: Any) -> Typed:
        size = value.width
        if size is None or value.sort is Sort.FLOAT:
            raise Refusal(f"this {value.type_name} cannot be indexed.", "declare it with a size.")
        if isinstance(index, ast.DiscreteSet):
            return _selected(value, [_place(self.integer(each), size) for each in index.values])
        if len(index) != 1:
            raise unsupported("an index with commas", "write a set of places in braces, as q[{0, 2}].")
        if isinstance(index[0], ast.RangeDefinition):
            places = self.steps(index[0], size)
            for end in (*places[:1], *places[-1:]):
                _place(end, size)
            return _selected(value, places)
        place = self.value(index[0])
        if (
            place.is_measured
            and value.sort in WHOLE
            and not value.is_stored
            and not measured(place).is_signed
        ):
            return truth(
                expr.index(digits_of(value, size), digits_of(place, measured(place).width)), Sort.BIT
            )
        one = _selected(value, [_place(integer(place), size)])
        return one._replace(width=None) if one.is_stored else cast(one, Sort.BIT, None)


def _place(index: int, size: int) -> int:
    if not -size <= index < size:
        problem = f"the index {index} is out of range for a size of {size}."
        raise Refusal(problem, "count from 0, and mind that a range includes both its ends.")
    return index % size


def _selected(value: Typed, places: Sequence[int]) -> Typed:
    if not places:
        raise Refusal("this slice is empty.", "to run downwards, give it a negative step, as q[3:-1:0].")
    if value.is_stored:
        return _register(value.sort, [value.data[place] for place in places])
    if value.is_measured:
        digits = digits_of(value, value.width or 1)
        return Typed(Sort.BIT, joined([expr.index(digits, place) for place in places]), len(places))
    return Typed(
        Sort.BIT, sum((value.data >> place & 1) << at for at, place in enumerate(places)), len(places)
    )


def _concatenated(left: Typed, right: Typed) -> Typed:
    if not (left.is_stored and right.is_stored and left.sort is right.sort):
        raise unsupported("joining these", "join qubits to qubits, or bits to bits.")
    return _register(left.sort, [*left.data, *right.data])


def _register(sort: Sort, members: list[Any]) -> Typed:
    if sort is Sort.QUBIT and len(set(members)) < len(members):
        raise Refusal("a qubit is named twice in one register.", "name each qubit once.")
    return Typed(sort, members, len(members))
