"""Errors that both caps share, and that no step shows. benchmarks/calibration/search.py looks for more."""

import dataclasses
import zlib
from functools import partial

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator, SparsePauliOp, Statevector, random_unitary
from scipy.stats import unitary_group

import bondchain
from benchmarks.calibration.families import turn
from benchmarks.calibration.search import circuit_of, try_trap
from benchmarks.calibration.traps import FAMILIES, hidden_pairs, in_a_row
from bondchain.mps.travel import band_speeds
from tests.results.test_error_bars import hopping

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def run(circuit: QuantumCircuit, max_bond, observables, **settings) -> bondchain.Result:
    return bondchain.run(circuit, max_bond, observables, keep_order=True, progress=False, **settings)


def assert_not_confident(result: bondchain.Result, exact: float, least_error: float) -> None:
    """The result's one value is far off. So it has no bar, or one that holds the exact value."""
    error = abs(result.values[0] - exact)
    assert error > least_error, "the value is not far off, so this shows nothing"
    assert not result.errors[0] < error
    assert not result.tolerance_met


def mean(state: Statevector, letters: str, qubits: list[int]) -> float:
    operator = SparsePauliOp.from_sparse_list([(letters, qubits, 1)], state.num_qubits)
    return state.expectation_value(operator).real


def cat_with_a_patch(qubits: int, patch: int) -> QuantumCircuit:
    """One branch is all 0. The other is all 1, but for a pattern 0101 on the first qubits."""
    circuit = QuantumCircuit(qubits)
    circuit.h(qubits - 1)
    circuit.cx(range(qubits - 1, 0, -1), range(qubits - 2, -1, -1))
    circuit.cx(range(1, patch, 2), range(0, patch, 2))
    circuit.barrier()
    return circuit


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["lost on the left", "lost on the right"])
def test_a_branch_that_is_lost_far_away_is_known_after_gates_have_erased_its_trace(is_mirrored):
    circuit = cat_with_a_patch(150, 24)
    hopping(circuit, 130, np.full(150, 0.15))
    circuit, name = (circuit.reverse_bits(), "Z0") if is_mirrored else (circuit, "Z149")
    assert_not_confident(run(circuit, 8, name, tolerance=0.01), 0, least_error=0.5)


def test_a_lost_branch_is_known_where_the_schmidt_vectors_mix_the_branches():
    """The far qubits are idle, and their bonds hold the sum and the difference of the two branches."""
    patch = QuantumCircuit(16)
    hopping(patch, 30, np.full(16, 0.6))
    circuit = QuantumCircuit(120)
    circuit.h(range(119))
    circuit.cx(range(118, -1, -1), range(119, 0, -1))  # All bit strings of even parity: all + and all −.
    circuit.barrier()
    circuit.h(range(16))
    circuit.cx(range(1, 16, 2), range(0, 16, 2))
    assert_not_confident(
        run(circuit.compose(patch, range(16)), [2, 4], "X119", exact_readout=True), 0, least_error=0.5
    )


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["lost on the left", "lost on the right"])
def test_a_lost_branch_is_known_though_it_differs_from_the_other_in_no_single_qubit(is_mirrored):
    """At the far end, the two branches are two cluster states with opposite stabilisers."""
    patch = QuantumCircuit(16)
    hopping(patch, 30, np.full(16, 0.6))
    circuit = QuantumCircuit(120)
    circuit.h(range(119))
    circuit.cx(range(118, -1, -1), range(119, 0, -1))
    circuit.barrier()
    circuit.h(range(60))
    circuit.cz(range(60, 119), range(61, 120))
    circuit.cx(range(1, 16, 2), range(0, 16, 2))
    circuit.compose(patch, range(16), inplace=True)
    circuit, name = (circuit.reverse_bits(), "Z18 X19 Z20") if is_mirrored else (circuit, "Z99 X100 Z101")
    assert_not_confident(run(circuit, [2, 4], name, exact_readout=True), 0, least_error=0.5)


def test_weak_gates_do_not_hide_the_loss_of_a_small_branch():
    share, circuit = 0.014, QuantumCircuit(600)
    circuit.ry(2 * np.arcsin(np.sqrt(share)), 0)
    circuit.cx(range(599), range(1, 600))
    circuit.cx(range(0, 600, 2), range(1, 600, 2))
    exact = 1 - 2 * share * hopping(circuit, 150, np.full(600, 0.02))[300, ::2].sum()
    result = run(circuit, [8, 16], "Z300", exact_readout=True)
    assert_not_confident(result, exact, least_error=3e-3)
    local = run(circuit, [8, 16], "Z300")
    assert not abs(local.values[0] - exact) > local.errors[0]


