"""No token reaches whoever has taken a cluster's port, even where the kernel cannot say who that is."""

import shutil
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer

import httpx
import pytest
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.config import keys
from bondchain.config.keys import load_operator_token
from bondchain.errors import BadInput, Unreachable
from bondchain.launch import one_host as local
from bondchain.system.ports import PortClaims
from tests.service.clusters import Cluster, bell, one_host, submission
from tests.service.strangers import Stranger

OWN_TOKEN = "bondchain_" + "x" * 43


def answer(status, body):
    return f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def port_of(cluster):
    return cluster.config.coordinators[0].api_port


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("plain")) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "token", [OWN_TOKEN, f"{OWN_TOKEN}.uid0", "x" * 43], ids=["of 0.1", "user", "operator"]
)
@pytest.mark.parametrize(
    "said",
    [
        b"",
        b"garbage",
        answer(200, '{"leading": true}'),
        answer(200, '{"leading": true, "proof": "%s"}' % ("0" * 64)),
        answer(200, "[" * 10**5),
        answer(404, "{}"),
        answer(503, "{}"),
    ],
    ids=["nothing", "garbage", "no proof", "a guess", "too much", "404", "503"],
)
def test_a_server_that_does_not_prove_itself_gets_no_token(token, said):
    with Stranger(answer=said) as stranger, pytest.raises((BadInput, Unreachable)):
        Client([stranger.url], token, patience_s=0).runs()
    assert stranger.heard and b"x" * 43 not in stranger.heard


def test_a_tunnel_to_the_cluster_works_and_a_wrong_or_revoked_token_is_called_so(cluster, tmp_path):
    with Stranger(leads_to=port_of(cluster)) as tunnel:
        client = Client([tunnel.url], cluster.user("ada").token)
        assert client.wait(client.submit(bell(tmp_path), submission())).gate_count
        assert Client([tunnel.url], load_operator_token(cluster.config)).tokens()
        cluster.operator.revoke("ada")
        client._connection._connect_anew()
        with pytest.raises(BadInput, match="revoked"):
            client.runs()
        with pytest.raises(BadInput, match="the token is wrong"):
            Client([tunnel.url], OWN_TOKEN).runs()


def test_a_proxy_that_adds_a_path_and_keeps_no_connection_open_works(cluster):
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            assert self.path.startswith("/bondchain/")
            url = cluster.urls[0] + self.path.removeprefix("/bondchain")
            answer = httpx.get(url, headers=dict(self.headers), trust_env=False)
            self.send_response(answer.status_code)
            self.end_headers()
            self.wfile.write(answer.content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_address[1]}/bondchain"
        assert Client([url], cluster.user().token).runs() == []
        proxy.shutdown()


@pytest.mark.xfail(
    reason="the token takes a connection that is not proven", raises=AssertionError, strict=True
)
def test_whoever_takes_the_port_of_such_a_proxy_just_after_the_proof_gets_no_token(cluster):
    token, successors = cluster.user().token, []

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            answer = httpx.get(cluster.urls[0] + self.path, trust_env=False)
            self.server.socket.close()
            successors.append(Stranger(port))
            self.send_response(answer.status_code)
            self.end_headers()
            self.wfile.write(answer.content)

    proxy = HTTPServer(("127.0.0.1", 0), Proxy)
    port = proxy.server_port
    threading.Thread(target=proxy.handle_request, daemon=True).start()
    with suppress(BadInput, Unreachable):
        Client([f"http://127.0.0.1:{port}"], token, patience_s=0).runs()
    with successors[0] as stranger:
        assert token.encode() not in stranger.heard


def test_whoever_has_the_old_port_cannot_pass_the_challenge_on_to_the_new_one(tmp_path):
    with one_host(tmp_path) as cluster:
        token = cluster.user().token
    with Stranger(port_of(cluster)) as stranger, one_host(tmp_path) as moved:
        stranger.leads_to = port_of(moved)
        with pytest.raises(BadInput, match="has had another port"):
            Client([stranger.url], token).runs()
        assert Client(moved.urls, token).runs() == []
    assert stranger.heard and token.encode() not in stranger.heard


