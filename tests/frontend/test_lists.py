"""A list of circuits is one job, wherever it runs, and each member has the bits that it would have alone."""

import io
import json

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit import Parameter

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.mps.gate import Truncation
from bondchain.primitives import Estimator
from bondchain.readout.request import Request
from bondchain.results import members
from bondchain.results.members import ListedCircuit, write_list
from bondchain.results.result import Counts, Origin, Timing
from bondchain.schemas.submission import Submission
from tests.circuits import brickwork, ghz
from tests.command import bondchain as command
from tests.command import shared_cluster

CIRCUITS = [brickwork(4 + seed % 5, 6, seed) for seed in range(12)]
WIDE = brickwork(18, 120, 0)  # At a cap of 128, the cost model gives it over a second.


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


def bits(result):
    ladder = tuple(map(bits, result.ladder))
    return replace(result, timing=Timing(), counts=Counts(), origin=Origin(), timeline=(), ladder=ladder)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "options", [{"shots": 9, "seed": 4, "every_layers": 2}, {"error_bars": True}, {"tolerance": 0.01}]
)
def test_each_member_has_the_result_that_it_would_have_alone(options, server):
    alone = [bits(bondchain.run(circuit, 4, **options)) for circuit in CIRCUITS]
    for where in {}, server:
        assert list(map(bits, bondchain.run(CIRCUITS, 4, **options, **where))) == alone


def test_members_that_are_given_no_seed_draw_their_own_samples():
    first, second = bondchain.run([ghz(3)] * 2, 2, shots=200)
    assert first.plain_samples != second.plain_samples


def test_the_result_stacks_its_members_and_tells_of_the_worst(tmp_path):
    with pytest.warns(UserWarning, match="Member 1: "):
        result = bondchain.run([ghz(2), brickwork(12, 20, 0)], 2)
    assert result.values.shape == (2, 12) and np.isnan(result.values[0, 2:]).all()
    assert result.truncation_error == result[1].truncation_error > 0
    result.save(tmp_path / "out.json")
    assert bondchain.load(tmp_path / "out.json") == result


@pytest.mark.filterwarnings("ignore")
def test_a_large_member_is_an_ordinary_run_of_the_same_job(tmp_path):
    circuits = [CIRCUITS[0], WIDE, CIRCUITS[1]]
    result = bondchain.run(circuits, 128, "Z0", nodes=2, dir=tmp_path)
    assert list(map(bits, result)) == [bits(bondchain.run(circuit, 128, "Z0")) for circuit in circuits]
    history = list(map(json.loads, command("history", "--dir", tmp_path, check=True).stdout.splitlines()))
    assert {event["member"] for event in history if event["event"] == "layout"} == {1}
    command("verify", "--dir", tmp_path, check=True)


def test_large_members_with_error_bars_are_refused_but_the_estimator_runs_them_in_turn(monkeypatch):
    monkeypatch.setattr(members, "LARGE_FROM_S", 0.0)
    with pytest.raises(BadInput, match="run it by itself"):
        bondchain.run(CIRCUITS, 4, error_bars=True)
    results = Estimator(4, error_bars=True).run([(ghz(2), "ZZ"), (ghz(2), "YY")]).result()
    assert [each.data.evs for each in results] == pytest.approx([1, -1])


def test_a_cluster_believes_nothing_that_a_user_says_of_a_list(server, tmp_path):
    client, path = Client.from_environment(**server), tmp_path / "list"
    source = qasm2.dumps(ghz(3)).encode()

    def submit(key, *sources, shots=0, **claims):
        listed = write_list(
            file := io.BytesIO(),
            [ListedCircuit("c", Request(shots=shots), None, data) for data in sources],
            None,
        )
        path.write_bytes(file.getvalue())
        listed = replace(listed, members=tuple(replace(each, **claims) for each in listed.members))
        return client.submit(
            path, Submission(key, "list", Truncation(2), freshly_compiled=True), members=listed
        )

    for claims in {"size_bytes": 2**40}, {"request": 1}:
        with pytest.raises(BadInput, match="does not match"):
            submit("bad", source, **claims)
    with pytest.raises(BadInput, match="member 1"):
        submit("bad", source, b'OPENQASM 2.0; include "/etc/passwd";')
    with pytest.raises(BadInput, match="too large together"):
        submit("bad", *[source] * 4, shots=2**20)

    program = compile_job(make_job(ghz(3), 2, ()), tmp_path / "program").path.read_bytes()
    run = submit("good", source, program, is_large=True, gate_count=-5)
    assert len(client.wait(run).members) == 2 and submit("good", source, program) == run
    status = client.status(run)
    assert (status.members_done, status.member_count, status.gates_done) == (2, 2, 4)
    assert b"member_started" not in client.history(run)
    client.delete(run)


@pytest.mark.filterwarnings("ignore")
def test_the_table_of_a_list_shows_how_far_each_value_can_be_trusted():
    measured = ghz(3)
    measured.reset(0)
    assert "±" in repr(bondchain.run([measured, ghz(3)], 4, "Z1", shots=20, seed=1))
    assert "not converged" in repr(bondchain.run([brickwork(12, 30, 0)] * 2, 2, "Z5", error_bars=True))


@pytest.mark.parametrize("is_sweep", [False, True])
def test_circuits_that_are_built_again_resume_in_their_folder_under_their_new_names(is_sweep, tmp_path):
    def run():
        circuit = QuantumCircuit(2)
        circuit.rx(Parameter("t") if is_sweep else 0.3, 0)
        given = {"circuit": circuit, "parameters": [[0.3], [0.5]]} if is_sweep else {"circuit": [circuit] * 2}
        result = bondchain.run(max_bond=2, shots=20, dir=tmp_path / "run", **given)
        assert [member.origin.circuit for member in result] == [circuit.name] * 2
        return [member.plain_samples for member in result]

    assert run() == run()


def test_every_reading_of_a_list_is_stacked():
    read = {"entropies": True, "correlations": "ZZ", "shots": 3, "amplitudes": "0101", "spectra": 1}
    read |= {"density_matrices": ["3 1", range(2)], "charge_distributions": [(0, 2), [3], range(1, 4)]}
    result = bondchain.run([brickwork(4, 6, seed) for seed in range(2)], 4, **read)
    for reading, shape in [
        (lambda each: each.entropies, (3,)),
        (lambda each: each.correlations["ZZ"], (4, 4)),
        (lambda each: each.samples, (3, 4)),
        (lambda each: each.amplitudes, (1,)),
        (lambda each: each.spectra[1], (4,)),
        (lambda each: each.density_matrices["3 1"], (4, 4)),
        (lambda each: each.density_matrices[range(2)], (4, 4)),
        (lambda each: each.charge_distributions[0, 2], (3,)),
        (lambda each: each.charge_distributions[3,], (2,)),
        (lambda each: each.charge_distributions[range(1, 4)], (4,)),
    ]:
        assert reading(result).shape == (2, *shape)
        assert np.array_equal(reading(result)[1], reading(result[1]))


def test_shots_from_a_start_state_are_grouped_so_that_they_can_share_trajectories(tmp_path):
    circuit = QuantumCircuit(6, 1)
    circuit.measure(2, 0)
    circuit.compose(brickwork(6, 6, 0), inplace=True)
    job = make_job(circuit, 8, (), start_state=np.ones((6, 1, 2, 1)), shots=4096, seed=1)
    groups = compile_job(job, tmp_path / "program").listed.members
    assert len(groups) <= 2 and groups[0].common_count == 2
