"""Nobody can take all of the API's connections, or hold one without using it."""

import resource
import socket
from contextlib import ExitStack, suppress

import psutil
import pytest

from bondchain.launch import one_host as local
from tests.etcd_cluster import eventually
from tests.service.clusters import bell, one_host, submission

MOST_FILES = 512  # That the coordinator may open. Each flood is larger.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with ExitStack() as stack:
        cluster = stack.enter_context(one_host(tmp_path_factory.mktemp("connections"), nodes=1, machines=1))
        first = coordinator(cluster)
        first.parent().rlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))
        first.kill()  # Its successor starts under the limit.
        cluster.operator.queue()
        yield cluster


def coordinator(cluster) -> psutil.Process:
    (pid,) = [each.pid for each in local.processes(cluster.folder) if each.role == "coordinator"]
    return psutil.Process(pid)


def request(path: str, token: str) -> str:
    return f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"


def is_closed(link: socket.socket) -> bool:
    link.setblocking(False)
    with suppress(BlockingIOError), suppress(ConnectionError):
        while link.recv(2**16):
            pass
    try:
        return link.recv(1) == b""
    except OSError as error:
        return not isinstance(error, BlockingIOError)


@pytest.mark.parametrize("has_token", [False, True])
def test_a_flood_of_connections_displaces_only_its_own(cluster, tmp_path, has_token):
    ada, hog = cluster.user(), cluster.user()
    unfinished = "GET /me HTTP/1.1\r\nHost: x\r\n"  # So that the connection is not idle in HTTP's sense.
    with ExitStack() as stack:
        held = stack.enter_context(cluster.connect(request("/me", ada.token)))
        assert held.recv(2**16).startswith(b"HTTP/1.1 200")
        held.sendall(unfinished.encode())
        for _ in range(MOST_FILES + 100):
            link = stack.enter_context(cluster.connect(request("/me", hog.token) * has_token))
            if has_token:
                link.recv(1)
                link.sendall(unfinished.encode())

        assert ada.http.get("/me", timeout=30).is_success
        assert all(each.num_fds() < MOST_FILES // 2 + 50 for each in cluster.coordinator_and_front())
        assert ada.client.wait(ada.client.submit(bell(tmp_path), submission())).gate_count == 1
        assert not is_closed(held)


def test_a_stranger_who_is_silent_or_trickles_is_dropped(cluster):
    with cluster.connect() as silent, cluster.connect("GET /health HTTP/1.1\r\nLong: ") as trickling:

        def both_are_closed() -> bool:
            with suppress(OSError):
                trickling.send(b"x")
            return is_closed(silent) and is_closed(trickling)

        eventually(both_are_closed)


def test_a_strangers_garbage_is_not_logged(cluster):
    before = (cluster.folder / "log").read_text()
    with cluster.connect("\0 garbage\r\n\r\n") as link:
        assert link.recv(12) == b"HTTP/1.1 400"
    assert "Invalid HTTP" not in (cluster.folder / "log").read_text().removeprefix(before)
