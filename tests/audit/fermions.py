"""A driven chain of free fermions, whose exact evolution needs only one particle's."""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

import numpy as np
from scipy.integrate import solve_ivp

SPACING = 0.25  # Of the times that are read.


class Chain(NamedTuple):
    """H = Σ hop (XX + YY) / 2 + sin(frequency t) Σ field Z, from the start 0101..."""

    hops: list[float]
    fields: list[float]
    frequency: float

    @classmethod
    def drawn(cls, rng: Random, qubits: int) -> "Chain":
        hops = [rng.uniform(0.7, 1) for _ in range(qubits - 1)]
        return cls(hops, [(-1) ** at * rng.uniform(0.1, 0.5) for at in range(qubits)], rng.uniform(1, 3))

    def terms(self) -> Iterator[str]:
        yield from (f"{hop / 2} {p}{at} {p}{at + 1}" for at, hop in enumerate(self.hops) for p in "XY")
        yield "field = " + " + ".join(f"{field} Z{at}" for at, field in enumerate(self.fields))

    def request(self, end: float) -> dict:
        drive, bits = f"field = sin({self.frequency} * t)", "01" * (len(self.fields) // 2)
        return {"times": f"0:{end}:{SPACING}", "drive": drive, "start_bits": bits}

    def curves(self, end: float) -> dict[str, list[float]]:
        """Z on each qubit, at each of the times."""
        count, times = len(self.fields), np.arange(0, end + SPACING / 2, SPACING)
        hopping, field = np.diag(self.hops, 1) + np.diag(self.hops, -1), -2 * np.diag(self.fields)

        def slope(time: float, orbitals: np.ndarray) -> np.ndarray:
            energy = hopping + np.sin(self.frequency * time) * field
            return -1j * (energy @ orbitals.reshape(count, -1)).ravel()

        start = np.eye(count, dtype=complex)[:, 1::2].ravel()
        orbitals = solve_ivp(slope, (0, end), start, "DOP853", times, rtol=1e-13, atol=1e-14).y
        filling = (abs(orbitals.reshape(count, -1, len(times))) ** 2).sum(axis=1)
        return {f"Z{at}": (1 - 2 * filling[at]).tolist() for at in range(count)}
