"""What the nodes of groups say to each other. node/group.py says what a group is.

    member ── Standing ────> owner      How fast and how busy it is.
           <─ Compute ─────             Its parts of one gate.
           ── PartReport ──>            A part is weighed, free or written, or has failed a check.
           <─ FindSheaves ─             Which vectors a part is to find next.
           <─ WriteParts ──             What the gate keeps,
           <─ Drop ────────             or that this try is over.

    reader ── FetchBlocks ─> holder     For a part, a gather or a move.
           <─ Blocks ──────
     slice ── SliceRows ───> slice
       any ── Release ─────> holder     No header names these bundles any more.
       any ── Gather ──────> any        Make this site whole, and save it or read it.
    dealer ── ReadTerms ───> holder     Its share of a local reading.
           <─ TermRows ─────

All are payloads of an attempt's links (node/link.py), so each comes exactly once. They come in any order.
"""

from typing import Literal, NamedTuple

from msgspec import Struct

from bondchain.mps.site import Site
from bondchain.mps.spread.bundles import Excerpt
from bondchain.mps.spread.header import BundleName, SiteHeader, Spread
from bondchain.mps.spread.orders import Allotment, PartChoice, PartName, PartOrder, Report, SharedRows
from bondchain.mps.tensor import Array
from bondchain.readout.by_blocks import Term

# Two nodes have a link and a stream for each lane, so that nothing waits behind what is larger or less
# urgent: sites and readings; all small payloads of groups; the cargoes that gates wait for; and those of
# `Gather`s.
Lane = Literal["sites", "parts", "blocks", "gathers"]
CARGO_LANES: tuple[Lane, ...] = ("blocks", "gathers")


class Cargo:
    """Arrays that are sent from where they lie. They may be strided, and arrive with the same shapes.

    Of all cargoes that wait for a node's link, the most urgent goes first: see runtime/net/precedence.py.
    """

    def __init__(self, pieces: list[Array], urgency: float = 0.0) -> None:
        self.pieces, self.urgency = pieces, urgency
        self.size_bytes = sum(piece.nbytes for piece in pieces)


class TryName(NamedTuple):
    """One dealing of one gate. On each bond, later ones are greater."""

    bond: int
    clock: int
    try_number: int

    @classmethod
    def of(cls, part: PartName) -> "TryName":
        return cls(part.bond, part.clock, part.try_number)


class PartProgress(NamedTuple):
    name: PartName
    done_s: float  # Both are costs.
    left_s: float


class _Payload(Struct, frozen=True, eq=False, tag=True):
    pass


class Standing(_Payload, frozen=True):
    serial: int
    speed: float  # See node/pace.py.
    link_bytes_per_s: float
    other_work_s: float  # The cost of what it has under way, beside this owner's parts.
    room_bytes: int  # For those parts.
    is_emptying: bool  # Some of its memory will soon be free, with no further gate.
    parts: tuple[PartProgress, ...]


class Compute(_Payload, frozen=True):
    orders: tuple[PartOrder, ...]
    layer: int
    gate_cost_s: float  # By mps/cost.py. Nodes count all their work in those units.
    scale: float  # It is so many times the cost of all the gate's steps.


class PartReport(_Payload, frozen=True):
    report: Report


class WriteParts(_Payload, frozen=True):
    choices: tuple[PartChoice, ...]


class FindSheaves(_Payload, frozen=True):
    allotments: tuple[Allotment, ...]


class Drop(_Payload, frozen=True):
    name: TryName


class FetchBlocks(_Payload, frozen=True):
    token: int  # The reader's.
    excerpts: tuple[Excerpt, ...]
    urgency: float  # See `Cargo`.
    # At the end of a `Gather`: all the site's bundles that the holder has. Each was kept for this.
    gathered: tuple[BundleName, ...] = ()
    lane: Lane = "blocks"  # For the answer.


class Blocks(_Payload, frozen=True):
    token: int
    piece_counts: tuple[tuple[int, int], ...]  # For each excerpt in the cargo: its number, and its pieces.
    cargo: Cargo


class SliceRows(_Payload, frozen=True):
    rows: SharedRows  # But for its numbers, which are the cargo.
    cargo: Cargo


class Release(_Payload, frozen=True):
    names: tuple[BundleName, ...]
    gather_count: int  # So many `Gather`s have named them.


class Gather(_Payload, frozen=True):
    site: Site
    spread: Spread
    checkpoint_serials: tuple[int, ...]
    reading_layers: tuple[int, ...]
    is_second_copy: bool = False


class ReadTerms(_Payload, frozen=True):
    token: int  # The dealer's.
    layer: int
    headers: tuple[SiteHeader, ...]
    terms: dict[int, Term]


class TermRows(_Payload, frozen=True):
    token: int
    rows: bytes
    cpu_s: float


class Knock(_Payload, frozen=True):
    """It only has to be acknowledged."""


Carrier = Blocks | SliceRows
GroupPayload = (
    Standing | Compute | PartReport | WriteParts | Drop | FetchBlocks | Carrier | Release | Gather | Knock
) | (FindSheaves | ReadTerms | TermRows)
