"""Copying the files of one disk to others, those with the fewest sound copies elsewhere first.

It goes by the disk's own listing, and not by the ledger. So it also moves the files that the ledger credits
to another machine, or does not know at all, and it does not matter whether the store is an old copy.

A *survey* compares that listing with those of the *targets*, which are the machines that may take the files.
It gives a *need* for each file that is *safe* on too few of them. A copy is safe only once its machine has
read it, since a listed one may have rotted. A need is met by one more copy or one more read, so every file is
on a target before any is read there, and is safe on one before any gets a second copy. A disk may have a
hundred thousand files, so a survey is spread over ticks. A file that arrives, or gets a copy, is looked at by
itself.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from enum import IntEnum
from itertools import islice
from typing import NamedTuple
from zlib import crc32

from bondchain.protocol.cluster.receivers import NEXT_TARGET_AFTER_S, Receivers, Try
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.rescues import Rescues
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import (
    DAMAGED,
    UNREADABLE,
    CheckpointName,
    Transfer,
    folder_of,
    is_input,
    is_sound,
    points_folder,
    run_of,
    size_of,
    work_name,
)
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.messages import SequenceNumber
from bondchain.protocol.names import job_number
from bondchain.schemas.shards import content_of

EVACUATED_AT_ONCE = 128  # Files of one disk. A target fetches only a few at a time.
SURVEYED_PER_TICK = 1500  # Files, of all surveys together. It is about 20 ms of work.
SURVEY_REST_S = 0.2  # Between two surveys, and twice as long as the last one took.


class Rank(IntEnum):
    """Last copies under notice cross their link one rank after another."""

    LASTING = 0  # All but the following.
    RESTART_POINT = 1  # Of a run under way, whose next checkpoint will replace it.
    SUPERSEDED = 2  # Of a checkpoint that is not its run's newest.
    UNCONFIRMED = 3  # Of one that is pending, or was dropped.


class Need(NamedTuple):
    """A file that is to get one more copy. Needs sort with the most urgent first."""

    safe_count: int  # How many targets have read it,
    listed_count: int  # and how many list it.
    is_checkpoint: bool  # It is no circuit and no result, so it is large, and can be computed again.
    rank: Rank
    is_unknown: bool  # The ledger does not list it.
    size_bytes: int
    file: str


class Evacuation:
    def __init__(
        self, name: str, roster: Roster, ledger: Ledger, receivers: Receivers, rescues: Rescues | None = None
    ) -> None:
        """Only a machine under notice has `rescues`."""
        self._name, self._roster, self._ledger, self._receivers = name, roster, ledger, receivers
        self._machine, self._clock = roster.machines[name], roster.clock
        self._rescues, self._replicator = rescues, Replicator(roster, may_use_reserved_links=bool(rescues))
        self.transfers: list[tuple[Need, str, Transfer]] = []  # With the machine that is to make each.
        # These three are about the files that no target lists, and only for a machine under notice.
        self.moving_rank: Rank | None = None  # The first of which one is being fetched to a working disk.
        self.do_ranks_wait = True  # The later ones wait for that.
        self.rescued_bytes = 0  # Of those that have arrived.
        self.needs: dict[str, Need] = {}  # By file.
        self.unreadable: set[str] = set()  # Those of these files that no machine in reach can read.
        self.unnamed: set[str] = set()  # Saved files that are safe, but on no target that the ledger names.
        self._waiting: list[Need] = []  # A heap. It may also hold needs that are out of date.
        self._under_way: dict[Need, Try] = {}
        self._targets: list[str] = []
        self._copy_count = 0
        # By target and its keeper epoch, since a target that restarts may have another disk.
        self._asked_to_read: defaultdict[tuple[str, SequenceNumber], set[str]] = defaultdict(set)
        # The surveys.
        self._survey: Iterator[None] | None = None  # It takes one step for each file.
        self._unseen: set[str] = set()  # The files with needs that it has not come across. They may be gone.
        self._next_survey_s = -math.inf
        self._is_surveyed = False  # A whole survey has been made, and what it relied on still holds:
        self._relied_on: dict[str, SequenceNumber] = {}  # the keeper epochs of this machine and its targets.
        self._seen_arrivals = self._machine.arrival_count

    @property
    def is_current(self) -> bool:
        """Do the needs cover all of the disk's files?"""
        return self._is_surveyed and self._machine.is_listed and self._machine.is_complete

    def find_targets(self) -> list[str]:
        """The other machines on which a copy counts, which stay, and which have listed all their files."""
        machines = self._roster.machines
        self._targets = [
            each
            for each in machines.storage_machines()
            if machines[each].is_complete and not machines[each].is_leaving
            if not machines.share_a_disk(each, self._name)
        ]
        return self._targets

    def tick(self, copy_count: int, is_due: Callable[[Need], bool], evacuation_count: int) -> None:
        """Order the next transfers towards so many copies of each file, for the needs that are due.

        `evacuation_count` is the number of evacuations that share the leader's time.
        """
        self._keep_needs_current(copy_count, max(1, SURVEYED_PER_TICK // evacuation_count))
        self._replicator.begin()
        self.transfers, earlier, self._under_way = [], self._under_way, {}
        self.moving_rank, held_back = None, []
        for need, tried in sorted(earlier.items()):
            if need.rank > Rank.RESTART_POINT and self._must_wait(need):
                held_back.append(need)
            elif need.file in self.needs and is_due(need):
                self._work_on(need, tried)
        for _ in range(SURVEYED_PER_TICK // evacuation_count + 1):
            if not self._waiting or len(self._under_way) >= EVACUATED_AT_ONCE:
                break
            # Until all needs are known, only those of the most urgent kind are sure to come first.
            if not self._is_surveyed and (self._waiting[0].listed_count or self._waiting[0].is_checkpoint):
                break
            need = heapq.heappop(self._waiting)
            if self.needs.get(need.file) == need and need not in self._under_way and is_due(need):
                if self._must_wait(need):
                    held_back.append(need)
                else:
                    self._work_on(need, Try(self._clock.now_s, self._clock.now_s))
        for need in held_back:
            heapq.heappush(self._waiting, need)

    def _must_wait(self, need: Need) -> bool:
        is_later = self.moving_rank is not None and need.rank > self.moving_rank
        return is_later and self.do_ranks_wait and not need.listed_count

    def _keep_needs_current(self, copy_count: int, step_count: int) -> None:
        machine, machines = self._machine, self._roster.machines
        epochs = {each: machines[each].keeper_epoch for each in (self._name, *self._targets)}
        new_count, self._seen_arrivals = machine.arrival_count - self._seen_arrivals, machine.arrival_count
        has_lost_ground = copy_count != self._copy_count or not self._relied_on.items() <= epochs.items()
        self._relied_on, self._copy_count = epochs, copy_count
        if has_lost_ground or new_count > len(machine.last_arrivals):
            self._is_surveyed, self._survey = False, self._survey_all()
        else:
            for file in self._files_to_move(islice(reversed(machine.last_arrivals), new_count)):
                self._assess(file, self._targets)
        if self._survey is None and self._clock.now_s >= self._next_survey_s:
            self._survey = self._survey_all()
        if self._survey and sum(1 for _ in islice(self._survey, step_count)) < step_count:
            self._survey = None

    def _survey_all(self) -> Iterator[None]:
        machines, own, began_s = self._roster.machines, self._machine.files, self._clock.now_s
        self._unseen = {*self.needs, *self.unnamed}
        for run in list(own.runs()):
            with_run = [each for each in self._targets if machines[each].files.of_run(run)]
            for file in self._files_to_move(own.of_run(run)):
                self._assess(file, with_run)
                yield None
        for file in self._unseen:
            self._forget(file)
        # The needs that were not due, or could not be met, are taken up again. The most urgent get the room.
        self._waiting = list(self.needs.values())
        heapq.heapify(self._waiting)
        first = {need.file for need in heapq.nsmallest(EVACUATED_AT_ONCE, self._waiting)}
        self._under_way = {need: tried for need, tried in self._under_way.items() if need.file in first}
        self._is_surveyed = True
        self._next_survey_s = self._clock.now_s + SURVEY_REST_S + 2 * (self._clock.now_s - began_s)

    def _files_to_move(self, listed: Iterable[str]) -> list[str]:
        """Those of runs, but for working copies of circuits and for what is about to be deleted.

        A file that has been set aside goes by its own name. It may be the last copy, and may yet be read.
        """
        files = []
        for file in {each.removesuffix(UNREADABLE).removesuffix(DAMAGED) for each in listed}:
            is_working_copy = file == work_name(run := run_of(file), content_of(file))
            if job_number(run) and is_sound(file) and not (is_working_copy or self._machine.is_erasing(file)):
                files.append(file)
        return sorted(files)

    def _assess(self, file: str, candidates: list[str]) -> list[str]:
        """Bring the file's need up to date, and return the targets on which it is safe."""
        machines = self._roster.machines
        self._unseen.discard(file)
        listers = [each for each in candidates if machines[each].keeps(file)]
        safe: list[str] = []
        for each in listers:
            if (
                file in self._asked_of(each)
                and file not in machines[each].doubted
                and self._adds_to(each, safe)
            ):
                safe.append(each)
        saved = self._ledger.saved.get(run := run_of(file))
        named = saved.copies.get(file, ()) if saved else ()
        if len(safe) >= self._copy_count:
            self._forget(file)
        self.unnamed.discard(file)
        if named and safe and set(named).isdisjoint(listers):
            self.unnamed.add(file)
            if self._machine.is_leaving:
                machines.rescued.setdefault(run, {})[file] = tuple(safe)
        if len(safe) >= self._copy_count:
            return safe
        is_checkpoint = not (is_input(file) or folder_of(file) == points_folder(run))
        need = Need(len(safe), len(listers), is_checkpoint, self._rank(file), not named, size_of(file), file)
        if need != self.needs.get(file):
            self.needs[file] = need
            heapq.heappush(self._waiting, need)
        self.unreadable.discard(file)
        if file not in self._machine.files and not machines.places(file):
            self.unreadable.add(file)
        return safe

    def _adds_to(self, target: str, safe: list[str]) -> bool:
        """A drained disk is wiped, so one of the copies must be on a folder that is surely no mount point."""
        machines = self._roster.machines
        is_last_of_drain = not self._rescues and len(safe) == self._copy_count - 1
        is_sure = not is_last_of_drain or any(machines[each].is_vouched_for for each in (target, *safe))
        return is_sure and machines.is_apart(target, safe)

    def _rank(self, file: str) -> Rank:
        run, saved = self._ledger.runs.get(run_of(file)), self._ledger.saved.get(run_of(file))
        if not (run and saved and (folder := CheckpointName.parse(folder_of(file)))):
            return Rank.LASTING
        if file not in saved.copies:  # Another term's may have been confirmed by another store.
            return Rank.UNCONFIRMED if run.plan and folder.tag == self._roster.tag else Rank.LASTING
        if saved.manifests and folder.layer is not None and folder.layer < saved.newest_layer:
            return Rank.SUPERSEDED
        return Rank.RESTART_POINT if run.plan else Rank.LASTING

    def _forget(self, file: str) -> None:
        self.needs.pop(file, None)
        self.unnamed.discard(file)
        self.unreadable.discard(file)

    def _work_on(self, need: Need, tried: Try) -> None:
        """The file stays under way until its need changes, for as long as a transfer can meet that."""
        machines, file = self._roster.machines, need.file
        safe = self._assess(file, self._targets)
        listers = [each for each in self._targets if machines[each].keeps(file)]
        if self.needs.get(file) != need:
            self.rescued_bytes += need.size_bytes if listers and not need.listed_count else 0
            if len(safe) > need.safe_count or len(listers) > need.listed_count:
                self._receivers.note_success(file, tried, safe if len(safe) > need.safe_count else listers)
            return
        if self._rescues and not listers:
            self._rescue(need, tried, self._rescues)
            return
        readers = [each for each in listers if self._adds_to(each, safe)]
        if readers and self._clock.now_s - tried.began_s < NEXT_TARGET_AFTER_S:  # One read meets the need.
            readers = [readers[crc32(file.encode()) % len(readers)]]
        ordered = {each: self._ask_to_read(each, file) for each in readers}
        if tried.passed_over or not ordered:
            if tried.target not in self._targets or tried.target in listers:
                able = [each for each in self._targets if each not in listers and self._adds_to(each, safe)]
                may_fill = not (need.safe_count or need.is_checkpoint)
                tried = tried._replace(target=self._receivers.choose(file, able, safe, tried, may_fill))
            ordered |= self._ask_to_fetch(filter(None, [tried.target]), file)
        if ordered:
            self._under_way[need] = self._receivers.follow_up(file, ordered, tried)
            self.transfers += [(need, target, transfer) for target, transfer in ordered.items()]

    def _rescue(self, need: Need, tried: Try, rescues: Rescues) -> None:
        fetchers = rescues.fetchers(need.file, self._targets, may_fill=need.rank <= Rank.RESTART_POINT)
        for target, transfer in self._ask_to_fetch(fetchers, need.file).items():
            self._under_way[need] = tried
            self.transfers.append((need, target, transfer))
            is_first = self.moving_rank is None or need.rank < self.moving_rank
            if is_first and transfer.address and self._roster.has_working_disk(target):
                self.moving_rank = need.rank

    def _ask_to_fetch(self, targets: Iterable[str], file: str) -> dict[str, Transfer]:
        ordered = {}
        for target in targets:
            self._asked_of(target).discard(file)
            self._replicator.bring(file, target)
            if transfer := self._replicator.transfers.get((target, file)):
                ordered[target] = transfer
        return ordered

    def _asked_of(self, target: str) -> set[str]:
        return self._asked_to_read[target, self._roster.machines[target].keeper_epoch]

    def _ask_to_read(self, target: str, file: str) -> Transfer:
        if file not in (asked := self._asked_of(target)):
            asked.add(file)
            self._roster.machines[target].doubted.add(file)
        return Transfer(file, file, None, must_read=True)
