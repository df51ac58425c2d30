"""The client against three coordinators with etcd, which are paused and killed; and against TLS."""

import json
import math
import os
import random
import signal
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import chain, repeat
from types import SimpleNamespace

import httpx
import pytest
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.config import keys
from bondchain.errors import BadInput, Unreachable
from bondchain.frontend import remote
from bondchain.frontend.job import JobDescription
from bondchain.launch.inspection import connect_to_folder
from bondchain.runtime.store.etcd.database import records
from bondchain.schemas.submission import Tuning
from bondchain.system.ports import PortClaims
from tests.command import BONDCHAIN, bondchain, result_of, workload
from tests.etcd_cluster import etcd_config, eventually
from tests.service.clusters import bell, one_host, separate_machines, submission


@pytest.fixture
def cluster(tmp_path):
    with separate_machines(tmp_path, etcd_config(tmp_path, lease_s=2.0)) as cluster:
        yield cluster


def test_calls_go_on_when_the_leader_is_paused_in_the_middle_of_them(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 20, 200)
    digest = result_of("reference", circuit, tmp_path, "--max-bond", 16)["state_digest"]
    leader = cluster.leader()
    with ThreadPoolExecutor(8) as pool:
        submitted = [pool.submit(client.submit, circuit, submission(16)) for _ in range(8)]
        while not list(tmp_path.glob(f"data/*/incoming_{leader}/*/upload1")):
            time.sleep(0.001)
        cluster.signal(leader, signal.SIGSTOP)
        runs = [each.result() for each in submitted]
    assert {client.wait(run).state_digest for run in runs} == {digest}

    cluster.signal(leader, signal.SIGCONT)
    eventually(lambda: all(each.processes for each in cluster.operator.coordinators()))
    for url in cluster.urls:  # Whichever one a client knows of, it is led to the truth.
        alone = Client([url], keys.load_operator_token(cluster.config), patience_s=120)
        assert sorted(each.id for each in alone.runs()) == sorted(set(runs)) and len(runs) == 8


def test_status_outlasts_the_quorum_and_waiting_outlasts_everything(cluster, tmp_path):
    user, other, circuit = cluster.user(), cluster.user(), workload("lab", tmp_path, 20, 600)
    # A run that is suspended first goes on to its horizon, which must not be its end. That is a second ahead
    # of any gates that have run, so the nodes wait until the suspension is confirmed.
    for name in "m0", "m1", "m2":
        cluster.signal(name, signal.SIGSTOP)
    run = user.client.submit(circuit, submission(16, tuning=Tuning(run_ahead_layers=4)))
    user.client.change(run, suspended=True)
    for name in "m0", "m1", "m2":
        cluster.signal(name, signal.SIGCONT)

    def roles():
        return sorted(each.role for each in user.client.status(run).processes if each.role != "node")

    eventually(lambda: roles() == ["coordinator"] * 3 + ["store"] * 3)
    environment = os.environ | {"BONDCHAIN_SERVER": ",".join(cluster.urls), "BONDCHAIN_TOKEN": user.token}
    with subprocess.Popen(
        [BONDCHAIN, "watch", run], env=environment, stdout=subprocess.PIPE, text=True
    ) as watch:
        try:
            survivor, *lost = sorted(("c0", "c1", "c2"), key=cluster.leader().__eq__)
            for name in lost:
                cluster.signal(name, signal.SIGKILL)
            status = eventually(lambda: (status := user.client.status(run)).stale and status)
            assert status.state == "paused" and status.gate_count == 5700
            eventually(lambda: f"{lost[0]} does not answer" in user.client.status(run).reason)
            assert b'"submitted"' in user.client.history(run)
            with pytest.raises(BadInput, match="somebody else"):
                other.client.status(run)
            with pytest.raises(Unreachable, match="no coordinator leads"):
                Client(cluster.urls, user.token, patience_s=1).cancel(run)

            cluster.signal(survivor, signal.SIGKILL)
            for name in (survivor, *lost):
                cluster.groups[name].wait()
                cluster.start(name, "coordinator", "--name", name)
            user.client.change(run, suspended=False)
            output, _ = watch.communicate(timeout=300)
        finally:
            watch.kill()
    assert result_of("reference", circuit, tmp_path, "--max-bond", 16)["state_digest"] in output
    refused = bondchain("store", "accept-loss", "--config", tmp_path / "cluster.toml", "--yes")
    assert refused.returncode == 2 and "has a quorum" in refused.stderr


