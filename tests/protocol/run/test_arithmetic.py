from bondchain.mps.gate import Truncation
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import GivenUp, Inputs, Manifest, Run, Saved, SavedPoint, Spec
from bondchain.protocol.run.arithmetic import move_to, note_start
from bondchain.protocol.run.checkpoints import restart_point


def checkpoint(layer: int) -> Manifest:
    return Manifest(serial=layer, layer=layer, gate_index=10 * layer, shards=())


def points(*layers: int) -> tuple[SavedPoint, ...]:
    return tuple(SavedPoint(layer, f"r1/points/{layer}-1.point", False) for layer in layers)


def half_done(*layers: int) -> Draft:
    spec = Spec("ada", "k", "series", Inputs("a-1.p", "b-1.r", Truncation(4)), 2, 1000)
    saved = Saved(tuple(map(checkpoint, layers)), points(0, 10, 20, 30), given_up=GivenUp((checkpoint(35),)))
    return Draft(Run("r1", spec, 0.0, "active", arithmetic="old"), saved, 0.0)


def changes(draft: Draft) -> list[tuple[str, int]]:
    return [(each.fingerprint, each.gate_index) for each in draft.run.earlier]


def test_what_was_read_beyond_the_checkpoint_is_read_again_and_nothing_given_up_can_come_back():
    move_to(draft := half_done(20, 5), "new.a.b")
    assert (changes(draft), draft.saved.points) == ([("old", 200)], points(0, 10, 20))
    assert not draft.saved.given_up.has_work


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
