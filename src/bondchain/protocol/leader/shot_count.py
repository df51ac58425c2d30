"""Giving a job of one circuit's shots fewer of them, or more. Its input files stay as they are.

Either way the result has the bits of a job that asked for so many shots from the start (results/mixture.py).
Saved batches that are no longer wanted stay until the job is deleted.
"""

from itertools import takewhile

from msgspec import UNSET
from msgspec.structs import replace

from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.leader.jobs import outline_of_points
from bondchain.protocol.ledger import Spec
from bondchain.results.members import MOST_MEMBERS, AddedShots
from bondchain.schemas.refusals import Refused


def keep_saved_shots(draft: Draft | JobDraft) -> None:
    """End the job before its first unsaved group. To pick out the saved ones would favour quick shots."""
    job, first, outline = draft.entry, draft.runs[0], draft.entry.spec.outline
    assert outline
    ended = {number for each in first.saved.batches for number in range(*each.batch)}.difference(
        outline.large
    )
    if isinstance(draft, JobDraft):
        done = {member for member, each in draft.members.items() if each.run.phase == "done"}
        ended |= done.intersection(outline.large)
        ended -= {each.member for number, each in outline.numbered_shots_apart.items() if number not in done}
    kept = list(takewhile(ended.__contains__, outline.wanted_members))
    shots = outline.shots_by_member(job.spec.inputs.added_shots)
    count = shots[kept[-1]].stop if kept else 0
    if outline.wanted_before and count <= shots[outline.wanted_before[-1][1] - 1].stop:
        draft.go_back("accepted")  # It has nothing beyond its finished result.
        return
    if count < 2 and not (count and outline.shot_counts is UNSET):
        raise Refused(f"run {job.id} has not yet saved its first shots, so there is nothing to keep")
    draft.record("accepted", members=len(kept), before=_asked_of(job.spec))
    for each in dict.fromkeys([draft, first]):
        each.cut_short(each.entry.spec.wanting(kept))
    if first.run.phase != "done":
        first.update(gates_done_at=draft.wall_s)
        first.end("done")
    if isinstance(draft, JobDraft):
        draft.update(decision=draft.entry.policy.next(outline_of_points(draft)))
        draft.end("done")


def asked_counts(stored: Spec, new: Spec) -> tuple[int, int]:
    """How many shots a job has, and how many a submission with its files asks for. Zeros for other jobs."""
    if not (stored.outline and stored.outline.is_one_circuit and new.outline and new.outline.shot_counts):
        return 0, 0
    if stored.inputs.contents() != new.inputs.contents():
        return 0, 0
    outline = replace(stored.outline, shot_counts=new.outline.shot_counts)
    return replace(stored, outline=outline).shot_count, (new.asked_shots or new.outline.shot_counts)[0]


def add_shots(draft: Draft | JobDraft, new: Spec) -> None:
    """A last group that is no whole branch of the tree runs again, as a part of the next."""
    job = draft.entry
    if isinstance(draft, JobDraft):
        raise Refused(
            f"run {job.id} has the same key or folder, and shots that are runs of their own, so none can be "
            f"added.\n  To fix: give this run its own --dir or --key. "
            f"`bondchain result {job.id}` gives the old one's result."
        )
    assert job.spec.outline and new.outline and new.outline.shot_counts
    count, size = new.asked_shots or new.outline.shot_counts
    spec = replace(
        job.spec, outline=(outline := replace(job.spec.outline, shot_counts=new.outline.shot_counts))
    )
    before, kept = spec.wanting(outline.wanted_members), outline.wanted_members
    last = outline.shots_by_member(spec.inputs.added_shots)[kept[-1]]
    is_branch = len(last).bit_count() == 1
    added = AddedShots(last.stop if is_branch else last.start, count, 1 << (size - 1).bit_length())
    member_count = outline.member_count + len(list(added.groups()))
    if member_count > MOST_MEMBERS:
        raise Refused(
            f"run {job.id} has been given more shots too often; give this run its own --dir or --key"
        )
    members = [*(kept if is_branch else kept[:-1]), *range(outline.member_count, member_count)]
    longer = replace(
        before, inputs=replace(spec.inputs, added_shots=(*(spec.inputs.added_shots or ()), added))
    )
    assert before.outline
    draft.note_finished_form()
    draft.reopen()
    draft.update(spec=longer.wanting(members, member_count=member_count, wanted_before=before.outline.wanted))
    draft.record("extended", shots=count, before=_asked_of(before))


def _asked_of(spec: Spec) -> dict[str, int]:
    """As the history tells it. A waiter goes by that: see `Client.outcome`."""
    return {"shots": spec.shot_count}
