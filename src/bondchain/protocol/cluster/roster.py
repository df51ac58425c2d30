"""What a coordinator knows about nodes, from their reports. None of it is in the store.

A node is *responsive* while it echoes our orders, *silent* once it has not for a moment, and *lost* once that
has lasted for the grace period. On each machine the leader appoints one responsive node as file keeper. What
those say of their disks is in `Roster.machines`, and what the operator has said is in `Roster.declared`.

A node is *dead*, and so lost at once, if its host has closed its connection and has then refused ours. Either
sign alone proves nothing: a node that is restarted closes its connection, and a firewall may refuse calls.
The verdict is only about a process, and the node's next report undoes it. No file is given up for it.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator

from bondchain.protocol.cluster.backoff import Backoff, Why
from bondchain.protocol.cluster.broken_links import BrokenLinks
from bondchain.protocol.cluster.declarations import Declarations
from bondchain.protocol.cluster.known_node import KnownNode
from bondchain.protocol.cluster.machines import KnownMachine, Machines
from bondchain.protocol.cluster.obeyed_terms import ObeyedTerms
from bondchain.protocol.cluster.outages import Outages
from bondchain.protocol.cluster.slowness import (
    AVOID_SLOW_S,
    COMPARED_NODES,
    HUNG_READ_S,
    HUNG_WRITE_S,
    WAITING_READ_S,
    WAITING_WRITE_S,
    is_slow_disk,
    is_starved,
)
from bondchain.protocol.cluster.strays import Strays
from bondchain.protocol.effects import Clock, StoreRoom
from bondchain.protocol.files import (
    Transfer,
)
from bondchain.protocol.messages import Identity, Report, SequenceNumber
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.status import MachineState

SILENT_AFTER_S = 2.5  # Orders and reports each go twice a second, so this is several lost round trips.
DISK_TROUBLE_S = 30.0  # How long a machine is excluded after its disk has failed.
FORGET_NODE_AFTER_S = 24 * 3600.0
FORGET_GUEST_AFTER_S = 60.0
IGNORE_FOR_S = 30.0  # A machine whose reports have made the coordinator raise an exception.
MOST_GUEST_NODES = 2048  # Guests choose their own names, so one could pass for any number.
REMEMBERED_LIVES = 64
REPAIR_TAKES_S = 30.0  # To notice that a machine is silent, and to copy its few gigabytes of a checkpoint.
THIRD_COPIES_FOR_S = 6 * 3600.0  # Machines that are taken away in groups may be so only every few hours.

_WRITE_TROUBLES = Why.DISK_FAILED, Why.CANNOT_SAVE, Why.HUNG_DISK
_DISK_TROUBLES = *_WRITE_TROUBLES, Why.READ_HANGS


class Roster:
    def __init__(self, clock: Clock, grace_s: float, copy_count: int, own_machine: str = "") -> None:
        """`copy_count` is 2, unless the file has one machine. `own_machine` is this coordinator's."""
        self.clock, self.grace_s, self.own_machine = clock, grace_s, own_machine
        self.declared = Declarations()
        self.machines = Machines(clock, copy_count, self.declared)
        self.term = 0  # As orders number it: see `terms_before_restore`. 0 on a follower.
        self.tag = ""  # The term's, for the names that it gives: see names.py.
        self.led_since_s = 0.0  # When the term last changed.
        self._obeyed_terms = ObeyedTerms()
        self.last_orders_s = -math.inf  # When a node last showed that it has had new orders, from whomever.
        self.heard_revocation_count = 0  # The highest that any node has passed on, guests aside.
        self.do_tokens_wait = False  # For most machines to be heard: see runtime/revocations.py.
        self.has_candidates = False  # There are other coordinators, which could lead.
        self.store_machines: tuple[str, ...] = ()  # That of the SQLite file, or of each of etcd's members.
        self.store_hosts: dict[str, str] = {}  # Of those machines, which may never have been heard from.
        self._members_down_s: dict[str, float] = {}  # By machine, since when its member has not served.
        self.is_outreached = False  # One of them has just posted that it reaches more nodes than we do.
        self.store_room = StoreRoom()
        self.store_idle_s = math.inf  # When the leader last had no commit under way.
        self.over_quota: dict[str, str] = {}  # By owner, why their runs get no nodes.
        self.closing = False  # The whole cluster is about to be stopped, so no node gets work.
        self.nodes: dict[str, KnownNode] = {}
        self._hung_up: dict[str, KnownNode] = {}  # By address: those that have, and have not reported since.
        self._last_loss = "", -math.inf  # The last machine whose copies went out of reach, and when.
        self.losses_overlapped_at: float | None = None  # The date, as last seen. It is for the ledger.
        self.strays = Strays()
        self.past_workers: Collection[str] = ()  # From the ledger. They may have been off since we started.
        self.largest_node_bytes = 0  # Of those, likewise.
        self.backoff = Backoff(clock)
        self.outages = Outages(clock, grace_s, lambda: len(self._working_machines()))
        self.links = BrokenLinks(self.backoff, grace_s, self._working_machines)
        self.parties: dict[str, str] = {}  # By run, of those that are kept apart: see placement/parties.py.
        self.planned: dict[str, set[str]] = {}  # By node, while there are such: the runs whose plans name it.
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
        self.store_idle_s = math.inf
        for node in self.nodes.values():
            node.answered_s, node.excused_s = max(node.answered_s, self.clock.now_s - SILENT_AFTER_S), 0.0
        self.machines.begin_term()
        self.note_own_term(term)

    def note_own_term(self, term: int) -> None:
        """Any term of our store. It shows which restore's terms always count: see obeyed_terms.py."""
        self._obeyed_terms.note_own(term)

    @property
    def highest_term(self) -> int:
        """That any node has had orders from, but for those of a restore that has been undone."""
        return self._obeyed_terms.highest

    def ignores_all_leaders(self, name: str) -> bool:
        """So it does if it has slept through the undoing of a restore: see obeyed_terms.py."""
        return name in self.nodes and self.nodes[name].report.echo[0] > self.highest_term

    @property
    def is_term_young(self) -> bool:
        """Then a node that has not been heard from may only have had no time to answer."""
        return self.clock.now_s - self.led_since_s <= SILENT_AFTER_S

    def see_members_down(self, machines: Iterable[str]) -> None:
        """All those whose member of etcd does not serve just now, or whose coordinator does not answer."""
        self._members_down_s = {each: self._members_down_s.get(each, self.clock.now_s) for each in machines}

    def absent_members(self) -> dict[str, float]:
        """The machines of the store whose member is down or whose disk is out of sight, and for how long."""
        machines = self.machines
        absent = {
            each: machines.unlisted_s(each) for each in self.store_machines if not machines.is_listed(each)
        }
        for each, since_s in self._members_down_s.items():
            absent[each] = max(absent.get(each, 0.0), self.clock.now_s - since_s)
        return absent

    def declare(self, states: dict[str, MachineState]) -> None:
        """Take in what the operator has declared. A revoked machine's nodes count as silent at once."""
        if states != self.declared.states:
            self.declared.states = states
            for node in self.nodes.values():
                if self.machines.is_revoked(node.identity.machine):
                    if self.responsive(node.identity.name):
                        node.shut_out_s = self.clock.now_s
                    node.answered_s = min(node.answered_s, self.clock.now_s - 2 * SILENT_AFTER_S)

    def ignore(self, machine: str) -> None:
        """Forget all that a machine's nodes have said, and hear no more of them for a while."""
        self.backoff.add(machine, Why.RAISED, IGNORE_FOR_S)
        self.nodes = {name: node for name, node in self.nodes.items() if node.identity.machine != machine}
        if machine in self.machines:
            self.machines.dismiss_keeper(self.machines[machine])

    def hear(self, report: Report) -> None:
        """A node that names a file which cannot be its own is not heard, and so soon counts as lost."""
        identity, now_s = report.identity, self.clock.now_s
        if self.machines.is_revoked(identity.machine):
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
            self.machines.copy_count = 2  # A machine needs no entry in the file to join.
        before = self.nodes.get(identity.name)
        if (node := self._sender_if_news(report)) is None:
            if self.nodes[identity.name].identity == identity:  # See runtime/hang_alarm.py.
                self.note_hung_read(identity.machine, report.hung_read_s)
            return
        if before and (before is not node or not self.responsive(identity.name)):
            self._see_return(before, report)
        node.is_dead = False
        self._hung_up.pop(identity.address, None)
        echoes_newer_orders = report.echo[0] == self.term and report.echo > node.report.echo
        if echoes_newer_orders or not self.term:  # A follower gives no orders, so to it any report counts.
            node.answered_s, node.excused_s = now_s, 0.0
        if report.disk_errors > node.report.disk_errors:
            self.backoff.add(identity.machine, Why.DISK_FAILED, DISK_TROUBLE_S, report.disk_error)
        if report.echo > node.report.echo and not identity.guest:
            self.last_orders_s = now_s
        if not identity.guest:
            self.heard_revocation_count = max(self.heard_revocation_count, report.revocation_count)
        self._note_slowness(node, report)
        node.report, node.runs = report, {each.run: each for each in report.runs}
        self.machines.describe(identity)
        if report.held_files:
            machine.holding_nodes = {identity.name, *filter(self.responsive, machine.holding_nodes)}
        self._obeyed_terms.hear(identity, report.echo[0])

        inventory = report.inventory
        if inventory and machine.keeper == identity and inventory.keeper_epoch == machine.keeper_epoch:
            self.machines.take_inventory(machine, inventory)

    def _see_return(self, before: KnownNode, report: Report) -> None:
        """A crash in a run's task may be that run's fault, which is for run/escalation.py to judge."""
        name, death = report.identity.name, report.last_death
        if (
            death
            and death.incarnation == before.identity.incarnation
            and death.places
            and death.kind != "killed"
        ):
            self.outages.forget(name)
        else:
            self.outages.see_return(name, before.answered_s)

    def see_hang_up(self, who: Identity) -> bool:
        """Say whether a refusal of our next call would show that this node is dead."""
        node = self.nodes.get(who.name)
        if node is None or node.identity != who or not who.is_port_kept:
            return False
        self._hung_up[who.address] = node
        return True

    def see_refusal(self, address: str) -> None:
        if node := self._hung_up.pop(address, None):
            node.is_dead = True

    def ask_for_answers(self) -> Callable[[str], bool]:
        """Returns a test of whether a machine's file keeper has answered orders that are sent from now on."""
        last_number = self.next_sequence_number()

        def has_answered(machine: str) -> bool:
            keeper = self.machines[machine].keeper if machine in self.machines else None
            node = self.nodes.get(keeper.name) if keeper else None
            return node is not None and last_number < node.report.echo < (self.highest_term + 1, 0)

        return has_answered

    def is_dead(self, name: str) -> bool:
        return name in self.nodes and self.nodes[name].is_dead

    def appoint_keepers(self) -> None:
        """Replace file keepers that are silent or have restarted, and forget nodes that are long gone."""
        now_s = self.clock.now_s
        for machine in self.machines.values():
            keeper = machine.keeper
            if keeper and not (self.responsive(keeper.name) and self.nodes[keeper.name].identity == keeper):
                self._note_lost_keeper(keeper)
                self.machines.dismiss_keeper(machine)
            if machine.is_listed:
                machine.listed_s = now_s
        # A node that has been the keeper before knows the files already, so it is asked first.
        for node in sorted(self.nodes.values(), key=lambda node: not node.report.is_keeper):
            name, machine = node.identity.name, self.machines[node.identity.machine]
            if machine.keeper is None and self.responsive(name):
                machine.keeper, machine.inventory_serial = node.identity, 0
                machine.keeper_epoch = self.next_sequence_number()
            elif now_s - node.answered_s > (FORGET_GUEST_AFTER_S if machine.guest else FORGET_NODE_AFTER_S):
                del self.nodes[name]
                self.outages.forget(name)
        # Whoever has not refused our calls by the time that it is lost anyway need not be remembered.
        self._hung_up = {
            address: node for address, node in self._hung_up.items() if now_s - node.answered_s < self.grace_s
        }

    @property
    def keeps_third_copies(self) -> bool:
        """Of checkpoints. It does once a machine is lost before the last one's copies could be repaired."""
        return self.backoff.holds("", Why.LOSSES_OVERLAP)

    def recall_overlapping_losses(self, at: float | None) -> None:
        """The date is by the clock of an earlier leader, which may have been ahead of ours."""
        if at is not None and (left_s := THIRD_COPIES_FOR_S - abs(self.clock.wall_s - at)) > 0:
            self.backoff.add("", Why.LOSSES_OVERLAP, left_s)
            self.losses_overlapped_at = at

    def _note_lost_keeper(self, keeper: Identity) -> None:
        was_only_restarted = self.responsive(keeper.name)
        if (
            was_only_restarted
            or self.machines[keeper.machine].may_leave
            or not self.machines.counts(keeper.machine)
        ):
            return
        last_machine, last_s = self._last_loss
        if keeper.machine != last_machine and self.clock.now_s - last_s < REPAIR_TAKES_S:
            self.backoff.add("", Why.LOSSES_OVERLAP, THIRD_COPIES_FOR_S)
            self.losses_overlapped_at = self.clock.wall_s
        self._last_loss = keeper.machine, self.clock.now_s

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

    def excuse_long_step(self) -> None:
        """Call it when the clock has advanced. Between two ticks no orders go out that a node could answer.

        So one slow tick makes no node silent that has been answering. It still counts as part of the grace
        period, if the node stays silent.
        """
        if (surplus_s := self.clock.step_s - Clock.LONGEST_STEP_S) > 0:
            for name, node in self.nodes.items():
                if self.silence_s(name) - self.clock.step_s < SILENT_AFTER_S / 2:
                    node.answered_s += surplus_s
                    node.excused_s += surplus_s

    def silence_s(self, name: str) -> float:
        node = self.nodes.get(name)
        return self.clock.now_s - (node.answered_s if node else self.led_since_s)

    def is_lost(self, name: str) -> bool:
        """Is the node dead, or has it been silent for so long that its runs should go on without it?

        The silence may be our own: we may have been cut off just as the node came back from a short fault.
        That shows only once the other nodes count as silent too. So if another coordinator could lead, we
        wait for that long beyond the grace period, and then know whether it reaches more (handover.py).
        """
        node = self.nodes.get(name)
        if node and node.is_dead:
            return True
        since_s = node.answered_s if node else self.led_since_s
        waited_s = self.clock.waited_s(
            since_s - (node.excused_s if node and not self.responsive(name) else 0.0)
        )
        return waited_s > self.grace_s + (SILENT_AFTER_S if self.has_candidates else 0.0)

    def responsive(self, name: str) -> bool:
        node = self.nodes.get(name)
        return node is not None and not node.is_dead and self.clock.now_s - node.answered_s < SILENT_AFTER_S

    def workers(self, or_slow: bool = False) -> list[Worker]:
        """The nodes that may get work. Those in trouble are left out, unless no others round alike.

        `or_slow` includes those that only cost time: slow ones, and those that are put aside.
        """
        able = self._able_nodes()
        roomy = (node for node in able if not node.report.is_low_on_memory)
        trusted = [node for node in roomy if not self.is_excluded(node.identity.machine)]
        steady = [node for node in trusted if or_slow or not self.outages.is_aside(node.identity.name)]
        chosen = [node for node in steady if or_slow or not self.is_slow(node.identity.machine)]
        for fallback in steady, trusted, able:
            served = {node.identity.arithmetic for node in chosen}
            chosen += [node for node in fallback if node.identity.arithmetic not in served]
        return sorted((node.as_worker() for node in chosen), key=Worker.place_in_line)

    def workers_with_any_disk(self) -> list[Worker]:
        """The nodes that can hold sites and compute, however slowly, and whether or not they can save."""
        return [node.as_worker() for node in self._able_nodes() if not node.report.is_low_on_memory]

    def is_leaving(self, node: KnownNode) -> bool:
        """Has it been given notice, or is its machine being drained?"""
        return node.report.leaving or self.declared.states.get(node.identity.machine) == "draining"

    def notice_left_s(self, names: Iterable[str]) -> float:
        """Until the first of these nodes is stopped. Infinite if none has said that it will be."""
        reports = (self.nodes[name].report for name in names if self.responsive(name))
        return min(
            (each.notice_left_s for each in reports if each.notice_left_s is not None), default=math.inf
        )

    def _working_machines(self) -> set[str]:
        return {node.identity.machine for node in self._able_nodes()}

    def _able_nodes(self) -> list[KnownNode]:
        return [
            node
            for name, node in self.nodes.items()
            if node.identity.threads
            and self.responsive(name)
            and not (node.report.stuck or self.is_leaving(node) or self.closing)
            and not self.machines[node.identity.machine].is_foreign
        ]

    def may_join(self, run: str, node: str) -> bool:
        """A quarantined run and the others each wait until the other side has left the node.

        A run that has only just been sent there is in no report yet.
        """
        return self.is_party_of(run, self.nodes[node].runs.keys() | self.planned.get(node, set()))

    def is_party_of(self, run: str, others: Iterable[str]) -> bool:
        """May the run share a node with all of these runs?"""
        return all(self.parties.get(other) == self.parties.get(run) for other in others)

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
                is_shut_out = who.machine in self.declared.states or self.machines[who.machine].is_foreign
                if who.threads and not (has_left or is_shut_out):
                    threads[who.arithmetic] += who.threads
            usual = max(sorted(threads), key=lambda kind: (threads[kind], kind in at_hand), default=None)
            self._usual_arithmetic = self.clock.now_s, usual
        return self._usual_arithmetic[1]

    def is_excluded(self, machine: str) -> bool:
        """Is its disk in such trouble that it gets neither work nor copies?"""
        return self.backoff.holds(machine, *_DISK_TROUBLES)

    def fails_to_write(self, machine: str) -> bool:
        """A disk that is excluded only for its reads still saves, if there is no other."""
        return self.backoff.holds(machine, *_WRITE_TROUBLES)

    def excluded_machines(self) -> set[str]:
        return {machine for why in _DISK_TROUBLES for machine in self.backoff.details(why)}

    def note_hung_write(self, machine: str, hung_s: float) -> None:
        """The disk may only be very slow. So it has not failed, and serves again once the write returns."""
        if hung_s >= WAITING_WRITE_S:
            self.backoff.add(machine, Why.WRITE_WAITS, SILENT_AFTER_S)
        if hung_s >= HUNG_WRITE_S:
            detail = f"a write has waited for over {HUNG_WRITE_S:g} s"
            self.backoff.add(machine, Why.HUNG_DISK, SILENT_AFTER_S, detail)

    def note_hung_read(self, machine: str, hung_s: float) -> None:
        """The machine stays listed, since its other files may be readable, and may have no other copy."""
        if hung_s >= WAITING_READ_S:
            self.backoff.add(machine, Why.READ_WAITS, SILENT_AFTER_S)
        if hung_s >= HUNG_READ_S:
            detail = f"a read has waited for over {HUNG_READ_S:g} s"
            self.backoff.add(machine, Why.READ_HANGS, SILENT_AFTER_S, detail)

    def keeps_readers_waiting(self, machine: str) -> bool:
        return self.backoff.holds(machine, Why.READ_WAITS)

    def do_reads_hang(self, machine: str) -> bool:
        return self.backoff.holds(machine, Why.READ_HANGS)

    def is_slow(self, machine: str) -> bool:
        return self.backoff.holds(machine, Why.STARVED, Why.SLOW_DISK)

    def is_backed_off(self, machine: str) -> bool:
        """Should copies go to another machine, if there is one?"""
        is_passed_over = self.backoff.holds(machine, Why.LATE, Why.LEAVING, Why.WRITE_WAITS)
        return is_passed_over or self.is_excluded(machine) or self.is_slow(machine)

    def is_aside(self, machine: str) -> bool:
        """Then no copy that somebody waits for should go there."""
        keeper = self.machines[machine].keeper if machine in self.machines else None
        return keeper is not None and self.outages.is_aside(keeper.name)

    def has_working_disk(self, machine: str) -> bool:
        """One that is late with its copies may only be busy, so that is not held against it here."""
        is_in_trouble = self.takes_no_writes(machine) or self.do_reads_hang(machine)
        return self.machines.is_listed(machine) and not is_in_trouble

    def takes_no_writes(self, machine: str) -> bool:
        return self.backoff.holds(machine, Why.DISK_FAILED, Why.HUNG_DISK)

    def sources(self, name: str, holders: Collection[str]) -> list[Transfer]:
        """Where a coordinator can read a file from: its own machine, in case it is there, and then others.

        The `holders` that the ledger names come last if they have not listed it. They are tried even if they
        are silent, since a node that is too busy to report may still serve files.
        No guest is asked: it could claim any file, and send it so slowly that everybody's results wait.
        A disk that keeps its readers waiting comes after all the others.
        """
        sources = [(self.own_machine, Transfer(name, name, None))]
        for copy in self.machines.places(name):
            if (keeper := self.machines[copy.machine].keeper) and not self.machines.is_guest(copy.machine):
                sources.append((copy.machine, Transfer(name, copy.name, keeper.files_address)))

        unlisted = {machine for machine in holders if self.machines.has(machine, name) is None}
        unlisted -= {
            machine for machine, state in self.declared.states.items() if state in ("gone", "revoked")
        }
        nodes = [node for node in self.nodes.values() if node.identity.machine in unlisted]
        addresses: dict[str, str] = {}  # Of the node on each that has answered last.
        for node in sorted(nodes, key=lambda node: -node.answered_s):
            addresses.setdefault(node.identity.machine, node.identity.files_address)
        sources += [(machine, Transfer(name, name, address)) for machine, address in addresses.items()]
        sources.sort(key=lambda source: self.keeps_readers_waiting(source[0]))
        return [transfer for _, transfer in sources]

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
        obeys_earlier_term = 0 < report.echo[0] < self.term  # A new coordinator has not known that life.
        is_earlier = node and (identity.incarnation in node.earlier_lives or obeys_earlier_term)
        if is_earlier and self.responsive(identity.name):
            return None
        earlier_lives = (*node.earlier_lives[-REMEMBERED_LIVES:], node.identity.incarnation) if node else ()
        self.nodes[identity.name] = KnownNode(report, {}, self.clock.now_s, earlier_lives)
        return self.nodes[identity.name]

    def _note_slowness(self, node: KnownNode, report: Report) -> None:
        machine = report.identity.machine

        def others() -> Iterator[KnownNode]:
            sample = list(self.nodes.values())[:: 1 + len(self.nodes) // COMPARED_NODES]
            yield from (each for each in sample if each.identity.machine != machine)

        if (share := report.core_share) is not None:
            node.core_share = share
            if is_starved(share, (each.core_share for each in others() if each.core_share is not None)):
                self.backoff.add(machine, Why.STARVED, AVOID_SLOW_S, f"its gates get {share:.0%} of a core")
        self.note_hung_write(machine, report.hung_write_s)
        self.note_hung_read(machine, report.hung_read_s)
        if is_slow_disk(report.slow_sync_s, (each.report.slow_sync_s for each in others())):
            self.backoff.add(machine, Why.SLOW_DISK, AVOID_SLOW_S, f"a sync takes {report.slow_sync_s:.1f} s")
