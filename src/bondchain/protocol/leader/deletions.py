"""When the files of a deleted job may go, if another store could have got further with it.

They are *spared* for good once a disk shows work beyond the job's tombstone (cluster/tombstones.py). Until
then they wait for the disks that could show it. How long depends on cluster/progress_notes.py:

    another copy of the store has known other disks    for good, as nobody can tell how many there are
    the store has been put back since the job came     until all but one are seen, whatever the operator says
    two machines' notes show that it has not           only for the machines that answer
    neither is known                                   for all but one that are not gone, and at most a day

Notes can be out of date. So the files also wait while the cluster's file lists two machines of which this
store knows nothing. And notes never suffice to erase a result that this store has not saved. That goes
only once all disks are seen and just one has it, as no store confirms a result that is on one disk.
"""

from collections import defaultdict
from collections.abc import Collection

from bondchain.protocol.cluster.progress_notes import ProgressNotes
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.tombstones import COVERS_ALL, files_beyond
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.names import job_number, job_of
from bondchain.protocol.restoration import SignsOfNewerStore


class Deletions:
    def __init__(
        self, roster: Roster, ledger: Ledger, signs: SignsOfNewerStore, machines_in_file: Collection[str]
    ) -> None:
        self._roster, self._ledger, self._signs = roster, ledger, signs
        self._machines_in_file = set(machines_in_file)
        self.notes = ProgressNotes(ledger)
        self._is_further_elsewhere: dict[str, bool] = {}  # By job.
        self.unsettled_since_s: dict[str, float] = {}  # The jobs for which it is too early to say.
        # By job and file: the machines that have shown a result of its attempts which it has not saved.
        self._unsaved = defaultdict[str, dict[str, set[str]]](dict)
        self.own_copies: set[tuple[str, str]] = set()  # Files and machines. This term has made these copies.

    def is_spared(self, job: str, name: str) -> bool:
        """On this machine. The rest of its list, or its note, may yet speak for the job."""
        if self._ledger.gone.get(job, COVERS_ALL) == COVERS_ALL:
            return False
        return self._is_further_elsewhere.get(job, True) or not self._roster.machines[name].is_complete

    def take_in_note(self, name: str) -> None:
        notes = self.notes
        before = notes.forked_through, notes.unwitnessed_through, notes.other_disks_through
        notes.take_in(name, self._roster.machines[name])
        if before != (notes.forked_through, notes.unwitnessed_through, notes.other_disks_through):
            settled = {job for job, is_further in self._is_further_elsewhere.items() if not is_further}
            for job in settled:
                del self._is_further_elsewhere[job]
            self._sort_again(settled.union(self.unsettled_since_s))

    def hold_against_tombstones(self, name: str) -> None:
        machine, verdicts = self._roster.machines[name], self._is_further_elsewhere
        for run in list(machine.runs_to_tidy):
            tombstone = self._ledger.gone.get(job := job_of(run), COVERS_ALL)
            if tombstone == COVERS_ALL or verdicts.get(job):
                continue
            files = () if machine.guest else machine.files.of_run(run)
            unsaved = files_beyond(tombstone, run, files, self._roster.tag, has_had_one_store=False)
            further = files_beyond(tombstone, run, unsaved, self._roster.tag, self._has_had_one_store(job))
            if further or self._count_holders(job, unsaved, name) >= self._roster.machines.copy_count:
                verdicts[job] = True
                self.unsettled_since_s.pop(job, None)
                self._sort_again({job})
            elif job not in verdicts:
                self.unsettled_since_s.setdefault(job, self._roster.clock.now_s)

    def settle(self, seen: list[str], longest_wait_s: float) -> bool:
        """Call it when all machines that answer have been `seen`. Says whether any job's files may now go."""
        cluster, machines = self._ledger.cluster, self._roster.machines
        shown = {mark for name in seen for mark in machines[name].marks}
        drained = {name for name in cluster.drain_ids if cluster.machines.get(name) == "draining"}
        unseen = {name for name, mark in cluster.marks.items() if mark not in shown} - drained
        awaited = unseen | cluster.new_disk_words.keys() - {*seen, *cluster.machines}
        have_left = drained | {name for name, state in cluster.machines.items() if state != "draining"}
        unknown = self._machines_in_file.difference(seen, cluster.marks, cluster.new_disk_words, have_left)

        def is_due(job: str, since_s: float) -> bool:
            number = job_number(job)
            former = {mark for mark, last_job in cluster.former_marks.items() if number <= last_job}
            absent_count = len(former.union(map(cluster.marks.get, unseen)) - shown) + len(unknown)
            if number <= self.notes.other_disks_through or len(unknown) >= machines.copy_count:
                return False
            if job in self._unsaved:
                return absent_count == 0
            if number <= self.notes.forked_through:
                return absent_count < machines.copy_count
            if self._has_had_one_store(job) and len(self.notes.witnesses) >= machines.copy_count:
                return True
            return (
                len(awaited | unknown) < machines.copy_count
                or self._roster.clock.waited_s(since_s) >= longest_wait_s
            )

        due = {job for job, since_s in self.unsettled_since_s.items() if is_due(job, since_s)}
        for job in due:
            del self.unsettled_since_s[job]
            self._is_further_elsewhere[job] = False
        self._sort_again(due)
        return bool(due)

    def _count_holders(self, job: str, unsaved: list[str], name: str) -> int:
        """Note that the machine has these results. Returns the most machines that any of them is on."""
        for file in unsaved:
            holders = self._unsaved[job].setdefault(file, set())
            if name not in holders and (file, name) not in self.own_copies:
                holders.add(name)
                self._is_further_elsewhere.pop(job, None)
        return max((len(self._unsaved[job][file]) for file in unsaved), default=0)

    def _has_had_one_store(self, job: str) -> bool:
        """As far as the machines that this term has seen can tell."""
        in_doubt_through = max(self.notes.forked_through, self.notes.unwitnessed_through)
        return job_number(job) > in_doubt_through and not self._signs.is_from_a_backup(job)

    def _sort_again(self, jobs: set[str]) -> None:
        for machine in self._roster.machines.values() if jobs else ():
            machine.runs_to_tidy |= {run: None for run in machine.files.runs() if job_of(run) in jobs}
