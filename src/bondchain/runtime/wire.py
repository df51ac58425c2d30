"""Orders and reports, over ZeroMQ. CURVE authenticates and encrypts each frame, and its tag is the checksum.

A coordinator talks to a thousand nodes, which ZeroMQ serves with one thread. Frames are small, so that we can
refuse large ones before their sender has shown a key. Sites and files go another way: see stream.py.
Nothing here is reliable: what cannot be queued is dropped, and the protocol repeats what matters.
"""

import logging
import threading
import time

import zmq
import zmq.utils.z85

from bondchain.errors import BadInput
from bondchain.protocol.messages import Message
from bondchain.runtime.config import host_port
from bondchain.runtime.frames import MALFORMED, FrameReader, FrameWriter
from bondchain.runtime.keys import CurveKeys
from bondchain.runtime.stream import FRAME_BYTES

QUEUED_MESSAGES = 16  # Each order or report replaces the one before, so old ones are worthless.
CLOSE_IDLE_AFTER_S = 120.0

Socket = zmq.Socket[bytes]
log = logging.getLogger(__name__)

# pyzmq's conveniences (enums, options as attributes) cost more than sending a small message does.
_NOW, _MORE_NOW = int(zmq.DONTWAIT), int(zmq.DONTWAIT | zmq.SNDMORE)
_send = zmq.backend.Socket.send


class Network:
    """Makes sockets that talk only to holders of the cluster's key."""

    def __init__(self, keys: CurveKeys) -> None:
        self._keys = keys
        self._context = zmq.Context()
        self._context.set(zmq.MAX_SOCKETS, 16384)
        doorman = self._context.socket(zmq.REP)
        doorman.bind("inproc://zeromq.zap.01")
        threading.Thread(target=self._admit, args=[doorman], name="doorman", daemon=True).start()

    def listen(self, kind: int, bind_address: str, host: str, port: int) -> tuple[Socket, str]:
        """Return a bound socket and the address at which others reach it."""
        socket = self._socket(kind, bind_address)
        socket.curve_server, socket.curve_secretkey, socket.zap_domain = True, self._keys.secret, b"bondchain"
        socket.backlog = 4096
        try:
            socket.bind(f"tcp://{host_port(bind_address, port)}")
        except zmq.ZMQError as error:
            raise BadInput(f"cannot listen on {host_port(bind_address, port)}: {error.strerror}.") from None
        return socket, host_port(host, int(socket.getsockopt_string(zmq.LAST_ENDPOINT).rpartition(":")[2]))

    def connect(self, kind: int, address: str, queue_length: int = 1000) -> Socket:
        socket = self._socket(kind, address if address.startswith("[") else "")
        socket.curve_serverkey = socket.curve_publickey = self._keys.public
        socket.curve_secretkey = self._keys.secret
        socket.sndhwm, socket.connect_timeout, socket.reconnect_ivl = queue_length, 2000, 50
        socket.reconnect_ivl_max = 400
        socket.connect(f"tcp://{address}")
        return socket

    def _socket(self, kind: int, address: str) -> Socket:
        socket = self._context.socket(kind)
        socket.linger, socket.maxmsgsize, socket.ipv6 = 0, FRAME_BYTES + 1024, ":" in address
        socket.tcp_maxrt = 4000  # After a partition, reconnect rather than wait out TCP's back-off.
        socket.tcp_keepalive, socket.tcp_keepalive_idle = 1, 60
        return socket

    def _admit(self, doorman: Socket) -> None:
        """Answer ZeroMQ's authentication requests (ZAP, its RFC 27)."""
        key = zmq.utils.z85.decode(self._keys.public)
        while True:
            version, request, *rest = doorman.recv_multipart()
            status = b"200" if rest[3:] == [b"CURVE", key] else b"400"
            doorman.send_multipart([version, request, status, b"", b"", b""])


class Outbox:
    """Call it from one thread at a time."""

    def __init__(self, network: Network) -> None:
        self._network, self._writer = network, FrameWriter()
        self._sockets: dict[str, Socket] = {}
        self._used: set[str] = set()
        self._swept_s = time.monotonic()

    def send(self, address: str, message: Message) -> None:
        if address not in self._sockets:
            self._close_idle()
            self._sockets[address] = self._network.connect(zmq.PUSH, address, QUEUED_MESSAGES)
        self._used.add(address)
        socket, frames = self._sockets[address], self._writer.frames(message)
        try:
            for frame in frames[:-1]:
                _send(socket, frame, _MORE_NOW)
            _send(socket, frames[-1], _NOW)
        except zmq.Again:
            pass

    def _close_idle(self) -> None:
        if time.monotonic() - self._swept_s > CLOSE_IDLE_AFTER_S:
            for address in self._sockets.keys() - self._used:
                self._sockets.pop(address).close()
            self._used, self._swept_s = set(), time.monotonic()


class Inbox:
    """Call it from one thread."""

    def __init__(self, network: Network, bind_address: str, host: str, port: int) -> None:
        self._socket, self.address = network.listen(zmq.PULL, bind_address, host, port)
        self._reader = FrameReader(_RestOfMessage(self._socket))

    def receive(self, timeout_s: float) -> Message | None:
        socket = self._socket
        socket.set(zmq.RCVTIMEO, max(0, round(timeout_s * 1000)))
        try:
            head = bytearray(socket.recv())
        except zmq.Again:
            return None
        try:
            return self._reader.read(head)
        except MALFORMED as error:
            log.warning("dropped a malformed message: %s", error)
            return None
        finally:
            while socket.get(zmq.RCVMORE):
                socket.recv()


class _RestOfMessage:
    def __init__(self, socket: Socket) -> None:
        self._socket = socket

    def receive(self) -> bytearray:
        if not self._socket.get(zmq.RCVMORE):
            raise ValueError("it is cut short")
        return bytearray(self._socket.recv())

    def receive_into(self, data: memoryview) -> None:
        data[:] = self.receive()
