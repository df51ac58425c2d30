"""What sorting a shot's copy discards shows in the result, at whichever point it happens."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain


def test_a_loss_at_an_early_point_is_carried_to_the_end():
    circuit = QuantumCircuit(17, 1)
    circuit.h(16)
    circuit.measure(16, 0)
    with circuit.if_test((0, 1)):
        circuit.x(16)
    circuit.h(range(8))
    for _ in range(2):  # Eight Bell pairs across the middle, and then none.
        circuit.cx(range(8), range(8, 16))
        circuit.barrier()
    with pytest.warns(UserWarning, match="fidelity"):
        result = bondchain.run(circuit, 16, "Z0", shots=4, seed=1, entropies=True, at_barriers=True)
    assert result.series.entropies[0, 7] < 7
    assert result.truncation_error > 0.1 and result.fidelity_pessimistic < 0.9
    assert min(np.diff(result.series.truncation_error)) >= 0
