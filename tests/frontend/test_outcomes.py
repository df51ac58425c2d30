"""Shots follow the circuit's measurements and the seed, by every way in."""

import json

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm2, qasm3, qpy, transpile
from qiskit.circuit import Clbit, Instruction
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer import AerSimulator

import bondchain
from bondchain.launch import one_host
from bondchain.primitives import Estimator, Sampler
from bondchain.runtime.store.store import StoreError
from tests import command

SHOTS = 5


def crossed() -> QuantumCircuit:
    """Bits out of order, in two registers; one is written twice and one never."""
    wide, narrow = ClassicalRegister(4, "wide"), ClassicalRegister(2, "narrow")
    circuit = QuantumCircuit(QuantumRegister(4, "q"), wide, narrow)
    circuit.x([0, 3])
    circuit.measure([0, 1, 3, 0, 3, 2], [wide[3], wide[0], wide[1], narrow[1], narrow[0], narrow[1]])
    return circuit


def with_a_lone_bit() -> QuantumCircuit:
    circuit = crossed()
    circuit.add_bits([Clbit()])
    circuit.measure(0, 6)
    return circuit


def coin_flips() -> QuantumCircuit:
    circuit = QuantumCircuit(16)
    circuit.h(range(16))
    return circuit


def run(circuit, **settings) -> bondchain.Result:
    return bondchain.run(circuit, 4, shots=SHOTS, progress=False, **settings)


def aer_counts(circuit: QuantumCircuit) -> dict[str, int]:
    return AerSimulator().run(circuit, shots=SHOTS).result().get_counts()


@pytest.mark.parametrize("form", ["object", "qasm2", "qasm3", "qpy"])
def test_outcomes_are_what_aer_counts(form, tmp_path):
    source = tmp_path / "circuit"
    if form == "qpy":
        with source.open("wb") as file:
            qpy.dump(crossed(), file)
    else:
        source.write_text((qasm2 if form == "qasm2" else qasm3).dumps(crossed()))
    result = run(crossed() if form == "object" else source)
    assert result.outcomes == aer_counts(crossed()) == {"01 1010": SHOTS}
    assert result.samples.tolist() == [[1, 0, 0, 1]] * SHOTS


def test_a_bit_outside_the_registers_joins_them_all_into_one_string():
    assert run(with_a_lone_bit()).outcomes == {"1011010": SHOTS}


def test_whole_registers_are_measured_in_the_order_of_the_file(tmp_path):
    path = tmp_path / "circuit.qasm"
    path.write_text(
        'OPENQASM 2.0; include "qelib1.inc"; qreg a[2]; qreg b[2]; creg c[2]; x a[0]; x b[1];'
        "measure a[0] -> c[0]; measure b -> c; measure a[1] -> c[1]; measure b -> c;"
    )
    assert run(path).outcomes == {"10": SHOTS}


def test_a_circuit_that_measures_nothing_has_no_outcomes_or_says_why_they_are_zero():
    assert run(coin_flips()).outcomes == {}
    with pytest.warns(UserWarning, match="measures nothing"):
        assert run(QuantumCircuit(2, 2)).outcomes == {"00": SHOTS}


def test_sampler_keeps_every_bit_of_a_wide_measurement_and_none_of_a_loop_that_never_runs():
    circuit = QuantumCircuit(3, 3)
    circuit.x([0, 1, 2])
    circuit.append(Instruction("measure", 2, 2, []), [0, 1], [0, 1])
    with circuit.for_loop(range(0)):
        circuit.measure(2, 2)
    assert Sampler(2).run([circuit], shots=SHOTS).result()[0].data.c.get_counts() == {"011": SHOTS}


def test_a_transpiled_circuit_has_the_same_outcomes_and_a_warning_about_its_qubits(recwarn):
    line = [[0, 1], [1, 2], [2, 3], [3, 4]]
    moved = transpile(crossed(), coupling_map=line, initial_layout=[4, 2, 0, 1], seed_transpiler=0)
    with pytest.warns(UserWarning, match="end on qubits 4, 2, 0, 1"):
        assert run(moved).outcomes == aer_counts(crossed())

    recwarn.clear()  # Qiskit's primitives take operators on the transpiled qubits as a matter of course.
    operator = SparsePauliOp("IIIZ").apply_layout(moved.layout)
    assert Estimator(4).run([(moved, operator)]).result()[0].data.evs == pytest.approx(-1)
    assert not recwarn


