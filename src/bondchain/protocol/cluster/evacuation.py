"""Copying the files of one disk to other machines, the least replaceable first.

It goes by the disk's own listing, and not by the ledger. So it also moves the files that the ledger credits
to another machine, or does not know at all, and it does not matter whether the store is an old copy.

A *survey* compares that listing with those of the *targets*, which are the machines that may take the files.
It gives a *need* for each file that too few of them have. A need is met by one more copy, so every file has
a first copy on a target before any gets a second.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from bondchain.protocol.cluster.racks import share_a_rack
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import (
    UNREADABLE,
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

FILES_AT_ONCE = 128
SURVEY_EVERY_S = 0.2  # And the time below, so that surveys take about a tenth of the leader's time at most.
SURVEYED_FILES_PER_S = 20_000
NEXT_TARGET_AFTER_S = 2.0  # And the time for all the copies that the target has been asked for.


class Need(NamedTuple):
    """A file that is to get one more copy. Needs sort with the most urgent first."""

    safe_count: int  # On how many targets it is already.
    is_checkpoint: bool  # It is no circuit and no result, so it is large, and can be computed again.
    is_unknown: bool  # The ledger does not list it.
    size_bytes: int
    file: str


class _Try(NamedTuple):
    number: int
    since_s: float


class Evacuation:
    def __init__(self, name: str, roster: Roster, ledger: Ledger, must_read: bool) -> None:
        """With `must_read`, a copy is safe only once its machine has read it, and not when it is listed."""
        self._name, self._roster, self._ledger, self._must_read = name, roster, ledger, must_read
        self._machine, self._clock = roster.machines[name], roster.clock
        self._replicator = Replicator(roster)
        self.transfers: list[tuple[Need, str, Transfer]] = []  # With the machine that is to make each.
        # What the last survey found.
        self.needs: list[Need] = []
        self.unreadable: list[str] = []  # Those of their files that no machine in reach can read.
        self._surveyed_s, self._surveyed_arrivals = -math.inf, -1
        self._surveyed_epochs: dict[str, SequenceNumber] = {}  # Of this machine and of its targets.
        # The needs that have not been met since.
        self._waiting: deque[Need] = deque()
        self._under_way: dict[Need, _Try] = {}
        self._has_met_a_need = False
        self._targets: list[str] = []
        # By target and its keeper epoch, since a target that restarts may have another disk.
        self._asked_to_read: defaultdict[tuple[str, SequenceNumber], set[str]] = defaultdict(set)

    @property
    def is_current(self) -> bool:
        """Is the last survey of all the disk's files, and are the targets that it relied on still there?"""
        epochs = self._epochs()
        is_whole = self._machine.is_listed and self._machine.is_complete
        has_no_news = self._surveyed_arrivals == self._machine.arrival_count
        return is_whole and has_no_news and self._surveyed_epochs.items() <= epochs.items()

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

    def tick(self, copy_count: int, is_due: Callable[[Need], bool], all_files: int) -> None:
        """Order the next transfers towards so many copies of each file, for the needs that are due.

        `all_files` counts the files of all disks that are being evacuated.
        """
        rest_s = SURVEY_EVERY_S + all_files / SURVEYED_FILES_PER_S
        has_run_dry = self._has_met_a_need and not (self._waiting or self._under_way)
        if has_run_dry or self._clock.now_s - self._surveyed_s >= rest_s:
            self._survey(copy_count)
        self._replicator.begin()
        self.transfers, earlier, self._under_way = [], self._under_way, {}
        for need in earlier:
            self._work_on(need, earlier[need])
        while self._waiting and len(self._under_way) < FILES_AT_ONCE:
            if is_due(need := self._waiting.popleft()):
                self._work_on(need, _Try(0, self._clock.now_s))

    def _epochs(self) -> dict[str, SequenceNumber]:
        return {each: self._roster.machines[each].keeper_epoch for each in (self._name, *self._targets)}

    def _survey(self, copy_count: int) -> None:
        machines, own = self._roster.machines, self._machine.files
        holders = defaultdict[str, list[str]](list)
        for target in self._targets:
            theirs = machines[target].files
            for run in set(own.runs()).intersection(theirs.runs()):
                for file in theirs.of_run(run):
                    holders[file].append(target)
        needs, self.unreadable = [], []
        for file in self._files_to_move():
            if (safe_count := len(self._safe_among(holders[file], file))) < copy_count:
                saved = self._ledger.saved.get(run := run_of(file))
                is_checkpoint = not (is_input(file) or folder_of(file) == points_folder(run))
                is_unknown = saved is None or file not in saved.copies
                needs.append(Need(safe_count, is_checkpoint, is_unknown, size_of(file), file))
                if file not in own and not machines.places(file):
                    self.unreadable.append(file)
        self.needs, self._has_met_a_need = sorted(needs), False
        first = set(self.needs[:FILES_AT_ONCE])  # Any others that are under way make room for these.
        self._under_way = {need: tried for need, tried in self._under_way.items() if need in first}
        self._waiting = deque(need for need in self.needs if need not in self._under_way)
        self._surveyed_s, self._surveyed_arrivals = self._clock.now_s, self._machine.arrival_count
        self._surveyed_epochs = self._epochs()

    def _files_to_move(self) -> Iterator[str]:
        """All files of runs, but for working copies of circuits and for what is about to be deleted."""
        own = self._machine.files
        for run in filter(job_number, own.runs()):
            dead = self._machine.dead_folders.get(run, ())
            for file in {listed.removesuffix(UNREADABLE) for listed in own.of_run(run)}:
                is_dead = dead and not {run, folder_of(file), file}.isdisjoint(dead)
                if is_sound(file) and not is_dead and file != work_name(run, content_of(file)):
                    yield file

    def _safe_among(self, holders: list[str], file: str) -> list[str]:
        if self._must_read:
            holders = [each for each in holders if self._has_read(each, file)]
        return self._roster.machines.apart(holders)

    def _has_read(self, target: str, file: str) -> bool:
        known = self._roster.machines[target]
        return file in self._asked_to_read[target, known.keeper_epoch] and file not in known.doubted

    def _work_on(self, need: Need, tried: _Try) -> None:
        """The need stays under way for as long as there is a transfer that can meet it."""
        machines, file = self._roster.machines, need.file
        holders = [each for each in self._targets if file in machines[each].files]
        safe = self._safe_among(holders, file)
        if len(safe) > need.safe_count:
            self._has_met_a_need = True
            return
        others = [each for each in self._targets if machines.is_apart(each, safe)]
        ordered = {each: self._ask_to_read(each, file) for each in others if each in holders}
        lacking = self._best_first([each for each in others if each not in holders], safe, file)
        if lacking and (tried.number or not ordered):
            target = lacking[tried.number % len(lacking)]
            self._asked_to_read[target, machines[target].keeper_epoch].discard(file)
            self._replicator.bring(file, target)
            if transfer := self._replicator.transfers.get((target, file)):
                ordered[target] = transfer
        if ordered:
            patience_s = NEXT_TARGET_AFTER_S + max(machines[each].backlog_s for each in ordered)
            is_late = self._clock.now_s - tried.since_s > patience_s
            self._under_way[need] = _Try(tried.number + 1, self._clock.now_s) if is_late else tried
            self.transfers += [(need, target, transfer) for target, transfer in ordered.items()]

    def _ask_to_read(self, target: str, file: str) -> Transfer:
        known = self._roster.machines[target]
        if file not in (asked := self._asked_to_read[target, known.keeper_epoch]):
            asked.add(file)
            known.doubted.add(file)
        return Transfer(file, file, None, must_read=True)

    def _best_first(self, targets: list[str], safe: list[str], file: str) -> list[str]:
        """Among equals the file's name decides, so two machines that both have it choose the same target."""

        def drawbacks(target: str) -> tuple[bool, bool, int]:
            is_in_same_rack = share_a_rack(self._roster, [*safe, target])
            draw = xxh3_64_intdigest((target + file).encode())
            return self._roster.is_backed_off(target), is_in_same_rack, draw

        return sorted(targets, key=drawbacks)
