"""The shells around the real Node and Coordinator. They do what those in runtime/ do, in virtual time."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import count
from random import Random

from bondchain.errors import OutOfMemory
from bondchain.protocol.effects import (
    CallRefused,
    Commit,
    Committed,
    Deposed,
    DropPackets,
    Elected,
    LogBug,
    Send,
    Tick,
)
from bondchain.protocol.failures import Death
from bondchain.protocol.leader.coordinator import Coordinator
from bondchain.protocol.leader.handover import POST_EVERY_S, PostedReachability
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.messages import Identity
from bondchain.protocol.names import draw_tag
from bondchain.protocol.node.node import Node
from bondchain.protocol.permits import permit_for
from bondchain.protocol.tasks import (
    ComputeTask,
    DeleteFolder,
    FindRoom,
    HoldWork,
    RecordDrain,
    Task,
    TaskDone,
)
from bondchain.runtime.disk import SLOW_SPELL_S, Disk
from bondchain.runtime.tasks import perform
from bondchain.schemas.link_speed import LinkSpeed
from tests.simulation.harm.poison import DEATHS, KINDS_OF_DEATH, error_of
from tests.simulation.harness.trace import describe
from tests.simulation.harness.volume import Hangs, HangsInRead, Mount
from tests.simulation.harness.world import Killed

FETCH_TIMEOUT_S = 5.0
STORE_TIMEOUT_S = 3.0
READING_S = 0.002  # What a step of a reading typically takes.


def draw_link(random):
    """What a node claims to have measured. It need not be true, and may be missing."""
    link = LinkSpeed(10 ** random.uniform(-5, 0), 10 ** random.uniform(3, 10))
    return link if random.random() < 0.8 else None


@dataclass
class Fuse:
    """Does harm in the middle of what a process is doing: just before one of its steps."""

    step: str  # The name of a message's or an effect's type, "Committed", or "disk" for a change to the disk.
    steps_left: int  # Of that kind. The last is the one that is struck.
    harm: Callable[[], None]


class Process:
    """One life of a node or a coordinator. `core` is the real state machine."""

    def __init__(self, cluster, machine, name):
        self.cluster, self.world, self.machine, self.name = cluster, cluster.world, machine, name
        self.alive = True
        self.pauses = 0  # How many faults hold it frozen just now.
        self.clock_offset_s = self.world.between(1, 1e6)
        self.fuse = None
        self.receiving_until_s = 0.0
        self.hung_since_s = None  # When one of its calls began to hang.
        self._hung_reads = {}  # When each began, by inode.
        self._backlog = []  # What fell due while it was paused.
        on_removal = partial(cluster.observer.see_removal, machine)
        self.mount = Mount(machine.volume, self._between_disk_steps, on_removal)
        self.disk = Disk(self.mount, self._fetch)
        self.after(self.world.between(0.001, 0.1), self._keep_ticking)

    def after(self, delay_s, action, *arguments):
        self.world.after(delay_s, self.act, action, *arguments)

    def act(self, action, *arguments):
        """Do this now, or on waking if the process is paused, or never if it is dead."""
        if self.alive and self.pauses:
            self._backlog.append((action, *arguments))
        elif self.alive:
            try:
                action(*arguments)
            except Killed:
                assert not self.alive

    def resume(self):
        self.pauses -= 1
        backlog, self._backlog = self._backlog, []
        for entry in backlog:
            self.after(self.world.random.random() * 0.01, *entry)

    def _before_step(self, step):
        fuse = self.fuse
        if fuse and fuse.step == step:
            fuse.steps_left -= 1
            if not fuse.steps_left:
                self.world.tally[f"stops between two steps: {step}"] += 1
                fuse.harm()
        if not self.alive:
            raise Killed

    def feed(self, event):
        """Give the state machine one event, show the observer what it does, and carry that out."""
        world = self.world
        effects = self.core.handle(event)
        world.note(self.name, len(effects))
        if world.trace:
            for line in describe(event, effects):
                world.say(self.name, line)
        self._observe(event, effects)
        for effect in effects:
            if self.fuse:
                self._before_step(type(getattr(effect, "message", effect)).__name__)
            if isinstance(effect, Send):
                self.cluster.network.send(self.machine.name, effect.address, effect.message)
                self._hear_of_refusal(effect.address)
            elif isinstance(effect, DropPackets):
                self.cluster.network.queues.pop((self.machine.name, effect.address), None)
            elif isinstance(effect, HoldWork | FindRoom):
                self.after(READING_S, self.feed, TaskDone(effect, self._perform(effect)))
            elif isinstance(effect, Task) and not isinstance(effect, ComputeTask):
                self.machine.tasks[effect] = self
                self.after(self._disk_s(), self._do_task, effect)
            elif not isinstance(effect, LogBug):
                self._carry_out(effect)

    def _hear_of_refusal(self, address):
        """Only coordinators take notice of one."""

    def _keep_ticking(self):
        self.after(self._tick_s() * (0.7 + 0.6 * self.world.random.random()), self._keep_ticking)
        self._tick()

    def _disk_s(self):
        return self.cluster.shape.disk_s * self.machine.volume.slowness * self.world.between(0.2, 5)

    def _do_task(self, task):
        """A task for the disk takes effect at one moment, and is heard of at a later one."""
        if self.machine.volume.lasting == "hung":
            self.after(2.0, self._do_task, task)
        elif self.machine.tasks.pop(task, None):
            result = self._perform(task)
            if isinstance(result, HangsInRead):
                self._await_read(task, result.inode)
                return
            if isinstance(result, Hangs):
                self.note_hang()
                self._await_disk(task)
                return
            if isinstance(task, RecordDrain) and result == task.drain_id:
                self.cluster.observer.see_drained(self.machine)
            timed_out = isinstance(result, OSError) and isinstance(result.__cause__, TimeoutError)
            if timed_out:
                self.wait_for_source(FETCH_TIMEOUT_S)
            self.after(FETCH_TIMEOUT_S if timed_out else self._disk_s(), self.feed, TaskDone(task, result))

    def wait_for_source(self, for_s):
        self.receiving_until_s = max(self.receiving_until_s, self.world.now_s + for_s)

    def note_hang(self):
        if self.hung_since_s is None:
            self.hung_since_s = self.world.now_s

    def _await_disk(self, task):
        if self.machine.volume.hanging_calls:
            self.after(0.5, self._await_disk, task)
        else:
            self.machine.tasks[task] = self
            self._do_task(task)

    def _await_read(self, task, inode):
        if inode.hangs:
            self.after(0.5, self._await_read, task, inode)
        else:
            self.machine.tasks[task] = self
            self._do_task(task)

    def _hangs(self):
        """For a tick."""
        now_s = self.world.now_s
        self._hung_reads = {inode: began_s for inode, began_s in self._hung_reads.items() if inode.hangs}
        read_s = now_s - min(self._hung_reads.values(), default=now_s)
        return {"hung_write_s": self._hung_write_s(), "hung_read_s": read_s}

    def _hung_write_s(self):
        """As HangTimer would say."""
        if not self.machine.volume.hanging_calls:
            self.hung_since_s = None
        return 0.0 if self.hung_since_s is None else self.world.now_s - self.hung_since_s

    def _between_disk_steps(self):
        """Other tasks on this machine may overtake the one that is under way."""
        tasks = self.machine.tasks
        while tasks and self.alive and self.world.chance(0.15):
            task, owner = self.world.pick(*tasks.items())
            if owner.alive:
                owner.act(owner._do_task, task)
            else:
                del tasks[task]
        self._before_step("disk")

    def _perform(self, task):
        try:
            return perform(task, self.disk)
        except OSError as error:
            return error
        except HangsInRead as hang:
            self._hung_reads.setdefault(hang.inode, self.world.now_s)
            return hang

    def _fetch(self, address, name, permit):
        """Yield a file's bytes from another machine. On a lossy network, they may be cut short."""
        network = self.cluster.network
        server = network.listeners.get(address)
        if not (server and server.alive and not server.pauses):
            raise TimeoutError(f"{address} does not answer")
        is_cut_off = network.deaf[self.name] or network.mute[self.name]
        if is_cut_off or not network.connects(self.machine.name, server.machine.name):
            raise TimeoutError(f"{address} does not answer")
        is_coordinator = self.name in self.cluster.coordinator_names
        if not is_coordinator and permit != permit_for(server.core.identity.permit_key, name):
            raise FileNotFoundError(f"{address} does not have it")
        if held := server.core.held_files.find(name):
            held.pour((chunks := []).append)
            yield from chunks
            return
        try:
            with server.disk.open(name) as file:
                data = file.read()
        except HangsInRead as hang:
            server._hung_reads.setdefault(hang.inode, self.world.now_s)
            raise TimeoutError(f"{address} does not answer") from None
        except (OSError, Killed):
            raise FileNotFoundError(f"{address} does not have it") from None
        yield data[:-1] if self.world.chance(network.loss / 4) else data


