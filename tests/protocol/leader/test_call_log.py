"""The repeat of a submission whose job has been extended since its first try."""

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.effects import Committed, Elected, Tick
from bondchain.protocol.leader.commands import Cancel, Delete, Submit, Ticket
from bondchain.protocol.leader.coordinator import Ask, Coordinator
from bondchain.protocol.ledger import Inputs, Ledger, Spec
from bondchain.results.ladder import Ladder
from bondchain.schemas.refusals import Refused

FIRST, MORE = Ladder((4, 8)), Ladder((4, 8, 16))


def submit(ladder: Ladder, program: str = "a-1.p") -> Submit:
    inputs = Inputs(program, "b-1.r", Truncation(ladder.max_bond), probes=True)
    return Submit(replace(Spec("ada", "key", "name", inputs, 2, 1), ladder=ladder), "folder")


def last_answer(*calls, bars_have_decided=False):
    """Each is a command and the name of its call. The last is a repeat, from before all the others."""
    coordinator, answers = Coordinator("here", "m0", 10.0, 1), []
    coordinator.handle(Elected(1, Ledger()))
    for tenth in range(-60, 0):  # A new leader first waits for machines to say which ids they know.
        coordinator.handle(Tick(tenth / 10))
    for number, (command, call) in enumerate(calls, 1):
        if bars_have_decided and number == len(calls):
            coordinator.handle(Tick(0.0))
            coordinator.handle(Committed(1))
            jobs = coordinator.term.ledger.jobs
            jobs["r1"] = replace(jobs["r1"], bars_have_decided=True)
        ticket = Ticket(number, call, 0 if number == len(calls) else None)
        coordinator.handle(Ask(command, answers.append, ticket))
    coordinator.handle(Tick(0.0))
    if coordinator.term.committing:
        coordinator.handle(Committed(1))
    assert len(answers) == len(calls) and all(isinstance(each, str) for each in answers[:-1])
    return answers[-1], coordinator.term.ledger


@pytest.mark.parametrize(
    ("first", "more"),
    [(FIRST, MORE), (Ladder((8,), 0.1), Ladder((8,), 0.01)), (Ladder((8,), 0.1), Ladder((16,), 0.1))],
)
def test_it_gets_the_id_and_leaves_the_extension(first, more):
    answer, ledger = last_answer((submit(first), "mine"), (submit(more), "other"), (submit(first), "mine"))
    assert answer == "r1" and ledger.job("r1").spec.ladder == more


def test_a_late_try_gets_the_id_if_it_trusted_the_estimates_and_the_bars_have_decided_since():
    mine, more = (submit(Ladder((8,), 0.1, "estimate")), "mine"), Ladder((8,), 0.1)
    answer, ledger = last_answer(mine, (submit(more), "other"), mine, bars_have_decided=True)
    assert answer == "r1" and ledger.job("r1").spec.ladder == more


def test_it_is_refused_if_no_earlier_try_took_effect():
    answer, _ = last_answer((submit(MORE), "other"), (submit(FIRST), "mine"))
    assert isinstance(answer, Refused)


def test_a_late_try_is_refused_if_the_key_has_gone_to_another_circuit():
    others = Cancel("r1"), Delete("r1"), submit(MORE, "c-1.p")
    mine = submit(FIRST), "mine"
    answer, _ = last_answer(mine, *((each, "other") for each in others), mine)
    assert isinstance(answer, Refused)
