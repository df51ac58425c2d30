"""Earlier releases did not note in a saved state what their compiler had cleared."""

import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from tests.release.make_old_clusters import unpack


@pytest.mark.parametrize("how", ["directly", "from a program", "a stage later"])
def test_bars_count_a_field_that_was_cleared_before_the_state_was_saved(tmp_path, how):
    unpack("7a6028b3-cleared", tmp_path)
    circuit, state = QuantumCircuit(4), tmp_path / "state"
    if how == "from a program":
        compile_circuit(circuit, tmp_path / "program", CompileOptions())
        circuit = tmp_path / "program"
    if how == "a stage later":
        bondchain.run(circuit, 16, start_state=state, save_state=tmp_path / "later", progress=False)
        state = tmp_path / "later"
    result = bondchain.run(circuit, 16, "Y1", start_state=state, cutoff=0, error_bars=True, progress=False)
    assert 1e-9 < abs(result.values[0] + 12 * 1.5e-10) < result.errors[0] < 2e-8
