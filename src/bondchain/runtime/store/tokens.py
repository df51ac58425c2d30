"""Revoking all tokens in a store that has gone back in time, and may hold one that was revoked."""

from collections.abc import Iterable

from bondchain.protocol.ledger import Changes, note_key

TOKENS_PREFIX = note_key("token/")
_REVOKED_PREFIX, _REVOKED = note_key("revoked/token/"), b"revoked"


def revoking_all(keys: Iterable[str]) -> Changes:
    """The changes that revoke the tokens among these keys. They leave the records that a leader would."""
    changes: Changes = {}
    for key in keys:
        if key.startswith(TOKENS_PREFIX):
            changes |= {key: None, _REVOKED_PREFIX + key.removeprefix(TOKENS_PREFIX): _REVOKED}
    return changes
