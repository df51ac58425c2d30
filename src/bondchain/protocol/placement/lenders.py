"""Which nodes lend their cores to the large gates of which others.

A narrow chain or a hot spot has only a few large gates at a time, and the longest of them sets the pace of
every layer. Moving the cuts cannot shorten it, but lenders can (mps/lent_cost.py). The faster the layers
then go, the more nodes the rest of the chain needs. So the two are planned together: each large gate gets as
many lenders as leave enough nodes for the ranges, and the ranges are cut for gates that are so much shorter.

    without lenders   |     a     |b|c|     d     |   e f g h idle
    with them         |  a  |  e  |b|c|  d  |  f  |   g lends to b, and h to c

Lenders are named for whatever layout the run has. A node with a range lends too, if it is mostly idle.
"""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from msgspec import Struct

from bondchain.mps.lent_cost import MOST_LENDERS, lent_gate_s, useful_lenders
from bondchain.mps.tensor import Array
from bondchain.protocol.layout import Layout
from bondchain.protocol.placement.crossing import BUSY_ENOUGH, is_far_worse
from bondchain.protocol.placement.partition import range_sums
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.link_speed import LinkSpeed

LEAST_LENDERS = 0.5  # For each large gate. One that three borrowers shared made their run slower.
LARGE_SHARE = 0.1  # Of the longest gate's time. The owners of shorter gates are told of no lenders.
MOSTLY_IDLE = 0.6  # A node may lend if it has no more than this share of the busiest node's work.
NEARLY_IDLE = 0.1  # With this share, it is as good as a node with no range.


class LoanPlan(Struct, frozen=True):
    """How much lending is expected. Times are those of a typical node."""

    lenders_per_gate: float
    lender_cores: float  # Of all lenders together.
    longest_gate_s: Callable[[float], float]  # The time of the chain's longest gate with so many lenders.
    home_shares: Array  # By bond: the share of its time for which a gate still occupies its owner.
    is_large: (
        Array  # By bond: its gates may borrow. Layers are uneven, so a shorter one may hold up others too.
    )
    gates: "UpcomingGates"

    @property
    def alone_s(self) -> float:
        return self.longest_gate_s(0)

    def slowdown(self, idle_cores: float) -> float:
        """How many times as long the run takes if only so many cores are free to lend."""
        found = self.lenders_per_gate * min(1.0, idle_cores / self.lender_cores)
        return self.longest_gate_s(found) / self.longest_gate_s(self.lenders_per_gate)


class UpcomingGates(Struct, frozen=True):
    """The gates of the next few layers. All arrays are by bond."""

    per_layer: Array
    cost_s: Array  # The core time of one,
    gate_s: Array  # and how long it takes on its own node.
    size_bytes: Array  # Of its right site.
    fills: Array

    def layer_s(self, gate_s: Array) -> float:
        """The least time of a layer, if gates take so long."""
        wandering_s = self.per_layer @ gate_s / max(1.0, self.per_layer.sum())
        return float(max((self.per_layer * cycles_s(gate_s)).max(), wandering_s))


def cycles_s(gate_s: Array) -> Array:
    """By bond: the least time from one gate to the next. In between, each of its sites has another gate."""
    padded_s = np.pad(gate_s, 1)
    return np.asarray(gate_s + np.maximum(padded_s[:-2], padded_s[2:]))


def plan_loans(gates: UpcomingGates, cores: float, threads: float, link: LinkSpeed) -> LoanPlan | None:
    """For so many cores, on nodes of so many threads. None if lending does not pay, or no node is spare."""
    longest = int((gates.gate_s * (gates.per_layer > 0)).argmax())
    alone_s, size_bytes, fill = (each.item(longest) for each in (gates.gate_s, gates.size_bytes, gates.fills))
    most = useful_lenders(alone_s, size_bytes, fill, link.bytes_per_s, link.delay_s)
    if not (most and gates.per_layer[longest]):
        return None

    longest_gate_s = partial(
        lent_gate_s, alone_s, size_bytes, fill, bytes_per_s=link.bytes_per_s, delay_s=link.delay_s
    )
    for count in np.arange(most, 0, -LEAST_LENDERS).tolist():
        if (lent_s := longest_gate_s(count)) >= alone_s:
            break
        if longest_gate_s(count - LEAST_LENDERS) <= lent_s:
            continue  # Fewer would do as well.
        # A shorter gate borrows only as much as it needs to keep up with the longest.
        gate_s = np.minimum(gates.gate_s, lent_s)
        lender_counts = count * (gates.gate_s - gate_s) / (alone_s - lent_s)
        layer_s, home_shares = gates.layer_s(gate_s), gate_s / gates.gate_s
        lender_cores = threads * float(gates.per_layer * gate_s @ lender_counts) / layer_s
        layer_work_s = gates.per_layer * gates.cost_s
        # A gate that borrows has its node to itself, though it cannot keep all the cores busy.
        owners_work_s = np.where(
            home_shares < 1, gates.per_layer * gate_s * threads, layer_work_s / BUSY_ENOUGH
        )
        if owners_work_s.sum() / layer_s + lender_cores <= cores:
            is_large = (gates.gate_s >= LARGE_SHARE * alone_s) & (gates.per_layer > 0)
            return LoanPlan(count, lender_cores, longest_gate_s, home_shares, is_large, gates)
    return None


def choose_lenders(
    loans: LoanPlan, layout: Layout, workers: Sequence[Worker], link: LinkSpeed
) -> dict[str, list[str]]:
    """For each worker that should borrow: the others that it may ask, best first. `link` is a typical one."""
    able = [each for each in workers if each.link and not is_far_worse(each.link, link) and not each.is_guest]
    if len(able) < 2:
        return {}
    cuts = [0, *(each.stop for each in layout.ranges)]

    def by_worker(by_bond: Array) -> Array:
        sums = dict(zip(layout.by_node, range_sums(np.append(by_bond, 0), cuts).tolist(), strict=True))
        return np.array([sums.get(each.name, 0.0) / each.threads for each in able])

    borrowers = np.flatnonzero(by_worker(loans.is_large))
    loads_s = by_worker(loans.gates.per_layer * loans.gates.cost_s)
    lenders = np.flatnonzero(loads_s <= MOSTLY_IDLE * loads_s.max())
    if not len(borrowers) or len(lenders) < LEAST_LENDERS * len(borrowers):
        return {}

    # The lenders are dealt out in turn, idle ones first. After its own, a borrower asks those of its
    # neighbours, whose large gates are likely to be in other layers than its own.
    has_work = loads_s > NEARLY_IDLE * loads_s.max()
    has_range = np.array([each.name in layout.by_node for each in able])
    lenders = lenders[np.lexsort((has_range[lenders], has_work[lenders]))]
    in_chain_order = sorted(borrowers.tolist(), key=lambda index: layout.by_node[able[index].name].start)
    distances = abs(np.arange(len(lenders)) % len(borrowers) - np.arange(len(borrowers))[:, None])
    ranks = np.argsort(distances + len(borrowers) * has_work[lenders], kind="stable")[:, :MOST_LENDERS]
    chosen = {
        able[borrower].name: [able[index].name for index in own if index != borrower]
        for borrower, own in zip(in_chain_order, lenders[ranks].tolist(), strict=True)
    }
    return {name: own for name, own in chosen.items() if own}
