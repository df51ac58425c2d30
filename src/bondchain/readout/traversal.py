"""A *traversal* carries an environment along the chain, from one end to the last site that needs it.

    left     o--->o--->o--->o--->o
    right    o<---o<---o<---o<---o

It gives the exact values of the truncated state, but crosses one site after another, however many machines
hold them. Local values need no traversal: see local.py.
"""

from msgspec.structs import replace

from bondchain.mps.contraction import Contractions, Operand
from bondchain.mps.site import Site
from bondchain.readout.memory import Keeping, is_large
from bondchain.readout.plan import ReadoutPlan
from bondchain.readout.steps import LEFT, Crossed, Extent, Pass, Resting, Step, StepDone


class Traversal:
    """The steps that carry one of the two environments, at any layer."""

    def __init__(self, side: int, plan: ReadoutPlan) -> None:
        self._side, self._plan, self._keeping = side, plan, Keeping(plan.draws_samples)
        needed = set[int]() if plan.is_local else plan.read_sites | plan.short.schmidt_bonds
        if side == LEFT:
            self.sites = range(max(needed, default=-1) + 1)
        else:
            self.sites = range(plan.site_count - 1, min(needed, default=plan.site_count) - 1, -1)

    def cross(self, moving: Pass, step: Step, threads: int) -> tuple[StepDone, Pass]:
        """Take the pass over the step's sites. Also returns it as it is after the last."""
        work, arrived = Contractions(), moving.environment
        carried: Operand = arrived
        products, close = [], work.close_left if self._side == LEFT else work.close_right
        for resting in step.sites:
            half = self._half(work, carried, resting.site)
            carried = close(half, resting.site.tensor, rescale=True)
            products.append((half, carried))

        results, crossed = work.run(threads), []
        factors = results.numbers[:, 0, 0].real.tolist()
        for resting, (half, closed) in zip(step.sites, products, strict=True):
            site, beyond = resting.site, results.tensor(closed)
            kept_half = results.tensor(half) if site.index in self._plan.read_sites else None
            on_right_bond = beyond if self._side == LEFT else arrived
            kept = on_right_bond if site.index in self._plan.short.schmidt_bonds else None
            made = Crossed(True, kept_half, factors[closed], kept)
            if kept_half and is_large(site.tensor):
                made = replace(made, arrived=arrived)
                made = self._keeping.after_crossing(resting, self._side, made, step.is_memory_short)
            crossed.append(made)
            arrived = beyond

        tensors = [resting.site.tensor for resting in step.sites]
        widest = moving.widest | Extent(max(t.shape[2] for t in tensors), max(t.data.size for t in tensors))
        moving, following = Pass(self._side, arrived, widest), step.sites[-1].site.index + self.sites.step
        return StepDone([(following, moving)] if following in self.sites else [], crossed=crossed), moving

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
