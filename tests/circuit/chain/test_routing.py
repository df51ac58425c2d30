import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit

from tests.circuit.programs import assert_same_state, compiled


def circuit_on(qubit_count, pairs):
    circuit = QuantumCircuit(qubit_count)
    circuit.h(range(0, qubit_count, 2))
    for number, (first, second) in enumerate(pairs):
        circuit.cu(1 + number, 2, 3, 4, first, second)
    return circuit


@settings(deadline=None)
@given(st.lists(st.permutations(range(9)).map(lambda order: order[:2]), max_size=25), st.integers(1, 4))
def test_any_pairs_give_the_right_state_at_each_barrier(pairs, repeats):
    part = circuit_on(9, pairs * repeats)
    circuit = part.copy()
    circuit.barrier()
    circuit.compose(part, inplace=True)
    program = compiled(circuit, keep_barriers=True)
    assert_same_state(program, part, program.header.barrier_layers[0])
    assert_same_state(program, circuit)


@pytest.mark.parametrize(
    ("pairs", "swap_count"),
    [
        ([(0, 1), (2, 1)], 0),
        ([(0, 11)], 2 * 10),
        ([(0, other) for other in range(1, 12)], 2 * 10),  # A fan-out is one trip, from either end.
        ([(11, other) for other in range(10, -1, -1)], 2 * 10),
        (list(itertools.combinations(range(12), 2)), 2 * sum(range(11))),
    ],
)
def test_swaps_are_few_in_the_order_given(pairs, swap_count):
    program = compiled(circuit_on(12, pairs), keep_order=True)
    assert program.header.swap_count == swap_count
    assert_same_state(program, circuit_on(12, pairs))


def test_a_ladder_numbered_leg_by_leg_stays_zipped_up():
    rungs = [(rung, rung + 8) for rung in range(8)]
    rails = [(qubit, qubit + 1) for qubit in range(15) if qubit != 7]
    circuit = circuit_on(16, (rungs + rails) * 10)
    assert compiled(circuit, keep_order=True).header.swap_count <= 10 * 8 * 7  # Half of there and back.
    assert_same_state(compiled(circuit), circuit)
