"""Calls to etcd's JSON gateway over mutual TLS, answered by whichever member can."""

import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from queue import Empty, SimpleQueue
from typing import TYPE_CHECKING, Any

import msgspec

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig, host_port
from bondchain.errors import BadInput
from bondchain.runtime.store.store import StoreError
from bondchain.system.shortage import as_json

if TYPE_CHECKING:
    import httpx

_KEEP_TRYING_S = 3.0  # Longer than an election, which takes 1 to 2 s.
_RETRY_AFTER_S = 0.05
_FINAL_CODES = {3, 5, 8, 9}  # gRPC's invalid, not found, exhausted and precondition: all members would agree.
# These have such a code, but are one member's word: it has no vote, or is far behind with applying the log.
_OWN_REFUSALS = "not supported for learner", "too many requests"


class EtcdRefused(StoreError):
    """etcd understood the request and said no."""


def client_url(member: CoordinatorConfig) -> str:
    return f"https://{host_port(member.host, member.etcd_client_port)}"


def peer_url(member: CoordinatorConfig) -> str:
    return f"https://{host_port(member.host, member.etcd_peer_port)}"


def tls_context(config: Config) -> ssl.SSLContext:
    """Shows the store's certificate, and accepts only peers that show one from the same authority."""
    files = keys.load_tls(config, "store")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(files.ca)
        context.load_cert_chain(files.certificate, files.key)
    except ssl.SSLError as error:
        problem = f"{config.keys_dir}: the store's keys are damaged: {error}"
        raise BadInput(problem, "copy them again.") from None
    return context


class EtcdClient:
    """Asks the member that answered last, and then the others as well if it fails or is slow.

    A slow member cannot be told from a paused one, so its request stays open while the next is asked, and
    the first answer wins. Hence etcd may get a request twice, or late: each must be safe to repeat.

    A call that needs no quorum begins with the first member. But nobody waits for a *silent* member: one that
    has not answered since another overtook it. It is asked along with the next, one request at a time.
    """

    def __init__(self, config: Config, members: Sequence[CoordinatorConfig]) -> None:
        import httpx  # Here, as a cluster on one host has no use for it, and a job waits for the imports.

        self._urls = [client_url(member) for member in members]
        self._favourite = 0  # The member that last answered with a quorum.
        self._silent: set[int] = set()
        self._open: dict[object, int] = {}  # The member of each request that is under way.
        self._http = httpx.Client(verify=tls_context(config), trust_env=False)
        self._lock = threading.Lock()  # For the next two.
        self._request_count = 0
        self._is_closed = False

    def call(
        self,
        path: str,
        request: dict[str, Any],
        *,
        needs_quorum: bool = True,
        slow_after_s: float = 0.4,
        timeout_s: float = 3.0,
        parse: Callable[[bytes], Any] = msgspec.json.decode,
    ) -> Any:
        """Bytes in the request go as base64. If `parse` raises StoreError, another member is asked.

        A path that begins with a slash is a page outside the gateway.
        """
        body = as_json(request)
        outcomes: SimpleQueue[tuple[int, Any]] = SimpleQueue()

        awaited: set[int] = set()

        def ask(member: int, ticket: object) -> None:
            try:
                outcome = parse(self._post(member, path, body, needs_quorum, timeout_s))
                self._silent.discard(member)
            except Exception as error:
                outcome = error
            del self._open[ticket]
            awaited.discard(member)
            outcomes.put((member, outcome))

        # A request sent to a leader that has just died is never answered, so a member may be asked again.
        stop_asking_at = time.monotonic() + _KEEP_TRYING_S
        member = self._favourite if needs_quorum else 0  # When the quorum is lost, so may the favourite be.
        if not needs_quorum:
            hopeless = self._silent.intersection(self._open.copy().values())
            member = next((each for each in range(len(self._urls)) if each not in hopeless), 0)
        asked_count = open_count = 0
        failure: Exception | None = None
        while True:
            may_ask_again = needs_quorum and time.monotonic() < stop_asking_at
            patience_s = slow_after_s
            if asked_count < len(self._urls) or may_ask_again:
                if member in self._silent and not needs_quorum:
                    patience_s = 0
                self._open[ticket := object()] = member
                awaited.add(member)
                thread = threading.Thread(target=ask, args=[member, ticket], name="etcd call", daemon=True)
                try:
                    thread.start()
                except RuntimeError as error:  # There is no room for a thread just now.
                    del self._open[ticket]
                    awaited.discard(member)
                    outcomes.put((member, error))
                member = (member + 1) % len(self._urls)
                asked_count, open_count = asked_count + 1, open_count + 1
            elif open_count == 0:
                raise StoreError(f"etcd does not answer: {failure}") from failure
            try:
                answered_by, outcome = outcomes.get(timeout=patience_s)
            except Empty:
                continue
            if isinstance(outcome, EtcdRefused):
                raise outcome
            if not isinstance(outcome, Exception):
                self._silent |= awaited.copy()
                if needs_quorum:
                    self._favourite = answered_by
                return outcome
            failure, open_count = outcome, open_count - 1
            if asked_count > len(self._urls):
                time.sleep(_RETRY_AFTER_S)

    def get(self, url: str) -> Any:
        """A page that one member serves outside the gateway."""
        import httpx

        try:
            with self._connections() as http:
                return http.get(url, timeout=1).raise_for_status().json()
        except (httpx.HTTPError, ValueError) as error:
            raise StoreError(f"{url}: {error}") from error

    def get_from_each(self, path: str) -> list[bytes]:
        """A page of each member that answers within a second."""
        pages = []
        for member in range(len(self._urls)):
            with suppress(Exception):  # As in `call`, whatever fails counts as no answer.
                pages.append(self._post(member, path, b"", needs_quorum=False, timeout_s=1))
        return pages

    def close(self) -> None:
        """Requests that are under way keep their sockets until they end.

        A thread whose socket is closed under it goes on with the number, which may by then be another file's.
        """
        with self._lock:
            self._is_closed = True
            if not self._request_count:
                self._http.close()

    @contextmanager
    def _connections(self) -> Iterator["httpx.Client"]:
        with self._lock:
            if self._is_closed:
                raise StoreError("the connection to etcd is closed")
            self._request_count += 1
        try:
            yield self._http
        finally:
            with self._lock:
                self._request_count -= 1
                if self._is_closed and not self._request_count:
                    self._http.close()

    def _post(self, member: int, path: str, body: bytes, needs_quorum: bool, timeout_s: float) -> bytes:
        headers = {"Grpc-Metadata-hasleader": "true"} if needs_quorum else {}  # Fail at once when cut off.
        url = f"{self._urls[member]}/v3/{path}"
        with self._connections() as http:
            if path.startswith("/"):
                return http.get(self._urls[member] + path, timeout=timeout_s).raise_for_status().content
            response = http.post(url, content=body, headers=headers, timeout=timeout_s)
        if response.is_success:
            return response.content
        error = response.json()
        is_final = error["code"] in _FINAL_CODES and not any(own in error["message"] for own in _OWN_REFUSALS)
        raise (EtcdRefused if is_final else StoreError)(error["message"])
