"""A store that is put back with `cp` brings back no revoked token or machine."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import httpx
import pytest

from bondchain.errors import BadInput
from bondchain.launch import one_host as local
from bondchain.schemas.answers import digest_of
from bondchain.system.ports import PortClaims
from tests.command import BONDCHAIN, workload
from tests.etcd_cluster import etcd_config, eventually
from tests.service.clusters import Cluster, Machines, bell, files_in, separate_machines, submission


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
def host_put_back(folder, is_snapshot):
    """The coordinator is up, from before eve was revoked. The machines that remember that are off."""
    with running(folder) as cluster:
        eve, olga = cluster.user("eve", operator=True), cluster.user("olga", operator=True)
        eventually((folder / "machines/m0").exists)  # Its node makes it, once it has had orders.
    copy = shutil.copytree(folder, folder.with_name("copy"))
    with running(folder) as cluster:
        cluster.operator.revoke("eve")
        fact = digest_of(eve.token).encode()
        eventually(lambda: sum(fact in path.read_bytes() for path in memories(folder)) == 5)
    for place in "coordinator", "keys", "machines/m0":
        shutil.rmtree(folder / place)
        signs = shutil.ignore_patterns("stamp-*") if is_snapshot else None
        shutil.copytree(copy / place, folder / place, ignore=signs)
    with PortClaims() as ports, ExitStack() as stack:
        cluster = Machines(folder, local.configure(folder, local.HostOptions(4, machines=4), ports=ports))
        cluster.config.save(local.config_path(folder))
        eve.http.base_url = olga.http.base_url = cluster.urls[0]
        stack.callback(stop, cluster)
        for _ in range(2):
            stop(cluster)
            cluster.start("c0", "coordinator", "--name", "c0")
            cluster.operator.queue()
        yield cluster, eve.http, olga.http


def stop(cluster):
    for name in list(cluster.groups):
        cluster.signal(name, signal.SIGKILL)
        cluster.groups.pop(name).wait()


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_a_revoked_token_gains_nothing_while_all_that_remember_are_off(tmp_path, is_snapshot):
    with host_put_back(tmp_path / "cluster", is_snapshot) as (cluster, eve, olga):
        new_token = f"/tokens/digests/{digest_of('new')}"
        assert eve.put(new_token, json={"user": "heir"}).status_code == 503
        assert eve.put("/machines/m1", json={"state": "revoked"}).status_code == 503
        assert eve.delete("/tokens/olga").status_code == 503
        assert olga.get("/runs").is_success if is_snapshot else eve.get("/runs").status_code == 503
        for name in "m1", "m2":
            cluster.start(name, "node", "--machine", name)
        eventually(lambda: olga.put(new_token, json={"user": "new"}).is_success)
        assert eve.get("/runs").status_code == 401


def test_a_disk_that_remembers_counts_though_it_is_mounted_after_its_node_has_started(tmp_path):
    with host_put_back(tmp_path / "cluster", is_snapshot=True) as (cluster, eve, _):
        folder = cluster.folder / "machines" / "m1"
        disk = folder.rename(tmp_path / "disk")
        (tmp_path / "bare").mkdir(), folder.symlink_to(tmp_path / "bare")
        cluster.start("m1", "node", "--machine", "m1")
        eventually(lambda: any(each.name == "m1" and each.reachable for each in cluster.operator.machines()))
        (tmp_path / "mount").symlink_to(disk), (tmp_path / "mount").replace(folder)
        eventually(lambda: eve.get("/runs").status_code == 401)


@pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
def test_nor_can_it_reach_runs_after_a_snapshot(tmp_path):
    with host_put_back(tmp_path / "cluster", is_snapshot=True) as (_, eve, _):
        assert not eve.get("/runs").is_success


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
