"""What a front knows of its coordinator without asking: a few numbers in memory that the two share."""

import ctypes
import mmap
import os
import time
from contextlib import suppress

PULSE_EVERY_S = 0.1


class _SharedPulse(ctypes.Structure):
    """The times are by the monotonic clock, and are 0 at first. Each field is written at one stroke."""

    _fields_ = (
        ("beat_s", ctypes.c_double),
        ("served_s", ctypes.c_double),
        ("leads_until_s", ctypes.c_double),
        ("disk_hangs", ctypes.c_bool),
    )


class Pulse:
    """The coordinator makes it before it forks its front."""

    def __init__(self) -> None:
        self._shared = _SharedPulse.from_buffer(mmap.mmap(-1, ctypes.sizeof(_SharedPulse)))
        self._cpu_clock = ctypes.c_int()
        ctypes.CDLL(None).clock_getcpuclockid(os.getpid(), ctypes.byref(self._cpu_clock))

    # For the coordinator.

    def beat(self, leads_until_s: float, disk_hangs: bool) -> None:
        shared = self._shared
        shared.leads_until_s, shared.disk_hangs, shared.beat_s = leads_until_s, disk_hangs, time.monotonic()

    def note_serving(self) -> None:
        self._shared.served_s = time.monotonic()

    # For the front.

    @property
    def has_begun(self) -> bool:
        return bool(self._shared.beat_s and self._shared.served_s)

    @property
    def silent_s(self) -> float:
        return float(time.monotonic() - self._shared.beat_s)

    @property
    def unserved_s(self) -> float:
        """Since the thread that takes the front's calls last came round."""
        return float(time.monotonic() - self._shared.served_s)

    @property
    def is_leading(self) -> bool:
        return bool(time.monotonic() < self._shared.leads_until_s)

    @property
    def disk_hangs(self) -> bool:
        return bool(self._shared.disk_hangs)

    def cpu_s(self) -> float:
        with suppress(OSError):  # The coordinator has ended.
            return time.clock_gettime(self._cpu_clock.value)
        return 0.0
