"""What a coordinator knows about nodes and machines, from their reports. None of it is in the store."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain

from bondchain.protocol.balancer import Worker
from bondchain.protocol.effects import Clock
from bondchain.protocol.files import content_of, input_name
from bondchain.protocol.ledger import MachineState
from bondchain.protocol.messages import Identity, Report, RunReport, Stamp

SILENT_AFTER_S = 2.5  # Orders and reports each go twice a second, so this is several lost round trips.
DISK_TROUBLE_S = 30.0  # How long a machine is spared after its disk has failed.
FORGET_AFTER_S = 24 * 3600.0
FORGET_GUEST_AFTER_S = 60.0


@dataclass(slots=True)
class KnownNode:
    report: Report
    runs: dict[str, RunReport]
    answered_s: float  # When it last showed that it hears us, as well as we hear it.
    earlier_lives: frozenset[int] = frozenset()
    shunned_until_s: float = 0.0

    @property
    def identity(self) -> Identity:
        return self.report.identity

    @property
    def memory_bytes(self) -> int:
        measured = self.report.memory_bytes
        return self.identity.memory_bytes if measured is None else measured

    def as_worker(self) -> Worker:
        who, report = self.identity, self.report
        return Worker(who.name, who.machine, who.threads, self.memory_bytes, report.modelled_s, report.busy_s)


@dataclass(slots=True)
class Machine:
    data_dir: str
    keeper: Identity | None = None
    appointment: Stamp = (0, 0)
    inventory_serial: int = 0
    files: frozenset[str] | None = None  # None while the machine cannot be asked.
    listed_s: float = 0.0  # When `files` was last known.
    spared_until_s: float = 0.0
    disk_error: str = ""
    guest: bool = False
    rack: str = ""


@dataclass
class Roster:
    clock: Clock
    grace_s: float
    copy_count: int  # 2, unless the cluster is a single machine.
    term: int = 0  # 0 on a follower.
    led_since_s: float = 0.0
    declared: dict[str, MachineState] = field(default_factory=dict)
    closing: bool = False  # The whole cluster is about to be stopped, so no node gets work.
    nodes: dict[str, KnownNode] = field(default_factory=dict)
    machines: dict[str, Machine] = field(default_factory=dict)
    files_version: int = 0  # Rises whenever what is known about files changes.
    highest_term: int = 0  # That any node has had orders from.
    stray_kill_s: float = -1.0  # When a node was last found killed although it had no job under way.
    isolated: frozenset[str] = frozenset()  # The runs that may share no node with another.
    _names: dict[str, dict[str, dict[str, None]]] = field(default_factory=dict)  # By content, then machine.
    _serial: int = 0

    def next_stamp(self) -> Stamp:
        """Serials never start again: a leader that lost touch with the store may get the same term back."""
        self._serial += 1
        return self.term, self._serial

    def begin_term(self, term: int) -> None:
        """Start to lead, or with 0 to follow. Silence that we heard as a follower may have been our own."""
        self.term, self.led_since_s = term, self.clock.now_s
        for node in self.nodes.values():
            node.answered_s = max(node.answered_s, self.clock.now_s - SILENT_AFTER_S)
        for name, machine in self.machines.items():
            machine.keeper, machine.listed_s = None, self.clock.now_s
            self._list(name, None)

    def hear(self, report: Report) -> None:
        identity, now_s = report.identity, self.clock.now_s
        machine = self.machines.setdefault(identity.machine, Machine(identity.data_dir, listed_s=now_s))
        node, runs = self.nodes.get(identity.name), {run.run: run for run in report.runs}
        if node is None or node.identity.incarnation != identity.incarnation:
            if node and identity.incarnation in node.earlier_lives and self.responsive(identity.name):
                return
            if node and (death := report.last_death) and death.was_killed and not death.spots:
                self.stray_kill_s = now_s
            lives = node.earlier_lives | {node.identity.incarnation} if node else frozenset()
            node = self.nodes[identity.name] = KnownNode(report, runs, now_s, lives)
        elif report.serial <= node.report.serial:
            return
        if not self.term or (report.echo[0] == self.term and report.echo > node.report.echo):
            node.answered_s = now_s
        if report.disk_errors > node.report.disk_errors:
            machine.spared_until_s, machine.disk_error = now_s + DISK_TROUBLE_S, report.disk_error
        node.report, node.runs, machine.data_dir = report, runs, identity.data_dir
        machine.guest = identity.guest
        if identity.rack or identity.threads:  # A coordinator's keeper does not know of `node --rack`.
            machine.rack = identity.rack
        self.highest_term = max(self.highest_term, report.echo[0])

        inventory = report.inventory
        if inventory and machine.keeper == identity and inventory.appointment == machine.appointment:
            machine.inventory_serial = inventory.serial
            self._list(identity.machine, inventory.files)

    def appoint_keepers(self) -> None:
        now_s = self.clock.now_s
        for name, machine in self.machines.items():
            keeper = machine.keeper
            if keeper and not (self.responsive(keeper.name) and self.nodes[keeper.name].identity == keeper):
                machine.keeper = None
                self._list(name, None)
            if machine.files is not None:
                machine.listed_s = now_s
        for name, node in list(self.nodes.items()):
            machine = self.machines[node.identity.machine]
            if machine.keeper is None and self.responsive(name):
                machine.keeper, machine.inventory_serial = node.identity, 0
                machine.appointment = self.next_stamp()
            elif now_s - node.answered_s > (FORGET_GUEST_AFTER_S if machine.guest else FORGET_AFTER_S):
                del self.nodes[name]

    def silence_s(self, name: str) -> float:
        node = self.nodes.get(name)
        return self.clock.now_s - (node.answered_s if node else self.led_since_s)

    def responsive(self, name: str) -> bool:
        return name in self.nodes and self.silence_s(name) < SILENT_AFTER_S

    def shun(self, names: Iterable[str], for_s: float) -> None:
        for name in self.nodes.keys() & set(names):
            self.nodes[name].shunned_until_s = self.clock.now_s + for_s

    def workers(self) -> list[Worker]:
        """The nodes that may be given work. Suspect ones are left out, unless they are all there is."""
        able = [
            node
            for name, node in self.nodes.items()
            if node.identity.threads
            and self.responsive(name)
            and not (node.report.stuck or node.report.leaving or self.closing)
            and self.declared.get(node.identity.machine) != "draining"
        ]
        trusted = [
            node
            for node in able
            if node.shunned_until_s <= self.clock.now_s
            and not (node.report.is_crowded or self.spared(node.identity.machine))
        ]
        in_line = sorted(trusted or able, key=lambda node: _place_in_line(node.identity))
        return [node.as_worker() for node in in_line]

    def may_join(self, run: str, node: str) -> bool:
        """An isolated run and the others each wait until the other side has left the node."""
        others = self.nodes[node].runs.keys() - {run}
        return not others if run in self.isolated else self.isolated.isdisjoint(others)

    def spared(self, machine: str) -> bool:
        return self.machines[machine].spared_until_s > self.clock.now_s

    def is_listed(self, machine: str) -> bool:
        """Are the machine's files known right now?"""
        return machine in self.machines and self.machines[machine].files is not None

    def is_guest(self, machine: str) -> bool:
        return machine in self.machines and self.machines[machine].guest

    def rack(self, machine: str) -> str:
        """Empty if the machine names none."""
        return self.machines[machine].rack if machine in self.machines else ""

    def has_working_disk(self, machine: str) -> bool:
        return self.is_listed(machine) and not self.spared(machine)

    def listed_machines(self) -> list[str]:
        return sorted(filter(self.is_listed, self.machines))

    def homes(self) -> list[str]:
        """Those of them on which a copy counts."""
        return [name for name in self.listed_machines() if not self.is_guest(name)]

    def places(self, name: str) -> list[tuple[str, str]]:
        """Each reachable machine that has the same bytes as this file, and its best name for them.

        Thousands of runs may share a request, so this takes no longer when there are many names.
        """
        likely = name, input_name(name.partition("/")[0], content_of(name))
        return [
            (machine, next(each for each in chain(likely, names) if each in names))
            for machine, names in sorted(self._names.get(content_of(name), {}).items())
        ]

    def has(self, machine: str, name: str) -> bool | None:
        """Whether the machine has this file; None if there is no telling."""
        files = self.machines[machine].files if machine in self.machines else None
        if files is None:
            return False if self.declared.get(machine) == "gone" else None
        return name in files

    def unlisted_s(self, machine: str) -> float:
        return self.clock.now_s - (
            self.machines[machine].listed_s if machine in self.machines else self.led_since_s
        )

    def _list(self, name: str, files: frozenset[str] | None) -> None:
        machine = self.machines[name]
        before, after = machine.files or frozenset(), files or frozenset()
        for file in before - after:
            holders = self._names[content_of(file)]
            del holders[name][file]
            if not holders[name]:
                del holders[name]
            if not holders:
                del self._names[content_of(file)]
        for file in sorted(after - before):
            self._names.setdefault(content_of(file), {}).setdefault(name, {})[file] = None
        machine.files = files
        self.files_version += 1


def _place_in_line(node: Identity) -> tuple[int, str, int, str]:
    """Nodes of one machine side by side, and n2 before n10."""
    return len(node.machine), node.machine, len(node.name), node.name
