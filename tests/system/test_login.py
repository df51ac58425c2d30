"""A token is not sent to another login that has taken the port of a stopped cluster."""

import os
import socket

import pytest

from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.system.login import peer_owners
from tests.service.clusters import one_host

NOBODY = 65534
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another login")


def listen_as_nobody(host: str, port: int) -> socket.socket:
    os.seteuid(NOBODY)
    try:
        return socket.create_server((host, port))
    finally:
        os.seteuid(0)


@pytest.mark.parametrize("host", ["127.0.0.1", "0.0.0.0"])
def test_a_token_is_not_sent_to_another_login_on_the_clusters_port(tmp_path, host):
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        token = cluster.user().token
    with listen_as_nobody(host, cluster.config.coordinators[0].api_port) as thief:
        for client in (Client(cluster.urls, token, patience_s=0), Client.as_operator(cluster.config, 0)):
            with pytest.raises(BadInput, match="another login"):
                client.runs()
            with thief.accept()[0] as link:
                assert link.recv(1000) == b""


def test_a_thief_cannot_hide_by_closing_the_port_once_connected():
    with listen_as_nobody("127.0.0.1", 0) as thief, socket.create_connection(thief.getsockname()) as link:
        os.seteuid(NOBODY)
        try:
            accepted, _ = thief.accept()
        finally:
            os.seteuid(0)
        thief.close()
        with accepted:
            assert NOBODY in peer_owners(link)
