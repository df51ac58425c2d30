"""The trash of a real folder. Tests of its room use a small tmpfs, in a mount namespace of their own."""

import asyncio
import errno
import io
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from bondchain.protocol.ledger import Ledger
from bondchain.protocol.tasks import DeleteFolder
from bondchain.runtime import disk_room, trash, trash_entries
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.store.sqlite import SqliteStore
from bondchain.runtime.store_room import RoomForStore
from bondchain.runtime.tasks import perform
from bondchain.service.submitting import Submissions
from bondchain.service.upload import BeyondShare, DiskShare
from tests.command import bondchain, workload
from tests.etcd_cluster import eventually
from tests.launch.test_store_trouble import must
from tests.service.clusters import bell

DAY_S, MIB = 24 * 3600, 2**20


def write(disk, folder, data=b"values"):
    return disk.write(folder, ".npz", lambda file: file.write(data))


def under_a_store(folder, jobs=()):
    """A disk whose process knows that the store has just these jobs."""
    disk = Disk(FileSystem(folder))
    disk.trash.ask_the_store = lambda: jobs.__contains__
    return disk


def deleted(disk, *runs, data=b"values"):
    for run in runs:
        write(disk, f"{run}/points", data)
        disk.trash.put(run)


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """Whatever the host's own disk has free, this one is not short of room."""
    monkeypatch.setattr(disk_room, "AMPLE_FREE_SHARE", 0)
    return under_a_store(tmp_path)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(date=time.time(), running_s=0.0)
    stand_in = SimpleNamespace(time=lambda: clock.date, monotonic=lambda: clock.running_s)
    monkeypatch.setattr(trash, "time", stand_in), monkeypatch.setattr(trash_entries, "time", stand_in)
    return clock


def tend_for(disk, clock, days):
    for _ in range(2 * days):
        clock.date, clock.running_s = clock.date + DAY_S / 2, clock.running_s + DAY_S / 2
        disk.trash.tend()


def test_all_runs_of_a_job_come_back_but_for_working_copies_and_half_written_files(disk, tmp_path):
    kept = {write(disk, folder) for folder in ("r1-bcdfgh/input", "r1-bcdfgh/points", "r1-bcdfgh_4/points")}
    write(disk, "r1-bcdfgh/work"), (tmp_path / "r1-bcdfgh/points/12ab.part").write_bytes(b"half")
    deleted(disk, "r2-bcdfgh")
    disk.trash.put("r1-bcdfgh"), disk.trash.put("r1-bcdfgh_4"), disk.trash.put("r3-bcdfgh")
    assert not disk.scan(()) and disk.trash.jobs() == {"r1-bcdfgh", "r2-bcdfgh"}
    assert disk.trash.size_bytes() == 4 * len(b"values")
    disk.trash.take_back({"r1-bcdfgh"})
    assert disk.scan(()) == kept and disk.trash.jobs() == {"r2-bcdfgh"}


def test_a_run_that_was_deleted_twice_comes_back_from_both_and_replaces_no_file(disk, tmp_path):
    first = write(disk, "r1/points", b"first")
    (tmp_path / first).write_bytes(b"wrong")
    disk.trash.put("r1")
    second = write(disk, "r1/points", b"second")
    disk.trash.put("r1")
    write(disk, "r1/points", b"first")
    disk.trash.take_back({"r1"})
    assert disk.scan(()) == {first, second} and (tmp_path / first).read_bytes() == b"first"
    assert not disk.trash.jobs()


def test_taking_back_goes_on_where_a_crash_has_left_it(disk, tmp_path, monkeypatch):
    names = {write(disk, "r1/points", bytes([number])) for number in range(4)}
    disk.trash.put("r1")
    rename = Path.replace

    def rename_and_die(*paths):
        rename(*paths)
        raise KeyboardInterrupt

    for done_count in range(1, 5):
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Path, "replace", rename_and_die)
            Disk(FileSystem(tmp_path)).trash.take_back({"r1"})
        assert len(disk.scan(())) == done_count and disk.trash.jobs() == {"r1"}
    disk.trash.take_back({"r1"})
    assert disk.scan(()) == names and not disk.trash.jobs()


