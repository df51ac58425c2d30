"""Compile a source, and run the program on a dense state vector. Shares no code with the simulator."""

import io
import tempfile
from pathlib import Path

import numpy as np
import pytest
from qiskit.quantum_info import Statevector

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.errors import BadInput
from bondchain.mps.program import Program

QASM2 = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[4]; creg c[4];\n'  # Three lines each.
QASM3 = 'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[4] q; bit[4] c;\n'


def compiled_bytes(source, **options):
    """From text, bytes, a path or a QuantumCircuit."""
    with tempfile.TemporaryDirectory() as folder:
        if isinstance(source, str | bytes):
            data, source = source.encode() if isinstance(source, str) else source, Path(folder, "source")
            source.write_bytes(data)
        compile_circuit(source, Path(folder, "out"), CompileOptions(name="job", **options))
        return Path(folder, "out").read_bytes()


def compiled(source, **options):
    return Program(io.BytesIO(compiled_bytes(source, **options)))


def refusal(source, **options):
    with pytest.raises(BadInput, match="To fix: ") as caught:
        compiled_bytes(source, **options)
    return str(caught.value)


def state_of(program, until_layer=None):
    """With qubit 0 most significant."""
    state = np.eye(1, 2**program.site_count, dtype=complex)
    for layer, bond, matrix in program.gates():
        if until_layer is None or layer < until_layer:
            state = matrix @ state.reshape(2**bond, 4, -1)
    state = state.reshape(2**program.header.qubit_count, -1)[:, 0]
    order = program.header.order_read_at(program.depth if until_layer is None else until_layer)
    return state.reshape([2] * len(order)).transpose(np.argsort(order)).ravel() if order else state


def assert_same_state(program, circuit, until_layer=None):
    """Global phase included."""
    expected = Statevector(circuit.remove_final_measurements(inplace=False)).reverse_qargs().data
    np.testing.assert_allclose(state_of(program, until_layer), expected, atol=1e-11)
