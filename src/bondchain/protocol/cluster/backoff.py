"""What the leader avoids for a while: who, why, and until when. It is forgotten when a coordinator restarts.

Nothing here is final. Whoever is avoided is still used if there is no other, and is tried again later.
"""

from enum import IntEnum, auto
from typing import NamedTuple

from bondchain.protocol.effects import Clock


class Why(IntEnum):  # A plain Enum is hashed by Python code, for each machine at each tick.
    DISK_FAILED = auto()  # A machine that has reported an error. It gets no work and no copies.
    CANNOT_SAVE = auto()  # A machine that is late with a file of its own. Likewise.
    HUNG_DISK = auto()  # A machine on which a write does not return. Likewise, but only until it does.
    READ_HANGS = auto()  # One on which a read does not. Likewise, and its copies are made again on others.
    READ_WAITS = auto()  # A machine on which a read has been overdue for a moment. It is the last source.
    TRICKLES = auto()  # One from which a fetch has got next to nothing. Likewise: see slow_sources.py.
    WRITE_WAITS = auto()  # A machine on which a write has been overdue for a moment. It gets no copies.
    LATE = auto()  # A machine that is late with other machines' files. It gets no copies.
    LEAVING = auto()  # A machine that has been given notice. It gets no copies either.
    STARVED = auto()  # A machine whose gates get little of a core. It gets no copies and no new work,
    SLOW_DISK = auto()  # and nor does one whose disk takes long to sync.
    UNFIT_TO_LEAD = auto()  # This coordinator's machine, after its disk has failed or made it hand over.
    RAISED = auto()  # A machine that made us raise, or a guest that says too much. It is ignored.
    UNSEATED_BY_GUESTS = auto()  # This coordinator's machine, after it has handed over for their sake alone.
    FALSE_NAME = auto()  # A machine that has named a file which cannot be its own. That report was ignored.
    SET_ASIDE = auto()  # A run whose attempts keep failing. Its next try waits.
    CHECKPOINT_FAILED = auto()  # A run whose last checkpoint failed. Its next checkpoint waits.
    LINK_BROKEN = auto()  # Two machines, with a space between their names. See broken_links.py.
    LOSSES_OVERLAP = auto()  # The whole cluster, under the empty name. See `Roster.keeps_third_copies`.
    WORKERS_APART = auto()  # All links between workers, under the empty name.


class _Avoidance(NamedTuple):
    until_s: float
    detail: str  # For people.


class Backoff:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._entries: dict[Why, dict[str, _Avoidance]] = {why: {} for why in Why}

    def add(self, who: str, why: Why, for_s: float, detail: str = "") -> None:
        if who not in self._entries[why]:  # The table grows, so it is time to drop what has expired.
            self._entries[why] = self._in_force(why)
        self._entries[why][who] = _Avoidance(self._clock.now_s + for_s, detail)

    def remove(self, who: str, why: Why) -> None:
        self._entries[why].pop(who, None)

    def clear(self, why: Why) -> None:
        self._entries[why] = {}

    def holds(self, who: str, *whys: Why) -> bool:
        """Is it avoided just now, for any of these reasons?"""
        for why in whys:
            if (entry := self._entries[why].get(who)) and entry.until_s > self._clock.now_s:
                return True
        return False

    def details(self, why: Why) -> dict[str, str]:
        """Of all that are avoided for this reason just now."""
        return {who: entry.detail for who, entry in sorted(self._in_force(why).items())}

    def _in_force(self, why: Why) -> dict[str, _Avoidance]:
        return {who: entry for who, entry in self._entries[why].items() if entry.until_s > self._clock.now_s}
