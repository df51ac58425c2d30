"""A second value for a long string, from a run in which ρ does not prefer short strings.

With weights, the cutoff takes the coherence of a long cat state from ρ, and a condition on as many qubits
from the string. So all caps agree. A *rival* comes from the first of these runs that works:

    without weights         for all strings at once, or else in the string's own light cone. It is void if
                            the cap cuts it, or if it loses any trace.
    with weights in part    only on the sites at which ρ is wide, where the cap may then cut. It is void if
                            half the cap or its lost trace may explain its gap to the first value.

If a string has lost a condition and has no rival, nothing is known of what that has done.
See journal/bugs/error-bars/a-cat-was-lost-beside-entangled-qubits.md.
"""

import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache

import numpy as np

from bondchain.circuit.dynamic.transfers import Layer
from bondchain.density.chain import LEAST_CUTOFF
from bondchain.density.meeting import (
    WEIGHT,
    DensitySettings,
    Means,
    SiteLetters,
    cone_of,
    means,
    unweighted_means,
)
from bondchain.errors import Outgrown
from bondchain.mps.gate import Truncation

CUTOFF = Truncation(1).cutoff  # At most. A raised one would take some of the trace, and so void the run.
UNWEIGHTED_ERROR = 100  # A rival may be off by so many times the root of that.
MARGIN = UNWEIGHTED_ERROR * CUTOFF**0.5
# On n sites, a lost weight moves a mean by at most its root times 2^(n/2). So far, that is within the above.
SAFE_REACH = 2 * math.log2(UNWEIGHTED_ERROR)
CAP_OF_CONE = 64  # A string's own run without weights is not worth more.
LEAST_WIDE, WIDE = 8, 32  # A bond of ρ is wide at the cap, within these limits.
STEADY_SHARE = 0.1  # Of a rival's gap.


class Rivals:
    def __init__(
        self,
        layers: list[Layer],
        ones: Sequence[bool],
        strings: list[SiteLetters],
        settings_at: Callable[[int], DensitySettings],
    ) -> None:
        self._layers, self._ones, self._strings, self._settings_at = layers, ones, strings, settings_at
        self._of_all = cache(lambda cap: self._unweighted(layers, strings, cap))
        self._in_own_cone = cache(
            lambda number: self._unweighted(self._cone(number), [strings[number]], CAP_OF_CONE)
        )

    def checked(self, found: Means, cap: int, number: int, value: float, error: float) -> tuple[float, float]:
        """A string's value and estimate. If its rival differs, that is given, and the estimate holds both."""
        own, rival = found.of_strings[number], None
        if not found.last_density.beyond_cap and (shared := self._of_all(4 * cap)):
            rival = shared[number]
        elif len(own.reach) > SAFE_REACH:
            if own.spared and (alone := self._in_own_cone(number)):
                rival = alone[0]
            elif (rival := self._partly_weighted(found, cap, number, error)) is None:
                return value, error + own.outsized
        if rival is not None and (gap := abs(rival - value)) > error + MARGIN:
            return min(max(rival, -1.0), 1.0), error + gap
        return value, error

    def _partly_weighted(self, found: Means, cap: int, number: int, error: float) -> float | None:
        """None if it is void, or not needed."""
        own, widest = found.of_strings[number], np.maximum(found.widths, np.append(found.widths[1:], 1))
        is_wide = widest >= min(max(cap, LEAST_WIDE), WIDE)
        narrow_count = len(own.reach) - (wide_count := int(is_wide[own.reach].sum()))
        # A condition on n qubits has the share 2^-n of a string. ρ may be blind even to its loss.
        has_room_for_one = narrow_count + SAFE_REACH > -math.log2(
            max(self._settings_at(cap).cutoff, LEAST_CUTOFF)
        )
        if narrow_count <= SAFE_REACH or not (own.outsized > error or (has_room_for_one and not own.is_cut)):
            return None
        layers, weights = self._cone(number), np.where(is_wide, WEIGHT, 1).tolist()

        def run(cap: int) -> tuple[float, float]:
            other = means(layers, self._ones, [self._strings[number]], self._settings(cap), weights)
            return other.of_strings[0].value, other.lost_trace

        with suppress(Outgrown):
            rival, lost_trace = run(larger := max(cap, WIDE))
            if (gap := abs(rival - own.value)) <= error + MARGIN:
                return rival if wide_count <= narrow_count else None  # A cat may hide on the wide sites.
            if lost_trace < STEADY_SHARE * gap and abs(rival - run(larger // 2)[0]) < STEADY_SHARE * gap:
                return rival
        return None

    def _unweighted(self, layers: list[Layer], strings: list[SiteLetters], cap: int) -> list[float] | None:
        with suppress(Outgrown):
            return unweighted_means(layers, self._ones, strings, self._settings(cap))
        return None

    def _cone(self, number: int) -> list[Layer]:
        """What the cap cuts in the cones of other strings says nothing of this one."""
        return cone_of(self._layers, self._strings[number])

    def _settings(self, cap: int) -> DensitySettings:
        settings = self._settings_at(cap)
        return settings._replace(cutoff=min(settings.cutoff, CUTOFF))
