"""How a computation gets memory beyond what was set aside for it.

What a gate or a reading allocates can depend on its numbers: a check may fail, and call for a costlier route.
So before each large piece of work it *claims* exactly what that piece will allocate. Whoever runs it has
given its thread a *grant*, and is asked for a larger one if a claim does not fit. With nobody to ask, every
claim is granted.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

UNLIMITED_BYTES = 2**62 - 1  # As in mps/kernel/kernel.h.
NEGLIGIBLE_BYTES = 2**20  # Asking for so little would take about as long as using it.
MOST_OVERDRAWN_BYTES = 16 * 2**20  # Small pieces are not claimed. Beyond a grant, they may add up to this.

# It gets the least bytes that will do and the most that are of use, and gives a new grant in place of the old
# one. It raises an error if not even the least can be had.
Ask = Callable[[int, int], int]


class _Grant(threading.local):
    size_bytes = UNLIMITED_BYTES
    ask: Ask | None = None
    overdrawn_bytes = 0


_grant = _Grant()


@contextmanager
def granting(size_bytes: int, ask: Ask) -> Iterator[None]:
    """Answer for what this thread claims meanwhile."""
    before = _grant.size_bytes, _grant.ask, _grant.overdrawn_bytes
    _grant.size_bytes, _grant.ask, _grant.overdrawn_bytes = size_bytes, ask, 0
    try:
        yield
    finally:
        _grant.size_bytes, _grant.ask, _grant.overdrawn_bytes = before


def granted_bytes() -> int:
    return _grant.size_bytes


def claim(least_bytes: int, most_bytes: int = 0) -> int:
    """Returns how many bytes the caller may allocate. With fewer than `most_bytes`, it is only slower."""
    most_bytes = max(least_bytes, most_bytes)
    if most_bytes <= NEGLIGIBLE_BYTES:
        return max(most_bytes, _grant.size_bytes)
    if _grant.ask and most_bytes > _grant.size_bytes:
        _grant.size_bytes = _grant.ask(least_bytes, most_bytes)
    return _grant.size_bytes


def take_back(but_bytes: int) -> None:
    """For whoever gave the grant: it must be asked again for more than this."""
    _grant.size_bytes = but_bytes


def spend(size_bytes: int) -> None:
    """So many bytes of the grant have been allocated and stay in use, so no later claim can have them.

    Pieces that were too small to claim may overdraw the grant. Once they have added up, this claims room for
    more whenever the grant is used up.
    """
    if not _grant.ask:
        return
    _grant.overdrawn_bytes += max(0, size_bytes - _grant.size_bytes)
    _grant.size_bytes = max(0, _grant.size_bytes - size_bytes)
    if _grant.overdrawn_bytes > MOST_OVERDRAWN_BYTES and not _grant.size_bytes:
        claim(NEGLIGIBLE_BYTES, MOST_OVERDRAWN_BYTES)
