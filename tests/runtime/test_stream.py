import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from queue import SimpleQueue

import pytest

from bondchain.runtime import stream
from bondchain.runtime.stream import FRAME_BYTES, Listener, Stream, call

HOST, SECRET = "127.0.0.1", b"the cluster's key"


def listen() -> tuple[str, SimpleQueue]:
    """A listener that passes on each frame that it opens, and then why its stream ended."""
    listener, heard = Listener(SECRET, HOST, HOST, 0), SimpleQueue()

    def record(caller: Stream) -> None:
        try:
            while True:
                heard.put(caller.receive())
        except OSError as error:
            heard.put(str(error))

    listener.start({b"record": record})
    return listener.address, heard


def test_frames_arrive_and_cannot_be_read_on_the_way():
    address, heard = listen()
    caller, text = call(SECRET, address, b"record"), b"a secret" * (FRAME_BYTES // 8)
    with caller.socket:
        sealed = [bytes(caller.seal(data)) for data in (text, text, b"")]
        assert b"a secret" not in sealed[0] and sealed[0][4:100] != sealed[1][4:100]
        caller.socket.sendall(b"".join(sealed))
        assert [heard.get(timeout=60) for _ in range(3)] == [text, text, b""]


@pytest.mark.parametrize("attack", ["altered", "replayed", "skipped", "from another stream", "too long"])
def test_a_frame_that_was_meddled_with_ends_the_stream(attack):
    address, heard = listen()
    caller, other = call(SECRET, address, b"record"), call(SECRET, address, b"record")
    first, second, third = (bytes(caller.seal(data)) for data in (b"one", b"two", b"six"))
    other.seal(b"one")
    forged = {
        "altered": second[:5] + bytes([second[5] ^ 1]) + second[6:],
        "replayed": first,
        "skipped": third,
        "from another stream": bytes(other.seal(b"two")),
        "too long": (FRAME_BYTES + 1).to_bytes(4),
    }
    with caller.socket, other.socket:
        caller.socket.sendall(first + forged[attack])
        assert heard.get(timeout=60) == b"one"
        assert heard.get(timeout=60) in ("a frame is forged or damaged", "a frame is too long")


def test_a_stranger_gets_no_answer():
    with pytest.raises(ConnectionError):
        call(b"another key", listen()[0], b"record")


def connect(address: str) -> socket.socket:
    return socket.create_connection((HOST, int(address.rpartition(":")[2])), 60)


def is_sent_away(link: socket.socket) -> bool:
    with suppress(ConnectionError):
        return link.recv(1) == b""
    return True


@pytest.mark.parametrize("attack", ["replayed", "reflected"])
def test_a_handshake_that_was_overheard_earns_no_thread(attack, monkeypatch):
    (address, _), served = listen(), threading.Event()
    monkeypatch.setattr(Listener, "_serve", lambda _, link, *keys: (served.set(), link.close()))
    public = bytes(range(32))
    overheard = stream._confirmation(SECRET, public, bytes(range(1, 33)))
    with connect(address) as link:
        link.sendall(stream._greeting(SECRET, public))
        answer = link.recv(64)
        link.sendall(overheard if attack == "replayed" else answer[32:])
        assert len(answer) == 64 and is_sent_away(link) and not served.is_set()


@pytest.mark.parametrize("attack", ["another key", "replayed", "reflected"])
def test_a_caller_tells_an_impostor_nothing(attack):
    with socket.create_server((HOST, 0)) as impostor, ThreadPoolExecutor() as threads:
        calling = threads.submit(call, SECRET, f"{HOST}:{impostor.getsockname()[1]}", b"record", 60)
        with impostor.accept()[0] as link:
            greeting, public = link.recv(100)[len(stream.MAGIC) :], bytes(range(32))
            answers = {
                "another key": stream._answer(b"another key", greeting[:32], public),
                "replayed": stream._answer(SECRET, bytes(range(1, 33)), public),
                "reflected": greeting,
            }
            link.sendall(answers[attack])
            with pytest.raises(ConnectionError, match="does not hold the cluster's key"):
                calling.result()
            assert is_sent_away(link)


def test_strangers_hold_only_so_many_sockets_and_keep_nobody_out(monkeypatch):
    monkeypatch.setattr(stream, "MOST_STRANGERS", 8)
    monkeypatch.setattr(stream, "GREETING_S", 3600.0)
    address, heard = listen()
    with ExitStack() as stack:
        flood = [stack.enter_context(connect(address)) for _ in range(40)]
        assert all(map(is_sent_away, flood[:-8]))
        caller = call(SECRET, address, b"record", 60)
        with caller.socket:
            caller.send(b"one")
            assert heard.get(timeout=60) == b"one"


def test_silent_callers_block_nobody_and_are_sent_away(monkeypatch):
    monkeypatch.setattr(stream, "GREETING_S", 2.0)
    address, heard = listen()
    with connect(address) as silent:
        silent.sendall(stream.MAGIC)
        caller = call(SECRET, address, b"record")
        with caller.socket:
            caller.send(b"one")
            assert heard.get(timeout=60) == b"one"
        assert silent.recv(1) == b""
