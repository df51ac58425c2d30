"""Garbage, oversized and unauthenticated messages, on every port that any process listens on."""

import random
import socket
import ssl
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import msgspec
import psutil
import pytest
import zmq

from bondchain.protocol.messages import Chores, Orders
from bondchain.runtime import keys, packets, stream, transfer
from bondchain.runtime.stream import FRAME_BYTES
from bondchain.runtime.wire import Network, Outbox
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.scene import Scene, scene

API_PORT, STORE_PORTS, STREAM_PORT = 7401, (7402, 7403, 7404), 7501
ZMTP_GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x01"
# If m1 obeyed this, it would drop the run, and ignore every real leader from then on.
COUP = Orders((2**40, 1), "m1-0", "127.0.0.1:9", 1.0, (), Chores((2**40, 1), 0, (), ("r1",)))

Address = tuple[str, int]


def listeners(cluster: Cluster) -> dict[Address, int]:
    processes = [process for machine in cluster.hosts for process in cluster.processes(machine)]
    return {
        tuple(connection.laddr): process.pid
        for process in processes
        for connection in process.net_connections("tcp")
        if connection.status == psutil.CONN_LISTEN
    }


def raw_garbage(draw: random.Random) -> Iterator[bytes]:
    yield b""
    yield from (draw.randbytes(size) for size in (1, 7, 64, 4096, 2**23))
    yield bytes(2**16)
    yield b"\x16\x03\x01\xff\xff" + draw.randbytes(300)  # The start of TLS.
    yield b"\x01\x00" + b"\xff" * 9 + draw.randbytes(300)  # ZeroMQ 1.0, which has no handshake.
    for mechanism in (b"NULL", b"PLAIN", b"CURVE"):
        greeting = ZMTP_GREETING + mechanism.ljust(52, b"\0")
        yield greeting + draw.randbytes(300)
        yield greeting + b"\x06" + (2**62).to_bytes(8) + draw.randbytes(300)  # A frame of 4 EiB.
    yield b"GET /" + b"a" * 2**20 + b" HTTP/1.1\r\nHost: x\r\n\r\n"
    yield b"POST /runs HTTP/1.1\r\nHost: x\r\nContent-Length: 99999999999999\r\n\r\n" + draw.randbytes(2**20)
    yield b"POST /runs HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
    yield b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + draw.randbytes(300)


def send_raw_garbage(address: Address, draw: random.Random) -> None:
    for garbage in raw_garbage(draw):
        with socket.create_connection(address, timeout=60) as link, suppress(OSError):
            link.settimeout(0.5)
            link.sendall(garbage)


def attempt_a_coup(address: Address, cluster: Cluster, context: zmq.Context) -> None:
    """With no key at all, and with a key of one's own and the cluster's public key."""
    head = msgspec.msgpack.encode(COUP)
    for has_key, kind in ((has_key, kind) for has_key in (False, True) for kind in (zmq.PUSH, zmq.DEALER)):
        with context.socket(kind) as link, link.get_monitor_socket() as monitor:
            link.linger = 0
            if has_key:
                link.curve_publickey, link.curve_secretkey = zmq.curve_keypair()
                link.curve_serverkey = keys.load_curve(cluster.config).public
            link.connect(f"tcp://{address[0]}:{address[1]}")
            with suppress(zmq.Again):  # It may have been turned away already.
                link.send(len(head).to_bytes(8) + head, zmq.DONTWAIT)
            while (
                event := int.from_bytes(monitor.recv_multipart()[0][:2], "little")
            ) != zmq.EVENT_DISCONNECTED:
                assert event != zmq.EVENT_HANDSHAKE_SUCCEEDED, f"{address} let a stranger in"
            link.disable_monitor()


def nonsense(draw: random.Random) -> list[list[bytes]]:
    """What another version of the software might send."""
    heads = [b"", draw.randbytes(200), msgspec.msgpack.encode({"type": "Orders"}), b"\x91" * 100_000]
    messages = [[len(head).to_bytes(8) + head] for head in heads]
    return [*messages, [b"\xff" * 8], [b"../../../keys/cluster.key", b"0"], [b"r1/input/x", b"-1", b""]]


def send_nonsense_with_the_key(address: Address, network: Network, draw: random.Random) -> None:
    with network.connect(zmq.PUSH, f"{address[0]}:{address[1]}") as link:
        for frames in nonsense(draw):
            link.send_multipart(frames)
        link.send(bytes(8 * FRAME_BYTES))
        link.linger = 2000


