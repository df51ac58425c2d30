"""Getting a call through to the leader, whichever coordinator that is.

Every call may be repeated safely, so one that fails, or whose coordinator falls silent, goes to the next.
"""

import logging
import math
import os
import re
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import httpx
import msgspec

from bondchain.client.proof import demand_proof
from bondchain.client.transport import Transport
from bondchain.config.cluster import Config
from bondchain.config.servers import (
    check_certificate,
    check_owner,
    check_url,
    trust,
    url_of,
)
from bondchain.errors import BadInput, Conflict, NotSaved, Unreachable
from bondchain.schemas import answers
from bondchain.schemas.answers import FIRST_TICKET_HEADER, TICKET_HEADER
from bondchain.system.traffic import Traffic

PROBE_EVERY_S = 1.0  # While a call lasts, ask this often whether its coordinator is still there.
SILENT_AFTER_S = 2.0
DEPOSED_AFTER_S = 5.0  # A leader whose store is slow may doubt itself for a moment, and then go on.
MOST_LOST_LEADERS = 5  # Whose work does not count against a call. It may be what brings them down.
STALE_AFTER_S = 3.0  # About the time that a change of leader takes.
CALL_S = 60.0
ROOM_APPEARS_WITHIN_S = 3.0  # On the leader's disk, after a run has been deleted.

T = TypeVar("T")
Headers = dict[str, str]
log = logging.getLogger(__name__)


class NotThere(BadInput):
    """The cluster has no such run, or whatever else the call names."""


class NotEnded(BadInput):
    """Even a run that was done may be under way again, as when it has lost a file."""


