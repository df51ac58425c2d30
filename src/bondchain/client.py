"""The Python client of a cluster's HTTP API. It finds the leader, and waits out a change of leader.

    client = Client.from_environment()
    run = client.submit(Path("quench.qasm"), Submission("any unique key", "quench", Truncation(64)))
    print(client.wait(run).observables)

Every call may be repeated safely, so one that fails, or whose coordinator falls silent, goes to the next.
"""

import io
import logging
import math
import os
import re
import secrets
import threading
import time
import weakref
from collections.abc import Callable, Container, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import httpx
import msgspec
from msgspec.structs import replace

from bondchain.config.cluster import Config
from bondchain.config.keys import load_operator_token
from bondchain.config.servers import (
    check_certificate,
    check_owner,
    check_url,
    from_environment,
    trust,
    url_of,
)
from bondchain.errors import BadInput, NotSaved, RunFailed, Unreachable
from bondchain.mps.basis import in_users_basis
from bondchain.mps.site import Site, read_sites
from bondchain.reference.state import save_state
from bondchain.results.ladder import Ladder
from bondchain.results.members import MemberList
from bondchain.results.result import Frame, Result
from bondchain.schemas import answers
from bondchain.schemas.answers import TICKET_HEADER
from bondchain.schemas.shards import Shard, fits_name
from bondchain.schemas.status import CoordinatorStatus, MachineState, MachineStatus, Status
from bondchain.schemas.submission import Submission
from bondchain.system.traffic import Traffic

PROBE_EVERY_S = 1.0  # While a call lasts, ask this often whether its coordinator is still there.
SILENT_AFTER_S = 2.0
DEPOSED_AFTER_S = 5.0  # A leader whose store is slow may doubt itself for a moment, and then go on.
MOST_LOST_LEADERS = 5  # Whose work does not count against a call. It may be what brings them down.
STALE_AFTER_S = 3.0  # About the time that a change of leader takes.
SHOW_EVERY_S = 0.25
LONGEST_WAIT_S = 20.0
CALL_S = 60.0
LONGEST_CALL_S = 3600.0  # For calls that compile, or move a large file.

T = TypeVar("T")
Headers = dict[str, str]
log = logging.getLogger(__name__)


class _NotEnded(BadInput):
    """Even a run that was done may be under way again, as when it has lost a file."""


