"""A coordinator that lacks memory for a moment tells its callers to ask again."""

import asyncio
import socket
import subprocess
import sys
from unittest.mock import MagicMock, Mock

import httpx
import pytest
import uvicorn
from starlette.responses import Response

from bondchain.service import endpoints
from bondchain.service.http.connections import Connection, HttpListener


def answer_despite(error: Exception, monkeypatch) -> httpx.Response:
    monkeypatch.setattr(endpoints, "Tokens", lambda _: Mock(identify=Mock(side_effect=error)))
    transport = httpx.ASGITransport(endpoints.make_app(MagicMock()), raise_app_exceptions=False)

    async def ask() -> httpx.Response:
        async with httpx.AsyncClient(transport=transport, base_url="http://leader") as client:
            return await client.get("/runs/r1/result")

    return asyncio.run(ask())


@pytest.mark.parametrize(
    "error", [MemoryError(), RuntimeError("can't start new thread"), RuntimeError("can't allocate lock")]
)
def test_a_lack_of_memory_is_a_reason_to_ask_again(error, monkeypatch):
    answer = answer_despite(error, monkeypatch)
    assert answer.status_code == 503 and "short of memory" in answer.json()["detail"]


def test_a_bug_does_not_pass_for_a_lack_of_memory(monkeypatch):
    assert answer_despite(RuntimeError("a bug"), monkeypatch).status_code == 500


def answers_of_a_listener(owner: type, method: str, error: Exception, monkeypatch) -> list[bool]:
    """Whether each of two connections is answered, if this method fails for the first."""
    settings = uvicorn.Config(Response(), interface="asgi3", lifespan="off", log_config=None)

    async def is_answered(port: int) -> bool:
        async with httpx.AsyncClient(trust_env=False, timeout=60) as client:
            try:
                return (await client.get(f"http://127.0.0.1:{port}")).is_success
            except (httpx.NetworkError, httpx.RemoteProtocolError):
                return False

    def fail(*_, **__):
        monkeypatch.undo()
        raise type(error)(*error.args) from error.__cause__  # A kept one would keep the socket open.

    async def ask_twice() -> list[bool]:
        with socket.create_server(("127.0.0.1", 0)) as listening:
            serving = asyncio.create_task(HttpListener(settings).serve(listening))
            monkeypatch.setattr(owner, method, fail)
            first = await is_answered(listening.getsockname()[1])
            assert not serving.done()
            return [first, await is_answered(listening.getsockname()[1])]

    return asyncio.run(ask_twice())


@pytest.mark.parametrize(
    ("owner", "method"),
    [
        (Connection, "__init__"),
        (asyncio.BaseEventLoop, "connect_accepted_socket"),
        (Connection, "data_received"),
    ],
)
def test_a_connection_that_finds_no_memory_costs_only_itself(owner, method, monkeypatch, caplog):
    assert answers_of_a_listener(owner, method, MemoryError(), monkeypatch) == [False, True]
    assert "Traceback" not in caplog.text


def test_an_answer_that_breaks_off_for_want_of_a_thread_is_not_logged_as_a_bug(monkeypatch, caplog):
    wrapped = RuntimeError("response already started")
    wrapped.__cause__ = RuntimeError("can't start new thread")
    assert answers_of_a_listener(Response, "__call__", wrapped, monkeypatch) == [False, True]
    assert "lack of memory" in caplog.text and "Traceback" not in caplog.text


def test_a_bug_in_a_connection_is_logged_with_its_traceback(monkeypatch, caplog):
    answers_of_a_listener(Connection, "data_received", KeyError("a bug"), monkeypatch)
    assert "Traceback" in caplog.text and "a bug" in caplog.text


NO_ROOM_TO_ENCODE = """
import resource, sys, psutil, pytest
from unittest.mock import Mock
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import Ledger, Saved
from bondchain.runtime.net.encoding import FrameWriter
from bondchain.service import assembling
from bondchain.service.http import routing

large = ("x" * 2**20,) * 64
process = Mock(**{"workshop.queue_for.return_value": None})
assembly = Mock(read_whole=[], programs=[], **{"result.return_value": large})
draft = Draft(run := Mock(id="r1"), Saved(copies={"file": large}), 0.0)
(ledger := Ledger()).runs["r1"] = run
encode = {
    "a result": lambda: assembling.Results(process, Mock()).answer(assembly),
    "another answer": lambda: routing._respond(large),
    "an entry": lambda: draft.changes(ledger),
    "an order": lambda: FrameWriter().pieces(large),
}[sys.argv[1]]
resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + 2**24, -1))
with pytest.raises(MemoryError):
    encode()
"""


@pytest.mark.parametrize("what", ["a result", "another answer", "an entry", "an order"])
def test_no_room_to_encode_something_does_not_crash_the_process(what):
    subprocess.run([sys.executable, "-c", NO_ROOM_TO_ENCODE, what], check=True)
