"""Machines with their disks and processes, joined by the network and the store."""

from dataclasses import dataclass, field
from functools import partial

from bondchain.protocol.effects import HungUp
from tests.simulation.harness.network import Network
from tests.simulation.harness.processes import CoordinatorProcess, NodeProcess
from tests.simulation.harness.store import Store
from tests.simulation.harness.volume import Volume
from tests.simulation.promises.observer import Observer


@dataclass
class Shape:
    """The defaults make a plain cluster, for scripted tests."""

    machine_count: int = 3
    nodes_per_machine: int = 1
    rack_count: int = 0  # Machines are dealt into them in turn. With 0, none names a rack.
    threads: tuple[int, ...] = (1,)  # Each node draws one of these.
    memory_bytes: int = 2**32
    odd_memory_bytes: int | None = None  # Of a node with another arithmetic, if it differs.
    can_fill_memory: bool = False  # A node refuses its tasks while its runs hold more than that.
    kills_when_full: bool = False  # Or the kernel kills it, before it can.
    coordinator_count: int = 1
    fixed_ports: bool = True  # If not, a node has a new address in each of its lives.
    grace_s: float = 3.0
    lease_s: float = 1.0
    tick_s: float = 0.1
    eagerness: float = 0.0  # How often the leader thinks at once when it has news, and not at its next tick.
    # What a task of gates, a task for the disk and a call to the store typically take.
    gate_s: float = 0.05
    disk_s: float = 0.005
    store_s: float = 0.003

    @property
    def copy_count(self):
        return min(2, self.machine_count)


@dataclass(eq=False)
class Machine:
    name: str
    volume: Volume
    arithmetic: str
    guest: bool
    rack: str = ""
    host: str = ""
    programs: dict = field(default_factory=dict)  # How to start each of its processes.
    tasks: dict = field(default_factory=dict)  # The process of each task that waits for the disk.
    outages: int = 0  # How many faults keep it switched off just now.
    slowness: float = 1.0  # Its gates take so many times the CPU time,
    starvation: float = 1.0  # and get only one part in so many of a core.
    free_bytes: int = 2**40
    wall_offset_s: float = 0.0
    has_refused_an_upload: bool = False
    memory_bytes: int | None = None  # Of each of its nodes, if it differs from the shape's.
    others_bytes: int = 0  # What other programs hold of each of its nodes' memory, if that can be filled.
    sickness: str | None = None  # What every task does here; see harm/poison.py.
    deaths: dict = field(default_factory=dict)  # What its supervisor knows of each node that has just died.


class Cluster:
    def __init__(self, world, shape):
        self.world, self.shape = world, shape
        self.observer = Observer(self)
        self.network = Network(world)
        self.store = Store(world, shape.lease_s, self.observer.see_commit)
        self.written = {}  # The bytes of every file that was ever written, by its content's name.
        self.machines, self.machine_of, self.processes = {}, {}, {}
        self.coordinator_names = [f"c{number}" for number in range(shape.coordinator_count)]
        self.tag_random = world.separate_stream("tags")
        self.twins = []  # Nodes that have been started again, although they are not dead.
        self.crippled = set()  # Machines that will never be well again.
        self._node_count = 0
        machines = [self.add_machine() for _ in range(shape.machine_count)]
        for number, name in enumerate(self.coordinator_names):
            self._install(machines[number % len(machines)], name, CoordinatorProcess)

    def add_machine(self, arithmetic="usual", guest=False):
        name = f"m{len(self.machines)}"
        self.machines[name] = machine = Machine(name, Volume(self.world, self.written), arithmetic, guest)
        if arithmetic == "odd":
            machine.memory_bytes = self.shape.odd_memory_bytes
        if not guest:
            machine.volume.format()
        if self.shape.rack_count:
            machine.rack = f"rack{(len(self.machines) - 1) % self.shape.rack_count}"
        for _ in range(self.shape.nodes_per_machine):
            self.add_node(machine)
        return machine

    def add_node(self, machine):
        self._node_count += 1
        program = partial(NodeProcess, threads=self.world.pick(*self.shape.threads))
        self._install(machine, f"n{self._node_count - 1}", program)

    def living(self, kind=object):
        return [each for each in self.processes.values() if each.alive and isinstance(each, kind)]

    def leader(self):
        return next((self.processes[name] for name in self.coordinator_names if self._leads(name)), None)

    def has_quorum(self, machine):
        """Can a coordinator on this machine use the store? Each coordinator's machine has an etcd member."""
        etcd_members = [self.machine_of[name] for name in self.coordinator_names]
        running = [each for each in etcd_members if not each.outages]
        reached = [each for each in running if self.network.connects(machine.name, each.name)]
        return not self.store.outages and 2 * len(reached) > len(etcd_members)

    def crash(self, process, down_s=0.5, cause="SIGKILL"):
        if process.alive:
            if isinstance(process, NodeProcess):
                process.machine.deaths[process.name] = process.death(cause)
            process.alive = False
            self.world.say(process.name, "dies")
            self.world.after(down_s, self.start, process.name)

    def start(self, name):
        machine = self.machine_of[name]
        if not machine.outages and not (name in self.processes and self.processes[name].alive):
            self.world.say(name, f"starts on {machine.name}")
            self.processes[name] = machine.programs[name](self, machine, name)

    def power_off(self, machine):
        machine.outages += 1
        self.world.say(machine.name, "loses power")
        for process in [*self.processes.values(), *self.twins]:
            process.alive &= process.machine is not machine
        machine.deaths.clear()
        machine.volume.lose_power()

    def kill(self, machine):
        """As `power_off`, but its host stays up: it closes the nodes' connections, and refuses new ones."""
        for node in self.living(NodeProcess):
            if node.machine is machine:
                self.network.closed_ports.add(node.core.identity.address)
                self.hang_up(node)
        self.power_off(machine)

    def hang_up(self, node):
        """The coordinators that hear this node see its connection closed, just after its last reports."""
        self.world.say(node.name, "hangs up")
        for each in self.living(CoordinatorProcess):
            if (
                self.network.carries(node.machine.name, each.machine.name)
                and not self.network.deaf[each.name]
            ):
                each.after(self.network.latency_s * 2, each.feed, HungUp(node.core.identity))

    def power_on(self, machine):
        machine.outages -= 1
        for name in machine.programs:
            self.world.after(self.world.between(0.01, 0.5), self.start, name)

    def _install(self, machine, name, program):
        machine.programs[name], self.machine_of[name] = program, machine
        self.world.after(self.world.between(0.001, 0.3), self.start, name)

    def _leads(self, name):
        return name in self.processes and self.processes[name].leads
