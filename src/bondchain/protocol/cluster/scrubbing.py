"""Which runs get their files looked at next.

The leader may keep tens of thousands of runs that wait or have ended, and a tick must cost the same however
many there are. So it goes round them a few at a time, and looks at once only at those that a machine has just
lost a file of. When a whole machine is lost, most runs need a repair. The round then moves only as fast as
repairs finish, which leaves the disks free for submissions and checkpoints. It never waits for spare copies,
since a run further on may have a file with only one copy left.

Unfinished jobs have a round of their own, with its own limits. Their repairs are due at once, so they must
not wait behind those of the jobs that have ended. Neither round moves while last copies are leaving.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterable
from itertools import islice

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.names import job_of

ROUND_EVERY_S = 1.0  # If there are so few runs that a round takes less.
FILES_PER_TICK = 200  # About a millisecond's work.
REPAIRS_AT_ONCE = 32  # Runs.
REPAIR_TURN_S = 60.0  # After this, a repair that is stuck makes room for others until the next round.


class Scrubber:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._machines, self._ledger = roster.machines, ledger
        self._unfinished: Collection[str] = ()  # The jobs.
        self._first = _RoundOfRuns(roster, ledger, self._unfinished_runs)
        self._second = _RoundOfRuns(roster, ledger, lambda: ledger.runs)

    def may_make_spare_copies(self, run: str) -> bool:
        """If not, a later round sees to them."""
        is_repairing = self._first.is_repairing or self._second.is_repairing
        return self._round_of(run).has_a_place_for(run) and not is_repairing

    def note_copying(self, run: str) -> None:
        self._round_of(run).note_copying(run)

    def next_runs(self, unfinished: Collection[str], copying: list[str], repairing: list[str]) -> list[str]:
        """The runs to look at, in order. Those in `copying` that are left out have had their turn.

        Of those, the `repairing` ones have a file that is not safe. The others only make spare copies.
        """
        self._unfinished, runs = unfinished, self._next_rescued_runs()
        for run in self._machines.runs_that_lost_files:
            self._round_of(run).urgent[run] = None
        self._machines.runs_that_lost_files.clear()
        if not self._machines.are_last_copies_moving:
            runs += self._next_runs_of(self._first, copying, repairing)
            runs += self._next_runs_of(self._second, copying, repairing)
        return runs

    def _next_runs_of(self, own: "_RoundOfRuns", copying: list[str], repairing: list[str]) -> list[str]:
        def its_own(runs: list[str]) -> list[str]:
            return [run for run in runs if self._round_of(run) is own]

        return its_own(own.next_runs(its_own(copying), its_own(repairing)))

    def _next_rescued_runs(self) -> list[str]:
        """A machine under notice waits for each, and none needs a copy for that. They take turns."""
        rescued, runs, file_count = self._machines.rescued, [], 0
        for run in list(islice(rescued, REPAIRS_AT_ONCE)):
            if file_count >= FILES_PER_TICK:
                break
            copies = rescued.pop(run)
            if run in self._ledger.runs:
                rescued[run] = copies
                runs.append(run)
                file_count += len(self._ledger.saved[run].copies)
        return runs

    def _round_of(self, run: str) -> "_RoundOfRuns":
        return self._first if job_of(run) in self._unfinished else self._second

    def _unfinished_runs(self) -> list[str]:
        jobs = filter(self._ledger.runs.__contains__, self._unfinished)
        return [run.id for job in jobs for run in self._ledger.runs_in(job)]


class _RoundOfRuns:
    def __init__(self, roster: Roster, ledger: Ledger, all_runs: Callable[[], Iterable[str]]) -> None:
        self._roster, self._ledger, self._all_runs = roster, ledger, all_runs
        self.urgent: dict[str, None] = {}  # Runs that do not wait for their turn.
        self.is_repairing = False  # A repair that is stuck does not count.
        self._round: deque[str] = deque()
        self._round_began_s = -ROUND_EVERY_S
        self._storage_machines: list[str] = []  # When it began. If they change, the next round is due.
        self._copying_since_s: dict[str, float] = {}

    def has_a_place_for(self, run: str) -> bool:
        return run in self._copying_since_s or len(self._copying_since_s) < REPAIRS_AT_ONCE

    def note_copying(self, run: str) -> None:
        self._copying_since_s.setdefault(run, self._roster.clock.now_s)

    def next_runs(self, copying: list[str], repairing: list[str]) -> list[str]:
        now_s, runs = self._roster.clock.now_s, list(copying)
        self._copying_since_s = {run: self._copying_since_s.get(run, now_s) for run in copying}
        self.is_repairing = any(now_s - self._copying_since_s[run] < REPAIR_TURN_S for run in repairing)
        if len(copying) >= REPAIRS_AT_ONCE:
            runs = [run for run, at_s in self._copying_since_s.items() if now_s - at_s < REPAIR_TURN_S]
        if len(repairing) >= REPAIRS_AT_ONCE:
            return runs
        runs += [run for run in repairing if run not in runs]  # A stuck one would return with a fresh turn.
        if not self._round:
            storage_machines = self._roster.machines.storage_machines()
            if now_s - self._round_began_s >= ROUND_EVERY_S or storage_machines != self._storage_machines:
                self._round, self._round_began_s = deque(self._all_runs()), now_s
                self._storage_machines = storage_machines

        ledger, urgent, file_count = self._ledger, self.urgent, 0
        while (urgent or self._round) and file_count < FILES_PER_TICK:
            run = urgent.popitem()[0] if urgent else self._round.popleft()
            file_count += 1  # A run with no files is not free either.
            if run in ledger.runs:
                runs.append(run)
                file_count += len(ledger.saved[run].copies)
        return runs
