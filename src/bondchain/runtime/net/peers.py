"""Orders, reports and packets. Those for each peer go one way, over a stream of their own.

A site at a cut is on the critical path, so the thread that made it also sends it, as far as the socket has
room: no other thread has to be woken and given a core first. Nothing that could block is done that way.
Connecting, and waiting for room, are left to a thread that each peer has.

Each lane of packets has its own stream to a peer (protocol/groups.py). Cargoes go by their stream's thread.

Messages on one stream arrive in order or not at all. Those that a broken connection takes along are lost.
Orders and reports are repeated anyway, and a link sends its packets again (protocol/node/link.py).
"""

import logging
import math
import random
import resource
import selectors
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from typing import TypeVar

import msgspec
from msgspec import Struct

from bondchain.config.certificates import Holder
from bondchain.protocol.cluster.roster import MOST_GUEST_NODES
from bondchain.protocol.effects import CallRefused, HungUp
from bondchain.protocol.groups import CARGO_LANES, Carrier
from bondchain.protocol.messages import Envelope, Identity, Message, Orders, Ping, Report, admit
from bondchain.runtime.net.encoding import FrameReader, FrameWriter, ReceiveArray, portions_of
from bondchain.runtime.net.guests import GuestIntake, NoRuns
from bondchain.runtime.net.link_meter import ARRIVALS, PacketFlow
from bondchain.runtime.net.precedence import OUTWARD, Precedence
from bondchain.runtime.net.slow_link import AHEAD_S, Booking, Wire
from bondchain.runtime.net.stream import (
    HandshakeError,
    Stream,
    Trust,
    abort,
    call,
    delivery,
    has_hung_up,
    was_closed_by_peer,
)
from bondchain.system.supervisor import start_thread

SERVICE = b"messages"
LARGEST_PACKET_BYTES, LARGEST_REPORT_BYTES = 2**40, 2**26  # For its frame, and again for all its arrays.
LARGEST_GUEST_REPORT_BYTES = 2**24  # A guest keeps no saved files, which are most of a large report.
UNFINISHED_GUEST_BYTES = 2**28  # Of all reports of guests that have come in part.
GUESTS_TURN_S = 0.05  # Then a coordinator begins no further guest's report before it has heard all others.
MOST_REPORTS_AT_ONCE = 64  # From one stream. Any more wait in its socket for the next `receive`.
QUEUED_PACKETS = 8192  # The windows of several links (protocol/node/link.py).
QUEUED_MESSAGES = 16  # Each order or report replaces the one before, so old ones are worthless.
BACKLOG_BYTES = 2048  # Fewer may be only the empty packets with which a link asks for an answer.
CLOSE_IDLE_AFTER_S = 30.0  # A peer costs a thread at both ends, and most are needed for one migration only.
# A failed call is tried again after a pause that grows. Nodes often start just before their coordinator.
SHORTEST_PAUSE_S, PAUSE_GROWTH, LONGEST_PAUSE_S = 0.005, 1.15, 0.4
# A peer that has taken so many calls in so short a time, and has ended each, refuses our certificate.
TURNED_AWAY_CALLS, TURNED_AWAY_WITHIN_S = 6, 10.0

IsDue = Callable[[Message], bool]  # Is it still worth sending, now that its turn has come?
Tell = Callable[[HungUp | CallRefused], object]  # Takes the signs that a peer may have died.

T = TypeVar("T")

log = logging.getLogger(__name__)


def may_say(sender: Holder, message: Message) -> bool:
    """Is the holder of this certificate the one that the message claims to be from?"""
    match message:
        case Envelope():
            return sender.runs(message.sender) and (message.lane == "sites" or sender.role != "guest")
        case Report(identity=claimed):
            is_honest_guest = claimed.guest or sender.role != "guest"
            return sender.is_machine(claimed.machine) and sender.runs(claimed.name) and is_honest_guest
        case Orders() | Ping():
            return sender.role == "coordinator"


def may_hear(receiver: Holder, message: Message) -> bool:
    """Another machine may have taken over the address that a message is sent to."""
    match message:
        case Envelope():
            return receiver.runs(message.receiver) and (message.lane == "sites" or receiver.role != "guest")
        case Orders():
            return receiver.runs(message.receiver)
        case Report():
            return receiver.role == "coordinator"
        case Ping():
            return True


