"""A sole coordinator has nobody to hand over to, so it must say that its disk hangs."""

import os
import select
import subprocess
import time
from pathlib import Path

import pytest

from bondchain.client import Client
from bondchain.errors import NotSaved
from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.service.clusters import bell, one_host, submission

SAYS_SO_WITHIN_S = 10  # From the start of the command, but for the time in which it waits for a core.

HANGING_DISK = """
import os, time
from pathlib import Path

def hanging(call, path_of):
    def hang(target, *others, **options):
        while "/incoming_" in path_of(target) and Path({flag!r}).exists():
            time.sleep(0.05)
        return call(target, *others, **options)
    return hang

os.fsync = hanging(os.fsync, lambda file: os.readlink(f"/proc/self/fd/{{file}}"))
if {whole}:
    os.mkdir = hanging(os.mkdir, str)
    os.open = hanging(os.open, str)
if "bondchain.launch.processes" in Path("/proc/self/cmdline").read_text():
    from bondchain.service import disk_probe
    disk_probe.REFUSE_AFTER_S = {refuse_after_s}
"""


@pytest.fixture
def flag(tmp_path):
    """The disk hangs while this file exists."""
    return tmp_path / "hangs"


@pytest.fixture
def start_cluster(tmp_path, monkeypatch, flag):
    def start(refuse_after_s, whole=False):
        code = HANGING_DISK.format(flag=str(flag), refuse_after_s=refuse_after_s, whole=whole)
        (tmp_path / "sitecustomize.py").write_text(code)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        return one_host(tmp_path / "cluster", nodes=1, machines=1)

    return start


def waited_for_a_core_s(process):
    counts = Path(f"/proc/{process.pid}/schedstat")  # Not every kernel keeps them.
    return int(counts.read_text().split()[1]) / 1e9 if counts.exists() else 0.0


def test_submit_says_that_it_waits_for_the_disk_and_goes_on_when_that_answers(tmp_path, start_cluster, flag):
    with start_cluster(refuse_after_s=3600) as cluster:
        flag.touch()
        command = [BONDCHAIN, "submit", bell(tmp_path), "--max-bond=4", "--dir", cluster.folder]
        began_s = time.monotonic()
        with subprocess.Popen(command, stderr=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as submit:
            try:
                while not select.select([submit.stderr], [], [], 0.1)[0]:
                    assert time.monotonic() - began_s - waited_for_a_core_s(submit) < SAYS_SO_WITHIN_S
                assert "disk" in submit.stderr.readline()
                flag.unlink()
                assert submit.communicate(timeout=50)[0].startswith("r1-")
            finally:
                submit.kill()


@pytest.mark.parametrize("whole", [False, True], ids=["syncs", "everything"])
def test_a_submission_is_refused_in_the_end_and_leaves_nothing(tmp_path, start_cluster, flag, whole):
    with start_cluster(refuse_after_s=3, whole=whole) as cluster:
        user = cluster.user()
        flag.touch()
        with pytest.raises(NotSaved, match="disk: it has not answered"):
            Client(cluster.urls, user.token, patience_s=1).submit(bell(tmp_path), submission())
        flag.unlink()
        run = user.client.submit(bell(tmp_path), submission())
        eventually(lambda: not list(cluster.folder.glob("machines/*/incoming_*/*")))
        assert [each.id for each in user.client.runs()] == [run]
