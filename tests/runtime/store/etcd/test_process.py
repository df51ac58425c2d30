import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from bondchain.errors import BadInput
from bondchain.runtime.store.etcd.process import find_etcd
from tests.etcd_cluster import etcd_config, eventually

PARENT = """
import pathlib, sys
from bondchain.config.cluster import Config
from bondchain.runtime.store.etcd.process import EtcdProcess
config = Config.load(pathlib.Path(sys.argv[1]))
etcd = EtcdProcess(config, config.coordinators[0])
etcd.start()
print(etcd.pid, flush=True)
input()
"""


@pytest.mark.parametrize(
    ("version", "is_safe"),
    [
        ("3.3.25", False),
        ("3.4.22", False),
        ("3.4.23", True),
        ("3.5.0", False),
        ("3.5.2", False),
        ("3.5.3", True),
    ],
)
def test_versions_that_lose_data_are_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: str, is_safe: bool
) -> None:
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    if is_safe:
        assert find_etcd() == str(tmp_path / "etcd")
    else:
        with pytest.raises(BadInput, match=f"etcd {version}, which can lose data"):
            find_etcd()


def test_a_version_whose_log_we_may_misread_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.6.0\n")
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(BadInput, match="too new"):
        find_etcd()


def test_etcd_dies_with_its_parent(tmp_path: Path) -> None:
    etcd_config(tmp_path).save(tmp_path / "cluster.toml")
    command = [sys.executable, "-c", PARENT, tmp_path / "cluster.toml"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        etcd = psutil.Process(int(parent.stdout.readline()))
        eventually((tmp_path / "c0/etcd/member/wal").exists)
        assert etcd.status() != psutil.STATUS_ZOMBIE
        parent.kill()

    def is_dead() -> bool:
        try:
            return etcd.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    eventually(is_dead)
