"""Links, disks and cores that take the time of their bytes, for the huge sites of large_bonds.py.

Each machine has one link, which carries so much in each direction, and one disk. Whatever uses one of these
at the same time shares it evenly, as TCP streams do, unless it is a copy that gives way to sites:

    a site or a cargo       the sender's link and the receiver's. Only a sender's most urgent cargo moves
    a shard                 is encoded and hashed by one thread, and is then served as it goes to the disk
    a copy of a shard       both links and the receiver's disk. Its source has it in the page cache
    a load                  one thread, and the disk if the page cache has had to let go of its shards

Saving also takes CPU time, which is taken from the gate that runs on that machine, as if that kept all cores
busy. To the leader, a shard has the size of the sites that it stands for.
"""

from collections import Counter, defaultdict
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import accumulate
from operator import attrgetter
from unittest.mock import patch

from bondchain.protocol import files
from bondchain.protocol.files import FetchError
from bondchain.protocol.messages import Envelope
from bondchain.protocol.tasks import FetchFile, Loaded, LoadSites, TaskDone, WriteShard
from bondchain.runtime.net.precedence import COPY_BYTES_PER_S_BESIDE_SITES
from bondchain.schemas.link_speed import LinkSpeed
from tests.simulation.harness.large_bonds import STEP_S, LongTaskNode, payload_bytes, weight_bytes
from tests.simulation.harness.large_sites import EarlyServingNode
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.network import Network
from tests.simulation.harness.processes import NodeProcess

FLOW_STEP_S = 0.1
THREAD_BYTES_PER_S = 1e9  # What one thread encodes and hashes, or sends, or receives.
PAGE_CACHE_BYTES = 2**34  # Half of a machine's memory. It has what was last written.
# A wide site really has up to 512 bytes. Each is a shard, and gates wait once two are held only for the disk.
LIMITS_OF_SAVING = {"SHARD_BYTES": 256, "EARLY_COPY_BYTES": 256}
LIMITS_OF_SAVING |= {"LEAST_UNWRITTEN_BYTES": 512, "UNWRITTEN_SHARE": 0}


@dataclass(eq=False)
class Flow:
    size_bytes: float
    parts: tuple  # What it uses: each is a kind of hardware, and a machine's name.
    then: object
    is_alive: object
    watch: object = None  # It counts the bytes.
    is_copy: bool = False
    yields_on: object = tuple  # Gives those of its parts on which it gives way to sites just now.
    computes_on: tuple = ()  # The machines on which it takes CPU time.
    urgency: float | None = None  # Of a cargo.
    moved_bytes: float = 0.0


