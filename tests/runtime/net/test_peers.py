import math
import os
import socket
import struct
import threading
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.effects import CallRefused, HungUp
from bondchain.protocol.failures import Failure, ProgramPlace
from bondchain.protocol.ledger import Batch, BegunBatch, SavedBatch, SavedPoint
from bondchain.protocol.messages import (
    CheckpointReport,
    Envelope,
    Identity,
    Inventory,
    Orders,
    Packet,
    Ping,
    Report,
    RunReport,
    SiteBatch,
    TrackedSite,
)
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.runtime.net.encoding import FrameReader, FrameWriter
from bondchain.runtime.net.peers import (
    LARGEST_REPORT_BYTES,
    MOST_REPORTS_AT_ONCE,
    SERVICE,
    Inbox,
    Peers,
    receive_messages,
)
from bondchain.runtime.net.stream import Stream, StreamListener, Trust, call, frame, has_hung_up
from bondchain.schemas.shards import Shard
from tests.faults.cluster import wait_for
from tests.trusts import trust_of

HOST, SENDER, COORDINATOR = "127.0.0.1", trust_of("a"), trust_of("c", "coordinator")
ORDERS = Orders((1, 1), "b-0", "127.0.0.1:9", 1.0, (), None)
ENDLESS_NAME = Inventory((1, 1), 1, (f"r{'9' * 5000}/input/x",), (), True, True)  # Too long for int().


def envelope(transmission: int, bond: int) -> Envelope:
    rng = np.random.default_rng(transmission)
    site = Site(
        3, BlockTensor.from_dense(rng.normal(size=(bond, 2, 2 * bond)).view(complex)), rng.random(bond)
    )
    return Envelope(
        "r1",
        1,
        1,
        "a-0",
        1,
        "b-0",
        1,
        Packet(transmission, transmission, SiteBatch([TrackedSite(site)]), True, 0, (), 0),
    )


def contents(message: Envelope) -> tuple:
    site = message.packet.payload.tracked_sites[0].site
    return (
        message.packet.transmission,
        site.tensor.shape,
        site.tensor.data.tobytes(),
        site.schmidt.tobytes(),
    )


def report(node: str, machine: str, guest: bool = False) -> Report:
    identity = Identity(node, 1, machine, "127.0.0.1:9", "127.0.0.1:9", 1, 1, "", guest=guest)
    return Report(identity, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, "")


def listen(service, trust: Trust | None = None, port: int = 0) -> str:
    listener = StreamListener(trust or trust_of("b"), HOST, HOST, port)
    listener.start({SERVICE: service})
    return listener.address


def test_a_peer_that_does_not_read_blocks_no_sender_and_later_gets_all_in_order():
    arrived, may_read = SimpleQueue(), threading.Event()

    def deliver(message: Envelope) -> None:
        arrived.put(message)
        may_read.wait()

    address, peers = listen(partial(receive_messages, deliver)), Peers(SENDER)
    sent = [
        envelope(transmission, bond) for transmission, bond in enumerate([2, 700, 1, 64, 65, 300, 700, 3])
    ]
    peers.post(address, sent[0]).flush()
    assert contents(arrived.get(timeout=60)) == contents(sent[0])
    for message in sent[1:]:  # Far more than the sockets hold.
        peers.post(address, message).flush()
    may_read.set()
    assert [contents(arrived.get(timeout=60)) for _ in sent[1:]] == [contents(each) for each in sent[1:]]


def test_dropped_packets_never_arrive_and_hold_up_no_later_one():
    arrived, may_read, has_ended = SimpleQueue(), threading.Event(), threading.Event()

    def deliver(message: Envelope) -> None:
        arrived.put(message.packet.transmission)
        may_read.wait()

    def serve(stream: Stream) -> None:
        with suppress(OSError):
            receive_messages(deliver, stream)
        has_ended.set()

    address, peers = listen(serve), Peers(SENDER)
    peers.post(address, envelope(1, 2)).flush()
    assert arrived.get(timeout=60) == 1
    for transmission in 2, 3:  # Each is far more than the sockets hold.
        peers.post(address, envelope(transmission, 1200)).flush()
    peers.drop_packets(address)
    peers.post(address, envelope(4, 2)).flush()
    assert arrived.get(timeout=60) == 4
    may_read.set()
    assert has_ended.wait(60) and arrived.empty()


