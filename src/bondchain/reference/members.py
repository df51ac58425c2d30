"""Running one small member of a list, whole and on this thread."""

import io

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.reference.loop import run_job, run_reference
from bondchain.results.members import ListedCircuit
from bondchain.results.policies import policy_for
from bondchain.results.result import Result


def run_member(circuit: ListedCircuit, truncation: Truncation) -> Result:
    """Its gates go through the native loop, so that other threads can have the interpreter meanwhile."""
    program = Program(io.BytesIO(circuit.data))
    if circuit.ladder:
        return run_job(program, policy_for(circuit.ladder, truncation), circuit.request, in_tiles=True)[0]
    return run_reference(program, truncation, circuit.request, in_tiles=True)[0]
