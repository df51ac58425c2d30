"""Carrying an environment along the chain, on all stretches of it at once.

In canonical form the environments are known without any sweep: Λ² on the left, and 1 on the right. Truncation
spoils that guess, but an environment forgets where it started, usually within some dozens of sites. So the
chain is cut into *stretches*, and a *wave* crosses each of them from the guess. At the *seam* where a wave
ends, its *mismatch* with what the next stretch assumed is measured. If that is more than the *allowance*, the
wave goes on, and the next stretch has a second *pass*:

    pass 0    ======> g-----> g-----> g----->      g   the guess
    pass 1            ======> ------> ------>      ->  a pass that may yet be replaced
    pass 2                            ------>      =>  a settled pass
    settle                    . . . . . . . .      .   word that the last pass stands

A stretch is *settled* once the one before it is, and their seam is within the allowance. That word runs along
the chain from seam to seam with no arithmetic, and only then do lanes get their halves. If a state does not
forget, the settled wave does the crossing itself, which is the exact sweep. So is a sweep with no allowance.

Stretches follow from site numbers, and every decision from the sites' values, so bits follow from no layout.
The figures behind the constants are in journal/stretches.md.
"""

import math
from collections.abc import Callable, Container

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps import environment
from bondchain.mps.environment import Environment
from bondchain.mps.site import Array, Site
from bondchain.mps.steps import Crossed, Kind, Piece, Purpose, Seam, Step, Wave

STRETCH_SITES = 16
FEWEST_STRETCHES = 5  # On a shorter chain, the passes take as long as one exact sweep.
MOST_WAVES = 16  # A seam sends no more before the settled one: 256 sites in which to forget.
FORGETTING = 0.8  # Passes are given up unless, after the first few, each shrinks the mismatch by this factor.
FREE_PASSES = 3

ALLOWED_SHARE = 0.03  # Of the weight that was discarded on each bond near the seam,
LEAST_ALLOWANCE, MOST_ALLOWANCE = 1e-11, 3e-3  # but within these bounds.
FADING = 0.7  # In the mean of those weights, each bond counts this much less than the next nearer one.
SINGLE_PRECISION_ALLOWANCE = 3e-5  # From here on, a site that is stored in single precision is crossed in it.


def allowance(discarded: float) -> float:
    """The mismatch that a seam may keep, where truncation has discarded this weight on each bond."""
    return min(max(ALLOWED_SHARE * discarded, LEAST_ALLOWANCE), MOST_ALLOWANCE)


class Shortcuts(Struct, frozen=True):
    """What a sweep may do to be quick. The default is nothing: the exact sweep."""

    least_guessed_bond: float = math.inf  # At a narrower seam, a stretch waits for its true environment.
    single_precision: bool = False
    exact_seams: frozenset[int] = frozenset()  # At these it waits too, however wide they are.

    def may_guess(self, seam: int, bond: int) -> bool:
        return bond >= self.least_guessed_bond and seam not in self.exact_seams


