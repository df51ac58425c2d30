import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.transpiler import CouplingMap

from bondchain import BadInput, run
from bondchain.primitives import Sampler


def laid_out(circuit, layout):
    return transpile(circuit, coupling_map=CouplingMap.from_line(5), initial_layout=layout)


def test_a_plain_stage_gives_the_spare_qubits_their_places():
    first, second, third = QuantumCircuit(3), QuantumCircuit(5), QuantumCircuit(5)
    first.x(0), second.x(3), third.measure_all()
    earlier = run(second, after=run(laid_out(first, [0, 1, 2]), 4, keep_state=True))
    third = laid_out(third, [0, 1, 2, 4, 3])
    sampled = Sampler(4, start_state=earlier.state).run([third], shots=5).result()
    assert sampled[0].data.meas.get_counts() == {"01001": 5}
    with pytest.raises(BadInput, match="expects it"):
        run(third, after=earlier, shots=5)
