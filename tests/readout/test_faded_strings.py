"""A string whose correlations have died out takes no more products."""

import msgspec
import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import random_unitary

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import zero_site
from bondchain.mps.tiles import run_to_end
from bondchain.readout import memory, pauli_strings
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.reference.members import PACE
from tests.mps.oracles import untimed
from tests.readout.test_reading import read_in_any_order

QUBITS = 90
SUMS = tuple(f"{first}3 Z4 {last}{qubit}" for first in "XY" for last in "XZ" for qubit in range(5, QUBITS))
REQUEST = Request(SUMS, correlations=("ZZ 0-9 :", "XY 1 60 :", "XX 30 :"))


def circuit_of(kind):
    circuit = QuantumCircuit(QUBITS)
    if kind == "cat":  # Its correlations are faint, and never die out.
        circuit.ry(1e-5, 0)
        circuit.cx(range(QUBITS - 1), range(1, QUBITS))
    if kind == "hopping":
        circuit.x(range(0, QUBITS, 2))
    for layer in range(4):
        for at in range(layer % 2, QUBITS - 1, 2):
            if kind == "random":
                circuit.unitary(random_unitary(4, seed=at + layer), [at, at + 1])
            elif kind == "hopping":
                circuit.rxx(0.7, at, at + 1), circuit.ryy(0.7, at, at + 1)
            else:  # It has a parity in turned bases.
                circuit.rx(0.4, [at, at + 1]), circuit.rzz(0.9, at, at + 1)
    return circuit


def numbers_of(point):
    tables = (np.ravel(each.values) for each in point.correlations.values())
    return np.concatenate([list(point.observables.values()), *tables])


@pytest.mark.parametrize("kind", ["random", "hopping", "ising", "cat"])
@pytest.mark.parametrize("are_sites_large", [False, True])
def test_faded_strings_have_the_values_of_whole_walks_in_any_layout(
    kind, are_sites_large, tmp_path, monkeypatch
):
    compile_circuit(circuit_of(kind), tmp_path / "program", CompileOptions(keep_order=True))
    monkeypatch.setattr(pauli_strings, "LEAST_ONE_WAY_BOND", 2)
    if are_sites_large:
        monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 16)
    multiples, find = [], pauli_strings._multiple
    monkeypatch.setattr(
        pauli_strings, "_multiple", lambda *both: multiples.append(find(*both)) or multiples[-1]
    )
    with (tmp_path / "program").open("rb") as file:
        program = Program(file)
        sites, reader = (
            run_to_end(program, [zero_site(at) for at in range(QUBITS)], Truncation(12), PACE),
            Reader(program, REQUEST),
        )
        point = untimed(read(reader, program.depth, sites))
        assert np.sum(np.isnan(multiples) if kind == "cat" else np.isfinite(multiples)) >= 10
        elsewhere = read_in_any_order(reader, program.depth, sites, seed=1)
        assert msgspec.msgpack.encode(elsewhere) == msgspec.msgpack.encode(point)
        monkeypatch.setattr(pauli_strings.PauliWalk, "may_fade", False)
        whole = read(reader, program.depth, sites)
    np.testing.assert_allclose(numbers_of(point), numbers_of(whole), rtol=0, atol=1e-12)
