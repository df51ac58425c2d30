"""Keeping a bug that one run brings out in the leader from stopping all the others.

If the exception ended the process, the next leader would read the same run from the store and end too. So the
leader does all its work on a run inside `guard`. After an exception it trusts nothing that it held in memory
about that run: it gives up the attempt, which is always safe, and takes the run up afresh from the store. A
run that keeps raising is failed, and keeps its checkpoints.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from bondchain.protocol.effects import Clock, LogBug
from bondchain.protocol.failures import describe
from bondchain.protocol.ledger import UNFINISHED, Changes, Draft, Ledger

ERRORS_TO_FAIL = 3
FORGET_AFTER_S = 600.0  # Errors that are further apart than this do not stop a run from finishing.


class Containment:
    def __init__(self, clock: Clock, emit: Callable[[LogBug], None]) -> None:
        self._clock, self._emit = clock, emit
        self.broken: dict[str, str] = {}  # The error of each run that has raised one and awaits `settle`.
        self._counts: dict[
            str, tuple[int, float]
        ] = {}  # Each run's errors in a row, and the last one's time.

    @contextmanager
    def guard(self, run: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self.note(run, error)

    def note(self, run: str, error: Exception) -> None:
        if run in self.broken:
            return
        now_s = self._clock.now_s
        count, last_s = self._counts.get(run, (0, now_s))
        count = count + 1 if now_s - last_s < FORGET_AFTER_S else 1
        self._counts[run], self.broken[run] = (count, now_s), describe(error)
        if count <= ERRORS_TO_FAIL:  # A run that has ended may go on raising whenever its files are reviewed.
            self._emit(LogBug(run, error))

    def settle(self, ledger: Ledger) -> Changes:
        """Give up the attempt of each broken run, or end the run."""
        changes: Changes = {}
        broken, self.broken = self.broken, {}
        for name, error in broken.items():
            if name in ledger.runs and ledger.runs[name].phase in UNFINISHED:
                self._settle(draft := Draft(ledger.runs[name], ledger.saved[name], self._clock.wall_s), error)
                changes |= draft.changes(ledger)
        return changes

    def _settle(self, draft: Draft, error: str) -> None:
        run = draft.run
        if self._counts[run.id][0] < ERRORS_TO_FAIL:
            draft.update(plan=None)
            draft.record("error", reason=f"in the leader: {error}")
            return
        del self._counts[run.id]
        draft.end(
            "failed",
            f"the leader cannot manage it: {error}.\n  To fix: this is a bug in bondchain. Please report "
            "it, with the leader's log. Its checkpoints are kept: submitting it again resumes it.",
        )


def check_readable(changes: Changes) -> None:
    """A record that could be written but not read back would stop every leader that tried."""
    if changes:
        Ledger().apply(changes)
