"""Drafts: changes to the ledger that are not committed yet.

The leader never changes an entry. It drafts a new one, together with the events of the history that tell of
the change, and `changes` turns all that into keys for one commit. A plain job is drafted as its run, by a
`Draft`. A job with several members has a `JobDraft`, which holds a `Draft` for each.
"""

from collections.abc import Iterable, Mapping
from typing import Any, Generic, TypeVar, get_args

from msgspec.structs import replace

from bondchain.protocol.ledger import (
    AttemptPlan,
    Changes,
    FinishedForm,
    GivenUp,
    Job,
    Ledger,
    LedgerEntry,
    Manifest,
    Phase,
    Run,
    Saved,
    files_of,
    history_key,
    job_key,
    run_key,
    saved_key,
    timeline_key,
)
from bondchain.system.shortage import as_json, packed

HISTORY_LENGTH = 10_000  # Events kept for each job; older ones are dropped.
HISTORY_BLOCK_BYTES, HISTORY_BLOCKS = 2**22, 16  # Nor more bytes. A checkpoint's event may have 260 KB.

# The entries of a job's runs are rewritten about so many bytes at a time, as the store limits a commit.
PORTION_BYTES, ENDED_AT_ONCE_BYTES = 2**21, 2**24
SITE_BYTES, FILE_BYTES = 5, 250  # What an entry takes to name a site, and a file with its holders.

AnyEntry = TypeVar("AnyEntry", bound=LedgerEntry)


class _EntryDraft(Generic[AnyEntry]):
    """Changes to an entry, to be committed together with the history that tells of them."""

    def __init__(self, entry: AnyEntry, wall_s: float) -> None:
        self.entry, self.wall_s = entry, wall_s
        self.extra: Changes = {}  # Keys outside the ledger: of the history and the timeline.

    def update(self, **fields: Any) -> None:
        self.entry = replace(self.entry, **fields)

    def record(self, event: str, **fields: Any) -> None:
        """Add an event to the history."""
        serial = self.entry.event + 1
        self.update(event=serial)
        line = {"time": self.wall_s, "event": event, **fields}
        self.extra[history_key(self.entry.id, serial)] = encoded = as_json(line)
        self._count_history_bytes(len(encoded))
        self.shorten_history(HISTORY_LENGTH)

    def _count_history_bytes(self, size_bytes: int) -> None:
        """Events are dropped a block at a time, so that the size of each need not be remembered."""
        entry = self.entry
        total_bytes, block_ends = entry.history_bytes + size_bytes, entry.block_ends
        if total_bytes // HISTORY_BLOCK_BYTES > entry.history_bytes // HISTORY_BLOCK_BYTES:
            block_ends = (*block_ends, entry.event)
        if len(block_ends) >= HISTORY_BLOCKS:
            self.shorten_history(entry.event - block_ends[0])
            block_ends = block_ends[1:]
        self.update(history_bytes=total_bytes, block_ends=block_ends)

    def shorten_history(self, length: int) -> None:
        if serials := range(self.entry.forgotten + 1, self.entry.event - length + 1):
            self.extra |= dict.fromkeys(history_key(self.entry.id, serial) for serial in serials)
            self.update(forgotten=serials[-1])

    def end(self, phase: Phase, reason: str = "") -> None:
        self.update(phase=phase, reason=reason, held=False, ended_at=self.wall_s)
        self.record(phase, **({"reason": reason} if reason else {}))

    def reopen(self, phase: Phase = "active") -> None:
        self.update(phase=phase, reason="", ended_at=None)

    def tell_of_pause(self, reason: str) -> None:
        """With an empty reason, the pause is over. Only a change goes into the history."""
        if reason != self.entry.reason:
            self.update(reason=reason)
            if reason:
                self.record("paused", reason=reason)
            else:
                self.record("resumed")


