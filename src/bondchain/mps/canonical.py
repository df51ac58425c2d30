"""Is a start state a state at all, and near enough to right-canonical form for gates to truncate it rightly?

With tensors B and Schmidt values Λ, that form is two conditions on each site:

    Σ_s B_s B_s† = 1                  Σ_s B_s† Λ² B_s = Λ'², where Λ' belongs to the next bond

Forming these products would take as long as a layer of gates. So each side is applied to one fixed vector of
scrambled phases, a *probe*, which takes one pass over the tensor and shows about the norm of the difference.

Truncation bends the form, and a state that a run saved must be able to go on. So a state may stray in
proportion to the truncation that it declares. Whatever it declares, no two neighbours may multiply to zero.
Warm gates meet the second condition only nearly, even where they discard nothing, so it has more room.
"""

import math
from typing import NamedTuple

import numpy as np

from bondchain.errors import BadInput
from bondchain.mps.fidelity import pessimistic_log_of
from bondchain.mps.site import Array, Site

CANONICAL_FIX = (
    "give the folder that a run saved, unchanged; or normalise your state and bring it to right-canonical "
    "form, with each bond's Schmidt values, as docs/formats.md describes."
)
EXACT_TOLERANCE = 1e-3  # For a state that declares no truncation.
TOLERANCE_PER_AMPLITUDE = 10.0  # Saved states stray far less: see journal/wiped-out-states.md.
WARM_TOLERANCE = 0.05  # Warm gates have left up to 0.017.
LEAST_OVERLAP = 1e-7  # A sound pair has about 1, and falls below this by chance once in some 1e12 bonds.


class _BondEnd(NamedTuple):
    """What one site says about one of its bonds."""

    weighted_probe: Array  # The bond's Λ² times the probe, as this site has it.
    sketch: Array  # The site's tensor, with its other two legs summed against a probe.


class FormCheck:
    """Takes the sites in any order, and keeps only a few vectors for each bond that still lacks a site."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._open_bonds: dict[int, _BondEnd] = {}  # By the site on their right.
        self._worst_stray, self._worst_site, self._log_fidelity = 0.0, 0, 0.0
        self._empty_bonds: list[int] = []

    def add(self, site: Site) -> None:
        (a, _, b), tensor = site.tensor.shape, site.tensor.dense()
        weights, rows = site.schmidt**2, tensor.reshape(a, 2 * b)
        weighted = site.schmidt[:, None, None] * tensor
        wide, tall = weighted.reshape(a, 2 * b), weighted.reshape(2 * a, b)
        self._note_stray(site.index, wide @ _adjoint_times(wide, _probe(a)) - weights * _probe(a))
        self._meet(site.index, _BondEnd(weights * _probe(a), rows @ _probe(2 * b)))
        self._meet(site.index + 1, _BondEnd(_adjoint_times(tall, tall @ _probe(b)), _probe(2 * a, 1) @ tall))
        self._log_fidelity += pessimistic_log_of(site)

    def finish(self) -> None:
        if self._empty_bonds:
            right = min(self._empty_bonds)
            raise BadInput(
                f"{self._name} has norm 0: the tensors of sites {right - 1} and {right} multiply to nothing.",
                "repeat the run that saved it with a larger bond cap, or check it against docs/formats.md.",
            )
        if self._worst_stray > EXACT_TOLERANCE + TOLERANCE_PER_AMPLITUDE * math.sqrt(-self._log_fidelity):
            raise BadInput(
                f"{self._name} is far from right-canonical form: at site {self._worst_site} it is off by "
                f"{self._worst_stray:.2g}, so gates would keep the wrong part of it.",
                CANONICAL_FIX,
            )

    def _meet(self, right_site: int, end: _BondEnd) -> None:
        other = self._open_bonds.pop(right_site, None)
        if other is None:
            self._open_bonds[right_site] = end
        elif len(other.sketch) == len(end.sketch):  # Bonds that do not fit are state.ChainCheck's to report.
            self._note_stray(right_site, end.weighted_probe - other.weighted_probe, WARM_TOLERANCE)
            if abs(end.sketch @ other.sketch) < LEAST_OVERLAP:
                self._empty_bonds.append(right_site)

    def _note_stray(self, index: int, difference: Array, allowed: float = 0.0) -> None:
        if (stray := float(np.linalg.norm(difference)) - allowed) > self._worst_stray:
            self._worst_stray, self._worst_site = stray, index


def _adjoint_times(matrix: Array, vector: Array) -> Array:
    return np.asarray((vector.conj() @ matrix).conj())


def _probe(length: int, variant: int = 0) -> Array:
    """Phases that grow with the square of the index, at an irrational rate: no state is shaped like that."""
    return np.asarray(np.exp(1j * math.sqrt(2 + variant) * np.arange(length) ** 2))
