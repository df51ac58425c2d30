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

from bondchain.config import keys
from bondchain.protocol.messages import FileOrders, Identity, Message, Orders, Report
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.runtime.net import copying, peers, stream
from bondchain.runtime.net.encoding import FrameWriter
from bondchain.runtime.net.stream import Trust
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.harm.flood import VICTIMS_FILES, flood
from tests.faults.scene import Scene, scene
from tests.trusts import impostor

COORDINATOR_PORT, API_PORT, STORE_PORTS = 7400, 7401, (7402, 7403, 7404)
ZMTP_GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x01"

Address = tuple[str, int]


def coup(run: str) -> Orders:
    """If m1 obeyed this, it would drop the run, and ignore every real leader from then on."""
    return Orders((2**40, 1), "m1-0", "127.0.0.1:9", 1.0, (), FileOrders((2**40, 1), 0, (), (run,)))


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


def trust_of(cluster: Cluster, machine: str) -> Trust:
    return Trust(keys.load_credentials(cluster.config, cluster.config.machine(machine)))


def send(trust: Trust, address: Address, message: Message) -> None:
    """Returns once the other side has dealt with it, and has hung up."""
    link = stream.call(trust, f"{address[0]}:{address[1]}", peers.SERVICE, 60)
    with link.socket, suppress(OSError):
        link.write(FrameWriter().pieces(message)[0])
        link.socket.shutdown(socket.SHUT_WR)
        link.receive()


def attempt_a_coup(address: Address, cluster: Cluster, run: str) -> None:
    """With no certificate, with one of another authority, and with that of a mere node."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    with (
        tls.wrap_socket(socket.create_connection(address, 60)) as link,
        pytest.raises((ssl.SSLError, ConnectionError)),
    ):
        link.sendall(stream.frame(peers.SERVICE))
        link.sendall(FrameWriter().pieces(coup(run))[0])
        link.recv(1)
    authority = keys.load_credentials(cluster.config, cluster.config.machine("m0"))
    with suppress(ConnectionError):  # It may have been turned away already.
        send(impostor("c0", believing=authority), address, coup(run))
    with suppress(ConnectionError):  # One who is let in is waited for, and that ends in a TimeoutError.
        where = f"{address[0]}:{address[1]}"
        link = stream.call(impostor("c0", believing=authority), where, peers.SERVICE, 60)
        with link.socket:
            link.receive()
            pytest.fail(f"{address} let a stranger in")
    send(trust_of(cluster, "m0"), address, coup(run))


def claim_a_later_term(address: Address, cluster: Cluster) -> None:
    """A leader that believed it would stop for good. The node may report, but the term is made up."""
    who = Identity("m0-9", 1, "m0", "127.0.0.1:9", "127.0.0.1:9", 0, 0, "", data_dir=str(cluster.files("m0")))
    send(
        trust_of(cluster, "m0"), address, Report(who, 1, (2**40, 1), (), None, NO_TIMINGS, 0.0, False, 0, "")
    )


def nonsense(draw: random.Random) -> list[list[bytes]]:
    """What another version of the software might send."""
    site = {"index": 0, "tensor": [[1, 2, 1], b"", ["(,)f8", [1], None]]}
    sites = {"type": "SiteBatch", "tracked_sites": [{"site": site}]}
    bad_packet = {"type": "Envelope", "packet": {"payload": sites}}
    heads = [
        b"",
        draw.randbytes(200),
        b"\x91" * 100_000,
        *map(msgspec.msgpack.encode, ({"type": "Orders"}, bad_packet)),
    ]
    names = [[b"../../../keys/authority.pem", b"0"], [b"r1/input/x", b"-1", b""]]
    return [*([head] for head in heads), [b"\xff" * 8], *names]


def attack_the_services(address: Address, trust: Trust, strangers: Trust, draw: random.Random) -> None:
    """Call with another cluster's certificate; and with this one's, send nonsense to each service."""
    where = f"{address[0]}:{address[1]}"
    for service in (peers.SERVICE, copying.SERVICE, b"no such service"):
        with pytest.raises(ConnectionError):
            stream.call(strangers, where, service, 60)
        for frames in nonsense(draw):
            link = stream.call(trust, where, service, 60)
            with link.socket:
                if service == copying.SERVICE and address[1] != COORDINATOR_PORT:
                    link.send(frames[0])
                    assert link.receive() == b""
                with suppress(OSError):  # It may have hung up already.
                    for frame in frames:
                        link.send(frame)
        for oversized in (b"\xff" * 8, stream.frame(bytes(2**21))):
            link = stream.call(trust, where, service, 60)
            with link.socket, suppress(OSError):
                link.write(memoryview(oversized))
        link = stream.call(trust, where, service, 60)
        with link.socket, suppress(OSError):
            link.socket.sendall(bytes(2**21))  # Not TLS at all.


def call_the_store_as_a_stranger(address: Address, stranger: Cluster, cluster: Cluster) -> None:
    """With no certificate, with that of another cluster's store, and with that of one of our machines."""
    keys.generate(cluster.config, [cluster.config.machine("m0")])
    ours = [cluster.config.keys_dir / "machine-m0.pem"]
    for files in ([], keys.load_tls(stranger.config, "store")[1:], ours):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        if files:
            tls.load_cert_chain(*files)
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
    draw = random.Random(0)
    for address in listeners(s.cluster):
        send_raw_garbage(address, draw)
        if address[1] == API_PORT:
            call_the_api_as_a_stranger(address, s.run)
        elif address[1] in STORE_PORTS:
            call_the_store_as_a_stranger(address, stranger, s.cluster)
        else:
            attempt_a_coup(address, s.cluster, s.run)
            claim_a_later_term(address, s.cluster)
            attack_the_services(address, trust_of(s.cluster, "c0"), trust_of(stranger, "c0"), draw)