class Sweep:
    """The steps that carry one of the two environments, at any layer."""

    def __init__(
        self,
        purpose: Purpose,
        sites: range,
        shortcuts: Shortcuts,
        cut_bonds: Container[int],
        hand_over: Callable[[int, int, int, Crossed], list[Piece]],
        finish: Callable[[int, int, Wave], list[Piece]],
    ) -> None:
        """`sites` are in the order of crossing, from one end of the chain.

        `hand_over(layer, site, slot, crossed)` gets each site when it is settled, and `finish(layer, site,
        wave)` the settled wave after the last site.
        """
        self.sites, self._purpose, self._shortcuts, self._cut_bonds = sites, purpose, shortcuts, cut_bonds
        self._hand_over, self._finish = hand_over, finish
        self._is_left = sites.step > 0
        self._kind = Kind.LEFT if self._is_left else Kind.RIGHT
        self._seam_kind = Kind.LEFT_SEAM if self._is_left else Kind.RIGHT_SEAM
        # A seam is named by the site on its right, which has its Schmidt values, and its steps live there.
        self._seams = {index for index in sites if index % STRETCH_SITES == 0 and index - 1 in sites}

    def begin(self, layer: int, site: Site, basis: Array | None) -> list[Piece]:
        index = site.index
        if index not in self.sites:
            return []
        pieces = [
            self._to_site(layer, index, 0, Crossed(site.tensor, site.schmidt, float(site.discarded), basis))
        ]
        if index == self.sites[0]:
            pieces.append(self._to_site(layer, index, 0, Wave({(0, 0): np.ones((1, 1), complex)}, True)))
        if index in self._seams:
            seam = Seam(site.schmidt, environment.sectors(site.tensor.pattern.left_sizes))
            if self._shortcuts.may_guess(index, len(site.schmidt)):
                guess = site.schmidt**2 if self._is_left else np.ones(len(site.schmidt))
                seam, wave = self._start_pass(layer, index, seam, environment.diagonal(guess, seam.sizes))
                pieces.append(wave)
            pieces.append(self._to_seam(layer, index, 0, seam))
        return pieces

    def cross(self, at: Piece, site: Crossed, wave: Wave, threads: int) -> list[Piece]:
        """The step at one site: cross it if the wave has an environment, and send the wave on."""
        layer, index, passes = at.layer, at.site, at.step.number
        beyond = None
        if wave.environment is not None:
            site, beyond = self._carry(index, site, wave.environment, threads)
        discarded = FADING * wave.discarded + (1 - FADING) * site.discarded
        widest_bond = max(wave.widest_bond, site.tensor.shape[2])
        wave = Wave(beyond, wave.is_settled, wave.number, discarded, widest_bond, wave.worst_mismatch)

        if wave.is_settled:
            pieces = self._hand_over(layer, index, int(not self._is_left), site)
        else:
            pieces = [self._to_site(layer, index, passes + 1, site)]
        if index == self.sites[-1]:
            pieces += self._finish(layer, index, wave) if wave.is_settled else ()
        elif (bond := index + self._is_left) not in self._seams:
            pieces.append(self._to_site(layer, index + self.sites.step, passes, wave))
        elif beyond is not None:  # Word that a pass stands has gone straight from seam to seam.
            pieces.append(self._to_seam(layer, bond, wave.number, wave))
        return pieces

    def _carry(
        self, index: int, site: Crossed, arrived: Environment, threads: int
    ) -> tuple[Crossed, Environment]:
        precision = np.dtype(complex)
        if self._shortcuts.single_precision and allowance(site.discarded) >= SINGLE_PRECISION_ALLOWANCE:
            precision = site.tensor.data.dtype
        arrived = {key: block.astype(precision, copy=False) for key, block in arrived.items()}
        cross = environment.cross_from_left if self._is_left else environment.cross_from_right
        half, beyond = cross(arrived, site.tensor, threads)
        on_right_bond = beyond if self._is_left else arrived
        factor = environment.rescale(beyond)
        kept = on_right_bond if index in self._cut_bonds else {}
        return replace(site, half=half, factor=factor, on_right_bond=kept), beyond

    def join(self, at: Piece, seam: Seam, wave: Wave) -> list[Piece]:
        """The step at a seam, for each wave that reaches it: must the next stretch be crossed again?"""
        layer, index = at.layer, at.site
        if wave.environment is not None:
            seam = self._measure(seam, wave.environment, wave)
        if wave.is_settled:
            return self._settle(layer, index, seam, wave)
        pieces = []
        if 0 < seam.waves_sent < MOST_WAVES:
            is_forgetting = seam.mismatch <= seam.first_mismatch * FORGETTING ** (seam.passes - FREE_PASSES)
            if seam.better is not None and is_forgetting:
                seam, onward = self._start_pass(layer, index, seam, seam.better)
                pieces.append(onward)
            else:
                pieces += self._to_next_seam(layer, index, Wave(None, False, seam.waves_sent))
                seam = replace(seam, waves_sent=seam.waves_sent + 1)
        return [*pieces, self._to_seam(layer, index, at.step.number + 1, seam)]

    def _measure(self, seam: Seam, ended_with: Environment, wave: Wave) -> Seam:
        """A left environment carries the weights of the bond's states. A right one is given them here."""
        mismatch = math.inf
        if seam.assumed is not None:
            pair = [seam.assumed, ended_with]
            if not self._is_left:
                pair = [environment.weighted(each, seam.schmidt, seam.sizes) for each in pair]
            mismatch = environment.distance(*pair)
        return replace(
            seam,
            better=None if mismatch <= allowance(wave.discarded) else ended_with,
            mismatch=mismatch,
            first_mismatch=mismatch if seam.passes == 1 else seam.first_mismatch,
            widest_bond=wave.widest_bond,
        )

    def _start_pass(self, layer: int, index: int, seam: Seam, start: Environment) -> tuple[Seam, Piece]:
        wave = self._to_site(layer, self._first_site(index), seam.passes, Wave(start, False, seam.waves_sent))
        counts = {"passes": seam.passes + 1, "waves_sent": seam.waves_sent + 1}
        return replace(seam, assumed=start, better=None, mismatch=0.0, **counts), wave

    def _settle(self, layer: int, index: int, seam: Seam, wave: Wave) -> list[Piece]:
        stands = seam.better is None
        onward = Wave(
            seam.better,
            is_settled=True,
            number=seam.waves_sent,
            widest_bond=max(wave.widest_bond, seam.widest_bond),
            worst_mismatch=max(wave.worst_mismatch, seam.mismatch if stands else 0.0),
        )
        ahead = self._to_next_seam(layer, index, onward) if stands else []
        return [*ahead, self._to_site(layer, self._first_site(index), seam.passes, onward)]

    def _first_site(self, seam: int) -> int:
        """Of the stretch that begins at this seam."""
        return seam if self._is_left else seam - 1

    def _to_site(self, layer: int, index: int, passes: int, payload: Crossed | Wave) -> Piece:
        slot = 1 if isinstance(payload, Wave) else 0
        return Piece(layer, index, Step(self._purpose, self._kind, passes), slot, payload)

    def _to_seam(self, layer: int, index: int, waves: int, payload: Seam | Wave) -> Piece:
        slot = 1 if isinstance(payload, Wave) else 0
        return Piece(layer, index, Step(self._purpose, self._seam_kind, waves), slot, payload)

    def _to_next_seam(self, layer: int, index: int, wave: Wave) -> list[Piece]:
        following = index + STRETCH_SITES * self.sites.step
        return [self._to_seam(layer, following, wave.number, wave)] if following in self._seams else []
