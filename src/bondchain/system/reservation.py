"""Running a task within a node's budget of memory, although it may claim more than it declared (claims.py).

A task never waits while it holds memory. If tasks did, each could take a part of what it needs until none
could go on, and a run that fits would be refused. So one that cannot have its claim at once is given up,
which frees all that it has made. It then waits for the whole amount, and begins again.

So does one whose allocation fails, since nobody knows how large that was. It waits to be alone, and gets all
the room that is measured then. Only if it fails again may its run be at fault.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import TypeVar

from bondchain.errors import OutOfMemory
from bondchain.system.claims import UNLIMITED_BYTES, granted_bytes, granting
from bondchain.system.memory import Budget
from bondchain.system.shortage import is_for_lack_of_memory

T = TypeVar("T")


class _MustWait(Exception):
    """Other tasks have the memory that this one has claimed."""


def _refuse(least_bytes: int, most_bytes: int) -> int:
    raise _MustWait


class Reservation:
    """The memory of one task. With `least_bytes` it is only slower than with `most_bytes`."""

    def __init__(self, budget: Budget, most_bytes: int, least_bytes: int | None = None) -> None:
        self._budget, self._most_bytes = budget, most_bytes
        self._least_bytes = most_bytes if least_bytes is None else least_bytes
        self._reserved_bytes = 0
        self._failed_with_bytes: int | None = None  # What it had reserved when an allocation failed.
        self._granted_bytes = self._spent_bytes = 0  # The latest grant, and what was spent before it.

    def run(
        self,
        task: Callable[[], T],
        waiting: Callable[[], AbstractContextManager[object]] = nullcontext,
        is_slight: bool = False,
    ) -> T:
        """The task must be one that can begin again. Raises OutOfMemory if it does not even fit alone.

        If it has to wait, it does so inside `waiting`. A task that `is_slight` takes what it has declared
        from the reserve that the budget leaves free, and comes to the budget only if it claims more.
        """
        if is_slight:
            with suppress(_MustWait, MemoryError), granting(self._most_bytes, _refuse):
                return task()
        while True:
            self._reserved_bytes = self._most_bytes
            if not self._budget.reserve_at_once(self._most_bytes):
                with waiting():
                    self._reserved_bytes = self._budget.reserve(self._most_bytes, self._least_bytes)
            self._granted_bytes, self._spent_bytes = self._reserved_bytes, 0
            try:
                with suppress(_MustWait), granting(self._granted_bytes, self._ask):
                    return task()
            except Exception as error:
                if isinstance(error, OutOfMemory) or not is_for_lack_of_memory(error):
                    raise
                if self._failed_with_bytes is not None:
                    refusal = self._budget.refusal(self._failed_with_bytes)
                    refusal.has_failed_twice = True
                    raise refusal from None
                self._failed_with_bytes, self._most_bytes = self._reserved_bytes, UNLIMITED_BYTES
            finally:
                self._budget.release(self._reserved_bytes)

    def _ask(self, least_bytes: int, most_bytes: int) -> int:
        left_bytes = granted_bytes()
        self._spent_bytes += self._granted_bytes - left_bytes
        granted = self._budget.enlarge(self._reserved_bytes, most_bytes, least_bytes)
        if granted is None and left_bytes < least_bytes:
            # Some of what was spent may have been freed since, so only this claim is sure to be needed.
            self._most_bytes = max(self._most_bytes, self._spent_bytes + most_bytes)
            self._least_bytes = max(self._least_bytes, least_bytes)
            raise _MustWait
        self._granted_bytes = left_bytes if granted is None else granted
        self._reserved_bytes = max(self._reserved_bytes, self._granted_bytes)
        return self._granted_bytes