def test_a_coordinator_that_is_restarted_without_a_quorum_gives_a_stale_status(cluster, tmp_path):
    kept, revoked = cluster.user(operator=True), cluster.user("former", operator=True)
    cluster.operator.revoke("former")
    cluster.operator.wait(run := cluster.operator.submit(bell(tmp_path), submission()))
    leader = cluster.leader()

    def is_in_the_database():
        """That lags etcd's log by a moment. The file has the bytes before their transaction counts."""
        with suppress(ValueError, OverflowError, struct.error):  # etcd has written over what we were reading.
            found = records(cluster.config.coordinator(leader).data_dir / "etcd")
            return any(run.encode() in record for _, record, _ in found)

    eventually(is_in_the_database)
    for name in "c0", "c1", "c2":
        cluster.signal(name, signal.SIGKILL)
        cluster.groups[name].wait()
    cluster.start(leader, "coordinator", "--name", leader)
    eventually(lambda: "no quorum" in "".join(each.store for each in cluster.operator.coordinators()))
    assert Client.as_operator(cluster.config, patience_s=5).status(run).stale
    assert kept.client.status(run).stale
    url = cluster.config.api_url(cluster.config.coordinator(leader))
    assert revoked.http.get(f"{url}/runs/{run}", params={"stale": True}).is_error


@pytest.fixture
def ports_on_all_addresses():
    """Claimed against clusters on one host, and above those that `etcd_config` draws and does not claim."""
    with PortClaims() as claims:
        yield {
            name: claims.take(random.SystemRandom().randrange(31000, 32000)) for name in ("port", "api_port")
        }


def test_beyond_loopback_there_is_tls_and_the_client_checks_it(tmp_path, ports_on_all_addresses):
    config = replace(etcd_config(tmp_path), store="sqlite", listen="0.0.0.0")
    config = replace(config, coordinators=(replace(config.coordinators[0], **ports_on_all_addresses),))
    stranger = etcd_config(tmp_path / "stranger").keys_dir / "ca.crt"
    with separate_machines(tmp_path, config) as cluster:
        user, (url,) = cluster.user(), cluster.urls
        assert url.startswith("https://")
        assert user.client.wait(user.client.submit(bell(tmp_path), submission())).gate_count == 1
        for ca in (None, stranger):
            with pytest.raises(BadInput, match="cannot be trusted"):
                Client([url], user.token, ca=ca).runs()
        with pytest.raises(Unreachable):
            Client([url.replace("https", "http")], user.token, patience_s=0).runs()
        settings = {
            "BONDCHAIN_SERVER": url,
            "BONDCHAIN_TOKEN": user.token,
            "BONDCHAIN_CA": str(config.ca_path),
        }
        assert "r1" in bondchain("runs", env=os.environ | settings).stdout


@pytest.mark.parametrize("url", ["http://192.0.2.1:7401", "host:7401", "https://", "http://127.0.0.1:port"])
def test_a_token_goes_to_no_doubtful_address(url):
    with pytest.raises(BadInput):
        Client([url], "token")


