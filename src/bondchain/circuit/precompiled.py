"""Accept a program file as a source. It is not trusted: its gates are checked, then written afresh."""

import io
from typing import IO

import numpy as np

from bondchain.circuit import refusals
from bondchain.circuit.operations import are_unitary
from bondchain.circuit.refusals import Refusal
from bondchain.errors import Corrupt
from bondchain.mps.program import Header, Program, write_program


def copy_program(data: bytes, file: IO[bytes]) -> Header:
    try:
        return _copy(Program(io.BytesIO(data)), file)
    except Corrupt as error:
        raise Refusal(f"{error}.", "compile the circuit again.") from None


def _copy(program: Program, file: IO[bytes]) -> Header:
    claimed = program.header
    refusals.check_qubit_count(max(claimed.site_count, len(claimed.wiring.measured_qubits)))
    refusals.check_gate_count(int(program.step_counts.sum(dtype=float)) // 2)
    layers, bonds, numbers, matrices = program.as_arrays()
    if not are_unitary(matrices, tolerance=1e-4):  # A product gathers the errors of all its factors.
        raise Corrupt("the program has a matrix that is not unitary")
    barriers = claimed.barrier_layers
    depth = int(layers.max(initial=-1)) + 1
    if (
        depth > len(layers)
        or list(barriers) != sorted(barriers)
        or not all(0 <= at <= depth for at in barriers)
    ):
        raise Corrupt("the program's layers are out of range")
    if (np.diff(np.sort(layers * (claimed.site_count + 1) + bonds)) < 2).any():
        raise Corrupt("the program has two gates on one site in one layer")
    header = write_program(
        file,
        claimed.qubit_count,
        layers,
        bonds,
        numbers,
        matrices,
        claimed.swap_count,
        barriers,
        claimed.wiring,
        claimed.every_layers,
    )
    if header != claimed or not 0 <= claimed.swap_count <= refusals.MAX_GATES or claimed.qubit_count < 1:
        raise Corrupt("the program does not match its header")
    return header
