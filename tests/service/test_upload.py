"""Uploads on a small disk: a tmpfs in a mount namespace of the cluster's own."""

import shutil
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from bondchain.launch import one_host
from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.service.clusters import Cluster, bell, submission

DISK_MIB = 48
PART_HEAD = b'--b\r\nContent-Disposition: form-data; name="circuit"\r\n\r\n'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("upload")
    (folder / "machines").mkdir()
    script = f'mount -t tmpfs -o size={DISK_MIB}m none machines && "$0" cluster up --dir . --nodes 1'
    subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, BONDCHAIN], cwd=folder, check=True
    )
    yield Cluster(folder, one_host.load_config(folder))
    one_host.stop(folder)


def used_mib(cluster) -> float:
    pid = one_host.processes(cluster.folder)[0].pid
    return shutil.disk_usage(Path(f"/proc/{pid}/root{cluster.folder}/machines")).used / 2**20


def test_uploads_that_hide_their_size_and_stay_open_leave_most_of_the_disk(cluster, tmp_path):
    hog, other = cluster.user(), cluster.user()
    head = (
        f"POST /runs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {hog.token}\r\n"
        "Transfer-Encoding: chunked\r\nContent-Type: multipart/form-data; boundary=b\r\n\r\n"
    )
    body = PART_HEAD + b" " * (DISK_MIB // 4 * 2**20)
    with ExitStack() as stack:
        held = stack.enter_context(cluster.connect(head))
        held.sendall(b"%x\r\n%s\r\n" % (len(body), body))
        eventually(lambda: used_mib(cluster) >= DISK_MIB // 4)

        second = stack.enter_context(cluster.connect(head))
        with suppress(ConnectionError):
            second.sendall(b"%x\r\n%s\r\n" % (len(body), body))
        assert second.recv(12) == b"HTTP/1.1 429"
        eventually(lambda: used_mib(cluster) < DISK_MIB // 4 + 1)
        assert other.client.wait(other.client.submit(bell(tmp_path), submission())).gate_count == 1

        held.sendall(b"%x\r\n%s\r\n" % (len(body), b" " * len(body)))
        assert held.recv(12) == b"HTTP/1.1 507"
        eventually(lambda: used_mib(cluster) < 1)


def test_each_empty_part_counts_as_the_block_that_it_would_take(cluster):
    form = (PART_HEAD + b"\r\n") * 10_000 + b"--b--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=b"}
    assert cluster.user().http.post("/runs", content=form, headers=headers).status_code == 507
