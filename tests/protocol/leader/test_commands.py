"""Commands that wait together are committed together, and nobody hears an answer before that."""

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.effects import Commit, Committed, Deposed, Elected, Tick
from bondchain.protocol.leader.commands import Cancel, Declare, Delete, Put, Revoke, Submit, Ticket, carry_out
from bondchain.protocol.leader.coordinator import Ask, Coordinator
from bondchain.protocol.ledger import Inputs, Ledger, Spec
from bondchain.results.ladder import Ladder
from bondchain.schemas.refusals import NotFound, NotLeader, Refused


def submit(key: str, max_bond: int = 4) -> Submit:
    return Submit(Spec("ada", key, "name", Inputs("a-1.p", "b-1.r", Truncation(max_bond)), 2, 1), "folder")


@pytest.fixture
def asked():
    coordinator, answers = Coordinator("here", "m0", 10.0, 1), []
    coordinator.handle(Elected(1, Ledger()))
    for tenth in range(-60, 0):  # A new leader first waits for machines to say which ids they know.
        coordinator.handle(Tick(tenth / 10))
    for command in (
        submit("a"),
        submit("b"),
        submit("a"),
        submit("a", 5),
        Cancel("r2"),
        Delete("r2"),
        Put("k", b"v"),
    ):
        coordinator.handle(Ask(command, answers.append))
    (commit,) = [effect for effect in coordinator.handle(Tick(0.0)) if isinstance(effect, Commit)]
    assert answers == [] and coordinator.term.ledger == Ledger()
    return coordinator, answers, commit


def test_a_repeated_deletion_that_waited_behind_the_first_finds_no_run(asked):
    coordinator, answers, _ = asked
    coordinator.handle(Ask(Delete("r2"), answers.append))
    coordinator.handle(Committed(1))
    for now_s in 0.1, 0.2:
        coordinator.handle(Tick(now_s))
    assert isinstance(answers[-1], NotFound)


def test_each_sees_the_effects_of_those_before_it(asked):
    coordinator, answers, commit = asked
    coordinator.handle(Committed(1))
    assert isinstance(answers.pop(3), Refused) and answers == ["r1", "r2", "r1", "r2", "r2", ""]
    stored = Ledger()
    stored.apply({key: value for key, value in commit.changes.items() if value is not None})
    assert stored == coordinator.term.ledger
    assert (list(stored.runs), stored.cluster.last_run, stored.notes) == (["r1"], 2, {"k": b"v"})


def test_if_the_commit_is_in_doubt_so_is_every_answer(asked):
    coordinator, answers, _ = asked
    coordinator.handle(Deposed())
    assert [type(answer) for answer in answers] == [NotLeader] * 7


def answers_to(*calls, first_ticket=0):
    """Each call is a command and its ticket. They wait together."""
    coordinator, answers = Coordinator("here", "m0", 10.0, 1), []
    coordinator.handle(Elected(1, Ledger(), first_ticket=first_ticket))
    for command, ticket in calls:
        coordinator.handle(Ask(command, answers.append, Ticket(ticket)))
    coordinator.handle(Tick(0.0))
    coordinator.handle(Committed(1))
    return [type(answer) for answer in answers]


def test_a_token_is_revoked_for_good_even_within_one_commit():
    assert answers_to((Put("k", b"v"), 1), (Revoke(("k",)), 2), (Put("k", b"v"), 3)) == [str, str, Refused]


def test_a_call_from_before_the_term_must_be_made_again():
    drain = Declare("m1", "draining")
    assert answers_to((drain, 4), (drain, 6), first_ticket=5) == [NotLeader, str]


def test_a_subject_that_is_forgotten_lets_no_late_try_through(monkeypatch):
    monkeypatch.setattr("bondchain.protocol.leader.commands.REMEMBERED_SUBJECTS", 2)
    calls = [(Declare(f"m{ticket}", "serving"), ticket) for ticket in (2, 3, 4, 5)]
    late, again = [(Declare("m2", "draining"), ticket) for ticket in (1, 6)]
    assert answers_to(*calls, late, again)[-2:] == [NotLeader, str]


def resubmit(*ladders: Ladder | None) -> Ledger:
    """Send one key with each ladder in turn. None is a plain run at cap 8."""
    ledger = Ledger()
    for ladder in ladders:
        spec = replace(submit("a", ladder.max_bond if ladder else 8).spec, ladder=ladder)
        ledger.apply(carry_out(Submit(spec, "folder"), ledger, 0.0, bool)[0])
    return ledger


@pytest.mark.parametrize(
    "ladder",
    [
        Ladder((4, 8)),
        Ladder((8, 16)),
        Ladder((8, 15, 16)),
        Ladder((8, 16, 32)),
        Ladder((4, 8, 16, 32)),
        Ladder((64,), 0.1),
    ],
)
def test_a_plain_run_that_is_not_done_cannot_become_a_ladder(ladder):
    with pytest.raises(Refused, match="only once it is done" if 8 in ladder.caps else "other settings"):
        resubmit(None, ladder)


def test_a_ladder_of_one_cap_may_be_repeated_without_the_ladder():
    assert resubmit(Ladder((8,)), None, Ladder((8,))) == resubmit(Ladder((8,)))


@pytest.mark.parametrize("ladder", [Ladder((4, 8)), Ladder((8,), 0.1)])
def test_the_same_key_without_its_ladder_is_refused_and_changes_nothing(ladder):
    with pytest.raises(Refused, match="other settings"):
        resubmit(ladder, None)


def test_a_ladder_takes_a_new_cap_anywhere_but_gives_none_up():
    assert resubmit(Ladder((4, 16)), ladder := Ladder((2, 4, 8, 16, 32))).job("r1").spec.ladder == ladder
    with pytest.raises(Refused, match="list its own too: 4,16"):
        resubmit(Ladder((4, 16)), Ladder((8, 16)))


def test_a_ladder_that_waits_is_one_run_and_leaves_nothing_when_deleted():
    ledger = resubmit(Ladder((4, 8, 16)))
    assert [run.max_bond for run in ledger.runs.values()] == [16]
    for command in Cancel("r1"), Delete("r1"):
        ledger.apply(carry_out(command, ledger, 0.0, bool)[0])
    assert not (ledger.jobs or ledger.runs or ledger.saved or ledger.find("ada", "a"))
