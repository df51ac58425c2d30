"""A weak pair that moves along the chain, and loses the same small part on each bond that it visits."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

from tests.results.test_shared_errors import mean, run, three_weak_branches

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

ANGLE, LAST_HOP = 3.6e-4, 0.1


def stop() -> QuantumCircuit:
    """It turns the pair on qubits 2 and 3 by ANGLE, in three steps. A cap of 4 drops each of them."""
    around, circuit = QuantumCircuit(6), QuantumCircuit(6)
    around.swap([1, 0, 3, 4], [2, 1, 4, 5])
    around.compose(three_weak_branches(), inplace=True)
    for _ in range(3):
        circuit.rxx(ANGLE / 3, 2, 3)
        circuit.compose(around, inplace=True)
        circuit.rzz(1e-9, 3, 4)  # Keeps the two halves from cancelling.
        circuit.compose(around.inverse(), inplace=True)
        circuit.cz([1, 3], [2, 4])  # And the steps from being joined.
    return circuit


def moving_pair(stop_count: int) -> QuantumCircuit:
    """It begins on qubits 2 and 3, and ends on the last qubit alone."""
    width = stop_count + 5
    pair = QuantumCircuit(width)
    for first in range(stop_count):
        if first:
            pair.swap([first + 2, first + 1], [first + 3, first + 2])
        pair.compose(stop(), range(first, first + 6), inplace=True)
    pair.cx(width - 3, width - 4)
    pair.swap([width - 3, width - 2], [width - 2, width - 1])
    return pair


def moving_pairs(pair_count: int, stop_count: int, later_stops: int = 0) -> tuple[QuantumCircuit, str, float]:
    """Pairs side by side, gathered on the last qubit. With its observable, and that one's exact value.

    For `later_stops`, what was gathered becomes one pair again, and moves on.
    """
    pair, width = moving_pair(stop_count), stop_count + 5
    circuit = QuantumCircuit(width * pair_count + (later_stops and later_stops + 5))
    for first in range(0, width * pair_count, width):
        circuit.compose(pair, range(first, first + width), inplace=True)
    for count in range(1, pair_count):  # The inverse of the circuit that makes a W state.
        cos, sin, end = np.sqrt(1 / (count + 1)), np.sqrt(count / (count + 1)), width * (count + 1) - 1
        circuit.swap(range(end - width, end - 1), range(end - width + 1, end))
        circuit.unitary([[1, 0, 0, 0], [0, cos, -sin, 0], [0, sin, cos, 0], [0, 0, 0, 1]], [end - 1, end])
    if later_stops:
        first = width * pair_count
        circuit.swap(range(first - 1, first + 3), range(first, first + 4))
        circuit.cx(first + 3, first + 2)
        circuit.compose(moving_pair(later_stops), range(first, circuit.num_qubits), inplace=True)

    # A little of what only the smaller cap has lost reaches the last qubit, so that it differs between them.
    last = circuit.num_qubits - 1
    circuit.swap(range(last - 5, last - 1), range(last - 4, last))
    circuit.rxx(LAST_HOP, last - 1, last)
    circuit.ryy(LAST_HOP, last - 1, last)
    angle = ANGLE * (stop_count * np.sqrt(pair_count) + later_stops)
    return circuit, f"Y{last}", -np.sin(angle) * np.cos(LAST_HOP)  # But for higher orders.


@pytest.mark.parametrize("counts", [(2, 2), (1, 2, 2)], ids=str)
def test_the_exact_value_is_that_of_a_state_vector(counts):
    circuit, _, exact = moving_pairs(*counts)
    assert mean(Statevector(circuit), "Y", [13]) == pytest.approx(exact, rel=1e-5)


@pytest.mark.parametrize("counts", [(1, 10), (1, 40), (10, 10), (25, 1, 5)], ids=str)
def test_cuts_that_follow_each_other_on_many_bonds_add_up_as_amplitudes(counts):
    circuit, name, exact = moving_pairs(*counts)
    result = run(circuit, [2, 4], name)
    error = abs(result.values[0] - exact)
    assert 3e-3 < error < result.estimated_errors[0] <= result.errors[0] < 2 * error


@pytest.mark.parametrize("trust", ["bars", "estimate"])
@pytest.mark.parametrize("counts", [(1, 10), (16, 2), (16, 3), (25, 1, 5)], ids=str)
def test_they_meet_no_tolerance_falsely(counts, trust):
    circuit, name, exact = moving_pairs(*counts)
    tolerance = abs(exact) / 1.02
    result = run(circuit, 4, name, tolerance=tolerance, trust=trust)
    assert abs(result.values[0] - exact) > tolerance and not result.tolerance_met