@pytest.mark.parametrize("pruned", [None, "r1/points", "r1/checkpoint-1"])
def test_taking_back_needs_no_room(disk, monkeypatch, pruned):
    names = {write(disk, "r1/points"), write(disk, "r1/checkpoint-1"), write(disk, "r1/input")}
    disk.trash.put(pruned or "r1", "bcdfgh" * bool(pruned))
    mkdir = os.mkdir

    def refuse_new_folders(path, *mode):
        if not Path(path).exists():
            raise OSError(errno.EDQUOT, "Disk quota exceeded")
        mkdir(path, *mode)

    monkeypatch.setattr(os, "mkdir", refuse_new_folders)
    disk.trash.take_back(disk.trash.jobs())
    assert disk.scan(()) == names and not disk.trash.jobs()


def test_a_trash_may_be_removed_or_copied_to_another_folder_by_hand(disk, tmp_path, tmp_path_factory):
    name, other = write(disk, "r1/points"), tmp_path_factory.mktemp("other")
    disk.trash.put("r1")
    (tmp_path / "trash" / "notes.txt").write_text("not ours")
    shutil.copytree(tmp_path / "trash", other / "trash")
    shutil.rmtree(tmp_path / "trash")
    disk.trash.tend(), disk.trash.take_back({"r1"})
    assert disk.trash.spare_bytes() is None and not disk.scan(())
    (other_disk := Disk(FileSystem(other))).trash.take_back({"r1"})
    assert other_disk.scan(()) == {name} and (other / "trash" / "notes.txt").exists()


@pytest.mark.parametrize("damaged", [0, 1])
def test_of_two_copies_in_the_trash_the_sound_one_comes_back(disk, tmp_path, damaged):
    for number in range(2):
        name = write(disk, "r1/points")
        (tmp_path / name).write_bytes(b"valueS" if number == damaged else b"values")
        disk.trash.put("r1")
    disk.trash.take_back({"r1"})
    assert (tmp_path / name).read_bytes() == b"values" and not disk.trash.jobs()


def test_what_is_pruned_waits_under_the_tag_of_its_term(disk, tmp_path):
    point, shard, staying = (write(disk, "r1_4/points"), *(write(disk, f"r1_4/checkpoint-{n}") for n in "12"))
    for path in point, "r1_4/checkpoint-1":
        perform(DeleteFolder(path, to_trash=True, pruner="bcdfgh"), disk)
    assert disk.scan(()) == {staying} and disk.trash.jobs() == {"r1.bcdfgh"}
    assert len(list(trash.trashed_copies(tmp_path, point))) == 1
    disk.trash.take_back({"r1.bcdfgh"})
    assert disk.scan(()) == {point, shard, staying} and not disk.trash.jobs()


def test_a_copied_trash_keeps_its_place_in_the_order_of_deletions(disk, tmp_path, tmp_path_factory):
    deleted(disk, "r2", "r3")
    deleted(under_a_store(other := tmp_path_factory.mktemp("other")), "r4")
    (other / "trash/000000007-1000-6-r1").mkdir()  # As release 0.4 names them.
    shutil.copytree(other / "trash", tmp_path / "trash", dirs_exist_ok=True)
    for left in "r2 r3 r4", "r3 r4", "r4":
        assert disk.trash.erase_oldest(1) and disk.trash.jobs() == set(left.split())


def test_a_run_stays_for_30_days_and_goes_a_day_later(disk, clock):
    deleted(disk, "r1")
    tend_for(disk, clock, 10)
    deleted(disk, "r2")
    tend_for(disk, clock, 20)
    assert disk.trash.jobs() == {"r1", "r2"}
    tend_for(disk, clock, 2)
    assert disk.trash.jobs() == {"r2"}


@pytest.mark.parametrize("jump_days", [-10_000, 10_000])
@pytest.mark.parametrize("is_deleted_meanwhile", [False, True])
def test_a_date_that_is_wrong_for_hours_erases_nothing(disk, clock, jump_days, is_deleted_meanwhile):
    write(disk, "r2/points"), deleted(disk, "r1")
    if not is_deleted_meanwhile:
        disk.trash.put("r2")
    clock.date += jump_days * DAY_S
    disk.trash.put("r2")
    for _ in range(20):
        clock.running_s += 3600
        disk.trash.tend()
    clock.date -= jump_days * DAY_S
    tend_for(disk, clock, 5)
    assert disk.trash.jobs() == {"r1", "r2"}