def test_a_backlog_counts_as_moving_only_while_its_bytes_cross():
    streams, has_ended = SimpleQueue(), threading.Event()

    def service(stream: Stream) -> None:
        streams.put(stream)
        has_ended.wait()

    address, peers = listen(service), Peers(SENDER)
    peers.post(address, envelope(1, 1)).flush()
    receiver = streams.get(timeout=60).socket
    assert not peers.moving_backlogs()
    for transmission in range(2, 7):  # Far more than the sockets hold.
        peers.post(address, envelope(transmission, 700)).flush()
    while peers.moving_backlogs() != {"b-0"}:
        receiver.recv(2**16)
    wait_for("them to stop", lambda: not peers.moving_backlogs())
    has_ended.set()


def test_after_a_connection_breaks_in_a_packet_later_ones_arrive_whole():
    arrived, first_call = SimpleQueue(), threading.Lock()

    def service(stream: Stream) -> None:
        if first_call.acquire(blocking=False):
            stream.receive(2**20)
        else:
            receive_messages(arrived.put, stream)

    address, peers, later = listen(service), Peers(SENDER), envelope(2, 100)
    peers.post(address, envelope(1, 700)).flush()
    for _ in range(600):  # As a link would.
        peers.post(address, later).flush()
        try:
            assert contents(arrived.get(timeout=0.1)) == contents(later)
            return
        except Empty:
            pass
    raise AssertionError("nothing arrived")


def is_delivered(sender: Trust, pieces: list[memoryview], most_bytes: int = 2**30) -> bool:
    arrived = SimpleQueue()
    caller = call(sender, listen(partial(receive_messages, arrived.put, most_bytes=most_bytes)), SERVICE, 60)
    with caller.socket, suppress(OSError):
        for piece in pieces:
            caller.write(piece)
        caller.socket.shutdown(socket.SHUT_WR)
        caller.receive()  # It ends once the listener has hung up too.
    return not arrived.empty()


@pytest.mark.parametrize(
    ("machine", "role", "message", "counts"),
    [
        ("c", "coordinator", ORDERS, True),
        ("a", "node", ORDERS, False),
        ("a", "guest", Ping("127.0.0.1:9", 1), False),
        ("a", "guest", envelope(1, 2), True),
        ("x", "node", envelope(1, 2), False),
        ("a", "node", report("a-0", "a"), True),
        (
            "a",
            "node",
            replace(report("a-0", "a"), busy_s=math.nan),
            False,
        ),  # No client could read the status.
        ("a", "node", replace(report("a-0", "a"), timings=()), False),
        ("a", "node", replace(report("a-0", "a"), inventory=ENDLESS_NAME), False),
        ("a", "node", report("b-0", "a"), False),
        ("a", "node", report("", "a"), False),
        ("a", "node", report("a-1-0", "a"), False),  # That is a node of the machine a-1.
        ("a", "node", report("a-0", "b"), False),
        ("a", "node", report("job1.a-0", "job1.a"), False),
        ("a", "guest", report("a-0", "a"), False),  # Copies there would count.
        ("a", "guest", report("a-0", "a", guest=True), True),
        ("a", "guest", report("job1.a-0", "job1.a", guest=True), False),  # It may be another guest's name.
    ],
)
def test_a_message_counts_only_from_whoever_may_send_it(machine, role, message, counts):
    assert is_delivered(trust_of(machine, role), FrameWriter().pieces(message)) == counts


def with_identity(**fields) -> Report:
    honest = report("a-0", "a")
    return replace(honest, identity=replace(honest.identity, **fields))


def with_share(row=(0, 2, 1, 1, 1), measures=(0.0, 0.0, 1.0, 1.0), **fields) -> Report:
    share = RunReport("r1", 1, 1, np.array([row]), np.array([measures]), **fields)
    return replace(report("a-0", "a"), runs=(share,))


