"""Starting from the state that a run has kept, without fetching it."""

import subprocess
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace
from qiskit import qasm2

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.service import kept_states
from tests.command import BONDCHAIN, empty_the_trash
from tests.etcd_cluster import eventually
from tests.fuzz.states import prepared, steps
from tests.service.clusters import bell, files_in, one_host, submission

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def runner(cluster, user):
    return partial(bondchain.run, server=cluster.urls[0], token=user.token, progress=False)


@pytest.mark.parametrize(
    ("kind", "is_routed", "count", "cap"),
    [("U(1)", False, 10, 8), ("turned", True, 10, 8), ("dense", False, 24, 128)],
    ids=["in blocks", "turned and reordered", "large, in single precision"],
)
def test_a_kept_state_gives_the_bits_of_its_folder_and_is_never_fetched(
    cluster, kind, is_routed, count, cap, tmp_path, monkeypatch
):
    run, circuit = runner(cluster, cluster.user()), steps(Random(0), kind, count, 7, is_routed)
    first = run(prepared(kind, circuit), cap, start_bits="01" * (count // 2), keep_state=True)
    assert bool(first.counts.single_precision_gates) == (cap == 128)
    first.state.save(tmp_path / "state")
    monkeypatch.delattr("bondchain.client.Client._fetch")
    (more := steps(Random(1), kind, count, 1)).reset(3)  # Its draw depends on the state's digest.
    there = run(more, cap, start_state=first.state.name.partition("-")[0], seed=1)
    here = bondchain.run(more, cap, start_state=tmp_path / "state", seed=1, progress=False)
    assert (there.state_digest, there.start_digest) == (here.state_digest, here.start_digest)
    assert first.state.read(exact_readout=False).values == pytest.approx(first.values, abs=1e-4)


def test_a_job_is_repeated_and_extended_after_the_first_run_is_deleted(cluster, tmp_path):
    user, circuit = cluster.user(), steps(Random(0), "Z2", 8, 3)
    state = runner(cluster, user)(circuit, 8, keep_state=True).state
    wanted = bondchain.run(circuit, [2, 4, 8], start_state=state.in_order(), progress=False)
    qasm2.dump(circuit, path := tmp_path / "more.qasm")
    second = user.client.submit(path, submission(4, "key", ladder=Ladder((2, 4)), start_from=state.run))
    user.client.delete(state.run)
    cluster.operator.prune(strays=True)
    eventually(lambda: not any(state.run in each.parts for each in files_in(cluster.folder)))
    empty_the_trash(cluster.folder)
    assert not any(state.run in str(each) for each in files_in(cluster.folder))
    extended = submission(8, "key", ladder=Ladder((2, 4, 8)), start_from=state.run)
    assert user.client.submit(path, extended) == second
    assert user.client.wait(second).values == pytest.approx(wanted.values, abs=1e-9)
    with pytest.raises(BadInput, match=f"no run {state.run}"):
        user.client.submit(path, replace(extended, key="another"))


@pytest.mark.parametrize("caps", ["4", "2,4"])
def test_a_command_that_gives_more_steps_is_repeated_after_the_first_run_is_deleted(cluster, caps, tmp_path):
    def command(*words):
        words = [BONDCHAIN, *words, "--dir", cluster.folder]
        return subprocess.run(words, capture_output=True, text=True, cwd=tmp_path)

    qasm2.dump(steps(Random(0), "Z2", 8, 3), tmp_path / "steps.qasm")
    run = command("submit", "steps.qasm", "--max-bond", caps, "--at-barriers", "--keep-state").stdout.strip()
    command("result", run, "--wait", "--out", "first.json")
    more = "submit", "steps.qasm", "--after", "first.json", "--start-state", f"run:{run}", "--key"
    second = command(*more, caps).stdout
    cluster.operator.delete(run)
    assert second.startswith("r") and command(*more, caps).stdout == second
    assert f"no run {run}" in command(*more, "another key").stderr


def test_only_its_owner_may_use_a_state_and_mistakes_are_named(cluster, tmp_path):
    owner, circuit, curve = cluster.user(), bell(tmp_path), Request(at_barriers=True)
    kept, other = (
        owner.client.submit(circuit, submission(request=curve, keep_state=keeps)) for keeps in (True, False)
    )
    series = owner.client.wait(kept).plain_series
    owner.client.save_state(kept, tmp_path / "state")
    for stranger in cluster.user().client, cluster.operator:
        with pytest.raises(BadInput, match="belongs to somebody else"):
            stranger.submit(circuit, submission(start_from=kept))
        with pytest.raises(BadInput, match="belongs to somebody else"):
            stranger.survey(kept)
    (wider := tmp_path / "wider.qasm").write_text(circuit.read_text().replace("q[2]", "q[3]"))
    for fields, sent, words in [
        ({"start_from": other}, {}, "not asked to keep"),
        ({"start_from": "r999"}, {}, "no run r999"),
        ({"start_from": f"{kept}_8"}, {}, "no run"),
        ({"request": Request(start_bits="01")}, {}, "both a bit string"),
        ({"request": Request(start_digest="0" * 32)}, {}, "no longer keeps"),
        ({}, {"start": tmp_path / "state"}, "give only one"),
        ({}, {"circuit": wider}, "2 qubits, but the circuit has 3"),
        ({}, {"series": series}, "only the series of one circuit"),
        ({"request": curve}, {"series": replace(series, gate_indices=[])}, "do not fit together"),
        ({"request": curve}, {"series": replace(series, plain_layers=["x"])}, "malformed"),
    ]:
        with pytest.raises(BadInput, match=words):
            owner.client.submit(
                submission=submission(**{"start_from": kept} | fields), **{"circuit": circuit} | sent
            )
    assert len(owner.client.runs()) == 2


def test_a_result_does_not_go_on_from_the_state_of_its_extension(cluster, tmp_path):
    user, circuit = cluster.user(), steps(Random(0), "Z2", 8, 4)
    qasm2.dump(circuit, path := tmp_path / "first.qasm")
    run = user.client.submit(path, submission(4, "key", ladder=Ladder((2, 4)), keep_state=True))
    state = bondchain.State.of(f"run:{run}", lambda: user.client)
    assert user.client.wait(run).state_digest == state.result.state_digest
    user.client.wait(
        user.client.submit(path, submission(8, "key", ladder=Ladder((2, 4, 8)), keep_state=True))
    )
    with pytest.raises(BadInput, match="extended meanwhile"):
        runner(cluster, user)(circuit, 8, start_state=state)


def test_a_state_whose_shards_are_all_gone_is_named_and_serves_again_once_they_are_back(tmp_path):
    with one_host(tmp_path / "cluster") as cluster:
        user, circuit = cluster.user(), bell(tmp_path)
        user.client.wait(first := user.client.submit(circuit, submission(keep_state=True)))
        wanted = user.client.wait(user.client.submit(circuit, submission(start_from=first)))
        shards = {path: path.read_bytes() for path in cluster.folder.glob(f"machines/*/{first}/**/*.npz")}
        for path in shards:
            path.unlink()

        def refusal(key: str) -> str:
            with pytest.raises(Unreachable) as caught:
                hasty = Client(cluster.urls, user.token, patience_s=0)
                hasty.submit(circuit, submission(key=key, start_from=first))
            return str(caught.value)

        eventually(lambda: f"the state of run {first} cannot be fetched" in refusal("sooner"))
        count = len(user.client.runs())
        eventually(lambda: f"the state of run {first} cannot be fetched" in refusal("later"))
        assert len(user.client.runs()) == count
        for path, content in shards.items():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(content)
        patient = Client(cluster.urls, user.token, patience_s=300)
        heir = patient.submit(circuit, submission(key="sooner", start_from=first))
        assert patient.wait(heir).state_digest == wanted.state_digest


def test_a_large_state_is_read_in_portions(monkeypatch):
    monkeypatch.setattr(kept_states, "PORTION_BYTES", 10)
    names = [f"r1/checkpoint-1/0-{size}.npz" for size in (30, 4, 6, 1)]
    assert list(kept_states._portions(names)) == [names[:1], names[1:3], names[3:]]


def test_the_server_works_out_a_past_that_is_not_sent(cluster, tmp_path):
    user, request = cluster.user(), Request(("Z0",), every_layers=4)
    text = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[3];', "rx(0.3) q; cx q[0], q[1]; cx q[1], q[2];"

    def follow(step_count):
        (path := tmp_path / "steps.qasm").write_text(text[0] + text[1] * step_count)
        first = runner(cluster, user)(path, 8, "Z0", every_layers=4, keep_state=True)
        asked = submission(8, f"after {step_count}", request=request, start_from=first.state.run)
        return {user.client.submit(path, asked, series=first.plain_series) for _ in range(2)}

    (second,) = follow(2)
    assert user.client.wait(second).series.plain_layers == [0, 4, 8]
    with pytest.raises(BadInput, match="cannot go on every 4 layers"):
        follow(3)
