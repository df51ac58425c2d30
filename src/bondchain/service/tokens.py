"""Who is asking. The store holds only the digests of tokens, which are too random to be guessed from them."""

import secrets
import time
from contextlib import suppress

import msgspec

from bondchain.config.keys import load_operator_token
from bondchain.protocol.leader.commands import Put
from bondchain.protocol.ledger import note_key
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.answers import Caller, Token, digest_of
from bondchain.schemas.refusals import NotFound, NotLeader, Refused, Unauthorised
from bondchain.system.supervisor import start_thread

OPERATOR = Caller("operator", operator=True)  # Whoever has the token in the cluster's folder of keys.
ID_LENGTH = 12
TRUST_COPY_FOR_S = 300.0  # A cut-off coordinator cannot hear of a revocation, so it honours tokens this long.
CONFIRM_EVERY_S = 10.0
_PREFIX = "token/"


class Tokens:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._operator_digest = digest_of(load_operator_token(process.config))
        self._confirmed_s = time.monotonic()  # When our copy of the tokens was last known to be up to date.
        start_thread("tokens", self._keep_confirming)

    def confirm_copy(self) -> None:
        """Compare our own copy of the tokens with what a quorum of the store says."""
        began_s, prefix, store = time.monotonic(), note_key(_PREFIX), self._process.store
        with suppress(StoreError):
            if store.read(prefix) == store.read(prefix, stale=True):
                self._confirmed_s = began_s

    def _keep_confirming(self) -> None:
        while True:
            time.sleep(CONFIRM_EVERY_S)
            self.confirm_copy()

    def identify(self, token: str, stale: bool) -> Caller:
        """With `stale`, a follower goes by its own copy of the store. Only that case may block."""
        if not token:
            raise Unauthorised("there is no token. Send the header `Authorization: Bearer TOKEN`")
        if secrets.compare_digest(digest := digest_of(token), self._operator_digest):
            return OPERATOR
        try:
            raw = self._process.term().ledger.notes.get(_PREFIX + digest)
        except NotLeader:
            key = note_key(_PREFIX + digest)
            if not stale or (raw := self._process.store.read(key, stale=True).get(key)) is None:
                raise  # The token may be newer than our copy.
            if time.monotonic() - self._confirmed_s > TRUST_COPY_FOR_S:
                raise NotLeader(
                    f"this coordinator has had no quorum for over {TRUST_COPY_FOR_S / 60:g} minutes, so it "
                    "cannot tell whether a token has been revoked. Only the operator's key works here now"
                ) from None
        if raw is None:
            raise Unauthorised("the token is wrong, or has been revoked. Ask the operator for a new one")
        known = msgspec.json.decode(raw, type=Token)
        return Caller(known.user, known.operator)

    def all(self) -> dict[str, Token]:
        """The tokens that are in force, by their digests."""
        with self._process.leading() as term:
            notes = dict(term.ledger.notes)
        return {
            key.removeprefix(_PREFIX): msgspec.json.decode(raw, type=Token)
            for key, raw in notes.items()
            if key.startswith(_PREFIX)
        }

    def add(self, digest: str, holder: Caller) -> Token:
        if holder.user == OPERATOR.user and not holder.operator:
            raise Refused(f"the name {OPERATOR.user} is kept for operators")
        token = Token(digest[:ID_LENGTH], holder.user, holder.operator, time.time())
        self._process.ask(Put(_PREFIX + digest, msgspec.json.encode(token)))
        return token

    def revoke(self, user_or_id: str) -> list[Token]:
        found = {digest: each for digest, each in self.all().items() if user_or_id in (each.user, each.id)}
        if not found:
            raise NotFound(f"no token has the user or id {user_or_id}")
        for digest in found:
            self._process.ask(Put(_PREFIX + digest, None))
        return list(found.values())
