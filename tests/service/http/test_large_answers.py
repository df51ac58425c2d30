"""A caller who gives up and asks again gets an answer in the end, and never one to another question."""

import asyncio
import io
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event

import pytest
from starlette.requests import ClientDisconnect
from starlette.responses import Response

from bondchain.schemas.refusals import Unauthorised
from bondchain.service.http import large_answers
from bondchain.service.http.large_answers import AnswerInFile, LargeAnswers, QueuedAnswer


class Try:
    def __init__(self, answers: LargeAnswers, user: str, build, question, check=None) -> None:
        self._gives_up, self._body = asyncio.Event(), b""
        scope = {"type": "http", "asgi": {"spec_version": "2.4"}}
        self._task = asyncio.ensure_future(
            answers.in_turn(user, build, question, check)(scope, self._hear, self._take)
        )

    async def give_up(self) -> None:
        self._gives_up.set()
        with pytest.raises(ClientDisconnect):
            await self._task

    async def body(self) -> str:
        await asyncio.wait_for(self._task, 60)
        return self._body.decode()

    async def _hear(self) -> dict:
        await self._gives_up.wait()
        return {"type": "http.disconnect"}

    async def _take(self, message: dict) -> None:
        self._body += message.get("body", b"")


class Crowd:
    """Each try has a name, which is the answer that it would build. The test says when a build ends."""

    def __init__(self) -> None:
        self.answers, self._may_finish = LargeAnswers(), asyncio.Semaphore(0)
        self.begun: list[str] = []

    async def ask(self, name: str, question: object, user: str = "ada") -> Try:
        made = Try(self.answers, user, partial(self._build, name), question)
        await settle()
        return made

    async def finish(self, count: int) -> None:
        for _ in range(count):
            self._may_finish.release()
            await settle()

    async def _build(self, name: str) -> Response:
        self.begun.append(name)
        await self._may_finish.acquire()
        return Response(name)


async def settle() -> None:
    for _ in range(30):
        await asyncio.sleep(0)


@pytest.fixture(autouse=True)
def answers_are_kept_for_ever(monkeypatch):
    monkeypatch.setattr(large_answers, "KEPT_S", 1e9)
    monkeypatch.setattr(large_answers, "KEPT_IN_A_QUEUE_S", 1e9)


@pytest.mark.parametrize("ends_between_tries", [False, True])
def test_a_build_that_outlasts_many_tries_is_done_once_and_answers_the_last(ends_between_tries):
    async def story():
        crowd = Crowd()
        for number in range(5):
            await (await crowd.ask(f"try {number}", "r1")).give_up()
        await crowd.finish(ends_between_tries)
        last = await crowd.ask("last", "r1")
        await crowd.finish(not ends_between_tries)
        assert await last.body() == "try 0" and crowd.begun == ["try 0"]
        afresh = await crowd.ask("afresh", "r1")
        await crowd.finish(1)
        assert await afresh.body() == "afresh"

    asyncio.run(story())


def test_a_try_keeps_the_place_of_the_one_before_and_one_without_a_next_is_never_built():
    async def story():
        crowd = Crowd()
        tries = {name: await crowd.ask(name, name) for name in ["a", "b", "impatient", "gone", "later"]}
        await tries["impatient"].give_up()
        await tries["gone"].give_up()
        again = await crowd.ask("again", "impatient")
        await crowd.finish(4)
        assert await again.body() == "impatient" and await tries["later"].body() == "later"
        assert crowd.begun == ["a", "b", "impatient", "later"]

    asyncio.run(story())


@pytest.mark.parametrize(
    ("first", "second", "user"), [("r1", "r2", "ada"), ("r1", "r1", "bo"), (None, None, "ada")]
)
def test_nothing_else_takes_an_answer_over(first, second, user):
    async def story():
        crowd = Crowd()
        await (await crowd.ask("left", first)).give_up()
        other = await crowd.ask("own", second, user)
        await crowd.finish(2)
        assert await other.body() == "own"

    asyncio.run(story())


def test_an_answer_is_not_followed_by_an_older_one():
    async def story():
        crowd = Crowd()
        old, new = await crowd.ask("old", "r1"), await crowd.ask("new", "r1")
        await old.give_up()
        await crowd.finish(2)
        assert await new.body() == "new"
        newest = await crowd.ask("newest", "r1")
        await crowd.finish(1)
        assert await newest.body() == "newest"

    asyncio.run(story())


def test_answers_that_nobody_comes_for_make_way(monkeypatch):
    monkeypatch.setattr(large_answers, "KEPT_IN_A_QUEUE_S", 0.02)
    monkeypatch.setattr(large_answers, "LOOK_EVERY_S", 0.01)

    async def story():
        crowd = Crowd()
        for name in "ab":
            await (await crowd.ask(name, name)).give_up()
        waiting = await crowd.ask("c", "c")
        await crowd.finish(3)
        assert await waiting.body() == "c"

    asyncio.run(story())


def test_what_a_child_has_written_waits_for_the_next_try_and_is_then_closed():
    has_begun, may_end, file = Event(), Event(), io.BytesIO(b"written")

    def write() -> Response:
        has_begun.set()
        may_end.wait(60)
        return AnswerInFile(file, "text/plain")

    async def story(queue: ThreadPoolExecutor):
        async def build() -> Response:
            return QueuedAnswer(queue.submit, write)

        first = Try(answers := LargeAnswers(), "ada", build, "r1")
        await asyncio.to_thread(has_begun.wait, 60)
        await first.give_up()
        may_end.set()
        assert await Try(answers, "ada", None, "r1").body() == "written"
        await settle()
        assert file.closed

    with ThreadPoolExecutor(1) as queue:
        asyncio.run(story(queue))


def test_an_answer_is_not_sent_if_its_token_was_revoked_while_it_was_built():
    async def revoked():
        raise Unauthorised

    async def story():
        crowd = Crowd()
        first = Try(crowd.answers, "ada", partial(crowd._build, "first"), "r1", revoked)
        await crowd.finish(1)
        with pytest.raises(Unauthorised):
            await first.body()
        assert await (await crowd.ask("with another token", "r1")).body() == "first"

    asyncio.run(story())