class Client:
    """Raises BadInput when the cluster refuses, and Unreachable when no leader answers for `patience_s`."""

    def __init__(
        self, servers: Sequence[str], token: str, patience_s: float = 30.0, ca: Path | None = None
    ) -> None:
        self._servers, self._patience_s = [check_url(server) for server in servers], patience_s
        if not re.fullmatch(r"[!-~]+", token):  # Printable ASCII, without spaces.
            fix = "copy it exactly as `bondchain token create` printed it."
            raise BadInput("the token is malformed.", fix)
        self._wanted_ladders: dict[str, Ladder] = {}  # By run: what we have submitted, or are waiting for.
        self._heard_s: dict[str, float] = {}  # When each server last answered a probe.
        self._follows_since_s: dict[str, float] = {}  # Of those that have last said that they do not lead.
        self._with_hung_disk: set[str] = set()  # The servers of which we have said that.
        # The login that runs the cluster, if it speaks plain HTTP. Its tokens end in that login's number.
        self._owner_uid = int(ending[1]) if (ending := re.search(r"\.uid(\d+)$", token)) else None
        self._token = token
        self._followed: Path | None = None  # See `as_operator`.
        self._tls = trust(ca, needed=any(server.startswith("https") for server in self._servers))
        self._connect_anew()
        _open_clients.add(self)

    def _connect_anew(self) -> None:
        self._traffic = Traffic()
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {self._token}"},
            verify=self._tls,
            limits=httpx.Limits(max_connections=None, keepalive_expiry=2.0),
            trust_env=False,
            event_hooks={"request": [self._watch], "response": [self._traffic.watch_response]},
        )

    @classmethod
    def from_environment(
        cls, patience_s: float = 30.0, server: str | None = None, token: str | None = None
    ) -> Self:
        """`server` and `token` stand in for BONDCHAIN_SERVER and BONDCHAIN_TOKEN."""
        servers, token, ca = from_environment(server, token)
        return cls(servers, token, patience_s, ca)

    @classmethod
    def as_operator(cls, config: Config, patience_s: float = 30.0, follow: Path | None = None) -> Self:
        """`follow` is the cluster's file, if the coordinator writes its address there whenever it moves."""
        client = cls(config.api_urls, load_operator_token(config), patience_s, config.ca_path)
        client._owner_uid, client._followed = config.api_owner_uid, follow
        return client

    def _follow_a_move(self, config: Config) -> None:
        if set(config.api_urls) != set(self._servers):
            servers = [check_url(server) for server in config.api_urls]
            self._tls, self._owner_uid = trust(config.ca_path, config.api_needs_tls), config.api_owner_uid
            self._connect_anew()
            self._servers = servers

    def close(self) -> None:
        _open_clients.discard(self)
        self._http.close()

    # Runs.

    def submit(
        self,
        circuit: Path,
        submission: Submission,
        start: Path | None = None,
        members: MemberList | None = None,
    ) -> str:
        """Return the run's id, once the submission is durable. `start` is the folder of a saved state.

        With `members`, the file holds a list of circuits, as `results.members.write_list` writes them.
        """
        name = "".join(letter if letter.isprintable() else "?" for letter in submission.name)[:255]
        settings = msgspec.json.encode(replace(submission, name=name))
        shards = sorted(start.glob("*.npz")) if start else []
        if start and not shards:
            raise BadInput(f"{start} is not a saved state: it holds no .npz files.")
        with suppress(OSError):  # What cannot be read is refused below. A pipe cannot be sized or sent again.
            if others := [path for path in (circuit, *shards) if path.exists() and not path.is_file()]:
                raise BadInput(f"{others[0]}: this is not a regular file.", "save it to a file first.")

        def send(server: str, _: bool, ticket: Headers) -> httpx.Response:
            with ExitStack() as stack:
                files: list[Any] = [("submission", ("submission", settings, "application/json"))]
                if members:
                    files.append(("members", ("members", msgspec.msgpack.encode(members))))
                for part, path in [("circuit", circuit), *(("state", shard) for shard in shards)]:
                    try:
                        files.append((part, (part, stack.enter_context(path.open("rb")))))
                    except OSError as error:
                        raise BadInput(f"{path}: cannot read it: {error.strerror}.") from None
                return self._http.post(f"{server}/runs", files=files, headers=ticket, timeout=LONGEST_CALL_S)

        run = msgspec.json.decode(self._insist(send, is_change=True), type=answers.Receipt).run
        if submission.ladder:
            self._wanted_ladders[run] = submission.ladder
        return run

    def status(self, run: str, wait_s: float = 0.0) -> Status:
        """Answers when the run ends or `wait_s` is up. If no leader is found, the status is marked stale."""
        status = self._get(Status, "runs", run, params={"wait_s": f"{wait_s:.3f}"}, or_stale=True)
        time.sleep(min(wait_s, SHOW_EVERY_S) if status.stale else 0)  # Only the leader waits.
        return status

    def runs(self, limit: int = 1000) -> list[answers.Summary]:
        return self._get(list[answers.Summary], "runs", params={"limit": limit})

    def history(self, run: str) -> bytes:
        """JSON lines, oldest first."""
        return self._call("GET", "runs", run, "history", or_stale=True)

    def timeline(self, run: str) -> list[Frame]:
        return self._get(list[Frame], "runs", run, "timeline", or_stale=True)

    def result(self, run: str, partial: bool = False) -> Result:
        """With `partial`, the time series so far of a run that is not done."""
        return self._get(Result, "runs", run, "result", params={"partial": partial}, timeout_s=LONGEST_CALL_S)

    def outcome(self, status: Status) -> Result | None:
        """The result, once the leader says that the run has ended. Raises RunFailed if it left none.

        So too for whoever has asked or waited for an extension that has failed or was cancelled. The run is
        then done again, but its result is that of the smaller job.
        """
        if status.stale:
            return None
        if status.state in ("failed", "cancelled"):
            raise RunFailed(status.reason or f"run {status.run} was cancelled")
        if status.state != "done":
            if status.ladder:
                self._wanted_ladders.setdefault(status.run, status.ladder)
            return None
        if self._wanted_ladders.get(status.run, status.ladder) != status.ladder and status.reason:
            self._wanted_ladders.pop(status.run, None)
            raise RunFailed(f"run {status.run} has only its earlier result, as {status.reason}")
        try:
            result = self.result(status.run)
        except _NotEnded:
            return None
        self._wanted_ladders.pop(status.run, None)
        return result

    def wait(
        self,
        run: str,
        on_status: Callable[[Status], None] | None = None,
        on_outage: Callable[[Unreachable], None] = lambda _: None,
    ) -> Result:
        """Outlasts any outage, unless `on_outage` raises. Raises RunFailed if there is no result."""
        while True:
            try:
                status = self.status(run, SHOW_EVERY_S if on_status else LONGEST_WAIT_S)
                if on_status:
                    on_status(status)
                if result := self.outcome(status):
                    return result
            except Unreachable as error:
                on_outage(error)
                time.sleep(SHOW_EVERY_S)

    def state(self, run: str, of: Result | None = None) -> Iterator[Site]:
        """The final state of a run that was submitted with `keep_state`, fetched a shard at a time.

        The result's `qubit_order` says which qubit each site holds. A ladder may be extended at any time, so
        pass the result that the state must be `of`. If the run has lost a file meanwhile, this waits until
        that has been computed again.
        """
        of, fetched = of or self.result(run), set[int]()
        while True:
            try:
                for site in self._sites_but(fetched, run, of):
                    fetched.add(site.index)
                    yield in_users_basis(site, of.final_axes[site.index]) if of.final_axes else site
                return
            except _NotEnded:
                while (status := self.status(run, PROBE_EVERY_S)).ended_at is None:
                    if status.max_bond > of.max_bond:
                        raise _extended_meanwhile(run) from None

    def _sites_but(self, fetched: Container[int], run: str, of: Result) -> Iterator[Site]:
        shards = self._get(list[Shard], "runs", run, "state")
        if self.result(run).state_digest != of.state_digest:
            raise _extended_meanwhile(run)
        for number, shard in enumerate(shards):
            if all(index in fetched for index in shard.sites):
                continue
            try:
                file = self._fetch_shard(run, number, shard)
            except _NotEnded:
                raise
            except (BadInput, Unreachable):
                if self._get(list[Shard], "runs", run, "state") == shards:
                    raise
                raise _NotEnded(f"the state of run {run} has been computed again.") from None
            yield from (site for site in read_sites(file) if site.index not in fetched)

    def _fetch_shard(self, run: str, number: int, shard: Shard) -> io.BytesIO:
        path, params = ("runs", run, "state", str(number)), {"unmarked": True}  # We have the order and bases.
        for _ in range(3):
            file = io.BytesIO(self._call("GET", *path, params=params, timeout_s=LONGEST_CALL_S))
            if fits_name(file, shard.file):
                return file
        raise Unreachable(f"{shard.file} keeps arriving damaged")

    def save_state(self, run: str, folder: Path, of: Result | None = None) -> None:
        of = of or self.result(run)
        save_state(folder, self.state(run, of), of.qubit_order, of.start_digest)

    def change(self, run: str, priority: int | None = None, suspended: bool | None = None) -> None:
        self._call("PATCH", "runs", run, body=answers.Change(priority, suspended))

    def cancel(self, run: str) -> None:
        self._call("POST", "runs", run, "cancel")

    def delete(self, run: str) -> None:
        self._delete("runs", run)

    # The cluster.

    def queue(self) -> list[answers.Share]:
        return self._get(list[answers.Share], "queue")

    def coordinators(self) -> list[CoordinatorStatus]:
        return self._get(list[CoordinatorStatus], "coordinators")

    def machines(self) -> list[MachineStatus]:
        return self._get(list[MachineStatus], "machines", or_stale=True)

    def declare(self, machine: str, state: MachineState) -> None:
        self._call("PUT", "machines", machine, body=answers.Declaration(state))

    def create_token(self, user: str, operator: bool = False) -> str:
        token = f"bondchain_{secrets.token_urlsafe(32)}"
        if self._owner_uid is not None:
            token += f".uid{self._owner_uid}"
        self._call("PUT", "tokens", "digests", answers.digest_of(token), body=answers.Caller(user, operator))
        return token

    def tokens(self) -> list[answers.Token]:
        return self._get(list[answers.Token], "tokens")

    def revoke(self, user_or_id: str) -> None:
        self._delete("tokens", user_or_id)

    # Finding the leader.

    def _get(self, kind: type[T], *path: str, **options: Any) -> T:
        return msgspec.json.decode(self._call("GET", *path, **options), type=kind)

    def _call(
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
            request = partial(self._http.request, method, url_of(server, path))
            return request(params=query, content=content, headers=ticket, timeout=timeout_s)

        return self._insist(send, or_stale, is_change=method != "GET")

    def _delete(self, *path: str) -> None:
        """If a leader got an earlier try, it may have done the work. Then "not found" means success."""
        was_sent = False

        def send(server: str, _: bool, ticket: Headers) -> httpx.Response:
            nonlocal was_sent
            is_repeat, was_sent = was_sent, True
            response = self._http.delete(url_of(server, path), headers=ticket, timeout=CALL_S)
            return httpx.Response(204) if is_repeat and response.status_code == 404 else response

        self._insist(send, is_change=True)

    def _insist(
        self, send: Callable[..., httpx.Response], or_stale: bool = False, is_change: bool = False
    ) -> bytes:
        """Try one server after another until the leader answers, or our patience ends.

        `send` is told whether the answer is *overdue*: every server has failed, and a change of leader should
        be over by now. Each server gets one overdue try before we give up.
        The time for which a leader has worked on the call before it was lost does not count.
        Each try of a change first fetches a ticket (runtime/tickets.py). That is a step of its own, or a try
        that was given up could go on to get a fresh one.
        """
        problems: dict[str, str] = {}  # The last of each server.
        failure = Unreachable
        failing_since_s, silent_after_s, overdue_tries, lost_leaders = None, SILENT_AFTER_S, 0, 0
        while True:
            server = self._servers[0]
            failing_s = time.monotonic() - failing_since_s if failing_since_s else 0.0
            if failing_s >= self._patience_s and overdue_tries >= len(self._servers):
                reasons = "".join(f"\n  {server}: {problem}" for server, problem in problems.items())
                raise failure(f"the cluster cannot answer now.{reasons}")
            all_have_failed = len(problems) >= len(self._servers)
            has_waited = failing_s >= min(STALE_AFTER_S, self._patience_s)
            is_overdue = not self._patience_s or (all_have_failed and has_waited)
            overdue_tries += is_overdue
            named_leader, began_s, is_lost = None, time.monotonic(), False
            try:
                needs_leader = not (or_stale and is_overdue)
                make = partial(self._while_alive, server, silent_after_s, needs_leader)
                response = make(partial(self._http.get, f"{server}/me")) if is_change else httpx.Response(204)
                if response.is_success:
                    ticket = {TICKET_HEADER: response.headers.get(TICKET_HEADER, "")} if is_change else {}
                    response = make(partial(send, server, is_overdue, ticket))
            except httpx.HTTPError as error:
                check_certificate(server, error)
                problems[server] = str(error) or "it does not answer"
                is_lost = True
                if isinstance(error, httpx.TimeoutException):  # It may only be slow.
                    is_lost = error.request.url.path.endswith("/health")  # Or else only the call has hung.
                    silent_after_s = min(1.5 * silent_after_s, 10.0)
            else:
                if response.is_success:
                    return response.content
                if response.status_code == 429:  # Our own submissions are ahead of this one.
                    time.sleep(0.5)
                    continue
                if not response.is_server_error:
                    detail = _detail(response)
                    has_not_ended = response.status_code == 409 and answers.NOT_ENDED in detail
                    raise _NotEnded(detail) if has_not_ended else BadInput(detail)
                if response.status_code == 507:
                    failure = NotSaved
                problems[server] = _detail(response)
                named_leader = response.headers.get(answers.LEADER_HEADER)
            led_until_s = self._follows_since_s.get(server, self._heard_s.get(server, 0) if is_lost else 0)
            worked_s = max(0.0, led_until_s - began_s) if lost_leaders < MOST_LOST_LEADERS else 0.0
            lost_leaders += worked_s > PROBE_EVERY_S
            failing_since_s = failing_since_s + worked_s if failing_since_s else time.monotonic()
            self._move_on(server, None if named_leader in problems else named_leader)
            if len(problems) >= len(self._servers):  # The longer it has lasted, the less often we ask.
                time.sleep(min(0.01 + failing_s / 20, 0.5))

    def _watch(self, request: httpx.Request) -> None:
        request.extensions.update(trace=partial(check_owner, self._owner_uid))
        self._traffic.watch_request(request)

    def _move_on(self, failed: str, leader: str | None) -> None:
        """Put the server that failed last, and the leader that it has named first."""
        first = []
        with suppress(BadInput):
            first = [check_url(leader)] if leader else []
        self._servers = list(dict.fromkeys([*first, *(s for s in self._servers if s != failed), failed]))
        if self._followed:
            with suppress(BadInput, OSError):  # The file may be out of reach for a while.
                self._follow_a_move(Config.load(self._followed))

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
            moved_bytes = self._traffic.moved_bytes(server)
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
                is_busy |= len(self._servers) == 1 and self._traffic.may_be_in_buffers
                if not (answer.done() or (is_busy and isinstance(error, httpx.TimeoutException))):
                    raise
        return answer.result()

    def _probe(self, server: str, timeout_s: float) -> None:
        health = self._http.get(f"{server}/health", timeout=timeout_s)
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
    for client in _open_clients:
        client._connect_anew()


_open_clients = weakref.WeakSet[Client]()
os.register_at_fork(after_in_child=_leave_connections_to_the_parent)


def _extended_meanwhile(run: str) -> BadInput:
    return BadInput(
        f"run {run} was extended meanwhile, and its state is no longer that of this result.",
        "fetch its result and its state again.",
    )


def _detail(response: httpx.Response) -> str:
    try:
        return msgspec.json.decode(response.content, type=answers.Problem).detail
    except msgspec.DecodeError:
        return f"{response.url} answers {response.status_code} {response.reason_phrase}"