def test_without_a_seed_shots_differ_and_the_reported_seed_repeats_them():
    first, second = run(coin_flips()), run(coin_flips())
    assert not np.array_equal(first.samples, second.samples)
    assert np.array_equal(run(coin_flips(), seed=first.seed).samples, first.samples)

    measured = coin_flips().measure_all(inplace=False)
    drawn = Sampler(2).run([measured]).result()[0]
    assert Sampler(2, seed=drawn.metadata["seed"]).run([measured]).result()[0].data.meas == drawn.data.meas


def test_a_folder_keeps_the_seed_that_its_run_drew(tmp_path):
    first, resumed, other = (run(coin_flips(), nodes=1, dir=tmp_path / name) for name in "aab")
    assert np.array_equal(first.samples, resumed.samples)
    assert not np.array_equal(first.samples, other.samples)


@pytest.mark.parametrize("kind", ["samples", "trajectories", "list"])
def test_it_does_so_with_new_keys_too(kind, tmp_path):
    circuit, folder = QuantumCircuit(2, 2), tmp_path / "run"
    for _ in range(1 + (kind == "trajectories")):
        circuit.h(0), circuit.cx(0, 1), circuit.measure([0, 1], [0, 1])

    def bits(**options):
        given = [circuit] * 2 if kind == "list" else circuit
        result = bondchain.run(given, 4, shots=50, dir=folder, progress=False, **options)
        return [each.classical_bits.tolist() for each in result.members or [result]]

    first = bits()
    (folder / "keys").rename(tmp_path / "old-keys")
    command.bondchain("keys", "--config", folder / "cluster.toml", check=True)
    assert bits() == first
    with pytest.raises(bondchain.BadInput, match="other settings"):
        bits(seed=1)


def test_the_commands_count_outcomes_and_a_key_keeps_its_seed(tmp_path):
    path, out = tmp_path / "circuit.qasm", tmp_path / "result.json"
    path.write_text(qasm2.dumps(crossed()))
    settings = path, "--max-bond", "2,4", "--shots", SHOTS
    assert f"01 1010  {SHOTS}" in command.bondchain("reference", *settings).stdout

    def submit(*extra: str) -> dict:
        runs = command.bondchain("submit", *settings, "--dir", folder, *extra, check=True).stdout.split()
        command.bondchain("result", *runs, "--wait", "--out", out, "--dir", folder, check=True)
        return json.loads(out.read_text())

    with command.shared_cluster(folder := tmp_path / "cluster", nodes=1):
        results = submit("--key", "once"), submit("--key", "once"), submit()
    assert [result["outcomes"] for result in results] == [aer_counts(crossed())] * 3
    keyed, again, fresh = (result["settings"]["request"]["seed"] for result in results)
    assert keyed == again != fresh


def test_a_folder_keeps_its_seed_until_its_run_is_deleted(tmp_path):
    def seed() -> int:
        return bondchain.run(crossed(), 4, shots=SHOTS, dir=folder, progress=False).seed

    folder, seeds = tmp_path / "folder", set()
    for run in "r1", "r2":
        seeds.add(first := seed())
        assert seed() == first
        with command.shared_cluster(folder, nodes=1):
            command.bondchain("delete", run, "--dir", folder, check=True)
    assert len({*seeds, seed()}) == 3


def test_a_passing_error_of_a_folders_store_does_not_bring_the_old_seed_back(tmp_path, monkeypatch):
    def seed() -> int:
        return bondchain.run(crossed(), 4, shots=SHOTS, dir=tmp_path / "folder", progress=False).seed

    def fail_once(*_):
        monkeypatch.undo()
        raise StoreError("disk I/O error")

    first = seed()
    with command.shared_cluster(tmp_path / "folder", nodes=1):
        command.bondchain("delete", "r1", "--dir", tmp_path / "folder", check=True)
    monkeypatch.setattr(one_host, "peek", fail_once)
    assert seed() != first
