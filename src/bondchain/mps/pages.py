"""A page of a program: some consecutive steps of one site, and their bytes (docs/formats.md).

A *step* is a gate as one of its two sites sees it. A site's clock is the number of its next step, and its
*history* is a running hash of those before. A page begins with the history that the site must have by then.
The *census* in a program's index counts each bond's steps in bands of layers.
"""

import struct
import zlib
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

import numpy as np
import xxhash
from msgspec import Struct

from bondchain.errors import Corrupt
from bondchain.mps.dynamic.table import RecipeTable
from bondchain.mps.fans import NO_FAN, RIGHT
from bondchain.mps.tensor import Array

# A page should hold about PAGE_MATRICES different matrices at most, which are 20 KiB. If no bond has more
# than that, pages are long. Otherwise they are short, and only half of their steps are on the right bond.
PAGE_MATRICES, SHORT_PAGE_STEPS, LONG_PAGE_STEPS = 80, 128, 1024
# A slot has this added once if its step splits only the left site, and twice if only the right. No file has
# such a slot: see dynamic/drawing.py.
SLOT_LIMIT = 2**16
DRAWN_SLOT = 2**18  # Likewise, if the weight that its matrix leaves is the chance of the outcomes in it.
ASKED_SLOT = 2**19  # Likewise, if its recipe needs its sites: see dynamic/following.py.
FAN_SLOT = 2**24  # In a file, the slot of a fan has its side times this added: see fans.py.
CENSUS_CELLS = 2**18  # 174 bands of layers at 1,500 sites, read in a few milliseconds.
HISTORY_FACTOR = 0x9E3779B97F4A7C15
_HISTORY_POWERS = np.cumprod(np.full(LONG_PAGE_STEPS, HISTORY_FACTOR, np.uint64))
_HASHES = struct.Struct("<QQ")  # The first history, and the checksum of the page's matrices.
_AXIS_BYTES = 3 * 8
# The hashes, up to three words for each step, and an axis before and after each.
MAX_PAGE_BYTES = _HASHES.size + 3 * 4 * LONG_PAGE_STEPS + _AXIS_BYTES * (LONG_PAGE_STEPS + 1)
FEWEST_CACHED = 5  # A node places a few sites together, and comes back to the page of each several times.

Key = TypeVar("Key")


class Page(Struct, frozen=True, gc=False):
    first_clock: int
    first_history: int
    layers: Array  # uint32, for each step.
    bonds: Array  # uint32
    slots: Array  # uint32: where the step's matrix is in `matrices`. Only for steps on the right bond.
    matrices: Array  # complex128[:, 4, 4], row 2p+q and column 2s+t, the left site most significant.
    axes: Array | None = None  # Of the site's basis, before the first step and after each. See basis.py.
    recipes: RecipeTable | None = None  # Only a dynamic program has them.
    stops: tuple[int, ...] = ()  # The layers of the fans, and of the recipes that need their sites.
    undrawn: tuple[int, ...] = ()  # The steps that a trajectory may draw ahead.
    recipe_bytes: int = 0  # Of their table in the file, once it is inflated.
    opening_s: float = 0.0  # What they should take to decode and to draw.
    fan_sides: Array | None = None  # For each step. Only a program with fans has them.
    bond_gate_count: int = 0  # How many gates the site's right bond has in the whole program.

    @property
    def array_bytes(self) -> int:
        return 3 * self.layers.nbytes + self.matrices.nbytes + (0 if self.axes is None else self.axes.nbytes)


class PageCache(dict[Key, Page]):
    """Pages, oldest first. Its owner must hold a lock to add one."""

    recipe_bytes = array_bytes = 0  # Of all its pages.

    def add(self, key: Key, page: Page, most_pages: int, most_recipe_bytes: int) -> None:
        if key in self:
            self._drop(key)
        self[key] = page
        self.recipe_bytes += page.recipe_bytes
        self.array_bytes += page.array_bytes
        while len(self) > most_pages or (self.recipe_bytes > most_recipe_bytes and len(self) > FEWEST_CACHED):
            self._drop(next(iter(self)))

    def _drop(self, key: Key) -> None:
        page = self.pop(key)
        self.recipe_bytes -= page.recipe_bytes
        self.array_bytes -= page.array_bytes


def history_after(history: int, layers: Array, bonds: Array) -> int:
    """Add up to a page of gates to a site's history. A missing, doubled or misplaced gate changes it.

    Each gate makes it (history + layer * 2**32 + bond + 1) * HISTORY_FACTOR, modulo 2**64.
    """
    if len(layers) == 0:
        return history
    terms = (layers.astype(np.uint64) << np.uint64(32)) + bonds.astype(np.uint64) + np.uint64(1)
    powers = _HISTORY_POWERS[: len(terms)]
    return (history * int(powers[-1]) + int(terms[::-1] @ powers)) % 2**64


