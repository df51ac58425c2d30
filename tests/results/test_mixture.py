import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

import bondchain
from bondchain.results.mixture import average


def test_a_mean_over_the_shots_of_two_releases_has_the_error_of_either_order_and_names_both():
    """Branches from before 0.2 have no unseen part in their errors."""
    circuit = QuantumCircuit(2, 1)
    circuit.h(0)
    circuit.measure(0, 0)
    circuit.h(0)
    new = bondchain.run(circuit, 2, ["Z1", "X0"], shots=8, seed=1, progress=False)
    seen = {name: max(0.0, error**2 - 4 / (8 * 7)) ** 0.5 for name, error in new.standard_errors.items()}
    old = replace(new, dynamic_from=None, standard_errors=seen, arithmetic="old")
    expected = average([new, new])
    assert expected.standard_errors["Z1"] > 0 and seen["X0"] > 0
    for mixed in average([old, new]), average([new, old]):
        assert mixed.standard_errors == pytest.approx(expected.standard_errors)
        assert set(mixed.arithmetic.split("+")) == {"old", new.arithmetic}
