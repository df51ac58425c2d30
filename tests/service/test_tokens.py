import threading
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from bondchain.config import keys
from bondchain.launch import one_host
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.ledger import Ledger, note_key
from bondchain.protocol.messages import Identity, Report
from bondchain.protocol.timings import NO_TIMINGS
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


class Follower:
    """Coordinator c0 of three, in a cluster that has the machines m0 to m3 besides."""

    def __init__(self, folder, monkeypatch):
        keys.generate(config := one_host.configure(folder, one_host.HostOptions(nodes=1)))
        coordinators = [replace(config.coordinators[0], name=f"c{k}", machine=f"c{k}") for k in range(3)]
        machines = [replace(config.machines[0], name=f"m{k}") for k in range(4)]
        self.config = SimpleNamespace(coordinators=coordinators, machines=machines, lease_s=2.0)
        self.operators_token = keys.load_operator_token(config)
        self.store, self.lock, self.known_ledger = CutOffStore(), threading.Lock(), Ledger()
        self.roster, self.term = Roster(Clock(), 10.0, 2), Mock(side_effect=NotLeader)
        self._serial = self._orders = 0
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: self.roster.clock.now_s))
        monkeypatch.setattr(module, "load_operator_token", lambda _: self.operators_token)
        monkeypatch.setattr(Tokens, "_keep_confirming", lambda _: None)
        self.tokens = Tokens(self)

    def live(self, seconds, hearing, is_led):
        for _ in range(seconds):
            self.roster.clock.now_s += 1
            self._serial, self._orders = self._serial + 1, self._orders + is_led
            for name in hearing:
                who = Identity(f"{name}-0", 1, name, "", "", 1, 1, "")
                report = Report(who, self._serial, (1, self._orders), (), None, NO_TIMINGS, 0.0, False, 0, "")
                self.roster.hear(report)
            self.tokens.confirm_copy()

    def honours_ada(self):
        assert self.tokens.identify(self.operators_token, stale=True) == OPERATOR
        with suppress(NotLeader):
            return self.tokens.identify("ada's", stale=True).user == "ada"
        return False


ALL = ["c0", "m0", "m1", "m2", "m3"]


@pytest.mark.parametrize("was_restarted", [False, True])
@pytest.mark.parametrize(
    ("hearing", "is_led", "honours"),
    [(["c0"], False, False), (["c0", "m0"], False, False), (ALL, True, False), (ALL[:3], False, True)],
    ids=["alone", "with its rack", "from the store only", "nobody leads"],
)
def test_without_a_quorum_a_token_counts_only_if_nobody_can_have_revoked_it(
    tmp_path, monkeypatch, hearing, is_led, honours, was_restarted
):
    follower = Follower(tmp_path, monkeypatch)
    if not was_restarted:
        follower.store.agreed = follower.store.own
        follower.live(10, ALL, is_led=True)
        assert follower.honours_ada()
    follower.store.agreed = None
    for seconds in 5, 3600:
        follower.live(seconds, hearing, is_led)
        assert follower.honours_ada() == honours


@pytest.mark.xfail(reason="it cannot tell a split from a store that has no quorum", strict=True)
def test_a_coordinator_that_is_cut_off_with_half_of_the_machines_honours_no_token(tmp_path, monkeypatch):
    """The leader is on the other side, and may have revoked it."""
    follower = Follower(tmp_path, monkeypatch)
    follower.store.agreed = follower.store.own
    follower.live(10, ALL, is_led=True)
    follower.store.agreed = None
    follower.live(600, ["c0", "m0", "m1"], is_led=False)
    assert not follower.honours_ada()


def test_a_coordinator_that_has_missed_a_leader_trusts_its_copy_only_once_it_has_caught_up(
    tmp_path, monkeypatch
):
    follower = Follower(tmp_path, monkeypatch)
    follower.live(20, ALL, is_led=True)
    follower.live(20, ALL, is_led=False)
    assert not follower.honours_ada()
    follower.store.agreed = {}
    follower.live(2, ALL, is_led=True)
    assert not follower.honours_ada()
    follower.store.agreed = follower.store.own
    follower.live(1, ALL, is_led=True)
    assert follower.honours_ada()
