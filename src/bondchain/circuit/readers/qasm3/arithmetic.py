"""The operators and functions of OpenQASM 3. A result has one type, whether it is known or measured."""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

from qiskit.circuit import ParameterExpression
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Uint

from bondchain.circuit.readers.functions import of_one_number, power
from bondchain.circuit.readers.qasm3.values import (
    INTEGER_BITS,
    MAX_INTEGER_BITS,
    WHOLE,
    Measured,
    Sort,
    Typed,
    cast,
    condition_of,
    digits_of,
    floating,
    integer,
    known,
    measured,
    real,
    too_large,
    truth,
    unsupported,
    whole,
)
from bondchain.circuit.refusals import Refusal

Binary = Callable[[Any, Any], Any]

# For each operator: what it does to known values, and what it does to measured ones.
_COMPARISONS: dict[str, tuple[Binary, Binary]] = {
    "==": (operator.eq, expr.equal),
    "!=": (operator.ne, expr.not_equal),
    "<": (operator.lt, expr.less),
    "<=": (operator.le, expr.less_equal),
    ">": (operator.gt, expr.greater),
    ">=": (operator.ge, expr.greater_equal),
}
_ON_INTEGERS: dict[str, tuple[Binary, Binary | None]] = {
    "+": (operator.add, expr.add),
    "-": (operator.sub, None),
    "*": (operator.mul, expr.mul),
    "/": (operator.floordiv, None),
    "%": (operator.mod, None),
    "**": (operator.pow, None),
    "&": (operator.and_, expr.bit_and),
    "|": (operator.or_, expr.bit_or),
    "^": (operator.xor, expr.bit_xor),
}
# Qiskit merges the constants of a formula, and takes one below 2e-16 for zero. So a file is read anew at
# each point if it joins an input to a constant above this, or below its inverse.
_EXTREME = 1e6
_ON_REALS = {name: _ON_INTEGERS[name][0] for name in ("+", "-", "*", "%", "**")} | {"/": operator.truediv}
_FUNCTIONS: dict[str, Callable[[float], float]] = {
    **{name: of_one_number(name) for name in ("sin", "cos", "tan", "exp")},
    **{f"arc{name}": of_one_number(f"a{name}") for name in ("sin", "cos", "tan")},
    **{"log": of_one_number("ln"), "sqrt": math.sqrt, "floor": math.floor, "ceiling": math.ceil},
}
BITWISE, SHIFTS = ("&", "|", "^"), ("<<", ">>")


def unary(name: str, value: Typed) -> Typed:
    if name == "!" or (name == "~" and value.is_one_bit):
        condition = condition_of(value)
        negated = expr.logic_not(condition) if value.is_measured else not condition
        return truth(negated, Sort.BOOL if name == "!" else value.sort)
    if name == "~":
        return _inverted(value)
    if value.sort is Sort.FLOAT:
        return floating(-value.data, value.width)
    if value.sort is Sort.ANGLE and not value.width:
        return cast(floating(-value.data), Sort.ANGLE, None)
    if value.is_one_bit or (value.sort is Sort.UINT and (value.width or 0) < INTEGER_BITS):
        return whole(Sort.INT, -known(value), None)  # It is promoted, as in C and as in 0 - value.
    return whole(value.sort, -known(value), value.width)


def binary(name: str, left: Typed, right: Typed) -> Typed:
    if name in ("&&", "||"):
        return _of_conditions(name[0], left, right, Sort.BOOL)
    if name in BITWISE and left.is_one_bit and right.is_one_bit:
        return _of_conditions(name, left, right, left.sort)
    if name in SHIFTS:
        return _shifted(name, left, right)
    if Sort.ANGLE in (left.sort, right.sort):
        return _of_angles(name, left, right)
    if name in _COMPARISONS:
        return _compared(name, left, right)
    if left.sort in WHOLE and right.sort in WHOLE:
        return _of_integers(name, left, right)
    return _of_reals(name, left, right)


