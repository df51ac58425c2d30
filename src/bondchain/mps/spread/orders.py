"""What a gate's owner and its parts tell each other. Only `SharedRows` holds an array."""

from enum import IntEnum

from msgspec import Struct

from bondchain.mps.spread.bundles import Excerpt, Operand
from bondchain.mps.spread.header import BundleName, Sheaf
from bondchain.mps.tensor import Array

RowRanges = tuple[tuple[int, int], ...]  # Where each of some runs of rows, or columns, starts and stops.
Area = tuple[RowRanges, RowRanges]  # Rows and columns. Those of a Gram matrix go from its diagonal on.


class PartAction(IntEnum):
    """As in kernel/part.c. What a slice has made in one, the others take in with its `taking`."""

    MERGE = 0
    TAKE_MERGED = 1
    SQUARE = 2
    TAKE_SQUARED = 3
    WEIGH = 4
    FIND = 5
    WRITE = 6
    TAKE_VECTORS = 7
    CHECK = 8
    WEIGH_WAVE = 9
    CHOOSE = 10
    WRITE_SHEAF = 11

    @property
    def taking(self) -> "PartAction":
        return PartAction.TAKE_VECTORS if self == PartAction.FIND else PartAction(self + 1)


class Tally(IntEnum):
    """What each component reports of each of its rows as it writes. This is kernel/kernel.h's Tally."""

    NONE = 0
    LOST_WEIGHTS = 1  # See kernel/residual.c.
    KEPT_WEIGHTS = 2  # See kernel/compensation.c.


class PartName(Struct, frozen=True, order=True, array_like=True):
    bond: int  # The index of the gate's left site,
    clock: int  # and that site's clock before the gate.
    try_number: int  # It is new with each dealing of the gate.
    part: int


class PartTerms(Struct, frozen=True, array_like=True):
    """This is kernel/kernel.h's Terms, but for the threads."""

    max_bond: int
    cutoff: float
    threshold: float
    is_single: bool
    route: int
    compensates: bool
    slice_index: int
    slice_count: int
    first_strips: tuple[int, ...]  # Of its components.
    probed: tuple[int, ...]  # Its terms of the images, as `wanted` in kernel/reweighting.c.


class Audience(Struct, frozen=True, array_like=True):
    """All the parts of one component, whose numbers are in a row."""

    first_part: int
    nodes: tuple[str, ...]
    columns: int


class Exchange(Struct, frozen=True, array_like=True):
    """An action that some parts share out by rows, or that one takes in pieces as its blocks come."""

    action: PartAction
    audiences: tuple[Audience, ...]
    # What this part makes: for each piece, what the kernel is given, and what goes to each audience.
    pieces: tuple[tuple[bytes, tuple[Area, ...]], ...]
    pieces_s: tuple[float, ...]  # The cost of each.
    taken_count: int  # How many pieces it gets from the others.


class Wave(Struct, frozen=True, array_like=True):
    """Some of a part's components, which can be weighed before the others' blocks have come."""

    flags: bytes  # For each of the part's components: does it belong to this wave or an earlier one?
    cost_s: float


class PartOrder(Struct, frozen=True, array_like=True):
    name: PartName
    node: str
    excerpts: tuple[Excerpt, ...]  # Of the old sites' bundles.
    weighing_s: float  # The cost of its steps before the choice, as in mps/cost.py,
    writing_s: float  # and an estimate for those after it.
    memory_bytes: int  # The most that it holds at any time, with all that it is sent and all that it writes.
    written_bytes: int  # An estimate of what stays of that, as bundles.
    spare_bytes: int  # So much of it is free while it waits for the choice.

    scratch_bytes: int  # What its first action allocates.
    terms: PartTerms
    matrix: bytes
    operands: tuple[Operand, Operand]
    schmidts: tuple[bytes, bytes]
    new_bundles: tuple[BundleName, BundleName]
    weighing_length: int  # The doubles of its components' Weighings.
    shape: tuple[int, int]  # The rows of all its components, and their columns.
    widths: tuple[int, ...]  # The columns of each.
    slices: Audience  # Itself among them.
    exchanges: tuple[Exchange, ...]
    waves: tuple[Wave, ...]  # All but the last.
    batch_sizes: tuple[int, ...]  # How many more of the excerpts each of its first actions needs.


class SharedRows(Struct, frozen=True, eq=False, array_like=True):
    """What one slice has made for another."""

    to: PartName
    node: str
    numbers: Array  # Flat bytes.
    action: PartAction
    area: Area = (), ()  # Vectors have none.
    sheaf: Sheaf | None = None  # Only vectors have one.


class SheafOrder(Struct, frozen=True, array_like=True):
    number: int  # Among those of its component.
    component: int  # Among those of the part.
    sheaf: Sheaf
    finding_s: float  # These two are costs.
    writing_s: float


class Allotment(Struct, frozen=True, array_like=True):
    """Sheaves for one part to find. Those that reach beyond what is kept are void."""

    name: PartName
    node: str
    sheaves: tuple[SheafOrder, ...]
    final_count: int | None = None  # A slice's last says how many it has been given in all.


class PartChoice(Struct, frozen=True, array_like=True):
    """What the gate has decided from its components' weights, for one part."""

    name: PartName
    node: str
    kept: tuple[int, ...]  # How many states each of the part's components keeps,
    kept_weight: float  # and what all that the gate keeps weighs.
    tally: Tally
    writing_s: float
    settled: tuple[int, ...]  # So many of each component's early vectors are those of the whole gate.
    checkers: tuple[int, ...] = ()  # The slices that get the vectors of all sheaves,
    sheaf_count: int = 0  # and how many of those there are.


class PartTimes(Struct, frozen=True, array_like=True):
    """Of a part's steps since its last report. See Site.cpu_s and Site.path_s."""

    cpu_s: float = 0.0
    path_s: float = 0.0


class PartWeighed(Struct, frozen=True, array_like=True, tag=True):
    name: PartName
    times: PartTimes
    weighings: bytes
    image_flags: (
        bytes  # A bit for each entry of the images (kernel/reweighting.c). Most of a part's are zero,
    )
    images: bytes  # and only the others are sent.


class PartFree(Struct, frozen=True, array_like=True, tag=True):
    """A slice has done what it can with its last sheaf, and asks for another."""

    name: PartName
    times: PartTimes


class PartWritten(Struct, frozen=True, array_like=True, tag=True):
    name: PartName
    times: PartTimes
    tallies: bytes


class PartFailed(Struct, frozen=True, array_like=True, tag=True):
    """A check of the gate's own has failed, as it would have in the whole gate."""

    name: PartName
    times: PartTimes


Report = PartWeighed | PartFree | PartWritten | PartFailed
