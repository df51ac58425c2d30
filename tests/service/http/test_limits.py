"""A coordinator that is asked faster than it can answer still answers some in time."""

import asyncio
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
import uvicorn
from starlette.responses import Response

from bondchain.config.keys import load_tls
from bondchain.readout.request import Request
from bondchain.service.http import limits
from bondchain.service.http.connections import HttpListener
from tests.faults.cluster import Cluster, loopback_hosts
from tests.service.clusters import one_host, submission

FETCHES = 24


def hello() -> bytes:
    """What a client sends first."""
    sent = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="x").do_handshake()
    return sent.read()


def handshakes_in_order(tmp_path, callers: int, leavers: int) -> list[int]:
    """All have called before the listener starts, and the last `leavers` have given up."""
    tls = load_tls(Cluster(tmp_path, loopback_hosts(["c0", "c1", "c2"]), 1.0).config, "api")
    settings = uvicorn.Config(Response(), ssl_certfile=tls.certificate, ssl_keyfile=tls.key, log_config=None)
    answered = []

    async def listen_for_answer(number: int, link: socket.socket) -> None:
        link.setblocking(False)
        with suppress(ConnectionError):
            if await asyncio.get_running_loop().sock_recv(link, 1):
                answered.append(number)

    async def serve_all(listening: socket.socket, links: list[socket.socket]) -> None:
        serving = asyncio.create_task(HttpListener(settings).serve(listening))
        await asyncio.gather(*(listen_for_answer(number, link) for number, link in enumerate(links)))
        serving.cancel()

    with ExitStack() as stack:
        listening = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        address = listening.getsockname()
        links = [stack.enter_context(socket.create_connection(address)) for _ in range(callers)]
        for link in links:
            link.sendall(hello())
        for link in links[callers - leavers :]:
            link.shutdown(socket.SHUT_WR)  # To the listener it looks closed, but we would see an answer.
        asyncio.run(serve_all(listening, links))
    return answered


def test_handshakes_go_to_the_newest_who_are_still_there(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "OVERDUE_S", 1e9)
    assert handshakes_in_order(tmp_path, callers=8, leavers=3) == [4, 3, 2, 1, 0]


def test_those_who_have_waited_long_go_first(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "OVERDUE_S", -1.0)
    assert handshakes_in_order(tmp_path, callers=4, leavers=0) == [0, 1, 2, 3]


def test_those_who_ask_during_a_look_up_share_the_next_and_its_failure_ends_nothing():
    batches, has_begun, may_end = [], threading.Event(), threading.Event()

    def look_up(keys: list[str]) -> dict[str, str]:
        batches.append(keys)
        has_begun.set()
        may_end.wait()
        if "bad" in keys:
            raise ValueError
        return {key: key.upper() for key in keys}

    async def ask() -> None:
        shared = limits.Batches(look_up)
        first = asyncio.create_task(shared.get("bad"))
        await asyncio.to_thread(has_begun.wait)
        others = asyncio.gather(*map(shared.get, "abca"))
        await asyncio.sleep(0)
        may_end.set()
        assert await others == list("ABCA")
        with pytest.raises(ValueError):
            await first
        assert await shared.get("a") == "A"

    asyncio.run(ask())
    assert batches == [["bad"], ["a", "b", "c"], ["a"]]


def test_a_flood_of_fetches_takes_the_memory_of_a_few_and_holds_up_only_its_sender(tmp_path):
    (circuit := tmp_path / "wide.qasm").write_text(
        'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[64];\nh q;\n'
    )
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster, ExitStack() as stack:
        hog = cluster.user()
        run = hog.client.submit(circuit, submission(max_bond=1, request=Request(shots=2**18)))
        at_rest_bytes = cluster.peak_bytes()
        hog.client.wait(run)
        one_fetch_bytes = cluster.peak_bytes() - at_rest_bytes

        with ThreadPoolExecutor(FETCHES) as pool:
            digests = pool.map(lambda _: hash(hog.http.get(f"/runs/{run}/result").content), range(FETCHES))
        assert len(set(digests)) == 1

        never_read = (
            f"GET /runs/{run}/result HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {hog.token}\r\n\r\n"
        )
        links = [stack.enter_context(cluster.connect(never_read)) for _ in range(FETCHES)]
        assert links[0].recv(12) == b"HTTP/1.1 200"
        assert len(cluster.operator.result(run).plain_samples) == 2**18
        assert cluster.peak_bytes() - at_rest_bytes < 5 * one_fetch_bytes

        stack.close()
        assert len(hog.client.result(run).plain_samples) == 2**18
