"""For the seeds whose runs really fill the nodes: their workloads, their nodes' size, and their own faults.

Whether a run fits is worked out from the reference's tensors, and not by the code under test. All the nodes
together have room for several copies of the largest state, which a reading needs, but often a few of them do
not. The observer then lets no such run be failed.
"""

from functools import cache
from random import Random

from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.faults import Faults
from tests.simulation.harm.poison import Poison, Poisoner
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.workloads import Workload, brickwork

MOST_ACTIVE_QUBITS, BOND = 24, 8
STATE_BYTES = 32 * BOND**2 * (MOST_ACTIVE_QUBITS - 5)  # No more, as the sites at the ends are smaller.
# The sites, a reading's copy of them and its two environments, and a further reading of a series.
STATES_THAT_SUFFICE = 6
# On each node beside that: the sites that cross its cuts, and the results that gather on the first.
NODE_BYTES_BESIDE = STATE_BYTES // 2


def make_fillable(shape, random):
    states = STATES_THAT_SUFFICE * random.choice([1, 1, 1.3, 2])
    node_count = shape.machine_count * shape.nodes_per_machine
    shape.memory_bytes = int(states * STATE_BYTES / node_count) + NODE_BYTES_BESIDE
    shape.can_fill_memory, shape.kills_when_full = True, random.random() < 0.25


@cache
def draw_filling_workload(number):
    """In half of them, all gates are in a hot spot, and the rest of the chain is idle."""
    random = Random(f"filling {number % 64}")
    active_count, idle_count = random.choice([16, *[MOST_ACTIVE_QUBITS] * 3]), random.choice([0, 0, 8, 24])
    first = random.choice([0, idle_count // 2, idle_count])
    places = [(layer, first + bond) for layer, bond in brickwork(active_count, random.randint(8, 20))]
    request = Request(
        observables=random.choice([(), ("Z0",), (f"X{first + 2} Z{first + 11}",)]),
        entropies=(has_entropies := random.random() < 0.5),
        exact_readout=has_entropies,  # That reading takes most memory.
        shots=random.choice([0, 0, 3]),
        every_layers=random.choice([None, None, 3, 7]),
    )
    return Workload(active_count + idle_count, places, request, BOND, number % 64)


@cache
def _workload_beyond(qubit_count):
    return Workload(qubit_count, brickwork(qubit_count, 10), Request(), 4 * BOND)


def _memory_of_all_nodes(cluster):
    machines = (machine for name, machine in cluster.machine_of.items() if name.startswith("n"))
    return sum(machine.memory_bytes or cluster.shape.memory_bytes for machine in machines)


class Overreacher(Poisoner):
    """Submits a run whose sites alone take more than all nodes have. Nothing else is wrong with it."""

    def __init__(self, cluster):
        all_bytes = _memory_of_all_nodes(cluster)
        workload = _workload_beyond(12 + 2 * (all_bytes // (32 * (4 * BOND) ** 2)))
        self._state_bytes = sum(site.tensor.nbytes for site in workload.final_sites)
        assert self._state_bytes > all_bytes
        Researcher.__init__(self, cluster, workload, "mal", Tuning(checkpoint_every_s=0.5))
        # The kernel may kill its nodes before they measure anything, and its cuts may move in every attempt.
        poison = Poison("outgrows the memory", site=-1, is_measured=False)
        self._poison = cluster.observer.poisons[self._key] = poison

    def _may_finish(self):
        """Nodes that have joined since may have made room for it."""
        return self._state_bytes <= _memory_of_all_nodes(self._cluster)


class MemoryFaults(Faults):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self._has_had_moments = self._has_had_overreacher = False

    def others_take_memory(self):
        """On one machine or on all, for up to some minutes."""
        world = self._world
        struck = world.pick(list(self._cluster.machines.values()), [self._machine()])
        taken_bytes = int(world.between(0.2, 0.95) * self._cluster.shape.memory_bytes)
        for machine in struck:
            machine.others_bytes = taken_bytes
        yield world.between(1, 200)
        for machine in struck:
            machine.others_bytes = 0

    def moments_without_memory(self):
        """Each is over before the node can measure it. They come in twos and threes, an attempt apart."""
        if self._has_had_moments:  # Any number of them could not be told from a run that is too large.
            return
        self._has_had_moments, world = True, self._world
        for _ in range(world.pick(2, 3)):
            while not (self._healing or self._busy_nodes()):
                yield 0.05
            if not self._healing:
                world.pick(*self._busy_nodes()).next_task = "misses its memory"
            yield world.between(0.3, 3)

    def run_that_fits_nowhere(self):
        if not self._has_had_overreacher:
            self._has_had_overreacher = True
            yield from Overreacher(self._cluster).story()

    def _busy_nodes(self):
        return [node for node in self._cluster.living(NodeProcess) if node.tasks_under_way]


SHORTAGES = [
    *(MemoryFaults.others_take_memory, MemoryFaults.moments_without_memory),
    MemoryFaults.run_that_fits_nowhere,
]
