"""Work out those of Qiskit's expressions of parameters that Qiskit must not.

It takes functions and powers from the C library, whose last bits depend on the processor. And it takes any
number below 2e-16 for zero, so that 1e-17 * 1e17 is 1e-17. Where it is right, its way of rounding is kept, so
that a point of a sweep gets the angles that `assign_parameters` gives.
"""

import ast
import functools
import math
import operator
import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from numbers import Real
from typing import Any

import numpy as np
import qiskit
from qiskit.circuit import Parameter, ParameterExpression, ParameterVectorElement
from qiskit.circuit.parameterexpression import op_code_to_method

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers import functions
from bondchain.circuit.readers.gates.duals import Dual, of_complex, with_slopes
from bondchain.circuit.refusals import Refusal

# Each step of an expression has the name of the method that made it.
_FUNCTIONS = {name: functions.of_one_number(name) for name in ("sin", "cos", "tan", "exp")}
_FUNCTIONS |= {f"arc{name}": functions.of_one_number(f"a{name}") for name in ("sin", "cos", "tan")}
_FUNCTIONS |= {"log": functions.of_one_number("ln")}
_INEXACT = {*_FUNCTIONS, "__pow__", "__rpow__"}
_FUNCTIONS |= {"abs": abs, "conjugate": float, "sign": lambda number: float(np.sign(number))}
_OPERATORS = {name: getattr(operator, name) for name in ("__add__", "__sub__", "__mul__", "__truediv__")}
_REVERSED = {f"__r{name}__": f"__{name}__" for name in ("sub", "truediv", "pow")}
# What an expression's text calls the same things.
_PRINTED = {name.replace("arc", "a"): name for name in _FUNCTIONS} | {"conj": "conjugate"}
_SIGNS = dict(zip((ast.Add, ast.Sub, ast.Mult, ast.Div), _OPERATORS.values(), strict=True))
_INEXACT_TEXT = re.compile(r"(sin|cos|tan|exp|log)\(|\*\*")
# As a complex or undefined step gives.
_ERRORS = (ArithmeticError, ValueError, TypeError, KeyError, RuntimeError)
_ANY = Parameter("any")
_ROUNDING = 1e-13  # Two orders of working out an angle may differ by so much.
_LOST_TERM = 1e-6  # More than merging an expression's constants can explain.
_NUDGE = 1e-4  # Of a parameter. Two formulas that agree at a point and so near it have the same slopes.
QISKIT_VERSION = tuple(map(int, qiskit.__version__.split(".")[:2]))
# Such a one simplifies some expressions wrongly, and gives a false record of the steps of others.
IS_QISKIT_OLD = QISKIT_VERSION < (2, 6)

Account = Callable[[ParameterExpression, Mapping[Parameter, float]], float | None]
Constant = Callable[[float], Any]  # It makes the kind of number whose arithmetic is to be used.


def worked_out(angle: Any, values: Mapping[Parameter, Any]) -> Any:
    """With those of the values that are numbers. The same object if Qiskit is to bind it."""
    if not isinstance(angle, ParameterExpression) or isinstance(angle, Parameter):
        return angle
    given = {each: values.get(each) for each in sorted(angle.parameters, key=_place)}
    if not (numbers := {each: float(value) for each, value in given.items() if isinstance(value, Real)}):
        return angle
    has_steps = _has_true_steps(angle)
    is_ours = has_steps and not _INEXACT.isdisjoint(
        op_code_to_method(step.op) for step in private.steps_of(angle)
    )
    plain = _plain(angle, numbers) if len(numbers) == len(given) else None
    if plain is not None and IS_QISKIT_OLD and _INEXACT_TEXT.search(str(angle)):
        return plain
    with suppress(*_ERRORS):
        found = _value(angle, numbers, _as_expression) if is_ours else _bound_in_turn(angle, numbers)
        if len(numbers) < len(given):
            _check_nothing_is_lost(angle, numbers, found)
        if plain is None or _are_close(float(found), plain, _ROUNDING):
            return angle if not is_ours else found if found.parameters else float(found)
    return angle if plain is None else plain


