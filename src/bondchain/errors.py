"""Errors that are not our bugs, and so get a message instead of a traceback."""

import math


class BadInput(ValueError):
    """The user asked for something that cannot be done. The message says where, why and how to fix it."""

    def __init__(self, problem: str, fix: str = "") -> None:
        super().__init__(f"{problem}\n  To fix: {fix}" if fix else problem)


class Conflict(BadInput):
    """The request does not agree with what is there, such as a saved run of another circuit."""


class CompilerGaveOut(BadInput):
    """Reading a file crashed, or ran out of time or memory. On another host it might not have."""


class Outgrown(BadInput):
    """A state has outgrown the memory."""

    OPENING = "the bonds have outgrown the memory"  # Also of a cluster's reason, once it has proof.


class Corrupt(OSError):
    """Bytes from a disk are not the bytes that were written."""


def describe_shortage(needed_bytes: int, room_bytes: int) -> str:
    """The need is rounded up and the room down, so that even the lack of one byte shows."""
    need = f"going on needs {max(1, math.ceil(needed_bytes / 2**20)):,} MiB more"
    if room_bytes >= max(1, needed_bytes):  # The room is measured after the refusal, and may have returned.
        return f"{need}, which could not be had just then"
    return f"{need}, and {max(0, room_bytes) // 2**20:,.0f} MiB can be had"


class OutOfMemory(MemoryError):
    """A node's memory budget refused a job."""

    has_failed_twice = False  # An allocation has failed, and again when the task had all the node's room.

    def __init__(
        self,
        needed_bytes: int,
        room_bytes: int,
        limit_bytes: int,
        is_low_on_memory: bool,
        is_squeezed: bool = False,
    ) -> None:
        """`limit_bytes` is what the node may use.

        The node `is_low_on_memory` if other programs have taken most of that, and `is_squeezed` if they have
        taken enough of it to cause this refusal.
        """
        super().__init__(
            f"out of memory: {describe_shortage(needed_bytes, room_bytes)}"
            + (" while other programs hold the machine's memory" if is_squeezed else "")
        )
        self.needed_bytes, self.room_bytes, self.limit_bytes = needed_bytes, room_bytes, limit_bytes
        self.is_low_on_memory, self.is_squeezed = is_low_on_memory, is_squeezed


class RunFailed(Exception):
    """A run ended without a result. The message says why."""


class Unreachable(Exception):
    """The cluster did not answer in time."""

    is_in_doubt = True  # Whether the call may have taken effect all the same.


class CompilerLost(Unreachable):
    """The process that read a circuit was killed. That says nothing about the circuit."""


class NotSaved(Unreachable):
    """The leader's disk would not take a submission."""
