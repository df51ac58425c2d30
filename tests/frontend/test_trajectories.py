"""What decides the draws of one trajectory: a seed, its number and its start state, but not what is read."""

import io
import math
import os
import re
import subprocess

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Operator, Statevector, entropy, partial_trace

import bondchain
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, one_shot
from bondchain.results.members import list_shots
from tests.command import BONDCHAIN, shared_cluster
from tests.command import bondchain as command

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
IN_ORDER, SHUFFLED = list(range(8)), [2, 4, 3, 6, 5, 0, 1, 7]


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


def run(circuit, **options):
    return bondchain.run(circuit, 16, progress=False, **options)


def coins(count=48):
    circuit = QuantumCircuit(count, count)
    circuit.h(range(count))
    circuit.measure(range(count), range(count))
    circuit.z(range(count))  # So that the measurements are not final.
    return circuit


def tossed(result):
    return tuple(result.values.round())


def as_file(circuit, folder):
    qasm2.dump(circuit, folder / "circuit.qasm")
    return folder / "circuit.qasm"


@pytest.mark.parametrize("is_remote", [False, True])
def test_a_trajectory_without_a_seed_gets_a_new_one_and_reports_it(is_remote, server):
    first, second = (run(coins(), **server if is_remote else {}) for _ in range(2))
    assert tossed(first) != tossed(second)
    assert tossed(run(coins(), seed=first.seed)) == tossed(first)


@pytest.mark.parametrize("form", ["objects", "files"])
def test_each_member_of_a_list_without_a_seed_gets_a_new_one_and_reports_it(form, tmp_path):
    members = run([coins() if form == "objects" else as_file(coins(), tmp_path)] * 3).members
    assert len(set(map(tossed, members))) == 3
    assert tossed(run(coins(), seed=members[2].seed)) == tossed(members[2])


@pytest.mark.parametrize("count", [1, 2])
def test_a_file_that_a_cluster_compiles_gets_a_new_seed_and_reports_it(count, server, tmp_path):
    where = {"BONDCHAIN_SERVER": server["server"], "BONDCHAIN_TOKEN": server["token"]}
    sources, found = [as_file(coins(), tmp_path)] * count, []
    for _ in range(2):
        name = command("submit", *sources, "--max-bond", 2, env=where, check=True).stdout.split()[-1]
        command("result", name, "--wait", "--out", tmp_path / "out.json", env=where, check=True)
        result = bondchain.load(tmp_path / "out.json")
        found += result.members or [result]
    assert len(set(map(tossed, found))) == 2 * count
    assert tossed(run(coins(), seed=found[0].seed)) == tossed(found[0])


def test_a_run_that_draws_nothing_has_no_seed():
    assert run(QuantumCircuit(2)).seed is None


def test_each_stage_of_a_trajectory_has_draws_of_its_own_even_from_a_state_that_it_has_had(tmp_path):
    start, outcomes = None, []
    for stage in range(60):
        outcomes.append(run(coins(1), seed=1, start_state=start, save_state=tmp_path / str(stage)).values[0])
        start = tmp_path / str(stage)
    triples = set(zip(*(np.round(outcomes[at:]) for at in range(3)), strict=False))
    assert len(triples) > 4  # A coin whose toss follows from its last outcome has at most three.


def test_stages_on_a_cluster_have_the_same_draws_as_here(server, tmp_path):
    found = []
    for name, where in ("here", {}), ("there", server):
        start = None
        for stage in range(3):
            saved = tmp_path / f"{name}{stage}"
            result, start = run(coins(), seed=1, shots=1, start_state=start, save_state=saved, **where), saved
        found.append((result.state_digest, result.start_digest, result.plain_samples))
    assert found[0] == found[1]


def monitored(line, has_barriers=True):
    circuit = QuantumCircuit(8, 24)
    for step in range(12):
        circuit.ry(1.1, range(8))
        for left in 0, 2, 4, 6, 1, 3, 5:
            circuit.cx(line[left], line[left + 1])
        circuit.measure([line[1], line[5]], [2 * step, 2 * step + 1])
        circuit.z([line[1], line[5]])
        if has_barriers:
            circuit.barrier()
    return circuit


