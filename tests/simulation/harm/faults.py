"""All that can go wrong. Each fault is a generator that does its harm, waits, and undoes what can be undone.

Every public method of Faults from `crash` on is a kind of fault, and every seed depends on their order.
A seed uses only a few kinds, so that each is also seen without the others to mask it (Groce et al. 2012).
"""

from functools import partial

from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.names import job_of
from bondchain.schemas.refusals import Refused
from tests.simulation.harm.kept_runs import fail_over_with_kept_runs
from tests.simulation.harm.poison import DEPTH, HARMS, Poison, Poisoner
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import Fuse, NodeProcess

# The steps before which a process may be stopped, each with the most of them that a fuse may last.
NODE_STEPS = [("disk", 12), ("disk", 12), ("Envelope", 10), ("Report", 3)]
LEADER_STEPS = [("Orders", 20), ("Commit", 2), ("Committed", 2)]


class Faults:
    def __init__(self, cluster, has_slow_cores=False):
        self._cluster, self._world, self._network = cluster, cluster.world, cluster.network
        # The leader notices a starved machine and spares it. One whose cores are slow keeps getting work.
        self._slowed_by = "slowness" if has_slow_cores else "starvation"
        self._healing = False
        self._destroyed = set()
        self._draining = []
        self._is_blipping = False
        self._poisoner_count = 0
        self.under_way = 0  # How many faults have yet to be undone.

    def strike(self, kinds, mean_gap_s):
        """Inflict faults of these kinds at random times, until the healing."""
        while True:
            yield self._world.random.expovariate(1 / mean_gap_s)
            if self._healing:
                return
            self.inflict(self._world.pick(*kinds))

    def inflict(self, kind):
        def story():
            self.under_way += 1
            yield from kind(self) or ()
            self.under_way -= 1

        self._world.say("fault", kind.__name__.replace("_", " "))
        self._world.tally[f"fault: {kind.__name__}"] += 1
        self._world.spawn(story())

    def heal(self):
        self._healing = True
        self._network.loss = self._network.doubling = self._network.straggling = 0.0
        self._cluster.store.flakiness = 0.0
        for process in self._cluster.living():
            process.fuse = process.next_task = None
        self._world.spawn(self._end_revived_drains())

    def _end_revived_drains(self):
        """A disk that was swapped or damaged may say DRAINED of a drain that the ledger does not know.

        It is then drained anew, and only an operator can end that.
        """
        swaps = "old_disk", "absent_disks", "rot", "bad_sector"
        while any(self._world.tally[f"fault: {kind}"] for kind in swaps):
            yield 5.0
            for name, state in self._cluster.observer.ledger.cluster.machines.items():
                is_meant = self._cluster.machines[name] in (*self._draining, *self._destroyed)
                if state == "draining" and not is_meant:
                    self._world.tally["drains that an old or damaged disk has revived"] += 1
                    yield from insist(self._cluster, Declare(name, "serving"))

    def crash(self):
        for process in self._victim():
            self._cluster.crash(process, self._world.between(0.05, 8))

    def stop_between_steps(self):
        """A crash, a power cut or a pause, in the middle of a write to disk or of one event's effects."""
        world = self._world
        for process in self._victim():
            harm = world.pick(
                partial(self._cluster.crash, process, world.between(0.05, 4)),
                partial(self._spawn_outage, process.machine),
                partial(world.spawn, self._pause(process, self._a_while())),
            )
            step, most = world.pick(*(NODE_STEPS if isinstance(process, NodeProcess) else LEADER_STEPS))
            process.fuse = Fuse(step, world.random.randint(1, most), harm)

    def leader_stops_in_a_commit(self):
        if leader := self._cluster.leader():
            pause = partial(self._world.spawn, self._pause(leader, self._a_while()))
            leader.fuse = Fuse(self._world.pick("Commit", "Committed"), 1, pause)

    def holders_fail(self):
        """All machines that hold one saved file go down together, and some return without it."""
        saved = self._cluster.observer.ledger.saved
        if holders := [machines for each in saved.values() for machines in each.copies.values()]:
            leader = self._cluster.leader()
            # The leader should live to see it.
            elsewhere = [pair for pair in holders if not leader or leader.machine.name not in pair]
            for name in self._world.pick(*(elsewhere or holders)):
                image = self._world.pick(None, None, {})
                self._world.spawn(self._outage(self._cluster.machines[name], image))

    def pause(self):
        for process in self._victim():
            yield from self._pause(process, self._a_while())

    def notice_to_leave(self):
        """A node is told that it will be stopped, and goes when it is relieved or its time is up."""
        for process in self._victim():
            for wait_s in self._a_while() if isinstance(process, NodeProcess) else ():
                if not process.pauses and process.core.leave():
                    break
                yield wait_s
            self._cluster.crash(process, self._world.between(0.05, 8))

    def twin(self):
        """A frozen node is taken for dead and started again. It wakes, and for a while there are two."""
        for old in self._victim():
            if isinstance(old, NodeProcess) and not self._cluster.shape.fixed_ports:
                self._world.spawn(self._pause(old, self._a_while()))
                self._cluster.twins.append(self._cluster.processes.pop(old.name))
                self._cluster.start(old.name)
                yield from self._a_while()
                yield from self._a_while()
                self._cluster.crash(old)

    def troubled_task(self):
        if busy := [process for process in self._cluster.living(NodeProcess) if process.core.run_shares]:
            self._world.pick(*busy).next_task = self._world.pick("hangs", "hangs", "spins", "fails", "fails")

    def task_raises(self):
        if busy := [process for process in self._cluster.living(NodeProcess) if process.core.run_shares]:
            self._world.pick(*busy).next_task = "raises"

    def short_of_memory(self):
        machine = self._machine()
        return None if machine.sickness else self._set(machine, "sickness", "finds no memory", None)

    def sick_machine(self):
        """Every task there raises or takes its node down. In every other seed, all machines fall sick."""
        machine, sickness = self._machine(), self._world.pick("raises", "crashes", "is killed")
        # Only the kernel's kills could be held against a run. A draw here would shift all later ones.
        if sickness == "is killed" and self._world.seed % 3:
            sickness = "is killed for its memory"
        struck = self._cluster.machines.values() if self._world.seed % 2 else [machine]
        struck = [each for each in struck if not each.sickness]
        for each in struck:
            each.sickness = sickness
        yield from self._a_while()
        for each in struck:
            each.sickness = None

    def harmful_run(self):
        """Somebody submits a run that harms whichever node gets to a certain gate, or to its reading."""
        world = self._world
        if self._poisoner_count < 2:
            self._poisoner_count += 1
            harm, site = world.pick(*HARMS), world.pick(1, 2, 4)
            if (
                harm == "is killed for its memory" and site == 1
            ):  # Not drawn, so that old seeds keep their draws.
                harm = "is killed"
            poison = Poison(harm, site, world.pick(None, 1, DEPTH // 2, DEPTH))
            yield from Poisoner(self._cluster, poison).story()

    def power_cut(self):
        return self._outage(self._machine())

    def blackout(self):
        for machine in list(self._cluster.machines.values()):
            self._spawn_outage(machine)

    def lost_rack(self):
        """Where no racks are named, up to a third of the machines go, and one more."""
        first, machines = self._machine(), list(self._cluster.machines.values())
        neighbours = machines[machines.index(first) :][: 1 + len(machines) // 3]
        rack = [each for each in machines if each.rack == first.rack] if first.rack else neighbours
        for machine in rack:
            self._cluster.power_off(machine)
        yield self._world.between(1, 8) * self._cluster.shape.grace_s  # Often long enough to be given up.
        for machine in rack:
            self._cluster.power_on(machine)

    def holders_stay_away(self):
        """Both holders of a shard of a newest checkpoint are off for longer than it is waited for."""
        cluster = self._cluster
        needed = {cluster.machine_of[name].name for name in cluster.coordinator_names[::2]}  # For a quorum.
        pairs = [
            saved.copies[shard.file]
            for saved in cluster.observer.ledger.saved.values()
            for shard in (saved.manifests[0].shards if saved.manifests else ())
            if needed.isdisjoint(saved.copies[shard.file])
        ]
        machines = [cluster.machines[name] for name in self._world.pick(*pairs)] if pairs else []
        for machine in machines:
            cluster.power_off(machine)
        yield self._world.between(3, 8) * cluster.shape.grace_s if machines else 0.0
        for machine in machines:
            cluster.power_on(machine)

    def empty_disk(self):
        return self._outage(self._machine(), image={})

    def old_disk(self):
        machine = self._machine()
        image = machine.volume.image()
        yield from self._a_while()
        yield from self._outage(machine, image)

    def rot(self):
        """A bit flips in a file: often in every copy of it, which chance alone would seldom do."""
        machine, world = self._machine(), self._world
        if names := list(machine.volume.entries):
            name = world.pick(*names)
            for each in self._cluster.machines.values() if world.chance(0.4) else [machine]:
                if name in each.volume.entries:
                    world.say(each.name, f"has {name} damaged")
                    each.volume.rot(name)

    def full_disk(self):
        return self._set(self._machine().volume, "full", True, False)

    def broken_disk(self):
        return self._set(self._machine().volume, "broken", True, False)

    def slow_disk(self):
        return self._set(self._machine().volume, "slowness", self._world.between(10, 300), 1.0)

    def slow_machine(self):
        return self._set(self._machine(), self._slowed_by, self._world.between(2, 20), 1.0)

    def partition(self):
        return self._partition(self._a_while())

    def storm(self):
        """The network loses many of its messages, or most."""
        return self._set(self._network, "loss", self._world.between(0.2, 0.9), 0.0)

    def no_quorum(self):
        self._cluster.store.outages += 1
        yield from self._a_while()
        self._cluster.store.outages -= 1

    def flaky_store(self):
        return self._set(self._cluster.store, "flakiness", self._world.between(0.05, 0.5), 0.0)

    def clock_jump(self):
        for process in self._victim():
            process.clock_offset_s += self._world.between(0.5, 1e5)
            process.machine.wall_offset_s += self._world.pick(-1, 1) * self._world.between(1, 1e8)

    def join(self):
        """A node or a whole machine is added. Some machines are guests, and some have other arithmetic."""
        cluster = self._cluster
        if cluster.shape.machine_count > 1 and self._world.chance(0.5):
            cluster.add_machine(self._world.pick("usual", "usual", "odd"), guest=self._world.chance(0.3))
        else:
            cluster.add_node(self._machine())

    def drain(self):
        machine = self._machine()
        if machine not in self._destroyed:
            self._draining.append(machine)
            yield from insist(self._cluster, Declare(machine.name, "draining"))
            yield from self._a_while()
            yield from insist(self._cluster, Declare(machine.name, "serving"))
            self._draining.remove(machine)

    def destroy_machine(self):
        """It never returns. An operator declares it gone, and another takes its place."""
        cluster, machine = self._cluster, self._machine()
        if machine in self._destroyed or machine.programs.keys() & cluster.coordinator_names:
            return
        self._destroyed.add(machine)
        cluster.power_off(machine)
        machine.volume.restore({})
        yield from self._a_while()
        cluster.add_machine(machine.arithmetic, machine.guest)
        while machine in self._draining:  # Or the operators would contradict each other.
            yield 1.0
        while isinstance((yield from insist(cluster, Declare(machine.name, "gone"))), Refused):
            yield 1.0

    def wrongly_declared_gone(self):
        machine = self._machine()
        self._cluster.power_off(machine)
        yield 3.0
        yield from self._a_while()
        self._world.spawn(insist(self._cluster, Declare(machine.name, "gone")))
        yield from self._a_while()
        self._cluster.power_on(machine)

    def lose_leader(self):
        if leader := self._cluster.leader():
            if self._world.chance(0.5):
                self._cluster.crash(leader, self._world.between(0.05, 8))
            else:
                yield from self._pause(leader, self._a_while())

    def leader_cut_from_nodes(self):
        """It lasts several grace periods, one way or both. The leader still reaches the store."""
        if leader := self._cluster.leader():
            deaf, mute = self._network.deaf, self._network.mute
            cuts = self._world.pick([deaf, mute], [deaf], [mute])
            self._world.say(leader.name, "is cut off from the nodes")
            for cut in cuts:
                cut[leader.name] += 1
            yield self._world.between(2, 8) * self._cluster.shape.grace_s
            for cut in cuts:
                cut[leader.name] -= 1

    def failover_with_kept_runs(self):
        """As soon as one run is done, there are hundreds like it, and the next leader must take them in."""
        ledger = self._cluster.observer.ledger

        def phases():
            return {name: ledger.job(name).phase for name in ledger.runs if name == job_of(name)}

        while not (done := [name for name, phase in phases().items() if phase == "done"]):
            if self._healing and set(phases().values()) <= {"cancelled"}:
                return
            yield 0.5
        fail_over_with_kept_runs(self._cluster, done[0])
        yield 4 * self._cluster.shape.grace_s

    def blip(self):
        """A pause or a partition that ends well within the grace period."""
        if not self._is_blipping:
            self._is_blipping, spell = True, [self._world.between(0.1, self._cluster.shape.grace_s / 3)]
            for process in self._victim():
                yield from self._pause(process, spell) if self._world.chance(0.5) else self._partition(spell)
            yield 2.0
            self._is_blipping = False

    def absent_disks(self):
        """The holders of a saved file start before their disks are mounted, and later get them back."""
        machines = self._holders_of_a_file()
        images = [machine.volume.image() for machine in machines]
        for image in [{}] * len(machines), images:
            for machine, files in zip(machines, image, strict=True):
                self._world.spawn(self._outage(machine, files))
            yield from self._a_while()
            yield from self._a_while()

    def revocation_undone(self):
        machines = [each for each in self._holders_of_a_file() if each not in self._destroyed]
        self._draining += machines  # So that no other operator declares them gone meanwhile.
        for state in "revoked", "serving":
            for machine in machines:
                yield from insist(self._cluster, Declare(machine.name, state))
            yield from self._a_while()
        for machine in machines:
            self._draining.remove(machine)

    def _holders_of_a_file(self):
        saved = self._cluster.observer.ledger.saved.values()
        pairs = [machines for each in saved for machines in each.copies.values()]
        return [self._cluster.machines[name] for name in self._world.pick(*pairs)] if pairs else []

    def _pause(self, process, spell):
        """A `spell` yields the seconds for which a fault lasts, as `_a_while` does."""
        self._world.say(process.name, "is paused")
        process.pauses += 1
        yield from spell
        self._world.say(process.name, "is woken")
        process.resume()

    def _partition(self, spell):
        """Both ways or one way; around one machine, across the cluster, or on a single link."""
        world, names = self._world, list(self._cluster.machines)
        side = {self._machine().name for _ in range(world.pick(1, 1, 1 + len(names) // 2))}
        rest = set(names) - side if world.chance(0.7) else {world.pick(*names)} - side
        cuts = world.pick([(side, rest), (rest, side)], [(side, rest)], [(rest, side)])
        for senders, receivers in cuts:
            world.say("network", f"carries nothing from {sorted(senders)} to {sorted(receivers)}")
            self._network.cut(senders, receivers)
        yield from spell
        world.say("network", f"is mended around {sorted(side)}")
        for cut in cuts:
            self._network.mend(*cut)

    def _outage(self, machine, image=None):
        """With an `image`, the machine comes back with those files in place of its own."""
        self._cluster.power_off(machine)
        if image is not None and machine not in self._destroyed:
            self._world.say(machine.name, f"gets a disk with {len(image)} files")
            machine.volume.restore(image)
        yield from self._a_while()
        self._cluster.power_on(machine)

    def _spawn_outage(self, machine):
        self._world.spawn(self._outage(machine))

    def _set(self, thing, name, during, after):
        """Change an attribute for a while."""
        setattr(thing, name, during)
        yield from self._a_while()
        setattr(thing, name, after)

    def _a_while(self):
        """Wait for anything from a moment to several grace periods, but not beyond the healing."""
        end_s = self._world.now_s + self._world.between(0.2, 5 * self._cluster.shape.grace_s)
        while not self._healing and self._world.now_s < end_s:
            yield min(0.5, end_s - self._world.now_s + 1e-6)

    def _victim(self):
        """A list of one process, which is often the leader. It is empty if none lives."""
        leader, living = self._cluster.leader(), self._cluster.living()
        if not living:
            return []
        return [leader if leader and self._world.chance(0.25) else self._world.pick(*living)]

    def _machine(self):
        victims = self._victim()
        return victims[0].machine if victims else self._cluster.machines["m0"]


ABSENCES = [Faults.absent_disks, Faults.revocation_undone]  # Only later seeds draw these.
NEVER_DRAWN = "strike", "inflict", "heal", "failover_with_kept_runs", *(kind.__name__ for kind in ABSENCES)
KINDS = [kind for name, kind in vars(Faults).items() if not name.startswith("_") and name not in NEVER_DRAWN]
ADDED_SINCE_FIRST_RELEASE = [
    *(Faults.task_raises, Faults.short_of_memory, Faults.sick_machine, Faults.harmful_run),
    *(Faults.lost_rack, Faults.holders_stay_away, Faults.leader_cut_from_nodes),
]
FIRST_RELEASE_KINDS = [kind for kind in KINDS if kind not in ADDED_SINCE_FIRST_RELEASE]
# None of these is a reason to roll a run back.
GENTLE_KINDS = [
    *(Faults.lose_leader, Faults.no_quorum, Faults.flaky_store, Faults.clock_jump),
    *(Faults.blip, Faults.join, Faults.drain),
]
