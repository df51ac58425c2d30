"""What a job would lose by `machine gone`. A status says so wherever it offers that command."""

from datetime import timedelta

from msgspec.structs import replace

from bondchain.protocol.cluster.giving_up import give_up
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import Ledger, Run, Saved
from bondchain.schemas.status import Status

COMMAND = "bondchain machine gone"
MOST_NAMED_RUNS = 3
ONLY_THE_LEADER_KNOWS = "That may discard saved work. The status that the leader gives says how much"


def with_cost_of_gone(status: Status, ledger: Ledger, job: str, roster: Roster) -> Status:
    if not any(COMMAND in text for text in (status.reason, *status.warnings)):
        return status
    cost = ONLY_THE_LEADER_KNOWS if status.stale else _cost(ledger, job, roster)

    def told(text: str) -> str:
        return f"{text}. {cost}" if COMMAND in text else text

    return replace(status, reason=told(status.reason), warnings=tuple(map(told, status.warnings)))


def _cost(ledger: Ledger, job: str, roster: Roster) -> str:
    """If every file that is out of reach now were given up."""
    costs = []
    for run in ledger.runs_in(job):
        saved = ledger.saved[run.id]
        lost = {name for name in saved.copies if not roster.machines.places(name)}
        if lost and (losses := _losses(run, saved, lost)):
            subject = f"its run {run.id}" if job in ledger.jobs else "it"
            costs.append(f"{subject} {', and '.join(losses)}")
    if not costs:
        return "That discards no work of this job, but may discard that of others"
    if (more := len(costs) - MOST_NAMED_RUNS) > 0:
        costs[MOST_NAMED_RUNS:] = [f"{_count(more, 'more run')} would lose work too"]
    return f"That discards work of this job, unless the files turn up again: {'; '.join(costs)}"


def _losses(run: Run, before: Saved, lost: set[str]) -> list[str]:
    give_up(draft := Draft(run, before, 0.0), lost)
    after, losses = draft.saved, []
    gates, computed_s = _reached(before)
    gates_left, computed_left_s = _reached(after)
    if run.phase == "done" and draft.run.phase != "done":
        gates, computed_s = run.final_gate_count, run.computed_s
    if gates_left < gates and not run.spec.inputs.is_in_batches:
        lost_time = timedelta(seconds=round(max(0.0, computed_s - computed_left_s)))
        losses.append(f"goes back from gate {gates:,} to gate {gates_left:,} ({lost_time} of computing)")
    if run.phase == "done" and before.manifests and not after.manifests:
        losses.append("loses its kept state")
    if count := len(before.points) - len(after.points):
        losses.append(f"loses {count:,} of its {_count(len(before.points), 'saved reading')}")
    if batches := [each.batch for each in before.batches if each.file in lost]:
        losses.append(
            f"loses the results of {_count(sum(stop - first for first, stop in batches), 'member')}"
        )
    if begun := [each for each in before.begun if each.file in lost]:
        losses.append(f"loses {_count(sum(each.gates_done for each in begun), 'gate')} of batches under way")
    if not lost.isdisjoint(run.kept_inputs):
        losses.append("loses its circuit or start state, and so cannot go on until it is submitted again")
    return losses


def _reached(saved: Saved) -> tuple[int, float]:
    """The gates of its newest checkpoint, and the time that they took."""
    return next(((each.gate_index, each.computed_s) for each in saved.manifests), (0, 0.0))


def _count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"
