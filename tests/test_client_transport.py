"""The client notices that the far end of a call's connection is gone, though nobody has told it."""

import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from bondchain.client.transport import Transport

TCP_REPAIR = 19  # A socket in this mode closes without a word, as if a firewall had cut it off.


def test_a_call_fails_once_its_connection_is_closed_at_the_far_end_only():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        httpx.Client(transport=Transport(ssl.create_default_context()), timeout=60, trust_env=False) as http,
        ThreadPoolExecutor() as pool,
    ):
        call = pool.submit(http.get, f"http://127.0.0.1:{server.getsockname()[1]}/runs")
        with server.accept()[0] as far_end:
            far_end.recv(2**16)
            far_end.sendall(b"HTTP")  # This acknowledges the request, which would else be sent again.
            time.sleep(0.5)  # And the client must acknowledge that before we close.
            try:
                far_end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
            except PermissionError:
                pytest.skip("only root can close a socket without a word")
        assert isinstance(call.exception(), httpx.ReadError)
