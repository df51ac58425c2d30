"""The runs that wait for nodes. Each costs the leader a few hundred bytes, and no work at a tick.

Managing a run takes its program and some megabytes of tables, so a run gets a controller only once the
scheduler has granted it nodes. Until then its claim is estimated from what the ledger says of it, and the
scheduler is shown only the head of each owner's line, since it would not get to the rest.
"""

import math
from bisect import insort
from collections.abc import Callable
from itertools import islice
from typing import NamedTuple

from bondchain.mps.cost import gate_cost_s, site_bytes
from bondchain.mps.expected_bonds import expected_bond
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Run, Saved
from bondchain.protocol.placement.crossing import BUSY_ENOUGH
from bondchain.protocol.placement.memory import most_state_bytes
from bondchain.protocol.placement.options import LEAST_WORK_S
from bondchain.protocol.placement.shares import Claim, Quarantine, queue_order

HEAD_OF_LINE = 8  # So many of an owner's runs can start at one tick, or pass one that does not fit.
HEADS_IN_ALL = 256  # With very many lines, the scheduler is shown fewer runs of each, but at least one.
ROUND_TRIP_S = 1e-3  # Of a small site over a cut. Large ones spend far longer in their gates.


def estimate_claim(run: Run, saved: Saved) -> Claim:
    """What the run's controller would claim, if the gates were spread evenly over the chain."""
    spec, bond_count = run.spec, max(1, run.spec.site_count - 1)
    shards = saved.manifests[0].shards if saved.manifests else spec.inputs.start
    state_bytes = sum(size_of(shard.file) for shard in shards)
    usual_bond = math.sqrt(state_bytes / spec.site_count / site_bytes(1.0, 1.0, spec.fill))
    max_bond = expected_bond(spec.inputs.truncation, usual_bond)
    doublings = min(spec.site_count // 2, 2 * math.ceil(spec.gate_count / bond_count), 32)
    bond = float(min(max_bond, 2**doublings))
    gate_s = gate_cost_s(bond, bond, spec.fill)
    busy_cores = min(bond_count, spec.gate_count) * gate_s / (2 * gate_s + ROUND_TRIP_S)
    useful_threads = min(busy_cores / BUSY_ENOUGH, spec.gate_count * gate_s / LEAST_WORK_S)
    history = run.failure_history
    return Claim(
        run=run.id,
        owner=spec.owner,
        priority=spec.tuning.priority,
        submitted_s=run.submitted_at,
        arithmetic=run.arithmetic,
        useful_threads=max(1, math.ceil(useful_threads)),
        state_bytes=state_bytes + spec.inputs.bra_bytes,
        state_bytes_bound=int(spec.fill * most_state_bytes(spec.site_count, max_bond))
        + spec.inputs.bra_bytes,
        nodes=tuple(run.plan.layout.by_node) if run.plan else (),
        work_left_s=spec.gate_count * gate_s,
        quarantine=Quarantine(is_set_aside=history.is_set_aside) if history.is_quarantined else None,
    )


class _Line(NamedTuple):
    """Short runs have a line of their own, since room is kept for them."""

    owner: str
    arithmetic: str | None
    is_short: bool

    @classmethod
    def of(cls, claim: Claim) -> "_Line":
        return cls(claim.owner, claim.arithmetic, claim.is_short)


class WaitingRuns:
    def __init__(self) -> None:
        self._claims: dict[str, Claim] = {}
        self._lines: dict[_Line, list[Claim]] = {}  # In the order in which the scheduler would start them.

    def put(self, claim: Claim) -> None:
        self.remove(claim.run)
        self._claims[claim.run] = claim
        insort(self._lines.setdefault(_Line.of(claim), []), claim, key=queue_order)

    def remove(self, run: str) -> None:
        if claim := self._claims.pop(run, None):
            line = self._lines[_Line.of(claim)]
            line.remove(claim)
            if not line:
                del self._lines[_Line.of(claim)]

    def heads(self, can_start: Callable[[str], bool]) -> list[Claim]:
        """The first few of each line, passing over runs that could not use nodes now."""
        lines = ((claim for claim in line if can_start(claim.run)) for line in self._lines.values())
        count = min(HEAD_OF_LINE, 1 + HEADS_IN_ALL // (1 + len(self._lines)))
        return [claim for line in lines for claim in islice(line, count)]