def function(name: str, arguments: Sequence[Typed]) -> Typed:
    match name, arguments:
        case "mod", [left, right]:
            return binary("%", left, right)
        case "popcount", [value] if value.sort in WHOLE or _has_digits(value):
            if known(value) < 0 and not value.width:
                raise _needs_width("popcount", value)
            return Typed(Sort.UINT, (value.data % 2**value.width if value.width else value.data).bit_count())
        case _, [value] if name in _FUNCTIONS:
            if isinstance(value.data, ParameterExpression) and hasattr(value.data, name):
                return floating(getattr(value.data, name)())
            return floating(float(_FUNCTIONS[name](known(floating(real(value))))))
    raise unsupported(f"this call of `{name}`", "use only the built-in functions, and no subroutines.")


def _inverted(value: Typed) -> Typed:
    if not (_has_digits(value) or value.sort is Sort.INT):
        raise _needs_width("~", value)
    if not value.is_measured:
        return whole(value.sort, ~value.data, value.width)
    digits = expr.bit_not(digits_of(value, value.width or _room_for(value)))
    return Typed(value.sort, Measured(digits, value.sort is Sort.INT), value.width)


def _of_conditions(name: str, left: Typed, right: Typed, sort: Sort) -> Typed:
    on_known, on_measured = _ON_INTEGERS[name]
    apply = on_measured if on_measured and (left.is_measured or right.is_measured) else on_known
    return truth(apply(condition_of(left), condition_of(right)), sort)


def _shifted(name: str, value: Typed, distance: Typed) -> Typed:
    """The result has the type of what is shifted, and digits that leave its width are lost."""
    if value.sort not in WHOLE and not _has_digits(value):
        raise _needs_width(name, value)
    sort = Sort.INT if value.is_one_bit else value.sort
    if not distance.is_measured and not 0 <= integer(distance) <= MAX_INTEGER_BITS:
        raise too_large() if distance.data > 0 else Refusal("a shift is negative.", "shift the other way.")
    if not (value.is_measured or distance.is_measured):
        count = integer(distance)
        return whole(sort, value.data << count if name == "<<" else value.data >> count, value.width)
    width = value.width or _room_for(value)
    digits, places = digits_of(value, width), digits_of(distance, measured(distance).width)
    if name == "<<":
        digits = expr.shift_left(digits, places)
    elif measured(value).is_signed:  # Ones come in from the left of a negative number.
        sign = expr.lift(1 << width - 1, Uint(width))
        below = expr.cast(expr.greater_equal(digits, sign), Uint(width))
        ones = expr.sub(expr.lift(0, Uint(width)), below)
        digits = expr.bit_xor(expr.shift_right(expr.bit_xor(digits, ones), places), ones)
    else:
        digits = expr.shift_right(digits, places)
    return Typed(sort, Measured(digits, sort is Sort.INT), value.width)


def _compared(name: str, left: Typed, right: Typed) -> Typed:
    """By their values, whatever their widths."""
    on_known, on_measured = _COMPARISONS[name]
    if not (left.is_measured or right.is_measured):
        return truth(on_known(known(left), known(right)))
    first, second = measured(left), measured(right)
    is_signed = first.is_signed or second.is_signed
    width = max(each.width + is_signed - each.is_signed for each in (first, second))
    operands = [digits_of(left, width), digits_of(right, width)]
    if is_signed and name not in ("==", "!="):
        operands = [expr.bit_xor(each, expr.lift(1 << width - 1, Uint(width))) for each in operands]
    return truth(on_measured(*operands))


def _of_integers(name: str, left: Typed, right: Typed) -> Typed:
    (sort, width), (on_known, on_measured) = _common_type(name, left, right), _ON_INTEGERS[name]
    if left.is_measured or right.is_measured:
        if on_measured is None:
            raise unsupported(
                f"`{name}` on measured bits", "use only +, *, comparisons and bitwise operators."
            )
        room = width or max(_room_for(left), _room_for(right))
        digits = on_measured(digits_of(left, room), digits_of(right, room))
        return Typed(sort, Measured(digits, sort is Sort.INT), width)
    if name == "**" and right.data < 0:
        return _of_reals(name, left, right)
    if name == "**" and (left.data.bit_length() - 1) * right.data > MAX_INTEGER_BITS:
        raise too_large()
    return whole(sort, on_known(left.data, right.data), width)


