"""The plain data that a reading is made of.

Each site of the state *rests* with its owner until the reading has done with it. Everything else *moves* from
site to site: environments, Pauli strings, samples. Both are *pieces*, and change nodes when the cuts do. A
*step* takes one moving piece over as many resting sites as are at hand. No bit depends on how many those are.

    Piece: a layer, a purpose, a site, and one of these bodies
      Resting                                     the site itself, with what the traversals have made of it
      BraSite                                     a site of the bra, which rests for all readings (bra.py)
      Pass                                        an environment on its way
      LocalReading, LargeSiteReading,             what reads the sites, once both traversals have settled
        OpenPair, WalkState
      PartialResults                              what has been read, on its way to site 0
      ReadingChoice                               which reading follows an undecided one
"""

import math
from collections.abc import Sequence
from enum import IntEnum

from msgspec import Struct

from bondchain.mps.basis import Axis
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout.environment import Environment
from bondchain.readout.point import Point

LEFT, RIGHT = 0, 1  # The two *sides*: where an environment comes from.


class Purpose(IntEnum):
    """Which of a run's readings a piece belongs to."""

    FINAL = 0
    SERIES = 1
    FIDELITY = 2  # Nothing is read but the fidelity.
    UNDECIDED = 3  # The fidelity has yet to decide among the other three.


def _size_bytes(*tensors: BlockTensor | None) -> int:
    return sum(tensor.nbytes for tensor in tensors if tensor)


class Extent(Struct, frozen=True, array_like=True, gc=False):
    """How large some sites are: their widest bond, and the most entries that the blocks of one hold."""

    bond: int = 0
    entries: int = 0

    @classmethod
    def of(cls, tensor: BlockTensor) -> "Extent":
        return cls(max(tensor.shape), tensor.data.size)

    @classmethod
    def of_dense(cls, bond: int) -> "Extent":
        return cls(bond, 2 * bond**2)

    def __or__(self, other: "Extent") -> "Extent":
        return Extent(max(self.bond, other.bond), max(self.entries, other.entries))


class Crossed(Struct, frozen=True, eq=False, array_like=True, gc=False):
    """What one of the two traversals has made of a site so far."""

    passes: int = 0
    is_settled: bool = False  # No other pass will follow.
    half: BlockTensor | None = None  # Kept only if something will read it.
    factor: float = 1.0  # By which the environment was rescaled after crossing.
    on_right_bond: Environment | None = None  # Kept only where Schmidt values are wanted.
    arrived: Environment | None = None  # A large site may keep this, to make its half from. See memory.py.


class BraHalf(Struct, frozen=True, eq=False, array_like=True, gc=False):
    """A site's right half between the bra and the state: see bra.py."""

    tensor: BlockTensor
    exponent: int


class StretchBoundary(Struct, frozen=True, eq=False, array_like=True, gc=False):
    """What a traversal remembers at the bond where one stretch ends and the next begins."""

    passes_seen: int = 0  # How many have come from the stretch before.
    passes: int = 0  # How many have been started over the next stretch.
    assumed: Environment | None = None  # What the newest of those started from, unless that was the guess.
    better: Environment | None = None  # What the stretch before has ended with since, if it is too different.
    mismatch: float = math.inf  # Between what was assumed and the newest end of the stretch before.
    first_mismatch: float = math.inf
    widest: Extent = Extent()  # In the stretch before.


class _Body(Struct, eq=False, tag=True, array_like=True, gc=False):
    @property
    def nbytes(self) -> int:
        return 0


class Resting(_Body):
    """A site as it was at the reading's layer. Only step_queue.py changes it."""

    site: Site
    axis: Axis  # Of the basis that it is stored in.
    visits: int  # How many moving pieces have yet to come, not counting passes.
    crossed: list[Crossed]  # This and the next have an entry for each side.
    boundaries: list[StretchBoundary | None]  # Where the site is the first of a stretch.
    steps_under_way: int = 0
    bra_halves: tuple[BraHalf, ...] = ()  # One for each tier.
    # The rest is for large sites, and memory.py explains it.
    is_open: bool = True
    early_readers: int = 0  # How many have yet to come.
    has_late_readers: bool = False

    @property
    def is_settled(self) -> bool:
        return self.crossed[LEFT].is_settled and self.crossed[RIGHT].is_settled

    @property
    def halves(self) -> tuple[BlockTensor, BlockTensor]:
        left, right = self.crossed[LEFT].half, self.crossed[RIGHT].half
        assert left and right
        return left, right

    @property
    def nbytes(self) -> int:
        kept = sum(_size_bytes(each.half, each.arrived or each.on_right_bond) for each in self.crossed)
        at_boundaries = sum(_size_bytes(each.assumed, each.better) for each in self.boundaries if each)
        of_bra = sum(half.tensor.nbytes for half in self.bra_halves)
        return self.site.tensor.nbytes + kept + at_boundaries + of_bra


