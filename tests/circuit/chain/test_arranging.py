import itertools
import math

import numpy as np
import pytest
import rustworkx
from hypothesis import given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import XXPlusYYGate
from qiskit.synthesis import synth_qft_full

from bondchain.circuit.chain import arranging, ordering
from tests.circuit.programs import assert_same_state, compiled, compiled_bytes

WAYS = sorted({*arranging._CAREFUL_WAYS, *arranging._BOLD_WAYS, *arranging._ELASTIC_WAYS}, key=str)


def kicked(edges, steps=3, coupling=lambda first, second: 0.7):
    circuit = QuantumCircuit(int(np.max(edges)) + 1)
    for _ in range(steps):
        circuit.rx(0.6, circuit.qubits)
        for edge in edges:
            circuit.rzz(coupling(*edge), *edge)
    return circuit


def shuffled(edges, seed=0):
    labels = np.random.default_rng(seed).permutation(int(np.max(edges)) + 1)
    return labels[np.array(edges, int)].tolist()


def widest_cut(edges, order):
    sites = np.sort(np.argsort(order)[np.array(edges)], axis=1)
    return max(np.sum((sites[:, 0] <= bond) & (bond < sites[:, 1])) for bond in range(len(order)))


@pytest.mark.parametrize("way", WAYS, ids=str)
@settings(deadline=None, max_examples=20)
@given(seed=st.integers(0, 2**32), keep_barriers=st.booleans())
def test_every_way_gives_the_right_state(way, seed, keep_barriers):
    rng, circuit = np.random.default_rng(seed), QuantumCircuit(7)
    for _ in range(4):
        for qubit in rng.permutation(7)[: rng.integers(8)].tolist():
            circuit.u(*rng.normal(size=3), qubit)
        names = rng.permutation(["cz", "cz", "cs", "cx", "ch", "swap", "iswap"])[: rng.integers(1, 4)]
        for _ in range(rng.integers(25)):
            getattr(circuit, rng.choice(names))(*rng.permutation(7)[:2].tolist())
        circuit.barrier()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(arranging._Routes, "best", lambda routes, _: (way, routes.router(way)))
        assert_same_state(compiled(circuit, keep_barriers=keep_barriers), circuit)


def test_a_long_circuit_is_routed_as_its_trial_was(monkeypatch):
    monkeypatch.setattr(arranging, "TRIAL_ROWS", 20)
    circuit = kicked(shuffled(rustworkx.generators.grid_graph(3, 4).edge_list()))
    assert_same_state(compiled(circuit), circuit)


def test_a_circuit_along_a_line_is_left_alone_with_its_swaps():
    circuit = kicked([(qubit, qubit + 1) for qubit in range(9)])
    circuit.swap(range(9), range(1, 10))
    assert compiled_bytes(circuit) == compiled_bytes(circuit, keep_order=True)


def test_the_given_order_stays_if_nothing_beats_it():
    edges = [(qubit, qubit + step) for step in (1, 2) for qubit in range(12 - step)]
    assert compiled(kicked(edges)).header.start_order == ()


@pytest.mark.parametrize(
    ("graph", "least_cut"),
    [
        (rustworkx.generators.path_graph(300), 1),
        (rustworkx.generators.cycle_graph(100), 2),
        (rustworkx.generators.grid_graph(4, 25), 5),
        (rustworkx.generators.grid_graph(8, 8), 9),
    ],
)
def test_a_shuffled_lattice_gets_its_narrowest_order(graph, least_cut):
    edges = shuffled(graph.edge_list())
    order, _ = ordering.choose_order(np.array(edges), len(graph))
    assert widest_cut(edges, order) == least_cut


def test_a_shuffled_ring_is_laid_out_straight():
    edges = np.array(shuffled(rustworkx.generators.cycle_graph(60).edge_list()))
    sites = np.argsort(ordering.choose_order(edges, 60).order)[edges]
    assert np.sum(np.ptp(sites, axis=1) > 1) == 1


def test_the_program_depends_on_the_circuit_alone():
    circuit = kicked(shuffled(rustworkx.generators.grid_graph(4, 5).edge_list()))
    first = compiled_bytes(circuit)
    ordering._choose.cache_clear()
    assert compiled_bytes(circuit) == first


@pytest.mark.parametrize("basis", [None, ["cx", "u"]])
def test_the_swaps_of_a_fourier_transform_cost_nothing(basis):
    def program(do_swaps):
        circuit = synth_qft_full(8, do_swaps=do_swaps)
        circuit = transpile(circuit, basis_gates=basis, optimization_level=0)
        assert_same_state(found := compiled(circuit), circuit)
        return found

    assert program(True).header.gate_count == program(False).header.gate_count


def test_commuting_gates_on_all_pairs_take_one_gate_each_in_any_written_order():
    edges = np.random.default_rng(0).permutation(list(itertools.combinations(range(12), 2))).tolist()
    header = compiled(kicked(edges)).header
    assert header.gate_count <= 3 * math.comb(12, 2)
    assert header.depth <= 3 * 12


def test_couplings_that_fade_with_distance_keep_the_order_that_they_show():
    edges = list(itertools.combinations(range(12), 2))
    header = compiled(kicked(edges, coupling=lambda first, second: (second - first) ** -2.0)).header
    assert header.start_order == header.qubit_order == ()


@pytest.mark.parametrize("basis", [None, ["rz", "sx", "cz"]])
def test_a_new_order_keeps_the_symmetry(basis):
    circuit = QuantumCircuit(15)
    circuit.x(range(0, 15, 2))
    for edge in shuffled(rustworkx.generators.grid_graph(3, 5).edge_list()) * 3:
        circuit.append(XXPlusYYGate(0.5), edge)
    header = compiled(transpile(circuit, basis_gates=basis, optimization_level=0)).header
    assert header.start_order
    assert (header.symmetry.name, header.symmetry.broken_at) == ("U(1)", None)
