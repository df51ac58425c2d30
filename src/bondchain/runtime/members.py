"""Running one small member of a list, whole and on this thread, with the bits of the reference."""

import io
from collections.abc import Sequence

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.reference.loop import run_job, run_reference
from bondchain.results.members import ListedCircuit
from bondchain.results.policies import policy_for
from bondchain.results.result import Result

PACE = TilePace(1.0, 1.0, 1.0, 1.0, 0)  # No other thread waits for these sites.


def run_member(circuit: ListedCircuit, truncation: Truncation) -> Result:
    """Its gates go through the native loop, so that other threads can have the interpreter meanwhile."""
    program = Program(io.BytesIO(circuit.data))
    if circuit.ladder:
        return run_job(
            program, policy_for(circuit.ladder, truncation), circuit.request, run_layers=_in_tiles
        )[0]
    return run_reference(program, truncation, circuit.request, run_layers=_in_tiles)[0]


def _in_tiles(program: Program, sites: Sequence[Site], truncation: Truncation, layer: int) -> list[Site]:
    return run_to_end(program, sites, truncation, PACE, layer)
