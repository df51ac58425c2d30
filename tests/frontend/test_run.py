"""`bondchain.run`, in this process, on a cluster of its own and on a shared one."""

import inspect
import subprocess
import sys

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp, Statevector

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend import execution
from bondchain.launch import one_host
from bondchain.mps.tiles import TilePace
from bondchain.reference.export import to_quimb
from bondchain.reference.state import save_state
from tests.circuits import brickwork, ghz
from tests.command import shared_cluster
from tests.mps.pairs import branching_state

ENERGY = SparsePauliOp(["IIIIXY", "ZIIIIZ", "IIIIII", "IYIIII"], [0.5, -1.25, 2.0, 1e-7])


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


@pytest.fixture
def clusters_started(monkeypatch):
    """The folder of each cluster that this process starts."""
    started, start = [], one_host.start

    def counted(folder, *arguments, **options):
        started.append(folder)
        return start(folder, *arguments, **options)

    monkeypatch.setattr(one_host, "start", counted)
    return started


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    """So that where a run takes place does not depend on this host's speed."""
    monkeypatch.setattr(execution, "CLUSTER_START_S", 60.0)


@pytest.fixture(params=["in this process", "on this host", "on a server"])
def where(request):
    if request.param == "on a server":
        return request.getfixturevalue("server")
    return {"nodes": 3} if request.param == "on this host" else {}


def mean(state: Statevector, letters: str, qubits: list[int]) -> float:
    return state.expectation_value(Pauli(letters[::-1]), qubits).real


def test_every_quantity_matches_the_state_vector(where):
    circuit = brickwork(6, 5)
    state = Statevector(circuit)
    result = bondchain.run(
        circuit,
        8,
        [ENERGY, "X0 Y3", Pauli("-IIZIII"), "X0 Y3", SparseObservable("III1I+")],
        correlations="XZ 1 4",
        entropies=True,
        spectra=np.array([1]),
        amplitudes=["110100", "000001"],
        shots=4000,
        **where,
    )
    xy, projector = (
        mean(state, "XY", [0, 3]),
        SparsePauliOp.from_sparse_observable(SparseObservable("III1I+")),
    )
    expected = [
        state.expectation_value(ENERGY),
        xy,
        -mean(state, "Z", [3]),
        xy,
        state.expectation_value(projector),
    ]
    assert result.values == pytest.approx(np.real(expected), abs=1e-10)
    assert result.correlations["XZ 1 4"][0, 1] == pytest.approx(mean(state, "XZ", [1, 4]))
    schmidt = np.linalg.svd(state.data.reshape(16, 4), compute_uv=False)
    assert result.spectra[1] == pytest.approx(schmidt)
    assert result.entropies[1] == pytest.approx(-(schmidt**2) @ np.log2(schmidt**2))
    assert result.amplitudes == pytest.approx(state.data[[0b001011, 0b100000]])
    assert result.log_magnitudes == pytest.approx(np.log(abs(result.amplitudes)))
    assert result.samples.mean(axis=0) == pytest.approx(
        [state.probabilities([q])[1] for q in range(6)], abs=0.035
    )


def test_the_bits_are_the_same_wherever_it_runs(where):
    settings = {"shots": 50, "seed": 3, "every_layers": 7, "start_bits": "0110" * 3}
    circuit = brickwork(12, 30)
    with pytest.warns(UserWarning, match="fidelity estimate"):
        here, there = (bondchain.run(circuit, 4, **settings, **place) for place in ({}, where))
    assert here.state_digest == there.state_digest
    assert here.discarded_amplitudes == there.discarded_amplitudes
    assert here.series.log_fidelity_pessimistic == there.series.log_fidelity_pessimistic
    assert np.array_equal(here.samples, there.samples) and np.array_equal(
        here.series.values, there.series.values
    )


