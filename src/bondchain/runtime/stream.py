"""Encrypted TCP connections between holders of the cluster's key, for all that is large: sites and files.

ZeroMQ's CURVE copies each byte several times, on one thread, with a cipher that has no help from the
processor. Here the thread that has the bytes seals them with AES-GCM straight from their array, and the
thread that wants them opens them straight into theirs. journal/exchange.md has the measurements.

    caller -> listener    the *greeting*: MAGIC, a fresh X25519 public key, and a proof over that key
    listener -> caller    a fresh X25519 public key, and a proof over both keys
    caller -> listener    a proof over both keys; then frames, of which the first names the *service* it wants

A *proof* is an HMAC under the cluster's key. The first could have been overheard, and earns only an answer.
The other two cover a key that their reader has just made, so they cannot be replayed. Until a caller has
given both of its own, it gets no thread, and holds one of a limited number of sockets for a limited time.

Each direction has its own AES key, which HKDF derives from the X25519 secret, both public keys and the
cluster's key. A *frame* is a length of four bytes and so many sealed bytes. Its nonce is its number in the
stream. So a frame that is forged, altered, replayed or out of order fails to open, which ends the connection.
"""

import hmac
import itertools
import resource
import selectors
import socket
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from bondchain.errors import BadInput
from bondchain.runtime.config import host_port
from bondchain.runtime.supervisor import crash_on_error

MAGIC = b"bondch\x00\x01"
FRAME_BYTES = 2**18  # Small enough to stay in cache, and for sealing, sending and opening to overlap.
CONNECT_S = 2.0
GREETING_S = 10.0  # For a caller to show that it holds the key, however it spreads its bytes.
MOST_STRANGERS = 1024  # Callers that have not shown it yet. Beyond, the one that came first is sent away.
UNACKNOWLEDGED_MS = 4000  # After a partition, call again rather than wait out TCP's back-off.
_KEY_BYTES, _PROOF_BYTES, _LENGTH_BYTES, _TAG_BYTES, _NONCE_BYTES = 32, 32, 4, 16, 12
_GREETING_BYTES = len(MAGIC) + _KEY_BYTES + _PROOF_BYTES


class Stream:
    """One end of a connection, for one thread at a time. Whatever goes wrong with it is an OSError."""

    def __init__(self, connection: socket.socket, sending_key: bytes, receiving_key: bytes) -> None:
        self.socket = connection
        self._sealer, self._opener = AESGCM(sending_key), AESGCM(receiving_key)
        self._sealed, self._opened = itertools.count(), itertools.count()
        self._buffer = memoryview(bytearray(_LENGTH_BYTES + FRAME_BYTES + _TAG_BYTES))

    def seal(self, data: bytes | memoryview) -> memoryview:
        """The next frame, to be written to the socket before this stream is used for anything else."""
        frame = self._buffer[: _LENGTH_BYTES + len(data) + _TAG_BYTES]
        frame[:_LENGTH_BYTES] = len(data).to_bytes(_LENGTH_BYTES)
        self._sealer.encrypt_into(
            next(self._sealed).to_bytes(_NONCE_BYTES), data, None, frame[_LENGTH_BYTES:]
        )
        return frame

    def send(self, data: bytes | memoryview) -> None:
        self.socket.sendall(self.seal(data))

    def receive(self) -> bytearray:
        data = bytearray(self._next_length())
        self._open_into(memoryview(data))
        return data

    def receive_into(self, data: memoryview) -> None:
        if self._next_length() != len(data):
            raise ConnectionError("a frame has the wrong length")
        self._open_into(data)

    def _next_length(self) -> int:
        length = int.from_bytes(_fill(self.socket, self._buffer[:_LENGTH_BYTES]))
        if length > FRAME_BYTES:
            raise ConnectionError("a frame is too long")
        return length

    def _open_into(self, data: memoryview) -> None:
        sealed = _fill(self.socket, self._buffer[: len(data) + _TAG_BYTES])
        try:
            self._opener.decrypt_into(next(self._opened).to_bytes(_NONCE_BYTES), sealed, None, data)
        except InvalidTag:
            raise ConnectionError("a frame is forged or damaged") from None


