"""Shots that draw the same outcomes are run once, and each still gets what it would get alone."""

import io
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit_aer.noise import NoiseModel, ReadoutError, amplitude_damping_error, depolarizing_error

import bondchain
from bondchain.errors import BadInput
from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.mps.program import Program
from bondchain.readout.request import single_shots
from bondchain.reference import members
from bondchain.reference.loop import run_reference
from bondchain.reference.members import MemberRunner
from bondchain.results.members import ListedCircuit, Paused
from bondchain.results.mixture import average
from tests.frontend.test_lists import bits


def measured(qubits=range(5), width=5, round_count=3):
    circuit, random = QuantumCircuit(width, round_count + 1), Random(0)
    for bit in range(round_count + 1):
        for qubit in qubits:
            circuit.ry(random.uniform(0.5, 2.5), qubit)
        circuit.cx(qubits[:-1], qubits[1:])
        circuit.measure(qubits[bit % len(qubits)], bit)
        if bit < round_count:
            with circuit.if_test((bit, 1)):
                circuit.h(qubits[0])
            circuit.barrier()
    return circuit


def noise():
    model = NoiseModel()
    model.add_all_qubit_quantum_error(depolarizing_error(0.02, 2), "cx")
    model.add_all_qubit_quantum_error(amplitude_damping_error(0.1), "h")
    model.add_all_qubit_readout_error(ReadoutError([[0.9, 0.1], [0.05, 0.95]]))
    return model


def group_of(tmp_path, circuit, **options):
    job = make_job(circuit, 2, options.pop("observables", ["Z0", "X1 Z3"]), seed=5, **options)
    compiled = compile_job(job, tmp_path / "program")
    return job.truncation, ListedCircuit("", compiled.request, None, compiled.path.read_bytes(), True)


def one_by_one(truncation, group):
    program = Program(io.BytesIO(group.data))
    return [run_reference(program, truncation, request)[0] for request in single_shots(group.request)]


@pytest.mark.parametrize("block_size", [1, 4, 4096])
@pytest.mark.parametrize("options", [{}, {"noise_model": noise()}, {"at_barriers": True, "entropies": True}])
def test_each_shot_has_the_bits_that_it_has_alone_wherever_turns_end(
    tmp_path, monkeypatch, options, block_size
):
    monkeypatch.setattr(members, "shots_per_block", lambda *_: block_size)
    truncation, group = group_of(tmp_path, measured(), shots=43, **options)
    outcome, random = Paused(b"", 0, 0.0), Random(1)
    while isinstance(outcome, Paused):
        outcome = MemberRunner(truncation).take_turn(group, outcome.data, lambda: random.random() < 0.05)
    assert bits(outcome) == bits(average(one_by_one(truncation, group)))


def test_each_distinct_trajectory_is_run_once(tmp_path, monkeypatch):
    truncation, group = group_of(tmp_path, measured(), shots=300)
    leaders, run = [], members._Trajectories.run
    monkeypatch.setattr(members._Trajectories, "run", lambda *given: leaders.append(given[1]) or run(*given))
    result, alone = MemberRunner(truncation).run(group), one_by_one(truncation, group)
    assert len(leaders) == len({each.plain_classical_bits[0][:3] for each in alone}) == 8
    assert bits(result) == bits(average(alone))


@pytest.mark.parametrize("apart", [(0,), (0, 1, 2, 3), (8, 63), (64, 65, 140), (149,)])
def test_a_shot_that_is_set_apart_leaves_its_company_at_any_moment(tmp_path, apart):
    truncation, group = group_of(tmp_path, measured(round_count=1), shots=150)
    runner, bookmark, shots = MemberRunner(truncation), b"", list(single_shots(group.request))
    expected = bits(runner.run(group))
    while (paused := runner.take_turn(group, bookmark, lambda: True)).shot == 0:
        branches = runner.take_turn(group._replace(shots_apart=apart), bookmark := paused.data, lambda: False)
        alone = {shot: runner.run(group._replace(request=shots[shot])) for shot in apart}
        whole = average(alone.pop(each) if isinstance(each, int) else each for each in branches)
        assert bits(whole) == expected and not alone
    assert bookmark


