"""Chains of plain and transpiled stages of any width, against a state vector of the user's own qubits."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import Pauli, Statevector
from qiskit.transpiler import CouplingMap

from bondchain import BadInput
from bondchain.primitives import Sampler
from tests.stages import run

pytestmark = pytest.mark.filterwarnings("ignore")

WIDTH = 5  # The device's.
RING = CouplingMap.from_ring(WIDTH)


def laid_out(circuit, layout, level=0):
    options = {"optimization_level": level, "seed_transpiler": 1, "qubits_initially_zero": False}
    return transpile(circuit, coupling_map=RING, initial_layout=layout, **options)


def drawn_circuit(rng, count):
    circuit = QuantumCircuit(count)
    kind = rng.choice(["gates", "empty", "swap"], p=[0.8, 0.1, 0.1])
    if kind == "gates":
        for qubit in range(count):
            circuit.ry(rng.uniform(0.3, 2.8), qubit)
        for _ in range(3):
            circuit.cx(*rng.permutation(count)[:2].tolist())
    if kind == "swap" or (kind == "gates" and rng.random() < 0.3):
        circuit.swap(*rng.permutation(count)[:2].tolist())
    return circuit


def drawn_layout(rng, places, count):
    """Mostly one that finds the qubits where they are. Otherwise it is wrong from some qubit on."""
    kept = places[: count if rng.random() < 0.6 else rng.integers(count)]
    return [*kept, *rng.permutation(sorted(set(range(WIDTH)) - set(kept))).tolist()][:count]


@pytest.mark.parametrize("seed", range(40))
def test_a_stage_that_finds_the_qubits_runs_and_any_other_is_right_or_refused(seed):
    rng = np.random.default_rng(seed)
    exact, places, earlier, done = Statevector.from_int(0, 2**WIDTH), [], None, 0
    while done < 4:
        is_plain = rng.random() < 0.3
        count = WIDTH if is_plain else int(rng.integers(2, WIDTH + 1))
        circuit = stage = drawn_circuit(rng, count)
        begins = ends = list(range(WIDTH))
        if not is_plain:
            stage = laid_out(circuit, drawn_layout(rng, places, count), int(rng.integers(3)))
            begins, ends = stage.layout.initial_index_layout(), stage.layout.final_index_layout(False)
        if is_plain and not circuit.data:
            count = 0  # It expects no qubit anywhere.
        try:
            result = run(stage, after=earlier) if earlier else run(stage, 8, keep_state=True)
        except BadInput as error:
            assert "expects it" in str(error)
            assert begins[: min(count, len(places))] != places[:count]
            continue
        goes_to = dict(zip(begins, ends, strict=True))
        places = [*ends[:count], *(goes_to[place] for place in places[count:])]
        exact, earlier, done = exact.evolve(circuit, range(circuit.num_qubits)), result, done + 1
        expected = [exact.expectation_value(Pauli("Z"), [qubit]).real for qubit in range(len(places))]
        assert [result.observables[f"Z{place}"] for place in places] == pytest.approx(expected, abs=1e-8)


def test_a_narrower_stage_keeps_the_places_of_the_other_qubits():
    first, second, third = QuantumCircuit(5), QuantumCircuit(3), QuantumCircuit(5)
    first.x(3), second.x(0), third.measure_all()
    earlier = run(laid_out(first, [0, 1, 2, 4, 3]), 4, keep_state=True)
    earlier = run(laid_out(second, [0, 1, 2]), after=earlier)
    with pytest.raises(BadInput, match="left its qubit 3 on qubit 4"):
        run(third, after=earlier, shots=5)
    assert run(laid_out(third, [0, 1, 2, 4, 3]), after=earlier, shots=5).outcomes == {"01001": 5}
    sampled = Sampler(4, start_state=earlier.state).run([laid_out(third, [4, 3, 2, 1, 0])], shots=5).result()
    assert sampled[0].data.meas.get_counts() == {"01001": 5}


def test_its_routing_may_move_them():
    first, second, third = QuantumCircuit(5), QuantumCircuit(2), QuantumCircuit(5)
    first.x(2), second.cx(0, 1), third.measure_all()
    earlier = run(laid_out(first, [0, 2, 1, 3, 4]), 4, keep_state=True)
    earlier = run(laid_out(second, [0, 2]), after=earlier)
    assert earlier.final_layout[2] != 1
    assert run(laid_out(third, list(earlier.final_layout)), after=earlier, shots=5).outcomes == {"00100": 5}
