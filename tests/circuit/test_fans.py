"""Layers of ZZ between all pairs, run as phases on the sectors of the bonds."""

import io
from itertools import combinations

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit import Parameter
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Statevector

import bondchain
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.precompiled import copy_program
from bondchain.mps.fans import LEFT, apply_fan
from bondchain.mps.gate import Truncation, advance
from bondchain.mps.program import Program
from bondchain.mps.site import Site, read_sites, write_sites, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout.request import Request
from tests.fuzz.fans import FLAWS, compared
from tests.mps.oracles import dense


def schwinger(count, steps, coupling=0.07, prepares=True):
    circuit = QuantumCircuit(count)
    if prepares:
        circuit.x(range(0, count, 2))
    for _ in range(steps):
        for left in [*range(0, count - 1, 2), *range(1, count - 1, 2)]:
            circuit.append(XXPlusYYGate(0.7), [left, left + 1])
        for first, second in combinations(range(count), 2):
            circuit.rzz(coupling * (count - second), first, second)
        circuit.barrier()
    return circuit


def compiled(circuit, **wanted):
    return program_of(circuit, CompileOptions.to_read(Request(**wanted)))


def exact_z(circuit):
    state = Statevector(circuit)
    return [state.probabilities([qubit]) @ [1, -1] for qubit in range(circuit.num_qubits)]


@pytest.mark.parametrize("is_mirrored", [False, True])
@pytest.mark.parametrize("at_barriers", [False, True])
def test_the_electric_term_takes_one_sweep_and_no_other_gate(is_mirrored, at_barriers):
    circuit = schwinger(12, 3).reverse_bits() if is_mirrored else schwinger(12, 3)
    header = copy_program(compiled(circuit, at_barriers=at_barriers), io.BytesIO())
    fused_with_a_later_hop = 0 if at_barriers else 2  # Each of those leaves a gate.
    assert (header.has_fans, header.swap_count) == (True, 0)
    assert header.gate_count == 3 * (11 + 11) + fused_with_a_later_hop
    assert (len(header.barrier_layers), header.symmetry.name) == (3 * at_barriers, "U(1)")


@pytest.mark.parametrize("seed", range(20))
def test_fans_are_found_in_any_order_and_form(seed):
    assert compared(seed, None).header.has_fans


@pytest.mark.parametrize("flaw", FLAWS)
@pytest.mark.parametrize("seed", range(5))
def test_a_layer_that_nearly_qualifies_is_still_exact(flaw, seed):
    assert not compared(seed, flaw).header.has_fans or flaw != "a tilted start"


def test_a_program_for_any_start_has_no_fans():
    assert not Program(io.BytesIO(program_of(schwinger(8, 2), CompileOptions()))).header.has_fans


def test_a_sweep_goes_on_from_a_shard_at_any_step():
    circuit = schwinger(6, 2)
    program, sites = Program(io.BytesIO(compiled(circuit))), [zero_site(index) for index in range(6)]
    for _, bond, _ in program.stored_gates():
        sites[bond : bond + 2] = advance(program, sites[bond], sites[bond + 1], Truncation(8))
        write_sites(file := io.BytesIO(), sites)
        sites = read_sites(file)
    np.testing.assert_allclose(dense(sites).ravel(), Statevector(circuit).reverse_qargs().data, atol=1e-9)


def test_a_state_with_no_definite_count_gets_no_fan():
    tilted = Site(0, BlockTensor.from_dense(np.reshape([0.6, 0.8], (1, 2, 1))), np.ones(1))
    with pytest.raises(ValueError, match="definite count"):
        apply_fan(tilted, zero_site(1), LEFT, 1j, 3)


@pytest.mark.filterwarnings("ignore")
def test_a_cluster_has_the_references_bits_under_hard_truncation(tmp_path):
    qasm2.dump(schwinger(16, 8), path := tmp_path / "circuit.qasm")
    alone = bondchain.run(path, 6, at_barriers=True, progress=False)
    spread = bondchain.run(path, 6, at_barriers=True, progress=False, nodes=3, threads=1)
    assert spread.state_digest == alone.state_digest
    assert spread.gate_count == 8 * 30 and spread.truncation_error > 0.01


@pytest.mark.filterwarnings("ignore:The U")
@pytest.mark.parametrize("tilt", [0, 0.4])
def test_a_saved_state_gets_fans_only_if_it_has_a_definite_count(tilt, tmp_path):
    first, second = schwinger(8, 2), schwinger(8, 2, prepares=False)
    first.ry(tilt, 3)
    bondchain.run(first, 16, save_state=tmp_path / "state", keep_order=True, progress=False)
    result = bondchain.run(second, 16, start_state=tmp_path / "state", progress=False)
    np.testing.assert_allclose(result.values, exact_z(first.compose(second)), atol=1e-6)
    assert (result.gate_count <= 2 * 15) == (tilt == 0)


def test_each_point_of_a_sweep_has_its_own_fans():
    circuit, couplings = schwinger(8, 2, Parameter("g")), [[0.1], [0.0], [0.5]]
    results = bondchain.run(circuit, 16, parameters=couplings, progress=False)
    for result, point in zip(results, couplings, strict=True):
        np.testing.assert_allclose(result.values, exact_z(circuit.assign_parameters(point)), atol=1e-6)
        assert result.gate_count <= 2 * 15
