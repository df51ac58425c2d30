"""Dual numbers, which carry their slopes through a formula. Qiskit's own derivatives lose factors."""

import cmath
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from qiskit.circuit import Parameter

# By the name of Qiskit's method: the derivative, from the argument and the value. It raises if there is none.
_DERIVATIVES: dict[str, Callable[[float, float], float]] = {
    "sin": lambda x, _: math.cos(x),
    "cos": lambda x, _: -math.sin(x),
    "tan": lambda _, value: 1 + value**2,
    "exp": lambda _, value: value,
    "log": lambda x, _: 1 / x,
    "arcsin": lambda x, _: 1 / math.sqrt(1 - x * x),
    "arccos": lambda x, _: -1 / math.sqrt(1 - x * x),
    "arctan": lambda x, _: 1 / (1 + x * x),
    "abs": lambda x, value: x / value if value else math.nan,  # Unknown but bounded: see `_chained`.
    "sign": lambda x, _: 0 / x,
    "conjugate": lambda *_: 1.0,
}
# Those that a real formula may apply to a complex step, each with its derivative.
_ANALYTIC: dict[str, tuple[Callable[[complex], complex], Callable[[complex], complex]]] = {
    "sin": (cmath.sin, cmath.cos),
    "cos": (cmath.cos, lambda z: -cmath.sin(z)),
    "exp": (cmath.exp, cmath.exp),
}


@dataclass(frozen=True, slots=True)
class Dual:
    """A formula's constants may be complex, as the weights of Qiskit's operators are."""

    value: complex
    slopes: Mapping[Parameter, complex]

    @staticmethod
    def of(number: "complex | Dual") -> "Dual":
        return number if isinstance(number, Dual) else Dual(number, {})

    def __float__(self) -> float:
        return real(self.value)

    def __neg__(self) -> "Dual":
        return _chained(-self.value, (-1.0, self))

    def __add__(self, other: "Dual") -> "Dual":
        return _chained(self.value + other.value, (1.0, self), (1.0, other))

    def __sub__(self, other: "Dual") -> "Dual":
        return _chained(self.value - other.value, (1.0, self), (-1.0, other))

    def __mul__(self, other: "Dual") -> "Dual":
        return _chained(self.value * other.value, (other.value, self), (self.value, other))

    def __truediv__(self, other: "Dual") -> "Dual":
        value = self.value / other.value
        return _chained(value, (1 / other.value, self), (-value / other.value, other))


def real(number: complex) -> float:
    if number.imag or not math.isfinite(number.real):
        raise ValueError("It is no finite real number.")
    return float(number.real)


def with_slopes(name: str, value: float, first: Dual, exponent: Dual | None = None) -> Dual:
    """`value` is what the function of this name gives. Only a power has a second operand."""
    if exponent is None:
        return _chained(value, (_DERIVATIVES[name](float(first), value) if first.slopes else 0.0, first))
    base, power = float(first), float(exponent)
    by_base = power * math.pow(base, power - 1) if first.slopes and power else 0.0
    by_exponent = value * math.log(base) if exponent.slopes and value else 0.0
    return _chained(value, (by_base, first), (by_exponent, exponent))


def of_complex(name: str, first: Dual, exponent: Dual | None = None) -> Dual:
    """As `with_slopes`, for an operand that is not real."""
    if exponent is not None and not exponent.slopes and (power := float(exponent)).is_integer():
        return _chained(first.value**power, (power * first.value ** (power - 1), first))
    if name not in _ANALYTIC:
        raise ValueError("It is no function of complex numbers.")
    value, derivative = (function(first.value) for function in _ANALYTIC[name])
    return _chained(value, (derivative, first))


def _chained(value: complex, *operands: tuple[complex, Dual]) -> Dual:
    """The chain rule. Each operand comes with the value's derivative by it.

    The slope at a kink is NaN. A factor of zero removes that, as in x * abs(x).
    """
    slopes = dict[Parameter, complex]()
    for derivative, operand in operands:
        for parameter, slope in operand.slopes.items():
            slopes[parameter] = slopes.get(parameter, 0.0) + (
                derivative * slope if derivative and slope else 0.0
            )
    return Dual(value, slopes)
