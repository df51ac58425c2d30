"""An operator who backs the store up, and puts one copy in the place of another without telling anybody.

A backup is taken at any moment. A swap cuts the power of every machine, and some of them may stay off for a
while or come back with a full disk. The store that served goes onto the shelf, and is often put back later.
Meanwhile people go on submitting, cancelling and deleting, whichever store serves.
"""

from bondchain.protocol.leader.commands import Cancel, Delete, Retune
from tests.simulation.harm.faults import Faults
from tests.simulation.harness.people import Researcher, insist, prune
from tests.simulation.promises.other_stores import ADOPT_WITHIN_S, OtherStores

DAY_S = 15.0  # For which leftovers stay.
WATCH_DISKS_EVERY_S = 0.1
LONGEST_TROUBLE_S = 30.0  # After a swap, with machines that stay off or disks that are full.


class Owner(Researcher):
    """A store may forget their job, so they wait for no result. The observer checks every point."""

    def story(self, begin_s=0.0, cancel_after_s=None, suspend_after_s=None, deletes=False):
        cluster, world = self._cluster, self._world
        yield begin_s
        yield from self._submit()
        if self._ladder != self._workload.ladder:
            yield world.between(0.1, 20)
            self._ladder, self.run = self._workload.ladder, None  # A backup may take it for a new job.
            yield from self._submit()
        if suspend_after_s is not None:
            yield suspend_after_s
            yield from insist(cluster, Retune(self.run, held=True))
        if cancel_after_s is not None:
            yield cancel_after_s
            yield from insist(cluster, Cancel(self.run))
        if deletes:
            yield world.between(1, 40)
            cluster.observer.other_stores.see_delete(self.run)
            yield from insist(cluster, Delete(self.run))
        self.is_content = True


class BackupFaults(Faults):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.owners = []
        cluster.observer.other_stores = self._stores = OtherStores(cluster, DAY_S)
        self._world.spawn(self._watch_disks())
        self._world.after(0.0, self.inflict, BackupFaults.swap_stores_now_and_then)

    def swap_stores_now_and_then(self):
        world, stores = self._world, self._stores
        prunes = world.chance(0.2)
        while not self._healing:
            yield world.between(0.2, 10)
            if self._cluster.observer.ledger.store_id and (not stores.shelf or world.chance(0.4)):
                world.say("operator", "backs the store up")
                stores.back_up()
            elif prunes and world.chance(0.3):
                prune(self._cluster, strays=world.chance(0.5))
            elif stores.shelf:
                self._swap(world.pick(*stores.shelf))
        yield world.pick(0.0, 2 * DAY_S, 4 * DAY_S)
        if (newer := [each for each in stores.shelf if each.owed]) and world.chance(0.7):
            self._swap(world.pick(*newer))
        yield world.pick(1.0, 2 * DAY_S)
        stores.check_shelf()
        yield from self._resume_all()

    def _swap(self, chosen):
        cluster, world = self._cluster, self._world
        what = "a store that has served" if chosen.owed else "a backup"
        world.say("operator", f"puts {what} back")
        world.tally[f"stores put back: {what}"] += 1
        machines = list(cluster.machines.values())
        for machine in machines:
            cluster.power_off(machine)
        cluster.store.term += 1  # No commit that is still on its way reaches the other store.
        cluster.observer.see_another_store(self._stores.swap(chosen, is_restored=cluster.store.term % 2 == 0))
        for machine in machines:
            world.after(world.pick(0.1, 0.1, 0.1, world.between(1, 20)), cluster.power_on, machine)
        if world.chance(0.4):
            how, lasts_s = (
                world.pick("full", "nearly_full", "nearly_full"),
                world.between(3, LONGEST_TROUBLE_S),
            )
            for machine in machines if world.chance(0.7) else [world.pick(*machines)]:
                world.tally["disks that were short of room after a swap"] += 1
                setattr(machine.volume, how, True)
                world.after(lasts_s, setattr, machine.volume, how, False)

    def _resume_all(self):
        """Whichever store serves in the end, all its jobs are to end."""
        while not all(each.is_content for each in self.owners):
            yield 1.0
        yield from self._check_adoptions()
        for job in self._cluster.observer.ledger.job_ids():
            yield from insist(self._cluster, Retune(job, held=False))

    def _check_adoptions(self):
        cluster = self._cluster
        if any(run.held for run in cluster.observer.ledger.runs.values()) and not cluster.crippled:
            yield LONGEST_TROUBLE_S + ADOPT_WITHIN_S
            self._stores.check_adoptions()

    def _watch_disks(self):
        while True:
            for machine in self._cluster.machines.values():
                if machine.volume.is_short_of_room:
                    self._stores.see_short_of_room(machine)
            yield WATCH_DISKS_EVERY_S


# The faults that go with swaps. The others need an operator whose word a backup would forget.
BESIDE_BACKUPS = [
    *(Faults.crash, Faults.stop_between_steps, Faults.leader_stops_in_a_commit, Faults.lose_leader),
    *(Faults.pause, Faults.partition, Faults.power_cut, Faults.no_quorum, Faults.flaky_store),
    *(Faults.full_disk, Faults.slow_disk, Faults.rot, Faults.clock_jump, Faults.join),
]
