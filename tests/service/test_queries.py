"""What can be read from a run, and done to it."""

import shutil
from functools import partial

import httpx
import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed
from bondchain.launch.one_host import read_store
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import SCALARS
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.reference.state import load_state
from bondchain.results.ladder import Ladder
from bondchain.runtime.store.store import read_ledger
from bondchain.schemas.submission import Tuning
from bondchain.service.assembling import Assembly
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.faults.scene import Traps
from tests.mps.dynamic.chains import random_chain
from tests.service.clusters import bell, one_host, submission


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("desk"), nodes=4, machines=4) as cluster:
        # A run that began before the last node had joined could leave all its shards on the leader's machine.
        machines = cluster.operator.machines
        eventually(lambda: sum(node.threads for each in machines() for node in each.nodes) == 4)
        yield cluster


def reference(circuit, max_bond, request=Request(), **options):  # noqa: B008
    compile_file(
        circuit, path := circuit.with_suffix(".program"), CompileOptions(every_layers=request.every_layers)
    )
    with path.open("rb") as file:
        return run_reference(Program(file), Truncation(max_bond), request, **options)


def test_a_final_state_comes_from_other_machines_and_starts_the_next_run(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 40, 20)
    first = client.submit(circuit, submission(16, keep_state=True, tuning=Tuning(balance=False)))
    client.wait(first)
    shards = {path.name for path in cluster.folder.glob(f"machines/*/{first}/checkpoint-*/*")}
    assert shards > {path.name for path in cluster.folder.glob(f"machines/m0/{first}/checkpoint-*/*")}
    client.save_state(first, tmp_path / "state")
    state, (_, expected) = load_state(tmp_path / "state"), reference(circuit, 16)
    assert all(np.array_equal(a.tensor, b.tensor) for a, b in zip(state, expected, strict=True))

    second = client.submit(circuit, submission(16, key="on"), start=tmp_path / "state")
    assert client.wait(second).state_digest == reference(circuit, 16, start=state)[0].state_digest
    assert client.submit(circuit, submission(16, key="on"), start=tmp_path / "state") == second
    with pytest.raises(BadInput, match="not asked to keep"):
        client.save_state(second, tmp_path / "none")

    with pytest.raises(BadInput, match=r"more qubits|40 qubits"):
        client.submit(bell(tmp_path), submission(), start=tmp_path / "state")
    shard = next((tmp_path / "state").iterdir())
    shutil.copy(shard, shard.with_stem("again"))
    with pytest.raises(BadInput, match="twice"):
        client.submit(circuit, submission(), start=tmp_path / "state")
    shard.write_bytes(shard.read_bytes()[:-100])
    with pytest.raises(BadInput, match="not a sound shard"):
        client.submit(circuit, submission(), start=tmp_path / "state")


@pytest.fixture
def held_cluster(tmp_path, monkeypatch):
    """Its runs cannot pass layer 200 until the hold is removed, however long the test is held up."""
    traps = Traps(tmp_path / "traps")
    traps.put("hold", layer=200)
    for setting in traps.launcher[1:]:
        monkeypatch.setenv(*setting.split("=", 1))
    with one_host(tmp_path / "cluster", nodes=4, machines=4) as cluster:
        yield cluster, traps


def test_a_suspended_run_gives_up_its_nodes_shows_its_series_so_far_and_ends_right(held_cluster, tmp_path):
    cluster, traps = held_cluster
    client, circuit = cluster.user().client, workload("lab", tmp_path, 24, 1200)
    request = Request(observables=("Z3",), every_layers=20)
    run = client.submit(circuit, submission(24, request=request, tuning=Tuning(run_ahead_layers=8)))
    eventually(lambda: client.status(run).point_count > 1)
    client.change(run, priority=7, suspended=True)
    held = eventually(
        lambda: (status := client.status(run)).state == "paused" and not status.nodes and status
    )
    assert held.priority == 7 and 0 < held.saved_gate_index < held.gate_count and held.largest_bond == 24
    with pytest.raises(BadInput, match="has not ended"):
        client.result(run)
    with pytest.raises(BadInput, match="cancel it first"):
        client.delete(run)
    so_far, frames = client.result(run, partial=True).series.plain_observables["Z3"], client.timeline(run)

    traps.remove("hold")
    client.change(run, suspended=False)
    result, (expected, _) = client.wait(run), reference(circuit, 24, request)
    assert (result.state_digest, result.series) == (expected.state_digest, expected.series)
    assert 1 < len(so_far) < 61 and so_far == expected.series.plain_observables["Z3"][: len(so_far)]
    assert frames[0] == client.timeline(run)[0] and client.timeline(run)[-1].gates_done == held.gate_count
    assert client.status(run).truncation_error == pytest.approx(expected.truncation_error)


