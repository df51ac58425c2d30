"""Gates that are spread, and members that come to harm."""

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import Trial

NOTICED_WITHIN_S = 10  # A pause or a restart that comes later after a harm is not put down to it.


def _is_explained(trial: Trial, event: Line) -> bool:
    lately = {"began": event["time"] - NOTICED_WITHIN_S, "time": event["time"]}
    return trial.has_stalled_in(lately) or any(
        harm["how"] != "drain" and harm["began"] < event["time"] < harm["time"] + NOTICED_WITHIN_S
        for harm in trial.lines["member harmed"]
    )


def _is_setback(event: Line, attempts: set[int]) -> bool:
    if event["event"] == "restart":
        return event["attempt"] - 1 in attempts
    return bool(attempts) and event["event"] == "paused" and "no answer from" in event["reason"]


@promise
def only_a_lost_member_costs_a_restart(trial: Trial) -> Breaches:
    """One that is drained costs none, and no pause.

    These runs meet no other fault until they are done. Their results must also tell that gates were spread.
    """
    trial.counts.update(f"members harmed {harm['phase']}" for harm in trial.lines["member harmed"])
    trial.counts.update(f"no member was met {miss['phase']}" for miss in trial.lines["member missed"])
    for run in dict.fromkeys(harm["run"] for harm in trial.lines["member harmed"]):
        attempts = set[int]()  # Those that have had a layout, and have not ended in order.
        for event in trial.histories[run]:
            if event["event"] == "layout":
                attempts.add(event["attempt"])
            elif event["event"] in ("suspended", "done"):
                attempts.clear()
            elif _is_setback(event, attempts) and not _is_explained(trial, event):
                yield f"{trial.title(run)}: {event['event']}, {event['reason']!r} {trial.when(event['time'])}"
        for call in trial.answers("result", run)[-1:]:
            trial.counts["parts of gates that members computed"] += call["body"]["counts"]["lent_tasks"]
    if trial.lines["member harmed"] and not trial.counts["parts of gates that members computed"]:
        yield "members were met at their work, but no result counts a part of theirs"
