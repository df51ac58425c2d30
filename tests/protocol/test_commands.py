"""Commands that wait together are committed together, and nobody hears an answer before that."""

import pytest

from bondchain.mps.gate import Truncation
from bondchain.protocol.commands import Cancel, Delete, NotLeader, Put, Refused, Submit
from bondchain.protocol.coordinator import Ask, Commit, Committed, Coordinator, Deposed, Elected
from bondchain.protocol.effects import Tick
from bondchain.protocol.ledger import Inputs, Ledger, Spec


def submit(key: str, max_bond: int = 4) -> Submit:
    return Submit(Spec("ada", key, "name", Inputs("a-1.p", "b-1.r", Truncation(max_bond)), 2, 1), "folder")


@pytest.fixture
def asked():
    coordinator, answers = Coordinator("here", "m0", 10.0, 1), []
    coordinator.handle(Elected(1, Ledger()))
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
