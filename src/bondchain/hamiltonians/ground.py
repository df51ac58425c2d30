"""`bondchain.ground_state`, and its steps in imaginary time. journal/hamiltonians/cooling.md has the trials.

Steps of second order do most of it, and ever shorter ones of fourth order take out their error. The first
*mix*: they spread the start over its sector, as the lowest state may be far from it. Their Hamiltonian has no
valleys to be caught in, and no mirror or other symmetry but those of the start bits.
"""

import dataclasses
import math
from functools import partial
from itertools import accumulate
from typing import Any

import numpy as np
from msgspec.structs import replace

from bondchain.circuit.models.model import Ramps
from bondchain.errors import BadInput
from bondchain.frontend.keywords import keywords_in_errors
from bondchain.hamiltonians.jobs import (
    NOT_SUPPORTED,
    Call,
    Jobs,
    checked_time,
    described,
    run_for_python,
    with_model,
)
from bondchain.hamiltonians.steps import FOURTH_ORDER, MOST_STEPS, SECOND_ORDER
from bondchain.hamiltonians.terms import as_text
from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliSum
from bondchain.results.cooling import STILL_FALLING, energy_scale
from bondchain.results.result import Result

# An *angle* is a time in units of the Hamiltonian's `energy_scale`.
ROUGH_ANGLE, LONG_ANGLE, SHORT_ANGLE = 0.75, 1.6, 0.75  # Of a step: of second order, and then of fourth.
ANGLE_PER_QUBIT, LEAST_ANGLE = 3.0, 90.0  # Of all the cooling. A critical chain's gap falls with its length.
WATCHED_SHARE = 0.36  # Of that, in long steps.
LAST_ANGLE = 6.0  # Of all short steps.
MIXING_SHARE = 0.25  # Of the steps of second order.
FIELD_SHARE = 0.02  # Of the energy scale.
MOST_DOUBLINGS = 3  # Of the time, each in a further job.
_LADDERS = dict.fromkeys(("error_bars", "tolerance", "trust"), "compare two caps, and look at the variance.")
REFUSED = NOT_SUPPORTED | _LADDERS | {"threshold": "give a bond cap.", "truncation": "leave it out."}


@keywords_in_errors()
def ground_state(hamiltonian: Any, max_bond: int, start_bits: Any = "", **options: Any) -> Result:
    """Cool in imaginary time, to the lowest state that the start bits lead to. See docs/hamiltonians.md.

    The result has `energy`, `variance` and `state`. Unless it has `converged`, it warns.

    Args:
        hamiltonian: One operator, as `observables` takes it, or a list of them.
        max_bond: The bond cap.
        start_bits: Qubit 0 first. If the Hamiltonian conserves their count of ones or its parity, so does the
            search. By default all are 0.
        options: Those of `evolve`, but for thresholds, compensation, error bars and tolerances. Also
            `observables`, and `cooling_time`: how long to cool. By default, while the energy falls.
    """
    observables, time = options.pop("observables", None), options.pop("cooling_time", None)
    call = Call(hamiltonian, max_bond, observables, options | {"start_bits": start_bits})
    return run_for_python(partial(cooling_jobs, time=time), call)


def cooling_jobs(call: Call, time: Any = None) -> Jobs:
    time = checked_time("cooling time", time)
    precision = "double" if (asked := call.options.get("precision")) in (None, "auto") else asked
    hamiltonian, job = described(call, REFUSED, keep_state=True, precision=precision)
    if hamiltonian.drives:
        raise BadInput("a Hamiltonian that depends on time has no one ground state.", "give it at one time.")
    _check_keeps_sector(terms := hamiltonian.parts[0])
    scale, count = energy_scale(terms) or 1.0, hamiltonian.qubit_count
    parts = [terms, _mixer(terms, scale, count)]
    angle = time * scale if time else max(LEAST_ANGLE, ANGLE_PER_QUBIT * count)
    if angle > MOST_STEPS * ROUGH_ANGLE:
        raise BadInput(f"cooling would take more than {MOST_STEPS:,} steps.", "give a shorter cooling time.")

    plans = [(angle * 2**at, not (at or job.start_state)) for at in range(1 if time else MOST_DOUBLINGS + 1)]
    if angle >= 3 * LEAST_ANGLE and not (time or call.is_only_job):  # With a gap, a long chain needs no more.
        plans.insert(0, (LEAST_ANGLE, not job.start_state))

    for number, (angle, is_rough) in enumerate(plans):
        steps = _steps(angle, scale, is_rough, mixes=not job.start_state)
        result = yield with_model(job, number, parts=parts, cools=True, **steps)
        if not any(each.startswith(STILL_FALLING) for each in result.warnings):
            return
        job = dataclasses.replace(job, start_state=result.state, request=replace(job.request, start_bits=""))


def _mixer(terms: PauliSum, scale: float, qubit_count: int) -> PauliSum:
    """The terms that flip bits, as strong as the whole, and weak fields, the same on every machine."""
    flips = [(weight, string) for weight, string in terms if any(letter != "Z" for _, letter in string)]
    shares, own_scale = (np.random.PCG64(0).random_raw(qubit_count) / 2**63 - 1).tolist(), energy_scale(flips)
    fields = [(FIELD_SHARE * scale * share, ((qubit, "Z"),)) for qubit, share in enumerate(shares)]
    return [*((weight / own_scale * scale, string) for weight, string in flips), *fields]


def _steps(angle: float, scale: float, is_rough: bool, mixes: bool) -> dict[str, Any]:
    """The fields of a model. Its readings are those that results/cooling.py expects."""

    def ramps(formula: Array, whole: float, longest: float) -> Array:
        count = math.ceil(whole / longest)
        return np.tile(formula * whole / count / scale, count)

    interval = ramps(FOURTH_ORDER, WATCHED_SHARE * angle / 3, LONG_ANGLE)
    first = (SECOND_ORDER, ROUGH_ANGLE) if is_rough else (FOURTH_ORDER, LONG_ANGLE)
    rough = ramps(first[0], (1 - WATCHED_SHARE) * angle, first[1])
    parts = [np.append(rough, interval), interval, interval, ramps(FOURTH_ORDER, LAST_ANGLE, SHORT_ANGLE)]
    lengths, readings = np.concatenate(parts).tolist(), [0, *accumulate(map(len, parts))]
    mixing_count = 2 * math.ceil(MIXING_SHARE * len(rough) / 2) * mixes
    drives = [[0.0, 1.0] if at < mixing_count else [1.0, 0.0] for at in range(len(lengths))]
    times = tuple(math.fsum(lengths[:at]) for at in readings)
    return {"ramps": Ramps(lengths, drives, drives, readings), "times": times, "step": LONG_ANGLE / scale}


def _check_keeps_sector(terms: PauliSum) -> None:
    """The gates of most wide terms conserve a charge only together. Cooling would magnify their rounding."""
    flip_counts = [(sum(letter != "Z" for _, letter in string), string) for _, string in terms]
    if all(count % 2 == 0 for count, _ in flip_counts):
        for string in (string for count, string in flip_counts if len(string) > 2 and count != 2):
            raise BadInput(
                f"the term {as_text(string)} is too wide for a search "
                "that must stay in the sector of its start bits.",
                "keep each term on more than two qubits to two letters X or Y, as in the hop of a fermion.",
            )
