"""Which runs get their files looked at next.

The leader may keep tens of thousands of runs that wait or have ended, and a tick must cost the same however
many there are. So it goes round them a few at a time, and looks at once only at those that a machine has just
lost a file of. When a whole machine is lost, most runs need a repair. The round then moves only as fast as
repairs finish, which leaves the disks free for submissions and checkpoints. It never waits for spare copies,
since a run further on may have a file with only one copy left.
"""

from collections import deque
from collections.abc import Collection

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import Ledger

ROUND_EVERY_S = 1.0  # If there are so few runs that a round takes less.
FILES_PER_TICK = 200  # About a millisecond's work.
REPAIRS_AT_ONCE = 32  # Runs.
REPAIR_TURN_S = 60.0  # After this, a repair that is stuck makes room for others until the next round.


class Scrubber:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._round: deque[str] = deque()
        self._round_began_s = -ROUND_EVERY_S
        self._copying_since_s: dict[str, float] = {}
        self._is_repairing = False  # A repair that is stuck does not count.

    def may_make_spare_copies(self, run: str) -> bool:
        """If not, a later round sees to them."""
        has_a_place = run in self._copying_since_s or len(self._copying_since_s) < REPAIRS_AT_ONCE
        return has_a_place and not self._is_repairing

    def note_copying(self, run: str) -> None:
        self._copying_since_s.setdefault(run, self._roster.clock.now_s)

    def next_runs(self, ledger: Ledger, copying: Collection[str], repairing: Collection[str]) -> list[str]:
        """The runs to look at now. Those in `copying` that are left out have had their turn.

        Of those, the `repairing` ones have a file that is not safe. The others only make spare copies.
        """
        now_s, runs = self._roster.clock.now_s, list(copying)
        self._copying_since_s = {run: self._copying_since_s.get(run, now_s) for run in copying}
        self._is_repairing = any(now_s - self._copying_since_s[run] < REPAIR_TURN_S for run in repairing)
        if len(copying) >= REPAIRS_AT_ONCE:
            runs = [run for run, at_s in self._copying_since_s.items() if now_s - at_s < REPAIR_TURN_S]
        if len(repairing) >= REPAIRS_AT_ONCE:
            return runs
        runs += [run for run in repairing if run not in runs]  # A stuck one would return with a fresh turn.
        if not self._round and now_s - self._round_began_s >= ROUND_EVERY_S:
            self._round, self._round_began_s = deque(ledger.runs), now_s

        urgent, file_count = self._roster.machines.runs_that_lost_files, 0
        while (urgent or self._round) and file_count < FILES_PER_TICK:
            run = urgent.popitem()[0] if urgent else self._round.popleft()
            file_count += 1  # A run with no files is not free either.
            if run in ledger.runs:
                runs.append(run)
                file_count += len(ledger.saved[run].copies)
        return runs
