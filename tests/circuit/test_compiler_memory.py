"""The compiler works on a plain file's matrices where they lie."""

import tracemalloc

import numpy as np
import pytest

from bondchain.circuit import compiler
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import bulk

GATES = {
    "parity": "rz({0}) q[{1}]; rxx({0}) q[{1}],q[{2}];",
    "another basis": "rx({0}) q[{1}]; rzz({0}) q[{2}],q[{1}];",
    "dense": "u3({0},1,2) q[{1}]; cx q[{1}],q[{2}]; ry({0}) q[{2}];",
}


def brickwork(folder, kind, layer_count):
    rng, path = np.random.default_rng(0), folder / "circuit.qasm"
    bonds = [bond for layer in range(layer_count) for bond in range(layer % 2, 20, 2)]
    gates = (GATES[kind].format(rng.uniform(0.1, 1), bond, bond + 1) for bond in bonds)
    path.write_text('OPENQASM 2.0; include "qelib1.inc"; qreg q[21];\n' + "\n".join(gates))
    return path


@pytest.mark.parametrize("kind", GATES)
@pytest.mark.parametrize("options", [CompileOptions(), CompileOptions(every_layers=4)])
def test_working_in_place_changes_no_byte(kind, options, tmp_path, monkeypatch):
    monkeypatch.setattr(bulk, "BATCH", 1000)
    path = brickwork(tmp_path, kind, 300)
    compiler.compile_circuit(path, tmp_path / "program", options)
    parsed = bulk.read_plain(path.read_bytes(), 2, options)._replace(is_joined=False)
    assert (tmp_path / "program").read_bytes() == compiler.program_of(parsed, options)


@pytest.mark.skipif(
    np.lib.NumpyVersion(np.__version__) >= "2.6.0",
    reason="this NumPy tells tracemalloc of both the old and the new size of an array that grows in place",
)
def test_each_further_gate_takes_little_more_memory_than_its_matrix(tmp_path, monkeypatch):
    monkeypatch.setattr(bulk, "BATCH", 5000)
    peaks = []
    for layer_count in 10_000, 20_000:
        path = brickwork(tmp_path, "parity", layer_count)
        tracemalloc.start()
        try:
            compiler.compile_circuit(path, tmp_path / "program", CompileOptions())
            peaks.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    assert peaks[1] - peaks[0] < 1.6 * 256 * 100_000