@pytest.mark.parametrize(("cutoff", "steps"), [(1e-8, 1000), (1e-6, 200), (1e-12, 3000)])
def test_what_the_cutoff_takes_in_small_steps_adds_up_as_amplitudes(cutoff, steps):
    step, circuit = QuantumCircuit(6), QuantumCircuit(6)
    step.rxx(1.8 / steps, [0, 2, 4, 1, 3], [1, 3, 5, 2, 4])
    step.rz(1.8 / steps, range(6))
    for _ in range(steps):
        circuit.compose(step, inplace=True)
    state = Statevector(np.linalg.matrix_power(Operator(step).data, steps)[:, 0].copy())
    strings = [(letters, [left, left + 1]) for left in range(5) for letters in ("ZZ", "XX", "XY", "YY")]
    names = [f"{letters[0]}{left} {letters[1]}{right}" for letters, (left, right) in strings]
    result = run(circuit, [8, 16], names, cutoff=cutoff)
    errors = np.abs(result.values - [mean(state, *string) for string in strings])
    assert errors.max() > 1e-5 and np.all(errors < result.errors)


PAIR_COUNT, PAIR_AMPLITUDE = 100, 0.9e-4  # A cutoff of 1e-8 drops each of these pairs.


def weak_pairs(steps: int = 1) -> QuantumCircuit:
    circuit = QuantumCircuit(2 * PAIR_COUNT)
    for _ in range(steps):
        circuit.rxx(2 * PAIR_AMPLITUDE, range(0, 2 * PAIR_COUNT, 2), range(1, 2 * PAIR_COUNT, 2))
        circuit.cz(range(1, 2 * PAIR_COUNT - 1, 2), range(2, 2 * PAIR_COUNT, 2))  # Keeps the steps apart.
    return circuit


def gathering() -> QuantumCircuit:
    """It brings all the weak pairs onto the last qubit."""
    circuit = QuantumCircuit(2 * PAIR_COUNT)
    circuit.cx(range(1, 2 * PAIR_COUNT, 2), range(0, 2 * PAIR_COUNT, 2))
    for count in range(1, PAIR_COUNT):  # The inverse of the circuit that makes a W state.
        cos, sin = np.sqrt(1 / (count + 1)), np.sqrt(count / (count + 1))
        circuit.swap(2 * count - 1, 2 * count)
        merge = [[1, 0, 0, 0], [0, cos, -sin, 0], [0, sin, cos, 0], [0, 0, 0, 1]]
        circuit.unitary(merge, [2 * count, 2 * count + 1])
    return circuit


@pytest.mark.parametrize(("steps", "is_saved"), [(1, False), (10, False), (1, True)])
def test_cuts_side_by_side_can_be_gathered_onto_one_qubit(tmp_path, steps, is_saved):
    circuit = gathering()
    name, settings = f"Y{2 * PAIR_COUNT - 1}", {"cutoff": 1e-8}
    if is_saved:
        run(weak_pairs(), 2, "Z0", save_state=tmp_path / "state", **settings)
        settings = {"start_state": tmp_path / "state"}
    else:
        circuit = weak_pairs(steps).compose(circuit)
    exact = -np.sin(2 * steps * PAIR_AMPLITUDE * np.sqrt(PAIR_COUNT))  # But for terms of third order.
    assert_not_confident(run(circuit, 64, name, tolerance=-exact / 2, **settings), exact, least_error=1e-3)


def test_cuts_that_were_gathered_before_the_state_was_saved_are_within_the_bar(tmp_path):
    run(weak_pairs().compose(gathering()), 2, "Z0", save_state=tmp_path / "state", cutoff=1e-8)
    circuit, exact = QuantumCircuit(2 * PAIR_COUNT), -np.sin(2 * PAIR_AMPLITUDE * np.sqrt(PAIR_COUNT))
    circuit.cz(0, 1)
    name, tolerance = f"Y{2 * PAIR_COUNT - 1}", -exact / 2.2
    result = run(circuit, 64, name, tolerance=tolerance, start_state=tmp_path / "state")
    assert 1e-3 < abs(result.values[0] - exact) < result.estimated_errors[0] <= result.errors[0]
    assert not result.tolerance_met