def receive_messages(
    deliver: Callable[[Message], object],
    stream: Stream,
    most_bytes: int = LARGEST_PACKET_BYTES,
    guests: GuestIntake | None = None,
    receive_array: ReceiveArray | None = None,
) -> None:
    """For a node, which has few peers and large messages: each stream has a thread that waits on it."""
    if stream.peer.role != "guest":
        reader = FrameReader(stream, most_bytes, receive_array=receive_array)
        with ARRIVALS.counting(stream):
            while True:
                deliver(_next_message(reader))
    guests = guests or GuestIntake(NoRuns())
    reader = FrameReader(stream, most_bytes, partial(guests.charge, stream))
    while True:
        guests.receive(stream, partial(_next_message, reader), deliver)


class Inbox:
    """For a coordinator: one thread reads all streams. With one for each of 1,000 nodes, it fell behind."""

    def __init__(self, tell: Tell = lambda _: None) -> None:
        self._selector, self._tell = selectors.DefaultSelector(), tell
        self._senders: dict[Stream, Identity] = {}  # From the last report on each stream.
        self._hung_up: list[Identity] = []  # That is told only after their last reports have been heard.
        self._of_guests: set[Stream] = set()
        self._unfinished: dict[Stream, int] = {}  # The guests' frames that have come in part; oldest first.

    def adopt(self, stream: Stream) -> None:
        """The service. It takes the socket over, since the listener closes its own once this returns."""
        if stream.peer.role == "guest":
            most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
            if len(self._of_guests) >= min(2 * MOST_GUEST_NODES, most_files // 4):
                return
            self._of_guests.add(stream)
            reader = FrameReader(stream, LARGEST_GUEST_REPORT_BYTES, charge=lambda _: None)
        else:
            reader = FrameReader(stream, LARGEST_REPORT_BYTES)
        stream.set_patience(0)
        stream.socket = socket.socket(fileno=stream.socket.detach())
        self._selector.register(stream.socket, selectors.EVENT_READ, reader)

    def receive(self, timeout_s: float) -> Iterator[Message]:
        """What is new on each stream. Guests come last. Those for whom no time is left must wait."""
        readers, of_guests = [key.data for key, _ in self._selector.select(timeout_s)], []
        for reader in readers:
            if reader.stream in self._of_guests:
                of_guests.append(reader)
            else:
                yield from self._read_waiting(reader)
        random.shuffle(of_guests)
        until_s = time.monotonic() + GUESTS_TURN_S
        while of_guests and time.monotonic() < until_s:
            yield from self._read_waiting(of_guests.pop())
        while self._hung_up:
            self._tell(HungUp(self._hung_up.pop()))
        excess_bytes = sum(self._unfinished.values()) - UNFINISHED_GUEST_BYTES
        while excess_bytes > 0:
            oldest, size_bytes = next(iter(self._unfinished.items()))
            self._hang_up(oldest)
            excess_bytes -= size_bytes

    def _read_waiting(self, reader: FrameReader) -> list[Message]:
        """A report replaces those before it, which are not even decoded.

        Nodes report their news at once, however busy the leader is. If it decoded them all, a leader that had
        fallen behind would find more at each look, and never tick again.
        A guest gets only one turn, as its reports may be made to take long.
        """
        stream, frames, messages = reader.stream, list[memoryview](), list[Message]()
        is_guest, has_ended = stream.peer.role == "guest", False
        try:
            for _ in range(1 if is_guest else MOST_REPORTS_AT_ONCE):
                frames.append(_unless_malformed(reader, reader.next_frame))
                self._unfinished.pop(stream, None)
        except TimeoutError:  # The rest is still on its way.
            if is_guest and stream.unfinished_bytes:
                self._unfinished[stream] = stream.unfinished_bytes
        except OSError:
            has_ended = True
        try:
            for frame in _without_replaced(frames):
                messages.append(message := _message_in(reader, frame))
                if isinstance(message, Report):
                    self._senders[stream] = message.identity
        except OSError:
            has_ended = True
        if has_ended:
            self._hang_up(stream)
        return messages

    def _hang_up(self, stream: Stream) -> None:
        if (sender := self._senders.pop(stream, None)) and was_closed_by_peer(stream.socket):
            self._hung_up.append(sender)
        self._unfinished.pop(stream, None)
        self._of_guests.discard(stream)
        self._selector.unregister(stream.socket)
        stream.socket.close()


class _Named(Struct):
    name: str


class _Unread(Struct):
    pass


class _ReportAtAGlance(Struct, tag="Report"):
    identity: _Named
    inventory: _Unread | None


_glance = msgspec.msgpack.Decoder(_ReportAtAGlance).decode


def _without_replaced(frames: list[memoryview]) -> list[memoryview]:
    """Not every report has an inventory, so the last one that has is kept too. So is any other frame."""
    if len(frames) < 2:
        return frames
    last: dict[object, int] = {}
    for at, frame in enumerate(frames):
        try:
            report = _glance(frame)
            last[report.identity.name, report.inventory is None] = at
        except Exception:  # Decoding it in full will tell what is wrong, if anything is.
            last[at] = at
    return [frames[at] for at in sorted(last.values())]


def _unless_malformed(reader: FrameReader, read: Callable[[], T]) -> T:
    """After bytes that are no message, nothing tells where the next one begins, so the stream must end."""
    try:
        return read()
    except OSError:
        raise
    except Exception as error:
        log.warning("%s sent a malformed message: %.200r", reader.stream.peer.machine, error)
        raise ConnectionError from None


def _next_message(reader: FrameReader) -> Message:
    return _message_in(reader, _unless_malformed(reader, reader.next_frame))


def _message_in(reader: FrameReader, frame: memoryview) -> Message:
    sender = reader.stream.peer

    def admitted() -> Message:
        message = reader.decode(frame)
        return admit(message, sender.machine) if isinstance(message, Report) else message

    message = _unless_malformed(reader, admitted)
    if not may_say(sender, message):
        log.warning("%s sent %s that is not its to send", sender.machine, type(message).__name__)
        raise ConnectionError
    return message


class Peer:
    """The messages for one address, and the thread that sends those that `flush` could not."""

    def __init__(
        self,
        trust: Trust,
        address: str,
        for_packets: bool,
        is_due: IsDue,
        tell: Tell,
        wire: Wire | None = None,
    ) -> None:
        self._trust, self._address, self._for_packets, self._is_due = trust, address, for_packets, is_due
        self._tell, self._wire = tell, wire
        most_queued = QUEUED_PACKETS if for_packets else QUEUED_MESSAGES
        self.queue: deque[tuple[Message, list[memoryview]]] = deque(maxlen=most_queued)
        self._has_work, self._is_closed = threading.Event(), False
        self._sending = threading.Lock()  # Guards the four below.
        self._stream: Stream | None = None
        self._unsent: deque[memoryview] = deque()  # What is left of the message under way.
        self._booking: Booking | None = None  # Of that message on a pretended link, if it is large.
        self._has_warned = False
        self.receiver = ""  # Of the last packet.
        self._delivered_bytes = self._counted_bytes = 0  # When each of the two questions was last asked.
        self.connected_s = deque([-math.inf] * TURNED_AWAY_CALLS, TURNED_AWAY_CALLS)  # The last few times.
        start_thread("stream", self._run)

    def flush(self) -> None:
        """Send what is queued. Any thread may call it, and it never waits."""
        if self._sending.acquire(blocking=False):
            try:
                # A peer that was restarted is called again at once. Writing first would lose a message.
                if not self._stream or has_hung_up(self._stream.socket):
                    self._disconnect()
                elif self._send_queue(self._stream):
                    return
            except (OSError, MemoryError):
                self._disconnect()
            finally:
                self._sending.release()
        self._has_work.set()

    def has_backlog_moved(self) -> bool:
        """Do many bytes wait in the socket, and have some been delivered since this was last asked?"""
        before = self._delivered_bytes
        with suppress(OSError, ValueError):  # Another thread may close it at any moment.
            if stream := self._stream:
                self._delivered_bytes, held_bytes = delivery(stream.socket)
                return held_bytes > BACKLOG_BYTES and self._delivered_bytes > before
        return False

    def traffic(self) -> PacketFlow:
        before = self._counted_bytes
        with suppress(OSError, ValueError):
            if stream := self._stream:
                self._counted_bytes, held_bytes = delivery(stream.socket)
                is_same_stream = self._counted_bytes >= before
                return PacketFlow(self._counted_bytes - before * is_same_stream, held_bytes > BACKLOG_BYTES)
        return PacketFlow(0, False)

    def close(self) -> None:
        self._is_closed = True
        self._has_work.set()

    def abort(self) -> None:
        """Close it, and lose all that has not been delivered."""
        self._is_due = lambda _: False
        with suppress(OSError):  # Another thread may close it at any moment.
            if stream := self._stream:
                abort(stream.socket)
        self.close()

    def _run(self) -> None:
        pause_s = SHORTEST_PAUSE_S
        while self._has_work.wait():
            self._has_work.clear()
            if self._is_closed:
                break
            error = self._connect_and_send()
            if isinstance(error, ConnectionRefusedError):
                self._tell(CallRefused(self._address))
            if error is None:
                pause_s = SHORTEST_PAUSE_S
            elif self._for_packets:
                self.queue.clear()  # They hold sites in memory, and their link knows which to send again.
            else:
                pause_s = min(PAUSE_GROWTH * pause_s, LONGEST_PAUSE_S)
                time.sleep(pause_s)
                self._has_work.set()
        with self._sending:
            self._disconnect()

    def _connect_and_send(self) -> Exception | None:
        """Returns what has gone wrong, if anything has."""
        with self._sending:
            try:
                self._stream = stream = self._stream or self._connect()
                stream.set_patience(None)
                with self._crossing():
                    self._send_queue(stream, may_wait=True)
                stream.set_patience(0)
            except (OSError, MemoryError) as error:
                if isinstance(error, HandshakeError) and not self._has_warned:
                    self._has_warned = True
                    log.warning("%s has other keys, or ours or its have expired: %s", self._address, error)
                self._disconnect()
                return error.with_traceback(None)  # Its frames would keep a message in memory.
        return None

    def _crossing(self) -> AbstractContextManager[None]:
        return OUTWARD.crossing() if self._for_packets else nullcontext()

    def _connect(self) -> Stream:
        stream = call(self._trust, self._address, SERVICE)
        self.connected_s.append(time.monotonic())
        return stream

    def _send_queue(self, stream: Stream, may_wait: bool = False) -> bool:
        """False if the socket is full, or a pretended link is."""
        while self._unsent or self.queue:
            if not self._unsent:
                if self._is_wire_full() and not may_wait:
                    return False
                message, pieces = self.queue.popleft()
                if may_hear(stream.peer, message) and self._is_due(message):
                    self._begin(stream, message, pieces)
            elif self._wire and self._booking and len(self._unsent) == 1:
                if not may_wait:
                    return False
                self._wire.wait_until_crossed(self._booking, early_s=AHEAD_S)
                self._booking = None
            elif rest := stream.write(self._unsent.popleft()):
                self._unsent.appendleft(rest)
                return False
        return True

    def _begin(self, stream: Stream, message: Message, pieces: list[memoryview]) -> None:
        booking = self._wire.wait_for_turn(sum(map(len, pieces))) if self._wire else None
        self._booking = booking if len(pieces) > 1 else None
        if self._booking:  # The last byte waits until all would have crossed, which copies may put off.
            pieces = [*pieces[:-1], pieces[-1][:-1], pieces[-1][-1:]]
        self._unsent.extend(pieces)

    def _is_wire_full(self) -> bool:
        return self._wire is not None and self._wire.is_full

    def _disconnect(self) -> None:
        if self._stream:
            self._stream.socket.close()
        self._stream = None
        self._unsent.clear()


class PartsPeer(Peer):
    """For the small packets of groups. On a real link they slip in between the bytes of large ones."""

    def _is_wire_full(self) -> bool:
        return False

    def _begin(self, stream: Stream, message: Message, pieces: list[memoryview]) -> None:
        if self._wire:
            self._wire.book(sum(map(len, pieces)))
        self._unsent.extend(pieces)


class CargoPeer(Peer):
    """For cargoes. The thread that asked for one has a step to do, or other streams to read."""

    _precedence = Precedence()  # A process has one link.
    _has_moved = False

    def flush(self) -> None:
        self._has_work.set()

    def has_backlog_moved(self) -> bool:
        has_moved, self._has_moved = self._has_moved, False
        return has_moved or super().has_backlog_moved()

    def _connect_and_send(self) -> Exception | None:
        if self._stream and has_hung_up(self._stream.socket):
            self._disconnect()
        return super()._connect_and_send()

    def _crossing(self) -> AbstractContextManager[None]:
        return nullcontext()

    def _begin(self, stream: Stream, message: Message, pieces: list[memoryview]) -> None:
        for piece in pieces:
            _write_all(stream, piece)
        assert isinstance(message, Envelope)
        if not isinstance(carrier := message.packet.payload, Carrier):
            return
        with OUTWARD.crossing(), self._precedence.sending(carrier.cargo.urgency) as give_way:
            for portion in portions_of(carrier.cargo):
                give_way()
                if not self._is_due(message):
                    raise ConnectionAbortedError("its attempt is over")
                if self._wire:
                    self._wire.wait_for_turn(len(portion))
                _write_all(stream, portion)
                self._has_moved = True


def _write_all(stream: Stream, data: memoryview) -> None:
    if stream.write(data):
        raise TimeoutError("the other side does not read")


class Peers:
    """All that one process sends to. Call it from one thread at a time."""

    def __init__(
        self,
        trust: Trust,
        is_due: IsDue = lambda _: True,
        tell: Tell = lambda _: None,
        wire: Wire | None = None,
    ) -> None:
        """`wire` is the way out of a pretended link."""
        self._trust, self._is_due, self._tell, self._writer = trust, is_due, tell, FrameWriter()
        self._wire = wire
        self._peers: dict[tuple[str, str], Peer] = {}  # By address and lane.
        self._used: set[tuple[str, str]] = set()
        self._tidied_s = time.monotonic()

    def post(self, address: str, message: Message) -> Peer | None:
        """Queue a message, and return the peer to flush. Messages leave in the order of these calls."""
        key = address, (lane := message.lane if isinstance(message, Envelope) else "orders")
        if (peer := self._peers.get(key)) is None:
            kind = CargoPeer if lane in CARGO_LANES else PartsPeer if lane == "parts" else Peer
            wire = None if lane == "orders" else self._wire
            try:
                peer = kind(self._trust, address, lane != "orders", self._is_due, self._tell, wire)
            except RuntimeError:
                return None  # There is no room for a thread just now.
            self._peers[key] = peer
        self._used.add(key)
        if isinstance(message, Envelope):
            peer.receiver = message.receiver
        peer.queue.append((message, self._writer.pieces(message)))
        return peer

    def drop_packets(self, address: str) -> None:
        """Later ones go over a new stream."""
        for lane in "sites", *CARGO_LANES:
            if peer := self._peers.pop((address, lane), None):
                peer.abort()

    def moving_backlogs(self) -> set[str]:
        """The nodes to which packets are crawling: protocol/run/slow_links.py says who wants to know."""
        return {peer.receiver for peer in self._peers.values() if peer.receiver and peer.has_backlog_moved()}

    def traffic(self) -> PacketFlow:
        counts = [peer.traffic() for peer in self._peers.values() if peer.receiver]
        return PacketFlow(sum(each.size_bytes for each in counts), any(each.is_waiting for each in counts))

    def are_reports_turned_away(self) -> bool:
        """As a revoked machine's are. A coordinator that is paused, dead or cut off takes no calls."""
        since_s = time.monotonic() - TURNED_AWAY_WITHIN_S
        coordinators = (peer for (_, lane), peer in self._peers.items() if lane == "orders")
        return any(peer.connected_s[0] > since_s for peer in coordinators)

    def close_idle(self) -> None:
        if time.monotonic() - self._tidied_s > CLOSE_IDLE_AFTER_S:
            for key in self._peers.keys() - self._used:
                self._peers.pop(key).close()
            self._used, self._tidied_s = set(), time.monotonic()
