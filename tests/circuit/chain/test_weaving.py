import io

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Statevector

import bondchain
from benchmarks.lattices import grid, heavy_hex, ising, ring
from bondchain.circuit.chain import arranging, weaving
from bondchain.errors import BadInput, Corrupt
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.writer import ProgramWriter
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.reference.order import order_at
from bondchain.results.error_bars import with_error_bars
from tests import command
from tests.circuit.programs import assert_same_state, compiled, compiled_bytes

pytestmark = pytest.mark.filterwarnings("ignore")
SMALL_GRID = grid(3, 5)


def shuffled(edges):
    rng = np.random.default_rng(5)
    return rng.permutation(int(np.max(edges)) + 1)[rng.permutation(edges)].tolist()


def uneven_steps(count):
    """No two of its qubits are alike, so a value that is read in the wrong order shows."""
    circuit = QuantumCircuit(15)
    for qubit in range(15):
        circuit.ry(0.2 * qubit, qubit)
    return circuit.compose(ising(SMALL_GRID, count))


def exact_z(circuit):
    state = Statevector(circuit)
    return [state.probabilities([qubit]) @ [1, -1] for qubit in range(circuit.num_qubits)]


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize(
    ("edges", "least_width"),
    [(grid(7, 8), 12), (grid(7, 8, wraps=True), 10), (ring(100), 20), (heavy_hex(7, 15), 15)],
    ids=["grid", "torus", "ring", "heavy hex"],
)
def test_ising_steps_run_side_by_side_with_far_fewer_gates(edges, least_width, is_shuffled):
    circuit = ising(shuffled(edges) if is_shuffled else edges, 8)
    woven, unwoven = (compiled(circuit, keep_barriers=True, weaves=each).header for each in (True, False))
    assert woven.gate_count >= least_width * woven.depth
    assert woven.gate_count < 0.6 * unwoven.gate_count


@pytest.mark.parametrize("level", [1, 3])
@pytest.mark.parametrize("gate", ["cx", "cz", "ecr"])
def test_transpiled_gates_are_still_seen_to_commute(gate, level):
    circuit = ising(SMALL_GRID, 4)
    transpiled = transpile(circuit, basis_gates=[gate, "rz", "sx", "x"], optimization_level=level)
    program = compiled(transpiled, keep_barriers=True)
    assert program.header.gate_count == compiled(circuit, keep_barriers=True).header.gate_count
    assert_same_state(program, transpiled)


def test_gates_that_prepare_a_state_do_not_put_the_steps_out_of_time():
    edges, prepared = grid(6, 6), QuantumCircuit(36)
    for qubit in range(0, 36, 2):
        prepared.append(XXPlusYYGate(1.0), [qubit, qubit + 1])
    steps = ising(sorted(edges, key=np.ptp, reverse=True), 20)
    assert compiled(prepared.compose(steps)).header.gate_count < 1.25 * compiled(steps).header.gate_count


@pytest.mark.parametrize("basis", [None, ["rz", "sx", "cz"]])
def test_a_woven_circuit_keeps_its_parity(basis):
    circuit = QuantumCircuit(15)
    for _ in range(6):
        for edge in SMALL_GRID:
            circuit.rxx(0.4, *edge)
        circuit.rz(0.7, circuit.qubits)
        circuit.barrier()
    header = compiled(transpile(circuit, basis_gates=basis, optimization_level=0), keep_barriers=True).header
    assert header.other_order_layers
    assert (header.symmetry.name, header.symmetry.broken_at) == ("Z2", None)


def test_the_search_ends_alike_each_time_and_for_any_angles():
    first = compiled_bytes(ising(SMALL_GRID, 4), keep_barriers=True)
    weaving._best.cache_clear()
    assert compiled_bytes(ising(SMALL_GRID, 4), keep_barriers=True) == first == compiled_bytes(first)
    searches = weaving._best.cache_info().misses
    compiled(uneven_steps(4), keep_barriers=True)
    assert weaving._best.cache_info().misses == searches > 0


def test_a_kept_order_holds_at_every_barrier_and_is_still_woven():
    header = compiled(ising(grid(7, 8), 5), keep_barriers=True, keep_order=True).header
    assert header.start_order == header.qubit_order == header.other_order_layers == ()
    assert header.gate_count >= 8 * header.depth


@pytest.mark.parametrize("step_count", [3, 4])
@pytest.mark.parametrize("host", [{}, {"nodes": 2}], ids=["here", "cluster"])
def test_a_series_is_read_in_both_orders(step_count, host):
    assert compiled(uneven_steps(step_count), keep_barriers=True).header.other_order_layers
    result = bondchain.run(uneven_steps(step_count), 128, at_barriers=True, progress=False, **host)
    expected = [exact_z(uneven_steps(count + 1)) for count in range(step_count)]
    np.testing.assert_allclose(result.series.values, expected, atol=1e-6)


