"""Connections between a cluster's machines: mutual TLS 1.3, by OpenSSL. Everything they say goes this way.

Each side shows its machine's certificate (config/certificates.py). Until a caller has done so it is an
*unknown caller*: it gets no thread, and holds one of a limited number of sockets for a limited time. Then it
names the *service* that it wants. A *frame* is a length of eight bytes and so many bytes.

TLS cuts everything into records of 16 KiB, and OpenSSL reads one at a time. A Python loop would queue for the
interpreter's lock after each, which is 2,000 times for a site at bond 1,024. So that loop is in _records.c.
journal/network/tls.md has the measurements.
"""

import ctypes
import fcntl
import importlib.util
import resource
import secrets
import selectors
import socket
import struct
import sys
import termios
import threading
import time
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial

import numpy as np
from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL, crypto

from bondchain.config.certificates import Credentials, Holder, holder_of
from bondchain.config.cluster import host_port
from bondchain.errors import BadInput
from bondchain.protocol import permits
from bondchain.schemas.guest_names import name_and_groups
from bondchain.system.supervisor import start_thread

CONNECT_S = 2.0
GREETING_S = 10.0  # For an unknown caller to show a certificate, however it spreads its bytes.
MOST_UNKNOWN_CALLERS = 1024  # Beyond, the one that came first is sent away.
MOST_GUEST_THREADS = 256  # For the streams of one certificate. A guest that is sent away calls again.
UNACKNOWLEDGED_MS = 4000  # After a partition, call again rather than wait out TCP's back-off.
BACKLOG = 4096  # By default, Linux allows no more.
RECORD_BYTES = 2**14
_LENGTH_BYTES = 8
_NO_AUTO_CHAIN = 0x8  # OpenSSL's mode in which the authority's certificate is not sent: everybody has it.
_TCP_ESTABLISHED, _TCP_CLOSE_WAIT = b"\x01", b"\x08"  # The first byte of Linux's TCP_INFO is the state.
_TCP_BYTES_ACKED = slice(120, 128)  # Its field of that name.
_TCP_BYTES_RECEIVED, _TCP_LAST_DATA_RECV = slice(128, 136), slice(52, 56)  # Likewise.


def _address_of(pointer: object) -> int:
    return int(Binding.ffi.cast("size_t", pointer))


_SSL_READ, _SSL_WRITE = _address_of(Binding.lib.SSL_read), _address_of(Binding.lib.SSL_write)
# Two ways to call the function `move` of _records.c.
_MOVE = "move", ctypes.CDLL(getattr(importlib.util.find_spec("bondchain.runtime.net._records"), "origin", ""))
_MOVE_TYPES = ctypes.c_long, *[ctypes.c_void_p] * 3, ctypes.c_long, ctypes.c_long
_move = ctypes.CFUNCTYPE(*_MOVE_TYPES)(_MOVE)
# This one keeps the interpreter's lock. It is for one record with no waiting, which takes far less time than
# getting the lock back might.
_move_without_yielding = ctypes.PYFUNCTYPE(*_MOVE_TYPES)(_MOVE)


class Trust:
    """Who this process is, and whom it talks to: all whom its authority has signed, unless revoked."""

    def __init__(self, credentials: Credentials) -> None:
        self.own = holder_of(credentials.certificate)
        self.revoked: frozenset[str] = frozenset()  # Names of machines. Open connections to them end too.
        self.permit_key = secrets.token_bytes(permits.KEY_BYTES)
        self.context = context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
        context.set_mode(_NO_AUTO_CHAIN)
        context.use_certificate(credentials.certificate)
        context.use_privatekey(credentials.key)
        if credentials.signer:
            context.add_extra_chain_cert(credentials.signer)
        authorities = context.get_cert_store()
        assert authorities is not None
        authorities.add_cert(crypto.X509.from_cryptography(credentials.authority))
        authorities.set_flags(crypto.X509StoreFlags.ALLOW_PROXY_CERTS)
        context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        context.set_options(SSL.OP_NO_TICKET)  # No session is resumed, so each caller shows its certificate.
        # Frames have lengths, so an early end shows anyway. An alert about it would be answered by a reset,
        # after which `was_closed_by_peer` could not tell.
        context.set_options(SSL.OP_IGNORE_UNEXPECTED_EOF)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)


