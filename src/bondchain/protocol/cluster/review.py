"""One look at all that a run has saved: what to copy again, what to give up, and what to take back.

A file counts as saved on two machines. The circuit and the result then get a third copy in the background,
where there is a third machine, since nothing else can stand in for them and they are small. States do not:
a checkpoint is soon replaced, and a start state or a kept one can be a thousand times as large. But while
machines are being lost faster than their copies are repaired, the newest checkpoint of a run gets one too.

The copies on a silent machine are trusted for the grace period, so that a short fault sets off no flood of
repairs. But an unfinished job may need any of its files at any moment, so those are repaired at once, except
for the checkpoints that it has got beyond.
"""

from collections.abc import Callable, Mapping
from functools import cache, partial
from zlib import crc32

from msgspec.structs import replace

from bondchain.protocol.cluster.giving_up import follow_inputs, give_up, take_back, worth_taking_back
from bondchain.protocol.cluster.losses import is_believed_to_have, is_lost, written_off_holders
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.racks import Ring, share_a_rack
from bondchain.protocol.cluster.replication import Replicator, describe_copies
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import folder_of, size_of
from bondchain.protocol.ledger import Copies, files_of

REPAIRS_PER_RUN = 64  # At a time. A long series has thousands of files.
# A larger file keeps two copies. One that nobody waits for must not be what fills a disk, or takes up a
# machine's transfers for minutes. This holds the program of 100 million gates, or of 500,000 distinct ones.
THIRD_COPY_BYTES = 2**27


