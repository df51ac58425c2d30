"""How far the steps of a model may move its state, by their angles alone.

A run from that state adds this to all its errors (mps/allowances.py). A ladder measures it instead where it
can (results/time_steps.py). journal/hamiltonians/steps.md has the measurements.
"""

from collections.abc import Sequence

import numpy as np

from bondchain.circuit.models.model import SpinModel
from bondchain.mps.basis import MOST_DISTANCE
from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliSum

RAMPS_IN_A_STEP = 12
DISTANCE_FACTOR = 2.5e-5  # Times the fifth power of each step's angle.
BEND_WEIGHT = 3
LONGEST_KNOWN_ANGLE = 4.0  # Beyond it, the order of the formula says nothing.


class Rates:
    """How fast a Hamiltonian turns a state. A time, times this, is an *angle*."""

    def __init__(self, parts: Sequence[PauliSum], qubit_count: int) -> None:
        sums = np.zeros((qubit_count, len(parts)))
        for number, part in enumerate(parts):
            for weight, string in part:
                sums[[qubit for qubit, _ in string], number] += abs(weight)
        self._sums, self.of_each_part = np.unique(sums, axis=0).T, sums.max(axis=0)

    def scales(self, drives: Array) -> Array:
        """The energy scale for each row of [..., part]."""
        rows = abs(drives).reshape(-1, len(self._sums))
        batches = np.array_split(rows, 1 + len(rows) * self._sums.shape[1] // 2**22)
        return np.concatenate([(each @ self._sums).max(axis=1) for each in batches]).reshape(
            drives.shape[:-1]
        )

    def of(self, drives: Array, slopes: Array) -> Array:
        """A step errs with the angle by which the terms turn, and with how much the drives change that."""
        return np.asarray(np.maximum(self.scales(drives), np.sqrt(2 * self.scales(slopes))))


def step_distance(model: SpinModel) -> float:
    if len(model.ramps.lengths) % RAMPS_IN_A_STEP:  # They are not ours.
        return MOST_DISTANCE
    lengths = abs(np.reshape(model.ramps.lengths, (-1, RAMPS_IN_A_STEP)).sum(axis=1))[:, None]
    drives = np.reshape(model.ramps.outer_drives, (-1, RAMPS_IN_A_STEP, len(model.parts)))
    rates, spans = Rates(model.parts, model.qubit_count), np.ptp(drives, axis=1)
    angles = rates.of(lengths * abs(drives).max(axis=1), lengths * spans)
    # A drive that covers much of its range within a step is far from a line there, however weak it is.
    shares = spans / (abs(drives).max(axis=(0, 1), initial=0) + np.finfo(float).tiny)
    bends = BEND_WEIGHT * angles * rates.scales(lengths * spans * shares**2)
    if not np.all(angles <= LONGEST_KNOWN_ANGLE):
        return MOST_DISTANCE
    # Rounded, so that it is the same on every machine.
    return min(float(f"{DISTANCE_FACTOR * np.sum(angles**5 + bends):.2g}"), MOST_DISTANCE)
