"""What a coordinator knows about nodes and machines, from their reports. None of it is in the store.

A node is *responsive* while it echoes our orders, *silent* once it has not for a moment, and *lost* once that
has lasted for the grace period. On each machine the leader appoints one responsive node as file keeper. The
machine is *listed* while that node vouches for its files. Of a machine that is not listed we know neither
that it has a file, nor that it lacks one: silence is never taken for loss.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from msgspec import Struct, field

from bondchain.protocol.cluster.backoff import Backoff, Why
from bondchain.protocol.cluster.broken_links import BrokenLinks
from bondchain.protocol.cluster.known_node import KnownNode
from bondchain.protocol.cluster.slowness import AVOID_SLOW_S, is_slow_disk, is_starved
from bondchain.protocol.effects import Clock, StoreRoom
from bondchain.protocol.files import (
    MARKS,
    PARTIAL,
    PROGRESS,
    Listing,
    Transfer,
    folder_of,
    job_number,
    run_of,
    store_mark_folder,
)
from bondchain.protocol.messages import Identity, Inventory, Report, SequenceNumber
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.status import MachineState

SILENT_AFTER_S = 2.5  # Orders and reports each go twice a second, so this is several lost round trips.
DISK_TROUBLE_S = 30.0  # How long a machine is excluded after its disk has failed.
MARKS_SETTLE_S = 5.0  # Machines that share a folder have seen each other's marks by then.
FORGET_AFTER_S = 24 * 3600.0
FORGET_GUEST_AFTER_S = 60.0
IGNORE_FOR_S = 30.0  # A machine whose reports have made the coordinator raise an exception.
MOST_GUEST_NODES = 2048  # Guests choose their own names, so one could pass for any number.
REMEMBERED_LIVES = 64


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
    was_seen: bool = False  # It has listed all its files in this term.
    doubted: set[str] = set()  # Files that it is to read and list anew: see `Replicator.check`.
    runs_to_tidy: dict[str, None] = {}  # Their folders here may have died.
    dead_folders: dict[str, tuple[str, ...]] = {}  # By run.
    backlog_s: float = 0.0  # How long it may take over all the copies that it has been asked for.
    guest: bool = False
    rack: str = ""
    certificate: str = ""  # Guests may share one.
    host: str = ""
    # The rest is about the folder as it was last listed: see disks.py.
    highest_job: int = 0  # The number of the newest job that it has had files of.
    marks: frozenset[str] = frozenset()
    marked_s: float = 0.0  # When they last changed.
    is_foreign: bool = False
    is_stand_in: bool = False  # See leader/disk_watch.py, for this and the next.
    may_be_mount_point: bool = False
    stranger: str = ""  # A run there that the store does not know. It is kept so as not to search each tick.

    @property
    def stores(self) -> set[str]:
        """The folders of its marks that name a store."""
        return {folder_of(mark) for mark in self.marks if mark.startswith(store_mark_folder(""))}


class Roster:
    def __init__(self, clock: Clock, grace_s: float, copy_count: int, own_machine: str = "") -> None:
        """`copy_count` is 2, unless the file has one machine. `own_machine` is this coordinator's."""
        self.clock, self.grace_s, self.copy_count, self.own_machine = clock, grace_s, copy_count, own_machine
        self._configured_copy_count = copy_count
        self.term = 0  # 0 on a follower.
        self.led_since_s = 0.0  # When the term last changed.
        self.highest_term = 0  # That any node has had orders from.
        self.last_orders_s = -math.inf  # When a node last showed that it has had new orders, from whomever.
        self.heard_revocation_count = 0  # The highest that any node has passed on, guests aside.
        self.has_candidates = False  # There are other coordinators, which could lead.
        self.is_outreached = False  # One of them has just posted that it reaches more nodes than we do.
        self.store_room = StoreRoom()
        self.over_quota: dict[str, str] = {}  # By owner, why their runs get no nodes.
        self.closing = False  # The whole cluster is about to be stopped, so no node gets work.
        self.nodes: dict[str, KnownNode] = {}
        self.machines: dict[str, KnownMachine] = {}
        self.declared: dict[str, MachineState] = {}  # By the operator: draining, and so on.
        self.written_off: Collection[str] = ()  # By the operator: the copies that these lack are lost.
        self.taken_back: Collection[str] = ()  # Likewise: these are to be waited for after all.
        self.store_id = ""
        self.spared_jobs: Collection[str] = ()  # Those with files that the store has lost: see lineage.py.
        self.posted_count = 0  # The highest that another coordinator has noted: see lineage.py,
        self.posted_notes: dict[str, tuple[str, int]] = {}  # each one's term and count,
        self.awaits_a_post = False  # and whether one of them may be about to say.
        self.past_workers: Collection[str] = ()  # From the ledger. They may have been off since we started.
        self.largest_node_bytes = 0  # Of those, likewise.
        self._has_several_hosts = False
        self.backoff = Backoff(clock)
        self.links = BrokenLinks(self.backoff, grace_s)
        self.quarantined: frozenset[str] = frozenset()  # The runs that may share no node with another.
        self.planned: dict[str, set[str]] = {}  # By node, while there are such: the runs whose plans name it.
        self.files_version = 0  # Rises whenever what is known about files changes.
        self.runs_that_lost_files: dict[str, None] = {}  # Until the scrubber takes them.
        self._arithmetics: tuple[float, set[str]] = -1.0, set()  # With the time at which they were found.
        self._usual_arithmetic: tuple[float, str | None] = -1.0, None  # Likewise.
        self._serial = 0

    def next_sequence_number(self) -> SequenceNumber:
        """Serials never start again: a leader that lost touch with the store may get the same term back."""
        self._serial += 1
        return self.term, self._serial

    def begin_term(self, term: int) -> None:
        """Start to lead, or with 0 to follow. Silence that we heard as a follower may have been our own."""
        self.term, self.led_since_s = term, self.clock.now_s
        for node in self.nodes.values():
            node.answered_s = max(node.answered_s, self.clock.now_s - SILENT_AFTER_S)
        for machine in self.machines.values():
            machine.listed_s, machine.was_seen = self.clock.now_s, False
            self._dismiss_keeper(machine)

    @property
    def has_grown(self) -> bool:
        """From the one machine of the cluster's file to several."""
        return self.copy_count > self._configured_copy_count

    @property
    def is_term_young(self) -> bool:
        """Then a node that has not been heard from may only have had no time to answer."""
        return self.clock.now_s - self.led_since_s <= SILENT_AFTER_S

    def declare(self, states: dict[str, MachineState]) -> None:
        """Take in what the operator has declared. A revoked machine's nodes count as silent at once."""
        if states != self.declared:
            self.declared = states
            for node in self.nodes.values():
                if self.is_revoked(node.identity.machine):
                    if self.responsive(node.identity.name):
                        node.shut_out_s = self.clock.now_s
                    node.answered_s = min(node.answered_s, self.clock.now_s - 2 * SILENT_AFTER_S)

    def is_revoked(self, machine: str) -> bool:
        return "revoked" in (self.declared.get(machine), self.declared.get(self.certificate_of(machine)))

    def certificate_of(self, machine: str) -> str:
        """The name in it, which is the machine's own unless it is a guest that shares one."""
        return (machine in self.machines and self.machines[machine].certificate) or machine

    def ignore(self, machine: str) -> None:
        """Forget all that a machine's nodes have said, and hear no more of them for a while."""
        self.backoff.add(machine, Why.RAISED, IGNORE_FOR_S)
        self.nodes = {name: node for name, node in self.nodes.items() if node.identity.machine != machine}
        if machine in self.machines:
            self._dismiss_keeper(self.machines[machine])

    def hear(self, report: Report) -> None:
        """A node that names a file which cannot be its own is not heard, and so soon counts as lost."""
        identity, now_s = report.identity, self.clock.now_s
        if self.is_revoked(identity.machine):
            return
        if not report.has_sound_names:
            self.backoff.add(identity.machine, Why.FALSE_NAME, DISK_TROUBLE_S)
            return
        if self.backoff.holds(identity.machine, Why.RAISED):
            return
        is_new = identity.name not in self.nodes or identity.machine not in self.machines
        if is_new and identity.guest and not self._make_room_for_guest(identity):
            return
        machine = self.machines.setdefault(identity.machine, KnownMachine(identity.data_dir, listed_s=now_s))
        if not identity.guest and self.own_machine not in ("", identity.machine):
            self.copy_count = 2  # A machine needs no entry in the file to join.
        if (node := self._sender_if_news(report)) is None:
            return
        echoes_newer_orders = report.echo[0] == self.term and report.echo > node.report.echo
        if echoes_newer_orders or not self.term:  # A follower gives no orders, so to it any report counts.
            node.answered_s = now_s
        if report.disk_errors > node.report.disk_errors:
            self.backoff.add(identity.machine, Why.DISK_FAILED, DISK_TROUBLE_S, report.disk_error)
        if report.echo > node.report.echo and not identity.guest:
            self.last_orders_s = now_s
        if not identity.guest:
            self.heard_revocation_count = max(self.heard_revocation_count, report.revocation_count)
        self._note_slowness(node, report)
        node.report, node.runs = report, {each.run: each for each in report.runs}
        machine.data_dir, machine.guest = identity.data_dir, identity.guest
        machine.certificate = identity.certificate
        if identity.host != machine.host:
            machine.host = identity.host
            self._has_several_hosts = (
                len({each.host for each in self.machines.values() if not each.guest}) > 1
            )
        if identity.rack or identity.threads:  # A coordinator's file keeper does not know of `node --rack`.
            machine.rack = identity.rack
        self.highest_term = max(self.highest_term, report.echo[0])

        inventory = report.inventory
        if inventory and machine.keeper == identity and inventory.keeper_epoch == machine.keeper_epoch:
            self._take_inventory(machine, inventory)

    def appoint_keepers(self) -> None:
        """Replace file keepers that are silent or have restarted, and forget nodes that are long gone."""
        now_s = self.clock.now_s
        for machine in self.machines.values():
            keeper = machine.keeper
            if keeper and not (self.responsive(keeper.name) and self.nodes[keeper.name].identity == keeper):
                self._dismiss_keeper(machine)
            if machine.is_listed:
                machine.listed_s = now_s
        # A node that has been the keeper before knows the files already, so it is asked first.
        for node in sorted(self.nodes.values(), key=lambda node: not node.report.is_keeper):
            name, machine = node.identity.name, self.machines[node.identity.machine]
            if machine.keeper is None and self.responsive(name):
                machine.keeper, machine.inventory_serial = node.identity, 0
                machine.keeper_epoch = self.next_sequence_number()
            elif now_s - node.answered_s > (FORGET_GUEST_AFTER_S if machine.guest else FORGET_AFTER_S):
                del self.nodes[name]

    def echoes_of_other_leaders(self) -> dict[str, SequenceNumber]:
        """The newest orders of each node, unless they are of our own term. A guest's word does not count."""
        echoes = {name: node.report.echo for name, node in self.nodes.items() if not node.identity.guest}
        return {name: echo for name, echo in echoes.items() if echo[0] != self.term}

    def machine_of(self, node: str) -> str:
        return self.nodes[node].identity.machine

    def identities(self, names: Iterable[str]) -> list[Identity]:
        """Of those of these nodes that have been heard from."""
        return [self.nodes[name].identity for name in names if name in self.nodes]

    def as_workers(self, names: Iterable[str]) -> list[Worker]:
        """Likewise, with the memory that they have last measured."""
        return [self.nodes[name].as_worker() for name in names if name in self.nodes]

    def silence_s(self, name: str) -> float:
        node = self.nodes.get(name)
        return self.clock.now_s - (node.answered_s if node else self.led_since_s)

    def is_lost(self, name: str) -> bool:
        """Has the node been silent for so long that its runs should go on without it?

        The silence may be our own: we may have been cut off just as the node came back from a short fault.
        That shows only once the other nodes count as silent too. So if another coordinator could lead, we
        wait for that long beyond the grace period, and then know whether it reaches more (handover.py).
        """
        node = self.nodes.get(name)
        waited_s = self.clock.waited_s(node.answered_s if node else self.led_since_s)
        return waited_s > self.grace_s + (SILENT_AFTER_S if self.has_candidates else 0.0)

    def responsive(self, name: str) -> bool:
        return name in self.nodes and self.silence_s(name) < SILENT_AFTER_S

    def workers(self, or_slow: bool = False) -> list[Worker]:
        """The nodes that may get work. Suspect and slow ones are left out, unless no others round alike."""
        able = [
            node
            for name, node in self.nodes.items()
            if node.identity.threads
            and self.responsive(name)
            and not (node.report.stuck or node.report.leaving or self.closing)
            and self.declared.get(node.identity.machine) != "draining"
            and not self.machines[node.identity.machine].is_foreign
        ]
        trusted = [
            node
            for node in able
            if not self.backoff.holds(node.identity.name, Why.STALLED)
            and not (node.report.is_low_on_memory or self.is_excluded(node.identity.machine))
        ]
        quick = [node for node in trusted if or_slow or not self.is_slow(node.identity.machine)]
        chosen = quick
        for fallback in trusted, able:
            served = {node.identity.arithmetic for node in chosen}
            chosen += [node for node in fallback if node.identity.arithmetic not in served]
        return sorted((node.as_worker() for node in chosen), key=Worker.place_in_line)

    def may_join(self, run: str, node: str) -> bool:
        """A quarantined run and the others each wait until the other side has left the node.

        A run that has only just been sent there is in no report yet.
        """
        others = (self.nodes[node].runs.keys() | self.planned.get(node, set())) - {run}
        return not others if run in self.quarantined else self.quarantined.isdisjoint(others)

    def arithmetics(self) -> set[str]:
        """The fingerprints of the workers. It is asked for each waiting run, so it is kept for a tick."""
        if self._arithmetics[0] != self.clock.now_s:
            self._arithmetics = self.clock.now_s, {worker.arithmetic for worker in self.workers()}
        return self._arithmetics[1]

    def usual_arithmetic(self) -> str | None:
        """That of most threads, counting those of machines that are off. Of equals, one that is at hand."""
        if self._usual_arithmetic[0] != self.clock.now_s:
            threads, at_hand = Counter[str](), self.arithmetics()
            for name, node in self.nodes.items():
                who = node.identity
                has_left = who.guest and (node.report.leaving or not self.responsive(name))
                is_shut_out = who.machine in self.declared or self.machines[who.machine].is_foreign
                if who.threads and not (has_left or is_shut_out):
                    threads[who.arithmetic] += who.threads
            usual = max(sorted(threads), key=lambda kind: (threads[kind], kind in at_hand), default=None)
            self._usual_arithmetic = self.clock.now_s, usual
        return self._usual_arithmetic[1]

    def is_excluded(self, machine: str) -> bool:
        """Is its disk in such trouble that it gets neither work nor copies?"""
        return self.backoff.holds(machine, Why.DISK_FAILED, Why.CANNOT_SAVE)

    def is_slow(self, machine: str) -> bool:
        return self.backoff.holds(machine, Why.STARVED, Why.SLOW_DISK)

    def is_listed(self, machine: str) -> bool:
        """Are the machine's files known right now?"""
        return machine in self.machines and self.machines[machine].is_listed

    def is_backed_off(self, machine: str) -> bool:
        """Should copies go to another machine, if there is one?"""
        return self.is_excluded(machine) or self.is_slow(machine) or self.backoff.holds(machine, Why.LATE)

    def is_guest(self, machine: str) -> bool:
        return machine in self.machines and self.machines[machine].guest

    def rack(self, machine: str) -> str:
        """Empty if the machine names none."""
        return self.machines[machine].rack if machine in self.machines else ""

    def has_working_disk(self, machine: str) -> bool:
        """One that is late with its copies may only be busy, so that is not held against it here."""
        return self.is_listed(machine) and not self.backoff.holds(machine, Why.DISK_FAILED)

    def storage_machines(self) -> list[str]:
        """The listed machines on which a copy counts."""
        return sorted(name for name, each in self.machines.items() if each.is_listed and self.counts(name))

    def counts(self, machine: str) -> bool:
        """No copy counts on a machine that is being drained, or that may leave with its disk at any time."""
        known = self.machines.get(machine)
        is_lone_stand_in = self.copy_count == 1 and known is not None and known.is_stand_in
        return not (machine in self.declared or self.is_guest(machine) or is_lone_stand_in)

    def are_one(self, name: str, other_name: str) -> bool:
        """Are these two names for one host, or for one folder? Then one mishap takes the copies of both.

        Where all machines have the same host they are pretended, and only their folders tell them apart.
        """
        one, other = self.machines.get(name), self.machines.get(other_name)
        if one is None or other is None or one is other:
            return name == other_name
        share_a_host = self._has_several_hosts and one.host == other.host != ""
        if share_a_host or (one.may_be_mount_point and other.may_be_mount_point):
            return True
        if one.marks.isdisjoint(other.marks):
            return False
        # A folder that began as a copy of another has its marks too, but soon has one more.
        is_unsettled = self.clock.now_s - max(one.marked_s, other.marked_s) < MARKS_SETTLE_S
        return one.marks == other.marks or is_unsettled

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
        return sorted(
            FileCopy(machine, known.files.name_for(name))
            for machine, known in self.machines.items()
            if known.is_listed and known.files.has_content(name)
        )

    def sources(self, name: str, holders: Collection[str]) -> list[Transfer]:
        """Where a coordinator can read a file from: its own machine, in case it is there, and then others.

        The `holders` that the ledger names come last if they have not listed it. They are tried even if they
        are silent, since a node that is too busy to report may still serve files.
        No guest is asked: it could claim any file, and send it so slowly that everybody's results wait.
        """
        sources = [Transfer(name, name, None)]
        for copy in self.places(name):
            if (keeper := self.machines[copy.machine].keeper) and not self.is_guest(copy.machine):
                sources.append(Transfer(name, copy.name, keeper.files_address))

        unlisted = {machine for machine in holders if self.has(machine, name) is None}
        unlisted -= {machine for machine, state in self.declared.items() if state in ("gone", "revoked")}
        nodes = [node for node in self.nodes.values() if node.identity.machine in unlisted]
        addresses: dict[str, str] = {}  # Of the node on each that has answered last.
        for node in sorted(nodes, key=lambda node: -node.answered_s):
            addresses.setdefault(node.identity.machine, node.identity.files_address)
        return sources + [Transfer(name, name, address) for address in addresses.values()]

    def has(self, machine: str, name: str) -> bool | None:
        """Whether the machine has this file; None if there is no telling."""
        known = self.machines.get(machine)
        if known is None or not known.is_listed:
            return None
        if name in known.files:
            return True
        return False if known.is_complete else None

    def is_written_off(self, machine: str) -> bool:
        """Is the operator's word given for whatever it lacks? Once it is back, that needs its whole list."""
        state = self.declared.get(machine)
        if self.is_listed(machine):
            return machine in self.written_off and self.machines[machine].is_complete
        return state == "gone" or (state == "revoked" and machine in self.written_off)

    def is_listing(self, machine: str) -> bool:
        """Does its file keeper answer, and has it yet to say all that is on the disk?"""
        known = self.machines.get(machine)
        if known is None or known.keeper is None:
            return False
        has_sent_nothing = known.inventory_serial == 0  # Or else its disk cannot be read.
        return not known.is_complete if known.is_listed else has_sent_nothing

    def unlisted_s(self, machine: str) -> float:
        known = self.machines.get(machine)
        return self.clock.waited_s(known.listed_s if known else self.led_since_s)

    def _make_room_for_guest(self, identity: Identity) -> bool:
        """False if there is none."""
        guests = [node.identity for node in self.nodes.values() if node.identity.guest]
        if len(guests) >= MOST_GUEST_NODES:
            return False
        if len(self.machines) >= 2 * MOST_GUEST_NODES:
            present = {guest.machine for guest in guests}
            for name in [name for name, each in self.machines.items() if each.guest and name not in present]:
                del self.machines[name]
        self.machines.setdefault(identity.machine, KnownMachine("", listed_s=self.clock.now_s, guest=True))
        return True

    def _sender_if_news(self, report: Report) -> KnownNode | None:
        """None if the report was overtaken, or is from an earlier life while the present one answers."""
        identity, node = report.identity, self.nodes.get(report.identity.name)
        if node and node.identity.incarnation == identity.incarnation:
            return node if report.serial > node.report.serial else None
        if node and identity.incarnation in node.earlier_lives and self.responsive(identity.name):
            return None
        earlier_lives = (*node.earlier_lives[-REMEMBERED_LIVES:], node.identity.incarnation) if node else ()
        self.nodes[identity.name] = KnownNode(report, {}, self.clock.now_s, earlier_lives)
        return self.nodes[identity.name]

    def _note_slowness(self, node: KnownNode, report: Report) -> None:
        machine = report.identity.machine

        def others() -> Iterator[KnownNode]:
            return (each for each in self.nodes.values() if each.identity.machine != machine)

        if (share := report.core_share) is not None:
            node.core_share = share
            if is_starved(share, (each.core_share for each in others() if each.core_share is not None)):
                self.backoff.add(machine, Why.STARVED, AVOID_SLOW_S, f"its gates get {share:.0%} of a core")
        if is_slow_disk(report.slow_sync_s, (each.report.slow_sync_s for each in others())):
            self.backoff.add(machine, Why.SLOW_DISK, AVOID_SLOW_S, f"a sync takes {report.slow_sync_s:.1f} s")

    def _take_inventory(self, machine: KnownMachine, inventory: Inventory) -> None:
        if inventory.serial <= machine.inventory_serial:
            return
        for name in inventory.added:
            machine.files.add(name)
            machine.doubted.discard(name)
            machine.highest_job = max(machine.highest_job, job_number(run_of(name)))
            machine.runs_to_tidy[run_of(name)] = None
        for name in inventory.removed:
            machine.files.discard(name)
            machine.runs_to_tidy[run_of(name)] = None
            if not machine.guest:  # Its copies do not count, and it could name runs without end.
                self.runs_that_lost_files[run_of(name)] = None
        whole = (name for name in machine.files.of_run(MARKS) if not name.endswith(PARTIAL))
        marks = frozenset(name for name in whole if not name.startswith(PROGRESS))
        if marks != machine.marks:
            machine.marks, machine.marked_s = marks, self.clock.now_s
        machine.is_foreign = bool(machine.stores - {store_mark_folder(self.store_id)})
        machine.is_listed = inventory.is_readable and not machine.is_foreign
        machine.inventory_serial, machine.is_complete = inventory.serial, inventory.is_complete
        machine.was_seen |= machine.is_listed and machine.is_complete
        self.files_version += 1

    def _dismiss_keeper(self, machine: KnownMachine) -> None:
        machine.keeper, machine.is_listed, machine.is_complete = None, False, False
        machine.files, machine.runs_to_tidy, machine.dead_folders = Listing(), {}, {}
        self.files_version += 1
