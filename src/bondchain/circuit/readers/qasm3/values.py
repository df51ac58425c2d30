"""A value of OpenQASM 3 with its type and width, and the casts between types."""

import functools
import math
from collections.abc import Sequence
from enum import Enum
from fractions import Fraction
from typing import Any, NamedTuple

import numpy as np
from qiskit.circuit import ClassicalRegister, ParameterExpression
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Bool, Uint

from bondchain.circuit.refusals import Refusal

INTEGER_BITS = 64  # Of a measured integer whose width is not given. A known one has as many as it needs.
MAX_INTEGER_BITS = 2**17  # Enough to compare the largest register with a constant.
_NARROW_FLOATS: dict[int, Any] = {16: np.float16, 32: np.float32}


class Sort(Enum):
    """A type, less its width."""

    BOOL = "bool"
    BIT = "bit"
    INT = "int"
    UINT = "uint"
    FLOAT = "float"
    ANGLE = "angle"
    DURATION = "duration"
    QUBIT = "qubit"


WHOLE = Sort.BOOL, Sort.BIT, Sort.INT, Sort.UINT


class Measured(NamedTuple):
    """A whole number that depends on measured bits. Qiskit's integers are unsigned, so this is its digits."""

    digits: Any  # An expression of the type Bool or Uint. It may be narrower than the value's type.
    is_signed: bool = False  # The highest digit then counts as negative.

    @property
    def width(self) -> int:
        return int(getattr(self.digits.type, "width", 1))


class Typed(NamedTuple):
    """`data` is one of these:

    an int       a known whole number, or the digits of an angle that has a width
    a float      a known real number, or any other angle; in a sweep, it may be an expression of the inputs
    a Measured
    a sequence   the circuit's own bits or qubits
    """

    sort: Sort
    data: Any
    width: int | None = None  # None for a lone bit or qubit, and where the type gives none.
    is_literal: bool = False
    least_width: int = 0  # Of a formula of exported literals: the width that holds each of them,
    needed_width: float = 0  # and that at which no part of it wraps around. See literals.py.

    @property
    def type_name(self) -> str:
        return self.sort.value + (f"[{self.width}]" if self.width else "")

    @property
    def is_stored(self) -> bool:
        return isinstance(self.data, list | ClassicalRegister)

    @property
    def is_measured(self) -> bool:
        return isinstance(self.data, Measured) or (self.is_stored and self.sort is Sort.BIT)

    @property
    def is_one_bit(self) -> bool:
        return self.sort in (Sort.BOOL, Sort.BIT) and self.width is None


class NeedsInputs(Refusal):
    """The circuit depends on its inputs otherwise than through a formula in an angle."""

    def __init__(self) -> None:
        super().__init__("this needs the value of an input.", "give the inputs values, with --parameters.")


def unsupported(what: str, fix: str = "write it in another way. See docs/inputs.md.") -> Refusal:
    return Refusal(f"{what} is not supported.", fix)


def known(value: Typed) -> Any:
    """Its data, which must be a number by now."""
    if isinstance(value.data, ParameterExpression):
        raise NeedsInputs
    if value.is_measured:
        raise unsupported("a measured value in this place", "use measured bits only in conditions.")
    if value.sort in (Sort.QUBIT, Sort.DURATION):
        raise Refusal(f"a {value.type_name} is not a number.", "give a number here.")
    return value.data


def real(value: Typed) -> Any:
    """As a float, or as an expression of the inputs."""
    if isinstance(value.data, ParameterExpression):
        return value.data
    if value.sort is Sort.ANGLE and value.width:
        return math.tau * (value.data / 2**value.width)
    return float(known(value))


def integer(value: Typed) -> int:
    """A size, an index or the like."""
    number = known(value)
    if value.sort not in WHOLE and not (value.sort is Sort.FLOAT and number.is_integer()):
        raise Refusal(f"an integer is needed here, and this is a {value.type_name}.", "cast it with int().")
    return int(number)


def measured(value: Typed) -> Measured:
    """Any whole number in this form, even a known one."""
    if isinstance(value.data, Measured):
        return value.data
    if value.sort not in WHOLE:
        raise unsupported(f"a {value.type_name} beside a measured value", "cast it to an integer.")
    if isinstance(value.data, int):
        width = max(1, value.data.bit_length()) + (value.data < 0)
        return Measured(expr.lift(value.data % 2**width, Uint(width)), value.data < 0)
    if isinstance(value.data, ClassicalRegister):
        return Measured(expr.lift(value.data))
    return Measured(expr.lift(value.data[0])) if value.width is None else joined(value.data)


