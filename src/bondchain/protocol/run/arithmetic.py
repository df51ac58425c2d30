"""What becomes of a run's saved work when it goes on under another arithmetic. leader/binding.py says when.

A chain goes on from its newest checkpoint, and has the reference's bits from there on. So all beyond that
checkpoint is computed again. If that includes a result, or checkpoints that were given up, it is kept as a
*fork*, with the arithmetics that made it. cluster/giving_up.py may take that back in place of the new work.

Each small circuit of a list, and each shot, is computed by one arithmetic alone. So a batch that was only
begun keeps those that have ended, and the node that reads it begins the others again.
"""

from msgspec.structs import replace

from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import BegunBatch, EarlierArithmetic, Fork, Manifest, Saved
from bondchain.protocol.run.checkpoints import restart_point
from bondchain.results.arithmetic import Scope, within


def has_work(saved: Saved) -> bool:
    return bool(saved.manifests or saved.point_files or saved.begun or saved.given_up.has_work)


def move_to(draft: Draft, arithmetic: str) -> None:
    run, saved = draft.run, draft.saved
    before, after = (within(run.policy.scope_of_work, each or "") for each in (run.arithmetic, arithmetic))
    if before != after and has_work(saved):
        start, batches = restart_point(saved), tuple(each.batch for each in saved.batches)
        draft.record("arithmetic_changed", before=before, after=after, gate_index=start.gate_index)
        if run.spec.inputs.is_in_batches:
            given_up = replace(saved.given_up, begun=_written_by(before, saved.given_up.begun))
            draft.save(begun=_written_by(before, saved.begun), given_up=given_up)
        else:
            _read_again_from(draft, start)
        if saved.manifests or run.spec.inputs.is_in_batches:
            draft.update(earlier=(*draft.run.earlier, EarlierArithmetic(before, start.gate_index, batches)))
    draft.update(arithmetic=arithmetic)


def _written_by(arithmetic: str, begun: tuple[BegunBatch, ...]) -> tuple[BegunBatch, ...]:
    name = within(Scope.GATES, arithmetic)
    return tuple(replace(each, earlier_arithmetic=each.earlier_arithmetic or name) for each in begun)


def note_start(draft: Draft, start: Manifest) -> None:
    """A run that has lost its newer checkpoints may begin before a change of arithmetic, which then moves."""
    earlier = draft.run.earlier
    if earlier and (not start.serial or start.gate_index < earlier[-1].gate_index):
        _read_again_from(draft, start)


def _read_again_from(draft: Draft, start: Manifest) -> None:
    """Set aside all that a chain has computed beyond this checkpoint. One with no serial is its start."""
    run, saved, given_up = draft.run, draft.saved, draft.saved.given_up
    last_shared = start.layer if start.serial else -1
    fork = Fork(
        run.arithmetic,
        run.earlier,
        manifests=tuple(each for each in given_up.manifests if each.layer > last_shared),
        points=saved.points + given_up.points,
        needs_state=run.spec.keep_state and not run.gates_left_out,
    )
    if fork.is_read:  # Its result may come back by itself, and the shared checkpoint may be its kept state.
        fork = replace(fork, manifests=fork.manifests + saved.manifests[:1])
    draft.save(
        points=tuple(each for each in saved.points if each.layer <= last_shared),
        given_up=replace(
            given_up,
            manifests=tuple(each for each in given_up.manifests if each.layer <= last_shared),
            points=tuple(each for each in given_up.points if each.layer <= last_shared),
            forks=(*given_up.forks, fork),  # Saving drops it if it could never bring the run further on.
        ),
    )
    kept: list[EarlierArithmetic] = []
    for each in draft.run.earlier if start.serial else ():
        kept.append(replace(each, gate_index=min(each.gate_index, start.gate_index)))
        if each.gate_index >= start.gate_index:
            break
    draft.update(earlier=tuple(kept))
