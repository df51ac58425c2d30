"""Following a long call of the kernel from another thread, and stopping it. No bit depends on this file.

    watch = Watch()
    with watching(watch):        # On the thread that computes: see native.py.
        advance(program, left, right, truncation, threads)

    watch.fraction, watch.stop() # On any other thread, meanwhile.

The kernel counts its work in *terms*, which are complex multiplications. Each of its threads adds its own to
the watch every few milliseconds, and then looks whether it should stop (`count_terms` in kernel/work.c).
"""

import ctypes

TRUSTED_FRACTION = 0.9  # A gate's terms are only estimated. From here on its fraction slows, to stay below 1.
SHOWN_TERMS = 2**30  # What `show` takes a whole gate to have. Any large number would do.


class Stopped(Exception):
    """The call was stopped through its watch. Its inputs are as they were, and its memory is free."""


class Watch(ctypes.Structure):
    """As in kernel/kernel.h. One watch may serve several calls, one after another."""

    _fields_ = (
        ("term_count", ctypes.c_ssize_t),
        ("_terms_before_try", ctypes.c_ssize_t),
        ("_terms_of_try", ctypes.c_ssize_t),
        ("is_stopped", ctypes.c_bool),
    )
    term_count: int  # It never falls, and it rises for as long as a gate or a reading's products get on.
    is_stopped: bool

    @property
    def fraction(self) -> float:
        """About how much of the latest gate is done. A gate that fails its check begins again from 0."""
        expected: int = self._terms_of_try
        ratio: float = (self.term_count - self._terms_before_try) / expected if expected else 0.0
        if ratio <= TRUSTED_FRACTION:
            return max(0.0, ratio)
        rest = 1 - TRUSTED_FRACTION
        return 1 - rest**2 / (rest + ratio - TRUSTED_FRACTION)

    def show(self, fraction: float) -> None:
        """For a gate whose parts are done elsewhere, under other watches: about so much of it is done."""
        self._terms_of_try = SHOWN_TERMS
        self.term_count = max(self.term_count, int(fraction * SHOWN_TERMS))

    def stop(self) -> None:
        """Make the call raise `Stopped`, unless it is within milliseconds of its end. This does not wait."""
        self.is_stopped = True
