"""Drafts: changes to the ledger that are not committed yet.

The leader never changes an entry. It drafts a new one, together with the events of the history that tell of
the change, and `changes` turns all that into keys for one commit. A plain job is drafted as its run, by a
`Draft`. A job with several members has a `JobDraft`, which holds a `Draft` for each.

Only a newer result, or deleting the job, takes a finished result away. So a job that has been done is never
`cancelled`. If it is cancelled or fails, it goes back to that result, if need be without its kept state. If
a reading or the circuit is missing, it is `failed` and keeps the rest, until that turns up or is made again.
"""

from collections.abc import Iterable, Mapping
from typing import Any, Generic, Literal, TypeVar, get_args

from msgspec import UNSET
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
    Spec,
    files_of,
    history_key,
    job_key,
    run_key,
    saved_key,
    timeline_key,
)
from bondchain.results.policies import Decision
from bondchain.system.shortage import as_json, packed

# A history keeps its first events and its last. Those between are dropped.
HISTORY_LENGTH = 10_000  # Of the last events. The first are a fifth as many, within the first block.
HISTORY_BLOCK_BYTES, HISTORY_BLOCKS = 2**22, 16  # Of the last, too. A checkpoint's event may have 260 KB.

# The entries of a job's runs are rewritten about so many bytes at a time, as the store limits a commit.
PORTION_BYTES, ENDED_AT_ONCE_BYTES = 2**21, 2**24
SITE_BYTES, FILE_BYTES = 5, 250  # What an entry takes to name a site, and a file with its holders.

EXTENSION_FAILED = "its extension failed"
REPAIR_WAS_CANCELLED = "it was cancelled before it had made up for a lost file; submit it again to resume"

Ending = Literal["accepted", "cancelled", "failed"]  # Of an extension that adds nothing to its job's result.
AnyEntry = TypeVar("AnyEntry", bound=LedgerEntry)


