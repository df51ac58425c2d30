"""A guest that takes part in a run gives extreme values to every field of every kind of packet.

The other node must neither crash, nor raise, nor send a report that the leader would drop.
"""

import io
from collections import deque
from contextlib import suppress
from copy import copy
from functools import cache

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.effects import Send, Tick
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import AttemptPlan, Inputs, Participant, PendingCheckpoint
from bondchain.protocol.messages import (
    Assignment,
    Envelope,
    Identity,
    OldValues,
    Orders,
    Report,
    Retention,
    admit,
)
from bondchain.protocol.node.node import Node
from bondchain.protocol.tasks import Task, TaskDone
from bondchain.readout.request import Request
from bondchain.runtime.tasks import perform
from bondchain.schemas.shards import content_name
from tests.faults.harm.extremes import changed, variants
from tests.simulation.harness.network import decode, encode
from tests.simulation.harness.workloads import Workload, brickwork

DEPTH = 2
REQUEST = Request(("X0 Z1 Y2 X3", "Z1 Z2"), spectra=(1,), amplitudes=("0000",), shots=2, seed=1, probes=True)
KINDS = ["SiteBatch", "OldValues", "Resting", "Pass", "OpenPair", "WalkState", "PartialResults"]
LOCAL_REQUEST = replace(REQUEST, amplitudes=(), shots=0, every_layers=1)
LOCAL_KINDS = ["SiteBatch", "Views", "WalkState", "PartialResults"]
OTHER_TENSORS = [
    msgspec.msgpack.decode(encode(BlockTensor.from_dense(np.ones((left, 2, right)) * [[1], [second]])))
    for left in (1, 2, 3000)
    for right in (1, 2, 4)
    for second in (0, 1)
]


class Memory(dict):
    """In place of a disk."""

    def write(self, folder, suffix, fill):
        fill(file := io.BytesIO())
        self[name := f"{folder}/{content_name(file, suffix)}"] = file.getvalue()
        return name

    def open(self, name):
        return io.BytesIO(self[name])


@cache
def run_and_disk(wanted):
    work, disk = Workload(4, brickwork(4, DEPTH), wanted, max_bond=4), Memory()
    program = disk.write("r1/work", ".program", lambda file: file.write(work.program_bytes))
    request = disk.write("r1/work", ".request", lambda file: file.write(work.request_bytes))
    layout = Layout((Range("n0", 0, 2), Range("n1", 2, 4)))
    guests = {
        each.node: Participant(1, each.node, 1, (each.start, each.stop), guest=True) for each in layout.ranges
    }
    plan = AttemptPlan(1, 1, 0, 0, -1, 1, layout, guests, (PendingCheckpoint(1, DEPTH),))
    inputs = Inputs(program.split("/")[2], request.split("/")[2], work.truncation, may_read_locally=True)
    return Assignment("r1", DEPTH, -1, 100.0, plan, inputs, retention=Retention(1, 0, 2**30)), disk


def play(wanted, lie_at=None, lie=None):
    """Returns the envelopes that were sent, and the last reports. `lie` takes the place of one envelope."""
    (assignment, disk), sent, reports = run_and_disk(wanted), [], {}
    nodes = {name: Node(Identity(name, 1, name, name, "", 1, 2**30, ""), ["c0"]) for name in ("n0", "n1")}
    events = deque((name, Orders((1, 1), name, "c0", 0.1, (assignment,), None)) for name in nodes)
    last_ticks, disk = [(name, Tick(now_s)) for now_s in (0.0, 0.9) for name in nodes], copy(disk)
    for _ in range(1000):
        if not (events or last_ticks):
            return sent, reports
        name, event = events.popleft() if events else last_ticks.pop(0)
        for effect in nodes[name].handle(event):
            match effect:
                case Task():
                    events.append((name, TaskDone(effect, outcome_of(effect, disk))))
                case Send(peer, Envelope() as envelope):
                    events.append((peer, lie if len(sent) == lie_at else decode(encode(envelope))))
                    sent.append(envelope)
                case Send(_, Report() as report):
                    reports[name] = admit(decode(encode(report)), name)
    raise AssertionError("the nodes never come to rest")


def outcome_of(task, disk):
    try:
        return perform(task, disk)
    except Exception as error:
        return error


def kind_of(envelope):
    payload = envelope.packet.payload
    return type(payload.piece.body if hasattr(payload, "piece") else payload).__name__


def honest_examples(wanted, kind):
    """The first envelope of this kind for each node, by its place among all."""
    sent, _ = play(wanted)
    if kind == "OldValues":
        sites = (sent[0].packet.payload.tracked_sites[0].site,)
        return {0: replace(sent[0], packet=replace(sent[0].packet, payload=OldValues(1, sites)))}
    firsts = {each.receiver: at for at, each in reversed(list(enumerate(sent))) if kind_of(each) == kind}
    return {at: sent[at] for at in firsts.values()}


def lies_about(envelope):
    tree = msgspec.msgpack.decode(encode(envelope))
    for place, value in variants(tree, most_items=12):
        yield place, value
        if place[-1:] == ("index",) and value == 0:
            yield from ((place, index) for index in (-4, -3, -2, 1, 3, 4))
        if value == [] and is_tensor(tree, place):
            yield from ((place, each) for each in OTHER_TENSORS)


def is_tensor(tree, place):
    for step in place:
        tree = tree[step]
    return list(map(type, tree)) == [list, bytes, list]


@pytest.mark.parametrize("wanted", [REQUEST, LOCAL_REQUEST], ids=["traversed", "local"])
def test_honest_guests_get_to_a_point(wanted):
    _, reports = play(wanted)
    assert reports["n0"].runs[0].points and not any(each.runs[0].failure for each in reports.values())


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", [*KINDS, *(f"local {kind}" for kind in LOCAL_KINDS)])
def test_every_field_of_a_packet_from_a_guest_that_takes_part(kind):
    played_count, wanted = 0, LOCAL_REQUEST if kind.startswith("local") else REQUEST
    for at, envelope in honest_examples(wanted, kind.removeprefix("local ")).items():
        tree = msgspec.msgpack.decode(encode(envelope))
        for place, value in lies_about(envelope):
            lie = None
            with suppress(ValueError, TypeError):  # Then it would only have ended its stream.
                lie = decode(msgspec.msgpack.encode(changed(tree, place, value)))
            if lie:
                print(place, str(value)[:100])  # The last line says which lie has failed.
                play(wanted, at, lie)
                played_count += 1
    assert played_count > 50