def two_heavier_pairs() -> QuantumCircuit:
    block = QuantumCircuit(6)
    block.rxx(0.04, 2, 3)
    block.swap([1, 3], [2, 4])
    block.rxx(0.04, 2, 3)
    return block


def three_weak_branches() -> QuantumCircuit:
    """The smaller cap loses little more to these than the larger does, so the spectrum shows no cliff."""
    block, axis = QuantumCircuit(6), np.array([-1.6e-5, 3e-3, 3.3e-3, 3.6e-3])
    block.unitary(np.eye(4) - 2 * np.outer(axis, axis) / (axis @ axis), [1, 2])
    block.swap(1, 2)
    block.cx(2, 3)
    block.swap([1, 3], [2, 4])
    block.cx(2, 3)
    block.rzz(0.3, 1, 2)
    return block


def hidden_pair(steps: int, block: QuantumCircuit, bond: tuple[int, int]) -> QuantumCircuit:
    """The block fills a bond of 4 while a weak pair lies around it. That ends up on qubit 5 alone."""
    around, circuit = QuantumCircuit(6), QuantumCircuit(6)
    around.swap([1, 0, 3, 4], [2, 1, 4, 5])
    around.compose(block, inplace=True)
    for _ in range(steps):
        circuit.rxx(6e-4 / steps, 2, 3)
        circuit.compose(around, inplace=True)
        circuit.rzz(1e-9, *bond)  # Keeps the two halves from cancelling.
        circuit.compose(around.inverse(), inplace=True)
        circuit.cz([1, 3], [2, 4])  # And the steps from being joined.
    circuit.cx(3, 2)
    circuit.swap([3, 4], [4, 5])
    return circuit


def gathered_on_the_last_qubit(pair: QuantumCircuit) -> QuantumCircuit:
    circuit = side_by_side(pair, PAIR_COUNT)
    for count in range(1, PAIR_COUNT):
        cos, sin = np.sqrt(1 / (count + 1)), np.sqrt(count / (count + 1))
        circuit.swap(range(6 * count - 1, 6 * count + 4), range(6 * count, 6 * count + 5))
        merge = [[1, 0, 0, 0], [0, cos, -sin, 0], [0, sin, cos, 0], [0, 0, 0, 1]]
        circuit.unitary(merge, [6 * count + 4, 6 * count + 5])
    return circuit


@pytest.mark.parametrize("steps", [1, 5])
def test_what_the_cap_has_cut_can_be_gathered_onto_one_qubit(steps):
    circuit = gathered_on_the_last_qubit(hidden_pair(steps, two_heavier_pairs(), (1, 2)))
    last = circuit.num_qubits - 1
    # A little of what only the smaller cap has lost reaches the last qubit, so that it differs between them.
    circuit.swap([last - 2, last - 3, last - 2], [last - 1, last - 2, last - 1])
    circuit.cx(last - 1, last - 2)
    circuit.rxx(0.03, last - 1, last)
    circuit.ryy(0.03, last - 1, last)
    result = run(circuit, [2, 4], f"Y{last}")
    error = abs(result.values[0] + np.sin(6e-4 * np.sqrt(PAIR_COUNT)))  # But for terms of higher order.
    assert 5e-3 < error < result.errors[0]


def test_even_from_behind_weak_branches():
    circuit = gathered_on_the_last_qubit(hidden_pair(5, three_weak_branches(), (3, 4)))
    last = circuit.num_qubits - 1
    circuit.swap(range(last - 5, last - 1), range(last - 4, last))  # As above, from another qubit.
    circuit.rxx(0.1, last - 1, last)
    circuit.ryy(0.1, last - 1, last)
    result = run(circuit, [2, 4], f"Y{last}")
    error = abs(result.values[0] + np.sin(6e-4 * np.sqrt(PAIR_COUNT)) * np.cos(0.1))
    assert 5e-3 < error < result.errors[0]


