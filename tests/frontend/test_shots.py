"""The shots of a dynamic circuit are one job, with the same bits wherever it runs and however it is cut."""

import json
from collections import Counter

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.quantum_info import DensityMatrix, SparsePauliOp
from qiskit_aer.noise import amplitude_damping_error

import bondchain
from bondchain.errors import BadInput
from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.primitives import Backend, Estimator, Sampler
from bondchain.results import members
from bondchain.results.members import ListOutline
from tests.circuits import brickwork, ghz
from tests.command import bondchain as command
from tests.command import shared_cluster
from tests.frontend.test_lists import bits
from tests.mps.dynamic.chains import CX, ONE, Chain, H, random_chain

EVERYTHING = {"correlations": "ZX", "entropies": True, "at_barriers": True, "seed": 3}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


def saved(chain, path, barrier_layers=()):
    path.write_bytes(chain.to_bytes(barrier_layers))
    return path


@pytest.fixture
def program(tmp_path):
    """Its first barrier comes before its first draw."""
    return saved(random_chain(1, 5, 6), tmp_path / "program", (1, 14))


def reference(tmp_path, *arguments):
    command("reference", *arguments, "--out", tmp_path / "out.json", check=True)
    return bondchain.load(tmp_path / "out.json")


def test_values_are_the_means_of_the_shots_run_one_by_one(program):
    result = bondchain.run(program, 4, shots=21, **EVERYTHING)
    alone = [bondchain.run(program, 4, shots=1, trajectory=number, **EVERYTHING) for number in range(21)]
    off_diagonal, has_drawn = 4 - 4 * np.eye(5), np.array([0, 1, 1])[:, None]
    for mean, error, unseen in [
        (lambda r: r.values, result.errors, 4),
        (lambda r: r.entropies, result.entropy_standard_errors, 1),
        (lambda r: r.correlations["ZX"], result.correlation_standard_errors["ZX"], off_diagonal),
        (lambda r: r.series.values, result.series.errors, 4 * has_drawn),
        (lambda r: r.series.entropies, result.series.entropy_standard_errors, has_drawn),
        (
            lambda r: r.series.correlations["ZX"],
            result.series.correlation_standard_errors["ZX"],
            has_drawn[:, None] * off_diagonal,
        ),
    ]:
        each = np.array(list(map(mean, alone)))
        assert mean(result) == pytest.approx(each.mean(axis=0), abs=1e-12)
        variance = each.var(axis=0, ddof=1)
        assert (
            error == pytest.approx(np.sqrt((variance + unseen / 20) / 21), abs=1e-12)
            and variance.max() > 2e-3
        )
    assert result.plain_samples == [shot.plain_samples[0] for shot in alone]
    assert np.array_equal(result.classical_bits, np.concatenate([shot.classical_bits for shot in alone]))
    assert result.outcomes == sum((Counter(shot.outcomes) for shot in alone), Counter())
    assert np.array_equal(result.bond_dimensions, np.max([shot.bond_dimensions for shot in alone], axis=0))
    assert result.trajectory_count == 21 and "means over 21 trajectories" in repr(result)


@pytest.mark.filterwarnings("ignore")
def test_no_bit_depends_on_the_groups_or_on_where_they_run(program, tmp_path, server, monkeypatch):
    options = "--correlations", "ZX", "--entropies", "--at-barriers", "--seed", 3, "--shots", 45
    expected = bits(reference(tmp_path, program, "--max-bond", 3, *options))
    assert bits(bondchain.run(program, 3, shots=45, **EVERYTHING, **server)) == expected
    for size in 1, 4, 64:
        monkeypatch.setattr(members, "_group_size", lambda *_, size=size: size)
        assert bits(bondchain.run(program, 3, shots=45, **EVERYTHING)) == expected


def test_the_final_samples_of_two_shots_are_independent_and_agree_with_what_was_measured(tmp_path):
    chain = Chain(4)
    for bond, matrix in (0, CX @ np.kron(H, ONE)), (2, np.kron(H, ONE)):
        chain.gate(bond, matrix)
    chain.channels([0])
    result = bondchain.run(saved(chain, tmp_path / "bell"), 2, shots=200, seed=0)
    assert np.array_equal(result.samples[:, 1], result.classical_bits[:, 0])
    assert all(30 < count < 70 for count in Counter(result.plain_samples).values())


@pytest.mark.filterwarnings("ignore")
def test_a_list_has_a_result_for_each_circuit(program, tmp_path, server):
    circuits = [program, ghz(3), saved(random_chain(2, 4, 3), tmp_path / "other"), program]
    alone = [bits(bondchain.run(circuit, 4, shots=40, seed=1)) for circuit in circuits]
    # A member names the arithmetic of its gates. That of the means over shots is named by its list.
    as_members = [replace(each, arithmetic=alone[1].arithmetic) for each in alone]
    for where in {}, server:
        together = bondchain.run(circuits, 4, shots=40, seed=1, **where)
        assert list(map(bits, together)) == as_members and together.arithmetic == alone[0].arithmetic