class Hardware(Network):
    cargo_scale = 1.0  # The bytes that one of a cargo's stands for.

    def __init__(self, link_bytes_per_s, disk_bytes_per_s, weights, world):
        super().__init__(world)
        self._capacities = {"out": link_bytes_per_s, "in": link_bytes_per_s, "disk": disk_bytes_per_s}
        self._capacities |= dict.fromkeys(("copies out", "copies in"), COPY_BYTES_PER_S_BESIDE_SITES)
        self.link = LinkSpeed(self.latency_s, link_bytes_per_s)
        self.weights = weights  # Of the shards, by their names.
        self.written = defaultdict(list)  # By machine: the names of files, in order.
        self.cpu_s = Counter()  # By machine: what saving has taken.
        self._flows, self._rates = [], None
        self._packets = {}  # Those that cross or wait, by run, attempt, sender, receiver and lane.
        world.spawn(self._keep_flowing())

    def begin(self, flow):
        self._flows.append(flow)
        self._rates = None

    def send(self, source, address, message):
        if not isinstance(message, Envelope):
            return super().send(source, address, message)
        key = message.run, message.attempt, message.sender, message.receiver, message.lane
        self._packets.setdefault(key, []).append((source, address, message))
        return self._send_next(key) if len(self._packets[key]) == 1 else None

    def cached_files(self, machine):
        newest_first = self.written[machine][::-1]
        sums = accumulate(self.weights.get(name, 0) for name in newest_first)
        return {name for name, so_far in zip(newest_first, sums, strict=True) if so_far <= PAGE_CACHE_BYTES}

    def receivers_from(self, name):
        return [key[3] for key, waiting in self._packets.items() if key[2] == name and waiting]

    def _send_next(self, key, has_crossed=False):
        waiting = self._packets[key]
        while waiting:
            source, address, message = waiting[0]
            cargo = getattr(payload := message.packet.payload, "cargo", None)
            size_bytes = self.cargo_scale * cargo.size_bytes if cargo else payload_bytes(payload)
            if size_bytes and not self._is_due(message):
                del waiting[0]
                has_crossed = False
                continue
            if size_bytes and not has_crossed:
                ends = ("out", source), ("in", self.listeners[address].machine.name)
                then = partial(self._send_next, key, True)
                self.begin(Flow(size_bytes, ends, then, lambda: True, urgency=cargo and cargo.urgency))
                return
            super().send(*waiting.pop(0))
            has_crossed = False

    def _is_due(self, envelope):
        """As a real node does, the sender drops the packets of an attempt that is over."""
        sender = next(
            (each for each in self.listeners.values() if each.name == envelope.sender and each.alive), None
        )
        share = sender and sender.core.run_shares.get(envelope.run)
        return bool(share and share.joined == envelope.sender_joined)

    def _keep_flowing(self):
        while True:
            yield FLOW_STEP_S
            self._rates = self._rates or self._fair_rates()
            for flow, rate in list(self._rates.items()):
                step_bytes = min(rate * FLOW_STEP_S, flow.size_bytes - flow.moved_bytes)
                flow.moved_bytes += step_bytes
                for machine in flow.computes_on:
                    self.cpu_s[machine] += step_bytes / THREAD_BYTES_PER_S
                if flow.watch:
                    flow.watch.term_count += round(step_bytes)
                if flow.moved_bytes >= flow.size_bytes or not flow.is_alive():
                    self._flows.remove(flow)
                    self._rates = None
                    flow.then()

    def _fair_rates(self):
        """The part that leaves its users least sets their rates. Then the next does, for the rest."""
        with_sites = {part for flow in self._flows if not flow.is_copy for part in flow.parts}
        cargoes = sorted(
            (each for each in self._flows if each.urgency is not None), key=attrgetter("urgency")
        )
        most_urgent = {flow.parts[0]: flow for flow in cargoes}
        uses = {}
        for flow in [*(each for each in self._flows if each.urgency is None), *most_urgent.values()]:
            given_way = [(f"copies {kind}", name) for kind, name in with_sites.intersection(flow.yields_on())]
            uses[flow] = [*flow.parts, *sorted(given_way)]
            uses[flow] += [("thread", id(flow))] * bool(flow.computes_on)
        left = {
            part: self._capacities.get(part[0], THREAD_BYTES_PER_S) for own in uses.values() for part in own
        }
        counts, rates = Counter(part for own in uses.values() for part in own), {}
        while uses:
            narrowest = min(+counts, key=lambda part: left[part] / counts[part])
            rate = left[narrowest] / counts[narrowest]
            for flow in [flow for flow, own in uses.items() if narrowest in own]:
                rates[flow] = rate
                for part in uses.pop(flow):
                    left[part] -= rate
                    counts[part] -= 1
        return rates


