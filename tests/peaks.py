"""What a computation claims of memory, and what the operating system says that it has really touched."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from bondchain.system.claims import granting
from bondchain.system.memory import free_unused_memory
from tests.mps.pairs import matmul

# What no task answers for: the scratch of the pool's helpers, and Python's own objects.
UNCOUNTED_BYTES = 12 * 2**20
ROUNDING_BYTES = 6 * 2**20  # The kernel claims whole huge pages.


class Peak(NamedTuple):
    claimed_bytes: int  # The largest grant.
    touched_bytes: int
    result: object

    def assert_close(self) -> None:
        assert self.touched_bytes <= self.claimed_bytes + UNCOUNTED_BYTES, self[:2]
        assert self.claimed_bytes <= 1.3 * self.touched_bytes + ROUNDING_BYTES, self[:2]


def peak_of(compute: Callable[[], object], declared_bytes: int = 0, is_short: bool = False) -> Peak:
    """If memory `is_short`, each claim gets only the least that will do."""
    grants = [declared_bytes]

    def ask(least_bytes: int, most_bytes: int) -> int:
        grants.append(least_bytes if is_short else most_bytes)
        return grants[-1]

    # A thread keeps small scratch memory from one call to the next, but none after a large product.
    matmul(np.ones((1200, 1)), np.ones((1, 1200)))
    free_unused_memory()
    Path("/proc/self/clear_refs").write_text("5")  # The high-water mark starts again from here.
    before_bytes = _status_bytes("VmRSS")
    with granting(declared_bytes, ask):
        result = compute()
    return Peak(max(grants), _status_bytes("VmHWM") - before_bytes, result)


def _status_bytes(name: str) -> int:
    return 1024 * int(re.findall(rf"{name}:\s*(\d+) kB", Path("/proc/self/status").read_text())[0])
