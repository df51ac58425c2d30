"""The plain data that a reading is made of.

Each site of the state *rests* with its owner until the reading has done with it. Everything else *moves* from
site to site: environments, Pauli strings, samples. Both are *pieces*, and change nodes when the cuts do. A
*step* takes one moving piece over as many resting sites as are at hand. No bit depends on how many those are.

    Piece: a layer, a purpose, a site, and one of these bodies
      Resting                                     the site itself, with what the traversals have made of it
      BraSite                                     a site of the bra, which rests for all readings (bra.py)
      Pass, Sectors                               an environment on its way, or some of its blocks
      WindowReading, LargeSiteReading,            what reads the sites, once both traversals have come
        OpenPair, WalkState
      Views                                       sites for a local reading, which rest only for its walks
      PartialResults                              what has been read, on its way to site 0
      ReadingChoice                               which reading follows an undecided one
"""

from collections.abc import Sequence
from enum import IntEnum

from msgspec import Struct

from bondchain.mps.basis import Axis
from bondchain.mps.site import Site
from bondchain.mps.spread.header import SiteHeader
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.mps.views import ENTRIES, INDEX, SiteView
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

    is_settled: bool = False  # It has come, or never will.
    half: BlockTensor | None = None  # Kept only if something will read it.
    factor: float = 1.0  # By which the environment was rescaled after crossing.
    on_right_bond: Environment | None = None  # Kept only where Schmidt values are wanted.
    arrived: Environment | None = None  # A large site may keep this, to make its half from. See memory.py.


class BraHalf(Struct, frozen=True, eq=False, array_like=True, gc=False):
    """A site's right half between the bra and the state: see bra.py."""

    tensor: BlockTensor
    exponent: int


class _Body(Struct, eq=False, tag=True, array_like=True, gc=False):
    @property
    def nbytes(self) -> int:
        return 0


class Resting(_Body):
    """A site as it was at the reading's layer. Only step_queue.py changes it."""

    site: Site
    axis: Axis  # Of the basis that it is stored in.
    visits: int  # How many moving pieces have yet to come, not counting passes.
    crossed: list[Crossed]  # One for each side.
    steps_under_way: int = 0
    bra_halves: tuple[BraHalf, ...] = ()  # One for each tier.
    # The rest is for large sites, and memory.py explains it.
    is_open: bool = True
    early_readers: int = 0  # How many have yet to come.
    has_late_readers: bool = False
    sectors: dict[int, "Sectors"] = {}  # By side, until it is settled: what has come of an environment.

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
        of_bra = sum(half.tensor.nbytes for half in self.bra_halves)
        return self.site.tensor.nbytes + kept + of_bra + sum(each.nbytes for each in self.sectors.values())


class BraSite(_Body):
    """One site of the bra. It belongs to no one reading, so its piece's layer and purpose mean nothing."""

    tensor: BlockTensor
    axis: Axis  # Of the basis that it is stored in.

    @property
    def nbytes(self) -> int:
        return self.tensor.nbytes


class Pass(_Body):
    """An environment on its way along the chain. See traversal.py."""

    side: int
    environment: Environment
    widest: Extent = Extent()  # Of the sites so far.
    lost: float = 0.0  # What their bonds have discarded, since the environment was last rescaled.

    @property
    def nbytes(self) -> int:
        return _size_bytes(self.environment)


class Sectors(_Body):
    """Blocks of an environment, on the two bonds of a site. See by_sectors.py."""

    side: int
    widest: Extent  # These two are as in a `Pass`.
    lost: float
    near: dict[int, Array] = {}  # Without any, it says that a step on its own site has ended.
    far: dict[int, Array] = {}  # Kept only where Schmidt values are wanted.
    unclosed: list[int] = []  # Far sectors. A step closes these, or with none it settles the site.
    is_step: bool = False  # Or, where it rests: one is ready or under way.
    is_by_sectors: bool = False  # Otherwise the site waits for all, and is then crossed whole.

    @property
    def nbytes(self) -> int:
        return sum(block.nbytes for block in (*self.near.values(), *self.far.values()))


class WindowReading(_Body):
    """Reads the short strings of small sites, from its own to the end of that one's window."""


class LargeSiteReading(_Body):
    """Reads the short strings of one large site, without waiting for those on its left."""


class OpenPair(_Body):
    """The left one of a pair of neighbours, with its left half, on its way to the right one."""

    tensor: BlockTensor
    half: BlockTensor

    @property
    def nbytes(self) -> int:
        return _size_bytes(self.tensor, self.half)


class Views(_Body):
    """Sites of a local reading, by what is left to do with each. See view_pool.py."""

    new: list[SiteView] = []  # All that the plan asks.
    alone: list[SiteView] = []
    lefts: list[SiteView] = []  # Each is to be read with its right neighbour,
    rights: list[SiteView] = []  # or with its left one.
    headers: dict[int, SiteHeader] = {}  # By index, for those of them that have no entries: see by_blocks.py.

    @property
    def nbytes(self) -> int:
        if not (self.lefts or self.rights):
            return sum([view[ENTRIES].nbytes for view in self.new + self.alone])
        views = self.new + self.alone + self.lefts + self.rights  # One may be there three times.
        return sum({view[INDEX]: view[ENTRIES].nbytes for view in views}.values())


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
    """What a partial result is about. All but walks come from single sites and pairs."""

    SUMMARIES = 0
    DIGESTS = 1
    QUBITS = 2
    PAIRS = 3
    SCHMIDT_VALUES = 4
    BITS = 5
    WALK = 6
    CUTS = 7  # They come along with the sites' summaries, and count as no items.


class PartialResult(Struct, frozen=True, array_like=True, gc=False):
    """Part of a point: some items on one topic."""

    topic: Topic
    first: int  # A site, a bond or a walk. It puts a topic's partial results in order, unless their rows do.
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
    | Sectors
    | WindowReading
    | LargeSiteReading
    | OpenPair
    | Views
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
    sites: Sequence[Resting]  # In the order of crossing. There are none for views, or to make the point.
    widest_bond: int = 1
    bond_squares: int = 0  # The sum of the square of each site's wider bond.
    is_memory_short: bool = False  # Then it keeps less, and later steps take longer.
    bra: Sequence[BraSite] = ()  # Beside each of the sites, for a walk that needs it.

    @property
    def site_indices(self) -> list[int]:
        """Of all the sites that it works on, in no order."""
        if isinstance(views := self.piece.body, Views):
            return [view[INDEX] for view in views.alone + views.lefts + views.rights]
        return [resting.site.index for resting in self.sites] or [self.piece.site]


class StepDone(Struct, eq=False):
    """What a step has made. A step changes nothing itself: the step queue acts on this."""

    onward: list[tuple[int, PieceBody]] = []  # Moving pieces, each with the site that it goes to.
    found: list[PartialResult] = []
    visits: Sequence[int] = ()  # For each of the step's sites, how many of its visits it has had,
    crossed: Sequence[Crossed] = ()  # or what a pass has made of it.
    bra_halves: Sequence[tuple[BraHalf, ...]] = ()  # What a walk has left behind at each.
    opened: list[Crossed] | None = None  # Its one site's `crossed`, with the halves that it has made.
    begun: list[Piece] = []  # The first pieces of another reading.
    point: Point | None = None
    cpu_s: float = 0.0