def test_the_old_port_gets_no_token_if_a_tunnel_leads_there_from_a_port_of_the_new_number(tmp_path):
    with one_host(tmp_path) as cluster:
        token = cluster.user().token
    with Stranger(port_of(cluster)) as stranger, one_host(tmp_path) as moved:
        stranger.leads_to = port_of(moved)
        with Stranger(port_of(moved), leads_to=port_of(cluster), host="127.0.0.9") as tunnel:
            client = Client([tunnel.url], token)
            assert client.wait(client.submit(bell(tmp_path), submission())).gate_count
    assert stranger.heard and token.encode() not in stranger.heard


@pytest.mark.xfail(reason="the cluster does not know of its move", raises=AssertionError, strict=True)
def test_the_old_port_gets_no_token_if_the_port_was_changed_by_hand(tmp_path):
    with one_host(tmp_path) as cluster:
        token = cluster.user().token
    with Stranger(port_of(cluster)) as stranger:
        with PortClaims() as ports:
            coordinator = replace(cluster.config.coordinators[0], api_port=ports.take())
        replace(cluster.config, coordinators=(coordinator,)).save(local.config_path(tmp_path))
        with one_host(tmp_path) as moved, Stranger(leads_to=port_of(cluster)) as tunnel:
            stranger.leads_to = port_of(moved)
            with suppress(BadInput):
                Client([tunnel.url], token).runs()
    assert token.encode() not in stranger.heard


def test_new_keys_do_not_make_a_cluster_forget_its_move(tmp_path):
    with one_host(tmp_path) as cluster:
        token = cluster.user().token
    with Stranger(port_of(cluster)) as stranger:
        with one_host(tmp_path) as moved:
            pass
        shutil.rmtree(moved.config.keys_dir)
        with one_host(tmp_path) as renewed, pytest.raises(BadInput, match="not sent"):
            stranger.leads_to = port_of(renewed)
            Client([stranger.url], token).runs()
    assert stranger.heard and token.encode() not in stranger.heard


def test_the_operator_can_make_a_cluster_forget_its_move(tmp_path):
    config = local.configure(tmp_path, local.HostOptions(nodes=1))
    keys.keep_track_of_moves(config, has_just_moved=True)
    keys.generate_token(config)
    config.moved_path.unlink()
    keys.keep_track_of_moves(config, has_just_moved=False)
    assert not config.moved_path.exists()
    shutil.rmtree(config.keys_dir)
    keys.keep_track_of_moves(config, has_just_moved=False)
    assert not config.moved_path.exists()


@pytest.mark.skipif(not shutil.which("curl"), reason="there is no curl")
def test_curl_as_the_guide_shows_it_reaches_the_cluster_and_nobody_else(tmp_path):
    config = local.start_in_background(folder := tmp_path / "cluster", local.HostOptions(nodes=1))
    try:
        user = (cluster := Cluster(folder, config)).user("ada")
        url, ca = cluster.urls[0].replace("http:", "https:"), folder / "keys" / "ca.crt"
        curl = [
            "curl",
            "--noproxy",
            "*",
            "--cacert",
            ca,
            "-H",
            f"Authorization: Bearer {user.token}",
            f"{url}/me",
        ]
        assert b'"ada"' in subprocess.run(curl, capture_output=True, check=True).stdout
        assert Client([url], user.token, ca=ca).runs() == user.http.get("/runs").json() == []
        with cluster.connect() as silent:  # Until its first byte comes, it holds up nobody.
            assert user.http.get("/me", headers={"Connection": "close"}).is_success
            silent.sendall(b"GET /health HTTP/1.1\r\nHost: a\r\n\r\n")
            assert silent.recv(100).startswith(b"HTTP/1.1 200")
    finally:
        local.stop(folder)
    with Stranger(port_of(cluster), answer(200, "{}")) as stranger:
        assert subprocess.run(curl, capture_output=True).returncode
    assert stranger.heard and user.token.encode() not in stranger.heard
