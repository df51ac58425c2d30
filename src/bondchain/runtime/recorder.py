"""A node's flight recorder: which tasks were under way when its process died.

A process that is killed cannot say what it was doing. So each task is noted, while it runs, in memory that
the supervisor shares with the node and hands to the node's next process. That one reads the notes and tells
the leader. A note costs about a microsecond, and no system call.

The kernel's count of out-of-memory kills is noted too, twice a second. If a process died of SIGKILL and the
count has risen since its last note, the kernel killed it. That speaks against its runs only if it was large,
since the kernel also kills a small node when other programs have taken the machine's memory.
"""

import signal
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from bondchain.protocol.failures import Death, Kind, ProgramPlace
from bondchain.system.memory import oom_kill_count
from bondchain.system.supervisor import Predecessor

SLOT_BYTES = 128  # A byte for the note's length, 0 if there is none; then the note.
_INCARNATION, _OOM_KILLS, _IS_LARGE = slice(0, 8), slice(8, 16), 16  # In the first slot.
_CRASH_SIGNALS = signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGABRT


class Recorder:
    """The first slot is about the process. Each task under way has one of the others."""

    def __init__(self, predecessor: Predecessor, incarnation: int) -> None:
        self._page = page = predecessor.page
        self._slots = range(SLOT_BYTES, len(page), SLOT_BYTES)
        self._free_slots = list(reversed(self._slots))
        self.last_death = self._read(predecessor.exit_code)
        if self.last_death and self.last_death.places:  # The leader will find out who is to blame.
            predecessor.note_came_up()
        self.erase()
        self.note_memory(is_large=False)
        page[_INCARNATION] = incarnation.to_bytes(8)

    def note_memory(self, is_large: bool) -> None:
        self._page[_IS_LARGE] = is_large
        self._page[_OOM_KILLS] = oom_kill_count().to_bytes(8)

    def begin(self, place: ProgramPlace) -> int:
        """Returns the slot, for `end`. The length is written last, so that half a note is no note."""
        slot, note = self._free_slots.pop(), msgspec.msgpack.encode(place)
        self._page[slot + 1 : slot + 1 + len(note)] = note
        self._page[slot] = len(note)
        return slot

    def end(self, slot: int) -> None:
        self._page[slot] = 0
        self._free_slots.append(slot)

    def erase(self) -> None:
        self._page[:] = bytes(len(self._page))

    def _read(self, exit_code: int | None) -> Death | None:
        incarnation = int.from_bytes(self._page[_INCARNATION])
        if exit_code is None or not incarnation:
            return None
        places = tuple(self._notes())
        if exit_code >= 0:
            return Death(incarnation, f"exit code {exit_code}", "crash", places)
        if exit_code == -signal.SIGKILL and oom_kill_count() > int.from_bytes(self._page[_OOM_KILLS]):
            kind: Kind = "oom kill" if self._page[_IS_LARGE] else "killed"
            return Death(incarnation, "the kernel's out-of-memory killer", kind, places)
        names = {number.value: number.name for number in signal.Signals}
        cause = names.get(-exit_code, f"signal {-exit_code}")
        return Death(incarnation, cause, "crash" if -exit_code in _CRASH_SIGNALS else "killed", places)

    def _notes(self) -> Iterator[ProgramPlace]:
        for slot in self._slots:
            if length := self._page[slot]:
                note = self._page[slot + 1 : slot + 1 + length]
                with suppress(msgspec.DecodeError):  # A process that crashes may scribble anywhere first.
                    yield msgspec.msgpack.decode(note, type=ProgramPlace)
