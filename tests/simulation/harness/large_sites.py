"""Tiny sites that are saved as large ones are: two checkpoints at a time, and copied before the sync."""

from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from bondchain.mps.watch import Watch
from bondchain.protocol.tasks import HoldWork, WriteShard
from bondchain.runtime.tasks import perform
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.processes import NodeProcess

WIDE_SITES_ARE_NOT_RETAINED = {"ALWAYS_RETAINED_BYTES": 128, "LARGEST_RETAINED_SHARE": 0}


class EarlyServingNode(NodeProcess):
    """A simulated disk gets a file at one moment. So this node has the page cache that serves it before."""

    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        self.unsynced = {}  # The bytes of the shards that wait for its disk, by name.
        self._encoded = {}  # Their sites, by task. The node itself may let go of them.

    def encode(self, task):
        """Returns the file's name, if that is to be told early."""
        if not (isinstance(task, WriteShard) and task.early_names == [] and task.sites):
            return None
        held = perform(HoldWork(replace(task, watch=Watch())), self.disk)
        held.pour((chunks := []).append)
        self.unsynced[held.name], self._encoded[task] = chunks, task.sites
        task.early_names.append(held.name)
        return held.name

    def _do_task(self, task):
        if task in self.machine.tasks and self.encode(task):
            self.after(4 * self._disk_s(), self._do_task, task)
        else:
            super()._do_task(task)

    def _perform(self, task):
        if task not in self._encoded:
            return super()._perform(task)
        self.world.tally["shards whose sites were let go before they were durable"] += not task.sites
        self.unsynced.pop(task.early_names[0], None)
        return super()._perform(replace(task, sites=self._encoded[task], early_names=[]))

    def _fetch(self, address, name, permit):
        network = self.cluster.network
        server = network.listeners.get(address)
        is_up = server and server.alive and not server.pauses
        if is_up and name in server.unsynced and network.connects(self.machine.name, server.machine.name):
            self.world.tally["shards that were copied before they were durable"] += 1
            return iter(server.unsynced[name])
        return super()._fetch(address, name, permit)


@contextmanager
def large_sites(world):
    """For a seed of any kind. In half of them, no value may wait for a disk once its site has gone on."""
    limits = WIDE_SITES_ARE_NOT_RETAINED | {"EARLY_COPY_BYTES": 0, "SMALL_FILE_BYTES": 0}
    if world.separate_stream("unwritten values").random() < 0.5:
        limits |= {"LEAST_UNWRITTEN_BYTES": 0, "UNWRITTEN_SHARE": 0}
    with constants_set_to(limits), patch("tests.simulation.harness.cluster.NodeProcess", EarlyServingNode):
        yield
