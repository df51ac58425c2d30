"""What one bond cap has discarded near a Pauli string, and what may have travelled to it from further away.

    layer                 . . . . . . . * . . . . . . .      *  a bond that discards much
      |                   . . . . . x x * x x . . . . .      x  qubits to which that loss is carried
      v                   . . . x x x x * x x x x . . .

Each bond sums the shares ε that its gates discard, which is its *weight*, and their roots √ε, which is its
*amplitude*. A string feels the bonds inside it in full, and others less the further away they are (`Nearby`).

That is not enough. Where a weak link stops a flow of particles, nothing is discarded downstream, and yet all
is wrong there. So each loss is also `Carried` along the chain, as fast as the gates can carry anything.

Nor is that enough. A loss takes weight at once from whatever it is correlated with, however far away. That
shows as a *reweighting* (readout/point.py), which is carried in the same way.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.readout.point import SITE_TOTALS, Probes, unpack

WEIGHT_REACH = 4.0  # A bond's discarded weight counts e times less for a string so many bonds away.


@cache
def _fading(reach: float) -> Array:
    """By distance. Further bonds count for less than 1e-10."""
    return np.asarray(np.exp(-np.arange(int(24 * reach) + 1) / reach))


class Nearby:
    """Sums a number over the bonds near a string: those inside it in full, and others less if far away."""

    def __init__(self, by_bond: Array, reach: float = WEIGHT_REACH) -> None:
        count, padded = len(by_bond) + 1, np.zeros(len(by_bond) + 2)
        padded[1:-1], kernel = by_bond, _fading(reach)[:count]
        self._to_the_left = np.convolve(padded[:-1], kernel)[:count]  # Each is by qubit.
        self._to_the_right = np.convolve(padded[:0:-1], kernel)[:count][::-1]
        self._running = padded[:-1].cumsum()

    def of(self, first: Array, last: Array) -> Array:
        """For the strings that begin and end on these qubits."""
        inside = self._running[last] - self._running[first]
        return np.asarray(self._to_the_left[first] + inside + self._to_the_right[last])

    def within(self, distance: int, first: Array, last: Array) -> Array:
        """The same, but the bonds up to this distance from a string count in full."""
        return self.of(np.maximum(first - distance, 0), np.minimum(last + distance, len(self._running) - 1))


@dataclass(frozen=True)
class Carried:
    """The same sum, or what has been carried to an end of the string if that is more."""

    nearby: Nearby
    by_qubit: Array

    def of(self, first: Array, last: Array) -> Array:
        at_ends = np.maximum(self.by_qubit[first], self.by_qubit[last])
        return np.asarray(np.maximum(self.nearby.of(first, last), at_ends))


@dataclass(frozen=True)
class Losses:
    """Of one cap, up to one point in time."""

    weight: Carried
    fourth_powers: Carried  # Of the amplitudes. In this sum, one bond that loses much outweighs many others.
    reweighted: Array  # By qubit: weight that has moved at its gates, and that no loss nearby accounts for.

    def amplitude(self, first: Array, last: Array) -> Array:
        """About the largest amplitude of any bond from which an error can have reached these strings."""
        return np.asarray(self.fourth_powers.of(first, last) ** 0.25)


def losses_over_time(history: Sequence[Probes]) -> list[Losses]:
    amplitudes = [unpack(probes.discarded_amplitudes) for probes in history]
    weights = _carry(history, (unpack(probes.discarded_weights) for probes in history), WEIGHT_REACH)
    # With a quarter of the reach, the fourth root of their sum fades with distance just as the weight does.
    fourth_powers = _carry(history, (each**4 for each in amplitudes), WEIGHT_REACH / 4)
    return list(map(Losses, weights, fourth_powers, _carry_reweighting(history)))


def _carry_reweighting(history: Sequence[Probes]) -> Iterator[Array]:
    """Gates can take a qubit away from the bond at which its branch was seen to lose weight."""
    by_qubit, travelled = np.zeros(1), 0
    for probes in history:
        by_qubit = np.maximum(by_qubit, unexplained(site_total(probes, "reweighted"), probes))
        by_qubit, travelled = spread(by_qubit, probes.travelled - travelled), probes.travelled
        yield by_qubit


def unexplained(reweighting: Array, probes: Probes) -> Array:
    """By qubit: how much of this reweighting is the work of truncations far away.

    It is no more than was discarded at all, in that part of the chain with which the qubit can be correlated.
    A saved state may have been correlated from end to end.
    """
    weight, qubits = Nearby(unpack(probes.discarded_weights)), np.arange(len(reweighting))
    reweighting = np.maximum(reweighting, np.append(reweighting[1:], 0))  # A site has only its left bond's.
    is_continued = site_total(probes, "inherited_amplitude").any()
    most = weight.within(len(qubits) if is_continued else 2 * probes.travelled, qubits, qubits)
    return np.asarray(np.maximum(np.minimum(reweighting, most) - weight.of(qubits, qubits), 0))


def site_total(probes: Probes, name: str) -> Array:
    """One of SITE_TOTALS, by qubit."""
    return np.asarray(unpack(probes.site_totals).reshape(len(SITE_TOTALS), -1)[SITE_TOTALS.index(name)])


def _carry(history: Sequence[Probes], totals: Iterable[Array], reach: float) -> Iterator[Carried]:
    """Between two points, each qubit takes over the largest loss within the distance that errors can travel.

    What was discarded in between is taken to have gone at the start. On a uniform chain nothing changes.
    """
    by_qubit, before, travelled = np.zeros(1), np.zeros(1), 0
    for probes, total in zip(history, totals, strict=True):
        qubits = np.arange(len(total) + 1)
        new = Nearby(np.maximum(total - before, 0), reach).of(qubits, qubits)
        by_qubit = spread(by_qubit + new, probes.travelled - travelled)
        before, travelled = total, probes.travelled
        yield Carried(Nearby(total, reach), by_qubit)


def spread(by_qubit: Array, distance: int) -> Array:
    """For each qubit, the largest entry within this distance of it."""
    widest, reached, distance = by_qubit, 0, min(distance, len(by_qubit) - 1)
    while reached < distance:
        shift = min(reached + 1, distance - reached)  # Each round doubles the distance that is covered.
        padded = np.concatenate([edge := np.zeros(shift, widest.dtype), widest, edge])  # `pad` is far slower.
        widest = np.maximum(widest, np.maximum(padded[: -2 * shift], padded[2 * shift :]))
        reached += shift
    return widest


def largest_between(numbers: Array, starts: Array, stops: Array) -> Array:
    """The largest of each of these slices, or 0 for an empty one."""
    found, length, largest = (
        np.zeros(len(starts)),
        1,
        numbers,
    )  # Entry i is the largest of `length` from i on.
    while (fits := stops - starts >= length).any():
        found[fits] = np.maximum(largest[starts[fits]], largest[stops[fits] - length])
        largest, length = np.maximum(largest[:-length], largest[length:]), 2 * length
    return found
