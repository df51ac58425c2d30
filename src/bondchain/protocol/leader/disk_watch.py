"""The leader's care for disks that are not the ones that its ledger expects.

A *stand-in* is a folder without the store's mark, on a machine that lacks files which can be had nowhere. It
may be only the mount point of a disk that is late, and that disk will hide whatever is saved there meanwhile.
So no file may be on stand-ins alone, until the missing files are back or the operator has given them up.
Files that were erased since a backup never come back, and make no stand-in of a folder that was formatted.

A late disk need not leave any file missing, but its mount point is not formatted (cluster/disks.py). Such a
folder may just as well be a new disk, so it holds nothing up: only while a formatted folder can take a copy
is no file left on unformatted ones alone.

The ledger notes a mark of each machine's formatted folder. After a start, tokens wait for those folders
(runtime/revocations.py), so one takes the place of another only once that wait is over.
"""

from collections.abc import Callable

from bondchain.protocol.cluster.disks import unformatted_machines, why_foreign, why_standing_in
from bondchain.protocol.cluster.losses import lacks_a_missing_file, lacks_more_than_was_erased, search_rest_s
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.effects import Elected
from bondchain.protocol.files import is_sound
from bondchain.protocol.leader.commands import Command, Declare, Submit
from bondchain.protocol.ledger import Changes
from bondchain.schemas.refusals import Refused

FIRST_LISTS_WITHIN_S = 2 * SILENT_AFTER_S  # Of the start of a term. Only a blank store waits for them.
BLANK_STORE_WAITS_S = 120.0  # Likewise. The folders that hold most runs are the slowest to list.