@pytest.mark.parametrize(
    "lie",
    [
        with_identity(threads=-1),
        with_identity(threads=2**40),
        with_identity(memory_bytes=-1),
        with_identity(rack="\x1b[2J"),
        with_identity(address="x" * 10_000),
        replace(report("a-0", "a"), memory_bytes=-1),
        replace(report("a-0", "a"), slow_sync_s=math.inf),
        replace(report("a-0", "a"), core_share=math.nan),
        with_share(horizon=2**63),
        with_share(checkpoints=(CheckpointReport(1, write_s=math.nan),)),
        with_share(checkpoints=tuple(map(CheckpointReport, (1, 2, 3)))),
        with_share(row=(-1, 2, 1, 1, 1)),
        with_share(row=(0, 2, 1, 1, 2**62)),
        with_share(row=(0, 2, 1, 1)),
        with_share(measures=(0.0,)),
    ],
)
def test_a_report_that_is_out_of_bounds_is_dropped(lie):
    assert is_delivered(SENDER, FrameWriter().pieces(with_share()))
    assert not is_delivered(SENDER, FrameWriter().pieces(lie))


SHARD, BEGUN = f"r1/checkpoint-0/{'0' * 64}-1.npz", f"r1/begun-0/{'0' * 64}-1.begun"
POINT, BATCH = (f"r1/points/{'0' * 64}-1.1.{suffix}" for suffix in ("point", "batch"))
RECORDS = {
    "a failure's place": lambda n: {
        "failure": Failure("error", "", (ProgramPlace("r1", "gates", n, 1, 0, 0),))
    },
    "the bytes held": lambda n: {"failure": Failure("too large", "", held_bytes=n)},
    "the bytes needed": lambda n: {"failure": Failure("too large", "", needed_bytes=n)},
    "a shard's site": lambda n: {"checkpoints": (CheckpointReport(0, (Shard(SHARD, (n,)),)),)},
    "a shard's size": lambda n: {"checkpoints": (CheckpointReport(0, (Shard(SHARD, tuple(range(n))),)),)},
    "a point's layer": lambda n: {"points": (SavedPoint(n, POINT, False),)},
    "the gates left out": lambda n: {"batches": (SavedBatch(Batch(0, 2), BATCH, n),)},
    "the members done": lambda n: {"begun": (BegunBatch(Batch(0, 2), BEGUN, n, 1),)},
    "the gates done": lambda n: {"begun": (BegunBatch(Batch(0, 2), BEGUN, 1, n),)},
}
TOO_LARGE = ["a shard's site", "a point's layer", "the gates left out", "the members done", "the gates done"]


@pytest.mark.parametrize(
    ("name", "number"), [*((name, -2) for name in RECORDS), *((name, 2**50) for name in TOO_LARGE)]
)
def test_a_report_with_a_record_that_is_out_of_bounds_is_dropped(name, number):
    """The store holds such records too, so their types have no bounds for the decoder to check."""
    assert is_delivered(SENDER, FrameWriter().pieces(with_share(**RECORDS[name](1))))
    assert not is_delivered(SENDER, FrameWriter().pieces(with_share(**RECORDS[name](number))))


def test_the_texts_and_measures_of_a_report_are_tamed():
    arrived = SimpleQueue()
    caller = call(SENDER, listen(partial(receive_messages, arrived.put)), SERVICE, 60)
    text, measures = "\x1b[2J" * 10_000, (math.nan, 1e308, -1.0, math.inf)
    wild = with_share(measures=measures, failure=Failure("error", text), failed_write=(1, text))
    wild = replace(wild, disk_error=text)
    with caller.socket:
        caller.write(FrameWriter().pieces(wild)[0])
        tame = arrived.get(timeout=60)
    for tamed in tame.disk_error, tame.runs[0].failure.text, tame.runs[0].failed_write[1]:
        assert "\x1b" not in tamed and len(tamed) <= 4000
    assert tame.runs[0].measures.tolist() == [[0.0, 0.0, 1e-18, 1.0]]