def test_garbage_on_every_port_changes_nothing_and_crashes_nothing(tmp_path: Path) -> None:
    (tmp_path / "stranger").mkdir()
    stranger = Cluster(tmp_path / "stranger", loopback_hosts(["c0", "c1", "c2"]), grace_s=10)
    with scene(tmp_path, coordinators=3) as s:
        s.save_at(40)
        expected = 3 * 5 + len(s.cluster.hosts)
        wait_for("every port to open", lambda: len(listeners(s.cluster)) >= expected)
        before = listeners(s.cluster)
        assert len(before) == expected, "a port that this test knows nothing of"
        s.allow(80)
        attack_every_port(s, stranger)
        s.save_at(80)
        assert listeners(s.cluster) == before
        assert all(machine["state"] == "serving" for machine in s.settled(s.operator.machines))
        assert s.finish()["counts"]["restarts"] == 0


def test_a_flood_of_connections_stops_no_checkpoint_and_no_process(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        s.save_at(40)
        before = listeners(s.cluster)
        flooded = {address: pid for address, pid in before.items() if address[1] != API_PORT}
        with flood(list(flooded), list(map(psutil.Process, set(flooded.values())))):
            s.save_at(80)  # Each copy of a shard needs a new connection.
            assert all(psutil.Process(pid).num_fds() < VICTIMS_FILES // 2 for pid in flooded.values())
        assert listeners(s.cluster) == before
        assert s.finish()["counts"]["restarts"] == 0


def test_the_coup_would_succeed_with_a_coordinators_certificate(tmp_path: Path) -> None:
    """So it is the certificate, and not the shape of the message, that keeps it out above."""
    with scene(tmp_path) as s:
        s.save_at(40)
        send(trust_of(s.cluster, "c0"), (s.cluster.hosts["m1"], 7500), coup(s.run))
        wait_for("m1 to obey", lambda: not (s.cluster.files("m1") / s.run).exists())
        s.cluster.kill(*s.cluster.hosts)
        s.cluster.record.add("fault", fault="coup", began=0, damages=["m1"])
        s.cluster.start(*s.cluster.hosts)
