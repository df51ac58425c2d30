"""How a user ends a climb to a tolerance at the rung where its error estimates met it.

That gives the result of `--trust estimate`, whose rungs are the first of every climb (results/tolerance.py).
Ctrl-C does so only for a run that would otherwise be lost, and only once the user has been told. For a run
that is kept, it must go on meaning "stop for now": the rung under way may have hours of work to save.
"""

import shlex
from pathlib import Path

from bondchain.results.ladder import Ladder, describe_estimate_met
from bondchain.schemas.status import Status

BY_INTERRUPT = "To stop there and keep that result, interrupt the run once (Ctrl-C)."
BY_OPTION = "To stop there and keep that result, interrupt the run and repeat it with --trust estimate."
BY_COMMAND = "To stop there and keep that result: bondchain accept {run}"
STOPPED = (
    "The climb was interrupted, so this is the result of --trust estimate. "
    "Its error estimates meet the tolerance, and its error bars do not."
)


def way_to_stop_in(folder: Path, ladder: Ladder | None) -> str:
    """An evolution's step follows from its trust, so a repeat with another trust would be another job."""
    if not (ladder and ladder.has_longer_step):
        return BY_OPTION
    return f"{BY_COMMAND} --dir {shlex.quote(str(folder))}"


def can_stop_at_estimate(status: Status) -> bool:
    return status.ended_at is None and status.climb is not None and status.climb.is_past_estimate


def describe_acceptance(status: Status) -> str:
    """What becomes of a run that has just been accepted."""
    run, climb = status.id, status.climb
    if status.member_count:
        return f"Run {run} ends with {status.saved_members}."
    if not (status.ladder and status.ladder.tolerance):
        caps = status.ladder.caps if status.ladder else [status.max_bond]
        return f"Run {run} ends with the caps {','.join(map(str, caps))}."
    if climb and climb.estimate_met_at:
        return f"Run {run} ends at {describe_estimate_met(climb)}, whose error estimates meet the tolerance."
    if status.ended_at is not None:
        return f"Run {run} has ended, and no rung's error estimates meet the tolerance."
    return (
        f"No rung's error estimates meet the tolerance yet, so run {run} goes on until one's do, or to its "
        f"limit. To stop it now, say `bondchain cancel {run}`. `bondchain result {run} --partial` then "
        "gives the best that it has."
    )
