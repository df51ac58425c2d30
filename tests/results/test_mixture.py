import warnings

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.quantum_info import DensityMatrix, Kraus, Pauli, SparsePauliOp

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


def rarely_flipped(circuit: QuantumCircuit, qubits: range, error: str = "X") -> QuantumCircuit:
    """No shot of these tests has a flip."""
    for qubit in qubits:
        circuit.append(Kraus([np.sqrt(1 - 1e-9) * np.eye(2), 1e-9**0.5 * Pauli(error).to_matrix()]), [qubit])
    return circuit


def allowed_jump(circuit: QuantumCircuit, observable: object) -> float:
    """How far the one shot that the standard error allows for is from the others."""
    result = bondchain.run(circuit, 4, observable, shots=8, seed=1, progress=False)
    return float(result.errors[0] * np.sqrt(8 * 7))


def projector_on(circuit: QuantumCircuit) -> SparsePauliOp:
    return SparsePauliOp.from_operator(DensityMatrix(circuit).to_operator())


@pytest.mark.parametrize("state", ["ones", "mixed bases", "cat", "cluster"])
def test_one_rare_error_may_take_a_projector_from_1_to_0(state):
    circuit = QuantumCircuit(7)
    circuit.x(range(7))
    if state != "ones":
        circuit.h({"mixed bases": range(0, 7, 2), "cat": 0, "cluster": range(7)}[state])
    if state in ("cat", "cluster"):
        (circuit.cx if state == "cat" else circuit.cz)(range(6), range(1, 7))
    projector = projector_on(circuit)
    assert allowed_jump(rarely_flipped(circuit, range(7), "Y"), projector) == pytest.approx(2, rel=0.01)


@pytest.mark.parametrize("name", ["n", "S+"])
def test_one_rare_error_may_change_a_product_among_other_terms(name):
    product = " ".join(f"{name}{qubit}" for qubit in range(10))
    others = " + ".join(f"0.001 {letter}{qubit}" for qubit in range(20) for letter in "XZ")
    assert 0.99 < allowed_jump(rarely_flipped(QuantumCircuit(20), range(20)), f"{product} + {others}") < 2.5


def test_shots_that_were_saved_with_a_smaller_unseen_part_keep_their_scatter():
    circuit = QuantumCircuit(6, 1)
    circuit.x(range(1, 6))
    circuit.h(0)
    circuit.measure(0, 0)
    circuit.ry(0.1, 0)
    new = bondchain.run(circuit, 2, "p = n0 n1 n2 n3 n4 n5", shots=8, seed=1, progress=False)
    seen = new.standard_errors["p"] ** 2 - (63 / 32) ** 2 / (8 * 7)
    old_error = (seen + 4 * 63 / 64**2 / (8 * 7)) ** 0.5
    old = replace(new, counts_joint_flips=False, counts_whole_jump=False, standard_errors={"p": old_error})
    assert seen > 0.01
    for mixed in average([old, new]), average([new, old]), average([old, old]):
        assert mixed.standard_errors == pytest.approx(average([new, new]).standard_errors)


def test_gates_may_spread_one_rare_error_to_every_term_of_a_sum():
    circuit = rarely_flipped(QuantumCircuit(100), range(1))
    circuit.cx(range(99), range(1, 100))
    assert allowed_jump(circuit, " + ".join(f"Z{qubit}" for qubit in range(100))) > 100


def test_old_shots_whose_squares_have_underflowed_count_with_the_widest_scatter():
    circuit = QuantumCircuit(2, 1)
    circuit.h(0), circuit.measure(0, 0), circuit.ry(0.1, 0)
    new = bondchain.run(circuit, 2, "p = 1e-200 Z0", shots=64, seed=1, progress=False)
    old = replace(new, counts_joint_flips=False, counts_whole_jump=False, standard_errors={"p": 0.0})
    assert 1 <= average([old, new]).errors[0] / average([new, new]).errors[0] < 1.1


def weak_pair_beneath_a_bell_pair():
    """A cap of 2 drops all of X1 X3, in every shot alike."""
    circuit = QuantumCircuit(4)
    circuit.h(0), circuit.cx(0, 1), circuit.ry(0.19, 2), circuit.cx(2, 3), circuit.swap(1, 2)
    for angle in 0.3, -0.3:
        circuit.barrier()
        circuit.rzz(angle, range(3), range(1, 4))
    return rarely_flipped(circuit, range(1))


@pytest.mark.parametrize("cap", [2, 4])
def test_the_error_of_a_mean_counts_what_truncation_has_done_to_every_shot(cap):
    options = {"shots": 1000, "seed": 1, "keep_order": True, "at_barriers": True, "progress": False}
    with warnings.catch_warnings(action="ignore"):
        result = bondchain.run(weak_pair_beneath_a_bell_pair(), cap, "X1 X3", **options)
    (error,), (standard_error,) = abs(result.values - np.sin(0.19)), result.standard_errors.values()
    assert error <= result.errors[0] == result.series.errors[-1, 0]
    if cap == 2:
        assert error > 50 * standard_error and "times its standard error" in result.warnings[0]
        assert len(average([result, result]).warnings) == len(result.warnings)
    else:
        assert result.errors[0] == pytest.approx(standard_error) and not result.warnings
