"""What a gate's owner and its parts tell each other. Only `Rows` holds an array."""

from msgspec import Struct

from bondchain.mps.spread.bundles import Excerpt
from bondchain.mps.tensor import Array


class PartName(Struct, frozen=True, order=True, array_like=True):
    bond: int  # The index of the gate's left site,
    clock: int  # and that site's clock before the gate.
    try_number: int  # It is new with each dealing of the gate.
    part: int


class PartOrder(Struct, frozen=True, array_like=True):
    name: PartName
    node: str
    excerpts: tuple[Excerpt, ...]  # Of the old sites' bundles.
    weighing_s: float  # The cost of its steps before the choice, as in mps/cost.py,
    writing_s: float  # and an estimate for those after it.
    memory_bytes: int  # The most that it holds at any time, with all that it is sent and all that it writes.
    written_bytes: int  # An estimate of what stays of that, as bundles.


class Rows(Struct, frozen=True, eq=False, array_like=True):
    """What one slice has made for another."""

    to: PartName
    node: str
    numbers: Array  # Flat bytes.


class Choice(Struct, frozen=True, array_like=True):
    """What the gate has decided from its components' weights, for one part."""

    name: PartName
    node: str


class Weighed(Struct, frozen=True, array_like=True, tag=True):
    name: PartName


class Written(Struct, frozen=True, array_like=True, tag=True):
    name: PartName


class Failed(Struct, frozen=True, array_like=True, tag=True):
    """A check of the gate's own has failed, as it would have in the whole gate."""

    name: PartName


Report = Weighed | Written | Failed
