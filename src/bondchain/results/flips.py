"""How far one shot with a rare event may be from the others, in an observable: see mixture.py.

Gates can spread one error to every term of a sum, so the jump is the whole range of the sum: twice its
weights, added up. An event whose bias exceeds k standard errors then has a chance of over k / N in each of
N shots, so all of them miss it less often than once in e^k runs. That holds for every circuit.

Truncation moves all shots alike, so no scatter shows it. An infidelity δ can move a mean by √δ jumps.
"""

import math
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from bondchain.mps.tensor import Array
from bondchain.readout.request import parse_observables
from bondchain.results.units import unit_of


@lru_cache(maxsize=2)  # Every join of shots asks for the same.
def squared_jumps(texts: tuple[str, ...], qubit_count: int, is_whole: bool) -> dict[str, tuple[float, float]]:
    """By the keys that a result has: the square of the jump in a unit (units.py), and that unit.

    Unless `is_whole`, the terms add in squares, which is the least that releases 0.2 and 0.3 allowed for.
    Callers share the answer, and must not change it.
    """
    jumps = {}
    for name, terms in parse_observables(texts, qubit_count).items():
        sizes = [2 * abs(weight) for weight, string in terms if string]
        unit = float(unit_of(max(sizes, default=0.0)))
        sizes = [size / unit for size in sizes]
        jumps[name] = math.fsum(sizes) ** 2 if is_whole else math.fsum(size**2 for size in sizes), unit
    return jumps


def cut_errors(
    texts: tuple[str, ...], qubit_count: int, names: Iterable[str], log_fidelity: ArrayLike
) -> dict[str, Array]:
    """How far truncation can have moved each of these means. The fidelity may be that of several points."""
    jumps, distance = squared_jumps(texts, qubit_count, True), np.sqrt(-np.expm1(log_fidelity) + 0.0)
    found = ((name, *jumps.get(name, (math.nan, 1.0))) for name in names)  # A bare series has no request.
    return {name: math.sqrt(square) * unit * distance for name, square, unit in found}
