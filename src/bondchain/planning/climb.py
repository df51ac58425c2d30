"""The rungs that a ladder will run. A tolerance's climb is really begun, and says where it will end."""

from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.planning.study import Study
from bondchain.planning.trials import TimedCores
from bondchain.readout.bra import as_bra
from bondchain.reference.loop import run_job
from bondchain.results.ladder import FIRST_THRESHOLD, Climb, Ladder, truncation_of_rung
from bondchain.results.policies import Decision, policy_for
from bondchain.results.tolerance import LEAP

# Until its rungs say more, a climb is taken to end at so many times the square of its tolerance.
USUAL_THRESHOLDS = {"estimate": 3e-3, "bars": 1e-7}


def usual_threshold(ladder: Ladder) -> float:
    assert ladder.tolerance
    return min(max(USUAL_THRESHOLDS[ladder.trust] * ladder.tolerance**2, 1e-30), FIRST_THRESHOLD)


def likely_rungs(own: Truncation, ladder: Ladder, climb: Climb | None = None) -> list[Truncation]:
    """From the coarsest to the finest. `own` is the job's, and `climb` says how far a tolerance has got."""
    if ladder.tolerance is None:
        return [truncation_of_rung(own, cap) for cap in ladder.caps]
    climb = climb or Climb().trying(ladder.first_rung)
    rungs = [truncation_of_rung(own, each) for each in (*climb.whole_rungs, climb.rung_under_way) if each]
    if climb.rung_under_way is None:
        return rungs
    further, threshold = [], climb.likely_threshold or usual_threshold(ladder)
    drift = 0.0 if ladder.trust == "bars" else rungs[-1].drift
    while threshold < (rungs[-1].threshold or 0) / 2:
        further.append(replace(own, threshold=threshold, drift=drift))
        threshold *= 2**LEAP
    return rungs + further[::-1]


def begin_climb(study: Study, own: Truncation, ladder: Ladder, limit_s: float) -> Climb | None:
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
            policy_for(ladder, own),
            study.request,
            start=study.start,
            bra=list(map(as_bra, study.bra.sites)),
            on_point=on_point,
            on_reading=cores.check_time,
            run_layers=cores.run_layers,
        )
    return climb
