import subprocess
import sys
from collections.abc import Callable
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


@pytest.fixture
def install(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Callable[..., str]:
    """Puts a pretend etcd on the PATH, or beside Python, where there is none at first."""
    monkeypatch.setenv("PATH", str(tmp_path / "path"))
    monkeypatch.setattr(sys, "executable", str(tmp_path / "venv/python"))

    def install(version: str, folder: str = "path") -> str:
        (program := tmp_path / folder / "etcd").parent.mkdir()
        program.write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
        program.chmod(0o700)
        return str(program)

    return install


@pytest.mark.parametrize("version", ["3.3.25", "3.4.22", "3.5.0", "3.5.2", "3.5.3", "3.5.5"])
def test_versions_that_lose_data_are_refused(install, version: str) -> None:
    install(version)
    with pytest.raises(BadInput, match=f"etcd {version}, which can lose data"):
        find_etcd()


@pytest.mark.parametrize(
    ("version", "advised"),
    [(each, "3.5.37") for each in ("3.4.23", "3.4.45", "3.5.6", "3.5.28", "3.5.36")] + [("3.5.37", "")],
)
def test_others_run_with_a_warning_until_their_last_known_bug_is_fixed(install, version, advised) -> None:
    path, found = install(version), find_etcd()
    assert found.path == path and advised in found.warning and bool(found.warning) == bool(advised)


def test_a_version_whose_log_we_may_misread_is_refused(install) -> None:
    install("3.6.0")
    with pytest.raises(BadInput, match="too new"):
        find_etcd()


def test_one_on_the_path_that_will_not_do_does_not_hide_our_own(install) -> None:
    install("3.6.0")
    assert install("3.4.23", "venv") == find_etcd().path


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
