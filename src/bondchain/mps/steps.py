"""The plain data that a reading is made of.

A *step* is a small computation that lives at one site, and a *piece* is one of its inputs. A piece rests with
the owner of its site and moves when the cuts do, as sites do. A step runs once all of its pieces are there,
uses them up, and makes pieces for other steps. readout.py and sweep.py say what the steps do.
"""

import math
from enum import IntEnum

from msgspec import Struct

from bondchain.mps.environment import Environment, Half, size_bytes
from bondchain.mps.site import Array, Site
from bondchain.mps.tensor import BlockTensor


class Purpose(IntEnum):
    """Which of a run's readings a step belongs to."""

    FINAL = 0
    SERIES = 1
    WATCH = 2  # Nothing is read but the fidelity.
    VERDICT = 3  # The fidelity has yet to decide among the other three.


class Kind(IntEnum):
    LEFT = 0  # Carry the left environment over a site.
    RIGHT = 1
    LEFT_SEAM = 2  # Decide whether a stretch must be crossed again.
    RIGHT_SEAM = 3
    LANE = 4
    CUT = 5
    DIGEST = 6
    GATHER = 7
    HOLD = 8  # Keep a site until the verdict comes.


class Step(Struct, frozen=True, array_like=True, gc=False):
    purpose: Purpose
    kind: Kind
    number: int = 0  # Of the lane; of the pass over a stretch; or of the wave that reaches a seam.


class _Payload(Struct, frozen=True, eq=False, tag=True, array_like=True, gc=False):
    @property
    def nbytes(self) -> int:
        return 0


class Held(_Payload, frozen=True):
    site: Site

    @property
    def nbytes(self) -> int:
        return self.site.tensor.nbytes


class Verdict(_Payload, frozen=True):
    purpose: Purpose


class Findings(_Payload, frozen=True):
    """Results on their way to the point. No two have a key in common."""

    found: dict[int, bytes]

    @property
    def nbytes(self) -> int:
        return sum(map(len, self.found.values()))


class Crossed(_Payload, frozen=True):
    """A site, with what one sweep has made of it so far. Lanes and cuts get it once that is settled."""

    tensor: BlockTensor
    schmidt: Array  # This and the next are of its left bond.
    discarded: float
    basis: Array | None  # Turns its qubit, as it is stored, into the circuit's. None if the two agree.
    half: Half = {}
    factor: float = 1.0  # By which the environment was rescaled after crossing.
    on_right_bond: Environment = {}  # Kept only where Schmidt values are wanted.

    @property
    def nbytes(self) -> int:
        return self.tensor.nbytes + size_bytes(self.half) + size_bytes(self.on_right_bond)


class Wave(_Payload, frozen=True):
    """One pass of an environment along a stretch, and on to the next seam."""

    environment: Environment | None  # None: the last pass still stands.
    is_settled: bool  # No other wave will follow.
    number: int = 0  # How many waves the next seam has had before this one.
    discarded: float = 0.0  # A fading mean over the bonds that it has just crossed.
    widest_bond: int = 1  # This and the next cover all stretches so far, if the wave is settled.
    worst_mismatch: float = 0.0

    @property
    def nbytes(self) -> int:
        return size_bytes(self.environment)


class Seam(_Payload, frozen=True):
    """What a sweep remembers at the bond where one stretch ends and the next begins."""

    schmidt: Array
    sizes: tuple[int, ...]  # Of the bond's sectors.
    assumed: Environment | None = None  # What the newest pass over the next stretch started from.
    better: Environment | None = None  # What the stretch before has ended with since, if it is too different.
    mismatch: float = math.inf  # Between what was assumed and the newest end of the stretch before.
    first_mismatch: float = math.inf
    passes: int = 0  # Over the next stretch.
    waves_sent: int = 0  # To the next seam.
    widest_bond: int = 1  # In the stretch before.

    @property
    def nbytes(self) -> int:
        return size_bytes(self.assumed) + size_bytes(self.better)


class Cargo(_Payload, frozen=True):
    """What a lane carries from site to site. Empty before its first."""

    arrays: tuple[Array, ...] = ()
    environments: tuple[Environment, ...] = ()
    stride: int = 0  # A long lane that ends starts the one whose turn is this much later.

    @property
    def nbytes(self) -> int:
        return sum(array.nbytes for array in self.arrays) + sum(map(size_bytes, self.environments))


class Piece(Struct, frozen=True, eq=False, gc=False):
    layer: int
    site: int
    step: Step
    slot: int  # Tells the inputs of one step apart, and puts them in order.
    payload: Held | Verdict | Findings | Crossed | Wave | Seam | Cargo

    @property
    def nbytes(self) -> int:
        return self.payload.nbytes