def joined(bits: Sequence[Any]) -> Measured:
    """The number that these bits spell, the least significant first."""
    parts = (expr.shift_left(expr.cast(bit, Uint(len(bits))), place) for place, bit in enumerate(bits))
    return Measured(functools.reduce(expr.bit_or, parts))


def digits_of(value: Typed, width: int) -> Any:
    """A whole number in two's complement, cut or extended to this width."""
    if value.sort in WHOLE and isinstance(value.data, int):
        return expr.lift(value.data % 2**width, Uint(width))
    number = measured(value)
    digits = number.digits if number.digits.type == Uint(width) else expr.cast(number.digits, Uint(width))
    if number.is_signed and number.width < width:
        sign = expr.lift(1 << number.width - 1, Uint(width))
        return expr.sub(expr.bit_xor(digits, sign), sign)
    return digits


def condition_of(value: Typed) -> Any:
    """Is it other than 0? A bool, or an expression of that type."""
    if not value.is_measured:
        return bool(known(value))
    digits = measured(value).digits
    return digits if digits.type == Bool() else expr.cast(digits, Bool())


def truth(condition: Any, sort: Sort = Sort.BOOL) -> Typed:
    return Typed(sort, Measured(condition) if isinstance(condition, expr.Expr) else int(condition))


def whole(sort: Sort, number: int, width: int | None) -> Typed:
    """A known result. An unsigned one wraps around; what a signed one does is not specified."""
    if number.bit_length() > MAX_INTEGER_BITS:
        raise too_large()
    if width and sort is not Sort.INT:
        return Typed(sort, number % 2**width, width)
    value = Typed(sort, number, width)
    if width and not -(2 ** (width - 1)) <= number < 2 ** (width - 1):
        raise Refusal(f"{number} does not fit an {value.type_name}.", "make the type wider.")
    if sort is Sort.UINT and number < 0:
        raise Refusal(f"{number} does not fit a uint that has no width.", "give the type a width.")
    return value


def floating(number: Any, width: int | None = None) -> Typed:
    if isinstance(number, complex):
        raise Refusal("this is not a real number.", "correct the expression.")
    if width and width < 64:
        if width not in _NARROW_FLOATS:
            raise unsupported(f"float[{width}]", "give it a width of 16, 32 or 64.")
        number = float(_NARROW_FLOATS[width](known(Typed(Sort.FLOAT, number))))
    return Typed(Sort.FLOAT, number, width)


def too_large() -> Refusal:
    return Refusal("this integer is too large.", "correct the expression.")


def cast(value: Typed, sort: Sort, width: int | None) -> Typed:
    if sort in (Sort.BOOL, Sort.BIT) and width is None:
        return truth(condition_of(value), sort)
    if sort is Sort.FLOAT:
        return floating(real(value), width)
    if sort is Sort.ANGLE:
        return _as_angle(value, width)
    if value.is_measured:
        return _as_measured_integer(value, sort, width)
    if value.sort is Sort.ANGLE and not (sort is Sort.BIT and width == value.width):
        raise unsupported(f"a cast from {value.type_name} to this type", "cast it to bits of the same width.")
    number = int(known(value))
    if sort is Sort.INT and width and value.sort in (Sort.BIT, Sort.UINT) and value.width == width:
        number -= number >> width - 1 << width  # The digits stay, and the highest becomes the sign.
    return whole(sort, number, width)


def _as_measured_integer(value: Typed, sort: Sort, width: int | None) -> Typed:
    number, is_signed = measured(value), sort is Sort.INT
    if number.is_signed and not is_signed and width is None:
        raise unsupported("a cast from a measured int to a uint with no width", "give the type a width.")
    if width is None or (
        number.is_signed <= is_signed and number.width + is_signed - number.is_signed <= width
    ):
        return Typed(sort, number, width)  # The type holds every value that it may have.
    return Typed(sort, Measured(digits_of(value, width), is_signed), width)


def _as_angle(value: Typed, width: int | None) -> Typed:
    """To the nearest that the width allows, and to the even one at a tie."""
    number = known(value)
    if value.sort is Sort.BIT and not (width and width == value.width):
        raise unsupported(f"a cast from {value.type_name} to this angle", "give both the same width.")
    if width is None:
        return Typed(Sort.ANGLE, real(value) % math.tau)
    has_digits = value.sort in (Sort.BIT, Sort.ANGLE) and value.width
    turns = Fraction(number, 1 << (value.width or 0)) if has_digits else Fraction(number / math.tau)
    return whole(Sort.ANGLE, round(turns * 2**width), width)
