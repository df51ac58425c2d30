"""`bondchain.State`, on its way in and out. tests/fuzz/states.py holds it against state vectors."""

import pickle
from functools import cache, partial
from itertools import pairwise
from pathlib import Path
from random import Random

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

import bondchain
from bondchain import State
from bondchain.errors import BadInput
from bondchain.mps.tensor import BlockTensor
from bondchain.primitives import Backend, Estimator, Sampler
from tests.fuzz.states import EXACT, FORMS, KINDS, assert_holds, by_way_of, gauged, prepared, steps, vector_of
from tests.stages import all_spins_along

run = partial(bondchain.run, progress=False)
pytestmark = pytest.mark.filterwarnings("ignore")
ONE = np.ones((1, 2, 1))


@cache
def made(kind, is_routed=False):
    circuit = prepared(kind, steps(Random(1), kind, 8, 4, is_routed))
    result = bondchain.run(circuit, 64, start_bits="01" * 4, keep_state=True, **EXACT)
    assert (bool(result.qubit_order), bool(result.final_axes)) == (is_routed, kind == "turned")
    return result.state, Statevector.from_label("10" * 4).evolve(circuit)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("kind", KINDS)
def test_a_state_comes_back_from_each_form_with_its_phase(kind, form, tmp_path):
    for is_routed in False, True:
        state, vector = made(kind, is_routed)
        assert_holds(back := by_way_of(form, state, vector, Random(2)), vector)
        back.save(tmp_path / str(is_routed))
        State.load(tmp_path / str(is_routed))  # This checks its canonical form, as a cluster would.


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(("kind", "conserved"), [("U(1)", "Sz"), ("Z2", "parity")])
def test_charges_survive_each_form(kind, conserved, form):
    state = by_way_of(form, *made(kind), Random(3))
    result = run(steps(Random(4), kind, 8, 2), 64, start_state=state)
    assert result.counts.block_gates == result.gate_count
    assert state.to_tenpy().sites[0].conserve == conserved


def test_a_charge_that_is_only_nearly_there_is_not_forced():
    nudge = QuantumCircuit(8)
    nudge.rx(1e-8, 3)
    tensors = bondchain.run(
        nudge, 64, start_state=made("U(1)")[0], keep_state=True, **EXACT
    ).state.to_arrays()
    state = State.from_arrays(gauged(tensors, 0))
    np.testing.assert_allclose(vector_of(state.to_arrays()), vector_of(tensors), rtol=0, atol=1e-12)
    assert state.to_tenpy().chinfo.qnumber == 0


def test_what_aer_has_computed_comes_in():
    from qiskit_aer import AerSimulator

    circuit = steps(Random(0), "dense", 6, 2, is_routed=True)
    circuit.global_phase, saving = 0, QuantumCircuit(6)
    saving.save_matrix_product_state("it")
    theirs = AerSimulator(method="matrix_product_state").run(circuit.compose(saving)).result().data()["it"]
    for state in State.from_aer(theirs), State.from_arrays(theirs):
        assert_holds(state, Statevector(circuit))


def test_two_charges_of_tenpys_are_kept_without_a_dense_tensor(monkeypatch):
    from tenpy.linalg.np_conserved import Array
    from tenpy.networks import mps, site

    kinds = [site.FermionSite("N"), site.FermionSite("N")]
    site.set_common_charges(kinds, "independent")
    start = mps.MPS.from_product_state(kinds * 5, [1, 0, 0, 1, 1, 0, 0, 1, 1, 0], unit_cell_width=10)
    hops = QuantumCircuit(10)
    for at in [*range(8)] * 3:
        hops.rxx(0.9, at, at + 2), hops.ryy(0.9, at, at + 2), hops.rzz(0.5, at, at + 1)
    result = run(hops, 64, start_state=start, keep_state=True)
    with monkeypatch.context() as patch:
        patch.delattr(BlockTensor, "dense"), patch.delattr(Array, "to_ndarray")
        theirs = result.state.to_tenpy(start.sites)
        back = State.from_tenpy(theirs)
    assert list(theirs.get_total_charge(only_physical_legs=True)) == [3, 2]
    assert 1 - 2 * theirs.expectation_value("N") == pytest.approx(result.values, abs=1e-10)
    assert back.to_tenpy(start.sites).overlap(theirs) == pytest.approx(1)
    assert start.overlap(theirs) == pytest.approx(back.read(amplitudes="1001100110").amplitudes[0])
    with pytest.raises(BadInput, match="do not have the charges"):
        made("dense")[0].to_tenpy(site.SpinHalfSite("Sz"))


