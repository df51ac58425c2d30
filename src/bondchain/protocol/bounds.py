"""The bounds of what nodes report and leaders order. A message with a value beyond them is dropped whole.

Most are types, which the decoder checks. `messages.admit` checks the rest: arrays, and records that the store
holds too, whose types must go on reading whatever an earlier release has stored.

The bounds are far beyond anything true. They are there so that sums cannot overflow, and nothing that is
divided by can be 0. Within them a node can still lie, which harms only the runs that it takes part in.
"""

import math
import re
from collections.abc import Sequence
from typing import Annotated

import numpy as np
from msgspec import Meta

from bondchain.mps import tensor
from bondchain.mps.tensor import Array
from bondchain.protocol.failures import ProgramPlace

MOST_LAYERS = 2**40  # Also of gates, and of anything else that a run counts.
MOST_SITES = 2**20
MOST_BOND = tensor.MOST_BOND
MOST_BYTES = 2**50
MOST_ENTRIES = 2**16  # Of any table in a report: runs, peers, layers, shards, points or places.
MOST_TEXT = 4000  # Characters. A longer text is cut short.

Number = Annotated[int, Meta(ge=0, le=2**63 - 1)]  # A serial, or a count that is only ever compared.
Layer = Annotated[int, Meta(ge=0, le=MOST_LAYERS)]
ByteCount = Annotated[int, Meta(ge=0, le=MOST_BYTES)]
Threads = Annotated[int, Meta(ge=0, le=4096)]
Seconds = Annotated[float, Meta(ge=0, le=1e12)]
Word = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.-]{0,200}\Z")]  # Names a node, a machine, a rack or a run.
Address = Annotated[str, Meta(pattern=r"^[!-~]{0,300}\Z")]
Fingerprint = Annotated[str, Meta(pattern=r"^[ -~]{0,300}\Z")]
Proof = Annotated[bytes, Meta(max_length=64)]
FEW = Meta(max_length=MOST_ENTRIES)

_CONTROL_CHARACTER = re.compile(r"[\x00-\x09\x0b-\x1f\x7f-\x9f]")
# For the columns of a report's two tables: see `RunReport`.
_SITE_BOUNDS = [0, 0, 0, 0, 1], [MOST_SITES, MOST_LAYERS, MOST_LAYERS, MOST_LAYERS, MOST_BOND]
_MEASURE_BOUNDS = [0, -1e18, 1e-18, 1e-3], [1e18, 0, 1, 1]


def tamed(text: str) -> str:
    """A node's words, fit for the store and for other people's terminals."""
    return _CONTROL_CHARACTER.sub(" ", text[:MOST_TEXT])


def check_sites(sites: Array) -> None:
    least, most = _SITE_BOUNDS
    if sites.dtype != np.int64 or sites.shape[1:] != (len(least),) or not _are_within(sites, least, most):
        raise ValueError("its table of sites is out of bounds")


def tamed_measures(measures: Array, site_count: int) -> Array:
    """These only steer and inform, and are results of arithmetic. So they are clipped, and not refused."""
    least, most = _MEASURE_BOUNDS
    if measures.dtype != np.float64 or measures.shape != (site_count, len(least)):
        raise ValueError("its table of measures has the wrong shape")
    if _are_within(measures, least, most):
        return measures
    return np.asarray(np.fmin(np.fmax(measures, least), most))  # These two also replace NaN.


def _are_within(table: Array, least: Sequence[float], most: Sequence[float]) -> bool:
    """Not by NumPy, which would let go of the interpreter. A busy leader waits long to get that back."""
    for column, low, high in zip(table.T.tolist(), least, most, strict=True):
        if column and (min(column) < low or max(column) > high or math.isnan(sum(column))):
            return False
    return True


def check_range(what: str, numbers: tuple[int, ...], most: int) -> None:
    if numbers and not 0 <= min(numbers) <= max(numbers) <= most:
        raise ValueError(f"{what} is out of bounds")


def check_places(places: tuple[ProgramPlace, ...]) -> None:
    check_range("the number of its places", (len(places),), 2**13)  # Twice as many as a node has threads.
    for each in places:
        if not re.fullmatch(r"[\w-]{0,200} \w{0,20}", f"{each.run} {each.work}", re.ASCII):
            raise ValueError("a place has no proper name")
        ends = each.first_site, each.last_site, each.first_layer, each.last_layer
        if not -1 <= min(ends) <= max(ends) < 2**63:
            raise ValueError("a place is out of bounds")
