"""A primitive's start is that of the user's qubits, wherever a transpiler has put them."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from bondchain import State
from bondchain.primitives import Estimator, Sampler

LAYOUTS = [0, 1, 2], [1, 2, 0], [3, 0, 1]
STATE = State.from_arrays([np.eye(2)[bit].reshape(1, 2, 1) for bit in (0, 1, 0)])
STARTS = [{"start_bits": "010"}, {"start_state": STATE}, {"start_state": STATE, "keep_order": True}]


def placed(layout, is_measured=False):
    circuit = QuantumCircuit(3)
    circuit.cx([0, 2], [2, 1])
    if is_measured:
        circuit.measure_all()
    line = CouplingMap.from_line(max(layout) + 1)
    return transpile(
        circuit, coupling_map=line, initial_layout=layout, optimization_level=0, seed_transpiler=1
    )


@pytest.mark.parametrize("start", STARTS)
def test_the_start_follows_the_layout_of_each_pub(start):
    pubs = [
        (circuit, [SparsePauliOp(each).apply_layout(circuit.layout) for each in ("IIZ", "IZI", "ZII")])
        for circuit in map(placed, LAYOUTS)
    ]
    for result in Estimator(4, **start).run(pubs).result():
        assert result.data.evs == pytest.approx([1, -1, 1])
    for result in Sampler(4, **start).run([placed(each, True) for each in LAYOUTS], shots=5).result():
        assert result.data.meas.get_counts() == {"010": 5}


def test_a_start_that_covers_spare_qubits_has_the_numbers_of_the_device():
    (result,) = Sampler(4, start_bits="1000").run([placed([3, 0, 1], True)], shots=5).result()
    assert result.data.meas.get_counts() == {"010": 5}
