"""Units in which errors can be squared and multiplied, however small an observable's weights are.

The square of a number below 1e-162 is 0. So a tiny error is divided by a *unit* of about its own size first,
and multiplied by it at the end. Large weights need none: see MAX_WEIGHT in readout/request.py.
"""

import numpy as np
from numpy.typing import ArrayLike

from bondchain.mps.tensor import Array

TINY = 1e-50  # A larger size leaves room for the square of any share of it that matters.


def unit_of(sizes: ArrayLike) -> Array:
    """For each size: the next power of two if it is tiny, and otherwise 1. So is that of 0."""
    return np.where(np.less(sizes, TINY), np.ldexp(1.0, np.frexp(np.minimum(sizes, TINY))[1]), 1.0)
