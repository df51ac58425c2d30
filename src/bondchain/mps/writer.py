"""Writing a program file. program.py describes the file, and reads it."""

import zlib
from collections.abc import Sequence
from typing import IO, Any

import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps import packing, pages
from bondchain.mps.basis import USERS_AXIS, SiteBases
from bondchain.mps.dynamic import table as recipe_table
from bondchain.mps.dynamic.recipes import NO_RECIPE, Recipe
from bondchain.mps.pages import history_after
from bondchain.mps.program import MAGIC, PACKED_MAGIC, Header, ProgramIndex
from bondchain.mps.tensor import Array
from bondchain.mps.travel import band_speeds

MOST_REUSED_GATES = 4096  # See _WrittenPages.
MOST_PLAIN_MATRICES = 2**16  # They take 16 MiB. A program with more has them packed, with the same digest.


class ProgramWriter:
    """Writes the parts of a program file in their order: matrices, pages, and last the index."""

    def __init__(self, file: IO[bytes], header: Header, is_packed: bool = False) -> None:
        self._file, self._hash = file, blake3(f"{header.qubit_count} {header.barrier_layers}".encode())
        if header.start_order or header.qubit_order:
            self._hash.update(f"{header.start_order} {header.qubit_order}".encode())
        if header.other_order_layers:
            self._hash.update(f"{header.other_order} {header.other_order_layers}".encode())
        self._hash.update(header.cone_letters)
        misreading = header.wiring.readout_errors, header.wiring.misread_bits
        for part in filter(None, [header.cones, header.places, *misreading, header.times, header.cooled]):
            self._hash.update(str(part).encode())
        self._page_offsets = [file.write(PACKED_MAGIC if is_packed else MAGIC)]
        self._is_packed, self._packed_count, self._codes = is_packed, 0, bytearray()
        self._unwritten: Array = np.empty((0, 4, 4), "<c16")  # Too few matrices to fill a group.
        self.packed_exchanges = b""  # They decide no bit, and so are no part of the digest.

    def add_matrices(self, matrices: Array) -> None:
        self._hash.update(raw := matrices.tobytes())
        if not self._is_packed:
            self._page_offsets[0] += self._file.write(raw)
            return
        self._unwritten = np.concatenate([self._unwritten, matrices])
        while len(self._unwritten) >= packing.GROUP_MATRICES:
            self._write_group()

    def _write_group(self) -> None:
        group, self._unwritten = np.split(self._unwritten, [packing.GROUP_MATRICES])
        codes, stored = packing.pack(group)
        self._codes += codes
        self._packed_count += len(group)
        self._page_offsets[0] += self._file.write(stored)

    def add_page(self, raw: bytes) -> None:
        if len(self._unwritten):
            self._write_group()
        self._hash.update(raw)
        self._page_offsets.append(self._page_offsets[-1] + self._file.write(pages.deflate(raw)))

    def digest(self) -> str:
        return self._hash.hexdigest()

    def finish(self, header: Header, page_steps: int, layers: Array, bonds: Array) -> Header:
        """Make the index from the layer and bond of every gate. Returns the header with its digest."""
        header = replace(header, digest=self.digest())
        layer_starts = np.append(0, np.cumsum(np.bincount(layers, minlength=header.depth)))
        on_right_bond = np.bincount(bonds, minlength=header.site_count)
        tables = layer_starts, on_right_bond + np.roll(on_right_bond, 1), self._page_offsets
        starts, counts, offsets = (np.asarray(table, "<i8").tobytes() for table in tables)
        census = pages.take_census(header.site_count, header.depth, layers, bonds)
        index = ProgramIndex(header, page_steps, starts, counts, offsets, census, self.packed_exchanges)
        index.packed_count, index.packing_codes = self._packed_count, bytes(self._codes)
        self._file.write(zlib.compress(msgspec.msgpack.encode(index)))
        self._file.write(self._page_offsets[-1].to_bytes(8, "little"))
        return header


