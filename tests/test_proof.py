"""The first exchange on a connection over plain HTTP."""

import socket

import httpx
import pytest

from bondchain.client.proof import demand_proof


@pytest.mark.parametrize("part", [b"", b'{"proof": "'])
def test_an_answer_that_breaks_off_is_worth_another_try(part):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as link,
        listener.accept()[0] as server,
    ):
        server.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 90\r\n\r\n" + part)
        server.shutdown(socket.SHUT_WR)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(httpx.ReadError):
            demand_proof(link, httpx.Request("GET", url, extensions={"timeout": {"read": 60}}), "", "t" * 43)
