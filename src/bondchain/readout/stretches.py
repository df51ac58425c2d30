"""A *traversal* carries an environment along the chain, on all stretches of it at once.

In canonical form the environments are known beforehand: Λ² on the left, and 1 on the right. Truncation
spoils that guess, but an environment forgets where it started, usually within some dozens of sites. So the
chain is divided into *stretches*, and a *pass* crosses each of them from the guess. At the *boundary* where
the pass ends, it is compared with what the next stretch assumed. If their *mismatch* is more than the
*allowance*, the next stretch is crossed again, from this better start:

    pass 0    ======> g-----> g-----> g----->      g   the guess
    pass 1            ======> ------> ------>      ->  a pass that may yet be replaced
    pass 2                            ------>      =>  a settled pass
    settle                    . . . . . . . .      .   word that the last pass stands

A stretch is *settled* once the one before it is, and their mismatch is within the allowance. Only then may
its halves be read. The word of that runs from boundary to boundary with no arithmetic. If a state does not
forget, or if no stretch guesses, the settled pass does all the crossing itself: the *exact traversal*.
A cat state never forgets a change of its branches' weights, so the mismatches of all its boundaries add up.
That is why the allowance is near rounding, however much was truncated. A reading reports their sum.

Stretches follow from site numbers, and every decision from the sites' values, so no bit depends on a layout.
The figures behind the constants are in journal/readout/stretches.md.
"""

import math

import numpy as np
from msgspec.structs import replace

from bondchain.mps.contraction import Contractions, Operand
from bondchain.mps.site import Site
from bondchain.readout import environment
from bondchain.readout.environment import OUTERMOST, Environment
from bondchain.readout.memory import Keeping, is_large
from bondchain.readout.plan import ReadoutPlan
from bondchain.readout.steps import LEFT, Crossed, Extent, Pass, Resting, Step, StepDone, StretchBoundary

STRETCH_SITES = 16
FEWEST_STRETCHES = 5  # On a shorter chain, the passes take as long as one exact traversal.
MOST_PASSES = 16  # Over one stretch, before the settled one. That is 256 sites in which to forget.
# After the first FREE_PASSES, each pass must shrink the mismatch by this factor, or no more are tried.
FORGETTING, FREE_PASSES = 0.8, 3

# Guessing takes two or three times the arithmetic, to give more cores something to do. On a wide bond all the
# cores of a machine share each crossing anyway. So it only pays there if the state needs many machines,
# because the chain is long or the sites are huge (journal/readout/large-bonds.md).
WIDE_BOND_ABOVE, LONG_CHAIN_ABOVE, HUGE_SITE_ENTRIES = 1024, 256, 2**25

ALLOWANCE = 1e-11  # The mismatch that a boundary may keep. Those of 1,500 qubits then add up to 2e-9 at most.


def may_guess(plan: ReadoutPlan) -> bool:
    return not plan.is_exact and plan.site_count >= FEWEST_STRETCHES * STRETCH_SITES


