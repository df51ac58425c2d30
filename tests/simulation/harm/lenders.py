"""Faults that strike only lenders, where some machines own no sites. None may end an attempt."""

from functools import partial

from tests.simulation.harness.loans import loans_kept_by

from bondchain.protocol.placement.balancer import Balancer
from tests.simulation.harm.faults import Faults
from tests.simulation.harness.processes import Fuse, NodeProcess

OWNERS = "m0", "m1"  # The machines that own all sites. The first is the coordinator's.
TROUBLES = "hangs", "spins", "raises", "fails", "misses its memory", "crashes", "lies", "garbles"


class FewOwners(Balancer):
    def propose(self, now_s, chain, workers, *rest):
        owners = [worker for worker in workers if worker.machine in OWNERS]
        return super().propose(now_s, chain, owners, *rest) if owners else None

    def useful_threads(self, chain):
        super().useful_threads(chain)
        return 64


class LenderFaults(Faults):
    def stop_between_steps(self):
        """A crash, a power cut, a pause or a cut, just before a lender offers, begins a step, or answers."""
        world = self._world
        for process in self._victim():
            harm = world.pick(
                partial(self._cluster.crash, process, world.between(0.05, 4)),
                partial(self._spawn_outage, process.machine),
                partial(world.spawn, self._pause(process, self._a_while())),
                partial(world.spawn, self._cut_off(process.machine.name)),
            )
            step = world.pick("LoanOffer", "RunLentStep", "LoanAnswer")
            process.fuse = Fuse(step, world.random.randint(1, 4), harm)

    def troubled_step(self):
        for process in self._victim():
            process.next_lent_step = self._world.pick(*TROUBLES)

    def cut_off_a_lender(self):
        return self._cut_off(self._machine().name)

    def _cut_off(self, name):
        """Both ways or one way, from everybody or from one owner."""
        world, side = self._world, {name}
        rest = world.pick(set(self._cluster.machines) - side, {world.pick(*OWNERS)})
        cuts = world.pick([(side, rest), (rest, side)], [(side, rest)], [(rest, side)])
        for senders, receivers in cuts:
            world.say("network", f"carries nothing from {sorted(senders)} to {sorted(receivers)}")
            self._network.cut(senders, receivers)
        yield from self._a_while()
        for cut in cuts:
            self._network.mend(*cut)

    def _victim(self):
        """Usually one that has a loan just now."""
        lenders = [each for each in self._cluster.living(NodeProcess) if each.machine.name not in OWNERS]
        if self._world.chance(0.8):
            lenders = list(filter(loans_kept_by, lenders)) or lenders
        return [self._world.pick(*lenders)] if lenders else []

    def _machine(self):
        victims = self._victim()
        return victims[0].machine if victims else self._cluster.machines["m2"]


OF_LENDERS = [
    *(LenderFaults.stop_between_steps, LenderFaults.troubled_step) * 2,
    *(LenderFaults.cut_off_a_lender, Faults.crash, Faults.pause, Faults.power_cut, Faults.twin),
    *(Faults.slow_machine, Faults.short_of_memory, Faults.notice_to_leave, Faults.drain),
    *(Faults.clock_jump, Faults.join, Faults.lose_leader),
]
