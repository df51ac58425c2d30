"""Drawn lives of three machines on one file system, whose counts and calls may be of no use.

The trash gives way only for a real shortage, oldest first, and never for what the store has.
"""

import errno
import os
from contextlib import closing, suppress
from random import Random
from types import SimpleNamespace

import pytest

from bondchain.protocol.ledger import Ledger
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.store.sqlite import SqliteStore
from bondchain.runtime.store.store import StoreError
from bondchain.runtime.store_room import RoomForStore
from bondchain.service.upload import DiskShare

KIB = 2**10
TOTAL_BYTES, AMPLE_BYTES, JOB_BYTES = 10_000 * KIB, 1000 * KIB, 100 * KIB
FALSE_COUNTS = {
    "no counts": {"f_blocks": 0, "f_bfree": 0, "f_bavail": 0, "f_files": 0, "f_favail": 0},
    "-1 inodes": {"f_favail": -1},
    "-1 inodes, unsigned": {"f_favail": 2**64 - 1},
    "0 inodes": {"f_favail": 0},
    "-1 blocks": {"f_bfree": -1, "f_bavail": -1},
    "0 blocks": {"f_bfree": 0, "f_bavail": 0},
}


class Host:
    def __init__(self, folder, monkeypatch, false_counts=None):
        self.folder, self.others_bytes, self.jobs = folder, 0, set()  # The jobs are the store's.
        self.roots = [folder / name for name in ("m0", "m1", "m2")]
        self.disks = [Disk(FileSystem(root)) for root in self.roots]
        for root, disk in zip(self.roots, self.disks, strict=True):
            root.mkdir()
            disk.trash.other_data_folders = lambda: self.roots
        self.false_counts = false_counts or {}
        monkeypatch.setattr(os, "statvfs", self._statvfs)

    def _statvfs(self, _):
        free = max(1, self.free_bytes() // KIB)
        counts = {"f_frsize": KIB, "f_blocks": TOTAL_BYTES // KIB, "f_bfree": free, "f_bavail": free}
        return SimpleNamespace(**counts | {"f_files": 10**6, "f_favail": 10**6} | self.false_counts)

    def free_bytes(self):
        used_bytes = sum(path.stat().st_size for path in self.folder.glob("m*/**/*.npz"))
        return TOTAL_BYTES - self.others_bytes - used_bytes

    def lead(self, is_led=True):
        for disk in self.disks:
            disk.trash.ask_the_store = lambda: self.jobs.copy().__contains__ if is_led else None

    def run_and_delete(self, job, disk):
        name = disk.write(f"{job}/points", ".npz", lambda file: file.write(bytes(JOB_BYTES)))
        disk.trash.put(job)
        return name

    def trashed(self):
        return {job for disk in self.disks for job in Disk(FileSystem(disk._system.root)).trash.jobs()}


@pytest.mark.parametrize("counts", ["true", *FALSE_COUNTS])
@pytest.mark.parametrize("seed", range(4))
def test_the_trash_loses_only_its_oldest_unwanted_jobs_and_only_for_want_of_room(
    seed, counts, tmp_path, monkeypatch
):
    draw, host, is_led = Random(seed), Host(tmp_path, monkeypatch, FALSE_COUNTS.get(counts)), True
    has_byte_count = "f_bavail" not in host.false_counts
    deleted = {}  # The disk and the file of each job in a trash, oldest first.
    for number in range(1, 60):
        step = draw.choices(["delete", "fill", "restore", "lead", "refusal"], [6, 3, 1, 2, 1])[0]
        if step == "delete":
            disk = draw.choice(host.disks)
            deleted[f"r{number}"] = disk, host.run_and_delete(f"r{number}", disk)
        elif step == "fill":
            host.others_bytes += host.free_bytes() - draw.randrange(AMPLE_BYTES * 3 // 4, AMPLE_BYTES * 2)
        elif step == "restore":
            host.jobs, is_led = {job for job in deleted if draw.random() < 0.3}, False
        elif step == "lead":
            is_led = True
        host.lead(is_led)
        lacking_bytes = (AMPLE_BYTES - host.free_bytes()) * has_byte_count
        if step == "refusal":
            draw.choice(host.disks).trash.erase_oldest(1)
            lacking_bytes = max(1, lacking_bytes)
        for disk in draw.sample(host.disks, 3):
            disk.trash.tend()
        due = [job for job in deleted if is_led and job not in host.jobs]
        due = due[: max(0, -(-lacking_bytes // JOB_BYTES))]
        assert deleted.keys() - host.trashed() == set(due), f"step {number}: {step}"
        deleted = {job: each for job, each in deleted.items() if job not in due}
        for job in sorted(host.jobs & deleted.keys()) if is_led and draw.random() < 0.5 else ():
            disk, name = deleted.pop(job)
            disk.trash.take_back({job})
            assert name in disk.scan(())


@pytest.mark.parametrize("counts", FALSE_COUNTS)
def test_a_count_that_is_no_count_refuses_no_upload(counts, tmp_path, monkeypatch):
    disk = Host(tmp_path, monkeypatch, FALSE_COUNTS[counts]).disks[0]
    DiskShare(tmp_path, {}, disk.trash).take(JOB_BYTES)
    assert disk.free_bytes() >= TOTAL_BYTES and not disk.is_nearly_full()


def test_erasing_stops_once_it_gains_nothing_as_under_a_snapshot(tmp_path, monkeypatch):
    host = Host(tmp_path, monkeypatch, {"f_bfree": 5, "f_bavail": 5})
    for number in range(1, 6):
        host.run_and_delete(f"r{number}", host.disks[0])
    host.lead()
    for _ in range(5):
        host.disks[0].trash.tend()
    assert host.trashed() == {"r2", "r3", "r4", "r5"}


def test_a_node_erases_only_while_its_leader_says_that_the_store_wants_nothing(tmp_path, monkeypatch):
    host = Host(tmp_path, monkeypatch)
    host.run_and_delete("r1", host.disks[0])
    trash, clock = host.disks[0].trash, SimpleNamespace(now_s=0.0)
    monkeypatch.setattr("bondchain.runtime.trash.time", SimpleNamespace(monotonic=lambda: clock.now_s))
    assert not trash.erase_oldest(1)
    trash.hear_leader(may_erase=True), trash.hear_leader(may_erase=False)
    assert not trash.erase_oldest(1)
    trash.hear_leader(may_erase=True)
    clock.now_s += 60
    assert not trash.erase_oldest(1)
    trash.hear_leader(may_erase=True, spared=["r1"])
    assert not trash.erase_oldest(1)
    trash.hear_leader(may_erase=True)
    assert trash.erase_oldest(1)


def test_no_machine_erases_from_the_trash_of_another_store(tmp_path, monkeypatch):
    host = Host(tmp_path, monkeypatch)
    host.disks[0].mark("identity/store-a"), host.disks[1].mark("identity/store-b")
    host.run_and_delete("r1", host.disks[1]), host.lead()
    assert not host.disks[0].trash.erase_oldest(1)


@pytest.mark.parametrize("trouble", ["EIO", "EOPNOTSUPP", "emulated", "ENOSPC", "EDQUOT"])
def test_only_a_refusal_for_want_of_room_is_a_shortage_of_the_store(trouble, tmp_path, monkeypatch):
    def fallocate(handle, offset, size_bytes):
        if trouble != "emulated":
            raise OSError(getattr(errno, trouble), trouble)
        os.pread(handle, 1, offset)  # As the C library does, where the file system cannot.
        os.pwrite(handle, b"\0", offset + size_bytes - 1)

    host = Host(tmp_path, monkeypatch)
    host.run_and_delete("r1", host.disks[0])
    monkeypatch.setattr(os, "posix_fallocate", fallocate)
    with closing(SqliteStore(tmp_path / "store.sqlite", lease_s=1)) as store:
        process = SimpleNamespace(store=store, disk=host.disks[0], disk_root=host.roots[0])
        process.config, process.settings = SimpleNamespace(store="sqlite"), SimpleNamespace(data_dir=tmp_path)
        process.term, shortage = lambda: SimpleNamespace(ledger=Ledger()), ""
        with suppress(StoreError):
            shortage = RoomForStore(process).of_leader().shortage
    assert bool(shortage) == (not host.trashed()) == (trouble in ("ENOSPC", "EDQUOT"))
