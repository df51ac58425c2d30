"""A program: two-site gates sorted into layers, in a file that a node reads a page at a time.

A gate is named by its layer and its bond; bond i joins sites i and i+1. Its *gate index* is its position
when all gates are sorted by (layer, bond). A *step* is a gate as one of its two sites sees it, and a site's
clock is the number of its next step. Steps are stored site by site, so the memory that a node needs does not
grow with the circuit. The format is described in docs/formats.md.
"""

import heapq
import struct
import threading
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import IO, Annotated

import msgspec
import numpy as np
import xxhash
from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from bondchain.errors import Corrupt
from bondchain.mps.charges import Symmetry
from bondchain.mps.frames import USERS_AXIS, Axis, Frames, are_axes, frame_matrix
from bondchain.mps.site import Array, Site
from bondchain.mps.travel import SPEED_BANDS, Speed, band_speeds
from bondchain.mps.wiring import Wiring

MAGIC = b"bondchain program 1\n"
PAGE_MATRICES = 80  # 20 KiB. A page has about this many at most,
SHORT_PAGE_STEPS = 128  # because half of a site's steps are on its right bond,
LONG_PAGE_STEPS = 1024  # or because no bond has more different ones.
CACHED_PAGES = 2048
CENSUS_CELLS = 2**18  # 174 bands of layers at 1,500 sites, read in a few milliseconds.
# An open program's index is in memory, and it compresses a thousandfold. These keep it below 100 MiB.
MAX_LAYERS = 10**7
MAX_BARRIERS = 10**5
HISTORY_FACTOR = 0x9E3779B97F4A7C15
_MATRIX_BYTES = 16 * 16
_AXIS_BYTES = 3 * 8
_OLD_DIGEST_LENGTH = 32  # Release 0.1 wrote a digest that anybody can forge. It is replaced unread.
# Two hashes, up to three words for each step, and an axis before and after each.
_MAX_PAGE_BYTES = 16 + 3 * 4 * LONG_PAGE_STEPS + _AXIS_BYTES * (LONG_PAGE_STEPS + 1)
_MAX_INDEX_BYTES = 8 * MAX_LAYERS + 2**24  # The other tables are far smaller than that of the layers.
_HISTORY_POWERS = np.cumprod(np.full(LONG_PAGE_STEPS, HISTORY_FACTOR, np.uint64))


def is_program(head: bytes) -> bool:
    """Does a file that begins with these bytes claim to be a program, of any version?"""
    return head.startswith(MAGIC.rpartition(b" ")[0])


def extend_history(history: int, layer: int, bond: int) -> int:
    """Add one gate to a site's running hash. A missing, doubled or misplaced gate changes it."""
    return (history + (layer << 32) + bond + 1) * HISTORY_FACTOR % 2**64


def _history_after(history: int, layers: Array, bonds: Array) -> int:
    """extend_history for up to a page of gates at once."""
    if len(layers) == 0:
        return history
    terms = (layers.astype(np.uint64) << np.uint64(32)) + bonds.astype(np.uint64) + np.uint64(1)
    powers = _HISTORY_POWERS[: len(terms)]
    return (history * int(powers[-1]) + int(terms[::-1] @ powers)) % 2**64


class Header(Struct, frozen=True, omit_defaults=True):
    qubit_count: int
    site_count: int  # At least 2: a lone qubit gets a spare neighbour.
    gate_count: int
    depth: int  # The number of layers.
    swap_count: int  # Swaps added to route distant gates.
    # For each barrier that was kept, the first layer after it.
    barrier_layers: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_BARRIERS)]
    digest: str  # Of the gates and the barriers.
    wiring: Wiring = Wiring()
    every_layers: int | None = None  # If set, a barrier was added every so many layers of the circuit.
    symmetry: Symmetry = Symmetry()
    final_axes: tuple[Axis, ...] = ()  # Of each site's last frame. Empty if no site leaves the user's basis.
    every_barriers: int = 1  # Only every so-manyth barrier of the circuit was kept.
    is_compiled: bool = False  # Otherwise it was written gate by gate, and is its own circuit.
    # How fast errors travel: see travel.py.
    speeds: Annotated[tuple[Speed, ...], msgspec.Meta(max_length=SPEED_BANDS)] = ()
    start_axes: tuple[Axis, ...] = ()  # The frames that a start state must be turned into, if there are any.

    def has_users_state(self, layer: int) -> bool:
        """Is the state after so many layers one of the user's circuit? Only there may values be read."""
        return not self.is_compiled or layer in (0, self.depth) or layer in self.barrier_layers

    def name_of_layer(self, layer: int) -> str:
        """What the user would call such a point."""
        if layer not in self.barrier_layers:
            return f"after {layer:,} of {self.depth:,} layers"
        number = self.barrier_layers.index(layer) + 1
        if self.every_layers:
            return f"after layer {number * self.every_layers:,} of the circuit as it was written"
        return f"at barrier {number * self.every_barriers:,} of the circuit, counting from 1"


