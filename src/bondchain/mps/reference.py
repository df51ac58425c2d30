"""The one-node reference: a plain loop over the program, with no cluster code.

Every run on a cluster must end with the bits that this gives.
"""

import time
from collections.abc import Callable, Sequence
from functools import cache
from itertools import islice

import numpy as np
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.cost import workspace_bytes
from bondchain.mps.fingerprint import fingerprint
from bondchain.mps.frames import in_users_basis
from bondchain.mps.gate import Truncation, apply_gate, single_threaded
from bondchain.mps.memory import ensure_room
from bondchain.mps.program import Program
from bondchain.mps.readout import Point, Reader, read
from bondchain.mps.request import Request, check_truncation
from bondchain.mps.result import Result, Timing, assemble
from bondchain.mps.site import Site, zero_site

UNCHECKED_BYTES = 32 * 2**20  # The need may grow by this much between two looks at the free memory.

own_arithmetic = cache(fingerprint)  # The self-test takes longer than a tiny run.


def run_reference(
    program: Program,
    truncation: Truncation,
    request: Request | None = None,
    *,
    start: Sequence[Site] | None = None,
    until: int | None = None,
    on_gate: Callable[[int, Sequence[Site]], None] | None = None,
    on_point: Callable[[Point], None] | None = None,
) -> tuple[Result, list[Site]]:
    """Run a program from the request's bits, or from `start` (see state.load_state). Also returns the sites.

    With `until`, only the gates below that gate index run, and the final reading is made there.
    `on_gate` gets the number of gates done and the sites, still in their frames, after every gate.
    """
    began_s, request, header = time.perf_counter(), request or Request(), program.header
    check_truncation(truncation)
    reader = Reader(program, request)
    until = header.gate_count if until is None else until
    if not 0 <= until <= header.gate_count:
        raise BadInput(f"there is no gate index {until}.", f"choose one from 0 to {header.gate_count}.")
    sites = list(start or (zero_site(index, request.start_bits) for index in range(program.site_count)))
    assert [(site.index, site.clock) for site in sites] == [(i, 0) for i in range(program.site_count)]

    gates, memory = program.stored_gates(), _MemoryWatch(sites, reader.memory_factor, truncation.cutoff)
    points, gates_done, readout_s = [], 0, 0.0
    with single_threaded():
        for reading, whole_layers, gate_index in _stops(program, reader, until):
            for layer, bond, matrix in islice(gates, gate_index - gates_done):
                left, right = sites[bond], sites[bond + 1]
                memory.before_gate(left, right)
                sites[bond], sites[bond + 1] = apply_gate(left, right, matrix, layer, truncation)
                gates_done += 1
                if on_gate:
                    on_gate(gates_done, sites)

            reading_began_s = time.perf_counter()
            point = replace(read(reader, reading, sites), layer=whole_layers, gate_index=gate_index)
            readout_s += time.perf_counter() - reading_began_s
            points.append(point)
            if on_point:
                on_point(point)
            if point.final:
                break

    for site in sites:
        sites[site.index] = in_users_basis(site, program.frame(site.index, site.clock))
    wall_s = time.perf_counter() - began_s
    timing = Timing(wall_s=wall_s, readout_s=readout_s, gates_s=wall_s - readout_s)
    return assemble(header, truncation, request, points, own_arithmetic(), timing), sites


def _stops(program: Program, reader: Reader, until: int) -> list[tuple[int, int, int]]:
    """Where the loop stops to read: the layer whose reading it makes, the layers done and the gates done."""
    starts = program.layer_starts.tolist()
    last = int(np.searchsorted(starts, until, "right")) - 1
    stops = [
        (layer, layer, starts[layer]) for layer in reader.layers if (layer, starts[layer]) < (last, until)
    ]
    return [*stops, (program.depth, last, until)]


class _MemoryWatch:
    """Looks at the bonds that the state has, so a cap that is never reached is no reason to refuse."""

    def __init__(self, sites: Sequence[Site], reading_factor: float, cutoff: float) -> None:
        self._cutoff, self._reading_factor = cutoff, reading_factor
        self._site_bytes = [site.tensor.nbytes for site in sites]
        self._state_bytes, self._granted_bytes = sum(self._site_bytes), 0

    def before_gate(self, left: Site, right: Site) -> None:
        for site in left, right:
            size_bytes = site.tensor.data.nbytes
            self._state_bytes += size_bytes - self._site_bytes[site.index]
            self._site_bytes[site.index] = size_bytes
        needed_bytes = workspace_bytes(left.tensor.shape[0], right.tensor.shape[2], self._cutoff)
        needed_bytes += int(self._reading_factor * self._state_bytes)  # Better now than after the last gate.
        if self._state_bytes + needed_bytes > self._granted_bytes:
            ensure_room(needed_bytes + UNCHECKED_BYTES)
            self._granted_bytes = self._state_bytes + needed_bytes + UNCHECKED_BYTES
