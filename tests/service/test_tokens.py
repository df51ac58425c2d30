import threading
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.leader.commands import carry_out
from bondchain.protocol.ledger import Ledger, note_key
from bondchain.protocol.messages import Identity, Report
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.answers import Token, digest_of
from bondchain.schemas.refusals import NotFound, NotLeader, Refused, Unauthorised
from bondchain.schemas.status import CoordinatorStatus
from bondchain.service import tokens as module
from bondchain.service.tokens import OPERATOR, Tokens

COORDINATORS = ["c0", "c1", "c2"]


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
        return {
            key: raw for key, raw in (self.own if stale else self.agreed).items() if key.startswith(prefix)
        }


class Follower:
    """Coordinator c0 of three, in a cluster that has the machines m0, m1 and so on besides."""

    def __init__(self, monkeypatch, machine_count=4):
        coordinators = [SimpleNamespace(name=name, machine=name) for name in COORDINATORS]
        machines = [SimpleNamespace(name=f"m{k}", guest=False) for k in range(machine_count)]
        self.config = SimpleNamespace(coordinators=coordinators, machines=machines, lease_s=2.0)
        self.store, self.lock, self.known_ledger = CutOffStore(), threading.Lock(), Ledger()
        self.roster, self.term = Roster(Clock(), 10.0, 2), Mock(side_effect=NotLeader)
        self.revocations = SimpleNamespace(
            facts=set(),
            covers=lambda token: False,
            revoked_at=lambda *names: 0.0,
            has_listened=lambda: True,
            why_tokens_wait=lambda: "",
        )
        self._serial, clock = 0, self.roster.clock
        sleep = lambda seconds: setattr(clock, "now_s", clock.now_s + seconds)  # noqa: E731
        monkeypatch.setattr(
            module, "time", SimpleNamespace(monotonic=lambda: clock.now_s, sleep=sleep, time=lambda: 0.0)
        )
        monkeypatch.setattr(module, "load_operator_token", lambda _: "the operator's")
        monkeypatch.setattr(Tokens, "_keep_confirming", lambda _: None)
        self.tokens = Tokens(self)

    def hear(self, machines, revocation_count=0, echo=(1, 1)):
        self._serial += 1
        for name in machines:
            who = Identity(f"{name}-0", 1, name, "", "", 1, 1, "")
            report = Report(who, self._serial, echo, (), None, NO_TIMINGS, 0.0, False, 0, "")
            self.roster.hear(replace(report, revocation_count=revocation_count))

    def live(self, seconds, hearing, **reported):
        for _ in range(seconds):
            self.roster.clock.now_s += 1
            self.hear(hearing, **reported)
            self.tokens.confirm_copy()

    def honours_ada(self):
        assert self.tokens.identify("the operator's", stale=True) == OPERATOR
        with suppress(NotLeader):
            return self.tokens.identify("ada's", stale=True).user == "ada"
        return False


class Leader(Follower):
    """Coordinator c1, which reaches c2 and these machines, and not c0."""

    def __init__(self, monkeypatch, machine_count, reached):
        super().__init__(monkeypatch, machine_count)
        self.settings, self._reached = self.config.coordinators[1], reached
        self.known_ledger.apply(self.store.own)
        self.term = lambda: SimpleNamespace(ledger=self.known_ledger)
        self.leading = lambda: nullcontext(self.term())

    def ask(self, command, _ticket):
        self.known_ledger.apply(carry_out(command, self.known_ledger, 0.0, bool)[0])
        self.hear(self._reached, self.known_ledger.cluster.revocation_count)

    def coordinators(self):
        count = self.known_ledger.cluster.revocation_count
        return [CoordinatorStatus(name, "", False, (), "", count * (name != "c0")) for name in COORDINATORS]

    def confirms_revocation(self):
        try:
            self.tokens.revoke("ada")
        except Refused as refusal:
            assert "does not reach c0," in str(refusal)
            return False
        except NotFound:
            pass  # To a client that repeats the call, this says that it is done.
        return True


ALL = ["c0", "m0", "m1", "m2", "m3"]


@pytest.mark.parametrize("was_restarted", [False, True])
@pytest.mark.parametrize(
    ("hearing", "reported", "honours"),
    [
        (ALL[:1], {}, False),
        (ALL[:2], {}, False),
        (ALL[:3], {}, False),
        (ALL, {"revocation_count": 1}, False),
        (ALL, {"echo": (0, 0)}, False),
        (ALL[:4], {}, True),
    ],
    ids=["alone", "with its rack", "with half", "from the store only", "all restarted", "nobody leads"],
)
def test_without_a_quorum_a_token_counts_only_if_nobody_can_have_revoked_it(
    monkeypatch, hearing, reported, honours, was_restarted
):
    follower = Follower(monkeypatch)
    if not was_restarted:
        follower.store.agreed = follower.store.own
        follower.live(10, ALL)
        assert follower.honours_ada()
    follower.store.agreed = None
    for seconds in 5, 290:
        follower.live(seconds, hearing, **reported)
        assert follower.honours_ada() == honours
    for seconds in 10, 3600:
        follower.live(seconds, hearing, **reported)
        assert not follower.honours_ada()


@pytest.mark.parametrize(("count", "cut_off"), [(count, k) for count in range(6) for k in range(count + 1)])
def test_in_any_split_a_revocation_holds_everywhere_or_is_refused(monkeypatch, count, cut_off):
    machines = [f"m{k}" for k in range(count)]
    leader = Leader(monkeypatch, count, machines[cut_off:])
    is_confirmed = leader.confirms_revocation()
    assert is_confirmed == (0 < count >= 2 * cut_off) == leader.confirms_revocation()
    with pytest.raises(Unauthorised):
        leader.tokens.identify("ada's", stale=False)

    follower = Follower(monkeypatch, count)
    follower.live(5, ["c0", *machines[:cut_off]])
    assert follower.honours_ada() != is_confirmed


def test_a_coordinator_that_has_missed_a_revocation_trusts_its_copy_only_once_it_has_caught_up(monkeypatch):
    """The leader is gone by the time that it hears any machine again."""
    follower = Follower(monkeypatch)
    follower.live(20, ALL, revocation_count=1)
    assert not follower.honours_ada()
    follower.store.own |= Ledger().cluster_with(revocation_count=1)  # That was of somebody else's token.
    assert follower.honours_ada()


def test_a_copy_that_differs_from_the_quorums_is_not_confirmed(monkeypatch):
    follower = Follower(monkeypatch)
    follower.store.agreed = {}
    follower.live(10, [])
    assert not follower.honours_ada()
    follower.store.agreed = follower.store.own
    follower.live(1, [])
    assert follower.honours_ada()


@pytest.mark.xfail(reason="it cannot rule out a revocation", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("seconds", "hearing"), [(310, ALL), (10, ALL[:3])], ids=["for long", "few are heard"]
)
def test_a_researcher_gets_a_stale_status_whenever_there_is_no_quorum(monkeypatch, seconds, hearing):
    """Tests above require the refusal, as the price of revocations that hold. A fix must keep those."""
    follower = Follower(monkeypatch)
    follower.store.agreed = follower.store.own
    follower.live(10, ALL)
    follower.store.agreed = None
    follower.live(seconds, hearing)
    assert follower.honours_ada()