def write_program(
    file: IO[bytes],
    qubit_count: int,
    layers: Array,
    bonds: Array,
    numbers: Array,
    matrices: Array,
    swap_count: int = 0,
    barrier_layers: tuple[int, ...] = (),
    bases: SiteBases | None = None,
    recipes: Sequence[Recipe] = (),
    recipe_numbers: Array | None = None,
    exchanges: Array | None = None,
    fan_sides: Array | None = None,
    **other_header_fields: Any,
) -> Header:
    """Write gates given in any order: gate k is matrices[numbers[k]] on bonds[k] in layers[k].

    It also has recipes[recipe_numbers[k]], unless that number is NO_RECIPE. Actions name `matrices` too.
    If exchanges[k], it swaps its two qubits to route them. With fan_sides[k], it is a fan (fans.py).
    """
    on_sites = other_header_fields.get("places") or other_header_fields.get("qubit_order", ())
    site_count = max(2, len(on_sites) or qubit_count)
    depth = max([int(layers.max(initial=-1)) + 1, *barrier_layers]) if len(layers) else 0
    counts = qubit_count, site_count, len(bonds), depth, swap_count
    speeds = band_speeds(layers, numbers, matrices, depth)
    header = Header(
        *counts, barrier_layers, digest="", speeds=speeds, notes_layout=True, **other_header_fields
    )
    header = replace(header, has_fans=True, speeds=()) if fan_sides is not None else header
    if recipe_numbers is not None and len(recipe_layers := layers[recipe_numbers != NO_RECIPE]):
        header = replace(header, dynamic_from=int(recipe_layers.min()), speeds=())  # Outcomes act at once.
    else:
        recipe_numbers = None
    writer = ProgramWriter(
        file, header, is_packed=bool(np.count_nonzero(np.bincount(numbers)) > MOST_PLAIN_MATRICES)
    )
    if exchanges is not None:
        writer.packed_exchanges = zlib.compress(np.packbits(exchanges[np.lexsort((bonds, layers))]).tobytes())

    may_reuse = len(bonds) <= MOST_REUSED_GATES and not (bases or header.has_fans or header.is_dynamic)
    structure = (
        (site_count, len(bonds), *map(np.ndarray.tobytes, (layers, bonds, numbers))) if may_reuse else None
    )
    if written := _last_written.get(structure):
        written.write_again(writer, matrices)
        return writer.finish(header, written.page_steps, layers, bonds)

    # Sorted by bond, the gates on the left and the right bond of a site lie side by side.
    by_bond = np.argsort(bonds.astype(np.min_scalar_type(site_count)), kind="stable")
    edges = np.concatenate([[0, 0], np.cumsum(np.bincount(bonds, minlength=site_count))])
    doubled_layers, numbers = layers[by_bond].astype(np.uint32) << 1, numbers[by_bond]
    table = _MatrixTable(writer, matrices, np.split(numbers, edges[2:-1]))
    page_steps, final_axes = table.page_steps if recipe_numbers is None else pages.SHORT_PAGE_STEPS, []
    kept_pages = []
    for site in range(site_count):
        start, middle, stop = edges[site : site + 3].tolist()
        steps = doubled_layers[start:stop] + (np.arange(start, stop) >= middle)  # As in pages.encode.
        order = np.argsort(steps, kind="stable")
        steps, own_numbers, axes, history = steps[order], numbers[start:stop][order], np.empty((0, 3)), 0
        if bases:  # On its right bond, a site is the gate's left one.
            after_steps = bases.after_gates[by_bond[start:stop][order], 1 - (steps & 1)]
            axes = np.concatenate([bases.start_axes[site, None], bases.axes[after_steps]])
            final_axes.append(tuple(axes[-1].tolist()))
        for first in range(0, len(steps) + 1, page_steps):
            page, page_axes = steps[first : first + page_steps], axes[first : first + page_steps + 1]
            on_right_bond = own_numbers[first : first + page_steps][page & 1 == 1]
            slots, places, own_matrices = table.select(on_right_bond)
            in_page = order[first : first + page_steps]
            if fan_sides is not None:
                slots = slots + pages.FAN_SLOT * fan_sides[by_bond[start + in_page[page & 1 == 1]]].astype(
                    int
                )
            raw = pages.encode(history, page, slots, places, own_matrices, page_axes)
            if may_reuse:
                kept_pages.append((raw, places))
            if recipe_numbers is not None:
                of_gates = np.where(page & 1, recipe_numbers[by_bond[start + in_page]], NO_RECIPE)
                raw = recipe_table.encode(of_gates, recipes, matrices) + raw
            writer.add_page(raw)
            history = history_after(history, page >> 1, (page & 1).astype(np.int64) + (site - 1))

    if may_reuse:
        _last_written.clear()
        _last_written[structure] = _WrittenPages(
            table.number_at[table.number_at >= 0], page_steps, kept_pages
        )
    if bases and np.any(bases.start_axes != USERS_AXIS):
        header = replace(header, start_axes=tuple(map(tuple, bases.start_axes.tolist())))
    return writer.finish(replace(header, final_axes=tuple(final_axes)), page_steps, layers, bonds)


class _WrittenPages(Struct, frozen=True):
    """The pages of the last small program. The next point of a sweep mostly differs in its matrices alone."""

    numbers: Array  # Of the matrices, in the order of the file.
    page_steps: int
    raw_pages: list[tuple[bytes, Array]]  # Each with the places of its matrices.

    def write_again(self, writer: ProgramWriter, matrices: Array) -> None:
        writer.add_matrices(in_order := np.asarray(matrices, "<c16")[self.numbers])
        for raw, places in self.raw_pages:
            writer.add_page(pages.with_matrices(raw, in_order[places]))


_last_written: dict[object, _WrittenPages] = {}  # By the layers, bonds and numbers of its gates.


class _MatrixTable:
    """Writes the matrices that are used, bond by bond, so that those of a page lie together.

    A matrix has a *number* in the caller's array, a *place* in the file, and a *slot* in each page.
    """

    def __init__(self, writer: ProgramWriter, matrices: Array, numbers_by_bond: list[Array]) -> None:
        self._matrices, self.page_steps, count = np.asarray(matrices, "<c16"), pages.LONG_PAGE_STEPS, 0
        self._place_of, self.number_at, self._slot_at = np.full((3, len(matrices)), -1, np.int32)
        for numbers in numbers_by_bond:
            used = _distinct(numbers)
            new = used[self._place_of[used] < 0]
            writer.add_matrices(self._matrices[new])
            places = count + np.arange(len(new))
            self._place_of[new], self.number_at[places], count = places, new, count + len(new)
            if len(used) > pages.PAGE_MATRICES:
                self.page_steps = pages.SHORT_PAGE_STEPS

    def select(self, numbers: Array) -> tuple[Array, Array, Array]:
        """For the gates of a page: each one's slot, and the place and the matrix of each slot."""
        places = self._place_of[numbers]
        used = _distinct(places)
        self._slot_at[used] = np.arange(len(used))
        return self._slot_at[places], used, self._matrices[self.number_at[used]]


def _distinct(numbers: Array) -> Array:
    """np.unique, without its overhead on short arrays."""
    ordered = np.sort(numbers)
    return np.concatenate([ordered[:1], ordered[1:][ordered[1:] != ordered[:-1]]])
