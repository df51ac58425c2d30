"""What a run goes on without once files are judged lost, and how it gets that back if they turn up.

Giving up forgets nothing. What is retired moves to `Saved.given_up`, and its files stay on the disks. It is
*taken back* once all its files are on two machines again and have been read there, unless the run has got as
far again by then. So a wrong verdict (losses.py) costs only time. Work that has other bits than the run now
computes is a fork (run/arithmetic.py), which is taken back in place of all that the run has saved.

The history tells of a checkpoint or a batch that is taken back with the same event as when it was first
saved. A reader that knows nothing of taking back therefore still knows what is saved.
"""

from collections.abc import Callable, Iterable
from itertools import takewhile

from msgspec.structs import replace

from bondchain.protocol.cluster.losses import name_sites
from bondchain.protocol.cluster.replication import describe_checkpoint, describe_copies
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.ledger import (
    KEPT_MANIFESTS,
    BegunBatch,
    Copies,
    Fork,
    GivenUp,
    Manifest,
    Saved,
    files_of,
)

CIRCUIT_IS_LOST = "every copy of the submitted circuit is gone; submit it again to resume"
# Only a run that loses checkpoints again and again, each time before it has caught up, has more than this.
MOST_GIVEN_UP_MANIFESTS = 2 * KEPT_MANIFESTS


def give_up(draft: Draft, lost: set[str]) -> None:
    """Retire these files, and all that is of no use without them."""
    run, saved, before = draft.run, draft.saved, draft.saved.given_up
    points = tuple(takewhile(lambda point: point.file not in lost, saved.points))
    later_points = saved.points[len(points) :]

    def fault(manifest: Manifest) -> str:
        """Why no restart can begin from it any more. Empty if one can."""
        if sites := [site for shard in manifest.shards if shard.file in lost for site in shard.sites]:
            return f"every copy of sites {name_sites(sites)} is gone"
        if later_points and later_points[0].layer < manifest.layer:
            return "every copy of an earlier reading is gone"
        return ""

    retired = GivenUp(
        manifests=tuple(filter(fault, saved.manifests)),
        points=later_points,
        batches=tuple(each for each in saved.batches if each.file in lost),
        begun=tuple(each for each in saved.begun if each.file in lost),
        inputs=tuple(name for name in dict.fromkeys(run.kept_inputs) if name in lost),
    )
    for manifest in retired.manifests:
        draft.record("retired", gate_index=manifest.gate_index, reason=fault(manifest))
    for each in retired.batches:
        draft.record(
            "lost", **each.batch._asdict(), reason="every copy of this batch is gone; it will run again"
        )
    for _ in retired.begun:
        draft.record("lost", reason="every copy of a batch's checkpoint is gone; it will begin again")
    if retired.points:
        reason = "every copy of this reading is gone; it will be made again"
        draft.record("lost", layer=retired.points[0].layer, reason=reason)
        draft.update(plan=None)
    if retired.inputs:
        draft.record("lost", reason="every copy of the submitted circuit is gone")

    furthest_first = sorted(retired.manifests + before.manifests, key=lambda each: -each.layer)
    given_up = replace(
        before,
        manifests=tuple(furthest_first[:MOST_GIVEN_UP_MANIFESTS]),
        points=retired.points + before.points,
        batches=tuple(sorted(retired.batches + before.batches)),
        begun=_furthest_of_each_batch(retired.begun + before.begun),
        inputs=retired.inputs + before.inputs,
    )
    if run.phase == "done" and retired.has_work:
        given_up = replace(given_up, done_at=run.ended_at)
        draft.reopen()  # If it lacks the inputs for that, `follow_inputs` ends it again in the same commit.
    draft.saved = replace(saved, copies={name: own for name, own in saved.copies.items() if name not in lost})
    draft.save(
        manifests=tuple(each for each in saved.manifests if not fault(each)),
        points=points,
        batches=tuple(each for each in saved.batches if each.file not in lost),
        begun=tuple(each for each in saved.begun if each.file not in lost),
        given_up=given_up,
    )


def worth_taking_back(saved: Saved, is_in_reach: Callable[[str], bool]) -> GivenUp:
    """The part of what was given up that could be had now, and that would bring the run further on."""
    given_up = saved.given_up
    for fork in given_up.forks:
        own = worth_taking_back(Saved(given_up=GivenUp(fork.manifests, fork.points)), is_in_reach)
        found = replace(fork, manifests=own.manifests, points=own.points)
        if found.is_result or any(each.layer > saved.newest_layer for each in found.manifests):
            return GivenUp(forks=(found,))
    points = tuple(takewhile(lambda point: is_in_reach(point.file), given_up.points))
    still_lost = given_up.points[len(points) :]
    usable = (
        manifest
        for manifest in given_up.manifests
        if manifest.layer > saved.newest_layer
        # A restart from it could not make an earlier reading again.
        and not (still_lost and still_lost[0].layer < manifest.layer)
        and all(map(is_in_reach, files_of([manifest])))
    )
    batches = tuple(each for each in given_up.batches if is_in_reach(each.file))
    finished = {each.batch for each in batches}
    return GivenUp(
        manifests=tuple(usable)[:1],
        points=points,
        batches=batches,
        begun=tuple(each for each in given_up.begun if each.batch not in finished and is_in_reach(each.file)),
        inputs=tuple(filter(is_in_reach, given_up.inputs)),
    )


