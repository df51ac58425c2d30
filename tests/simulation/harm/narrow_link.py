"""A link that all fetches of files share equally. Without it, the simulator copies any file in a moment."""

from bondchain.protocol.files import FetchError, size_of
from bondchain.protocol.messages import Envelope
from bondchain.protocol.node.link import size_bytes
from bondchain.protocol.tasks import FetchFile, TaskDone
from tests.simulation.harness.processes import Process

STEP_S = 0.02


class NarrowLink:
    def __init__(self, cluster, monkeypatch, bytes_per_s, only_to=None, only_from=None):
        """With `only_to` or `only_from`, it is the link of that one machine."""
        self.bytes_per_s = bytes_per_s
        self._left_bytes = {}  # By process and task.
        self._network, self._sender = cluster.network, only_from
        self._send = cluster.network.send
        do_task = Process._do_task

        def once_it_has_crossed(process, task):
            is_fetch = isinstance(task, FetchFile) and task.transfer.address
            crosses = is_fetch and only_to in (None, process.machine.name)
            if crosses and only_from:
                server = cluster.network.listeners.get(task.transfer.address)
                crosses = server is not None and server.machine.name == only_from
            if crosses and task.watch.is_stopped:
                self._left_bytes.pop((process, task), None)
                if process.machine.tasks.pop(task, None):
                    process.after(STEP_S, process.feed, TaskDone(task, FetchError("it was called off")))
            elif crosses and self._left_bytes.setdefault((process, task), size_of(task.transfer.name)) > 0:
                process.wait_for_source(STEP_S)
                process.after(STEP_S, process._do_task, task)
            else:
                do_task(process, task)

        monkeypatch.setattr(Process, "_do_task", once_it_has_crossed)
        cluster.world.spawn(self._carry())

    def crossing_files(self):
        return {task.transfer.name for (_, task), left in self._left_bytes.items() if left > 0}

    def carry_packets_too(self, weight):
        """Those from its machine, as if so many times as large. All to one address count as one fetch."""

        def send(source, address, message):
            if source == self._sender and isinstance(message, Envelope):
                left_bytes = weight * size_bytes(message.packet.payload) if message.packet.payload else 0
                self._network.queues.setdefault((source, address), []).append([left_bytes, message])
            else:
                self._send(source, address, message)

        self._network.send = send

    def _carry(self):
        while True:
            crossing = [key for key, left in self._left_bytes.items() if left > 0 and key[0].alive]
            queues = self._network.queues.items()
            own = {address: queue for (source, address), queue in queues if queue and source == self._sender}
            share_bytes = self.bytes_per_s * STEP_S / max(1, len(crossing) + len(own))
            for address, queue in own.items():
                queue[0][0] -= share_bytes
                while queue and queue[0][0] <= 0:
                    self._send(self._sender, address, queue.pop(0)[1])
            for key in crossing:
                self._left_bytes[key] -= share_bytes
                task = key[1]
                task.watch.term_count = int(size_of(task.transfer.name) - max(0, self._left_bytes[key]))
            yield STEP_S
