"""A chain of tensors from elsewhere, as blocks: which states of a bond belong together, judged by the zeros.

mps/tensor.py says what sectors and blocks are. Here each bond is split as finely as it can be while it still
looks as if a charge were conserved: a sector and a value of the qubit lead to only one sector of the next
bond, in either direction. That finds any abelian symmetry without naming it, in any order of a bond's states.
"""

from collections.abc import Mapping, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np

from bondchain.errors import BadInput
from bondchain.mps.tensor import Array, Place

Blocks = dict[Place, Array]  # Those of one site. They may be real, and the numbers of sectors may have gaps.
UNUSED = -1  # In place of a sector, for a part of a bond that no path from end to end goes through.


class _BondLayout(NamedTuple):
    """Where the parts of one bond go."""

    sectors: Array  # Of each part.
    offsets: list[int]  # Of each part within its sector.
    sizes: dict[int, int]  # Of each sector.


def blocks_of_arrays(tensors: Sequence[Array]) -> list[Blocks]:
    """Of plain arrays B[left, 2, right]."""
    sectors, chain = _find_sectors([tensor != 0 for tensor in tensors]), []
    for tensor, lefts, rights in zip(tensors, sectors, sectors[1:], strict=False):
        chain.append(blocks := Blocks())
        for left, qubit in product(range(lefts.max() + 1), (0, 1)):
            rows = tensor[lefts == left, qubit]
            if (right := int(rights[rows.any(axis=0)].max(initial=UNUSED))) != UNUSED:
                blocks[left, qubit, right] = rows.compress(rights == right, axis=1)
    return chain


def regrouped(chain: Sequence[Mapping[Place, Array]]) -> list[Blocks]:
    """Of blocks that may be split too finely, or lead nowhere. No block is split further."""
    sizes = [dict[int, int]() for _ in range(len(chain) + 1)]
    for at, blocks in enumerate(chain):
        for (left, _, right), matrix in blocks.items():
            sizes[at][left], sizes[at + 1][right] = matrix.shape
    counts = [max(each, default=0) + 1 for each in sizes]
    masks = [np.zeros((counts[at], 2, counts[at + 1]), bool) for at in range(len(chain))]
    for mask, blocks in zip(masks, chain, strict=True):
        for place, matrix in blocks.items():
            mask[place] = matrix.item(0) != 0 or matrix.any()
    layouts = list(map(_laid_out, _find_sectors(masks), sizes))
    return list(map(_joined, chain, layouts, layouts[1:]))


def vanishes_at(site: int) -> BadInput:
    return BadInput(
        f"the state is zero: the tensor of site {site} is, or it multiplies with its neighbours to nothing.",
        "check that tensor, and the order of its legs: left bond, qubit, right bond.",
    )


def _laid_out(sectors: Array, part_sizes: dict[int, int]) -> _BondLayout:
    layout = _BondLayout(sectors, [], {})
    for part, sector in enumerate(sectors.tolist()):
        layout.offsets.append(layout.sizes.get(sector, 0))
        layout.sizes[sector] = layout.offsets[-1] + part_sizes.get(part, 0)
    return layout


def _joined(parts: Mapping[Place, Array], lefts: _BondLayout, rights: _BondLayout) -> Blocks:
    blocks = Blocks()
    for (left_part, qubit, right_part), matrix in parts.items():
        left, right = lefts.sectors.item(left_part), rights.sectors.item(right_part)
        if UNUSED in (left, right) or not (matrix.item(0) or matrix.any()):
            continue
        if matrix.shape == (shape := (lefts.sizes[left], rights.sizes[right])):
            blocks[left, qubit, right] = matrix
            continue
        if (left, qubit, right) not in blocks:
            blocks[left, qubit, right] = np.zeros(shape, complex)
        corner = blocks[left, qubit, right][lefts.offsets[left_part] :, rights.offsets[right_part] :]
        corner[: matrix.shape[0], : matrix.shape[1]] = matrix
    return blocks


def _find_sectors(masks: Sequence[Array]) -> list[Array]:
    """For each bond, the sector of each of its parts. A mask [left, 2, right] says which parts are joined."""
    used: list[Array] = [np.ones(len(masks[0]), bool)]
    for at, mask in enumerate(masks):
        used.append(np.asarray(mask[used[at]].any(axis=(0, 1))))
        if not used[-1].any():
            raise vanishes_at(at)
    for at in reversed(range(len(masks))):
        used[at] &= (masks[at] & used[at + 1]).any(axis=(1, 2))
    masks = [mask[used[at]].compress(used[at + 1], axis=2) for at, mask in enumerate(masks)]
    sectors, to_check = [np.arange(each.sum()) for each in used], list(range(len(masks)))
    while to_check:
        at = to_check.pop()
        for near, far, mask in (at + 1, at, masks[at].T), (at, at + 1, masks[at]):
            if sectors[far].any() and (merged := _merged(mask, sectors[near], sectors[far])) is not None:
                sectors[far] = merged
                to_check += [site for site in (far - 1, far) if 0 <= site < len(masks)]
    found = [np.full(len(each), UNUSED) for each in used]
    for of_all, is_used, of_used in zip(found, used, sectors, strict=True):
        of_all[is_used] = of_used
    return found


def _merged(mask: Array, near: Array, far: Array) -> Array | None:
    """The far bond's sectors, with those merged that one near sector leads to. None if none had to be."""
    merged = far.copy()
    for sector in range(near.max() + 1):
        for is_reached in mask[near == sector].any(axis=0):
            if len(reached := merged[is_reached]) and reached.min() < reached.max():
                merged[np.isin(merged, reached)] = reached.min()
        if not merged.any():
            break
    return None if np.array_equal(merged, far) else np.unique(merged, return_inverse=True)[1]
