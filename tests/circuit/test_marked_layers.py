"""Barriers and the passes of a loop go before any pattern when layers are counted."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

from tests.stages import exact_series, run


@pytest.mark.parametrize(
    ("steps", "every_layers"),
    [([[0, 2, 0, 2]], 1), ([[0], [2]], 1), ([[0, 2, 1], [1, 0, 2]], 2)],
)
def test_each_point_is_at_the_next_barrier(steps, every_layers):
    circuit = QuantumCircuit(4)
    for bonds in 3 * steps:
        for bond in bonds:
            circuit.rxx(0.2, bond, bond + 1)
        circuit.barrier()
    assert run(circuit, 8, every_layers=every_layers).series.values[1:] == pytest.approx(
        exact_series(circuit)
    )


def test_equal_halves_of_a_pass_are_one_layer():
    circuit = QuantumCircuit(4)
    with circuit.for_loop(range(3)):
        circuit.rxx(0.2, [0, 2, 0, 2], [1, 3, 1, 3])
    assert run(circuit, 2, "Z0", every_layers=1).series.values.ravel() == pytest.approx(
        np.cos(0.4 * np.arange(4))
    )


@pytest.mark.parametrize("every_layers", [1, 2])
@pytest.mark.parametrize("groups", [[[0, 2], [0, 2], [1], [1]], [[0], [2], [1]]])
def test_barriers_between_the_gates_of_brickwork_add_no_layer(groups, every_layers):
    def series(has_barriers):
        circuit = QuantumCircuit(4)
        for bonds in 4 * groups:
            circuit.rxx(0.2, bonds, [bond + 1 for bond in bonds])
            if has_barriers:
                circuit.barrier()
        return run(circuit, 8, "Z1", every_layers=every_layers).series.values

    assert len(series(True)) == 1 + 8 // every_layers
    assert series(True) == pytest.approx(series(False))
