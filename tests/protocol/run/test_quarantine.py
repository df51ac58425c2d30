"""When a run that is out of memory gets another try. The simulator tests the other failures."""

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.effects import Clock
from bondchain.protocol.failures import Failure, FailureHistory, FailureRecord, ProgramPlace, classify
from bondchain.protocol.ledger import Batch, BegunBatch, Inputs, Run, Saved, Spec
from bondchain.protocol.messages import Identity, Report
from bondchain.protocol.run.escalation import LayersReached
from bondchain.protocol.run.quarantine import FailureTracker, Loss, suspect_layers
from bondchain.protocol.timings import NO_TIMINGS

GIB = 2**30
VERDICTS = "failed", "set aside"
LARGE_STATE = Failure("too large", "out of memory", held_bytes=GIB, needed_bytes=1)
LARGE_TASK = Failure("too large", "out of memory", held_bytes=1, needed_bytes=2 * GIB)


class Case:
    def __init__(self, *node_gibs, guest_count=0):
        roster = Roster(Clock(), grace_s=10.0, copy_count=2)
        for number, gibs in enumerate(node_gibs):
            who = Identity(
                f"n{number}",
                1,
                f"m{number}",
                "",
                "",
                1,
                gibs * GIB,
                "usual",
                certificate="guests" if number < guest_count else "",
            )
            roster.hear(Report(who, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, ""))
        spec = Spec("ada", "key", "name", Inputs("program", "request", Truncation(4)), 4, 4)
        self._failure_tracker = FailureTracker(roster)
        self._draft = Draft(Run("r1", spec, 0.0, "active", arithmetic="usual"), Saved(), 0.0)

    def save(self, begun):
        self._draft.save(begun=(begun,))

    def lose_a_machine(self, layer, has_saved):
        """Small sites are far ahead. Says whether the run is then quarantined."""
        reached = LayersReached(layer, layer + 50)
        self._failure_tracker.see_loss(self._draft, Loss("n0"), reached, ("n0", "n1"), has_saved)
        return self._draft.run.failure_history.is_quarantined

    def fail(self, failure, *nodes, was_even=True, layer=0):
        """The attempt has these nodes, and the first gives up. Returns what the run asks for next."""
        self._failure_tracker.see_loss(
            self._draft, Loss(nodes[0], failure, was_even), LayersReached(layer, layer), nodes
        )
        run = self._draft.run
        if run.failure_history.is_set_aside:
            return "set aside"
        return self._failure_tracker.quarantine(run) if run.phase == "active" else "failed"


def test_lost_machines_quarantine_a_run_only_once_it_saves_nothing_in_between():
    case = Case(1, 1)
    assert not any(case.lose_a_machine(layer, has_saved=True) for layer in (10, 12, 14, 16))
    assert case.lose_a_machine(16, has_saved=False)


def test_a_large_state_is_tried_alone_and_then_on_ever_more_nodes():
    case = Case(1, 1, 1, 1)
    assert case.fail(LARGE_STATE, "n0").least_threads == 0
    assert case.fail(LARGE_STATE, "n0").least_threads == 2
    assert case.fail(LARGE_STATE, "n0", "n1").least_threads == 4
    assert case.fail(LARGE_STATE, "n0", "n1", "n2", "n3").avoided == {"n0"}
    assert case.fail(LARGE_STATE, "n1", "n2", "n3") == "failed"


def test_shortages_that_a_run_gets_past_are_no_repeats_however_far_the_refused_batches_would_have_gone():
    def refusal_at(layer):
        return replace(LARGE_STATE, places=(ProgramPlace("r1", "gates", 0, 3, layer, 200),))

    case = Case(1, 2)
    for layer in range(20, 200, 20):
        assert not case.fail(refusal_at(layer), "n0", "n1", layer=layer).avoided
    assert case.fail(refusal_at(180), "n0", "n1", layer=180).avoided == {"n0"}


def test_a_large_task_is_tried_on_larger_nodes_but_not_on_more():
    case = Case(1, 1, 8, 8)
    case.fail(LARGE_TASK, "n0")
    assert case.fail(LARGE_TASK, "n0").avoided == {"n0", "n1"}
    assert case.fail(LARGE_TASK, "n2") == "failed"


@pytest.mark.parametrize(
    "failure",
    [
        Failure(
            "too large", "", (ProgramPlace("r1", "load", 0, 99, 8, 8),), held_bytes=0, needed_bytes=2 * GIB
        ),
        Failure("too large", "", held_bytes=GIB * 4 // 10, needed_bytes=GIB * 6 // 10),
    ],
    ids=["a load", "a task that fits beside fewer sites"],
)
def test_more_nodes_are_tried_whenever_they_could_help(failure):
    case = Case(1, 1, 1, 1)
    case.fail(failure, "n0")
    assert case.fail(failure, "n0").least_threads == 2


def test_a_run_is_set_aside_in_the_end_though_its_cuts_move_in_every_attempt():
    case, outcomes = Case(1, 1), []
    while "set aside" not in outcomes and len(outcomes) < 50:
        outcomes.append(case.fail(LARGE_STATE, "n0", "n1", was_even=False))
    assert 10 < len(outcomes) < 50 and "failed" not in outcomes


ONE_REPORT_COUNTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it is taken for one heavy gate"
)