def test_a_series_at_barriers_follows_the_state_vector(where):
    seen = []
    result = bondchain.run(
        brickwork(6, 6, barrier_every=2),
        8,
        {"energy": ENERGY},
        at_barriers=True,
        on_series=seen.append,
        **where,
    )
    expected = [Statevector(brickwork(6, layers)).expectation_value(ENERGY).real for layers in (2, 4, 6)]
    assert result.series.observables["energy"] == pytest.approx(expected)
    assert seen[-1].layers.tolist() == result.series.layers.tolist() == [2, 4, 6]


def test_a_series_begins_with_the_start_bits_even_where_gates_come_late(where):
    series = bondchain.run(ghz(5), 2, start_bits="01001", every_layers=1, **where).series
    assert series.values[0].tolist() == [1, -1, 1, 1, -1]
    assert series.observables["Z4"] == pytest.approx([-1, -1, -1, -1, 0])


def test_a_finished_run_goes_on_with_more_gates_and_a_larger_cap(where, tmp_path):
    first, second = brickwork(8, 2), brickwork(8, 6, seed=1)
    bondchain.run(first, 4, start_bits="10000000", save_state=tmp_path / "one", **where)
    result = bondchain.run(
        second, [2, 16], start_state=tmp_path / "one", save_state=tmp_path / "two", **where
    )
    state = Statevector.from_int(1, 2**8).evolve(first).evolve(second)
    assert result.values == pytest.approx([mean(state, "Z", [qubit]) for qubit in range(8)])
    assert to_quimb(tmp_path / "two").to_dense().ravel() == pytest.approx(state.reverse_qargs().data)


def test_a_ladder_has_each_cap_as_if_run_alone(where, tmp_path):
    circuit = brickwork(10, 4)
    result = bondchain.run(circuit, (16, 6, 8), **where)
    alone = [bondchain.run(circuit, cap) for cap in (6, 8, 16)]
    assert [rung.state_digest for rung in result.ladder] == [each.state_digest for each in alone]
    assert result.max_bond == 16 and np.array_equal(result.drift, abs(alone[2].values - alone[1].values))
    assert result.drift.max() > 1e-6 and np.isnan(alone[0].drift).all()
    result.save(tmp_path / "ladder.json")
    assert bondchain.load(tmp_path / "ladder.json") == result


def test_it_stops_once_the_fidelity_has_fallen(where):
    with pytest.warns(UserWarning) as caught:
        result = bondchain.run(brickwork(12, 200), [4, 32], stop_below_fidelity=0.5, **where)
    assert any("stopped after" in str(each.message) for each in caught)
    assert result.ladder[0].gate_index < result.gate_index < result.gate_count
    assert result.fidelity_pessimistic < 0.5 and np.isnan(result.drift).all()


def test_a_state_that_is_wiped_out_is_told_of_wherever_it_runs(where, tmp_path):
    save_state(tmp_path / "start", branching_state(0.7))
    circuit = QuantumCircuit(6)
    for bond in (1, 3, 2):
        circuit.rzz(1e-20, bond, bond + 1)
    with pytest.warns(UserWarning, match="Truncation has wiped out the state"):
        result = bondchain.run(circuit, 1, start_state=tmp_path / "start", **where)
    assert result.wiped_out and result.fidelity_estimate == result.fidelity_pessimistic == 0


@pytest.mark.parametrize("progress", [True, False])
def test_a_terminal_gets_a_progress_bar_unless_it_is_turned_off(progress, monkeypatch, capsys):
    monkeypatch.setenv("FORCE_COLOR", "1")
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setattr(execution, "SHOW_EVERY_S", 0.0)
    bondchain.run(ghz(20), 2, progress=progress)
    out, err = capsys.readouterr()
    assert not out and ("━" in err and "19/19 gates" in err if progress else not err)


def test_a_tiny_circuit_starts_no_cluster(clusters_started):
    assert bondchain.run(ghz(200), 1024, "Z0 Z199").values == pytest.approx([1])
    assert not clusters_started