class NodeOnHardware(LongTaskNode, EarlyServingNode):
    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        self._hardware, self._has_crossed = self.cluster.network, set()
        self._paid_cpu_s, self._link = 0.0, self._hardware.link

    def _take_step(self, task, unwanted_s):
        owed_s = (self._hardware.cpu_s[self.machine.name] - self._paid_cpu_s) / self.core.identity.threads
        self._paid_cpu_s = self._hardware.cpu_s[self.machine.name]
        # What was taken before the gate began came from idle cores.
        self.after(min(owed_s, STEP_S) * bool(task.watch.term_count), super()._take_step, task, unwanted_s)

    def _do_task(self, task):
        if task in self._has_crossed or not (size_bytes := self._weight_of(task)):
            self._has_crossed.discard(task)
            NodeProcess._do_task(self, task)
        elif self.machine.tasks.pop(task, None):
            own = self.machine.name
            if isinstance(task, WriteShard):
                then = partial(self._hand_to_disk, task, size_bytes)
                self._begin(task, size_bytes, (), then, watch=task.watch, computes_on=(own,))
            else:
                server = self._hardware.listeners[task.transfer.address]
                is_early = task.transfer.name in server.unsynced
                self.world.tally["copies that began before their shard was durable"] += is_early
                ends = {("out", server.machine.name): server.core, ("in", own): self.core}
                copying = {
                    "is_copy": True,
                    "yields_on": lambda: [end for end in ends if ends[end].gives_way(task.transfer.name)],
                    "computes_on": (server.machine.name, own),
                }
                parts, then = (*ends, ("disk", own)), partial(self._end, task)
                self._begin(task, size_bytes, parts, then, watch=task.watch, **copying)
                self.wait_for_source(size_bytes / THREAD_BYTES_PER_S)

    def _hand_to_disk(self, task, size_bytes):
        if name := self.encode(task):
            self._hardware.weights[name] = size_bytes
        self._begin(
            task, size_bytes, (("disk", self.machine.name),), partial(self._end, task), watch=task.watch
        )

    def _weight_of(self, task):
        if isinstance(task, WriteShard):
            return weight_bytes(task.sites)
        if not (isinstance(task, FetchFile) and task.transfer.address and not task.is_listed):
            return 0
        is_served, name = self._hardware.listeners[task.transfer.address].alive, task.transfer.name
        return is_served and not self.machine.volume.holds(name) and self._hardware.weights.get(name, 0)

    def _begin(self, task, size_bytes, parts, then, **rest):
        def is_alive():
            if rest.get("is_copy"):
                self.wait_for_source(FLOW_STEP_S)
            return self.alive and not task.watch.is_stopped

        self._hardware.begin(Flow(size_bytes, parts, partial(self.act, then), is_alive, **rest))

    def _end(self, task):
        self._has_crossed.add(task)
        self.machine.tasks[task] = self
        self._do_task(task)

    def _perform(self, task):
        if isinstance(task, FetchFile) and task.watch.is_stopped:
            return FetchError("it was called off")
        size_bytes = isinstance(task, WriteShard) and weight_bytes(self._encoded.get(task, task.sites))
        result = super()._perform(task)
        if size_bytes and isinstance(result, str):
            self._hardware.weights[result] = size_bytes
            self._hardware.written[self.machine.name].append(result)
        elif isinstance(task, FetchFile) and task.transfer.address and not isinstance(result, Exception):
            self._hardware.written[self.machine.name].append(task.transfer.name)
        return result

    def feed(self, event):
        is_load = isinstance(event, TaskDone) and isinstance(event.task, LoadSites)
        if is_load and isinstance(event.result, Loaded) and (size_bytes := weight_bytes(event.result.sites)):
            own, task = self.machine.name, event.task
            is_cached = self._hardware.cached_files(own) >= {shard.file for shard in task.shards}
            parts, then = () if is_cached else (("disk", own),), partial(super().feed, event)
            self._begin(task, size_bytes, parts, then, watch=task.watch, computes_on=(own,))
        else:
            super().feed(event)


@contextmanager
def hardware(link_bytes_per_s, disk_bytes_per_s, node=NodeOnHardware):
    """Enter it after `large_bonds`."""
    weights, real_size_of = {}, files.size_of
    network = partial(Hardware, link_bytes_per_s, disk_bytes_per_s, weights)
    with (
        constants_set_to({"size_of": lambda name: weights.get(name) or real_size_of(name)}),
        constants_set_to(LIMITS_OF_SAVING),
        patch("tests.simulation.harness.cluster.Network", network),
        patch("tests.simulation.harness.cluster.NodeProcess", node),
    ):
        yield