class Draft(_EntryDraft[Run]):
    """Changes to one run, and to what it has saved."""

    is_whole_job = True  # It is no member of a job that has its own entry.

    def __init__(self, run: Run, saved: Saved, wall_s: float) -> None:
        super().__init__(run, wall_s)
        self.saved = saved

    @property
    def run(self) -> Run:
        return self.entry

    @property
    def runs(self) -> list["Draft"]:
        """So that it can stand for a plain job."""
        return [self]

    @property
    def plan(self) -> AttemptPlan:
        """Ask only while an attempt is under way."""
        assert self.run.plan is not None
        return self.run.plan

    def replan(self, **fields: Any) -> None:
        version = self.run.version + 1
        self.update(version=version, plan=replace(self.plan, version=version, **fields))

    def save(self, copies: Mapping[str, tuple[str, ...]] | None = None, **fields: Any) -> None:
        """Change what is saved, and forget the copies of files that are no longer part of it."""
        saved = replace(self.saved, **fields)
        known = {**saved.copies, **(copies or {})}
        names = [*self.run.input_names, *files_of(saved.manifests), *saved.point_files]
        names += [each.file for each in saved.begun]
        saved = replace(saved, copies={name: known[name] for name in names if name in known})
        saved = replace(saved, furthest_layer=max(saved.furthest_layer, saved.newest_layer))
        self.saved = replace(saved, given_up=_not_made_up_for(self.saved, saved))

    def drop_checkpoints(self, kept: tuple[Manifest, ...] = ()) -> None:
        """Those that were given up go too, since nobody would want them back."""
        self.save(manifests=kept, given_up=replace(self.saved.given_up, manifests=(), forks=()))

    def end(self, phase: Phase, reason: str = "") -> None:
        """A failed run keeps its checkpoints, so that submitting it again resumes it."""
        super().end(phase, reason)
        self.update(plan=None)
        if phase != "failed":
            keeps_state = phase == "done" and self.run.spec.keep_state
            self.drop_checkpoints(kept=self.saved.manifests[:1] if keeps_state else ())
            self.save(begun=(), given_up=replace(self.saved.given_up, begun=(), done_at=None))

    def changes(self, ledger: Ledger) -> Changes:
        changes = dict(self.extra)
        if self.run is not ledger.runs.get(self.run.id):
            changes[run_key(self.run.id)] = bytes(packed(self.run))
        if self.saved is not ledger.saved.get(self.run.id):
            changes |= ledger.saved_as(self.run.id, self.saved)
        return changes


def _not_made_up_for(before: Saved, saved: Saved) -> GivenUp:
    """What is given up, less all that the run has now saved again or got beyond."""
    given_up = saved.given_up
    if not (given_up.has_work or given_up.inputs):
        return given_up
    # An older checkpoint than the saved ones stays until the next, since the saved ones may be lost too.
    reached_layer = saved.newest_layer if saved.newest_layer > before.newest_layer else -1
    finished = {each.batch for each in saved.batches}
    progress = {each.batch: each.progress for each in saved.begun}

    def further_on(manifests: tuple[Manifest, ...]) -> tuple[Manifest, ...]:
        return tuple(each for each in manifests if each.layer > reached_layer)

    forks = (replace(each, manifests=further_on(each.manifests)) for each in given_up.forks)
    return replace(
        given_up,
        manifests=further_on(given_up.manifests),
        forks=tuple(each for each in forks if each.manifests or (each.is_read and not saved.is_read)),
        points=tuple(each for each in given_up.points if each.layer > saved.read_through),
        batches=tuple(each for each in given_up.batches if each.batch not in finished),
        begun=tuple(
            each
            for each in given_up.begun
            if each.batch not in finished and each.progress > progress.get(each.batch, (-1, -1))
        ),
        inputs=tuple(name for name in given_up.inputs if name not in saved.copies),
    )


class _MemberDraft(Draft):
    """A run whose events go into the history of its job."""

    is_whole_job = False

    def __init__(self, run: Run, saved: Saved, job: "JobDraft", member: int) -> None:
        super().__init__(run, saved, job.wall_s)
        self._job, self._member = job, member

    def record(self, event: str, **fields: Any) -> None:
        """Only the job is ever plainly "done", "failed" or "cancelled"."""
        is_an_end = event in get_args(Phase)
        self._job.record(f"member_{event}" if is_an_end else event, member=self._member, **fields)


