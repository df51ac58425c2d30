"""Work out the functions and powers in Qiskit's expressions of parameters, with the same bits everywhere.

Qiskit itself would call the C library. Its sums, products and quotients need no help.
"""

import math
import operator
from collections.abc import Callable, Mapping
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


def worked_out(angle: Any, values: Mapping[Parameter, Any]) -> Any:
    """With those of the values that are numbers. The same object if Qiskit is to bind it."""
    if not isinstance(angle, ParameterExpression) or isinstance(angle, Parameter):
        return angle
    if _INEXACT.isdisjoint(op_code_to_method(step.op) for step in angle._qpy_replay):
        return angle
    numbers = {each: float(values[each]) for each in angle.parameters if isinstance(values.get(each), Real)}
    try:
        return _value(angle, numbers) if numbers else angle
    except (ArithmeticError, ValueError, TypeError, KeyError):
        return angle  # A step is complex or undefined. Qiskit knows what to make of that.


def _value(operand: Any, numbers: Mapping[Parameter, float]) -> Any:
    """A float, or an expression of the parameters that are left. The steps are those of a stack machine."""
    if isinstance(operand, Parameter):
        return numbers.get(operand, operand)
    if not isinstance(operand, ParameterExpression):
        return float(operand)
    stack = []
    for step in operand._qpy_replay:
        name = op_code_to_method(step.op)
        operate = None if name in _FUNCTIONS else _OPERATORS[name]
        stack += [_value(each, numbers) for each in (step.lhs, step.rhs) if each is not None]
        last = stack.pop()
        if operate:
            stack.append(operate(stack.pop(), last))
        else:
            stack.append(_FUNCTIONS[name](last) if isinstance(last, float) else getattr(last, name)())
    return stack.pop()


def _power(base: Any, exponent: Any) -> Any:
    if not (isinstance(base, float) and isinstance(exponent, float)):
        return base**exponent
    math.pow(base, exponent)  # It raises an error unless the power is real and finite.
    return functions.power_of_numbers(base, exponent)


_OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    "__add__": operator.add,
    "__sub__": operator.sub,
    "__mul__": operator.mul,
    "__truediv__": operator.truediv,
    "__pow__": _power,
    "__rsub__": lambda right, left: left - right,
    "__rtruediv__": lambda right, left: left / right,
    "__rpow__": lambda exponent, base: _power(base, exponent),
}