def _common_type(name: str, left: Typed, right: Typed) -> tuple[Sort, int | None]:
    """The wider type wins, and at equal widths the unsigned one. A lone bit counts as an `int`."""
    for value, other in (left, right), (right, left):
        # Qiskit writes `c + 1` for a sum that wraps around at the width of its register.
        takes_type = value.sort is Sort.BIT or (value.sort is Sort.UINT and name in BITWISE)
        if other.is_literal and value.width and takes_type:
            return value.sort, max(value.width, other.data.bit_length())
    if left.width is None and right.width is None:
        return Sort.UINT if left.sort is right.sort is Sort.UINT else Sort.INT, None

    def rank(value: Typed) -> tuple[int, bool, bool]:
        return value.width or INTEGER_BITS, bool(value.width) and value.sort is not Sort.INT, not value.width

    wider = max(left, right, key=rank)
    return (wider.sort, wider.width) if wider.width else (Sort.INT, None)


def _of_reals(name: str, left: Typed, right: Typed) -> Typed:
    if name not in _ON_REALS:
        raise Refusal(f"`{name}` works on bits, and not on real numbers.", "for a power, write `**`.")
    width = max(each.width or 64 if each.sort is Sort.FLOAT else 0 for each in (left, right))
    operands = [known(floating(real(each))) if name == "%" else real(each) for each in (left, right)]
    if any(isinstance(each, float) and each and not 1 / _EXTREME < abs(each) < _EXTREME for each in operands):
        operands = [known(floating(each)) for each in operands]
    result = _ON_REALS[name](*operands)
    if name == "**" and isinstance(result, float):  # Python has raised any error, but its last bit may vary.
        result = power(*operands).item()
    return floating(result, width)


def _of_angles(name: str, left: Typed, right: Typed) -> Typed:
    """Angles wrap around at 2π. One that has a width behaves as the unsigned integer with its digits."""
    angles = [each for each in (left, right) if each.sort is Sort.ANGLE]
    width = max(each.width or 0 for each in angles) if all(each.width for each in angles) else None
    is_by_integer = (name in ("*", "/") and right.sort in WHOLE) or (name == "*" and left.sort in WHOLE)
    if is_by_integer and width:
        if name == "/" and known(right) < 0:
            raise unsupported("dividing an angle by a negative number", "cast the angle to a float first.")
        return whole(Sort.ANGLE, _ON_INTEGERS[name][0](known(left), known(right)), width)
    if is_by_integer:
        return cast(_of_reals(name, left, right), Sort.ANGLE, None)
    if name == "/" and len(angles) == 2:
        first, second = (cast(each, Sort.ANGLE, width).data for each in angles)
        return whole(Sort.UINT, int(first // second) if width else int(first / second), width)
    if name in ("*", "/", "%", "**"):
        return _of_reals(name, left, right)
    if name in BITWISE and not (len(angles) == 2 and width):
        raise unsupported(f"`{name}` on these types", "give it two angles of one width.")
    first, second = (cast(each, Sort.ANGLE, width).data for each in (left, right))
    if name in _COMPARISONS:
        return truth(_COMPARISONS[name][0](first, second))
    result = _ON_INTEGERS[name][0](first, second)
    return whole(Sort.ANGLE, result, width) if width else cast(floating(result), Sort.ANGLE, None)


def _has_digits(value: Typed) -> bool:
    return bool(value.width) and value.sort in (*WHOLE, Sort.ANGLE)


def _room_for(value: Typed) -> int:
    """The width of a measured result whose type gives none."""
    number = measured(value)
    return max(INTEGER_BITS, number.width + (not number.is_signed))


def _needs_width(name: str, value: Typed) -> Refusal:
    return Refusal(f"`{name}` needs digits, which a {value.type_name} lacks.", "cast it, as to uint[32].")
