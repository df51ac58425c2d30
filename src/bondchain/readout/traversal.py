"""A *traversal* carries an environment along the chain, from one end to the last site that needs it.

    left     o--->o--->o--->o--->o
    right    o<---o<---o<---o<---o

It gives the exact values of the truncated state, but crosses one site after another, however many machines
hold them, or at best a few at once (by_sectors.py). Local values need no traversal: see local.py.
"""

from typing import cast

from msgspec.structs import replace

from bondchain.mps.contraction import Contractions, Operand
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout import by_sectors
from bondchain.readout.environment import Environment
from bondchain.readout.memory import Keeping, is_large
from bondchain.readout.plan import ReadoutPlan
from bondchain.readout.steps import LEFT, RIGHT, Crossed, Extent, Pass, Resting, Sectors, Step, StepDone

LEAST_UNSCALED_BOND = 2048  # A smaller site with a charge is crossed in a few hundredths of a second.
MOST_UNSCALED_LOSS = (
    0.1  # While bonds have discarded less between them, an environment's trace changes little.
)


class Traversal:
    """The steps that carry one of the two environments, at any layer."""

    def __init__(self, side: int, plan: ReadoutPlan) -> None:
        self._side, self._plan, self._keeping = side, plan, Keeping(plan.draws_samples)
        needed = set[int]() if plan.is_local else plan.read_sites | plan.short.schmidt_bonds
        if side == LEFT:
            self.sites = range(0 if plan.reads_only_samples else max(needed, default=-1) + 1)
        else:
            self.sites = range(plan.site_count - 1, min(needed, default=plan.site_count) - 1, -1)

    def cross(self, moving: Pass, step: Step, threads: int) -> tuple[StepDone, Pass]:
        """Take the pass over the step's sites. Also returns it as it is after the last."""
        work, arrived = Contractions(), moving.environment
        carried, lost = cast(Operand, arrived), moving.lost
        products, close = [], work.close_left if self._side == LEFT else work.close_right
        for resting in step.sites:
            half = self._half(work, carried, resting.site.tensor)
            is_rescaled = self._rescales(resting.site, lost)
            carried = close(half, resting.site.tensor, rescale=is_rescaled)
            lost = 0.0 if is_rescaled else lost + resting.site.discarded
            products.append((half, carried, is_rescaled))

        results, crossed = work.run(threads), []
        factors = results.numbers[:, 0, 0].real.tolist()
        for resting, (half, closed, is_rescaled) in zip(step.sites, products, strict=True):
            kept_half = results.tensor(half) if resting.site.index in self._plan.half_sites else None
            made, beyond = (
                Crossed(True, kept_half, factors[closed] if is_rescaled else 1.0),
                results.tensor(closed),
            )
            crossed.append(self._kept(made, resting, arrived, beyond, step.is_memory_short))
            arrived = beyond

        tensors = [resting.site.tensor for resting in step.sites]
        widest = moving.widest | Extent(max(t.shape[2] for t in tensors), max(t.data.size for t in tensors))
        moving, following = (
            Pass(self._side, arrived, widest, lost),
            step.sites[-1].site.index + self.sites.step,
        )
        return StepDone([(following, moving)] if following in self.sites else [], crossed=crossed), moving

    def _rescales(self, site: Site, lost: float) -> bool:
        """To trace 1, which takes all sectors. So where those could go one by one, it is left for later."""
        if max(site.tensor.shape) < LEAST_UNSCALED_BOND or site.index == self.sites[-1]:
            return True
        return len(site.tensor.pattern.left_sizes) <= 2 or lost + site.discarded > MOST_UNSCALED_LOSS

    def _kept(
        self,
        made: Crossed,
        resting: Resting,
        arrived: Environment,
        beyond: Environment | None,
        is_short: bool,
    ) -> Crossed:
        if resting.site.index in self._plan.short.schmidt_bonds:
            made = replace(made, on_right_bond=beyond if self._side == LEFT else arrived)
        if made.half and is_large(resting.site.tensor):
            return self._keeping.after_crossing(resting, self._side, replace(made, arrived=arrived), is_short)
        return made

    def in_sectors(self, moving: Pass, site: Site) -> Sectors | None:
        """None if it must cross this site whole."""
        if not self._closed_one_by_one(site, moving.lost):
            return None
        near = by_sectors.blocks_of(moving.environment)
        return Sectors(self._side, moving.widest, moving.lost, near) if near else None

    def _closed_one_by_one(self, site: Site, lost: float) -> list[int]:
        return (
            [] if self._rescales(site, lost) else [*by_sectors.near_sectors(site.tensor.pattern, self._side)]
        )

    def take_sectors(self, come: Sectors, resting: Resting) -> Sectors | None:
        """The site keeps them. Gives the step that can now run, if any."""
        if not (held := resting.sectors.get(self._side)):
            far = self._closed_one_by_one(resting.site, come.lost)
            held = Sectors(self._side, come.widest, come.lost, unclosed=far, is_by_sectors=bool(far))
        is_waiting = held.is_step and bool(come.near)
        held = replace(held, near=held.near | come.near, far=held.far | come.far)
        step = None if is_waiting else by_sectors.next_step(held, resting.site.tensor.pattern)
        held.is_step, resting.sectors = is_waiting or bool(step), resting.sectors | {self._side: held}
        if step and not step.unclosed:
            del resting.sectors[self._side]
        return step

    def cross_sectors(self, moving: Sectors, step: Step, threads: int) -> StepDone:
        """Close some, or settle the site."""
        (resting,), side, work = step.sites, self._side, Contractions()
        site, pattern = resting.site, resting.site.tensor.pattern
        arrived = by_sectors.environment_of(moving.near, pattern, side)
        keeps_far = side == LEFT and site.index in self._plan.short.schmidt_bonds
        if not moving.unclosed:
            made = Crossed(True, arrived=arrived if site.index in self._plan.half_sites else None)
            made = replace(self._with_half(made, site.tensor, threads), arrived=None)
            beyond = by_sectors.environment_of(moving.far, pattern, RIGHT) if keeps_far else None
            return StepDone(crossed=[self._kept(made, resting, arrived, beyond, step.is_memory_short)])
        needed, far = (
            by_sectors.near_sectors(pattern, side),
            dict.fromkeys(moving.unclosed, by_sectors.ABSENT),
        )
        if reached := [own for own in far if any(moving.near[near].size for near in needed[own])]:
            part = by_sectors.part_of(site.tensor, side, reached)
            closed = (work.close_left if side == LEFT else work.close_right)(
                self._half(work, arrived, part), part
            )
            blocks = by_sectors.blocks_of(work.run(threads).tensor(closed))
            far |= {own: blocks[own] for own in reached}
        widest = moving.widest | Extent(site.tensor.shape[2], site.tensor.data.size)
        onward = Sectors(side, widest, moving.lost + site.discarded, far)
        ended = Sectors(side, widest, moving.lost, far=far if keeps_far else {})
        return StepDone([(site.index + self.sites.step, onward), (site.index, ended)])

    def _half(self, work: Contractions, arrived: Operand, tensor: BlockTensor) -> int:
        return work.left_half(arrived, tensor) if self._side == LEFT else work.right_half(tensor, arrived)

    def with_half(self, resting: Resting, threads: int) -> Crossed:
        """What the traversal has made of the site. A missing half is made again, with the same bits."""
        return self._with_half(resting.crossed[self._side], resting.site.tensor, threads)

    def _with_half(self, crossed: Crossed, tensor: BlockTensor, threads: int) -> Crossed:
        if crossed.half or crossed.arrived is None:
            return crossed
        half = self._half(work := Contractions(), crossed.arrived, tensor)
        return replace(crossed, half=work.run(threads).tensor(half))
