"""A ladder or a job of shots is ended with what it has, and one that is done gets more, under its own key."""

import json

import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit_aer.noise import NoiseModel, depolarizing_error

import bondchain as package
from bondchain.client import Client
from bondchain.errors import Conflict, RunFailed
from tests.command import bondchain, shared_cluster
from tests.faults.cluster import wait_for

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
COMPARED = "observables", "error_bars", "standard_errors", "state_digest", "samples", "outcomes"


def kicks(qubit_count, step_count):
    circuit = QuantumCircuit(qubit_count)
    for _ in range(step_count):
        circuit.rx(1.2, range(qubit_count))
        circuit.rz(0.3, range(qubit_count))
        for first in 0, 1:
            circuit.rzz(1.1, range(first, qubit_count - 1, 2), range(first + 1, qubit_count, 2))
        circuit.barrier()
    return circuit


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder, model = tmp_path_factory.mktemp("inputs"), NoiseModel()
    qasm2.dump(kicks(40, 24), folder / "wide.qasm")  # A cap of 4,096 would take hours.
    qasm2.dump(kicks(8, 4), folder / "small.qasm")
    model.add_all_qubit_quantum_error(depolarizing_error(0.05, 2), "rzz")
    (folder / "noise.json").write_text(json.dumps(model.to_dict(serializable=True)))
    return folder


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster") / "own"
    with shared_cluster(folder, nodes=2) as access, pytest.MonkeyPatch.context() as patch:
        for name, value in access.items():
            patch.setenv(f"BONDCHAIN_{name.upper()}", value)
        yield Client.from_environment()


def submit(*words):
    return bondchain("submit", *words, "--observe", "Z3", check=True).stdout.strip()


def assert_is_as_if_asked(result, circuit, max_bond, **options):
    expected = package.run(circuit, max_bond, "Z3", threads=1, progress=False, **options)
    found, wanted = (json.loads(each.to_json()) for each in (result, expected))
    assert [found.get(name) for name in COMPARED] == [wanted.get(name) for name in COMPARED]


def test_a_ladder_ends_with_its_finished_caps_and_can_then_get_others(files, client):
    job = files / "wide.qasm", "--at-barriers", "--key", "ladder", "--max-bond"
    run = submit(*job, "4,8,4096")
    wait_for("two caps", lambda: len(client.status(run).climb.rungs) == 2)
    assert client.outcome(client.status(run)) is None  # It now waits for all three caps.
    assert f"`bondchain accept {run}`" in bondchain("submit", *job, "4,8,16", "--observe", "Z3").stderr
    for _ in range(2):
        assert "ends with the caps 4,8." in bondchain("accept", run, check=True).stderr
    assert_is_as_if_asked(client.wait(run), job[0], [4, 8], at_barriers=True)
    assert submit(*job, "4,8,16") == run
    assert_is_as_if_asked(client.wait(run), job[0], [4, 8, 16], at_barriers=True)


def test_a_ladder_with_a_threshold_keeps_the_caps_that_have_finished_since_it_was_accepted(files, client):
    job = files / "wide.qasm", "--threshold", 1e-30, "--key", "threshold", "--max-bond"
    for caps in [4, 8], [4, 6, 8], [4, 6, 8, 12]:
        run = submit(*job, ",".join(map(str, [*caps, 4096])))
        wait_for("those caps", lambda run=run, own=caps: client.status(run).climb.whole_rungs == own)
        bondchain("accept", run, check=True)
        assert [rung.max_bond for rung in client.wait(run).rungs] == caps


def test_a_plain_run_becomes_a_ladder_and_keeps_its_result_if_that_is_cancelled(files, client, tmp_path):
    job = files / "wide.qasm", "--keep-state", "--key", "plain", "--max-bond"
    plain = client.wait(run := submit(*job, "8"))
    for command in "cancel", "accept":
        assert submit(*job, "8,4096") == run
        bondchain(command, run, check=True)
        result = client.wait(run)
        assert (result.state_digest, result.observables) == (plain.state_digest, plain.observables)
        bondchain("result", run, "--save-state", tmp_path / command, check=True)
    assert submit(*job, "8,16") == run
    assert_is_as_if_asked(client.wait(run), job[0], [8, 16])


def test_shots_are_added_stopped_and_cancelled(files, client):
    job = files / "small.qasm", "--noise", files / "noise.json", "--max-bond", 4, "--key", "shots", "--shots"
    seed = client.wait(run := submit(*job, 7)).seed
    options = {"noise_model": files / "noise.json", "seed": seed}
    assert submit(*job, 50) == run
    assert_is_as_if_asked(client.wait(run), job[0], 4, shots=50, **options)

    assert submit(*job, 500_000) == run and client.outcome(client.status(run)) is None
    assert "brings back its finished result" in bondchain("submit", *job, 7, "--observe", "Z3").stderr
    bondchain("cancel", run, check=True)
    with pytest.raises(RunFailed, match="has only its earlier result"):
        client.wait(run)
    assert client.result(run).trajectory_count == 50

    assert submit(*job, 20_000) == run and client.outcome(client.status(run)) is None

    def has_more():
        return client.result(run, partial=True).trajectory_count > 50

    wait_for("further shots", has_more)
    said, result = bondchain("accept", run, check=True).stderr, client.wait(run)
    assert 50 < result.trajectory_count < 20_000 and f"{result.trajectory_count:,} shots" in said
    assert_is_as_if_asked(result, job[0], 4, shots=result.trajectory_count, **options)


def test_a_cancelled_job_says_how_to_read_what_it_has(files, client):
    bondchain("cancel", run := submit(files / "wide.qasm", "--max-bond", "4,4096"), check=True)
    assert f"`bondchain result {run} --partial`" in bondchain("result", run).stderr
    assert "has ended" in bondchain("accept", run).stderr


def test_a_folder_takes_more_shots_and_error_bars(files, tmp_path):
    def run(max_bond, folder, **options):
        circuit, where = files / "small.qasm", {"dir": tmp_path / folder, "nodes": 1}
        return package.run(circuit, max_bond, "Z3", progress=False, **where, **options)

    noisy = {"noise_model": files / "noise.json", "seed": 1}
    run(4, "shots", shots=10, **noisy)
    assert_is_as_if_asked(run(4, "shots", shots=21, **noisy), files / "small.qasm", 4, shots=21, **noisy)
    with pytest.raises(Conflict, match="It has 21 shots"):
        run(4, "shots", shots=10, **noisy)
    run(4, "bars")
    assert_is_as_if_asked(run(4, "bars", error_bars=True), files / "small.qasm", 4, error_bars=True)
    for folder in "shots", "bars":
        bondchain("verify", "--dir", tmp_path / folder, check=True)


@pytest.mark.parametrize("begins_plainly", [False, True])
def test_an_accepted_ladder_keeps_the_state_of_its_last_cap(files, client, tmp_path, begins_plainly):
    job = files / "wide.qasm", "--keep-state", "--key", f"state {begins_plainly}", "--max-bond"
    if begins_plainly:
        client.wait(submit(*job, "8"))
    run = submit(*job, "4,8,4096")
    wait_for("two caps", lambda: (climb := client.status(run).climb) and len(climb.rungs) == 2)
    bondchain("accept", run, check=True)
    assert_is_as_if_asked(client.wait(run), job[0], [4, 8])
    saved = bondchain("result", run, "--save-state", tmp_path / "state")
    assert saved.returncode == 0, saved.stderr
