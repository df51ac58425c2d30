"""What we read from a disk is held against what the etcd that wrote it said."""

import random
import shutil
import tracemalloc
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.log import _decode, _LogFile, read_disk
from tests.etcd_cluster import running_cluster


@pytest.fixture(scope="module")
def stopped(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Path, dict[str, Any], set[int]]]:
    """A disk with a snapshot and a later change of membership, its etcd's last status, and the voters."""
    with (
        running_cluster(tmp_path_factory.mktemp("disk")) as cluster,
        closing(EtcdClient(cluster.config, cluster.config.coordinators[:1])) as client,
    ):
        while not list(cluster.disk("c0").glob("member/snap/*.snap")):
            client.call("kv/put", {"key": b"any"})
        cluster.kill("c2")
        cluster.start("c2")
        cluster.wait_until_serving()
        cluster.kill("c2")
        cluster.write(late=b"1")
        cluster.kill("c1")
        status = client.call("maintenance/status", {}, needs_quorum=False)
        members = client.call("cluster/member/list", {}, needs_quorum=False)["members"]
        cluster.kill("c0")
        yield cluster.disk("c0"), status, {int(member["ID"]) for member in members}


def test_the_disk_says_what_etcd_said(stopped: tuple[Path, dict[str, Any], set[int]]) -> None:
    folder, status, voters = stopped
    disk = read_disk(folder)
    assert disk.member_id == int(status["header"]["member_id"])
    assert disk.last_term == int(status["raftTerm"])
    assert 2000 < disk.commit_index <= int(status["raftIndex"]) <= disk.last_index <= disk.commit_index + 5
    assert disk.committed_voters == disk.latest_voters == voters
    assert read_disk(folder / "nowhere") is None


def test_the_logs_of_one_store_do_not_contradict_each_other(stopped: tuple[Path, Any, Any]) -> None:
    """Their ends lie on both sides of a snapshot, and c2 has joined anew."""
    disks = [read_disk(stopped[0].parents[1] / name / "etcd") for name in ("c0", "c1", "c2")]
    assert len(disks[0].tail) == len(disks[1].tail) == 2000
    assert not any(one.contradicts(other) for one in disks for other in disks)
    assert disks[0].contradicts(replace(disks[1], commit_index=disks[1].commit_index - 1))


def test_damage_never_makes_a_log_look_longer(stopped: tuple[Path, Any, Any], tmp_path: Path) -> None:
    whole, draw = read_disk(stopped[0]), random.Random(0)
    folder = shutil.copytree(stopped[0], tmp_path / "disk", ignore=shutil.ignore_patterns("*.tmp"))
    (log,) = folder.glob("member/wal/*.wal")
    original = log.read_bytes().rstrip(b"\0") + bytes(8)
    shorter_count = 0
    for _ in range(200):
        damaged = bytearray(original)
        damaged[-draw.randrange(1, 1500)] ^= 1 << draw.randrange(8)
        log.write_bytes(damaged)
        with suppress(OSError):
            disk = read_disk(folder)
            assert disk.progress <= whole.progress and not disk.contradicts(whole)
            shorter_count += disk.progress < whole.progress
    assert shorter_count > 100


def test_a_long_log_is_not_held_in_memory(tmp_path: Path) -> None:
    with running_cluster(tmp_path) as cluster:
        for seed in range(20):
            cluster.write(large=random.Random(seed).randbytes(1_000_000))
        cluster.kill(*cluster.names)
        tracemalloc.start()
        try:
            assert read_disk(cluster.disk("c0")).last_index > 20
            assert tracemalloc.get_traced_memory()[1] < 76e6  # One file of 64 MB, and a few entries.
        finally:
            tracemalloc.stop()


def test_the_spare_room_of_a_log_is_not_read_as_a_message() -> None:
    with pytest.raises(ValueError, match="number 0"):
        _decode(b"\x08\x02" + bytes(2**20))


def test_the_spare_room_of_a_log_is_not_read_at_all(stopped: tuple[Path, dict[str, Any], set[int]]) -> None:
    tracemalloc.start()
    try:
        read_disk(stopped[0])
        assert tracemalloc.get_traced_memory()[1] < 2**25
    finally:
        tracemalloc.stop()


def test_the_spare_room_of_a_long_log_is_not_read(tmp_path: Path) -> None:
    frames = [bytes([number]) * 999_999 for number in range(1, 11)]
    with (path := tmp_path / "log.wal").open("wb") as file:
        file.writelines(len(frame).to_bytes(8, "little") + frame for frame in frames)
        file.truncate(64_000_000)
    log = _LogFile(path)
    assert list(map(log.frame, range(log.frame_count))) == frames
    assert len(log._bytes) < 2**24
