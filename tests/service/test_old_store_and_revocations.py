"""A store that is put back with `cp` brings back no revoked token or machine."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import httpx
import pytest

from bondchain.errors import BadInput
from bondchain.launch import one_host as local
from bondchain.schemas.answers import digest_of
from tests.command import BONDCHAIN, workload
from tests.etcd_cluster import etcd_config, eventually
from tests.service.clusters import Cluster, bell, files_in, separate_machines, submission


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


def test_nor_does_a_restore_that_keeps_the_tokens_bring_one_back(tmp_path):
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
    (own,) = [path for path in memories(folder) if path.parent.name == "m1"]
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
