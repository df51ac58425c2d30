"""The library built from _annealing.c, and the form of the lists that it takes."""

from ctypes import c_int64, c_void_p
from pathlib import Path

import numpy as np

from bondchain.mps.tensor import Array

try:
    native = np.ctypeslib.load_library("_annealing", Path(__file__).parent)
except OSError as error:
    raise ImportError("bondchain's compiler has not been built. Run `make setup`.") from error
_WHOLE, _REAL = (np.ctypeslib.ndpointer(kind, flags="C") for kind in (np.int64, np.float64))
native.reinsert.argtypes = c_int64, *[_WHOLE] * 5, c_int64, _WHOLE, _REAL, _WHOLE, _REAL
native.anneal.argtypes = c_void_p, c_int64, c_int64, _REAL
native.earliest_passes.argtypes = _WHOLE, c_int64, c_int64, _WHOLE, _WHOLE, _WHOLE
native.follow_loads.argtypes = _WHOLE, c_int64, _WHOLE, _WHOLE, c_int64, _WHOLE
native.follow_loads.restype = c_int64


def lists(owners: Array, owner_count: int, which: Array, values: Array) -> tuple[Array, Array]:
    """The pairs (which, value) sorted by owner, after the place at which those of each owner start."""
    starts = np.append(0, np.cumsum(np.bincount(owners, minlength=owner_count)))
    return starts, np.stack([which, values], axis=1, dtype=np.int64)[np.argsort(owners, kind="stable")]