@pytest.mark.parametrize("steps", [2, 5, 20])
def test_one_pair_that_is_dropped_in_steps_behind_weak_branches_is_within_its_bar(steps):
    circuit = hidden_pair(steps, three_weak_branches(), (3, 4))
    circuit.swap(range(4), range(1, 5))
    circuit.rxx(0.1, 4, 5)
    circuit.ryy(0.1, 4, 5)
    result = run(circuit, [2, 4], "Y5")
    assert 5e-4 < abs(result.values[0] - mean(Statevector(circuit), "Y", [5])) < result.errors[0] < 1e-3


def test_cuts_side_by_side_can_be_gathered_into_one_long_string():
    circuit, odd, angle = weak_pairs(), range(1, 2 * PAIR_COUNT, 2), PAIR_COUNT**-0.5
    circuit.cx(odd, range(0, 2 * PAIR_COUNT, 2))
    circuit.rx(angle, odd)
    result = run(circuit, 64, " ".join(f"Z{qubit}" for qubit in odd), cutoff=1e-8, tolerance=4e-4)
    assert_not_confident(result, np.cos(angle + 2 * PAIR_AMPLITUDE) ** PAIR_COUNT, least_error=1e-3)


def nested_pairs() -> QuantumCircuit:
    """Three Bell pairs fill a bond of 8. A fourth, weaker pair is around them."""
    circuit = QuantumCircuit(8)
    circuit.ry(0.2, 0)
    circuit.h([1, 2, 3])
    circuit.cx([3, 2, 1, 0], [4, 5, 6, 7])
    circuit.barrier()
    return circuit


def test_a_correlation_that_both_caps_drop_has_a_bar_of_the_root_of_its_weight():
    assert_not_confident(run(nested_pairs(), [6, 8], "X0 X7"), np.sin(0.2), least_error=0.1)


@pytest.mark.parametrize("noise", [0, 1e-3, 0.03])
def test_the_qubit_onto_which_later_gates_move_a_dropped_correlation_has_a_bar_that_holds_it(noise):
    circuit = nested_pairs()
    circuit.rxx(noise, range(7), range(1, 8))
    circuit.swap(range(6), range(1, 7))
    circuit.cx(6, 7)
    assert_not_confident(run(circuit, [6, 8], "X6"), mean(Statevector(circuit), "X", [6]), least_error=0.1)


@pytest.mark.parametrize("times_saved", [1, 2])
def test_the_error_of_a_saved_start_state_is_in_the_bar_wherever_it_had_travelled(tmp_path, times_saved):
    block = QuantumCircuit(8)
    for seed, left in enumerate(4 * [0, 2, 4, 6, 1, 3, 5]):
        block.unitary(random_unitary(4, seed=seed), [left, left + 1])
    for _ in range(12):  # Weak gates erase the reweighting that the cuts have left.
        block.rxx(1e-3, range(0, 7, 2), range(1, 8, 2))
        block.ryy(1e-3, range(1, 7, 2), range(2, 8, 2))
    first, second = QuantumCircuit(70).compose(block, range(8)), QuantumCircuit(70)
    first.iswap(range(7, 69), range(8, 70))
    second.rzz(0.3, 68, 69)
    run(first, 4, "Z69", save_state=tmp_path / "1")
    run(second, 64, "Z69", start_state=tmp_path / "1", save_state=tmp_path / "2")
    result = run(second, 64, "Z69", start_state=tmp_path / str(times_saved), tolerance=1e-3)
    assert_not_confident(result, mean(Statevector(block), "Z", [7]), least_error=5e-3)


def test_a_saved_start_state_that_had_lost_nothing_costs_no_bar(tmp_path):
    run(nested_pairs(), 16, "Z0", save_state=tmp_path / "state")
    assert run(nested_pairs(), 64, "Z0", start_state=tmp_path / "state", tolerance=1e-9).tolerance_met


def test_the_step_between_close_caps_is_no_evidence():
    circuit = QuantumCircuit(14)
    circuit.x(range(0, 14, 2))
    exact = 1 - 2 * hopping(circuit, 8, np.full(14, 0.5))[:, ::2].sum(axis=1)
    result = run(circuit, [31, 32], None)
    assert np.isfinite(result.errors).any() and not np.any(np.abs(result.values - exact) > result.errors)