Charge = Callable[[int], None]  # Is told of bytes before they are taken, and may raise.


class HandshakeError(ConnectionError):
    """The other side speaks, but we do not trust it, or it does not speak TLS."""


class Stream:
    """One end of a connection, for one thread at a time. Whatever goes wrong with it is an OSError."""

    def __init__(self, trust: Trust, connection: socket.socket, is_caller: bool) -> None:
        self.socket, self.trust, self._tls = connection, trust, SSL.Connection(trust.context, connection)
        self._pointer = _address_of(self._tls._ssl)  # The one private name that we use of pyOpenSSL.
        self._may_wait = True
        self._frame_under_way: tuple[memoryview, memoryview] | None = None  # See `_begin_frame`.
        if is_caller:
            self._tls.set_connect_state()
        else:
            self._tls.set_accept_state()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def shake_hands(self) -> bool:
        """Take the handshake as far as the bytes that have come allow, and say whether it is complete."""
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.SysCallError as error:
            raise ConnectionError(f"the other side has hung up: {error}") from None
        except SSL.Error as error:
            raise HandshakeError(str(error)) from None
        return True

    @cached_property
    def peer(self) -> Holder:
        """Only what the authority has signed counts. A proxy certificate adds nothing but its key."""
        chain = self._tls.get_verified_chain(as_cryptography=True)
        assert chain
        return holder_of(chain[-2:][0], chain[0].public_key())

    def set_patience(self, seconds: float | None) -> None:
        """How long to wait for the next bytes, or for room. With 0 not at all, and with None for ever."""
        self._may_wait = seconds != 0
        self.socket.setblocking(self._may_wait)
        limit = struct.pack("ll", *divmod(round(1e6 * (seconds or 0)), 10**6))
        for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
            self.socket.setsockopt(socket.SOL_SOCKET, option, limit)

    def write(self, data: memoryview) -> memoryview:
        """Send bytes while patience lasts, and return the rest, which must be the next to be sent."""
        if len(data) <= RECORD_BYTES:
            return data[self._run(_SSL_WRITE, data, len(data)) :]
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)  # Many records then share a packet.
        count = self._run(_SSL_WRITE, data, len(data))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        return data[count:]

    def send(self, data: bytes | bytearray) -> None:
        if self.write(frame(data)):
            raise TimeoutError("the other side does not read")

    def receive(self, most_bytes: int = RECORD_BYTES, charge: Charge | None = None) -> memoryview:
        """The next frame. After a TimeoutError, the next call goes on where this one stopped."""
        data, lacking = self._frame_under_way or self._begin_frame(most_bytes, charge)
        count = self._run(_SSL_READ, lacking, len(lacking)) if lacking else 0
        if count < len(lacking):
            self._frame_under_way = data, lacking[count:]
            raise TimeoutError("the other side is silent")
        self._frame_under_way = None
        return data

    @property
    def unfinished_bytes(self) -> int:
        """The length of the frame that has come in part, if any has."""
        return len(self._frame_under_way[0]) if self._frame_under_way else 0

    def receive_into(self, data: memoryview) -> None:
        if self._run(_SSL_READ, data, len(data)) < len(data):
            raise TimeoutError("the other side is silent")

    def _begin_frame(self, most_bytes: int, charge: Charge | None) -> tuple[memoryview, memoryview]:
        """A frame, and its part that has yet to come. It begins a record, so a short one takes one read."""
        record = _empty(RECORD_BYTES)
        if not (count := self._run(_SSL_READ, record, 1)):
            raise TimeoutError("the other side is silent")
        begun, length = record[_LENGTH_BYTES:count], int.from_bytes(record[:_LENGTH_BYTES])
        if count < _LENGTH_BYTES or not len(begun) <= length <= most_bytes:
            raise ConnectionError("a frame has the wrong length")
        if charge:
            charge(length)
        data = _empty(length)
        data[: len(begun)] = begun
        return data, data[len(begun) :]

    def _run(self, step: int, data: memoryview, least: int) -> int:
        """Read or write at least so many of these bytes, if patience allows, and return how many."""
        move = _move if self._may_wait or len(data) > RECORD_BYTES else _move_without_yielding
        self._check_peer()
        count: int = move(step, self._pointer, _address_of(Binding.ffi.from_buffer(data)), least, len(data))
        if count < 0:
            raise ConnectionError("the connection is closed, or its bytes were altered")
        self._check_peer()  # It may have been revoked while we waited.
        return count

    @cached_property
    def _revocable_as(self) -> list[str]:
        return name_and_groups(self.peer.machine) if self.peer.role == "guest" else [self.peer.machine]

    def _check_peer(self) -> None:
        if not self.trust.revoked.isdisjoint(self._revocable_as):
            raise ConnectionError(f"{self.peer.machine} is revoked")


