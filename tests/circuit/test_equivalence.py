import io
import json

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Kraus, random_quantum_channel, random_unitary

from bondchain.circuit.compiler import program_of
from bondchain.circuit.equivalence import Likeness, likeness_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from tests.circuit import programs


def ising(kick: float = 0.4, last_bond: int = 12) -> QuantumCircuit:
    circuit = QuantumCircuit(14)
    circuit.h(range(14))
    for _ in range(30):
        circuit.rx(0.4, range(13))
        circuit.rx(kick, 13)
        for left in [*range(0, 13, 2), *range(1, 13, 2)]:
            circuit.rzz(0.7, left, left + 1)
        circuit.barrier()
    circuit.rzz(0.1, last_bond, last_bond + 1)
    return circuit


def compiled(circuit: QuantumCircuit, **options) -> Program:
    return Program(io.BytesIO(program_of(circuit, CompileOptions(**options))))


def in_users_basis(program: Program, factor: complex = 1.0) -> Program:
    """As a compiler that knows no bases would write it. `factor` multiplies its first gate."""
    layers, bonds, matrices = map(np.array, zip(*program.gates(), strict=True))
    matrices[0] *= factor
    arrays = layers, bonds, np.arange(len(bonds)), matrices
    write_program(file := io.BytesIO(), 14, *arrays, barrier_layers=program.header.barrier_layers)
    return Program(file)


@pytest.mark.parametrize("keep_barriers", [False, True])
def test_other_bases_and_rounding_make_no_difference(keep_barriers):
    new = compiled(ising(), keep_barriers=keep_barriers)
    assert new.header.final_axes
    assert likeness_of(in_users_basis(new), new) is Likeness.SAME_READINGS


def test_gates_that_are_fused_across_a_barrier_end_alike_and_read_otherwise():
    assert likeness_of(compiled(ising()), compiled(ising(), keep_barriers=True)) is Likeness.SAME_CIRCUIT


def test_a_global_phase_counts_only_if_asked():
    new = compiled(ising())
    assert likeness_of(in_users_basis(new, 1j), new) is Likeness.DIFFERENT
    assert likeness_of(in_users_basis(new, 1j), new, with_phase=False) is Likeness.SAME_READINGS


def test_the_least_change_of_the_circuit_counts():
    with_last_gate, measured = ising(), ising()
    with_last_gate.ry(1e-7, 5)
    measured.measure_all()
    for other in ising(kick=0.4 + 1e-9), ising(last_bond=3), with_last_gate, measured:
        assert likeness_of(compiled(ising()), compiled(other), with_phase=False) is Likeness.DIFFERENT


def test_other_kraus_operators_of_one_channel_serve_only_for_the_mixed_state():
    def program(operators, kick=0.4):
        circuit = ising(kick)
        circuit.append(Kraus(list(operators)), [3, 4])
        return compiled(circuit)

    given, unrelated = (np.array(Kraus(random_quantum_channel(4, rank=3, seed=seed)).data) for seed in (1, 2))
    old, mixed = program(given), np.tensordot(random_unitary(3, seed=1).data, given, 1)
    assert likeness_of(old, program(mixed), only_mixtures=True) is Likeness.SAME_READINGS
    assert likeness_of(old, program(mixed)) is Likeness.DIFFERENT
    assert likeness_of(old, program(given, kick=0.4 + 1e-15)) is Likeness.SAME_READINGS
    for other in program(unrelated), program(mixed, kick=0.4001):
        assert likeness_of(old, other, only_mixtures=True) is Likeness.DIFFERENT


WITH_BITS = 'OPENQASM 3.0; include "stdgates.inc"; qubit[3] q; bit[2] c;'
SETS_A_BIT = WITH_BITS + 'c = "01"; h q[0]; cx q[0],q[1]; c[1] = measure q[1];'
CLEARS_A_BIT = WITH_BITS + "h q; c[0] = measure q[0]; if (c[0]) x q[1]; c[0] = 0; if (c == 0) x q[2];"
HAS_NATIVE_GATES = (
    "OPENQASM 3.0; qubit[3] q; prx(1,2) q; cz q[0],q[1];"
    "xy(0.3) q[0],q[2]; ms(0.1,0.2,0.3) q[0],q[1]; cz q[1],q[2];"
)


@pytest.mark.parametrize(
    ("text", "digest"),  # As commit 7a6028b3 gave them.
    [
        (SETS_A_BIT, "f99d05f20f76c764"),
        (CLEARS_A_BIT, "7ef16379e1e0dd0d"),
        (HAS_NATIVE_GATES, "c49ce850f0c666ee"),
    ],
    ids=["set", "cleared", "native"],
)
def test_the_search_for_a_saved_run_makes_its_dynamic_program_again(text, digest):
    flips = [[{"name": name, "qubits": [0]}] for name in ("id", "x")]
    error = {"type": "qerror", "operations": ["cz"], "instructions": flips, "probabilities": [0.9, 0.1]}
    options = {"noise": json.dumps({"errors": [error]}), "reads_only_means": True, "max_bond": 8}
    assert programs.compiled(text, weaves=False, **options).header.digest.startswith(digest)


def test_that_search_draws_no_known_bit_where_a_phase_may_be_read():
    assert not programs.compiled(SETS_A_BIT, weaves=False, max_bond=8).is_dynamic


def test_idle_sites_may_be_left_out_but_the_others_keep_their_places():
    def program(first, weaves):
        circuit = QuantumCircuit(6)
        circuit.rxx(1, first, first + 1)
        circuit.reset(first)
        return compiled(circuit, weaves=weaves, has_many_shots=True, reads_only_means=True)

    assert (old := program(2, weaves=True)).header.places
    assert likeness_of(old, program(2, weaves=False)) is Likeness.SAME_READINGS
    assert likeness_of(old, program(3, weaves=False)) is Likeness.DIFFERENT
    assert likeness_of(old, program(3, weaves=True)) is Likeness.DIFFERENT