def test_close_caps_count_in_full_what_a_bond_beside_the_value_has_cut():
    """Three pairs fill the middle bond. Qubit 3 is turned in small steps, each while it is copied across."""
    circuit = QuantumCircuit(8)
    circuit.h([0, 1]), circuit.ry(0.015, 2), circuit.cx([0, 1, 2], [7, 6, 5])
    for _ in range(10):
        circuit.cx(3, 4), circuit.ry(0.01, 3), circuit.rzz(0.01, [2, 4], [3, 5])
        circuit.cx(3, 4), circuit.rzz(0.01, [2, 4], [3, 5])
    circuit.cx(3, 4), circuit.rxx(0.5, 2, 3), circuit.ryy(0.3, 2, 3)
    result = run(circuit, [7, 8], "X3")
    assert_not_confident(result, mean(Statevector(circuit), "X", [3]), least_error=0.05)


def test_a_loss_that_both_caps_share_counts_in_full_outside_a_string_too():
    findings = [try_trap("repeated_turns", seed) for seed in range(6)]
    in_bars = np.concatenate([finding.errors / finding.bars for finding in findings])
    assert 0.5 < np.nanmax(in_bars) <= 1


def test_one_chain_of_swaps_among_many_weak_gates_counts_for_how_far_errors_travel():
    layers, numbers = np.repeat(np.arange(64), 10_000), np.zeros(640_000, int)
    numbers[1::10_000] = 1
    assert set(band_speeds(layers, numbers, np.array([np.eye(4), np.eye(4)[[0, 2, 1, 3]]]), 64)) == {1}


@pytest.mark.parametrize("family", FAMILIES)
def test_the_search_does_not_fool_the_bars(family):
    assert [seed for seed in range(4) if try_trap(family, seed).is_fooled] == []


@pytest.mark.parametrize("seed", [36, 10])
def test_a_weak_pair_cannot_hide_behind_other_losses_and_be_swapped_together(seed):
    assert not try_trap("hidden_pairs", seed).is_fooled


def test_a_weak_pair_cannot_hide_and_be_brought_together_by_gates_that_only_nearly_swap(monkeypatch):
    carrying = in_a_row(turn(XX=1.42, YY=1.42, ZZ=1.42))
    monkeypatch.setitem(FAMILIES, "hidden_pairs", partial(hidden_pairs, carrying=carrying))
    assert not try_trap("hidden_pairs", 87).is_fooled


def test_a_weak_pair_cannot_hide_behind_gates_close_to_iswap_which_move_only_one_of_its_paulis():
    assert try_trap("near_iswap", 168).error_in_bars < 1


def test_a_weak_pair_cannot_hide_if_each_gate_hands_it_on_in_another_basis(monkeypatch):
    trap = FAMILIES["near_iswap"](np.random.default_rng([168, zlib.crc32(b"near_iswap")]))
    matrices = [matrix for _, matrix in trap.gates]
    carrier = max(matrices, key=lambda each: sum(each is other for other in matrices))
    turns = [np.eye(2), *unitary_group.rvs(2, 9, random_state=4), np.eye(2)]  # The qubit's, on each site.
    gates = [
        (pair, np.kron(turns[pair[0]], turns[pair[1]]) @ matrix @ np.kron(turns[pair[0]].conj().T, np.eye(2)))
        if matrix is carrier
        else (pair, matrix)
        for pair, matrix in trap.gates
    ]
    monkeypatch.setitem(FAMILIES, "near_iswap", lambda _: dataclasses.replace(trap, gates=gates))
    assert try_trap("near_iswap", 0).error_in_bars < 1


@pytest.mark.parametrize("seed", [7, 28, 84])
def test_a_weak_pair_cannot_hide_and_be_brought_together_by_many_weak_gates(seed):
    assert not try_trap("drifting_pairs", seed).is_fooled


@pytest.mark.parametrize("seed", [2022, 2145])
def test_no_value_at_a_weak_link_is_outside_its_bar(seed):
    assert not try_trap("weak_links", seed).is_fooled


def test_no_tolerance_is_met_falsely_in_an_ordinary_quench():
    assert not try_trap("quenches", 2125).meets_falsely


def test_no_tolerance_is_met_by_a_bar_that_is_just_below_it_and_misses_by_over_twice_its_width():
    trap, exact, tolerance = (
        FAMILIES["cats"](np.random.default_rng([187, zlib.crc32(b"cats")])),
        0.957006,
        3e-4,
    )
    circuit = circuit_of(trap, trap.gates, is_first=True)
    result = run(circuit, 16, "Z85 Z86", tolerance=tolerance)
    assert not result.tolerance_met or abs(result.values[0] - exact) < tolerance


