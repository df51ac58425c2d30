"""Who is asking. The store holds only the digests of tokens, which are too random to be guessed from them.

A coordinator that does not lead goes by its own copy of the tokens, and compares that with a quorum's every
second. If it cannot, either nobody has a quorum, and researchers should still see their runs; or it is cut
off, and a token may have been revoked. The *witnesses* tell these apart: the machines that are neither guests
nor coordinators. The ledger counts revocations, orders carry that count, and reports pass it on.

- A coordinator with no quorum trusts its copy only while it hears more than half of the witnesses, if there
  are any, and no node has told it of a higher count than the copy has. It never does so beyond five minutes.
- The leader confirms a revocation only once all coordinators have heard its count, or half of the witnesses.

Some witness is in both of those parts, so a confirmed revocation holds everywhere.

The store itself may be an old copy. So a token is also refused if runtime/revocations.py has heard of it.
Until that has heard most machines, a token gives only a `WaitingCaller`, who may see the progress of their
own runs (service/progress.py). The operator's key is not in the store, so it never waits.
"""

import math
import secrets
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import chain

import msgspec
from cryptography.fernet import Fernet, InvalidToken

from bondchain.config.keys import load_operator_token
from bondchain.protocol.cluster.roster import SILENT_AFTER_S
from bondchain.protocol.leader.commands import Put, Revoke, Ticket
from bondchain.protocol.leader.store_quota import OPERATOR_NAME
from bondchain.protocol.ledger import Cluster, Ledger, note_key
from bondchain.protocol.revocations import revocation_of_holder
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.answers import TOKEN_ID_LENGTH, Caller, Token, WaitingCaller, digest_of
from bondchain.schemas.refusals import NotFound, NotLeader, Refused, Unauthorised
from bondchain.system.supervisor import start_thread

OPERATOR = Caller(OPERATOR_NAME, operator=True)  # Whoever has the token in the cluster's folder of keys.
CONFIRM_EVERY_S = 1.0
TRUST_COPY_FOR_S = 4.0  # After it was last confirmed, with no witnesses.
TRUST_WITNESSES_FOR_S = 300.0  # Likewise, or after our start. Then even a refused revocation holds.
HEARD_WITHIN_S, LOOK_EVERY_S = 2.0, 0.05  # Orders, reports and surveys each go twice a second.
MOST_ENDED_SESSIONS = 100_000  # About 10 MB. Anybody can begin one and end it. Beyond this, all are ended.
_PREFIX, _SESSION = "token/", "session."


