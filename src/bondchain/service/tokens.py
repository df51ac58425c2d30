"""Who is asking. The store holds only the digests of tokens, which are too random to be guessed from them.

A coordinator that does not lead goes by its own copy of the tokens, and compares that with a quorum's every
second. If it cannot, either nobody has a quorum, and researchers should still see their runs; or it is cut
off, and a token may have been revoked. The *witnesses* tell these apart: the machines that are neither guests
nor coordinators. It trusts its copy only while it hears half of them, and none has had a leader's orders.
A leader that misses a coordinator calls a revocation complete only if it reaches more than half of them.
Where there are none, that is never so, and the operator is told which coordinator may still honour the token.
"""

import math
import secrets
import time
from contextlib import suppress

import msgspec

from bondchain.config.keys import load_operator_token
from bondchain.protocol.cluster.roster import SILENT_AFTER_S
from bondchain.protocol.leader.commands import Put
from bondchain.protocol.ledger import note_key
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.answers import Caller, Token, digest_of
from bondchain.schemas.refusals import NotFound, NotLeader, Refused, Unauthorised
from bondchain.system.supervisor import start_thread

OPERATOR = Caller("operator", operator=True)  # Whoever has the token in the cluster's folder of keys.
ID_LENGTH = 12
CONFIRM_EVERY_S = 1.0
TRUST_COPY_FOR_S = 4.0  # After it was last confirmed, with no witnesses.
LAST_ORDERS_WITHIN_S = 3.0  # And a lease. By then we have heard the last of a leader that lost its quorum.
_PREFIX = "token/"


class Tokens:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._operator_digest = digest_of(load_operator_token(process.config))
        self._confirmed_s = -math.inf  # When our copy of the tokens was last known to be up to date.
        start_thread("tokens", self._keep_confirming)

    def confirm_copy(self) -> None:
        """Compare our own copy of the tokens with what a quorum of the store says."""
        began_s, prefix, store = time.monotonic(), note_key(_PREFIX), self._process.store
        with suppress(StoreError):
            if store.read(prefix) == store.read(prefix, stale=True):
                self._confirmed_s = began_s

    def _keep_confirming(self) -> None:
        while True:
            self.confirm_copy()
            time.sleep(CONFIRM_EVERY_S)

    def _may_trust_copy(self) -> bool:
        process, unconfirmed_s = self._process, time.monotonic() - self._confirmed_s
        if unconfirmed_s <= TRUST_COPY_FOR_S or len(process.config.coordinators) == 1:
            return True
        with process.lock:
            roster, (heard_count, witness_count) = process.roster, self._count_witnesses()
            has_listened = roster.clock.now_s > SILENT_AFTER_S
            no_orders_s = roster.clock.now_s - roster.last_orders_s
        leaderless_s = max(SILENT_AFTER_S, unconfirmed_s - process.config.lease_s - LAST_ORDERS_WITHIN_S)
        return has_listened and no_orders_s >= leaderless_s and 2 * heard_count >= witness_count

    def _count_witnesses(self) -> tuple[int, int]:
        """How many answer, and how many there are. Hold the lock."""
        config, roster, ledger = self._process.config, self._process.roster, self._process.known_ledger
        names = {each.name for each in config.machines if not each.guest} | set(+ledger.copy_counts.copy())
        names |= {name for name, each in roster.machines.items() if not each.guest}
        names -= {each.machine for each in config.coordinators}
        names -= {name for name, state in ledger.cluster.machines.items() if state in ("gone", "revoked")}
        return len(
            names & {roster.machine_of(node) for node in roster.nodes if roster.responsive(node)}
        ), len(names)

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
            if not self._may_trust_copy():
                raise NotLeader(
                    "this coordinator may be cut off from the others, so it cannot tell whether a token has "
                    "been revoked. Only the operator's key works here now"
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
        self._check_all_will_hear()
        return list(found.values())

    def _check_all_will_hear(self) -> None:
        missing = [each.name for each in self._process.coordinators() if not each.processes]
        with self._process.lock:
            heard_count, witness_count = self._count_witnesses()
        if missing and 2 * heard_count <= witness_count:
            raise Refused(
                f"the leader has revoked it, but does not reach {', '.join(missing)}, and too few other "
                "machines would show that it leads. Its holder may still see their own runs there for now"
            )
