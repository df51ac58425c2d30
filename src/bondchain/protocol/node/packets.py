"""The form that a guest's payload must have before a node takes it in.

The kernel trusts a site's index and a tensor's shape, and would write beyond its arrays for false ones. And a
node's reports tell of what it holds, so a number out of bounds would have the leader drop them, for all runs.
Within these bounds a guest can still lie, which harms only the run that it takes part in.
"""

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from bondchain.mps.program import Program
from bondchain.mps.site import RUNNING_TOTALS, Site
from bondchain.mps.spread.header import Spread
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.bounds import MOST_BOND, MOST_LAYERS, check_range
from bondchain.protocol.groups import GroupPayload
from bondchain.protocol.messages import OldValues
from bondchain.readout.steps import Piece, Views

LARGEST_TOTAL = 1e60  # Of a site's running totals. Those of a start state are below 1e30.


def check_payload(part: object, program: Program) -> None:
    """Raises ValueError. It goes through all parts of a payload."""
    if isinstance(part, GroupPayload | Spread) or (isinstance(part, Views) and part.headers):
        raise ValueError("a guest has spoken as if it were in a group")
    match part:
        case Site():
            _check_site(part, program)
        case BlockTensor():
            _check_tensor(part)
        case Piece():
            check_range("the site of a guest's piece", (part.site,), program.site_count - 1)
            check_range("the layer of a guest's piece", (part.layer,), program.depth)
        case OldValues():
            check_range("the layer of a guest's old values", (part.layer,), program.depth)
        case int():
            check_range("a number from a guest", (part,), MOST_LAYERS)
    if isinstance(part, Struct | tuple | list) and not isinstance(part, Site | BlockTensor):
        for each in astuple(part) if isinstance(part, Struct) else part:
            check_payload(each, program)


def _check_site(site: Site, program: Program) -> None:
    check_range("the index of a guest's site", (site.index,), program.site_count - 1)
    check_range("the clock or the layer of a guest's site", (site.clock, site.layer), program.depth)
    check_range("a classical bit of a guest's site", site.bits, 2**32 - 1)
    check_range("a count of a guest's site", tuple(count + 1 for count in site.counts), program.site_count)
    _check_tensor(site.tensor)
    if site.schmidt.dtype != np.float64 or site.schmidt.shape != site.tensor.shape[:1]:
        raise ValueError("the Schmidt values of a guest's site do not fit its tensor")
    if not all(abs(getattr(site, name)) <= LARGEST_TOTAL for name in RUNNING_TOTALS):
        raise ValueError("a running total of a guest's site is out of bounds")


def _check_tensor(tensor: BlockTensor) -> None:
    has_its_shape = BlockTensor.from_table(tensor.table, tensor.data).shape == tensor.shape
    if not has_its_shape or tensor.data.dtype.kind != "c" or max(tensor.shape) > MOST_BOND:
        raise ValueError("a guest's tensor does not have the form that it claims")