class NodeProcess(Process):
    def __init__(self, cluster, machine, name, threads):
        super().__init__(cluster, machine, name)
        shape, incarnation = cluster.shape, self.world.random.getrandbits(62)
        address = name if shape.fixed_ports else f"{name}:{incarnation % 10**6}"
        identity = Identity(
            name,
            incarnation,
            machine.name,
            address,
            f"{address}/files",
            threads,
            shape.memory_bytes,
            machine.arithmetic,
            guest=machine.guest,
            rack=machine.rack,
            host=machine.host,
            permit_key=b"%d" % incarnation,
            is_port_kept=True,
        )
        self.core = Node(identity, cluster.coordinator_names, machine.deaths.pop(name, None))
        cluster.network.listeners |= {address: self, identity.files_address: self}
        cluster.network.closed_ports.discard(address)
        # What goes wrong with its next compute task. One that "hangs" or "spins" never ends, and only the
        # second uses CPU time. One that "fails" meets a disk's error, and one that "raises" a bug.
        self.next_task = None
        self.tasks_under_way = {}  # The tasks that the flight recorder has a note of, as its keys.
        self._was_refused_memory = False
        self._disk_was_quick_s = self._ticked_s = self.world.now_s
        self._computing = 0  # How many tasks use CPU time just now.
        self._task_cpu_s = 0.0
        self._link = draw_link(Random(incarnation))  # Its own chance, so that the seed's other draws stay.

    def death(self, cause):
        """What the supervisor would tell the next process."""
        places = tuple(task.place for task in self.tasks_under_way if task.place)
        return Death(self.core.identity.incarnation, cause, KINDS_OF_DEATH.get(cause, "crash"), places)

    def _tick_s(self):
        return self.cluster.shape.tick_s if self.core.has_work else 0.45

    def _tick(self):
        step_s, self._ticked_s = self.world.now_s - self._ticked_s, self.world.now_s
        self._task_cpu_s += step_s * self._computing / self.machine.starvation
        self._was_refused_memory &= self.machine.sickness == "finds no memory"
        now_s, memory_bytes = self.world.now_s + self.clock_offset_s, self._memory_bytes
        measured = self._task_cpu_s, memory_bytes, self._was_refused_memory, self._slow_sync_s(), self._link
        is_receiving = self.receiving_until_s > self.world.now_s - step_s
        self.feed(Tick(now_s, 0.0, *measured, is_receiving=is_receiving, **self._hangs()))

    @property
    def _memory_bytes(self):
        return self.machine.memory_bytes or self.cluster.shape.memory_bytes

    def _slow_sync_s(self):
        """As SyncTimer would say, once a task has waited for the disk. A task takes about five syncs."""
        is_waiting = any(owner is self for owner in self.machine.tasks.values())
        if not is_waiting or self.machine.volume.slowness == 1:
            self._disk_was_quick_s = self.world.now_s
        has_lasted = self.world.now_s - self._disk_was_quick_s >= SLOW_SPELL_S
        return has_lasted * self.cluster.shape.disk_s * self.machine.volume.slowness / 5

    def _observe(self, event, effects):
        self.cluster.observer.see_node_step(self, effects)

    def _carry_out(self, effect):
        if not isinstance(effect, ComputeTask):  # The only other effect is to quit.
            self.world.tally["nodes that quit over a hung task"] += 1
            self.tasks_under_way.clear()
            self.cluster.crash(self, cause="exit code 1")
            raise Killed
        trouble, self.next_task = self.next_task, None
        self._computing += trouble != "hangs"
        self.tasks_under_way[effect] = None
        if trouble in (None, "fails", "raises", "misses its memory"):
            typical_s = READING_S if effect.place.work == "reading" else self.cluster.shape.gate_s
            took_s = typical_s * self.machine.slowness * self.machine.starvation * self.world.between(0.3, 3)
            self.after(took_s, self._finish_task, effect, took_s, trouble)

    def _finish_task(self, task, took_s, trouble):
        self._computing -= 1
        self._task_cpu_s += 1e-6  # However short it was.
        if trouble == "fails":
            result, harm = OSError("the program is damaged"), None
        else:
            result = self._perform(task)
            harm = trouble or self._harm_from(task, result) or self.machine.sickness
        if harm in DEATHS:
            self.cluster.crash(self, cause=DEATHS[harm])
            raise Killed
        if harm:
            result = error_of(harm, self.cluster.shape.memory_bytes)
            self._was_refused_memory |= harm == "finds no memory"
            self.cluster.observer.see_inflicted(result)
        elif self.cluster.shape.can_fill_memory:
            result = self._refusal() or result
            if isinstance(result, OutOfMemory) and self.cluster.shape.kills_when_full:
                self.cluster.crash(self, cause="SIGKILL" if result.is_squeezed else "the OOM killer")
                raise Killed
        del self.tasks_under_way[task]
        self.feed(TaskDone(task, result, took_s))

    def _refusal(self):
        limit_bytes, others_bytes = self._memory_bytes, self.machine.others_bytes
        held_bytes = sum(share.held_bytes() for share in self.core.run_shares.values())
        if held_bytes + others_bytes <= limit_bytes:
            return None
        refusal = OutOfMemory(1, 0, limit_bytes, is_low_on_memory=False)
        if held_bytes <= limit_bytes:
            refusal = OutOfMemory(1, 0, limit_bytes, is_low_on_memory=False, is_squeezed=True)
        self.cluster.observer.see_inflicted(refusal)
        self.world.tally["tasks that found their node full"] += 1
        return refusal

    def _harm_from(self, task, result):
        poison = task.place and self.cluster.observer.poison_of(task.place.run)
        is_met = poison and not isinstance(result, Exception) and poison.is_met_by(task, result)
        if is_met and (share := self.core.run_shares.get(task.place.run)):
            self.cluster.observer.poisoned_attempts[task.place.run].add(share.attempt.plan.attempt)
        return poison.harm if is_met else None


