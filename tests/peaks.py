"""What a computation claims of memory, and what the operating system says that it has really touched."""

import ctypes
import multiprocessing
import re
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, wraps
from importlib import import_module
from pathlib import Path
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from bondchain.system.claims import granting
from bondchain.system.memory import free_unused_memory
from tests.mps.pairs import matmul

# What no task answers for: the scratch of the pool's helpers, and Python's own objects.
UNCOUNTED_BYTES = 12 * 2**20
# The kernel claims whole huge pages, and scratch for two whole tiles, of which small blocks touch little.
ROUNDING_BYTES = 12 * 2**20
_M_MMAP_THRESHOLD, _PR_SET_THP_DISABLE = -3, 41


def measuring(test):
    """Run a test in a process whose memory depends neither on earlier tests nor on free huge pages.

    The test's arguments must be plain values. Only such a test may call `peak_of`.
    """

    @wraps(test)
    def run(**arguments):
        _measuring_process().submit(_call, test.__module__, test.__name__, arguments).result()

    return run


@cache
def _measuring_process() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _prepare)


def _prepare() -> None:
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_MMAP_THRESHOLD, 2**17)  # What is freed goes back to the system at once.
    libc.prctl(_PR_SET_THP_DISABLE, 1, 0, 0, 0)
    threadpool_limits(1, "blas")
    np.linalg.eigh(np.ones((700, 700), complex))  # BLAS keeps the buffers that it touches first.


def _call(module: str, name: str, arguments: dict[str, object]) -> None:
    getattr(import_module(module), name).__wrapped__(**arguments)


class Peak(NamedTuple):
    claimed_bytes: int  # The most that a grant came to, with what was in use when it was given.
    touched_bytes: int
    result: object

    def assert_close(self) -> None:
        assert self.touched_bytes <= self.claimed_bytes + UNCOUNTED_BYTES, self[:2]
        assert self.claimed_bytes <= 1.3 * self.touched_bytes + ROUNDING_BYTES, self[:2]


def peak_of(compute: Callable[[], object], declared_bytes: int = 0, is_short: bool = False) -> Peak:
    """If memory `is_short`, each claim gets only the least that will do."""
    grants = [declared_bytes]

    def ask(least_bytes: int, most_bytes: int) -> int:
        granted_bytes = least_bytes if is_short else most_bytes
        grants.append(max(0, _status_bytes("VmRSS") - before_bytes) + granted_bytes)
        return granted_bytes

    # A thread keeps small scratch memory from one call to the next, but none after converting a large factor.
    matmul(np.ones((1500, 1500), np.complex64), np.ones((1500, 1)))
    free_unused_memory()
    Path("/proc/self/clear_refs").write_text("5")  # The high-water mark starts again from here.
    before_bytes = _status_bytes("VmRSS")
    with granting(declared_bytes, ask):
        result = compute()
    return Peak(max(grants), _status_bytes("VmHWM") - before_bytes, result)


def _status_bytes(name: str) -> int:
    return 1024 * int(re.findall(rf"{name}:\s*(\d+) kB", Path("/proc/self/status").read_text())[0])
