"""OpenQASM's functions of real numbers, with the same bits on every processor.

The last bits of the C library's functions depend on the processor, and a program must not. Roots are exact.
The others are rounded to the nearest float, which nearly always is the C library's too. Where a function is
undefined, it gives NaN.
"""

import decimal
import functools
import itertools
import math
from collections.abc import Callable
from decimal import Decimal

import numpy as np

from bondchain.circuit.library import quarters_and_rest
from bondchain.mps.tensor import Array

_DIGITS = decimal.Context(prec=25, traps=[])


def _in_decimals(function: Callable[..., Decimal]) -> Callable[..., Array]:
    def of_columns(*columns: Array) -> Array:
        @functools.cache  # A call takes tens of microseconds, and most files repeat their numbers.
        def of_floats(*arguments: float) -> float:
            return float(function(*map(Decimal.from_float, arguments)))

        with decimal.localcontext(_DIGITS):
            return np.asarray(np.vectorize(of_floats, [float])(*columns))

    return of_columns


def _angle(across: Decimal, up: Decimal) -> Decimal:
    """Of a point that is not left of the origin. It is halved four times, so that its series is short."""
    for _ in range(4):
        across += (across * across + up * up).sqrt()
    tangent = up / across
    terms = (sign * tangent**k / k for sign, k in zip(itertools.cycle((1, -1)), range(1, 26, 2)))
    return 16 * sum(terms, Decimal(0))


def _sine(angle: Decimal, more_quarters: int = 0) -> Decimal:
    if not angle.is_finite():
        return Decimal("NaN")
    quarters, exact = quarters_and_rest(float(angle))
    rest, quarters = Decimal(exact.numerator) / exact.denominator, quarters + more_quarters
    is_cosine, total = quarters % 2, Decimal(1)
    for order in range(25 - is_cosine, 1, -2):
        total = 1 - total * rest * rest / (order * (order - 1))
    return (total if is_cosine else total * rest) * (-1 if quarters & 2 else 1)


power = _in_decimals(lambda base, exponent: base**exponent if exponent else Decimal(1))
# By their names in OpenQASM 2.
FUNCTIONS: dict[str, Callable[[Array], Array]] = {
    "sin": _in_decimals(_sine),
    "cos": _in_decimals(lambda angle: _sine(angle, 1)),
    "tan": _in_decimals(lambda angle: _sine(angle) / _sine(angle, 1)),
    "exp": _in_decimals(Decimal.exp),
    "ln": _in_decimals(Decimal.ln),
    "sqrt": np.sqrt,
}
# Qiskit adds these to that language.
INVERSES: dict[str, Callable[[Array], Array]] = {
    "asin": _in_decimals(lambda sine: _angle(((1 - sine) * (1 + sine)).sqrt(), sine)),
    "acos": _in_decimals(lambda cosine: 2 * _angle((1 + cosine).sqrt(), (1 - cosine).sqrt())),
    "atan": _in_decimals(lambda tangent: _angle(Decimal(1), tangent)),
}


def power_of_numbers(base: float, exponent: float) -> float:
    return float(power(np.array(base, float), np.array(exponent, float)))


def of_one_number(name: str) -> Callable[[float], float]:
    """The function of this name. It raises what its counterpart in `math` raises."""
    function, counterpart = (FUNCTIONS | INVERSES)[name], getattr(math, "log" if name == "ln" else name)

    @functools.lru_cache(maxsize=1024)
    def call(number: float) -> float:
        expected = counterpart(number)
        return float(function(np.array([number], float)).item() if math.isfinite(number) else expected)

    return call
