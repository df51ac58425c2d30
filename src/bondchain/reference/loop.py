"""The one-node reference: a plain loop over the program, with no cluster code.

Every run on a cluster must end with the bits that this gives.
"""

import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from functools import partial
from itertools import islice

import numpy as np
from msgspec.structs import replace

from bondchain.errors import BadInput, Outgrown
from bondchain.mps.basis import in_users_basis
from bondchain.mps.gate import Truncation, advance, apply_gate
from bondchain.mps.native import single_threaded
from bondchain.mps.program import Program
from bondchain.mps.site import Site, zero_site
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, check_truncation
from bondchain.readout.step_queue import read
from bondchain.readout.steps import BraSite
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.sorted_copy import SortedCopy
from bondchain.reference.state import without_losses
from bondchain.results.assembly import assemble
from bondchain.results.policies import Decision, Policy
from bondchain.results.result import Result, Timing
from bondchain.system.claims import granting, take_back
from bondchain.system.memory import ensure_room

UNCHECKED_BYTES = 32 * 2**20  # The need may grow by this much between two looks at the free memory.
TINY_BYTES = 4 * 2**20  # A run that needs no more never looks: a look takes a tenth of such a run's time.

OnGate = Callable[[int, Sequence[Site]], None]
OnReading = Callable[[float], None]
# It applies all gates below a layer.
RunLayers = Callable[[Program, Sequence[Site], Truncation, int], list[Site]]


def run_reference(
    program: Program,
    truncation: Truncation,
    request: Request | None = None,
    *,
    start: Sequence[Site] | None = None,
    bra: Sequence[BraSite] = (),
    start_layer: int = 0,
    until: int | None = None,
    on_gate: OnGate | None = None,
    on_reading: OnReading | None = None,
    on_point: Callable[[Point], None] | None = None,
    goes_on: Callable[[list[Point], Callable[[], Result]], bool] | None = None,
    run_layers: RunLayers | None = None,
    read: Callable[..., Point] = read,
) -> tuple[Result, list[Site]]:
    """Run a program from the request's bits, or from `start` (see state.load_state). Also returns the sites.

    `bra` has the sites of the state that the request's `bra_digest` names.
    With `start_layer`, `start` is a checkpoint of this very program, and nothing below that layer is read.
    With `until`, only the gates below that gate index run, and the final reading is made there. It has values
    only if the user's circuit passes through that state. Its digest, bonds and errors are always there.
    `on_gate` gets the number of gates done and the sites, still in their bases, after every gate.
    `on_reading` gets how many readings are left, fractions too, after every step of one.
    `goes_on` is asked after every point. It gets those so far, and a way to the result that they make.
    `run_layers` takes the place of the loop over gates. Then neither `until` nor `on_gate` may be given, and
    `start` may be at any layer up to that of the first reading. `read` takes the place of a reading.
    """
    began_s, readout_s, request = time.perf_counter(), 0.0, request or Request()
    check_truncation(truncation)
    program = program.for_step(truncation.has_longer_step)
    program = program.for_trajectory(request.seed, request.trajectory, request.start_digest)
    sorted_copy = SortedCopy(program, request, truncation)
    last_layer = None if until is None else _layer_of(program, until)
    reader, points = Reader(program, sorted_copy.own_request, last_layer=last_layer, bra=bra), list[Point]()
    stops = _stops(program, reader, start_layer, until)
    sites = list(start or (zero_site(index, reader.start_bits) for index in range(program.site_count)))
    assert [site.index for site in sites] == list(range(program.site_count))
    assert all(site.layer <= (stops[0][1] if run_layers else start_layer) for site in sites)
    memory = _MemoryWatch(sites, reader)
    gates_done, readings_left = program.layer_starts.item(start_layer), float(len(stops))
    gates = islice(program.stored_gates(), gates_done, None)

    def on_step(share: float) -> None:
        nonlocal readings_left
        readings_left -= share
        if on_reading:
            on_reading(readings_left)

    def result_so_far() -> Result:
        wall_s = time.perf_counter() - began_s
        timing = Timing(wall_s=wall_s, readout_s=readout_s, gates_s=wall_s - readout_s)
        return assemble(program.header, truncation, request, points, own_arithmetic(), timing)

    for reading, whole_layers, gate_index in stops:
        # Whoever runs the layers in place of this loop also answers for the memory.
        with single_threaded(), nullcontext() if run_layers else granting(UNCHECKED_BYTES, memory.ask):
            if run_layers:
                sites, gates_done = run_layers(program, sites, truncation, whole_layers), gate_index
            for layer, bond, matrix in islice(gates, gate_index - gates_done):
                left, right = sites[bond], sites[bond + 1]
                memory.before_gate(left, right)
                if program.is_dynamic or program.header.has_fans:
                    sites[bond], sites[bond + 1] = advance(program, left, right, truncation)
                else:
                    count, own = (
                        program.bond_gate_counts.item(bond),
                        truncation.on_chain(program.header.chain_length),
                    )
                    sites[bond : bond + 2] = apply_gate(left, right, matrix, layer, own, 1, count)
                gates_done += 1
                if on_gate:
                    on_gate(gates_done, sites)

            reading_began_s = time.perf_counter()
            point = sorted_copy.added_to(
                read(reader, reading, sites, on_step=on_step), points, sites, on_step
            )
            readout_s += time.perf_counter() - reading_began_s
        point = replace(point, layer=whole_layers, gate_index=gate_index)
        if gate_index == until and not is_users_state(program, gate_index):
            point = point.without_values()
        points.append(point)
        if on_point:
            on_point(point)
        if (goes_on and not goes_on(points, result_so_far)) or point.final:
            break

    result = result_so_far()
    for site in sites:  # In place, so that the state is not in memory twice.
        site = without_losses(site) if program.header.is_cooling else site
        sites[site.index] = in_users_basis(site, program.axis(site.index, site.clock))
    return result, sites


