"""What a run has saved lies under several keys, so that a long series is not rewritten at every commit.

Each full *block* of points is a `Saved` of its own, with only those points and their copies. Blocks are
numbered from 1. The *head*, which is part 0, has all the rest, and with that the points after the last block.
A head may have any number of points. The parts that change are always committed together.
"""

from collections.abc import Mapping
from itertools import chain

from msgspec.structs import replace

from bondchain.protocol.ledger.entries import Saved

POINTS_PER_BLOCK = 32  # A commit rewrites half as many on average, and the longest series has 128 blocks.
HEAD = 0

SavedParts = Mapping[int, Saved]


def split(saved: Saved) -> SavedParts:
    block_count = len(saved.points) // POINTS_PER_BLOCK
    if block_count == 0:
        return {HEAD: saved}
    blocks, copies = {}, dict(saved.copies)
    for number in range(1, block_count + 1):
        points = saved.points[(number - 1) * POINTS_PER_BLOCK : number * POINTS_PER_BLOCK]
        own = {point.file: copies.pop(point.file) for point in points if point.file in copies}
        blocks[number] = Saved(points=points, copies=own)
    head = replace(saved, points=saved.points[block_count * POINTS_PER_BLOCK :], copies=copies)
    return {HEAD: head, **blocks}


def joined(parts: SavedParts) -> Saved:
    head, *blocks = (parts[number] for number in sorted(parts))
    if not blocks:
        return head
    # Files are repaired in the order of `copies`: the inputs, the checkpoints, and then the oldest points.
    copies = dict(head.copies)
    newest = {point.file: copies.pop(point.file) for point in head.points if point.file in copies}
    for block in blocks:
        copies |= block.copies
    copies |= newest
    points = tuple(chain.from_iterable(part.points for part in (*blocks, head)))
    return replace(head, points=points, copies=copies)
