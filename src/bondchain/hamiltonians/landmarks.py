"""The times at which a drive does something, found by watching what it does with its argument.

No number of samples finds every pulse. But a pulse is nearly always written with its own time, as in
`start < t < stop`, `exp(-((t - centre) / width) ** 2)`, `t % period < width` or `np.interp(t, times, table)`.
So the drive is called with a float that notes where each sum or comparison that it enters changes sign.
Compiled code, such as SciPy's interpolation, shows nothing of that. So the numbers that it holds count too.
These *landmarks* only add samples. A pulse at a time that is neither noted nor held may still be missed.
"""

import gc
import math
import operator
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from bondchain.hamiltonians.terms import Drive
from bondchain.mps.tensor import Array

FIRST_CALLS = 16  # At even times. Another follows just after each landmark, where a new branch may begin.
# The time has so many stretches, each with so many calls at most. That is enough for any train of pulses
# that the steps could follow, and soon ends a search that finds ever more in one place.
STRETCHES, MOST_CALLS = 2**10, 2**8
DEEPEST, MOST_PARTS, MOST_HELD = 4, 32, 2**14  # A function's variable may be an object, which has a table.


def landmarks_of(drive: Drive, end: float, most: int) -> Array:
    """Those between 0 and `end`, ascending. It takes at most so many held numbers."""
    grain, found = 256 * math.ulp(end), dict[int, float]()
    pending = [end * at / FIRST_CALLS for at in range(FIRST_CALLS)]
    held, calls = list(islice(_held_by(drive, DEEPEST), most)), Counter[int]()
    for time in pending:
        calls[stretch := int(time / (end or 1) * STRETCHES)] += 1
        if calls[stretch] > MOST_CALLS:
            continue
        noted, held = held, []
        with suppress(Exception), np.errstate(all="ignore"):
            drive(_WatchedTime(time, 1.0, time, noted))
        for each in (each for each in noted if 0 < each < end - 2 * grain):
            if found.keys().isdisjoint(range((place := round(each / grain)) - 1, place + 2)):
                found[place] = each
                pending.append(each + 2 * grain)
    return np.sort(list(found.values()))


def _held_by(thing: Any, depth: int) -> Iterator[float]:
    """The numbers among a function's constants and variables, or an object's. No code of theirs is run."""
    parts: Iterable[Any] = ()
    if isinstance(thing, float) or (type(thing) is int and abs(thing) < 2**64):
        yield float(thing)
    elif type(thing) is np.ndarray and thing.dtype.kind in "fi":
        yield from thing.flat[:MOST_HELD].astype(float).tolist()
    elif isinstance(thing, FunctionType):
        named = map(thing.__globals__.get, thing.__code__.co_names)
        parts = thing.__code__.co_consts, thing.__defaults__, *(thing.__closure__ or ()), *named
    elif not isinstance(thing, type | ModuleType):
        parts = gc.get_referents(thing)[:MOST_PARTS]
    for part in parts if depth else ():
        yield from _held_by(part, depth - 1)


def _arithmetic(apply: Callable[..., Any], slope_of: Callable[..., float], is_reflected: bool = False) -> Any:
    """`slope_of` takes both operands and then both their slopes."""

    def method(self: "_WatchedTime", other: Any) -> Any:
        if not isinstance(other, int | float):
            return NotImplemented
        order = -1 if is_reflected else 1
        values, slopes = (
            (float(self), float(other))[::order],
            (self.slope, getattr(other, "slope", 0.0))[::order],
        )
        return self.becoming(apply(*values), slope_of(*values, *slopes))

    return method


def _comparison(apply: Callable[..., Any]) -> Any:
    def method(self: "_WatchedTime", other: Any) -> Any:
        _ = self - other
        return apply(float(self), other)

    return method


def _staircase(apply: Callable[..., Any], edge: float = 0.0) -> Any:
    """It jumps where its argument is `edge` above a whole number."""

    def method(self: "_WatchedTime", *digits: Any) -> Any:
        if not digits:
            _ = (self - edge if edge else self) % 1.0
        return apply(float(self), *digits)

    return method


def _product_slope(a: float, b: float, of_a: float, of_b: float) -> float:
    """0 unless it is linear in time."""
    return 0.0 if of_a and of_b else a * of_b + b * of_a


