"""Circuits, through the compiler, the gate and the readout, against simulators that share no code with us."""

import tempfile
from pathlib import Path

import numpy as np
import pytest
import stim
from hypothesis import given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Pauli, Statevector, entropy, partial_trace, random_unitary
from qiskit_aer import AerSimulator

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.mps.oracles import random_strings


def simulate(circuit, request):
    """With a cutoff far below rounding in any observable, and a cap that is never reached."""
    with tempfile.TemporaryDirectory() as folder:
        compile_circuit(circuit, path := Path(folder) / "program", CompileOptions.to_read(request))
        with path.open("rb") as file:
            return run_reference(Program(file), Truncation(1024, 1e-22), request)[0]


def for_qiskit(string):
    words = string.split()
    return Pauli("".join(word[0] for word in reversed(words))), [int(word[1:]) for word in words]


@settings(max_examples=60, deadline=None)
@given(st.integers(1, 8), st.integers(0, 8), st.integers(0, 2**31))
def test_every_quantity_matches_the_state_vector(qubit_count, depth, seed):
    circuit = random_circuit(qubit_count, depth, max_operands=min(3, qubit_count), seed=seed)
    qubits, bonds, state = range(qubit_count), range(qubit_count - 1), Statevector(circuit)
    strings = random_strings(qubit_count, 20, np.random.default_rng(seed))
    everything = [f"{number:0{qubit_count}b}"[::-1] for number in range(2**qubit_count)]
    result = simulate(circuit, Request(strings, ("XY",), True, tuple(bonds), tuple(everything), shots=20))

    def mean(string):
        return state.expectation_value(*for_qiskit(string)).real

    def close(found, expected):
        np.testing.assert_allclose(found, expected, rtol=0, atol=1e-8)

    close([result.observables[string] for string in strings], [mean(string) for string in strings])
    close([complex(result.plain_amplitudes[bits]) for bits in everything], state.data)
    table = [[mean(f"X{i} Y{j}") if i != j else 0 for j in qubits] for i in qubits]
    close(result.correlations["XY"], table)
    close(result.entropies, [entropy(partial_trace(state, range(bond + 1))) for bond in bonds])
    for bond, found in result.spectra.items():
        expected = np.linalg.svd(state.data.reshape(-1, 2 ** (bond + 1)), compute_uv=False)
        close(np.pad(found, (0, 256 - len(found))), np.pad(expected, (0, 256 - len(expected))))
    assert all(abs(state[bits[::-1]]) > 1e-6 for bits in result.plain_samples)


def test_120_qubits_match_aer():
    rng, circuit = np.random.default_rng(1), QuantumCircuit(120)
    for layer in range(5):
        for qubit in range(layer % 2, 119, 2):
            circuit.unitary(random_unitary(4, seed=rng), rng.permutation([qubit, qubit + 1]).tolist())
    strings = random_strings(120, 150, rng, longest=5)
    result = simulate(circuit, Request(strings))

    for string in result.observables:
        circuit.save_expectation_value(*for_qiskit(string), label=string)
    aer = AerSimulator(
        method="matrix_product_state",
        matrix_product_state_truncation_threshold=1e-24,
        max_parallel_threads=1,
        max_memory_mb=-1,
    )
    expected = aer.run(circuit, shots=1).result().data(0)
    assert max(result.bond_dimensions) == 32
    assert result.observables == pytest.approx({key: expected[key] for key in strings}, abs=1e-8)


