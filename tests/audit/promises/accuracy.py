"""Results against what physics says of them. The reference could be wrong in the same way as the cluster."""

import numpy as np

from tests.audit.promises import Breaches, promise
from tests.audit.promises.answers import distinct_answers
from tests.audit.trial import Trial

ROUNDING = 1e-9
COVERED_SHARE = 0.95  # Of a result's values, by their estimates.


@promise
def evolutions_are_as_accurate_as_they_say(trial: Trial) -> Breaches:
    """Bars, estimates and tolerances include the step's error, so they must hold the exact curves."""
    for call, _ in distinct_answers(trial, "result"):
        result, exact = call["body"], trial.references[call["job"]].get("exact")
        if not exact or not result["ladder"]:
            continue
        values, bars, estimates = (
            np.array([result["series"][key][name] for name in exact], float)
            for key in ("observables", "error_bars", "error_estimates")
        )
        errors, title = abs(values - list(exact.values())), trial.title(call["run"])
        trial.counts["values compared with free fermions"] += errors.size
        if (beyond := errors > bars).any():  # A bar that is withheld is NaN.
            yield f"{title}: {beyond.sum()} values are beyond their bars"
        if (covered := (errors <= estimates).mean()) < COVERED_SHARE:
            yield f"{title}: its estimates cover {covered:.0%} of its values"
        if result["tolerance_met"] and errors.max() > result["tolerance"]:
            yield f"{title}: it is off by {errors.max():.2g}, and claims its tolerance"


@promise
def local_values_add_up_to_the_charge(trial: Trial) -> Breaches:
    """At each point of a series that has Z on every qubit, if all gates conserve the count of ones."""
    for call, _ in distinct_answers(trial, "result"):
        result = call["body"]
        bits, series = result["settings"]["request"]["start_bits"], result["series"]
        if not (bits and series and result["reading"] == "local" and result["symmetry"]["name"] == "U(1)"):
            continue
        curves = [series["observables"].get(f"Z{at}") for at in range(len(bits))]
        if all(curves):
            misses = abs(np.sum(curves, axis=0) - bits.count("0") + bits.count("1"))
            trial.counts["points whose charge was added up"] += len(misses)
            if misses.max() > ROUNDING:
                yield f"{trial.title(call['run'])}: its charge is off by {misses.max():.2g}"
