"""Noticing that the store is behind the disks, as one is that was put back from a backup.

To such a store, all that was saved after the backup looks like the leavings of attempts that died. So the
ledger counts the commits that change what is saved or carry out commands, and each data folder has a mark of
the last count. It also names the last job, so that a backup gives out no id again:

    identity/progress-<term>-<count>-job<number>/...

The term's name is random, as a restored store counts through the same numbers again. A folder is *ahead* if
it has a mark that this store has never made. Nothing is deleted there until the ledger lists its unknown
checkpoints and points as *spared*. Those go only when their job is deleted.

A mark follows its commit, and the power may fail in between. So the leader also *notes* each count on its own
disk, outside the store, before it tells anybody of that commit. If a coordinator's note is above the store's
count, every folder is ahead. The count then jumps over the note, and a folder gets the new count only once it
has been gone through. So one that returns late is still known by its old mark.
A note also has its term's name, and so is known to be ahead even if the store has counted past it since.

No list of folders is enough, though. The newer store may need checkpoints that this one knows too, and files
may be out of sight. So each time the store is found behind, the jobs that it has become *shared*. All their
points stay, and all their checkpoints up to a serial that no store has reached. Their runs go on from there.
"""

import re
from collections.abc import Iterator

from msgspec import msgpack
from msgspec.structs import replace

from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.effects import Elected
from bondchain.protocol.files import MARKS, PROGRESS, folder_of, is_sound, job_number, job_of, run_of
from bondchain.protocol.ledger import Changes, Cluster, Ledger, run_key, saved_key
from bondchain.protocol.lineage_entry import Lineage

REMEMBERED_TERMS = 256  # In the key that each term rewrites. Older ones are in keys that never change.
FIRST_FILES_WITHIN_S = 3.0  # A new folder that has none by then gets marks of progress all the same.
SERIAL_GAP = 10**9  # More checkpoints than any run makes.
_PROGRESS_MARK = re.compile(rf"{PROGRESS}(\w+)-(\d{{1,18}})(?:-job(\d{{1,9}}))?/.*", re.ASCII)
_SAVED_KINDS = "checkpoint-", "begun-", "points"


