"""The caps that a tolerance will need. The climb is really begun, and its bars say where it will end."""

from bondchain.planning.study import Study
from bondchain.planning.trials import TimedCores
from bondchain.readout.bra import as_bra
from bondchain.reference.loop import run_job
from bondchain.results.evidence import FAR_ENOUGH
from bondchain.results.ladder import Climb, Ladder, rounded_cap
from bondchain.results.policies import Decision, policy_for
from bondchain.results.tolerance import AIM, MARGIN

BAR_PER_LAYER = 0.5  # Until a rung has had one, a bar is so much for each layer, times the weight's root.
MOST_TELLING_ERROR = 0.2  # A wider one is limited by the range of the values, and not by the cap.
OVERSHOOT = 1.15  # Steps are of a third at least, so the last cap is so many times the least that would do.


def likely_caps(study: Study, ladder: Ladder, climb: Climb | None = None) -> list[int]:
    """Of all the rungs, ascending. `climb` says how far a tolerance has got."""
    if ladder.tolerance is None:
        return list(ladder.caps)
    climb = climb or Climb(next_cap=ladder.first_cap)
    caps = [rung.max_bond for rung in climb.rungs]
    if climb.next_cap is None:
        return caps
    enough = _sufficient_cap(study, ladder.tolerance, ladder.trust == "bars", climb)
    enough = min(enough, ladder.max_bond, 2 * study.outlook(ladder.max_bond).dimensions.max())
    caps.append(climb.next_cap)
    while caps[-1] < enough:
        caps.append(min(2 * caps[-1], rounded_cap(max(enough, caps[-1] / FAR_ENOUGH)), ladder.max_bond))
    return caps


def _sufficient_cap(study: Study, tolerance: float, goes_by_bars: bool, climb: Climb) -> float:
    """Bars fall as the root of the weight that the worst gate discards, at any cap."""
    bonds, depth = study.extrapolation, max(1, study.program.depth)
    aim = AIM * tolerance / (MARGIN if goes_by_bars else 1)  # Most of a bar is its guard.
    weight, bar = 1.0, depth * BAR_PER_LAYER
    for rung in climb.rungs:
        if rung.largest_bar and rung.largest_bar < MOST_TELLING_ERROR:
            weight, bar = bonds.most_discarded(rung.max_bond), rung.largest_bar
    return OVERSHOOT * bonds.cap_that_discards(weight * min(aim / bar, 1e9) ** 2)


def begin_climb(study: Study, ladder: Ladder, limit_s: float) -> Climb | None:
    """As far as it gets in this time."""
    if study.given_start.is_out_of_reach or study.bra.is_out_of_reach:
        return None
    climb = None

    def on_point(member: int, decision: Decision, so_far: object) -> None:
        nonlocal climb
        climb = decision.climb

    with TimedCores(study.threads, limit_s) as cores:
        run_job(
            study.program,
            policy_for(ladder, study.truncation),
            study.request,
            start=study.start,
            bra=list(map(as_bra, study.bra.sites)),
            on_point=on_point,
            on_reading=cores.check_time,
            run_layers=cores.run_layers,
        )
    return climb