def assert_is_that_shot(circuit, of_shots, of_one):
    shots = run(circuit, shots=4, seed=3, **of_shots)
    for number in range(4):
        alone = run(circuit, shots=1, seed=3, trajectory=number, **of_one)
        assert alone.plain_classical_bits == [shots.plain_classical_bits[number]]
        assert alone.plain_samples == [shots.plain_samples[number]]


@pytest.mark.parametrize(
    ("line", "options"),
    [
        (IN_ORDER, {"stop_below_fidelity": 0.01}),
        (IN_ORDER, {"every_layers": 4}),
        (IN_ORDER, {"at_barriers": True, "entropies": True, "spectra": 3}),
        (SHUFFLED, {"at_barriers": True, "amplitudes": "0" * 8}),
    ],
)
def test_a_trajectory_is_that_shot_whatever_is_read_of_it(line, options):
    assert_is_that_shot(monitored(line), {}, options)


def test_a_series_of_a_dynamic_circuit_is_read_only_at_the_barriers_that_it_asks_for():
    everywhere = run(monitored(IN_ORDER), seed=3, at_barriers=True).series.values
    assert np.array_equal(
        run(monitored(IN_ORDER), seed=3, every_layers=4).series.values[1:], everywhere[1::2]
    )


@pytest.mark.parametrize("number", [0, 3])
@pytest.mark.parametrize("options", [{"entropies": True}, {"spectra": 3}])
def test_a_reading_that_would_make_it_another_shot_is_refused(options, number):
    circuit = monitored(SHUFFLED)
    with pytest.raises(BadInput, match="would not be that shot"):
        run(circuit, seed=3, trajectory=number, **options)
    assert run(circuit, seed=3, **options).trajectory_count == 1


@pytest.mark.parametrize("line", [IN_ORDER, SHUFFLED])
@pytest.mark.parametrize(
    ("of_shots", "of_one"),
    [
        ({"every_layers": 2}, {}),
        ({"every_layers": 4}, {"every_layers": 2}),
        ({}, {"every_layers": 6}),
        ({"every_layers": 2}, {"stop_below_fidelity": 0.01}),
    ],
)
def test_without_barriers_too_a_series_changes_no_shot(line, of_shots, of_one):
    assert_is_that_shot(monitored(line, has_barriers=False), of_shots, of_one)


@pytest.mark.parametrize("shots", [1, 4])
def test_a_series_that_would_change_the_shots_is_refused(shots):
    """A barrier after each gate of this circuit would square its swaps, so it gets none."""
    star = QuantumCircuit(6)
    star.h(0), star.reset(0), star.h(0)
    star.cx(0, range(1, 6))
    with pytest.raises(BadInput, match="would not be that shot"):
        run(star, shots=shots, every_layers=1)


def test_a_cluster_that_compiles_the_file_refuses_it_too(server, tmp_path):
    where = {"BONDCHAIN_SERVER": server["server"], "BONDCHAIN_TOKEN": server["token"]}
    options = "--max-bond", 16, "--entropies", "--trajectory", 0
    done = command("submit", as_file(monitored(SHUFFLED), tmp_path), *options, env=where)
    assert done.returncode and "would not be that shot" in done.stderr


def test_a_list_of_trajectories_that_would_not_be_those_shots_is_refused_here_and_on_a_cluster(
    server, tmp_path
):
    files = [as_file(monitored(SHUFFLED), tmp_path)] * 2
    with pytest.raises(BadInput, match="would not be that shot"):
        run(files, seed=3, trajectory=0, entropies=True)
    where = {"BONDCHAIN_SERVER": server["server"], "BONDCHAIN_TOKEN": server["token"]}
    done = command("submit", *files, "--max-bond", 16, "--entropies", "--trajectory", 0, env=where)
    assert done.returncode and "would not be that shot" in done.stderr
    assert len(run(files, seed=3, trajectory=0, **server).members) == 2


def test_a_pipe_is_refused_before_it_is_sent(server):
    where = os.environ | {"BONDCHAIN_SERVER": server["server"], "BONDCHAIN_TOKEN": server["token"]}
    words, text = [BONDCHAIN, "submit", "/dev/stdin", "--max-bond", "4"], qasm2.dumps(coins(2))
    done = subprocess.run(words, input=text, env=where, capture_output=True, text=True)
    assert done.returncode == 2 and "not a regular file" in done.stderr


