"""Work out those of Qiskit's expressions of parameters that Qiskit must not.

It takes functions and powers from the C library, whose last bits depend on the processor. And it takes any
number below 2e-16 for zero, so that 1e-17 * 1e17 is 1e-17. Where it is right, its way of rounding is kept, so
that a point of a sweep gets the angles that `assign_parameters` gives.
"""

import math
import operator
from collections.abc import Callable, Mapping
from contextlib import suppress
from numbers import Real
from typing import Any

import numpy as np
from qiskit.circuit import Parameter, ParameterExpression
from qiskit.circuit.parameterexpression import op_code_to_method

from bondchain.circuit.readers import functions

# Each step of an expression has the name of the method that made it.
_FUNCTIONS = {name: functions.of_one_number(name) for name in ("sin", "cos", "tan", "exp")}
_FUNCTIONS |= {f"arc{name}": functions.of_one_number(f"a{name}") for name in ("sin", "cos", "tan")}
_FUNCTIONS |= {"log": functions.of_one_number("ln")}
_INEXACT = {*_FUNCTIONS, "__pow__", "__rpow__"}
_FUNCTIONS |= {"abs": abs, "conjugate": float, "sign": lambda number: float(np.sign(number))}
_OPERATORS = {name: getattr(operator, name) for name in ("__add__", "__sub__", "__mul__", "__truediv__")}
_REVERSED = {f"__r{name}__": f"__{name}__" for name in ("sub", "truediv", "pow")}
_ERRORS = (
    ArithmeticError,
    ValueError,
    TypeError,
    KeyError,
    RuntimeError,
)  # As a complex or undefined step gives.
_ANY = Parameter("any")
_ROUNDING = 1e-13  # Two orders of working out an angle may differ by so much.

Constant = Callable[[float], Any]  # It makes the kind of number whose arithmetic is to be used.


def worked_out(angle: Any, values: Mapping[Parameter, Any]) -> Any:
    """With those of the values that are numbers. The same object if Qiskit is to bind it."""
    if not isinstance(angle, ParameterExpression) or isinstance(angle, Parameter):
        return angle
    given = {each: values.get(each) for each in angle.parameters}
    if not (numbers := {each: float(value) for each, value in given.items() if isinstance(value, Real)}):
        return angle
    is_exact = _INEXACT.isdisjoint(op_code_to_method(step.op) for step in angle._qpy_replay)
    plain = None
    with suppress(*_ERRORS):
        plain = _value(angle, numbers, float) if len(numbers) == len(given) else None
    with suppress(*_ERRORS):
        found = angle.bind(numbers) if is_exact else _value(angle, numbers, _as_expression)
        if plain is None or math.isclose(float(found), plain, rel_tol=_ROUNDING, abs_tol=_ROUNDING):
            return angle if is_exact else found if found.parameters else float(found)
    return plain if plain is not None and math.isfinite(plain) else angle


def _as_expression(number: float) -> ParameterExpression:
    return _ANY.bind({_ANY: number})


def _value(operand: Any, numbers: Mapping[Parameter, float], constant: Constant) -> Any:
    """A constant, or an expression of the parameters that are left. The steps are a stack machine's."""
    if isinstance(operand, Parameter):
        return constant(numbers[operand]) if operand in numbers else operand
    if not isinstance(operand, ParameterExpression):
        return constant(float(operand))
    stack = []
    for step in operand._qpy_replay:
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
            function: Callable[..., float] = _power if name == "__pow__" else _FUNCTIONS[name]
            stack.append(constant(function(*map(float, operands))))
    return stack.pop()


def _power(base: float, exponent: float) -> float:
    math.pow(base, exponent)  # It raises an error unless the power is real and finite.
    return functions.power_of_numbers(base, exponent)
