"""A coordinator that lacks memory for a moment tells its callers to ask again."""

import asyncio
import subprocess
import sys
from unittest.mock import MagicMock, Mock

import httpx
import pytest

from bondchain.service import endpoints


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
