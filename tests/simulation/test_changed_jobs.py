"""What follows from a change of a job, at moments that the drawn lives of test_lives.py do not reach."""

import io
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed
from bondchain.mps.program import PAIR_MAGIC, Program
from bondchain.protocol.drafts import draft_job
from bondchain.protocol.leader import call_log
from bondchain.protocol.leader.commands import Delete, Retune, Ticket, carry_out
from bondchain.protocol.leader.shot_count import add_shots
from bondchain.protocol.ledger import history_key
from bondchain.protocol.run.arithmetic import move_to
from bondchain.readout.request import Request
from bondchain.results.ladder import LONGER_STEP, Ladder, truncation_of_rung
from bondchain.schemas.answers import BEGIN_ANEW
from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.shards import content_of
from bondchain.schemas.submission import Tuning
from bondchain.service.assembling import STEP_NOT_CHECKED, Assembly
from tests.simulation.harness.lives import ANY_BOND, Circuit, life_of
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.test_lives import ACCEPT, CANCEL, essence, quench
from tests.simulation.test_shot_counts import GrowingShots, mean_of, shots_workload

SUSPEND = Retune("r1", held=True)


@pytest.fixture
def shots():
    """A job that is done with 16 shots."""
    with life_of(workload := GrowingShots(shots_workload(16, 2), None)) as life:
        workload._ledger = life.ledger
        life.say(life.submission(command_digest="first"))
        life.end()
        yield life


@pytest.fixture
def plain():
    with life_of(Workload(8, brickwork(8, 40), Request())) as life:
        life.say(life.submission(upload_seal=b"first"))
        yield life


def more_shots(life, **of_spec):
    return life.submission(asked_shots=(100, 2), command_digest="more", **of_spec)


def copy_of(ledger):
    return ledger.excerpt(["r1"])


def test_accepting_an_extension_that_has_nothing_new_is_no_cancellation(shots):
    assert shots.say(more_shots(shots), ACCEPT, ACCEPT) == ["r1"] * 3
    assert shots.end().trajectory_count == 16 and not shots.job.reason
    assert shots.cluster.world.tally["history: accepted"] == 1


def test_a_damaged_batch_that_no_result_needs_leaves_the_disks(shots):
    cluster, needed = shots.cluster, set(shots.cluster.saved.point_files)
    shots.say(more_shots(shots))
    cluster.until(lambda: set(cluster.saved.point_files) - needed)
    shots.say(CANCEL)
    shots.end()
    cluster.world.run_for(10)
    spare = min(set(cluster.saved.point_files) - needed)
    for machine, name in cluster.files(spare):
        machine.volume.rot(name)
    cluster.until(lambda: not cluster.files(spare), 200)
    assert shots.end().trajectory_count == 16


def test_accepting_further_caps_before_any_has_ended_goes_back_to_the_single_one(plain):
    plain.end()
    assert plain.say(plain.submission(Ladder((2, 4))), ACCEPT, ACCEPT) == ["r1"] * 3
    assert plain.end().max_bond == 2 and not plain.job.reason


@pytest.mark.parametrize("stop", [ACCEPT, CANCEL])
def test_a_job_that_is_cut_short_is_not_found_by_the_command_that_asked_for_more(shots, stop):
    shots.say(more_shots(shots), SUSPEND)
    assert shots.job.spec.command_digest == "more"
    shots.say(stop)
    assert not shots.job.spec.command_digest


@pytest.mark.parametrize("stop", [ACCEPT, CANCEL])
def test_an_extension_that_ends_while_a_batch_is_lost_makes_that_again(shots, stop):
    cluster = shots.cluster
    shots.say(more_shots(shots), SUSPEND)
    for machine, name in cluster.files(content_of(cluster.saved.batches[0].file)):
        machine.volume.rot(name)
    cluster.until(lambda: cluster.saved.given_up.batches, within_s=900)
    assert shots.say(stop) == ["r1"]
    assert shots.end().state_digest == mean_of(range(16)).state_digest


@pytest.mark.parametrize("stop", [ACCEPT, CANCEL])
def test_shots_are_bound_to_their_own_arithmetic_again_if_their_extension_adds_nothing(shots, stop):
    def assembled(ledger):
        return Assembly(ledger, "r1").result(lambda name: io.BytesIO(shots.cluster.written[content_of(name)]))

    bound_to, before = shots.job.arithmetic, assembled(shots.ledger)
    shots.say(more_shots(shots), SUSPEND)
    ledger = copy_of(shots.ledger)
    move_to(draft := draft_job(ledger, "r1", 0.0), "another")
    ledger.apply(draft.changes(ledger))
    ledger.apply(carry_out(stop, ledger, 0.0, bool)[0])
    assert (ledger.job("r1").phase, ledger.job("r1").arithmetic) == ("done", bound_to)
    assert (assembled(ledger).arithmetic, assembled(ledger).arithmetic_changes) == (before.arithmetic, ())


