"""A second host, such as Slurm's login host, sees the files of a SQLite store but not its writer's memory."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from bondchain.errors import BadInput
from bondchain.protocol.ledger import run_key
from bondchain.runtime.store import sqlite
from bondchain.runtime.store.backup import open_backup
from bondchain.runtime.store.sqlite import SqliteStore, StoreInUse, accept_loss, peek
from tests.command import bondchain, shared_cluster
from tests.launch.test_store_trouble import must
from tests.service.clusters import bell

WRITER = """
import pathlib, sys
from bondchain.runtime.store.sqlite import SqliteStore
store = SqliteStore(pathlib.Path(sys.argv[1]), 3600)
term = store.lead("first")
for key in sys.stdin:
    print(store.commit(term, {key.strip(): b"kept"}), flush=True)
"""
# SQLite takes an index for current while anybody holds this byte of it, as the writer does on the first host.
HOLDS_THE_INDEX = """
import fcntl, sys
fcntl.lockf(index := open(sys.argv[1], "r+b"), fcntl.LOCK_SH, 1, 128)
print(flush=True)
sys.stdin.read()
"""
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


@contextmanager
def seen_from_another_host(folder: Path, view: Path) -> Iterator[None]:
    """`view` has the very same files, but for SQLite's index, which stays as it is now."""

    def share(source: str, target: str) -> None:
        (shutil.copy if source.endswith("-shm") else os.link)(source, target)

    shutil.copytree(folder, view, copy_function=share, ignore=shutil.ignore_patterns("machines"))
    (index,) = view.rglob("*-shm")
    with subprocess.Popen([sys.executable, "-c", HOLDS_THE_INDEX, index], **PIPES) as holder:
        holder.stdout.readline()
        yield


def test_a_second_host_neither_reads_nor_mends_the_store_beside_its_writer(tmp_path: Path) -> None:
    first, second = tmp_path / "first/store", tmp_path / "second/store"
    keys = [f"key{number}" for number in range(6)]
    with subprocess.Popen([sys.executable, "-c", WRITER, first], **PIPES) as writer:

        def commit(key: str) -> None:
            print(key, file=writer.stdin, flush=True)
            assert writer.stdout.readline()

        commit(keys[0])
        with seen_from_another_host(first.parent, second.parent):
            for key in keys[1:]:
                commit(key)
            assert list(peek(first, "")) == keys
            with pytest.raises(StoreInUse):
                peek(second, "")
            for path in first, second:
                with pytest.raises(BadInput, match="in use"):
                    accept_loss(path, is_meant=True)
        writer.kill()
    assert list(peek(second, "")) == keys
    with closing(SqliteStore(first, 1)) as store:
        assert list(store.read("")) == keys


def test_what_was_read_without_the_log_is_dropped_if_a_writer_came(tmp_path, monkeypatch) -> None:
    with closing(SqliteStore(path := tmp_path / "store", 1)) as store:
        store.commit(store.lead("first"), {"key": b"old"})
        store.close()
        monkeypatch.setattr(sqlite, "_select_whole", lambda *_: {"term": store.lead("second")})
        with pytest.raises(StoreInUse):
            peek(path, "")


def test_commands_on_a_second_host_ask_the_coordinator(tmp_path: Path) -> None:
    here, there = ("--dir", tmp_path / "first"), ("--dir", tmp_path / "second")
    with shared_cluster(here[1], nodes=1), seen_from_another_host(here[1], there[1]):
        (there[1] / "machines").symlink_to(here[1] / "machines")
        must("result", run := must("submit", bell(tmp_path), "--max-bond", 4, *here), "--wait", *here)
        assert "done" in must("status", *there)
        assert must("history", *there) == must("history", run, *here)
        assert ": ok" in must("verify", *there)
        assert must("store", "backup", tmp_path / "there.backup", *there)
        with open_backup(tmp_path / "there.backup") as backup:
            assert run_key(run) in backup.ledger_keys
        for where in there, ("--config", there[1] / "cluster.toml"):
            refused = bondchain("store", "accept-loss", "--yes", *where)
            assert refused.returncode == 2 and "is running" in refused.stderr
