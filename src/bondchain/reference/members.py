"""Running one small member of a job, whole and on this thread, with the bits of the reference.

Its gates go through the native loop, so that other threads can have the interpreter meanwhile.
"""

import io
from collections.abc import Sequence
from functools import lru_cache, partial
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.native import single_threaded
from bondchain.mps.program import Program
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, one_shot, single_shots
from bondchain.readout.step_queue import read
from bondchain.reference.loop import own_arithmetic, run_job, run_reference
from bondchain.results.assembly import assemble
from bondchain.results.members import ListedCircuit
from bondchain.results.mixture import average
from bondchain.results.policies import policy_for
from bondchain.results.result import Result

PACE = TilePace(1.0, 1.0, 1.0, 1.0, 0)  # No other thread waits for a member's sites.


class WorkerReply(Struct):
    """What a worker process (runtime/members.py) says of some members."""

    results: list[bytes] = []  # Encoded.
    failure: tuple[Literal["refusal", "memory", "bug"], str] | None = None
    arithmetic: str = ""


class MemberRunner:
    """Runs the members of one job. Threads may share it."""

    def __init__(self, truncation: Truncation, start: Sequence[Site] | None = None) -> None:
        self._truncation = truncation
        # Members come in order, so the shots of one circuit follow one another.
        self._trajectories = lru_cache(maxsize=2)(partial(_Trajectories, truncation, start))

    def run(self, circuit: ListedCircuit) -> Result:
        if circuit.is_of_shots:
            trajectories = self._trajectories(circuit.data, one_shot(circuit.request, 0))
            with single_threaded():
                return average(map(trajectories.run, single_shots(circuit.request)))
        program, truncation = Program(io.BytesIO(circuit.data)), self._truncation
        if circuit.ladder:
            policy = policy_for(circuit.ladder, truncation)
            return run_job(program, policy, circuit.request, run_layers=_in_tiles)[0]
        return run_reference(program, truncation, circuit.request, run_layers=_in_tiles)[0]


class _Trajectories:
    """A dynamic program, run up to its first draw. The sites and the points so far serve all its shots."""

    def __init__(
        self, truncation: Truncation, start: Sequence[Site] | None, data: bytes, request: Request
    ) -> None:
        self._truncation, self._program = truncation, Program(io.BytesIO(data))
        program, reader = self._program, Reader(self._program, request)
        first_draw = program.header.dynamic_from or 0
        sites = start or [zero_site(index, reader.start_bits) for index in range(program.site_count)]
        shared_layers = [layer for layer in reader.layers if layer <= first_draw]
        with single_threaded():
            sites, points = self._read_at(shared_layers, program, reader, sites)
            sites = _in_tiles(program, sites, truncation, first_draw)
        # No shot is to count the time of this part as its own.
        self._sites = [replace(site, cpu_s=0.0) for site in sites]
        self._points = [replace(point, reading_cpu_s=0.0) for point in points]

    def run(self, request: Request) -> Result:
        program = self._program.for_trajectory(request.seed, request.trajectory, request.start_digest)
        reader = Reader(program, request)
        _, points = self._read_at(reader.layers[len(self._points) :], program, reader, self._sites)
        return assemble(program.header, self._truncation, request, self._points + points, own_arithmetic())

    def _read_at(
        self, layers: Sequence[int], program: Program, reader: Reader, sites: Sequence[Site]
    ) -> tuple[Sequence[Site], list[Point]]:
        points = []
        for layer in layers:
            sites = _in_tiles(program, sites, self._truncation, layer)
            points.append(read(reader, layer, sites))
        return sites, points


def _in_tiles(program: Program, sites: Sequence[Site], truncation: Truncation, layer: int) -> list[Site]:
    return run_to_end(program, sites, truncation, PACE, layer)
