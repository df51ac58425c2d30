"""Readout errors alone leave a circuit unitary. One state is sampled, and the bits are misread.

Beside other noise too, they leave a final measurement final.
"""

import io
from contextlib import nullcontext

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector
from qiskit_aer.noise import NoiseModel, ReadoutError, depolarizing_error
from scipy.stats import chisquare

import bondchain
from bondchain.circuit.compiler import program_of
from bondchain.circuit.dynamic.noise import as_json
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.precompiled import copy_program
from bondchain.errors import Corrupt
from bondchain.primitives import Sampler
from tests.circuit.dynamic.mixtures import assert_same_mixture
from tests.circuit.programs import compiled

SHOTS = 20_000
MISREADINGS = {0: (0.1, 0.3), 2: (0.0, 1.0), 3: (0.25, 0.05)}  # Qubit 1 is read rightly.


def model():
    made = NoiseModel()
    for qubit, (of_zero, of_one) in MISREADINGS.items():
        made.add_readout_error(ReadoutError([[1 - of_zero, of_zero], [of_one, 1 - of_one]]), [qubit])
    return made


def measured_circuit(seed):
    """With the exact chance of each outcome. A qubit may be measured into two bits, and a bit may stay 0."""
    gates, circuit = random_circuit(4, 4, max_operands=2, seed=seed), QuantumCircuit(4, 5)
    qubits = np.random.default_rng(seed).integers(4, size=4).tolist()
    circuit.compose(gates.decompose(), inplace=True)
    circuit.measure(qubits, range(4))
    chances = np.zeros(16)
    for state, chance in enumerate(Statevector(gates).probabilities()):
        recorded = np.ones(1)
        for qubit in qubits:
            of_zero, of_one = MISREADINGS.get(qubit, (0, 0))
            recorded = np.kron(
                [of_one, 1 - of_one] if state >> qubit & 1 else [1 - of_zero, of_zero], recorded
            )
        chances += chance * recorded
    return circuit, chances


def assert_drawn_from(bits, chances):
    counts, can_occur = np.bincount(bits @ 2 ** np.arange(5), minlength=16), chances > 1e-12
    assert len(counts) == 16 and not counts[~can_occur].any()
    assert can_occur.sum() == 1 or chisquare(counts[can_occur], len(bits) * chances[can_occur]).pvalue > 1e-4