def test_wide_bonds_keep_their_small_schmidt_values_and_lose_their_padding(tmp_path):
    random, bonds = np.random.default_rng(0), [1, *[80] * 15, 1]
    shapes = pairwise(bonds)
    tensors = [random.normal(size=(a, 2, b, 2)) @ [1, 1j] * 0.9 ** np.arange(b) for a, b in shapes]
    (state := State.from_arrays(tensors)).save(tmp_path / "state")
    vector = vector_of(tensors) / np.linalg.norm(vector_of(tensors))
    np.testing.assert_allclose(
        vector_of(State.load(tmp_path / "state").to_arrays()), vector, rtol=0, atol=1e-13
    )
    assert state.bond_dimensions[:4] == state.bond_dimensions[:-5:-1] == [2, 4, 8, 16]
    assert state.sites[8].schmidt.min() < 1e-8


def test_a_long_chain_whose_norm_fits_no_float_comes_in():
    state = State.from_arrays([np.array([3e30, 4e30]).reshape(1, 2, 1)] * 300)
    assert state.read("Z299").values == pytest.approx([-7 / 25])


def test_the_outer_bonds_may_be_left_out_and_the_arrays_stay_the_callers():
    first, last = np.eye(2, dtype=complex), np.eye(2, dtype=complex)
    state = State.from_arrays([first, last])
    assert np.array_equal(last, np.eye(2))
    first[:] = last[:] = 0
    assert_holds(pickle.loads(pickle.dumps(state)), np.array([1, 0, 0, 1]) / np.sqrt(2))


@pytest.mark.parametrize(
    ("tensors", "words"),
    [
        ([ONE, ONE, ONE * np.nan], "site 2 holds a NaN"),
        ([ONE, ONE * np.inf], "site 1 holds a NaN or an infinity"),
        ([ONE, "text", ONE], "site 1 is not an array of numbers"),
        ([ONE, None], "site 1 is not an array"),
        ([[[1], [1, 2]], ONE], "site 0 is not an array"),
        ([ONE, np.ones((1, 3, 1))], r"site 1 has the shape \(1, 3, 1\)"),
        ([ONE, np.ones((2, 2)), ONE], "site 1 has the shape"),
        ([np.ones((1, 2, 0)), np.ones((0, 2, 1))], "site 0 has the shape"),
        ([np.ones((1, 2, 3)), np.ones((2, 2, 1))], "site 1 .* its left has size 3"),
        ([ONE, np.ones((1, 2, 2))], "site 1 .* ends there"),
        ([ONE, 0 * ONE, ONE], "zero: the tensor of site 1"),
        ([np.ones((1, 2, 2)), np.array([[1, 1], [-1, -1]])], "zero: the tensor of site 0"),
        ([], "empty"),
        (7, "not a list of tensors"),
    ],
)
def test_bad_tensors_are_refused_by_their_site(tensors, words):
    with pytest.raises(BadInput, match=words):
        State.from_arrays(tensors)


def test_other_mistakes_are_bad_input(tmp_path):
    from quimb.tensor import MPS_rand_state
    from tenpy.networks import mps, site
    from tenpy.networks.purification_mps import PurificationMPS

    state, circuit = made("dense")[0], QuantumCircuit(8)
    thermal = PurificationMPS.from_infiniteT([site.SpinHalfSite()] * 2, unit_cell_width=2)
    product = partial(mps.MPS.from_product_state, p_state=[0, 0], unit_cell_width=2)
    for mistake, words in [
        (lambda: State.from_tenpy(state.to_quimb()), "not a state of TeNPy's"),
        (lambda: State.from_tenpy(product([site.SpinSite(1)] * 2)), "site 0 is not one qubit"),
        (lambda: State.from_tenpy(thermal), "purification of a mixed state"),
        (lambda: State.from_tenpy(product([site.SpinHalfSite()] * 2, bc="infinite")), "finite"),
        (lambda: State.from_quimb([ONE]), "not a state of quimb's"),
        (lambda: State.from_quimb(MPS_rand_state(4, 2, cyclic=True)), "legs of site 0"),
        (lambda: State.from_quimb(MPS_rand_state(4, 2, phys_dim=3)), "site 0 has the shape"),
        (lambda: State.from_aer([ONE]), "pair of lists"),
        (lambda: State.load(tmp_path), "not a saved state"),
        (lambda: State.load(3), "not the path"),
        (lambda: state.add_qubits(-1), "cannot add -1"),
        (lambda: state.add_qubits(1, at=9), "0 to 8"),
        (lambda: run(circuit, 4, start_state=3), "not a matrix product state"),
        (lambda: run(circuit, 4, start_state=[state, state]), "one state"),
        (lambda: run(circuit, 4, start_state=run(circuit, 4)), "keep_state=True"),
        (lambda: run(circuit, 4).state, "keep_state=True"),
        (lambda: run(circuit, 4, keep_state="folder"), "True or False"),
        (lambda: run(QuantumCircuit(9), 4, start_state=state), "8 qubits, but the circuit has 9"),
        (lambda: run([circuit, QuantumCircuit(9)], 4, start_state=state), "8 qubits, but the circuit has 9"),
    ]:
        with pytest.raises(BadInput, match=words):
            mistake()


