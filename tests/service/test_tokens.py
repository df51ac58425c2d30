from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from bondchain.config import keys
from bondchain.launch import one_host
from bondchain.protocol.ledger import note_key
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.answers import Token, digest_of
from bondchain.schemas.refusals import NotLeader
from bondchain.service import tokens as module
from bondchain.service.tokens import OPERATOR, Tokens


class CutOffStore:
    """Its own copy has ada's token. The others' has what `agreed` says, and is out of reach without it."""

    def __init__(self) -> None:
        self.own = {
            note_key("token/" + digest_of("ada's")): msgspec.json.encode(Token("id", "ada", False, 0))
        }
        self.agreed: dict[str, bytes] | None = None

    def read(self, prefix: str, stale: bool = False) -> dict[str, bytes]:
        if not stale and self.agreed is None:
            raise StoreError("no quorum")
        return self.own if stale else self.agreed


def test_a_coordinator_that_is_cut_off_stops_trusting_its_copy_of_the_tokens(tmp_path, monkeypatch):
    keys.generate(config := one_host.configure(tmp_path, one_host.HostOptions(nodes=1)))
    monkeypatch.setattr(module, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    monkeypatch.setattr(Tokens, "_keep_confirming", lambda _: None)
    store = CutOffStore()
    tokens = Tokens(SimpleNamespace(config=config, store=store, term=Mock(side_effect=NotLeader)))
    assert tokens.identify("ada's", stale=True).user == "ada"

    clock.monotonic = lambda: 3600.0
    with pytest.raises(NotLeader, match="revoked"):
        tokens.identify("ada's", stale=True)
    assert tokens.identify(keys.load_operator_token(config), stale=True) == OPERATOR

    store.agreed = {}  # It reaches the others again, but has not caught up.
    tokens.confirm_copy()
    with pytest.raises(NotLeader):
        tokens.identify("ada's", stale=True)
    store.agreed = store.own
    tokens.confirm_copy()
    assert tokens.identify("ada's", stale=True).user == "ada"
