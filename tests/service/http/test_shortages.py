"""A coordinator that lacks memory for a moment tells its callers to ask again."""

import asyncio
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