@pytest.mark.parametrize("seed", range(9))
def test_bits_follow_the_exact_chances_and_samples_stay_true(seed, tmp_path):
    source, chances = measured_circuit(seed)
    if export := [None, qasm2.dumps, qasm3.dumps][seed % 3]:
        (tmp_path / "c.qasm").write_text(export(source))
        source = tmp_path / "c.qasm"
    more = [{}, {"error_bars": True}, {"at_barriers": True}][seed // 3]
    clean, noisy = (
        bondchain.run(source, 8, "X1", shots=SHOTS, seed=seed, noise_model=each, progress=False, **more)
        for each in (None, model())
    )
    assert_drawn_from(noisy.classical_bits, chances)
    assert (noisy.plain_samples, noisy.observables) == (clean.plain_samples, clean.observables)
    assert noisy.trajectory_count == 0 and noisy.warnings == clean.warnings
    (tmp_path / "result.json").write_bytes(noisy.to_json())
    saved = bondchain.load(tmp_path / "result.json")
    assert np.array_equal(saved.classical_bits, noisy.classical_bits)
    rows, counts = np.unique(noisy.classical_bits[:, ::-1], axis=0, return_counts=True)
    assert saved.outcomes == {"".join(map(str, row)): count for row, count in zip(rows, counts, strict=True)}


def test_a_cluster_and_a_sampler_misread_as_one_process_does():
    circuit, chances = measured_circuit(1)
    here, there = (
        bondchain.run(circuit, 8, shots=500, seed=3, noise_model=model(), progress=False, **where)
        for where in ({}, {"nodes": 2})
    )
    assert np.array_equal(here.classical_bits, there.classical_bits)
    for pub in Sampler(8, noise_model=model(), seed=1).run([circuit, circuit], shots=SHOTS).result():
        assert_drawn_from(pub.data.c.to_bool_array(order="little"), chances)


def test_a_copy_of_a_bit_is_misread_with_it():
    circuit = QuantumCircuit(1, 2)
    circuit.measure(0, 0)
    circuit.store(circuit.clbits[1], circuit.clbits[0])
    result = bondchain.run(circuit, 2, shots=200, seed=1, noise_model=model(), progress=False)
    assert set(result.outcomes) == {"00", "11"}


def test_a_program_is_refused_if_its_readout_errors_are_no_chances(monkeypatch):
    circuit, options = measured_circuit(1)[0], CompileOptions(noise=as_json(model()))
    sound = copy_program(program_of(circuit, options), io.BytesIO())
    assert sound.digest != copy_program(program_of(circuit, CompileOptions()), io.BytesIO()).digest
    for errors in ((0.5, 1.5),) * 5, ((0.5, 0.5),):
        monkeypatch.setattr(
            "bondchain.circuit.dynamic.noise.NoiseModel.readout_errors", lambda *_, own=errors: own
        )
        with pytest.raises(Corrupt):
            copy_program(program_of(circuit, options), io.BytesIO())


def with_gate_noise(made, chance=0.05):
    made.add_all_qubit_quantum_error(depolarizing_error(chance, 2), "cx")
    return made


def bell_pairs():
    circuit = QuantumCircuit(4, 5)
    circuit.h([0, 2])
    circuit.cx([0, 2], [1, 3])
    return circuit


@pytest.mark.parametrize("options", [{"shots": 300, "seed": 2}, {"seed": 2}, {"method": "density"}])
@pytest.mark.parametrize("where", ["in the model", "in the circuit"])
@pytest.mark.filterwarnings("ignore:The circuit measures")
def test_observables_are_the_same_with_and_without_the_error_of_a_final_measurement(options, where):
    clean = bell_pairs()
    clean.measure(range(4), range(4))
    misread, errors = clean.copy(), model() if where == "in the model" else NoiseModel()
    if where == "in the circuit":
        misread.append(ReadoutError([[0.2, 0.8], [0.9, 0.1]]), [], [0])
    without, found = (
        bondchain.run(
            circuit, 8, ["X0 X1", "Y2 Y3"], noise_model=with_gate_noise(own), progress=False, **options
        )
        for circuit, own in ((clean, NoiseModel()), (misread, errors))
    )
    assert found.observables == without.observables and abs(found.values).min() > 0.85
    assert found.plain_samples == without.plain_samples


def test_each_trajectory_is_misread_by_its_own_number_whichever_shots_share_it():
    circuit, chances = measured_circuit(1)
    circuit.compose(bell_pairs().compose(bell_pairs().inverse()), front=True, inplace=True)
    options = {"noise_model": with_gate_noise(model(), 1e-9), "seed": 3, "progress": False}
    job = bondchain.run(circuit, 8, shots=SHOTS, **options)
    assert job.trajectory_count == SHOTS
    assert_drawn_from(job.classical_bits, chances)
    alone = [bondchain.run(circuit, 8, shots=1, trajectory=shot, **options) for shot in range(12)]
    assert np.array_equal([each.classical_bits[0] for each in alone], job.classical_bits[:12])
    assert np.array_equal(
        bondchain.run(circuit, 8, shots=300, nodes=2, **options).classical_bits, job.classical_bits[:300]
    )


@pytest.mark.parametrize("seed", range(25))
def test_copies_and_conditions_of_misread_bits_have_the_exact_chances(seed):
    rng, circuit, errors = np.random.default_rng(seed), QuantumCircuit(3, 3), NoiseModel()
    errors.add_all_qubit_readout_error([[0.9, 0.1], [0.3, 0.7]] if seed % 3 else [[0.2, 0.8], [1, 0]])
    circuit.ry(1, range(3)), circuit.cx(0, 1), circuit.measure(2, 2)
    for _ in range(4):
        first, second = rng.choice(3, 2, replace=False).tolist()
        with circuit.if_test((2, 1)) if not rng.integers(3) else nullcontext():
            if rng.integers(2):
                circuit.measure(first % 2, second)
            else:
                circuit.store(circuit.clbits[first], circuit.clbits[second])
    assert_same_mixture(compiled(circuit, noise=as_json(errors)), circuit, errors)


def test_copies_are_misread_together_and_a_later_error_strikes_only_its_own():
    circuit = QuantumCircuit(1, 3)
    circuit.measure(0, 0)
    for copy in circuit.clbits[1:]:
        circuit.store(copy, circuit.clbits[0])
    circuit.append(ReadoutError([[0, 1], [1, 0]]), [], [2])
    result = bondchain.run(circuit, 2, shots=200, seed=1, noise_model=model(), progress=False)
    assert set(result.outcomes) == {"100", "011"}


def test_a_sample_of_one_state_is_not_taken_for_a_trajectory():
    with pytest.raises(bondchain.BadInput, match="samples of one state"):
        bondchain.run(measured_circuit(1)[0], 8, shots=1, trajectory=3, noise_model=model(), progress=False)
