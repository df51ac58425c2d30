"""The API of a real cluster: who may do what, and what it makes of bad requests."""

import json
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import httpx
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from bondchain.errors import BadInput
from bondchain.launch import one_host as local
from bondchain.protocol.names import short_id
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.service.clusters import BELL, bell, files_in, one_host, submission

OF_A_RUN = [
    *[("GET", path) for path in ("", "/history", "/timeline", "/events", "/result", "/state", "/state/0")],
    *[("GET", path) for path in ("/checkpoint", "/checkpoint/a-1.npz")],
    ("GET", "/observables"),
    *[("GET", "?stale=true"), ("POST", "/cancel"), ("PATCH", ""), ("DELETE", "")],
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("api")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def finished(cluster):
    owner = cluster.user()
    run = owner.client.submit(bell(cluster.folder), submission(keep_state=True))
    owner.client.wait(run)
    return owner, run


def test_every_endpoint_but_health_refuses_a_missing_wrong_or_revoked_token(cluster):
    revoked = cluster.user("leaver")
    assert revoked.http.get("/me").json() == {"user": "leaver", "operator": False}
    cluster.operator.revoke("leaver")
    paths = httpx.get(f"{cluster.urls[0]}/openapi.json", trust_env=False).json()["paths"]
    calls = [(method, path) for path, methods in paths.items() for method in methods if path != "/health"]
    assert len(calls) > 15
    for header in ("", "Bearer", "Bearer wrong", f"Basic {revoked.token}", f"Bearer {revoked.token}"):
        for method, path in calls:
            path = path.format(
                run="r1", number=0, machine="m0", digest="0" * 64, name="ada", content="a-1.npz"
            )
            answer = revoked.http.request(method, path, headers={"Authorization": header}, json={})
            assert answer.status_code == 401, (header, method, path)
            assert "token" in answer.json()["detail"]


def test_a_token_is_kept_only_as_its_digest_and_revoked_alone_by_its_id(cluster):
    first, second = cluster.user("twice"), cluster.user("twice")
    for path in files_in(cluster.folder):
        with suppress(FileNotFoundError):
            assert first.token.encode() not in path.read_bytes()
    cluster.operator.revoke(next(token.id for token in cluster.operator.tokens() if token.user == "twice"))
    assert [user.http.get("/me").status_code for user in (first, second)] == [401, 200]
    with pytest.raises(BadInput, match="kept for operators"):
        cluster.operator.create_token("operator")


def test_only_the_owner_or_an_operator_reaches_a_run(cluster, finished):
    (owner, run), other = finished, cluster.user()
    for method, path in OF_A_RUN:
        answer = other.http.request(method, f"/runs/{run}{path}", json={})
        assert (answer.status_code, answer.json()["detail"]) == (403, f"run {run} belongs to somebody else")
    assert other.client.runs() == []
    assert [each.id for each in owner.client.runs()] == [run]
    assert cluster.user(operator=True).client.result(run) == owner.client.result(run)


def test_researchers_cannot_do_what_operators_do(cluster):
    client = cluster.user().client
    for deed in (
        client.tokens,
        lambda: client.create_token("friend", operator=True),
        lambda: client.revoke("somebody"),
        lambda: client.declare("m0", "draining"),
    ):
        with pytest.raises(BadInput, match="only an operator"):
            deed()


def test_others_see_a_running_run_only_as_its_owners_share(cluster, tmp_path):
    owner, other = cluster.user("busy"), cluster.user()
    run = owner.client.submit(workload("lab", tmp_path, 30, 4000), submission(64))
    short = short_id(run)
    eventually(lambda: any(short in node.runs for each in owner.client.machines() for node in each.nodes))
    (share,) = [share for share in other.client.queue() if share.owner == "busy"]
    assert (share.running, share.waiting) == (1, 0) and share.threads > 0
    assert all(
        f'"{short_id(run)}' not in other.http.get(path).text for path in ("/machines", "/queue", "/metrics")
    )
    families = {each.name: each for each in text_string_to_metric_families(owner.http.get("/metrics").text)}
    assert [(s.labels, s.value) for s in families["bondchain_run_gates"].samples] == [
        ({"run": short_id(run)}, 58_000)
    ]
    assert families["bondchain_leading"].samples[0].value == 1
    owner.client.cancel(run)


@pytest.mark.parametrize(
    "name", ["..", "../tokens", "r1/../r2", "r1\n", "r١", "r" + "9" * 99, "", "%2F", "\0"]
)
def test_crafted_names_are_refused(cluster, name):
    operator = cluster.operator
    for deed in (operator.status, operator.history, operator.delete, operator.revoke):
        with pytest.raises(BadInput):
            deed(name)
    with pytest.raises(BadInput):
        operator.declare(name, "gone")


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"key": ""}, "key"),
        ({"name": "\x1b[2J"}, "name"),
        ({"name": "x" * 300}, "name"),
        ({"owner": "somebody"}, "unknown field"),
        ({"truncation": {"max_bond": 0}}, "bond cap"),
        ({"truncation": {"max_bond": 4, "cutof": 0.1}}, "unknown field"),
        ({"truncation": {"max_bond": 4, "cutoff": float("nan")}}, "not valid"),
        ({"tuning": {"priority": 10**30}}, "priority"),
        ({"tuning": {"run_ahead_layers": 0}}, "run_ahead_layers"),
        ({"tuning": {"checkpoint_every_s": -1}}, "checkpoint_every_s"),
        ({"request": {"observables": ["Z7"]}}, "qubit 7"),
        ({"request": {"seed": 2**70}}, "seed"),
        ({"request": {"start_bits": "101"}}, "101"),
        ({"request": {"stop_below_fidelity": 0.5}, "keep_state": True}, "stop early"),
    ],
)
def test_a_bad_submission_is_refused_and_leaves_nothing(cluster, change, complaint):
    user = cluster.user()
    settings = json.dumps(msgspec.to_builtins(submission()) | change)
    answer = user.http.post("/runs", files={"submission": settings, "circuit": BELL})
    assert answer.status_code == 422 and complaint in answer.json()["detail"]
    assert user.client.runs() == []
    eventually(lambda: not list(cluster.folder.glob("machines/*/incoming*/*")))