def test_the_shots_so_far_are_a_smaller_job_with_the_same_seed(cluster, tmp_path):
    (program := tmp_path / "program").write_bytes(random_chain(0, 10, 30).to_bytes())
    client = cluster.user().client
    run = client.submit(program, submission(16, request=Request(shots=20_000, seed=1)))
    eventually(lambda: b'"first":0,' in client.history(run))
    client.cancel(run)
    so_far = client.result(run, partial=True)
    assert 0 < so_far.trajectory_count < 20_000
    saved = client.status(run)
    assert so_far.trajectory_count <= saved.shots_done < saved.shot_count == 20_000
    fewer = Request(shots=so_far.trajectory_count, seed=1)
    expected = client.wait(client.submit(program, submission(16, request=fewer)))
    assert (so_far.plain_samples, so_far.observables) == (expected.plain_samples, expected.observables)


@pytest.mark.parametrize("shot_count", [2, 1001])
def test_the_status_of_shots_counts_them_and_not_their_groups(cluster, tmp_path, shot_count):
    (program := tmp_path / "program").write_bytes(random_chain(0, 4, 4).to_bytes())
    client = cluster.user().client
    client.wait(run := client.submit(program, submission(4, request=Request(shots=shot_count, seed=1))))
    status = client.status(run)
    assert status.member_count < shot_count
    assert status.saved_members == f"{shot_count:,} of {shot_count:,} shots"


def test_large_shots_have_a_start_and_a_result_after_the_first_of_them(cluster, tmp_path):
    (program := tmp_path / "program").write_bytes(random_chain(0, 18, 40).to_bytes())
    client = cluster.user().client
    run = client.submit(program, submission(128, request=Request(shots=2, seed=1)))
    whole, status = client.wait(run), client.status(run)
    assert status.submitted_at <= status.started_at <= status.ended_at

    # No real cluster can be held at this moment, so the ledger is put back to it.
    ledger = read_ledger(partial(read_store, cluster.folder))
    second = ledger.runs[ledger.job(run).runs[1]]
    ledger.runs[second.id] = replace(second, phase="active")
    so_far = Assembly(ledger, run).result(
        lambda name: next(cluster.folder.glob(f"machines/*/{name}")).open("rb")
    )
    assert so_far.trajectory_count == 1 and so_far.plain_samples == whole.plain_samples[:1]


def test_a_cancelled_run_stays_cancelled_and_can_be_deleted(cluster, tmp_path):
    client = cluster.user().client
    run = client.submit(workload("lab", tmp_path, 30, 4000), submission(64))
    client.cancel(run)
    client.cancel(run)
    with pytest.raises(RunFailed, match="cancelled"):
        client.wait(run)
    with pytest.raises(BadInput, match="has ended"):
        client.change(run, suspended=False)
    client.delete(run)
    with pytest.raises(BadInput, match="no run"):
        client.delete(run)


def test_the_list_holds_the_runs_that_have_ended_last_in_the_order_of_their_ids(cluster, tmp_path):
    client = cluster.user().client
    long_run = client.submit(workload("lab", tmp_path, 30, 40_000), submission(64))
    client.change(long_run, suspended=True)
    runs = []
    for _ in range(12):
        runs.append(client.submit(bell(tmp_path), submission()))
        client.wait(runs[-1])
    assert [each.id for each in client.runs(limit=11)] == [long_run, *runs[1:]]
    client.cancel(long_run)
    assert [each.id for each in client.runs(limit=11)] == [long_run, *runs[2:]]


def test_the_list_is_the_same_when_repeated_and_forgets_a_deleted_run(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 8, 12)
    client.wait(run := client.submit(circuit, submission(key="listed")))
    [first] = client.runs()
    assert client.runs() == [first] and first.state == "done"
    client.delete(run)
    assert client.runs() == []
    client.wait(again := client.submit(circuit, submission(key="listed")))
    assert [(each.id, each.ended_at) for each in client.runs()] == [(again, client.status(again).ended_at)]


def climb(*caps: int):
    return submission(caps[-1], key="ladder", keep_state=True, ladder=Ladder(caps))


def test_a_cancelled_extension_leaves_the_result_and_is_an_error_to_whoever_asked_for_it(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 30, 200)
    before = client.wait(run := client.submit(circuit, climb(2, 4)))
    client.submit(circuit, climb(2, 4, 1024))
    for _ in range(2):  # A call may be repeated.
        client.cancel(run)
    with pytest.raises(RunFailed, match="its extension was cancelled"):
        client.wait(run)
    after = client.wait(client.submit(circuit, climb(2, 4)))
    assert replace(after, counts=before.counts, ladder=()) == replace(before, ladder=())
    client.save_state(run, tmp_path / "state", of=before)


