import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.cluster.giving_up import give_up, take_back, worth_taking_back
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.effects import Clock
from bondchain.protocol.ledger import (
    Batch,
    BegunBatch,
    GivenUp,
    Inputs,
    Manifest,
    Run,
    Saved,
    SavedBatch,
    SavedPoint,
    Spec,
)
from bondchain.protocol.run.arithmetic import move_to, note_start
from bondchain.protocol.run.checkpoints import restart_point
from bondchain.results.members import SMALL_MEMBERS
from bondchain.schemas.shards import Shard


def checkpoint(layer: int) -> Manifest:
    shard = Shard(f"r1/checkpoint-{layer}/{layer}-1.npz", (0, 1))
    return Manifest(serial=layer, layer=layer, gate_index=10 * layer, shards=(shard,))


def points(*layers: int) -> tuple[SavedPoint, ...]:
    return tuple(SavedPoint(layer, f"r1/points/{layer}-1.point", False) for layer in layers)


def half_done(*layers: int) -> Draft:
    spec = Spec("ada", "k", "series", Inputs("a-1.p", "b-1.r", Truncation(4)), 2, 1000)
    saved = Saved(tuple(map(checkpoint, layers)), points(0, 10, 20, 30), given_up=GivenUp((checkpoint(35),)))
    return Draft(Run("r1", spec, 0.0, "active", arithmetic="old"), saved, 0.0)


def changes(draft: Draft) -> list[tuple[str, int]]:
    return [(each.fingerprint, each.gate_index) for each in draft.run.earlier]


def turn_up(draft: Draft, but=()) -> None:
    found = worth_taking_back(draft.saved, lambda name: name not in but)
    take_back(draft, found, dict.fromkeys(found.files, ()), Roster(Clock(), grace_s=1.0, copy_count=1))


def test_what_was_read_beyond_the_checkpoint_is_read_again_and_never_joined_by_what_was_given_up():
    move_to(draft := half_done(20, 5), "new.a.b")
    assert (changes(draft), draft.saved.points) == ([("old", 200)], points(0, 10, 20))
    read_again = SavedPoint(30, "r1/points/new-1.point", False)
    draft.save(manifests=(checkpoint(32), checkpoint(20)), points=(*draft.saved.points, read_again))
    turn_up(draft)
    assert (draft.saved.manifests, draft.saved.points) == ((checkpoint(35),), points(0, 10, 20, 30))
    assert (draft.run.arithmetic, changes(draft), draft.saved.given_up.has_work) == ("old", [], False)


def test_a_checkpoint_of_the_new_arithmetic_comes_back_with_its_past_after_the_run_has_begun_again():
    move_to(draft := half_done(20), "new")
    draft.save(manifests=(checkpoint(50), checkpoint(40)), points=points(0, 10, 20, 30, 40, 50))
    newest, older = (each.shards[0].file for each in draft.saved.manifests)
    give_up(draft, {newest, older})
    note_start(draft, restart_point(draft.saved))
    turn_up(draft, but=[newest])
    assert (draft.saved.newest_layer, draft.run.arithmetic, changes(draft)) == (40, "new", [("old", 200)])
    turn_up(draft)
    assert (draft.saved.newest_layer, draft.saved.read_through) == (50, 50)


@pytest.mark.parametrize(("reached", "is_kept"), [(34, True), (35, False)])
def test_a_fork_stays_until_the_run_has_got_as_far(reached, is_kept):
    move_to(draft := half_done(20), "new")
    draft.save(manifests=(checkpoint(reached),))
    assert (checkpoint(35).shards[0].file in draft.saved.given_up.files) == is_kept


def test_a_list_keeps_its_batches_whether_begun_or_given_up():
    draft = half_done()
    draft.update(spec=replace(draft.run.spec, inputs=replace(draft.run.spec.inputs, member=SMALL_MEMBERS)))
    begun, missed = BegunBatch(Batch(0, 4), "a-1.begun", 3, 30), BegunBatch(Batch(4, 8), "b-1.begun", 1, 10)
    whole = SavedBatch(Batch(8, 9), "c-1.batch")
    draft.saved = Saved(begun=(begun,), given_up=GivenUp(batches=(whole,), begun=(missed,)))
    move_to(draft, "new")
    move_to(draft, "newer")
    turn_up(draft)
    assert draft.saved.begun == tuple(replace(each, earlier_arithmetic="old") for each in (begun, missed))
    assert draft.saved.batches == (whole,)


def test_a_run_with_no_checkpoint_begins_again_and_is_all_of_the_new_arithmetic():
    move_to(draft := half_done(), "new.a.b")
    assert (changes(draft), draft.saved.points) == ([], ())


def test_equal_bits_change_nothing():
    saved = (draft := half_done(20)).saved
    move_to(draft, "old.a.b")
    assert (changes(draft), draft.saved) == ([], saved)


def test_the_change_moves_back_with_a_run_that_loses_its_checkpoints():
    move_to(draft := half_done(20, 5), "new")
    draft.save(manifests=(checkpoint(40), checkpoint(5)), points=points(0, 10, 20, 30, 40, 50))
    move_to(draft, "newer")
    note_start(draft, checkpoint(40))
    assert (changes(draft), len(draft.saved.points)) == ([("old", 200), ("new", 400)], 5)
    note_start(draft, checkpoint(5))
    assert (changes(draft), draft.saved.points) == ([("old", 50)], points(0))
    note_start(draft, restart_point(Saved()))
    assert (changes(draft), draft.saved.points) == ([], ())


def test_a_result_that_is_taken_back_keeps_the_state_from_which_it_was_to_be_read_again():
    draft, last = half_done(), SavedPoint(100, "r1/points/100-1.point", True)
    draft.update(phase="done", ended_at=1.0, spec=replace(draft.run.spec, keep_state=True))
    draft.saved = Saved((checkpoint(100),), (last,), dict.fromkeys(draft.run.input_names, ()))
    give_up(draft, {last.file})
    move_to(draft, "new")
    assert not worth_taking_back(draft.saved, lambda name: name != last.file).has_work
    turn_up(draft)
    assert (draft.run.phase, draft.run.arithmetic, changes(draft)) == ("done", "old", [])
    assert (draft.saved.manifests, draft.saved.points) == ((checkpoint(100),), (last,))