@pytest.mark.filterwarnings("ignore")
def test_shots_start_from_a_saved_state(program, tmp_path, server):
    bondchain.run(brickwork(5, 4, 0), 4, save_state=(state := tmp_path / "state"))
    expected = reference(
        tmp_path, program, "--max-bond", 4, "--shots", 20, "--seed", 1, "--start-state", state
    )
    assert expected.state_digest != bondchain.run(program, 4, shots=20, seed=1).state_digest
    for where in {}, server:
        assert bits(bondchain.run(program, 4, shots=20, seed=1, start_state=state, **where)) == bits(expected)


@pytest.mark.filterwarnings("ignore")
def test_a_large_shot_is_an_ordinary_run(tmp_path):
    program, folder = saved(random_chain(0, 18, 40), tmp_path / "wide"), tmp_path / "run"
    result = bondchain.run(program, 128, shots=2, seed=1, nodes=2, dir=folder)
    assert bits(result) == bits(reference(tmp_path, program, "--max-bond", 128, "--shots", 2, "--seed", 1))
    history = list(map(json.loads, command("history", "--dir", folder, check=True).stdout.splitlines()))
    assert {event["member"] for event in history if event["event"] == "layout"} == {0, 1}
    command("verify", "--dir", folder, check=True)


def members_of(program, max_bond, **options):
    return compile_job(make_job(program, max_bond, (), **options), program.with_name("compiled")).listed


def test_a_million_shots_are_few_members(program):
    listed = members_of(program, 4, shots=10**6)
    assert sum(member.shot_count for member in listed.members) == 10**6
    assert 500 < len(listed.members) < 10_000 and len(msgpack.encode(ListOutline.of(listed))) < 200


def test_a_cap_that_the_bonds_stay_far_below_does_not_make_shots_large(tmp_path):
    chain = Chain(40)
    for _ in range(10):
        for bond in range(0, 39, 2):
            chain.gate(bond, CX @ np.kron(H, ONE))
        chain.channels(range(40))
    listed = members_of(saved(chain, tmp_path / "program"), 4096, shots=8)
    assert not any(member.is_large or member.memory_bytes > 2**20 for member in listed.members)


def test_without_shots_the_result_is_one_trajectory_and_says_so(program):
    with pytest.warns(UserWarning, match="one trajectory"):
        result = bondchain.run(program, 4, amplitudes="00000")
    assert result.trajectory_count == 1 and np.isnan(result.errors).all()


@pytest.mark.parametrize(
    ("options", "fix"),
    [
        ({"error_bars": True}, "compare the means"),
        ({"tolerance": 0.1}, "compare the means"),
        ({"amplitudes": "00000"}, "`trajectory=K`"),
        ({"spectra": 1}, "`trajectory=K`"),
        ({"save_state": "state"}, "`trajectory=K`"),
        ({"trajectory": 1}, "`shots=1`"),
    ],
)
def test_what_a_mixture_does_not_have_is_refused(program, options, fix, monkeypatch):
    monkeypatch.chdir(program.parent)
    with pytest.raises(BadInput, match=fix):
        bondchain.run(program, 4, shots=2, **options)


def test_the_primitives_and_the_backend_agree_with_the_density_matrix():
    circuit, observable = QuantumCircuit(3), SparsePauliOp(["IZZ", "XII"], [1, 0.5])
    circuit.ry(1.0, [0, 2])
    circuit.cx([0, 2], [1, 0])
    circuit.append(amplitude_damping_error(0.3).to_quantumchannel().to_instruction(), [1])
    circuit.reset(0)
    exact = DensityMatrix(circuit)
    estimator = Estimator(4, seed=1)
    found, unitary = estimator.run([(circuit, observable), (ghz(3), "XXX")], precision=0.05).result()
    assert found.metadata["shots"] == 400 and 0.01 < found.data.stds < 0.05
    assert found.data.evs == pytest.approx(exact.expectation_value(observable).real, abs=4 * found.data.stds)
    assert unitary.data.evs == pytest.approx(1) and "shots" not in unitary.metadata

    circuit.measure_all()
    counts = Sampler(4, seed=1).run([circuit], shots=800).result()[0].data.meas.get_counts()
    assert counts == Backend(4).run(circuit, shots=800, seed_simulator=1).result().get_counts()
    for outcome, chance in exact.probabilities_dict().items():
        assert counts.get(outcome, 0) == pytest.approx(800 * chance, abs=4 * (800 * chance) ** 0.5)


def test_shots_that_all_agree_do_not_claim_an_error_of_0():
    """None of them sees the qubit decay, and each then has half the true change."""
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.barrier()
    circuit.append(amplitude_damping_error(0.002), [0])
    result = bondchain.run(
        circuit, 2, ["Z0", "3 Z0", "I"], shots=50, seed=1, correlations="ZZ", at_barriers=True
    )
    assert result.values[0] == pytest.approx(0.001, rel=0.01)
    assert result.errors == pytest.approx([2 / 50, 6 / 50, 0], rel=0.02)
    assert result.correlation_standard_errors["ZZ"][0] == pytest.approx([0, 2 / 50], rel=0.02)
    assert not result.series.errors[0].any() and np.array_equal(result.series.errors[1], result.errors)


def test_weights_whose_squares_would_overflow_are_refused(program):
    with pytest.raises(BadInput, match="weights that are too large"):
        bondchain.run(program, 4, "1e200 Z0", shots=5)
    assert np.isfinite(bondchain.run(program, 4, "9e99 Z0", shots=5).errors).all()