class LeaderConnection:
    """Raises BadInput when the cluster refuses, and Unreachable when no leader answers for `patience_s`."""

    def __init__(
        self, servers: Sequence[str], token: str, patience_s: float = 30.0, ca: Path | None = None
    ) -> None:
        self._servers, self._patience_s = [check_url(server) for server in servers], patience_s
        if not re.fullmatch(r"[!-~]+", token):  # Printable ASCII, without spaces.
            fix = "copy it exactly as `bondchain token create` printed it."
            raise BadInput("the token is malformed.", fix)
        self._heard_s: dict[str, float] = {}  # When each server last answered a probe.
        self._follows_since_s: dict[str, float] = {}  # Of those that have last said that they do not lead.
        self._with_hung_disk: set[str] = set()  # The servers of which we have said that.
        # The login that runs the cluster, if it speaks plain HTTP. Its tokens end in that login's number.
        self.owner_uid = int(ending[1]) if (ending := re.search(r"\.uid(\d+)$", token)) else None
        self.is_direct = False  # The URLs come from the cluster's own file, so they lead through no tunnel.
        self._token = token
        self.followed: Path | None = None  # See `Client.as_operator`.
        self._tls = trust(ca, needed=any(server.startswith("https") for server in self._servers))
        self._connect_anew()
        _open_connections.add(self)

    def _connect_anew(self) -> None:
        self._traffic = Traffic()
        self.http = httpx.Client(
            headers={"Authorization": f"Bearer {self._token}"},
            transport=Transport(self._tls),
            trust_env=False,
            event_hooks={"request": [self._watch], "response": [self._traffic.watch_response]},
        )

    def _follow_a_move(self, config: Config) -> None:
        if set(config.api_urls) != set(self._servers):
            servers = [check_url(server) for server in config.api_urls]
            self._tls, self.owner_uid = trust(config.ca_path, config.api_needs_tls), config.api_owner_uid
            self._connect_anew()
            self._servers = servers

    def shares_a_server_with(self, other: "LeaderConnection") -> bool:
        return not set(self._servers).isdisjoint(other._servers)

    def close(self) -> None:
        _open_connections.discard(self)
        self.http.close()

    def get(self, kind: type[T], *path: str, **options: Any) -> T:
        return decode_answer(self.call("GET", *path, **options), kind)

    def call(
        self,
        method: str,
        *path: str,
        params: dict[str, Any] | None = None,
        body: object = None,
        or_stale: bool = False,
        timeout_s: float = CALL_S,
    ) -> bytes:
        """With `or_stale`, any coordinator may answer once the search for the leader is overdue."""
        content = None if body is None else msgspec.json.encode(body)

        def send(server: str, is_overdue: bool, ticket: Headers) -> httpx.Response:
            query = {"stale": True} if or_stale and is_overdue else params
            request = partial(self.http.request, method, url_of(server, path))
            return request(params=query, content=content, headers=ticket, timeout=timeout_s)

        return self.insist(send, or_stale, is_change=method != "GET")

    def delete(self, *path: str) -> None:
        """If a leader got an earlier try, it may have done the work. Then "not found" means success."""
        was_sent = False

        def send(server: str, _: bool, ticket: Headers) -> httpx.Response:
            nonlocal was_sent
            is_repeat, was_sent = was_sent, True
            response = self.http.delete(url_of(server, path), headers=ticket, timeout=CALL_S)
            return httpx.Response(204) if is_repeat and response.status_code == 404 else response

        self.insist(send, is_change=True)

    def insist(
        self, send: Callable[..., httpx.Response], or_stale: bool = False, is_change: bool = False
    ) -> bytes:
        """Try one server after another until the leader answers, or our patience ends.

        `send` is told whether the answer is *overdue*: every server has failed, and a change of leader should
        be over by now. Each server gets one overdue try before we give up.
        The time for which a leader has worked on the call before it was lost does not count.
        Each try of a change first fetches a ticket (runtime/tickets.py). That is a step of its own, or a try
        that was given up could go on to get a fresh one. A repeat also brings that of the first try.
        A leader whose disk takes nothing lets another lead. We wait for that only if we know of another.
        """
        problems: dict[str, str] = {}  # The last of each server.
        silent_since_s: dict[str, float] = {}  # Of those that have missed a probe.
        failure, patience_s = Unreachable, self._patience_s
        tries_in_doubt = 0  # Those that were sent, and may have taken effect.
        first_ticket = ""  # Of those.
        failing_since_s, silent_after_s, overdue_tries, lost_leaders = None, SILENT_AFTER_S, 0, 0
        while True:
            server = self._servers[0]
            failing_s = time.monotonic() - failing_since_s if failing_since_s else 0.0
            if failing_s >= patience_s and overdue_tries >= len(self._servers):
                reasons = "".join(f"\n  {server}: {problem}" for server, problem in problems.items())
                verb = "save the submission" if failure is NotSaved else "answer"
                given_up = failure(f"the cluster cannot {verb} now.{reasons}")
                given_up.is_in_doubt = tries_in_doubt > 0
                raise given_up
            all_have_failed = len(problems) >= len(self._servers)
            has_waited = failing_s >= min(STALE_AFTER_S, self._patience_s)
            is_overdue = not self._patience_s or (all_have_failed and has_waited)
            overdue_tries += is_overdue
            named_leader, began_s, is_lost, patience_s = None, time.monotonic(), False, self._patience_s
            try:
                needs_leader = not (or_stale and is_overdue)
                make = partial(self._while_alive, server, silent_after_s, needs_leader)
                response = make(partial(self.http.get, f"{server}/me")) if is_change else httpx.Response(204)
                if response.is_success:
                    ticket = {TICKET_HEADER: response.headers.get(TICKET_HEADER, "")} if is_change else {}
                    if not tries_in_doubt:
                        first_ticket = ticket.get(TICKET_HEADER, "")
                    elif first_ticket:
                        ticket[FIRST_TICKET_HEADER] = first_ticket
                    tries_in_doubt += 1
                    response = make(partial(send, server, is_overdue, ticket))
                    tries_in_doubt -= _has_done_nothing(response)
            except httpx.HTTPError as error:
                check_certificate(server, error)
                problems[server] = str(error) or "it does not answer"
                is_lost = True
                if isinstance(error, httpx.TimeoutException):  # It may only be slow.
                    is_lost = error.request.url.path.endswith("/health")  # Or else only the call has hung.
                    silent_after_s, silent_since_s[server] = min(1.5 * silent_after_s, 10.0), time.monotonic()
            else:
                if response.is_success:
                    return response.content
                if response.status_code == 429:  # Our own submissions are ahead of this one.
                    time.sleep(0.5)
                    continue
                if not response.is_server_error:
                    detail = _detail(response)
                    if response.status_code == 409:
                        raise NotEnded(detail) if answers.NOT_ENDED in detail else Conflict(detail)
                    raise NotThere(detail) if response.status_code == 404 else BadInput(detail)
                if response.status_code == 507:
                    if len(self._servers) == 1:
                        patience_s = min(patience_s, ROOM_APPEARS_WITHIN_S)
                    elif failure is not NotSaved:
                        log.warning("The disk of %s does not take the submission. Trying again.", server)
                    failure = NotSaved
                problems[server] = _detail(response)
                named_leader = response.headers.get(answers.LEADER_HEADER)
            led_until_s = self._follows_since_s.get(server, self._heard_s.get(server, 0) if is_lost else 0)
            worked_s = max(0.0, led_until_s - began_s) if lost_leaders < MOST_LOST_LEADERS else 0.0
            lost_leaders += worked_s > PROBE_EVERY_S
            failing_since_s = failing_since_s + worked_s if failing_since_s else time.monotonic()
            self._move_on(server, None if named_leader in problems else named_leader)
            # Another try of a silent server would take seconds, in which one of the others may begin to lead.
            resting = {
                each for each, at_s in silent_since_s.items() if time.monotonic() - at_s < STALE_AFTER_S
            }
            self._servers = sorted(self._servers, key=resting.__contains__)
            if len(problems) >= len(self._servers):  # The longer it has lasted, the less often we ask.
                time.sleep(min(0.01 + failing_s / 20, 0.5))

    def _watch(self, request: httpx.Request) -> None:
        if request.url.scheme == "http":
            request.extensions.update(trace=partial(self._check_server, request))
        self._traffic.watch_request(request)

    def _check_server(self, request: httpx.Request, event: str, details: dict[str, Any]) -> None:
        """httpx calls this at each step of a request. Without TLS, a new connection is checked here."""
        if event != "connection.connect_tcp.complete":
            return
        link = details["return_value"].get_extra_info("socket")
        try:
            knows_owner = self.owner_uid is not None and check_owner(link, self.owner_uid)
            if not (knows_owner and self.is_direct):
                paths = (httpx.URL(each).path for each in self._servers if str(request.url).startswith(each))
                demand_proof(link, request, next(paths, "").rstrip("/"), self._token)
        except BaseException:
            link.close()
            raise

    def _move_on(self, failed: str, leader: str | None) -> None:
        """Put the server that failed last, and the leader that it has named first."""
        first = []
        with suppress(BadInput):
            first = [check_url(leader)] if leader else []
        self._servers = list(dict.fromkeys([*first, *(s for s in self._servers if s != failed), failed]))
        if self.followed:
            with suppress(BadInput, OSError):  # The file may be out of reach for a while.
                self._follow_a_move(Config.load(self.followed))

    def _while_alive(
        self, server: str, silent_after_s: float, needs_leader: bool, send: Callable[[], httpx.Response]
    ) -> httpx.Response:
        """Wait for the call for as long as the server answers probes, and leads if it must.

        No timeout can tell a long compilation from a paused coordinator, but a second connection can.
        A leader whose disk hangs lets another lead, and never answers the calls that wait for that disk.
        """
        answer: Future[httpx.Response] = Future()

        def call() -> None:
            try:
                answer.set_result(send())
            except BaseException as error:
                answer.set_exception(error)

        began_s = time.monotonic()
        threading.Thread(target=call, name="call", daemon=True).start()
        while not wait([answer], PROBE_EVERY_S).done:
            moved_bytes, was_in_buffers = self._traffic.moved_bytes(server), self._traffic.may_be_in_buffers
            try:
                if time.monotonic() - self._heard_s.get(server, 0.0) > PROBE_EVERY_S:  # By any of our calls.
                    self._probe(server, silent_after_s)
                follows_s = self._heard_s[server] - max(began_s, self._follows_since_s.get(server, math.inf))
                if needs_leader and follows_s > DEPOSED_AFTER_S:
                    raise httpx.HTTPError("it no longer leads")
            except httpx.HTTPError as error:
                # In a tunnel, a probe waits behind our own bytes. To wait for those that buffers may hold
                # would delay a move to the next leader, so we do that only if there is no other server.
                is_busy = self._traffic.moved_bytes(server) > moved_bytes
                is_busy |= len(self._servers) == 1 and (was_in_buffers or self._traffic.may_be_in_buffers)
                if not (answer.done() or (is_busy and isinstance(error, httpx.TimeoutException))):
                    raise
        return answer.result()

    def _probe(self, server: str, timeout_s: float) -> None:
        health = self.http.get(f"{server}/health", timeout=timeout_s)
        self._heard_s[server] = now_s = time.monotonic()
        with suppress(msgspec.DecodeError):  # One that is too busy to say so is alive all the same.
            said = msgspec.json.decode(health.content, type=answers.Health)
            if said.disk_hangs and server not in self._with_hung_disk:
                self._with_hung_disk.add(server)
                log.warning("The disk of %s does not answer. Submissions wait for it.", server)
            if said.leading:
                self._follows_since_s.pop(server, None)
            else:
                self._follows_since_s.setdefault(server, now_s)


def _leave_connections_to_the_parent() -> None:
    """On a socket that two processes share, each reads whichever answer comes first.

    The old connections are only dropped. To close them needs a lock, which a thread that is gone may hold.
    """
    for connection in _open_connections:
        connection._connect_anew()


_open_connections = weakref.WeakSet[LeaderConnection]()
os.register_at_fork(after_in_child=_leave_connections_to_the_parent)


def decode_answer(content: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(content, type=kind)
    except msgspec.DecodeError as error:
        raise BadInput(
            f"the cluster's answer cannot be read: {error}.",
            "check the server's URL, and install the same release of bondchain as the cluster has.",
        ) from None


def _has_done_nothing(response: httpx.Response) -> bool:
    code = response.status_code
    return code in (429, 507) or (code == 503 and answers.BEGIN_ANEW in _detail(response))


def _detail(response: httpx.Response) -> str:
    try:
        return msgspec.json.decode(response.content, type=answers.Problem).detail
    except msgspec.DecodeError:
        return f"{response.url} answers {response.status_code} {response.reason_phrase}"
