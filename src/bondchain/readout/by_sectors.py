"""An environment crosses a large site sector by sector, so that the next nodes need not wait for all of it.

With a conserved charge, an environment has one block for each sector. Its block on a site's *far* bond needs
only two of those on the *near* bond, so it is *closed* and sent on as soon as those have come:

    site i      ├ a ┼ b ┼ c ┤
    site i+1        ├ a ┼ b ┼ c ┤       When all have come and gone, one more step *settles* the site.
    site i+2            ├ a ┼ b ┼ c ┤

Each block has the bits that it has in a whole crossing. See journal/readout/spread-sites.md.
"""

from collections.abc import Collection, Mapping

import numpy as np
from msgspec.structs import replace

from bondchain.mps.tensor import Array, BlockTensor, Pattern
from bondchain.readout.environment import Environment
from bondchain.readout.steps import LEFT, Sectors
from bondchain.system.claims import claim, spend

STEPS_PER_SITE = 12  # About so many. Fewer leave nodes waiting, and more have more overhead.
ABSENT = np.empty(0, complex)  # For a sector to which truncation has left no way.


def near_sectors(pattern: Pattern, side: int) -> dict[int, list[int]]:
    """Those that each far sector needs. Empty if the far bond's environment would not be diagonal."""
    needed: dict[int, list[int]] = {far: [] for far in range(len(pattern[1 - side]))}
    for place in pattern.places:
        needed[place[2 - 2 * side]].append(place[2 * side])
    is_diagonal = len({(place[2 * side], place[1]) for place in pattern.places}) == len(pattern.places)
    return needed if is_diagonal else {}


def blocks_of(environment: Environment) -> dict[int, Array]:
    """By sector. Empty if it has any off its diagonal."""
    blocks, sectors = list(environment.blocks()), range(len(environment.pattern.left_sizes))
    by_sector = dict.fromkeys(sectors, ABSENT) | {own.left: own.matrix for own in blocks}
    return by_sector if all(own.left == own.right for own in blocks) else {}


def environment_of(blocks: Mapping[int, Array], pattern: Pattern, side: int) -> Environment:
    """On that side of a site with this pattern."""
    sizes = pattern[:2][side]
    there = {sector: blocks[sector] for sector in sorted(blocks) if blocks[sector].size}
    there = there or {0: np.zeros(sizes[0] ** 2, complex)}
    claim(size_bytes := sum(block.nbytes for block in there.values()))
    entries = np.concatenate([*there.values()], axis=None)
    spend(size_bytes)
    return BlockTensor.from_table(Pattern(sizes, sizes, tuple((a, 0, a) for a in there)).table(), entries)


def part_of(tensor: BlockTensor, side: int, far: Collection[int]) -> BlockTensor:
    """The blocks of these far sectors."""
    blocks = [own for own in tensor.blocks() if (own.right if side == LEFT else own.left) in far]
    size_bytes = sum(own.matrix.nbytes for own in blocks)
    claim(2 * size_bytes)
    part = BlockTensor.from_blocks(*tensor.pattern[:2], blocks)
    spend(size_bytes)
    return part


def next_step(held: Sectors, pattern: Pattern) -> Sectors | None:
    """For a site with no step under way on this side. `held.unclosed` loses the sectors that it closes."""
    needed, widths = near_sectors(pattern, held.side), pattern[:2][1 - held.side]
    near_widths, closed = pattern[:2][held.side], list[int]()
    costs = {far: sum(near_widths[near] for near in needed[far]) * widths[far] ** 2 for far in needed}
    room = sum(costs.values()) / STEPS_PER_SITE
    for far in held.unclosed:
        if (room > 0 or not closed) and all(near in held.near for near in needed[far]):
            closed.append(far)
            room -= costs[far]
    held.unclosed = [far for far in held.unclosed if far not in closed]
    if closed:
        near = {sector: held.near[sector] for far in closed for sector in needed[far]}
        return replace(held, near=near, far={}, unclosed=closed, is_step=True)
    return replace(held, is_step=True) if len(held.near) == len(near_widths) else None
