"""A store that is put back with `cp` brings back no revoked token or machine."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import httpx
import pytest
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.launch import one_host as local
from bondchain.readout.request import Request
from bondchain.schemas.answers import digest_of
from bondchain.service.progress import only_progress
from bondchain.system.ports import PortClaims
from tests.command import BONDCHAIN, bondchain, workload
from tests.etcd_cluster import etcd_config, eventually
from tests.mps.dynamic.chains import random_chain
from tests.release.make_run_folders import ledger_in
from tests.service.clusters import Cluster, Machines, bell, files_in, one_host, separate_machines, submission


@contextmanager
def running(folder):
    with local.HostCluster(local.HostOptions(4, machines=4, folder=folder)) as started:
        yield Cluster(folder, started.config)


def first_answer(cluster, token):
    """It asks without a pause, and lets a coordinator that does not lead yet answer too."""
    with httpx.Client(headers={"Authorization": f"Bearer {token}"}, trust_env=False) as http:
        until_s = time.monotonic() + 120
        while time.monotonic() < until_s:
            with suppress(httpx.TransportError):
                if (code := http.get(f"{cluster.urls[0]}/machines?stale=true").status_code) != 503:
                    return code
    return None


def states(cluster):
    return {each.name: each.state for each in cluster.operator.machines()}


def put_back(backup, folder):
    shutil.rmtree(folder / "coordinator")
    shutil.copytree(backup, folder / "coordinator")


def memories(folder):
    return [path for path in files_in(folder) if path.name.startswith("revocations")]


@pytest.mark.parametrize("remembers", ["keys", "m1"])
def test_one_disk_that_remembers_is_enough(tmp_path, remembers):
    folder, backup = tmp_path / "cluster", tmp_path / "backup"
    with running(folder) as cluster:
        ada, bob = cluster.user("ada"), cluster.user("bob")
        bob.client.wait(bob.client.submit(bell(tmp_path), submission()))
        cluster.operator.declare("m2", "revoked")
    shutil.copytree(folder / "coordinator", backup)
    with running(folder) as cluster:
        cluster.operator.revoke("ada")
        cluster.operator.declare("m3", "revoked")
        cluster.operator.declare("m2", "serving")
    put_back(backup, folder)
    for path in memories(folder):
        if path.parent.name != remembers:
            path.unlink()

    with ThreadPoolExecutor() as pool:
        from_the_start = pool.submit(first_answer, cluster, ada.token)
        with running(folder) as cluster:
            assert from_the_start.result() == 401
            check_all_is_as_before_the_restore(cluster, bob)
    with running(folder) as cluster:
        cluster.operator.queue()
        assert set(states(cluster).values()) == {"serving"}


def check_all_is_as_before_the_restore(cluster, bob):
    folder = cluster.folder
    assert first_answer(cluster, bob.token) == 200
    eventually(lambda: [token.user for token in cluster.operator.tokens()] == ["bob"])
    eventually(lambda: (states(cluster)["m2"], states(cluster)["m3"]) == ("serving", "revoked"))
    eventually(lambda: {path.parent.name for path in memories(folder)} >= {"keys", "m0", "m1", "m2"})
    assert cluster.user("ada").client.runs() == []
    cluster.operator.declare("m3", "serving")
    eventually(lambda: all(each.reachable for each in cluster.operator.machines()))


@contextmanager
def host_put_back(folder, knows_workers=True):
    """The coordinator is up, from a snapshot that is older than eve's revocation. The workers are off.

    Eve is an operator, and has finished the run r1. The run r2 is olga's.
    """
    with local.HostCluster(local.HostOptions(machines=4 if knows_workers else 1, folder=folder)) as started:
        cluster = Cluster(folder, started.config)
        started.wait_for_nodes()
        eventually(
            lambda: len(list(folder.glob("machines/*/identity/machine-*/*.mark"))) == len(states(cluster))
        )
        eve, olga = cluster.user("eve", operator=True), cluster.user("olga", operator=True)
        for user in eve, olga:
            user.client.wait(user.client.submit(bell(folder.parent), submission(1)))
    copy = shutil.copytree(folder, folder.with_name("copy"))
    with running(folder) as cluster:
        cluster.operator.revoke("eve")
        fact = digest_of(eve.token).encode()
        eventually(lambda: sum(fact in path.read_bytes() for path in memories(folder)) == 5)
    for place in "coordinator", "keys", "machines/m0":
        shutil.rmtree(folder / place)
        shutil.copytree(copy / place, folder / place, ignore=shutil.ignore_patterns("stamp-*"))
    with PortClaims() as ports, ExitStack() as stack:
        cluster = Machines(folder, local.configure(folder, local.HostOptions(4, machines=4), ports=ports))
        cluster.config.save(local.config_path(folder))
        eve.http.base_url = olga.http.base_url = cluster.urls[0]
        stack.callback(stop, cluster)
        for _ in range(2):
            restart_coordinator(cluster)
        yield cluster, eve.http, olga.http


def stop(cluster, names=None):
    for name in list(cluster.groups.keys() & (names or cluster.groups)):
        cluster.signal(name, signal.SIGKILL)
        cluster.groups.pop(name).wait()


def restart_coordinator(cluster):
    stop(cluster, ["c0"])
    cluster.start("c0", "coordinator", "--name", "c0")
    cluster.operator.queue()


def start_without_their_disks(cluster, *names):
    """Returns a function that mounts those that it is given."""
    folders = [cluster.folder / "machines" / name for name in names]
    for folder in folders:
        folder.rename(folder.with_suffix(".disk"))
        folder.with_suffix(".bare").mkdir(), folder.symlink_to(folder.with_suffix(".bare"))
        cluster.start(folder.name, "node", "--machine", folder.name)
    eventually(lambda: unformatted(cluster) == set(names))

    def mount(*chosen):
        for folder in (each for each in folders if each.name in chosen):
            folder.with_suffix(".link").symlink_to(folder.with_suffix(".disk"))
            folder.with_suffix(".link").replace(folder)

    return mount


def unformatted(cluster):
    return {each.name for each in cluster.operator.machines() if "bondchain format" in each.disk_error}


WITHHELD = "truncation_error", "log_fidelity_pessimistic", "bonds"
NEW_TOKEN = f"/tokens/digests/{digest_of('new')}"


def test_after_a_snapshot_a_sound_token_gets_its_runs_progress_and_a_revoked_one_no_more(tmp_path):
    """tests/open_bugs/test_operating.py asks that the revoked one get nothing."""
    with host_put_back(tmp_path / "cluster") as (cluster, eve, olga):
        values = {
            "run": "r1",
            "machine": "m1",
            "number": 0,
            "content": "a",
            "digest": "0" * 64,
            "name": "olga",
        }
        answered = {}
        for path, methods in eve.get("/openapi.json").json()["paths"].items():
            for method in (method for method, call in methods.items() if call["security"]):
                answer = eve.request(method, path.format(**values), params={"stale": True}, json={})
                if not (answer.status_code == 503 and "It waits for m1, m2, m3." in answer.text):
                    answered[method, path] = answer.json()
        assert answered.keys() <= {("get", "/runs"), ("get", "/runs/{run}")}
        assert {each["run"] for each in answered.get(("get", "/runs"), ())} <= {"r1"}
        assert not any(map(answered.get(("get", "/runs/{run}"), {}).get, WITHHELD))
        assert [each["run"] for each in olga.get("/runs?stale=true").json()] == ["r2"]
        shown, whole = olga.get("/runs/r2?stale=true").json(), cluster.operator.status("r2")
        assert (shown["state"], shown["gates_done"]) == ("done", whole.gate_count)
        assert whole.truncation_error and whole.bonds and "It waits for" in shown["warnings"][0]
        assert not any(shown[name] for name in WITHHELD)
        assert eve.get("/runs/r2").status_code == eve.get("/runs?command_digest=a").status_code == 503

        with ThreadPoolExecutor() as pool:
            client = Client(cluster.urls, olga.headers["authorization"].split()[1], patience_s=1)
            result = pool.submit(client.wait, "r2")
            for name in "m1", "m2":  # With m0, these are most of the four.
                cluster.start(name, "node", "--machine", name)
            assert result.result(120).observables
        assert olga.put(NEW_TOKEN, json={"user": "new"}).is_success
        assert eve.get("/runs").status_code == 401


@pytest.mark.parametrize("knows_workers", [True, False], ids=["known machines", "newer machines"])
def test_bare_mount_points_end_no_wait_but_their_disks_do_once_mounted(tmp_path, knows_workers):
    with host_put_back(tmp_path / "cluster", knows_workers) as (cluster, eve, olga):
        mount = start_without_their_disks(cluster, "m1", "m2", "m3")
        for _ in range(2):  # The ledger learns of folders with any commit, and must not learn of these.
            cluster.user()
            assert eve.put(NEW_TOKEN, json={"user": "heir"}).status_code == 503
            restart_coordinator(cluster)
            eventually(lambda: len(unformatted(cluster)) == 3)
        mount("m1")
        eventually(lambda: eve.get("/runs").status_code == 401)  # One disk that remembers is enough.
        mount("m2", "m3")
        eventually(lambda: olga.get("/queue").is_success)
        assert eve.get("/runs").status_code == 401
        eventually(lambda: not unformatted(cluster))


def test_if_most_disks_are_new_only_the_operators_key_ends_the_wait(tmp_path):
    with host_put_back(tmp_path / "cluster") as (cluster, _, olga):
        start_without_their_disks(cluster, "m1", "m2")
        for name in "m1", "m2":
            subprocess.run([BONDCHAIN, "format", cluster.folder / "machines" / name], check=True)
        eventually(lambda: not unformatted(cluster))
        cluster.user()
        assert olga.put("/machines/m3", json={"state": "gone"}).status_code == 503
        cluster.operator.declare("m3", "gone")
        assert olga.put("/machines/m1", json={"state": "serving"}).status_code == 503
        cluster.operator.declare("m1", "serving")
        eventually(lambda: olga.get("/queue").is_success)


def test_the_operator_sees_which_machines_tokens_wait_for_and_can_give_each_up(tmp_path):
    folder = tmp_path / "cluster"
    with one_host(folder, nodes=1, machines=3) as first:  # So m1 and m2 have never computed.
        eventually(lambda: len(list(folder.glob("machines/*/identity/machine-*/*.mark"))) == 3)
        eventually(lambda: first.user() and len(ledger_in(folder).cluster.marks) == 3)
        token = first.user().token
    cluster = Machines(folder, replace(first.config, machines=first.config.machines[:1]))
    cluster.config.save(local.config_path(folder))
    with ExitStack() as stack:
        stack.callback(stop, cluster)
        restart_coordinator(cluster)
        reachable = {each.name: each.reachable for each in cluster.operator.machines()}
        assert reachable == {"m0": True, "m1": False, "m2": False}
        told = bondchain("store", "status", "--config", local.config_path(folder)).stdout
        assert "It waits for m1, m2." in told and "It waits for" in (folder / "c0.log").read_text()
        for name in "m1", "m2":
            cluster.operator.declare(name, "gone")
        assert Client(cluster.urls, token, patience_s=120).queue() == []
        assert not cluster.operator.coordinators()[0].why_tokens_wait


def test_the_progress_that_a_waiting_token_gets_counts_shots(tmp_path):
    (program := tmp_path / "program").write_bytes(random_chain(0, 4, 4).to_bytes())
    with one_host(tmp_path / "cluster") as cluster:
        client = cluster.user().client
        client.wait(run := client.submit(program, submission(4, request=Request(shots=50, seed=1))))
        assert only_progress(client.status(run), "why").saved_members == "50 of 50 shots"


def test_one_of_two_disks_that_comes_back_empty_needs_no_command_on_one_host(tmp_path):
    with one_host(folder := tmp_path / "cluster") as cluster:
        ada = cluster.user("ada")
        ada.client.wait(run := ada.client.submit(bell(tmp_path), submission()))
    shutil.rmtree(folder / "machines/m1")
    with one_host(folder) as cluster:
        assert Client(cluster.urls, ada.token, patience_s=120).result(run).observables


def test_a_restore_that_keeps_the_tokens_brings_no_revoked_one_back(tmp_path):
    folder, backup = tmp_path / "cluster", tmp_path / "backup"
    with running(folder) as cluster:
        ada, bob = cluster.user("ada"), cluster.user("bob")
        subprocess.run([BONDCHAIN, "store", "backup", backup, "--dir", folder], check=True)
        cluster.operator.revoke("ada")
        cluster.operator.declare("m3", "revoked")
    subprocess.run([BONDCHAIN, "store", "restore", backup, "--dir", folder, "--keep-tokens"], check=True)
    with running(folder) as cluster:
        assert (first_answer(cluster, ada.token), first_answer(cluster, bob.token)) == (401, 200)
        eventually(lambda: states(cluster)["m3"] == "revoked")


def test_with_etcd_every_revocation_of_a_busy_cluster_outlasts_a_kill_and_an_old_store(tmp_path):
    config, names = etcd_config(tmp_path), [f"user{k}" for k in range(24)]
    with separate_machines(tmp_path, config) as cluster:
        kept, users = cluster.user("kept"), list(map(cluster.user, names))
    for each in config.coordinators:
        shutil.copytree(each.data_dir, tmp_path / "backup" / each.name)
    with separate_machines(tmp_path, config) as cluster, ThreadPoolExecutor(4) as pool:
        kept.client.submit(workload("lab", tmp_path, 16, 3000), submission(16))
        list(pool.map(cluster.operator.revoke, names))
    for each in config.coordinators:
        shutil.rmtree(each.data_dir)
        shutil.copytree(tmp_path / "backup" / each.name, each.data_dir)
    for path in config.keys_dir.glob("revocations-*"):  # Only the machines remember.
        path.unlink()

    with separate_machines(tmp_path, config) as cluster:
        eventually(lambda: [token.user for token in cluster.operator.tokens()] == ["kept"])
        assert kept.client.runs() == []
        for user in users:
            with pytest.raises(BadInput, match="revoked"):
                user.client.runs()


def test_what_a_machine_makes_up_revokes_nobody_and_lets_nobody_in(tmp_path):
    with running(folder := tmp_path / "cluster") as cluster:
        ada, bob = cluster.user("ada"), cluster.user("bob")
        bob.client.wait(bob.client.submit(bell(tmp_path), submission()))
        cluster.operator.declare("m3", "revoked")
        (own,) = eventually(lambda: [path for path in memories(folder) if path.parent.name == "m1"])
        eventually(own.read_text)  # The command waits only for machines that have reported, and not long.
    seal, fact = own.read_text().split()
    made_up = f"token/{digest_of(ada.token)}", fact.replace("m3", "m2"), fact.replace("machine", "undone")
    own.write_bytes("".join(f"{seal} {each}\n" for each in made_up).encode() + b"\xff torn")

    with running(folder) as cluster:
        cluster.operator.revoke("bob")
        eventually(lambda: f"token/{digest_of(bob.token)}\n".encode() in own.read_bytes())
        assert first_answer(cluster, ada.token) == 200
        assert (states(cluster)["m2"], states(cluster)["m3"]) == ("serving", "revoked")


def test_a_token_that_is_given_in_place_of_its_id_is_written_nowhere(tmp_path):
    with running(folder := tmp_path / "cluster") as cluster:
        token = cluster.user("ada").token
        with pytest.raises(BadInput, match="no token has the user or id"):
            cluster.operator.revoke(token)
    assert not [path for path in files_in(folder) if token.encode() in path.read_bytes()]
