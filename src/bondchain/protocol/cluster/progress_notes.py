"""Telling from the machines' notes whether this store has been put back.

A result that a crash has left unsaved looks just like one that a newer store has saved. Only something
outside the store can tell them apart. So each machine notes the last commit that it has heard of
(leader/commit_count.py, runtime/folder_note.py), and each leader asks whether its store has that commit.

The note is then overwritten, so it also carries what earlier notes have shown, as the numbers of the last
jobs that this concerns. Leaders pass those on to all machines, as the files may move.
"""

from zlib import crc32

from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.files import CheckpointName, attempt_of, folder_of
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.messages import ProgressNote
from bondchain.protocol.names import job_number


class ProgressNotes:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.forked_through = self.unwitnessed_through = self.other_disks_through = 0  # As in `ProgressNote`.
        self.witnesses: set[str] = set()  # The machines that have shown this term a note.
        self._read: set[str] = set()  # With those that have none.
        self._sure_from_count = 0
        self._digested: tuple[dict[str, str], int] = {}, 0

    def take_in(self, name: str, machine: KnownMachine) -> None:
        """Call it when the machine has listed all its files."""
        if machine.guest:
            return
        ledger, note = self._ledger, machine.noted_progress
        self._read.add(name)
        if note is None:
            self.unwitnessed_through = max(self.unwitnessed_through, _last_job_with_work(machine))
            return
        self.witnesses.add(name)
        self.unwitnessed_through = max(self.unwitnessed_through, note.unwitnessed_through)
        self.forked_through = max(self.forked_through, note.forked_through)
        self.other_disks_through = max(self.other_disks_through, note.other_disks_through)
        if ledger.commit_counts.get(note.term, 0) < note.count:
            self.forked_through = max(self.forked_through, ledger.cluster.last_run)
            if note.disks != self._digest_of_disks():
                self.other_disks_through = max(self.other_disks_through, ledger.cluster.last_run)
            # It may be our successor's, until a commit that begins after now shows that we still lead.
            self._sure_from_count = self._sure_from_count or ledger.progress[1] + 2

    def to_write(self, name: str) -> ProgressNote | None:
        """None while the machine should keep the note that it has."""
        term, count = self._ledger.progress
        if name not in self._read or count < self._sure_from_count:
            return None
        doubts = self.forked_through, self.unwitnessed_through
        return ProgressNote(term, count, *doubts, self._digest_of_disks(), self.other_disks_through)

    def _digest_of_disks(self) -> int:
        if (marks := self._ledger.cluster.marks) is not self._digested[0]:
            self._digested = marks, crc32(" ".join(sorted(marks.values())).encode())
        return self._digested[1]


def _last_job_with_work(machine: KnownMachine) -> int:
    for run in sorted(machine.files.runs(), key=job_number, reverse=True):
        if any(
            attempt_of(each) or CheckpointName.parse(folder_of(each)) for each in machine.files.of_run(run)
        ):
            return job_number(run)
    return 0
