"""What a gate needs of memory, beyond its two old sites. No bit depends on this file.

The kernel plans a gate's memory from its blocks and components, and claims what it has planned before it
allocates any (kernel/needs.c, system/claims.py). So there is no second formula to keep in step: to learn
what a gate needs, one starts it with no memory at all, and notes what it claims.
"""

from typing import NamedTuple

from bondchain.mps.gate import Truncation, settings_for_kernel, site_for_kernel
from bondchain.mps.native import kernel
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.system.claims import granting

# A gate on bonds up to this goes by `any_gate_bytes`. That is under 100 MB, and a plan would take too long.
WIDEST_UNPLANNED = 384
# What a gate at the cap takes, in its own sites, whether it is dense or by blocks. The leader plans with it.
SITES_PER_GATE = 6.5
LEAST_SITES_PER_GATE = 4  # In its place, if memory is short and components are weighed twice.


class GateNeed(NamedTuple):
    least_bytes: int  # With so many it is slower, and gives the same bits.
    most_bytes: int


def any_gate_bytes(left_bond: int, right_bond: int) -> int:
    """Enough for a dense gate between these outer bonds, by any route, and with nothing truncated."""
    side = 2 * max(left_bond, right_bond)
    return 8 * side * (15 * side + 2048)


def gate_need(program: Program, left: Site, right: Site, truncation: Truncation, threads: int) -> GateNeed:
    """For the first try at the next gate of these sites. Should that fail its checks, the next claims anew.

    A recipe's matrix is not known until it is drawn. So its gate begins with little, and claims the rest.
    """
    outer_bonds = left.tensor.shape[0], right.tensor.shape[2]
    if max(*outer_bonds, len(right.schmidt)) <= WIDEST_UNPLANNED or program.is_at_recipe(left):
        size_bytes = any_gate_bytes(*(min(bond, WIDEST_UNPLANNED) for bond in outer_bonds))
        return GateNeed(size_bytes, size_bytes)
    claimed = GateNeed(0, 0)

    def refuse(least_bytes: int, most_bytes: int) -> int:
        nonlocal claimed
        claimed = GateNeed(least_bytes, most_bytes)
        return 0

    pair = (site_for_kernel(site, program.page(site.index, site.clock)) for site in (left, right))
    with granting(0, refuse):
        kernel.advance(
            *pair, settings_for_kernel(truncation.on_chain(program.header.chain_length), threads), 0, None
        )
    return claimed