def test_a_clifford_circuit_of_1200_qubits_matches_stim():
    count, rng = 1200, np.random.default_rng(2)
    circuit, oracle = QuantumCircuit(count), stim.TableauSimulator()

    def both(name, *qubits):
        getattr(circuit, name)(*qubits)
        getattr(oracle, name)(*qubits)

    for layer in range(8):
        for qubit in range(count):
            for name in rng.choice(["h", "s", "h", "y"], 3):
                both(name, qubit)
        for qubit in range(layer % 2, count - 1, 2):
            both(rng.choice(["cx", "cy", "cz"]), *rng.permutation([qubit, qubit + 1]).tolist())
    both("cx", 900, 300)

    def text(string):
        return " ".join(f"{'IXYZ'[string[qubit]]}{qubit}" for qubit in string.pauli_indices())

    # A random string is nearly always 0, so ask for stabilisers, and for products that span the chain.
    local = oracle.current_inverse_tableau().inverse().to_stabilizers()
    long = [local[i] * local[i + 300] * local[-1 - i] for i in range(12)]
    expected = {text(string): string.sign.real for string in local + long}
    for string in random_strings(count, 300, rng, longest=3):
        padded = stim.PauliString(count) * stim.PauliString(string.replace(" ", "*"))
        expected[string] = oracle.peek_observable_expectation(padded)
    result = simulate(circuit, Request(tuple(expected), shots=3))
    assert set(expected.values()) == {-1, 0, 1}
    assert result.observables == pytest.approx(expected, abs=1e-8)

    # Every sample is a possible outcome, and its amplitude has the size that the oracle gives it.
    amplitudes = simulate(circuit, Request(("Z0",), amplitudes=tuple(result.plain_samples))).plain_amplitudes
    for bits in result.plain_samples:
        measured, coin_flips = oracle.copy(), 0
        for qubit, bit in enumerate(bits):
            coin_flips += measured.peek_z(qubit) == 0
            measured.postselect_z(qubit, desired_value=bit == "1")
        assert amplitudes[bits].log_magnitude == pytest.approx(-coin_flips / 2 * np.log(2), abs=1e-8)


def test_hopping_on_1000_qubits_matches_free_fermions():
    """XX+YY and Z rotations move fermions that do not interact, so <c_i† c_j> tells everything."""
    count, rng = 1000, np.random.default_rng(3)
    circuit, occupied = QuantumCircuit(count), np.flatnonzero(rng.random(count) < 0.5)
    circuit.x(occupied.tolist())
    orbitals = np.eye(count, dtype=complex)[:, occupied]
    for layer in range(5):
        for qubit in range(layer % 2, count - 1, 2):
            hop, phase = rng.uniform(0.3, 1.2, 2)
            circuit.rxx(hop, qubit, qubit + 1)
            circuit.ryy(hop, qubit, qubit + 1)
            circuit.p(phase, qubit)
            cos, sin = np.cos(hop), -1j * np.sin(hop)
            orbitals[qubit : qubit + 2] = [[cos, sin], [sin, cos]] @ orbitals[qubit : qubit + 2]
            orbitals[qubit] *= np.exp(1j * phase)
    green = orbitals.conj() @ orbitals.T
    z = 1 - 2 * green.diagonal().real

    expected = {f"Z{qubit}": z[qubit] for qubit in range(count)}
    for i in range(0, count - 8, 7):
        for j in range(i + 1, i + 8):
            between = "".join(f" Z{qubit}" for qubit in range(i + 1, j))
            expected[f"X{i}{between} X{j}"] = 2 * green[i, j].real
            expected[f"X{i}{between} Y{j}"] = 2 * green[i, j].imag
    result = simulate(circuit, Request(tuple(expected), ("ZZ 0-39 500-539 999",), entropies=True))
    assert result.observables == pytest.approx(expected, abs=1e-8)

    (table,) = result.plain_correlations.values()
    zz = np.outer(z, z) - 4 * abs(green) ** 2
    np.fill_diagonal(zz, 1)
    np.testing.assert_allclose(table.values, zz[np.ix_(table.qubits, table.qubits)], rtol=0, atol=1e-8)
    for bond in (0, 37, 499, 998):
        filling = np.linalg.eigvalsh(green[: bond + 1, : bond + 1])
        weights = np.concatenate([filling, 1 - filling])
        weights = weights[weights > 1e-13]
        assert result.entropies[bond] == pytest.approx(-np.sum(weights * np.log2(weights)), abs=1e-8)