Service = Callable[[Stream], None]


def call(secret: bytes, address: str, service: bytes, patience_s: float | None = None) -> Stream:
    """Connect to a listener. With `patience_s`, the stream waits no longer than that for any bytes."""
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host.strip("[]"), int(port)), CONNECT_S)
    try:
        _tune(connection)
        if hasattr(socket, "TCP_USER_TIMEOUT"):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
        connection.settimeout(patience_s or UNACKNOWLEDGED_MS / 1000)
        own = X25519PrivateKey.generate()
        public = own.public_key().public_bytes_raw()
        connection.sendall(_greeting(secret, public))
        answer = bytes(_fill(connection, memoryview(bytearray(_KEY_BYTES + _PROOF_BYTES))))
        listeners_public = answer[:_KEY_BYTES]
        if not hmac.compare_digest(answer, _answer(secret, public, listeners_public)):
            raise ConnectionError(f"{address} does not hold the cluster's key")
        stream = Stream(connection, *_derive_keys(secret, own, listeners_public))
        connection.sendall(_confirmation(secret, public, listeners_public) + stream.seal(service))
        connection.settimeout(patience_s)
    except BaseException:
        connection.close()
        raise
    return stream


@dataclass
class _Stranger:
    """A caller that has not yet shown that it holds the key."""

    deadline_s: float
    heard: bytearray = field(default_factory=bytearray)
    own_key: X25519PrivateKey | None = None  # Ours for this connection, once its greeting has been answered.

    @property
    def public(self) -> bytes:
        return bytes(self.heard[len(MAGIC) :][:_KEY_BYTES])

    @property
    def owed_bytes(self) -> int:
        return _GREETING_BYTES + (_PROOF_BYTES if self.own_key else 0) - len(self.heard)


