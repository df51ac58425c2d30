"""An etcd that is put back by hand on a full disk cannot be asked which jobs the trash must keep."""

from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from bondchain.protocol.ledger import Ledger, gone_key, run_key
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.store import raw_keys
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import StoreError
from bondchain.runtime.store_room import RoomForStore
from bondchain.schemas.refusals import NotLeader
from tests.etcd_cluster import EtcdCluster, etcd_config, eventually

KEPT, DELETED, UNKNOWN = "r1-bcdfgh", "r2-bcdfgh", "r3-bcdfgh"


def test_the_trash_gives_way_only_for_the_jobs_that_the_stores_files_lack(tmp_path):
    cluster = EtcdCluster(config := etcd_config(tmp_path, lease_s=30.0))
    cluster.start(*cluster.names)
    try:
        with closing(open_store(config)) as store:
            term = eventually(lambda: store.lead("c0"))
            store.commit(term, dict.fromkeys(map(run_key, [KEPT, f"{KEPT}_4", DELETED]), b"its entry"))
            store.commit(term, {run_key(DELETED): None, gone_key(DELETED): b"deleted"})
        eventually(lambda: raw_keys.jobs_in_files(config.coordinators[0].data_dir) == {KEPT})
    finally:
        cluster.kill(*cluster.names)
    disk = Disk(FileSystem(tmp_path / "data"))
    for job in KEPT, DELETED, UNKNOWN:
        disk.write(f"{job}/points", ".npz", lambda file: file.write(b"values"))
        disk.trash.put(job)
    process = SimpleNamespace(store=Mock(**{"read_keys.side_effect": StoreError("no quorum")}))
    process.member, process.known_ledger = SimpleNamespace(lacking_bytes=lambda: 2**20), Ledger()
    process.disk, process.disk_root, process.settings = disk, tmp_path / "data", config.coordinators[0]
    process.term = Mock(side_effect=NotLeader("not yet"))
    RoomForStore(process).tend()
    assert disk.trash.jobs() == {KEPT}


@pytest.mark.parametrize("piece_bytes", [1, 7, 64, 100, 1000])
def test_a_key_is_found_wherever_the_file_is_cut(tmp_path, monkeypatch, piece_bytes):
    monkeypatch.setattr(raw_keys, "PIECE_BYTES", piece_bytes)
    jobs = {"r7", *(f"r{number}-bcdfgh" for number in range(100, 120))}
    (tmp_path / "etcd/member/snap").mkdir(parents=True)
    (tmp_path / "etcd/member/snap/db").write_text("\x10".join(map(run_key, sorted(jobs))))
    assert raw_keys.jobs_in_files(tmp_path) == jobs
