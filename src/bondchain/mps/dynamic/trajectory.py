"""The random numbers of a shot, and the other shots that can go along with it.

Shots that draw the same outcomes have the same state, to the last bit. So one shot is run with a *company* of
others. At each draw, those whose own random numbers give another outcome part from it. They are a company of
their own, which is run later. Whoever is left at the end has been run for nothing more than those numbers.
Shots that agree in every outcome never part, so each distinct trajectory is run once.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from hashlib import blake2b
from itertools import accumulate
from struct import unpack
from typing import NamedTuple

import numpy as np
from msgspec import Struct, UnsetType

from bondchain.mps.tensor import Array

_FINEST = 2.0**-53  # A random number is a whole multiple of this: the first 53 bits of a hash of 64.


Span = tuple[float, float]  # The random numbers that give an outcome in every state. Their starts ascend.


class Company(Struct):
    shots: list[int] = []  # They have so far drawn what the trajectory's own shot has.
    parted: list[list[int]] = []  # For each draw and each other outcome, the shots that left with it.


class Trajectory(NamedTuple):
    """What decides a dynamic program's outcomes."""

    seed: int = 0
    number: int = 0
    places: tuple[int, ...] = ()  # As in the program's header.
    company: Company | None = None  # Drawing changes it.

    @property
    def shots(self) -> list[int]:
        return [self.number, *(self.company.shots if self.company else ())]

    def draw(self, weights: Sequence[float], layer: int, bond: int, action: int) -> int:
        """The outcome of the action with this position in a gate's recipe.

        One of weight 0 is never drawn, unless all are such.
        """
        *edges, total = accumulate(weights)
        digest = blake2b(self._text(layer, bond, action) % self.number, digest_size=8).digest()
        outcome = bisect_right(edges, (int.from_bytes(digest) >> 11) * _FINEST * total)
        if (company := self.company) and company.shots and weights.count(0.0) < len(edges):
            by_outcome = defaultdict[int, list[int]](list)
            hashes = unpack(f">{len(company.shots)}Q", self._hashes(company.shots, layer, bond, action))
            for shot, own in zip(company.shots, hashes, strict=True):
                by_outcome[bisect_right(edges, (own >> 11) * _FINEST * total)].append(shot)
            company.shots = by_outcome.pop(outcome, [])
            company.parted += by_outcome.values()
        return outcome

    def draw_if_sure(self, spans: Sequence[Span], layer: int, bond: int, action: int) -> int | None:
        """As `draw`, if the random number of every shot lies in the span of one outcome. Otherwise None."""
        shots, by_outcome = self.shots, defaultdict[int, list[int]](list)
        for shot, own in zip(
            shots, unpack(f">{len(shots)}Q", self._hashes(shots, layer, bond, action)), strict=True
        ):
            outcome = bisect_right(spans, (number := (own >> 11) * _FINEST, 1.0)) - 1
            if outcome < 0 or number >= spans[outcome][1]:
                return None
            by_outcome[outcome].append(shot)
        (outcome, along), *others = by_outcome.items()
        if self.company:
            self.company.shots = along[1:]
            self.company.parted += [each for _, each in others]
        return outcome

    def sampling_chances(self, shots: Sequence[int], layer: int, sites: Sequence[int]) -> Array:
        """[site, shot]: numbers from 0 to below 1, for each shot's one sample of the state at this layer."""
        hashes = b"".join(self._hashes(shots, layer, site, action=-1) for site in sites)
        return np.asarray((np.frombuffer(hashes, ">u8") >> 11) * _FINEST).reshape(len(sites), len(shots))

    def _hashes(self, shots: Sequence[int], layer: int, site: int, action: int) -> bytes:
        text = self._text(layer, site, action)
        return b"".join([blake2b(text % shot, digest_size=8).digest() for shot in shots])

    def _text(self, layer: int, site: int, action: int) -> bytes:
        """With a gap for the shot's number."""
        return b"%x %%x %x %x %x" % (self.seed, layer, self.places[site] if self.places else site, action)


def seed_of_draws(seed: int | None, start_digest: str | UnsetType) -> int:
    """The start state enters it, or a trajectory that is continued would use its random numbers again."""
    if not start_digest:
        return seed or 0
    return int.from_bytes(blake2b(f"{seed or 0:x} {start_digest}".encode(), digest_size=8).digest())
