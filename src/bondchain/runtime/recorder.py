"""A node's flight recorder: which jobs were under way when its process died.

A process that is killed cannot say what it was doing. So each job is noted, while it runs, in memory that the
supervisor shares with the node and hands to the node's next process. That one reads the notes and tells the
leader. A note costs about a microsecond, and no system call.
"""

import signal
from collections.abc import Iterator

import msgspec

from bondchain.protocol.failures import Death, Spot
from bondchain.runtime.supervisor import Inheritance

SLOT_BYTES = 128  # A byte for the note's length, 0 if there is none; then the note.
_CRASH_SIGNALS = signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGABRT


class Recorder:
    """The first slot holds the incarnation. Each job under way has one of the others."""

    def __init__(self, inheritance: Inheritance, incarnation: int) -> None:
        self._page = page = inheritance.page
        self._slots = range(SLOT_BYTES, len(page), SLOT_BYTES)
        self._free_slots = list(reversed(self._slots))
        self.last_death = self._read(inheritance.exit_code)
        self.erase()
        page[:8] = incarnation.to_bytes(8)

    def begin(self, spot: Spot) -> int:
        """Returns the slot, for `end`. The length is written last, so that half a note is no note."""
        slot, note = self._free_slots.pop(), msgspec.msgpack.encode(spot)
        self._page[slot + 1 : slot + 1 + len(note)] = note
        self._page[slot] = len(note)
        return slot

    def end(self, slot: int) -> None:
        self._page[slot] = 0
        self._free_slots.append(slot)

    def erase(self) -> None:
        self._page[:] = bytes(len(self._page))

    def _read(self, exit_code: int | None) -> Death | None:
        incarnation = int.from_bytes(self._page[:8])
        if exit_code is None or not incarnation:
            return None
        spots = tuple(self._notes())
        if exit_code >= 0:
            return Death(incarnation, f"exit code {exit_code}", False, spots)
        names = {number.value: number.name for number in signal.Signals}
        cause = names.get(-exit_code, f"signal {-exit_code}")
        return Death(incarnation, cause, -exit_code not in _CRASH_SIGNALS, spots)

    def _notes(self) -> Iterator[Spot]:
        for slot in self._slots:
            if length := self._page[slot]:
                try:
                    yield msgspec.msgpack.decode(self._page[slot + 1 : slot + 1 + length], type=Spot)
                except msgspec.DecodeError:
                    continue  # A process that crashes may scribble anywhere first.
