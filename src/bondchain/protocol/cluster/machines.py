"""What a coordinator knows about machines: which files are where, and on which disks a copy counts.

A machine is *listed* while its file keeper vouches for its files. Of a machine that is not listed we know
neither that it has a file, nor that it lacks one: silence is never taken for loss.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from itertools import combinations, islice, permutations
from typing import NamedTuple

from msgspec import Struct, field

from bondchain.protocol.cluster.declarations import Declarations
from bondchain.protocol.effects import Clock
from bondchain.protocol.files import (
    FORMATTED,
    FRESH,
    LASTING_MARKS,
    MARKS,
    PARTIAL,
    Listing,
    folder_of,
    is_formatted,
    is_sound,
    is_vouched_for,
    run_of,
    sharing_key,
    store_mark_folder,
)
from bondchain.protocol.messages import Identity, Inventory, SequenceNumber
from bondchain.protocol.names import job_number
from bondchain.schemas.guest_names import name_and_groups

MANY_PLACES = 4  # Such a file is a program on its way to all machines, and each that lacks it asks for it.


class FileCopy(NamedTuple):
    machine: str
    name: str  # Of the file there. Two runs have different names for the same bytes.


class KnownMachine(Struct):
    data_dir: str
    keeper: Identity | None = None
    keeper_epoch: SequenceNumber = (0, 0)
    inventory_serial: int = 0
    files: Listing = field(default_factory=Listing)
    is_listed: bool = False  # Its file keeper answers, and vouches for `files`.
    is_complete: bool = False  # Otherwise `files` has only the first pages, which are of the newest runs.
    listed_s: float = 0.0  # When it last was listed.
    arrival_count: int = 0  # How many files of runs have come into its list so far,
    last_arrivals: deque[str] = field(default_factory=lambda: deque(maxlen=256))  # and the last of them.
    doubted: set[str] = set()  # Files that it is to read and list anew: see `Replicator.check`.
    runs_to_tidy: dict[str, None] = {}  # Their folders here may have died.
    dead_folders: dict[str, tuple[str, ...]] = {}  # By run.
    surplus: dict[str, bool] = {}  # Files that it is to lose, and whether it may yet: see leader/surplus.py.
    to_take_back: set[str] = set()  # What the ledger wants from its trash. Its list waits for that.
    stuck_in_trash: set[str] = set()  # What it has failed to take back. Its list does not wait.
    backlog_s: float = 0.0  # How long it may take over all the copies that it has been asked for.
    is_leaving: bool = False  # See leader/departures.py, for this and the next four.
    may_leave: bool = False
    is_link_reserved: bool = False
    has_time_to_spare: bool = False  # At their present pace, its last copies arrive well within its notice.
    room_for_sites_bytes: float = math.inf
    called_off: tuple[str, ...] = ()
    drain_to_record: str = ""  # See leader/drains.py, for this and the next.
    drain_to_end: str = ""
    holding_nodes: set[str] = set()  # Those that have held files in memory: see saving_elsewhere.py.
    guest: bool = False
    rack: str = ""
    certificate: str = ""  # Guests may share one.
    host: str = ""
    # The rest is about the folder as it was last listed: see disks.py.
    highest_job: int = 0  # The number of the newest job that it has had files of.
    highest_trashed_job: int = 0
    marks: frozenset[str] = frozenset()
    stores: frozenset[str] = frozenset()  # The folders of those marks that name a store.
    fresh_mark: str = ""  # Its own newest, if its whole list is from after that was written.
    fresh_marks: frozenset[str] = frozenset()  # All that it lists, whoever wrote them.
    drain_id: str = ""  # From its file DRAINED. Empty if it has none.
    is_foreign: bool = False
    is_formatted: bool = False
    is_vouched_for: bool = False
    has_format_mark: bool = False  # A sound one. A formatted folder of an earlier release has none yet.
    has_been_blank: bool = False  # It has listed an unformatted folder that no upgrade may format.
    is_stand_in: bool = False  # See leader/disk_watch.py, for this and the next.
    may_be_mount_point: bool = False
    stranger: str = ""  # A run there that the store does not know. It is kept so as not to search each tick.

    def is_erasing(self, file: str) -> bool:
        dead = self.dead_folders.get(run := run_of(file))
        is_dead = dead is not None and not {run, folder_of(file), file}.isdisjoint(dead)
        return is_dead or file in self.surplus

    def keeps(self, file: str) -> bool:
        return file in self.files and file not in self.surplus

    def may_share_folder_with(self, other: "KnownMachine") -> bool:
        """Folders with a mark in common are taken for one, until fresh marks show that they are two."""
        if self.marks.isdisjoint(other.marks):
            return False
        if not (self.fresh_mark and other.fresh_mark):
            return True
        return self.fresh_mark in other.fresh_marks or other.fresh_mark in self.fresh_marks


class Machines(dict[str, KnownMachine]):
    """Every machine that has been heard from, by name."""

    def __init__(self, clock: Clock, copy_count: int, declared: Declarations) -> None:
        self._clock, self._declared = clock, declared
        self.copy_count = self._configured_copy_count = copy_count
        self.store_id = ""
        self.wants_from_trash: Callable[[str], bool] = lambda _: False  # The ledger's.
        self.pruned: set[str] = set()  # The paths that an operator has let go in this term.
        self.files_version = 0  # Rises whenever what is known about files changes.
        self.runs_that_lost_files: dict[str, None] = {}  # Until the scrubber takes them.
        # See leader/departures.py, for these two. The first has new holders, by run and file.
        self.rescued: dict[str, dict[str, tuple[str, ...]]] = {}
        self.are_last_copies_moving = False
        self.summaries: dict[str, tuple[int, ...]] = {}  # Of the files that this term has asked about.
        self._asked_since_s = 0.0  # When the term last changed.
        self._has_several_hosts = False
        self._in_doubt: set[str] | None = None  # See `needs_fresh_mark`. None if it is out of date.
        # By `sharing_key`: the machines whose lists have those bytes. It changes wherever a list does, and
        # only says whose lists to look at, so that no copy ever counts on its word.
        self._listers: dict[str, tuple[str, ...]] = {}
        self._strings: dict[str, str] = {}  # Which the lists share, but for those of guests.
        # The answers of `places` for files that many machines have, and the `files_version` that they are of.
        self._many_places: tuple[int, dict[str, list[FileCopy]]] = 0, {}

    def begin_term(self) -> None:
        """Every machine is to list its files anew."""
        self._asked_since_s, self.rescued, self.summaries = self._clock.now_s, {}, {}
        for machine in self.values():
            machine.listed_s = self._clock.now_s
            self.dismiss_keeper(machine)
        self._strings.clear()

    def describe(self, identity: Identity) -> None:
        """Take in what a node says of its machine."""
        machine = self[identity.machine]
        machine.data_dir, machine.guest = identity.data_dir, identity.guest
        machine.certificate = identity.certificate
        if identity.host != machine.host:
            machine.host = identity.host
            self._has_several_hosts = len({each.host for each in self.values() if not each.guest}) > 1
        if identity.rack or identity.threads:  # A coordinator's file keeper does not know of `node --rack`.
            machine.rack = identity.rack

    def is_listed(self, machine: str) -> bool:
        """Are the machine's files known right now?"""
        return machine in self and self[machine].is_listed

    def is_link_reserved(self, machine: str) -> bool:
        """For last copies. No other shard is then fetched from it."""
        return machine in self and self[machine].is_link_reserved

    def is_guest(self, machine: str) -> bool:
        return machine in self and self[machine].guest

    def rack(self, machine: str) -> str:
        """Empty if the machine names none."""
        return self[machine].rack if machine in self else ""

    def certificate_of(self, machine: str) -> str:
        """The name in it, which is the machine's own unless it is a guest that shares one."""
        return (machine in self and self[machine].certificate) or machine

    def is_revoked(self, machine: str) -> bool:
        names = name_and_groups(machine) if self.is_guest(machine) else [machine]
        return "revoked" in map(self._declared.states.get, names)

    def storage_machines(self) -> list[str]:
        """The listed machines on which a copy counts."""
        return sorted(name for name, each in self.items() if each.is_listed and self.counts(name))

    def counts(self, machine: str) -> bool:
        """No copy counts on a disk that is drained or being drained, or that may leave at any time."""
        known = self.get(machine)
        is_lone_stand_in = self.copy_count == 1 and known is not None and known.is_stand_in
        if known is not None and known.drain_id:
            return False
        return not (machine in self._declared.states or self.is_guest(machine) or is_lone_stand_in)

    def are_one(self, name: str, other_name: str) -> bool:
        """Could one mishap take the copies of both? Two mount points may both be hidden by late disks."""
        one, other = self.get(name), self.get(other_name)
        are_mount_points = one and other and one.may_be_mount_point and other.may_be_mount_point
        return bool(are_mount_points) or self.share_a_disk(name, other_name)

    def share_a_disk(self, name: str, other_name: str) -> bool:
        """Are these two names for one host, or for one folder?

        Where all machines have the same host they are pretended, and only their folders tell them apart.
        """
        one, other = self.get(name), self.get(other_name)
        if one is None or other is None or one is other:
            return name == other_name
        return (self._has_several_hosts and one.host == other.host != "") or one.may_share_folder_with(other)

    def is_on_host(self, name: str, host: str) -> bool:
        """Never where machines are pretended."""
        return self._has_several_hosts and name in self and self[name].host == host != ""

    def sharing_a_disk(self, names: Iterable[str]) -> Iterator[tuple[str, str]]:
        """Pairs of these machines that do, at least one if there is any.

        Only those with a host or a mark in common need to be compared.
        """
        alike = defaultdict[str, list[str]](list)
        for name in names:
            host = self[name].host if self._has_several_hosts else ""
            for trait in filter(None, (host, *self[name].marks)):
                alike[trait].append(name)
        for group in alike.values():
            if len(group) > 1:
                yield from islice((pair for pair in combinations(group, 2) if self.share_a_disk(*pair)), 1)

    def needs_fresh_mark(self, name: str) -> bool:
        """Could a new mark show that its folder is only a copy of another's? See disks.py."""
        if self._in_doubt is None:
            by_mark = defaultdict[str, list[str]](list)
            for each, machine in self.items():
                for mark in () if machine.guest else machine.marks:
                    by_mark[mark].append(each)
            self._in_doubt = {
                one
                for alike in {tuple(names) for names in by_mark.values()}
                for one, other in permutations(alike, 2)
                if self[one].may_share_folder_with(self[other])
                if self[other].is_listed or not self[one].fresh_mark
            }
        return name in self._in_doubt

    def is_apart(self, machine: str, others: Iterable[str]) -> bool:
        return not any(self.are_one(machine, other) for other in others)

    def apart(self, machines: Iterable[str]) -> list[str]:
        """These machines, less each that is one with an earlier one."""
        found: list[str] = []
        for machine in machines:
            if self.is_apart(machine, found):
                found.append(machine)
        return found

    def places(self, name: str) -> list[FileCopy]:
        """Each reachable machine that has the same bytes as this file, and its best name for them."""
        if self._many_places[0] != self.files_version:
            self._many_places = self.files_version, {}
        if places := self._many_places[1].get(name):
            return places.copy()
        places = sorted(
            FileCopy(machine, self[machine].files.name_for(name))
            for machine in self._listers.get(sharing_key(name), ())
            if self.has_bytes_of(machine, name)
        )
        if len(places) >= MANY_PLACES:
            self._many_places[1][name] = places.copy()
        return places

    def has_bytes_of(self, machine: str, name: str) -> bool:
        """Is the machine one of the file's `places`?"""
        return self.is_listed(machine) and self[machine].files.has_content(name)

    def has(self, machine: str, name: str) -> bool | None:
        """Whether the machine has this file; None if there is no telling."""
        known = self.get(machine)
        if known is None or not known.is_listed:
            return None
        if name in known.files:
            return True
        return False if known.is_complete else None

    def is_written_off(self, machine: str) -> bool:
        """Is the operator's word given for whatever it lacks? Once it is back, that needs its whole list."""
        state = self._declared.states.get(machine)
        if self.is_listed(machine):
            return machine in self._declared.written_off and self[machine].is_complete
        return state == "gone" or (state == "revoked" and machine in self._declared.written_off)

    def is_listing(self, machine: str) -> bool:
        """Does its file keeper answer, and has it yet to say all that is on the disk?"""
        known = self.get(machine)
        if known is None or known.keeper is None:
            return False
        has_sent_nothing = known.inventory_serial == 0  # Or else its disk cannot be read.
        return not known.is_complete if known.is_listed else has_sent_nothing

    def unlisted_s(self, machine: str) -> float:
        known = self.get(machine)
        return self._clock.waited_s(known.listed_s if known else self._asked_since_s)

    @property
    def has_grown(self) -> bool:
        """From the one machine of the cluster's file to several."""
        return self.copy_count > self._configured_copy_count

    def take_inventory(self, machine: KnownMachine, inventory: Inventory) -> None:
        if inventory.serial <= machine.inventory_serial:
            return
        assert machine.keeper is not None, "only a file keeper's inventory is taken"
        for label, is_in_trash in () if machine.guest else inventory.trashed.items():
            machine.highest_trashed_job = max(
                machine.highest_trashed_job, job_number(label.partition(".")[0])
            )
            if is_in_trash and self.wants_from_trash(label):
                machine.to_take_back.add(label)
                continue
            if not inventory.hides_trash:
                machine.stuck_in_trash.discard(label)
            elif label in machine.to_take_back:
                machine.stuck_in_trash.add(label)
            machine.to_take_back.discard(label)
        if not (machine.files.count or machine.guest):
            machine.files = Listing(strings=self._strings)
        for name in inventory.added:
            if name not in machine.files and job_number(run_of(name)):
                machine.arrival_count += 1
                machine.last_arrivals.append(name)
            if not machine.files.has_content(name):
                key = machine.files.shared(sharing_key(name))
                self._listers[key] = _shared((*self._listers.get(key, ()), machine.keeper.machine))
            machine.files.add(name)
            machine.highest_job = max(machine.highest_job, job_number(run_of(name)))
            machine.runs_to_tidy[run_of(name)] = None
        machine.doubted.difference_update(inventory.read)
        self.summaries |= {} if machine.guest else inventory.summaries
        for name in inventory.removed:
            had_it = name in machine.files
            machine.files.discard(name)
            if had_it and not machine.files.has_content(name):
                self._forget_lister(sharing_key(name), machine.keeper.machine)
            machine.runs_to_tidy[run_of(name)] = None
            if not machine.guest:  # Its copies do not count, and it could name runs without end.
                self.runs_that_lost_files[run_of(name)] = None
        before = machine.marks, machine.fresh_mark, machine.fresh_marks, machine.is_listed
        whole = [name for name in machine.files.of_run(MARKS) if not name.endswith(PARTIAL)]
        machine.fresh_marks = frozenset(name for name in whole if name.startswith(FRESH))
        has_own_mark = inventory.is_complete and inventory.fresh_mark in machine.fresh_marks
        machine.fresh_mark = inventory.fresh_mark if has_own_mark else ""
        marks = frozenset(name for name in whole if name.startswith(LASTING_MARKS))
        machine.marks = marks
        machine.stores = frozenset(
            folder_of(mark) for mark in marks if mark.startswith(store_mark_folder(""))
        )
        machine.is_foreign = bool(machine.stores - {store_mark_folder(self.store_id)})
        machine.has_format_mark = FORMATTED in map(folder_of, filter(is_sound, whole))
        machine.is_formatted, machine.is_vouched_for = is_formatted(whole), is_vouched_for(whole)
        machine.is_listed = inventory.is_readable and not machine.is_foreign
        machine.inventory_serial = inventory.serial
        machine.is_complete = inventory.is_complete and not machine.to_take_back
        if before != (machine.marks, machine.fresh_mark, machine.fresh_marks, machine.is_listed):
            self._in_doubt = None
        machine.drain_id = "" if machine.guest else inventory.drain_id
        self.files_version += 1

    def dismiss_keeper(self, machine: KnownMachine) -> None:
        if machine.keeper:  # Without one, its list is empty.
            for key in machine.files.sharing_keys():
                self._forget_lister(key, machine.keeper.machine)
        machine.keeper, machine.is_listed, machine.is_complete = None, False, False
        machine.files, machine.runs_to_tidy, machine.dead_folders = Listing(), {}, {}
        machine.to_take_back, machine.surplus = set(), {}
        machine.last_arrivals.clear()
        self._in_doubt = None
        self.files_version += 1

    def _forget_lister(self, key: str, machine: str) -> None:
        if others := tuple(each for each in self._listers[key] if each != machine):
            self._listers[key] = _shared(others)
        else:
            del self._listers[key]
            self._strings.pop(key, None)


@lru_cache(4096)
def _shared(machines: tuple[str, ...]) -> tuple[str, ...]:
    """Most files are on one of a few sets of machines."""
    return machines