def test_the_oldest_goes_first_whatever_the_clock_and_across_restarts(disk, clock, tmp_path):
    for run, jump_days in ("r3", 900), ("r1", -900), ("r2", 5):
        clock.date += jump_days * DAY_S
        deleted(Disk(FileSystem(tmp_path)), run)
    assert disk.trash.erase_oldest(1) and disk.trash.jobs() == {"r1", "r2"}
    assert disk.trash.erase_oldest(1) and disk.trash.jobs() == {"r2"}


@pytest.fixture
def quota(disk, tmp_path, monkeypatch):
    """It has 8 MiB in the trash and 1 MiB to spare, and no count shows that."""

    class Limited(io.FileIO):
        def write(self, data):
            used_bytes = sum(each.stat().st_size for each in tmp_path.rglob("*") if each.is_file())
            if used_bytes + memoryview(data).nbytes > 9 * MIB:
                raise OSError(errno.EDQUOT, "Disk quota exceeded")
            return super().write(data)

    deleted(disk, "r1", "r2", "r3", "r4", data=bytes(2 * MIB))
    open_path = Path.open
    monkeypatch.setattr(
        Path,
        "open",
        lambda path, mode="r", *rest, **named: (
            Limited(path, "x+") if mode == "x+b" else open_path(path, mode, *rest, **named)
        ),
    )


@pytest.mark.parametrize(("size_mib", "left"), [(1, "r1 r2 r3 r4"), (2, "r2 r3 r4"), (4, "r4"), (9, "")])
def test_a_write_that_exceeds_a_quota_is_made_again_with_room_from_the_trash(disk, quota, size_mib, left):
    assert {write(disk, "r5/points", bytes(size_mib * MIB))} == disk.scan(())
    assert disk.trash.jobs() == set(left.split())


@pytest.mark.parametrize("kind", ["a shard", "a copy"])
def test_a_file_that_can_never_fit_into_a_quota_erases_nothing(disk, quota, kind):
    expected = f"r5/points/{64 * 'a'}-{10 * MIB}.npz" if kind == "a copy" else ""
    with pytest.raises(OSError, match="quota"):
        disk.write("r5/points", ".npz", lambda file: np.savez(file, np.ones(10 * MIB, np.uint8)), expected)
    assert len(disk.trash.jobs()) == 4 and not disk.scan(())


def test_a_shard_whose_second_copy_can_never_fit_into_the_same_quota_erases_nothing(disk, quota, tmp_path):
    disk._system.folders_of_copies = lambda: [tmp_path, tmp_path / "other"]
    with pytest.raises(OSError, match="quota"):
        write(disk, "r5/checkpoint-1", bytes(5 * MIB))
    assert len(disk.trash.jobs()) == 4 and write(disk, "r5/checkpoint-1", bytes(4 * MIB))


@pytest.mark.parametrize(
    ("machine_count", "size_mib", "could_fit"), [(1, 8, True), (1, 10, False), (2, 4, True), (2, 5, False)]
)
def test_an_upload_whose_copies_can_never_fit_into_a_quota_is_refused_at_once(
    disk, quota, tmp_path, machine_count, size_mib, could_fit
):
    disk._system.folders_of_copies = lambda: [tmp_path, tmp_path / "other"] * (machine_count - 1)
    process = SimpleNamespace(disk=disk, file_system=disk._system)
    (submissions := Submissions.__new__(Submissions))._process = process
    submissions._prepare_in_turn = MagicMock()
    shard = SimpleNamespace(stat=lambda: SimpleNamespace(st_size=size_mib * MIB))
    with nullcontext() if could_fit else pytest.raises(BeyondShare):
        submissions._prepare_with_room(None, SimpleNamespace(parts={"state": [shard]}), "incoming_a")
    assert submissions._prepare_in_turn.called == could_fit
    assert len(disk.trash.jobs()) == 4 and not disk.scan(())