class _WatchedTime(float):
    """A value that is linear in time, around the time of the call."""

    slope: float
    time: float
    noted: list[float]

    def __new__(cls, value: float, slope: float, time: float, noted: list[float]) -> "_WatchedTime":
        self = super().__new__(cls, value)
        self.slope, self.time, self.noted = slope, time, noted
        return self

    def becoming(self, value: float, slope: float) -> float:
        if not slope:
            return value
        self.noted.append(self.time - value / slope)
        return _WatchedTime(value, slope, self.time, self.noted)

    __add__ = __radd__ = _arithmetic(operator.add, lambda a, b, of_a, of_b: of_a + of_b)
    __sub__ = _arithmetic(operator.sub, lambda a, b, of_a, of_b: of_a - of_b)
    __rsub__ = _arithmetic(operator.sub, lambda a, b, of_a, of_b: of_a - of_b, is_reflected=True)
    __mul__ = __rmul__ = _arithmetic(operator.mul, _product_slope)
    __truediv__ = _arithmetic(operator.truediv, lambda a, b, of_a, of_b: 0.0 if of_b else of_a / b)
    __lt__, __le__, __gt__, __ge__ = map(_comparison, (operator.lt, operator.le, operator.gt, operator.ge))
    __floor__, __ceil__ = _staircase(math.floor), _staircase(math.ceil)
    __trunc__ = __int__ = _staircase(math.trunc)
    __round__ = _staircase(round, 0.5)

    def __neg__(self) -> float:
        return self.becoming(-float(self), -self.slope)

    def __abs__(self) -> float:
        return -self if float(self) < 0 else self

    def __mod__(self, period: float) -> float:
        rest = self.becoming(float(self) % period, self.slope)
        _ = rest - period
        return rest

    def __divmod__(self, period: float) -> tuple[float, float]:
        return float(self) // period, self % period

    def __floordiv__(self, period: float) -> float:
        return divmod(self, period)[0]

    def __array_ufunc__(self, function: Any, method: str, *operands: Any, **options: Any) -> Any:
        """NumPy's arithmetic on two numbers is watched as Python's is. With an array, each entry is met."""
        if (apply := _UFUNCS.get(function)) and method == "__call__" and not options:
            if not any(map(np.ndim, operands)):
                own = apply(*(each if isinstance(each, _WatchedTime) else float(each) for each in operands))
                return np.bool_(own) if isinstance(own, bool) else own
            if function not in (np.multiply, np.divide, np.remainder, np.fmod, np.floor_divide):
                other = operands[operands[0] is self]
                self._meet(np.negative(other) if function is np.add else other)
        return getattr(function, method)(*map(_plain, operands), **options)

    def __array_function__(self, function: Any, types: Any, operands: Any, options: Any) -> Any:
        if function is np.round and len(operands) == 1 and not options:
            return np.rint(self)
        if function in (np.interp, np.digitize, np.searchsorted) and len(operands) > 1:
            self._meet(operands[function is not np.searchsorted])
        return function(*map(_plain, operands), **{name: _plain(each) for name, each in options.items()})

    def _meet(self, values: Any) -> None:
        if self.time == 0 or np.size(values) <= FIRST_CALLS**2:  # A long table is the same at every call.
            self.noted += (self.time + (np.ravel(values) - float(self)) / self.slope).tolist()


def _plain(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_plain(each) for each in value]
    return float(value) if isinstance(value, _WatchedTime) else value


_UFUNCS: dict[Any, Callable[..., Any]] = {
    np.add: operator.add,
    np.subtract: operator.sub,
    np.multiply: operator.mul,
    np.divide: operator.truediv,
    np.remainder: operator.mod,
    np.fmod: lambda a, b: a % abs(b) if float(a) >= 0 else -(-a % abs(b)),
    np.floor_divide: operator.floordiv,
    np.floor: lambda a: np.float64(math.floor(a)),
    np.ceil: lambda a: np.float64(math.ceil(a)),
    np.rint: lambda a: np.float64(round(a)),
    np.absolute: operator.abs,
    np.less: operator.lt,
    np.less_equal: operator.le,
    np.greater: operator.gt,
    np.greater_equal: operator.ge,
}
