"""Extreme values in every field of a message, one field at a time, and a guest that sends them."""

import math
import socket
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
import numpy as np

from bondchain.mps.site import zero_site
from bondchain.protocol import messages
from bondchain.protocol.failures import Death, Failure, ProgramPlace
from bondchain.protocol.ledger import Batch, SavedBatch, SavedPoint
from bondchain.protocol.names import short_id
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.runtime.net import peers
from bondchain.runtime.net.encoding import FrameWriter
from bondchain.runtime.net.stream import StreamListener, Trust, call, frame
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.shards import Shard

CONTENT = "0" * 64 + "-1"  # The digest and the size in a file's name.
CANARY = f"canary/{CONTENT}.0.point"  # Beside the machines' folders.
INTEGERS = -(2**63), -1, 0, 2**12, 2**31, 2**40, 2**50, 2**63 - 1, 2**64 - 1
REALS = -1e308, -1.0, 0.0, 5e-324, 1e12, 1e18, 1e308, math.inf, math.nan
TEXTS = "", "\x1b[2J", "x" * 5000, "9:9" * 50, f"../../{CANARY}", f"r1/points/{CONTENT}.1.point"
# Its layers pass very quickly, and some of the leader's numbers grow with that pace.
DEEP = """OPENQASM 3.0;
include "stdgates.inc";
qubit[3] q;
for int k in [0:9000] { rx(0.3) q[0]; cx q[0], q[1]; cx q[1], q[2]; }
"""

Place = tuple[str | int, ...]


def variants(tree: Any, place: Place = (), most_items: int = 3) -> Iterator[tuple[Place, Any]]:
    """Each place in these dictionaries and lists, with each extreme value of its type.

    Of a list, only the first few items count as places. A structure that is sent as a list needs more.
    """
    match tree:
        case [str(dtype), list(shape), bytes(data)]:  # An array, as runtime/net/encoding.py sends it.
            yield from ((place, each) for each in _arrays_like(np.frombuffer(data, dtype).reshape(shape)))
        case dict():
            yield place, {}
            for key, each in tree.items():
                yield from variants(each, (*place, key), most_items)
        case list():
            yield from ((place, each) for each in ([], tree * 100))
            for at, each in enumerate(tree[:most_items] if len(tree) < max(10, most_items) else tree[:1]):
                yield from variants(each, (*place, at), most_items)
        case bool():
            yield place, not tree
        case _:
            extremes = {int: INTEGERS, float: REALS, str: TEXTS, bytes: (b"", bytes(5000))}
            yield from ((place, each) for each in extremes.get(type(tree), ()))


def _arrays_like(array: np.ndarray) -> Iterator[list]:
    others = [array[:0], array.ravel(), array.astype(bool)]
    for column in range(array.shape[-1]):
        for value in INTEGERS[:-1] if array.dtype == np.int64 else REALS:
            others.append(array.copy())
            others[-1][..., column] = value
    return ([each.dtype.str, each.shape, each.tobytes()] for each in others)


def changed(tree: Any, place: Place, value: Any) -> Any:
    if not place:
        return value
    copy = tree.copy()
    copy[place[0]] = changed(tree[place[0]], place[1:], value)
    return copy


def as_tree(message: messages.Message) -> Any:
    return msgspec.msgpack.decode(FrameWriter().pieces(message)[0][8:])


class LyingGuest:
    """It hears its orders as a node does, computes nothing, and says whatever it is told to.

    Its arithmetic is its own, so it takes part only in runs that begin while it is the largest machine.
    """

    MACHINE, NAME = "guests", "guests-0"

    def __init__(self, trust: Trust) -> None:
        self._trust, self._serial = trust, 0
        self._listener = StreamListener(trust, "127.0.0.1", "127.0.0.1", 0)
        self._listener.start({peers.SERVICE: partial(peers.receive_messages, self._hear)})
        self.orders = messages.Orders((0, 0), self.NAME, "", 1.0, (), None)
        self.plans = {}

    def full_id(self, run):
        """Of a run that it has been sent a plan of. It may hear of one before the submitter does."""
        return next((each for each in list(self.plans) if short_id(each) == run), run)

    def report(self, run: str) -> Any:
        """One with something in every field, about its share of this run."""
        self._serial += 1
        orders, address, plan = self.orders, self._listener.address, self.plans.get(run)
        attempt, version = (plan.attempt, plan.version) if plan else (1, 1)
        serial = plan.pending_checkpoint.serial if plan and plan.pending_checkpoint else 1
        point, places = f"{run}/points/{CONTENT}.{attempt}.point", (ProgramPlace(run, "gates", 0, 1, 0, 0),)
        sites, measures = np.array([[0, 1, 1, 1, 1], [1, 1, 1, 1, 2]]), np.array([[0.0, 0.0, 1.0, 1.0]] * 2)
        share = messages.RunReport(run, attempt, version, sites, measures, loaded=True, busy=True)
        share.traffic, share.unanswered_s, share.retained = {"n0": (1, 1)}, {"n0": 0.1}, {1: 1}
        shard = Shard(f"{run}/checkpoint-{serial}/{CONTENT}.npz", (0, 1))
        share.checkpoint_serial, share.checkpoints = serial, (messages.CheckpointReport(serial, (shard,)),)
        share.points = (SavedPoint(1, point, False),)
        share.batches = (SavedBatch(Batch(0, 1), f"{run}/points/{CONTENT}.{attempt}.batch"),)
        failed = messages.RunReport(
            "r999", 1, 1, sites, measures, failure=Failure("error", "no", places, 1, 1)
        )
        epoch = orders.file_orders.keeper_epoch if orders.file_orders else (0, 0)
        report = messages.Report(
            messages.Identity(self.NAME, 1, self.MACHINE, address, address, 64, 2**34, "own", guest=True),
            self._serial,
            orders.sequence_number,
            (share, failed),
            messages.Inventory(epoch, self._serial, (f"{run}/work/{CONTENT}.program",), (point,), True, True),
            NO_TIMINGS,
            *(0.0, False, 0, ""),
            memory_bytes=2**34,
            last_death=Death(0, "SIGKILL", "killed", places),
            pings={"127.0.0.1:9": 1},
            term_proof=orders.term_proof,
            core_share=1.0,
            link=LinkSpeed(1e-3, 1e9),
        )
        return as_tree(report)

    def packet(self, run: str, receiver: str) -> Any:
        payload = messages.SiteBatch([messages.TrackedSite(zero_site(0))])
        packet = messages.Packet(1, 1, payload, True, 0, (1,), 0)
        return as_tree(messages.Envelope(run, 1, 1, self.NAME, 1, receiver, 1, packet))

    def say(self, address: str, tree: Any) -> None:
        """Each message has a stream of its own, and has been read when this returns."""
        with suppress(OSError):
            stream = call(self._trust, address, peers.SERVICE, 30)
            with stream.socket:
                stream.write(frame(msgspec.msgpack.encode(tree)))
                stream.socket.shutdown(socket.SHUT_WR)
                stream.receive()

    def _hear(self, message: messages.Message) -> None:
        if isinstance(message, messages.Orders):
            self.orders = message
            self.plans |= {each.run: each.plan for each in message.assignments if each.plan}