@pytest.mark.parametrize(
    ("machine_count", "size_mib", "could_fit"), [(1, 4, True), (1, 5, False), (2, 2, True), (2, 4, False)]
)
def test_an_upload_that_a_quota_cuts_short_is_refused_for_good_only_if_no_erasing_would_fit_it(
    disk, quota, tmp_path, monkeypatch, machine_count, size_mib, could_fit
):
    """The trash gives way for any other refusal."""

    async def stream():
        yield b'--b\r\nContent-Disposition: form-data; name="state"\r\n\r\n' + bytes(1000)

    def refuse(*_, **__):
        raise OSError(errno.EDQUOT, "Disk quota exceeded")

    disk._system.folders_of_copies = lambda: [tmp_path, tmp_path / "other"] * (machine_count - 1)
    process = SimpleNamespace(disk=disk, file_system=disk._system, disk_root=tmp_path, term=Mock())
    (submissions := Submissions.__new__(Submissions))._process = process
    submissions._folder, submissions._under_way, submissions._held_bytes = "incoming_a", Counter(), {"": {}}
    headers = {"content-type": "multipart/form-data; boundary=b", "content-length": str(size_mib * MIB)}
    request, caller = Mock(headers=headers, stream=stream), SimpleNamespace(user="", operator=True)
    monkeypatch.setattr(Path, "touch", refuse)
    with ThreadPoolExecutor() as submissions._threads, pytest.raises(OSError) as refusal:
        asyncio.run(submissions._submit(caller, request, asyncio.Event(), asyncio.Event()))
    assert refusal.value.errno == errno.EDQUOT and isinstance(refusal.value, BeyondShare) != could_fit
    assert len(disk.trash.jobs()) == 4


def on_a_small_disk(folder, scene, options="size=100m"):
    script = f'mount -t tmpfs -o {options} none "$1" && "$0" -m "$2" "$1" {scene.__name__}'
    in_namespace = "unshare", "--map-root-user", "--mount", "sh", "-c"
    root = Path(__file__).parents[2]
    subprocess.run([*in_namespace, script, sys.executable, folder, __name__], cwd=root, check=True)


def with_a_trash_of_80_mib(folder):
    disk = under_a_store(folder / "data")
    deleted(disk, *(f"r{number}" for number in range(8)), data=bytes(10 * MIB))
    assert len(disk.trash.jobs()) == 8 and disk.free_bytes() > 99 * MIB and not disk.is_nearly_full()
    assert 9 * MIB < disk.trash.spare_bytes() <= 10 * MIB
    return disk


def write_in_pieces(folder):
    disk, least_free_bytes = with_a_trash_of_80_mib(folder), []

    def fill(file):
        for _ in range(45):
            file.write(bytes(MIB))
            least_free_bytes.append(shutil.disk_usage(folder).free)

    disk.write("r9/points", ".npz", fill)
    assert len(least_free_bytes) == 2 * 45  # The second time only to learn its size.
    assert min(least_free_bytes) > 5 * MIB
    assert disk.trash.jobs() == {"r4", "r5", "r6", "r7"}


def write_all_at_once(folder):
    disk = with_a_trash_of_80_mib(folder)
    write(disk, "r9/points", bytes(98 * MIB))
    assert not disk.trash.jobs() and disk.is_nearly_full()


def write_what_can_never_fit(folder):
    disk = with_a_trash_of_80_mib(folder)
    with pytest.raises(OSError, match="No space"):
        disk.write("r9/points", ".npz", lambda file: [file.write(bytes(MIB)) for _ in range(101)])
    assert len(disk.trash.jobs()) == 8


def upload(folder):
    disk = with_a_trash_of_80_mib(folder)
    DiskShare(folder, {}, disk.trash).take(25 * MIB)
    assert len(disk.trash.jobs()) == 6


def fill_as_another_program(folder):
    disk = with_a_trash_of_80_mib(folder)
    (folder / "other").write_bytes(bytes(15 * MIB))
    disk.trash.tend()
    assert len(disk.trash.jobs()) == 7 and "r0" not in disk.trash.jobs()