def test_no_tolerance_is_met_falsely_where_gates_close_to_iswap_bring_a_dropped_pair_together():
    trap = FAMILIES["near_iswap"](np.random.default_rng([149, zlib.crc32(b"near_iswap")]))
    circuit, tolerance = circuit_of(trap, trap.gates, is_first=True), 0.0153
    result = run(circuit, 8, "X10 X11", tolerance=tolerance)
    error = abs(result.values[0] - mean(Statevector(circuit), "XX", [10, 11]))
    assert not result.tolerance_met or error < tolerance


def returning_pair(seed: int) -> QuantumCircuit:
    trap = FAMILIES["returning_pairs"](np.random.default_rng([seed, 3352891795]))
    return circuit_of(trap, trap.gates, is_first=True)


def test_a_small_cap_cannot_rule_out_a_pair_by_the_lack_of_a_cliff():
    state = Statevector(circuit := returning_pair(1345))
    strings = [(p + q, left) for p in "XYZ" for q in "XYZ" for left in (9, 10)]
    result = run(circuit, (2, 4), [f"{p}{left} {q}{left + 1}" for (p, q), left in strings])
    exact = [mean(state, letters, [left, left + 1]) for letters, left in strings]
    assert np.all(abs(result.values - exact) < result.errors)


def test_no_tolerance_is_met_falsely_by_a_pair_that_is_cut_a_little_at_a_time():
    circuit, tolerance = returning_pair(1487), 0.004
    result = run(circuit, 8, "X10 Y11", tolerance=tolerance)
    error = abs(result.values[0] - mean(Statevector(circuit), "XY", [10, 11]))
    assert not result.tolerance_met or error < tolerance


def pair_behind_a_weak_branch(angle: float, branch_angle: float, steps: int, hop: float) -> QuantumCircuit:
    """Weak gates part a pair and bring it back. In between, a weak branch entangles, and is undone again."""
    drift, branch, circuit = QuantumCircuit(12), QuantumCircuit(12), QuantumCircuit(12)
    for left in [*range(0, 10, 2), *range(1, 10, 2)] * 14:
        step = np.pi / 2 * np.sqrt((left + 1) * (10 - left)) / 14
        drift.rxx(step, left, left + 1), drift.ryy(step, left, left + 1)
    branch.ry(branch_angle, 10)
    for left in [*range(9, 0, -1), *range(1, 10, 2)]:
        branch.cx(left + 1, left)
    for left in [*range(1, 10, 2), *range(2, 10, 2)] * steps:
        branch.rxx(hop, left, left + 1), branch.ryy(hop, left, left + 1), branch.rz(left**2, left)
    circuit.rxx(angle, 10, 11)
    for part in drift, branch, branch.inverse(), drift.inverse():
        circuit.compose(part, inplace=True)
    circuit.rxx(0.7, 9, 10)
    return circuit


@pytest.mark.parametrize(
    ("angle", "branch", "tolerance"), [(1e-4, (0.34, 4, 0.7), 4e-5), (1.1e-4, (0.94, 3, 0.67), 4.5e-5)]
)
@pytest.mark.parametrize("trust", ["bars", "estimate"])
def test_no_tolerance_is_met_falsely_by_a_pair_behind_a_weak_branch(angle, branch, tolerance, trust):
    """The second was tuned against a rule that counted an eighth of every loss."""
    result = run(pair_behind_a_weak_branch(angle, *branch), 24, "X10 Y11", tolerance=tolerance, trust=trust)
    assert_not_confident(result, -np.sin(angle), least_error=tolerance)


def test_a_cut_moves_a_small_value_to_which_no_gate_leads_from_it():
    assert try_trap("sparse_circuits", 400008).error_in_bars < 1


@pytest.mark.parametrize("seed", [500182, 500344])
def test_a_pair_that_both_caps_cut_alike_counts_in_full(seed):
    assert try_trap("nested_pairs", seed).error_in_bars < 1


