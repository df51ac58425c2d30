"""`bondchain.evolve`, and the choice of its step. journal/hamiltonians/steps.md has the measurements."""

import dataclasses
import math
from collections.abc import Iterable
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.frontend.job import JobDescription
from bondchain.frontend.keywords import keywords_in_errors
from bondchain.hamiltonians.jobs import (
    NOT_SUPPORTED,
    Call,
    Jobs,
    NoFurtherJob,
    checked_time,
    described,
    run_for_python,
    with_model,
    with_warning,
)
from bondchain.hamiltonians.steps import MOST_STEPS, Stepper
from bondchain.mps.allowances import OWN_ROUNDING
from bondchain.readout.request import MAX_POINTS, parse_observables
from bondchain.results.result import Result
from bondchain.results.time_steps import BAR_SHARE, ESTIMATE_SHARE
from bondchain.results.tolerance import MARGIN

# An *angle* is a time in units of the Hamiltonian's `energy_scale`.
USUAL_ANGLE, LONGEST_ANGLE = 0.5, 1.0  # Of a step: by default, and for a loose tolerance.
# A guess at a Pauli string's estimate: this, times the step's angle to the fourth, times the whole angle.
ERROR_FACTOR = 1.5e-5
USUAL_ERROR = 2e-5  # That guess, for the default step. Most errors are far smaller.
STEP_SHARE = 0.25  # Of a tolerance, which the step aims at.
MOST_JOBS, MOST_SHORTENING = 3, 8


@keywords_in_errors()
def evolve(
    hamiltonian: Any,
    times: float | Iterable[float],
    max_bond: int | Iterable[int] | None = None,
    observables: Any = None,
    step: float | None = None,
    **options: Any,
) -> Result:
    """Evolve a state by exp(-iHt) from the time 0, and read it at these times. See docs/hamiltonians.md.

    The result's `series` has a point for each time. Its estimates, bars and tolerance include the error of
    the step.

    Args:
        hamiltonian: One operator, as `observables` takes it; or a list of them, and of pairs
            (operator, function of time). A pulse is found by the numbers that its function compares the time
            with, or else by samples. If neither can show it, put one of the `times` inside it.
        times: They must rise, from 0 or later.
        max_bond: As in `run`.
        observables: As in `run`.
        step: The longest step in time. By default it follows from the weights, or from the `tolerance`.
        options: Those of `run`, but for noise, light cones, sweeps, `after`, and when to read or stop.
    """
    call = Call(hamiltonian, max_bond, observables, options)
    return run_for_python(partial(evolution_jobs, times=times, step=step), call)


def evolution_jobs(call: Call, times: Any, step: Any = None) -> Jobs:
    times, step = _checked_times(times), checked_time("step", step)
    hamiltonian, job = described(call, NOT_SUPPORTED)
    stepper, ladder = Stepper(hamiltonian, times, bool(job.ladder)), job.ladder
    job = dataclasses.replace(job, ladder=ladder and replace(ladder, has_longer_step=True))
    division = 2 if ladder else 1  # Of the longer rung's steps.
    for _ in range(2):  # The first steps may show pulses that fell between the samples.
        whole_angle, rate = stepper.whole_angle, stepper.usual_rate
        if ladder and ladder.tolerance:
            angle = _angle_for(job, hamiltonian.qubit_count, whole_angle)
        else:
            angle = max(USUAL_ANGLE, step * rate) if step else _default_angle(whole_angle)
        longest = min(step or math.inf, angle / rate if rate else math.inf, times[-1] or 1.0)
        ends = stepper.ends(division * longest, division * angle)
        if stepper.whole_angle <= 1.5 * whole_angle:
            break
    longest = max(float(np.diff(each).max(initial=0)) for each in ends)

    def job_of(number: int) -> JobDescription:
        longer = stepper.ramps(ends, division // 2) if ladder else None
        steps = {"ramps": stepper.ramps(ends, division), "longer": longer, "step": longest / division}
        return with_model(job, number, times=tuple(times), **steps)

    result = yield job_of(0)
    if (
        not (step or ladder)
        and result.step_distance > OWN_ROUNDING
        and ERROR_FACTOR * angle**4 * whole_angle > 5 * USUAL_ERROR
    ):
        warning = (
            f"Even {MOST_STEPS:,} steps may leave errors above {5 * USUAL_ERROR:.0e}. Ask for error bars."
        )
        result = with_warning(result, warning)
    for number in range(1, MOST_JOBS):
        if not (result.tolerance and result.step_error and result.is_step_too_long):
            break
        excess = result.step_error / _allowed_estimate(job)
        division = 2 * math.ceil(division / 2 * min(max(excess**0.25, 1.1), MOST_SHORTENING))
        if division * sum(map(len, ends)) > 2 * MOST_STEPS:
            break
        try:
            result = yield job_of(number)
        except NoFurtherJob as reason:
            return with_warning(result, str(reason))
    return result


def _default_angle(whole_angle: float) -> float:
    """The errors of the steps add up, so a long evolution needs shorter ones, within their limit."""
    accurate = (USUAL_ERROR / ERROR_FACTOR / whole_angle) ** 0.25 if whole_angle else math.inf
    return min(USUAL_ANGLE, max(accurate, 1.001 * whole_angle / MOST_STEPS))


def _checked_times(given: Any) -> list[float]:
    try:
        times = np.atleast_1d(list(given) if np.iterable(given) else given).astype(float, casting="same_kind")
    except (TypeError, ValueError):
        raise BadInput("the times are not real numbers.", "give a list of them, or one.") from None
    if times.ndim > 1 or not 0 < len(times) <= MAX_POINTS or not np.isfinite(times).all():
        raise BadInput(f"the times must be a list of 1 to {MAX_POINTS:,} finite numbers.")
    if times[0] < 0 or (np.diff(times) <= 0).any():
        fix = "give them in rising order, each once, from 0 or later. For a way back, negate the Hamiltonian."
        raise BadInput("the times go backwards, or stand still.", fix)
    return list(map(float, times + 0.0))


def _allowed_estimate(job: JobDescription) -> float:
    assert job.ladder and job.ladder.tolerance
    per_estimate = MARGIN * BAR_SHARE / ESTIMATE_SHARE if job.ladder.trust == "bars" else 1
    return STEP_SHARE * job.ladder.tolerance / per_estimate


def _angle_for(job: JobDescription, qubit_count: int, whole_angle: float) -> float:
    """A first guess. The result will tell whether it was good enough."""
    sums = parse_observables(job.request.observables, qubit_count).values()
    sizes = (sum(abs(weight) for weight, string in terms if string) for terms in sums)
    error = ERROR_FACTOR * max(*sizes, bool(job.request.correlations)) * whole_angle
    return min(max(_allowed_estimate(job) / error, 1e-10) ** 0.25, LONGEST_ANGLE) if error else LONGEST_ANGLE