def fill_beside_the_store(folder):
    """Nothing tends the trash here, as if the room that is lacking were that of a quota."""
    disk = with_a_trash_of_80_mib(folder)
    (folder / "other").write_bytes(bytes(shutil.disk_usage(folder).free - MIB))
    with closing(SqliteStore(folder / "store.sqlite", lease_s=1)) as store:
        assert store.room().shortage
        process = SimpleNamespace(store=store, disk=disk, disk_root=folder / "data")
        process.config, process.settings = SimpleNamespace(store="sqlite"), SimpleNamespace(data_dir=folder)
        process.term = lambda: SimpleNamespace(ledger=Ledger())
        assert not RoomForStore(process).of_leader().shortage
    assert 0 < len(disk.trash.jobs()) < 8


@pytest.mark.parametrize(
    "scene", [write_in_pieces, write_all_at_once, upload, fill_as_another_program, fill_beside_the_store]
)
def test_the_trash_gives_way_as_far_as_a_small_disk_needs(tmp_path, scene):
    on_a_small_disk(tmp_path, scene)


def test_the_trash_does_not_give_way_for_more_than_the_disk_holds(tmp_path):
    on_a_small_disk(tmp_path, write_what_can_never_fit)


def use_up_the_inodes(folder):
    disk = under_a_store(folder)
    deleted(disk, *(f"r{number}" for number in range(1000)))
    assert "r999" in disk.trash.jobs() and "r0" not in disk.trash.jobs()
    disk.trash.tend()
    assert os.statvfs(folder).f_favail >= 30 and disk.trash.jobs()


def test_the_trash_gives_way_when_inodes_are_short(tmp_path):
    on_a_small_disk(tmp_path, use_up_the_inodes, "size=100m,nr_inodes=300")


def run_jobs_beside_a_trash(folder):
    """Two machines and the store share the disk, of which 20 MiB are to stay unused."""
    where, ballast = ("--dir", folder / "cluster"), folder / "ballast"
    short, long = (workload("lab", Path(tempfile.mkdtemp(dir=folder)), 24, each) for each in (30, 20_000))

    def trashed():
        return {path.name.split("-", 3)[3] for path in folder.glob("cluster/machines/*/trash/*")}

    def leave_free(size_bytes):
        with ballast.open("ab") as file:
            file.write(bytes(max(0, shutil.disk_usage(folder).free - size_bytes)))

    def status(run):
        return json.loads(must("status", run, "--json", *where))

    def finish_a_job():
        run = must("submit", short, "--max-bond", 64, "--keep-state", *where)
        must("result", run, "--wait", *where)
        return run

    try:
        must("cluster", "up", *where, "--machines", 2, "--nodes", 2)
        older, newer = finish_a_job(), finish_a_job()
        state_bytes = sum(each.stat().st_size for each in folder.glob(f"cluster/*/m0/{newer}/check*/*"))
        for run in older, newer:
            must("delete", run, *where)
            eventually(lambda run=run: not list(folder.glob(f"cluster/machines/*/{run}")))
        running = must("submit", long, "--max-bond", 64, "--checkpoint-every", 3600, *where)
        for checkpoint_count in 1, 2:  # Each suspension takes one, and nothing else writes to the disk.
            must("resume", running, *where)
            gates = (status(running)["saved_gate_index"] or 0) + 1000
            eventually(lambda gates=gates: status(running)["gates_done"] > gates, 120)
            must("suspend", running, *where)
            eventually(lambda: not status(running)["nodes"], 120)
            assert status(running)["checkpoint_count"] >= checkpoint_count
        leave_free(20 * MIB + state_bytes)
        must("resume", running, *where)
        eventually(lambda: "thinned" in must("history", running, *where), 120)
        assert trashed() == {older, newer}
        must("verify", *where)
        must("cancel", running, *where)
        must("cluster", "down", *where)
        leave_free(0)
        must("cluster", "up", *where, "--machines", 2, "--nodes", 2)
        eventually(lambda: not trashed(), 60)
        must("result", must("submit", bell(folder), "--max-bond", 2, *where), "--wait", *where)
    finally:
        bondchain("cluster", "down", *where)


def test_a_cluster_thins_out_checkpoints_and_then_empties_the_trash_as_its_disk_fills(tmp_path):
    on_a_small_disk(tmp_path, run_jobs_beside_a_trash, "size=200m,mode=700")


if __name__ == "__main__":
    globals()[sys.argv[2]](Path(sys.argv[1]))
