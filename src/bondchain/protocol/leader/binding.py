"""Which arithmetic a job is bound to.

Machines that round differently give different bits, so all that a job saves must come from one kind. A job
begins with the cluster's usual arithmetic (`Roster.usual_arithmetic`), and waits if those machines are off.
It is *stranded* while other nodes are at hand, but none of its own kind. It then moves to the others if

- they differ only in parts of the fingerprint that the job does not depend on (results/arithmetic.py);
- or it has saved nothing;
- or its owner has asked for new arithmetic. run/arithmetic.py says what becomes of the work that is saved.
"""

from collections import Counter
from collections.abc import Iterable

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.ledger import Job, Run, Saved
from bondchain.protocol.run.arithmetic import has_work, move_to
from bondchain.results.arithmetic import within
from bondchain.schemas.status import OwnersWord


def arithmetic_of(job: Job | Run, first: Run) -> str | None:
    """None until the job's first run has begun."""
    return job.moved_to or first.arithmetic


def rebind_if_stranded(job: Draft | JobDraft, roster: Roster) -> None:
    if job.entry.phase != "active":
        return
    bound_to, at_hand = arithmetic_of(job.entry, job.runs[0].run), roster.arithmetics()
    is_stranded = bound_to is not None and bound_to not in at_hand
    if is_stranded and not any(each.run.plan for each in job.runs) and (successor := _successor(job, roster)):
        job.update(moved_to=successor)
        is_stranded = False
    if job.entry.wants_new_arithmetic and not is_stranded:
        job.update(wants_new_arithmetic=False)  # The owner's word was not about a later upgrade.
    if moved_to := job.entry.moved_to:
        # A run that has ended keeps the arithmetic that computed it, until the job needs it again.
        for each in job.runs:
            is_needed = each.run.phase == "active" and not is_stranded
            may_move = not each.run.plan and (is_needed or not has_work(each.saved))
            if not may_move or each.run.arithmetic == moved_to:
                continue
            if each.saved.is_read and not each.lacks_state:  # As when it has only saved the inputs again.
                each.finish_again()
            else:
                move_to(each, moved_to)


def _successor(job: Draft | JobDraft, roster: Roster) -> str | None:
    entry, first, usual = job.entry, job.runs[0].run, roster.usual_arithmetic()
    if first.needs_new_program:
        return None
    threads = Counter[str]()
    for worker in roster.workers():
        threads[worker.arithmetic] += worker.threads
    at_hand = [arithmetic for arithmetic, _ in threads.most_common()]
    if equals := those_with_equal_bits(entry, first, at_hand):
        return equals[0]
    if entry.wants_new_arithmetic:
        return next(iter(at_hand), None)
    # A new leader may not have heard of the job's own machines yet.
    has_heard_everybody = roster.clock.waited_s(roster.led_since_s) > roster.grace_s
    may_begin_afresh = has_heard_everybody and not any(has_work(each.saved) for each in job.runs)
    return usual if may_begin_afresh and usual in at_hand else None


def those_with_equal_bits(job: Job | Run, first: Run, fingerprints: Iterable[str]) -> list[str]:
    scope, bound_to = job.policy.scope_of_work, arithmetic_of(job, first) or ""
    return [each for each in fingerprints if within(scope, each) == within(scope, bound_to)]


def need_of(job: Job | Run, first: Run, saved: Iterable[Saved], roster: Roster) -> OwnersWord | None:
    """What only its owner can give an unfinished job, unless the machines that began it come back."""
    if job.phase != "active":
        return None
    if first.needs_new_program:
        return "new_program"
    at_hand = roster.arithmetics()
    if job.wants_new_arithmetic or not at_hand or those_with_equal_bits(job, first, at_hand):
        return None
    return "new_arithmetic" if any(map(has_work, saved)) else None
