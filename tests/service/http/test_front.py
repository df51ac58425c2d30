"""A coordinator's front answers for it only what is true, and neither of the two outlives the other."""

import asyncio
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from unittest.mock import Mock

import httpx
import psutil
import pytest

from bondchain.service.http import front
from bondchain.service.http.link import BeginCall, BodyPiece, CallTaken, FrontLink, ToCoordinator
from bondchain.service.http.pulse import Pulse
from tests.etcd_cluster import eventually
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.service.clusters import bell, one_host, submission

# At a word on its input, one call takes its interpreter and computes for ever.
SPINNING_LEADER = """
import collections, itertools, pathlib, sys, threading
from bondchain.config.cluster import Config
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.service.server import run_coordinator

def spin():
    sys.stdin.readline()
    collections.deque(itertools.repeat(0), 0)

def run(process, notice, run=CoordinatorProcess.run):
    threading.Thread(target=spin, daemon=True).start()
    run(process, notice)

CoordinatorProcess.run = run
run_coordinator(Config.load(pathlib.Path(sys.argv[1])), "c0")
"""


def health(url: str, within_s: float = 5.0) -> dict | None:
    with suppress(httpx.HTTPError):
        return httpx.get(f"{url}/health", timeout=within_s, trust_env=False).json()
    return None


def has_ended(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    return True


def test_health_does_not_wait_for_the_interpreter_and_claims_the_lead_no_longer_than_the_lease(tmp_path):
    (url,) = Cluster(tmp_path, loopback_hosts(["c0", "m0"]), 1.0).servers
    script = [sys.executable, "-c", SPINNING_LEADER, tmp_path / "cluster.toml"]
    with subprocess.Popen(["setpriv", "--pdeathsig=KILL", *script], stdin=subprocess.PIPE) as leader:
        try:
            wait_for("a leader", lambda: health(url) == {"leading": True})
            leader.stdin.write(b"\n")
            leader.stdin.flush()
            wait_for("the end of its lease", lambda: health(url) == {"leading": False}, 60)
        finally:
            leader.kill()


def test_the_front_of_a_frozen_coordinator_is_silent_and_loses_no_call(tmp_path):
    with one_host(tmp_path) as cluster:
        user, (coordinator, _) = cluster.user(), cluster.coordinator_and_front()
        coordinator.suspend()
        try:
            eventually(lambda: health(cluster.urls[0], 1.0) is None)
            link = cluster.connect("GET /openapi.json HTTP/1.1\r\nHost: x\r\n\r\n")
            assert health(cluster.urls[0], 1.0) is None
        finally:
            coordinator.resume()
        with link:
            assert link.recv(12) == b"HTTP/1.1 200"
        assert user.client.wait(user.client.submit(bell(tmp_path), submission())).gate_count == 1
        assert cluster.coordinator_and_front()[0] == coordinator


@pytest.mark.parametrize(
    ("victim", "number"), [(0, signal.SIGKILL), (1, signal.SIGKILL), (1, signal.SIGSTOP)]
)
def test_the_loss_of_either_process_ends_both_and_they_come_back(tmp_path, victim, number):
    with one_host(tmp_path) as cluster:
        client, both = cluster.user().client, cluster.coordinator_and_front()
        run = client.submit(bell(tmp_path), submission())
        both[victim].send_signal(number)
        eventually(lambda: all(map(has_ended, both)))
        assert client.wait(run).gate_count == 1
        assert "cannot listen" not in (tmp_path / "log").read_text()


def test_calls_that_wait_in_the_front_are_forgotten_with_their_clients_and_token_holders_pass_strangers():
    def call(of: front.Front, path: str, token: bytes = b"") -> Mock:
        connection = Mock(is_lost=asyncio.get_running_loop().create_future(), first_ticket=1)
        scope = {"state": {"connection": connection}, "method": "GET", "path": path, "query_string": b""}
        scope["headers"] = [(b"authorization", token)]
        connection.task = asyncio.create_task(of.serve(scope, Mock(), Mock()))
        return connection

    async def play(ours: socket.socket, theirs: socket.socket) -> list[str]:
        frames, serving = asyncio.Queue(), front.Front(theirs, Pulse())
        link = FrontLink(ours, ToCoordinator, frames.put_nowait)
        serving._remember(front.sha256(b"known").digest(), "ada")
        strangers = [call(serving, "/taken") for _ in range(front.UNTAKEN_OF_STRANGERS)]
        leaver, stayer = call(serving, "/left"), call(serving, "/stayed")
        holder = call(serving, "/holder", b"known")
        begun: list[BeginCall] = [await frames.get() for _ in range(len(strangers) + 1)]
        holder.recognise.assert_called_once_with("ada")
        leaver.is_lost.set_result(None)
        await leaver.task
        link.send(CallTaken(begun[0].call))
        begun.append(await frames.get())
        assert not stayer.task.done()
        return [each.path for each in begun[len(strangers) :]]

    with ExitStack() as stack:
        assert asyncio.run(play(*map(stack.enter_context, socket.socketpair()))) == ["/holder", "/stayed"]


def test_a_link_loses_no_frame_to_a_full_socket_or_a_lack_of_memory():
    sent = [
        BodyPiece(number, bytes([number]) * size, False) for number, size in enumerate([0, 2**22, 5, 2**17])
    ]

    async def play(ours: socket.socket, theirs: socket.socket) -> list[BodyPiece]:
        arrived, refused = asyncio.Queue(), set()

        def handle(frame: BodyPiece) -> None:
            if frame.call not in refused:
                refused.add(frame.call)
                raise MemoryError
            arrived.put_nowait(frame)

        sender, _ = FrontLink(ours, BodyPiece, pytest.fail), FrontLink(theirs, BodyPiece, handle)
        for each in sent:
            sender.send(each)
        return [await asyncio.wait_for(arrived.get(), 60) for _ in sent]

    with ExitStack() as stack:
        assert asyncio.run(play(*map(stack.enter_context, socket.socketpair()))) == sent