Service = Callable[[Stream], None]


CountPartners = Callable[[Holder], int]  # How many nodes with this certificate take part in a run here.


class GuestLimit:
    """The guests that share a certificate may have only so many streams at once. Others may have any."""

    def __init__(self, most_streams: int, count_partners: CountPartners = lambda _: 0) -> None:
        """Each partner adds one stream to the limit."""
        self._most_streams, self._lock, self._counts = most_streams, threading.Lock(), Counter[str]()
        self._count_partners = count_partners

    def serve(self, service: Service, stream: Stream) -> None:
        """Returns at once if this stream is one too many."""
        peer = stream.peer.with_its_group
        with self._lock:
            beyond_count = self._counts[peer.machine] - self._most_streams
            if peer.role == "guest" and beyond_count >= 0 and beyond_count >= self._count_partners(peer):
                return
            self._counts[peer.machine] += 1
        try:
            service(stream)
        finally:
            with self._lock:
                self._counts[peer.machine] -= 1


def frame(data: bytes | bytearray) -> memoryview:
    return memoryview(len(data).to_bytes(_LENGTH_BYTES) + data)


def has_hung_up(connection: socket.socket) -> bool:
    """Whether the other side has closed its end, even if what it sent before is still unread."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != _TCP_ESTABLISHED


def was_closed_by_peer(connection: socket.socket) -> bool:
    """Whether the other side's own host has closed it. A firewall resets it, or lets it time out."""
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _TCP_CLOSE_WAIT


def abort(connection: socket.socket) -> None:
    """Wake whoever writes to it, and have closing it discard the bytes that it still holds."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.shutdown(socket.SHUT_RDWR)


def delivery(connection: socket.socket) -> tuple[int, int]:
    """How many of our bytes the other side's host has acknowledged, and how many more the socket holds."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_BYTES_ACKED.stop)
    held = fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))
    return int.from_bytes(info[_TCP_BYTES_ACKED], sys.byteorder), int.from_bytes(held, sys.byteorder)


def received_bytes(connection: socket.socket) -> int:
    """How many have reached this host, read or not."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_BYTES_RECEIVED.stop)
    return int.from_bytes(info[_TCP_BYTES_RECEIVED], sys.byteorder)


def silent_s(connection: socket.socket) -> float:
    """Since any bytes last reached this host."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_LAST_DATA_RECV.stop)
    return int.from_bytes(info[_TCP_LAST_DATA_RECV], sys.byteorder) / 1000


def call(trust: Trust, address: str, service: bytes, patience_s: float = GREETING_S) -> Stream:
    """Open a stream to a service of another process."""
    host, _, port = address.rpartition(":")
    try:
        connection = socket.create_connection((host.strip("[]"), int(port)), min(CONNECT_S, patience_s))
    except (ValueError, OverflowError):  # Nodes give their own addresses, and may lie.
        raise ConnectionError(f"{address!r} is no address") from None
    try:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
        stream = Stream(trust, connection, is_caller=True)
        stream.set_patience(patience_s)
        if not stream.shake_hands():
            raise TimeoutError(f"{address} does not answer")
        stream.send(service)
    except BaseException:
        connection.close()
        raise
    return stream


