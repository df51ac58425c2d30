"""The target's five jobs: quenches that grow to their bond, and then take a given number of layers at it."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from benchmarks.quenches import Gate, Quench

CUTOFF = 1e-14
BINS_PER_DECADE, DECADES = 20, 24  # Of the histogram in which Schmidt values are counted.
MIDDLE_BONDS = 8  # A job has grown once so many bonds in its middle are all at the cap.


class TargetJob(NamedTuple):
    kind: str
    qubits: int
    bond: int
    layers: int

    def quench(self, seed: int = 0) -> Quench:
        """It is cut from a longer one, since a Quench ends only after a whole round of steps."""
        whole = Quench(self.kind, self.qubits, self.bond, 2 * self.layers, seed)
        layers, first = in_layers(whole), (self.qubits - MIDDLE_BONDS) // 2
        grown = next(
            depth
            for depth, by_bond in enumerate(whole.modes_after_each(layers), 1)
            if min(map(bond_of, by_bond[first : first + MIDDLE_BONDS])) >= self.bond
        )
        return whole.with_steps(layers[: grown + self.layers])


TARGET = {
    "none": TargetJob("strong", 56, 4096, 60),
    "parity": TargetJob("ising", 80, 8192, 50),
    "one_charge": TargetJob("grid", 64, 16384, 50),
    "two_charges": TargetJob("hubbard", 120, 32768, 30),
    "largest": TargetJob("hubbard", 120, 65536, 10),
}


def bond_of(modes: np.ndarray) -> float:
    """How many Schmidt values the cutoff keeps. Each is a product with one of two factors from each mode."""
    counts = np.zeros(BINS_PER_DECADE * DECADES)  # By the logarithm of their weight.
    counts[0] = 1
    for shift in np.round(BINS_PER_DECADE * np.log10((1 - modes) / modes)).astype(int).clip(0):
        counts = counts + np.pad(counts, (shift, 0))[: len(counts)]
    weights = counts * 10 ** (-np.arange(len(counts)) / BINS_PER_DECADE)
    return counts[weights[::-1].cumsum()[::-1] > CUTOFF * weights.sum()].sum()


def in_layers(quench: Quench) -> list[list[Gate]]:
    """Each gate goes as early as it can, or joins the one before it on the same bond, as in the compiler."""
    layers, depths, last_bonds = defaultdict(list), np.zeros(quench.qubits, int), np.full(quench.qubits, -1)
    for gate in quench.gates:
        pair = slice(gate.left, gate.left + 2)
        depths[pair] = depths[pair].max() + (last_bonds[pair] != gate.left).any()
        last_bonds[pair] = gate.left
        layers[depths[gate.left]].append(gate)
    return [layers[depth] for depth in sorted(layers)]