def as_dual(angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> Dual:
    """Its value and its slopes. Raises ArithmeticError or ValueError where it has none."""
    duals = {each: Dual(number, {each: 1.0}) for each, number in numbers.items()}
    if not IS_QISKIT_OLD or _holds_near(_by_steps, angle, numbers):
        found: Dual = _value(angle, duals, Dual.of)
    elif _holds_near(_by_text, angle, numbers):
        found = _text_value(angle, duals, Dual.of)
    else:
        raise _false_account(angle)
    return found


def _holds_near(read: Account, angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> bool:
    """Does this account of an old Qiskit's give the formula's value just beside the point?"""
    for side in 1, -1:
        near = {
            each: numbers[each] + (numbers[each] or 1) * side * _NUDGE * (1 + 0.9**at)
            for at, each in enumerate(sorted(numbers, key=_place))
        }
        if (wanted := _plain(angle, near)) is not None:
            found = read(angle, near)
            return found is not None and math.isclose(found, wanted, rel_tol=_NUDGE**2, abs_tol=0)
    raise ValueError("It has no value on either side.")


def _check_nothing_is_lost(
    angle: ParameterExpression, numbers: Mapping[Parameter, float], rest: ParameterExpression
) -> None:
    """A loop's variable is left, and only Qiskit can hold the rest. That is tried at one value."""
    left = sorted(angle.parameters - numbers.keys(), key=_place)
    probe = {**numbers, **{each: 1.3 + 0.4 * at for at, each in enumerate(left)}}
    wanted, found = (_plain(each, probe) for each in (angle, rest))
    if wanted is not None and found is not None and not _are_close(found, wanted, _LOST_TERM):
        raise Refusal(
            f"Qiskit loses a part of `{angle}` if `{left[0]}` gets its value last.",
            "write the loop out, or use units in which no factor is below 1e-15.",
        )


def _place(parameter: Parameter) -> tuple[str, int]:
    """In the order of `circuit.parameters`."""
    is_element = isinstance(parameter, ParameterVectorElement)
    return (parameter.vector.name, parameter.index) if is_element else (parameter.name, -1)


def _bound_in_turn(angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> ParameterExpression:
    """As a circuit does it. It simplifies after each value, and so may lose what `bind` would keep."""
    for parameter, number in numbers.items():
        angle = angle.bind({parameter: number}, allow_unknown_parameters=True)
    return angle


def _are_close(first: float, second: float, tolerance: float) -> bool:
    return math.isclose(first, second, rel_tol=tolerance, abs_tol=tolerance)


def _plain(angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> float | None:
    """Its value in plain floats. None unless that is real and finite.

    An old Qiskit gives two accounts of an expression, and either may be false: its steps may have their
    operands swapped, and its text may lack brackets. Qiskit's own value is right but for the tiny numbers.
    """
    if not IS_QISKIT_OLD:
        return _by_steps(angle, numbers)
    found = {read: read(angle, numbers) for read in (_by_steps, _by_text)}
    values = {read: value for read, value in found.items() if value is not None}
    qiskits = _by_qiskit(angle, numbers)
    for value in values.values():
        if qiskits is not None and math.isclose(value, qiskits, rel_tol=_ROUNDING):
            return value
    trusted = [value for read, value in values.items() if _is_true(read, angle)]
    if trusted and _are_close(trusted[0], trusted[-1], _LOST_TERM):
        return trusted[0]
    if qiskits is None and not values:
        return None
    raise _false_account(angle)


def _false_account(angle: ParameterExpression) -> Refusal:
    return Refusal(
        f"Qiskit before 2.6 gives a false account of the formula `{angle}`, and may lose tiny numbers in it.",
        "install a newer Qiskit, or give that angle a parameter of its own.",
    )


def _has_true_steps(angle: ParameterExpression) -> bool:
    return not IS_QISKIT_OLD or _is_true(_by_steps, angle)


def _is_true(read: Account, angle: ParameterExpression) -> bool:
    """An old Qiskit's account is trusted only if it gives Qiskit's own value at two ordinary points."""
    if "sign(" in str(angle):  # Its two values would agree by chance.
        return False
    for first in 0.31, 0.83:
        probe = {each: first * 0.9**at for at, each in enumerate(sorted(angle.parameters, key=_place))}
        ours, qiskits = read(angle, probe), _by_qiskit(angle, probe)
        if ours is None or qiskits is None or not math.isclose(ours, qiskits, rel_tol=_ROUNDING):
            return False
    return True


def _by_qiskit(angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> float | None:
    return _if_finite(lambda: angle.bind(numbers, allow_unknown_parameters=True))


def _by_steps(angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> float | None:
    return _if_finite(lambda: _value(angle, numbers, float))


def _by_text(angle: ParameterExpression, numbers: Mapping[Parameter, float]) -> float | None:
    return _if_finite(lambda: _text_value(angle, numbers, float))


def _text_value(angle: ParameterExpression, numbers: Mapping[Parameter, Any], constant: Constant) -> Any:
    """A parameter's name may be anything, so each is replaced by one that Python can parse."""
    own = sorted(angle.parameters, key=lambda each: -len(each.name))
    names = {each.name: f"_{at}" for at, each in enumerate(own)}
    pattern = rf"(?<![\w.])(?:{'|'.join(map(re.escape, names))})(?![\w(])"
    text = re.sub(pattern, lambda name: names.get(name[0], ""), str(angle))
    by_name = {names[each.name]: numbers[each] for each in own}
    return _value_of_text(ast.parse(text, mode="eval").body, by_name, constant)


def _if_finite(work_out: Callable[[], Any]) -> float | None:
    with suppress(*_ERRORS, IndexError, AttributeError, SyntaxError):  # These come from a false account.
        return number if math.isfinite(number := float(work_out())) else None
    return None


def _value_of_text(node: ast.expr, numbers: Mapping[str, Any], constant: Constant) -> Any:
    of = functools.partial(_value_of_text, numbers=numbers, constant=constant)
    match node:
        case ast.Constant(int() | float() as number):
            return constant(float(number))
        case ast.Name(name):
            return numbers[name]
        case ast.UnaryOp(ast.USub(), operand):
            return -of(operand)
        case ast.Call(ast.Name(name), [operand]):
            return _function(_PRINTED[name], [of(operand)], constant)
        case ast.BinOp(left, ast.Pow(), right):
            return _function("__pow__", [of(left), of(right)], constant)
        case ast.BinOp(left, sign, right):
            return _SIGNS[type(sign)](of(left), of(right))
    raise ValueError("It is no formula.")


def _as_expression(number: float) -> ParameterExpression:
    return _ANY.bind({_ANY: float(number)})


def _value(operand: Any, numbers: Mapping[Parameter, Any], constant: Constant) -> Any:
    """A constant, or an expression of the parameters that are left. The steps are a stack machine's."""
    if isinstance(operand, Parameter):
        return constant(numbers[operand]) if operand in numbers else operand
    if not isinstance(operand, ParameterExpression):
        return constant(operand)
    stack = []
    for step in private.steps_of(operand):
        stack += [_value(each, numbers, constant) for each in (step.lhs, step.rhs) if each is not None]
        name = op_code_to_method(step.op)
        operands = [stack.pop() for _ in range(1 if name in _FUNCTIONS else 2)][::-1]
        if name in _REVERSED:
            name, operands = _REVERSED[name], operands[::-1]
        if name in _OPERATORS:
            stack.append(_OPERATORS[name](*operands))
        elif any(getattr(each, "parameters", None) for each in operands):
            stack.append(getattr(operands[0], name)(*operands[1:]))
        else:
            stack.append(_function(name, operands, constant))
    return stack.pop()


def _function(name: str, operands: list[Any], constant: Constant) -> Any:
    if isinstance(operands[0], Dual) and operands[0].value.imag:
        return of_complex(name, *operands)
    function: Callable[..., float] = _power if name == "__pow__" else _FUNCTIONS[name]
    value = function(*map(float, operands))
    return with_slopes(name, value, *operands) if isinstance(operands[0], Dual) else constant(value)


@functools.lru_cache(maxsize=1024)
def _power(base: float, exponent: float) -> float:
    math.pow(base, exponent)  # It raises an error unless the power is real and finite.
    return functions.power_of_numbers(base, exponent)
