"""Sums along the chain and over several runs, against state vectors."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

import bondchain
from bondchain import BadInput, weighted_sum

pytestmark = pytest.mark.filterwarnings("ignore:Not converged", "ignore:.*fidelity", "ignore:Member")
QUBITS = 12
STAGGERED = SparsePauliOp.from_sparse_list([("Z", [q], (-1) ** q) for q in range(QUBITS)], QUBITS)
OPERATORS = [STAGGERED, *(SparsePauliOp.from_sparse_list([("Z", [q], 1)], QUBITS) for q in (3, 6))]


def quench(seed=0, turn=0.0, start=0, steps=8):
    circuit, rng = QuantumCircuit(QUBITS), np.random.default_rng(seed)
    circuit.x(range(start, QUBITS, 2))
    for step in range(steps):
        for left in [*range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2)]:
            for gate in circuit.rxx, circuit.ryy:
                gate(0.35, left, left + 1)
            circuit.rzz(rng.uniform(0, 0.6), left, left + 1)
        circuit.rz(turn * (step == 1), QUBITS // 2)
        circuit.barrier()
    return circuit


def error_of(found, circuits, weights):
    exact = [
        [Statevector(circuit).expectation_value(each).real for each in OPERATORS] for circuit in circuits
    ]
    return abs(found.values - np.dot(weights, exact))


def run(circuits, **options):
    return bondchain.run(circuits, 16, OPERATORS, progress=False, **{"error_bars": True} | options)


@pytest.mark.parametrize("seed", range(12))
def test_a_weighted_sum_is_within_its_estimates_and_bars_whatever_its_runs_were_like(seed, tmp_path):
    rng = np.random.default_rng(seed)
    circuits = [quench(seed + rng.integers(2), rng.choice([0, 0.05, 1]), rng.integers(2)) for _ in range(3)]
    weights = rng.choice([-1, 1, 0.5], 3)
    options = {"at_barriers": bool(seed % 2), "exact_readout": bool(seed // 2 % 2)}
    options |= {"threshold": 1e-5} if seed % 3 == 0 else {}
    results = run(circuits, **options) if seed < 8 else [run(each, **options) for each in circuits]
    found = weighted_sum(results, weights)
    errors = error_of(found, circuits, weights)
    assert errors.max() > 1e-7 and (errors <= found.estimated_errors).all()
    assert not (errors > found.errors).any()
    assert (found.series is not None) == options["at_barriers"]
    if found.series:
        assert np.array_equal(found.series.estimated_errors[-1], found.estimated_errors)
    for at, each in enumerate(results):
        each.save(tmp_path / f"{at}.json")
    loaded = weighted_sum([bondchain.load(tmp_path / f"{at}.json") for at in range(3)], weights)
    assert np.array_equal(loaded.estimated_errors, found.estimated_errors)


def test_the_errors_that_a_weak_signal_shares_with_its_vacuum_do_not_count():
    circuits = [quench(turn=0.01), quench()]
    found = weighted_sum(results := run(circuits), [1, -1])
    assert (error_of(found, circuits, [1, -1]) <= found.estimated_errors).all()
    assert (found.estimated_errors < results.estimated_errors.min(axis=0) / 4).all()


def test_mirror_images_lose_the_same_weight_and_yet_the_errors_of_their_difference_add_up():
    results = run([quench(start=0), quench(start=1)])
    assert (weighted_sum(results, [1, -1]).estimated_errors > results.estimated_errors.max(axis=0)).all()


def test_one_result_keeps_its_own_estimates():
    results = run([quench(), quench(1)])
    assert np.allclose(
        weighted_sum(results, [-2, 0]).estimated_errors, 2 * results[0].estimated_errors, atol=0
    )


def test_results_that_were_read_differently_are_warned_of_and_their_errors_do_not_cancel():
    results = [run(quench()), run(quench(), exact_readout=True)]
    with pytest.warns(UserWarning, match="exact_readout=True"):
        found = weighted_sum(results, [1, -1])
    assert (found.estimated_errors >= np.maximum(results[0].estimated_errors, abs(found.values))).all()


def test_runs_at_one_cap_have_a_sum_but_no_estimates():
    found = weighted_sum(results := run([quench(), quench(1)], error_bars=False), [1, -1])
    assert np.array_equal(found.values, results.values[0] - results.values[1])
    assert np.isnan(found.estimated_errors).all() and np.isnan(found.errors).all()


def test_an_observable_that_is_not_hermitian_has_a_complex_sum():
    results = bondchain.run([quench(turn=0.3), quench()], 16, "S+5 S-6", error_bars=True, progress=False)
    found = weighted_sum(results, [1, -1])
    assert found.values.imag.any() and 0 < found.estimated_errors[0] <= results.estimated_errors.sum()


def test_what_cannot_be_added_up_is_refused():
    results = run([quench(steps=2), quench(steps=3)], at_barriers=True)
    other = bondchain.run(quench(steps=2), 16, "Z0", progress=False)
    for weights in [1], [1, np.nan], [0, 0], [1j, 1], "ab":
        with pytest.raises(BadInput, match="weights"):
            weighted_sum(results, weights)
    for given, words in (results, "length"), ([results[0], other], "observables"), (other, "several"):
        with pytest.raises(BadInput, match=words):
            weighted_sum(given, [1, -1])


def test_the_estimate_of_a_long_sum_is_far_below_the_sum_of_its_terms_estimates():
    circuit, count = QuantumCircuit(60), 60
    circuit.x(range(0, count, 2))
    for first in [0, 1] * 6:
        lefts = range(first, count - 1, 2)
        for gate, angle in (circuit.rxx, 1.3), (circuit.ryy, 1.3), (circuit.rzz, 1.0):
            gate(angle, lefts, [left + 1 for left in lefts])
    terms = [f"{(-1) ** (q // 2)} Z{q}" for q in range(count)]
    result = bondchain.run(
        circuit, 128, [" + ".join(terms).replace("+ -", "- "), *terms], error_bars=True, progress=False
    )
    assert result.estimated_errors[0] < result.estimated_errors[1:].sum() / 3


def linked_halves(coupling, link):
    circuit = QuantumCircuit(QUBITS)
    for step in range(16):
        circuit.rx(0.42, range(QUBITS)), circuit.rz(0.2, range(QUBITS))
        for left in [*range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2)]:
            is_weak = left == 5 and link != "ring" and (link == "middle" or step < 13)
            circuit.rzz(0.8 * (coupling if is_weak else 1), left, left + 1)
        circuit.rzz(0.8 * coupling * (link == "ring"), 0, QUBITS - 1)
    return circuit


@pytest.mark.parametrize("link", ["middle", "joined late", "ring"])
@pytest.mark.parametrize(
    "options", [{"threshold": 1e-5, "error_bars": True}, {"max_bond": 16, "error_bars": True}], ids=str
)
def test_what_all_rungs_drop_of_a_weak_link_adds_up_in_a_linear_response(link, options):
    qubits, letters = [0, QUBITS - 1] if link == "ring" else [5, 6], [p + q for p in "XYZ" for q in "XYZ"]
    across = [SparsePauliOp.from_sparse_list([(each, qubits, 1)], QUBITS) for each in letters]
    pair = [linked_halves(each, link) for each in (1e-5, -1e-5)]
    plus, minus = (
        [state.expectation_value(each).real for each in across] for state in map(Statevector, pair)
    )
    found = weighted_sum(bondchain.run(pair, observables=across, progress=False, **options), [1, -1])
    assert (abs(found.values - plus + minus) <= found.estimated_errors).all()


def test_evolutions_are_added_only_at_equal_times():
    model = ["Z0 Z1 + Z1 Z2", "X0 + X1 + X2"]
    early, late = (bondchain.evolve(model, times, 8, "Z1", progress=False) for times in ([0.5, 2], [1, 2]))
    assert not weighted_sum([early, early], [1, -1]).series.values.any()
    with pytest.raises(BadInput, match="different times"):
        weighted_sum([early, late], [1, -1])
