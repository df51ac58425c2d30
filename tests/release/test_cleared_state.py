"""Earlier releases did not note in a saved state what their compiler had cleared."""

import pytest
from qiskit import QuantumCircuit

import bondchain
from tests.release.make_old_clusters import unpack


@pytest.mark.xfail(reason="it is off by over 1,000 bars", raises=AssertionError, strict=True)
def test_bars_count_a_field_that_was_cleared_before_the_state_was_saved(tmp_path):
    unpack("7a6028b3-cleared", tmp_path)
    settings = {"start_state": tmp_path / "state", "cutoff": 0, "error_bars": True, "progress": False}
    result = bondchain.run(QuantumCircuit(4), 16, "Y1", **settings)
    assert not result.errors[0] < abs(result.values[0] + 12 * 1.5e-10)
