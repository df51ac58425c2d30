"""A cluster on which tiny sites stand for huge ones. Any site with a bond above 2 is *wide*.

A gate or a step of a reading on a wide site takes minutes, and counts its work as the kernel does. Such a
site weighs gigabytes on a link, on a disk and to the leader. A run with a cap of 2 stays as quick as ever.
"""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from bondchain.mps.watch import Stopped
from bondchain.protocol.effects import Tick
from bondchain.protocol.messages import Envelope, sites_in
from bondchain.protocol.node import link
from bondchain.protocol.run import progress
from bondchain.protocol.tasks import ComputeTask, TaskDone, WriteShard
from bondchain.readout.reading import Reading
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.network import Network
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.world import require

WIDE_SITE_BYTES = 2**31
LINK_BYTES_PER_S = DISK_BYTES_PER_S = 1.25e8
STEP_S = 0.4  # A long task counts its work so often.
STOPS_WITHIN_S = 3.0


def is_wide(tensor):
    return max(tensor.shape) > 2


def weight_bytes(sites):
    return WIDE_SITE_BYTES * sum(is_wide(site.tensor) for site in sites)


def payload_bytes(payload):
    """A header weighs nothing."""
    return weight_bytes(tracked.site for tracked in sites_in(payload) if not tracked.spread)


@contextmanager
def large_bonds(gate_s):
    """Enter it after `substitutes`, and before the cluster is made."""
    real_reading_s, real_payload_bytes, real_site_bytes = Reading.cost_s, link.size_bytes, progress.site_bytes

    def reading_s(reading, step):
        return gate_s / 4 if weight_bytes(each.site for each in step.sites) else real_reading_s(reading, step)

    def site_bytes(left, right, *rest):
        return np.where(np.maximum(left, right) > 2, WIDE_SITE_BYTES, real_site_bytes(left, right, *rest))

    changes = {
        "bondchain.protocol.node.gates.pair_cost_s": lambda *pair: (
            gate_s if any(map(is_wide, pair)) else 1e-5
        ),
        "bondchain.readout.reading.Reading.cost_s": reading_s,
        "bondchain.protocol.node.link.size_bytes": lambda each: (
            payload_bytes(each) or real_payload_bytes(each)
        ),
        "bondchain.protocol.run.progress.site_bytes": site_bytes,
        "bondchain.protocol.run.disk_room.site_bytes": site_bytes,
        "bondchain.protocol.placement.forecast.site_bytes": site_bytes,
        "tests.simulation.harness.cluster.NodeProcess": LongTaskNode,
        "tests.simulation.harness.cluster.Network": PacedNetwork,
    }
    with ExitStack() as stack, constants_set_to({"WIDEST_IN_TILES": 2}):
        for name, value in changes.items():
            stack.enter_context(patch(name, value))
        yield


class PacedNetwork(Network):
    """The packets from one node to another cross in turn, and each takes the time of its bytes."""

    def __init__(self, world):
        super().__init__(world)
        self._busy_until_s = {}  # By run, attempt, sender and receiver.

    def send(self, source, address, message):
        if not isinstance(message, Envelope):
            return super().send(source, address, message)
        key, now_s = (message.run, message.attempt, message.sender, message.receiver), self._world.now_s
        crossing_s = payload_bytes(message.packet.payload) / LINK_BYTES_PER_S
        self._busy_until_s[key] = max(now_s, self._busy_until_s.get(key, 0.0)) + crossing_s
        return self._world.after(self._busy_until_s[key] - now_s, super().send, source, address, message)

    def receivers_from(self, name):
        now_s = self._world.now_s
        return [key[3] for key, until_s in self._busy_until_s.items() if key[2] == name and until_s > now_s]


class LongTaskNode(NodeProcess):
    def feed(self, event):
        if isinstance(event, Tick):
            network, machine_of = self.cluster.network, self.cluster.machine_of
            receivers = network.receivers_from(self.name)
            reached = (
                each for each in receivers if network.connects(self.machine.name, machine_of[each].name)
            )
            event = replace(event, moving_backlogs=tuple(reached))
        super().feed(event)

    def _carry_out(self, effect):
        if not (isinstance(effect, ComputeTask) and effect.is_watched):
            return super()._carry_out(effect)
        self._computing += 1
        self.tasks_under_way[effect] = None
        self.world.tally["long tasks"] += 1
        effect.watch._terms_of_try = round(effect.cost_s * self.world.between(0.7, 1.4) / STEP_S) + 1
        return self.after(STEP_S, self._take_step, effect, 0.0)

    def _take_step(self, task, unwanted_s):
        """The trouble that `next_task` names strikes in the middle of a long task."""
        watch, share = task.watch, self.core._tasks.owner(task)
        if self.next_task in ("hangs", "spins"):
            self._computing -= self.next_task == "hangs"
            self.next_task = None
        elif watch.is_stopped:
            self.world.tally[f"long tasks that were stopped: {task.place.work}"] += 1
            self._computing -= 1
            del self.tasks_under_way[task]
            self.feed(TaskDone(task, Stopped()))
        elif watch.term_count == watch._terms_of_try:
            self._finish_task(task, watch.term_count * STEP_S, None)
        else:
            require(
                unwanted_s < STOPS_WITHIN_S, "unwanted work stops", f"{self.name} goes on at {task.place}"
            )
            watch.term_count += 1
            is_unwanted = self.core.run_shares.get(task.run) is not share
            self.after(STEP_S, self._take_step, task, unwanted_s + STEP_S * is_unwanted)

    def _do_task(self, task):
        """A shard of wide sites is first written bit by bit. It then becomes durable as any other."""
        is_long = isinstance(task, WriteShard) and weight_bytes(task.sites) and not task.watch.term_count
        if not is_long:
            super()._do_task(task)
        elif self.machine.tasks.pop(task, None):
            self._write(task, weight_bytes(task.sites))

    def _write(self, task, left_bytes):
        task.watch.term_count += 1
        if task.watch.is_stopped:
            self.feed(TaskDone(task, Stopped()))
        elif left_bytes > 0:
            self.after(STEP_S, self._write, task, left_bytes - STEP_S * DISK_BYTES_PER_S)
        else:
            self.machine.tasks[task] = self
            super()._do_task(task)
