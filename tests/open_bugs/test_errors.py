"""Estimates and figures that say less than the error, or far more."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import CPhaseGate, XXPlusYYGate
from qiskit.quantum_info import Operator, Statevector

import bondchain
from benchmarks.calibration.climbs import try_climbs
from tests.density.test_method import flagged_cat
from tests.open_bugs.circuit_files import saved_chain, vector_of
from tests.open_bugs.marks import open_bug
from tests.results.test_faint_signals import difference_and_its_error
from tests.results.test_shared_errors import masked_turns, mean, run

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@open_bug("the rungs share a loss that no cut shows")
def test_a_climb_by_estimates_meets_no_tolerance_falsely():
    finding = try_climbs("tuned_mask", 1, "estimate", is_dear=True, limit_s=np.inf)
    assert max(finding.claims, default=0) <= 1


@open_bug("both caps cut the same small turns")
def test_a_ladders_estimate_is_not_far_below_its_error():
    circuit = masked_turns()
    circuit.ry(1, 2), circuit.cx(1, 2)
    result = run(circuit, [2, 4], "Z2")
    assert abs(result.values[0] - mean(Statevector(circuit), "Z", [2])) <= 3 * result.estimated_errors[0]


@open_bug("the runs move alike, and err differently")
def test_the_estimate_of_a_difference_holds_its_error():
    difference, error = difference_and_its_error()
    assert error <= difference.estimated_errors[0]


def ising(count, step_count, step):
    circuit = QuantumCircuit(count)
    for _ in range(step_count):
        circuit.rx(2 * step, range(count))
        for first in 0, 1:
            circuit.rzz(2 * step, range(first, count - 1, 2), range(first + 1, count, 2))
    return circuit


@open_bug("it takes the cuts to be unrelated")
def test_the_fidelity_estimate_is_near_the_fidelity_under_small_steps(tmp_path):
    result = run(circuit := ising(8, 200, 0.005), 3, "Z0", save_state=tmp_path / "state")
    exact = Statevector(circuit.reverse_bits()).data
    loss = 1 - abs(np.vdot(exact, vector_of(saved_chain(tmp_path / "state")[0]))) ** 2
    assert loss <= 3 * (1 - result.fidelity_estimate)


@open_bug("a saved state keeps the gauge that the cuts have left")
def test_the_tensors_of_a_truncated_state_are_saved_in_canonical_form(tmp_path):
    run(ising(8, 10, 0.4), 3, "Z0", save_state=tmp_path / "state")
    for tensor in saved_chain(tmp_path / "state")[0]:
        rows = tensor.reshape(len(tensor), -1)
        np.testing.assert_allclose(rows @ rows.conj().T, np.eye(len(rows)), atol=1e-3)


@open_bug("the run without weights is dropped once the cap cuts it")
def test_the_density_method_holds_a_long_cat_whose_flag_has_an_entangled_neighbour():
    circuit = flagged_cat(56, spare=12)
    for _ in range(20):
        circuit.rx(0.2, range(112, 124))
        circuit.rzz(0.9, range(112, 123), range(113, 124))
    circuit.rxx(1e-3, 111, 112)  # This moves the flag by at most 1e-3.
    result = bondchain.run(circuit, 16, "Z111", method="density", progress=False)
    assert abs(result.values[0] + 0.998**56 * np.cos(0.112)) <= result.estimated_errors[0] + 1e-3


def repeated(step, count, bits):
    """The circuit, and its exact state."""
    circuit = QuantumCircuit(step.num_qubits)
    with circuit.for_loop(range(count)):
        circuit.compose(step, inplace=True)
    return circuit, Statevector.from_label(bits[::-1]).evolve(Operator(step).power(count))


@open_bug("with two rungs it has only the estimates of a ladder")
def test_a_climb_that_ends_at_its_second_rung_has_estimates_near_its_errors():
    """An excitation goes from qubit 2 to the resonant qubit 6, over a detuned bus."""
    fields, step = [1.24, 1.48, 0, 1.68, 1.6, 1.68, 0, 1.02], QuantumCircuit(8)
    for left in 0, 2, 4, 6, 1, 3, 5:
        step.append(XXPlusYYGate(0.136), [left, left + 1])
    for qubit, field in enumerate(fields):
        step.rz(field, qubit)
    circuit, state = repeated(step, 300, "00110001")
    options = {"tolerance": 0.05, "trust": "estimate", "start_bits": "00110001", "progress": False}
    result = bondchain.run(circuit, observables=["X2 X6", "X2 Y6"], **options)
    assert abs(result.values[0] - mean(state, "XX", [2, 6])) <= 3 * result.estimated_errors[0]


@open_bug("a gate counts by its strongest part")
def test_a_weak_hop_inside_a_stronger_gate_meets_no_tolerance_falsely():
    """Two interacting particles are in a superlattice."""
    step = QuantumCircuit(8)
    for distance in 1, 2, 3:
        for first in range(2 * distance):
            for left in range(first, 8 - distance, 2 * distance):
                both = Operator(XXPlusYYGate(2.6e-3 / distance**6)) @ Operator(CPhaseGate(-0.01))
                step.append(both, [left, left + distance])
    for qubit in range(8):
        step.rz((0, 0.5, 1.2)[qubit % 3], qubit)
    circuit, state = repeated(step, 2400, "00101000")
    options = {"tolerance": 5e-3, "trust": "estimate", "start_bits": "00101000", "progress": False}
    result = bondchain.run(circuit, observables="X2 Y5", threads=1, **options)
    assert not result.tolerance_met or abs(result.values[0] - mean(state, "XY", [2, 5])) <= 5e-3