def test_a_follower_does_not_call_a_running_run_paused(cluster, tmp_path):
    user, leader = cluster.user(), cluster.leader()
    run = user.client.submit(workload("lab", tmp_path, 30, 20_000), submission(64))
    follower = next(cluster.config.api_url(c) for c in cluster.config.coordinators if c.name != leader)

    def told():
        status = user.http.get(f"{follower}/runs/{run}", params={"stale": True}).json()
        return status.get("stale"), status.get("state")

    eventually(lambda: told() == (True, "running"))
    user.client.change(run, suspended=True)
    eventually(lambda: told() == (True, "paused"))


def test_a_call_leaves_a_coordinator_that_has_stopped_leading_and_never_answers(tmp_path, monkeypatch):
    def serve(request):
        is_old = request.url.port == 1
        if request.method == "POST" and is_old:
            disk_is_back.wait(60)
            return httpx.Response(201, json={"run": "too late"})
        return httpx.Response(200, json={"leading": not is_old, "run": "r1", "id": "r1-kqxwbd"})

    monkeypatch.setattr("bondchain.client.connection.DEPOSED_AFTER_S", 0.5, raising=False)
    client, disk_is_back = Client(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token"), threading.Event()
    client._connection.http = httpx.Client(transport=httpx.MockTransport(serve))
    assert client.submit(bell(tmp_path), submission()) == "r1-kqxwbd"
    disk_is_back.set()


class TellsTheCallersPort(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"  # It keeps a connection open.

    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "5")
        self.end_headers()
        self.wfile.write(b"%5d" % self.client_address[1])


def test_a_forked_child_does_not_share_a_connection_with_its_parent(monkeypatch):
    """Either of the two would read whichever answer came first."""
    never_expiring = httpx.Limits(keepalive_expiry=None)
    monkeypatch.setattr(httpx, "Limits", lambda **_: never_expiring)
    with ThreadingHTTPServer(("127.0.0.1", 0), TellsTheCallersPort) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = Client([f"http://127.0.0.1:{server.server_port}"], "token")
        monkeypatch.setattr(
            "bondchain.client.connection.PROBE_EVERY_S", 600
        )  # A probe would open a second one.
        parents = client.history("r1")
        if not (child := os.fork()):
            try:
                os._exit(client.history("r1") == parents)
            finally:
                os._exit(2)
        _, status = os.waitpid(child, 0)
        afterwards = client.history("r1")
        client.close()
        server.shutdown()
    assert status == 0 and afterwards == parents


class Tunnel(httpx.BaseTransport):
    """Like `ssh -L` on a slow link: each probe waits behind the call's own bytes, and times out."""

    def __init__(self):
        self.call_count, self._probes, self._next_chunk = 0, threading.Semaphore(0), threading.Semaphore(0)
        self._is_busy = False

    def _slow_answer(self):
        for byte in b"[   ]":
            self._probes.acquire(timeout=5)
            yield bytes([byte])
            self._next_chunk.release()
        self._is_busy = False

    def handle_request(self, request):
        if request.url.path == "/me" or (request.url.path == "/health" and not self._is_busy):
            return httpx.Response(200, json={"leading": True})
        if request.url.path == "/health":
            self._probes.release()
            self._next_chunk.acquire(timeout=5)
            raise httpx.ReadTimeout("", request=request)
        self.call_count += 1
        if request.method == "GET":
            self._is_busy = True
            return httpx.Response(200, content=self._slow_answer())
        list(request.stream)  # The buffers take it all at once.
        self._is_busy = True
        for _ in range(3):
            self._probes.acquire(timeout=5)
            self._next_chunk.release()
        self._is_busy = False
        return httpx.Response(201, json={"run": "r1", "id": "r1-kqxwbd"})


@pytest.mark.parametrize("is_download", [True, False])
def test_a_calls_own_traffic_is_not_taken_for_a_dead_coordinator(tmp_path, monkeypatch, is_download):
    monkeypatch.setattr("bondchain.client.connection.PROBE_EVERY_S", 0.05)
    client, tunnel = Client(["http://127.0.0.1:1"], "token", patience_s=0), Tunnel()
    client._connection.http._transport = tunnel
    (large := tmp_path / "large.qasm").write_bytes(bytes(8 * 2**20))
    assert client.runs() == [] if is_download else client.submit(large, submission()) == "r1-kqxwbd"
    assert tunnel.call_count == 1 and not client._connection._traffic.may_be_in_buffers


class SlowLeader:
    """Port 1 follows. The leader at port 2 works on a call for 100 s, and a new one takes 10 s to choose."""

    def __init__(self, monkeypatch, endings, choosing_s=10):
        self.now_s, self._led_from_s, self.endings = 1.0, 0.0, endings
        self._choosing_s = choosing_s
        self._is_working, self._was_probed = False, threading.Event()
        clock = SimpleNamespace(monotonic=lambda: self.now_s, sleep=self._pass)
        monkeypatch.setattr("bondchain.client.connection.time", clock)
        monkeypatch.setattr("bondchain.client.connection.PROBE_EVERY_S", 0.001)
        self.client = Client(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token", patience_s=30)
        self.client._connection.http = httpx.Client(transport=httpx.MockTransport(self._serve))

    def _pass(self, seconds):
        self.now_s += seconds

    def _serve(self, request):
        leads = request.url.port == 2 and self.now_s >= self._led_from_s
        if request.url.path == "/health":
            if self._is_working:
                self._is_working = False
                self._pass(100)
                self._was_probed.set()
            return httpx.Response(200, json={"leading": request.url.port == 2})
        if not leads:
            return httpx.Response(503)
        if not self.endings:
            return httpx.Response(200, json=[])
        self._was_probed.clear()
        self._is_working = True
        while not self._was_probed.wait(0.01):
            self._pass(0.01)  # So that a probe falls due.
        self._led_from_s = self.now_s + self._choosing_s
        raise self.endings.pop()


def test_the_time_for_which_leaders_worked_on_a_call_does_not_use_up_the_patience(monkeypatch):
    leader = SlowLeader(monkeypatch, [httpx.ReadError(""), httpx.RemoteProtocolError("")])
    assert leader.client.runs() == [] and not leader.endings


def test_the_patience_is_used_up_if_the_leader_stays_and_never_answers(monkeypatch):
    leader = SlowLeader(monkeypatch, 5 * [httpx.ReadTimeout("")])
    with pytest.raises(Unreachable):
        leader.client.runs()
    assert len(leader.endings) >= 3


def test_a_call_that_is_cut_off_after_long_work_every_time_is_soon_given_up(monkeypatch):
    leader = SlowLeader(monkeypatch, 100 * [httpx.ReadError("")], choosing_s=0)
    with pytest.raises(Unreachable):
        leader.client.runs()
    assert len(leader.endings) >= 90


def test_a_client_of_a_folder_follows_the_cluster_to_another_address(tmp_path):
    with one_host(folder := tmp_path / "cluster") as before:
        client = connect_to_folder(folder, patience_s=10.0)
        client.wait(run := client.submit(bell(tmp_path), submission()))
    (head,) = before.config.coordinators
    with socket.socket() as squatter:  # It refuses connections, and keeps the port from the cluster.
        squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        squatter.bind((head.host, head.api_port))
        squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
        with one_host(folder) as after:
            assert after.urls != before.urls
            assert client.status(run).state == "done"


@pytest.mark.parametrize("name", ["circuit.qasm", "state/0.npz"])
def test_a_pipe_is_refused_before_any_server_is_asked(name, tmp_path):
    (start := tmp_path / "state").mkdir()
    (start / "1.npz").touch()
    os.mkfifo(tmp_path / name)
    client = Client(["http://127.0.0.1:1"], "token", patience_s=0)
    with pytest.raises(BadInput, match=f"{name}: this is not a regular file"):
        client.submit(tmp_path / "circuit.qasm", submission(4), start)


def test_a_probe_that_times_out_just_as_an_upload_is_answered_fails_no_call(tmp_path, monkeypatch):
    class LateFuture(Future):
        def done(self):
            """As if the call's thread had its answer, but no core to pass it on yet."""
            return False

    class Overtaken(Tunnel):
        def handle_request(self, request):
            try:
                return super().handle_request(request)
            except httpx.ReadTimeout:
                if next(timeouts) == 3:
                    eventually(lambda: not client._connection._traffic.may_be_in_buffers)
                raise

    monkeypatch.setattr("bondchain.client.connection.PROBE_EVERY_S", 0.05)
    monkeypatch.setattr("bondchain.client.connection.Future", LateFuture)
    client, timeouts = Client(["http://127.0.0.1:1"], "token", patience_s=0), iter(range(1, 100))
    client._connection.http._transport = Overtaken()
    monkeypatch.setattr(client._connection._traffic, "moved_bytes", lambda _: 0)
    (large := tmp_path / "large.qasm").write_bytes(bytes(8 * 2**20))
    assert client.submit(large, submission()) == "r1-kqxwbd"


@contextmanager
def scripted_leader(*answers: tuple[int, dict]) -> Iterator[str]:
    """The URL of a server that gives uploads these answers in turn, and then the last again and again."""
    script = chain(answers, repeat(answers[-1]))

    class Leader(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.answer(200, {})

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.answer(*next(script))

        def answer(self, code, body):
            self.send_response(code)
            self.send_header("Content-Length", str(len(content := json.dumps(body).encode())))
            self.end_headers()
            self.wfile.write(content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Leader) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


FULL, UNCONFIRMED = (507, {"detail": "the disk is full"}), (503, {"detail": "the leader has changed"})


@pytest.mark.parametrize("answers", [[FULL], [UNCONFIRMED, FULL]], ids=["at once", "after a try in doubt"])
def test_a_lone_leaders_full_disk_is_not_waited_out_and_leaves_no_doubt_of_its_own(answers, tmp_path):
    job = JobDescription(bell(tmp_path), submission().truncation, submission().request)
    with scripted_leader(*answers) as url, pytest.raises(Unreachable, match="the disk is full") as caught:
        remote.submit(Client([url], "token", patience_s=math.inf), job, submission())
    assert ("may yet start" in str(caught.value)) == (UNCONFIRMED in answers)


def test_a_full_disk_is_waited_out_if_another_coordinator_can_take_over(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("bondchain.client.connection.ROOM_APPEARS_WITHIN_S", 0.0)
    monkeypatch.setattr("bondchain.client.connection.STALE_AFTER_S", 0.0)
    taking_over = scripted_leader(*[UNCONFIRMED] * 5, (200, {"run": "r1", "id": "r1-kqxwbd"}))
    with scripted_leader(FULL) as first, taking_over as second:
        client = Client([first, second], "token", patience_s=math.inf)
        assert client.submit(bell(tmp_path), submission()) == "r1-kqxwbd"
    assert caplog.text.count("does not take the submission") == 1


def test_an_answer_of_another_release_gets_a_message(tmp_path):
    with scripted_leader((200, {"run": "r1"})) as url, pytest.raises(BadInput, match="the same release"):
        Client([url], "token").submit(bell(tmp_path), submission())


def test_a_silent_leader_is_not_tried_again_while_the_others_choose_a_new_one(monkeypatch):
    def answer(request):
        asked.append(request.url.port)
        if request.url.port == 1:
            raise httpx.ConnectTimeout("timed out", request=request)
        return httpx.Response(200 if len(asked) == 8 else 503, json=[])

    monkeypatch.setattr("bondchain.client.connection.STALE_AFTER_S", 1000.0)
    asked, client = [], Client([f"http://127.0.0.1:{port}" for port in (1, 2, 3)], "token")
    client._connection.http._transport = httpx.MockTransport(answer)
    assert client.runs() == []
    assert asked == [1, 2, 3, 2, 3, 2, 3, 2]