class JobDraft(_EntryDraft[Job]):
    """Changes to a job and to the runs of its members."""

    def __init__(self, job: Job, runs: Iterable[tuple[Run, Saved]], wall_s: float) -> None:
        super().__init__(job, wall_s)
        self.members: dict[int, Draft] = {
            member: _MemberDraft(run, saved, self, member)
            for member, (run, saved) in zip(job.runs, runs, strict=True)
        }
        self._committed = {member: (each.run, each.saved) for member, each in self.members.items()}

    @property
    def runs(self) -> list[Draft]:
        return list(self.members.values())

    @property
    def is_full(self) -> bool:
        """Has so much changed that further runs should wait for the next commit?"""
        size_bytes = 0
        for member, draft in self.members.items():
            run, saved = self._committed.get(member, (None, None))
            if draft.run is not run or draft.saved is not saved:
                spec = draft.run.spec
                file_count = len(spec.inputs.start) + len(spec.inputs.bra) + len(draft.saved.copies)
                size_bytes += SITE_BYTES * spec.site_count + FILE_BYTES * file_count
        return size_bytes > PORTION_BYTES

    def add(self, member: int, run: Run) -> None:
        self.update(runs={**self.entry.runs, member: run.id})
        self.members[member] = _MemberDraft(run, Saved(), self, member)

    @property
    def is_being_extended(self) -> bool:
        form = self.entry.finished_form
        return form is not None and form.spec.ladder != self.entry.spec.ladder

    def note_finished_form(self) -> None:
        """A ladder that has only lost a file needs its form too, as it may be extended meanwhile."""
        job = self.entry
        if job.phase == "done" and job.spec.ladder:
            self.update(finished_form=FinishedForm(job.spec, job.decision, job.ended_at, job.reason))

    def reopen(self, phase: Phase = "active") -> None:
        self.note_finished_form()
        super().reopen(phase)

    def end(self, phase: Phase, reason: str = "") -> None:
        """Of a job that was done and is being extended, only the extension fails or is cancelled."""
        form, is_extended = self.entry.finished_form, self.is_being_extended
        if form and is_extended and phase != "done":
            self._go_back(form, phase, reason)
            return
        self.note_finished_form()
        self.end_runs(phase, reason)
        super().end(phase, reason)
        if phase != "failed":
            self.update(finished_form=None)
        if form and not is_extended and phase == "done":
            self.update(reason=form.reason)

    def _go_back(self, form: FinishedForm, phase: Phase, reason: str) -> None:
        """After a failure the further runs keep their checkpoints, so that extending again resumes them."""
        self.record(f"extension_{phase}", **({"reason": reason} if reason else {}))
        self.update(spec=form.spec, decision=form.decision, held=False)
        for member, draft in self.members.items():
            draft.update(held=False)
            if member == form.decision.main:
                continue
            if phase == "cancelled" or member in form.decision.members:
                draft.update(spec=replace(draft.run.spec, keep_state=False))
                if member not in form.decision.members or draft.saved.is_read:  # Or else it goes on.
                    draft.drop_checkpoints()
            if draft.run.phase in ("done", "cancelled"):
                continue
            if member not in form.decision.members:
                draft.record(phase)
                draft.update(phase="cancelled", reason="", plan=None, ended_at=self.wall_s)
            elif draft.saved.is_read:  # It ran again only for its state.
                draft.end("done")
        why = f"its extension failed: {reason}" if phase == "failed" else "its extension was cancelled"
        if self.entry.phase == "staging":  # It had failed before, and its circuit may still be lost.
            self.update(finished_form=replace(form, reason=why))
            self.end("failed", f"{why}; submit it again to resume")
        elif all(self.members[member].run.phase == "done" for member in form.decision.members):
            self.record("done")
            self.update(phase="done", reason=why, ended_at=form.ended_at, finished_form=None)
        else:  # It has lost a file meanwhile, and computes that again.
            self.update(finished_form=replace(form, reason=why))
            self.reopen()

    def end_runs(self, phase: Phase, reason: str = "") -> None:
        """End those that could still go on, and drop the checkpoints that nobody can want any more.

        If their entries are too large for one commit, some are left for when `jobs.follow_runs` next looks.
        """
        size_bytes = 0
        for member, draft in self.members.items():
            if draft.run.phase not in ("done", "cancelled", phase):
                if size_bytes > ENDED_AT_ONCE_BYTES and phase != "done":
                    return
                draft.end(phase, reason)
                size_bytes += len(packed((draft.run, draft.saved)))
            gives_final_state = phase == "done" and member == self.entry.decision.main
            is_wanted = phase == "failed" or gives_final_state
            is_wanted |= phase == "done" and self._is_left_by_a_failed_extension(member)
            if (draft.saved.manifests or draft.saved.given_up.manifests) and not is_wanted:
                draft.update(spec=replace(draft.run.spec, keep_state=False))
                draft.drop_checkpoints()

    def _is_left_by_a_failed_extension(self, member: int) -> bool:
        """Its checkpoints stay for the next try, also if the job has had to make up for a loss since."""
        form = self.entry.finished_form
        has_gone_back = form is not None and bool(form.reason) and not self.is_being_extended
        return has_gone_back and member not in self.entry.decision.members

    def changes(self, ledger: Ledger) -> Changes:
        changes = dict(self.extra)
        for draft in self.members.values():
            changes |= draft.changes(ledger)
        if self.entry is not ledger.jobs.get(self.entry.id):
            changes[job_key(self.entry.id)] = bytes(packed(self.entry))
        return changes


def draft_job(ledger: Ledger, name: str, wall_s: float) -> Draft | JobDraft:
    if name not in ledger.jobs:
        return Draft(ledger.runs[name], ledger.saved[name], wall_s)
    return JobDraft(ledger.jobs[name], [(run, ledger.saved[run.id]) for run in ledger.runs_in(name)], wall_s)


def erase(job: Job | Run, block_keys: Iterable[str] = ()) -> Changes:
    """The changes that remove a job from the store. They leave no tombstone.

    For a job that has ever run, give its `Ledger.block_keys`.
    """
    keys = [history_key(job.id, serial) for serial in range(job.forgotten + 1, job.event + 1)]
    for run in job.runs.values() if isinstance(job, Job) else [job.id]:
        keys += [run_key(run), saved_key(run), timeline_key(run)]
    return dict.fromkeys([*keys, *block_keys, job_key(job.id)])