def test_a_run_that_turns_out_long_moves_to_a_cluster_and_tells_no_point_twice(clusters_started, monkeypatch):
    circuit, counts = brickwork(14, 400), []

    def on_series(series):
        counts.append(len(series.layers))
        patch.setattr(execution, "PACE_WINDOW_S", 0.0)  # So it moves once it has told a point.

    with monkeypatch.context() as patch, pytest.warns(UserWarning):
        expected = bondchain.run(circuit, 8, every_layers=2)
        for name in "CLUSTER_START_S", "CLUSTER_RUN_S", "CLUSTER_POINT_S", "CLUSTER_SITE_S":
            patch.setattr(execution, name, 0.0)
        patch.setattr(execution, "PACE_WINDOW_S", 60.0)
        for name in "PACE", "SERIES_PACE":  # Or the gates would end before their pace is known.
            patch.setattr(f"bondchain.frontend.own_threads.{name}", TilePace(1e-4, 2e-5, 1e-4, 1.0, 0))
        patch.setattr("bondchain.launch.one_host.usable_cores", lambda: 2)
        result = bondchain.run(circuit, 8, every_layers=2, on_series=on_series)
    assert len(clusters_started) == 1 and result.state_digest == expected.state_digest
    assert counts == sorted(set(counts)) and (counts[0], counts[-1]) == (1, 201)


def test_a_few_gates_with_a_long_reading_move_to_a_cluster(clusters_started, monkeypatch):
    expected = bondchain.run(ghz(2), 2, shots=4096, seed=1)
    for name in ("CLUSTER_START_S", "CLUSTER_RUN_S", "PACE_WINDOW_S"):
        monkeypatch.setattr(execution, name, 0.0)
    monkeypatch.setattr("bondchain.launch.one_host.usable_cores", lambda: 2)
    assert (bondchain.run(ghz(2), 2, shots=4096, seed=1).samples == expected.samples).all()
    assert len(clusters_started) == 1


def test_the_environment_names_the_server(server, monkeypatch, clusters_started):
    monkeypatch.setenv("BONDCHAIN_SERVER", server["server"])
    monkeypatch.setenv("BONDCHAIN_TOKEN", server["token"])
    circuit = ghz(3)
    circuit.name = "found by the environment"
    bondchain.run(circuit, 2)
    assert circuit.name in [run.name for run in Client.from_environment().runs()] and not clusters_started


