"""Which arithmetic a job is bound to.

Machines that round differently give different bits, so all that a job saves must come from one kind. A job
begins with the cluster's usual arithmetic (`Roster.usual_arithmetic`), and waits if those machines are off.
A leader may not have heard of them, though. So a job that has saved nothing changes over if its own go.
"""

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.ledger import COMPILER_EDITION


def rebind_if_stranded(job: Draft | JobDraft, roster: Roster) -> None:
    bound_to, at_hand = job.runs[0].run.arithmetic, roster.arithmetics()
    if job.entry.phase != "active" or bound_to is None or bound_to in at_hand:
        return
    has_heard_everybody = roster.clock.waited_s(roster.led_since_s) > roster.grace_s
    usual = roster.usual_arithmetic()
    if has_heard_everybody and usual in at_hand and all(map(_may_begin_afresh, job.runs)):
        for draft in job.runs:
            draft.update(arithmetic=usual)


def _may_begin_afresh(draft: Draft) -> bool:
    """The program of an earlier compiler may be wrong, and is left to the release that began it."""
    run, saved = draft.run, draft.saved
    has_saved = bool(saved.manifests or saved.point_files or saved.begun or saved.given_up.has_work)
    return not (run.plan or has_saved) and run.compiler_edition >= COMPILER_EDITION
