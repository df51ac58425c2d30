"""What shows that the store has been put back, so that a newer one may have saved more of a job.

Nothing need show it: a plain copy of the store has no note. So no file is ever erased for want of these
signs, unless its owner deletes the job. They tell where more care is worth its cost, and a store that has
never been put back shows none.
"""

import math
from collections.abc import Iterable

import msgspec

from bondchain.protocol.files import CheckpointName, Label, attempt_of, folder_of, run_of
from bondchain.protocol.ledger import Ledger, Run
from bondchain.protocol.names import job_number
from bondchain.schemas.status import Restoration

NOTE = "restored"
TERMS_PER_RESTORE = 10**9  # With etcd a term is a revision, so each write counts.


def last_restoration(ledger: Ledger) -> Restoration | None:
    raw = ledger.notes.get(NOTE)
    return msgspec.json.decode(raw, type=Restoration) if raw else None


def terms_before_restore(ledger: Ledger) -> int:
    """A number above every term that nodes can have obeyed before the restore. Orders add it to their term.

    A restored store counts from 1 again, and the one that it replaces may be lost. So only the date can tell.
    """
    restored = last_restoration(ledger)
    return int(restored.restored_at) * TERMS_PER_RESTORE if restored else 0


def restore_of(term: int) -> int:
    """The date of the last restore of the store whose orders have this term, or 0."""
    return term // TERMS_PER_RESTORE


def is_from_a_backup(restored: Restoration | None, job: str) -> bool:
    return restored is not None and job_number(job) < restored.first_job


class SignsOfNewerStore:
    def __init__(self, ledger: Ledger) -> None:
        """Give the ledger as the term has found it. From then on, two stores count the same numbers."""
        self._runs, self._restoration = ledger.runs.copy(), last_restoration(ledger)
        self._ledger = ledger

    def is_from_a_backup(self, job: str) -> bool:
        return is_from_a_backup(self._restoration, job)

    def as_inherited(self, run: str) -> Run | None:
        return self._runs.get(run)

    def named_elsewhere(self, run: Run, leftovers: Iterable[str], own_tag: str) -> dict[str, int]:
        """For the run's entry. Once it has given those serials itself, a later leader would see no sign."""
        noted, inherited = dict(run.named_elsewhere or {}), self._runs.get(run.id)
        for folder in filter(None, map(CheckpointName.parse, leftovers)):
            if folder.tag != own_tag and folder.serial > (inherited.checkpoint_serial if inherited else 0):
                noted[folder.tag] = min(folder.serial, noted.get(folder.tag, folder.serial))
        return noted

    def point_to(self, leftover: str) -> bool:
        """Is there a sign that a newer store has named this folder or file?"""
        run = self._runs.get(run_of(leftover))
        if run is None or self.is_from_a_backup(run.id):
            return True
        if folder := CheckpointName.parse(leftover) or CheckpointName.parse(folder_of(leftover)):
            noted_serial = (run.named_elsewhere or {}).get(folder.tag, math.inf)
            return folder.serial > run.checkpoint_serial or folder.serial >= noted_serial
        attempt, label = attempt_of(leftover) or (0, ""), Label.parse(leftover)
        if label and label.kind == "batch" and run.plan and attempt == (run.plan.attempt, run.plan.tag):
            dealer, stop = self._ledger.runs.get(run.id, run).dealt
            if dealer != run.dealt[0] and label.numbers[1] <= stop:
                return False
            return not any(label.numbers[:2] in each.batches for each in run.plan.participants.values())
        return attempt[0] > run.attempt