def test_a_folder_whose_run_was_not_woven_is_refused_and_can_still_be_read(tmp_path, monkeypatch):
    def run(circuit):
        return bondchain.run(circuit, 16, dir=tmp_path / "run", progress=False)

    with monkeypatch.context() as patch:
        patch.setattr(arranging, "LEAST_WOVEN_SITES", 99)
        first = run(uneven_steps(4))
    assert compiled(uneven_steps(4)).header.gate_count < first.gate_count
    with pytest.raises(BadInput, match="`bondchain result r1"):
        run(uneven_steps(4))
    command.bondchain("result", "r1", "--dir", tmp_path / "run", "--out", tmp_path / "out.json", check=True)
    assert bondchain.load(tmp_path / "out.json").state_digest == first.state_digest


def test_a_series_by_layers_reads_the_start_in_its_own_order():
    bits, circuit = "110100010000000", QuantumCircuit(15)
    with circuit.for_loop(range(3)):
        circuit.rx(0.5, circuit.qubits)
        for edge in SMALL_GRID:
            circuit.rzz(0.5, *edge)
    assert compiled(circuit, every_layers=1000).header.other_order_layers == (0,)
    result = bondchain.run(circuit, 8, every_layers=1000, start_bits=bits, progress=False)
    np.testing.assert_allclose(result.series.values[0], [1 - 2 * int(bit) for bit in bits], atol=1e-12)


def test_the_reference_may_end_at_a_barrier_in_the_other_order():
    program = compiled(uneven_steps(4), keep_barriers=True)
    layer = program.header.barrier_layers[2]
    result, _ = run_reference(program, Truncation(128), Request(), until=program.layer_starts.item(layer))
    assert result.qubit_order == order_at(program, layer) != program.header.qubit_order
    np.testing.assert_allclose(result.values, exact_z(uneven_steps(3)), atol=1e-6)


@pytest.mark.parametrize("step_count", [8, 9])  # One of them stops in the other order.
@pytest.mark.parametrize("host", [{}, {"nodes": 2}], ids=["here", "cluster"])
def test_a_run_that_stops_early_is_read_in_the_order_that_it_has(step_count, host):
    options = {"at_barriers": True, "stop_below_fidelity": 0.9999, "shots": 4000, "seed": 1, **host}
    result = bondchain.run(uneven_steps(step_count), 32, progress=False, **options)
    assert len(result.series) < 8
    so_far = uneven_steps(len(result.series))
    np.testing.assert_allclose(result.values, exact_z(so_far), atol=0.01)
    np.testing.assert_allclose(1 - 2 * result.samples.mean(axis=0), result.values, atol=0.1)


def test_each_point_has_the_error_bars_that_it_would_have_as_the_last():
    """The probes of a single qubit are on other bonds in either order."""
    program = compiled(uneven_steps(4), keep_barriers=True)
    request = Request(observables=("Z2", "X0 X5"), at_barriers=True, probes=True)

    def bars(until):
        rungs = (run_reference(program, Truncation(cap), request, until=until)[0] for cap in (24, 48))
        return with_error_bars(*rungs).series.errors

    shorter = bars(program.layer_starts.item(program.header.barrier_layers[2]))
    assert np.all(shorter[-1] > 1e-9)
    np.testing.assert_array_equal(bars(None)[:3], shorter)


@pytest.mark.parametrize(
    "damage",
    [
        {"other_order": (0,) * 15},
        {"other_order": (1, 0)},
        {"other_order_layers": (1,)},
        {"other_order_layers": ()},
    ],
    ids=str,
)
def test_a_program_whose_other_order_is_unsound_is_refused(damage, monkeypatch):
    finish = ProgramWriter.finish
    monkeypatch.setattr(
        ProgramWriter, "finish", lambda own, header, *rest: finish(own, replace(header, **damage), *rest)
    )
    data = compiled_bytes(ising(SMALL_GRID, 4), keep_barriers=True)
    with pytest.raises(Corrupt):
        Program(io.BytesIO(data))


def test_rows_that_are_coupled_weakly_are_not_cut_along_the_diagonals():
    circuit = QuantumCircuit(36)
    for _ in range(6):
        circuit.rx(0.5, circuit.qubits)
        for first, second in grid(6, 6):
            circuit.rzz(0.35 if second == first + 1 else 0.14, first, second)
        circuit.barrier()
    programs = (compiled(circuit, keep_barriers=True, weaves=each) for each in (True, False))
    woven, unwoven = (run_reference(each, Truncation(32), Request())[0] for each in programs)
    assert woven.gate_count < 0.5 * unwoven.gate_count
    assert woven.truncation_error < 1.15 * unwoven.truncation_error