def test_a_truncated_state_reads_as_its_run_did_and_starts_as_its_folder_does(tmp_path):
    circuit, asked = (
        prepared("turned", steps(Random(0), "turned", 10, 8, is_routed=True)),
        {"correlations": "XY", "amplitudes": "0" * 10},
    )
    result = run(circuit, 6, keep_state=True, save_state=tmp_path / "state", **asked)
    again = result.state.read(**asked)
    assert again.gate_count == 0 and again.truncation_error == pytest.approx(result.truncation_error)
    assert again.values == pytest.approx(result.values, abs=1e-10) and result.truncation_error > 1e-3
    assert again.correlations["XY"] == pytest.approx(result.correlations["XY"], abs=1e-10)
    assert again.amplitudes == pytest.approx(result.amplitudes, abs=1e-10)
    result.state.save(tmp_path / "again")
    starts = result, result.state, tmp_path / "state", tmp_path / "again", State.load(tmp_path / "state")
    ends = [run(circuit, 6, start_state=start) for start in starts]
    assert len({(end.state_digest, end.start_digest) for end in ends}) == 1


def test_a_state_of_release_0_1_loads():
    folder = Path(__file__).parents[1] / "reference" / "data" / "release_0.1"
    old = bondchain.load(folder / "result.json")
    found = State.load(next(folder.rglob("*.npz")).parent).read(list(old.observables))
    assert found.observables == pytest.approx(old.observables, abs=1e-10)


def test_calling_the_class_names_the_ways_to_make_a_state():
    with pytest.raises(BadInput, match="from_arrays"):
        State([np.ones((1, 2, 1))] * 2)


def test_the_primitives_start_from_a_state():
    state, circuit = State.from_arrays(np.eye(2)[[1, 0]].reshape(2, 1, 2, 1)), QuantumCircuit(2)
    circuit.cx(0, 1)
    pubs = Estimator(4, start_state=state).run([(circuit, "ZI"), (circuit, "ZZ")]).result()
    assert [float(pub.data.evs) for pub in pubs] == pytest.approx([-1, 1])
    circuit.measure_all()
    drawn = Sampler(4, start_state=state).run([circuit], shots=5).result()[0].data.meas.get_counts()
    counts = Backend(max_bond=4, start_state=state).run(circuit, shots=5).result().get_counts()
    assert drawn == counts == {"11": 5}


def test_a_state_in_a_folder_stays_the_one_that_was_named(tmp_path, monkeypatch):
    for name, vector in ("up", [1, 0]), ("down", [0, 1]):
        all_spins_along(vector, 2).save(tmp_path / name / "state")
    monkeypatch.chdir(tmp_path / "up")
    state, unused = State.of("state"), State.of("state")
    estimator, backend = Estimator(4, start_state="state"), Backend(4, start_state="state")
    monkeypatch.chdir(tmp_path / "down")
    (circuit := QuantumCircuit(2)).cz(0, 1)
    assert state.read("Z0").values == estimator.run([(circuit, "IZ")]).result()[0].data.evs == 1
    assert backend.run(circuit.measure_all(inplace=False), shots=2).result().get_counts() == {"00": 2}
    Path("state/sites-000000.npz").replace(tmp_path / "up/state/sites-000000.npz")
    for each in state, unused:
        with pytest.raises(BadInput, match="no longer holds the state"):
            each.read()


@pytest.mark.parametrize("asked", [{"error_bars": True}, {"tolerance": 1e-6}])
@pytest.mark.parametrize("count", [1, 3])
def test_a_product_state_is_read_with_error_bars(count, asked):
    result = State.from_arrays([ONE] * count).read("X0", **asked)
    assert result.values == pytest.approx([1]) and result.error_bars["X0"] < 1e-9


def test_a_truncated_state_is_read_as_its_own_arrays_have_it():
    circuit = QuantumCircuit(10)
    for _ in range(8):
        circuit.rx(0.9, range(10)), circuit.rzz(1.1, range(9), range(1, 10))
    result = run(circuit, 4, keep_state=True)
    vector = np.ones((1, 1))
    for tensor in result.state.to_arrays():
        vector = np.einsum("ia,asb->sib", vector, tensor).reshape(-1, tensor.shape[2])
    own = [Statevector(vector[:, 0]).probabilities([qubit]) @ [1, -1] for qubit in range(10)]
    assert abs(result.values - own).max() > 1e-4
    np.testing.assert_allclose(result.state.read().values, own, atol=1e-7)