class BraSite(_Body):
    """One site of the bra. It belongs to no one reading, so its piece's layer and purpose mean nothing."""

    tensor: BlockTensor
    axis: Axis  # Of the basis that it is stored in.

    @property
    def nbytes(self) -> int:
        return self.tensor.nbytes


class Pass(_Body):
    """One pass of an environment along a stretch, and on to the next boundary. See stretches.py."""

    side: int
    environment: Environment | None  # None: start from the guess; or, if it is settled, the last pass stands.
    is_settled: bool  # No other pass will follow.
    number: int = 0  # How many passes the stretch has had before this one.
    is_at_boundary: bool = False  # It has come to the end of its stretch.
    schmidt: Array | None = None  # The Schmidt values of that boundary, if it comes from the right.
    widest: Extent = Extent()  # This and the next cover all stretches so far, if the pass is settled.
    total_mismatch: float = 0.0

    @property
    def nbytes(self) -> int:
        return _size_bytes(self.environment)


class LocalReading(_Body):
    """Reads what is local to the small sites, from its own to the end of that one's window. See local.py."""


class LargeSiteReading(_Body):
    """Reads what is local to one large site, without waiting for those on its left."""


class OpenPair(_Body):
    """The left one of a pair of neighbours, with its left half, on its way to the right one."""

    tensor: BlockTensor
    half: BlockTensor

    @property
    def nbytes(self) -> int:
        return _size_bytes(self.tensor, self.half)


class WalkState(_Body):
    """What a walk carries from site to site. Empty before its first. See walks.py."""

    walk: int
    stride: int = 0  # A walk that ends starts the one whose turn is this much later.
    arrays: tuple[Array, ...] = ()
    environments: tuple[Environment | None, ...] = ()
    are_hermitian: tuple[bool, ...] = ()  # For each of those.
    # For the sites of the step that made it. It does not travel.
    left_behind: tuple[tuple[BraHalf, ...], ...] = ()

    @property
    def nbytes(self) -> int:
        return sum(array.nbytes for array in self.arrays) + _size_bytes(*self.environments)


class ReadingChoice(_Body):
    """Begins the reading that the fidelity has chosen, from its site to the end of that site's window."""

    purpose: Purpose


class Topic(IntEnum):
    """What a partial result is about. All but the last two come from the local reading."""

    SUMMARIES = 0
    DIGESTS = 1
    QUBITS = 2
    PAIRS = 3
    SCHMIDT_VALUES = 4
    BITS = 5
    WALK = 6
    MISMATCH = 7


class PartialResult(Struct, frozen=True, array_like=True, gc=False):
    """Part of a point: some items on one topic."""

    topic: Topic
    first: int  # A site, a bond, a walk or a side. It puts the partial results on a topic in order.
    count: int
    data: bytes


class PartialResults(_Body):
    """On their way to the owner of site 0, which makes the point once it has them all."""

    found: list[PartialResult]
    cpu_s: float = 0.0  # Of the steps that led to them.

    @property
    def nbytes(self) -> int:
        return sum(len(each.data) for each in self.found)


PieceBody = (
    Resting
    | Pass
    | LocalReading
    | LargeSiteReading
    | OpenPair
    | WalkState
    | ReadingChoice
    | PartialResults
    | BraSite
)


class Piece(Struct, frozen=True, eq=False, gc=False):
    layer: int
    purpose: Purpose
    site: int
    body: PieceBody
    cpu_s: float = 0.0  # Of the steps that led to it, as far as no partial results have reported that yet.
    has_one_site: bool = False  # Other pieces see to the rest of its window.

    @property
    def nbytes(self) -> int:
        return self.body.nbytes


class Step(Struct, frozen=True, eq=False):
    """One moving piece, and the sites that it is to cross."""

    piece: Piece
    sites: Sequence[Resting]  # In the order of crossing. The step that makes the point has none.
    widest_bond: int = 1
    bond_squares: int = 0  # The sum of the square of each site's wider bond.
    is_memory_short: bool = False  # Then it keeps less, and later steps take longer.
    bra: Sequence[BraSite] = ()  # Beside each of the sites, for a walk that needs it.


class StepDone(Struct, eq=False):
    """What a step has made. A step changes nothing itself: the step queue acts on this."""

    onward: list[tuple[int, PieceBody]] = []  # Moving pieces, each with the site that it goes to.
    found: list[PartialResult] = []
    visits: Sequence[int] = ()  # For each of the step's sites, how many of its visits it has had,
    crossed: Sequence[Crossed] = ()  # or what a pass has made of it.
    bra_halves: Sequence[tuple[BraHalf, ...]] = ()  # What a walk has left behind at each.
    opened: list[Crossed] | None = None  # Its one site's `crossed`, with the halves that it has made.
    boundary: StretchBoundary | None = None  # The new state of the boundary before its one site.
    begun: list[Piece] = []  # The first pieces of another reading.
    point: Point | None = None
    cpu_s: float = 0.0