def run_job(
    program: Program,
    policy: Policy,
    request: Request,
    *,
    start: Sequence[Site] | None = None,
    bra: Sequence[BraSite] = (),
    until: int | None = None,
    on_gate: OnGate | None = None,
    on_reading: OnReading | None = None,
    on_point: Callable[[int, Decision, Callable[[], Result]], None] | None = None,
    run_layers: RunLayers | None = None,
    read: Callable[..., Point] = read,
) -> tuple[Result, list[Site]]:
    """The same for each member that the policy asks for, in turn. The sites are the main member's.

    `on_point` gets the member that read it, what the policy now says, and a way to the member's result so
    far.
    """
    request = replace(request, probes=request.probes or policy.needs_probes)
    policy.study(program.header, request)
    points: dict[int, list[Point]] = {}
    results: dict[int, Result] = {}
    decision, main_sites = policy.next(points), None
    run = partial(run_reference, start=start, until=until, on_gate=on_gate, on_reading=on_reading)
    run = partial(run, bra=bra, run_layers=run_layers, read=read)

    def is_still_wanted(own_points: list[Point], result_so_far: Callable[[], Result]) -> bool:
        nonlocal decision
        points[member] = own_points
        decision = policy.next(points)
        if on_point:
            on_point(member, decision, result_so_far)
        return member in decision.members

    while not decision.is_final:
        member = next(each for each in decision.members if each not in results)
        try:
            results[member], sites = run(
                program, policy.truncation_of(member), request, goes_on=is_still_wanted
            )
        except Outgrown:
            if run_layers or not (retreat := policy.without_memory(decision, member, None)):
                raise
            policy, decision = retreat
            policy.study(program.header, request)
            continue
        if member == decision.main:
            main_sites = sites
        del sites  # Another member's would only take up memory during the next run.
    if main_sites is None:  # They had to make room for a rung that did not fit.
        _, main_sites = run(program, policy.truncation_of(decision.main), request)
    return replace(policy.combine(decision, results), arithmetic=own_arithmetic(policy.scope)), main_sites


def is_users_state(program: Program, gate_index: int) -> bool:
    """Is the state after so many of the program's gates one that the user's circuit passes through?"""
    layer = _layer_of(program, gate_index)
    is_whole_layer = program.layer_starts.item(layer) == gate_index
    return program.header.has_users_state(layer) and (is_whole_layer or not program.header.is_compiled)


def _layer_of(program: Program, gate_index: int) -> int:
    """How many whole layers lie below this gate index."""
    return int(np.searchsorted(program.layer_starts, gate_index, "right")) - 1


def _stops(program: Program, reader: Reader, first: int, until: int | None) -> list[tuple[int, int, int]]:
    """Where the loop stops to read: the layer whose reading it makes, the layers done and the gates done."""
    starts, gate_count = program.layer_starts.tolist(), program.header.gate_count
    until = gate_count if until is None else until
    if not starts[first] <= until <= gate_count:
        raise BadInput(
            f"there is no gate index {until}.", f"choose one from {starts[first]} to {gate_count}."
        )
    last = _layer_of(program, until)
    stops = [
        (layer, layer, starts[layer])
        for layer in reader.layers
        if first <= layer and (layer, starts[layer]) < (last, until)
    ]
    return [*stops, (program.depth, last, until)]


class _MemoryWatch:
    """Looks at the bonds that the state has, so a cap that is never reached is no reason to refuse."""

    def __init__(self, sites: Sequence[Site], reader: Reader) -> None:
        """The caller goes on replacing the `sites` in this same list."""
        self._sites, self._reader = sites, reader
        self._site_bytes = [site.tensor.nbytes for site in sites]
        self._state_bytes, self._granted_bytes = sum(self._site_bytes), TINY_BYTES

    def before_gate(self, left: Site, right: Site) -> None:
        for site in left, right:
            size_bytes = site.tensor.data.nbytes
            self._state_bytes += size_bytes - self._site_bytes[site.index]
            self._site_bytes[site.index] = size_bytes
        if (rough_bytes := (1 + self._reader.memory_factor) * self._state_bytes) > self._granted_bytes:
            # It is better to find now that the reading will not fit than after the last gate.
            ensure_room(sum(self._reader.kept_bytes(site.tensor) for site in self._sites) + UNCHECKED_BYTES)
            self._granted_bytes = int(rough_bytes) + UNCHECKED_BYTES
            take_back(but_bytes=UNCHECKED_BYTES)  # The state has grown, so a large gate must ask again.

    def ask(self, least_bytes: int, most_bytes: int) -> int:
        """For a large gate, or a large step of a reading."""
        return min(max(most_bytes, UNCHECKED_BYTES), ensure_room(least_bytes))