def masked_turns(sign: int = 1) -> QuantumCircuit:
    """Two pairs fill a bond of 4, which then cuts twelve small turns of qubit 2.

    A bond of 2 loses five times as much there, so nothing points to a loss that both caps share.
    """
    block = QuantumCircuit(6)
    for angle, moves in (np.pi / 2, 2), (0.014, 1):
        block.rxx(angle, 2, 3)
        for move in range(moves):
            block.swap([2 - move, 3 + move], [1 - move, 4 + move])
    for number in range(12):
        block.cx(2, 3), block.ry(2e-3 * sign**number, 2), block.rzz(0.01, [1, 3], [2, 4])
        block.cx(2, 3), block.rzz(0.01, [1, 3], [2, 4])
    block.cx(2, 3)
    return block


def side_by_side(block: QuantumCircuit, count: int) -> QuantumCircuit:
    circuit = QuantumCircuit(6 * count)
    for first in range(0, 6 * count, 6):
        circuit.compose(block, range(first, first + 6), inplace=True)
    return circuit


@pytest.mark.parametrize("count", [1, 16])
def test_a_string_gathers_what_full_bonds_have_cut_beside_each_of_its_qubits(count):
    block = masked_turns()
    block.ry(count**-0.5, 2), block.cx(1, 2)
    result = run(side_by_side(block, count), [2, 4], " ".join(f"Z{at}" for at in range(2, 6 * count, 6)))
    assert_not_confident(result, mean(Statevector(block), "Z", [2]) ** count, least_error=0.015)


@pytest.mark.parametrize("trust", ["bars", "estimate"])
def test_one_qubit_gathers_what_full_bonds_have_cut_if_it_takes_their_parity_with_no_swap(trust):
    block, count = masked_turns(), 16
    block.swap([1, 3], [2, 4]), block.rxx(-0.014, 2, 3)  # Undoes the two pairs.
    block.swap([0, 4, 1, 3], [1, 5, 2, 4]), block.rxx(-np.pi / 2, 2, 3)
    block.ry(0.25, 0), block.rx(0.025, [1, 4])
    circuit, exact = side_by_side(block, count), mean(Statevector(block), "Z" * 6, list(range(6))) ** count
    circuit.cx(range(6 * count - 1), range(1, 6 * count))
    result = run(circuit, 4, f"Z{6 * count - 1}", tolerance=0.05, trust=trust)
    assert_not_confident(result, exact, least_error=0.05)


def test_the_bar_holds_two_circuits_that_no_estimate_can_tell_apart():
    """With one sign the turns that are cut add up, and with alternating signs they cancel."""
    seen, errors = [], []
    for sign in 1, -1:
        circuit = masked_turns(sign)
        circuit.ry(1, 2), circuit.cx(1, 2)
        result = run(circuit, [2, 4], "Z2")
        errors.append(abs(result.values[0] - mean(Statevector(circuit), "Z", [2])))
        assert errors[-1] < result.errors[0]
        seen.append([[rung.values[0], rung.truncation_error] for rung in result.ladder])
    np.testing.assert_allclose(*seen, rtol=1e-3)
    assert errors[0] > 300 * errors[1]


def test_an_estimate_counts_what_a_high_cutoff_takes_from_a_stirred_cat_state():
    circuit = QuantumCircuit(12)
    circuit.h(0), circuit.cx(range(11), range(1, 12))
    for layer in range(40):
        for left in range(4 + layer % 2, 11, 2):
            pair = [left, left + 1]
            circuit.rx(0.024, pair), circuit.rz(0.016, pair), circuit.rzz(0.032, *pair)
    result = run(circuit, 32, "Z0", cutoff=1e-6, error_bars=True)
    assert abs(result.values[0]) < 5 * result.estimated_errors[0]


@pytest.mark.parametrize(("first", "cutoff"), [(2, 1e-5), (8, 1e-6), (16, 1e-8)])
def test_an_estimate_counts_the_cutoff_for_each_idle_qubit_near_the_stirring_or_far_from_it(first, cutoff):
    circuit = QuantumCircuit(first + 12)
    circuit.h(0), circuit.cx(range(first + 11), range(1, first + 12))
    for layer in range(40):
        for left in range(first + layer % 2, first + 11, 2):
            pair = [left, left + 1]
            circuit.rx(0.024, pair), circuit.rz(0.016, pair), circuit.rzz(0.032, *pair)
    result = run(circuit, [8, 16], [f"Z{qubit}" for qubit in range(first)], cutoff=cutoff)
    assert np.all(abs(result.values) < 2 * result.estimated_errors)