def listen(address: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    is_dual = address == "::"  # IPv4 as well as IPv6.
    try:
        return socket.create_server((address, port), family=family, backlog=BACKLOG, dualstack_ipv6=is_dual)
    except OSError as error:
        raise BadInput(
            f"cannot listen on {host_port(address, port)}: {error.strerror}.",
            "check that it is not running already, and that this is its host.",
        ) from None


@dataclass
class _UnknownCaller:
    deadline_s: float
    stream: Stream | None = None  # Made when its first bytes come, so that silent ones cost no memory.


class StreamListener:
    """Gives each caller that shows a certificate a thread, which runs the service that it names."""

    def __init__(self, trust: Trust, bind_address: str, host: str, port: int | socket.socket) -> None:
        """`port` is a number, or a socket that listens already."""
        self._socket = listen(bind_address, port) if isinstance(port, int) else port
        self._socket.setblocking(False)
        self.address = host_port(host, self._socket.getsockname()[1])
        self._trust = trust

    def start(
        self,
        services: Mapping[bytes, Service],
        acceptor_count: int = 1,
        count_partners: CountPartners = lambda _: 0,
    ) -> None:
        """A handshake waits for the interpreter's lock a dozen times, so a crowd needs several acceptors."""
        most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        limit = GuestLimit(min(MOST_GUEST_THREADS, most_files // 8), count_partners)
        serve = partial(limit.serve, partial(_greet, services))
        for _ in range(acceptor_count):
            start_thread("acceptor", _Acceptor(self._socket, self._trust, serve, 1 / acceptor_count).admit)

    def close(self) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # This frees the port even while an acceptor waits on it.
        self._socket.close()


class _Acceptor:
    """Takes unknown callers through their handshakes, and never waits for any one of them.

    Several acceptors may listen on one socket. Each may then hold its `share` of the unknown callers.
    """

    def __init__(self, port: socket.socket, trust: Trust, service: Service, share: float) -> None:
        self._socket, self._trust, self._service, self._share = port, trust, service, share
        self._unknown_callers: dict[socket.socket, _UnknownCaller] = {}  # Oldest first.
        self._selector = selectors.DefaultSelector()
        self._selector.register(port, selectors.EVENT_READ)

    def admit(self) -> None:
        """Each round accepts one caller and hears all the others, so a flood cannot keep one unheard."""
        while self._socket.fileno() >= 0:
            for key, _ in self._selector.select(GREETING_S / 4):
                assert isinstance(key.fileobj, socket.socket)
                if key.fileobj is self._socket:
                    self._accept()
                    continue
                try:
                    self._hear(key.fileobj)
                except (OSError, RuntimeError, MemoryError):  # With no room for a thread, it will call again.
                    self._send_away(key.fileobj)
            while self._unknown_callers and self._must_make_room():
                self._send_away(next(iter(self._unknown_callers)))
        for connection in self._unknown_callers:
            connection.close()
        self._selector.close()

    def _must_make_room(self) -> bool:
        most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)  # Most are left for the disk and peers.
        most_unknown_callers = self._share * min(MOST_UNKNOWN_CALLERS, most_files // 8)
        oldest = next(iter(self._unknown_callers.values()))
        return len(self._unknown_callers) > most_unknown_callers or oldest.deadline_s < time.monotonic()

    def _accept(self) -> None:
        try:
            connection, _ = self._socket.accept()
        except BlockingIOError:
            return  # Another acceptor was quicker.
        except OSError:
            time.sleep(0.01)  # Perhaps no file descriptor is free.
            return
        connection.setblocking(False)
        self._unknown_callers[connection] = _UnknownCaller(time.monotonic() + GREETING_S)
        self._selector.register(connection, selectors.EVENT_READ)

    def _hear(self, connection: socket.socket) -> None:
        caller = self._unknown_callers[connection]
        stream = caller.stream = caller.stream or Stream(self._trust, connection, is_caller=False)
        if stream.shake_hands():
            self._forget(connection)
            start_thread("stream", self._serve, stream)

    def _forget(self, connection: socket.socket) -> None:
        if self._unknown_callers.pop(connection, None):
            self._selector.unregister(connection)

    def _send_away(self, connection: socket.socket) -> None:
        self._forget(connection)
        connection.close()

    def _serve(self, stream: Stream) -> None:
        with stream.socket, suppress(OSError, MemoryError):
            self._service(stream)


def _greet(services: Mapping[bytes, Service], stream: Stream) -> None:
    stream.set_patience(GREETING_S)
    if service := services.get(bytes(stream.receive())):
        stream.set_patience(None)
        service(stream)


def _empty(size: int) -> memoryview:
    """Unlike a bytearray it is not cleared, so it takes memory only as bytes arrive."""
    return np.empty(size, np.uint8).data