def take_back(
    draft: Draft, found: GivenUp, copies: Copies, roster: Roster, event: str = "taken_back"
) -> None:
    """Save again what `worth_taking_back` has found. Its files have been read on the machines in `copies`."""
    if found.forks:
        found = _turn_to(draft, found.forks[0])
    saved, finished = draft.saved, {each.batch for each in found.batches}
    draft.save(
        copies,
        manifests=(*found.manifests, *saved.manifests)[:KEPT_MANIFESTS],
        points=saved.points + found.points,
        batches=tuple(sorted(saved.batches + found.batches)),
        begun=_furthest_of_each_batch(
            each for each in found.begun + saved.begun if each.batch not in finished
        ),
    )
    draft.record(event, file_count=len(copies), reason=f"{_name_kinds(found)} turned up, intact")
    for manifest in found.manifests:
        described = describe_checkpoint(roster, manifest, copies)
        draft.record("checkpoint", **described, attempt=draft.run.attempt, taken_back=True)
    for each in found.batches:
        where = describe_copies(roster, each.file, copies[each.file])
        draft.record("batch", **each.batch._asdict(), node=None, **where, taken_back=True)
    for begun in found.begun:
        where = describe_copies(roster, begun.file, copies[begun.file])
        fields = {**begun.batch._asdict(), "gates": begun.gates_done, **where}
        draft.record("batch_begun", **fields, node=None, taken_back=True)
    if found.manifests or found.begun:
        draft.update(checkpoint_count=draft.run.checkpoint_count + 1)
    if found.has_work:
        draft.update(plan=None)  # The attempt is making again what is back now.
    if draft.run.phase == "done":
        draft.drop_all_but_kept_state()
    elif draft.run.phase != "staging" and draft.has_whole_result and not draft.lacks_state:
        draft.finish_again()


def _turn_to(draft: Draft, found: Fork) -> GivenUp:
    """Make it as if the run had just given up the fork that this is a part of, and say what to take back."""
    given_up = draft.saved.given_up
    fork = next(each for each in given_up.forks if each.files >= found.files)
    for manifest in draft.saved.manifests:
        draft.record(
            "retired", gate_index=manifest.gate_index, reason="work that was given up takes its place"
        )
    others = tuple(each for each in given_up.forks if each is not fork)
    given_up = replace(given_up, manifests=fork.manifests, points=fork.points, forks=others)
    if found.is_result:
        given_up = replace(given_up, done_at=given_up.done_at or draft.wall_s)
    draft.save(manifests=(), points=(), given_up=given_up)
    draft.update(arithmetic=fork.arithmetic, earlier=fork.earlier)
    return GivenUp(found.manifests, found.points)


def follow_inputs(job: Draft | JobDraft) -> None:
    """End a job that lacks inputs which it needs, and give it its phase back once enough is taken back.

    One that needs them only to compute its kept state again is done without that.
    """
    first = job.runs[0]
    # The first time round, only its extension may end. The finished job may then lack them too.
    while (entry := job.entry).phase in ("active", "done") and not first.has_inputs(
        entry.input_names if entry.phase == "active" else entry.program_and_request
    ):
        job.end("failed", CIRCUIT_IS_LOST)
        first.save(given_up=replace(first.saved.given_up, was_held=entry.held, awaits_inputs=True))
    can_compute = first.has_inputs(entry.input_names)
    if entry.phase == "failed":
        may_go_on = can_compute and entry.reason == CIRCUIT_IS_LOST
        if job.has_whole_result and not (may_go_on and job.lacks_state):
            job.finish_again()
        elif may_go_on:
            for each in dict.fromkeys([job, *job.runs]):
                if each.entry.phase == "failed":
                    each.reopen()
                    each.update(held=first.saved.given_up.was_held)
    if can_compute and first.saved.given_up.awaits_inputs:
        first.save(given_up=replace(first.saved.given_up, awaits_inputs=False))
        if job.entry.phase == "done" and job.lacks_state:
            job.note_finished_form()
            job.reopen()


def _furthest_of_each_batch(begun: Iterable[BegunBatch]) -> tuple[BegunBatch, ...]:
    furthest = {each.batch: each for each in sorted(begun, key=lambda each: each.progress)}
    return tuple(sorted(furthest.values()))


def _name_kinds(found: GivenUp) -> str:
    kinds = {
        "the submitted circuit": found.inputs,
        "readings": found.points,
        "batches": found.batches,
        "a checkpoint": found.manifests or found.begun,
    }
    return " and ".join(kind for kind, own in kinds.items() if own)