def test_a_trajectory_with_no_number_says_if_it_is_not_shot_0():
    assert "--keep-order" in run(monitored(SHUFFLED), entropies=True).warnings[-1]
    assert not run(monitored(SHUFFLED), shots=2, entropies=True).warnings
    assert not run(monitored(IN_ORDER), shots=1, entropies=True).warnings


def test_with_the_order_kept_in_both_a_shot_has_entropies():
    assert_is_that_shot(monitored(SHUFFLED), {"keep_order": True}, {"keep_order": True, "entropies": True})


@pytest.mark.parametrize("more", [{}, {"at_barriers": True}])
def test_a_trajectory_is_that_shot_also_of_a_job_that_reads_more(more):
    assert_is_that_shot(monitored(SHUFFLED), {"entropies": True} | more, {})


def test_entropies_change_no_shots_that_are_truncated_or_that_run_on_a_cluster(server):
    def shots(**options):
        return bondchain.run(monitored(SHUFFLED), 4, shots=20, seed=3, progress=False, **options)

    plain, here, there = shots(), shots(entropies=True), shots(entropies=True, **server)
    for result in here, there:
        assert (result.plain_samples, result.observables) == (plain.plain_samples, plain.observables)
    assert here.plain_entropies == there.plain_entropies


def entropies_at_barriers(circuit, outcomes):
    """Of the trajectory in which the measurements have these outcomes, from a state vector."""
    state, found = Statevector.from_int(0, 2**circuit.num_qubits), []
    for each in circuit.data:
        qubits = [circuit.find_bit(qubit).index for qubit in each.qubits]
        if each.name == "measure":
            projector = np.diag(np.eye(2)[outcomes[circuit.find_bit(each.clbits[0]).index]])
            state = state.evolve(Operator(projector), qubits)
            state /= np.linalg.norm(state.data)
        elif each.name == "barrier":
            cuts = range(1, circuit.num_qubits)
            found.append([entropy(partial_trace(state, range(cut))) for cut in cuts])
        else:
            state = state.evolve(each.operation, qubits)
    return found


def hopping(line):
    """It conserves a charge, in the basis of X."""
    circuit = QuantumCircuit(8, 6)
    circuit.x(line[::2]), circuit.h(range(8))
    for step in range(6):
        for left in 0, 2, 4, 6, 1, 3, 5:
            circuit.ryy(0.7, line[left], line[left + 1]), circuit.rzz(0.7, line[left], line[left + 1])
        circuit.h(line[3]), circuit.measure(line[3], step), circuit.h(line[3])
        circuit.barrier()
    return circuit


@pytest.mark.parametrize("is_watched", [False, True])
@pytest.mark.parametrize("circuit", [monitored(SHUFFLED), hopping(SHUFFLED)])
def test_their_entropies_are_those_of_the_users_cuts(circuit, is_watched, monkeypatch):
    monkeypatch.setattr("bondchain.frontend.execution.UNWATCHED_S", 0 if is_watched else math.inf)
    result = run(circuit, shots=3, seed=3, entropies=True, at_barriers=True)
    exact = np.mean([entropies_at_barriers(circuit, bits) for bits in result.classical_bits.astype(int)], 0)
    assert result.qubit_order and np.allclose(result.series.entropies, exact, atol=1e-7)


def distant_pairs():
    circuit = QuantumCircuit(12, 1)
    circuit.h(range(6)), circuit.cx(range(6), range(6, 12))
    circuit.measure(0, 0), circuit.x(0)
    return circuit


def test_a_cap_that_is_too_small_for_the_users_cuts_shows_in_the_fidelity():
    ruined, whole = (
        bondchain.run(distant_pairs(), cap, shots=2, entropies=True, progress=False) for cap in (8, 32)
    )
    assert ruined.fidelity_pessimistic < 0.5 and ruined.warnings and max(ruined.bond_dimensions) == 8
    assert max(whole.entropies) == pytest.approx(5) and not whole.warnings


