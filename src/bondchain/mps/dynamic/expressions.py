"""Expressions on classical bits, as plain data. Every value is a whole number, and any but 0 is true."""

import operator
from collections.abc import Callable, Set
from typing import Annotated

from msgspec import Meta, Struct

MAX_WIDTH = 2**13  # Of a value, in bits.
MAX_NESTING = 64
_TOO_WIDE = 1 << MAX_WIDTH

Bit = Annotated[int, Meta(ge=0, lt=2**32)]  # The number of a classical bit.

OPERATORS: dict[str, Callable[[int, int], int]] = {
    "==": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le,
    "&": operator.and_, "|": operator.or_, "^": operator.xor,
    "+": operator.add, "-": operator.sub, "*": operator.mul,
    "/": lambda left, right: left // right if right else 0,
    "<<": lambda left, right: left << min(right, MAX_WIDTH),
    ">>": lambda left, right: left >> min(right, MAX_WIDTH),
}  # fmt: skip


class Register(Struct, frozen=True, tag=True, array_like=True):
    """The number that these bits spell, the least significant first."""

    bits: Annotated[tuple[Bit, ...], Meta(max_length=MAX_WIDTH)]


class Formula(Struct, frozen=True, tag=True, array_like=True):
    """One of OPERATORS, applied from left to right to one or more operands."""

    operator: str
    operands: "Annotated[tuple[Expression, ...], Meta(min_length=1)]"
    width: Annotated[int, Meta(ge=1, le=MAX_WIDTH)] = 1  # Each result wraps around at so many bits.


Expression = int | Register | Formula


def evaluate(expression: Expression, ones: Set[int]) -> int:
    """`ones` holds the numbers of the bits that are 1."""
    match expression:
        case Register(bits):
            return sum(1 << place for place, bit in enumerate(bits) if bit in ones)
        case Formula(name, operands, width):
            value = evaluate(operands[0], ones)
            for operand in operands[1:]:
                value = OPERATORS[name](value, evaluate(operand, ones)) % (1 << width)
            return value
        case _:
            return expression


def is_sound(expression: Expression, nesting: int = 0) -> bool:
    match expression:
        case Formula(name, operands):
            is_known = name in OPERATORS and nesting < MAX_NESTING
            if set(map(type, operands)) == {int}:  # There may be millions, and two are enough to look at.
                operands = min(operands), max(operands)  # type: ignore[type-var]
            return is_known and all(is_sound(operand, nesting + 1) for operand in operands)
        case Register():
            return True
        case _:
            return 0 <= expression < _TOO_WIDE
