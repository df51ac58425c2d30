"""What becomes of a run's saved work when it goes on under another arithmetic. leader/binding.py says when.

A chain goes on from its newest checkpoint, and has the reference's bits from there on. So the points beyond
that checkpoint are read again. Each small member of a list is computed by one arithmetic alone. So the
batches that were only begun start again.
"""

from msgspec.structs import replace

from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import EarlierArithmetic, Manifest, Saved
from bondchain.protocol.run.checkpoints import restart_point
from bondchain.results.arithmetic import within


def has_work(saved: Saved) -> bool:
    return bool(saved.manifests or saved.point_files or saved.begun or saved.given_up.has_work)


def move_to(draft: Draft, arithmetic: str) -> None:
    run, saved = draft.run, draft.saved
    draft.update(arithmetic=arithmetic)
    before, after = (within(run.policy.scope_of_work, each or "") for each in (run.arithmetic, arithmetic))
    if before == after or not has_work(saved):
        return
    start, batches = restart_point(saved), tuple(each.batch for each in saved.batches)
    draft.record("arithmetic_changed", before=before, after=after, gate_index=start.gate_index)
    draft.save(begun=())
    _read_again_from(draft, start)
    if saved.manifests or batches:
        draft.update(earlier=(*draft.run.earlier, EarlierArithmetic(before, start.gate_index, batches)))


def note_start(draft: Draft, start: Manifest) -> None:
    """A run that has lost its newer checkpoints may begin before a change of arithmetic, which then moves."""
    earlier = draft.run.earlier
    if earlier and (not start.serial or start.gate_index < earlier[-1].gate_index):
        _read_again_from(draft, start)


def _read_again_from(draft: Draft, start: Manifest) -> None:
    """Forget all that a chain has computed beyond this checkpoint. One with no serial is its start."""
    draft.forget_given_up_work()
    if draft.run.spec.inputs.is_in_batches:
        return
    draft.save(
        points=tuple(point for point in draft.saved.points if start.serial and point.layer <= start.layer)
    )
    kept: list[EarlierArithmetic] = []
    for each in draft.run.earlier if start.serial else ():
        kept.append(replace(each, gate_index=min(each.gate_index, start.gate_index)))
        if each.gate_index >= start.gate_index:
            break
    draft.update(earlier=tuple(kept))
