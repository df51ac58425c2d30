"""Keeping a bug that one run or one machine brings out in the leader from stopping all the others.

If the exception ended the process, the next leader would read the same run from the store, or hear the same
report, and end too. So the leader does all its work inside one of three guards, by whom an exception costs:

    guard          A job. The leader trusts nothing that it held in memory about it: it gives up the attempts,
                   which is always safe, and takes the job up afresh from the store. A job that keeps raising
                   is failed, and keeps its checkpoints. The leader's own shortage of memory does not count,
                   unless it ends as the leader lets go of the job.
    guard_machine  A machine. Its reports are forgotten, and ignored for a while.
    tolerate       Nobody. The step is left out this time.
"""

import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from msgspec import Struct

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft, JobDraft, draft_job
from bondchain.protocol.effects import Emit, LogBug
from bondchain.protocol.failures import describe
from bondchain.protocol.ledger import UNFINISHED, Changes, Ledger
from bondchain.protocol.names import job_of
from bondchain.protocol.run.quarantine import WHAT_IS_KEPT
from bondchain.schemas.refusals import Refused
from bondchain.system.shortage import is_for_lack_of_memory, is_short_of_memory

ERRORS_TO_FAIL = 3
FORGET_AFTER_S = 600.0  # Errors that are further apart than this do not stop a run from finishing.
LOG_EVERY_S = 60.0  # Of a step that raises at every tick.
SHORT_OF_MEMORY = "it was short of memory"
COMMIT_BYTES = 2**20  # Beyond this, further jobs wait for the next commit.
MOST_JOB_BYTES = 28 * 2**20  # Of one job in one commit. etcd takes 32 MiB in all.


class _Guard(Struct):
    """Hands an exception to `contain`. A tick has several for each machine, and a generator is slower."""

    contain: Callable[[str, Exception], None]
    subject: str

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> bool:
        if not isinstance(error, Exception):
            return False
        self.contain(self.subject, error)
        return True


class Containment:
    def __init__(self, roster: Roster, emit: Emit) -> None:
        self._roster, self._clock, self._emit = roster, roster.clock, emit
        self.broken: dict[str, str] = {}  # The error of each job that has raised one and awaits `settle`.
        # For each job: how many errors it has raised in a row, and when it raised the last.
        self._counts: dict[str, tuple[int, float]] = {}
        self._logged_s: dict[str, float] = {}  # By step.

    def guard(self, run: str) -> _Guard:
        return _Guard(self.blame, run)

    def guard_machine(self, machine: str) -> _Guard:
        return _Guard(self._ignore, machine)

    def tolerate(self, step: str) -> _Guard:
        return _Guard(self._log, step)

    def _ignore(self, machine: str, error: Exception) -> None:
        self._roster.ignore(machine)
        self._emit(LogBug(machine, error))

    def _log(self, step: str, error: Exception) -> None:
        if self._clock.now_s - self._logged_s.get(step, -LOG_EVERY_S) >= LOG_EVERY_S:
            self._logged_s[step] = self._clock.now_s
            self._emit(LogBug(step, error))

    def blame(self, run: str, error: Exception) -> None:
        if (job := job_of(run)) in self.broken:
            return
        if is_for_lack_of_memory(error):
            traceback.clear_frames(error.__traceback__)  # They hold what the failed step had taken.
            if is_short_of_memory():
                self.start_afresh(job, SHORT_OF_MEMORY)
                return
        self._count(run, error)

    @contextmanager
    def forgetting(self, job: str) -> Iterator[None]:
        """For dropping all that is in memory about a broken job, which shows whether it had filled that."""
        was_short = self.broken[job] == SHORT_OF_MEMORY and is_short_of_memory()
        yield
        if was_short and not is_short_of_memory():
            self._count(job, MemoryError("it has filled the leader's memory"))

    def _count(self, run: str, error: Exception) -> None:
        job, now_s = job_of(run), self._clock.now_s
        count, last_s = self._counts.get(job, (0, now_s))
        count = count + 1 if now_s - last_s < FORGET_AFTER_S else 1
        self._counts[job], self.broken[job] = (count, now_s), describe(error)
        if count <= ERRORS_TO_FAIL:  # A run that has ended may go on raising whenever its files are reviewed.
            self._emit(LogBug(run, error))

    def start_afresh(self, job: str, why: str) -> None:
        """As after an exception, but it is not held against the job."""
        self.broken.setdefault(job, why)

    def settle(self, ledger: Ledger) -> Changes:
        """Give up the attempts of each broken job, or end the job, until the commit is full."""
        changes: Changes = {}
        while self.broken and size_of_commit(changes) <= COMMIT_BYTES:
            error = self.broken.pop(name := next(iter(self.broken)))
            with self.tolerate("the jobs that have raised"):
                if name in ledger.runs and ledger.job(name).phase in UNFINISHED:
                    changes |= self._settled(ledger, name, error)
        return changes

    def _settled(self, ledger: Ledger, name: str, error: str) -> Changes:
        count, _ = self._counts.get(name, (0, 0.0))
        if count < ERRORS_TO_FAIL:
            with suppress(Refused):  # The job is too large to be taken up afresh.
                draft = draft_job(ledger, name, self._clock.wall_s)
                for run in draft.runs:
                    run.update(plan=None)
                draft.record("error", reason=f"in the leader: {error}")
                return checked(draft.changes(ledger))
        self._counts.pop(name, None)
        _fail(draft := draft_job(ledger, name, self._clock.wall_s), error)
        return checked(draft.changes(ledger))


def _fail(draft: Draft | JobDraft, error: str) -> None:
    draft.end(
        "failed",
        f"the leader cannot manage it: {error}.\n  To fix: this is a bug in bondchain. Please report "
        f"it, with the leader's log. {WHAT_IS_KEPT}",
    )


def size_of_commit(changes: Changes) -> int:
    return sum(len(key) + len(value or b"") for key, value in changes.items())


def checked(changes: Changes) -> Changes:
    """One job's changes. Any that could not be written, or not be read back, would stop every leader."""
    if (size_bytes := size_of_commit(changes)) > MOST_JOB_BYTES:
        raise Refused(
            f"that would rewrite {size_bytes / 2**20:.0f} MiB of the store, which is too much at once"
        )
    if changes:
        Ledger().apply(changes)
    return changes
