"""Carrying an environment along the chain, on all stretches of it at once.

In canonical form the environments are known without any sweep: Λ² on the left, and 1 on the right. Truncation
spoils that guess, but an environment forgets where it started, usually within some dozens of sites. So the
chain is cut into *stretches*, and a *pass* crosses each of them from the guess. At the *boundary* where a
pass ends, its *mismatch* with what the next stretch assumed is measured. If that is more than the
*allowance*, the pass goes on, and so crosses the next stretch again:

    pass 0    ======> g-----> g-----> g----->      g   the guess
    pass 1            ======> ------> ------>      ->  a pass that may yet be replaced
    pass 2                            ------>      =>  a settled pass
    settle                    . . . . . . . .      .   word that the last pass stands

A stretch is *settled* once the one before it is, and their boundary is within the allowance. That word runs
along the chain from boundary to boundary with no arithmetic, and only then may its halves be read. If a state
does not forget, the settled pass does the crossing itself, which is the exact sweep. So is a sweep with no
allowance.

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
from bondchain.readout.steps import LEFT, Crossed, Outcome, Resting, StretchBoundary, SweepPass

STRETCH_SITES = 16
FEWEST_STRETCHES = 5  # On a shorter chain, the passes take as long as one exact sweep.
MOST_PASSES = 16  # A boundary starts no more before the settled one: 256 sites in which to forget.
FORGETTING = 0.8  # Passes are given up unless, after the first few, each shrinks the mismatch by this factor.
FREE_PASSES = 3

ALLOWED_SHARE = 0.03  # Of the weight that was discarded on each bond near the boundary,
LEAST_ALLOWANCE, MOST_ALLOWANCE = 1e-11, 3e-3  # but within these bounds.
FADING = 0.7  # In the mean of those weights, each bond counts this much less than the next nearer one.
SINGLE_PRECISION_ALLOWANCE = 3e-5  # From here on, a site that is stored in single precision is crossed in it.


def allowance(discarded: float) -> float:
    """The mismatch that a boundary may keep, where truncation has discarded this weight on each bond."""
    return min(max(ALLOWED_SHARE * discarded, LEAST_ALLOWANCE), MOST_ALLOWANCE)


class Shortcuts(Struct, frozen=True):
    """What a sweep may do to be quick. The default is nothing: the exact sweep."""

    least_guessed_bond: float = math.inf  # At a narrower boundary, a stretch waits for its true environment.
    single_precision: bool = False
    exact_boundaries: frozenset[int] = frozenset()  # At these it waits too, however wide they are.

    def may_guess(self, boundary: int, bond: int) -> bool:
        return bond >= self.least_guessed_bond and boundary not in self.exact_boundaries


class Sweep:
    """The steps that carry one of the two environments, at any layer.

    A boundary's steps live at the first site of the stretch that follows it.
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
        # A boundary is named by the site on its right, which the sweep from the right has just left.
        self._after_boundaries = {index for index in sites[1:] if (index + side) % STRETCH_SITES == 0}

    def first_pass(self, site: Site) -> SweepPass | None:
        """The pass that starts at this site without waiting for any other."""
        if site.index in self._after_boundaries:
            return SweepPass(self._side, None, is_settled=False) if self._guesses(site) else None
        is_first = self.sites and site.index == self.sites[0]
        return SweepPass(self._side, OUTERMOST, is_settled=True) if is_first else None

    def is_for_boundary(self, sweep_pass: SweepPass, resting: Resting) -> bool:
        return sweep_pass.is_at_boundary and self._stops_at_boundary(sweep_pass, resting.site)

    def is_next(self, sweep_pass: SweepPass, resting: Resting) -> bool:
        """Passes may overtake one another on their way, but they act in order."""
        if self.is_for_boundary(sweep_pass, resting):
            boundary = resting.boundaries[self._side]
            return sweep_pass.number == (boundary.passes_seen if boundary else 0)
        return sweep_pass.number == resting.crossed[self._side].passes

    def may_go_on(self, sweep_pass: SweepPass, resting: Resting) -> bool:
        """Can a step that began at an earlier site take in this one too?"""
        if resting.site.index in self._after_boundaries and self._stops_at_boundary(sweep_pass, resting.site):
            return False
        return sweep_pass.number == resting.crossed[self._side].passes

    def _stops_at_boundary(self, sweep_pass: SweepPass, site: Site) -> bool:
        """Where neither stretch guesses, the boundary has nothing to decide."""
        return sweep_pass.number > 0 or not sweep_pass.is_settled or self._guesses(site)

    def _guesses(self, site: Site) -> bool:
        return self._shortcuts.may_guess(site.index + self._side, site.tensor.shape[2 * self._side])

    def _guess(self, site: Site) -> Environment:
        pattern = site.tensor.pattern
        if self._side == LEFT:
            return environment.diagonal(site.schmidt**2, pattern.left_sizes)
        return environment.diagonal(np.ones(site.tensor.shape[2]), pattern.right_sizes)

    def cross(
        self, sweep_pass: SweepPass, sites: Sequence[Resting], threads: int
    ) -> tuple[Outcome, SweepPass]:
        """Take the pass over these sites. Also returns it as it is after the last."""
        discarded, widest_bond = sweep_pass.discarded, sweep_pass.widest_bond
        for resting in sites:
            discarded = FADING * discarded + (1 - FADING) * float(resting.site.discarded)
            widest_bond = max(widest_bond, resting.site.tensor.shape[2])
        if sweep_pass.is_settled and sweep_pass.environment is None:
            crossed, beyond = [replace(each.crossed[self._side], is_settled=True) for each in sites], None
        else:
            crossed, beyond = self._carry(sweep_pass, [resting.site for resting in sites], threads)

        last = sites[-1].site
        following = last.index + self.sites.step
        is_at_boundary = following in self._after_boundaries
        schmidt = last.schmidt if is_at_boundary and self._side != LEFT else None
        changes = {"is_at_boundary": is_at_boundary, "schmidt": schmidt, "widest_bond": widest_bond}
        sweep_pass = replace(sweep_pass, environment=beyond, discarded=discarded, **changes)
        # Word that a pass stands has gone straight from boundary to boundary.
        goes_on = following in self.sites and not (is_at_boundary and beyond is None)
        return Outcome([(following, sweep_pass)] if goes_on else [], crossed=crossed), sweep_pass

    def _carry(
        self, sweep_pass: SweepPass, sites: Sequence[Site], threads: int
    ) -> tuple[list[Crossed], Environment]:
        work, arrived = Contractions(), sweep_pass.environment or self._guess(sites[0])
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
            crossed.append(
                Crossed(sweep_pass.number + 1, sweep_pass.is_settled, kept_half, factors[closed], kept)
            )
            arrived = beyond
        return crossed, arrived

    def _is_crossed_in_single(self, site: Site) -> bool:
        is_allowed = self._shortcuts.single_precision and environment.is_single(site.tensor)
        return is_allowed and allowance(site.discarded) >= SINGLE_PRECISION_ALLOWANCE

    def join(self, sweep_pass: SweepPass, resting: Resting) -> Outcome:
        """The step at a boundary, for each pass that reaches it: must the next stretch be crossed again?"""
        site = resting.site
        boundary = resting.boundaries[self._side] or StretchBoundary(passes=int(self._guesses(site)))
        boundary = replace(boundary, passes_seen=boundary.passes_seen + 1)
        if sweep_pass.environment is not None:
            boundary = self._measure(boundary, site, sweep_pass.environment, sweep_pass)
        if sweep_pass.is_settled:
            return self._settle(site.index, boundary, sweep_pass)
        is_forgetting = boundary.mismatch <= boundary.first_mismatch * FORGETTING ** (
            boundary.passes - FREE_PASSES
        )
        if boundary.better is None or not (is_forgetting and 0 < boundary.passes < MOST_PASSES):
            return Outcome(boundary=boundary)
        again = SweepPass(self._side, boundary.better, is_settled=False, number=boundary.passes)
        boundary = replace(
            boundary, passes=boundary.passes + 1, assumed=boundary.better, better=None, mismatch=0.0
        )
        return Outcome([(site.index, again)], boundary=boundary)

    def _measure(
        self, boundary: StretchBoundary, site: Site, ended_with: Environment, sweep_pass: SweepPass
    ) -> StretchBoundary:
        """A left environment carries the weights of the bond's states. A right one is given them here."""
        mismatch = math.inf
        if boundary.passes:
            mismatch = environment.distance(
                boundary.assumed or self._guess(site), ended_with, sweep_pass.schmidt
            )
        return replace(
            boundary,
            better=None if mismatch <= allowance(sweep_pass.discarded) else ended_with,
            mismatch=mismatch,
            first_mismatch=mismatch if boundary.passes == 1 else boundary.first_mismatch,
            widest_bond=sweep_pass.widest_bond,
        )

    def _settle(self, index: int, boundary: StretchBoundary, sweep_pass: SweepPass) -> Outcome:
        stands = boundary.better is None
        onward = SweepPass(
            self._side,
            boundary.better,
            is_settled=True,
            number=boundary.passes,
            widest_bond=max(sweep_pass.widest_bond, boundary.widest_bond),
            worst_mismatch=max(sweep_pass.worst_mismatch, boundary.mismatch if stands else 0.0),
        )
        outcome = Outcome([(index, onward)], boundary=StretchBoundary(boundary.passes_seen))
        next_boundary = index + STRETCH_SITES * self.sites.step
        if stands and next_boundary in self._after_boundaries:
            outcome.moving_pieces.insert(0, (next_boundary, replace(onward, is_at_boundary=True)))
        return outcome
