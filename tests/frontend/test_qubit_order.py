"""Whatever order the compiler chooses, all that a user gives and gets is in the user's numbering."""

import tempfile
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp, Statevector, entropy, partial_trace, random_unitary

import bondchain
from bondchain.errors import BadInput
from bondchain.reference.export import to_quimb, to_tenpy
from tests.circuit.programs import compiled_bytes

QUBITS, CAP, SHOTS = 7, 8, 2000  # That cap cuts nothing.
SEEDS = st.integers(0, 2**32)


def run(circuit, cap=CAP, observables=None, **options):
    return bondchain.run(circuit, cap, observables, cutoff=1e-24, progress=False, **options)


def shuffled_circuit(rng):
    """Parts along a line, with far gates, with swaps and on all pairs, under one shuffle of the labels."""
    circuit, labels = QuantumCircuit(QUBITS), rng.permutation(QUBITS).tolist()
    for part in rng.choice(["line", "line", "far", "swaps", "all pairs"], rng.integers(1, 5)):
        if part == "line":
            for at in range(QUBITS - 1):
                circuit.unitary(random_unitary(4, seed=rng), labels[at : at + 2])
        elif part == "all pairs":
            circuit.ry(rng.normal(), range(QUBITS))
            for first, second in rng.permutation(np.transpose(np.triu_indices(QUBITS, 1))).tolist():
                circuit.rzz(rng.normal(), first, second)
            circuit.rx(rng.normal(), range(QUBITS))
        for _ in range(3 * (part in ("far", "swaps"))):
            pair = rng.permutation(QUBITS)[:2].tolist()
            circuit.u(*rng.normal(size=3), pair[0])
            (circuit.swap if part == "swaps" else circuit.cx)(*pair)
    return circuit


def random_bits(rng):
    return "".join(map(str, rng.integers(2, size=QUBITS)))


def mean(state, letters, qubits):
    operator = SparsePauliOp.from_sparse_list([(letters, qubits, 1)], state.num_qubits)
    return state.expectation_value(operator).real


def assert_same_ray(found, state):
    overlap = np.vdot(state.reverse_qargs().data, np.ravel(found))
    assert abs(overlap) == pytest.approx(1, abs=1e-9)


def check_every_reading(seed, **where):
    rng = np.random.default_rng(seed)
    first, second, bits = shuffled_circuit(rng), shuffled_circuit(rng), random_bits(rng)
    state = Statevector.from_label(bits[::-1]).evolve(first)
    strings = [
        ("".join(rng.choice(list("XYZ"), size)), rng.permutation(QUBITS)[:size]) for size in range(1, 8)
    ]
    texts = [" ".join(map("{}{}".format, *string)) for string in strings]
    amplitudes, measured = [random_bits(rng) for _ in range(4)], rng.permutation(QUBITS)[:3].tolist()
    circuit = QuantumCircuit(QUBITS, 3).compose(first)
    circuit.measure(measured, range(3))
    asked = {"correlations": ["XY 0 2-5", "ZZ"], "amplitudes": amplitudes, "shots": SHOTS, "seed": 1}

    with tempfile.TemporaryDirectory() as scratch:
        saved, saved_again = Path(scratch, "first"), Path(scratch, "second")
        result = run(circuit, CAP, texts, start_bits=bits, save_state=saved, **asked, **where)
        assert_same_ray(to_quimb(saved).to_dense(), state)
        run(second, start_state=saved, save_state=saved_again, **where)
        chain = to_tenpy(saved_again)
        assert_same_ray(chain.get_theta(0, QUBITS).to_ndarray(), state.evolve(second))

    assert result.values == pytest.approx([mean(state, *string) for string in strings], abs=1e-9)
    assert result.amplitudes == pytest.approx([state[each[::-1]] for each in amplitudes], abs=1e-9)
    for key, qubits in ("XY 0 2-5", (0, 2, 3, 4, 5)), ("ZZ", tuple(range(QUBITS))):
        table = [[mean(state, key[:2], [a, b]) if a != b else key == "ZZ" for b in qubits] for a in qubits]
        assert result.plain_correlations[key].qubits == qubits
        np.testing.assert_allclose(result.correlations[key], table, atol=1e-9)
    ones = [state.probabilities([qubit])[1] for qubit in range(QUBITS)]
    assert result.samples.mean(axis=0) == pytest.approx(ones, abs=3 / SHOTS**0.5)  # Six standard errors.
    for outcome, chance in state.probabilities_dict(measured).items():
        assert result.outcomes.get(outcome, 0) / SHOTS == pytest.approx(chance, abs=3 / SHOTS**0.5)
    return result


@settings(deadline=None, max_examples=40)
@given(SEEDS)
def test_readings_start_bits_and_saved_states_agree_with_a_state_vector(seed):
    check_every_reading(seed)


@pytest.mark.parametrize("seed", [1, 2])
def test_they_do_on_a_cluster_too_with_the_same_bits(seed):
    result = check_every_reading(seed, nodes=2)
    assert result.qubit_order
    assert result.state_digest == check_every_reading(seed).state_digest