@pytest.mark.parametrize(
    "array",
    [
        ["(,)f8", [1], None],
        ["O", [1], bytes(8)],
        [[], [1], None],
        ["<f8", [-1], b""],
        ["<f8", [2**60], None],
        7,
    ],
)
def test_a_malformed_array_ends_only_its_stream(array, monkeypatch):
    crashes = []
    monkeypatch.setattr(os, "_exit", crashes.append)
    message = msgspec.msgpack.decode(FrameWriter().pieces(envelope(1, 2))[0][8:])
    assert is_delivered(SENDER, [frame(msgspec.msgpack.encode(message))])
    site = message["packet"]["payload"]["tracked_sites"][0]["site"]
    site["schmidt" if isinstance(site, dict) else 2] = array
    assert not is_delivered(SENDER, [frame(msgspec.msgpack.encode(message))]) and not crashes


@pytest.mark.parametrize("bond", [60, 100])
def test_a_message_that_is_too_large_is_refused(bond):
    assert not is_delivered(SENDER, FrameWriter().pieces(envelope(1, bond)), most_bytes=100_000)


def test_a_guest_that_has_no_run_on_a_node_cannot_make_it_hold_a_large_packet():
    arrived, guest = SimpleQueue(), trust_of("a", "guest")
    caller = call(guest, listen(partial(receive_messages, arrived.put)), SERVICE, 60)
    with caller.socket, suppress(OSError):
        for piece in FrameWriter().pieces(envelope(1, 1024)):  # 32 MiB.
            caller.write(piece)
        caller.socket.shutdown(socket.SHUT_WR)
        caller.receive()
    assert arrived.empty()


def test_an_inbox_waits_for_no_stream_and_hangs_up_on_a_vast_frame():
    inbox = Inbox()
    address, long_report = (
        listen(inbox.adopt, COORDINATOR),
        replace(report("a-0", "a"), pings={f"c:{port}": 1 for port in range(6000)}),
    )
    slow, vast, quick = (call(SENDER, address, SERVICE, 60) for _ in range(3))
    (whole,) = FrameWriter().pieces(long_report)

    def next_report() -> Report:
        return next(message for _ in range(600) for message in inbox.receive(0.1))

    with slow.socket, vast.socket, quick.socket:
        slow.write(whole[:20_000])
        vast.write(memoryview((LARGEST_REPORT_BYTES + 1).to_bytes(8)))
        while not has_hung_up(vast.socket):
            assert not list(inbox.receive(0.1))
        quick.write(FrameWriter().pieces(report("a-1", "a"))[0])
        assert next_report().identity.name == "a-1"
        slow.write(whole[20_000:])
        assert next_report().pings == long_report.pings


def test_an_inbox_that_has_fallen_behind_skips_to_the_newest_report_and_inventory():
    inbox, writer, inventory = Inbox(), FrameWriter(), Inventory((1, 1), 1, (), (), True, True)
    stream = call(SENDER, listen(inbox.adopt, COORDINATOR), SERVICE, 60)
    with stream.socket:
        for serial in range(1, 21):
            each = replace(report("a-0", "a"), serial=serial, inventory=inventory if serial < 6 else None)
            stream.write(writer.pieces(each)[0])
        heard = []
        while 20 not in heard:
            heard += [each.serial for each in inbox.receive(1.0)]
    assert 5 in heard and len(heard) < 20 and heard == sorted(heard)


def test_a_report_that_a_newer_one_replaces_is_not_even_decoded(monkeypatch):
    """Or a leader that has fallen behind would only fall further."""
    decoded, decode = [], FrameReader.decode
    monkeypatch.setattr(FrameReader, "decode", lambda *both: decoded.append(each := decode(*both)) or each)
    inbox, writer, heard = Inbox(), FrameWriter(), []
    stream = call(SENDER, listen(inbox.adopt, COORDINATOR), SERVICE, 60)
    with stream.socket:
        for serial in range(1, 21):
            stream.write(writer.pieces(replace(report("a-0", "a"), serial=serial))[0])
        while 20 not in heard:
            heard += [each.serial for each in inbox.receive(1.0)]
    assert [each.serial for each in decoded if isinstance(each, Report)] == heard and len(heard) < 20


