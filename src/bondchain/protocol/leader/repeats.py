"""Is a submission under a job's key that same job, an extension of it, or another job?

`compare` alone decides that. It goes by the names of the input files, which are those of their contents.
Files with equal programs and requests have been given equal names before: see service/same_job.py.
"""

from enum import Enum

from msgspec.structs import replace

from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.leader.shot_count import asked_counts
from bondchain.protocol.ledger import Spec
from bondchain.results.ladder import Ladder
from bondchain.schemas.refusals import Refused


class Relation(Enum):
    SAME = "same"  # It may have other tuning, and may trust the estimates where the job trusts the bars.
    EXTENSION = "extension"  # It asks for further shots or caps, another tolerance or limit, or the bars.
    OTHER_CAPS = "other caps"  # It leaves out something that the job was asked for, so it is refused.
    OTHER_JOB = "other job"  # It has another circuit, request, state or truncation, so it is refused.


def compare(stored: Spec, new: Spec) -> Relation:
    truncation = stored.inputs.truncation
    if not truncation.threshold:  # Under a threshold, those of the smaller rungs follow from the largest cap.
        truncation = replace(truncation, max_bond=new.inputs.truncation.max_bond)
    inputs = replace(stored.inputs, truncation=truncation, added_shots=new.inputs.added_shots)
    if inputs != new.inputs or stored.keep_state != new.keep_state:
        return Relation.OTHER_JOB
    before, now = (spec.ladder or Ladder((spec.inputs.truncation.max_bond,)) for spec in (stored, new))
    shots_before, shots_now = asked_counts(stored, new)
    if shots_now != shots_before and now == before:
        return Relation.EXTENSION if shots_now > shots_before else Relation.OTHER_CAPS
    if not now.covers(before):
        return Relation.EXTENSION if now.tolerance and before.tolerance else Relation.OTHER_CAPS
    asks_for_more = not before.covers(now) or (new.trusts_bars and not stored.trusts_bars)
    return Relation.EXTENSION if asks_for_more else Relation.SAME


def check_is_its_job(draft: Draft | JobDraft, new: Spec) -> None:
    """Raises Refused, with the ways out, unless the submission is the job or an extension of it."""
    job, repeat = draft.entry, compare(draft.entry.spec, new)
    begins_a_ladder = new.ladder and not job.spec.ladder
    shots_before, shots_now = asked_counts(job.spec, new)
    grows = repeat is Relation.EXTENSION and (begins_a_ladder or shots_now > shots_before)
    if grows and (job.phase != "done" or draft.lacks_state):
        raise Refused(
            f"run {job.id} has the same key or folder, and can be given more "
            f"{'caps' if new.ladder else 'shots'} only once it is done.\n"
            "  To fix: let it finish, or give this run its own --dir or --key."
        )
    if repeat in (Relation.SAME, Relation.EXTENSION):
        return
    if job.spec.inputs.contents() != new.inputs.contents():
        raise Refused(
            f"run {job.id} has the same key or folder, but another circuit or other settings, or else "
            "another release or kind of machine has made other gates of it.\n"
            f"  To fix: give this run its own --dir or --key. {_how_to_read_or_go_on(draft)}"
        )
    advice = "repeat its command to go on with it, or give this run its own --dir or --key."
    if repeat is Relation.OTHER_CAPS and (ladder := job.spec.ladder) and ladder.tolerance is None:
        advice += f" To add bond caps to it, list its own too: {','.join(map(str, ladder.caps))}."
    if repeat is Relation.OTHER_CAPS and shots_now < shots_before:
        advice += f" It has {shots_before:,} shots, of which these are the first."
    if repeat is Relation.OTHER_CAPS and job.phase == "active" and not draft.is_being_extended:
        advice += f" `bondchain accept {job.id}` ends it with what it has." * bool(
            job.spec.ladder or shots_now
        )
    if repeat is Relation.OTHER_CAPS and draft.is_being_extended:
        advice += (
            f" It is being extended: `bondchain cancel {job.id}` brings back its finished result. "
            "In a folder, say `bondchain cluster up` first."
        )
    raise Refused(
        f"run {job.id} has the same key or folder, but another circuit or other settings.\n  To fix: {advice}"
    )


def _how_to_read_or_go_on(draft: Draft | JobDraft) -> str:
    job, first = draft.entry, draft.runs[0]
    if not first.saved.copies.keys() >= set(job.program_and_request):
        return "The old one cannot be read without its circuit, which is not on the disks."
    if job.phase == "done" and not first.run.keeps_program:
        return f"`bondchain result {job.id}` gives the old one's result. For a folder, add --dir."
    return (
        f"`bondchain result {job.id}` reads the old one: with --partial its points so far, and with "
        "--checkpoint --save-state FOLDER its state. To go on with the program that it has, say `bondchain "
        f"resume {job.id} --keep-program`, or give that option to its `run --dir`. For a folder, add --dir, "
        "and say `bondchain cluster up` before `resume`."
    )