def test_such_shots_are_never_spread_over_nodes(monkeypatch, tmp_path):
    monkeypatch.setattr("bondchain.results.members.LARGE_SHOT_FROM_S", 0)
    for request in Request(shots=2), Request(shots=2, entropies=True):
        compile_circuit(distant_pairs(), tmp_path / "program", CompileOptions.to_read(request))
        listed = list_shots(tmp_path / "program", request, Truncation(32), has_start=False)
        assert listed.members[0].is_large != request.entropies
    with pytest.raises(BadInput, match=r"too large for one node(.|\n)*--keep-order"):
        Reader(Program(io.BytesIO((tmp_path / "program").read_bytes())), one_shot(request, 1))


def rounds(kind, idle_count=0):
    """Ten qubits outgrow a cap of 2, while the last three give three bits known values in each round."""
    rng, circuit = np.random.default_rng(0), QuantumCircuit(13, 3)
    circuit.x(12)
    for number in range(40):
        for left in range(number % 2, 9, 2) if number >= idle_count else ():
            circuit.rxx(rng.uniform(0.2, 0.4), left, left + 1), circuit.ry(0.9, left)
        circuit.x(10)
        circuit.measure([10, 12], [0, 2] if number == 0 else [0, 1])
        circuit.z([10, 12])
        if kind == "cleared" and number % 2:
            circuit.store(circuit.clbits[1], False)
        circuit.barrier()
    circuit.measure(11, 2)  # It is final, and comes too late for a run that stops early.
    return circuit


@pytest.mark.parametrize("kind", ["measured", "cleared"])
def test_after_an_early_stop_each_bit_has_the_value_that_it_was_last_given(kind):
    stops = set()
    for idle_count, fidelity in (0, 0.999), (1, 0.999), (0, 0.5), (3, 0.5):
        result = bondchain.run(
            rounds(kind, idle_count), 2, shots=1, stop_below_fidelity=fidelity, progress=False
        )
        stops.add(done := int(re.search(r"at barrier (\d+)", result.warnings[-1])[1]))
        is_cleared = done == 1 or (kind == "cleared" and done % 2 == 0)
        assert result.classical_bits.tolist() == [[done % 2, not is_cleared, 1]]
    assert {done % 2 for done in stops} == {0, 1}


def test_a_run_that_may_stop_but_does_not_has_the_last_values():
    found = run(rounds("measured"), shots=1, stop_below_fidelity=1e-300)
    assert found.classical_bits.tolist() == [[0, 1, 0]]


@pytest.mark.parametrize("is_before_the_barrier", [False, True])
def test_a_final_measurement_beside_the_barrier_of_a_stop_counts_on_its_own_side(is_before_the_barrier):
    circuit = QuantumCircuit(4, 1)
    circuit.x(3)
    circuit.measure(2, 0)
    circuit.z(2)
    circuit.ry(1.0, 0)
    circuit.cx(0, 1)  # A cap of 1 cuts this.
    if is_before_the_barrier:
        circuit.measure(3, 0)
    circuit.barrier()
    if not is_before_the_barrier:
        circuit.measure(3, 0)
    circuit.cx(0, 1)
    options = {"shots": 1, "at_barriers": True, "stop_below_fidelity": 0.99}
    result = bondchain.run(circuit, 1, progress=False, **options)
    assert "stopped at barrier 1" in result.warnings[-1]
    assert result.classical_bits.tolist() == [[is_before_the_barrier]]


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_under_a_threshold_leaving_out_idle_qubits_changes_no_shot():
    circuit, rng = QuantumCircuit(127, 1), np.random.default_rng(1)
    for layer in range(60):
        for qubit in range(12):
            circuit.ry(rng.uniform(0, 3), qubit), circuit.rz(rng.uniform(0, 3), qubit)
        circuit.rzz(0.5, range(layer % 2, 11, 2), range(layer % 2 + 1, 12, 2))
        if layer == 2:
            circuit.measure(0, 0), circuit.reset(0)
    both, *alone = (
        bondchain.run(circuit, None, "Z5", threshold=1e-5, seed=3, progress=False, **options)
        for options in ({"shots": 2}, {"shots": 1, "trajectory": 0}, {"shots": 1, "trajectory": 1})
    )
    assert both.counts.single_precision_gates == sum(each.counts.single_precision_gates for each in alone) > 0
    assert both.values == pytest.approx(np.mean([each.values for each in alone]), abs=1e-14)