def test_a_result_is_not_paired_with_the_state_of_a_later_rung(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 10, 12)
    before = client.wait(run := client.submit(circuit, climb(2, 4)))
    client.wait(client.submit(circuit, climb(2, 4, 16)))
    with pytest.raises(BadInput, match="extended meanwhile"):
        client.save_state(run, tmp_path / "state", of=before)
    assert not (tmp_path / "state").exists()


@pytest.mark.parametrize("call", ["result", "state", "state/1"])
def test_a_run_that_is_reopened_just_as_it_is_fetched_is_waited_for(cluster, tmp_path, call):
    """As when it has lost a file. No real cluster can be held at that moment, so its answer is put in."""

    class Reopening(httpx.HTTPTransport):
        def handle_request(self, request):
            if request.url.path == f"/runs/{run}/{call}" and not refused:
                refused.append(call)
                return httpx.Response(409, json={"detail": f"run {run} has no result: it has not ended"})
            return super().handle_request(request)

    user, circuit, refused = cluster.user(), workload("lab", tmp_path, 40, 20), []
    run = user.client.submit(circuit, submission(16, keep_state=True, tuning=Tuning(balance=False)))
    client = Client(cluster.urls, user.token)
    client._connection.http = httpx.Client(headers=user.http.headers, transport=Reopening())
    indices = [site.index for site in client.state(run, of=client.wait(run))]
    assert refused and sorted(indices) == list(range(40))


def test_after_an_early_stop_only_the_gates_that_ran_count_as_done(cluster, tmp_path):
    client, request = cluster.user().client, Request(stop_below_fidelity=0.5)
    result = client.wait(
        run := client.submit(workload("lab", tmp_path, 12, 400), submission(2, request=request))
    )
    assert (
        client.status(run).gates_done == client.runs()[0].gates_done == result.gate_index < result.gate_count
    )


def test_after_an_early_stop_status_and_timeline_end_with_the_results_numbers(cluster, tmp_path):
    client, request = cluster.user().client, Request(stop_below_fidelity=0.5)
    run = client.submit(workload("lab", tmp_path, 12, 400), submission(4, request=request))
    result, status = client.wait(run), client.status(run)
    assert status.truncation_error == result.truncation_error
    assert status.log_fidelity_pessimistic == result.log_fidelity_pessimistic
    assert list(status.bonds) == list(result.bond_dimensions)
    assert max(frame.gates_done for frame in client.timeline(run)) == result.gate_index


@pytest.mark.parametrize(
    ("kind", "is_of_an_earlier_version"),
    [("plain", False), ("reordered", False), ("turned", False), ("turned", True)],
)
def test_served_shards_start_a_run_only_if_they_are_the_users_state(
    cluster, tmp_path, kind, is_of_an_earlier_version
):
    step = {
        "plain": [f"u3(0.3,0.2,0.{k}) q; cx q[{k}],q[{k + 1}];" for k in range(7)],
        "reordered": ["u3(0.3,0.2,0.9) q;", *(f"cx q[{k}],q[{k + 4}];" for k in range(4))],
        "turned": [*(f"rzz(0.5) q[{k}],q[{k + 1}];" for k in (0, 2, 4, 6, 1, 3, 5)), "rx(0.6) q;"],
    }[kind]
    head, user = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[8];', cluster.user()
    (first := tmp_path / "first.qasm").write_text(head + "h q;" + "".join(step) * 4)
    (second := tmp_path / "second.qasm").write_text(head + "ry(0.3) q[0]; cx q[0],q[1];")
    result = user.client.wait(run := user.client.submit(first, submission(64, keep_state=True)))
    assert (bool(result.qubit_order), bool(result.final_axes)) == (kind == "reordered", kind == "turned")
    (served := tmp_path / "served").mkdir()
    for number in range(len(user.http.get(f"/runs/{run}/state").json())):
        (served / f"{number}.npz").write_bytes(user.http.get(f"/runs/{run}/state/{number}").content)
    for shard in served.iterdir() if is_of_an_earlier_version else ():
        arrays = {name: array for name, array in np.load(shard).items() if name != "raw"}
        fields = np.dtype(SCALARS.descr[:17])  # Those of b0c0a14.
        np.savez(shard, **arrays | {"sites": arrays["sites"][list(fields.names)].astype(fields)})
    user.client.save_state(run, tmp_path / "saved")

    def go_on(state):
        return user.client.wait(user.client.submit(second, submission(64), start=state)).state_digest

    wanted = go_on(tmp_path / "saved")
    if kind == "plain":
        assert go_on(served) == wanted
        return
    for use in go_on, load_state:
        with pytest.raises(BadInput, match=r"(?s)checkpoint.*--save-state"):
            use(served)
