import os
import socket
import ssl
import threading
from contextlib import ExitStack, suppress
from datetime import UTC, datetime, timedelta
from queue import SimpleQueue

import pytest

from bondchain.config import certificates
from bondchain.runtime.net import stream
from bondchain.runtime.net.stream import RECORD_BYTES, HandshakeError, Stream, StreamListener, Trust, call
from tests.trusts import impostor, trust_of

HOST, BROKEN = "127.0.0.1", "the connection is closed, or its bytes were altered"


def listen(trust: Trust | None = None) -> tuple[str, SimpleQueue]:
    """A listener that passes on each frame that it gets, and then why its stream ended."""
    listener, heard = StreamListener(trust or trust_of("m0"), HOST, HOST, 0), SimpleQueue()

    def record(caller: Stream) -> None:
        try:
            while True:
                heard.put(bytes(caller.receive(2**25)))
        except OSError as error:
            heard.put(str(error))

    listener.start({b"record": record})
    return listener.address, heard


def connect(address: str) -> socket.socket:
    return socket.create_connection((HOST, int(address.rpartition(":")[2])), 60)


def is_sent_away(link: socket.socket) -> bool:
    with suppress(ConnectionError):
        return link.recv(1) == b""
    return True


def is_heard(trust: Trust, address: str, heard: SimpleQueue) -> bool:
    with suppress(OSError):
        caller = call(trust, address, b"record", 60)
        with caller.socket:
            caller.send(b"one")
            caller.socket.shutdown(socket.SHUT_WR)
            caller.receive()  # It ends once the listener has hung up too.
    return not heard.empty() and heard.get() == b"one"


def test_frames_of_any_size_arrive_and_each_side_knows_the_other():
    address, heard = listen()
    caller = call(trust_of("m1"), address, b"record")
    frames = [
        bytes([size % 251]) * size for size in (0, 1, *range(RECORD_BYTES - 9, RECORD_BYTES + 2), 10**7)
    ]
    with caller.socket:
        for data in frames:
            caller.send(data)
        assert [heard.get(timeout=60) for _ in frames] == frames
        assert caller.peer[:3] == ("m0", "node", "")


def test_a_large_frame_takes_a_few_turns_of_the_interpreter(monkeypatch):
    """This also shows that pyOpenSSL's private name still means what we take it for."""
    (address, heard), calls, move = listen(), [], stream._move
    monkeypatch.setattr(stream, "_move", lambda *arguments: calls.append(1) or move(*arguments))
    caller = call(trust_of("m1"), address, b"record", 60)
    with caller.socket:
        caller.send(bytes(1000 * RECORD_BYTES))
        assert len(heard.get(timeout=60)) == 1000 * RECORD_BYTES and len(calls) < 10


@pytest.mark.parametrize("attack", ["altered", "replayed", "skipped", "from another stream"])
def test_a_record_cannot_be_read_and_meddling_ends_the_stream(attack):
    address, heard = listen()
    caller, other = (call(trust_of("m1"), address, b"record") for _ in range(2))

    def overhear(sender: Stream, data: bytes) -> bytes:
        """What it would put on the wire. For a moment its descriptor leads to us instead."""
        (ours, theirs), real = socket.socketpair(), sender.socket.dup()
        with ours, theirs, real:
            os.dup2(theirs.fileno(), sender.socket.fileno())
            sender.send(data)
            os.dup2(real.fileno(), sender.socket.fileno())
            return ours.recv(1000)

    first, second, third = (overhear(caller, data) for data in (b"a secret", b"a secret", b"six"))
    assert b"a secret" not in first and first != second
    overhear(other, b"a secret")
    forged = {
        "altered": second[:9] + bytes([second[9] ^ 1]) + second[10:],
        "replayed": first,
        "skipped": third,
        "from another stream": overhear(other, b"a secret"),
    }
    with caller.socket, other.socket:
        caller.socket.sendall(first + forged[attack])
        assert [heard.get(timeout=60) for _ in range(2)] == [b"a secret", BROKEN]


def test_a_frame_that_is_too_long_ends_the_stream():
    address, heard = listen()
    caller = call(trust_of("m1"), address, b"record")
    with caller.socket:
        caller.write(memoryview((2**25 + 1).to_bytes(8)))
        assert heard.get(timeout=60) == "a frame has the wrong length"


def test_another_authoritys_certificate_is_refused_both_ways():
    assert is_heard(trust_of("m1"), *listen())
    assert not is_heard(impostor("m1"), *listen())
    with pytest.raises(HandshakeError, match="verify failed"):
        call(trust_of("m1"), listen(impostor("m0"))[0], b"record")


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_caller_with_no_certificate_earns_no_thread(version, monkeypatch):
    (address, _), served = listen(), threading.Event()
    monkeypatch.setattr(stream._Acceptor, "_serve", lambda *_: served.set())
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode, tls.maximum_version = False, ssl.CERT_NONE, version
    with pytest.raises((ssl.SSLError, ConnectionError)), tls.wrap_socket(connect(address)) as link:
        link.recv(1)
    assert not served.is_set()


@pytest.mark.parametrize(("years_ahead", "is_accepted"), [(-21, False), (-1, True), (1, True), (10, True)])
def test_a_wrong_clock_shuts_nobody_out_but_expiry_does(years_ahead, is_accepted, monkeypatch):
    """The certificate is made where the date is wrong, which is the same as its being read there."""

    class WrongDate(datetime):
        @staticmethod
        def now(_: object) -> datetime:
            return datetime.now(UTC) + timedelta(days=365 * years_ahead)

    address, heard = listen()
    monkeypatch.setattr(certificates, "datetime", WrongDate)
    assert is_heard(trust_of("m1"), address, heard) == is_accepted


def test_revoking_ends_open_streams_and_bars_new_ones_both_ways():
    address, heard = listen(ours := trust_of("m0"))
    caller = call(trust_of("m1"), address, b"record")
    with caller.socket:
        caller.send(b"one")
        assert heard.get(timeout=60) == b"one"
        ours.revoked = frozenset(["m1"])
        caller.send(b"two")
        assert heard.get(timeout=60) == "m1 is revoked"
    assert not is_heard(trust_of("m1"), address, heard)
    with pytest.raises(ConnectionError, match="revoked"):
        call(ours, listen(trust_of("m1"))[0], b"record")


def test_strangers_hold_only_so_many_sockets_and_keep_nobody_out(monkeypatch):
    monkeypatch.setattr(stream, "MOST_UNKNOWN_CALLERS", 8)
    monkeypatch.setattr(stream, "GREETING_S", 3600.0)
    address, heard = listen()
    with ExitStack() as stack:
        flood = [stack.enter_context(connect(address)) for _ in range(40)]
        assert all(map(is_sent_away, flood[:-8]))
        assert is_heard(trust_of("m1"), address, heard)


def test_silent_callers_block_nobody_and_are_sent_away(monkeypatch):
    monkeypatch.setattr(stream, "GREETING_S", 2.0)
    address, heard = listen()
    with connect(address) as silent:
        silent.sendall(b"\x16\x03\x01")  # The start of TLS.
        assert is_heard(trust_of("m1"), address, heard)
        assert silent.recv(1) == b""