def test_history_events_are_logged_as_fields(cluster, finished):
    def logged():
        lines = [json.loads(line) for line in (cluster.folder / "log").read_text().splitlines()]
        return [line["event"] for line in lines if line.get("run") == finished[1] and "event" in line]

    eventually(lambda: "done" in logged())
    assert logged() == [
        json.loads(line)["event"] for line in finished[0].client.history(finished[1]).splitlines()
    ]


def test_a_fuzzer_finds_no_server_error_and_no_answer_that_the_description_denies(tmp_path):
    with one_host(tmp_path / "cluster") as cluster:
        user = cluster.user(operator=True)
        user.client.wait(user.client.submit(bell(tmp_path), submission(keep_state=True)))
        before = local.processes(cluster.folder)
        checks = [
            *("not_a_server_error", "status_code_conformance", "content_type_conformance"),
            *("response_schema_conformance", "negative_data_rejection", "ignored_auth"),
        ]
        command = [Path(sys.executable).with_name("schemathesis"), "run", f"{cluster.urls[0]}/openapi.json"]
        command += ["--header", f"Authorization: Bearer {user.token}", "--checks", ",".join(checks)]
        command += ["--max-examples", "25", "--phases", "examples,coverage,fuzzing"]
        command += ["--generation-deterministic", "--suppress-health-check", "too_slow"]
        command += ["--request-timeout", "120"]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout[-8000:]
        assert local.processes(cluster.folder) == before
        assert "Traceback" not in (cluster.folder / "log").read_text()
