"""Accept a program file as a source. It is not trusted: its gates are checked, then written afresh."""

import io
from typing import IO

from bondchain.circuit import refusals
from bondchain.circuit.operations import are_unitary
from bondchain.circuit.refusals import Refusal
from bondchain.errors import Corrupt
from bondchain.mps.program import Header, Program


def copy_program(data: bytes, file: IO[bytes]) -> Header:
    try:
        return _copy(Program(io.BytesIO(data)), file)
    except Corrupt as error:
        raise Refusal(f"{error}.", "compile the circuit again.") from None


def _copy(program: Program, file: IO[bytes]) -> Header:
    claimed = program.header
    refusals.check_qubit_count(max(claimed.site_count, len(claimed.wiring.measured_qubits)))
    refusals.check_gate_count(int(program.step_counts.sum(dtype=float)) // 2)
    if not 0 <= claimed.swap_count <= refusals.MAX_GATES or claimed.qubit_count < 1:
        raise Corrupt("the program does not match its header")
    for matrices in program.matrix_blocks():
        if not are_unitary(matrices, tolerance=1e-4):  # A product gathers the errors of all its factors.
            raise Corrupt("the program has a matrix that is not unitary")
    return program.copy_checked(file)
