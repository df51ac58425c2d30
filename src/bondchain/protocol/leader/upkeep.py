"""Looking after the files of all runs: saving what is submitted, and repairing what is saved.

A run is *staging* from its submission until its inputs are on enough machines. Only then is it confirmed.
Most inputs come from its upload. A state that another job has kept comes from the machines that hold it.
From then on its files are reviewed, often while it is under way, and otherwise when the scrubber comes round.
If it is submitted again, that upload replaces the inputs that are missing, and the run keeps its phase.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple
from zlib import crc32

from bondchain.protocol.cluster.losses import missing_inputs
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S, Replicator
from bondchain.protocol.cluster.review import Review
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.scrubbing import Scrubber
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.files import input_name, size_of
from bondchain.protocol.ledger import UNFINISHED, Ledger, Run
from bondchain.protocol.names import job_of
from bondchain.schemas.shards import content_of

REVIEW_EVERY_S = 0.5  # Of one run's files, unless some are being repaired.
UPLOAD_LASTS_S = 60.0  # And the time to copy it. By then the service has given up, and deleted it.
STAGING_LIMIT_S = 1800.0  # An upload that is never confirmed is forgotten after this.
OLD_AFTER_S = 14 * 24 * 3600.0  # A job that has been over for so long has this for its HISTORY_LENGTH:
OLD_HISTORY_LENGTH = 50
WRONG_DATE_LASTS_S = 24 * 3600.0  # Nothing is dropped for its age until the date has said so for this long.


class _StagedUpload(NamedTuple):
    folder: str  # On the leader's machine. Empty if the run was submitted to an earlier leader.
    since_s: float


class _LastLook(NamedTuple):
    at_s: float
    files_version: int  # The roster's, which changes with any machine's files.
    is_urgent: bool  # It has ordered a copy that somebody waits for, or without which a file is not safe.


class Upkeep:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger, self._clock = roster, ledger, roster.clock
        self._scrubber = Scrubber(roster, ledger)
        self.staging: dict[str, _StagedUpload] = {}
        self._mending: dict[str, _StagedUpload] = {}  # Of confirmed runs whose inputs are missing.
        self.replicators: dict[str, Replicator] = {}  # Of the runs on the last agenda, in its order.
        self._reviews: dict[str, _LastLook] = {}  # Only of those runs.
        self._old_since_s: dict[str, float] = {}

    def note_upload(self, run: Run, folder: str) -> None:
        if run.phase == "staging":
            self.staging[run.id] = _StagedUpload(folder, self._clock.now_s)
            if replicator := self.replicators.get(run.id):
                replicator.forget_checks()
        elif self._lacks_inputs(run.id):
            self._mending[run.id] = _StagedUpload(folder, self._clock.now_s)
            self.review_soon(run.id)

    def _lacks_inputs(self, job: str) -> bool:
        return job in self._ledger.runs and bool(missing_inputs(self._roster, self._ledger, job))

    def note_change(self, name: str, run: Run | None) -> None:
        if run and run.phase == "staging":
            self.staging.setdefault(name, _StagedUpload("", self._clock.now_s))
        else:
            self.staging.pop(name, None)
        if run and run.phase != "staging" and not run.plan:  # It may be due a third copy, and get no nodes.
            self._roster.machines.runs_that_lost_files[name] = None
            self.review_soon(name)
        if run is None:
            self._old_since_s.pop(name, None)

    def agenda(self, unfinished_jobs: Collection[str], under_way: Iterable[str]) -> list[str]:
        """The runs to look at now: those that are staging or under way, and a few of the others."""
        ledger = self._ledger
        agenda = {name: None for name in [*self.staging, *self._mending, *under_way] if name in ledger.runs}
        self._mending = {
            name: upload
            for name, upload in self._mending.items()
            if self._lacks_inputs(name) and self._is_at_hand(upload, ledger.runs[name])
        }
        busy = (name for name, replicator in self.replicators.items() if replicator.transfers)
        copying = [name for name in busy if name in ledger.runs and name not in agenda]
        repairing = [name for name in copying if name in self._reviews and self._reviews[name].is_urgent]
        agenda |= dict.fromkeys(self._scrubber.next_runs(unfinished_jobs, copying, repairing))
        self.replicators = {name: self._replicator(name) for name in agenda}
        self._reviews = {name: each for name, each in self._reviews.items() if name in agenda}
        return list(agenda)

    def stage(self, draft: Draft) -> None:
        """Confirm the run once its inputs are safe."""
        self._enter_rescued_copies(draft)
        run = draft.run
        originals = self._originals(run, self.staging[run.id])
        replicator = self._replicator(run.id)
        replicator.begin()
        if draft.saved.copies:  # A blank disk may take no file until those that it has lost are given up.
            Review(draft, self._roster, replicator).repair(is_unfinished=True)
        copies = replicator.secure_all(originals, run.number)
        may_have_old_copies = run.attempt or draft.saved.copies  # It had failed, and is submitted again.
        if copies and (not may_have_old_copies or replicator.check(copies)):
            draft.save(copies)
            draft.update(phase="active")
            draft.record("submitted", owner=run.spec.owner, name=run.spec.name)

    def _is_at_hand(self, upload: _StagedUpload, run: Run) -> bool:
        """Once the upload is gone, machines that are asked to copy it would be taken for late."""
        lasts_s = UPLOAD_LASTS_S + copying_s(run.input_names)
        return bool(upload.folder) and self._clock.waited_s(upload.since_s) <= lasts_s

    def _originals(self, run: Run, upload: _StagedUpload) -> dict[str, FileCopy | None]:
        originals: dict[str, FileCopy | None] = dict.fromkeys(run.input_names)
        if self._is_at_hand(upload, run):
            own_machine = self._roster.own_machine
            originals = {
                name: FileCopy(own_machine, f"{upload.folder}/{content_of(name)}") for name in originals
            }
        for content, source in run.spec.kept_contents().items():
            originals[input_name(run.id, content)] = self._kept_copy(source, content)
        return originals

    def _kept_copy(self, job: str, content: str) -> FileCopy | None:
        """Where that job has this shard. That machine makes the first new copy, from its own disk."""
        roster = self._roster

        def drawbacks(copy: FileCopy) -> tuple[bool, bool, int]:
            turn = crc32(f"{copy.machine} {content}".encode())
            return not roster.machines.counts(copy.machine), roster.is_backed_off(copy.machine), turn

        places = roster.machines.places(input_name(job, content))  # They have it under any name of that job.
        trusted = (copy for copy in places if not roster.machines.is_guest(copy.machine))
        return min(trusted, key=drawbacks, default=None)

    def is_abandoned(self, draft: Draft | JobDraft) -> bool:
        """The job was never confirmed, and its client has long since given up."""
        job = draft.entry
        if job.phase != "staging" or job.event:
            return False
        limit_s = STAGING_LIMIT_S + copying_s(job.spec.kept_contents())
        return self._clock.waited_s(self.staging[job.id].since_s) >= limit_s

    def review(self, draft: Draft, is_opening: bool) -> None:
        """Look after the run's saved files. If it is being opened, bring its program to this machine too."""
        name, roster = draft.run.id, self._roster
        if self._enter_rescued_copies(draft) and name not in self._reviews:
            return  # It may be on the agenda only for that, outside the limits on repairs.
        replicator, last = self._replicator(name), self._reviews.get(name)
        is_due = last is None or self._clock.now_s - last.at_s >= REVIEW_EVERY_S
        files_version = roster.machines.files_version
        a_copy_may_have_arrived = last and last.is_urgent and last.files_version != files_version
        if not (is_due or a_copy_may_have_arrived):
            return
        replicator.begin()
        review = Review(draft, roster, replicator)
        originals = self._originals(draft.run, self._mending[name]) if name in self._mending else None
        review.repair(self._ledger.job(job_of(name)).phase in UNFINISHED, originals)
        if is_opening:
            for file in draft.run.program_and_request:
                replicator.bring(file, roster.own_machine)
        self._reviews[name] = _LastLook(self._clock.now_s, files_version, bool(replicator.transfers))
        has_a_place = draft.run.plan or self._scrubber.may_make_spare_copies(name)
        if has_a_place and not roster.machines.are_last_copies_moving:
            review.add_spare_copies()
        if replicator.transfers and not draft.run.plan:
            self._scrubber.note_copying(name)

    def _enter_rescued_copies(self, draft: Draft) -> bool:
        """Returns whether there were any. The machines that are leaving stay named, as they may come back."""
        rescued, copies = self._roster.machines.rescued.pop(draft.run.id, {}), draft.saved.copies
        added = {
            name: (*new, *copies[name])
            for name, new in rescued.items()
            if name in copies and set(new).isdisjoint(copies[name])
        }
        if added:
            draft.save(copies=added)
        return bool(rescued)

    def review_soon(self, run: str) -> None:
        self._reviews.pop(run, None)

    def shorten_old_history(self, draft: Draft | JobDraft) -> None:
        job, now_s = draft.entry, self._clock.now_s
        is_old = job.ended_at is not None and draft.wall_s - job.ended_at > OLD_AFTER_S
        if not is_old or job.event - job.forgotten <= OLD_HISTORY_LENGTH * 6 // 5:
            self._old_since_s.pop(job.id, None)
        elif now_s - self._old_since_s.setdefault(job.id, now_s) > WRONG_DATE_LASTS_S:
            draft.shorten_history(OLD_HISTORY_LENGTH)

    def _replicator(self, run: str) -> Replicator:
        if run not in self.replicators:
            self.replicators[run] = Replicator(self._roster)
        return self.replicators[run]


def copying_s(names: Iterable[str]) -> float:
    return sum(map(size_of, names)) / SLOWEST_COPY_BYTES_PER_S