def test_any_shot_that_leads_a_company_can_be_set_apart_in_its_middle(tmp_path):
    truncation, group = group_of(tmp_path, measured(), shots=60)
    runner, bookmark, bookmarks = MemberRunner(truncation), b"", {}
    while isinstance(outcome := runner.take_turn(group, bookmark, lambda: True), Paused):
        bookmarks.setdefault(outcome.shot, []).append(bookmark := outcome.data)
    shots = list(single_shots(group.request))
    for shot, own in bookmarks.items():
        branches = runner.take_turn(group._replace(shots_apart=(shot,)), own[len(own) // 2], lambda: False)
        alone = runner.run(group._replace(request=shots[shot]))
        assert [each for each in branches if isinstance(each, int)] == [shot]
        assert bits(average(alone if isinstance(each, int) else each for each in branches)) == bits(outcome)
    assert 4 < len(bookmarks) <= 8


def test_nobody_joins_a_shot_that_release_0_2_has_begun(tmp_path):
    """Its bookmarks have no block."""
    truncation, group = group_of(tmp_path, measured(), shots=40)
    first = group._replace(request=replace(group.request, shots=1))
    bookmarks = [b""]
    while isinstance(
        paused := MemberRunner(truncation).take_turn(first, bookmarks[-1], lambda: True), Paused
    ):
        bookmarks.append(paused.data)
    old = {name: value for name, value in msgpack.decode(bookmarks[-1]).items() if name != "block"}
    result = MemberRunner(truncation).take_turn(group, msgpack.encode(old), lambda: False)
    assert old["is_past_shared_part"] and bits(result) == bits(MemberRunner(truncation).run(group))


@pytest.mark.parametrize(("round_count", "group_counts"), [(2, range(1, 3)), (30, range(512, 4097))])
def test_only_shots_that_share_little_are_spread_over_many_groups(tmp_path, round_count, group_counts):
    job = make_job(measured(round_count=round_count), 4, "I", shots=4096, seed=1)
    assert len(compile_job(job, tmp_path / "program").listed.members) in group_counts


@pytest.mark.parametrize("qubits", [[7, 8, 9], [17, 2, 11], [0, 1, 19]])
def test_qubits_that_no_gate_touches_are_left_out_and_no_shot_changes(tmp_path, qubits):
    circuit = measured(qubits, width=20)
    circuit.ry(0.7, 5)
    observables = ["Z4", "X4", f"Z4 X5 Z{qubits[1]}", f"sum = 2 Z3 Z6 - Y3 Z{qubits[0]} + X{qubits[2]}"]
    _, group = group_of(tmp_path, circuit, shots=30, observables=observables)
    assert Program(io.BytesIO(group.data)).site_count <= 6
    # A table needs the whole chain.
    narrow, whole = (
        bondchain.run(circuit, 4, observables, shots=30, seed=2, correlations=tables)
        for tables in ([], ["ZZ 0 1"])
    )
    assert narrow.observables == pytest.approx(whole.observables, abs=1e-12)
    for name in "plain_samples", "outcomes", "plain_bond_dimensions", "qubit_order", "discarded_weights":
        assert getattr(narrow, name) == getattr(whole, name)
    assert bondchain.run(circuit, 4, shots=1, trajectory=17, seed=2).plain_samples == [
        narrow.plain_samples[17]
    ]


@pytest.mark.parametrize(
    "options", [{"correlations": "ZZ"}, {"start_bits": "1" * 9}, {"save_state": "state"}]
)
def test_a_program_without_its_idle_qubits_serves_nothing_that_needs_them(tmp_path, monkeypatch, options):
    monkeypatch.chdir(tmp_path)
    group_of(tmp_path, measured(range(4), width=9), shots=30)
    with pytest.raises(BadInput, match="give the circuit itself"):
        bondchain.run(tmp_path / "program", 4, **options)
