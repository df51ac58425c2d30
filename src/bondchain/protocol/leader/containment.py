"""Keeping a bug that one run brings out in the leader from stopping all the others.

If the exception ended the process, the next leader would read the same run from the store and end too. So the
leader does all its work on a run inside `guard`. After an exception it trusts nothing that it held in memory
about that run's job: it gives up the attempts, which is always safe, and takes the job up afresh from the
store. A job that keeps raising is failed, and keeps its checkpoints.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from bondchain.protocol.drafts import Draft, JobDraft, draft_job
from bondchain.protocol.effects import Clock, Emit, LogBug
from bondchain.protocol.failures import describe
from bondchain.protocol.files import job_of
from bondchain.protocol.ledger import UNFINISHED, Changes, Ledger

ERRORS_TO_FAIL = 3
FORGET_AFTER_S = 600.0  # Errors that are further apart than this do not stop a run from finishing.


class Containment:
    def __init__(self, clock: Clock, emit: Emit) -> None:
        self._clock, self._emit = clock, emit
        self.broken: dict[str, str] = {}  # The error of each job that has raised one and awaits `settle`.
        # For each job: how many errors it has raised in a row, and when it raised the last.
        self._counts: dict[str, tuple[int, float]] = {}

    @contextmanager
    def guard(self, run: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._note(run, error)

    def _note(self, run: str, error: Exception) -> None:
        if (job := job_of(run)) in self.broken:
            return
        now_s = self._clock.now_s
        count, last_s = self._counts.get(job, (0, now_s))
        count = count + 1 if now_s - last_s < FORGET_AFTER_S else 1
        self._counts[job], self.broken[job] = (count, now_s), describe(error)
        if count <= ERRORS_TO_FAIL:  # A run that has ended may go on raising whenever its files are reviewed.
            self._emit(LogBug(run, error))

    def settle(self, ledger: Ledger) -> Changes:
        """Give up the attempts of each broken job, or end the job."""
        changes: Changes = {}
        broken, self.broken = self.broken, {}
        for name, error in broken.items():
            if name in ledger.runs and ledger.job(name).phase in UNFINISHED:
                self._settle(draft := draft_job(ledger, name, self._clock.wall_s), error)
                changes |= draft.changes(ledger)
        return changes

    def _settle(self, draft: Draft | JobDraft, error: str) -> None:
        if self._counts[draft.entry.id][0] < ERRORS_TO_FAIL:
            for run in draft.runs:
                run.update(plan=None)
            draft.record("error", reason=f"in the leader: {error}")
            return
        del self._counts[draft.entry.id]
        draft.end(
            "failed",
            f"the leader cannot manage it: {error}.\n  To fix: this is a bug in bondchain. Please report "
            "it, with the leader's log. Its checkpoints are kept: submitting it again resumes it.",
        )


def check_readable(changes: Changes) -> None:
    """A record that could be written but not read back would stop every leader that tried."""
    if changes:
        Ledger().apply(changes)