@pytest.mark.parametrize("kind", ["shots", "caps"])
def test_a_waiter_does_not_take_an_earlier_extension_for_the_end_of_one_that_is_forgotten(request, kind):
    """As after the store is restored from a backup that was made between the two."""
    life = request.getfixturevalue("shots" if kind == "shots" else "plain")
    life.end()
    ledger, leader = copy_of(life.ledger), life.cluster.leader()
    earlier = more_shots(life) if kind == "shots" else life.submission(Ladder((2, 4)))
    changes = carry_out(earlier(leader), ledger, 0.0, bool)[0]
    told = [line for key, line in changes.items() if key == history_key("r1", life.job.event + 1)]
    client = Client(["http://127.0.0.1:1"], "token")  # It makes no call.
    client.history = lambda _: b"\n".join([b'{"event":"done"}', *told, b'{"event":"done"}'])

    def status(state, shot_count, *caps):
        own = {"shot_count": shot_count} if kind == "shots" else {"ladder": Ladder(caps)}
        usual = {"id": "r1", "stale": False, "set_aside": "", "reason": "", "shot_count": 0, "ladder": None}
        return SimpleNamespace(state=state, **usual | own)

    assert told and client.outcome(status("running", 5000, 2, 4, 8)) is None
    client.result = lambda _: "the smaller result"
    with pytest.raises(RunFailed, match="has only its earlier result"):
        client.outcome(status("done", 100, 2, 4))


def test_a_job_that_was_stored_as_done_without_its_shots_says_so_and_can_get_them(shots):
    ledger, leader = copy_of(shots.ledger), shots.cluster.leader()
    submission = more_shots(shots)(leader)
    add_shots(draft := draft_job(ledger, "r1", 0.0), submission.spec)
    spec = draft.run.spec
    draft.update(phase="done", spec=spec.wanting(spec.outline.wanted_members, wanted_before=()))
    ledger.apply(draft.changes(ledger))
    found = Assembly(ledger, "r1").result(lambda name: io.BytesIO(shots.cluster.written[content_of(name)]))
    assert "only 16 of the 100 shots" in found.warnings[-1]
    ledger.apply(carry_out(submission, ledger, 0.0, bool)[0])
    assert ledger.job("r1").phase == "staging"


def test_a_submission_whose_job_is_deleted_first_is_told_to_begin_anew(shots):
    deleted, refusal = shots.say(Delete("r1"), more_shots(shots, repeat_of="r1"))
    assert deleted == "r1" and isinstance(refusal, NotLeader) and BEGIN_ANEW in str(refusal)
    assert not shots.ledger.runs


def test_a_late_repeat_finds_a_job_that_has_been_given_more_shots(shots):
    first = shots.submission()(shots.cluster.leader())
    shots.say(more_shots(shots))
    ledger = copy_of(shots.ledger)
    ledger.apply(call_log.logged(first, Ticket(1, "call"), {}, ledger))
    assert call_log.job_extended_since(first, Ticket(2, "call", repeats_from=0), ledger) == "r1"
    assert call_log.job_extended_since(first, Ticket(2, "another call", repeats_from=0), ledger) is None


def test_a_kept_program_does_not_get_the_seal_of_another_circuit(plain):
    plain.say(plain.submission(upload_seal=b"edited", keeps_program=True, tuning=Tuning(max_unsaved_s=61)))
    assert plain.job.spec.tuning.max_unsaved_s == 61
    assert plain.job.keeps_program and plain.job.spec.upload_seal == b"first"


def test_a_running_job_goes_by_the_tuning_of_its_repeat_and_keeps_its_attempt(plain):
    controllers = plain.cluster.leader().core.term.controllers
    before = plain.cluster.until(lambda: plain.job.plan and controllers.get("r1"))
    plain.say(Retune("r1", priority=1))
    assert controllers["r1"] is before
    plain.say(plain.submission(tuning=Tuning(balance=False)))
    assert plain.cluster.until(lambda: controllers.get("r1")) is not before
    plain.end()
    assert plain.job.attempt == 1


def test_a_cancelled_repair_forgets_that_it_might_move_to_new_arithmetic(plain):
    plain.end()
    draft = draft_job(plain.ledger, "r1", 0.0)
    draft.note_finished_form()
    draft.update(phase="active", wants_new_arithmetic=True, moved_to="another")
    draft.end("cancelled")
    assert (draft.run.phase, draft.run.wants_new_arithmetic, draft.run.moved_to) == ("done", False, None)


def test_an_evolution_whose_twin_does_not_fit_keeps_its_finest_rung():
    workload, whole = quench(), quench().result
    with life_of(workload) as life:
        life.room = whole.rungs[-1].widest
        twin = replace(truncation_of_rung(workload.truncation, whole.rungs[-1].member), has_longer_step=True)
        assert workload.at(twin).widest > life.room
        life.say(life.submission(workload.ladder))
        found = life.end()
        assert (found.rungs, found.state_digest) == (whole.rungs, whole.state_digest)
        assert found.step_error == pytest.approx(whole.step_error, rel=0.2)
        assert "twice the time step" in found.warnings[-1]
        life.room = ANY_BOND
        life.say(life.submission(workload.ladder))
        assert essence(life.end()) == essence(whole)


def test_a_stored_evolution_whose_twin_had_the_usual_step_has_no_bars():
    pair, start = quench().program_bytes, len(PAIR_MAGIC) + 8
    single = pair[start : start + int.from_bytes(pair[len(PAIR_MAGIC) : start], "little")]
    ladder = Ladder((4, 8), has_longer_step=True)
    with pytest.raises(BadInput, match="only one time step"):
        Program(io.BytesIO(single)).for_step(True)
    as_it_was_run = patch.object(Program, "for_step", lambda program, _: program)
    with as_it_was_run, life_of(Circuit(single, quench().request, ladder)) as life:
        life.say(life.submission(ladder))
        found = life.end()
    assert LONGER_STEP + 8 in life.job.runs and found.warnings[-1] == STEP_NOT_CHECKED
    assert found.step_error is found.error_bars["Z3"] is None
