"""A *view* is a site as a local reading takes it (readout/local.py).

A series may read every site at every layer, and Python takes longer to make a `Site` than the kernel takes
for a small gate. So a view is a plain tuple, which the native loop makes and the kernel reads as it is.
"""

from collections.abc import Sequence
from enum import IntFlag
from typing import Final, NamedTuple

import numpy as np

from bondchain.mps.basis import Axis
from bondchain.mps.gate import record_of, site_with_record
from bondchain.mps.native import for_kernel, tensor_for_kernel
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor

# The site's index; its tensor's table and entries; its Schmidt values; its record; the axis of its basis.
SiteView = tuple[int, bytes, Array, bytes, bytes, Axis]
INDEX: Final = 0
ENTRIES: Final = 2
SCHMIDT: Final = 3
RECORD: Final = 4


class Wanted(IntFlag):
    """Of a site. As in kernel/local.c."""

    NOTHING = 0
    TOTALS = 1
    BLOCK_WEIGHTS = 2
    ENTROPY = 4
    LEFT_OF_PAIR = 8
    RIGHT_OF_PAIR = 16
    WITH_CUTS = 32


class Found(NamedTuple):
    """What the kernel has for one reading. First come rows, which readout/local.py decodes."""

    of_sites: bytes
    of_blocks: bytes
    of_pairs: bytes
    pair_times: bytes = b""  # The CPU seconds of each pair.
    new: Sequence[SiteView] = ()  # Sites of which it has read nothing,
    lefts: Sequence[SiteView] = ()  # and those for which it had no right neighbour,
    rights: Sequence[SiteView] = ()  # or no left one.


def view_of(site: Site, axis: Axis) -> SiteView:
    table, data, _ = tensor_for_kernel(site.tensor)
    return site.index, table, data, for_kernel(site.schmidt, float).tobytes(), record_of(site), axis


def site_of(view: SiteView) -> Site:
    """It has no classical bits."""
    index, table, data, schmidt, record, _ = view
    return site_with_record(index, BlockTensor.from_table(table, data), np.frombuffer(schmidt), record)
