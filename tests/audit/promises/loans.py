"""Gates that are lent, and lenders that come to harm."""

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import Trial

NOTICED_WITHIN_S = 10  # A restart that comes later after a harm is not put down to a range on its victim.


def _has_lost_an_owner(trial: Trial, layouts: list[Line], event: Line) -> bool:
    """The leader may give sites to a lender just as that is harmed. A victim is a node or a machine."""
    for harm in trial.lines["lender harmed"]:
        if harm["began"] < event["time"] < harm["time"] + NOTICED_WITHIN_S:
            earlier = [layout for layout in layouts if layout["time"] < harm["began"]]
            since = earlier[-1:] + layouts[len(earlier) :]
            owners = {each["node"] for layout in since for each in layout["ranges"]}
            if any(harm["victim"] in (node, node.rpartition("-")[0]) for node in owners):
                return True
    return False


@promise
def lenders_cost_no_restart(trial: Trial) -> Breaches:
    """Nor does a run pause for a silent lender.

    These runs meet no other fault until they are done. Their results must also tell that gates were lent.
    """
    trial.counts.update(f"lenders harmed {harm['phase']}" for harm in trial.lines["lender harmed"])
    trial.counts.update(f"no lender was met {miss['phase']}" for miss in trial.lines["lender missed"])
    trial.counts.update(f"lenders with a step that was {step['how']}" for step in trial.lines["sick step"])
    for run in dict.fromkeys(harm["run"] for harm in trial.lines["lender harmed"]):
        layouts = list[Line]()
        for event in trial.histories[run]:
            lately = {"began": event["time"] - NOTICED_WITHIN_S, "time": event["time"]}
            if event["event"] == "layout":
                layouts.append(event)
            elif event["event"] in ("suspended", "done"):  # Its attempt has ended in order.
                layouts = []
            elif event["event"] == "paused" and "no answer from" in event["reason"]:
                if (
                    layouts
                    and not _has_lost_an_owner(trial, layouts, event)
                    and not trial.has_stalled_in(lately)
                ):
                    yield f"{trial.title(run)} paused for {event['reason']!r} {trial.when(event['time'])}"
            elif event["event"] == "restart":
                ended = [layout for layout in layouts if layout["attempt"] == event["attempt"] - 1]
                if _has_lost_an_owner(trial, ended, event):
                    trial.counts["restarts for a lender that had just been given sites"] += 1
                elif ended and not trial.has_stalled_in(lately):
                    yield f"{trial.title(run)} restarted for {event['reason']!r} {trial.when(event['time'])}"
        for call in trial.answers("result", run)[-1:]:
            trial.counts["parts of gates that were lent"] += call["body"]["counts"]["lent_tasks"]
    if trial.lines["lender harmed"] and not trial.counts["parts of gates that were lent"]:
        yield "lenders were met at their work, but no result counts a lent part"