def test_reports_beyond_one_turn_are_read_in_the_next_though_nothing_more_is_sent():
    """None may be left inside the TLS layer, where the selector would not see it."""
    inbox, writer, count = Inbox(), FrameWriter(), 3 * MOST_REPORTS_AT_ONCE + 1
    stream = call(SENDER, listen(inbox.adopt, COORDINATOR), SERVICE, 60)
    heard = []

    def hear(serial):
        heard.extend(each.serial for each in inbox.receive(0.1))
        return serial in heard

    with stream.socket:
        for serial in range(1, count + 1):
            stream.write(writer.pieces(replace(report("a-0", "a"), serial=serial))[0])
        assert any(hear(count) for _ in range(600))
    assert len(heard) >= 4 and heard == sorted(heard)


def test_guests_cannot_fill_an_inbox_with_halves_of_reports(monkeypatch):
    monkeypatch.setattr("bondchain.runtime.net.peers.UNFINISHED_GUEST_BYTES", 2**21)
    inbox, guest = Inbox(), trust_of("guests", "guest")
    address = listen(inbox.adopt, COORDINATOR)
    streams = [call(guest, address, SERVICE, 60) for _ in range(5)]
    for stream in streams:
        stream.write(memoryview((2**20).to_bytes(8) + bytes(1000)))
    for _ in range(600):
        if sum(has_hung_up(each.socket) for each in streams) < 3:
            assert not list(inbox.receive(0.1))
    assert sum(has_hung_up(each.socket) for each in streams) == 3
    for stream in streams:
        stream.socket.close()


def test_nothing_is_sent_to_the_wrong_machine_or_for_an_attempt_that_is_over():
    arrived, peers = SimpleQueue(), Peers(SENDER, is_due=lambda each: getattr(each, "attempt", 2) == 2)
    address, old = listen(partial(receive_messages, arrived.put)), envelope(1, 2)
    for message in report("a-0", "a"), old, replace(old, attempt=2, receiver="x-0"), replace(old, attempt=2):
        peers.post(address, message).flush()
    first = arrived.get(timeout=60)
    assert (first.attempt, first.receiver) == (2, "b-0")


def test_orders_wait_for_a_peer_that_is_still_starting():
    arrived, peers = SimpleQueue(), Peers(COORDINATOR)
    with socket.create_server((HOST, 0)) as starting:
        port = starting.getsockname()[1]
        peers.post(f"{HOST}:{port}", ORDERS).flush()
        starting.accept()[0].close()
    listen(partial(receive_messages, arrived.put), port=port)
    assert arrived.get(timeout=60) == ORDERS
    peers.post(f"{HOST}:{port}", ORDERS).close()


@pytest.mark.parametrize("ending", ["closed", "reset"])
def test_an_inbox_tells_of_a_connection_that_was_closed_but_not_of_one_that_was_reset(ending):
    told = []
    inbox, sent = Inbox(told.append), report("a-0", "a")
    stream = call(SENDER, listen(inbox.adopt, COORDINATOR), SERVICE, 60)
    with stream.socket:
        stream.write(FrameWriter().pieces(sent)[0])
        [heard] = wait_for("the report", lambda: list(inbox.receive(0.1)))
        if ending == "reset":
            stream.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wait_for("its end", lambda: not list(inbox.receive(0.1)) and not inbox._selector.get_map())
    assert told == ([HungUp(heard.identity)] if ending == "closed" else [])


def test_a_refused_call_is_told():
    told = SimpleQueue()
    with socket.socket() as deaf:  # It holds the port, and does not listen.
        deaf.bind((HOST, 0))
        address = f"{HOST}:{deaf.getsockname()[1]}"
        (peer := Peers(COORDINATOR, tell=told.put).post(address, ORDERS)).flush()
        assert told.get(timeout=60) == CallRefused(address)
        peer.close()


@pytest.mark.parametrize("is_revoked", [False, True])
def test_only_a_revoked_machine_finds_its_reports_turned_away(is_revoked):
    """In the other case the coordinator's own thread stands still, and reads nothing."""
    coordinator, peers = trust_of("c", "coordinator"), Peers(SENDER)
    coordinator.revoked = frozenset(["a"] if is_revoked else [])
    address, sent = listen(Inbox().adopt, coordinator), []

    def is_settled():
        sent.append(peer := peers.post(address, report("a-0", "a")))
        peer.flush()
        return peers.are_reports_turned_away() or (not is_revoked and len(sent) > 15 and "heard")

    assert wait_for("enough calls", is_settled) == (is_revoked or "heard")
    sent[0].close()