class Traversal:
    """The steps that carry one of the two environments, at any layer.

    There are two kinds: `cross` takes a pass over some sites, and `join` receives one at a boundary. The
    boundary's state is kept in the first site of the stretch that follows it, in the order of crossing.
    """

    def __init__(self, side: int, plan: ReadoutPlan, least_guessed_bond: float) -> None:
        """Where the bond is narrower than `least_guessed_bond`, a stretch waits for its true environment."""
        self._side, self._plan = side, plan
        self._least_guessed_bond = least_guessed_bond if may_guess(plan) else math.inf
        self._keeping = Keeping(plan.draws_samples)
        needed = plan.read_sites | plan.local.schmidt_bonds  # An environment goes no further than these.
        if side == LEFT:
            self.sites = range(max(needed, default=-1) + 1)
        else:
            self.sites = range(plan.site_count - 1, min(needed, default=plan.site_count) - 1, -1)
        # From either side, `index + side` is the site on the right of the bond by which a pass arrives.
        self._stretch_starts = {index for index in self.sites[1:] if (index + side) % STRETCH_SITES == 0}

    def first_pass(self, site: Site) -> Pass | None:
        """The pass that starts at this site without waiting for any other."""
        if site.index in self._stretch_starts:
            return Pass(self._side, None, is_settled=False) if self._guesses(site) else None
        is_first = self.sites and site.index == self.sites[0]
        return Pass(self._side, OUTERMOST, is_settled=True) if is_first else None

    def is_for_boundary(self, moving: Pass, resting: Resting) -> bool:
        """Is the next step of a pass that has come to this site a `join`?"""
        return moving.is_at_boundary and self._stops_at_boundary(moving, resting.site)

    def is_ready(self, moving: Pass, resting: Resting, begins_step: bool) -> bool:
        """Can a step take in this site now? Passes may overtake one another, but they act in order."""
        site = resting.site
        if begins_step and self.is_for_boundary(moving, resting):
            boundary = resting.boundaries[self._side]
            return moving.number == (boundary.passes_seen if boundary else 0)
        if not begins_step and site.index in self._stretch_starts and self._stops_at_boundary(moving, site):
            return False
        return moving.number == resting.crossed[self._side].passes

    def _stops_at_boundary(self, moving: Pass, site: Site) -> bool:
        """Where neither of its two stretches guesses, a boundary has nothing to decide."""
        has_guessed = moving.number > 0 or not moving.is_settled
        return has_guessed or self._guesses(site)

    def _guesses(self, site: Site) -> bool:
        """Does the stretch that starts at this site begin from the guess?"""
        bond = site.tensor.shape[0 if self._side == LEFT else 2]
        if bond < self._least_guessed_bond:
            return False
        is_long, is_huge = (
            self._plan.site_count > LONG_CHAIN_ABOVE,
            site.tensor.data.size >= HUGE_SITE_ENTRIES,
        )
        return bond <= WIDE_BOND_ABOVE or is_long or is_huge

    def _guess(self, site: Site) -> Environment:
        pattern = site.tensor.pattern
        if self._side == LEFT:
            return environment.diagonal(site.schmidt**2, pattern.left_sizes)
        return environment.diagonal(np.ones(site.tensor.shape[2]), pattern.right_sizes)

    def cross(self, moving: Pass, step: Step, threads: int) -> tuple[StepDone, Pass]:
        """Take the pass over the step's sites. Also returns it as it is after the last."""
        sites = step.sites
        tensors = [resting.site.tensor for resting in sites]
        widest = moving.widest | Extent(max(t.shape[2] for t in tensors), max(t.data.size for t in tensors))
        is_only_word = moving.is_settled and moving.environment is None
        if is_only_word:
            crossed, beyond = [replace(each.crossed[self._side], is_settled=True) for each in sites], None
        else:
            crossed, beyond = self._carry(moving, step, threads)

        last = sites[-1].site
        following = last.index + self.sites.step
        moving = replace(moving, environment=beyond, widest=widest)
        moving.is_at_boundary = following in self._stretch_starts
        moving.schmidt = last.schmidt if moving.is_at_boundary and self._side != LEFT else None
        # `_settle` has sent the word straight to the next boundary, so it ends here.
        goes_on = following in self.sites and not (is_only_word and moving.is_at_boundary)
        return StepDone([(following, moving)] if goes_on else [], crossed=crossed), moving

    def _carry(self, moving: Pass, step: Step, threads: int) -> tuple[list[Crossed], Environment]:
        sites = [resting.site for resting in step.sites]
        work, arrived = Contractions(), moving.environment or self._guess(sites[0])
        carried: Operand = arrived
        products, close = [], work.close_left if self._side == LEFT else work.close_right
        for site in sites:
            half = self._half(work, carried, site)
            carried = close(half, site.tensor, rescale=True)
            products.append((half, carried))

        results, crossed = work.run(threads), []
        factors = results.numbers[:, 0, 0].real.tolist()
        for resting, (half, closed) in zip(step.sites, products, strict=True):
            site, beyond = resting.site, results.tensor(closed)
            kept_half = results.tensor(half) if site.index in self._plan.read_sites else None
            on_right_bond = beyond if self._side == LEFT else arrived
            kept = on_right_bond if site.index in self._plan.local.schmidt_bonds else None
            made = Crossed(moving.number + 1, moving.is_settled, kept_half, factors[closed], kept)
            if kept_half and is_large(site.tensor):
                made = replace(made, arrived=arrived)
                made = self._keeping.after_crossing(resting, self._side, made, step.is_memory_short)
            crossed.append(made)
            arrived = beyond
        return crossed, arrived

    def _half(self, work: Contractions, arrived: Operand, site: Site) -> int:
        tensor = site.tensor
        return work.left_half(arrived, tensor) if self._side == LEFT else work.right_half(tensor, arrived)

    def with_half(self, resting: Resting, threads: int) -> Crossed:
        """What the traversal has made of the site. A missing half is made again, with the same bits."""
        crossed, work = resting.crossed[self._side], Contractions()
        if crossed.half or crossed.arrived is None:
            return crossed
        half = self._half(work, crossed.arrived, resting.site)
        return replace(crossed, half=work.run(threads).tensor(half))

    def join(self, ended: Pass, resting: Resting) -> StepDone:
        """The step at a boundary, for each pass that reaches it: must the next stretch be crossed again?"""
        site = resting.site
        boundary = resting.boundaries[self._side] or StretchBoundary(passes=int(self._guesses(site)))
        boundary = self._compare(replace(boundary, passes_seen=boundary.passes_seen + 1), site, ended)
        if ended.is_settled:
            return self._settle(site.index, boundary, ended)
        passes, better = boundary.passes, boundary.better
        is_forgetting = boundary.mismatch <= boundary.first_mismatch * FORGETTING ** (passes - FREE_PASSES)
        if better is None or not (is_forgetting and 0 < passes < MOST_PASSES):
            return StepDone(boundary=boundary)
        again = Pass(self._side, better, is_settled=False, number=passes)
        boundary = replace(boundary, passes=passes + 1, assumed=better, better=None, mismatch=0.0)
        return StepDone([(site.index, again)], boundary=boundary)

    def _compare(self, boundary: StretchBoundary, site: Site, ended: Pass) -> StretchBoundary:
        """Measure what a pass has ended with against what the next stretch assumed."""
        if ended.environment is None:  # It is only word that the last pass stands.
            return boundary
        mismatch = math.inf
        if boundary.passes:
            # A left environment carries the weights of the bond's states. A right one is given them here.
            assumed = boundary.assumed or self._guess(site)
            mismatch = environment.distance(assumed, ended.environment, ended.schmidt)
        return replace(
            boundary,
            better=None if mismatch <= ALLOWANCE else ended.environment,
            mismatch=mismatch,
            first_mismatch=mismatch if boundary.passes == 1 else boundary.first_mismatch,
            widest=ended.widest,
        )

    def _settle(self, index: int, boundary: StretchBoundary, ended: Pass) -> StepDone:
        """The stretch before is settled. So the next one's last pass stands, or it gets a final one."""
        stands = boundary.better is None
        onward = Pass(self._side, boundary.better, is_settled=True, number=boundary.passes)
        onward.widest = ended.widest | boundary.widest
        onward.total_mismatch = ended.total_mismatch + (boundary.mismatch if stands else 0.0)
        done = StepDone([(index, onward)], boundary=StretchBoundary(boundary.passes_seen))
        next_start = index + STRETCH_SITES * self.sites.step
        if stands and next_start in self._stretch_starts:
            done.onward.insert(0, (next_start, replace(onward, is_at_boundary=True)))
        return done
