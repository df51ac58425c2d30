"""Copying files between machines. Copies have streams of their own, so sites never queue behind one.

They still share the links, on which those that nobody waits for give way: see precedence.py.
"""

import hmac
import socket
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import IO

from bondchain.mps.watch import Watch
from bondchain.protocol.files import WHOLE_NAME, size_of, unsynced_name
from bondchain.protocol.permits import permit_for
from bondchain.protocol.tasks import HeldFile
from bondchain.runtime.disk import CHUNK_BYTES, Disk, Fetch, FileSystem
from bondchain.runtime.net.precedence import INWARD, OUTWARD
from bondchain.runtime.net.slow_link import Wire
from bondchain.runtime.net.stream import (
    RECORD_BYTES,
    GuestLimit,
    Service,
    Stream,
    Trust,
    call,
    has_hung_up,
    received_bytes,
)
from bondchain.schemas.shards import content_of, digest_like

SERVICE = b"file"
PATIENCE_S = 5.0
SERVING_PATIENCE_S = 120.0  # For each frame. The fetcher's disk may be slow, but it may also be paused.
MOST_GUEST_STREAMS = 32  # Of one certificate. Each holds two chunks.

GivesWay = Callable[[str], bool]  # Of a file. It is asked for each chunk, since somebody may begin to wait.


def file_service(
    system: FileSystem,
    find_held: Callable[[str], HeldFile | None] = lambda _: None,
    wire: Wire | None = None,
    gives_way: GivesWay = lambda _: False,
) -> Service:
    """Answer each name with the file's bytes, and then an empty frame. If there are none, just with that.

    A name is followed by a space and its permit. Without the right one, there seems to be no such file.
    `wire` is the way out of a pretended link.
    """

    def serve(stream: Stream) -> None:
        def send(chunk: bytes) -> None:
            if gives_way(name):
                OUTWARD.give_way(len(chunk))
            if wire:
                wire.wait_for_copy(len(chunk))
            stream.send(chunk)

        stream.set_patience(SERVING_PATIENCE_S)
        # Our own machines are answered whatever they ask. Guests could fill the memory with long names.
        most_bytes = RECORD_BYTES if stream.peer.role == "guest" else CHUNK_BYTES
        while True:  # Until the fetcher hangs up, which is an OSError.
            name, _, permit = bytes(stream.receive(most_bytes)).decode(errors="replace").partition(" ")
            if _may_fetch(stream, name, permit):
                if held := find_held(name):
                    held.pour(send)
                else:
                    for frame in _checked_frames(system, name):
                        send(frame)
            stream.send(b"")

    return partial(GuestLimit(MOST_GUEST_STREAMS).serve, serve)


def _may_fetch(stream: Stream, name: str, permit: str) -> bool:
    expected = permit_for(stream.trust.permit_key, name)
    return stream.peer.role == "coordinator" or hmac.compare_digest(permit.encode(), expected.encode())


def _checked_frames(system: FileSystem, name: str) -> Iterator[bytes]:
    """A file is checked as it is sent, since a fetcher would not wait for gigabytes to be read first.

    The last frame of a damaged file is withheld, and the file is set aside. Whoever fetches checks too.
    """
    if not WHOLE_NAME.fullmatch(name):
        return
    digest, lacking_bytes = digest_like(name), size_of(name)
    with suppress(OSError), _open(system, name) as file:
        while chunk := file.read(CHUNK_BYTES):
            digest.update(chunk)
            lacking_bytes -= len(chunk)
            if lacking_bytes <= 0:
                break
            yield chunk
        if not (lacking_bytes or file.read(1)) and content_of(name).startswith(digest.hexdigest()):
            yield from filter(None, [chunk])
            return
    with suppress(OSError):
        Disk(system).open(name).close()


def _open(system: FileSystem, name: str) -> IO[bytes]:
    """A shard that waits for the disk is read from the page cache. It may get its name at any moment."""
    for each in name, unsynced_name(name):
        with suppress(FileNotFoundError):
            return system.open(each)
    return system.open(name)


def fetch_file(trust: Trust, address: str, name: str, permit: str = "") -> Iterator[bytes]:
    stream = call(trust, address, SERVICE, PATIENCE_S)
    with stream.socket:
        yield from _ask_for(stream, address, name, permit)