class _EntryDraft(Generic[AnyEntry]):
    """Changes to an entry, to be committed together with the history that tells of them."""

    def __init__(self, entry: AnyEntry, wall_s: float) -> None:
        self.entry, self.wall_s = entry, wall_s
        self._committed_event = entry.event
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
        if len(block_ends) > HISTORY_BLOCKS:
            self._drop_events(block_ends[1], HISTORY_LENGTH // 5)
            block_ends = block_ends[:1] + block_ends[2:]
        self.update(history_bytes=total_bytes, block_ends=block_ends)

    def shorten_history(self, length: int) -> None:
        self._drop_events(self.entry.event - length, length // 5)

    def _drop_events(self, last: int, most_first: int) -> None:
        """All up to the serial `last`, but for the first few and for those of this very commit."""
        entry, (before, after) = self.entry, self.entry.kept_events
        kept_first = min(most_first, *([len(before)] if entry.forgotten else entry.block_ends[:1] or [last]))
        last = max(min(last, self._committed_event), after.start - 1)
        if dropped := [*before[kept_first:], *range(max(after.start, kept_first + 1), last + 1)]:
            self.extra |= dict.fromkeys(history_key(entry.id, serial) for serial in dropped)
            self.update(kept_first=kept_first, forgotten=entry.forgotten + len(dropped))

    def end(self, phase: Phase, reason: str = "") -> None:
        self.update(phase=phase, reason=reason, held=False, ended_at=self.wall_s)
        self.record(phase, **({"reason": reason} if reason else {}))

    def reopen(self, phase: Phase = "active") -> None:
        self.update(phase=phase, reason="", ended_at=None)

    def cut_short(self, spec: Spec) -> None:
        """The job gets less than its last command asked for. So it no longer answers a repeat of that."""
        self.update(spec=replace(spec, command_digest=UNSET))

    def _tell_of(self, ending: Ending, reason: str) -> str:
        """Record how an extension has ended, and give the reason that its job has from then on."""
        if ending == "accepted":
            self.record("accepted")
            return ""
        self.record(f"extension_{ending}", **({"reason": reason} if reason else {}))
        return f"{EXTENSION_FAILED}: {reason}" if ending == "failed" else "its extension was cancelled"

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
        names = [*self.run.kept_inputs, *files_of(saved.manifests), *saved.point_files]
        names += [each.file for each in saved.begun]
        saved = replace(saved, copies={name: known[name] for name in names if name in known})
        saved = replace(saved, furthest_layer=max(saved.furthest_layer, saved.newest_layer))
        self.saved = replace(saved, given_up=_not_made_up_for(self.saved, saved))

    @property
    def has_checkpoints(self) -> bool:
        given_up = self.saved.given_up
        return bool(self.saved.manifests or given_up.manifests or any(f.manifests for f in given_up.forks))

    def drop_checkpoints(self) -> None:
        """Of a member. Those that were given up go too, since nobody would want them back."""
        if self.has_checkpoints and self.run.phase == "cancelled":
            self.record("cancelled")  # Until now it was only parked.
        forks = tuple(replace(each, manifests=(), needs_state=False) for each in self.saved.given_up.forks)
        self.save(manifests=(), given_up=replace(self.saved.given_up, manifests=(), forks=forks))

    def forget_given_up_work(self) -> None:
        """Of a member that its job's result does not need. Nothing would ever replace the damaged files."""
        if self.saved.given_up.has_work:
            self.save(given_up=replace(self.saved.given_up, manifests=(), points=(), forks=()))

    def has_inputs(self, names: Iterable[str]) -> bool:
        """A job's first run keeps the inputs for all."""
        return self.saved.copies.keys() >= set(names)

    def holders_of(self, name: str) -> tuple[str, ...]:
        """Of one of the run's saved files, or of its job's inputs."""
        return self.saved.copies.get(name, ())

    @property
    def was_done(self) -> bool:
        return self.saved.given_up.done_at is not None

    @property
    def has_all_readings(self) -> bool:
        """Of a run in batches: every small member that is wanted is in a saved one."""
        if not (self.run.spec.inputs.is_in_batches and (outline := self.run.spec.outline)):
            return self.saved.is_read
        saved = {number for each in self.saved.batches for number in range(*each.batch)}
        return saved.union(outline.large).issuperset(outline.wanted_members)

    @property
    def is_being_extended(self) -> bool:
        """It was done, and has been given more shots."""
        return bool((outline := self.run.spec.outline) and outline.wanted_before)

    @property
    def has_whole_result(self) -> bool:
        """It was done, and could be so again at once, though perhaps without its state."""
        has_circuit = not self.is_whole_job or self.has_inputs(self.run.program_and_request)
        return self.was_done and self.has_all_readings and has_circuit and not self.is_being_extended

    @property
    def lacks_state(self) -> bool:
        """Ask only once it has all its readings."""
        run, saved = self.run, self.saved
        return run.spec.keep_state and not run.gates_left_out and saved.newest_layer < saved.read_through

    def note_finished_form(self) -> None:
        """Call it before the run stops being done."""
        if self.run.phase == "done":
            self.save(given_up=replace(self.saved.given_up, done_at=self.run.ended_at))

    def finish_again(self) -> None:
        """This needs no nodes, so it also works for a run whose arithmetic no machine has any more."""
        done_at = self.saved.given_up.done_at or self.wall_s
        self.end("done")
        self.update(ended_at=done_at, gates_done_at=min(self.run.gates_done_at or done_at, done_at))

    def end(self, phase: Phase, reason: str = "") -> None:
        """A failed run keeps its checkpoints, so that submitting it again resumes it."""
        if self.is_being_extended and phase != "done":
            self.go_back("failed" if phase == "failed" else "cancelled", reason)
            return
        if phase == "done" and (outline := self.run.spec.outline):
            assert self.has_all_readings, f"{self.run.id} would be done without some of its members"
            if self.is_being_extended:
                self.update(spec=self.run.spec.wanting(outline.wanted_members, wanted_before=UNSET))
        if self.is_whole_job and phase != "done":
            self.note_finished_form()
            if self.was_done:
                self._forget_new_arithmetic()
            if self.has_whole_result:
                self.record("without_state", reason=reason or REPAIR_WAS_CANCELLED)
                self.finish_again()
                return
            if self.was_done:
                phase, reason = "failed", reason or REPAIR_WAS_CANCELLED
        super().end(phase, reason)
        self.update(plan=None)
        given_up = self.saved.given_up
        if phase != "failed":
            self.save(begun=(), given_up=replace(given_up, forks=(), begun=(), done_at=None))
            self.drop_all_but_kept_state()
        elif self.was_done and given_up.forks:  # Its result is worth having back even without the state.
            forks = tuple(replace(each, needs_state=False) for each in given_up.forks)
            self.save(given_up=replace(given_up, forks=forks))

    def go_back(self, ending: Ending, reason: str = "") -> None:
        """End an extension, and return to the shots that the run had."""
        run, outline = self.run, self.run.spec.outline
        assert outline
        before = replace(outline, wanted=outline.wanted_before).wanted_members
        self.cut_short(run.spec.wanting(before, wanted_before=UNSET))
        why = self._tell_of(ending, reason)
        self._forget_new_arithmetic()
        if self.has_whole_result:
            self._undo_unused_move()
            self.finish_again()
            self.update(reason=why)
        elif run.phase == "active" and self.has_inputs(run.input_names):  # It goes on making up for a loss.
            self.update(plan=None, held=False, reason="")
        else:
            self.end("failed", reason)

    def _forget_new_arithmetic(self) -> None:
        """The owner's word was about the work that ends here. The run itself notes what it has moved to."""
        self.update(wants_new_arithmetic=False, moved_to=None)

    def _undo_unused_move(self) -> None:
        """If all its shots were saved before it last changed its arithmetic, it is bound to theirs again."""
        earlier, outline = self.run.earlier, self.run.spec.outline
        assert outline
        if earlier:
            saved_before = {number for batch in earlier[-1].batches for number in range(*batch)}
            if saved_before.issuperset(outline.wanted_members):
                self.update(arithmetic=earlier[-1].fingerprint, earlier=earlier[:-1])

    def drop_all_but_kept_state(self) -> None:
        """For a run that has ended. One that lacks its state keeps its way there, for the next try."""
        keeps_state = self.run.phase == "done" and self.run.spec.keep_state
        if not (keeps_state and self.lacks_state):
            kept = self.saved.manifests[:1] if keeps_state else ()
            self.save(manifests=kept, given_up=replace(self.saved.given_up, manifests=()))

    def park(self) -> None:
        """Stop a member that its job does not need just now. It keeps all its work until the job ends."""
        self.record("member_parked" if self.has_checkpoints else "cancelled")
        self.update(phase="cancelled", reason="", held=False, plan=None, ended_at=self.wall_s)

    def changes(self, ledger: Ledger) -> Changes:
        changes = dict(self.extra)
        if not ledger.runs.holds(self.run.id, self.run):
            changes[run_key(self.run.id)] = bytes(packed(self.run))
        if not ledger.saved.holds(self.run.id, self.saved):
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

    def holders_of(self, name: str) -> tuple[str, ...]:
        return super().holders_of(name) or self._job.runs[0].saved.copies.get(name, ())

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
    def was_done(self) -> bool:
        return self.entry.finished_form is not None

    @property
    def is_being_extended(self) -> bool:
        return self.entry.is_being_extended

    @property
    def has_whole_result(self) -> bool:
        """It could be done at once, as it was before, though perhaps without its state."""
        if not self.runs[0].has_inputs(self.entry.inputs_of_result):
            return False
        if (form := self.entry.finished_form) is None:
            return self.are_done(self.entry.decision)
        has_same_members = form.spec.outline == self.entry.spec.outline  # No shot has been set apart since.
        return has_same_members and all(self.members[each].has_all_readings for each in form.decision.members)

    def are_done(self, decision: Decision) -> bool:
        done = {member for member, each in self.members.items() if each.run.phase == "done"}
        return decision.is_final and done.issuperset(decision.members)

    @property
    def lacks_state(self) -> bool:
        """That of its last result. Ask only if it has had one."""
        return self.members[(self.entry.finished_form or self.entry).decision.main].lacks_state

    @property
    def has_unjudged_rung(self) -> bool:
        """The rung under way has read its last point, and the policy has yet to hear of that."""
        climb = self.entry.decision.climb
        under_way = self.members.get(climb.rung_under_way) if climb and climb.rung_under_way else None
        return under_way is not None and under_way.saved.is_read

    def note_finished_form(self) -> None:
        """Call it before the job stops being done."""
        if (job := self.entry).phase == "done":
            self.update(finished_form=FinishedForm(job.spec, job.decision, job.ended_at, job.reason))

    def reopen(self, phase: Phase = "active") -> None:
        self.note_finished_form()
        super().reopen(phase)

    def finish_again(self) -> None:
        """For a job that `has_whole_result`, and is not being extended. This needs no nodes and no policy."""
        form = self.entry.finished_form or self.entry
        self.update(decision=form.decision)
        for member in form.decision.members:
            if self.members[member].run.phase != "done":
                self.members[member].finish_again()
        self.end("done")
        self.update(ended_at=form.ended_at or self.wall_s)

    def end(self, phase: Phase, reason: str = "") -> None:
        """Of a job that was done, only what it has been doing since fails or is cancelled."""
        self.note_finished_form()
        form = self.entry.finished_form
        if phase == "done":
            self._finish(form.reason if form and not self.entry.is_being_extended else "")
        elif form and self.entry.is_being_extended:
            self.go_back("failed" if phase == "failed" else "cancelled", reason)
        elif form and self.has_whole_result:
            if self.lacks_state:
                self.record("without_state", reason=reason or REPAIR_WAS_CANCELLED)
            self.finish_again()
        else:
            if form:
                phase, reason = "failed", reason or REPAIR_WAS_CANCELLED
            self.end_runs(phase, reason)
            super().end(phase, reason)

    def _finish(self, reason: str) -> None:
        self.end_runs("done")
        super().end("done")
        self.update(reason=reason, finished_form=None, is_being_extended=False, wants_new_arithmetic=False)
        arithmetics = [self.members[member].run.arithmetic for member in self.entry.decision.members]
        self.entry = self.entry.bound_as_its_result(arithmetics)

    def go_back(self, ending: Ending, reason: str = "") -> None:
        """After a failure the further runs keep their checkpoints, so that extending again resumes them."""
        form, why = self.entry.finished_form, self._tell_of(ending, reason)
        assert form
        self.update(spec=form.spec, decision=form.decision, finished_form=replace(form, reason=why))
        self.update(held=False, is_being_extended=False, has_new_policy=False, wants_new_arithmetic=False)
        self.update(bars_have_decided=form.spec.trusts_bars)
        arithmetics = [self.members[member].run.arithmetic for member in form.decision.members]
        self.entry = self.entry.bound_as_its_result(arithmetics)
        for member, draft in self.members.items():
            draft.update(held=False)
            if member == form.decision.main:
                continue
            is_needed = member in form.decision.members
            if ending != "failed" or is_needed:
                draft.update(spec=replace(draft.run.spec, keep_state=False))
                if not is_needed or draft.saved.is_read:  # Or else it goes on.
                    draft.drop_checkpoints()
            if draft.run.phase in ("done", "cancelled"):
                continue
            if not is_needed:
                draft.park()
            elif draft.saved.is_read:  # It ran again only for its state.
                draft.finish_again()
        if self.entry.phase == "staging":  # It had failed before, and its circuit may still be lost.
            self.end("failed", f"{why}; submit it again to resume")
        elif self.are_done(form.decision):
            self.finish_again()
        else:  # It has lost a file meanwhile, and computes that again.
            self.reopen()

    def end_runs(self, phase: Phase, reason: str = "") -> None:
        """End those that could still go on, and drop the checkpoints that nobody can want any more.

        If their entries are too large for one commit, some are left for when `jobs.follow_runs` next looks.
        """
        size_bytes = 0
        for member, draft in self.members.items():
            if draft.run.phase not in ("done", "cancelled", phase):
                if phase == "done":
                    draft.park()
                elif size_bytes > ENDED_AT_ONCE_BYTES:
                    return
                else:
                    draft.end(phase, reason)
                    size_bytes += len(packed((draft.run, draft.saved)))
            gives_final_state = phase == "done" and member == self.entry.decision.main
            is_wanted = phase == "failed" or gives_final_state
            is_wanted |= phase == "done" and self._is_left_by_a_failed_extension(member)
            if draft.has_checkpoints and not is_wanted:
                draft.update(spec=replace(draft.run.spec, keep_state=False))
                draft.drop_checkpoints()

    def _is_left_by_a_failed_extension(self, member: int) -> bool:
        """Its checkpoints stay for the next try, also if the job has had to make up for a loss since."""
        job = self.entry
        has_failed = (job.finished_form or job).reason.startswith(EXTENSION_FAILED)
        has_failed |= job.spec.has_met_the_memory
        return has_failed and not job.is_being_extended and member not in job.decision.members

    def changes(self, ledger: Ledger) -> Changes:
        changes = dict(self.extra)
        for draft in self.members.values():
            changes |= draft.changes(ledger)
        if not ledger.jobs.holds(self.entry.id, self.entry):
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
    keys = [history_key(job.id, serial) for serials in job.kept_events for serial in serials]
    for run in job.runs.values() if isinstance(job, Job) else [job.id]:
        keys += [run_key(run), saved_key(run), timeline_key(run)]
    return dict.fromkeys([*keys, *block_keys, job_key(job.id)])
