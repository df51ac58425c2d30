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
the chain from seam to seam with no arithmetic, and only then may its halves be read. If a state does not
forget, the settled wave does the crossing itself, which is the exact sweep. So is a sweep with no allowance.

Stretches follow from site numbers, and every decision from the sites' values, so bits follow from no layout.
The figures behind the constants are in journal/readout/stretches.md.
"""

import math
from collections.abc import Container, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.readout import environment
from bondchain.readout.environment import OUTERMOST, Contractions, Environment, Operand
from bondchain.readout.steps import LEFT, Crossed, Outcome, Resting, Seam, Wave

STRETCH_SITES = 16
FEWEST_STRETCHES = 5  # On a shorter chain, the passes take as long as one exact sweep.
MOST_WAVES = 16  # A seam starts no more before the settled one: 256 sites in which to forget.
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
    """The steps that carry one of the two environments, at any layer.

    A seam's steps live at the first site of the stretch that follows it.
    """

    def __init__(
        self,
        side: int,
        sites: range,
        shortcuts: Shortcuts,
        read_sites: Container[int],
        cut_bonds: Container[int],
    ) -> None:
        """`sites` are in the order of crossing, from one end of the chain."""
        self.sites, self._side, self._shortcuts = sites, side, shortcuts
        self._read_sites, self._cut_bonds = read_sites, cut_bonds
        # A seam is named by the site on its right, which the sweep from the right has just left.
        self._after_seams = {index for index in sites[1:] if (index + side) % STRETCH_SITES == 0}

    def first_wave(self, site: Site) -> Wave | None:
        """The wave that starts at this site without waiting for any other."""
        if site.index in self._after_seams:
            return Wave(self._side, None, is_settled=False) if self._guesses(site) else None
        is_first = self.sites and site.index == self.sites[0]
        return Wave(self._side, OUTERMOST, is_settled=True) if is_first else None

    def is_for_seam(self, wave: Wave, resting: Resting) -> bool:
        return wave.is_at_seam and self._stops_at_seam(wave, resting.site)

    def is_next(self, wave: Wave, resting: Resting) -> bool:
        """Waves may overtake one another on their way, but they act in order."""
        if self.is_for_seam(wave, resting):
            seam = resting.seams[self._side]
            return wave.number == (seam.waves_seen if seam else 0)
        return wave.number == resting.crossed[self._side].passes

    def may_go_on(self, wave: Wave, resting: Resting) -> bool:
        """Can a step that began at an earlier site take in this one too?"""
        if resting.site.index in self._after_seams and self._stops_at_seam(wave, resting.site):
            return False
        return wave.number == resting.crossed[self._side].passes

    def _stops_at_seam(self, wave: Wave, site: Site) -> bool:
        """Where neither stretch guesses, the seam has nothing to decide."""
        return wave.number > 0 or not wave.is_settled or self._guesses(site)

    def _guesses(self, site: Site) -> bool:
        return self._shortcuts.may_guess(site.index + self._side, site.tensor.shape[2 * self._side])

    def _guess(self, site: Site) -> Environment:
        pattern = site.tensor.pattern
        if self._side == LEFT:
            return environment.diagonal(site.schmidt**2, pattern.left_sizes)
        return environment.diagonal(np.ones(site.tensor.shape[2]), pattern.right_sizes)

    def cross(self, wave: Wave, sites: Sequence[Resting], threads: int) -> tuple[Outcome, Wave]:
        """Take the wave over these sites. Also returns it as it is after the last."""
        discarded, widest_bond = wave.discarded, wave.widest_bond
        for resting in sites:
            discarded = FADING * discarded + (1 - FADING) * float(resting.site.discarded)
            widest_bond = max(widest_bond, resting.site.tensor.shape[2])
        if wave.is_settled and wave.environment is None:
            crossed, beyond = [replace(each.crossed[self._side], is_settled=True) for each in sites], None
        else:
            crossed, beyond = self._carry(wave, [resting.site for resting in sites], threads)

        last = sites[-1].site
        following = last.index + self.sites.step
        is_at_seam = following in self._after_seams
        schmidt = last.schmidt if is_at_seam and self._side != LEFT else None
        changes = {"is_at_seam": is_at_seam, "schmidt": schmidt, "widest_bond": widest_bond}
        wave = replace(wave, environment=beyond, discarded=discarded, **changes)
        # Word that a pass stands has gone straight from seam to seam.
        goes_on = following in self.sites and not (is_at_seam and beyond is None)
        return Outcome([(following, wave)] if goes_on else [], crossed=crossed), wave

    def _carry(self, wave: Wave, sites: Sequence[Site], threads: int) -> tuple[list[Crossed], Environment]:
        work, arrived = Contractions(), wave.environment or self._guess(sites[0])
        carried: Operand = arrived
        numbers = []
        for site in sites:
            work.is_single, tensor = self._is_crossed_in_single(site), site.tensor
            if self._side == LEFT:
                half = work.left_half(carried, tensor)
                carried = work.close_left(half, tensor, rescale=True)
            else:
                half = work.right_half(tensor, carried)
                carried = work.close_right(half, tensor, rescale=True)
            numbers.append((half, carried))

        results, crossed = work.run(threads), []
        factors = results.numbers[:, 0, 0].real.tolist()
        for site, (half, closed) in zip(sites, numbers, strict=True):
            beyond = results.tensor(closed)
            kept_half = results.tensor(half) if site.index in self._read_sites else None
            on_right_bond = beyond if self._side == LEFT else arrived
            kept = on_right_bond if site.index in self._cut_bonds else None
            crossed.append(Crossed(wave.number + 1, wave.is_settled, kept_half, factors[closed], kept))
            arrived = beyond
        return crossed, arrived

    def _is_crossed_in_single(self, site: Site) -> bool:
        is_allowed = self._shortcuts.single_precision and environment.is_single(site.tensor)
        return is_allowed and allowance(site.discarded) >= SINGLE_PRECISION_ALLOWANCE

    def join(self, wave: Wave, resting: Resting) -> Outcome:
        """The step at a seam, for each wave that reaches it: must the next stretch be crossed again?"""
        site = resting.site
        seam = resting.seams[self._side] or Seam(passes=int(self._guesses(site)))
        seam = replace(seam, waves_seen=seam.waves_seen + 1)
        if wave.environment is not None:
            seam = self._measure(seam, site, wave.environment, wave)
        if wave.is_settled:
            return self._settle(site.index, seam, wave)
        is_forgetting = seam.mismatch <= seam.first_mismatch * FORGETTING ** (seam.passes - FREE_PASSES)
        if seam.better is None or not (is_forgetting and 0 < seam.passes < MOST_WAVES):
            return Outcome(seam=seam)
        again = Wave(self._side, seam.better, is_settled=False, number=seam.passes)
        seam = replace(seam, passes=seam.passes + 1, assumed=seam.better, better=None, mismatch=0.0)
        return Outcome([(site.index, again)], seam=seam)

    def _measure(self, seam: Seam, site: Site, ended_with: Environment, wave: Wave) -> Seam:
        """A left environment carries the weights of the bond's states. A right one is given them here."""
        mismatch = math.inf
        if seam.passes:
            mismatch = environment.distance(seam.assumed or self._guess(site), ended_with, wave.schmidt)
        return replace(
            seam,
            better=None if mismatch <= allowance(wave.discarded) else ended_with,
            mismatch=mismatch,
            first_mismatch=mismatch if seam.passes == 1 else seam.first_mismatch,
            widest_bond=wave.widest_bond,
        )

    def _settle(self, index: int, seam: Seam, wave: Wave) -> Outcome:
        stands = seam.better is None
        onward = Wave(
            self._side,
            seam.better,
            is_settled=True,
            number=seam.passes,
            widest_bond=max(wave.widest_bond, seam.widest_bond),
            worst_mismatch=max(wave.worst_mismatch, seam.mismatch if stands else 0.0),
        )
        outcome = Outcome([(index, onward)], seam=Seam(seam.waves_seen))
        next_seam = index + STRETCH_SITES * self.sites.step
        if stands and next_seam in self._after_seams:
            outcome.walkers.insert(0, (next_seam, replace(onward, is_at_seam=True)))
        return outcome
