"""The steps of one cooling job. journal/hamiltonians/cooling.md has the trials.

Steps of second order do most of it, and ever shorter ones of fourth order take out their error. The first
*mix*: they spread the start over its sector, as the lowest state may be far from it. Their Hamiltonian has no
valleys to be caught in, and no mirror or other symmetry but those of the start bits.

Imaginary time spreads a particle only as the root of the time. So each further start is *stirred* first,
in real time, which carries a particle along the whole chain. A kick then gives each qubit a phase of its own.

A further start need not come to rest, if it only comes near the first. So it has nearly all its time in steps
of second order, at a third of the cost, and ends in a *glance*. Only if it then differs is it watched.
"""

import math
from collections.abc import Iterable
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np

from bondchain.circuit.models.flips import by_flips, flipped_by
from bondchain.circuit.models.model import Ramps
from bondchain.hamiltonians.steps import FOURTH_ORDER, SECOND_ORDER
from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliSum
from bondchain.results.cooling import energy_scale

# An *angle* is a time in units of the Hamiltonian's `energy_scale`.
ROUGH_ANGLE, LONG_ANGLE, SHORT_ANGLE = 0.75, 1.6, 0.75  # Of a step: of second order, and then of fourth.
WATCHED_SHARE = 0.36  # Of a job, in long steps.
LAST_ANGLE = 6.0  # Of all short steps.
GLANCE_ANGLE, GLANCE_LAST_ANGLE = 9.6, 1.5  # In long steps, and in short ones.
MIXING_SHARE = 0.25  # Of the rest of a job, which is not watched.
FIELD_SHARE = 0.02  # Of the energy scale.
STIRRING_ANGLE = 2.4  # Of a step. On a chain, each of its gates then moves a particle on 7 times in 8.
KICK_ANGLE = math.pi / 2 / FIELD_SHARE


class CoolingPlan(NamedTuple):
    """The steps of one job."""

    angle: float
    is_rough: bool  # Before it is watched, its steps are of second order.
    is_glance: bool = False
    is_only_watched: bool = False  # It follows a glance.


def parts_for(terms: PauliSum, qubit_count: int, attempt: int) -> list[PauliSum]:
    """The Hamiltonian; the terms that flip bits, as strong as the whole; and weak fields.

    `attempt` counts the starts before this one. Those after the first have all flips equally strong, so that
    no weak bond holds anything back. The second has the opposite fields, so that it leans the other way.
    """
    scale, sums = energy_scale(terms) or 1.0, by_flips(terms)
    sizes = {key: sum(abs(weight) for weight, _ in own) if attempt else 1.0 for key, own in sums.items()}
    flips = [(weight / sizes[key], string) for weight, string in terms if (key := flipped_by(string))]
    shares = np.random.PCG64(attempt // 2).random_raw(qubit_count) / 2**63 - 1  # The same on every machine.
    weights, own_scale = (FIELD_SHARE * scale * (-1) ** attempt * shares).tolist(), energy_scale(flips)
    fields: PauliSum = [(weight, ((qubit, "Z"),)) for qubit, weight in enumerate(weights)]
    return [terms, [(weight / own_scale * scale, string) for weight, string in flips], fields]


def steps_for(plan: CoolingPlan, scale: float, mixes: bool, stirring_steps: int) -> dict[str, Any]:
    """The fields of a model. Its readings are those that results/cooling.py expects."""

    def ramps(formula: Array, whole: float, longest: float) -> Array:
        count = math.ceil(whole / longest)
        return np.tile(formula * whole / max(count, 1) / scale, count)

    def drives_of(counts: Iterable[int], rows: Iterable[list[float]]) -> list[list[float]]:
        return [row for count, row in zip(counts, rows, strict=True) for _ in range(count)]

    stirring = np.tile(SECOND_ORDER * STIRRING_ANGLE / scale, stirring_steps + bool(stirring_steps))
    watched, rest = WATCHED_SHARE * plan.angle, (1 - WATCHED_SHARE) * plan.angle * (not plan.is_only_watched)
    interval = ramps(FOURTH_ORDER, (GLANCE_ANGLE if plan.is_glance else watched) / 3, LONG_ANGLE)
    first = (SECOND_ORDER, ROUGH_ANGLE) if plan.is_rough else (FOURTH_ORDER, LONG_ANGLE)
    rough = ramps(first[0], rest, first[1])
    mixing_count = 2 * math.ceil(MIXING_SHARE * len(rough) / 2) * mixes
    last = ramps(FOURTH_ORDER, GLANCE_LAST_ANGLE if plan.is_glance else LAST_ANGLE, SHORT_ANGLE)
    if plan.is_glance:
        saved = watched + LAST_ANGLE - GLANCE_ANGLE - GLANCE_LAST_ANGLE
        rough = np.append(rough, ramps(SECOND_ORDER, saved, ROUGH_ANGLE))
    parts = [np.concatenate([stirring, rough, interval]), interval, interval, last]
    lengths, readings = np.concatenate(parts).tolist(), [0, *accumulate(map(len, parts))]
    counts = [2 * stirring_steps, 2 * bool(stirring_steps), mixing_count]
    mixing, kick, cooling = [0.0, 1.0, 1.0], [0.0, 0.0, KICK_ANGLE / STIRRING_ANGLE], [1.0, 0.0, 0.0]
    drives = drives_of([*counts, len(lengths) - sum(counts)], [mixing, kick, mixing, cooling])
    times = tuple(math.fsum(lengths[:at]) for at in readings)
    fields = {"ramps": Ramps(lengths, drives, drives, readings), "real_ramp_count": len(stirring)}
    return fields | {"times": times, "step": LONG_ANGLE / scale}