class LineageWatch:
    def __init__(self, roster: Roster, elected: Elected) -> None:
        self._roster, self._ledger = roster, elected.ledger
        self._term = f"{elected.term}_{elected.fresh_id[:16]}"
        # By machine: the marks that put it ahead, and the folders that it had to spare when they were found.
        self._findings: dict[str, tuple[list[str], set[str]]] = {}
        self._terms_ahead: set[str] = set()  # Those of these marks.
        self._first_count, self._own_note = elected.ledger.progress[1], elected.noted_count
        self._own_noted_term = elected.noted_term
        last_run, unnoted_job = elected.ledger.cluster.last_run, elected.unnoted_job
        is_note_lost = unnoted_job > 0 and last_run <= unnoted_job and not elected.is_in_one_folder
        self._was_doubted = is_note_lost or elected.noted_job > last_run

    @property
    def may_be_a_backup(self) -> bool:
        """The note of the last job does not vouch for this store, or once did not."""
        return self._was_doubted or self._ledger.cluster.has_skipped_ids

    @property
    def _next_count(self) -> int:
        return max(self._ledger.progress[1], self._own_note, self._roster.posted_count) + 1

    @property
    def _behind_count(self) -> int:
        """A folder is ahead unless its mark has reached this count. A blank store is behind nothing."""
        is_behind = 0 < self._first_count < max(self._own_note, self._roster.posted_count)
        recorded = self._ledger.lineage.behind_count
        is_news = (is_behind and recorded <= self._first_count) or (self._first_count and self._unmet_notes)
        return self._next_count if is_news else recorded

    @property
    def _unmet_notes(self) -> dict[str, int]:
        """The notes of commits that this store has never made, unless it has dealt with them. By term."""
        met = self._ledger.lineage.met_notes
        notes = sorted([(self._own_noted_term, self._own_note), *self._roster.posted_notes.values()])
        return {
            term: count
            for term, count in notes
            if term and count > max(self._last_count_of(term), met.get(term, 0))
        }

    def _last_count_of(self, term: str) -> int:
        ledger = self._ledger
        if term == ledger.progress[0]:
            return ledger.progress[1]
        return ledger.lineage.terms.get(term, ledger.old_terms.get(term, 0))

    @property
    def _has_news(self) -> bool:
        """The ledger's lineage has yet to be told of this term, or of a note or a mark that is ahead."""
        return self._ledger.progress[0] != self._term or self._is_newly_behind

    @property
    def _is_newly_behind(self) -> bool:
        lineage = self._ledger.lineage
        by_note = self._behind_count > lineage.behind_count or bool(self._unmet_notes)
        return by_note or not self._terms_ahead.issubset(lineage.met_terms)

    def counted(self, changes: Changes, are_commands: bool) -> Changes:
        """These changes, with the count that they bring."""
        does_save = any(key.startswith((saved_key(""), Ledger.LINEAGE_KEY)) for key in changes)
        if not (does_save or self._is_a_decision(changes, are_commands)):
            return changes
        abandoned = self._abandoned_shared_jobs(changes)
        if (self._has_news or abandoned) and Ledger.LINEAGE_KEY not in changes:
            changes = changes | self._lineage_with(abandoned)
        return changes | {Ledger.PROGRESS_KEY: msgpack.encode((self._term, self._next_count))}

    def _abandoned_shared_jobs(self, changes: Changes) -> set[str]:
        """Those that go as unconfirmed uploads. A newer store may have confirmed them, so the files stay."""
        ledger = self._ledger
        erased = (key.removeprefix(run_key("")) for key, value in changes.items() if value is None)
        jobs = (
            ledger.job(job_of(run)) for run in erased if run in ledger.runs and ledger.lineage.shares(run)
        )
        return {job.id for job in jobs if job.phase == "staging" and not job.event}

    def skip_shared_serials(self, draft: Draft) -> None:
        """So that the run's next checkpoints are this store's alone, and can go in the usual way."""
        lineage = self._ledger.lineage
        if lineage.shares(draft.run.id) and draft.run.checkpoint_serial < lineage.last_shared_serial:
            draft.update(checkpoint_serial=lineage.last_shared_serial)

    def _is_a_decision(self, changes: Changes, are_commands: bool) -> bool:
        """Commands, and the return of a machine. A blank store counts nothing, as it may be a stand-in."""
        before, entry = self._ledger.cluster, changes.get(f"{Ledger.PREFIX}cluster")
        declares = bool(entry and msgpack.decode(entry, type=Cluster).machines != before.machines)
        return before.last_run > 0 and (declares or are_commands)

    def spare_what_is_ahead(self) -> Changes:
        """Each folder is gone through once, or every checkpoint that is under way would be spared."""
        for name, machine in self._roster.machines.items():
            if machine.is_listed and machine.is_complete and (marks := self._marks_ahead(machine)):
                if name not in self._findings or not set(marks) <= set(self._findings[name][0]):
                    self._findings[name] = marks, self._unknown_folders(machine)
                    self._terms_ahead |= {at[0] for mark, at in _marks(machine).items() if mark in marks}
                if not self._is_spared(name, marks):
                    return self._lineage_with(self._findings[name][1])
        return {}

    def mark_to_write(self, name: str, machine: KnownMachine) -> str:
        """The folder for the newest count, unless the machine has it, or its own folder is not known as ours.

        A folder that also holds the runs of a lost store never gets our store's mark, but needs this one.
        """
        term, count = self._ledger.progress
        is_known = self._ledger.cluster.marks.get(name) in machine.marks
        is_known &= self._roster.clock.now_s - machine.marked_s > FIRST_FILES_WITHIN_S
        is_ours = machine.stores or self._ledger.copy_counts[name] or is_known
        is_due = count and machine.is_listed and is_ours and not machine.guest
        if self._is_unmarked(machine) and not self._is_spared(name, self._marks_ahead(machine)):
            return ""
        is_there = any(is_sound(mark) and at == (term, count) for mark, at in _marks(machine).items())
        last_job = max(self._ledger.cluster.last_run, last_marked_job(machine))  # The old mark will go.
        return f"{PROGRESS}{term}-{count}-job{last_job}" if is_due and not is_there else ""

    def may_tidy(self, name: str, machine: KnownMachine) -> bool:
        """Nothing goes from a folder that is ahead until the ledger says what to spare."""
        if self._roster.awaits_a_post:
            return False
        return not (ahead := self._marks_ahead(machine)) or self._is_spared(name, ahead)

    def _marks_ahead(self, machine: KnownMachine) -> list[str]:
        """An old mark that counts as ahead only because of a note is given by its count."""
        by_note = [str(_marked_count(machine))] if self._is_unmarked(machine) else []
        return by_note + [
            mark for mark, (term, count) in _marks(machine).items() if count > self._last_count_of(term)
        ]

    def _is_unmarked(self, machine: KnownMachine) -> bool:
        """The store has been found behind a note, and the folder has had no mark since."""
        return not machine.guest and _marked_count(machine) < self._behind_count

    def dead_marks(self, name: str, machine: KnownMachine) -> tuple[str, ...]:
        """Their folders. A mark that is ahead stays until a newer one tells an older backup the same."""
        marks, ahead = _marks(machine), self._marks_ahead(machine)
        own = [at for mark, at in marks.items() if is_sound(mark) and mark not in ahead]
        newest_term, newest_count = max(own, key=lambda at: at[1], default=("", 0))
        dead = [mark for mark, (_, count) in marks.items() if mark not in ahead and count < newest_count]
        if ahead and newest_term == self._term and self._is_spared(name, ahead):
            dead += [mark for mark in ahead if mark in marks]
        return tuple(sorted(set(map(folder_of, dead))))

    def _is_spared(self, machine: str, marks: list[str]) -> bool:
        found, folders = self._findings.get(machine, ([], set()))
        is_listed = all(each in self._ledger.lineage.spared for each in folders if self._stays(each))
        return is_listed and set(marks) <= set(found) and not self._has_news

    def _unknown_folders(self, machine: KnownMachine) -> set[str]:
        """The files of a job that the store does not know are left alone anyway.

        One that it has erased is spared whole and for good. It may have passed for an abandoned upload.
        """
        erased = {run for run in machine.files.runs() if self._ledger.was_deleted(job_number(run))}
        folders = set()
        for run in filter(self._has_job, machine.files.runs()):
            known = self._ledger.saved[run].copies if run in self._ledger.saved else {}
            folders |= {folder_of(name) for name in machine.files.of_run(run) if name not in known}
        return erased | {folder for folder in folders if folder.partition("/")[2].startswith(_SAVED_KINDS)}

    def _has_job(self, name: str) -> bool:
        return job_of(run_of(name)) in self._ledger.runs

    def _stays(self, spared: str) -> bool:
        return spared == run_of(spared) or self._has_job(spared)

    def _lineage_with(self, folders: set[str]) -> Changes:
        lineage, (term, count) = self._ledger.lineage, self._ledger.progress
        terms, moved = lineage.terms | {term: count}, Changes()
        if len(terms) > REMEMBERED_TERMS:
            moved[f"{Ledger.OLD_TERMS_PREFIX}{count}"] = msgpack.encode(terms)
            terms = dict([*terms.items()][-((REMEMBERED_TERMS + 1) // 2) :])
        spared = dict.fromkeys(filter(self._stays, [*lineage.spared, *sorted(folders)]))
        new = replace(
            self._with_all_jobs_shared() if self._is_newly_behind else lineage, terms=terms, spared=spared
        )
        return moved | {Ledger.LINEAGE_KEY: msgpack.encode(new)}

    def _with_all_jobs_shared(self) -> Lineage:
        """The date is in the serial, so a backup that is put back twice gives out other serials each time."""
        lineage, wall_ms = self._ledger.lineage, max(0, int(1000 * self._roster.clock.wall_s))
        return replace(
            lineage,
            behind_count=self._behind_count,
            met_notes=lineage.met_notes | self._unmet_notes,
            met_terms=tuple(sorted(self._terms_ahead.union(lineage.met_terms))),
            last_shared_job=self._ledger.cluster.last_run,
            last_shared_serial=lineage.last_shared_serial + SERIAL_GAP + wall_ms,
        )


def _parsed_marks(machine: KnownMachine) -> Iterator[re.Match[str]]:
    """What a guest has does not count, so none is sought there."""
    return filter(None, map(_PROGRESS_MARK.fullmatch, () if machine.guest else machine.files.of_run(MARKS)))


def _marks(machine: KnownMachine) -> dict[str, tuple[str, int]]:
    """Each with its term and its count."""
    return {each[0]: (each[1], int(each[2])) for each in _parsed_marks(machine)}


def last_marked_job(machine: KnownMachine) -> int:
    """The machines that have that job's files may all be off."""
    return max((int(mark[3] or 0) for mark in _parsed_marks(machine)), default=0)


def _marked_count(machine: KnownMachine) -> int:
    return max((count for _, count in _marks(machine).values()), default=0)


def count_of(changes: Changes) -> int:
    """What to note once these changes are committed. 0 if they are not counted."""
    return _progress_of(changes)[1]


def term_of(changes: Changes) -> str:
    """The name to note with that count."""
    return _progress_of(changes)[0]


def _progress_of(changes: Changes) -> tuple[str, int]:
    progress = changes.get(Ledger.PROGRESS_KEY)
    return msgpack.decode(progress, type=tuple[str, int]) if progress else ("", 0)


def why_behind(roster: Roster, run: str) -> str:
    """Empty unless files of the run's job are spared."""
    if job_of(run) not in roster.spared_jobs:
        return ""
    return (
        "the store is older than the data folders: it lacks files that this run had saved, as a backup does. "
        "They stay until the run is deleted. If you have the newer store, stop the cluster and put it back"
    )