def unbound() -> QuantumCircuit:
    circuit = QuantumCircuit(4)
    circuit.rx(Parameter("theta"), 0)
    return circuit


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"observables": "Z4"}, "qubit 4"),
        ({"observables": "ZZII"}, "makes no sense"),
        ({"observables": SparsePauliOp("ZZ")}, "on 2 qubits"),
        ({"observables": SparsePauliOp(["ZZII"], np.array([Parameter("a")]))}, "not numbers"),
        ({"observables": [3]}, "not an observable"),
        ({"observables": ["a = Z0", "a = Z1"]}, "named 'a'"),
        ({"circuit": unbound()}, "theta"),
        ({"circuit": [[ghz(4)]]}, "not a circuit"),
        ({"circuit": []}, "cannot have 0 circuits"),
        ({"circuit": [ghz(4), ghz(2)], "observables": "Z3"}, "names qubit 3"),
        ({"circuit": [ghz(4)], "save_state": "state"}, "no one state to save"),
        ({"max_bond": 2.5}, "whole number"),
        ({"max_bond": []}, "bond cap"),
        ({"max_bond": [0, 4]}, "bond cap"),
        ({"amplitudes": [5]}, "bit string"),
        ({"correlations": [("Z", "Z")]}, "correlation table"),
        ({"start_bits": "010"}, "not a bit string"),
        ({"start_state": "missing"}, "not a saved state"),
        ({"start_state": "three"}, "3 qubits"),
        ({"start_state": "three", "start_bits": "0000"}, "both"),
        ({"save_state": "three"}, "already exists"),
        ({"save_state": "new", "stop_below_fidelity": 0.5}, "stop early"),
        ({"on_series": print}, "never be called"),
        ({"nodes": 2}, "a server is named"),
        ({"circuit": "qreg q[1];\n"}, "text, not a path"),
    ],
)
def test_bad_input_is_refused_before_anything_is_submitted(changes, message, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    bondchain.run(ghz(3), 2, save_state="three")
    monkeypatch.setattr(Client, "submit", lambda *_, **__: pytest.fail("it was submitted"))
    with pytest.raises(BadInput, match=message):
        bondchain.run(**{"circuit": ghz(4), "max_bond": 2, **changes}, server="http://127.0.0.1:9", token="x")


def test_a_script_needs_no_main_guard_and_the_package_alone_loads_nothing(tmp_path):
    (tmp_path / "random.py").write_text("raise SystemExit('the working folder was searched')")
    (tmp_path / "scripts").mkdir()
    (tmp_path / "scripts" / "script.py").write_text(
        "import sys, bondchain\n"
        "print('numpy' in sys.modules)\n"
        "open('bell.qasm', 'w').write('include \"qelib1.inc\"; qreg q[2]; h q[0]; cx q[0],q[1];')\n"
        "print(bondchain.run('bell.qasm', 2, 'X0 X1', nodes=2).values.round(9))\n"
        "print({'qiskit', 'matplotlib'} & set(sys.modules))\n"
    )
    done = subprocess.run([sys.executable, "scripts/script.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.stdout.splitlines() == ["False", "[1.]", "set()"], done.stderr


def test_samples_can_be_turned_into_spins_and_multiplied():
    spins = 1 - 2 * bondchain.run(ghz(3), 2, shots=1000, seed=1).samples
    assert set(spins.flat) == {1, -1} and (spins.T @ spins == 1000).all()


def test_what_is_asked_for_twice_is_given_twice():
    wanted = {"observables": ["Z0", "X1", "Z0"], "amplitudes": ["000", "111", "000"]}
    result = bondchain.run(ghz(3), 2, every_layers=1, **wanted)
    assert np.array_equal(result.series.values[-1], result.values) and result.values.shape == (3,)
    assert np.array_equal(result.series.amplitudes[-1], result.amplitudes) and result.amplitudes.shape == (3,)


@pytest.mark.parametrize("bits", [[0, 1, 1], np.array([0, 1, 1]), np.array([False, True, True]), "011"])
def test_bits_may_be_given_as_an_array(bits):
    result = bondchain.run(QuantumCircuit(3), 2, start_bits=bits, amplitudes=[bits])
    assert result.values.tolist() == [1, -1, -1] and result.amplitudes.tolist() == [1]


def test_help_lists_every_option():
    assert inspect.signature(bondchain.run).parameters["cutoff"].default == 1e-14
    assert "at_barriers: Read a time series" in bondchain.run.__doc__


def test_a_tolerance_needs_no_bond_cap_but_any_other_run_does():
    circuit = QuantumCircuit(3)
    circuit.h(0)
    circuit.cx([0, 1], [1, 2])
    result = bondchain.run(circuit, observables="Z0 Z2", tolerance=1e-6)
    assert result.tolerance_met and result.values == pytest.approx([1])
    with pytest.raises(BadInput, match="needs a bond cap"):
        bondchain.run(circuit)


@pytest.mark.parametrize("memory", ["1M", 2**20])
def test_a_limit_on_memory_reaches_the_nodes(memory):
    with pytest.raises(BadInput, match="leaves each node 1 MiB"):
        bondchain.run(QuantumCircuit(2), 4, memory=memory)


def test_a_result_is_loaded_as_windows_saves_it(tmp_path):
    result, path = bondchain.run(QuantumCircuit(2), 4), tmp_path / "result.json"
    path.write_text(result.to_json().decode(), encoding="utf-8-sig", newline="\r\n")
    assert bondchain.load(path).to_json() == result.to_json()