class DiskWatch:
    def __init__(self, roster: Roster, elected: Elected) -> None:
        self._roster, self._ledger, self._clock = roster, elected.ledger, roster.clock
        self._founded_by, self._last_job_to_skip = elected.founded_by, elected.last_job_to_skip
        # By machine and kind: when the last search was, and its answer.
        self._searches: dict[tuple[str, Callable[[str], bool]], tuple[float, bool]] = {}
        roster.machines.store_id = elected.ledger.store_id or elected.fresh_id
        self.note_declarations()

    def note_declarations(self) -> None:
        self._roster.declare(self._ledger.cluster.machines)
        self._roster.declared.written_off = self._ledger.cluster.written_off
        self._roster.declared.taken_back = self._ledger.cluster.taken_back
        self._roster.past_workers = self._ledger.cluster.workers
        self._roster.largest_node_bytes = self._ledger.cluster.largest_node_bytes

    def find_stand_ins(self) -> None:
        for name, machine in self._roster.machines.items():
            is_blank = machine.is_listed and machine.is_complete and not (machine.stores or machine.stranger)
            may_be_late = is_blank and self._ledger.copy_counts[name] > 0
            machine.is_stand_in = may_be_late and self._search(name, self._awaits_its_disk)
            if not may_be_late:
                self._searches.pop((name, self._awaits_its_disk), None)
            if name not in self._roster.declared.written_off:
                self._searches.pop((name, self._lacks_an_unnoted_file), None)
        self._find_mount_points()

    def _find_mount_points(self) -> None:
        roster, unformatted = self._roster, set(unformatted_machines(self._roster))
        others = (
            name for name in roster.machines if name not in unformatted and roster.machines.is_listed(name)
        )
        has_choice = any(roster.machines.counts(name) and not roster.is_backed_off(name) for name in others)
        for name, machine in roster.machines.items():
            machine.may_be_mount_point = machine.is_stand_in or (has_choice and name in unformatted)

    def note_new_folders(self, only_if_urgent: bool = False) -> Changes:
        """A machine's first folder can wait for a commit that is made anyway, as one is before any file is
        saved. One that replaces another is urgent, or after a restart the tokens would wait for the old one.
        """
        cluster, new = self._ledger.cluster, {}
        for name, machine in self._roster.machines.items():
            is_disk = machine.is_listed and machine.is_formatted and not machine.guest
            if not is_disk or cluster.marks.get(name) in machine.marks:
                continue
            may_note = name not in cluster.marks or not self._roster.do_tokens_wait
            if may_note and (own := max(filter(is_sound, machine.marks), default="")):
                new[name] = own
        replaced = new.keys() & cluster.marks.keys()
        if not (replaced if only_if_urgent else new):
            return {}
        return self._ledger.cluster_with(marks=cluster.marks | new)

    def highest_listed_job(self) -> int:
        """The highest number of a job that any disk has shown files of. A guest's word does not count."""
        return max((each.highest_job for each in self._roster.machines.values() if not each.guest), default=0)

    def highest_job_elsewhere(self) -> int:
        """The highest number that anything outside the store shows to be taken."""
        trashed = (each.highest_trashed_job for each in self._roster.machines.values())
        return max(self.highest_listed_job(), self._last_job_to_skip, *trashed)

    def must_wait(self, command: Command) -> bool:
        """A blank store takes its first job once the machines have said whose their folders are."""
        if not (isinstance(command, Submit) and self._is_store_blank):
            return False
        roster, led_s = self._roster, self._clock.now_s - self._roster.led_since_s
        kept = [each for each in roster.machines.values() if each.keeper]
        unheard = [each for each in kept if not each.inventory_serial]
        if led_s <= FIRST_LISTS_WITHIN_S:
            return len(kept) < roster.machines.copy_count or bool(unheard)
        return led_s <= BLANK_STORE_WAITS_S and any(not each.guest for each in unheard)

    @property
    def _is_store_blank(self) -> bool:
        """Then it may only stand in for a store whose disk is late."""
        return self._ledger.cluster.last_run == 0

    def check_allows(self, command: Command) -> None:
        """Raises Refused, or NotLeader if it is worth asking again."""
        roster = self._roster
        match command:
            case Submit():
                usable = {
                    name: each
                    for name, each in roster.machines.items()
                    if not (each.is_foreign or each.guest)
                }
                are_too_few = roster.own_machine not in usable or len(usable) < roster.machines.copy_count
                if (are_too_few or self._is_store_blank) and (why := why_foreign(roster)):
                    raise Refused(why)
                if self._is_store_blank and self._founded_by and not self.highest_listed_job():
                    raise Refused(
                        "this cluster has had runs, but its store and every data "
                        "folder in reach are blank. Stop it, and mount the disks or put the folders back. "
                        f"If they are lost for good, also remove {self._founded_by} on each coordinator"
                    )
                if usable and all(each.is_stand_in for each in usable.values()) and not roster.is_term_young:
                    cost = "That discards those files: the status of each job says how much work they hold"
                    raise Refused(f"{why_standing_in(roster)}. {cost}")
            case Declare(machine, "gone"):
                if roster.machines.is_listed(machine) and not lacks_a_missing_file(
                    roster, self._ledger, machine
                ):
                    raise Refused(f"{machine} is answering, so it is not gone; drain it instead")

    def welcome_machines_back(self) -> Changes:
        """A machine that was declared gone serves again once it has listed its files.

        The operator's word still covers the files that it has come back without. Once each run has noted that
        of its own, the word is spent, and so does not cover what is saved there later.
        """
        is_listed, cluster = self._roster.machines.is_listed, self._ledger.cluster
        back = [name for name, state in cluster.machines.items() if state == "gone" and is_listed(name)]
        still = (
            name
            for name in cluster.written_off
            if not is_listed(name) or self._search(name, self._lacks_an_unnoted_file)
        )
        written_off = tuple(dict.fromkeys([*still, *back]))
        if not back and written_off == cluster.written_off:
            return {}
        machines = {name: state for name, state in cluster.machines.items() if name not in back}
        # Only `machine serve` may end a drain, so a machine that is back with its drained disk stays drained.
        drain_ids = dict(cluster.drain_ids)
        for name in back:
            if name in drain_ids and drain_ids[name] != cluster.ended_drain_ids.get(name):
                if self._roster.machines[name].drain_id == drain_ids[name]:
                    machines[name] = "draining"
                else:
                    del drain_ids[name]  # If that disk turns up later, it tells of the drain again.
        return self._ledger.cluster_with(machines=machines, written_off=written_off, drain_ids=drain_ids)

    def _awaits_its_disk(self, machine: str) -> bool:
        about = self._roster, self._ledger, machine
        is_a_disk = self._roster.machines[machine].is_vouched_for
        return lacks_a_missing_file(*about) and (not is_a_disk or lacks_more_than_was_erased(*about))

    def _lacks_an_unnoted_file(self, machine: str) -> bool:
        return lacks_a_missing_file(self._roster, self._ledger, machine, but_for_noted=True)

    def _search(self, machine: str, question: Callable[[str], bool]) -> bool:
        """Its answer as it was a moment ago."""
        now_s, search = self._clock.now_s, (machine, question)
        if search not in self._searches or now_s - self._searches[search][0] >= search_rest_s(self._ledger):
            self._searches[search] = now_s, question(machine)
        return self._searches[search][1]
