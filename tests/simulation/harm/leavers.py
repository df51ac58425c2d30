"""Machines that leave with their disks: groups of them are given notice, and others are drained.

In a *calm* seed the other faults harm no disk, so no confirmed file may ever be on no disk. The one excuse
is a machine that was wiped before the leader had let it go.
"""

from bondchain.protocol.files import DRAINED
from bondchain.protocol.leader.commands import Declare
from bondchain.schemas.refusals import Refused
from bondchain.schemas.shards import content_of
from tests.simulation.harm.faults import Faults
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.world import require
from tests.simulation.promises.wiping import check_no_file_is_lost, confirmed_files

LOOK_EVERY_S = 0.1
LONGEST_DRAIN_S = 120.0  # After that the operator gives up, and lets the machine serve again.


def let_leave(cluster, machine, notice_s):
    """As a supervisor does on SIGTERM. Ends with the machine off, and says whether the leader let it go."""
    deadline_s = cluster.world.now_s + notice_s
    cluster.world.say(machine.name, f"is given {notice_s:.0f} s of notice")
    while True:
        nodes = [each for each in cluster.living(NodeProcess) if each.machine is machine]
        left_s = max(0.0, deadline_s - cluster.world.now_s)
        is_turned_away = machine.name in cluster.observer.ledger.cluster.revoked
        answers = [not each.pauses and each.core.leave(left_s, is_turned_away) for each in nodes]
        is_ready = len(nodes) == len(machine.programs) and all(answers)
        if is_ready or cluster.world.now_s >= deadline_s:
            cluster.power_off(machine)
            return is_ready and all(each.core.orders.may_leave for each in nodes)
        yield LOOK_EVERY_S


class LeavingFaults(Faults):
    def __init__(self, cluster, has_slow_cores=False):
        super().__init__(cluster, has_slow_cores)
        self._forfeited = set()

    def watch_files(self):
        """For calm seeds."""
        while True:
            check_no_file_is_lost(self._cluster, self._forfeited)
            yield 5 * LOOK_EVERY_S

    def notice_to_a_group(self):
        """Any number of them, up to all that can be spared. Some get it a moment later than the others."""
        world, spare = self._world, self._spare_machines()
        notice_s = world.pick(5.0, 60.0, 60.0)
        for machine in world.random.sample(spare, world.random.randint(min(1, len(spare)), len(spare))):
            self._destroyed.add(machine)
            world.spawn(self._leave(machine, world.pick(0.0, world.between(0.1, 3)), notice_s))

    def drain_and_wipe(self):
        """The operator believes nothing but the disk."""
        cluster, world = self._cluster, self._world
        if not (spare := self._spare_machines()):
            return
        self._destroyed.add(machine := world.pick(*spare))
        yield from insist(cluster, Declare(machine.name, "draining"))
        deadline_s = world.now_s + LONGEST_DRAIN_S
        while DRAINED not in machine.volume.entries and world.now_s < deadline_s:
            yield LOOK_EVERY_S
        if DRAINED in machine.volume.entries:
            world.tally["disks wiped as they said DRAINED"] += 1
            cluster.power_off(machine)
            machine.volume.restore({})
            machine.volume.format()
            yield from self._a_while()
            cluster.power_on(machine)
        yield from insist(cluster, Declare(machine.name, "serving"))
        self._destroyed.remove(machine)

    def _spare_machines(self):
        """The coordinators' machines stay, and so do the first two, so that there is a place for copies."""
        kept_count = max(2, self._cluster.shape.coordinator_count)
        machines = list(self._cluster.machines.values())[kept_count:]
        return [each for each in machines if each not in self._destroyed and each not in self._draining]

    def _leave(self, machine, delay_s, notice_s):
        """It reboots, or it loses its disk, and then comes back blank or is replaced by another."""
        cluster, world = self._cluster, self._world
        self.under_way += 1
        yield delay_s
        was_let_go = yield from let_leave(cluster, machine, notice_s)
        fate = world.pick("reboots", "comes back blank", "is replaced", "is replaced")
        if fate != "reboots":
            world.say(machine.name, "is wiped")
            world.tally[f"disks wiped after notice, {'with' if was_let_go else 'without'} leave"] += 1
            self._forfeited.update(() if was_let_go else map(content_of, machine.volume.entries))
            machine.volume.restore({})
        if fate == "is replaced":
            cluster.add_machine(machine.arithmetic, machine.guest)
            yield from self._a_while()
            while isinstance((yield from insist(cluster, Declare(machine.name, "gone"))), Refused):
                yield 1.0
        else:
            yield from self._a_while()
            cluster.power_on(machine)
            self._destroyed.remove(machine)
        self.under_way -= 1


LEAVINGS = [LeavingFaults.notice_to_a_group, LeavingFaults.notice_to_a_group, LeavingFaults.drain_and_wipe]
CALM_KINDS = [Faults.lose_leader, Faults.no_quorum, Faults.flaky_store, Faults.blip, Faults.join]


class WipingOperator:
    """Drains machines while copies of the store are swapped, and wipes each disk that says DRAINED.

    The wiping may come much later, under a store that has never heard of the drain.
    """

    def __init__(self, cluster):
        self._cluster, self._world = cluster, cluster.world
        self._wiped = {}  # By machine, the contents that went with its disk. They excuse no loss.

    def story(self, until_s):
        cluster, world = self._cluster, self._world
        while world.now_s < until_s:
            yield world.between(0.5, 8)
            machine = world.pick(*list(cluster.machines.values())[cluster.shape.coordinator_count :])
            yield from insist(cluster, Declare(machine.name, "draining"))
            yield world.between(1, 15)
            if DRAINED in machine.volume.entries:
                cluster.power_off(machine)
                self.wipe(machine)
                machine.volume.format()
                cluster.power_on(machine)
            yield from insist(cluster, Declare(machine.name, "serving"))
        while True:  # A store that is put back may remember any of those drains.
            yield 2.0
            for name in list(cluster.observer.ledger.cluster.machines):
                yield from insist(cluster, Declare(name, "serving"))

    def wipe(self, machine):
        cluster = self._cluster
        owed = [name for store in cluster.observer.other_stores.shelf for name in store.owed]
        others = [each for each in cluster.machines.values() if each is not machine]
        for name in filter(machine.volume.holds, [*owed, *confirmed_files(cluster)]):
            if cluster.observer.other_stores.is_deleted(name):
                continue  # A backup may still list it, but a drain does not move what its owner has deleted.
            is_elsewhere = any(each.volume.holds(name) for each in others)
            was_destroyed = any(
                each.volume.has_lost(name) and content_of(name) not in self._wiped.get(each, ())
                for each in others
            )
            require(
                is_elsewhere or was_destroyed, "wiping loses nothing", f"{name} was only on {machine.name}"
            )
        self._world.tally["disks wiped as they said DRAINED, among swaps"] += 1
        self._wiped.setdefault(machine, set()).update(map(content_of, machine.volume.entries))
        machine.volume.restore({})