class Listener:
    """Gives each caller that holds the cluster's key a thread, which runs the service that it names."""

    def __init__(self, secret: bytes, bind_address: str, host: str, port: int) -> None:
        family = socket.AF_INET6 if ":" in bind_address else socket.AF_INET
        try:
            self._socket = socket.create_server(
                (bind_address, port), family=family, backlog=4096, dualstack_ipv6=bind_address == "::"
            )
        except OSError as error:
            raise BadInput(f"cannot listen on {host_port(bind_address, port)}: {error.strerror}.") from None
        self._socket.setblocking(False)
        self.address = host_port(host, self._socket.getsockname()[1])
        self._secret, self._selector = secret, selectors.DefaultSelector()
        self._strangers: dict[socket.socket, _Stranger] = {}  # Oldest first.
        most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)  # Most are left for the disk and peers.
        self._most_strangers = min(MOST_STRANGERS, most_files // 8)
        self._services: Mapping[bytes, Service] = {}

    def start(self, services: Mapping[bytes, Service]) -> None:
        self._services = services
        self._selector.register(self._socket, selectors.EVENT_READ)
        threading.Thread(target=crash_on_error(self._admit), name="doorman", daemon=True).start()

    def _admit(self) -> None:
        """Each round accepts one caller and hears all the others, so a flood cannot keep one unheard."""
        while True:
            for key, _ in self._selector.select(GREETING_S / 4):
                assert isinstance(key.fileobj, socket.socket)
                if key.fileobj is self._socket:
                    self._accept()
                    continue
                try:
                    self._hear(key.fileobj)
                except (OSError, RuntimeError, MemoryError):  # With no room for a thread, it will call again.
                    self._send_away(key.fileobj)
            while self._strangers and self._must_make_room():
                self._send_away(next(iter(self._strangers)))

    def _must_make_room(self) -> bool:
        oldest = next(iter(self._strangers.values()))
        return len(self._strangers) > self._most_strangers or oldest.deadline_s < time.monotonic()

    def _accept(self) -> None:
        try:
            connection, _ = self._socket.accept()
        except OSError:
            time.sleep(0.01)  # Perhaps no file descriptor is free.
            return
        connection.setblocking(False)
        self._strangers[connection] = _Stranger(time.monotonic() + GREETING_S)
        self._selector.register(connection, selectors.EVENT_READ)

    def _hear(self, connection: socket.socket) -> None:
        """Take the handshake as far as the bytes that have come allow. It never waits."""
        stranger = self._strangers[connection]
        more = connection.recv(stranger.owed_bytes)
        stranger.heard += more
        if not more or not MAGIC.startswith(stranger.heard[: len(MAGIC)]):
            raise ConnectionError("it has hung up, or speaks another protocol")
        if stranger.owed_bytes:
            return
        own = stranger.own_key
        expected = _greeting(self._secret, stranger.public)
        if own:
            expected += _confirmation(self._secret, stranger.public, own.public_key().public_bytes_raw())
        if not hmac.compare_digest(stranger.heard, expected):
            raise ConnectionError("it does not hold the cluster's key")
        if own:
            self._forget(connection)
            arguments = connection, own, stranger.public
            threading.Thread(None, crash_on_error(self._serve), "stream", arguments, daemon=True).start()
        else:
            own = stranger.own_key = X25519PrivateKey.generate()
            connection.sendall(_answer(self._secret, stranger.public, own.public_key().public_bytes_raw()))

    def _forget(self, connection: socket.socket) -> None:
        if self._strangers.pop(connection, None):
            self._selector.unregister(connection)

    def _send_away(self, connection: socket.socket) -> None:
        self._forget(connection)
        connection.close()

    def _serve(self, connection: socket.socket, own: X25519PrivateKey, callers_public: bytes) -> None:
        with connection, suppress(OSError, MemoryError):
            _tune(connection)
            connection.settimeout(GREETING_S)
            stream = Stream(connection, *_derive_keys(self._secret, own, callers_public))
            if service := self._services.get(bytes(stream.receive())):
                connection.settimeout(None)
                service(stream)


def _proof(secret: bytes, purpose: bytes, keys: bytes) -> bytes:
    """No proof can stand in for one with another purpose, so it is useless to send one back."""
    return hmac.digest(secret, MAGIC + purpose + keys, "sha256")


def _greeting(secret: bytes, callers: bytes) -> bytes:
    return MAGIC + callers + _proof(secret, b"greeting", callers)


def _answer(secret: bytes, callers: bytes, listeners: bytes) -> bytes:
    return listeners + _proof(secret, b"answer", callers + listeners)


def _confirmation(secret: bytes, callers: bytes, listeners: bytes) -> bytes:
    return _proof(secret, b"confirmation", callers + listeners)


def _derive_keys(secret: bytes, own: X25519PrivateKey, others_public: bytes) -> tuple[bytes, bytes]:
    """The keys for sending and for receiving. Each is bound to the public keys of its sender and receiver."""
    public = own.public_key().public_bytes_raw()
    try:
        shared = own.exchange(X25519PublicKey.from_public_bytes(others_public))
    except ValueError:
        raise ConnectionError("the other side's key is unusable") from None
    if public == others_public:
        raise ConnectionError("our own key has come back")

    def key(senders: bytes, receivers: bytes) -> bytes:
        return HKDF(SHA256(), _KEY_BYTES, salt=secret, info=MAGIC + senders + receivers).derive(shared)

    return key(public, others_public), key(others_public, public)


def _tune(connection: socket.socket) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_KEEPIDLE"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)


def _fill(connection: socket.socket, buffer: memoryview) -> memoryview:
    rest = buffer
    while rest:
        if not (count := connection.recv_into(rest, 0, socket.MSG_WAITALL)):
            raise ConnectionError("the other side has closed the connection")
        rest = rest[count:]
    return buffer