def attack_the_streams(address: Address, secret: bytes, strangers_secret: bytes, draw: random.Random) -> None:
    """Call with another cluster's key; and with this one's, send nonsense to each service."""
    where = f"{address[0]}:{address[1]}"
    for service in (packets.SERVICE, transfer.SERVICE, b"no such service"):
        with pytest.raises(ConnectionError):
            stream.call(strangers_secret, where, service, 60)
        for frames in nonsense(draw):
            link = stream.call(secret, where, service, 60)
            with link.socket:
                if service == transfer.SERVICE:
                    link.send(frames[0])
                    assert link.receive() == b""
                with suppress(OSError):  # It may have hung up already.
                    for frame in frames:
                        link.send(frame)
        link = stream.call(secret, where, service, 60)
        with link.socket, suppress(OSError):
            link.socket.sendall((8 * FRAME_BYTES).to_bytes(4) + bytes(8 * FRAME_BYTES))


def call_the_store_as_a_stranger(address: Address, stranger: Cluster) -> None:
    """With no certificate, and with that of another cluster."""
    for has_certificate in (False, True):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        if has_certificate:
            tls.load_cert_chain(*keys.load_tls(stranger.config, "store")[1:])
        everything = {"key": "AA==", "range_end": "AA=="}
        with pytest.raises(httpx.TransportError), httpx.Client(verify=tls, trust_env=False) as http:
            http.post(f"https://{address[0]}:{address[1]}/v3/kv/deleterange", json=everything)


def call_the_api_as_a_stranger(address: Address, run: str) -> None:
    for headers in ({}, {"Authorization": "Bearer wrong"}, {"Authorization": "Bearer " + "x" * 10_000}):
        with httpx.Client(headers=headers, timeout=60, trust_env=False) as http:
            for method, path in (
                ("POST", f"/runs/{run}/cancel"),
                ("PUT", "/machines/m0"),
                ("GET", f"/runs/{run}"),
            ):
                answer = http.request(
                    method, f"http://{address[0]}:{address[1]}{path}", json={"state": "draining"}
                )
                assert answer.status_code in (401, 503)  # Only the leader knows that a token is wrong.


def attack_every_port(s: Scene, stranger: Cluster) -> None:
    draw, network = random.Random(0), Network(keys.load_curve(s.cluster.config))
    with zmq.Context() as context:
        for address in listeners(s.cluster):
            send_raw_garbage(address, draw)
            if address[1] == API_PORT:
                call_the_api_as_a_stranger(address, s.run)
            elif address[1] in STORE_PORTS:
                call_the_store_as_a_stranger(address, stranger)
            elif address[1] == STREAM_PORT:
                attempt_a_coup(address, s.cluster, context)
                secret, strangers = (keys.load_curve(each.config).secret for each in (s.cluster, stranger))
                attack_the_streams(address, secret, strangers, draw)
            else:
                attempt_a_coup(address, s.cluster, context)
                send_nonsense_with_the_key(address, network, draw)


def test_garbage_on_every_port_changes_nothing_and_crashes_nothing(tmp_path: Path) -> None:
    (tmp_path / "stranger").mkdir()
    stranger = Cluster(tmp_path / "stranger", loopback_hosts(["c0", "c1", "c2"]), grace_s=10)
    with scene(tmp_path, coordinators=3) as s:
        s.save_at(40)
        expected = 3 * 5 + 2 * len(s.cluster.hosts)
        wait_for("every port to open", lambda: len(listeners(s.cluster)) >= expected)
        before = listeners(s.cluster)
        assert len(before) == expected, "a port that this test knows nothing of"
        s.allow(80)
        attack_every_port(s, stranger)
        s.save_at(80)
        assert listeners(s.cluster) == before
        assert all(machine["state"] == "serving" for machine in s.settled(s.operator.machines))
        assert s.finish()["counts"]["restarts"] == 0


def test_the_coup_would_succeed_with_the_clusters_key(tmp_path: Path) -> None:
    """So it is the key, and not the shape of the message, that keeps it out above."""
    with scene(tmp_path) as s:
        s.save_at(40)
        outbox = Outbox(Network(keys.load_curve(s.cluster.config)))
        outbox.send(f"{s.cluster.hosts['m1']}:7500", COUP)
        wait_for("m1 to obey", lambda: not (s.cluster.files("m1") / s.run).exists())
        s.cluster.kill(*s.cluster.hosts)
        s.cluster.record.add("fault", fault="coup", began=0, damages=["m1"])
        s.cluster.start(*s.cluster.hosts)