class Tokens:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._operator_digest = digest_of(load_operator_token(process.config))
        self._confirmed_s = -math.inf  # When our copy of the tokens was last known to be up to date.
        self._started_s = time.monotonic()
        self._sessions = Fernet(Fernet.generate_key())
        self._ended_sessions: set[str] = set()
        start_thread("tokens", self._keep_confirming)

    def confirm_copy(self) -> None:
        """Compare our own copy of the tokens with what a quorum of the store says."""
        began_s, prefix, store = time.monotonic(), note_key(_PREFIX), self._process.store
        with suppress(StoreError):
            if store.read(prefix) == store.read(prefix, stale=True):
                self._confirmed_s = began_s

    def _keep_confirming(self) -> None:
        revocations = self._process.revocations
        while True:
            if revocations.why_tokens_wait():
                with suppress(StoreError):
                    revocations.stale_cluster = self._stale_cluster()
            self.confirm_copy()
            time.sleep(CONFIRM_EVERY_S)

    def _stale_cluster(self) -> Cluster | None:
        """From our own copy of the store, which needs no quorum."""
        raw = self._process.store.read(Ledger.CLUSTER_KEY, stale=True).get(Ledger.CLUSTER_KEY)
        return msgspec.msgpack.decode(raw, type=Cluster) if raw else None

    def _may_trust_copy(self) -> bool:
        process, unconfirmed_s = self._process, time.monotonic() - self._confirmed_s
        if not process.revocations.has_listened():
            return False
        if unconfirmed_s <= TRUST_COPY_FOR_S or len(process.config.coordinators) == 1:
            return True
        if min(unconfirmed_s, time.monotonic() - self._started_s) > TRUST_WITNESSES_FOR_S:
            return False
        cluster = self._stale_cluster() or Cluster()
        with process.lock:
            roster, witnesses = process.roster, self._witnesses(cluster.workers)
            # A node that has had no orders since it started may have forgotten a count.
            heard = {
                node.identity.machine
                for name, node in roster.nodes.items()
                if roster.responsive(name) and node.report.echo != (0, 0)
            }
            has_listened = roster.clock.now_s > SILENT_AFTER_S
            is_behind = roster.heard_revocation_count > cluster.revocation_count
        return (
            has_listened and not is_behind and (not witnesses or 2 * len(heard & witnesses) > len(witnesses))
        )

    def _witnesses(self, workers: Iterable[str] = ()) -> set[str]:
        """Hold the lock. `workers` are from our copy of the store, as we may not have read the ledger yet."""
        config, roster, ledger = self._process.config, self._process.roster, self._process.known_ledger
        names = {each.name for each in config.machines if not each.guest} | set(+ledger.copy_counts.copy())
        names |= {name for name, each in roster.machines.items() if not each.guest}
        names |= {*ledger.cluster.workers, *workers}
        names -= {each.machine for each in config.coordinators}
        return names - {
            name for name, state in ledger.cluster.machines.items() if state in ("gone", "revoked")
        }

    def identify(self, token: str, stale: bool) -> Caller:
        """With `stale`, a follower goes by its own copy of the store. Only that case may block."""
        if not token:
            raise Unauthorised("there is no token. Send the header `Authorization: Bearer TOKEN`")
        if secrets.compare_digest(digest := self._digest_behind(token), self._operator_digest):
            return OPERATOR
        try:
            raw = self._process.term().ledger.notes.get(_PREFIX + digest)
        except NotLeader:
            key = note_key(_PREFIX + digest)
            is_trusted = stale and self._may_trust_copy()  # First, since the copy may move on meanwhile.
            if not stale or (raw := self._process.store.read(key, stale=True).get(key)) is None:
                raise  # The token may be newer than our copy.
            if not is_trusted:
                raise NotLeader(
                    "this coordinator may be cut off from the others, so it cannot tell whether a token has "
                    "been revoked. Only the operator's key works here now"
                ) from None
        known = msgspec.json.decode(raw, type=Token) if raw else None
        revocations = self._process.revocations
        why_it_waits = revocations.why_tokens_wait()  # First, since news may arrive and end the wait.
        if not known or _PREFIX + digest in revocations.facts or revocations.covers(known):
            raise Unauthorised("the token is wrong, or has been revoked. Ask the operator for a new one")
        if why_it_waits:
            return WaitingCaller(known.user, why=why_it_waits)
        return Caller(known.user, known.operator)

    def session_key(self, token: str) -> str:
        """The token's digest and a new session's id, which only this process can read from it."""
        if token.startswith(_SESSION):
            self._open_session(token)
            return token  # Another would outlast its end.
        return (
            _SESSION + self._sessions.encrypt(f"{digest_of(token)} {secrets.token_hex(16)}".encode()).decode()
        )

    def end_session(self, key: str) -> None:
        """Anything but the key of a session that lasts is ignored."""
        with suppress(Unauthorised):
            _, session = self._open_session(key)
            self._ended_sessions.add(session)
        if len(self._ended_sessions) > MOST_ENDED_SESSIONS:
            self._sessions = Fernet(Fernet.generate_key())
            self._ended_sessions.clear()

    def _digest_behind(self, token: str) -> str:
        return self._open_session(token)[0] if token.startswith(_SESSION) else digest_of(token)

    def _open_session(self, key: str) -> tuple[str, str]:
        """Its token's digest and its id."""
        try:
            sealed = key.removeprefix(_SESSION).encode(errors="replace")
            digest, session = self._sessions.decrypt(sealed).decode().split()
        except InvalidToken:
            raise Unauthorised("the coordinator has restarted, so sign in again") from None
        if session in self._ended_sessions:
            raise Unauthorised("this session was signed out, so sign in again")
        return digest, session

    def known_digest(self, token_id: str) -> str | None:
        """Of the token with this id, revoked or not, if that needs no look into the store."""
        process, wanted = self._process, _PREFIX + token_id
        keys = chain(
            [_PREFIX + self._operator_digest], process.known_ledger.notes.copy(), process.revocations.facts
        )
        return next((key.removeprefix(_PREFIX) for key in keys if key.startswith(wanted)), None)

    def stored_digest(self, token_id: str) -> str:
        """For when the ledger in memory lacks it, which on a follower may be behind. It may block."""
        for key in self._process.store.read(note_key(_PREFIX + token_id), stale=True):
            return key.removeprefix(note_key(_PREFIX))
        self._process.term()  # Only the leader can tell that there is none.
        raise Unauthorised("no token has this id")

    def all(self) -> dict[str, Token]:
        """The tokens that are in force, by their digests."""
        with self._process.leading() as term:
            notes = dict(term.ledger.notes)
        return {
            key.removeprefix(_PREFIX): msgspec.json.decode(raw, type=Token)
            for key, raw in notes.items()
            if key.startswith(_PREFIX)
        }

    def add(self, digest: str, holder: Caller, ticket: Ticket | None = None) -> Token:
        if holder.user == OPERATOR.user and not holder.operator:
            raise Refused(f"the name {OPERATOR.user} is kept for operators")
        token_id = digest[:TOKEN_ID_LENGTH]
        revoked_at = self._process.revocations.revoked_at(holder.user, token_id)  # Perhaps by a faster clock.
        token = Token(
            token_id, holder.user, holder.operator, max(time.time(), math.nextafter(revoked_at, math.inf))
        )
        self._process.ask(Put(_PREFIX + digest, msgspec.json.encode(token), (token.user, token.id)), ticket)
        return token

    def revoke(self, user_or_id: str, ticket: Ticket | None = None) -> list[Token]:
        """It is counted even if there is no such token, as this may repeat a call that was not confirmed."""
        everywhere = revocation_of_holder(user_or_id, time.time())  # A newer store may have more tokens.
        found = {digest: each for digest, each in self.all().items() if user_or_id in (each.user, each.id)}
        self._process.ask(Revoke((*(_PREFIX + digest for digest in found), everywhere), user_or_id), ticket)
        count = self._process.term().ledger.cluster.revocation_count
        deadline_s = time.monotonic() + HEARD_WITHIN_S
        while (unaware := self._who_may_not_know(count)) and time.monotonic() < deadline_s:
            time.sleep(LOOK_EVERY_S)
        if unaware:
            raise Refused(
                f"if {user_or_id} had a token, the leader has revoked it, but that may not hold everywhere: "
                f"it does not reach {', '.join(unaware)}, and too few other machines could pass the news on. "
                "There, its holder may still see the status and history of their own runs for five minutes.\n"
                "  To fix: stop that coordinator if it is running, or repeat this once it can be reached."
            )
        if not found:
            raise NotFound(f"no token has the user or id {user_or_id}")
        return list(found.values())

    def _who_may_not_know(self, count: int) -> list[str]:
        """The coordinators that could trust a copy which has fewer revocations than this."""
        process = self._process
        with process.leading():
            witnesses, nodes = self._witnesses(), process.roster.nodes.values()
            told = {node.identity.machine for node in nodes if node.report.revocation_count >= count}
        if witnesses and 2 * len(told & witnesses) >= len(witnesses):
            return []
        others = (each for each in process.coordinators() if each.name != process.settings.name)
        return [each.name for each in others if each.revocation_count < count]
