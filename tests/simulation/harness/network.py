"""A network that loses, delays, doubles and reorders messages, and can be cut in one direction or both."""

from collections import Counter

import msgspec
import numpy as np

from bondchain.protocol.groups import Cargo
from bondchain.protocol.messages import Message


def _pack(array):
    if isinstance(array, Cargo):
        return list(map(_pack, array.pieces))
    return array.dtype.str, array.shape, array.tobytes()


def _unpack(kind, packed):
    if kind is Cargo:
        return Cargo([_unpack(np.ndarray, each) for each in packed])
    dtype, shape, data = packed
    return np.ndarray(shape, dtype, data)  # Read-only, so that a write to a site is an error.


encode = msgspec.msgpack.Encoder(enc_hook=_pack).encode
decode = msgspec.msgpack.Decoder(Message, dec_hook=_unpack).decode


def _sender_of(message):
    return getattr(message, "leader", None) or getattr(message, "sender", None)


class Network:
    def __init__(self, world):
        self._world = world
        self.listeners = {}  # By address.
        self.latency_s = world.between(1e-4, 0.02)
        self.loss = self.doubling = self.straggling = 0.0  # Shares of the messages.
        self._cuts = Counter()  # Of (senders, receivers): two sets of machines.
        # Coordinators that hear no node, or that no node hears. They still reach the store.
        self.deaf, self.mute = Counter(), Counter()
        self.closed_ports = set()  # The addresses of nodes that were killed with their supervisors.
        self.rejected = Counter()  # The addresses for which a firewall refuses calls.
        self.queues = {}  # The packets that wait for a narrow link, by their machine and their address.

    def refuses(self, address):
        return address in self.closed_ports or self.rejected[address] > 0

    def cut(self, senders, receivers):
        self._cuts[frozenset(senders), frozenset(receivers)] += 1

    def mend(self, senders, receivers):
        self._cuts -= Counter([(frozenset(senders), frozenset(receivers))])

    def carries(self, source, target):
        if not self._cuts:
            return True
        return not any(source in senders and target in receivers for senders, receivers in self._cuts)

    def connects(self, one, other):
        return self.carries(one, other) and self.carries(other, one)

    def send(self, source, address, message):
        if self.deaf[address] or self.mute[_sender_of(message)]:
            return
        world, data = self._world, encode(message)
        copy_count = 0 if world.chance(self.loss) else 1 + world.chance(self.doubling)
        for _ in range(copy_count):
            delay_s = self.latency_s * (0.5 + world.random.random())
            if world.chance(self.straggling):
                delay_s = world.between(0.05, 12)
            world.after(delay_s, self._arrive, source, address, data)

    def _arrive(self, source, address, data):
        listener = self.listeners.get(address)
        if listener and listener.alive and self.carries(source, listener.machine.name):
            listener.act(listener.feed, decode(data))
        elif self._world.chance(0.3):  # It waits in its sender's queue, perhaps for the address's next owner.
            self._world.after(self._world.between(0.2, 5), self._arrive, source, address, data)