@pytest.mark.parametrize("last_held_bytes", [GIB, pytest.param(1, marks=ONE_REPORT_COUNTS)])
def test_a_state_that_has_filled_nodes_is_tried_on_other_cuts_though_one_is_killed_early(last_held_bytes):
    """The leader knows the sizes of a killed node's sites only from its last report."""
    case, gate = Case(1, 1), (ProgramPlace("r1", "gates", 0, 1, 4, 4),)
    for _ in range(7):
        assert case.fail(Failure("oom kill", "", gate, GIB), "n0", "n1", was_even=False) not in VERDICTS
    assert (
        case.fail(Failure("oom kill", "", gate, last_held_bytes), "n1", "n0", was_even=False) not in VERDICTS
    )


def test_attempts_on_fewer_nodes_do_not_count_as_the_cuts_chances():
    case = Case(1, 1, 1)
    for _ in range(30):
        case.fail(LARGE_STATE, "n0", "n1", was_even=False)
    assert case.fail(LARGE_STATE, "n0", "n1", "n2", was_even=False) not in VERDICTS


def test_bad_input_needs_a_second_try_only_if_there_is_another_machine():
    case, failure = Case(1, 1), Failure("bad input", "no")
    assert case.fail(failure, "n0") not in VERDICTS
    assert case.fail(failure, "n1") == Case(1).fail(failure, "n0") == "failed"


@pytest.mark.parametrize("failure", [Failure("bad input", "no"), Failure("crash", "died"), LARGE_TASK])
def test_guests_that_share_a_certificate_cannot_fail_a_run_that_another_machine_could_try(failure):
    case = Case(1, 1, 1, 1, guest_count=3)
    assert all(case.fail(failure, f"n{number % 3}") not in VERDICTS for number in range(30))
    assert case.fail(failure, "n0").avoided == {"n0", "n1", "n2"}


@pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
def test_one_machine_cannot_have_a_run_set_aside():
    case = Case(1, 1)
    assert all(case.fail(classify(MemoryError()), "n0", "n1") not in VERDICTS for _ in range(30))


def test_only_the_kernels_kills_can_set_a_run_aside():
    def after_kills(kind, count):
        case, failure = Case(1, 1), Failure(kind, "died", (ProgramPlace("r1", "gates", 0, 1, 10, 10),))
        nodes = [("n0", "n1"), ("n1", "n0")]
        return [case.fail(failure, *nodes[number % 2]) for number in range(count)][-1]

    assert after_kills("oom kill", 4) not in VERDICTS and after_kills("oom kill", 5) == "set aside"
    assert after_kills("killed", 100) not in VERDICTS


def test_kills_on_one_node_at_a_time_are_followed_by_a_try_on_all():
    case, failure = Case(1, 1), Failure("oom kill", "died", (ProgramPlace("r1", "gates", 0, 1, 10, 10),))
    assert [case.fail(failure, f"n{number % 2}") for number in range(5)][-1].least_threads == 2
    assert case.fail(failure, "n0", "n1") == "set aside"


def test_gates_are_run_one_at_a_time_only_after_a_failure_that_may_be_evidence():
    def after(*kinds):
        places = (ProgramPlace("r1", "gates", 0, 99, 10, 999),)
        failures = tuple(FailureRecord(Failure(kind, "", places), "n0", "m0") for kind in kinds)
        return suspect_layers(FailureHistory(failures=failures))

    assert after("killed", "killed") == after("oom kill") == (0, 0)
    assert after("crash") == after("oom kill", "oom kill") == after("crash", "killed") == (10, 1000)


@pytest.mark.parametrize("gates_per_attempt", [0, 100])
def test_shortages_that_nothing_explains_set_a_list_aside_only_if_its_member_gets_no_further(
    gates_per_attempt,
):
    case, outcomes = Case(1), []
    while "set aside" not in outcomes and len(outcomes) < 50:
        case.save(BegunBatch(Batch(0, 1), "file", 0, gates_per_attempt * len(outcomes)))
        outcomes.append(case.fail(classify(MemoryError()), "n0"))
    assert ("set aside" in outcomes) == (gates_per_attempt == 0) and "failed" not in outcomes


@pytest.mark.parametrize("kind", ["crash", "error", "oom kill"])
def test_one_machines_word_is_not_enough_while_there_is_another_to_ask(kind):
    case, failure = Case(1, 1), Failure(kind, "died", (ProgramPlace("r1", "gates", 0, 1, 10, 10),))
    assert all(case.fail(failure, "n0").avoided == {"n0"} for _ in range(50))