class CoordinatorProcess(Process):
    def __init__(self, cluster, machine, name):
        super().__init__(cluster, machine, name)
        self.core = Coordinator(name, machine.name, cluster.shape.grace_s, cluster.shape.copy_count)
        cluster.network.listeners[name] = self
        self.uploads = f"incoming_{name}"
        self.after(0, self._clear_uploads)
        self._store = cluster.store
        self._claimed = None  # The term that our client of the store would renew.
        self._held = None  # The term that the core was last told of.
        self._renewed_s = 0.0
        self._aside_until_s = 0.0  # After handing over, it leaves the lease to the others until then.
        self._post_s = 0.0  # When it next posts how many nodes it reaches.
        self._store_calls, self._serials = deque(), count(1)

    @property
    def leads(self):
        return self.alive and self.core.term is not None and not self.core.is_behind

    def _hear_of_refusal(self, address):
        if self.cluster.network.refuses(address):
            self.after(self.cluster.network.latency_s * 2, self.feed, CallRefused(address))

    def _clear_uploads(self):
        self._perform(DeleteFolder(self.uploads))

    def _tick_s(self):
        return self.cluster.shape.tick_s if self.core.term else 0.4

    def _tick(self):
        self._keep_lease()
        now_s = self.world.now_s
        wall_s = now_s + self.machine.wall_offset_s
        self.feed(Tick(now_s + self.clock_offset_s, wall_s, **self._hangs()))

    def _observe(self, event, effects):
        self.cluster.observer.see_coordinator_step(self, event, effects)
        if self.core.term and type(event) is not Tick and self.world.chance(self.cluster.shape.eagerness):
            self.after(self.world.between(1e-4, 0.01), self._tick)

    def _carry_out(self, effect):
        assert isinstance(effect, Commit)
        self._call_store(self._commit(effect))

    def _keep_lease(self):
        now_s = self.world.now_s
        self._compare_reachability()
        if self.core.reason_to_hand_over and len(self.cluster.coordinator_names) > 1:
            self._hand_over()
        if now_s < self._aside_until_s or not (self._held or self.core.may_take_lease):
            return
        if self._store_answers():
            term = self._claimed = self._store.lead(self._claimed)
            self._renewed_s = now_s
        else:
            term = self._held if now_s - self._renewed_s < self._store.lease_s else None
        if term != self._held:
            self._held = term
            self.feed(Deposed())
            self._call_store(self._begin_term(term))

    def _hand_over(self):
        is_beaten = self.core.handover.is_beaten  # If not, its disk is out of order.
        self.world.tally["leaders that handed over" if is_beaten else "leaders that stepped aside"] += 1
        self._resign()
        self._held = None
        self._aside_until_s = self.world.now_s + 2 * self._store.lease_s

    def _compare_reachability(self):
        if self.world.now_s < self._post_s or len(self.cluster.coordinator_names) == 1:
            return
        self._post_s = self.world.now_s + POST_EVERY_S / 2  # The wait for the next tick makes up the rest.
        if self._store_answers():
            own = self.core.handover.reachability(self.machine.free_bytes)
            others = self._store.exchange(self.name, own)
            self.after(self._store_s(), self.feed, PostedReachability(others))

    def _store_answers(self):
        return self.cluster.has_quorum(self.machine) and not self.world.chance(self._store.flakiness)

    def _call_store(self, call):
        """Calls run one after another, as on the real shell's one thread. Each yields how long it blocks."""
        self._store_calls.append(call)
        if len(self._store_calls) == 1:
            self.after(0, self._go_on_calling)

    def _go_on_calling(self):
        while self._store_calls:
            if (blocked_s := next(self._store_calls[0], None)) is not None:
                self.after(blocked_s, self._go_on_calling)
                return
            self._store_calls.popleft()

    def _store_s(self):
        return self.cluster.shape.store_s * self.world.between(0.2, 5)

    def _begin_term(self, term):
        self.feed(Deposed())
        if term is None:
            return
        if self._store_answers():
            ledger = Ledger()
            ledger.apply(self._store.keys)
            timelines = {key: value for key, value in self._store.keys.items() if key.startswith("timeline/")}
            yield self._store_s()
            self.feed(Elected(term, ledger, timelines, tag=draw_tag(self.cluster.tag_random.choice)))
        else:
            yield self.world.between(0.01, STORE_TIMEOUT_S)
            self._resign()

    def _commit(self, commit):
        world = self.world
        write = partial(self._store.commit, commit.term, next(self._serials), commit.changes)
        yield self._store_s()
        if not self._store_answers():
            if world.chance(0.7):  # It got there all the same: at once, or long after we gave up.
                world.tally["commits that failed, yet reached the store"] += 1
                world.after(world.between(0.001, 4 * STORE_TIMEOUT_S), write)
            yield world.between(0.01, STORE_TIMEOUT_S)
            self._resign()
        elif write():
            self._before_step("Committed")
            yield self._store_s()
            self.feed(Committed(commit.term))
        else:
            self._resign()

    def _resign(self):
        self.feed(Deposed())
        term, self._claimed = self._claimed, None
        if self._store_answers():
            self._store.resign(term)
