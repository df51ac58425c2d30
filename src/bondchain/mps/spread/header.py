"""A *spread* site: a header, which is owned and sent, and bundles of entries, which stay with their holders.

A bundle is one flat, immutable array. It has what one part of the site's last gate wrote: the blocks of some
sectors of the bond that the gate made. They lie one after another, so any rows of one can be sent uncopied.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

STRIP_COLUMNS = 32  # As in the kernel. The states of a sector are dealt to its sheaves in runs of so many.


class BundleName(Struct, frozen=True, order=True, array_like=True):
    """It names the same entries throughout one attempt, wherever they are held."""

    site: int
    clock: int
    try_number: int = 0  # These two are those of the part that wrote it. A whole site has part -1.
    part: int = -1
    sheaf: int = 0  # Its number, if a slice wrote it.


class BundleKind(IntEnum):
    """Which site of its gate a bundle belongs to. The left one's new bond is its right bond."""

    LEFT = 0
    RIGHT = 1
    WHOLE = 2  # No part wrote it: it is the data of a whole tensor.


class Sheaf(Struct, frozen=True, array_like=True):
    """Some states of one sector of a new bond: every so-manyth run of those from `start` to `stop`."""

    start: int
    stop: int
    index: int = 0
    count: int = 1

    def count_below(self, state: int) -> int:
        rounds, rest = divmod(max(0, min(state, self.stop) - self.start), self.count * STRIP_COLUMNS)
        return rounds * STRIP_COLUMNS + min(max(0, rest - self.index * STRIP_COLUMNS), STRIP_COLUMNS)

    @property
    def width(self) -> int:
        return self.count_below(self.stop)

    @property
    def is_early(self) -> bool:
        """The others are cut after the choice, and may end amid equal weights. So they must wait for it."""
        return self.count == 1


class Bundle(Struct, frozen=True, array_like=True):
    name: BundleName
    holder: str
    size_bytes: int
    kind: BundleKind = BundleKind.WHOLE
    sectors: tuple[int, ...] = ()  # Of the new bond.
    sheaf: Sheaf | None = None  # If it has only some states of its one sector.


class Spread(Struct, frozen=True, array_like=True):
    bundles: tuple[Bundle, ...]
    # Compensation's, as a double for each state of the left bond, or empty. The bundles lack them.
    row_factors: bytes = b""

    @property
    def holders(self) -> set[str]:
        return {bundle.holder for bundle in self.bundles}

    def moved(self, name: BundleName, holder: str) -> "Spread":
        bundles = (replace(own, holder=holder) if own.name == name else own for own in self.bundles)
        return replace(self, bundles=tuple(bundles))


class SiteHeader(NamedTuple):
    site: Site  # The data of its tensor are empty, but have their type.
    spread: Spread


def spread_out(site: Site, holder: str) -> tuple[SiteHeader, Array]:
    """A whole site as a header, and the entries of its one bundle. Nothing is copied."""
    data = site.tensor.data
    bundle = Bundle(BundleName(site.index, site.clock), holder, data.nbytes)
    blank = replace(site.tensor, data=np.empty(0, data.dtype))
    return SiteHeader(replace(site, tensor=blank), Spread((bundle,))), data
