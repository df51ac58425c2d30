"""Readout errors alone leave a circuit unitary. One state is sampled, and the bits are misread."""

import io

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector
from qiskit_aer.noise import NoiseModel, ReadoutError
from scipy.stats import chisquare

import bondchain
from bondchain.circuit.compiler import program_of
from bondchain.circuit.dynamic.noise import as_json
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.precompiled import copy_program
from bondchain.errors import Corrupt
from bondchain.primitives import Sampler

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