class Review:
    def __init__(self, draft: Draft, roster: Roster, replicator: Replicator) -> None:
        self._draft, self._roster, self._machines, self._replicator = (
            draft,
            roster,
            roster.machines,
            replicator,
        )
        self._ring = Ring(roster)
        replicator.room.state_bytes = sum(map(size_of, files_of(draft.saved.manifests[:1])))
        self._safe: Copies = {}  # For each file that needs no repair, the holders that can be trusted.
        self._share_a_rack = cache(partial(share_a_rack, roster))

    def repair(self, is_unfinished: bool, originals: Mapping[str, FileCopy | None] | None = None) -> None:
        """Make lost copies again, give up the files that are judged lost, and take back what turns up.

        `originals` are the inputs of a repeated submission, which serve where no copy is left.
        """
        draft = self._draft
        is_urgent = is_unfinished and not self._roster.is_term_young
        repaired, missing = self._copy_again(is_urgent, originals or {})
        self._note_repairs(repaired)
        if draft.run.phase == "done" and draft.saved.given_up.batches and draft.has_all_readings:
            draft.save(given_up=replace(draft.saved.given_up, batches=()))  # Nothing would ever replace them.
        if lost := self._judge(missing):
            give_up(draft, lost)
        elif draft.saved.given_up.has_work or draft.saved.given_up.inputs:
            self._take_back()
        if draft.is_whole_job:  # A job with several members does this when it follows its runs.
            follow_inputs(draft)

    def add_spare_copies(self) -> None:
        """See to third copies and to racks. Call it after `repair`, so that those transfers come first."""
        draft, roster, replicator = self._draft, self._roster, self._replicator
        # The points of a run that is under way would each cost one more commit of all that it has saved.
        results = draft.saved.point_files if draft.run.phase != "active" else []
        deserve_three = {
            *draft.run.inputs_of_result,
            *draft.run.series_files,
            *draft.run.note_files,
            *results,
        }
        at_risk = set(
            files_of(draft.saved.manifests[:1]) if draft.run.plan and roster.keeps_third_copies else ()
        )

        @cache
        def able_partners(anchor: str) -> list[str]:
            partners = self._ring.partners(anchor, crc32(draft.run.id.encode()))
            return [machine for machine in partners if not roster.is_backed_off(machine)]

        added, repaired = {}, {}
        for name, trusted in self._safe.items():
            if len(replicator.transfers) >= REPAIRS_PER_RUN:
                break
            if (holders := draft.saved.copies.get(name)) is None:
                continue  # It has just been retired with another file.
            deserves_third = name in at_risk or (name in deserve_three and size_of(name) <= THIRD_COPY_BYTES)
            wants_third = len(trusted) == 2 and deserves_third
            new = self._best_holders(name, holders, trusted, able_partners if wants_third else None)
            if set(new) > set(holders):
                added[name] = new
            elif new != holders:
                repaired[name] = new
        if added:
            draft.save(copies=added)
        self._note_repairs(repaired)

    def _best_holders(
        self,
        name: str,
        holders: tuple[str, ...],
        trusted: tuple[str, ...],
        able_partners: Callable[[str], list[str]] | None,
    ) -> tuple[str, ...]:
        """The machines that the ledger should name now. It names a third only while that has its copy."""
        machines, replicator = self._machines, self._replicator
        candidates = able_partners(trusted[0]) if able_partners else ()
        spares = [each for each in candidates if each not in trusted and machines.is_apart(each, trusted)]
        if not spares and trusted == holders:
            return replicator.spread(name, holders) if self._share_a_rack(holders) else holders
        if not all(machines.has(each, name) for each in trusted):
            return holders  # One of them is silent, and may be lost too.
        if not spares:
            return trusted
        third = replicator.third_copy(name, trusted, spares)
        return (*trusted, third) if third else holders

    def _copy_again(
        self, is_urgent: bool, originals: Mapping[str, FileCopy | None]
    ) -> tuple[Copies, list[str]]:
        """The new holders of the files that have been repaired, and the files that are in no place."""
        roster, machines, replicator = self._roster, self._machines, self._replicator
        repaired, missing, saved = {}, [], self._draft.saved
        overtaken = set(files_of(saved.manifests[1:])).difference(files_of(saved.manifests[:1]))
        # The thousands of points of a series have only a few different sets of holders.
        listed_by: dict[tuple[str, ...], set[str]] = {}
        doubtful = []
        for name, holders in saved.copies.items():
            if holders not in listed_by:
                listed_by[holders] = self._safe_on(holders)
            if name in listed_by[holders]:
                self._safe[name] = holders
            else:
                doubtful.append(name)
        points = set(saved.point_files if doubtful else ())  # A restart must not wait for thousands of these.
        for name in sorted(doubtful, key=lambda name: (name in overtaken, name in points)):
            if len(replicator.transfers) >= REPAIRS_PER_RUN:
                break
            holders = saved.copies[name]
            trusted = machines.apart(each for each in holders if _is_trusted(roster, each, name))
            is_exposed = is_urgent and name not in overtaken and self._has_too_few_in_reach(name, trusted)
            if len(trusted) >= machines.copy_count and not is_exposed:
                self._safe[name] = tuple(trusted)
            elif not machines.places(name):
                missing.append(name)
                if original := originals.get(name):
                    replicator.secure(name, _turn(name), original, self._ring)
            else:
                copies = replicator.secure(name, _turn(name), ring=self._ring)
                if copies and set(copies) != set(holders) and replicator.may_replace(name, holders, copies):
                    repaired[name] = copies
        return repaired, missing

    def _safe_on(self, holders: tuple[str, ...]) -> set[str]:
        """The run's files that each of these machines lists, if they are enough and every one counts."""
        machines = self._machines
        if not all(machines.is_listed(each) and machines.counts(each) for each in holders):
            return set()
        if any(map(self._roster.do_reads_hang, holders)):
            return set()
        if not len(machines.apart(holders)) == len(holders) >= machines.copy_count:
            return set()
        first, *others = (machines[each].files.of_run(self._draft.run.id) for each in holders)
        return set(first).intersection(*others)

    def _has_too_few_in_reach(self, name: str, trusted: list[str]) -> bool:
        """But one from which to repair it."""
        machines = self._machines
        in_reach = [each for each in trusted if machines.is_listed(each) or machines.is_listing(each)]
        return len(in_reach) < machines.copy_count and bool(machines.places(name))

    def _note_repairs(self, repaired: Copies) -> None:
        if repaired:
            self._draft.save(copies=repaired)
            files = [describe_copies(self._roster, *item) for item in repaired.items()]
            self._draft.record("repaired", files=files)

    def _judge(self, missing: list[str]) -> set[str]:
        """Those of these files that count as lost. For the others, note which holders are written off."""
        roster, machines, saved = self._roster, self._machines, self._draft.saved
        written_off = {
            name: holders
            for name, holders in saved.written_off.items()
            if name in saved.copies and not machines.places(name)
        }
        lost = set()
        has_everyone_spoken = (
            missing and not roster.is_term_young and not any(map(machines.is_listing, machines))
        )
        for name in missing if has_everyone_spoken else ():
            written_off[name] = written_off_holders(roster, saved, name)
            if is_lost(roster, name, set(saved.copies[name]).difference(written_off[name])):
                lost.add(name)
        written_off = {name: holders for name, holders in written_off.items() if holders and name not in lost}
        if written_off != saved.written_off:
            self._draft.save(written_off=written_off)
        return lost

    def _take_back(self) -> None:
        """All that has turned up goes back in one commit, since each such commit ends the run's attempt."""
        machines, replicator = self._machines, self._replicator

        def is_in_reach(name: str) -> bool:
            """A guest could claim a file that it never delivers, and so hold up all the others."""
            return any(not machines.is_guest(copy.machine) for copy in machines.places(name))

        found, copies = worth_taking_back(self._draft.saved, is_in_reach), {}
        names = sorted(found.files)
        if not names or len(machines.apart(machines.storage_machines())) < machines.copy_count:
            return
        for name in names:
            if len(replicator.transfers) >= REPAIRS_PER_RUN:
                return
            holders = replicator.secure(name, _turn(name), ring=self._ring)
            if holders and replicator.check({name: holders}):
                copies[name] = holders
        if len(copies) == len(names):
            take_back(self._draft, found, copies, self._roster)


def _turn(name: str) -> int:
    return crc32(folder_of(name).encode())


def _is_trusted(roster: Roster, machine: str, name: str) -> bool:
    """May this copy, which the ledger names, be left unrepaired for now?"""
    can_serve = roster.machines.counts(machine) and not roster.do_reads_hang(machine)
    return can_serve and is_believed_to_have(roster, machine, name)