def encode(history: int, steps: Array, slots: Array, places: Array, matrices: Array, axes: Array) -> bytes:
    """Each step is twice its layer, plus 1 on the right bond. `places` are the matrices' numbers in the file.

    Differences are stored, with the first bytes of all words together, then the second: they compress well.
    """
    moves = steps[1:] - (steps[:-1] >> 1 << 1)
    words = np.concatenate([steps[:1], moves, slots, places[:1], places[1:] - places[:-1]])
    planes = words.astype("<u4").view(np.uint8).reshape(-1, 4).T
    hashes = _HASHES.pack(history, xxhash.xxh3_64_intdigest(matrices.tobytes()))
    return hashes + planes.tobytes() + axes.astype("<f8").tobytes()


def with_matrices(raw: bytes, matrices: Array) -> bytes:
    """The same page for other matrices in the same places."""
    history, _ = _HASHES.unpack_from(raw)
    return _HASHES.pack(history, xxhash.xxh3_64_intdigest(matrices.tobytes())) + raw[_HASHES.size :]


def decode(
    raw: bytes, site: int, clocks: range, has_axes: bool, has_fans: bool, gather: Callable[[Array], Array]
) -> Page:
    """The page of the steps with these clocks. `gather` fetches matrices by their numbers in the file."""
    count = len(clocks)
    axes_at = len(raw) - _AXIS_BYTES * (count + 1) * has_axes
    try:
        history, checksum = _HASHES.unpack_from(raw[: max(0, axes_at)])
        planes = np.frombuffer(raw[_HASHES.size : axes_at], np.uint8).reshape(4, -1)
        words = np.frombuffer(planes.T.tobytes(), "<u4")
        moves, is_right = words[:count], words[:count] & 1
        slots, places_at = np.zeros(count, np.uint32), count + np.count_nonzero(is_right)
        slots[is_right.astype(bool)] = words[count:places_at]
        fan_sides, slots = np.divmod(slots, np.uint32(FAN_SLOT)) if has_fans else (None, slots)
        if fan_sides is not None and fan_sides.max(initial=0) > RIGHT:
            raise ValueError
        places = words[places_at:].cumsum(dtype=np.int64)
        lacks_a_matrix = places_at > count and slots.max() >= len(places)
        if len(words) < places_at or len(places) > SHORT_PAGE_STEPS or lacks_a_matrix:
            raise ValueError
    except (struct.error, ValueError, IndexError) as error:
        raise Corrupt(f"the program's steps for site {site} are damaged") from error
    matrices = gather(places)
    if xxhash.xxh3_64_intdigest(matrices.tobytes()) != checksum:
        raise Corrupt(f"the program's matrices for site {site} are damaged")
    layers, bonds = (moves >> 1).cumsum(dtype=np.uint32), is_right + np.uint32((site - 1) % 2**32)
    axes = np.frombuffer(raw[axes_at:], "<f8").reshape(-1, 3) if has_axes else None
    stops = () if fan_sides is None else tuple(layers[fan_sides != NO_FAN].tolist())
    return Page(clocks.start, history, layers, bonds, slots, matrices, axes, stops=stops, fan_sides=fan_sides)


def deflate(raw: bytes) -> bytes:
    packer = zlib.compressobj(1, wbits=12, memLevel=5)  # Clearing the default tables costs more than a page.
    return packer.compress(raw) + packer.flush()


def inflate(packed: bytes, most_bytes: int, what: str) -> bytes:
    unpacker = zlib.decompressobj()
    with suppress(zlib.error):
        raw = unpacker.decompress(packed, most_bytes + 1)
        if unpacker.eof:
            return raw
    raise Corrupt(f"the program's {what} is damaged, or is larger than any circuit's")


def census_edges(site_count: int, depth: int) -> Array:
    band_count = max(1, min(depth, CENSUS_CELLS // site_count))
    return np.arange(band_count + 1) * max(1, depth) // band_count


def take_census(site_count: int, depth: int, layers: Array, bonds: Array) -> bytes:
    widths = np.diff(census_edges(site_count, depth))
    cells = bonds.astype(np.int64) * len(widths) + np.repeat(np.arange(len(widths)), widths)[layers]
    counts = np.bincount(cells, minlength=(site_count - 1) * len(widths))
    return zlib.compress(counts.astype("<u4").tobytes(), 1)