class FetchStreams:
    """Fetches files for tasks, whose watches count the bytes and can call a fetch off.

    On a slow link one frame may take minutes, so both are done at the socket, by another thread.
    """

    def __init__(self, trust: Trust, wire: Wire | None = None, gives_way: GivesWay = lambda _: False) -> None:
        """`wire` is the way in of a pretended link."""
        self._trust, self._wire, self._gives_way = trust, wire, gives_way
        self._lock, self._of_thread = threading.Lock(), threading.local()
        self._open: dict[socket.socket, tuple[Watch, int]] = {}  # With the bytes of each one's handshake.

    def use_watch(self, watch: Watch) -> None:
        """For this thread's next fetch."""
        self._of_thread.watch = watch

    def fetch(self, address: str, name: str, permit: str) -> Iterator[bytes]:
        stream = call(self._trust, address, SERVICE, PATIENCE_S)
        with stream.socket as connection:
            with self._lock:
                self._open[connection] = self._of_thread.watch, received_bytes(connection)
            try:
                for chunk in _ask_for(stream, address, name, permit):
                    if self._gives_way(name):  # TCP then holds the source back.
                        INWARD.give_way(len(chunk))
                    if self._wire:
                        self._wire.wait_for_copy(len(chunk))
                    yield chunk
            finally:
                with self._lock:
                    self._count(connection)
                    del self._open[connection]

    def tick(self) -> None:
        with self._lock:
            for connection, (watch, _) in self._open.items():
                self._count(connection)
                if watch.is_stopped:
                    with suppress(OSError):
                        connection.shutdown(socket.SHUT_RDWR)

    def _count(self, connection: socket.socket) -> None:
        watch, handshake_bytes = self._open[connection]
        watch.term_count = received_bytes(connection) - handshake_bytes


class WatchedFetches:
    """Fetches files, and tells whether any waits for its source. The rest of their time is the disk's."""

    def __init__(self, fetch: Fetch) -> None:
        self._fetch = fetch
        self._waiting: set[int] = set()  # Threads.
        self._has_received = False

    def fetch(self, address: str, name: str, permit: str) -> Iterator[bytes]:
        self._waiting.add(thread := threading.get_ident())
        try:
            for chunk in self._fetch(address, name, permit):
                self._has_received = True
                self._waiting.discard(thread)
                yield chunk
                self._waiting.add(thread)
        finally:
            self._waiting.discard(thread)

    def is_receiving(self) -> bool:
        """Now, or at any time since the last call."""
        has_received, self._has_received = self._has_received, False
        return has_received or bool(self._waiting)


class Fetcher:
    """Fetches many files, such as the points of a series. Several threads may use it until it is closed.

    A handshake costs far more than a small file, so a stream serves for one file after another.
    """

    def __init__(self, trust: Trust) -> None:
        self._trust, self._lock = trust, threading.Lock()
        self._idle: dict[str, list[Stream]] = defaultdict(list)
        self.failed: set[str] = set()  # Addresses. To wait for one at every file might take hours.

    def fetch(self, address: str, name: str, permit: str = "") -> Iterator[bytes]:
        stream = None
        try:
            stream = self._idle_stream(address) or call(self._trust, address, SERVICE, PATIENCE_S)
            yield from _ask_for(stream, address, name, permit)
            if stream.receive(CHUNK_BYTES):
                raise ConnectionError(f"{address} sends more than the name says")
            with self._lock:
                self._idle[address].append(stream)
            stream = None
        except OSError:
            self.failed.add(address)
            raise
        finally:
            if stream:
                stream.socket.close()

    def close(self) -> None:
        for streams in self._idle.values():
            for stream in streams:
                stream.socket.close()

    def _idle_stream(self, address: str) -> Stream | None:
        with self._lock:
            while self._idle[address]:
                if not has_hung_up((stream := self._idle[address].pop()).socket):
                    return stream
                stream.socket.close()
        return None


def _ask_for(stream: Stream, address: str, name: str, permit: str) -> Iterator[bytes]:
    lacking_bytes = size_of(name)
    stream.send(f"{name} {permit}".encode())
    while lacking_bytes > 0:
        if not (data := stream.receive(CHUNK_BYTES)):
            raise FileNotFoundError(f"{address} does not have it")
        lacking_bytes -= len(data)
        yield bytes(data)