class Page(Struct, frozen=True, gc=False):
    """A run of one site's steps."""

    first_clock: int
    first_history: int  # The site's running hash before the first of them.
    layers: Array  # uint32
    bonds: Array  # uint32
    slots: Array  # uint32: where the step's matrix is in `matrices`. Only for steps on the right bond.
    matrices: Array  # complex128[:, 4, 4], row 2p+q and column 2s+t, the left site most significant.
    axes: Array | None = None  # Of the site's frame, before the first step and after each. See frames.py.


class Program:
    """An open program file. Every page is checked as it is read. Safe to share between threads."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._lock = file, threading.Lock()
        self._pages: dict[int, Page] = {}
        self._size = size = file.seek(0, 2)
        if size < len(MAGIC) + 8 or self._read(0, len(MAGIC)) != MAGIC:
            raise Corrupt("not a bondchain program")
        start = int.from_bytes(self._read(size - 8, 8), "little")
        try:
            raw = _inflate(self._read(start, size - 8 - start), _MAX_INDEX_BYTES, "index")
            index = msgspec.msgpack.decode(raw, type=_Index)
            self.layer_starts = np.frombuffer(index.layer_starts, "<i8")  # Gate indices; depth + 1 of them.
            self.step_counts = np.frombuffer(index.step_counts, "<i8")  # For each site.
            self._page_offsets = np.frombuffer(index.page_offsets, "<i8")
        except (ValueError, OverflowError) as error:
            raise Corrupt("the program's index is damaged, or is larger than any circuit's") from error
        self.header = index.header
        self.site_count, self.depth = index.header.site_count, index.header.depth
        self._census, self._page_steps = index.census, index.page_steps
        self._first_pages = np.concatenate([[0], np.cumsum(self.step_counts // self._page_steps + 1)])
        if not (
            len(self.step_counts) == self.site_count == max(2, self.header.qubit_count)
            and self.step_counts.min() >= 0
            and self.step_counts.max() <= self.depth == len(self.layer_starts) - 1
            and len(self._page_offsets) == self._first_pages[-1] + 1
            and len(self.header.final_axes) in (0, self.site_count)
            and len(self.header.start_axes) in (0, len(self.header.final_axes))
            and self.header.wiring.fits(self.header.qubit_count)
        ):
            raise Corrupt("the program's index contradicts itself")
        self._matrix_count = (self._page_offsets.item(0) - len(MAGIC)) // _MATRIX_BYTES

    def close(self) -> None:
        self._file.close()

    def page(self, site: int, clock: int) -> Page:
        """The page with this step. After a site's last step, a page that ends just before `clock`."""
        page = self._pages.get(site)
        if page is None or not 0 <= clock - page.first_clock < self._page_steps:
            page = self._read_page(site, clock // self._page_steps)
            with self._lock:
                self._pages.pop(site, None)
                self._pages[site] = page
                if len(self._pages) > CACHED_PAGES:
                    del self._pages[next(iter(self._pages))]
        return page

    def next_step(self, site: Site) -> tuple[int, int]:
        """The layer and bond of the site's next gate; (depth, its own index) if it has had them all."""
        page = self.page(site.index, site.clock)
        at = site.clock - page.first_clock
        if at == len(page.layers):
            return self.depth, site.index
        return page.layers.item(at), page.bonds.item(at)

    def is_at(self, site: Site, layer: int) -> bool:
        """Has the site had exactly its gates below this layer, once each and in order?"""
        if site.clock > self.step_counts[site.index] or not site.layer <= layer <= self.next_step(site)[0]:
            return False
        page = self.page(site.index, site.clock)
        at = site.clock - page.first_clock
        return _history_after(page.first_history, page.layers[:at], page.bonds[:at]) == site.history

    def axis(self, site: int, clock: int) -> Axis:
        """The axis of the frame that the site is stored in after so many steps."""
        if not self.header.final_axes:
            return USERS_AXIS
        page = self.page(site, clock)
        assert page.axes is not None
        x, y, z = page.axes[clock - page.first_clock].tolist()
        return x, y, z

    def frame(self, site: int, clock: int) -> Array | None:
        """What turns the site back to the user's basis after so many steps. None if it is there already."""
        return frame_matrix(self.axis(site, clock))

    def stored_gates(self) -> Iterator[tuple[int, int, Array]]:
        """Every (layer, bond, matrix), in order of gate index, as they are applied: from frame to frame."""
        return heapq.merge(*map(self._gates_on, range(self.site_count - 1)))

    def gates(self) -> Iterator[tuple[int, int, Array]]:
        """The same in the user's basis, to rounding, for whoever checks a program with another simulator."""
        clocks = np.zeros(self.site_count, int)

        def pair_frame(bond: int) -> Array:
            frames = (self.frame(site, clocks.item(site)) for site in (bond, bond + 1))
            return np.kron(*(np.eye(2) if frame is None else frame for frame in frames))

        for layer, bond, matrix in self.stored_gates():
            if self.header.final_axes:
                before = pair_frame(bond)
                clocks[bond : bond + 2] += 1
                matrix = pair_frame(bond) @ matrix @ before.conj().T
            yield layer, bond, matrix

    def matrix_blocks(self) -> Iterator[Array]:
        """All the matrices in the file, a few at a time."""
        for start in range(0, self._matrix_count, 2**10):
            yield self._read_matrices(start, min(start + 2**10, self._matrix_count))

    def copy_checked(self, file: IO[bytes]) -> Header:
        """Write the program afresh, or raise Corrupt if its pages and its header do not all agree.

        Each gate is stored twice, as a step of each of its sites. So going along the chain, the layers of a
        site's left bond must be those that its neighbour has just given for its right bond. The tables of the
        index are made anew from the gates.
        """
        header, digest = self.header, _new_digest(self.header.qubit_count, self.header.barrier_layers)
        offsets = [file.write(MAGIC)]
        for block in self.matrix_blocks():
            digest.update(block.tobytes())
            offsets[0] += file.write(block.data)
        right_layers = [np.empty(0, np.uint32)]  # Of each site so far. Before the first there is no bond.
        for site in range(self.site_count):
            page_count = self.step_counts.item(site) // self._page_steps + 1
            raw_pages = [self._read_raw_page(site, number) for number in range(page_count)]
            layers, bonds = self._checked_steps(site, raw_pages)
            self._check_axes(site, raw_pages)
            if not np.array_equal(layers[bonds != site], right_layers[-1]):
                raise Corrupt(f"site {site} of the program and its neighbour disagree about their gates")
            right_layers.append(layers[bonds == site])
            for raw in raw_pages:
                digest.update(raw)
                offsets.append(offsets[-1] + file.write(_deflate(raw)))

        layers = np.concatenate(right_layers)
        depth = int(layers.max()) + 1 if len(layers) else 0
        in_order = [0, *header.barrier_layers, depth]
        if depth > len(layers) or len(right_layers[-1]) or in_order != sorted(in_order):
            raise Corrupt("the program's layers are out of range")
        is_digest_wrong = len(header.digest) != _OLD_DIGEST_LENGTH and header.digest != digest.hexdigest()
        if (header.gate_count, header.depth) != (len(layers), depth) or is_digest_wrong:
            raise Corrupt("the program does not match its header")
        bonds = np.repeat(np.arange(self.site_count), [len(each) for each in right_layers[1:]])
        header = replace(header, digest=digest.hexdigest())
        _write_index(file, header, self._page_steps, self.step_counts, offsets, layers, bonds)
        return header

    def _checked_steps(self, site: int, raw_pages: list[bytes]) -> tuple[Array, Array]:
        """The layers and bonds of all the site's steps, read as a node would read them."""
        layers_by_page, bonds_by_page, history = [], [], 0
        for number, raw in enumerate(raw_pages):
            page = self._decode_page(site, number, raw)
            if page.first_history != history:
                raise Corrupt(f"the program's steps for site {site} do not match their history")
            history = _history_after(history, page.layers, page.bonds)
            layers_by_page.append(page.layers)
            bonds_by_page.append(page.bonds)
        layers = np.concatenate(layers_by_page)
        if (layers[1:] <= layers[:-1]).any():
            raise Corrupt("the program has two gates on one site in one layer")
        return layers, np.concatenate(bonds_by_page)

    def _check_axes(self, site: int, raw_pages: list[bytes]) -> None:
        if not self.header.final_axes:
            return
        axis = self.header.start_axes[site] if self.header.start_axes else USERS_AXIS
        for number, raw in enumerate(raw_pages):
            _, axes = self._split_off_axes(site, number, raw)
            if not are_axes(axes) or tuple(axes[0]) != axis:
                raise Corrupt(f"the program's frames for site {site} are damaged")
            axis = tuple(axes[-1])
        if axis != self.header.final_axes[site]:
            raise Corrupt("the program does not match its header")

    def census(self) -> tuple[Array, Array]:
        """A coarse map of the gates: some layers from 0 to the depth, and each bond's gates below each."""
        counts = np.frombuffer(zlib.decompress(self._census), "<u4").reshape(self.site_count - 1, -1)
        edges = _census_edges(self.site_count, self.depth)
        return edges, np.pad(np.cumsum(counts, axis=1), ((0, 0), (1, 0)))

    def _gates_on(self, bond: int) -> Iterator[tuple[int, int, Array]]:
        for number in range(self.step_counts[bond] // self._page_steps + 1):
            page = self._read_page(bond, number)
            own = page.bonds == bond
            for layer, slot in zip(page.layers[own].data, page.slots[own].data, strict=True):
                yield layer, bond, page.matrices[slot]

    def _read_page(self, site: int, number: int) -> Page:
        return self._decode_page(site, number, self._read_raw_page(site, number))

    def _read_raw_page(self, site: int, number: int) -> bytes:
        start, stop = self._page_offsets[self._first_pages.item(site) + number :][:2].tolist()
        return _inflate(self._read(start, stop - start), _MAX_PAGE_BYTES, f"page for site {site}")

    def _step_count(self, site: int, number: int) -> int:
        return int(min(self._page_steps, self.step_counts.item(site) - number * self._page_steps))

    def _split_off_axes(self, site: int, number: int, raw: bytes) -> tuple[bytes, Array]:
        """In a program with frames, a page ends with the site's axis before its first step and after each."""
        size = _AXIS_BYTES * (self._step_count(site, number) + 1) if self.header.final_axes else 0
        if size > len(raw):
            raise Corrupt(f"the program's frames for site {site} are damaged")
        return raw[: len(raw) - size], np.frombuffer(raw[len(raw) - size :], "<f8").reshape(-1, 3)

    def _decode_page(self, site: int, number: int, raw: bytes) -> Page:
        first_clock, count = int(number) * self._page_steps, self._step_count(site, number)
        raw, axes = self._split_off_axes(site, number, raw)
        try:
            history, checksum = struct.unpack_from("<QQ", raw)
            words = _unpack_words(raw[16:])
            moves, is_right = words[:count], words[:count] & 1
            slots, used_at = np.zeros(count, np.uint32), count + np.count_nonzero(is_right)
            used = words[used_at:].cumsum(dtype=np.int64)
            slots[is_right.astype(bool)] = words[count:used_at]
            if len(words) < used_at or len(used) > SHORT_PAGE_STEPS:
                raise ValueError
            if used_at > count and slots.max() >= len(used):
                raise IndexError
        except (struct.error, ValueError, IndexError) as error:
            raise Corrupt(f"the program's steps for site {site} are damaged") from error
        matrices = self._gather_matrices(used)
        if xxhash.xxh3_64_intdigest(matrices.tobytes()) != checksum:
            raise Corrupt(f"the program's matrices for site {site} are damaged")
        layers, bonds = (moves >> 1).cumsum(dtype=np.uint32), is_right + np.uint32((site - 1) % 2**32)
        return Page(first_clock, history, layers, bonds, slots, matrices, axes if len(axes) else None)

    def _gather_matrices(self, numbers: Array) -> Array:
        """The numbers are ascending. Matrices that lie close together are read at once."""
        if len(numbers) == 0:
            return np.empty((0, 4, 4), complex)
        first, last = numbers.item(0), numbers.item(-1)
        if last - first <= 16 * len(numbers):
            return np.asarray(self._read_matrices(first, last + 1).take(numbers - first, axis=0))
        runs = np.split(numbers, np.flatnonzero(np.diff(numbers) > 16) + 1)
        return np.concatenate([self._gather_matrices(run) for run in runs])

    def _read_matrices(self, start: int, stop: int) -> Array:
        if stop > self._matrix_count:
            raise Corrupt("the program names a matrix that it does not have")
        raw = self._read(len(MAGIC) + start * _MATRIX_BYTES, (stop - start) * _MATRIX_BYTES)
        return np.frombuffer(raw, "<c16").reshape(-1, 4, 4)

    def _read(self, offset: int, size: int) -> bytes:
        if not 0 <= offset <= offset + size <= self._size:
            raise Corrupt("the program is cut short")
        with self._lock:
            self._file.seek(offset)
            data = self._file.read(size)
        if len(data) != size:
            raise Corrupt("the program is cut short")
        return data


class _Index(Struct):
    header: Header
    page_steps: Annotated[int, msgspec.Meta(ge=1, le=LONG_PAGE_STEPS)]
    layer_starts: bytes
    step_counts: bytes
    page_offsets: bytes
    census: bytes  # Compressed again, because only the coordinator reads it.


def _inflate(packed: bytes, most_bytes: int, what: str) -> bytes:
    unpacker = zlib.decompressobj()
    with suppress(zlib.error):
        raw = unpacker.decompress(packed, most_bytes + 1)
        if unpacker.eof:
            return raw
    raise Corrupt(f"the program's {what} is damaged, or is larger than any circuit's")


def _new_digest(qubit_count: int, barrier_layers: tuple[int, ...]) -> blake3:
    """The matrices are then added to it, and each page."""
    return blake3(f"{qubit_count} {barrier_layers}".encode())


def _census_edges(site_count: int, depth: int) -> Array:
    band_count = max(1, min(depth, CENSUS_CELLS // site_count))
    return np.arange(band_count + 1) * max(1, depth) // band_count


def write_program(
    file: IO[bytes],
    qubit_count: int,
    layers: Array,
    bonds: Array,
    numbers: Array,
    matrices: Array,
    swap_count: int = 0,
    barrier_layers: tuple[int, ...] = (),
    wiring: Wiring | None = None,
    every_layers: int | None = None,
    *,
    every_barriers: int = 1,
    is_compiled: bool = False,
    frames: Frames | None = None,
    symmetry: Symmetry | None = None,
) -> Header:
    """Write gates given in any order: gate k is matrices[numbers[k]] on bonds[k] in layers[k]."""
    site_count = max(2, qubit_count)
    depth = max([int(layers.max(initial=-1)) + 1, *barrier_layers]) if len(layers) else 0
    digest = _new_digest(qubit_count, barrier_layers)
    by_bond = np.argsort(bonds.astype(np.min_scalar_type(site_count)), kind="stable")
    edges = np.concatenate([[0, 0], np.cumsum(np.bincount(bonds, minlength=site_count))])
    speeds = band_speeds(layers, numbers, matrices, depth)
    steps, numbers = layers[by_bond].astype(np.uint32) << 1, numbers[by_bond]

    file.write(MAGIC)
    table = _MatrixTable(file, digest, matrices, np.split(numbers, edges[2:-1]))
    page_steps = LONG_PAGE_STEPS if table.most_on_a_bond <= PAGE_MATRICES else SHORT_PAGE_STEPS
    offsets = [len(MAGIC) + table.count * _MATRIX_BYTES]
    final_axes = []
    for site in range(site_count):
        start, middle, stop = edges[site : site + 3].tolist()
        own = steps[start:stop] + (np.arange(start, stop) >= middle)  # Twice the layer, + 1 on the right.
        order = np.argsort(own, kind="stable")
        own, own_numbers, history = own[order], numbers[start:stop][order], 0
        axes = np.empty((0, 3))
        if frames:  # On its right bond, a site is the gate's left one.
            after_steps = frames.after_gates[by_bond[start:stop][order], 1 - (own & 1)]
            axes = np.concatenate([frames.start_axes[site, None], frames.axes[after_steps]])
            final_axes.append(tuple(axes[-1].tolist()))
        for first in range(0, len(own) + 1, page_steps):
            page = own[first : first + page_steps]
            used, slots, checksum = table.select(own_numbers[first : first + page_steps][page & 1 == 1])
            raw = np.array([history, checksum], "<u8").tobytes() + _pack(page, slots, used)
            raw += axes[first : first + page_steps + 1].astype("<f8").tobytes()
            digest.update(raw)
            offsets.append(offsets[-1] + file.write(_deflate(raw)))
            history = _history_after(history, page >> 1, (page & 1).astype(np.int64) + (site - 1))

    counts = qubit_count, site_count, len(bonds), depth, swap_count
    start_axes: tuple[Axis, ...] = ()
    if frames and np.any(frames.start_axes != USERS_AXIS):
        start_axes = tuple(map(tuple, frames.start_axes.tolist()))
    facts = wiring or Wiring(), every_layers, symmetry or Symmetry(), tuple(final_axes)
    header = Header(
        *counts, barrier_layers, digest.hexdigest(), *facts, every_barriers, is_compiled, speeds, start_axes
    )
    _write_index(file, header, page_steps, edges[2:] - edges[:-2], offsets, layers, bonds)
    return header


def _write_index(
    file: IO[bytes],
    header: Header,
    page_steps: int,
    step_counts: Array,
    offsets: list[int],
    layers: Array,
    bonds: Array,
) -> None:
    layer_starts = np.concatenate([[0], np.cumsum(np.bincount(layers, minlength=header.depth))])
    tables = [np.asarray(table, "<i8").tobytes() for table in (layer_starts, step_counts, offsets)]
    tables.append(_take_census(header.site_count, header.depth, layers, bonds))
    file.write(zlib.compress(msgspec.msgpack.encode(_Index(header, page_steps, *tables))))
    file.write(offsets[-1].to_bytes(8, "little"))


class _MatrixTable:
    """Writes the matrices that are used, bond by bond, so that those of a page lie together."""

    def __init__(
        self, file: IO[bytes], digest: blake3, matrices: Array, numbers_by_bond: list[Array]
    ) -> None:
        self.count = self.most_on_a_bond = 0
        self._matrices = np.asarray(matrices, "<c16")
        self._place_of, self._number_at, self._slot_at = np.full((3, len(matrices)), -1, np.int32)
        for numbers in numbers_by_bond:
            used = _distinct(numbers)
            new = used[self._place_of[used] < 0]
            file.write(raw := self._matrices[new].tobytes())
            digest.update(raw)
            places = self.count + np.arange(len(new))
            self._place_of[new], self._number_at[places] = places, new
            self.count, self.most_on_a_bond = self.count + len(new), max(self.most_on_a_bond, len(used))

    def select(self, numbers: Array) -> tuple[Array, Array, int]:
        """For a page's gates: its matrices' places in the file, each gate's slot, and their checksum."""
        places = self._place_of[numbers]
        used = _distinct(places)
        self._slot_at[used] = np.arange(len(used))
        checksum = xxhash.xxh3_64_intdigest(self._matrices[self._number_at[used]].tobytes())
        return used, self._slot_at[places], checksum


def _distinct(numbers: Array) -> Array:
    """np.unique, without its overhead on short arrays."""
    ordered = np.sort(numbers)
    return np.concatenate([ordered[:1], ordered[1:][ordered[1:] != ordered[:-1]]])


def _pack(steps: Array, slots: Array, used: Array) -> bytes:
    """Differences, with the first bytes of all words together, then the second: they compress far better."""
    words = np.concatenate(
        [steps[:1], steps[1:] - (steps[:-1] >> 1 << 1), slots, used[:1], used[1:] - used[:-1]]
    )
    return words.astype("<u4").view(np.uint8).reshape(-1, 4).T.tobytes()


def _unpack_words(packed: bytes) -> Array:
    planes = np.frombuffer(packed, np.uint8).reshape(4, -1)
    words = np.empty((planes.shape[1], 4), np.uint8)
    words[:, 0], words[:, 1], words[:, 2], words[:, 3] = planes[0], planes[1], planes[2], planes[3]
    return words.view("<u4").ravel()


def _deflate(raw: bytes) -> bytes:
    packer = zlib.compressobj(1, wbits=12, memLevel=5)  # Clearing the default tables costs more than a page.
    return packer.compress(raw) + packer.flush()


def _take_census(site_count: int, depth: int, layers: Array, bonds: Array) -> bytes:
    widths = np.diff(_census_edges(site_count, depth))
    cells = bonds.astype(np.int64) * len(widths) + np.repeat(np.arange(len(widths)), widths)[layers]
    counts = np.bincount(cells, minlength=(site_count - 1) * len(widths))
    return zlib.compress(counts.astype("<u4").tobytes(), 1)