@settings(deadline=None, max_examples=25)
@given(SEEDS)
def test_a_series_is_read_in_the_users_numbering(seed):
    rng = np.random.default_rng(seed)
    bits, circuit, expected = random_bits(rng), QuantumCircuit(QUBITS), []
    for _ in range(3):
        circuit.compose(shuffled_circuit(rng), inplace=True)
        state = Statevector.from_label(bits[::-1]).evolve(circuit)
        expected.append([mean(state, "Z", [qubit]) for qubit in range(QUBITS)])
        circuit.barrier()
    np.testing.assert_allclose(
        run(circuit, start_bits=bits, at_barriers=True).series.values, expected, atol=1e-9
    )


@settings(deadline=None, max_examples=15)
@given(SEEDS)
def test_entropies_and_spectra_belong_to_the_users_cuts(seed):
    circuit = shuffled_circuit(np.random.default_rng(seed))
    halves = [partial_trace(Statevector(circuit), range(cut, QUBITS)) for cut in range(1, QUBITS)]
    assert run(circuit, entropies=True).entropies == pytest.approx(list(map(entropy, halves)), abs=1e-7)
    weights = run(circuit, spectra=2).spectra[2] ** 2
    assert weights == pytest.approx(np.linalg.eigvalsh(halves[2].data)[::-1][: len(weights)], abs=1e-9)


def far_bell_pairs(count):
    circuit = QuantumCircuit(2 * count)
    circuit.h(range(count))
    circuit.cx(range(count), range(count, 2 * count))
    return circuit


def test_far_bell_pairs_are_exact_at_bond_2():
    result = run(far_bell_pairs(20), 2, [f"{p}{qubit} {p}{qubit + 20}" for qubit in range(20) for p in "XZ"])
    assert result.values == pytest.approx(1, abs=1e-12)
    assert result.swap_count == 0


def test_a_shuffled_cluster_state_is_exact_at_bond_2():
    labels, circuit = np.random.default_rng(0).permutation(40).tolist(), QuantumCircuit(40)
    circuit.h(labels)
    circuit.cz(labels[:-1], labels[1:])
    stabilisers = [f"Z{a} X{b} Z{c}" for a, b, c in zip(labels, labels[1:], labels[2:], strict=False)]
    assert run(circuit, 2, stabilisers).values == pytest.approx(1, abs=1e-12)


def test_the_order_can_be_kept():
    result = run(far_bell_pairs(3), keep_order=True)
    assert (result.qubit_order, list(result.bond_dimensions)) == ((), [2, 4, 8, 4, 2])


def test_what_cannot_be_had_in_another_order_is_refused_with_the_fix(tmp_path):
    program, state, circuit = tmp_path / "program", tmp_path / "state", far_bell_pairs(3)
    program.write_bytes(compiled_bytes(circuit))
    run(circuit, save_state=state)
    with pytest.raises(BadInput, match="save that with `keep_order`"):
        run(program, entropies=True)
    program.write_bytes(compiled_bytes(circuit, keep_order=True))
    with pytest.raises(BadInput, match="another order than the program starts with"):
        run(program, start_state=state)


def test_a_start_state_is_brought_into_the_order_that_entropies_need():
    state = run(far_bell_pairs(3), keep_state=True).state
    assert state.order
    result = run(QuantumCircuit(6), start_state=state, bra=state, entropies=True)
    assert result.entropies == pytest.approx([1, 2, 3, 2, 1]) and result.overlap == pytest.approx(1)


def test_an_export_that_would_be_huge_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("bondchain.reference.editing.LARGEST_BOND", 16)
    run(far_bell_pairs(6), save_state=tmp_path / "state")
    with pytest.raises(BadInput, match="--keep-order"):
        to_quimb(tmp_path / "state")


def two_hopping_chains(labels):
    """The first ten of these qubits make one chain, and the rest another."""
    circuit, rng = QuantumCircuit(len(labels)), np.random.default_rng(0)
    circuit.x(labels[::2])
    for _ in range(8):
        for at in [*range(0, len(labels) - 1, 2), *range(1, len(labels) - 1, 2)]:
            circuit.rzz(0.3, *labels[at : at + 2])
            if at != 9:
                circuit.append(XXPlusYYGate(rng.uniform(0.2, 1)), labels[at : at + 2])
    return circuit


def test_shuffled_labels_change_neither_the_charges_nor_the_error_bars():
    def outcome(labels):
        texts = [f"Z{qubit}" for qubit in labels] + [f"X{labels[1]} X{labels[5]} - Z{labels[12]}"]
        result = run(two_hopping_chains(labels), 16, texts, error_bars=True, correlations="ZZ")
        charges = {frozenset(map(labels.index, charge.qubits)) for charge in result.symmetry.charges}
        return result, charges, result.correlation_error_bars["ZZ"][np.ix_(labels, labels)]

    labels = np.random.default_rng(3).permutation(14).tolist()
    shuffled, shuffled_charges, shuffled_table = outcome(labels)
    plain, charges, table = outcome(list(map(shuffled.qubit_order.index, labels)))
    assert (plain.qubit_order, shuffled.swap_count) == ((), 0)
    assert shuffled_charges == charges == {frozenset(range(10)), frozenset(range(10, 14))}
    assert plain.errors.max() > 3 * plain.errors.min()
    np.testing.assert_allclose(shuffled.errors, plain.errors, rtol=0.1)
    np.testing.assert_allclose(shuffled_table, table, rtol=0.1)
