"""Estimates and figures that say less than the error, or far more."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector
from qiskit_aer.noise import pauli_error

import bondchain
from benchmarks.calibration.climbs import try_climbs
from tests.open_bugs.circuit_files import saved_chain, vector_of
from tests.open_bugs.marks import open_bug
from tests.release.make_old_clusters import unpack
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


@open_bug("the cap takes the cat from both directions")
def test_the_density_method_meets_no_tolerance_falsely_on_a_cat_with_an_echo():
    """Five of its 30 qubits are kicked, one may be flipped, all is undone, and Toffolis flag its return."""
    data, making, kicks = list(range(0, 60, 2)), QuantumCircuit(60), QuantumCircuit(60)
    making.h(0), making.cx(data[:-1], data[1:])
    for _ in range(4):
        kicks.rx(0.7, data[15:20]), kicks.rzz(0.9, data[15:19], data[16:20])
    (before := making.copy()).rz(0.004, data)
    before.compose(kicks, inplace=True)
    after = making.compose(kicks).inverse()
    after.x(data), after.cx(0, 1)
    for qubit in data[1:]:
        after.ccx(qubit - 1, qubit, qubit + 1)
    (flipped := before.copy()).z(data[16])
    (noisy := before.copy()).append(pauli_error([("Z", 0.05), ("I", 0.95)]), [data[16]])
    pure = [run(each.compose(after), 64, "Z59").values[0] for each in (before, flipped)]
    options = {"method": "density", "tolerance": 0.1, "trust": "estimate", "progress": False}
    result = bondchain.run(noisy.compose(after), 32, "Z59", **options)
    assert not result.tolerance_met or abs(result.values[0] - np.dot([0.95, 0.05], pure)) < 0.1


@open_bug("its shards are like those of an evolution")
def test_a_circuits_state_that_an_earlier_release_held_is_not_charged_for_steps(tmp_path):
    unpack("37afcbba-held", tmp_path)
    assert run(QuantumCircuit(4), 8, "Z0", start_state=tmp_path / "held", tolerance=1e-6).tolerance_met
