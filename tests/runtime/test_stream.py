import socket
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


def test_a_greeting_that_was_overheard_is_not_enough(monkeypatch):
    (address, heard), greeting = listen(), stream._greeting
    monkeypatch.setattr(stream, "_greeting", lambda _, public: greeting(SECRET, public))
    caller = call(b"another key", address, b"record", 60)
    with caller.socket, pytest.raises(ConnectionError):
        caller.receive()
    assert heard.empty()


def test_silent_callers_block_nobody_and_are_sent_away(monkeypatch):
    monkeypatch.setattr(stream, "GREETING_S", 2.0)
    address, heard = listen()
    with socket.create_connection((HOST, int(address.rpartition(":")[2])), 60) as silent:
        silent.sendall(stream.MAGIC)
        caller = call(SECRET, address, b"record")
        with caller.socket:
            caller.send(b"one")
            assert heard.get(timeout=60) == b"one"
        assert silent.recv(1) == b""
